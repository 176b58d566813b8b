//! `/ports/ID/bindings`: how Nova moves a VM. It prepares a binding on the new host, activates
//! it once the VM has moved, and then deletes the old one. Hosts do not wait for the activation:
//! they follow the guest, and the activation records what they did.

use meshgate_model::{Generation, Id};
use serde_json::{Value, json};

use super::{hardware, owned_by_router, placement, settle, subports};
use crate::{
    Edit, Error, Response, Tenant, Whereabouts,
    http::{Fields, Method, Result, excerpt},
    resources::action::{Action, Arguments, Class, Run},
    state::{HostBinding, Port},
};

/// Bindings that a client leaves behind are forgotten beyond this, oldest first.
const MAX_INACTIVE: usize = 4;

pub const ACTIONS: &[Action] = &[
    reading("bindings", Run::List("bindings", |view, id| show_all(view.tenant, id))),
    reading("bindings/*", Run::Show(|view, id, host| show_one(view.tenant, id, host))),
    placing(Method::Post, "bindings", |edit, id, given| {
        Ok(Response::json(201, &create(edit, id, given.body.wrapped("binding")?)?))
    }),
    placing(Method::Put, "bindings/*", |edit, id, given| {
        Ok(Response::json(200, &update(edit, id, given.segment, given.body.wrapped("binding")?)?))
    }),
    placing(Method::Put, "bindings/*/activate", |edit, id, given| {
        Ok(Response::json(200, &activate(edit, id, given.segment)?))
    })
    .ignoring_body(),
    placing(Method::Delete, "bindings/*", |edit, id, given| {
        delete(edit, id, given.segment).map(|()| Response::empty(204))
    }),
];

const fn reading(path: &'static str, run: Run) -> Action {
    Action::new(Method::Get, path, run).admin_only("Seeing where a port is placed")
}

const fn placing(
    method: Method,
    path: &'static str,
    write: fn(&mut Edit<'_>, Id, Arguments<'_>) -> Result<Response>,
) -> Action {
    Action::new(method, path, Run::Write(write)).class(Class::Move).admin_only("Placing a port")
}

/// The first binding of a port is active at once. A further one prepares a move.
pub fn create(edit: &mut Edit<'_>, id: Id, fields: Fields<'_>) -> Result<Value> {
    subports::require_none(edit, id)?;
    let fields = fields.only(&["host", "host_id", "vnic_type", "profile", "project_id"])?;
    let mut port: Port = edit.copy(id)?;
    fields.optional("vnic_type", |it| hardware::require_same_type(&port, it))?;
    let field = fields.given("host_id").map_or_else(|| fields.require("host"), Ok)?;
    let name = field.text()?;
    let profile = fields.optional("profile", placement::read_profile)?.unwrap_or_default();
    if port.hardware.is_some() {
        return create_for_hardware(
            edit,
            id,
            port,
            HostBinding { host: name, profile, ..Default::default() },
        );
    }
    let host = placement::read_host(edit, field)?;
    if port.object.router.is_some() {
        return Err(owned_by_router(edit, id));
    }
    record_if_moved(edit, id, &mut port, &name);
    if port.object.placed_on().any(|placed| placed == host.id) || port.active.host == name {
        return Err(exists(edit, id, &name));
    }
    if port.object.binding.is_none() {
        port.active.profile = profile;
        placement::bind(edit, &mut port, name.clone(), host);
    } else {
        placement::take_inactive(&mut port, &name);
        push_inactive(&mut port, HostBinding { host: name.clone(), profile, ..Default::default() });
        placement::prepare(edit, &mut port, host);
    }
    placement::require_own_device_name(edit, id, &port)?;
    settle(edit, id, port);
    show_one(edit, id, &name)
}

