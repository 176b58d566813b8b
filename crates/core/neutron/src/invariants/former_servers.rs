//! Keeps the address of a deleted server from other projects while a subnet or a port of *another tenant* names it.
//!
//! What names it there cannot note who had it, as in [`servers`](super::servers). So whoever gives the address up leaves
//! a [`FormerServer`]. That holds only while the address is named, so no change of another tenant has to delete it.

use std::net::IpAddr;

use meshgate_model::{Id, ObjectRef, TenantId};

use crate::{
    Edit, Guard, Resource, Tenant,
    resources::public,
    state::{FormerServer, Key, Kind, Namer, Network},
};

/// Each new record looks at so many before it, and deletes those that keep nothing any more.
const MAX_SWEPT: usize = 16;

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
        if is_named(edit, (edit.id(), &lost), |_| true) {
            let recent = edit.all::<FormerServer>().rev().take(MAX_SWEPT);
            let void = recent.filter(|it| !is_named(edit, (edit.id(), it.1), |_| true));
            Vec::from_iter(void.map(|it| it.0)).into_iter().for_each(|id| edit.remove(id));
            let id = edit.take_id();
            edit.put(id, lost);
        }
    }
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

/// Whether one of the projects that `counts` still names the server of a record, which `tenant` stores.
fn is_named(
    edit: &Edit<'_>,
    (tenant, server): (TenantId, &FormerServer),
    counts: impl Fn(TenantId) -> bool,
) -> bool {
    let namers = edit.others(Guard::Needless).namers_of_server(server.address);
    let owner = (!namers.is_empty()).then(|| edit.tenant(server.network.tenant, Guard::Needless));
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

fn keeps(edit: &Edit<'_>, record: (TenantId, &FormerServer), from: TenantId) -> bool {
    record.1.holder != from && is_named(edit, record, |it| it != from)
}

/// Whether an address of one of this tenant's networks is kept from a project.
pub(crate) fn is_kept(edit: &Edit<'_>, network: Id, address: IpAddr, from: TenantId) -> bool {
    if edit.count(Kind::FormerServer) == 0 {
        return false;
    }
    let all = edit.find::<FormerServer>(Key::FormerServer(address)).map(|it| it.1);
    all.filter(|it| it.network == edit.object_ref(network))
        .any(|it| keeps(edit, (edit.id(), it), from))
}

/// The addresses of an external network that are kept from a project. A released address rests for longer than its
/// record takes to reach every server.
pub(crate) fn kept_public(edit: &Edit<'_>, network: ObjectRef, from: TenantId) -> Vec<IpAddr> {
    let all = edit.others(Guard::Needless).former_servers(network).into_iter();
    all.filter(|(tenant, it)| keeps(edit, (*tenant, it), from)).map(|it| it.1.address).collect()
}

/// The former floating IPs that the project of `home` keeps. They count against its quota.
pub(crate) fn kept_by(edit: &Edit<'_>, home: &Tenant) -> Vec<IpAddr> {
    let all = home.all::<FormerServer>();
    let public = all.map(|it| it.1).filter(|it| it.network.tenant != home.id());
    public.filter(|it| is_named(edit, (home.id(), it), |_| true)).map(|it| it.address).collect()
}
