//! How long a relay's other hosts wait for an edit while a herd is sent a large tenant:
//! `cargo bench -p meshgate-cli --bench herd [-- VMS...]`. It fails if one waits for over 100 ms.
//!
//! The store and the relay are the real programs. Each host is the real follower on its own TLS stream, with
//! no datapath and no timers, so it never leaves. A wait counts from the store's answer to the last of those hosts.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic, reason = "a benchmark")]

mod fleet;

use std::net::SocketAddr;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fleet::members::{Members, eventually};
use fleet::{authority, change, cpu_s, host, resident_mib, save, start_relay, vm};
use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_model::*;
use meshgate_pki::{Credentials, control_name};
use meshgate_store::Store;
use meshgate_sync::follow::{Follower, Parts};
use meshgate_wire::stream::{
    Batch, FromAgent, MAX_DOWN_BYTES, Resume, ToAgent, Update, UpdateKind, put_message,
    take_message,
};
use mio::{Events, Poll, Token, net::TcpStream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const LARGE: TenantId = TenantId(1);
const OTHERS: Range<usize> = 0..200;
const HERD: Range<usize> = 200..500;
const EDIT_PAUSE: Duration = Duration::from_millis(40);
const LEAST_EDITS: usize = 25;
const VMS_PER_WRITE: usize = 5_000;
const TARGET: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Herd {
    /// The control: its hosts are connected, and nothing happens to them.
    Idle,
    /// They then each get their first VM of the tenant.
    FirstVm,
    /// They connect with nothing.
    Empty,
    /// The same for agents of release 0.4.0, which must be sent a tenant whole.
    EmptyAndOld,
    /// They connect with the tenant, and list its objects. A hello has room for about 87,000.
    Restarted,
}

#[tokio::main]
async fn main() -> ExitCode {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let given: Vec<usize> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    println!(
        "vms,herd,others_median_ms,others_slowest_ms,served_s,herd_silence_ms,relay_s,relay_mib"
    );
    let mut slowest = Duration::ZERO;
    for vms in if given.is_empty() { vec![13_500, 80_000, 135_000] } else { given } {
        slowest = slowest.max(measure(vms).await);
    }
    ExitCode::from(u8::from(slowest > TARGET))
}

/// The large tenant in the store.
struct Writer {
    store: Store,
    version: u64,
}

impl Writer {
    async fn write(&mut self, objects: impl IntoIterator<Item = (u64, Object)>) {
        self.version += 1;
        save(&self.store, vec![change(LARGE, self.version, objects)]).await;
    }
}

/// The product's ports have random ids, which take much more room in a hello than a sequence does.
fn port(number: usize, on: usize) -> (u64, Object) {
    (SplitMix::new(number as u64).next_u64() >> 16, vm(number, host(on)).1)
}

async fn measure(vms: usize) -> Duration {
    let members = Members::started(1).await;
    let mut writer = Writer { store: members.client().await, version: 0 };
    writer.store.revision().await.unwrap();
    let enrol = |n| {
        let HostRef { id, tunnel } = host(n);
        (id.0, Object::Host(Host::new(format!("host-{n}"), tunnel, HostRole::Host)))
    };
    save(&writer.store, vec![change(TenantId::FLEET, 1, (0..HERD.end).map(enrol))]).await;
    for first in (0..vms).step_by(VMS_PER_WRITE) {
        writer
            .write((first..vms.min(first + VMS_PER_WRITE)).map(|n| port(n, n % OTHERS.end)))
            .await;
    }
    authority().issue_control("relay", &[]).unwrap().save(members.path("relay")).unwrap();
    let address = SocketAddr::new(members.address(0).ip(), 9700);
    let mut relay = start_relay(&members, address);
    eventually("the relay listens", async || std::net::TcpStream::connect(address).is_ok()).await;
    let one = Crowd::start(0..1, address, Follower::default(), Reads::Objects);
    one.await_version(writer.version).await;
    let resumed = one.stop();
    let others = Crowd::start(OTHERS, address, resumed.clone(), Reads::Versions);
    others.await_version(writer.version).await;

    let (mut herd, mut slowest) = (None::<Crowd>, Duration::ZERO);
    for kind in [Herd::Idle, Herd::FirstVm, Herd::Empty, Herd::EmptyAndOld, Herd::Restarted] {
        if kind != Herd::FirstVm {
            herd.take().map(Crowd::stop);
            let (follower, reads) = match kind {
                Herd::EmptyAndOld => (Follower::default(), Reads::WholeBatches),
                Herd::Restarted => (resumed.clone(), Reads::VersionsAfterListing),
                _ => (Follower::default(), Reads::Versions),
            };
            herd = Some(Crowd::start(HERD, address, follower, reads));
        } else {
            writer.write(HERD.map(|n| port(vms + n, n))).await;
        }
        let (herd, began, cpu_before) = (herd.as_ref().unwrap(), Instant::now(), cpu_s(&relay));
        herd.shared.longest_silence_ms.store(0, Relaxed);
        let needed = if kind == Herd::Idle { 0 } else { writer.version };
        let mut saved = Vec::new();
        while saved.len() < LEAST_EDITS || herd.reached(needed).is_none() {
            writer.write([(writer.version, Object::Rule(Rule::default()))]).await;
            saved.push((writer.version, Instant::now()));
            tokio::time::sleep(EDIT_PAUSE).await;
        }
        others.await_version(writer.version).await;
        let wait = |&(version, at): &_| others.reached(version).unwrap() - at;
        let mut waits: Vec<Duration> = saved.iter().map(wait).collect();
        waits.sort_unstable();
        let [median, longest] = [waits.len() / 2, waits.len() - 1].map(|at| waits[at]);
        println!(
            "{vms},{kind:?},{},{},{:.1},{},{:.1},{}",
            median.as_millis(),
            longest.as_millis(),
            (herd.reached(needed).unwrap() - began).as_secs_f64(),
            herd.shared.longest_silence_ms.load(Relaxed),
            cpu_s(&relay) - cpu_before,
            resident_mib(&relay),
        );
        slowest = slowest.max(longest);
    }
    herd.into_iter().chain([others]).for_each(|it| drop(it.stop()));
    relay.kill().and_then(|()| relay.wait()).unwrap();
    slowest
}

/// Reading every object would make the hosts, which share a thread, the limit.
#[derive(Clone, Copy, PartialEq)]
enum Reads {
    Objects,
    Versions,
    VersionsAfterListing,
    WholeBatches,
}

struct Shared {
    /// When the last host had each version of the large tenant. Zero is for any batch.
    reached: Vec<OnceLock<Instant>>,
    /// Since its hello, or since the last bytes.
    longest_silence_ms: AtomicU64,
    is_stopped: AtomicBool,
}

/// Hosts on one thread.
struct Crowd {
    shared: Arc<Shared>,
    thread: JoinHandle<Follower>,
}

struct Subscriber {
    channel: Channel,
    follower: Follower,
    parts: Parts,
    /// It has been counted for the versions below this.
    counted: usize,
    heard_at: Instant,
}

impl Crowd {
    fn start(hosts: Range<usize>, relay: SocketAddr, follower: Follower, reads: Reads) -> Self {
        let shared = Arc::new(Shared {
            reached: vec![OnceLock::new(); 1 << 16],
            longest_silence_ms: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let (authority, dir) = (authority(), tempfile::tempdir().unwrap());
        let credentials = Vec::from_iter(hosts.map(|n| {
            authority.issue_agent(&format!("host-{n}"), 0).unwrap().save(dir.path()).unwrap();
            Credentials::load(dir.path()).unwrap()
        }));
        let theirs = shared.clone();
        let thread =
            std::thread::spawn(move || follow(&credentials, relay, &follower, reads, &theirs));
        Self { shared, thread }
    }

    fn reached(&self, version: u64) -> Option<Instant> {
        self.shared.reached[version as usize].get().copied()
    }

    async fn await_version(&self, version: u64) {
        while self.reached(version).is_none() {
            assert!(!self.thread.is_finished(), "a host has lost its stream");
            tokio::time::sleep(EDIT_PAUSE).await;
        }
    }

    /// Returns what its first host holds.
    fn stop(self) -> Follower {
        self.shared.is_stopped.store(true, Relaxed);
        self.thread.join().unwrap()
    }
}

fn follow(
    credentials: &[Credentials],
    relay: SocketAddr,
    follower: &Follower,
    reads: Reads,
    shared: &Shared,
) -> Follower {
    let lists = reads == Reads::VersionsAfterListing;
    let hello = if lists { follower.hello() } else { follower.hello_on_standby() };
    let FromAgent::Hello { formats, resume } = hello else { unreachable!() };
    let updates = resume.held.iter().map(|&(tenant, version)| Update {
        tenant,
        kind: UpdateKind::Snapshot,
        version,
        entries: &[],
    });
    let mut light = Follower::default();
    light.advance(&Batch { updates: updates.collect(), ..Batch::default() });
    // What a relay of an earlier release has sent would count as outdated.
    let resume =
        Resume { takes_parts: reads != Reads::WholeBatches, outdated: Vec::new(), ..resume };
    let mut greeting = Vec::new();
    put_message(&mut greeting, &FromAgent::Relays { addresses: vec![relay] });
    put_message(&mut greeting, &FromAgent::Hello { formats, resume });
    let mut poll = Poll::new().unwrap();
    let mut hosts = Vec::from_iter(credentials.iter().enumerate().map(|(at, credentials)| {
        let tls = rustls::ClientConnection::new(credentials.client_config(), control_name());
        let socket = TcpStream::connect(relay).unwrap();
        let mut channel =
            Channel::open(socket, tls.unwrap().into(), poll.registry(), Token(at)).unwrap();
        channel.send_encoded(&greeting).unwrap();
        let (follower, heard_at) = (light.clone(), Instant::now());
        Subscriber { channel, follower, parts: Parts::default(), counted: 0, heard_at }
    }));
    let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; SCRATCH_BYTES]);
    let (mut holders, all) = (vec![0; shared.reached.len()], hosts.len());
    while !shared.is_stopped.load(Relaxed) {
        let _ = poll.poll(&mut events, Some(EDIT_PAUSE));
        for event in &events {
            let host = &mut hosts[event.token().0];
            let unread = host.channel.inbox().len();
            host.channel.receive(&mut scratch, MAX_DOWN_BYTES).unwrap();
            if host.channel.inbox().len() > unread {
                let silence = std::mem::replace(&mut host.heard_at, Instant::now()).elapsed();
                shared.longest_silence_ms.fetch_max(silence.as_millis() as u64, Relaxed);
            }
            let counted = host.counted;
            host.read(reads);
            for (holders, reached) in
                holders.iter_mut().zip(&shared.reached).take(host.counted).skip(counted)
            {
                *holders += 1;
                if *holders == all {
                    reached.get_or_init(Instant::now);
                }
            }
            host.channel.flush().unwrap();
        }
    }
    hosts.swap_remove(0).follower
}

impl Subscriber {
    fn read(&mut self, reads: Reads) {
        let (mut used, mut confirmations, mut joined) = (0, 0, Vec::new());
        while let Some((message, length)) =
            take_message(&self.channel.inbox()[used..], MAX_DOWN_BYTES).unwrap()
        {
            used += length;
            let mut batch = match message {
                ToAgent::Part { tenant, offset, entries } if reads == Reads::Objects => {
                    self.parts.add(tenant, offset, entries).unwrap();
                    continue;
                }
                ToAgent::Batch(batch) if reads == Reads::Objects => {
                    self.parts.complete(batch, &mut joined).unwrap()
                }
                ToAgent::Batch(batch) => batch,
                ToAgent::Refused(why) => panic!("{why}"),
                _ => continue,
            };
            if reads != Reads::Objects {
                batch.updates.iter_mut().for_each(|update| update.entries = &[]);
            }
            self.follower.check(&batch).unwrap();
            self.follower.advance(&batch);
            confirmations += usize::from(batch.confirm);
            if batch.current {
                self.counted = self.follower.held().get(&LARGE).map_or(0, |it| it.0 as usize) + 1;
            }
        }
        self.channel.consume(used);
        self.channel.send_all(&vec![FromAgent::Applied; confirmations]).unwrap();
    }
}
