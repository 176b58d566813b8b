//! Packets that overtake each other.

use super::*;

/// A receiver that has heard its sender, and what that sends next at two packets a microsecond.
fn stream(count: usize) -> (Agent, Vec<Packet>) {
    let (mut sender, mut receiver) = pair();
    assert!(receiver.hears(&mut sender));
    let packets = Vec::from_iter((0..count).map(|_| {
        sender.now += Duration::from_nanos(500);
        sender.data(&receiver)
    }));
    receiver.now = sender.now;
    (receiver, packets)
}

#[test]
fn each_packet_is_taken_once_although_130_000_have_overtaken_it() {
    let ((mut receiver, packets), mut random) = (stream(130_000), SplitMix::new(1));
    let mut runs = Vec::from_iter(packets.chunks(45));
    runs.sort_by_cached_key(|_| random.next_u64());
    for is_first in [true, false] {
        let mut all = runs.iter().copied().flatten();
        assert!(all.all(|packet| receiver.offer(packet).0.is_ok() == is_first));
    }
}

#[test]
fn a_peer_with_too_many_holes_loses_its_oldest() {
    let (mut receiver, packets) = stream(10_000);
    let mut taken = |first| {
        packets[first..].iter().step_by(2).filter(|it| receiver.offer(it).0.is_ok()).count()
    };
    assert_eq!([1, 0, 1, 0].map(&mut taken), [5_000, 4_096, 0, 0]);
}

#[test]
fn a_run_is_taken_whole_or_not_at_all() {
    let (mut sender, mut receiver) = pair();
    assert!(receiver.hears(&mut sender));
    let packets = Vec::from_iter((0..30).map(|_| sender.data(&receiver)));
    assert!(receiver.offer(&packets[15]).0.is_ok());
    let mut takes_run = |at: usize| {
        let first @ Packet { header, salt, .. } = &packets[at];
        receiver.offer(first).0.is_ok() && receiver.peers.accept_following(header, *salt, 9)
    };
    assert_eq!([20, 0, 10].map(&mut takes_run), [true, true, false]);
    let left = (0..30).filter(|&at| receiver.offer(&packets[at]).0.is_ok());
    assert_eq!(Vec::from_iter(left), [11, 12, 13, 14, 16, 17, 18, 19]);
}

#[test]
fn a_packet_takes_another_path_only_to_a_peer_that_has_just_been_heard() {
    let (mut sender, mut receiver) = pair();
    let path = |it: &mut Agent| it.seal(HostId(2), Header { path: 3, ..<_>::default() }.into());
    assert_eq!(path(&mut sender).header.path, 0);
    assert!(sender.hears(&mut receiver));
    let packet = path(&mut sender);
    assert!(packet.header.path == 3 && receiver.takes(&packet, &mut sender));
    sender.now += 2 * SECOND;
    assert_eq!(path(&mut sender).header.path, 0);
}
