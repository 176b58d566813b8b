//! A rebooted host asks a witness with newer config which of its ports that one lacks. Ids are never reused,
//! so those have been deleted.
//!
//! Relays could list deletions as they do other losses. But VMs come and go all day, so no short list would
//! reach back far enough, and each update would carry it.

use std::collections::BTreeMap;

use meshgate_model::{HostId, HostRef, Id, TenantId, Version};

use crate::{
    time::Time,
    witness::{Absent, FIRST_ROUNDS, LATE_ROUND, ROUND, WitnessMessage},
};

/// So that a question fits in one packet.
const PORTS_PER_QUESTION: usize = 96;

/// One round sends one witness so many. The later rounds send one.
const QUESTIONS_PER_ROUND: usize = 32;

/// So many hosts are asked for one version, and as many gateways, in case one dies. If one fails, the others get their turn.
const WITNESSES: usize = 2;

#[derive(Debug)]
struct Call {
    witness: HostRef,
    /// It holds only some ports.
    is_gateway: bool,
    version: Version,
    /// The questions that have no answer, by their first port.
    open: BTreeMap<Id, Vec<Id>>,
    rounds: u32,
    next_round: Time,
    /// Packets do not wait for one that replaces another.
    is_awaited: bool,
}

impl Call {
    fn has_failed(&self) -> bool {
        !self.open.is_empty() && self.rounds > FIRST_ROUNDS
    }
}

#[derive(Debug, Default)]
pub struct RollCalls {
    calls: BTreeMap<TenantId, Vec<Call>>,
    /// The witnesses that were not called, since enough others were.
    spares: BTreeMap<TenantId, BTreeMap<HostId, HostRef>>,
    /// The tenants of which a call has ended in vain since the last poll.
    failed: Vec<TenantId>,
    due: Option<Time>,
}

impl RollCalls {
    /// A witness has a later `version` than this host. `ports` are those that it should hold.
    pub fn begin(
        &mut self,
        tenant: TenantId,
        (witness, is_gateway, version): (HostRef, bool, Version),
        ports: impl FnOnce() -> Vec<Id>,
    ) {
        let calls = self.calls.entry(tenant).or_default();
        let as_good =
            || calls.iter().filter(|it| it.is_gateway == is_gateway && it.version >= version);
        if as_good().any(|it| it.witness.id == witness.id) {
            return;
        }
        if as_good().filter(|it| !it.has_failed()).count() >= WITNESSES {
            self.spares.entry(tenant).or_default().insert(witness.id, witness);
            return;
        }
        let is_awaited = !as_good().any(Call::has_failed);
        calls.retain(|it| it.witness.id != witness.id);
        let open = ports().chunks(PORTS_PER_QUESTION).map(|it| (it[0], it.to_vec())).collect();
        let (rounds, next_round) = (0, Time::ZERO);
        calls.push(Call { witness, is_gateway, version, open, rounds, next_round, is_awaited });
        self.due = Some(Time::ZERO);
    }

    /// Whether a host that has this version could add to the calls.
    pub fn wants(&self, tenant: TenantId, host: HostId, version: Version) -> bool {
        let calls = self.calls.get(&tenant).into_iter().flatten();
        let mut as_good = calls.filter(|it| !it.is_gateway && it.version >= version);
        as_good.all(|it| it.has_failed() && it.witness.id != host)
    }

    /// Returns the ports that the answer shows to be deleted, if it is to an open question.
    pub fn hear(&mut self, witness: HostId, said: &Absent) -> Option<Vec<Id>> {
        let calls = self.calls.get_mut(&said.tenant)?;
        let at = calls.iter().position(|it| it.witness.id == witness)?;
        let mut asked = calls[at].open.remove(&said.first)?;
        if said.version < calls[at].version {
            calls.remove(at);
            asked.clear();
            self.failed.push(said.tenant);
            self.due = Some(Time::ZERO);
        }
        asked.retain(|id| said.ports.contains(id));
        Some(asked)
    }

    /// Every deletion up to this version is known.
    pub fn complete_up_to(&self, tenant: TenantId) -> Version {
        let calls = self.calls.get(&tenant).into_iter().flatten();
        let complete = calls.filter(|it| !it.is_gateway && it.open.is_empty());
        complete.map(|it| it.version).max().unwrap_or_default()
    }

    /// Whether the tenant's packets should wait for an answer.
    pub fn awaits(&self, tenant: TenantId) -> bool {
        let mut calls = self.calls.get(&tenant).into_iter().flatten();
        calls.any(|it| it.is_awaited && !it.open.is_empty() && !it.has_failed())
    }

    pub fn due(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Appends the questions to send now. Returns the spare witnesses, if they should be asked again.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Vec<(HostRef, WitnessMessage)>,
    ) -> Vec<(HostRef, TenantId)> {
        if self.due.take_if(|due| *due <= now).is_none() {
            return Vec::new();
        }
        for (&tenant, calls) in &mut self.calls {
            for call in calls.iter_mut().filter(|it| !it.open.is_empty()) {
                if call.next_round <= now {
                    let is_late = call.rounds >= FIRST_ROUNDS;
                    self.failed.extend((call.rounds == FIRST_ROUNDS).then_some(tenant));
                    let (pause, most) =
                        if is_late { (LATE_ROUND, 1) } else { (ROUND, QUESTIONS_PER_ROUND) };
                    (call.rounds, call.next_round) = (call.rounds.saturating_add(1), now + pause);
                    for ports in call.open.values().take(most).cloned() {
                        out.push((call.witness, WitnessMessage::RollCall { tenant, ports }));
                    }
                }
                self.due = Some(self.due.map_or(call.next_round, |it| it.min(call.next_round)));
            }
        }
        let spares = self.failed.drain(..).filter_map(|it| self.spares.remove_entry(&it));
        spares.flat_map(|(tenant, all)| all.into_values().map(move |it| (it, tenant))).collect()
    }
}
