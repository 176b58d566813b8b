//! What an admin says of a network's place in the cloud: the `provider` attributes and `is_default`.
//!
//! A network is an overlay, or hosts bridge it to a physical network, or it is external. Gateways route an
//! external one untagged, so its type is only a label.

use std::collections::BTreeSet;

use meshgate_model::{HostId, Id, Segment};
use serde_json::{Value, json};

use super::Call;
use crate::{
    Caller, Cloud, Edit, Error, Guard, Reusable, Tenant,
    http::{Field, Fields, Result},
    state::{Key, Network, Provider},
};

const TYPE: &str = "provider:network_type";
const PHYSICAL: &str = "provider:physical_network";
const SEGMENT: &str = "provider:segmentation_id";
const NAMES: [&str; 3] = [TYPE, PHYSICAL, SEGMENT];

/// The type of a network that names none, as with OVN.
const OVERLAY: &str = "geneve";
const FLAT: &str = "flat";
const VLAN: &str = "vlan";

const MAX_PHYSICAL_CHARS: usize = 64;
const MAX_SEGMENT: u32 = (1 << 24) - 1;

const MAX_VLAN: u32 = 4094;

/// Applies a create or an update, after its `router:external`.
pub fn assign(edit: &mut Edit<'_>, id: Id, network: &mut Network, call: Call<'_>) -> Result<()> {
    let attributes @ [kind, physical, segment] = given_attributes(call.fields)?;
    if attributes.iter().any(Option::is_some) {
        call.caller.require_admin("Setting a provider attribute")?;
        if edit.resource(id).is_none() {
            network.provider = Some(read(edit, kind, physical, segment)?);
        } else {
            let shown = show(network);
            let differs = |(name, it): &(&str, Field<'_>)| {
                Field { value: &shown[*name], ..*it }.shown() != it.shown()
            };
            let mut given =
                NAMES.into_iter().zip(attributes).filter_map(|(name, it)| Some((name, it?)));
            if let Some((_, field)) = given.find(differs) {
                return Err(field.invalid("It can be given only at creation"));
            }
        }
    }
    place(edit, id, network, call.caller)?;
    assign_default(edit, id, network, call)
}

/// The type, the physical network and the segment's id. A list of one segment is another way to give them.
fn given_attributes(fields: Fields<'_>) -> Result<[Option<Field<'_>>; 3]> {
    let plain = NAMES.map(|name| fields.given(name).filter(|it| it.value != ""));
    let Some(list) = fields.given("segments") else { return Ok(plain) };
    match list.list(usize::MAX, |it| it.object(&NAMES))?[..] {
        [] => Ok(plain),
        _ if plain.iter().any(Option::is_some) => Err(list
            .invalid("Give either segments or the provider attributes")
            .named("SegmentsSetInConjunctionWithProviders")),
        [segment] => {
            // Terraform writes an id that is left out as 0.
            let given = |name| segment.given(name).filter(|it| it.value != "" && it.value != 0);
            Ok([Some(segment.require(TYPE)?), given(PHYSICAL), given(SEGMENT)])
        }
        _ => Err(list.invalid("A network has one segment. Make a network for each")),
    }
}

/// One at random, so that machines on the wire seldom find their VLAN in another project.
fn free_vlan(edit: &Edit<'_>, name: &str) -> Result<u16> {
    let ranges = edit.cloud.vlan_ranges().iter().filter(|it| it.physical_network == name);
    let mut free = BTreeSet::from_iter(ranges.flat_map(|it| it.vlans.clone()));
    if free.is_empty() {
        let reason = "Give the number of a VLAN that the switches carry, or start the API servers with --vlan-ranges";
        return Err(Error::invalid(SEGMENT, reason));
    }
    let others = edit.others(Guard::Derived).external_tenants();
    let tenants = others.iter().filter(|it| it.id() != edit.id()).chain([&**edit]);
    let taken = tenants.flat_map(|it| it.find(Key::CloudWide)).filter_map(|it| segment_of(it.1));
    taken.filter(|it| it.physical_network == name).for_each(|it| _ = free.remove(&it.vlan));
    free.retain(|&vlan| {
        let segment = Segment { physical_network: name.to_owned(), vlan };
        edit.claims.withheld(Reusable::Segment(&segment), edit.id()).is_none()
    });
    let nth = u128::from_le_bytes(edit.cloud.random()) as usize % free.len().max(1);
    free.into_iter().nth(nth).ok_or_else(|| {
        Error::conflict(
            "NoNetworkAvailable",
            format!("Every VLAN in the ranges of {name} is in use."),
        )
    })
}

