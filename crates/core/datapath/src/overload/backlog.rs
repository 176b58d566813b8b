//! Whether a worker has more work than it can do.
//!
//! It is judged on a clock that runs only while the worker takes turns at packets that are waiting. So a queue counts
//! for the work that empties it, and a stall for one turn, however long it was. As in CoDel, even that proves nothing
//! until it has lasted. From then on, a new connection is taken on only if its packet has waited less. That keeps
//! the queue short for the established ones. It also spares a tenant whose own queue is short.

use std::{collections::VecDeque, time::Duration};

use super::{Arrival, MAX_WAIT, trend::Trend};

/// A turn counts for this long at most. That allows for the wait for a shared core. The thread's CPU time would not:
/// with a twentieth of a core, its queue would be seconds long first. And it may include what a hypervisor steals.
const LONGEST_TURN: Duration = Duration::from_millis(20);

/// One tick of that clock.
const TICK: Duration = Duration::from_millis(5);

/// Enough to tell a wait of over [`MAX_WAIT`].
const KEPT_TICKS: usize = (MAX_WAIT.as_millis() / TICK.as_millis()) as usize + 1;

/// It is overloaded after so many of these, in which it has not emptied its queue and its waits have not fallen.
const INTERVAL: Duration = Duration::from_millis(100);
const OVERLOADED: u8 = 3;

/// In overload, a new connection may have waited this long.
pub const SHORT_WAIT: Duration = Duration::from_millis(40);

/// After this long without a tick, all is forgotten.
const MEMORY: Duration = Duration::from_secs(1);

/// A turn of a worker's that has left packets waiting.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// Whose.
    pub worker: u8,
    /// From its start until that of the next.
    pub lasted: Duration,
    /// The turn before it had left none.
    pub is_first: bool,
}

impl Work {
    /// One of a long row, for a simulation.
    pub const FULL: Self = Self { worker: 0, lasted: LONGEST_TURN, is_first: false };
}

#[derive(Debug, Default)]
pub struct Backlog {
    /// When the last turn that had left packets waiting ended.
    pub last_turn: Duration,
    /// When the latest ticks were, in order.
    ticks: VecDeque<Duration>,
    since_tick: Duration,
    /// The work in this interval.
    worked: Duration,
    trend: Trend,
    bad_intervals: u8,
}

impl Backlog {
    /// For every packet that has waited longer than [`SHORT_WAIT`].
    pub fn note_wait(&mut self, waited: Duration) {
        self.trend.note(waited);
    }

    pub fn note_work(&mut self, Work { lasted, is_first, .. }: Work, now: Duration) {
        let lasted = lasted.min(LONGEST_TURN);
        if is_first {
            (self.worked, self.trend, self.bad_intervals) = Default::default();
        }
        self.last_turn = now;
        self.since_tick += lasted;
        while let Some(rest) = self.since_tick.checked_sub(TICK) {
            if self.ticks.len() == KEPT_TICKS {
                self.ticks.pop_front();
            }
            self.ticks.push_back(now);
            self.since_tick = rest;
        }
        self.worked += lasted;
        if self.worked >= INTERVAL {
            let is_late = self.trend.longest > SHORT_WAIT;
            let is_draining = self.trend.has_drained(std::mem::take(&mut self.worked));
            self.bad_intervals = match is_late && !is_draining {
                true => (self.bad_intervals + 1).min(2 * OVERLOADED),
                false => self.bad_intervals.saturating_sub(1),
            };
        }
    }

    /// How far that clock has run since then.
    fn work_since(&self, time: Duration) -> Duration {
        TICK * (self.ticks.len() - self.ticks.partition_point(|&tick| tick <= time)) as u32
    }

    /// Whether it has lately taken more than a turn or two to catch up.
    pub fn is_working(&self, now: Duration) -> bool {
        self.work_since(now.saturating_sub(MEMORY)) > 2 * LONGEST_TURN
    }

    #[inline]
    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.bad_intervals >= OVERLOADED && self.is_working(now)
    }

    /// Whether it is overloaded, and its own work has kept that packet waiting for longer than the `limit`.
    pub fn exceeds(&self, limit: Duration, Arrival { now, waited, .. }: Arrival) -> bool {
        self.is_overloaded(now) && self.work_since(now.saturating_sub(waited)) > limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A worker is offered so many percent of what it can do, and runs in the milliseconds that `runs` allows.
    /// Gives those, of the first 10,000, in which it sheds a new connection.
    fn shed(percent: impl Fn(u64) -> u64, runs: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut backlog, ms) = (Backlog::default(), Duration::from_millis);
        let (mut queue, mut behind) = (VecDeque::new(), None);
        let is_shed = |&at: &u64| {
            queue.extend((0..percent(at)).map(|_| at));
            let Some(&came) = queue.front().filter(|_| runs(at)) else { return false };
            if let Some((began, is_first)) = behind {
                backlog.note_work(Work { worker: 0, lasted: ms(at - began), is_first }, ms(at));
            }
            let arrival = Arrival::after(ms(at - came), ms(at));
            backlog.note_wait(arrival.waited);
            queue.drain(..queue.len().min(100));
            behind = (!queue.is_empty()).then_some((at, behind.is_none()));
            backlog.exceeds(SHORT_WAIT, arrival)
        };
        (0..10_000).filter(is_shed).collect()
    }

    #[test]
    fn stalls_shed_nothing_while_the_queue_drains_between_them() {
        assert_eq!(shed(|_| 70, |at| !(1_000..3_000).contains(&at)), [], "a long one");
        assert_eq!(shed(|_| 10, |at| at % 700 >= 600), [], "one after another");
        let stutters = |at| at % 3_000 >= 600 || at % 3_000 % 120 >= 100;
        assert_eq!(shed(|_| 70, stutters), [], "five that add up");
    }

    #[test]
    fn a_lasting_backlog_sheds_until_it_drains() {
        let shed = shed(|at| if at < 2_000 { 120 } else { 10 }, |_| true);
        assert!(shed.first().is_some_and(|it| (400..700).contains(it)), "{:?}", shed.first());
        assert!(shed.last().is_some_and(|it| (2_000..2_900).contains(it)), "{:?}", shed.last());
    }

    #[test]
    fn a_worker_that_gets_less_of_its_core_than_it_needs_sheds() {
        assert!(shed(|_| 10, |at| at % 25 == 0).contains(&1_000));
    }

    #[test]
    fn an_overloaded_worker_holds_no_stall_against_a_packet() {
        let (mut backlog, ms) = (Backlog::default(), Duration::from_millis);
        for at in 1..=25 {
            backlog.note_wait(MAX_WAIT);
            backlog.note_work(Work::FULL, ms(20 * at));
        }
        backlog.note_work(Work { lasted: ms(600), ..Work::FULL }, ms(1_100));
        let has_waited_since =
            |came: u64| backlog.exceeds(MAX_WAIT, Arrival::after(ms(1_100 - came), ms(1_100)));
        assert_eq!([350, 490, 800].map(has_waited_since), [true, false, false]);
    }
}
