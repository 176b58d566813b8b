//! Finds the ports of a retired host whose name has been enrolled again, as after a stolen disk.

use meshgate_model::{TenantId, Version};
use meshgate_neutron::Tenant;

use crate::View;

#[derive(Debug, Default)]
pub(super) struct Stranded {
    /// Only a change to the fleet strands a port, so all tenants are searched only then.
    fleet: Version,
    tenants: Vec<TenantId>,
}

impl Stranded {
    /// The tenants that have ports to bind anew.
    pub fn next_round(&mut self, view: &View) -> Vec<TenantId> {
        if self.fleet != view.version(TenantId::FLEET) {
            self.fleet = view.version(TenantId::FLEET);
            self.tenants = view.tenants().map(Tenant::id).collect();
        }
        let ports = |&id: &_| view.tenant(id).into_iter().flat_map(|it| view.stranded_ports(it));
        self.tenants.retain(|id| ports(id).next().is_some());
        self.tenants
            .iter()
            .copied()
            .filter(|id| ports(id).any(|(_, port)| view.may_rebind(port)))
            .collect()
    }
}
