//! How a member's host rules out that another member has a flow of datagrams.
//!
//! Whoever is asked about a claim notes it before it answers. So of two claims, one sees the other. The rules are those
//! of `docs/internals/balancers.md`, and `crates/lab/modelcheck` checks them. Change the model first.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{HostId, Id, Version};
use meshgate_wire::peer::{Evidence, Held, Note};

use crate::{
    tables::balancers::{ASK_GAP, PoolTable},
    time::{Millis, Time},
};

/// A flow carries packets for this long after the start of a claim that has succeeded.
pub const LEASE: Millis = Millis(2_000);

/// How long a holder that has never been out waits for a silent member.
const PATIENCE: Millis = Millis(200);

/// So many fit in a message.
pub(super) const MAX_SUSPECTS: usize = 48;

/// What the claimant's host knows at one instant.
pub struct Facts<'a> {
    pub pool: &'a PoolTable,
    /// Whether a port is bound.
    pub has_host: &'a dyn Fn(Id) -> bool,
    pub version: Version,
    pub witnesses: &'a [HostId],
    /// Those that have lately not answered.
    pub silent: &'a BTreeSet<HostId>,
    pub now: Time,
}

/// A flow that the claimant has already.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    /// When its last lease began.
    pub leased_at: Time,
    /// Until then no other member can have taken the flow without asking.
    pub sure_until: Time,
    /// No config since its last packet has had the member down or failed.
    pub was_up: bool,
}

impl Holding {
    /// Whether its last claim has dealt with one that a note dates to then.
    ///
    /// A note that stands for a client's flow is dated a lease early. That can hide a later claim only if the holder has been away,
    /// since no other member could otherwise win within its lease.
    fn is_later_than(self, noted_at: Time) -> bool {
        noted_at + if self.was_up { Millis::ZERO } else { LEASE } < self.leased_at
    }
}

/// Another member's latest answer, while that leaves a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    None,
    /// It lacks the flow, but may have lost it.
    Unsure,
    /// Its own claim goes first.
    Insists,
    Holds(Held),
}

#[derive(Debug)]
struct Rival {
    answer: Answer,
    since: Time,
    ask_at: Time,
    /// The lease that it was last told to give up.
    evicted: Option<u32>,
}

#[derive(Debug, Default)]
struct Witness {
    is_whole: bool,
    /// It knew of no earlier claim.
    is_first: bool,
    /// Whether its monitor has taken a member out.
    is_out: BTreeMap<Id, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Won,
    LostTo(Id),
}

/// What to do next.
#[derive(Debug, Default)]
pub struct Steps {
    pub outcome: Option<Outcome>,
    /// Ask these witnesses, about those members.
    pub witnesses: Vec<HostId>,
    pub suspects: Vec<Id>,
    /// Ask these members, each to give up that lease.
    pub rivals: Vec<(Id, Option<u32>)>,
    pub wanted: Option<Version>,
}

#[derive(Debug)]
pub struct Claim {
    member: Id,
    pub began: Time,
    pub holding: Option<Holding>,
    witnesses: BTreeMap<HostId, Witness>,
    ask_witnesses_at: Time,
    suspects: Vec<Id>,
    /// When each other member has last claimed the flow, and by which config.
    named: BTreeMap<Id, (Time, Version)>,
    /// Those that have claimed it, and have not said since that they lack it.
    formers: BTreeSet<Id>,
    /// Those that have yet to be ruled out.
    rivals: BTreeMap<Id, Rival>,
    /// The config whose members have all been made rivals.
    asks_all_of: Option<Version>,
    /// The latest edit of a balancer that anyone has shown.
    newest: Version,
}

impl Claim {
    pub fn new(member: Id, holding: Option<Holding>, now: Time) -> Self {
        let (witnesses, suspects, named, formers, rivals, asks_all_of, newest) = Default::default();
        let (began, ask_witnesses_at) = (now, now);
        Self {
            member,
            began,
            holding,
            witnesses,
            ask_witnesses_at,
            suspects,
            named,
            formers,
            rivals,
            asks_all_of,
            newest,
        }
    }

