//! IPv6 between guests, and with the outside.

use std::{
    io::ErrorKind,
    net::{Ipv6Addr, TcpListener, TcpStream},
    time::Duration,
};

use meshgate_client::Request;
use meshgate_model::Mac;
use serde_json::{Value, json};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    health,
    migration::assert_alive,
    tenant::{OPEN_PORT, Tenant, id},
};

pub const SERVER: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, 0, 2);
pub const MODES: [&str; 3] = ["slaac", "dhcpv6-stateless", "dhcpv6-stateful"];
const POOL: &str = "2001:db8:100::/48";

/// What the operator does. The gateways route the pool by themselves.
pub fn enable(cloud: &Cloud) {
    cloud.fleet.run(
        "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
         echo 1 > /proc/sys/net/ipv6/conf/all/ignore_routes_with_linkdown
         ip address add 2001:db8:ffff::1/64 dev border nodad",
    );
    cloud.internet.run(&format!(
        "ip address add {SERVER}/64 dev eth0 nodad; ip -6 route add default via 2001:db8:ffff::1"
    ));
    let pool = json!({"name": "public", "prefixes": [POOL], "shared": true, "is_default": true});
    cloud.call(Request::post("/v2.0/subnetpools", &json!({"subnetpool": pool})));
    eventually("the pool is routed", || {
        cloud.fleet.run("ip -6 route show proto 77").contains("outside")
    });
}

/// Adds a subnet to one of the tenant's networks and to its router. Without a `cidr`, it is from the default pool.
pub fn add_subnet(
    cloud: &Cloud,
    tenant: &Tenant,
    network: usize,
    mode: &str,
    cidr: Option<&str>,
) -> Value {
    let subnet = json!({
        "network_id": tenant.networks[network], "ip_version": 6, "cidr": cidr,
        "use_default_subnetpool": cidr.is_none(), "dns_nameservers": ["2001:db8::53"],
        "ipv6_address_mode": mode, "ipv6_ra_mode": mode,
    });
    let subnet = tenant.create(cloud, "subnet", subnet);
    interface(cloud, tenant, "add", &subnet);
    subnet
}

fn interface(cloud: &Cloud, tenant: &Tenant, verb: &str, subnet: &Value) {
    let path = format!("/v2.0/routers/{}/{verb}_router_interface", id(&tenant.router));
    cloud.call(Request::put(path, &json!({"subnet_id": subnet["id"]})));
    cloud.settle();
}

/// Lets in by IPv6 what the tenant's group lets in by IPv4.
pub fn open_firewall(cloud: &Cloud, tenant: &Tenant) {
    for (protocol, port) in [("icmp", None), ("tcp", Some(OPEN_PORT))] {
        let rule = json!({
            "security_group_id": tenant.group, "direction": "ingress", "ethertype": "IPv6",
            "protocol": protocol, "port_range_min": port, "port_range_max": port,
        });
        tenant.create(cloud, "security_group_rule", rule);
    }
    cloud.settle();
}

/// Those that the API now shows.
pub fn addresses(cloud: &Cloud, port: &Value) -> Vec<Ipv6Addr> {
    let port = cloud.call(Request::get(format!("/v2.0/ports/{}", id(port))));
    let ips = port["port"]["fixed_ips"].as_array().unwrap().iter();
    ips.filter_map(|ip| ip["ip_address"].as_str()?.parse().ok()).collect()
}

/// A dual-stack guest on a veth, which offers every offload.
pub fn boot(cloud: &Cloud, tenant: &Tenant, network: usize, host: &str, mac: u8) -> Guest {
    let port = json!({
        "network_id": tenant.networks[network], "security_groups": [tenant.group],
        "binding:host_id": host, "mac_address": Mac::openstack([0, 0, mac]).to_string(),
    });
    let guest = Guest::new(tenant.create(cloud, "port", port));
    cloud.settle();
    guest.plug_veth(cloud);
    guest.configure("eth0");
    guest
}

/// Waits until the guest has its address, has found no duplicate of it, and has its default route.
pub fn await_address(cloud: &Cloud, guest: &Guest) -> Ipv6Addr {
    let address = addresses(cloud, &guest.port)[0];
    eventually("the guest has its address", || {
        let shown = guest.run("ip -6 address; ip -6 route");
        shown.contains(&format!("{address}/"))
            && shown.contains("default")
            && !shown.contains("tentative")
    });
    address
}

