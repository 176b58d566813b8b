//! Turns watch events into commits, and checks that they continue what was handed out before.

use std::collections::BTreeMap;

use meshgate_model::{Change, Commit, DecodeError, Revision, Snapshot, TenantId, Version};

use super::checksum::{is_late, verify, verify_companions};
use super::keys::{Closure, EpochKey, EpochKeys, Key, Keys, decode_head, decode_record};
use crate::etcd::kv::Event;

/// Why a feed cannot go on from where it is.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Break {
    #[error("the store was restored into a new epoch")]
    NewEpoch,
    #[error("the store compacted changes that were not read yet")]
    Compacted,
    #[error("no second member confirms a change that release 0.1.0 wrote without a checksum")]
    Unconfirmed,
    #[error("the watch missed a transaction")]
    Gap,
    #[error("the watch missed a version of tenant {0}")]
    TenantGap(TenantId),
    #[error(
        "the store has lost changes that it once held, so it is ignored; \
         `meshgate restore` or `meshgate new-epoch` starts an epoch that everything follows"
    )]
    WentBack,
    #[error(transparent)]
    Closed(Closure),
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
}

/// Where a feed is.
pub(super) struct History {
    tip_key: bytes::Bytes,
    keys: EpochKeys,
    epoch_key: EpochKey,
    versions: BTreeMap<TenantId, Version>,
}

impl History {
    pub fn new(keys: &Keys, epoch_key: EpochKey, snapshot: &Snapshot) -> Self {
        let versions = snapshot.tenants.iter().map(|all| (all.tenant, all.head.version)).collect();
        Self {
            tip_key: keys.epoch_key(),
            keys: keys.epoch(epoch_key.revision.epoch()),
            epoch_key,
            versions,
        }
    }

    /// One of which only the end is known.
    pub fn up_to(keys: &Keys, revision: Revision) -> Self {
        Self::new(keys, EpochKey { revision, ..EpochKey::default() }, &Snapshot::default())
    }

    pub fn revision(&self) -> Revision {
        self.epoch_key.revision
    }

    /// Revisions alone cannot show this: a store that lost its data uses them again.
    pub fn continues(&self, earlier: &Self) -> bool {
        let kept = |(tenant, version)| self.versions.get(tenant) >= Some(version);
        self.revision().epoch() > earlier.revision().epoch()
            || self.revision() >= earlier.revision() && earlier.versions.iter().all(kept)
    }

    /// Takes all the events of one revision. Those of a restore in progress make no commit.
    pub fn advance(&mut self, events: &[Event]) -> Result<Option<Commit>, Break> {
        verify_events(events)?;
        let Some(epoch_key) = events.iter().find(|event| event.entry.key == self.tip_key) else {
            let ours = events.iter().any(|event| self.keys.parse(&event.entry.key).is_some());
            return if ours { Err(Break::Gap) } else { Ok(None) };
        };
        let epoch_key = EpochKey::decode(&epoch_key.entry)?;
        if let Some(why) = epoch_key.closure {
            return Err(Break::Closed(why));
        }
        if epoch_key.revision.epoch() != self.revision().epoch() {
            return Err(Break::NewEpoch);
        }
        if epoch_key.count != self.epoch_key.count + 1 {
            return Err(Break::Gap);
        }
        let commit = self.decode(epoch_key.revision, events)?;
        for change in &commit.changes {
            let held = self.versions.get(&change.tenant).copied().unwrap_or_default();
            if change.head.version != held.next(epoch_key.revision.epoch()) {
                return Err(Break::TenantGap(change.tenant));
            }
        }
        self.versions.extend(commit.changes.iter().map(|new| (new.tenant, new.head.version)));
        self.epoch_key = epoch_key;
        Ok(Some(commit))
    }

    /// Events keep the order of their transaction, in which a head comes before its records.
    fn decode(&self, revision: Revision, events: &[Event]) -> Result<Commit, Break> {
        let mut commit = Commit { revision, ..Commit::default() };
        for Event { deleted, entry } in events {
            let value = (!deleted).then_some(&entry.value[..]);
            match self.keys.parse(&entry.key) {
                Some(Key::Head(tenant)) => {
                    let (head, _) = decode_head(entry)?;
                    commit.changes.push(Change { tenant, head, records: Vec::new() });
                }
                Some(Key::Record(tenant, id)) => {
                    let change = commit.changes.last_mut().filter(|last| last.tenant == tenant);
                    let record = value.map(|_| decode_record(entry)).transpose()?;
                    change.ok_or(Break::TenantGap(tenant))?.records.push((id, record));
                }
                Some(Key::Global(name)) => commit.globals.push((name.into(), value.map(Vec::from))),
                None => {}
            }
        }
        Ok(commit)
    }
}

/// A watch that is behind is served from the database.
pub(super) fn verify_events(events: &[Event]) -> Result<(), DecodeError> {
    let puts = events.iter().filter(|event| !event.deleted).map(|event| &event.entry);
    puts.clone().try_for_each(verify)?;
    // The key of a late companion was written long before.
    verify_companions(puts.filter(|entry| !is_late(entry)))
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Epoch, Head};

    use super::*;
    use crate::client::keys::encode_head;
    use crate::etcd::kv::KeyValue;

    const TENANT: TenantId = TenantId(7);

    fn empty() -> History {
        History::new(&Keys::new("/m"), EpochKey::default(), &Snapshot::default())
    }

    /// The events of the `count`th transaction, which writes `version` of the tenant.
    fn transaction(count: u64, version: u64) -> Vec<Event> {
        let keys = Keys::new("/m");
        let head = Head { version: Version(version), ..Head::default() };
        let key = keys.epoch(Epoch(0)).head(TENANT);
        let head = (key.clone(), encode_head(&key, &head, [0; 8]).into());
        let entry = |(key, value)| KeyValue { key, value, mod_revision: count * 10, puts: count };
        let entries = [(keys.epoch_key(), EpochKey::value(Epoch(0))), head].map(entry);
        entries.map(|entry| Event { deleted: false, entry }).into()
    }

    #[test]
    fn missed_and_repeated_events_break_the_feed() {
        let mut history = empty();
        assert_eq!(history.advance(&transaction(1, 1)).unwrap().unwrap().revision, Revision(10));
        assert_eq!(history.advance(&transaction(1, 1)), Err(Break::Gap));
        assert_eq!(history.advance(&transaction(3, 2)), Err(Break::Gap));
        assert_eq!(history.advance(&transaction(2, 2)[1..]), Err(Break::Gap));
        assert_eq!(history.advance(&transaction(2, 3)), Err(Break::TenantGap(TENANT)));
        assert!(history.advance(&transaction(2, 2)).is_ok());
    }

    #[test]
    fn a_store_that_lost_a_version_is_not_followed_until_a_new_epoch() {
        let mut held = empty();
        held.advance(&transaction(1, 1)).unwrap();
        let mut wiped = empty();
        wiped.epoch_key.revision = Revision(99);
        assert!(held.continues(&empty()));
        assert!(!wiped.continues(&held));
        wiped.epoch_key.revision = Revision::new(Epoch(1), 2);
        assert!(wiped.continues(&held));
    }
}
