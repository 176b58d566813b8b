//! What is due when. A timer is never cancelled: its owner ignores one that is out of date.

use std::{cmp::Reverse, collections::BinaryHeap};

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
    Upkeep,
}

#[derive(Default)]
pub(super) struct Timers(BinaryHeap<Reverse<(Time, Timer)>>);

impl Timers {
    pub fn set(&mut self, due: Time, timer: Timer) {
        self.0.push(Reverse((due, timer)));
    }

    /// Removes and returns the timers that are wanted. This looks at every one.
    pub fn take(&mut self, is_wanted: impl Fn(Timer) -> bool) -> Vec<(Time, Timer)> {
        let mut taken = Vec::new();
        self.0.retain(|&Reverse(entry)| {
            taken.extend(Some(entry).filter(|_| is_wanted(entry.1)));
            !is_wanted(entry.1)
        });
        taken
    }

    pub fn next_due(&self) -> Time {
        self.0.peek().map_or(NEVER, |Reverse((due, _))| *due)
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, Timer)> {
        (self.next_due() <= now).then(|| self.0.pop())?.map(|Reverse(entry)| entry)
    }
}
