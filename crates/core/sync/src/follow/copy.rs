//! Keeps a copy of the config log on a disk that may be slow, full or broken.
//!
//! The log itself is in memory that outlives the process, and only the copy outlives a reboot.
//! A real agent's changes wait for the copy, but never for long. [`LogCopy`] says what to
//! write next, and how far the disk can be relied on. It holds no bytes, so a stall costs no memory.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{HostRole, Revision, TenantId};

use crate::timing::{DISK_WAIT, Now};

/// The pause after each sync, and so about how much of the log a power loss can take.
const SYNC_PAUSE: Duration = Duration::from_millis(500);

/// The pause after each write, so that a burst of changes is copied in one.
const WRITE_PAUSE: Duration = Duration::from_millis(10);

/// The same for a copy that is never synced. The kernel holds such writes back for longer anyway.
const UNSYNCED_WRITE_PAUSE: Duration = Duration::from_secs(5);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A tenant whose revocations have outrun the disk counts as churning until it makes none for this long.
const CHURN_PAUSE: Duration = Duration::from_secs(1);

/// So many of a tenant's revocations after such a pause may use a reserve that no churn can.
const FIRST_REVOCATIONS: u32 = 3;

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

impl LogEnd {
    fn is_before(self, other: Self) -> bool {
        (self.edition, self.bytes) < (other.edition, other.bytes)
    }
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
    /// The log up to here is synced without any pause, and since when that is wanted.
    urgent: (LogEnd, Now),
    /// Until when earlier waits shorten the next one.
    waits_count_until: Now,
    /// The tenants that have lately revoked.
    revokers: BTreeMap<TenantId, Revoker>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Revoker {
    /// When it will have paused. The rest holds until then.
    until: Now,
    revocations: u32,
    is_churning: bool,
}

impl LogCopy {
    /// A gateway always syncs, because addresses are reused on its word.
    pub fn new(role: HostRole, syncs: bool, now: Now) -> Self {
        let syncs = syncs || role == HostRole::Gateway;
        Self {
            syncs,
            log: LogEnd::default(),
            written: None,
            synced: LogEnd::default(),
            write_at: if syncs { now } else { now + UNSYNCED_WRITE_PAUSE },
            sync_at: now,
            busy_since: None,
            has_failed: false,
            urgent: (LogEnd::default(), now),
            waits_count_until: now,
            revokers: BTreeMap::new(),
        }
    }

    /// Notes where the log ends now. Call it before the agent reports anything that is in it.
    pub fn logged(&mut self, end: LogEnd) {
        self.log = end;
    }

    /// The log's last batch is about to be used, and a power loss must not take it back.
    pub fn hurry(&mut self, now: Now) {
        self.urgent = (self.log, now);
    }

    fn is_hurried(&self) -> bool {
        self.syncs && !self.has_failed && self.synced.is_before(self.urgent.0)
    }

    /// Whether that batch should still wait for the disk. A failed or stalled disk is not waited for, and
    /// a slow one for half of the time at most, so that no backlog of changes grows. Half of that is reserved for
    /// revocations by tenants that are not churning. `revokers` are those with one in this batch. A churn uses
    /// that up before it shows, so a tenant's first revocations after a pause have a further reserve.
    pub fn holds_back(&self, revokers: &[TenantId], now: Now) -> bool {
        let is_quiet = |tenant| !self.revoker(tenant).is_churning;
        let most = if revokers.iter().any(is_quiet) { DISK_WAIT } else { DISK_WAIT / 2 };
        let (since, reserve) = (self.urgent.1, self.reserve(revokers));
        let left = |most: Now| most.saturating_sub(self.waits_count_until.saturating_sub(since));
        let ends = since + left(most).max(left(most + reserve).min(reserve));
        self.is_hurried() && now < ends && self.busy_since.is_none_or(|at| now < at + DISK_WAIT)
    }

    /// As it was when the batch came.
    fn revoker(&self, tenant: &TenantId) -> Revoker {
        self.revokers.get(tenant).filter(|it| self.urgent.1 < it.until).copied().unwrap_or_default()
    }

