//! A network as an Ethernet segment: keepalived, and guests inside guests.

use std::{
    fs,
    net::Ipv4Addr,
    process::{Child, Command, Stdio},
};

use meshgate_client::Request;
use meshgate_sys::die_with_parent;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    ipv6,
    namespace::Namespace,
    tenant::{Tenant, id},
};

const VIP: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 100);

/// That of VRRP's router 7.
const VIRTUAL_MAC: &str = "00:00:5e:00:01:07";

/// A program in a guest, which is asked to stop when this is dropped.
struct Daemon(Child);

impl Daemon {
    fn start(guest: &Namespace, command: &str) -> Self {
        let mut ip = Command::new("ip");
        ip.args(["netns", "exec", &guest.name]).args(command.split_whitespace());
        Self(die_with_parent(ip.stdout(Stdio::null()).stderr(Stdio::null())).spawn().unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

fn keepalived(cloud: &Cloud, guest: &Guest, priority: u8, settings: &str) -> Daemon {
    let path = cloud.dir.path().join(&guest.name);
    let common = "interface eth0\nversion 3\nvirtual_router_id 7\nadvert_int 1";
    fs::write(
        &path,
        format!("vrrp_instance a {{\n{common}\npriority {priority}\n{settings}\n}}\n"),
    )
    .unwrap();
    Daemon::start(guest, &format!("keepalived -nlP -f {0} -p {0}.pid -r {0}.vrrp", path.display()))
}

/// A guest on a veth, after this edit of its port.
fn boot(cloud: &Cloud, port: Value, edit: &Value) -> Guest {
    cloud.call(Request::put(format!("/v2.0/ports/{}", id(&port)), &json!({"port": edit})));
    cloud.settle();
    let guest = Guest::new(port);
    guest.plug_veth(cloud);
    guest.configure("eth0");
    guest
}

fn has_address(guest: &Namespace, address: impl std::fmt::Display) -> bool {
    guest.run("ip address").contains(&format!(" {address}/"))
}

#[test]
fn keepalived_moves_an_address_and_its_floating_ip_with_and_without_the_store() {
    let Some(mut cloud) = Cloud::start_if_installed(&["keepalived"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let floating =
        tenant.floating_ip(&cloud, &Guest::new(tenant.port(&cloud, &VIP.to_string(), "")));
    let pairs = json!({"allowed_address_pairs": [{"ip_address": VIP}, {"ip_address": VIP, "mac_address": VIRTUAL_MAC}]});
    let masters = [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1")]
        .map(|(address, host)| boot(&cloud, tenant.port(&cloud, address, host), &pairs));
    let clients = ["10.1.0.12", "10.2.0.12"].map(|address| tenant.boot(&cloud, address, "host-2"));
    let group = &masters[0].port["security_groups"][0];
    let rule = json!({"security_group_id": group, "direction": "ingress", "protocol": "112", "remote_group_id": group});
    tenant.create(&cloud, "security_group_rule", rule);
    cloud.settle();

    for mode in ["multicast", "unicast", "virtual MAC"] {
        let start = |cloud: &Cloud, own: usize| {
            let setting = match mode {
                "multicast" => String::new(),
                "unicast" => format!("unicast_peer {{\n{}\n}}", masters[1 - own].address()),
                _ => "use_vmac".into(),
            };
            let settings = format!("{setting}\nvirtual_ipaddress {{\n{VIP}/32\n}}");
            keepalived(cloud, &masters[own], 100 + own as u8, &settings)
        };
        let reach = |cloud: &Cloud, holder: usize| {
            eventually(&format!("master {holder} alone has the address, with {mode}"), || {
                has_address(&masters[holder], VIP) && !has_address(&masters[1 - holder], VIP)
            });
            clients.iter().for_each(|client| drop(client.call(VIP, &masters[holder])));
            cloud.internet.ping(floating, "");
        };
        let (_backup, master) = (start(&cloud, 0), start(&cloud, 1));
        reach(&cloud, 1);
        if mode == "multicast" {
            cloud.kill("store-0");
        }
        drop(master);
        reach(&cloud, 0);
    }
}

#[test]
fn keepalived_moves_a_public_ipv6_address() {
    fail_over_ipv6(0);
}

#[test]
fn keepalived_moves_an_address_on_a_network_without_ipv4() {
    fail_over_ipv6(2);
}

/// The tenant's third network has no IPv4.
fn fail_over_ipv6(network: usize) {
    let Some(mut cloud) = Cloud::start_if_installed(&["keepalived"]) else { return };
    let mut tenant = Tenant::new(&cloud, "a");
    tenant.networks.push(tenant.create(&cloud, "network", json!({}))["id"].take());
    ipv6::enable(&cloud);
    let subnet = ipv6::add_subnet(&cloud, &tenant, network, "slaac", None);
    let vip = subnet["cidr"].as_str().unwrap().replace("/64", "100");
    let rule =
        json!({"security_group_id": tenant.group, "direction": "ingress", "ethertype": "IPv6"});
    tenant.create(&cloud, "security_group_rule", rule);
    let [first, second, client] = [0, 1, 2].map(|n| {
        let pairs = (n < 2).then(|| json!({"ip_address": vip}));
        let place = (&tenant.networks[network], &*format!("host-{n}"));
        let guest = Guest::new(crate::sharing::port(
            &cloud,
            &tenant,
            place,
            json!({"allowed_address_pairs": pairs.as_slice()}),
        ));
        guest.plug_veth(&cloud);
        guest.run(&format!("ip link set eth0 address {} up", guest.port["mac_address"]));
        eventually("the guest has a default route", || {
            guest.run("ip -6 route").contains("default")
        });
        guest
    });
    let settings = format!("virtual_ipaddress {{\n{vip}/128\n}}");
    let reach = |cloud: &Cloud, holder: &Guest, other: &Guest| {
        eventually("one master has the address", || {
            has_address(holder, &vip) && !has_address(other, &vip)
        });
        for caller in [&*client, &cloud.internet] {
            caller.run(&format!("ping -c 1 -i 0.2 -w 60 {vip}"));
        }
        let cached = client.run(&format!("ip neighbour show {vip}"));
        assert!(cached.contains(holder.port["mac_address"].as_str().unwrap()), "{cached}");
    };
    let _backup = keepalived(&cloud, &first, 100, &settings);
    let master = keepalived(&cloud, &second, 101, &settings);
    reach(&cloud, &second, &first);
    drop(master);
    reach(&cloud, &first, &second);
    cloud.kill("store-0");
    let _master = keepalived(&cloud, &second, 101, &settings);
    reach(&cloud, &second, &first);
}

#[test]
fn guests_behind_a_port_without_port_security_get_a_tenants_dhcp_and_are_reachable() {
    let Some(cloud) = Cloud::start_if_installed(&["dnsmasq"]) else { return };
    let (tenant, other) = (Tenant::new(&cloud, "a"), Tenant::new(&cloud, "b"));
    let open = json!({"port_security_enabled": false, "security_groups": []});
    let [server, hypervisor] = [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1")]
        .map(|(address, host)| boot(&cloud, tenant.port(&cloud, address, host), &open));
    let clients = ["10.1.0.12", "10.2.0.12"].map(|address| tenant.boot(&cloud, address, "host-2"));
    let stranger = other.boot(&cloud, "10.1.0.13", "host-1");

    let (bridged, container) = (Namespace::new(), Namespace::new());
    hypervisor.run(&format!(
        "ip link add bridge0 up type bridge
         ip link set eth0 master bridge0
         ip link add inner up master bridge0 type veth peer eth0 netns {} mtu 1370",
        bridged.name
    ));
    server.run(&format!(
        "ip link add inner link eth0 netns {} type macvlan mode bridge",
        container.name
    ));
    container.run("ip link set inner up; ip address add 10.1.0.201/24 dev inner; ip route add default via 10.1.0.1");
    let range = "--dhcp-range=10.1.0.200,10.1.0.200 --no-ping --leasefile-ro";
    let _dnsmasq = Daemon::start(
        &server,
        &format!("dnsmasq --no-daemon --conf-file=/dev/null --port=0 --interface=eth0 {range}"),
    );
    let lease = bridged.run("ip link set eth0 up; udhcpc -i eth0 -s /bin/true -fqn -t 60 -T 1");
    assert!(lease.contains("lease of 10.1.0.200 obtained"), "{lease}");
    bridged.run("ip address add 10.1.0.200/24 dev eth0; ip route add default via 10.1.0.1");

    // The routed client goes first, so that its router has to ask.
    for client in clients.iter().rev() {
        for (last, nested) in [(200, &bridged), (201, &container)] {
            client.ping(Ipv4Addr::new(10, 1, 0, last), "-s 3000");
            assert_eq!(nested.exchange(client.address(), client), format!("10.1.0.{last}"));
        }
    }
    for (guest, device, last) in [(&bridged, "eth0", 1), (&container, "inner", 2)] {
        guest.run(&format!("ip address add fd00::{last}/64 dev {device} nodad"));
    }
    bridged.run("ping -c 1 -i 0.2 -w 60 fd00::2");
    container.run("sysctl -w net.ipv4.icmp_echo_ignore_broadcasts=0");
    assert!(bridged.ping(Ipv4Addr::new(10, 1, 0, 255), "-b").contains("from 10.1.0.201"));
    for outsider in [&stranger, &clients[1]] {
        let (address, mac) = (outsider.address(), &outsider.port["mac_address"]);
        let pings = || outsider.run("nstat -asz IcmpInEchos | tail -1");
        let before = pings();
        let straight = format!(
            "ip route add {address} dev eth0; ip neighbour add {address} lladdr {mac} dev eth0"
        );
        bridged.run(&straight);
        bridged.try_run(&format!("ping -c 1 -W 0.5 {address}")).unwrap_err();
        assert_eq!(pings(), before, "a frame for {address} has left its network");
    }
}
