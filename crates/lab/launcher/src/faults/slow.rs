//! Starving processes of CPU. Signals do it without root or cgroups, and also on an idle machine,
//! where a lower priority would change nothing.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::process::blocking;
use crate::{Cluster, ProcessId};

/// How long a victim may run each time. A scheduler gives a process on a crowded core about this.
const SLICE: Duration = Duration::from_millis(2);

impl Cluster {
    /// Lets those of `victims` that are on this machine run for one part in `factor` of the time,
    /// and returns at `until`. A kill or a pause of the same process takes precedence.
    pub async fn slow(&self, victims: Vec<ProcessId>, factor: f64, until: Instant) -> Result<()> {
        let cluster = self.clone();
        blocking(move || {
            let members = cluster.local(&victims);
            let signal = |signal| {
                for member in &members {
                    let conditions = member.conditions.try_lock().ok().filter(|it| it.is_running());
                    conditions.iter().for_each(|_held| member.process.lock().signal(signal));
                }
            };
            while !members.is_empty() && Instant::now() < until {
                signal(Signal::SIGSTOP);
                sleep(SLICE.mul_f64((factor - 1.0).max(0.0)).min(until - Instant::now()));
                signal(Signal::SIGCONT);
                sleep(SLICE);
            }
            for member in &members {
                let conditions = member.conditions.blocking_lock();
                member.process.lock().signal(conditions.signal());
            }
            Ok(())
        })
        .await?;
        tokio::time::sleep_until(until.into()).await;
        Ok(())
    }
}
