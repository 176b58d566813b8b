//! Devices and dead hosts must not cost other tenants their packets.

use std::{fs, net::UdpSocket, thread, time::Duration};

use meshgate_client::Request;
use serde_json::json;

use crate::{
    cloud::Cloud,
    devices::restart_on_link_side,
    eventually,
    guest::Guest,
    tenant::{OPEN_PORT, Tenant},
};

fn gauge(cloud: &Cloud, name: &str) -> Option<u64> {
    cloud.counters("host-1")?["gauges"][name].as_u64()
}

#[test]
fn a_device_that_is_down_is_left_alone_until_it_is_up() {
    let Some(mut cloud) = Cloud::start() else { return };
    restart_on_link_side(&mut cloud);
    let device = Guest::new(Tenant::new(&cloud, "a").port(&cloud, "10.1.0.11", "host-1")).device();
    cloud.fleet.run(&format!("ip link add {device} up type veth peer inner"));
    eventually("the agent has it", || gauge(&cloud, "devices_attached") == Some(1));
    cloud.fleet.run(&format!("ip link set {device} down"));
    eventually("the agent lets go", || gauge(&cloud, "devices_attached") == Some(0));
    thread::sleep(Duration::from_millis(500));
    cloud.fleet.run(&format!("ip link set {device} up"));
    eventually("the agent has it again", || gauge(&cloud, "devices_attached") == Some(1));
    let log = || fs::read_to_string(cloud.dir.path().join("logs/host-1-again.log")).unwrap();
    eventually("both are logged", || log().matches(" attached").count() >= 2);
    assert_eq!(log().matches("lost a device").count(), 1, "{}", log());
}

/// Opening a FIFO blocks until it has a writer, as a question to the kernel may.
#[test]
fn a_search_for_a_device_that_blocks_stops_no_packet() {
    let Some(mut cloud) = Cloud::start() else { return };
    let folder = cloud.dir.path().join("namespaces");
    fs::create_dir(&folder).unwrap();
    let path: &str = folder.to_str().unwrap().to_owned().leak();
    cloud.kill("host-1");
    cloud.restart_with("host-1", |word| if word.ends_with("/netns") { path } else { word });
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let guest = Guest::new(tenant.port(&cloud, "10.1.0.11", "host-1"));
    std::os::unix::fs::symlink(format!("/run/netns/{}", guest.name), folder.join("guest")).unwrap();
    guest.plug_tap();
    cloud.fleet.run(&format!("mkfifo {path}/blocks"));
    tenant.port(&cloud, "10.1.0.12", "host-1");
    peer.exchange(guest.address(), &guest);
}

/// A device in the agent's own namespace must never be found by way of `--tap-namespaces`.
#[test]
fn a_device_that_appears_during_a_search_gets_its_filter() {
    let Some(mut cloud) = Cloud::start() else { return };
    let folder = cloud.dir.path().join("namespaces");
    fs::create_dir(&folder).unwrap();
    let path: &str = folder.to_str().unwrap().to_owned().leak();
    cloud.kill("host-1");
    cloud.restart_with("host-1", |word| match word {
        "--taps" => "--taps=link",
        word if word.ends_with("/netns") => path,
        word => word,
    });
    let device = Guest::new(Tenant::new(&cloud, "a").port(&cloud, "10.1.0.11", "host-1")).device();
    // Each FIFO holds the search until it is opened for writing. The link is listed after both.
    let own = format!("/run/netns/{}", cloud.fleet.name);
    cloud.fleet.run(&format!(
        "cd {path}/..; mkdir new; cd new; touch a b c; set -- $(ls -f | grep '[abc]'); rm a b c
         for it in a b c; do if [ $it = $3 ]; then ln -s {own} $it; else mkfifo $it; fi; done
         mv -T ../new {path}; : > $1
         ip link add {device} up type veth peer inner
         mv $2 ../held; exec 3<>../held; rm $1; sleep 0.1"
    ));
    let filters = || cloud.fleet.run(&format!("tc filter show dev {device} ingress"));
    eventually("the agent's filter is there", || filters().contains("bpf"));
}

#[test]
fn datagrams_that_wait_for_dead_hosts_leave_room_for_the_others() {
    const DEAD: usize = 120;
    let Some(cloud) = Cloud::start() else { return };
    cloud.fleet.run(
        "ip link add underlay up type veth peer racks; ip link set racks up arp off
         ip address add 10.99.0.1/16 dev underlay
         echo 1 > /proc/sys/net/ipv4/conf/underlay/route_localnet
         echo 1000 > /proc/sys/net/ipv4/neigh/underlay/mcast_solicit",
    );
    let host = |n| json!({"name": format!("dead-{n}"), "tunnel": format!("10.99.1.{}:6081", n + 1), "role": "host"});
    cloud.call(Request::post(
        "/meshgate/v1/hosts",
        &json!({"hosts": Vec::from_iter((0..DEAD).map(host))}),
    ));
    let tenant = Tenant::new(&cloud, "a");
    let (sender, peer) =
        (tenant.boot(&cloud, "10.1.0.10", "host-1"), tenant.boot(&cloud, "10.1.0.11", "host-0"));
    let addresses = Vec::from_iter((0..DEAD).map(|n| format!("10.2.0.{}", n + 20)));
    for (n, address) in addresses.iter().enumerate() {
        tenant.port(&cloud, address, &format!("dead-{n}"));
    }
    let socket = sender.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap());
    for _ in 0..200 {
        addresses.iter().for_each(|to| drop(socket.send_to(&[0; 1200], (&to[..], OPEN_PORT))));
        thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(cloud.counters("host-1").unwrap()["drops"]["send_failed"], 0);
    sender.exchange(peer.address(), &peer);
}

#[test]
fn a_gateway_whose_tun_is_deleted_ends_so_that_its_unit_mends_it() {
    let Some(cloud) = Cloud::start() else { return };
    cloud.fleet.run("ip link delete outside0");
    eventually("the gateway has ended", || cloud.counters("gateway-0").is_none());
}

/// The last close of a packet socket is slow, so it must not be left to a process that is ending.
#[test]
fn an_agent_that_is_killed_leaves_its_packet_sockets_to_the_kernel() {
    let Some(mut cloud) = Cloud::start() else { return };
    if meshgate_sys::Keeper::open().is_err() {
        return meshgate_testkit::skip("io_uring");
    }
    restart_on_link_side(&mut cloud);
    let tenant = Tenant::new(&cloud, "a");
    for n in 10..110 {
        let port = tenant.port(&cloud, &format!("10.1.0.{n}"), "host-1");
        let device = format!("tap{:.11}", crate::tenant::id(&port));
        cloud.fleet.run(&format!("ip link add {device} up type veth peer inner{n}"));
    }
    eventually("the agent has them", || gauge(&cloud, "devices_attached") == Some(100));
    let sockets =
        || fs::read_to_string("/proc/thread-self/net/packet").unwrap().matches(" 0003 ").count();
    cloud.kill("host-1");
    assert!(sockets() > 0, "the agent has waited for each");
    eventually("the kernel has closed them", || sockets() == 0);
}
