//! What a host keeps across a restart of its agent, after `conntrack/ownership.rs` and `ports/stay.rs`.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::Context;
use crate::{
    Rule,
    flows::{Flows, Port},
    store::{Epoch, Generation},
};

/// Each start of the guest has a device with another number.
pub type DeviceId = u8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ownership {
    /// The latest restore that this record has taken into account.
    pub epoch: Epoch,
    pub stay: Option<Stay>,
    /// Earlier stays, oldest first. No bound of the search allows more than fit.
    pub aside: ArrayVec<Stay, 16>,
    /// The newest binding on another host: the freeze.
    pub successor: Generation,
    pub forgotten: Forgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stay {
    pub number: u8,
    pub generation: Generation,
    pub is_unplaced: bool,
    pub epoch: Epoch,
    /// It began over 191 s ago.
    pub is_old: bool,
    /// It has taken the table of a stay that had met the guest, and goes on with that one's wait.
    pub has_earlier_wait: bool,
    pub met_at: u8,
    pub is_meeting_timed: bool,
    pub device: Option<DeviceId>,
    pub guest: Guest,
    pub has_served: bool,
    pub has_translated: bool,
    pub has_opened: bool,
    pub is_complete: bool,
    pub knowledge: Knowledge,
    pub handed_to: Option<Generation>,
    pub latest_binding: Option<Generation>,
    pub has_kept_device: bool,
    /// The gateways have said, since the guest came, that so many generations below this one had sent nothing.
    pub unused_before: u8,
    /// Only a search of UDP sets it. Beside a `latest_binding`, the datapath has it only in memory.
    pub is_unfenced: bool,
    pub table: Flows,
    /// The datagram flows in it that pass nothing until they are confirmed.
    pub doubtful: Flows,
    /// The flows that the gateways have carried for other hosts since it began, and since a relay last
    /// confirmed the config. In the datapath, their age shows that.
    pub later: Flows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Guest {
    #[default]
    Unseen,
    Awaited,
    Seen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Knowledge {
    pub datagrams: Datagrams,
    pub ranges: Ranges,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Datagrams {
    #[default]
    Unknown,
    All,
    /// All, after a boot. The gateways may still have flows that have ended.
    Unsettled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ranges {
    pub are_known: bool,
    pub spare: Port,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Forgotten {
    pub up_to: Generation,
    pub prepared: Generation,
    pub was_last_unused: bool,
}

/// The answer to a pull.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Holding {
    pub stay: Option<Stay>,
    pub forgotten: Forgotten,
    pub frozen_for: Option<Generation>,
}

impl Ownership {
    pub fn holds(&self) -> Generation {
        self.stay.map_or(Generation::NONE, |stay| stay.generation)
    }

    /// Whether a restore has erased its stay's binding.
    pub fn has_orphan(&self) -> bool {
        self.stay.is_some_and(|stay| stay.generation == Generation::NONE && !stay.is_unplaced)
    }

    pub fn frozen_for(&self) -> Option<Generation> {
        Some(self.successor).filter(|&it| it > self.holds())
    }

    pub fn fence(&self) -> Generation {
        self.holds().max(self.successor)
    }

    pub fn holding(&self) -> Holding {
        Holding { stay: self.stay, forgotten: self.forgotten, frozen_for: self.frozen_for() }
    }

    /// With the newest stay that has served and has a lower number than `before`.
    pub fn holding_before(&self, before: u8) -> Holding {
        let stay = self.stays().rfind(|stay| stay.has_served && stay.number < before);
        Holding { stay: stay.copied(), ..self.holding() }
    }

    pub fn stays(&self) -> impl DoubleEndedIterator<Item = &Stay> {
        self.aside.iter().chain(&self.stay)
    }

    pub fn stays_mut(&mut self) -> impl Iterator<Item = &mut Stay> {
        self.aside.iter_mut().chain(&mut self.stay)
    }

    /// Begins a stay for a binding that is new to this host.
    pub fn begin(&mut self, generation: Generation, cx: &Context) {
        let is_new = generation > self.forgotten.up_to && generation.epoch() >= cx.config.epoch;
        let guest = if is_new { Guest::Awaited } else { Guest::Unseen };
        let is_incoming = cx.config.pending().is_some_and(|to| to.generation == generation);
        let is_unplaced = !is_incoming
            && self.stays().any(|stay| stay.awaits_config() && !stay.is_blank())
            && cx.setup.has(Rule::LateStay);
        self.replace(Stay { generation, guest, is_unplaced, ..Stay::default() }, cx);
    }

    /// Makes `new` the port's stay, with an empty table.
    pub fn replace(&mut self, new: Stay, cx: &Context) {
        let old = self.stay;
        let number = self.stays().last().map_or(0, |stay| stay.number + 1);
        self.aside.extend(old.filter(|old| old.has_served && !(old.is_unplaced && old.is_blank())));
        let spare = cx.config.spare.max(old.map_or(0, |old| old.knowledge.ranges.spare));
        self.stay = Some(Stay {
            number,
            epoch: cx.config.epoch,
            is_unfenced: !cx.setup.is_tcp(),
            has_translated: old.is_some_and(|old| old.has_translated),
            knowledge: Knowledge {
                ranges: Ranges { are_known: false, spare },
                ..Knowledge::default()
            },
            ..new
        });
    }

    /// Only a stay that is still going on outlasts a restore. Returns whether this was its first sign.
    pub fn follow_restore(&mut self, cx: &Context) -> bool {
        let (binding, epoch) = (cx.config.binding(), cx.config.epoch);
        let is_erased = |generation: Generation| generation.epoch() < epoch;
        let is_fence_erased = is_erased(self.fence()) && binding.generation < self.fence();
        if self.epoch >= epoch && !is_fence_erased {
            return false;
        }
        let goes_on =
            binding.host == cx.me && self.frozen_for().is_none() && is_erased(binding.generation);
        self.forgotten.up_to = self.forgotten.up_to.max(self.holds());
        self.forgotten.was_last_unused = false;
        let may_run_on = |stay: &Stay| stay.guest == Guest::Seen && self.frozen_for().is_none();
        let stay = self.stay.filter(|stay| goes_on || stay.is_unplaced || may_run_on(stay));
        self.stay = stay.map(|mut stay| {
            if goes_on || !stay.is_unplaced {
                stay.knowledge.ranges.are_known &=
                    cx.config.ranges >> stay.knowledge.ranges.spare & 1 == 1;
            }
            if !goes_on {
                return Stay { generation: Generation::NONE, ..stay };
            }
            let guest = if stay.guest == Guest::Seen { Guest::Seen } else { Guest::Unseen };
            Stay { generation: binding.generation, guest, ..stay }
        });
        if is_erased(self.successor) {
            self.successor = Generation::NONE;
        }
        self.epoch = epoch;
        true
    }

    /// Config that was current after a guest came has the binding that it came under.
    pub fn place(&mut self, cx: &Context) {
        let own =
            cx.config.bindings.iter().chain(&cx.config.prepared).filter(|it| it.host == cx.me);
        let latest = own.map(|binding| binding.generation).max().unwrap_or_default();
        // A host that has lost its records may have handed the guest over, and had it fall back since.
        let in_doubt = cx.config.prepared.filter(|to| to.generation == self.forgotten.prepared);
        let fallen_back =
            in_doubt.filter(|to| to.host != cx.me).map(|to| to.generation.rolled_back());
        for stay in self.stays_mut().filter(|stay| stay.awaits_config()) {
            let latest = latest.max(fallen_back.filter(|_| stay.has_kept_device).unwrap_or(latest));
            stay.is_unplaced = latest > stay.generation;
            stay.latest_binding = stay.is_unplaced.then_some(latest);
            stay.is_unfenced |= stay.is_unplaced && !cx.setup.is_tcp();
        }
    }

    /// Ends the stay, and lets that binding have every table of the port.
    pub fn yield_to(&mut self, successor: Generation) {
        self.successor = successor;
        self.stays_mut().for_each(|stay| _ = stay.handed_to.get_or_insert(successor));
    }

    /// Drops every table.
    pub fn release(&mut self) {
        let reach = |stay: &Stay| match stay.is_unplaced && !stay.is_blank() {
            true => stay.latest_binding.unwrap_or(self.fence()),
            false => stay.generation,
        };
        let served = self.stays().filter(|stay| stay.has_served);
        self.forgotten.up_to = served.map(reach).fold(self.forgotten.up_to, Ord::max);
        (self.stay, self.forgotten.was_last_unused) = (None, false);
        self.aside.clear();
    }
}

impl Stay {
    /// Whether the guest may have run under this generation, or a later one, during this stay.
    pub fn may_reach(&self, generation: Generation) -> bool {
        self.generation >= generation
            || self.is_unplaced && self.latest_binding.is_none_or(|latest| generation <= latest)
    }

    /// After moves that never began. The gateways' word reaches back as far as before.
    pub fn renumbered(self, generation: Generation) -> Self {
        let last = self.unused().start.minus(1);
        let unused_before = if self.unused_before > 0 { generation.count_after(last) } else { 0 };
        Self { generation, unused_before, ..self }
    }

    pub fn unused(&self) -> Range<Generation> {
        self.generation.minus(self.unused_before)..self.generation
    }

    pub fn is_blank(&self) -> bool {
        let knows = self.knowledge.is_whole() || self.knowledge.ranges.are_known;
        !(knows || self.has_opened || self.is_complete)
    }

    /// Whether it may belong to a binding that this host has yet to hear of.
    pub fn awaits_config(&self) -> bool {
        self.is_unplaced && self.latest_binding.is_none()
    }

    pub fn import(&mut self, flows: Flows) {
        self.has_translated |= !flows.is_empty();
        self.table.import(flows);
    }

    /// The flows that pass packets.
    pub fn trusted(&self) -> Flows {
        self.table.filter(|flow| !self.doubtful.contains(flow))
    }

    /// The guest may have opened flows on another host, unknown to this one.
    pub fn doubt(&mut self, cx: &Context) {
        (self.knowledge.datagrams, self.has_earlier_wait) = (Datagrams::Unknown, false);
        self.doubtful = if cx.setup.is_tcp() { Flows::NONE } else { self.table };
    }

    pub fn note_fenced(&mut self) {
        self.is_unfenced &= !self.knowledge.is_whole();
    }

    /// Whether the flows that it lacks are timing out.
    pub fn is_waiting(&self) -> bool {
        self.guest == Guest::Seen && self.is_meeting_timed || self.has_earlier_wait
    }

    /// Whether it is sure to be later than all of the other, after `migration/clocks.rs`.
    pub fn follows(&self, other: &Self) -> bool {
        let is_final = !self.is_unplaced || self.knowledge.ranges == Ranges::ALL;
        self.is_meeting_timed
            && is_final
            && other.guest == Guest::Seen
            && self.met_at > other.met_at
    }

    pub fn lose_table(&mut self) {
        (self.has_earlier_wait, self.doubtful) = (false, Flows::NONE);
        (self.table, self.later, self.is_old) = (Flows::NONE, Flows::NONE, false);
        (self.knowledge.datagrams, self.knowledge.ranges.are_known) = (Datagrams::Unknown, false);
    }
}

impl Knowledge {
    pub const BOOTED: Self = Self { datagrams: Datagrams::Unsettled, ranges: Ranges::ALL };

    pub fn is_whole(self) -> bool {
        self.datagrams != Datagrams::Unknown
    }

    pub fn with(self, other: Self) -> Self {
        Self {
            datagrams: self.datagrams.max(other.datagrams),
            ranges: self.ranges.max(other.ranges),
        }
    }
}

impl Ranges {
    pub const ALL: Self = Self { are_known: true, spare: 0 };
}

impl Forgotten {
    pub fn newest(self) -> Generation {
        self.up_to.max(self.prepared)
    }
}

impl Holding {
    /// Whether this host may have let the prepared binding of that generation serve the guest.
    pub fn may_have_yielded_to(&self, prepared: Generation) -> bool {
        let Some(stay) = self.stay.filter(|stay| stay.generation < prepared) else { return true };
        let may_have_forgotten = prepared <= self.forgotten.newest();
        stay.handed_to.is_some_and(|next| next <= prepared) || may_have_forgotten
    }
}
