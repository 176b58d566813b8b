//! The registry of hosts and gateways, which is the tenant `TenantId::FLEET`.

use meshgate_model::{Epoch, Host, HostId, HostRole, Id, Keyring, Object, RetiredName, Version};
use meshgate_neutron::{Edit, Error, Response, Tenant, state::Key};
use meshgate_wire::operator::HostChange;
use serde_json::json;

use super::keys::{self, keyring_of};
use super::receipts::{self, Retirement};
use crate::{View, view::host_named};

const MAX_NAME_BYTES: usize = 253;

/// A name's count of retirements has the epoch above these bits. So a retirement also revokes the
/// certificates that count retirements which a restore has erased.
const COUNT_BITS: u32 = 8;

/// What becomes of the certificates that a name had before it is enrolled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Earlier {
    Revoked,
    /// The operator lists it as in service.
    Good,
}

/// The count of retirements that a certificate for `name` gets now. A later epoch may have forgotten the
/// certificates of a name that is not enrolled, so that starts above them all.
pub(crate) fn turn_of(fleet: &Tenant, name: &str, epoch: Epoch) -> u32 {
    let times = crate::view::retired_name(fleet, name).map_or(0, |(_, it)| it.times);
    if host_named(fleet, name).is_some() { times } else { times.max(epoch.0 << COUNT_BITS) }
}

/// Whether a count comes from a retirement, and not only from [`turn_of`].
pub(crate) fn counts_a_retirement(times: u32) -> bool {
    times.trailing_zeros() < COUNT_BITS
}

pub(super) fn enrol(
    edit: &mut Edit<'_>,
    view: &View,
    hosts: &[Host],
    earlier: Earlier,
) -> Result<Response, Error> {
    let is_first = edit.bootstrap("")?;
    let escrow = receipts::escrow(edit, view).filter(|_| is_first);
    if let Some((escrow, keyring)) = escrow.zip(keyring_of(edit).cloned()) {
        edit.put(Id::SECRET, Object::Keyring(Keyring { mark: escrow.mark(), ..keyring }));
    }
    let is_founding = edit.version().epoch().0 == 0 && view.tenants().next().is_none();
    let gateway_bits = HostId::GATEWAY_BIT | if is_founding { HostId::FOUNDER_BIT } else { 0 };
    let (mut enrolled, mut successions) = (Vec::new(), Vec::new());
    for host in hosts {
        check(host)?;
        check_underlay(host, view.hosts().next().map_or(&hosts[0], |(_, first)| first))?;
        let since = if earlier == Earlier::Revoked { edit.version().epoch() } else { Epoch(0) };
        let retirements = turn_of(edit, &host.name, since);
        let id = match host_named(edit, &host.name) {
            Some((id, known)) if (known.tunnel, known.role) == (host.tunnel, host.role) => {
                // A renewal of its certificate names no zone.
                if !host.zone.is_empty() && host.zone != known.zone {
                    let moved = Host { zone: host.zone.clone(), ..known.clone() };
                    edit.put(Id(id.0), Object::Host(moved));
                }
                id.0
            }
            Some((_, known)) => return Err(differs(known)),
            None => {
                let id = edit.take_id();
                if Version(id.0).number() >= HostId::FOUNDER_BIT {
                    let message = "The fleet has run out of ids. A restore starts them afresh.";
                    return Err(Error::conflict("OutOfHostIds", message));
                }
                let id = if host.role == HostRole::Gateway { Id(id.0 | gateway_bits) } else { id };
                edit.put(id, Object::Host(host.clone()));
                let record = retired(edit, &host.name);
                revoke_below(edit, &host.name, retirements);
                successions.extend(record.map(|(earlier, it)| Retirement {
                    name: it.name,
                    times: retirements,
                    agent: earlier.into(),
                    successor: Some((id.into(), host.clone())),
                }));
                id.0
            }
        };
        let Host { name, tunnel, role, .. } = host;
        enrolled.push(json!({
            "id": id, "name": name, "tunnel": tunnel, "role": role, "retirements": retirements,
        }));
    }
    if let Some(keyring) = keyring_of(edit).filter(|_| !successions.is_empty()).cloned() {
        receipts::save(edit, view, keyring, successions);
    }
    Ok(Response::json(200, &json!({"hosts": enrolled})))
}

