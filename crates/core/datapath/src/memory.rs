//! The memory that the agent lends to the datapath.

use std::{
    ops::Deref,
    sync::{Arc, atomic::AtomicU64},
};

/// Memory that outlives the process.
///
/// The words are atomic so that stores reach memory whole and in program order, which is what
/// keeps the table valid if the process is killed between any two of them.
#[derive(Clone)]
pub enum PersistentMemory {
    /// A shared mapping of a file.
    Mapped(&'static [AtomicU64]),
    /// Stands in for one in a test.
    Heap(Arc<[AtomicU64]>),
}

impl Deref for PersistentMemory {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        match self {
            Self::Mapped(words) => words,
            Self::Heap(words) => words,
        }
    }
}

/// The two files that hold connection state. New ones are all zeroes, and should be sparse: pages
/// are touched from the start, as they are needed.
pub struct FlowMemory {
    /// In the data folder. Its size bounds the number of flows.
    pub table: PersistentMemory,
    /// In a folder that is emptied at boot, and is never restored from a copy.
    pub guard: PersistentMemory,
}

impl FlowMemory {
    /// The usual size of the table.
    pub const TABLE_BYTES: usize = 64 << 20;

    /// The size of the rollback guard that goes with it. Each local port takes 512 bytes, and so does
    /// each table of an earlier run.
    pub const GUARD_BYTES: usize = 2 << 20;

    /// Zeroed words on the heap. Keep a clone to restart a host on them.
    pub fn heap_words(bytes: usize) -> Arc<[AtomicU64]> {
        (0..bytes / 8).map(|_| AtomicU64::new(0)).collect()
    }
}

/// Fetches memory into the processor's caches ahead of its use. It changes nothing but speed.
pub trait Prefetch {
    /// Starts to fetch `value`, unless it is too large for that to pay.
    fn fetch<T: ?Sized>(&self, value: &T);
}
