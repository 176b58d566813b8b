//! What an admin says of a network's place in the cloud: the `provider` attributes and `is_default`.
//!
//! Meshgate has two kinds of network. A project's is an overlay, and an external one is a pool of
//! addresses that the gateways route untagged. A type that means one of those is kept as it was given.

use meshgate_model::Id;
use serde_json::{Value, json};

use super::Call;
use crate::{
    Cloud, Edit, Error, Tenant,
    http::{Field, Result},
    state::{Key, Network, Provider},
};

const TYPE: &str = "provider:network_type";
const PHYSICAL: &str = "provider:physical_network";
const SEGMENT: &str = "provider:segmentation_id";

/// The type of a network that names none, as with OVN.
const OVERLAY: &str = "geneve";
const FLAT: &str = "flat";

const MAX_PHYSICAL_CHARS: usize = 64;
const MAX_SEGMENT: u32 = (1 << 24) - 1;

const NO_BRIDGING: &str = "Meshgate joins no network to a physical one. Only an external network \
                           can be flat, and the gateways route it by their own uplinks";

/// Applies a create or an update, after its `router:external`.
pub fn assign(edit: &Edit<'_>, id: Id, network: &mut Network, call: Call<'_>) -> Result<()> {
    let given = |name| call.fields.given(name).filter(|field| field.value != "");
    if [TYPE, PHYSICAL, SEGMENT].into_iter().any(|name| given(name).is_some()) {
        call.caller.require_admin("Setting a provider attribute")?;
        let (kind, physical, segment) = (given(TYPE), given(PHYSICAL), given(SEGMENT));
        if edit.resource(id).is_none() {
            network.provider = Some(read(kind, physical, segment)?);
        } else {
            let shown = show(network);
            let differs =
                |it: &Field<'_>| Field { value: &shown[it.name], ..*it }.shown() != it.shown();
            if let Some(field) = [kind, physical, segment].into_iter().flatten().find(differs) {
                return Err(field.invalid("It can be given only at creation"));
            }
        }
    }
    let physical = network.provider.as_ref().and_then(|it| it.physical_network.as_ref());
    if physical.is_some() && !network.external {
        return Err(Error::invalid(TYPE, NO_BRIDGING));
    }
    let is_beside = |other: &Network| {
        other.provider.as_ref().is_some_and(|it| it.physical_network.as_ref() == physical)
    };
    if let Some(name) = physical.filter(|_| edit.resource(id).is_none())
        && other_external(edit, id, is_beside).is_some()
    {
        let message =
            format!("Unable to create the flat network. Physical network {name} is in use.");
        return Err(Error::conflict("FlatNetworkInUse", message));
    }
    assign_default(edit, id, network, call)
}

fn read(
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
        "vlan" => return Err(kind.invalid(format_args!("No VLAN is tagged. {NO_BRIDGING}"))),
        _ => return Err(kind.is_not("one of geneve, vxlan, local and flat")),
    };
    let unwanted = [physical.filter(|_| !takes_physical), segment.filter(|_| !takes_segment)];
    if let Some(field) = unwanted.into_iter().flatten().next() {
        return Err(field.invalid(format_args!("A {} network has none", kind.shown())));
    }
    let physical_network = physical.map(Field::text).transpose()?;
    let length = physical_network.as_ref().map_or(0, |name| name.chars().count());
    if takes_physical && !(1..=MAX_PHYSICAL_CHARS).contains(&length) {
        let reason =
            format!("A flat network needs one, of at most {MAX_PHYSICAL_CHARS} characters");
        return Err(Error::invalid(PHYSICAL, reason));
    }
    Ok(Provider {
        network_type: kind.text()?,
        physical_network,
        segmentation_id: segment.map(|it| it.integer_in(1..=MAX_SEGMENT)).transpose()?,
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
            other_external(edit, id, |other| other.is_default && !network.is_default)
        {
            let message = format!("A default external network already exists: {other}.");
            return Err(Error::conflict("DefaultExternalNetworkExists", message));
        }
    }
    network.is_default = network.external && wanted.unwrap_or(network.is_default);
    Ok(())
}

/// Some external network of any project, other than `id`.
fn other_external(
    edit: &Edit<'_>,
    id: Id,
    is_wanted: impl Fn(&Network) -> bool,
) -> Option<uuid::Uuid> {
    let others = edit.cloud.external_tenants();
    let mut tenants = others.iter().filter(|it| it.id() != edit.id()).chain([&**edit]);
    tenants.find_map(|tenant| {
        let mut networks = tenant.find::<Network>(Key::External);
        let found = networks
            .find(|&(other, it)| tenant.object_ref(other) != edit.object_ref(id) && is_wanted(it));
        found.map(|(other, _)| tenant.uuid(other))
    })
}

/// The default external network. If admins of two projects have raced to set one, it is the lower id.
pub fn default_network(cloud: &dyn Cloud) -> Option<(Tenant, Id)> {
    let with_default = |tenant: Tenant| {
        let (id, _) = tenant.find::<Network>(Key::External).find(|(_, it)| it.is_default)?;
        Some((tenant, id))
    };
    cloud.external_tenants().into_iter().filter_map(with_default).min_by_key(|it| it.0.id())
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
