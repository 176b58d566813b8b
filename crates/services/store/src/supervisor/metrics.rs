//! What the supervisor shows at `/metrics`.

use meshgate_telemetry::prometheus_client::metrics::counter::Counter;
use meshgate_telemetry::prometheus_client::metrics::gauge::Gauge;
use meshgate_telemetry::prometheus_client::registry::Registry;

use crate::etcd::membership::Status;

#[derive(Default)]
pub(super) struct Metrics {
    leader: Gauge,
    term: Gauge,
    applied_index: Gauge,
    size_bytes: Gauge,
    used_bytes: Gauge,
    out_of_space: Gauge,
    pub quota_bytes: Gauge,
    pub disk_free_bytes: Gauge,
    pub unverified: Gauge,
    pub absentees: Gauge,
    pub lacks_writes: Gauge,
    pub given_up_copies: Gauge,
    pub disputed_copies: Gauge,
    pub starts: Counter,
    pub rejoins: Counter,
    pub early_elections: Counter,
    pub handovers: Counter,
    pub compactions: Counter,
}

impl Metrics {
    pub fn registry(&self) -> Registry {
        let mut registry = meshgate_telemetry::registry("store");
        for (name, help, gauge) in [
            ("leader", "1 while this member leads", &self.leader),
            ("term", "The Raft term, which rises with each election", &self.term),
            ("applied_index", "The last log entry applied", &self.applied_index),
            ("size_bytes", "The size of the database file", &self.size_bytes),
            ("used_bytes", "The part of the database file in use", &self.used_bytes),
            ("out_of_space", "1 while writes are refused for lack of space", &self.out_of_space),
            ("quota_bytes", "The size at which writes are refused", &self.quota_bytes),
            ("disk_free_bytes", "Free space on the data's file system", &self.disk_free_bytes),
            ("unverified", "1 while the member is held back because of its disk", &self.unverified),
            ("absentees", "The silent or failing members that it waits for", &self.absentees),
            (
                "lacks_writes",
                "1 while a witness holds more than the logs that are there",
                &self.lacks_writes,
            ),
            (
                "given_up_copies",
                "Copies in --dir of writes that the store went on without",
                &self.given_up_copies,
            ),
            (
                "disputed_copies",
                "Databases in --dir that were replaced in a dispute",
                &self.disputed_copies,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("starts", "Times that etcd was started", &self.starts),
            ("rejoins", "Times that the member came back as a learner", &self.rejoins),
            ("early_elections", "Elections that this supervisor started", &self.early_elections),
            ("handovers", "Times that it asked a slow leader to hand over", &self.handovers),
            ("compactions", "Compactions that this supervisor asked for", &self.compactions),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry
    }

    pub fn observe(&self, status: Option<&Status>) {
        self.leader.set(status.is_some_and(Status::is_leader).into());
        let Some(status) = status else { return };
        self.term.set(status.term.cast_signed());
        self.applied_index.set(status.applied_index.cast_signed());
        self.size_bytes.set(status.size_bytes.cast_signed());
        self.used_bytes.set(status.used_bytes.cast_signed());
        self.out_of_space.set(status.is_out_of_space().into());
    }
}
