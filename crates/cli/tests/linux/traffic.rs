//! What a tenant expects of a network.

use std::{
    io::ErrorKind,
    net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket},
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;

use crate::{
    cloud::{BORDER, Cloud, SERVER},
    eventually,
    losses::Losses,
    namespace::Namespace,
    tenant::{OPEN_PORT, Tenant},
};

/// How long traceroute waits for an answer.
const PROBE_WAIT: Duration = Duration::from_secs(20);

#[test]
fn guests_talk_across_hosts_through_a_router_and_past_a_firewall() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let caller = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let routed = tenant.boot(&cloud, "10.2.0.10", "host-2");
    let callees = [
        (&tenant.boot(&cloud, "10.1.0.11", "host-0"), "ttl=64"),
        (&tenant.boot(&cloud, "10.1.0.12", "host-1"), "ttl=64"),
        (&routed, "ttl=63"),
    ];
    // Another tenant with the same address on the same host must not get in the way.
    let _twin = Tenant::new(&cloud, "b").boot(&cloud, "10.1.0.12", "host-1");
    for (callee, ttl) in callees {
        assert!(caller.ping(callee.address(), "").contains(ttl));
        caller.ping(callee.address(), "-s 5000");
        assert_eq!(caller.exchange(callee.address(), callee), "10.1.0.10");
    }
    caller.ping(Ipv4Addr::new(10, 1, 0, 1), "");

    let closed = (routed.address(), OPEN_PORT + 1).into();
    let _listener = routed.inside(|| TcpListener::bind(closed).unwrap());
    let denied = caller.inside(|| TcpStream::connect_timeout(&closed, Duration::from_millis(500)));
    assert_eq!(denied.unwrap_err().kind(), ErrorKind::TimedOut);
    eventually("the drop is counted", || {
        cloud.counters("host-2").unwrap()["drops"]["ingress_denied"] != 0
    });
}

#[test]
fn guests_go_out_through_nat_and_are_reached_by_floating_ip() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, other) = (Tenant::new(&cloud, "a"), Tenant::new(&cloud, "b"));
    let private = tenant.boot(&cloud, "10.1.0.10", "host-0");
    private.ping(SERVER, "");
    let shared = private.exchange(SERVER, &cloud.internet);
    assert!(shared.starts_with("198.1"), "{shared}");
    echo_in_fragments(&private, SERVER, &cloud.internet);

    for tenant in [tenant, other] {
        let public = tenant.boot(&cloud, "10.2.0.10", "host-1");
        let floating = tenant.floating_ip(&cloud, &public);
        cloud.internet.ping(floating, "");
        assert_eq!(cloud.internet.exchange(floating, &public), SERVER.to_string());
        echo_in_fragments(&cloud.internet, floating, &public);
        assert_eq!(public.exchange(SERVER, &cloud.internet), floating.to_string());
        // A hairpin, and then a call from one tenant to another.
        assert_eq!(private.exchange(floating, &public), shared);
    }
}

fn echo_in_fragments(caller: &Namespace, address: Ipv4Addr, callee: &Namespace) {
    let [caller, callee] = [(caller, 0), (callee, OPEN_PORT)].map(|(namespace, port)| {
        let socket = namespace.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).unwrap());
        socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        socket
    });
    let (sent, mut buffer) = ([7; 6000], [0; 8000]);
    eventually("a large datagram is echoed", || {
        caller.send_to(&sent, (address, OPEN_PORT)).unwrap();
        let Ok((length, from)) = callee.receive_from(&mut buffer) else { return false };
        callee.send_to(&buffer[..length], from).unwrap();
        caller.receive(&mut buffer).is_ok_and(|length| buffer[..length] == sent)
    });
}

#[test]
fn icmp_errors_cross_nat_so_traceroute_and_path_mtu_discovery_work() {
    let Some(cloud) = Cloud::start_if_installed(&["traceroute"]) else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guest = tenant.boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    for kind in ["", "--icmp"] {
        // One run for each hop. If a socket gets an error and then a reply, traceroute may never read the reply.
        for (hop, address) in (1..).zip([Ipv4Addr::new(10, 1, 0, 1), BORDER, SERVER]) {
            let wait = PROBE_WAIT.as_secs();
            let command =
                format!("traceroute {kind} -n -q 1 -f {hop} -m {hop} -w {wait},0,0 {SERVER}");
            let mut losses = Losses::from_now(&cloud);
            let route = loop {
                let (began, route) = (Instant::now(), guest.run(&command));
                let sent = || began..Instant::now() - PROBE_WAIT;
                if !route.contains('*') || !losses.are_excused(&[sent()]) {
                    break route;
                }
            };
            assert!(route.contains(&format!("\n {hop}  {address}  ")), "{route}");
        }
    }

    // A narrow link outside, which only the router there knows about.
    cloud.fleet.run(&format!("ip route add {SERVER} dev border mtu lock 1000"));
    guest.exchange(SERVER, &cloud.internet);
    assert!(guest.run(&format!("ip route get {SERVER}")).contains("mtu 1000"));

    // The tenant's network is the narrow one for a packet that comes in.
    let floating = tenant.floating_ip(&cloud, &guest);
    eventually("the server learns the tenant's MTU", || {
        let _ = cloud.internet.try_run(&format!("ping -c 1 -W 1 -M do -s 1450 {floating}"));
        cloud.internet.run(&format!("ip route get {floating}")).contains("mtu 1370")
    });
}
