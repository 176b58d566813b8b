//! How probes reach [peering](super::peering), and what the gateway concludes from them.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::{Generation, HostId, HostRef, Id, TenantId};
use meshgate_schema::Message;
use meshgate_wire::{
    packet::ETHERNET_BYTES,
    peer::{DetourMessage, HealthReport, PeerReport, PeerRequest, PeeringMessage, UplinkState},
    tunnel::{End, HEADER_BYTES, Header, Kind, Marks, Notice, ProbeOf, Sealed, TenantKeys},
};

use super::{Doubts, detours::MAX_SOUGHT, panel::ReachExt};
use crate::{
    Counter, DropReason,
    gateway::{Gateway, GatewaySink, queues::millis},
};

/// A link may lose only large frames. The other probes show that a host is there at all.
const LARGE_PROBE_EVERY: u64 = 4;

impl Gateway {
    fn health_report(&self, now: Duration) -> HealthReport {
        let underlay = (self.peering.silence, self.peering.panel.reach());
        self.health.report(self.in_service(), self.config.position, underlay, now)
    }

    /// The metric with which to announce the public pool by BGP. `None` if it can carry nothing.
    pub fn med(&self, now: Duration) -> Option<u32> {
        let doubts = Doubts {
            withdrawal: self.withdrawal(now),
            is_drained: self.config.is_drained,
            misses_gateway: self.peering.misses_any_of(self.config.gateways.len(), now),
            is_stale: self.health.is_stale(now),
            misses_most_hosts: self.peering.panel.misses_most(),
        };
        (self.in_service() && self.health.uplink != UplinkState::Down).then(|| doubts.med())
    }

    /// The share of its probes to the hosts that have lately been lost.
    pub fn probe_loss_percent(&self) -> u32 {
        self.peering.panel.reach().lost_percent
    }

    /// When the next round of probes is due. A gateway that is alone has nobody to compare itself with.
    pub(in crate::gateway) fn next_round(&self) -> Option<Duration> {
        let has_peers = self.id().is_some() && self.config.gateways.len() > 1;
        (has_peers && self.is_current).then_some(self.peering.next_round)
    }

    pub(in crate::gateway) fn probe_peers(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        let Some(me) = self.id() else { return };
        let loads = self.peering.reports(now).map(|report| report.load);
        self.slowness.end_round(loads, self.config.gateways.len(), now);
        let held_back = |it: &PeerReport| it.held_back.filter(|_| it.load.has_room);
        self.hold_down.compare(self.peering.reports(now).map(held_back));
        let agents = (&self.config.gateways, &self.config.hosts);
        let is_in_trouble = !self.in_service()
            || self.slowness.is_in_doubt()
            || self.hold_down.held_back().is_some_and(|(_, count)| count > 0)
            || self.peering.panel.misses_most()
            || self.peering.panel.reach().is_lossy()
            || self.health.is_in_trouble(self.peering.silence, now);
        let (request, probes) = self.peering.begin_round(me, agents, is_in_trouble, now);
        for (by, gateway) in probes {
            self.send_to_peer(by, gateway, PeeringMessage::Request(request), sink);
        }
        for (host, number) in self.peering.panel.begin_round(&self.config.hosts) {
            let request = PeeringMessage::Request(PeerRequest { number, ..request });
            let full = usize::from(self.config.largest_mtu) + ETHERNET_BYTES;
            let length = if number.is_multiple_of(LARGE_PROBE_EVERY) { full } else { 0 };
            self.send_padded((host, me), request, length, sink);
        }
        self.detours.patrol(&self.config.hosts, now);
        let (hosts, sought) = self.detours.begin_round(now);
        for host in hosts {
            self.send_to_peer(host, me, PeeringMessage::Request(request), sink);
        }
        for hosts in sought.chunks(MAX_SOUGHT) {
            self.tell_gateways(&DetourMessage::Seek { hosts: hosts.to_vec() }, sink);
        }
    }

    pub(in crate::gateway) fn pass_on_use(
        &mut self,
        (tenant, host): (TenantId, HostId),
        report: meshgate_wire::peer::LimitUse,
        sink: &mut impl GatewaySink,
    ) {
        self.tell_gateways(&DetourMessage::LimitUse { tenant, host, report: Some(report) }, sink);
    }

    pub(in crate::gateway) fn tell_gateways(
        &mut self,
        message: &DetourMessage,
        sink: &mut impl GatewaySink,
    ) {
        let (me, payload) = (self.id(), message.encode());
        for (id, tunnel) in self.config.gateways.clone().into_iter().filter(|it| Some(it.0) != me) {
            let _ =
                self.send_sealed(HostRef { id, tunnel }, DetourMessage::header(), &payload, sink);
        }
    }

    /// Another gateway seeks a way to some hosts, or offers one.
    pub(in crate::gateway) fn hear_of_detours(
        &mut self,
        peer: HostRef,
        payload: &[u8],
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        match Message::decode(payload).map_err(|_| DropReason::MalformedTunnel)? {
            DetourMessage::Seek { mut hosts } => {
                hosts.truncate(MAX_SOUGHT);
                hosts.retain(|&id| {
                    let tunnel = self.config.hosts.get(&id);
                    tunnel.is_some_and(|&tunnel| self.detours.reaches(HostRef { id, tunnel }, now))
                });
                if !hosts.is_empty() {
                    let offer = DetourMessage::Offer { hosts }.encode();
                    self.send_sealed(peer, DetourMessage::header(), &offer, sink)?;
                }
            }
            DetourMessage::Offer { hosts } => {
                hosts.into_iter().for_each(|host| self.detours.take_offer(peer.id, host, now));
            }
            DetourMessage::AskOrphans(loss) => {
                self.send_orphans(peer, (loss, None), millis(now), sink)?
            }
            DetourMessage::AskMoreOrphans(loss, after) => {
                self.send_orphans(peer, (loss, Some(after)), millis(now), sink)?
            }
            DetourMessage::Orphans(page) => self.hear_orphans(peer.id, &page, millis(now), sink),
            DetourMessage::Adopted(orphan) => self.orphans.note(orphan, millis(now)),
            DetourMessage::LimitUse { tenant, host, report } => {
                report.into_iter().for_each(|it| self.limits.overhear((tenant, host), it, now));
            }
            DetourMessage::Unknown => {}
        }
        Ok(())
    }

