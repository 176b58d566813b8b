//! Figures and listings for operators.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_wire::admin;

use crate::{
    Counter, Host, Stats,
    conntrack::{Flow, Found, Side, State},
    pipeline::{Missing, SnatPool},
    ports::{LocalPort, Phase},
    slab::Slot,
    time::Time,
};

const COUNTERS: &[Counter] = &[
    Counter::VmReceived,
    Counter::VmSent,
    Counter::TunnelReceived,
    Counter::Handshakes,
    Counter::TunnelSent,
    Counter::Redirected,
    Counter::Replicated,
    Counter::AddressesClaimed,
    Counter::FirewallLogSkipped,
    Counter::VerdictsRepeated,
    Counter::Held,
    Counter::WantsSent,
    Counter::BehindHintsSent,
    Counter::RecordRenewalsSent,
    Counter::RecordCopiesSent,
    Counter::ResetsSent,
    Counter::GatewayProbesSent,
    Counter::RangeRequestsSent,
    Counter::HealthChecks,
    Counter::StateMessagesSent,
    Counter::MigrationsCompleted,
    Counter::MigrationsOverdue,
    Counter::MovesStartedByGuests,
    Counter::GuestsReappeared,
    Counter::TermsBegun,
    Counter::FlowsRecovered,
    Counter::FlowsDisputed,
    Counter::PeersRefuted,
];

/// How many records of the table one page of a listing reads, whichever ports they belong to.
const FLOWS_PER_PAGE: usize = 2_048;

/// Where a listing of flows goes on. The default is the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowCursor(Slot);

/// A port's flows in one part of the table.
#[derive(Debug)]
pub struct FlowPage {
    /// Its `total` counts this page only.
    pub found: admin::Flows,
    /// `None` on the last page.
    pub next: Option<FlowCursor>,
}

impl Host {
    /// Counters since the start.
    pub fn stats(&self) -> &Stats {
        &self.executor.output.stats
    }

    /// Counters and levels, by name. It reads no flow.
    pub fn counters(&self, now: Duration) -> admin::Counters {
        let (mut stats, time, now, flows) =
            (self.stats().clone(), now, self.clock_at(now), &self.executor.flows);
        self.executor.queues.overdue(now).for_each(|reason| stats.drops.count(reason));
        let mut report = stats.report(COUNTERS);
        report.counter("flows_opened", "Flows opened", flows.opened);
        report.counter(
            "flow_tables_refused",
            "Times that the flow table was found old, empty or damaged",
            flows.losses,
        );
        let help = "Meters that were given up for lack of room, perhaps before they were read";
        report.counter("meters_evicted", help, self.executor.meters.evictions);
        self.report_gauges(&mut report, now);
        self.executor.output.admission.report(&mut report, time);
        crate::tunnel::report(&self.executor.output.endpoint, &mut report);
        report
    }

    /// A port's connections, up to `limit` of them. It reads the whole table, so an agent that is
    /// forwarding uses [`flow_page`](Self::flow_page) instead.
    pub fn flows(&self, port: ObjectRef, limit: usize, now: Duration) -> admin::Flows {
        self.list_flows(port, self.executor.flows.iter_from(0), limit, now)
    }

    /// The same for one page of the table. Packets may be forwarded between pages: a flow never
    /// changes its slot, so one that lasts for the whole listing is on exactly one page.
    pub fn flow_page(
        &self,
        port: ObjectRef,
        cursor: FlowCursor,
        limit: usize,
        now: Duration,
    ) -> FlowPage {
        let mut rest = self.executor.flows.iter_from(cursor.0);
        let found = self.list_flows(port, rest.by_ref().take(FLOWS_PER_PAGE), limit, now);
        let has_port = self.executor.ports.index_of(port).is_some();
        FlowPage { found, next: rest.next().filter(|_| has_port).map(|next| FlowCursor(next.slot)) }
    }

    /// The config of a port that is placed here, and its network's MTU.
    pub fn placed_port(&self, port: ObjectRef) -> Option<(&meshgate_model::Port, u16)> {
        let config = self.executor.ports.find(port)?.config.as_ref()?;
        Some((config, self.executor.config.tenant(port.tenant)?.mtu(config.network)?))
    }

    /// The port's `device_id`, once the config is known to be newer than the attached guest. Older config may name the one before.
    pub fn server_of(&self, port: ObjectRef) -> Option<uuid::Uuid> {
        self.executor.ports.find(port)?.confirmed_server()
    }

