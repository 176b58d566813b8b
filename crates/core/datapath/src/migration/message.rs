//! State messages: the payload of a [`Kind::State`](meshgate_wire::tunnel::Kind::State) packet.
//!
//! The tunnel header authenticates one and names its port. Hosts share no clock, so times travel
//! as ages. `Behind` and the messages from `Query` on are no part of a migration.

use std::ops::Range;

use meshgate_model::{Binding, HostRef};
use serde::{Deserialize, Serialize};

use crate::{
    conntrack::{Flow, Millis, Ownership, Packed, PortIndex, StateLoss, Superseded},
    recovery::{Query, Report, Translation},
    slab::Slot,
};

/// The first byte of every message. Raise it when one changes, or a flow's layout does.
const STATE_FORMAT: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Pull(Pull),
    Chunk(Chunk),
    /// The flows of this generation are safe on a later host.
    Done {
        generation: u64,
    },
    /// A flow that changed after the freeze, by a packet that the VM had sent before it left.
    PostFreezeUpdate(Record),
    /// Such a packet, which needs a translation that only the new host may make.
    InFlightPacket(Vec<u8>),
    /// A packet named a port that is gone at the version in this message's header.
    Behind,
    /// The guest has completed the prepared move of this generation, which the store has yet to record.
    Moved {
        generation: u64,
    },
    /// From a host that has lost state, to a gateway.
    Query(Query),
    Report(Report),
    /// To a gateway: packets from the outside alone are keeping this flow alive.
    /// The time is the host's, and comes back in the answer.
    Renew(Translation, Millis),
    /// The gateway has recorded that.
    Renewed(Translation, Millis),
}

/// Asks a host for the flows of one of a port's bindings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    pub asker: HostRef,
    /// Of the binding whose flows it wants.
    pub generation: u64,
    /// In a final copy, the asker's own generation. The port is frozen before the answer.
    pub freeze: Option<u64>,
    pub round: u64,
    /// When the round that the asker last completed began.
    pub since: Option<Cursor>,
    pub slots: Vec<Range<Slot>>,
}

/// A reading of the old host's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// A random number, unrelated to the store's epoch. It changes whenever that host restarts or
    /// takes in flows, after which it must send them all.
    pub sync_epoch: u64,
    pub time: Millis,
}

/// All the port's flows in a range of slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub round: u64,
    pub cursor: Cursor,
    /// `None` if the host has nothing of that binding.
    pub status: Option<BindingStatus>,
    pub slots: Range<Slot>,
    /// In order, each with its first slot.
    pub runs: Vec<(Slot, Run)>,
    /// No more follow without another pull.
    pub pause: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Run {
    /// This many slots are as the asker has them.
    Unchanged(u32),
    Changed(Record),
}

/// What goes with a binding's flows: the same fields of its [`Ownership`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindingStatus {
    pub settled: bool,
    pub superseded: Option<Superseded>,
    pub translated: bool,
    pub state_loss: StateLoss,
    /// The host is sure that nobody had frozen it before this round, so no other host can have run
    /// the VM on its flows. An asker that has rebooted learns from this that it has lost nothing.
    pub never_stopped: bool,
}

impl BindingStatus {
    pub fn of(ownership: &Ownership) -> Self {
        let Ownership { settled, superseded, translated, state_loss, .. } = *ownership;
        let never_stopped = ownership.fence().max(ownership.unknown_move) == ownership.holds;
        Self { settled, superseded, translated, state_loss, never_stopped }
    }

    /// Turns its time into an age, or back.
    #[must_use]
    pub fn flipped(mut self, now: Millis) -> Self {
        self.state_loss.since = self.state_loss.since.map(|since| now.saturating_sub(since));
        self
    }
}

/// A flow on the wire: the lines that it has in the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record([[u8; 8]; 8], Option<[[u8; 8]; 8]>);

impl Record {
    pub fn new(flow: &Flow, now: Millis) -> Self {
        let Packed { first, second } = flipped(flow, PortIndex::default(), now).pack();
        Self(first.map(u64::to_le_bytes), second.map(|line| line.map(u64::to_le_bytes)))
    }

