//! Every port of the cloud, by the name of its device.

use imbl::OrdSet;
use meshgate_model::{Change, ObjectRef};
use meshgate_neutron::{Tenant, state::Port};

#[derive(Clone, Debug, Default)]
pub(crate) struct TapNames {
    ports: OrdSet<(u64, ObjectRef)>,
    /// The numbers that several ports have.
    shared: OrdSet<u64>,
    /// Those too that several have had since this server loaded the store.
    once_shared: OrdSet<u64>,
}

impl TapNames {
    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        for &(id, _) in &change.records {
            let port = tenant.object_ref(id);
            let entry @ (number, _) = (port.tap_number(), port);
            match (tenant.get::<Port>(id).is_some(), self.ports.contains(&entry)) {
                (true, false) => drop(self.ports.insert(entry)),
                (false, true) => drop(self.ports.remove(&entry)),
                _ => continue,
            }
            if self.ports_with(number).nth(1).is_some() {
                self.shared.insert(number);
                self.once_shared.insert(number);
            } else {
                self.shared.remove(&number);
            }
        }
    }

    pub fn ports_with(&self, number: u64) -> impl Iterator<Item = ObjectRef> {
        let from = |number| (number, ObjectRef::default());
        self.ports.range(from(number)..from(number + 1)).map(|&(_, port)| port)
    }

    pub fn has_been_shared(&self, number: u64) -> bool {
        self.once_shared.contains(&number)
    }

    /// Each set of ports that have one name.
    pub fn shared(&self) -> impl Iterator<Item = Vec<ObjectRef>> {
        self.shared.iter().map(|&number| self.ports_with(number).collect())
    }
}
