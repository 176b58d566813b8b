//! Flat and VLAN networks. `host-0` and `host-1` each have a cable to a Linux bridge, whose own address is the physical router's.

use std::{
    fs::File,
    io::Write,
    net::{Ipv4Addr, SocketAddrV6, TcpStream, UdpSocket},
    thread::sleep,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_sys::{tun, udp::Inbox};
use meshgate_testkit::Receive;
use meshgate_wire::{offload::VIRTIO_BYTES, packet::vlan};
use serde_json::{Value, json};

use crate::{
    PATIENCE,
    cloud::Cloud,
    eventually,
    guest::Guest,
    migration::assert_alive,
    namespace::Namespace,
    offloads::mac_of,
    qemu::{self, Hypervisor},
    sharing::{assert_silent, boot, port},
    tenant::{OPEN_PORT, Tenant, id},
};

const HOSTS: [&str; 2] = ["host-0", "host-1"];
const ROUTER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const BROADCAST: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 255);
/// It is behind that router.
pub const FAR: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 7);

pub struct Site {
    pub switch: Namespace,
    tenant: Tenant,
    pub cloud: Cloud,
}

impl Site {
    pub fn start() -> Option<Self> {
        let (mut cloud, switch) = (Cloud::start()?, Namespace::new());
        switch.run(&format!(
            "for filter in /proc/sys/net/bridge/bridge-nf-call-*; do echo 0 > $filter || true; done
             ip link add lan address 02:00:00:00:00:01 up type bridge mcast_snooping 0
             ip address add {ROUTER}/24 dev lan; ip address add {FAR} dev lan; ip address add fd00::1/64 dev lan nodad"
        ));
        for host in HOSTS {
            cloud.fleet.run(&format!("ip link add {host} up type veth peer to-{host} netns {}; ip link set {host} arp off", switch.name));
            switch.run(&format!("ip link set to-{host} up master lan"));
            let mut processes = cloud.manifest["processes"].as_array_mut().unwrap().iter_mut();
            let command = &mut processes.find(|it| it["name"] == host).unwrap()["command"];
            command.as_array_mut().unwrap().push(format!("--physical-network=lab={host}").into());
            cloud.kill(host);
            cloud.restart(host);
        }
        let site = Self { tenant: Tenant::new(&cloud, "a"), switch, cloud };
        site.await_hosts();
        Some(site)
    }

    fn await_hosts(&self) {
        for host in HOSTS {
            // The report of an agent that was killed may still stand.
            let path = format!("/meshgate/v1/hosts/{host}/query");
            let query = Request::post(path, &json!({"query": "counters"}));
            eventually("the running agent answers", || self.cloud.try_call(query.clone()).is_ok());
            eventually("the host reports its device", || {
                let agent =
                    self.cloud.call(Request::get(format!("/v2.0/agents?host={host}")))["agents"][0]
                        .take();
                agent["configurations"]["bridge_mappings"] == json!({"lab": host})
            });
        }
        self.cloud.settle();
    }

    pub fn network(&self, vlan: Option<u16>) -> Value {
        let kind = vlan.map_or("flat", |_| "vlan");
        let network = json!({"provider:network_type": kind, "provider:physical_network": "lab", "provider:segmentation_id": vlan, "shared": true});
        let network = self
            .cloud
            .call(Request::post("/v2.0/networks", &json!({"network": network})))["network"]["id"]
            .take();
        self.add_subnet(json!({"network_id": network, "ip_version": 4, "cidr": "192.0.2.0/24"}));
        network
    }

    pub fn add_subnet(&self, subnet: Value) {
        self.cloud.call(Request::post("/v2.0/subnets", &json!({"subnet": subnet})));
    }

    /// The tenant is a guest on these networks, so its VMs may announce only what it has a port for.
    fn reserve(&self, network: &Value, address: &str) {
        let fixed_ips = json!({"fixed_ips": [{"ip_address": address}]});
        port(&self.cloud, &self.tenant, (network, ""), fixed_ips);
    }

    pub fn boot(&self, network: &Value, host: &str, more: Value) -> Guest {
        boot(&self.cloud, &self.tenant, (network, host), more)
    }
}

fn listen(place: &Namespace, port: u16) -> UdpSocket {
    let socket = place.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap());
    socket.set_broadcast(true).and(socket.set_read_timeout(Some(PATIENCE))).unwrap();
    socket
}

