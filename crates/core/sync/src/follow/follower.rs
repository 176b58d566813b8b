//! Keeps a host's versions in order, whatever a relay sends.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{
    DeletedRules, Formats, GivenUp, GivenUpList, HostRole, Id, Keyring, Object, Receipt, Revision,
    Revocations, TenantId, Trust, Version,
};
use meshgate_wire::stream::{Batch, FromAgent, IdSet, MAX_UP_BYTES, Resume, Update, UpdateKind};

use super::{
    held_ids::HeldIds,
    log::{RollbackGuard, Stage},
};
use crate::timing::whole_ms;

/// Why a batch must not be used. Reconnecting repairs each: the new hello says what is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It builds on a version that is not the one held.
    #[error("an update for tenant {0} leaves a gap")]
    Gap(TenantId),
    /// It would take a version back.
    #[error("an update for tenant {0} is older than what is held")]
    Older(TenantId),
    /// Its entries are cut short, or its tenants are out of order.
    #[error("an update for tenant {0} is malformed")]
    Malformed(TenantId),
}

/// The versions that a host holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Follower {
    revision: Revision,
    held: BTreeMap<TenantId, Version>,
    /// The ids of each tenant's objects.
    objects: BTreeMap<TenantId, HeldIds>,
    /// Those of its keyrings, and the mark of the fleet's.
    receipts: BTreeMap<TenantId, Receipt>,
    mark: u64,
    /// See [`Revocations`].
    released: Revision,
    revoked: BTreeMap<TenantId, Version>,
    without_rules: BTreeSet<TenantId>,
    deleted_rules: BTreeMap<TenantId, DeletedRules>,
    given_up: GivenUpList,
    /// How far it had got before it lost its log.
    lost_at: Revision,
    /// It is known never to have held more than its floor. A reboot loses that knowledge.
    pub(super) is_confirmed: bool,
    /// Other gateways have shown since the boot that it is current.
    pub(super) is_vouched_for: bool,
    /// One of the batches that it holds was current when it came, or was vouched for.
    pub(super) was_current: bool,
}

impl Follower {
    /// One that holds nothing, but whose rollback guard says how far it once had got.
    pub fn after_loss(guard: RollbackGuard) -> Self {
        let is_confirmed = guard.stage == Stage::Confirmed;
        Self { lost_at: guard.revision, is_confirmed, ..Self::default() }
    }

    /// How far its config can be relied on.
    pub fn trust(&self) -> Trust {
        match (self.was_current, self.is_confirmed) {
            (true, true) => Trust::Confirmed,
            (true, false) if self.is_vouched_for => Trust::Vouched,
            (true, false) => Trust::Saved,
            (false, _) if self.held.is_empty() => Trust::Empty,
            (false, _) => Trust::Unconfirmed,
        }
    }

