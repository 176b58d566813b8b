//! The packets that one worker keeps until their turn under a QoS limit.

use std::{collections::BTreeMap, time::Duration};

use meshgate_datapath::Delayed;
use meshgate_model::{Shares, TenantId};
use meshgate_wire::offload::Burst;

/// One tenant alone gets half. A port at 5 Gbit/s needs up to 6 MB for each direction.
const MAX_BYTES: usize = 64 << 20;

pub struct DelayQueue {
    /// By their turns, and then in the order in which they came.
    frames: BTreeMap<(Duration, u64), Box<DelayedFrame>>,
    count: u64,
    shares: Shares<TenantId>,
}

pub struct DelayedFrame {
    pub delayed: Delayed,
    pub turn: Duration,
    /// The data of a burst's tail follows its head.
    pub bytes: Vec<u8>,
    pub burst: Option<Box<Burst>>,
}

impl DelayedFrame {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }
}

impl Default for DelayQueue {
    fn default() -> Self {
        Self { frames: BTreeMap::new(), count: 0, shares: Shares::new(MAX_BYTES) }
    }
}

impl DelayQueue {
    pub fn has_room(&self, frame: &DelayedFrame) -> bool {
        self.shares.has_room(&frame.delayed.port.tenant, frame.size())
    }

    pub fn push(&mut self, frame: Box<DelayedFrame>) {
        self.shares.take(frame.delayed.port.tenant, frame.size());
        self.count += 1;
        self.frames.insert((frame.turn, self.count), frame);
    }

    #[inline]
    pub fn next_turn(&self) -> Option<Duration> {
        self.frames.first_key_value().map(|(&(turn, _), _)| turn)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Box<DelayedFrame>> {
        let frame = self.frames.first_entry().filter(|it| it.key().0 <= now)?.remove();
        self.shares.give_back(&frame.delayed.port.tenant, frame.size());
        Some(frame)
    }
}
