//! Ports.

pub mod addresses;
pub mod bindings;
mod dhcp;
mod external;
mod guests;
pub mod hardware;
pub mod loans;
mod placement;
pub mod reserved;
pub mod security;
pub mod subports;

pub use external::service_port;
use meshgate_model::{self as model, Format, Id};
pub use placement::bind;
use serde_json::{Value, json};

use super::{Call, Collection, View, dns, floating_ips, lbaas, networks::NETWORKS};
use crate::{
    Caller, Edit, Error, Guard,
    access::Operation,
    directory,
    http::{Field, Fields, Result},
    ranges,
    state::{Access, Common, Kind, Network, Port},
};

/// The `device_owner` of a router's interface.
pub const ROUTER_INTERFACE: &str = "network:router_interface";

pub static PORTS: Collection = Collection {
    kind: Kind::Port,
    path: "ports",
    plural: "ports",
    singular: "port",
    title: "Port",
    missing: "PortNotFound",
    fixed: &["network_id"],
    editable: &[
        "name",
        "admin_state_up",
        "mac_address",
        "fixed_ips",
        "device_id",
        "device_owner",
        "security_groups",
        "port_security_enabled",
        "allowed_address_pairs",
        "extra_dhcp_opts",
        "dns_name",
        "dns_domain",
        "pvlan_type",
        "pvlan_community",
        "qos_policy_id",
        "binding:host_id",
        "binding:profile",
        "binding:vnic_type",
    ],
    computed: &[
        "dns_assignment",
        "ip_allocation",
        "qos_network_policy_id",
        "status",
        "trunk_details",
        "binding:vif_type",
        "binding:vif_details",
    ],
    parent: Some("network_id"),
    embeds: &[],
    actions: bindings::ACTIONS,
    extensions: &[
        ("allowed-address-pairs", "Further addresses that a port may use"),
        ("binding", "Port binding"),
        ("binding-extended", "Several bindings for a port, for live migration"),
        ("dns-domain-ports", "A port has a dns_domain of its own"),
        ("dns-integration", "Ports have names, which their project's guests resolve"),
        ("extra_dhcp_opt", "Extra DHCP options"),
        ("ip_allocation", "A port shows whether it was made without an address"),
        ("ip-substring-filtering", "Ports filtered by a part of their address"),
        ("port-mac-address-regenerate", "A null mac_address asks for a new one"),
        ("port-security", "Port security can be turned off"),
        ("port-security-groups-filtering", "Ports filtered by security group"),
        ("tag-ports-during-bulk-creation", "Tags given when a port is created"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

/// A port with no addresses or groups yet.
pub fn blank(common: Common, network: Id) -> Port {
    let object =
        model::Port { network, up: true, detail: Some(Box::default()), ..Default::default() };
    Port { common, object, had_unique_name: true, ..Port::default() }
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let network = read_network(edit, call.caller, fields.require("network_id")?)?;
    let guest =
        Some(&common.project).filter(|it| !it.is_empty()).map(|it| directory::tenant_id(it));
    let mut port = blank(common, network);
    port.detail_mut().guest = guest;
    if let Some(uuid) = port.common.imported {
        port.detail_mut().imported = Some(uuid);
        port.had_unique_name = edit.namesakes(id, uuid).next().is_none();
    }
    port.object.port_security = edit.copy::<Network>(network)?.port_security;
    if fields.get("mac_address").is_none() {
        port.object.mac = addresses::free_mac(edit, network)?;
    }
    let owner = fields.optional("device_owner", Field::str)?.unwrap_or_default();
    if fields.given("fixed_ips").is_none() {
        let project = port.object.project();
        port.object.fixed_ips.extend(addresses::default_addresses(
            edit,
            network,
            (project, owner),
        )?);
    }
    port.object.fixed_ips.extend(addresses::automatic_addresses(
        edit,
        (network, owner),
        port.object.mac,
    ));
    port.is_unaddressed = fields.given("fixed_ips").is_some_and(|ips| *ips.value == json!([]));
    security::join_default_group(edit, &mut port, fields)?;
    save(edit, id, port, call)
}

fn read_network(edit: &Edit<'_>, caller: &Caller, field: Field<'_>) -> Result<Id> {
    let text = Collection::uuid_text(field)?;
    let owner = edit.owner_of(text, |_| Guard::Needless);
    let id = NETWORKS.find_for(caller, &owner, text, Operation::See)?;
    let is_owner = caller.is_admin() || owner.head().project == caller.project;
    if !is_owner && !owner.grants(id, Access::Shared, &caller.project) {
        return Err(Error::forbidden(
            "A port on an external network that is not shared",
            "an admin; use a floating IP",
        ));
    }
    NETWORKS.find(edit, text)
}

/// The project of a port that may not have been put yet.
fn project<'a>(edit: &'a Edit<'_>, port: &'a Port) -> &'a str {
    if port.common.project.is_empty() { &edit.head().project } else { &port.common.project }
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let old: Port = edit.copy(id)?;
    save(edit, id, security::as_given(&old).into_owned(), call)?;
    let new: Port = edit.copy(id)?;
    let identity = |port: Port| {
        let Port { object, device_id, device_owner, active, .. } = port;
        (object.mac, object.fixed_ips, device_id, device_owner, active)
    };
    if old.object.router.is_some() && identity(new) != identity(old) {
        return Err(owned_by_router(edit, id));
    }
    Ok(())
}

fn save(edit: &mut Edit<'_>, id: Id, mut port: Port, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let (was_up, mut up) = (port.object.up, port.is_set_up());
    fields.assign("admin_state_up", &mut up, Field::boolean)?;
    (port.object.up, port.is_withheld) = (up && !port.is_withheld, up && port.is_withheld);
    if port.object.up && !was_up {
        port.place(edit.version());
    }
    assign_device(&mut port, fields)?;
    guests::require_visible_subnets(edit, &port, call)?;
    addresses::assign(edit, id, &mut port, fields)?;
    security::assign(edit, &mut port, call)?;
    guests::check(edit, edit.get(id), &port, call)?;
    loans::assign(edit, id, &mut port, call.caller)?;
    reserved::check(edit, id, &port, call.caller)?;
    security::check(&port, fields)?;
    super::private_vlans::assign_port(edit, id, &mut port, fields)?;
    external::settle(edit, id, &mut port, call)?;
    if port.object.router.is_some() {
        security::set_aside(&mut port);
    }
    dhcp::assign(&mut port, fields)?;
    assign_qos(edit, &mut port, call)?;
    dns::assign(edit, &mut port, fields)?;
    placement::assign(edit, id, &mut port, call)?;
    placement::require_own_device_name(edit, id, &port)?;
    subports::check(edit, id, &port)?;
    if edit.get(id).is_some_and(|old| has_new_guest(old, &port)) {
        ranges::release(edit, &mut port);
    }
    settle(edit, id, port);
    Ok(())
}

fn has_new_guest(old: &Port, new: &Port) -> bool {
    old.device_id != new.device_id && !(old.has_any_binding() && new.has_any_binding())
}

/// Stores a port, with the NAT ranges that it now needs. Its subports go where it goes.
pub fn settle(edit: &mut Edit<'_>, id: Id, mut port: Port) {
    subports::follow(edit, id, &port);
    ranges::settle(edit, &mut port);
    edit.put(id, port);
}

fn assign_qos(edit: &mut Edit<'_>, port: &mut Port, call: Call<'_>) -> Result<()> {
    let old = port.object.detail.as_ref().and_then(|it| it.qos_policy);
    port.detail_mut().qos_policy = super::qos::read(edit, old, call)?;
    Ok(())
}

fn assign_device(port: &mut Port, fields: Fields<'_>) -> Result<()> {
    fields.assign("device_id", &mut port.device_id, Field::text)?;
    if port.object.router.is_none() {
        port.detail_mut().server = port.device_id.parse().ok();
    }
    fields.assign("device_owner", &mut port.device_owner, Field::text)?;
    // Operators' tools leave such a port on its host.
    if fields.optional("device_owner", Field::str)? == Some("Octavia:proxy") {
        return Err(Error::invalid("device_owner", "Only a load balancer's proxies have that"));
    }
    if port.object.router.is_none() && port.device_owner.starts_with("network:router") {
        return Err(Error::invalid("device_owner", "Use add_router_interface to give it a router"));
    }
    Ok(())
}

/// The refusal to treat a router's interface as a VM's port.
pub fn owned_by_router(edit: &Edit<'_>, id: Id) -> Error {
    let message = format!(
        "Port {} cannot be changed in that way via the port API: has device owner \
         {ROUTER_INTERFACE}. Use remove_router_interface.",
        edit.uuid(id)
    );
    Error::conflict("ServicePortInUse", message)
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    super::trunks::release_port(edit, id, caller)?;
    lbaas::guests::evict(edit, id, caller)?;
    floating_ips::release_port(edit, id)?;
    let mut port: Port = edit.copy(id)?;
    if port.object.router.is_some() {
        return Err(owned_by_router(edit, id));
    }
    external::release(edit, &port.object.fixed_ips);
    ranges::release(edit, &mut port);
    edit.remove(id);
    super::uplink::remove_if_unused(edit, port.object.network)
}

/// As in Neutron, the ports of [its servers](crate::import::SERVERS) go with their network, or leave a `subnet` of it.
pub fn dismiss_servers(
    edit: &mut Edit<'_>,
    network: Id,
    subnet: Option<Id>,
    caller: &Caller,
) -> Result<()> {
    let ports = edit.naming::<Port>(network).take_while(|_| edit.imported_as(network).is_some());
    let servers = ports.filter(|(_, it)| {
        it.common.imported.is_some() && crate::import::SERVERS.contains(&&*it.device_owner)
    });
    for (id, mut port) in Vec::from_iter(servers.map(|(id, it)| (id, it.clone()))) {
        let (lost, kept): (Vec<_>, Vec<_>) = port
            .object
            .fixed_ips
            .iter()
            .copied()
            .partition(|ip| subnet.is_none_or(|it| it == ip.subnet));
        if kept.is_empty() {
            delete(edit, id, caller)?;
        } else {
            external::release(edit, &lost);
            port.object.fixed_ips = kept.into();
            edit.put(id, port);
        }
    }
    Ok(())
}

/// Neutron's word for a port whose status does not apply. It has no other for one that is unknown.
pub const UNKNOWN: &str = "N/A";

pub fn status(view: View<'_>, id: Id, port: &Port) -> &'static str {
    let network = view.tenant.get::<crate::state::Network>(port.object.network);
    match () {
        () if !is_up(port, network) || network.is_some_and(|it| it.object.is_withheld) => "DOWN",
        () if port.object.router.is_some() || port.is_bound_hardware() => "ACTIVE",
        () if port.object.binding.is_none() => "DOWN",
        () if view.cloud.is_active(view.tenant.object_ref(id), port) => "ACTIVE",
        () if port.object.placed_on().any(|it| view.cloud.is_out_of_sight(it)) => UNKNOWN,
        () => "DOWN",
    }
}

/// Whether neither a port nor its network is set down.
pub fn is_up(port: &Port, network: Option<&crate::state::Network>) -> bool {
    port.object.up && network.is_none_or(|it| it.object.up)
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    match view.tenant.get(id) {
        Some(port) => show_port(view, id, &security::as_given(port)),
        None => external::show_service_port(view, id),
    }
}

fn show_port(view: View<'_>, id: Id, port: &Port) -> Option<Value> {
    let object = &port.object;
    let fixed_ips = (object.fixed_ips.iter())
        .map(|ip| json!({"subnet_id": view.tenant.uuid(ip.subnet), "ip_address": ip.address}));
    let mut shown = json!({
        "admin_state_up": port.is_set_up(),
        "allowed_address_pairs": security::show_pairs(port),
        "binding:vnic_type": hardware::name(port.hardware),
        "device_id": port.device_id,
        "device_owner": port.device_owner,
        "extra_dhcp_opts": dhcp::show(port),
        "fixed_ips": fixed_ips.collect::<Value>(),
        "ip_allocation": if port.is_unaddressed { "none" } else { "immediate" },
        "mac_address": object.mac.to_string(),
        "network_id": view.tenant.uuid(object.network),
        "port_security_enabled": object.port_security,
        "qos_network_policy_id": super::qos::show_id(view, view.tenant.resource(object.network).and_then(|it| it.qos_policy())),
        "qos_policy_id": super::qos::show_id(view, object.detail.as_ref().and_then(|it| it.qos_policy)),
        "security_groups": Vec::from_iter(object.groups.iter().filter(|_| object.proxy().is_none()).map(|&it| view.uuid(view.tenant.original(it)))),
        "status": status(view, id, port),
    });
    super::private_vlans::show_port(view.tenant, port, shown.as_object_mut()?);
    dns::show(view.cloud, port, shown.as_object_mut()?);
    if let Some(details) = super::trunks::show_details(view.tenant, port) {
        shown["trunk_details"] = details;
    }
    if view.caller.is_admin() {
        let names =
            ["binding:host_id", "binding:profile", "binding:vif_type", "binding:vif_details"];
        let values = placement::show_active(view.tenant, port);
        shown.as_object_mut()?.extend(names.map(String::from).into_iter().zip(values));
    }
    Some(shown)
}
