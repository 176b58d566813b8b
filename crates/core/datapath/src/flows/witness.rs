//! The small file that says which flow table is current, and what each local port is owed.
//!
//! A counter would tell an old copy of the table from a current one. A digest of its records also
//! catches a copy that is part old and part new, or has lost a page.
//!
//! It also has a *shadow* of each translated flow that is not TCP: the VM's tuple, without the
//! translation. Such a flow has no SYN, so nothing else could tell it from a new one after a loss.

use std::sync::atomic::{AtomicU64, Ordering};

use meshgate_model::ObjectRef;

use super::{Custody, Millis};
use crate::{Words, table::Slot};

/// "mgflow", and the format of both files. Raise it when either changes.
const FORMAT: u64 = u64::from_be_bytes(*b"mgflow\0\x02");

const FORMAT_AT: usize = 0;
const DIGEST_AT: usize = 1;
const NEXT_DIGEST_AT: usize = 2;
const SLOTS_AT: usize = 3;
const CLOCK_AT: usize = 4;
const OWNERS_AT: usize = 5;
const NEXT_DEPARTURE_AT: usize = 6;
const IS_NEW_AT: usize = 7;

/// The latest ports to be forgotten, each as a fingerprint and its fence, in a ring. Without them
/// old config could bring such a port back as one that had never run.
const DEPARTURES_AT: usize = 8;
const DEPARTURES: usize = 60;
const HEADER_WORDS: usize = DEPARTURES_AT + 2 * DEPARTURES;

/// Each port takes a block: a selector, and two copies to write in turn.
const BLOCK_WORDS: usize = 40;
const COPY_WORDS: usize = 19;

/// The header and the ports take this part of the file, and shadows the rest.
const HEAD_SHARE: usize = 17;

/// A flow's owner and tuple. The second word is never zero.
pub(super) type Shadow = [u64; 2];

/// A local port's number, in the witness and in its flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner(pub u16);

impl Owner {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

pub(super) fn load(word: &AtomicU64) -> u64 {
    word.load(Ordering::Relaxed)
}

/// No earlier store may be moved past this one, so a kill leaves a prefix of them.
pub(super) fn store(word: &AtomicU64, value: u64) {
    #[cfg(test)]
    super::table::tests::before_store();
    word.store(value, Ordering::Release);
}

pub struct Witness(Words);

impl Witness {
    /// One that is blank or unreadable starts over, as [new](Self::is_new).
    pub fn open(words: Words) -> Self {
        let witness = Self(words);
        let format = witness.get(FORMAT_AT);
        let is_readable = format == FORMAT
            && witness
                .owners()
                .all(|owner| witness.is_free(owner) || witness.read(owner).is_some());
        if !is_readable {
            // A new file is all zeroes already, and writing to it would give it pages.
            let end = if format == 0 { HEADER_WORDS } else { witness.0.len() };
            (FORMAT_AT + 1..end)
                .filter(|&at| witness.get(at) != 0)
                .for_each(|at| witness.set(at, 0));
            witness.set(IS_NEW_AT, 1);
            witness.set(FORMAT_AT, FORMAT);
        }
        witness
    }

    /// Whether it has yet to see its first config. It cannot say that a port in that config has
    /// never run here: an earlier witness may have been lost while the VM ran on.
    pub fn is_new(&self) -> bool {
        self.get(IS_NEW_AT) != 0
    }

    pub fn set_seasoned(&self) {
        self.set(IS_NEW_AT, 0);
    }

    /// How many slots of the table have been used.
    pub fn slots(&self) -> u64 {
        self.get(SLOTS_AT)
    }

    pub fn set_slots(&self, slots: u64) {
        self.set(SLOTS_AT, slots);
    }

    pub fn clock(&self) -> Millis {
        self.get(CLOCK_AT)
    }

    pub fn set_clock(&self, now: Millis) {
        self.set(CLOCK_AT, now);
    }

    pub fn vouches_for(&self, digest: u64) -> bool {
        [DIGEST_AT, NEXT_DIGEST_AT].iter().any(|&at| self.get(at) == digest)
    }

    pub fn set_digest(&self, digest: u64) {
        self.set(NEXT_DIGEST_AT, digest);
        self.set(DIGEST_AT, digest);
    }

    /// Lets `commit` make one store, which changes the digest by `check`. Meanwhile both are right.
    pub fn toggle(&self, check: u64, commit: impl FnOnce()) {
        let digest = self.get(DIGEST_AT) ^ check;
        self.set(NEXT_DIGEST_AT, digest);
        commit();
        self.set(DIGEST_AT, digest);
    }

    /// How many slots can have a shadow.
    pub fn shadows(&self) -> usize {
        (self.0.len() - self.shadow_at(0)) / 2
    }

    pub(super) fn shadow(&self, slot: Slot) -> Option<Shadow> {
        let at = self.shadow_at(slot);
        Some([self.get(at), self.get(at + 1)]).filter(|shadow| shadow[1] != 0)
    }

    pub(super) fn set_shadow(&self, slot: Slot, shadow: Option<Shadow>) {
        let (at, [first, second]) = (self.shadow_at(slot), shadow.unwrap_or_default());
        self.set(at + 1, 0);
        self.set(at, first);
        self.set(at + 1, second);
    }

    /// Changes the flags of a shadow, in one store.
    pub(super) fn amend_shadow(&self, slot: Slot, [first, second]: Shadow) {
        debug_assert_eq!(self.shadow(slot).map(|[first, _]| first), Some(first));
        self.set(self.shadow_at(slot) + 1, second);
    }

    pub fn custodies(&self) -> impl Iterator<Item = (Owner, Custody)> {
        self.owners().filter_map(|owner| Some((owner, self.read(owner)?)))
    }

