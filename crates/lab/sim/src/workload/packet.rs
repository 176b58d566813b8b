//! Packets, built and read by a library that shares no code with the datapath.

use std::net::SocketAddrV4;

use etherparse::{
    Icmpv4Type, Ipv4Header, PacketBuilder, SlicedPacket, TransportSlice, checksum::Sum16BitWords,
};
use meshgate_model::Mac;

const TTL: u8 = 64;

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

/// Where DHCP clients listen.
pub const DHCP_CLIENT_PORT: u16 = 68;

/// The frame with which a guest that has just booted looks for a DHCP server.
pub fn discover(mac: Mac) -> Vec<u8> {
    let cookie_and_type = [99, 130, 83, 99, 53, 1, 1, 255];
    let message = [&[1, 1, 6][..], &[0; 25], &mac.0, &[0; 202], &cookie_and_type].concat();
    let ip = PacketBuilder::ethernet2(mac.0, [0xff; 6]).ipv4([0; 4], [0xff; 4], TTL);
    let mut frame = Vec::new();
    // Writing so little to a vector has no way to fail.
    let _ = ip.udp(DHCP_CLIENT_PORT, 67).write(&mut frame, &message);
    frame
}

impl Packet {
    /// Both ends of a TCP connection count from `first_sequence`.
    pub fn build(self, step: Step, first_sequence: u32) -> Vec<u8> {
        let (from, to, payload) =
            (self.from.port(), self.to.port(), (self.mark as u64).to_be_bytes());
        let ip = PacketBuilder::ipv4(self.from.ip().octets(), self.to.ip().octets(), TTL);
        let mut bytes = Vec::with_capacity(64);
        // Writing so little to a vector has no way to fail.
        let _ = match self.protocol {
            Protocol::Udp => ip.udp(from, to).write(&mut bytes, &payload),
            Protocol::Icmp if to == 0 => {
                ip.icmpv4_echo_request(from, 1).write(&mut bytes, &payload)
            }
            Protocol::Icmp => ip.icmpv4_echo_reply(to, 1).write(&mut bytes, &payload),
            Protocol::Tcp => {
                let tcp = |sent| ip.tcp(from, to, first_sequence.wrapping_add(sent), 1000);
                let (data, end) = (first_sequence.wrapping_add(9), first_sequence.wrapping_add(26));
                let segment = match step {
                    Step::Open => tcp(0).syn(),
                    Step::Accept => tcp(0).syn().ack(data),
                    Step::Data => tcp(9).ack(data),
                    Step::Close => tcp(17).fin().ack(data),
                    Step::CloseBack => tcp(17).fin().ack(end),
                    Step::LastAck => tcp(26).ack(end),
                    Step::ForgedFin => tcp(1_000).fin().ack(first_sequence),
                    Step::ForgedSyn => tcp(1 << 20).syn(),
                    Step::ForgedReset => tcp(1_009).rst(),
                };
                segment.write(&mut bytes, &payload)
            }
        };
        bytes
    }

    /// `Ok(None)` for an ICMP error, which is a router's and no user's.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>, &'static str> {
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
