//! The way of a packet whose connection has a [`Shortcut`].
//!
//! It handles only what is ordinary. For anything else it changes nothing and returns `None`, and
//! the packet goes the whole way. A debug build checks each use against the pipeline.

use std::net::SocketAddr;

use meshgate_model::ObjectRef;
use meshgate_wire::{
    packet::{ETHERNET_BYTES, EtherType, Ethernet, Ipv4, Transport},
    tunnel::{End, HEADER_BYTES, Header, Kind, Sealed},
};

use super::{
    Host,
    ports::Phase,
    record::Passage,
    send::{Sender, expectation},
    shortcuts::{Key, Outward, Passed, Shortcut},
};
use crate::{
    DropReason, Sink,
    flows::{Found, Side},
    local::dhcp,
    pipeline::{Admission, Crossing},
};

impl Host {
    #[inline]
    pub(super) fn send_express(
        &mut self,
        port: ObjectRef,
        frame: &mut [u8],
        sink: &mut impl Sink,
    ) -> Option<()> {
        let link = Ethernet::parse(frame).ok()?;
        let mut packet = ipv4_of(frame)?;
        let shortcut = self.shortcuts.find(&Key::of(port, Side::Vm, &packet.view())?)?;
        let Outward { passed, destination, to, .. } =
            shortcut.outward.filter(|out| out.link == link && out.passed.suits(&packet.view()))?;
        if to.is_none() && !self.gateways.is_trusted(self.now) {
            return None;
        }
        let (found, secret) = (self.flow_of(shortcut, Side::Vm, &packet.view())?, shortcut.secret);
        let header = Header {
            tenant: port.tenant,
            source: End { port: port.id, generation: shortcut.generation },
            destination,
            sender: self.id()?,
            version: shortcut.version,
            ..Header::default()
        };
        debug_assert!({
            let sender = Sender { id: port, owner: found.flow.owner, successor: None };
            let decision = self.decide(sender, link, &packet.view()).ok().flatten();
            decision.is_some_and(|it| {
                (it.header, it.to, it.rewrite.crossing) == (header, to, passed.crossing)
                    && self.agrees(it.passage, found, port, header.source.generation)
            })
        });
        let expected = || expectation(Some(found.flow.opener), packet.transport());
        let to = to.or_else(|| self.gateways.choose(expected(), self.now))?;
        self.advance(found, Side::Vm, packet.transport(), header.version);
        passed.crossing.age(&mut packet);
        if let Some(public) = found.flow.public_tuple() {
            packet.set_tuple(public);
        }
        let length = ETHERNET_BYTES + packet.bytes().len();
        passed.crossing.relink(frame);
        self.outlet.stats.shortcuts_taken += 1;
        if to.id == header.sender {
            self.dispatch(to, header, &mut frame[..length], sink);
        } else {
            self.outlet.tunnel(to, header, &secret, &frame[..length], sink);
        }
        Some(())
    }

    #[inline]
    pub(super) fn receive_express(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        sink: &mut impl Sink,
    ) -> Option<()> {
        let (bytes, frame) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let claimed = *Sealed::from_parts(bytes, frame).ok()?.claimed();
        let port = ObjectRef { tenant: claimed.tenant, id: claimed.destination.port };
        let packet = ipv4_of(frame).filter(|_| claimed.kind == Kind::Data)?;
        let shortcut = self.shortcuts.find(&Key::of(port, Side::Peer, &packet.view())?)?;
        let Passed { crossing, .. } = shortcut.inward.filter(|it| it.suits(&packet.view()))?;
        let found = self.flow_of(shortcut, Side::Peer, &packet.view())?;
        let Shortcut { version, secret, generation, .. } = *shortcut;
        if claimed.source.port != found.flow.peer || claimed.destination.generation > generation {
            return None;
        }
        debug_assert!(
            self.admit(found.flow.owner, &claimed, &packet.view())
                .is_ok_and(|(passage, rewrite)| (passage.version, rewrite.crossing)
                    == (version, crossing)
                    && self.agrees(passage, found, port, generation))
        );

        let me = self.id()?;
        let header = Sealed::from_parts(bytes, frame).ok()?.verify(&secret, me).ok()?;
        if !self.is_first_copy(&header, &secret, from, sink) {
            self.outlet.stats.drops.count(DropReason::Replayed);
            return Some(());
        }
        if header.source == End::OUTSIDE || version < header.version {
            self.learn_from(&header);
        }
        let mut packet = ipv4_of(frame)?;
        self.advance(found, Side::Peer, packet.transport(), version);
        crossing.age(&mut packet);
        if found.flow.nat.is_some() {
            packet.set_tuple(found.flow.tuple.reversed());
        }
        let length = ETHERNET_BYTES + packet.bytes().len();
        crossing.relink(frame);
        self.outlet.stats.shortcuts_taken += 1;
        self.outlet.deliver(port, &frame[..length], sink);
        Some(())
    }

