//! What the supervisor counts.

use meshgate_telemetry::prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

#[derive(Clone, Default)]
pub struct Metrics {
    pub proxies: Gauge,
    pub starts: Counter,
    pub crashes: Counter,
    pub evictions: Counter,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let it = metrics.clone();
        registry.register("proxies", "Proxies that are placed on this host", it.proxies);
        registry.register("starts", "Processes of HAProxy started, as at each edit", it.starts);
        registry.register("crashes", "Those that ended or froze while they served", it.crashes);
        let help = "Processes from before an edit that were ended for lack of memory";
        registry.register("evictions", help, it.evictions);
        metrics
    }
}
