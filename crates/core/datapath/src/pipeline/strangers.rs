//! Whether a guest project's rules may believe the source of a call from a VM of the network's owner.
//!
//! Such a VM may have no port security, or a wide pair, and can then send from any address. That is what a router
//! does, so it is believed if the config makes it a next hop. Any other gets in only where the rules admit anybody.

use std::net::IpAddr;

use meshgate_model::Project;

use super::View;
use crate::{
    conntrack::{Flow, Side},
    tables::{PortEntry, Start},
};

/// The routes of so many of a network's routers are asked.
const MAX_ROUTERS: usize = 16;

#[inline]
pub(super) fn may_be_forged(view: &View, flow: &Flow) -> bool {
    view.port.project() != Project::Owner
        && flow.opener == Side::Peer
        && flow.nat.is_none()
        && view.tenant.ports.get(flow.peer).is_some_and(|peer| is_unvouched(view, peer, flow))
}

#[inline(never)]
fn is_unvouched(view: &View, peer: PortEntry, flow: &Flow) -> bool {
    let (tenant, network, source) = (view.tenant, peer.network(), flow.original.source);
    let is_on_link = matches!(source, IpAddr::V6(it) if it.is_unicast_link_local())
        || source.is_unspecified()
        || tenant.subnet_holding(network, source).is_some();
    peer.project() == Project::Owner
        && !is_on_link
        && tenant.may_have(peer, source)
        && tenant.ports.project_of(network, source).is_none()
        && !is_next_hop(view, peer, flow)
}

/// Whether this port's subnets name `peer` as a next hop, or a router leads either of the flow's addresses to it.
fn is_next_hop(view: &View, peer: PortEntry, flow: &Flow) -> bool {
    let (tenant, network, key) = (view.tenant, view.port.network, flow.original);
    // Only the config counts, so that a failover between two that share an address cuts no connection.
    let may_be_at = |address| {
        peer.network() == network
            && tenant.interfaces.with_address(network, address).is_none()
            && tenant.ports.with_address(network, address).is_none_or(|it| it.id() == peer.id())
            && tenant.may_have(peer, address)
    };
    let mut subnets = view.port.fixed_ips.iter().filter_map(|it| tenant.subnet(it.subnet, network));
    let first = if key.source.is_ipv4() { [0; 4].into() } else { [0; 16].into() };
    let mut routers = tenant.interfaces.on_network(network, first).take(MAX_ROUTERS);
    subnets.any(|it| it.host_routes.iter().map(|it| it.nexthop).chain(it.gateway).any(may_be_at))
        || routers.any(|it| {
            tenant.has_route_to(Start::Outside(it.router), key.source, peer.id())
                || tenant.has_route_to(Start::Outside(it.router), key.destination, peer.id())
        })
}
