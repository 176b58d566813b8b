//! A port's firewall and anti-spoofing: port security, groups and address pairs.

use std::{borrow::Cow, mem::take};

use meshgate_model::{AddressClaim, AddressPair, HostId, Id, Mac};
use serde_json::{Value, json};

use crate::{
    Edit, Error, Guard, directory,
    http::{Field, Fields, Result},
    resources::{Call, Collection, groups},
    sharing,
    state::{Group, Key, Port, PortSecurity},
};

/// Every host of the tenant holds these lists.
const MAX_GROUPS: usize = 64;
const MAX_PAIRS: usize = 32;

/// For a new port, which is secured and names no groups.
pub fn join_default_group(edit: &mut Edit<'_>, port: &mut Port, fields: Fields<'_>) -> Result<()> {
    // Neutron trusts the network's own services, such as a DHCP server.
    if fields.optional("device_owner", Field::str)?.is_some_and(|it| it.starts_with("network:")) {
        port.object.port_security &= fields.filled("security_groups").is_some()
            || fields.filled("allowed_address_pairs").is_some();
    }
    fields.assign("port_security_enabled", &mut port.object.port_security, Field::boolean)?;
    if port.object.port_security && fields.get("security_groups").is_none() {
        let group = default_group(edit, &port.common.project)?;
        port.object.groups.push(group);
        port.object.is_stateless = are_stateless(edit, &[group])?;
    }
    Ok(())
}

/// That of another `project`, or of the tenant's own if it is empty.
fn default_group(edit: &mut Edit<'_>, project: &str) -> Result<Id> {
    if project.is_empty() {
        return Ok(groups::ensure_default(edit));
    }
    let home = directory::tenant(edit.others(Guard::Refresh), project);
    let group = home.ids(Key::DefaultGroup).next().ok_or_else(sharing::groups::not_ready)?;
    Ok(sharing::groups::local_id(edit, home.object_ref(group)))
}

/// A port keeps a group that an admin has put it in, although its project does not see that.
fn read_group(edit: &mut Edit<'_>, port: &Port, call: Call<'_>, field: Field<'_>) -> Result<Id> {
    let uuid = Collection::uuid_text(field)?;
    let copy = edit.locate(uuid).and_then(|it| edit.copy_of(it));
    let kept = copy.filter(|it| port.object.groups.contains(it));
    kept.map_or_else(|| sharing::groups::find(edit, call.caller, uuid), Ok)
}

/// Fails if only some of them are.
fn are_stateless(edit: &Edit<'_>, groups: &[Id]) -> Result<bool> {
    let is_stateless = |&id: &Id| {
        let source = edit.original(id);
        edit.tenant(source.tenant, Guard::Refresh)
            .is_some_and(|it| it.get(source.id).is_some_and(|it: &Group| it.is_stateless))
    };
    match groups.iter().filter(|it| is_stateless(it)).count() {
        0 => Ok(false),
        count if count == groups.len() => Ok(true),
        _ => Err(Error::conflict(
            "SecurityGroupConflict",
            "Cannot apply both stateful and stateless security groups on the same port.",
        )),
    }
}

pub fn assign(edit: &mut Edit<'_>, port: &mut Port, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    fields.assign("port_security_enabled", &mut port.object.port_security, Field::boolean)?;
    if let Some(field) = fields.get("security_groups") {
        let mut groups = field.set(MAX_GROUPS, |group| read_group(edit, port, call, group))?;
        groups.sort_unstable();
        port.object.is_stateless = are_stateless(edit, &groups)?;
        port.object.groups = groups.into();
    }
    if let Some(field) = fields.get("allowed_address_pairs") {
        let pairs = field.list(MAX_PAIRS, |pair| read_pair(pair, port.object.mac))?;
        if (1..pairs.len()).any(|at| pairs[..at].contains(&pairs[at])) {
            return Err(field
                .invalid("The list has a duplicate address pair")
                .named("DuplicateAddressPairInRequest"));
        }
        (port.object.address_pairs, port.pair_addresses) = pairs.into_iter().unzip();
        let given = field.value.as_array().into_iter().flatten().map(|it| &it["mac_address"]);
        port.pair_macs = (port.object.address_pairs.iter().zip(given))
            .filter_map(|(pair, text)| Some((pair.mac, text.as_str()?.to_owned())))
            .filter(|(mac, text)| !text.is_empty() && *text != mac.to_string())
            .collect();
    }
    let claims = take(&mut port.object.claims).into_iter();
    port.object.claims = claims.filter(|claim| port.object.may_claim(claim)).collect();
    Ok(())
}

