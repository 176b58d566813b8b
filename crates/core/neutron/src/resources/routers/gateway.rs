//! A router's way to the outside.

use std::net::Ipv4Addr;

use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{settle_distant_ports, settle_subnets};
use crate::{
    Caller, Edit, Error, Tenant,
    http::{Field, Result},
    ranges,
    resources::{
        View, floating_ips,
        public::{External, Wish},
    },
    state::{Ipv6Gateway, NatAddress, PublicAddress, Router},
};

/// Applies `external_gateway_info`. Anything empty clears it.
pub fn assign(edit: &mut Edit<'_>, id: Id, caller: &Caller, field: Field<'_>) -> Result<()> {
    if field.is_empty() {
        return clear(edit, id);
    }
    let fields = field.object(&["network_id", "enable_snat", "external_fixed_ips"])?;
    let snat = fields.optional("enable_snat", Field::boolean)?.unwrap_or(true);
    let wish = fields.optional("external_fixed_ips", |list| read_wishes(edit, id, list))?;
    let wish = wish.unwrap_or_default();
    let external = External::named_by(edit, caller, fields.require("network_id")?)?;
    if external.is_ipv6_only() && wish.address.is_none() {
        edit.require_format(Format::THIRD, "routers on IPv6-only external networks", caller)?;
        clear(edit, id)?;
        let mut router: Router = edit.copy(id)?;
        router.ipv6_gateway = Some(Ipv6Gateway { network: external.id(), enable_snat: snat });
        router.object.external = true;
        save(edit, id, router);
        return Ok(());
    }
    let held = edit.copy::<Router>(id)?.gateway;
    let address = match held.filter(|&held| external.satisfies(held, wish)) {
        Some(held) => held,
        None => {
            clear(edit, id)?;
            external.claim_for_nat(edit, caller, id, wish)?
        }
    };
    set(edit, id, Some(address), snat)
}

/// Clients send back what they were shown, which includes the addresses that the router took.
fn read_wishes<'a>(tenant: &Tenant, id: Id, field: Field<'a>) -> Result<Wish<'a>> {
    let is_further = |address: Ipv4Addr| tenant.nat_space.router_of(address.into()) == Some(id);
    let mut wishes = field.list(usize::MAX, read_wish)?;
    wishes.retain(|wish| !wish.address.is_some_and(is_further));
    match wishes[..] {
        [] => Ok(Wish::default()),
        [wish] => Ok(wish),
        _ => Err(field.invalid("Choose one of external_fixed_ips; a router takes more by itself")),
    }
}

fn read_wish(field: Field<'_>) -> Result<Wish<'_>> {
    let fields = field.object(&["subnet_id", "ip_address"])?;
    let address = fields.optional("ip_address", Field::ipv4)?;
    Ok(Wish { subnet: fields.given("subnet_id"), address })
}

pub fn clear(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let router: Router = edit.copy(id)?;
    if router.ipv6_gateway.is_some() {
        return set(edit, id, None, false);
    }
    let Some(held) = router.gateway else { return Ok(()) };
    if floating_ips::any_names(edit, id) {
        let message = format!(
            "Gateway cannot be updated for router {}, since a gateway to external network {} is \
             required by one or more floating IPs.",
            edit.uuid(id),
            crate::directory::uuid(edit.cloud, edit, held.network)
        );
        return Err(Error::conflict("RouterExternalGatewayInUseByFloatingIp", message));
    }
    let taken = ranges::ports_taken(edit, id);
    set(edit, id, None, false)?;
    ranges::gateway_cleared(edit, id, taken);
    edit.claims.release(held.address);
    Ok(())
}

/// Puts a router, with a copy of its address for the agents.
pub fn save(edit: &mut Edit<'_>, id: Id, mut router: Router) {
    // An API server of release 0.2.0 would change the address and leave the copy.
    let gateway = router.gateway.filter(|_| edit.cloud.format_held_back_by().is_none());
    router.object.public_address = gateway.map(|it| it.address.into());
    edit.put(id, router);
}

fn set(edit: &mut Edit<'_>, id: Id, gateway: Option<PublicAddress>, snat: bool) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    let snat_changed = router.object.snat != snat;
    (router.gateway, router.ipv6_gateway) = (gateway, None);
    router.object.external = gateway.is_some();
    router.object.snat = snat;
    save(edit, id, router);
    if snat_changed {
        let ips = edit.interfaces(id).flat_map(|(_, port)| &port.object.fixed_ips);
        let subnets: Vec<_> = ips.map(|ip| ip.subnet).collect();
        settle_subnets(edit, &subnets);
        settle_distant_ports(edit, id);
    }
    Ok(())
}

/// Lists every address that outside servers can see the router's VMs come from.
pub fn show(view: View<'_>, id: Id, router: &Router) -> Option<Value> {
    if let Some(Ipv6Gateway { network, enable_snat }) = router.ipv6_gateway {
        return Some(
            json!({"enable_snat": enable_snat, "external_fixed_ips": [], "network_id": view.uuid(network)}),
        );
    }
    let own = router.gateway?;
    let further = view.tenant.naming::<NatAddress>(id).map(|(_, further)| further.public);
    let show =
        |ip: PublicAddress| json!({"subnet_id": view.uuid(ip.subnet), "ip_address": ip.address});
    Some(json!({
        "enable_snat": router.object.snat,
        "external_fixed_ips": std::iter::once(own).chain(further).map(show).collect::<Value>(),
        "network_id": view.uuid(own.network),
    }))
}
