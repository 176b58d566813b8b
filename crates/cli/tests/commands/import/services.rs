//! With the lists that a real Neutron and Octavia gave for tests/neutron/test_import_services.py.

use super::*;

/// Also returns the flag for Octavia.
pub(super) fn start() -> (Move, String) {
    let both =
        Move::out_of(Neutron::serving(include_str!("../../../../../tests/neutron/services.json")));
    let octavia = format!("--octavia {}", both.neutron.import().split(' ').nth(2).unwrap());
    (both, octavia)
}

#[test]
fn qos_logs_and_balancers_come_with_their_ids_follow_changes_and_go() {
    let (both, octavia) = start();
    let [port, group] =
        [("ports", "red"), ("security-groups", "web")].map(|it| both.neutron.named(it.0, it.1));
    let log = json!({"id": new_id(), "name": "log", "project_id": port["project_id"], "resource_type": "security_group", "event": "DROP"});
    both.neutron
        .edit("log/logs", |rows| rows.push(changed(&log, json!({"target_id": port["id"]}))));
    both.add("log/logs", "log", json!({"target_id": null, "resource_id": group["id"]}));
    both.import("--dry-run")
        .expect(1, &["loadbalancers (2)", "--octavia", "network:floatingip (2)"]);
    let assert_alike = || {
        let compared = "id project_id name qos_policy_id event default_pool_id vip_address delay addresses sub_ports";
        for path in "qos/policies networks log/logs address-groups trunks lbaas/loadbalancers lbaas/listeners lbaas/pools lbaas/healthmonitors".split(' ') {
            let essence = |rows: &[Value]| {
                let sizes = |row: &Value| ["rules", "members"].map(|it| row[it].as_array().map(Vec::len));
                let essence = |row: &Value| json!([Vec::from_iter(compared.split(' ').map(|it| &row[it])), sizes(row)]).to_string();
                std::collections::BTreeSet::from_iter(rows.iter().map(essence))
            };
            assert_eq!(essence(&both.list(path)), both.neutron.edit(path, |rows| essence(rows)));
        }
    };
    both.import(&octavia).expect(0, &[]);
    assert_alike();

    let mut rules = both.neutron.named("qos/policies", "gold")["rules"].take();
    (rules[0]["max_kbps"], rules[1]["id"]) = (json!(9), json!(new_id()));
    both.set("qos/policies", "gold", json!({"rules": [rules[0], rules[1]]}));
    both.set("lbaas/listeners", "blue", json!({"default_pool_id": null}));
    both.set("address-groups", "offices", json!({"addresses": ["198.51.100.0/24"]}));
    both.set("trunks", "trunk", json!({"sub_ports": []}));
    both.neutron
        .edit("lbaas/healthmonitors", |rows| *rows = vec![changed(&rows[0], json!({"delay": 9}))]);
    both.import(&octavia).expect(0, &["3 projects updated"]);
    assert_alike();
    assert_eq!(both.named("qos/policies", "gold")["rules"][0]["max_kbps"], 9);

    let balancer = both.named("lbaas/loadbalancers", "blue");
    let delete = Request::delete(url("lbaas/loadbalancers", &balancer) + "?cascade=true");
    assert_eq!(both.cloud.call_for_status(delete, "admin"), 204);
    assert!(both.list("ports").iter().all(|it| it["id"] != balancer["vip_port_id"]));
    both.cloud.run("import --undo --overwrite").expect(0, &["4 projects removed"]);
    for path in ["qos/policies", "networks", "log/logs", "address-groups"] {
        assert!(both.list(path).is_empty(), "{path}");
    }
}

#[test]
fn a_dry_run_names_the_parts_of_qos_and_balancers_that_meshgate_lacks() {
    let (both, octavia) = start();
    let rule = json!({"id": new_id(), "type": "minimum_bandwidth", "min_kbps": 9});
    both.set("qos/policies", "gold", json!({"rules": [rule]}));
    both.set("lbaas/listeners", "red", json!({"l7policies": [{"id": new_id()}]}));
    both.set("lbaas/loadbalancers", "red", json!({"flavor_id": new_id()}));
    both.set(
        "lbaas/pools",
        "blue",
        json!({"lb_algorithm": "LEAST_CONNECTIONS", "protocol": "PROXY"}),
    );
    both.neutron.edit("bgp-speakers", |rows| rows.push(json!({"id": new_id()})));
    let summary =
        "bgp_speakers (1), flavor_id (1), listeners (1), minimum_bandwidth_rules (1), pools (5).";
    both.import(&format!("{octavia} --dry-run")).expect(1, &[summary]);
    both.import(&format!(
        "{octavia} --accept bgp_speakers,flavor_id,listeners,minimum_bandwidth_rules,pools"
    ))
    .expect(0, &[]);
    assert_eq!(
        ["loadbalancers", "pools", "listeners"].map(|it| both.list(&format!("lbaas/{it}")).len()),
        [2, 1, 0]
    );
}

#[test]
fn l7_policies_and_their_rules_are_read_and_need_a_host_for_proxies() {
    let (both, octavia) = start();
    let (listener, policy) = (both.neutron.named("lbaas/listeners", "red"), new_id());
    let rule = json!({"id": new_id(), "type": "PATH", "compare_type": "EQUAL_TO", "value": "/"});
    both.set(
        "lbaas/listeners",
        "red",
        json!({"protocol": "HTTP", "default_pool_id": null, "l7policies": [{"id": policy}]}),
    );
    let row = json!({"id": policy, "listener_id": listener["id"], "action": "REJECT", "rules": [{"id": rule["id"]}]});
    both.neutron.edit("lbaas/l7policies", |rows| rows.push(row.clone()));
    both.neutron.edit(&format!("lbaas/l7policies/{policy}/rules"), |rows| rows.push(rule.clone()));
    both.import(&format!("{octavia} --dry-run")).expect(1, &["l7policies (2)", "meshgate proxies"]);
}

#[test]
fn what_one_project_lends_is_deleted_only_after_the_others_have_let_go() {
    let (both, octavia) = start();
    both.import(&octavia).expect(0, &[]);
    let (gold, silver) = (both.neutron.named("qos/policies", "gold")["id"].take(), json!(new_id()));
    both.set("qos/policies", "gold", json!({"id": silver, "rules": []}));
    both.neutron.edit("rbac-policies", |rows| rows.retain(|it| it["object_id"] != gold));
    for (path, name) in [("networks", "red"), ("ports", "red"), ("ports", "blue")] {
        both.set(path, name, json!({"qos_policy_id": silver}));
    }
    both.import(&octavia).expect(0, &["3 projects updated"]);
    // Blue's floating IP needs red's router.
    both.cloud.run("import --undo").expect(0, &["4 projects removed"]);
}
