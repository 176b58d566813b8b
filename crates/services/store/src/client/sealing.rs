//! Gives the keys that release 0.1.0 wrote a checksum, once a majority of the members agree on them.
//!
//! Each gets a [late companion](super::checksum). No key is written again, so no feed sees a commit.
//!
//! A majority may share one damage. So while a member is missing, a value must also be in the leader's log, if any log is whole.
//!
//! That release puts the epoch key without its companion. So the difference between their counts of puts
//! moves whenever it has written, and the key `sealed` holds the difference that has been dealt with.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all};
use meshgate_model::KEY_OVERHEAD_BYTES;
use prost::Message;
use tokio::time::{Instant, timeout};

use super::Client;
use super::checksum::{
    accompanied, is_late, late_companion, read_both, unsealed, verify, verify_companions,
};
use super::keys::{EpochKey, Span};
use crate::etcd::Connection;
use crate::etcd::kv::{Compare, KeyValue, Op, Range, Txn};
use crate::etcd::logged::LoggedPuts;
use crate::etcd::membership::GetStatus;

const PAGE_KEYS: u64 = 2000;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the rest are waited for, when a majority might do without them.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A second epoch must still fit, and no project's writes may be refused for lack of room.
const MAX_PERCENT_USED: u64 = 40;

/// Gives the puts in the log of the client's one member, if that has every entry up to an index.
/// They are empty if only another member's log is whole, and `None` if none is known to be.
pub(crate) type ReadLog = Arc<dyn Fn(u64) -> BoxFuture<'static, Option<LoggedPuts>> + Send + Sync>;

impl Client {
    /// Does nothing unless release 0.1.0 has written since the last call that succeeded.
    pub async fn seal_old_keys(&self, read_log: ReadLog) -> anyhow::Result<()> {
        let (found, began) = self.read(read_both(self.keys.epoch_key())).await?;
        let Some(tip) = found.first() else { return Ok(()) };
        let mut owed = tip.puts.wrapping_sub(found.get(1).map_or(0, |it| it.puts));
        let done = self.read(Range::key(self.keys.sealed())).await?.0;
        let epoch_key = EpochKey::decode(tip)?;
        let is_done = done.first().map_or(owed == 0, |it| it.value == owed.to_be_bytes()[..]);
        if is_done || epoch_key.closure.is_some() || epoch_key.is_blank() {
            return Ok(());
        }
        let mut sealer = Sealer::new(self, tip, began, read_log).await?;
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
    voters: usize,
    /// It is used once, when a member is first missing, and what it gives is `logged`.
    read_log: Option<ReadLog>,
    logged: Option<LoggedPuts>,
    /// What is written after this revision is left for the next call.
    began: u64,
    /// How many bytes it may add. It counts them itself, since the size that etcd reports lags.
    room: u64,
}

impl<'a> Sealer<'a> {
    async fn new(
        client: &'a Client,
        tip: &KeyValue,
        began: u64,
        read_log: ReadLog,
    ) -> anyhow::Result<Self> {
        let status = client.router.retry(GetStatus {}, Instant::now() + CALL_TIMEOUT).await?;
        let room = (status.quota_bytes / 100 * MAX_PERCENT_USED).saturating_sub(status.used_bytes);
        let same_epoch = Compare::holds(tip.key.clone(), tip.value.clone());
        let (voters, tls) = (client.router.voters().await?, client.router.tls());
        let dials = voters.iter().map(|it| timeout(DIAL_TIMEOUT, Connection::open(it, tls)));
        let members = join_all(dials).await.into_iter().flatten().flatten().collect();
        let (voters, read_log) = (voters.len(), Some(read_log));
        Ok(Self { client, same_epoch, members, voters, read_log, logged: None, began, room })
    }

    /// Returns how many companions it has put.
    async fn seal(&mut self, (key, end): Span) -> anyhow::Result<u64> {
        let (mut page, mut count) = (Range { key, end, limit: PAGE_KEYS, revision: 0 }, 0);
        loop {
            let (put, next) = self.seal_page(&page).await?;
            count += put;
            let Some(next) = next else { return Ok(count) };
            page.key = next;
        }
    }

