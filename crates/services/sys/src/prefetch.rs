//! Asks the processor for memory that is about to be used.
//!
//! A process that has slept finds little of its memory in the caches, and its code then waits for one
//! line after another, at 100 to 200 ns each. Asked for together, a hundred lines come in about 1 µs.

use std::{ops::Range, ptr};

const LINE_BYTES: usize = 64;

/// Starts to fetch a value, or the first `most_bytes` of it, and does not wait.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T, most_bytes: usize) {
    let start = ptr::from_ref(value).addr();
    prefetch_addresses(start..start + size_of_val(value).min(most_bytes));
}

/// The same for any addresses. It is only a hint, so they need not be mapped.
#[inline]
pub fn prefetch_addresses(addresses: Range<usize>) {
    for line in (addresses.start & !(LINE_BYTES - 1)..addresses.end).step_by(LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch reads nothing that a program can see, and never faults.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(ptr::without_provenance(line));
        }
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above.
        unsafe {
            std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
        }
    }
}

/// Asks that a large table which is read at random be kept in huge pages, where the kernel has any to spare.
pub fn prefer_huge_pages<T>(table: &[T]) {
    const HUGE_BYTES: usize = 2 << 20;
    let start = table.as_ptr().addr().next_multiple_of(HUGE_BYTES);
    let bytes = (table.as_ptr().addr() + size_of_val(table)).saturating_sub(start);
    // SAFETY: the range is within the table, and this advice changes none of its contents.
    _ = unsafe {
        libc::madvise(
            ptr::without_provenance_mut(start),
            bytes / HUGE_BYTES * HUGE_BYTES,
            libc::MADV_HUGEPAGE,
        )
    };
}
