//! Processes that a test freezes.

use std::fs;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(90);

/// Returns once a SIGSTOP has taken effect. It goes to one thread, and the others work on until that one
/// has had a core.
pub fn await_stop(pid: i32) {
    let began = Instant::now();
    let is_still = |it: &String| it.contains("State:\tT") || it.contains("State:\tZ");
    loop {
        let threads = of_each_thread(pid, "status");
        if threads.is_empty() || threads.iter().any(is_still) {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "process {pid} never stopped");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The ids of a process's children.
pub fn children(pid: i32) -> Vec<i32> {
    of_each_thread(pid, "children").join(" ").split_whitespace().flat_map(str::parse).collect()
}

fn of_each_thread(pid: i32, file: &str) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.flat_map(|it| fs::read_to_string(it.path().join(file))).collect()
}
