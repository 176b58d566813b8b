//! Answers a VM's DHCPv6 requests.

use std::net::{IpAddr, Ipv6Addr};

use meshgate_model::{DhcpOption, Ipv6Mode, Mac, ObjectRef, Port};
use meshgate_wire::{
    packet::{Ethernet, IpHeader, Ipv6, Transport, protocol},
    proxy::RESOLVER,
};

use super::{Request, Service, dhcp};
use crate::{
    DropReason,
    host::{
        config::Settings,
        verdict::{SideEffect, Verdict},
    },
    services::{
        dhcpv6::{ALL_SERVERS, CLIENT_PORT, NAME_SERVERS, Offer, SEARCH_LIST, SERVER_PORT},
        ndp::DnsSettings,
    },
    tables::{Tenant, v6},
};

pub const SERVICE: Service = Service { name: "dhcpv6", answer };

/// Whether a packet is for this server. With DHCP off, a tenant may run its own.
#[inline]
pub fn takes(request: &Request, packet: Ipv6<&[u8]>) -> bool {
    packet.transport() == Transport::Udp
        && packet.destination() == ALL_SERVERS
        && packet.tuple().destination_port == SERVER_PORT
        && request.link.source == request.view.port.mac
        && offer(request).is_some()
}

/// The port's own name servers, or else those `of_subnet`, or else the host's resolver. The domain is that of an IPv4 lease.
pub fn dns_settings(
    tenant: &Tenant,
    port: &Port,
    of_subnet: &[IpAddr],
    settings: &Settings,
) -> DnsSettings {
    dns_settings_with(options(port), (tenant, port), of_subnet, settings)
}

/// The same, if the port had those options.
pub fn dns_settings_with(
    options: &[DhcpOption],
    (tenant, port): (&Tenant, &Port),
    of_subnet: &[IpAddr],
    settings: &Settings,
) -> DnsSettings {
    let own = |code: u16| options.iter().find(|it| code == u16::from(it.code)).map(|it| &it.value);
    let mut servers: Vec<Ipv6Addr> = match own(NAME_SERVERS) {
        Some(own) => own.as_chunks::<16>().0.iter().map(|&it| it.into()).collect(),
        None if of_subnet.is_empty() && settings.has_proxy => vec![RESOLVER.1],
        None => of_subnet.iter().copied().filter_map(v6).collect(),
    };
    // In Neutron, `::` stands for none.
    servers.retain(|it| !it.is_unspecified());
    let of_cloud = servers.contains(&RESOLVER.1).then_some(&*settings.dns_domain);
    let domain = dhcp::own_domain(tenant, port).or(of_cloud).filter(|it| !it.is_empty());
    let labels = domain.into_iter().flat_map(|it| it.split('.').chain([""]));
    let encoded = labels.flat_map(|it| [it.len() as u8].into_iter().chain(it.bytes()));
    DnsSettings {
        servers,
        search_list: own(SEARCH_LIST).cloned().unwrap_or_else(|| encoded.collect()),
    }
}

fn options(port: &Port) -> &[DhcpOption] {
    port.detail.as_ref().map_or(&[], |detail| &detail.dhcpv6_options)
}

fn offer<'a>(Request { view, port: id, settings, .. }: &Request<'a>) -> Option<Offer<'a>> {
    let (port, options) = (view.port, options(view.port));
    let subnets = || view.tenant.ipv6_subnets(port).filter(|it| it.1.dhcp);
    let (_, first) = subnets().min_by_key(|it| it.1.dns.is_empty())?;
    let leased = subnets().filter(|it| it.1.ipv6_mode() == Some(Ipv6Mode::Dhcpv6Stateful));
    options.iter().all(|it| it.code != DhcpOption::DISABLED).then(|| Offer {
        server: Mac::of_gateway(ObjectRef { id: port.network, ..*id }, ALL_SERVERS.into()),
        addresses: leased.map(|it| it.0).collect(),
        dns: dns_settings(view.tenant, port, &first.dns, settings),
        options,
    })
}

/// The reply goes only to the asker's device, so the request may come from any address.
fn answer(request: &Request, _: &mut Vec<SideEffect>) -> Verdict {
    let reply = || {
        let (packet, offer) = (request.frame.packet()?, offer(request)?);
        let message =
            offer.answer(packet.transport_payload()).filter(|_| packet.fragment().is_none())?;
        let (source, destination) = (offer.server.link_local().into(), packet.source());
        let mut frame = Ethernet::ip(offer.server, request.link.source, source).to_bytes().to_vec();
        let udp = [SERVER_PORT, CLIENT_PORT, 0, 0].map(u16::to_be_bytes);
        IpHeader { source, destination, protocol: protocol::UDP, ttl: 1 }
            .write(&mut frame, &[udp.as_flattened(), &message]);
        Some(request.reply(&frame))
    };
    reply().map_or(DropReason::Malformed.into(), |it| Verdict::Local(Some(it)))
}