fn segment_of(network: &Network) -> Option<Segment> {
    let provider = network.provider.as_ref()?;
    Some(Segment {
        physical_network: provider.physical_network.clone()?,
        vlan: provider.segmentation_id.unwrap_or(0) as u16,
    })
}

/// Has hosts bridge a flat or VLAN network, unless it is external. No two networks have one segment.
pub fn place(edit: &mut Edit<'_>, id: Id, network: &mut Network, caller: &Caller) -> Result<()> {
    let Some(segment) = segment_of(network) else { return Ok(()) };
    let Segment { physical_network: name, vlan } = &segment;
    if network.external && *vlan != 0 {
        return Err(Error::invalid(
            TYPE,
            "Gateways route an external network by their own uplinks, and tag no VLAN. Make it flat",
        ));
    }
    let is_newly_bridged = !network.external && network.object.segment.is_none();
    if is_newly_bridged {
        // Two that raced for it would join their projects.
        edit.claims.lock_pools();
    }
    let is_beside = |other: &Network| segment_of(other).as_ref() == Some(&segment);
    if is_newly_bridged || edit.resource(id).is_none() {
        let (kind, refusal) = match vlan {
            0 => (
                "FlatNetworkInUse",
                format!("Unable to create the flat network. Physical network {name} is in use."),
            ),
            _ => (
                "VlanIdInUse",
                format!(
                    "Unable to create the network. The VLAN {vlan} on physical network {name} is in use."
                ),
            ),
        };
        if other_network(edit, id, is_beside).is_some() {
            return Err(Error::conflict(kind, refusal));
        }
        let withheld = edit.claims.withheld(Reusable::Segment(&segment), edit.id());
        if let Some(why) = withheld.or_else(|| edit.claims.awaits_restore()) {
            return Err(Error::conflict(kind, format!("{refusal} {}", why.explain(caller))));
        }
    }
    network.object.segment = Some(segment).filter(|_| !network.external);
    Ok(())
}

/// Refuses a host that lacks the physical network to which `network` is bridged.
pub fn require_on_host(edit: &Edit<'_>, network: Id, name: &str, host: HostId) -> Result<()> {
    let Some(segment) = edit.get(network).and_then(|it: &Network| it.object.segment.as_ref())
    else {
        return Ok(());
    };
    let wanted = &segment.physical_network;
    let message = match edit.cloud.physical_networks(host) {
        Some(all) if all.iter().any(|it| it.0 == *wanted) => return Ok(()),
        Some(_) => format!(
            "Host {name} lacks the physical network {wanted}. Start its agent with --physical-network {wanted}=DEVICE."
        ),
        None if edit.cloud.is_out_of_sight(host) => {
            return Err(Error::unavailable(format!(
                "This server does not hear the relay of {name}. Try again."
            )));
        }
        None => format!(
            "Host {name} is not connected, so it cannot say whether it has the physical network {wanted}."
        ),
    };
    Err(Error::conflict("PortBindingError", message))
}

/// Every host is a part of each router and load balancer, so none of those has a place on a physical network.
pub fn require_overlay(tenant: &Tenant, network: Id, what: &str) -> Result<()> {
    let reason = format!(
        "Network {} is bridged to a physical one, where only VMs can have ports",
        tenant.uuid(network)
    );
    if is_bridged(tenant, network) { Err(Error::senseless(what, reason)) } else { Ok(()) }
}

pub fn is_bridged(tenant: &Tenant, network: Id) -> bool {
    tenant.get(network).is_some_and(|it: &Network| it.object.segment.is_some())
}

