//! A DHCP server without state (RFC 2131): a port's address is fixed, so every answer is the same.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use meshgate_model::{DhcpOption, Mac, Route, Subnet};
use meshgate_wire::packet::{
    Ethernet, Ipv4, Ipv4Header, Transport, Tuple, UDP_BYTES,
    checksum::{Sum, never_zero},
    protocol,
};

use super::TTL;

/// The server's UDP port.
pub const SERVER_PORT: u16 = 67;

/// The client's UDP port.
pub const CLIENT_PORT: u16 = 68;

/// Neutron's default.
const LEASE_SECONDS: u32 = 86_400;

/// The BOOTP header, and the cookie that ends it.
const FIXED_BYTES: usize = 240;
const COOKIE: [u8; 4] = [99, 130, 83, 99];

/// Some clients ignore anything shorter (RFC 1542), and more would not fit the least MTU we offer.
const MIN_MESSAGE_BYTES: usize = 300;
const MAX_MESSAGE_BYTES: usize = 1200;

/// Option numbers, RFC 2132 and RFC 3442.
mod option {
    pub const PAD: u8 = 0;
    pub const NETMASK: u8 = 1;
    pub const ROUTER: u8 = 3;
    pub const DNS: u8 = 6;
    pub const MTU: u8 = 26;
    pub const REQUESTED_ADDRESS: u8 = 50;
    pub const LEASE_TIME: u8 = 51;
    pub const MESSAGE_TYPE: u8 = 53;
    pub const SERVER: u8 = 54;
    pub const CLASSLESS_ROUTES: u8 = 121;
    pub const END: u8 = 255;
}

/// Message types.
mod message {
    pub const DISCOVER: u8 = 1;
    pub const OFFER: u8 = 2;
    pub const REQUEST: u8 = 3;
    pub const ACK: u8 = 5;
    pub const NAK: u8 = 6;
    pub const INFORM: u8 = 8;
}

/// What a port is given.
#[derive(Clone, Copy, Debug)]
pub struct Lease<'a> {
    /// Its fixed IP on the subnet.
    pub address: Ipv4Addr,
    /// A subnet with DHCP on.
    pub subnet: &'a Subnet,
    /// The network's MTU.
    pub mtu: u16,
    /// The port's own options, which override the subnet's.
    pub options: &'a [DhcpOption],
}

/// A client's message.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    fixed: &'a [u8; FIXED_BYTES],
    options: &'a [u8],
}

impl<'a> Request<'a> {
    /// `None` unless the packet is a whole message from a DHCP client, to whatever address.
    pub fn parse(packet: &'a Ipv4<impl AsRef<[u8]>>) -> Option<Self> {
        let (fixed, options) = packet.transport_payload().split_first_chunk::<FIXED_BYTES>()?;
        let ports = |tuple: Tuple| (tuple.source_port, tuple.destination_port);
        let is_dhcp = packet.transport() == Transport::Udp
            && ports(packet.tuple()) == (CLIENT_PORT, SERVER_PORT)
            && packet.fragment().is_none();
        // A request, from Ethernet, whose addresses have six bytes.
        (is_dhcp && fixed.starts_with(&[1, 1, 6]) && fixed.ends_with(&COOKIE))
            .then_some(Self { fixed, options })
    }

    /// Whether the client is looking for a server, as it does when it has no lease.
    pub fn is_discover(&self) -> bool {
        self.option(option::MESSAGE_TYPE) == Some(&[message::DISCOVER])
    }

    /// Appends the frame that answers it. Returns `false` for a message that gets no answer.
    pub fn reply(&self, out: &mut Vec<u8>, server_mac: Mac, lease: &Lease<'_>) -> bool {
        let Some(kind) = self.answer(lease) else { return false };
        let body = self.body(kind, lease);
        let asked_for_broadcast = self.fixed[10] & 0x80 != 0 && self.current_address().is_none();
        let (mac, destination) = if kind == message::NAK || asked_for_broadcast {
            (Mac::BROADCAST, Ipv4Addr::BROADCAST)
        } else {
            (Mac(self.field(28)), self.current_address().unwrap_or(lease.address))
        };
        let (source, length) = (lease.server(), (UDP_BYTES + body.len()) as u16);
        let udp = [SERVER_PORT, CLIENT_PORT, length].map(u16::to_be_bytes);
        let sum = Sum::pseudo(source, destination, protocol::UDP, length);
        let checksum = never_zero(sum.bytes(udp.as_flattened()).bytes(&body).checksum());
        let ip = Ipv4Header { source, destination, protocol: protocol::UDP, ttl: TTL };
        out.extend(Ethernet::ipv4(server_mac, mac).to_bytes());
        out.extend(ip.to_bytes(length.into()));
        out.extend(udp.as_flattened());
        out.extend(checksum.to_be_bytes());
        out.extend(body);
        true
    }

