//! A planned stop: the gateway withdraws, and goes on forwarding until nothing more comes.

use std::time::Duration;

use crate::gateway::Gateway;

/// A host that has sent nothing since has not been told, and may trust its gateway for 2.2 s.
const MIN_WAIT: Duration = Duration::from_millis(2_500);

/// After this long without a packet, the hosts and the border router count as having left.
const QUIET: Duration = Duration::from_secs(1);

/// A border router with static routes never leaves.
const MAX_WAIT: Duration = Duration::from_secs(10);

/// A stop that is under way.
#[derive(Debug)]
pub struct PlannedStop {
    began: Duration,
    /// How many packets the gateway has carried, and when that last changed.
    carried: (u64, Duration),
    polled: Duration,
}

impl PlannedStop {
    /// Withdraws the gateway for the rest of its process's life.
    pub fn begin(gateway: &mut Gateway, now: Duration) -> Self {
        gateway.health.is_stopping = true;
        Self { began: now, carried: (0, now), polled: now }
    }

    /// `None` until the process should end. Then it says whether all traffic has left.
    pub fn poll(&mut self, gateway: &Gateway, now: Duration) -> Option<bool> {
        let carried = gateway.stats.outputs() + gateway.stats.get(crate::Counter::Hairpinned);
        let is_quiet = self.is_quiet(carried, now);
        let is_in_vain = now >= self.began + MAX_WAIT || gateway.config.gateways.len() < 2;
        let has_left = is_quiet || !gateway.in_service();
        (has_left || is_in_vain).then_some(has_left)
    }

    fn is_quiet(&mut self, carried: u64, now: Duration) -> bool {
        // What came during a stall is unread, or has been dropped as overdue.
        let has_stalled = now > std::mem::replace(&mut self.polled, now) + QUIET / 2;
        if carried != self.carried.0 || has_stalled {
            self.carried = (carried, now);
        }
        now >= (self.began + MIN_WAIT).max(self.carried.1 + QUIET)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopping_gateway_does_not_take_its_own_stall_for_quiet() {
        let tenths = |count: u64| Duration::from_millis(100 * count);
        for (stall, end) in [(0..0, 25), (15..30, 40)] {
            let mut stop =
                PlannedStop { began: tenths(0), carried: (0, tenths(0)), polled: tenths(0) };
            let mut polls = (0..100).filter(|it| !stall.contains(it));
            assert_eq!(polls.find(|&it| stop.is_quiet(0, tenths(it))), Some(end));
        }
    }
}
