//! Which changes met a fault or a stalled machine. The headline counts them like any other.

use std::collections::{HashMap, HashSet};

use meshgate_workload::{Action, Change, End, HostIx, Micros, Plan, SECOND, Victims};

use super::{CoordinatorResult, MachineResult};
use crate::link::Span;

/// After a fault its victims have this long to catch up.
const RECOVERY: Micros = 3 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Disturbance {
    /// A host or gateway on the way of its probes was under a fault.
    HostFault,
    /// Part of the store, an API server or a relay was.
    ControlFault,
    /// One of those ran on a machine whose bare round trips had stalled.
    StalledMachine,
}

impl Disturbance {
    pub const ALL: [Self; 3] = [Self::HostFault, Self::ControlFault, Self::StalledMachine];

    pub fn name(self) -> &'static str {
        match self {
            Self::HostFault => "host_fault",
            Self::ControlFault => "control_fault",
            Self::StalledMachine => "stalled_machine",
        }
    }
}

/// Something that held up some agents, or the control plane, for some spans of time.
struct Trouble {
    kind: Disturbance,
    spans: Vec<Span>,
    agents: HashSet<HostIx>,
    has_gateway: bool,
    has_control: bool,
}

#[derive(Default)]
pub(super) struct Disturbances(Vec<Trouble>);

impl Disturbances {
    /// `results` are not yet added up.
    pub fn new(plan: &Plan, coordinator: &CoordinatorResult, results: &[MachineResult]) -> Self {
        let mut all = Self::default();
        let outages: HashMap<_, _> = coordinator.outages.iter().copied().collect();
        for (fault, agents) in plan.faults.iter().zip(&coordinator.victims) {
            let has_control = matches!(fault.victims, Victims::Control(_));
            let kind = if has_control { Disturbance::ControlFault } else { Disturbance::HostFault };
            let until = fault.until.max(outages.get(&fault.at).copied().unwrap_or_default());
            all.add(plan, kind, vec![(fault.at, until + RECOVERY)], agents, has_control);
        }
        for result in results.iter().filter(|result| !result.pings.stalls.is_empty()) {
            let has_control = result.index == 0 || !result.size.control.is_empty();
            all.add(
                plan,
                Disturbance::StalledMachine,
                result.pings.stalls.clone(),
                &result.agents,
                has_control,
            );
        }
        all
    }

    fn add(
        &mut self,
        plan: &Plan,
        kind: Disturbance,
        spans: Vec<Span>,
        agents: &[HostIx],
        has_control: bool,
    ) {
        let has_gateway = agents.iter().any(|&agent| agent >= plan.spec.fleet.hosts);
        self.0.push(Trouble {
            kind,
            spans,
            agents: agents.iter().copied().collect(),
            has_gateway,
            has_control,
        });
    }

    /// What disturbed a change between `from` and `until`. `last` is the last host to apply it.
    pub fn of(
        &self,
        plan: &Plan,
        change: &Change,
        last: Option<HostIx>,
        (from, until): Span,
    ) -> Option<Disturbance> {
        let hosts = hosts_of(plan, change, last, (from, until));
        let needs_gateway = ends(change).any(|end| matches!(end, End::Outside(_)));
        let met = self.0.iter().filter(|trouble| {
            trouble.spans.iter().any(|span| span.0 <= until && from <= span.1)
                && (trouble.has_control
                    || trouble.has_gateway && needs_gateway
                    || hosts.iter().any(|host| trouble.agents.contains(host)))
        });
        met.map(|trouble| trouble.kind).min()
    }

    /// Whether a host that the change needed was under a fault.
    pub fn hit_a_host_of(
        &self,
        plan: &Plan,
        change: &Change,
        last: Option<HostIx>,
        (from, until): Span,
    ) -> bool {
        let hosts = hosts_of(plan, change, last, (from, until));
        self.0.iter().filter(|trouble| trouble.kind == Disturbance::HostFault).any(|trouble| {
            trouble.spans.iter().any(|span| span.0 <= until && from <= span.1)
                && hosts.iter().any(|host| trouble.agents.contains(host))
        })
    }
}

fn ends(change: &Change) -> impl Iterator<Item = End> {
    change.probes.iter().flat_map(|probe| [probe.path.from, probe.path.to])
}

/// Those of its VM and its probers, and the `last` to apply it.
fn hosts_of(
    plan: &Plan,
    change: &Change,
    last: Option<HostIx>,
    (from, until): Span,
) -> Vec<HostIx> {
    let vms = ends(change).filter_map(|end| if let End::Vm(vm) = end { Some(vm) } else { None });
    let mut hosts: Vec<_> = vms
        .chain(change.action.vm())
        .flat_map(|vm| [from, until + 1].map(|at| plan.host_at(vm, at)))
        .flatten()
        .chain(last)
        .collect();
    if let Action::Move { vm, to } = change.action {
        hosts.extend(plan.host_at(vm, change.at).into_iter().chain([to]));
    }
    hosts
}

#[cfg(test)]
mod tests {
    use meshgate_workload::Spec;

    use super::*;

    #[test]
    fn a_fault_disturbs_only_the_changes_that_it_meets_in_time_and_place() {
        let plan = Plan::new(Spec::load("name = 'test'", 0.1, &[]).unwrap()).unwrap();
        let (change, to) = plan
            .changes
            .iter()
            .find_map(|it| match it.action {
                Action::Move { to, .. } => Some((it, to)),
                _ => None,
            })
            .unwrap();
        let meets = |agent, at| {
            let mut all = Disturbances::default();
            all.add(&plan, Disturbance::HostFault, vec![(at, at + 1)], &[agent], false);
            all.of(&plan, change, None, (change.at, change.at + 10)).is_some()
        };
        assert!(meets(to, change.at) && meets(plan.spec.fleet.hosts, change.at));
        assert!(!meets(to, change.at + 11));
        assert!((0..plan.spec.fleet.hosts).filter(|&host| meets(host, change.at)).count() <= 10);
    }
}
