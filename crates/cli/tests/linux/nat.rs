//! Source NAT's ports and fragments, as Linux and coturn meet them.
//!
//! The ignored tests take minutes, and print the figures in journal/nat-ports.md:
//! `cargo test -p meshgate-cli --test linux nat:: -- --ignored --nocapture`.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket},
    process::{Command, Stdio},
    sync::{
        Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use meshgate_sys::die_with_parent;
use meshgate_testkit::{ReadSome, Receive};

use crate::{
    PATIENCE,
    cloud::{Cloud, SERVER},
    eventually,
    fragments::Mixer,
    losses::{Losses, SILENCE},
    namespace::Namespace,
    stalls::MAX_WAIT,
    tenant::{OPEN_PORT, Tenant},
};

/// Well short of TIME_WAIT, which is what a connection that hangs waits for.
const HANG: Duration = Duration::from_secs(20);

const FETCHES_PER_SECOND: u32 = 200;
const FETCHERS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Closer {
    Server,
    Client,
}

/// Answers each caller with the four bytes that it sent.
fn serve(namespace: &Namespace, port: u16, closer: Closer) {
    let listener = namespace.inside(|| TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap());
    let answer = move |mut stream: TcpStream| {
        let mut request = [0; 4];
        stream.read_exact(&mut request).and_then(|()| stream.write_all(&request))?;
        if closer == Closer::Client { stream.read_some(&mut request) } else { Ok(0) }
    };
    thread::spawn(move || {
        listener
            .incoming()
            .flatten()
            .for_each(|stream| drop(thread::spawn(move || answer(stream))));
    });
}

/// Callers that catch up after a stall can take all of a guest's few ports, since each connection keeps its
/// own until the last ACK. Without a stall, a lack of ports means that such ACKs are lost.
fn connect(to: SocketAddr, began: Instant, is_behind: impl Fn() -> bool) -> Option<TcpStream> {
    loop {
        match TcpStream::connect_timeout(&to, HANG.checked_sub(began.elapsed())?) {
            Err(error) if error.kind() == ErrorKind::AddrNotAvailable && is_behind() => {
                sleep(Duration::from_millis(10));
            }
            result => return result.inspect_err(|error| println!("calling {to}: {error}")).ok(),
        }
    }
}

/// How long each of `count` short connections took. It stops early once ten have hung.
fn fetch(client: &Namespace, to: SocketAddr, closer: Closer, count: u32) -> Vec<Duration> {
    let (next, hung, start) = (AtomicU32::new(0), AtomicU32::new(0), Instant::now());
    let late_at = Mutex::new(None);
    let note_lateness = |due: Instant| {
        if due.elapsed() > MAX_WAIT {
            *late_at.lock().unwrap() = Some(Instant::now());
        }
    };
    let one = |number: u32| {
        let due = start + Duration::from_secs(number.into()) / FETCHES_PER_SECOND;
        sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        note_lateness(due);
        let is_behind = || late_at.lock().unwrap().is_some_and(|at| began < at + SILENCE);
        let Some(mut stream) = connect(to, began, is_behind) else {
            hung.fetch_add(1, Relaxed);
            return HANG;
        };
        let mut answer = [0; 4];
        stream.set_read_timeout(Some(HANG)).unwrap();
        stream
            .write_all(&number.to_be_bytes())
            .and_then(|()| stream.read_exact(&mut answer))
            .unwrap();
        assert_eq!(answer, number.to_be_bytes());
        assert!(closer == Closer::Client || stream.read_some(&mut answer).unwrap() == 0);
        note_lateness(due);
        began.elapsed()
    };
    let fetcher = || {
        client.enter();
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        Vec::from_iter(numbers.take_while(|&n| n < count && hung.load(Relaxed) < 10).map(one))
    };
    thread::scope(|scope| {
        let fetchers = [(); FETCHERS].map(|()| scope.spawn(fetcher));
        fetchers.into_iter().flat_map(|fetcher| fetcher.join().unwrap()).collect()
    })
}

/// A name, a client, where it calls, and who closes first.
type Case<'a> = (String, &'a Namespace, SocketAddr, Closer);

/// Runs them side by side, and returns how many connections hung.
fn hangs(cases: &[Case], count: u32) -> usize {
    let run = |(name, client, to, closer): &Case| {
        let times = fetch(client, *to, *closer, count);
        let over = |limit| times.iter().filter(|&&time| time >= limit).count();
        let (hung, slow, slowest) = (over(HANG), over(Duration::from_secs(1)), times.iter().max());
        println!("{name}: of {}, {hung} hung, {slow} took 1 s, slowest {slowest:.1?}", times.len());
        hung
    };
    thread::scope(|scope| {
        let runs = Vec::from_iter(cases.iter().map(|case| scope.spawn(move || run(case))));
        runs.into_iter().map(|run| run.join().unwrap()).sum()
    })
}

