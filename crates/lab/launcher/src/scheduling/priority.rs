//! Niceness, for processes that share cores.
//!
//! In real life the control plane and the gateways have machines of their own, and VMs have cores
//! of their own. So here they go before the hosts' agents. Where that is not permitted, the hosts
//! step back instead. Among themselves the hosts are weighted by their load, so that full cores delay all alike.
//! With equal weights the busiest would fall seconds behind, while the rest noticed nothing.

use std::thread;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::{Options, Role};

/// With more processes than this on a machine, dozens may wait for each core at once.
pub(super) const CROWD: usize = 500;

/// A host that uses no more than this has the least weight.
const QUIET_CORES: f64 = 0.003;

/// The factor between the weights of two neighbouring levels of niceness.
const LEVEL_WEIGHT: f64 = 1.25;

const NICEST: i32 = 19;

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
        // On many machines, the hosts must also leave room for whatever carries a machine's traffic.
        let is_spread = !is_crowded && options.layout.shape().hosts > CROWD;
        Self { first, hosts: if is_spread { NICEST } else { first + step }, is_crowded }
    }

    /// Puts a thread among those who go first, if that is permitted.
    pub fn prioritise(self, thread: u32) {
        let _ = setpriority_process(Pid::from_raw(thread.cast_signed()), self.first);
    }

    /// Weights a host by the cores that it has used in the last second, if that is permitted.
    pub fn weigh(self, host: u32, cores: f64) {
        let pid = Pid::from_raw(host.cast_signed());
        let present = getpriority_process(pid).unwrap_or(self.hosts);
        let _ = setpriority_process(pid, self.next_niceness(present, cores));
    }

    /// A weight falls only slowly, since a host that has been kept from running has used little.
    fn next_niceness(self, present: i32, cores: f64) -> i32 {
        let levels = (cores / QUIET_CORES).max(1.0).log(LEVEL_WEIGHT).round() as i32;
        (self.hosts - levels).min(present + 1).max(self.first)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_weight_follows_its_load_up_at_once_and_down_slowly() {
        let priorities = Priorities { first: -10, hosts: NICEST, is_crowded: false };
        let from = |present| [0.0, 0.03, 0.3, 4.0].map(|it| priorities.next_niceness(present, it));
        assert_eq!((from(NICEST), from(0)), ([19, 9, -2, -10], [1, 1, -2, -10]));
    }
}