    /// `None` if there is no room.
    pub fn add(&self, custody: &Custody) -> Option<Owner> {
        let owner = self.owners().find(|&owner| self.is_free(owner)).or_else(|| {
            let count = self.owners().count();
            let owner = (count < self.capacity()).then_some(Owner(count as u16))?;
            self.set(block(owner), 0);
            self.set(OWNERS_AT, count as u64 + 1);
            Some(owner)
        })?;
        self.write(owner, custody);
        Some(owner)
    }

    pub fn write(&self, owner: Owner, custody: &Custody) {
        let mut bytes = [0; COPY_WORDS * 8];
        // The largest custody fits; a test says so.
        let _ = postcard::to_slice(custody, &mut bytes);
        let copy = if self.get(block(owner)) == 1 { 2 } else { 1 };
        for (at, word) in (copy_at(owner, copy)..).zip(bytes.as_chunks().0) {
            self.set(at, u64::from_le_bytes(*word));
        }
        self.set(block(owner), copy);
    }

    /// The fence that a port had when it was last removed, or zero.
    pub fn last_fence(&self, port: ObjectRef) -> u64 {
        let ring = (DEPARTURES_AT..HEADER_WORDS).step_by(2);
        let own = ring.filter(|&at| self.get(at) == fingerprint(port));
        own.map(|at| self.get(at + 1)).max().unwrap_or(0)
    }

    pub fn remove(&self, owner: Owner, custody: &Custody) {
        let next = self.get(NEXT_DEPARTURE_AT) as usize % DEPARTURES;
        let at = DEPARTURES_AT + 2 * next;
        self.set(at, 0);
        self.set(at + 1, custody.fence());
        self.set(at, fingerprint(custody.port));
        self.set(NEXT_DEPARTURE_AT, next as u64 + 1);
        self.set(block(owner), 0);
    }

    fn read(&self, owner: Owner) -> Option<Custody> {
        let copy = Some(self.get(block(owner))).filter(|copy| matches!(copy, 1 | 2))?;
        let words: [_; COPY_WORDS] =
            std::array::from_fn(|index| self.get(copy_at(owner, copy) + index).to_le_bytes());
        postcard::from_bytes(words.as_flattened()).ok()
    }

    fn shadow_at(&self, slot: Slot) -> usize {
        self.0.len() / HEAD_SHARE + 2 * slot as usize
    }

    fn is_free(&self, owner: Owner) -> bool {
        self.get(block(owner)) == 0
    }

    fn owners(&self) -> impl Iterator<Item = Owner> + use<> {
        (0..self.get(OWNERS_AT).min(self.capacity() as u64) as u16).map(Owner)
    }

    fn capacity(&self) -> usize {
        (self.shadow_at(0).saturating_sub(HEADER_WORDS) / BLOCK_WORDS).min(u16::MAX.into())
    }

    fn get(&self, at: usize) -> u64 {
        self.0.get(at).map_or(0, load)
    }

    fn set(&self, at: usize, value: u64) {
        if let Some(word) = self.0.get(at) {
            store(word, value);
        }
    }
}

fn block(owner: Owner) -> usize {
    HEADER_WORDS + owner.index() * BLOCK_WORDS
}

fn fingerprint(port: ObjectRef) -> u64 {
    let (high, low) = port.uuid().as_u64_pair();
    high ^ low
}

fn copy_at(owner: Owner, copy: u64) -> usize {
    block(owner) + 1 + (copy as usize - 1) * COPY_WORDS
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Binding, HostId, HostRef, Id, ObjectRef, TenantId};

    use super::*;
    use crate::{
        FlowMemory,
        flows::{Cover, Doubt, Doubted, Rotation},
    };

    #[test]
    fn the_largest_custody_fits() {
        let (max, id) = (u64::MAX, Id(u64::MAX));
        let host = HostRef { id: HostId(max), tunnel: "[ffff::ffff]:65535".parse().unwrap() };
        let custody = Custody {
            port: ObjectRef { tenant: TenantId(max), id },
            known_at: meshgate_model::Version(max),
            holds: max,
            settled: true,
            covers: Some(Cover { generation: max, doubted: Doubted::Everything }),
            floor: max,
            unknown_move: max,
            translated: true,
            successor: Some(Binding { host, generation: max }),
            doubt: Doubt {
                since: Some(max),
                is_blind: true,
                rotation: Rotation::NeedsSpare,
                spare: id,
            },
            retiring: Some(id),
        };
        let witness = Witness::open(Words::Heap(FlowMemory::heap_words(64 << 10)));
        let owner = witness.add(&custody).unwrap();
        assert_eq!(witness.custodies().collect::<Vec<_>>(), [(owner, custody)]);
    }

    #[test]
    fn the_words_change_only_with_the_format() {
        let words = FlowMemory::heap_words(HEAD_SHARE << 12);
        let witness = Witness::open(Words::Heap(words.clone()));
        let host = HostRef { id: HostId(1), tunnel: ([2; 4], 3).into() };
        let custody = Custody {
            port: ObjectRef { tenant: TenantId(4), id: Id(5) },
            known_at: meshgate_model::Version(6),
            holds: 7,
            settled: true,
            successor: Some(Binding { host, generation: 8 }),
            floor: 9,
            retiring: Some(Id(10)),
            ..Custody::default()
        };
        witness.remove(witness.add(&custody).unwrap(), &custody);
        witness.set_shadow(11, Some([12, 13]));
        witness.set_slots(14);
        witness.set_clock(15);
        witness.set_digest(16);
        let digest =
            words.iter().fold(0u64, |sum, word| sum.wrapping_mul(257).wrapping_add(load(word)));
        assert_eq!((FORMAT as u8, format!("{digest:x}").as_str()), (2, "3c0ee428dadf48be"));
    }
}
