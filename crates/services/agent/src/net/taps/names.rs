//! The name of each port's device.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, tap_name};
use uuid::Uuid;

/// The ids that the ports here have kept from Neutron. Any other port's follows from the port itself.
#[derive(Default)]
pub struct Names(BTreeMap<ObjectRef, Uuid>);

impl Names {
    pub fn keep(&mut self, port: ObjectRef, id: Uuid) {
        self.0.insert(port, id);
    }

    pub fn forget(&mut self, port: ObjectRef) {
        self.0.remove(&port);
    }

    /// The id by which clients know a port.
    pub fn id(&self, port: ObjectRef) -> Uuid {
        self.0.get(&port).copied().unwrap_or_else(|| port.uuid())
    }

    pub fn of(&self, port: ObjectRef) -> String {
        tap_name(self.id(port))
    }
}
