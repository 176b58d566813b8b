//! UDP and ICMP: how long their flows last, and which public ports they get.

use meshgate_datapath::timeouts;

use crate::world::*;

const RESOLVER: &str = "203.0.113.9:53";

#[test]
fn a_flow_of_datagrams_lasts_as_long_as_its_kind_needs() {
    // Where it goes, when the server speaks, and how long it may then stay silent.
    let cases: [(_, _, &[u64], _); 7] = [
        (SERVER, Kind::Udp, &[], timeouts::UDP_SHORT),
        (SERVER, Kind::Udp, &[0], timeouts::UDP_STREAM),
        (RESOLVER, Kind::Udp, &[0], timeouts::UDP_SHORT),
        (RESOLVER, Kind::Udp, &[3_000, 100], timeouts::UDP_SHORT),
        (RESOLVER, Kind::Udp, &[0, 2_000], timeouts::UDP_STREAM),
        ("203.0.113.9:0", Kind::Ping, &[], timeouts::ICMP),
        ("203.0.113.9:0", Kind::Ping, &[0], timeouts::ICMP),
    ];
    for (to, kind, answers, limit) in cases {
        for (silence, survives) in [(limit, true), (limit * 9 / 8, false)] {
            let mut world = World::new();
            let vm = world.vm(0, "10.0.0.5");
            let question = world.packet(vm, to, kind.clone());
            let (_, seen) = world.send(vm, &question).unwrap();
            let answer = seen.reply(if kind == Kind::Ping { Kind::Pong } else { Kind::Udp });
            for &delay in answers {
                world.wait(delay);
                world.send(Party::Outside, &answer).unwrap();
            }
            world.wait(silence);
            let arrives = world.send(Party::Outside, &answer).is_some();
            assert_eq!(arrives, survives, "{to} {answers:?} after {silence} ms");
        }
    }
}

#[test]
fn a_lost_table_blocks_a_stream_for_longer_than_a_single_exchange() {
    let mut world = World::without_recovery();
    let vm = world.vm(0, "10.0.0.5");
    let [single, stream] = [(); 2].map(|()| world.connect(vm, RESOLVER, UDP).unwrap());
    world.wait(2_000);
    assert!(world.works(&stream));
    world.restart(0, Disk::Empty);
    world.wait(2 * timeouts::UDP_SHORT);
    assert!(world.send(vm, &single.request).is_some());
    assert!(!world.client_speaks(&stream));
}
