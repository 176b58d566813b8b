//! The subnets from which a project can take floating IPs.

use meshgate_model::ObjectRef;
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Service};
use crate::{
    access::{Operation, authorize},
    state::Key,
};

pub static FLOATING_POOLS: Service = Service {
    extensions: &[("floatingip-pools", "The subnets that floating IPs come from")],
    endpoints: &[Endpoint::list(
        "floatingip_pools",
        &Listing {
            plural: "floatingip_pools",
            attributes: &[
                "cidr",
                "network_id",
                "project_id",
                "subnet_id",
                "subnet_name",
                "tenant_id",
            ],
            hidden: &[],
            rows,
        },
    )],
};

fn rows(asked: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let (mut rows, project) = (Vec::new(), &asked.caller.project);
    for owner in asked.cloud.external_tenants() {
        let networks = owner
            .ids(Key::External)
            .filter(|&it| authorize(asked.caller, &owner, it, Operation::See).is_ok());
        for (id, subnet) in networks.flat_map(|it| owner.subnets_of(it, 4)) {
            let shown = json!({
                "cidr": subnet.object.cidr,
                "network_id": owner.uuid(subnet.object.network),
                "project_id": project,
                "subnet_id": owner.uuid(id),
                "subnet_name": subnet.common.name,
                "tenant_id": project,
            });
            rows.push((owner.object_ref(id), shown));
        }
    }
    rows
}
