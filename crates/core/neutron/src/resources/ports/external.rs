//! Ports on an external network: a VM's, whose address is public, and those of routers and floating IPs.

use std::net::IpAddr;

use meshgate_model::{FixedIp, Floating, Format, Id, Mac};
use serde_json::{Value, json};

use crate::{
    Edit, Error, Resource,
    http::{Field, Result},
    resources::{
        Call, View,
        public::{self, External, Wish},
        subnets::SUBNETS,
        uplink,
    },
    state::{NatAddress, Port, PublicAddress, Subnet, implied},
};

/// Claims the IPv4 addresses that a port is about to get, and releases those that it loses. Routers and floating
/// IPs draw on the same pools, so an address that the client has not chosen is chosen again here.
pub fn settle(edit: &mut Edit<'_>, id: Id, port: &mut Port, call: Call<'_>) -> Result<()> {
    let network = port.object.network;
    if !public::is_external(edit, network) {
        return Ok(());
    }
    let held = match edit.get::<Port>(id) {
        Some(old) => old.object.fixed_ips.clone(),
        None => edit
            .require_format(Format::THIRD, "a port on an external network", call.caller)
            .map(|()| Default::default())?,
    };
    leave_out_pooled_ipv6(edit, port, &held, call)?;
    let router = uplink::ensure(edit, network)?;
    release(edit, held.iter().filter(|it| !port.object.fixed_ips.contains(it)));
    let project = super::project(edit, port).to_owned();
    let mut new = Vec::from_iter(
        (port.object.fixed_ips.iter_mut())
            .filter(|ip| ip.address.is_ipv4() && !held.contains(ip))
            .map(|ip| (wish_for(edit, *ip, call), ip)),
    );
    new.sort_by_key(|(wish, _)| wish.address.is_none());
    for (wish, ip) in new {
        *ip =
            External::own(edit, network).claim_for_port(edit, call.caller, (&project, id), wish)?;
    }
    let addresses = port.object.fixed_ips.iter().map(|ip| ip.address).filter(IpAddr::is_ipv4);
    port.detail_mut().floating =
        addresses.map(|it| Floating { router, public: it, private: it }).collect();
    Ok(())
}

/// An IPv6 address from an allocation pool would go to the next project with no quarantine. An automatic one follows a random MAC.
fn leave_out_pooled_ipv6(
    edit: &Edit<'_>,
    port: &mut Port,
    held: &[FixedIp],
    call: Call<'_>,
) -> Result<()> {
    let is_pooled = |it: &Subnet| it.object.is_routed && !it.object.is_automatic();
    let (count, ips) = (port.object.fixed_ips.len(), &mut port.object.fixed_ips);
    ips.retain(|ip| held.contains(ip) || !edit.get(ip.subnet).is_some_and(is_pooled));
    if ips.len() < count && (ips.is_empty() || call.fields.given("fixed_ips").is_some()) {
        let reason = "On an external network, a port's public IPv6 address must be on a slaac or dhcpv6-stateless subnet";
        return Err(Error::invalid("fixed_ips", reason));
    }
    Ok(())
}

/// How much of `ip` the request has asked for.
fn wish_for<'a>(edit: &Edit<'_>, ip: FixedIp, call: Call<'a>) -> Wish<'a> {
    let given = |name: &'static str| {
        let entries = call.fields.given("fixed_ips").and_then(|it| it.value.as_array());
        entries.into_iter().flatten().map(move |entry| Field { name, value: &entry[name] })
    };
    Wish {
        subnet: given("subnet_id").find(|&it| SUBNETS.named_by(edit, it) == Ok(ip.subnet)),
        address: given("ip_address").filter_map(|it| it.ipv4().ok()).find(|&it| it == ip.address),
    }
}

/// Releases those of a port's addresses that are public.
pub fn release<'a>(edit: &mut Edit<'_>, ips: impl IntoIterator<Item = &'a FixedIp>) {
    for ip in ips {
        if let (IpAddr::V4(address), true) = (ip.address, public::is_external(edit, ip.subnet)) {
            edit.claims.release(address);
        }
    }
}

/// Shows a [`ServicePort`](implied::ServicePort).
pub fn show_service_port(view: View<'_>, id: Id) -> Option<Value> {
    let (tenant, device) = (view.tenant, implied::counterpart(id));
    tenant.get::<implied::ServicePort>(id)?;
    let (own, is_routers) = match tenant.resource(device)? {
        Resource::Router(router) => (router.gateway?, true),
        Resource::FloatingIp(floating) => (floating.public, false),
        _ => return None,
    };
    let further = tenant.naming::<NatAddress>(device).map(|(_, it)| it.public);
    let all: Vec<PublicAddress> = std::iter::once(own).chain(further).collect();

    let mut port = super::blank(Default::default(), own.network.id);
    port.device_id = tenant.uuid(device).to_string();
    port.device_owner =
        if is_routers { "network:router_gateway" } else { "network:floatingip" }.into();
    port.object.mac = Mac::of_gateway(own.network, own.address.into());
    port.object.fixed_ips =
        all.iter().map(|it| FixedIp { subnet: it.subnet.id, address: it.address.into() }).collect();
    // Its network and subnets are another tenant's.
    let owner = view.cloud.tenant(own.network.tenant)?;
    let mut shown = super::show_port(View { tenant: &owner, ..view }, id, &port)?;
    shown["status"] = json!(if is_routers { "ACTIVE" } else { "N/A" });
    (shown["project_id"], shown["tenant_id"]) = (json!(""), json!(""));
    Some(shown)
}
