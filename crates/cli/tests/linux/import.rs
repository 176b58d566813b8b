//! The switch-over of docs/operating/moving-in.md, and the way back. A Linux bridge stands for the old network.

#[path = "../commands/neutron.rs"]
mod neutron;

use std::{
    net::{Ipv4Addr, UdpSocket},
    sync::Mutex,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::json;

use self::neutron::Neutron;
use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    namespace::Namespace,
    tenant::id,
};

/// Both tests import the same ports, and an agent looks for its devices in every namespace.
static ALONE: Mutex<()> = Mutex::new(());

#[test]
fn running_guests_are_switched_over_on_their_own_devices_and_back() {
    let _alone = ALONE.lock();
    let Some(cloud) = Cloud::start() else { return };
    let public = cloud.call(Request::get("/v2.0/networks"));
    cloud.call(Request::delete(format!("/v2.0/networks/{}", id(&public["networks"][0]))));
    let meshgate = |line: &str| {
        let (program, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        cloud.fleet.run(&format!("{program} {line} --dir {dir}"))
    };
    let neutron = Neutron::start();
    let guests = ["red-0", "red-1", "red-abroad"].map(|it| Guest::new(neutron.named("ports", it)));
    let on_devices = |script: &str| {
        guests.iter().for_each(|it| _ = cloud.fleet.run(&script.replace("TAP", &it.device())));
    };
    cloud.fleet.run("ip link add br-int up type bridge");
    for guest in &guests {
        guest.plug_veth(&cloud);
        let (mac, [a, b, c, d]) = (&guest.port["mac_address"], guest.address().octets());
        guest.run(&format!(
            "ip link set eth0 address {mac} mtu 1370 up
             ip address add {a}.{b}.{c}.{d}/24 dev eth0
             ip route add default via {a}.{b}.{c}.1"
        ));
    }
    on_devices("ip link set TAP master br-int");
    let [first, second, abroad] = &guests;
    let shown = |it: &Guest| cloud.call(Request::get(format!("/v2.0/ports/{}", id(&it.port))));
    let without_device =
        || cloud.call(Request::get("/meshgate/v1/status"))["ports_without_device"].to_string();

    meshgate(&neutron.import());
    eventually("the hosts have looked", || {
        guests.iter().all(|it| without_device().contains(id(&it.port)))
    });
    first.exchange(second.address(), second);
    let counters = || cloud.counters("host-0").unwrap()["counters"].take();
    let has_asked_for_ranges = || counters()["range_asks_sent"].as_u64() > Some(0);
    assert!(!has_asked_for_ranges());

    on_devices("ip link set TAP nomaster");
    eventually("all are active", || {
        guests.iter().all(|it| shown(it)["port"]["status"] == "ACTIVE")
    });
    first.exchange(second.address(), second);
    let router = &neutron.named("routers", "red")["external_gateway_info"]["external_fixed_ips"];
    assert_eq!(first.exchange(SERVER, &cloud.internet), router[0]["ip_address"]);
    assert!(has_asked_for_ranges(), "{}", counters());
    let floating = &neutron.named("floatingips", "abroad")["floating_ip_address"];
    assert_eq!(abroad.exchange(SERVER, &cloud.internet), *floating);
    let trace = meshgate(&format!("trace {} red-1 --icmp --json", id(&first.port)));
    assert!(trace.contains(id(&second.port)), "{trace}");
    let (open, _) = first.call(SERVER, &cloud.internet);
    let (flows, ends) = (meshgate("flows red-0"), [open.local_addr(), open.peer_addr()]);
    assert!(ends.into_iter().all(|it| flows.contains(&it.unwrap().to_string())), "{flows}");

    meshgate("import --undo");
    cloud.settle();
    eventually("the agents have left only their first filter", || {
        let filters =
            |it: &Guest| cloud.fleet.run(&format!("tc filter show dev {} egress", it.device()));
        [first, second].into_iter().all(|it| filters(it).is_empty())
    });
    on_devices("tc qdisc delete dev TAP parent ffff:fff1; ip link set TAP master br-int");
    first.exchange(second.address(), second);
}

#[test]
fn a_switched_guest_stays_off_its_old_network_on_any_device_and_any_host() {
    let _alone = ALONE.lock();
    let Some(mut cloud) = Cloud::start() else { return };
    let public = cloud.call(Request::get("/v2.0/networks"));
    cloud.call(Request::delete(format!("/v2.0/networks/{}", id(&public["networks"][0]))));
    let neutron = Neutron::start();
    let (guest, old) = (Guest::new(neutron.named("ports", "red-0")), Namespace::new());
    let (device, path) = (guest.device(), format!("/v2.0/ports/{}", id(&guest.port)));
    let (mac, address @ [a, b, c, _]) = (&guest.port["mac_address"], guest.address().octets());
    cloud.fleet.run(&format!(
        "ip link add br-int up type bridge; ip link add qvb up master br-int type veth peer eth0 netns {}",
        old.name
    ));
    old.run(&format!(
        "ip link set eth0 up; ip address add {a}.{b}.{c}.77/24 dev eth0; ip neighbour add {} lladdr {mac} dev eth0",
        guest.address()
    ));
    let plug = |cloud: &Cloud| {
        guest.plug_veth(cloud);
        cloud.fleet.run(&format!("ip link set {device} master br-int"));
        guest.run(&format!(
            "ip link set eth0 address {mac} mtu 1370 up; ip address add {}/24 dev eth0; ip route add default via {a}.{b}.{c}.1",
            guest.address()
        ));
    };
    let listener = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 9)).unwrap());
    let caller = old.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    listener.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let old_network_reaches_it = || {
        caller.send_to(b"old", (Ipv4Addr::from(address), 9)).unwrap();
        listener.receive(&mut [0; 8]).is_ok()
    };
    let is_bridged =
        |cloud: &Cloud| cloud.fleet.run(&format!("ip link show {device}")).contains("master");
    plug(&cloud);
    cloud.operate(&neutron.import());
    eventually("it is on the old network", old_network_reaches_it);
    eventually("its host has looked", || {
        cloud.call(Request::get("/meshgate/v1/status"))["ports_without_device"]
            .to_string()
            .contains(id(&guest.port))
    });
    cloud.fleet.run(&format!("ip link set {device} nomaster"));
    guest.exchange(SERVER, &cloud.internet);

    // libvirt puts a running guest's device back.
    eventually("it has both filters", || {
        cloud.fleet.run(&format!("tc filter show dev {device} egress")).contains("bpf")
    });
    let host = guest.port["binding:host_id"].as_str().unwrap();
    cloud.kill(host);
    cloud.fleet.run(&format!("ip link set {device} master br-int"));
    assert!(!(0..3).any(|_| old_network_reaches_it()));
    cloud.restart(host);
    eventually("it is out again", || !is_bridged(&cloud));
    guest.exchange(SERVER, &cloud.internet);

    // Neither a new device nor an agent that starts has any mark to go by.
    let log = cloud.dir.path().join(format!("logs/{host}-again.log"));
    eventually("the store has the switch-over", || {
        std::fs::read_to_string(&log).unwrap().contains("the store has its switch-over")
    });
    cloud.kill(host);
    cloud.fleet.run(&format!("ip link delete {device}"));
    plug(&cloud);
    let other = if host == "host-0" { "host-1" } else { "host-0" };
    cloud.call(Request::put(&path, &json!({"port": {"binding:host_id": other}})));
    eventually("another host takes its new device out", || !is_bridged(&cloud));
    guest.exchange(SERVER, &cloud.internet);
    assert!(!old_network_reaches_it());
}
