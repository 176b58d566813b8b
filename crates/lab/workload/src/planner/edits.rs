//! Rule, group and route edits. Each flips one rule, membership or route between present and absent.

use std::collections::VecDeque;

use rand::{Rng, seq::IndexedRandom};

use super::script::{DRAWS, Script};
use crate::{
    Action, BLOCKED_PORT, ChangeIx, PRIVATE_RANGE, Protocol, Remote, Rule, Tenant, TenantIx, VmIx,
    ports_of_rule,
};

/// The share of rule edits that go to rules that carry traffic.
const CARRYING_SHARE: f64 = 1.0 / 3.0;

#[derive(Clone, Copy)]
struct Switch {
    index: u16,
    present: bool,
    latest: Option<ChangeIx>,
}

/// A tenant's rules and routes. In the queues, the one left alone longest comes first.
pub(super) struct Switches {
    carrying: Vec<Switch>,
    /// Of the rules that carry traffic, the one that is absent. Only one is absent at a time, so
    /// that the traffic mix stays as the file says.
    out: Option<usize>,
    further: VecDeque<Switch>,
    routes: VecDeque<Switch>,
    /// By port. It is empty until the first edit.
    egress: VecDeque<Switch>,
}

impl Switches {
    pub fn of(tenant: &Tenant) -> Self {
        let present = |index| Switch { index, present: true, latest: None };
        Self {
            carrying: (0..tenant.rules.len() as u16).map(present).collect(),
            out: None,
            further: VecDeque::new(),
            egress: VecDeque::new(),
            routes: (0..tenant.initial_routes).map(present).collect(),
        }
    }

    pub fn latest_changes(&self) -> Vec<ChangeIx> {
        let all = self.carrying.iter().chain(&self.further).chain(&self.routes).chain(&self.egress);
        all.filter_map(|switch| switch.latest).collect()
    }
}

