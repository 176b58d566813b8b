//! Ports of physical machines and of SR-IOV functions, whose packets pass no agent.
//!
//! Hosts see an unbound port, so they keep its addresses for its project and find its machine on the wire.
//! Whatever only an agent could enforce is refused.

use meshgate_model::{Format, Id, Segment};
use serde_json::{Value, json};

use crate::{
    Edit, Error, Resource, Tenant,
    http::{Field, Result},
    resources::Call,
    state::{Hardware, Network, Port, Stored},
};

const VNIC_TYPE: &str = "binding:vnic_type";

/// The `vnic_type` of such a NIC, or else of a TAP device.
pub(super) fn name(hardware: Option<Hardware>) -> &'static str {
    match hardware {
        None => "normal",
        Some(Hardware::BareMetal) => "baremetal",
        Some(Hardware::Direct) => "direct",
    }
}

fn read(field: Field<'_>) -> Result<Option<Hardware>> {
    let (given, all) = (field.str()?, [None, Some(Hardware::BareMetal), Some(Hardware::Direct)]);
    let found = all.into_iter().find(|&it| name(it) == given);
    found.ok_or_else(|| field.is_not("one of normal, baremetal and direct"))
}

/// Applies `binding:vnic_type`. Ironic gives it to a port of Nova's, together with the host.
pub(super) fn assign(edit: &Edit<'_>, port: &mut Port, call: Call<'_>) -> Result<()> {
    let given = call.fields.optional(VNIC_TYPE, read)?;
    let Some(hardware) = given.filter(|&it| it != port.hardware) else { return Ok(()) };
    if port.has_any_binding() {
        let message = format!("{VNIC_TYPE} cannot change while the port has a binding.");
        return Err(Error::conflict("PortBound", message));
    }
    if hardware.is_some() {
        edit.require_format(Format::FIFTH, VNIC_TYPE, call.caller)?;
    }
    port.hardware = hardware;
    port.failed_host.clear();
    Ok(())
}

/// For the `vnic_type` of one binding.
pub(super) fn require_same_type(port: &Port, field: Field<'_>) -> Result<()> {
    let is_same = read(field)? == port.hardware;
    is_same
        .then_some(())
        .ok_or_else(|| field.is_not(format!("the port's, '{}'", name(port.hardware))))
}

/// The VIF type and details of a bound one. Nova sets an SR-IOV function's VLAN by those, and takes 0 for none.
pub(super) fn vif(tenant: &Tenant, port: &Port, hardware: Hardware) -> (&'static str, Value) {
    let vlan = segment_of(tenant, port).map_or(0, |it| it.vlan).to_string();
    match hardware {
        Hardware::BareMetal => ("other", json!({"connectivity": "l2", "port_filter": false})),
        Hardware::Direct => {
            ("hw_veb", json!({"connectivity": "l2", "port_filter": false, "vlan": vlan}))
        }
    }
}

fn segment_of<'a>(tenant: &'a Tenant, port: &Port) -> Option<&'a Segment> {
    tenant.get::<Network>(port.object.network)?.object.segment.as_ref()
}

/// Refuses a change of a port or a network that would promise such a port something that nobody enforces.
pub fn check(edit: &Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    match edit.resource(id) {
        Some(Resource::Port(port)) if port.hardware.is_some() => {
            let obstacle = network_obstacle(&edit.copy(port.object.network)?)
                .or_else(|| port_obstacle(port))
                .or_else(|| is_miswired(edit, port).then_some(MISWIRED));
            let kind = name(port.hardware);
            let refusal = |it| format!("A '{kind}' port's packets pass no agent, so {it}");
            obstacle.map_or(Ok(()), |it| Err(Error::invalid(VNIC_TYPE, refusal(it))))
        }
        Some(Resource::Network(network))
            if old.and_then(Network::of).is_some_and(|it| network_obstacle(it).is_none())
                && let Some(obstacle) = network_obstacle(network)
                && let Some((port, _)) =
                    edit.naming::<Port>(id).find(|it| it.1.hardware.is_some()) =>
        {
            let port = edit.uuid(port);
            let message = format!("The packets of port {port} pass no agent, so {obstacle}.");
            Err(Error::conflict("NetworkInUse", message))
        }
        _ => Ok(()),
    }
}

fn network_obstacle(network: &Network) -> Option<&'static str> {
    Some(match () {
        () if network.object.segment.is_none() => {
            "it must be on a flat or VLAN network that is not external"
        }
        () if !network.object.up => "its network cannot be set down",
        () if network.is_private_vlan => "its network cannot be a private VLAN",
        () if network.object.qos_policy.is_some() => "its network can have no QoS policy",
        () => return None,
    })
}

fn port_obstacle(port: &Port) -> Option<&'static str> {
    let object = &port.object;
    Some(match () {
        () if object.port_security => {
            "it can have no port security, groups or pairs. Turn port_security_enabled off"
        }
        () if !object.up => "it cannot be set down",
        () if object.trunk().is_some() => "it cannot be in a trunk",
        () if object.detail.as_ref().is_some_and(|it| it.qos_policy.is_some()) => {
            "it can have no QoS policy"
        }
        () if !(port.dhcp_options.is_empty() && port.dhcpv6_options.is_empty()) => {
            "no host answers its DHCP. Give its extra_dhcp_opts to the network's own server"
        }
        () => return None,
    })
}

const MISWIRED: &str = "the physical_network in its binding's profile must be its network's";

/// Whether Nova has chosen a function on another cable, where the VLAN may be another project's.
fn is_miswired(tenant: &Tenant, port: &Port) -> bool {
    let wanted = segment_of(tenant, port).map(|it| it.physical_network.as_str());
    let profiles = port.inactive.iter().chain([&port.active]).map(|it| &it.profile);
    let mut profiles = profiles.filter_map(|it| serde_json::from_str::<Value>(it).ok());
    profiles.any(|it| it["physical_network"].as_str().is_some_and(|it| Some(it) != wanted))
}
