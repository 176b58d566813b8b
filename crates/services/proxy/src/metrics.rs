//! What the proxy counts.

use meshgate_telemetry::prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

#[derive(Clone, Default)]
pub struct Metrics {
    pub dns_queries: Family<[(&'static str, &'static str); 1], Counter>,
    pub metadata_responses: Family<[(&'static str, u16); 1], Counter>,
    pub over_share: Counter,
    pub frames_dropped: Counter,
    pub reaches_no_api: Gauge,
    pub reaches_no_forwarder: Gauge,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let it = metrics.clone();
        registry.register("dns_queries", "Queries, by outcome", it.dns_queries);
        registry.register("metadata_responses", "Responses, by status", it.metadata_responses);
        let help =
            "Connections and queries that were refused to a port or tenant that had its share";
        registry.register("over_share", help, it.over_share);
        let help = "Frames that were malformed, or from a port with too many addresses";
        registry.register("frames_dropped", help, it.frames_dropped);
        registry.register("reaches_no_api", "1 if no API server answers", it.reaches_no_api);
        let help = "1 if no DNS forwarder answers";
        registry.register("reaches_no_forwarder", help, it.reaches_no_forwarder);
        metrics
    }
}
