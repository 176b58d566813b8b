//! Keeps a copy of the config log on a disk that may be slow, full or broken.
//!
//! The log itself is in memory that outlives the process, and only the copy outlives a reboot. It then
//! shortens the catching up, and shows up a store that has gone back. Nothing waits for it.
//! [`LogCopy`] says what to write next. It holds no bytes, so a stall costs no memory.

use std::time::Duration;

use meshgate_model::Revision;

use crate::timing::Now;

/// The pause after each sync, and so about how much of the log a power loss can take.
const SYNC_PAUSE: Duration = Duration::from_millis(500);

/// The pause after each write, so that a burst of changes is copied in one.
const WRITE_PAUSE: Duration = Duration::from_millis(10);

/// The same for a copy that is never synced. The kernel holds such writes back for longer anyway.
const UNSYNCED_WRITE_PAUSE: Duration = Duration::from_secs(5);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A disk that takes this long over one step is reported.
const STALL: Duration = Duration::from_secs(3);

/// Where the log ended at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogEnd {
    /// Counts from 1, and grows whenever the log is rewritten, as by a checkpoint.
    pub edition: u64,
    /// Its length.
    pub bytes: usize,
    /// That of its last batch.
    pub revision: Revision,
}

/// What to do to the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Write the log up to here to a new file. Sync that if `sync`, and then let it replace the copy.
    #[allow(missing_docs)]
    Replace { to: LogEnd, sync: bool },
    /// Add these bytes of the log.
    #[allow(missing_docs)]
    Append { from: usize, to: LogEnd },
    /// Bring what has been written, which ends here, to the disk.
    Sync(LogEnd),
}

/// How far the copy has got.
#[derive(Debug)]
pub struct LogCopy {
    syncs: bool,
    log: LogEnd,
    /// `None` at first, and after a failure: the kernel may then have dropped pages that it could not
    /// write, so only a new file can be relied on.
    written: Option<LogEnd>,
    synced: LogEnd,
    write_at: Now,
    sync_at: Now,
    busy_since: Option<Now>,
    has_failed: bool,
}

impl LogCopy {
    /// For a disk that may hold anything.
    pub fn new(syncs: bool, now: Now) -> Self {
        Self {
            syncs,
            log: LogEnd::default(),
            written: None,
            synced: LogEnd::default(),
            write_at: if syncs { now } else { now + UNSYNCED_WRITE_PAUSE },
            sync_at: now,
            busy_since: None,
            has_failed: false,
        }
    }

    /// Notes where the log ends now.
    pub fn logged(&mut self, end: LogEnd) {
        self.log = end;
    }

    /// When [`begin`](Self::begin) next has a step. `None` while one is under way, or none is needed.
    pub fn deadline(&self) -> Option<Now> {
        self.next().map(|(at, _)| at)
    }

    /// Nothing is written before this, so a copier may sleep until then.
    pub fn pause_ends(&self) -> Now {
        self.write_at
    }

    /// The step that is due. There is no other until it has been passed to [`end`](Self::end).
    pub fn begin(&mut self, now: Now) -> Option<Step> {
        let (_, step) = self.next().filter(|(at, _)| *at <= now)?;
        self.busy_since = Some(now);
        Some(step)
    }

    fn next(&self) -> Option<(Now, Step)> {
        // A log that holds nothing yet must not replace a copy that may.
        if self.busy_since.is_some() || self.log.revision == Revision::ZERO {
            return None;
        }
        let Some(written) = self.written.filter(|it| it.edition == self.log.edition) else {
            return Some((self.write_at, Step::Replace { to: self.log, sync: self.syncs }));
        };
        let append = (self.write_at, Step::Append { from: written.bytes, to: self.log });
        let append = Some(append).filter(|_| written != self.log);
        let sync = Some((self.sync_at, Step::Sync(written)));
        let sync = sync.filter(|_| self.syncs && self.synced != written);
        append.into_iter().chain(sync).min_by_key(|(at, _)| *at)
    }

    /// Notes how a step went.
    pub fn end(&mut self, step: Step, has_succeeded: bool, now: Now) {
        debug_assert!(self.busy_since.is_some(), "a step ends that never began");
        self.busy_since = None;
        let pause = if self.syncs { WRITE_PAUSE } else { UNSYNCED_WRITE_PAUSE };
        match step {
            _ if !has_succeeded => {
                (self.written, self.has_failed, self.write_at) = (None, true, now + RETRY_PAUSE);
            }
            Step::Replace { to, sync } => {
                (self.written, self.has_failed, self.write_at) = (Some(to), false, now + pause);
                if sync {
                    (self.synced, self.sync_at) = (to, now + SYNC_PAUSE);
                }
            }
            Step::Append { to, .. } => (self.written, self.write_at) = (Some(to), now + pause),
            Step::Sync(to) => (self.synced, self.sync_at) = (to, now + SYNC_PAUSE),
        }
    }

    /// Whether the disk refused a step, and has taken no new copy since.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Whether the disk has been busy with one step for too long.
    pub fn is_stalled(&self, now: Now) -> bool {
        self.busy_since.is_some_and(|since| since + STALL <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Now = Now::from_secs(1);

    fn end(revision: u64) -> LogEnd {
        LogEnd { edition: 1, bytes: 100 * revision as usize, revision: Revision(revision) }
    }

    /// Takes every step that is due in the next half second or so, and returns them.
    fn run(copy: &mut LogCopy, from: Now, works: bool) -> Vec<Step> {
        let mut steps = Vec::new();
        while let Some(now) = copy.deadline().filter(|at| *at < from + SECOND * 3 / 4) {
            let now = now.max(from);
            let step = copy.begin(now).unwrap();
            copy.end(step, works, now);
            steps.push(step);
        }
        steps
    }

    fn synced_at_1() -> LogCopy {
        let mut copy = LogCopy::new(true, Now::ZERO);
        copy.logged(end(0));
        assert_eq!(copy.deadline(), None, "an empty log would destroy the copy");
        copy.logged(end(1));
        assert_eq!(run(&mut copy, Now::ZERO, true), [Step::Replace { to: end(1), sync: true }]);
        copy.logged(end(6));
        copy
    }

    #[test]
    fn a_step_that_hangs_is_reported_and_no_other_begins() {
        let mut copy = synced_at_1();
        let append = copy.begin(SECOND).unwrap();
        copy.end(append, true, SECOND);
        let sync = copy.begin(SECOND).unwrap();
        assert_eq!([append, sync], [Step::Append { from: 100, to: end(6) }, Step::Sync(end(6))]);
        copy.logged(end(7));
        assert!(!copy.is_stalled(2 * SECOND) && copy.is_stalled(9 * SECOND));
        assert_eq!(copy.begin(9 * SECOND), None);
        copy.end(sync, true, 9 * SECOND);
        assert!(!copy.is_stalled(9 * SECOND));
    }

    #[test]
    fn after_a_failure_the_whole_copy_is_written_again() {
        let mut copy = synced_at_1();
        assert_eq!(run(&mut copy, SECOND, false), [Step::Append { from: 100, to: end(6) }]);
        assert!(copy.has_failed());
        assert_eq!(run(&mut copy, 2 * SECOND, true), [Step::Replace { to: end(6), sync: true }]);
        assert!(!copy.has_failed());
    }
}
