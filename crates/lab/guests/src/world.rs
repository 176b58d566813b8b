//! The plan, indexed for the questions that are asked for every connection. Shards share it.

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    sync::Arc,
};

use foldhash::HashMap;
use meshgate_workload::{Action, ChangeIx, FloatingIx, Path, Plan, TenantIx, VmIx};

use crate::{
    ShardMap,
    call::{Call, MILLISECOND, Party, Time},
    packet::Mark,
    shard_map::ShardIx,
};

/// Something that changes happen to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    Vm(VmIx),
    Rule(TenantIx, u16),
    Route(TenantIx, u16),
    /// The egress rule for this port.
    Egress(TenantIx, u16),
    /// That this VM is in the group that it joins.
    Member(VmIx),
    /// That this floating IP leads to this VM.
    Holding(FloatingIx, VmIx),
    /// A floating IP, whoever has it.
    Floating(FloatingIx),
    /// A VM's floating IP, whichever it is.
    FloatingOf(VmIx),
}

pub(crate) struct World {
    pub plan: Arc<Plan>,
    pub shard_map: ShardMap,
    pub warm_at: Time,
    pub end_at: Time,
    histories: HashMap<Subject, Vec<ChangeIx>>,
    floating: HashMap<Ipv4Addr, FloatingIx>,
}

impl World {
    pub fn new(plan: Arc<Plan>, shard_map: ShardMap) -> Self {
        let mut histories = HashMap::<_, Vec<_>>::default();
        for (index, change) in (0..).zip(&plan.changes) {
            let mut note = |subject| histories.entry(subject).or_default().push(index);
            match change.action {
                Action::AddRule { rule } | Action::RemoveRule { rule } => {
                    note(Subject::Rule(change.tenant, rule));
                }
                Action::JoinGroup { vm, .. } | Action::LeaveGroup { vm, .. } => {
                    note(Subject::Member(vm))
                }
                Action::AddRoute { route } | Action::RemoveRoute { route } => {
                    note(Subject::Route(change.tenant, route));
                }
                Action::AddEgress { port } | Action::RemoveEgress { port } => {
                    note(Subject::Egress(change.tenant, port))
                }
                Action::Reassign { floating, from, vm } => {
                    note(Subject::Floating(floating));
                    for vm in [from, vm] {
                        note(Subject::Holding(floating, vm));
                        note(Subject::FloatingOf(vm));
                    }
                }
                Action::Release { floating, vm } | Action::Claim { floating, vm } => {
                    note(Subject::Holding(floating, vm));
                    note(Subject::Floating(floating));
                    note(Subject::FloatingOf(vm));
                }
                _ => {}
            }
        }
        let floating = plan.floating_ips.iter().map(|floating| floating.address).zip(0..).collect();
        let (warm_at, end_at) = (plan.warm_at as Time, plan.end_at as Time);
        Self { plan, shard_map, warm_at, end_at, histories, floating }
    }

    /// The changes that are planned for it, in order.
    pub fn history(&self, subject: Subject) -> &[ChangeIx] {
        match subject {
            Subject::Vm(vm) => &self.plan.vm(vm).changes,
            _ => self.histories.get(&subject).map_or(&[], Vec::as_slice),
        }
    }

    /// Whether it exists before any change.
    pub fn is_initial(&self, subject: Subject) -> bool {
        let plan = &self.plan;
        match subject {
            Subject::Vm(vm) => vm < plan.spec.tenants.vms,
            Subject::Rule(tenant, rule) => plan.tenant(tenant).rules[usize::from(rule)].initial,
            Subject::Route(tenant, route) => route < plan.tenant(tenant).initial_routes,
            Subject::Holding(floating, vm) => plan.floating_ips[floating as usize].vm == vm,
            Subject::Member(_) | Subject::Egress(..) => false,
            Subject::Floating(_) | Subject::FloatingOf(_) => true,
        }
    }

    pub fn floating_at(&self, address: Ipv4Addr) -> Option<FloatingIx> {
        self.floating.get(&address).copied()
    }

    /// Whether there is such a party. Marks come off the wire, so they are checked.
    pub fn knows(&self, party: Party) -> bool {
        match party {
            Party::Vm(vm) => (vm as usize) < self.plan.vms.len(),
            Party::Server(server) => server < self.shard_map.servers(),
        }
    }

    pub fn address(&self, party: Party) -> Ipv4Addr {
        match party {
            Party::Vm(vm) => self.plan.vm(vm).address,
            Party::Server(server) => self.shard_map.server_address(server),
        }
    }

    pub fn tenant(&self, party: Party) -> Option<TenantIx> {
        party.vm().map(|vm| self.plan.vm(vm).tenant)
    }

    pub fn home(&self, party: Party) -> ShardIx {
        self.shard_map.home(&self.plan, party)
    }

    /// The generator that emulates the call's outside server, if it has one.
    pub fn outside_of(&self, call: &Call) -> Option<crate::GeneratorIx> {
        let server = [call.caller, call.callee].into_iter().find(|it| it.vm().is_none())?;
        Some(self.shard_map.generator_of(self.home(server)))
    }

    /// Numbers a VM's placements, so that a frame can say which one it came from.
    pub fn placement(&self, vm: VmIx, moved_by: ChangeIx) -> u8 {
        self.plan.vm(vm).changes.partition_point(|&change| change <= moved_by) as u8
    }

    /// The shard that sent a frame. The mark has room only for the low bits of the sender's
    /// placement, but no VM moves before it is due to.
    pub fn sender_of(&self, mark: &Mark) -> ShardIx {
        let (plan, sender) = (&self.plan, mark.sender());
        let history = sender.vm().map_or(&[][..], |vm| &plan.vm(vm).changes);
        let due =
            history.partition_point(|&it| plan.change(it).at as Time <= mark.sent + MILLISECOND);
        let behind = usize::from((due as u8).wrapping_sub(mark.placement));
        let latest = due.checked_sub(behind + 1).map(|nth| plan.change(history[nth]).action);
        match latest {
            Some(Action::Move { to, .. }) => self.shard_map.shard_of_host(to),
            _ => self.home(sender),
        }
    }

    /// The call that one of a change's probes makes.
    pub fn call_on(&self, path: Path, change: ChangeIx) -> Call {
        let [caller, callee] = [path.from, path.to].map(|end| self.shard_map.party_at(end, change));
        let address = path.via.unwrap_or_else(|| self.address(callee));
        let dialled = SocketAddrV4::new(address, path.port);
        let call = Call { caller, callee, dialled, protocol: path.protocol, is_ipv6: false };
        self.choose_version(call, || self.plan.is_ipv6(change, caller.to_bits()))
    }
}
