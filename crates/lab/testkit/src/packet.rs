//! Packets, built and checked by a library that shares no code with the datapath.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{
    IcmpEchoHeader, Icmpv4Header, Icmpv4Type, Ipv4Header, TcpHeader, UdpHeader,
    checksum::Sum16BitWords, ip_number,
};
use meshgate_model::Mac;

/// The IP identification of a packet, unless it is given another.
const USUAL_ID: u16 = 77;

/// What follows the IP header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The flags as letters (S, A, F and R), the sequence number and the acknowledgement number.
    Tcp(String, u32, u32),
    /// A datagram.
    Udp,
    /// An ICMP echo request. Its identifier is the source port.
    Ping,
    /// An ICMP echo reply. Its identifier is the destination port.
    Pong,
    /// An ICMP error: its type, and the whole packet that caused it.
    Error(u8, Box<Packet>),
}

impl Kind {
    /// See [`Kind::Tcp`].
    pub fn tcp(flags: &str, sequence: u32, acknowledgement: u32) -> Self {
        Self::Tcp(flags.to_owned(), sequence, acknowledgement)
    }
}

/// An IPv4 packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// Its source. Where the protocol has no port, the port is 0.
    pub from: SocketAddrV4,
    /// Its destination.
    pub to: SocketAddrV4,
    /// Its protocol.
    pub kind: Kind,
    /// Its time to live.
    pub ttl: u8,
    /// Whether it may be fragmented: the opposite of the DF bit.
    pub may_split: bool,
    /// Its payload.
    pub data: Vec<u8>,
}

/// Puts an IPv4 packet in an Ethernet frame.
pub fn ethernet_frame(from: Mac, to: Mac, packet: &[u8]) -> Vec<u8> {
    let ether_type = meshgate_wire::packet::EtherType::of_packet(packet);
    [&to.0[..], &from.0, &ether_type.0.to_be_bytes(), packet].concat()
}

/// The IPv6 address that stands for an IPv4 one. Each /24 becomes a /64.
pub fn ipv6_for(address: impl Into<std::net::Ipv4Addr>) -> std::net::IpAddr {
    let [a, b, c, d] = address.into().octets();
    [0x20, 1, 0xd, 0xb8, 0, a, b, c, 0, 0, 0, 0, 0, 0, 0, d].into()
}

/// The same TCP or UDP packet between such addresses.
pub fn as_ipv6(packet: &[u8]) -> Vec<u8> {
    let address = |at: usize| ipv6_for([0, 1, 2, 3].map(|it| packet[at + it]));
    let (mut out, ttl, protocol) = (Vec::new(), packet[8], packet[9]);
    meshgate_wire::packet::IpHeader {
        source: address(12),
        destination: address(16),
        protocol,
        ttl,
    }
    .write(&mut out, &[&packet[20..]]);
    out
}

impl Packet {
    /// With no payload.
    pub fn new(from: SocketAddrV4, to: SocketAddrV4, kind: Kind) -> Self {
        Self { from, to, kind, ttl: 64, may_split: false, data: Vec::new() }
    }

