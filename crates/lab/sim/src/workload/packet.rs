//! The simulator's packets: each is one step of a connection, and carries a unique mark.

use std::net::SocketAddrV4;

use etherparse::{
    Icmpv4Type, Ipv4Header, Ipv6Header, SlicedPacket, TransportSlice, checksum::Sum16BitWords,
};
use meshgate_model::Mac;
use meshgate_testkit::{self as testkit, Kind, ethernet_frame};

use super::{
    Connection,
    aliased::{with_aliases, with_real_addresses},
    segment,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Icmp = 1,
    Tcp = 6,
    Udp = 17,
}

/// A packet's place in its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Open,
    Accept,
    Data,
    Close,
    CloseBack,
    LastAck,
    /// From someone who knows a TCP connection's addresses and ports, and nearly its numbers.
    ForgedFin,
    ForgedSyn,
    ForgedReset,
}

/// The caller's port is a ping's identifier, and the other port is then zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub protocol: Protocol,
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    /// Its whole payload: a number that no other packet has.
    pub mark: usize,
}

/// A reset that a host has made. It has no mark.
#[derive(Clone, Copy, Debug)]
pub struct Reset {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    sequence: u32,
}

impl Reset {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        if let Ok((header, body)) = Ipv6Header::from_slice(bytes) {
            return Self::parse(&with_aliases(&header, body).ok()??);
        }
        let (ip, _) = Ipv4Header::from_slice(bytes).ok()?;
        let TransportSlice::Tcp(tcp) = SlicedPacket::from_ip(bytes).ok()?.transport? else {
            return None;
        };
        (tcp.rst() && tcp.payload().is_empty()).then(|| Self {
            from: SocketAddrV4::new(ip.source.into(), tcp.source_port()),
            to: SocketAddrV4::new(ip.destination.into(), tcp.destination_port()),
            sequence: tcp.sequence_number(),
        })
    }

    /// Whether it has a number that the ends of this connection acknowledge.
    pub fn has_number_of(self, connection: &Connection) -> bool {
        self.sequence.wrapping_sub(connection.first_sequence) <= 26
    }
}

/// Where DHCP clients listen.
pub const DHCP_CLIENT_PORT: u16 = 68;

/// The frame with which a guest that has just booted looks for a DHCP server.
pub fn discover(mac: Mac) -> Vec<u8> {
    ethernet_frame(mac, Mac::BROADCAST, &testkit::Packet::dhcp_discover(mac).bytes_with_id(0))
}

impl Packet {
    /// A TCP segment's sequence number counts from `own`, and its acknowledgement from `peers`.
    pub fn build(self, step: Step, [own, peers]: [u32; 2]) -> Vec<u8> {
        let kind = match self.protocol {
            Protocol::Udp => Kind::Udp,
            Protocol::Icmp if self.to.port() == 0 => Kind::Ping,
            Protocol::Icmp => Kind::Pong,
            Protocol::Tcp => {
                let (flags, sent, acknowledged) = match step {
                    Step::Open => ("S", 0, None),
                    Step::Accept => ("SA", 0, Some(9)),
                    Step::Data => ("A", 9, Some(9)),
                    Step::Close => ("AF", 17, Some(9)),
                    Step::CloseBack => ("AF", 17, Some(26)),
                    Step::LastAck => ("A", 26, Some(26)),
                    Step::ForgedFin => ("AF", 1_000, Some(0)),
                    Step::ForgedSyn => ("S", 1 << 20, None),
                    Step::ForgedReset => ("R", 1_009, None),
                };
                let acknowledged = acknowledged.map_or(0, |bytes| peers.wrapping_add(bytes));
                Kind::tcp(flags, own.wrapping_add(sent), acknowledged)
            }
        };
        let payload = (self.mark as u64).to_be_bytes();
        let bytes =
            testkit::Packet::new(self.from, self.to, kind).with_data(payload).bytes_with_id(0);
        with_real_addresses(&bytes).unwrap_or(bytes)
    }

    /// `Ok(None)` for an ICMP error, which is a router's and no user's, for a [`Reset`], and for one of [`segment`]'s.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>, &'static str> {
        if segment::mark_of(bytes).is_some() || Reset::parse(bytes).is_some() {
            return Ok(None);
        }
        if let Ok((header, body)) = Ipv6Header::from_slice(bytes) {
            return with_aliases(&header, body)?.map_or(Ok(None), |it| Self::parse(&it));
        }
        let (ip, body) = Ipv4Header::from_slice(bytes).map_err(|_| "it is not IPv4")?;
        let sliced = SlicedPacket::from_ip(bytes).map_err(|_| "it is malformed")?;
        let (protocol, (from, to)) = match sliced.transport {
            Some(TransportSlice::Tcp(tcp)) => {
                (Protocol::Tcp, (tcp.source_port(), tcp.destination_port()))
            }
            Some(TransportSlice::Udp(udp)) => {
                (Protocol::Udp, (udp.source_port(), udp.destination_port()))
            }
            Some(TransportSlice::Icmpv4(icmp)) => match icmp.icmp_type() {
                Icmpv4Type::EchoRequest(echo) => (Protocol::Icmp, (echo.id, 0)),
                Icmpv4Type::EchoReply(echo) => (Protocol::Icmp, (0, echo.id)),
                _ => return Ok(None),
            },
            _ => return Err("its protocol has changed"),
        };
        let mut sum = Sum16BitWords::new().add_slice(body);
        if protocol != Protocol::Icmp {
            let [high, low] = (body.len() as u16).to_be_bytes();
            let rest = [0, protocol as u8, high, low];
            sum = sum.add_4bytes(ip.source).add_4bytes(ip.destination).add_4bytes(rest);
        }
        if sum.ones_complement() != 0 || ip.header_checksum != ip.calc_header_checksum() {
            return Err("a checksum is wrong");
        }
        Ok(Some(Self {
            protocol,
            from: SocketAddrV4::new(ip.source.into(), from),
            to: SocketAddrV4::new(ip.destination.into(), to),
            mark: u64::from_be_bytes(*bytes.last_chunk().ok_or("it is cut short")?) as usize,
        }))
    }
}
