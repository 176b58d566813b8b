//! The switch-over of docs/operating/moving-in.md, and the way back. A Linux bridge stands for the old network.

#[path = "../commands/neutron.rs"]
mod neutron;

use meshgate_client::Request;

use self::neutron::Neutron;
use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    tenant::id,
};

#[test]
fn running_guests_are_switched_over_on_their_own_devices_and_back() {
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
    on_devices("tc qdisc delete dev TAP ingress; ip link set TAP master br-int");
    first.exchange(second.address(), second);
}
