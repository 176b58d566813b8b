//! Lets a process that has many packet sockets end at once.
//!
//! The last close of one waits for the kernel, often for 25 ms, and a process that ends closes its files
//! one by one. Meanwhile it holds its ports and locks, so no successor can start. An io_uring can hold a
//! second reference to each, and the kernel takes that apart in the background.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
};

/// From `linux/io_uring.h`.
const REGISTER_FILES: libc::c_uint = 2;
const REGISTER_FILES_UPDATE: libc::c_uint = 6;

/// The most that every kernel takes. A file with a higher descriptor is not kept.
const MAX_FILES: libc::rlim_t = 32_768;

#[repr(C)]
struct FilesUpdate {
    offset: u32,
    reserved: u32,
    files: u64,
}

/// An io_uring that is used only for its table of files, in which each has its descriptor's place.
#[derive(Debug)]
pub struct Keeper(OwnedFd);

impl Keeper {
    /// It fails where io_uring is switched off.
    pub fn open() -> io::Result<Self> {
        let (mut parameters, mut limit) = ([0_u64; 15], libc::rlimit { rlim_cur: 0, rlim_max: 0 });
        // SAFETY: the kernel writes one `rlimit`.
        crate::check(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) })?;
        // SAFETY: the kernel reads and writes one `io_uring_params`, which has these 120 bytes.
        let ring = unsafe { libc::syscall(libc::SYS_io_uring_setup, 1, parameters.as_mut_ptr()) };
        crate::check(ring as libc::c_int)?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        let keeper = Self(unsafe { OwnedFd::from_raw_fd(ring as RawFd) });
        let empty: Vec<RawFd> = vec![-1; limit.rlim_cur.min(MAX_FILES) as usize];
        let (ring, count) = (keeper.0.as_raw_fd(), empty.len() as libc::c_uint);
        // SAFETY: the kernel reads `count` descriptors.
        let result = unsafe {
            libc::syscall(libc::SYS_io_uring_register, ring, REGISTER_FILES, empty.as_ptr(), count)
        };
        crate::check(result as libc::c_int).map(|_| keeper)
    }

    /// From now on the file outlives the process for a moment.
    pub fn keep(&self, file: &File) {
        self.set(file.as_raw_fd(), file.as_raw_fd());
    }

    /// Call it before the file is closed.
    pub fn release(&self, file: &File) {
        self.set(file.as_raw_fd(), -1);
    }

    fn set(&self, place: RawFd, file: RawFd) {
        let update =
            FilesUpdate { offset: place as u32, reserved: 0, files: &raw const file as u64 };
        let (ring, request) = (self.0.as_raw_fd(), REGISTER_FILES_UPDATE);
        // SAFETY: the kernel reads `update` and the one descriptor that it points at.
        unsafe { libc::syscall(libc::SYS_io_uring_register, ring, request, &raw const update, 1) };
    }
}
