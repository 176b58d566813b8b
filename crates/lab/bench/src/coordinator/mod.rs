//! The coordinator, which runs only on machine 0. It loads the objects, chooses the start time,
//! makes the changes, and tells every machine what the API answered.

mod faults;
mod notifier;
mod progress;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::{join_all, join3};
use meshgate_guests::{Findings, ShardMap, lead_time};
use meshgate_launcher::{Cluster, Role};
use meshgate_workload::{HostIx, Micros, SECOND};
use tokio::sync::{SetOnce, watch};

use self::{faults::Watch, notifier::Notifier, progress::ProgressTable};
use crate::{
    api_driver::{ApiDriver, BalancedProject, WriteFlood},
    clock::Clock,
    link::{Down, Ending, Hub, Reports, Up},
    machine::shard_map,
    phases::{Phases, announce},
    results::{CoordinatorResult, MachineResult},
    site::Site,
};

/// How long the start time may take to reach every machine.
const START_MARGIN: Duration = Duration::from_millis(500);
/// How long to wait after the last acknowledgement: the 3 s that hosts have to apply it, and the
/// probers' last check.
const SETTLE: Micros = 7 * SECOND / 2;
const SYNCED_WRITES: u32 = 10;
const RELAY_BYTES: &str = "meshgate_relay_sent_bytes_total";

/// Coordinates a whole run, and returns every machine's result. `cluster` is machine 0's share.
pub(crate) async fn coordinate(
    site: &Site,
    hub: &Arc<Hub>,
    mut reports: Reports,
    cluster: &SetOnce<Cluster>,
    mut phases: Phases,
) -> Result<Vec<MachineResult>> {
    let (plan, fleet) = (&site.plan, &site.plan.spec.fleet);
    announce(&format!("starting the control plane and {} gateways", fleet.gateways));
    let threads = reports.gather("started", pick!(Up::Started { threads } => threads)).await?;
    phases.done("control plane and gateways started");

    let cluster = cluster.wait().await;
    let api_driver = Arc::new(ApiDriver::new(
        plan.clone(),
        cluster.admin().clone(),
        cluster.projects_members()?,
        cluster.public_network().await?,
    ));
    api_driver.load().await?;
    phases.done("objects loaded");
    hub.tell_all(Down::StartHosts);
    reports.gather("started its hosts", pick!(Up::HostsStarted => ())).await?;
    phases.done(&format!("{} hosts started", fleet.hosts));
    let floods = WriteFlood::prepare(plan, cluster.admin()).await?;
    let balanced = BalancedProject::prepare(site, cluster.admin()).await?;
    api_driver.await_hosts().await?;
    phases.done("hosts caught up");
    let start_and_load_s = hub.epoch.elapsed().as_secs_f64();

    let shard_map = shard_map(site, &threads);
    tell_ports(site, hub, &api_driver, &shard_map, &threads);
    reports.gather("attached its guests", pick!(Up::Attached => ())).await?;
    phases.done("guests attached");
    let start_steps_s = phases.taken.clone();

    let origin = hub.epoch.elapsed() + lead_time(plan) + START_MARGIN;
    hub.tell_all(Down::Origin(origin.as_micros() as Micros));
    let clock = Clock::starting_at(hub.epoch + origin);
    let notifier = Arc::new(Notifier::new(hub.clone(), plan.clone(), shard_map, clock));
    let board = watch::Sender::new(ProgressTable::new(site));
    let stage = Stage {
        site,
        hub,
        cluster,
        api_driver: &api_driver,
        notifier: &notifier,
        board: &board,
        clock,
    };
    let first_term = cluster.store_term().await;
    let floods = join_all(floods.into_iter().map(|flood| flood.play(cluster, clock)));
    let balancers = BalancedProject::play(balanced, cluster.admin(), clock);
    let ((outages, costs), floods, balancers) = tokio::select! {
        played = join3(stage.play(), floods, balancers) => played,
        error = progress::follow(&mut reports, hub, &board) => return Err(error),
        never = notifier.keep_up(site) => match never {},
        never = progress::show(&stage) => match never {},
    };

    phases.done("played");
    api_driver.journal.lock().floods = floods;
    api_driver.journal.lock().balancers = balancers;
    let acks = api_driver.journal.lock().acks.clone();
    hub.tell_all(Down::Ended(Ending { acks, outages: outages.clone() }));
    let hosts = site.layout.of_role(Role::Host).iter();
    let tunnels = hosts.map(|place| (plan.host_name(place.id.index as HostIx), place.address));
    let stored_tables = api_driver.check_history(tunnels.collect()).await;
    let unsynced = check_syncs(cluster, &api_driver).await;
    let store_elections = cluster.store_term().await.saturating_sub(first_term);
    phases.done("the API's history checked");
    let mut results =
        reports.gather("sent its result", pick!(Up::Result(result) => *result)).await?;
    phases.done("results gathered");
    results[0].coordinator = Some(CoordinatorResult {
        workload: site.workload.clone(),
        journal: std::mem::take(&mut api_driver.journal.lock()),
        start_and_load_s,
        start_steps_s,
        control_bytes: costs.control_bytes,
        store_watches: costs.store_watches,
        stored_tables,
        unsynced,
        store_elections,
        outages,
        victims: board.borrow().victims.clone(),
    });
    Ok(results)
}