    /// Notes that other gateways have vouched for its config. Gives the batch that says so in the log.
    pub fn vouch(&mut self) -> Batch<'static> {
        (self.is_vouched_for, self.was_current) = (true, true);
        Batch { revision: self.revision, current: true, ..Batch::default() }
    }

    /// Whether a batch changes anything that must outlive the process.
    pub fn must_log(&self, batch: &Batch, role: HostRole) -> bool {
        // After a reboot, a gateway's log must show every revision that it has said is on its disk.
        let is_further = role == HostRole::Gateway && batch.revision > self.revision;
        !batch.updates.is_empty()
            || (batch.current && self.trust() != Trust::Confirmed)
            || batch.released > self.released
            || is_further
    }

    /// The tenants of which a batch may take away a permission that is held. Ask before [`advance`](Self::advance).
    pub fn revokers(&self, batch: &Batch) -> Vec<TenantId> {
        let revoking = revoked_in(batch).filter(|&(update, revoked)| {
            let held = self.held.get(&update.tenant);
            update.kind != UpdateKind::Leave && held.is_some_and(|held| *held < revoked)
        });
        revoking.map(|(update, _)| update.tenant).collect()
    }

    /// The batch that notes a relay's [`Erased`](meshgate_wire::stream::ToAgent::Erased), unless that is
    /// known already or nothing is held.
    pub fn note_of_erasure(&self, released: Revision) -> Option<Batch<'static>> {
        (self.revision > Revision::ZERO && released > self.released).then(|| Batch {
            revision: self.revision,
            released,
            ..Batch::default()
        })
    }

    /// All that it knows to have been taken away.
    pub fn revocations(&self) -> Revocations {
        let revoked = self.revoked.iter().map(|(tenant, version)| (*tenant, *version)).collect();
        Revocations {
            revision: self.revision,
            released: self.released,
            revoked,
            without_rules: self.without_rules.clone(),
            deleted_rules: self.deleted_rules.clone().into_iter().collect(),
            given_up: self.given_up.iter().copied().collect(),
        }
    }

    /// What the datapath must be told of that after `batch`, if anything. Ask before [`advance`](Self::advance).
    pub fn new_revocations(&self, batch: &Batch) -> Option<Revocations> {
        let is_news = |(update, revoked): &(&Update, Version)| match update.kind {
            UpdateKind::Delta(_) => {
                batch.revoked.is_empty() || self.revoked.get(&update.tenant) != Some(revoked)
            }
            kind => kind == UpdateKind::Snapshot,
        };
        let revoked: Vec<_> =
            revoked_in(batch).filter(is_news).map(|(update, at)| (update.tenant, at)).collect();
        let without_rules = batch.updates.iter().filter(|it| self.lacks_rules_after(it, batch));
        let without_rules = without_rules.map(|update| update.tenant).collect();
        let (revision, released) =
            (self.revision.max(batch.revision), self.released.max(batch.released));
        let may_be_behind = self.trust() != Trust::Confirmed || self.revision < self.released;
        let given_up = Vec::from_iter(given_up_in(batch));
        let has_losses = !revoked.is_empty() || !given_up.is_empty();
        (may_be_behind || released > self.released || has_losses).then_some(Revocations {
            revision,
            released,
            revoked,
            without_rules,
            deleted_rules: batch.deleted_rules.clone(),
            given_up,
        })
    }

    fn lacks_rules_after(&self, update: &Update, batch: &Batch) -> bool {
        let is_delta = matches!(update.kind, UpdateKind::Delta(_));
        !batch.has_routes || is_delta && self.without_rules.contains(&update.tenant)
    }

    /// A relay that is behind this could take a version back, so it is of no use.
    pub fn floor(&self) -> Revision {
        self.revision.max(self.lost_at)
    }

    /// The host has all that it needs up to this.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Each tenant held, with its version.
    pub fn held(&self) -> &BTreeMap<TenantId, Version> {
        &self.held
    }

    /// How many objects it holds. That takes a while to count.
    pub fn count_objects(&self) -> usize {
        self.objects.values().map(HeldIds::len).sum()
    }

    /// The message that opens a stream, for an agent that has been running for `uptime`.
    pub fn hello(&self, uptime: Duration) -> FromAgent {
        let (mut objects, mut room) = (Vec::new(), MAX_UP_BYTES / 2);
        for (tenant, ids) in &self.objects {
            let ids = ids.to_set();
            if let Some(left) = room.checked_sub(ids.max_encoded_bytes()) {
                objects.push((*tenant, ids));
                room = left;
            }
        }
        self.hello_listing(objects, uptime)
    }

    /// The same for a standby stream. Its relay has followed the store since that was opened, and so
    /// knows what was deleted without a list of the agent's objects, which is most of a hello's cost.
    /// If it does not after all, it sends a snapshot.
    pub fn hello_on_standby(&self, uptime: Duration) -> FromAgent {
        self.hello_listing(Vec::new(), uptime)
    }

    fn hello_listing(&self, objects: Vec<(TenantId, IdSet)>, uptime: Duration) -> FromAgent {
        let held = self.held.iter().map(|(tenant, version)| (*tenant, *version)).collect();
        let unconfirmed_ms = (!self.is_confirmed).then(|| whole_ms(uptime));
        let mut bytes = 0;
        let receipts = self.receipts.iter().take_while(|(_, receipt)| {
            bytes += size_of::<Receipt>() + receipt.sealed.len();
            bytes <= MAX_UP_BYTES / 4
        });
        let receipts = receipts.map(|(tenant, receipt)| (*tenant, receipt.clone())).collect();
        let (revision, mark) = (self.floor(), self.mark);
        let without_rules = self.without_rules.iter().copied().collect();
        let resume = Resume {
            revision,
            held,
            objects,
            unconfirmed_ms,
            mark,
            receipts,
            without_rules,
            takes_long_batches: true,
        };
        FromAgent::Hello { formats: Formats::SUPPORTED, resume }
    }

    /// Whether the whole batch follows from what is held. Call it before logging or using any of it.
    pub fn check(&self, batch: &Batch) -> Result<(), Rejected> {
        let mut previous = None;
        for update in &batch.updates {
            let tenant = update.tenant;
            let held = self.held.get(&tenant).copied();
            if previous.replace(tenant) >= Some(tenant) || update.check().is_err() {
                return Err(Rejected::Malformed(tenant));
            }
            if batch.revision < self.floor() || Some(update.version) < held {
                return Err(Rejected::Older(tenant));
            }
            if matches!(update.kind, UpdateKind::Delta(from) if held != Some(from)) {
                return Err(Rejected::Gap(tenant));
            }
        }
        Ok(())
    }

    /// Notes a batch that passed [`check`](Self::check).
    pub fn advance(&mut self, batch: &Batch) {
        debug_assert_eq!(self.check(batch), Ok(()));
        self.revision = self.revision.max(batch.revision);
        self.is_confirmed |= batch.current;
        self.was_current |= batch.current;
        self.released = self.released.max(batch.released);
        for (update, revoked) in revoked_in(batch) {
            match update.kind != UpdateKind::Leave && self.lacks_rules_after(update, batch) {
                true => self.without_rules.insert(update.tenant),
                false => self.without_rules.remove(&update.tenant),
            };
            if !matches!(update.kind, UpdateKind::Delta(_)) {
                self.revoked.remove(&update.tenant);
                self.deleted_rules.remove(&update.tenant);
                self.held.remove(&update.tenant);
                self.objects.remove(&update.tenant);
                self.receipts.remove(&update.tenant);
            }
            if update.kind != UpdateKind::Leave {
                self.held.insert(update.tenant, update.version);
                self.revoked.insert(update.tenant, revoked);
                let ids = self.objects.entry(update.tenant).or_default();
                let mut keyring = None;
                for entry in update.entries() {
                    ids.set(entry.id, !entry.is_delete());
                    keyring = Some(entry).filter(|it| it.id == Id::SECRET).or(keyring);
                }
                if let Some(Ok(Some(Object::Keyring(keyring)))) = keyring.map(|it| it.object()) {
                    self.note_keyring(update.tenant, keyring);
                }
            }
        }
        self.without_rules.extend(&batch.without_rules);
        self.given_up.extend(given_up_in(batch));
        self.given_up.forget_up_to(self.released);
        self.deleted_rules.extend(batch.deleted_rules.iter().cloned());
    }

    fn note_keyring(&mut self, tenant: TenantId, keyring: Keyring) {
        self.receipts.remove(&tenant);
        self.receipts.extend(keyring.receipt.map(|receipt| (tenant, receipt)));
        if tenant == TenantId::FLEET {
            self.mark = keyring.mark;
        }
    }
}

