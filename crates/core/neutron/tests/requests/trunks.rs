//! Trunks. After each write the harness checks that subports are where their parent is.

use serde_json::{Value, json};

use crate::harness::{Api, column};

fn subports(all: &[(&String, u16)]) -> Value {
    let show = |(port, vlan): &_| json!({"port_id": port, "segmentation_id": vlan, "segmentation_type": "vlan"});
    json!({"sub_ports": all.iter().map(show).collect::<Value>()})
}

#[test]
fn subports_follow_every_step_of_their_parents_moves_and_keep_their_ranges() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    let [parent, early, late] = &[(); 3].map(|()| api.port(&network));
    let trunk = api.create(
        "trunk",
        json!({"port_id": parent, "sub_ports": subports(&[(early, 5)])["sub_ports"]}),
    );
    api.sign_in("admin").set(
        "port",
        parent,
        json!({"binding:host_id": "host-1", "device_id": "a"}),
    );
    let (ranges, bindings) = (api.sent(early).1.ranges, format!("ports/{parent}/bindings"));
    assert!(!ranges.is_empty());
    for host in ["host-3", "host-2"] {
        api.ok(&format!("POST {bindings}"), json!({"binding": {"host": host}}));
    }
    let reply = api.ok(&format!("PUT trunks/{trunk}/add_subports"), subports(&[(late, 4)]));
    assert_eq!(reply, api.show("trunk", &trunk));
    let prepared = [early, late].map(|it| api.sent(it).0.prepared);
    api.set("port", parent, json!({"name": "renamed"}));
    assert_eq!(api.records(), 1);
    api.ok(&format!("PUT {bindings}/host-2/activate"), json!(null));
    assert_eq!([early, late].map(|it| api.sent(it).0.binding), prepared);
    api.delete(&format!("{bindings}/host-1"));
    assert_eq!((api.records(), api.sent(early).1.ranges), (1, ranges));
    assert_eq!(api.show("port", late)["binding:host_id"], "host-2");
    let details = api.show("port", parent)["trunk_details"].take();
    assert_eq!(column(&details["sub_ports"], "segmentation_id"), json!([5, 4]));

    api.delete(&format!("{bindings}/host-3"));
    api.set("port", parent, json!({"binding:host_id": "", "device_id": ""}));
    assert_eq!(api.sent(early).1.ranges, []);
    api.delete(&format!("trunks/{trunk}"));
    assert_eq!(api.show("port", late)["device_owner"], "");
}

#[test]
fn a_trunks_ports_are_refused_for_any_other_use() {
    let mut api = Api::new();
    let site = api.routed("10.0.0.0/24");
    let [parent, inner, free] = &[(); 3].map(|()| api.port(&site.network));
    let trunk = api.create("trunk", json!({"port_id": parent}));
    let add = &format!("PUT trunks/{trunk}/add_subports");
    api.ok(add, subports(&[(inner, 5)]));
    let small = api.create("network", json!({"mtu": 1300}));
    let small = json!({"trunk": {"port_id": api.port(&small), "sub_ports": subports(&[(free, 5)])["sub_ports"]}});
    let in_use = "PortInUseAsSubPort";
    for (line, body, status, words) in [
        (add.clone(), subports(&[(free, 5)]), 409, "DuplicateSubPort"),
        (add.clone(), subports(&[(free, 4095)]), 400, "from 1 to 4094"),
        (add.clone(), subports(&[(inner, 6)]), 409, "TrunkPortInUse"),
        (add.clone(), subports(&[(parent, 6)]), 409, "ParentPortInUse"),
        (add.clone(), subports(&[(free, 6); 257]), 400, "at most 256"),
        ("POST trunks".into(), small, 409, "MtuGreater"),
        (
            format!("PUT trunks/{trunk}/remove_subports"),
            subports(&[(free, 5)]),
            404,
            "SubPortNotFound",
        ),
        (format!("DELETE ports/{parent}"), json!(null), 409, "PortInUseAsTrunkParent"),
        (format!("DELETE ports/{inner}"), json!(null), 409, in_use),
        (format!("PUT ports/{inner}"), json!({"port": {"binding:host_id": "host-1"}}), 409, in_use),
        (
            format!("POST ports/{inner}/bindings"),
            json!({"binding": {"host": "host-1"}}),
            409,
            in_use,
        ),
        (
            format!("PUT routers/{}/add_router_interface", site.router),
            json!({"port_id": inner}),
            409,
            in_use,
        ),
    ] {
        api.sign_in("admin").refused(&line, body, status, words);
    }
}

#[test]
fn a_guest_has_its_own_trunk_on_one_owners_networks() {
    let mut api = Api::new();
    let shared = api.routed("10.0.0.0/24").network;
    api.share("network", &shared, "bob");
    let owners = api.port(&shared);
    let own = api.sign_in("bob").create("network", json!({}));
    let [parent, inner, elsewhere] = &[&shared, &shared, &own].map(|it| api.port(it));
    api.sign_in("alice").refused(
        "POST trunks",
        json!({"trunk": {"port_id": parent}}),
        403,
        "owner",
    );
    let trunk = api.sign_in("bob").create("trunk", json!({"port_id": parent}));
    let add = &format!("PUT trunks/{trunk}/add_subports");
    assert_eq!(api.ok(add, subports(&[(inner, 5)]))["project_id"], "bob");
    api.refused(add, subports(&[(elsewhere, 6)]), 400, "must all have one owner");
    api.refused(add, subports(&[(&owners, 6)]), 404, "PortNotFound");
    assert_eq!(column(&api.get("trunks")["trunks"], "id"), json!([trunk]));
    assert_eq!(api.sign_in("alice").get("trunks")["trunks"], json!([]));
    api.refused(&format!("DELETE trunks/{trunk}"), json!(null), 404, "TrunkNotFound");

    // A trunk does not keep a network's owner from deleting a guest's ports.
    api.delete(&format!("ports/{inner}"));
    api.delete(&format!("ports/{parent}"));
    assert_eq!(api.sign_in("bob").get("trunks")["trunks"], json!([]));
}
