//! Which security groups a peer is in, for rules that name a remote group.

use std::{borrow::Cow, cell::LazyCell, net::IpAddr};

use meshgate_model::{Direction, Ethertype, Id, Project, has_link_scope};
use meshgate_wire::tunnel::End;

use super::{
    PortEntry, RemoteEndpoint, Rules, Service, Tenant, is_private, routing::SHORTEST_INSIDE_ROUTE,
    unspecified,
};

/// The static routes of so many of a network's router interfaces can show that an address is the tenant's.
const MAX_INTERFACES: usize = 8;

/// The rules of so many kinds of middlebox are asked for one address. A further one counts as trusting.
const MAX_MIDDLEBOX_CLASSES: usize = 64;

impl Tenant {
    /// The groups in which the rules of the port `judge` see `address`, when the port `peer` is at that end.
    ///
    /// A fixed IP is its port's alone, although other networks may have it too. An address that `peer` may pass
    /// packets on for is in its own groups. Among the ports of the networks' owner, it is in those of all who have it.
    #[inline]
    pub fn groups_of(&self, judge: Id, peer: Id, address: IpAddr) -> Cow<'_, [Id]> {
        match self.ports.groups_at_own(peer, address) {
            Some(groups) => groups.into(),
            None => self.forwarded_groups(judge, peer, address).unwrap_or_default(),
        }
    }

    /// Every group in which any port may see `address`, whichever port passes it on.
    pub fn all_groups_at(&self, address: IpAddr) -> Vec<Id> {
        self.ports.groups_with(address, 0)
    }

    /// Whether a port that may pass on packets for `destination` admits `source`, but not anybody.
    /// No host knows a guest's routes, so any such port may be the next middlebox.
    pub fn has_trusting_middlebox(
        &self,
        rules: &Rules,
        (source, destination): (IpAddr, IpAddr),
        service: Service,
    ) -> bool {
        let (family, groups) =
            (Ethertype::of(source), LazyCell::new(|| self.all_groups_at(source)));
        let trusts = |own| {
            !rules.admit_anybody(own, family, service)
                && rules.allow(
                    own,
                    Direction::Ingress,
                    RemoteEndpoint { address: source, groups: &groups },
                    service,
                )
        };
        let mut all = self.ports.groups_of_forwarders(destination).enumerate();
        all.any(|(number, own)| number >= MAX_MIDDLEBOX_CLASSES || own.is_some_and(trusts))
    }

    fn forwarded_groups(&self, judge: Id, peer: Id, address: IpAddr) -> Option<Cow<'_, [Id]>> {
        let judge = self.ports.get(judge)?;
        if peer == End::OUTSIDE.port {
            let port = self.public_port(address).filter(|_| self.wire(judge.network()).is_none());
            return Some(port?.groups().into());
        }
        let peer = self.ports.get(peer)?;
        let pair = self.ports.pair_length(peer.id(), address);
        if peer.has_port_security() && pair.is_none() {
            return None;
        }
        let shortest = self.shortest_member_pair(judge.network(), address);
        let is_owners = |port: PortEntry| port.project() == Project::Owner;
        if is_owners(judge) && is_owners(peer) && self.wire(judge.network()).is_none() {
            return Some(self.ports.groups_with(address, shortest).into());
        }
        (pair? >= shortest).then(|| peer.groups().into())
    }

    /// A shorter pair than this lets a port forward for `address`, but does not make that a member's: it may be the outside's.
    fn shortest_member_pair(&self, network: Id, address: IpAddr) -> u8 {
        let shortest = match address {
            IpAddr::V4(_) if is_private(address) => return 0,
            IpAddr::V6(_) if self.routed.is_empty() || has_link_scope(address) => return 0,
            // Unlike IPv4, it reaches a middlebox without passing the host of the VM that it is for.
            IpAddr::V6(_) if !is_private(address) => 128,
            _ => SHORTEST_INSIDE_ROUTE,
        };
        let interfaces = self.interfaces.on_network(network, unspecified(address));
        let is_inside = self.private_ranges.contains(address)
            || self.routed_network(address).is_some()
            || self.ports.is_external(network, address)
            || interfaces.take(MAX_INTERFACES).any(|it| self.routes_inside(it.router, address));
        if is_inside { 0 } else { shortest }
    }

    /// The bound port whose public IPv6 address this is. Behind another router, its packets come by way of a gateway,
    /// which takes none from that address from the real outside.
    pub fn public_port(&self, address: IpAddr) -> Option<PortEntry<'_>> {
        self.ports.with_address(self.routed_network(address)?, address)
    }

    /// The network of the routed subnet that holds an address.
    pub fn routed_network(&self, address: IpAddr) -> Option<Id> {
        let IpAddr::V6(ip) = address else { return None };
        let (_, &(prefix, network, _)) = self.routed.range(..=ip).next_back()?;
        prefix.contains(&address).then_some(network)
    }
}
