//! How each machine fared, and which one is behind the slow end of the results.

use std::collections::{BTreeSet, HashMap};

use meshgate_guests::{Histogram, Stats};
use meshgate_workload::{HostIx, Plan};

use super::{MachineResult, effects::Suspect, merge::spread};
use crate::{
    clock::seconds,
    report::{Machine, Tail, Underlay},
};

/// Fewer cases than this say nothing about a machine.
const MIN_CASES: u64 = 10;
/// A bare round trip this long can break a connection with no fault of Meshgate's.
const STALLED_MS: f64 = 1000.0;

pub(super) struct Machines {
    pub each: Vec<Machine>,
    pub underlay: Underlay,
    machine_of: HashMap<HostIx, usize>,
}

impl Machines {
    /// `results` are in order, and not yet added up.
    pub fn new(plan: &Plan, results: &[MachineResult]) -> Self {
        // A round trip is slow if either of its ends is, so it counts for both.
        let mut trips = vec![(0, Histogram::default()); results.len() + 1];
        for (own, result) in results.iter().enumerate() {
            for to_peer in &result.pings.round_trips {
                for machine in BTreeSet::from([own, to_peer.peer, results.len()]) {
                    if let Some((sent, times)) = trips.get_mut(machine) {
                        *sent += to_peer.sent;
                        times.merge(&to_peer.times);
                    }
                }
            }
        }
        let underlay = |machine: usize| {
            let (sent, times) = &trips[machine];
            Underlay { round_trip_ms: spread(times), lost: sent.saturating_sub(times.count()) }
        };
        let describe = |result: &MachineResult| Machine {
            busy_cores: seconds(result.cpu.measured.values().sum()) / plan.spec.duration_s,
            busiest_guest_thread_cores: seconds(result.stats.work.busiest_thread_cpu_us)
                / plan.spec.duration_s,
            guest_frames_per_s: (result.stats.work.frames_sent + result.stats.work.frames_received)
                as f64
                / seconds(plan.end_at),
            system_busy_cores: result.load.mean_cores()[0],
            stolen_cores: result.load.mean_cores()[1],
            stolen_cores_max: result.load.stolen_in_worst_second(),
            underlay: underlay(result.index),
            generator_lag_p99_ms: result.stats.lag.quantile_ms(0.99),
            setup_p99_ms: result.stats.connections.setup.quantile_ms(0.99),
            first_try_share: result.stats.connections.first_try_share(),
            ..result.size.clone()
        };
        let agents = results.iter().flat_map(|it| it.agents.iter().map(|&agent| (agent, it.index)));
        Self {
            each: results.iter().map(describe).collect(),
            underlay: underlay(results.len()),
            machine_of: agents.collect(),
        }
    }

    /// Says so if the network itself failed to deliver, and where.
    pub fn warning(&self) -> Option<String> {
        let p99 = |(_, machine): &(usize, &Machine)| machine.underlay.round_trip_ms.p99;
        let (index, worst) =
            self.each.iter().enumerate().max_by(|a, b| p99(a).total_cmp(&p99(b)))?;
        let longest = self.underlay.round_trip_ms.max;
        (longest > STALLED_MS).then(|| {
            format!(
                "the network between the machines stalled: bare round trips took up to {longest:.0} ms, \
                 and were slowest for machine {index} ({}), which lost up to {:.1} cores to its hypervisor",
                worst.address, worst.stolen_cores_max,
            )
        })
    }

    /// `slowest` has the suspects of each of the slowest changes. `stats` is the whole run's.
    pub fn tails(&self, slowest: &[Vec<Suspect>], stats: &Stats) -> Vec<Tail> {
        let mut changes = vec![0; self.each.len()];
        for suspects in slowest {
            let machines: BTreeSet<_> = suspects.iter().flat_map(|it| self.running(*it)).collect();
            machines.into_iter().for_each(|machine| changes[machine] += 1);
        }
        let mut retries = vec![0; self.each.len()];
        for (&host, count) in &stats.retried_by_host {
            self.running(Suspect::Host(host)).into_iter().for_each(|it| retries[it] += count);
        }
        let all = &stats.connections;
        let tails = [
            ("slowest changes", changes, slowest.len() as u64),
            ("retried connections", retries, all.allowed - all.excused - all.first_try),
        ];
        let telling = tails.into_iter().filter(|tail| self.each.len() > 1 && tail.2 >= MIN_CASES);
        telling.filter_map(|(of, counts, cases)| self.tail(of, &counts, cases)).collect()
    }

    /// Among equals, the machine with the slowest network is named.
    fn tail(&self, of: &str, counts: &[u64], cases: u64) -> Option<Tail> {
        let rank = |&machine: &usize| {
            (counts[machine], self.each[machine].underlay.round_trip_ms.p99 as u64)
        };
        let machine = (0..counts.len()).max_by_key(rank)?;
        Some(Tail { of: of.to_owned(), cases, machine, involved_in: counts[machine].min(cases) })
    }

    fn running(&self, suspect: Suspect) -> Vec<usize> {
        let takes_writes = |name: &String| !name.starts_with("relay");
        match suspect {
            Suspect::Host(host) => Vec::from_iter(self.machine_of.get(&host).copied()),
            Suspect::Write => (0..self.each.len())
                .filter(|&it| self.each[it].control.iter().any(takes_writes))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_network_gets_a_warning_that_names_a_machine() {
        let (each, underlay, machine_of) =
            (vec![Machine::default(); 3], Underlay::default(), HashMap::new());
        let mut machines = Machines { each, underlay, machine_of };
        assert_eq!(machines.warning(), None);
        machines.underlay.round_trip_ms.max = 9000.0;
        machines.each[1].underlay.round_trip_ms.p99 = 8000.0;
        assert!(machines.warning().is_some_and(|it| it.contains("machine 1")));
    }

    #[test]
    fn the_machine_that_most_slow_changes_share_is_named() {
        let mut each = vec![Machine::default(); 5];
        each[0].control.push("store-0".into());
        let machine_of = (0..40).map(|host| (host, 1 + host as usize / 10)).collect();
        let machines = Machines { each, underlay: Underlay::default(), machine_of };
        let named = |suspects: fn(HostIx) -> Vec<Suspect>| {
            let tails = machines.tails(&Vec::from_iter((0..20).map(suspects)), &Stats::default());
            Vec::from_iter(tails.iter().map(|tail| (tail.machine, tail.involved_in)))
        };
        assert_eq!(named(|nth| vec![Suspect::Host(nth), Suspect::Host(33)]), [(4, 20)]);
        assert_eq!(named(|_| vec![Suspect::Write]), [(0, 20)]);
    }
}
