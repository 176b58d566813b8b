//! Reading everything, as of one moment, at any speed.
//!
//! A full store keeps only seconds of history, so no revision lasts for a long read. Each page is
//! therefore read as it is then, while a watch notes every key that changes. Those keys are put right
//! at the end, and the result is the store as of the last change that the watch gave.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use meshgate_model::{Change, DecodeError, Snapshot};
use tokio::time::timeout;

use super::Client;
use super::checksum::{accompanied, read_both, verify_companions};
use super::history::{Break, verify_events};
use super::keys::{EpochKey, EpochKeys, Key};
use super::line::Line;
use super::listing::read_listing;
use super::read::{TipRead, add, read_pages};
use super::router::{Router, Unavailable};
use super::second_opinion::{NO_SECOND_MEMBER, SecondOpinion};
use crate::etcd::kv::{Event, KeyValue, Range, Watch};

const FOLLOWER_PATIENCE: Duration = Duration::from_millis(250);

impl Client {
    /// The store at some moment after `from` was read, and the epoch key of that moment.
    pub async fn snapshot(&self, from: TipRead) -> anyhow::Result<(Snapshot, TipRead)> {
        if let Some(read) = self.snapshot_by(&self.router, from, true).await? {
            return Ok(read);
        }
        // Few readers come here, so few need to reach the addresses that the members give.
        let voters = self.router.voters().await?;
        let read = if voters.len() == 1 {
            self.snapshot_by(&self.router, from, false).await?
        } else {
            let listed = Router::start(voters, self.router.tls().clone());
            match self.snapshot_by(&listed, from, true).await {
                Err(error) if error.is::<Unavailable>() => None,
                read => read?,
            }
        };
        read.context(NO_SECOND_MEMBER)
    }

    /// `None` if it `needs_proof`, and has only one member's word for a key without a checksum.
    async fn snapshot_by(
        &self,
        router: &Router,
        from: TipRead,
        needs_proof: bool,
    ) -> anyhow::Result<Option<(Snapshot, TipRead)>> {
        let first = Line::open(router).await?;
        let others = first.others().await;
        let mut lines: Vec<_> = [&first].into_iter().chain(&others).collect();
        // A long read holds up a member's writes, so the leader is spared it if two others will do.
        let followers = Vec::from_iter(lines.iter().copied().filter(|it| !it.is_leader()).take(2));
        if followers.len() == 2 && self.can_read(&followers).await {
            lines.sort_by_key(|line| line.is_leader());
        }
        // The first two members that agree are believed.
        let mut pairs = Vec::from_iter(others.is_empty().then_some((&first, None)));
        for (at, &second) in lines.iter().enumerate() {
            pairs.extend(lines[..at].iter().map(|&line| (line, Some(second))));
        }
        let mut is_disputed = false;
        for (line, second) in pairs {
            let second = SecondOpinion::new(second);
            let mut changes = Changes { tip: from, latest: BTreeMap::new() };
            let read = line.unless_silent(self.read_and_watch(line, &second, &mut changes)).await;
            let is_cut_short = read.as_ref().is_err_and(|error| !error.is::<DecodeError>());
            let disagrees = second.disagrees(|key| match accompanied(key) {
                // Every transaction writes that one.
                Some(key) if key == self.keys.epoch_key() => {
                    changes.tip.epoch_key.count > from.epoch_key.count
                }
                owner => changes.latest.contains_key(owner.unwrap_or(key)),
            });
            if is_cut_short || !disagrees && (second.is_complete() || !is_disputed) {
                return Ok(Some(read?).filter(|_| !(needs_proof && second.has_taken_on_trust())));
            }
            tracing::warn!("two of the store's members hold different records; asking another");
            is_disputed = true;
        }
        bail!("the store's members hold different records, so one is damaged; see their logs")
    }

