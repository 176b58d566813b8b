//! Live migration of a real QEMU guest. The tests play Nova's part, or leave it out.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    thread::sleep,
    time::Duration,
};

use meshgate_client::Request;
use serde_json::json;

use crate::{
    PATIENCE,
    cloud::{Cloud, SERVER},
    echoes::Echoes,
    eventually,
    guest::Guest,
    ipv6,
    losses::Losses,
    namespace::Namespace,
    qemu::{self, Hypervisor, Qemu},
    tenant::{OPEN_PORT, Tenant, id},
};

/// A guest that echoes TCP, on the first of two hypervisors, and a neighbour on a third host.
struct Site {
    vm: Qemu,
    /// The one that has the guest comes first.
    hosts: [Hypervisor; 2],
    neighbour: Guest,
    tenant: Tenant,
    cloud: Cloud,
}

impl Site {
    fn start(options: &[&str]) -> Option<Self> {
        let mut cloud = qemu::is_installed().then(Cloud::start)??;
        let hosts = ["host-0", "host-1"].map(|name| {
            let mut host = Hypervisor::new(&mut cloud, name);
            host.options = options.iter().map(|option| option.replace("HOST", name)).collect();
            host
        });
        let tenant = Tenant::new(&cloud, "a");
        let neighbour = tenant.boot(&cloud, "10.2.0.10", "host-2");
        let mut vm = hosts[0].boot(&tenant.port(&cloud, "10.1.0.10", "host-0"));
        vm.run(&format!("nc -ll -p {OPEN_PORT} -e cat &"));
        vm.run(&format!("until netstat -ltn | grep -q :{OPEN_PORT}; do sleep 0.1; done"));
        Some(Self { vm, hosts, neighbour, tenant, cloud })
    }

    fn add_floating_ip(&self) -> Ipv4Addr {
        self.tenant.floating_ip(&self.cloud, &Guest::new(self.vm.port.clone()))
    }

    fn binding(&self, host: usize) -> String {
        format!("/v2.0/ports/{}/bindings/{}", id(&self.vm.port), self.hosts[host].name)
    }

    /// Prepares a binding on the other host, and starts a QEMU there to wait for the guest.
    fn prepare(&self) -> Qemu {
        let (path, to) = (format!("/v2.0/ports/{}/bindings", id(&self.vm.port)), &self.hosts[1]);
        self.cloud.call(Request::post(path, &json!({"binding": {"host": to.name}})));
        self.cloud.settle();
        let target = to.receive(&self.vm);
        eventually("the new host has the TAP", || {
            self.figure(1, "gauges", "devices_attached") == 1
        });
        target
    }

    /// Returns how long QEMU paused the guest.
    fn migrate(&mut self, mut target: Qemu) -> Duration {
        let pause = self.vm.migrate_to(&mut target);
        self.vm = target;
        self.hosts.reverse();
        pause
    }

    /// What Nova does once the guest has moved.
    fn activate(&self) {
        self.cloud.call(Request::put(self.binding(0) + "/activate", &json!({})));
        self.cloud.call(Request::delete(self.binding(1)));
    }

    fn figure(&self, host: usize, kind: &str, name: &str) -> serde_json::Value {
        self.cloud.counters(self.hosts[host].name).unwrap_or_default()[kind][name].take()
    }

    fn call_from(&self, caller: &Namespace, address: impl Into<std::net::IpAddr>) -> TcpStream {
        let address = address.into();
        caller
            .inside(|| TcpStream::connect_timeout(&(address, OPEN_PORT).into(), PATIENCE).unwrap())
    }

    /// The outside's end of a connection that the guest opens, and echoes on.
    fn call_out(&mut self) -> TcpStream {
        let listener = self.cloud.internet.inside(|| TcpListener::bind((SERVER, 0)).unwrap());
        listener.set_nonblocking(true).unwrap();
        self.vm.run(&format!("nc {SERVER} {} -e cat &", listener.local_addr().unwrap().port()));
        let mut accepted = None;
        eventually("the guest calls", || {
            accepted = listener.accept().ok();
            accepted.is_some()
        });
        accepted.unwrap().0
    }
}

#[track_caller]
pub fn assert_alive(connections: &[TcpStream], when: &str) {
    for mut stream in connections {
        let mut echoed = vec![0; when.len()];
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let result =
            stream.write_all(when.as_bytes()).and_then(|()| stream.read_exact(&mut echoed));
        assert!(result.is_ok() && echoed == when.as_bytes(), "{stream:?} {when}: {result:?}");
    }
}