/// What dhclient is told.
pub fn dhclient(guest: &Guest, flags: &str) -> String {
    eventually("it has a link-local address", || {
        guest.run("ip -6 address show dev eth0 -tentative").contains("fe80")
    });
    let folder = tempfile::tempdir().unwrap();
    guest.run(&format!(
        "cd {}; printf '#!/bin/sh\\nenv >>$0.log' >script; chmod +x script
         dhclient -6 -d {flags} -sf $PWD/script -cf /dev/null -lf $PWD/leases -pf $PWD/pid eth0 2>/dev/null &
         for _ in $(seq 600); do grep -qs new_dhcp6_server_id script.log && break; sleep 0.1; done
         kill $! 2>/dev/null || true; cat script.log",
        folder.path().display()
    ))
}

fn assert_closed(
    callers: &[&crate::namespace::Namespace],
    address: Ipv6Addr,
    port: u16,
    callee: &Guest,
) {
    // One for all callers: another test's fork can keep a closed listener's port for a moment.
    let _listener = callee.inside(|| TcpListener::bind((address, port)).unwrap());
    let call = || TcpStream::connect_timeout(&(address, port).into(), Duration::from_millis(300));
    for caller in callers {
        assert_eq!(caller.inside(call).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}

#[test]
fn guests_get_addresses_in_each_mode_and_reach_each_other_and_the_outside() {
    let Some(mut cloud) = Cloud::start_if_installed(&["dhclient"]) else { return };
    enable(&cloud);
    let (tenant, other) = (Tenant::new(&cloud, "a"), Tenant::new(&cloud, "b"));
    for ((tenant, network), mode) in
        [(&tenant, 0), (&other, 0), (&tenant, 1)].into_iter().zip(MODES)
    {
        add_subnet(&cloud, tenant, network, mode, None);
    }
    let (first, neighbour) =
        (boot(&cloud, &tenant, 0, "host-0", 1), boot(&cloud, &tenant, 0, "host-1", 2));
    let (stranger, routed) =
        (boot(&cloud, &other, 0, "host-1", 3), boot(&cloud, &tenant, 1, "host-2", 4));

    assert!(dhclient(&stranger, "-S").contains("new_dhcp6_name_servers=2001:db8::53\n"));
    let leased = addresses(&cloud, &routed.port)[0];
    assert!(dhclient(&routed, "").contains(&format!("new_ip6_address={leased}\n")));
    routed.run(&format!("ip address add {leased}/128 dev eth0"));
    let [own, near, foreign, _] =
        [&first, &neighbour, &stranger, &routed].map(|it| await_address(&cloud, it));

    // IPv4's rules admit no IPv6.
    assert_closed(&[&first, &cloud.internet], near, OPEN_PORT, &neighbour);
    open_firewall(&cloud, &tenant);
    open_firewall(&cloud, &other);
    for (address, callee, ttl) in [
        (near, &*neighbour, 64),
        (leased, &routed, 63),
        (foreign, &stranger, 62),
        (SERVER, &cloud.internet, 62),
    ] {
        assert!(first.ping(address, "").contains(&format!("ttl={ttl}")), "{address}");
        first.ping(address, "-s 5000");
        assert_eq!(first.exchange(address, callee), own.to_string());
    }
    assert_eq!(cloud.internet.exchange(leased, &routed), SERVER.to_string());
    assert_closed(&[&cloud.internet], leased, OPEN_PORT + 1, &routed);
    assert!(cloud.internet.run(&format!("ip route get {own}")).contains("mtu 1370"));

    let router = Ipv6Addr::from_bits(own.to_bits() >> 64 << 64 | 1);
    cloud.internet.ping(router, "");
    first.ping("$(ip -6 route show default | cut -d' ' -f3)%eth0", "");
    first.ping(format!("{}%eth0", Mac::openstack([0, 0, 2]).link_local()), "");
    eventually("the router reports the hop limit", || {
        let said = first.try_run(&format!("ping -n -c 1 -W 1 -t 1 {leased}")).unwrap_err();
        said.contains(&format!("From {router} icmp_seq=1 Time exceeded"))
    });

    let trace = |from: &str, to: &str, flags: &str| {
        let (program, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        cloud.fleet.try_run(&format!("{program} trace --dir {dir} {from} {to} {flags}"))
    };
    assert!(
        trace(id(&first.port), id(&stranger.port), "-6 --icmp")
            .unwrap()
            .contains("is routed to this project")
    );
    trace(&SERVER.to_string(), id(&first.port), &format!("--tcp {OPEN_PORT}")).unwrap();
    assert!(
        trace(id(&first.port), &leased.to_string(), "--udp 1").unwrap_err().contains("no rule")
    );

    let connections = [first.call(SERVER, &cloud.internet).0, neighbour.call(own, &first).0];
    cloud.kill("host-0");
    cloud.restart("host-0");
    assert_alive(&connections, "after a restart");
    assert!(
        cloud
            .flows("host-0", &first.port)
            .iter()
            .any(|it| it.to_string().contains(&SERVER.to_string()))
    );
}

#[test]
fn private_prefixes_stay_in_their_tenant_and_no_guest_poses_as_another_or_as_a_router() {
    let Some(cloud) = Cloud::start_if_installed(&["python3"]) else { return };
    let tenants = ["a", "b"].map(|name| Tenant::new(&cloud, name));
    let subnets =
        tenants.each_ref().map(|it| add_subnet(&cloud, it, 0, "slaac", Some("fd00:1::/64")));
    tenants.iter().for_each(|it| open_firewall(&cloud, it));
    let (caller, callee) =
        (boot(&cloud, &tenants[0], 0, "host-0", 1), boot(&cloud, &tenants[0], 0, "host-1", 2));
    let twin = boot(&cloud, &tenants[1], 0, "host-1", 2);
    let [own, address, same] = [&caller, &callee, &twin].map(|it| await_address(&cloud, it));
    assert_eq!(address, same);
    assert_eq!(caller.exchange(address, &callee), own.to_string());
    assert!(cloud.flows("host-1", &twin.port).is_empty());

    let call = || TcpStream::connect_timeout(&(SERVER, OPEN_PORT).into(), crate::PATIENCE);
    assert_eq!(caller.inside(call).unwrap_err().kind(), ErrorKind::NetworkUnreachable);

    let refused = || cloud.drops("host-0", &["spoofed", "rogue_server", "malformed"]).unwrap();
    let before = refused();
    caller.run(&format!(
        "python3 -c \"from socket import *
for to in '{address}', 'ff02::1':
  for option in None, IPV6_HOPOPTS, IPV6_DSTOPTS:
    for padding in 0, 3000:
      s = socket(AF_INET6, SOCK_RAW, 58)
      for limit in IPV6_UNICAST_HOPS, IPV6_MULTICAST_HOPS: s.setsockopt(41, limit, 255)
      if option: s.setsockopt(41, option, bytes([0, 0, 1, 4, 0, 0, 0, 0]))
      s.sendto(bytes([134, 0, 0, 0, 64, 0, 9, 0]) + bytes(8 + padding), (to, 0, 0, if_nametoindex('eth0')))\""
    ));
    eventually("every advertisement is dropped", || refused() >= before + 12);
    assert_eq!(callee.run("ip -6 route show default").lines().count(), 1);

    let before = refused();
    caller.run("ip address add fd00:1::bad/64 dev eth0 nodad preferred_lft 0");
    caller.try_run(&format!("ping -c 1 -W 0.2 -I fd00:1::bad {address}")).unwrap_err();
    eventually("the false source is dropped", || refused() > before);
    caller.run(&format!("ip address add {address}/64 dev eth0"));
    eventually("the duplicate is detected", || caller.run("ip -6 address").contains("dadfailed"));

    interface(&cloud, &tenants[0], "remove", &subnets[0]);
    eventually("the router is withdrawn", || callee.run("ip -6 route show default").is_empty());
}

#[test]
fn a_gateway_whose_ipv6_next_hop_is_silent_withdraws_and_returns() {
    let Some(cloud) = Cloud::start() else { return };
    health::lay_uplinks(&cloud);
    enable(&cloud);
    let border = |verb, n| cloud.internet.run(&format!("ip address {verb} fe80::2/64 dev down{n}"));
    for n in 0..2 {
        border("add", n);
        cloud.fleet.run(&format!(
            "ip -6 route add default via fe80::2 dev up{n} table 10{n}; ip -6 rule add iif outside{n} lookup 10{n}"
        ));
    }
    add_subnet(&cloud, &Tenant::new(&cloud, "a"), 0, "slaac", None);
    border("delete", 1);
    eventually("it says why it has withdrawn", || {
        health::complaint(&cloud, 1).is_some_and(|it| it.contains("fe80::2 does not answer"))
    });
    border("add", 1);
    eventually("both are healthy", || (0..2).all(|n| health::complaint(&cloud, n).is_none()));
}

#[test]
fn a_gateway_takes_over_the_route_of_a_dead_one_on_its_machine() {
    let Some(mut cloud) = Cloud::start() else { return };
    enable(&cloud);
    // By default, a route stays in use when its link has no carrier.
    cloud.fleet.run("echo 0 > /proc/sys/net/ipv6/conf/all/ignore_routes_with_linkdown");
    let leads_to = |cloud: &Cloud, gateway: usize| {
        cloud.fleet.run(&format!("ip -6 route show {POOL}")).contains(&format!("outside{gateway}"))
    };
    let first = usize::from(leads_to(&cloud, 1));
    for (dead, alive) in [(first, 1 - first), (1 - first, first)] {
        cloud.kill(&format!("gateway-{dead}"));
        eventually("the pool leads to the gateway that lives", || {
            leads_to(&cloud, alive) && !leads_to(&cloud, dead)
        });
        cloud.restart(&format!("gateway-{dead}"));
    }
}
