//! Keeps a host's versions in order, whatever a relay sends.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{
    ClearedEpochs, Formats, Id, Keyring, Object, Receipt, Revision, TenantId, Version,
};
use meshgate_wire::stream::{Batch, FromAgent, IdSet, MAX_UP_BYTES, Resume, Update, UpdateKind};

use super::{held_ids::HeldObjects, log::RollbackGuard};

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
    /// Its parts do not add up.
    #[error("a part of an update for tenant {0} is missing")]
    MissingPart(TenantId),
}

/// The versions that a host holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Follower {
    revision: Revision,
    raft_term: u64,
    held: BTreeMap<TenantId, Version>,
    /// See [`Resume::outdated`].
    pub(super) outdated: BTreeSet<TenantId>,
    objects: HeldObjects,
    /// Those of its keyrings, and the mark of the fleet's.
    receipts: BTreeMap<TenantId, Receipt>,
    mark: u64,
    /// The authority that the fleet's keyring names, and the one that the agent trusts now. Zero if unknown.
    authorities: [u64; 2],
    /// Each tenant's last version that may have taken a permission away.
    revoked: BTreeMap<TenantId, Version>,
    /// See [`Floors`](super::Floors).
    version_floors: BTreeMap<TenantId, Version>,
    cleared: ClearedEpochs,
    /// How far it had got before it lost its log.
    lost_at: Revision,
    /// It is known never to have held more than its floor. A reboot loses that knowledge.
    pub(super) is_confirmed: bool,
    /// One of the batches that it holds was current when it came.
    pub(super) was_current: bool,
}

impl Follower {
    /// One that holds nothing, but whose rollback guard says how far it once had got.
    pub fn after_loss(guard: RollbackGuard) -> Self {
        Self { lost_at: guard.revision, is_confirmed: guard.is_confirmed, ..Self::default() }
    }

    /// Whether its config is whole, and no older than any that this agent has ever held. Until then none of
    /// it may be used: batches are only logged and confirmed.
    pub fn is_current(&self) -> bool {
        self.was_current && self.is_confirmed
    }

    /// Whether a batch changes anything that must outlive the process.
    pub fn must_log(&self, batch: &Batch) -> bool {
        !batch.updates.is_empty()
            || !batch.floors.is_empty()
            || (batch.current && !self.is_current())
            || self.cleared_after(batch) != self.cleared
    }

    /// The epochs whose quarantines are over.
    pub fn cleared_epochs(&self) -> ClearedEpochs {
        self.cleared
    }

    fn cleared_after(&self, batch: &Batch) -> ClearedEpochs {
        ClearedEpochs {
            ports: self.cleared.ports.max(batch.ports_rested_epoch),
            addresses: self.cleared.addresses.max(batch.rested_epoch),
        }
    }

    /// Each tenant held, with its last version that may have taken a permission away.
    pub fn revocations(&self) -> Vec<(TenantId, Version)> {
        self.revoked.iter().map(|(tenant, version)| (*tenant, *version)).collect()
    }

    /// Each tenant held, with its [floor](super::Floors).
    pub fn version_floors(&self) -> Vec<(TenantId, Version)> {
        self.version_floors.iter().map(|(tenant, version)| (*tenant, *version)).collect()
    }

    /// That of one tenant, or zero.
    pub fn version_floor(&self, tenant: TenantId) -> Version {
        self.version_floors.get(&tenant).copied().unwrap_or_default()
    }

    /// The revocations that the datapath must be told of after `batch`. Ask before [`advance`](Self::advance).
    pub fn new_revocations(&self, batch: &Batch) -> Vec<(TenantId, Version)> {
        let is_news = |(update, revoked): &(&Update, Version)| match update.kind {
            UpdateKind::Delta(_) => self.revoked.get(&update.tenant) != Some(revoked),
            kind => kind == UpdateKind::Snapshot,
        };
        let narrowed = revoked_in(batch).map(|(update, at)| (update, self.narrow(update, at)));
        narrowed.filter(is_news).map(|(update, at)| (update.tenant, at)).collect()
    }

    /// A relay that is behind this could take a version back, so it is of no use.
    pub fn floor(&self) -> Revision {
        self.revision.max(self.lost_at)
    }

    /// The host has all that it needs up to this.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// See [`Resume::raft_term`].
    pub fn raft_term(&self) -> u64 {
        if self.floor().epoch() == self.revision.epoch() { self.raft_term } else { 0 }
    }

    /// Each tenant held, with its version.
    pub fn held(&self) -> &BTreeMap<TenantId, Version> {
        &self.held
    }

    /// The fingerprint of the authority that has issued the agent's certificate.
    pub fn trust(&mut self, authority: u64) {
        self.authorities[1] = authority;
    }

    /// See [`Resume::has_new_authority`].
    pub fn has_new_authority(&self) -> bool {
        !self.authorities.contains(&0) && self.authorities[0] != self.authorities[1]
    }

    /// About how many objects it holds. That takes a while to count.
    pub fn count_objects(&self) -> usize {
        self.objects.rough_count()
    }

    /// The message that opens a stream.
    pub fn hello(&self) -> FromAgent {
        let (mut objects, mut room) = (Vec::new(), MAX_UP_BYTES / 2);
        for (tenant, ids) in self.objects.to_sets() {
            if let Some(left) = room.checked_sub(ids.max_encoded_bytes()) {
                objects.push((tenant, ids));
                room = left;
            }
        }
        self.hello_listing(objects)
    }

    /// The same for a standby stream. Its relay has followed the store since that was opened, and so
    /// knows what was deleted without a list of the agent's objects, which is most of a hello's cost.
    /// If it does not after all, it sends a snapshot.
    pub fn hello_on_standby(&self) -> FromAgent {
        self.hello_listing(Vec::new())
    }

