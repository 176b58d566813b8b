//! What a machine's processes cost, and what they say about themselves.

mod apply_log;
mod commit_log;
pub(crate) mod procfs;
mod wake_ups;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use meshgate_client::Request;
use meshgate_model::TenantId;
use meshgate_wire::admin::{Answer, Counters, Query};
use meshgate_wire::digest::Digests;

pub use apply_log::ApplyRecord;
pub use commit_log::CommitRecord;
pub use wake_ups::WakeUps;

use crate::process::blocking;
use crate::{Cluster, ProcessId, Role};

/// A member that takes longer to answer is paused, and leads nobody.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(500);
/// For a figure that is read only once. On a busy machine a running member can be this slow, and
/// would otherwise count as 0.
const SLOW_SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);

/// User and kernel time by role, since the cluster started. The store's includes etcd's.
pub type CpuTime = BTreeMap<Role, Duration>;

impl Cluster {
    /// The CPU time of this machine's processes, killed ones included.
    pub async fn cpu_time(&self) -> Result<CpuTime> {
        let cluster = self.clone();
        blocking(move || {
            let mut by_role = CpuTime::new();
            for member in cluster.members() {
                *by_role.entry(member.place.id.role).or_default() +=
                    member.process.lock().read_cpu_time();
            }
            Ok(by_role)
        })
        .await
    }

    /// The proportional set size of each running process on this machine, in bytes. A store
    /// member's includes its etcd's.
    pub async fn pss_bytes(&self) -> Result<Vec<(ProcessId, u64)>> {
        self.memory_bytes("Pss:").await
    }

    /// The same for the resident set size, which counts a shared page in full for each process.
    pub async fn rss_bytes(&self) -> Result<Vec<(ProcessId, u64)>> {
        self.memory_bytes("Rss:").await
    }

    async fn memory_bytes(&self, name: &'static str) -> Result<Vec<(ProcessId, u64)>> {
        let measure = move |member: &crate::cluster::Member| {
            let family = member.process.lock().family();
            let bytes = family
                .into_iter()
                .filter_map(|pid| procfs::memory_bytes(pid, name))
                .reduce(|a, b| a + b)?;
            Some((member.place.id, bytes))
        };
        let cluster = self.clone();
        blocking(move || Ok(cluster.members().filter_map(measure).collect())).await
    }

    /// The figures of each agent on this machine. Totals include the agent's earlier lives, and
    /// are the last known ones if it is down or paused.
    pub async fn counters(&self) -> Vec<(ProcessId, Counters)> {
        self.for_each_agent(async |member| (member.place.id, member.counters().await)).await
    }

    /// What is in the tables of each agent on this machine. One that does not answer is left out.
    pub async fn digests(&self) -> Vec<(ProcessId, Vec<(TenantId, Digests)>)> {
        let answers = self.for_each_agent(async |member| match member.ask(&Query::Tables).await {
            Ok(Answer::Tables { tenants }) => Some((member.place.id, tenants)),
            _ => None,
        });
        answers.await.into_iter().flatten().collect()
    }

    /// The CPU time of whatever the processes other than the store's have started, which
    /// [`cpu_time`](Self::cpu_time) leaves out.
    pub async fn children_cpu_time(&self) -> Result<Duration> {
        let cluster = self.clone();
        blocking(move || {
            let others = cluster.members().filter(|member| member.place.id.role != Role::Store);
            Ok(others.filter_map(|member| member.pid()).map(procfs::descendants_cpu_time).sum())
        })
        .await
    }

    /// How often each member of the store that answers has synced its log since it started.
    pub async fn store_syncs(&self) -> Vec<(ProcessId, f64)> {
        self.etcd_metric("etcd_disk_wal_fsync_duration_seconds_count", SLOW_SCRAPE_TIMEOUT).await
    }

    /// An agent's apply log, across its restarts. This reads a file, and blocks.
    pub fn apply_log(&self, id: ProcessId) -> Result<Vec<ApplyRecord>> {
        let path = self.launch(id).and_then(|launch| launch.apply_log.as_ref());
        let path = path.with_context(|| format!("{id} keeps no apply log on this machine"))?;
        let log = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(ApplyRecord::parse(&log))
    }

