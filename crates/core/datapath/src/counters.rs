//! Event counters, for hosts and gateways alike.

use meshgate_wire::admin;

use crate::DropCounts;

macro_rules! counters {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// An event that is counted.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $($(#[$doc])* $variant,)*
        }

        /// The name of each in metrics.
        const NAMES: &[&str] = &[$($name),*];
    };
}

counters! {
    /// A frame came from a VM.
    VmReceived = "vm_received",
    /// A frame was given to a VM.
    VmSent = "vm_sent",
    /// A datagram came from another agent.
    TunnelReceived = "tunnel_received",
    /// A VM's frame was sent to another agent.
    TunnelSent = "tunnel_sent",
    /// A packet for a VM that has left was sent on to its new host.
    Redirected = "redirected",
    /// The relay was asked for config that a packet waits for.
    WantsSent = "wants_sent",
    /// Another host was told that its config is behind.
    BehindHintsSent = "behind_hints_sent",
    /// A gateway was told that the outside is keeping a flow alive.
    RecordRenewalsSent = "record_renewals_sent",
    /// A gateway was probed.
    GatewayProbesSent = "gateway_probes_sent",
    /// A port asked to grow, rotate or release its SNAT ranges.
    RangeRequestsSent = "range_asks_sent",
    /// A message about a migration or a recovery was sent.
    StateMessagesSent = "state_messages_sent",
    /// A migration to this host has stopped waiting for flows.
    MigrationsCompleted = "migrations_completed",
    /// A port became active although an earlier host of its VM was silent.
    MigrationsOverdue = "migrations_overdue",
    /// A guest completed a prepared move by sending a frame on this host.
    MovesStartedByGuests = "moves_started_by_guests",
    /// A lost translation was resumed from a gateway's record.
    FlowsRecovered = "flows_recovered",
    /// A packet was put in a pending queue.
    Held = "held",
    /// A gateway passed a packet from the outside to a host.
    Inbound = "inbound",
    /// A gateway passed a VM's packet to the outside.
    Outbound = "outbound",
    /// A gateway sent a VM's packet back in, because it was for a public address of this cloud.
    Hairpinned = "hairpinned",
    /// A gateway answered a host's probe.
    ProbesAnswered = "probes_answered",
}

/// Counts since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Dropped packets, by reason.
    pub drops: DropCounts,
    events: [u64; NAMES.len()],
}

impl Stats {
    /// How often an event has happened.
    pub fn get(&self, counter: Counter) -> u64 {
        self.events[counter as usize]
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.events[counter as usize] += 1;
    }

    /// The drops and the role's own `counters`, with further `totals` and `gauges` that it keeps.
    pub(crate) fn report(
        &self,
        counters: &[Counter],
        totals: &[(&str, u64)],
        gauges: &[(&str, usize)],
    ) -> admin::Counters {
        let counters = counters.iter().map(|&it| (NAMES[it as usize], self.get(it)));
        let counters = counters.chain(totals.iter().copied());
        admin::Counters {
            counters: counters.map(|(name, count)| (name.into(), count)).collect(),
            gauges: gauges.iter().map(|&(name, level)| (name.into(), level as u64)).collect(),
            drops: self.drops.iter().map(|(reason, count)| (reason.name().into(), count)).collect(),
        }
    }
}
