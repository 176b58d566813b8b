//! One run of a guest on this host, and what its table of translations is known to have.

use std::num::NonZeroU32;

use meshgate_model::{Generation, Id, NatRange, RangeState};
use meshgate_schema::Schema;

use crate::time::Time;

/// One unbroken run of a guest on one device of this host, and what its table is known to have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Stay {
    /// It rises from one stay to the next on this host.
    #[schema(1)]
    pub number: u32,
    /// Of the binding that it serves under.
    #[schema(2)]
    pub generation: Generation,
    /// The guest may really have come under a later binding, which this host had yet to hear of.
    #[schema(3)]
    pub is_unplaced: bool,
    /// The epoch of the config at its beginning, or at the guest's last frame.
    #[schema(4)]
    pub epoch: u32,
    /// By this host's clock. The guest's arrival and a loss of the table each count as a new beginning.
    #[schema(5)]
    pub began: Time,
    /// `None` until the agent has attached to one, and for an emulated VM that does not number its runs.
    #[schema(6)]
    pub device: Option<NonZeroU32>,
    #[schema(7)]
    pub guest: Guest,
    /// Packets have been let through. Until then no other stay needs its table.
    #[schema(8)]
    pub has_served: bool,
    /// It has had a translated flow, or handed one back as a filter. So losing the flow table would be a loss of state.
    #[schema(9)]
    pub has_translated: bool,
    /// No earlier table may be taken any more, by this stay or by a later one.
    #[schema(10)]
    pub is_complete: bool,
    #[schema(11)]
    pub knowledge: Knowledge,
    /// It has opened a translated flow, or taken one from the gateways.
    #[schema(12)]
    pub has_opened: bool,
    /// The first later binding that this host has answered. No other before it has had this table.
    #[schema(13)]
    pub handed_to: Option<Generation>,
    /// If it is unplaced: the latest binding that it may belong to, once confirmed config has shown that.
    #[schema(14)]
    pub latest_binding: Option<Generation>,
    /// It is unplaced only because this host has lost its records. The guest has kept its device.
    #[schema(15)]
    pub has_kept_device: bool,
    /// The machine's uptime when it first saw its guest. A paused agent may see one that has already left.
    #[schema(16)]
    pub met_at: Time,
    /// A later frame has shown that the guest was still on the device then.
    #[schema(17)]
    pub is_meeting_timed: bool,
    /// [`Stay::has_flows_since`] of the earlier tables that it has taken.
    #[schema(18)]
    pub earlier_flows_since: Option<Time>,
    /// Every gateway has said, since the guest came, that so many generations below this stay's had sent nothing.
    #[schema(19)]
    pub unused_before: u32,
    /// The host of an earlier binding may still be able to serve the guest under it. Nothing has shown, to
    /// a whole table, that each such host is frozen or that every gateway refuses it. The rollback guard has
    /// no room for it beside a `latest_binding`, so the walk takes any unplaced stay for unfenced.
    #[schema(20)]
    pub is_unfenced: bool,
}

/// Whether a stay has met its guest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Guest {
    /// Not yet, and it may have come and gone unnoticed. Its first sign begins another stay.
    #[default]
    #[schema(1)]
    Unseen,
    /// The stay has begun ahead of it, so its arrival belongs to this one.
    #[schema(2)]
    Awaited,
    #[schema(3)]
    Seen,
}

impl Stay {
    /// The rollback guard has no room for a higher [`unused_before`](Self::unused_before).
    pub const MAX_UNUSED: u32 = (1 << 21) - 1;

    /// No binding that is later than this one had sent anything when the guest came.
    pub fn note_used_up_to(&mut self, last: Generation) {
        let between = self.generation.0.saturating_sub(last.0).saturating_sub(1);
        self.unused_before = between.min(Self::MAX_UNUSED.into()) as u32;
    }

    /// It goes on after moves that never began, so the gateways' word reaches back as far as before.
    pub fn renumber(&mut self, generation: Generation) {
        let last = self.generation.0.saturating_sub(u64::from(self.unused_before) + 1);
        self.generation = generation;
        if self.unused_before > 0 {
            self.note_used_up_to(Generation(last));
        }
    }

    /// Whether that is an earlier generation, and the gateways have said that it sent nothing.
    pub fn shows_unused(&self, earlier: Generation) -> bool {
        earlier < self.generation && self.generation.0 - earlier.0 <= self.unused_before.into()
    }

    /// Whether the guest may have run under this generation, or a later one, during this stay.
    pub fn may_reach(&self, generation: Generation) -> bool {
        self.generation >= generation
            || self.is_unplaced && self.latest_binding.is_none_or(|latest| generation <= latest)
    }

