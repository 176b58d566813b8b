//! A stay's walk back through the bindings, after `migration/import.rs` and `migration/unplaced.rs`.

use std::ops::Range;

use super::{
    Context,
    stay::{Datagrams, Holding, Knowledge, Ownership, Ranges, Stay},
};
use crate::{
    Rule,
    flows::Flows,
    store::{Binding, Generation, HOSTS, HostId},
};

/// None of it outlasts the agent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Walk {
    pub sources: [Source; HOSTS as usize],
    /// Every stay under this generation or a later one has been taken.
    reached: Option<Generation>,
    held: Option<Held>,
    disputed: Flows,
    /// Those that found one of their tuples taken. Any older flow with the other is over too.
    displaced: Flows,
    is_past_gap: bool,
    /// It has left out an unplaced table that may be from before a restore.
    has_distrusted: bool,
    /// It has ended before the guest came, and begins again then.
    pub is_ahead_of_guest: bool,
    pub has_asked_gateways: bool,
    /// The same, since the guest came.
    pub has_heard_traffic: bool,
    /// What the gateways told the stays that it has taken.
    unused: Vec<Range<Generation>>,
    /// The hosts whose tables it has come to, if any move may bypass a stay.
    visited: [bool; HOSTS as usize],
}

/// One host, as the walk sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Source {
    /// The number of the last stay that has been taken from it.
    taken: Option<u8>,
    pub answer: Option<Holding>,
    pub is_wanted: bool,
}

/// The unplaced tables that the walk has met and has yet to pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    /// The earliest binding that any of them may belong to.
    generation: Generation,
    /// One that is complete has only the flows that it opened after a loss.
    tables: Vec<(HostId, Stay)>,
    knowledge: Knowledge,
}

impl Held {
    fn flows(&self) -> Flows {
        self.tables.iter().fold(Flows::NONE, |all, (_, stay)| all | stay.table)
    }

    fn trusted(&self) -> Flows {
        self.tables.iter().fold(Flows::NONE, |all, (_, stay)| all | stay.trusted())
    }

    fn has_gap(&self) -> bool {
        self.tables.iter().any(|(_, stay)| stay.is_complete)
    }

    /// Drops the flows that a later table contradicts. Returns whether what one of the tables has lost may
    /// be later than another.
    fn order(&mut self, (host, next): (HostId, &mut Stay), has_gap: bool) -> bool {
        let mut may_be_outdated = false;
        for (from, held) in &mut self.tables {
            // One host's tables come in order.
            let (is_later, is_earlier) = (*from == host || held.follows(next), next.follows(held));
            may_be_outdated |= held.is_complete && !is_earlier || has_gap && !is_later;
            if is_later {
                next.table = next.table.filter(|flow| held.table.rival_of(flow).is_none());
            } else if is_earlier {
                held.table = held.table.filter(|flow| next.table.rival_of(flow).is_none());
            }
        }
        may_be_outdated
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    NoAnswer,
    End,
}

impl Source {
    pub fn before(&self) -> u8 {
        self.taken.unwrap_or(u8::MAX)
    }

    pub fn is_pending(&self) -> bool {
        self.is_wanted && self.answer.is_none()
    }
}

impl Walk {
    /// What that host holds beyond the tables that have been taken. It is asked, if it has yet to say.
    pub fn answer(&mut self, host: HostId, own: &Ownership, cx: &Context) -> Option<Holding> {
        let source = &mut self.sources[usize::from(host)];
        source.is_wanted = true;
        if host == cx.me && source.answer.is_none() {
            source.answer = Some(own.holding_before(source.before().min(own.stay?.number)));
        }
        source.answer
    }

    /// Goes through the `bindings`, newest first, from where it last stopped.
    pub fn go_on(&mut self, bindings: &[Binding], own: &mut Ownership, cx: &Context) -> Stop {
        for (at, &binding) in bindings.iter().enumerate() {
            if binding.generation >= self.reached.unwrap_or(Generation::MAX) {
                continue;
            }
            if let Some(held) = self.held.take_if(|it| binding.generation <= it.generation) {
                self.dispute(held.flows());
                self.accept((held.flows(), held.trusted()), held.knowledge, own);
                self.is_past_gap |= held.has_gap();
            }
            match self.account_for(binding, bindings.get(at + 1), own, cx) {
                Err(Stop::NoAnswer) if !cx.setup.has(Rule::SilentHost) => {}
                Err(stop) => return stop,
                Ok(()) => {}
            }
            self.reached = Some(binding.generation);
        }
        self.is_past_gap |= self.held.as_ref().is_some_and(Held::has_gap);
        // The guest has run nowhere else.
        let ranges = if bindings.len() == 1 { Ranges::ALL } else { Ranges::default() };
        let knowledge = Knowledge { datagrams: Datagrams::All, ranges };
        let generation = self.reached.unwrap_or(Generation::MAX);
        self.take_placed((HOSTS, Stay { generation, knowledge, ..Stay::default() }), own, cx);
        own.stay.iter_mut().for_each(Stay::note_fenced);
        Stop::End
    }

