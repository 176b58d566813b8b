//! A file mapped into memory, to share it with another process.

use std::{fs::File, io, ops::Deref, slice, sync::atomic::AtomicU64};

use memmap2::{Advice, MmapOptions, MmapRaw};

/// A whole file as atomic words.
#[derive(Debug)]
pub struct MappedWords(MmapRaw);

impl MappedWords {
    /// Maps `file`. Only the pages that are touched take memory.
    pub fn new(file: &File) -> io::Result<Self> {
        let map = MmapOptions::new().map_raw(file)?;
        // Read-ahead would fill the holes of a sparse file with pages of zeros.
        map.advise(Advice::Random)?;
        Ok(Self(map))
    }
}

impl Deref for MappedWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        let words = self.0.len() / size_of::<AtomicU64>();
        // SAFETY: the mapping is page-aligned, holds that many words, and lives as long as
        // `self`. Any bits are a valid atomic, and atomics may change under a shared reference.
        unsafe { slice::from_raw_parts(self.0.as_ptr().cast(), words) }
    }
}