/// Sends and receives whole frames on a device.
struct Cable(File);

impl Cable {
    fn on(place: &Namespace, device: &str) -> Self {
        Self(place.inside(|| tun::attach_link(device).unwrap().unwrap()))
    }

    /// Asks by ARP who has `target`, from a MAC that ends in `mark`.
    fn ask(&self, (mark, address): (u8, Ipv4Addr), target: Ipv4Addr, tags: &[vlan::Tag]) {
        let (mac, tags) = ([2, 0, 0, 0, 7, mark], tags.concat());
        let arp = [
            &[8, 6, 0, 1, 8, 0, 6, 4, 0, 1][..],
            &mac,
            &address.octets(),
            &[0; 6],
            &target.octets(),
        ]
        .concat();
        self.broadcast(mac, &[tags, arp].concat());
    }

    fn broadcast(&self, from: [u8; 6], rest: &[u8]) {
        self.send(&[&[255; 6], &from, rest].concat());
    }

    fn send(&self, frame: &[u8]) {
        (&self.0).write_all(&[&[0; VIRTIO_BYTES], frame].concat()).unwrap();
    }

    /// The mark and the VLAN of each frame to or from such a MAC, up to the one marked `last`.
    fn marks_until(&self, last: u8) -> Vec<(u8, Option<vlan::Tag>)> {
        let mark = |frame: &[u8]| {
            Some(frame[..12].chunks(6).find(|it| it.starts_with(&[2, 0, 0, 0, 7]))?[5])
        };
        let frames = self.frames_until(|it| mark(it) == Some(last));
        frames.iter().filter_map(|(frame, tag)| Some((mark(frame)?, *tag))).collect()
    }

    fn frames_until(&self, is_last: impl Fn(&[u8]) -> bool) -> Vec<(Vec<u8>, Option<vlan::Tag>)> {
        let (mut inbox, mut frames) = (Inbox::default(), Vec::new());
        eventually("the last frame has come", || {
            _ = inbox.fill(inbox.room(), &self.0);
            frames.extend(inbox.drain().map(|it| (it.bytes[VIRTIO_BYTES..].to_vec(), it.tag)));
            frames.iter().any(|it| is_last(&it.0))
        });
        frames
    }
}

