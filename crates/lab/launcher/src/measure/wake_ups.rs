//! How processes spend their turns on a core, and how long they wait for each.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::procfs;
use crate::{Cluster, Role};

/// Reading thousands of processes would take long enough to disturb them.
const MAX_SAMPLED: usize = 128;

/// The kernel's totals for some processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WakeUps {
    /// How often a thread got a core.
    pub count: u64,
    /// How long they ran, in nanoseconds.
    pub ran_ns: u64,
    /// How long they were ready, and had no core.
    pub waited_ns: u64,
    /// How many of the kernel's ticks found them in their own code.
    pub user_ticks: u64,
    /// And in the kernel's.
    pub kernel_ticks: u64,
}

impl WakeUps {
    /// Combines each total with `other`'s.
    pub fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            count: combine(self.count, other.count),
            ran_ns: combine(self.ran_ns, other.ran_ns),
            waited_ns: combine(self.waited_ns, other.waited_ns),
            user_ticks: combine(self.user_ticks, other.user_ticks),
            kernel_ticks: combine(self.kernel_ticks, other.kernel_ticks),
        }
    }
}

impl Cluster {
    /// The totals of an even sample of each role's processes on this machine, by process id. This blocks.
    pub fn wake_ups(&self) -> BTreeMap<(Role, u32), WakeUps> {
        let mut by_role = BTreeMap::<_, Vec<_>>::new();
        self.members().for_each(|it| by_role.entry(it.place.id.role).or_default().push(it));
        let mut found = BTreeMap::new();
        for (role, members) in by_role {
            for member in members.iter().step_by(members.len().div_ceil(MAX_SAMPLED)) {
                let family = member.process.lock().family();
                found.extend(family.into_iter().map(|pid| ((role, pid), procfs::wake_ups(pid))));
            }
        }
        found
    }
}
