//! What a relay's certificate is good for, and what a stranger can do.

use std::io::{ErrorKind::WouldBlock, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};

use meshgate_model::{Outcome, Refusal};
use meshgate_pki::{Authority, Secret};
use meshgate_store::{Feed, Store, StoreArgs};
use meshgate_telemetry::MAX_STRANGERS;
use meshgate_testkit::expect_failure;
use rustix::process::Signal;
use tokio::net::TcpSocket;

use crate::members::{Members, PATIENCE, eventually};
use crate::writer::Writer;

#[tokio::test]
async fn a_relay_follows_the_store_but_cannot_write_it_or_command_a_member() {
    let members = Members::started(1).await;
    let reader = members.path("reader");
    Authority::store(&Secret::new("test"))
        .unwrap()
        .issue_store_reader("relay")
        .unwrap()
        .save(&reader)
        .unwrap();
    members.says(0, "access control").await;
    let mut writer = Writer::new(&members).await;
    let args = StoreArgs { store_credentials: Some(reader.clone()), ..members.args() };
    let relay = Store::connect(&args).await.unwrap();
    let mut feed = relay.follow();
    assert!(matches!(feed.recv().await, Some(Feed::Reset(_))));

    let outcome = relay.commit(&writer.next()).await;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Rejected(_))), "{outcome:?}");
    writer.save(1).await;
    while !matches!(feed.recv().await.unwrap(), Feed::Commits(_)) {}

    let (member, own) = (members.address(0), members.path("credentials"));
    for (folder, words) in [(&own, "already running"), (&reader, "cannot reach the supervisor")] {
        let mut force = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        force.args(["force-start", "--member", &member.to_string(), "--credentials"]).arg(folder);
        force.arg("--fleet").arg(members.empty_fleet());
        let said = String::from_utf8(force.output().unwrap().stderr).unwrap();
        assert!(said.contains(words), "{said}");
    }
    if !meshgate_testkit::has_programs(&["curl"]) {
        return;
    }
    for (folder, is_let_in) in [(&own, true), (&reader, false)] {
        let mut curl = Command::new("curl");
        curl.current_dir(folder).args([
            "--noproxy",
            "*",
            "--http1.1",
            "--fail",
            "--cacert",
            "ca.pem",
        ]);
        curl.args(["--cert", "cert.pem", "--key", "key.pem"]);
        let raft = format!("https://{}:{}/members", member.ip(), member.port() + 1);
        let ran = curl.arg(raft).output().unwrap();
        assert_eq!(ran.status.success(), is_let_in, "{ran:?}");
    }
}

/// Each would hold a descriptor, and a supervisor that has none left cannot read its disk.
#[tokio::test]
async fn a_strangers_idle_connections_to_a_supervisor_are_closed_and_nobody_elses() {
    let mut members = Members::new(1);
    let at = |port| SocketAddr::new(members.address(0).ip(), port);
    let (supervisor, metrics) = (at(2381), at(9701));
    members.flags = vec![format!("--metrics-listen={metrics}")];
    members.start_all().await;
    for (port, first_bytes) in [(supervisor, ""), (metrics, "G"), (metrics, "")] {
        let connect = async |last| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, last], 0).into()).unwrap();
            let mut stream = socket.connect(port).await.unwrap().into_std().unwrap();
            stream.write_all(first_bytes.as_bytes()).unwrap();
            stream
        };
        let is_open = |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
        let (began, bystander, mut held) = (Instant::now(), connect(2).await, Vec::new());
        for _ in 0..MAX_STRANGERS + 50 {
            held.push(connect(3).await);
        }
        // A metrics port takes silent connections a second later, and in any order.
        let oldest = if port == metrics && first_bytes.is_empty() { &held } else { &held[..50] };
        let is_closed = async || oldest.iter().filter(|it| !is_open(it)).count() >= 50;
        eventually("the oldest are closed", is_closed).await;
        // A busy machine may take so long that every handshake has had its time.
        assert!(is_open(&bystander) || port == supervisor && began.elapsed().as_secs() >= 5);
    }
}

