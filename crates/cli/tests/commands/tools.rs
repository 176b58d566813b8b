//! The operator's tools, on a network with real connections in it.

use meshgate_client::Request;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cloud::{Cloud, eventually};

/// `client` (10.0.0.10, host-0) may call port 80 of `web` (10.0.0.20, host-1), and the outside.
/// Returns web's floating IP, and the rule that lets callers in.
pub fn build_network(cloud: &Cloud) -> (String, String) {
    let public = cloud.manifest()["public_network"].clone();
    let network = cloud.create("network", json!({}));
    let subnet = json!({"network_id": network, "cidr": "10.0.0.0/24", "ip_version": 4});
    let interface = json!({"subnet_id": cloud.create("subnet", subnet)});
    let router = cloud.create("router", json!({"external_gateway_info": {"network_id": public}}));
    cloud.call(Request::put(format!("/v2.0/routers/{router}/add_router_interface"), &interface));
    let group = cloud.create("security_group", json!({"name": "shop"}));
    let rule = json!({
        "security_group_id": group, "direction": "ingress",
        "protocol": "tcp", "port_range_min": 80, "port_range_max": 80,
    });
    let rule = cloud.create("security_group_rule", rule);
    let [_, web] = [("client", 10, "host-0"), ("web", 20, "host-1")].map(|(name, last, host)| {
        let port = json!({
            "name": name, "network_id": network, "security_groups": [group],
            "fixed_ips": [{"ip_address": format!("10.0.0.{last}")}], "binding:host_id": host,
        });
        cloud.create("port", port)
    });
    let floating = json!({"floatingip": {"floating_network_id": public, "port_id": web}});
    let floating = cloud.call(Request::post("/v2.0/floatingips", &floating));
    cloud.run("wait --timeout 60").expect(0, &["is live"]);
    (floating["floatingip"]["floating_ip_address"].as_str().unwrap().to_owned(), rule)
}

fn agents_on(trip: &Value) -> Vec<&str> {
    let names = trip["hops"].as_array().unwrap().iter().map(|hop| hop["agent"].as_str().unwrap());
    names.map(|name| if name.starts_with("gateway") { "gateway" } else { name }).collect()
}

#[test]
fn trace_explains_each_kind_of_trip_and_changes_nothing() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    let (floating, rule) = build_network(&cloud);
    cloud.run("trace client web --tcp 80").expect(1, &["DROPPED on host-0: not_attached"]);
    cloud.attach("client", "host-0");
    cloud.run("trace client web --tcp 80").expect(1, &["DROPPED on host-1: not_attached"]);
    cloud.attach("web", "host-1");
    let allowed =
        ["host-0 (tenant version", &rule, "group shop: tcp 80 from anywhere", "Delivered"];
    cloud.run("trace client web --tcp 80").expect(0, &allowed);
    cloud.run("trace client web --udp 80").expect(1, &["DROPPED on host-1: ingress_denied"]);
    cloud.run("trace client web --tcp 80 --source 10.0.0.99").expect(1, &["DROPPED on host-0"]);
    cloud.run("trace client 10.0.0.1 --icmp").expect(0, &["Answered by host-0"]);
    cloud.run("trace 203.0.113.1 client --tcp 80").expect(4, &["no floating IP"]);
    cloud.run("trace nobody web --icmp").expect(4, &["no port has the name"]);

    let out = cloud.run("trace client 203.0.113.1 --tcp 443 --json").expect(0, &[]).json();
    assert_eq!(agents_on(&out), ["host-0", "gateway"]);
    assert!(out["hops"][1]["packet"]["source"].as_str().unwrap().starts_with("198.1"));
    let inbound = cloud.run("trace 203.0.113.1 web --tcp 80 --json").expect(0, &[&floating]).json();
    assert_eq!(agents_on(&inbound), ["gateway", "host-1"]);
    let hairpin =
        cloud.run(&format!("trace client {floating} --tcp 80 --json")).expect(0, &[]).json();
    assert_eq!(agents_on(&hairpin), ["host-0", "gateway", "host-1"]);

    for port in ["client", "web"] {
        assert_eq!(cloud.run(&format!("flows {port} --json")).json()["total"], 0);
    }
}

#[test]
fn a_trace_goes_by_a_gateway_that_serves() {
    let cloud = Cloud::up("--hosts 2 --gateways 2 --store-replicas 1");
    build_network(&cloud);
    cloud.attach("web", "host-1");
    let inbound = "trace 203.0.113.1 web --tcp 80";
    eventually("a trace arrives", || cloud.run(inbound).code == Some(0));
    for gateway in ["gateway-0", "gateway-1"] {
        for trace in [inbound, "trace web 203.0.113.1 --tcp 443"] {
            eventually("all is well", || !cloud.run("status").out.contains("PROBLEM"));
            cloud.signal(gateway, Signal::STOP);
            cloud.run(trace).expect(0, &[]);
            cloud.signal(gateway, Signal::CONT);
        }
    }
}

