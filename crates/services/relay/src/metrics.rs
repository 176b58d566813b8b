//! What a relay tells Prometheus.

use meshgate_model::Revision;
use meshgate_sync::timing::is_stale;
use meshgate_telemetry::prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use meshgate_telemetry::prometheus_client::registry::Registry;
use meshgate_telemetry::{Health, Seconds};
use meshgate_wire::stream::HostLag;

use crate::commit_times::CommitTimes;

#[derive(Debug, Default)]
pub(crate) struct Metrics {
    pub changes: Counter,
    pub resets: Counter,
    pub batches: Counter,
    pub sent_bytes: Counter,
    pub wants: Counter,
    pub calls: Counter,
    pub joins: Counter,
    pub bad_streams: Counter,
    pub starved: Gauge,
    pub lacks_api: Gauge,
    pub commits: CommitTimes,
    agents: Gauge,
    lag: Seconds,
    stale: Seconds,
    revision: Gauge,
    health: Health,
}

impl Metrics {
    pub fn register(registry: &mut Registry, health: Health) -> Self {
        let metrics = Self { health, ..Self::default() };
        for (name, help, counter) in [
            ("changes", "Tenant versions received from the store", &metrics.changes),
            ("resets", "Times that the whole store was loaded", &metrics.resets),
            ("batches", "Batches sent to agents, heartbeats included", &metrics.batches),
            ("sent_bytes", "Bytes of those batches, before TLS", &metrics.sent_bytes),
            ("wants", "Priority hints from agents", &metrics.wants),
            ("calls", "Calls to the agents of a peer that had fallen behind", &metrics.calls),
            ("joins", "Times that an agent has come to this relay", &metrics.joins),
            (
                "bad_streams",
                "Streams closed as malformed, unauthenticated or stuck",
                &metrics.bad_streams,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("agents", "Agents being served", &metrics.agents),
            ("starved", "1 while it is kept from its core, and its agents leave", &metrics.starved),
            (
                "lacks_api",
                "1 while no API server hears it, and its agents leave",
                &metrics.lacks_api,
            ),
            ("revision", "The store revision held, within its epoch", &metrics.revision),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, gauge) in [
            ("lag_seconds", "Age of the oldest change that an agent lacks", &metrics.lag),
            ("stale_seconds", "Time since the store's leader confirmed this copy", &metrics.stale),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics.commits.register(registry);
        metrics
    }

    pub fn observe(&self, revision: Revision, stale_ms: u32, lags: &[HostLag]) {
        self.agents.set(lags.len() as i64);
        let seconds = |ms: u32| f64::from(ms) / 1000.0;
        self.lag.set(seconds(lags.iter().map(|lag| lag.lag_ms).max().unwrap_or(0)));
        self.stale.set(seconds(stale_ms));
        self.revision.set(revision.number() as i64);
        if is_stale(stale_ms) {
            self.health
                .set_waiting("no word from the store's leader; agents keep their last config");
        } else {
            self.health.set_ready();
        }
    }
}
