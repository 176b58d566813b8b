//! Keeps processes on the cores that they were given, as those change with the load.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use super::Usage;
use super::placement::Placement;
use super::split::{Demand, Sides, Split};
use crate::measure::procfs;
use crate::{ProcessId, Role};

/// The kernel counts idle time in hundredths of a second, so a shorter span says too little.
const SHORTEST_SPAN: Duration = Duration::from_millis(800);

pub(super) struct Cores {
    pub split: Split,
    /// `None` if the kernel places the hosts.
    placement: Option<Placement>,
    /// When the cores' idle and stolen times were last read, and their sums.
    unused: Option<(Instant, [Duration; 2])>,
}

impl Cores {
    pub fn new(split: Split, demand: &Demand, pin_hosts: bool) -> Self {
        let placement = pin_hosts.then(|| Placement::new(split.hosts().len(), &demand.hosts));
        Self { split, placement, unused: None }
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
        let Some([idle, stolen]) = self.read_unused_cores() else { return };
        let all = self.split.all().len() as f64;
        let used = sides(all, idle, stolen, hosts.iter().map(|host| host.cores).sum());
        let is_new_split = self.split.follow(used);
        let moved = match &mut self.placement {
            Some(placement) => placement.rebalance(self.split.hosts().len(), hosts),
            None if is_new_split => hosts.to_vec(),
            None => Vec::new(),
        };
        if is_new_split {
            others.iter().for_each(|&pid| confine(pid, self.split.others()));
        }
        moved.iter().for_each(|it| confine(it.pid, self.of(Role::Host.at(it.host))));
    }

    /// How many were idle and how many withheld since the last call, if that was long enough ago.
    fn read_unused_cores(&mut self) -> Option<[f64; 2]> {
        let (now, unused) = (Instant::now(), procfs::idle_and_stolen(self.split.all())?);
        let (then, before) = self.unused.replace((now, unused))?;
        let cores =
            |nth: usize| unused[nth].saturating_sub(before[nth]).div_duration_f64(now - then);
        (now - then >= SHORTEST_SPAN).then(|| [0, 1].map(cores))
    }
}

/// What is not the hosts' includes programs that are not ours, such as the network's own. Withheld
/// time is no room to spare, so each side has a share of it.
fn sides(all: f64, idle: f64, stolen: f64, hosts: f64) -> Sides {
    let taken = all - idle;
    let hosts = hosts * taken / (taken - stolen).max(hosts).max(f64::EPSILON);
    Sides { hosts, others: taken - hosts }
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
    fn withheld_time_does_not_look_like_room() {
        let used = |stolen, hosts| {
            let Sides { hosts, others } = sides(32.0, 2.0, stolen, hosts);
            [hosts, others]
        };
        assert_eq!([used(0.0, 20.0), used(6.0, 16.0)], [[20.0, 10.0]; 2]);
    }
}
