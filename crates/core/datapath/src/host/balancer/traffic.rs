//! What the members on this host have carried for each listener. The API adds up all hosts' figures.

use std::{mem, time::Duration};

use meshgate_model::{Id, ObjectRef, TenantId};
use meshgate_wire::{
    admin::{ListenerMeter, Traffic},
    packet::Ip,
};

use super::limits::{Holder, Limits};
use crate::{
    balancer::Service,
    conntrack::{Flow, NatKind, Served},
    host::{Host, commit::FlowUpdate, executor::Executor, meters::ListenerEvent, view::HostView},
    ports::{LocalPort, Phase},
};

/// Entries of listeners and members that have left this host are kept until there are at least so many in all.
const MIN_KEPT: usize = 4_096;

#[derive(Debug, Default)]
pub struct Listeners {
    pub(super) limits: Limits,
    /// How many entries the last pruning has left.
    kept: usize,
}

impl<'a> HostView<'a> {
    /// The listener and the member's port, if both carry connections here.
    pub(super) fn holder(
        &self,
        (listener, member): Holder,
    ) -> Option<(Service<'a>, &'a LocalPort)> {
        let service = self.listener(listener)?;
        let local = self.ports.find(ObjectRef { id: service.member(member)?.1, ..listener })?;
        (!matches!(local.phase(), Phase::Away(_))).then_some((service, local))
    }

    fn listener(&self, ObjectRef { tenant, id }: ObjectRef) -> Option<Service<'a>> {
        self.config.tenant(tenant)?.balancers.as_ref()?.listener(id)
    }

    /// How many connections a member has here, if its pool goes by that.
    pub(super) fn load_of(&self, ObjectRef { tenant, id }: ObjectRef) -> Option<u32> {
        let balancers = self.config.tenant(tenant)?.balancers.as_ref()?;
        let services = balancers.listeners_of(balancers.member(id)?.pool);
        let counted = services.take_while(|it| it.pool.goes_by_load());
        Some(counted.map(|it| self.open_connections(tenant, it, id)).sum())
    }

    /// How many of a listener's connections a member has on this host.
    pub(super) fn open_connections(&self, tenant: TenantId, service: Service, member: Id) -> u32 {
        let Some((member, id)) = service.member(member) else { return 0 };
        let Some(port_index) = self.ports.index_of(ObjectRef { tenant, id }) else { return 0 };
        let Service { balancer, listener, .. } = service;
        let served = |address| Served {
            port_index,
            protocol: listener.protocol,
            called: (address, listener.protocol_port),
            member: (member.address, member.protocol_port),
        };
        let all = self.config.tenant(tenant).and_then(|it| it.balancers.as_ref());
        let at = |called| {
            let is_own = |tag| all.is_none_or(|it| it.may_own(balancer, (called, tag)));
            self.flows.balanced.get(&served(called), is_own, self.now)
        };
        balancer.addresses().map(at).sum()
    }
}

impl Executor {
    /// Counts a packet that a member's flow has taken, either way.
    #[inline(always)]
    pub fn count_balanced(&mut self, update: &FlowUpdate, packet: &Ip<&[u8]>) {
        if let Some(flow) = update.ct_state.flow().filter(|it| it.nat == Some(NatKind::Balanced)) {
            self.count_for_member(update, flow, packet.bytes().len());
        }
    }

    #[inline(never)]
    fn count_for_member(&mut self, update: &FlowUpdate, flow: &Flow, length: usize) {
        let view = self.ports.get(update.port_index).and_then(|it| self.view().of_port(it).ok());
        let Some((service, _)) = view.and_then(|it| it.member_of(flow)) else { return };
        let listener = ObjectRef { id: service.listener_id, ..update.port };
        if update.is_new() {
            self.count_listener(listener, ListenerEvent::Opened);
        }
        let tail = self.output.admission.tail();
        self.count_listener(listener, ListenerEvent::Packet(update.side, length, tail));
    }

    pub(super) fn count_listener(&mut self, listener: ObjectRef, event: ListenerEvent) {
        if self.listeners.limits.len() >= MIN_KEPT.max(2 * self.listeners.kept) {
            let (mut limits, host) = (mem::take(&mut self.listeners.limits), self.view());
            limits.retain(|it| host.holder(it).is_some());
            self.listeners = Listeners { kept: limits.len(), limits };
        }
        self.meters.count_listener(listener, event, self.output.admission.now());
    }
}

impl Host {
    /// What the members here have carried for these listeners together. It reads no flow.
    pub fn traffic(&self, listeners: &[ObjectRef], now: Duration) -> Traffic {
        let host = HostView { now: self.clock_at(now), ..self.executor.view() };
        let active = |listener @ ObjectRef { tenant, .. }| {
            let service = host.listener(listener)?;
            let balancers = host.config.tenant(tenant)?.balancers.as_ref()?;
            let ports = host
                .ports
                .iter()
                .filter(|it| it.id().tenant == tenant && it.phase() == Phase::Active);
            let members = ports.flat_map(|it| balancers.members_on(it.id().id, service.pool_id));
            Some(members.map(|id| u64::from(host.open_connections(tenant, service, id))).sum())
        };
        let of = |listener: &ObjectRef| Traffic {
            active_connections: active(*listener).unwrap_or_default(),
            ..self.executor.meters.read_listener(*listener)
        };
        listeners.iter().map(of).fold(Traffic::default(), Traffic::plus)
    }

    /// The meters that the totals of that are made of.
    pub fn listener_meters(&self, listeners: &[ObjectRef]) -> Vec<ListenerMeter> {
        listeners.iter().filter_map(|&it| self.executor.meters.listener_meter(it)).collect()
    }
}