#[test]
fn a_guest_keeps_its_connections_through_a_rollback_and_moves_that_nothing_records() {
    let Some(mut site) = Site::start(&[]) else { return };
    let through_snat = site.call_out();
    let (private, floating) = (site.vm.address(), site.add_floating_ip());
    let callers = |site: &Site| {
        [site.call_from(&site.neighbour, private), site.call_from(&site.cloud.internet, floating)]
    };
    let mut connections = Vec::from(callers(&site));
    connections.push(through_snat);

    // A migration that fails because its new host dies. That host's kernel speaks on the TAP first.
    let gap = Duration::from_millis(10);
    let mut losses = Losses::from_now(&site.cloud);
    let inside = Echoes::ping(&site.neighbour, private, gap);
    let outside = Echoes::ping(&site.cloud.internet, floating, gap);
    let target = site.prepare();
    site.hosts[1].namespace.run(&format!(
        "ip address add 192.0.2.1/24 dev {}; ping -c 1 -W 0.2 192.0.2.2 || true",
        target.device
    ));
    site.vm.start_migration(&target, 1 << 16);
    site.vm.await_migration("active");
    assert_eq!(site.figure(1, "counters", "moves_started_by_guests"), 0);
    site.cloud.kill("host-1");
    site.vm.execute("migrate_cancel", json!({}));
    site.vm.await_migration("cancelled");
    drop(target);
    site.cloud.call(Request::delete(site.binding(1)));
    site.hosts[1].start_agent(&mut site.cloud);
    site.cloud.settle();
    assert_alive(&connections, "after a rollback");
    Echoes::assert_none_lost([inside, outside], &mut losses);

    site.migrate(site.prepare());
    assert_alive(&connections, "before the activation");
    site.activate();
    site.cloud.settle();
    assert_alive(&connections, "after the activation");

    let target = site.prepare();
    site.cloud.kill("store-0");
    site.migrate(target);
    assert_alive(&connections, "after a move without the store");
    for host in &site.hosts {
        site.cloud.kill(host.name);
        host.start_agent(&mut site.cloud);
    }
    assert_alive(&connections, "after both agents restarted");
    site.cloud.kill("host-1");
    connections.extend(callers(&site));
    connections.push(site.call_out());
    assert_alive(&connections, "with the old host dead as well");
}

/// Nova's `activate` came 200 to 500 ms after the guest resumed, in a real cloud.
const NOVA_DELAY: Duration = Duration::from_millis(350);
const GAP: Duration = Duration::from_millis(4);
const MIGRATIONS: usize = 10;

/// A second NIC, on a plain Linux bridge. It shows what QEMU and the guest cost by themselves:
/// without KVM, a guest that has just moved is slow until its code has been translated again.
const BRIDGED_NIC: [&str; 4] = [
    "-netdev",
    "tap,id=plain,ifname=plain-HOST,script=no,downscript=no",
    "-device",
    "virtio-net-pci,netdev=plain,mac=02:00:00:00:00:02,romfile=",
];
const BRIDGED_GUEST: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
const BRIDGE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

