//! Keeps a [`View`] up to date with the store and the relays.

mod expiry;
mod frontier;
mod relays;
mod turns;

use std::{collections::BTreeSet, net::Ipv4Addr, sync::Arc, time::Duration};

use meshgate_model::{
    Change, Commit, DecodeError, HostId, HostRole, Revision, Snapshot, TenantId, Transaction,
};
use meshgate_neutron::Tenant;
use meshgate_wire::stream::Progress;
pub use relays::RelayState;

use self::{
    expiry::Expiry,
    frontier::{Frontier, HoldDown},
    relays::Relays,
    turns::Turns,
};
use crate::{
    Settings, View,
    side::{Claim, SideKey, decode},
};

/// How many keys of each sort one round of upkeep deletes.
const MAX_SWEPT_KEYS: usize = 20_000;

/// The one writer of an API server's [`View`].
///
/// Feed it the store and the relays, call [`tick`](Self::tick) every few tens of milliseconds,
/// and commit what [`upkeep`](Self::upkeep) gives about once a second.
#[derive(Debug)]
pub struct Ledger {
    view: View,
    gateways: Vec<HostId>,
    relays: Relays,
    live: Frontier,
    cleared: Frontier,
    hold_down: HoldDown,
    released: BTreeSet<Ipv4Addr>,
    expiry: Expiry,
    turns: Turns,
}

impl Ledger {
    /// Knows nothing until the first [`reset`](Self::reset).
    pub fn new(settings: &Settings) -> Self {
        Self {
            view: View::default(),
            gateways: Vec::new(),
            relays: Relays::default(),
            live: Frontier::default(),
            cleared: Frontier::default(),
            hold_down: HoldDown::new(settings.hold_down),
            released: BTreeSet::new(),
            expiry: Expiry::new(settings.receipt_time),
            turns: Turns::default(),
        }
    }

    /// The latest view.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Replaces all that came from the store. After an error the ledger is of no further use.
    pub fn reset(&mut self, snapshot: &Snapshot, now: Duration) -> Result<(), DecodeError> {
        let View { present, live, cleared, .. } = std::mem::take(&mut self.view);
        self.view = View { revision: snapshot.revision, present, live, cleared, ..View::default() };
        self.gateways.clear();
        self.released.clear();
        self.expiry.clear();
        self.turns = Turns::default();
        for change in &snapshot.tenants {
            self.change(change, now)?;
        }
        for (name, value) in &snapshot.side {
            if let Some(key) = SideKey::parse(name).filter(|&key| key != SideKey::Ticket) {
                self.side(key, Some(value), now)?;
            }
        }
        self.advance_live(now);
        Ok(())
    }

    /// Applies the store's next transaction. After an error the ledger is of no further use.
    pub fn apply(&mut self, commit: &Commit, now: Duration) -> Result<(), DecodeError> {
        self.view.revision = commit.revision;
        for change in &commit.changes {
            self.change(change, now)?;
        }
        for (name, value) in &commit.side {
            if let Some(key) = SideKey::parse(name) {
                self.side(key, value.as_deref(), now)?;
            }
        }
        self.advance_live(now);
        Ok(())
    }

    fn change(&mut self, change: &Change, now: Duration) -> Result<(), DecodeError> {
        let (view, id) = (&mut self.view, change.tenant);
        let tenant = view.tenants.entry(id).or_insert_with(|| Arc::new(Tenant::new(id)));
        Arc::make_mut(tenant).apply(change)?;
        match (tenant.has_external_networks(), view.external_tenants.contains(&id)) {
            (true, false) => drop(view.external_tenants.insert(id)),
            (false, true) => drop(view.external_tenants.remove(&id)),
            _ => {}
        }
        if id == TenantId::FLEET {
            let gateways = view.hosts().filter(|(_, host)| host.role == HostRole::Gateway);
            self.gateways = gateways.map(|(id, _)| id).collect();
        }
        self.live.expect(view.revision, id, change.head.version);
        self.cleared.expect(view.revision, id, change.head.version);
        self.turns.on_change(view, change, now);
        Ok(())
    }

