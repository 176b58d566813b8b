//! Floating IPs whose ports are in another tenant, behind that tenant's router.
//!
//! The lender alone decides an association, and the holder's refresh only copies it. In between, the holder
//! takes away nothing that it needs.

use meshgate_model::{Id, ObjectRef};

use crate::{
    Cloud, Edit, Error, Guard, Resource, Shared, Tenant,
    http::Result,
    resources::floating_ips::{
        already_associated, require_no_translation, stop_translating, translation,
    },
    state::{
        Association, DeletedFloatingIp, FloatingCopy, FloatingIp, Key, Kind, Port, PublicAddress,
        RemoteAssociation,
    },
};

/// Records where a floating IP is to lead. A refresh of `holder` then carries that out.
pub fn associate(edit: &mut Edit<'_>, id: Id, (holder, to): (&Tenant, Association)) -> Result<()> {
    super::become_lender(edit);
    let others = edit.others(Guard::Use(Shared::Ways(holder.id())));
    let floating: FloatingIp = edit.copy(id)?;
    // Its copy may not have been made yet.
    let is_rival = |&(other, _): &(Id, &FloatingIp)| {
        other != id && association(others, edit, other).is_some_and(|it| it.1.address == to.address)
    };
    if let Some((_, rival)) = edit.find(Key::PartOf(holder.object_ref(to.port))).find(is_rival) {
        return Err(already_associated(holder, floating.public, to, rival.public.address.into()));
    }
    let qos_policy = floating.qos_policy.map(|it| edit.original(it));
    let remote =
        Some(RemoteAssociation { tenant: holder.id(), to, qos_policy, serial: edit.take_id() });
    edit.put(id, FloatingIp { remote, was_remote: true, ..floating });
    Ok(())
}

/// Where a floating IP leads in another tenant.
pub fn association(cloud: &dyn Cloud, lender: &Tenant, id: Id) -> Option<(Tenant, Association)> {
    let remote = lender.get::<FloatingIp>(id)?.remote?;
    let holder = cloud.tenant(remote.tenant)?;
    (!has_lost_its_port(&holder, lender, id)).then_some((holder, remote.to))
}

/// Whether the port that a floating IP names in `holder` is gone, or release 0.3.0 has taken away its way there.
pub fn has_lost_its_port(holder: &Tenant, lender: &Tenant, id: Id) -> bool {
    let source = lender.object_ref(id);
    wanted(holder, lender, source).is_none_or(|remote| {
        copy_in(holder, source)
            .is_some_and(|(_, it)| it.of.serial == remote.serial && !it.is_applied)
    })
}

/// Whether this is such a floating IP. It is shown as it will be once it has [forgotten](forget_lost_port) that port.
pub fn names_lost_port(cloud: &dyn Cloud, lender: &Tenant, id: Id) -> bool {
    lender.get(id).is_some_and(|it: &FloatingIp| it.remote.is_some())
        && association(cloud, lender, id).is_none()
}

pub fn forget_lost_port(edit: &mut Edit<'_>, id: Id) {
    if names_lost_port(edit.others(Guard::Refresh), edit, id)
        && let Ok(floating) = edit.copy(id)
    {
        edit.put(id, FloatingIp { remote: None, ..floating });
    }
}

/// Ends a holder's write: fails if it has taken away what an association needs that has no copy here yet.
pub(super) fn settle(edit: &Edit<'_>) -> Result<()> {
    if edit.guests.is_empty() || !edit.unsettled().any(|(id, old)| closes_a_way(edit, id, old)) {
        return Ok(());
    }
    let others = edit.others(Guard::Users(Shared::Ways(edit.id())));
    for source in others.stale_copies(edit.id()) {
        if let Some(lender) = others.tenant(source.tenant)
            && let Some(&FloatingIp { public, remote: Some(remote), .. }) = lender.get(source.id)
            && !has_lost_its_port(edit, &lender, source.id)
        {
            require_way(edit, public, remote.to)?;
        }
    }
    Ok(())
}

fn closes_a_way(holder: &Tenant, id: Id, old: Option<&Resource>) -> bool {
    let is_guests = |port| holder.project_of(port) != holder.head().project;
    match (old, holder.resource(id)) {
        (Some(Resource::Port(old)), None) => old.object.router.is_some(),
        (Some(Resource::Port(old)), Some(Resource::Port(new))) => {
            old.object.fixed_ips.iter().any(|it| !new.object.fixed_ips.contains(it))
        }
        (Some(Resource::Router(old)), Some(Resource::Router(new))) => old.gateway != new.gateway,
        (_, Some(Resource::FloatingIp(new))) => {
            new.association.is_some_and(|it| is_guests(it.port))
        }
        _ => false,
    }
}

