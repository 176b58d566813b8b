//! No everyday write costs in proportion to its tenant or to the cloud. The maps count their own steps.

use meshgate_model::{RangeNeed, TenantId};
use meshgate_neutron::Steps;
use serde_json::{Value, json};

use crate::{ranges::request, rig::*};

/// A rig that counts the steps from each request to its commit's arrival in the server's copy.
struct Meter {
    rig: Rig,
    steps: Vec<(&'static str, usize)>,
}

impl Meter {
    fn count<T>(&mut self, name: &'static str, work: impl FnOnce(&mut Rig) -> T) -> T {
        self.rig.feed(0);
        let steps = Steps::from_now();
        let result = work(&mut self.rig);
        self.rig.feed(0);
        self.steps.push((name, steps.taken()));
        result
    }

    /// Returns the id in the reply, if it has one.
    fn call(&mut self, name: &'static str, method: &str, path: &str, body: Value) -> String {
        let write = write("admin", method, path, body, Some(name));
        let response = self.count(name, |rig| rig.run(0, write)).response;
        assert!(response.is_success(), "{name}: {}", String::from_utf8_lossy(&response.body));
        // A router's reply lists its public addresses, of which it has one for about 100 VMs.
        let reply = member(&response.body);
        let addresses = reply["external_gateway_info"]["external_fixed_ips"].as_array();
        self.steps.last_mut().unwrap().1 -= 2 * addresses.map_or(0, Vec::len);
        reply["id"].as_str().unwrap_or_default().to_owned()
    }

    fn create(&mut self, kind: &'static str, mut fields: Value) -> String {
        fields["project_id"] = "a".into();
        self.call(kind, "POST", &format!("{}s", kind.replace('_', "-")), json!({kind: fields}))
    }

    fn delete(&mut self, name: &'static str, path: String) {
        self.call(name, "DELETE", &path, Value::Null);
    }
}

/// Project `a` gets so many VMs, and for each hundred a further routed network and another project beside it.
fn grow(rig: &mut Rig, network: &str, router: &str, vms: usize) {
    let vm = json!({"network_id": network, "binding:host_id": "host-0"});
    for n in 0..vms / 100 {
        rig.call("admin", "POST", "ports?fields=id", json!({"ports": vec![&vm; 100]}));
        let further = rig.create("admin", "network", json!({"project_id": "a"}));
        let subnet =
            json!({"network_id": further, "cidr": format!("172.16.{n}.0/24"), "ip_version": 4});
        let interface = json!({"subnet_id": rig.create("admin", "subnet", subnet)});
        rig.call("admin", "PUT", &format!("routers/{router}/add_router_interface"), interface);
        let (other, _) = rig.routed_network(&format!("other-{n}"));
        rig.vm(&other);
    }
    rig.feed(0);
    let tenant = rig.servers[0].cache.view().tenant(TenantId::of_project("a")).unwrap();
    assert!(tenant.count(meshgate_neutron::state::Kind::Port) as usize > vms);
}

fn steps_among(vms: usize) -> Vec<(&'static str, usize)> {
    let mut rig = Rig::new("198.18.0.0/16");
    let (network, router) = rig.routed_network("a");
    grow(&mut rig, &network, &router, vms);
    let mut api = Meter { rig, steps: Vec::new() };

    let boot = json!({"network_id": network, "binding:host_id": "host-0", "device_id": "a server", "device_owner": "compute:nova"});
    let vm = api.create("port", boot);
    let (port, bindings) = (format!("ports/{vm}"), format!("ports/{vm}/bindings"));
    let more = request(&api.rig, &vm, RangeNeed::Grow { ports: 576 });
    api.count("more NAT ports", |rig| rig.run(0, plain(more)));
    api.call("prepare a move", "POST", &bindings, json!({"binding": {"host": "host-1"}}));
    api.call("activate it", "PUT", &format!("{bindings}/host-1/activate"), json!({}));
    api.delete("delete the old binding", format!("{bindings}/host-0"));

    let everyone = api.rig.get("admin", &port)["security_groups"][0].take();
    let group = api.create("security_group", json!({"name": "web"}));
    api.call("join a group", "PUT", &port, json!({"port": {"security_groups": [everyone, group]}}));
    let rule = json!({"security_group_id": everyone, "direction": "ingress", "protocol": "tcp", "remote_group_id": everyone});
    let rule = api.create("security_group_rule", rule);
    api.delete("delete a rule", format!("security-group-rules/{rule}"));

    let routes =
        json!({"router": {"routes": [{"destination": "192.168.0.0/24", "nexthop": "10.0.0.9"}]}});
    api.call("add a route", "PUT", &format!("routers/{router}/add_extraroutes"), routes.clone());
    api.call("remove it", "PUT", &format!("routers/{router}/remove_extraroutes"), routes);
    let floating = json!({"floating_network_id": api.rig.public, "port_id": vm});
    let floating = api.create("floatingip", floating);
    api.delete("delete a floating IP", format!("floatingips/{floating}"));
    api.delete("delete a port", port);

    api.call(
        "rename a network",
        "PUT",
        &format!("networks/{network}"),
        json!({"network": {"name": "large"}}),
    );
    let new = api.create("network", json!({}));
    let subnet =
        api.create("subnet", json!({"network_id": new, "cidr": "172.17.0.0/24", "ip_version": 4}));
    for action in ["add_router_interface", "remove_router_interface"] {
        api.call(
            action,
            "PUT",
            &format!("routers/{router}/{action}"),
            json!({"subnet_id": subnet}),
        );
    }
    api.delete("delete a network", format!("networks/{new}"));
    api.delete("delete a group", format!("security-groups/{group}"));
    api.steps
}

#[test]
fn an_everyday_write_takes_as_many_steps_among_9000_vms_as_among_200() {
    let pairs = steps_among(200).into_iter().zip(steps_among(9_000));
    // A walk through the routed networks alone would add 88.
    let grown = Vec::from_iter(pairs.filter(|(small, large)| large.1 > small.1 + 80));
    assert_eq!(grown, []);
}