#[test]
fn guests_on_a_flat_network_talk_with_its_physical_machines_through_their_firewalls() {
    let Some(mut site) = Site::start() else { return };
    let network = site.network(None);
    site.add_subnet(json!({"network_id": network, "ip_version": 6, "cidr": "fd00::/64", "gateway_ip": "fd00::1"}));
    crate::ipv6::open_firewall(&site.cloud, &site.tenant);
    let guests = ["host-0", "host-0", "host-1"].map(|host| site.boot(&network, host, json!({})));
    let (guest, router) = (&guests[0], &site.switch);
    assert_eq!(router.exchange(guest.address(), guest), ROUTER.to_string());
    assert_eq!(guests[2].exchange(FAR, router), guests[2].address().to_string());
    guest.exchange(guests[2].address(), &guests[2]);
    guest.ping(ROUTER, "-s 4000 -M dont");
    assert_silent(router, guest.address(), OPEN_PORT + 1);
    let ipv6 = guest.port["fixed_ips"][1]["ip_address"].as_str().unwrap();
    guest.run(&format!("ip address add {ipv6}/64 dev {} nodad", guest.device()));
    router.exchange(ipv6.parse::<std::net::IpAddr>().unwrap(), guest);

    // Everyone gets each broadcast once: a second copy would come in the place of the next.
    let sockets = [router, &guests[0], &guests[1], &guests[2]].map(|it| listen(it, OPEN_PORT));
    let closed = listen(guest, OPEN_PORT + 1);
    sockets[0].send_to(b"x", (BROADCAST, OPEN_PORT + 1)).unwrap();
    for (number, sender) in (0..12).zip(sockets.iter().cycle()) {
        sender.send_to(&[number], (BROADCAST, OPEN_PORT)).unwrap();
        for socket in &sockets {
            let mut got = [0];
            assert_eq!(socket.receive(&mut got).map(|_| got).unwrap(), [number]);
        }
    }
    for sender in &sockets {
        sender.send_to(&[0; 4000], (BROADCAST, OPEN_PORT)).unwrap();
        sockets.iter().for_each(|it| assert_eq!(it.receive(&mut [0; 5000]).unwrap(), 4000));
    }
    assert!(closed.set_nonblocking(true).and_then(|()| closed.receive(&mut [0])).is_err());

    guest.run(&format!("ip address add 192.0.2.200 dev {}", guest.device()));
    guest.inside(|| {
        UdpSocket::bind("192.0.2.200:0").unwrap().send_to(b"forged", (ROUTER, OPEN_PORT)).unwrap()
    });
    sockets[1].send_to(b"own", (ROUTER, OPEN_PORT)).unwrap();
    assert_eq!(sockets[0].receive(&mut [0; 9]).unwrap(), 3);

    let trace = |words: String| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_meshgate"));
        let output = command
            .arg("trace")
            .args(words.split(' '))
            .arg("--dir")
            .arg(site.cloud.dir.path())
            .output()
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for (words, expected) in [
        (format!("{} {FAR} --tcp 80", id(&guest.port)), "physical network"),
        (format!("{ROUTER} {} --tcp 80", id(&guest.port)), "ingress_denied"),
        (format!("{ROUTER} {} --tcp {OPEN_PORT}", id(&guest.port)), "Delivered"),
    ] {
        let text = trace(words);
        assert!(text.contains(expected), "{text}");
    }

    let binding = json!({"binding": {"host": "host-2"}});
    let refusal = site
        .cloud
        .try_call(Request::post(format!("/v2.0/ports/{}/bindings", id(&guest.port)), &binding));
    assert!(refusal.unwrap_err().contains("lacks the physical network lab"));

    site.cloud.fleet.run("ip link set host-0 down");
    let port = id(&guest.port);
    for words in [format!("{port} {FAR} --tcp 80"), format!("{ROUTER} {port} --tcp {OPEN_PORT}")] {
        eventually("a trace says so", || trace(words.clone()).contains("no_physical_network"));
    }
    let is_blamed = || {
        let status = site.cloud.meshgate("status").1;
        status
            .lines()
            .any(|it| it.contains("--physical-network is down") && it.ends_with(" host-0"))
    };
    eventually("the status says so", is_blamed);
    site.cloud.fleet.run("ip link set host-0 up");
    eventually("the status no longer says so", || !is_blamed());
    eventually("it is back", || !trace(format!("{port} {FAR} --tcp 80")).contains("DROPPED"));

    let open = [guest.call(FAR, router).0];
    ["store-0", "host-0"].into_iter().for_each(|name| site.cloud.kill(name));
    site.cloud.restart("host-0");
    assert_alive(&open, "after a restart without the store");
    site.cloud.fleet.run("ip link set host-0 down");
    eventually("the agent misses it", || {
        site.cloud.counters("host-0").unwrap()["gauges"]["physical_devices_missing"] == 1
    });
    site.cloud.fleet.run("ip link set host-0 up");
    assert_alive(&open, "after its device was down");
}

