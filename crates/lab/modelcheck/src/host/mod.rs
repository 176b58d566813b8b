//! One host's state machine for the port, after `ports/lifecycle.rs` and `migration/machine.rs`.
//!
//! Types and functions have the names that they have in the datapath, which explains them in full.

mod guest;
mod nat;
mod stay;
mod walk;

pub use stay::{DeviceId, Guest, Holding, Stay};

use self::{
    guest::Attachment,
    stay::{Forgotten, Ownership},
    walk::{Stop, Walk},
};
use crate::{
    Rule, Setup,
    flows::Flows,
    store::{Binding, Config, Generation, HOSTS, HostId, Version},
};

/// What a host acts on.
pub struct Context<'a> {
    pub me: HostId,
    pub config: Config,
    /// How often the guest has moved. It stands for the time, where the search has clocks.
    pub time: u8,
    pub setup: &'a Setup,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub version: Version,
    /// It has rebooted, and no relay has confirmed its config since.
    pub is_unconfirmed: bool,
    pub own: Ownership,
    pub attachment: Attachment,
    walk: Walk,
    /// Once the gateways have reported without a gap, the flows on which they disagree.
    disputed: Option<Flows>,
    /// A pending move that may bypass a stay, and the number of the stay that had its guest then.
    bypass: Option<(Generation, Option<u8>)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Pull {
    before: u8,
    pub freeze: Option<Generation>,
}

/// How long the walk has gone without an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Silence {
    Short,
    /// For 500 ms. The port becomes active without what is missing.
    Overdue,
    /// For two hours. What is missing is given up.
    Final,
}

impl Host {
    pub fn rebooted() -> Self {
        Self { is_unconfirmed: true, ..Self::default() }
    }

    /// The stay, if the port is bound here.
    pub fn bound(&self, cx: &Context) -> Option<Stay> {
        let binding = self.unrecorded(cx).unwrap_or(cx.config.binding());
        let stay = self.own.stay.filter(|_| !self.own.has_orphan());
        stay.filter(|_| binding.host == cx.me && binding.generation >= self.own.fence())
    }

    /// The stay, if its packets are forwarded.
    pub fn active(&self, cx: &Context) -> Option<Stay> {
        self.bound(cx).filter(|stay| stay.has_served)
    }

    /// The context has the config of this version.
    pub fn apply(&mut self, version: Version, cx: &Context) {
        self.version = version;
        if self.is_unconfirmed && cx.config.names(cx.me) {
            let up_to = self.own.forgotten.up_to.max(cx.config.binding().generation);
            let prepared = cx.config.pending().map_or(Generation::NONE, |to| to.generation);
            let Forgotten { up_to: before, was_last_unused, .. } = self.own.forgotten;
            let was_last_unused = was_last_unused && up_to == before;
            self.own.forgotten = Forgotten { up_to, prepared, was_last_unused };
        }
    }

    /// A relay says that the config is current.
    pub fn confirm(&mut self, cx: &Context) {
        self.attachment.is_confirmed = self.attachment.device.is_some();
        self.is_unconfirmed = false;
        self.own.place(cx);
        self.own.stay.iter_mut().for_each(|stay| stay.later = Flows::NONE);
    }

    pub fn restart(&mut self, setup: &Setup) {
        if let Some(stay) = &mut self.own.stay {
            stay.is_unfenced |= stay.latest_binding.is_some() && !setup.is_tcp();
        }
        self.attachment = Attachment::default();
        self.restart_walk();
    }

    /// The rollback guard survives this.
    pub fn lose_tables(&mut self, setup: &Setup) {
        for stay in self.own.stays_mut().filter(|stay| stay.has_translated) {
            stay.lose_table();
            stay.is_complete = setup.has(Rule::LostTable);
        }
        self.restart(setup);
    }

