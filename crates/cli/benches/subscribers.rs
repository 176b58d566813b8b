//! How long a rule edit takes to reach the last of many subscribers, and what that costs the relays:
//! `cargo bench -p meshgate-cli --bench subscribers [-- HOSTS...]`.
//!
//! The store and the relays are the real programs. Each subscriber is the real follower on its own
//! TLS stream, but a few threads run them all, and they have no datapath and no standby streams.
//! A host has 22.5 VMs, as at Corvale. One is the edited tenant's; the rest are in tenants of 30.

#![allow(clippy::unwrap_used, clippy::panic, reason = "a benchmark")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/store/members.rs"]
mod members;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use members::Members;
use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_model::*;
use meshgate_pki::{Authority, Credentials, control_name};
use meshgate_store::Store;
use meshgate_sync::follow::Follower;
use meshgate_wire::stream::{
    Batch, FromAgent, MAX_DOWN_BYTES, ToAgent, Update, UpdateKind, take_message,
};
use mio::{Events, Poll, Token, net::TcpStream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const EDITED: TenantId = TenantId(1);
const EDITS: u64 = 20;
const EDIT_PAUSE: Duration = Duration::from_secs(1);
const SMALL_TENANT_VMS: usize = 30;
const THREADS: usize = 8;

/// How many subscribers hold each version of the edited tenant.
type Holders = [AtomicUsize; EDITS as usize + 2];

#[tokio::main]
async fn main() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let given: Vec<usize> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    println!("hosts,vms,relays,median_ms,slowest_ms,relay_cores,mib_per_relay");
    for hosts in if given.is_empty() { vec![4000, 10_000, 20_000, 40_000] } else { given } {
        let has_room = maximum.is_none_or(|files| files > hosts as u64 + 100);
        assert!(has_room, "each subscriber takes a socket; raise `ulimit -Hn` above {hosts}");
        measure(hosts).await;
    }
}

async fn measure(hosts: usize) {
    let members = Members::started(1).await;
    let store = members.client().await;
    let vms = fill(&store, hosts).await;
    let authority = Authority::fleet(&meshgate_pki::Secret::new("bench")).unwrap();
    authority.issue_control("relay", &[]).unwrap().save(members.path("relay")).unwrap();
    let relays = 0..hosts.div_ceil(500).clamp(2, 32) as u16;
    let relays = Vec::from_iter(relays.map(|n| SocketAddr::new(members.address(0).ip(), 9700 + n)));
    let mut children = Vec::from_iter(relays.iter().map(|relay| start_relay(&members, *relay)));
    tokio::time::sleep(EDIT_PAUSE).await;

    let (holders, is_over) = (Holders::default(), AtomicBool::new(false));
    let await_all = |version: u64| {
        while holders[version as usize].load(Relaxed) < hosts {
            std::thread::sleep(Duration::from_micros(500));
        }
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let own =
                (first..hosts).step_by(THREADS).map(|n| (n, relays[n / THREADS % relays.len()]));
            scope.spawn(|| subscribe(own, &authority, &holders, &is_over));
        }
        await_all(1);
        let (began, cpu_before) = (Instant::now(), children.iter().map(cpu_s).sum::<f64>());
        let mut times = Vec::from_iter((2..EDITS + 2).map(|version| {
            std::thread::sleep(EDIT_PAUSE);
            let edit =
                change(EDITED, version, [(u64::MAX - version, Object::Rule(Rule::default()))]);
            let (sent, runtime) = (Instant::now(), tokio::runtime::Handle::current());
            tokio::task::block_in_place(|| runtime.block_on(save(&store, vec![edit])));
            await_all(version);
            sent.elapsed().as_millis()
        }));
        let cpu = children.iter().map(cpu_s).sum::<f64>() - cpu_before;
        let cores = cpu / began.elapsed().as_secs_f64();
        let mib = children.iter().map(resident_mib).max().unwrap();
        times.sort_unstable();
        let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
        println!("{hosts},{vms},{},{median},{slowest},{cores:.2},{mib}", relays.len());
        is_over.store(true, Relaxed);
    });
    for child in &mut children {
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}

