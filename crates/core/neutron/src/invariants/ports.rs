//! What must hold of a port, whatever has written it.

use meshgate_model::{HostId, Id};

use crate::{
    Edit, Error, Resource,
    http::Result,
    resources::{
        lbaas, logs,
        ports::{hardware, loans, subports},
        provider::require_on_host,
    },
    state::{Port, Stored},
};

pub(super) fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    follow_loans(edit, id, old)?;
    hardware::check(edit, id, old)?;
    let old = old.and_then(Port::of);
    let Some(new) = edit.get::<Port>(id) else {
        if old.is_some() {
            logs::remove_those_of(edit, id);
        }
        return Ok(());
    };
    let has_become = |test: fn(&Port) -> bool| test(new) && !old.is_some_and(test);
    lbaas::check_port(edit, id, old, new)?;
    if has_become(is_limited_interface) {
        return Err(Error::invalid("qos_policy_id", "Only a VM's port can have one"));
    }
    if new.object.proxy().is_some() { Ok(()) } else { require_fit_hosts(edit, old, new) }
}

/// Keeps a guest off a hypervisor that cannot serve it, by whatever request it would get there.
fn require_fit_hosts(edit: &Edit<'_>, old: Option<&Port>, new: &Port) -> Result<()> {
    // Its guest is known to run there: the host has been enrolled again, or Nova undoes a move that it never completed.
    let is_known = |host: HostId, name: &str| {
        old.is_some_and(|old| {
            old.object.placed_on().any(|it| it == host)
                || old.active.host == name
                || old.active.is_unclaimed && old.inactive.last().is_some_and(|it| it.host == name)
        })
    };
    let places =
        [new.object.binding.zip(Some(&new.active)), new.object.prepared.zip(new.inactive.last())];
    // A subport is judged with its parent.
    for (binding, named) in
        places.into_iter().flatten().filter(|_| new.object.as_subport().is_none())
    {
        let (host, name) = (binding.host.id, &named.host);
        if is_known(host, name) {
            continue;
        }
        let subports = subports::of(edit, new);
        for port in subports.iter().filter_map(|&it| edit.get(it)).chain([new]) {
            require_on_host(edit, port.object.network, name, host)?;
        }
        if edit.cloud.lacks_hook(host) {
            let message = format!(
                "libvirt on {name} runs without Meshgate's hook, so a guest there would have no NAT. \
                 Install the hook, and restart libvirtd."
            );
            return Err(Error::conflict("PortBindingError", message));
        }
    }
    Ok(())
}

/// A load balancer puts its port to use, and need not change that.
fn follow_loans(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    if let Some(old) = old.and_then(Port::of) {
        loans::follow(edit, id, old);
    }
    match (old, edit.resource(id)) {
        (Some(Resource::Port(old)), Some(Resource::Port(new)))
            if loans::is_attached(new) && !loans::is_attached(old) =>
        {
            loans::require_none(edit, id, new)
        }
        (None, Some(Resource::Balancer(it))) if let Some(port) = edit.get(it.object.port) => {
            loans::require_none(edit, it.object.port, port)
        }
        _ => Ok(()),
    }
}

fn is_limited_interface(Port { object, .. }: &Port) -> bool {
    object.router.is_some() && object.detail.as_ref().is_some_and(|it| it.qos_policy.is_some())
}
