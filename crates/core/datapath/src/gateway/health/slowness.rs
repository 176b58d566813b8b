//! Whether a gateway should withdraw because it is slow, as on a machine that starves it of CPU.
//!
//! One that is merely busy must stay, or its load would make the next one busy. So a gateway whose
//! packets wait leaves only while at least half of all gateways carry a similar load without a wait.
//! That also means that no more than half ever leave.

use std::time::Duration;

use meshgate_wire::peer::Load;

/// A round of probes is late if most of its packets waited this long.
const LONG_WAIT: Duration = Duration::from_millis(4);

/// Fewer packets in a round show nothing.
const MIN_PACKETS: u32 = 8;

/// How many late rounds in a row make a gateway slow.
const LATE_ROUNDS: u32 = 4;

/// Without traffic it cannot tell whether it has recovered. So it tries again after a pause, which
/// doubles each time that it turns out to be slow still.
const PAUSE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(160));

#[derive(Debug, Default)]
pub(in crate::gateway) struct Slowness {
    /// In this round.
    packets: u32,
    late_packets: u32,
    round_began: Duration,
    late_rounds: u32,
    /// A moving average.
    packets_per_s: u32,
    /// At least half of all gateways had room in the last round.
    others_have_room: bool,
    is_withdrawn: bool,
    /// The last pause, and its end. One that had to return early does not leave again before that.
    pause: Duration,
    until: Duration,
    pub withdrawals: u64,
}

impl Slowness {
    /// A tenant's packet has come, after this long in the machine's queues.
    #[inline]
    pub fn note(&mut self, waited: Duration) {
        self.packets = self.packets.saturating_add(1);
        self.late_packets = self.late_packets.saturating_add((waited > LONG_WAIT).into());
    }

    pub fn load(&self, invites_traffic: bool) -> Load {
        let has_room = invites_traffic && self.late_rounds < LATE_ROUNDS / 2;
        Load { has_room, packets_per_s: self.packets_per_s }
    }

    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    pub fn others_have_room(&self) -> bool {
        self.others_have_room
    }

    /// Whether the next round's verdict needs the other gateways' loads.
    pub fn is_in_doubt(&self) -> bool {
        self.is_withdrawn || self.late_rounds >= LATE_ROUNDS / 2
    }

    /// Ends a round, given the loads of the `others` in a fleet of `gateways`.
    pub fn end_round(
        &mut self,
        others: impl Iterator<Item = Load>,
        gateways: usize,
        now: Duration,
    ) {
        let length = now.saturating_sub(std::mem::replace(&mut self.round_began, now));
        let (packets, late) =
            (std::mem::take(&mut self.packets), std::mem::take(&mut self.late_packets));
        let rate = u128::from(packets) * 1000 / length.as_millis().max(1);
        self.packets_per_s = self.packets_per_s.midpoint(rate.try_into().unwrap_or(u32::MAX));
        let is_late = packets >= MIN_PACKETS && late > packets / 2;
        self.late_rounds = if is_late { self.late_rounds.saturating_add(1) } else { 0 };

        let least = if self.is_withdrawn { 0 } else { self.packets_per_s / 2 };
        let with_room = Vec::from_iter(others.filter(|other| other.has_room));
        self.others_have_room = 2 * with_room.len() >= gateways;
        let faster = with_room.iter().filter(|other| other.packets_per_s >= least);
        let is_spare = 2 * faster.count() >= gateways;
        if self.is_withdrawn {
            self.is_withdrawn = is_spare && now < self.until;
        } else if is_spare && self.late_rounds >= LATE_ROUNDS && now >= self.until {
            let is_relapse = now < self.until + self.pause;
            self.pause = if is_relapse { PAUSE.1.min(2 * self.pause) } else { PAUSE.0 };
            (self.is_withdrawn, self.until) = (true, now + self.pause);
            self.withdrawals += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight gateways share 800 packets a round, and `extra` more go to the first. Each one's packets
    /// wait if it gets more than its capacity. Gives how many are withdrawn after each round.
    fn withdrawn(capacities: [u32; 8], extra: u32, rounds: u64) -> Vec<usize> {
        let mut fleet: [Slowness; 8] = Default::default();
        let round = |round| {
            let active = fleet.iter().filter(|it| !it.is_withdrawn).count() as u32;
            let loads = fleet.each_ref().map(|it| it.load(!it.is_withdrawn));
            for (n, gateway) in fleet.iter_mut().enumerate() {
                let share = 800 / active + if n == 0 { extra } else { 0 };
                let waited = if share > capacities[n] { 2 * LONG_WAIT } else { Duration::ZERO };
                (0..if gateway.is_withdrawn { 0 } else { share })
                    .for_each(|_| gateway.note(waited));
                let others = (0..8).filter(|other| *other != n).map(|other| loads[other]);
                gateway.end_round(others, 8, Duration::from_millis(100 * round));
            }
            fleet.iter().filter(|it| it.is_withdrawn).count()
        };
        (1..=rounds).map(round).collect()
    }

    #[test]
    fn a_slow_gateway_leaves_in_half_a_second_and_tries_again_ever_more_seldom() {
        let withdrawn = withdrawn([20, 200, 200, 200, 200, 200, 200, 200], 0, 1200);
        assert_eq!(withdrawn[..6], [0, 0, 0, 1, 1, 1]);
        assert_eq!(withdrawn.windows(2).filter(|pair| pair == &[1, 0]).count(), 4);
    }

    #[test]
    fn gateways_that_are_only_busy_stay_and_never_more_than_half_leave() {
        let most = |capacities, extra| withdrawn(capacities, extra, 600).into_iter().max();
        assert_eq!(most([50; 8], 0), Some(0), "all are overloaded");
        assert_eq!(most([200; 8], 500), Some(0), "one is flooded");
        assert_eq!(most([20, 20, 20, 20, 900, 900, 900, 900], 0), Some(4));
        assert_eq!(most([20, 20, 20, 20, 20, 900, 900, 900], 0), Some(0));
    }

    #[test]
    fn one_returns_at_once_if_the_others_cannot_carry_its_share() {
        let withdrawn = withdrawn([90, 110, 110, 110, 110, 110, 110, 110], 0, 600);
        assert_eq!(withdrawn.iter().max(), Some(&1));
        assert!(withdrawn.iter().sum::<usize>() < 20, "{withdrawn:?}");
    }
}
