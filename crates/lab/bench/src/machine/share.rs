//! Starting and describing this machine's share of the cluster, and clearing up after it.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use meshgate_guests::ShardMap;
use meshgate_launcher::{Cluster, Load, Options, Role, Scheduling};
use meshgate_workload::{FaultKind, Plan, TenantIx, Victims, spec::Caller};

use crate::{api_driver::project_of, args::VmTransport, clock::seconds, report, site::Site};

/// About how many tunnel packets the whole fleet captures, to look for loops in.
const CAPTURED_PACKETS: f64 = 300_000.0;
const PACKETS_PER_CONNECTION: f64 = 7.0;
/// Packets are sampled by a 16-bit field.
const SPARSEST_SAMPLE: u32 = 1 << 14;
/// With many machines, outside servers reach the gateways by UDP and not by rings.
const NETWORK_OVERHEAD: f64 = 1.5;
/// Each thread takes one of the lab's ports.
const MAX_THREADS: u32 = 32;
const MEMBERS_QUOTAS: &str = "public_address=-1,port=-1,security_group_rule=-1,store_mib=-1";
/// A timed change's probes take as much of a thread as this many connections.
const CONNECTIONS_PER_TIMED_CHANGE: f64 = 180.0;

/// The hosts are left for later.
pub(super) async fn start(site: &Site) -> Result<Cluster> {
    let dir = folder(site);
    if dir.exists() {
        fs::remove_dir_all(&dir).with_context(|| format!("cannot clear {}", dir.display()))?;
    }
    let mut cuts = site.plan.faults.iter().filter(|fault| fault.kind == FaultKind::Cut);
    let has_members = site.plan.spec.churn.caller == Caller::Member;
    // As an operator would for tenants of this size.
    let quotas = if has_members { MEMBERS_QUOTAS } else { "public_address=-1" };
    let options = Options {
        machine: site.machine,
        rings: site.args.vm_transport == VmTransport::Ring,
        apply_logs: true,
        commit_logs: true,
        capture_sample: Some(capture_sample(&site.plan)),
        agent_faults: !site.plan.faults.is_empty(),
        control_cuts: cuts.any(|fault| matches!(fault.victims, Victims::Control(_))),
        auto_give_up: site.plan.faults.iter().any(|it| it.is_power_cut()),
        hold_down_ms: Some(site.plan.spec.fleet.hold_down_ms),
        key_lifetime_s: Some(site.plan.spec.fleet.key_lifetime_s),
        projects: if has_members {
            (0..site.plan.tenants.len() as TenantIx).map(project_of).collect()
        } else {
            Vec::new()
        },
        api_flags: [vec![format!("--default-quotas={quotas}")], site.args.api_flags.clone()]
            .concat(),
        scheduling: site
            .args
            .scheduling
            .unwrap_or_else(|| Scheduling::suiting(&site.layout, site.machine, site.cores)),
        load: Load {
            connections_per_s: peak_connections_per_s(&site.plan),
            host_shares: site.loads.clone(),
        },
        ..Options::new(site.layout.clone(), dir, site.secret())?
    };
    Cluster::start_without_hosts(options).await
}

/// Removes the store's disks and the keys. What the processes logged is kept.
pub(crate) fn tidy(site: &Site) {
    let dir = folder(site);
    let entries = |dir| fs::read_dir(dir).into_iter().flatten().flatten();
    for entry in entries(dir.clone()).filter(|entry| entry.file_name() != "logs") {
        let _ = fs::remove_dir_all(entry.path()).or_else(|_| fs::remove_file(entry.path()));
    }
    for log in entries(dir.join("logs")) {
        if log.metadata().is_ok_and(|about| about.len() == 0) {
            let _ = fs::remove_file(log.path());
        }
    }
}

pub(super) fn folder(site: &Site) -> PathBuf {
    let parent = site.args.work_dir.as_ref().unwrap_or(&site.args.out);
    parent.join(format!("machine-{}.cluster", site.machine))
}

fn capture_sample(plan: &Plan) -> u32 {
    let (spec, traffic) = (&plan.spec, &plan.spec.traffic);
    let standing = f64::from(traffic.standing_connections) * 3000.0 / traffic.standing_interval_ms;
    let floods: f64 = plan.floods.iter().map(|flood| flood.packets_per_s).sum();
    let per_s = traffic.connections_per_s * PACKETS_PER_CONNECTION + standing + floods;
    let one_in = per_s * (spec.warmup_s + spec.duration_s) / CAPTURED_PACKETS;
    (one_in as u32).min(SPARSEST_SAMPLE).next_power_of_two()
}

/// How many threads emulate this machine's guests. One without hosts emulates no outside servers
/// either.
pub(super) fn threads(site: &Site) -> u32 {
    let own = site.layout.on_machine(site.machine).filter(|place| place.id.role == Role::Host);
    let load: u32 = own.map(|place| site.loads[place.id.index]).sum();
    let overhead = if site.machines() > 1 { NETWORK_OVERHEAD } else { 1.0 };
    let share = overhead * f64::from(load) / f64::from(site.loads.iter().sum::<u32>());
    if share == 0.0 {
        return 0;
    }
    let timed = site.plan.changes.iter().filter(|change| change.sampled).count() as f64;
    let probes = timed * CONNECTIONS_PER_TIMED_CHANGE / seconds(site.plan.end_at);
    // A thread is given a third of a core's work, so it has room for the lesser of the two.
    let usual =
        ShardMap::threads_for(site.cores, peak_connections_per_s(&site.plan).max(probes) * share);
    site.args.threads.unwrap_or(usual).min(MAX_THREADS)
}

/// A store member is two processes: its supervisor and etcd.
pub(super) fn processes(site: &Site) -> u32 {
    let places = site.layout.on_machine(site.machine);
    places.map(|place| if place.id.role == Role::Store { 2 } else { 1 }).sum()
}

pub(super) fn size(site: &Site, cluster: &Cluster) -> report::Machine {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let total_kib = meminfo.split_whitespace().nth(1).and_then(|kib| kib.parse::<u64>().ok());
    let count = |role| {
        site.layout.on_machine(site.machine).filter(|place| place.id.role == role).count() as u32
    };
    report::Machine {
        address: site.real_machine(site.machine).address.to_string(),
        cores: site.cores as u32,
        scheduling: cluster.scheduling(),
        host_cores: cluster.host_cores() as u32,
        memory_mib: total_kib.unwrap_or_default() / 1024,
        agents: site.own_agents().count() as u32,
        hosts: count(Role::Host),
        gateways: count(Role::Gateway),
        control: site
            .layout
            .on_machine(site.machine)
            .filter(|place| !place.id.role.is_agent())
            .map(|place| place.id.to_string())
            .collect(),
        guest_threads: threads(site),
        dealt_share: site.capacities[site.machine],
        ..report::Machine::default()
    }
}

fn peak_connections_per_s(plan: &Plan) -> f64 {
    let surge = plan.surges.iter().map(|surge| surge.factor).fold(1.0, f64::max);
    plan.spec.traffic.connections_per_s * surge
}
