//! Sparse tables in mapped files, which go on in memory when their file system cannot hold them.
//!
//! What is written to a mapped file outlives the process, even through SIGKILL. But the first touch
//! of a page needs room, and if there is none the kernel can only answer with SIGBUS. The handler here
//! then *spills* the table: it moves it to ordinary memory at the same address, and the instruction
//! runs again. [`unspill_tables`] moves it back. Reserving every page instead would cost each agent
//! the table's full size.

use std::{
    ffi::{CString, c_int, c_void},
    fs::{self, File, OpenOptions},
    io,
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::{
            ffi::OsStrExt,
            fs::{FileExt, OpenOptionsExt},
        },
    },
    path::{Path, PathBuf},
    ptr, slice,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, ThreadId},
};

use crate::check;

/// An agent has up to five. The rest is for tests, which share a process.
const MAX_TABLES: usize = 64;

const CHUNK_BYTES: usize = 4096;

static TABLES: [OnceLock<Table>; MAX_TABLES] = [const { OnceLock::new() }; MAX_TABLES];

/// What becomes of a table's file when the table spills, and the file so stops being current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StaleFile {
    /// It stays, because a rollback guard tells the next process which parts are old.
    Kept,
    /// It is deleted, so that the next process finds the table lost.
    Deleted,
}

struct Table {
    address: usize,
    bytes: usize,
    path: PathBuf,
    /// The same path, if the file is to be deleted.
    doomed: Option<CString>,
    file: AtomicI32,
    is_spilled: AtomicBool,
    mapper: ThreadId,
}

/// Maps `path` as a table of this size, until the process ends. Only the
/// pages that are touched take memory. The caller must keep other processes away from the file.
pub fn map_bytes(path: &Path, bytes: usize, stale: StaleFile) -> io::Result<&'static mut [u8]> {
    let address = map(path, bytes, stale)?;
    // SAFETY: the mapping has that many bytes, is never removed, and is handed out only here.
    Ok(unsafe { slice::from_raw_parts_mut(address.cast(), bytes) })
}

/// The same as atomic words, for a table whose stores must reach the file in order.
pub fn map_words(path: &Path, bytes: usize, stale: StaleFile) -> io::Result<&'static [AtomicU64]> {
    let address = map(path, bytes, stale)?;
    // SAFETY: as above. The mapping is page-aligned, and any bits are a valid atomic.
    Ok(unsafe { slice::from_raw_parts(address.cast(), bytes / size_of::<AtomicU64>()) })
}

/// Whether a table is in memory only, and so would be lost with the process.
pub fn has_spilled_tables() -> bool {
    tables().any(|table| table.is_spilled.load(SeqCst))
}

/// Moves each spilled table that the thread `mapper` has mapped back to a file, if its file system now has room
/// for the whole of it. If they have passed to other threads, the caller must hold the lock that guards them.
pub fn unspill_tables(mapper: ThreadId) {
    let is_ours = |table: &&Table| table.mapper == mapper;
    for table in tables().filter(is_ours).filter(|table| table.is_spilled.load(SeqCst)) {
        let next = table.path.with_extension("next");
        if table.unspill(&next).is_err() {
            let _ = fs::remove_file(next);
        }
    }
}

fn tables() -> impl Iterator<Item = &'static Table> {
    TABLES.iter().map_while(OnceLock::get)
}

fn map(path: &Path, bytes: usize, stale: StaleFile) -> io::Result<*mut c_void> {
    catch_bus_errors()?;
    let (file, is_writable) = match create(path, bytes, false) {
        Ok(file) => (file, true),
        Err(error) if stale == StaleFile::Deleted => return Err(error),
        Err(_) => (File::open(path).or_else(|_| File::open("/dev/null"))?, false),
    };
    let address = new_mapping(bytes, Some(&file).filter(|_| is_writable))?;
    let doomed = CString::new(path.as_os_str().as_bytes())?;
    let table = Table {
        address: address.expose_provenance(),
        bytes,
        path: path.to_owned(),
        doomed: Some(doomed).filter(|_| stale == StaleFile::Deleted),
        file: file.into_raw_fd().into(),
        is_spilled: false.into(),
        mapper: thread::current().id(),
    };
    if !is_writable {
        table.spill()?;
    }
    match TABLES.iter().try_fold(table, |table, slot| slot.set(table).err()) {
        None => Ok(address),
        Some(_) => Err(io::Error::other("too many tables are mapped")),
    }
}

fn create(path: &Path, bytes: usize, truncate: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).create(true).truncate(truncate).mode(0o600).open(path)?;
    file.set_len(bytes as u64).map(|()| file)
}

/// Of `file`, or else of zeros.
fn new_mapping(bytes: usize, file: Option<&File>) -> io::Result<*mut c_void> {
    let (flags, file) = match file {
        Some(file) => (libc::MAP_SHARED, file.as_raw_fd()),
        None => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE, -1),
    };
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the kernel chooses the address, so nothing that exists is touched.
    let address = unsafe { libc::mmap(ptr::null_mut(), bytes, access, flags, file, 0) };
    if address == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    for advice in [libc::MADV_RANDOM, libc::MADV_NOHUGEPAGE] {
        // SAFETY: it is only a hint. Read-ahead or huge pages would fill the holes with zeros.
        unsafe { libc::madvise(address, bytes, advice) };
    }
    Ok(address)
}

