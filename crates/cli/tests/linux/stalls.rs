//! When each agent's workers were held up, by the kernel's word and not by the agent's.

use std::{
    collections::HashMap,
    fs,
    ops::Range,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::eventually;

/// A busy agent drops what may have waited longer than the first, and any agent must after the second.
/// They are the documents' figures, not the code's.
pub const MAX_WAIT: Duration = Duration::from_millis(100);
pub const MAX_AGE: Duration = Duration::from_secs(1);

const SAMPLE_GAP: Duration = Duration::from_millis(10);

/// Returns when every thread has stopped. SIGSTOP goes to one, and the others work on until that has had a core.
pub fn pause(pid: u32) {
    signal(pid, Signal::STOP);
    eventually("it has stopped", || threads(pid).all(|it| it.contains("State:\tT")));
}

pub fn resume(pid: u32) {
    signal(pid, Signal::CONT);
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The kernel's status of each.
fn threads(pid: u32) -> impl Iterator<Item = String> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.flat_map(|task| fs::read_to_string(task.path().join("status")))
}

/// Watches without waking anyone, until it is dropped.
pub struct Stalls(Arc<Mutex<Vec<Watched>>>);

struct Watched {
    pid: u32,
    /// The last two times at which each worker was seen asleep, by its name.
    asleep_at: HashMap<String, [Instant; 2]>,
    stalls: Vec<Range<Instant>>,
}

impl Stalls {
    pub fn watch() -> Self {
        let all = Arc::new(Mutex::new(Vec::new()));
        let shared = Arc::downgrade(&all);
        thread::spawn(move || {
            while let Some(all) = shared.upgrade() {
                all.lock().unwrap().iter_mut().for_each(Watched::sample);
                thread::sleep(SAMPLE_GAP);
            }
        });
        Self(all)
    }

    pub fn add(&self, pid: u32) {
        self.0.lock().unwrap().push(Watched { pid, asleep_at: HashMap::new(), stalls: Vec::new() });
    }

    /// Whether the `nth` process was held up at any point of that time.
    pub fn any_during(&self, nth: usize, time: &Range<Instant>) -> bool {
        let stalls = &self.0.lock().unwrap()[nth].stalls;
        stalls.iter().any(|stall| stall.start <= time.end && time.start <= stall.end)
    }
}

impl Watched {
    /// A worker takes a frame to have waited since its previous turn began, and sleeps after each turn.
    /// So nothing is overdue unless it has gone for [`MAX_WAIT`] without being seen asleep twice.
    fn sample(&mut self) {
        let before = Instant::now();
        for status in threads(self.pid).filter(|it| it.starts_with("Name:\tworker-")) {
            let name = status.lines().next().unwrap().to_owned();
            let asleep_at = self.asleep_at.entry(name).or_insert([before; 2]);
            if status.contains("State:\tS") {
                let turns = asleep_at[0]..Instant::now();
                if turns.end - turns.start > MAX_WAIT {
                    self.stalls.push(turns);
                }
                *asleep_at = [asleep_at[1], before];
            }
        }
    }
}
