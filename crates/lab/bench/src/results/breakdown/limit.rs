//! The least time in which this hardware could have made one change. `workloads/TIME.md` explains it.
//!
//! It counts only what no design could leave out, and where it is in doubt it takes the shorter time.

use meshgate_workload::{ChangeKind, Micros};

use super::{course::Course, fleet::Fleet};

/// One probe's way.
pub(super) struct Way {
    /// The machines of the VMs at its ends.
    pub machines: Vec<usize>,
    pub by_gateway: bool,
}

/// In milliseconds.
pub(super) fn limit(fleet: &Fleet, course: &Course<'_>) -> f64 {
    let hardware = &fleet.hardware;
    // Caller to API server to the store's leader, to a follower's disk and back, and on to a relay.
    let at_relays = 2.5 * hardware.control_round_trip_ms + hardware.sync_ms;
    // A moved VM's packets need no write, but the call that Nova waits for does.
    let (ready, least) = match course.kind {
        ChangeKind::Move => (0.0, at_relays + hardware.control_round_trip_ms / 2.0),
        _ => (at_relays, at_relays),
    };
    let then = course.since + (ready * 1e3) as Micros;
    let one_way = |machine: usize| fleet.machines[machine].trips.at(then) as f64 / 2e3;
    let typical = hardware.round_trip_ms / 2.0;

    let probe = |way: &Way| {
        let slowest = way.machines.iter().map(|&it| one_way(it)).fold(0.0, f64::max);
        let stays = fleet.machines.len() > 1 && matches!(way.machines[..], [a, b] if a == b);
        let across = if stays { 0.0 } else { slowest };
        let outside = if way.by_gateway { 2.0 * typical } else { 0.0 };
        // Which end needs the change is not known here, so it is the quicker.
        let news = way.machines.iter().map(|&it| one_way(it)).reduce(f64::min).unwrap_or_default();
        match course.kind {
            ChangeKind::Move => 2.0 * across + outside,
            ChangeKind::Boot => news + 2.0 * across + outside,
            // Probes are already on their way, so only one's answer is left.
            _ if way.by_gateway => typical.min(news) + typical,
            _ => news + across,
        }
    };
    let probes = course.ways.iter().map(probe).fold(0.0, f64::max);

    let holders = course.arrivals.iter().filter(|(_, it)| !it.hosts.is_empty());
    let holders =
        holders.map(|&(machine, it)| (machine, it.hosts.iter().map(|it| it.1).sum::<u32>()));
    let last_machine = holders.clone().map(|(machine, hosts)| {
        let turns = f64::from(hosts) / f64::from(fleet.machines[machine].size.cores.max(1));
        one_way(machine) + turns * hardware.wake_up_us / 1e3
    });
    let links = fleet.machines.iter().filter(|it| it.runs("relay")).count().max(1) as f64;
    let packets = f64::from(holders.map(|it| it.1).sum::<u32>()) / links;
    let hosts = last_machine.fold(packets * hardware.link_us / 1e3, f64::max);

    least.max(ready + probes.max(hosts))
}