    /// The same, and where the next page begins.
    ///
    /// A companion whose key is deleted must never follow another key of the revision that it names, or
    /// that would look damaged. So the keys of one revision are sealed in order, and none is passed over.
    async fn seal_page(&mut self, page: &Range) -> anyhow::Result<(u64, Option<Bytes>)> {
        let (found, revision) = self.client.read(page.clone()).await?;
        let next = (found.len() as u64 == page.limit).then(|| next_page(&found));
        let entries = &found[..next.unwrap_or(found.len())];
        let (mut guards, mut writes) = (Vec::new(), Vec::new());
        for entry in unsealed(entries).filter(|it| it.mod_revision <= self.began) {
            let (key, value) = late_companion(entry);
            // A newer server may have written both since.
            guards.push(Compare::written_before(key.clone(), revision + 1));
            writes.push(Op::put(key, value));
        }
        let count = writes.len() as u64;
        let bytes = writes.iter().map(|it| (it.encoded_len() + KEY_OVERHEAD_BYTES) as u64).sum();
        self.room =
            self.room.checked_sub(bytes).context("the store is too full; raise --quota-mib")?;
        for key in leftovers(entries) {
            guards.push(Compare::written_before(key.clone(), revision + 1));
            writes.push(Op::delete(key));
        }
        if !writes.is_empty() {
            found.iter().try_for_each(verify)?;
            verify_companions(found.iter())?;
            self.confirm(Range { revision, ..page.clone() }, &found).await?;
            self.ask_log(entries).await?;
            self.write(guards, writes).await?;
        }
        Ok((count, next.map(|next| found[next].key.clone())))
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
        ensure!(self.members.len() > self.voters / 2, "too few members answer");
        Ok(())
    }

    /// Fails if a member is missing, and a whole log lacks the put of an entry that is to be sealed.
    async fn ask_log(&mut self, entries: &[KeyValue]) -> anyhow::Result<()> {
        if let Some(read) = self.read_log.take_if(|_| self.members.len() < self.voters) {
            let status = self.client.router.retry(GetStatus {}, Instant::now() + CALL_TIMEOUT);
            let applied = status.await?.applied_index;
            self.logged = read(applied).await;
        }
        let Some(logged) = &self.logged else { return Ok(()) };
        ensure!(
            unsealed(entries).all(|it| it.mod_revision > self.began || logged.has(it)),
            "a value is not in this member's log, and may be damaged; start the missing member"
        );
        Ok(())
    }

    async fn write(&self, mut guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<()> {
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

#[cfg(test)]
mod tests {
    use meshgate_model::Epoch;

    use super::*;
    use crate::Store;
    use crate::testing::{Etcd, count_unsealed};

    #[tokio::test]
    async fn a_write_between_two_pages_and_a_deletion_do_not_look_like_damage() {
        let etcd = Etcd::start().await.unwrap();
        let store = Store::connect(&etcd.args()).await.unwrap();
        let (client, keys) = (&*store.client, store.client.keys.epoch(Epoch(0)));
        let as_first_release = async |mut writes: Vec<Op>| {
            writes.push(Op::put(client.keys.epoch_key(), "0"));
            let txn = Txn { guards: Vec::new(), writes };
            client.router.retry(txn, Instant::now() + 6 * CALL_TIMEOUT).await.unwrap();
        };
        let put = |name| Op::put(keys.global(name), name);
        as_first_release(vec![put("a"), put("c")]).await;

        let (tip, began) = client.read(Range::key(client.keys.epoch_key())).await.unwrap();
        let no_log: ReadLog = Arc::new(|_| Box::pin(async { None }));
        let mut sealer = Sealer::new(client, &tip[0], began, no_log.clone()).await.unwrap();
        let (key, end) = keys.everything();
        let first = Range { key, end: end.clone(), limit: 2, revision: 0 };
        let next = sealer.seal_page(&first).await.unwrap().1.unwrap();
        as_first_release(vec![put("b"), put("c")]).await;
        sealer.seal((next, end)).await.unwrap();
        as_first_release(vec![Op::delete(keys.global("c"))]).await;

        assert_eq!(store.snapshot().await.unwrap().globals.len(), 2);
        client.seal_old_keys(no_log).await.unwrap();
        assert_eq!(count_unsealed(&store).await.unwrap(), 0);
    }
}