/// Each of them has one connection, so a member with two handshakes under way has the most.
#[tokio::test]
async fn strangers_at_many_addresses_close_no_members_handshake() {
    let members = Members::started(1).await;
    let own = members.address(0).ip();
    let connect = async |from| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::new(from, 0)).unwrap();
        socket.connect(SocketAddr::new(own, 2381)).await.unwrap().into_std().unwrap()
    };
    let is_open = |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
    let (began, honest) = (Instant::now(), [connect(own).await, connect(own).await]);
    let mut held = Vec::new();
    for last in 2..2 + MAX_STRANGERS as u8 + 50 {
        held.push(connect([127, 0, 0, last].into()).await);
    }
    eventually("the oldest are closed", async || !held[..50].iter().any(is_open)).await;
    // A busy machine may take so long that every handshake has had its time.
    assert!(honest.iter().all(is_open) || began.elapsed().as_secs() >= 5);
}

#[tokio::test]
async fn a_strangers_idle_connections_to_etcd_keep_no_client_out() {
    let mut members = Members::new(1);
    members.before_etcd("ulimit -n 200");
    members.start_all().await;
    let _held = [(); 100].map(|()| TcpStream::connect(members.address(0)).unwrap());
    members.client().await.revision().await.unwrap();
}

/// They are more than etcd has descriptors, come from many addresses, and have begun to speak.
#[tokio::test]
async fn strangers_idle_connections_to_etcd_keep_no_peer_out() {
    let mut members = Members::new(3);
    members.before_etcd("ulimit -n 200");
    members.start_all().await;
    let mut writer = Writer::new(&members).await;
    writer.save(1).await;
    members.kill(1);
    members.kill(2);
    let (at, mut held) = (members.address(0), Vec::new());
    for (last, port) in (2..=250).flat_map(|it| [(it, at.port()), (it, at.port() + 1)]) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, last], 0).into()).unwrap();
        let stream = socket.connect((at.ip(), port).into()).await.unwrap();
        let mut stream = stream.into_std().unwrap();
        let _ = stream.write(&[22, 3, 1]);
        held.push(stream);
    }
    members.start(1);
    members.serving(&[0, 1]).await;
    writer.save(1).await;
    members.client_of(0).await.revision().await.unwrap();
    assert_eq!(members.log(0).matches("starting etcd").count(), 1);
}

#[tokio::test]
async fn idle_connections_to_etcds_metrics_port_keep_nobody_out() {
    let mut members = Members::new(1);
    let metrics = SocketAddr::new(members.address(0).ip(), members.address(0).port() + 5);
    members.flags = vec![format!("--etcd-metrics-listen={metrics}")];
    members.before_etcd("ulimit -n 200");
    members.start_all().await;
    let _held = [(); 250].map(|()| TcpStream::connect(metrics).unwrap());
    // It is taken after all of those.
    let (mut scrape, mut answer) = (TcpStream::connect(metrics).unwrap(), String::new());
    scrape.set_read_timeout(Some(PATIENCE)).unwrap();
    scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let scraped = scrape.read_to_string(&mut answer);
    members.client().await.revision().await.unwrap();
    assert!(scraped.is_ok() && answer.contains("etcd_server_has_leader 1"));
}

/// Gathering a page takes megabytes, and a thousand at once took gigabytes and stopped all writes.
#[tokio::test]
async fn a_crowd_that_asks_for_etcds_metrics_has_them_gathered_ten_times_a_second_at_most() {
    let mut members = Members::new(1);
    let metrics = SocketAddr::new(members.address(0).ip(), members.address(0).port() + 5);
    members.flags = vec![format!("--etcd-metrics-listen={metrics}")];
    members.start_all().await;
    let ask = |()| {
        let mut stream = TcpStream::connect(metrics).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream
    };
    let gathered = |stream| -> u128 {
        let page = std::io::read_to_string(stream).unwrap();
        let name = "promhttp_metric_handler_requests_total{code=\"200\"} ";
        page.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap()
    };
    let began = Instant::now();
    let most = [(); 100].map(ask).map(gathered).into_iter().max().unwrap();
    let count = gathered(ask(()));
    assert!(count > most, "the page is older than the request");
    assert!(count <= began.elapsed().as_millis() / 100, "{count} in {:?}", began.elapsed());
}