impl Table {
    /// It runs in the signal handler, so it only makes system calls.
    fn spill(&self) -> io::Result<()> {
        let (memory, file) = (new_mapping(self.bytes, None)?, self.file.load(SeqCst));
        let seek = |from: usize, what| {
            // SAFETY: it takes no pointer.
            usize::try_from(unsafe { libc::lseek(file, from as libc::off_t, what) }).ok()
        };
        let mut at = 0;
        while let Some(start) = seek(at, libc::SEEK_DATA).filter(|start| *start < self.bytes) {
            let end = seek(start, libc::SEEK_HOLE).unwrap_or(self.bytes).min(self.bytes);
            let (into, length) = (memory.wrapping_byte_add(start), end.saturating_sub(start));
            // SAFETY: that range lies within the new mapping, which nothing else knows yet.
            let read = unsafe { libc::pread(file, into, length, start as libc::off_t) };
            match usize::try_from(read).map_err(|_| io::Error::last_os_error())? {
                0 => break,
                read => at = start + read,
            }
        }
        if let Some(path) = &self.doomed {
            // SAFETY: the path ends in a zero byte.
            match check(unsafe { libc::unlink(path.as_ptr()) }) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.switch_to(memory, -1)?;
        self.is_spilled.store(true, SeqCst);
        Ok(())
    }

    fn unspill(&self, next: &Path) -> io::Result<()> {
        let file = create(next, self.bytes, true)?;
        if free_bytes(&file)? < self.bytes as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut chunk = [0; CHUNK_BYTES];
        for start in (0..self.bytes).step_by(CHUNK_BYTES) {
            let chunk = &mut chunk[..CHUNK_BYTES.min(self.bytes - start)];
            let from = ptr::with_exposed_provenance(self.address + start);
            // SAFETY: the range lies within the table, and no other thread uses that meanwhile.
            unsafe { ptr::copy_nonoverlapping(from, chunk.as_mut_ptr(), chunk.len()) };
            if *chunk != [0; CHUNK_BYTES][..chunk.len()] {
                file.write_all_at(chunk, start as u64)?;
            }
        }
        // The name comes last, so that it never leads to a file that has stopped being current.
        self.switch_to(new_mapping(self.bytes, Some(&file))?, file.into_raw_fd())?;
        fs::rename(next, &self.path).or_else(|error| self.spill().and(Err(error)))?;
        self.is_spilled.store(false, SeqCst);
        Ok(())
    }

    /// Puts `mapping`, which has the same contents as the table, in its place.
    fn switch_to(&self, mapping: *mut c_void, file: c_int) -> io::Result<()> {
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        let place = ptr::with_exposed_provenance_mut::<c_void>(self.address);
        // SAFETY: the swap is atomic, and leaves the same bytes at the same addresses.
        if unsafe { libc::mremap(mapping, self.bytes, self.bytes, flags, place) } != place {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is this table's own, or else -1.
        unsafe { libc::close(self.file.swap(file, SeqCst)) };
        Ok(())
    }
}

fn free_bytes(file: &File) -> io::Result<u64> {
    // SAFETY: the struct is plain numbers, and the call only fills it.
    let space = unsafe {
        let mut space: libc::statvfs = std::mem::zeroed();
        check(libc::fstatvfs(file.as_raw_fd(), &mut space)).map(|_| space)?
    };
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

fn catch_bus_errors() -> io::Result<()> {
    // SAFETY: zeros are a valid `sigaction`, and the handler neither allocates nor locks.
    check(unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut())
    })
    .map(drop)
}

extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and `errno` is this thread's own.
    unsafe {
        let (at, errno) = ((*info).si_addr().addr(), *libc::__errno_location());
        let table = tables().find(|it| (it.address..it.address + it.bytes).contains(&at));
        if table.is_none_or(|table| table.spill().is_err()) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        *libc::__errno_location() = errno;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cutting a file short raises the same signal as a full file system, and needs no root.
    #[test]
    fn a_table_that_its_file_cannot_hold_goes_on_in_memory_and_returns_to_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let (bytes, last) = (1 << 20, (1 << 17) - 1);
        for stale in [StaleFile::Kept, StaleFile::Deleted] {
            let path = folder.path().join(format!("{stale:?}.table"));
            let words = map_words(&path, bytes, stale).unwrap();
            words[1].store(7, SeqCst);
            create(&path, bytes / 2, false).unwrap();
            words[last].store(8, SeqCst);
            assert_eq!([1, last].map(|at| words[at].load(SeqCst)), [7, 8]);
            assert!(has_spilled_tables());
            assert_eq!(path.exists(), stale == StaleFile::Kept);

            let mapper = thread::current().id();
            thread::spawn(move || unspill_tables(mapper)).join().unwrap();
            assert!(!has_spilled_tables());
            words[2].store(9, SeqCst);
            let next = map_words(&path, bytes, stale).unwrap();
            assert_eq!([1, 2, last].map(|at| next[at].load(SeqCst)), [7, 9, 8]);
        }
    }
}