/// A join token has the count of retirements from when it was made. So it works once for each name: after
/// that the name is either taken, or retired once more.
pub(super) fn join(
    edit: &mut Edit<'_>,
    view: &View,
    host: &Host,
    retirements: u32,
) -> Result<Response, Error> {
    let rival = edit.all().find_map(|(_, object)| match object {
        Object::Host(it) if it.name == host.name || it.tunnel == host.tunnel => Some(it),
        _ => None,
    });
    if let Some(Host { name, tunnel, .. }) = rival {
        let message = format!("{name} has joined already, at {tunnel}. Retire it first.");
        return Err(Error::conflict("HostExists", message));
    }
    if turn_of(edit, &host.name, edit.version().epoch()) != retirements {
        let message = format!(
            "{} has been retired since this token was made, or the store has begun an epoch.",
            host.name
        );
        return Err(Error::conflict("HostRetired", message));
    }
    enrol(edit, view, std::slice::from_ref(host), Earlier::Revoked)
}

fn retired(fleet: &Edit<'_>, name: &str) -> Option<(Id, RetiredName)> {
    crate::view::retired_name(fleet, name).map(|(id, it)| (id, it.clone()))
}

fn check_name(field: &str, name: &str) -> Result<(), Error> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.chars().all(allowed) {
        let rule = format_args!("use 1 to {MAX_NAME_BYTES} letters, digits, '-', '.' and '_'");
        return Err(Error::invalid(field, rule));
    }
    Ok(())
}

pub(super) fn check(Host { name, tunnel, zone, .. }: &Host) -> Result<(), Error> {
    check_name("name", name)?;
    if !zone.is_empty() {
        check_name("zone", zone)?;
    }
    if tunnel.port() == 0 || tunnel.ip().is_unspecified() || tunnel.ip().is_multicast() {
        return Err(Error::invalid("tunnel", format_args!("no host can be reached at {tunnel}")));
    }
    Ok(())
}

/// An agent has one tunnel socket, so it cannot reach a peer of the other version of IP.
fn check_underlay(host: &Host, other: &Host) -> Result<(), Error> {
    if host.tunnel.is_ipv4() == other.tunnel.is_ipv4() {
        return Ok(());
    }
    let Host { name, tunnel, .. } = other;
    let reason = format_args!("all tunnels need one version of IP, and {name} is at {tunnel}");
    Err(Error::invalid("tunnel", reason))
}

fn differs(Host { name, tunnel, role, .. }: &Host) -> Error {
    let message = format!("{name} is enrolled as a {role:?} at {tunnel}. Remove it first.");
    Error::conflict("HostExists", message)
}

fn not_enrolled(name: &str) -> Error {
    Error::new(404, "HostNotFound", format!("Host {name} is not enrolled."))
}

pub(super) fn change(edit: &mut Edit<'_>, change: &HostChange) -> Result<Response, Error> {
    if change.names.is_empty()
        || change.zone.is_none() && change.drained.is_none() && change.proxies.is_none()
    {
        return Err(Error::bad_request("Give 'names', and 'zone', 'drained' or 'proxies'."));
    }
    for name in &change.names {
        let (id, known) = host_named(edit, name).ok_or_else(|| not_enrolled(name))?;
        if change.drained.is_some() && known.role != HostRole::Gateway {
            let message =
                format!("{name} is not a gateway. To empty a host, see `meshgate evacuate`.");
            return Err(Error::bad_request(message));
        }
        if change.proxies.is_some() && known.role != HostRole::Host {
            return Err(Error::bad_request(format!("{name} is a gateway, and runs no proxies.")));
        }
        let proxies = change.proxies.unwrap_or(known.proxies);
        let zone = change.zone.as_ref().unwrap_or(&known.zone).clone();
        let host = Host {
            zone,
            proxies,
            is_drained: change.drained.unwrap_or(known.is_drained),
            ..known.clone()
        };
        check(&host)?;
        if host != *known {
            edit.put(Id(id.0), Object::Host(host));
        }
    }
    let takes_traffic = |(_, object): (Id, &Object)| {
        matches!(object, Object::Host(Host { role: HostRole::Gateway, is_drained: false, .. }))
    };
    if change.drained == Some(true) && !edit.all().any(takes_traffic) {
        let message =
            "No gateway would be left to take the traffic. Undrain or enrol another first.";
        return Err(Error::conflict("LastGateway", message));
    }
    Ok(Response::empty(204))
}

