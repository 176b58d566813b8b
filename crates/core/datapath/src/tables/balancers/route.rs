//! The way to a VIP.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::{Balancer, Floating, Id};

use crate::tables::{RouteError, RouteLookup, Start, Tenant, unspecified};

impl Tenant {
    /// Whether a packet for a VIP would come to the balancer's port. Other networks may have the same address.
    pub fn leads_to_vip(&self, start: Start, balancer: &Balancer, destination: IpAddr) -> bool {
        let Some(port) = self.ports.get(balancer.port) else { return false };
        if matches!(start, Start::Network(network, mac) if (network, mac) == (port.network(), port.mac()))
        {
            return true;
        }
        let (lookup, mut last) = (RouteLookup { start, destination, ttl: u8::MAX }, None);
        let path = self.lookup_route(lookup, &mut |hop| last = Some(hop));
        let way_out =
            last.and_then(|hop| self.interfaces.connected(hop.router, destination, hop.route?.0));
        matches!(path, Ok(_) | Err(RouteError::Nobody(_)))
            && way_out.is_some_and(|it| it.network == port.network())
    }

    /// The same by any of the first router's routes. An open TCP connection keeps such a way beside a better route to a middlebox.
    pub fn still_leads_to_vip(&self, start: Start, balancer: &Balancer, vip: IpAddr) -> bool {
        let network = self.ports.get(balancer.port).map(|it| it.network());
        network.is_some_and(|network| self.has_route_onto(start, vip, network, |hop| hop == vip))
    }

    /// Whether routers join the subnet of a member's `address` on `network` to a VIP's, and none of them forwards between the two.
    /// A member that has named its subnet may have no such router.
    pub fn is_parted_from(&self, balancer: &Balancer, network: Id, address: IpAddr) -> bool {
        let Some(front) = self.ports.get(balancer.port).map(|it| it.network()) else {
            return false;
        };
        let mut is_parted = false;
        for back in self.interfaces.on_network(network, unspecified(address)) {
            let holds =
                |it| IpNet::new(back.address, back.length).is_ok_and(|net| net.contains(&it));
            if !holds(address) {
                continue;
            }
            for vip in balancer.vips() {
                if front == network && holds(vip) {
                    return false;
                }
                match self.interface_towards(back.router, vip).filter(|it| it.network == front) {
                    Some(near) if near.up && back.up && self.is_router_up(back.router) => {
                        return false;
                    }
                    Some(_) => is_parted = true,
                    None => {}
                }
            }
        }
        is_parted
    }

    /// The VM that a static route leads the VIP of a floating IP to. It borrows that floating IP, and is the balancer's client.
    pub fn filter_of_vip(&self, floating: &Floating) -> Option<Id> {
        let (start, mut last) = (Start::Outside(floating.router), None);
        let lookup = RouteLookup { start, destination: floating.private, ttl: u8::MAX };
        let path = self.lookup_route(lookup, &mut |hop| last = hop.route).ok()?;
        last.filter(|&(_, next_hop)| next_hop != floating.private).and(path.destination.peer())
    }

    /// The router that takes in the outside's packets for a balancer's floating IP, or for its VIP in a routed prefix.
    pub fn router_of_balancer(&self, balancer: &Balancer, called: IpAddr) -> Option<Id> {
        let floating = balancer.floating.filter(|it| it.public == called);
        floating.map(|it| it.router).or_else(|| self.router_of_prefix(called))
    }

    /// The same, if it also has a way to the VIP.
    pub fn way_to_balancer(&self, balancer: &Balancer, called: IpAddr) -> Option<Id> {
        let router = self.router_of_balancer(balancer, called)?;
        self.leads_to_vip(Start::Outside(router), balancer, balancer.vip_like(called)?)
            .then_some(router)
    }
}
