//! Files mapped into memory. What is written to one outlives the process, even through SIGKILL.

use std::{
    fs::File,
    io,
    ops::{Deref, DerefMut},
    slice,
    sync::atomic::AtomicU64,
};

use memmap2::{Advice, MmapMut, MmapOptions, MmapRaw};

/// A whole file as bytes.
#[derive(Debug)]
pub struct MappedBytes {
    map: MmapMut,
    _locked: File,
}

impl MappedBytes {
    /// Maps `file`, and fails if another process has it mapped.
    pub fn new(file: File) -> io::Result<Self> {
        file.try_lock()?;
        // SAFETY: nothing else may change the file while it is mapped. The lock keeps other
        // Meshgate processes out, and the folder's permissions keep other programs out.
        let map = unsafe { MmapMut::map_mut(&file)? };
        map.advise(Advice::Random)?;
        Ok(Self { map, _locked: file })
    }
}

impl Deref for MappedBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map
    }
}

impl DerefMut for MappedBytes {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map
    }
}

/// A whole file as atomic words, for a table whose stores must reach the file in order.
#[derive(Debug)]
pub struct MappedWords(MmapRaw);

impl MappedWords {
    /// Maps `file`. Only the pages that are touched take memory.
    pub fn new(file: &File) -> io::Result<Self> {
        let map = MmapOptions::new().map_raw(file)?;
        // Read-ahead would fill the holes of a sparse table with pages of zeros.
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