    /// Takes every table of the stays under one binding, and makes sure that there was no other.
    fn account_for(
        &mut self,
        Binding { host, generation, is_abandoned }: Binding,
        before: Option<&Binding>,
        own: &mut Ownership,
        cx: &Context,
    ) -> Result<(), Stop> {
        let may_have_run = |walk: &mut Self, own: &Ownership| match before {
            Some(before) => {
                Some(walk.answer(before.host, own, cx)?.may_have_yielded_to(generation))
            }
            None => Some(true),
        };
        let is_restored = generation.epoch() < cx.config.epoch && cx.setup.has(Rule::Restore);
        let is_abandoned = is_abandoned && !is_restored;
        if is_abandoned && may_have_run(self, own) == Some(false) {
            return Ok(());
        }
        let forgotten = loop {
            let Holding { stay, forgotten, .. } =
                self.answer(host, own, cx).ok_or(Stop::NoAnswer)?;
            self.visited[usize::from(host)] =
                cx.config.bypasses(Generation::NONE, cx.me).next().is_some();
            let Some(earlier) = stay.filter(|stay| stay.may_reach(generation)) else {
                break forgotten;
            };
            self.sources[usize::from(host)] =
                Source { taken: Some(earlier.number), ..Source::default() };
            self.take((host, earlier), generation, own, cx)?;
        };
        let was_activated = generation <= forgotten.up_to && !is_abandoned;
        let is_forgotten = cx.setup.has(Rule::ForgottenStays)
            && generation <= forgotten.newest()
            && (was_activated || may_have_run(self, own).ok_or(Stop::NoAnswer)?);
        let forgotten = if host == cx.me { own.forgotten } else { forgotten };
        if is_restored {
            Err(Stop::End)
        } else if !is_forgotten || forgotten.was_last_unused && generation == forgotten.up_to {
            Ok(())
        } else if is_abandoned {
            self.pass_abandoned(host, generation, own, cx)
        } else if generation == own.holds() && self.is_in_doubt(own, cx) {
            Err(Stop::NoAnswer)
        } else {
            Err(Stop::End)
        }
    }

    /// Its host has forgotten it. That is a gap, unless the gateways have carried nothing from that host.
    fn pass_abandoned(
        &mut self,
        host: HostId,
        generation: Generation,
        own: &Ownership,
        cx: &Context,
    ) -> Result<(), Stop> {
        let stay = own.stay.unwrap_or_default();
        let listed = cx.config.bindings[1..].iter().filter(|it| it.host == host);
        let first = listed.map(|it| it.generation).fold(generation, Ord::min);
        let shows_unused = |it: &Range<_>| it.contains(&generation) && it.contains(&first);
        if self.unused.iter().chain([&stay.unused()]).any(shows_unused)
            || !cx.setup.has(Rule::UnusedAbandoned)
        {
            return Ok(());
        }
        if self.awaits_traffic(&stay) {
            return Err(Stop::NoAnswer);
        }
        self.is_past_gap = true;
        Ok(())
    }

    /// Whether the gateways may yet tell this stay which bindings have sent nothing.
    pub fn awaits_traffic(&self, stay: &Stay) -> bool {
        let is_settled = stay.is_complete || stay.knowledge.is_whole() || stay.unused_before > 0;
        !is_settled && !self.has_heard_traffic
    }

    /// Whether its host may have served the guest under this binding before a reboot, and under no other.
    pub fn is_in_doubt(&self, own: &Ownership, cx: &Context) -> bool {
        let is_recorded =
            own.holds() == cx.config.binding().generation && cx.config.is_first_visit(cx.me);
        let is_prepared = cx.config.pending().is_some_and(|to| to.generation == own.holds())
            && cx.config.bindings.iter().all(|it| it.host != cx.me);
        own.holds() == own.forgotten.up_to
            && (is_recorded || is_prepared)
            && cx.config.epoch == 0
            && !(own.forgotten.was_last_unused || self.has_asked_gateways)
    }