fn read(
    edit: &Edit<'_>,
    kind: Option<Field<'_>>,
    physical: Option<Field<'_>>,
    segment: Option<Field<'_>>,
) -> Result<Provider> {
    let kind = kind.ok_or_else(|| Error::invalid(TYPE, "The other provider attributes need it"))?;
    let (takes_physical, takes_segment) = match kind.str()? {
        FLAT => (true, false),
        // The tunnel has no such id, so it is only a label. Horizon's form demands one.
        OVERLAY | "vxlan" => (false, true),
        // The first choice in that form. OVN too makes it an overlay.
        "local" => (false, false),
        VLAN => (true, true),
        _ => return Err(kind.is_not("one of geneve, vxlan, local, flat and vlan")),
    };
    let unwanted = [physical.filter(|_| !takes_physical), segment.filter(|_| !takes_segment)];
    if let Some(field) = unwanted.into_iter().flatten().next() {
        return Err(field.invalid(format_args!("A {} network has none", kind.shown())));
    }
    let physical_network = physical.map(Field::text).transpose()?;
    let length = physical_network.as_ref().map_or(0, |name| name.chars().count());
    if takes_physical && !(1..=MAX_PHYSICAL_CHARS).contains(&length) {
        let reason = format!(
            "A {} network needs one, of at most {MAX_PHYSICAL_CHARS} characters",
            kind.shown()
        );
        return Err(Error::invalid(PHYSICAL, reason));
    }
    let is_vlan = kind.value == VLAN;
    let most = if is_vlan { MAX_VLAN } else { MAX_SEGMENT };
    let segmentation_id = match (segment, &physical_network) {
        (None, Some(name)) if is_vlan => Some(free_vlan(edit, name)?.into()),
        _ => segment.map(|it| it.integer_in(1..=most)).transpose()?,
    };
    Ok(Provider {
        network_type: kind.text()?,
        physical_network,
        segmentation_id,
        unknown: Default::default(),
    })
}

fn assign_default(edit: &Edit<'_>, id: Id, network: &mut Network, call: Call<'_>) -> Result<()> {
    let wanted = call.fields.optional("is_default", Field::boolean)?;
    if wanted == Some(true) {
        call.caller.require_admin("Setting is_default")?;
        if !network.external {
            return Err(Error::invalid(
                "is_default",
                "Only an external network can be the default",
            ));
        }
        if let Some(other) =
            other_network(edit, id, |other| other.is_default && !network.is_default)
        {
            let message = format!("A default external network already exists: {other}.");
            return Err(Error::conflict("DefaultExternalNetworkExists", message));
        }
    }
    network.is_default = network.external && wanted.unwrap_or(network.is_default);
    Ok(())
}

/// Some external or bridged network of any project, other than `id`.
fn other_network(
    edit: &Edit<'_>,
    id: Id,
    is_wanted: impl Fn(&Network) -> bool,
) -> Option<uuid::Uuid> {
    let others = edit.others(Guard::Derived).external_tenants();
    let mut tenants = others.iter().filter(|it| it.id() != edit.id()).chain([&**edit]);
    tenants.find_map(|tenant| {
        let mut networks = tenant.find::<Network>(Key::External).chain(tenant.find(Key::CloudWide));
        let found = networks
            .find(|&(other, it)| tenant.object_ref(other) != edit.object_ref(id) && is_wanted(it));
        found.map(|(other, _)| tenant.uuid(other))
    })
}

/// The default external network.
pub fn default_network(cloud: &dyn Cloud) -> Option<(Tenant, Id)> {
    let with_default = |tenant: Tenant| {
        let (id, _) = tenant.find::<Network>(Key::External).find(|(_, it)| it.is_default)?;
        Some((tenant, id))
    };
    cloud.external_tenants().into_iter().find_map(with_default)
}

/// The `provider` attributes, which only an admin sees.
pub fn show(network: &Network) -> Value {
    let provider = network.provider.as_ref();
    json!({
        TYPE: provider.map_or(OVERLAY, |it| &it.network_type),
        PHYSICAL: provider.and_then(|it| it.physical_network.as_ref()),
        SEGMENT: provider.and_then(|it| it.segmentation_id),
    })
}