#[test]
fn a_connection_is_listed_captured_and_survives_an_evacuation() {
    let cloud = Cloud::up("--hosts 3 --store-replicas 1");
    build_network(&cloud);
    let _server = cloud.start("guest 203.0.113.1 --serve 443");
    let mut caller = cloud.start("guest client --call 203.0.113.1:443 --count 999 --timeout 60");
    let flow = || cloud.run("flows client --json").json()["flows"][0].clone();
    let before = flow();
    assert_eq!(before["remote"], "203.0.113.1:443");
    cloud.run("flows client").expect(0, &[before["public"].as_str().unwrap(), "1 connection."]);

    cloud.run("evacuate host-9").expect(4, &["no host is named"]);
    cloud.run("evacuate host-*").expect(4, &["nowhere to move"]);
    cloud.run("evacuate host-0 --dry-run").expect(0, &["client"]);
    cloud.run("flows client").expect(0, &["on host-0"]);
    cloud.run("retire host-0").expect(4, &["Evacuate it"]);
    cloud.run("evacuate --rack 0 --hosts-per-rack 2").expect(0, &["Moved 2 of 2 ports"]);
    cloud.run("evacuate host-0").expect(0, &["Moved 0 of 0"]);

    // The server's answer in a capture on the new host shows that the connection lives.
    cloud
        .run("capture client --count 6 --seconds 60 --write c.pcap")
        .expect(0, &["host-2", "6 frames"]);
    let pcap = std::fs::read(cloud.dir().join("c.pcap")).unwrap();
    let answer = format!("{} outside\n", before["public"].as_str().unwrap());
    assert!(pcap.starts_with(&[0xd4, 0xc3, 0xb2, 0xa1]));
    assert!(pcap.windows(answer.len()).any(|bytes| bytes == answer.as_bytes()));
    assert_eq!(flow()["public"], before["public"]);
    assert!(caller.0.try_wait().unwrap().is_none());
    cloud.run("retire host-0").expect(0, &["Retired"]);
}

#[test]
fn a_port_that_is_moved_without_its_vm_is_called_broken() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    let web = || cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0].take();
    let path = format!("/v2.0/ports/{}", web()["id"].as_str().unwrap());
    cloud.call(Request::put(path, &json!({"port": {"device_owner": "compute:nova"}})));
    let says = |code, words: &str| {
        let status = cloud.run("status");
        status.code == Some(code) && status.out.contains(words)
    };
    eventually("status lists both", || says(0, "2 ports with no device"));
    assert_eq!(web()["status"], "DOWN");
    cloud.attach("client", "host-0");
    cloud.attach("web", "host-1");
    eventually("it is ACTIVE", || web()["status"] == "ACTIVE" && says(0, "All is well"));

    cloud.run("evacuate host-1").expect(4, &["nothing was moved", "Nova owns 1 port", "--force"]);
    assert_eq!(web()["binding:host_id"], "host-1");
    cloud.run("evacuate host-1 --force").expect(0, &["Moved 1 of 1"]);
    eventually("status names it", || says(1, "PROBLEM: 1 port has no device"));
    assert_eq!(web()["status"], "DOWN");
    cloud.run("trace client web --tcp 80").expect(1, &["this host has no tap", "not_attached"]);

    cloud.attach("web", "host-0");
    eventually("it is ACTIVE", || web()["status"] == "ACTIVE" && says(0, "All is well"));
}

#[test]
fn status_and_wait_name_a_frozen_host() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    cloud.attach("client", "host-0");
    cloud.attach("web", "host-1");
    eventually("all is well", || cloud.run("status").code == Some(0));
    cloud.run("status --token wrong").expect(4, &["401"]);
    cloud.run("wait --revision 0.999999 --timeout 0.1").expect(1, &["not saved yet"]);

    cloud.signal("host-1", Signal::STOP);
    let groups = cloud.call(Request::get("/v2.0/security-groups?name=shop"));
    let group = &groups["security_groups"][0]["id"];
    cloud
        .create("security_group_rule", json!({"security_group_id": group, "direction": "ingress"}));
    // It is a straggler at first, and absent once its relay has given up on it.
    let waited = cloud.run("wait --timeout 0.3");
    assert!(waited.out.contains("host-1"), "{}", waited.out);
    eventually("status names it", || {
        let status = cloud.run("status");
        status.code == Some(1)
            && status.out.lines().any(|l| l.contains("PROBLEM") && l.contains("host-1"))
    });

    cloud.signal("host-1", Signal::CONT);
    eventually("all is well again", || cloud.run("status").code == Some(0));
}

#[test]
fn an_agents_description_outlives_a_restart_and_disturbs_no_enrolment() {
    let cloud = Cloud::up("--hosts 2 --gateways 1 --store-replicas 1");
    let agent = |name: &str| {
        cloud.call(Request::get(format!("/v2.0/agents?host={name}")))["agents"][0].take()
    };
    let path = format!("/v2.0/agents/{}", agent("host-1")["id"].as_str().unwrap());
    cloud.call(Request::put(path, &json!({"agent": {"description": "new disk on Monday"}})));
    cloud.run("down").expect(0, &[]);
    cloud.run("up --detach").expect(0, &[]);
    assert_eq!(agent("host-1")["description"], "new disk on Monday");
    assert_eq!(agent("host-0")["description"], "");
    cloud.run("retire host-1").expect(0, &[]);
    cloud.run("enrol host-1 --tunnel 127.0.0.1:1 --out again").expect(0, &[]);
    assert_eq!(agent("host-1")["description"], "");
}
