//! The datagram sockets of emulated VMs and of an emulated outside.

use std::{net::Ipv4Addr, num::NonZeroU32};

use ipnet::Ipv4Net;
use meshgate_model::ObjectRef;
use uuid::Uuid;

/// The bytes of the port's UUID that start each datagram on a VM socket.
pub const TAG_BYTES: usize = 16;

/// A datagram on a host's VM socket, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VmDatagram<'a> {
    /// The VM's port.
    pub port: ObjectRef,
    /// `None` from a VM that does not number its runs, and with each frame for a VM.
    pub run: Option<Run>,
    /// An Ethernet frame. An empty one attaches: the agent answers with the UUID alone, and from then
    /// on sends the port's frames to where it came from.
    pub frame: &'a [u8],
}

impl<'a> VmDatagram<'a> {
    /// `None` unless it starts with a port's UUID.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (tag, rest) = datagram.split_first_chunk::<TAG_BYTES>()?;
        let run = rest.first_chunk().and_then(Run::parse);
        let frame = if run.is_some() { &rest[Run::BYTES..] } else { rest };
        Some(Self { port: ObjectRef::from_uuid(Uuid::from_bytes(*tag))?, run, frame })
    }
}

/// One unbroken run of an emulated VM on one host: what a real VM's device would show. It comes between
/// the UUID and the frame, and begins with zeroes, as no frame from a VM does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Another after each boot and each move.
    pub number: NonZeroU32,
    /// The VM has booted in this run, and has yet to use an address.
    pub is_booting: bool,
    /// Its host has seen how it came. An agent says so with this flag and no frame, and the VM repeats it.
    pub is_marked: bool,
}

impl Run {
    /// Seven zeroes, the flags, and the number.
    pub const BYTES: usize = 12;

    fn parse(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let &[0, 0, 0, 0, 0, 0, 0, flags, a, b, c, d] = bytes else { return None };
        let number = NonZeroU32::new(u32::from_be_bytes([a, b, c, d]))?;
        Some(Self { number, is_booting: flags & 1 != 0, is_marked: flags & 2 != 0 })
    }

    /// As it is sent.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [a, b, c, d] = self.number.get().to_be_bytes();
        [0, 0, 0, 0, 0, 0, 0, u8::from(self.is_booting) | u8::from(self.is_marked) << 1, a, b, c, d]
    }
}

/// What goes in front of a port's frames.
pub fn tag(port: ObjectRef) -> [u8; TAG_BYTES] {
    port.uuid().into_bytes()
}

/// "I am the way to these addresses", on a gateway's outside socket, where every other datagram
/// is a bare IPv4 packet. A gateway echoes it only while in service, so it doubles as a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement(pub Ipv4Net);

impl Announcement {
    /// `None` for anything else.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[0, 0, 0, length, a, b, c, d] = datagram else { return None };
        Ipv4Net::new(Ipv4Addr::new(a, b, c, d), length).ok().map(|net| Self(net.trunc()))
    }

    /// The datagram.
    pub fn to_bytes(self) -> [u8; 8] {
        let [a, b, c, d] = self.0.addr().octets();
        [0, 0, 0, self.0.prefix_len(), a, b, c, d]
    }
}
