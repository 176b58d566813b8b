//! Faults and surges.

use std::{collections::BTreeSet, ops::Range};

use rand::seq::SliceRandom;

use super::Random;
use crate::{
    Action, Fault, FaultKind, HostIx, Micros, PREPARE_LEAD, Plan, Surge, Victims, micros,
    spec::{Disk, Event, Outage, Pick, Target},
};

pub(super) fn choose(plan: &mut Plan, random: &mut Random) {
    let mut events = plan.spec.events.clone();
    events.sort_by_key(|event| micros(event.at_s()));
    for event in events {
        let at = plan.warm_at + micros(event.at_s());
        if at >= plan.end_at {
            break;
        }
        // Every fault ends with the run, so that the last checks find a whole cluster.
        let until = (at + micros(event.length_s())).min(plan.end_at);
        let label = event.label();
        let (kind, victims) = match event {
            Event::Kill(outage) => {
                (FaultKind::Kill(outage.disk), victims(plan, &outage, at, random))
            }
            Event::Pause(outage) => (FaultKind::Pause, victims(plan, &outage, at, random)),
            Event::Cut(outage) => (FaultKind::Cut, victims(plan, &outage, at, random)),
            Event::Slow(outage) => {
                (FaultKind::Slow(outage.factor.unwrap_or(1.0)), victims(plan, &outage, at, random))
            }
            Event::Delay(outage) => {
                let kind = FaultKind::Delay(outage.delay_ms.unwrap_or_default());
                (kind, victims(plan, &outage, at, random))
            }
            Event::Lose { share, .. } => {
                (FaultKind::Lose(share), Victims::Agents((0..plan.agents()).collect()))
            }
            Event::PowerCut { dead_member_s, .. } => {
                let kind = FaultKind::Kill(Disk::Rebooted);
                let mut stop = |target, until| {
                    let (victims, label) = (Victims::Control(target), label.clone());
                    plan.faults.push(Fault { at, until, kind, victims, label });
                };
                stop(Target::StoreAll, until);
                stop(Target::ControlAll, until);
                if dead_member_s > 0.0 {
                    stop(Target::StoreMinority, (until + micros(dead_member_s)).min(plan.end_at));
                }
                (kind, Victims::Agents((0..plan.agents()).collect()))
            }
            Event::Surge { factor, overload, .. } => {
                plan.surges.push(Surge { at, until, factor, overload });
                continue;
            }
            _ => continue,
        };
        // A zone's agents and its part of the control plane are two faults, which begin together.
        if victims == Victims::Control(Target::Zone) {
            let agents = (0..plan.agents()).filter(|&agent| plan.is_in_lost_zone(agent));
            let victims = Victims::Agents(agents.collect());
            plan.faults.push(Fault { at, until, kind, victims, label: label.clone() });
        }
        plan.faults.push(Fault { at, until, kind, victims, label });
    }
}

fn victims(plan: &Plan, outage: &Outage, at: Micros, random: &mut Random) -> Victims {
    let hosts = plan.spec.fleet.hosts;
    let (among, spared) = match outage.target {
        Target::Hosts => (0..hosts, 0),
        Target::Gateways => (hosts..plan.agents(), 1),
        other => return Victims::Control(other),
    };
    let (mut taken, unnamed) = already_hit(plan, &among, at);
    let free = among.clone().filter(|agent| !taken.contains(agent));
    let mut free: Vec<_> = free.collect();
    let count = outage.count.min((free.len() as u32).saturating_sub(unnamed + spared));
    let first = match outage.pick {
        Pick::Busiest => return Victims::Busiest { among, count },
        Pick::Moving => ends_of_moves(plan, at),
        Pick::Random => Vec::new(),
    };
    free.shuffle(random);
    let in_turn = first.into_iter().filter(|agent| among.contains(agent)).chain(free);
    Victims::Agents(in_turn.filter(|&agent| taken.insert(agent)).take(count as usize).collect())
}

/// The agents that earlier faults still hold at `at`, and how many more that only the run names.
fn already_hit(plan: &Plan, range: &Range<HostIx>, at: Micros) -> (BTreeSet<HostIx>, u32) {
    let (mut named, mut unnamed) = (BTreeSet::new(), 0);
    for fault in plan.faults.iter().filter(|fault| fault.until > at) {
        match (&fault.victims, fault.kind) {
            (_, FaultKind::Lose(_)) => {}
            (Victims::Agents(agents), _) => named.extend(agents),
            (Victims::Busiest { among, count }, _) if among == range => unnamed += count,
            _ => {}
        }
    }
    (named, unnamed)
}

/// Both hosts of each move that is prepared but not yet active, then of earlier ones, latest first.
fn ends_of_moves(plan: &Plan, at: Micros) -> Vec<HostIx> {
    let (past, future) =
        plan.changes.split_at(plan.changes.partition_point(|change| change.at < at));
    let in_flight = future.iter().take_while(|change| change.at <= at + PREPARE_LEAD);
    let ends = in_flight.chain(past.iter().rev()).filter_map(|change| match change.action {
        Action::Move { vm, to } => Some([plan.host_at(vm, change.at)?, to]),
        _ => None,
    });
    ends.flatten().collect()
}
