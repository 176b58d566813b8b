//! Free addresses that a project may not have, because they are still in use for another.

use meshgate_model::{FixedIp, Id, Project};

use crate::{
    Caller, Edit, Error, Reusable, Withheld,
    http::Result,
    resources::public,
    state::{Key, Kind, Network, Port, Subnet},
};

/// Its subnet, unless that is external. Those addresses are claimed.
fn subnet_of<'a>(edit: &'a Edit<'_>, ip: FixedIp) -> Option<&'a meshgate_model::Subnet> {
    Some(&edit.get::<Subnet>(ip.subnet).filter(|_| !public::is_external(edit, ip.subnet))?.object)
}

fn withheld(edit: &Edit<'_>, project: Project, ip: FixedIp) -> Option<Withheld> {
    let subnet = subnet_of(edit, ip)?;
    let what = match subnet.is_routed {
        true => Reusable::Public(ip.address),
        false => Reusable::Private(subnet.network, ip.address),
    };
    edit.claims.withheld(what, project.guest().unwrap_or(edit.id()))
}

/// Whether a route, a pair, a claim or the subnet itself names it for another project.
fn is_named(edit: &Edit<'_>, project: Project, ip: FixedIp) -> bool {
    let Some(subnet) = subnet_of(edit, ip) else { return false };
    let is_on_subnet = |router| {
        edit.find::<Port>(Key::InterfaceOn(ip.subnet))
            .any(|(_, it)| it.object.router == Some(router))
    };
    let is_owners = || {
        subnet.dns.contains(&ip.address)
            || subnet.host_routes.iter().any(|it| it.nexthop == ip.address)
            || edit.ids(Key::NextHop(ip.address)).any(is_on_subnet)
    };
    let mut paired = edit.find::<Port>(Key::Paired(subnet.network, ip.address));
    project != Project::Owner && is_owners() || paired.any(|(_, it)| it.object.project() != project)
}

/// Whether a port may be given a free address that nobody has asked for. Only an admin or the network's owner
/// can ask, and may know better than a route or a pair.
pub(super) fn may_draw(edit: &Edit<'_>, project: Project, ip: FixedIp) -> bool {
    !is_named(edit, project, ip) && withheld(edit, project, ip).is_none()
}

/// Refuses a port that is about to get an address which a host or the outside may still use for another.
pub(super) fn check(edit: &Edit<'_>, id: Id, port: &Port, caller: &Caller) -> Result<()> {
    let (old, network) = (edit.get::<Port>(id), port.object.network);
    let is_new = |ip: &&FixedIp| old.is_none_or(|it| !it.object.fixed_ips.contains(ip));
    let new = Vec::from_iter(port.object.fixed_ips.iter().filter(is_new));
    if let Some(why) = edit.claims.awaits_restore().filter(|_| old.is_none() || !new.is_empty())
        && (edit.ids(Key::Names(network, Kind::Policy)).next().is_some()
            || edit
                .get(network)
                .is_some_and(|it: &Network| it.external || it.object.segment.is_some()))
    {
        return Err(Error::conflict("IpAddressGenerationFailure", why.explain(caller)));
    }
    for &ip in new {
        let Some(why) = withheld(edit, port.object.project(), ip) else { continue };
        let message = format!("IP address {} is still in use. {}", ip.address, why.explain(caller));
        return Err(Error::conflict("IpAddressInUse", message));
    }
    Ok(())
}
