//! What this machine's processes spend and count.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use meshgate_launcher::Cluster;
use meshgate_workload::{Micros, Plan, SECOND};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{clock::Clock, results::Counters};

/// This process, beside the roles of Meshgate.
pub(crate) const GENERATOR: &str = "generator";

type ByRole = BTreeMap<String, Micros>;

/// User and kernel time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CpuUse {
    /// In each whole second of the plan.
    pub seconds: Vec<ByRole>,
    /// From the end of the warm-up to the end.
    pub measured: ByRole,
}

pub(super) async fn cpu_use(plan: &Plan, cluster: &Cluster, clock: Clock) -> Result<CpuUse> {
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
    }
    let between = |from, until| rise(&readings[&from], &readings[&until]);
    Ok(CpuUse {
        seconds: seconds.windows(2).map(|pair| between(pair[0], pair[1])).collect(),
        measured: between(plan.warm_at, plan.end_at),
    })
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
