//! Guards on what a write has read outside its own tenant.
//!
//! Each such [`Fact`] has a global key. A write that changes the fact gives the key a random value, and one that relies
//! on it guards the value that its server has seen. So of two that race, one is decided again. Neither guards the
//! other's whole tenant, whose version may never hold still.

use std::collections::BTreeSet;

use imbl::{OrdSet, Vector};
use meshgate_model::{Id, TenantId, Transaction};
use meshgate_neutron::{
    Resource, Shared, Tenant,
    state::{Key, Network, Port},
};

use crate::{
    RequestContext, View,
    global::{Fact, GlobalKey},
};

/// What one change relies on and changes. A clone is a point to go back to.
#[derive(Clone, Default)]
pub(super) struct Facts {
    /// In order, and once for each time that it was relied on.
    pub relied_on: Vector<Fact>,
    changed: OrdSet<Fact>,
}

impl Facts {
    pub fn rely_on(&mut self, fact: Fact) {
        self.relied_on.push_back(fact);
    }

    pub fn change(&mut self, fact: Fact) {
        self.changed.insert(fact);
    }

    /// For a write that no other change of this fact may race with.
    fn lock(&mut self, fact: Fact) {
        self.rely_on(fact);
        self.change(fact);
    }

    /// A write to `writer` takes something from the quotas of `project`. A project that is in no other tenant
    /// needs no guard but its own version.
    pub fn charge(&mut self, view: &View, writer: TenantId, project: TenantId) {
        if project != writer
            || view.tenant(project).is_some_and(Tenant::is_lender)
            || view.ties.concerning(project).next().is_some()
        {
            self.lock(Fact::QuotaRoom(project));
        }
    }

    /// Something begins to use an external network.
    pub fn use_external_network(&mut self) {
        self.begin_use(Shared::ExternalNetworks);
    }

    pub fn begin_use(&mut self, of: Shared) {
        let (itself, users) = facts_of(of);
        itself.into_iter().for_each(|it| self.rely_on(it));
        self.change(users);
    }

    pub fn exclude_new_users(&mut self, of: Shared) {
        let (itself, users) = facts_of(of);
        itself.into_iter().for_each(|it| self.change(it));
        self.rely_on(users);
    }

    /// Adds the hosts that one write's `ids` have brought the tenant to. Where it has a port as stored, every view
    /// since its first one there shows the host to be in use.
    pub fn add_placements(&mut self, (before, after): (&Tenant, &Tenant), ids: &[Id]) {
        for &id in ids {
            for host in after.get::<Port>(id).iter().flat_map(|it| it.object.placed_on()) {
                if before.ids(Key::Host(host)).next().is_none() {
                    self.begin_use(Shared::Host(host));
                }
            }
        }
    }

    /// Adds what follows from one write's `ids`. `before` is the tenant as stored, and `after` as edited.
    pub fn add_edits(&mut self, view: &View, (before, after): (&Tenant, &Tenant), ids: &[Id]) {
        let own = after.id();
        let mut projects = BTreeSet::new();
        for &id in ids {
            let (old, new) = (before.resource(id), after.resource(id));
            let Some(resource) = old.or(new).filter(|_| old != new) else { continue };
            projects.insert(resource.guest().unwrap_or(own));
            match resource {
                Resource::Network(_) | Resource::Subnet(_) | Resource::Policy(_)
                    if old.is_some() && before.has_external_networks() =>
                {
                    self.change(Fact::ExternalNetworks);
                }
                _ if resource.may_be_copied() && after.is_lender() => {
                    self.change(Fact::Originals(own));
                }
                Resource::DefaultRule(_) => self.change(Fact::DefaultRules),
                Resource::Quota(_) => self.charge(view, own, own),
                _ => {}
            }
            if let (None, Resource::Group(_)) = (old, resource) {
                self.rely_on(Fact::DefaultRules);
            }
            if is_unique(new).iter().zip(is_unique(old)).any(|(&is, was)| is && !was) {
                self.lock(Fact::UniqueNetworks);
            }
            // Any other router claims an address.
            if ipv6_gateway(new).is_some() && ipv6_gateway(new) != ipv6_gateway(old) {
                self.use_external_network();
            }
        }
        for project in projects {
            let [old, new] = [before, after].map(|it| it.quota_use(project));
            if old.iter().zip(new).any(|(&old, new)| new > old) {
                self.charge(view, own, project);
            }
        }
    }

    /// Adds the guards and the writes. Returns the new values that the tenant's next change may guard before
    /// the feed has brought them: those that no other tenant can have written since the view.
    pub fn finish(
        &self,
        context: RequestContext<'_>,
        transaction: &mut Transaction,
    ) -> Vec<(Fact, u64)> {
        let guard = |&fact| GlobalKey::Fact(fact).holding(context.view.facts.get(&fact));
        transaction
            .global_guards
            .extend(BTreeSet::from_iter(&self.relied_on).into_iter().map(guard));
        let mut values = Vec::from_iter(self.changed.iter().map(|&it| (it, context.random_u64())));
        let write = |(fact, value): &(Fact, u64)| GlobalKey::Fact(*fact).holding(Some(value));
        transaction.globals.extend(values.iter().map(write));
        values.retain(|(fact, _)| matches!(fact, Fact::QuotaRoom(_)));
        values
    }
}

/// The fact of a shared thing itself, and that of who uses it. Two users change only the second, and so never conflict.
fn facts_of(shared: Shared) -> (Option<Fact>, Fact) {
    match shared {
        Shared::ExternalNetworks => (Some(Fact::ExternalNetworks), Fact::ExternalUsers),
        Shared::Originals(of) => (Some(Fact::Originals(of)), Fact::Copies(of)),
        Shared::Ways(of) => (Some(Fact::Ways(of)), Fact::Associations(of)),
        Shared::Openness(of) => (Some(Fact::Openness(of)), Fact::EditsAbroad(of)),
        // Whatever places a port guards the fleet's version.
        Shared::Host(host) => (None, Fact::Placements(host)),
    }
}

/// Whether it is the default network, and whether it has a physical network.
fn is_unique(resource: Option<&Resource>) -> [bool; 2] {
    let Some(Resource::Network(network)) = resource else { return [false; 2] };
    let Network { is_default, provider, .. } = &**network;
    [*is_default, provider.as_ref().is_some_and(|it| it.physical_network.is_some())]
}

fn ipv6_gateway(resource: Option<&Resource>) -> Option<meshgate_model::ObjectRef> {
    let Resource::Router(router) = resource? else { return None };
    Some(router.ipv6_gateway?.network)
}
