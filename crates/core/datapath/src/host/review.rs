//! Holds what peers have said of a port against the config: see [`crate::provisional`].

use meshgate_model::{Generation, ObjectRef};

use super::executor::Executor;
use crate::{Counter, Sink, ports::Event};

/// Undoes what the config does not bear out, for the ports that are due.
pub fn review(executor: &mut Executor, sink: &mut dyn Sink) {
    for port in executor.config.provisional.take_due() {
        let tenant = executor.config.tenants.get_mut(&port.tenant);
        let is_unlearned = tenant.is_some_and(|tenant| tenant.ports.unlearn(port.id));
        if review_freeze(executor, port, sink) || is_unlearned {
            executor.output.stats.count(Counter::PeersRefuted);
        }
    }
    for port in executor.config.provisional.take_due_claims() {
        let tables = executor.config.tenants.get_mut(&port.tenant).map(|it| &mut it.ports);
        // A port's own host keeps its claims, to save them again after a restore.
        if executor.ports.find(port).is_none() {
            executor.config.claims.forget(port, tables);
            executor.follow_addresses(port.tenant, sink);
        }
    }
}

/// Returns whether it was made up.
fn review_freeze(executor: &mut Executor, port: ObjectRef, sink: &mut dyn Sink) -> bool {
    let Some(local) = executor.ports.find(port) else { return false };
    let tenant = executor.config.tenant(port.tenant).filter(|tenant| !tenant.left);
    let Some((newest, version)) =
        tenant.and_then(|it| Some((it.ports.newest_generation(port.id)?, it.version)))
    else {
        // Nothing shows which bindings an unbound port has had, until it is bound again.
        executor.config.provisional.note(port, executor.now);
        return false;
    };
    // A restore has erased those of an earlier epoch, and the port's life cycle allows for that.
    let is_made_up = |it: Generation| it > newest && it.epoch() >= version.epoch();
    let own = local.ownership();
    // A port that came and went between two updates was never reconciled with its deletion.
    if newest == Generation::NONE && own.known_at < version {
        executor.port_event(local.index(), Event::Reconcile, sink);
        return false;
    }
    let is_refuted = is_made_up(own.fence()) || own.known_at > version;
    if is_refuted {
        executor.port_event(local.index(), Event::Refuted(version), sink);
    }
    is_refuted
}
