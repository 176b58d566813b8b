//! The new host's side: whom to ask, what has come, and when that is all.
//!
//! A VM may move again before its flows have. So the new host asks its earlier hosts in turn,
//! newest first, until one says that it had heard from all before it. Each is frozen by the asking.

use meshgate_model::{Binding, HostId, HostRef, MAX_PREVIOUS_BINDINGS, Version};

use super::{
    BindingStatus, Pull,
    message::Chunk,
    source::{SLOW_RETRY, Source},
};
use crate::conntrack::{
    Flow, FlowTable, LossExtent, Millis, Ownership, PortIndex, StateLoss, Superseded,
};

/// With no news for this long, the port goes on with what was copied.
pub const IMPORT_TIMEOUT: Millis = 500;

/// After this long the missing flows are given up.
const GIVE_UP: Millis = 300_000;

/// A host that is silent for this long no longer delays asking the one before it.
const TURN: Millis = 50;

/// The longest wait between pulls while the port's packets are held.
const URGENT_RETRY: Millis = 40;

#[derive(Debug)]
pub struct Import {
    me: HostRef,
    /// This host's own, once it is active. Until then the flows are copied ahead.
    pub generation: Option<u64>,
    /// Newest first.
    sources: Vec<Source>,
    pub began: Millis,
    last_news: Millis,
    next_round: u64,
    /// The store has not activated the binding, so only the old host's answer can end the wait.
    pub needs_consent: bool,
    /// Flows that changed after the freeze.
    pub post_freeze: Vec<Flow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Every flow has come, with this from the last host that had them all.
    Complete(BindingStatus),
    /// No more will come.
    Lost,
    /// Some host is silent.
    Overdue,
    Waiting,
}

impl Import {
    /// Copies from the host that runs the VM, and straight into the table if the port has no flows
    /// of its own there. `seed` must differ from any earlier arrival's.
    pub fn ahead(me: HostRef, from: Binding, into_table: bool, seed: u64, now: Millis) -> Self {
        let (sources, post_freeze) = (vec![Source::new(from, into_table)], Vec::new());
        let (began, last_news, needs_consent) = (now, now, false);
        Self {
            me,
            generation: None,
            sources,
            began,
            last_news,
            next_round: seed,
            needs_consent,
            post_freeze,
        }
    }

    /// Whether the port's flows in the table are this arrival's copy.
    pub fn fills_table(&self) -> bool {
        self.sources.iter().any(|source| source.is_in_table)
    }

    /// The port is active, so the table is no longer a mere copy.
    pub fn leave_table(&mut self) {
        self.sources.iter_mut().for_each(|source| source.is_in_table = false);
    }

    /// Whether this copies ahead from that binding.
    pub fn copies(&self, from: Binding) -> bool {
        self.generation.is_none() && self.sources.iter().any(|source| source.binding == from)
    }

    /// Freezes `previous` and takes the rest, keeping what `earlier` copied.
    pub fn last(
        binding: Binding,
        previous: &[Binding],
        ownership: &Ownership,
        earlier: Option<Self>,
        seed: u64,
        now: Millis,
    ) -> Self {
        let mut sources: Vec<_> = previous.iter().map(|&from| Source::new(from, false)).collect();
        for source in sources.iter_mut().filter(|source| source.binding.host.id == binding.host.id)
        {
            // After a reboot, the lost state of the prepared binding stands for earlier stays too.
            let is_held = ownership.holds == source.binding.generation
                || ownership.unknown_move == binding.generation;
            source.answer = Some(is_held.then(|| BindingStatus::of(ownership)));
        }
        // A copy of any but the latest binding may have been overtaken.
        if let Some(latest) = sources.first_mut()
            && let Some(copy) = earlier.and_then(|import| import.sources.into_iter().next())
            && copy.binding == latest.binding
        {
            latest.resume(copy);
        }
        let (me, generation) = (binding.host, Some(binding.generation));
        let mut import = Self { generation, sources, ..Self::ahead(me, binding, false, seed, now) };
        let is_own = ownership.holds == binding.generation
            || previous.iter().any(|from| from.generation == ownership.holds);
        if is_own {
            import.supersede(BindingStatus::of(ownership));
        }
        import
    }

    /// These bindings are known never to have run, so their hosts are not asked.
    pub fn rule_out(&mut self, generations: &[u64]) {
        let named = self.sources.iter_mut().filter(|s| generations.contains(&s.binding.generation));
        named.for_each(|source| source.answer = Some(None));
    }

    /// Sends the pulls that are due, and says when to call again.
    pub fn poll(&mut self, now: Millis, mut send: impl FnMut(HostRef, Pull)) -> Millis {
        let is_urgent = self.generation.is_some() && now < self.last_news + IMPORT_TIMEOUT;
        let mut due = if is_urgent { self.last_news + IMPORT_TIMEOUT } else { now + SLOW_RETRY };
        let relevant = self.relevant().len();
        for source in self.sources[..relevant].iter_mut().filter(|source| source.answer.is_none()) {
            if now >= source.pull_at {
                source.back_off(if is_urgent { URGENT_RETRY } else { SLOW_RETRY }, now);
                self.next_round = self.next_round.wrapping_add(1);
                send(source.binding.host, source.pull(self.me, self.generation, self.next_round));
            }
            due = due.min(source.pull_at);
            if now < *source.contact.get_or_insert(now) + TURN {
                break;
            }
        }
        due
    }

