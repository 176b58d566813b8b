//! The registry of hosts and gateways, which is the tenant `TenantId::FLEET`.

use meshgate_model::{Host, HostId, Id, Object, RetiredName, Version};
use meshgate_neutron::{Edit, Error, Response, state::Key};
use serde_json::json;

use super::keys;
use crate::{View, view::host_named};

const MAX_NAME_BYTES: usize = 253;

pub(super) fn enrol(edit: &mut Edit<'_>, hosts: &[Host]) -> Result<Response, Error> {
    edit.bootstrap("")?;
    let mut enrolled = Vec::new();
    for host in hosts {
        check(host)?;
        let id = match host_named(edit, &host.name) {
            Some((id, known)) if known == host => id.0,
            Some((_, known)) => return Err(differs(known)),
            None => {
                let id = edit.take_id();
                if Version(id.0).number() >= HostId::PER_EPOCH {
                    let message = "The fleet has run out of ids. A restore starts them afresh.";
                    return Err(Error::conflict("OutOfHostIds", message));
                }
                edit.put(id, Object::Host(host.clone()));
                id.0
            }
        };
        let Host { name, tunnel, role, .. } = host;
        let retirements = retired(edit, name).map_or(0, |(_, it)| it.times);
        enrolled.push(json!({
            "id": id, "name": name, "tunnel": tunnel, "role": role, "retirements": retirements,
        }));
    }
    Ok(Response::json(200, &json!({"hosts": enrolled})))
}

fn retired(fleet: &Edit<'_>, name: &str) -> Option<(Id, RetiredName)> {
    fleet.find(Key::named(name)).find_map(|(id, object)| match object {
        Object::RetiredName(it) if it.name == name => Some((id, it.clone())),
        _ => None,
    })
}

fn check(Host { name, tunnel, .. }: &Host) -> Result<(), Error> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.chars().all(allowed) {
        let rule = format_args!("use 1 to {MAX_NAME_BYTES} letters, digits, '-', '.' and '_'");
        return Err(Error::invalid("name", rule));
    }
    if tunnel.port() == 0 || tunnel.ip().is_unspecified() || tunnel.ip().is_multicast() {
        return Err(Error::invalid("tunnel", format_args!("no host can be reached at {tunnel}")));
    }
    Ok(())
}

fn differs(Host { name, tunnel, role, .. }: &Host) -> Error {
    let message = format!("{name} is enrolled as a {role:?} at {tunnel}. Remove it first.");
    Error::conflict("HostExists", message)
}

pub(super) fn remove(
    edit: &mut Edit<'_>,
    view: &View,
    name: &str,
    force: bool,
) -> Result<Response, Error> {
    let unknown = || Error::new(404, "HostNotFound", format!("Host {name} is not enrolled."));
    let (id, _) = host_named(edit, name).ok_or_else(unknown)?;
    let ports: usize = view.tenants().map(|tenant| tenant.ids(Key::Host(id)).count()).sum();
    if ports > 0 && !force {
        let message = format!("{name} still has {ports} ports. Evacuate it, or add ?force=true.");
        return Err(Error::conflict("HostInUse", message));
    }
    let (earlier, mut record) =
        retired(edit, name).map(|(id, it)| (Some(id), it)).unwrap_or_default();
    earlier.into_iter().for_each(|earlier| edit.remove(earlier));
    (record.name, record.times) = (name.to_owned(), record.times.saturating_add(1));
    edit.put(Id(id.0), Object::RetiredName(record));
    keys::shut_out(edit, id);
    Ok(Response::empty(204))
}
