//! Devices that come and go, before and after their ports.

use std::{
    fs::File,
    io::Write,
    net::UdpSocket,
    process::{Child, Command},
    sync::Arc,
    thread,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_sys::{
    die_with_parent,
    tun::{self, Kind},
};
use meshgate_testkit::{ReadSome, Receive};
use serde_json::json;

use crate::{
    cloud::{BORDER, Cloud, SERVER},
    eventually,
    guest::Guest,
    migration::assert_alive,
    runs::Runs,
    tenant::{Tenant, id},
};

const HOST_MAC: &str = "02:00:00:00:00:01";

/// Starts the first host's agent so that it leaves each TAP's file to a hypervisor.
fn start_on_link_side(cloud: &mut Cloud) {
    cloud.restart_with("host-1", |word| if word == "--taps" { "--taps=link" } else { word });
}

pub fn restart_on_link_side(cloud: &mut Cloud) {
    cloud.kill("host-1");
    start_on_link_side(cloud);
}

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

#[test]
fn a_guest_behind_a_hypervisor_reaches_its_network_and_not_its_host() {
    let Some(mut cloud) = Cloud::start() else { return };
    restart_on_link_side(&mut cloud);
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let guest = Guest::new(tenant.port(&cloud, "10.1.0.11", "host-1"));

    let outer = Arc::new(tun::attach(&guest.device(), Kind::Tap).unwrap());
    let inner = Arc::new(guest.inside(|| tun::attach("eth0", Kind::Tap).unwrap()));
    shuttle(&outer, &inner);
    shuttle(&inner, &outer);
    cloud.fleet.run(&format!("ip link set {} address {HOST_MAC} up", guest.device()));
    guest.configure("eth0");
    peer.exchange(guest.address(), &guest);

    // A frame addressed to the TAP itself goes to the host's kernel too, unless something stops it.
    let service = UdpSocket::bind((BORDER, 9)).unwrap();
    service.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    cloud.fleet.run(&format!("echo 0 > /proc/sys/net/ipv4/conf/{}/rp_filter", guest.device()));
    guest.run(&format!(
        "ip route add {BORDER} dev eth0; ip neighbour add {BORDER} lladdr {HOST_MAC} dev eth0"
    ));
    let arrives = |mark: u8| {
        let intruder = guest.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap());
        intruder.send_to(&[mark], (BORDER, 9)).unwrap();
        let mut got = [0];
        std::iter::from_fn(|| service.receive(&mut got).ok().map(|_| got[0])).any(|it| it == mark)
    };
    let reaches_the_host = || arrives(b'x');
    let filters = || cloud.fleet.run(&format!("tc filter show dev {} ingress", guest.device()));
    eventually("the agent's filter is there", || filters().contains("bpf"));
    assert!(!reaches_the_host());
    cloud.kill("host-1");
    assert!(!reaches_the_host(), "the filter must outlive the agent");
    start_on_link_side(&mut cloud);
    peer.exchange(guest.address(), &guest);
    assert!(!reaches_the_host());
    assert_eq!(cloud.counters("host-1").unwrap()["counters"]["device_filter_failures"], 0);

    // The rules alone must hold too, because they cover the time before the agent attaches.
    cloud.fleet.run(&format!("tc qdisc delete dev {} ingress", guest.device()));
    eventually("the unprotected host is reached", || arrives(b'!'));
    cloud.fleet.run(concat!("nft -f ", env!("CARGO_MANIFEST_DIR"), "/../../deploy/taps.nft"));
    assert!(!reaches_the_host());
    peer.exchange(guest.address(), &guest);
}

#[test]
fn a_port_is_active_while_a_hypervisor_holds_its_tap() {
    let Some(mut cloud) = Cloud::start() else { return };
    restart_on_link_side(&mut cloud);
    let guest = Guest::new(Tenant::new(&cloud, "a").port(&cloud, "10.1.0.11", "host-1"));
    let (device, path) = (guest.device(), format!("/v2.0/ports/{}", id(&guest.port)));
    let reads = |cloud: &Cloud, status| cloud.call(Request::get(&path))["port"]["status"] == status;
    let has = |cloud: &Cloud, gauge| cloud.counters("host-1").unwrap()["gauges"][gauge] == 1;

    cloud.fleet.run(&format!("ip tuntap add {device} mode tap; ip link set {device} up"));
    eventually("the agent has the TAP", || has(&cloud, "devices_attached"));
    cloud.call(Request::get("/meshgate/v1/wait"));
    assert!(reads(&cloud, "DOWN"));
    let hypervisor = tun::attach(&device, Kind::Tap).unwrap();
    eventually("it is ACTIVE", || reads(&cloud, "ACTIVE"));
    drop(hypervisor);
    eventually("it is DOWN with its VM", || reads(&cloud, "DOWN"));

    let _hypervisor = tun::attach(&device, Kind::Tap).unwrap();
    restart_on_link_side(&mut cloud);
    eventually("it is ACTIVE after a restart", || reads(&cloud, "ACTIVE"));
    cloud.fleet.run(&format!("ip link delete {device}"));
    eventually("it is DOWN", || reads(&cloud, "DOWN") && has(&cloud, "devices_missing"));
}

