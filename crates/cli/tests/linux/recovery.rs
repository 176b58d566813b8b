//! UDP and pings through source NAT, after a host has lost or missed a guest's flows.
//!
//! Waiting out the lost flows takes three minutes, which is longer than these tests wait.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{BufRead, BufReader},
    net::{SocketAddr, TcpStream, UdpSocket},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_sys::die_with_parent;
use meshgate_testkit::Receive;
use meshgate_wire::packet::{Ethernet, Ipv4Header, protocol};
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    tenant::{OPEN_PORT, Tenant, id},
};

const ECHO_PORT: u16 = 51_820;
const DEFAULT_HOLD_DOWN: &str = "--hold-down-ms=1200000";
const GAP: Duration = Duration::from_millis(20);

/// A server that answers each datagram with its number, and every address that its sender has ever come from. So a
/// wrong translation shows later, even if the answer to it is lost. It ends when dropped.
struct Mirror(#[allow(dead_code, reason = "it keeps the thread alive")] Arc<UdpSocket>);

impl Mirror {
    fn start(cloud: &Cloud) -> Self {
        let socket = cloud.internet.inside(|| UdpSocket::bind((SERVER, ECHO_PORT)).unwrap());
        socket.set_read_timeout(Some(GAP)).unwrap();
        let socket = Arc::new(socket);
        let weak = Arc::downgrade(&socket);
        thread::spawn(move || {
            let (mut seen, mut asked) = (BTreeMap::<usize, BTreeSet<_>>::new(), [0; 64]);
            while let Some(socket) = weak.upgrade() {
                if let Ok((length, from)) = socket.receive_from(&mut asked) {
                    let (name, round): (_, u64) = serde_json::from_slice(&asked[..length]).unwrap();
                    let sources = seen.entry(name).or_default();
                    sources.insert(from);
                    drop(socket.send_to(json!([round, sources]).to_string().as_bytes(), from));
                }
            }
        });
        Self(socket)
    }
}

/// One socket of a guest, and every public address that the server has reported for it.
struct Sender {
    socket: UdpSocket,
    name: usize,
    seen_as: BTreeSet<SocketAddr>,
    /// How many datagrams it has sent, and the latest of those that was answered.
    sent: u64,
    answered: u64,
}

impl Sender {
    fn on_port(guest: &Guest, port: u16) -> Self {
        let socket = guest.inside(|| UdpSocket::bind((guest.address(), port)).unwrap());
        socket.set_read_timeout(Some(GAP)).unwrap();
        static COUNT: AtomicUsize = AtomicUsize::new(0);
        Self {
            socket,
            name: COUNT.fetch_add(1, Relaxed),
            seen_as: BTreeSet::new(),
            sent: 0,
            answered: 0,
        }
    }

    /// Sends one datagram, and takes all the answers that have come.
    fn is_answered(&mut self) -> bool {
        self.sent += 1;
        let datagram = json!([self.name, self.sent]).to_string();
        drop(self.socket.send_to(datagram.as_bytes(), (SERVER, ECHO_PORT)));
        let (mut answer, mut is_answered) = ([0; 256], false);
        while let Ok(length) = self.socket.receive(&mut answer) {
            let (round, seen_as): (u64, Vec<SocketAddr>) =
                serde_json::from_slice(&answer[..length]).unwrap();
            self.seen_as.extend(seen_as);
            (self.answered, is_answered) = (self.answered.max(round), true);
        }
        is_answered
    }

    #[track_caller]
    fn is_heard_as_before(&mut self, after: &str) {
        // Twice, because the first answer may have been waiting in the socket.
        for _ in 0..2 {
            eventually(&format!("UDP is answered after {after}"), || self.is_answered());
        }
        assert_eq!(self.seen_as.len(), 1, "after {after}: {:?}", self.seen_as);
    }
}

/// One run of `ping`, with one identifier.
struct Ping {
    child: Child,
    replies: Arc<AtomicUsize>,
}

impl Ping {
    fn start(guest: &Guest) -> Self {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &guest.name, "ping", "-n", "-i", "0.05"]);
        let command = command.arg(SERVER.to_string()).stdout(Stdio::piped());
        let mut child = die_with_parent(command).spawn().unwrap();
        let (output, replies) = (child.stdout.take().unwrap(), Arc::<AtomicUsize>::default());
        let count = replies.clone();
        thread::spawn(move || {
            let lines = BufReader::new(output).lines().map_while(Result::ok);
            lines
                .filter(|line| line.contains("bytes from"))
                .for_each(|_| _ = count.fetch_add(1, Relaxed));
        });
        Self { child, replies }
    }

    #[track_caller]
    fn goes_on(&self, after: &str) {
        let goal = self.replies.load(Relaxed) + 3;
        eventually(&format!("ping is answered after {after}"), || {
            self.replies.load(Relaxed) >= goal
        });
    }
}

