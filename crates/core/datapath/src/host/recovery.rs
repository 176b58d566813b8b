//! Carries out a port's [`Recovery`], and keeps the gateways' record of its flows alive.

use std::time::Duration;

use meshgate_model::{ObjectRef, RangeState};

use super::{Host, ports::Phase};
use crate::{
    Sink,
    conntrack::{Flow, Millis, PortIndex, Rotation, StateLoss},
    migration::Message,
    recovery::{Device, Recovery, Sign, Translation},
};

impl Host {
    /// The agent has attached to a port's device. Call it before passing any frame from there.
    pub fn plug(&mut self, id: ObjectRef, device: Device, now: Duration, sink: &mut impl Sink) {
        self.wake(now, sink);
        let Some(port_index) = self.ports.index_of(id) else { return };
        let Some(port) = self.ports.get_mut(port_index) else { return };
        port.attachment.plug(device, port.ownership.device, self.now);
        if device.is_unused {
            // One of those would pass for the first frame of this device.
            self.held.discard_from_vm(id, &mut self.output.stats.drops);
        }
        self.follow_attachment(port_index, sink);
    }

    /// A relay has just sent all that it has, and said that its own copy of the store is `stale`.
    pub fn heard_relay(&mut self, stale: Duration, now: Duration) {
        let current_at = self.clock_at(now).saturating_sub(stale.as_millis() as Millis);
        let mut has_verified = false;
        for port in self.ports.iter_mut().filter(|port| port.phase == Phase::Active) {
            has_verified |= port.attachment.verify(current_at);
        }
        if has_verified {
            self.wake_ports_at(self.now);
        }
    }

    /// A frame from the guest itself, whatever the port's phase.
    pub(super) fn observe_guest(&mut self, port_index: PortIndex, sign: Sign, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        if port.attachment.observe(sign, self.now) {
            self.follow_attachment(port_index, sink);
        }
        if let Some(port) = self.ports.get_mut(port_index)
            && !port.attachment.has_device()
            && port.recovery.as_mut().is_some_and(|recovery| recovery.observe(sign))
        {
            self.wake_ports_at(self.now);
        }
    }

    fn follow_attachment(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        // What the gateways said before the guest appeared does not cover where it was meanwhile.
        if let Some(since) = port.attachment.unverified_since()
            && port.recovery.take().is_some()
        {
            self.update_ownership(port_index, |it| it.state_loss.since = Some(since));
        }
        self.reconcile(port_index, sink);
    }

    /// A packet may belong to a lost flow. Returns whether to hold it for the gateways' reports.
    pub(super) fn wait_for_recovery(&mut self, port_index: PortIndex) -> bool {
        let Some(recovery) = self.ports.get_mut(port_index).and_then(|port| port.recovery.as_mut())
        else {
            return false;
        };
        let (is_new, is_expected) = (recovery.begin(self.now), recovery.expects_reports(self.now));
        if is_new {
            self.wake_ports_at(self.now);
        }
        is_expected
    }

    /// For an active port. Returns whether packets that it holds may now pass.
    pub(super) fn reconcile_recovery(
        &mut self,
        port_index: PortIndex,
        was_active: bool,
        sink: &mut dyn Sink,
    ) -> bool {
        let (seed, now) = (self.next_nonce(), self.now);
        let Some(port) = self.ports.get_mut(port_index) else { return false };
        let (id, before, had_one) =
            (port.ownership.port, port.ownership.state_loss, port.recovery.is_some());
        let mut ownership = port.ownership;
        // An unverified guest is recovered like lost flows, but that is not passed on to later hosts.
        if let Some(since) = port.attachment.unverified_since() {
            ownership.state_loss.since = before.since.max(Some(since));
            ownership.state_loss.tuples_unknown = true;
            if !ownership.state_loss.quarantines_datagrams(now) {
                port.attachment.verify(now);
            }
        }
        let has_booted = port.attachment.take_boot();
        let has_blocks = self.flows.has_blocks(port_index);
        let Some(mut recovery) =
            Recovery::needed(port.recovery.take(), &ownership, has_blocks, seed, now)
        else {
            return had_one;
        };
        if has_booted {
            recovery.note_boot();
        }
        // A restore touches every port at once and seldom loses a flow, so each asks only at need.
        let is_urgent = before.rotation != Rotation::Done || has_blocks || !was_active;
        if is_urgent && port.config.as_ref().is_some_and(|c| c.is_public()) {
            recovery.begin(now);
        }
        let ranges = port.config.iter().flat_map(|c| &c.detail).flat_map(|detail| &detail.ranges);
        let spare = ranges.filter(|range| range.state == RangeState::Spare).map(|r| r.id).max();

        let effects = recovery.poll(port_index, &self.fleet.gateways, now);
        for (gateway, query) in effects.queries {
            self.send_state_message(gateway, id, &Message::Query(query), sink);
        }
        for flow in &effects.flows {
            self.update_ownership(port_index, |ownership| ownership.translated = true);
            match self.flows.import(flow) {
                Ok(()) => self.output.stats.flows_recovered += 1,
                Err(_) => recovery.give_up(flow),
            }
        }
        let knew = recovery.knows_datagrams();
        let found = recovery.conclude(&ownership, spare, now);
        let tuples_unknown = before.tuples_unknown && found.tuples_unknown;
        let state_loss = StateLoss { since: before.since, tuples_unknown, ..found };
        let has_learned = recovery.knows_datagrams() && !knew;
        if has_learned {
            self.flows.remove_blocks(port_index);
        }
        self.update_ownership(port_index, |ownership| ownership.state_loss = state_loss);
        self.wake_ports_at(recovery.due(now));
        if let Some(port) = self.ports.get_mut(port_index) {
            // Their times are in the past, so a host that is copying ahead would not be sent them.
            port.sync_epoch = if effects.flows.is_empty() { port.sync_epoch } else { seed };
            if recovery.knows_datagrams() {
                port.attachment.verify(now);
            }
            port.recovery = Some(recovery);
        }
        has_learned || state_loss != before || !effects.flows.is_empty()
    }

    /// Saves which device the guest is verified on, so that a restart does not have to ask again.
    pub(super) fn save_attachment(&mut self, port_index: PortIndex) {
        let Some(port) = self.ports.get(port_index) else { return };
        let device = port.attachment.verified_device(port.ownership.device);
        self.update_ownership(port_index, |ownership| ownership.device = device);
    }

    /// A gateway sees no private address in a packet from the outside, so it is told of the flow.
    pub(super) fn renew_record(&mut self, port: ObjectRef, flow: &Flow, sink: &mut dyn Sink) {
        if let Some(translation) = Translation::of(flow)
            && let Some(gateway) = self.gateways.peek(self.now)
        {
            self.send_state_message(gateway, port, &Message::Renew(translation), sink);
        }
    }
}
