//! Security groups and their rules.

use serde_json::json;

use crate::harness::{Api, text};

#[test]
fn the_default_group_is_the_same_before_and_after_the_first_write() {
    let mut api = Api::new();
    let before = api.get("security-groups");
    let default = text(&before["security_groups"][0]["id"]);
    let network = api.create("network", json!({}));
    assert_eq!(api.get("security-groups"), before);
    let port = api.port(&network);
    assert_eq!(api.show("port", &port)["security_groups"], json!([default]));
    api.delete(&format!("ports/{port}"));

    let remove = format!("DELETE security-groups/{default}");
    api.refused(&remove, json!(null), 409, "CannotRemoveDefault");
    api.sign_in("admin").ok(&remove, json!(null));
    let port = api.sign_in("alice").port(&network);
    let remade = text(&api.show("port", &port)["security_groups"][0]);
    assert!(remade != default && api.show("security_group", &remade)["name"] == "default");
}

#[test]
fn a_rule_is_a_duplicate_however_it_is_spelt() {
    let mut api = Api::new();
    let group = api.create("security_group", json!({}));
    let rule = |protocol, prefix| {
        json!({"security_group_id": group, "direction": "ingress", "protocol": protocol,
            "remote_ip_prefix": prefix})
    };
    api.create("security_group_rule", rule(json!("TCP"), json!(null)));
    let twin = json!({"security_group_rule": rule(json!(6), json!("0.0.0.0/0"))});
    api.refused("POST security-group-rules", twin, 409, "SecurityGroupRuleExists");
}

#[test]
fn a_rule_that_cannot_be_enforced_is_refused() {
    let mut api = Api::new();
    let group = api.create("security_group", json!({}));
    for (mut fields, words) in [
        (json!({"ethertype": "IPv6"}), "IPv6"),
        (json!({"protocol": "sctp", "port_range_min": 1, "port_range_max": 2}), "only to TCP"),
        (json!({"port_range_min": 1, "port_range_max": 2}), "protocol"),
        (json!({"protocol": "tcp", "port_range_min": 80}), "port_range_min must be <="),
        (json!({"protocol": "icmp", "port_range_min": 256}), "ICMP type"),
        (json!({"remote_ip_prefix": "10.0.0.0/8", "remote_group_id": group}), "Only"),
    ] {
        fields["security_group_id"] = json!(group);
        fields["direction"] = json!("ingress");
        api.refused(
            "POST security-group-rules",
            json!({"security_group_rule": fields}),
            400,
            words,
        );
    }
}

#[test]
fn a_group_takes_the_rules_about_it_along() {
    let mut api = Api::new();
    let [web, database] = [(); 2].map(|()| api.create("security_group", json!({})));
    let rule =
        json!({"security_group_id": database, "direction": "ingress", "remote_group_id": web});
    let rule = api.create("security_group_rule", rule);
    api.delete(&format!("security-groups/{web}"));
    api.refused(&format!("GET security-group-rules/{rule}"), json!(null), 404, "NotFound");
}

#[test]
fn a_write_keeps_one_old_copy_of_what_it_edits_many_times() {
    use meshgate_neutron::{Caller, Draft, Request, Role};
    let mut api = Api::new();
    let group = api.create("security_group", json!({}));
    let rule = |n| json!({"security_group_id": group, "direction": "ingress", "protocol": n});
    let body = json!({"security_group_rules": (1..=100).map(rule).collect::<Vec<_>>()}).to_string();
    let caller = Caller { project: "alice".into(), role: Role::Member };
    let mut draft = Draft::begin(
        api.cloud.tenants[&meshgate_model::TenantId::of_project("alice")].clone(),
        Default::default(),
    );
    let request =
        Request::parse(caller, "POST", "/v2.0/security-group-rules", "", body.as_bytes(), None);
    assert_eq!(
        draft.write(&request.unwrap(), &api.cloud, &mut api.cloud.addresses.clone()).status,
        201
    );
    assert_eq!(draft.replaced(0).count(), 1);
}
