//! Gateways behind a real border router: announcing, draining, stopping and zones.

mod figures;
mod site;
mod streams;
mod upgrade;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, TcpListener, TcpStream},
    thread::{self, sleep},
    time::Duration,
};

use meshgate_client::Request;
use rustix::process::Signal;
use serde_json::json;

use self::{
    site::{SERVERS, Site},
    streams::{Streams, echo},
};
use crate::{
    PATIENCE,
    cloud::Cloud,
    eventually,
    guest::Guest,
    ipv6,
    losses::Losses,
    migration::assert_alive,
    tenant::{OPEN_PORT, Tenant},
};

/// Guests on the first two hosts. Both call out by IPv6, the first by source NAT too, and the second is
/// called at its floating IP.
fn traffic(cloud: &Cloud, gap: Duration) -> (Tenant, [Guest; 2], Streams) {
    let tenant = Tenant::new(cloud, "a");
    ipv6::add_subnet(cloud, &tenant, 0, "slaac", None);
    let guests = [0, 1].map(|n| ipv6::boot(cloud, &tenant, 0, &format!("host-{n}"), n + 1));
    guests.iter().for_each(|guest| _ = ipv6::await_address(cloud, guest));
    let floating = tenant.floating_ip(cloud, &guests[1]).into();
    let [server4, server6]: [IpAddr; 2] = SERVERS.map(|it| it.parse().unwrap());
    echo(&cloud.internet, server4);
    echo(&cloud.internet, server6);
    echo(&guests[1], guests[1].address().into());
    let paths = [
        (&*guests[0], server4),
        (&guests[0], server6),
        (&guests[1], server6),
        (&cloud.internet, floating),
    ];
    let streams = Streams::open(&paths, gap);
    (tenant, guests, streams)
}

/// Connections from the outside to a balancer whose members are the guests.
fn balanced_connections(cloud: &Cloud, tenant: &Tenant, guests: &[Guest; 2]) -> Vec<TcpStream> {
    let members = guests.each_ref().map(|guest| {
        let listener =
            guest.inside(|| TcpListener::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
        thread::spawn(move || {
            while let Ok((stream, _)) = listener.accept() {
                thread::spawn(move || io::copy(&mut &stream, &mut &stream));
            }
        });
        json!({"address": guest.address(), "protocol_port": OPEN_PORT})
    });
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members});
    let tree = json!({"loadbalancer": {
        "vip_subnet_id": guests[0].port["fixed_ips"][0]["subnet_id"],
        "listeners": [{"protocol": "TCP", "protocol_port": 80, "default_pool": pool}],
    }});
    let made = cloud.call(Request::post("/load-balancer/v2/lbaas/loadbalancers", &tree));
    let public =
        tenant.floating_ip(cloud, &Guest::new(json!({"id": made["loadbalancer"]["vip_port_id"]})));
    let open = |_| {
        let stream = TcpStream::connect_timeout(&(public, 80).into(), PATIENCE).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream
    };
    cloud.internet.inside(|| (0..20).map(open).collect())
}

/// BFD is slower than as shipped, so that a busy machine's stall withdraws nothing.
fn patient_site() -> Option<Site> {
    Site::start(1_000)
}

const GAP: Duration = Duration::from_millis(20);

