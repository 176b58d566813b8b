//! What outside servers see of source NAT: who is behind each public address and port.

use std::net::SocketAddrV4;

use foldhash::HashMap;
use meshgate_workload::Protocol;

use crate::{
    call::{MILLISECOND, NEVER, Party, SECOND, Span, Time},
    packet::{Purpose, Segment, Turn},
};

/// How long a connection that is under way surely lives after each of its frames.
const SURELY_LIVE: Time = 100 * MILLISECOND;
const SWEEP_EVERY: Time = SECOND;

#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    pub caller: Party,
    pub caller_port: u16,
    /// When it is surely live.
    pub span: Span,
}

pub(super) struct Translations {
    /// A public port may serve many destinations, so the key is the whole tuple.
    holders: HashMap<(SocketAddrV4, SocketAddrV4, Protocol), Holder>,
    standing_interval: Time,
    swept_at: Time,
}

impl Translations {
    pub fn new(standing_interval: Time) -> Self {
        Self { holders: HashMap::default(), standing_interval, swept_at: 0 }
    }

    /// Notes a VM's frame at a server. Returns another live connection with its translation.
    pub fn observe(&mut self, segment: &Segment, now: Time) -> Option<Holder> {
        if now - self.swept_at > SWEEP_EVERY {
            self.holders.retain(|_, holder| holder.span.until > now);
            self.swept_at = now;
        }
        let (mark, key) = (&segment.mark, (segment.source, segment.destination, segment.protocol));
        let until = match (mark.purpose, mark.turn) {
            (_, Turn::Fin | Turn::Reset) | (Purpose::Flood, _) => None,
            (_, Turn::Syn) => Some(now + SURELY_LIVE),
            (Purpose::Quiet, _) => Some(NEVER),
            (Purpose::Standing, _) => Some(now + self.standing_interval + SURELY_LIVE),
            _ => Some(now + SURELY_LIVE),
        };
        let (caller, caller_port) = (mark.caller, mark.caller_port);
        let holder = until.map(|until| Holder { caller, caller_port, span: Span::new(now, until) });
        let earlier = match holder {
            Some(holder) => self.holders.insert(key, holder),
            None => self.holders.remove(&key),
        };
        // By the time of sending, since a paused gateway delivers frames of the distant past.
        earlier.filter(|earlier| {
            (earlier.caller, earlier.caller_port) != (caller, caller_port)
                && earlier.span.meets(Span::at(mark.sent))
        })
    }
}