#[test]
fn a_vlan_carries_only_its_own_networks_frames_whatever_a_guest_sends() {
    let Some(site) = Site::start() else { return };
    let (flat, tagged, unsecured) = (
        site.network(None),
        site.network(Some(100)),
        json!({"port_security_enabled": false, "security_groups": []}),
    );
    let [guest, other] = HOSTS.map(|host| site.boot(&tagged, host, json!({})));
    let cable = Cable::on(&site.switch, "to-host-0");
    let machine = Ipv4Addr::new(192, 0, 2, 250);
    let (own, foreign, service) = (vlan::tag(100), vlan::tag(200), [0x88, 0xa8, 0, 100]);
    for (mark, vlans) in
        [(0, &[service][..]), (1, &[]), (2, &[foreign]), (3, &[foreign, own]), (4, &[own, own])]
    {
        cable.ask((mark, machine), guest.address(), vlans);
    }
    cable.ask((5, other.address()), guest.address(), &[own]);
    cable.ask((6, machine), guest.address(), &[own]);
    assert_eq!(cable.marks_until(6), [(6, Some(own))]);

    // A switch's IGMP query reaches a guest, and another guest's does not.
    let packet = |from: Ipv4Addr, offset: u8| {
        let mut header =
            [&[0x45, 0, 0, 28, 0, 0, 0, offset, 1, 2, 0, 0][..], &from.octets(), &[224, 0, 0, 1]]
                .concat();
        let sum: u32 = header.chunks(2).map(|it| u32::from(it[0]) << 8 | u32::from(it[1])).sum();
        header[10..12].copy_from_slice(&(!(sum % 0xffff)).to_be_bytes()[2..]);
        [&[8, 0][..], &header, &[0x11, 0, 0xee, 0xff, 0, 0, 0, 0]].concat()
    };
    let (query, orphan) = (|from| packet(from, 0), packet(machine, 9));
    let [nic, others] = [&guest, &other].map(|it| Cable::on(it, &it.device()));
    let mac: meshgate_model::Mac = other.port["mac_address"].as_str().unwrap().parse().unwrap();
    let (forged, others_cable) = (query(other.address()), Cable::on(&site.switch, "to-host-1"));
    others.broadcast(mac.0, &forged);
    let mut report = forged.clone();
    report[22] = 0x12;
    others.broadcast(mac.0, &report);
    assert!(
        !others_cable
            .frames_until(|it| it.ends_with(&report))
            .iter()
            .any(|it| it.0.ends_with(&forged))
    );
    cable.broadcast([2, 0, 0, 0, 8, 1], &[&own[..], &orphan].concat());
    cable.broadcast([2, 0, 0, 0, 8, 1], &[&own[..], &query(machine)].concat());
    let got = nic.frames_until(|it| it.ends_with(&query(machine)));
    assert!(!got.iter().any(|it| it.0.ends_with(&orphan)), "a fragment came without its first");

    for (network, tag) in [(&tagged, Some(vlan::tag(100))), (&flat, None)] {
        let free = site.boot(network, "host-0", unsecured.clone());
        site.reserve(network, "192.0.2.251");
        let nic = Cable::on(&free, &free.device());
        nic.broadcast([2, 0, 0, 0, 7, 1], &[0x88, 0xcc].repeat(24));
        for (mark, vlans) in [(7, &[foreign][..]), (8, &[vlan::tag(0), foreign]), (9, &[])] {
            nic.ask((mark, Ipv4Addr::new(192, 0, 2, 251)), machine, vlans);
        }
        assert_eq!(cable.marks_until(9), [(9, tag)]);
    }
}

/// A frame with a datagram to the open port.
fn datagram(from: &(Vec<u8>, Ipv4Addr), to: &(Vec<u8>, Ipv4Addr), data: &[u8]) -> Vec<u8> {
    let mut frame = [&to.0[..], &from.0, &[8, 0]].concat();
    let headers = etherparse::PacketBuilder::ipv4(from.1.octets(), to.1.octets(), 64);
    headers.udp(OPEN_PORT, OPEN_PORT).write(&mut frame, data).unwrap();
    frame
}

#[test]
fn a_remote_group_admits_its_members_broadcasts_once_and_nobody_who_poses_as_one() {
    let Some(site) = Site::start() else { return };
    let Site { cloud, tenant, switch } = &site;
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "lab"});
    let network = tenant.create(cloud, "network", flat)["id"].take();
    site.add_subnet(json!({"network_id": network, "ip_version": 4, "cidr": "192.0.2.0/24"}));
    let group = tenant.create(cloud, "security_group", json!({}))["id"].take();
    let rule =
        json!({"security_group_id": group, "direction": "ingress", "remote_group_id": group});
    tenant.create(cloud, "security_group_rule", rule);
    let members = ["host-0", "host-0", "host-1"]
        .map(|host| site.boot(&network, host, json!({"security_groups": [group]})));
    let unsecured = json!({"port_security_enabled": false, "security_groups": []});
    let others = HOSTS.map(|host| site.boot(&network, host, unsecured.clone()));
    let sockets = members.each_ref().map(|it| listen(it, OPEN_PORT));
    let [victim, _, posed] = members.each_ref().map(|it| (mac_of(it), it.address()));

    let forged = datagram(&posed, &(vec![255; 6], BROADCAST), b"forged");
    Cable::on(switch, "lan").send(&forged);
    for other in &others {
        let nic = Cable::on(other, &other.device());
        nic.send(&forged);
        nic.send(&datagram(&(mac_of(other), posed.1), &victim, b"forged"));
    }
    for (number, sender) in (0..12).zip(sockets.iter().cycle()) {
        let data = vec![number; if number < 6 { 1 } else { 4000 }];
        sender.send_to(&data, (BROADCAST, OPEN_PORT)).unwrap();
        for socket in &sockets {
            let mut got = [0; 5000];
            let length = socket.receive(&mut got).unwrap();
            assert_eq!(got[..length], data);
        }
    }
}

