//! Boots, deletions, moves, floating IPs and whole tenants.

use std::collections::VecDeque;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    edits::Switches,
    layout::{add_vm, new_vm},
    script::{DRAWS, Script, TenantState, VmState},
};
use crate::{
    Action, ChangeIx, FloatingIx, HostIx, Micros, SECOND, Tenant, TenantIx, Vm, VmIx,
    spec::Placement,
};

/// From an address being given up to its being asked for again.
const REUSE_AFTER: Micros = SECOND / 10;
/// From a new tenant's first write to its VMs' boots.
const TENANT_SET_UP: Micros = SECOND / 2;

/// The hosts that one `evacuate` event has closed.
#[derive(Default)]
pub(super) struct Evacuation {
    waiting: VecDeque<HostIx>,
    closed: Vec<HostIx>,
}

impl Script<'_> {
    pub fn boot(&mut self) {
        let tenant = self.ranks[self.demand.rank as usize];
        let nth = self.tenants[tenant as usize].addresses;
        self.tenants[tenant as usize].addresses += 1;
        let host = self.host_for(tenant, None).unwrap_or_default();
        let vm = new_vm(self.plan, tenant, nth, host, self.random);
        self.start(0, vm, None);
    }

    pub fn replace(&mut self) -> Option<()> {
        let private =
            |script: &Self, vm| script.is_spare(vm) && script.vms[vm as usize].floating.is_none();
        let old = self.candidates().into_iter().find_map(|tenant| {
            self.draw_vm(tenant, private).or_else(|| self.draw_vm(tenant, Self::is_spare))
        })?;
        self.boot_heir(old)
    }

    /// Replaces a VM of the lost zone by one with the same addresses on another host.
    pub fn relaunch(&mut self) -> Option<()> {
        let hosts = self.hosts.len() as HostIx;
        let first = self.random.random_range(0..hosts);
        let lost = (first..hosts).chain(0..first).filter(|&host| self.is_lost(host));
        let old =
            *lost.flat_map(|host| &self.hosts[host as usize]).find(|&&vm| self.is_spare(vm))?;
        self.boot_heir(old)
    }

    fn is_spare(&self, vm: VmIx) -> bool {
        vm != self.plan.tenant(self.plan.vm(vm).tenant).appliance && !self.vms[vm as usize].cast
    }

    fn boot_heir(&mut self, old: VmIx) -> Option<()> {
        let Vm { tenant, network, address, .. } = *self.plan.vm(old);
        let host = self.host_for(tenant, None)?;
        let heir = Vm { network, address, ..new_vm(self.plan, tenant, 0, host, self.random) };
        self.succeed(old, heir, REUSE_AFTER);
        Some(())
    }

    pub fn move_any(&mut self) -> Option<()> {
        let free = |script: &Self, vm: VmIx| !script.vms[vm as usize].cast;
        let vm = self.candidates().into_iter().find_map(|tenant| self.draw_vm(tenant, free))?;
        self.move_to(vm, None)
    }

    /// Goes back as often as onward, so that both A-B-A and A-B-C happen.
    pub fn bounce(&mut self, vm: VmIx) -> Option<()> {
        let back = self.vms[vm as usize].came_from.filter(|&host| !self.closed[host as usize]);
        let to = back.filter(|_| self.random.random());
        self.move_to(vm, to)
    }

    pub fn evacuate(&mut self, left: u32) -> Option<()> {
        let mut evacuation = self.evacuations.remove(&self.demand.event).unwrap_or_default();
        let vm = self.next_evacuee(&mut evacuation).or_else(|| {
            self.close_racks(&mut evacuation, left);
            self.next_evacuee(&mut evacuation)
        });
        let moved = vm.and_then(|vm| self.move_to(vm, None));
        if left == 1 {
            self.reopen(&mut evacuation);
        }
        self.evacuations.insert(self.demand.event, evacuation);
        moved
    }

    pub fn move_floating_ip(&mut self) -> Option<()> {
        let private = |script: &Self, vm: VmIx| script.vms[vm as usize].floating.is_none();
        let heir =
            self.candidates().into_iter().find_map(|tenant| self.draw_vm(tenant, private))?;
        let count = self.floating.len();
        let drawn: Vec<_> =
            (0..DRAWS.min(count * 4)).map(|_| self.random.random_range(0..count)).collect();
        let is_up = |&(holder, _): &(VmIx, _)| {
            !self.vms[holder as usize].host.is_some_and(|it| self.is_lost(it))
        };
        let (holder, _) = drawn.into_iter().map(|it| self.floating[it]).filter(is_up).max_by_key(
            |&(holder, latest)| {
                (self.plan.vm(holder).tenant != self.plan.vm(heir).tenant, self.has_rested(latest))
            },
        )?;
        let floating = self.release(holder)?;
        self.claim(REUSE_AFTER, floating, heir);
        Some(())
    }

    pub fn reassign_floating_ip(&mut self) -> Option<()> {
        let is_public = |script: &Self, vm: VmIx| script.vms[vm as usize].floating.is_some();
        let (tenant, from, vm) = self.candidates().into_iter().find_map(|tenant| {
            let from = self.draw_vm(tenant, is_public)?;
            Some((tenant, from, self.draw_vm(tenant, |script, vm| !is_public(script, vm))?))
        })?;
        let floating = self.vms[from as usize].floating.take()?;
        let after = [self.floating[floating as usize].1, self.vms[from as usize].floated_by];
        let change = self.push(
            0,
            tenant,
            Action::Reassign { floating, from, vm },
            after.into_iter().flatten(),
        );
        self.floating[floating as usize] = (vm, Some(change));
        self.vms[from as usize].floated_by = Some(change);
        self.vms[vm as usize].floating = Some(floating);
        Some(())
    }

    /// Deletes one of the smaller half of the tenants, and makes its twin.
    pub fn recycle(&mut self) {
        let small = self.ranks.len() / 2..self.ranks.len();
        let drawn: Vec<_> = (0..DRAWS).map(|_| self.random.random_range(small.clone())).collect();
        let rank = drawn
            .into_iter()
            .min_by_key(|&rank| self.tenants[self.ranks[rank] as usize].created_by);
        let rank = rank.unwrap_or_default();
        let old = self.ranks[rank];
        let new = self.twin(old);
        self.ranks[rank] = new;
        let mut after = self.tenants[old as usize].switches.latest_changes();
        for vm in self.tenants[old as usize].live.clone() {
            if vm == self.plan.tenant(old).appliance {
                self.plan.tenants[new as usize].appliance = self.plan.vms.len() as VmIx;
            }
            let host = self.vms[vm as usize].host.unwrap_or_default();
            let heir = Vm { tenant: new, host, ..self.plan.vm(vm).clone() };
            after.push(self.succeed(vm, heir, TENANT_SET_UP));
        }
        self.push(0, old, Action::DeleteTenant, after);
    }

    fn twin(&mut self, old: TenantIx) -> TenantIx {
        let new = self.plan.tenants.len() as TenantIx;
        let mut tenant = Tenant { vms: Vec::new(), ..self.plan.tenant(old).clone() };
        tenant.rules.retain(|rule| rule.initial);
        self.tenants.push(TenantState {
            live: Vec::new(),
            addresses: self.tenants[old as usize].addresses,
            created_by: None,
            switches: Switches::of(&tenant),
        });
        self.plan.tenants.push(tenant);
        let before = self.tenants[old as usize].created_by;
        self.tenants[new as usize].created_by =
            Some(self.push(0, new, Action::CreateTenant, before));
        new
    }

    /// Deletes `old`, then boots `heir` and gives it any floating IP. Returns the deletion.
    fn succeed(&mut self, old: VmIx, heir: Vm, delay: Micros) -> ChangeIx {
        let floating = self.release(old);
        let tenant = self.plan.vm(old).tenant;
        self.lift(old);
        let live = &mut self.tenants[tenant as usize].live;
        if let Some(place) = live.iter().position(|&vm| vm == old) {
            live.swap_remove(place);
        }
        let deletion = self.push(0, tenant, Action::Delete { vm: old }, None);
        let heir = self.start(delay, heir, Some(deletion));
        if let Some(floating) = floating {
            self.claim(delay + REUSE_AFTER, floating, heir);
        }
        deletion
    }

    fn start(&mut self, delay: Micros, vm: Vm, after: Option<ChangeIx>) -> VmIx {
        let (tenant, host) = (vm.tenant, vm.host);
        let vm = add_vm(self.plan, vm);
        self.vms.push(VmState::on(host));
        self.hosts[host as usize].push(vm);
        self.tenants[tenant as usize].live.push(vm);
        self.push(delay, tenant, Action::Boot { vm }, after);
        vm
    }

    fn release(&mut self, vm: VmIx) -> Option<FloatingIx> {
        let floating = self.vms[vm as usize].floating.take()?;
        let change = self.push(0, self.plan.vm(vm).tenant, Action::Release { floating, vm }, None);
        self.floating[floating as usize].1 = Some(change);
        Some(floating)
    }

    fn claim(&mut self, delay: Micros, floating: FloatingIx, vm: VmIx) {
        let release = self.floating[floating as usize].1;
        let change =
            self.push(delay, self.plan.vm(vm).tenant, Action::Claim { floating, vm }, release);
        self.floating[floating as usize] = (vm, Some(change));
        self.vms[vm as usize].floating = Some(floating);
    }

    fn move_to(&mut self, vm: VmIx, to: Option<HostIx>) -> Option<()> {
        let (tenant, from) = (self.plan.vm(vm).tenant, self.vms[vm as usize].host?);
        let to = to.or_else(|| self.host_for(tenant, Some(from)))?;
        self.lift(vm);
        self.hosts[to as usize].push(vm);
        let state = &mut self.vms[vm as usize];
        (state.host, state.came_from) = (Some(to), Some(from));
        self.push(0, tenant, Action::Move { vm, to }, None);
        Some(())
    }

    fn lift(&mut self, vm: VmIx) {
        if let Some(host) = self.vms[vm as usize].host.take() {
            self.hosts[host as usize].retain(|&other| other != vm);
        }
    }

    /// An open host other than `not`, which keeps to the tenant's placement if a few draws can.
    fn host_for(&mut self, tenant: TenantIx, not: Option<HostIx>) -> Option<HostIx> {
        let hosts = self.hosts.len() as HostIx;
        let placement = self.plan.spec.tenants.placement;
        let open = |script: &Self, host: HostIx| {
            Some(host) != not && !script.closed[host as usize] && !script.is_lost(host)
        };
        for _ in 0..DRAWS {
            let host = match placement {
                Placement::Packed => {
                    let neighbour = self.tenants[tenant as usize].live.choose(self.random)?;
                    self.vms[*neighbour as usize].host?
                }
                _ => self.random.random_range(0..hosts),
            };
            let mut residents = self.hosts[host as usize].iter();
            let crowds = placement == Placement::Spread
                && residents.any(|&vm| self.plan.vm(vm).tenant == tenant);
            if open(self, host) && !crowds {
                return Some(host);
            }
        }
        let first = self.random.random_range(0..hosts);
        (first..hosts).chain(0..first).find(|&host| open(self, host))
    }

    fn next_evacuee(&self, evacuation: &mut Evacuation) -> Option<VmIx> {
        loop {
            match self.hosts[*evacuation.waiting.front()? as usize].first() {
                Some(&vm) => return Some(vm),
                None => evacuation.waiting.pop_front(),
            };
        }
    }

    /// Closes hosts, rack after rack, until they hold `vms` or half of all hosts are closed.
    fn close_racks(&mut self, evacuation: &mut Evacuation, vms: u32) {
        self.reopen(evacuation);
        let open: Vec<_> = (0..self.hosts.len()).filter(|&host| !self.closed[host]).collect();
        let per_rack = self.plan.spec.fleet.hosts_per_rack as usize;
        let mut racks: Vec<_> = open.chunk_by(|a, b| a / per_rack == b / per_rack).collect();
        racks.shuffle(self.random);
        let mut held = 0;
        for &host in racks.into_iter().flatten() {
            if held >= vms as usize || evacuation.closed.len() >= open.len() / 2 {
                break;
            }
            if !self.hosts[host].is_empty() {
                held += self.hosts[host].len();
                self.closed[host] = true;
                evacuation.closed.push(host as HostIx);
                evacuation.waiting.push_back(host as HostIx);
            }
        }
    }

    fn reopen(&mut self, evacuation: &mut Evacuation) {
        evacuation.closed.drain(..).for_each(|host| self.closed[host as usize] = false);
    }
}
