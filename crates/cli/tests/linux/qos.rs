//! QoS policies. A busy machine can only be slower, so `benchmarks/one-host/ratio.py` shows that a limit is reached.

use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    ipv6,
    sharing::{boot, share},
    tenant::{OPEN_PORT, Tenant, id},
};

/// A megabyte takes 1.05 s at 8 Mbit/s, less one burst.
const LEAST_TIME: Duration = Duration::from_millis(950);

/// One of the admin's project, with one rule. Returns its id and the rule's path.
pub fn policy(cloud: &Cloud, kind: &str, rule: Value) -> (String, String) {
    let policy = cloud.call(Request::post("/v2.0/qos/policies", &json!({"policy": {}})));
    let rules = format!("/v2.0/qos/policies/{}/{kind}s", id(&policy["policy"]));
    let rule = cloud.call(Request::post(&rules, &json!({kind: rule})));
    (id(&policy["policy"]).into(), format!("{rules}/{}", id(&rule[kind])))
}

pub fn apply(cloud: &Cloud, (kind, id): (&str, &Value), policy: &str) {
    let path = format!("/v2.0/{kind}s/{}", id.as_str().unwrap());
    cloud.call(Request::put(path, &json!({kind: {"qos_policy_id": policy}})));
    cloud.settle();
}

fn apply_to_router(cloud: &Cloud, tenant: &Tenant, policy: &str) {
    let info = json!({"network_id": cloud.manifest["public_network"], "qos_policy_id": policy});
    let path = format!("/v2.0/routers/{}", id(&tenant.router));
    cloud.call(Request::put(path, &json!({"router": {"external_gateway_info": info}})));
    cloud.settle();
}

fn three_guests(cloud: &Cloud) -> [Guest; 3] {
    let tenant = Tenant::new(cloud, "a");
    [("10.1.0.10", "host-0"), ("10.1.0.11", "host-0"), ("10.2.0.10", "host-1")]
        .map(|(address, host)| tenant.boot(cloud, address, host))
}

#[test]
fn a_bandwidth_limit_holds_each_way_on_every_path_and_keeps_every_byte() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [guest, near, far] = &three_guests(&cloud);
    let (limit, rule) = policy(&cloud, "bandwidth_limit_rule", json!({"max_kbps": 8_000}));
    apply(&cloud, ("port", &guest.port["id"]), &limit);
    let is_limited = |case, exchange: &dyn Fn() -> String| {
        let began = Instant::now();
        exchange();
        assert!(began.elapsed() > LEAST_TIME, "{case}: {:?}", began.elapsed());
    };
    for direction in ["egress", "ingress"] {
        cloud.call(Request::put(&rule, &json!({"bandwidth_limit_rule": {"direction": direction}})));
        cloud.settle();
        is_limited(direction, &|| guest.exchange(near.address(), near));
        is_limited(direction, &|| guest.exchange(far.address(), far));
        is_limited(direction, &|| guest.exchange(SERVER, &cloud.internet));
    }
    let path = format!("/v2.0/ports/{}", id(&guest.port));
    cloud.call(Request::put(path, &json!({"port": {"binding:host_id": "host-2"}})));
    eventually("the guest has moved", || {
        cloud.counters("host-2").unwrap()["gauges"]["devices_attached"] == 1
    });
    cloud.settle();
    ["store-0", "host-2"].into_iter().for_each(|it| cloud.kill(it));
    cloud.restart("host-2");
    guest.ping(far.address(), "");
    is_limited("a move, and a restart without the store", &|| guest.exchange(far.address(), far));
}

#[test]
fn a_routers_limit_holds_for_all_its_hosts_together_and_a_floating_ips_replaces_it() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    share(&cloud, &owner.networks[0]);
    let guests = [(&owner, "host-0"), (&owner, "host-1"), (&a, "host-2")]
        .map(|(tenant, host)| boot(&cloud, tenant, (&owner.networks[0], host), json!({})));
    let floating = a.floating_ip(&cloud, &guests[2]);
    let (limit, _) = policy(&cloud, "packet_rate_limit_rule", json!({"max_kpps": 1}));
    apply_to_router(&cloud, &owner, &limit);

    let senders = guests.each_ref().map(|it| it.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap()));
    let receiver = cloud.internet.inside(|| UdpSocket::bind((SERVER, OPEN_PORT)).unwrap());
    receiver.set_nonblocking(true).unwrap();
    let (began, mut received) = (Instant::now(), 0);
    while received < 2_500 {
        senders.iter().cycle().take(9).for_each(|it| _ = it.send_to(&[0], (SERVER, OPEN_PORT)));
        std::thread::sleep(Duration::from_millis(2));
        received += std::iter::from_fn(|| receiver.receive(&mut [0]).ok()).count();
        assert!(began.elapsed() < crate::PATIENCE, "only {received} have come");
    }
    // With the whole limit for each host it would take 0.8 s.
    assert!(began.elapsed() > Duration::from_millis(1_500), "{:?}", began.elapsed());

    let (limit, rule) = policy(&cloud, "bandwidth_limit_rule", json!({"max_kbps": 8_000}));
    let found =
        cloud.call(Request::get(format!("/v2.0/floatingips?floating_ip_address={floating}")));
    let path = format!("/v2.0/floatingips/{}", id(&found["floatingips"][0]));
    for (policy, whose) in
        [(Some(&limit), "floating IP"), (None, "router"), (Some(&limit), "floating IP")]
    {
        cloud.call(Request::put(&path, &json!({"floatingip": {"qos_policy_id": policy}})));
        cloud.settle();
        let trace = cloud.operate(&format!("trace {} {SERVER} --icmp", id(&guests[2].port)));
        assert!(trace.contains(&format!("for the {whose} it waits")), "{trace}");
    }
    let is_limited = |cloud: &Cloud| {
        let began = Instant::now();
        cloud.internet.exchange(floating, &guests[2]);
        assert!(began.elapsed() > LEAST_TIME, "{:?}", began.elapsed());
    };
    is_limited(&cloud);
    cloud.call(Request::put(&rule, &json!({"bandwidth_limit_rule": {"direction": "ingress"}})));
    cloud.settle();
    ["store-0", "host-2"].into_iter().for_each(|it| cloud.kill(it));
    cloud.restart("host-2");
    cloud.internet.ping(floating, "-s 20000 -M dont");
    is_limited(&cloud);
}

