//! Which host a port's VM runs on.

use meshgate_model::{
    Binding, Generation, HostRef, Id, MAX_PREVIOUS_BINDINGS, PortDetail, tap_name, tap_number,
};
use serde_json::{Value, json};

use super::hardware;
use crate::{
    Edit, Error, Guard, Tenant, Whereabouts,
    http::{Field, Result},
    resources::Call,
    state::{HostBinding, Port},
};

/// As in Neutron.
const MAX_PROFILE_BYTES: usize = 4095;

/// Applies a port's `binding:*` attributes.
pub fn assign(edit: &mut Edit<'_>, id: Id, port: &mut Port, call: Call<'_>) -> Result<()> {
    let id = edit.object_ref(id);
    hardware::assign(edit, port, call)?;
    if let Some(field) = call.fields.get("binding:profile") {
        let profile = read_profile(field)?;
        // Terraform sends an empty one on a member's behalf.
        if !(profile.is_empty() && port.active.profile.is_empty()) {
            call.caller.require_admin("Setting binding:profile")?;
        }
        port.active.profile = profile;
    }
    if let Some(field) = call.fields.get("binding:host_id") {
        let name = field.text()?;
        if !(name.is_empty() && port.active.host.is_empty() && port.failed_host.is_empty()) {
            call.caller.require_admin("Setting binding:host_id")?;
        }
        if name.is_empty() {
            unbind(edit, port);
        } else if port.hardware.is_some() {
            take_inactive(port, &name);
            port.active.host = name;
        } else if !port.has_any_binding()
            && !port.is_novas()
            && !edit.is_import
            && port.object.router.is_none()
            && edit.cloud.host(&name).is_none()
        {
            port.failed_host = name;
        } else {
            let host = read_host(edit, field)?;
            // Naming the host that it has calls off a move whose new host is gone.
            let is_same = port.object.binding.is_some_and(|binding| binding.host == host);
            if is_same
                && port.object.as_subport().is_none()
                && edit.cloud.whereabouts(id, port) == Whereabouts::Unheard
            {
                roll_back(edit, port);
            }
            bind(edit, port, name, host);
        }
    }
    Ok(())
}

pub fn read_profile(field: Field<'_>) -> Result<String> {
    match field.value {
        Value::Null => Ok(String::new()),
        Value::Object(map) if map.is_empty() => Ok(String::new()),
        Value::Object(_) => Some(field.value.to_string())
            .filter(|text| text.len() <= MAX_PROFILE_BYTES)
            .ok_or_else(|| field.invalid(format_args!("It may take {MAX_PROFILE_BYTES} bytes"))),
        _ => Err(field.is_not("a dictionary")),
    }
}

/// Neutron would accept an unknown host and cut the VM off. A typing error should change nothing.
pub fn read_host(edit: &Edit<'_>, field: Field<'_>) -> Result<HostRef> {
    edit.cloud.host(field.str()?).ok_or_else(|| field.is_not("an enrolled host; enrol it first"))
}

/// A host knows a VM's device only by its name, so no two of its ports may have the same.
/// New ports never share one, but those that release 0.1.0 made can.
pub fn require_own_device_name(edit: &Edit<'_>, id: Id, port: &Port) -> Result<()> {
    let hosts_of = |tenant: &Tenant, id| -> Vec<_> {
        tenant.get::<Port>(id).iter().flat_map(|port| port.object.placed_on()).collect()
    };
    let (own, before) = (port.common.imported.unwrap_or_else(|| edit.uuid(id)), hosts_of(edit, id));
    for other in edit.namesakes(id, own) {
        let theirs = match other.tenant == edit.id() {
            true => hosts_of(edit, other.id),
            false => edit
                .others(Guard::Derived)
                .tenant(other.tenant)
                .map_or(vec![], |it| hosts_of(&it, other.id)),
        };
        if port.object.placed_on().any(|host| theirs.contains(&host) && !before.contains(&host)) {
            let message = format!(
                "Another port on that host has the device name {}. `meshgate status` names both: \
                 replace either with a new port.",
                tap_name(own)
            );
            return Err(Error::conflict("PortBindingError", message));
        }
    }
    let mut new_hosts = port.object.placed_on().filter(|host| !before.contains(host));
    if new_hosts.any(|host| edit.cloud.may_mistake(host, tap_number(own), port.had_unique_name)) {
        let message = format!(
            "That host is not connected, or is behind, and may still have another port with the \
             device name {}. Try again once it is connected.",
            tap_name(own)
        );
        return Err(Error::new(503, "PortBindingError", message));
    }
    Ok(())
}

