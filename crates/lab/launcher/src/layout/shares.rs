//! Which machine each process runs on.

use std::cmp::Reverse;

use super::{Machine, Role, Shape};

/// The cores that a process of the control plane is expected to keep busy at full load.
const CONTROL_CORES: f64 = 2.0;
/// On a few small machines the control plane must not push all hosts onto one of them.
const CONTROL_SHARE_MAX: f64 = 0.25;
/// About a third of connections cross a gateway, which handles each of their packets twice.
const GATEWAY_SHARE: f64 = 0.25;
/// A machine that its gateways leave less than this share of gets no hosts.
const LEAST_ROOM: f64 = 0.25;

/// The machine of every process, in the order of [`Role::ALL`].
pub(super) fn assign(
    shape: &Shape,
    machines: &[Machine],
    loads: Option<&[u32]>,
    capacities: &[f64],
) -> Vec<usize> {
    let count = machines.len();
    let control = [Role::Store, Role::Api, Role::Relay].map(|role| shape.count(role)).iter().sum();
    let reserved = shape.control_machines.unwrap_or_else(|| reserve(shape, machines, control));
    let shared = (count / 4).max(shape.store_replicas).min(control).min(count);
    let mut assigned: Vec<usize> = match reserved {
        0 => (0..control).map(|nth| nth % shared).collect(),
        // Machine 0 also runs the launcher's client of the API, so its turn comes last.
        _ => (1..=control).map(|nth| nth % reserved).collect(),
    };

    let first = if reserved == 0 && count - shared >= 2 { shared } else { reserved };
    let best = capacities[first..].iter().copied().fold(0.0, f64::max);
    let fit: Vec<_> = (first..count).filter(|&machine| capacities[machine] >= best).collect();
    let zones = shape.zones.map_or(1, usize::from);
    assigned.extend((0..shape.gateways).map(|nth| {
        let own = in_zone_of(nth, zones, &fit);
        own[nth * own.len() / shape.gateways]
    }));

    let mut room: Vec<f64> = machines
        .iter()
        .zip(capacities)
        .map(|(machine, share)| f64::from(machine.weight) * share)
        .collect();
    room[..reserved].fill(0.0);
    let total: f64 = room.iter().sum();
    let control_cost = CONTROL_CORES.min(total * CONTROL_SHARE_MAX / control as f64);
    let gateway_cost = total * GATEWAY_SHARE / shape.gateways.max(1) as f64;
    for (nth, &machine) in assigned.iter().enumerate() {
        room[machine] -= if nth < control { control_cost } else { gateway_cost };
        if room[machine] < f64::from(machines[machine].weight) * LEAST_ROOM {
            room[machine] = 0.0;
        }
    }
    assigned.extend(
        loads.map_or_else(|| in_proportion(shape.hosts, &room), |it| by_load(it, &room, zones)),
    );
    assigned
}

/// How many of the first machines it takes to give their cores to `control` processes and the
/// launcher, with each store member on its own. None, unless that leaves most for the agents.
fn reserve(shape: &Shape, machines: &[Machine], control: usize) -> usize {
    let (count, replicas) = (machines.len(), shape.store_replicas);
    if count < 2 * replicas + 2 {
        return 0;
    }
    let mut wanted = (control + 1) as f64 * CONTROL_CORES;
    let needed = machines.iter().take(control + 1).take_while(|machine| {
        let is_short = wanted > 0.0;
        wanted -= f64::from(machine.weight);
        is_short
    });
    needed.count().min(count / 4).max(replicas)
}

/// The machines are dealt to the zones in turn too. A zone that has none of these shares them all.
fn in_zone_of(agent: usize, zones: usize, machines: &[usize]) -> Vec<usize> {
    let own: Vec<_> = machines.iter().copied().filter(|it| it % zones == agent % zones).collect();
    if own.is_empty() { machines.to_vec() } else { own }
}

/// The busiest host first, each to the machine that it leaves least full.
fn by_load(loads: &[u32], room: &[f64], zones: usize) -> Vec<usize> {
    let open: Vec<_> = (0..room.len()).filter(|&machine| room[machine] > 0.0).collect();
    let by_zone: Vec<_> = (0..zones).map(|zone| in_zone_of(zone, zones, &open)).collect();
    let mut hosts: Vec<_> = (0..loads.len()).collect();
    hosts.sort_by_key(|&host| Reverse(loads[host]));
    let (mut machine_of, mut sums) = (vec![0; loads.len()], vec![0.0; room.len()]);
    for host in hosts {
        let load = f64::from(loads[host]);
        let fullness = |&machine: &usize| (sums[machine] + load) / room[machine];
        let open = by_zone[host % zones].iter().copied();
        machine_of[host] =
            open.min_by(|a, b| fullness(a).total_cmp(&fullness(b))).unwrap_or_default();
        sums[machine_of[host]] += load;
    }
    machine_of
}

/// Consecutive hosts share a machine, so that a rack does too.
fn in_proportion(hosts: usize, room: &[f64]) -> Vec<usize> {
    let total: f64 = room.iter().sum();
    let mut machine_of = Vec::with_capacity(hosts);
    let mut so_far = 0.0;
    for (machine, room) in room.iter().enumerate() {
        so_far += room;
        machine_of.resize((so_far / total * hosts as f64).round() as usize, machine);
    }
    machine_of
}
