//! Free addresses that a project may not have, because they are still in use for another.

use meshgate_model::{FixedIp, Id, Project};

use crate::{
    Caller, Edit, Error, Reusable, Withheld,
    http::Result,
    resources::public,
    state::{Key, Kind, Network, Port, Subnet},
};

enum Use {
    Route,
    Pair,
    Released(Withheld),
}

fn use_of(
    edit: &Edit<'_>,
    project: Project,
    FixedIp { subnet: id, address }: FixedIp,
) -> Option<Use> {
    // Those addresses are claimed.
    let subnet = &edit.get::<Subnet>(id).filter(|_| !public::is_external(edit, id))?.object;
    let is_on_subnet = |router| {
        edit.find::<Port>(Key::InterfaceOn(id)).any(|(_, it)| it.object.router == Some(router))
    };
    if project != Project::Owner && edit.ids(Key::NextHop(address)).any(is_on_subnet) {
        return Some(Use::Route);
    }
    let mut paired = edit.find::<Port>(Key::Paired(subnet.network, address));
    if paired.any(|(_, it)| it.object.project() != project) {
        return Some(Use::Pair);
    }
    let what = match subnet.is_routed {
        true => Reusable::Public(address),
        false => Reusable::Private(subnet.network, address),
    };
    edit.claims.withheld(what, project.guest().unwrap_or(edit.id())).map(Use::Released)
}

/// Whether a project that has not asked for it may be given a free address.
pub(super) fn may_draw(edit: &Edit<'_>, project: Project, ip: FixedIp) -> bool {
    let is_announced = |Subnet { object, .. }: &Subnet| {
        object.dns.contains(&ip.address)
            || object.host_routes.iter().any(|it| it.nexthop == ip.address)
    };
    (project == Project::Owner || !edit.get(ip.subnet).is_some_and(is_announced))
        && use_of(edit, project, ip).is_none()
}

/// Refuses a port that is about to get such an address.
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
        let why = match use_of(edit, port.object.project(), ip) {
            Some(Use::Released(why)) => why.explain(caller),
            // Neutron may have had the port first.
            Some(Use::Route) if !edit.is_import => {
                "A route of the network's owner leads to it. Add that route after the port.".into()
            }
            Some(Use::Pair) if !edit.is_import => {
                "Another project's port has an address pair for it. Add that pair after the port."
                    .into()
            }
            _ => continue,
        };
        let message = format!("IP address {} is still in use. {why}", ip.address);
        return Err(Error::conflict("IpAddressInUse", message));
    }
    Ok(())
}
