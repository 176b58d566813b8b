//! Packets that wait briefly for something that is known to be on its way.

use std::{collections::VecDeque, time::Duration};

use crate::DropReason;

/// Under TCP's shortest retransmission timeout, after which a packet is of no more use.
const MAX_WAIT: Duration = Duration::from_millis(180);
const MAX_PACKETS: usize = 1024;
const MAX_BYTES: usize = 2 << 20;

/// So that no one tenant or datagram takes all the room.
const MAX_PACKETS_PER_KEY: usize = 128;

/// A bounded queue of packets, each waiting on a key `K` with some context `C`.
pub(super) struct Hold<K, C> {
    queue: VecDeque<Held<K, C>>,
    bytes: usize,
}

struct Held<K, C> {
    until: Duration,
    key: K,
    context: C,
    packet: Box<[u8]>,
}

impl<K, C> Default for Hold<K, C> {
    fn default() -> Self {
        Self { queue: VecDeque::new(), bytes: 0 }
    }
}

impl<K: Copy + Eq, C> Hold<K, C> {
    /// Returns whether it is the first to wait on its key.
    pub fn push(
        &mut self,
        key: K,
        context: C,
        packet: &[u8],
        now: Duration,
    ) -> Result<bool, DropReason> {
        if self.queue.len() >= MAX_PACKETS || self.bytes + packet.len() > MAX_BYTES {
            return Err(DropReason::HoldFull);
        }
        let waiting = self.queue.iter().filter(|held| held.key == key).count();
        if waiting >= MAX_PACKETS_PER_KEY {
            return Err(DropReason::HoldFull);
        }
        self.bytes += packet.len();
        self.queue.push_back(Held { until: now + MAX_WAIT, key, context, packet: packet.into() });
        Ok(waiting == 0)
    }

    /// Removes the packets of a key that are ready, oldest first.
    pub fn take(&mut self, key: K, ready: impl Fn(&C) -> bool) -> Vec<(C, Box<[u8]>)> {
        let wanted = |held: &Held<K, C>| held.key == key && ready(&held.context);
        if !self.queue.iter().any(wanted) {
            return Vec::new();
        }
        let taken: VecDeque<_>;
        (taken, self.queue) = self.queue.drain(..).partition(wanted);
        self.bytes -= taken.iter().map(|held| held.packet.len()).sum::<usize>();
        taken.into_iter().map(|held| (held.context, held.packet)).collect()
    }

    /// Drops what has waited too long, and says how many that was.
    pub fn expire(&mut self, now: Duration) -> usize {
        let count = self.queue.partition_point(|held| held.until <= now);
        self.bytes -= self.queue.drain(..count).map(|held| held.packet.len()).sum::<usize>();
        count
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.queue.front().map(|held| held.until)
    }
}
