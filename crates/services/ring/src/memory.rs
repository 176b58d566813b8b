//! What two processes share: memory, and doorbells to wake each other.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use meshgate_sys::MappedWords;
use rustix::{
    event::{EventfdFlags, eventfd},
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create},
};

pub const WORD_BYTES: usize = size_of::<u64>();

/// Zeros, of which only the pages that are touched take memory.
pub fn create(words: usize) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(memfd_create("meshgate-ring", flags)?);
    file.set_len((words * WORD_BYTES) as u64)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

/// Refuses memory that its maker could shrink, since a touch of the lost part would kill us.
pub fn map(file: &File, words: usize) -> io::Result<MappedWords> {
    let is_sealed = fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
    if !is_sealed || file.metadata()?.len() != (words * WORD_BYTES) as u64 {
        return Err(io::Error::other("the shared memory is unsealed or has the wrong size"));
    }
    MappedWords::new(file)
}

/// An eventfd.
pub struct Doorbell(pub OwnedFd);

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    pub fn ring(&self) {
        // It fails only if the doorbell has rung 2^64 times unheard.
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    pub fn silence(&self) {
        _ = rustix::io::read(&self.0, &mut [0; WORD_BYTES]);
    }
}

impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sealed_memory_of_the_right_size_is_mapped() {
        assert!(map(&create(512).unwrap(), 512).is_ok());
        assert!(map(&create(511).unwrap(), 512).is_err());
        let unsealed = File::from(memfd_create("unsealed", MemfdFlags::CLOEXEC).unwrap());
        unsealed.set_len(4096).unwrap();
        assert!(map(&unsealed, 512).is_err());
    }
}
