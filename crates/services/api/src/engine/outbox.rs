//! Sends transactions to the store: at once while it keeps up, and in group commits when it does not.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use meshgate_model::{Outcome, Refusal, TenantId, Transaction};
use meshgate_writer::GroupCommit;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::{Semaphore, oneshot},
    task::JoinSet,
    time::timeout,
};

use super::Engine;

/// With this many small transactions in flight, further ones gather.
const SLOTS: usize = 4;
/// They gather for no longer than this, so that a stuck transaction holds up no other.
const GATHER_TIME: Duration = Duration::from_millis(5);

const UPKEEP_AT_ONCE: usize = 2;

type Member = (Transaction, oneshot::Sender<Outcome>);

pub struct Outbox {
    slots: Semaphore,
    gathered: Mutex<Vec<Member>>,
}

impl Default for Outbox {
    fn default() -> Self {
        Self { slots: Semaphore::new(SLOTS), gathered: Mutex::default() }
    }
}

impl Outbox {
    /// Whether so few transactions are in flight that a small one would leave at once.
    pub fn has_room(&self) -> bool {
        self.slots.available_permits() > 0
    }

    /// Whether a transaction of this tenant has yet to leave, so that the next would overtake it.
    pub fn holds(&self, tenant: TenantId) -> bool {
        self.gathered.lock().iter().flat_map(|(it, _)| &it.changes).any(|it| it.tenant == tenant)
    }
}

impl Engine {
    /// Sends a transaction that follows an `earlier` one.
    pub(super) async fn commit_after(
        self: Arc<Self>,
        transaction: Transaction,
        earlier: impl Future,
    ) -> Outcome {
        let (_slot, sent) = (self.outbox.slots.try_acquire(), self.now());
        self.count(self.store.commit_after(&transaction, earlier).await, sent)
    }

    pub(super) async fn commit(self: Arc<Self>, transaction: Transaction) -> Outcome {
        if !GroupCommit::suits(&transaction) {
            return self.send(&transaction).await;
        }
        if let Ok(_slot) = self.outbox.slots.try_acquire() {
            return self.send(&transaction).await;
        }
        let (sender, outcome) = oneshot::channel();
        {
            let mut gathered = self.outbox.gathered.lock();
            if gathered.is_empty() {
                tokio::spawn(self.clone().send_gathered());
            }
            gathered.push((transaction, sender));
        }
        outcome.await.unwrap_or(Outcome::Unknown)
    }

    async fn send_gathered(self: Arc<Self>) {
        let _slot = timeout(GATHER_TIME, self.outbox.slots.acquire()).await;
        let mut gathered = std::mem::take(&mut *self.outbox.gathered.lock());
        let mut group_commits = JoinSet::new();
        while !gathered.is_empty() {
            let mut group_commit = GroupCommit::default();
            let members = gathered.extract_if(.., |(next, _)| group_commit.add(next)).collect();
            group_commits.spawn(self.clone().send_group_commit(group_commit.finish(), members));
        }
        group_commits.join_all().await;
    }

    async fn send_group_commit(self: Arc<Self>, merged: Transaction, members: Vec<Member>) {
        let outcome = self.send(&merged).await;
        let is_shared = members.len() == 1 || GroupCommit::is_shared(&outcome);
        for (transaction, sender) in members {
            if is_shared {
                let _ = sender.send(outcome.clone());
            } else {
                let engine = self.clone();
                tokio::spawn(async move { sender.send(engine.send(&transaction).await) });
            }
        }
    }

    /// Sends a few at a time, so that clients' writes go in between. It gives up if the store does not answer.
    pub(super) async fn send_upkeep(self: Arc<Self>, mut upkeep: Vec<Transaction>) {
        // Other servers are at the same work.
        upkeep.shuffle(&mut rand::rng());
        let send = |transaction| async {
            let transaction = self.latest()?.still_due(transaction)?;
            Some(self.send(&transaction).await)
        };
        let mut outcomes = stream::iter(upkeep).map(send).buffer_unordered(UPKEEP_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            if matches!(outcome, Some(Outcome::Unknown | Outcome::Refused(Refusal::NoMajority))) {
                return;
            }
        }
    }

    /// Sends one transaction now.
    pub async fn send(&self, transaction: &Transaction) -> Outcome {
        let sent = self.now();
        self.count(self.store.commit(transaction).await, sent)
    }

    fn count(&self, outcome: Outcome, sent: Duration) -> Outcome {
        let name = match outcome {
            Outcome::Saved(_) => "saved",
            Outcome::Conflict => "conflict",
            Outcome::Refused(_) => "refused",
            Outcome::Unknown => "unknown",
        };
        self.metrics.transactions.get_or_create(&[("outcome", name)]).inc();
        self.metrics.transaction_seconds.observe((self.now() - sent).as_secs_f64());
        self.metrics.phases.note_transaction(&outcome, self.now() - sent);
        outcome
    }
}
