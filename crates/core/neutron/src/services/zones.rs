//! Availability zones. They are those that the operator has put the agents into.
//!
//! Every network works on every host, and every router on every gateway. So a hint is checked and kept, and steers nothing.

use std::collections::BTreeSet;

use meshgate_model::{HostRole, Id, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Service};
use crate::{
    Error, Site,
    http::{Field, Fields, Result, excerpt},
};

/// What Neutron and Nova call the zone of an agent that has none. Templates give it as a hint, so it is always taken.
const DEFAULT_ZONE: &str = "nova";

pub static ZONES: Service = Service {
    extensions: &[
        // The `openstack` command looks for this one by its name.
        ("availability_zone", "Availability Zone"),
        ("availability_zone_filter", "Availability zones can be filtered"),
        ("network_availability_zone", "A network shows its zones, and takes a hint"),
        ("router_availability_zone", "A router shows its zones, and takes a hint"),
    ],
    endpoints: &[Endpoint::list(
        "availability_zones",
        &Listing {
            plural: "availability_zones",
            attributes: &["name", "resource", "state"],
            hidden: &[],
            rows,
        },
    )],
};

/// What the API calls an agent's zone.
pub fn name(zone: &str) -> &str {
    if zone.is_empty() { DEFAULT_ZONE } else { zone }
}

/// Those with an agent of this role. A network is in all that have a host, and a router in all that have a gateway.
pub fn with(cloud: &dyn Site, role: HostRole) -> BTreeSet<String> {
    let mut zones = BTreeSet::from_iter(cloud.zones(role).iter().map(|it| name(it).to_owned()));
    zones.extend(zones.is_empty().then(|| DEFAULT_ZONE.to_owned()));
    zones
}

fn rows(asked: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let agents = asked.cloud.agents();
    let row = |(place, (zone, resource, role)): (u64, (String, _, _))| {
        let mut own =
            agents.iter().filter(|it| it.host.role == role && name(&it.host.zone) == zone);
        let state = match own.clone().any(|it| it.is_connected) {
            true => "available",
            false if own.any(|it| asked.cloud.is_out_of_sight(it.id)) => "unknown",
            false => "unavailable",
        };
        let shown = json!({"name": zone, "resource": resource, "state": state});
        (ObjectRef { tenant: TenantId::FLEET, id: Id(place) }, shown)
    };
    let zones = [("network", HostRole::Host), ("router", HostRole::Gateway)].into_iter().flat_map(
        |(resource, role)| with(asked.cloud, role).into_iter().map(move |it| (it, resource, role)),
    );
    (0..).zip(zones).map(row).collect()
}

/// Reads the `availability_zone_hints` of a new network or router.
pub fn read_hints(cloud: &dyn Site, fields: Fields<'_>) -> Result<Vec<String>> {
    let read = |field: Field<'_>| {
        let (hint, known) =
            (field.str()?, &with(cloud, HostRole::Host) | &with(cloud, HostRole::Gateway));
        if hint == DEFAULT_ZONE || known.contains(hint) {
            return Ok(hint.to_owned());
        }
        let (hint, known) = (excerpt(hint), Vec::from_iter(known).join(", "));
        let message =
            format!("AvailabilityZone {hint} could not be found. The zones are: {known}.");
        Err(Error::new(404, "AvailabilityZoneNotFound", message))
    };
    let hints = fields.optional("availability_zone_hints", |list| list.set(usize::MAX, read))?;
    Ok(hints.unwrap_or_default())
}
