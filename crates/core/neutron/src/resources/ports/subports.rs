//! Keeps a trunk's subports where their parent is. Each has its own generations, since it has its own past.

use meshgate_model::{Id, TrunkMember};

use super::placement;
use crate::{
    Caller, Edit, Error, Tenant,
    http::Result,
    ranges,
    resources::{provider, trunks},
    state::{HostBinding, Port},
};

/// The `device_owner` of a subport.
const OWNER: &str = "trunk:subport";

/// None, unless `port` is a trunk's parent.
pub fn of<'a>(tenant: &'a Tenant, port: &Port) -> &'a [Id] {
    trunks::of_port(tenant, port).filter(|it| it.2).map_or(&[], |it| &it.1.subports)
}

pub fn join(edit: &mut Edit<'_>, id: Id, member: TrunkMember, caller: &Caller) -> Result<()> {
    let (mut port, parent) = (edit.copy::<Port>(id)?, edit.copy::<Port>(member.parent)?);
    let names = std::iter::once(&parent.active).chain(parent.inactive.last());
    for (host, binding) in parent.object.placed_on().zip(names) {
        let name = if caller.is_admin() { &binding.host } else { "of the parent port" };
        provider::require_on_host(edit, port.object.network, name, host)?;
    }
    ranges::release(edit, &mut port);
    (port.device_owner, port.detail_mut().trunk) = (OWNER.into(), Some(member));
    place(edit, id, port, &parent);
    Ok(())
}

pub fn leave(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let mut port: Port = edit.copy(id)?;
    ranges::release(edit, &mut port);
    (port.device_owner, port.detail_mut().trunk) = (String::new(), None);
    place(edit, id, port, &Port::default());
    Ok(())
}

/// For a port that is about to be put.
pub(super) fn follow(edit: &mut Edit<'_>, id: Id, parent: &Port) {
    for subport in of(edit, parent).to_vec() {
        let Ok(mut port) = edit.copy::<Port>(subport) else { continue };
        if edit.get(id).is_some_and(|old| super::has_new_guest(old, parent)) {
            ranges::release(edit, &mut port);
        }
        place(edit, subport, port, parent);
    }
}

fn place(edit: &mut Edit<'_>, id: Id, mut port: Port, parent: &Port) {
    match parent.object.binding {
        Some(binding) => placement::bind(edit, &mut port, parent.active.host.clone(), binding.host),
        None => placement::unbind(edit, &mut port),
    }
    let [own, wanted] =
        [&port, parent].map(|it| it.object.pending_move(edit.version()).map(|to| to.host));
    match wanted {
        Some(host) if own != wanted => placement::prepare(edit, &mut port, host),
        Some(_) => {}
        None => placement::roll_back(edit, &mut port),
    }
    let next = parent.inactive.last().filter(|_| wanted.is_some());
    port.inactive =
        Vec::from_iter(next.map(|it| HostBinding { host: it.host.clone(), ..Default::default() }));
    port.detail_mut().server = parent.device_id.parse().ok();
    super::settle(edit, id, port);
}

/// Refuses an edit of what a port has from its trunk.
pub(super) fn check(tenant: &Tenant, id: Id, new: &Port) -> Result<()> {
    let old = tenant.get::<Port>(id);
    let has_new_owner = old.is_none_or(|it| it.device_owner != new.device_owner);
    match old.is_some_and(|it| {
        has_new_owner || it.device_id != new.device_id || it.active.host != new.active.host
    }) {
        true => require_none(tenant, id),
        false => Ok(()),
    }
}

/// Fails if the port is a subport.
pub(super) fn require_none(tenant: &Tenant, id: Id) -> Result<()> {
    let Some(member) = tenant.get::<Port>(id).and_then(|it| it.object.as_subport()) else {
        return Ok(());
    };
    let [port, parent] = [id, member.parent].map(|it| tenant.uuid(it));
    let message = format!(
        "Port {port} is a subport, so it has the device and the host of its parent, {parent}."
    );
    Err(Error::conflict("PortInUseAsSubPort", message))
}
