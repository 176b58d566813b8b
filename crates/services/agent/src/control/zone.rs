//! The agent's own zone, as its config names it.

use meshgate_model::{Object, TenantId};
use meshgate_wire::stream::{Update, ZoneTag};

pub(super) struct OwnZone {
    name: String,
    pub tag: ZoneTag,
}

impl OwnZone {
    /// For the agent of this name.
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), tag: ZoneTag::default() }
    }

    pub fn follow(&mut self, updates: &[Update<'_>]) {
        let fleet = updates.iter().filter(|update| update.tenant == TenantId::FLEET);
        for entry in fleet.flat_map(|update| update.entries()) {
            if let Ok(Some(Object::Host(host))) = entry.object()
                && host.name == self.name
            {
                self.tag = ZoneTag::of(&host.zone);
            }
        }
    }
}
