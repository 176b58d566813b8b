//! A second import ends as a first one would, or changes nothing.

use super::*;

#[test]
fn a_list_that_neutron_fails_to_give_is_not_taken_for_an_empty_one() {
    let (both, octavia) = services::start();
    both.import(&octavia).expect(0, &[]);
    both.neutron.withhold("trunks");
    both.import(&octavia).expect(4, &["trunks"]);
    assert_eq!(both.list("trunks").len(), 1);

    both.cloud.run("import --undo").expect(0, &[]);
    both.neutron.edit("extensions", |rows| rows.push(json!({"alias": "trunk"})));
    both.import(&octavia).expect(4, &["trunks"]);
}

#[test]
fn nobody_edits_what_the_rest_of_an_interrupted_import_would_undo() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let red = both.project("red");
    let first = json!({"project": red, "holder": red, "steps": [{"begin": {"overwrite": false}}]});
    both.cloud.call_for_status(Request::post("/meshgate/v1/import", &first), "admin");
    let edit = || {
        let rule = url("security-group-rules", &both.named("security-group-rules", "https"));
        let port = url("ports", &both.named("ports", "red-abroad"));
        [Request::delete(rule), Request::put(&port, &json!({"port": {"admin_state_up": false}}))]
            .map(|it| both.cloud.call_for_status(it, "admin"))
    };
    assert_eq!(edit(), [409, 409]);
    both.import("").expect(0, &["1 project updated"]);
    assert_eq!(edit(), [204, 200]);
}

#[test]
fn a_network_that_has_become_external_for_one_project_is_so_for_no_other() {
    let both = Move::new();
    both.add("networks", "red", json!({"name": "uplink"}));
    both.import("").expect(0, &[]);
    both.set("networks", "uplink", json!({"router:external": true}));
    let policy = json!({"id": new_id(), "project_id": both.project("red"), "object_type": "network",
        "object_id": both.named("networks", "uplink")["id"], "action": "access_as_external", "target_tenant": "partner"});
    both.neutron.edit("rbac-policies", |rows| rows.push(policy));
    both.import("").expect(0, &[]);
    both.assert_alike();
}
