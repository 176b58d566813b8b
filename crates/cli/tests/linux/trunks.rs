//! Subports on one NIC. The kernel that runs the tests may have no VLAN driver, so only QEMU's guests use their own.

use std::{
    fs::File,
    io::Write,
    net::{TcpListener, TcpStream},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_sys::tun::{self, Kind};
use meshgate_testkit::{ReadSome, expect_failure};
use meshgate_wire::{
    offload::{VIRTIO_BYTES, restore_tag},
    packet::vlan,
};
use serde_json::{Value, json};

use crate::{
    PATIENCE,
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    metadata::curl,
    migration::assert_alive,
    offloads::mac_of,
    qemu::{self, Hypervisor},
    sealed::{Sealed, assert_sealed},
    sharing::assert_silent,
    tenant::{OPEN_PORT, Tenant, id},
};

const INSTANCE: &str = "11111111-1111-4111-8111-111111111111";

fn subport(port: &Value, vlan: usize) -> Value {
    json!({"port_id": port["id"], "segmentation_type": "vlan", "segmentation_id": vlan})
}

fn edit(cloud: &Cloud, trunk: &Value, action: &str, subport: Value) {
    let path = format!("/v2.0/trunks/{}/{action}_subports", id(trunk));
    cloud.call(Request::put(path, &json!({"sub_ports": [subport]})));
    cloud.settle();
}

fn await_status(cloud: &Cloud, kind: &str, object: &Value, status: &str) {
    let show = || cloud.call(Request::get(format!("/v2.0/{kind}s/{}", id(object))));
    eventually(&format!("the {kind} is {status}"), || show()[kind]["status"] == status);
}

/// Holds the first guest's TAP as a hypervisor does, and joins VLAN n on it to `eth0` of guest n.
struct Nic {
    tap: File,
    /// The longest tagged frame that the agent has written.
    longest: AtomicUsize,
}

impl Nic {
    fn plug(cloud: &Cloud, guests: &[&Guest]) -> Arc<Self> {
        let tap = tun::attach(&guests[0].device(), Kind::Tap).unwrap();
        cloud.fleet.run(&format!("ip link set {} mtu 1370 up", guests[0].device()));
        let legs = Vec::from_iter(
            guests.iter().map(|it| it.inside(|| tun::attach("eth0", Kind::Tap).unwrap())),
        );
        let nic = Arc::new(Self { tap, longest: AtomicUsize::new(0) });
        let (weak, mut buffer) = (Arc::downgrade(&nic), vec![0; 1 << 17]);
        thread::spawn(move || {
            while let Some(nic) = weak.upgrade() {
                nic.pump(&legs, &mut buffer);
                thread::sleep(Duration::from_millis(1));
            }
        });
        nic
    }

    fn pump(&self, legs: &[File], buffer: &mut [u8]) {
        const CHECKSUM_FROM: usize = 6;
        while let Ok(end) = (&self.tap).read_some(buffer) {
            let (virtio, frame) = buffer[..end].split_at_mut(VIRTIO_BYTES);
            let number = usize::from(vlan::number(frame));
            if number != 0 {
                virtio[CHECKSUM_FROM] = virtio[CHECKSUM_FROM].saturating_sub(4);
                self.longest.fetch_max(frame.len(), Relaxed);
            }
            _ = (&legs[number])
                .write(&[&virtio[..2], &[0; 2], &virtio[4..], vlan::pop(frame)].concat());
        }
        for (number, mut leg) in (0..).zip(legs) {
            while let Ok(end) = leg.read_some(buffer) {
                let mut read = buffer[..end].to_vec();
                if number != 0 {
                    restore_tag(&buffer[..end], true, vlan::tag(number), &mut read);
                }
                _ = (&self.tap).write(&read);
            }
        }
    }
}

fn hold_taps(cloud: &mut Cloud) {
    cloud.kill("host-0");
    cloud.restart_with("host-0", |word| if word == "--taps" { "--taps=link" } else { word });
}

#[test]
fn a_subport_has_its_own_network_firewall_lease_metadata_and_offloads() {
    let Some(mut site) = Sealed::start() else { return };
    hold_taps(&mut site.cloud);
    let (cloud, tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    let closed = json!({"device_id": INSTANCE, "security_groups": []});
    let parent = Guest::new(tenant.port_with(cloud, "10.1.0.10", "host-0", closed));
    let [first, second] =
        ["10.2.0.10", "10.1.0.11"].map(|it| Guest::new(tenant.port(cloud, it, "")));
    let trunk = json!({"port_id": parent.port["id"], "sub_ports": [subport(&first.port, 1)]});
    let trunk = tenant.create(cloud, "trunk", trunk);
    assert_eq!(trunk["status"], "DOWN");
    let nic = Nic::plug(cloud, &[&parent, &first, &second]);
    await_status(cloud, "trunk", &trunk, "ACTIVE");
    edit(cloud, &trunk, "add", subport(&second.port, 2));
    await_status(cloud, "port", &second.port, "ACTIVE");
    [&parent, &first, &second].iter().for_each(|it| it.configure("eth0"));

    let peer = tenant.boot(cloud, "10.2.0.20", "host-1");
    assert_eq!(first.exchange(peer.address(), &peer), "10.2.0.10");
    assert!(nic.longest.load(Relaxed) > 1_500, "no segments came as one");
    assert_eq!(second.exchange(first.address(), &first), "10.1.0.11");
    peer.ping(first.address(), "-s 1342 -M do");
    assert_silent(&peer, first.address(), OPEN_PORT + 1);
    assert_silent(&second, parent.address(), OPEN_PORT);
    assert_sealed(&first);
    let seen = curl(&first, "/openstack", "");
    assert!(seen.contains(INSTANCE) && seen.contains("10.2.0.10"), "{seen}");
    let trace =
        cloud.operate(&format!("trace {} {} --tcp {OPEN_PORT}", id(&first.port), id(&second.port)));
    assert!(["VLAN 1", "VLAN 2", "Delivered"].iter().all(|it| trace.contains(it)), "{trace}");

    edit(cloud, &trunk, "remove", json!({"port_id": second.port["id"]}));
    await_status(cloud, "port", &second.port, "DOWN");
    assert_silent(&second, peer.address(), OPEN_PORT);
    eventually("its frames are counted", || cloud.drops("host-0", &["unknown_vlan"]) > Some(0));

    let open = [peer.call(first.address(), &first).0];
    site.cloud.kill("store-0");
    hold_taps(&mut site.cloud);
    assert_alive(&open, "after a restart without the store");
}

#[test]
fn a_neighbours_tag_does_not_reach_a_parent_without_port_security() {
    let Some(mut cloud) = Cloud::start() else { return };
    hold_taps(&mut cloud);
    let (tenant, open) =
        (Tenant::new(&cloud, "a"), json!({"port_security_enabled": false, "security_groups": []}));
    let [parent, neighbour] = [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1")]
        .map(|(address, host)| Guest::new(tenant.port_with(&cloud, address, host, open.clone())));
    let inner = Guest::new(tenant.port(&cloud, "10.2.0.10", ""));
    let nic = Nic::plug(&cloud, &[&parent, &inner]);
    parent.configure("eth0");
    neighbour.plug_tap();
    let cable = neighbour.inside(|| tun::attach_link(&neighbour.device()).unwrap().unwrap());
    let passes = || {
        let frame =
            [&[0; VIRTIO_BYTES][..], &[255; 6], &mac_of(&neighbour), &vlan::tag(1), &[9; 50]];
        (&cable).write_all(&frame.concat()).unwrap();
        neighbour.ping(parent.address(), "");
        nic.longest.swap(0, Relaxed) > 0
    };
    let trunk = json!({"port_id": parent.port["id"], "sub_ports": [subport(&inner.port, 1)]});
    let trunk = tenant.create(&cloud, "trunk", trunk);
    cloud.settle();
    assert!(!passes() && !passes(), "the frame has reached the subport's network");
    cloud.call(Request::delete(format!("/v2.0/trunks/{}", id(&trunk))));
    eventually("it passes without the trunk", passes);
}

#[test]
fn subports_keep_their_connections_through_live_migrations_that_nothing_records() {
    migrate_twice(|_| ());
}

#[test]
fn a_subport_is_reached_after_a_live_migration_although_its_nic_is_not_promiscuous() {
    let version = Command::new("qemu-system-x86_64").arg("--version").output();
    let has_bug = version.is_ok_and(|it| it.stdout.starts_with(b"QEMU emulator version 7.2."));
    migrate_twice(|is_reached| {
        let is_reached = is_reached();
        match has_bug {
            true => expect_failure("a-guests-nic-drops-tagged-frames", || assert!(is_reached)),
            false => assert!(is_reached),
        }
    });
}

/// `then` may ask whether the subport takes a call once its NIC is no longer promiscuous.
fn migrate_twice(then: impl FnOnce(&mut dyn FnMut() -> bool)) {
    let Some(mut cloud) = qemu::is_installed().then(Cloud::start).flatten() else { return };
    let mut hosts = ["host-0", "host-1"].map(|name| Hypervisor::new(&mut cloud, name));
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.2.0.20", "host-2");
    let (parent, inner) =
        (tenant.port(&cloud, "10.1.0.10", "host-0"), tenant.port(&cloud, "10.2.0.10", ""));
    let mut vm = hosts[0].boot(&parent);
    let trunk = tenant.create(
        &cloud,
        "trunk",
        json!({"port_id": parent["id"], "sub_ports": [subport(&inner, 100)]}),
    );
    vm.run(&format!(
        "ip route del default; ip link add link eth0 name inner type vlan id 100; \
         ip link set inner address {}; ip link set inner up; udhcpc -i inner -f -q -T 1 -t 60 -O mtu -s /lease",
        inner["mac_address"]
    ));
    // QEMU 7.2 empties the NIC's VLAN filter in a migration.
    vm.run("ip link set eth0 promisc on");
    vm.run(&format!("nc -ll -p {OPEN_PORT} -e cat &"));
    vm.run(&format!("until netstat -ltn | grep -q :{OPEN_PORT}; do sleep 0.1; done"));
    let listener = cloud.internet.inside(|| TcpListener::bind((SERVER, 0)).unwrap());
    listener.set_nonblocking(true).unwrap();
    let (mut open, address) = (Vec::new(), ([10, 2, 0, 10], OPEN_PORT).into());
    let bindings = format!("/v2.0/ports/{}/bindings", id(&parent));

    for has_store in [true, false] {
        vm.run(&format!("nc {SERVER} {} -e cat &", listener.local_addr().unwrap().port()));
        eventually("the guest calls through NAT", || {
            listener.accept().map(|it| open.push(it.0)).is_ok()
        });
        open.push(peer.inside(|| TcpStream::connect_timeout(&address, PATIENCE).unwrap()));
        cloud.call(Request::post(&bindings, &json!({"binding": {"host": hosts[1].name}})));
        cloud.settle();
        let mut target = hosts[1].receive(&vm);
        let figure = |cloud: &Cloud, name| {
            cloud.counters(hosts[1].name).unwrap_or_default().pointer(name).cloned()
        };
        eventually("the new host has the TAP", || {
            figure(&cloud, "/gauges/devices_attached") == Some(json!(2))
        });
        if !has_store {
            cloud.kill("store-0");
        }
        vm.migrate_to(&mut target);
        vm = target;
        eventually("both ports have moved", || {
            figure(&cloud, "/counters/moves_started_by_guests") == Some(json!(2))
        });
        assert_alive(&open, "before the store knows of the move");
        vm.run(&format!("ping -c 1 -w 60 {SERVER}"));
        if has_store {
            cloud.call(Request::put(format!("{bindings}/{}/activate", hosts[1].name), &json!({})));
            cloud.call(Request::delete(format!("{bindings}/{}", hosts[0].name)));
            await_status(&cloud, "trunk", &trunk, "ACTIVE");
        }
        hosts.reverse();
    }
    cloud.kill(hosts[0].name);
    hosts[0].start_agent(&mut cloud);
    assert_alive(&open, "after a restart without the store");
    then(&mut || {
        vm.run("ip link set eth0 promisc off");
        peer.inside(|| TcpStream::connect_timeout(&address, Duration::from_secs(10)).is_ok())
    });
}
