//! Sessions that begin while the store is being written.

use meshgate_model::{Epoch, Revision, Version};

use super::*;

impl Agent {
    /// Its relay confirms that the store is at this revision.
    pub(super) fn confirm(&mut self, revision: u64) {
        self.peers.ask_store(1, self.now);
        self.peers.hear_store((Revision(revision), 1), Duration::ZERO, self.now);
    }

    /// The same, and then it hears of the next revision.
    pub(super) fn see_write(&mut self, revision: u64) {
        self.confirm(revision - 1);
        self.peers.hear_store((Revision(revision), 1), Duration::ZERO, self.now);
    }

    fn takes_at_once(&mut self, packet: &Packet) -> bool {
        matches!(self.offer(packet), (Ok(()), None))
    }
}

fn wait(agents: [&mut Agent; 2], time: Duration) {
    agents.into_iter().for_each(|it| it.now += time);
}

#[test]
fn a_first_packet_and_its_answer_need_no_handshake() {
    // The salt has only the low 32 bits of a revision.
    for first in [5, (1 << 32) - 1, Revision::new(Epoch(7), 3 << 32).0] {
        let (mut client, mut server) = pair();
        for revision in first..first + 3 {
            [&mut client, &mut server].into_iter().for_each(|it| it.see_write(revision));
            let (request, response) = (client.data(&server), server.data(&client));
            assert!(server.takes_at_once(&request) && client.takes_at_once(&response));
            assert!(!server.takes(&request, &mut client));
            wait([&mut client, &mut server], 500 * SECOND);
        }
    }
}

#[test]
fn a_dated_first_packet_is_not_taken_seconds_late() {
    for late_s in [3, 10, 131] {
        let (mut sender, mut receiver) = pair();
        [&mut sender, &mut receiver].into_iter().for_each(|it| it.see_write(5));
        let held = sender.data(&receiver);
        wait([&mut sender, &mut receiver], late_s * SECOND);
        receiver.confirm(5);
        assert!(!receiver.takes(&held, &mut sender) && receiver.hears(&mut sender), "{late_s}");
    }
}

#[test]
fn batches_that_are_as_late_as_a_dated_packet_let_it_in_for_only_five_seconds() {
    let (mut sender, mut receiver) = pair();
    [&mut sender, &mut receiver].into_iter().for_each(|it| it.see_write(5));
    sender.see_write(6);
    let held = sender.data(&receiver);
    wait([&mut sender, &mut receiver], 6 * SECOND);
    receiver.peers.hear_store((Revision(5), 0), Duration::ZERO, receiver.now);
    assert!(held.header.is_dated && !receiver.takes(&held, &mut sender));
}

#[test]
fn a_dated_packet_is_not_taken_again_after_a_reboot_although_no_clock_has_moved() {
    for is_confirmed in [false, true] {
        let (mut sender, mut receiver) = pair();
        [&mut sender, &mut receiver].into_iter().for_each(|it| it.see_write(5));
        let recorded = sender.data(&receiver);
        assert!(receiver.takes_at_once(&recorded));
        receiver = Agent::new(2, 4, 0, 1);
        // A relay that lags may say this, but cannot confirm it.
        receiver.peers.hear_store((Revision(4), 0), Duration::ZERO, receiver.now);
        is_confirmed.then(|| receiver.confirm(5));
        assert!(!receiver.takes(&recorded, &mut sender) && receiver.hears(&mut sender));
    }
}

#[test]
fn a_date_from_before_a_restore_opens_nothing_after_it() {
    let (mut sender, mut receiver) = pair();
    [&mut sender, &mut receiver].into_iter().for_each(|it| it.see_write(1_000));
    let recorded = sender.data(&receiver);
    assert!(receiver.takes_at_once(&recorded));
    let version = Version::new(Epoch(1), 1);
    assert!(!sender.seal(receiver.id, Header { version, ..<_>::default() }.into()).header.is_dated);
    receiver = Agent::new(2, 4, 0, 1);
    receiver.confirm(Revision::new(Epoch(1), 10).0);
    assert!(!receiver.takes(&recorded, &mut sender));
}

#[test]
fn an_agent_that_restarts_and_hears_no_relay_loses_no_dated_packet_and_repeats_none() {
    for is_rolled_back in [false, true] {
        let (mut sender, mut receiver) = pair();
        receiver.restart();
        [&mut sender, &mut receiver].into_iter().for_each(|it| it.see_write(5));
        let (copy, recorded) = (receiver.peers.copy(), sender.data(&receiver));
        assert!(receiver.takes_at_once(&recorded));
        let table = if is_rolled_back { copy } else { receiver.peers.copy() };
        receiver.restart_on(table);
        sender.now += SECOND / 100;
        wait([&mut sender, &mut receiver], SECOND / 10);
        let mut stranger = Agent::new(3, 4, 0, 0);
        stranger.see_write(6);
        let (next, first) = (sender.data(&receiver), stranger.data(&receiver));
        assert!(first.header.is_dated && receiver.takes(&first, &mut stranger));
        assert!(!receiver.takes(&recorded, &mut sender) && receiver.takes(&next, &mut sender));
    }
}

#[test]
fn an_agent_that_can_judge_no_date_loses_only_one_packet_of_a_peer() {
    let (mut sender, mut receiver) = pair();
    let heard = [5, 6, 7].map(|revision| {
        wait([&mut sender, &mut receiver], 5 * SECOND);
        sender.see_write(revision);
        receiver.hears(&mut sender)
    });
    assert_eq!(heard, [false, true, true]);
}
