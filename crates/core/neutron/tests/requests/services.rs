//! What Nova, Horizon and installers ask for beside the usual resources. The values are Neutron 29's.

use meshgate_model::{Host, HostId, HostRole};
use meshgate_neutron::Agent;
use serde_json::{Value, json};

use crate::harness::{Api, column, text};

const TOPOLOGY: &str = "auto-allocated-topology/None";

fn with_default_network() -> Api {
    let mut api = Api::new();
    let public = api.public.clone();
    api.sign_in("admin").set("network", &public, json!({"is_default": true}));
    api.sign_in("alice");
    api
}

fn with_agents() -> Api {
    let mut api = Api::new();
    let agent = |(n, role, is_connected): (u16, _, _)| {
        let (name, tunnel) = (format!("host-{n}"), ([192, 0, 2, 1], n).into());
        let host = Host::new(name, tunnel, role);
        Agent { id: HostId(n.into()), host, is_connected, description: String::new() }
    };
    let all =
        [(4, HostRole::Host, true), (5, HostRole::Host, false), (6, HostRole::Gateway, false)];
    api.cloud.agents = all.map(agent).into();
    api
}

fn counts(api: &mut Api) -> [usize; 3] {
    ["networks", "subnets", "routers"]
        .map(|kind| api.get(&format!("{kind}?project_id=alice"))[kind].as_array().unwrap().len())
}

#[test]
fn a_port_says_whether_it_was_made_without_an_address() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/24").network;
    let bare = api.create("port", json!({"network_id": network, "fixed_ips": []}));
    let usual = api.port(&network);
    assert_eq!(api.show("port", &bare)["ip_allocation"], "none");
    assert_eq!(api.show("port", &usual)["ip_allocation"], "immediate");
    assert_eq!(column(&api.get("ports?ip_allocation=none")["ports"], "id"), json!([bare]));
}

#[test]
fn without_a_default_network_nova_gets_a_conflict_and_nothing_is_made() {
    let mut api = Api::new();
    for query in ["?fields=dry-run", ""] {
        api.refused(
            &format!("GET {TOPOLOGY}{query}"),
            Value::Null,
            409,
            "No default router:external",
        );
    }
    assert_eq!(counts(&mut api), [0; 3]);
}

#[test]
fn a_topology_is_made_once_routes_a_vm_out_and_is_deleted_whole() {
    let mut api = with_default_network();
    let dry_run = api.get("auto-allocated-topology/alice?fields=dry-run");
    assert_eq!(
        (&dry_run["auto_allocated_topology"]["id"], api.records()),
        (&json!("dry-run=pass"), 0)
    );
    let made = api.get(TOPOLOGY);
    assert_eq!((api.get(TOPOLOGY), api.records()), (made.clone(), 0));
    assert_eq!(api.sign_in("auditor").get(TOPOLOGY), made);
    assert_eq!(api.sign_in("admin").get("auto-allocated-topology/alice"), made);
    assert_eq!(counts(&mut api), [1; 3]);

    let network = text(&made["auto_allocated_topology"]["id"]);
    let port = api.create("port", json!({"network_id": network, "binding:host_id": "host-1"}));
    assert!(!api.sent(&port).1.ranges.is_empty(), "its VM has no NAT range");
    api.sign_in("alice").refused(&format!("DELETE {TOPOLOGY}"), Value::Null, 409, "NetworkInUse");
    assert_eq!(counts(&mut api), [1; 3]);
    api.delete(&format!("ports/{port}"));
    (0..2).for_each(|_| api.delete(TOPOLOGY));
    assert_eq!((counts(&mut api), api.cloud.addresses.0.len()), ([0; 3], 0));
}

