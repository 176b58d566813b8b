//! The way of a datagram from another agent, and of a frame from another VM on this host.

use std::net::SocketAddr;

use meshgate_model::{Binding, ObjectRef, TenantId};
use meshgate_wire::{
    packet::{ETHERNET_BYTES, EtherType, Ethernet, Ipv4},
    stream::Wanted,
    tunnel::{End, HEADER_BYTES, Header, Kind, Sealed},
};

use super::{
    Host,
    hold::{Entry, Halt, Wait},
    ports::Phase,
    record::{Passage, is_first_fragment},
};
use crate::{
    DropReason, Sink,
    flows::{Millis, Owner, Side},
    pipeline::{Refusal, Remedy, Rewrite},
};

impl Host {
    /// Checks who sent a datagram, and that it is the first copy.
    pub(super) fn open(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        came: Millis,
        sink: &mut dyn Sink,
    ) -> Result<(), Halt> {
        let sealed = Sealed::parse(datagram).map_err(|_| DropReason::MalformedTunnel)?;
        let secret = match sealed.claimed().tenant {
            TenantId::FLEET => self.fleet.secret,
            tenant => self.tenants.get(&tenant).and_then(|tenant| tenant.secret),
        };
        if secret.is_none() && sealed.claimed().kind == Kind::State {
            self.outlet.want(sealed.claimed().tenant, Wanted::Tenant, self.now, sink);
        }
        // Nothing vouches for it yet, so all such datagrams share one allowance.
        let unknown = Halt::wait(DropReason::UnknownTenant, Wait::News, ObjectRef::default());
        let (secret, me) = secret.zip(self.id()).ok_or(unknown)?;
        let header = sealed.verify(&secret, me).map_err(|_| DropReason::Forged)?;
        let reply =
            |resync: Header| sink.tunnel(from, &resync.seal(&secret, header.sender, &[]), &[]);
        if !self.outlet.peers.accept(&header, me, reply) {
            return Err(DropReason::Replayed.into());
        }
        let payload = &mut datagram[HEADER_BYTES..];
        match header.kind {
            Kind::Data if header.tenant != TenantId::FLEET => {
                self.learn_from(&header);
                self.process(Entry::Opened { header, from }, payload, came, sink);
            }
            Kind::State if header.tenant != TenantId::FLEET => self.hear(&header, payload, sink)?,
            Kind::ProbeReply if header.marks & Header::WITHDRAWN != 0 => {
                self.gateways.withdrawn(header.sender, self.now);
            }
            Kind::ProbeReply => self.gateways.replied(header.sender, self.now),
            Kind::Resync => {}
            _ => return Err(DropReason::Unsupported.into()),
        }
        Ok(())
    }

