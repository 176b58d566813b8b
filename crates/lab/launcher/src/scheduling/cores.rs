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
    /// When the cores' idle time was last read, and its sum.
    idle: Option<(Instant, Duration)>,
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
        let Some(busy) = self.read_busy_cores() else { return };
        // What is not the hosts' includes programs that are not ours, such as the network's own.
        let of_hosts = hosts.iter().map(|host| host.cores).sum();
        let is_new_split = self.split.follow(Sides { hosts: of_hosts, others: busy - of_hosts });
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

    /// How many were busy since the last call, if that was long enough ago.
    fn read_busy_cores(&mut self) -> Option<f64> {
        let (now, idle) = (Instant::now(), procfs::idle_time(self.split.all())?);
        let (then, idle_then) = self.idle.replace((now, idle))?;
        let idle_cores = idle.saturating_sub(idle_then).div_duration_f64(now - then);
        (now - then >= SHORTEST_SPAN).then_some(self.split.all().len() as f64 - idle_cores)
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
