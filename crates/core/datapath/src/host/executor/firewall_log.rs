//! Hands the agent the lines of the [firewall's logs](firewall_log).

use meshgate_wire::packet::PacketMeta;

use super::Executor;
use crate::{
    Counter, DropReason, Sink,
    host::{
        commit::FlowUpdate,
        firewall_log::{self, Decision, Skipped},
        queue::Entry,
        view::Frame,
    },
};

impl Executor {
    pub(super) fn log_denial(
        &mut self,
        packet: (&Entry, &Frame),
        reason: DropReason,
        sink: &mut dyn Sink,
    ) {
        if let Some(decision) = firewall_log::denial(&self.view(), packet, reason) {
            self.log(decision, sink);
        }
    }

    #[cold]
    pub(super) fn log_acceptance(
        &mut self,
        update: &FlowUpdate,
        meta: &PacketMeta,
        sink: &mut dyn Sink,
    ) {
        if let Some(decision) = firewall_log::acceptance(&self.view(), update, meta) {
            self.log(decision, sink);
        }
    }

    #[cold]
    fn log(&mut self, decision: Decision, sink: &mut dyn Sink) {
        match decision.line(&mut self.config, &self.ports, self.output.admission.now()) {
            Some(Ok(line)) => sink.log_firewall(line),
            Some(Err(Skipped)) => self.output.stats.count(Counter::FirewallLogSkipped),
            None => {}
        }
    }
}
