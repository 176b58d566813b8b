//! One machine's share of a run: its processes, its guests, its part in each fault, and its result.

mod applies;
mod arrivals;
mod attacker;
mod cgroup;
mod cores;
mod disk;
mod false_alarms;
mod faults;
mod meter;
mod share;
mod underlay;

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
pub(crate) use applies::{Applied, Applies};
pub(crate) use arrivals::{AllArrivals, Arrivals};
pub(crate) use cgroup::Cgroup;
pub(crate) use cores::{CoreTime, SystemLoad};
use meshgate_guests::{Config, Generator, GeneratorIx, ShardMap, TunnelHops};
use meshgate_launcher::{Cluster, Role};
use meshgate_workload::{Micros, SECOND, Victims};
pub(crate) use meter::{CpuUse, Footprint, GENERATOR};
pub(crate) use share::tidy;
use tokio::{sync::SetOnce, task::spawn_blocking};
pub(crate) use underlay::{Ping, Pings};

use self::faults::Downtime;
use crate::{
    Switch,
    clock::Clock,
    link::{Down, Ending, Spoke, Up},
    phases::Phases,
    report,
    results::{HeldTables, MachineResult},
    site::Site,
};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(500);
/// More machines than this report half as often.
const MACHINES_AT_FULL_RATE: usize = 250;
/// How long before a fault that hits the busiest agents the heartbeats say which those are.
const BUSIEST_NOTICE: Micros = 2 * SECOND;

/// The shard map, given each machine's number of threads.
pub(crate) fn shard_map(site: &Site, threads: &[u32]) -> ShardMap {
    let hosts = site.layout.of_role(Role::Host).iter();
    let generators: Vec<_> = hosts.map(|place| place.machine as GeneratorIx).collect();
    ShardMap::new(&site.plan, &generators, threads).balanced(&site.loads)
}

/// Plays this machine's share. `cluster` is set as soon as its processes run.
pub(crate) async fn play(
    site: &Arc<Site>,
    spoke: &Spoke,
    cluster: &SetOnce<Cluster>,
    cgroup: Option<&Cgroup>,
) -> Result<MachineResult> {
    let mut phases = Phases::of_machine(site);
    let _ = cluster.set(share::start(site).await?);
    let cluster = cluster.wait().await;
    let pinger = underlay::Pinger::bind(site)?;
    let bare_sync = measure_sync(site).await;
    spoke.say(Up::Started { threads: share::threads(site) });
    phases.done("all but the hosts started");
    spoke.expect(pick!(Down::StartHosts => ())).await?;
    phases.done("objects loaded");
    cluster.start_hosts().await?;
    cluster.schedule_own_threads();
    spoke.say(Up::HostsStarted);
    phases.done("its hosts started");
    let generator = attach_guests(site, cluster, spoke, &mut phases).await?;
    let counters_before = meter::counters(cluster).await;
    let epoch = spoke.measure_epoch().await?;
    spoke.say(Up::Attached);
    phases.done("guests attached");

    let origin = spoke.expect(pick!(Down::Origin(origin) => origin)).await?;
    let clock = Clock::starting_at(epoch.at + Duration::from_micros(origin));
    generator.begin(clock.origin);
    let measured = site.plan.warm_at..site.plan.end_at;
    let pings = spawn_blocking(move || pinger.run(clock, measured));
    let (attacker, attacked) = (attacker::Attacker::new(site, cluster), site.clone());
    let attacks = spawn_blocking(move || attacker.run(&attacked, clock));
    let timeline = async {
        tokio::try_join!(
            faults::inflict_all(site, cluster, spoke, clock),
            meter::cpu_use(&site.plan, cluster, cgroup, clock),
            meter::footprints(&site.plan, cluster, clock),
            async { Ok(SystemLoad::read(site, clock).await) },
            async { Ok(cores::wake_ups(&site.plan, cluster, clock).await) },
            async { Ok(false_alarms::count(&site.plan, cluster, clock).await) },
            async { Ok(Switch::measure(site, clock).await) },
            spoke.expect(pick!(Down::Ended(ending) => ending)),
        )
    };
    let (downtime, cpu, footprints, load, wake_ups, false_alarms, switch, ending) = tokio::select! {
        played = timeline => played?,
        never = send_heartbeats(site, spoke, &generator, clock) => match never {},
    };

    phases.done("played");
    let stats = spawn_blocking(move || generator.finish()).await?;
    let (applies, tunnel_hops) = read_logs(site, cluster, clock, ending, downtime).await?;
    phases.done("logs checked");
    let tables = HeldTables::new(cluster.digests().await);
    phases.done("tables read");
    let later = spoke.measure_epoch().await?;
    let drift = later.at.max(epoch.at) - later.at.min(epoch.at);
    let pss = cluster.pss_bytes().await?.into_iter().filter(|(id, _)| id.role.is_agent());
    let rss = cluster.rss_bytes().await?.into_iter().filter(|(id, _)| id.role.is_agent());
    Ok(MachineResult {
        run: site.fingerprint ^ origin,
        index: site.machine,
        machines: site.machines(),
        size: report::Machine { switch, ..share::size(site, cluster) },
        processes: share::processes(site),
        clock_error: epoch.error.max(later.error + drift).as_micros() as Micros,
        agent_pss_bytes: pss.map(|(_, bytes)| bytes).collect(),
        agent_rss_bytes: rss.map(|(_, bytes)| bytes).collect(),
        pings: pings.await?,
        attacks: attacks.await?,
        uncovered_sockets: faults::uncovered_sockets(site, cluster),
        tables,
        agents: site.own_agents().map(|(agent, _)| agent).collect(),
        load,
        wake_ups,
        bare_sync,
        false_alarms,
        counters: meter::counters(cluster).await.since(&counters_before),
        crashes: cluster.crashes(),
        coordinator: None,
        stats,
        tunnel_hops,
        applies,
        cpu,
        footprints,
    })
}