    pub fn has_heard(&self, witness: HostId) -> bool {
        self.witnesses.contains_key(&witness)
    }

    pub fn hear_notes(&mut self, notes: &[Note], now: Time) {
        for &Note { member, version, age } in notes {
            let at = now.saturating_sub(age);
            if member != self.member && !self.named.contains_key(&member) {
                self.formers.insert(member);
            }
            if member == self.member || self.holding.is_some_and(|it| it.is_later_than(at)) {
                continue;
            }
            if !self.named.contains_key(&member) {
                self.add_rival(member, now);
            }
            let known = self.named.entry(member).or_default();
            *known = (at.max(known.0), version.max(known.1));
        }
    }

    fn add_rival(&mut self, member: Id, now: Time) {
        let new = Rival { answer: Answer::None, since: now, ask_at: now, evicted: None };
        self.rivals.entry(member).or_insert(new);
    }

    pub fn hear_witness(&mut self, witness: HostId, evidence: &Evidence, now: Time) {
        self.newest = self.newest.max(evidence.edited);
        self.hear_notes(&evidence.notes, now);
        let known = self.witnesses.entry(witness).or_default();
        known.is_whole = evidence.is_whole;
        known.is_first |= evidence.is_first;
        known.is_out.extend(evidence.are_out.iter().copied());
    }

    /// It was sought by config of that `version`.
    pub fn hear_rival(
        &mut self,
        (member, has_it): (Id, bool),
        evidence: &Evidence,
        version: Version,
        now: Time,
    ) {
        self.newest = self.newest.max(evidence.edited);
        self.hear_notes(&evidence.notes, now);
        let has_claimed_since = |it: &(Time, Version)| it.1 > version.max(evidence.version);
        let answer = match evidence.held {
            Some(held) => Answer::Holds(held),
            None if has_it => Answer::Insists,
            // It may have moved, and neither host has heard of that.
            None if self.named.get(&member).is_some_and(has_claimed_since) => Answer::None,
            None if evidence.is_whole => {
                self.rivals.remove(&member);
                self.formers.remove(&member);
                return;
            }
            None => Answer::Unsure,
        };
        self.rivals.entry(member).and_modify(|it| it.answer = answer);
    }

    /// Call it after each answer, and every [`ASK_GAP`]. `may_ask_all` draws on the tenant's allowance.
    pub fn advance(&mut self, facts: &Facts, may_ask_all: impl FnOnce() -> bool) -> Steps {
        let &Facts { pool, version, now, .. } = facts;
        let unheard =
            Vec::from_iter(facts.witnesses.iter().copied().filter(|&it| !self.has_heard(it)));
        let is_noted = !self.witnesses.is_empty()
            && (now >= self.began + ASK_GAP || unheard.iter().all(|it| facts.silent.contains(it)));
        let is_vouched = unheard.is_empty() && self.witnesses.values().all(|it| it.is_whole);
        let needs_all = !is_vouched && self.holding.is_none_or(|it| now >= it.sure_until);
        let lacks_members = |it: &Self| it.asks_all_of.is_none_or(|asked| asked < it.newest);
        let mut steps = Steps::default();
        if needs_all && is_noted && lacks_members(self) {
            if version < self.newest {
                steps.wanted = Some(self.newest);
            } else if may_ask_all() {
                let (own, all) = (self.member, pool.members_after(Id(0)));
                all.filter(|&it| it != own).for_each(|it| self.add_rival(it, now));
                self.asks_all_of = Some(version);
            }
        }
        let are_ruled_out = self.judge_rivals(facts, needs_all, &mut steps);
        if are_ruled_out && is_noted && !(needs_all && lacks_members(self)) {
            steps.outcome = Some(Outcome::Won);
        }
        if now >= self.ask_witnesses_at
            || steps.suspects.iter().any(|it| !self.suspects.contains(it))
        {
            (self.ask_witnesses_at, self.suspects) = (now + ASK_GAP, steps.suspects.clone());
            steps.witnesses =
                if self.suspects.is_empty() { unheard } else { facts.witnesses.to_vec() };
        }
        steps
    }

