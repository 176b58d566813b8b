//! Chooses who times each change. The whole timeline is known by now, so a prober can be a VM
//! that is not itself about to be moved or deleted.

use std::{collections::HashSet, net::Ipv4Addr};

use rand::{Rng, seq::IndexedRandom};

use super::Random;
use crate::{
    Action, Change, EGRESS_GROUP, End, FloatingIp, FloatingIx, HostIx, Micros, OPEN_TCP_PORT, Path,
    Plan, Probe, Protocol, Remote, Rule, SECOND, Vm, VmIx, route_destination,
};

const PROBERS: usize = 8;
/// A prober is needed from when it opens a connection ahead of a move...
const NEEDED_BEFORE: Micros = 3 * SECOND / 2;
/// ...until its last check.
const NEEDED_AFTER: Micros = 4 * SECOND;

pub(super) fn choose(plan: &mut Plan, random: &mut Random) {
    let mut moved = vec![false; plan.floating_ips.len()];
    for change in &plan.changes {
        if let Action::Release { floating, .. } | Action::Reassign { floating, .. } = change.action
        {
            moved[floating as usize] = true;
        }
    }
    let steady = plan.floating_ips.iter().zip(moved).filter(|(_, moved)| !moved);
    let steady: Vec<_> = steady.map(|(&floating, _)| floating).collect();
    let timed =
        plan.changes.iter().enumerate().filter(|(_, change)| change.action.kind().is_some());
    let timed: Vec<_> = timed.map(|(index, change)| (change.at / SECOND, index)).collect();
    for second in timed.chunk_by(|a, b| a.0 == b.0) {
        for &(_, index) in second.choose_multiple(random, plan.spec.churn.probed_per_s as usize) {
            let change = &plan.changes[index];
            let probes = Chooser { plan, change, steady: &steady, random, most: PROBERS }.probes();
            (plan.changes[index].probes, plan.changes[index].sampled) = (probes, true);
        }
    }
}

/// Calls that a change decides, on up to `most` different hosts or gateways.
pub(super) fn paths(plan: &Plan, change: &Change, most: usize, random: &mut Random) -> Vec<Path> {
    let probes = Chooser { plan, change, steady: &[], random, most }.probes();
    probes.into_iter().map(|probe| probe.path).collect()
}

struct Chooser<'a> {
    plan: &'a Plan,
    change: &'a Change,
    /// Floating IPs that never move.
    steady: &'a [FloatingIp],
    random: &'a mut Random,
    /// How many hosts are wanted.
    most: usize,
}

