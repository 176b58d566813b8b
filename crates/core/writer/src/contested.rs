//! A restore can bring back a bound port whose address or MAC another project has had since. Such a port stays down
//! while a host may still deliver that to the other project.

use meshgate_model::{Epoch, Id, Record, Snapshot, TenantId, Version};
use meshgate_neutron::{
    Resource, Tenant,
    state::{Key, Port},
};

use crate::{
    View,
    releases::{self, Held, ReleaseKey},
};

/// What leads to a port, each with the tenant in whose name it is held. Several projects may share a pair's MAC.
fn holdings<'a>(
    tenant: &'a Tenant,
    (id, port): (Id, &'a Port),
) -> impl Iterator<Item = (Held, TenantId)> {
    let leads_to_it = move |&held: &Held| match held {
        Held::Address(_) => releases::has_right_to(tenant, (id, port), held),
        Held::Mac(mac) => mac == port.object.mac,
        Held::Segment => false,
    };
    let all = releases::lost(port, None).into_iter().filter(leads_to_it);
    all.map(move |held| (held, held.holder(&port.object, tenant.id())))
}

/// The ports that have it as their own, or by a pair.
fn users(tenant: &Tenant, network: Id, held: Held) -> impl Iterator<Item = (Id, &Port)> {
    let paired = if let Held::Address(it) = held { Some(Key::Paired(network, it)) } else { None };
    releases::ports_with(tenant, (network, held))
        .chain(paired.into_iter().flat_map(|key| tenant.find(key)))
}

fn is_running(port: &Port) -> bool {
    port.object.up && port.object.binding.is_some()
}

fn withhold(port: &mut Port) {
    (port.is_withheld, port.object.up) = (true, false);
}

impl View {
    /// Sets down the ports of a `backup` that would be contested if it replaced this store.
    pub(crate) fn withhold_ports(&self, backup: &mut Snapshot) {
        for whole in &mut backup.tenants {
            let Some(live) = self.tenant(whole.tenant) else { continue };
            for (id, record) in &mut whole.records {
                let Some(record) = record else { continue };
                let Ok(Resource::Port(mut port)) = Resource::from_record(record) else { continue };
                if is_running(&port) && self.has_gone_to_another(live, *id, &port) {
                    withhold(&mut port);
                    *record =
                        Record { written: record.written, ..Resource::Port(port).to_record() };
                }
            }
        }
    }

    fn has_gone_to_another(&self, live: &Tenant, id: Id, port: &Port) -> bool {
        let network = port.object.network;
        holdings(live, (id, port)).any(|(held, holder)| {
            let mut users = users(live, network, held);
            let has_kept =
                live.get(id).is_some_and(|it| !releases::lost(port, Some(it)).contains(&held));
            let mut released = releases::of(&self.releases, held, Some(live.object_ref(network)));
            !has_kept
                && (users.any(|it| held.holder(&it.1.object, live.id()) != holder)
                    || released.any(|it| it.0.project != holder))
        })
    }

    /// The releases that a restore has saved, and that a host may lack.
    pub(crate) fn erased_and_delivered(&self) -> impl Iterator<Item = &ReleaseKey> {
        let all = self.releases.iter().take_while(|_| self.erased_releases > 0);
        let erased = all.filter(|it| it.0.erased_by != Epoch::default());
        erased.filter(|(key, it)| self.hosts_without(key, it).next().is_some()).map(|it| it.0)
    }

    /// The running ports that one of those contests.
    pub(crate) fn contested_by<'a>(
        &self,
        tenant: &'a Tenant,
        key: &ReleaseKey,
    ) -> impl Iterator<Item = (Id, &'a Port)> {
        let users = users(tenant, key.network.id, key.held);
        users.filter(move |it| is_running(it.1) && self.is_contested(tenant, *it))
    }

    fn is_contested(&self, tenant: &Tenant, (id, port): (Id, &Port)) -> bool {
        let network = Some(tenant.object_ref(port.object.network));
        holdings(tenant, (id, port)).any(|(held, holder)| {
            releases::of(&self.releases, held, network).any(|(key, it)| {
                key.erased_by != Epoch::default()
                    && key.project != holder
                    && self.hosts_without(key, it).next().is_some()
            })
        })
    }

    /// The withheld ports that may run again.
    pub(crate) fn uncontested<'a>(
        &self,
        tenant: &'a Tenant,
    ) -> impl Iterator<Item = (Id, &'a Port)> {
        let withheld = tenant.find(Key::Withheld).take_while(|_| self.restore_awaits.is_none());
        withheld.filter(move |it| !self.is_contested(tenant, *it))
    }

    /// The ports of a tenant that should be withheld and are not, or the reverse, as they should be.
    pub(crate) fn wrongly_withheld(&self, tenant: &Tenant, at: Version) -> Vec<(Id, Port)> {
        let keys = self.erased_and_delivered().filter(|it| it.network.tenant == tenant.id());
        let ports =
            keys.flat_map(|it| self.contested_by(tenant, it)).chain(self.uncontested(tenant));
        let mended = |(id, port): (Id, &Port)| {
            let mut port = port.clone();
            if port.is_withheld {
                (port.is_withheld, port.object.up) = (false, true);
                port.place(at);
            } else {
                withhold(&mut port);
            }
            (id, port)
        };
        ports.map(mended).collect()
    }
}
