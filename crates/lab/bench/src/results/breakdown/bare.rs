//! What bare packets met at each machine, at each moment.

use std::collections::BTreeSet;

use meshgate_workload::{Micros, SECOND};

use crate::{
    clock::millis,
    link::Span,
    machine::Ping,
    report::{FailedPings, Spread},
};

/// Bare packets have failed once they take as long as a guest waits before it sends again.
pub(super) const FAILED: Micros = SECOND / 5;
/// The slowest round trip is kept for each stretch of this length.
const SLOT: Micros = SECOND / 10;
/// How far ahead it looks for a ping with another peer, or for one that was answered.
const MAX_SEARCHED: usize = 2000;

/// One machine's round trips, whichever end began them.
#[derive(Default)]
pub(super) struct RoundTrips {
    /// In order of leaving. `peer` is the other end, and `there` the way to it.
    pings: Vec<Ping>,
    has_many_peers: bool,
    slowest: Vec<Micros>,
}

impl RoundTrips {
    /// From the pings that each machine sent.
    pub fn of_each(sent: &[&[Ping]]) -> Vec<Self> {
        let mut each: Vec<_> = sent.iter().map(|pings| pings.to_vec()).collect();
        for (own, pings) in (0..).zip(sent) {
            for ping in pings.iter().filter(|ping| ping.peer != own) {
                let there = ping.took.unwrap_or_default() - ping.there;
                each[ping.peer as usize].push(Ping { peer: own, there, ..*ping });
            }
        }
        each.into_iter().map(Self::new).collect()
    }

    fn new(mut pings: Vec<Ping>) -> Self {
        pings.sort_by_key(|ping| ping.left);
        let has_many_peers = pings.iter().any(|ping| ping.peer != pings[0].peer);
        let slowest = vec![0; pings.last().map_or(0, |ping| slot(ping.left) + 1)];
        let mut trips = Self { pings, has_many_peers, slowest };
        for nth in 0..trips.pings.len() {
            let (slot, took) = (slot(trips.pings[nth].left), trips.starting_with(nth));
            trips.slowest[slot] = trips.slowest[slot].max(took);
        }
        trips
    }

    /// The least that a round trip with this machine took at that time. 0 if it is not known.
    pub fn at(&self, time: Micros) -> Micros {
        self.starting_with(self.pings.partition_point(|ping| ping.left < time))
    }

    pub fn spread(&self) -> Spread {
        Spread::of((0..self.pings.len()).map(|nth| millis(self.starting_with(nth))))
    }

    pub fn failures(&self) -> FailedPings {
        let failed = || self.pings.iter().filter(|ping| ping.took.is_none_or(|it| it >= FAILED));
        let slow = |is_out| {
            failed().filter(|it| it.took.is_some_and(|all| (2 * it.there > all) == is_out)).count()
                as u64
        };
        FailedPings {
            going_out: slow(true),
            coming_in: slow(false),
            peers: BTreeSet::from_iter(failed().map(|it| it.peer)).len() as u64,
            all_peers: BTreeSet::from_iter(self.pings.iter().map(|it| it.peer)).len() as u64,
        }
    }

    /// The longest of those in the span.
    pub fn slowest(&self, (from, until): Span) -> Micros {
        let slots = self.slowest.iter().take(slot(until).saturating_add(1)).skip(slot(from));
        slots.copied().max().unwrap_or_default()
    }

    /// The shorter of two with different peers, so that one slow peer and one lost packet do not count.
    /// If both were lost, it is the time until any later one came back.
    fn starting_with(&self, nth: usize) -> Micros {
        let Some((first, later)) = self.pings[nth..].split_first() else { return 0 };
        let later = || later.iter().take(MAX_SEARCHED);
        let second = later().find(|ping| !self.has_many_peers || ping.peer != first.peer);
        let Some(second) = second else { return 0 };
        let shorter = first.took.into_iter().chain(second.took).min();
        shorter.unwrap_or_else(|| {
            let back = later().find_map(|ping| Some(ping.left + ping.took?));
            back.or(later().next_back().map(|ping| ping.left)).unwrap_or(first.left) - first.left
        })
    }
}

fn slot(time: Micros) -> usize {
    (time / SLOT) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four machines that call each other in turn every 10 ms, for 3 s.
    fn trips(took: impl Fn([u32; 2], Micros) -> Option<Micros>) -> Vec<RoundTrips> {
        let sent_by = |own: u32| {
            let ping = |nth: u32| {
                let (peer, left) = ((own + 1 + nth % 3) % 4, Micros::from(nth) * 10_000);
                let took = took([own, peer], left);
                // Only what machine 2 sends is ever slow.
                Ping { peer, left, took, there: took.filter(|_| own == 2).unwrap_or_default() }
            };
            Vec::from_iter((0..300).map(ping))
        };
        let sent = [0, 1, 2, 3].map(sent_by);
        RoundTrips::of_each(&sent.each_ref().map(Vec::as_slice))
    }

    #[test]
    fn a_slow_machine_is_slow_only_for_itself_and_only_meanwhile() {
        let is_slow = |ends: [u32; 2], at| ends.contains(&2) && (SECOND..2 * SECOND).contains(&at);
        let trips = trips(|ends, at| Some(if is_slow(ends, at) { 500_000 } else { 100 }));
        let slowest = |span| Vec::from_iter(trips.iter().map(|it| it.slowest(span)));
        assert_eq!(slowest((0, Micros::MAX)), [100, 100, 500_000, 100]);
        assert_eq!(slowest((0, SECOND / 2)), [100; 4]);
        let [slow, peer] = [2, 0].map(|it| trips[it].failures());
        assert_eq!((slow.going_out > 0, slow.coming_in, slow.peers), (true, 0, 3));
        assert_eq!((peer.going_out, peer.coming_in > 0, peer.peers), (0, true, 1));
        assert_eq!([SECOND / 2, SECOND, 9 * SECOND].map(|at| trips[2].at(at)), [100, 500_000, 0]);
    }

    #[test]
    fn lost_pings_count_until_the_next_answer() {
        let is_lost = |ends: [u32; 2], at| ends.contains(&2) && (SECOND..2 * SECOND).contains(&at);
        let trips = trips(|ends, at| (!is_lost(ends, at)).then_some(100));
        assert_eq!([0, 2].map(|it| trips[it].at(3 * SECOND / 2)), [100, SECOND / 2 + 100]);
    }
}