/// A kill leaves the page cache alone, so it cannot show whether a write was synced. Writes that are
/// made one after another can share no sync, so a majority syncs once for each at least.
async fn check_syncs(cluster: &Cluster, api_driver: &ApiDriver) -> Findings {
    let (before, mut saved) = (cluster.store_syncs().await, 0);
    while saved < SYNCED_WRITES && api_driver.touch(saved).await {
        saved += 1;
    }
    let (after, members) = (cluster.store_syncs().await, cluster.layout().shape().store_replicas);
    // A member that has restarted meanwhile counts from 0 again.
    let rises = before
        .iter()
        .zip(&after)
        .map(|(before, after)| if after.1 < before.1 { f64::INFINITY } else { after.1 - before.1 });
    let (syncs, mut found) = (rises.sum::<f64>(), Findings::default());
    if before.len() == members
        && after.len() == members
        && syncs < f64::from(saved) * (members / 2 + 1) as f64
    {
        found.add(|| {
            format!("the store's {members} members synced {syncs} times in all for {saved} writes")
        });
    }
    found
}

fn tell_ports(
    site: &Site,
    hub: &Hub,
    api_driver: &ApiDriver,
    shard_map: &ShardMap,
    threads: &[u32],
) {
    let mut ports = vec![Vec::new(); site.machines()];
    for vm in 0..site.plan.spec.tenants.vms {
        for generator in shard_map.generators_of_vm(&site.plan, vm) {
            ports[generator as usize].extend(api_driver.port(vm).map(|port| (vm, port)));
        }
    }
    for (machine, ports) in ports.into_iter().enumerate() {
        hub.tell(machine, Down::Loaded { threads: threads.to_vec(), ports });
    }
}

/// All that the coordinator has at hand while the timeline runs.
struct Stage<'a> {
    site: &'a Site,
    hub: &'a Hub,
    cluster: &'a Cluster,
    api_driver: &'a Arc<ApiDriver>,
    notifier: &'a Arc<Notifier>,
    board: &'a watch::Sender<ProgressTable>,
    clock: Clock,
}

struct ControlCosts {
    control_bytes: u64,
    store_watches: u64,
}

impl Stage<'_> {
    /// Returns, with the times of the outages, when nothing is in flight anywhere.
    async fn play(&self) -> (Vec<crate::link::Span>, ControlCosts) {
        let faults = (0..self.site.plan.faults.len() as u32)
            .map(|fault| Watch { stage: self, fault }.keep());
        let changes = self.api_driver.play(self.clock, self.notifier.clone());
        let ((), outages, costs) = tokio::join!(changes, join_all(faults), self.control_costs());
        let outages: Vec<_> = outages.into_iter().flatten().collect();
        let last_ack = self.api_driver.journal.lock().acks.last().map(|ack| ack.at);
        let last = last_ack.max(self.board.borrow().last_fault_over());
        let last = last.max(outages.iter().map(|&(_, until)| until).max());
        self.clock.until(last.unwrap_or_default() + SETTLE).await;
        let _ = self.board.subscribe().wait_for(ProgressTable::all_idle).await;
        (outages, costs)
    }

    /// Adds up each second's rise, since a relay that is killed starts again from zero.
    async fn control_costs(&self) -> ControlCosts {
        let plan = &self.site.plan;
        let relays = self.site.layout.of_role(Role::Relay);
        let mut seen = vec![None; relays.len()];
        let mut control_bytes = 0;
        for at in (plan.warm_at..plan.end_at).step_by(SECOND as usize).chain([plan.end_at]) {
            self.clock.until(at).await;
            let readings = relays.iter().map(|relay| self.cluster.metric_of(relay, RELAY_BYTES));
            for (seen, sent) in seen.iter_mut().zip(join_all(readings).await) {
                if let Some(sent) = sent.map(|sent| sent as u64) {
                    control_bytes += seen
                        .replace(sent)
                        .map_or(0, |before| sent.checked_sub(before).unwrap_or(sent));
                }
            }
        }
        ControlCosts { control_bytes, store_watches: self.cluster.store_watches().await }
    }
}
