//! Scheduling priorities.
//!
//! In real life the control plane and the gateways have machines of their own, and VMs have cores
//! of their own. Here they share cores with thousands of hosts' agents, so they go first. Where
//! that is not permitted, the hosts step back instead.

use std::sync::LazyLock;
use std::thread;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::Role;

const NICE_STEP: i32 = 19;

/// The niceness of those who go first. The hosts' is one step more.
static FIRST: LazyLock<i32> = LazyLock::new(|| {
    let own = getpriority_process(None).unwrap_or_default();
    let attempt = thread::spawn(move || setpriority_process(None, own - NICE_STEP).is_ok());
    if attempt.join().unwrap_or(false) { own - NICE_STEP } else { own }
});

/// Gives this program the control plane's priority, for when it plays the VMs.
pub fn go_before_agents() {
    let first = *FIRST;
    for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let id = thread.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        let _ = setpriority_process(id, first);
    }
}

/// Runs `spawn` so that the process which it starts has `role`'s priority from its first moment.
///
/// On Linux niceness belongs to a thread, and a child inherits it. So a short-lived thread takes
/// it on, which needs no hook between fork and exec, and leaves the launcher as it was.
pub(super) fn with_priority_of<T: Send>(role: Role, spawn: impl FnOnce() -> T + Send) -> Option<T> {
    let nice = *FIRST + if role == Role::Host { NICE_STEP } else { 0 };
    let adjusted = move || {
        let _ = setpriority_process(None, nice);
        if role == Role::Host {
            // Whoever wakes a host is about to sleep. Interrupting it costs two more switches.
            let _ = meshgate_sys::wake_without_preempting();
        }
        spawn()
    };
    thread::scope(|scope| scope.spawn(adjusted).join().ok())
}
