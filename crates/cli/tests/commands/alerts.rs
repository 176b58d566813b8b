//! The alert rules in `deploy/` fit the metrics that a cluster serves.

use std::process::Command;
use std::time::Duration;

use meshgate_client::{Request, Transport};

use crate::cloud::Cloud;

const PROMETHEUS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

#[test]
fn promtool_accepts_the_rules() {
    let config = format!("{PROMETHEUS}/prometheus.yml");
    match Command::new("promtool").args(["check", "config", &config]).output() {
        Ok(checked) => assert!(checked.status.success(), "{checked:?}"),
        Err(_) => eprintln!("skipped: promtool is not installed"),
    }
}

#[tokio::test]
async fn every_metric_in_a_rule_is_served() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let tls = meshgate_pki::client_config_trusting(&cloud.dir().join("ca.pem")).unwrap();
    let (transport, request, mut served) =
        (Transport::new(tls), Request::get("/metrics"), String::new());
    for name in ["store-0", "api-0", "relay-0", "host-0"] {
        let url =
            format!("http://{}", cloud.process(name)["addresses"]["metrics"].as_str().unwrap());
        let reply = transport.send(&url, None, &request, Duration::from_secs(60)).await;
        served += std::str::from_utf8(&reply.into_result().unwrap().body).unwrap();
    }
    let rules = std::fs::read_to_string(format!("{PROMETHEUS}/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for metric in words.filter(|word| word.starts_with("meshgate_")) {
        assert!(
            served.split(['\n', ' ', '{']).any(|word| word == metric),
            "nobody serves {metric}"
        );
    }
}
