//! TCP's TIME_WAIT at the outside servers, which close first. It follows Linux's
//! `tcp_timewait_state_process` for peers that send no timestamps.

use std::net::SocketAddrV4;

use crate::{
    call::{MILLISECOND, NEVER, SECOND, Time},
    expiring::Expiring,
    packet::Segment,
};

const TIME_WAIT: Time = 60 * SECOND;
/// Linux's `tcp_invalid_ratelimit`.
const ACK_EVERY: Time = 500 * MILLISECOND;

struct Closed {
    /// The next sequence numbers of the server and of its client.
    send_next: u32,
    receive_next: u32,
    acked_at: Time,
}

/// What a server does with a SYN.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum SynVerdict {
    Accept,
    /// It repeats the last ACK of the old connection.
    Ack {
        sequence: u32,
        acknowledged: u32,
    },
    Drop,
}

#[derive(Default)]
pub(super) struct TimeWait(Expiring<Key, Closed>);

/// An IPv6 client's socket has no translation, so only its VM tells it from those of other tenants.
type Key = ([SocketAddrV4; 2], u32);

fn key(segment: &Segment) -> Key {
    (
        [segment.source, segment.destination],
        if segment.is_ipv6 { segment.mark.caller.to_bits() } else { 0 },
    )
}

impl TimeWait {
    pub fn on_fin(&mut self, fin: &Segment, now: Time) {
        let (send_next, receive_next) = (fin.acknowledged, fin.sequence.wrapping_add(1));
        self.0.insert(
            key(fin),
            Closed { send_next, receive_next, acked_at: -NEVER },
            now + TIME_WAIT,
        );
    }

    /// Only a SYN beyond the old connection's sequence numbers may reopen the tuple (RFC 1122).
    pub fn on_syn(&mut self, syn: &Segment, now: Time) -> SynVerdict {
        let Some(closed) = self.0.get(&key(syn), now) else { return SynVerdict::Accept };
        if syn.sequence.wrapping_sub(closed.receive_next) as i32 > 0 {
            self.0.remove(&key(syn));
            SynVerdict::Accept
        } else if now < closed.acked_at + ACK_EVERY {
            SynVerdict::Drop
        } else {
            closed.acked_at = now;
            SynVerdict::Ack { sequence: closed.send_next, acknowledged: closed.receive_next }
        }
    }

    /// A reset with just the expected number ends the wait, as `tcp_rfc1337 = 0` has it.
    pub fn on_reset(&mut self, reset: &Segment, now: Time) {
        if self.0.get(&key(reset), now).is_some_and(|it| it.receive_next == reset.sequence) {
            self.0.remove(&key(reset));
        }
    }

    pub fn sweep_some(&mut self, now: Time) {
        self.0.sweep_some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::tests::sample_packet;

    #[test]
    fn a_tuple_reopens_with_a_higher_number_after_a_reset_or_after_a_minute() {
        let sample = Segment::parse(&sample_packet()).unwrap();
        let numbered = |sequence| Segment { sequence, acknowledged: 7, ..sample };
        let old_ack = || SynVerdict::Ack { sequence: 7, acknowledged: 101 };
        for (reset, syn, at, verdict) in [
            (None, 102, SECOND, SynVerdict::Accept),
            (None, 101, SECOND, old_ack()),
            (None, u32::MAX, SECOND, old_ack()),
            (None, 50, ACK_EVERY - 1, SynVerdict::Drop),
            (None, 50, TIME_WAIT, SynVerdict::Accept),
            (Some(101), 50, SECOND, SynVerdict::Accept),
            (Some(100), 50, SECOND, old_ack()),
        ] {
            let mut server = TimeWait::default();
            server.on_fin(&numbered(100), 0);
            assert_eq!(server.on_syn(&numbered(50), 0), old_ack());
            reset.into_iter().for_each(|sequence| server.on_reset(&numbered(sequence), 0));
            assert_eq!(server.on_syn(&numbered(syn), at), verdict, "{reset:?} {syn} {at}");
        }
    }
}
