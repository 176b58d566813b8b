//! How long a released public address or NAT range rests before it gets a new owner.
//!
//! Outside servers do not know of a release, and go on answering the former owner. Each rest begins
//! when this server learns that every gateway has confirmed the release, and is counted on its own
//! monotonic clock. No time of day is stored or compared, so a wrong clock changes nothing, and a
//! restart can only make a rest longer.

use std::{sync::Arc, time::Duration};

use imbl::Vector;
use meshgate_model::{MIN_HOLD_DOWN, RANGE_REST};
use meshgate_neutron::{Tenant, state::RetiredRanges};

use crate::view::Watermark;

/// Long enough for the packets that a gateway had already sent on to arrive.
const IN_FLIGHT_TIME: Duration = Duration::from_secs(1);

/// A hold-down is timed in this many steps. That bounds its memory at any rate of writes, and makes
/// it up to one step longer.
const STEPS: u32 = 64;

/// The three waits that follow the gateways' confirmation.
#[derive(Clone, Debug, Default)]
pub(crate) struct HoldDowns {
    /// Before anything is granted after a restore.
    pub in_flight: HoldDown,
    /// Before a NAT range goes to another VM of the same project.
    pub ranges: HoldDown,
    /// Before an address or a NAT range goes to another project.
    pub addresses: HoldDown,
}

impl HoldDowns {
    /// `time` is the wait between tenants. Neither of the others is longer, and none is shorter than
    /// [`MIN_HOLD_DOWN`].
    pub fn new(time: Duration) -> Self {
        let time = time.max(MIN_HOLD_DOWN);
        let at_most = |limit: Duration| HoldDown { time: time.min(limit), ..HoldDown::default() };
        Self {
            in_flight: at_most(IN_FLIGHT_TIME),
            ranges: at_most(RANGE_REST),
            addresses: at_most(time),
        }
    }

    /// Whether these ranges of the tenant's may have a new owner.
    pub fn have_cleared(&self, retired: &RetiredRanges, tenant: &Tenant) -> bool {
        let rest = if retired.may_change_projects(tenant) { &self.addresses } else { &self.ranges };
        rest.passed.covers(tenant.id(), retired.released)
    }

    /// Lets time pass. `confirmed` is what every gateway has confirmed by now.
    pub fn tick(&mut self, confirmed: &Watermark, now: Duration) {
        for hold_down in [&mut self.in_flight, &mut self.ranges, &mut self.addresses] {
            hold_down.tick(confirmed, now);
        }
    }
}

/// A delay line: what the gateways confirm comes out as [`passed`](Self::passed) a fixed time later.
#[derive(Clone, Debug, Default)]
pub(crate) struct HoldDown {
    time: Duration,
    now: Duration,
    /// Each with the moment at which it passes, soonest first.
    pending: Vector<(Duration, Arc<Watermark>)>,
    pub passed: Arc<Watermark>,
}

impl HoldDown {
    fn tick(&mut self, confirmed: &Watermark, now: Duration) {
        self.now = now;
        let newest = self.pending.back().map_or(&self.passed, |(_, reached)| reached);
        if confirmed.revision > newest.revision {
            let (due, confirmed) = (now + self.time, Arc::new(confirmed.clone()));
            match self.pending.back_mut().filter(|(at, _)| *at >= due) {
                Some((_, reached)) => *reached = confirmed,
                None => self.pending.push_back((due + self.time / STEPS, confirmed)),
            }
        }
        while let Some((_, reached)) = self.pending.front().filter(|(at, _)| *at <= now) {
            self.passed = Arc::clone(reached);
            self.pending.pop_front();
        }
    }

    /// How long it is until something passes that `is_enough`. If a gateway has yet to confirm it,
    /// this is the whole hold-down, and so only the least that it can take.
    pub fn wait_for(&self, is_enough: impl Fn(&Watermark) -> bool) -> Duration {
        let due = self.pending.iter().find(|(_, reached)| is_enough(reached));
        match due {
            _ if is_enough(&self.passed) => Duration::ZERO,
            Some((at, _)) => at.saturating_sub(self.now),
            None => self.time,
        }
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Revision;

    use super::*;

    #[test]
    fn no_setting_makes_a_hold_down_shorter_than_the_least() {
        let HoldDowns { in_flight, ranges, addresses } = HoldDowns::new(Duration::ZERO);
        assert_eq!([in_flight, ranges, addresses].map(|it| it.time), [MIN_HOLD_DOWN; 3]);
    }

    #[test]
    fn under_constant_writes_each_revision_passes_on_time_and_memory_is_bounded() {
        let mut hold_down = HoldDowns::new(Duration::from_secs(640)).addresses;
        for second in 1..5000 {
            let confirmed = Watermark { revision: Revision(second), ..Watermark::default() };
            hold_down.tick(&confirmed, Duration::from_secs(second));
            let passed = hold_down.passed.revision.0;
            assert!((second.saturating_sub(651)..=second.saturating_sub(640)).contains(&passed));
            assert!(hold_down.pending.len() <= STEPS as usize + 1);
        }
    }
}
