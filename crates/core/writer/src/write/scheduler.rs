//! Shares the store among tenants when they write more than it can take.
//!
//! etcd serves transactions in the order of their arrival, so whatever is sent to it delays all that
//! follows. A server therefore keeps only a window of work in the store, and the rest waits here,
//! where the order can be chosen: by fair queueing, with moves ahead of everything.
//! A write that would only wait behind its own tenant's backlog is refused at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{TenantId, TokenBucket};

use super::{Answer, Scope, Share, Work, backlog::Backlog, window::Window};
use crate::Settings;

/// A quiet tenant saves up this much work, about ten small transactions. While that lasts it goes
/// ahead of the busy ones, and into a wider window, so it seldom waits at all.
const CREDIT: u64 = 64;
const WIDER_BY: usize = 768;
/// What a transaction costs beside its writes.
const TRANSACTION_COST: usize = 4;
/// A tenant is modest while it offers no more writes than this, a second and at once. Refused ones count.
const MODEST_WRITES_PER_S: usize = 40;
const MODEST_BURST: usize = 16;
/// A modest tenant may be this much work ahead of its share. A write on its own costs several times
/// as much as one in a batch, and a round of many busy tenants takes long.
const OVERDRAFT: u64 = 1024;

/// One for each server. A tenant's write queue is polled only while that tenant has a turn.
#[derive(Debug)]
pub struct Scheduler {
    backlog: Backlog,
    tenants: BTreeMap<TenantId, Account>,
    waiting: BTreeSet<Place>,
    /// The latest start of any turn that has been granted.
    virtual_time: u64,
    window: Window,
    in_flight: usize,
}

#[derive(Debug, Default)]
struct Account {
    /// The virtual time at which its last transaction ended.
    finish: u64,
    turn: Turn,
    offered: TokenBucket,
    /// As of its latest write.
    is_modest: bool,
    /// The cost of that transaction, and of those that were in flight when it was sent.
    last_sent: (usize, usize),
}

#[derive(Clone, Copy, Debug, Default)]
enum Turn {
    #[default]
    None,
    Waiting(Place),
    /// With its part of the window.
    Held(usize, Scope),
}

/// A place in the line, in the order of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// The virtual time at which its turn would end, with the writes that it has waiting, less any
    /// overdraft. So a small transaction goes first, even among tenants that have all just begun.
    end: u64,
    tenant: TenantId,
    start: u64,
}

/// The server has too many writes waiting, and this tenant has its share of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overloaded;

impl From<Overloaded> for Answer {
    fn from(Overloaded: Overloaded) -> Self {
        Self::too_many(
            "Writes are coming faster than the store can save them, and this project has its share \
             of the queue. Nothing was changed. Slow down.",
        )
    }
}

impl Scheduler {
    /// With nothing under way.
    pub fn new(settings: &Settings) -> Self {
        Self {
            backlog: Backlog::new(settings.max_queued_writes),
            tenants: BTreeMap::new(),
            waiting: BTreeSet::new(),
            virtual_time: CREDIT + OVERDRAFT,
            window: Window::default(),
            in_flight: 0,
        }
    }

    /// Takes a write into the backlog, or refuses it. Returns whether it counts there, in which case
    /// [`answered`](Self::answered) must follow.
    pub fn admit(&mut self, work: &Work, now: Duration) -> Result<bool, Overloaded> {
        let tenant = work.tenant();
        if work.is_move() {
            return Ok(false);
        }
        let account = self.tenants.entry(tenant).or_default();
        account.offered.charge(1, MODEST_WRITES_PER_S, now);
        let burst = Duration::from_secs(MODEST_BURST as u64) / MODEST_WRITES_PER_S as u32;
        account.is_modest = account.offered.time_to_fill(now) <= burst;
        self.backlog.admit(work.share(), now).then_some(true).ok_or(Overloaded)
    }

    /// So many writes of this [share](Work::share) have left the backlog.
    pub fn answered(&mut self, share: Share, writes: usize) {
        self.backlog.answered(share, writes);
    }

    /// How many writes are in the backlog.
    pub fn backlog(&self) -> usize {
        self.backlog.writes.total()
    }

    /// How many of them are this tenant's.
    pub fn backlog_of(&self, tenant: TenantId) -> usize {
        let shares = [Share::Revocations(tenant), Share::Writes(tenant)];
        shares.iter().map(|it| self.backlog.writes.held_by(it)).sum()
    }

    /// How many records a transaction may [take](crate::WriteQueue::set_batch_size). It grows with the round trip,
    /// so that a tenant's rate does not depend on that.
    pub fn batch_size(&self) -> usize {
        self.window.batch_size()
    }