/// A request waits on after its caller has gone, so the limit on connections did not bound their memory.
#[tokio::test]
async fn only_so_many_wait_for_etcds_metrics() {
    let mut members = Members::new(1);
    let metrics = SocketAddr::new(members.address(0).ip(), members.address(0).port() + 5);
    members.flags = vec![format!("--etcd-metrics-listen={metrics}")];
    members.start_all().await;
    let ask = || {
        let mut stream = TcpStream::connect(metrics).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream
    };
    let page = |stream| std::io::read_to_string(stream).unwrap_or_default();
    eventually("one is turned away", async || {
        // Frozen, so that it meets them all at once.
        members.signal(0, rustix::process::Signal::STOP);
        (0..1000).for_each(|_| drop(ask()));
        let last = ask();
        members.signal(0, rustix::process::Signal::CONT);
        page(last).starts_with("HTTP/1.0 503")
    })
    .await;
    eventually("there is room again", async || page(ask()).contains("etcd_server_has_leader 1"))
        .await;
}

async fn connect_from(from: IpAddr, to: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(SocketAddr::new(from, 0)).unwrap();
    socket.connect(to).await.unwrap().into_std().unwrap()
}

/// Whether etcd keeps a handshake from `from` while more strangers call than it holds, each at its own address.
async fn outlasts_a_crowd_at_etcd(from: impl Fn(IpAddr) -> IpAddr) -> bool {
    let mut members = Members::new(1);
    members.before_etcd("ulimit -n 200");
    members.start_all().await;
    let (at, mut held) = (members.address(0), Vec::new());
    // This process has shown its certificate from here.
    let known = TcpStream::connect(at).unwrap().local_addr().unwrap().ip();
    let is_open = |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
    loop {
        let (began, honest) = (Instant::now(), connect_from(from(known), at).await);
        for last in 2..100 {
            held.push(connect_from([127, 0, 0, last].into(), at).await);
        }
        eventually("the oldest are closed", async || !held[..50].iter().any(is_open)).await;
        let is_kept = is_open(&honest);
        // A busy machine may take so long that the handshake has had its time.
        if began.elapsed().as_secs() < 10 {
            return is_kept;
        }
        held.clear();
    }
}

#[tokio::test]
async fn strangers_at_many_addresses_close_no_handshake_of_an_address_that_etcd_knows() {
    assert!(outlasts_a_crowd_at_etcd(|known| known).await);
}

#[tokio::test]
async fn strangers_close_no_first_handshake_with_etcd() {
    let is_kept = outlasts_a_crowd_at_etcd(|_| [127, 0, 0, 200].into()).await;
    expect_failure("many-addresses-flood-a-listener", || assert!(is_kept));
}

/// An etcd that is frozen stands for one that a stranger outruns.
#[tokio::test]
async fn one_address_cannot_fill_etcds_backlog_for_all() {
    // A longer one could not be filled from one address's ports.
    let backlog = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    if backlog.trim().parse::<u32>().unwrap() > 16_384 {
        return;
    }
    let members = Members::started(1).await;
    let at = members.address(0);
    let connects = async |last| {
        let from = [127, 0, 0, last].into();
        // A lost SYN is not repeated in this time.
        tokio::time::timeout(Duration::from_millis(900), connect_from(from, at)).await.is_ok()
    };
    members.signal(0, Signal::STOP);
    let is_full = async || !connects(3).await && !connects(3).await && !connects(3).await;
    while !is_full().await {}
    assert!(connects(2).await);
}
