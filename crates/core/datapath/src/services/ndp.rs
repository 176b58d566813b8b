//! The messages of IPv6's neighbour discovery, RFC 4861.

use std::net::Ipv6Addr;

use ipnet::Ipv6Net;
use meshgate_model::{ADVERTISED_SECONDS, Ipv6Mode, Mac};
use meshgate_wire::packet::{Ethernet, Ip, IpHeader, icmpv6, protocol};

/// No packet with this hop limit has passed a router.
const HOP_LIMIT: u8 = 255;

const SOURCE_MAC: u8 = 1;
const TARGET_MAC: u8 = 2;
const PREFIX: u8 = 3;
const MTU: u8 = 5;
const NAME_SERVERS: u8 = 25;
const SEARCH_LIST: u8 = 31;

const FROM_ROUTER: u8 = 0x80;
const SOLICITED: u8 = 0x40;
const OVERRIDE: u8 = 0x20;

/// A station's or a group's addresses.
pub type Station = (Mac, Ipv6Addr);

/// Every station of a network.
pub const ALL_NODES: Station =
    (Mac([0x33, 0x33, 0, 0, 0, 1]), Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1));

/// A neighbour solicitation or advertisement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NeighbourMessage {
    /// The address that it is about.
    pub target: Ipv6Addr,
    /// The MAC in its option, if it has one.
    pub mac: Option<Mac>,
    /// It answers a solicitation.
    pub is_solicited: bool,
}

/// Whether a receiver would believe this discovery message. None has a use for an extension header (RFC 6980).
pub fn is_valid(packet: Ip<&[u8]>) -> bool {
    packet.ttl() == HOP_LIMIT
        && packet.header_len() == meshgate_wire::packet::IPV6_BYTES
        && packet.payload().get(1) == Some(&0)
        && !packet.has_bad_checksum()
}

impl NeighbourMessage {
    /// Reads an ICMPv6 message of either type. `None` if it is malformed, or names two MACs.
    pub fn parse(message: &[u8]) -> Option<Self> {
        let (header, rest) = message.split_first_chunk::<8>()?;
        let (&target, options) = rest.split_first_chunk::<16>()?;
        let mac = named_mac(options)?;
        let target = Some(Ipv6Addr::from(target)).filter(|it| !it.is_multicast())?;
        Some(Self { target, mac, is_solicited: header[4] & SOLICITED != 0 })
    }
}

/// The MAC in a message's options, if they have one. `None` if they are malformed, or name two.
pub fn named_mac(mut options: &[u8]) -> Option<Option<Mac>> {
    let mut mac = None;
    while !options.is_empty() {
        let &[kind, length @ 1..=u8::MAX, a, b, c, d, e, f, ..] = options else { return None };
        let named = Mac([a, b, c, d, e, f]);
        if matches!(kind, SOURCE_MAC | TARGET_MAC) && *mac.get_or_insert(named) != named {
            return None;
        }
        options = options.get(usize::from(length) * 8..)?;
    }
    Some(mac)
}

/// The frame in which a station asks for routers, and says nothing of itself.
pub fn router_solicitation(mac: Mac) -> Vec<u8> {
    let all_routers = (Mac([0x33, 0x33, 0, 0, 0, 2]), Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 2));
    frame((mac, Ipv6Addr::UNSPECIFIED), all_routers, &[&[icmpv6::ROUTER_SOLICITATION], &[0; 7]])
}

/// The frame in which `from` asks the network who has `target`.
pub fn solicitation(from: Station, target: Ipv6Addr) -> Vec<u8> {
    let [.., a, b, c] = target.octets();
    let group = [0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff, a, b, c];
    let to = (Mac([0x33, 0x33, 0xff, a, b, c]), group.into());
    let header = [icmpv6::NEIGHBOUR_SOLICITATION, 0, 0, 0, 0, 0, 0, 0];
    let message: [&[u8]; 4] = [&header, &target.octets(), &[SOURCE_MAC, 1], &from.0.0];
    frame(from, to, &message[..if from.1.is_unspecified() { 2 } else { 4 }])
}

/// The frame in which `owner` says that it has its address. If it is a router and does not say so, the
/// receiver drops its routes by it.
pub fn advertisement(owner: Station, to: Station, is_router: bool) -> Vec<u8> {
    let flags = OVERRIDE
        | if is_router { FROM_ROUTER } else { 0 }
        | if to == ALL_NODES { 0 } else { SOLICITED };
    let header = [icmpv6::NEIGHBOUR_ADVERTISEMENT, 0, 0, 0, flags, 0, 0, 0];
    frame(owner, to, &[&header, &owner.1.octets(), &[TARGET_MAC, 1], &owner.0.0])
}

