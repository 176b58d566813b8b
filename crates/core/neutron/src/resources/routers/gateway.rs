//! A router's way to the outside.

use std::{borrow::Cow, net::IpAddr};

use meshgate_model::{Id, ObjectRef};
use serde_json::{Value, json};

use super::{settle_distant_ports, settle_subnets};
use crate::{
    Caller, Edit, Error, Guard, Role, Tenant,
    http::{Field, Fields, Result},
    ranges,
    resources::{
        Call, View, floating_ips,
        public::{External, Wish},
        qos,
    },
    state::{ExternalIpv6, Ipv6Gateway, NatAddress, PublicAddress, Router, Subnet},
};

/// Where a router shows the addresses that it took by itself, if its first was chosen. Clients may send it back.
const FURTHER: &str = "further_fixed_ips";

/// Applies `external_gateway_info`. Anything empty clears it.
pub fn assign(edit: &mut Edit<'_>, id: Id, caller: &Caller, field: Field<'_>) -> Result<()> {
    if field.is_empty() {
        return clear(edit, id);
    }
    let fields = field.object(&[
        "network_id",
        "enable_snat",
        "external_fixed_ips",
        FURTHER,
        "qos_policy_id",
    ])?;
    let snat = fields.optional("enable_snat", Field::boolean)?.unwrap_or(true);
    let wishes = fields.optional("external_fixed_ips", |it| it.list(usize::MAX, read_wish))?;
    let external = External::named_by(edit, caller, fields.require("network_id")?)?;
    let (mut ipv4, mut ipv6, count) = (Vec::new(), Vec::new(), wishes.as_ref().map(Vec::len));
    for (subnet, address) in wishes.unwrap_or_default() {
        match (external.ipv6_subnet(caller, subnet, address)?, address) {
            (Some(found), _) if subnet.is_some() || address.is_some() => {
                ipv6.push((found, address))
            }
            // Clients send back what they were shown, which includes the addresses that the router took.
            (_, Some(it)) if edit.nat_space.router_of(it) == Some(id) => {}
            (_, Some(IpAddr::V4(it))) => {
                ipv4.push(Wish { subnet, address: Some(it), ..Wish::default() })
            }
            _ => ipv4.push(Wish { subnet, ..Wish::default() }),
        }
    }
    if ipv4.len().max(ipv6.len()) > 1 {
        return Err(field.invalid(
            "Choose one of external_fixed_ips for each IP version; a router takes more by itself",
        ));
    }
    if ipv4.is_empty() && ipv6.is_empty() {
        ipv6.extend(unasked_ipv6_subnet(&edit.copy(id)?, caller, &external)?.map(|it| (it, None)));
    }
    let is_chosen =
        count.map(|it| ipv4.len() == 1 && it == 1 + ipv6.len()).filter(|_| !edit.is_import);
    assign_ipv4(edit, (id, caller), &external, ipv4.pop().unwrap_or_default(), snat)?;
    if let Some(is_gateway_chosen) = is_chosen {
        edit.put(id, Router { is_gateway_chosen, ..edit.copy(id)? });
    }
    assign_ipv6(edit, id, ipv6.pop().map(|(subnet, address)| (&external, subnet, address)))
}

/// Gives a waiting router what its network has now. An admin may have put it where its project cannot.
pub fn take_address(edit: &mut Edit<'_>, id: Id, member: &Caller, at: Ipv6Gateway) -> Result<()> {
    let admin = Caller { role: Role::Admin, ..member.clone() };
    let network = Field { name: "network_id", value: &json!(edit.uuid_of(at.network)) };
    let external = External::named_by(edit, &admin, network)?;
    let ipv6 = unasked_ipv6_subnet(&edit.copy(id)?, member, &external)?;
    assign_ipv4(edit, (id, member), &external, Wish::default(), at.enable_snat)?;
    assign_ipv6(edit, id, ipv6.map(|subnet| (&external, subnet, None)))
}

/// The one on which the router has an address, or else the first of a network without IPv4.
fn unasked_ipv6_subnet(
    router: &Router,
    caller: &Caller,
    external: &External,
) -> Result<Option<ObjectRef>> {
    let held = router.ipv6_address.map(|it| it.subnet).filter(|&it| external.has_subnet(it));
    Ok(held.or(external.ipv6_subnet(caller, None, None)?.filter(|_| external.lacks_ipv4())))
}

