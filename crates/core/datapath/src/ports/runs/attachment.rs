//! Which run is on a port's device, and what its frames show.

use std::num::NonZeroU32;

use meshgate_model::{Run, Start};
use uuid::Uuid;

use super::{handover, presumption};
use crate::{
    conntrack::{Coverage, NatTable, Parent, Past, PortIndex, RunTag, UNNAMED},
    ports::effects::{Context, Effect},
    time::{Millis, Time},
    timeouts::WHOLE_AFTER,
};

/// The most tables of ended runs that a port keeps. One more takes the place of the oldest.
const MAX_ASIDE: usize = 32;

/// No frame takes longer than this to get from its guest into a queue of the agent.
const MAX_LATENESS: Millis = Millis(1_000);

const PROBE_GAP: Millis = Millis(1_000);

/// What is on the other side of a port's device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guest {
    /// Another for each hypervisor process on this machine, and the same after a restart of the agent.
    pub device: NonZeroU32,
    /// `None` while the process has no name. It then gets no NAT, unless its device has a table already.
    pub run: Option<Run>,
    /// Its UUID, if its hypervisor has reported one.
    pub server: Option<Uuid>,
}

/// None of it is saved.
#[derive(Debug, Default)]
pub struct Attachment {
    guest: Option<Guest>,
    attached_at: Time,
    /// The store has confirmed the config since then.
    is_older_than_config: bool,
    /// The run that the attached one came from.
    parent: Option<Parent>,
    /// A guest without a table has sent a frame.
    is_nameless: bool,
    /// When the attached run's table was last frozen.
    frozen_at: Time,
    next_probe: Time,
}

impl Attachment {
    pub fn guest(&self) -> Option<Guest> {
        self.guest
    }

    /// When the host was last told of the attached guest.
    pub fn since(&self) -> Option<Time> {
        self.guest.map(|_| self.attached_at)
    }

    pub fn is_older_than_config(&self) -> bool {
        self.is_older_than_config
    }

    /// Only by such config does a NIC that is attached late find its run, or a silent guest's run take its table.
    pub fn poll(&mut self, cx: &mut Context) {
        self.is_older_than_config = self.since().is_some_and(|it| it < cx.host.config_current_at);
        let may_take =
            || cx.is_activated() && cx.ownership().table.is_some_and(|it| it.awaits_guest());
        if !self.is_older_than_config && self.guest.is_some_and(|it| it.run.is_none() || may_take())
        {
            cx.emit(Effect::ConfirmConfigAfter(self.attached_at));
        }
    }

    pub fn is_nameless(&self) -> bool {
        self.is_nameless
    }

    /// Whether the attached run has the memory of that one, and so may send its last frames.
    pub fn follows(&self, run: u64) -> bool {
        self.parent.is_some_and(|parent| parent.run == run || run == UNNAMED)
    }

