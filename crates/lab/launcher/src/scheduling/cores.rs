//! Keeps processes on the cores that they were given, as those change with the load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use super::Usage;
use super::placement::Placement;
use super::split::{Demand, FAN_OUT_CORES, Sides, Split};
use crate::measure::procfs;
use crate::{ProcessId, Role};

/// The kernel counts idle time in hundredths of a second, so a shorter span says too little.
const SHORTEST_SPAN: Duration = Duration::from_millis(800);

struct IdleTimes {
    read_at: Instant,
    by_core: BTreeMap<usize, Duration>,
}

impl IdleTimes {
    /// How many cores each side has kept busy since `before`. That includes programs that are not
    /// ours, and withheld time, which is no room to spare either.
    ///
    /// Each side is read from its own cores. To take the hosts' use from the whole would turn any
    /// error in it into room on the other side, just when that side is too full to read them in time.
    fn used_since(&self, before: &Self, hosts: &[usize], others: &[usize]) -> Option<Sides> {
        let span = Some(self.read_at - before.read_at).filter(|span| *span >= SHORTEST_SPAN)?;
        let used = |core| {
            let idle = self.by_core.get(&core)?.saturating_sub(*before.by_core.get(&core)?);
            Some(1.0 - idle.div_duration_f64(span))
        };
        let sum = |cores: &'_ [usize]| cores.iter().copied().map(used).sum::<Option<f64>>();
        Some(Sides { hosts: sum(hosts)?, others: sum(others)? })
    }
}

pub(super) struct Cores {
    pub split: Split,
    /// `None` if the kernel places the hosts.
    placement: Option<Placement>,
    idle: Option<IdleTimes>,
}

impl Cores {
    pub fn new(split: Split, demand: &Demand, pin_hosts: bool) -> Self {
        let placement = pin_hosts.then(|| Placement::new(split.hosts().len(), &demand.hosts));
        Self { split, placement, idle: None }
    }

    pub fn are_hosts_pinned(&self) -> bool {
        self.placement.is_some()
    }

    /// Those that a process may run on.
    pub fn of(&self, id: ProcessId) -> &[usize] {
        match (id.role, &self.placement) {
            (Role::Host, Some(placement)) => {
                std::slice::from_ref(&self.split.hosts()[placement.core_of(id.index)])
            }
            (Role::Host, None) => self.split.hosts(),
            _ => self.split.others(),
        }
    }

    pub fn rebalance(&mut self, hosts: &[Usage], others: &[u32]) {
        let idle = IdleTimes { read_at: Instant::now(), by_core: procfs::idle_times() };
        let since = |before| idle.used_since(&before, self.split.hosts(), self.split.others());
        let used = self.idle.take().and_then(since);
        self.idle = Some(idle);
        let Some(used) = used else { return };
        let host_cores_before = self.split.hosts().len();
        let is_new_split = self.split.follow(used);
        let moved = match &mut self.placement {
            Some(placement) => {
                let at_peak = |host: &Usage| Usage { cores: host.cores + FAN_OUT_CORES, ..*host };
                let hosts: Vec<_> = hosts.iter().map(at_peak).collect();
                placement.rebalance(self.split.hosts().len(), &hosts)
            }
            None if is_new_split => hosts.to_vec(),
            None => Vec::new(),
        };
        // A core is vacated first: whatever shares one with busy hosts in real time does not run.
        let move_others = || others.iter().for_each(|&pid| confine(pid, self.split.others()));
        if self.split.hosts().len() > host_cores_before {
            move_others();
        }
        moved.iter().for_each(|it| confine(it.pid, self.of(Role::Host.at(it.host))));
        if self.split.hosts().len() < host_cores_before {
            move_others();
        }
    }
}

/// Keeps all of a process's threads on these cores.
pub(super) fn confine(pid: u32, cores: &[usize]) {
    procfs::threads(pid).for_each(|thread| confine_thread(thread, cores));
}

/// The same for one thread; 0 is the caller.
pub(super) fn confine_thread(thread: u32, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    // It fails only if the thread has ended, or the cores have been taken away.
    let _ = sched_setaffinity(Pid::from_raw(thread.cast_signed()), &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_side_looks_full_however_late_the_reading_is() {
        let start = Instant::now();
        let after = |seconds: u64| {
            let idle = [600, 600, 0].map(|ms| Duration::from_millis(ms * seconds));
            let read_at = start + Duration::from_secs(seconds);
            IdleTimes { read_at, by_core: (0..).zip(idle).collect() }
        };
        for seconds in [1, 3] {
            let used = after(seconds).used_since(&after(0), &[0, 1], &[2]).unwrap();
            assert_eq!([used.hosts, used.others], [0.8, 1.0]);
        }
        assert!(after(0).used_since(&after(0), &[0, 1], &[2]).is_none());
    }
}