    /// Only the very first may use all of it, since the next ones may be the start of a churn.
    fn reserve(&self, revokers: &[TenantId]) -> Now {
        let reserve = |tenant| match self.revoker(tenant) {
            Revoker { revocations: 0, .. } => DISK_WAIT / 2,
            Revoker { revocations: ..FIRST_REVOCATIONS, is_churning: false, .. } => DISK_WAIT / 4,
            _ => Now::ZERO,
        };
        revokers.iter().map(reserve).max().unwrap_or_default()
    }

    /// That batch has waited until `now`.
    pub fn end_wait(&mut self, revokers: &[TenantId], now: Now) {
        let (since, all) = (self.urgent.1, DISK_WAIT + DISK_WAIT / 2);
        let waited = now.saturating_sub(since);
        // The reserve is of no use on a disk that is slower than it is long.
        let is_in_vain = self.is_hurried() && self.reserve(revokers).min(waited) >= DISK_WAIT / 2;
        let counted = self.waits_count_until.saturating_sub(since) + waited;
        self.waits_count_until = now + if is_in_vain { all } else { counted.min(all) };
        for tenant in revokers {
            let Revoker { revocations, is_churning, .. } = self.revoker(tenant);
            let revoker = Revoker {
                until: now + CHURN_PAUSE,
                revocations: revocations.saturating_add(1),
                is_churning: is_churning || self.is_hurried(),
            };
            self.revokers.insert(*tenant, revoker);
        }
        self.revokers.retain(|_, it| now < it.until);
    }

    /// When [`begin`](Self::begin) next has a step. `None` while one is under way, or none is needed.
    pub fn deadline(&self) -> Option<Now> {
        self.next().map(|(at, _)| at)
    }

    /// Nothing but a [hurried](Self::hurry) batch is written before this, so a copier may sleep until then.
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
        let (urgent, since) = self.urgent;
        let due = |at: Now, helps| if helps && self.is_hurried() { at.min(since) } else { at };
        let Some(written) = self.written.filter(|it| it.edition == self.log.edition) else {
            return Some((
                due(self.write_at, true),
                Step::Replace { to: self.log, sync: self.syncs },
            ));
        };
        let lacks_urgent = written.is_before(urgent);
        let append =
            (due(self.write_at, lacks_urgent), Step::Append { from: written.bytes, to: self.log });
        let append = Some(append).filter(|_| written != self.log);
        let sync = Some((due(self.sync_at, !lacks_urgent), Step::Sync(written)));
        let sync = sync.filter(|_| self.syncs && self.synced != written);
        append.into_iter().chain(sync).min_by_key(|(at, _)| *at)
    }

