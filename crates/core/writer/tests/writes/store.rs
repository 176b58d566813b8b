//! The store's contract, in memory.

use std::collections::BTreeMap;

use meshgate_model::*;

#[derive(Clone, Default)]
pub struct Store {
    pub revision: Revision,
    pub log: Vec<Commit>,
    pub globals: BTreeMap<String, Vec<u8>>,
    pub tenants: BTreeMap<TenantId, (Head, BTreeMap<Id, Record>)>,
    marks: BTreeMap<TenantId, u64>,
}

impl Store {
    pub const MAX_RECORDS: usize = 1000;

    pub fn commit(&mut self, transaction: &Transaction) -> Outcome {
        if transaction.changes.iter().any(|change| change.records.len() > Self::MAX_RECORDS) {
            return Outcome::Refused(Refusal::TooLarge);
        }
        let version = |id| self.tenants.get(id).map_or(Version::ZERO, |(head, _)| head.version);
        let epoch = self.revision.epoch();
        let holds = transaction.basis.epoch() == epoch
            && transaction.changes.iter().all(|c| version(&c.tenant).next(epoch) == c.head.version)
            && transaction.unchanged.iter().all(|(id, expected)| version(id) == *expected)
            && transaction
                .global_guards
                .iter()
                .all(|(k, value)| self.globals.get(k) == value.as_ref());
        let has = |id, (head, mark): &(Head, u64)| {
            self.marks.get(&id) == Some(mark) && self.tenants[&id].0 == *head
        };
        let is_linked = |it: &Link| it.follows.as_ref().is_none_or(|to| has(it.tenant, to));
        if !holds || !transaction.links.iter().all(is_linked) {
            return Outcome::Conflict;
        }
        for change in &transaction.changes {
            let (head, records) = self.tenants.entry(change.tenant).or_default();
            *head = change.head.clone();
            let link = transaction.links.iter().find(|it| it.tenant == change.tenant);
            set(&mut self.marks, &change.tenant, &link.map(|it| it.mark));
            change.records.iter().for_each(|(id, record)| set(records, id, record));
        }
        transaction.globals.iter().for_each(|(key, value)| set(&mut self.globals, key, value));
        self.revision.0 += 1;
        let (changes, globals) = (transaction.changes.clone(), transaction.globals.clone());
        self.log.push(Commit { revision: self.revision, changes, globals });
        Outcome::Saved(self.revision)
    }

    pub fn snapshot(&self) -> Snapshot {
        let tenants = self.tenants.iter().map(|(&tenant, (head, records))| {
            let records = records.iter().map(|(&id, record)| (id, Some(record.clone()))).collect();
            Change { tenant, head: head.clone(), records }
        });
        let globals = self.globals.clone().into_iter().collect();
        Snapshot { revision: self.revision, tenants: tenants.collect(), globals }
    }

    /// The same as `meshgate restore` does it, over a store that is still `live` or has been wiped.
    pub fn restored_over(self, live: Option<&Self>) -> Self {
        let live = restore::kept_part(&live.map(Self::snapshot).unwrap_or_default().tenants);
        let mut store = self.restored();
        for it in restore::merge(store.snapshot().tenants, &live, store.revision.epoch(), 1) {
            let records = it.records.into_iter().map(|(id, record)| (id, record.unwrap()));
            store.tenants.insert(it.tenant, (it.head, records.collect()));
        }
        store
    }

    /// The same, by a restore that found no port to erase. So no host is waited for.
    pub fn restored_whole(self) -> Self {
        let (old, mut store) = (self.snapshot(), self.restored());
        for write in meshgate_writer::account_for_epoch(&old, &store.snapshot()).unwrap() {
            assert!(matches!(store.commit(&write), Outcome::Saved(_)));
        }
        store
    }

    /// As release 0.1.0 writes it.
    pub fn without_escrow(mut self) -> Self {
        self.tenants.values_mut().for_each(|(head, _)| head.escrow = None);
        self
    }

    /// This state as a backup, restored in the next epoch.
    pub fn restored(mut self) -> Self {
        let epoch = Epoch(self.revision.epoch().0 + 1);
        self.revision = Revision::new(epoch, 1);
        self.log.clear();
        self.tenants.values_mut().for_each(|(head, _)| head.version = Version::new(epoch, 1));
        self
    }
}

fn set<K: Ord + Clone, V: Clone>(map: &mut BTreeMap<K, V>, key: &K, value: &Option<V>) {
    match value {
        Some(value) => map.insert(key.clone(), value.clone()),
        None => map.remove(key),
    };
}
