//! Figures and listings for operators.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_wire::admin;

use super::{Host, Stats, ports::Phase};
use crate::{
    conntrack::{Flow, Millis, NatKind, Side, State},
    pipeline::SnatPool,
};

impl Host {
    /// Counters since the start.
    pub fn stats(&self) -> &Stats {
        &self.output.stats
    }

    /// Counters and levels, by name. It reads every flow.
    pub fn counters(&self, now: Duration) -> admin::Counters {
        let (stats, now) = (self.stats(), self.clock_at(now));
        let mut drops = stats.drops.clone();
        self.held.overdue(now).for_each(|reason| drops.count(reason));
        let counters = [
            ("vm_received", stats.from_vms),
            ("vm_sent", stats.delivered),
            ("tunnel_received", stats.from_tunnels),
            ("tunnel_sent", stats.tunnelled),
            ("redirected", stats.redirected),
            ("held", stats.held),
            ("wants_sent", stats.wants_sent),
            ("behind_hints_sent", stats.behind_hints_sent),
            ("gateway_probes_sent", stats.gateway_probes_sent),
            ("range_asks_sent", stats.range_asks_sent),
            ("state_messages_sent", stats.state_messages_sent),
            ("migrations_completed", stats.migrations_completed),
            ("migrations_overdue", stats.migrations_overdue),
            ("moves_started_by_guests", stats.moves_started_by_guests),
            ("flows_recovered", stats.flows_recovered),
            ("flows_opened", self.flows.opened),
            ("flow_tables_refused", self.flows.losses),
        ];
        admin::Counters {
            counters: named(counters),
            gauges: named(self.levels(now).map(|(name, level)| (name, level as u64))),
            drops: named(drops.iter().map(|(reason, count)| (reason.name(), count))),
        }
    }

    /// A port's connections, up to `limit` of them.
    pub fn flows(&self, port: ObjectRef, limit: usize, now: Duration) -> admin::Flows {
        let now = self.clock_at(now);
        let all = || {
            self.ports
                .index_of(port)
                .into_iter()
                .flat_map(|port_index| self.flows.of(port_index, now))
        };
        admin::Flows {
            total: all().count(),
            flows: all().take(limit).map(|flow| describe(&flow, now)).collect(),
        }
    }

    fn levels(&self, now: Millis) -> [(&'static str, usize); 8] {
        let flows = self.flows.iter_from(0).map(|found| found.flow).filter(|f| !f.is_expired(now));
        let (flows, nat_flows) = flows.fold((0, 0), |(all, nat), flow| {
            (all + 1, nat + usize::from(flow.nat == Some(NatKind::Source)))
        });
        let active =
            || self.ports.iter().map(|(_, port)| port).filter(|p| p.phase == Phase::Active);
        let ranges =
            active().flat_map(|port| port.config.iter().flat_map(|c| port.pool().ranges(c)));
        [
            ("flows", flows),
            ("flow_capacity", self.flows.capacity()),
            ("nat_flows", nat_flows),
            ("nat_ports", ranges.map(|range| SnatPool::size(range) as usize).sum()),
            ("local_ports", active().count()),
            ("known_ports", self.tenants.values().map(|tenant| tenant.ports.len()).sum()),
            ("tenants", self.tenants.values().filter(|tenant| !tenant.left).count()),
            ("held_packets", self.held.len() - self.held.overdue(now).count()),
        ]
    }
}

fn named<C: FromIterator<(String, u64)>>(
    pairs: impl IntoIterator<Item = (&'static str, u64)>,
) -> C {
    pairs.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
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
