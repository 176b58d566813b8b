//! Remembers where ports have run when the store goes back, and so what a restore cannot read from a lost one.
//!
//! A host's own word would not do: a stolen one could name any port, and be given that tenant's keys.

use std::{collections::BTreeSet, sync::Arc};

use imbl::OrdMap;
use meshgate_model::{HostRef, Id, Object, ObjectRef, Revision, TenantId};
use meshgate_neutron::{Tenant, state::Port};

use crate::{
    View,
    erased::{hosts_lacked, note_hosts},
};

/// The latest store that this server has seen, from when that goes back until an epoch begins.
#[derive(Debug, Default)]
pub(super) struct LastHosts {
    revision: Revision,
    tenants: OrdMap<TenantId, Arc<Tenant>>,
}

impl LastHosts {
    /// Before `view` is replaced.
    pub fn keep(&mut self, view: &View) {
        if view.revision >= self.revision {
            *self = Self { revision: view.revision, tenants: view.tenants.clone() };
        }
    }

    /// After that.
    pub fn on_load(&mut self, view: &mut View) {
        if view.revision < self.revision {
            return;
        }
        let last = std::mem::take(self);
        if view.revision.epoch() == last.revision.epoch() {
            return;
        }
        for (tenant, before) in &last.tenants {
            let Some(now) = view.tenants.get(tenant) else { continue };
            for (id, was) in before.all::<Port>() {
                let now = now.get::<Port>(id).filter(|it| it.object.mac == was.object.mac);
                let hosts = now.map(|it| hosts_lacked(&it.object, &was.object));
                if let Some(hosts) = hosts.filter(|it| !it.is_empty()) {
                    view.last_hosts.insert(before.object_ref(id), hosts);
                }
            }
        }
    }
}

impl View {
    /// The ports of a tenant that lack a remembered host, as they should be.
    pub(crate) fn lacking_last_hosts(&self, tenant: &Tenant) -> Vec<(Id, Port)> {
        let own = self.last_hosts.range(tenant.object_ref(Id(0))..=tenant.object_ref(Id(u64::MAX)));
        own.filter_map(|(it, hosts)| Some((it.id, self.with_hosts(tenant.get(it.id)?, hosts)?)))
            .collect()
    }

    /// `None` if it has all that are enrolled.
    fn with_hosts(&self, port: &Port, hosts: &[HostRef]) -> Option<Port> {
        let fleet = self.tenant(TenantId::FLEET)?;
        let is_lacked = |it: &HostRef| {
            matches!(fleet.get(Id(it.id.0)), Some(Object::Host(host)) if host.tunnel == it.tunnel)
                && port.object.own_hosts().all(|own| own != it.id)
        };
        let lacked = Vec::from_iter(hosts.iter().copied().filter(is_lacked));
        (!lacked.is_empty()).then(|| {
            let mut port = port.clone();
            note_hosts(&mut port.object, lacked);
            port
        })
    }

    /// Forgets what the store has by now, and gives the tenants that lack the rest.
    pub(super) fn review_last_hosts(&mut self) -> BTreeSet<TenantId> {
        let is_lacked = |(port, hosts): &(&ObjectRef, &Vec<HostRef>)| {
            let port = self.tenant(port.tenant).and_then(|it| it.get(port.id));
            port.and_then(|it| self.with_hosts(it, hosts)).is_some()
        };
        let lacked = self.last_hosts.iter().filter(is_lacked);
        self.last_hosts = lacked.map(|(port, hosts)| (*port, hosts.clone())).collect();
        self.last_hosts.keys().map(|port| port.tenant).collect()
    }
}
