//! Finds the prepared moves whose outcome the hosts know, and that Nova has not ended.
//!
//! Nova activates or deletes a prepared binding once, or never.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use meshgate_model::{Change, Generation, HostId, ObjectRef};
use meshgate_neutron::{Whereabouts, state::Port};

use crate::View;

/// How long Nova has to record a move that has happened. The guest works meanwhile.
const GRACE: Duration = Duration::from_secs(15);

/// How long Nova waits for a new host's device, by default.
const PLUG_TIME: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(super) struct UnfinishedMoves {
    /// When this server first saw that each had happened.
    since: BTreeMap<(ObjectRef, Generation), Duration>,
    /// When it saw each prepared, for as long as the new host has been connected since, and has listed no device.
    /// By that host.
    unbegun: BTreeMap<HostId, BTreeMap<(ObjectRef, Generation), Duration>>,
}

impl UnfinishedMoves {
    /// Takes in a change that has just been made, and is in the `view`.
    pub fn on_change(&mut self, view: &View, change: &Change, now: Duration) {
        let Some(tenant) = view.tenant(change.tenant) else { return };
        for &(id, _) in &change.records {
            let port = tenant.get::<Port>(id).map(|it| &it.object);
            let is_placed_now = port.is_some_and(|it| it.placement() == change.head.version);
            let Some(to) = port.and_then(|it| it.prepared) else { continue };
            let key = (tenant.object_ref(id), to.generation);
            if is_placed_now && lacks_new_device(view, key) {
                self.unbegun.entry(to.host.id).or_default().insert(key, now);
            }
        }
    }

    /// Looks at the moves to these `hosts`.
    pub fn review_unbegun(&mut self, view: &View, hosts: RangeInclusive<HostId>, now: Duration) {
        let ended = self.unbegun.extract_if(hosts, |_, moves| {
            moves.retain(|&key, at| now < *at + PLUG_TIME && lacks_new_device(view, key));
            moves.is_empty()
        });
        ended.for_each(drop);
    }

    /// The moves to end now.
    pub fn next_round(&mut self, view: &View, now: Duration) -> Vec<(ObjectRef, Generation)> {
        self.review_unbegun(view, HostId(0)..=HostId(u64::MAX), now);
        let devices = view.devices.values().flat_map(|list| list.iter());
        let sighted = devices.filter_map(|it| Some((it.port, it.has_guest_during?)));
        let (before, mut due) = (std::mem::take(&mut self.since), Vec::new());
        for (id, during) in sighted {
            let port = view.tenant(id.tenant).and_then(|tenant| tenant.get::<Port>(id.id));
            let Some((port, to)) = port.and_then(|it| Some((it, it.object.prepared?))) else {
                continue;
            };
            let key = (id, to.generation);
            let is_unbegun = self.unbegun.get(&to.host.id).is_some_and(|it| it.contains_key(&key));
            match view.whereabouts(id, port) {
                // The old host only doubts, and the guest cannot have left it.
                Whereabouts::FellBack if during != to.generation && is_unbegun => {}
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

/// Whether a move is prepared to a host that is connected, and lists no device for it.
fn lacks_new_device(view: &View, (id, generation): (ObjectRef, Generation)) -> bool {
    let port = view.tenant(id.tenant).and_then(|tenant| tenant.get::<Port>(id.id));
    let to = port.and_then(|it| it.object.prepared).filter(|to| to.generation == generation);
    let devices =
        to.filter(|to| view.is_present(to.host.id)).and_then(|to| view.devices(to.host.id));
    devices.is_some_and(|devices| devices.get(id).is_none())
}
