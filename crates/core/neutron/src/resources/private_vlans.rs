//! Private VLANs: ports of one network that cannot reach each other.

use meshgate_model::Id;
use serde_json::{Map, Value, json};

use super::Call;
use crate::{
    Edit, Error, Tenant,
    http::{Field, Fields, Result},
    state::{Key, Kind, Network, Port},
};

/// As in Neutron.
const MAX_NAME_CHARS: usize = 232;

/// Applies a network's `pvlan`. Without that, all its ports are promiscuous.
pub fn assign_network(
    edit: &mut Edit<'_>,
    id: Id,
    network: &mut Network,
    call: Call<'_>,
) -> Result<()> {
    if call.fields.optional("pvlan", Field::boolean)? == Some(!network.is_private_vlan) {
        network.is_private_vlan = !network.is_private_vlan;
        let apart = edit.naming::<Port>(id).filter(|it| it.1.object.community.is_some());
        for (id, mut port) in Vec::from_iter(apart.map(|(id, it)| (id, it.clone()))) {
            port.object.community = None;
            edit.put(id, port);
        }
    }
    let is_physical = network.provider.as_ref().is_some_and(|it| it.physical_network.is_some());
    if network.is_private_vlan && (is_physical || !network.port_security) {
        return Err(Error::invalid("pvlan", "It needs an overlay network with port security"));
    }
    Ok(())
}

/// Applies a port's `pvlan_type` and `pvlan_community`.
pub fn assign_port(tenant: &Tenant, id: Id, port: &mut Port, fields: Fields<'_>) -> Result<()> {
    let (kind, name) = (fields.given("pvlan_type"), fields.given("pvlan_community"));
    if !is_on_one(tenant, port) {
        let refusal = |it: Field<'_>| {
            it.invalid("PVLAN is not enabled on the network").named("PVLANNotEnabledOnNetwork")
        };
        return kind.or(name).map_or(Ok(()), |it| Err(refusal(it)));
    }
    let name = name.map(read_name).transpose()?;
    let kept = port.object.community.clone().filter(|it| !it.is_empty());
    let refuse = |reason| Err(Error::invalid("pvlan_type", reason));
    port.object.community = match (kind.map_or(Ok(type_of(port)), Field::str)?, name) {
        ("promiscuous", None) => None,
        ("isolated", None) => Some(String::new()),
        ("community", name) if name.is_some() || kept.is_some() => name.or(kept),
        _ => {
            return refuse(
                "It must be promiscuous or isolated, or community with a pvlan_community",
            );
        }
    };
    let is_service =
        port.object.router.is_some() || tenant.ids(Key::Names(id, Kind::Balancer)).next().is_some();
    if port.object.community.is_some() && (is_service || !port.object.port_security) {
        return refuse("Only a VM's port with port security can be isolated or in a community");
    }
    Ok(())
}

fn read_name(field: Field<'_>) -> Result<String> {
    let name = field.str()?;
    let is_valid = name.len() <= MAX_NAME_CHARS
        && name.starts_with(|it: char| !it.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || "_.".contains(it));
    is_valid
        .then(|| name.into())
        .ok_or_else(|| field.is_not("letters, digits, _ and ., with no digit first"))
}

fn is_on_one(tenant: &Tenant, port: &Port) -> bool {
    tenant.get(port.object.network).is_some_and(|it: &Network| it.is_private_vlan)
}

fn type_of(port: &Port) -> &'static str {
    match port.object.community.as_deref() {
        None => "promiscuous",
        Some("") => "isolated",
        Some(_) => "community",
    }
}

pub fn show_port(tenant: &Tenant, port: &Port, shown: &mut Map<String, Value>) {
    let name = port.object.community.as_ref().filter(|it| !it.is_empty());
    shown.insert("pvlan_community".into(), json!(name));
    shown.insert("pvlan_type".into(), json!(is_on_one(tenant, port).then(|| type_of(port))));
}
