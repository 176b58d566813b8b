//! Records what API clients send and get back while store members and API servers are killed,
//! paused, cut off and given old or empty disks. `tests/linearizability` checks the record, and
//! `make linearizability` runs both.

mod churn;
mod clients;
mod faults;
mod operation;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::join_all;
use meshgate_launcher::{Cluster, Layout, Loopback, Options, PortRange, Secret, Shape};

use crate::clients::Objects;
use crate::operation::{Operation, Verdict};

const CLIENTS: usize = 24;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Where to put history.jsonl and the cluster's logs. It must not exist yet
    #[arg(long)]
    out: PathBuf,
    /// Chooses the faults and the requests
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For how long new faults begin
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// 3 or 5
    #[arg(long, default_value_t = 3)]
    store_replicas: usize,
    /// Also make and delete so many ports a second in the same projects. Those calls are not recorded
    #[arg(long, default_value_t = 0)]
    ports_per_s: usize,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(!args.out.exists(), "{} exists; choose a new folder", args.out.display());
    let loopback = Loopback::any()?;
    let shape = Shape::new(2, 2, args.store_replicas);
    let layout = Layout::plan(&shape, &[loopback.machine()], PortRange::default())?;
    let mut options = Options::new(layout, &args.out, Secret::new("histories"))?;
    options.control_cuts = true;
    let cluster = Cluster::start(options).await?;

    let (objects, mut history) = Objects::create(&cluster).await?;
    let until = Instant::now() + Duration::from_secs(args.seconds);
    let clients = (0..CLIENTS).map(|client| objects.use_until(client, args.seed, until));
    let churn = churn::run(cluster.admin(), args.ports_per_s, until);
    let (played, faults, churned) =
        tokio::join!(join_all(clients), faults::run(&cluster, args.seed, until), churn);
    history.extend(played.concat());
    let last_reads = objects.read_all(&history).await;
    history.extend(last_reads.iter().flatten().cloned());
    save(&args.out.join("history.jsonl"), &history)?;

    faults.and(last_reads)?;
    ensure!(cluster.crashes().is_empty(), "{}", cluster.crashes().join("\n"));
    cluster.stop().await?;
    println!("{} further writes of ports were saved", churned?);
    summarize(&history)
}

fn save(path: &Path, history: &[Operation]) -> Result<()> {
    let lines = history.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
    Ok(fs::write(path, lines.join("\n"))?)
}

/// A history in which nothing was saved would pass any check.
fn summarize(history: &[Operation]) -> Result<()> {
    let mut counts = BTreeMap::<_, usize>::new();
    let writes = history.iter().filter(|operation| operation.is_write());
    writes.for_each(|write| *counts.entry(write.outcome).or_default() += 1);
    println!("{} operations; writes by outcome: {counts:?}", history.len());
    ensure!(counts.get(&Verdict::Ok) >= Some(&100), "too few writes were saved to show anything");
    Ok(())
}
