//! Which cores a machine's processes run on, and in what order.
//!
//! A real host has a machine to itself, and here a hundred share each core. Linux's usual scheduler
//! shares a core equally, so it keeps the host with the most packets waiting the longest, and that
//! wait would be most of what a benchmark measures. See journal/scheduling.md.

mod cores;
mod idle;
mod placement;
mod priority;
mod split;

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use cores::{Cores, confine, confine_thread};
use idle::IdlePolling;
use priority::{CROWD, Priorities};
pub use split::Load;
use split::{Demand, Split};

use crate::measure::procfs;
use crate::{Layout, Options, ProcessId, Role};

/// With fewer hosts than this for each core, they seldom wait for one.
const CROWD_PER_CORE: usize = 16;

/// A host has read its config this long after its start.
const START_TIME: Duration = Duration::from_secs(1);

/// How a machine's processes share its cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scheduling {
    /// Any process runs on any core, and the hosts have the lowest priority
    #[default]
    Shared,
    /// The hosts have some of the cores to themselves, and all else has the rest
    Split,
    /// The same, and each host stays on one core, whose hosts run in order of waking. This takes
    /// root or CAP_SYS_NICE, and is `split` without
    RealTime,
}

impl Scheduling {
    /// What suits one machine of a run. A small cluster, or one whose machines are only loopback
    /// addresses, probably shares its cores with others, and so takes none for itself.
    pub fn suiting(layout: &Layout, machine: usize, cores: usize) -> Self {
        let machines = layout.machines();
        let is_alone = machines.len() == 1 || !machines[machine].address.is_loopback();
        let hosts = layout.on_machine(machine).filter(|place| place.id.role == Role::Host).count();
        let is_crowded = layout.shape().hosts > CROWD && hosts >= CROWD_PER_CORE * cores;
        if is_alone && is_crowded { Self::RealTime } else { Self::Shared }
    }
}

/// Gives each of a machine's processes its cores and its priority.
pub(crate) struct Scheduler {
    priorities: Priorities,
    /// `None` if all are shared.
    cores: Option<Mutex<Cores>>,
    /// When each host was last started, and whether it has its own core and priority yet.
    started: Mutex<BTreeMap<usize, (Instant, bool)>>,
    _idle_polling: Option<IdlePolling>,
}

impl Scheduler {
    /// Comes as near to what `options` ask for as this machine permits.
    pub fn new(options: &Options) -> Self {
        let demand = Demand::of(&options.layout, options.machine, &options.load);
        let split = match options.scheduling {
            Scheduling::Shared => None,
            Scheduling::Split | Scheduling::RealTime => Split::of_this_machine(&demand),
        };
        let is_real_time = options.scheduling == Scheduling::RealTime && may_use_real_time();
        // Several virtual machines may share a hypervisor, where polling would take from the others.
        let is_alone = options.layout.machines().len() == 1;
        let _idle_polling = split
            .as_ref()
            .filter(|_| is_real_time && is_alone && options.load.connections_per_s > 0.0)
            .and_then(|split| IdlePolling::start(split.hosts().len() + split.others().len()));
        let cores = split.map(|split| Mutex::new(Cores::new(split, &demand, is_real_time)));
        Self {
            priorities: Priorities::of(options),
            cores,
            started: Mutex::default(),
            _idle_polling,
        }
    }

    pub fn scheduling(&self) -> Scheduling {
        match &self.cores {
            None => Scheduling::Shared,
            Some(cores) if cores.lock().are_hosts_pinned() => Scheduling::RealTime,
            Some(_) => Scheduling::Split,
        }
    }

    pub fn host_cores(&self) -> usize {
        self.cores.as_ref().map_or(0, |cores| cores.lock().split.hosts().len())
    }