#[test]
fn a_routers_limit_holds_for_the_ipv6_of_a_port_without_flows() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    ipv6::enable(&cloud);
    ipv6::add_subnet(&cloud, &tenant, 0, "slaac", None);
    let path = format!("/v2.0/security-groups/{}", tenant.group.as_str().unwrap());
    cloud.call(Request::put(path, &json!({"security_group": {"stateful": false}})));
    let rule =
        json!({"security_group_id": tenant.group, "direction": "ingress", "ethertype": "IPv6"});
    tenant.create(&cloud, "security_group_rule", rule);
    let guest = ipv6::boot(&cloud, &tenant, 0, "host-0", 1);
    let address = ipv6::await_address(&cloud, &guest);
    for direction in ["egress", "ingress"] {
        let rule = json!({"max_kbps": 8_000, "direction": direction});
        apply_to_router(&cloud, &tenant, &policy(&cloud, "bandwidth_limit_rule", rule).0);
        let began = Instant::now();
        cloud.internet.exchange(address, &guest);
        assert!(began.elapsed() > LEAST_TIME, "{direction}: {:?}", began.elapsed());
    }
    assert_eq!(cloud.flows("host-0", &guest.port).len(), 0);
}

#[test]
fn a_packet_rate_limit_drops_what_its_queue_has_no_room_for() {
    let Some(cloud) = Cloud::start() else { return };
    let [guest, _, far] = &three_guests(&cloud);
    let (limit, _) = policy(&cloud, "packet_rate_limit_rule", json!({"max_kpps": 1}));
    apply(&cloud, ("network", &guest.port["network_id"]), &limit);
    guest.ping(far.address(), "");
    let [sender, receiver] =
        [guest, far].map(|it| it.inside(|| UdpSocket::bind((it.address(), OPEN_PORT)).unwrap()));
    receiver.set_nonblocking(true).unwrap();
    let (began, mut received) = (Instant::now(), 0);
    eventually("some have passed, and some were dropped", || {
        (0..200).for_each(|_| _ = sender.send_to(&[0], (far.address(), OPEN_PORT)));
        received += std::iter::from_fn(|| receiver.receive(&mut [0]).ok()).count() as u128;
        assert!(
            received <= began.elapsed().as_millis() + 20,
            "{received} in {:?}",
            began.elapsed()
        );
        received > 100 && cloud.drops("host-0", &["qos_limit"]) > Some(0)
    });
}

#[test]
fn a_ports_dscp_replaces_its_networks_and_the_guests_own_and_leaves_ecn() {
    let Some(cloud) = Cloud::start() else { return };
    let [guest, near, far] = &three_guests(&cloud);
    for (whose, mark) in
        [(("network", &guest.port["network_id"]), 10), (("port", &near.port["id"]), 46)]
    {
        apply(&cloud, whose, &policy(&cloud, "dscp_marking_rule", json!({"dscp_mark": mark})).0);
    }
    let mark = policy(&cloud, "dscp_marking_rule", json!({"dscp_mark": 8})).0;
    let floating = json!({"floating_network_id": cloud.manifest["public_network"], "port_id": near.port["id"], "qos_policy_id": mark});
    cloud.call(Request::post("/v2.0/floatingips", &json!({"floatingip": floating})));
    cloud.settle();
    for (sender, inside, outside) in [(guest, "af11", "af11"), (near, "ef", "cs1")] {
        for (address, receiver, mark) in
            [(far.address(), &**far, inside), (SERVER, &cloud.internet, outside)]
        {
            receiver.run(&format!(
                "nft 'flush ruleset; table ip t {{ chain in {{ type filter hook input priority 0; policy drop
                     ip protocol tcp ip dscp {mark} accept; ip dscp {mark} ip ecn ect0 accept; }}; }}'"
            ));
            sender.ping(address, "-Q 0x22");
            sender.exchange(address, receiver);
        }
    }
}