#[test]
#[ignore = "a measurement: run benchmarks/live-migration"]
fn outages() {
    let Some(mut site) = Site::start(&BRIDGED_NIC) else { return };
    let control = Namespace::new();
    control.run(&format!(
        "ip link add lan address 02:00:00:00:00:01 up type bridge; ip address add {BRIDGE}/24 dev lan"
    ));
    let join_bridge = |Hypervisor { name, namespace, .. }: &Hypervisor| {
        namespace.run(&format!("ip link set plain-{name} netns {}", control.name));
        control.run(&format!("ip link set plain-{name} master lan up"));
    };
    join_bridge(&site.hosts[0]);
    site.vm.run(&format!("ip address add {BRIDGED_GUEST}/24 dev eth1; ip link set eth1 up"));
    // These begin before the guest has a floating IP, so the first keeps to source NAT.
    for to in [SERVER, BRIDGE] {
        site.vm.run(&format!("ping -q -i {} {to} >/dev/null & sleep 0.5", GAP.as_secs_f64()));
    }
    let (private, floating) = (site.vm.address(), site.add_floating_ip());

    println!("The longest silence in ms, with a ping every {GAP:?}.");
    println!(
        "               |  pings to the guest         |  pings from it   |  worst path, beyond"
    );
    println!("store   pause  |  bridge   tenant  floating  |  bridge    SNAT  |   pause   bridge");
    for is_store_up in [true; MIGRATIONS].into_iter().chain([false]) {
        let target = site.prepare();
        join_bridge(&site.hosts[1]);
        if !is_store_up {
            site.cloud.kill("store-0");
        }
        let streams = [
            Echoes::ping(&control, BRIDGED_GUEST, GAP),
            Echoes::ping(&site.neighbour, private, GAP),
            Echoes::ping(&site.cloud.internet, floating, GAP),
            Echoes::overhear(&control),
            Echoes::overhear(&site.cloud.internet),
        ];
        sleep(Duration::from_millis(200));
        let pause = site.migrate(target).as_secs_f64() * 1e3;
        sleep(NOVA_DELAY);
        if is_store_up {
            site.activate();
        }
        sleep(Duration::from_secs(1));
        let [plain_in, tenant, floating, plain_out, snat] =
            streams.map(|stream| stream.longest_silence().as_secs_f64() * 1e3);
        let worst_in = tenant.max(floating);
        println!(
            "{:5} {pause:7.0}  | {plain_in:7.0} {tenant:8.0} {floating:9.0}  | {plain_out:7.0} {snat:7.0}  | {:7.0} {:8.0}",
            if is_store_up { "up" } else { "down" },
            worst_in.max(snat) - pause,
            (worst_in - plain_in).max(snat - plain_out),
        );
    }
}

#[test]
fn a_running_guest_gets_ipv6_in_every_mode_and_keeps_those_connections_through_a_move() {
    let site = meshgate_testkit::has_programs(&["dhclient", "bash"]).then(|| Site::start(&[]));
    let Some(mut site) = site.flatten() else { return };
    for host in &site.hosts {
        host.namespace.run(concat!(
            "nft -f ",
            env!("CARGO_MANIFEST_DIR"),
            "/../../deploy/taps.nft"
        ));
    }
    // Without those rules, the host's kernel has kept the guest from its link-local address.
    site.vm.run("for off in 1 0; do echo $off >/proc/sys/net/ipv6/conf/eth0/disable_ipv6; done");
    ipv6::enable(&site.cloud);
    ipv6::open_firewall(&site.cloud, &site.tenant);
    let [.., leased] =
        ipv6::MODES.map(|it| ipv6::add_subnet(&site.cloud, &site.tenant, 0, it, None));
    let change = json!({"fixed_ips": [site.vm.port["fixed_ips"][0], {"subnet_id": leased["id"]}]});
    let path = format!("/v2.0/ports/{}", id(&site.vm.port));
    site.cloud.call(Request::put(path, &json!({"port": change})));
    // Busybox has no DHCPv6 client, so the guest is sent this machine's.
    let rule = json!({"security_group_id": site.tenant.group, "direction": "ingress"});
    site.tenant.create(&site.cloud, "security_group_rule", rule);
    site.vm.run("(nc -l -p 9 -e tar x; touch unpacked) & until netstat -ltn | grep -q ':9 '; do sleep 0.1; done");
    site.neighbour.run(&format!(
        "bash -c 'tar ch /sbin/dhclient $(ldd /sbin/dhclient | grep -o \"/[^ ]*\") >/dev/tcp/{}/9'",
        site.vm.address()
    ));
    site.vm.run("until [ -e unpacked ] && ! ip address | grep -q tentative; do sleep 0.1; done");
    site.vm.run("printf '#!/bin/sh\\nip address add $new_ip6_address/128 dev eth0; true' >script; chmod +x script; touch leases");
    site.vm.run("/sbin/dhclient -6 -1 -v -sf /script -lf /leases -pf /pid eth0");

    let addresses = ipv6::addresses(&site.cloud, &site.vm.port);
    ipv6::add_subnet(&site.cloud, &site.tenant, 1, "slaac", None);
    ipv6::await_address(&site.cloud, &site.neighbour);
    let calls = |&it| [&site.cloud.internet, &site.neighbour].map(|from| site.call_from(from, it));
    let connections = Vec::from_iter(addresses.iter().flat_map(calls));
    assert_eq!(connections.len(), 6);
    for address in &addresses {
        site.vm.run(&format!("ping -6 -c 1 -w 60 -I {address} {}", ipv6::SERVER));
    }
    assert_alive(&connections, "before the move");
    site.migrate(site.prepare());
    assert_alive(&connections, "after the move");
    site.activate();
    assert_alive(&connections, "once it is recorded");
}
