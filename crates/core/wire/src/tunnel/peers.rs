//! Sequence numbers to each peer, and a replay window from each (RFC 6479).

use std::{fmt, ops::DerefMut};

use meshgate_model::HostId;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U64};

/// How far a packet may be overtaken and still be accepted.
const WINDOW_PACKETS: u64 = u64::BITS as u64;

/// How many slots a peer may sit in. If others hold them all, it takes the first.
const PROBES: usize = 8;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Slot {
    /// Zero, which is no host's id, in a free slot.
    host: U64,
    sent: U64,
    highest: U64,
    /// Bit `n` is set if `highest - n` has been accepted.
    seen: U64,
}

/// What an agent remembers about the agents that it has spoken with.
///
/// The table is plain bytes, so that an agent can keep it in a mapped file and refuse replays
/// across its own restart. Host ids count up, so a fleet fills it densely from the start.
pub struct Peers {
    memory: Box<dyn DerefMut<Target = [u8]> + Send>,
    floor: u64,
}

impl Peers {
    /// The memory that one peer takes.
    pub const SLOT_BYTES: usize = size_of::<Slot>();

    /// Keeps the table in `memory`, which is zeros or an earlier table.
    ///
    /// Sequences start above `floor`. It must exceed all that this host sent while it had other
    /// memory, which the wall clock in nanoseconds does.
    pub fn new(memory: impl DerefMut<Target = [u8]> + Send + 'static, floor: u64) -> Self {
        Self { memory: Box::new(memory), floor }
    }

    /// A table for about `peers` hosts that ends with the process.
    pub fn in_memory(peers: usize, floor: u64) -> Self {
        Self::new(vec![0; peers.max(1) * Self::SLOT_BYTES], floor)
    }

    /// The sequence for the next packet to `receiver`.
    pub fn next_sequence(&mut self, receiver: HostId) -> u64 {
        let floor = self.floor;
        let Some(slot) = self.slot(receiver) else { return floor };
        slot.sent.set(slot.sent.get().max(floor).saturating_add(1));
        slot.sent.get()
    }

    /// Whether a verified packet is seen for the first time.
    pub fn accept(&mut self, sender: HostId, sequence: u64) -> bool {
        let Some(slot) = self.slot(sender) else { return false };
        let (highest, seen) = (slot.highest.get(), slot.seen.get());
        let distance = sequence.abs_diff(highest);
        if sequence > highest {
            slot.highest.set(sequence);
            slot.seen.set(if distance < WINDOW_PACKETS { seen << distance | 1 } else { 1 });
            return true;
        }
        let fresh = distance < WINDOW_PACKETS && seen & 1 << distance == 0;
        if fresh {
            slot.seen.set(seen | 1 << distance);
        }
        fresh
    }

    /// `None` only if the memory is too small for one slot.
    fn slot(&mut self, host: HostId) -> Option<&mut Slot> {
        let (slots, _) = <[Slot]>::mut_from_prefix(&mut self.memory).ok()?;
        // Each store epoch numbers its hosts from the start again, so shift those apart.
        let home = (host.0 as usize).wrapping_add((host.0 >> 40) as usize * 4099);
        let home = home.checked_rem(slots.len())?;
        let mut nearby = (home..slots.len()).chain(0..home).take(PROBES);
        let index = nearby.find(|&at| [host.0, 0].contains(&slots[at].host.get())).unwrap_or(home);
        let slot = &mut slots[index];
        if slot.host.get() != host.0 {
            // The evicted peer's sequence must not go back when it returns.
            self.floor = self.floor.max(slot.sent.get());
            *slot = Slot { host: host.0.into(), ..Slot::default() };
        }
        Some(slot)
    }
}

impl fmt::Debug for Peers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Peers").field("floor", &self.floor).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sequence_is_accepted_once_in_any_order_within_the_window() {
        let mut peers = Peers::in_memory(4, 0);
        let mut accept = |sequence| peers.accept(HostId(1), sequence);
        assert_eq!([100, 98, 101, 99, 38].map(&mut accept), [true; 5]);
        assert_eq!([100, 98, 101, 99, 38, 37].map(&mut accept), [false; 6]);
        assert!(peers.accept(HostId(5), 100), "another sender has its own window");
    }

    #[test]
    fn a_sequence_does_not_go_back_when_its_peer_was_evicted() {
        let mut peers = Peers::in_memory(1, 10);
        let first = peers.next_sequence(HostId(1));
        peers.next_sequence(HostId(2));
        assert!(peers.next_sequence(HostId(1)) > first);
    }
}
