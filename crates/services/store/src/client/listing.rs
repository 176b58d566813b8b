//! The quick way to read everything: one member lists an epoch, and a second gives only the hash of its own listing.
//!
//! It is believed only if the two agree. In any other case the epoch is [read in ranges](super::read::read_pages), which
//! every etcd serves, which can take any time, and which shows what two members differ in.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use meshgate_model::{DecodeError, Id, Snapshot, TenantId};

use super::Client;
use super::checksum::{accompanied, verify_companions};
use super::keys::{EpochKeys, Key};
use super::line::Line;
use super::read::{add, add_slice};
use super::second_opinion::SecondOpinion;
use crate::etcd::kv::KeyValue;
use crate::etcd::listing::List;
use crate::side_by_side;

/// Every key of an epoch, as of this revision of etcd.
pub(super) async fn read_listing(
    line: &Line<'_>,
    second: &SecondOpinion<'_>,
    keys: &EpochKeys,
    revision: u64,
) -> anyhow::Result<Snapshot> {
    let (key, end) = keys.everything();
    let entries = List { key, end, revision, hash_only: false };
    let hash = List { hash_only: true, ..entries.clone() };
    let mut sorter = Sorter::default();
    let file = |entry| sorter.file(keys, entry);
    let theirs = second.ask(|line| list(line, hash, drop));
    let (theirs, ours) = tokio::try_join!(theirs, list(line, entries, file))?;
    ensure!(ours == theirs, "two members list different keys");
    let keys = keys.clone();
    let decoded = tokio::task::spawn_blocking(move || sorter.decode(&keys));
    Ok(line.while_asking_nothing(decoded).await??)
}

impl Client {
    /// For tests: the listing of the store as it is now, with nothing to fall back on.
    pub async fn list(&self) -> anyhow::Result<Snapshot> {
        let (tip, line) = (self.tip().await?, Line::open(&self.router).await?);
        let (others, keys) = (line.others().await, self.keys.epoch(tip.epoch_key.revision.epoch()));
        read_listing(&line, &SecondOpinion::new(others.first()), &keys, tip.etcd_revision).await
    }
}

/// Returns the hash.
async fn list(line: &Line<'_>, list: List, mut take: impl FnMut(KeyValue)) -> anyhow::Result<u32> {
    let mut pages = line.connection.list(list).await?;
    loop {
        let page = pages.message().await?.context("the listing was cut short")?;
        page.found.into_iter().for_each(&mut take);
        if !page.more {
            return Ok(page.hash);
        }
    }
}

/// Puts entries into the order of their keys. Comparing the keys themselves would wait for memory most of the time.
#[derive(Default)]
struct Sorter {
    /// Each entry with its record, unless it is the head, and whether it is a companion.
    tenants: BTreeMap<TenantId, Vec<(Place, KeyValue)>>,
    others: Vec<KeyValue>,
}

type Place = (Option<Id>, bool);

impl Sorter {
    fn file(&mut self, keys: &EpochKeys, entry: KeyValue) {
        let owner = accompanied(&entry.key);
        let (tenant, id) = match keys.parse(owner.unwrap_or(&entry.key)) {
            Some(Key::Head(tenant)) => (tenant, None),
            Some(Key::Record(tenant, id)) => (tenant, Some(id)),
            Some(Key::Global(_)) | None => return self.others.push(entry),
        };
        let place = (id, owner.is_some());
        self.tenants.entry(tenant).or_default().push((place, entry));
    }

    fn decode(mut self, keys: &EpochKeys) -> Result<Snapshot, DecodeError> {
        let decode = |mut entries: Vec<(Place, KeyValue)>| {
            let mut part = Snapshot::default();
            entries.sort_unstable_by_key(|(place, _)| *place);
            verify_companions(entries.iter().map(|(_, entry)| entry))?;
            for (at, (_, entry)) in entries.iter().enumerate() {
                add(&mut part, keys, entry)?;
                part.tenants
                    .iter_mut()
                    .for_each(|it| it.records.reserve_exact(entries.len() - 1 - at));
            }
            Ok::<_, DecodeError>(part.tenants)
        };
        let mut snapshot = Snapshot::default();
        self.others.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        add_slice(&mut snapshot, keys, &self.others)?;
        for tenant in side_by_side(self.tenants.into_values().collect(), Vec::len, decode) {
            snapshot.tenants.extend(tenant?);
        }
        Ok(snapshot)
    }
}
