//! Gives the keys that release 0.1.0 wrote a checksum, once a majority of the members agree on them.
//!
//! Each gets a [late companion](super::checksum). No key is written again, so no feed sees a commit.
//!
//! That release puts the epoch key without its companion. So the difference between their counts of puts
//! moves whenever it has written, and the key `sealed` holds the difference that has been dealt with.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::Client;
use super::checksum::{
    accompanied, is_late, late_companion, read_both, unsealed, verify, verify_companions,
};
use super::keys::{EpochKey, Span};
use crate::etcd::Connection;
use crate::etcd::kv::{Compare, KeyValue, Op, Range, Txn};

const PAGE_KEYS: u64 = 2000;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the rest are waited for, when a majority might do without them.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The API servers refuse members' writes at 70% of the quota.
const MAX_PERCENT_USED: u64 = 60;

impl Client {
    /// Does nothing unless release 0.1.0 has written since the last call that succeeded.
    pub async fn seal_old_keys(&self) -> anyhow::Result<()> {
        let found = self.read(read_both(self.keys.epoch_key())).await?.0;
        let Some(tip) = found.first() else { return Ok(()) };
        let mut owed = tip.puts.wrapping_sub(found.get(1).map_or(0, |it| it.puts));
        let done = self.read(Range::key(self.keys.sealed())).await?.0;
        let epoch_key = EpochKey::decode(tip)?;
        let is_done = done.first().map_or(owed == 0, |it| it.value == owed.to_be_bytes()[..]);
        if is_done || epoch_key.closure.is_some() || epoch_key.is_blank() {
            return Ok(());
        }
        let mut sealer =
            Sealer::new(self, Compare::holds(tip.key.clone(), tip.value.clone())).await?;
        sealer.seal(self.keys.epoch(epoch_key.revision.epoch()).everything()).await?;
        let Range { key, end, .. } = read_both(tip.key.clone());
        // That is one more put of the companion.
        owed = owed.wrapping_sub(sealer.seal((key, end)).await?);
        sealer
            .write(Vec::new(), vec![Op::put(self.keys.sealed(), owed.to_be_bytes().to_vec())])
            .await?;
        tracing::info!("the keys that release 0.1.0 has written so far now have checksums");
        Ok(())
    }

    /// The entries, and the revision at which they were read.
    async fn read(&self, range: Range) -> anyhow::Result<(Vec<KeyValue>, u64)> {
        let read = self.router.retry(range, Instant::now() + CALL_TIMEOUT).await?;
        Ok((read.found, read.header.revision))
    }
}

struct Sealer<'a> {
    client: &'a Client,
    /// So that nothing is left behind in an epoch that a restore has swept.
    same_epoch: Compare,
    /// Those that answer.
    members: Vec<Connection>,
    majority: usize,
}

impl<'a> Sealer<'a> {
    async fn new(client: &'a Client, same_epoch: Compare) -> anyhow::Result<Self> {
        let (voters, tls) = (client.router.voters().await?, client.router.tls());
        let dials = voters.iter().map(|it| timeout(DIAL_TIMEOUT, Connection::open(it, tls)));
        let members = join_all(dials).await.into_iter().flatten().flatten().collect();
        Ok(Self { client, same_epoch, members, majority: voters.len() / 2 + 1 })
    }

    /// Returns how many companions it has put. It goes in key order and skips nothing, so one whose key is
    /// deleted later never follows another key of the same revision.
    async fn seal(&mut self, (key, end): Span) -> anyhow::Result<u64> {
        let (mut page, mut count) = (Range { key, end, limit: PAGE_KEYS, revision: 0 }, 0);
        loop {
            let (found, revision) = self.client.read(page.clone()).await?;
            let next = (found.len() as u64 == PAGE_KEYS).then(|| next_page(&found));
            let entries = &found[..next.unwrap_or(found.len())];
            let (mut guards, mut writes) = (Vec::new(), Vec::new());
            for entry in unsealed(entries) {
                let (key, value) = late_companion(entry);
                // A newer server may have written both since.
                guards.push(Compare::written_before(key.clone(), revision + 1));
                writes.push(Op::put(key, value));
                count += 1;
            }
            for key in leftovers(entries) {
                guards.push(Compare::written_before(key.clone(), revision + 1));
                writes.push(Op::delete(key));
            }
            if !writes.is_empty() {
                found.iter().try_for_each(verify)?;
                verify_companions(found.iter())?;
                self.confirm(Range { revision, ..page.clone() }, &found).await?;
                self.write(guards, writes).await?;
            }
            let Some(next) = next else { return Ok(count) };
            page.key = found[next].key.clone();
        }
    }

    /// Fails unless a majority have these entries, and no member that answers has others.
    async fn confirm(&mut self, page: Range, found: &[KeyValue]) -> anyhow::Result<()> {
        let reads = self.members.iter().map(|it| timeout(CALL_TIMEOUT, it.call(page.clone())));
        let reads = join_all(reads).await;
        for (member, read) in std::mem::take(&mut self.members).into_iter().zip(reads) {
            let Ok(Ok(read)) = read else { continue };
            ensure!(read.found == found, "the members hold different records");
            self.members.push(member);
        }
        ensure!(self.members.len() >= self.majority, "too few members answer");
        Ok(())
    }

    async fn write(&self, mut guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<()> {
        let status = self.client.router.status().context("the store has no leader")?;
        ensure!(
            status.used_bytes * 100 < status.quota_bytes * MAX_PERCENT_USED,
            "the store is too full; raise --quota-mib"
        );
        guards.push(self.same_epoch.clone());
        let done = self.client.router.retry(Txn { guards, writes }, Instant::now() + CALL_TIMEOUT);
        ensure!(done.await?.succeeded, "they were written meanwhile");
        Ok(())
    }
}

/// Where the next page begins: at the last entry, as its companion may follow, and never between a pair.
fn next_page(found: &[KeyValue]) -> usize {
    let is_companion = |entry: &KeyValue| accompanied(&entry.key).is_some();
    match found {
        [.., key, last] if !is_companion(key) && is_companion(last) => found.len() - 2,
        _ => found.len() - 1,
    }
}

/// The late companions whose key is gone.
fn leftovers(entries: &[KeyValue]) -> impl Iterator<Item = Bytes> {
    let before = [None].into_iter().chain(entries.iter().map(|it| Some(&it.key[..])));
    let pairs = entries.iter().zip(before);
    pairs
        .filter(|(it, before)| is_late(it) && accompanied(&it.key) != *before)
        .map(|it| it.0.key.clone())
}