    pub fn flow(&self, port_index: PortIndex, now: Millis) -> Flow {
        let words = |line: [[u8; 8]; 8]| line.map(u64::from_le_bytes);
        flipped(
            &Flow::unpack(&Packed { first: words(self.0), second: self.1.map(words) }),
            port_index,
            now,
        )
    }
}

/// Turns a flow's time into an age, or back.
fn flipped(flow: &Flow, port_index: PortIndex, now: Millis) -> Flow {
    let changed = now.saturating_sub(flow.changed);
    Flow { port_index, changed, seen: changed + flow.seen.saturating_sub(flow.changed), ..*flow }
}

impl Pull {
    /// The binding that it freezes the port for.
    pub fn successor(&self) -> Option<Binding> {
        self.freeze.map(|generation| Binding { host: self.asker, generation })
    }
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        // Writing these types to a vector has no way to fail.
        postcard::to_extend(self, vec![STATE_FORMAT]).unwrap_or_default()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[STATE_FORMAT])?).ok()
    }
}

#[cfg(test)]
mod tests {

    use meshgate_model::{HostId, Id, Version};
    use meshgate_wire::packet::Tuple;

    use super::*;
    use crate::conntrack::{LossExtent, NatKind, Rotation, Side};

    /// A flow's words are the same in the mapped table, so raise that format too if they change.
    #[test]
    fn the_bytes_change_only_with_the_format() {
        let (source, destination) = ([1; 4].into(), [2; 4].into());
        let flow_of = |protocol| {
            let key = Tuple { protocol, source, source_port: 3, destination, destination_port: 4 };
            let blank =
                Packed { first: [0, 0, 0, 0, 0, 0, 0x0b00_0c0d, 0x0e_0000_000f], second: None };
            let flow = Flow {
                peer: Id(5),
                opening: 7,
                validated: Version(10),
                original: key,
                ..Flow::unpack(&blank)
            };
            let public = Tuple { source: [8; 4].into(), source_port: 9, ..key };
            flow.with_nat(NatKind::Source, public).opened_by(Side::Peer)
        };
        let flow = flow_of(6);
        let ipv6 = Flow::unpack(&Packed { second: Some([0, 1, 2, 3, 4, 5, 6, 0]), ..flow.pack() });
        let (record, cursor) = (Record::new(&flow, 100), Cursor { sync_epoch: 1, time: 2 });
        let asker = HostRef { id: HostId(3), tunnel: (source, 4).into() };
        let state_loss = StateLoss {
            since: Some(5),
            tuples_unknown: true,
            rotation: Rotation::NeedsSpare,
            spare: Id(6),
        };
        let superseded = Some(Superseded { generation: 7, loss_extent: LossExtent::Nothing });
        let status = Some(BindingStatus {
            settled: true,
            superseded,
            translated: false,
            state_loss,
            never_stopped: true,
        });
        let runs = vec![
            (8, Run::Unchanged(9)),
            (17, Run::Changed(record)),
            (18, Run::Changed(Record::new(&ipv6, 100))),
        ];
        let slots = vec![1..2, 3..4];
        let translation = Translation::of(&flow_of(17)).unwrap();
        let messages = [
            Message::Pull(Pull {
                asker,
                generation: 1,
                freeze: Some(2),
                round: 3,
                since: Some(cursor),
                slots,
            }),
            Message::Chunk(Chunk { round: 4, cursor, status, slots: 5..6, runs, pause: true }),
            Message::Done { generation: 7 },
            Message::PostFreezeUpdate(record),
            Message::InFlightPacket(vec![8]),
            Message::Behind,
            Message::Moved { generation: 9 },
            Message::Query(Query { generation: 1, round: 2, after: Some(translation.key) }),
            Message::Report(Report {
                round: 3,
                after: None,
                translations: vec![translation],
                is_last: true,
                pause: false,
                incomplete_for: 4,
                unused_spare: Some(Id(5)),
                gateways: 6,
            }),
            Message::Renew(translation, 4),
            Message::Renewed(translation, 5),
        ];
        let bytes = messages.map(|message| message.encode()).concat();
        let digest =
            bytes.iter().fold(0u64, |sum, &byte| sum.wrapping_mul(257).wrapping_add(byte.into()));
        assert_eq!((STATE_FORMAT, format!("{digest:x}").as_str()), (2, "30e4203f1cc4a94e"));
    }
}
