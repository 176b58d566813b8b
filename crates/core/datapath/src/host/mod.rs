//! The host role.

use std::time::Duration;

use meshgate_model::{HostId, ObjectRef, TenantId, Version};
use meshgate_wire::{
    admin::{Counters, Flows, Trace, TraceOutcome, TraceQuery},
    stream::Frame,
    tunnel::Peers,
};

use crate::{DropCounts, FlowMemory, Sink};

/// What a host is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Its name in the fleet.
    pub name: String,
    /// Random, and different at each start.
    pub seed: u64,
}

/// A frame was refused, and changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    /// It does not build on the version held.
    #[error("a frame does not build on version {held} of tenant {tenant}; resume the stream")]
    Gap {
        /// Whose.
        tenant: TenantId,
        /// The version held, or zero.
        held: Version,
    },
}

/// Counters since the start, and present sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Stats {
    pub drops: DropCounts,
    pub from_vms: u64,
    pub from_tunnels: u64,
    pub delivered: u64,
    pub tunnelled: u64,
    pub passed_on: u64,
    pub held: u64,
    pub flows_opened: u64,
    pub state_messages_sent: u64,
    pub handoffs_completed: u64,
    pub state_losses: u64,
    pub flows: u64,
    pub nat_flows: u64,
    pub nat_ports: u64,
    pub local_ports: u64,
    pub known_ports: u64,
    pub tenants: u64,
}

/// One host's datapath.
///
/// Every `now` is the time since the machine booted (`CLOCK_MONOTONIC`), so that it runs on across
/// a restart. After any call, ask [`next_deadline`](Self::next_deadline) again; it is cheap.
pub struct Host {
    stats: Stats,
}

#[allow(unused_variables)]
impl Host {
    /// Starts on whatever `memory` holds. Apply the logged frames next, then pass packets.
    pub fn new(settings: Settings, memory: FlowMemory, peers: Peers, now: Duration) -> Self {
        Self { stats: Stats::default() }
    }

    /// Applies one tenant's step. In a batch, apply the fleet's frame first.
    pub fn apply(
        &mut self,
        frame: &Frame<'_>,
        now: Duration,
        sink: &mut impl Sink,
    ) -> Result<(), ApplyError> {
        Ok(())
    }

    /// An Ethernet frame from a VM. It is rewritten in place.
    pub fn from_vm(
        &mut self,
        port: ObjectRef,
        frame: &mut [u8],
        now: Duration,
        sink: &mut impl Sink,
    ) {
    }

    /// A UDP datagram from another agent. It is rewritten in place.
    pub fn from_tunnel(
        &mut self,
        from: std::net::SocketAddr,
        datagram: &mut [u8],
        now: Duration,
        sink: &mut impl Sink,
    ) {
    }

    /// Does what was due by `now`.
    pub fn on_timer(&mut self, now: Duration, sink: &mut impl Sink) {}

    /// When to call [`on_timer`](Self::on_timer). `None` on a quiet host.
    pub fn next_deadline(&self) -> Option<Duration> {
        None
    }

    /// The tenants held, in order of id.
    pub fn versions(&self) -> impl Iterator<Item = (TenantId, Version)> + '_ {
        std::iter::empty()
    }

    /// Its id, once it has been told.
    pub fn id(&self) -> Option<HostId> {
        None
    }

    /// Follows an imagined packet.
    pub fn trace(&self, query: &TraceQuery, now: Duration) -> Trace {
        Trace { version: None, steps: Vec::new(), outcome: TraceOutcome::Answered }
    }

    /// A port's connections.
    pub fn flows(&self, port: ObjectRef, limit: usize, now: Duration) -> Flows {
        Flows::default()
    }

    /// The figures for operators.
    pub fn counters(&self, now: Duration) -> Counters {
        Counters::default()
    }

    /// Counters and sizes.
    pub fn stats(&self) -> Stats {
        self.stats.clone()
    }
}
