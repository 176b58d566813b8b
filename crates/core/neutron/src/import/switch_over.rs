//! Which routers' VMs still run on Neutron. Gateways leave their public addresses to the outside.

use meshgate_model::{Id, ObjectRef};

use crate::{
    Edit, Tenant,
    state::{Key, Port, Router},
};

/// The attribute that an import adds to a router with a running VM.
pub const HAS_RUNNING_VMS: &str = "has_running_vms";

/// The routers that still await their switch-over, although a VM of theirs `is_active` here.
pub fn switched_routers(tenant: &Tenant, is_active: impl Fn(ObjectRef, &Port) -> bool) -> Vec<Id> {
    tenant.ids(Key::SwitchOver).filter(|&it| has_switched(tenant, it, &is_active)).collect()
}

fn has_switched(tenant: &Tenant, router: Id, is_active: impl Fn(ObjectRef, &Port) -> bool) -> bool {
    let ips = tenant.interfaces(router).flat_map(|(_, port)| &port.object.fixed_ips);
    ips.flat_map(|ip| tenant.ports_on(ip.subnet)).any(|id| {
        tenant.get(id).is_some_and(|it: &Port| {
            it.object.binding.is_some() && is_active(tenant.object_ref(id), it)
        })
    })
}

/// Marks a router by whether Neutron runs VMs behind it. Any other resource stays as it is.
pub fn note_switch_over(edit: &mut Edit<'_>, id: Id, has_vms_in_neutron: bool) {
    if let Some(mut router) = edit.get::<Router>(id).cloned() {
        let is_active = |id, port: &Port| edit.cloud.is_active(id, port);
        router.object.awaits_switch_over = has_vms_in_neutron && !has_switched(edit, id, is_active);
        edit.put(id, router);
    }
}