/// Its machine needs no agent, so any name will do.
fn create_for_hardware(
    edit: &mut Edit<'_>,
    id: Id,
    mut port: Port,
    new: HostBinding,
) -> Result<Value> {
    let name = new.host.clone();
    if name.is_empty() {
        return Err(Error::invalid("host", "A binding needs one"));
    } else if port.active.host == name {
        return Err(exists(edit, id, &name));
    }
    placement::take_inactive(&mut port, &name);
    match port.is_bound_hardware() {
        true => push_inactive(&mut port, new),
        false => port.active = new,
    }
    edit.put(id, port);
    show_one(edit, id, &name)
}

/// Binds a port of a retired host to the host that has that name now.
pub fn rebind(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let mut port: Port = edit.copy(id)?;
    let name = port.active.host.clone();
    if let Some(host) = edit.cloud.host(&name).filter(|_| port.object.as_subport().is_none()) {
        placement::bind(edit, &mut port, name, host);
        placement::require_own_device_name(edit, id, &port)?;
        settle(edit, id, port);
    }
    Ok(())
}

/// Ends the prepared move of this generation as the hosts say that it went. Nova may still end it
/// too, either way, and gets the answers that it expects.
pub fn end_move(edit: &mut Edit<'_>, id: Id, generation: Generation) -> Result<()> {
    let mut port: Port = edit.copy(id)?;
    if port.object.pending_move(edit.version()).is_none_or(|it| it.generation != generation) {
        return Ok(());
    }
    let whereabouts = edit.cloud.whereabouts(edit.object_ref(id), &port);
    // A guest that has fallen back may speak only in a VLAN.
    let id = port.object.as_subport().map_or(id, |it| it.parent);
    port = edit.copy(id)?;
    match whereabouts {
        Whereabouts::FellBack => placement::roll_back(edit, &mut port),
        Whereabouts::Moved => record_if_moved(edit, id, &mut port, ""),
        Whereabouts::Unknown | Whereabouts::Unheard => return Ok(()),
    }
    settle(edit, id, port);
    Ok(())
}

/// Records a move that the guest has made, so that a write about the host `next` does not call it off.
fn record_if_moved(edit: &mut Edit<'_>, id: Id, port: &mut Port, next: &str) {
    let has_moved = edit.cloud.whereabouts(edit.object_ref(id), port) == Whereabouts::Moved;
    if let Some(prepared) = port.object.prepared.filter(|_| has_moved)
        && let Some(new) = port.inactive.pop_if(|last| last.host != next)
    {
        make_active(edit, port, HostBinding { is_unclaimed: true, ..new }, prepared.host);
    }
}

fn make_active(
    edit: &mut Edit<'_>,
    port: &mut Port,
    new: HostBinding,
    host: meshgate_model::HostRef,
) {
    let (name, is_unclaimed) = (new.host.clone(), new.is_unclaimed);
    replace_active(port, new);
    placement::bind(edit, port, name, host);
    port.active.is_unclaimed = is_unclaimed;
}

fn replace_active(port: &mut Port, new: HostBinding) {
    let old = std::mem::replace(&mut port.active, new);
    if !old.host.is_empty() {
        push_inactive(port, HostBinding { is_unclaimed: false, ..old });
    }
}

pub fn update(edit: &mut Edit<'_>, id: Id, host: &str, fields: Fields<'_>) -> Result<Value> {
    let fields = fields.only(&["vnic_type", "profile"])?;
    let mut port: Port = edit.copy(id)?;
    fields.optional("vnic_type", |it| hardware::require_same_type(&port, it))?;
    let mut bindings = std::iter::once(&mut port.active).chain(&mut port.inactive);
    let binding = bindings.find(|b| b.host == host).ok_or_else(|| not_found(edit, id, host))?;
    fields.assign("profile", &mut binding.profile, placement::read_profile)?;
    edit.put(id, port);
    show_one(edit, id, host)
}