    fn answer(&self, lease: &Lease<'_>) -> Option<u8> {
        match *self.option(option::MESSAGE_TYPE)? {
            [message::DISCOVER] => Some(message::OFFER),
            [message::INFORM] => Some(message::ACK),
            [message::REQUEST] => {
                let chose_another =
                    self.address_option(option::SERVER).is_some_and(|id| id != lease.server());
                let wanted = self.address_option(option::REQUESTED_ADDRESS);
                let right = wanted.or(self.current_address()) == Some(lease.address);
                (!chose_another).then_some(if right { message::ACK } else { message::NAK })
            }
            _ => None,
        }
    }

    fn body(&self, kind: u8, lease: &Lease<'_>) -> Vec<u8> {
        let mut body = vec![0; FIXED_BYTES];
        body[..3].copy_from_slice(&[2, 1, 6]);
        // The transaction, the flags, the client's hardware address and the cookie go back as is.
        for echoed in [4..8, 10..12, 28..44, 236..FIXED_BYTES] {
            body[echoed.clone()].copy_from_slice(&self.fixed[echoed]);
        }
        put_option(&mut body, option::MESSAGE_TYPE, &[kind]);
        put_option(&mut body, option::SERVER, &lease.server().octets());
        if kind != message::NAK {
            body[12..16].copy_from_slice(&self.fixed[12..16]);
            if self.option(option::MESSAGE_TYPE) != Some(&[message::INFORM]) {
                body[16..20].copy_from_slice(&lease.address.octets());
                put_option(&mut body, option::LEASE_TIME, &LEASE_SECONDS.to_be_bytes());
            }
            body[20..24].copy_from_slice(&lease.next_server());
            lease.put_options(&mut body);
        }
        body.push(option::END);
        body.resize(body.len().max(MIN_MESSAGE_BYTES), option::PAD);
        body
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        std::array::from_fn(|index| self.fixed[at + index])
    }

    fn current_address(&self) -> Option<Ipv4Addr> {
        Some(Ipv4Addr::from(self.field::<4>(12))).filter(|address| !address.is_unspecified())
    }

    fn address_option(&self, code: u8) -> Option<Ipv4Addr> {
        <[u8; 4]>::try_from(self.option(code)?).ok().map(Ipv4Addr::from)
    }

    fn option(&self, wanted: u8) -> Option<&'a [u8]> {
        let mut rest = self.options;
        loop {
            rest = match rest {
                [option::PAD, rest @ ..] => rest,
                [code, length, rest @ ..] if *code != option::END => {
                    let (value, rest) = rest.split_at_checked(usize::from(*length))?;
                    if *code == wanted {
                        return Some(value);
                    }
                    rest
                }
                _ => return None,
            };
        }
    }
}

impl Lease<'_> {
    /// The address that answers come from: the subnet's gateway, or else its network address.
    pub fn server(&self) -> Ipv4Addr {
        let address = self.subnet.gateway.unwrap_or(self.subnet.cidr.network());
        v4(&address).map_or(Ipv4Addr::UNSPECIFIED, Ipv4Addr::from)
    }

    /// The server to boot from, or zeros.
    fn next_server(&self) -> [u8; 4] {
        let own = self.options.iter().find(|own| own.code == DhcpOption::NEXT_SERVER);
        own.and_then(|own| own.value.as_slice().try_into().ok()).unwrap_or_default()
    }

    fn put_options(&self, body: &mut Vec<u8>) {
        let addresses = |list: &[IpAddr]| list.iter().filter_map(v4).flatten().collect::<Vec<_>>();
        let standard = [
            (option::NETMASK, addresses(&[self.subnet.cidr.netmask()])),
            (option::ROUTER, addresses(self.subnet.gateway.as_slice())),
            (option::DNS, addresses(&self.subnet.dns)),
            (option::MTU, self.mtu.to_be_bytes().to_vec()),
            (option::CLASSLESS_ROUTES, self.classless_routes()),
        ];
        for (code, value) in standard {
            if self.options.iter().all(|own| own.code != code) {
                put_option(body, code, &value);
            }
        }
        let reserved =
            [option::PAD, option::LEASE_TIME, option::MESSAGE_TYPE, option::SERVER, option::END];
        for own in self.options.iter().filter(|own| !reserved.contains(&own.code)) {
            put_option(body, own.code, &own.value);
        }
    }

    /// A client that gets these ignores the router option, so they repeat the default route.
    fn classless_routes(&self) -> Vec<u8> {
        let routes = &self.subnet.host_routes;
        let needs_default =
            !routes.is_empty() && routes.iter().all(|route| route.destination.prefix_len() != 0);
        let gateway = self.subnet.gateway.filter(|_| needs_default);
        let default = gateway.map(|nexthop| Route { destination: IpNet::default(), nexthop });
        let mut value = Vec::new();
        for route in routes.iter().chain(&default) {
            if let (IpNet::V4(net), Some(nexthop)) = (route.destination, v4(&route.nexthop)) {
                value.push(net.prefix_len());
                value.extend(&net.network().octets()[..net.prefix_len().div_ceil(8).into()]);
                value.extend(nexthop);
            }
        }
        value
    }
}

