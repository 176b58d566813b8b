//! Figures and listings for operators.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_wire::admin;

use super::Host;
use crate::{
    Counter, Stats,
    conntrack::{Flow, Millis, Side, State},
    pipeline::SnatPool,
    ports::Phase,
};

const COUNTERS: &[Counter] = &[
    Counter::VmReceived,
    Counter::VmSent,
    Counter::TunnelReceived,
    Counter::TunnelSent,
    Counter::Redirected,
    Counter::Held,
    Counter::WantsSent,
    Counter::BehindHintsSent,
    Counter::RecordRenewalsSent,
    Counter::GatewayProbesSent,
    Counter::RangeRequestsSent,
    Counter::StateMessagesSent,
    Counter::MigrationsCompleted,
    Counter::MigrationsOverdue,
    Counter::MovesStartedByGuests,
    Counter::FlowsRecovered,
];

impl Host {
    /// Counters since the start.
    pub fn stats(&self) -> &Stats {
        &self.worker.output.stats
    }

    /// Counters and levels, by name. It reads no flow.
    pub fn counters(&self, now: Duration) -> admin::Counters {
        let (mut stats, now, flows) =
            (self.stats().clone(), self.clock_at(now), &self.worker.flows);
        self.worker.queues.overdue(now).for_each(|reason| stats.drops.count(reason));
        let totals = [("flows_opened", flows.opened), ("flow_tables_refused", flows.losses)];
        stats.report(COUNTERS, &totals, &self.levels(now))
    }

    /// A port's connections, up to `limit` of them.
    pub fn flows(&self, port: ObjectRef, limit: usize, now: Duration) -> admin::Flows {
        let now = self.clock_at(now);
        let Some(index) = self.worker.ports.index_of(port) else {
            return admin::Flows { total: 0, flows: Vec::new() };
        };
        let all = || self.worker.flows.of(index, now);
        admin::Flows {
            total: all().count(),
            flows: all().take(limit).map(|flow| describe(&flow, now)).collect(),
        }
    }

    fn levels(&self, now: Millis) -> [(&'static str, usize); 8] {
        let live = self.worker.flows.live(now);
        let active = || self.worker.ports.iter().filter(|p| p.phase() == Phase::Active);
        let ranges =
            active().flat_map(|port| port.config.iter().flat_map(|c| port.snat_pool().ranges(c)));
        [
            ("flows", live.flows as usize),
            ("flow_capacity", self.worker.flows.capacity()),
            ("nat_flows", live.snat_flows as usize),
            ("nat_ports", ranges.map(|range| SnatPool::size(range) as usize).sum()),
            ("local_ports", active().count()),
            (
                "known_ports",
                self.worker.config.tenants.values().map(|tenant| tenant.ports.len()).sum(),
            ),
            ("tenants", self.worker.config.tenants.values().filter(|tenant| !tenant.left).count()),
            (
                "held_packets",
                self.worker.queues.pending_len() - self.worker.queues.overdue(now).count(),
            ),
        ]
    }
}

fn describe(flow: &Flow, now: Millis) -> admin::Flow {
    let state = match flow.state() {
        _ if flow.is_block() => "unconfirmed",
        _ if flow.proto.is_cut() => "cut",
        State::HalfOpen => "half_open",
        State::Established => "established",
        State::HalfClosed => "half_closed",
        State::Closing => "closing",
        State::Closed => "closed",
    };
    let tuple = flow.sent_by(Side::Vm);
    admin::Flow {
        protocol: tuple.protocol,
        local: SocketAddr::from((tuple.source, tuple.source_port)),
        remote: SocketAddr::from((tuple.destination, tuple.destination_port)),
        public: flow.public().map(Into::into),
        outbound: flow.opener == Side::Vm,
        state: state.to_owned(),
        idle_ms: now.saturating_sub(flow.seen),
        version: flow.validated,
    }
}
