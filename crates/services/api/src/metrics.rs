//! What an API server reports to Prometheus.

use std::time::Duration;

use meshgate_model::HostRole;
use meshgate_telemetry::Seconds;
use meshgate_writer::View;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

use crate::phases::Phases;

type Label<T> = [(&'static str, T); 1];

/// How many of the agents that hold up a rotation are named.
const MAX_NAMED: usize = 16;

/// Every label has a small, fixed set of values.
pub struct Metrics {
    pub responses: Family<Label<u16>, Counter>,
    pub writes: Family<Label<&'static str>, Counter>,
    pub write_seconds: Histogram,
    pub phases: Phases,
    pub writes_queued: Gauge,
    pub transactions: Family<Label<&'static str>, Counter>,
    pub transaction_seconds: Histogram,
    pub turns_asked: Counter,
    pub range_asks: Counter,
    pub connections: Gauge,
    pub connections_closed: Counter,
    pub logins_failed: Counter,
    pub audit_skipped: Counter,
    pub audit_lost: Counter,
    pub ledger_failures: Counter,
    pub address_log_shortfall_seconds: Gauge,
    pub usage_silent_hosts: Gauge,
    nova_events: Family<Label<&'static str>, Counter>,
    pub gateways_unconfirmed_seconds: Seconds,
    store_stale_seconds: Seconds,
    store_room_bytes: Gauge,
    relays_linked: Gauge,
    agents_enrolled: Family<Label<&'static str>, Gauge>,
    agents_connected: Family<Label<&'static str>, Gauge>,
    rotation_awaits: Family<Label<String>, Gauge>,
    revisions_not_live: Gauge,
    revisions_not_cleared: Gauge,
    public_addresses: Gauge,
    public_addresses_resting: Gauge,
    public_pool_size: Gauge,
    ipv6_prefixes: Gauge,
    ipv6_pool_size: Gauge,
    pub moves_stuck: Gauge,
}

impl Metrics {
    pub fn new(r: &mut Registry) -> Self {
        let metrics = Self {
            responses: add(r, "responses", "HTTP responses, by status"),
            writes: add(
                r,
                "writes",
                "Clients' writes: saved, replayed, throttled, refused or unknown",
            ),
            writes_queued: add(r, "writes_queued", "Writes that wait for the store, moves apart"),
            write_seconds: timer(r, "write_seconds", "From a write's arrival to its answer"),
            phases: Phases::register(r),
            transactions: add(r, "transactions", "Transactions sent to the store, by outcome"),
            transaction_seconds: timer(r, "transaction_seconds", "How long the store took"),
            turns_asked: add(r, "turns_asked", "Tickets taken for a tenant that others write too"),
            range_asks: add(r, "range_asks", "Hosts' requests about NAT ranges"),
            connections: add(r, "connections", "Clients' open connections"),
            connections_closed: add(
                r,
                "connections_closed",
                "Closed to make room, or as too slow or idle",
            ),
            logins_failed: add(r, "logins_failed", "Wrong passwords and tokens"),
            audit_skipped: add(r, "audit_skipped", "Refusals that came too fast to be logged"),
            audit_lost: add(r, "audit_lost", "Entries that the audit log could not take"),
            ledger_failures: add(
                r,
                "ledger_failures",
                "Times that usage or the address log could not be saved",
            ),
            address_log_shortfall_seconds: add(
                r,
                "address_log_shortfall_seconds",
                "The time that the address log lacks room for, at the last day's rate",
            ),
            usage_silent_hosts: add(
                r,
                "usage_silent_hosts",
                "Hosts that did not answer when last asked for their counts",
            ),
            nova_events: add(
                r,
                "nova_events",
                "Events for Nova: sent, obsolete, refused, failed or expired",
            ),
            store_stale_seconds: add(
                r,
                "store_stale_seconds",
                "Since the store's leader last confirmed this server's copy",
            ),
            store_room_bytes: add(
                r,
                "store_room_bytes",
                "What members may still put into the store",
            ),
            relays_linked: add(r, "relays_linked", "Relays that report to this server"),
            agents_enrolled: add(r, "agents_enrolled", "Enrolled hosts and gateways"),
            agents_connected: add(r, "agents_connected", "Those of them that a relay has"),
            rotation_awaits: add(
                r,
                "rotation_awaits",
                "1 for an absent agent that a rotation of keys waits for",
            ),
            revisions_not_live: add(r, "revisions_not_live", "Not yet on every connected host"),
            revisions_not_cleared: add(
                r,
                "revisions_not_cleared",
                "Not yet confirmed by every gateway; what they release cannot be reused",
            ),
            public_addresses: add(r, "public_addresses", "Held, or released and not yet free"),
            public_addresses_resting: add(r, "public_addresses_resting", "Released, not yet free"),
            moves_stuck: add(r, "moves_stuck", "Prepared for minutes, and not under way"),
            public_pool_size: add(r, "public_pool_size", "Addresses in the allocation pools"),
            ipv6_prefixes: add(r, "ipv6_prefixes", "/64s held, or released and not yet free"),
            ipv6_pool_size: add(r, "ipv6_pool_size", "/64s in the shared subnet pools"),
            gateways_unconfirmed_seconds: add(
                r,
                "gateways_unconfirmed_seconds",
                "How long some gateway has confirmed nothing, so that released addresses pile up",
            ),
        };
        // Prometheus sees no increase in a series that begins at one.
        for outcome in ["sent", "obsolete", "refused", "failed", "expired"] {
            metrics.count_nova_events(outcome, 0);
        }
        metrics
    }

    pub fn count_nova_events(&self, outcome: &'static str, events: usize) {
        self.nova_events.get_or_create(&[("outcome", outcome)]).inc_by(events as u64);
    }

    pub fn name_awaited<'a>(&self, agents: impl Iterator<Item = &'a str>) {
        self.rotation_awaits.clear();
        // So that the metric is there while nobody is awaited.
        self.rotation_awaits.get_or_create(&[("agent", String::new())]).set(0);
        for agent in agents.take(MAX_NAMED) {
            self.rotation_awaits.get_or_create(&[("agent", agent.into())]).set(1);
        }
    }

    /// Sets the gauges.
    pub fn observe(&self, view: &View, store_stale: Duration, relays_linked: usize) {
        self.store_stale_seconds.set(store_stale.as_secs_f64());
        self.store_room_bytes.set(view.members_room().try_into().unwrap_or(i64::MAX));
        self.relays_linked.set(relays_linked as i64);
        let pool = view.pool_usage();
        self.public_addresses.set(pool.unavailable as i64);
        self.public_addresses_resting.set(pool.resting as i64);
        self.public_pool_size.set(pool.size as i64);
        let prefixes = view.prefix_usage();
        self.ipv6_prefixes.set(prefixes.unavailable as i64);
        self.ipv6_pool_size.set(prefixes.size as i64);
        let behind = |reached| view.revision().since(reached) as i64;
        self.revisions_not_live.set(behind(view.live_revision()));
        self.revisions_not_cleared.set(behind(view.cleared_revision()));
        for (role, name) in [(HostRole::Host, "host"), (HostRole::Gateway, "gateway")] {
            let (mut enrolled, mut connected) = (0, 0);
            for (id, _) in view.hosts().filter(|(_, host)| host.role == role) {
                enrolled += 1;
                connected += i64::from(view.is_present(id));
            }
            self.agents_enrolled.get_or_create(&[("role", name)]).set(enrolled);
            self.agents_connected.get_or_create(&[("role", name)]).set(connected);
        }
    }
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

fn timer(registry: &mut Registry, name: &str, help: &str) -> Histogram {
    let metric = Histogram::new(exponential_buckets(0.000_5, 2.0, 15));
    registry.register(name, help, metric.clone());
    metric
}
