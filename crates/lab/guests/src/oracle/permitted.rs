//! Which versions of the config a call's hosts are permitted to hold, and so whether the call may
//! be allowed or denied.
//!
//! A call depends on a few subjects: its VMs, and perhaps a rule, a group, a route or a floating
//! IP. A host may see a subject in a given state from when the change to that state is sent, until
//! 3 s after the next change is acknowledged. So a verdict needs only those subjects' histories,
//! and no copy of any version.

use meshgate_workload::{
    Action, BLOCKED_PORT, ChangeIx, EGRESS_GROUP, FaultKind, FloatingIx, HostIx, PING_GROUP,
    Protocol, ROUTED_RANGE, Remote, Victims, VmIx, route_of,
    spec::{Disk, Target},
};
use smallvec::SmallVec;

use super::facts::{Facts, Outage};
use crate::{
    Excuse,
    call::{Call, NEVER, Party, SECOND, Span, Time},
    world::Subject,
};

/// How long a connected host may take to apply a change.
pub(crate) const APPLY_LIMIT: Time = 3 * SECOND;

type Needs = SmallVec<[Subject; 5]>;

/// The state that an action leaves one of its subjects in.
fn leaves(action: Action, subject: Subject) -> Option<bool> {
    match action {
        Action::Move { .. } => None,
        Action::Delete { .. } => Some(false),
        Action::Reassign { from, .. } => Some(
            !matches!(subject, Subject::Holding(_, vm) | Subject::FloatingOf(vm) if vm == from),
        ),
        _ => Some(action.opens()),
    }
}

impl Facts {
    /// Whether some version that its hosts may hold allows the call.
    pub fn may_allow(&self, call: &Call, span: Span) -> bool {
        let holds = |&need: &Subject| self.may_be(need, true, call, span);
        self.needs(call).is_some_and(|needs| needs.iter().all(holds))
    }

    /// Whether some version that its hosts may hold denies it.
    pub fn may_deny(&self, call: &Call, span: Span) -> bool {
        let fails = |&need: &Subject| self.may_be(need, false, call, span);
        self.needs(call).is_none_or(|needs| needs.iter().any(fails))
    }

    /// Whether the call is certainly permitted now, whatever notices are still on their way.
    pub fn vouches(&self, call: &Call, now: Time) -> bool {
        now < self.complete + APPLY_LIMIT && self.may_allow(call, Span::at(now))
    }

    /// Whether the newest version that was sent allows it.
    pub fn will_allow(&self, call: &Call) -> bool {
        let holds = |&need: &Subject| {
            let sent = self.switches(need).filter(|&(change, _)| self.was_sent(change, NEVER));
            sent.last().map_or(self.world.is_initial(need), |(_, state)| state)
        };
        self.needs(call).is_some_and(|needs| needs.iter().all(holds))
    }

    /// Whether no change but this one can have decided the call from `since` on.
    pub fn decides_alone(&self, change: ChangeIx, call: &Call, since: Time) -> bool {
        let needs = self.needs(call).unwrap_or_default();
        let others = needs.iter().flat_map(|&need| self.world.history(need));
        others
            .filter(|&&other| other != change && self.was_sent(other, NEVER))
            .all(|&other| self.is_everywhere(other, call, Span::at(since)))
    }

    /// The change that should have stopped the call by now, and the host that had to enforce it if
    /// one host alone did. `None` if the call has never been allowed.
    pub(super) fn late_change(
        &self,
        call: &Call,
        span: Span,
    ) -> Option<(ChangeIx, Option<HostIx>)> {
        let need =
            self.needs(call)?.into_iter().find(|&need| !self.may_be(need, true, call, span))?;
        let undone = self
            .switches(need)
            .filter(|&(change, state)| !state && self.was_sent(change, span.from));
        let decider = match need {
            Subject::Rule(..) | Subject::Member(_) => call.callee.vm(),
            Subject::Route(..) | Subject::Egress(..) => call.caller.vm(),
            _ => None,
        };
        Some((undone.last()?.0, decider.and_then(|vm| self.hosts_of(vm, span).last().copied())))
    }

