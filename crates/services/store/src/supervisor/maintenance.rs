//! Keeps the database small: compaction, defragmentation, and the way back from a full store.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use super::{access, peers::gather, state::Supervisor};
use crate::etcd::kv::{Compact, Op, Txn};
use crate::etcd::membership::{Alarm, Defragment, GetStatus, Status};
use crate::etcd::{CallError, Connection};

const INTERVAL: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = Duration::from_secs(300);
/// A reader that is further behind reads everything again.
const KEEP_HISTORY: Duration = Duration::from_secs(60);
/// In a store that is half full, only this much history is kept. API servers refuse members' writes at 70%.
const KEEP_HISTORY_WHEN_HALF_FULL: Duration = Duration::from_secs(2);
/// A compaction scans every key and slows writes meanwhile, so it waits for this much to do.
const COMPACT_AFTER_REVISIONS: u64 = 100_000;
const COMPACT_AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// The least time between two tries to make room.
const SQUEEZE_INTERVAL: Duration = Duration::from_secs(10);
/// Another member's rewrite goes on after this, and is only not waited for.
const REWRITE_PATIENCE: Duration = Duration::from_secs(10);
/// etcd counts freed pages as used until later writes, so a store that reads as half full gets one this often.
const NUDGE_INTERVAL: Duration = Duration::from_secs(2);
const NUDGE: Bytes = Bytes::from_static(b"/meshgate-supervisors/nudge");
/// etcd stops if it cannot allocate its next 64 MB of log.
pub(super) const LOW_DISK_BYTES: u64 = 256 << 20;

struct Maintenance<'a> {
    supervisor: &'a Supervisor,
    /// Recent revisions, oldest first.
    seen: VecDeque<(Instant, u64)>,
    compacted: (Instant, u64),
    /// The least that has been in use since the last compaction.
    least_used_bytes: u64,
    squeezed_at: Option<Instant>,
    /// The latest revision, and since when.
    latest: (Instant, u64),
    must_restrict: bool,
}

/// Returns when etcd must start again, because its quota has been raised.
pub(super) async fn maintenance(supervisor: &Supervisor) {
    let mut maintenance = Maintenance {
        supervisor,
        seen: VecDeque::new(),
        compacted: (Instant::now(), 0),
        least_used_bytes: 0,
        squeezed_at: None,
        latest: (Instant::now(), 0),
        must_restrict: supervisor.config.credentials.is_store_writer(),
    };
    let quota = supervisor.quota_bytes();
    loop {
        if let Ok(own) = supervisor.connect_own().await {
            while let Ok(Ok(())) = timeout(ROUND_TIMEOUT, maintenance.round(&own)).await {
                if supervisor.quota_bytes() != quota {
                    return;
                }
                sleep(INTERVAL).await;
            }
        }
        sleep(INTERVAL).await;
    }
}