    /// Returns whether none is left. It deals with as many at a time as the witnesses can be asked about.
    fn judge_rivals(&mut self, facts: &Facts, needs_all: bool, steps: &mut Steps) -> bool {
        let &Facts { pool, version, now, .. } = facts;
        let (mut passed, mut left) = (Vec::new(), 0);
        for (&id, rival) in &mut self.rivals {
            let note = self.named.get(&id);
            if left == MAX_SUSPECTS {
                break;
            } else if note.is_none() && !needs_all {
                continue;
            }
            let verdicts = || self.witnesses.values().map(|it| it.is_out.get(&id).copied());
            let any_says = |is_out| verdicts().any(|it| it == Some(is_out));
            let all_say = |is_out| any_says(is_out) && verdicts().all(|it| it == Some(is_out));
            let newer = note.map(|it| it.1).filter(|&it| it > version);
            let member = pool.member(id).filter(|it| it.port.is_some_and(facts.has_host));
            let is_down = newer.is_none() && member.is_none_or(|it| !it.up);
            let has_left = is_down || all_say(true);
            let (is_passed, evicted) = match rival.answer {
                _ if is_down && (member.is_none() || note.is_none()) => (true, None),
                Answer::None if self.holding.is_some_and(|it| it.sure_until == Time::NEVER) => {
                    (now >= rival.since + PATIENCE, None)
                }
                Answer::None => match note {
                    Some(&(at, _)) => (has_left && now >= at + LEASE, None),
                    // A witness that has yet to hear it has no note of it either.
                    None => (any_says(true) && !any_says(false), None),
                },
                Answer::Unsure => (has_left || self.holding.is_some_and(|it| it.was_up), None),
                Answer::Insists => (false, has_left.then_some(0)),
                Answer::Holds(Held { stamp, age }) => {
                    let is_earlier = |it: Holding| now.saturating_sub(age) <= it.leased_at;
                    (false, (has_left || self.holding.is_some_and(is_earlier)).then_some(stamp))
                }
            };
            if is_passed {
                passed.push(id);
                continue;
            }
            left += 1;
            steps.wanted = steps.wanted.max(newer);
            let may_have_it = match rival.answer {
                Answer::None => false,
                Answer::Unsure => note.is_some(),
                Answer::Insists | Answer::Holds(_) => evicted.is_none(),
            };
            if may_have_it && all_say(false) {
                steps.outcome = Some(Outcome::LostTo(id));
            }
            if evicted.is_none() && (rival.answer != Answer::None || now >= rival.since + ASK_GAP) {
                steps.suspects.push(id);
            }
            if now >= rival.ask_at || evicted.is_some() && evicted != rival.evicted {
                (rival.ask_at, rival.evicted) = (now + ASK_GAP, evicted);
                steps.rivals.push((id, evicted));
            }
        }
        passed.iter().for_each(|id| _ = self.rivals.remove(id));
        left == 0
    }

    /// Whether all those witnesses vouch that no member has had the flow.
    pub fn is_first(&self, witnesses: &[HostId]) -> bool {
        let is_first = |it: &Witness| it.is_whole && it.is_first;
        witnesses.iter().all(|id| self.witnesses.get(id).is_some_and(is_first))
    }

    /// The members that it has not waited for, and that may still have the flow from an earlier claim.
    pub fn formers(&self) -> impl Iterator<Item = Id> {
        self.formers.iter().copied()
    }

    /// Whether the witnesses may be sending the flow to another member.
    pub fn was_contested(&self) -> bool {
        !self.named.is_empty() || self.asks_all_of.is_some()
    }
}
