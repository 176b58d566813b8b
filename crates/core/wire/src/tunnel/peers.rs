//! Sequence numbers to each peer, and a replay window from each (RFC 6479).
//!
//! Control packets have priority, and overtake any number of data packets. So the two have separate
//! windows. They share one sequence, which lets a gateway tell the data that a query has overtaken.

use std::{fmt, ops::DerefMut, time::Duration};

use meshgate_model::HostId;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U32, U64},
};

use super::{Header, Kind, PathSample, Timestamps, timestamps::PeerClock};

/// How far a packet may be overtaken and still be accepted.
const WINDOW_PACKETS: u64 = u64::BITS as u64;

/// How many slots a peer may sit in. If others hold them all, it takes the first.
const PROBES: usize = 8;

/// A peer has one for data, and a second, which is only a window, once it has sent a control packet.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Slot {
    /// Zero in a free slot.
    key: U32,
    clock: PeerClock,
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
    memory: Memory,
    floor: u64,
}

enum Memory {
    Mapped(&'static mut [u8]),
    Owned(Box<dyn DerefMut<Target = [u8]> + Send>),
}

impl Peers {
    /// The memory that one peer may take. Most are sent only data, and touch half of it.
    pub const SLOT_BYTES: usize = 2 * size_of::<Slot>();

    /// Keeps the table in `memory`, which is zeros or an earlier table.
    ///
    /// A new peer's sequences start above `floor`. The wall clock in nanoseconds is nearly always
    /// beyond what this host sent while it had other memory, and saves a [`Kind::Resync`].
    pub fn new(memory: impl DerefMut<Target = [u8]> + Send + 'static, floor: u64) -> Self {
        Self { memory: Memory::Owned(Box::new(memory)), floor }
    }

    /// The same, in memory that is never given back. It is quicker to reach.
    pub fn mapped(memory: &'static mut [u8], floor: u64) -> Self {
        Self { memory: Memory::Mapped(memory), floor }
    }

    /// A table for about `peers` hosts that ends with the process.
    pub fn in_memory(peers: usize, floor: u64) -> Self {
        Self::new(vec![0; peers.max(1) * Self::SLOT_BYTES], floor)
    }

    /// The sequence for the next packet to `receiver`.
    pub fn next_sequence(&mut self, receiver: HostId) -> u64 {
        let Some(slot) = self.slot(receiver, false) else { return 0 };
        slot.sent.set(slot.sent.get().wrapping_add(1));
        slot.sent.get()
    }

    /// The timestamps for a packet that leaves for `receiver` now.
    pub fn timestamps(&mut self, receiver: HostId, now: Duration) -> Timestamps {
        self.slot(receiver, false).map(|slot| slot.clock.stamp(now)).unwrap_or_default()
    }

    /// Those for a [`Kind::Timestamp`] that answers the packet which reached this machine at `came`.
    pub fn answer(&mut self, header: &Header, came: Duration, now: Duration) -> Timestamps {
        let slot = self.slot(header.sender, false);
        slot.map(|slot| slot.clock.answer(header.timestamps, came, now)).unwrap_or_default()
    }

    /// Reads the timestamps of a packet that has been accepted, and that reached this machine at `came`.
    pub fn measure(&mut self, header: &Header, came: Duration) -> PathSample {
        let Some(slot) = self.slot(header.sender, false) else { return PathSample::default() };
        let is_newest = header.kind != Kind::Data || header.sequence == slot.highest.get();
        slot.clock.measure(header.timestamps, is_newest, came)
    }

    /// Whether the data packet before one that has been accepted is missing.
    pub fn follows_gap(&mut self, header: &Header) -> bool {
        self.slot(header.sender, false).is_some_and(|slot| {
            let seen = slot.seen.get();
            header.sequence == slot.highest.get() && seen > 1 && seen & 2 == 0
        })
    }

    /// Whether a verified packet is no replay.
    ///
    /// One from before the window may mean that its sender lost its memory and has a slow clock.
    /// So `reply` gets a [`Kind::Resync`] to seal and send back, and the next packet passes.
    pub fn accept(&mut self, header: &Header, me: HostId, reply: impl FnOnce(Header)) -> bool {
        let Header { kind, tenant, sender, sequence, .. } = *header;
        let is_control = !matches!(kind, Kind::Data | Kind::Resync);
        // A control packet that has overtaken nothing must not look like a lost data packet.
        if is_control
            && let Some(data) = self.slot(sender, false)
            && lead(sequence, data.highest.get()) == 1
        {
            data.highest.set(sequence);
            data.seen.set(data.seen.get() << 1 | 1);
        }
        let Some(slot) = self.slot(sender, is_control) else { return false };
        if kind == Kind::Resync {
            // It can only move a sequence forwards, so a replayed one does no harm.
            if lead(sequence, slot.sent.get()) > 0 {
                slot.sent.set(sequence);
            }
            return true;
        }
        let (highest, seen) = (slot.highest.get(), slot.seen.get());
        let lead = if seen == 0 { i64::MAX } else { lead(sequence, highest) };
        let bit = (lead.unsigned_abs() < WINDOW_PACKETS).then(|| 1 << lead.unsigned_abs());
        if lead > 0 {
            slot.highest.set(sequence);
            slot.seen.set(bit.map_or(0, |bit| seen.wrapping_mul(bit)) | 1);
        } else if let Some(bit) = bit {
            slot.seen.set(seen | bit);
            return seen & bit == 0;
        } else {
            reply(Header {
                kind: Kind::Resync,
                tenant,
                sender: me,
                sequence: highest,
                ..Header::default()
            });
        }
        lead > 0
    }

