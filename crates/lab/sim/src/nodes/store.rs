//! The store's contract, and the ways in which it may be slow or silent within that.
//!
//! Replication is not modelled: real members are tested against recorded histories instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use meshgate_model::{
    Change, Commit, Epoch, Head, Id, Outcome, Record, Refusal, Revision, Snapshot, TenantId,
    Transaction, Version,
};
use meshgate_sync::timing::Now;
use meshgate_writer::{View, account_for_epoch};
use rand::Rng;

use super::{Io, Message, Observation, Process};
use crate::scenario::{Fault, Fleet, Kind, Node, RandomExt, ms};

const FRESH_PERIOD: Duration = ms(200);

#[derive(Clone, Default)]
struct Contents {
    revision: Revision,
    tenants: BTreeMap<TenantId, (Head, BTreeMap<Id, Record>)>,
    globals: BTreeMap<String, Vec<u8>>,
}

#[derive(Default)]
pub struct Store {
    contents: Contents,
    backup: Contents,
    watchers: BTreeSet<Node>,
    /// Requests that wait for a leader, each with the time before which it is not taken up.
    waiting: Vec<(Now, Node, Message)>,
    /// How many faults of each sort are in force.
    leaderless: u32,
    lossy: u32,
    next_fresh: Now,
    skips_epochs: bool,
    /// A restore reads the store that it replaces. Otherwise that is lost.
    sees_erased: bool,
}

impl Store {
    pub fn new(fleet: Fleet) -> Self {
        Self {
            skips_epochs: fleet.skips_epochs,
            sees_erased: fleet.kind == Kind::Borders,
            ..Self::default()
        }
    }

    pub fn begin(&mut self, fault: &Fault) {
        match fault {
            Fault::Election | Fault::NoMajority => self.leaderless += 1,
            Fault::LostReplies => self.lossy += 1,
            Fault::Compaction(node) => _ = self.watchers.remove(node),
            Fault::Restore => self.backup = self.contents.clone(),
            _ => {}
        }
    }

    pub fn end(&mut self, fault: &Fault, io: &mut Io) {
        match fault {
            Fault::Election | Fault::NoMajority => self.leaderless -= 1,
            Fault::LostReplies => self.lossy -= 1,
            Fault::Compaction(node) => self.receive(*node, Message::Watch, io),
            Fault::Restore => self.restore(io),
            _ => {}
        }
    }

    /// Applies a transaction, if its guards hold.
    pub fn commit(&mut self, transaction: Transaction, io: &mut Io) -> Outcome {
        if !self.contents.allows(&transaction) {
            return Outcome::Conflict;
        }
        let commit = Rc::new(self.contents.apply(transaction));
        self.watchers.iter().for_each(|&node| io.send(node, Message::Committed(commit.clone())));
        io.show(Observation::Saved(commit));
        Outcome::Saved(self.contents.revision)
    }

    fn restore(&mut self, io: &mut Io) {
        let step = if self.skips_epochs { io.random.among([1, 2, 30, 500_000]) } else { 1 };
        let epoch = Epoch(self.contents.revision.epoch().0 + step);
        let erased = self.contents.snapshot();
        self.contents = std::mem::take(&mut self.backup);
        if let Some(live) = self.sees_erased.then(|| View::of(&erased).ok()).flatten() {
            let mut backup = Snapshot::clone(&self.contents.snapshot());
            live.annotate(&mut backup);
            for Change { tenant, head, records } in backup.tenants {
                let records = records.into_iter().filter_map(|(id, it)| Some((id, it?)));
                self.contents.tenants.insert(tenant, (head, records.collect()));
            }
        }
        let taken = std::mem::replace(&mut self.contents.revision, Revision::new(epoch, 1));
        for (head, _) in self.contents.tenants.values_mut() {
            head.version = Version::new(epoch, 1);
        }
        let snapshot = self.contents.snapshot();
        self.watchers.iter().for_each(|&node| io.send(node, Message::Reset(snapshot.clone())));
        let accounts = self.sees_erased.then(|| account_for_epoch(&erased, &snapshot));
        io.show(Observation::Restored(snapshot, taken));
        accounts.into_iter().flatten().flatten().for_each(|it| _ = self.commit(it, io));
    }

