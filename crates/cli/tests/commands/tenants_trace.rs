//! `meshgate trace` with a tenant's token.

use meshgate_client::Request;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{cloud::Cloud, tools::build_network};

/// The project `demo` has `a` and `near` on host-0, and `far` on host-1, which has the floating IP that is returned.
fn build_own_network(cloud: &Cloud) -> String {
    let network =
        cloud.call_as("demo", Request::post("/v2.0/networks", &json!({"network": {}}))).unwrap();
    let (project, network) = (&network["network"]["project_id"], &network["network"]["id"]);
    let create = |kind, mut fields: Value| {
        fields["project_id"] = project.clone();
        cloud.create(kind, fields)
    };
    let public = cloud.manifest()["public_network"].clone();
    let subnet =
        create("subnet", json!({"network_id": network, "cidr": "10.0.0.0/24", "ip_version": 4}));
    let router = create("router", json!({"external_gateway_info": {"network_id": public}}));
    cloud.call(Request::put(
        format!("/v2.0/routers/{router}/add_router_interface"),
        &json!({"subnet_id": subnet}),
    ));
    let hosts = [("a", "host-0"), ("near", "host-0"), ("far", "host-1")];
    let [.., far] = hosts.map(|(name, host)| {
        create("port", json!({"name": name, "network_id": network, "binding:host_id": host}))
    });
    let address = "198.18.7.7";
    create(
        "floatingip",
        json!({"floating_network_id": public, "port_id": far, "floating_ip_address": address}),
    );
    cloud.run("wait --timeout 60").expect(0, &[]);
    hosts.iter().for_each(|(name, host)| cloud.attach(name, host));
    address.to_owned()
}

#[test]
fn a_tenant_traces_its_own_ports_and_learns_nothing_of_hosts_or_other_projects() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    let ((foreign, _), own) = (build_network(&cloud), build_own_network(&cloud));
    cloud.attach("web", "host-1");
    let token = cloud.manifest()["tokens"]["demo"].as_str().unwrap().to_owned();
    let trace = |words: &str| {
        let ran = cloud.run(&format!("trace {words} --token {token}"));
        assert!(
            !format!("{ran:?}").contains("host-") && !format!("{ran:?}").contains("gateway-"),
            "{ran:?}"
        );
        ran
    };
    trace("a far --tcp 80").expect(0, &["group default: anything from group default", "Delivered"]);
    trace("203.0.113.1 far --tcp 80").expect(1, &["floating IP", "DROPPED: ingress_denied"]);
    trace(&format!("a {own} --tcp 80")).expect(1, &["source NAT", "DROPPED: ingress_denied"]);
    trace("a 203.0.113.1 --tcp 80").expect(0, &["source NAT", "Nothing of this project stops it"]);

    let shape = |words: String| {
        let hops = trace(&format!("{words} --json")).json()["hops"].take();
        let stages =
            Vec::from_iter(hops[0]["steps"].as_array().unwrap().iter().map(|it| &it["stage"]));
        json!([
            hops[1],
            stages,
            hops[0]["outcome"]["result"],
            hops[0]["outcome"]["reason"],
            hops[0]["version"]
        ])
    };
    assert_eq!(shape("a near --icmp".into()), shape("a far --icmp".into()));
    let host = cloud.process("host-0")["addresses"]["tunnel"]
        .as_str()
        .unwrap()
        .split(':')
        .next()
        .unwrap()
        .to_owned();
    // Another project's open port and its closed one, a free address, and a host's.
    for (to, port) in [(&*foreign, 80), (&foreign, 81), ("198.18.9.9", 80), (&host, 80)] {
        assert_eq!(
            shape(format!("a {to} --tcp {port}")),
            shape("a 203.0.113.1 --tcp 80".into()),
            "{to}"
        );
    }
    assert_eq!(shape(format!("{host} far --icmp")), shape("203.0.113.1 far --icmp".into()));
    for to in [&foreign, "198.18.9.9"] {
        trace(&format!("203.0.113.1 {to} --tcp 80")).expect(4, &["none of this project's ports"]);
    }
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0]["id"].take();
    for (entry, status) in [
        (json!({"from": "vm", "port": web}), 404),
        (json!({"from": "tunnel", "destination": web}), 400),
    ] {
        let packet = json!({"entry": entry, "protocol": 6, "source_port": 1, "destination": "10.0.0.10", "destination_port": 80});
        let refusal = cloud.call_as("demo", Request::post("/meshgate/v1/trace", &packet));
        assert!(
            matches!(refusal, Err(meshgate_client::Error::Refused { status: it, .. }) if it == status),
            "{refusal:?}"
        );
    }
    cloud.signal("host-1", Signal::KILL);
    trace(&format!("a {foreign} --tcp 80")).expect(0, &["Nothing of this project stops it"]);
}