    /// Whether `ports/retention.rs` lets its tables go, sooner or later.
    pub fn may_release(&self, cx: &Context) -> bool {
        let prepared = cx.config.prepared.map(|to| to.generation);
        let awaits_config = self.own.stays().any(|stay| stay.awaits_config() && !stay.is_blank());
        self.own.stays().next().is_some()
            && !(awaits_config && cx.setup.has(Rule::UnplacedIsKept))
            && self.own.frozen_for().is_some_and(|later| Some(later) != prepared)
    }

    /// Works everything out from the config and the record. It follows every event.
    pub fn reconcile(&mut self, silence: Silence, cx: &Context) {
        if self.own.follow_restore(cx) {
            self.attachment.cancel_boot();
            self.restart_walk();
        }
        let binding = self.unrecorded(cx).unwrap_or(cx.config.binding());
        if binding.host == cx.me && binding.generation >= self.own.fence() {
            self.activate(binding.generation, silence, cx);
        } else {
            if binding.generation > self.own.fence() {
                self.own.successor = binding.generation;
            }
            self.restart_walk();
            let is_expected = cx.config.prepared.is_some_and(|to| to.host == cx.me);
            if self.own.frozen_for().is_some() && !is_expected {
                self.attachment.forget_boot();
            }
        }
    }

    /// The pull that it is sending to that host.
    pub fn pull(&self, of: HostId, cx: &Context) -> Option<Pull> {
        let doubt = self.own.forgotten.prepared;
        let Some(stay) = self.bound(cx) else {
            // A copy ahead changes nothing, unless it tells a rebooted host about its own past.
            let is_copying = self.incoming(cx).is_some_and(|to| to.generation == doubt);
            let pull = Pull { before: u8::MAX, freeze: None };
            return (is_copying && of == cx.config.binding().host).then_some(pull);
        };
        let source = Some(self.walk.sources[usize::from(of)]).filter(|it| it.is_pending())?;
        Some(Pull {
            before: source.before(),
            freeze: Some(stay.generation).filter(|&it| it != doubt),
        })
    }

    pub fn is_asking(&self, cx: &Context) -> bool {
        (0..HOSTS).any(|of| self.pull(of, cx).is_some())
    }

    pub fn on_pull(&mut self, pull: Pull, cx: &Context) -> Option<Holding> {
        if let Some(successor) = pull.freeze {
            if successor < self.own.fence() {
                return None;
            }
            if cx.setup.has(Rule::Freeze) {
                self.own.yield_to(successor);
            }
            self.reconcile(Silence::Short, cx);
        }
        Some(self.own.holding_before(pull.before))
    }

    pub fn on_answer(&mut self, from: HostId, pull: Pull, old: Holding, cx: &Context) {
        if pull.freeze.is_some() {
            self.walk.sources[usize::from(from)].answer = Some(old);
            return;
        }
        let prepared = self.own.forgotten.prepared;
        let may_have_run = old.may_have_yielded_to(prepared);
        // A former host keeps its doubt until the guest comes.
        let has_been_here =
            cx.config.epoch > 0 || cx.config.bindings.iter().any(|it| it.host == cx.me);
        if !may_have_run && !has_been_here || prepared == self.own.holds() {
            let forgotten = &mut self.own.forgotten;
            forgotten.prepared = Generation::NONE;
            if may_have_run || has_been_here {
                forgotten.was_last_unused &= prepared <= forgotten.up_to;
                forgotten.up_to = forgotten.up_to.max(prepared);
            }
        } else if may_have_run && old.frozen_for == Some(prepared) && self.own.fence() < prepared {
            self.begin_stay(prepared, cx);
        }
    }

    /// Whether it is bound here, and only its device can show whether its stay's guest has remained.
    pub fn is_orphan_bound(&self, cx: &Context) -> bool {
        let binding = cx.config.binding();
        self.own.has_orphan() && binding.host == cx.me && binding.generation >= self.own.fence()
    }

