//! What is due when. A timer is never cancelled: its owner ignores one that is out of date.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use meshgate_workload::{ChangeIx, VmIx};
use serde::{Deserialize, Serialize};

use super::{cold::ColdId, connection::Slot, probes::ProberId};
use crate::call::{NEVER, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Timer {
    Connection(Slot),
    /// This stream's next connection.
    Arrival(u32),
    /// One of this stream's standing connections opens.
    Standing(u32),
    Flood {
        flood: u16,
        vm: VmIx,
    },
    /// A move is near.
    Move(ChangeIx),
    /// A moving VM stops on its old host.
    Depart(VmIx),
    /// It runs again on its new one.
    Resume(VmIx),
    /// It tells the network so, for the nth time.
    Announce(VmIx, u8),
    /// The probers of a move start.
    Moved(ChangeIx),
    Probe(ProberId),
    Check(ProberId),
    Cold(ColdId),
    /// A change that takes a permission away is near.
    Hold(ChangeIx),
    /// The agents that this fault killed are due back.
    Restart(u32),
    /// This fault is a power cut.
    PowerOff(u32),
    PowerOn,
    FirstCall(VmIx, crate::Reach),
    Upkeep,
}

type Entry = (Time, Timer);

/// Each connection sets two timers. They are kept apart from the thousands of others, in a heap of
/// which they would each cost several cache misses.
#[derive(Default)]
pub(super) struct Timers {
    arrivals: BinaryHeap<Reverse<Entry>>,
    /// In order of time, because all have the same length.
    first_timeouts: VecDeque<(Time, Slot)>,
    others: BinaryHeap<Reverse<Entry>>,
}

impl Timers {
    pub fn set(&mut self, due: Time, timer: Timer) {
        let is_arrival = matches!(timer, Timer::Arrival(_));
        if is_arrival { &mut self.arrivals } else { &mut self.others }.push(Reverse((due, timer)));
    }

    /// Sets a [`Timer::Connection`] for a first retransmission.
    pub fn set_first_timeout(&mut self, due: Time, slot: Slot) {
        match self.first_timeouts.back() {
            Some(&(last, _)) if last > due => self.set(due, Timer::Connection(slot)),
            _ => self.first_timeouts.push_back((due, slot)),
        }
    }

    /// Removes the earliest of those while they are out of date, so that no thread wakes for them.
    pub fn skip_first_timeouts(&mut self, is_out_of_date: impl Fn(Time, Slot) -> bool) {
        while self.first_timeouts.pop_front_if(|(due, slot)| is_out_of_date(*due, *slot)).is_some()
        {
        }
    }

    /// Removes and returns the timers that are wanted, which are no arrivals' and no connections'.
    pub fn take(&mut self, is_wanted: impl Fn(Timer) -> bool) -> Vec<Entry> {
        let mut taken = Vec::new();
        self.others.retain(|&Reverse(entry)| {
            taken.extend(Some(entry).filter(|_| is_wanted(entry.1)));
            !is_wanted(entry.1)
        });
        taken
    }

    pub fn next_due(&self) -> Time {
        self.earliest().into_iter().min().unwrap_or(NEVER)
    }

    pub fn pop(&mut self, now: Time) -> Option<Entry> {
        let (due, [arrival, timeout, _]) = (self.next_due(), self.earliest());
        if due > now {
            None
        } else if due == timeout {
            self.first_timeouts.pop_front().map(|(due, slot)| (due, Timer::Connection(slot)))
        } else {
            let heap = if due == arrival { &mut self.arrivals } else { &mut self.others };
            heap.pop().map(|Reverse(entry)| entry)
        }
    }

    fn earliest(&self) -> [Time; 3] {
        let top = |heap: &BinaryHeap<_>| heap.peek().map_or(NEVER, |&Reverse((due, _))| due);
        let timeout = self.first_timeouts.front().map_or(NEVER, |&(due, _)| due);
        [top(&self.arrivals), timeout, top(&self.others)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_of_all_kinds_fire_in_order_and_not_early() {
        let mut timers = Timers::default();
        [2, 3, 6, 4].into_iter().for_each(|due| timers.set_first_timeout(due, 0));
        [(5, Timer::Arrival(0)), (1, Timer::Upkeep), (7, Timer::Arrival(0))]
            .into_iter()
            .for_each(|(due, timer)| timers.set(due, timer));
        timers.skip_first_timeouts(|due, _| due == 2);
        let fired = Vec::from_iter(std::iter::from_fn(|| timers.pop(6)).map(|(due, _)| due));
        assert_eq!((fired, timers.next_due()), (vec![1, 3, 4, 5, 6], 7));
    }
}
