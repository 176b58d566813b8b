//! Killing, pausing, slowing and cutting off processes, and losing their datagrams.
//!
//! Faults may overlap. Each process has a count of the faults of each kind that it is under, and
//! its state is reconciled with those counts. For example, an agent that restarts during a cut is
//! cut off again.

mod disk;
mod network;
mod silence;
mod slow;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use meshgate_wire::admin::Query;
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};

pub use disk::Disk;
pub(crate) use network::Network;
pub use silence::Silence;

use crate::cluster::Member;
use crate::process::{blocking, in_parallel};
use crate::{Cluster, Place, ProcessId, Role};

/// A kill waits no longer than this for its victim's last counters.
const LAST_COUNTERS_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a restarted agent may take to open its admin socket.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Something that goes wrong for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// SIGKILL, and in the end a restart.
    Kill {
        /// The processes.
        victims: Vec<ProcessId>,
        /// What they restart with.
        disk: Disk,
    },
    /// SIGSTOP, and in the end SIGCONT.
    Pause {
        /// The processes.
        victims: Vec<ProcessId>,
    },
    /// Silence between the victims and the store, API servers and relays. It needs
    /// [`agent_faults`](crate::Options::agent_faults) or
    /// [`control_cuts`](crate::Options::control_cuts).
    Cut {
        /// The processes.
        victims: Vec<ProcessId>,
    },
    /// What these agents send to others leaves late. It needs [`agent_faults`](crate::Options::agent_faults).
    Delay {
        /// The agents.
        victims: Vec<ProcessId>,
        /// The delay wanders between these milliseconds.
        ms: [u32; 2],
    },
    /// Datagrams between agents are lost. It needs [`agent_faults`](crate::Options::agent_faults).
    Lose {
        /// The chance for each.
        share: f64,
    },
}

/// The faults that one process is under.
#[derive(Debug, Default)]
pub(crate) struct Conditions {
    kills: u32,
    pauses: u32,
    cuts: u32,
    /// While a store member's machine is off.
    silence: Option<Silence>,
    /// The latest counts.
    delays: Vec<[u32; 2]>,
    /// What the running agent was last told.
    told_cut: bool,
    told_loss: f64,
    told_delay: Option<[u32; 2]>,
}

impl Conditions {
    pub fn is_running(&self) -> bool {
        self.kills == 0 && self.pauses == 0
    }
}

fn count(faults: &mut u32, on: bool) {
    *faults = if on { *faults + 1 } else { faults.saturating_sub(1) };
}

impl Cluster {
    /// Begins this machine's part of a fault. Give every machine the same one, with all victims.
    pub async fn begin(&self, fault: &Fault) -> Result<()> {
        self.set(fault, true).await
    }

    /// Ends this machine's part of a fault that was begun.
    pub async fn end(&self, fault: &Fault) -> Result<()> {
        self.set(fault, false).await
    }

    /// Takes the copies that [`Disk::Old`] brings back, of those of `ids` that are on this
    /// machine. Each process is stopped meanwhile, so that its copy is of one moment.
    pub async fn copy_disks(&self, ids: Vec<ProcessId>) -> Result<()> {
        let cluster = self.clone();
        blocking(move || in_parallel(&cluster.local(&ids), |member| member.copy_disk())).await
    }

    fn local(&self, ids: &[ProcessId]) -> Vec<&Member> {
        ids.iter().filter_map(|&id| self.member(id)).collect()
    }

    async fn set(&self, fault: &Fault, on: bool) -> Result<()> {
        let victims = match fault {
            Fault::Kill { victims, .. }
            | Fault::Pause { victims }
            | Fault::Delay { victims, .. } => victims,
            Fault::Cut { victims } => {
                for &id in victims.iter().filter(|id| !id.role.is_agent()) {
                    ensure!(self.options().control_cuts, "this cluster cannot cut off {id}");
                    self.network().set_cut(id, on);
                }
                victims
            }
            Fault::Lose { share } => {
                self.network().set_loss(*share, on);
                let results = self.for_each_agent(|member| self.set_on(member, fault, on)).await;
                return results.into_iter().collect();
            }
        };
        let mut tasks = Vec::new();
        for member in self.local(victims) {
            tasks.push(self.set_on(member, fault, on));
        }
        join_all(tasks).await.into_iter().collect()
    }

