//! Answers a VM's ARP requests, and corrects its cache.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::{Mac, Route, has_link_scope};
use meshgate_wire::packet::{Arp, ArpOperation};

use super::{Request, Service, dhcp, neighbours};
use crate::{
    DropReason,
    host::{
        discovery::{resolve, subnet_with},
        verdict::{SideEffect, Statement, Verdict},
    },
    pipeline::View,
    services::{
        self,
        dhcp::{Defaults, Lease},
    },
    tables::unspecified,
};

pub const SERVICE: Service = Service { name: "arp", answer };

/// One stale frame brings its sender the addresses of at most so many routers, besides its next hop's.
const MAX_ANNOUNCED_ROUTERS: usize = 4;

/// The address that a guest resolves to reach `destination`, if it has the routes of its lease, or else of its subnets.
pub fn next_hop(view: &View<'_>, destination: IpAddr) -> Option<IpAddr> {
    if has_link_scope(destination) {
        return Some(destination);
    }
    let lease = dhcp::first_lease(view, 0, Defaults::default()).filter(|_| destination.is_ipv4());
    let mut routes = lease.as_ref().map(Lease::routes).unwrap_or_default();
    let subnets = view.port.fixed_ips.iter();
    for subnet in subnets.filter_map(|ip| view.tenant.subnet(ip.subnet, view.port.network)) {
        if lease.is_none() {
            let default = |nexthop| Route { destination: IpNet::new_assert(nexthop, 0), nexthop };
            routes.extend(subnet.gateway.map(default));
            // Only DHCPv4 carries routes.
            routes.extend(subnet.host_routes.iter().filter(|it| it.nexthop.is_ipv4()));
        }
        routes.push(Route { destination: subnet.cidr, nexthop: destination });
    }
    let routes = routes.into_iter().filter(|it| it.destination.contains(&destination));
    let Route { nexthop, .. } = routes.max_by_key(|it| it.destination.prefix_len())?;
    Some(if nexthop.is_unspecified() { destination } else { nexthop })
}

/// For a packet that had nowhere to go. If its next hop has another MAC, the guest is told
/// of that. The packet itself must not go there: the guest may have meant a firewall that is gone.
pub fn correct_cache(request: &Request, destination: IpAddr, effects: &mut Vec<SideEffect>) {
    let (view, network) = (request.view, request.view.port.network);
    let (used, next_hop) = (request.link.destination, next_hop(view, destination));
    let is_routed = subnet_with(view, destination).is_none()
        && !view.tenant.has_mac(network, used, destination);
    // The guest may have routes of its own.
    let routers = view
        .tenant
        .interfaces
        .on_network(network, unspecified(destination))
        .take_while(|_| is_routed);
    let routers = routers.filter(|it| subnet_with(view, it.address).is_some());
    let routers = routers.map(|it| it.address).filter(|&it| Some(it) != next_hop);
    for address in next_hop.into_iter().chain(routers.take(MAX_ANNOUNCED_ROUTERS)) {
        if let Some(mac) = resolve(view, address).filter(|&mac| mac != view.port.mac && mac != used)
        {
            let frame = match address {
                IpAddr::V4(address) => services::arp_announcement(address, mac).to_vec(),
                IpAddr::V6(address) => {
                    super::ndp::advertisement(view, (mac, address), services::ndp::ALL_NODES)
                }
            };
            effects.push(SideEffect::ReportToVm(request.reply(&frame)));
        }
    }
}

/// On an external network, the gateways have the addresses of routers and floating IPs.
pub fn uplink(view: &View<'_>, address: IpAddr) -> Option<Mac> {
    Some(view.tenant.uplink_towards(view.port.network, address)?.mac)
}

fn answer(request: &Request, effects: &mut Vec<SideEffect>) -> Verdict {
    let Request { view, link, .. } = *request;
    let Ok(arp) = Arp::parse(request.frame.payload()) else { return DropReason::Malformed.into() };
    let is_reply = arp.operation == ArpOperation::Reply;
    // A VM that checks for a duplicate must not hear of its own port.
    if arp.sender_ip.is_unspecified() {
        if !is_reply && resolve(view, arp.target_ip).is_none() {
            neighbours::pass_on(request, effects);
        }
        return Verdict::Local(None);
    }
    // A reply to one asker is none, even if it answers an announcement and so names the address twice.
    let is_announcement =
        if is_reply { link.destination.is_group() } else { arp.sender_ip == arp.target_ip };
    let statement =
        Statement { address: arp.sender_ip.into(), mac: arp.sender_mac, is_announcement };
    if is_reply || is_announcement {
        return neighbours::advertised(request, statement, effects);
    }
    neighbours::asked(request, statement, arp.target_ip.into(), effects);
    let mac = resolve(view, arp.target_ip);
    let mac = mac.or_else(|| dhcp::server_mac(request, arp.target_ip, effects));
    let mac = mac.or_else(|| uplink(view, arp.target_ip.into()));
    let Some(mac) = mac else { return neighbours::unknown(request, arp.target_ip.into(), effects) };
    Verdict::Local(Some(request.reply(&services::arp_reply(&arp, mac))))
}
