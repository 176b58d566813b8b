//! Every address in the cloud at which DHCP tells a guest of a server, with the projects that name it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use imbl::{OrdMap, OrdSet};
use ipnet::IpNet;
use meshgate_model::{Change, ObjectRef, TenantId};
use meshgate_neutron::{
    Cloud, Tenant, former_servers,
    state::{FormerServer, Namer, Network, Subnet},
};

use crate::{
    Settings, View,
    releases::{Held, ports_with},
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

    pub fn has(&self, record: ObjectRef, of: &FormerServer) -> bool {
        self.former.contains(&(of.network, record))
    }

    pub fn former_on(&self, network: ObjectRef) -> impl Iterator<Item = ObjectRef> {
        let entries = self.former.range((network, ObjectRef::default())..);
        entries.take_while(move |it| it.0 == network).map(|it| it.1)
    }

    pub fn namers(&self, address: IpAddr) -> impl Iterator<Item = Namer> {
        self.within(address.into()).map(|it| it.1)
    }

    fn within(&self, range: IpNet) -> impl Iterator<Item = (IpAddr, Namer)> {
        let first = Namer { project: TenantId(0), tenant: TenantId(0) };
        let keys = self.namers.range((range.network(), first)..).map(|it| *it.0);
        keys.take_while(move |it| range.contains(&it.0))
    }
}

impl View {
    /// The records that earlier releases may have failed to leave, each after the tenant that should store it.
    /// Nobody knows whether a free address has had a server, so each that is named counts as one.
    pub(crate) fn unrecorded_servers(&self) -> Vec<(TenantId, FormerServer)> {
        let owners = self.tenants().take_while(|_| !self.has_recorded_servers);
        let owners = owners.filter(|it| it.has_ties() || it.has_external_networks());
        let networks = owners.flat_map(|it| it.all::<Network>().map(|(id, _)| it.object_ref(id)));
        networks.flat_map(|it| self.unrecorded_on(it)).collect()
    }

    pub(crate) fn unrecorded_on(&self, network: ObjectRef) -> Vec<(TenantId, FormerServer)> {
        let owner = self.tenant(network.tenant).filter(|_| !self.has_recorded_servers);
        let Some(owner) = owner else { return Vec::new() };
        let settings = Settings::default();
        let cloud = self.as_cloud(&settings);
        let recorded = cloud.former_servers(network).into_iter().map(|it| it.1.address);
        let recorded = BTreeSet::from_iter(recorded);
        let ranges = owner.naming::<Subnet>(network.id).map(|it| it.1.object.cidr);
        let named = ranges.flat_map(|it| self.named_servers.within(it));
        let records = (named.filter(|it| !recorded.contains(&it.0)))
            .filter_map(|(address, namer)| self.presumed(owner, network, address, namer))
            .filter(|it| former_servers::is_named(&cloud, (it.0, &it.1)));
        BTreeMap::from_iter(records.map(|it| (it.1.address, it))).into_values().collect()
    }

    /// `None` unless the address is free. A public one counts against the quota of the project that names it.
    fn presumed(
        &self,
        owner: &Tenant,
        network: ObjectRef,
        address: IpAddr,
        namer: Namer,
    ) -> Option<(TenantId, FormerServer)> {
        let is_external = owner.get::<Network>(network.id)?.external;
        let (tenant, holder) = match address {
            IpAddr::V4(public) if is_external => {
                self.pool.get(public).filter(|it| !it.is_held())?;
                (namer.project, namer.project)
            }
            _ if ports_with(owner, (network.id, Held::Address(address))).next().is_some() => {
                return None;
            }
            _ => (owner.id(), TenantId::FLEET),
        };
        self.tenant(tenant)?;
        Some((tenant, FormerServer { address, network, holder, unknown: Default::default() }))
    }
}
