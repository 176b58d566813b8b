//! Keeps requests off what a load balancer has made for itself: its proxies' ports, and the parts of a [public VIP](super::public).

use meshgate_model::Id;

use crate::{
    Error, Resource, Tenant,
    http::Result,
    state::{Kind, Port, Subnet},
};

fn refusal(tenant: &Tenant, id: Id) -> Error {
    let message = format!(
        "{} is a load balancer's proxy or a part of its VIP, and goes with that. It cannot be changed or put to another use.",
        tenant.uuid(id)
    );
    Error::conflict("ServicePortInUse", message)
}

fn is_of_vip(tenant: &Tenant, id: Id) -> bool {
    tenant.resource(id).and_then(Resource::common).is_some_and(|it| it.is_balancers)
}

/// For the resource that a request's path names, and the port of a floating IP.
pub fn require_unowned(tenant: &Tenant, id: Id) -> Result<()> {
    let is_proxy = tenant.get(id).is_some_and(|it: &Port| it.object.proxy().is_some());
    if is_proxy || is_of_vip(tenant, id) { Err(refusal(tenant, id)) } else { Ok(()) }
}

/// For a port that any write has put, which may have named it or its network in a body.
pub fn check_port(tenant: &Tenant, id: Id, old: Option<&Port>, new: &Port) -> Result<()> {
    // A floating IP is refused where its own write is decided. That may be in another tenant, and its copy must not be.
    let uses = |Port { object: it, .. }: &Port| (it.binding, it.prepared, it.router, it.trunk());
    let is_balancers = || {
        new.common.is_balancers
            || new.object.proxy().is_some()
            || super::children(tenant, id, Kind::Balancer).iter().any(|&it| {
                tenant
                    .get(it)
                    .is_some_and(|it: &crate::state::lbaas::Balancer| it.public_vip.is_some())
            })
    };
    let may_intrude = || old.is_none() && tenant.count(Kind::Balancer) > 0;
    match old {
        Some(old) if old.object.proxy().is_some() && uses(old) != uses(new) => {
            Err(refusal(tenant, id))
        }
        _ if may_intrude() && is_of_vip(tenant, new.object.network) && !is_balancers() => {
            Err(refusal(tenant, new.object.network))
        }
        _ => Ok(()),
    }
}

/// The same for a resource that may be a new subnet.
pub fn check_subnet(tenant: &Tenant, id: Id, old: Option<&Resource>) -> Result<()> {
    let may_intrude = old.is_none() && tenant.count(Kind::Balancer) > 0;
    match may_intrude.then(|| tenant.get::<Subnet>(id)).flatten() {
        Some(it) if !it.common.is_balancers && is_of_vip(tenant, it.object.network) => {
            Err(refusal(tenant, it.object.network))
        }
        _ => Ok(()),
    }
}