    /// The agent has just shown the device.
    fn adopt_orphan(&mut self, cx: &Context) {
        let Some(stay) = self.own.stay.filter(|_| self.is_orphan_bound(cx)) else { return };
        let generation = cx.config.binding().generation;
        let mut others = cx.config.bindings.iter().filter(|it| it.host != cx.me);
        let has_stayed = others.all(|it| it.generation.epoch() < cx.config.epoch);
        if !cx.setup.has(Rule::SameDevice) {
            self.own.stay = Some(Stay { generation, device: self.attachment.device, ..stay });
        } else if has_stayed && stay.device == self.attachment.device && stay.handed_to.is_none() {
            self.own.stay = Some(Stay { generation, ..stay });
        } else {
            self.begin_stay(generation, cx);
        }
    }

    /// Whether the gateways may yet show that nothing was lost in its reboot.
    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        self.active(cx).is_some_and(|stay| !stay.is_complete)
            && self.walk.is_in_doubt(&self.own, cx)
    }

    /// The gateways have carried nothing under a later binding than that.
    pub fn clear_doubt(&mut self, used_up_to: Generation, cx: &Context) {
        if self.is_in_doubt(cx) {
            self.own.forgotten.was_last_unused =
                used_up_to < self.own.holds() || !cx.setup.has(Rule::UnusedBinding);
            self.walk.has_asked_gateways = true;
        }
    }

    /// Only a fault and an abandoned binding give the answer a use, so without them it would only add states.
    pub fn asks_for_traffic(&self, cx: &Context) -> bool {
        let is_due = |stay: Stay| stay.guest == Guest::Seen && self.walk.awaits_traffic(&stay);
        cx.setup.faults > 0
            && cx.config.bindings.iter().any(|it| it.is_abandoned)
            && self.active(cx).is_some_and(is_due)
    }

    /// The gateways have carried nothing under a later binding than that.
    pub fn note_traffic(&mut self, used_up_to: Generation, cx: &Context) {
        if self.asks_for_traffic(cx)
            && let Some(stay) = &mut self.own.stay
        {
            stay.unused_before = stay.generation.count_after(used_up_to);
            self.walk.has_heard_traffic = true;
        }
    }

    fn activate(&mut self, generation: Generation, silence: Silence, cx: &Context) {
        if self.own.has_orphan() {
            return;
        }
        if self.own.holds() != generation {
            match self.own.stay.filter(|_| self.has_never_left(cx)) {
                Some(mut stay) => {
                    let mut moves = cx.config.bypasses(stay.generation, cx.me);
                    if stay.is_unfenced && moves.any(|to| to.is_abandoned) {
                        stay.doubt(cx);
                        (stay.is_old, stay.is_meeting_timed) = (false, false);
                    }
                    (self.own.stay, self.disputed) = (Some(stay.renumbered(generation)), None)
                }
                None => self.begin_stay(generation, cx),
            }
        }
        self.meet_attached(cx);
        self.distrust_spare(cx);
        self.attachment.check_boot(self.own.stay.unwrap_or_default(), cx);
        self.poll_import(silence, cx);
        self.watch_pending_move(cx);
        if let Some(stay) = self.own.stay.as_mut().filter(|it| it.knowledge.is_whole()) {
            stay.doubtful = Flows::NONE;
        }
    }

    fn watch_pending_move(&mut self, cx: &Context) {
        let Some(stay) = self.own.stay else { return };
        let mut moves = cx.config.bypasses(stay.generation, cx.me);
        let pending =
            moves.find(|to| !to.is_abandoned && !cx.setup.is_tcp()).map(|to| to.generation);
        let number = (stay.guest == Guest::Seen && stay.is_unfenced).then_some(stay.number);
        // A stay that has met its guest since is judged once a relay has answered, by whichever agent.
        let has_come_since = number.is_some()
            && self.bypass.is_some_and(|(_, judged)| judged != number)
            && !stay.awaits_config()
            && !self.is_unconfirmed;
        let is_new = pending != self.bypass.map(|(to, _)| to) || has_come_since;
        if is_new {
            self.bypass = pending.map(|to| (to, number));
        }
        if self.may_be_away() && (is_new || stay.knowledge.is_whole()) {
            self.own.stay.iter_mut().for_each(|stay| stay.doubt(cx));
            self.disputed = None;
        }
    }

    /// Whether the guest may be on a host that has missed the pending move, so that no wait counts.
    pub fn may_be_away(&self) -> bool {
        let number = self.bypass.and_then(|(_, number)| number);
        self.own.stay.is_some_and(|stay| stay.is_unfenced && Some(stay.number) == number)
    }

    /// Takes what the stay may take, and lets it serve once the wait is over.
    fn poll_import(&mut self, silence: Silence, cx: &Context) {
        let Some(stay) = self.own.stay.filter(|_| !self.walk.is_ahead_of_guest) else { return };
        let mut is_complete = stay.is_complete && stay.has_served;
        let mut is_waiting = false;
        if !is_complete {
            let mut bindings = cx.config.bindings.clone();
            let unrecorded = self.unrecorded(cx).inspect(|&it| bindings.insert(0, it));
            let needs_consent =
                unrecorded.is_some() && !stay.has_served && cx.setup.has(Rule::Consent);
            let is_in_doubt = stay.generation == self.own.forgotten.prepared;
            let (walk, own) = (&mut self.walk, &mut self.own);
            walk.sources.iter_mut().for_each(|source| source.is_wanted = false);

            let old = bindings.get(1).filter(|_| needs_consent || is_in_doubt);
            let lacks_answer = old.is_some_and(|old| walk.answer(old.host, own, cx).is_none());
            let is_placed = !stay.is_unplaced || !cx.setup.has(Rule::UnplacedWaits);
            let may_take = is_placed && !self.is_unconfirmed;
            is_complete = !lacks_answer
                && (stay.is_complete || may_take && walk.go_on(&bindings, own, cx) == Stop::End);

            let is_asking = walk.sources.iter().any(|source| source.is_pending());
            let lacks_consent = lacks_answer && needs_consent;
            let knows = own.stay.unwrap_or_default().knowledge;
            let is_lacking = !(knows.is_whole() && knows.ranges.are_known);
            is_complete |= is_asking && !lacks_consent && silence == Silence::Final;
            is_waiting = lacks_consent || is_asking && is_lacking && silence == Silence::Short;
            let has_moved = bindings[1..].iter().any(|it| it.host != cx.me);
            if is_complete && has_moved && stay.guest == Guest::Awaited && stay.is_provisional(cx) {
                *walk = Walk::default();
                walk.is_ahead_of_guest = true;
                (is_complete, is_waiting) = (false, false);
            }
        }
        if let Some(stay) = &mut self.own.stay
            && (is_complete || !is_waiting && !stay.has_served)
        {
            (stay.has_served, stay.is_complete) = (true, is_complete);
        }
        if is_complete {
            self.walk = Walk::default();
            self.own.aside.clear();
        }
    }

    fn begin_stay(&mut self, generation: Generation, cx: &Context) {
        self.own.begin(generation, cx);
        self.restart_walk();
    }

    /// No answer to an earlier pull or query counts any more.
    fn restart_walk(&mut self) {
        self.walk = Walk::default();
        self.disputed = None;
    }

    /// The prepared binding, if it is on this host.
    fn incoming(&self, cx: &Context) -> Option<Binding> {
        cx.config.pending().filter(|to| to.host == cx.me)
    }

    /// The same, once the guest has sent a frame here.
    fn unrecorded(&self, cx: &Context) -> Option<Binding> {
        self.incoming(cx).filter(|to| self.own.holds() == to.generation)
    }

    /// Whether every move since this host's stay began was rolled back before it could serve the guest.
    fn has_never_left(&self, cx: &Context) -> bool {
        let holding = self.own.holding();
        let is_void = |away: &Binding| {
            away.is_abandoned
                && away.generation.epoch() >= cx.config.epoch
                && !holding.may_have_yielded_to(away.generation)
        };
        let moves = cx.config.bindings[1..].as_chunks().0.iter();
        let mut void = moves.take_while(|[to, from]| is_void(to) && from.host == cx.me);
        holding.frozen_for.is_none() && void.any(|[_, from]| from.generation == self.own.holds())
    }
}
