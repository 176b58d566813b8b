//! Answers a VM's DHCP requests.

use std::net::Ipv4Addr;

use meshgate_model::{Mac, ObjectRef, Port, Subnet};
use meshgate_wire::{
    packet::{Ip, Ipv4},
    proxy::{RESOLVER, is_service_address},
};

use super::{Request, Service, build};
use crate::{
    DropReason,
    host::{
        discovery::resolve,
        verdict::{AddressEvent, SideEffect, Verdict},
    },
    pipeline::View,
    services::dhcp::{self, Defaults, Lease},
    tables::Tenant,
};

pub const SERVICE: Service = Service { name: "dhcp", answer };

/// Whether a packet is for this server. A tenant may run another, and a guest may have guests.
#[inline]
pub fn takes(request: &Request, packet: Ipv4<&[u8]>) -> bool {
    dhcp::is_from_client(&packet) && is_for_us(request, packet)
}

fn is_for_us(request: &Request, packet: Ipv4<&[u8]>) -> bool {
    let (tenant, port, to) = (request.view.tenant, request.view.port, packet.destination());
    // The gateway of a subnet that the port has left was the server of the lease that is being renewed.
    let is_routers = || tenant.interfaces.with_address(port.network, to.into()).is_some();
    lease(request).is_some_and(|it| it.is_broadcast(to) || it.is_server(to) || is_routers())
        && dhcp::Request::parse(&packet).is_none_or(|it| it.client() == port.mac)
}

/// What ARP says of the server's address, the proxy's, or a next hop that leads there, while no router and no VM has that.
pub fn server_mac(
    request: &Request,
    address: Ipv4Addr,
    effects: &mut Vec<SideEffect>,
) -> Option<Mac> {
    let (View { tenant, port, .. }, spare) = (request.view, spare_mac(request, address));
    if request.settings.has_proxy && is_service_address(address.into()) {
        return Some(spare);
    }
    let mut subnets = port.fixed_ips.iter().filter_map(|ip| tenant.subnet(ip.subnet, port.network));
    // On a bridged network the gateway's or the server's may be a physical machine's, which answers for itself.
    let is_tunnelled = tenant.wire(port.network).is_none();
    let hops = |it: Subnet| [it.metadata_hop, it.gateway.filter(|_| is_tunnelled)];
    let is_hop =
        request.settings.has_proxy && subnets.any(|it| hops(it).contains(&Some(address.into())));
    let is_server = is_tunnelled && lease(request).is_some_and(|it| it.server == address);
    if !is_hop && !is_server {
        return None;
    }
    if tenant.ports.has_unsecured() {
        let asked = request.link.destination;
        let is_known = tenant.ports.neighbour(port.network, address.into()).is_some();
        if is_known || !asked.is_group() && asked != spare {
            return None;
        }
        // If a guest has it after all, the asker is told.
        let sought = AddressEvent::Sought(port.network, address.into());
        effects.push(SideEffect::Address(request.port, sought));
    }
    Some(spare)
}

/// A router that takes the address later gets the same, so guests have nothing to relearn.
fn spare_mac(request: &Request, address: Ipv4Addr) -> Mac {
    Mac::of_gateway(ObjectRef { id: request.view.port.network, ..request.port }, address.into())
}

/// The `dns_domain` of a port, or else of its network.
pub fn own_domain<'a>(tenant: &'a Tenant, port: &'a Port) -> Option<&'a str> {
    let of_port = port.dns.as_deref().map(|dns| dns.domain.as_str()).filter(|it| !it.is_empty());
    of_port.or_else(|| tenant.names.as_ref()?.domain_of(port.network))
}

fn lease<'a>(Request { view, settings, .. }: &Request<'a>) -> Option<Lease<'a>> {
    let (port, mtu) = (view.port, view.tenant.mtu(view.port.network)?);
    let defaults = Defaults {
        resolvers: match settings.has_proxy && settings.resolvers.is_empty() {
            true => &[RESOLVER.0],
            false => &settings.resolvers,
        },
        own_domain: own_domain(view.tenant, port),
        cloud_domain: &settings.dns_domain,
        has_proxy: settings.has_proxy,
        is_bridged: view.tenant.wire(port.network).is_some(),
    };
    first_lease(view, mtu, defaults)
}

/// That of the port's first address with DHCP on.
pub fn first_lease<'a>(view: &View<'a>, mtu: u16, defaults: Defaults<'a>) -> Option<Lease<'a>> {
    let port = view.port;
    port.fixed_ips.iter().find_map(|ip| {
        Lease::new(port, (ip.address, view.tenant.subnet(ip.subnet, port.network)?), mtu, defaults)
    })
}

fn answer(request: &Request, _: &mut Vec<SideEffect>) -> Verdict {
    let Some(Ip::V4(packet)) = &request.frame.ip else { return DropReason::Malformed.into() };
    let message = dhcp::Request::parse(packet);
    let Some((message, lease)) = message.zip(lease(request)) else {
        return DropReason::Malformed.into();
    };
    let mac = resolve(request.view, lease.server);
    let mac = mac.unwrap_or_else(|| spare_mac(request, lease.server));
    Verdict::Local(build(|out| message.reply(out, mac, &lease)).map(|it| request.reply(&it)))
}
