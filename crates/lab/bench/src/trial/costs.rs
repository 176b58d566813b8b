//! `--deal-by-cost`: machines that are sold as equal can differ twofold, and the slowest sets every tail.
//! So each carries the same bare packets, and gets less of the load the more of its cores they take.

use std::collections::BTreeMap;

/// The cheapest machines get full shares: this part of them, and enough for all gateways.
const FULL_PART: usize = 4;
/// A machine that gets next to nothing would still delay every edit, and is better left out.
const LEAST_SHARE: f64 = 0.2;

/// From the cost of each machine that runs agents. Any other keeps a share of 1.
pub(super) fn capacities(
    costs: &BTreeMap<usize, f64>,
    machines: usize,
    gateways: usize,
) -> Vec<f64> {
    let mut in_order: Vec<_> = costs.values().copied().collect();
    in_order.sort_by(f64::total_cmp);
    in_order.truncate((costs.len() / FULL_PART).max(gateways).max(1));
    let full = in_order.last().copied().unwrap_or_default();
    let share = |machine| match costs.get(&machine) {
        Some(&cost) if cost > full => (full / cost).max(LEAST_SHARE),
        _ => 1.0,
    };
    (0..machines).map(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_gets_less_the_more_its_packets_cost_and_gateways_have_full_ones() {
        let costs = BTreeMap::from([(1, 0.4), (2, 0.1), (3, 0.2), (4, 9.0)]);
        assert_eq!(capacities(&costs, 5, 1), [1.0, 0.25, 1.0, 0.5, LEAST_SHARE]);
        assert_eq!(capacities(&costs, 5, 2), [1.0, 0.5, 1.0, 1.0, LEAST_SHARE]);
    }
}
