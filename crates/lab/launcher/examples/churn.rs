//! How long writes and reads take when they come at a steady rate, and half of the writes are one tenant's.
//!
//! `make programs && cargo build --release -p meshgate-launcher --example churn`, and then
//! `benchmarks/delayed 4 target/release/examples/churn DIR SECONDS SERVERS RELAYS WRITES:READS...`
//!
//! Each `WRITES:READS` is a step, at so many a second. A write creates a bound port, and a read shows one. Calls come at
//! random times, go to random servers, and do not wait for each other. The fleet is small, so this measures the API
//! servers and the store.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use meshgate_client::{Client, Outcome, Request};
use meshgate_launcher::{Cluster, Layout, Loopback, Options, PortRange, Role, Secret, Shape};
use rand::distr::{Distribution, weighted::WeightedIndex};
use serde_json::{Value, json};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

const USAGE: &str = "usage: churn DIR SECONDS SERVERS RELAYS WRITES:READS...";
const HOSTS: usize = 4;
const TENANTS: usize = 100;
const ZIPF: f64 = 1.7;
/// The calls of a step's first second open connections, and are not counted.
const WARM_UP: Duration = Duration::from_secs(1);
const COUNTERS: [&str; 4] = [
    r#"meshgate_api_transactions_total{outcome="saved"}"#,
    r#"meshgate_api_transactions_total{outcome="conflict"}"#,
    "meshgate_api_turns_asked_total",
    "meshgate_api_transaction_seconds_sum",
];

struct Tenant {
    network: String,
    port: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Largest,
    Small,
    Read,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let ([dir, seconds, servers, relays], steps) = args.split_first_chunk().context(USAGE)?;
    let shape =
        Shape { api_servers: servers.parse()?, relays: relays.parse()?, ..Shape::new(HOSTS, 1, 3) };
    let loopback = Loopback::any()?;
    let layout = Layout::plan(&shape, &[loopback.machine()], PortRange::default())?;
    let mut options = Options::new(layout, dir, Secret::new("churn"))?;
    options.api_flags.push("--default-quotas=port=-1".into());
    // Or a client that falls behind would spend the machine on handshakes.
    options.tls = false;
    let cluster = Cluster::start(options).await?;
    let tenants = try_join_all((0..TENANTS).map(|it| add_tenant(cluster.admin(), it))).await?;
    for step in steps {
        let (writes, reads) = step.split_once(':').context(USAGE)?;
        println!("{writes} writes and {reads} reads a second");
        let time = Duration::from_secs(seconds.parse()?);
        measure(&cluster, &tenants, (writes.parse()?, reads.parse()?), time).await?;
    }
    cluster.stop().await
}

async fn add_tenant(admin: &Client, index: usize) -> Result<Tenant> {
    let create = async |kind: &str, fields: Value| -> Result<String> {
        let made = admin.call(Request::post(format!("/v2.0/{kind}s"), &json!({kind: fields})));
        Ok(made.await?.json::<Value>()?[kind]["id"].as_str().context("no id")?.to_owned())
    };
    let network = create("network", json!({"project_id": format!("tenant-{index}")})).await?;
    create("subnet", json!({"network_id": network, "ip_version": 4, "cidr": "10.0.0.0/12"}))
        .await?;
    let port = create("port", json!({"network_id": network})).await?;
    Ok(Tenant { network, port })
}

async fn measure(
    cluster: &Cluster,
    tenants: &[Tenant],
    (writes, reads): (f64, f64),
    time: Duration,
) -> Result<()> {
    let ranks = WeightedIndex::new((1..=TENANTS).map(|rank| (rank as f64).powf(-ZIPF)))?;
    let (before, began) = (costs(cluster).await?, Instant::now());
    let (mut due, mut calls) = (began, JoinSet::new());
    while due < began + WARM_UP + time {
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / (writes + reads));
        sleep_until(due).await;
        let rank = ranks.sample(&mut rand::rng());
        let Tenant { network, port } = &tenants[rank];
        let (kind, request) = if rand::random_bool(reads / (writes + reads)) {
            (Kind::Read, Request::get(format!("/v2.0/ports/{port}")))
        } else {
            let host = format!("host-{}", rand::random_range(0..HOSTS));
            let port = json!({"port": {"network_id": network, "binding:host_id": host}});
            (
                if rank == 0 { Kind::Largest } else { Kind::Small },
                Request::post("/v2.0/ports", &port),
            )
        };
        let (admin, counts) = (cluster.admin().clone(), due >= began + WARM_UP);
        calls.spawn(async move {
            let sent = Instant::now();
            let status = match admin.attempt(rand::random::<u16>().into(), &request).await {
                Outcome::Saved(reply) | Outcome::Refused(reply) => reply.status.as_u16(),
                Outcome::Unknown(_) => 504,
            };
            counts.then_some((kind, status, sent.elapsed()))
        });
    }
    let calls = Vec::from_iter(calls.join_all().await.into_iter().flatten());
    let (seconds, after) = (began.elapsed().as_secs_f64(), costs(cluster).await?);
    for kind in [Kind::Largest, Kind::Small, Kind::Read] {
        let all = || calls.iter().filter(|it| it.0 == kind);
        let mut times = Vec::from_iter(all().filter(|it| it.1 < 300).map(|it| it.2));
        times.sort();
        let ms = |share: f64| {
            times.get((times.len() as f64 * share) as usize).map(Duration::as_secs_f64)
        };
        let [p50, p90, p99, max] =
            [0.5, 0.9, 0.99, 0.999_999].map(|it| ms(it).unwrap_or_default() * 1e3);
        let rate = times.len() as f64 / (seconds - WARM_UP.as_secs_f64());
        let throttled = all().filter(|it| it.1 == 429).count();
        let failed = all().count() - times.len() - throttled;
        println!(
            "  {:8}{rate:6.0}/s  p50 {p50:6.1}  p90 {p90:6.1}  p99 {p99:6.1}  max {max:6.1} ms; {throttled} got 429, {failed} failed",
            format!("{kind:?}")
        );
    }
    let [saved, lost, tickets, in_store, api, store] =
        std::array::from_fn(|it| (after[it] - before[it]) / seconds);
    let mean = in_store / (saved + lost) * 1e3;
    println!(
        "  a second: {saved:.0} transactions of {mean:.0} ms, {lost:.0} conflicts, {tickets:.0} tickets; \
         cores: API {api:.2}, store {store:.2}"
    );
    Ok(())
}

/// The `COUNTERS`, and the CPU seconds of the API servers and of the store.
async fn costs(cluster: &Cluster) -> Result<Vec<f64>> {
    let total = async |name| {
        let servers = cluster.layout().of_role(Role::Api).iter();
        join_all(servers.map(|it| cluster.metric_of(it, name))).await.into_iter().flatten().sum()
    };
    let mut costs: Vec<f64> = join_all(COUNTERS.map(total)).await;
    let cpu = cluster.cpu_time().await?;
    costs
        .extend([Role::Api, Role::Store].map(|it| cpu.get(&it).map_or(0.0, Duration::as_secs_f64)));
    Ok(costs)
}
