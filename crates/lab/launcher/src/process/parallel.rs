//! Blocking work, kept off the caller's runtime and spread over the cores.

use std::thread;

use anyhow::{Result, anyhow};

/// More threads only contend for the kernel's locks on one address space.
const MAX_THREADS: usize = 16;

/// Runs `work` on every item, and returns the first error once all threads are done.
pub(crate) fn in_parallel<T: Sync>(
    items: &[T],
    work: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let per_thread = items.len().div_ceil(cores.clamp(4, MAX_THREADS)).max(1);
    thread::scope(|scope| {
        let work = &work;
        let start = |items| scope.spawn(move || <[T]>::iter(items).try_for_each(work));
        let threads: Vec<_> = items.chunks(per_thread).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("panicked"))?)
    })
}

/// Runs `work` on a thread that may block.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await?
}