#[test]
fn a_topology_obeys_roles_projects_and_quotas() {
    let mut api = with_default_network();
    for line in [
        "GET auto-allocated-topology/bob",
        "GET auto-allocated-topology/bob?fields=dry-run",
        "DELETE auto-allocated-topology/bob",
    ] {
        api.refused(line, Value::Null, 403, "another project");
    }
    api.sign_in("auditor").refused(&format!("GET {TOPOLOGY}"), Value::Null, 403, "member role");
    api.sign_in("admin").ok("PUT quotas/alice", json!({"quota": {"router": 0}}));
    api.sign_in("alice").refused(&format!("GET {TOPOLOGY}"), Value::Null, 409, "OverQuota");
    assert_eq!((counts(&mut api), api.cloud.addresses.0.len()), ([0; 3], 0));
}

#[test]
fn a_topologys_subnet_avoids_the_external_networks_ranges() {
    let mut api = with_default_network();
    let public = api.public.clone();
    api.sign_in("admin").subnet(&public, "10.0.2.0/24");
    api.sign_in("alice").get(TOPOLOGY);
    let subnets = api.get("subnets?name=auto_allocated_subnet_v4");
    assert_eq!(column(&subnets["subnets"], "cidr"), json!(["172.16.0.0/22"]));
}

#[test]
fn only_one_external_network_is_the_default() {
    let mut api = with_default_network();
    let default = |fields: Value| json!({"network": fields});
    api.refused("POST networks", default(json!({"is_default": true})), 403, "is_default");
    let public = api.public.clone();
    assert_eq!(api.show("network", &public)["is_default"], true);
    api.sign_in("admin").refused(
        "POST networks",
        default(json!({"is_default": true})),
        400,
        "external",
    );
    let second = json!({"is_default": true, "router:external": true, "project_id": "bob"});
    api.refused("POST networks", default(second.clone()), 409, "DefaultExternalNetworkExists");
    assert_eq!(api.set("network", &public, json!({"description": "x"}))["is_default"], true);
    api.set("network", &public, json!({"is_default": true}));
    assert!(api.set("network", &public, json!({"router:external": false}))["is_default"].is_null());
    api.create("network", second);
}

fn provider(kind: &str, physical: Option<&str>, segment: Option<u32>) -> Value {
    json!({"provider:network_type": kind, "provider:physical_network": physical, "provider:segmentation_id": segment})
}

#[test]
fn provider_attributes_that_describe_meshgate_read_back_and_never_change() {
    let mut api = Api::new();
    let plain = api.create("network", json!({}));
    assert!(api.show("network", &plain).get("provider:network_type").is_none());
    assert_eq!(api.sign_in("admin").show("network", &plain)["provider:network_type"], "geneve");
    let mut flat = provider("flat", Some("physnet1"), None);
    flat["router:external"] = true.into();
    for fields in [
        provider("geneve", None, Some(7)),
        provider("vxlan", None, None),
        provider("local", None, None),
        flat.clone(),
    ] {
        let id = api.create("network", fields.clone());
        let shown = api.set("network", &id, fields.clone());
        fields
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(name, value)| assert_eq!(&shown[name], value));
        let other = json!({"network": {"provider:segmentation_id": 8}});
        api.refused(&format!("PUT networks/{id}"), other, 400, "only at creation");
    }
    api.refused("POST networks", json!({"network": flat}), 409, "FlatNetworkInUse");
}

#[test]
fn provider_attributes_that_the_datapath_would_not_enforce_are_refused() {
    let mut api = Api::new();
    api.refused("POST networks", json!({"network": provider("geneve", None, None)}), 403, "admin");
    for (fields, words) in [
        (provider("vlan", Some("physnet1"), None), "Give the number"),
        (provider("vlan", Some("physnet1"), Some(4095)), "from 1 to 4094"),
        (provider("flat", None, None), "needs one"),
        (provider("flat", Some("physnet1"), Some(7)), "A flat network has none"),
        (provider("geneve", Some("physnet1"), None), "A geneve network has none"),
        (provider("geneve", None, Some(1 << 24)), "from 1 to"),
        (provider("gre", None, None), "one of geneve"),
        (provider("", Some("physnet1"), None), "need it"),
    ] {
        api.sign_in("admin").refused("POST networks", json!({"network": fields}), 400, words);
    }
}

