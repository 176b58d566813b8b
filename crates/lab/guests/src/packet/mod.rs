//! The bytes that guests send and read. None of this is shared with the datapath, so that a
//! mistake there is not repeated here.

pub(crate) mod dhcp;
pub(crate) mod ethernet;
pub(crate) mod fragments;
pub(crate) mod ipv6;
mod mark;
mod payload;
pub(crate) mod reset;
pub(crate) mod unreachable;

use std::net::{Ipv4Addr, SocketAddrV4};

pub(crate) use mark::{MARK_BYTES, Mark, Purpose, Turn};
use meshgate_workload::{Protocol, ipv4_of};
use serde::{Deserialize, Serialize};

/// The payload of a full segment. With its headers it fits a tunnel on a 1,500-byte underlay.
pub(crate) const SEGMENT_BYTES: u32 = 1280;
/// How much longer IPv6's header is.
pub(crate) const IPV6_EXTRA_BYTES: u16 = (ipv6::HEADER_BYTES - IP_BYTES) as u16;

/// The MTU that a tenant's network has by default.
pub const MTU: u16 = 1370;
/// The payload of a datagram that takes three fragments.
pub(crate) const LONGEST_ECHO_BYTES: u16 = 3000;
/// What every packet starts with.
pub(crate) const FIRST_TTL: u8 = 64;

const IP_BYTES: usize = 20;
const TCP_BYTES: usize = 20;
/// UDP's header, and that of an ICMP echo.
const DATAGRAM_BYTES: usize = 8;
const ICMP: u8 = 1;
const ECHO_REPLY: u8 = 0;
const ECHO_REQUEST: u8 = 8;
const ICMPV6: u8 = 58;
const ECHO_REQUEST_V6: u8 = 128;
const ECHO_REPLY_V6: u8 = 129;
const TCP: u8 = 6;
const UDP: u8 = 17;
const MSS_OPTION: [u8; 4] = (0x0204_0000 | (SEGMENT_BYTES + MARK_BYTES as u32)).to_be_bytes();

pub(crate) const FIN: u8 = 0x01;
pub(crate) const SYN: u8 = 0x02;
pub(crate) const RST: u8 = 0x04;
pub(crate) const PSH: u8 = 0x08;
pub(crate) const ACK: u8 = 0x10;

/// One packet of TCP, UDP or an ICMP echo. Only TCP has sequence numbers and flags.
/// An echo's identifier stands as the caller's port, and the callee's port is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    /// Whether its bytes have the IPv6 counterparts of those two.
    pub is_ipv6: bool,
    pub protocol: Protocol,
    pub sequence: u32,
    pub acknowledged: u32,
    pub flags: u8,
    /// The payload's length. A datagram's includes its mark.
    pub bytes: u16,
    pub mark: Mark,
}

/// Ways to spoil a packet so that no host should carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Checksum,
    Version,
    HeaderLength,
    TotalLength,
}

impl Flaw {
    pub const ALL: [Self; 4] =
        [Self::Checksum, Self::Version, Self::HeaderLength, Self::TotalLength];

    /// Spoils the packet that begins at `start`.
    pub fn apply(self, out: &mut Vec<u8>, start: usize) {
        let packet = &mut out[start..];
        if ipv6::ends(packet).is_some() {
            return ipv6::spoil(self, out, start);
        }
        match self {
            Self::Checksum => return packet[10] ^= 0x55,
            Self::Version => packet[0] = 0x55,
            Self::HeaderLength => packet[0] = 0x44,
            Self::TotalLength => packet[2] += 1,
        }
        seal(&mut packet[..IP_BYTES], 10, 0);
    }
}

impl Segment {
    /// The payload of a datagram of just the MTU, in its version.
    pub fn full_datagram_bytes(&self) -> u16 {
        MTU - (IP_BYTES + DATAGRAM_BYTES) as u16 - u16::from(self.is_ipv6) * IPV6_EXTRA_BYTES
    }

