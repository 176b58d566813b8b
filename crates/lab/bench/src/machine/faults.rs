//! This machine's part in each fault of the plan.

use std::{collections::BTreeSet, fs, time::Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use meshgate_guests::Findings;
use meshgate_launcher::{self as launcher, Cluster, ProcessId, Role};
use meshgate_workload::{
    Fault, FaultKind, Victims,
    spec::{Disk, Target},
};

use crate::{
    clock::Clock,
    link::{Observation, Span, Spoke, Up},
    site::Site,
};

/// The tunnel's two, the way to the guests, and the probes of relays.
const AGENT_UDP_SOCKETS: usize = 4;

/// A time when some processes were down or cut off.
pub(super) struct Downtime {
    pub victims: Vec<ProcessId>,
    pub span: Span,
    pub lost_disk: bool,
    /// They only lost their own way to the relays. A peer carries such an agent's stream.
    pub is_cut: bool,
}

pub(super) async fn inflict_all(
    site: &Site,
    cluster: &Cluster,
    spoke: &Spoke,
    clock: Clock,
) -> Result<Vec<Downtime>> {
    let faults = &site.plan.faults;
    let aged = faults.iter().filter(|fault| fault.kind == FaultKind::Kill(Disk::Old));
    let mut aged: Vec<_> = aged.flat_map(|fault| possible_victims(site, &fault.victims)).collect();
    aged.sort();
    aged.dedup();
    clock.until(site.plan.warm_at).await;
    cluster.copy_disks(aged).await.context("cannot copy the disks that are to come back old")?;

    let play = async |(index, planned): (u32, &Fault)| {
        clock.until(planned.at).await;
        let victims = victims(site, spoke, index, &planned.victims).await;
        let began = clock.now();
        let done =
            inflict(cluster, planned.kind, victims.clone(), clock.instant(planned.until)).await;
        done.with_context(|| format!("cannot inflict fault {index}"))?;
        let ended = clock.now();
        spoke.say(Up::FaultOver { fault: index, at: ended });
        let victims = if matches!(planned.kind, FaultKind::Lose(_) | FaultKind::Delay(_)) {
            Vec::new()
        } else {
            victims
        };
        let lost_disk = matches!(planned.kind, FaultKind::Kill(Disk::Empty | Disk::Old));
        let is_cut = planned.kind == FaultKind::Cut;
        Ok(Downtime { victims, span: (began, ended), lost_disk, is_cut })
    };
    try_join_all((0..).zip(faults).map(&play)).await
}

async fn victims(site: &Site, spoke: &Spoke, fault: u32, planned: &Victims) -> Vec<ProcessId> {
    if !matches!(
        planned,
        Victims::Busiest { .. } | Victims::Control(Target::StoreLeader | Target::Zone)
    ) {
        return possible_victims(site, planned);
    }
    match spoke.observation(fault).await {
        Some(Observation::Busiest(agents)) => {
            agents.into_iter().map(|agent| site.process_of(agent)).collect()
        }
        // The worst case: the store's members are dealt to the zones so that the leader is in the lost one.
        Some(Observation::Leader(leader)) if *planned == Victims::Control(Target::Zone) => {
            let zones = site.plan.spec.fleet.zones as usize;
            let mut victims = possible_victims(site, planned);
            victims.retain(|id| id.role != Role::Store || id.index % zones == leader % zones);
            victims
        }
        Some(Observation::Leader(member)) => vec![Role::Store.at(member)],
        None => Vec::new(),
    }
}

/// Exact, except where only the running fleet can tell.
fn possible_victims(site: &Site, planned: &Victims) -> Vec<ProcessId> {
    let all = |role| site.layout.of_role(role).iter().map(|place| place.id);
    let minority = site.layout.shape().store_replicas / 2;
    match planned {
        Victims::Agents(agents) => agents.iter().map(|&agent| site.process_of(agent)).collect(),
        Victims::Busiest { among, .. } => {
            among.clone().map(|agent| site.process_of(agent)).collect()
        }
        Victims::Control(Target::StoreMinority) => all(Role::Store).take(minority).collect(),
        Victims::Control(Target::StoreMajority) => all(Role::Store).skip(minority).collect(),
        Victims::Control(Target::StoreAll | Target::StoreLeader) => all(Role::Store).collect(),
        Victims::Control(target @ (Target::ControlHalf | Target::ControlAll | Target::Zone)) => {
            all(Role::Api)
                .chain(all(Role::Relay))
                .filter(|id| site.plan.spec.fleet.hits_server(*target, id.index))
                .chain(all(Role::Store).filter(|_| *target == Target::Zone))
                .collect()
        }
        Victims::Control(Target::OneRelay) => vec![Role::Relay.at(0)],
        Victims::Control(Target::Hosts | Target::Gateways) => Vec::new(),
    }
}

/// Returns once it is over.
async fn inflict(
    cluster: &Cluster,
    kind: FaultKind,
    victims: Vec<ProcessId>,
    until: Instant,
) -> Result<()> {
    let fault = match kind {
        FaultKind::Slow(factor) => return cluster.slow(victims, factor, until).await,
        FaultKind::Kill(disk) => {
            let disk = match disk {
                Disk::Kept => launcher::Disk::Kept,
                Disk::Empty => launcher::Disk::Empty,
                Disk::Old => launcher::Disk::Old,
                Disk::Rebooted => launcher::Disk::Rebooted,
            };
            launcher::Fault::Kill { victims, disk }
        }
        FaultKind::Pause => launcher::Fault::Pause { victims },
        FaultKind::Delay(ms) => launcher::Fault::Delay { victims, ms },
        FaultKind::Cut => launcher::Fault::Cut { victims },
        FaultKind::Lose(share) => launcher::Fault::Lose { share },
    };
    cluster.begin(&fault).await?;
    tokio::time::sleep_until(until.into()).await;
    cluster.end(&fault).await
}

/// An agent injects a `lose` itself, on its tunnel. What it sent on a further socket would escape.
pub(super) fn uncovered_sockets(site: &Site, cluster: &Cluster) -> Findings {
    let mut found = Findings::default();
    let has_loss = site.plan.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Lose(_)));
    for (_, id) in site.own_agents().filter(|_| has_loss) {
        let count = cluster.pid(id).map_or(0, udp_sockets);
        if count > AGENT_UDP_SOCKETS {
            found.add(|| {
                format!(
                    "{id} has {count} UDP sockets, and a `lose` was written for {AGENT_UDP_SOCKETS}"
                )
            });
        }
    }
    found
}

fn udp_sockets(pid: u32) -> usize {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let udp = files.filter_map(|file| {
        let mut protocol = [0; 32];
        rustix::fs::getxattr(file.path(), "system.sockprotoname", &mut protocol[..]).ok()?;
        fs::read_link(file.path()).ok().filter(|_| protocol.starts_with(b"UDP"))
    });
    udp.collect::<BTreeSet<_>>().len()
}