#[test]
fn a_trace_on_a_shared_network_shows_only_the_callers_rules() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0].take();
    let path = format!("/v2.0/networks/{}", web["network_id"].as_str().unwrap());
    cloud.call(Request::put(path, &json!({"network": {"shared": true}})));
    for (name, host) in [("a", "host-0"), ("b", "host-1")] {
        let port = json!({"port": {"name": name, "network_id": web["network_id"]}});
        let port = cloud.call_as("demo", Request::post("/v2.0/ports", &port)).unwrap();
        let path = format!("/v2.0/ports/{}", port["port"]["id"].as_str().unwrap());
        cloud.call(Request::put(path, &json!({"port": {"binding:host_id": host}})));
    }
    cloud.run("wait --timeout 60").expect(0, &[]);
    [("a", "host-0"), ("b", "host-1"), ("web", "host-1")]
        .iter()
        .for_each(|(name, host)| cloud.attach(name, host));
    let token = cloud.manifest()["tokens"]["demo"].as_str().unwrap().to_owned();
    cloud
        .run(&format!("trace a b --icmp --token {token}"))
        .expect(0, &["from group default", "Delivered"]);
    cloud
        .run(&format!("trace a 10.0.0.222 --icmp --token {token}"))
        .expect(1, &["no_such_address"]);
    cloud.run("trace web a --icmp").expect(1, &["ingress_denied"]);
    let public = json!({"name": "public", "network_id": cloud.manifest()["public_network"], "binding:host_id": "host-0"});
    cloud.create("port", public);
    cloud.run("wait --timeout 60").expect(0, &[]);
    cloud.attach("public", "host-0");
    cloud.run("trace 203.0.113.1 public --icmp").expect(1, &["ingress_denied"]);
    for from in ["a", "b"] {
        for to in ["10.0.0.20 --tcp 80", "10.0.0.20 --tcp 81"] {
            let hop =
                cloud.run(&format!("trace {from} {to} --json --token {token}")).json()["hops"][0]
                    .take();
            let stages =
                Vec::from_iter(hop["steps"].as_array().unwrap().iter().map(|it| &it["stage"]));
            assert_eq!(
                json!([stages, hop["outcome"]]),
                json!([["arp", "egress"], {"result": "passed"}])
            );
        }
    }
}

#[test]
fn a_guests_trace_finds_no_listener_and_no_private_address_of_another_project() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0].take();
    let (project, network) = (&web["project_id"], web["network_id"].as_str().unwrap());
    cloud.call(Request::put(
        format!("/v2.0/networks/{network}"),
        &json!({"network": {"shared": true}}),
    ));
    let private = cloud.create("network", json!({"project_id": project}));
    let subnet = json!({"project_id": project, "network_id": private, "cidr": "10.77.0.0/24", "ip_version": 4});
    let subnet = json!({"subnet_id": cloud.create("subnet", subnet)});
    let router = cloud.call(Request::get("/v2.0/routers"))["routers"][0]["id"].take();
    cloud.call(Request::put(
        format!("/v2.0/routers/{}/add_router_interface", router.as_str().unwrap()),
        &subnet,
    ));
    let hidden = json!({"project_id": project, "network_id": private,
        "fixed_ips": [{"ip_address": "10.77.0.9"}], "binding:host_id": "host-1"});
    cloud.create("port", hidden);
    let balancer = json!({"project_id": project, "vip_network_id": network, "vip_address": "10.0.0.99",
        "listeners": [{"protocol": "TCP", "protocol_port": 80, "allowed_cidrs": ["10.9.9.0/24"]}]});
    cloud.call(Request::post("/v2.0/lbaas/loadbalancers", &json!({"loadbalancer": balancer})));
    let port = json!({"port": {"name": "a", "network_id": network}});
    let port = cloud.call_as("demo", Request::post("/v2.0/ports", &port)).unwrap();
    let edit = |fields: Value| {
        let path = format!("/v2.0/ports/{}", port["port"]["id"].as_str().unwrap());
        cloud.call(Request::put(path, &json!({"port": fields})));
        cloud.run("wait --timeout 60").expect(0, &[]);
    };
    let token = cloud.manifest()["tokens"]["demo"].as_str().unwrap().to_owned();
    let all_end_as = |outcome: Value| {
        let hops = [
            "10.77.0.9 --tcp 80",
            "10.77.0.8 --tcp 80",
            "10.0.0.99 --tcp 80",
            "10.0.0.99 --tcp 81",
        ]
        .map(|to| {
            cloud.run(&format!("trace a {to} --json --token {token}")).json()["hops"][0].take()
        });
        for hop in &hops {
            let seen = [&hop["outcome"], &hop["steps"][1], &hop["steps"][2]];
            assert_eq!(seen, [&outcome, &hops[0]["steps"][1], &Value::Null], "{hop}");
        }
    };
    edit(json!({"binding:host_id": "host-0"}));
    cloud.attach("a", "host-0");
    all_end_as(json!({"result": "passed"}));
    edit(json!({"security_groups": []}));
    all_end_as(json!({"result": "dropped", "reason": "egress_denied"}));
}

#[test]
fn a_trace_names_an_icmp_rules_type_and_code() {
    let cloud = Cloud::up("--hosts 2 --store-replicas 1");
    build_network(&cloud);
    let web = cloud.call(Request::get("/v2.0/ports?name=web"))["ports"][0].take();
    cloud.attach("web", "host-1");
    for (name, protocol, code, words) in
        [("a", "icmp", Some(0), "icmp type 8 code 0 from"), ("b", "1", None, "1 type 8 from")]
    {
        let group = cloud.create("security_group", json!({"project_id": web["project_id"]}));
        let rule = json!({
            "security_group_id": group, "direction": "ingress", "protocol": protocol,
            "port_range_min": 8, "port_range_max": code,
        });
        cloud.create("security_group_rule", rule);
        let port = json!({"name": name, "network_id": web["network_id"], "security_groups": [group], "binding:host_id": "host-0"});
        cloud.create("port", port);
        cloud.run("wait --timeout 60").expect(0, &[]);
        cloud.attach(name, "host-0");
        cloud.run(&format!("trace web {name} --icmp")).expect(0, &[words]);
    }
}
