//! Keeps the cores well shared while a workload runs.

use anyhow::Result;

use super::{Cluster, Member};
use crate::process::blocking;
use crate::scheduling::Usage;
use crate::{Role, Scheduling};

impl Cluster {
    /// What is in use, which may be less than was asked for.
    pub fn scheduling(&self) -> Scheduling {
        self.0.scheduler.scheduling()
    }

    /// How many cores the hosts have to themselves now.
    pub fn host_cores(&self) -> usize {
        self.0.scheduler.host_cores()
    }

    /// Gives this program the control plane's cores and priority, for when it emulates the VMs.
    pub fn schedule_own_threads(&self) {
        self.0.scheduler.adopt_own_threads();
    }

    /// Makes room for whatever was busy between the last two readings of
    /// [`cpu_time`](Self::cpu_time), which should be taken once per second.
    pub async fn rebalance(&self) -> Result<()> {
        let cluster = self.clone();
        blocking(move || {
            let usage = |member: &Member| {
                let (process, host) = (member.process.lock(), member.place.id.index);
                Some(Usage { host, pid: process.pid()?, cores: process.cores })
            };
            let (hosts, others): (Vec<_>, Vec<_>) =
                cluster.members().partition(|member| member.place.id.role == Role::Host);
            let hosts: Vec<_> = hosts.into_iter().filter_map(usage).collect();
            let relays = others.iter().filter(|member| member.place.id.role == Role::Relay);
            let relays = Vec::from_iter(relays.filter_map(|member| member.process.lock().pid()));
            let others = others.iter().flat_map(|member| member.process.lock().family());
            let others: Vec<_> = others.chain([std::process::id()]).collect();
            cluster.0.scheduler.rebalance(&hosts, &others);
            cluster.0.scheduler.spread_relays(&relays);
            Ok(())
        })
        .await
    }
}