    /// What must all exist for the call to be allowed. `None` if nothing ever allows it.
    fn needs(&self, call: &Call) -> Option<Needs> {
        let (world, plan) = (&self.world, &self.world.plan);
        let (address, port) = (call.address(), call.dialled.port());
        let limits_egress = |vm| plan.tenant(plan.vm(vm).tenant).limits_egress();
        let mut needs: Needs = call.vms().map(Subject::Vm).collect();
        if (1..=BLOCKED_PORT).contains(&port)
            && let Some(vm) = call.caller.vm().filter(|&vm| limits_egress(vm))
        {
            let is_edited = port < BLOCKED_PORT && call.protocol == Protocol::Tcp;
            needs.push(is_edited.then_some(Subject::Egress(plan.vm(vm).tenant, port))?);
            self.need_member(&mut needs, vm, EGRESS_GROUP)?;
        }
        let Party::Vm(callee_ix) = call.callee else { return call.caller.vm().map(|_| needs) };
        let is_open = call.protocol.open_port() == Some(port);
        // No rule but the open ones admits a public address.
        let Some(caller_ix) = call.caller.vm().filter(|_| !call.is_dnat()) else {
            if call.is_ipv6 {
                return (is_open && address == plan.vm(callee_ix).address).then_some(needs);
            }
            needs.push(Subject::Holding(world.floating_at(address)?, callee_ix));
            return is_open.then_some(needs);
        };
        let (caller, callee) = (plan.vm(caller_ix), plan.vm(callee_ix));
        let tenant = (caller.tenant == callee.tenant).then(|| plan.tenant(callee.tenant))?;
        let has_version = |&index: &u16| plan.is_ipv6(callee.tenant, index.into()) == call.is_ipv6;
        if address != callee.address {
            let is_routed = ROUTED_RANGE.contains(&address) && tenant.appliance == callee_ix;
            let route = route_of(address).filter(|it| is_routed && has_version(it))?;
            needs.push(Subject::Route(callee.tenant, route));
        }
        if call.protocol == Protocol::Icmp {
            self.need_member(&mut needs, callee_ix, PING_GROUP)?;
        } else if !is_open {
            let index = tenant.rule_of(port).filter(has_version)?;
            let rule = &tenant.rules[usize::from(index)];
            needs.push(
                (rule.protocol == call.protocol).then_some(Subject::Rule(callee.tenant, index))?,
            );
            self.need_member(&mut needs, callee_ix, rule.group)?;
            match rule.remote {
                Remote::Cidr(cidr) => cidr.contains(&caller.address).then_some(())?,
                Remote::Group(group) => self.need_member(&mut needs, caller_ix, group)?,
            }
        }
        Some(needs)
    }

    /// Adds what it takes for the VM to be in the group. `None` if it never is.
    fn need_member(&self, needs: &mut Needs, index: VmIx, group: u16) -> Option<()> {
        let vm = self.world.plan.vm(index);
        if !vm.is_in(group) {
            needs.push((vm.joins == Some(group)).then_some(Subject::Member(index))?);
        }
        Some(())
    }

    fn switches(&self, subject: Subject) -> impl Iterator<Item = (ChangeIx, bool)> {
        let state =
            move |change| Some((change, leaves(self.world.plan.change(change).action, subject)?));
        self.world.history(subject).iter().copied().filter_map(state)
    }

    /// Whether one of the call's hosts may hold a version with the subject in this state.
    pub(super) fn may_be(&self, subject: Subject, wanted: bool, call: &Call, span: Span) -> bool {
        let mut may = self.world.is_initial(subject) == wanted;
        for (change, state) in self.switches(subject) {
            if state == wanted {
                may |= self.was_sent(change, span.until);
            } else if may {
                may = !self.is_everywhere(change, call, span);
            }
        }
        match subject {
            Subject::Holding(floating, vm) if wanted => may && !self.has_left(floating, vm, span),
            _ => may,
        }
    }

    /// Whether the subject existed at the start, or a change that makes it had been sent by then.
    pub(super) fn has_ever_been(&self, subject: Subject, by: Time) -> bool {
        self.world.is_initial(subject)
            || self.switches(subject).any(|(change, state)| state && self.was_sent(change, by))
    }

    /// Once another tenant has an address, it must never reach its former VM, however stale a
    /// gateway is. Within one tenant it is reassigned at once, and gateways have the usual 3 s to
    /// follow.
    pub(super) fn has_left(&self, floating: FloatingIx, vm: VmIx, span: Span) -> bool {
        let mut has_left = false;
        for &change in self.world.history(Subject::Floating(floating)) {
            match self.world.plan.change(change).action {
                Action::Claim { vm: owner, .. } | Action::Reassign { vm: owner, .. }
                    if owner == vm =>
                {
                    has_left &= !self.was_sent(change, span.until);
                }
                Action::Claim { vm: owner, .. }
                    if self.world.plan.vm(owner).tenant != self.world.plan.vm(vm).tenant =>
                {
                    has_left |= self.outcome(change).saved.is_some_and(|at| at < span.from);
                }
                _ => {}
            }
        }
        has_left
    }

