//! The datagram sockets of emulated VMs and of an emulated outside.

use std::net::Ipv4Addr;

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
    /// An Ethernet frame. An empty one attaches: the agent echoes it, and from then on sends the
    /// port's frames to where it came from.
    pub frame: &'a [u8],
}

impl<'a> VmDatagram<'a> {
    /// `None` unless it starts with a port's UUID.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (tag, frame) = datagram.split_first_chunk::<TAG_BYTES>()?;
        Some(Self { port: ObjectRef::from_uuid(Uuid::from_bytes(*tag))?, frame })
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