pub fn activate(edit: &mut Edit<'_>, id: Id, name: &str) -> Result<Value> {
    subports::require_none(edit, id)?;
    let mut port: Port = edit.copy(id)?;
    if port.active.host == name && std::mem::take(&mut port.active.is_unclaimed) {
        edit.put(id, port);
        return show_one(edit, id, name);
    }
    if port.active.host == name {
        let message =
            format!("Binding for port {} on host {name} is already active.", edit.uuid(id));
        return Err(Error::conflict("PortBindingAlreadyActive", message));
    }
    let new = placement::take_inactive(&mut port, name).ok_or_else(|| not_found(edit, id, name))?;
    if port.hardware.is_some() {
        replace_active(&mut port, new);
    } else {
        let host = edit.cloud.host(name).ok_or_else(|| {
            Error::conflict("PortBindingError", format!("Host {name} is no longer enrolled."))
        })?;
        make_active(edit, &mut port, new, host);
    }
    placement::require_own_device_name(edit, id, &port)?;
    settle(edit, id, port);
    show_one(edit, id, name)
}

pub fn delete(edit: &mut Edit<'_>, id: Id, host: &str) -> Result<()> {
    subports::require_none(edit, id)?;
    let mut port: Port = edit.copy(id)?;
    if port.active.host == host {
        record_if_moved(edit, id, &mut port, host);
    }
    // To Nova, a binding that only the hosts have activated is still the prepared one.
    let is_rollback =
        port.active.host == host && port.active.is_unclaimed && port.object.prepared.is_none();
    let old_host =
        port.inactive.last().filter(|_| is_rollback).and_then(|it| edit.cloud.host(&it.host));
    if let Some(old_host) = old_host.filter(|&host| has_just_left(&port, host))
        && let Some(old) = port.inactive.pop()
    {
        make_active(edit, &mut port, old, old_host);
        placement::take_inactive(&mut port, host);
    } else if port.active.host == host {
        placement::unbind(edit, &mut port);
        port.active.profile.clear();
    } else {
        if placement::is_prepared_for(&port, host) {
            placement::roll_back(edit, &mut port);
        }
        placement::take_inactive(&mut port, host).ok_or_else(|| not_found(edit, id, host))?;
    }
    settle(edit, id, port);
    Ok(())
}

/// Whether the port's last move was from `host`.
fn has_just_left(port: &Port, host: meshgate_model::HostRef) -> bool {
    let Some(detail) = &port.object.detail else { return false };
    let last = detail.previous.first();
    last.is_some_and(|last| last.host == host && !detail.abandoned.contains(&last.generation))
}

fn push_inactive(port: &mut Port, binding: HostBinding) {
    if port.inactive.len() >= MAX_INACTIVE {
        port.inactive.remove(0);
    }
    port.inactive.push(binding);
}

fn exists(tenant: &Tenant, id: Id, host: &str) -> Error {
    let message = format!("Binding for port {} on host {host} already exists.", tenant.uuid(id));
    Error::conflict("PortBindingAlreadyExists", message)
}

fn not_found(tenant: &Tenant, id: Id, host: &str) -> Error {
    let (port, host) = (tenant.uuid(id), excerpt(host));
    let message = format!("Binding for port {port} for host {host} could not be found.");
    Error::new(404, "PortBindingNotFound", message)
}

pub fn show_one(tenant: &Tenant, id: Id, host: &str) -> Result<Value> {
    let found = show_all(tenant, id).into_iter().find(|binding| binding["host"] == host);
    found.map(|binding| json!({"binding": binding})).ok_or_else(|| not_found(tenant, id, host))
}

pub fn show_all(tenant: &Tenant, id: Id) -> Vec<Value> {
    let Some(port) = tenant.get::<Port>(id) else { return Vec::new() };
    let active = Some((&port.active, "ACTIVE")).filter(|(binding, _)| !binding.host.is_empty());
    let inactive = port.inactive.iter().map(|binding| (binding, "INACTIVE"));
    let show = |(binding, status)| {
        let [host, profile, vif_type, vif_details] = placement::show(tenant, port, binding);
        json!({
            "host": host,
            "profile": profile,
            "status": status,
            "vif_details": vif_details,
            "vif_type": vif_type,
            "vnic_type": hardware::name(port.hardware),
        })
    };
    active.into_iter().chain(inactive).map(show).collect()
}
