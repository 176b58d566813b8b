//! What the coordinator has told so far: what became of each change, and which faults were on.

use std::sync::Arc;

use meshgate_workload::{Action, ChangeIx, FaultKind, HostIx, PREPARE_LEAD, Victims, VmIx};
use smallvec::{SmallVec, smallvec};

use crate::{
    Notice, Step,
    call::{Call, NEVER, Party, Span, Time},
    world::World,
};

#[derive(Clone, Default)]
pub(crate) struct Outcome {
    /// When the call left, unless it was refused. For a move, when the VM resumes.
    pub sent: Option<Time>,
    pub saved: Option<Time>,
}

pub(super) struct Outage {
    index: u32,
    pub kind: FaultKind,
    /// Sorted.
    agents: Vec<HostIx>,
    pub hits_gateway: bool,
    pub span: Span,
}

impl Outage {
    pub fn hits(&self, hosts: &[HostIx]) -> bool {
        hosts.iter().any(|host| self.agents.binary_search(host).is_ok())
    }

    pub fn index(&self) -> usize {
        self.index as usize
    }
}

pub(crate) type Hosts = SmallVec<[HostIx; 4]>;

pub(crate) struct Facts {
    pub(super) world: Arc<World>,
    outcomes: Vec<Outcome>,
    /// In order of their starts.
    pub(super) outages: Vec<Outage>,
    /// The watermark: every notice up to this time has arrived.
    pub complete: Time,
}

impl Facts {
    pub fn new(world: Arc<World>) -> Self {
        let outcomes = vec![Outcome::default(); world.plan.changes.len()];
        Self { world, outcomes, outages: Vec::new(), complete: 0 }
    }

    /// Returns whether it was news.
    pub fn learn(&mut self, notice: &Notice) -> bool {
        match *notice {
            Notice::Port { .. } | Notice::Migration { .. } => true,
            Notice::Change { change, step, at } => self
                .outcomes
                .get_mut(change as usize)
                .is_some_and(|outcome| outcome.learn(step, at as Time)),
            Notice::FaultBegan { fault, ref agents, at } => self.begin(fault, agents, at as Time),
            Notice::FaultEnded { fault, at } => {
                let outage = self.outages.iter_mut().find(|outage| outage.index == fault);
                outage.map(|outage| outage.span.until = at as Time).is_some()
            }
            Notice::Complete { through } => {
                self.complete = self.complete.max(through as Time);
                true
            }
        }
    }

    fn begin(&mut self, index: u32, agents: &[HostIx], at: Time) -> bool {
        let plan = &self.world.plan;
        let is_new = self.outages.iter().all(|outage| outage.index != index);
        let Some(fault) = plan.faults.get(index as usize).filter(|_| is_new) else { return false };
        let mut agents = agents.to_vec();
        agents.sort_unstable();
        let hits_gateway = agents.last().is_some_and(|&agent| agent >= plan.spec.fleet.hosts);
        let span = Span::new(at, NEVER);
        self.outages.push(Outage { index, kind: fault.kind, agents, hits_gateway, span });
        self.outages.sort_by_key(|outage| outage.span.from);
        true
    }

    pub fn outcome(&self, change: ChangeIx) -> &Outcome {
        &self.outcomes[change as usize]
    }

    /// Whether the change may have been in force somewhere by this time.
    pub fn was_sent(&self, change: ChangeIx, by: Time) -> bool {
        self.outcome(change).sent.is_some_and(|sent| sent <= by)
    }

    /// The agents that this fault hit.
    pub fn victims(&self, fault: u32) -> &[HostIx] {
        let outage = self.outages.iter().find(|outage| outage.index == fault);
        outage.map_or(&[], |outage| &outage.agents)
    }

    pub fn moves(&self, vm: VmIx) -> impl Iterator<Item = (ChangeIx, HostIx)> {
        let plan = &self.world.plan;
        plan.vm(vm).changes.iter().filter_map(|&change| match plan.change(change).action {
            Action::Move { to, .. } => Some((change, to)),
            _ => None,
        })
    }

