//! Every address in the cloud at which DHCP tells a guest of a server, with the projects that name it.

use std::net::IpAddr;

use imbl::OrdMap;
use meshgate_model::{Change, TenantId};
use meshgate_neutron::{Tenant, state::Namer};

/// With how many resources each names it, so that one project's many ports cost a search no more than one.
#[derive(Clone, Debug, Default)]
pub(crate) struct NamedServers(OrdMap<(IpAddr, Namer), u32>);

impl NamedServers {
    /// Takes in a change, with its tenant as that found it.
    pub fn before_change(&mut self, change: &Change, tenant: &Tenant) {
        for key in change.records.iter().flat_map(|it| tenant.servers_named_by(it.0)) {
            if let Some(count @ 2..) = self.0.remove(&key) {
                self.0.insert(key, count - 1);
            }
        }
    }

    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        for key in change.records.iter().flat_map(|it| tenant.servers_named_by(it.0)) {
            *self.0.entry(key).or_default() += 1;
        }
    }

    pub fn namers(&self, address: IpAddr) -> impl Iterator<Item = Namer> {
        let first = Namer { project: TenantId(0), tenant: TenantId(0) };
        let keys = self.0.range((address, first)..).map(|it| *it.0);
        keys.take_while(move |it| it.0 == address).map(|it| it.1)
    }
}