    fn list_flows(
        &self,
        port: ObjectRef,
        records: impl Iterator<Item = Found>,
        limit: usize,
        now: Duration,
    ) -> admin::Flows {
        let (mut listing, now) = (admin::Flows::default(), self.clock_at(now));
        let Some(index) = self.executor.ports.index_of(port) else { return listing };
        for Found { flow, .. } in records {
            if flow.port_index == index && !flow.is_expired(now) {
                listing.total += 1;
                if listing.flows.len() < limit {
                    listing.flows.push(describe(&flow, now));
                }
            }
        }
        listing
    }

    /// Probes the gateway in use. Returns those that have probed or replied before, each with how long ago.
    pub fn probe_gateway(&mut self, now: Duration) -> Vec<(meshgate_model::HostId, Duration)> {
        let now = self.clock_at(now);
        self.executor.gateways.probe_own(now);
        let ago = |(&id, &at)| (id, Duration::from_millis(now.since(at).0));
        self.executor.output.probed_by.iter().map(ago).collect()
    }

    /// The peer to ask to carry this host's stream to a relay, in the attempt of this number. The gateways
    /// take turns with the host that has last shown newer config, and with all the others.
    pub fn carrier(&self, attempt: usize) -> Option<std::net::SocketAddr> {
        let config = &self.executor.config;
        let nth = |all: Vec<_>| {
            let turn = attempt / 3 + (config.settings.seed >> 32) as usize;
            all.get(turn.checked_rem(all.len())?).copied()
        };
        let others = || config.hosts.all().filter(|it| Some(it.id) != config.id());
        let chosen = match attempt % 3 {
            0 => nth(config.fleet.gateways.values().copied().collect()),
            1 => others().find(|it| Some(it.id) == config.last_ahead).map(|it| it.tunnel),
            _ => None,
        };
        chosen.or_else(|| nth(others().map(|it| it.tunnel).collect()))
    }

    /// The ports whose NAT waits for something, each with the reason.
    pub fn nat_waits(&self, now: Duration) -> impl Iterator<Item = (ObjectRef, &'static str)> {
        let now = self.clock_at(now);
        let why = move |port: &LocalPort| match (port.phase(), port.table()?, port.missing(now)) {
            (Phase::Importing, ..) => {
                Some("the host that it comes from is silent; activate its binding")
            }
            (Phase::Active, table, Missing::Anything) if table.is_serving() => {
                Some("its flows are lost, and it waits for the store to give it a new NAT range")
            }
            (Phase::Active, _, Missing::Datagrams) => Some(
                "its flows are lost, so its UDP waits for up to 193 s, or for every gateway's whole record",
            ),
            _ => None,
        };
        let public = self
            .executor
            .ports
            .iter()
            .filter(|it| it.config.as_ref().is_some_and(|it| it.is_public()));
        public.filter_map(move |port| Some((port.id(), why(port)?)))
    }

    fn report_gauges(&self, report: &mut admin::Counters, now: Time) {
        let (flows, queues) = (&self.executor.flows, &self.executor.queues);
        let live = flows.live(now);
        let active = || self.executor.ports.iter().filter(|p| p.phase() == Phase::Active);
        let ranges = active().flat_map(|port| {
            port.config
                .iter()
                .flat_map(|c| port.snat_pool().ranges(c, meshgate_model::PortClass::Ordinary))
        });
        let nat_ports = ranges.map(|range| SnatPool::size(range) as usize).sum();
        let tenants = || self.executor.config.tenants.values();
        let known_ports = tenants().map(|tenant| tenant.ports.len()).sum();
        let held = queues.pending_len() - queues.overdue(now).count();
        let mut gauge = |name, help, level: usize| report.gauge(name, help, level as u64);
        gauge("flows", "Live flows", live.flows as usize);
        gauge("flow_capacity", "The most flows that the table can hold", flows.capacity());
        gauge("nat_flows", "Live flows that use source NAT", live.snat_flows as usize);
        gauge("nat_ports", "Source NAT ports that this host's VMs may use", nat_ports);
        gauge("local_ports", "Ports that are active on this host", active().count());
        let lacks_datagrams = |port: &&LocalPort| {
            port.config.as_ref().is_some_and(|it| it.is_public())
                && port.table().is_some_and(|it| it.is_serving())
                && matches!(port.missing(now), Missing::Datagrams | Missing::Anything)
        };
        let help =
            "Ports that open no UDP or ICMP flow through NAT, because they may have lost some";
        gauge("unconfirmed_ports", help, active().filter(lacks_datagrams).count());
        gauge("known_ports", "Ports in this agent's config", known_ports);
        gauge("tenants", "Tenants held", tenants().filter(|tenant| !tenant.left).count());
        gauge("held_packets", "Packets that are waiting now", held);
    }
}

fn describe(flow: &Flow, now: Time) -> admin::Flow {
    let state = match flow.state() {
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
        idle_ms: now.since(flow.seen).0,
        version: flow.validated,
    }
}
