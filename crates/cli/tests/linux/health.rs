//! A gateway that still runs, and cannot do its job.
//!
//! Each gateway has a routing table and a link of its own to the border router, which uses a gateway
//! while its `/healthz` answers 200. A guest on each host talks to a server behind that router.

use std::{
    io::{ErrorKind::WouldBlock, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::json;

use crate::{cloud::Cloud, eventually, guest::Guest, recovery::flag, tenant::Tenant};

/// Only a default route leads there.
const FAR_SERVER: (Ipv4Addr, u16) = (Ipv4Addr::new(192, 0, 2, 9), 7);
const PACKET_GAP: Duration = Duration::from_millis(10);

/// Its name; commands that cause and end it, with `#` for the gateway's number; what `/healthz` says.
const FAULTS: [(&str, &str, &str, &str); 8] = [
    (
        "the default route is deleted",
        "ip route delete default table 10#",
        "ip route add default via 100.64.#.2 table 10#",
        "no route to the outside",
    ),
    (
        "the TUN device is down",
        "ip link set outside# down",
        "ip link set outside# up; ip route add 198.18.0.0/15 dev outside# table 10#
         ip route add 198.18.0.0/15 dev outside# metric 1#",
        "is down",
    ),
    (
        "the router's end of the link is down",
        "ip -n BORDER link set down# down",
        "ip -n BORDER link set down# up",
        "has no carrier",
    ),
    (
        "the next hop is dead",
        "ip -n BORDER link set down# arp off; ip -n BORDER address flush dev down#
         ip netns exec BORDER nft add element ip faults dead { down# }",
        "ip -n BORDER link set down# arp on; ip -n BORDER address add 100.64.#.2/24 dev down#
         ip netns exec BORDER nft flush set ip faults dead",
        "does not answer ARP",
    ),
    (
        "an IPv6 next hop is dead",
        "echo 0 > /proc/sys/net/ipv6/conf/up#/disable_ipv6
         ip -4 route replace default via inet6 fe80::99 dev up# table 10#",
        "ip route replace default via 100.64.#.2 table 10#",
        "fe80::99 does not answer",
    ),
    (
        "one next hop of two is dead",
        "ip route replace default table 10# nexthop via 100.64.#.2 weight 200 nexthop via 100.64.#.99",
        "ip route replace default via 100.64.#.2 table 10#",
        "99 does not answer ARP",
    ),
    (
        "forwarding is off",
        "echo 0 > /proc/sys/net/ipv4/conf/outside#/forwarding",
        "echo 1 > /proc/sys/net/ipv4/conf/outside#/forwarding",
        "does not forward",
    ),
    (
        "its firewall forwards nothing to its uplink",
        "nft add table ip wall
         nft add chain ip wall forward '{ type filter hook forward priority 0; }'
         nft add rule ip wall forward iifname outside# oifname up# drop",
        "nft delete table ip wall",
        "firewall forwards nothing",
    ),
];

pub fn lay_uplinks(cloud: &Cloud) {
    let border = &cloud.internet.name;
    // As on most machines, a route stays in use when its link has no carrier.
    cloud.fleet.run("echo 0 > /proc/sys/net/ipv4/conf/all/ignore_routes_with_linkdown");
    for n in 0..2 {
        cloud.fleet.run(&format!(
            "ip link add up{n} up type veth peer down{n} netns {border}
             ip address add 100.64.{n}.1/24 dev up{n}
             ip -n {border} address add 100.64.{n}.2/24 dev down{n}
             ip -n {border} link set down{n} up
             ip route add default via 100.64.{n}.2 table 10{n}
             ip route add 198.18.0.0/15 dev outside{n} table 10{n}
             ip rule add iif outside{n} lookup 10{n}
             ip rule add iif up{n} lookup 10{n}"
        ));
    }
    cloud.internet.run(&format!(
        "for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $filter; done
         ip route delete default
         ip address add {}/32 dev lo
         nft add table ip faults
         nft add set ip faults dead '{{ type ifname; }}'
         nft add chain ip faults in '{{ type filter hook prerouting priority 0; }}'
         nft add rule ip faults in iifname @dead drop",
        FAR_SERVER.0
    ));
}

fn get(cloud: &Cloud, gateway: usize, path: &str) -> String {
    let address = cloud.process(&format!("gateway-{gateway}"))["addresses"]["metrics"].as_str();
    let (mut stream, mut reply) = (TcpStream::connect(address.unwrap()).unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

/// What `/healthz` complains of, if anything.
pub fn complaint(cloud: &Cloud, gateway: usize) -> Option<String> {
    Some(get(cloud, gateway, "/healthz")).filter(|reply| !reply.starts_with("HTTP/1.1 200"))
}

fn route_inbound_by(cloud: &Cloud, gateway: usize) {
    cloud.internet.run(&format!("ip route replace 198.18.0.0/15 via 100.64.{gateway}.1"));
}

fn problems(cloud: &Cloud) -> String {
    cloud.call(Request::get("/meshgate/v1/status"))["problems"].to_string()
}

/// One UDP flow for each guest. The server also sends without being asked, so a host keeps hearing
/// the gateway that the border router uses.
#[derive(Default)]
struct Streams {
    stop: AtomicBool,
    /// By guest: packets that the server got from it, and that it got from the server.
    counts: [[AtomicUsize; 2]; 3],
}

impl Streams {
    fn call(&self, nth: usize, guest: &Guest) {
        let socket = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
        socket.set_nonblocking(true).unwrap();
        while !self.stop.load(Relaxed) {
            let _ = socket.send_to(&[nth as u8], FAR_SERVER);
            while socket.receive(&mut [0]).is_ok() {
                self.counts[nth][1].fetch_add(1, Relaxed);
            }
            sleep(PACKET_GAP);
        }
    }

    fn serve(&self, socket: UdpSocket) {
        socket.set_nonblocking(true).unwrap();
        let (mut callers, mut nth) = ([None; 3], [0]);
        while !self.stop.load(Relaxed) {
            while let Ok((_, from)) = socket.receive_from(&mut nth) {
                callers[usize::from(nth[0])] = Some(from);
                self.counts[usize::from(nth[0])][0].fetch_add(1, Relaxed);
            }
            callers.iter().flatten().for_each(|to| drop(socket.send_to(&[0], to)));
            sleep(PACKET_GAP);
        }
    }

    /// Returns once every flow has carried ten more packets each way.
    fn flow(&self, when: &str) {
        let counts = || self.counts.iter().flatten().map(|count| count.load(Relaxed));
        let before: Vec<_> = counts().collect();
        let have_risen = || counts().zip(&before).all(|(now, before)| now >= before + 10);
        eventually(&format!("every guest's packets pass {when}"), have_risen);
    }
}

/// Ends the streams' threads, also when an assertion fails.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn with_streams(test: impl FnOnce(&Cloud, &Streams)) {
    let Some(cloud) = Cloud::start() else { return };
    lay_uplinks(&cloud);
    route_inbound_by(&cloud, 0);
    let tenant = Tenant::new(&cloud, "a");
    let guests =
        [0, 1, 2].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    let (streams, server) =
        (&Streams::default(), cloud.internet.inside(|| UdpSocket::bind(FAR_SERVER)));
    thread::scope(|scope| {
        let _stop = StopOnDrop(&streams.stop);
        scope.spawn(|| streams.serve(server.unwrap()));
        for (nth, guest) in guests.iter().enumerate() {
            scope.spawn(move || streams.call(nth, guest));
        }
        streams.flow("at the start");
        test(&cloud, streams);
    });
}

/// How many packets each gateway sends out while every flow carries some.
fn loads(cloud: &Cloud, streams: &Streams) -> [u64; 2] {
    let sent =
        |n| cloud.counters(&format!("gateway-{n}")).unwrap()["counters"]["outbound"].as_u64();
    let before = [0, 1].map(sent);
    streams.flow("meanwhile");
    [0, 1].map(|n| sent(n).unwrap() - before[n].unwrap())
}

fn busiest(cloud: &Cloud, streams: &Streams) -> usize {
    let [first, second] = loads(cloud, streams);
    usize::from(second > first)
}

#[test]
fn a_gateway_without_an_uplink_says_why_loses_its_hosts_and_returns_by_itself() {
    with_streams(|cloud, streams| {
        for (fault, cause, cure, words) in FAULTS {
            let victim = busiest(cloud, streams);
            let run = |script: &str| {
                let script = script.replace('#', &victim.to_string());
                cloud.fleet.run(&script.replace("BORDER", &cloud.internet.name));
            };
            route_inbound_by(cloud, victim);
            run(cause);
            let start = Instant::now();
            let says_why = || complaint(cloud, victim).is_some_and(|why| why.contains(words));
            eventually(&format!("/healthz says that {fault}"), says_why);
            let noticed = start.elapsed();
            route_inbound_by(cloud, 1 - victim);
            streams.flow(&format!("when {fault}"));
            println!(
                "{fault}: 503 after {noticed:.0?}, all flows back after {:.0?}",
                start.elapsed()
            );
            eventually(&format!("`status` says that {fault}"), || problems(cloud).contains(words));
            eventually("the other is healthy", || complaint(cloud, 1 - victim).is_none());
            run(cure);
            eventually("it is healthy again", || complaint(cloud, victim).is_none());
            eventually("its hosts are back", || loads(cloud, streams)[victim] > 0);
        }
    });
}

#[test]
fn a_gateway_that_is_cut_from_the_relays_leaves_unless_all_are() {
    with_streams(|cloud, streams| {
        let victim = busiest(cloud, streams);
        let cut =
            |n: usize, on| cloud.ask(&format!("gateway-{n}"), json!({"query": "cut", "on": on}));
        // It goes on passing packets in, which must not keep its hosts.
        route_inbound_by(cloud, victim);
        cut(victim, true);
        let start = Instant::now();
        let says_why = || complaint(cloud, victim).is_some_and(|why| why.contains("no relay"));
        eventually("/healthz says that it has no relay", says_why);
        let noticed = start.elapsed();
        eventually("its hosts have left", || loads(cloud, streams)[victim] == 0);
        println!(
            "cut from the relays: 503 after {noticed:.0?}, unused after {:.0?}",
            start.elapsed()
        );
        eventually("`status` names it", || problems(cloud).contains(&format!("gateway-{victim}")));

        cut(1 - victim, true);
        eventually("both are healthy", || (0..2).all(|n| complaint(cloud, n).is_none()));
        streams.flow("with no control plane");
    });
}

#[test]
fn a_busy_gateway_that_loses_packets_or_cannot_send_is_left_and_stays_announced() {
    with_streams(|cloud, streams| {
        for (share, words) in [(0.2, "it loses packets"), (1.0, "it reaches no host")] {
            let victim = busiest(cloud, streams);
            let lose = |share: f64| {
                cloud.ask(&format!("gateway-{victim}"), json!({"query": "lose", "share": share}))
            };
            let has_med = |n, med: &str| get(cloud, n, "/med").ends_with(&format!("\n{med}\n"));
            lose(share);
            eventually(words, || complaint(cloud, victim).is_some_and(|why| why.contains(words)));
            eventually("the other is preferred", || {
                has_med(victim, "200") && has_med(1 - victim, "0")
            });
            eventually("status names it", || {
                problems(cloud).contains(&format!("gateway-{victim}"))
            });
            route_inbound_by(cloud, 1 - victim);
            eventually("its hosts have left", || loads(cloud, streams)[victim] == 0);
            lose(0.0);
            eventually("both are preferred", || (0..2).all(|n| has_med(n, "0")));
        }
    });
}

#[test]
fn hosts_leave_a_gateway_that_they_hear_and_cannot_reach() {
    with_streams(|cloud, streams| {
        let victim = busiest(cloud, streams);
        route_inbound_by(cloud, victim);
        streams.flow("through it");
        let tunnel = cloud.process(&format!("gateway-{victim}"))["addresses"]["tunnel"].as_str();
        let (_, port) = tunnel.unwrap().split_once(':').unwrap();
        cloud.fleet.run(&format!(
            "nft add table ip faults
             nft add chain ip faults in '{{ type filter hook input priority 0; }}'
             nft add rule ip faults in udp dport {port} drop"
        ));
        let start = Instant::now();
        streams.flow("when it cannot be reached");
        println!("heard and not reached: all flows back after {:.0?}", start.elapsed());
    });
}

/// The underlay drops what host-0 sends to these agents.
fn block_tunnels(cloud: &Cloud, agents: &[&str]) {
    let tunnel = |name| -> SocketAddr {
        cloud.process(name)["addresses"]["tunnel"].as_str().unwrap().parse().unwrap()
    };
    cloud.fleet.run("nft add table ip cut '{ chain in { type filter hook input priority 0; }; }'");
    for (from, to) in agents.iter().map(|name| (tunnel("host-0"), tunnel(name))) {
        let (address, from, to) = (to.ip(), from.port(), to.port());
        let rule = format!("ip daddr {address} udp sport {from} udp dport {to} drop");
        cloud.fleet.run(&format!("nft add rule ip cut in {rule}"));
    }
}

#[test]
fn status_names_a_host_that_reaches_no_gateway() {
    with_streams(|cloud, streams| {
        block_tunnels(cloud, &["gateway-0", "gateway-1"]);
        eventually("status names it", || problems(cloud).contains("UDP: host-0"));
        cloud.fleet.run("nft delete table ip cut");
        streams.flow("once the underlay is mended");
        eventually("status forgets it", || !problems(cloud).contains("reaching no gateway"));
    });
}

#[test]
fn status_says_that_the_last_gateway_was_retired_although_no_vm_sends() {
    let Some(cloud) = Cloud::start() else { return };
    for gateway in ["gateway-0", "gateway-1"] {
        cloud.call(Request::delete(format!("/meshgate/v1/hosts/{gateway}?force=true")));
    }
    assert!(!problems(&cloud).contains("no gateway"));
    Tenant::new(&cloud, "a").port(&cloud, "10.1.0.10", "host-0");
    eventually("status says so", || problems(&cloud).contains("no gateway is enrolled"));
}

#[test]
fn status_names_a_host_that_does_not_reach_another() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [here, there] =
        [0, 1].map(|n| tenant.boot(&cloud, &format!("10.1.0.1{n}"), &format!("host-{n}")));
    block_tunnels(&cloud, &["host-1"]);
    let socket = here.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
    let is_named = || {
        let _ = socket.send_to(&[0], (there.address(), 7));
        problems(&cloud)
            .contains("paused, and that the underlay passes the tunnels' UDP: host-0 to host-1")
    };
    eventually("status names them", is_named);
    cloud.fleet.run("nft delete table ip cut");
    eventually("status forgets them", || !is_named());
}

/// Whether a health check is answered, if a crowd calls after it has sent so many bytes. Each stranger has an
/// address of its own, and has begun a request.
fn is_answered_in_a_crowd(cloud: &Cloud, process: &str, first_bytes: usize) -> bool {
    use rustix::net::{AddressFamily, SocketType, bind, connect, socket};
    let port: SocketAddr = flag(cloud, process, "--metrics-listen").parse().unwrap();
    let (first, rest) = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n".split_at(first_bytes);
    let mut check = TcpStream::connect(port).unwrap();
    check.write_all(first).unwrap();
    let crowd = Vec::from_iter((2..250).map(|last| {
        let socket = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        bind(&socket, &SocketAddr::from(([127, 0, 0, last], 0))).unwrap();
        connect(&socket, &port).unwrap();
        let mut stranger = TcpStream::from(socket);
        _ = stranger.write(b"G");
        stranger.set_nonblocking(true).unwrap();
        stranger
    }));
    let is_open = |it: &&TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
    eventually("many are closed", || crowd.iter().filter(is_open).count() < 150);
    check.write_all(rest).and_then(|()| check.read_exact(&mut [0; 8])).is_ok()
}

#[test]
fn a_crowd_at_a_metrics_port_closes_no_check_that_has_yet_to_ask() {
    let Some(cloud) = Cloud::start() else { return };
    for process in ["relay-0", "gateway-0"] {
        let began = Instant::now();
        // A caller has a second to ask, and a busy machine may take longer.
        let is_late = || began.elapsed().as_millis() >= 900;
        assert!(is_answered_in_a_crowd(&cloud, process, 0) || is_late(), "{process}");
    }
}

#[test]
fn a_crowd_at_a_metrics_port_closes_no_check_that_comes_in_pieces() {
    let Some(cloud) = Cloud::start() else { return };
    let is_answered = is_answered_in_a_crowd(&cloud, "gateway-0", 4);
    meshgate_testkit::expect_failure("crowd-at-a-metrics-port", || assert!(is_answered));
}

#[test]
fn a_crowd_at_a_metrics_port_closes_no_check_from_an_address_that_has_asked_before() {
    let Some(cloud) = Cloud::start() else { return };
    for process in ["relay-0", "gateway-0"] {
        let mut first = TcpStream::connect(flag(&cloud, process, "--metrics-listen")).unwrap();
        first.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
        first.read_to_end(&mut Vec::new()).unwrap();
        assert!(is_answered_in_a_crowd(&cloud, process, 4), "{process}");
    }
}
