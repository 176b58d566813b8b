//! Which packets to drop on a path that is full. In the order in which they go:
//!
//! 1. a TCP segment whose earlier copy cannot have been answered yet;
//! 2. the packets of bulk flows, and further tries of connections that have been shed before;
//! 3. new connections;
//! 4. if that is not enough to keep config on time, a share of everything.
//!
//! A connection's first try goes before others' retries. Then most of those that get through are not
//! delayed at all, and the backlog of retries does not prolong an overload that has ended.

use std::{hash::BuildHasher, ops::Range, time::Duration};

use foldhash::fast::FixedState;
use meshgate_model::{ObjectRef, SplitMix};
use meshgate_wire::packet::{Ip, TcpFlags, Transport};

use super::{controller::MAX_LEVEL, recent::Recent};

/// At least this share of any kind of packet passes, and keeps the path measured.
const LEAST_SHARE: f32 = 0.01;

/// A flow that has sent this much in one period, which is 5 Mbit/s, is bulk for the rest of it.
const BULK_BYTES: u32 = 64 << 10;
const BULK_PERIOD: Duration = Duration::from_millis(100);
const BULK_COUNTERS: usize = 1_024;

/// How long a connection that has been shed is known again, at least.
const RETRY_MEMORY: Duration = Duration::from_secs(4);

/// Segments are compared with earlier ones from this round trip on, in seconds, and for this long.
/// No TCP sends one again sooner than 200 ms.
const COPIES_FROM_DELAY: f32 = 0.15;
const COPY_MEMORY: Duration = Duration::from_secs(1);

/// At the highest level, established flows are shed more and more across these round trips in seconds,
/// until only this share passes.
const ALL_ACROSS_DELAYS: Range<f32> = 0.5..1.5;
const LEAST_SHARE_OF_ALL: f32 = 0.25;

/// What the controllers say of one path.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub low_level: f32,
    pub high_level: f32,
    /// The round trip, in seconds.
    pub delay: f32,
}

/// A packet that is about to be tunnelled.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    /// The port that sent it, or that the outside sent it to. Tenants' addresses overlap.
    pub port: ObjectRef,
    pub packet: Ip<&'a [u8]>,
    /// It would open a connection.
    pub is_new: bool,
}

pub struct Shedding {
    /// The connections that have been shed.
    refused: Recent,
    /// The millisecond in which each TCP segment was sent.
    sent: Recent,
    /// The bytes that flows have sent in this period, by a hash of their tuples.
    flow_bytes: Vec<u32>,
    flow_hasher: FixedState,
    period_end: Duration,
    random: SplitMix,
    pub first_tries_shed: u64,
}

impl Shedding {
    pub fn new(seed: u64) -> Self {
        Self {
            refused: Recent::new(RETRY_MEMORY, seed),
            sent: Recent::new(COPY_MEMORY, seed),
            flow_bytes: Vec::new(),
            flow_hasher: FixedState::default(),
            period_end: Duration::ZERO,
            random: SplitMix::new(seed),
            first_tries_shed: 0,
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.refused.expire(now);
        self.sent.expire(now);
    }

    /// Whether a packet can be told to open a connection without the pipeline: it is a SYN, or another try
    /// of a datagram that was shed. That may have passed since, at a time when nothing was drawn.
    pub fn is_plainly_new(
        &self,
        port: ObjectRef,
        packet: Ip<&[u8]>,
        has_flow: impl FnOnce() -> bool,
    ) -> bool {
        match packet.transport() {
            Transport::Tcp(tcp) => tcp.flags.is_opening(),
            _ => self.refused.get((port, packet.key())).is_some() && !has_flow(),
        }
    }

    /// Draws whether a packet is dropped.
    pub fn sheds(&mut self, pressure: Pressure, offer: Offer, now: Duration) -> bool {
        let (Pressure { low_level, high_level, delay }, Offer { port, packet, is_new }) =
            (pressure, offer);
        self.expire(now);
        let (flow, now_ms) = ((port, packet.key()), now.as_millis() as u32);
        let segment = match packet.transport() {
            Transport::Tcp(tcp) if delay >= COPIES_FROM_DELAY => {
                let takes_room =
                    tcp.payload_len > 0 || tcp.flags.has(TcpFlags::SYN | TcpFlags::FIN);
                takes_room.then_some((flow, tcp.sequence, tcp.payload_len))
            }
            _ => None,
        };
        let sent_ms = segment.and_then(|segment| self.sent.get(segment));
        if sent_ms.is_some_and(|sent_ms| (now_ms.wrapping_sub(sent_ms) as f32) < delay * 1e3) {
            return true;
        }
        let is_retry = is_new && self.refused.get(flow).is_some();
        let share = if is_retry {
            (-low_level).exp()
        } else if is_new {
            (-high_level).exp()
        } else if self.count_bytes(offer, now) > BULK_BYTES {
            (-low_level).exp()
        } else if high_level >= MAX_LEVEL {
            let Range { start, end } = ALL_ACROSS_DELAYS;
            1.0 - ((delay - start) / (end - start)).min(1.0) * (1.0 - LEAST_SHARE_OF_ALL)
        } else {
            1.0
        };
        let is_shed = f32::from(self.random.next_u64() as u16) >= share.max(LEAST_SHARE) * 65_536.0;
        if is_new && is_shed {
            self.first_tries_shed += u64::from(!is_retry);
            self.refused.set(flow, 0);
        } else if is_retry {
            self.refused.remove(flow);
        }
        if let Some(segment) = segment.filter(|_| !is_shed) {
            self.sent.set(segment, now_ms);
        }
        is_shed
    }

    /// Returns what the packet's flow has sent in this period.
    fn count_bytes(&mut self, Offer { port, packet, .. }: Offer, now: Duration) -> u32 {
        if now >= self.period_end {
            self.period_end = now + BULK_PERIOD;
            self.flow_bytes.clear();
            self.flow_bytes.resize(BULK_COUNTERS, 0);
            // Other flows share a counter with the bulk ones in each period.
            self.flow_hasher = FixedState::with_seed(self.random.next_u64());
        }
        let hash = self.flow_hasher.hash_one((port, packet.key()));
        let bytes = &mut self.flow_bytes[hash as usize % BULK_COUNTERS];
        *bytes = bytes.saturating_add(packet.bytes().len() as u32);
        *bytes
    }
}