/// Refuses settings that contradict each other.
pub fn check(port: &Port, fields: Fields<'_>) -> Result<()> {
    if port.object.port_security { Ok(()) } else { require_nothing_to_enforce(port, fields) }
}

/// Takes a claim to a virtual IP from a host of the port. That may be one which its guest has left since.
pub fn save_claim(edit: &mut Edit<'_>, (host, id): (HostId, Id), claim: AddressClaim) {
    let is_hosts = |port: &&Port| port.object.own_hosts().any(|it| it == host);
    if let Some(mut port) = edit.get(id).filter(is_hosts).cloned() {
        port.object.add_claim(claim);
        edit.put(id, port);
    }
}

/// Keeps the settings of a router's interface from hosts. It is in no group, and has one address.
pub fn set_aside(port: &mut Port) {
    let object = &mut port.object;
    object.community = None;
    object.borrowed.clear();
    let settings = PortSecurity {
        is_enabled: take(&mut object.port_security),
        groups: take(&mut object.groups).to_vec(),
        address_pairs: take(&mut object.address_pairs).to_vec(),
        unknown: Default::default(),
    };
    port.unenforced = settings.is_enabled.then(|| settings.into());
}

/// The inverse of [`set_aside`]: the port as its client knows it.
pub fn as_given(port: &Port) -> Cow<'_, Port> {
    let Some(settings) = &port.unenforced else { return Cow::Borrowed(port) };
    let mut port = Port { unenforced: None, ..port.clone() };
    port.object.port_security = settings.is_enabled;
    port.object.groups = settings.groups.iter().copied().collect();
    port.object.address_pairs = settings.address_pairs.clone();
    Cow::Owned(port)
}

fn read_pair(field: Field<'_>, own: Mac) -> Result<(AddressPair, String)> {
    let fields = field.object(&["ip_address", "mac_address"])?;
    let address =
        fields.require("ip_address").map_err(|it| it.named("AllowedAddressPairsMissingIP"))?;
    // Terraform writes a MAC that is left out as empty text.
    let mac = fields.given("mac_address").filter(|mac| mac.value != "").map(Field::mac);
    let cidr =
        if address.str()?.contains('/') { address.cidr()? } else { address.address()?.into() };
    let pair = AddressPair { cidr, mac: mac.unwrap_or(Ok(own))? };
    Ok((pair, address.text()?))
}

fn require_nothing_to_enforce(port: &Port, fields: Fields<'_>) -> Result<()> {
    if !port.object.address_pairs.is_empty() {
        let message = "port_security_enabled must be true in order to have allowed_address_pairs.";
        return Err(Error::conflict("AddressPairAndPortSecurityRequired", message));
    }
    match (port.object.groups.is_empty(), fields.get("security_groups")) {
        (true, _) => Ok(()),
        (false, Some(_)) => Err(Error::new(
            400,
            "PortSecurityAndIPRequiredForSecurityGroups",
            "port_security_enabled must be true in order to use security_groups.",
        )),
        (false, None) => Err(Error::conflict(
            "PortSecurityPortHasSecurityGroup",
            "Port has security group associated. Cannot disable port security until \
             security_groups is empty.",
        )),
    }
}

pub fn show_pairs(port: &Port) -> Value {
    let pairs = port.object.address_pairs.iter().zip(&port.pair_addresses);
    let spelling = |mac: Mac| {
        let given = port.pair_macs.iter().find(|given| given.0 == mac);
        given.map_or_else(|| mac.to_string(), |given| given.1.clone())
    };
    pairs.map(|(pair, ip)| json!({"ip_address": ip, "mac_address": spelling(pair.mac)})).collect()
}