#[test]
fn a_guests_tagged_unicast_reaches_no_other_guest() {
    let Some(site) = Site::start() else { return };
    let (network, unsecured) =
        (site.network(None), json!({"port_security_enabled": false, "security_groups": []}));
    let guests =
        ["host-0", "host-0", "host-1"].map(|it| site.boot(&network, it, unsecured.clone()));
    let [sender, nics @ ..] =
        guests.each_ref().map(|it| (Cable::on(it, &it.device()), (mac_of(it), it.address())));
    for (nic, to) in nics {
        let (frame, mut tagged) = (|data| datagram(&sender.1, &to, data), Vec::new());
        vlan::push(&frame(b"tagged"), vlan::tag(200), &mut tagged);
        sender.0.send(&tagged);
        sender.0.send(&frame(b"plain"));
        let frames = nic.frames_until(|it| it.ends_with(b"plain"));
        assert!(!frames.iter().any(|it| it.0.ends_with(b"tagged")));
    }
}

#[test]
fn a_bandwidth_limit_holds_to_and_from_the_wire() {
    let Some(site) = Site::start() else { return };
    let guest = site.boot(&site.network(None), "host-0", json!({}));
    for direction in ["egress", "ingress"] {
        let rule = json!({"max_kbps": 8_000, "direction": direction});
        let (limit, _) = crate::qos::policy(&site.cloud, "bandwidth_limit_rule", rule);
        crate::qos::apply(&site.cloud, ("port", &guest.port["id"]), &limit);
        let began = std::time::Instant::now();
        guest.exchange(ROUTER, &site.switch);
        assert!(began.elapsed().as_millis() > 950, "{direction}: {:?}", began.elapsed());
    }
}

#[test]
fn a_mac_behind_a_port_without_port_security_is_reached_from_the_wire_and_from_other_guests() {
    let Some(site) = Site::start() else { return };
    let network = site.network(None);
    let free = site.boot(
        &network,
        "host-0",
        json!({"port_security_enabled": false, "security_groups": []}),
    );
    let (nested, address) = (Namespace::new(), Ipv4Addr::new(192, 0, 2, 240));
    site.reserve(&network, &address.to_string());
    free.run(&format!(
        "ip link add eth9 link {} netns {} type macvlan",
        free.device(),
        nested.name
    ));
    nested.run(&format!("ip link set eth9 up; ip address add {address}/24 dev eth9"));
    let guests = HOSTS.map(|host| site.boot(&network, host, json!({})));
    for (caller, own) in [
        (&site.switch, ROUTER),
        (&guests[0], guests[0].address()),
        (&guests[1], guests[1].address()),
    ] {
        caller.exchange(address, &nested);
        nested.exchange(own, caller);
    }
}

#[test]
fn large_tcp_segments_cross_a_vlan_whole() {
    let Some(site) = Site::start() else { return };
    let (network, nested) = (site.network(Some(100)), Namespace::new());
    let free = site.boot(
        &network,
        "host-0",
        json!({"port_security_enabled": false, "security_groups": []}),
    );
    free.run(&format!(
        "ip link add eth9 link {} netns {} type macvlan",
        free.device(),
        nested.name
    ));
    site.reserve(&network, "192.0.2.240");
    nested.run("ip link set eth9 up; ip address add 192.0.2.240/24 dev eth9");
    site.boot(&network, "host-1", json!({})).exchange([192, 0, 2, 240], &nested);
    let shown: Value =
        serde_json::from_str(&site.switch.run("ip -json -stats link show to-host-1")).unwrap();
    let [bytes, packets] =
        ["bytes", "packets"].map(|it| shown[0]["stats64"]["rx"][it].as_u64().unwrap());
    assert!(bytes / packets > 1_500, "{shown}");
}

