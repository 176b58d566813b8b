//! Connection tracking, between Linux's TCP at both ends, and against forged segments.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, SocketAddrV4, TcpListener, TcpStream},
    thread::{self, sleep},
    time::Duration,
};

use etherparse::{PacketBuilder, TcpHeader};
use meshgate_testkit::uninterrupted;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::{
    PATIENCE,
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    tenant::{OPEN_PORT, Tenant},
};

const MSG_FASTOPEN: i32 = 0x2000_0000;

/// An empty segment. Its flags are letters, and `number` is both of its numbers.
fn forge(from: SocketAddrV4, to: SocketAddrV4, flags: &str, number: u32) -> Vec<u8> {
    let mut tcp = TcpHeader::new(from.port(), to.port(), number, 1000);
    [tcp.syn, tcp.ack, tcp.fin, tcp.rst] = ['S', 'A', 'F', 'R'].map(|flag| flags.contains(flag));
    tcp.acknowledgment_number = number;
    let (ip, mut packet) = (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64), vec![]);
    ip.tcp_header(tcp).write(&mut packet, &[]).unwrap();
    packet
}

/// The state of each of a guest's TCP flows.
fn states(cloud: &Cloud, host: &str, guest: &Guest) -> Vec<String> {
    let flows = cloud.flows(host, &guest.port).into_iter().filter(|flow| flow["protocol"] == 6);
    flows.map(|flow| flow["state"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn blind_handshakes_establish_nothing() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let target = SocketAddrV4::new(tenant.floating_ip(&cloud, &guest), OPEN_PORT);
    let _listener = guest.inside(|| TcpListener::bind((guest.address(), OPEN_PORT)).unwrap());
    cloud.fleet.run("ip route add blackhole 192.0.2.0/24");
    cloud.internet.ping(*target.ip(), "");

    let sources = || (1000..1100).map(|port| SocketAddrV4::new([192, 0, 2, 1].into(), port));
    cloud.internet.send_raw(sources().map(|from| forge(from, target, "S", 99)));
    cloud.internet.ping(*target.ip(), "");
    // With a wrong checksum, the guest does not even send a reset.
    cloud.internet.send_raw(sources().map(|from| {
        let mut ack = forge(from, target, "A", 100);
        ack[36] ^= (from.port() % 2) as u8;
        ack
    }));
    cloud.internet.ping(*target.ip(), "");
    assert_eq!(states(&cloud, "host-0", &guest), ["half_open"; 100]);
}

#[test]
fn blind_fins_syns_and_resets_end_no_connection() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = ["10.1.0.10", "10.1.0.11"].map(|address| tenant.boot(&cloud, address, "host-0"));
    tenant.floating_ip(&cloud, &guests[1]);
    let server = SocketAddrV4::new(SERVER, OPEN_PORT);
    let listener = cloud.internet.inside(|| TcpListener::bind(server).unwrap());
    let connections = guests.each_ref().map(|guest| {
        let client = guest.inside(|| TcpStream::connect(server).unwrap());
        let (accepted, SocketAddr::V4(public)) = listener.accept().unwrap() else { panic!() };
        for flags in ["FA", "S", "R"] {
            let guesses = (0..1024).map(|step| forge(server, public, flags, step << 22));
            cloud.internet.send_raw(guesses);
        }
        guest.ping(SERVER, "");
        (client, accepted)
    });
    for guest in &guests {
        assert_eq!(states(&cloud, "host-0", guest), ["established"]);
    }
    for (mut client, mut accepted) in connections {
        accepted.write_all(b"alive").unwrap();
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        client.read_exact(&mut [0; 5]).unwrap();
    }
}

/// How a connection ends, once its data has been echoed.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    ClientCloses,
    ServerCloses,
    BothClose,
    ClientResets,
    ServerResets,
}

/// Opens a connection, by TCP Fast Open if `is_fast`, and has 30 KB echoed.
fn converse(client: Socket, to: SocketAddr, listener: &TcpListener, is_fast: bool) -> [Socket; 2] {
    let (sent, mut echoed) = ([7; 30_000], [0; 30_000]);
    thread::scope(|scope| {
        let server = scope.spawn(|| {
            SockRef::from(listener).set_read_timeout(Some(PATIENCE)).unwrap();
            let (mut accepted, mut data) =
                (uninterrupted(|| listener.accept()).unwrap().0, [0; 30_000]);
            accepted.read_exact(&mut data).and_then(|()| accepted.write_all(&data)).unwrap();
            accepted
        });
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        client.set_write_timeout(Some(PATIENCE)).unwrap();
        let early = match is_fast {
            true => client.send_to_with_flags(&sent[..100], &to.into(), MSG_FASTOPEN).unwrap(),
            false => client.connect(&to.into()).map(|()| 0).unwrap(),
        };
        (&client).write_all(&sent[early..]).unwrap();
        (&client).read_exact(&mut echoed).unwrap();
        assert!(echoed == sent);
        [client, server.join().unwrap().into()]
    })
}

