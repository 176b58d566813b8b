//! Finds records that are not as they should be, and mends them. Every API server does that unasked.
//!
//! Nothing here waits for an event, so no fault can lose the work.

use meshgate_model::{Format, Id, TenantId};

use crate::{
    Caller, Edit, Resource, Role, Tenant,
    http::Result,
    invariants::{external_users, translations},
    ranges,
    resources::{floating_ips, lbaas, rbac, routers::gateway},
    sharing,
    state::{
        Access, Key, Log, Network, Policy, Port, Router, Subnet,
        lbaas::{Balancer, Member},
    },
};

/// The routers whose external network had no subnet, and has one now. As in Neutron, they get an address there.
/// Between an imported router and an imported subnet that is for Neutron to do, and for the next import to bring.
pub fn waiting_routers<'a>(
    tenant: &Tenant,
    others: impl Fn(TenantId) -> Option<&'a Tenant>,
) -> Vec<Id> {
    let has_subnet = |(_, router): &(Id, &Router)| {
        router.ipv6_gateway.is_some_and(|gateway| {
            let owner = others(gateway.network.tenant);
            let mut subnets =
                owner.into_iter().flat_map(|it| it.naming::<Subnet>(gateway.network.id));
            subnets.any(|(_, it)| it.common.imported.is_none() || router.common.imported.is_none())
        })
    };
    tenant.find(Key::Unaddressed).filter(has_subnet).map(|it| it.0).collect()
}

/// The records that earlier releases have left wrong, which no write of this release does, and those that an agent
/// of the cloud's `format` would misread.
pub fn leftovers(tenant: &Tenant, format: Format) -> Vec<Id> {
    let is_gone = |id| tenant.resource(id).is_none();
    let logs = tenant.all::<Log>().filter(|(_, it)| it.object.port.is_some_and(is_gone));
    let networks = tenant.find(Key::External).filter(|&(id, it)| is_open_unasked(tenant, id, it));
    let balancers = tenant.all::<Balancer>().filter(|&(id, it)| {
        it.additional_subnet.is_some_and(is_gone)
            || it.object.floating != lbaas::ports::floating_ip_of(tenant, it)
            || tenant.get(it.object.port).is_some_and(|port| names_by_inner_id(tenant, port, id))
    });
    let members = tenant.all::<Member>().filter(|&(id, it)| {
        it.subnet.into_iter().chain(it.named_subnet).any(is_gone)
            || it.object.port != lbaas::ports::port_of(tenant, id, it)
    });
    let routers = tenant.all::<Router>().filter(|(_, it)| has_former_address(it));
    let ids = logs.map(|it| it.0).chain(networks.map(|it| it.0)).chain(routers.map(|it| it.0));
    let vips = tenant.all::<Balancer>().map(|it| it.1.object.port);
    let ids = ids.chain(vips.filter(|&it| translations::orphans(tenant, it).next().is_some()));
    let ports = (format == Format::FOURTH).then(|| ranges::ports_needing_fifth_format(tenant));
    let ids = ids.chain(external_users::outdated(tenant)).chain(ports.into_iter().flatten());
    ids.chain(balancers.map(|it| it.0)).chain(members.map(|it| it.0)).collect()
}

/// Whether release 0.2.0 has changed its address, and left the agents' copy.
fn has_former_address(router: &Router) -> bool {
    let own = router.gateway.map(|it| it.address.into());
    router.object.public_address.is_some_and(|it| Some(it) != own)
}

/// Whether an import has made a network external for every project, beside the policies that it brought.
fn is_open_unasked(tenant: &Tenant, id: Id, network: &Network) -> bool {
    let mut policies = tenant.naming::<Policy>(id);
    !network.has_stored_policies
        && policies.any(|(_, it)| it.access == Access::External && it.common.imported.is_some())
}

fn names_by_inner_id(tenant: &Tenant, port: &Port, balancer: Id) -> bool {
    let named = port.device_id.strip_prefix("lb-").and_then(|it| it.parse().ok());
    tenant.imported_as(balancer).is_some()
        && named.and_then(crate::directory::decode) == Some(tenant.object_ref(balancer))
}

/// Mends one of the [`waiting_routers`] or the [`leftovers`].
pub fn mend(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    match edit.resource(id).cloned() {
        Some(Resource::Router(router)) if has_former_address(&router) => {
            gateway::save(edit, id, *router)
        }
        Some(Resource::Router(router)) if let Some(old) = router.ipv6_gateway => {
            gateway::take_address(edit, id, &member_of(edit), old)?;
            ranges::match_count(edit, id)?;
        }
        Some(Resource::Port(_)) => {
            for public in Vec::from_iter(translations::orphans(edit, id).map(|it| it.public)) {
                floating_ips::stop_translating(edit, id, public);
            }
            ranges::settle_all(edit, [id].into());
        }
        Some(Resource::Log(_)) => edit.remove(id),
        Some(Resource::Subnet(_) | Resource::SubnetPool(_)) => external_users::mend(edit, id),
        Some(Resource::Network(_)) => {
            rbac::store_policies(edit, id)?;
            // A new revision would make the next import take this for a client's edit.
            edit.mark_settled();
        }
        Some(Resource::Member(_)) => lbaas::ports::resolve(edit, id),
        Some(Resource::Balancer(mut balancer)) => {
            if balancer.additional_subnet.take_if(|it| edit.resource(*it).is_none()).is_some() {
                balancer.object.additional = None;
            }
            balancer.object.floating = lbaas::ports::floating_ip_of(edit, &balancer);
            let port = edit.get(balancer.object.port).filter(|it| names_by_inner_id(edit, it, id));
            if let Some(port) = port.cloned() {
                edit.put(
                    balancer.object.port,
                    Port { device_id: format!("lb-{}", edit.uuid(id)), ..port },
                );
                edit.mark_settled();
            }
            edit.put(id, *balancer);
        }
        _ => {}
    }
    Ok(())
}

/// Marks a tenant of which others hold something already.
pub fn mark_lender(edit: &mut Edit<'_>) -> Result<()> {
    sharing::become_lender(edit);
    Ok(())
}

/// So that the project's quotas hold.
fn member_of(tenant: &Tenant) -> Caller {
    Caller::new(tenant.head().project.clone(), Role::Member)
}
