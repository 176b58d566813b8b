//! Finds the prepared moves whose outcome the hosts know, and that Nova has not ended.
//!
//! Nova activates or deletes a prepared binding once, or never.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Generation, ObjectRef};
use meshgate_neutron::{Whereabouts, state::Port};

use crate::View;

/// How long Nova has to record a move that has happened. The guest works meanwhile.
const GRACE: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(super) struct UnfinishedMoves {
    /// When this server first saw that each had happened.
    since: BTreeMap<(ObjectRef, Generation), Duration>,
}

impl UnfinishedMoves {
    /// The moves to end now.
    pub fn next_round(&mut self, view: &View, now: Duration) -> Vec<(ObjectRef, Generation)> {
        let devices = view.devices.values().flat_map(|list| list.iter());
        let sighted = devices.filter(|it| it.has_guest_during.is_some()).map(|it| it.port);
        let (before, mut due) = (std::mem::take(&mut self.since), Vec::new());
        for id in sighted {
            let port = view.tenant(id.tenant).and_then(|tenant| tenant.get::<Port>(id.id));
            let Some((port, to)) = port.and_then(|it| Some((it, it.object.prepared?))) else {
                continue;
            };
            let key = (id, to.generation);
            match view.whereabouts(id, port) {
                Whereabouts::FellBack => due.push(key),
                Whereabouts::Moved => {
                    let since = before.get(&key).copied().unwrap_or(now);
                    self.since.insert(key, since);
                    due.extend((now >= since + GRACE).then_some(key));
                }
                _ => {}
            }
        }
        due
    }
}