fn host(n: usize) -> HostRef {
    HostRef { id: HostId(n as u64 + 1), tunnel: (Ipv4Addr::from(n as u32), 6081).into() }
}

fn vm(id: usize, on: HostRef) -> (u64, Object) {
    let address = IpAddr::from(Ipv4Addr::from(id as u32));
    let port = Port {
        fixed_ips: [FixedIp { subnet: Id(0), address }].into(),
        binding: Some(Binding { host: on, generation: Generation(1) }),
        detail: Some(Box::default()),
        ..Port::default()
    };
    (id as u64 + 1, Object::Port(port))
}

fn change(
    tenant: TenantId,
    version: u64,
    objects: impl IntoIterator<Item = (u64, Object)>,
) -> Change {
    let written = Version(version);
    let record = |object| Record { object: Some(object), written, ..Record::default() };
    let records = objects.into_iter().map(|(id, object)| (Id(id), Some(record(object)))).collect();
    Change { tenant, head: Head { version: written, ..Head::default() }, records }
}

async fn save(store: &Store, changes: Vec<Change>) {
    let transaction = Transaction { changes, ..Transaction::default() };
    loop {
        match store.commit(&transaction).await {
            Outcome::Saved(_) => return,
            Outcome::Refused(Refusal::NoMajority) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
}

/// Returns the number of VMs.
async fn fill(store: &Store, hosts: usize) -> usize {
    store.revision().await.unwrap();
    let enrol = |n| {
        let (HostRef { id, tunnel }, name) = (host(n), format!("host-{n}"));
        (
            id.0,
            Object::Host(Host { name, tunnel, role: HostRole::Host, unknown: Default::default() }),
        )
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

fn start_relay(members: &Members, address: SocketAddr) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
    command.args(["relay", "--listen", &address.to_string(), "--store", &members.args().store[0]]);
    command.arg("--credentials").arg(members.path("relay"));
    command.arg("--store-credentials").arg(members.path("credentials")).stderr(Stdio::null());
    meshgate_sys::die_with_parent(&mut command).spawn().unwrap()
}

/// Runs these hosts' followers. Each starts with the edited tenant's first version, as after a
/// restart: sending every host its snapshot would take minutes.
fn subscribe(
    hosts: impl Iterator<Item = (usize, SocketAddr)>,
    authority: &Authority,
    holders: &Holders,
    is_over: &AtomicBool,
) {
    let (mut poll, dir) = (Poll::new().unwrap(), tempfile::tempdir().unwrap());
    let credentials = Vec::from_iter(hosts.map(|(n, relay)| {
        authority.issue_agent(&format!("host-{n}")).unwrap().save(dir.path()).unwrap();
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
        channel.send(&resumed.hello(Duration::ZERO)).unwrap();
        streams.push((channel, resumed.clone(), 0));
    }
    let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; SCRATCH_BYTES]);
    while !is_over.load(Relaxed) {
        poll.poll(&mut events, Some(EDIT_PAUSE)).unwrap();
        for event in &events {
            let (channel, follower, counted) = &mut streams[event.token().0];
            channel.receive(&mut scratch, MAX_DOWN_BYTES).and_then(|_| channel.flush()).unwrap();
            while let Some((message, length)) =
                take_message(channel.inbox(), MAX_DOWN_BYTES).unwrap()
            {
                let ToAgent::Batch(batch) = message else { panic!("{message:?}") };
                follower.check(&batch).unwrap();
                follower.advance(&batch);
                let (version, confirm) = (follower.held()[&EDITED].0, batch.confirm);
                if batch.current && std::mem::replace(counted, version) < version {
                    holders[version as usize].fetch_add(1, Relaxed);
                }
                channel.consume(length);
                if confirm {
                    channel.send(&FromAgent::Applied).unwrap();
                }
            }
        }
    }
}

fn cpu_s(process: &Child) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process.id())).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn resident_mib(process: &Child) -> u64 {
    let statm = std::fs::read_to_string(format!("/proc/{}/statm", process.id())).unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}
