//! What a plan does to a frame's bytes.

use meshgate_wire::packet::{ETHERNET_BYTES, Ethernet, Ipv4, Transport, Tuple};

use super::{CtState, Plan};
use crate::conntrack::Side;

#[derive(Clone, Copy, Debug)]
pub struct Rewrite {
    ct_state: CtState,
    link: Option<Ethernet>,
    hops: u8,
    mtu: u16,
}

impl Plan<'_> {
    pub fn rewrite(&self) -> Rewrite {
        let Self { ct_state, path } = *self;
        Rewrite { ct_state, link: path.link, hops: path.hops, mtu: path.mtu }
    }
}

impl Rewrite {
    /// Does what the routers and NAT do to a packet that `side` sent.
    pub fn translate(&self, packet: &mut Ipv4<&mut [u8]>, side: Side) {
        if self.hops > 0 {
            packet.set_ttl(packet.ttl().saturating_sub(self.hops));
        }
        let own = packet.tuple();
        let with_vm_address = |address| match side {
            Side::Vm => Tuple { source: address, ..own },
            Side::Peer => Tuple { destination: address, ..own },
        };
        if let CtState::Fragment(address) = self.ct_state {
            return packet.set_tuple(with_vm_address(address));
        }
        let Some(flow) = self.ct_state.flow() else { return };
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
        let Ok((link, packet)) = Ethernet::split(frame) else { return };
        if let Some(routed) = self.link {
            *link = routed.to_bytes();
        }
        if packet.len() <= self.mtu.into() {
            return each(frame);
        }
        if let Ok(packet) = Ipv4::parse(&frame[ETHERNET_BYTES..]) {
            packet.split(self.mtu.into(), |header, piece| {
                each(&mut [&frame[..ETHERNET_BYTES], header, piece].concat());
            });
        }
    }
}
