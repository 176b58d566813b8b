//! BusyBox's and ISC's DHCP clients, against a host's server and a tenant's own.

use std::{
    collections::BTreeMap,
    fs,
    net::Ipv4Addr,
    process::{Child, Command, Stdio},
};

use meshgate_client::Request;
use meshgate_sys::die_with_parent;
use meshgate_testkit::has_programs;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    tenant::{Tenant, id},
};

/// Both clients run this. It sets the address, and logs each lease on one line.
const SCRIPT: &str = r#"#!/bin/sh -e
case "$1$reason" in bound | BOUND | renew | RENEW | REBIND) ;; *) exit 0 ;; esac
ip address replace "$ip$new_ip_address/24" dev eth0
echo "event=$1$reason|server=$serverid$new_dhcp_server_identifier|router=$router$new_routers\
|dns=$dns$new_domain_name_servers|routes=$staticroutes$new_routes|search=$search$new_domain_search\
|boot=$bootfile$new_bootfile_name" >> "$0.log"
"#;

const DHCLIENT_CONFIG: &str = "
option routes code 121 = array of unsigned integer 8;
request subnet-mask, routers, domain-name-servers, routes, domain-search, bootfile-name;
";

const CLIENTS: [&str; 2] = ["udhcpc", "dhclient"];

type Lease = BTreeMap<String, String>;

/// A program that runs in a guest until this is dropped.
struct Daemon {
    child: Child,
    folder: TempDir,
}

