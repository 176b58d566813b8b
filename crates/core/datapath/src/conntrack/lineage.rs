//! Which of two flows on one tuple is the guest's.
//!
//! A host may still hold flows from the guest's earlier visit, and may be handed flows by a host that the guest has
//! not come from. Clocks, versions and bindings order none of them. So each flow names the run that has it.
//!
//! Two runs may share a tag. So before a tag comes to mean a run on this host, the flows that have it get another.

use meshgate_model::Generation;

use super::{Flow, NatTable};

/// Sixteen bits of a run's id. Zero is also that of [`UNNAMED`](super::UNNAMED).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunTag(pub u16);

impl RunTag {
    pub fn of(run: u64) -> Self {
        let folded = run ^ run >> 32;
        Self((folded ^ folded >> 16) as u16)
    }
}

/// Whose a flow is, in the order in which the guest has had them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// It may have ended, and its tuple may have been used again since.
    Other,
    /// From the table that the run has yet to take.
    Parent,
    /// The run has opened it or taken it.
    Own,
}

/// A port's latest run, and the one whose table that lacks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lineage {
    pub own: RunTag,
    pub parent: Option<RunTag>,
}

impl Lineage {
    /// A run without a name has no table, so its `binding` tells it from the guest's earlier visits.
    #[inline]
    pub fn of(table: Option<&NatTable>, binding: Generation) -> Self {
        Self {
            own: RunTag::of(table.map_or(binding.0, |it| it.run)),
            parent: table.and_then(|it| Some(RunTag::of(it.past.lacks?.run))),
        }
    }

    /// A tag for the flows of other runs that happen to have one of these.
    pub fn stranger(self) -> RunTag {
        let next = RunTag(self.own.0 ^ 0x8000);
        if Some(next) == self.parent { RunTag(next.0 ^ 0x4000) } else { next }
    }

    /// For a flow from another host, where the run itself has never been.
    pub fn foreign(self, flow: Flow) -> Flow {
        if flow.run == self.own { Flow { run: self.stranger(), ..flow } } else { flow }
    }

    pub fn origin(self, flow: &Flow) -> Origin {
        match flow.run {
            run if run == self.own => Origin::Own,
            run if Some(run) == self.parent => Origin::Parent,
            _ => Origin::Other,
        }
    }
}
