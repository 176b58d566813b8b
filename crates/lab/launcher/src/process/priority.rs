//! Scheduling priorities.
//!
//! In real life the control plane and the gateways have machines of their own, and VMs have cores
//! of their own. Here they share cores with thousands of hosts' agents, so they go first. Where
//! that is not permitted, the hosts step back instead.

use std::thread;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::{Options, Role};

/// With more processes than this on a machine, dozens may wait for each core at once.
const CROWD: usize = 500;

/// The niceness of a machine's processes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Priorities {
    first: i32,
    hosts: i32,
    is_crowded: bool,
}

impl Priorities {
    pub fn of(options: &Options) -> Self {
        let is_crowded = options.layout.on_machine(options.machine).count() > CROWD;
        let step = if is_crowded { 19 } else { 10 };
        let own = getpriority_process(None).unwrap_or_default();
        let attempt = thread::spawn(move || setpriority_process(None, own - step).is_ok());
        let first = if attempt.join().unwrap_or(false) { own - step } else { own };
        Self { first, hosts: first + step, is_crowded }
    }

    /// Puts a thread among those who go first, if that is permitted.
    pub fn prioritise(self, thread: u32) {
        let _ = setpriority_process(Pid::from_raw(thread.cast_signed()), self.first);
    }

    /// Runs `spawn` so that the process which it starts has `role`'s priority from its first
    /// moment.
    ///
    /// On Linux niceness belongs to a thread, and a child inherits it. So a short-lived thread
    /// takes it on, which needs no hook between fork and exec, and leaves the launcher as it was.
    pub fn spawn<T: Send>(self, role: Role, spawn: impl FnOnce() -> T + Send) -> Option<T> {
        let adjusted = move || {
            let is_host = role == Role::Host;
            let _ = setpriority_process(None, if is_host { self.hosts } else { self.first });
            if is_host && self.is_crowded {
                // The process that wakes a host is about to sleep. Preempting it would cost two
                // more context switches.
                let _ = meshgate_sys::wake_without_preempting();
            }
            spawn()
        };
        thread::scope(|scope| scope.spawn(adjusted).join().ok())
    }
}
