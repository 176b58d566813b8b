//! Carries out a port's [`Recovery`], and keeps the gateways' record of its flows alive.

use meshgate_model::{ObjectRef, RangeState};

use super::{Host, ports::LocalPort};
use crate::{
    Sink,
    flows::{Flow, Owner, Rotation},
    handoff::Message,
    recovery::{Recovery, Sign, Translation},
};

impl Host {
    /// Says that a port's device did not exist while any earlier agent of this host ran.
    pub fn note_new_device(&mut self, port: ObjectRef) {
        // A VM that has moved here has a new device too, so it counts only if the port was found here.
        let was_found_here = |(_, port): &(Owner, &LocalPort)| port.custody.holds == port.found_at;
        if let Some((owner, _)) = self.ports.find(port).filter(was_found_here) {
            self.observe_guest(owner, Sign::NewDevice);
        }
    }

    pub(super) fn observe_guest(&mut self, owner: Owner, sign: Sign) {
        let recovery = self.ports.get_mut(owner).and_then(|port| port.recovery.as_mut());
        if recovery.is_some_and(|recovery| recovery.observe(sign)) {
            self.wake_ports_at(self.now);
        }
    }

    /// A packet may belong to a lost flow. Returns whether to hold it for the gateways' reports.
    pub(super) fn wait_for_recovery(&mut self, owner: Owner) -> bool {
        let Some(recovery) = self.ports.get_mut(owner).and_then(|port| port.recovery.as_mut())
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
    pub(super) fn tend_recovery(
        &mut self,
        owner: Owner,
        was_active: bool,
        sink: &mut dyn Sink,
    ) -> bool {
        let (seed, now) = (self.next_serial(), self.now);
        let Some(port) = self.ports.get_mut(owner) else { return false };
        let (id, before, had_one) =
            (port.custody.port, port.custody.doubt, port.recovery.is_some());
        let custody = port.custody;
        let has_blocks = self.flows.has_blocks(owner);
        let Some(mut recovery) =
            Recovery::needed(port.recovery.take(), &port.custody, has_blocks, seed, now)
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

        let effects = recovery.poll(owner, &self.fleet.gateways, now);
        for (gateway, query) in effects.queries {
            self.tell(gateway, id, &Message::Query(query), sink);
        }
        for flow in &effects.flows {
            self.amend(owner, |custody| custody.translated = true);
            match self.flows.import(flow) {
                Ok(()) => self.outlet.stats.flows_recovered += 1,
                Err(_) => recovery.give_up(flow),
            }
        }
        let knew = recovery.knows_datagrams();
        let doubt = recovery.conclude(&custody, spare, now);
        let has_learned = recovery.knows_datagrams() && !knew;
        if has_learned {
            self.flows.remove_blocks(owner);
        }
        self.amend(owner, |custody| custody.doubt = doubt);
        self.wake_ports_at(recovery.due(now));
        if let Some(port) = self.ports.get_mut(owner) {
            // Their times are in the past, so a host that is copying ahead would not be sent them.
            port.era = if effects.flows.is_empty() { port.era } else { seed };
            port.recovery = Some(recovery);
        }
        has_learned || doubt != before || !effects.flows.is_empty()
    }

    /// A gateway sees no private address in a packet from the outside, so it is told of the flow.
    pub(super) fn renew_record(&mut self, port: ObjectRef, flow: &Flow, sink: &mut dyn Sink) {
        if let Some(translation) = Translation::of(flow)
            && let Some(gateway) = self.gateways.peek(self.now)
        {
            self.tell(gateway, port, &Message::Renew(translation), sink);
        }
    }
}