    /// Remembers how a packet, not yet translated, was sent. Its flow has been recorded.
    pub(super) fn pave_outward(&mut self, passage: Passage, packet: &Ipv4<&[u8]>, out: Outward) {
        // Whether a datagram is for the DHCP server depends on more than its tuple.
        if packet.tuple().destination_port == dhcp::SERVER_PORT {
            return;
        }
        // A neighbour's answer meets no router here, and the flow is all that it needs.
        let inward = out.to.map(|_| Passed { crossing: Crossing::NONE, ttl: 0 });
        self.pave(passage, packet, inward, Some(out));
    }

    /// The same for a packet that was delivered.
    pub(super) fn pave_inward(&mut self, passage: Passage, packet: &Ipv4<&[u8]>, way: Crossing) {
        self.pave(passage, packet, Some(Passed { crossing: way, ttl: packet.ttl() }), None);
    }

    fn pave(
        &mut self,
        Passage { owner, side, admission, version, .. }: Passage,
        packet: &Ipv4<&[u8]>,
        inward: Option<Passed>,
        outward: Option<Outward>,
    ) -> Option<()> {
        let local = self.ports.get(owner).filter(|local| local.phase == Phase::Active)?;
        let (port, generation) = (local.custody.port, local.custody.holds);
        let key = Key::of(port, side, packet)?;
        let secret = self.tenants.get(&port.tenant)?.secret?;
        let found = match admission {
            Admission::Known(found) => found,
            Admission::New(flow) => self.flows.find(owner, flow.tuple, self.now)?,
            _ => return None,
        };
        let flow = found.bookmark();
        let shortcut = Shortcut { key, flow, version, secret, generation, inward, outward };
        self.shortcuts.insert(shortcut, self.flows.len());
        Some(())
    }

    /// A shortcut's flow, if this packet simply goes on with it.
    #[inline]
    fn flow_of(&self, shortcut: &Shortcut, side: Side, packet: &Ipv4<&[u8]>) -> Option<Found> {
        let found = self.flows.at_bookmark(&shortcut.flow, self.now)?;
        let is_doubtful = matches!(packet.transport(), Transport::Tcp(tcp)
            if tcp.flags.is_opening() || side == Side::Peer && found.flow.is_stray(tcp));
        (found.flow.judged >= shortcut.version && !is_doubtful).then_some(found)
    }

    /// Whether the whole way finds the same flow, on a port that is active at this generation.
    fn agrees(&self, passage: Passage, found: Found, port: ObjectRef, generation: u64) -> bool {
        let local = self.ports.find(port).map(|(owner, it)| (owner, it.phase, it.custody.holds));
        local == Some((found.flow.owner, Phase::Active, generation))
            && matches!(passage.admission, Admission::Known(known) if known.slot == found.slot)
    }
}

#[inline]
fn ipv4_of(frame: &mut [u8]) -> Option<Ipv4<&mut [u8]>> {
    Ethernet::parse(frame).ok().filter(|link| link.ether_type == EtherType::IPV4)?;
    Ipv4::parse(&mut frame[ETHERNET_BYTES..]).ok()
}
