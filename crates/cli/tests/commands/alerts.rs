//! The alert rules in `deploy/` fit the metrics that a cluster serves, and those suit Prometheus.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use meshgate_client::{Request, Transport};
use meshgate_testkit::has_programs;

use crate::cloud::Cloud;

const PROMETHEUS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

#[test]
fn promtool_accepts_the_rules() {
    let config = format!("{PROMETHEUS}/prometheus.yml");
    if has_programs(&["promtool"]) {
        let checked = Command::new("promtool").args(["check", "config", &config]).output().unwrap();
        assert!(checked.status.success(), "{checked:?}");
    }
}

#[test]
fn a_dead_gateway_raises_an_alert_long_before_the_pool_is_empty() {
    let tests = format!("{PROMETHEUS}/alerts_test.yml");
    if has_programs(&["promtool"]) {
        let checked = Command::new("promtool").args(["test", "rules", &tests]).output().unwrap();
        assert!(checked.status.success(), "{checked:?}");
    }
}

fn lint(role: &str, metrics: &[u8]) {
    let mut promtool = Command::new("promtool");
    promtool.args(["check", "metrics"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut promtool = promtool.spawn().unwrap();
    promtool.stdin.take().unwrap().write_all(metrics).unwrap();
    let checked = promtool.wait_with_output().unwrap();
    assert!(checked.status.success(), "{role}: {}", String::from_utf8_lossy(&checked.stderr));
}

#[tokio::test]
async fn the_metrics_are_well_formed_and_include_all_that_the_rules_name() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let tls = meshgate_pki::client_config_trusting(&cloud.dir().join("ca.pem")).unwrap();
    let (transport, request, mut served) =
        (Transport::new(tls), Request::get("/metrics"), String::new());
    let has_promtool = has_programs(&["promtool"]);
    for name in ["store-0", "api-0", "relay-0", "host-0", "gateway-0"] {
        let url =
            format!("http://{}", cloud.process(name)["addresses"]["metrics"].as_str().unwrap());
        let reply = transport.send(&url, None, &request, Duration::from_secs(60)).await;
        let body = reply.into_result().unwrap().body;
        if has_promtool {
            lint(name, &body);
        }
        served += std::str::from_utf8(&body).unwrap();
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
