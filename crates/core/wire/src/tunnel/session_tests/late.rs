//! Packets that the underlay holds back, or repeats later.

use super::*;

/// The underlay stalls between a challenge and its answer, and then lets all go in order.
#[test]
fn an_answer_that_was_held_back_lets_no_late_packet_in() {
    for (late_s, is_answer_first) in [5, 60, 131].into_iter().flat_map(|s| [(s, false), (s, true)])
    {
        let (mut sender, mut receiver) = pair();
        let challenge = receiver.offer(&sender.data(&receiver)).1.unwrap();
        let before = sender.data(&receiver);
        let answer = sender.offer(&challenge).1.unwrap();
        let after = sender.data(&receiver);
        (sender.now, receiver.now) = (sender.now + late_s * SECOND, receiver.now + late_s * SECOND);
        if !is_answer_first {
            _ = receiver.offer(&before);
        }
        _ = receiver.offer(&answer);
        assert!(![before, after].iter().any(|it| receiver.takes(it, &mut sender)), "{late_s}");
        assert!(receiver.hears(&mut sender));
    }
}

#[test]
fn a_challenge_that_was_lost_long_ago_costs_no_packet() {
    for ago_ms in (0..10_000).step_by(100) {
        let (mut sender, mut receiver) = pair();
        _ = receiver.offer(&sender.data(&receiver));
        let wait = |sender: &mut Agent, receiver: &mut Agent, ms: u32| {
            receiver.now += SECOND * ms / 1_000;
            sender.now = receiver.now;
        };
        wait(&mut sender, &mut receiver, 2_100 + ago_ms);
        let packets = [0; 2].map(|_| {
            wait(&mut sender, &mut receiver, 200);
            let packet = sender.data(&receiver);
            (receiver.offer(&packet).1.unwrap(), packet)
        });
        wait(&mut sender, &mut receiver, 400);
        let answers = packets.each_ref().map(|it| sender.offer(&it.0).1.unwrap());
        answers.iter().for_each(|it| _ = receiver.offer(it));
        assert!(packets.iter().all(|it| receiver.offer(&it.1).0.is_ok()), "{ago_ms}");
    }
}

/// A session's first packets have no echo. A new challenge would lose a round trip of a stream.
#[test]
fn a_copy_of_a_packet_that_was_taken_does_not_end_its_session() {
    let (mut sender, mut receiver) = pair_among_many();
    let first = sender.data(&receiver);
    assert!(receiver.takes(&first, &mut sender));
    sender.compare_clocks(&mut receiver);
    (sender.now, receiver.now) = (sender.now + 10 * SECOND, receiver.now + 10 * SECOND);
    for _ in 0..2 {
        assert_eq!(receiver.offer(&first).0, Err(Refusal::Replayed));
        assert_eq!(receiver.offer(&sender.data(&receiver)).0, Ok(()));
    }
}

/// The packet still echoes its receiver's clock from before the reboot.
#[test]
fn a_packet_from_a_peer_that_has_lost_all_since_a_reboot_is_not_too_old() {
    for since_s in 0..131 {
        let (mut agent, mut peer) = pair();
        (agent.now, peer.now) = (70 * SECOND, 70 * SECOND);
        assert!(agent.hears(&mut peer));
        let last = agent.data(&peer);
        assert!(peer.takes(&last, &mut agent));
        peer.peers.measure(&last.header, peer.now);

        let mut rebooted = Agent::new(1, 4, 1 << 40, 1);
        rebooted.data(&peer);
        (rebooted.now, peer.now) = (rebooted.now + since_s * SECOND, 250 * SECOND);
        let packet = peer.data(&rebooted);
        assert!(rebooted.takes(&packet, &mut peer), "{since_s}");
    }
}
