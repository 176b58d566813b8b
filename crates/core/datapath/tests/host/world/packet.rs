//! Packets, built and checked by a library that shares no code with the datapath.

use std::net::SocketAddrV4;

use etherparse::{
    IcmpEchoHeader, Icmpv4Header, Icmpv4Type, Ipv4Header, TcpHeader, UdpHeader,
    checksum::Sum16BitWords, ip_number,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The flags are letters: S, A, F and R.
    Tcp(String, u32, u32),
    Udp,
    /// Its identifier is the caller's port.
    Ping,
    Pong,
    /// A type, and the whole packet that caused it.
    Error(u8, Box<Packet>),
}

impl Kind {
    pub fn tcp(flags: &str, sequence: u32, acknowledgement: u32) -> Self {
        Self::Tcp(flags.to_owned(), sequence, acknowledgement)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub kind: Kind,
    pub ttl: u8,
    pub may_split: bool,
    pub data: Vec<u8>,
}

impl Packet {
    pub fn new(from: SocketAddrV4, to: SocketAddrV4, kind: Kind) -> Self {
        Self { from, to, kind, ttl: 64, may_split: false, data: Vec::new() }
    }

    pub fn reply(&self, kind: Kind) -> Self {
        Self::new(self.to, self.from, kind)
    }

    /// "Unreachable", from the packet's destination.
    pub fn refusal(&self) -> Self {
        let portless = |end: SocketAddrV4| SocketAddrV4::new(*end.ip(), 0);
        Self::new(portless(self.to), portless(self.from), Kind::Error(3, Box::new(self.clone())))
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.pieces(usize::MAX).remove(0)
    }

    /// In fragments with at most `step` bytes each.
    pub fn pieces(&self, step: usize) -> Vec<Vec<u8>> {
        let (protocol, body) = self.body();
        let piece = |(index, piece): (usize, &[u8])| {
            let (from, to) = (self.from.ip().octets(), self.to.ip().octets());
            let mut header =
                Ipv4Header::new(piece.len() as u16, self.ttl, protocol, from, to).unwrap();
            (header.dont_fragment, header.identification) = (!self.may_split, 77);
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