impl Script<'_> {
    pub fn edit_rule(&mut self) -> Option<()> {
        let tenant = self.tenant_to_edit()?;
        if self.random.random_bool(CARRYING_SHARE)
            && let Some(rule) = self.carrying_rule(tenant)
        {
            let switch = self.flip_rule(tenant, self.switches(tenant).carrying[rule]);
            let switches = &mut self.tenants[tenant as usize].switches;
            switches.carrying[rule] = switch;
            switches.out = (!switch.present).then_some(rule);
            return Some(());
        }
        let oldest = self.switches(tenant).further.front();
        let rested = oldest.is_some_and(|switch| self.has_rested(switch.latest));
        let fresh = if rested { None } else { self.new_rule(tenant) };
        let switch =
            fresh.or_else(|| self.tenants[tenant as usize].switches.further.pop_front())?;
        let switch = self.flip_rule(tenant, switch);
        self.tenants[tenant as usize].switches.further.push_back(switch);
        Some(())
    }

    /// The VM that joined a group longest ago leaves it, if it has rested. Otherwise another joins one.
    pub fn edit_groups(&mut self) -> Option<()> {
        self.joined.retain(|&(vm, _)| self.vms[vm as usize].host.is_some());
        if let Some(&(vm, joined)) = self.joined.front()
            && self.has_rested(Some(joined))
        {
            self.joined.pop_front();
            let (tenant, group) = (self.plan.vm(vm).tenant, self.plan.vm(vm).joins?);
            self.push(0, tenant, Action::LeaveGroup { vm, group }, None);
            return Some(());
        }
        let (tenant, groups) =
            (self.tenant_to_edit()?, self.plan.spec.tenants.groups_per_tenant as u16);
        let first = self.random.random_range(0..groups);
        let further = |script: &Self, vm: VmIx| {
            let vm = script.plan.vm(vm);
            vm.joins.or_else(|| (first..groups).chain(0..first).find(|&group| !vm.is_in(group)))
        };
        let vm = self.draw_vm(tenant, |script, vm| {
            further(script, vm).is_some() && script.joined.iter().all(|&(other, _)| other != vm)
        })?;
        let group = further(self, vm)?;
        self.plan.vms[vm as usize].joins = Some(group);
        let joined = self.push(0, tenant, Action::JoinGroup { vm, group }, None);
        self.joined.push_back((vm, joined));
        Some(())
    }

    /// Always in the largest tenant, which limits egress. It makes no change if no port has rested.
    pub fn edit_egress(&mut self) -> Option<()> {
        let tenant = self.ranks[0];
        let ports = &self.switches(tenant).egress;
        let rested = ports.front().is_some_and(|switch| self.has_rested(switch.latest));
        let Switch { index: port, present, latest } = match ports.len() as u16 + 1 {
            _ if rested => self.tenants[tenant as usize].switches.egress.pop_front()?,
            BLOCKED_PORT => return None,
            index => Switch { index, present: false, latest: None },
        };
        let action =
            if present { Action::RemoveEgress { port } } else { Action::AddEgress { port } };
        let latest = Some(self.push(0, tenant, action, latest));
        self.tenants[tenant as usize].switches.egress.push_back(Switch {
            index: port,
            present: !present,
            latest,
        });
        Some(())
    }

    pub fn edit_route(&mut self) -> Option<()> {
        let tenant = self.tenant_to_edit()?;
        let routes = &self.switches(tenant).routes;
        let rested = routes.front().is_some_and(|switch| self.has_rested(switch.latest));
        let Switch { index: route, present, latest } = match u16::try_from(routes.len()) {
            Ok(index) if !rested => Switch { index, present: false, latest: None },
            _ => self.tenants[tenant as usize].switches.routes.pop_front()?,
        };
        let action =
            if present { Action::RemoveRoute { route } } else { Action::AddRoute { route } };
        let latest = Some(self.push(0, tenant, action, latest));
        let switch = Switch { index: route, present: !present, latest };
        self.tenants[tenant as usize].switches.routes.push_back(switch);
        Some(())
    }

    fn switches(&self, tenant: TenantIx) -> &Switches {
        &self.tenants[tenant as usize].switches
    }

    /// It takes two VMs to see what an edit does.
    fn tenant_to_edit(&self) -> Option<TenantIx> {
        let candidates = self.candidates();
        let seen = candidates.iter().find(|&&tenant| self.tenants[tenant as usize].live.len() > 1);
        seen.or(candidates.first()).copied()
    }

    fn flip_rule(&mut self, tenant: TenantIx, switch: Switch) -> Switch {
        let rule = switch.index;
        self.plan.tenants[tenant as usize].rules[usize::from(rule)].edited = true;
        let action =
            if switch.present { Action::RemoveRule { rule } } else { Action::AddRule { rule } };
        let latest = Some(self.push(0, tenant, action, switch.latest));
        Switch { index: rule, present: !switch.present, latest }
    }

    /// The rule that is out, or else one that some pair of VMs can use.
    fn carrying_rule(&mut self, tenant: TenantIx) -> Option<usize> {
        let state = &self.tenants[tenant as usize];
        let rule = state.switches.out.or_else(|| {
            (0..DRAWS).find_map(|_| {
                let rule = usize::from(state.switches.carrying.choose(self.random)?.index);
                let [caller, callee] = state.live.choose_multiple_array(self.random)?;
                let (caller, callee) = (self.plan.vm(caller), self.plan.vm(callee));
                self.plan.tenant(tenant).rules[rule].admits(caller, callee).then_some(rule)
            })
        })?;
        self.has_rested(state.switches.carrying[rule].latest).then_some(rule)
    }

    /// A rule on an unused port, made for a pair of VMs. `None` if the ports have run out.
    fn new_rule(&mut self, tenant: TenantIx) -> Option<Switch> {
        let index = u16::try_from(self.plan.tenant(tenant).rules.len()).ok()?;
        let (port, last_port) = ports_of_rule(index)?;
        let live = &self.tenants[tenant as usize].live;
        let pair = live.choose_multiple_array(self.random).unwrap_or([*live.first()?; 2]);
        let [from, group] = pair.map(|vm| self.plan.vm(vm).groups[0]);
        let by_group = self.random.random_bool(self.plan.spec.tenants.remote_group_share);
        let remote = if by_group { Remote::Group(from) } else { Remote::Cidr(PRIVATE_RANGE) };
        let rule = Rule {
            group,
            protocol: Protocol::Tcp,
            port,
            last_port,
            remote,
            initial: false,
            edited: true,
        };
        self.plan.tenants[tenant as usize].rules.push(rule);
        Some(Switch { index, present: false, latest: None })
    }
}