fn v4(address: &IpAddr) -> Option<[u8; 4]> {
    match address {
        IpAddr::V4(address) => Some(address.octets()),
        IpAddr::V6(_) => None,
    }
}

/// A long value is split (RFC 3396). An empty one, or one that does not fit, is left out.
fn put_option(body: &mut Vec<u8>, code: u8, value: &[u8]) {
    let pieces = value.chunks(u8::MAX.into());
    if body.len() + value.len() + 2 * pieces.len() < MAX_MESSAGE_BYTES {
        for piece in pieces {
            body.extend([code, piece.len() as u8]);
            body.extend(piece);
        }
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use meshgate_model::Id;
    use meshgate_wire::packet::ETHERNET_BYTES;

    use super::*;

    /// The options of the answer to a message with these options, for 10.0.0.5.
    fn answer(options: &[u8], own: &[DhcpOption]) -> Option<Vec<u8>> {
        let message = [&[1, 1, 6][..], &[0; 233], &COOKIE, options].concat();
        let (mut packet, mut frame) = (Vec::new(), Vec::new());
        let udp = PacketBuilder::ipv4([0; 4], [255; 4], 64).udp(CLIENT_PORT, SERVER_PORT);
        udp.write(&mut packet, &message).unwrap();
        let route =
            Route { destination: "10.9.0.0/16".parse().unwrap(), nexthop: [10, 0, 0, 9].into() };
        let subnet = Subnet {
            network: Id(1),
            cidr: "10.0.0.0/24".parse().unwrap(),
            gateway: Some([10, 0, 0, 1].into()),
            dhcp: true,
            dns: vec![[9; 4].into()],
            host_routes: vec![route],
            public_pools: None,
            unknown: Default::default(),
        };
        let lease =
            Lease { address: [10, 0, 0, 5].into(), subnet: &subnet, mtu: 1370, options: own };
        let packet = Ipv4::parse(packet).unwrap();
        Request::parse(&packet)?.reply(&mut frame, Mac([2; 6]), &lease).then(|| {
            Ipv4::parse(&frame[ETHERNET_BYTES..]).unwrap().transport_payload()[FIXED_BYTES..]
                .to_vec()
        })
    }

    #[test]
    fn only_the_ports_own_address_is_confirmed() {
        let kind = |options: &[u8]| answer(options, &[]).map(|options| options[2]);
        assert_eq!(kind(&[0, 53, 1, message::DISCOVER]), Some(message::OFFER));
        assert_eq!(kind(&[53, 1, message::REQUEST, 50, 4, 10, 0, 0, 5]), Some(message::ACK));
        assert_eq!(kind(&[53, 1, message::REQUEST, 50, 4, 10, 0, 0, 6]), Some(message::NAK));
        assert_eq!(kind(&[53, 1, message::REQUEST, 54, 4, 10, 0, 0, 2]), None, "another server's");
        assert_eq!(kind(&[53, 9, message::DISCOVER]), None);
    }

    #[test]
    fn routes_repeat_the_default_and_a_ports_option_wins() {
        let own = [DhcpOption { code: option::DNS, value: vec![8; 4] }];
        let options = answer(&[53, 1, message::DISCOVER], &own).unwrap();
        let has = |bytes: &[u8]| options.windows(bytes.len()).any(|window| window == bytes);
        assert!(has(&[121, 12, 16, 10, 9, 10, 0, 0, 9, 0, 10, 0, 0, 1]));
        assert!(has(&[6, 4, 8, 8, 8, 8]) && !has(&[6, 4, 9, 9, 9, 9]));
    }
}