fn end([client, server]: [Socket; 2], ending: Ending) {
    let (first, second) = match ending {
        Ending::ServerCloses | Ending::ServerResets => (server, client),
        _ => (client, server),
    };
    // Data just ahead of the FIN or the reset, which may be lost or overtaken.
    (&first).write_all(&[1; 5_000]).unwrap();
    match ending {
        Ending::ClientResets | Ending::ServerResets => first.set_linger(Some(Duration::ZERO)),
        Ending::BothClose => second.shutdown(Shutdown::Write),
        _ => Ok(()),
    }
    .unwrap();
    // If a reset is lost, only a keepalive tells the other end.
    let second_apart = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new().with_time(second_apart).with_interval(second_apart);
    second.set_tcp_keepalive(&keepalive.with_retries(60)).unwrap();
    if ending == Ending::BothClose {
        first.shutdown(Shutdown::Write).unwrap();
    } else {
        drop(first);
    }
    let outcome = (&second).read_to_end(&mut Vec::new());
    assert!(matches!(ending, Ending::ClientResets | Ending::ServerResets) || outcome.is_ok());
}

#[test]
fn every_real_handshake_and_close_is_recognised_despite_loss_reordering_and_a_restart() {
    use Ending::*;
    let Some(mut cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [private, public] = ["10.1.0.10", "10.1.0.11"].map(|ip| tenant.boot(&cloud, ip, "host-0"));
    let floating = tenant.floating_ip(&cloud, &public);
    for namespace in [&private, &public, &cloud.internet] {
        namespace.run("echo 0x607 > /proc/sys/net/ipv4/tcp_fastopen");
    }
    // The border loses some segments, and sends the rest in by either gateway, which reorders them.
    cloud.fleet.run(
        "ip route add 198.18.0.0/15 dev outside1 table 7
         ip rule add fwmark 1 table 7
         nft 'add table t; add chain t c { type filter hook prerouting priority 0; };
              add rule t c iifname != lo meta l4proto tcp numgen random mod 100 < 3 drop;
              add rule t c iifname border meta mark set numgen random mod 2'",
    );
    const EACH: usize = 30;
    let ways = [(&*private, SERVER, &cloud.internet), (&cloud.internet, floating, &*public)];
    let all = thread::scope(|scope| {
        let threads = ways.map(|(caller, address, callee)| {
            let listener = callee.inside(|| TcpListener::bind(("0.0.0.0", OPEN_PORT)).unwrap());
            scope.spawn(move || {
                caller.enter();
                let socket = || Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
                let to = (address, OPEN_PORT).into();
                Vec::from_iter((0..EACH).map(|n| converse(socket(), to, &listener, n % 2 == 0)))
            })
        });
        threads.map(|thread| thread.join().unwrap())
    });
    cloud.kill("host-0");
    cloud.restart("host-0");
    for guest in [&private, &public] {
        eventually("the agent is back", || {
            guest.try_run(&format!("ping -c 1 -W 1 {SERVER}")).is_ok()
        });
        assert_eq!(states(&cloud, "host-0", guest), ["established"; EACH]);
    }

    let endings = [ClientCloses, ServerCloses, BothClose, ClientResets, ServerResets];
    thread::scope(|scope| {
        for (sockets, ending) in all.into_iter().flatten().zip(endings.into_iter().cycle()) {
            scope.spawn(move || end(sockets, ending));
        }
    });
    // A flow whose end was missed would stay for 20 minutes or more.
    for guest in [&private, &public] {
        eventually("no flow is left open", || {
            states(&cloud, "host-0", guest).iter().all(|state| state.starts_with("clos"))
        });
    }
}

#[test]
fn a_simultaneous_open_and_a_peer_that_has_forgotten_its_connection_get_through() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let floating = tenant.floating_ip(&cloud, &guest);
    let dial = |from: (Ipv4Addr, u16), to: (Ipv4Addr, u16)| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(from).into()).unwrap();
        socket.connect_timeout(&SocketAddr::from(to).into(), PATIENCE).unwrap();
        socket
    };
    let filter = |hook: &str, rule: &str| {
        cloud.internet.run(&format!(
            "nft 'flush ruleset; add table t; add chain t c {{ type filter hook {hook} priority 0; }};
                  add rule t c {rule}'"
        ))
    };

    // The guest's SYN is lost, so it is still waiting when the server's comes.
    filter("input", "tcp flags == syn drop");
    let both = thread::scope(|scope| {
        let out = scope.spawn(|| guest.inside(|| dial((guest.address(), 7), (SERVER, 7))));
        eventually("the guest has called", || !states(&cloud, "host-0", &guest).is_empty());
        [cloud.internet.inside(|| dial((SERVER, 7), (floating, 7))), out.join().unwrap()]
    });
    assert_eq!(states(&cloud, "host-0", &guest), ["established"]);
    end(both, Ending::BothClose);

    // The peer reboots and calls from the same port. The guest's challenge ACK gets it a reset.
    let listener = guest.inside(|| TcpListener::bind((guest.address(), OPEN_PORT)).unwrap());
    let call = || cloud.internet.inside(|| dial((SERVER, 8), (floating, OPEN_PORT)));
    let (first, _accepted) = (call(), listener.accept().unwrap());
    filter("output", "meta l4proto tcp drop");
    SockRef::from(&first).set_linger(Some(Duration::ZERO)).unwrap();
    drop(first);
    cloud.internet.run("nft flush ruleset");
    sleep(Duration::from_millis(10));
    let _second = (call(), listener.accept().unwrap());
    eventually("only the second is left", || states(&cloud, "host-0", &guest) == ["established"]);
}
