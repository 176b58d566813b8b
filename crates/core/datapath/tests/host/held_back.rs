//! Tunnel packets that the underlay holds back, where their timestamps cannot show it.

use meshgate_datapath::DropReason;
use meshgate_model::ObjectRef;
use meshgate_wire::tunnel;

use crate::world::{Datagram, Kind, Packet, World};

/// Datagrams from a VM to one on another host.
struct Stream {
    world: World,
    vms: [ObjectRef; 2],
    packet: Packet,
}

impl Stream {
    /// If it `is_answered`, its packets have an echo from the start.
    fn new(is_answered: bool) -> Self {
        let mut world = World::new();
        let vms = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6")];
        let packet = world.packet(vms[0], "10.0.0.6:9", Kind::Udp);
        let mut stream = Self { world, vms, packet };
        assert!(stream.sends());
        if is_answered {
            let reply = stream.packet.reply(Kind::Udp);
            assert!(stream.world.send(stream.vms[1], &reply).is_some() && stream.sends());
        }
        stream
    }

    fn sends(&mut self) -> bool {
        self.world.send(self.vms[0], &self.packet).is_some()
    }

    /// One that the underlay keeps.
    fn hold(&mut self) -> Datagram {
        self.world.network = Box::new(|_| (0, false));
        assert!(!self.sends());
        self.world.network = Box::new(|_| (1, false));
        self.world.capture.last().unwrap().clone()
    }

    fn takes(&mut self, datagram: &Datagram) -> bool {
        self.world.receive(datagram.clone());
        self.world.arrival().is_some()
    }
}

/// Seconds of delay that timestamps do not show: any without an echo, and a wrap with one.
const UNSEEN: [(bool, u64); 6] =
    [(false, 5), (false, 10), (false, 131), (true, 131), (true, 132), (true, 263)];

#[test]
fn the_last_packets_of_a_stream_are_not_delivered_late() {
    for (is_answered, late_s) in UNSEEN {
        let mut stream = Stream::new(is_answered);
        let held = [0; 3].map(|_| stream.hold());
        stream.world.wait(late_s * 1_000);
        assert!(!held.iter().any(|it| stream.takes(it)), "{is_answered} {late_s}");
        assert!(stream.sends());
    }
}

#[test]
fn a_packet_that_a_few_have_overtaken_is_not_delivered_late() {
    for is_answered in [false, true] {
        for late_s in [4, 10, 60] {
            let mut stream = Stream::new(is_answered);
            let held = stream.hold();
            for _ in 0..late_s {
                assert!(stream.sends());
                stream.world.wait(1_100);
            }
            assert!(!stream.takes(&held) && stream.sends(), "{is_answered} {late_s}");
        }
    }
}

#[test]
fn a_stream_that_the_underlay_stalls_is_not_delivered_late() {
    for (is_answered, late_s) in UNSEEN {
        let mut stream = Stream::new(is_answered);
        let held = Vec::from_iter((0..late_s).map(|_| (stream.hold(), stream.world.wait(1_000)).0));
        let late = &held[..held.len() - 2];
        assert!(!late.iter().any(|it| stream.takes(it)), "{is_answered} {late_s}");
        assert!(stream.sends());
    }
}

#[test]
fn a_one_way_stream_needs_no_timestamp_to_show_a_delay_that_grows() {
    let mut stream = Stream::new(false);
    for _ in 0..600 {
        stream.world.wait(1_000);
        assert!(stream.sends());
    }
    let timestamps = stream.world.capture.iter().filter(|it| it.kind() == tunnel::Kind::Timestamp);
    assert_eq!(timestamps.count(), 0);
    let data = stream.world.capture.iter().filter(|it| it.is_data());
    let salts = Vec::from_iter(data.map(|it| tunnel::Sealed::parse(&it.bytes).unwrap().salt()));
    assert!(salts.iter().all(|&it| it == salts[0]), "it has needed a second session");
    let held = [0; 4].map(|_| stream.hold());
    let taken = held.map(|it| (stream.world.wait(900), stream.takes(&it)).1);
    assert_eq!(taken, [true, true, false, false]);
}

#[test]
fn a_stream_loses_no_packet_to_a_short_delay_or_after_an_outage() {
    for is_answered in [false, true] {
        for outage_s in [0, 3, 5, 59, 61, 131, 500] {
            let mut stream = Stream::new(is_answered);
            let held = stream.hold();
            assert!(stream.sends());
            stream.world.wait(1_900);
            assert!(stream.takes(&held));
            for _ in 0..outage_s {
                stream.hold();
                stream.world.wait(1_000);
            }
            assert!(stream.sends() && stream.sends(), "{is_answered} {outage_s}");
            assert_eq!(stream.world.drops(DropReason::TooOld), 0);
        }
    }
}

/// The first has no echo yet, and the second's wraps. What the receiver says to each is lost.
#[test]
fn packets_that_the_underlay_lets_go_one_by_one_are_not_delivered_late() {
    for (is_answered, gap_ms) in [(false, 3_000), (true, 44_000)] {
        let mut stream = Stream::new(is_answered);
        let held = [0; 3].map(|_| stream.hold());
        stream.world.loses_handshakes = true;
        let taken = held.map(|it| (stream.world.wait(gap_ms), stream.takes(&it)).1);
        assert_eq!(taken, [false; 3]);
    }
}
