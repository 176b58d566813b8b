//! Keeps the address of a deleted server from other projects while a subnet or a port of *another tenant* names it.
//!
//! What names it there cannot note who had it, as in `servers.rs`. So whoever gives an address up leaves
//! a [`FormerServer`], since its server may not have seen the naming yet. One that has [seen](Cloud::has_seen) the record
//! has every earlier naming too. The record then holds only while the address is named, and upkeep deletes it after that.

use std::net::IpAddr;

use meshgate_model::{Id, ObjectRef, TenantId};

use crate::{
    Cloud, Edit, Guard, Resource, Tenant,
    resources::public,
    state::{FormerServer, Key, Kind, Namer, Network},
};

pub(super) fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) {
    if old.is_none() && edit.count(Kind::FormerServer) == 0 {
        return;
    }
    let (before, now) = (held(edit, old), held(edit, edit.resource(id)));
    for gained in now.iter().filter(|it| !before.contains(it)) {
        let all = edit.find::<FormerServer>(Key::FormerServer(gained.address));
        let own = all.filter(|it| (it.1.network, it.1.holder) == (gained.network, gained.holder));
        Vec::from_iter(own.map(|it| it.0)).into_iter().for_each(|id| edit.remove(id));
    }
    for lost in before.into_iter().filter(|it| !now.contains(it)) {
        record(edit, lost);
    }
}

/// Saves a record, in place of an equal one.
pub fn record(edit: &mut Edit<'_>, server: FormerServer) {
    let all = edit.find::<FormerServer>(Key::FormerServer(server.address));
    // That one may have been seen, and so lack a later naming.
    let equal = Vec::from_iter(all.filter(|it| *it.1 == server).map(|it| it.0));
    equal.into_iter().for_each(|id| edit.remove(id));
    let id = edit.take_id();
    edit.put(id, server);
}

/// What those among these ids take. They are no project's doing, so a write that frees room otherwise counts as one that does.
pub fn bytes_of(tenant: &Tenant, ids: impl Iterator<Item = Id>) -> usize {
    ids.take_while(|_| tenant.count(Kind::FormerServer) > 0)
        .filter(|&it| tenant.get::<FormerServer>(it).is_some())
        .map(|it| tenant.bytes_to_write(it))
        .sum()
}

/// A tenant's records that keep nothing any more.
pub fn void<'a>(cloud: &'a dyn Cloud, tenant: &'a Tenant) -> impl Iterator<Item = Id> {
    let all = tenant.all::<FormerServer>();
    all.filter(|&(id, it)| !may_be_named(cloud, (tenant.object_ref(id), it), |_| true))
        .map(|it| it.0)
}

/// The addresses at which a resource could be a server, as the records that they would leave.
fn held(tenant: &Tenant, resource: Option<&Resource>) -> Vec<FormerServer> {
    let record = |network, address, holder| FormerServer {
        network,
        address,
        holder,
        unknown: Default::default(),
    };
    match resource {
        Some(Resource::Port(port)) => {
            let (network, own) = (tenant.object_ref(port.object.network), tenant.tenant_of(port));
            let is_private = own == tenant.id() && !tenant.has_ties();
            let fixed = port.object.fixed_ips.iter().map(|it| it.address);
            let all = fixed.chain(port.paired()).take_while(|_| !is_private);
            all.map(|it| record(network, it, port.object.holder_of(it, own))).collect()
        }
        Some(Resource::FloatingIp(it)) => {
            vec![record(it.public.network, it.public.address.into(), tenant.id())]
        }
        _ => Vec::new(),
    }
}

/// Whether any project names the server of a record, which `tenant` stores.
pub fn is_named(cloud: &dyn Cloud, record: (TenantId, &FormerServer)) -> bool {
    is_named_by(cloud, record, |_| true)
}

fn may_be_named(
    cloud: &dyn Cloud,
    (record, server): (ObjectRef, &FormerServer),
    counts: impl Fn(TenantId) -> bool,
) -> bool {
    !cloud.has_seen(record, server) || is_named_by(cloud, (record.tenant, server), counts)
}

fn is_named_by(
    cloud: &dyn Cloud,
    (tenant, server): (TenantId, &FormerServer),
    counts: impl Fn(TenantId) -> bool,
) -> bool {
    let namers = cloud.namers_of_server(server.address);
    let owner = (!namers.is_empty()).then(|| cloud.tenant(server.network.tenant));
    let Some(owner) = owner.flatten().filter(|it| it.get::<Network>(server.network.id).is_some())
    else {
        return false;
    };
    let was_ports = tenant == owner.id();
    let is_clouds = server.holder == owner.id() && public::is_external(&owner, server.network.id);
    // A stranger could otherwise keep every address that anybody gives up.
    let relies = |it: &Namer| {
        let is_here = it.project == owner.id() || owner.guests.contains_key(&it.project);
        it.project == server.holder || is_clouds || was_ports && is_here
    };
    let elsewhere = namers.iter().filter(|it| !was_ports || it.tenant != owner.id());
    elsewhere.filter(|it| counts(it.project)).any(relies)
}

fn keeps(edit: &Edit<'_>, record: (ObjectRef, &FormerServer), from: TenantId) -> bool {
    record.1.holder != from && may_be_named(edit.others(Guard::Needless), record, |it| it != from)
}

/// Whether an address of one of this tenant's networks is kept from a project.
pub(crate) fn is_kept(edit: &Edit<'_>, network: Id, address: IpAddr, from: TenantId) -> bool {
    if edit.count(Kind::FormerServer) == 0 {
        return false;
    }
    let all = edit.find::<FormerServer>(Key::FormerServer(address));
    all.filter(|it| it.1.network == edit.object_ref(network))
        .any(|(id, it)| keeps(edit, (edit.object_ref(id), it), from))
}

/// The addresses of an external network that are kept from a project. A released address rests for longer than its
/// record takes to reach every server.
pub(crate) fn kept_public(edit: &Edit<'_>, network: ObjectRef, from: TenantId) -> Vec<IpAddr> {
    let cloud = edit.others(Guard::Needless);
    let recorded = cloud.former_servers(network).into_iter();
    let recorded = recorded.filter(|(record, it)| keeps(edit, (*record, it), from)).map(|it| it.1);
    let unrecorded = cloud.unrecorded_servers(network).into_iter().filter(|it| it.holder != from);
    recorded.chain(unrecorded).map(|it| it.address).collect()
}

/// The former floating IPs that the project of `home` keeps. They count against its quota.
pub(crate) fn kept_by(edit: &Edit<'_>, home: &Tenant) -> Vec<IpAddr> {
    let all = home.all::<FormerServer>();
    let public = all.map(|it| it.1).filter(|it| it.network.tenant != home.id());
    public
        .filter(|it| is_named(edit.others(Guard::Needless), (home.id(), it)))
        .map(|it| it.address)
        .collect()
}
