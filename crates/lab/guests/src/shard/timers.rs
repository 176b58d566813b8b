//! What is due when. A timer is never cancelled: its owner ignores one that is out of date.

use std::{cmp::Reverse, collections::BinaryHeap};

use meshgate_workload::{ChangeIx, VmIx};

use super::{cold::ColdId, connection::Slot, probes::ProberId};
use crate::call::{NEVER, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    Probe(ProberId),
    Check(ProberId),
    Cold(ColdId),
    /// The agents that this fault killed are due back.
    Restart(u32),
    Upkeep,
}

#[derive(Default)]
pub(super) struct Timers(BinaryHeap<Reverse<(Time, Timer)>>);

impl Timers {
    pub fn set(&mut self, due: Time, timer: Timer) {
        self.0.push(Reverse((due, timer)));
    }

    pub fn next_due(&self) -> Time {
        self.0.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, Timer)> {
        (self.next_due() <= now).then(|| self.0.pop())?.map(|Reverse(entry)| entry)
    }
}