    /// Takes a table that the walk has come to at this generation.
    fn take(
        &mut self,
        (host, mut earlier): (HostId, Stay),
        generation: Generation,
        own: &mut Ownership,
        cx: &Context,
    ) -> Result<(), Stop> {
        self.unused.extend(Some(earlier.unused()).filter(|it| !it.is_empty()));
        let is_placed = earlier.generation >= generation || !cx.setup.has(Rule::UnplacedIsHeld);
        let is_unfenced = earlier.is_unfenced || earlier.is_unplaced;
        let mut moves = cx.config.bypasses(earlier.generation, cx.me);
        let is_bypassed = is_unfenced
            && !cx.setup.is_tcp()
            && moves.any(|to| !self.visited[usize::from(to.host)]);
        if is_bypassed || earlier.is_provisional(cx) && is_placed {
            earlier.doubt(cx);
        }
        let is_restored = earlier.epoch < cx.config.epoch && cx.setup.has(Rule::Restore);
        if is_restored {
            if earlier.is_blank() {
                return Ok(());
            }
            if !is_placed && !earlier.is_complete {
                (self.disputed, self.has_distrusted) = (self.disputed | earlier.table, true);
                return Ok(());
            }
            earlier.lose_table();
            earlier.is_complete = true;
        }
        let (is_blank, has_gap) = (earlier.is_blank(), earlier.is_complete && !is_placed);
        if let Some(held) = &mut self.held {
            self.is_past_gap |= held.order((host, &mut earlier), has_gap) && !is_blank;
        }
        if is_placed {
            let is_doubted = earlier.is_provisional(cx) || is_bypassed;
            self.take_placed((host, earlier), own, cx);
            own.stay.iter_mut().filter(|_| !is_unfenced).for_each(Stay::note_fenced);
            let has_every_table = self.has_every_table() && self.held.is_none();
            let may_inherit =
                has_every_table && earlier.is_waiting() && !is_restored && !is_doubted;
            if let Some(stay) =
                own.stay.as_mut().filter(|it| may_inherit && !it.knowledge.is_whole())
            {
                (stay.has_earlier_wait, stay.is_old) = (true, earlier.is_old);
            }
        } else if !is_blank {
            let held = self.held.get_or_insert(Held { generation, ..Held::default() });
            held.generation = held.generation.min(earlier.generation);
            held.knowledge = held.knowledge.with(earlier.knowledge);
            held.tables.push((host, earlier));
        }
        if earlier.is_complete && is_placed { Err(Stop::End) } else { Ok(()) }
    }

    /// A placed table that has every live flow would contradict any outdated one, so the held flows
    /// need then wait no longer. Nor need those of a table that is later than it.
    fn take_placed(&mut self, (host, next): (HostId, Stay), own: &mut Ownership, cx: &Context) {
        let (flows, placed) = (next.table, next.knowledge);
        let Some(mut held) = self.held.take() else {
            return self.accept((flows, next.trusted()), placed, own);
        };
        let trusted = next.trusted() | held.trusted();
        self.dispute(flows | held.flows());
        let has_all_tcp = placed.ranges == Ranges::ALL;
        let is_covered = if cx.setup.is_tcp() { has_all_tcp } else { placed.is_whole() };
        let mut released = Flows::NONE;
        for (from, stay) in &mut held.tables {
            let is_later =
                stay.generation >= next.generation || *from == host || stay.follows(&next);
            if is_later || is_covered {
                released = released | std::mem::take(&mut stay.table);
            }
        }
        held.knowledge = held.knowledge.with(placed);
        let ranges = if has_all_tcp { held.knowledge.ranges } else { Ranges::default() };
        let datagrams = if placed.is_whole() { held.knowledge.datagrams } else { placed.datagrams };
        self.held = Some(held);
        self.accept((flows | released, trusted), Knowledge { datagrams, ranges }, own);
    }

    fn dispute(&mut self, flows: Flows) {
        self.disputed =
            self.disputed | flows.disputed() | flows.filter(|it| self.disputed.involves(it));
    }

    /// The stay knows what an earlier one knew, once it has taken every table since.
    fn accept(
        &mut self,
        (flows, trusted): (Flows, Flows),
        knowledge: Knowledge,
        own: &mut Ownership,
    ) {
        let Some(stay) = own.stay.as_mut().filter(|_| !self.is_past_gap) else { return };
        let is_rival =
            |flow| !self.displaced.involves(flow) && stay.doubtful.rival_of(flow).is_some();
        self.disputed = self.disputed | flows.filter(is_rival);
        let flows = flows.filter(|flow| !(self.disputed | self.displaced).involves(flow));
        self.displaced = self.displaced | flows.filter(|flow| stay.table.rival_of(flow).is_some());
        let known = stay.trusted() | flows.filter(|flow| trusted.contains(flow));
        stay.import(flows);
        stay.doubtful = stay.table.filter(|flow| !known.contains(flow));
        if self.has_every_table() {
            stay.knowledge = stay.knowledge.with(knowledge);
        }
    }

    fn has_every_table(&self) -> bool {
        !self.is_past_gap && !self.has_distrusted && self.disputed.is_empty()
    }
}
