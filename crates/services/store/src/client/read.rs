//! Linearizable reads: of the epoch key, and of everything.

use std::pin::pin;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use meshgate_model::{Change, DecodeError, Epoch, Id, Snapshot, TenantId};
use tokio::time::{Instant, timeout};

use super::checksum::{accompanied, read_both, unsealed, verify, verify_companions, write_both};
use super::keys::{Closure, EpochKey, EpochKeys, Key, Span, decode_head, decode_record};
use super::line::Line;
use super::router::SUSPECT_AFTER;
use super::second_opinion::SecondOpinion;
use super::{Client, TIMEOUT, TRUSTED_FOR, Unavailable, quorum};
use crate::etcd::kv::{Compare, KeyValue, Range, Ranged, Txn};

const PAGE_KEYS: u64 = 10_000;
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// More would take the leader's cores from writes when many readers start at once.
const PARALLEL_PAGES: usize = 4;
const PARALLEL_KEYS: usize = 64;

/// The epoch key's value, and a revision of etcd at which it had that value.
#[derive(Clone, Copy)]
pub(crate) struct TipRead {
    pub epoch_key: EpochKey,
    pub etcd_revision: u64,
}

impl Client {
    /// Fails while the store is closed.
    pub async fn epoch_key(&self) -> Result<TipRead, Unavailable> {
        let read = self.tip().await?;
        *self.closure.lock() = read.epoch_key.closure;
        read.epoch_key.closure.map_or(Ok(read), |why| Err(Unavailable(why.to_string())))
    }

    pub fn has_worked_lately(&self) -> bool {
        self.confirmed_at.lock().is_some_and(|at| at.elapsed() < TRUSTED_FOR)
    }

    /// The same as [`epoch_key`](Self::epoch_key), in one round trip if all is well. That shows the
    /// key to be current, but not that the members can still hear each other, or save anything.
    pub async fn epoch_key_quickly(&self) -> Result<TipRead, Unavailable> {
        let quick = async {
            if !self.has_worked_lately() || self.closure.lock().is_some() {
                return None;
            }
            let read = quorum::read(&self.router, read_both(self.keys.epoch_key())).await?;
            decode_tip(&read)?.ok().filter(|it| it.epoch_key.closure.is_none())
        };
        let mut quick = pin!(quick.fuse());
        if let Ok(Some(read)) = timeout(SUSPECT_AFTER, &mut quick).await {
            return Ok(read);
        }
        tokio::select! { Some(read) = quick => Ok(read), read = self.epoch_key() => read }
    }

    /// Closes the store, unless it has left the epoch of `tip`, or has been closed since.
    pub async fn close(&self, tip: EpochKey, why: Closure) -> Result<(), Unavailable> {
        self.close_with(tip, why, Txn { guards: Vec::new(), writes: Vec::new() }).await
    }

    /// The same, with further guards and writes in that transaction.
    pub async fn close_with(
        &self,
        tip: EpochKey,
        why: Closure,
        Txn { mut guards, mut writes }: Txn,
    ) -> Result<(), Unavailable> {
        let key = self.keys.epoch_key();
        guards.push(Compare::holds(key.clone(), tip.value_with(tip.closure)));
        writes.extend(write_both(key, Some(&tip.value_with(Some(why)))));
        self.router.retry(Txn { guards, writes }, Instant::now() + TIMEOUT).await.map(drop)
    }

    /// The epoch key, even of a closed store. The first reader of a new store creates it.
    pub async fn tip(&self) -> Result<TipRead, Unavailable> {
        let began = Instant::now();
        let deadline = began + TIMEOUT;
        loop {
            let read = self.router.retry(read_both(self.keys.epoch_key()), deadline).await?;
            *self.confirmed_at.lock() = Some(began);
            if let Some(tip) = decode_tip(&read) {
                return tip.map_err(|error| Unavailable(error.to_string()));
            }
            let guards = vec![Compare::absent(self.keys.epoch_key())];
            let writes = write_both(self.keys.epoch_key(), Some(&EpochKey::value(Epoch(0)))).into();
            self.router.retry(Txn { guards, writes }, deadline).await?;
        }
    }

    /// An epoch that nobody else writes.
    pub async fn read_epoch(&self, epoch: Epoch) -> anyhow::Result<Snapshot> {
        let line = Line::open(&self.router).await?;
        line.unless_silent(read_pages(&line, &SecondOpinion::new(None), &self.keys.epoch(epoch)))
            .await
    }

