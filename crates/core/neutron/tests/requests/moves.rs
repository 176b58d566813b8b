//! Placing and moving ports.

use meshgate_model::MAX_PREVIOUS_BINDINGS;
use serde_json::json;

use crate::harness::{Api, column};

fn booted() -> (Api, String) {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    let port = api.port(&network);
    api.sign_in("admin").set("port", &port, json!({"binding:host_id": "host-1"}));
    (api, port)
}

/// Where it runs, where it is prepared, and where it ran.
fn places(api: &Api, port: &str) -> (Option<u64>, Option<u64>, Vec<u64>) {
    let (port, detail) = api.sent(port);
    let previous = detail.previous.iter().map(|binding| binding.host.id.0).collect();
    (port.binding.map(|b| b.host.id.0), port.prepared.map(|b| b.host.id.0), previous)
}

#[test]
fn a_prepared_move_rewrites_only_the_port_and_keeps_its_ranges() {
    let (mut api, port) = booted();
    let (before, detail) = api.sent(&port);
    let bindings = format!("ports/{port}/bindings");
    api.ok(&format!("POST {bindings}"), json!({"binding": {"host": "host-2"}}));
    assert_eq!((places(&api, &port), api.records()), ((Some(1), Some(2), vec![]), 1));

    api.ok(&format!("PUT {bindings}/host-2/activate"), json!(null));
    assert_eq!((places(&api, &port), api.records()), ((Some(2), None, vec![1]), 1));
    let (after, moved) = api.sent(&port);
    assert!(after.binding.unwrap().generation > before.binding.unwrap().generation);
    assert_eq!(moved.ranges, detail.ranges);
    assert_eq!(column(&api.get(&bindings)["bindings"], "status"), json!(["ACTIVE", "INACTIVE"]));

    api.refused(&format!("PUT {bindings}/host-2/activate"), json!(null), 409, "AlreadyActive");
    api.set("port", &port, json!({"binding:host_id": "host-2"}));
    assert_eq!(api.records(), 0);
    api.delete(&format!("{bindings}/host-1"));
    assert_eq!(places(&api, &port), (Some(2), None, vec![1]));
}

#[test]
fn a_rollback_unprepares_and_remembers_that_the_vm_may_have_run_there() {
    let (mut api, port) = booted();
    let prepare = format!("POST ports/{port}/bindings");
    api.ok(&prepare, json!({"binding": {"host": "host-2"}}));
    api.refused(&prepare, json!({"binding": {"host": "host-2"}}), 409, "AlreadyExists");
    api.delete(&format!("ports/{port}/bindings/host-2"));
    assert_eq!(places(&api, &port), (Some(1), None, vec![2, 1]));
}

#[test]
fn an_activation_keeps_the_prepared_generation_and_any_other_end_outranks_it() {
    let bind = |host| json!({"port": {"binding:host_id": host}});
    for (request, body, host, is_abandoned) in [
        ("PUT /bindings/host-2/activate", json!(null), 2, false),
        ("PUT ", bind("host-2"), 2, false),
        ("PUT ", bind("host-3"), 3, true),
        ("DELETE /bindings/host-2", json!(null), 1, true),
        ("POST /bindings", json!({"binding": {"host": "host-3"}}), 1, true),
    ] {
        let (mut api, port) = booted();
        api.ok(&format!("POST ports/{port}/bindings"), json!({"binding": {"host": "host-2"}}));
        let prepared = api.sent(&port).0.prepared.unwrap();
        api.ok(&request.replace(' ', &format!(" ports/{port}")), body);
        let (after, detail) = api.sent(&port);
        let binding = after.binding.unwrap();
        assert_eq!(binding.host.id.0, host, "{request}");
        assert!(binding == prepared || is_abandoned && binding.generation > prepared.generation);
        assert_eq!(detail.abandoned == [prepared.generation], is_abandoned, "{request}");
        assert_eq!(detail.previous[0] == prepared, is_abandoned, "{request}");
    }
}

