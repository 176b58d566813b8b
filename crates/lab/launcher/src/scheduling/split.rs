//! Divides a machine's cores between its hosts and all else, in proportion to what each uses.

use std::{fs, thread};

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::{Layout, Role};

// Roughly what `workloads/corvale.toml` costs, in cores. Only the ratios matter.
const HOST_CORES: f64 = 0.0009;
/// What each host takes on top of that while an edit goes to all of them. It comes seldom, but it is
/// when changes are slow, and a core with many quiet hosts then has the most to do.
pub(super) const FAN_OUT_CORES: f64 = 0.0015;
/// A store member, an API server or a relay, and what each host of the fleet adds to that, also during
/// such an edit.
const CONTROL_CORES: f64 = 0.08;
const CONTROL_CORES_PER_HOST: f64 = 0.00009;

// The same for each connection, in seconds.
const HOST_TIME: f64 = 165e-6;
const GATEWAY_TIME: f64 = 30e-6;
const GUEST_TIME: f64 = 70e-6;
/// Between machines, packets also pass drivers, and a virtual machine's may pass a tunnel.
const NETWORK_TIME: f64 = 140e-6;

/// A side whose cores are busier than this wants another.
const FULL: f64 = 0.8;
/// The hosts get no core that would leave the other side busier than this. Full hosts only take more
/// packets at once, but a relay that waits for a core loses its agents, whose handshakes then add to
/// the load.
const ROOMY: f64 = 0.75;

/// The traffic that a whole cluster is to carry.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// New connections.
    pub connections_per_s: f64,
    /// For each host, a number in proportion to its share of them. If empty, all are equal.
    pub host_shares: Vec<u32>,
}

/// How many cores one machine's processes are expected to use.
#[derive(Debug)]
pub(super) struct Demand {
    /// Each of its hosts, by index.
    pub hosts: Vec<(usize, f64)>,
    /// The control plane, the gateways and the emulated guests.
    pub others: f64,
}

impl Demand {
    pub fn of(layout: &Layout, machine: usize, load: &Load) -> Self {
        let share = |host| f64::from(load.host_shares.get(host).copied().unwrap_or(1));
        let shape = layout.shape();
        let per_share = load.connections_per_s / (0..shape.hosts).map(share).sum::<f64>();
        let network_time = if layout.machines().len() > 1 { NETWORK_TIME } else { 0.0 };
        let (mut hosts, mut others) = (Vec::new(), 0.0);
        for id in layout.on_machine(machine).map(|place| place.id) {
            others += match id.role {
                Role::Store | Role::Api | Role::Relay => {
                    CONTROL_CORES + shape.hosts as f64 * CONTROL_CORES_PER_HOST
                }
                Role::Gateway => load.connections_per_s / shape.gateways as f64 * GATEWAY_TIME,
                Role::Host => {
                    let connections_per_s = share(id.index) * per_share;
                    hosts.push((
                        id.index,
                        HOST_CORES + FAN_OUT_CORES + connections_per_s * HOST_TIME,
                    ));
                    connections_per_s * (GUEST_TIME + network_time)
                }
            };
        }
        Self { hosts, others }
    }

    fn sides(&self) -> Sides {
        Sides { hosts: self.hosts.iter().map(|(_, cores)| cores).sum(), others: self.others }
    }
}

/// How many cores each side uses.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sides {
    pub hosts: f64,
    pub others: f64,
}

/// The cores on each side. Neither is empty.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Split {
    /// Their numbers, the hosts' first.
    cores: Vec<usize>,
    host_cores: usize,
    /// What `host_cores` began as.
    planned: usize,
    max_host_cores: usize,
}

impl Split {
    /// `None` if there is nothing to divide.
    pub fn of_this_machine(demand: &Demand) -> Option<Self> {
        let mut cores = allowed_cores();
        // Under a quota of CPU time the cores are not ours, and real time would not count towards it.
        if thread::available_parallelism().ok()?.get() < cores.len() {
            return None;
        }
        // A device's interrupts leave work for kernel threads on their core, where hosts in real time
        // would go first. Behind them, the store's writes have stalled for seconds.
        let interrupts = fs::read_to_string("/proc/interrupts").unwrap_or_default();
        cores.sort_by_cached_key(|&core| device_interrupts(&interrupts, core));
        Self::new(cores, demand)
    }

    fn new(cores: Vec<usize>, demand: &Demand) -> Option<Self> {
        let max_host_cores = cores.len().saturating_sub(1).min(demand.hosts.len());
        let mut split = Self { cores, host_cores: 0, planned: 0, max_host_cores };
        // The fuller side sets the tail.
        let fuller = |&host_cores: &usize| {
            let Sides { hosts, others } = split.fullness(demand.sides(), host_cores);
            hosts.max(others)
        };
        split.planned = (1..=max_host_cores).min_by(|a, b| fuller(a).total_cmp(&fuller(b)))?;
        split.host_cores = split.planned;
        Some(split)
    }