    /// Whether the call's hosts were all bound to have applied the change before the span.
    fn is_everywhere(&self, change: ChangeIx, call: &Call, span: Span) -> bool {
        let saved = self.outcome(change).saved.filter(|&saved| saved + APPLY_LIMIT < span.from);
        let Some(mut counted_to) = saved else { return false };
        let mut left = APPLY_LIMIT;
        for outage in self.outages.iter().filter(|outage| self.stops_clock(outage, call, span)) {
            let ran = (outage.span.from - counted_to).max(0);
            if ran >= left {
                break;
            }
            (left, counted_to) = (left - ran, counted_to.max(outage.span.until));
        }
        counted_to.saturating_add(left) < span.from
    }

    fn stops_clock(&self, outage: &Outage, call: &Call, span: Span) -> bool {
        use Target::{ControlAll, StoreAll, StoreLeader, StoreMajority};
        let plan = &self.world.plan;
        match (outage.kind, &plan.faults[outage.index()].victims) {
            (FaultKind::Lose(_) | FaultKind::Delay(_), _) => false,
            (_, Victims::Control(StoreLeader)) => plan.spec.fleet.store_replicas == 1,
            (_, Victims::Control(target)) => {
                matches!(target, StoreMajority | StoreAll | ControlAll)
            }
            // A peer carries the agent's stream.
            (FaultKind::Cut, _) => false,
            _ => {
                outage.hits_gateway && call.needs_gateway() || outage.hits(&self.hosts(call, span))
            }
        }
    }

    /// Whether a version that would cut the call, or did not yet allow it, may have been held.
    pub(super) fn change_explains(&self, call: &Call, span: Span) -> Option<Excuse> {
        if self.is_deleted(call, span.until) {
            return Some(Excuse::Deleted);
        }
        (self.may_deny(call, span) || self.may_lose_address(call, span)).then_some(Excuse::Change)
    }

    /// Whether the deletion of one of its VMs had been sent by then.
    pub fn is_deleted(&self, call: &Call, by: Time) -> bool {
        let mut switches = call.vms().flat_map(|vm| self.switches(Subject::Vm(vm)));
        switches.any(|(change, exists)| !exists && self.was_sent(change, by))
    }

    /// A call through NAT relies on its VM's floating IP, if that has one.
    pub(super) fn may_lose_address(&self, call: &Call, span: Span) -> bool {
        let Some(caller) = call.caller.vm().filter(|_| call.is_snat()) else { return false };
        self.switches(Subject::FloatingOf(caller)).any(|(change, holds)| {
            !holds && self.was_sent(change, span.until) && !self.is_everywhere(change, call, span)
        })
    }

    /// Whether a move is more than 3 s old, but a host may still lack it because a fault suspended
    /// that deadline.
    pub(super) fn may_lack_old_move(&self, call: &Call, at: Time) -> bool {
        call.vms().flat_map(|vm| self.moves(vm)).any(|(change, _)| {
            self.outcome(change).saved.is_some_and(|saved| saved + APPLY_LIMIT < at)
                && !self.is_everywhere(change, call, Span::at(at))
        })
    }

    /// Whether the call relies on a move or a floating IP that a host cut off at `since` may lack.
    /// Rules, routes and new VMs are not meant here: they [explain](Self::change_explains) by
    /// themselves.
    pub(super) fn needs_config_after(&self, call: &Call, since: Time, span: Span) -> bool {
        let moves = call.vms().flat_map(|vm| self.moves(vm)).map(|(change, _)| change);
        let floating = call.caller.vm().filter(|_| call.is_snat()).map(Subject::FloatingOf);
        let floating = floating.into_iter().flat_map(|it| self.world.history(it)).copied();
        let mut sent = moves.chain(floating).filter(|&change| self.was_sent(change, span.until));
        sent.any(|change| {
            !self.is_everywhere(change, call, Span::new(since.min(span.from), span.until))
        }) || self.pauses(call).any(|pause| pause.meets(Span::new(since, span.until)))
    }

    /// Whether one of the call's hosts lost its connection state in this span.
    pub(super) fn lost_disk(&self, call: &Call, span: Span) -> bool {
        self.outages.iter().any(|outage| {
            matches!(outage.kind, FaultKind::Kill(disk) if disk != Disk::Kept)
                && outage.span.meets(span)
                && outage.hits(&self.hosts(call, span))
        })
    }

    pub(super) fn floods(&self, call: &Call, span: Span) -> bool {
        self.world.plan.floods.iter().any(|flood| {
            Span::new(flood.at as Time, flood.until as Time).meets(span)
                && call.vms().any(|vm| flood.vms.contains(&vm))
        })
    }
}
