//! The memory of an agent's sessions: plain bytes, so that it can be a mapped file.

use std::{
    ops::DerefMut,
    sync::atomic::{Ordering::SeqCst, compiler_fence},
};

use meshgate_model::{HostId, SplitMix};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U64};

use super::{
    session::{Receiving, Sending},
    timestamps::PeerClock,
};

/// How many slots a peer may sit in. If others hold them all, it takes the first.
const PROBES: usize = 32;

/// It has the room of one slot, so that each is on two cache lines.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct Head {
    /// When the table was made, in nanoseconds.
    pub born_ns: U64,
    /// The slots show every packet with a later date than this that has been taken. Zero if none is known.
    pub whole_after: U64,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct Slot {
    /// Zero in a free slot.
    key: U64,
    pub to: Sending,
    pub from: Receiving,
    pub clock: PeerClock,
    /// Zero. Release 0.4.0 would otherwise take the peer for an older one.
    _unused: u8,
    /// Unless it is zero, the peer has said that it cannot judge a date.
    pub reads_no_dates: u8,
    /// The sequence of the first packet of the burst that was last challenged, and how many of that have been.
    pub challenged: U64,
    pub challenges: u8,
    _spare: u8,
}

pub(super) const SLOT_BYTES: usize = 128;
const _: () = assert!(size_of::<Slot>() == SLOT_BYTES, "a table's length names its layout");

pub(super) enum Table {
    Mapped(&'static mut [u8]),
    Owned(Box<dyn DerefMut<Target = [u8]> + Send>),
}

impl Table {
    #[inline]
    pub fn bytes(&mut self) -> &mut [u8] {
        match self {
            Self::Mapped(bytes) => bytes,
            Self::Owned(bytes) => bytes,
        }
    }

    pub fn head(&mut self) -> Option<&mut Head> {
        Head::mut_from_prefix(self.bytes()).ok().map(|it| it.0)
    }

    /// `None` only if the memory is too small for one slot. A new one gets the session that `new` makes, which
    /// is told whether that displaces another peer. Host ids count up, so a fleet fills the table densely.
    #[inline(always)]
    pub fn slot(&mut self, peer: HostId, new: impl FnOnce(bool) -> Sending) -> Option<&mut Slot> {
        let (head, slots) = self.bytes().split_at_mut_checked(SLOT_BYTES)?;
        let (slots, _) = <[Slot]>::mut_from_prefix(slots).ok()?;
        // Each store epoch numbers its hosts from the start again, so shift those apart.
        let home = (peer.0 as usize).wrapping_add((peer.0 >> 40) as usize * 4099);
        let home = home.checked_rem(slots.len())?;
        // This bit of an id is zero.
        let key = peer.0 | 1 << 32;
        // A fleet fills one long run of slots, so the next choices must be far from the first.
        let mut random = SplitMix::new(key);
        let others = (1..PROBES).map(|_| random.next_u64() as usize % slots.len());
        let mut choices = std::iter::once(home).chain(others);
        let index = choices.find(|&at| [key, 0].contains(&slots[at].key.get())).unwrap_or(home);
        let slot = &mut slots[index];
        if slot.key != key {
            let displaces = slot.key != 0;
            if displaces {
                Head::mut_from_prefix(head).ok()?.0.whole_after = U64::ZERO;
            }
            // The key goes in last, so that no kill leaves it with another peer's sessions.
            compiler_fence(SeqCst);
            *slot = Slot { key: U64::MAX_VALUE, to: new(displaces), ..Slot::default() };
            compiler_fence(SeqCst);
            slot.key.set(key);
        }
        Some(slot)
    }
}
