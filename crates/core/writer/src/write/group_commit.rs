//! Several tenants' transactions, sent as one.
//!
//! Most of what a small transaction costs the store is the transaction itself, not its keys.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Outcome, Refusal, TenantId, Transaction};

/// A group commit is for small changes; one large one would delay the rest.
const MAX_KEYS: usize = 512;

/// Transactions that do together exactly what they would do one after another.
#[derive(Debug, Default)]
pub struct GroupCommit {
    merged: Transaction,
    globals: BTreeMap<String, Option<Vec<u8>>>,
    written: BTreeSet<TenantId>,
    keys: usize,
}

impl GroupCommit {
    /// Whether a transaction is small enough to share a group commit with several others.
    pub fn suits(transaction: &Transaction) -> bool {
        keys(transaction) <= MAX_KEYS / 8
    }

    /// Adds `next`, unless it guards something that is written here: the store checks every guard
    /// before any write. Returns whether it did.
    pub fn add(&mut self, next: &Transaction) -> bool {
        let read = next.unchanged.iter().map(|&(tenant, _)| tenant);
        let mut guarded = next.changes.iter().map(|change| change.tenant).chain(read);
        let clashes = guarded.any(|tenant| self.written.contains(&tenant))
            || next.global_guards.iter().any(|(key, _)| self.globals.contains_key(key))
            || next.basis.epoch() != self.merged.basis.epoch();
        if self.keys > 0 && (clashes || self.keys + keys(next) > MAX_KEYS) {
            return false;
        }
        self.keys += keys(next);
        self.written.extend(next.changes.iter().map(|change| change.tenant));
        self.globals.extend(next.globals.iter().cloned());
        self.merged.basis = self.merged.basis.max(next.basis);
        self.merged.changes.extend_from_slice(&next.changes);
        self.merged.links.extend_from_slice(&next.links);
        self.merged.unchanged.extend_from_slice(&next.unchanged);
        self.merged.global_guards.extend_from_slice(&next.global_guards);
        true
    }

    /// The one transaction to commit.
    pub fn finish(self) -> Transaction {
        let mut merged = Transaction { globals: self.globals.into_iter().collect(), ..self.merged };
        merged.unchanged.sort_unstable();
        merged.unchanged.dedup();
        merged.global_guards.sort_unstable();
        merged.global_guards.dedup();
        merged
    }

    /// Whether a group commit's outcome is that of each member. If not, nothing was saved, and any one
    /// of them may be the cause: send them one by one.
    pub fn is_shared(outcome: &Outcome) -> bool {
        !matches!(
            outcome,
            Outcome::Conflict | Outcome::Refused(Refusal::TooLarge | Refusal::OverEtcdLimit)
        )
    }
}

fn keys(transaction: &Transaction) -> usize {
    let records = transaction.changes.iter().map(|change| 1 + change.records.len());
    1 + records.sum::<usize>() + transaction.globals.len()
}
