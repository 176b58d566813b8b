//! Niceness, for processes that share cores.
//!
//! In real life the control plane and the gateways have machines of their own, and VMs have cores
//! of their own. So here they go before the hosts' agents. Where that is not permitted, the hosts
//! step back instead.

use std::thread;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::{Options, Role};

/// With more processes than this on a machine, dozens may wait for each core at once.
pub(super) const CROWD: usize = 500;

/// The niceness of a machine's processes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Priorities {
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

    /// Gives this thread the priority of `role`.
    pub fn take_on(self, role: Role) {
        let is_host = role == Role::Host;
        let _ = setpriority_process(None, if is_host { self.hosts } else { self.first });
        if is_host && self.is_crowded {
            // The process that wakes a host is about to sleep. Preempting it would cost two more
            // context switches.
            let _ = meshgate_sys::wake_without_preempting();
        }
    }
}
