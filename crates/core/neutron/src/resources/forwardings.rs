//! Port forwarding: some ports of a floating IP lead to one VM, and others to another.

use meshgate_model::{Format, Forward, Id};
use serde_json::{Value, json};

use super::{Call, Collection, Nested, View, floating_ips, ports::PORTS};
use crate::{
    Caller, Edit, Error, Guard,
    http::{Field, Fields, Result},
    state::{Common, FloatingIp, Key, Kind, Port, PortForwarding},
};

/// For one floating IP, and for one port, whose record holds a copy of each.
const MAX_FORWARDINGS: usize = 1024;

const PROTOCOLS: [(&str, u8); 2] = [("tcp", 6), ("udp", 17)];

/// The lowest and the highest.
type Ports = (u16, u16);

pub static FORWARDINGS: Collection = Collection {
    kind: Kind::PortForwarding,
    path: "port_forwardings",
    plural: "port_forwardings",
    singular: "port_forwarding",
    title: "Port forwarding",
    missing: "PortForwardingNotFound",
    fixed: &[],
    editable: &[
        "protocol",
        "external_port",
        "external_port_range",
        "internal_port",
        "internal_port_range",
        "internal_port_id",
        "internal_ip_address",
    ],
    computed: &[],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[
        ("floating-ip-port-forwarding", "Port forwarding"),
        ("floating-ip-port-forwarding-description", "Descriptions of port forwardings"),
        ("floating-ip-port-forwarding-port-ranges", "Forwarding of port ranges"),
    ],
    since: Format::FIRST,
    nested: Some(Nested {
        under: Kind::FloatingIp,
        parent_of: |tenant, id| Some(tenant.get::<PortForwarding>(id)?.floating_ip),
    }),
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let floating_ip = call.under.ok_or_else(Error::no_such_path)?;
    let (port, forward) = read(edit, floating_ip, None, call.fields)?;
    add(
        edit,
        id,
        PortForwarding { common, floating_ip, port, forward, unknown: Default::default() },
    )
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let old: PortForwarding = edit.copy(id)?;
    let (port, forward) = read(edit, old.floating_ip, Some(&old), call.fields)?;
    if (port, forward) == (old.port, old.forward) {
        return Ok(());
    }
    remove(edit, id)?;
    add(edit, id, PortForwarding { port, forward, ..old })
}

/// What is left out of `fields` comes from `old`.
fn read(
    edit: &Edit<'_>,
    floating_ip: Id,
    old: Option<&PortForwarding>,
    fields: Fields<'_>,
) -> Result<(Id, Forward)> {
    let was = old.map(|old| old.forward);
    let protocol = fields.optional("protocol", read_protocol)?.or(was.map(|was| was.protocol));
    let public_ports = read_ports(fields, "external_port", was.map(|was| was.public_ports))?;
    let private_ports = read_ports(fields, "internal_port", was.map(|was| was.private_ports))?;
    let span = |(low, high): Ports| high - low;
    if ![0, span(public_ports)].contains(&span(private_ports)) {
        let reason = "It must be one port, or as many as external_port_range";
        return Err(Error::invalid("internal_port_range", reason));
    }
    let port = match (fields.given("internal_port_id"), old) {
        (None, Some(old)) => old.port,
        _ => PORTS.named_by(edit, fields.require("internal_port_id")?)?,
    };
    let kept = old.filter(|old| old.port == port).map(|old| old.forward.via.private);
    let address = fields.optional("internal_ip_address", Field::address)?.or(kept);
    let public = edit.copy::<FloatingIp>(floating_ip)?.public;
    let via = floating_ips::translation(public, floating_ips::reach(edit, public, port, address)?);
    let protocol = protocol.unwrap_or(PROTOCOLS[0].1);
    Ok((port, Forward { via, protocol, public_ports, private_ports }))
}

fn read_protocol(field: Field<'_>) -> Result<u8> {
    let text = field.shown().to_ascii_lowercase();
    let known =
        PROTOCOLS.iter().find(|(name, number)| *name == text || text.parse() == Ok(*number));
    known.map(|&(_, number)| number).ok_or_else(|| field.is_not("tcp or udp"))
}

