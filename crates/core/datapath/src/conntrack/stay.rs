//! Release 0.2.0's account of a table, which it keeps in the rollback guard and sends with its chunks.
//!
//! It is here so that guests keep their connections through an upgrade, and a move between the releases.

use std::num::NonZeroU32;

use meshgate_model::{Epoch, Generation, Id};
use meshgate_schema::Schema;

use super::{Coverage, Flow, NatTable, Past};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown, reserved(5, 9, 13, 14, 16, 17, 18, 19, 20))]
pub struct Stay {
    /// It rises from one to the next on a host.
    #[schema(1)]
    pub number: u32,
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
    #[schema(12)]
    has_opened: bool,
    /// It is unplaced only because its host has lost its records.
    #[schema(15)]
    has_kept_device: bool,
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
    /// All that is said of a table without a name, to a host of this release.
    pub fn under(generation: Generation) -> Self {
        Self { generation, is_complete: true, ..Self::default() }
    }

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

    /// That release also counts a flow that the outside opens to a floating IP, which belongs to no table.
    /// One that knows nothing has chosen no public port, so its `flows` are all that its guest has left in it.
    #[must_use]
    pub fn with_flows(self, mut flows: impl Iterator<Item = Flow>) -> Self {
        let has_opened =
            self.has_opened && (!self.knows_nothing() || flows.any(|it| it.belongs_to_run()));
        Self { has_opened, ..self }
    }

    fn knows_nothing(self) -> bool {
        self.knowledge.datagrams == Datagrams::Unknown && !self.knowledge.ranges.are_known
    }

    /// Its number, if it only hides the one before. That release may begin one when a device is deleted.
    pub fn blank_number(self) -> Option<u32> {
        let has_taken_none = self.is_unplaced || self.knows_nothing();
        (has_taken_none && !self.has_opened && !self.is_complete).then_some(self.number)
    }

    /// Whether its guest was still coming, or had come and was waiting for its flows.
    pub fn awaits_table(self) -> bool {
        let is_waiting = match self.guest {
            Guest::Unseen => false,
            Guest::Awaited => true,
            Guest::Seen => self.knowledge.datagrams == Datagrams::Unknown,
        };
        is_waiting && !(self.is_complete || self.has_opened || self.has_kept_device)
    }

    /// Whether it has met the guest under the binding of a `later` one.
    pub fn had_guest_of(self, later: Self) -> bool {
        self.guest == Guest::Seen && self.generation >= later.generation
    }

    /// What is left of it without its flows.
    #[must_use]
    pub fn lost(self) -> Self {
        Self { knowledge: Knowledge::default(), ..self }
    }

    /// What a child inherits, if this is sure to be the guest's last table under that binding or a later one.
    /// One that began with a loss of state gives only its TCP connections.
    pub fn past(self, binding: Generation, epoch: Epoch) -> Option<Past> {
        if self.generation < binding || self.epoch < epoch.0 || self.guest != Guest::Seen {
            return None;
        }
        match self.is_unplaced {
            true => self.has_kept_device.then(Past::default),
            false => Some(self.table().past),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use meshgate_wire::packet::FlowKey;

    use super::*;
    use crate::{
        FlowMemory, PersistentMemory,
        conntrack::{Flow, FlowTable, NatKind, Ownership, PortIndex, Side, proto_state::flag},
        time::Time,
    };

    #[test]
    fn a_table_that_has_nothing_hides_no_earlier_one_even_if_it_is_placed() {
        let blank = Stay { number: 2, guest: Guest::Seen, ..Stay::default() };
        assert_eq!(blank.blank_number(), Some(2));
        assert_eq!(Stay { has_opened: true, ..blank }.blank_number(), None);
        assert_eq!(Stay { is_complete: true, ..blank }.blank_number(), None);
    }

    #[test]
    fn a_table_that_began_with_a_loss_of_state_gives_only_its_tcp() {
        let placed = Stay::for_successor(Generation(8), Epoch(0), Past::BOOT);
        let past = |has_kept_device, binding| {
            Stay { is_unplaced: true, has_kept_device, ..placed }
                .past(Generation(binding), Epoch(0))
        };
        assert_eq!(past(true, 7), Some(Past::default()));
        assert_eq!([past(false, 7), past(true, 8)], [None, None]);
    }

    #[test]
    fn an_upgraded_agent_keeps_the_flows_that_the_last_release_was_sure_of() {
        let (files, now) = ([4 << 10, 64 << 10].map(FlowMemory::heap_words), Time(1));
        let open = || {
            let [table, guard] = files.clone().map(PersistentMemory::Heap);
            FlowTable::open(FlowMemory { table, guard }, 0)
        };
        let mut old = open();
        let stay = Stay {
            device: Some(NonZeroU32::MIN),
            ..Stay::for_successor(Generation(8), Epoch(0), Past::BOOT)
        };
        let [own, aside] = [false, true].map(|is_aside| {
            old.guard
                .add(&Ownership { stay: Some(stay), is_aside, ..Ownership::default() })
                .unwrap()
        });
        let flow = |port_index: PortIndex, port, mark| {
            let from = |source: [u8; 4]| FlowKey {
                protocol: 6,
                source: source.into(),
                source_port: port,
                destination: [9; 4].into(),
                destination_port: 80,
            };
            let mut flow = Flow::new(port_index, Side::Vm, from([10; 4]), now)
                .with_nat(NatKind::Source, from([198; 4]));
            flow.proto.bits |= flag::PEER_ANSWERED | mark;
            flow
        };
        let sure = flow(own, 1, 0);
        for flow in [sure, flow(own, 2, flag::RETRIED), flow(aside, 3, 0)] {
            old.open_flow(&flow, now).unwrap();
        }
        files[1][0].store(u64::from_be_bytes(*b"mgflow\0\x03"), Relaxed);

        let new = open();
        assert_eq!(Vec::from_iter(new.iter_from(0).map(|it| it.flow)), [sure]);
        let [(_, record)] = Vec::from_iter(new.guard.ownerships())[..] else { panic!() };
        let table = record.table.unwrap();
        assert_eq!(
            (record.holds, table.device, table.past),
            (Generation(7), stay.device, Past::BOOT)
        );
        assert!(table.is_serving() && record.has_served);
        assert_ne!(files[1][0].load(Relaxed) as u8, 3, "that release would misread the record");
    }
}