/// Fails unless an association still works. Its router need not be the one that would be chosen now.
fn require_way(holder: &Tenant, public: PublicAddress, to: Association) -> Result<()> {
    let refusal = |kind, what| {
        Error::conflict(kind, format!("A floating IP needs that {what}. Disassociate it first."))
    };
    let mut ips = holder.get::<Port>(to.port).into_iter().flat_map(|it| &it.object.fixed_ips);
    let ip = ips.find(|it| it.address == to.address);
    let subnet = ip.ok_or_else(|| refusal("FixedIpInUseByFloatingIP", "address"))?.subnet;
    let router = holder.routers_on(subnet).find(|it| it.0 == to.router);
    let (_, router) =
        router.ok_or_else(|| refusal("RouterInterfaceInUseByFloatingIP", "interface"))?;
    if router.gateway.is_none_or(|it| it.network != public.network) {
        return Err(refusal("RouterExternalGatewayInUseByFloatingIp", "gateway"));
    }
    require_no_translation(holder, public, to)
}

fn wanted(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> Option<RemoteAssociation> {
    let remote = lender.get::<FloatingIp>(source.id)?.remote;
    remote.filter(|it| it.tenant == holder.id() && holder.get::<Port>(it.to.port).is_some())
}

fn copy_in(holder: &Tenant, source: ObjectRef) -> Option<(Id, &FloatingCopy)> {
    holder.find(Key::CopyOf(source)).next()
}

pub(super) fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    copy_in(holder, source).map(|(_, it)| it.of) != wanted(holder, lender, source)
}

pub(super) fn refresh(edit: &mut Edit<'_>, lender: &Tenant, source: ObjectRef) {
    if !is_stale(edit, lender, source) {
        return;
    }
    let old = copy_in(edit, source).map(|it| it.0);
    old.into_iter().for_each(|it| remove_copy(edit, it));
    let Some((of, &FloatingIp { public, .. })) =
        wanted(edit, lender, source).zip(lender.get(source.id))
    else {
        return;
    };
    // Or a server that was paused could give the port an address that has had another owner since.
    edit.claims.begin_use(Shared::Originals(source.tenant));
    // The lender may have made room for it by a write whose own refresh has yet to come.
    let before = edit.naming::<FloatingCopy>(of.to.port).filter(|(_, it)| {
        it.source.tenant == lender.id()
            && wanted(edit, lender, it.source).is_none_or(|new| new.to != it.of.to)
    });
    Vec::from_iter(before.map(|it| it.0)).into_iter().for_each(|it| remove_copy(edit, it));
    let is_applied = require_way(edit, public, of.to).is_ok();
    if let Some(mut port) = edit.get::<Port>(of.to.port).filter(|_| is_applied).cloned() {
        port.detail_mut().floating.push(translation(public, of.to));
        edit.put(of.to.port, port);
    }
    let (id, address) = (old.unwrap_or_else(|| edit.take_id()), public.address);
    let qos_policy =
        of.qos_policy.filter(|_| is_applied).and_then(|it| super::qos::local_id(edit, it));
    edit.put(
        id,
        FloatingCopy { source, address, of, is_applied, qos_policy, unknown: Default::default() },
    );
}

fn remove_copy(edit: &mut Edit<'_>, id: Id) {
    let Some(&FloatingCopy { address, of, .. }) = edit.get(id) else { return };
    stop_translating(edit, of.to.port, address.into());
    edit.remove(id);
}

/// For a port that is being deleted.
pub fn release_port(edit: &mut Edit<'_>, port: Id) {
    for id in Vec::from_iter(edit.ids(Key::Names(port, Kind::FloatingCopy))) {
        remove_copy(edit, id);
    }
}

/// The caller has seen the deletion in the store, after which no new copy can be saved.
pub(super) fn release_if_unused(edit: &mut Edit<'_>, id: Id) {
    if let Some(&DeletedFloatingIp { address, .. }) = edit.get(id)
        && edit.others(Guard::Refresh).holders(edit.object_ref(id)).is_empty()
    {
        crate::resources::floating_ips::release(edit, id, address);
    }
}