/// Reads `NAME`, one port, or `NAME_range`, such as `80:89`.
fn read_ports(fields: Fields<'_>, name: &str, old: Option<Ports>) -> Result<Ports> {
    let one = |field: Field<'_>| field.integer_in(1..=u16::MAX).map(|port| (port, port));
    let range = fields.given(&format!("{name}_range"));
    match (fields.given(name), range, old) {
        // Clients send back what they were shown.
        (Some(port), Some(range), _) if one(port)? != read_range(range)? => {
            Err(range.invalid(format_args!("Give it or {name}, not both")))
        }
        (_, Some(range), _) => read_range(range),
        (None, None, Some(old)) => Ok(old),
        _ => one(fields.require(name)?),
    }
}

fn read_range(field: Field<'_>) -> Result<Ports> {
    let text = field.shown();
    let (low, high) = text.split_once(':').unwrap_or((&text, &text));
    let ports = low.parse().ok().zip(high.parse().ok());
    let valid = ports.filter(|&(low, high)| 0 < low && low <= high);
    valid.ok_or_else(|| field.is_not("a range of ports, such as 80:89"))
}

fn add(edit: &mut Edit<'_>, id: Id, new: PortForwarding) -> Result<()> {
    if floating_ips::leads_to(edit.others(Guard::Refresh), edit, new.floating_ip).is_some() {
        let message = "The floating IP is wholly associated with a port. Disassociate it first.";
        return Err(Error::conflict("FloatingIPPortAlreadyAssociated", message));
    }
    let mut port: Port = edit.copy(new.port)?;
    let detail = port.detail_mut();
    if detail.floating.iter().any(|via| via.private == new.forward.via.private) {
        let message = "The internal address has a floating IP of its own. Disassociate it first.";
        return Err(Error::conflict("PortHasBindingFloatingIP", message));
    }
    check_neighbours(edit, new.floating_ip, &new)?;
    check_neighbours(edit, new.port, &new)?;
    detail.forwards.push(new.forward);
    edit.put(new.port, port);
    edit.put(id, new);
    Ok(())
}

/// Each side must translate one way only, or a reply could not be translated back.
fn check_neighbours(edit: &Edit<'_>, shared: Id, new: &PortForwarding) -> Result<()> {
    let overlap = |a: Ports, b: Ports| a.0 <= b.1 && b.0 <= a.1;
    for (count, (id, other)) in edit.naming::<PortForwarding>(shared).enumerate() {
        let (a, b) = (other.forward, new.forward);
        let same_public = other.floating_ip == new.floating_ip;
        let same_private = other.port == new.port && a.via.private == b.via.private;
        let clash = same_public && overlap(a.public_ports, b.public_ports)
            || same_private && overlap(a.private_ports, b.private_ports);
        let reason = if a.protocol == b.protocol && clash {
            format!("A duplicate port forwarding entry already exists: {}", edit.uuid(id))
        } else if same_public && a.via.router != b.via.router {
            "All forwardings of a floating IP must go through the same router".to_owned()
        } else if count + 1 >= MAX_FORWARDINGS {
            format!("A floating IP or a port may have at most {MAX_FORWARDINGS} forwardings")
        } else {
            continue;
        };
        return Err(Error::senseless("port_forwarding", reason));
    }
    Ok(())
}

fn remove(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let old: PortForwarding = edit.copy(id)?;
    let mut port: Port = edit.copy(old.port)?;
    port.detail_mut().forwards.retain(|forward| *forward != old.forward);
    edit.put(old.port, port);
    edit.remove(id);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    remove(edit, id)
}

/// Deletes the forwardings of a port.
pub fn delete_all_naming(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let ids: Vec<_> = edit.ids(Key::Names(id, Kind::PortForwarding)).collect();
    ids.into_iter().try_for_each(|id| remove(edit, id))
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let PortForwarding { port, forward, .. } = view.tenant.get(id)?;
    let one = |(low, high): Ports| (low == high).then_some(low);
    let range = |(low, high): Ports| format!("{low}:{high}");
    Some(json!({
        "external_port": one(forward.public_ports),
        "external_port_range": range(forward.public_ports),
        "internal_ip_address": forward.via.private,
        "internal_port": one(forward.private_ports),
        "internal_port_id": view.tenant.uuid(*port),
        "internal_port_range": range(forward.private_ports),
        "protocol": PROTOCOLS.iter().find(|known| known.1 == forward.protocol)?.0,
    }))
}

/// As its floating IP shows it.
pub fn summarize(view: View<'_>, id: Id) -> Option<Value> {
    let mut shown = show(view, id)?;
    shown.as_object_mut()?.retain(|name, _| !name.ends_with("_range"));
    shown["id"] = json!(view.tenant.uuid(id));
    Some(shown)
}