    pub(super) fn receive(
        &mut self,
        header: &Header,
        from: SocketAddr,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), Halt> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let named = header.destination.generation;
        match self.ports.find(id) {
            Some((_, port)) if port.phase == Phase::Arriving => {
                Err(Halt::wait(DropReason::NotHere, Wait::Handoff, id))
            }
            Some((owner, port))
                if port.phase == Phase::Active
                    && (named <= port.custody.holds
                        || self.switchover(owner).is_some_and(|it| it.is_rollback(named))) =>
            {
                self.deliver(owner, header, frame, sink)
            }
            _ => self.pass_on(header, from, frame, sink),
        }
    }

    /// Whether the sender of this header held a newer version than this host does.
    pub(super) fn is_behind(&self, header: &Header) -> bool {
        self.tenants.get(&header.tenant).is_none_or(|tenant| tenant.version < header.version)
    }

    /// A packet shows that its gateway is alive, or where its VM now runs.
    fn learn_from(&mut self, header: &Header) {
        if header.forwarded {
            return;
        }
        if header.source == End::OUTSIDE && header.marks & Header::WITHDRAWN != 0 {
            return self.gateways.withdrawn(header.sender, self.now);
        }
        if header.source == End::OUTSIDE {
            return self.gateways.heard(header.sender, self.now);
        }
        let End { port, generation } = header.source;
        let Some(tenant) = self.tenants.get_mut(&header.tenant) else { return };
        tenant.ports.follow_move(port, generation);
        // The UDP source is not authenticated, so the address has to come from config.
        if tenant.version < header.version
            && tenant.ports.get(port).is_some_and(|known| known.generation() < generation)
            && let Some(host) = self.hosts.slot_of(header.sender)
        {
            tenant.ports.place(port, host, generation);
        }
    }

    fn deliver(
        &mut self,
        owner: Owner,
        header: &Header,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), Halt> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let link = Ethernet::parse(frame).ok().filter(|link| link.ether_type == EtherType::IPV4);
        let packet = link.and_then(|_| Ipv4::parse(&mut frame[ETHERNET_BYTES..]).ok());
        let mut packet = packet.ok_or(DropReason::Malformed)?;
        let is_stranger = header.source != End::OUTSIDE
            && self
                .tenants
                .get(&id.tenant)
                .is_none_or(|t| t.ports.get(header.source.port).is_none());
        if is_stranger && !self.is_behind(header) {
            return Err(DropReason::UnknownSource.into());
        }
        if is_stranger {
            // The VM's answer will need that port, whatever becomes of this packet.
            self.outlet.want(id.tenant, Wanted::Version(header.version), self.now, sink);
        }
        let verdict = self.admit(owner, header, &packet.view());
        if verdict.as_ref().map_or(true, |(passage, _)| passage.is_new()) {
            self.note_verdict(id.tenant, sink);
        }
        let (passage, rewrite) = match verdict {
            Ok(admitted) => admitted,
            Err(refusal) => {
                return Err(self.turn_away(owner, header, packet.view(), refusal, sink));
            }
        };
        let changed = self.record(passage, &packet.view(), sink)?;
        if header.source == End::OUTSIDE && !header.forwarded && passage.is_first_answer(changed) {
            self.gateways.answered(self.now);
        }
        if let Some(flow) = changed
            && passage.outlasts_record(self.now)
        {
            self.renew_record(id, &flow, sink);
        }
        let is_first = is_first_fragment(&packet.view());
        rewrite.translate(&mut packet, Side::Peer);
        let length = ETHERNET_BYTES + packet.bytes().len();
        rewrite.emit(&mut frame[..length], |frame| self.outlet.deliver(id, frame, sink));
        if is_first {
            self.retry_fragments(id, sink);
        }
        Ok(())
    }

    fn admit(
        &self,
        owner: Owner,
        header: &Header,
        packet: &Ipv4<&[u8]>,
    ) -> Result<(Passage, Rewrite), Refusal> {
        let view = self.view(owner, self.ports.get(owner).ok_or(DropReason::NotHere)?)?;
        let (peer, version) = (header.source.port, view.tenant.version);
        let plan = view.ingress(peer, packet)?;
        let passage = Passage { owner, side: Side::Peer, peer, admission: plan.admission, version };
        Ok((passage, plan.rewrite()))
    }

    fn turn_away(
        &mut self,
        owner: Owner,
        header: &Header,
        packet: Ipv4<&[u8]>,
        Refusal { reason, remedy }: Refusal,
        sink: &mut dyn Sink,
    ) -> Halt {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        match remedy {
            Remedy::Report(from, error) => {
                self.report_outside(owner, header, from, error, packet, sink)
            }
            // Rules, routes and a port's own addresses are on their way without being asked for.
            _ if reason == DropReason::OrphanFragment || self.is_behind(header) => {
                return Halt::wait(reason, Wait::News, id);
            }
            Remedy::Cut(found) => self.cut(found, Side::Peer),
            _ => {}
        }
        reason.into()
    }

    /// The port is not active here at the generation that the sender named.
    fn pass_on(
        &mut self,
        header: &Header,
        from: SocketAddr,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), Halt> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let me = self.id().ok_or(DropReason::NotHere)?;
        let later = self.whereabouts(id).filter(|binding| {
            binding.generation > header.destination.generation && binding.host.id != me
        });
        let Some(later @ Binding { host, generation }) = later else {
            if header.forwarded || self.is_behind(header) {
                self.outlet.want(id.tenant, Wanted::Version(header.version), self.now, sink);
                return Err(Halt::wait(DropReason::NotHere, Wait::Handoff, id));
            }
            self.tell_behind(header, from, sink);
            return Err(DropReason::NotHere.into());
        };
        if !header.forwarded && header.sender != me {
            self.redirect(header, from, later, sink);
        }
        if header.forwarded || host.id == header.sender {
            return Err(DropReason::AlreadyForwarded.into());
        }
        // A frame from a VM on this host has yet to cross a tunnel.
        let forwarded = header.sender != me;
        let destination = End { port: id.id, generation };
        self.outlet.stats.passed_on += u64::from(forwarded);
        self.dispatch(host, Header { forwarded, destination, sender: me, ..*header }, frame, sink);
        Ok(())
    }

    /// The newest binding that config or a freeze has shown.
    pub(super) fn whereabouts(&self, id: ObjectRef) -> Option<Binding> {
        let port = self.tenants.get(&id.tenant).and_then(|tenant| tenant.ports.get(id.id));
        let configured = port.and_then(|port| port.binding(&self.hosts));
        let frozen_for = self.ports.find(id).and_then(|(_, port)| port.successor());
        configured.into_iter().chain(frozen_for).max_by_key(|binding| binding.generation)
    }
}