impl Daemon {
    /// `{}` in the command stands for a folder with the script and dhclient's config.
    fn start(guest: &Guest, command: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("text"), SCRIPT).unwrap();
        fs::write(folder.path().join("config"), DHCLIENT_CONFIG).unwrap();
        let path = folder.path().to_str().unwrap();
        guest.run(&format!("install {path}/text {path}/script"));
        let mut program = Command::new("nsenter");
        program.arg(format!("--net=/run/netns/{}", guest.name));
        program.args(command.replace("{}", path).split_whitespace()).stderr(Stdio::null());
        Self { child: die_with_parent(&mut program).spawn().unwrap(), folder }
    }

    fn client(guest: &Guest, name: &str) -> Self {
        guest.run("ip address flush dev eth0");
        Self::start(
            guest,
            match name {
                "udhcpc" => {
                    "udhcpc -f -i eth0 -s {}/script -t 60 -T 1 -O staticroutes -O search -O bootfile"
                }
                _ => "dhclient -d -sf {}/script -cf {}/config -lf {}/leases -pf {}/pid eth0",
            },
        )
    }

    /// Waits for the lease with this number, from 0.
    fn lease(&self, number: usize) -> Lease {
        let mut line = None;
        eventually("the client has that lease", || {
            let log = fs::read_to_string(self.folder.path().join("script.log")).unwrap_or_default();
            line = log.lines().nth(number).map(str::to_owned);
            line.is_some()
        });
        let pair = |it: &str| it.split_once('=').map(|(name, value)| (name.into(), value.into()));
        line.unwrap().split('|').filter_map(pair).collect()
    }

    /// Waits for the server at this address to answer a renewal. Only a unicast can reach it.
    fn renew(&self, guest: &Guest, name: &str, server: &str) {
        assert_eq!(self.lease(0)["server"], server);
        guest.run(&format!(
            "nft add table netdev t
             nft add chain netdev t out '{{ type filter hook egress device eth0 priority 0; }}'
             nft add chain netdev t in '{{ type filter hook ingress device eth0 priority 0; }}'
             nft add rule netdev t out ip daddr 255.255.255.255 drop
             nft add rule netdev t in ip saddr {server} udp sport 67 counter"
        ));
        match name {
            // It misses an answer that comes before it has closed the socket that it sent from.
            "udhcpc" => _ = guest.run(&format!("kill -USR1 {}", self.child.id())),
            _ => assert_eq!(self.lease(1)["event"], "RENEW"),
        }
        eventually("an answer has come", || !guest.run("nft list ruleset").contains("packets 0 "));
        guest.run("nft delete table netdev t");
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn start(flags: &[&str]) -> Option<(Cloud, Tenant)> {
    let cloud =
        has_programs(&["dhclient", "dnsmasq", "nsenter"]).then(|| Cloud::start_with(flags))??;
    let tenant = Tenant::new(&cloud, "a");
    Some((cloud, tenant))
}

fn merged(mut base: Value, more: Value) -> Value {
    base.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    base
}

/// 192.168.7.0/24, on a network of its own that has no router.
fn subnet(cloud: &Cloud, tenant: &Tenant, more: Value) -> Value {
    let network = tenant.create(cloud, "network", json!({"port_security_enabled": false}));
    let subnet = json!({"network_id": network["id"], "cidr": "192.168.7.0/24", "ip_version": 4});
    tenant.create(cloud, "subnet", merged(subnet, more))
}

fn boot(
    cloud: &Cloud,
    tenant: &Tenant,
    subnet: &Value,
    last: u8,
    options: &[(&str, &str)],
) -> Guest {
    let options = options.iter().map(|(name, value)| json!({"opt_name": name, "opt_value": value}));
    let port = json!({
        "network_id": subnet["network_id"],
        "fixed_ips": [{"ip_address": Ipv4Addr::new(192, 168, 7, last)}],
        "extra_dhcp_opts": Vec::from_iter(options),
        "binding:host_id": format!("host-{}", last % 2),
    });
    let guest = Guest::new(tenant.create(cloud, "port", port));
    cloud.settle();
    guest.plug_veth(cloud);
    guest.run(&format!("ip link set eth0 address {} up", guest.port["mac_address"]));
    guest
}

#[test]
fn a_lease_is_renewed_by_unicast_on_a_subnet_without_a_router() {
    let Some((cloud, tenant)) = start(&[]) else { return };
    for (more, last, server) in [
        (json!({}), 10, "192.168.7.1"),
        (json!({"gateway_ip": null}), 10, "192.168.7.1"),
        (json!({}), 1, "192.168.7.2"),
    ] {
        let subnet = subnet(&cloud, &tenant, more);
        let guest = boot(&cloud, &tenant, &subnet, last, &[("T1", "3")]);
        for name in CLIENTS {
            Daemon::client(&guest, name).renew(&guest, name, server);
        }
    }
}

#[test]
fn a_tenants_own_server_gets_the_renewals_that_are_for_it() {
    let Some((cloud, tenant)) = start(&[]) else { return };
    let subnet = subnet(&cloud, &tenant, json!({}));
    let (client, server) = (
        boot(&cloud, &tenant, &subnet, 10, &[("T1", "3")]),
        boot(&cloud, &tenant, &subnet, 1, &[]),
    );
    // While the subnet has DHCP on, the lease is the host's. It names the same address.
    let dhclient = Daemon::client(&client, "dhclient");
    let hosts_resolver = "169.254.169.253";
    assert_eq!(dhclient.lease(0)["dns"], hosts_resolver);
    server.run("ip address add 192.168.7.1/24 dev eth0");
    let open = json!({"port": {"port_security_enabled": false, "security_groups": []}});
    cloud.call(Request::put(format!("/v2.0/ports/{}", id(&server.port)), &open));
    let _dnsmasq = Daemon::start(
        &server,
        "dnsmasq -d -C /dev/null -p 0 -K -l {}/leases -F 192.168.7.10,192.168.7.10 -O 6,192.168.7.53",
    );
    let off = json!({"subnet": {"enable_dhcp": false}});
    cloud.call(Request::put(format!("/v2.0/subnets/{}", id(&subnet)), &off));
    let from_dnsmasq =
        (1..20).map(|it| dhclient.lease(it)).find(|it| it["dns"] != hosts_resolver).unwrap();
    assert_eq!((&*from_dnsmasq["event"], &*from_dnsmasq["dns"]), ("RENEW", "192.168.7.53"));
}

#[test]
fn clients_that_take_only_576_bytes_get_twenty_routes_a_search_list_and_a_boot_url() {
    let Some((cloud, tenant)) = start(&[]) else { return };
    let route = |n| json!({"destination": format!("10.9.{n}.0/24"), "nexthop": "192.168.7.9"});
    let subnet =
        subnet(&cloud, &tenant, json!({"host_routes": Vec::from_iter((0..20).map(route))}));
    let search = Vec::from_iter((0..6).map(|n| format!("department-{n}.campus.example.org")));
    let url = "http://boot.campus.example.org/images/2027/x86_64/installer/netboot.ipxe";
    let options = [("domain-search", &*search.join(",")), ("bootfile-name", url)];
    let guest = boot(&cloud, &tenant, &subnet, 10, &options);
    for name in CLIENTS {
        let lease = Daemon::client(&guest, name).lease(0);
        let routes = lease["routes"].replace(' ', ".");
        assert_eq!(routes.matches("192.168.7.9").count(), 20, "{name}: {lease:?}");
        assert!(search.iter().all(|it| lease["search"].contains(it)), "{name}: {lease:?}");
        assert_eq!(lease["boot"], url, "{name}");
    }
}

#[test]
fn leases_have_the_operators_resolvers_and_lack_what_is_withheld_also_with_the_store_down() {
    let Some((mut cloud, tenant)) = start(&["--dns-servers", "203.0.113.53,203.0.113.54"]) else {
        return;
    };
    let operators = "203.0.113.53 203.0.113.54";
    let guests = [
        (json!({}), &[][..], "192.168.7.1", operators),
        (json!({"dns_nameservers": ["192.168.7.53"]}), &[("router", "")], "", "192.168.7.53"),
        (json!({"dns_nameservers": ["0.0.0.0"]}), &[], "192.168.7.1", ""),
    ]
    .map(|(more, options, router, dns)| {
        (boot(&cloud, &tenant, &subnet(&cloud, &tenant, more), 10, options), router, dns)
    });
    cloud.kill("store-0");
    for (guest, router, dns) in guests {
        for name in CLIENTS {
            let lease = Daemon::client(&guest, name).lease(0);
            assert_eq!((&*lease["router"], &*lease["dns"]), (router, dns), "{name}");
        }
    }
}
