//! Keeps the database small: compaction, defragmentation, and the way back from a full store.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::state::Supervisor;
use crate::etcd::kv::Compact;
use crate::etcd::membership::{Alarm, Defragment, GetStatus, Status};
use crate::etcd::{CallError, Connection};

const INTERVAL: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = Duration::from_secs(300);
/// A reader that is further behind reads everything again.
const KEEP_HISTORY: Duration = Duration::from_secs(60);
/// A compaction scans every key and slows writes meanwhile, so it waits for this much to do.
const COMPACT_AFTER_REVISIONS: u64 = 100_000;
const COMPACT_AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// The least time between two tries to make room.
const SQUEEZE_INTERVAL: Duration = Duration::from_secs(10);
/// etcd stops if it cannot allocate its next 64 MB of log.
const LOW_DISK_BYTES: u64 = 256 << 20;

struct Maintenance<'a> {
    supervisor: &'a Supervisor,
    /// Recent revisions, oldest first.
    seen: VecDeque<(Instant, u64)>,
    compacted: (Instant, u64),
    squeezed_at: Option<Instant>,
}

pub(super) async fn maintenance(supervisor: &Supervisor) -> Infallible {
    let compacted = (Instant::now(), 0);
    let mut maintenance =
        Maintenance { supervisor, seen: VecDeque::new(), compacted, squeezed_at: None };
    loop {
        if let Ok(own) = supervisor.connect(supervisor.config.local()).await {
            while let Ok(Ok(())) = timeout(ROUND_TIMEOUT, maintenance.round(&own)).await {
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
        let aged = self.note(status.header.revision);
        if !status.is_serving() {
            return Ok(());
        }
        let tight = status.is_out_of_space()
            || status.used_bytes > self.supervisor.config.quota_bytes() / 4 * 3
            || free_bytes < LOW_DISK_BYTES;
        if tight && self.squeezed_at.is_none_or(|at| at.elapsed() > SQUEEZE_INTERVAL) {
            tracing::warn!(status.used_bytes, free_bytes, "short of space; dropping all history");
            self.squeezed_at = Some(Instant::now());
            return self.squeeze(own, &status, free_bytes).await;
        }
        let (compacted_at, compacted) = self.compacted;
        let due = |&revision: &u64| {
            revision > compacted + COMPACT_AFTER_REVISIONS
                || revision > compacted && compacted_at.elapsed() > COMPACT_AT_LEAST_EVERY
        };
        match aged.filter(due) {
            Some(revision) if status.is_leader() => self.compact(own, revision, false).await,
            _ => Ok(()),
        }
    }

    /// Returns the newest revision that is old enough to be forgotten.
    fn note(&mut self, revision: u64) -> Option<u64> {
        self.seen.push_back((Instant::now(), revision));
        let aged = self.seen.partition_point(|(at, _)| at.elapsed() > KEEP_HISTORY);
        self.seen.drain(..aged).next_back().map(|(_, revision)| revision)
    }

    async fn compact(&mut self, own: &Connection, revision: u64, wait: bool) -> anyhow::Result<()> {
        match own.call(Compact { revision, physical: wait }).await {
            Ok(_) => drop(self.supervisor.metrics.compactions.inc()),
            Err(CallError::Compacted) => {}
            Err(error) => return Err(error.into()),
        }
        self.compacted = (Instant::now(), revision);
        Ok(())
    }

    /// Freed pages are used again, so the file is rewritten only once writes have stopped anyway:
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
        if free > status.used_bytes + LOW_DISK_BYTES {
            own.call(Defragment {}).await?;
        }
        if own.call(GetStatus {}).await?.size_bytes > self.supervisor.config.quota_bytes() / 10 * 9
        {
            return Ok(());
        }
        // Others' alarms too, as their owners may be gone. One that is still full raises it again.
        for alarm in own.call(Alarm::list_no_space()).await?.raised {
            own.call(Alarm::clear_no_space(alarm.member_id)).await?;
        }
        tracing::info!("there is room again");
        Ok(())
    }
}
