//! A restore can bring back what has an address that another project has had since. While a host may still deliver
//! that address to the other project, nothing puts it into use.

use ipnet::{IpNet, Ipv4Net};
use meshgate_model::{Id, TenantId};

use super::reserved::{delivered, forgotten, refuse, subnet_of};
use crate::{
    Caller, Edit, Error, Guard, Reusable, Tenant,
    http::Result,
    resources::floating_ips,
    state::{FloatingIp, NatAddress, Port, PortForwarding, Router, Subnet, lbaas::Balancer},
};

fn is_served(tenant: &Tenant, port: Id) -> bool {
    tenant.get(port).is_some_and(|it: &Port| it.object.binding.is_some())
        || tenant.naming::<Balancer>(port).next().is_some()
}

fn project_of(edit: &Edit<'_>, port: &Port) -> TenantId {
    port.object.project().guest().unwrap_or(edit.id())
}

/// The floating IPs that lead to a port, wholly or by a forwarding.
fn floating_ips_of(port: &Port) -> impl Iterator<Item = &meshgate_model::Floating> {
    let details = port.object.detail.iter();
    details.flat_map(|it| it.floating.iter().chain(it.forwards.iter().map(|it| &it.via)))
}

/// For a floating IP that is about to lead to another port.
pub fn check_first_use(edit: &Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    let floating: FloatingIp = edit.copy(id)?;
    let target = floating_ips::leads_to(edit.others(Guard::Refresh), edit, id);
    if target.is_some_and(|(holder, to)| is_served(&holder, to.port))
        || edit.naming::<PortForwarding>(id).any(|it| is_served(edit, it.1.port))
    {
        return Ok(());
    }
    let address = floating.public.address.into();
    let why = delivered(edit, Reusable::Public(address), edit.id());
    refuse(address, why.or_else(|| edit.claims.awaits_restore()), caller)
}

/// For a port that gets a load balancer, or a host after it had none.
pub fn check_first_binding(edit: &Edit<'_>, port: &Port) -> Result<()> {
    let subnets = port.object.fixed_ips.iter().map(|it| it.subnet);
    let mut routers = subnets.flat_map(|it| edit.routers_on(it));
    require(!has_contested_address(edit, port) && forgotten(edit, &port.object).is_none())?;
    let is_contested = edit.claims.has_erased_ports()
        && (has_contested_alias(edit, port)
            || routers.any(|(id, _)| is_contested_router(edit, id))
            || may_take_contested_floating_ip(edit, port, &announceable(port)));
    require(!is_contested)
}

/// For a port whose pairs or port security are about to change.
pub(super) fn check_announcements(edit: &Edit<'_>, id: Id, port: &Port) -> Result<()> {
    if !edit.claims.has_erased_ports() || port.object.placed_on().next().is_none() {
        return Ok(());
    }
    let (had, mut gained) =
        (edit.get(id).map(announceable).unwrap_or_default(), announceable(port));
    gained.retain(|it| !had.contains(it));
    require(!may_take_contested_floating_ip(edit, port, &gained))
}

/// For a port that is about to become this router's interface.
pub fn check_interface(edit: &Edit<'_>, router: Id, port: &Port) -> Result<()> {
    let is_contested = || has_contested_address(edit, port) || is_contested_router(edit, router);
    require(!(edit.claims.has_erased_ports() && is_contested()))
}

fn require(is_safe: bool) -> Result<()> {
    let message = "The cloud was restored, and a host may still deliver an address that leads to this \
                   port to another project. Try again once that host has caught up, or is retired.";
    is_safe.then_some(()).ok_or_else(|| Error::conflict("IpAddressInUse", message))
}

fn has_contested_address(edit: &Edit<'_>, port: &Port) -> bool {
    let meshgate_model::Port { network, mac, fixed_ips, .. } = &port.object;
    let private = fixed_ips.iter().map(|it| Reusable::Private(*network, it.address));
    let public = floating_ips_of(port).map(|it| Reusable::Public(it.public));
    let mut all = private.chain(public).chain([Reusable::Mac(*network, *mac)]);
    all.any(|it| delivered(edit, it, project_of(edit, port)).is_some())
}

/// By a pair, or because another network has had its public address.
fn has_contested_alias(edit: &Edit<'_>, port: &Port) -> bool {
    let meshgate_model::Port { network, fixed_ips, address_pairs, .. } = &port.object;
    let paired = port.paired().into_iter().map(|it| Reusable::Private(*network, it));
    let macs = address_pairs.iter().map(|it| Reusable::Mac(*network, it.mac));
    let routed = fixed_ips.iter().filter(|it| subnet_of(edit, **it).is_some_and(|it| it.is_routed));
    let mut all = paired.chain(macs).chain(routed.map(|it| Reusable::Public(it.address)));
    all.any(|it| delivered(edit, it, project_of(edit, port)).is_some())
}

/// The answers to its VMs' calls go to its public addresses.
fn is_contested_router(edit: &Edit<'_>, id: Id) -> bool {
    let first = edit.get(id).and_then(|it: &Router| it.gateway);
    let further = edit.naming::<NatAddress>(id).map(|it| it.1.public);
    let mut all = first.into_iter().chain(further).map(|it| Reusable::Public(it.address.into()));
    all.any(|it| delivered(edit, it, edit.id()).is_some())
}

/// The IPv4 addresses that a port's guest may announce, beside its own.
fn announceable(port: &Port) -> Vec<Ipv4Net> {
    let pairs = port.object.address_pairs.iter().filter_map(|it| match it.cidr {
        IpNet::V4(cidr) => Some(cidr),
        IpNet::V6(_) => None,
    });
    pairs.chain((!port.object.port_security).then(Ipv4Net::default)).collect()
}

/// The floating IP of a port without a VM goes to whichever guest of its project announces that port's address.
fn may_take_contested_floating_ip(edit: &Edit<'_>, port: &Port, ranges: &[Ipv4Net]) -> bool {
    if ranges.is_empty() {
        return false;
    }
    let project = project_of(edit, port);
    let subnets = edit.naming::<Subnet>(port.object.network);
    let idle = subnets.flat_map(|it| edit.ports_on(it.0)).filter(|&id| !is_served(edit, id));
    let own = idle.filter_map(|id| edit.get(id)).filter(|it| project_of(edit, it) == project);
    own.flat_map(floating_ips_of).any(|via| {
        ranges.iter().any(|&it| IpNet::V4(it).contains(&via.private))
            && (delivered(edit, Reusable::Public(via.public), project).is_some()
                || forgotten(edit, &port.object).is_some())
    })
}
