//! A flow as it travels to its port's next host.

use meshgate_wire::peer::Record;

use crate::{
    conntrack::{Flow, Packed, PortIndex},
    time::Time,
};

/// Turns a flow into its [`Record`], and back.
pub trait RecordExt: Sized {
    fn new(flow: &Flow, now: Time) -> Self;

    fn flow(&self, port_index: PortIndex, now: Time) -> Flow;
}

impl RecordExt for Record {
    fn new(flow: &Flow, now: Time) -> Self {
        let Packed { first, second } = flipped(flow, PortIndex::default(), now).pack();
        Self { first: to_bytes(first), second: second.map(to_bytes) }
    }

    fn flow(&self, port_index: PortIndex, now: Time) -> Flow {
        let packed = Packed { first: to_words(self.first), second: self.second.map(to_words) };
        flipped(&Flow::unpack(&packed), port_index, now)
    }
}

fn to_bytes(line: [u64; 8]) -> [u8; 64] {
    let mut bytes = [0; 64];
    bytes.copy_from_slice(line.map(u64::to_le_bytes).as_flattened());
    bytes
}

fn to_words(line: [u8; 64]) -> [u64; 8] {
    std::array::from_fn(|index| u64::from_le_bytes(line.as_chunks().0[index]))
}

/// Turns a flow's time into an age, or back.
fn flipped(flow: &Flow, port_index: PortIndex, now: Time) -> Flow {
    let changed = Time(now.since(flow.changed).0);
    Flow { port_index, changed, seen: changed + flow.seen.since(flow.changed), ..*flow }
}

#[cfg(test)]
mod tests {

    use meshgate_model::{Generation, HostId, HostRef, Id, Version};
    use meshgate_wire::{packet::Tuple, peer::*};

    use super::*;
    use crate::{conntrack::Side, recovery::TranslationExt};

    #[test]
    fn every_message_comes_back_and_a_flow_keeps_its_layout() {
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
        let (record, cursor) =
            (Record::new(&flow, Time(100)), Cursor { sync_epoch: 1, time: Time(2) });
        let asker = HostRef { id: HostId(3), tunnel: (source, 4).into() };
        let holding = Holding { handover: Some(Handover::default()), ..Holding::default() };
        let runs = vec![
            (8, Run::Unchanged(9)),
            (17, Run::Changed(record)),
            (18, Run::Changed(Record::new(&ipv6, Time(100)))),
        ];
        let slots = vec![1..2, 3..4];
        let translation = Translation::of(&flow_of(17)).unwrap();
        let messages = [
            Message::Pull(Pull {
                asker,
                freeze: Some(Generation(2)),
                round: 3,
                since: Some(cursor),
                slots,
                wants: Some(Wants::default()),
            }),
            Message::Chunk(Box::new(Chunk {
                round: 4,
                cursor,
                holding,
                slots: 5..6,
                runs,
                pause: true,
            })),
            Message::Done { generation: Generation(7), taken: Some(0) },
            Message::InFlight(7, vec![8]),
            Message::InFlightPacket(vec![8]),
            Message::Behind,
            Message::Locate,
            Message::Crowded,
            Message::Moved { generation: Generation(9) },
            Message::Query(Query {
                scope: Default::default(),
                reads_ports: true,
                generation: Generation(1),
                round: 2,
                after: Some(translation.key),
                life: meshgate_model::Life(3),
                term: Id(4),
            }),
            Message::Report(Report {
                round: 3,
                after: None,
                translations: vec![translation],
                is_last: true,
                pause: false,
                incomplete_for: crate::Millis(4),
                gateways: 6,
                reads_many: true,
            }),
            Message::Renew(translation, Time(4)),
            Message::Renewed(translation, Time(5)),
        ];
        for message in messages {
            assert_eq!(Message::decode(&message.encode()), Some(message));
        }
        let lines = [record.first, Record::new(&ipv6, Time(100)).second.unwrap()].concat();
        let digest =
            lines.iter().fold(0u64, |sum, &byte| sum.wrapping_mul(257).wrapping_add(byte.into()));
        assert_eq!(
            format!("{digest:x}"),
            "99e5a54e7f96e58b",
            "an older release would misread this flow"
        );
    }
}