#[test]
fn a_drain_and_a_rolling_restart_lose_no_packet() {
    let Some(mut site) = patient_site() else { return };
    let (tenant, guests, streams) = traffic(&site.cloud, GAP);
    let connections = balanced_connections(&site.cloud, &tenant, &guests);
    site.cloud.operate("zone east gateway-0 host-0 host-1");
    let await_senders = |site: &Site, is_right: fn([bool; 3]) -> bool| {
        let sent = || [0, 1, 2].map(|n| site.counters(n)["counters"]["outbound"].take());
        eventually("the hosts use the right gateways", || {
            let before = sent();
            sleep(25 * GAP);
            let after = sent();
            is_right([0, 1, 2].map(|n| before[n] != after[n]))
        });
    };
    let mut losses = Losses::at(&site.cloud, &["host-0", "host-1"]);
    site.gateways.iter().for_each(|it| it.have_watched(&mut losses));
    let loss = streams.loss_during(|| {
        await_senders(&site, |used| used == [true, false, false]);
        site.cloud.operate("drain gateway-0");
        losses.count();
        site.gateways[0].agent.kill();
        assert_alive(&connections, "after a drain");
        site.gateways[0].start_agent();
        site.gateways[0].have_watched(&mut losses);
        eventually("it is back, and still drained", || {
            site.cloud.meshgate("status").1.contains("drained")
                && site.counters(0)["gauges"]["med"] == 25
        });
        site.cloud.operate("undrain gateway-0");
        site.await_next_hops(&[0, 1, 2]);
        await_senders(&site, |used| used == [true, false, false]);
    });
    assert!(losses.are_excused(&loss.lost), "a drain: {loss}");

    let recorded = |site: &Site| site.counters(0)["gauges"]["nat_record_flows"].as_u64().unwrap();
    let before = recorded(&site);
    let loss = streams.loss_during(|| {
        for gateway in &mut site.gateways[..2] {
            gateway.stop(|| losses.count());
            gateway.start_agent();
            gateway.have_watched(&mut losses);
        }
    });
    assert!(losses.are_excused(&loss.lost), "restarts: {loss}");
    assert!(before > 0 && recorded(&site) >= before);
    assert_alive(&connections, "after restarts");

    // A drained gateway is the last resort.
    site.cloud.operate("drain gateway-0");
    site.gateways[1..].iter_mut().for_each(|it| it.agent.kill());
    guests[0].ping(SERVERS[0], "");
}

#[test]
fn a_drain_leaves_a_border_router_with_frrs_defaults_its_ipv6_route_throughout() {
    let Some(site) = patient_site() else { return };
    assert!(!site.drain_deletes_ipv6_route());
    drop(site);
    let Some(site) = Site::start_with(1_000, "") else { return };
    let is_deleted = site.drain_deletes_ipv6_route();
    if site.vtysh("show version").contains("FRRouting 8.4") {
        meshgate_testkit::expect_failure("frr-loses-ipv6-in-a-drain", || assert!(!is_deleted));
    }
}

#[test]
fn the_border_router_leaves_a_gateway_that_is_frozen_unwatched_or_cut_off() {
    let Some(mut site) = patient_site() else { return };
    let is_announced = |site: &Site| site.vtysh("show bgp ipv4 unicast").contains("203.0.113.10");
    assert!(is_announced(&site));
    site.gateways[0].agent.signal(Signal::STOP);
    eventually("a frozen agent is withdrawn", || !is_announced(&site));
    site.await_next_hops(&[1, 2]);
    site.gateways[0].agent.signal(Signal::CONT);

    site.gateways[1].kill_announcer();
    site.await_next_hops(&[0, 2]);
    site.gateways[1].start_announcer();

    site.await_next_hops(&[0, 1, 2]);
    let table = || site.gateways[1].machine.run("ip route show table 77");
    let before = table();
    site.gateways[1].machine.run("ip route flush table 77");
    eventually("routes that another program has removed are back", || table() == before);

    // The link keeps its carrier, and BGP's own timer outlasts the test's patience.
    eventually("BFD is up", || site.vtysh("show bfd peers brief").matches(" up").count() == 6);
    site.cloud.internet.run("ip link set gw2 nomaster");
    site.await_next_hops(&[0, 1]);
}

#[test]
fn a_bad_drain_or_zone_names_its_cause_and_changes_nothing() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let server = crate::cloud::SERVER.into();
    echo(&cloud.internet, server);
    // A static route, which goes before the agents' own.
    cloud.fleet.run("ip route add 198.18.0.0/15 dev outside0 table 100; ip rule add lookup 100");
    Streams::open(&[(&guest, server)], GAP).loss_during(|| {
        let (code, text) = cloud.meshgate("drain gateway-0 --timeout 0");
        assert!(code == 1 && text.contains("from the border router"), "{text}");
    });
    let state = || {
        let all = cloud.call(Request::get("/meshgate/v1/hosts"))["hosts"].take();
        Vec::from_iter(all.as_array().unwrap().iter().map(|it| json!([it["zone"], it["drained"]])))
    };
    let before = state();
    for (command, cause) in [
        ("drain gateway-1", "No gateway would be left"),
        ("drain host-0", "not a gateway"),
        ("undrain gateway-9", "not enrolled"),
        ("zone east host-0 host-9", "host-9 is not enrolled"),
        ("zone east/1 host-0", "letters, digits"),
    ] {
        let (code, text) = cloud.meshgate(command);
        assert!(code == 4 && text.contains(cause), "{command}: {text}");
    }
    assert_eq!(state(), before);
}
