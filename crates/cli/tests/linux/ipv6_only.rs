//! Networks, an external network and an underlay without any IPv4.

use std::thread;

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::Cloud,
    guest::Guest,
    ipv6::{self, SERVER},
    sealed::{Sealed, assert_sealed},
    tenant::{OPEN_PORT, Tenant, id},
};

const INSTANCE: &str = "11111111-1111-4111-8111-111111111111";

fn boot(cloud: &Cloud, tenant: &Tenant, host: &str, name: &str) -> Guest {
    let port = json!({
        "network_id": tenant.networks[2], "security_groups": [tenant.group], "binding:host_id": host,
        "dns_name": name, "device_id": INSTANCE,
    });
    let guest = Guest::new(tenant.create(cloud, "port", port));
    cloud.settle();
    guest.plug_veth(cloud);
    assert_sealed(&guest);
    guest.run(&format!("ip link set eth0 address {} up", guest.port["mac_address"]));
    guest
}

#[test]
fn guests_without_ipv4_have_names_metadata_the_outside_and_the_operators_tools() {
    let Some(site) = Sealed::start() else { return };
    let (cloud, mut tenant) = (&site.cloud, Tenant::new(&site.cloud, "a"));
    ipv6::enable(cloud);
    let external = json!({"network": {"router:external": true}});
    let external = cloud.call(Request::post("/v2.0/networks", &external))["network"].take();
    let subnet =
        json!({"network_id": external["id"], "ip_version": 6, "cidr": "2001:db8:fffe::/64"});
    let subnet = cloud.call(Request::post("/v2.0/subnets", &json!({"subnet": subnet})));
    let address = json!({"subnet_id": subnet["subnet"]["id"], "ip_address": "2001:db8:fffe::5"});
    let router = format!("/v2.0/routers/{}", id(&tenant.router));
    let set_gateway = |it: &Value| {
        let request = Request::put(&router, &json!({"router": {"external_gateway_info": it}}));
        assert_eq!(cloud.call(request)["router"]["external_gateway_info"], *it);
    };
    set_gateway(
        &json!({"network_id": external["id"], "enable_snat": true, "external_fixed_ips": [address]}),
    );

    tenant.networks.push(tenant.create(cloud, "network", json!({}))["id"].take());
    ipv6::add_subnet(cloud, &tenant, 2, "slaac", None);
    ipv6::open_firewall(cloud, &tenant);
    let (web, db) = (boot(cloud, &tenant, "host-0", "web"), boot(cloud, &tenant, "host-1", "db"));
    let [own, other] = [&web, &db].map(|it| ipv6::await_address(cloud, it));

    let dig =
        |query| web.run(&format!("dig -r @fe80::a9fe:a9fd%eth0 +nosearch +short +time=20 {query}"));
    assert_eq!(dig("db AAAA").trim(), other.to_string());
    assert_eq!(dig("+tcp www.example").trim(), "192.0.2.7");
    let curl = "curl -qsg --noproxy '*' -m 60 http://[fe80::a9fe:a9fe%25eth0]/openstack";
    assert!(web.run(curl).contains(INSTANCE));
    assert_eq!(web.exchange(SERVER, &cloud.internet), own.to_string());
    let _open = cloud.internet.call(own, &web);

    let (fleet, dir, port) = (&cloud.fleet, cloud.dir.path(), id(&web.port));
    let command = |words: String| {
        fleet.run(&format!(
            "cd {}; {} {words} --dir .",
            dir.display(),
            env!("CARGO_BIN_EXE_meshgate")
        ))
    };
    assert!(
        command(format!("trace {port} {} --tcp {OPEN_PORT}", id(&db.port)))
            .contains(&format!("[{own}]:50000 -> [{other}]:{OPEN_PORT}"))
    );
    assert!(command(format!("flows {port}")).contains(&format!("[{own}]:{OPEN_PORT}")));
    thread::scope(|scope| {
        let capture = scope
            .spawn(|| command(format!("capture {port} --count 20 --seconds 60 --write c.pcap")));
        while !capture.is_finished() {
            web.ping(other, "");
        }
    });
    let captured = std::fs::read(dir.join("c.pcap")).unwrap();
    for ends in [[own, other], [other, own]] {
        assert!(captured.windows(32).any(|it| it == ends.map(|it| it.octets()).as_flattened()));
    }

    let delete = || cloud.try_call(Request::delete(format!("/v2.0/networks/{}", id(&external))));
    assert!(delete().unwrap_err().contains("still in use"));
    set_gateway(&Value::Null);
    delete().unwrap();
}

#[test]
fn an_ipv6_underlay_carries_full_packets_unfragmented_and_takes_no_ipv4_host() {
    let Some(cloud) = Cloud::start_with(&["--ipv6-underlay"]) else { return };
    cloud.fleet.run("ip link set lo mtu 1500");
    let tenant = Tenant::new(&cloud, "a");
    let [first, second] = [0, 1].map(|n| {
        let guest = Guest::new(tenant.port(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
        guest.plug_veth(&cloud);
        guest.configure("eth0");
        guest
    });
    assert!(first.run("ip link show eth0").contains("mtu 1350"));
    first.ping(second.address(), "-M do -s 1322");
    first.exchange(second.address(), &second);
    first.exchange(crate::cloud::SERVER, &cloud.internet);
    assert_eq!(cloud.fleet.run("awk '/Ip6FragCreates/ {print $2}' /proc/net/snmp6").trim(), "0");

    let host = json!({"name": "other", "tunnel": "127.0.0.9:6081", "role": "host"});
    let refusal = cloud.try_call(Request::post("/meshgate/v1/hosts", &json!({"hosts": [host]})));
    assert!(refusal.unwrap_err().contains("one version of IP"));
}
