//! Finds the ports of a retired host whose name has been enrolled again, as after a stolen disk.

use meshgate_model::TenantId;
use meshgate_neutron::Tenant;

use crate::View;

#[derive(Debug, Default)]
pub(super) struct Stranded {
    /// `None` until all have been searched. That looks at every port, and is needed again only once a host is retired.
    tenants: Option<Vec<TenantId>>,
}

impl Stranded {
    /// The tenants that have ports to bind anew.
    pub fn next_round(&mut self, view: &View) -> Vec<TenantId> {
        let tenants = self.tenants.get_or_insert_with(|| view.tenants().map(Tenant::id).collect());
        let ports = |&id: &_| view.tenant(id).into_iter().flat_map(|it| view.stranded_ports(it));
        tenants.retain(|id| ports(id).next().is_some());
        tenants
            .iter()
            .copied()
            .filter(|id| ports(id).any(|(_, port)| view.may_rebind(port)))
            .collect()
    }
}
