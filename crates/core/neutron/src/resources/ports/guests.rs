//! What a project may do with its port on a network that it does not own. These are Neutron's default policies.

use crate::{
    Edit, Error,
    access::Operation,
    http::Result,
    resources::{Call, subnets::SUBNETS},
    state::{Access, Network, Port},
};

/// A subnet that the caller does not see, and that the port is not on, is missing like any other.
pub fn require_visible_subnets(edit: &Edit<'_>, port: &Port, call: Call<'_>) -> Result<()> {
    let wishes = call.fields.given("fixed_ips").and_then(|it| it.value.as_array());
    for uuid in wishes.into_iter().flatten().filter_map(|it| it["subnet_id"].as_str()) {
        if SUBNETS
            .find(edit, uuid)
            .is_ok_and(|id| port.object.fixed_ips.iter().all(|ip| ip.subnet != id))
        {
            SUBNETS.find_for(call.caller, edit, uuid, Operation::See)?;
        }
    }
    Ok(())
}

/// Refuses what would let the port pass for another, or for the network's own services. As elsewhere, a value
/// that changes nothing needs no permission: clients send back what they were shown.
pub fn check(edit: &Edit<'_>, old: Option<&Port>, new: &Port, call: Call<'_>) -> Result<()> {
    let Some(network) = edit.get::<Network>(new.object.network) else { return Ok(()) };
    if call.caller.is_admin() || edit.head().project == call.caller.project && !network.external {
        return Ok(());
    }
    let wishes = call.fields.given("fixed_ips").and_then(|it| it.value.as_array());
    let mut named =
        wishes.into_iter().flatten().filter_map(|it| it["ip_address"].as_str()?.parse().ok());
    let is_held = |address: std::net::IpAddr| {
        old.is_some_and(|old| old.object.fixed_ips.iter().any(|ip| ip.address == address))
    };
    let (before, after) = (old.map(|it| &it.object), &new.object);
    let pairs = before.map_or(&[][..], |it| &it.address_pairs);
    let is_shared = edit.head().project == call.caller.project
        || edit.grants(after.network, Access::Shared, &call.caller.project);
    let changes = [
        ("fixed_ips:ip_address", named.any(|it| !is_held(it))),
        (
            "fixed_ips",
            !is_shared
                && before
                    .is_some_and(|it| after.fixed_ips.iter().any(|ip| !it.fixed_ips.contains(ip))),
        ),
        (
            "mac_address",
            call.fields.given("mac_address").is_some()
                && before.is_none_or(|it| it.mac != after.mac),
        ),
        ("allowed_address_pairs", after.address_pairs.iter().any(|it| !pairs.contains(it))),
        (
            "device_owner",
            new.device_owner.starts_with("network:")
                && old.is_none_or(|it| it.device_owner != new.device_owner),
        ),
        (
            "port_security_enabled",
            after.port_security != before.map_or(network.port_security, |it| it.port_security),
        ),
    ];
    let needs = if network.external { "an admin" } else { "the network's owner" };
    let refusal =
        |(name, _)| Err(Error::forbidden(&format!("Setting {name} on this network"), needs));
    changes.into_iter().find(|&(_, is_changed)| is_changed).map_or(Ok(()), refusal)
}