    fn side(
        &mut self,
        key: SideKey,
        value: Option<&[u8]>,
        now: Duration,
    ) -> Result<(), DecodeError> {
        let view = &mut self.view;
        match key {
            SideKey::Address(address) => self.claim(address, decode(value)?),
            SideKey::Receipts(tenant, version) => match decode(value)? {
                Some(receipts) => self.expiry.add(view, tenant, version, receipts),
                None => self.expiry.remove(view, tenant, version),
            },
            SideKey::Ticket => {
                decode(value)?.into_iter().for_each(|t| self.turns.on_ticket(view, t, now));
            }
            SideKey::ConfirmedEpoch => view.confirmed_epoch = decode(value)?.unwrap_or_default(),
            SideKey::LastClaim => view.last_claim = decode(value)?,
            SideKey::LastPoolEdit => view.last_pool_edit = decode(value)?,
        }
        Ok(())
    }

    fn claim(&mut self, address: Ipv4Addr, claim: Option<Claim>) {
        match claim {
            Some(Claim::Released(..)) => self.released.insert(address),
            _ => self.released.remove(&address),
        };
        match claim {
            Some(claim) => self.view.claims.insert(address, claim),
            None => self.view.claims.remove(&address),
        };
    }

    /// The store's leader has just confirmed that the feed is current.
    pub fn on_fresh(&mut self, now: Duration) {
        self.expiry.on_fresh(now);
    }

    /// Takes in a relay's report. `relay` is any number that stays with that relay.
    pub fn on_progress(&mut self, relay: usize, progress: &Progress, now: Duration) {
        self.relays.on_progress(&mut self.view, relay, progress, now);
        self.advance_live(now);
    }

    /// The link to a relay has ended. The first report on the next one lists all of its agents.
    pub fn on_link_lost(&mut self, relay: usize) {
        self.relays.on_link_lost(relay);
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Duration) {
        self.turns.tick(&mut self.view, now);
        self.relays.tick(&mut self.view, now);
        self.advance_live(now);
        // The list of gateways is known to be whole only up to the view's own revision.
        let confirmed = self.gateways().map(|(_, revision)| revision);
        let confirmed = confirmed.fold(self.view.revision, Revision::min);
        if let Some(revision) = self.hold_down.pass(confirmed, now) {
            self.cleared.advance(&mut self.view.cleared, revision);
        }
    }

    fn advance_live(&mut self, now: Duration) {
        if let Some(applied) = self.relays.applied(&self.view, now) {
            self.live.advance(&mut self.view.live, applied.min(self.view.revision));
        }
    }

    /// What each linked relay last reported.
    pub fn relays(&self, now: Duration) -> impl Iterator<Item = (usize, RelayState)> {
        self.relays.states(now)
    }

    /// Each enrolled gateway, and the highest revision that it is known to have confirmed.
    pub fn gateways(&self) -> impl Iterator<Item = (HostId, Revision)> {
        self.gateways.iter().map(|&gateway| (gateway, self.relays.confirmed(gateway)))
    }

    /// Deletes side keys that have done their job, and notes an epoch that all gateways have
    /// confirmed. Every server does this, and whatever the outcome, nothing needs to follow.
    pub fn upkeep(&mut self) -> Vec<Transaction> {
        let view = &self.view;
        let blank = || Transaction { basis: view.revision, ..Transaction::default() };
        let mut grants = blank();
        let epoch = view.cleared.revision.epoch();
        if epoch > view.confirmed_epoch {
            grants.side.push(SideKey::ConfirmedEpoch.holding(Some(&epoch)));
        }
        for &address in self.released.iter().filter(|&&a| view.is_free(a)).take(MAX_SWEPT_KEYS) {
            grants.side_guards.push(SideKey::Address(address).holding(view.claims.get(&address)));
            grants.side.push(SideKey::Address(address).deleted());
        }
        let side = self.expiry.due().take(MAX_SWEPT_KEYS).map(SideKey::deleted).collect();
        let receipts = Transaction { side, ..blank() };
        [grants, receipts].into_iter().filter(|upkeep| !upkeep.side.is_empty()).collect()
    }
}
