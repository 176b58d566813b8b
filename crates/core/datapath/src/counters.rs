//! Event counters, for hosts and gateways alike.

use meshgate_wire::admin;

use crate::DropCounts;

macro_rules! counters {
    ($($variant:ident = $name:literal: $help:literal,)*) => {
        /// An event that is counted.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $(#[doc = $help] $variant,)*
        }

        /// The name and the help text of each in metrics.
        const METRICS: &[(&str, &str)] = &[$(($name, $help)),*];
    };
}

counters! {
    VmReceived = "vm_received": "Frames from VMs",
    VmSent = "vm_sent": "Frames given to VMs",
    TunnelReceived = "tunnel_received": "Datagrams from other agents",
    Handshakes = "handshakes": "Sessions of other agents that took a round trip to open",
    TunnelSent = "tunnel_sent": "Tenants' packets sent to other agents",
    Redirected = "redirected": "Packets passed on to a VM's new host",
    WireReceived = "physical_received": "Frames from physical networks",
    WireSent = "physical_sent": "Frames to physical networks",
    Replicated = "replicated": "Broadcast and multicast frames from VMs that were copied to other ports",
    AddressesClaimed = "addresses_claimed": "Times that a port here has taken a virtual IP",
    WantsSent = "wants_sent": "Requests to the relay for config that a packet waits for",
    BehindHintsSent = "behind_hints_sent": "Times that another host was told that its config is old",
    RecordRenewalsSent = "record_renewals_sent": "Times that a gateway was told that the outside is keeping a flow alive",
    RecordCopiesSent = "record_copies_sent": "Times that a second gateway was told of a flow through NAT",
    GatewayProbesSent = "gateway_probes_sent": "Probes sent for want of proof that a gateway can be reached",
    RangeRequestsSent = "range_asks_sent": "Requests to grow or release NAT ranges",
    StateMessagesSent = "state_messages_sent": "Messages about the flows of moving VMs",
    MigrationsCompleted = "migrations_completed": "Moves to this host that have stopped waiting for flows",
    MigrationsOverdue = "migrations_overdue": "Moves to this host that went on without word from the old one",
    MovesStartedByGuests = "moves_started_by_guests": "Moves to this host that began when the guest spoke here, before any activation",
    GuestsReappeared = "guests_reappeared": "Times that a guest spoke again in a run that had handed its NAT table over",
    TermsBegun = "terms_begun": "Times that the store let a NAT table go on without its past",
    FlowsDisputed = "flows_disputed": "Lost flows that were dropped because the gateways' reports disagreed",
    FlowsRecovered = "flows_recovered": "Lost flows that a gateway's record gave back",
    PeersRefuted = "peers_refuted": "Times that another agent had said of a port what the store never did",
    HealthChecks = "health_checks": "Checks that monitors sent to members of load balancers",
    FirewallLogSkipped = "firewall_log_skipped": "Verdicts that were not logged, because their tenant had too many",
    VerdictsRepeated = "verdicts_repeated": "Verdicts that came from a worker's cache, and not from the pipeline",
    Held = "held": "Packets that waited for config, a move or a first fragment",
    ResetsSent = "resets_sent": "Resets to the senders of TCP segments whose connection is lost",
    Inbound = "inbound": "Packets sent on from the outside to a host",
    Outbound = "outbound": "Packets sent on from a host to the outside",
    Hairpinned = "hairpinned": "Packets from a VM to a public address of this cloud",
    Balanced = "balanced": "Connections from the outside that were given a member of a load balancer",
    MembersAsked = "members_asked": "Times that a member's host was asked whether it has a connection",
    PingsAnswered = "pings_answered": "Pings for the public address of a router that were answered",
    ProbesAnswered = "probes_answered": "Probes from hosts that were answered",
}

/// Counts since the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stats {
    /// Dropped packets, by reason.
    pub drops: DropCounts,
    events: [u64; METRICS.len()],
}

impl Default for Stats {
    fn default() -> Self {
        Self { drops: DropCounts::default(), events: [0; METRICS.len()] }
    }
}

impl Stats {
    /// How often an event has happened.
    pub fn get(&self, counter: Counter) -> u64 {
        self.events[counter as usize]
    }

    /// How many packets have been sent on, to anywhere.
    pub fn outputs(&self) -> u64 {
        let counters = [
            Counter::VmSent,
            Counter::WireSent,
            Counter::TunnelSent,
            Counter::Inbound,
            Counter::Outbound,
        ];
        counters.into_iter().map(|counter| self.get(counter)).sum()
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.events[counter as usize] += 1;
    }

    pub(crate) fn add(&mut self, counter: Counter, packets: u16) {
        self.events[counter as usize] += u64::from(packets);
    }

    /// The drops, and those of the `counters` that the role has.
    pub(crate) fn report(&self, counters: &[Counter]) -> admin::Counters {
        let drops =
            self.drops.iter().map(|(reason, count)| (reason.name().into(), count)).collect();
        let mut report = admin::Counters { drops, ..admin::Counters::default() };
        for &counter in counters {
            let (name, help) = METRICS[counter as usize];
            report.counter(name, help, self.get(counter));
        }
        report
    }
}
