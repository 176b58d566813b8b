//! Turns watch events into commits, and checks that they continue what was handed out before.

use std::collections::BTreeMap;

use meshgate_model::{
    Change, Commit, DecodeError, Revision, Snapshot, TenantId, Version, decode_stored,
};

use super::keys::{EpochKeys, Key, Keys, Tip, decode_head};
use crate::etcd::kv::Event;

/// Why a feed cannot go on from where it is.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Break {
    #[error("the store was restored into a new epoch")]
    NewEpoch,
    #[error("the store compacted changes that were not read yet")]
    Compacted,
    #[error("the watch missed a transaction")]
    Gap,
    #[error("the watch missed a version of tenant {0}")]
    TenantGap(TenantId),
    #[error(
        "the store has lost changes that it once held, so it is ignored; \
         `meshgate restore` starts a new epoch that everything follows"
    )]
    WentBack,
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
}

/// Where a feed is.
pub(super) struct History {
    tip_key: bytes::Bytes,
    keys: EpochKeys,
    tip: Tip,
    versions: BTreeMap<TenantId, Version>,
}

impl History {
    pub fn new(keys: &Keys, tip: Tip, snapshot: &Snapshot) -> Self {
        let versions = snapshot.tenants.iter().map(|all| (all.tenant, all.head.version)).collect();
        Self { tip_key: keys.tip(), keys: keys.epoch(tip.revision.epoch()), tip, versions }
    }

    pub fn revision(&self) -> Revision {
        self.tip.revision
    }

    /// Revisions alone cannot show this: a store that lost its data uses them again.
    pub fn continues(&self, earlier: &Self) -> bool {
        let kept = |(tenant, version)| self.versions.get(tenant) >= Some(version);
        self.revision().epoch() > earlier.revision().epoch()
            || self.revision() >= earlier.revision() && earlier.versions.iter().all(kept)
    }

    /// Takes all the events of one revision. Those of a restore in progress make no commit.
    pub fn advance(&mut self, events: &[Event]) -> Result<Option<Commit>, Break> {
        let Some(tip) = events.iter().find(|event| event.entry.key == self.tip_key) else {
            let ours = events.iter().any(|event| self.keys.parse(&event.entry.key).is_some());
            return if ours { Err(Break::Gap) } else { Ok(None) };
        };
        let tip = Tip::decode(&tip.entry)?;
        if tip.revision.epoch() != self.revision().epoch() {
            return Err(Break::NewEpoch);
        }
        if tip.count != self.tip.count + 1 {
            return Err(Break::Gap);
        }
        let commit = self.decode(tip.revision, events)?;
        for change in &commit.changes {
            let held = self.versions.get(&change.tenant).copied().unwrap_or_default();
            if change.head.version != held.next(tip.revision.epoch()) {
                return Err(Break::TenantGap(change.tenant));
            }
        }
        self.versions.extend(commit.changes.iter().map(|new| (new.tenant, new.head.version)));
        self.tip = tip;
        Ok(Some(commit))
    }

    /// Events keep the order of their transaction, in which a head comes before its records.
    fn decode(&self, revision: Revision, events: &[Event]) -> Result<Commit, Break> {
        let mut commit = Commit { revision, ..Commit::default() };
        for Event { deleted, entry } in events {
            let value = (!deleted).then_some(&entry.value[..]);
            match self.keys.parse(&entry.key) {
                Some(Key::Head(tenant)) => {
                    let (head, _) = decode_head(&entry.value)?;
                    commit.changes.push(Change { tenant, head, records: Vec::new() });
                }
                Some(Key::Record(tenant, id)) => {
                    let change = commit.changes.last_mut().filter(|last| last.tenant == tenant);
                    let record = value.map(decode_stored).transpose()?;
                    change.ok_or(Break::TenantGap(tenant))?.records.push((id, record));
                }
                Some(Key::Side(name)) => commit.side.push((name.into(), value.map(Vec::from))),
                None => {}
            }
        }
        Ok(commit)
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Epoch, Head};

    use super::*;
    use crate::client::keys::encode_head;
    use crate::etcd::kv::KeyValue;

    const TENANT: TenantId = TenantId(7);

    fn empty() -> History {
        History::new(&Keys::new("/m"), Tip::default(), &Snapshot::default())
    }

    /// The events of the `count`th transaction, which writes `version` of the tenant.
    fn transaction(count: u64, version: u64) -> Vec<Event> {
        let keys = Keys::new("/m");
        let head = Head { version: Version(version), ..Head::default() };
        let head = (keys.epoch(Epoch(0)).head(TENANT), encode_head(&head, [0; 8]).into());
        let entry = |(key, value)| KeyValue { key, value, mod_revision: count * 10, puts: count };
        let entries = [(keys.tip(), Tip::value(Epoch(0))), head].map(entry);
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
        wiped.tip.revision = Revision(99);
        assert!(held.continues(&empty()));
        assert!(!wiped.continues(&held));
        wiped.tip.revision = Revision::new(Epoch(1), 2);
        assert!(wiped.continues(&held));
    }
}
