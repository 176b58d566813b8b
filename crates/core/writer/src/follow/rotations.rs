//! Finds the keyrings whose rotation should begin or go on. `write/keys.rs` has the steps.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Change, Id, Revision, TenantId};
use meshgate_neutron::Tenant;

use crate::{
    Settings,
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
/// old key. That agent then reaches no other until it has reached a relay. Any other rotation waits for ever.
const PATIENCE_ROUNDS: u64 = 3_600;

/// What the relays say of the agents.
#[derive(Clone, Copy, Debug)]
pub(super) struct Confirmed {
    /// Every connected agent has applied this.
    pub applied: Revision,
    /// Every enrolled agent is connected.
    pub is_everyone: bool,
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
}

#[derive(Debug)]
struct State {
    stage: KeyStage,
    made_at: u64,
    has_retired: bool,
    predates_restore: bool,
    /// Those from before its oldest key was made.
    thefts: u64,
    /// A revision with the keyring at this stage, and for how many rounds this server has known that. Only
    /// rounds with a working store and relay count, so no outage uses up the patience.
    revision: Revision,
    rounds: u64,
    /// The rounds since all agents first had it. One that leaves after that takes this stage with it.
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
                revision,
                rounds: 0,
                rested: 0,
            };
            self.keyrings.insert(change.tenant, state);
        }
    }

    /// Whether some keyring has two keys.
    pub fn is_under_way(&self) -> bool {
        self.keyrings.values().any(|state| state.stage.is_rotating())
    }

    /// Whether the fleet's keyring names another authority than this server's.
    pub fn has_new_authority(&self) -> bool {
        self.authority != 0 && self.noted_authority.is_some_and(|it| it != self.authority)
    }

    /// The keyrings that are ready for the step after their stage.
    pub fn next_round(
        &mut self,
        agents: Confirmed,
        unix_seconds: u64,
    ) -> Vec<(TenantId, KeyStage)> {
        self.round = (self.round + 1) % ROUNDS;
        let lifetime = self.lifetime.as_secs();
        let rest = (lifetime / 4).clamp(REST_ROUNDS.0, REST_ROUNDS.1);
        let (mut steps, mut begun) = (Vec::new(), 0);
        for (&tenant, state) in &mut self.keyrings {
            let is_applied = agents.applied >= state.revision;
            state.rounds += u64::from(is_applied);
            state.rested += u64::from(is_applied && agents.is_everyone || state.rested > 0);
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
