//! The processor's caches, which are cold whenever the agent has slept.

use meshgate_datapath::Prefetch;
use meshgate_sys::{prefetch, prefetch_addresses};

/// A packet reads too little of a larger table to be worth fetching it all.
const MAX_BYTES: usize = 2_048;

/// How deep the calls go that forward a packet.
const STACK_BYTES: usize = 4_096;

pub struct Cache;

impl Prefetch for Cache {
    #[inline]
    fn fetch<T: ?Sized>(&self, value: &T) {
        if size_of_val(value) <= MAX_BYTES {
            prefetch(value, MAX_BYTES);
        }
    }
}

/// Fetches the part of the stack that the caller's next calls will use.
#[inline(never)]
pub fn prefetch_stack() {
    let here = 0u8;
    let top = std::ptr::from_ref(&here).addr();
    prefetch_addresses(top - STACK_BYTES..top + 512);
}
