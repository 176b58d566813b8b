//! Stateless security groups.

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    address_groups::assert_cut,
    cloud::{Cloud, SERVER},
    dns::resolve,
    guest::Guest,
    metadata::curl,
    migration::assert_alive,
    sealed::Sealed,
    sharing::{assert_silent, boot, share},
    tenant::{OPEN_PORT, Tenant, id},
};

/// One that lets in what the tenant's open group does. Gives it, and its rule for TCP's replies.
pub fn group(cloud: &Cloud, tenant: &Tenant) -> (Value, Value) {
    let group = tenant.create(cloud, "security_group", json!({"stateful": false}))["id"].take();
    let (open, replies) = (Some((OPEN_PORT, OPEN_PORT)), Some((32_768, 60_999)));
    let rules = [("icmp", None), ("tcp", open), ("udp", open), ("udp", replies), ("tcp", replies)];
    let [.., last] = rules.map(|(protocol, ports)| {
        let (min, max) = ports.unzip();
        let rule = json!({
            "security_group_id": group, "direction": "ingress", "protocol": protocol,
            "port_range_min": min, "port_range_max": max,
        });
        tenant.create(cloud, "security_group_rule", rule)
    });
    (group, last)
}

pub fn join(cloud: &Cloud, guest: &Guest, group: &Value) {
    let path = format!("/v2.0/ports/{}", id(&guest.port));
    cloud.call(Request::put(path, &json!({"port": {"security_groups": [group]}})));
    cloud.settle();
}

#[test]
fn a_stateless_port_has_flows_only_for_nat_and_its_replies_need_a_rule() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    share(&cloud, &owner.networks[0]);
    let (group, replies) = group(&cloud, &a);
    let vm = boot(&cloud, &a, (&owner.networks[0], "host-0"), json!({"security_groups": [group]}));
    let peer = owner.boot(&cloud, "10.2.0.10", "host-1");

    vm.exchange(peer.address(), &peer);
    peer.exchange(vm.address(), &vm);
    peer.ping(vm.address(), "-s 4000 -M dont");
    assert_silent(&peer, vm.address(), OPEN_PORT + 1);
    assert_eq!(cloud.flows("host-0", &vm.port), [] as [Value; 0]);
    let trace = cloud.operate(&format!("trace {} {} --tcp 40000", id(&peer.port), vm.address()));
    assert!(trace.contains("a stateless rule allows it"), "{trace}");

    let open = [vm.call(peer.address(), &peer).0, vm.call(SERVER, &cloud.internet).0];
    assert_eq!(cloud.flows("host-0", &vm.port).len(), 1);
    vm.ping(SERVER, "-s 4000 -M dont");
    let floating = a.floating_ip(&cloud, &vm);
    let served = [cloud.internet.call(floating, &vm).0];
    assert_silent(&cloud.internet, floating, OPEN_PORT + 1);
    cloud.kill("host-0");
    cloud.restart("host-0");
    assert_alive(&open, "after a restart");

    cloud.call(Request::delete(format!("/v2.0/security-group-rules/{}", id(&replies))));
    cloud.settle();
    open.iter().for_each(assert_cut);
    assert_alive(&served, "without the rule for replies");
}

#[test]
fn a_stateless_group_without_ingress_rules_leaves_dhcp_dns_and_metadata() {
    let Some(site) = Sealed::start() else { return };
    let tenant = Tenant::new(&site.cloud, "a");
    let group = tenant.create(&site.cloud, "security_group", json!({"stateful": false}));
    let port = json!({"security_groups": [group["id"]], "dns_name": "web", "device_id": "11111111-1111-4111-8111-111111111111"});
    let guest = site.boot(&tenant, ("10.1.0.100", "host-0"), port);
    assert_eq!(resolve(&guest, "web"), "NOERROR 10.1.0.100");
    let seen: Value = serde_json::from_str(&curl(&guest, "/openstack", "")).unwrap();
    assert_eq!(seen["headers"]["x-tenant-id"], guest.port["project_id"]);
}