/// The second client has no TCP timestamps. Each case has a server port of its own.
fn cases<'a>(name: &str, clients: [&'a Namespace; 2], server: &Namespace) -> Vec<Case<'a>> {
    clients[1].run("echo 0 > /proc/sys/net/ipv4/tcp_timestamps");
    let each = [Closer::Server, Closer::Client].map(|closer| [(0, closer), (1, closer)]);
    let case = |(&(client, closer), port): (&(usize, Closer), u16)| {
        serve(server, port, closer);
        let name = format!("{name}, timestamps {}, {closer:?} closes", ["on", "off"][client]);
        (name, clients[client], (SERVER, port).into(), closer)
    };
    each.as_flattened().iter().zip(8000..).map(case).collect()
}

fn hangs_through_meshgate(name: &str, has_store: bool, server_setup: &str, count: u32) -> usize {
    let Some(mut cloud) = Cloud::start() else { return 0 };
    let tenant = Tenant::new(&cloud, "a");
    let guests = ["10.1.0.10", "10.1.0.11"].map(|address| tenant.boot(&cloud, address, "host-0"));
    if !has_store {
        cloud.kill("store-0");
    }
    cloud.internet.run(server_setup);
    hangs(&cases(name, [&guests[0], &guests[1]], &cloud.internet), count)
}

/// Each client has 512 ports, as a VM has at first.
fn hangs_through_linux(name: &str, server_setup: &str, count: u32) -> usize {
    let [router, server, first, second] = [(); 4].map(|()| Namespace::new());
    for (peer, net, index) in
        [(&first, "10.9.0", 0), (&second, "10.9.1", 1), (&server, "203.0.113", 2)]
    {
        router.run(&format!(
            "ip link add v{index} up type veth peer eth0 netns {}; ip address add {net}.1/24 dev v{index}",
            peer.name
        ));
        peer.run(&format!(
            "ip link set eth0 up; ip address add {net}.2/24 dev eth0; ip route add default via {net}.1"
        ));
    }
    router.run(
        "echo 1 > /proc/sys/net/ipv4/ip_forward
         nft 'add table t; add chain t c { type nat hook postrouting priority 100; };
              add rule t c meta l4proto tcp ip saddr 10.9.0.2 snat to 203.0.113.1:1024-1535;
              add rule t c meta l4proto tcp ip saddr 10.9.1.2 snat to 203.0.113.1:2048-2559'",
    );
    server.run(server_setup);
    hangs(&cases(name, [&first, &second], &server), count)
}

#[test]
fn no_connection_hangs_on_a_port_that_the_server_has_in_time_wait() {
    assert_eq!(hangs_through_meshgate("512 ports", false, "", 1_000), 0);
}

#[test]
#[ignore = "takes two minutes"]
fn twenty_thousand_connections_beside_linuxs_nat() {
    thread::scope(|scope| {
        scope.spawn(|| hangs_through_linux("Linux", "", 20_000));
        scope.spawn(|| assert_eq!(hangs_through_meshgate("512 ports", false, "", 20_000), 0));
        scope.spawn(|| assert_eq!(hangs_through_meshgate("growing", true, "", 20_000), 0));
    });
}

#[test]
#[ignore = "takes two minutes, and only prints its figures"]
fn a_server_that_ignores_resets_beside_linuxs_nat() {
    const RFC_1337: &str = "echo 1 > /proc/sys/net/ipv4/tcp_rfc1337";
    thread::scope(|scope| {
        scope.spawn(|| hangs_through_linux("Linux, RFC 1337", RFC_1337, 2_000));
        scope.spawn(|| hangs_through_meshgate("512 ports, RFC 1337", false, RFC_1337, 2_000));
    });
}

#[test]
fn guests_may_use_their_own_tuples_again() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [private, public] = ["10.1.0.10", "10.1.0.11"].map(|ip| tenant.boot(&cloud, ip, "host-0"));
    let callee = tenant.boot(&cloud, "10.1.0.12", "host-1");
    tenant.floating_ip(&cloud, &public);
    for guest in [&private, &public] {
        guest.run("echo 40000 40063 > /proc/sys/net/ipv4/ip_local_port_range");
    }
    serve(&cloud.internet, OPEN_PORT, Closer::Server);
    serve(&callee, OPEN_PORT, Closer::Server);
    let ways = [
        ("source NAT", &private, SERVER),
        ("floating IP", &public, SERVER),
        ("inside the tenant", &private, callee.address()),
    ];
    let cases = ways.map(|(name, guest, to)| -> Case {
        (name.to_owned(), guest, (to, OPEN_PORT).into(), Closer::Server)
    });
    assert_eq!(hangs(&cases, 400), 0);
}

