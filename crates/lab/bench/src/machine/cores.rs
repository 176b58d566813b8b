//! What the kernel says of the whole machine's cores, and of its programs' turns on them.

use std::collections::BTreeMap;

use meshgate_launcher::{Cluster, WakeUps};
use meshgate_workload::{Micros, Plan, SECOND};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::{
    clock::{Clock, seconds},
    link::Span,
};

const READINGS_PER_SECOND: usize = 10;

/// The time of all cores together, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CoreTime {
    /// Used by anything, the network's own software included.
    pub busy: f64,
    /// Wanted, but given to other virtual machines by the hypervisor.
    pub stolen: f64,
    /// Idle while something waited for a disk.
    pub disk: f64,
    pub idle: f64,
}

impl CoreTime {
    /// From the first line of `/proc/stat`, which counts in hundredths.
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split(' ');
        let times: Vec<_> = fields.filter_map(|it| Some(it.parse::<f64>().ok()? / 100.0)).collect();
        let &[user, nice, system, idle, disk, irq, softirq, stolen] = times.first_chunk()?;
        Some(Self { busy: user + nice + system + irq + softirq, stolen, disk, idle })
    }

    fn since(self, before: Self) -> Self {
        Self {
            busy: self.busy - before.busy,
            stolen: self.stolen - before.stolen,
            disk: (self.disk - before.disk).max(0.0),
            idle: self.idle - before.idle,
        }
    }

    pub fn total(self) -> f64 {
        self.busy + self.stolen + self.disk + self.idle
    }
}

/// Totals since the machine started, read several times a second after the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SystemLoad(pub Vec<(Micros, CoreTime)>);

impl SystemLoad {
    pub(super) async fn read(plan: &Plan, clock: Clock) -> Self {
        let mut readings = Vec::new();
        for at in (plan.warm_at..=plan.end_at).step_by(SECOND as usize / READINGS_PER_SECOND) {
            clock.until(at).await;
            let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
            readings.extend(CoreTime::parse(&stat).map(|spent| (clock.now(), spent)));
        }
        Self(readings)
    }

    /// Between the nearest readings outside the span.
    pub fn during(&self, (from, until): Span) -> CoreTime {
        let first = self.0.partition_point(|it| it.0 <= from).saturating_sub(1);
        let last = self.0.get(self.0.partition_point(|it| it.0 < until)).or(self.0.last());
        last.zip(self.0.get(first)).map(|(last, first)| last.1.since(first.1)).unwrap_or_default()
    }

    /// The mean of the cores that were busy, and of those that were stolen.
    pub fn mean_cores(&self) -> [f64; 2] {
        self.0
            .first()
            .zip(self.0.last())
            .map(|(first, last)| cores(first, last))
            .unwrap_or_default()
    }

    pub fn stolen_in_worst_second(&self) -> f64 {
        let each_second: Vec<_> = self.0.iter().step_by(READINGS_PER_SECOND).collect();
        each_second.windows(2).map(|pair| cores(pair[0], pair[1])[1]).fold(0.0, f64::max)
    }
}

fn cores((from, before): &(Micros, CoreTime), (until, after): &(Micros, CoreTime)) -> [f64; 2] {
    let spent = after.since(*before);
    [spent.busy, spent.stolen].map(|time| time / seconds(until - from).max(1.0))
}

/// By role, for a sample of the processes, after the warm-up.
pub(super) async fn wake_ups(
    plan: &Plan,
    cluster: &Cluster,
    clock: Clock,
) -> BTreeMap<String, WakeUps> {
    let read = async |at| {
        clock.until(at).await;
        let cluster = cluster.clone();
        spawn_blocking(move || cluster.wake_ups()).await.unwrap_or_default()
    };
    let (before, mut by_role) = (read(plan.warm_at).await, BTreeMap::<_, WakeUps>::new());
    for (process, after) in read(plan.end_at).await {
        let before = before.get(&process).copied().unwrap_or_default();
        let sum = by_role.entry(process.0.name().to_owned()).or_default();
        *sum = sum.with(after.with(before, u64::saturating_sub), u64::saturating_add);
    }
    by_role
}
