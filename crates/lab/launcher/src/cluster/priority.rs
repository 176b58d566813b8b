//! Raises the scheduling priority of the generator and of busy hosts while a workload runs.

use std::time::Duration;

use anyhow::Result;

use super::Cluster;
use crate::Role;
use crate::process::blocking;

/// A host that uses more CPU than this in a second is busy. Most use a tenth of it.
const BUSY: Duration = Duration::from_millis(30);

impl Cluster {
    /// Gives this program the control plane's priority, for when it emulates the VMs.
    pub fn prioritise_own_threads(&self) {
        let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let ids = threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok());
        ids.for_each(|id| self.0.priorities.prioritise(id));
    }

    /// Gives the control plane's priority to the hosts that have been busy since the last reading
    /// of [`cpu_time`](Self::cpu_time), which should be taken once per second.
    ///
    /// A scheduler shares a core equally, so a host with a thousand times another's packets would
    /// fall seconds behind. On a machine of its own it would not.
    pub async fn prioritise_busy_hosts(&self) -> Result<()> {
        let cluster = self.clone();
        blocking(move || {
            for member in cluster.members().filter(|member| member.place.id.role == Role::Host) {
                let process = member.process.lock();
                if let Some(pid) = process.pid().filter(|_| process.last_rise > BUSY) {
                    cluster.0.priorities.prioritise(pid);
                }
            }
            Ok(())
        })
        .await
    }
}
