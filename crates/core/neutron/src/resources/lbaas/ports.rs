//! Keeps load balancers in step with the ports that have their VIPs and their members' addresses.

use meshgate_model::{FixedIp, HealthReport, Id};

use super::{children, unsupported};
use crate::{
    Edit, Error, Tenant,
    http::Result,
    state::{
        Key, Kind, Port,
        lbaas::{Balancer, Member},
    },
};

/// Call it once a request has written or deleted a port.
pub fn follow(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    if edit.count(Kind::Balancer) == 0 {
        return Ok(());
    }
    let addresses = edit.get::<Port>(id).into_iter().flat_map(|port| &port.object.fixed_ips);
    let mut members = children(edit, id, Kind::Member);
    members.extend(addresses.flat_map(|ip| edit.ids(Key::MemberAt(ip.subnet, ip.address))));
    members.into_iter().try_for_each(|member| resolve(edit, member))?;
    follow_vip(edit, id)
}

/// Gives the balancer on a port that port's floating IP. Fails if the port can no longer have a VIP.
pub fn follow_vip(edit: &mut Edit<'_>, port: Id) -> Result<()> {
    let Some(&id) = children(edit, port, Kind::Balancer).first() else { return Ok(()) };
    let mut balancer: Balancer = edit.copy(id)?;
    let vips = Vec::from_iter(balancer.object.vips());
    let serves = |it: &&Port| {
        !it.has_any_binding()
            && vips.iter().all(|&vip| it.object.fixed_ips.iter().any(|ip| ip.address == vip))
    };
    let Some(detail) = edit.get(port).filter(serves).and_then(|it| it.object.detail.as_ref())
    else {
        let message = format!(
            "Port {} has the VIP of load balancer {}. Delete that first.",
            edit.uuid(port),
            edit.uuid(id)
        );
        return Err(Error::conflict("ServicePortInUse", message));
    };
    if !detail.forwards.is_empty() {
        return Err(unsupported("a port forwarding to a VIP", "Give its port a floating IP"));
    }
    balancer.object.floating =
        detail.floating.iter().find(|it| vips.contains(&it.private)).copied();
    edit.put(id, balancer);
    Ok(())
}

/// Never another project's port, because health checks need not pass a member's security groups.
pub(super) fn owner(tenant: &Tenant, project: &str, ip: FixedIp) -> Option<Id> {
    tenant.ids(Key::Address(ip.subnet, ip.address)).find(|&id| tenant.project_of(id) == project)
}

/// Gives a member the port that has its address.
pub(super) fn resolve(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let mut member: Member = edit.copy(id)?;
    let port = member.subnet.and_then(|subnet| {
        owner(edit, edit.project_of(id), FixedIp { subnet, address: member.object.address })
    });
    let old = std::mem::replace(&mut member.object.port, port);
    if old != port {
        member.object.is_healthy = None;
        edit.put(id, member);
        old.into_iter().chain(port).for_each(|port| mark(edit, port));
    }
    Ok(())
}

/// Has a port sent to the gateways for as long as it has a member.
pub(super) fn mark(edit: &mut Edit<'_>, id: Id) {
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
