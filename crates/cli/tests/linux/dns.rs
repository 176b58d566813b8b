//! The hosts' resolver, with dig, glibc and dhclient as the guests' clients, and dnsmasq as its forwarder.

use std::{fs, net::UdpSocket, time::Duration};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{
    eventually,
    guest::Guest,
    ipv6,
    metadata::curl,
    sealed::{Sealed, assert_sealed},
    tenant::Tenant,
};

fn dig(guest: &Guest, query: &str) -> String {
    let command = format!("dig -r @169.254.169.253 +nosearch +time=10 +tries=3 {query}");
    guest.try_run(&command).unwrap_or_else(|text| text)
}

/// The status, and then the answers in order.
pub fn resolve(guest: &Guest, query: &str) -> String {
    let text = dig(guest, &format!("+noall +comments +answer {query}"));
    let status = text.split("status: ").nth(1).and_then(|it| it.split(',').next());
    let records = text.lines().filter(|line| !line.starts_with(';'));
    let mut words = Vec::from_iter(records.filter_map(|line| line.split_whitespace().last()));
    words.sort_unstable();
    words.insert(0, status.unwrap_or(&text));
    words.join(" ")
}

#[test]
fn a_guest_resolves_its_own_tenants_ports_and_no_others_also_with_the_store_down() {
    let Some(mut site) = Sealed::start() else { return };
    let cloud = &site.cloud;
    let (tenant, other) = (Tenant::new(cloud, "a"), Tenant::new(cloud, "b"));
    let web = json!({"dns_name": "web", "security_groups": []});
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), web.clone());
    let stranger = site.boot(&other, ("10.1.0.5", "host-0"), json!({"dns_name": "secret"}));
    let twin = tenant.port_with(cloud, "10.1.0.6", "host-1", web.clone());
    tenant.port_with(cloud, "10.2.0.6", "host-1", web);
    tenant.port(cloud, "10.2.0.8", "host-2");
    let db = json!({"dns_name": "old", "dns_domain": "corp.example."});
    let db = tenant.port_with(cloud, "10.2.0.7", "host-2", db);
    assert_eq!(resolve(&guest, "web"), "NOERROR 10.1.0.5 10.1.0.6");
    assert_eq!(resolve(&guest, "web. DS"), resolve(&guest, "dev. DS"), "a port has hidden a zone");
    cloud.call(Request::delete(format!("/v2.0/ports/{}", crate::tenant::id(&twin))));
    site.edit(&db, json!({"dns_name": "db"}));

    let check = || {
        for (query, expected) in [
            ("web", "NOERROR 10.1.0.5"),
            ("DB.OpenStackLocal", "NOERROR 10.2.0.7"),
            ("+tcp db.corp.example", "NOERROR 10.2.0.7"),
            ("+noedns db AAAA", "NOERROR"),
            ("-x 10.2.0.7", "NOERROR db.openstacklocal."),
            ("-x 10.2.0.8", "NOERROR host-10-2-0-8.openstacklocal."),
            ("host-10-2-0-8.openstacklocal", "NOERROR 10.2.0.8"),
            ("host-10-2-0-9.openstacklocal", "NXDOMAIN"),
            ("old.openstacklocal", "NXDOMAIN"),
            ("secret.openstacklocal", "NXDOMAIN"),
            ("web.corp.example", "NXDOMAIN"),
            ("www.example", "NOERROR 192.0.2.7"),
        ] {
            assert_eq!(resolve(&guest, query), expected, "{query}");
        }
        assert_eq!(resolve(&stranger, "db"), "NXDOMAIN");
        assert_eq!(resolve(&stranger, "-x 10.2.0.7"), "NXDOMAIN");
        assert_eq!(resolve(&stranger, "-x 10.1.0.5"), "NOERROR secret.openstacklocal.");
    };
    check();
    for name in ["store-0", "relay-0", "relay-1", "api-0", "api-1", "host-0", "proxy-0"] {
        site.cloud.kill(name);
    }
    ["host-0", "proxy-0"].into_iter().for_each(|name| site.cloud.restart(name));
    eventually("the resolver is back", || resolve(&guest, "+time=1 web").starts_with("NOERROR"));
    check();
}