    pub fn attach(&mut self, guest @ Guest { device, run, .. }: Guest, cx: &mut Context) {
        if self.guest.replace(guest).is_none_or(|before| before.device != device) {
            self.is_nameless = false;
        }
        self.attached_at = cx.host.now;
        let named = cx.tables().find(|(_, table)| run.is_some_and(|it| it.name.id == table.run));
        // A process may be named late, or anew. One whose table has no name is older than any report.
        // But a namespace keeps its device through a move, so a table that has been handed over proves nothing.
        let is_same_process = |table: &NatTable| {
            let may_be_renamed = |it: Run| it.start == Start::Unknown && !table.is_frozen;
            let was_served =
                table.run == UNNAMED && (table.has_met_guest || table.past.lacks.is_none());
            table.device == Some(device) && (was_served || run.is_none_or(may_be_renamed))
        };
        let (earlier, mut is_new_run) = (Vec::from_iter(cx.tables().map(|it| it.1.run)), false);
        match (named, run) {
            (Some((index, _)), _) if index == cx.index => {}
            (Some((index, table)), _) => {
                self.parent = None;
                cx.update_table(index, |it| *it = it.lost());
                replace(table.lost(), Some(index), cx);
                cx.host.flows.move_run(index, cx.index);
                cx.update_ownership(|it| it.table = Some(table));
                cx.drop_table(index);
            }
            _ if cx.ownership().table.as_ref().is_some_and(is_same_process) => {}
            (None, Some(Run { start: Start::Unreported, .. }))
                if presumption::has_last_table(cx) =>
            {
                presumption::begin(cx);
            }
            (None, Some(run)) => {
                is_new_run = true;
                self.begin(run, cx);
            }
            (None, None) => return cx.update_table(cx.index, |it| it.is_attached = false),
        }
        self.is_nameless = false;
        let old_name = cx.ownership().table.map(|it| it.run);
        cx.update_table(cx.index, |table| {
            (table.device, table.is_attached) = (Some(device), true);
            if let Some(Run { name, .. }) = run {
                (table.run, table.life) = (name.id, NatTable::life_of(name));
            }
        });
        if let Some(run) = run.filter(|_| is_new_run) {
            disown_earlier_runs(run, &earlier, cx);
        }
        if let Some(old) = old_name.filter(|&old| run.is_some_and(|it| it.name.id != old)) {
            handover::succeed(old, cx);
        }
    }

    /// A process closes its TAP before it ends, so the next one may have the same device.
    pub fn detach(&mut self, cx: &mut Context) {
        (self.guest, self.is_nameless) = (None, false);
        cx.update_table(cx.index, |table| (table.device, table.is_attached) = (None, false));
    }

    /// Its table has no flows, but says what the run came from.
    pub fn note_past_run(run: Run, cx: &mut Context) {
        if cx.tables().all(|(_, table)| table.run != run.name.id) {
            make_room(None, cx);
            cx.add_aside(NatTable::of(run));
        }
    }

    fn begin(&mut self, run: Run, cx: &mut Context) {
        let mut table = NatTable::of(run);
        if matches!(run.start, Start::Unreported | Start::Unknown) && presumption::is_first_run(cx)
        {
            table = NatTable::of(Run { start: Start::Booted, ..run });
            table.past.datagrams = Coverage::Presumed;
        }
        // Only the bindings can say where a guest comes from whose last run had no name.
        if table.past == Past::default() && cx.ownership().expects_guest {
            table.past.lacks = Some(Parent { child: table.run, ..Parent::default() });
        }
        self.parent = table.past.lacks;
        if table.is_booted {
            let has_moved = cx.switchover().is_none_or(|it| it.previous().next().is_some());
            if has_moved || !cx.ownership().expects_guest {
                // The flows that outlast a boot are still here, unless the last table had lost some.
                let is_last = |it: &NatTable| it.is_latest() || presumption::has_last_table(cx);
                let last = cx.ownership().table.filter(is_last);
                table.term_since = last.map_or(cx.host.now, |it| it.term_since);
            }
            cx.update_ownership(|it| it.expects_guest = false);
            return handover::boot(table, cx);
        }
        replace(table, None, cx);
    }

    /// The port has been bound elsewhere. If its table was taken early, the guest may have gone on in the parent.
    pub fn take_again(&self, cx: &mut Context) {
        let Some(table) = cx.ownership().table.filter(|it| it.is_early && !it.is_frozen) else {
            return;
        };
        let lacks = self.parent.filter(|it| it.child == table.run);
        cx.update_table(cx.index, |it| *it = it.lost());
        // A restart has forgotten the parent's name. The TCP flows then go on as after a fall back.
        cx.host.flows.retain(cx.index, |it| !it.belongs_to_run() || lacks.is_none());
        handover::remove_datagrams(cx.index, cx);
        cx.update_table(cx.index, |it| (it.past.lacks, it.is_early) = (lacks, false));
    }

    pub fn note_freeze(&mut self, now: Time) {
        self.frozen_at = now;
    }

