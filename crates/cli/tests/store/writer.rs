//! Writes one tenant's history, and checks later that all that was saved is there.

use meshgate_model::{Change, Head, Id, Outcome, Record, Refusal, TenantId, Transaction, Version};
use meshgate_store::Store;

use crate::members::{Members, eventually};

pub const TENANT: TenantId = TenantId(7);

pub struct Writer {
    pub store: Store,
    /// Version `n` writes record `n`.
    pub saved: u64,
    pub record_bytes: usize,
    pub basis: meshgate_model::Revision,
}

impl Writer {
    pub async fn new(members: &Members) -> Self {
        let store = members.client().await;
        eventually("a read", async || store.revision().await.is_ok()).await;
        Self { store, saved: 0, record_bytes: 8, basis: Default::default() }
    }

    pub fn next(&self) -> Transaction {
        let number = self.saved + 1;
        let head = Head { version: Version::new(self.basis.epoch(), number), ..Head::default() };
        let record = Record { meta: vec![1; self.record_bytes], ..Record::default() };
        let change = Change { tenant: TENANT, head, records: vec![(Id(number), Some(record))] };
        Transaction { basis: self.basis, changes: vec![change], ..Transaction::default() }
    }

    pub async fn save(&mut self, count: u64) {
        for _ in 0..count {
            let mut in_doubt = false;
            eventually("a write is saved", async || match self.store.commit(&self.next()).await {
                Outcome::Saved(_) => true,
                // Nobody else writes, so only an attempt of unknown outcome can be in the way.
                Outcome::Conflict if in_doubt => true,
                Outcome::Conflict => panic!("version {} met a conflict", self.saved + 1),
                outcome => {
                    in_doubt |= outcome == Outcome::Unknown;
                    false
                }
            })
            .await;
            self.saved += 1;
        }
    }

    /// A store that is slow to answer gives no verdict, so the write is sent until there is one.
    pub async fn meets_a_conflict(&self) {
        eventually("a write is judged", async || match self.store.commit(&self.next()).await {
            Outcome::Conflict => true,
            Outcome::Unknown | Outcome::Refused(Refusal::NoMajority) => false,
            other => panic!("{other:?}"),
        })
        .await;
    }

    /// The records that the store has.
    pub async fn held(&self) -> Vec<u64> {
        let mut held = Vec::new();
        eventually("a snapshot", async || {
            self.store.snapshot().await.map(|snapshot| held = snapshot.tenants).is_ok()
        })
        .await;
        held.iter().flat_map(|tenant| &tenant.records).map(|(id, _)| id.0).collect()
    }

    pub async fn check(&self) {
        assert_eq!(self.held().await, (1..=self.saved).collect::<Vec<_>>());
    }
}
