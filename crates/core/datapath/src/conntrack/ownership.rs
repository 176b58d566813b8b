//! What a host must never forget about a port, even if it loses its data folder.

use std::num::NonZeroU32;

use meshgate_model::{Binding, Generation, Id, ObjectRef, Version};
use meshgate_schema::Schema;

use super::{DATAGRAM_IDLE, Millis};

/// Whose turn it is to hold a port's connections, as far as this host knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
pub struct Ownership {
    pub port: ObjectRef,
    /// The port existed at this version, so a later one without it means that it was deleted.
    /// Its epoch is the latest restore that the rest allows for.
    pub known_at: Version,
    /// The generation of the binding whose flows are in the table, or zero.
    pub holds: Generation,
    /// No earlier host has anything to add to them.
    pub settled: bool,
    /// Until then, an earlier binding that was settled, and whose flows are among them.
    pub superseded: Option<Superseded>,
    /// Some of them were translated, so losing them is not harmless.
    pub translated: bool,
    /// The newest binding on another host. No older one may become active here: this is the freeze.
    pub successor: Option<Binding>,
    /// The fence that it had when this host last forgot it, or the generation of a prepared binding
    /// on this host under which the guest has spoken.
    pub floor: Generation,
    /// The generation of a move that was already prepared when this record began, after a reboot.
    /// This host cannot know whether it had stopped the port for that move, or taken it over.
    pub unknown_move: Generation,
    pub state_loss: StateLoss,
    /// A range that is being given back, and must not be used again.
    pub retiring: Option<Id>,
    /// The device that the guest has stayed on since these were known to be all its flows.
    pub device: Option<NonZeroU32>,
    /// Since it stopped, some host has asked for the flows with a freeze, and so may have run the VM on them.
    pub is_frozen_by_pull: bool,
}

impl Ownership {
    /// Notes a later binding on another host.
    pub fn yield_to(&mut self, later: Binding) {
        // A restore may have erased the last one, and the VM's newest flows went there.
        let is_erased = |last: Binding| {
            last.generation > self.holds && last.generation.epoch() < later.generation.epoch()
        };
        if self.holds != Generation::NONE && self.successor.is_some_and(is_erased) {
            self.state_loss.lose_state(true);
        }
        self.is_frozen_by_pull &= self.frozen_for().is_some();
        self.successor = Some(later);
    }

    /// A restore may have erased a move that this host never heard of. The host that had the VM
    /// meanwhile got no answer from here and so kept off these ranges, but its tuples are unknown.
    pub fn suspect_erased_move(&mut self) {
        (self.state_loss.since, self.state_loss.tuples_unknown) = (Some(StateLoss::NOT_YET), true);
        if let Some(superseded) = &mut self.superseded {
            superseded.loss_extent = LossExtent::Everything;
        }
    }

    /// Some flows that came from other hosts could not be kept, so it cannot vouch for theirs either.
    pub fn lose_imports(&mut self) {
        self.state_loss.lose_state(true);
        if let Some(superseded) = &mut self.superseded {
            superseded.loss_extent = LossExtent::Everything;
        }
    }

    /// The later binding on another host that this host's flows are frozen for.
    pub fn frozen_for(&self) -> Option<Binding> {
        self.successor.filter(|binding| binding.generation > self.holds)
    }

    /// The same port and the same freeze, with no flows and no loss of state.
    #[must_use]
    pub fn without_flows(&self) -> Self {
        let Self { port, known_at, successor, floor, unknown_move, .. } = *self;
        Self { port, known_at, successor, floor, unknown_move, ..Self::default() }
    }

    /// The lowest generation that may be active here: the highest that this host has seen.
    pub fn fence(&self) -> Generation {
        self.holds
            .max(self.floor)
            .max(self.successor.map_or(Generation::NONE, |binding| binding.generation))
    }
}

/// A host that the VM comes back to has nothing left under the old generation. A later asker would
/// take that for a binding that never ran, and trust a still older copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
pub struct Superseded {
    pub generation: Generation,
    pub loss_extent: LossExtent,
}

/// How much of this host's state loss came from the superseded binding, and so outlasts the import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
pub enum LossExtent {
    Nothing,
    Everything,
    /// It had lost state, but knew every datagram tuple.
    Ranges,
}

/// What follows from lost state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
pub struct StateLoss {
    /// When packets first came again after the loss, or [`StateLoss::NOT_YET`].
    pub since: Option<Millis>,
    /// Not even the tuples of the lost flows are known.
    pub tuples_unknown: bool,
    pub rotation: Rotation,
    /// The newest spare range that may ever have carried a connection.
    pub spare: Id,
}

/// The step from ranges that may carry forgotten connections to one that cannot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
pub enum Rotation {
    /// The active ranges are safe.
    #[default]
    Done,
    /// Only [`StateLoss::spare`] is safe, until the config shows it active.
    UsingSpare,
    /// Nothing is safe but a spare that is newer than [`StateLoss::spare`].
    NeedsSpare,
}

impl StateLoss {
    /// The port has not been active since, so no tuple could be seen.
    pub const NOT_YET: Millis = Millis::MAX;

    pub fn lose_state(&mut self, tuples_unknown: bool) {
        *self = Self {
            since: Some(Self::NOT_YET),
            tuples_unknown,
            rotation: Rotation::NeedsSpare,
            ..*self
        };
    }

    /// Keeps off the active ranges until this host's own config shows the last rotation as done.
    pub fn recheck_rotation(&mut self) {
        if self.rotation == Rotation::Done && self.spare != Id::default() {
            self.rotation = Rotation::UsingSpare;
        }
    }

    pub fn extent(&self) -> LossExtent {
        match (self.since, self.tuples_unknown) {
            (None, _) => LossExtent::Nothing,
            (Some(_), true) => LossExtent::Everything,
            (Some(_), false) => LossExtent::Ranges,
        }
    }

    /// Whether a datagram with no flow may belong to a connection that was forgotten.
    pub fn quarantines_datagrams(&self, now: Millis) -> bool {
        self.tuples_unknown
            && self.since.is_some_and(|since| now.saturating_sub(since) <= DATAGRAM_IDLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_dropped_imported_flows_does_not_vouch_for_the_binding_that_they_came_from() {
        let superseded =
            Some(Superseded { generation: Generation(1), loss_extent: LossExtent::Nothing });
        let mut ownership = Ownership { superseded, ..Ownership::default() };
        ownership.lose_imports();
        assert_eq!(
            ownership.superseded,
            Some(Superseded { generation: Generation(1), loss_extent: LossExtent::Everything })
        );
    }
}
