//! A tenant's networks and routers without its VMs, which is all that the way to the outside depends on.
//! Of its ports it has only those that have IPv6, lend a floating IP, or may borrow one.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::{Balancer, Id, Object, Port, Project, Router};
use meshgate_wire::tunnel::End;

use super::{
    Destination, Hosts, PortEntry, Ports, RouteError, RouteLookup, Rules, Sender, Service, Start,
    Tenant, prefixes::any_length,
};
use crate::DropReason;

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WayIn {
    /// It puts them on their subnet.
    Plain,
    /// It sends them elsewhere.
    Diverted,
    /// None of its routes leads onto their subnet or to their port, so even open TCP has lost its way.
    Lost,
    /// It is down, or that subnet's interface or network is.
    Down,
}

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

    /// The IPv4 routes that a router lacks as `new`: each with the VM that it has led to.
    pub fn lost_routes(&self, id: Id, new: &Router) -> Vec<(Id, IpNet)> {
        let kept = new
            .routes
            .iter()
            .map(|it| (it.destination.network(), it.destination.prefix_len(), it.nexthop));
        let kept = BTreeSet::from_iter(kept);
        let old = self.tables.routers.get(&id).into_iter().flat_map(|it| it.routes());
        let lost = old.filter(|it| !kept.contains(it));
        lost.filter_map(|it| self.vm_at(id, it.2).zip(IpNet::new(it.0, it.1).ok())).collect()
    }

    /// The VMs from whose IPv4 routes a new interface takes addresses: each with its subnet.
    pub fn displaced_by(&self, interface: &Port) -> Vec<(Id, IpNet)> {
        let Some((id, router)) =
            interface.router.and_then(|id| Some((id, self.tables.routers.get(&id)?)))
        else {
            return Vec::new();
        };
        let new = interface.fixed_ips.iter().filter(|it| {
            self.tables.interfaces.with_address(interface.network, it.address).is_none()
        });
        let displaced = new.flat_map(|ip| {
            let lengths = router.lengths.longest_first(any_length(ip.address));
            let next_hops = lengths.flat_map(|length| router.next_hops(ip.address, length));
            // The subnet may come later in the update.
            let subnet = self.tables.cidr(ip.subnet).unwrap_or_default();
            next_hops.filter_map(move |it| Some((self.vm_at(id, it)?, subnet)))
        });
        displaced.collect()
    }

    fn vm_at(&self, router: Id, next_hop: IpAddr) -> Option<Id> {
        let out = self.tables.interface_towards(router, next_hop).filter(|_| next_hop.is_ipv4())?;
        Some(self.ports().exact_owner(out.network, next_hop)?.0.id())
    }

    pub fn end_update(&mut self) {
        for (id, port) in std::mem::take(&mut self.unattached) {
            self.tables.attach(id, &port);
        }
    }

    pub fn has_interface(&self, port: Id) -> bool {
        self.tables.interfaces.has(port)
    }

    pub fn ports(&self) -> &Ports {
        &self.tables.ports
    }

    /// Nobody here needs to know which addresses `edit` moves.
    pub fn edit_ports(&mut self, edit: impl FnOnce(&mut Ports)) {
        edit(&mut self.tables.ports);
        self.tables.ports.take_moved_addresses();
    }

    pub fn mtu(&self, network: Id) -> Option<u16> {
        self.tables.mtu(network)
    }

    pub fn is_empty(&self) -> bool {
        !self.tables.has_layout()
    }

    /// Whether a port may send from a routed IPv6 address.
    pub fn check_sender(&self, id: Id, source: IpAddr) -> Result<(), DropReason> {
        let sender = Sender::of(&self.tables, id)?;
        let is_own = sender.at(source).is_ok()
            && !self.tables.is_private_copy((id, sender.port.network()), source);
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

    /// The groups of that port.
    #[inline]
    pub fn groups_at(&self, address: IpAddr) -> &[Id] {
        self.tables.public_port(address).map_or(&[], PortEntry::groups)
    }

    /// What a router does with the outside's packets for a private address.
    pub fn way_in(&self, router: Id, destination: IpAddr) -> WayIn {
        let lookup = RouteLookup { start: Start::Outside(router), destination, ttl: u8::MAX };
        let mut last = None;
        let path = self.tables.lookup_route(lookup, &mut |hop| last = Some(hop));
        match path {
            _ if last.is_some_and(|it| it.route.is_none_or(|it| it.1 != destination)) => {
                WayIn::Diverted
            }
            Err(RouteError::Down) => WayIn::Down,
            _ => WayIn::Plain,
        }
    }

    /// The same for an address of a port on `network`. These tables may lack that port, so `is_own` knows its addresses.
    pub fn way_to(
        &self,
        router: Id,
        (port, network): (Id, Id),
        address: IpAddr,
        is_own: impl Fn(IpAddr) -> bool,
    ) -> WayIn {
        // The last question may have to index every subnet.
        let is_lost = !self.tables.has_route_onto(Start::Outside(router), address, network, is_own)
            && !self.tables.has_route_to(Start::Outside(router), address, port)
            && self.tables.subnet_holding(network, address).is_some();
        self.way_in(router, address).max(if is_lost { WayIn::Lost } else { WayIn::Plain })
    }

    /// Whether it is in a subnet that the outside does not route to the tenant.
    #[inline]
    pub fn is_private(&self, address: IpAddr) -> bool {
        self.tables.private_ranges.contains(address)
    }

    /// See [`Tenant::has_trusting_middlebox`].
    pub fn has_trusting_middlebox(
        &self,
        rules: &Rules,
        ends: (IpAddr, IpAddr),
        service: Service,
    ) -> bool {
        self.tables.has_trusting_middlebox(rules, ends, service)
    }

    /// Whether port security keeps a port from receiving for an address.
    pub fn lacks(&self, port: Id, address: IpAddr) -> bool {
        self.ports().get(port).is_some_and(|it| !self.tables.may_have(it, address))
    }

    /// The port that has a routed IPv6 address, as a fixed or virtual IP.
    pub fn addressee(&self, address: IpAddr) -> Option<PortEntry<'_>> {
        Some(self.ports().exact_owner(self.tables.routed_network(address)?, address)?.0)
    }

    /// Whether a static route takes the outside's packets for a routed IPv6 address.
    pub fn diverts(&self, destination: IpAddr) -> bool {
        let router = self.tables.router_of_prefix(destination);
        router.is_some_and(|it| self.way_in(it, destination) == WayIn::Diverted)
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

    /// See [`Tenant::is_parted_from`].
    pub fn is_parted_from(&self, balancer: &Balancer, network: Id, address: IpAddr) -> bool {
        self.tables.is_parted_from(balancer, network, address)
    }

    /// See [`Tenant::filter_of_vip`].
    pub fn filter_of(&self, balancer: &Balancer) -> Option<Id> {
        self.tables.filter_of_vip(balancer.floating.as_ref()?)
    }

    /// Whether a packet from `network` can leave by `router`, or without one by any.
    pub fn leads_out(
        &self,
        network: Id,
        router: Option<Id>,
        destination: IpAddr,
        is_pinned: bool,
    ) -> bool {
        let pinned_to = is_pinned.then_some(End::OUTSIDE.port);
        self.tables.routed_paths(network, destination, pinned_to).any(
            |path| matches!(path.destination, Destination::Outside { router: by, .. } if router.is_none_or(|it| it == by)),
        )
    }
}
