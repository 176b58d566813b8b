//! Holds what peers have said of a port against the config: see [`crate::provisional`].

use meshgate_model::Generation;

use super::config::Config;
use crate::{
    ports::{Event, LocalPort},
    time::Time,
};

/// For a port that is due. Returns the event by which it drops a freeze that was made up, or learns of its deletion.
pub fn review_freeze(config: &mut Config, local: &LocalPort, now: Time) -> Option<Event> {
    let port = local.id();
    let tenant = config.tenant(port.tenant).filter(|tenant| !tenant.left);
    let Some((newest, version)) =
        tenant.and_then(|it| Some((it.ports.newest_generation(port.id)?, it.version)))
    else {
        // Nothing shows which bindings an unbound port has had, until it is bound again.
        config.provisional.note(port, now);
        return None;
    };
    // A restore has erased those of an earlier epoch, and the port's life cycle allows for that.
    let is_made_up = |it: Generation| it > newest && it.epoch() >= version.epoch();
    let own = local.ownership();
    // A port that came and went between two updates was never reconciled with its deletion.
    if newest == Generation::NONE && own.known_at < version {
        return Some(Event::Reconcile);
    }
    (is_made_up(own.fence()) || own.known_at > version).then_some(Event::Refuted(version))
}
