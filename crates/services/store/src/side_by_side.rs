//! Works through a snapshot of the store on all cores.

use std::{cmp::Reverse, panic::resume_unwind, thread};

use parking_lot::Mutex;

/// The size that is worth a thread.
const SIZE_PER_THREAD: usize = 10_000;
/// The largest tenant takes longer than so many threads need for all others.
const MAX_THREADS: usize = 16;

/// The result of `work` for each item, in order. The items with the most records, by `size`, are begun first.
///
/// Its threads end with it, unlike those of a pool. The allocator gives each thread its own pages, and what
/// others free in the pages of an idle one is never used again.
pub fn side_by_side<T: Send, R: Send>(
    items: Vec<T>,
    size: impl Fn(&T) -> usize,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let cores = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let threads = cores.min(items.iter().map(&size).sum::<usize>() / SIZE_PER_THREAD);
    let mut waiting = Vec::from_iter(items.into_iter().enumerate());
    waiting.sort_by_key(|(_, item)| Reverse(size(item)));
    let waiting = Mutex::new(waiting.into_iter());
    let next = || waiting.lock().next();
    let take_turns = || Vec::from_iter(std::iter::from_fn(next).map(|(at, it)| (at, work(it))));
    let mut done = thread::scope(|scope| {
        let helpers = Vec::from_iter((1..threads).map(|_| scope.spawn(take_turns)));
        let mut done = take_turns();
        done.extend(
            helpers.into_iter().flat_map(|it| it.join().unwrap_or_else(|it| resume_unwind(it))),
        );
        done
    });
    done.sort_unstable_by_key(|(at, _)| *at);
    done.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_come_in_the_order_of_their_items() {
        let sizes = Vec::from_iter((0..1000).map(|n| n * 7919 % 1000));
        assert_eq!(side_by_side(sizes.clone(), |it| *it, |it| it), sizes);
    }
}