    /// What the tenant may send now. If nothing, it waits for [`grant`](Self::grant) to name it.
    pub fn ask(&mut self, tenant: TenantId, has_moves: bool) -> Option<Scope> {
        // Large ones go in the order of their starts, or the largest would wait for many rounds.
        let cost = (self.expected_cost(tenant) as u64).min(CREDIT);
        let account = self.tenants.entry(tenant).or_default();
        let start = match account.turn {
            Turn::Held(_, scope) => return Some(scope),
            Turn::Waiting(place) => {
                self.waiting.remove(&place);
                place.start
            }
            Turn::None => account.finish.max(self.virtual_time - CREDIT),
        };
        let overdraft = if account.is_modest { OVERDRAFT } else { 0 };
        let place = Place { end: start + cost - overdraft, tenant, start };
        account.turn = Turn::Waiting(place);
        self.waiting.insert(place);
        if self.waiting.first() == Some(&place) && self.grant().is_some() {
            return Some(Scope::All);
        }
        // A move never waits. The tenant's other writes go with it only if they are due anyway.
        let scope = if place.end <= self.virtual_time { Scope::All } else { Scope::Moves };
        has_moves.then(|| self.begin(place, scope)).map(|()| scope)
    }

    /// The next tenant whose turn has come. Call it until it gives nothing, after any other call.
    pub fn grant(&mut self) -> Option<TenantId> {
        let &place = self.waiting.first()?;
        let window = self.window.size() + if place.end < self.virtual_time { WIDER_BY } else { 0 };
        (self.in_flight < window).then(|| {
            // An overdraft is forgiven when nobody else waits.
            let due = if self.waiting.len() > 1 { place.start.min(place.end) } else { place.start };
            self.virtual_time = self.virtual_time.max(due);
            self.begin(place, Scope::All);
            place.tenant
        })
    }

    fn expected_cost(&self, tenant: TenantId) -> usize {
        TRANSACTION_COST + self.backlog_of(tenant)
    }

    fn begin(&mut self, Place { start, tenant, .. }: Place, scope: Scope) {
        self.hold(tenant, self.expected_cost(tenant), scope);
        self.tenants.entry(tenant).or_default().finish = start;
    }

    /// The tenant has used its turn to send a transaction of this [cost](crate::WriteQueue::cost_in_flight).
    pub fn sent(&mut self, tenant: TenantId, cost: usize) {
        let cost = TRANSACTION_COST + cost;
        let Some(Account { finish, turn: Turn::Held(_, scope), .. }) =
            self.tenants.get_mut(&tenant)
        else {
            return;
        };
        let scope = *scope;
        // Moves are not the tenant's doing, and an evacuation must not starve its other writes.
        *finish += if scope == Scope::All { cost as u64 } else { 0 };
        self.hold(tenant, cost, scope);
    }

    /// Whether a tenant that has its turn may send more in it, because that delays nobody.
    pub fn may_go_ahead(&self, tenant: TenantId) -> bool {
        let turn = self.tenants.get(&tenant).map(|it| it.turn);
        matches!(turn, Some(Turn::Held(_, Scope::All)))
            && self.waiting.is_empty()
            && self.in_flight < self.window.size()
    }

    /// The tenant's turn goes on, with transactions of this cost in flight.
    pub fn keep_turn(&mut self, tenant: TenantId, cost: usize) {
        self.hold(tenant, TRANSACTION_COST + cost, Scope::All);
    }

    fn hold(&mut self, tenant: TenantId, cost: usize, scope: Scope) {
        self.end_turn(tenant);
        // So that one large transaction never closes the window.
        let held = cost.min(self.window.size() * 3 / 4);
        let account = self.tenants.entry(tenant).or_default();
        (account.turn, account.last_sent) = (Turn::Held(held, scope), (cost, self.in_flight));
        self.in_flight += held;
    }

    /// The tenant's transaction was saved this long after it was [`sent`](Self::sent).
    pub fn saved(&mut self, tenant: TenantId, took: Duration) {
        if let Some(&Account { last_sent: (cost, earlier), .. }) = self.tenants.get(&tenant) {
            self.window.observe(cost, earlier, took);
        }
    }

    /// The tenant's transaction has an outcome, or it has nothing to send after all.
    pub fn end_turn(&mut self, tenant: TenantId) {
        match self.tenants.get_mut(&tenant).map(|account| std::mem::take(&mut account.turn)) {
            Some(Turn::Held(held, _)) => self.in_flight -= held,
            Some(Turn::Waiting(place)) => drop(self.waiting.remove(&place)),
            Some(Turn::None) | None => {}
        }
    }

    /// The tenant's write queue has been dropped.
    pub fn forget(&mut self, tenant: TenantId) {
        self.end_turn(tenant);
        self.tenants.remove(&tenant);
    }
}
