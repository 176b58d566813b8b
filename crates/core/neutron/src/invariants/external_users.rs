//! Tells the gateways which projects may use an external network or a private IPv6 pool, unless all may.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::{Id, Object, Users};

use crate::{
    Edit, Resource, Tenant, directory,
    resources::public,
    state::{Access, EVERYONE, Key, Kind, Network, Policy, Subnet, SubnetPool},
};

pub(super) fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) {
    let shared = match edit.resource(id).or(old) {
        Some(Resource::Policy(policy)) => policy.resource,
        Some(Resource::Network(_) | Resource::Subnet(_) | Resource::SubnetPool(_)) => id,
        _ => return,
    };
    if edit.get(shared).is_some_and(|it: &Network| it.external) {
        let subnets = Vec::from_iter(edit.ids(Key::Names(shared, Kind::Subnet)));
        subnets.into_iter().for_each(|subnet| mend(edit, subnet));
    } else {
        mend(edit, shared);
    }
}

/// The subnets and the pools of which gateways have a wrong list, as release 0.4.0 leaves them.
pub(crate) fn outdated(tenant: &Tenant) -> impl Iterator<Item = Id> {
    let subnets = tenant.ids(Key::Kind(Kind::Subnet));
    let all = subnets.chain(tenant.ids(Key::Kind(Kind::SubnetPool)));
    all.filter(|&id| corrected(tenant, id).is_some())
}

/// Brings the list of a subnet or a pool up to date.
pub(crate) fn mend(edit: &mut Edit<'_>, id: Id) {
    corrected(edit, id).into_iter().for_each(|(id, resource)| edit.put(id, resource));
}

/// The record that has the list of a subnet or a pool, as it should be, if it is not so.
fn corrected(tenant: &Tenant, id: Id) -> Option<(Id, Resource)> {
    if let Some(subnet) = tenant.get::<Subnet>(id) {
        let network = Some(subnet.object.network).filter(|&it| public::is_external(tenant, it));
        let users = network.and_then(|it| users_of(tenant, it));
        let mut subnet = Some(subnet).filter(|it| it.object.users != users)?.clone();
        subnet.object.users = users;
        return Some((id, subnet.into()));
    }
    let pool = tenant.get::<SubnetPool>(id)?;
    let announcement = pool.announcement?;
    let Resource::Bare(object) = tenant.resource(announcement)? else { return None };
    let Object::Subnet(old) = &**object else { return None };
    // The Internet reaches any other pool, whoever may cut subnets from it.
    let is_private =
        |it: &ipnet::IpNet| matches!(it.addr(), IpAddr::V6(it) if it.is_unique_local());
    let users = users_of(tenant, id).filter(|_| pool.prefixes.iter().all(is_private));
    let subnet = (old.users != users).then(|| meshgate_model::Subnet { users, ..old.clone() })?;
    Some((announcement, Object::Subnet(subnet).into()))
}

/// `None` if a policy is for every project.
fn users_of(tenant: &Tenant, shared: Id) -> Option<Users> {
    let is_open = |access| tenant.policy(shared, access, EVERYONE).is_some();
    if is_open(Access::External) || is_open(Access::Shared) {
        return None;
    }
    let targets = tenant.naming::<Policy>(shared).map(|it| directory::tenant_id(&it.1.target));
    let projects = BTreeSet::from_iter(targets.chain([tenant.id()]));
    Some(Users { projects: projects.into_iter().collect() })
}
