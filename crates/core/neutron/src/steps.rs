//! Counts the work of deciding a write.
//!
//! A step is one look-up in a tenant's maps, or as much copying: up to 200 ns. The maps do the
//! counting themselves, so no loop over them can be overlooked, and a refusal counts like a success.

use std::cell::Cell;

thread_local! {
    /// Tenants are shared between threads, and read through `&`, so they cannot hold the count.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
}

/// The steps that this thread has taken since a moment.
#[derive(Clone, Copy, Debug)]
pub struct Steps(usize);

impl Steps {
    /// Starts to count.
    pub fn from_now() -> Self {
        Self(TAKEN.get())
    }

    /// How many it has been.
    pub fn taken(self) -> usize {
        TAKEN.get().wrapping_sub(self.0)
    }
}

pub(crate) fn take(steps: usize) {
    TAKEN.set(TAKEN.get().wrapping_add(steps));
}