    /// Appends the packet. An IPv6 one needs [its addresses](crate::world::World::ipv6_ends).
    pub fn write(&self, ipv6: Option<ipv6::Ends>, out: &mut Vec<u8>) {
        let start = out.len();
        let (number, checksum_at) = match self.protocol {
            Protocol::Tcp => (TCP, 16),
            Protocol::Udp => (UDP, 6),
            Protocol::Icmp => (if self.is_ipv6 { ICMPV6 } else { ICMP }, 2),
        };
        // Agents sample their captures by this number, so it must not follow any pattern.
        let [sender, _, serial, _] = self.mark.identity();
        let [high, low, ..] = (sender << 12 ^ serial).wrapping_mul(0x9e37_79b9).to_be_bytes();
        if let Some(ends) = ipv6 {
            ipv6::write_header(out, number, ends, [high, low]);
        } else {
            out.extend_from_slice(&[0x45, 0, 0, 0, high, low, 0x40, 0, FIRST_TTL, number, 0, 0]);
            out.extend_from_slice(&self.source.ip().octets());
            out.extend_from_slice(&self.destination.ip().octets());
        }
        let header_bytes = out.len() - start;
        match self.protocol {
            Protocol::Tcp => self.write_tcp(out),
            Protocol::Udp | Protocol::Icmp => self.write_datagram(out),
        }
        out.extend_from_slice(payload::of(self));
        let total = out.len() - start;
        let (ip, transport) = out[start..].split_at_mut(header_bytes);
        if self.is_ipv6 {
            ip[4..6].copy_from_slice(&(transport.len() as u16).to_be_bytes());
        } else {
            ip[2..4].copy_from_slice(&(total as u16).to_be_bytes());
            seal(ip, 10, 0);
        }
        seal(transport, checksum_at, pseudo_header(ip, transport.len()));
        if number == UDP && transport[6..8] == [0, 0] {
            transport[6..8].fill(0xff);
        }
    }

    fn write_tcp(&self, out: &mut Vec<u8>) {
        let mss = if self.flags & SYN == 0 { &[][..] } else { &MSS_OPTION };
        let words = ((TCP_BYTES + MARK_BYTES + mss.len()) / 4) as u8;
        let ports = [self.source.port(), self.destination.port()];
        out.extend_from_slice(ports.map(u16::to_be_bytes).as_flattened());
        out.extend_from_slice(&self.sequence.to_be_bytes());
        out.extend_from_slice(&self.acknowledged.to_be_bytes());
        out.extend_from_slice(&[words << 4, self.flags, 0xff, 0xff, 0, 0, 0, 0]);
        self.mark.write(out);
        out.extend_from_slice(mss);
    }

    fn write_datagram(&self, out: &mut Vec<u8>) {
        let (source, destination) = (self.source.port(), self.destination.port());
        let length = DATAGRAM_BYTES + usize::from(self.bytes).max(MARK_BYTES);
        let (request, reply) = if self.is_ipv6 {
            (ECHO_REQUEST_V6, ECHO_REPLY_V6)
        } else {
            (ECHO_REQUEST, ECHO_REPLY)
        };
        let header = match self.protocol {
            Protocol::Icmp if self.mark.turn.is_callers() => {
                [u16::from(request) << 8, 0, source, 1]
            }
            Protocol::Icmp => [u16::from(reply) << 8, 0, destination, 1],
            _ => [source, destination, length as u16, 0],
        };
        out.extend_from_slice(header.map(u16::to_be_bytes).as_flattened());
        self.mark.write(out);
    }

    /// Reads a marked packet whose lengths, checksums and payload are right, or says what is wrong.
    pub fn parse(packet: &[u8]) -> Result<Self, &'static str> {
        const SHORT: &str = "it is cut short";
        let (ip, number, ends, length) = match ipv6::ends(packet) {
            Some(ends) => {
                let length = usize::from(u16::from_be_bytes([packet[4], packet[5]]));
                let ip = &packet[..ipv6::HEADER_BYTES];
                (ip, ip[6], ends.map(ipv4_of), ip.len() + length)
            }
            None => {
                let ip: &[u8; IP_BYTES] = packet.first_chunk().ok_or(SHORT)?;
                if ip[0] != 0x45 || checksum(ip, 0) != 0 {
                    return Err("its IP header or that header's checksum is wrong");
                }
                let ends = [3, 4].map(|word| Ipv4Addr::from(ip.as_chunks::<4>().0[word]));
                (&ip[..], ip[9], ends, usize::from(u16::from_be_bytes([ip[2], ip[3]])))
            }
        };
        let transport = packet.get(ip.len()..length).ok_or(SHORT)?;
        if checksum(transport, pseudo_header(ip, transport.len())) != 0 {
            return Err("its transport checksum is wrong");
        }
        let head: &[u8; TCP_BYTES] = transport.first_chunk().ok_or(SHORT)?;
        let half = |index: usize| u16::from_be_bytes(head.as_chunks().0[index]);
        let word = |index: usize| u32::from_be_bytes(head.as_chunks().0[index]);
        let (protocol, ports) = match (number, head[0]) {
            (TCP, _) => (Protocol::Tcp, [half(0), half(1)]),
            (UDP, _) => (Protocol::Udp, [half(0), half(1)]),
            (ICMP, ECHO_REQUEST) | (ICMPV6, ECHO_REQUEST_V6) => (Protocol::Icmp, [half(2), 0]),
            (ICMP, ECHO_REPLY) | (ICMPV6, ECHO_REPLY_V6) => (Protocol::Icmp, [0, half(2)]),
            _ => return Err("no guest sends its protocol"),
        };
        let (mark_at, payload_at, (sequence, acknowledged, flags)) = match protocol {
            Protocol::Tcp => {
                (TCP_BYTES, usize::from(head[12] >> 4) * 4, (word(1), word(2), head[13]))
            }
            _ => (DATAGRAM_BYTES, DATAGRAM_BYTES, (0, 0, 0)),
        };
        let socket = |index: usize| SocketAddrV4::new(ends[index], ports[index]);
        let segment = Self {
            source: socket(0),
            destination: socket(1),
            is_ipv6: ip.len() == ipv6::HEADER_BYTES,
            protocol,
            sequence,
            acknowledged,
            flags,
            bytes: transport.len().checked_sub(payload_at).ok_or(SHORT)? as u16,
            mark: Mark::parse(&transport[mark_at..]).ok_or("it has no mark")?,
        };
        let most = if segment.mark.purpose == Purpose::Echo {
            LONGEST_ECHO_BYTES.into()
        } else {
            SEGMENT_BYTES
        };
        let is_same =
            u32::from(segment.bytes) <= most && transport.ends_with(payload::of(&segment));
        if is_same { Ok(segment) } else { Err("its payload is not what was sent") }
    }
}

