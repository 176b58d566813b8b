//! How choosers learn which flows of datagrams a member has. `gateway/balancer/datagrams.rs` and `balancer/picks.rs` say why.

use meshgate_model::{HostRef, Id, ObjectRef, TenantId};
use meshgate_wire::{
    packet::{FlowKey, protocol},
    tunnel::End,
};

use super::Event;
use crate::{
    DropReason, Sink,
    balancer::{ASK_GAP, Client, Listed},
    conntrack::{Flow, Found, NatKind},
    host::{
        commit::FlowUpdate,
        executor::Executor,
        queue::Wait,
        verdict::{SideEffect, Verdict},
        view::HostView,
    },
    migration::Message,
    pipeline::CtState,
    ports::{LocalPort, Phase},
    slab::Slot,
};

/// The most flows that one question has read. Every other tenant's packets wait meanwhile.
const MAX_READ: usize = 16_384;

#[inline]
fn is_from(client: Id, flow: &Flow) -> bool {
    flow.nat == Some(NatKind::Balanced) && flow.peer == client && flow.protocol() != protocol::TCP
}

fn empty((member, first): (Id, Slot), client: Option<Client>) -> Listed {
    Listed { member, first, next: None, connections: Vec::new(), client }
}

/// `None` while the list may lack a live flow, which its asker would then take for new.
pub fn list(
    host: &HostView,
    local: &LocalPort,
    part @ (member, first): (Id, Slot),
    client: Option<Client>,
) -> Option<Listed> {
    if local.expects_flows(host.now) || local.may_lack_balanced(host.now) {
        return None;
    }
    let (mut listed, view) = (empty(part, client), host.of_port(local).ok());
    let Some(view) = view.filter(|it| it.flows.balanced_so_far(it.port_index) > 0) else {
        return Some(listed);
    };
    for (read, Found { slot, flow }) in view.flows.of_from(view.port_index, first).enumerate() {
        if read == MAX_READ || listed.connections.len() == Listed::MAX_CONNECTIONS {
            return Some(Listed { next: Some(slot), ..listed });
        }
        if is_from(client.map_or(End::OUTSIDE.port, |it| it.port), &flow)
            && !flow.is_expired(view.now)
            && view.member_of(&flow).is_some_and(|it| it.1 == member)
        {
            listed.connections.push(flow.original.into());
        }
    }
    Some(listed)
}

/// Holds a VM's datagram that would open this flow to a member, if an earlier host may have picked another.
pub fn await_lists(
    host: &HostView,
    local: &LocalPort,
    flow: &Flow,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    if flow.protocol() == protocol::TCP || local.has_every_flow() {
        return None;
    }
    let port = local.id();
    let pool = host.config.tenant(port.tenant)?.balancers.as_ref()?.member(flow.peer)?.pool;
    if local.picks().are_known(pool, host.now) {
        return None;
    }
    effects.push(SideEffect::Balancer(Event::List(port, pool, flow.original.into())));
    Some(Verdict::Defer(Wait::Member(port.tenant), port, DropReason::NoMember))
}

impl Executor {
    /// The datagram with that tuple waits, and its retries repeat this.
    pub(super) fn ask_for_lists(
        &mut self,
        from: ObjectRef,
        pool: Id,
        key: &FlowKey,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let (tenant, asker) = (from.tenant, self.config.fleet.me?);
        let table = self.config.tenant(tenant)?.balancers.as_ref()?.pool(pool)?;
        let picks = self.ports.get_mut(self.ports.index_of(from)?)?.picks_mut();
        let client = Some(picks.client(from.id));
        let port_of = |id| table.port_to_list(id);
        let due = picks.poll((pool, table), self.now).into_iter();
        self.monitors.retry_at(tenant, self.now + ASK_GAP);
        for (part @ (member, first), port) in Vec::from_iter(due.map(|it| (it, port_of(it.0)))) {
            let (host, port) = (self.view(), port.map(|id| ObjectRef { tenant, id }));
            let local = port.and_then(|it| host.ports.find(it));
            let listed = if let Some(local) = local.filter(|it| it.phase() == Phase::Active) {
                list(&host, local, part, client)
            } else if let Some((port, to)) = port.and_then(|it| Some((it, host.location(it)?))) {
                let question = Message::List { asker, member, first, client };
                if to.host.id != asker.id {
                    self.output.state_message(&self.config, to.host, port, &question, sink);
                }
                // A monitor takes out the member of a silent host.
                self.poll_pool(ObjectRef { tenant, id: pool }, key, Some(member), sink);
                None
            } else {
                Some(empty(part, client))
            };
            listed.and_then(|it| self.hear_list(tenant, it));
        }
        Some(())
    }

    pub(super) fn hear_list(&mut self, tenant: TenantId, listed: Listed) -> Option<()> {
        let pool = self.config.tenant(tenant)?.balancers.as_ref()?.member(listed.member)?.pool;
        let index = self.ports.index_of(ObjectRef { tenant, id: listed.client?.port })?;
        self.ports.get_mut(index)?.picks_mut().hear(pool, listed);
        self.monitors.retry_at(tenant, self.now);
        Some(())
    }

    /// Tells all gateways of a flow that a packet has opened, or whose timer it has renewed.
    #[inline(always)]
    pub fn report_datagrams(&mut self, update: &FlowUpdate, flow: &Flow, sink: &mut dyn Sink) {
        let is_renewal = || matches!(update.ct_state, CtState::Established(old) if old.flow.is_due(flow.proto, self.now));
        if is_from(End::OUTSIDE.port, flow) && (update.is_new() || is_renewal()) {
            self.report_carried(update, flow, sink);
        }
    }

    #[inline(never)]
    fn report_carried(&mut self, update: &FlowUpdate, flow: &Flow, sink: &mut dyn Sink) {
        let view = self.ports.get(update.port_index).and_then(|it| self.view().of_port(it).ok());
        let Some((_, member)) = view.and_then(|it| it.member_of(flow)) else { return };
        let report =
            Message::Carries { member, connection: flow.original.into(), is_new: update.is_new() };
        for (&id, &tunnel) in &self.config.fleet.gateways {
            let gateway = HostRef { id, tunnel };
            self.output.state_message(&self.config, gateway, update.port, &report, sink);
        }
    }
}