impl Chooser<'_> {
    fn probes(&mut self) -> Vec<Probe> {
        match self.change.action {
            Action::Boot { vm } | Action::Move { vm, .. } => self.towards(vm),
            Action::AddRule { rule } | Action::RemoveRule { rule } => self.through_rule(rule),
            Action::JoinGroup { vm, group } | Action::LeaveGroup { vm, group } => {
                self.as_member(vm, group)
            }
            Action::AddRoute { route } | Action::RemoveRoute { route } => self.over_route(route),
            Action::AddEgress { port } | Action::RemoveEgress { port } => self.outwards(port),
            Action::Release { floating, vm }
            | Action::Claim { floating, vm }
            | Action::Reassign { floating, vm, .. } => self.through_gateways(floating, vm),
            Action::Delete { .. } | Action::CreateTenant | Action::DeleteTenant => Vec::new(),
        }
    }

    fn towards(&mut self, vm: VmIx) -> Vec<Probe> {
        let peers = self.on_different_hosts(|peer, _| peer != vm);
        let inside = peers.into_iter().map(|peer| open(End::Vm(peer), vm));

        let floating = self.steady.iter().find(|floating| floating.vm == vm);
        let inbound =
            floating.map(|it| Path { via: Some(it.address), ..open(End::Outside(0), vm) });
        inside
            .chain([outbound(vm)])
            .chain(inbound)
            .map(|path| Probe { path, control: None })
            .collect()
    }

    fn through_rule(&mut self, rule: u16) -> Vec<Probe> {
        let plan = self.plan;
        let rule = plan.tenant(self.change.tenant).rules[usize::from(rule)];
        let callees = self.on_different_hosts(|_, vm| vm.is_in(rule.group));
        let Some(&any) = callees.first() else { return Vec::new() };
        let callers = self.on_different_hosts(|_, vm| rule.admits(vm, plan.vm(any)));

        let probe = |(nth, &callee): (usize, &VmIx)| {
            let mut turn = callers.iter().cycle().skip(nth).take(callers.len());
            let caller = *turn.find(|&&caller| caller != callee)?;
            self.between(caller, callee, &rule)
        };
        callees.iter().enumerate().filter_map(probe).collect()
    }

    /// One call to the VM, which its own host decides, and calls from it, which other hosts do.
    fn as_member(&mut self, vm: VmIx, group: u16) -> Vec<Probe> {
        let plan = self.plan;
        if !self.lasts(vm) {
            return Vec::new();
        }
        let rules = plan
            .tenant(self.change.tenant)
            .rules
            .iter()
            .filter(|rule| rule.initial && !rule.edited);
        let member = Vm { groups: [group; 2], ..plan.vm(vm).clone() };
        let inward =
            rules.clone().filter(|rule| rule.group == group).take(PROBERS).find_map(|rule| {
                let callers =
                    self.on_different_hosts(|peer, it| peer != vm && rule.admits(it, &member));
                self.between(*callers.first()?, vm, rule)
            });
        let mut probes = Vec::from_iter(inward);
        if let Some(rule) = rules.clone().find(|rule| rule.remote == Remote::Group(group)) {
            let callees = self.on_different_hosts(|peer, it| peer != vm && it.is_in(rule.group));
            probes.extend(callees.into_iter().filter_map(|callee| self.between(vm, callee, rule)));
        }
        probes.truncate(self.most);
        probes
    }

    /// A call to the rule's port. Its control goes to the port that is always open.
    fn between(&self, caller: VmIx, callee: VmIx, rule: &Rule) -> Option<Probe> {
        let path =
            Path { protocol: rule.protocol, port: rule.port, ..open(End::Vm(caller), callee) };
        Some(self.paired(path, Some(Path { port: rule.protocol.open_port()?, ..path })))
    }

    fn outwards(&mut self, port: u16) -> Vec<Probe> {
        let callers = self.on_different_hosts(|_, vm| vm.is_in(EGRESS_GROUP));
        callers
            .into_iter()
            .map(outbound)
            .map(|open| self.paired(Path { port, ..open }, Some(open)))
            .collect()
    }

    fn over_route(&mut self, route: u16) -> Vec<Probe> {
        let appliance = self.plan.tenant(self.change.tenant).appliance;
        if !self.lasts(appliance) {
            return Vec::new();
        }
        let via = Some(Ipv4Addr::from(route_destination(route).network().to_bits() + 1));
        let callers = self.on_different_hosts(|vm, _| vm != appliance);
        let direct = callers.into_iter().map(|caller| open(End::Vm(caller), appliance));
        direct.map(|direct| self.paired(Path { via, ..direct }, Some(direct))).collect()
    }

    fn through_gateways(&mut self, floating: FloatingIx, vm: VmIx) -> Vec<Probe> {
        let gateways = self.plan.spec.fleet.gateways;
        let first = self.random.random_range(0..gateways);
        let others: Vec<_> = self.steady.choose_multiple(self.random, PROBERS).collect();
        let other = others.into_iter().max_by_key(|other| self.stays_put(other.vm));
        let address = self.plan.floating_ips[floating as usize].address;
        let probe = |gateway| {
            let call = |vm, address| Path { via: Some(address), ..open(End::Outside(gateway), vm) };
            self.paired(call(vm, address), other.map(|other| call(other.vm, other.address)))
        };
        let is_up = |gateway: &u32| !self.is_lost(self.plan.spec.fleet.hosts + gateway);
        (first..gateways).chain(0..first).filter(is_up).take(self.most).map(probe).collect()
    }

    fn paired(&self, path: Path, control: Option<Path>) -> Probe {
        Probe { path, control: control.filter(|_| !self.change.action.opens()) }
    }

    /// Some of the tenant's VMs that suit. Those that move meanwhile serve only if no other can.
    fn on_different_hosts(&mut self, suits: impl Fn(VmIx, &Vm) -> bool) -> Vec<VmIx> {
        let vms = &self.plan.tenant(self.change.tenant).vms;
        let (early, late) = vms.split_at(self.random.random_range(0..vms.len()));
        let pick = |fit: &dyn Fn(VmIx) -> bool| {
            let mut hosts = HashSet::new();
            let suitable =
                late.iter().chain(early).copied().filter(|&vm| suits(vm, self.plan.vm(vm)));
            let apart = suitable
                .filter(|&vm| fit(vm) && hosts.insert(self.plan.host_at(vm, self.change.at)));
            apart.take(self.most).collect::<Vec<_>>()
        };
        let still = pick(&|vm| self.stays_put(vm));
        if still.is_empty() { pick(&|vm| self.lasts(vm)) } else { still }
    }

    fn needed(&self) -> (Micros, Micros) {
        (self.change.at.saturating_sub(NEEDED_BEFORE), self.change.at + NEEDED_AFTER)
    }

    fn lasts(&self, vm: VmIx) -> bool {
        let (from, until) = self.needed();
        let is_up = |at| self.plan.host_at(vm, at).is_some_and(|host| !self.is_lost(host));
        is_up(from) && is_up(until)
    }

    fn is_lost(&self, agent: HostIx) -> bool {
        self.plan.is_lost_around(agent, self.change.at)
    }

    fn stays_put(&self, vm: VmIx) -> bool {
        let (from, until) = self.needed();
        let mut times = self.plan.vm(vm).changes.iter().map(|&change| self.plan.change(change).at);
        self.lasts(vm) && !times.any(|at| (from..=until).contains(&at))
    }
}

/// A call to the port that is always open.
fn open(from: End, to: VmIx) -> Path {
    Path { from, to: End::Vm(to), via: None, protocol: Protocol::Tcp, port: OPEN_TCP_PORT }
}

fn outbound(vm: VmIx) -> Path {
    Path { to: End::Outside(0), ..open(End::Vm(vm), vm) }
}
