//! The ports of OpenStack's other services: an amphora's on a tenant's network, and a machine's on a wire.

use std::net::Ipv4Addr;

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    provider::Site,
    sharing::assert_silent,
    tenant::{OPEN_PORT, Tenant, id},
};

const VIP: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 100);

/// A port in the admin's own project, which stands for the service's.
fn create(cloud: &Cloud, mut port: Value) -> Value {
    let own = cloud.call(Request::post("/v2.0/security-groups", &json!({"security_group": {}})));
    port["project_id"] = own["security_group"]["project_id"].clone();
    let port = cloud.call(Request::post("/v2.0/ports", &json!({"port": port})))["port"].take();
    cloud.settle();
    port
}

#[test]
fn a_services_vms_serve_a_tenants_vip_in_turn_until_its_port_is_deleted() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let client = tenant.boot(&cloud, "10.1.0.10", "host-2");
    let network = &tenant.networks[0];
    let vip =
        json!({"network_id": network, "fixed_ips": [{"ip_address": VIP}], "admin_state_up": false});
    let vip = tenant.create(&cloud, "port", vip);
    let floating =
        json!({"floating_network_id": cloud.manifest["public_network"], "port_id": vip["id"]});
    let floating = tenant.create(&cloud, "floatingip", floating)["floating_ip_address"].take();
    let floating: Ipv4Addr = floating.as_str().unwrap().parse().unwrap();
    let amphorae = ["host-0", "host-1"].map(|host| {
        let port = json!({
            "network_id": network, "binding:host_id": host, "security_groups": [tenant.group],
            "allowed_address_pairs": [{"ip_address": VIP}],
        });
        let amphora = Guest::new(create(&cloud, port));
        amphora.plug_tap();
        amphora.run(&format!("ip address add {VIP}/24 dev {}", amphora.device()));
        amphora
    });
    // Only the holder listens, so a call that goes to the other is refused.
    for amphora in &amphorae {
        // Linux announces all its addresses when it is given a MAC, even the same one.
        let (device, mac) = (amphora.device(), amphora.port["mac_address"].as_str().unwrap());
        amphora.run(&format!(
            "echo 1 > /proc/sys/net/ipv4/conf/all/arp_notify; ip link set {device} address {mac}"
        ));
        eventually("the announcement is known", || {
            cloud
                .meshgate(&format!("trace {} {VIP} --tcp {OPEN_PORT}", id(&client.port)))
                .1
                .contains(&id(&amphora.port)[..8])
        });
        cloud.settle();
        client.exchange(VIP, amphora);
        client.exchange(floating, amphora);
    }
    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&vip))));
    cloud.settle();
    assert_silent(&client, VIP, OPEN_PORT);
}

#[test]
fn a_vm_and_a_physical_machine_that_has_a_port_reach_each_other() {
    let Some(site) = Site::start() else { return };
    let network = site.network(None);
    let vm = site.boot(&network, "host-0", json!({}));
    let port = json!({
        "network_id": network, "port_security_enabled": false,
        "binding:vnic_type": "baremetal", "binding:host_id": "node",
    });
    let machine = Guest::new(create(&site.cloud, port));
    let (mac, address) = (machine.port["mac_address"].as_str().unwrap(), machine.address());
    machine.run(&format!(
        "ip link add eth0 address {mac} up type veth peer to-node netns {}
         ip address add {address}/24 dev eth0",
        site.switch.name
    ));
    site.switch.run("ip link set to-node up master lan");
    machine.exchange(vm.address(), &vm);
    vm.run("ip neighbour flush all");
    vm.exchange(address, &machine);
}