/// A relay of the first format names nothing, so any of its updates may have taken ports away.
fn given_up_in(batch: &Batch) -> impl Iterator<Item = GivenUp> {
    let unseen =
        batch.updates.iter().filter(|it| !batch.has_routes && it.tenant != TenantId::FLEET);
    let unseen = unseen.map(|it| GivenUp::unseen(batch.revision, it.tenant, it.version));
    batch.given_up.iter().copied().chain(unseen)
}

fn revoked_in<'a>(batch: &'a Batch) -> impl Iterator<Item = (&'a Update<'a>, Version)> {
    let revoked = |at: usize| batch.revoked.get(at).copied();
    batch.updates.iter().enumerate().map(move |(at, it)| (it, revoked(at).unwrap_or(it.version)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId(7);

    fn batch(revision: u64, kind: UpdateKind, version: u64, entries: &[u8]) -> Batch<'_> {
        let updates = vec![Update { tenant: TENANT, kind, version: Version(version), entries }];
        Batch {
            revision: Revision(revision),
            confirm: true,
            current: true,
            updates,
            ..Batch::default()
        }
    }

    #[test]
    fn only_the_next_step_is_accepted() {
        let mut follower = Follower::default();
        follower.advance(&batch(50, UpdateKind::Snapshot, 5, &[]));
        let delta = |from| UpdateKind::Delta(Version(from));
        assert_eq!(follower.check(&batch(51, delta(5), 8, &[])), Ok(()));
        assert_eq!(follower.check(&batch(51, delta(6), 8, &[])), Err(Rejected::Gap(TENANT)));
        assert_eq!(
            follower.check(&batch(51, UpdateKind::Snapshot, 4, &[])),
            Err(Rejected::Older(TENANT))
        );
        assert_eq!(
            follower.check(&batch(49, UpdateKind::Leave, 5, &[])),
            Err(Rejected::Older(TENANT))
        );
        assert_eq!(
            follower.check(&batch(51, delta(5), 8, &[1, 9, 0])),
            Err(Rejected::Malformed(TENANT))
        );
    }

    #[test]
    fn a_lost_log_does_not_let_versions_go_back() {
        let follower = Follower::after_loss(RollbackGuard {
            log: 1,
            revision: Revision(50),
            stage: Stage::Confirmed,
        });
        let FromAgent::Hello { resume, .. } = follower.hello(Duration::ZERO) else {
            unreachable!()
        };
        assert_eq!(resume.revision, Revision(50));
        let snapshot = |revision| follower.check(&batch(revision, UpdateKind::Snapshot, 5, &[]));
        assert_eq!([snapshot(49), snapshot(50)], [Err(Rejected::Older(TENANT)), Ok(())]);
    }
}