pub(crate) fn ttl(packet: &[u8]) -> Option<u8> {
    packet.get(if packet.first()? >> 4 == 6 { 7 } else { 8 }).copied()
}

pub(crate) fn is_icmp_error(packet: &[u8]) -> bool {
    if ipv6::ends(packet).is_some() {
        return packet[6] == ICMPV6 && packet.get(ipv6::HEADER_BYTES) < Some(&ECHO_REQUEST_V6);
    }
    packet.get(9) == Some(&ICMP)
        && !matches!(packet.get(IP_BYTES), Some(&(ECHO_REPLY | ECHO_REQUEST)))
}

/// Appends an IP header for this many further bytes.
fn write_ip_header(out: &mut Vec<u8>, protocol: u8, [from, to]: [Ipv4Addr; 2], bytes: usize) {
    let ([high, low], start) = (((IP_BYTES + bytes) as u16).to_be_bytes(), out.len());
    out.extend_from_slice(&[0x45, 0, high, low, 0, 1, 0x40, 0, FIRST_TTL, protocol, 0, 0]);
    out.extend_from_slice([from.octets(), to.octets()].as_flattened());
    seal(&mut out[start..], 10, 0);
}

fn pseudo_header(ip: &[u8], transport_bytes: usize) -> u64 {
    match ip[9] {
        _ if ip.len() == ipv6::HEADER_BYTES => {
            sum(&ip[8..]) + u64::from(ip[6]) + transport_bytes as u64
        }
        ICMP => 0,
        number => sum(&ip[12..IP_BYTES]) + u64::from(number) + transport_bytes as u64,
    }
}

fn seal(bytes: &mut [u8], checksum_at: usize, initial: u64) {
    bytes[checksum_at..][..2].fill(0);
    let value = checksum(bytes, initial);
    bytes[checksum_at..][..2].copy_from_slice(&value.to_be_bytes());
}

/// RFC 1071.
fn checksum(bytes: &[u8], initial: u64) -> u16 {
    let mut total = initial + sum(bytes);
    while total > 0xffff {
        total = (total >> 16) + (total & 0xffff);
    }
    !(total as u16)
}

fn sum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let mut last = [0; 4];
    last[..rest.len()].copy_from_slice(rest);
    words.iter().chain([&last]).map(|&word| u64::from(u32::from_be_bytes(word))).sum()
}

#[cfg(test)]
pub(crate) mod tests {
    use etherparse::{Icmpv4Type, NetSlice, SlicedPacket, TransportSlice};

    use meshgate_workload::outside_ipv6;

    use super::*;
    use crate::call::Party;

    pub fn sample(protocol: Protocol, flags: u8, bytes: u16) -> Segment {
        let mark = Mark {
            caller: Party::Server(7),
            callee: Party::Vm(90_000),
            caller_port: 4096,
            address: Ipv4Addr::new(198, 19, 0, 1),
            seen_port: 9,
            ticket: 77,
            serial: 123_456,
            sent: -2_000_100,
            part: 3,
            turn: Turn::PushAck,
            purpose: Purpose::Hostile,
            vouched: true,
            placement: 200,
        };
        let number = u32::from(flags) << 24;
        let (source, destination) = ("100.64.0.1:4096".parse(), "198.19.0.1:80".parse());
        let (source, destination) = (source.unwrap(), destination.unwrap());
        let (sequence, acknowledged) = (number, number / 3);
        Segment {
            source,
            destination,
            is_ipv6: false,
            protocol,
            sequence,
            acknowledged,
            flags,
            bytes,
            mark,
        }
    }