impl Maintenance<'_> {
    async fn round(&mut self, own: &Connection) -> anyhow::Result<()> {
        let status = own.call(GetStatus {}).await?;
        let free_bytes = self.supervisor.data.lock().free_bytes()?;
        self.supervisor.metrics.disk_free_bytes.set(free_bytes.cast_signed());
        let quota = self.supervisor.quota_bytes();
        let is_half_full = status.used_bytes > self.supervisor.config.quota_bytes() / 2;
        let keep = if is_half_full { KEEP_HISTORY_WHEN_HALF_FULL } else { KEEP_HISTORY };
        let aged = self.note(status.header.revision, keep);
        self.least_used_bytes = self.least_used_bytes.min(status.used_bytes);
        if !status.is_serving() {
            return Ok(());
        }
        if self.must_restrict && status.is_leader() && !status.is_out_of_space() {
            access::restrict(own).await?;
            self.must_restrict = false;
        }
        if self.latest.1 != status.header.revision {
            self.latest = (Instant::now(), status.header.revision);
        }
        let is_idle = self.latest.0.elapsed() >= NUDGE_INTERVAL;
        if is_half_full && is_idle && status.is_leader() && !status.is_out_of_space() {
            // A failure shows in the next status.
            let _ = own.call(Txn { guards: Vec::new(), writes: vec![Op::put(NUDGE, "")] }).await;
        }
        let tight = status.is_out_of_space()
            || status.used_bytes > quota / 4 * 3
            || free_bytes < LOW_DISK_BYTES;
        let may_squeeze = self.squeezed_at.is_none_or(|at| at.elapsed() > SQUEEZE_INTERVAL);
        if tight && may_squeeze {
            tracing::warn!(status.used_bytes, free_bytes, "short of space; dropping all history");
            self.squeezed_at = Some(Instant::now());
            return self.squeeze(own, &status, free_bytes).await;
        }
        // Only a member that is asked for a write raises the alarm. This one would, as soon as it led.
        let is_bloated = status.size_bytes >= quota && !tight;
        if is_bloated && may_squeeze && free_bytes > status.used_bytes + LOW_DISK_BYTES {
            tracing::info!(status.size_bytes, "rewriting a file that has outgrown its quota");
            self.squeezed_at = Some(Instant::now());
            own.call(Defragment {}).await?;
            return Ok(());
        }
        let (compacted_at, compacted) = self.compacted;
        let has_grown = status.used_bytes > self.least_used_bytes + quota / 100;
        let pause = match (is_half_full, has_grown) {
            (true, true) => Duration::ZERO,
            (true, false) => SQUEEZE_INTERVAL,
            (false, _) => COMPACT_AT_LEAST_EVERY,
        };
        let due = |&revision: &u64| {
            revision > compacted + COMPACT_AFTER_REVISIONS
                || revision > compacted && compacted_at.elapsed() > pause
        };
        match aged.filter(due) {
            Some(revision) if status.is_leader() => self.compact(own, revision, false).await,
            _ => Ok(()),
        }
    }

    /// Returns the newest revision that is old enough to be forgotten.
    fn note(&mut self, revision: u64, keep: Duration) -> Option<u64> {
        self.seen.push_back((Instant::now(), revision));
        let aged = self.seen.partition_point(|(at, _)| at.elapsed() > keep);
        self.seen.drain(..aged).next_back().map(|(_, revision)| revision)
    }

    async fn compact(&mut self, own: &Connection, revision: u64, wait: bool) -> anyhow::Result<()> {
        match own.call(Compact { revision, physical: wait }).await {
            Ok(_) => drop(self.supervisor.metrics.compactions.inc()),
            Err(CallError::Compacted) => {}
            Err(error) => return Err(error.into()),
        }
        self.compacted = (Instant::now(), revision);
        self.least_used_bytes = u64::MAX;
        Ok(())
    }

    /// Freed pages are used again, so this rewrites the file only once writes have stopped anyway:
    /// a member answers nothing meanwhile.
    async fn squeeze(
        &mut self,
        own: &Connection,
        status: &Status,
        free: u64,
    ) -> anyhow::Result<()> {
        self.compact(own, status.header.revision, true).await?;
        if !status.is_out_of_space() {
            return Ok(());
        }
        let has_disk = free > status.used_bytes + LOW_DISK_BYTES;
        if has_disk {
            own.call(Defragment {}).await?;
        }
        let size = own.call(GetStatus {}).await?.size_bytes;
        if size > self.supervisor.quota_bytes() / 10 * 9 {
            // The records themselves fill it, and a full etcd refuses even to delete them.
            if has_disk {
                self.supervisor.raise_quota(size + size / 8, "the records exceed --quota-mib");
            }
            return Ok(());
        }
        self.rewrite_for_silent_supervisors().await;
        // Others' alarms too, as their owners may be gone. One that is still full raises it again.
        for alarm in own.call(Alarm::list_no_space()).await?.raised {
            own.call(Alarm::clear_no_space(alarm.member_id)).await?;
        }
        tracing::info!("there is room again");
        Ok(())
    }

    /// A member whose file stays too large would raise the alarm again.
    async fn rewrite_for_silent_supervisors(&self) {
        let rewrite = async |member| {
            let etcd = self.supervisor.connect_other(member).await?;
            let status = timeout(INTERVAL, etcd.call(GetStatus {})).await??;
            if status.size_bytes > status.quota_bytes / 10 * 9 {
                timeout(REWRITE_PATIENCE, etcd.call(Defragment {})).await??;
            }
            anyhow::Ok(())
        };
        for (member, report) in gather(self.supervisor).await.into_iter().enumerate() {
            if report.is_none()
                && let Err(error) = rewrite(member).await
            {
                tracing::debug!("cannot rewrite another member's database: {error:#}");
            }
        }
    }
}