#[test]
fn a_migrating_guest_keeps_its_physical_connections_and_gets_no_frame_twice() {
    let Some(mut site) = qemu::is_installed().then(Site::start).flatten() else { return };
    let mut hosts = HOSTS.map(|name| Hypervisor::new(&mut site.cloud, name));
    site.await_hosts();
    let (network, Site { cloud, switch, tenant }) = (site.network(None), &site);
    let unsecured = json!({"port_security_enabled": false, "security_groups": []});
    let neighbours =
        HOSTS.map(|host| Guest::new(port(cloud, tenant, (&network, host), unsecured.clone())));
    for neighbour in &neighbours {
        neighbour.plug_veth(cloud);
        neighbour.configure("eth0");
    }
    let mut vm = hosts[0].boot(&port(cloud, tenant, (&network, "host-0"), json!({})));
    vm.run(&format!(
        "echo 0 > /proc/sys/net/ipv4/icmp_echo_ignore_broadcasts; nc -ll -p {OPEN_PORT} -e cat &"
    ));
    vm.run(&format!("until netstat -ltn | grep -q :{OPEN_PORT}; do sleep 0.1; done"));
    let (address, bindings) = (vm.address(), format!("/v2.0/ports/{}/bindings", id(&vm.port)));
    let open = [switch
        .inside(|| TcpStream::connect_timeout(&(address, OPEN_PORT).into(), PATIENCE).unwrap())];

    let folder = cloud.dir.path().display();
    let pings = [
        (switch, address),
        (switch, BROADCAST),
        (&*neighbours[0], BROADCAST),
        (&*neighbours[1], BROADCAST),
    ];
    for (number, (from, to)) in pings.iter().enumerate() {
        from.run(&format!("timeout 200 ping -bn -i 0.005 {to} > {folder}/ping-{number} 2>&1 & echo $! > {folder}/pid-{number}"));
    }
    // After the first move the switch learns nothing, and floods unicast too.
    for ageing in [30_000, 0, 0] {
        switch.run(&format!("ip link set lan type bridge ageing_time {ageing}"));
        cloud.call(Request::post(&bindings, &json!({"binding": {"host": hosts[1].name}})));
        cloud.settle();
        let mut target = hosts[1].receive(&vm);
        vm.migrate_to(&mut target);
        vm = target;
        assert_alive(&open, "before the store knows of the move");
        cloud.call(Request::put(format!("{bindings}/{}/activate", hosts[1].name), &json!({})));
        cloud.call(Request::delete(format!("{bindings}/{}", hosts[0].name)));
        hosts.reverse();
        // A firewall drops the answer to a broadcast, which has no flow.
        cloud.call(Request::put(
            format!("/v2.0/ports/{}", id(&vm.port)),
            &json!({"port": unsecured}),
        ));
        cloud.settle();
        sleep(Duration::from_millis(100));
    }
    for number in 0..pings.len() {
        let log = switch.run(&format!("kill -INT $(cat {folder}/pid-{number}); until grep -q transmitted {folder}/ping-{number}; do sleep 0.05; done; cat {folder}/ping-{number}"));
        println!("{}", log.lines().find(|it| it.contains("transmitted")).unwrap());
        assert!(log.contains(&format!("from {address}")) && !log.contains("DUP"), "{log}");
    }
}

#[test]
fn a_dhcp_request_reaches_no_server_on_a_host_that_has_no_address_on_that_network() {
    let Some(site) = Site::start() else { return };
    let (fleet, _guest) = (&site.cloud.fleet, site.boot(&site.network(None), HOSTS[0], json!({})));
    let (server, tap) = (listen(fleet, 67), Cable::on(&site.switch, "lan"));
    let mac = meshgate_model::Mac([2, 0, 0, 0, 7, 1]);
    let request = meshgate_testkit::Packet::dhcp_discover(mac).bytes();
    server.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    let reaches_host = || {
        tap.broadcast(mac.0, &[&[8, 0], &request[..]].concat());
        std::iter::from_fn(|| server.receive(&mut [0; 64]).ok()).count() > 0
    };
    assert!(!reaches_host());
    fleet.run(&format!("ip address add 192.0.2.250/24 dev {}", HOSTS[0]));
    eventually("a host on that network may be its server", reaches_host);
}

