//! When a standing UDP connection has been idle for so long that it may get a new translation.

use std::net::SocketAddrV4;

use crate::{
    call::{NEVER, Party, SECOND, Time},
    expiring::Expiring,
    packet::Segment,
    timeouts,
};

/// The outside servers' UDP port is DNS's. A flow to it has this timeout at first...
pub(super) const SHORT_TIMEOUT: Time = timeouts::UDP_SHORT;
/// ...and this one once a packet has passed [`STREAM_AFTER`] its answer.
const STREAM_TIMEOUT: Time = timeouts::UDP_STREAM;
const STREAM_AFTER: Time = 2 * SECOND;

/// What is certain about a connection's conntrack entry on its host. A frame passed the host at
/// some time between being sent and arriving. Each bound uses whichever of those two times cannot
/// cause a false violation.
#[derive(Clone, Copy)]
struct Flow {
    last_sent: Time,
    /// An answer had passed the host by then.
    answered_by: Option<Time>,
    is_stream: bool,
    /// The translation that it has had since the entry last may have timed out.
    renewed: Option<SocketAddrV4>,
    /// When the frame arrived that showed it. Frames that were sent before may have an older one.
    renewed_at: Time,
}

/// Kept at the outside servers.
#[derive(Default)]
pub(super) struct IdleTimes(Expiring<(Party, u16, SocketAddrV4), Flow>);

impl IdleTimes {
    /// Notes a VM's datagram. Returns the translation that it may have in place of its first one.
    pub fn observe(&mut self, datagram: &Segment, now: Time) -> Option<SocketAddrV4> {
        let mark = &datagram.mark;
        let key = (mark.caller, mark.caller_port, datagram.destination);
        let new = Flow {
            last_sent: mark.sent,
            answered_by: None,
            is_stream: false,
            renewed: None,
            renewed_at: -NEVER,
        };
        let flow = match self.0.get(&key, now) {
            None if mark.seen_port == 0 => new,
            // A copy of the first request can be held up until the flow that was answered has timed out.
            Some(&mut flow) if mark.seen_port == 0 && now - flow.last_sent < SHORT_TIMEOUT => {
                Flow { renewed: flow.renewed, renewed_at: flow.renewed_at, ..new }
            }
            Some(&mut flow) if now - flow.last_sent < flow.timeout() => Flow {
                last_sent: flow.last_sent.max(mark.sent),
                answered_by: flow.answered_by.or(Some(now)),
                is_stream: flow.is_stream
                    || flow.answered_by.is_some_and(|at| mark.sent >= at + STREAM_AFTER),
                ..flow
            },
            _ => Flow { renewed: Some(datagram.source), renewed_at: now, ..new },
        };
        self.0.insert(key, flow, now + STREAM_TIMEOUT);
        if mark.sent < flow.renewed_at { Some(datagram.source) } else { flow.renewed }
    }

    pub fn sweep_some(&mut self, now: Time) {
        self.0.sweep_some(now);
    }
}

impl Flow {
    fn timeout(self) -> Time {
        if self.is_stream { STREAM_TIMEOUT } else { SHORT_TIMEOUT }
    }
}
