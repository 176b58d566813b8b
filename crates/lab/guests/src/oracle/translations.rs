//! What outside servers see of source NAT: who is behind each public address and port.

use std::net::SocketAddrV4;

use foldhash::HashMap;
use meshgate_workload::Protocol;

use super::idle::SHORT_TIMEOUT;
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
    /// When it is surely live, from when its latest frame was *sent*. A frame may wait for seconds
    /// in a paused gateway, and arrive long after its connection has closed.
    pub span: Span,
    forget_at: Time,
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
            self.holders.retain(|_, holder| holder.forget_at > now);
            self.swept_at = now;
        }
        let (mark, key) = (&segment.mark, (segment.source, segment.destination, segment.protocol));
        let life = match (mark.purpose, mark.turn) {
            (_, Turn::Fin | Turn::Reset) | (Purpose::Flood, _) => None,
            (_, Turn::Syn) => Some(SURELY_LIVE),
            (Purpose::Quiet, _) => Some(NEVER),
            (Purpose::Standing, _) if segment.protocol == Protocol::Udp => {
                Some(SHORT_TIMEOUT.min(self.standing_interval + SURELY_LIVE))
            }
            (Purpose::Standing, _) => Some(self.standing_interval + SURELY_LIVE),
            _ => Some(SURELY_LIVE),
        };
        let (caller, caller_port, sent) = (mark.caller, mark.caller_port, mark.sent);
        let earlier = self.holders.get(&key).copied();
        match life {
            // A frame that a later one has overtaken says nothing about the present.
            _ if earlier.is_some_and(|earlier| sent < earlier.span.from) => {}
            Some(life) => {
                let (span, forget_at) =
                    (Span::new(sent, sent.saturating_add(life)), now.saturating_add(life));
                self.holders.insert(key, Holder { caller, caller_port, span, forget_at });
            }
            None => _ = self.holders.remove(&key),
        }
        earlier.filter(|earlier| {
            (earlier.caller, earlier.caller_port) != (caller, caller_port)
                && earlier.span.meets(Span::at(sent))
        })
    }
}