#[test]
fn an_admin_sees_each_agent_and_whether_it_is_connected() {
    let mut api = with_agents();
    assert_eq!(api.get("agents"), json!({"agents": []}));
    let all = api.sign_in("admin").get("agents")["agents"].take();
    assert_eq!(column(&all, "alive"), json!([true, false, false]));
    assert_eq!(column(&all, "heartbeat_timestamp"), json!(["2027-01-15 08:00:00", null, null]));
    let dead = api.get("agents?alive=False&agent_type=Meshgate host agent");
    assert_eq!(dead["agents"], json!([all[1]]));
    let (first, line) =
        (text(&all[0]["id"]), |method: &str, id: &str| format!("{method} agents/{id}"));
    assert_eq!(api.show("agent", &first), all[0]);
    assert_eq!(api.set("agent", &first, json!({"admin_state_up": true})), all[0]);
    api.refused(&line("PUT", &first), json!({"agent": {"admin_state_up": false}}), 400, "evacuate");
    api.refused(&line("DELETE", &first), Value::Null, 400, "meshgate retire host-4");
    api.refused(&line("DELETE", "other"), Value::Null, 404, "AgentNotFound");
    api.refused("GET agents?colour=red", Value::Null, 400, "colour");
    for method in ["GET", "PUT", "DELETE"] {
        let body = json!({"agent": {"description": "mine"}});
        api.sign_in("alice").refused(&line(method, &first), body, 404, "AgentNotFound");
    }
}

#[test]
fn links_walk_a_sorted_list_of_agents() {
    let mut api = with_agents();
    let (mut hosts, mut next) =
        (Vec::new(), Some("agents?limit=2&sort_key=host&sort_dir=desc".to_owned()));
    while let Some(path) = next {
        let page = api.sign_in("admin").get(&path);
        hosts.extend(page["agents"].as_array().unwrap().iter().map(|agent| text(&agent["host"])));
        let link =
            page["agents_links"].as_array().unwrap().iter().find(|link| link["rel"] == "next");
        next = link.map(|link| text(&link["href"]).replace("http://api/v2.0/", ""));
    }
    assert_eq!(hosts, ["host-6", "host-5", "host-4"]);
}

#[test]
fn the_operators_zones_are_shown_and_taken_as_hints() {
    let mut api = with_agents();
    for (agent, zone) in api.cloud.agents.iter_mut().zip(["east", "west", "east"]) {
        agent.host.zone = zone.into();
    }
    let zones = api.get("availability_zones")["availability_zones"].take();
    assert_eq!(column(&zones, "name"), json!(["east", "west", "east"]));
    assert_eq!(column(&zones, "state"), json!(["available", "unavailable", "unavailable"]));
    for (kind, all) in [("network", json!(["east", "west"])), ("router", json!(["east"]))] {
        let id = api.create(kind, json!({"availability_zone_hints": ["nova", "west"]}));
        let shown = api.show(kind, &id);
        assert_eq!(shown["availability_zone_hints"], json!(["nova", "west"]));
        assert_eq!(shown["availability_zones"], all);
        let other = json!({kind: {"availability_zone_hints": ["north"]}});
        api.refused(&format!("POST {kind}s"), other, 404, "AvailabilityZoneNotFound");
    }
    let agents = api.sign_in("admin").get("agents")["agents"].take();
    assert_eq!(column(&agents, "availability_zone"), json!(["east", "west", "east"]));
}

