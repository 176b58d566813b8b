//! A tenant's networks and routers without its VMs, which is all that the way to the outside depends on.
//! Of its ports it has only those that have IPv6, lend a floating IP, or may borrow one.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{Balancer, Id, Object, Port, Project};

use super::{Destination, Hosts, PortEntry, Ports, RouteError, RouteLookup, Start, Tenant};
use crate::DropReason;

#[derive(Debug)]
pub struct Topology {
    tables: Tenant,
    hosts: Hosts,
    /// An interface takes its length from its subnet, which may come later in the update.
    unattached: BTreeMap<Id, Port>,
}

impl Topology {
    pub fn new(seed: u64) -> Self {
        Self { tables: Tenant::new(seed), hosts: Hosts::default(), unattached: BTreeMap::new() }
    }

    /// Takes one entry of an update, of any kind.
    pub fn write(&mut self, id: Id, object: Option<&Object>) {
        self.unattached.remove(&id);
        match object {
            Some(it @ (Object::Network(_) | Object::Subnet(_) | Object::Router(_))) => {
                self.tables.put(id, it.clone());
            }
            Some(Object::Port(port)) if port.router.is_some() => {
                self.tables.ports.remove(id);
                if !self.tables.attach(id, port) {
                    self.unattached.insert(id, port.clone());
                }
            }
            Some(Object::Port(port))
                if port.has_ipv6()
                    || port.may_have_virtual_ips()
                    || port.lent_addresses().is_some() =>
            {
                self.tables.interfaces.remove(id);
                self.tables.ports.put(id, port, &mut self.hosts);
            }
            _ => self.tables.remove(id),
        }
    }

    pub fn end_update(&mut self) {
        for (id, port) in std::mem::take(&mut self.unattached) {
            self.tables.attach(id, &port);
        }
    }

    pub fn ports(&self) -> &Ports {
        &self.tables.ports
    }

    /// Nobody here needs to know which addresses `edit` moves.
    pub fn edit_ports(&mut self, edit: impl FnOnce(&mut Ports)) {
        edit(&mut self.tables.ports);
        self.tables.ports.take_moved_addresses();
    }

    pub fn is_empty(&self) -> bool {
        !self.tables.has_layout()
    }

    /// Whether a port's network is up, and the router that translates for it, if any.
    pub fn is_up(&self, network: Id, router: Option<Id>) -> bool {
        self.tables.mtu(network).is_some() && router.is_none_or(|it| self.tables.is_router_up(it))
    }

    /// The groups in which rules see an address of the outside. Only a packet that turns round at a gateway has any.
    pub fn groups_at(&self, address: IpAddr) -> &[Id] {
        self.tables.public_port(address).map_or(&[], PortEntry::groups)
    }

    /// Whether a port may send from a routed IPv6 address.
    pub fn check_sender(&self, id: Id, source: IpAddr) -> Result<(), DropReason> {
        let sender = self.tables.sender(id)?;
        let is_own = self.tables.may_have(sender, source)
            && !self.tables.is_private_copy((id, sender.network()), source);
        if is_own { Ok(()) } else { Err(DropReason::NotOwner) }
    }

    /// Whether a packet that turns round here would pass for another port's. Only the owner's ports may do that to each other.
    pub fn poses_as_port(&self, sender: Id, source: IpAddr, destination: IpAddr) -> bool {
        let is_guests =
            |port: Option<PortEntry>| port.is_none_or(|it| it.project() != Project::Owner);
        if self.tables.routed_network(destination).is_none() {
            return false;
        }
        let other = self.tables.public_port(source).filter(|it| it.id() != sender);
        other.is_some()
            && [other, self.ports().get(sender), self.addressee(destination)]
                .into_iter()
                .any(is_guests)
    }

    /// Whether it is a bound port's public IPv6 address.
    pub fn has_port_at(&self, address: IpAddr) -> bool {
        self.tables.public_port(address).is_some()
    }

    /// The port that has a routed IPv6 address, as a fixed or virtual IP.
    pub fn addressee(&self, address: IpAddr) -> Option<PortEntry<'_>> {
        Some(self.ports().exact_owner(self.tables.routed_network(address)?, address)?.0)
    }

    /// The port that a packet from the outside for such an address goes to. `None` if it is a router's own.
    pub fn port_for(&self, destination: IpAddr) -> Result<Option<Id>, DropReason> {
        let router = self.tables.router_of_prefix(destination).ok_or(DropReason::NoRoute)?;
        let lookup = RouteLookup { start: Start::Outside(router), destination, ttl: u8::MAX };
        match self.tables.lookup_route(lookup, &mut |_| ()).map_err(RouteError::reason)?.destination
        {
            Destination::Outside { .. } => Err(DropReason::NoRoute),
            inside => Ok(inside.peer()),
        }
    }

    /// Whether a packet from the outside for such an address comes to that balancer.
    pub fn leads_to_balancer(&self, balancer: &Balancer, vip: IpAddr) -> bool {
        self.tables.way_to_balancer(balancer, vip).is_some()
    }

    /// See [`Tenant::filter_of_vip`].
    pub fn filter_of(&self, balancer: &Balancer) -> Option<Id> {
        self.tables.filter_of_vip(balancer.floating.as_ref()?)
    }
}
