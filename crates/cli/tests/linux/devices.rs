//! Devices that come and go, before and after their ports.

use meshgate_client::Request;
use serde_json::json;

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    tenant::{Tenant, id},
};

#[test]
fn a_device_may_come_first_be_replaced_and_be_a_veth() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let guest = Guest::new(tenant.port(&cloud, "10.1.0.11", ""));
    let (device, path) = (guest.device(), format!("/v2.0/ports/{}", id(&guest.port)));
    let attached = || cloud.counters("host-1").unwrap()["gauges"]["devices_attached"] == 1;

    cloud.fleet.run(&format!("ip tuntap add {device} mode tap"));
    cloud.call(Request::put(&path, &json!({"port": {"binding:host_id": "host-1"}})));
    eventually("the agent has the TAP", attached);
    cloud.fleet.run(&format!("ip link set {device} netns {}", guest.name));
    guest.configure(&device);
    peer.exchange(guest.address(), &guest);

    guest.run(&format!("ip link delete {device}"));
    guest.plug_tap();
    peer.exchange(guest.address(), &guest);

    guest.run(&format!("ip link delete {device}"));
    cloud.fleet.run(&format!("ip link add {device} up type veth peer eth0 netns {}", guest.name));
    guest.configure("eth0");
    peer.exchange(guest.address(), &guest);

    cloud.call(Request::delete(path));
    eventually("the agent lets go", || !attached());
    assert!(guest.try_run("ping -c 1 -W 0.3 10.1.0.10").is_err());
}