    /// `None` only if the memory is too small for one slot.
    fn slot(&mut self, host: HostId, is_control: bool) -> Option<&mut Slot> {
        let bytes: &mut [u8] = match &mut self.memory {
            Memory::Mapped(bytes) => bytes,
            Memory::Owned(bytes) => bytes,
        };
        let (slots, _) = <[Slot]>::mut_from_prefix(bytes).ok()?;
        // Each store epoch numbers its hosts from the start again, so shift those apart.
        let home = (host.0 as usize).wrapping_add((host.0 >> 40) as usize * 4099);
        let home = home.wrapping_add(if is_control { slots.len() / 2 } else { 0 });
        let home = home.checked_rem(slots.len())?;
        // Hosts with the same key are 8 million enrolments or 256 restores of the store apart.
        let key =
            (host.0 as u32) << 9 | u32::from((host.0 >> 40) as u8) << 1 | u32::from(is_control);
        let mut nearby = (home..slots.len()).chain(0..home).take(PROBES);
        let index = nearby.find(|&at| [key, 0].contains(&slots[at].key.get())).unwrap_or(home);
        let slot = &mut slots[index];
        if slot.key.get() != key {
            // The evicted peer's sequence must not go back when it returns.
            self.floor = self.floor.max(slot.sent.get());
            *slot = Slot { key: key.into(), sent: self.floor.into(), ..Slot::default() };
        }
        Some(slot)
    }
}

/// How far `a` is ahead of `b`. Sequences wrap (RFC 1982), so none is too high to get past.
fn lead(a: u64, b: u64) -> i64 {
    a.wrapping_sub(b) as i64
}

impl fmt::Debug for Peers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Peers").field("floor", &self.floor).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: HostId = HostId(2);

    fn from(sender: HostId, sequence: u64) -> Header {
        Header { sender, sequence, ..Header::default() }
    }

    #[test]
    fn a_sender_that_starts_too_low_loses_one_packet() {
        for earlier in [1 << 40, u64::MAX / 2] {
            let (mut sender, mut receiver) = (Peers::in_memory(4, 0), Peers::in_memory(4, 0));
            let (old, mut replies) = (from(HostId(1), earlier), Vec::new());
            assert!(receiver.accept(&old, ME, drop));
            let first = from(HostId(1), sender.next_sequence(ME));
            assert!(!receiver.accept(&first, ME, |resync| replies.push(resync)));
            for _ in 0..2 {
                sender.accept(&replies[0], HostId(1), drop);
                assert!(receiver.accept(&from(HostId(1), sender.next_sequence(ME)), ME, drop));
            }
            assert!(!receiver.accept(&old, ME, drop) && !receiver.accept(&first, ME, drop));
        }
    }

    #[test]
    fn each_sequence_is_accepted_once_in_any_order_within_the_window() {
        let mut peers = Peers::in_memory(4, 0);
        let mut accept = |sequence| peers.accept(&from(HostId(1), sequence), ME, drop);
        assert_eq!([100, 98, 101, 99, 38].map(&mut accept), [true; 5]);
        assert_eq!([100, 98, 101, 99, 38, 37].map(&mut accept), [false; 6]);
        assert!(peers.accept(&from(HostId(5), 100), ME, drop), "another sender has its own window");
    }

    #[test]
    fn a_sequence_does_not_go_back_when_its_peer_was_evicted() {
        let mut peers = Peers::in_memory(1, 10);
        let first = peers.next_sequence(HostId(1));
        peers.next_sequence(HostId(2));
        peers.next_sequence(HostId(3));
        assert!(peers.next_sequence(HostId(1)) > first);
    }

    #[test]
    fn a_control_packet_may_overtake_any_number_of_data_packets() {
        let (mut sender, mut receiver) = (Peers::in_memory(4, 0), Peers::in_memory(4, 0));
        let mut next = |kind| Header { kind, ..from(HostId(1), sender.next_sequence(ME)) };
        let data: Vec<_> = (0..200).map(|_| next(Kind::Data)).collect();
        let probe = next(Kind::Probe);
        assert!(receiver.accept(&probe, ME, drop) && !receiver.accept(&probe, ME, drop));
        assert!(data.iter().all(|packet| receiver.accept(packet, ME, drop)));
    }
}