#[test]
fn the_one_zone_follows_its_agents_and_is_the_only_hint() {
    let mut api = with_agents();
    let zones = api.get("availability_zones")["availability_zones"].take();
    assert_eq!(column(&zones, "state"), json!(["available", "unavailable"]));
    assert_eq!(
        api.get("availability_zones?resource=router")["availability_zones"],
        json!([zones[1]])
    );
    for kind in ["network", "router"] {
        let id = api.create(kind, json!({"availability_zone_hints": ["nova"]}));
        let shown = api.show(kind, &id);
        assert_eq!(
            [&shown["availability_zone_hints"], &shown["availability_zones"]],
            [&json!(["nova"]); 2]
        );
        let other = json!({kind: {"availability_zone_hints": ["east"]}});
        api.refused(&format!("POST {kind}s"), other, 404, "AvailabilityZoneNotFound");
    }
}

#[test]
fn address_counts_are_those_of_ports_and_of_public_addresses() {
    let mut api = Api::new();
    let (network, public) = (api.routed("10.0.0.0/24").network, api.public.clone());
    api.create("subnet", json!({"network_id": network, "ip_version": 4, "cidr": "10.0.1.0/28"}));
    api.port(&network);
    let floating = api.create("floatingip", json!({"floating_network_id": public}));
    let empty = api.create("network", json!({}));
    assert_eq!(api.get("network-ip-availabilities"), json!({"network_ip_availabilities": []}));
    api.refused(
        &format!("GET network-ip-availabilities/{network}"),
        Value::Null,
        404,
        "NetworkNotFound",
    );

    let show = |api: &mut Api, id: &str| {
        api.get(&format!("network-ip-availabilities/{id}"))["network_ip_availability"].take()
    };
    let shown = show(api.sign_in("admin"), &network);
    assert_eq!((&shown["total_ips"], &shown["used_ips"]), (&json!(253 + 13), &json!(2)));
    assert_eq!(column(&shown["subnet_ip_availability"], "used_ips"), json!([2, 0]));
    let details = json!({
        "total_ips_in_subnet": 254 + 14, "total_ips_in_allocation_pool": 253 + 13,
        "used_ips_in_subnet": 2, "used_ips_in_allocation_pool": 1,
    });
    assert_eq!(shown["ip_availability_details"], details);
    let listed = api.get("network-ip-availabilities?ip_version=4&project_id=alice");
    assert_eq!(listed["network_ip_availabilities"], json!([shown]));
    assert_eq!(show(&mut api, &empty)["total_ips"], 0);
    assert_eq!(show(&mut api, &public)["used_ips"], 2);
    api.delete(&format!("floatingips/{floating}"));
    assert_eq!(show(&mut api, &public)["used_ips"], 1);
}

#[test]
fn a_vlan_has_one_network_whose_vms_run_only_on_hosts_with_its_physical_network() {
    let mut api = Api::new();
    api.cloud.physical_networks = vec![("physnet1".into(), "eth1".into())];
    let mut vlan = provider("vlan", Some("physnet1"), Some(7));
    let network = api.sign_in("admin").create("network", vlan.clone());
    vlan["project_id"] = "bob".into();
    api.refused("POST networks", json!({"network": vlan}), 409, "VlanIdInUse");
    api.refused(
        &format!("PUT networks/{network}"),
        json!({"network": {"router:external": true}}),
        400,
        "tag no VLAN",
    );

    let (subnet, router) = (api.subnet(&network, "10.0.0.0/24"), api.create("router", json!({})));
    api.refused(
        &format!("PUT routers/{router}/add_router_interface"),
        json!({"subnet_id": subnet}),
        400,
        "bridged",
    );
    api.refused(
        "POST lbaas/loadbalancers",
        json!({"loadbalancer": {"vip_subnet_id": subnet}}),
        400,
        "bridged",
    );
    let port = api.create("port", json!({"network_id": network, "binding:host_id": "host-1"}));
    for (host, why) in
        [("host-2", "lacks the physical network physnet1"), ("host-3", "not connected")]
    {
        api.refused(
            &format!("PUT ports/{port}"),
            json!({"port": {"binding:host_id": host}}),
            409,
            why,
        );
        api.refused(
            &format!("POST ports/{port}/bindings"),
            json!({"binding": {"host": host}}),
            409,
            why,
        );
    }
}