    /// Whether it has opened no flow of its own, knows nothing, and does not stand in for an earlier table.
    pub fn is_blank(&self) -> bool {
        let knows = self.knowledge.is_whole() || self.knowledge.ranges.are_known;
        !(knows || self.has_opened || self.is_complete)
    }

    /// Whether its guest may still be running on an earlier host. If that forgets its freeze, it opens flows
    /// that this table lacks.
    pub fn is_provisional(&self) -> bool {
        self.guest != Guest::Seen && !self.is_complete
    }

    /// Whether no other stay can need anything of it. An unplaced stay has taken no earlier table.
    pub fn is_empty(&self) -> bool {
        self.is_unplaced && self.is_blank()
    }

    /// Whether a restore has erased its binding. No walk meets it, but it goes on if its guest stays.
    pub fn is_orphan(&self) -> bool {
        self.generation == Generation::NONE && !self.is_unplaced
    }

    /// Whether it may belong to a binding that this host has yet to hear of.
    pub fn awaits_config(&self) -> bool {
        self.is_unplaced && self.latest_binding.is_none()
    }

    /// Whether the gateways' reports can make its table whole. The guest of an unplaced stay may have come
    /// under a binding that they have missed too. Its old host is then not frozen, and would never learn of
    /// the flows that open here.
    pub fn believes_gateways(&self) -> bool {
        !self.is_unplaced || self.has_kept_device
    }

    /// The table has every translation that has been used since this time, so the others are timing out.
    /// Until the guest has spoken here, it may be keeping them alive on another host. Its device proves
    /// nothing, because that may belong to a migration's paused copy.
    pub fn has_flows_since(&self) -> Option<Time> {
        let is_here = self.guest == Guest::Seen && (self.is_meeting_timed || self.device.is_none());
        let own = is_here.then_some(self.began);
        own.into_iter().chain(self.earlier_flows_since).min()
    }

    /// No earlier binding can open a flow any more. A table that is not whole may lack some that it has opened.
    pub fn note_fenced(&mut self) {
        self.is_unfenced &= !self.knowledge.is_whole();
    }

    /// The guest may have opened flows on another host, unknown to this one.
    pub fn note_bypassed(&mut self) {
        (self.knowledge.datagrams, self.earlier_flows_since) = (Datagrams::Unknown, None);
    }

    /// Notes the first later binding that is given its table.
    pub fn hand_over_to(&mut self, generation: Generation) {
        self.handed_to.get_or_insert(generation);
    }

    /// What is left of it without its flows. They were later than those of any earlier table.
    #[must_use]
    pub fn without_table(self, now: Time) -> Self {
        let ranges = Ranges { are_known: false, ..self.knowledge.ranges };
        let knowledge = Knowledge { datagrams: Datagrams::Unknown, ranges };
        Self { began: now, is_complete: true, knowledge, earlier_flows_since: None, ..self }
    }
}

/// What a table is known to have. A new flow needs that, or it might take a live one's translation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Knowledge {
    #[schema(1)]
    pub datagrams: Datagrams,
    #[schema(2)]
    pub ranges: Ranges,
}

impl Knowledge {
    /// Of a guest that has just booted.
    pub const BOOTED: Self = Self { datagrams: Datagrams::Unsettled, ranges: Ranges::ALL };

    /// Whether it has every live translation that is not TCP.
    pub fn is_whole(self) -> bool {
        self.datagrams != Datagrams::Unknown
    }

    /// That of a table with the flows of both.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self {
            datagrams: self.datagrams.max(other.datagrams),
            ranges: self.ranges.max(other.ranges),
        }
    }

    /// Whether flows of every protocol may be opened.
    pub fn is_enough(self) -> bool {
        self.is_whole() && self.ranges.are_known
    }
}

/// Which translations other than TCP a table has. A table with the flows of two has the greater value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub enum Datagrams {
    /// It may lack some that are alive.
    #[default]
    #[schema(1)]
    Unknown,
    /// All that are alive.
    #[schema(2)]
    All,
    /// The same, after a boot. The gateways' record may still have flows that have ended.
    #[schema(3)]
    Unsettled,
}

/// Which SNAT ranges new TCP connections may take. Of two values, the greater knows more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct Ranges {
    /// The table has every connection on the spares up to `spare`, of which each router has one. Once
    /// they are active, it has those on all active ranges.
    #[schema(1)]
    pub are_known: bool,
    /// The newest spare range that may ever have carried a connection, or zero.
    #[schema(2)]
    pub spare: Id,
}

impl Ranges {
    /// The table has every connection of the guest.
    pub const ALL: Self = Self { are_known: true, spare: Id(0) };

    /// Whether new connections may take this range although it is still a spare.
    pub fn has_turned_to(self, range: &NatRange) -> bool {
        self.are_known && range.state == RangeState::Spare && range.id <= self.spare
    }
}