    /// A probe from a gateway, which a host may have passed on.
    pub(in crate::gateway) fn hear_peer(
        &mut self,
        header: &Header,
        from: SocketAddr,
        payload: &[u8],
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let (peer, by) = (header.source.port.into(), HostRef { id: header.sender, tunnel: from });
        if header.tenant != TenantId::FLEET || !self.config.gateways.contains_key(&peer) {
            return Err(DropReason::Unsupported);
        }
        let length = payload.len().saturating_sub(header.source.generation.0 as usize);
        match self.open_from_peer(peer, &payload[..length])? {
            PeeringMessage::Request(request) if Some(peer) == self.id() => {
                self.peering.take_echo(by, request);
                self.detours.take_echo(by.id, now);
            }
            PeeringMessage::Request(request) => {
                let load = self.slowness.load(self.invites_traffic(now));
                let mut report = PeerReport::new(request, self.health_report(now), load);
                report.held_back = self.hold_down.held_back();
                self.send_to_peer(by, peer, PeeringMessage::Report(report), sink);
            }
            PeeringMessage::Report(report) => {
                if self.peering.take_report(peer, report, now) {
                    self.health.compare(&self.health_report(now), peer, &report.health, now);
                }
            }
        }
        Ok(())
    }

    /// A host's probe.
    pub(in crate::gateway) fn answer_probe(
        &mut self,
        tenant: TenantId,
        host: HostRef,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let reply = Header { kind: Kind::ProbeReply, tenant, ..Header::default() };
        self.send_sealed(host, reply, &self.health.fresh_for(now).to_bytes(), sink)?;
        self.stats.count(Counter::ProbesAnswered);
        Ok(())
    }

    /// Tells a host that has sent a packet, now and then, if it should send fewer or none.
    /// A starved gateway has hosts shed only if there is no room for them elsewhere.
    #[inline]
    pub(in crate::gateway) fn notify(
        &mut self,
        host: HostRef,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let (is_withdrawn, lag) = (self.is_withdrawn, self.admission.lag());
        if !is_withdrawn && lag.is_none() || !self.health.take_notice_turn(host.id, now) {
            return;
        }
        let Some(lag) = lag.filter(|_| !is_withdrawn && !self.slowness.others_have_room()) else {
            return self.send_withdrawal(host, now, sink);
        };
        let marks = Marks::Notice(Notice::Starved);
        let header = Header { kind: Kind::ProbeReply, marks, ..Header::default() };
        let _ = self.send_sealed(host, header, &self.admission.notice(lag), sink);
    }

    /// Tells a host to use another gateway.
    pub(in crate::gateway) fn send_withdrawal(
        &mut self,
        host: HostRef,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let marks = Marks::Notice(Notice::Withdrawn);
        let header = Header { kind: Kind::ProbeReply, marks, ..Header::default() };
        let _ = self.send_sealed(host, header, &self.health.fresh_for(now).to_bytes(), sink);
    }

    fn send_to_peer(
        &mut self,
        by: HostRef,
        peer: HostId,
        message: PeeringMessage,
        sink: &mut impl GatewaySink,
    ) {
        self.send_padded((by, peer), message, 0, sink);
    }

    /// Zeros fill its payload to that `length`. Their number takes the place of the source's generation.
    fn send_padded(
        &mut self,
        (by, peer): (HostRef, HostId),
        message: PeeringMessage,
        length: usize,
        sink: &mut impl GatewaySink,
    ) {
        let Some(me) = self.id() else { return };
        let message = message.encode();
        let padding = length.saturating_sub(HEADER_BYTES + message.len());
        let source = End { port: Id(me.0), generation: Generation(padding as u64) };
        let destination = End { port: Id(peer.0), generation: Generation::NONE };
        let (kind, marks) = (Kind::Probe, Marks::Probe(ProbeOf::Gateway));
        let header = Header { kind, marks, source, destination, ..Header::default() };
        // It is sealed for the peer first, so that a host which passes it on cannot speak for a gateway.
        let Ok(inner) =
            self.seal(peer, header, &message).map(|it| [it.datagram, &vec![0; padding]].concat())
        else {
            return;
        };
        let _ = self.send_sealed(by, header, &inner, sink);
    }

    /// The inverse of [`send_to_peer`](Self::send_to_peer). A second copy does no harm, since a report
    /// counts only for the request that it answers.
    fn open_from_peer(&mut self, peer: HostId, inner: &[u8]) -> Result<PeeringMessage, DropReason> {
        let (me, sealed) = (self.id().ok_or(DropReason::OutOfService)?, Sealed::parse(inner)?);
        let mut bytes = inner.to_vec();
        let header = self.endpoint.open(me, &TenantKeys::FLEET, &sealed, &mut bytes)?;
        if header.sender != peer || header.marks != Marks::Probe(ProbeOf::Gateway) {
            return Err(DropReason::Forged);
        }
        Message::decode(&bytes[HEADER_BYTES..]).map_err(|_| DropReason::MalformedTunnel)
    }
}
