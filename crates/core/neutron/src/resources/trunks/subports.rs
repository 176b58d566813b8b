//! A trunk's `sub_ports`.

use std::collections::BTreeSet;

use meshgate_model::{Id, TrunkMember};
use serde_json::{Value, json};

use super::{enabled, find_port, is_balancers, require_outside_trunks};
use crate::{
    Caller, Edit, Error, Tenant, directory,
    http::{Field, Method, Result},
    resources::{
        Collection,
        action::{Action, Arguments, Run},
        ports,
    },
    state::{Network, Port, Trunk},
};

/// Each step of a move rewrites them all, while the guest waits.
const MAX_SUBPORTS: usize = 256;
const MAX_VLAN: u16 = 4_094;

pub const ACTIONS: &[Action] = &[
    Action::new(
        Method::Get,
        "get_subports",
        Run::Show(|view, id, _| {
            Ok(json!({"sub_ports": view.tenant.get(id).map(|it| show(view.tenant, it, false))}))
        }),
    ),
    Action::new(
        Method::Put,
        "add_subports",
        Run::Update(|edit, id, given| add(edit, id, given.caller, &read_body(given)?)),
    )
    .unwrapped(),
    Action::new(
        Method::Put,
        "remove_subports",
        Run::Update(|edit, id, given| remove(edit, id, &read_body(given)?)),
    )
    .unwrapped(),
];

/// One entry of a request.
pub struct Wish<'a> {
    port: Field<'a>,
    vlan: Option<Vlan>,
}

#[derive(Clone, Copy)]
enum Vlan {
    Number(u16),
    /// That of the port's provider network.
    Inherited,
}

fn read_body(given: Arguments<'_>) -> Result<Vec<Wish<'_>>> {
    read(given.body.only(&["sub_ports"])?.require("sub_ports")?)
}

pub fn read(list: Field<'_>) -> Result<Vec<Wish<'_>>> {
    let (mut ports, mut numbers) = (BTreeSet::new(), BTreeSet::new());
    list.list(MAX_SUBPORTS, |entry| {
        let fields = entry.object(&["port_id", "segmentation_type", "segmentation_id"])?;
        let port = fields.require("port_id")?;
        if !ports.insert(Collection::uuid_text(port)?) {
            return Err(entry.invalid(format_args!("Port {} is listed twice", port.shown())));
        }
        if fields.names().count() == 1 {
            return Ok(Wish { port, vlan: None });
        }
        let kind = fields.require("segmentation_type")?;
        let vlan = match kind.str()? {
            "inherit" => Vlan::Inherited,
            "vlan" => match fields.require("segmentation_id")?.integer_in(1..=MAX_VLAN)? {
                number if numbers.insert(number) => Vlan::Number(number),
                number => return Err(entry.invalid(format_args!("VLAN {number} is listed twice"))),
            },
            _ => return Err(kind.is_not("'vlan' or 'inherit'")),
        };
        Ok(Wish { port, vlan: Some(vlan) })
    })
}

pub fn add(edit: &mut Edit<'_>, id: Id, caller: &Caller, wishes: &[Wish<'_>]) -> Result<()> {
    let mut trunk = enabled(edit, id)?;
    if trunk.subports.len() + wishes.len() > MAX_SUBPORTS {
        return Err(Error::invalid("sub_ports", format!("A trunk may have {MAX_SUBPORTS}")));
    }
    let mut taken = BTreeSet::from_iter(members(edit, &trunk).map(|it| it.2));
    for wish in wishes {
        let port = find_port(edit, caller, wish.port)?;
        require_outside_trunks(edit, port)?;
        let vlan = check(edit, (port, trunk.parent), wish.vlan)?;
        if !taken.insert(vlan) {
            let trunk = edit.uuid(id);
            let message = format!(
                "segmentation_type vlan and segmentation_id {vlan} already in use on trunk {trunk}."
            );
            return Err(Error::conflict("DuplicateSubPort", message));
        }
        ports::subports::join(edit, port, TrunkMember { parent: trunk.parent, vlan }, caller)?;
        trunk.subports.push(port);
    }
    edit.put(id, trunk);
    Ok(())
}

/// Returns the VLAN of a port that may become a subport of `parent`.
fn check(tenant: &Edit<'_>, (id, parent): (Id, Id), vlan: Option<Vlan>) -> Result<u16> {
    let with_network = |id| {
        let found = tenant
            .get::<Port>(id)
            .and_then(|it| Some((it, tenant.get::<Network>(it.object.network)?)));
        found.ok_or_else(Error::no_such_path)
    };
    let ((port, network), (_, parents), uuid) =
        (with_network(id)?, with_network(parent)?, tenant.uuid(id));
    if tenant.project_of(id) != tenant.project_of(parent) {
        return Err(Error::senseless("trunk", format!("Port {uuid} is another project's")));
    }
    if !port.device_id.is_empty() || port.has_any_binding() || is_balancers(tenant, id) {
        let message =
            format!("Port {uuid} already has a device or a host, so it cannot be a subport.");
        return Err(Error::conflict("PortInUse", message));
    }
    let [mtu, most] = [network, parents].map(|it| it.small_mtu.unwrap_or(it.object.mtu));
    // Either MTU may have been changed in Neutron since the subport joined.
    if mtu > most && !tenant.is_import {
        let message =
            format!("MTU {mtu} of subport {uuid} cannot be greater than MTU {most} of its trunk.");
        return Err(Error::conflict("SubPortMtuGreaterThanTrunkPortMtu", message));
    }
    let refusal = |reason| Error::invalid("sub_ports", reason).named("InvalidInput");
    match vlan.ok_or_else(|| refusal("Each needs a segmentation_type and a segmentation_id"))? {
        Vlan::Number(number) => Ok(number),
        Vlan::Inherited => {
            let number = network.object.segment.as_ref().map(|it| it.vlan).filter(|&it| it != 0);
            number.ok_or_else(|| refusal("Only a port on a VLAN provider network can inherit"))
        }
    }
}

fn remove(edit: &mut Edit<'_>, id: Id, wishes: &[Wish<'_>]) -> Result<()> {
    let mut trunk = enabled(edit, id)?;
    for wish in wishes {
        let uuid = wish.port.str()?;
        let port = directory::locate_in(edit, uuid);
        let Some(at) = trunk.subports.iter().position(|&it| Some(it) == port) else {
            let message = format!("Port {uuid} is not a subport of trunk {}.", edit.uuid(id));
            return Err(Error::new(404, "SubPortNotFound", message));
        };
        ports::subports::leave(edit, trunk.subports.remove(at))?;
    }
    edit.put(id, trunk);
    Ok(())
}

/// Each subport with its VLAN.
fn members<'a>(tenant: &'a Tenant, trunk: &Trunk) -> impl Iterator<Item = (Id, &'a Port, u16)> {
    trunk.subports.iter().filter_map(|&id| {
        let port = tenant.get::<Port>(id)?;
        Some((id, port, port.object.trunk()?.vlan))
    })
}

pub fn show(tenant: &Tenant, trunk: &Trunk, with_macs: bool) -> Value {
    let show = |(id, port, vlan): (Id, &Port, u16)| {
        let mut shown = json!({"port_id": tenant.uuid(id), "segmentation_id": vlan, "segmentation_type": "vlan"});
        if with_macs {
            shown["mac_address"] = json!(port.object.mac.to_string());
        }
        shown
    };
    members(tenant, trunk).map(show).collect()
}
