//! Which core each host stays on, so that all the hosts' cores are equally busy.

use std::collections::BTreeMap;

use super::Usage;

/// Cores that differ by less than this share of one are left alone.
const TOLERANCE: f64 = 0.04;

/// A moved host starts with cold caches, and each move stops two cores for a moment.
const MAX_MOVES: usize = 128;

/// For each host, an index into the hosts' cores.
#[derive(Debug)]
pub(super) struct Placement(BTreeMap<usize, usize>);

impl Placement {
    /// Deals the hosts by their expected use, each to the emptiest core, and the busiest first.
    pub fn new(cores: usize, hosts: &[(usize, f64)]) -> Self {
        let (mut hosts, mut sums) = (hosts.to_vec(), vec![0.0; cores]);
        hosts.sort_by(|a, b| b.1.total_cmp(&a.1));
        let deal = |(host, cores)| {
            let core = emptiest(&sums);
            sums[core] += cores;
            (host, core)
        };
        Self(hosts.into_iter().map(deal).collect())
    }

    pub fn core_of(&self, host: usize) -> usize {
        self.0[&host]
    }

    /// Moves hosts off any core that is no longer theirs, and from full cores to the emptiest. Returns
    /// those of `running` that have moved.
    pub fn rebalance(&mut self, cores: usize, running: &[Usage]) -> Vec<Usage> {
        let evicted = running.iter().filter(|it| self.core_of(it.host) >= cores);
        let mut moved: Vec<_> = evicted.copied().collect();
        for (nth, core) in self.0.values_mut().filter(|core| **core >= cores).enumerate() {
            *core = nth % cores;
        }
        let (mut sums, mut hosts) = (vec![0.0; cores], vec![Vec::new(); cores]);
        for usage in running {
            sums[self.core_of(usage.host)] += usage.cores;
            hosts[self.core_of(usage.host)].push(*usage);
        }
        for _ in 0..MAX_MOVES {
            let to = emptiest(&sums);
            // The fullest core may be full of one host, which no move helps.
            let offer =
                |from: usize| Some((from, best_to_move(&hosts[from], sums[from] - sums[to])?));
            let offers = (0..cores).filter_map(offer);
            let Some((from, nth)) = offers.max_by(|a, b| sums[a.0].total_cmp(&sums[b.0])) else {
                break;
            };
            let usage = hosts[from].swap_remove(nth);
            sums[from] -= usage.cores;
            sums[to] += usage.cores;
            self.0.insert(usage.host, to);
            moved.push(usage);
        }
        moved
    }
}

fn emptiest(sums: &[f64]) -> usize {
    (0..sums.len()).min_by(|&a, &b| sums[a].total_cmp(&sums[b])).unwrap_or_default()
}

/// The host whose move does most to close a gap between two cores.
fn best_to_move(hosts: &[Usage], gap: f64) -> Option<usize> {
    if gap < TOLERANCE {
        return None;
    }
    let gain = |nth: &usize| hosts[*nth].cores.min(gap - TOLERANCE / 2.0 - hosts[*nth].cores);
    (0..hosts.len()).max_by(|a, b| gain(a).total_cmp(&gain(b))).filter(|nth| gain(nth) > 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 300 hosts that use a thousandth of a core each, but for these.
    fn usage(busy: &[(usize, f64)]) -> Vec<Usage> {
        let cores = |host| busy.iter().find(|it| it.0 == host).map_or(0.001, |it| it.1);
        (0..300).map(|host| Usage { host, pid: 0, cores: cores(host) }).collect()
    }

    fn dealt(usage: &[Usage]) -> Placement {
        Placement::new(3, &usage.iter().map(|it| (it.host, it.cores)).collect::<Vec<_>>())
    }

    /// How busy each core is, in percent, from the emptiest.
    fn percents(placement: &Placement, usage: &[Usage]) -> [u32; 3] {
        let on = |core| usage.iter().filter(move |it| placement.core_of(it.host) == core);
        let mut all =
            [0, 1, 2].map(|core| (on(core).map(|it| it.cores).sum::<f64>() * 100.0).round() as u32);
        all.sort_unstable();
        all
    }

    #[test]
    fn hosts_are_dealt_evenly_and_stay_while_nothing_changes() {
        let usage = usage(&[(7, 0.2), (8, 0.1)]);
        let mut placement = dealt(&usage);
        assert_eq!(percents(&placement, &usage), [20; 3]);
        assert!(placement.rebalance(3, &usage).is_empty());
    }

    #[test]
    fn hosts_that_become_busy_get_a_core_each() {
        let mut placement = dealt(&usage(&[]));
        let usage = usage(&[(0, 0.4), (3, 0.4), (6, 0.4)]);
        assert_eq!(percents(&placement, &usage), [10, 10, 130]);
        assert_eq!(placement.rebalance(3, &usage).len(), 2);
        assert_eq!(percents(&placement, &usage), [50; 3]);
    }

    #[test]
    fn a_flooded_host_is_left_alone_on_its_core_and_the_rest_are_balanced() {
        let mut placement = dealt(&usage(&[]));
        let usage = usage(&[(0, 0.9), (1, 0.2), (4, 0.2)]);
        placement.rebalance(3, &usage);
        let [least, middle, flooded] = percents(&placement, &usage);
        assert!(middle - least <= 4 && flooded == 90, "{least} {middle} {flooded}");
    }

    #[test]
    fn hosts_leave_a_core_that_is_taken_away_and_fill_one_that_is_added() {
        let usage = usage(&[]);
        let mut placement = dealt(&usage);
        let (stopped, running) = usage.split_at(3);
        assert_eq!(placement.rebalance(2, running).len(), 99);
        assert!(stopped.iter().all(|it| placement.core_of(it.host) < 2));
        assert_eq!(percents(&placement, &usage), [0, 15, 15]);
        placement.rebalance(3, &usage);
        assert!(percents(&placement, &usage)[0] >= 7);
    }
}