    /// The whole fleet, and the keyrings of these tenants, each as it is now.
    pub async fn read_kept(&self, epoch: Epoch, tenants: &[Change]) -> anyhow::Result<Vec<Change>> {
        let (keys, mut fleet) = (self.keys.epoch(epoch), Snapshot::default());
        let at = self.tip().await?.etcd_revision;
        let line = Line::open(&self.router).await?;
        let entries =
            line.unless_silent(read_span(&line, keys.tenant(TenantId::FLEET), at)).await?;
        add_slice(&mut fleet, &keys, &entries)?;
        let keyring = async |tenant| {
            let read = read_both(keys.record(tenant, Id::SECRET));
            let Ranged { found, header, .. } =
                self.router.retry(read, Instant::now() + PAGE_TIMEOUT).await?;
            verify_companions(found.iter())?;
            let record = found.first().filter(|it| accompanied(&it.key).is_none());
            let record = record.map(decode_record).transpose()?;
            let records = record.map(|record| (Id::SECRET, Some(record))).into_iter().collect();
            let old = unsealed(&found).next().map(|it| (it.clone(), header.revision));
            anyhow::Ok((Change { tenant, records, ..Change::default() }, old))
        };
        let ids = tenants.iter().map(|it| it.tenant).filter(|&id| id != TenantId::FLEET);
        let reads: Vec<_> = ids.map(keyring).collect();
        let (keyrings, old): (Vec<_>, Vec<_>) =
            stream::iter(reads).buffered(PARALLEL_KEYS).try_collect().await?;
        let old = old.iter().flatten().map(|(entry, at)| (entry, *at));
        self.confirm(&Vec::from_iter(unsealed(&entries).map(|it| (it, at)).chain(old))).await?;
        Ok([fleet.tenants, keyrings].concat())
    }
}

/// `None` if there is no epoch key.
fn decode_tip(read: &Ranged) -> Option<Result<TipRead, DecodeError>> {
    let entry = read.found.first().filter(|it| accompanied(&it.key).is_none())?;
    let epoch_key = verify_companions(read.found.iter()).and_then(|()| EpochKey::decode(entry));
    Some(epoch_key.map(|epoch_key| TipRead { epoch_key, etcd_revision: read.header.revision }))
}

/// Every key of an epoch, each as it was at some moment.
pub(super) async fn read_pages(
    line: &Line<'_>,
    second: &SecondOpinion<'_>,
    keys: &EpochKeys,
) -> anyhow::Result<Snapshot> {
    let mut snapshot = Snapshot::default();
    let mut slices =
        stream::iter(keys.slices()).map(|slice| second.read(line, slice)).buffered(PARALLEL_PAGES);
    while let Some(entries) = slices.try_next().await? {
        add_slice(&mut snapshot, keys, &entries)?;
    }
    Ok(snapshot)
}

pub(super) async fn read_span(
    line: &Line<'_>,
    span: Span,
    revision: u64,
) -> anyhow::Result<Vec<KeyValue>> {
    let mut page = Range { key: span.0, end: span.1, limit: PAGE_KEYS, revision };
    let mut entries = Vec::new();
    loop {
        let read = line.read(page.clone()).await?;
        entries.extend(read.found);
        match entries.last() {
            Some(last) if read.more => page.key = [&last.key[..], &[0]].concat().into(),
            _ => return Ok(entries),
        }
    }
}

/// Checks and adds all the keys of some tenants, which are in order.
pub(super) fn add_slice(
    snapshot: &mut Snapshot,
    keys: &EpochKeys,
    entries: &[KeyValue],
) -> Result<(), DecodeError> {
    verify_companions(entries.iter())?;
    entries.iter().try_for_each(|entry| add(snapshot, keys, entry))
}

/// Entries come in key order, so a tenant's head comes just before its records.
pub(super) fn add(
    snapshot: &mut Snapshot,
    keys: &EpochKeys,
    entry: &KeyValue,
) -> Result<(), DecodeError> {
    match keys.parse(&entry.key) {
        Some(Key::Head(tenant)) => {
            let (head, _) = decode_head(entry)?;
            snapshot.tenants.push(Change { tenant, head, records: Vec::new() });
        }
        Some(Key::Record(tenant, id)) => {
            let owner = snapshot.tenants.last_mut().filter(|last| last.tenant == tenant);
            let record = decode_record(entry)?;
            owner.ok_or(DecodeError::Damaged)?.records.push((id, Some(record)));
        }
        Some(Key::Global(name)) => snapshot.globals.push((name.into(), entry.value.to_vec())),
        // It may be a record whose key is damaged.
        None => verify(entry)?,
    }
    Ok(())
}
