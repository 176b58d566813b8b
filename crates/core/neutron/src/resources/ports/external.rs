//! Ports on an external network: a VM's, whose address is public, and those of routers and floating IPs.

use std::net::IpAddr;

use meshgate_model::{FixedIp, Floating, Id, Mac, ObjectRef};
use serde_json::{Value, json};

use crate::{
    Edit, Resource, Tenant,
    http::{Field, Result},
    resources::{
        Call, View,
        public::{self, External, Wish},
        subnets::SUBNETS,
        uplink,
    },
    state::{NatAddress, Port, Subnet, implied},
};

const ROUTER_GATEWAY: &str = "network:router_gateway";

/// Claims the addresses that a port is about to get, and releases those that it loses. Routers and floating
/// IPs draw on the same pools, so an address that the client has not chosen is chosen again here.
pub fn settle(edit: &mut Edit<'_>, id: Id, port: &mut Port, call: Call<'_>) -> Result<()> {
    let network = port.object.network;
    if !public::is_external(edit, network) {
        return Ok(());
    }
    let held = edit.get::<Port>(id).map(|old| old.object.fixed_ips.clone()).unwrap_or_default();
    let router = uplink::ensure(edit, network)?;
    release(edit, held.iter().filter(|it| !port.object.fixed_ips.contains(it)));
    let project = super::project(edit, port).to_owned();
    let new = port
        .object
        .fixed_ips
        .iter_mut()
        .filter(|ip| needs_claim(edit, ip.subnet) && !held.contains(ip));
    let wanted = |ip: &FixedIp| {
        given(call, "ip_address").filter_map(|it| it.address().ok()).find(|&it| it == ip.address)
    };
    let mut new = Vec::from_iter(new.map(|ip| (wanted(ip), ip)));
    new.sort_by_key(|(wanted, _)| wanted.is_none());
    for (wanted, ip) in new {
        let external = External::own(edit, network);
        if let IpAddr::V4(address) = ip.address {
            let subnet =
                given(call, "subnet_id").find(|&it| SUBNETS.named_by(edit, it) == Ok(ip.subnet));
            let wish = Wish { subnet, address: wanted.map(|_| address), owner: &port.device_owner };
            *ip = external.claim_for_port(edit, call.caller, (&project, id), wish)?;
        } else {
            ip.address = external.claim_ipv6(edit, (&project, id), ip.subnet, wanted)?;
        }
    }
    let addresses = port.object.fixed_ips.iter().map(|ip| ip.address).filter(IpAddr::is_ipv4);
    port.detail_mut().floating =
        addresses.map(|it| Floating { router, public: it, private: it }).collect();
    Ok(())
}

/// That attribute of each entry of the request's `fixed_ips`.
fn given<'a>(call: Call<'a>, name: &'static str) -> impl Iterator<Item = Field<'a>> {
    let entries = call.fields.given("fixed_ips").and_then(|it| it.value.as_array());
    entries.into_iter().flatten().map(move |entry| Field { name, value: &entry[name] })
}

/// Releases those of a port's addresses that are public.
pub fn release<'a>(edit: &mut Edit<'_>, ips: impl IntoIterator<Item = &'a FixedIp>) {
    for &FixedIp { subnet, address } in ips {
        let is_routed = edit.get(subnet).is_some_and(|it: &Subnet| it.object.is_routed);
        match address {
            _ if !needs_claim(edit, subnet) => {}
            IpAddr::V4(address) => edit.claims.release(address),
            IpAddr::V6(_) => edit.claims.release_ipv6(edit.object_ref(subnet), address, is_routed),
        }
    }
}

/// An automatic address follows a random MAC, and so needs no quarantine.
fn needs_claim(edit: &Edit<'_>, subnet: Id) -> bool {
    public::is_external(edit, subnet)
        && edit.get(subnet).is_some_and(|it: &Subnet| !it.object.is_automatic())
}

/// The port that a [`ServicePort`](implied::ServicePort) stands for, and its network. Its ids are that one's tenant's.
pub fn service_port(tenant: &Tenant, id: Id) -> Option<(ObjectRef, Port)> {
    let device = implied::counterpart(id);
    tenant.get::<implied::ServicePort>(id)?;
    let (own, router) = match tenant.resource(device)? {
        Resource::Router(router) => (router.gateway, Some(router)),
        Resource::FloatingIp(floating) => (Some(floating.public), None),
        _ => return None,
    };
    let network = own.map(|it| it.network).or_else(|| Some(router?.ipv6_gateway?.network))?;
    let ipv4 = own.into_iter().chain(tenant.naming::<NatAddress>(device).map(|(_, it)| it.public));
    let ipv4 = ipv4.map(|it| FixedIp { subnet: it.subnet.id, address: it.address.into() });
    let ipv6 = router
        .and_then(|it| it.ipv6_address)
        .map(|it| FixedIp { subnet: it.subnet.id, address: it.address });

    let (mut port, is_routers) = (super::blank(Default::default(), network.id), router.is_some());
    port.device_id = tenant.uuid(device).to_string();
    port.device_owner = if is_routers { ROUTER_GATEWAY } else { "network:floatingip" }.into();
    port.object.fixed_ips = ipv4.chain(ipv6).collect();
    port.object.mac = Mac::of_gateway(network, port.object.fixed_ips.first()?.address);
    Some((network, port))
}

/// Shows a [`ServicePort`](implied::ServicePort).
pub fn show_service_port(view: View<'_>, id: Id) -> Option<Value> {
    let (network, port) = service_port(view.tenant, id)?;
    let is_routers = port.device_owner == ROUTER_GATEWAY;
    let owner = view.cloud.tenant(network.tenant)?;
    let mut shown = super::show_port(View { tenant: &owner, ..view }, id, &port)?;
    shown["status"] = json!(if is_routers { "ACTIVE" } else { "N/A" });
    (shown["project_id"], shown["tenant_id"]) = (json!(""), json!(""));
    Some(shown)
}