/// What a guest is told of one subnet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouterAdvertisement {
    /// It comes from this MAC's link-local address.
    pub sender: Mac,
    /// The sender is a default router.
    pub is_default: bool,
    /// The subnet.
    pub prefix: Ipv6Net,
    /// What it says of that.
    pub prefix_state: PrefixState,
    /// How the guest gets its address.
    pub mode: Ipv6Mode,
    /// The network's.
    pub mtu: u16,
    /// What the guest is to use.
    pub dns: DnsSettings,
    /// What it is to stop using.
    pub former_dns: DnsSettings,
}

/// What an advertisement says of its prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefixState {
    /// The guest is to use it.
    Offered,
    /// It is to stop.
    Ended,
    /// It is to stop using only the address that it has made from it.
    NoLongerAutomatic,
    /// Nothing: another advertisement, or the guest's own settings, decide.
    Unmentioned,
}

/// RFC 8106's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DnsSettings {
    /// The name servers.
    pub servers: Vec<Ipv6Addr>,
    /// The domains to search, encoded as in DNS.
    pub search_list: Vec<u8>,
}

impl DnsSettings {
    fn put(&self, message: &mut Vec<u8>, seconds: u16) {
        let servers = Vec::from_iter(self.servers.iter().flat_map(Ipv6Addr::octets));
        for (kind, value) in [(NAME_SERVERS, &servers), (SEARCH_LIST, &self.search_list)] {
            if !value.is_empty() {
                message.extend([kind, 1 + value.len().div_ceil(8) as u8, 0, 0, 0, 0]);
                message.extend(seconds.to_be_bytes().iter().chain(value));
                message.resize(message.len().next_multiple_of(8), 0);
            }
        }
    }
}

impl RouterAdvertisement {
    /// Its frame.
    pub fn to_frame(&self) -> Vec<u8> {
        const MANAGED: u8 = 0x80;
        const OTHER_SETTINGS: u8 = 0x40;
        const ON_LINK: u8 = 0x80;
        const AUTONOMOUS: u8 = 0x40;
        let (flags, prefix_flags) = match self.mode {
            Ipv6Mode::Slaac => (0, ON_LINK | AUTONOMOUS),
            Ipv6Mode::Dhcpv6Stateless => (OTHER_SETTINGS, ON_LINK | AUTONOMOUS),
            Ipv6Mode::Dhcpv6Stateful => (MANAGED | OTHER_SETTINGS, ON_LINK),
        };
        let seconds = |is_alive| if is_alive { ADVERTISED_SECONDS } else { 0 };
        let mut message = vec![icmpv6::ROUTER_ADVERTISEMENT, 0, 0, 0, super::TTL, flags];
        message.extend(seconds(self.is_default).to_be_bytes());
        message.extend([0; 8]);
        message.extend([SOURCE_MAC, 1].iter().chain(&self.sender.0));
        message.extend([MTU, 1, 0, 0, 0, 0].iter().chain(&self.mtu.to_be_bytes()));
        let prefix = match self.prefix_state {
            PrefixState::Offered => Some((prefix_flags, ADVERTISED_SECONDS)),
            PrefixState::Ended => Some((ON_LINK | AUTONOMOUS, 0)),
            PrefixState::NoLongerAutomatic => Some((AUTONOMOUS, 0)),
            PrefixState::Unmentioned => None,
        };
        if let Some((flags, seconds)) = prefix {
            let lifetime = u32::from(seconds).to_be_bytes();
            message.extend([PREFIX, 4, self.prefix.prefix_len(), flags]);
            message.extend([lifetime, lifetime, [0; 4]].as_flattened());
            message.extend(self.prefix.network().octets());
        }
        self.dns.put(&mut message, ADVERTISED_SECONDS);
        self.former_dns.put(&mut message, 0);
        frame((self.sender, self.sender.link_local()), ALL_NODES, &[&message])
    }
}

fn frame(from: Station, to: Station, message: &[&[u8]]) -> Vec<u8> {
    let (source, destination) = (from.1.into(), to.1.into());
    let mut frame = Ethernet::ip(from.0, to.0, source).to_bytes().to_vec();
    IpHeader { source, destination, protocol: protocol::ICMPV6, ttl: HOP_LIMIT }
        .write(&mut frame, message);
    frame
}
