//! Scheduling priorities.
//!
//! In real life the control plane has machines of its own. Here it shares cores with thousands
//! of agents, so it goes first. Where that is not permitted, the agents step back instead.

use std::sync::LazyLock;
use std::thread;

use rustix::process::{getpriority_process, setpriority_process};

use crate::Role;

const NICE_STEP: i32 = 10;

static MAY_RAISE: LazyLock<bool> =
    LazyLock::new(|| thread::spawn(|| add_nice(-NICE_STEP).is_ok()).join().unwrap_or(false));

/// Runs `spawn` so that the process which it starts has `role`'s priority from its first moment.
///
/// On Linux niceness belongs to a thread, and a child inherits it. So a short-lived thread takes
/// it on, which needs no hook between fork and exec, and leaves the launcher as it was.
pub(super) fn with_priority_of<T: Send>(role: Role, spawn: impl FnOnce() -> T + Send) -> Option<T> {
    let step = match (role.is_agent(), *MAY_RAISE) {
        (false, true) => -NICE_STEP,
        (true, false) => NICE_STEP,
        _ => return Some(spawn()),
    };
    let adjusted = move || {
        let _ = add_nice(step);
        spawn()
    };
    thread::scope(|scope| scope.spawn(adjusted).join().ok())
}

fn add_nice(step: i32) -> rustix::io::Result<()> {
    setpriority_process(None, getpriority_process(None)? + step)
}
