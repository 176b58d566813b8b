//! A VIP on an external network. It is a floating IP, which leads to a small network of the balancer's own.
//!
//! That network, its subnet, its router and the floating IP come and go with the balancer, and only admins see them.
//! The router needs no public address, because nothing behind it calls out.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::unsupported;
use crate::{
    Caller, Edit, Error, Request, Role, Tenant,
    http::{Fields, Result},
    resources::{
        Call, Collection,
        floating_ips::{self, FLOATING_IPS},
        networks::NETWORKS,
        routers::{ROUTERS, interfaces},
        subnets::SUBNETS,
    },
    state::{
        Association, Common, FloatingIp, Port, PublicAddress, Router, Subnet, lbaas::Balancer,
    },
};

/// Each such network has a part of this. Members see their connections come from there.
/// It is the end of RFC 6598's range, from which no client on the Internet calls.
pub const INNER_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 127, 0, 0), 16);
/// Room for the router, the VIP, and proxies with their successors.
const INNER_LENGTH: u8 = 28;

/// The parts that a balancer has for such a VIP.
pub struct Front {
    pub floating_ip: Id,
    router: Id,
    pub subnet: Id,
}

fn as_fields(object: &Value) -> Result<Fields<'_>> {
    object.as_object().map(Fields::new).ok_or_else(Error::no_such_path)
}

fn create(
    edit: &mut Edit<'_>,
    of: &Collection,
    common: &Common,
    call: Call<'_>,
    body: Value,
) -> Result<Id> {
    let id = edit.take_id();
    (of.create)(edit, id, common.clone(), Call { fields: as_fields(&body)?, under: None, ..call })?;
    Ok(id)
}

impl Front {
    /// Takes the address that `call` asks for on this external `network`.
    pub fn create(
        edit: &mut Edit<'_>,
        balancer: Id,
        network: &Value,
        call: Call<'_>,
    ) -> Result<Self> {
        edit.require_format(Format::FIFTH, "a VIP on an external network", call.caller)?;
        let wanted = call.fields.filled("vip_address").map(|it| it.address()).transpose()?;
        if call.fields.filled("additional_vips").is_some() || wanted.is_some_and(|it| it.is_ipv6())
        {
            let why = "For IPv6, use a subnet of your own with a routed prefix";
            return Err(unsupported("more than one IPv4 VIP on an external network", why));
        }
        let name = format!("octavia-lb-{}", edit.uuid(balancer));
        let common = &Common { name, is_balancers: true, ..Common::new(edit.cloud.now()) };
        let subnet = call.fields.filled("vip_subnet_id").map(|it| it.value);
        let body = json!({"floating_network_id": network, "subnet_id": subnet, "floating_ip_address": wanted});
        let floating_ip = create(edit, &FLOATING_IPS, common, call, body)?;

        let call = Call { caller: &Caller::new(edit.head().project.clone(), Role::Admin), ..call };
        let body = json!({"qos_policy_id": null});
        let network = create(edit, &NETWORKS, common, call, body)?;
        let body = json!({"network_id": edit.uuid(network), "ip_version": 4, "cidr": free_range(edit)?, "enable_dhcp": false});
        let subnet = create(edit, &SUBNETS, common, call, body)?;
        let router = create(edit, &ROUTERS, common, call, json!({}))?;
        interfaces::add(edit, router, as_fields(&json!({"subnet_id": edit.uuid(subnet)}))?)?;
        for id in Vec::from_iter(edit.ports_on(subnet)) {
            let mut interface: Port = edit.copy(id)?;
            interface.common.is_balancers = true;
            edit.put(id, interface);
        }
        let mut outward: Router = edit.copy(router)?;
        outward.object.external = true;
        edit.put(router, outward);
        Ok(Self { floating_ip, router, subnet })
    }

    /// Leads the floating IP to the VIP's port.
    pub fn connect(&self, edit: &mut Edit<'_>, id: Id) -> Result<()> {
        let (floating, mut port) =
            (edit.copy::<FloatingIp>(self.floating_ip)?, edit.copy::<Port>(id)?);
        let address = port.object.fixed_ips.first().ok_or_else(Error::no_such_path)?.address;
        let to = Association { port: id, address, router: self.router };
        port.detail_mut().floating.push(floating_ips::translation(floating.public, to));
        edit.put(id, port);
        edit.put(self.floating_ip, FloatingIp { association: Some(to), ..floating });
        Ok(())
    }
}

fn free_range(tenant: &Tenant) -> Result<Ipv4Net> {
    let cidrs = tenant.all::<Subnet>().map(|it| it.1.object.cidr);
    let inner = ipnet::IpNet::V4(INNER_RANGE);
    let taken = Vec::from_iter(cidrs.filter(|it| it.contains(&inner) || inner.contains(it)));
    let mut ranges = INNER_RANGE.subnets(INNER_LENGTH).into_iter().flatten();
    let is_free = |range: &Ipv4Net| {
        let range = ipnet::IpNet::V4(*range);
        taken.iter().all(|it| !it.contains(&range) && !range.contains(it))
    };
    ranges.find(is_free).ok_or_else(|| {
        let why = format!("That needs a part of {INNER_RANGE}, which this project's subnets use. Use a floating IP");
        unsupported("a VIP on an external network", &why)
    })
}

/// Where the outside calls a balancer, if its VIP is on an external network.
pub fn address_of(tenant: &Tenant, balancer: &Balancer) -> Option<PublicAddress> {
    Some(tenant.get::<FloatingIp>(balancer.public_vip?)?.public)
}

/// Whether release 0.5.0 has deleted that address with its network. The balancer is then of no further use.
pub fn has_lost_address(tenant: &Tenant, balancer: &Balancer) -> bool {
    balancer.public_vip.is_some() && address_of(tenant, balancer).is_none()
}

/// Applies `vip_qos_policy_id`, which is the floating IP's policy.
pub fn assign_qos(edit: &mut Edit<'_>, floating_ip: Id, call: Call<'_>) -> Result<()> {
    let Some(policy) = call.fields.get("vip_qos_policy_id") else { return Ok(()) };
    let body = json!({"qos_policy_id": policy.empty_as_null().value});
    Request::update(
        edit,
        &FLOATING_IPS,
        floating_ip,
        Call { fields: as_fields(&body)?, under: None, ..call },
    )
}

pub fn qos_of(tenant: &Tenant, balancer: &Balancer) -> Option<Id> {
    tenant.get::<FloatingIp>(balancer.public_vip?)?.qos_policy
}

/// Removes those parts, once the balancer's own ports have gone.
pub fn remove(edit: &mut Edit<'_>, balancer: &Balancer, caller: &Caller) -> Result<()> {
    let Some(floating_ip) = balancer.public_vip else { return Ok(()) };
    floating_ips::remove(edit, floating_ip);
    for id in Vec::from_iter(edit.ports_on(balancer.subnet)) {
        let router = edit.copy::<Port>(id)?.object.router;
        let Some(router) =
            router.filter(|&it| edit.get(it).is_some_and(|it: &Router| it.common.is_balancers))
        else {
            continue;
        };
        edit.remove(id);
        (ROUTERS.delete)(edit, router, caller)?;
    }
    let network = edit.copy::<Subnet>(balancer.subnet)?.object.network;
    (NETWORKS.delete)(edit, network, caller)
}
