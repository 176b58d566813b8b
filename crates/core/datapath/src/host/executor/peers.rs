//! Sorts an authentic tunnel packet by its kind.

use meshgate_model::{HostRef, ObjectRef, TenantId};
use meshgate_wire::{
    peer::FreshFor,
    tunnel::{HEADER_BYTES, Header, Kind, Marks, Notice, ProbeOf},
};

use super::Executor;
use crate::{
    DropReason, Sink,
    host::{
        queue::{Entry, Wait},
        tunnel,
        verdict::Verdict,
    },
    time::Time,
    tunnel::{Opened, Taken},
};

impl Executor {
    /// This host has missed nothing from before `at`, as far as a relay or a gateway knows.
    #[inline]
    pub fn hear_contact(&mut self, at: Time, now: Time) {
        if self.contact.hear(at, now) {
            self.queues.retry_waiting_for(Wait::Config);
        }
    }

    pub(super) fn seek_contact(&mut self, sink: &mut dyn Sink) {
        if self.contact.take_probe(self.now) {
            for (&id, &tunnel) in &self.config.fleet.gateways {
                self.output.probe(&self.config, HostRef { id, tunnel }, sink);
            }
        }
    }

    /// If it must wait for its sender's answer, `entry` then says where it goes on.
    #[inline]
    pub(super) fn decapsulate(
        &mut self,
        opened: Opened,
        entry: &mut Entry,
        datagram: &[u8],
        sink: &mut dyn Sink,
    ) -> Verdict {
        let (from, Header { tenant, sender, .. }) = (opened.from, *opened.sealed.claimed());
        self.reach.heard(sender);
        let header = match tunnel::accept(&self.config, &mut self.output, &opened, datagram, sink) {
            Ok(Taken::Packet(header)) => header,
            Ok(Taken::Held(opened)) => {
                *entry = Entry::Unproved(opened);
                let owner = ObjectRef { tenant, ..ObjectRef::default() };
                return Verdict::Defer(Wait::Answer(sender), owner, DropReason::Unproved);
            }
            Ok(Taken::Answer) => {
                self.output.stats.count(crate::Counter::Handshakes);
                self.queues.retry_waiting_for(Wait::Answer(sender));
                return Verdict::Local(None);
            }
            Ok(Taken::Nothing) => return Verdict::Local(None),
            Err(reason) => return reason.into(),
        };
        tunnel::learn(&header, &mut self.config, &mut self.gateways, self.now);
        let is_fleets = header.tenant == TenantId::FLEET;
        if matches!(header.kind, Kind::Probe | Kind::ProbeReply)
            && self.config.fleet.gateways.contains_key(&header.sender)
        {
            self.output.probed_by.insert(header.sender, self.now);
        }
        match header.kind {
            Kind::ProbeReply if header.marks == Marks::Notice(Notice::Starved) => {
                self.output.admission.hear_gateway(header.sender, &datagram[HEADER_BYTES..]);
                Verdict::Local(None)
            }
            Kind::ProbeReply => {
                let FreshFor(span) = FreshFor::from_bytes(&datagram[HEADER_BYTES..]);
                if self.config.fleet.gateways.contains_key(&header.sender)
                    && let Some(at) = self.now.0.checked_sub(span.0)
                {
                    self.hear_contact(Time(at), self.now);
                    let gateway = (&self.config, HostRef { id: header.sender, tunnel: from });
                    let mut effects = self.gate.hear_gateway(gateway, FreshFor(span), self.now);
                    self.apply_side_effects(&mut effects, sink);
                }
                Verdict::Local(None)
            }
            Kind::Resync | Kind::Timestamp | Kind::Handshake => Verdict::Local(None),
            Kind::Probe if is_fleets && header.marks == Marks::Probe(ProbeOf::Gateway) => {
                self.output.pass_on_probe(&self.config, &header, &datagram[HEADER_BYTES..], sink);
                Verdict::Local(None)
            }
            Kind::Probe if is_fleets && header.marks == Marks::Probe(ProbeOf::Host) => {
                if datagram.len() == HEADER_BYTES {
                    let sender = HostRef { id: header.sender, tunnel: from };
                    self.output.ping(&self.config, sender, &[0], sink);
                }
                Verdict::Local(None)
            }
            _ if is_fleets => DropReason::Unsupported.into(),
            Kind::Data | Kind::Replicated => {
                Verdict::Recirculate { entry: Entry::Port { header, from }, skip: HEADER_BYTES }
            }
            Kind::State => {
                Verdict::Recirculate { entry: Entry::Message { header, from }, skip: HEADER_BYTES }
            }
            Kind::Probe => DropReason::Unsupported.into(),
        }
    }
}