    /// What a guest that has just booted broadcasts to find a DHCP server.
    pub fn dhcp_discover(mac: Mac) -> Self {
        let cookie_and_type = [99, 130, 83, 99, 53, 1, 1, 255];
        let data = [&[1, 1, 6][..], &[0; 25], &mac.0, &[0; 202], &cookie_and_type].concat();
        let from = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 68);
        Self::new(from, SocketAddrV4::new(Ipv4Addr::BROADCAST, 67), Kind::Udp).with_data(data)
    }

    /// The same packet with this payload.
    pub fn with_data(self, data: impl Into<Vec<u8>>) -> Self {
        Self { data: data.into(), ..self }
    }

    /// A packet in the other direction, with no payload.
    pub fn reply(&self, kind: Kind) -> Self {
        Self::new(self.to, self.from, kind)
    }

    /// "Unreachable", from the packet's destination.
    pub fn refusal(&self) -> Self {
        let portless = |end: SocketAddrV4| SocketAddrV4::new(*end.ip(), 0);
        Self::new(portless(self.to), portless(self.from), Kind::Error(3, Box::new(self.clone())))
    }

    /// In one piece, from the IP header on.
    pub fn bytes(&self) -> Vec<u8> {
        self.bytes_with_id(USUAL_ID)
    }

    /// The same, with this IP identification.
    pub fn bytes_with_id(&self, id: u16) -> Vec<u8> {
        self.encode(id, usize::MAX).remove(0)
    }

    /// In fragments with at most `step` bytes each.
    pub fn pieces(&self, step: usize) -> Vec<Vec<u8>> {
        self.encode(USUAL_ID, step)
    }

    fn encode(&self, id: u16, step: usize) -> Vec<Vec<u8>> {
        let (protocol, body) = self.body();
        let piece = |(index, piece): (usize, &[u8])| {
            let (from, to) = (self.from.ip().octets(), self.to.ip().octets());
            let mut header =
                Ipv4Header::new(piece.len() as u16, self.ttl, protocol, from, to).unwrap();
            (header.dont_fragment, header.identification) = (!self.may_split, id);
            header.more_fragments = index * step + piece.len() < body.len();
            header.fragment_offset = ((index * step / 8) as u16).try_into().unwrap();
            header.header_checksum = header.calc_header_checksum();
            [&header.to_bytes(), piece].concat()
        };
        body.chunks(step).enumerate().map(piece).collect()
    }

    /// Joins fragments in any order, and panics unless every checksum is right.
    pub fn parse<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let pieces = pieces.into_iter().map(|piece| Ipv4Header::from_slice(piece).unwrap());
        let mut pieces: Vec<_> = pieces.collect();
        pieces.sort_by_key(|(header, _)| header.fragment_offset);
        let ip = &pieces[0].0;
        for (header, _) in &pieces {
            assert_eq!(header.header_checksum, header.calc_header_checksum());
            assert_eq!((header.source, header.destination), (ip.source, ip.destination));
        }
        let body: Vec<u8> = pieces.iter().flat_map(|(_, piece)| *piece).copied().collect();
        let (ports, kind, data) = parse_body(ip, &body);
        Self {
            from: SocketAddrV4::new(ip.source.into(), ports.0),
            to: SocketAddrV4::new(ip.destination.into(), ports.1),
            kind,
            ttl: ip.time_to_live,
            may_split: !ip.dont_fragment,
            data: data.to_vec(),
        }
    }

    fn body(&self) -> (etherparse::IpNumber, Vec<u8>) {
        let (from, to, data) = (self.from.ip().octets(), self.to.ip().octets(), &self.data[..]);
        let icmp = |kind, data| {
            let header = Icmpv4Header::with_checksum(kind, data);
            (ip_number::ICMP, [&header.to_bytes(), data].concat())
        };
        let echo = |end: SocketAddrV4| IcmpEchoHeader { id: end.port(), seq: 1 };
        match &self.kind {
            Kind::Tcp(flags, sequence, acknowledgement) => {
                let mut tcp = TcpHeader::new(self.from.port(), self.to.port(), *sequence, 1000);
                [tcp.syn, tcp.ack, tcp.fin, tcp.rst] =
                    ['S', 'A', 'F', 'R'].map(|f| flags.contains(f));
                tcp.acknowledgment_number = *acknowledgement;
                tcp.checksum = tcp.calc_checksum_ipv4_raw(from, to, data).unwrap();
                (ip_number::TCP, [&tcp.to_bytes(), data].concat())
            }
            Kind::Udp => {
                let mut udp =
                    UdpHeader::without_ipv4_checksum(self.from.port(), self.to.port(), data.len())
                        .unwrap();
                udp.checksum = udp.calc_checksum_ipv4_raw(from, to, data).unwrap();
                (ip_number::UDP, [&udp.to_bytes(), data].concat())
            }
            Kind::Ping => icmp(Icmpv4Type::EchoRequest(echo(self.from)), data),
            Kind::Pong => icmp(Icmpv4Type::EchoReply(echo(self.to)), data),
            &Kind::Error(type_u8, ref cause) => {
                icmp(Icmpv4Type::Unknown { type_u8, code_u8: 3, bytes5to8: [0; 4] }, &cause.bytes())
            }
        }
    }
}

fn parse_body<'a>(ip: &Ipv4Header, body: &'a [u8]) -> ((u16, u16), Kind, &'a [u8]) {
    if ip.protocol == ip_number::TCP {
        let (tcp, data) = TcpHeader::from_slice(body).unwrap();
        assert_eq!(tcp.checksum, tcp.calc_checksum_ipv4(ip, data).unwrap());
        let flags = "SAFR".chars().zip([tcp.syn, tcp.ack, tcp.fin, tcp.rst]);
        let flags = flags.filter_map(|(letter, is_set)| is_set.then_some(letter)).collect();
        let kind = Kind::Tcp(flags, tcp.sequence_number, tcp.acknowledgment_number);
        return ((tcp.source_port, tcp.destination_port), kind, data);
    }
    if ip.protocol == ip_number::UDP {
        let (udp, data) = UdpHeader::from_slice(body).unwrap();
        // An ICMP error may quote only the start.
        if usize::from(udp.length) == body.len() {
            assert_eq!(udp.checksum, udp.calc_checksum_ipv4(ip, data).unwrap());
        }
        return ((udp.source_port, udp.destination_port), Kind::Udp, data);
    }
    assert_eq!(Sum16BitWords::new().add_slice(body).ones_complement(), 0);
    let id = u16::from_be_bytes([body[4], body[5]]);
    match body[0] {
        8 => ((id, 0), Kind::Ping, &body[8..]),
        0 => ((0, id), Kind::Pong, &body[8..]),
        kind => ((0, 0), Kind::Error(kind, Box::new(Packet::parse([&body[8..]]))), &[]),
    }
}
