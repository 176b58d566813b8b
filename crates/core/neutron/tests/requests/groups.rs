//! Security groups and their rules.

use serde_json::{Value, json};

use crate::harness::{Api, column, text};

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
        (json!({"ethertype": "IPv6", "remote_ip_prefix": "0.0.0.0/0"}), "ParameterConflict"),
        (json!({"remote_ip_prefix": "::/0"}), "ParameterConflict"),
        (json!({"protocol": 58}), "EthertypeConflictWithProtocol"),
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
    let body =
        json!({"security_group_rules": (101..=200).map(rule).collect::<Vec<_>>()}).to_string();
    let caller = Caller::new("alice", Role::Member);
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

#[test]
fn a_rule_reads_back_as_from_neutron() {
    let mut api = Api::new();
    let group = api.create("security_group", json!({}));
    for (ethertype, name, written, read) in [
        ("IPv4", "protocol", json!("0"), json!("0")),
        ("IPv4", "protocol", json!("any"), json!(null)),
        ("IPv4", "protocol", json!("UDPLite"), json!("udplite")),
        ("IPv4", "remote_ip_prefix", json!("10.0.0.1/255.0.0.0"), json!("10.0.0.1/8")),
        ("IPv4", "remote_ip_prefix", json!("10.0.0.0/8"), json!("10.0.0.0/8")),
        ("IPv6", "remote_ip_prefix", json!(""), json!(null)),
        ("IPv6", "remote_ip_prefix", json!("FD00:0::1"), json!("fd00::1")),
        ("IPv6", "remote_group_id", json!(group), json!(group)),
        ("IPv6", "protocol", json!("icmp"), json!("ipv6-icmp")),
    ] {
        let fields = json!({"security_group_id": group, "direction": "ingress",
            "ethertype": ethertype, name: written});
        let rule = api.create("security_group_rule", fields);
        let shown = api.show("security_group_rule", &rule);
        assert_eq!((&shown[name], &shown["ethertype"]), (&read, &json!(ethertype)));
    }
}

/// The direction, family and protocol of each rule, and whether it names its own group.
fn rules_of(group: &Value) -> Vec<String> {
    let describe = |rule: &Value| {
        let words = ["direction", "ethertype", "protocol"].map(|name| rule[name].as_str());
        let own = (rule["remote_group_id"] == group["id"]).then_some("own");
        words.into_iter().chain([own]).flatten().collect::<Vec<_>>().join(" ")
    };
    group["security_group_rules"].as_array().unwrap().iter().map(describe).collect()
}

fn new_group(api: &mut Api) -> Value {
    api.ok("POST security-groups", json!({"security_group": {}}))["security_group"].take()
}

#[test]
fn new_groups_get_the_default_rules_that_an_admin_has_set() {
    let mut api = Api::new();
    let first = ["egress IPv4", "ingress IPv4 own", "egress IPv6", "ingress IPv6 own"];
    assert_eq!(rules_of(&new_group(&mut api)), [first[0], first[2]]);

    let path = "default-security-group-rules";
    let ids = column(&api.get(path)["default_security_group_rules"], "id");
    let remove = format!("DELETE {path}/{}", text(&ids[2]));
    let ssh = json!({"default_security_group_rule": {"direction": "ingress", "protocol": "tcp",
        "remote_group_id": "PARENT", "used_in_default_sg": true}});
    api.refused(&remove, json!(null), 403, "admin");
    api.refused(&format!("POST {path}"), ssh.clone(), 403, "admin");
    api.sign_in("admin").ok(&remove, json!(null));
    api.ok(&format!("POST {path}"), ssh.clone());
    api.refused(&format!("POST {path}"), ssh, 409, "RuleExists");

    assert_eq!(rules_of(&api.sign_in("alice").get("security-groups")["security_groups"][0]), first);
    let unwritten = api.sign_in("bob").get("security-groups")["security_groups"][0].take();
    assert_eq!(rules_of(&unwritten), [first[0], first[1], first[3], "ingress IPv4 tcp own"]);
    assert_eq!(rules_of(&new_group(&mut api)), [first[0], "ingress IPv4 tcp own"]);
    assert_eq!(api.show("security_group", &text(&unwritten["id"])), unwritten);
}

#[test]
fn a_firewall_log_is_for_admins_and_goes_with_its_group() {
    let mut api = Api::new();
    let group = api.sign_in("a").create("security_group", json!({}));
    let log = json!({"log": {"resource_type": "security_group", "resource_id": group}});
    api.refused("POST log/logs", log.clone(), 403, "admin");
    let id = api.sign_in("admin").ok("POST log/logs", log)["log"]["id"].take();
    let path = format!("log/logs/{}", id.as_str().unwrap());
    assert_eq!(api.sign_in("a").get("log/logs")["logs"], json!([]));
    api.refused(&format!("DELETE {path}"), json!(null), 404, "could not be found");
    api.delete(&format!("security-groups/{group}"));
    assert_eq!(api.sign_in("admin").get("log/logs")["logs"], json!([]));
}

#[test]
fn a_port_is_never_in_both_stateful_and_stateless_groups() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    api.share("network", &network, "bob");
    let groups = [false, true]
        .map(|it| api.sign_in("bob").create("security_group", json!({"stateful": it})));
    let port = api.create("port", json!({"network_id": network, "security_groups": groups[..1]}));
    assert!(api.sent(&port).0.is_stateless);
    api.refused(
        &format!("PUT ports/{port}"),
        json!({"port": {"security_groups": groups}}),
        409,
        "both",
    );
    let body = json!({"security_group": {"stateful": true}});
    api.refused(&format!("PUT security-groups/{}", groups[0]), body, 409, "InUse");
    api.set("port", &port, json!({"security_groups": groups[1..]}));
    assert!(!api.sent(&port).0.is_stateless);
    assert_eq!(api.set("security_group", &groups[0], json!({"stateful": true}))["stateful"], true);
}

#[test]
fn a_tenants_head_names_its_last_revocation_unless_an_older_release_has_written_since() {
    let mut api = Api::new();
    let head = |api: &Api| api.change.as_ref().unwrap().head.clone();
    let group = api.create("security_group", json!({}));
    let rule = json!({"security_group_id": group, "direction": "ingress"});
    let rule = api.create("security_group_rule", rule);
    api.delete(&format!("security-group-rules/{rule}"));
    let revoked = head(&api).version;
    let network = api.create("network", json!({}));
    api.set("security_group", &group, json!({"name": "other"}));
    api.port(&network);
    let head = head(&api);
    assert!(head.version > revoked && head.last_revocation() == revoked);
    let version = head.version.next(head.version.epoch());
    assert_eq!(meshgate_model::Head { version, ..head }.last_revocation(), version);
}
