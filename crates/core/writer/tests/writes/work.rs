//! The work of deciding one tenant's writes, counted in steps.

use meshgate_neutron::Steps;
use meshgate_writer::*;
use serde_json::{Value, json};

use crate::rig::*;

fn steps_of<T>(work: impl FnOnce() -> T) -> (usize, T) {
    let steps = Steps::from_now();
    let result = work();
    (steps.taken(), result)
}

fn bulk(kind: &str, items: impl IntoIterator<Item = Value>) -> Write {
    write("a", "POST", kind, json!({kind: Value::from_iter(items)}), None)
}

/// A group that takes 51 KB.
fn large_group(rig: &mut Rig) -> String {
    let tags: Vec<_> = (0..50).map(|n| format!("{n}{}", "😀".repeat(250))).collect();
    rig.create("a", "security_group", json!({"tags": tags}))
}

fn rules(group: &str, count: u16) -> impl Iterator<Item = Value> {
    (1..=count).map(move |n| {
        json!({
            "security_group_id": group, "direction": "ingress",
            "protocol": "tcp", "port_range_min": n, "port_range_max": n,
        })
    })
}

/// Makes so many forwardings, each of which copies a port of 51 KB, and is then refused.
fn costly_refusal(rig: &mut Rig, network: &str, count: u16) -> Write {
    let tags: Vec<_> = (0..50).map(|n| format!("{n}{}", "😀".repeat(250))).collect();
    let port = rig.create("a", "port", json!({"network_id": network, "tags": tags}));
    let floating = rig.create("a", "floatingip", json!({"floating_network_id": rig.public}));
    let one = |n| json!({"internal_port_id": port, "external_port": n, "internal_port": n});
    let body =
        json!({"port_forwardings": Value::from_iter((1..=count).map(one).chain([json!({})]))});
    write("a", "POST", &format!("floatingips/{floating}/port_forwardings"), body, None)
}

#[test]
fn a_new_port_costs_no_more_behind_thousands_of_full_pools() {
    let mut rig = Rig::new("198.18.0.0/24");
    let network = rig.create("a", "network", json!({}));
    let mut last = String::new();
    for n in 0..40 {
        let addresses: Vec<_> = (1..=32).map(|k| format!("10.0.{n}.{}", 2 * k)).collect();
        let pools: Vec<_> = addresses.iter().map(|it| json!({"start": it, "end": it})).collect();
        let subnet = json!({"network_id": network, "ip_version": 4, "cidr": format!("10.0.{n}.0/24"), "allocation_pools": pools});
        rig.create("a", "subnet", subnet);
        let ips: Vec<_> = addresses.iter().map(|it| json!({"ip_address": it})).collect();
        last = rig.create("a", "port", json!({"network_id": network, "fixed_ips": ips}));
    }
    rig.create(
        "a",
        "subnet",
        json!({"network_id": network, "ip_version": 4, "cidr": "10.9.0.0/24"}),
    );
    let address = |rig: &mut Rig| {
        let port = rig.call("a", "POST", "ports", json!({"port": {"network_id": network}}));
        port["fixed_ips"][0]["ip_address"].clone()
    };
    let (steps, first) = steps_of(|| address(&mut rig));
    assert!(first == "10.9.0.2" && steps < 500, "{first} took {steps} steps");
    rig.call("a", "DELETE", &format!("ports/{last}"), Value::Null);
    assert_eq!(address(&mut rig), "10.0.39.2");
}

#[test]
fn refused_writes_count_as_work_and_keep_no_move_waiting() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let (vm, refused) = (rig.vm(&network), costly_refusal(&mut rig, &network, 100));
    rig.feed(0);
    let numbers: Vec<_> = (0..100).map(|_| rig.submit(0, refused.clone())).collect();
    // It stops after the first, so a move that comes now goes before the second.
    let (steps, asked) = steps_of(|| rig.poll(0));
    assert!(steps < 1_000_000, "one poll took {steps} steps");
    assert!(rig.queue(0, "a").has_paused() && rig.queue(0, "a").is_costly());
    rig.execute(0, asked);
    let to = json!({"port": {"binding:host_id": "host-1"}});
    let (steps, moved) =
        steps_of(|| rig.run(0, write("admin", "PUT", &format!("ports/{vm}"), to, None)));
    assert!(moved.response.status == 200 && steps < 2_000_000, "{steps} steps");

    let statuses = numbers.iter().map(|&number| rig.finish(0, number).response.status);
    assert!(statuses.filter(|&status| status == 429).count() > 80);
    rig.create("b", "network", json!({}));
    rig.pass(1000);
    rig.create("a", "network", json!({}));
}

