//! The dashboard in `deploy/grafana`, against a real Prometheus that scrapes a cluster.

use std::{
    fs,
    process::{Command, Stdio},
};

use meshgate_sys::die_with_parent;
use meshgate_testkit::has_programs;
use serde_json::{Value, json};

use crate::cloud::{Cloud, Running, eventually};

const DASHBOARD: &str = include_str!("../../../../deploy/grafana/meshgate.json");

#[test]
fn every_query_of_the_dashboard_finds_series_in_a_real_prometheus() {
    if !has_programs(&["prometheus", "promtool"]) {
        return;
    }
    let (cloud, folder) = (Cloud::up("--hosts 1 --store-replicas 1"), tempfile::tempdir().unwrap());
    let address =
        |name: &&str| cloud.process(name)["addresses"]["metrics"].as_str().unwrap().to_owned();
    let job = |names: &[&str]| {
        let (role, targets) =
            (names[0].trim_end_matches("-0"), Vec::from_iter(names.iter().map(address)));
        json!({"job_name": format!("meshgate-{role}"), "static_configs": [{"targets": targets}]})
    };
    let jobs =
        [&["store-0"][..], &["api-0", "api-1"], &["relay-0"], &["host-0"], &["gateway-0"]].map(job);
    let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": jobs});
    fs::write(folder.path().join("prometheus.yml"), config.to_string()).unwrap();
    // The cluster has a loopback address to itself, and leaves this port free.
    let listen = format!("{}:7090", address(&"api-0").split(':').next().unwrap());
    let mut prometheus = Command::new("prometheus");
    prometheus.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address",
        &listen,
    ]);
    let _running = Running(
        die_with_parent(prometheus.current_dir(&folder).stderr(Stdio::null())).spawn().unwrap(),
    );

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|it| it["type"] != "row");
    for target in panels.flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        let legend = target["legendFormat"].as_str().unwrap_or_default();
        let label = legend.split_once("{{").map(|(_, rest)| rest.trim_end_matches('}'));
        eventually(&format!("{query} has a series with the label {label:?}"), || {
            let words = ["query", "instant", "--format=json", &format!("http://{listen}"), &query];
            let found = Command::new("promtool").args(words).output().unwrap().stdout;
            let labels = &serde_json::from_slice::<Value>(&found).unwrap_or_default()[0]["metric"];
            label.map_or(labels.is_object(), |label| labels[label].is_string())
        });
    }
}
