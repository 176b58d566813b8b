//! The operator's commands in a cloud whose machines are not all alike.

use meshgate_client::Request;
use serde_json::json;

use crate::{cloud::Cloud, eventually, provider::Site, tenant::id};

#[test]
fn status_and_wait_go_by_the_servers_that_reach_every_relay() {
    let Some(mut cloud) = Cloud::start() else { return };
    let words = cloud.process("api-0")["command"].as_array().unwrap().iter();
    let relays =
        words.skip_while(|it| *it != "--relays").nth(1).unwrap().as_str().unwrap().to_owned();
    let only_one = &*format!("{},127.0.0.1:1", relays.split_once(',').unwrap().0).leak();
    cloud.kill("api-0");
    cloud.restart_with("api-0", |word| if word == relays { only_one } else { word });
    let blame = format!(
        "PROBLEM: API server {}: it does not reach every relay",
        cloud.manifest["api"][0].as_str().unwrap()
    );
    eventually("that server is named, and nobody else", || {
        let (_, text) = cloud.meshgate("status");
        text.contains(&blame) && text.matches("PROBLEM").count() == 1
    });
    eventually("no agent is taken for absent", || {
        let (code, text) = cloud.meshgate("wait");
        code == 0 && !text.contains("not connected")
    });
}

#[test]
fn an_evacuation_passes_over_a_host_without_the_physical_network_or_says_so() {
    let Some(site) = Site::start() else { return };
    let (cloud, network) = (&site.cloud, site.network(None));
    let ports = [0, 1].map(|_| {
        let port = json!({"port": {"network_id": network, "binding:host_id": "host-0"}});
        cloud.call(Request::post("/v2.0/ports", &port))["port"].take()
    });
    let (code, text) = cloud.meshgate("evacuate host-0 --to host-2");
    assert!(code == 1 && text.contains("physical"), "{text}");
    cloud.operate("evacuate host-0");
    for port in ports {
        let port = cloud.call(Request::get(format!("/v2.0/ports/{}", id(&port))));
        assert_eq!(port["port"]["binding:host_id"], "host-1");
    }
}