#[test]
fn names_resolve_beside_relays_that_have_restarted_without_a_store() {
    let Some(mut site) = Sealed::start() else { return };
    let tenant = Tenant::new(&site.cloud, "a");
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({"dns_name": "web"}));
    ["store-0", "relay-0", "relay-1"].into_iter().for_each(|name| site.cloud.kill(name));
    ["relay-0", "relay-1"].into_iter().for_each(|name| site.cloud.restart(name));
    // The host takes a few seconds to settle for such a relay.
    for _ in 0..16 {
        assert_eq!(resolve(&guest, "+tries=1 web"), "NOERROR 10.1.0.5");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn outside_names_are_forwarded_by_udp_and_tcp_and_questions_about_the_underlay_are_not() {
    let Some(mut site) = Sealed::start() else { return };
    let guest = site.boot(&Tenant::new(&site.cloud, "a"), ("10.1.0.5", "host-0"), json!({}));
    for (query, expected) in [
        ("example AXFR", "REFUSED"),
        ("version.bind CH TXT", "REFUSED"),
        ("+opcode=update update.example SOA", "NOTIMP"),
        ("+edns=1 +noednsnegotiation edns.example", "BADVERS"),
        ("+header-only", "FORMERR"),
        ("control-0", "NXDOMAIN"),
        ("-x 192.168.7.7", "NXDOMAIN"),
        ("+tcp +subnet=10.0.0.0/8 www.example", "NOERROR 192.0.2.7"),
    ] {
        assert_eq!(resolve(&guest, query), expected, "{query}");
    }
    eventually("it has logged the last", || site.forwarded().contains("query[A] www.example"));
    let log = site.forwarded();
    let queries = log.lines().filter(|it| it.contains("query[") && !it.contains("query[NS] . "));
    assert_eq!(queries.count(), 1, "{log}");

    // The two answers have about 850 and 2,450 bytes.
    for (query, strings, transport) in [
        ("long.example", 4, "(UDP)"),
        ("+noedns long.example", 4, "(TCP)"),
        ("+bufsize=4096 huge.example", 12, "(TCP)"),
    ] {
        let text = dig(&guest, &format!("{query} TXT"));
        assert_eq!(text.matches(&"x".repeat(200)).count(), strings, "{text}");
        assert!(text.contains(transport), "{text}");
    }

    site.name_server.kill().unwrap();
    site.name_server.wait().unwrap();
    assert_eq!(resolve(&guest, "www.example"), "SERVFAIL");
    eventually("the status says so", || site.problems().contains("--dns-forwarders: host-0"));
}

/// What a distribution's script does with a lease, but with a `resolv.conf` of the test's. Like CirrOS's, it adds no on-link route.
const DHCLIENT_SCRIPT: &str = r#"#!/bin/sh -e
[ "$reason" = BOUND ] || exit 0
ip address add "$new_ip_address/$new_subnet_mask" dev eth0
printf 'search %s\nnameserver %s\n' "$new_domain_name" "$new_domain_name_servers" > "$0.resolv"
set -- $new_routes
while [ $# != 0 ]; do [ "$6" = 0 ] || ip route add "$2.$3.$4.$5/$1" via "$6.$7.$8.$9"; shift 9; done
"#;

const DHCLIENT_CONFIG: &str = "
option routes code 121 = array of unsigned integer 8;
request subnet-mask, routers, domain-name, domain-name-servers, routes;
";

#[test]
fn a_lease_gives_glibc_a_resolver_and_curl_the_metadata_on_a_network_without_a_router() {
    let Some(site) = Sealed::start() else { return };
    let (cloud, tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    let network = &tenant.create(cloud, "network", json!({"dns_domain": "lab.example."}))["id"];
    let subnet =
        json!({"network_id": network, "cidr": "10.9.0.0/24", "ip_version": 4, "gateway_ip": null});
    tenant.create(cloud, "subnet", subnet);
    let server = "11111111-1111-4111-8111-111111111111";
    let port = json!({"network_id": network, "binding:host_id": "host-0", "device_id": server});
    let guest = Guest::new(tenant.create(cloud, "port", port));
    let fixed = json!([{"ip_address": "10.9.0.77"}]);
    tenant.create(
        cloud,
        "port",
        json!({"network_id": network, "dns_name": "vip", "fixed_ips": fixed}),
    );
    cloud.settle();
    guest.plug_veth(cloud);
    assert_sealed(&guest);

    let file = cloud.dir.path().join("dhclient");
    fs::write(file.with_extension("text"), DHCLIENT_SCRIPT).unwrap();
    fs::write(file.with_extension("conf"), DHCLIENT_CONFIG).unwrap();
    let (file, mac) = (file.display(), &guest.port["mac_address"]);
    guest.run(&format!("install {file}.text {file}; ip link set eth0 address {mac} up"));
    let path = format!("/v2.0/ports/{}", crate::tenant::id(&guest.port));
    eventually("it is plugged", || cloud.call(Request::get(&path))["port"]["status"] == "ACTIVE");
    // The daemon that dhclient leaves ends with that namespace of processes.
    guest.run(&format!(
        "unshare --pid --fork dhclient -1 -sf {file} -cf {file}.conf -lf {file}.leases --no-pid eth0"
    ));
    let getent = |key| {
        let script =
            format!("mount --bind {file}.resolv /etc/resolv.conf; getent -s dns hosts {key}");
        Vec::from_iter(guest.run(&format!("unshare --mount sh -ec '{script}'")).split_whitespace())
            .join(" ")
    };
    assert_eq!(getent("vip"), "10.9.0.77 vip.lab.example");
    assert_eq!(getent("10.9.0.77"), "10.9.0.77 vip.openstacklocal");
    assert_eq!(getent("www.example"), "192.0.2.7 www.example");
    assert!(curl(&guest, "/openstack", "").contains(server));
}

#[test]
fn a_guest_gets_aaaa_and_ptr_records_and_its_metadata_by_ipv6() {
    let Some(site) = Sealed::start() else { return };
    let (cloud, tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    let server = "11111111-1111-4111-8111-111111111111";
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({"device_id": server}));
    let db = tenant.port_with(cloud, "10.2.0.7", "host-1", json!({"dns_name": "db"}));
    for (network, cidr) in ["fd00:1::/64", "fd00:2::/64"].into_iter().enumerate() {
        ipv6::add_subnet(cloud, &tenant, network, "slaac", Some(cidr));
    }
    let (address, device) = (ipv6::addresses(cloud, &db)[0], guest.device());
    eventually("it has a link-local address", || {
        guest.run(&format!("ip -6 address show dev {device} -tentative")).contains("fe80")
    });
    let unnamed = format!("host-{address} AAAA").replace(':', "-");
    for (query, expected) in [
        ("db AAAA", address.to_string()),
        ("+tcp db A", "10.2.0.7".into()),
        (&format!("-x {address}"), "db.openstacklocal.".into()),
        (&unnamed, address.to_string()),
    ] {
        let command = format!("dig -r @fe80::a9fe:a9fd%{device} +nosearch +short +time=20 {query}");
        assert_eq!(guest.run(&command).trim(), expected, "{query}");
    }
    let url = format!("http://[fe80::a9fe:a9fe%25{device}]/openstack");
    assert!(guest.run(&format!("curl -qsg --noproxy '*' -m 60 {url}")).contains(server));
}

#[test]
fn a_query_that_waits_for_a_frozen_relay_is_answered_from_the_hosts_own_copy() {
    let Some(site) = Sealed::start() else { return };
    let (cloud, tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    let guest = site.boot(&tenant, ("10.1.0.5", "host-0"), json!({}));
    assert_eq!(resolve(&guest, "db"), "NXDOMAIN");
    tenant.port_with(cloud, "10.1.0.6", "host-1", json!({"dns_name": "db"}));
    signal_relays(&site, Signal::STOP);
    let answer = resolve(&guest, "+tries=1 db");
    signal_relays(&site, Signal::CONT);
    assert_eq!(answer, "NOERROR 10.1.0.6");
    tenant.port_with(cloud, "10.1.0.7", "host-1", json!({"dns_name": "db"}));
    assert_eq!(resolve(&guest, "db"), "NOERROR 10.1.0.6 10.1.0.7");
}

#[test]
fn a_query_that_was_held_for_a_dead_proxy_answers_none_of_the_next_proxys() {
    let Some(mut site) = Sealed::start() else { return };
    let [first, second] = [("b", "10.1.0.5"), ("a", "10.1.0.6")].map(|(tenant, address)| {
        site.boot(&Tenant::new(&site.cloud, tenant), (address, "host-0"), json!({"dns_name": "db"}))
    });
    signal_relays(&site, Signal::STOP);
    let [old, new] =
        [&first, &second].map(|it| it.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap()));
    let query = b"id\x01\0\0\x01\0\0\0\0\0\0\x02db\0\0\x01\0\x01";
    let ask = |socket: &UdpSocket| _ = socket.send_to(query, "169.254.169.253:53");
    (0..60).for_each(|_| ask(&old));
    let outside = resolve(&first, "www.example");
    site.cloud.kill("proxy-0");
    site.cloud.restart("proxy-0");
    new.set_read_timeout(Some(Duration::from_millis(30))).unwrap();
    let mut answer = [0; 36];
    eventually("the new proxy answers", || {
        ask(&new);
        new.receive(&mut answer).is_ok_and(|length| length == answer.len())
    });
    signal_relays(&site, Signal::CONT);
    assert_eq!((&*outside, &answer[32..]), ("NOERROR 192.0.2.7", &[10, 1, 0, 6][..]));
}

fn signal_relays(site: &Sealed, signal: Signal) {
    for relay in ["relay-0", "relay-1"] {
        kill_process(Pid::from_raw(site.cloud.pid(relay) as i32).unwrap(), signal).unwrap();
    }
}
