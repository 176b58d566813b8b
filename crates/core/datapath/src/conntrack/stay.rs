//! Release 0.2.0's account of a table, which it keeps in the rollback guard and sends with its chunks.
//!
//! It is here so that guests keep their connections through an upgrade, and a move between the releases.

use std::num::NonZeroU32;

use meshgate_model::{Epoch, Generation, Id};
use meshgate_schema::Schema;

use super::{Coverage, NatTable, Past};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(1, 5, 9, 12, 13, 14, 15, 16, 17, 18, 19, 20))]
pub struct Stay {
    #[schema(2)]
    pub generation: Generation,
    #[schema(3)]
    is_unplaced: bool,
    #[schema(4)]
    epoch: u32,
    #[schema(6)]
    device: Option<NonZeroU32>,
    #[schema(7)]
    guest: Guest,
    #[schema(8)]
    pub has_served: bool,
    #[schema(10)]
    pub is_complete: bool,
    #[schema(11)]
    knowledge: Knowledge,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
enum Guest {
    #[default]
    #[schema(1)]
    Unseen,
    #[schema(2)]
    Awaited,
    #[schema(3)]
    Seen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
struct Knowledge {
    #[schema(1)]
    datagrams: Datagrams,
    #[schema(2)]
    ranges: Ranges,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
enum Datagrams {
    #[default]
    #[schema(1)]
    Unknown,
    #[schema(2)]
    All,
    #[schema(3)]
    Unsettled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
struct Ranges {
    #[schema(1)]
    are_known: bool,
    #[schema(2)]
    spare: Id,
}

impl Ranges {
    const ALL: Self = Self { are_known: true, spare: Id(0) };
}

impl Stay {
    /// For a host of that release which takes the port over under `successor`. It then asks no further.
    pub fn for_successor(successor: Generation, epoch: Epoch, past: Past) -> Self {
        let is_whole = past.datagrams == Coverage::Whole;
        let knowledge = Knowledge {
            datagrams: if is_whole { Datagrams::All } else { Datagrams::Unknown },
            ranges: if past.is_complete { Ranges::ALL } else { Ranges::default() },
        };
        Self {
            generation: Generation(successor.0.saturating_sub(1)),
            epoch: epoch.0,
            guest: Guest::Seen,
            has_served: true,
            is_complete: true,
            knowledge,
            ..Self::default()
        }
    }

    /// As the table of a run that has yet to be named.
    pub fn table(self) -> NatTable {
        let is_whole = self.knowledge.datagrams != Datagrams::Unknown;
        let past = Past {
            is_complete: self.knowledge.ranges == Ranges::ALL,
            ..if is_whole { Past::BOOT } else { Past::default() }
        };
        let (device, has_met_guest) = (self.device, self.guest == Guest::Seen);
        NatTable { device, is_attached: true, has_met_guest, past, ..NatTable::default() }
    }

    /// What a child inherits, if this is sure to be the guest's last table under that binding or a later one.
    pub fn past(self, binding: Generation, epoch: Epoch) -> Option<Past> {
        let is_placed = !self.is_unplaced && self.generation >= binding && self.epoch >= epoch.0;
        (is_placed && self.guest == Guest::Seen).then(|| self.table().past)
    }
}
