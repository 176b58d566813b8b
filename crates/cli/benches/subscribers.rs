//! How long a rule edit takes to reach the last of many subscribers, and what that costs the relays:
//! `cargo bench -p meshgate-cli --bench subscribers [-- HOSTS...]`.
//!
//! The store and the relays are the real programs. Each subscriber is the real follower on its own
//! TLS stream, but a few processes run them all, and they have no datapath and no standby streams.
//! A host has 22.5 VMs, as at Corvale. One is the edited tenant's; the rest are in tenants of 30.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic, reason = "a benchmark")]

mod fleet;

use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use fleet::members::{Members, eventually};
use fleet::{authority, change, cpu_s, host, resident_mib, save, start_relay, vm};
use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_model::*;
use meshgate_pki::{Credentials, control_name};
use meshgate_store::Store;
use meshgate_sync::follow::{Follower, Parts};
use meshgate_testkit::Receive;
use meshgate_wire::stream::{
    Batch, FromAgent, MAX_DOWN_BYTES, RelayProbe, ToAgent, Update, UpdateKind, take_message,
};
use mio::{Events, Poll, Token, net::TcpStream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const EDITED: TenantId = TenantId(1);
const EDITS: u64 = 20;
const EDIT_PAUSE: Duration = Duration::from_secs(1);
const SMALL_TENANT_VMS: usize = 30;
const STORE_MEMBERS: usize = 3;
/// The subscribers are divided among this many processes.
const GROUPS: usize = 16;
/// Set in those processes, to the relays' IP address.
const RELAYS_AT: &str = "MESHGATE_SUBSCRIBE_AT";

#[tokio::main]
async fn main() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let given: Vec<usize> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    if let (Ok(address), &[first, hosts]) = (std::env::var(RELAYS_AT), &given[..]) {
        let relays = relay_addresses(address.parse().unwrap(), hosts);
        let own = (first..hosts).step_by(GROUPS).map(|n| (n, relays[n / GROUPS % relays.len()]));
        subscribe(own);
    }
    println!("hosts,vms,relays,median_ms,slowest_ms,relay_cores,mib_per_relay,start_s,one_start_s");
    for hosts in if given.is_empty() { vec![4000, 10_000, 20_000, 40_000] } else { given } {
        measure(hosts).await;
    }
}