impl Drop for Ping {
    fn drop(&mut self) {
        drop(self.child.kill().and_then(|()| self.child.wait()));
    }
}

#[track_caller]
fn opens_new_connections(cloud: &Cloud, guest: &Guest, after: &str) {
    let began = Instant::now();
    eventually(&format!("new UDP works after {after}"), || Sender::on_port(guest, 0).is_answered());
    let udp = began.elapsed();
    guest.call(SERVER, &cloud.internet);
    println!("after {after}, new UDP took {udp:.0?}, and new TCP too {:.0?}", began.elapsed());
}

/// Returns once the host has refused some of the sender's datagrams, and the server has seen none.
#[track_caller]
fn is_refused(cloud: &Cloud, host: &str, sender: &mut Sender) {
    // Answers to these may still be on their way.
    let earlier = sender.sent;
    let refusals = || cloud.drops(host, &["unconfirmed"]).unwrap_or(0);
    let before = refusals();
    eventually("its flow is refused", || {
        sender.is_answered();
        assert!(sender.answered <= earlier, "it was translated: {:?}", sender.seen_as);
        refusals() > before
    });
}

/// Returns once the host has had no NAT port for some SYNs, and the server has seen none.
#[track_caller]
fn sends_no_tcp_outside(cloud: &Cloud, host: &str, guest: &Guest) {
    cloud.internet.run(
        "nft add table ip seen
         nft add chain ip seen in '{ type filter hook input priority 0; }'
         nft add rule ip seen in tcp flags syn counter",
    );
    let refusals = || cloud.drops(host, &["nat_exhausted"]).unwrap();
    let goal = refusals() + 3;
    eventually("its SYNs are refused", || {
        let dial = || TcpStream::connect_timeout(&(SERVER, OPEN_PORT).into(), GAP * 5);
        assert!(guest.inside(dial).is_err());
        let seen = cloud.internet.run("nft list table ip seen");
        assert!(seen.contains("packets 0 "), "a SYN was translated: {seen}");
        refusals() >= goal
    });
}

/// The API servers time it, so they are restarted with a short one.
fn end_the_quarantine(cloud: &mut Cloud) {
    for api in ["api-0", "api-1"] {
        cloud.kill(api);
        cloud.restart_with(
            api,
            |it| if it == DEFAULT_HOLD_DOWN { "--hold-down-ms=1000" } else { it },
        );
    }
}

/// What a reboot does to an agent. Its guests are the test's business.
fn kill_and_empty_run(cloud: &mut Cloud, agent: &str) {
    cloud.kill(agent);
    for file in fs::read_dir(cloud.process(agent)["witness_dir"].as_str().unwrap()).unwrap() {
        fs::remove_file(file.unwrap().path()).unwrap();
    }
}

fn bind(cloud: &Cloud, guest: &Guest, host: &str) {
    let path = format!("/v2.0/ports/{}", id(&guest.port));
    cloud.call(Request::put(path, &json!({"port": {"binding:host_id": host}})));
}

pub fn flag(cloud: &Cloud, process: &str, flag: &str) -> String {
    let mut words = cloud.process(process)["command"].as_array().unwrap().iter();
    words.find(|word| *word == flag).and(words.next()).unwrap().as_str().unwrap().to_owned()
}

