//! What an agent of release 0.2.0 needs of a sender.

use super::*;
use crate::tunnel::Handshake;

const WALL_CLOCK: u64 = 1 << 50;

/// Whether the answer to its challenge lets a dated session's first packet in. Its table is that old, and its
/// process started at that time.
fn lets_first_packet_in(sender: &mut Agent, uptime: Duration, started: u64) -> bool {
    sender.see_write(5);
    let first = sender.seal(HostId(2), Header::default().into());
    sender.now += SECOND / 10;
    let payload = [7, uptime.as_micros() as u64, 0, 0, 0, 0, 0, 0].map(u64::to_be_bytes).concat();
    let (kind, sequence) = (Kind::Handshake, started / 16);
    let header = Header { kind, sender: HostId(2), sequence, ..Header::default() };
    let answer = sender.offer(&Packet { header, salt: 9, payload }).1.unwrap();
    let floor = Handshake::parse(&answer.payload).unwrap().floor.get();
    first.header.is_dated && sequence_lead(first.header.sequence, floor) > 0
}

#[test]
fn a_dated_first_packet_is_let_in_unless_its_receiver_may_have_been_rolled_back_since() {
    for (uptime, started, is_let_in) in [
        (60 * SECOND, WALL_CLOCK - (60 << 30), true),
        (SECOND / 20, WALL_CLOCK, false),
        // The sender's clock has stood still.
        (60 * SECOND, WALL_CLOCK + (60 << 30), false),
    ] {
        let sender = &mut Agent::new(1, 4, WALL_CLOCK, 0);
        assert_eq!(lets_first_packet_in(sender, uptime, started), is_let_in);
    }
}

#[test]
fn later_packets_have_consecutive_sequences_and_later_sessions_no_date() {
    let mut sender = Agent::new(1, 4, WALL_CLOCK, 0);
    assert!(lets_first_packet_in(&mut sender, 60 * SECOND, 1 << 40));
    sender.now += 3 * SECOND;
    sender.see_write(6);
    let [first, second] = [0; 2].map(|_| {
        sender.now += SECOND / 10;
        sender.seal(HostId(2), Header::default().into()).header
    });
    assert!(!first.is_dated && second.sequence == first.sequence + 1);
}

#[test]
fn it_gets_no_mark_that_it_would_take_for_another() {
    use crate::tunnel::{BetweenHosts, Marks};
    let answer = Header { marks: Marks::BetweenHosts(BetweenHosts::Answer), ..Header::default() };
    let mut sender = Agent::new(1, 4, WALL_CLOCK, 0);
    assert_eq!(sender.seal(HostId(3), answer.into()).header.marks, Marks::None);
    assert!(lets_first_packet_in(&mut sender, 60 * SECOND, 1 << 40));
    assert_eq!(sender.seal(HostId(2), answer.into()).header.marks, Marks::None);
}
