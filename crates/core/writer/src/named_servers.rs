//! Every address in the cloud at which DHCP tells a guest of a server, with the projects that name it.

use std::net::IpAddr;

use imbl::{OrdMap, OrdSet};
use meshgate_model::{Change, ObjectRef, TenantId};
use meshgate_neutron::{
    Tenant,
    state::{FormerServer, Namer},
};

#[derive(Clone, Debug, Default)]
pub(crate) struct NamedServers {
    /// With how many resources each names it, so that one project's many ports cost a search no more than one.
    namers: OrdMap<(IpAddr, Namer), u32>,
    /// A network, and the record of a former server there.
    former: OrdSet<(ObjectRef, ObjectRef)>,
}

fn former(change: &Change, tenant: &Tenant) -> impl Iterator<Item = (ObjectRef, ObjectRef)> {
    let entry =
        |&(id, _): &(_, _)| Some((tenant.get::<FormerServer>(id)?.network, tenant.object_ref(id)));
    change.records.iter().filter_map(entry)
}

impl NamedServers {
    /// Takes in a change, with its tenant as that found it.
    pub fn before_change(&mut self, change: &Change, tenant: &Tenant) {
        for key in change.records.iter().flat_map(|it| tenant.servers_named_by(it.0)) {
            if let Some(count @ 2..) = self.namers.remove(&key) {
                self.namers.insert(key, count - 1);
            }
        }
        former(change, tenant).for_each(|it| _ = self.former.remove(&it));
    }

    /// Takes in a change, with its tenant as that left it.
    pub fn on_change(&mut self, change: &Change, tenant: &Tenant) {
        for key in change.records.iter().flat_map(|it| tenant.servers_named_by(it.0)) {
            *self.namers.entry(key).or_default() += 1;
        }
        self.former.extend(former(change, tenant));
    }

    pub fn former_on(&self, network: ObjectRef) -> impl Iterator<Item = ObjectRef> {
        let entries = self.former.range((network, ObjectRef::default())..);
        entries.take_while(move |it| it.0 == network).map(|it| it.1)
    }

    pub fn namers(&self, address: IpAddr) -> impl Iterator<Item = Namer> {
        let first = Namer { project: TenantId(0), tenant: TenantId(0) };
        let keys = self.namers.range((address, first)..).map(|it| *it.0);
        keys.take_while(move |it| it.0 == address).map(|it| it.1)
    }
}
