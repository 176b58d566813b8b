//! How a port's flows follow its guest: the new host pulls them, and the old one answers with chunks.

use std::ops::Range;

use meshgate_model::{Binding, Generation, HostRef, HostTag, Id, Life};
use meshgate_schema::Schema;

use super::{Millis, Time};

/// A place in the old host's flow table.
type Slot = u32;

#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(2, 7, 8))]
pub struct Pull {
    #[schema(1)]
    pub asker: HostRef,
    /// In a final pull, the asker's own generation. The port is frozen before the answer.
    #[schema(3)]
    pub freeze: Option<Generation>,
    /// Repeated in the chunks, so that late ones of an earlier round are ignored.
    #[schema(4)]
    pub round: u64,
    /// The start of the last round that the asker completed. It needs only what has changed since.
    #[schema(5)]
    pub since: Option<Cursor>,
    /// The parts of the flow table that the round has yet to cover.
    #[schema(6)]
    pub slots: Vec<Range<Slot>>,
    /// A pull without it gets no answer.
    #[schema(9)]
    pub wants: Option<Wants>,
}

impl Pull {
    /// The binding that it freezes the port for.
    pub fn successor(&self) -> Option<Binding> {
        self.freeze.map(|generation| Binding { host: self.asker, generation })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Wants {
    /// This table is frozen before the answer.
    #[schema(1)]
    pub parent: Option<Parent>,
    /// The asker's run, if it has the guest and can name no parent. The port's table is frozen for it, and not given.
    #[schema(2)]
    pub orphan: Option<u64>,
    /// The orphan's. No table of another life can be its parent.
    #[schema(3)]
    pub life: Life,
}

/// What a host says with each chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(2, 4, 5, 6))]
pub struct Holding {
    /// Only with the table of a run that has no name.
    #[schema(1)]
    pub stay: Option<Stay>,
    /// The later binding that has ended its own.
    #[schema(3)]
    pub frozen_for: Option<Generation>,
    /// An answer without it gives no table.
    #[schema(7)]
    pub host: Option<HostTag>,
    /// `None` if it has no such table as the pull names.
    #[schema(8)]
    pub handover: Option<Handover>,
    /// It knows a later binding than the asker's, and does not let that serve.
    #[schema(9)]
    pub is_outdated: bool,
    /// No listener's limit has kept room for the flows of its port's earlier hosts, which the asker may be.
    #[schema(10)]
    pub is_uncounted: bool,
    /// Until then, by the clock of the chunk's cursor, the guest may answer a datagram whose translation was removed for room.
    #[schema(11)]
    pub replaced_until: Time,
}

/// The binding under which a host has had a table without a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(1, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20))]
pub struct Stay {
    #[schema(2)]
    pub generation: Generation,
    /// Always true. Release 0.4.0 would otherwise ask for an earlier table.
    #[schema(10)]
    is_complete: bool,
}

impl Stay {
    pub fn under(generation: Generation) -> Self {
        Self { generation, is_complete: true }
    }
}

/// A point in the history of the old host's flow table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Cursor {
    /// A random number, unrelated to the store's epoch. It changes whenever that host restarts, wakes
    /// from a pause or takes in flows, after which it must send them all.
    #[schema(1)]
    pub sync_epoch: u64,
    /// By that host's clock.
    #[schema(2)]
    pub time: Time,
}

/// All the port's flows in a range of slots.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Chunk {
    #[schema(1)]
    pub round: u64,
    #[schema(2)]
    pub cursor: Cursor,
    #[schema(3)]
    pub holding: Holding,
    #[schema(4)]
    pub slots: Range<Slot>,
    /// In order, each with its first slot. A slot that is in no run has no flow of this port.
    #[schema(5)]
    pub runs: Vec<(Slot, Run)>,
    /// It is the last of its burst, and no more follow without another pull.
    #[schema(6)]
    pub pause: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum Run {
    /// This many slots are as the asker has them.
    #[schema(1)]
    Unchanged(u32),
    #[schema(2)]
    Changed(Record),
}

/// A flow on the wire: the 64-byte lines that it has in the table. An IPv6 flow has two. If their
/// layout changes, the new one needs new fields here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Record {
    #[schema(1)]
    pub first: [u8; 64],
    #[schema(2)]
    pub second: Option<[u8; 64]>,
}

/// What goes with a frozen table's flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Handover {
    #[schema(1)]
    pub past: Past,
    /// What is left of the wait of rule 6, if that has begun.
    #[schema(2)]
    pub whole_in: Option<Millis>,
    /// The time since it got its term, if it has one.
    #[schema(3)]
    pub term_age: Option<Millis>,
    /// No listener's limit has kept room for the flows of the table that it lacks.
    #[schema(4)]
    pub is_uncounted: bool,
    /// It lacks no table, but a host of its port has not answered or was given up. A run without a name may have had flows there.
    #[schema(5)]
    pub lacks_last_host: bool,
}

/// How much of its guest's past a table has. A child inherits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Past {
    /// The newest earlier table that it has yet to take.
    #[schema(1)]
    pub lacks: Option<Parent>,
    /// It opens nothing without one. A boot's is zero.
    #[schema(2)]
    pub term: Option<Id>,
    /// The term before that, if the store can vouch for it.
    #[schema(3)]
    pub follows: Option<Id>,
    /// It has every TCP connection since the boot.
    #[schema(4)]
    pub is_complete: bool,
    #[schema(5)]
    pub datagrams: Coverage,
    /// It has forgotten its datagrams once, so those of any earlier table are outdated.
    #[schema(6)]
    pub has_forgotten: bool,
}

impl Past {
    /// Rule 2.
    pub const BOOT: Self = Self {
        lacks: None,
        term: Some(Id(0)),
        follows: None,
        is_complete: true,
        datagrams: Coverage::Whole,
        has_forgotten: false,
    };
}

/// A table that is asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Parent {
    #[schema(1)]
    pub host: HostTag,
    #[schema(2)]
    pub run: u64,
    /// The run that came from it, in whose name a later one asks too.
    #[schema(3)]
    pub child: u64,
}

/// Which of its guest's live flows other than TCP a table has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub enum Coverage {
    /// None, and it may have none before it gets a term.
    #[default]
    #[schema(1)]
    Barred,
    /// All, unless the guest has run on a host that this one has not heard of. Until it knows, it uses none.
    #[schema(4)]
    Presumed,
    /// Those that it has are right, but it opens no other.
    #[schema(2)]
    Partial,
    #[schema(3)]
    Whole,
}
