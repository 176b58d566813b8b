//! A router's interfaces: ports that it owns, each with one address on each of its subnets.

use std::collections::BTreeSet;

use meshgate_model::{FixedIp, Id, Mac};
use serde_json::{Value, json};

use super::settle_subnets;
use crate::{
    Edit, Error, Tenant,
    http::{Fields, Result},
    resources::{
        floating_ips,
        ports::{self, PORTS, ROUTER_INTERFACE, addresses, security},
        provider, public,
        subnets::SUBNETS,
    },
    state::{Common, HostBinding, Key, Port, Router, Subnet},
};

/// `add_router_interface`.
pub fn add(edit: &mut Edit<'_>, router: Id, fields: Fields<'_>) -> Result<Value> {
    let (id, mut port) = match read_ends(edit, fields)? {
        (Some(port), None) => (port, unused_port(edit, port)?),
        (None, Some(subnet)) => (edit.take_port_id(), gateway_port(edit, subnet)?),
        _ => return Err(Error::senseless("router", "Specify one of subnet_id and port_id")),
    };
    provider::require_overlay(edit, port.object.network, "router")?;
    let ips = port.object.fixed_ips.clone();
    let subnets = BTreeSet::from_iter(ips.iter().map(|ip| ip.subnet));
    let ipv4_count = ips.iter().filter(|ip| ip.address.is_ipv4()).count();
    let Some(&ip) = ips
        .iter()
        .max_by_key(|ip| ip.address)
        .filter(|_| ipv4_count <= 1 && subnets.len() == ips.len())
    else {
        let reason =
            "Router port must have a fixed IP, at most one of IPv4, and at most one on a subnet";
        return Err(Error::senseless("router", reason));
    };
    for &ip in &ips {
        require_no_overlap(edit, router, ip.subnet)?;
        addresses::require_free(edit, id, ip)?;
    }
    port.device_id = edit.uuid(router).to_string();
    port.device_owner = ROUTER_INTERFACE.to_owned();
    port.object.router = Some(router);
    security::set_aside(&mut port);
    let reply = describe(edit, router, id, &port, ip);
    edit.put(id, port);
    ips.iter().for_each(|&ip| settle_if_snat(edit, router, ip));
    Ok(reply)
}

/// `remove_router_interface`. The port goes with its last address, however it was made.
pub fn remove(edit: &mut Edit<'_>, router: Id, fields: Fields<'_>) -> Result<Value> {
    let (id, ip) = find(edit, router, fields)?;
    let (mut lost, mut kept): (Port, Port) = (edit.copy(id)?, edit.copy(id)?);
    let is_lost = |it: &mut FixedIp| *it == ip || fields.given("port_id").is_some();
    lost.object.fixed_ips.retain(is_lost);
    kept.object.fixed_ips.retain(|it| !is_lost(it));
    lost.object.fixed_ips.iter().try_for_each(|ip| require_unneeded(edit, router, ip.subnet))?;
    let reply = describe(edit, router, id, &lost, ip);
    if kept.object.fixed_ips.is_empty() {
        edit.remove(id);
    } else {
        edit.put(id, kept);
    }
    lost.object.fixed_ips.iter().for_each(|&ip| settle_if_snat(edit, router, ip));
    Ok(reply)
}

/// The port and the subnet that a request names.
fn read_ends(tenant: &Tenant, fields: Fields<'_>) -> Result<(Option<Id>, Option<Id>)> {
    let fields = fields.only(&["port_id", "subnet_id"])?;
    Ok((
        fields.optional("port_id", |field| PORTS.named_by(tenant, field))?,
        fields.optional("subnet_id", |field| SUBNETS.named_by(tenant, field))?,
    ))
}

fn unused_port(edit: &mut Edit<'_>, id: Id) -> Result<Port> {
    let mut port: Port = edit.copy(id)?;
    if public::is_external(edit, port.object.network) {
        return Err(Error::invalid("port_id", "It is external; set external_gateway_info instead"));
    }
    crate::resources::trunks::require_unused(edit, id)?;
    let placed = port.has_any_binding();
    if placed || !port.device_id.is_empty() || floating_ips::any_names(edit, id) {
        let message = format!(
            "Unable to complete operation on port {}. It already has an attached device, a \
             binding or a floating IP.",
            edit.uuid(id)
        );
        return Err(Error::conflict("PortInUse", message));
    }
    port.active = HostBinding::default();
    crate::ranges::release(edit, &mut port);
    Ok(port)
}

