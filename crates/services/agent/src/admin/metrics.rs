//! `/metrics`, in Prometheus's text format.
//!
//! No registry is kept between scrapes, so an agent that is never scraped pays no memory for one.
//! The datapath counts in plain integers, and each scrape encodes a copy of those.

use std::fmt;

use meshgate_wire::admin::Counters;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, prometheus_text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

pub fn render(counters: Counters) -> String {
    let mut registry = Registry::with_prefix("meshgate_agent");
    registry.register_collector(Box::new(Scrape(counters)));
    let mut text = String::new();
    // Writing to a string cannot fail.
    let _ = prometheus_text::encode(&mut text, &registry);
    text
}

#[derive(Debug)]
struct Scrape(Counters);

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Counters { counters, gauges, drops, help } = &self.0;
        let mut put = |key: &str, name: &str, metric: &dyn EncodeMetric| {
            let help = help.get(key).copied().unwrap_or_default();
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        for (name, &total) in counters {
            put(name, name, &ConstCounter::new(total))?;
        }
        for (name, &level) in gauges {
            match name.strip_suffix("_ms") {
                Some(stem) => {
                    put(name, &format!("{stem}_seconds"), &ConstGauge::new(level as f64 / 1000.0))?
                }
                None => put(name, name, &ConstGauge::new(level))?,
            }
        }
        let help = "Packets dropped, by reason";
        let mut family = encoder.encode_descriptor("drops", help, None, MetricType::Counter)?;
        for (reason, &total) in drops {
            ConstCounter::new(total)
                .encode(family.encode_family(&[("reason", reason.as_str())])?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_get_the_suffixes_and_units_that_prometheus_expects() {
        let mut counters = Counters::default();
        counters.counter("sent", "Frames sent", 7);
        counters.gauge("age_ms", "Its age", 1500);
        counters.gauge("ports", "Ports here", 2);
        counters.drops.insert("forged".into(), 3);
        let expected = [
            "# HELP meshgate_agent_sent_total Frames sent",
            "# TYPE meshgate_agent_sent_total counter",
            "meshgate_agent_sent_total 7",
            "# HELP meshgate_agent_age_seconds Its age",
            "# TYPE meshgate_agent_age_seconds gauge",
            "meshgate_agent_age_seconds 1.5",
            "# HELP meshgate_agent_ports Ports here",
            "# TYPE meshgate_agent_ports gauge",
            "meshgate_agent_ports 2",
            "# HELP meshgate_agent_drops_total Packets dropped, by reason",
            "# TYPE meshgate_agent_drops_total counter",
            "meshgate_agent_drops_total{reason=\"forged\"} 3",
        ];
        assert_eq!(render(counters).lines().collect::<Vec<_>>(), expected);
    }
}