    /// Every host that the VM was on, or on its way to.
    pub fn hosts_of(&self, vm: VmIx, span: Span) -> Hosts {
        let mut hosts = smallvec![self.world.plan.vm(vm).host];
        for (change, to) in self.moves(vm).filter(|&(change, _)| self.was_sent(change, span.until))
        {
            if self.outcome(change).saved.is_some_and(|saved| saved < span.from) {
                Hosts::clear(&mut hosts);
            }
            hosts.push(to);
        }
        hosts
    }

    pub(super) fn hosts(&self, call: &Call, span: Span) -> Hosts {
        call.vms().flat_map(|vm| self.hosts_of(vm, span)).collect()
    }

    /// Whether one of the call's hosts was under a fault of any kind.
    pub fn any_fault_on(&self, call: &Call, span: Span) -> bool {
        let hosts = self.hosts(call, span);
        self.outages.iter().any(|outage| outage.span.meets(span) && outage.hits(&hosts))
    }

    /// Whether the VM had left its first host by then.
    pub fn has_moved(&self, vm: VmIx, by: Time) -> bool {
        self.moves(vm).any(|(change, _)| self.was_sent(change, by))
    }

    /// When an end of the call was stopped for a move. A move needs the control plane and both
    /// hosts' agents; if a fault hit one of those, the VM counts as stopped until the activation.
    pub fn pauses(&self, call: &Call) -> impl Iterator<Item = Span> {
        let moves = call.vms().flat_map(|vm| self.moves(vm).map(move |(change, _)| (vm, change)));
        moves.filter_map(|(vm, change)| {
            let (plan, &Outcome { sent, saved }) = (&self.world.plan, self.outcome(change));
            let (resumed, activated) = (sent?, saved.unwrap_or(NEVER));
            let whole = Span::new(resumed - PREPARE_LEAD as Time, activated);
            let is_disturbed = self.outages.iter().any(|outage| {
                let on_control = matches!(plan.faults[outage.index()].victims, Victims::Control(_));
                outage.span.meets(whole) && (on_control || outage.hits(&self.hosts_of(vm, whole)))
            });
            let stopped = resumed - plan.move_timing(change).downtime as Time;
            Some(Span::new(stopped, if is_disturbed { activated } else { resumed }))
        })
    }

    /// For examples: "VM 7 (tenant 1, 10.0.0.9, host-3)".
    pub fn describe_party(&self, party: Party, span: Span) -> String {
        let (world, address) = (&self.world, self.world.address(party));
        let Party::Vm(vm) = party else { return format!("outside server {address}") };
        let hosts = self.hosts_of(vm, span).into_iter().map(|host| world.plan.host_name(host));
        let hosts = hosts.collect::<Vec<_>>().join(" then ");
        let moved = self.moves(vm).filter_map(|(change, _)| self.outcome(change).saved);
        let moved = moved.filter(|&saved| saved <= span.until).last();
        let moved = moved.map_or(String::new(), |at| format!(" since {:.3} s", at as f64 / 1e6));
        format!("VM {vm} (tenant {}, {address}, {hosts}{moved})", world.plan.vm(vm).tenant)
    }

    pub fn describe(&self, call: &Call, caller_port: u16, span: Span) -> String {
        format!(
            "{:.4} to {:.4} s, {:?} from {} port {caller_port} to {} as {}{}",
            span.from as f64 / 1e6,
            span.until as f64 / 1e6,
            call.protocol,
            self.describe_party(call.caller, span),
            self.describe_party(call.callee, span),
            call.dialled,
            if call.is_ipv6 { " over IPv6" } else { "" },
        )
    }
}

impl Outcome {
    fn learn(&mut self, step: Step, at: Time) -> bool {
        match (step, self.sent, self.saved) {
            (Step::Sent, None, _) => self.sent = Some(at),
            (Step::Saved, sent, None) => (self.sent, self.saved) = (sent.or(Some(at)), Some(at)),
            (Step::Refused, Some(_), None) => self.sent = None,
            (Step::Active, _, Some(_)) => {}
            _ => return false,
        }
        true
    }
}
