//! Trunks: further ports on one NIC, each in a VLAN.

mod subports;

use meshgate_model::{Format, Id, TrunkMember};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    ports::{self, PORTS},
};
use crate::{
    Caller, Edit, Error, Guard, Tenant,
    access::Operation,
    http::{Field, Result},
    state::{Common, Key, Kind, Port, Trunk},
};

pub static TRUNKS: Collection = Collection {
    kind: Kind::Trunk,
    path: "trunks",
    plural: "trunks",
    singular: "trunk",
    title: "Trunk",
    missing: "TrunkNotFound",
    fixed: &["port_id", "sub_ports"],
    editable: &["name", "admin_state_up"],
    computed: &["status"],
    parent: Some("port_id"),
    embeds: &[],
    actions: subports::ACTIONS,
    extensions: &[
        ("trunk", "Further ports on one NIC, each in a VLAN"),
        ("trunk-details", "A trunk's parent port shows its subports"),
    ],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete: |edit, id, _| enabled(edit, id).and_then(|_| delete(edit, id)),
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let wishes = call.fields.optional("sub_ports", subports::read)?.unwrap_or_default();
    let parent = find_port(edit, call.caller, call.fields.require("port_id")?)?;
    require_outside_trunks(edit, parent)?;
    let mut port: Port = edit.copy(parent)?;
    if port.object.router.is_some() || is_balancers(edit, parent) {
        return Err(parent_in_use(edit, parent));
    }
    let is_named = ["project_id", "tenant_id"].iter().any(|it| call.fields.filled(it).is_some());
    if is_named && common.project != port.common.project {
        return Err(Error::senseless("trunk", "A trunk belongs to the project of its parent port"));
    }
    let common = Common { project: port.common.project.clone(), ..common };
    port.detail_mut().trunk = Some(TrunkMember { parent, vlan: 0 });
    edit.put(parent, port);
    edit.put(id, Trunk { common, parent, ..Trunk::default() });
    subports::add(edit, id, call.caller, &wishes)?;
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut trunk: Trunk = edit.copy(id)?;
    call.fields.assign("admin_state_up", &mut trunk.is_disabled, |it| Ok(!it.boolean()?))?;
    edit.put(id, trunk);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let Trunk { parent, subports, .. } = edit.copy(id)?;
    subports.into_iter().try_for_each(|it| ports::subports::leave(edit, it))?;
    let mut port: Port = edit.copy(parent)?;
    port.detail_mut().trunk = None;
    edit.put(parent, port);
    edit.remove(id);
    Ok(())
}

fn enabled(edit: &Edit<'_>, id: Id) -> Result<Trunk> {
    let refusal = || {
        Error::conflict("TrunkDisabled", format!("Trunk {} is currently disabled.", edit.uuid(id)))
    };
    Some(edit.copy::<Trunk>(id)?).filter(|it| !it.is_disabled).ok_or_else(refusal)
}

/// A trunk's ports move in one write, and a write changes one tenant.
fn find_port(edit: &Edit<'_>, caller: &Caller, field: Field<'_>) -> Result<Id> {
    let uuid = Collection::uuid_text(field)?;
    let owner = edit.owner_of(uuid, |_| Guard::Needless);
    let id = PORTS.find_for(caller, &owner, uuid, Operation::Change)?;
    if owner.is_implied(id) {
        return Err(field.invalid("The port is a router's or a floating IP's"));
    }
    if owner.id() != edit.id() {
        let reason = format!(
            "The networks of a trunk's ports must all have one owner, and that of port {uuid} has another. \
             Give the server a second NIC and trunk for that owner's networks"
        );
        return Err(Error::senseless("trunk", reason));
    }
    Ok(id)
}

fn is_balancers(tenant: &Tenant, port: Id) -> bool {
    tenant.ids(Key::Names(port, Kind::Balancer)).next().is_some()
}

/// The trunk that a port is in, and whether it is the parent.
pub fn of_port<'a>(tenant: &'a Tenant, port: &Port) -> Option<(Id, &'a Trunk, bool)> {
    let (id, trunk) = tenant.naming::<Trunk>(port.object.trunk()?.parent).next()?;
    Some((id, trunk, port.object.is_trunk_parent()))
}

fn require_outside_trunks(tenant: &Tenant, port: Id) -> Result<()> {
    match tenant.get(port).and_then(|it| of_port(tenant, it)) {
        None => Ok(()),
        Some((.., true)) => Err(parent_in_use(tenant, port)),
        Some(_) => Err(Error::conflict(
            "TrunkPortInUse",
            format!("Port {} is in use by another trunk.", tenant.uuid(port)),
        )),
    }
}

fn parent_in_use(tenant: &Tenant, port: Id) -> Error {
    let port = tenant.uuid(port);
    let message =
        format!("Port {port} is currently in use and is not eligible for use as a parent port.");
    Error::conflict("ParentPortInUse", message)
}

/// For a port that is to be deleted. A network's owner may evict a guest, whose trunk it cannot see.
pub fn release_port(edit: &mut Edit<'_>, port: Id, caller: &Caller) -> Result<()> {
    if caller.is_admin() || caller.project == edit.project_of(port) {
        return require_unused(edit, port);
    }
    match edit.get(port).and_then(|it| of_port(edit, it)) {
        Some((id, _, true)) => delete(edit, id)?,
        Some((id, trunk, false)) => {
            let mut trunk = trunk.clone();
            trunk.subports.retain(|&it| it != port);
            edit.put(id, trunk);
        }
        None => {}
    }
    Ok(())
}

/// Fails if a port cannot be deleted, or given to a router or a load balancer, because it is in a trunk.
pub fn require_unused(tenant: &Tenant, port: Id) -> Result<()> {
    let Some((trunk, _, is_parent)) = tenant.get(port).and_then(|it| of_port(tenant, it)) else {
        return Ok(());
    };
    let (kind, role) = if is_parent {
        ("PortInUseAsTrunkParent", "parent port")
    } else {
        ("PortInUseAsSubPort", "subport")
    };
    let [port, trunk] = [port, trunk].map(|it| tenant.uuid(it));
    Err(Error::conflict(kind, format!("Port {port} is currently a {role} for trunk {trunk}.")))
}

/// A parent's `trunk_details`.
pub fn show_details(tenant: &Tenant, port: &Port) -> Option<Value> {
    let (id, trunk, _) = of_port(tenant, port).filter(|it| it.2)?;
    Some(json!({"sub_ports": subports::show(tenant, trunk, true), "trunk_id": tenant.uuid(id)}))
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let (tenant, trunk) = (view.tenant, view.tenant.get::<Trunk>(id)?);
    let status_of = |id| tenant.get(id).map_or("DOWN", |it| ports::status(view, id, it));
    let is_awaited = |&id: &Id| {
        tenant.get(id).is_some_and(|it: &Port| ports::is_up(it, tenant.get(it.object.network)))
            && status_of(id) != "ACTIVE"
    };
    let status = match status_of(trunk.parent) {
        "ACTIVE" if trunk.subports.iter().any(is_awaited) => "BUILD",
        of_parent => of_parent,
    };
    Some(json!({
        "admin_state_up": !trunk.is_disabled,
        "port_id": tenant.uuid(trunk.parent),
        "status": status,
        "sub_ports": subports::show(tenant, trunk, false),
    }))
}
