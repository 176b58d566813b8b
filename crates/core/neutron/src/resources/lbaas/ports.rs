//! Keeps load balancers in step with the ports that have their VIPs and their members' addresses.

use std::net::{Ipv4Addr, Ipv6Addr};

use meshgate_model::{self as model, FixedIp, HealthReport, Id};

use super::{children, members, unsupported};
use crate::{
    Edit, Error, Resource, Tenant,
    http::Result,
    state::{
        Key, Kind, Port, Stored, Subnet,
        lbaas::{Balancer, Member},
    },
};

/// The balancers' part of [`Edit::settle`], for a resource that was `old` before.
pub fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    match (old, edit.resource(id)) {
        (Some(Resource::Member(old)), None) => {
            old.object.port.into_iter().for_each(|it| mark(edit, it))
        }
        _ if edit.count(Kind::Balancer) == 0 => {}
        (_, Some(Resource::Member(new))) => {
            if new.object.up && old.and_then(Member::of).is_some_and(|it| !it.object.up) {
                note_return(edit, id);
            }
            resolve(edit, id);
        }
        (None, Some(Resource::Balancer(new))) => {
            let port = new.object.port;
            check_vip(edit, port, None)?;
            copy_floating_ip(edit, port);
        }
        (Some(Resource::Subnet(_)), None) => {
            let members = [members_on(edit, id), children(edit, id, Kind::Member)];
            members.concat().into_iter().for_each(|it| resolve(edit, it));
        }
        (Some(Resource::Port(_)), _) | (_, Some(Resource::Port(_))) => {
            let old = old.and_then(Port::of);
            check_vip(edit, id, old)?;
            copy_floating_ip(edit, id);
            members_near(edit, id, old).into_iter().for_each(|it| resolve(edit, it));
            let is_bound = |it: &Port| it.object.binding.is_some();
            if edit.get(id).is_some_and(is_bound) && !old.is_some_and(is_bound) {
                children(edit, id, Kind::Member).into_iter().for_each(|it| note_return(edit, it));
            }
        }
        _ => {}
    }
    Ok(())
}

/// Fails if a VIP's port has become unfit for that.
fn check_vip(tenant: &Tenant, port: Id, old: Option<&Port>) -> Result<()> {
    let Some((id, balancer)) = tenant.naming::<Balancer>(port).next() else { return Ok(()) };
    let in_use = || {
        let port = old.and_then(|it| it.common.imported).unwrap_or_else(|| tenant.uuid(port));
        let id = tenant.uuid(id);
        let message = format!("Port {port} has the VIP of load balancer {id}. Delete that first.");
        Error::conflict("ServicePortInUse", message)
    };
    let new = tenant.get::<Port>(port).ok_or_else(in_use)?;
    let has_become = |test: &dyn Fn(&Port) -> bool| test(new) && !old.is_some_and(test);
    let has_got = |test: fn(&model::PortDetail) -> bool| {
        has_become(&|it| it.object.detail.as_deref().is_some_and(test))
    };
    let has_lost = |vip| has_become(&|it| it.object.fixed_ips.iter().all(|ip| ip.address != vip));
    if has_become(&Port::has_any_binding)
        || has_become(&|it| it.object.router.is_some())
        || balancer.object.vips().any(has_lost)
    {
        Err(in_use())
    } else if has_got(|it| !it.forwards.is_empty()) {
        Err(unsupported("a port forwarding to a VIP", "Give its port a floating IP"))
    } else if has_got(|it| it.qos_policy.is_some()) {
        Err(unsupported("a QoS policy on a VIP's port", "Give one to each member's port"))
    } else if has_become(&|it| it.object.community.is_some()) {
        Err(unsupported("a VIP's port that is not promiscuous", "Use the listeners' allowed_cidrs"))
    } else if old.is_some() && has_become(&|it| !it.object.up) {
        // As in Octavia, a port that is down already may be given a VIP.
        Err(unsupported("taking a VIP's port down", "Set the load balancer's admin_state_up"))
    } else {
        Ok(())
    }
}

/// Gives the balancer on a port that port's floating IP.
fn copy_floating_ip(edit: &mut Edit<'_>, port: Id) {
    let Some((id, balancer)) = edit.naming::<Balancer>(port).next() else { return };
    let mut balancer = balancer.clone();
    balancer.object.floating = floating_ip_of(edit, &balancer);
    edit.put(id, balancer);
}

pub fn floating_ip_of(
    tenant: &Tenant,
    Balancer { object, .. }: &Balancer,
) -> Option<model::Floating> {
    let detail = tenant.get::<Port>(object.port)?.object.detail.as_ref()?;
    detail.floating.iter().copied().find(|it| object.vips().any(|vip| vip == it.private))
}

