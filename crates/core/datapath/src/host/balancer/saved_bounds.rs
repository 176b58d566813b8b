//! [Bounds](super::bounds) in memory that outlives the process. Without them, a restart beside a silent member stops a listener.
//!
//! It is a cache: a value takes the slot that its key hashes to, and one that is lost is only unknown.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Relaxed, Release},
};

use meshgate_model::{Generation, Id, SplitMix, Version};

use crate::{PersistentMemory, host::verdict::Holder};

/// The size of the memory for what other members may hold of listeners' limits.
pub const BOUNDS_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct SavedBounds(pub Option<PersistentMemory>);

/// Names what one member has heard under one binding, since it was last down.
#[derive(Clone, Copy, Debug)]
pub struct Series(u64);

impl std::fmt::Debug for SavedBounds {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("SavedBounds")
    }
}

impl SavedBounds {
    /// Goes on with a member's series, or begins one at this version.
    pub fn series(&self, holder: Holder, generation: Generation, version: Version) -> Series {
        let began = self.get(key_of(holder)).unwrap_or(version.0);
        self.put(key_of(holder), Some(began));
        Series(hash([key_of(holder), generation.0, began]))
    }

    /// The member has missed claims as of this version. A series that began later stays, since a restart replays old config.
    pub fn end_series(&self, holder: Holder, version: Version) {
        if self.get(key_of(holder)).is_some_and(|began| began <= version.0) {
            self.put(key_of(holder), None);
        }
    }

    pub fn read(&self, series: Series, member: Id) -> Option<u32> {
        self.get(hash([series.0, member.0]))?.try_into().ok()
    }

    pub fn write(&self, series: Series, member: Id, bound: u32) {
        self.put(hash([series.0, member.0]), Some(bound.into()));
    }

    /// See [`Restores`](super::restores::Restores).
    pub fn doubt(&self, holder: Holder) -> Option<Version> {
        self.get(hash([key_of(holder)])).map(Version)
    }

    pub fn set_doubt(&self, holder: Holder, reached: Option<Version>) {
        self.put(hash([key_of(holder)]), reached.map(|it| it.0));
    }

    fn get(&self, key: u64) -> Option<u64> {
        let [tag, value] = self.slot(key)?;
        (tag.load(Relaxed) == key).then(|| value.load(Relaxed))
    }

    /// A kill in between leaves the slot empty.
    fn put(&self, key: u64, new: Option<u64>) {
        let Some([tag, value]) = self.slot(key) else { return };
        tag.store(0, Release);
        if let Some(new) = new {
            value.store(new, Release);
            tag.store(key, Release);
        }
    }

    fn slot(&self, key: u64) -> Option<&[AtomicU64; 2]> {
        let (slots, _) = self.0.as_ref()?.as_chunks();
        slots.get((key as usize).checked_rem(slots.len())?)
    }
}

fn key_of((listener, member): Holder) -> u64 {
    hash([listener.tenant.0, listener.id.0, member.0])
}

/// It must be the same in every process and release.
fn hash<const N: usize>(words: [u64; N]) -> u64 {
    words.into_iter().fold(0, |sum, word| SplitMix::new(sum ^ word).next_u64())
}