    /// Whether this chunk of a copy ahead shows that the VM has yet to leave its host, and that this
    /// host is not needed: either that one has all the flows, or the VM never `ran_here`.
    pub fn shows_vm_unmoved(&self, from: HostId, chunk: &Chunk, ran_here: bool) -> bool {
        self.generation.is_none()
            && self.sources.iter().any(|s| s.binding.host.id == from && s.awaits(chunk))
            && chunk
                .status
                .is_some_and(|status| status.never_stopped && (status.settled || !ran_here))
    }

    /// Takes a chunk in. Call [`poll`](Self::poll) next.
    pub fn receive(
        &mut self,
        from: HostId,
        chunk: &Chunk,
        port_index: PortIndex,
        flows: &mut FlowTable,
        now: Millis,
    ) {
        let Some(source) =
            self.sources.iter_mut().find(|s| s.binding.host.id == from && s.awaits(chunk))
        else {
            return;
        };
        self.last_news = now;
        if source.starts_over(chunk, now) {
            return;
        }
        source.stage(chunk, port_index, flows, now);
        if source.advance(chunk, now) && self.generation.is_some() {
            let status = chunk.status.map(|status| status.flipped(now));
            source.answer = Some(status);
            status.into_iter().for_each(|status| self.supersede(status));
        }
    }

    /// Whether the old host says that nobody had taken its flows before. `None` until it answers.
    pub fn is_first_to_freeze(&self) -> Option<bool> {
        Some(self.sources.first()?.answer?.is_some_and(|status| status.never_stopped))
    }

    pub fn lacks_consent(&self) -> bool {
        self.needs_consent && self.sources.first().is_some_and(|old| old.answer.is_none())
    }

    pub fn outcome(&self, now: Millis) -> Outcome {
        let relevant = self.relevant();
        let is_answered = relevant.iter().all(|source| source.answer.is_some());
        match relevant.last().and_then(Source::settled) {
            _ if self.generation.is_none() || self.lacks_consent() => Outcome::Waiting,
            Some(status) if is_answered => Outcome::Complete(status),
            _ if is_answered || now >= self.began + GIVE_UP => Outcome::Lost,
            _ if now >= self.last_news + IMPORT_TIMEOUT => Outcome::Overdue,
            _ => Outcome::Waiting,
        }
    }

    /// Whether every host that the VM was ever bound to has nothing, or has given all that it made
    /// while it waited for the others. Then the VM never ran on the rest, or left so long ago that no
    /// datagram flow is alive. That does not follow if a restore before `version` may have erased a
    /// move, or the oldest bindings are forgotten.
    pub fn misses_nothing(&self, version: Version) -> bool {
        let has_given_all = |source: &Source| {
            source.answer.is_some_and(|status| status.is_none_or(|status| !status.settled))
                && Version(source.binding.generation).epoch() >= version.epoch()
        };
        self.sources.len() < MAX_PREVIOUS_BINDINGS && self.sources.iter().all(has_given_all)
    }

    /// All that has come and is not yet in the table, oldest host first.
    pub fn flows(&self) -> impl Iterator<Item = &Flow> {
        let apart = self.relevant().iter().rev().filter(|source| !source.is_in_table);
        apart.flat_map(Source::flows).chain(&self.post_freeze)
    }

    /// Whether any flow that has come is translated.
    pub fn is_translated(&self) -> bool {
        let flows = self.relevant().iter().flat_map(Source::flows);
        flows.chain(&self.post_freeze).any(|flow| flow.nat.is_some())
    }

    /// The bindings that turned out to have run, with what each holds.
    pub fn statuses(&self) -> impl Iterator<Item = (Binding, BindingStatus)> {
        self.relevant().iter().filter_map(|source| Some((source.binding, source.answer??)))
    }

    /// A later host has passed on an earlier binding's flows, so that one's host need not be asked.
    fn supersede(&mut self, later: BindingStatus) {
        let Some(Superseded { generation, loss_extent }) = later.superseded else { return };
        let state_loss = match loss_extent {
            LossExtent::Nothing => StateLoss::default(),
            LossExtent::Everything => later.state_loss,
            LossExtent::Ranges => StateLoss { tuples_unknown: false, ..later.state_loss },
        };
        if let Some(source) = self.sources.iter_mut().find(|s| s.binding.generation == generation) {
            *source = Source::new(source.binding, false);
            source.answer =
                Some(Some(BindingStatus { settled: true, state_loss, ..BindingStatus::default() }));
        }
    }

    /// The sources down to the first that had heard from all before it.
    fn relevant(&self) -> &[Source] {
        let last = self.sources.iter().position(|source| source.settled().is_some());
        &self.sources[..last.map_or(self.sources.len(), |last| last + 1)]
    }
}