    /// The store member that leads, on whichever machine.
    pub async fn store_leader(&self) -> Option<ProcessId> {
        let members = self.etcd_metric("etcd_server_is_leader", SCRAPE_TIMEOUT).await;
        members.into_iter().find_map(|(id, leads)| (leads > 0.0).then_some(id))
    }

    /// The highest Raft term that a member of the store knows. Each election raises it.
    pub async fn store_term(&self) -> u64 {
        let members = self.layout().of_role(Role::Store).iter();
        let terms = members.map(|place| {
            self.scrape(
                format!("http://{}", place.metrics()),
                "meshgate_store_term",
                SLOW_SCRAPE_TIMEOUT,
            )
        });
        join_all(terms).await.into_iter().flatten().fold(0.0, f64::max) as u64
    }

    /// The number of watches on the whole store, by etcd's own count.
    pub async fn store_watches(&self) -> u64 {
        let members =
            self.etcd_metric("etcd_debugging_mvcc_watcher_total", SLOW_SCRAPE_TIMEOUT).await;
        members.into_iter().map(|(_, watches)| watches as u64).sum()
    }

    /// The size of the largest member's database file, in bytes.
    pub async fn store_bytes(&self) -> u64 {
        self.largest("etcd_mvcc_db_total_size_in_bytes").await
    }

    /// How much of that file is in use: the records, and their history since the last compaction.
    pub async fn store_used_bytes(&self) -> u64 {
        self.largest("etcd_mvcc_db_total_size_in_use_in_bytes").await
    }

    async fn largest(&self, metric: &str) -> u64 {
        let members = self.etcd_metric(metric, SCRAPE_TIMEOUT).await;
        members.into_iter().map(|(_, bytes)| bytes as u64).max().unwrap_or_default()
    }

    /// A metric of a relay or API server, summed over its labels. `None` if it does not answer.
    pub async fn metric_of(&self, place: &crate::Place, name: &str) -> Option<f64> {
        self.scrape(format!("http://{}", place.metrics()), name, SCRAPE_TIMEOUT).await
    }

    async fn etcd_metric(&self, name: &str, timeout: Duration) -> Vec<(ProcessId, f64)> {
        let scrapes = self.layout().of_role(Role::Store).iter().map(async |place| {
            let url = format!("http://{}", place.etcd_metrics());
            Some((place.id, self.scrape(url, name, timeout).await?))
        });
        join_all(scrapes).await.into_iter().flatten().collect()
    }

    async fn scrape(&self, url: String, name: &str, timeout: Duration) -> Option<f64> {
        let request = Request::get("/metrics");
        let outcome = self.probe().send(&url, None, &request, timeout).await;
        Some(sum_of(std::str::from_utf8(&outcome.into_result().ok()?.body).ok()?, name))
    }
}

fn sum_of(metrics: &str, name: &str) -> f64 {
    let samples = metrics.lines().filter_map(|line| line.strip_prefix(name));
    let samples = samples.filter(|rest| rest.starts_with([' ', '{']));
    samples.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

/// An agent's totals, which its process forgets when it is killed.
#[derive(Debug, Default)]
pub(crate) struct Totals {
    earlier_lives: Counters,
    latest: Counters,
}

impl Totals {
    /// The process has ended; the next starts from zero.
    pub fn close_life(&mut self) {
        self.earlier_lives = self.sum();
        self.latest = Counters::default();
    }

    fn sum(&self) -> Counters {
        let mut sum = self.latest.clone();
        let earlier = &self.earlier_lives;
        for (into, from) in
            [(&mut sum.counters, &earlier.counters), (&mut sum.drops, &earlier.drops)]
        {
            for (name, count) in from {
                *into.entry(name.clone()).or_default() += count;
            }
        }
        sum
    }
}

impl crate::cluster::Member {
    pub(crate) async fn counters(&self) -> Counters {
        let conditions = self.conditions.lock().await;
        if conditions.is_running() {
            self.read_counters().await;
        }
        self.totals.lock().sum()
    }

    pub(crate) async fn read_counters(&self) {
        if let Ok(Answer::Counters(latest)) = self.ask(&Query::Counters).await {
            self.totals.lock().latest = latest;
        }
    }
}
