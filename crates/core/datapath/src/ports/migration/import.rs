//! The new host's side of a move: whom to ask for what, and what to do with the answers.

use meshgate_model::{Binding, Generation, HostId, HostRef};
use meshgate_wire::{
    packet::protocol,
    peer::{Chunk, Handover, Message, Stay, Wants},
};

use super::{
    Switchover,
    source::{Ask, SLOW_RETRY, Source},
};
use crate::{
    Counter,
    conntrack::{ESTABLISHED_IDLE, Flow, NatKind, NatTable, Parent, RunTag, State, UNNAMED},
    ports::{
        effects::{Context, Effect},
        overflow::Overflow,
        recovery::recall,
        runs::{handover, uncounted},
    },
    time::{Millis, Time},
    timeouts::WHOLE_AFTER,
};

/// When no chunk has come for this long, the port goes on without what is missing.
const IMPORT_TIMEOUT: Millis = Millis(500);

/// When no chunk has come for this long, the missing flows are given up. None of them lives longer.
pub const GIVE_UP: Millis = ESTABLISHED_IDLE;

/// The longest wait between pulls while the port's packets are held.
const URGENT_RETRY: Millis = Millis(40);

/// None of it is saved. After a restart the host asks again.
#[derive(Debug, Default)]
pub struct Import {
    sources: Vec<Source>,
    /// The prepared binding for which it copies ahead, and since when.
    ahead: Option<(Generation, Time)>,
    /// The binding that it has yet to freeze the old host for, and when that host last made progress.
    port_wait: Option<(Generation, Time)>,
    /// The same for the table that the guest's lacks.
    table_wait: Option<(Parent, Time)>,
    /// When the old host's flows were first put in without a table.
    merged_at: Option<Time>,
    /// The runs whose tables the run `taker` has taken, each with its host unless that is this one.
    taken: Vec<(Option<HostRef>, Parent)>,
    taker: Option<u64>,
    /// When it last learnt that a run without a name may have had flows which no table has.
    pub doubted_at: Option<Time>,
    /// The first of those runs, and all that were on this host. They stay listed once they are released.
    ancestors: Vec<Parent>,
    overflow: Overflow,
}

impl Import {
    /// When this host heard of the move to it that is prepared.
    pub fn expected_since(&self) -> Option<Time> {
        self.ahead.map(|(_, since)| since)
    }