    /// Whether a frame that was queued for the agent at that time would change anything.
    #[inline]
    pub fn awaits(&self, table: Option<&NatTable>, queued: Time, awake_since: Time) -> bool {
        let Some(table) = table.filter(|it| it.is_attached) else { return !self.is_nameless };
        // An earlier frame may have been written before its guest left.
        let is_later_than = |time: Time| queued >= time.max(awake_since) + MAX_LATENESS;
        let awaits_wait = table.past.datagrams == Coverage::Partial && table.whole_at.is_none();
        match table.is_frozen {
            true => is_later_than(self.frozen_at),
            false => !table.has_met_guest || awaits_wait && is_later_than(table.term_since),
        }
    }

    /// The guest has sent a frame that the port [awaits](Self::awaits).
    pub fn meet_guest(&mut self, cx: &mut Context) {
        // Without a table it has opened no translation, so its run is still the first once it has a name.
        if !presumption::is_first_run(cx) {
            cx.update_ownership(|it| it.expects_guest = false);
        }
        let Some(table) = cx.ownership().table.filter(|it| it.is_attached) else {
            self.is_nameless = true;
            return;
        };
        if table.is_frozen {
            handover::thaw(cx);
        } else if table.has_met_guest {
            let whole_at = Some(cx.host.uptime + WHOLE_AFTER);
            cx.update_table(cx.index, |table| table.whole_at = whole_at);
        }
        cx.update_table(cx.index, |table| table.has_met_guest = true);
    }

    /// Whether the table waits for a frame, which a guest that only listens has no reason to send.
    pub fn should_probe(&self, table: Option<&NatTable>, now: Time) -> bool {
        now >= self.next_probe && table.is_some_and(|it| !it.is_serving())
    }

    pub fn probe(&mut self, cx: &mut Context) {
        self.next_probe = cx.host.now + PROBE_GAP;
        cx.emit(Effect::ProbeGuest);
    }
}

/// Any flow that has the tag of a run which has just begun is another's. So is one with its parent's, if an `earlier` run here has that too.
fn disown_earlier_runs(Run { name, start }: Run, earlier: &[u64], cx: &mut Context) {
    let parent = if let Start::From(parent) = start { Some(parent.id) } else { None };
    let shares_tag = |run: u64| parent.is_some_and(|it| RunTag::of(it) == RunTag::of(run));
    let is_parent_here = parent.is_some_and(|it| earlier.contains(&it));
    if !(is_parent_here && shares_tag(name.id)) {
        handover::disown(name.id, cx);
    }
    if let Some(&twin) = earlier.iter().find(|&&it| !is_parent_here && shares_tag(it)) {
        handover::disown(twin, cx);
    }
}

/// Makes `new` the port's table, without flows, and sets the last one aside for its child.
fn replace(new: NatTable, spared: Option<PortIndex>, cx: &mut Context) {
    if let Some(old) = cx.ownership().table.filter(|it| it.run != UNNAMED) {
        let old = NatTable { is_attached: false, ..old };
        make_room(spared, cx);
        // A kill while the flows are in two places must leave neither half to be trusted.
        cx.update_ownership(|it| it.table = Some(old.lost()));
        if let Some(index) = cx.add_aside(old.lost()) {
            cx.host.flows.move_run(cx.index, index);
            cx.update_ownership(|it| it.table = None);
            cx.update_table(index, |table| *table = old);
        }
    }
    cx.drop_table(cx.index);
    cx.update_ownership(|it| it.table = Some(new));
    cx.invalidate_copies();
}

fn make_room(spared: Option<PortIndex>, cx: &mut Context) {
    let oldest = cx.tables().map(|(index, _)| index).find(|&it| Some(it) != spared);
    if let Some(oldest) = oldest.filter(|_| cx.tables().count() > MAX_ASIDE) {
        cx.drop_table(oldest);
    }
}