#[test]
fn a_flat_network_reaches_no_socket_of_a_host() {
    let Some(site) = Site::start() else { return };
    let (fleet, guest) = (&site.cloud.fleet, site.boot(&site.network(None), HOSTS[0], json!({})));
    site.switch.run("ip route add default dev lan");
    let (machine, mut port) = (listen(&site.switch, 0), 20_000);
    let in_guest = listen(&guest, OPEN_PORT);
    in_guest.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let mut reaches_host = || {
        port += 1;
        let in_host = listen(fleet, port);
        eventually("a later broadcast has passed the host's device", || {
            let (sent, mut got) = (port.to_be_bytes(), [0; 2]);
            for to in [port, OPEN_PORT] {
                machine.send_to(&sent, (Ipv4Addr::BROADCAST, to)).unwrap();
            }
            std::iter::from_fn(|| in_guest.receive(&mut got).ok().map(|_| got)).any(|it| it == sent)
        });
        in_host.send_to(b"own", (Ipv4Addr::LOCALHOST, port)).unwrap();
        in_host.receive(&mut [0; 64]).unwrap() != b"own".len()
    };
    assert!(!reaches_host());

    for name in HOSTS {
        fleet.run(&format!("echo 1 > /proc/sys/net/ipv6/conf/{name}/disable_ipv6"));
    }
    eventually("a reload of the host's settings changes nothing", || {
        fleet.run("for it in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $it; done");
        !reaches_host()
    });
    fleet.run(&format!("ip address add 192.0.2.250/24 dev {}", HOSTS[0]));
    eventually("a device with an address is the host's too", &mut reaches_host);
}

#[test]
fn a_flat_network_reaches_no_socket_of_a_host_by_the_devices_above_its_own() {
    let Some(site) = Site::start() else { return };
    let (fleet, guest) = (&site.cloud.fleet, site.boot(&site.network(None), HOSTS[0], json!({})));
    site.switch.run("ip route add default dev lan");
    let (machine, mut port) = (listen(&site.switch, 0), 20_000);
    let (machine6, lan) = site
        .switch
        .inside(|| (UdpSocket::bind("[fd00::1]:0").unwrap(), tun::index("lan").unwrap()));
    let in_guest = listen(&guest, OPEN_PORT);
    in_guest.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let mut reaches_host = || {
        port += 1;
        let in_host = fleet.inside(|| UdpSocket::bind(("::", port)).unwrap());
        in_host.set_read_timeout(Some(PATIENCE)).unwrap();
        eventually("a later broadcast has passed the host's device", || {
            let (sent, mut got) = (port.to_be_bytes(), [0; 2]);
            machine6
                .send_to(&sent, SocketAddrV6::new("ff02::1".parse().unwrap(), port, 0, lan))
                .unwrap();
            for to in [port, OPEN_PORT] {
                machine.send_to(&sent, (Ipv4Addr::BROADCAST, to)).unwrap();
            }
            std::iter::from_fn(|| in_guest.receive(&mut got).ok().map(|_| got)).any(|it| it == sent)
        });
        in_host.send_to(b"its own", ("::1", port)).unwrap();
        in_host.receive(&mut [0; 64]).unwrap() != b"its own".len()
    };
    for name in HOSTS {
        fleet.run(&format!("echo 1 > /proc/sys/net/ipv6/conf/{name}/disable_ipv6"));
    }
    let is_guarded =
        |device: &str| !fleet.run(&format!("tc filter show dev {device} ingress")).is_empty();
    for (leaf, script) in [
        ("br0", "ip link add br0 up type bridge mcast_snooping 0; ip link set host-0 master br0"),
        ("door", "ip link add side up master br0 type veth peer door; ip link set door up"),
        (
            "upper",
            "echo 1 > /proc/sys/net/ipv6/conf/door/disable_ipv6; ip link add upper link door up type macvlan",
        ),
    ] {
        fleet.run(script);
        eventually("the new device is guarded", || is_guarded(leaf));
        assert!(!reaches_host(), "{leaf}");
    }
    fleet.run("ip link add beside link br0 up type macvlan");
    // The agent gives a bridge its new filter after the macvlan's, and before that of any later device.
    eventually("the macvlan is guarded", || is_guarded("beside"));
    fleet.run("ip link add later link door up type macvlan");
    eventually("the later device is guarded", || is_guarded("later"));
    assert!(!reaches_host(), "a bridge under a macvlan");
    fleet.run("ip address add 192.0.2.250/24 dev br0");
    eventually("a bridge with an address is the host's too", &mut reaches_host);
}