    /// Runs `spawn` so that the process which it starts has `id`'s cores and priority from its first
    /// moment. But a host that restarts uses what time any core has left, until it is running.
    ///
    /// On Linux both belong to a thread, and a child inherits them. So a short-lived thread takes
    /// them on, which needs no hook between fork and exec, and leaves the launcher as it was.
    pub fn spawn<T: Send>(&self, id: ProcessId, spawn: impl FnOnce() -> T + Send) -> Option<T> {
        let mut is_real_time = id.role == Role::Host && self.scheduling() == Scheduling::RealTime;
        let mut cores = self.cores.as_ref().map(|cores| cores.lock().of(id).to_vec());
        // A dozen restarts in real time would stop the other hosts of their core for half a second.
        if is_real_time {
            let mut started = self.started.lock();
            is_real_time = !started.contains_key(&id.index);
            started.insert(id.index, (Instant::now(), is_real_time));
            drop(started);
            if let Some(all) = self.cores.as_ref().filter(|_| !is_real_time) {
                let split = &all.lock().split;
                cores = Some([split.hosts(), split.others()].concat());
            }
        }
        let adjusted = move || {
            self.priorities.take_on(id.role);
            if is_real_time {
                let _ = meshgate_sys::run_in_order_of_waking(0);
            }
            cores.inspect(|cores| confine_thread(0, cores));
            spawn()
        };
        thread::scope(|scope| scope.spawn(adjusted).join().ok())
    }

    /// True once after each restart.
    fn has_just_restarted(&self, host: usize) -> bool {
        let mut started = self.started.lock();
        let due = started.get_mut(&host).filter(|it| !it.1 && it.0.elapsed() >= START_TIME);
        due.map(|it| it.1 = true).is_some()
    }

    /// Gives this program the control plane's cores and priority.
    pub fn adopt_own_threads(&self) {
        let own = std::process::id();
        procfs::threads(own).for_each(|thread| self.priorities.prioritise(thread));
        self.cores.as_ref().inspect(|cores| confine(own, cores.lock().split.others()));
    }

    /// Follows the load, given what each running host has used in the last second, and the pids of
    /// all else.
    pub fn rebalance(&self, hosts: &[Usage], others: &[u32]) {
        if let Some(cores) = &self.cores {
            cores.lock().rebalance(hosts, others);
            for host in hosts.iter().filter(|it| self.has_just_restarted(it.host)) {
                confine(host.pid, cores.lock().of(Role::Host.at(host.host)));
                procfs::threads(host.pid)
                    .for_each(|it| _ = meshgate_sys::run_in_order_of_waking(it));
            }
        }
        if self.scheduling() != Scheduling::RealTime {
            hosts.iter().for_each(|host| self.priorities.weigh(host.pid, host.cores));
        }
    }
}

/// How much CPU a running host uses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    pub host: usize,
    pub pid: u32,
    pub cores: f64,
}

/// Only trying tells: even root may be in a cgroup that has no real time to give.
fn may_use_real_time() -> bool {
    thread::spawn(|| meshgate_sys::run_in_order_of_waking(0).is_ok()).join().unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Machine, PortRange, Shape};

    /// Corvale's fleet, on machines in this /24.
    pub(super) fn corvale(network: [u8; 3], machines: u8) -> Layout {
        fleet(4000, network, machines)
    }

    fn fleet(hosts: usize, [a, b, c]: [u8; 3], machines: u8) -> Layout {
        let machine = |nth| Machine { address: [a, b, c, nth].into(), weight: 8 };
        let machines: Vec<_> = (1..=machines).map(machine).collect();
        Layout::plan(&Shape::new(hosts, 8, 3), &machines, PortRange::default()).unwrap()
    }

    #[test]
    fn only_a_crowd_with_a_machine_to_itself_runs_in_real_time_unasked() {
        let is_real_time = |layout: Layout, cores| {
            Scheduling::suiting(&layout, layout.machines().len() - 1, cores) == Scheduling::RealTime
        };
        assert!(is_real_time(corvale([127, 0, 9], 1), 32));
        assert!(is_real_time(corvale([10, 0, 0], 13), 8));
        assert!(!is_real_time(corvale([127, 0, 9], 4), 8));
        assert!(!is_real_time(fleet(400, [127, 0, 9], 1), 2));
    }
}
