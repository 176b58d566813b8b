//! Address groups. After each write the harness checks every copy.

use meshgate_model::{MAX_TRANSACTION_BYTES, encode_stored};
use serde_json::{Value, json};

use crate::harness::Api;

fn rule(group: &str, addresses: &str) -> Value {
    json!({"security_group_id": group, "direction": "ingress", "ethertype": "IPv6", "remote_address_group_id": addresses})
}

#[test]
fn addresses_are_normalised_and_an_edit_is_all_or_nothing() {
    let mut api = Api::new();
    let id = api.create(
        "address_group",
        json!({"addresses": ["fd00::1/64", "10.0.0.9/24", "10.0.0.0/24"]}),
    );
    let [add, remove] =
        ["add", "remove"].map(|it| format!("PUT address-groups/{id}/{it}_addresses"));
    let both = json!({"addresses": ["10.0.0.0/24", "10.1.0.1"]});
    api.refused(&add, both.clone(), 400, "10.0.0.0/24 already");
    api.refused(&remove, both.clone(), 404, "10.1.0.1/32 not found");
    api.refused(&add, json!({"addresses": ["10.1.0"]}), 400, "CIDR");
    let many = Vec::from_iter((0..9_999).map(|it| format!("fd01::{it}")));
    api.refused(&add, json!({"addresses": many}), 400, "may have 10000");
    api.ok(&add, json!({"addresses": ["10.1.0.1"]}));
    let shown = api.ok(&remove, both)["address_group"].take();
    assert_eq!(
        (&shown["addresses"], &shown["revision_number"]),
        (&json!(["fd00::/64"]), &json!(3))
    );
}

#[test]
fn a_shared_address_group_follows_a_rule_onto_a_third_projects_network() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    api.share("network", &network, "bob");
    let addresses = api.sign_in("dave").create("address_group", json!({}));
    let group = api.sign_in("bob").create("security_group", json!({}));
    let port = api.create("port", json!({"network_id": network, "security_groups": [group]}));
    let body = json!({"security_group_rule": rule(&group, &addresses)});
    api.refused("POST security-group-rules", body, 404, "AddressGroupNotFound");
    let policy = api.sign_in("dave").share("address_group", &addresses, "bob");
    let id = api.sign_in("bob").create("security_group_rule", rule(&group, &addresses));
    assert_eq!(api.show("security_group_rule", &id)["remote_address_group_id"], json!(addresses));

    let path = format!("address-groups/{addresses}");
    api.refused(
        &format!("PUT {path}/add_addresses"),
        json!({"addresses": ["::/0"]}),
        404,
        "NotFound",
    );
    api.sign_in("dave").ok(&format!("PUT {path}/add_addresses"), json!({"addresses": ["fd00::1"]}));
    api.sign_in("alice").refused(&format!("GET {path}"), Value::Null, 404, "NotFound");
    api.delete(&format!("ports/{port}"));
    api.sign_in("dave").refused(&format!("DELETE {path}"), Value::Null, 409, "AddressGroupInUse");
    api.refused(&format!("DELETE rbac-policies/{policy}"), Value::Null, 409, "bob");
    api.sign_in("bob").delete(&format!("security-groups/{group}"));
    api.sign_in("admin").share("address_group", &addresses, "*");
    assert_eq!(api.sign_in("carol").get("address-groups")["address_groups"][0]["id"], addresses);
    api.sign_in("dave").delete(&path);
}

#[test]
fn the_largest_first_copy_of_a_groups_addresses_fits_in_one_transaction() {
    let mut api = Api::new();
    let many = Vec::from_iter((0..10_000).map(|it| format!("fd01:1:2:3:4:5:6:{it}/128")));
    api.create("address_group", json!({"addresses": many}));
    let records = api.change.take().unwrap().records.into_iter().filter_map(|it| it.1);
    let bytes: usize = records.map(|it| encode_stored(&it).len()).sum();
    let group = api.create("security_group", json!({}));
    let mut is_accepted = || {
        let body = rule(&group, &api.create("address_group", json!({})));
        api.send("POST security-group-rules", &json!({"security_group_rule": body})).0 == 201
    };
    let rules = (0..90).take_while(|_| is_accepted()).count();
    assert!(
        rules == 64 && rules * bytes < MAX_TRANSACTION_BYTES * 7 / 8,
        "{rules} of {bytes} bytes"
    );
}
