//! Finds the keyrings whose rotation should begin or go on. `write/keys.rs` has the steps.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Change, HostId, Id, Revision, TenantId};
use meshgate_neutron::Tenant;

use crate::{
    Settings, View,
    write::{KeyStage, keyring_of},
};

/// A server looks at each tenant once in this many rounds, which last about a second each. Servers mostly
/// look at different times, so the first leaves nothing for the others to race for.
const ROUNDS: u64 = 4;

/// Tenants that were made together come due together. So many begin in one round at most.
const MAX_BEGUN: usize = 16;

/// The least and the most rounds between two steps. The least outlasts any packet that was sent under the
/// old key. The most lets the step reach the agents' disks, from which they may have to reboot.
const REST_ROUNDS: (u64, u64) = (4, 30);

/// For how many rounds a step waits for an agent that is enrolled but not connected, if a thief may know the
/// old key. That agent then reaches no other until it has reached a relay.
const PATIENCE_ROUNDS: u64 = 3_600;

/// Any other rotation passes an agent that has been absent for so many rounds: a day. It may still be forwarding.
const ABSENCE_ROUNDS: u64 = 86_400;

/// Unless more than one agent in so many has been. They are then a zone that is cut off, rather than dead machines.
const MAX_PASSED_SHARE: usize = 10;

/// What the agents have applied, be they connected now or not.
#[derive(Clone, Copy, Debug)]
struct Confirmed {
    by_all: Revision,
    /// By all but those that a rotation passes.
    by_the_awaited: Revision,
}

#[derive(Debug)]
pub(super) struct Rotations {
    lifetime: Duration,
    /// This server's, and the one in the fleet's keyring.
    authority: u64,
    noted_authority: Option<u64>,
    /// As the fleet's keyring counts them.
    thefts: u64,
    keyrings: BTreeMap<TenantId, State>,
    round: u64,
    /// The agents that no relay vouches for, and for how many rounds none has.
    absent: BTreeMap<HostId, u64>,
    /// Whether those that are long absent are few enough to be passed.
    may_pass: bool,
}

#[derive(Debug)]
struct State {
    stage: KeyStage,
    made_at: u64,
    has_retired: bool,
    predates_restore: bool,
    /// An agent may have a later keyring, with retirements that the store has lost.
    awaits_receipts: bool,
    /// Those from before its oldest key was made.
    thefts: u64,
    /// A revision with the keyring at this stage, and for how many rounds this server has known that. Only
    /// rounds with a working store and relay count, so no outage uses up the patience.
    revision: Revision,
    rounds: u64,
    /// The rounds since all awaited agents first had it. One that leaves after that takes this stage with it.
    rested: u64,
}

impl Rotations {
    pub fn new(settings: &Settings) -> Self {
        let round = settings.server % ROUNDS;
        Self {
            lifetime: settings.key_lifetime,
            authority: settings.authority,
            noted_authority: None,
            thefts: 0,
            keyrings: BTreeMap::new(),
            round,
            absent: BTreeMap::new(),
            may_pass: false,
        }
    }

    pub fn clear(&mut self) {
        self.keyrings.clear();
        (self.noted_authority, self.thefts) = (None, 0);
    }

    pub fn on_change(&mut self, change: &Change, tenant: &Tenant, revision: Revision) {
        if change.records.iter().any(|(id, _)| *id == Id::SECRET)
            && let Some(keyring) = keyring_of(tenant)
        {
            let has_retired = keyring.keys.iter().any(|key| !key.retired.is_empty());
            let (stage, made_at) = (KeyStage::of(keyring), keyring.made_at);
            let predates_restore = keyring.predates_restore();
            if change.tenant == TenantId::FLEET {
                self.noted_authority = Some(keyring.exposure.authority);
                self.thefts = keyring.thefts();
            }
            let state = State {
                thefts: keyring.exposure.oldest,
                stage,
                made_at,
                has_retired,
                predates_restore,
                awaits_receipts: keyring.restored.is_some(),
                revision,
                rounds: 0,
                rested: 0,
            };
            self.keyrings.insert(change.tenant, state);
        }
    }

    /// The absent agents that hold up a step, with their names.
    pub fn awaited<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a str> {
        let waiting =
            || self.keyrings.values().filter(|it| it.stage.is_rotating() && it.rested == 0);
        let latest = waiting().map(|it| it.revision).max();
        let latest_restored = waiting().filter(|it| it.awaits_receipts).map(|it| it.revision).max();
        let holds_up = move |id| {
            let needed = if self.passes(id) { latest_restored } else { latest };
            !view.is_present(id) && needed > Some(view.applied_by(id))
        };
        view.hosts().filter(move |it| holds_up(it.0)).map(|it| it.1.name.as_str())
    }

    fn passes(&self, agent: HostId) -> bool {
        self.may_pass && self.absent.get(&agent) > Some(&ABSENCE_ROUNDS)
    }

    /// Counts one more round of each absence.
    fn survey(&mut self, view: &View) -> Confirmed {
        let (most, rest) = (view.applied.by_most.revision, &view.applied.by_the_rest);
        let longer = |&id| (id, self.absent.get(&id).map_or(1, |rounds| rounds + 1));
        self.absent = rest.keys().map(longer).collect();
        let long = self.absent.values().filter(|&&rounds| rounds > ABSENCE_ROUNDS).count();
        self.may_pass = long <= 1 || view.hosts().nth(long * MAX_PASSED_SHARE - 1).is_some();
        let least = |counts: &dyn Fn(HostId) -> bool| {
            rest.iter().filter(|it| counts(*it.0)).map(|it| it.1.revision).fold(most, Revision::min)
        };
        Confirmed { by_all: least(&|_| true), by_the_awaited: least(&|id| !self.passes(id)) }
    }

    /// Whether the fleet's keyring names another authority than this server's.
    pub fn has_new_authority(&self) -> bool {
        self.authority != 0 && self.noted_authority.is_some_and(|it| it != self.authority)
    }

    /// The keyrings that are ready for the step after their stage. Every connected agent has `applied` that.
    pub fn next_round(
        &mut self,
        view: &View,
        applied: Revision,
        unix_seconds: u64,
    ) -> Vec<(TenantId, KeyStage)> {
        let agents = self.survey(view);
        self.round = (self.round + 1) % ROUNDS;
        let lifetime = self.lifetime.as_secs();
        let rest = (lifetime / 4).clamp(REST_ROUNDS.0, REST_ROUNDS.1);
        let (mut steps, mut begun) = (Vec::new(), 0);
        for (&tenant, state) in &mut self.keyrings {
            let is_applied = applied >= state.revision;
            let confirmed =
                if state.awaits_receipts { agents.by_all } else { agents.by_the_awaited };
            state.rounds += u64::from(is_applied);
            state.rested +=
                u64::from(is_applied && confirmed >= state.revision || state.rested > 0);
            if tenant.0 % ROUNDS != self.round {
                continue;
            }
            // A retired agent knows its tenants' keys, and a gateway part of everyone's.
            let is_exposed = state.has_retired || state.thefts != self.thefts;
            let is_ready = if state.stage.is_rotating() {
                state.rested > rest || is_exposed && is_applied && state.rounds > PATIENCE_ROUNDS
            } else {
                // A key that seems to be from the future was made by a wrong clock, and would last too long.
                let is_due = is_exposed
                    || state.predates_restore
                    || unix_seconds.abs_diff(state.made_at) >= lifetime;
                begun += usize::from(is_due);
                is_due && begun <= MAX_BEGUN
            };
            steps.extend(is_ready.then_some((tenant, state.stage)));
        }
        steps
    }
}