/// A new port with the subnet's gateway address.
fn gateway_port(edit: &Edit<'_>, id: Id) -> Result<Port> {
    if public::is_external(edit, id) {
        return Err(Error::invalid(
            "subnet_id",
            "It is external; set external_gateway_info instead",
        ));
    }
    let subnet = edit.copy::<Subnet>(id)?.object;
    let address = subnet.gateway.ok_or_else(|| {
        Error::senseless("router", "Subnet for router interface must have a gateway IP")
    })?;
    let mut port = ports::blank(Common::new(edit.cloud.now()), subnet.network);
    let mac = Mac::of_gateway(edit.object_ref(subnet.network), address);
    let is_free = edit.ids(Key::Mac(subnet.network, mac)).next().is_none();
    port.object.mac = if is_free { mac } else { addresses::free_mac(edit, subnet.network)? };
    port.object.fixed_ips.push(FixedIp { subnet: id, address });
    Ok(port)
}

fn require_no_overlap(edit: &Edit<'_>, router: Id, subnet: Id) -> Result<()> {
    let cidr = edit.copy::<Subnet>(subnet)?.object.cidr;
    let reason = match edit.connected_subnet(router, cidr) {
        None => return Ok(()),
        Some((id, _)) if id == subnet => {
            format!("Router already has a port on subnet {}", edit.uuid(id))
        }
        Some((id, other)) => format!(
            "Cidr {cidr} of subnet {} overlaps with cidr {} of subnet {}",
            edit.uuid(subnet),
            other.object.cidr,
            edit.uuid(id)
        ),
    };
    Err(Error::senseless("router", reason))
}

fn find(tenant: &Tenant, router: Id, fields: Fields<'_>) -> Result<(Id, FixedIp)> {
    let (port, subnet) = read_ends(tenant, fields).map_err(|error| match error.kind {
        kind if kind == PORTS.missing => error.named("RouterInterfaceNotFound"),
        _ => Error { missing: None, ..error },
    })?;
    let (candidates, kind, place) = match (port, subnet) {
        (Some(port), _) => (vec![port], "RouterInterfaceNotFound", "with that port_id"),
        (None, Some(subnet)) => (
            tenant.ids(Key::InterfaceOn(subnet)).collect(),
            "RouterInterfaceNotFoundForSubnet",
            "on that subnet_id",
        ),
        _ => return Err(Error::senseless("router", "Specify subnet_id or port_id")),
    };
    let interface = |id| {
        let port = tenant.get::<Port>(id).filter(|port| port.object.router == Some(router))?;
        Some((id, *port.object.fixed_ips.iter().min_by_key(|ip| Some(ip.subnet) != subnet)?))
    };
    match candidates.into_iter().find_map(interface) {
        Some((_, ip)) if subnet.is_some_and(|subnet| subnet != ip.subnet) => {
            Err(Error::new(400, "SubnetMismatchForPort", "The port is not on that subnet_id."))
        }
        Some(found) => Ok(found),
        None => {
            let message = format!("Router {} has no interface {place}.", tenant.uuid(router));
            Err(Error::new(404, kind, message))
        }
    }
}

fn require_unneeded(edit: &Edit<'_>, router: Id, subnet: Id) -> Result<()> {
    let cidr = edit.copy::<Subnet>(subnet)?.object.cidr;
    let ports = edit.ports_on(subnet).filter_map(|id| edit.get::<Port>(id));
    let mut vias = (ports.filter_map(|port| port.object.detail.as_deref()))
        .flat_map(|detail| detail.floating.iter().chain(detail.forwards.iter().map(|f| &f.via)));
    let mut routes = edit.get::<Router>(router).into_iter().flat_map(|r| &r.object.routes);
    let (kind, users) = if vias.any(|via| via.router == router && cidr.contains(&via.private)) {
        ("RouterInterfaceInUseByFloatingIP", "floating IPs")
    } else if routes.any(|route| cidr.contains(&route.nexthop)) {
        ("RouterInterfaceInUseByRoute", "routes")
    } else {
        return Ok(());
    };
    let message = format!(
        "Router interface for subnet {} on router {} cannot be deleted, as it is required by one \
         or more {users}.",
        edit.uuid(subnet),
        edit.uuid(router)
    );
    Err(Error::conflict(kind, message))
}

fn settle_if_snat(edit: &mut Edit<'_>, router: Id, FixedIp { subnet, address }: FixedIp) {
    if address.is_ipv4() && edit.get::<Router>(router).is_some_and(|router| router.object.snat) {
        settle_subnets(edit, &[subnet]);
    }
}

fn describe(tenant: &Tenant, router: Id, id: Id, port: &Port, ip: FixedIp) -> Value {
    json!({
        "id": tenant.uuid(router),
        "network_id": tenant.uuid(port.object.network),
        "port_id": tenant.uuid(id),
        "project_id": tenant.head().project,
        "subnet_id": tenant.uuid(ip.subnet),
        "subnet_ids": Vec::from_iter(port.object.fixed_ips.iter().map(|ip| tenant.uuid(ip.subnet))),
        "tenant_id": tenant.head().project,
    })
}
