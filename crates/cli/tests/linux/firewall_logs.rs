//! Neutron's `logging` extension, from the API to the lines that real packets cause.

use std::{fs, net::UdpSocket, time::Instant};

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    sharing::{assert_silent, boot, share},
    tenant::{OPEN_PORT, Tenant, id},
};

fn create(cloud: &Cloud, mut log: Value) -> Result<Value, String> {
    log.as_object_mut().unwrap().entry("resource_type").or_insert("security_group".into());
    Ok(cloud.try_call(Request::post("/v2.0/log/logs", &json!({"log": log})))?["log"].take())
}

fn lines(cloud: &Cloud) -> Vec<Value> {
    let text = fs::read_to_string(cloud.dir.path().join("logs/host-0-again.log")).unwrap();
    text.lines()
        .filter_map(|it| serde_json::from_str::<Value>(it).ok())
        .filter(|it| it["message"] == "firewall")
        .collect()
}

fn log_as_json(cloud: &mut Cloud, devices: u32) {
    cloud.kill("host-0");
    cloud.restart_with(
        "host-0",
        |word| if word == "--allow-faults" { "--log-format=json" } else { word },
    );
    eventually("it has its devices", || {
        cloud.counters("host-0").is_some_and(|it| it["gauges"]["devices_attached"] == devices)
    });
}

#[test]
fn a_log_covers_its_ports_on_another_projects_network() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    let place = (&owner.networks[0], "host-0");
    share(&cloud, place.0);
    let mut log = create(&cloud, json!({"resource_id": a.group})).unwrap();
    let [vm, caller] = [&a, &owner].map(|it| boot(&cloud, it, place, json!({})));
    log_as_json(&mut cloud, 2);
    // The first log is older than the port, and the others are newer.
    for next in [
        json!({"resource_id": a.group}),
        json!({"project_id": vm.port["project_id"]}),
        json!({"resource_id": a.group, "target_id": vm.port["id"]}),
        json!({"resource_id": a.group, "enabled": false}),
    ] {
        let (_, from) = caller.call(vm.address(), &vm);
        let line = || lines(&cloud).into_iter().rfind(|it| it["source_port"] == from.port());
        eventually("the call is logged", || line().is_some_and(|it| it["log"] == log["id"]));
        cloud.call(Request::delete(format!("/v2.0/log/logs/{}", id(&log))));
        log = create(&cloud, next).unwrap();
        cloud.settle();
    }
    caller.exchange(vm.address(), &vm);
    let ports = Vec::from_iter(lines(&cloud).into_iter().map(|it| it["port"].clone()));
    assert_eq!(ports, vec![vm.port["id"].clone(); 4]);
}

#[test]
fn a_log_has_the_verdicts_that_it_selects_and_counts_those_beyond_its_rate() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [a, b] = ["a", "b"].map(|name| Tenant::new(&cloud, name));
    let (vm, unlogged, other) = (
        a.boot(&cloud, "10.1.0.10", "host-0"),
        a.boot(&cloud, "10.1.0.11", "host-0"),
        b.boot(&cloud, "10.1.0.10", "host-0"),
    );
    let floating = a.floating_ip(&cloud, &vm);
    // This group lets nothing in, so its log has none of what the other group accepts.
    let closed = a.create(&cloud, "security_group", json!({}));
    let path = format!("/v2.0/ports/{}", id(&unlogged.port));
    cloud.call(Request::put(path, &json!({"port": {"security_groups": [a.group, closed["id"]]}})));
    create(&cloud, json!({"resource_id": closed["id"], "event": "ACCEPT"})).unwrap();
    create(&cloud, json!({"resource_id": a.group, "enabled": false})).unwrap();
    let of_port = create(&cloud, json!({"target_id": vm.port["id"]})).unwrap();
    let of_group = create(&cloud, json!({"resource_id": b.group, "event": "ACCEPT"})).unwrap();
    cloud.settle();
    log_as_json(&mut cloud, 3);

    let (_, caller) = cloud.internet.call(floating, &vm);
    let (_, own) = vm.call(unlogged.address(), &unlogged);
    assert_silent(&cloud.internet, floating, 22);
    eventually("the drop is logged", || lines(&cloud).iter().any(|it| it["event"] == "DROP"));
    let names = ["event", "direction", "source", "destination", "destination_port"];
    let mut seen =
        Vec::from_iter(lines(&cloud).iter().map(|line| json!(names.map(|it| &line[it]))));
    seen.dedup();
    let expected = [
        json!(["ACCEPT", "ingress", SERVER, floating, OPEN_PORT]),
        json!(["ACCEPT", "egress", vm.address(), unlogged.address(), OPEN_PORT]),
        json!(["DROP", "ingress", SERVER, floating, 22]),
    ];
    assert_eq!(seen, expected);
    let all = lines(&cloud);
    assert!(all[0]["source_port"] == caller.port() && all[1]["source_port"] == own.port());
    assert!(all.iter().all(|it| it["log"] == of_port["id"] && it["port"] == vm.port["id"]));

    let (socket, began) =
        (cloud.internet.inside(|| UdpSocket::bind((SERVER, 0)).unwrap()), Instant::now());
    let skipped =
        || cloud.counters("host-0").unwrap()["counters"]["firewall_log_skipped"].as_u64().unwrap();
    eventually("a flood passes the limit", || {
        (0..200).for_each(|_| _ = socket.send_to(b"x", (floating, 23)));
        skipped() > 500
    });
    other.ping(SERVER, "");
    eventually("the other tenant's line is there", || {
        lines(&cloud).iter().any(|it| it["log"] == of_group["id"])
    });
    let logged = || lines(&cloud).iter().filter(|it| it["event"] == "DROP").count() as u64;
    eventually("every drop is logged or counted", || {
        Some(logged() + skipped()) == cloud.drops("host-0", &["ingress_denied"])
    });
    assert!(logged() <= 100 * (2 + began.elapsed().as_secs()));

    for (bad, cause) in [
        (json!({"resource_type": "snat"}), "resource_type"),
        (json!({"event": "REJECT"}), "ALL, ACCEPT or DROP"),
        (json!({"target_id": closed["id"]}), "could not be found"),
        (json!({"target_id": vm.port["id"], "resource_id": closed["id"]}), "in the group"),
    ] {
        assert!(create(&cloud, bad).unwrap_err().contains(cause), "{cause}");
    }
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&vm.port))));
    assert_eq!(cloud.call(Request::get("/v2.0/log/logs"))["logs"].as_array().unwrap().len(), 3);
}
