//! Runs whose results depend on time, on a machine that may be busy.

use std::{
    fs,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const MOST_RUNS: usize = 6;

/// A busy agent drops what has waited for this long.
const STALL: Duration = Duration::from_millis(100);

/// Plays a run, while no other test does. What no lack of CPU explains, `play` asserts.
/// It returns the other failures, and those count unless the kernel kept a bystander from running meanwhile.
#[track_caller]
pub fn unless_starved(play: impl Fn() -> anyhow::Result<()>) {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock().unwrap_or_else(PoisonError::into_inner);
    for _ in 0..MOST_RUNS {
        let is_over = Over(Arc::default());
        let flag = is_over.0.clone();
        let bystander = thread::spawn(move || is_starved(&flag));
        let Err(failure) = play() else { return };
        drop(is_over);
        assert!(bystander.join().unwrap(), "{failure:#}");
        println!("this run was starved, and does not count: {failure:#}");
    }
    panic!("every run was starved, and failed");
}

struct Over(Arc<AtomicBool>);

impl Drop for Over {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Whether a thread that works for a tenth of the time stood still, or waited for a core for longer than it had one.
fn is_starved(is_over: &AtomicBool) -> bool {
    let times = || {
        let line = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        let mut nanos = line.split(' ').map(|it| Duration::from_nanos(it.parse().unwrap()));
        [(); 2].map(|()| nanos.next().unwrap())
    };
    let (work, rest) = (Duration::from_millis(4), Duration::from_millis(36));
    while !is_over.load(Relaxed) {
        let (began, [ran, _]) = (Instant::now(), times());
        while times()[0] < ran + work {}
        thread::sleep(rest);
        if began.elapsed() > work + rest + STALL {
            return true;
        }
    }
    let [ran, waited] = times();
    waited > ran
}
