//! Turns demands into changes, and tracks the state that each would leave the fleet in.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, seq::IndexedRandom};

use super::{
    Random,
    demands::{Demand, What},
    edits::Switches,
    vms::Evacuation,
};
use crate::{
    Action, Change, ChangeIx, ColdProbes, FloatingIx, Flood, HostIx, Micros, Plan, SECOND,
    TenantIx, VmIx, micros, spec::Event,
};

/// How long an object is left alone after a change, so that its last probe sees no other.
pub(super) const REST: Micros = 5 * SECOND;
/// How many random draws are made for something that suits, before making do.
pub(super) const DRAWS: usize = 16;

pub(super) struct Script<'a> {
    pub plan: &'a mut Plan,
    pub random: &'a mut Random,
    /// The demand that is being met.
    pub demand: Demand,
    /// The tenant that now holds each size rank.
    pub ranks: Vec<TenantIx>,
    pub tenants: Vec<TenantState>,
    pub vms: Vec<VmState>,
    /// The VMs on each host.
    pub hosts: Vec<Vec<VmIx>>,
    /// Hosts that are being emptied, and take no VM.
    pub closed: Vec<bool>,
    /// Each floating IP's holder and latest change.
    pub floating: Vec<(VmIx, Option<ChangeIx>)>,
    pub evacuations: BTreeMap<Option<usize>, Evacuation>,
    /// The VMs that are in a further group, with the change that put each there, oldest first.
    pub joined: VecDeque<(VmIx, ChangeIx)>,
    /// The VMs of each `bounce` and `flood`, by event.
    casts: BTreeMap<Option<usize>, Vec<VmIx>>,
}

pub(super) struct TenantState {
    pub live: Vec<VmIx>,
    /// How many addresses have been given out.
    pub addresses: u32,
    pub created_by: Option<ChangeIx>,
    pub switches: Switches,
}

#[derive(Default)]
pub(super) struct VmState {
    /// `None` once deleted.
    pub host: Option<HostIx>,
    pub came_from: Option<HostIx>,
    pub floating: Option<FloatingIx>,
    /// Its latest boot or move.
    pub placed_by: Option<ChangeIx>,
    /// The latest change to its groups or its floating IP.
    pub floated_by: Option<ChangeIx>,
    /// An event needs it, so churn leaves it alone.
    pub cast: bool,
}

impl VmState {
    pub fn on(host: HostIx) -> Self {
        Self { host: Some(host), ..Self::default() }
    }

    /// Notes a change, and returns those that it waits for. A claim can be refused for seconds,
    /// which must not hold up a move.
    fn note(&mut self, action: Action, change: ChangeIx) -> [Option<ChangeIx>; 2] {
        match action {
            Action::Boot { .. } | Action::Move { .. } => [self.placed_by.replace(change), None],
            _ => [self.placed_by, self.floated_by.replace(change)],
        }
    }
}

pub(super) fn write(plan: &mut Plan, demands: &[Demand], random: &mut Random) {
    let Some(&first) = demands.first() else { return };
    let mut script = Script::new(plan, random, first);
    for &demand in demands {
        script.demand = demand;
        // A demand that cannot be met, such as a move in a fleet of one host, makes no change.
        script.serve();
    }
    script.note_floods();
    put_in_order(plan);
}

impl<'a> Script<'a> {
    fn new(plan: &'a mut Plan, random: &'a mut Random, demand: Demand) -> Self {
        let mut hosts = vec![Vec::new(); plan.spec.fleet.hosts as usize];
        let mut vms: Vec<_> = plan.vms.iter().map(|vm| VmState::on(vm.host)).collect();
        for (index, vm) in (0..).zip(&plan.vms) {
            hosts[vm.host as usize].push(index);
        }
        for (index, floating) in (0..).zip(&plan.floating_ips) {
            vms[floating.vm as usize].floating = Some(index);
        }
        let tenants = plan.tenants.iter().map(|tenant| TenantState {
            live: tenant.vms.clone(),
            addresses: tenant.vms.len() as u32,
            created_by: None,
            switches: Switches::of(tenant),
        });
        Self {
            ranks: (0..plan.spec.tenants.count).collect(),
            tenants: tenants.collect(),
            closed: vec![false; hosts.len()],
            floating: plan.floating_ips.iter().map(|floating| (floating.vm, None)).collect(),
            evacuations: BTreeMap::new(),
            joined: VecDeque::new(),
            casts: BTreeMap::new(),
            vms,
            hosts,
            demand,
            plan,
            random,
        }
    }

