//! The table against a plain map, with a kill before every single store.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU64},
};

use meshgate_model::{Id, Version};
use meshgate_wire::packet::{Transport, Tuple};
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::{
    PersistentMemory,
    conntrack::{NatKind, ProtoState, guard::load},
    timeouts::UDP_SHORT,
};

type Files = [Arc<[AtomicU64]>; 2];

thread_local! {
    /// The files being watched, and a copy of them from before each store.
    static WATCH: RefCell<Option<(Files, Vec<Files>)>> = const { RefCell::new(None) };
}

pub fn before_store() {
    WATCH.with_borrow_mut(|watch| {
        if let Some((files, copies)) = watch {
            let copy =
                |file: &Arc<[_]>| file.iter().map(|word| AtomicU64::new(load(word))).collect();
            copies.push(files.each_ref().map(copy));
        }
    });
}

fn open([table, guard]: Files) -> FlowTable {
    FlowTable::open(
        FlowMemory { table: PersistentMemory::Heap(table), guard: PersistentMemory::Heap(guard) },
        0,
    )
}

fn flow(private: u16, public: u16, now: Millis) -> Flow {
    let (source, destination) = ([0, 0, 0, 1].into(), [0, 0, 0, 2].into());
    let key =
        Tuple { protocol: 17, source, source_port: private, destination, destination_port: 53 };
    let translated = Tuple { source: [0, 0, 0, 3].into(), source_port: public, ..key };
    let flow = Flow::new(PortIndex(0), Side::Vm, key, now).with_nat(NatKind::Source, translated);
    Flow { validated: Version(1), ..flow }
}

fn without_nat(flow: Flow) -> Flow {
    Flow { nat: None, reply: flow.original.reversed(), ..flow }
}

/// The public port of each private one.
fn translations(table: &FlowTable, now: Millis) -> BTreeMap<u16, u16> {
    let found =
        (0..12).filter_map(|port| table.find(PortIndex(0), &flow(port, 0, 0).original, now));
    let pair = |Found { slot, flow }| {
        assert_eq!(table.find_translated(PortIndex(0), &flow.reply, now).unwrap().slot, slot);
        (flow.original.source_port, flow.reply.destination_port)
    };
    found.map(pair).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn a_kill_at_any_store_keeps_every_flow_that_the_step_did_not_touch(
        steps in vec((0..3, 0u16..12, 0u16..12, 0..UDP_SHORT / 4), 1..40),
    ) {
        let files = [FlowMemory::heap_words(16 * 64), FlowMemory::heap_words(17 * 1400)];
        let mut table = open(files.clone());
        let port_index = table.guard.add(&Ownership::default()).unwrap();
        let (mut model, mut now) = (BTreeMap::<u16, (u16, Millis)>::new(), 1 << 20);
        for (action, private, public, delay) in steps {
            now += delay;
            model.retain(|_, (_, changed)| now - *changed <= UDP_SHORT * 17 / 16);
            let before = translations(&table, now);
            let ownerships = [table.guard.ownerships().next().unwrap().1, Ownership { holds: now, ..Ownership::default() }];
            WATCH.set(Some((files.clone(), Vec::new())));
            if action > 0 {
                table.open_flow(&flow(private, public, now), now).unwrap();
                model.retain(|_, held| held.0 != public);
                model.insert(private, (public, now));
            } else if let Some(found) = table.find(port_index, &flow(private, 0, 0).original, now) {
                let mut flow = Flow { changed: now, ..found.flow };
                flow.proto.advance(Side::Peer, Side::Vm, Transport::Udp);
                table.update(found, &flow);
                model.get_mut(&private).unwrap().1 = now;
            }
            table.guard.write(port_index, &ownerships[1]);
            let after = translations(&table, now);
            prop_assert_eq!(&after, &model.iter().map(|(&port, held)| (port, held.0)).collect());

            for copy in WATCH.take().unwrap().1 {
                let restarted = open(copy);
                let kept = translations(&restarted, now);
                let has = |map: &BTreeMap<_, _>, (private, public)| map.get(private) == Some(public);
                prop_assert_eq!(restarted.losses, 0);
                prop_assert!(kept.iter().all(|pair| has(&before, pair) || has(&after, pair)));
                // A new flow replaces an old one on its tuple, even if it gets the same port.
                let mut others = before.iter().filter(|pair| action == 0 || *pair.0 != private);
                prop_assert!(others.all(|pair| has(&kept, pair) || !has(&after, pair)));
                prop_assert!(ownerships.contains(&restarted.guard.ownerships().next().unwrap().1));
            }
        }
    }
}

#[test]
fn of_two_peers_on_one_tuple_the_newer_config_decides_and_not_the_later_packet() {
    let current = Flow { peer: Id(2), validated: Version(9), ..without_nat(flow(1, 1, 10)) };
    let stale = Flow { peer: Id(1), ..without_nat(flow(1, 1, 20)) };
    for order in [[current, stale], [stale, current]] {
        let mut table = open([(); 2].map(|()| FlowMemory::heap_words(64 << 10)));
        order.iter().for_each(|flow| table.import(flow).unwrap());
        assert_eq!(table.of(PortIndex(0), 20).collect::<Vec<_>>(), [current]);
    }
}

#[test]
fn an_unanswered_translation_replaces_an_answered_one_only_once_that_has_expired() {
    let answered = Flow { proto: ProtoState::ANSWERED, ..flow(1, 1, 10) };
    let (soon, late) = (flow(1, 2, 20), flow(1, 2, 2 * UDP_SHORT));
    for (second, kept) in [(soon, answered), (late, late)] {
        for order in [[answered, second], [second, answered]] {
            let mut table = open([(); 2].map(|()| FlowMemory::heap_words(64 << 10)));
            order.iter().for_each(|flow| table.import(flow).unwrap());
            assert_eq!(table.of(PortIndex(0), 20).collect::<Vec<_>>(), [kept]);
        }
    }
}