/// The members that may have gained or lost a port by this change of one.
fn members_near(tenant: &Tenant, id: Id, old: Option<&Port>) -> Vec<Id> {
    let new = tenant.get::<Port>(id);
    let [before, after] =
        [old, new].map(|it| it.map(|it| (&it.object.fixed_ips, &it.device_id, &it.device_owner)));
    if before == after {
        return Vec::new();
    }
    let mut members = children(tenant, id, Kind::Member);
    for ip in new.iter().flat_map(|it| &it.object.fixed_ips) {
        let keys = [ip.subnet, Member::NO_SUBNET].map(|it| Key::MemberAt(it, ip.address));
        members.extend(keys.into_iter().flat_map(|key| tenant.ids(key)));
    }
    if old.into_iter().chain(new).any(|it| it.object.router.is_some()) {
        members.extend(members_adrift(tenant));
    }
    members
}

/// The members that may have gained or lost a port by a change of a router's interface.
fn members_adrift(tenant: &Tenant) -> Vec<Id> {
    let is_adrift = |it: &Member| it.object.port.is_none() || !members::is_in_reach(tenant, it);
    tenant.all::<Member>().filter(|(_, it)| is_adrift(it)).map(|it| it.0).collect()
}

fn members_on(tenant: &Tenant, subnet: Id) -> Vec<Id> {
    let (first, last) = (Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::from_bits(u128::MAX).into());
    tenant.scan(Key::MemberAt(subnet, first)..=Key::MemberAt(subnet, last)).map(|it| it.1).collect()
}

/// Never another project's port, because health checks need not pass a member's security groups.
pub(super) fn owner(tenant: &Tenant, project: &str, ip: FixedIp) -> Option<Id> {
    tenant.ids(Key::Address(ip.subnet, ip.address)).find(|&id| tenant.project_of(id) == project)
}

/// The port that has a member's address, unless that is out of reach, a router's, a proxy's or a VIP's.
pub fn port_of(tenant: &Tenant, id: Id, member: &Member) -> Option<Id> {
    let subnet = member.subnet.filter(|_| members::is_in_reach(tenant, member))?;
    let ip = FixedIp { subnet, address: member.object.address };
    owner(tenant, tenant.project_of(id), ip).filter(|&port| {
        tenant
            .get(port)
            .is_some_and(|it: &Port| it.object.router.is_none() && it.object.proxy().is_none())
            && children(tenant, port, Kind::Balancer).is_empty()
    })
}

/// Gives a member the subnet and the port that have its address.
pub fn resolve(edit: &mut Edit<'_>, id: Id) {
    let Ok(mut member) = edit.copy::<Member>(id) else { return };
    let exists = |&subnet: &Id| edit.get::<Subnet>(subnet).is_some();
    member.named_subnet = member.named_subnet.filter(exists);
    let model::Member { pool, address, .. } = member.object;
    member.subnet = (member.subnet.filter(|it| exists(it) && members::is_in_reach(edit, &member)))
        .or_else(|| members::find_subnet(edit, pool, member.named_subnet, address).ok()?);
    let port = port_of(edit, id, &member);
    let old = std::mem::replace(&mut member.object.port, port);
    member.object.is_healthy = member.object.is_healthy.filter(|_| old == port);
    edit.put(id, member);
    if old != port {
        if port.is_some() {
            note_return(edit, id);
        }
        old.into_iter().chain(port).for_each(|port| mark(edit, port));
    }
}

/// See [`model::Member::serves_since`].
fn note_return(edit: &mut Edit<'_>, id: Id) {
    if let Ok(mut member) = edit.copy::<Member>(id) {
        member.object.serves_since = edit.version();
        edit.put(id, member);
    }
}

/// Has a port sent to the gateways for as long as it has a member.
fn mark(edit: &mut Edit<'_>, id: Id) {
    let is_member = edit.ids(Key::Names(id, Kind::Member)).next().is_some();
    if let Some(mut port) = edit.get::<Port>(id).cloned() {
        port.detail_mut().is_member = is_member;
        edit.put(id, port);
    }
}

/// Saves what the host of `port` says of a member, unless that has left the port.
pub fn save_health(edit: &mut Edit<'_>, port: Id, report: HealthReport) {
    let member = edit.get::<Member>(report.member).filter(|it| it.object.port == Some(port));
    if let Some(mut member) = member.cloned() {
        member.object.is_healthy = Some(report.is_healthy);
        edit.put(report.member, member);
    }
}