    pub fn hosts(&self) -> &[usize] {
        &self.cores[..self.host_cores]
    }

    pub fn others(&self) -> &[usize] {
        &self.cores[self.host_cores..]
    }

    /// Gives a core to a side that wants one, if it may have it, and returns whether it did. It gives
    /// only one, so that a burst of one second moves little.
    pub fn follow(&mut self, used: Sides) -> bool {
        let now = self.host_cores;
        let Sides { hosts, others } = self.fullness(used, now);
        if others > FULL && now > 1 {
            // If both are full, neither's use shows what it needs, and the plan is the better guide.
            if now > self.planned || self.fullness(used, now - 1).hosts < others {
                self.host_cores -= 1;
            }
        } else if hosts > FULL
            && now < self.max_host_cores
            && self.fullness(used, now + 1).others < ROOMY
        {
            self.host_cores += 1;
        }
        self.host_cores != now
    }

    /// How busy each core of each side would be.
    fn fullness(&self, used: Sides, host_cores: usize) -> Sides {
        let other_cores = self.cores.len() - host_cores;
        Sides { hosts: used.hosts / host_cores as f64, others: used.others / other_cores as f64 }
    }
}

/// Those that this thread's affinity and cpuset allow.
fn allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// How many a core has taken, by the text of `/proc/interrupts`. Only devices' rows have a number.
fn device_interrupts(table: &str, core: usize) -> Option<u64> {
    let (mut rows, name) = (table.lines(), format!("CPU{core}"));
    let column = rows.next()?.split_whitespace().position(|heading| heading == name)?;
    let count = |row: &str| {
        let (label, counts) = row.split_once(':')?;
        label.trim().parse::<u32>().ok()?;
        counts.split_whitespace().nth(column)?.parse::<u64>().ok()
    };
    Some(rows.filter_map(count).sum())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduling::tests::corvale;

    fn split(cores: usize, machines: u8, machine: usize, connections_per_s: f64) -> Option<Split> {
        let load = Load { connections_per_s, ..Load::default() };
        Split::new(
            (0..cores).collect(),
            &Demand::of(&corvale([10, 0, 0], machines), machine, &load),
        )
    }

    #[test]
    fn any_machine_with_two_cores_has_some_on_each_side() {
        for (cores, rate) in (2..=256).flat_map(|cores| [0.0, 2e4, 1e6].map(|rate| (cores, rate))) {
            let split = split(cores, 1, 0, rate).unwrap();
            let (hosts, others) = (split.hosts(), split.others());
            assert!(!hosts.is_empty() && !others.is_empty());
            assert_eq!([hosts, others].concat(), (0..cores).collect::<Vec<_>>());
        }
        assert_eq!(split(1, 1, 0, 2e4), None);
    }

    #[test]
    fn the_hosts_get_about_two_cores_in_three_at_any_rate() {
        let hosts = |rate| split(32, 1, 0, rate).unwrap().hosts().len();
        assert!([2e4, 5e4, 15e4].map(hosts).iter().all(|cores| (19..=22).contains(cores)));
    }

    #[test]
    fn each_of_many_machines_divides_by_its_own_share() {
        assert_eq!(split(8, 64, 0, 25e4), None, "it runs only the control plane");
        assert_eq!(split(8, 64, 63, 25e4).unwrap().hosts().len(), 4);
    }

    #[test]
    fn a_full_side_takes_cores_but_the_hosts_never_squeeze_the_rest() {
        let mut split =
            Split { cores: (0..8).collect(), host_cores: 4, planned: 4, max_host_cores: 7 };
        let mut settle = |hosts, others| {
            let steps = (0..9).take_while(|_| split.follow(Sides { hosts, others })).count();
            (steps, split.hosts().len())
        };
        assert_eq!(settle(3.0, 0.5), (0, 4));
        assert_eq!(settle(3.9, 0.5), (1, 5));
        assert_eq!(settle(6.0, 1.9), (0, 5));
        assert_eq!(settle(5.0, 3.0), (1, 4));
        assert_eq!(settle(1.9, 5.0), (2, 2));
        assert_eq!(settle(0.1, 7.0), (1, 1));
    }

    #[test]
    fn only_the_interrupts_of_devices_count() {
        let table = "      CPU0  CPU2\n 36:  1  900  virtio1-req.0\n 41:  5  7  virtio3-rx\nLOC:  80  80\nERR:  0";
        assert_eq!(
            [0, 1, 2].map(|core| device_interrupts(table, core)),
            [Some(6), None, Some(907)]
        );
    }
}
