//! Availability zones. Every network and router works on every host, so the cloud is one zone.

use meshgate_model::{HostRole, Id, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Service};
use crate::{
    Error,
    http::{Field, Fields, Result, excerpt},
};

/// What Neutron and Nova call the zone of a cloud that has named none. Templates give it as a hint.
pub const ZONE: &str = "nova";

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

/// Networks need a host, and routers need a gateway for their way out.
fn rows(asked: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let agents = asked.cloud.agents();
    let row = |(place, resource, role)| {
        let is_up = agents.iter().any(|agent| agent.host.role == role && agent.is_connected);
        let state = match is_up {
            true => "available",
            false
                if agents
                    .iter()
                    .any(|it| it.host.role == role && asked.cloud.is_out_of_sight(it.id)) =>
            {
                "unknown"
            }
            false => "unavailable",
        };
        let shown = json!({"name": ZONE, "resource": resource, "state": state});
        (ObjectRef { tenant: TenantId::FLEET, id: Id(place) }, shown)
    };
    [(0, "network", HostRole::Host), (1, "router", HostRole::Gateway)].map(row).into()
}

/// Reads the `availability_zone_hints` of a new network or router.
pub fn read_hints(fields: Fields<'_>) -> Result<Vec<String>> {
    let read = |field: Field<'_>| match field.str()? {
        ZONE => Ok(ZONE.to_owned()),
        other => {
            let other = excerpt(other);
            let message =
                format!("AvailabilityZone {other} could not be found. The only one is {ZONE}.");
            Err(Error::new(404, "AvailabilityZoneNotFound", message))
        }
    };
    let hints = fields.optional("availability_zone_hints", |list| list.set(usize::MAX, read))?;
    Ok(hints.unwrap_or_default())
}
