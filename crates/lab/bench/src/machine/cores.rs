//! What the kernel says of the cores that this machine may use, and of its programs' turns on them.

use std::collections::BTreeMap;

use meshgate_launcher::{Cluster, WakeUps};
use meshgate_workload::{Micros, Plan, SECOND};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::{
    clock::{Clock, seconds},
    link::Span,
    site::Site,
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
    /// Since the machine started.
    pub fn now(cores: &CpuSet) -> std::io::Result<Self> {
        Ok(Self::of(cores, &std::fs::read_to_string("/proc/stat")?))
    }

    /// From `/proc/stat`, which counts in hundredths.
    fn of(cores: &CpuSet, stat: &str) -> Self {
        let row = |line: &str| {
            let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
            core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
            let ticks: Vec<u64> = fields.split(' ').filter_map(|it| it.parse().ok()).collect();
            ticks.first_chunk::<8>().copied()
        };
        let add = |sums: [u64; 8], row: [u64; 8]| std::array::from_fn(|nth| sums[nth] + row[nth]);
        let [user, nice, system, idle, disk, irq, softirq, stolen] =
            stat.lines().filter_map(row).fold([0; 8], add).map(|ticks| ticks as f64 / 100.0);
        Self { busy: user + nice + system + irq + softirq, stolen, disk, idle }
    }

    pub fn since(self, before: Self) -> Self {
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
    pub(super) async fn read(site: &Site, clock: Clock) -> Self {
        let (plan, mut readings) = (&site.plan, Vec::new());
        for at in (plan.warm_at..=plan.end_at).step_by(SECOND as usize / READINGS_PER_SECOND) {
            clock.until(at).await;
            match CoreTime::now(&site.allowed_cores) {
                Ok(spent) => readings.push((clock.now(), spent)),
                Err(error) => eprintln!("cannot read /proc/stat: {error}"),
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count() {
        let stat = "cpu  900 0 0 900 0 0 0 900 0 0\ncpu0 700 0 0 0 0 0 0 800 0 0\ncpu1 150 0 50 900 0 0 0 100 0 0\nintr 5";
        let mut cores = CpuSet::new();
        cores.set(1);
        let expected = CoreTime { busy: 2.0, stolen: 1.0, disk: 0.0, idle: 9.0 };
        assert_eq!(CoreTime::of(&cores, stat), expected);
    }
}
