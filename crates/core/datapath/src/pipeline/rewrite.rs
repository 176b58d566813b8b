//! What a plan does to a frame's bytes.

use meshgate_wire::packet::{ETHERNET_BYTES, Ethernet, Ipv4, Transport, Tuple};

use super::{Admission, Plan};
use crate::flows::Side;

#[derive(Clone, Copy, Debug)]
pub struct Rewrite {
    admission: Admission,
    pub crossing: Crossing,
}

/// What the routers of a [`Trip`](crate::config::Trip) do to a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossing {
    pub link: Option<Ethernet>,
    pub hops: u8,
    pub mtu: u16,
}

impl Crossing {
    pub const NONE: Self = Self { link: None, hops: 0, mtu: u16::MAX };

    pub fn age(&self, packet: &mut Ipv4<&mut [u8]>) {
        if self.hops > 0 {
            packet.set_ttl(packet.ttl().saturating_sub(self.hops));
        }
    }

    pub fn relink(&self, frame: &mut [u8]) {
        if let (Some(routed), Ok((link, _))) = (self.link, Ethernet::split(frame)) {
            *link = routed.to_bytes();
        }
    }
}

impl Plan<'_> {
    pub fn rewrite(&self) -> Rewrite {
        let Self { admission, trip } = *self;
        Rewrite {
            admission,
            crossing: Crossing { link: trip.link, hops: trip.hops, mtu: trip.mtu },
        }
    }
}

impl Rewrite {
    /// Does what the routers and NAT do to a packet that `side` sent.
    pub fn translate(&self, packet: &mut Ipv4<&mut [u8]>, side: Side) {
        self.crossing.age(packet);
        let own = packet.tuple();
        let with_vm_address = |address| match side {
            Side::Vm => Tuple { source: address, ..own },
            Side::Peer => Tuple { destination: address, ..own },
        };
        if let Admission::Fragment(address) = self.admission {
            return packet.set_tuple(with_vm_address(address));
        }
        let Some(flow) = self.admission.flow() else { return };
        let Some(public) = flow.public_tuple() else { return };
        let (address, tuple) = match side {
            Side::Vm => (public.source, public),
            Side::Peer => (flow.tuple.source, flow.tuple.reversed()),
        };
        if let Transport::IcmpError { .. } = packet.transport() {
            packet.set_quoted(tuple.reversed());
            packet.set_tuple(with_vm_address(address));
        } else {
            packet.set_tuple(tuple);
        }
    }

    /// Gives a translated frame its new header, and hands it on, in pieces if it is too long.
    pub fn emit(&self, frame: &mut [u8], mut each: impl FnMut(&mut [u8])) {
        let mtu = usize::from(self.crossing.mtu);
        self.crossing.relink(frame);
        if frame.len() <= ETHERNET_BYTES + mtu {
            return each(frame);
        }
        if let Ok(packet) = Ipv4::parse(&frame[ETHERNET_BYTES..]) {
            packet.split(mtu, |header, piece| {
                each(&mut [&frame[..ETHERNET_BYTES], header, piece].concat());
            });
        }
    }
}