/// Nothing waits for a retired gateway, so one that runs on could deliver an address to its former tenant.
pub(super) fn require_stopped(view: &View, name: &str) -> Result<(), Error> {
    if view.host(name).is_some_and(|(id, it)| it.role == HostRole::Gateway && view.is_present(id)) {
        let message =
            format!("{name} is still running. Stop it first, or add ?force=true if it was stolen.");
        return Err(Error::conflict("GatewayRunning", message));
    }
    Ok(())
}

pub(super) fn remove(
    edit: &mut Edit<'_>,
    view: &View,
    name: &str,
    force: bool,
) -> Result<Response, Error> {
    let (id, _) = host_named(edit, name).ok_or_else(|| not_enrolled(name))?;
    if !force {
        edit.claims.exclude_new_users(meshgate_neutron::Shared::Host(id));
    }
    let ports: usize = view.tenants().map(|tenant| tenant.ids(Key::Host(id)).count()).sum();
    if ports > 0 && !force {
        let message = format!("{name} still has {ports} ports. Evacuate it, or add ?force=true.");
        return Err(Error::conflict("HostInUse", message));
    }
    retire(edit, view, (id, name), edit.version().epoch());
    Ok(Response::empty(204))
}

/// Revokes the agent's certificate, and any that was issued for its name before the epoch `since`.
pub(super) fn retire(edit: &mut Edit<'_>, view: &View, (id, name): (HostId, &str), since: Epoch) {
    let before = retired(edit, name).map_or(0, |(_, it)| it.times);
    let times = before.max(since.0 << COUNT_BITS).saturating_add(1);
    put_retired(edit, Id(id.0), name, times);
    let retirement = Retirement { name: name.to_owned(), times, agent: id, successor: None };
    keys::shut_out(edit, view, retirement);
}

/// Revokes the certificates of this name that count fewer retirements.
pub(super) fn revoke_below(edit: &mut Edit<'_>, name: &str, times: u32) {
    let record = retired(edit, name);
    if times > record.as_ref().map_or(0, |(_, it)| it.times) {
        let place = record.map_or_else(|| edit.take_id(), |(id, _)| id);
        put_retired(edit, place, name, times);
    }
}

fn put_retired(edit: &mut Edit<'_>, id: Id, name: &str, times: u32) {
    let (earlier, record) = retired(edit, name).map(|(id, it)| (Some(id), it)).unwrap_or_default();
    earlier.into_iter().for_each(|earlier| edit.remove(earlier));
    edit.put(id, Object::RetiredName(RetiredName { name: name.to_owned(), times, ..record }));
}

/// Repeats a retirement, and the enrolment after it, if a restore has erased either. Returns the agents
/// that must then be shut out.
pub(super) fn repeat(edit: &mut Edit<'_>, lost: &Retirement) -> Option<Vec<HostId>> {
    let known = retired(edit, &lost.name).map_or(0, |(_, it)| it.times);
    let mut shut_out = Vec::new();
    if known < lost.times {
        let enrolled = host_named(edit, &lost.name).map(|(id, _)| id);
        let place = enrolled.map_or_else(|| edit.take_id(), |id| Id(id.0));
        put_retired(edit, place, &lost.name, lost.times);
        shut_out.extend(enrolled.into_iter().chain([lost.agent]));
    }
    let is_free = |(id, _): &&(HostId, Host)| {
        let is_unused = edit.get::<Object>(Id(id.0)).is_none();
        known <= lost.times && is_unused && host_named(edit, &lost.name).is_none()
    };
    match lost.successor.as_ref().filter(is_free) {
        Some((id, host)) => edit.put(Id(id.0), Object::Host(host.clone())),
        None if shut_out.is_empty() => return None,
        None => {}
    }
    Some(shut_out)
}