#[test]
fn the_host_alone_moves_a_port_and_its_latest_hosts_are_remembered() {
    let (mut api, port) = booted();
    let hosts: Vec<u64> = [2, 1, 3, 4].repeat(MAX_PREVIOUS_BINDINGS / 4 + 1);
    for host in hosts.iter().chain(&[5]) {
        api.set("port", &port, json!({"binding:host_id": format!("host-{host}")}));
    }
    let latest = hosts.into_iter().rev().take(MAX_PREVIOUS_BINDINGS).collect();
    assert_eq!(places(&api, &port), (Some(5), None, latest));
    let typo = json!({"port": {"binding:host_id": "hots-6"}});
    api.refused(&format!("PUT ports/{port}"), typo, 400, "binding:host_id");
    let shown = api.set("port", &port, json!({"binding:host_id": null}));
    assert_eq!((&shown["status"], &shown["binding:vif_type"]), (&json!("DOWN"), &json!("unbound")));
    let (binding, prepared, previous) = places(&api, &port);
    assert_eq!((binding, prepared, previous[0], previous.len()), (None, None, 5, 256));
}

/// A rollback comes after the activation, and so deletes the active binding. The guest never left.
#[test]
fn a_port_that_is_bound_again_keeps_its_history_and_its_ranges() {
    let (mut api, port) = booted();
    let (bindings, ranges) = (format!("ports/{port}/bindings"), api.sent(&port).1.ranges);
    api.ok(&format!("POST {bindings}"), json!({"binding": {"host": "host-2"}}));
    api.ok(&format!("PUT {bindings}/host-2/activate"), json!(null));
    api.delete(&format!("{bindings}/host-2"));
    api.ok(&format!("PUT {bindings}/host-1/activate"), json!(null));
    assert_eq!(places(&api, &port), (Some(1), None, vec![2, 1]));
    assert_eq!(api.sent(&port).1.ranges, ranges);

    api.delete(&format!("{bindings}/host-1"));
    assert_eq!((places(&api, &port).2, api.sent(&port).1.ranges), (vec![1, 2, 1], ranges.clone()));
    api.set("port", &port, json!({"binding:host_id": "host-1"}));
    assert_eq!(api.sent(&port).1.ranges, ranges);
}

#[test]
fn an_unbound_port_keeps_its_ranges_until_it_leaves_its_vm_or_its_router() {
    for leaves_vm in [true, false] {
        let (mut api, port) = booted();
        let ranges = api.sent(&port).1.ranges;
        api.set("port", &port, json!({"device_id": "server"}));
        api.set("port", &port, json!({"binding:host_id": ""}));
        api.set("port", &port, json!({"name": "adrift", "device_id": "server"}));
        assert_eq!(api.sent(&port).1.ranges, ranges);
        if leaves_vm {
            api.set("port", &port, json!({"device_id": ""}));
        } else {
            let router = api.get("routers")["routers"][0]["id"].as_str().unwrap().to_owned();
            api.set("router", &router, json!({"external_gateway_info": null}));
        }
        assert_eq!(api.sent(&port).1.ranges, []);
    }
}

#[test]
fn a_port_with_only_an_inactive_binding_loses_its_ranges_with_its_routers_gateway() {
    let (mut api, port) = booted();
    api.ok(&format!("POST ports/{port}/bindings"), json!({"binding": {"host": "host-2"}}));
    api.delete(&format!("ports/{port}/bindings/host-1"));
    assert!(!api.sent(&port).1.ranges.is_empty());
    let router = api.get("routers")["routers"][0]["id"].as_str().unwrap().to_owned();
    api.set("router", &router, json!({"external_gateway_info": null}));
    assert_eq!(api.sent(&port).1.ranges, []);
}

#[test]
fn a_member_neither_places_ports_nor_learns_where_they_are() {
    let (mut api, port) = booted();
    api.sign_in("alice");
    api.refused(
        &format!("PUT ports/{port}"),
        json!({"port": {"binding:host_id": ""}}),
        403,
        "admin",
    );
    api.refused(&format!("GET ports/{port}/bindings"), json!(null), 403, "admin");
    api.refused(&format!("DELETE ports/{port}/bindings/host-1"), json!(null), 403, "admin");
    assert!(!api.show("port", &port).to_string().contains(r#""host-1""#));
    assert_eq!(api.get("ports?binding:host_id=host-1")["ports"], json!([]));
}