pub fn store_tool(cloud: &Cloud, words: &[&str]) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    command.args(words).arg(cloud.dir.path().join("backup"));
    for name in ["--store", "--store-credentials"] {
        command.arg(name).arg(flag(cloud, "api-0", name));
    }
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_running_guest_keeps_its_translations_and_opens_new_ones_after_each_loss_of_state() {
    let Some(mut cloud) = Cloud::start_with(&[DEFAULT_HOLD_DOWN]) else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let (senders, ping) = (RefCell::new(Vec::<Sender>::new()), Ping::start(&guest));
    let keeps_its_translations = |after: &str| {
        senders.borrow_mut().iter_mut().for_each(|sender| sender.is_heard_as_before(after));
        ping.goes_on(after);
    };
    let check = |cloud: &Cloud, after: &str| {
        opens_new_connections(cloud, &guest, after);
        let port = 500 + senders.borrow().len() as u16;
        senders.borrow_mut().push(Sender::on_port(&guest, port));
        keeps_its_translations(after);
    };
    check(&cloud, "the start");

    kill_and_empty_run(&mut cloud, "host-0");
    cloud.restart("host-0");
    check(&cloud, "the host lost all its state");

    cloud.kill("store-0");
    kill_and_empty_run(&mut cloud, "host-0");
    cloud.restart("host-0");
    eventually("the port is back", || {
        cloud.counters("host-0").is_some_and(|it| it["gauges"]["local_ports"] == 1)
    });
    is_refused(&cloud, "host-0", &mut Sender::on_port(&guest, 0));
    cloud.restart("store-0");
    check(&cloud, "the same while the store was down");

    cloud.kill("host-0");
    bind(&cloud, &guest, "host-1");
    check(&cloud, "a move from a silent host");

    store_tool(&cloud, &["backup"]);
    bind(&cloud, &guest, "host-2");
    let has_guest = |host| cloud.counters(host).unwrap()["gauges"]["devices_attached"] == 1;
    eventually("the guest has moved", || has_guest("host-2"));
    check(&cloud, "a move");
    // If it ran, the restore would name it, and its table would come back whole.
    cloud.kill("host-2");
    let has_guest = |host| cloud.counters(host).unwrap()["gauges"]["devices_attached"] == 1;
    store_tool(&cloud, &["restore", "--replace", "--epoch=1"]);
    eventually("the guest is back", || has_guest("host-1"));
    keeps_its_translations("a restore that erased the move");
    sends_no_tcp_outside(&cloud, "host-1", &guest);
    keeps_its_translations("TCP was refused");
    end_the_quarantine(&mut cloud);
    check(&cloud, "the restore's quarantine");
}

