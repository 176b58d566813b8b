//! Finds the ports of a retired host whose name has been enrolled again, as after a stolen disk.

use meshgate_model::{HostId, TenantId};
use meshgate_neutron::{Tenant, state::Key};

use crate::View;

#[derive(Debug, Default)]
pub(super) struct Stranded {
    /// `None` until all have been searched. That looks at every port, and is needed again only once a host is retired.
    tenants: Option<Vec<TenantId>>,
}

impl Stranded {
    /// The tenants that have ports to bind anew. The `enrolled` agents are in order.
    pub fn next_round(&mut self, view: &View, enrolled: &[HostId]) -> Vec<TenantId> {
        let names_another = |tenant: &&Tenant| {
            let mut hosts = tenant.scan(Key::Host(HostId(0))..=Key::Host(HostId(u64::MAX)));
            hosts
                .any(|it| matches!(it.0, Key::Host(host) if enrolled.binary_search(&host).is_err()))
        };
        let tenants = self
            .tenants
            .get_or_insert_with(|| view.tenants().filter(names_another).map(Tenant::id).collect());
        let ports = |&id: &_| view.tenant(id).into_iter().flat_map(|it| view.stranded_ports(it));
        tenants.retain(|id| ports(id).next().is_some());
        tenants
            .iter()
            .copied()
            .filter(|id| ports(id).any(|(_, port)| view.may_rebind(port)))
            .collect()
    }
}