async fn measure(hosts: usize) {
    let members = Members::started(STORE_MEMBERS).await;
    let store = members.client().await;
    let vms = fill(&store, hosts).await;
    authority().issue_control("relay", &[]).unwrap().save(members.path("relay")).unwrap();
    let one_start_s = time_one_start(&members).as_secs_f64();
    let (address, started) = (members.address(0).ip(), Instant::now());
    let relays = relay_addresses(address, hosts);
    let relays = Vec::from_iter(relays.iter().map(|relay| start_relay(&members, *relay)));
    for relay in relay_addresses(address, hosts) {
        eventually("a relay listens", async || std::net::TcpStream::connect(relay).is_ok()).await;
    }
    let mut groups = Vec::from_iter((0..GROUPS).map(|first| start_group(address, first, hosts)));
    let mut reports =
        Vec::from_iter(groups.iter_mut().map(|it| BufReader::new(it.stdout.take().unwrap())));
    let mut await_all = |version: u64| {
        for report in &mut reports {
            let line = report.lines().next().expect("a group of subscribers has ended").unwrap();
            assert_eq!(line, version.to_string());
        }
    };
    await_all(1);
    let start_s = started.elapsed().as_secs();

    let (began, cpu_before) = (Instant::now(), relays.iter().map(cpu_s).sum::<f64>());
    let mut times = Vec::new();
    for version in 2..EDITS + 2 {
        tokio::time::sleep(EDIT_PAUSE).await;
        let edit = change(EDITED, version, [(u64::MAX - version, Object::Rule(Rule::default()))]);
        let sent = Instant::now();
        save(&store, vec![edit]).await;
        await_all(version);
        times.push(sent.elapsed().as_millis());
    }
    let cpu = relays.iter().map(cpu_s).sum::<f64>() - cpu_before;
    let cores = cpu / began.elapsed().as_secs_f64();
    let mib = relays.iter().map(resident_mib).max().unwrap();
    times.sort_unstable();
    let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
    println!(
        "{hosts},{vms},{},{median},{slowest},{cores:.2},{mib},{start_s},{one_start_s:.1}",
        relays.len()
    );
    for mut child in groups.into_iter().chain(relays) {
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}

/// How long a relay takes to read the store while no other does.
fn time_one_start(members: &Members) -> Duration {
    let address = SocketAddr::new(members.address(0).ip(), 9699);
    let socket = std::net::UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let (started, mut relay, mut reply) = (Instant::now(), start_relay(members, address), [0; 64]);
    loop {
        let Ok(length) = socket.receive(&mut reply) else {
            socket.send_to(&RelayProbe::default().encode(), address).unwrap();
            continue;
        };
        if RelayProbe::decode(&reply[..length]).unwrap().revision > Revision::ZERO {
            let took = started.elapsed();
            relay.kill().and_then(|()| relay.wait()).unwrap();
            return took;
        }
    }
}

/// One for every 500 hosts, and 32 at most.
fn relay_addresses(address: IpAddr, hosts: usize) -> Vec<SocketAddr> {
    let count = hosts.div_ceil(500).clamp(2, 32) as u16;
    (0..count).map(|n| SocketAddr::new(address, 9700 + n)).collect()
}

/// Returns the number of VMs.
async fn fill(store: &Store, hosts: usize) -> usize {
    store.revision().await.unwrap();
    let enrol = |n| {
        let (HostRef { id, tunnel }, name) = (host(n), format!("host-{n}"));
        (id.0, Object::Host(Host::new(name, tunnel, HostRole::Host)))
    };
    save(store, vec![change(TenantId::FLEET, 1, (0..hosts).map(enrol))]).await;
    save(store, vec![change(EDITED, 1, (0..hosts).map(|n| vm(n, host(n))))]).await;
    let tenants = Vec::from_iter(0..hosts * 43 / 2 / SMALL_TENANT_VMS);
    let small = |tenant: &usize| {
        let vms = (0..SMALL_TENANT_VMS).map(|n| vm(n, host((tenant * 31 + n * 1009) % hosts)));
        change(TenantId::of_project(&tenant.to_string()), 1, vms)
    };
    for some in tenants.chunks(200) {
        save(store, some.iter().map(small).collect()).await;
    }
    hosts + tenants.len() * SMALL_TENANT_VMS
}

/// Starts this program again, to run one in every [`GROUPS`] subscribers.
fn start_group(relays_at: IpAddr, first: usize, hosts: usize) -> Child {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(RELAYS_AT, relays_at.to_string()).args([first.to_string(), hosts.to_string()]);
    meshgate_sys::die_with_parent(command.stdout(Stdio::piped())).spawn().unwrap()
}

/// Runs these hosts' followers, and prints each version of the edited tenant once they all hold it.
/// Each starts with the first, as after a restart: sending every host its snapshot would take minutes.
fn subscribe(hosts: impl Iterator<Item = (usize, SocketAddr)>) -> ! {
    let authority = authority();
    let (mut poll, dir) = (Poll::new().unwrap(), tempfile::tempdir().unwrap());
    let credentials = Vec::from_iter(hosts.map(|(n, relay)| {
        authority.issue_agent(&format!("host-{n}"), 0).unwrap().save(dir.path()).unwrap();
        (Credentials::load(dir.path()).unwrap(), relay)
    }));
    let first =
        Update { tenant: EDITED, kind: UpdateKind::Snapshot, version: Version(1), entries: &[] };
    let mut resumed = Follower::default();
    resumed.advance(&Batch { current: true, updates: vec![first], ..Batch::default() });
    let mut streams = Vec::new();
    for (credentials, relay) in credentials {
        let tls =
            rustls::ClientConnection::new(credentials.client_config(), control_name()).unwrap();
        let (socket, token) = (TcpStream::connect(relay).unwrap(), Token(streams.len()));
        let mut channel = Channel::open(socket, tls.into(), poll.registry(), token).unwrap();
        channel.send(&resumed.hello()).unwrap();
        streams.push((channel, resumed.clone(), Parts::default(), 0));
    }
    let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; SCRATCH_BYTES]);
    let (mut holders, all) = ([0; EDITS as usize + 2], streams.len());
    loop {
        poll.poll(&mut events, None).unwrap();
        for event in &events {
            let (channel, follower, parts, counted) = &mut streams[event.token().0];
            channel.receive(&mut scratch, MAX_DOWN_BYTES).and_then(|_| channel.flush()).unwrap();
            while let Some((message, length)) =
                take_message(channel.inbox(), MAX_DOWN_BYTES).unwrap()
            {
                let mut joined = Vec::new();
                let batch = match message {
                    ToAgent::Batch(batch) => parts.complete(batch, &mut joined).unwrap(),
                    ToAgent::Part { tenant, offset, entries } => {
                        parts.add(tenant, offset, entries).unwrap();
                        channel.consume(length);
                        continue;
                    }
                    _ => panic!("{message:?}"),
                };
                follower.check(&batch).unwrap();
                follower.advance(&batch);
                let (version, confirm) = (follower.held()[&EDITED].0, batch.confirm);
                if batch.current && std::mem::replace(counted, version) < version {
                    holders[version as usize] += 1;
                    if holders[version as usize] == all {
                        println!("{version}");
                    }
                }
                channel.consume(length);
                if confirm {
                    channel.send(&FromAgent::Applied).unwrap();
                }
            }
        }
    }
}
