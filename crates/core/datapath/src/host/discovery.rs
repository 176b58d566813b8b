//! Reads ARP and IPv6's neighbour discovery alike, for what a receiver would learn from them.

use std::net::{IpAddr, Ipv6Addr};

use ipnet::IpNet;
use meshgate_model::Mac;
use meshgate_wire::packet::{Arp, ArpOperation, EtherType, Ethernet, Ip, Transport, icmpv6};

use super::view::Frame;
use crate::{
    DropReason,
    pipeline::View,
    services::ndp::{self, NeighbourMessage},
};

#[derive(Clone, Copy, Debug)]
pub struct Discovery {
    pub kind: Kind,
    /// Its sender says that this is at `mac`. It is unspecified in a probe.
    pub address: IpAddr,
    pub mac: Mac,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Who has this address?
    Question(IpAddr),
    /// Also one that nobody has asked for.
    Answer,
    RouterSolicitation,
    RouterAdvertisement,
    /// To this next hop, whose MAC it may name.
    Redirect(IpAddr, Option<Mac>),
}

/// The ICMPv6 type of a packet, if that is one of neighbour discovery's.
#[inline]
pub fn message_type(packet: &Ip<&[u8]>) -> Option<u8> {
    match (packet, packet.transport()) {
        (Ip::V6(_), Transport::Icmp { kind, .. }) if icmpv6::DISCOVERY.contains(&kind) => {
            Some(kind)
        }
        _ => None,
    }
}

impl Discovery {
    /// `None` for any other protocol. A message that cannot be read is an error, since a guest might read it.
    pub fn of(link: Ethernet, frame: &Frame) -> Result<Option<Self>, DropReason> {
        let message = match frame.packet() {
            None if link.ether_type == EtherType::ARP => Self::of_arp(frame.payload()),
            Some(packet) if let Some(kind) = message_type(&packet) => {
                Self::of_ndp(link, packet, kind)
            }
            _ => return Ok(None),
        };
        message.map(Some).ok_or(DropReason::Malformed)
    }

    fn of_arp(message: &[u8]) -> Option<Self> {
        let arp = Arp::parse(message).ok()?;
        let is_question = arp.operation == ArpOperation::Request && arp.sender_ip != arp.target_ip;
        let kind = if is_question { Kind::Question(arp.target_ip.into()) } else { Kind::Answer };
        Some(Self { kind, address: arp.sender_ip.into(), mac: arp.sender_mac })
    }

    fn of_ndp(link: Ethernet, packet: Ip<&[u8]>, kind: u8) -> Option<Self> {
        let (source, message) = (packet.source(), packet.payload());
        let named_from = |start| ndp::named_mac(message.get(start..)?);
        let (kind, address, named) = match kind {
            icmpv6::ROUTER_SOLICITATION => (Kind::RouterSolicitation, source, named_from(8)?),
            icmpv6::ROUTER_ADVERTISEMENT => (Kind::RouterAdvertisement, source, named_from(16)?),
            icmpv6::REDIRECT => {
                let next_hop = Ipv6Addr::from(*message.get(8..)?.first_chunk::<16>()?);
                (Kind::Redirect(next_hop.into(), named_from(40)?), source, None)
            }
            icmpv6::NEIGHBOUR_SOLICITATION => {
                let NeighbourMessage { target, mac, .. } = NeighbourMessage::parse(message)?;
                (Kind::Question(target.into()), source, mac)
            }
            _ => NeighbourMessage::parse(message)
                .map(|it| (Kind::Answer, it.target.into(), it.mac))?,
        };
        ndp::is_valid(packet).then(|| Self { kind, address, mac: named.unwrap_or(link.source) })
    }

    /// Whether its sender wants an answer, and names itself only for that.
    pub fn is_solicitation(self) -> bool {
        matches!(self.kind, Kind::Question(_) | Kind::RouterSolicitation)
    }

    /// Whether it gives the address of a bound port or of a router, on this port's network, another MAC.
    pub fn is_false(self, view: &View) -> bool {
        let (ports, network) = (&view.tenant.ports, view.port.network);
        self.next_hop().into_iter().chain([(self.address, self.mac)]).any(|(address, mac)| {
            match ports.fixed_owner(network, address) {
                Some((port, known)) => mac != known && !ports.has_own_mac(port.id(), mac),
                None => view
                    .tenant
                    .interfaces
                    .with_address(network, address)
                    .is_some_and(|it| it.mac != mac),
            }
        })
    }

    /// A redirect's next hop, if it names the MAC.
    pub fn next_hop(self) -> Option<(IpAddr, Mac)> {
        let Kind::Redirect(address, mac) = self.kind else { return None };
        Some((address, mac?))
    }
}

/// The MAC of the router or the bound port that has an address on a VM's network.
pub fn resolve(view: &View<'_>, address: impl Into<IpAddr>) -> Option<Mac> {
    let (tenant, network, address) = (view.tenant, view.port.network, address.into());
    if let Some(interface) = tenant.interfaces.with_address(network, address) {
        return Some(interface.mac);
    }
    if let Some(mac) = view.balancer_mac(address) {
        return Some(mac);
    }
    let is_routers = |&mac: &Mac| tenant.interfaces.with_mac(network, mac, address).is_some();
    if let Some(mac) = Mac::of_link_local(address).filter(is_routers) {
        return Some(mac);
    }
    if tenant.ports.is_on_machine(network, address) {
        return tenant.ports.fixed_owner(network, address).map(|(_, mac)| mac);
    }
    let off_subnet = if address.is_ipv4() { 31 } else { 127 };
    let length = subnet_with(view, address).map_or(off_subnet, |cidr| cidr.prefix_len());
    tenant.ports.owner(network, address, length).map(|(_, mac)| mac)
}

pub fn subnet_with(view: &View<'_>, address: IpAddr) -> Option<IpNet> {
    let mut subnets = view.port.fixed_ips.iter().filter_map(|ip| view.tenant.cidr(ip.subnet));
    subnets.find(|cidr| cidr.contains(&address))
}
