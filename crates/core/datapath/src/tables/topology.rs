//! A tenant's networks and routers without its VMs, which is all that the way to the outside depends on.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{Id, Object, Port};
use meshgate_wire::tunnel::End;

use super::{Destination, Tenant};

#[derive(Debug)]
pub struct Topology {
    tables: Tenant,
    /// An interface takes its length from its subnet, which may come later in the update.
    unattached: BTreeMap<Id, Port>,
}

impl Topology {
    pub fn new(seed: u64) -> Self {
        Self { tables: Tenant::new(seed), unattached: BTreeMap::new() }
    }

    /// Takes one entry of an update, of any kind.
    pub fn write(&mut self, id: Id, object: Option<&Object>) {
        self.unattached.remove(&id);
        match object {
            Some(it @ (Object::Network(_) | Object::Subnet(_) | Object::Router(_))) => {
                self.tables.put(id, it.clone());
            }
            Some(Object::Port(port)) if port.router.is_some() => {
                if !self.tables.attach(id, port) {
                    self.unattached.insert(id, port.clone());
                }
            }
            _ => self.tables.remove(id),
        }
    }

    pub fn end_update(&mut self) {
        for (id, port) in std::mem::take(&mut self.unattached) {
            self.tables.attach(id, &port);
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.tables.has_layout()
    }

    /// Whether a packet from `network` can leave by `router`.
    pub fn leads_out(&self, network: Id, router: Id, destination: IpAddr, is_pinned: bool) -> bool {
        let pinned_to = is_pinned.then_some(End::OUTSIDE.port);
        self.tables.routed_paths(network, destination, pinned_to).any(
            |path| matches!(path.destination, Destination::Outside { router: by, .. } if by == router),
        )
    }
}
