//! Sorts a frame by who may send it and who may receive it. Both ends' hosts use this.

use meshgate_model::{Mac, has_link_scope};
use meshgate_wire::packet::{
    Arp, ArpOperation, EtherType, Ethernet, FlowKey, Ip, PacketMeta, Transport, icmpv6, protocol,
};

use crate::{DropReason, host::view::Frame, pipeline::View, tables::Service};

const IGMP: u8 = 2;

/// The first four are MLD's query and reports.
const ICMPV6_FOR_SERVERS: [u8; 6] =
    [130, 131, 132, 143, icmpv6::ROUTER_SOLICITATION, icmpv6::NEIGHBOUR_SOLICITATION];

const ICMPV6_FROM_SERVERS: [u8; 3] =
    [icmpv6::ROUTER_ADVERTISEMENT, icmpv6::NEIGHBOUR_ADVERTISEMENT, icmpv6::REDIRECT];

/// The UDP ports of a client and of a server, in DHCP and in DHCPv6.
const DHCP_PORTS: [(u16, u16); 2] = [(68, 67), (546, 547)];

/// Where a DHCP message has its client's MAC.
const DHCP_CLIENT_AT: usize = 28;

/// The UDP ports of NetBIOS (two), SSDP, WS-Discovery, mDNS and LLMNR. Stock guests use these unasked.
const DISCOVERY_PORTS: [u16; 6] = [137, 138, 1900, 3702, 5353, 5355];

#[derive(Clone, Copy, Debug)]
pub enum Traffic {
    /// What every guest says to the servers and routers of its network. Only a port without port security can be one.
    ForServers,
    /// Their answers, which no security group stops. A broadcast may name the one `client` that it is for.
    FromServer { client: Option<Mac> },
    /// No rule can judge it, so it passes only between ports without port security.
    NotIp,
    /// It follows its first.
    LaterFragment(PacketMeta),
    /// Security groups judge it, as the first packet of a connection.
    Ruled(PacketMeta, Service),
}

impl Traffic {
    pub fn of(view: &View, link: Ethernet, frame: &Frame) -> Result<Self, DropReason> {
        // IEEE 802.1D keeps these to one cable. Spanning tree passes, so that guests' bridges can find their loops.
        if matches!(link.destination.0, [1, 0x80, 0xc2, 0, 0, 1..=15]) {
            return Err(DropReason::Unsupported);
        }
        match frame.packet() {
            Some(packet) => Ok(Self::of_packet(view, &packet)),
            None if link.ether_type.is_ip() => Err(DropReason::Malformed),
            None if link.ether_type == EtherType::ARP => Ok(
                match Arp::parse(frame.payload()).map_err(|_| DropReason::Malformed)?.operation {
                    ArpOperation::Request => Self::ForServers,
                    ArpOperation::Reply => Self::FromServer { client: None },
                },
            ),
            None => Ok(Self::NotIp),
        }
    }

    pub fn of_packet(view: &View, packet: &Ip<&[u8]>) -> Self {
        if is_from_server(packet) && is_from_link(view, packet) {
            return Self::FromServer { client: dhcp_client(packet) };
        }
        let meta @ PacketMeta { key, .. } = packet.meta();
        let ruled = |port| Self::Ruled(meta, Service::new(key.protocol, port));
        match meta.transport {
            Transport::LaterFragment => Self::LaterFragment(meta),
            Transport::Other if key.protocol == IGMP => Self::ForServers,
            Transport::Udp if DHCP_PORTS.contains(&(key.source_port, key.destination_port)) => {
                Self::ForServers
            }
            Transport::Icmp { kind, .. }
                if key.protocol == protocol::ICMPV6 && ICMPV6_FOR_SERVERS.contains(&kind) =>
            {
                Self::ForServers
            }
            Transport::Icmp { kind, code } | Transport::IcmpError { kind, code } => {
                ruled(u16::from_be_bytes([kind, code]))
            }
            Transport::Tcp(_) | Transport::Udp | Transport::Other => ruled(key.destination_port),
        }
    }
}

/// Whether it would give its receiver an address, a route or a neighbour.
#[inline]
pub fn is_from_server(packet: &Ip<&[u8]>) -> bool {
    match packet.transport() {
        Transport::Udp => {
            let key = packet.key();
            DHCP_PORTS[usize::from(key.source.is_ipv6())] == (key.destination_port, key.source_port)
        }
        Transport::Icmp { kind, .. } => {
            ICMPV6_FROM_SERVERS.contains(&kind) && packet.key().protocol == protocol::ICMPV6
        }
        _ => false,
    }
}

/// Whether it is a router's or a DHCP server's, and not a neighbour's.
pub fn configures(packet: &Ip<&[u8]>) -> bool {
    is_from_server(packet)
        && !matches!(
            packet.transport(),
            Transport::Icmp { kind: icmpv6::NEIGHBOUR_ADVERTISEMENT, .. }
        )
}

/// Whether a datagram is for a DHCP client or server, so that its data has a say in its verdict.
pub fn has_dhcp_port(key: &FlowKey) -> bool {
    DHCP_PORTS.iter().any(|&(client, server)| [client, server].contains(&key.destination_port))
}

/// Anyone beyond a router can use DHCP's ports. Discovery shows its origin by its hop limit.
fn is_from_link(view: &View, packet: &Ip<&[u8]>) -> bool {
    let (source, destination) = (packet.source(), packet.destination());
    let is_on_subnet = |it| view.tenant.subnet_holding(view.port.network, it).is_some();
    match packet {
        _ if packet.transport() != Transport::Udp => true,
        Ip::V6(_) => has_link_scope(source) || has_link_scope(destination) || is_on_subnet(source),
        Ip::V4(header) => {
            let is_routable = (view.tenant.ports.has_address(view.id, destination)
                || is_on_subnet(destination))
                && !(header.destination().is_broadcast() || source.is_unspecified());
            dhcp_client(packet).is_some() && (!is_routable || is_on_subnet(source))
        }
    }
}

/// The MAC that a DHCP message is about.
pub fn dhcp_client(packet: &Ip<&[u8]>) -> Option<Mac> {
    let Ip::V4(packet) = packet else { return None };
    packet.transport_payload().get(DHCP_CLIENT_AT..)?.first_chunk().copied().map(Mac)
}

pub fn is_discovery(meta: &PacketMeta) -> bool {
    meta.key.protocol == protocol::UDP && DISCOVERY_PORTS.contains(&meta.key.destination_port)
}
