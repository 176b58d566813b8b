//! No command says that all went well when it did not, and no tenant can make one say so.

use meshgate_client::Request;
use serde_json::json;

use crate::{
    cloud::{Cloud, eventually},
    tools::build_network,
};

#[test]
fn status_says_that_the_first_gateway_is_missing_and_does_not_fail() {
    let cloud = Cloud::up("--hosts 2 --gateways 0 --store-replicas 1");
    build_network(&cloud);
    cloud.attach("client", "host-0");
    cloud.attach("web", "host-1");
    eventually("status says so", || {
        let status = cloud.run("status");
        status.code == Some(0) && status.out.contains("until a gateway is enrolled")
    });
}

#[test]
fn status_fails_for_a_dead_api_server_even_if_nobody_reads_it() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    eventually("all is well", || cloud.run("status").code == Some(0));
    let alive = cloud.manifest()["api"][0].as_str().unwrap().to_owned();
    let line = format!("status --api {alive},https://127.0.0.1:1");
    cloud.run(&line).expect(1, &["PROBLEM: API server https://127.0.0.1:1: cannot connect"]);

    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(cloud.command(&line).stdout(writer).status().unwrap().code(), Some(1));
}

#[test]
fn evacuate_and_status_tell_of_the_ports_that_are_left_behind() {
    let cloud = Cloud::up("--hosts 4 --store-replicas 1");
    build_network(&cloud);
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0]["id"].take();
    let (web, binding) = (web.as_str().unwrap(), json!({"binding": {"host": "host-3"}}));
    cloud.call(Request::post(format!("/v2.0/ports/{web}/bindings"), &binding));
    cloud.run("evacuate host-3").expect(1, &[web, "prepared to move to host-3"]);

    cloud.run("retire host-0 --force").expect(0, &[]);
    eventually("status names it", || {
        cloud.run("status").out.contains("retired hosts carry nothing (1, on host-0)")
    });
    cloud.run("status").expect(1, &[]);
    // By counting, that would now be host-2.
    cloud.run("evacuate --rack 1 --hosts-per-rack 1 --dry-run").expect(4, &["name its hosts"]);
    let tunnel = cloud.process("host-0")["addresses"]["tunnel"].take();
    cloud
        .run(&format!("enrol host-0 --tunnel {} --out again", tunnel.as_str().unwrap()))
        .expect(0, &[]);
    for file in ["cert.pem", "key.pem"] {
        let (new, folder) =
            (cloud.dir().join("again/credentials"), cloud.flag("host-0", "--credentials"));
        std::fs::copy(new.join(file), format!("{folder}/{file}")).unwrap();
    }
    eventually("it is bound anew", || !cloud.run("status").out.contains("retired hosts"));
}

#[test]
fn evacuate_does_not_claim_to_move_a_port_of_hardware() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "cable", "port_security_enabled": false});
    let network = cloud.create("network", flat);
    cloud.create(
        "port",
        json!({"network_id": network, "binding:vnic_type": "direct", "binding:host_id": "host-0"}),
    );
    cloud.run("evacuate host-0").expect(0, &["Moved 0 of 0"]);
}

#[test]
fn a_ports_name_neither_commands_the_terminal_nor_forges_a_line() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    let (network, name) =
        (cloud.create("network", json!({})), "\u{1b}[2J\u{9b}2J\u{202e}\nAll is well.");
    let unbound = cloud.create("port", json!({"network_id": network, "name": name}));
    let port = json!({"network_id": network, "name": name, "binding:host_id": "host-0"});
    let bound = cloud.create("port", port);
    let capture = format!("capture {bound} --seconds 0.1 --write c.pcap");
    for line in ["evacuate host-0 --dry-run", &format!("flows {unbound}"), &capture] {
        let ran = cloud.run(line);
        assert!((ran.out + &ran.err).contains("?[2J?2J??All is well."), "{line}");
    }
    let listed = cloud.run("evacuate host-0 --dry-run --json");
    assert!(listed.out.is_ascii());
    assert_eq!(listed.json()[0]["name"], name);
}

#[test]
fn a_capture_goes_on_although_nobody_reads_its_remarks() {
    let cloud = Cloud::up("--hosts 1 --store-replicas 1");
    let network = cloud.create("network", json!({}));
    let port = cloud.create("port", json!({"network_id": network, "binding:host_id": "host-0"}));
    cloud.run("wait --timeout 60").expect(0, &[]);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut capture = cloud.command(&format!("capture {port} --seconds 0.1 --write c.pcap"));
    assert_eq!(capture.stderr(writer).status().unwrap().code(), Some(0));
}