fn udp_socket(namespace: &Namespace, port: u16) -> UdpSocket {
    let socket = namespace.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// Forty queries a second, each from a socket of its own, and sent twice only if it has met a stall.
fn dns_runs_without_the_store(seconds: u32) {
    let Some(mut cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    cloud.kill("store-0");
    let resolver = udp_socket(&cloud.internet, 53);
    guest.enter();
    let mut losses = Losses::from_now(&cloud);
    let start = Instant::now();
    for number in 0..40 * seconds {
        let due = start + Duration::from_millis(25) * number;
        // After a stall it catches up, but stays under the ceiling of 70 a second.
        sleep(due.saturating_duration_since(Instant::now()).max(Duration::from_millis(15)));
        let (socket, query) = (UdpSocket::bind("0.0.0.0:0").unwrap(), number.to_be_bytes());
        let ask = || _ = socket.send_to(&query, (SERVER, 53)).unwrap();
        let (heard, from) = losses.pass(&resolver, ask);
        assert_eq!(heard, query);
        let answer = || _ = resolver.send_to(&query, from).unwrap();
        assert_eq!(losses.pass(&socket, answer).0, query);
    }
    println!("{} queries in {:.1?}", 40 * seconds, start.elapsed());
    assert_eq!(cloud.counters("host-0").unwrap()["gauges"]["nat_ports"], 512);
}

#[test]
fn dns_outlasts_its_512_ports_without_the_store() {
    dns_runs_without_the_store(15);
}

#[test]
#[ignore = "takes five minutes"]
fn dns_runs_for_five_minutes_without_the_store() {
    dns_runs_without_the_store(300);
}

#[test]
#[ignore = "takes three minutes"]
fn an_answered_udp_flow_survives_170_s_of_silence() {
    let Some(cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let (client, server) = (udp_socket(&guest, 0), udp_socket(&cloud.internet, OPEN_PORT));
    client.send_to(b"?", (SERVER, OPEN_PORT)).unwrap();
    let (_, public) = server.receive_from(&mut [0]).unwrap();
    for silence in [0, 170] {
        sleep(Duration::from_secs(silence));
        server.send_to(b"!", public).and_then(|_| client.receive(&mut [0])).unwrap();
    }
}

#[test]
fn stun_finds_an_endpoint_independent_mapping_and_two_guests_punch_through() {
    let Some(cloud) = Cloud::start_if_installed(&["turnserver", "turnutils_natdiscovery"]) else {
        return;
    };
    let [first, second] = [("a", "host-0"), ("b", "host-1")]
        .map(|(tenant, host)| Tenant::new(&cloud, tenant).boot(&cloud, "10.1.0.10", host));
    cloud.internet.run("ip address add 203.0.113.3/24 dev eth0");
    let mut command = Command::new("turnserver");
    command
        .args("-n --stun-only --no-tcp --no-tls --no-dtls --no-cli --log-file stdout".split(' '));
    command.args(["-L", "203.0.113.2", "-L", "203.0.113.3", "--pidfile", ""]).stdout(Stdio::null());
    cloud.internet.enter();
    let mut server = die_with_parent(&mut command).spawn().expect("coturn is not installed");
    cloud.fleet.enter();
    let listens = |port| cloud.internet.run("ss -Hlun").contains(&format!("203.0.113.3:{port}"));
    eventually("coturn listens", || listens(3478) && listens(3479));

    let publics = [&first, &second].map(|guest| {
        let command = format!("turnutils_natdiscovery -m -L 10.1.0.10 -l 7000 {SERVER}");
        let mut losses = Losses::from_now(&cloud);
        let report = loop {
            let (began, report) = (Instant::now(), guest.run(&command));
            let sent = vec![began..Instant::now(); report.matches("receive timeout").count()];
            if sent.is_empty() || !losses.are_excused(&sent) {
                break report;
            }
        };
        assert!(report.contains("NAT with Endpoint Independent Mapping"), "{report}");
        let line = report.lines().find(|line| line.contains("reflexive addr")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<SocketAddr>().unwrap()
    });
    server.kill().and_then(|()| server.wait()).unwrap();

    // Each sends to the address that STUN told the other. The first datagram may be too early.
    let sockets = [&first, &second].map(|guest| udp_socket(guest, 7000));
    sockets[0].set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    eventually("the hole is open", || {
        sockets[0].send_to(b"a", publics[1]).unwrap();
        sockets[1].send_to(b"b", publics[0]).unwrap();
        sockets[0].receive_from(&mut [0]).is_ok_and(|(_, from)| from == publics[1])
    });
    let mut losses = Losses::from_now(&cloud);
    let send = || _ = sockets[0].send_to(b"a", publics[1]).unwrap();
    assert_eq!(losses.pass(&sockets[1], send).1, publics[0]);
}

#[test]
fn fragments_of_two_guests_behind_one_address_are_never_joined() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [first, second, third] =
        [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1"), ("10.2.0.10", "host-2")]
            .map(|(address, host)| tenant.boot(&cloud, address, host));
    let hairpin = tenant.floating_ip(&cloud, &third);
    let mut mixer = Mixer::new(&cloud, [&first, &second]);
    for (to, receiver) in [(SERVER, &cloud.internet), (hairpin, &*third)] {
        let socket = udp_socket(receiver, OPEN_PORT);
        for order in [[0, 1, 2], [0, 2, 1]].into_iter().cycle().take(10) {
            while !mixer.both_arrive(to, &socket, order) {}
        }
    }
}
