//! Which relay to believe about a host's devices.
//!
//! A host that changes relays is listed by both for a while, and the old one's list is out of date.

use std::collections::BTreeMap;

use meshgate_model::HostId;
use meshgate_wire::stream::Devices;

/// Each host's devices according to each relay that has it, the most recently received last.
#[derive(Debug, Default)]
pub(super) struct DeviceLists(BTreeMap<HostId, Vec<(usize, Devices)>>);

impl DeviceLists {
    /// Replaces one relay's list for a host, or withdraws it. Returns the list that now counts.
    pub fn set(&mut self, host: HostId, relay: usize, list: Option<Devices>) -> Option<Devices> {
        let lists = self.0.entry(host).or_default();
        lists.retain(|(other, _)| *other != relay);
        lists.extend(list.map(|list| (relay, list)));
        let newest = lists.last().map(|(_, list)| list.clone());
        if newest.is_none() {
            self.0.remove(&host);
        }
        newest
    }
}
