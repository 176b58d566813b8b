//! Every version that the store has had of every tenant. It is what users go by, and what the
//! checks hold agents against.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
    rc::Rc,
};

use meshgate_model::{Change, Id, Object, ObjectRef, Port, Route, TenantId, Version};
use meshgate_neutron::Resource;

use crate::scenario::Fleet;

/// One tenant at one version.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub version: Version,
    pub objects: BTreeMap<Id, Rc<Object>>,
    /// The network and the guest of each policy.
    pub shares: BTreeMap<Id, (Id, TenantId)>,
    /// Its project's own security groups, which no client deletes.
    pub groups: BTreeSet<Id>,
}

impl State {
    pub fn port(&self, id: Id) -> Option<&Port> {
        if let Object::Port(port) = &**self.objects.get(&id)? { Some(port) } else { None }
    }

    pub fn ports(&self) -> impl Iterator<Item = (Id, &Port)> {
        self.objects.keys().filter_map(|&id| Some((id, self.port(id)?)))
    }

    /// Whether a VM runs on this host, or is about to.
    pub fn is_placed_on(&self, agent: usize) -> bool {
        self.ports().any(|(_, port)| {
            let mut hosts = port.binding.into_iter().chain(port.prepared).map(|b| b.host);
            hosts.any(|host| host.tunnel == Fleet::tunnel(agent))
        })
    }

    /// Whether a VM runs on this host, is about to, or did.
    pub fn has_named(&self, agent: usize) -> bool {
        let details = self.ports().filter_map(|(_, port)| port.detail.as_ref());
        let mut earlier =
            details.flat_map(|it| it.previous.iter().map(|it| &it.host).chain(&it.erased_hosts));
        self.is_placed_on(agent) || earlier.any(|host| host.tunnel == Fleet::tunnel(agent))
    }

    /// The one that guests send to.
    pub fn first_router(&self) -> Option<Id> {
        self.objects.iter().find(|(_, it)| matches!(&***it, Object::Router(_))).map(|(&id, _)| id)
    }

    pub fn routes(&self) -> &[Route] {
        match self.first_router().and_then(|id| self.objects.get(&id)).map(|it| &**it) {
            Some(Object::Router(router)) => &router.routes,
            _ => &[],
        }
    }

    /// For each static route to `address`, most specific first, the port that has its next hop.
    pub fn next_hops(&self, address: Ipv4Addr) -> impl Iterator<Item = Option<Id>> {
        let covers = |it: &&Route| it.destination.contains(&IpAddr::V4(address));
        let mut routes = Vec::from_iter(self.routes().iter().filter(covers));
        routes.sort_by_key(|it| Reverse(it.destination.prefix_len()));
        routes.into_iter().map(|route| {
            let has_it = |port: &Port| port.fixed_ips.iter().any(|it| it.address == route.nexthop);
            self.ports().find(|it| has_it(it.1)).map(|it| it.0)
        })
    }

    pub fn is_external(&self) -> bool {
        let first = self.first_router().and_then(|id| self.objects.get(&id));
        first.is_some_and(|object| matches!(&**object, Object::Router(r) if r.external))
    }
}

#[derive(Debug, Default)]
pub struct History {
    states: BTreeMap<TenantId, Vec<State>>,
    /// Tenants that have asked to remove their router's gateway. No other may lose its NAT ranges.
    pub range_removals: BTreeSet<TenantId>,
    /// Ports with a binding that a client has asked to delete.
    pub unbindings: BTreeSet<ObjectRef>,
}

impl History {
    /// Adds the next version, or with `is_whole`, one that builds on nothing.
    pub fn push(&mut self, change: &Change, is_whole: bool) {
        let states = self.states.entry(change.tenant).or_default();
        let mut state = states.last().filter(|_| !is_whole).cloned().unwrap_or_default();
        state.version = change.head.version;
        for (id, record) in &change.records {
            match record.as_ref().and_then(|record| record.object.clone()) {
                Some(object) => state.objects.insert(*id, Rc::new(object)),
                None => state.objects.remove(id),
            };
            let unsent = record.as_ref().filter(|it| it.object.is_none());
            match unsent.and_then(|it| Resource::from_record(it).ok()) {
                Some(Resource::Policy(it)) => {
                    _ = state.shares.insert(*id, (it.resource, TenantId::of_project(&it.target)))
                }
                Some(Resource::Group(_)) => _ = state.groups.insert(*id),
                _ => _ = state.shares.remove(id),
            }
        }
        states.push(state);
    }

    pub fn latest(&self, tenant: TenantId) -> Option<&State> {
        self.states.get(&tenant)?.last()
    }

    pub fn all_latest(&self) -> impl Iterator<Item = (TenantId, &State)> {
        self.states.iter().filter_map(|(&tenant, states)| Some((tenant, states.last()?)))
    }

    /// The tenant of a VM's project.
    pub fn project_of(&self, vm: ObjectRef) -> TenantId {
        let port = self.since(vm.tenant, Version::ZERO).iter().rev().find_map(|it| it.port(vm.id));
        port.and_then(super::sharing::guest_of).unwrap_or(vm.tenant)
    }

    /// `version` and all later ones, oldest first.
    pub fn since(&self, tenant: TenantId, version: Version) -> &[State] {
        let states = self.states.get(&tenant).map_or(&[][..], Vec::as_slice);
        &states[states.partition_point(|state| state.version < version)..]
    }

    /// Whether a client's request or a restore can have left a port without its binding.
    pub fn may_unbind(&self, port: ObjectRef) -> bool {
        let is_restored = |state: &State| state.version.epoch() > Version::ZERO.epoch();
        self.unbindings.contains(&port) || self.latest(port.tenant).is_some_and(is_restored)
    }

    pub fn at(&self, tenant: TenantId, version: Version) -> Option<&State> {
        self.since(tenant, version).first().filter(|state| state.version == version)
    }

    pub fn port(&self, port: ObjectRef) -> Option<&Port> {
        self.latest(port.tenant)?.port(port.id)
    }
}