    /// What routers do to a packet.
    pub fn lower_ttl(packet: &mut [u8], by: u8) {
        if ipv6::ends(packet).is_some() {
            return packet[7] -= by;
        }
        packet[8] -= by;
        seal(&mut packet[..IP_BYTES], 10, 0);
    }

    pub fn sample_packet() -> Vec<u8> {
        written(sample(Protocol::Tcp, SYN, 0))
    }

    fn written(segment: Segment) -> Vec<u8> {
        let mut bytes = Vec::new();
        let ends = [segment.source, segment.destination].map(|it| outside_ipv6(*it.ip()));
        segment.write(segment.is_ipv6.then_some(ends), &mut bytes);
        bytes
    }

    #[test]
    fn packets_round_trip_and_a_library_agrees_with_their_checksums() {
        let (tcp, udp) = (Protocol::Tcp, Protocol::Udp);
        let mut ping = sample(Protocol::Icmp, 0, 99);
        ping.destination.set_port(0);
        for segment in [sample(tcp, SYN, 0), sample(tcp, ACK, 401), sample(udp, 0, 99), ping] {
            let bytes = written(segment);
            assert_eq!(Segment::parse(&bytes), Ok(segment));
            let sliced = SlicedPacket::from_ip(&bytes).unwrap();
            let Some(NetSlice::Ipv4(ip)) = sliced.net else { panic!("not IPv4") };
            let ip = ip.header().to_header();
            assert_eq!(ip.header_checksum, ip.calc_header_checksum());
            let (found, wanted) = match sliced.transport.unwrap() {
                TransportSlice::Tcp(t) => {
                    (t.checksum(), t.to_header().calc_checksum_ipv4(&ip, t.payload()))
                }
                TransportSlice::Udp(u) => {
                    (u.checksum(), u.to_header().calc_checksum_ipv4(&ip, u.payload()))
                }
                TransportSlice::Icmpv4(i) => {
                    assert!(matches!(i.icmp_type(), Icmpv4Type::EchoRequest(it) if it.id == 4096));
                    (i.checksum(), Ok(i.icmp_type().calc_checksum(i.payload())))
                }
                other => panic!("{other:?}"),
            };
            assert_eq!(found, wanted.unwrap());
        }
    }

    #[test]
    fn ipv6_packets_round_trip_unless_they_are_flawed() {
        let mut ping = sample(Protocol::Icmp, 0, 99);
        ping.destination.set_port(0);
        for segment in [sample(Protocol::Tcp, ACK, 401), sample(Protocol::Udp, 0, 99), ping] {
            let segment = Segment { is_ipv6: true, ..segment };
            let bytes = written(segment);
            assert_eq!(Segment::parse(&bytes), Ok(segment));
            let sliced = SlicedPacket::from_ip(&bytes).unwrap();
            let Some(NetSlice::Ipv6(ip)) = sliced.net else { panic!("not IPv6") };
            let ip = ip.header().to_header();
            assert!(match sliced.transport.unwrap() {
                TransportSlice::Tcp(t) =>
                    t.to_header().calc_checksum_ipv6(&ip, t.payload()) == Ok(t.checksum()),
                TransportSlice::Udp(u) =>
                    u.to_header().calc_checksum_ipv6(&ip, u.payload()) == Ok(u.checksum()),
                TransportSlice::Icmpv6(i) => i.is_checksum_valid(ip.source, ip.destination),
                other => panic!("{other:?}"),
            });
            for flaw in Flaw::ALL {
                let mut flawed = bytes.clone();
                flaw.apply(&mut flawed, 0);
                assert_eq!(Segment::parse(&flawed).ok(), None, "{flaw:?}");
            }
        }
    }

    #[test]
    fn damage_is_noticed_and_the_mark_is_still_found() {
        let segment = sample(Protocol::Tcp, SYN, 0);
        let bytes = written(segment);
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 0x10;
            assert_eq!(Segment::parse(&flipped).ok(), None);
            assert_eq!(Segment::parse(&bytes[..at]).ok(), None);
        }
        for flaw in Flaw::ALL {
            let mut flawed = bytes.clone();
            flaw.apply(&mut flawed, 0);
            assert_eq!(
                (Segment::parse(&flawed).ok(), Mark::find(&flawed)),
                (None, Some(segment.mark))
            );
        }
    }
}
