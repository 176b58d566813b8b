//! A host that has answered as a witness may learn more later, or know of more deleted ports than one answer
//! names. So each is asked again in turn, until the config is confirmed.
//!
//! These questions are no part of the [`Inquiry`](crate::witness::Inquiry). No packet waits for them, and
//! neither silence nor an objection counts.

use std::{collections::BTreeMap, net::SocketAddr, ops::Bound};

use meshgate_model::{HostId, HostRef, Id, TenantId, Version};

use super::heard::MAX_PASSED_ON;
use crate::{
    time::{Millis, Time},
    witness::TenantTestimony,
};

/// A host asks one witness about one tenant so often, however many it has.
const GAP: Millis = Millis(500);

#[derive(Debug)]
struct Answered {
    tunnel: SocketAddr,
    /// That of its last answer that counted, or a lower one that it has gone back to.
    version: Version,
    /// It has since answered a roll call without a version.
    owes_answer: bool,
    /// The oldest deleted port that it last named, if its list was full.
    before: Option<Id>,
}

#[derive(Debug, Default)]
pub struct Repeats {
    answered: BTreeMap<(HostId, TenantId), Answered>,
    last_asked: Option<(HostId, TenantId)>,
    next: Time,
}

impl Repeats {
    pub fn add(&mut self, witness: HostRef, tenant: TenantId) {
        let (tunnel, version) = (witness.tunnel, Version::ZERO);
        let new = Answered { tunnel, version, owes_answer: false, before: None };
        self.answered.entry((witness.id, tenant)).or_insert(new).tunnel = witness.tunnel;
    }

    /// Returns whether the witness's version has risen, if it is one of those that are asked about that tenant.
    /// It counts as a rise too if the witness can now answer a roll call that it could not.
    pub fn hear(&mut self, witness: HostId, said: &TenantTestimony) -> Option<bool> {
        let last = self.answered.get_mut(&(witness, said.tenant))?;
        let has_risen = said.version > last.version || last.owes_answer && said.knows_ports;
        last.version = last.version.min(said.version);
        last.before = said.absent.get(MAX_PASSED_ON - 1).copied();
        Some(has_risen)
    }

    /// The witness has shown this version in a roll call. If it has gone back, its next rise is news.
    pub fn lower(&mut self, witness: HostId, tenant: TenantId, to: Version) {
        self.answered.entry((witness, tenant)).and_modify(|it| match to {
            Version::ZERO => it.owes_answer = true,
            _ => it.version = it.version.min(to),
        });
    }

    /// The answer has counted. Until then its version stays news, since another's roll call may yet fail.
    pub fn count(&mut self, witness: HostId, said: &TenantTestimony) {
        if let Some(it) = self.answered.get_mut(&(witness, said.tenant)) {
            (it.version, it.owes_answer) = (said.version, false);
        }
    }

    pub fn due(&self) -> Time {
        if self.answered.is_empty() { Time::NEVER } else { self.next }
    }

    /// Whom to ask now, about what, and where its list of deleted ports should go on.
    pub fn poll(&mut self, me: HostId, now: Time) -> Option<(HostRef, TenantId, Option<Id>)> {
        if now < self.next {
            return None;
        }
        self.next = now + GAP;
        // Each host begins after its own id, so that a fleet does not call on one witness at once.
        let last = self.last_asked.unwrap_or((me, TenantId::FLEET));
        let later = self.answered.range((Bound::Excluded(last), Bound::Unbounded));
        let (&(id, tenant), it) = later.chain(&self.answered).next()?;
        self.last_asked = Some((id, tenant));
        Some((HostRef { id, tunnel: it.tunnel }, tenant, it.before))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_witness_that_does_not_say_whether_it_can_answer_is_not_called_again_and_again() {
        let (mut repeats, id, tenant) = (Repeats::default(), HostId(1), TenantId(1));
        let said = TenantTestimony { tenant, version: Version(5), ..TenantTestimony::default() };
        repeats.add(HostRef { id, tunnel: ([127, 0, 0, 1], 1).into() }, tenant);
        repeats.count(id, &said);
        repeats.lower(id, tenant, Version::ZERO);
        assert_eq!(repeats.hear(id, &said), Some(false));
    }

    #[test]
    fn a_host_with_thousands_of_witnesses_asks_two_a_second_and_leaves_none_out() {
        let mut repeats = Repeats::default();
        for id in (1..=4_000).map(HostId) {
            repeats.add(HostRef { id, tunnel: ([127, 0, 0, 1], 1).into() }, TenantId(1));
        }
        let polls = (0..2_000_000).step_by(50).map(|ms| repeats.poll(HostId(70), Time(ms)));
        let asked = Vec::from_iter(polls.flatten().map(|(witness, ..)| witness.id));
        assert_eq!((asked.len(), asked[0]), (4_000, HostId(70)));
        assert_eq!(BTreeSet::from_iter(asked).len(), 4_000);
    }
}