#[test]
fn gateways_that_have_just_restarted_still_give_a_running_guest_its_translations() {
    let Some(mut cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let mut sender = Sender::on_port(&guest, 500);
    sender.is_heard_as_before("the start");

    cloud.kill("store-0");
    for gateway in ["gateway-0", "gateway-1"] {
        cloud.kill(gateway);
        cloud.restart(gateway);
    }
    kill_and_empty_run(&mut cloud, "host-0");
    cloud.restart("host-0");
    is_refused(&cloud, "host-0", &mut sender);
    cloud.restart("store-0");
    opens_new_connections(&cloud, &guest, "the gateways restarted");
    sender.is_heard_as_before("the gateways restarted");
}

#[test]
fn a_guest_that_has_just_booted_waits_for_no_gateway() {
    let Some(mut cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let check = |cloud: &Cloud, guest: &Guest, after: &str| {
        opens_new_connections(cloud, guest, after);
        Sender::on_port(guest, 500).is_heard_as_before(after);
        Ping::start(guest).goes_on(after);
    };
    let power_off = |guest: Guest| Guest::new(guest.port.clone());
    let cut_power = |cloud: &mut Cloud, guest: Guest| {
        ["host-0", "gateway-0", "gateway-1"]
            .into_iter()
            .for_each(|it| kill_and_empty_run(cloud, it));
        ["gateway-0", "gateway-1"].into_iter().for_each(|gateway| cloud.restart(gateway));
        power_off(guest)
    };
    let plug_without_dhcp = |guest: &Guest| {
        guest.add_booted_tap();
        let (device, mac, address) = (guest.device(), &guest.port["mac_address"], guest.address());
        guest.run(&format!(
            "ip link set {device} address {mac} mtu 1370 up
             ip address add {address}/24 dev {device}
             ip route add default via 10.1.0.1"
        ));
    };
    check(&cloud, &guest, "the start");

    let guest = cut_power(&mut cloud, guest);
    guest.add_booted_tap();
    cloud.restart("host-0");
    guest.configure(&guest.device());
    check(&cloud, &guest, "a power cut, by DHCP");

    let guest = cut_power(&mut cloud, guest);
    plug_without_dhcp(&guest);
    cloud.restart("host-0");
    check(&cloud, &guest, "a power cut, by a device that has carried nothing");

    let guest = cut_power(&mut cloud, guest);
    cloud.restart("host-0");
    let misses_it =
        || cloud.counters("host-0").is_some_and(|it| it["gauges"]["devices_missing"] == 1);
    // Twice, so that it has searched in between.
    (0..2).for_each(|_| eventually("the agent looks for the device", misses_it));
    plug_without_dhcp(&guest);
    check(&cloud, &guest, "a power cut, by a new device");

    ["host-0", "gateway-1"].into_iter().for_each(|agent| cloud.kill(agent));
    let guest = power_off(guest);
    bind(&cloud, &guest, "host-1");
    guest.add_booted_tap();
    guest.configure(&guest.device());
    check(&cloud, &guest, "an evacuation with a gateway dead");
}

#[test]
fn a_guest_that_was_resumed_before_its_agent_came_back_is_not_taken_for_a_new_one() {
    let Some(mut cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let mut sender = Sender::on_port(&guest, 500);
    sender.is_heard_as_before("the start");

    // Its device is replaced while the host knows nothing, and what it sends first is lost.
    kill_and_empty_run(&mut cloud, "host-0");
    cloud.kill("gateway-0");
    kill_and_empty_run(&mut cloud, "gateway-1");
    cloud.restart("gateway-1");
    let (device, mac, address) = (guest.device(), &guest.port["mac_address"], guest.address());
    let old: Value =
        serde_json::from_str(&guest.run(&format!("ip -json link show {device}"))).unwrap();
    guest.run(&format!("ip link delete {device}"));
    cloud.fleet.run(&format!(
        "ip link add {device} up type veth peer eth0 netns {}
         ip link set {device} alias {}",
        guest.name, old[0]["ifalias"]
    ));
    guest.run(&format!(
        "ip link set eth0 address {mac} mtu 1370 up
         ip address add {address}/24 dev eth0
         ip route add default via 10.1.0.1"
    ));
    eventually("it has spoken", || {
        sender.is_answered();
        let links = cloud.fleet.run(&format!("ip -json -stats link show {device}"));
        serde_json::from_str::<Value>(&links).unwrap()[0]["stats64"]["rx"]["packets"] != 0
    });

    // It restarts its DHCP client too, which is the first thing that the agent sees.
    guest.run("ip neighbour flush all");
    cloud.restart("host-0");
    guest.run("udhcpc --interface eth0 --script /bin/true --foreground --quit --now -t 60 -T 1");
    is_refused(&cloud, "host-0", &mut sender);
    assert_eq!(sender.seen_as.len(), 1);
}

#[test]
fn a_running_namespace_that_is_given_a_bare_device_keeps_its_translations() {
    let Some(cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let mut sender = Sender::on_port(&guest, 500);
    sender.is_heard_as_before("the start");
    for host in ["host-0", "host-1", "host-0"] {
        guest.run(&format!("ip link delete {}", guest.device()));
        bind(&cloud, &guest, host);
        cloud.settle();
        guest.plug_tap();
        sender.is_heard_as_before(&format!("a new device on {host}"));
        opens_new_connections(&cloud, &guest, host);
    }
}

#[test]
fn a_bare_device_on_a_host_that_has_lost_its_table_is_not_taken_for_a_boot() {
    let Some(mut cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let mut senders = [500, 501, 502].map(|port| Sender::on_port(&guest, port));
    senders.iter_mut().for_each(|sender| sender.is_heard_as_before("the start"));

    kill_and_empty_run(&mut cloud, "host-0");
    guest.run(&format!("ip link delete {}", guest.device()));
    cloud.restart("host-0");
    guest.plug_tap();
    // In another order, so that an empty table cannot choose the same public ports.
    senders.iter_mut().rev().for_each(|sender| sender.is_heard_as_before("the loss"));
    opens_new_connections(&cloud, &guest, "the loss");
}

#[test]
fn a_host_that_hears_only_gateways_gives_a_returning_guests_flow_no_second_translation() {
    let Some(mut cloud) = Cloud::start() else { return };
    let _mirror = Mirror::start(&cloud);
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let mut older = Sender::on_port(&guest, 500);
    older.is_heard_as_before("the start");

    // It is stopped only so that the other host can take the TAP, and comes back with all its state.
    cloud.kill("host-0");
    bind(&cloud, &guest, "host-1");
    let mut newer = Sender::on_port(&guest, 501);
    newer.is_heard_as_before("the move away");
    let [own, other] = ["host-0", "host-1"]
        .map(|host| flag(&cloud, host, "--tunnel").parse::<SocketAddr>().unwrap().port());
    cloud.fleet.run(&format!(
        "nft add table ip cut
         nft add chain ip cut in '{{ type filter hook input priority 0; }}'
         nft add rule ip cut in udp sport {{ {own}, {other} }} udp dport {{ {own}, {other} }} drop"
    ));
    bind(&cloud, &guest, "host-0");
    let has_left = || cloud.counters("host-1").unwrap()["gauges"]["devices_attached"] == 0;
    eventually("the guest has left", has_left);
    let relays = flag(&cloud, "host-0", "--relays");
    cloud.restart_with("host-0", |word| if word == relays { "127.0.0.1:9" } else { word });
    eventually("no peer carries its stream", || {
        cloud.ask("host-0", json!({"query": "cut", "on": true})).is_some()
    });

    is_refused(&cloud, "host-0", &mut newer);

    cloud.fleet.run("nft delete table ip cut");
    cloud.kill("host-0");
    cloud.restart("host-0");
    for mut sender in [older, newer] {
        sender.is_heard_as_before("the host caught up");
    }
}

#[test]
fn an_emulated_vm_has_nat_only_in_a_named_run_and_is_believed_to_boot_only_once() {
    let Some(mut cloud) = Cloud::start() else { return };
    let port = Tenant::new(&cloud, "a").port(&cloud, "10.1.0.10", "host-0");
    let routers = cloud.call(Request::get("/v2.0/ports?fixed_ips=ip_address=10.1.0.1"));
    let mac = |port: &Value| port["mac_address"].as_str().unwrap().parse().unwrap();
    let (source, destination) = ([10, 1, 0, 10].into(), SERVER);
    let frame = [
        &Ethernet::ipv4(mac(&port), mac(&routers["ports"][0])).to_bytes()[..],
        &Ipv4Header { source, destination, protocol: protocol::UDP, ttl: 64 }.to_bytes(8),
        [500, ECHO_PORT, 8, 0].map(u16::to_be_bytes).as_flattened(),
    ]
    .concat();
    let tag = id(&port).parse::<uuid::Uuid>().unwrap().into_bytes();
    let run = |flags| [0, 0, 0, 0, 0, 0, 0, flags, 0, 0, 0, 9, 0, 0, 0, 7];
    let (booted, named) = (run(4 | 1), run(4));
    let vm = UdpSocket::bind("127.0.0.1:0").unwrap();
    vm.connect(cloud.process("host-0")["addresses"]["vm"].as_str().unwrap()).unwrap();
    let speak = |cloud: &Cloud, run: &[u8], (section, figure): (&str, &str)| {
        drop(vm.send(&[&tag, run, &frame].concat()));
        cloud.counters("host-0").unwrap_or_default()[section][figure].as_u64() > Some(0)
    };
    let is_translated = ("counters", "tunnel_sent");
    let is_refused = |cloud: &Cloud, run| {
        eventually("its flow is refused", || {
            assert!(!speak(cloud, run, is_translated), "it was translated");
            speak(cloud, run, ("drops", "unconfirmed"))
        });
    };
    is_refused(&cloud, &[]);
    vm.send(&[tag, booted].concat()).unwrap();
    eventually("its flow is translated", || speak(&cloud, &named, is_translated));

    for agent in ["host-0", "gateway-0", "gateway-1"] {
        kill_and_empty_run(&mut cloud, agent);
    }
    ["gateway-0", "gateway-1", "host-0"].into_iter().for_each(|agent| cloud.restart(agent));
    let has_port = || cloud.counters("host-0").is_some_and(|it| it["gauges"]["local_ports"] == 1);
    (0..2).for_each(|_| eventually("the agent has looked for a TAP", has_port));
    is_refused(&cloud, &named);
}
