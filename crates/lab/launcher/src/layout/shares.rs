//! Which machine each process runs on.

use super::{Machine, Role, Shape};

/// The cores that a process of the control plane is expected to keep busy at full load.
const CONTROL_CORES: f64 = 2.0;
/// On a few small machines the control plane must not push all hosts onto one of them.
const CONTROL_SHARE_MAX: f64 = 0.25;
/// About a third of connections cross a gateway, which handles each of their packets twice.
const GATEWAY_SHARE: f64 = 0.25;

/// The machine of every process, in the order of [`Role::ALL`].
pub(super) fn assign(shape: &Shape, machines: &[Machine]) -> Vec<usize> {
    let count = machines.len();
    let control = [Role::Store, Role::Api, Role::Relay].map(|role| shape.count(role)).iter().sum();
    let control_machines = (count / 4).max(shape.store_replicas).min(control).min(count);
    let mut assigned: Vec<usize> = (0..control).map(|nth| nth % control_machines).collect();

    let first = if count - control_machines >= 2 { control_machines } else { 0 };
    assigned.extend((0..shape.gateways).map(|nth| first + nth * (count - first) / shape.gateways));

    let mut room: Vec<f64> = machines.iter().map(|machine| machine.weight.into()).collect();
    let total: f64 = room.iter().sum();
    let control_cost = CONTROL_CORES.min(total * CONTROL_SHARE_MAX / control as f64);
    let gateway_cost = total * GATEWAY_SHARE / shape.gateways.max(1) as f64;
    for (nth, &machine) in assigned.iter().enumerate() {
        let cost = if nth < control { control_cost } else { gateway_cost };
        room[machine] = (room[machine] - cost).max(0.0);
    }
    assigned.extend(in_proportion(shape.hosts, &room));
    assigned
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