    fn serve(&mut self, from: Node, request: Message, io: &mut Io) {
        let reply = match request {
            Message::Watch => {
                self.watchers.insert(from);
                Message::Reset(self.contents.snapshot())
            }
            Message::Confirm(number) => Message::Confirmed(number, Some(self.contents.revision)),
            Message::Commit(number, transaction) => {
                let outcome = self.commit(*transaction, io);
                let is_lost = self.lossy > 0 && io.random.random();
                Message::Outcome(number, if is_lost { Outcome::Unknown } else { outcome })
            }
            _ => return,
        };
        io.send(from, reply);
    }
}

impl Process for Store {
    fn receive(&mut self, from: Node, request: Message, io: &mut Io) {
        let (has_leader, luck) = (self.leaderless == 0, io.random.random_range(0..4));
        match (&request, luck) {
            (&Message::Commit(number, _), 0) if !has_leader || self.lossy > 0 => {
                io.send(from, Message::Outcome(number, Outcome::Unknown));
                if io.random.random() {
                    self.waiting.push((io.now + io.random.millis(0..2_000), from, request));
                }
            }
            _ if has_leader => self.serve(from, request, io),
            (&Message::Commit(number, _), 1) => {
                io.send(from, Message::Outcome(number, Outcome::Refused(Refusal::NoMajority)));
            }
            (&Message::Confirm(number), 0) => io.send(from, Message::Confirmed(number, None)),
            _ => self.waiting.push((io.now, from, request)),
        }
    }

    fn deadline(&self) -> Now {
        self.next_fresh
    }

    fn on_timer(&mut self, io: &mut Io) {
        self.next_fresh = io.now + FRESH_PERIOD;
        if self.leaderless > 0 {
            return;
        }
        let due: Vec<_> = self.waiting.extract_if(.., |(at, ..)| *at <= io.now).collect();
        due.into_iter().for_each(|(_, from, request)| self.serve(from, request, io));
        let fresh = Message::Fresh { revision: self.contents.revision, asked_at: io.now };
        self.watchers.iter().for_each(|&node| io.send(node, fresh.clone()));
    }
}

impl Contents {
    fn allows(&self, transaction: &Transaction) -> bool {
        let version = |id| self.tenants.get(id).map_or(Version::ZERO, |(head, _)| head.version);
        let epoch = self.revision.epoch();
        transaction.basis.epoch() == epoch
            && transaction.changes.iter().all(|c| version(&c.tenant).next(epoch) == c.head.version)
            && transaction.unchanged.iter().all(|(id, expected)| version(id) == *expected)
            && transaction
                .global_guards
                .iter()
                .all(|(k, value)| self.globals.get(k) == value.as_ref())
    }

    fn apply(&mut self, Transaction { mut changes, globals, .. }: Transaction) -> Commit {
        for change in &mut changes {
            let (head, records) = self.tenants.entry(change.tenant).or_default();
            head.clone_from(&change.head);
            change.records.retain(|(id, record)| set(records, id, record));
        }
        globals.iter().for_each(|(key, value)| _ = set(&mut self.globals, key, value));
        self.revision.0 += 1;
        Commit { revision: self.revision, changes, globals }
    }

    fn snapshot(&self) -> Rc<Snapshot> {
        let tenants = self.tenants.iter().map(|(&tenant, (head, records))| {
            let records = records.iter().map(|(&id, record)| (id, Some(record.clone()))).collect();
            Change { tenant, head: head.clone(), records }
        });
        let globals = self.globals.clone().into_iter().collect();
        Rc::new(Snapshot { revision: self.revision, tenants: tenants.collect(), globals })
    }
}

/// Returns false for a delete of what does not exist.
fn set<K: Ord + Clone, V: Clone>(map: &mut BTreeMap<K, V>, key: &K, value: &Option<V>) -> bool {
    match value {
        Some(value) => {
            map.insert(key.clone(), value.clone());
            true
        }
        None => map.remove(key).is_some(),
    }
}