    fn serve(&mut self) -> Option<()> {
        match self.demand.what {
            What::Boot => self.boot(),
            What::Replace => self.replace()?,
            What::Relaunch => self.relaunch()?,
            What::Move => self.move_any()?,
            What::Evacuate { left } => self.evacuate(left)?,
            What::Bounce { nth } => {
                let vm = self.cast_member(nth as usize)?;
                self.bounce(vm)?;
            }
            What::EditRule => self.edit_rule()?,
            What::EditGroups => self.edit_groups()?,
            What::EditEgress => self.edit_egress()?,
            What::EditRoute => self.edit_route()?,
            What::MoveFloatingIp => self.move_floating_ip()?,
            What::ReassignFloatingIp => self.reassign_floating_ip()?,
            What::Recycle => self.recycle(),
            What::Flood => _ = self.cast_member(usize::MAX)?,
        }
        Some(())
    }

    /// Adds a change `delay` after the demand is due, or later if a change that it waits for is
    /// later.
    pub fn push(
        &mut self,
        delay: Micros,
        tenant: TenantIx,
        action: Action,
        after: impl IntoIterator<Item = ChangeIx>,
    ) -> ChangeIx {
        let index = self.plan.changes.len() as ChangeIx;
        let of_vm = action.vm().map(|vm| self.vms[vm as usize].note(action, index));
        let of_vm = of_vm.into_iter().flatten().flatten();
        let created_by = self.tenants[tenant as usize].created_by;
        let after: Vec<_> = after.into_iter().chain(of_vm).chain(created_by).collect();
        let waited = after.iter().map(|&change| self.plan.change(change).at);
        let at = waited.fold(self.demand.at + delay, Micros::max);
        let of_event = self.demand.event.is_some();
        self.plan.changes.push(Change {
            at,
            tenant,
            action,
            of_event,
            after,
            probes: Vec::new(),
            sampled: false,
            cold: ColdProbes::default(),
        });
        index
    }

    pub fn has_rested(&self, latest: Option<ChangeIx>) -> bool {
        latest.is_none_or(|change| self.plan.change(change).at + REST <= self.demand.at)
    }

    /// Whether a change that is due now would meet this host's zone while that is lost.
    pub fn is_lost(&self, host: HostIx) -> bool {
        self.plan.is_lost_around(host, self.demand.at)
    }

    /// The wanted tenant, then those of ever higher rank in case it does not suit.
    pub fn candidates(&self) -> Vec<TenantIx> {
        let ranks =
            std::iter::successors(Some(self.demand.rank), |&rank| (rank > 0).then_some(rank / 2));
        ranks.map(|rank| self.ranks[rank as usize]).collect()
    }

    /// A random VM of the tenant that `suits`. One that has not been changed lately is preferred.
    pub fn draw_vm(
        &mut self,
        tenant: TenantIx,
        suits: impl Fn(&Self, VmIx) -> bool,
    ) -> Option<VmIx> {
        let mut tired = None;
        for _ in 0..DRAWS {
            let vm = *self.tenants[tenant as usize].live.choose(self.random)?;
            if suits(self, vm) && !self.vms[vm as usize].host.is_some_and(|it| self.is_lost(it)) {
                let state = &self.vms[vm as usize];
                if self.has_rested(state.placed_by.max(state.floated_by)) {
                    return Some(vm);
                }
                tired = Some(vm);
            }
        }
        tired
    }

    /// The event's `nth` VM, or a further one if it has no `nth` yet.
    fn cast_member(&mut self, nth: usize) -> Option<VmIx> {
        if let Some(&vm) = self.casts.get(&self.demand.event).and_then(|cast| cast.get(nth)) {
            return Some(vm);
        }
        let vm = self.candidates().into_iter().find_map(|tenant| {
            let live = &self.tenants[tenant as usize].live;
            let (early, late) = live.split_at(self.random.random_range(0..live.len()));
            late.iter().chain(early).copied().find(|&vm| !self.vms[vm as usize].cast)
        })?;
        self.vms[vm as usize].cast = true;
        self.casts.entry(self.demand.event).or_default().push(vm);
        Some(vm)
    }

    fn note_floods(&mut self) {
        for (index, event) in self.plan.spec.events.iter().enumerate() {
            if let Event::Flood { at_s, packets_per_s, for_s, .. } = *event
                && let Some(vms) = self.casts.remove(&Some(index))
            {
                let at = self.plan.warm_at + micros(at_s);
                let until = (at + micros(for_s)).min(self.plan.end_at);
                self.plan.floods.push(Flood { at, until, vms, packets_per_s });
            }
        }
    }
}

/// Sorts the changes by time, and tells each VM its own. The sort is stable, so a change still
/// follows those that it waits for.
fn put_in_order(plan: &mut Plan) {
    let mut changes: Vec<_> = std::mem::take(&mut plan.changes).into_iter().enumerate().collect();
    changes.sort_by_key(|(_, change)| change.at);
    let mut renumbered = vec![0; changes.len()];
    for (new, (old, mut change)) in (0..).zip(changes) {
        renumbered[old] = new;
        change.after.iter_mut().for_each(|earlier| *earlier = renumbered[*earlier as usize]);
        if let Action::Boot { vm } | Action::Move { vm, .. } | Action::Delete { vm } = change.action
        {
            plan.vms[vm as usize].changes.push(new);
        }
        plan.changes.push(change);
    }
}