/// Makes `host` the place where the VM runs. The caller then settles the port.
pub fn bind(edit: &mut Edit<'_>, port: &mut Port, name: String, host: HostRef) {
    take_inactive(port, &name);
    port.failed_host.clear();
    (port.active.host, port.active.is_unclaimed) = (name, false);
    if port.object.binding.is_some_and(|binding| binding.host == host) {
        return;
    }
    let pending = port.object.pending_move(edit.version());
    port.object.prepared = None;
    match pending {
        // The guest may run there already, under that generation.
        Some(prepared) if prepared.host == host => succeed(port, prepared),
        _ => {
            pending.into_iter().for_each(|prepared| abandon(port, prepared));
            succeed(port, Binding { host, generation: Generation(edit.take_id().0) });
        }
    }
    port.place(edit.version());
}

/// Prepares a move to `host`, in place of any other.
pub fn prepare(edit: &mut Edit<'_>, port: &mut Port, host: HostRef) {
    roll_back(edit, port);
    let prepared = Binding { host, generation: Generation(edit.take_id().0) };
    let reserved = edit.take_id();
    debug_assert_eq!(Generation(reserved.0), prepared.rollback_generation());
    port.object.prepared = Some(prepared);
    port.detail_mut().placement = edit.version();
}

/// Withdraws the prepared binding, if there is one. The store cannot know whether the guest has
/// spoken there, so the old host gets a generation that outranks it.
pub fn roll_back(edit: &Edit<'_>, port: &mut Port) {
    let pending = port.object.pending_move(edit.version());
    port.object.prepared = None;
    if let Some((prepared, old)) = pending.zip(port.object.binding) {
        abandon(port, prepared);
        succeed(port, Binding { generation: prepared.rollback_generation(), ..old });
    }
}

/// Enters a prepared binding in the port's history, as one that may have run.
fn abandon(port: &mut Port, prepared: Binding) {
    succeed(port, prepared);
    port.detail_mut().abandoned.push(prepared.generation);
}

fn succeed(port: &mut Port, binding: Binding) {
    end_binding(port);
    port.object.binding = Some(binding);
}

/// Moves the binding into the port's history.
fn end_binding(port: &mut Port) {
    let Some(old) = port.object.binding.take() else { return };
    let PortDetail { previous, abandoned, .. } = port.detail_mut();
    previous.insert(0, old);
    previous.truncate(MAX_PREVIOUS_BINDINGS);
    let oldest = previous.last().map_or(Generation::NONE, |binding| binding.generation);
    abandoned.retain(|&generation| generation >= oldest);
}

/// The guest may run on and be bound again, so the history that leads to its connections is kept. It may
/// have completed a prepared move, too.
pub fn unbind(edit: &Edit<'_>, port: &mut Port) {
    port.active.host.clear();
    port.failed_host.clear();
    roll_back(edit, port);
    end_binding(port);
}

/// Whether a move is prepared to the host of this name.
pub fn is_prepared_for(port: &Port, host: &str) -> bool {
    port.object.prepared.is_some() && port.inactive.last().is_some_and(|last| last.host == host)
}

/// Removes the inactive binding on a host. If it was prepared, the caller ends that move.
pub fn take_inactive(port: &mut Port, host: &str) -> Option<HostBinding> {
    let at = port.inactive.iter().position(|binding| binding.host == host)?;
    Some(port.inactive.remove(at))
}

/// [`show`] for the port's own attributes.
pub fn show_active(tenant: &Tenant, port: &Port) -> [Value; 4] {
    let mut shown = show(tenant, port, &port.active);
    if port.active.host.is_empty() && !port.failed_host.is_empty() {
        (shown[0], shown[2]) = (json!(port.failed_host), json!("binding_failed"));
    }
    shown
}

/// The host, the profile, the VIF type and the VIF details.
pub fn show(tenant: &Tenant, port: &Port, binding: &HostBinding) -> [Value; 4] {
    let profile = serde_json::from_str(&binding.profile).unwrap_or_else(|_| json!({}));
    let (vif_type, details) = if binding.host.is_empty() {
        ("unbound", json!({}))
    } else if let Some(hardware) = port.hardware {
        hardware::vif(tenant, port, hardware)
    } else {
        ("tap", json!({"connectivity": "l2", "port_filter": true}))
    };
    [json!(binding.host), profile, json!(vif_type), details]
}