#[test]
fn a_bulk_request_is_given_up_when_it_takes_too_much_work_but_no_ordinary_one_is() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let costly = costly_refusal(&mut rig, &network, 1000);
    let (steps, costly) = steps_of(|| rig.run(0, costly));
    assert!([413, 429].contains(&costly.response.status) && steps < 6_000_000, "{steps} steps");

    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let ports = bulk("ports", vec![json!({"network_id": network}); 9999]);
    rig.submit(0, ports);
    let (steps, asked) = steps_of(|| rig.poll(0));
    assert!(matches!(asked[..], [(_, Step::Commit(_))]));
    assert!(steps < 1_000_000, "{steps} steps");
}

#[test]
fn deleting_a_group_edits_each_group_that_names_it_once() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (named, large) = (rig.create("a", "security_group", json!({})), large_group(&mut rig));
    let naming = |mut rule: Value| {
        rule["remote_group_id"] = json!(named);
        rule
    };
    assert_eq!(
        rig.run(0, bulk("security_group_rules", rules(&large, 500).map(naming))).response.status,
        201
    );
    rig.feed(0);
    let path = format!("security-groups/{named}");
    let (steps, _) = steps_of(|| rig.call("a", "DELETE", &path, Value::Null));
    assert!(steps < 50_000, "{steps} steps");
}

#[test]
fn joining_a_router_to_a_subnet_costs_no_more_for_the_other_routers_there() {
    let mut rig = Rig::new("198.18.0.0/24");
    let network = rig.create("a", "network", json!({}));
    let subnet = json!({"network_id": network, "ip_version": 4, "cidr": "10.0.0.0/16"});
    let subnet = rig.create("a", "subnet", subnet);
    for _ in 0..99 {
        let router = rig.create("a", "router", json!({}));
        let port = json!({"port_id": rig.create("a", "port", json!({"network_id": network}))});
        rig.call("a", "PUT", &format!("routers/{router}/add_router_interface"), port);
    }
    // A member may give a VM's port 32 addresses.
    let ips = vec![json!({"subnet_id": subnet}); 32];
    let vm = json!({"network_id": network, "fixed_ips": ips, "binding:host_id": "host-0"});
    rig.call("admin", "POST", "ports", json!({"ports": vec![vm; 20]}));
    let outside = json!({"external_gateway_info": {"network_id": rig.public}});
    let path = format!("routers/{}/add_router_interface", rig.create("a", "router", outside));
    rig.feed(0);
    let (steps, _) = steps_of(|| rig.call("a", "PUT", &path, json!({"subnet_id": subnet})));
    assert!(steps < 20 * 2_000, "{steps} steps for 20 VMs");
}

#[test]
fn a_refused_edit_of_a_large_router_counts_by_its_routes() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (_, router) = rig.routed_network("a");
    let route = |n: u16, nexthop| json!({"destination": format!("10.99.{}.{}/32", n / 256, n % 256), "nexthop": nexthop});
    let routes = Vec::from_iter((0..4000).map(|n| route(n, "10.0.0.9")));
    rig.call("a", "PUT", &format!("routers/{router}"), json!({"router": {"routes": routes}}));
    let path = format!("routers/{router}/add_extraroutes");
    let refused = json!({"router": {"routes": [route(4000, "192.0.2.1")]}});
    let (steps, answer) = steps_of(|| rig.run(0, write("a", "PUT", &path, refused, None)));
    assert!(answer.response.status == 400 && steps > 2_000, "{steps} steps");
}
