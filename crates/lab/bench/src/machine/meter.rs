//! What this machine's processes spend and count.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use meshgate_launcher::Cluster;
use meshgate_workload::{Micros, Plan, SECOND};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::Cgroup;
use crate::{clock::Clock, results::Counters};

/// This process, beside the roles of Meshgate.
pub(crate) const GENERATOR: &str = "generator";

/// Whatever Meshgate's processes have started, apart from etcd.
const CHILDREN: &str = "children";
const LONG_RUN: Micros = 300 * SECOND;

type ByRole = BTreeMap<String, u64>;

/// User and kernel time, in microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CpuUse {
    /// In each whole second of the plan.
    pub seconds: Vec<ByRole>,
    /// From the end of the warm-up to the end.
    pub measured: ByRole,
}

pub(super) async fn cpu_use(
    plan: &Plan,
    cluster: &Cluster,
    cgroup: Option<&Cgroup>,
    clock: Clock,
) -> Result<CpuUse> {
    let mut children = Vec::new();
    let seconds: Vec<_> = (0..=plan.end_at).step_by(SECOND as usize).collect();
    let times = seconds.iter().copied().chain([plan.warm_at, plan.end_at]);
    let mut readings: BTreeMap<_, _> = times.map(|at| (at, ByRole::new())).collect();
    for (&at, reading) in &mut readings {
        clock.until(at).await;
        let own = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let roles = cluster.cpu_time().await?.into_iter().map(|(role, time)| (role.name(), time));
        let spent = roles.chain([(GENERATOR, own)]);
        *reading =
            spent.map(|(name, time)| (name.to_owned(), time.as_micros() as Micros)).collect();
        if at == plan.warm_at || at == plan.end_at {
            let named = reading.values().sum::<Micros>() as i64;
            children.push(match cgroup.and_then(Cgroup::cpu_time) {
                Some(all) => all.as_micros() as i64 - named,
                None => cluster.children_cpu_time().await?.as_micros() as i64,
            });
        }
        cluster.rebalance().await?;
    }
    let between = |from, until| rise(&readings[&from], &readings[&until]);
    let mut measured = between(plan.warm_at, plan.end_at);
    if let [before, after] = children[..] {
        measured.insert(CHILDREN.to_owned(), (after - before).max(0) as Micros);
    }
    Ok(CpuUse {
        seconds: seconds.windows(2).map(|pair| between(pair[0], pair[1])).collect(),
        measured,
    })
}

/// How much room the cluster takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Footprint {
    pub at: Micros,
    pub pss_bytes: ByRole,
    /// Read by machine 0 alone.
    pub store_bytes: u64,
    pub store_used_bytes: u64,
}

/// Reading a process's memory map stalls it briefly, so a short run is measured only at its end.
pub(super) async fn footprints(
    plan: &Plan,
    cluster: &Cluster,
    clock: Clock,
) -> Result<Vec<Footprint>> {
    let long = plan.end_at - plan.warm_at >= LONG_RUN;
    let minutes = (plan.warm_at..plan.end_at).step_by(60 * SECOND as usize).filter(|_| long);
    let mut footprints = Vec::new();
    for at in minutes.chain([plan.end_at]) {
        // The last reading waits until the last connections are done.
        clock.until(at + SECOND).await;
        let mut pss_bytes = ByRole::new();
        for (id, bytes) in cluster.pss_bytes().await? {
            *pss_bytes.entry(id.role.name().to_owned()).or_default() += bytes;
        }
        let first = cluster.options().machine == 0;
        let store_bytes = if first { cluster.store_bytes().await } else { 0 };
        let store_used_bytes = if first { cluster.store_used_bytes().await } else { 0 };
        footprints.push(Footprint { at, pss_bytes, store_bytes, store_used_bytes });
    }
    Ok(footprints)
}

/// The sums over this machine's agents.
pub(super) async fn counters(cluster: &Cluster) -> Counters {
    let mut sum = Counters::default();
    for (_, agent) in cluster.counters().await {
        sum.merge(Counters { counters: agent.counters, drops: agent.drops });
    }
    sum
}

impl Counters {
    pub(super) fn since(&self, before: &Self) -> Self {
        Self {
            counters: rise(&before.counters, &self.counters),
            drops: rise(&before.drops, &self.drops),
        }
    }
}

fn rise(before: &BTreeMap<String, u64>, after: &BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    let rise = |(name, count): (&String, &u64)| {
        (name.clone(), count.saturating_sub(before.get(name).copied().unwrap_or_default()))
    };
    after.iter().map(rise).collect()
}
