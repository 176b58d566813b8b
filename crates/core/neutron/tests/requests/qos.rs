//! QoS policies: who may do what, and what reaches the hosts of each tenant that uses one.

use meshgate_model::{Limit, Object, ObjectRef, QosPolicy};
use meshgate_neutron::state::Kind;
use serde_json::{Value, json};

use crate::harness::{Api, column, text};

/// The admin makes one. Returns its id and its path.
fn policy(api: &mut Api, fields: Value) -> (String, String) {
    let id = text(
        &api.sign_in("admin").ok("POST qos/policies", json!({"policy": fields}))["policy"]["id"],
    );
    (id.clone(), format!("qos/policies/{id}"))
}

fn add_rule(api: &mut Api, policy: &str, kind: &str, fields: Value) -> String {
    let id = text(&api.ok(&format!("POST {policy}/{kind}s"), json!({kind: fields}))[kind]["id"]);
    format!("{policy}/{kind}s/{id}")
}

/// The port's own policy, as its host is sent it.
fn sent(api: &Api, port: &str) -> QosPolicy {
    let tenant = &api.cloud.tenants[&ObjectRef::from_uuid(port.parse().unwrap()).unwrap().tenant];
    match tenant.resource(api.sent(port).1.qos_policy.unwrap()).unwrap().object() {
        Some(Object::QosPolicy(it)) => it,
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_edit_of_a_shared_policy_reaches_the_tenants_that_use_it() {
    let mut api = Api::new();
    let (id, path) = policy(&mut api, json!({"shared": true}));
    let limit = add_rule(&mut api, &path, "bandwidth_limit_rule", json!({"max_kbps": 1_000}));
    let ports = ["alice", "bob"].map(|project| {
        let network = api.sign_in(project).create("network", json!({}));
        api.create("port", json!({"network_id": network, "qos_policy_id": id}))
    });
    assert_eq!(api.show("port", &ports[1])["qos_policy_id"], id);
    assert_eq!(api.get(&limit)["bandwidth_limit_rule"]["direction"], "egress");
    let mut expected = QosPolicy::default();
    expected.egress.bits.rate = 1_000;
    assert_eq!(sent(&api, &ports[0]), expected);

    api.sign_in("admin")
        .ok(&format!("PUT {limit}"), json!({"bandwidth_limit_rule": {"direction": "ingress"}}));
    add_rule(
        &mut api,
        &path,
        "packet_rate_limit_rule",
        json!({"max_kpps": "7", "max_burst_kpps": 2}),
    );
    let mark = add_rule(&mut api, &path, "dscp_marking_rule", json!({"dscp_mark": 0}));
    expected.ingress = std::mem::take(&mut expected.egress);
    (expected.egress.packets, expected.dscp) = (Limit { rate: 7, burst: 2 }, Some(0));
    assert!(ports.iter().all(|it| sent(&api, it) == expected));
    let types = column(&api.get(&path)["policy"]["rules"], "type");
    assert_eq!(types, json!(["bandwidth_limit", "dscp_marking", "packet_rate_limit"]));
    api.ok(&format!("PUT policies/{id}/tags"), json!({"tags": ["small"]}));
    assert_eq!(api.get(&path)["policy"]["tags"], json!(["small"]));
    api.delete(&mark);
    assert_eq!(sent(&api, &ports[1]).dscp, None);

    api.delete(&format!("ports/{}", ports[0]));
    api.refused(&format!("DELETE {path}"), Value::Null, 409, &ports[1]);
    api.refused(&format!("PUT {path}"), json!({"policy": {"shared": false}}), 409, "bob");
    api.sign_in("bob").set("port", &ports[1], json!({"qos_policy_id": null}));
    api.sign_in("admin").delete(&path);
    let kinds = [Kind::QosCopy, Kind::BandwidthRule, Kind::PacketRateRule];
    assert!(api.cloud.tenants.values().all(|tenant| kinds.iter().all(|&it| tenant.count(it) == 0)));
}

#[test]
fn a_member_can_neither_edit_a_policy_nor_shed_one_that_an_admin_has_imposed() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let port = api.port(&network);
    let (hidden, hidden_path) = policy(&mut api, json!({}));
    let (own, own_path) = policy(&mut api, json!({"project_id": "alice", "is_default": true}));
    let rule = add_rule(&mut api, &own_path, "dscp_marking_rule", json!({"dscp_mark": 8}));
    api.set("port", &port, json!({"qos_policy_id": hidden}));

    api.sign_in("alice").set("port", &port, json!({"qos_policy_id": hidden, "name": "unchanged"}));
    for other in [Value::Null, json!(own)] {
        api.refused(
            &format!("PUT ports/{port}"),
            json!({"port": {"qos_policy_id": other}}),
            403,
            "not shared",
        );
    }
    api.refused(
        &format!("PUT networks/{network}"),
        json!({"network": {"qos_policy_id": hidden}}),
        404,
        "QoS",
    );
    api.refused(&format!("GET {hidden_path}/dscp_marking_rules"), Value::Null, 404, "QoS");
    api.refused("POST qos/policies", json!({"policy": {}}), 403, "admin");
    for path in [&rule, &own_path] {
        api.refused(&format!("DELETE {path}"), Value::Null, 403, "admin");
    }
    assert_eq!(column(&api.get("qos/policies")["policies"], "id"), json!([own]));
    let newer = api.create("network", json!({}));
    let port = api.port(&newer);
    assert_eq!(api.show("port", &port)["qos_network_policy_id"], own);
}

#[test]
fn a_rule_that_would_not_be_enforced_as_written_is_refused() {
    let mut api = Api::new();
    let (_, path) = policy(&mut api, json!({"is_default": true}));
    api.refused("POST qos/policies", json!({"policy": {"is_default": true}}), 409, "default");
    add_rule(&mut api, &path, "bandwidth_limit_rule", json!({"max_kbps": 1}));
    for (kind, fields, status, words) in [
        ("bandwidth_limit_rule", json!({"max_kbps": 2}), 409, "conflicts"),
        ("bandwidth_limit_rule", json!({"direction": "ingress"}), 400, "max_kbps"),
        ("bandwidth_limit_rule", json!({"max_kbps": -1}), 400, "max_kbps"),
        ("packet_rate_limit_rule", json!({"max_kpps": 1, "direction": "any"}), 400, "direction"),
        ("dscp_marking_rule", json!({"dscp_mark": 63}), 400, "dscp_mark"),
        ("dscp_marking_rule", json!({"dscp_mark": 8, "direction": "ingress"}), 400, "direction"),
        ("minimum_bandwidth_rule", json!({"min_kbps": 1}), 400, "guarantees none"),
    ] {
        api.refused(&format!("POST {path}/{kind}s"), json!({kind: fields}), status, words);
    }
}

#[test]
fn a_floating_ips_policy_follows_it_to_a_shared_network_and_a_routers_goes_with_its_gateway() {
    let mut api = Api::new();
    let routed = api.routed("10.0.0.0/24");
    api.share("network", &routed.network, "bob");
    let (id, path) = policy(&mut api, json!({"shared": true}));
    let port = api.sign_in("bob").port(&routed.network);
    let fields = json!({"floating_network_id": api.public, "port_id": port, "qos_policy_id": id});
    let floating = api.create("floatingip", fields);
    let copies =
        |api: &Api| api.cloud.tenants.values().map(|it| it.count(Kind::QosCopy)).sum::<u32>();
    assert_eq!(copies(&api), 2);
    api.sign_in("admin").refused(&format!("DELETE {path}"), Value::Null, 409, &floating);
    let shown = api.sign_in("bob").set("floatingip", &floating, json!({"qos_policy_id": null}));
    assert_eq!((&shown["port_id"], copies(&api)), (&json!(port), 0));

    let public = api.sign_in("alice").public.clone();
    for info in [json!({"network_id": public, "qos_policy_id": id}), json!({"network_id": public})]
    {
        let shown = api.set("router", &routed.router, json!({"external_gateway_info": info}));
        assert_eq!(shown["external_gateway_info"]["qos_policy_id"], id);
    }
    api.delete(&format!("ports/{port}"));
    api.set("router", &routed.router, json!({"external_gateway_info": {}}));
    api.sign_in("admin").delete(&path);
}
