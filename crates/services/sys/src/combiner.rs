//! A lock whose holder also runs the jobs of those that wait for it (flat combining: Hendler et al., SPAA 2010).
//!
//! The value and the code that works on it so stay in one core's caches, and the busier the lock, the cheaper each
//! job. A waiter that has lost its core holds nobody up.

use std::{
    hint, mem, ptr,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicPtr, AtomicU64,
            Ordering::{Acquire, Relaxed, SeqCst},
            fence,
        },
    },
    thread::{self, Thread},
};

use parking_lot::{Mutex, MutexGuard};

/// Spike.
pub fn knob(n: usize, default: usize) -> usize {
    static K: std::sync::LazyLock<Vec<Option<usize>>> = std::sync::LazyLock::new(|| {
        (0..16)
            .map(|n| std::env::var(format!("K{n}")).ok().and_then(|it| it.parse().ok()))
            .collect()
    });
    K[n].unwrap_or(default)
}

/// A holder that has run this many jobs takes no more, and goes back to its own work.
const MAX_JOBS: usize = 16;

/// How often a waiter looks before it offers its core to other threads, and how often before it sleeps.
const SPINS: usize = 200;
const YIELDS: usize = 100;

/// One thread's place at a shared value.
pub struct Seat<T> {
    table: Arc<Table<T>>,
    number: usize,
    jobs_run: usize,
}

struct Table<T> {
    value: Mutex<Line<T>>,
    /// A bit for each seat whose job no holder has taken yet.
    waiting: Line<AtomicU64>,
    slots: Box<[Line<Slot>]>,
}

/// Shares its cache lines with nothing else.
#[derive(Default)]
#[repr(align(128))]
struct Line<T>(T);

#[derive(Default)]
struct Slot {
    /// Points to a [`Job`] on its thread's stack, until that has been run.
    job: AtomicPtr<()>,
    is_asleep: AtomicBool,
    sleeper: Mutex<Option<Thread>>,
}

type Job<'a, T> = &'a mut (dyn FnMut(&mut T) + Send);

impl<T: Send> Seat<T> {
    /// So many seats at one value. There can be 64 at most.
    pub fn all(value: T, count: usize) -> Vec<Self> {
        assert!(count <= u64::BITS as usize);
        let slots = (0..count).map(|_| Line::default()).collect();
        let table =
            Arc::new(Table { value: Mutex::new(Line(value)), waiting: Line::default(), slots });
        (0..count).map(|number| Self { table: table.clone(), number, jobs_run: 0 }).collect()
    }

    /// Has this thread or another run `job` alone on the value, and waits for that.
    #[inline]
    #[expect(clippy::expect_used, reason = "`run_job` returns only once the job has run")]
    pub fn run<U: Send>(&mut self, job: impl FnOnce(&mut T) -> U + Send) -> U {
        let (mut job, mut result) = (Some(job), None);
        self.run_job(&mut |value| result = job.take().map(|job| job(value)));
        result.expect("a job is run exactly once")
    }

    /// How many jobs this seat's thread has run since the last call, its own included.
    pub fn take_jobs_run(&mut self) -> usize {
        mem::take(&mut self.jobs_run)
    }

    fn run_job(&mut self, mut job: Job<'_, T>) {
        let (table, Line(slot)) = (&*self.table, &self.table.slots[self.number]);
        if let Some(mut held) = table.value.try_lock() {
            job(&mut held.0);
            self.jobs_run += 1 + table.serve(held);
            return;
        }
        if knob(0, MAX_JOBS) == 0 {
            for looks in 0.. {
                if let Some(mut held) = table.value.try_lock() {
                    job(&mut held.0);
                    self.jobs_run += 1;
                    return;
                }
                if looks < knob(1, SPINS) { hint::spin_loop() } else { thread::yield_now() }
            }
        }
        slot.job.store((&raw mut job).cast(), Relaxed);
        table.waiting.0.fetch_or(1 << self.number, SeqCst);
        fence(SeqCst);
        let mut looks = 0;
        while !slot.job.load(Acquire).is_null() {
            looks += 1;
            match table.value.try_lock() {
                Some(held) => self.jobs_run += table.serve(held),
                None if looks < knob(1, SPINS) => hint::spin_loop(),
                None if looks < knob(1, SPINS) + knob(2, YIELDS) => thread::yield_now(),
                None => {
                    slot.sleep_if(|| !slot.job.load(SeqCst).is_null() && table.value.is_locked())
                }
            }
        }
    }
}

impl<T> Table<T> {
    /// Runs the jobs that wait, and lets the lock go. Returns how many.
    fn serve(&self, mut held: MutexGuard<'_, Line<T>>) -> usize {
        let (Line(waiting), mut count) = (&self.waiting, 0);
        while count < knob(0, MAX_JOBS) && waiting.load(Relaxed) != 0 {
            for slot in self.slots_of(waiting.swap(0, SeqCst)) {
                // SAFETY: the seat stored this pointer before it set its bit, and only this thread has taken the bit.
                // The seat's thread neither touches the job nor leaves `run_job` until the pointer is null, unless it
                // panics in this loop, which drops its own bit too. The job is `Send`.
                unsafe { (*slot.job.load(Relaxed).cast::<Job<'_, T>>())(&mut held.0) };
                slot.job.store(ptr::null_mut(), SeqCst);
                slot.wake();
                count += 1;
            }
        }
        drop(held);
        fence(SeqCst);
        self.slots_of(waiting.load(SeqCst)).for_each(Slot::wake);
        count
    }

    fn slots_of(&self, mut bits: u64) -> impl Iterator<Item = &Slot> {
        std::iter::from_fn(move || {
            let Line(slot) = self.slots.get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(slot)
        })
    }
}

impl Slot {
    #[cold]
    fn sleep_if(&self, must_wait: impl FnOnce() -> bool) {
        *self.sleeper.lock() = Some(thread::current());
        self.is_asleep.store(true, SeqCst);
        fence(SeqCst);
        if must_wait() {
            thread::park();
        }
        self.is_asleep.store(false, Relaxed);
    }

    fn wake(&self) {
        if self.is_asleep.load(SeqCst) {
            self.sleeper.lock().iter().for_each(Thread::unpark);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_job_runs_once_and_alone_although_waiters_fall_asleep() {
        const JOBS: usize = 5_000;
        let work = |mut seat: Seat<usize>| {
            let count = |total: &mut usize| {
                let before = *total;
                if before.is_multiple_of(500) {
                    thread::sleep(Duration::from_millis(2));
                }
                *total = before + 1;
                before
            };
            (Vec::from_iter((0..JOBS).map(|_| seat.run(count))), seat.take_jobs_run())
        };
        let threads =
            Vec::from_iter(Seat::all(0, 8).into_iter().map(|it| thread::spawn(move || work(it))));
        let (results, runs): (Vec<_>, Vec<_>) =
            threads.into_iter().map(|it| it.join().unwrap()).unzip();
        let mut all = results.concat();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..8 * JOBS));
        assert_eq!(runs.into_iter().sum::<usize>(), 8 * JOBS);
    }

    #[test]
    fn a_sleeping_waiters_job_is_run_by_the_holder() {
        let [mut first, mut second] = Seat::all((), 2).try_into().ok().unwrap();
        let table = first.table.clone();
        let waiter = first.run(|()| {
            let waiter = thread::spawn(move || second.run(|()| thread::current().id()));
            while !table.slots[1].0.is_asleep.load(SeqCst) {
                thread::yield_now();
            }
            waiter
        });
        assert_eq!(waiter.join().unwrap(), thread::current().id());
    }
}
