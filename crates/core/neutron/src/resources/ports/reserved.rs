//! Free addresses and MACs that a project may not have, because they are still in use for another.

use std::net::IpAddr;

use meshgate_model::{FixedIp, Id, Mac, Project, TenantId, Version};

use crate::{
    Caller, Edit, Error, Guard, Reusable, Withheld,
    http::Result,
    invariants::former_servers,
    resources::public,
    state::{Draw, Key, Kind, Network, Port, Subnet},
};

/// Its subnet, unless that is external. Those addresses are claimed.
pub fn subnet_of<'a>(edit: &'a Edit<'_>, ip: FixedIp) -> Option<&'a meshgate_model::Subnet> {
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

/// Whether a route, a pair, a claim, a subnet or a DHCP option names it for another project.
fn is_named(edit: &Edit<'_>, project: Project, ip: FixedIp, draw: Draw) -> bool {
    if project == Project::Owner && edit.guests.is_empty() && edit.count(Kind::FormerServer) == 0 {
        return false;
    }
    let Some(subnet) = subnet_of(edit, ip) else { return false };
    let is_on_subnet = |router| {
        edit.find::<Port>(Key::InterfaceOn(ip.subnet))
            .any(|(_, it)| it.object.router == Some(router))
    };
    let mut paired = edit.find::<Port>(Key::Paired(subnet.network, ip.address));
    let tenant = project.guest().unwrap_or(edit.id());
    edit.is_others_server(ip.address, tenant, draw)
        || former_servers::is_kept(edit, subnet.network, ip.address, tenant)
        || (draw == Draw::Choosy || !edit.others(Guard::Needless).has_recorded_servers())
            && is_named_elsewhere(edit, tenant, ip.address)
        || project != Project::Owner && edit.ids(Key::NextHop(ip.address)).any(is_on_subnet)
        || paired.any(|(_, it)| it.object.project() != project)
}

/// Whether another project that has ports here names it as a server on some other owner's network, or on its own.
/// A VM can have a port on both. Unless a server has had the address, it is only given out last.
fn is_named_elsewhere(edit: &Edit<'_>, project: TenantId, address: IpAddr) -> bool {
    let is_here = |it| it == edit.id() || edit.guests.contains_key(&it);
    let mut namers = edit.others(Guard::Needless).namers_of_server(address).into_iter();
    namers.any(|it| it.tenant != edit.id() && it.project != project && is_here(it.project))
}

/// Whether a port may be given a free address that nobody has asked for. Only an admin or the network's owner
/// can ask, and may know better than a route or a DHCP option.
pub(super) fn may_draw(edit: &Edit<'_>, project: Project, ip: FixedIp, draw: Draw) -> bool {
    !is_named(edit, project, ip, draw) && withheld(edit, project, ip).is_none()
}

/// Whether a port of any project may be given this MAC.
pub(super) fn may_draw_mac(edit: &Edit<'_>, network: Id, mac: Mac) -> bool {
    edit.claims.withheld(Reusable::Mac(network, mac), TenantId::FLEET).is_none()
}

/// `Some` while a host may serve ports that a lost store has forgotten, and one may have had these addresses. Any
/// network that is older than this epoch may have been shared since the backup.
pub fn forgotten(edit: &Edit<'_>, port: &meshgate_model::Port) -> Option<Withheld> {
    if !edit.claims.has_forgotten_ports() {
        return None;
    }
    let is_old = Version(port.network.0).epoch() < edit.version().epoch();
    let is_external = edit.get(port.network).is_some_and(|it: &Network| it.external);
    let is_routed = |ip: &FixedIp| subnet_of(edit, *ip).is_some_and(|it| it.is_routed);
    (is_old || is_external || port.fixed_ips.iter().any(is_routed))
        .then(|| edit.claims.awaits_restore())?
}

/// Refuses a port that is about to get an address which a host or the outside may still use for another.
pub(super) fn check(edit: &Edit<'_>, id: Id, port: &Port, caller: &Caller) -> Result<()> {
    let (old, network) = (edit.get::<Port>(id), port.object.network);
    let is_new = |ip: &&FixedIp| old.is_none_or(|it| !it.object.fixed_ips.contains(ip));
    let new = Vec::from_iter(port.object.fixed_ips.iter().filter(is_new));
    let macs = |it: &Port| {
        Vec::from_iter(it.object.address_pairs.iter().map(|it| it.mac).chain([it.object.mac]))
    };
    let (had, mut macs) = (old.map(macs).unwrap_or_default(), macs(port));
    macs.retain(|it| !had.contains(it));
    let mut pairs = Vec::from_iter(port.object.address_pairs.iter().map(|it| it.cidr));
    pairs.retain(|&new| {
        old.is_none_or(|it| it.object.address_pairs.iter().all(|it| it.cidr != new))
    });
    let project = port.object.project();
    if !(new.is_empty() && macs.is_empty() && pairs.is_empty())
        && let Some(why) = forgotten(edit, &port.object)
    {
        return Err(Error::conflict("IpAddressGenerationFailure", why.explain(caller)));
    }
    let tenant = project.guest().unwrap_or(edit.id());
    for mac in macs {
        let Some(why) = edit.claims.withheld(Reusable::Mac(network, mac), tenant) else { continue };
        let message = format!("The mac address {mac} is still in use. {}", why.explain(caller));
        return Err(Error::conflict("MacAddressInUse", message));
    }
    new.iter().try_for_each(|ip| require_unheld(edit, &port.object, ip.address, caller))?;
    let fixed = new.iter().map(|&&ip| (ip.address, withheld(edit, project, ip)));
    let single = pairs.iter().filter(|it| **it == it.addr().into()).map(|it| it.addr());
    let paired = single.map(|it| {
        (it, delivered(edit, Reusable::Private(network, it), port.object.holder_of(it, tenant)))
    });
    fixed.chain(paired).try_for_each(|(address, why)| refuse(address, why, caller))
}

/// Another project's VM may hold an address by a pair, and its host would go on delivering that if it missed this write.
/// Removing the pair is a release, which waits for that host. An import brings only what Neutron has allowed.
fn require_unheld(
    edit: &Edit<'_>,
    port: &meshgate_model::Port,
    address: IpAddr,
    caller: &Caller,
) -> Result<()> {
    if edit.is_import || port.project() == Project::Owner && edit.guests.is_empty() {
        return Ok(());
    }
    let mut paired = edit.find::<Port>(Key::Paired(port.network, address));
    let holder =
        paired.find(|it| it.1.object.project() != port.project() && it.1.object.binding.is_some());
    let Some((id, _)) = holder else { return Ok(()) };
    let sees_it = caller.is_admin() || caller.project == edit.head().project;
    let which = if sees_it { format!("Port {}", edit.uuid(id)) } else { "A port".into() };
    let message = format!(
        "IP address {address} is still in use. {which} of another project has an address pair for it, or has announced \
         it. Remove that pair first."
    );
    Err(Error::conflict("IpAddressInUse", message))
}

fn refuse(address: IpAddr, why: Option<Withheld>, caller: &Caller) -> Result<()> {
    let Some(why) = why else { return Ok(()) };
    let message = format!("IP address {address} is still in use. {}", why.explain(caller));
    Err(Error::conflict("IpAddressInUse", message))
}

/// `Some` while a host may deliver it to another project. A quarantine alone does not count.
pub fn delivered(edit: &Edit<'_>, what: Reusable<'_>, project: TenantId) -> Option<Withheld> {
    edit.claims.withheld(what, project).filter(|it| matches!(it, Withheld::ByHost(_)))
}
