//! What the members on this host have carried for each listener. The API adds up all hosts' figures.

use meshgate_model::{Id, ObjectRef, TenantId};

use crate::{
    conntrack::{Flow, Served},
    host::{commit::FlowUpdate, verdict::Holder, view::HostView},
    ports::{LocalPort, Phase},
    tables::balancers::Service,
};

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
    pub fn open_connections(&self, tenant: TenantId, service: Service, member: Id) -> u32 {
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

/// The listener whose connection this flow of a member's is.
#[inline(never)]
pub fn listener_of(host: &HostView, update: &FlowUpdate, flow: &Flow) -> Option<ObjectRef> {
    let (service, _) = host.of_port(host.ports.get(update.port_index)?).ok()?.member_of(flow)?;
    Some(ObjectRef { id: service.listener_id, ..update.port })
}

/// How many connections the members that are active here have for a listener. It reads no flow.
pub fn active_connections(
    host: &HostView,
    listener @ ObjectRef { tenant, .. }: ObjectRef,
) -> Option<u64> {
    let service = host.listener(listener)?;
    let balancers = host.config.tenant(tenant)?.balancers.as_ref()?;
    let ports =
        host.ports.iter().filter(|it| it.id().tenant == tenant && it.phase() == Phase::Active);
    let members = ports.flat_map(|it| balancers.members_on(it.id().id, service.pool_id));
    Some(members.map(|id| u64::from(host.open_connections(tenant, service, id))).sum())
}
