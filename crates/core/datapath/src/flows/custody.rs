//! What a host must never forget about a port, even if it loses its data folder.

use meshgate_model::{Binding, Id, ObjectRef, Version};
use serde::{Deserialize, Serialize};

use super::{DATAGRAM_IDLE, Millis};

/// Whose turn it is to hold a port's connections, as far as this host knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    pub port: ObjectRef,
    /// The port existed at this version, so a later one without it means that it was deleted.
    /// Its epoch is the latest restore that the rest allows for.
    pub known_at: Version,
    /// The generation of the binding whose flows are in the table, or zero.
    pub holds: u64,
    /// No earlier host has anything to add to them.
    pub settled: bool,
    /// Until then, an earlier binding that was settled, and whose flows are among them.
    pub covers: Option<Cover>,
    /// Some of them were translated, so losing them is not harmless.
    pub translated: bool,
    /// The newest binding on another host. No older one may become active here: this is the freeze.
    pub successor: Option<Binding>,
    /// The fence that it had when this host last forgot it, or the generation of a prepared binding
    /// on this host under which the guest has spoken.
    pub floor: u64,
    /// The generation of a move that was already prepared when this record began, after a reboot.
    /// This host cannot know whether it had stopped the port for that move, or taken it over.
    pub unknown_move: u64,
    pub doubt: Doubt,
    /// A range that is being given back, and must not be used again.
    pub retiring: Option<Id>,
}

impl Custody {
    /// Notes a later binding on another host.
    pub fn yield_to(&mut self, later: Binding) {
        // A restore may have erased the last one, and the VM's newest flows went there.
        let is_erased = |last: Binding| {
            last.generation > self.holds
                && Version(last.generation).epoch() < Version(later.generation).epoch()
        };
        if self.holds != 0 && self.successor.is_some_and(is_erased) {
            self.doubt.lose_state(true);
        }
        self.successor = Some(later);
    }

    /// A restore may have erased a move that this host never heard of. The host that had the VM
    /// meanwhile got no answer from here and so kept off these ranges, but its tuples are unknown.
    pub fn suspect_erased_move(&mut self) {
        (self.doubt.since, self.doubt.is_blind) = (Some(Doubt::NOT_YET), true);
        self.covers.iter_mut().for_each(|cover| cover.doubted = Doubted::Everything);
    }

    /// Some flows that came from other hosts could not be kept, so it cannot vouch for theirs either.
    pub fn lose_imports(&mut self) {
        self.doubt.lose_state(true);
        self.covers.iter_mut().for_each(|cover| cover.doubted = Doubted::Everything);
    }

    /// The least generation that may be active here.
    pub fn fence(&self) -> u64 {
        self.holds.max(self.floor).max(self.successor.map_or(0, |binding| binding.generation))
    }
}

/// A host that the VM comes back to has nothing left under the old generation. A later asker would
/// take that for a binding that never ran, and trust a still older copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub generation: u64,
    pub doubted: Doubted,
}

/// How much of the covering host's doubt would remain if the covered binding could be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubted {
    Nothing,
    Everything,
    /// It had lost state, but knew every datagram tuple.
    Ranges,
}

/// What follows from lost state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// When packets first came again after the loss, or [`Doubt::NOT_YET`].
    pub since: Option<Millis>,
    /// Not even the tuples of the lost flows are known.
    pub is_blind: bool,
    pub rotation: Rotation,
    /// The newest spare range that may ever have carried a connection.
    pub spare: Id,
}

/// The step from ranges that may carry forgotten connections to one that cannot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rotation {
    /// The active ranges are safe.
    #[default]
    Done,
    /// Only [`Doubt::spare`] is safe, until the config shows it active.
    UsingSpare,
    /// Nothing is safe but a spare that is newer than [`Doubt::spare`].
    NeedsSpare,
}

impl Doubt {
    /// The port has not been active since, so no tuple could be seen.
    pub const NOT_YET: Millis = Millis::MAX;

    pub fn lose_state(&mut self, is_blind: bool) {
        *self =
            Self { since: Some(Self::NOT_YET), is_blind, rotation: Rotation::NeedsSpare, ..*self };
    }

    /// Keeps off the active ranges until this host's own config shows the last rotation as done.
    pub fn recheck_rotation(&mut self) {
        if self.rotation == Rotation::Done && self.spare != Id::default() {
            self.rotation = Rotation::UsingSpare;
        }
    }

    pub fn extent(&self) -> Doubted {
        match (self.since, self.is_blind) {
            (None, _) => Doubted::Nothing,
            (Some(_), true) => Doubted::Everything,
            (Some(_), false) => Doubted::Ranges,
        }
    }

    /// Whether a datagram with no flow may belong to a connection that was forgotten.
    pub fn bars_datagrams(&self, now: Millis) -> bool {
        self.is_blind && self.since.is_some_and(|since| now.saturating_sub(since) <= DATAGRAM_IDLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_dropped_imported_flows_does_not_vouch_for_the_binding_that_they_came_from() {
        let covers = Some(Cover { generation: 1, doubted: Doubted::Nothing });
        let mut custody = Custody { covers, ..Custody::default() };
        custody.lose_imports();
        assert_eq!(custody.covers, Some(Cover { generation: 1, doubted: Doubted::Everything }));
    }
}
