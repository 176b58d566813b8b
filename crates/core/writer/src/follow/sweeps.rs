//! Deletes the keys of finished releases, a few in each transaction.
//!
//! The store does nothing else while it checks a transaction's guards. And one address that is released again
//! meanwhile fails them all, so on a busy network a large sweep would never be saved, and would grow.

use meshgate_model::Transaction;

use super::writers::OtherWriters;
use crate::{View, global::GlobalKey};

/// A few milliseconds of the store's time.
const KEYS_PER_SWEEP: usize = 64;
const SWEEPS_PER_ROUND: usize = 128;

pub(super) fn of_releases(view: &View, others: &OtherWriters) -> Vec<Transaction> {
    let finished = view.finished_releases().filter(|(key, _)| !others.has(key.network.tenant));
    let finished = finished.take(KEYS_PER_SWEEP * SWEEPS_PER_ROUND);
    let finished = Vec::from_iter(finished.map(|(&key, it)| (GlobalKey::Release(key), it)));
    let sweeps = finished.chunks(KEYS_PER_SWEEP).map(|keys| Transaction {
        basis: view.revision,
        global_guards: keys.iter().map(|&(key, release)| key.holding(Some(release))).collect(),
        globals: keys.iter().map(|(key, _)| key.deleted()).collect(),
        ..Transaction::default()
    });
    sweeps.collect()
}

impl View {
    /// What is left to do of some [upkeep](super::StoreCache::upkeep) that was made from an earlier view. Another
    /// server may have swept a release since, or its address may have been released again.
    pub fn still_due(&self, mut upkeep: Transaction) -> Option<Transaction> {
        let is_outdated = |guard: &mut (String, _)| match GlobalKey::parse(&guard.0) {
            Some(name @ GlobalKey::Release(key)) => name.holding(self.releases.get(&key)) != *guard,
            _ => false,
        };
        for (name, _) in upkeep.global_guards.extract_if(.., is_outdated) {
            upkeep.globals.retain(|(written, _)| *written != name);
        }
        (!upkeep.globals.is_empty()).then_some(upkeep)
    }
}