    /// Whether such flows may still be alive.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.doubted_at.is_some_and(|at| now < at + WHOLE_AFTER)
    }

    /// Whether open connections wait for room in the flow table.
    pub fn has_overflow(&self) -> bool {
        !self.overflow.is_empty()
    }

    /// Whether the table that the guest's lacks may be about to come.
    pub fn expects_parent(&self, now: Time) -> bool {
        self.table_wait.is_some_and(|(_, heard)| now < heard + IMPORT_TIMEOUT)
    }

    /// For a port that is not bound here. It copies the flows ahead if a move to this host is prepared.
    pub fn copy_ahead(&mut self, cx: &mut Context) {
        let port = cx.config.filter(|_| cx.is_expected());
        // The guest's next host may yet ask for that.
        let blank = Self { doubted_at: self.doubted_at, ..Self::default() };
        let Some((from, to)) = port.and_then(|port| port.binding.zip(port.prepared)) else {
            return *self = blank;
        };
        if self.ahead.is_none_or(|(generation, _)| generation != to.generation) {
            *self = Self { ahead: Some((to.generation, cx.host.now)), ..blank };
        }
        self.sources.retain(|source| source.host == from.host);
        let source = self.source(from.host);
        source.set_ask(Ask::default(), cx.host.now);
        source.poll(SLOW_RETRY, cx);
    }

    /// Returns the binding that its sender is frozen for, if that is news to a copy ahead. The guest has
    /// then completed the move already, and this host has lost its record of that.
    #[must_use]
    pub fn receive(&mut self, from: HostId, chunk: &Chunk, cx: &Context) -> Option<Generation> {
        let source = self.sources.iter_mut().find(|it| it.awaits(from, chunk))?;
        source.receive(chunk, cx.index, cx.host.now);
        let (ask, now) = (source.ask(), cx.host.now);
        let left = chunk.holding.replaced_until.since(chunk.cursor.time).min(WHOLE_AFTER);
        if left > Millis::ZERO {
            cx.host.flows.guard.note_replaced(cx.index, now + left);
        }
        if let Some((_, heard)) = self.port_wait.as_mut().filter(|_| ask.freeze.is_some()) {
            *heard = now;
        }
        let is_parents = |it: &&mut (Parent, Time)| chunk.holding.host == Some(it.0.host);
        if let Some((_, heard)) = self.table_wait.as_mut().filter(is_parents) {
            *heard = now;
        }
        let incoming = cx.switchover()?.incoming()?.generation;
        chunk.holding.frozen_for.filter(|&it| it == incoming && cx.ownership().fence() < it)
    }

    /// For a port that is bound here. It lets the port serve once the wait for its flows is over. If its binding
    /// `is_confirmed` as active since the run began, the move is over, and the run takes its table without waiting for a frame.
    pub fn advance(&mut self, is_confirmed: bool, erased: &[HostRef], cx: &mut Context) {
        self.ahead = None;
        // A run that has ended may have been abandoned, and the guest's next one needs the same tables.
        let may_take = |it: &NatTable| it.is_serving() || is_confirmed && it.awaits_guest();
        let taker = cx.ownership().table.filter(may_take).map(|it| it.run);
        if std::mem::replace(&mut self.taker, taker) != taker {
            self.taken.clear();
            self.ancestors.clear();
            self.overflow = Overflow::default();
        }
        let previous = cx.switchover().and_then(Switchover::last_elsewhere);
        loop {
            self.ask(previous, erased, cx);
            if !self.import_port(previous, cx) && !self.import_table(previous, cx) {
                break;
            }
        }
        self.release_taken(cx);
        self.overflow.poll(|flow, cx| recall([*flow], cx), cx);
        let now = cx.host.now;
        let waits = self.port_wait.map(|it| it.1).into_iter().chain(self.table_wait.map(|it| it.1));
        let timeouts = waits.flat_map(|heard| [heard + IMPORT_TIMEOUT, heard + GIVE_UP]);
        let Some(due) =
            timeouts.filter(|&it| it > now).min().or(self.port_wait.map(|_| Time::NEVER))
        else {
            // A guest that has yet to come will need the same flows.
            if !cx.ownership().expects_guest {
                self.sources
                    .drain(..)
                    .for_each(|it| handover::keep_last_life(it.flows().iter(), cx));
            }
            return;
        };
        cx.emit(Effect::WakeAt(due));
        let longest = if due <= now + IMPORT_TIMEOUT { URGENT_RETRY } else { SLOW_RETRY };
        for source in self.sources.iter_mut().filter(|it| it.is_pending()) {
            source.poll(longest, cx);
        }
    }

    /// Only its own parent's, which is kept while that process lives. If the guest falls back to that, it needs the earlier ones again.
    fn release_taken(&mut self, cx: &mut Context) {
        if self.taken.is_empty()
            || cx.serving().is_none()
            || cx.switchover().and_then(Switchover::unrecorded).is_some()
        {
            return;
        }
        let generation = cx.ownership().holds;
        let latest = cx.ownership().table.map(|it| it.run);
        let is_own = |parent: &Parent| Some(parent.child) == latest;
        let has_ended = self.taken.iter().any(|(_, it)| is_own(it) && it.host == cx.host.tag);
        for (host, Parent { run, .. }) in
            self.taken.drain(..).filter(|it| has_ended || is_own(&it.1))
        {
            match host {
                Some(it) => {
                    cx.emit(Effect::Send(it, Message::Done { generation, taken: Some(run) }));
                }
                None => cx.drop_aside_if(|table| table.run == run),
            }
        }
    }

    /// A guest can fall back only to its parent, which lacks just the tables that this run has taken. Once
    /// it has them all, no other frozen table here is asked for again.
    fn release_ended(&mut self, taken: Parent, given: Option<Handover>, cx: &mut Context) {
        let is_here = cx.tables().any(|(_, table)| table.run == taken.run);
        if self.ancestors.is_empty()
            || is_here && self.ancestors.iter().all(|it| it.run != taken.run)
        {
            self.ancestors.push(taken);
        }
        let has_seen_all = self.ancestors.iter().any(|it| Some(it.child) == self.taker);
        if has_seen_all && given.is_some_and(|it| it.past.lacks.is_none()) {
            let is_ancestor = |run| self.ancestors.iter().any(|it| it.run == run);
            cx.drop_aside_if(|table| table.is_frozen && !is_ancestor(table.run));
        }
    }

    /// Sets what each host is asked for. A name has no address, so until its host has answered, the
    /// request for a table goes to every host that has had a binding, also one that a restore has `erased`.
    fn ask(&mut self, previous: Option<Binding>, erased: &[HostRef], cx: &Context) {
        let (own, now) = (cx.ownership(), cx.host.now);
        let (binding, lacks) = (Some(own.holds).filter(|_| !own.is_imported), self.lacks(cx));
        // The port's last host passes on any doubt that is left.
        self.doubted_at
            .take_if(|_| binding.is_some_and(|it| self.port_wait.is_none_or(|wait| wait.0 != it)));
        self.port_wait =
            binding.map(|it| self.port_wait.filter(|wait| wait.0 == it).unwrap_or((it, now)));
        self.table_wait =
            lacks.map(|it| self.table_wait.filter(|wait| wait.0 == it).unwrap_or((it, now)));

        let has_parent = lacks.is_some_and(|it| it.run != UNNAMED);
        let orphan = cx.serving().filter(|it| it.past.term.is_none() && !has_parent);
        let lacks = lacks.filter(|it| it.host != cx.host.tag);
        let named = lacks.filter(|it| it.run != UNNAMED);
        let is_found = named.is_some_and(|it| self.sources.iter().any(|s| s.tag == Some(it.host)));
        let candidates = cx.switchover().filter(|_| named.is_some() && !is_found);
        let hosts =
            candidates.into_iter().flat_map(|it| it.other_hosts().chain(erased.iter().copied()));
        let old = previous.map(|it| it.host).filter(|_| binding.is_some() || lacks.is_some());
        for host in old.into_iter().chain(hosts) {
            self.source(host);
        }
        for source in &mut self.sources {
            let is_old = Some(source.host) == old;
            let may_have = |it: &Parent| match it.run {
                UNNAMED => is_old,
                _ => source.tag.map_or(is_old || !is_found, |tag| tag == it.host),
            };
            let parent = lacks.filter(may_have);
            let freeze = (is_old && (binding.is_some() || parent.is_some())).then_some(own.holds);
            let (orphan, life) = freeze.and(orphan).map(|it| (it.run, it.life)).unzip();
            let wants = Wants { parent, orphan, life: life.unwrap_or_default() };
            source.set_ask(Ask { freeze, wants }, now);
        }
    }

    /// Returns whether the guest's table has come with the port.
    fn import_port(&mut self, previous: Option<Binding>, cx: &mut Context) -> bool {
        let Some((generation, heard)) = self.port_wait else { return false };
        let source = self.sources.iter().position(|it| Some(it.host) == previous.map(|it| it.host));
        let answer = source.and_then(|at| self.sources[at].answer()).filter(|it| !it.is_outdated);
        let is_done = source.is_none() || answer.is_some();
        let (own, silence) = (*cx.ownership(), cx.host.now - heard);
        if !is_done && !own.has_served && cx.switchover().and_then(Switchover::unrecorded).is_some()
        {
            return false;
        }
        // A guest that has just booted has no flows to wait for.
        let has_booted = |it: NatTable| it.is_attached && !it.is_frozen && it.is_booted;
        let goes_on = silence >= IMPORT_TIMEOUT || own.table.is_some_and(has_booted);
        let mut has_table = false;
        if let Some(at) = source.filter(|_| is_done || goes_on && !own.has_served) {
            if answer.is_some_and(|it| it.is_uncounted) {
                uncounted::cut_earlier_visits(cx);
            }
            // The table brings the other flows along, and every tenant's packets wait while they are put in.
            has_table = self.giver(previous, cx).is_some_and(|it| it.0 == at);
            match has_table {
                true => _ = self.import_table(previous, cx),
                false => {
                    handover::merge_other_flows(self.sources[at].flows().iter(), cx);
                    self.merged_at.get_or_insert(cx.host.now);
                }
            }
            if is_done || silence >= IMPORT_TIMEOUT {
                let counters = [Counter::MigrationsOverdue, Counter::MigrationsCompleted];
                cx.emit(Effect::Count(counters[usize::from(is_done)]));
            }
            if answer.is_some() {
                let done = Message::Done { generation, taken: None };
                cx.emit(Effect::Send(self.sources[at].host, done));
            }
        }
        let is_imported = is_done || silence >= GIVE_UP;
        cx.update_ownership(|it| {
            it.is_imported = is_imported;
            it.has_served |= is_done || goes_on;
        });
        self.port_wait.take_if(|_| is_imported);
        has_table
    }

    /// The source that has answered for the table which the guest's lacks, and what it has given.
    fn giver(&self, previous: Option<Binding>, cx: &Context) -> Option<(usize, Option<Handover>)> {
        let (parent, _) = self.table_wait.filter(|it| it.0.host != cx.host.tag)?;
        let given = |source: &Source| {
            let answer = source.answer().filter(|_| source.ask().wants.parent == Some(parent))?;
            // A table without a name counts only if it is that of the binding before.
            let is_last = |it: Stay| previous.is_some_and(|last| it.generation >= last.generation);
            let handover = answer.handover.filter(|_| answer.stay.is_none_or(is_last));
            (answer.host? == parent.host || parent.run == UNNAMED).then_some(handover)
        };
        self.sources.iter().enumerate().find_map(|(at, source)| Some((at, given(source)?)))
    }

    /// Returns whether the guest's table has stopped waiting for one, and may now lack another.
    fn import_table(&mut self, previous: Option<Binding>, cx: &mut Context) -> bool {
        let Some((parent, heard)) = self.table_wait else { return false };
        if parent.host == cx.host.tag {
            // A stolen host may have made a table its own ancestor.
            let is_new = !self.taken.iter().any(|it| (it.0, it.1.run) == (None, parent.run));
            let found = cx.tables().find(|it| is_new && it.0 != cx.index && it.1.run == parent.run);
            let given = found.map(|table| handover::give(table, parent.child, cx));
            let flows = found.iter().flat_map(|it| cx.host.flows.of(it.0, cx.host.now));
            handover::take(
                given,
                Vec::from_iter(flows).into_iter(),
                |it| keep_open(it, &mut self.overflow),
                cx,
            );
            handover::succeed(parent.run, cx);
            self.taken.push((None, parent));
            self.release_ended(parent, given, cx);
            return true;
        }
        if let Some((at, given)) = self.giver(previous, cx) {
            let source = &mut self.sources[at];
            source.forget_answer();
            cx.host.flows.reserve(source.flows().len());
            if given.is_some_and(|it| it.lacks_last_host) {
                self.doubted_at = Some(cx.host.now);
            }
            // All that are the parent's come again now.
            if given.is_some() && cx.ownership().lineage().own != RunTag::of(parent.run) {
                if let Some(since) = self.merged_at.take() {
                    handover::keep_progress(parent.run, since, cx);
                }
                handover::disown(parent.run, cx);
            }
            let is_all = given.is_some_and(|it| it.past.lacks.is_none());
            // A run without a name passes its parent's on, and only its own host has its flows.
            let is_last = previous.is_none_or(|it| it.host.id == source.host.id);
            if Some(parent.child) == self.taker && is_all && is_last {
                handover::forget_earlier_visits(cx);
            }
            handover::take(
                given,
                source.flows().iter(),
                |it| keep_open(it, &mut self.overflow),
                cx,
            );
            self.taken.push((Some(source.host), parent));
            self.release_ended(parent, given, cx);
        } else if cx.host.now >= heard + GIVE_UP || parent.run == UNNAMED && previous.is_none() {
            handover::take(None, std::iter::empty(), drop, cx);
            self.taken.push((None, parent));
        } else {
            return false;
        }
        true
    }

    fn lacks(&self, cx: &Context) -> Option<Parent> {
        cx.ownership().table.filter(|it| Some(it.run) == self.taker)?.past.lacks
    }

    fn source(&mut self, host: HostRef) -> &mut Source {
        let at = self.sources.iter().position(|source| source.host.id == host.id);
        let at = at.unwrap_or_else(|| {
            self.sources.push(Source::new(host));
            self.sources.len() - 1
        });
        // A host may come back with another address.
        self.sources[at].host = host;
        &mut self.sources[at]
    }
}

/// Datagrams come back from the gateways, or open their flows again. A load balancer's connection would pass its listener's limit.
fn keep_open(flow: Flow, overflow: &mut Overflow) {
    let is_open = flow.protocol() == protocol::TCP
        && matches!(flow.state(), State::Established | State::HalfClosed);
    if is_open && flow.nat != Some(NatKind::Balanced) {
        overflow.keep(flow);
    }
}