    /// A member that names a leader may still be far behind it, or cut off.
    async fn can_read(&self, lines: &[&Line<'_>]) -> bool {
        let read = lines.iter().map(|line| line.read(Range::key(self.keys.epoch_key())));
        matches!(timeout(FOLLOWER_PATIENCE, try_join_all(read)).await, Ok(Ok(_)))
    }

    async fn read_and_watch(
        &self,
        line: &Line<'_>,
        second: &SecondOpinion<'_>,
        changes: &mut Changes,
    ) -> anyhow::Result<(Snapshot, TipRead)> {
        let from = changes.tip;
        let keys = self.keys.epoch(from.epoch_key.revision.epoch());
        let (key, end) = self.keys.everything();
        let watch = Watch { key, end, start_revision: from.etcd_revision + 1 };
        let mut answers = line.connection.watch(watch).await?;
        let mut next_events = async || {
            let answer = answers.message().await?.context("the watch ended")?;
            ensure!(answer.compact_revision == 0 && !answer.canceled, Break::Compacted);
            Ok(answer.events)
        };
        let tip_key = self.keys.epoch_key();
        let mut pages = pin!(async {
            // Two members would agree that the epoch which a damaged key names is empty.
            let Range { key, end, .. } = read_both(tip_key.clone());
            verify_companions(second.mind(second.read(line, (key, end))).await?.iter())?;
            let snapshot = match read_listing(line, second, &keys, from.etcd_revision).await {
                Ok(snapshot) => snapshot,
                Err(why) => {
                    tracing::debug!("reading the store in ranges: {why:#}");
                    second.mind(read_pages(line, second, &keys)).await?
                }
            };
            // No page is newer than this.
            let read = line.read(Range::key(tip_key.clone())).await?;
            let epoch_key = EpochKey::decode(read.found.first().context(Break::WentBack)?)?;
            anyhow::Ok((snapshot, TipRead { epoch_key, etcd_revision: read.header.revision }))
        });
        let (mut snapshot, end) = loop {
            tokio::select! {
                read = &mut pages => break read?,
                events = next_events() => changes.note(events?, &keys, &tip_key)?,
            }
        };
        ensure!(end.epoch_key.revision >= from.epoch_key.revision, Break::WentBack);
        let epoch = |read: TipRead| read.epoch_key.revision.epoch();
        ensure!(epoch(end) == epoch(from), Break::NewEpoch);
        while changes.tip.epoch_key.revision < end.epoch_key.revision {
            changes.note(next_events().await?, &keys, &tip_key)?;
        }
        let etcd_revision = changes.tip.etcd_revision.max(end.etcd_revision);
        changes.apply(&mut snapshot, &keys)?;
        Ok((snapshot, TipRead { etcd_revision, ..changes.tip }))
    }
}

/// What the watch has given. It holds each key once, so it grows no larger than the store.
struct Changes {
    tip: TipRead,
    latest: BTreeMap<Bytes, Event>,
}

impl Changes {
    fn note(&mut self, events: Vec<Event>, keys: &EpochKeys, tip_key: &Bytes) -> Result<(), Break> {
        verify_events(&events)?;
        for event in events {
            if event.entry.key == tip_key {
                let (before, epoch_key) = (self.tip.epoch_key, EpochKey::decode(&event.entry)?);
                if let Some(why) = epoch_key.closure {
                    return Err(Break::Closed(why));
                }
                if epoch_key.revision.epoch() != before.revision.epoch() {
                    return Err(Break::NewEpoch);
                }
                if epoch_key.count != before.count + 1 {
                    return Err(Break::Gap);
                }
                self.tip = TipRead { epoch_key, etcd_revision: event.entry.mod_revision };
            } else if keys.parse(&event.entry.key).is_some() {
                // Copies, which do not keep the whole answer in memory.
                let [key, value] =
                    [&event.entry.key, &event.entry.value].map(|it| Bytes::copy_from_slice(it));
                let entry = KeyValue { key: key.clone(), value, ..event.entry };
                self.latest.insert(key, Event { entry, deleted: event.deleted });
            }
        }
        Ok(())
    }

    fn apply(&self, snapshot: &mut Snapshot, keys: &EpochKeys) -> Result<(), DecodeError> {
        snapshot.revision = self.tip.epoch_key.revision;
        // A transaction that changes a record also writes its tenant's head, so each has one here.
        let mut newer = Snapshot::default();
        let mut puts = self.latest.values().filter(|event| !event.deleted);
        puts.try_for_each(|event| add(&mut newer, keys, &event.entry))?;
        snapshot.globals.retain(|(name, _)| !self.latest.contains_key(&keys.global(name)));
        snapshot.globals.extend(newer.globals);
        snapshot.globals.sort();
        for mut change in newer.tenants {
            match snapshot.tenants.binary_search_by_key(&change.tenant, |it| it.tenant) {
                Ok(at) => {
                    self.keep_unchanged(&mut snapshot.tenants[at], keys);
                    change.records.append(&mut snapshot.tenants[at].records);
                    change.records.sort_by_key(|(id, _)| *id);
                    snapshot.tenants[at] = change;
                }
                Err(at) => snapshot.tenants.insert(at, change),
            }
        }
        Ok(())
    }

    fn keep_unchanged(&self, read: &mut Change, keys: &EpochKeys) {
        let later = self.latest.range(keys.head(read.tenant)..).skip(1);
        let changed = later.map_while(|(key, _)| match keys.parse(key) {
            Some(Key::Record(tenant, id)) if tenant == read.tenant => Some(id),
            _ => None,
        });
        let changed: Vec<_> = changed.collect();
        read.records.retain(|(id, _)| changed.binary_search(id).is_err());
    }
}
