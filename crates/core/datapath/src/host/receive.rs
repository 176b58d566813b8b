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
    hold::{DropOrDefer, Entry, Wait},
    ports::Phase,
    record::{FlowUpdate, is_first_fragment},
};
use crate::{
    DropReason, Sink,
    conntrack::{Millis, PortIndex, Side},
    pipeline::{FollowUp, Rejection, Rewrite},
};

impl Host {
    /// Checks who sent a datagram, and that it is the first copy.
    pub(super) fn open(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        came: Millis,
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
        let sealed = Sealed::parse(datagram).map_err(|_| DropReason::MalformedTunnel)?;
        let secret = match sealed.claimed().tenant {
            TenantId::FLEET => self.fleet.secret,
            tenant => self.tenants.get(&tenant).and_then(|tenant| tenant.secret),
        };
        if secret.is_none() && sealed.claimed().kind == Kind::State {
            self.output.want(sealed.claimed().tenant, Wanted::Tenant, self.now, sink);
        }
        // Nothing vouches for it yet, so all such datagrams share one allowance.
        let unknown =
            DropOrDefer::wait(DropReason::UnknownTenant, Wait::Config, ObjectRef::default());
        let (secret, me) = secret.zip(self.id()).ok_or(unknown)?;
        let header = sealed.verify(&secret, me).map_err(|_| DropReason::Forged)?;
        let reply =
            |resync: Header| sink.tunnel(from, &resync.seal(&secret, header.sender, &[]), &[]);
        if !self.output.peers.accept(&header, me, reply) {
            return Err(DropReason::Replayed.into());
        }
        let payload = &mut datagram[HEADER_BYTES..];
        match header.kind {
            Kind::Data if header.tenant != TenantId::FLEET => {
                self.learn_from(&header);
                self.process(Entry::Opened { header, from }, payload, came, sink);
            }
            Kind::State if header.tenant != TenantId::FLEET => {
                self.handle_state_message(&header, payload, sink)?
            }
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
    ) -> Result<(), DropOrDefer> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let named = header.destination.generation;
        match self.ports.find(id) {
            Some((_, port)) if port.phase == Phase::Importing => {
                Err(DropOrDefer::wait(DropReason::NotHere, Wait::Migration, id))
            }
            Some((port_index, port))
                if port.phase == Phase::Active
                    && (named <= port.ownership.holds
                        || self.switchover(port_index).is_some_and(|it| it.is_rollback(named))) =>
            {
                self.deliver(port_index, header, frame, sink)
            }
            _ => self.redirect_packet(header, from, frame, sink),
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
        port_index: PortIndex,
        header: &Header,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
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
            self.output.want(id.tenant, Wanted::Version(header.version), self.now, sink);
        }
        let verdict = self.admit(port_index, header, &packet.view());
        if verdict.as_ref().map_or(true, |(update, _)| update.is_new()) {
            self.note_verdict(id.tenant, sink);
        }
        let (update, rewrite) = match verdict {
            Ok(admitted) => admitted,
            Err(rejection) => {
                return Err(self.reject_inbound(
                    port_index,
                    header,
                    packet.view(),
                    rejection,
                    sink,
                ));
            }
        };
        let changed = self.record(update, &packet.view(), sink)?;
        if header.source == End::OUTSIDE && !header.forwarded && update.is_first_answer(changed) {
            self.gateways.answered(self.now);
        }
        if let Some(flow) = changed
            && update.outlasts_record(self.now)
        {
            self.renew_record(id, &flow, sink);
        }
        let is_first = is_first_fragment(&packet.view());
        rewrite.translate(&mut packet, Side::Peer);
        let length = ETHERNET_BYTES + packet.bytes().len();
        rewrite.emit(&mut frame[..length], |frame| self.output.deliver(id, frame, sink));
        if is_first {
            self.retry_fragments(id, sink);
        }
        Ok(())
    }

    fn admit(
        &self,
        port_index: PortIndex,
        header: &Header,
        packet: &Ipv4<&[u8]>,
    ) -> Result<(FlowUpdate, Rewrite), Rejection> {
        let view = self.view(port_index, self.ports.get(port_index).ok_or(DropReason::NotHere)?)?;
        let (peer, version) = (header.source.port, view.tenant.version);
        let plan = view.ingress(peer, &packet.meta())?;
        let update =
            FlowUpdate { port_index, side: Side::Peer, peer, ct_state: plan.ct_state, version };
        Ok((update, plan.rewrite()))
    }

    fn reject_inbound(
        &mut self,
        port_index: PortIndex,
        header: &Header,
        packet: Ipv4<&[u8]>,
        Rejection { reason, follow_up }: Rejection,
        sink: &mut dyn Sink,
    ) -> DropOrDefer {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        match follow_up {
            FollowUp::Report(from, error) => {
                self.report_outside(port_index, header, from, error, packet, sink)
            }
            // Rules, routes and a port's own addresses are on their way without being asked for.
            _ if reason == DropReason::OrphanFragment || self.is_behind(header) => {
                return DropOrDefer::wait(reason, Wait::Config, id);
            }
            FollowUp::Cut(slot) => self.cut(self.flows.at(slot), Side::Peer),
            _ => {}
        }
        reason.into()
    }

    /// The port is not active here at the generation that the sender named.
    fn redirect_packet(
        &mut self,
        header: &Header,
        from: SocketAddr,
        frame: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
        let id = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let me = self.id().ok_or(DropReason::NotHere)?;
        let later = self.whereabouts(id).filter(|binding| {
            binding.generation > header.destination.generation && binding.host.id != me
        });
        let Some(later @ Binding { host, generation }) = later else {
            if header.forwarded || self.is_behind(header) {
                self.output.want(id.tenant, Wanted::Version(header.version), self.now, sink);
                return Err(DropOrDefer::wait(DropReason::NotHere, Wait::Migration, id));
            }
            self.send_behind_hint(header, from, sink);
            return Err(DropReason::NotHere.into());
        };
        if !header.forwarded && header.sender != me {
            self.send_redirect(header, from, later, sink);
        }
        if header.forwarded || host.id == header.sender {
            return Err(DropReason::AlreadyForwarded.into());
        }
        // A frame from a VM on this host has yet to cross a tunnel.
        let forwarded = header.sender != me;
        let destination = End { port: id.id, generation };
        self.output.stats.redirected += u64::from(forwarded);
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