    /// Notes how a step went.
    pub fn end(&mut self, step: Step, has_succeeded: bool, now: Now) {
        debug_assert!(self.busy_since.is_some(), "a step ends that never began");
        self.busy_since = None;
        let pause = if self.syncs { WRITE_PAUSE } else { UNSYNCED_WRITE_PAUSE };
        match step {
            // The copy stays. After a reboot, witnesses say whether it is too old to be used.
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

    /// The revision up to which the config of an agent that is at `in_use` would survive a power
    /// loss. Heartbeats raise that without being logged, so it counts once the whole log is synced.
    pub fn durable(&self, in_use: Revision) -> Revision {
        if self.synced == self.log { in_use } else { self.synced.revision }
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
    const RED: &[TenantId] = &[TenantId(1)];
    const GREEN: &[TenantId] = &[TenantId(2)];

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

    fn synced_at_1(role: HostRole) -> LogCopy {
        let mut copy = LogCopy::new(role, true, Now::ZERO);
        copy.logged(end(0));
        assert_eq!(copy.deadline(), None, "an empty log would destroy the copy");
        copy.logged(end(1));
        assert_eq!(run(&mut copy, Now::ZERO, true), [Step::Replace { to: end(1), sync: true }]);
        assert_eq!(copy.durable(Revision(5)), Revision(5));
        copy.logged(end(6));
        copy
    }

    #[test]
    fn only_what_is_synced_counts_however_long_that_takes() {
        let mut copy = synced_at_1(HostRole::Gateway);
        let append = copy.begin(SECOND).unwrap();
        copy.end(append, true, SECOND);
        assert_eq!(copy.durable(Revision(8)), Revision(1));
        let sync = copy.begin(SECOND).unwrap();
        assert_eq!([append, sync], [Step::Append { from: 100, to: end(6) }, Step::Sync(end(6))]);
        copy.logged(end(7));
        assert!(!copy.is_stalled(2 * SECOND) && copy.is_stalled(9 * SECOND));
        assert_eq!((copy.begin(9 * SECOND), copy.durable(Revision(8))), (None, Revision(1)));
        copy.end(sync, true, 9 * SECOND);
        assert_eq!((copy.is_stalled(9 * SECOND), copy.durable(Revision(8))), (false, Revision(6)));
    }

    #[test]
    fn after_a_failure_a_gateway_keeps_its_copy_until_a_whole_new_one_is_on_disk() {
        let mut copy = synced_at_1(HostRole::Gateway);
        assert_eq!(run(&mut copy, SECOND, false), [Step::Append { from: 100, to: end(6) }]);
        assert_eq!((copy.has_failed(), copy.durable(Revision(8))), (true, Revision(1)));
        assert_eq!(run(&mut copy, 2 * SECOND, true), [Step::Replace { to: end(6), sync: true }]);
        assert_eq!((copy.has_failed(), copy.durable(Revision(8))), (false, Revision(8)));
    }

    #[test]
    fn a_revocation_is_synced_at_once_and_waits_for_that() {
        let (mut copy, now) = (synced_at_1(HostRole::Host), Now::from_millis(1));
        copy.hurry(now);
        for step in [Step::Append { from: 100, to: end(6) }, Step::Sync(end(6))] {
            assert!(copy.holds_back(RED, now));
            assert_eq!(copy.begin(now), Some(step));
            copy.end(step, true, now);
        }
        assert!(!copy.holds_back(RED, now));
        copy.logged(end(7));
        assert_eq!(copy.begin(now), None, "what is not hurried keeps its pauses");
    }

    #[test]
    fn no_disk_holds_back_a_run_of_revocations_for_long() {
        let (mut copy, mut now) = (synced_at_1(HostRole::Host), SECOND);
        for revision in 7..100 {
            copy.logged(end(revision));
            copy.hurry(now);
            let revokers = &[TenantId(revision)][..usize::from(revision >= 50)];
            while copy.holds_back(revokers, now) {
                now += Now::from_millis(1);
            }
            copy.end_wait(revokers, now);
            assert_eq!(now, SECOND + if revision < 50 { DISK_WAIT / 2 } else { DISK_WAIT });
        }
        copy.hurry(2 * SECOND);
        assert!(copy.holds_back(RED, 2 * SECOND), "after a rest it is waited for again");
        let step = copy.begin(2 * SECOND).unwrap();
        copy.hurry(3 * SECOND);
        assert!(!copy.holds_back(RED, 3 * SECOND), "it is stalled");
        copy.end(step, false, 3 * SECOND);
        assert!(!copy.holds_back(RED, 3 * SECOND), "it has failed");
        assert_eq!(copy.deadline(), Some(3 * SECOND + RETRY_PAUSE));
    }

    /// GREEN revokes every 10 ms for 3 s, on a disk that takes 30 ms to sync. Then `last` revoke too.
    /// Returns whether that was synced when it came into use.
    fn is_synced_amid_churn(last: &[TenantId]) -> bool {
        is_synced_after(300, |_| GREEN.to_vec(), last)
    }

    /// The same with any revokers, up to the revision `count`.
    fn is_synced_after(
        count: u64,
        churn: impl Fn(u64) -> Vec<TenantId>,
        last: &[TenantId],
    ) -> bool {
        is_synced_with((0, 30), count, churn, last)
    }

    /// The same if the agent works for so many milliseconds on each batch, and its disk on each sync.
    fn is_synced_with(
        (work_ms, sync_ms): (u64, u64),
        count: u64,
        churn: impl Fn(u64) -> Vec<TenantId>,
        last: &[TenantId],
    ) -> bool {
        let (mut copy, mut now, mut busy) = (synced_at_1(HostRole::Host), SECOND, None);
        for revision in 7..=count {
            let (comes, mut is_logged) = (SECOND + Now::from_millis(10 * revision), false);
            let revokers = &if revision == count { last.to_vec() } else { churn(revision) };
            loop {
                if !is_logged && comes <= now {
                    is_logged = true;
                    copy.logged(end(revision));
                    copy.hurry(now);
                }
                if let Some((step, _)) = busy.take_if(|(_, ends)| *ends <= now) {
                    copy.end(step, true, now);
                }
                let time =
                    |step| Now::from_millis(if let Step::Sync(_) = step { sync_ms } else { 0 });
                busy = busy.or_else(|| copy.begin(now).map(|step| (step, now + time(step))));
                if is_logged && !copy.holds_back(revokers, now) {
                    break;
                }
                now += Now::from_millis(1);
            }
            copy.end_wait(revokers, now);
            assert!(now < comes + 3 * DISK_WAIT, "a backlog grows");
            now += Now::from_millis(work_ms);
        }
        copy.synced == end(count)
    }

    #[test]
    fn one_tenants_churn_does_not_use_up_anothers_wait() {
        assert!(is_synced_amid_churn(RED));
    }

    #[test]
    fn revocations_that_outrun_the_disk_are_synced_before_they_are_used() {
        let is_synced = is_synced_amid_churn(GREEN);
        meshgate_testkit::expect_failure("K10", || assert!(is_synced));
    }

    #[test]
    fn a_churn_that_has_just_begun_does_not_use_up_anothers_wait() {
        let lost = (7..300).filter(|&count| !is_synced_after(count, |_| GREEN.to_vec(), RED));
        assert_eq!(Vec::from_iter(lost), []);
    }

    /// The revisions at which a revocation of RED's is used before it is synced. RED may have made `earlier` ones.
    fn lost_after(earlier: u64, churn: impl Fn(u64) -> Vec<TenantId>) -> Vec<u64> {
        let all = &|it| if it < 7 + earlier { RED.to_vec() } else { churn(it) };
        Vec::from_iter((7 + earlier..150).filter(|&count| !is_synced_after(count, all, RED)))
    }

    #[test]
    fn a_churn_leaves_the_wait_of_a_tenant_that_has_just_revoked_something() {
        assert_eq!([1, 2].map(|earlier| lost_after(earlier, |_| GREEN.to_vec())), [[]; 2]);
    }

    #[test]
    fn churns_that_begin_together_do_not_use_up_anothers_wait() {
        assert_eq!(lost_after(0, |it| vec![TenantId(100 + it % 2)]), []);
    }

    #[test]
    fn a_churn_that_begins_amid_another_does_not_use_up_anothers_wait() {
        for start in 7..100 {
            let churn = |it| vec![TenantId(100 + u64::from(it >= start))];
            assert_eq!(lost_after(0, churn), [], "{start}");
        }
    }

    #[test]
    fn a_churn_leaves_the_wait_of_a_tenant_that_revokes_many_things() {
        let lost = lost_after(3, |_| GREEN.to_vec());
        meshgate_testkit::expect_failure("K10", || assert_eq!(lost, []));
    }

    /// The agent needs under half of its time for the changes themselves, so its waits must leave it that.
    #[test]
    fn no_backlog_grows_on_a_busy_agent() {
        for times in (1..5).flat_map(|work_ms| (1..40).map(move |sync_ms| (work_ms, sync_ms))) {
            is_synced_with(times, 1_000, |revision| vec![TenantId(revision)], RED);
            is_synced_with(times, 1_000, |revision| vec![TenantId(revision / 2)], RED);
            is_synced_with(times, 1_000, |revision| vec![TenantId(revision / 5)], RED);
        }
    }

    /// As on a gateway, which has every tenant.
    #[test]
    fn no_backlog_grows_however_many_tenants_revoke_in_turn() {
        let lost = (7..300).filter(|&count| !is_synced_after(count, |_| Vec::new(), RED));
        assert_eq!(Vec::from_iter(lost), []);
        is_synced_after(3_000, |revision| vec![TenantId(revision)], RED);
        is_synced_after(3_000, |revision| vec![TenantId(revision % 101), GREEN[0]], RED);
    }

    #[test]
    fn a_host_keeps_a_copy_that_it_cannot_keep_up() {
        let mut copy = synced_at_1(HostRole::Host);
        assert_eq!(run(&mut copy, SECOND, false), [Step::Append { from: 100, to: end(6) }]);
        assert!(copy.has_failed());
    }
}
