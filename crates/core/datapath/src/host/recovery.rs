//! Carries out a port's [`Recovery`], and keeps the gateways' record of its flows alive.

use meshgate_model::{ObjectRef, RangeState};

use super::{Host, ports::LocalPort};
use crate::{
    Sink,
    conntrack::{Flow, PortIndex, Rotation},
    migration::Message,
    recovery::{Recovery, Sign, Translation},
};

impl Host {
    /// Says that a port's device did not exist while any earlier agent of this host ran.
    pub fn note_new_device(&mut self, port: ObjectRef) {
        // A VM that has moved here has a new device too, so it counts only if the port was found here.
        let was_found_here =
            |(_, port): &(PortIndex, &LocalPort)| port.ownership.holds == port.found_at;
        if let Some((port_index, _)) = self.ports.find(port).filter(was_found_here) {
            self.observe_guest(port_index, Sign::NewDevice);
        }
    }

    pub(super) fn observe_guest(&mut self, port_index: PortIndex, sign: Sign) {
        let recovery = self.ports.get_mut(port_index).and_then(|port| port.recovery.as_mut());
        if recovery.is_some_and(|recovery| recovery.observe(sign)) {
            self.wake_ports_at(self.now);
        }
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
        let ownership = port.ownership;
        let has_blocks = self.flows.has_blocks(port_index);
        let Some(mut recovery) =
            Recovery::needed(port.recovery.take(), &port.ownership, has_blocks, seed, now)
        else {
            return had_one;
        };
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
        let state_loss = recovery.conclude(&ownership, spare, now);
        let has_learned = recovery.knows_datagrams() && !knew;
        if has_learned {
            self.flows.remove_blocks(port_index);
        }
        self.update_ownership(port_index, |ownership| ownership.state_loss = state_loss);
        self.wake_ports_at(recovery.due(now));
        if let Some(port) = self.ports.get_mut(port_index) {
            // Their times are in the past, so a host that is copying ahead would not be sent them.
            port.sync_epoch = if effects.flows.is_empty() { port.sync_epoch } else { seed };
            port.recovery = Some(recovery);
        }
        has_learned || state_loss != before || !effects.flows.is_empty()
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