    fn hello_listing(&self, objects: Vec<(TenantId, IdSet)>) -> FromAgent {
        let held = self.held.iter().map(|(tenant, version)| (*tenant, *version)).collect();
        let unconfirmed_ms = (!self.is_confirmed).then_some(0);
        let mut bytes = 0;
        let receipts = self.receipts.iter().take_while(|(_, receipt)| {
            bytes += size_of::<Receipt>() + receipt.sealed.len();
            bytes <= MAX_UP_BYTES / 4
        });
        let receipts = receipts.map(|(tenant, receipt)| (*tenant, receipt.clone())).collect();
        let (revision, mark) = (self.floor(), self.mark);
        let resume = Resume {
            revision,
            held,
            objects,
            unconfirmed_ms,
            mark,
            receipts,
            takes_parts: true,
            raft_term: self.raft_term(),
            has_new_authority: self.has_new_authority(),
            waits_after_boot: true,
            outdated: self.outdated.iter().copied().collect(),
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
        match batch.revision.epoch().cmp(&self.revision.epoch()) {
            Ordering::Less => {}
            Ordering::Equal => self.raft_term = self.raft_term.max(batch.raft_term),
            Ordering::Greater => self.raft_term = batch.raft_term,
        }
        self.revision = self.revision.max(batch.revision);
        self.is_confirmed |= batch.current;
        self.was_current |= batch.current;
        self.cleared = self.cleared_after(batch);
        for (update, revoked) in revoked_in(batch) {
            if !matches!(update.kind, UpdateKind::Delta(_)) {
                self.revoked.remove(&update.tenant);
                self.version_floors.remove(&update.tenant);
                self.held.remove(&update.tenant);
                self.outdated.remove(&update.tenant);
                self.objects.forget(update.tenant);
                self.receipts.remove(&update.tenant);
            }
            if update.kind != UpdateKind::Leave {
                self.held.insert(update.tenant, update.version);
                let revoked = self.narrow(update, revoked);
                self.revoked.insert(update.tenant, revoked);
                // This stands only in a log of release 0.4.0, which has no floors.
                self.version_floors.insert(update.tenant, revoked);
                if batch.format < Formats::SUPPORTED.newest {
                    self.outdated.insert(update.tenant);
                }
                let mut keyring = None;
                for entry in update.entries() {
                    self.objects.set(update.tenant, entry.id, !entry.is_delete());
                    keyring = Some(entry).filter(|it| it.id == Id::SECRET).or(keyring);
                }
                if let Some(Ok(Some(Object::Keyring(keyring)))) = keyring.map(|it| it.object()) {
                    self.note_keyring(update.tenant, keyring);
                }
            }
        }
        let held = batch.floors.iter().filter(|(tenant, _)| self.held.contains_key(tenant));
        self.version_floors.extend(held.copied());
    }

    /// A relay takes the version at its start for the last that `revoked` anything, if an earlier release wrote it. An agent that held
    /// that version already knows better.
    fn narrow(&self, update: &Update, revoked: Version) -> Version {
        match (update.kind, self.revoked.get(&update.tenant)) {
            (UpdateKind::Delta(held), Some(&known)) if revoked <= held => revoked.min(known),
            _ => revoked,
        }
    }

    fn note_keyring(&mut self, tenant: TenantId, keyring: Keyring) {
        self.receipts.remove(&tenant);
        self.receipts.extend(keyring.receipt.map(|receipt| (tenant, receipt)));
        if tenant == TenantId::FLEET {
            (self.mark, self.authorities[0]) = (keyring.mark, keyring.exposure.authority);
        }
    }
}

fn revoked_in<'a>(batch: &'a Batch) -> impl Iterator<Item = (&'a Update<'a>, Version)> {
    let revoked = |at: usize| batch.revoked.get(at).copied();
    batch.updates.iter().enumerate().map(move |(at, it)| (it, revoked(at).unwrap_or(it.version)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId(7);

    #[test]
    fn a_hello_names_the_highest_term_of_its_epoch() {
        let mut follower = Follower::default();
        for (epoch, raft_term, expected) in [(0, 7, 7), (0, 0, 7), (1, 2, 2), (0, 9, 2)] {
            let revision = Revision::new(meshgate_model::Epoch(epoch), 5);
            follower.advance(&Batch { revision, raft_term, ..Batch::default() });
            let FromAgent::Hello { resume, .. } = follower.hello() else { panic!() };
            assert_eq!(resume.raft_term, expected);
        }
    }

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
    fn a_restarted_relays_guess_does_not_replace_a_known_revocation() {
        let mut follower = Follower::default();
        let delta = |from| UpdateKind::Delta(Version(from));
        for (kind, version, said, expected) in
            [(UpdateKind::Snapshot, 5, 2, 2), (delta(5), 6, 5, 2), (delta(6), 8, 7, 7)]
        {
            follower.advance(&Batch {
                revoked: vec![Version(said)],
                ..batch(version, kind, version, &[])
            });
            assert_eq!(follower.revocations(), [(TENANT, Version(expected))]);
        }
    }

    #[test]
    fn a_lost_log_does_not_let_versions_go_back() {
        let follower = Follower::after_loss(RollbackGuard {
            log: 1,
            revision: Revision(50),
            is_confirmed: true,
        });
        let FromAgent::Hello { resume, .. } = follower.hello() else { unreachable!() };
        assert_eq!(resume.revision, Revision(50));
        let snapshot = |revision| follower.check(&batch(revision, UpdateKind::Snapshot, 5, &[]));
        assert_eq!([snapshot(49), snapshot(50)], [Err(Rejected::Older(TENANT)), Ok(())]);
    }
}
