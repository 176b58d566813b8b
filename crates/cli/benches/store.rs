//! Times the store alone: `cargo bench -p meshgate-cli --bench store [-- load|failover|return]`.
//!
//! Three members on loopback with mutual TLS. `ETCD_*` and `GO*` variables reach etcd.

#![allow(clippy::unwrap_used, clippy::panic, reason = "a benchmark")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/store/members.rs"]
mod members;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use members::Members;
use meshgate_model::{
    Change, Head, Id, Outcome, Record, Refusal, Revision, TenantId, Transaction, Version,
};
use meshgate_store::{Feed, Store};
use rustix::process::Signal;
use tokio::task::JoinSet;

const TENANTS: u64 = 3000;
const RECORDS_PER_TENANT: u64 = 100;
const RECORD_BYTES: usize = 300;
const FOLLOWERS: usize = 16;
const WRITERS: u64 = 64;
const PHASE: Duration = Duration::from_secs(8);
const FAILOVERS: usize = 15;

#[tokio::main(worker_threads = 8)]
async fn main() {
    let wanted = |part: &str| std::env::args().skip(1).all(|arg| arg == part || arg == "--bench");
    let began = Instant::now();
    let mut members = Members::started(3).await;
    println!("first start: {:.2?}", began.elapsed());
    let store = members.client().await;
    store.revision().await.unwrap();
    fill(&store).await;
    if wanted("load") {
        let began = Instant::now();
        store.snapshot().await.unwrap();
        println!("snapshot of {} records: {:.2?}", TENANTS * RECORDS_PER_TENANT, began.elapsed());
        load(&members, 500).await;
        load(&members, 20_000).await;
    }
    if wanted("failover") {
        failover(&mut members, Signal::KILL).await;
        failover(&mut members, Signal::STOP).await;
    }
    if wanted("return") {
        replacement(&mut members).await;
    }
}

fn change(tenant: &str, version: u64, records: u64) -> Transaction {
    let record = Some(Record { meta: vec![7; RECORD_BYTES], ..Record::default() });
    let change = Change {
        tenant: TenantId::of_project(tenant),
        head: Head { version: Version(version), ..Head::default() },
        records: (0..records).map(|id| (Id(id), record.clone())).collect(),
    };
    Transaction { changes: vec![change], ..Transaction::default() }
}

async fn save(store: &Store, transaction: Transaction) -> Revision {
    loop {
        match store.commit(&transaction).await {
            Outcome::Saved(revision) => return revision,
            // The first write after a quiet second is refused if it meets an election.
            Outcome::Refused(Refusal::NoMajority) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
}

async fn fill(store: &Store) {
    for tenant in 0..TENANTS {
        save(store, change(&tenant.to_string(), 1, RECORDS_PER_TENANT)).await;
    }
}

/// Each writer has its own tenant and one write in flight, so a high rate is only an offer.
async fn load(members: &Members, per_second: u32) {
    let mut feeds = Vec::new();
    for _ in 0..FOLLOWERS {
        let mut feed = members.client().await.follow();
        feed.recv().await;
        feeds.push(feed);
    }
    let (store, began) = (members.client().await, Instant::now());
    let cpu_before = etcd_cpu(members);
    let mut followers = JoinSet::new();
    for mut feed in feeds {
        followers.spawn(async move {
            let mut heard = Vec::new();
            while began.elapsed() < PHASE + Duration::from_secs(1) {
                if let Some(Feed::Commits(commits)) = feed.recv().await {
                    heard.extend(commits.iter().map(|commit| (commit.revision, Instant::now())));
                }
            }
            heard
        });
    }
    let writers = (0..WRITERS).map(|writer| write(store.clone(), writer, per_second, began));
    let writes = writers.collect::<JoinSet<_>>().join_all().await.concat();
    let last_heard: BTreeMap<_, _> = {
        let mut heard = followers.join_all().await.concat();
        heard.sort();
        heard.into_iter().collect()
    };
    println!("{per_second} writes/s offered, {} saved", writes.len() as u64 / PHASE.as_secs());
    println!("  etcd CPU a write: {:.1?}", (etcd_cpu(members) - cpu_before) / writes.len() as u32);
    summarize("  to saved", writes.iter().map(|&(_, sent, saved)| saved - sent).collect());
    let delays = writes.iter().map(|(revision, sent, _)| last_heard[revision] - *sent);
    summarize("  to the last follower", delays.collect());
}

fn etcd_cpu(members: &Members) -> Duration {
    let read = |path| std::fs::read_to_string(path).unwrap();
    let ticks = members.supervisor_pids().map(|supervisor| {
        let etcd = read(format!("/proc/{supervisor}/task/{supervisor}/children"));
        let stat = read(format!("/proc/{}/stat", etcd.trim()));
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    });
    Duration::from_millis(10 * ticks.sum::<u64>())
}

async fn write(
    store: Store,
    writer: u64,
    per_second: u32,
    began: Instant,
) -> Vec<(Revision, Instant, Instant)> {
    let mut writes = Vec::new();
    while began.elapsed() < PHASE {
        let done = writes.len() as u64;
        let due = Duration::from_secs(done * WRITERS + writer) / per_second;
        tokio::time::sleep_until((began + due).into()).await;
        let sent = Instant::now();
        let revision = save(&store, change(&format!("{per_second}-{writer}"), done + 1, 1)).await;
        writes.push((revision, sent, Instant::now()));
    }
    writes
}

/// From the signal until a write sent just after it is saved, and until another client's feed has it.
async fn failover(members: &mut Members, signal: Signal) {
    let (store, mut feed) = (members.client().await, members.client().await.follow());
    feed.recv().await;
    let (mut saves, mut deliveries) = (Vec::new(), Vec::new());
    for round in 1..=FAILOVERS as u64 {
        let leader = members.leader().await;
        members.signal(leader, signal);
        let began = Instant::now();
        let revision = save(&store, change(&format!("{signal:?}"), round, 1)).await;
        saves.push(began.elapsed());
        while !matches!(feed.recv().await, Some(Feed::Commits(all)) if all[0].revision == revision)
        {
        }
        deliveries.push(began.elapsed());
        members.kill(leader);
        members.start_all().await;
    }
    summarize(&format!("leader gets signal {}, to saved", signal.as_raw()), saves);
    summarize("  to a follower", deliveries);
}

async fn replacement(members: &mut Members) {
    for wipe in [false, true] {
        let follower = (members.leader().await + 1) % 3;
        members.kill(follower);
        if wipe {
            members.wipe(follower);
        }
        let began = Instant::now();
        members.start_all().await;
        println!("a member returns, wiped {wipe}: {:.2?}", began.elapsed());
    }
    members.kill_all();
    (0..3).for_each(|member| members.lose_guard(member));
    let began = Instant::now();
    members.start_all().await;
    println!("all return without guards: {:.2?}", began.elapsed());

    (0..2).for_each(|member| members.clear_log(member));
    members.kill(2);
    let mut times = Vec::new();
    members.says(0, "m2 is unreachable").await;
    members.says(1, "m2 is unreachable").await;
    for member in [0, 1].repeat(5) {
        members.kill(member);
        members.lose_guard(member);
        let began = Instant::now();
        members.start(member);
        members.serving(&[0, 1]).await;
        times.push(began.elapsed());
    }
    summarize("one member is dead, and another reboots", times);
}

fn summarize(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{what}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?} of {}", times.len());
}
