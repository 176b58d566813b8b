//! Load balancers, from Octavia's API to the guests' sockets.

mod dual_stack;
mod figures;
mod stateless;

use std::{
    collections::BTreeSet,
    io::{self, BufRead, BufReader, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, TcpStream, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering},
    },
    thread,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    PATIENCE,
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    migration::assert_alive,
    namespace::Namespace,
    tenant::{OPEN_PORT, Tenant, id},
};

const LISTENER_PORT: u16 = 80;

/// A guest that says who it is and who calls, and then echoes.
struct Member {
    guest: Guest,
    /// What it answers a health check with.
    status: Arc<AtomicU16>,
}

impl Member {
    fn boot(cloud: &Cloud, tenant: &Tenant, address: &'static str, host: &str) -> Self {
        Self::serve(tenant.boot(cloud, address, host), address)
    }

    fn serve(guest: Guest, name: &'static str) -> Self {
        let (any, status) = ((Ipv6Addr::UNSPECIFIED, OPEN_PORT), Arc::new(AtomicU16::new(200)));
        let (listener, socket) =
            guest.inside(|| (TcpListener::bind(any).unwrap(), UdpSocket::bind(any).unwrap()));
        let code = status.clone();
        thread::spawn(move || {
            while let Ok((mut stream, from)) = listener.accept() {
                _ = stream.write_all(
                    format!(
                        "HTTP/1.0 {} {name} {}\n",
                        code.load(Ordering::Relaxed),
                        from.ip().to_canonical()
                    )
                    .as_bytes(),
                );
                thread::spawn(move || io::copy(&mut &stream, &mut &stream));
            }
        });
        thread::spawn(move || {
            let mut bytes = [0; 4_096];
            while let Ok((length, from)) = socket.receive_from(&mut bytes) {
                _ = socket.send_to(format!("{name:length$}").as_bytes(), from);
            }
        });
        Self { guest, status }
    }
}

/// One for TCP and one for UDP, with these members and monitors.
fn listeners(members: &[IpAddr], monitors: [Option<&str>; 2]) -> Value {
    let listener = |(protocol, monitor): (&str, Option<&str>)| {
        let members = members.iter().map(|it| json!({"address": it, "protocol_port": OPEN_PORT}));
        let monitor = monitor.map(|it| json!({"type": it, "delay": 1, "timeout": 5, "max_retries": 1, "max_retries_down": 1}));
        let pool = json!({"protocol": protocol, "lb_algorithm": "ROUND_ROBIN", "members": Value::from_iter(members), "healthmonitor": monitor});
        json!({"protocol": protocol, "protocol_port": LISTENER_PORT, "default_pool": pool})
    };
    Value::from_iter(["TCP", "UDP"].into_iter().zip(monitors).map(listener))
}

struct Balancer {
    shown: Value,
    vip: IpAddr,
    public: IpAddr,
}

impl Balancer {
    fn create(
        cloud: &Cloud,
        tenant: &Tenant,
        provider: &str,
        members: &[Member],
        monitors: [Option<&str>; 2],
    ) -> Self {
        let addresses = Vec::from_iter(members.iter().map(|it| it.guest.address().into()));
        let listeners = listeners(&addresses, monitors);
        Self::post(
            cloud,
            tenant,
            &members[0].guest,
            json!({"provider": provider, "listeners": listeners}),
        )
    }

    /// On that guest's subnet, and with a floating IP.
    fn post(cloud: &Cloud, tenant: &Tenant, beside: &Guest, mut tree: Value) -> Self {
        tree["vip_subnet_id"] = beside.port["fixed_ips"][0]["subnet_id"].clone();
        let tree = json!({"loadbalancer": tree});
        let shown = cloud.call(Request::post("/load-balancer/v2/lbaas/loadbalancers", &tree))["loadbalancer"].take();
        let public =
            tenant.floating_ip(cloud, &Guest::new(json!({"id": shown["vip_port_id"]}))).into();
        Self { vip: shown["vip_address"].as_str().unwrap().parse().unwrap(), shown, public }
    }