/// Gives the router that address or any on a subnet of this network, or with `None` no IPv6 address.
fn assign_ipv6(
    edit: &mut Edit<'_>,
    id: Id,
    wish: Option<(&External, ObjectRef, Option<IpAddr>)>,
) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    let is_wanted = |it: &ExternalIpv6| {
        wish.is_some_and(|(_, subnet, address)| {
            subnet == it.subnet && address.is_none_or(|own| own == it.address)
        })
    };
    if let Some(held) = router.ipv6_address.take_if(|it| !is_wanted(it)) {
        // The router may have taken it back from the quarantine of its project's port.
        let is_routed = |it: Cow<'_, Tenant>| {
            it.get(held.subnet.id).is_some_and(|it: &Subnet| it.object.is_routed)
        };
        let was_reachable = edit.tenant(held.subnet.tenant, Guard::Needless).is_some_and(is_routed);
        edit.claims.release_ipv6(held.subnet, held.address, was_reachable);
    }
    if let (None, Some((external, subnet, wanted))) = (router.ipv6_address, wish) {
        let project = edit.head().project.clone();
        let address = external.claim_ipv6(edit, (&project, id), subnet.id, wanted)?;
        router.ipv6_address = Some(ExternalIpv6 { subnet, address });
    }
    edit.put(id, router);
    Ok(())
}

fn assign_ipv4(
    edit: &mut Edit<'_>,
    (id, caller): (Id, &Caller),
    external: &External,
    wish: Wish<'_>,
    snat: bool,
) -> Result<()> {
    if external.lacks_ipv4() && wish.address.is_none() && wish.subnet.is_none() {
        disconnect(edit, id)?;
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
            disconnect(edit, id)?;
            external.claim_for_nat(edit, caller, id, wish)?
        }
    };
    set(edit, id, Some(address), snat)
}

/// Applies its `qos_policy_id`. The policy stays if that is left out, and goes with the gateway.
pub fn assign_qos(edit: &mut Edit<'_>, id: Id, call: Call<'_>, field: Field<'_>) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    router.object.qos_policy = match field.value.as_object().filter(|it| !it.is_empty()) {
        Some(info) => {
            qos::read(edit, router.object.qos_policy, Call { fields: Fields::new(info), ..call })?
        }
        None => None,
    };
    edit.put(id, router);
    Ok(())
}

/// A subnet and an address, of which either may be left out.
fn read_wish(field: Field<'_>) -> Result<(Option<Field<'_>>, Option<IpAddr>)> {
    let fields = field.object(&["subnet_id", "ip_address"])?;
    Ok((fields.given("subnet_id"), fields.optional("ip_address", Field::address)?))
}

pub fn clear(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    disconnect(edit, id).and_then(|()| assign_ipv6(edit, id, None))
}

fn disconnect(edit: &mut Edit<'_>, id: Id) -> Result<()> {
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
            edit.uuid_of(held.network)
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
    router.object.public_address = router.gateway.map(|it| it.address.into());
    edit.put(id, router);
}

fn set(edit: &mut Edit<'_>, id: Id, gateway: Option<PublicAddress>, snat: bool) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    let snat_changed = router.object.snat != snat;
    (router.gateway, router.ipv6_gateway) = (gateway, None);
    router.object.external = gateway.is_some();
    router.is_gateway_chosen &= gateway.is_some();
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
    let ipv6 = Vec::from_iter(
        router
            .ipv6_address
            .map(|it| json!({"subnet_id": view.uuid(it.subnet), "ip_address": it.address})),
    );
    if let Some(Ipv6Gateway { network, enable_snat }) = router.ipv6_gateway {
        return Some(
            json!({"enable_snat": enable_snat, "external_fixed_ips": ipv6, "network_id": view.uuid(network)}),
        );
    }
    let own = router.gateway?;
    let further = view.tenant.naming::<NatAddress>(id).map(|(_, further)| further.public);
    let show =
        |ip: PublicAddress| json!({"subnet_id": view.uuid(ip.subnet), "ip_address": ip.address});
    let (apart, beside): (Vec<_>, Vec<_>) =
        further.map(show).partition(|_| router.is_gateway_chosen);
    let listed = [vec![show(own)], beside, ipv6].concat();
    let mut shown = json!({
        "enable_snat": router.object.snat,
        "external_fixed_ips": listed,
        "network_id": view.uuid(own.network),
    });
    if !apart.is_empty() {
        shown[FURTHER] = apart.into();
    }
    Some(shown)
}
