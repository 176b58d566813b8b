//! The least time in which this hardware could have made one change. `workloads/TIME.md` explains it.
//!
//! It counts only what no design could leave out, and where it is in doubt it takes the shorter time.

use meshgate_workload::{ChangeKind, Micros};

use super::fleet::Fleet;

/// One probe's way.
pub(super) struct Way {
    /// The machines of the VMs at its ends.
    pub machines: Vec<usize>,
    pub by_gateway: bool,
    /// That gateway's machine, if the probe comes from the outside and so chooses it.
    pub gateway: Option<usize>,
    /// Not if the change has the gateway drop it.
    pub reaches_its_vm: bool,
}

/// In milliseconds. `holders` has each machine with hosts that must apply the change, and their number.
pub(super) fn limit(
    fleet: &Fleet,
    kind: ChangeKind,
    since: Micros,
    ways: &[Way],
    holders: &[(usize, u32)],
) -> f64 {
    let hardware = &fleet.hardware;
    // Caller to API server to the store's leader, to a follower's disk and back, and on to a relay.
    let at_relays = 2.5 * hardware.control_round_trip_ms + hardware.sync_ms;
    // A moved VM's packets need no write, but the call that Nova waits for does.
    let (ready, least) = match kind {
        ChangeKind::Move => (0.0, at_relays + hardware.control_round_trip_ms / 2.0),
        _ => (at_relays, at_relays),
    };
    let then = since + (ready * 1e3) as Micros;
    let one_way = |machine: usize| fleet.machines[machine].trips.at(then) as f64 / 2e3;
    let typical = hardware.round_trip_ms / 2.0;

    let probe = |way: &Way| {
        let vms = || way.machines.iter().filter(|_| way.reaches_its_vm).map(|&it| one_way(it));
        let gateway = way.gateway.map(one_way);
        let stays = fleet.machines.len() > 1 && matches!(way.machines[..], [a, b] if a == b);
        let across = if stays { 0.0 } else { vms().chain(gateway).fold(0.0, f64::max) };
        // Between a gateway and the outside.
        let beyond = if way.by_gateway { gateway.unwrap_or(typical) } else { 0.0 };
        // Which end needs the change is not known here, so it is the quicker.
        let news = vms().reduce(f64::min).unwrap_or_default();
        match kind {
            ChangeKind::Move => 2.0 * (across + beyond),
            // Probes are already on their way, so they have only to go on from the agent that decides.
            ChangeKind::FloatingIp => beyond + 2.0 * across + beyond,
            _ if kind == ChangeKind::Boot || way.by_gateway => news + 2.0 * (across + beyond),
            _ => news + across,
        }
    };
    let probes = ways.iter().map(probe).fold(0.0, f64::max);

    let last_machine = holders.iter().map(|&(machine, hosts)| {
        let turns = f64::from(hosts) / f64::from(fleet.machines[machine].size.cores.max(1));
        one_way(machine) + turns * hardware.wake_up_us / 1e3
    });
    let links = fleet.machines.iter().filter(|it| it.runs("relay")).count().max(1) as f64;
    let packets = f64::from(holders.iter().map(|it| it.1).sum::<u32>()) / links;
    let hosts = last_machine.fold(packets * hardware.link_us / 1e3, f64::max);

    least.max(ready + probes.max(hosts))
}

#[cfg(test)]
mod tests {
    use meshgate_workload::SECOND;

    use super::*;

    /// A write takes 6 ms to reach the relays, and a packet 1 ms to reach a sound machine.
    fn limit_of(kind: ChangeKind, at_s: Micros, ends: &[usize], holders: &[(usize, u32)]) -> f64 {
        let way = Way {
            machines: ends.to_vec(),
            by_gateway: ends.len() == 1,
            gateway: None,
            reaches_its_vm: true,
        };
        limit(&Fleet::with_slow_machine(4), kind, at_s * SECOND, &[way], holders)
    }

    #[test]
    fn a_change_needs_its_write_and_its_probes_round_trips() {
        assert_eq!(limit_of(ChangeKind::Boot, 1, &[2, 3], &[]), 6.0 + 1.0 + 2.0);
        assert_eq!(limit_of(ChangeKind::Boot, 1, &[2, 2], &[]), 6.0 + 1.0);
        assert_eq!(limit_of(ChangeKind::Boot, 1, &[2], &[]), 6.0 + 1.0 + 4.0);
        assert_eq!(limit_of(ChangeKind::Move, 1, &[2, 3], &[]), 6.0 + 1.0);
    }

    #[test]
    fn a_floating_ip_needs_its_gateway_and_its_host_unless_it_is_released() {
        let limit_of = |gateway, host, reaches_its_vm| {
            let way = Way {
                machines: vec![host],
                by_gateway: true,
                gateway: Some(gateway),
                reaches_its_vm,
            };
            limit(&Fleet::with_slow_machine(4), ChangeKind::FloatingIp, 4 * SECOND, &[way], &[])
        };
        assert_eq!(limit_of(1, 2, true), 6.0 + 4.0);
        assert_eq!(limit_of(1, 4, true), 6.0 + 2.0 + 300.0);
        assert_eq!(limit_of(1, 4, false), 6.0 + 4.0);
        assert_eq!(limit_of(4, 2, false), 6.0 + 4.0 * 150.0);
    }

    #[test]
    fn a_stall_raises_the_limit_only_of_those_who_need_the_machine_then() {
        assert_eq!(limit_of(ChangeKind::Move, 4, &[2, 4], &[]), 300.0);
        assert_eq!(limit_of(ChangeKind::Move, 4, &[2, 3], &[]), 7.0);
        assert_eq!(limit_of(ChangeKind::Move, 6, &[2, 4], &[]), 7.0);
        assert_eq!(limit_of(ChangeKind::Rule, 4, &[2, 3], &[(4, 40)]), 6.0 + 150.0 + 1.0);
    }

    #[test]
    fn an_edit_needs_the_slower_of_the_wake_ups_and_the_link_and_not_their_sum() {
        assert_eq!(limit_of(ChangeKind::Rule, 1, &[2, 3], &[(2, 400)]), 6.0 + 1.0 + 10.0);
        let everywhere = [(1, 400), (2, 400), (3, 400), (4, 400)];
        assert_eq!(limit_of(ChangeKind::Rule, 1, &[2, 3], &everywhere), 6.0 + 16.0);
    }
}
