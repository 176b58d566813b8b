//! Other projects' floating IPs go with their external network.
//!
//! The network goes first, so a refused deletion costs nobody an address. Those floating IPs lead nowhere, and never
//! will, since the network had no router and can get none.

use std::{collections::BTreeMap, net::Ipv4Addr};

use meshgate_model::{Id, ObjectRef};

use crate::{
    Edit, Guard, Tenant,
    http::Result,
    resources::floating_ips,
    state::{FloatingIp, Key, Recall},
};

/// Other tenants' idle floating IPs on one of this tenant's networks. A public VIP is in use without any gateway.
pub fn foreign(edit: &Edit<'_>, network: Id) -> BTreeMap<Ipv4Addr, ObjectRef> {
    let (network, mut found) = (edit.object_ref(network), BTreeMap::new());
    for tenant in edit.external_users().iter().filter(|it| it.id() != edit.id()) {
        let on_it = tenant.all::<FloatingIp>().filter(|(_, it)| it.public.network == network);
        let idle = on_it.filter(|(_, it)| it.association.is_none());
        found.extend(idle.map(|(id, it)| (it.public.address, tenant.object_ref(id))));
    }
    found
}

/// For the write that deletes the network of the floating IP `source`.
pub fn add(edit: &mut Edit<'_>, source: ObjectRef) -> Result<()> {
    // Only a lender's answers wait for refreshes.
    super::become_lender(edit);
    let id = edit.take_id();
    edit.put(id, Recall { source, ..Recall::default() });
    Ok(())
}

fn find(holder: &Tenant, source: ObjectRef) -> Option<Id> {
    holder.find::<Recall>(Key::CopyOf(source)).next().map(|(id, _)| id)
}

/// Whether `holder` has recalled the floating IP `source`, and its tenant `lender` has yet to delete it.
pub fn is_recalled(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    lender.get::<FloatingIp>(source.id).is_some() && find(holder, source).is_some()
}

pub(super) fn is_stale(holder: &Tenant, lender: &Tenant, source: ObjectRef) -> bool {
    find(holder, source).is_some() && !is_recalled(holder, lender, source)
}

pub(super) fn refresh(edit: &mut Edit<'_>, lender: &Tenant, source: ObjectRef) {
    if let Some(id) = find(edit, source).filter(|_| is_stale(edit, lender, source)) {
        edit.remove(id);
    }
}

/// Deletes this tenant's floating IP if it is recalled.
pub(super) fn obey(edit: &mut Edit<'_>, id: Id) {
    let owner = edit
        .get(id)
        .and_then(|it: &FloatingIp| edit.others(Guard::Refresh).tenant(it.public.network.tenant));
    if owner.is_some_and(|it| is_recalled(&it, edit, edit.object_ref(id))) {
        floating_ips::remove(edit, id);
    }
}
