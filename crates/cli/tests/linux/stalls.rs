//! When each agent's packet thread was held up, by the kernel's word and not by the agent's.

use std::{
    fs,
    ops::Range,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

/// A busy agent drops what may have waited longer than the first, and any agent must after the second.
/// They are the documents' figures, not the code's.
pub const MAX_WAIT: Duration = Duration::from_millis(100);
pub const MAX_AGE: Duration = Duration::from_secs(1);

const SAMPLE_GAP: Duration = Duration::from_millis(10);

/// Watches without waking anyone, until it is dropped.
pub struct Stalls(Arc<Mutex<Vec<Watched>>>);

struct Watched {
    pid: u32,
    /// How often it had gone to sleep when it was last seen to, and the last two times of that.
    sleeps: u64,
    asleep_at: [Instant; 2],
    stalls: Vec<Range<Instant>>,
}

impl Stalls {
    pub fn watch(pids: &[u32]) -> Self {
        let asleep_at = [Instant::now(); 2];
        let watch = |&pid| Watched { pid, sleeps: 0, asleep_at, stalls: Vec::new() };
        let all = Arc::new(Mutex::new(Vec::from_iter(pids.iter().map(watch))));
        let shared = Arc::downgrade(&all);
        thread::spawn(move || {
            while let Some(all) = shared.upgrade() {
                all.lock().unwrap().iter_mut().for_each(|it| _ = it.sample());
                thread::sleep(SAMPLE_GAP);
            }
        });
        Self(all)
    }

    /// Whether the `nth` process was held up at any point of that time.
    pub fn any_during(&self, nth: usize, time: &Range<Instant>) -> bool {
        let stalls = &self.0.lock().unwrap()[nth].stalls;
        stalls.iter().any(|stall| stall.start <= time.end && time.start <= stall.end)
    }
}

impl Watched {
    /// An agent with devices wakes every 20 ms, and takes a frame to have waited since its previous turn
    /// began. So nothing is overdue unless two turns, with their sleeps, have taken over [`MAX_WAIT`].
    fn sample(&mut self) -> Option<()> {
        let before = Instant::now();
        let status = fs::read_to_string(format!("/proc/{0}/task/{0}/status", self.pid)).ok()?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let sleeps = field("voluntary_ctxt_switches:")?.parse().ok()?;
        if field("State:")?.starts_with('S') && sleeps != self.sleeps {
            let turns = self.asleep_at[0]..Instant::now();
            if turns.end - turns.start > MAX_WAIT {
                self.stalls.push(turns);
            }
            (self.sleeps, self.asleep_at) = (sleeps, [self.asleep_at[1], before]);
        }
        Some(())
    }
}