    async fn set_on(&self, member: &Member, fault: &Fault, on: bool) -> Result<()> {
        let mut conditions = member.conditions.lock().await;
        // It may be between two slices of a `slow`, which leaves it alone while this is held.
        member.process.lock().signal(conditions.signal());
        match fault {
            Fault::Kill { disk, .. } if on => self.kill(member, &mut conditions, *disk).await?,
            Fault::Kill { disk, .. } => self.restart(member, &mut conditions, *disk).await?,
            Fault::Pause { .. } => count(&mut conditions.pauses, on),
            Fault::Cut { .. } => count(&mut conditions.cuts, on),
            Fault::Delay { ms, .. } if on => conditions.delays.push(*ms),
            Fault::Delay { ms, .. } => _ = conditions.delays.extract_if(.., |it| it == ms).next(),
            Fault::Lose { .. } => {}
        }
        if matches!(fault, Fault::Kill { .. } | Fault::Pause { .. }) {
            member.process.lock().signal(conditions.signal());
        }
        if member.place.id.role.is_agent() && conditions.is_running() {
            member.tell_faults(&mut conditions, self.network().loss()).await?;
        }
        Ok(())
    }

    async fn kill(&self, member: &Member, conditions: &mut Conditions, disk: Disk) -> Result<()> {
        if conditions.is_running() {
            let _ = tokio::time::timeout(LAST_COUNTERS_TIMEOUT, member.read_counters()).await;
        }
        member.totals.lock().close_life();
        conditions.kills += 1;
        (conditions.told_cut, conditions.told_loss, conditions.told_delay) = (false, 0.0, None);
        self.blocking_on(member, move |_, member| {
            member.process.lock().kill();
            member.launch.runtime_dir.iter().for_each(|runtime| disk.drop_running_state(runtime));
            disk.lose_memory(&member.launch)?;
            member.launch.data_dir.iter().try_for_each(|data| disk.install(data))
        })
        .await?;
        let Place { id, address, .. } = member.place;
        if id.role == Role::Store && disk == Disk::Rebooted && conditions.silence.is_none() {
            conditions.silence = Some(blocking(move || Ok(Silence::at(address)?)).await?);
        }
        Ok(())
    }

    async fn restart(
        &self,
        member: &Member,
        conditions: &mut Conditions,
        disk: Disk,
    ) -> Result<()> {
        count(&mut conditions.kills, false);
        if conditions.kills == 0 && member.pid().is_none() {
            conditions.silence = None;
            // A member's rollback guard is written some time after its death.
            if !member.place.id.role.is_agent() {
                disk.lose_memory(&member.launch)?;
            }
            // If it were cut off through its admin socket after starting, it might reach a relay
            // first.
            conditions.told_cut = member.place.id.role.is_agent() && conditions.cuts > 0;
            let flags: &[&str] = if conditions.told_cut { &["--start-cut"] } else { &[] };
            self.blocking_on(member, move |cluster, member| cluster.spawn(member, flags)).await?;
        }
        Ok(())
    }

    async fn blocking_on(
        &self,
        member: &Member,
        work: impl FnOnce(&Self, &Member) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (cluster, id) = (self.clone(), member.place.id);
        blocking(move || cluster.member(id).map_or(Ok(()), |member| work(&cluster, member))).await
    }
}

impl Conditions {
    fn signal(&self) -> Signal {
        if self.pauses > 0 { Signal::SIGSTOP } else { Signal::SIGCONT }
    }
}

impl Member {
    fn copy_disk(&self) -> Result<()> {
        let Some(data) = &self.launch.data_dir else { return Ok(()) };
        let conditions = self.conditions.blocking_lock();
        self.process.lock().freeze();
        let copied = disk::take_copy(data);
        self.process.lock().signal(conditions.signal());
        copied
    }

    async fn tell_faults(&self, conditions: &mut Conditions, loss: f64) -> Result<()> {
        let cut = conditions.cuts > 0;
        if conditions.told_cut != cut {
            self.insist(&Query::Cut { on: cut, spares_peers: true }).await?;
            conditions.told_cut = cut;
        }
        let ms = conditions.delays.last().copied();
        if conditions.told_delay != ms {
            self.insist(&Query::Delay { ms }).await?;
            conditions.told_delay = ms;
        }
        if conditions.told_loss != loss {
            self.insist(&Query::Lose { share: loss }).await?;
            conditions.told_loss = loss;
        }
        Ok(())
    }

    async fn insist(&self, query: &Query) -> Result<()> {
        let deadline = Instant::now() + ADMIN_TIMEOUT;
        loop {
            match self.ask(query).await {
                Ok(_) => return Ok(()),
                Err(error) if Instant::now() > deadline => return Err(error.context(self.place.id)),
                Err(_) => tokio::time::sleep(Duration::from_millis(2)).await,
            }
        }
    }
}
