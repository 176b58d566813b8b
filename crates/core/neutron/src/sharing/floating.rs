//! Floating IPs whose ports are in another tenant, behind that tenant's router.

use meshgate_model::{Id, ObjectRef};

use crate::{
    Caller, Cloud, Edit, Tenant,
    http::Result,
    resources::floating_ips::{already_associated, reach, require_no_translation, translation},
    state::{
        Association, DeletedFloatingIp, FloatingCopy, FloatingIp, Key, Kind, Port,
        RemoteAssociation,
    },
};

/// Records where a floating IP is to lead. A refresh of `holder` then carries that out.
pub fn associate(
    edit: &mut Edit<'_>,
    caller: &Caller,
    id: Id,
    (holder, to): (&Tenant, Association),
) -> Result<()> {
    super::become_lender(edit, caller)?;
    let floating: FloatingIp = edit.copy(id)?;
    // Its copy may not have been made yet.
    let is_rival = |&(other, _): &(Id, &FloatingIp)| {
        other != id
            && association(edit.cloud, edit, other).is_some_and(|it| it.1.address == to.address)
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

/// Where a floating IP leads in another tenant, unless its port is gone or its copy could not be applied.
pub fn association(cloud: &dyn Cloud, lender: &Tenant, id: Id) -> Option<(Tenant, Association)> {
    let holder = cloud.tenant(lender.get::<FloatingIp>(id)?.remote?.tenant)?;
    let source = lender.object_ref(id);
    let remote = wanted(&holder, lender, source)?;
    let has_failed =
        copy_in(&holder, source).is_some_and(|(_, it)| it.of == remote && !it.is_applied);
    (!has_failed).then_some((holder, remote.to))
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
    if let Some((old, _)) = copy_in(edit, source) {
        remove_copy(edit, old);
    }
    let Some((of, &FloatingIp { public, .. })) =
        wanted(edit, lender, source).zip(lender.get(source.id))
    else {
        return;
    };
    // Or a server that was paused could give the port an address that has had another owner since.
    edit.claims.rely_on(source.tenant);
    let is_applied = reach(edit, public, of.to.port, Some(of.to.address)) == Ok(of.to)
        && require_no_translation(edit, public, of.to).is_ok();
    if let Some(mut port) = edit.get::<Port>(of.to.port).filter(|_| is_applied).cloned() {
        port.detail_mut().floating.push(translation(public, of.to));
        put_port(edit, of.to.port, port);
    }
    let (id, address) = (edit.take_id(), public.address);
    let qos_policy =
        of.qos_policy.filter(|_| is_applied).and_then(|it| super::qos::local_id(edit, it));
    edit.put(
        id,
        FloatingCopy { source, address, of, is_applied, qos_policy, unknown: Default::default() },
    );
}

fn remove_copy(edit: &mut Edit<'_>, id: Id) {
    let Some(&FloatingCopy { address, of, .. }) = edit.get(id) else { return };
    if let Some(mut port) = edit.get::<Port>(of.to.port).cloned() {
        port.detail_mut().floating.retain(|via| via.public != address);
        put_port(edit, of.to.port, port);
    }
    edit.remove(id);
}

fn put_port(edit: &mut Edit<'_>, id: Id, port: Port) {
    edit.put(id, port);
    // It refuses only changes to a port's binding, addresses and forwardings.
    _ = crate::resources::lbaas::ports::follow_vip(edit, id);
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
        && edit.cloud.holders(edit.object_ref(id)).is_empty()
    {
        crate::resources::floating_ips::release(edit, id, address);
    }
}