    /// Waits until the members of a listener's pool have these statuses.
    fn await_statuses(&self, cloud: &Cloud, listener: usize, expected: [&str; 2]) {
        eventually(&format!("the members are {expected:?}"), || {
            let tree = cloud.call(Request::get(format!(
                "/load-balancer/v2/lbaas/loadbalancers/{}/status",
                id(&self.shown)
            )));
            let members =
                &tree["statuses"]["loadbalancer"]["listeners"][listener]["pools"][0]["members"];
            [0, 1].map(|at| members[at]["operating_status"].as_str().unwrap()) == expected
        });
    }
}

/// Opens 40 connections. Gives them, and each member that has answered with the caller's address as it sees that.
fn call(caller: &Namespace, address: IpAddr) -> (Vec<TcpStream>, BTreeSet<String>) {
    let one = |_| {
        let stream =
            TcpStream::connect_timeout(&(address, LISTENER_PORT).into(), PATIENCE).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let line = BufReader::new(&stream).lines().next().unwrap().unwrap();
        (stream, line.splitn(3, ' ').last().unwrap().to_owned())
    };
    caller.inside(|| (0..40).map(one).unzip())
}

/// The members that answer 40 sockets. Each datagram is too long for one packet.
fn ask(caller: &Namespace, address: IpAddr) -> BTreeSet<String> {
    let one = |_| {
        let (socket, mut bytes) = (UdpSocket::bind("[::]:0").unwrap(), [0; 3_000]);
        socket.connect((address, LISTENER_PORT)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        eventually("a member answers", || {
            socket.send(&bytes).is_ok() && socket.receive(&mut bytes).is_ok_and(|it| it == 3_000)
        });
        String::from_utf8_lossy(&bytes).trim().to_owned()
    };
    caller.inside(|| (0..40).map(one).collect())
}

fn site(cloud: &Cloud) -> (Tenant, [Member; 2], Guest) {
    let tenant = Tenant::new(cloud, "a");
    let members = [("10.1.0.10", "host-0"), ("10.2.0.10", "host-1")]
        .map(|(address, host)| Member::boot(cloud, &tenant, address, host));
    let client = tenant.boot(cloud, "10.2.0.20", "host-2");
    (tenant, members, client)
}

#[test]
fn a_balancer_carries_tcp_and_udp_from_a_neighbour_a_member_and_the_outside() {
    let Some(mut cloud) = Cloud::start() else { return };
    let ((tenant, members, client), mut open) = (site(&cloud), Vec::new());
    for provider in ["amphora", "ovn"] {
        let Balancer { vip, public, .. } =
            Balancer::create(&cloud, &tenant, provider, &members, [None; 2]);
        let own = &members[0].guest;
        for (caller, source, address) in [
            (&*client, client.address(), vip),
            (own, own.address(), vip),
            (&cloud.internet, SERVER, public),
        ] {
            let seen_by = |it: &Member| match it.guest.address() {
                member if provider == "ovn" && member != source => format!("{member} {source}"),
                member => format!("{member} {vip}"),
            };
            let (streams, answers) = call(caller, address);
            assert_eq!(answers, members.iter().map(seen_by).collect(), "{provider}, from {source}");
            assert_eq!(ask(caller, address).len(), 2, "{provider}, from {source}");
            open.extend(streams.into_iter().take(4));
        }
        assert_eq!(call(own, public).1.len(), 2, "a member calls the floating IP");
    }
    // The outside's segments are longer than the members' networks take.
    let (mut stream, sent) = (open.last().unwrap(), vec![7; 1 << 16]);
    let mut echoed = vec![0; sent.len()];
    stream.write_all(&sent).and_then(|()| stream.read_exact(&mut echoed)).unwrap();
    assert!(echoed == sent);

    cloud.kill("gateway-0");
    for host in ["host-0", "host-2"] {
        cloud.kill(host);
        cloud.restart(host);
    }
    assert_alive(&open, "after a gateway's death and two restarts");
}

#[test]
fn monitors_take_out_a_failing_member_and_a_dead_host_without_the_store() {
    let Some(mut cloud) = Cloud::start() else { return };
    let (tenant, members, client) = site(&cloud);
    let by_http =
        Balancer::create(&cloud, &tenant, "amphora", &members, [Some("HTTP"), Some("UDP-CONNECT")]);
    let by_tcp = Balancer::create(&cloud, &tenant, "amphora", &members, [Some("TCP"), None]);
    let answering = |cloud: &Cloud, it: &Balancer| {
        let answers = [call(&client, it.vip).1, call(&cloud.internet, it.public).1];
        Vec::from_iter(answers.iter().flatten().map(|it| it.split(' ').next().unwrap().to_owned()))
    };
    by_http.await_statuses(&cloud, 0, ["ONLINE"; 2]);
    by_http.await_statuses(&cloud, 1, ["ONLINE"; 2]);

    members[0].status.store(503, Ordering::Relaxed);
    members[1].guest.run(&format!(
        "nft 'add table ip closed; add chain ip closed input {{ type filter hook input priority 0; }}'
         nft add rule ip closed input udp dport {OPEN_PORT} reject"
    ));
    by_http.await_statuses(&cloud, 0, ["ERROR", "ONLINE"]);
    by_http.await_statuses(&cloud, 1, ["ONLINE", "ERROR"]);
    by_tcp.await_statuses(&cloud, 0, ["ONLINE"; 2]);
    assert_eq!(answering(&cloud, &by_http), ["10.2.0.10"; 2]);
    assert_eq!(Vec::from_iter(ask(&client, by_http.vip)), ["10.1.0.10"]);

    cloud.kill("store-0");
    members[0].status.store(200, Ordering::Relaxed);
    eventually("the member is back", || answering(&cloud, &by_http).len() == 4);
    cloud.kill("host-1");
    assert_eq!(answering(&cloud, &by_tcp), ["10.1.0.10"; 2]);
}

#[test]
fn a_listener_admits_only_its_limit_and_its_statistics_show_that() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, members, client) = site(&cloud);
    let Balancer { shown, vip, public } =
        Balancer::create(&cloud, &tenant, "amphora", &members, [None; 2]);
    let listener = format!("/load-balancer/v2/lbaas/listeners/{}", id(&shown["listeners"][0]));
    let whole = format!("/load-balancer/v2/lbaas/loadbalancers/{}", id(&shown));
    let stats = |path: &str| cloud.call(Request::get(format!("{path}/stats")))["stats"].take();
    cloud.call(Request::put(&listener, &json!({"listener": {"connection_limit": 80}})));
    let (inside, outside) = (call(&client, vip).0, call(&cloud.internet, public).0);
    let one_more =
        || TcpStream::connect_timeout(&(vip, LISTENER_PORT).into(), Duration::from_millis(500));
    assert!(client.inside(one_more).is_err());

    let (mut stream, mut bytes) = (&inside[0], vec![7; 1 << 16]);
    stream.write_all(&bytes).and_then(|()| stream.read_exact(&mut bytes)).unwrap();
    eventually("the refusal is counted", || stats(&listener)["request_errors"] == 1);
    let figure = |name| stats(&whole)[name].as_u64().unwrap();
    assert_eq!(["active_connections", "total_connections"].map(figure), [80; 2]);
    for bytes in ["bytes_in", "bytes_out"].map(figure) {
        assert!((1 << 16..1 << 18).contains(&bytes), "{bytes}");
    }

    drop(outside);
    eventually("half have closed", || figure("active_connections") == 40);
    call(&client, vip);
}

#[test]
fn least_connections_fills_up_a_member_that_was_added_later() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, members, client) = site(&cloud);
    let member =
        |at: usize| json!({"address": members[at].guest.address(), "protocol_port": OPEN_PORT});
    let pool =
        json!({"protocol": "TCP", "lb_algorithm": "LEAST_CONNECTIONS", "members": [member(0)]});
    let listener = json!({"protocol": "TCP", "protocol_port": LISTENER_PORT, "default_pool": pool});
    let Balancer { shown, vip, public } =
        Balancer::post(&cloud, &tenant, &members[0].guest, json!({"listeners": [listener]}));
    let open = [(); 2].map(|()| call(&cloud.internet, public));
    let path = format!("/load-balancer/v2/lbaas/pools/{}/members", id(&shown["pools"][0]));
    cloud.call(Request::post(path, &json!({"member": member(1)})));
    eventually("only the new member answers", || call(&client, vip).1.is_disjoint(&open[0].1));
}