/// A process that stands for QEMU, and the TAP that it holds.
struct Hypervisor(Child, #[allow(dead_code, reason = "it keeps the shuttles alive")] Arc<File>);

impl Hypervisor {
    fn start(guest: &Guest, nic: &Arc<File>) -> Self {
        let process = die_with_parent(Command::new("sleep").arg("600")).spawn().unwrap();
        // A program that another test is starting has a copy of the last file until its `exec`.
        let mut tap = None;
        eventually("the TAP is free", || {
            tap = tun::attach(&guest.device(), Kind::Tap).ok();
            tap.is_some()
        });
        let tap = Arc::new(tap.unwrap());
        shuttle(&tap, nic);
        shuttle(nic, &tap);
        Self(process, tap)
    }
}

impl Drop for Hypervisor {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_run_ends_with_its_process_although_the_tap_stays_and_the_next_has_nat_only_if_reported() {
    let Some(mut cloud) = Cloud::start() else { return };
    restart_on_link_side(&mut cloud);
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let guest = Guest::new(tenant.port(&cloud, "10.1.0.11", "host-1"));
    let (device, runs) = (guest.device(), Runs::of(&cloud, "host-1"));
    let nic = Arc::new(guest.inside(|| tun::attach("eth0", Kind::Tap).unwrap()));
    cloud.fleet.run(&format!("ip tuntap add {device} mode tap; ip link set {device} up"));
    let mut hypervisor = Hypervisor::start(&guest, &nic);
    let mut run = runs.report(hypervisor.0.id(), &device, None);
    guest.configure("eth0");
    let connection = [guest.call(SERVER, &cloud.internet).0];
    restart_on_link_side(&mut cloud);
    assert_alive(&connection, "after a restart of the agent");

    let is_named = |cloud: &Cloud| {
        let problems = cloud.call(Request::get("/meshgate/v1/status"))["problems"].to_string();
        problems.contains(&format!("port {} on host-1", id(&guest.port)))
    };
    for is_agent_down in [false, true] {
        is_agent_down.then(|| cloud.kill("host-1"));
        drop(hypervisor);
        hypervisor = Hypervisor::start(&guest, &nic);
        is_agent_down.then(|| start_on_link_side(&mut cloud));
        guest.exchange(peer.address(), &peer);
        assert!(guest.try_run(&format!("ping -c 2 -i 0.2 -W 0.5 {SERVER}")).is_err());
        eventually("status names the port", || is_named(&cloud));

        run = runs.report(hypervisor.0.id(), &device, Some(&run));
        assert_alive(&connection, "after a resume");
        guest.ping(SERVER, "");
        eventually("status is content", || !is_named(&cloud));
    }
    assert_eq!(cloud.counters("host-1").unwrap()["counters"]["terms_begun"], 0);
}

/// What a hypervisor does between its TAP and its guest. It ends when the test drops them.
fn shuttle(from: &Arc<File>, to: &Arc<File>) {
    let (from, to, mut frame) = (Arc::downgrade(from), Arc::downgrade(to), vec![0; 1 << 17]);
    thread::spawn(move || {
        while let Some((from, to)) = from.upgrade().zip(to.upgrade()) {
            match (&*from).read_some(&mut frame) {
                Ok(length) => drop((&*to).write(&frame[..length])),
                Err(_) => {
                    drop((from, to));
                    thread::sleep(Duration::from_millis(1));
                }
            }
        }
    });
}

#[test]
fn a_new_vm_with_a_deleted_ones_address_is_reached_by_a_neighbour_that_knew_the_old() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let neighbour = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let old = tenant.boot(&cloud, "10.1.0.11", "host-1");
    // Linux trusts an ARP entry for up to 45 s. This one it trusts for the whole test.
    let (mac, device) = (old.port["mac_address"].as_str().unwrap(), neighbour.device());
    neighbour.run(&format!("ip neighbour replace 10.1.0.11 lladdr {mac} dev {device}"));
    neighbour.exchange(old.address(), &old);

    cloud.call(Request::delete(format!("/v2.0/ports/{}", id(&old.port))));
    let new = tenant.boot(&cloud, "10.1.0.11", "host-2");
    assert!(new.ping(neighbour.address(), "").contains("ttl=64"));
    neighbour.exchange(new.address(), &new);
}