/// On a machine with a store member, before that is busy.
async fn measure_sync(site: &Site) -> Option<Micros> {
    site.layout.on_machine(site.machine).find(|place| place.id.role == Role::Store)?;
    let folder = share::folder(site);
    spawn_blocking(move || disk::bare_sync(&folder)).await.ok()?.ok()
}

async fn attach_guests(
    site: &Site,
    cluster: &Cluster,
    spoke: &Spoke,
    phases: &mut Phases,
) -> Result<Arc<Generator>> {
    let (threads, ports) =
        spoke.expect(pick!(Down::Loaded { threads, ports } => (threads, ports))).await?;
    phases.done("all hosts caught up");
    let config = Config {
        plan: site.plan.clone(),
        shard_map: shard_map(site, &threads),
        generator: site.machine as GeneratorIx,
        listen: (0..share::threads(site))
            .map(|nth| site.guests_address(nth))
            .collect::<Result<_>>()?,
        agents: site.agents().map(|place| place.edge()).collect(),
        ring_sockets: site
            .own_agents()
            .filter_map(|(agent, id)| Some((agent, cluster.launch(id)?.ring_socket.clone()?)))
            .collect(),
        ports,
    };
    let post = spoke.post();
    let generator = Arc::new(spawn_blocking(move || Generator::start(config, &post)).await??);
    spoke.deliver_to(generator.clone());
    Ok(generator)
}

async fn send_heartbeats(
    site: &Site,
    spoke: &Spoke,
    generator: &Generator,
    clock: Clock,
) -> Infallible {
    let mut next = Instant::now();
    loop {
        next += HEARTBEAT_PERIOD * site.thrift(MACHINES_AT_FULL_RATE).min(2);
        tokio::time::sleep_until(next.into()).await;
        let soon = clock.now()..clock.now() + BUSIEST_NOTICE;
        let mut faults = site.plan.faults.iter().filter(|fault| soon.contains(&fault.at));
        let ranking_due = faults.any(|fault| matches!(fault.victims, Victims::Busiest { .. }));
        let mut progress = generator.progress();
        if !ranking_due {
            progress.by_agent.clear();
        }
        spoke.say(Up::Heartbeat(progress));
    }
}

/// Reads each agent's apply log and capture of tunnel packets.
async fn read_logs(
    site: &Arc<Site>,
    cluster: &Cluster,
    clock: Clock,
    ending: Ending,
    downtime: Vec<Downtime>,
) -> Result<(Applies, TunnelHops)> {
    let (site, cluster, ended_at) = (site.clone(), cluster.clone(), clock.now());
    let read = move || {
        let mut checker = applies::Checker::new(&ending, ended_at, site.plan.spec.fleet.hosts);
        let mut tunnel_hops = TunnelHops::default();
        let tunnels: Vec<_> = site.agents().map(|place| place.address).collect();
        for (agent, id) in site.own_agents() {
            let downtime: Vec<_> =
                downtime.iter().filter(|down| down.victims.contains(&id)).collect();
            checker.check(agent, &id.to_string(), &cluster.apply_log(id)?, &downtime, |unix| {
                clock.at_unix(unix)
            });
            if let Some(capture) =
                cluster.launch(id).and_then(|launch| launch.tunnel_capture.as_ref())
            {
                let read = tunnel_hops.read(capture, agent, &tunnels);
                read.with_context(|| format!("cannot read {}", capture.display()))?;
            }
        }
        let mut applies = checker.finish();
        applies.arrivals.complete(&ending.acks, &cluster, clock);
        Ok((applies, tunnel_hops))
    };
    spawn_blocking(read).await?
}
