//! All gateways as one, after `gateway/nat_record.rs`.
//!
//! A packet passes if any gateway lets it, and a recovery needs them all. So one record, with the union
//! of their flows and the least of their fences, allows whatever several would.

use crate::{
    flows::{Flow, Flows, Port},
    store::{Generation, Rank},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gateways {
    /// The datagram flows that they have carried. Some may be dead.
    pub record: Flows,
    /// One has rebooted, and a flow from before that may still be alive.
    pub has_gap: bool,
    /// The newest binding that has asked.
    pub fence: Rank,
    /// No later range has carried a connection.
    pub used: Port,
    /// No later binding has sent a packet.
    pub used_up_to: Generation,
}

impl Gateways {
    pub fn carry_datagram(&mut self, flow: Flow) {
        self.record = self.record | flow.into();
    }

    pub fn forget(&mut self, ended: Flows) {
        self.record = self.record.filter(|flow| !ended.contains(flow));
    }

    pub fn carry_syn(&mut self, flow: Flow) {
        self.used = self.used.max(flow.port);
    }

    /// They can no longer vouch for any range or binding up to these.
    pub fn rebooted(used: Port, used_up_to: Generation) -> Self {
        Self { has_gap: true, used, used_up_to, ..Self::default() }
    }
}
