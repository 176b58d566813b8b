//! A load balancer's proxies, for the listeners that need their connections' content. docs/internals/balancers.md has the design.
//!
//! Requests write only Octavia's resources. The pass that ends each write then [derives](reconcile) all else from those.
//!
//! | file | its job |
//! |---|---|
//! | `placement.rs` | which hosts have a balancer's proxy ports |
//! | `config.rs` | what those ports serve |
//! | `parts.rs` | the hidden pools and listeners that lead to them, and from them to members |

mod config;
mod parts;
mod placement;

use std::collections::BTreeSet;

use meshgate_model::{Epoch, Format, Id, Version, proxy::Proxy};
pub use placement::{Fitness, ProxyHost, due, tend};

use super::{balancer_of, children, content::TERMINATED, policies, unsupported};
use crate::{
    Caller, Edit, Error, Resource, Site, Tenant,
    http::Result,
    state::{
        Kind, Port,
        lbaas::{Balancer, L7Policy, Listener, MemberPool, Monitor, Proxied},
    },
};

/// Every edit of a balancer writes its whole config to each of its proxy ports, and reloads each proxy.
const LIMITS: [(&str, usize); 4] =
    [("listeners", 100), ("pools", 300), ("members", 2_000), ("L7 rules", 1_000)];

/// Refuses a `feature` that needs a proxy, if this balancer can have none.
pub fn require_possible(edit: &Edit<'_>, id: Id, feature: &str, caller: &Caller) -> Result<()> {
    if has_any(edit, id) {
        return Ok(());
    }
    edit.require_format(Format::FIFTH, feature, caller)?;
    if edit.copy::<Balancer>(id)?.object.keeps_source {
        let why = "That needs a proxy, which hides the client's address. Use the provider amphora";
        return Err(unsupported(feature, why));
    }
    if edit.cloud.proxy_hosts(edit).is_empty() {
        return Err(unsupported(feature, placement::NO_HOST));
    }
    Ok(())
}

pub fn has_any(tenant: &Tenant, balancer: Id) -> bool {
    ports_of(tenant, balancer).next().is_some()
}

/// They name their balancer as their only security group.
pub fn ports_of(tenant: &Tenant, balancer: Id) -> impl Iterator<Item = (Id, &Port)> {
    tenant.naming::<Port>(balancer)
}

/// Whether none of them still serves an older config than its port has.
fn are_current(tenant: &Tenant, balancer: Id, site: &dyn Site) -> bool {
    ports_of(tenant, balancer).all(|(id, Port { object: port, .. })| {
        let report =
            port.binding.and_then(|it| site.proxy_report(it.host.id, tenant.object_ref(id)));
        let serves = report.map(|it| it.serves).filter(|&it| it != Version::ZERO);
        serves.is_none_or(|it| port.proxy().is_some_and(|own| own.version == it))
    })
}

/// Whether no proxy can still serve a config that a restore has erased. That may call any port of the VIP as a way.
fn are_of_this_history(tenant: &Tenant, id: Id, epoch: Epoch, site: &dyn Site) -> bool {
    tenant.get(id).is_some_and(|it: &Balancer| it.ways_epoch == epoch)
        || ports_of(tenant, id).all(|(id, Port { object: port, .. })| {
            let report =
                port.binding.and_then(|it| site.proxy_report(it.host.id, tenant.object_ref(id)));
            let is_sound = |serves: Version| {
                serves == Version::ZERO
                    || serves.epoch() >= epoch
                    || port.proxy().is_some_and(|own| own.version == serves)
            };
            Version(id.0).epoch() >= epoch || report.is_some_and(|it| is_sound(it.serves))
        })
}

/// The pools that a listener may send to.
pub fn pools_of(tenant: &Tenant, id: Id, listener: &Listener) -> BTreeSet<Id> {
    let redirected = tenant.naming::<L7Policy>(id).filter_map(|it| it.1.pool());
    redirected.chain(listener.pool()).collect()
}

fn is_needed_by_pool(tenant: &Tenant, id: Id) -> bool {
    tenant.get(id).is_some_and(MemberPool::needs_proxy)
        || tenant.naming::<Monitor>(id).any(|it| it.1.is_tls)
}

fn is_needed_by(tenant: &Tenant, id: Id, listener: &Listener) -> bool {
    listener.protocol == TERMINATED
        || listener.content.as_ref().is_some_and(|it| it.inserted().next().is_some())
        || policies::in_order(tenant, id).next().is_some()
        || listener.pool().is_some_and(|pool| is_needed_by_pool(tenant, pool))
}

/// Their part of [`Edit::settle`]. It comes after every member has its port. Returns whether it may have written anything.
pub fn settle(edit: &mut Edit<'_>) -> Result<bool> {
    if edit.count(Kind::Balancer) + edit.count(Kind::ProxyPart) == 0 {
        return Ok(false);
    }
    let mut balancers = BTreeSet::new();
    for (id, old) in edit.unsettled() {
        let new = edit.resource(id);
        let Some(changed) = new.or(old) else { continue };
        // Proxies send to the MAC of the VIP's port.
        if let (Some(Resource::Port(old)), Some(Resource::Port(new))) = (old, new)
            && old.object.mac != new.object.mac
        {
            balancers.extend(children(edit, id, Kind::Balancer));
        }
        let Some(balancer) = balancer_of(edit, id, changed) else { continue };
        let may_need = || match new {
            Some(Resource::Listener(it)) => is_needed_by(edit, id, it),
            Some(Resource::Pool(it)) => it.needs_proxy(),
            Some(Resource::Monitor(it)) => it.is_tls,
            _ => matches!(changed, Resource::L7Policy(_) | Resource::Port(_)),
        };
        if !balancers.contains(&balancer) && (has_any(edit, balancer) || may_need()) {
            balancers.insert(balancer);
        }
    }
    balancers.iter().try_for_each(|&it| reconcile(edit, it)).map(|()| !balancers.is_empty())
}

/// Makes a balancer's proxies, and all that leads to and from them, what its resources ask for.
fn reconcile(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let listeners = take_listeners(edit, id)?;
    leave_monitors(edit, id)?;
    if listeners.is_empty() {
        for kind in [Kind::Port, Kind::ProxyPart] {
            children(edit, id, kind).into_iter().for_each(|it| edit.remove(it));
        }
        return Ok(());
    }
    require_within_limits(edit, id, &listeners)?;
    if !has_any(edit, id) {
        placement::add_first(edit, id)?;
    }
    let balancer: Balancer = edit.copy(id)?;
    let mut parts = parts::Parts::of(edit, id, &balancer);
    let new = config::compile(edit, (id, &balancer), &listeners, &mut parts)?;
    parts.finish(edit, &listeners)?;

    let ports = children(edit, id, Kind::Port);
    let is_closed = |port| placement::is_closed(&balancer, port, edit.cloud.now());
    let closed = BTreeSet::from_iter(ports.iter().copied().filter(|&it| is_closed(it)));
    let open = ports_of(edit, id).filter(|it| !closed.contains(&it.0));
    let is_like_new = |old: &Proxy| *old == Proxy { version: old.version, ..new.clone() };
    let same = open.filter_map(|it| it.1.object.proxy()).find(|it| is_like_new(it));
    let version = same.map_or(edit.version(), |it| it.version);
    for id in ports {
        let mut port: Port = edit.copy(id)?;
        let proxy = port.detail_mut().proxy.get_or_insert_default();
        if !closed.contains(&id) {
            **proxy = Proxy { version, ..new.clone() };
        } else if proxy.version <= version || !is_like_new(proxy) {
            **proxy = Proxy { version: edit.version(), ..new.clone() };
        }
        edit.put(id, port);
    }
    Ok(())
}

/// Returns all that proxies serve. None goes back, because either change of ways ends its open connections.
fn take_listeners(edit: &mut Edit<'_>, balancer: Id) -> Result<Vec<Id>> {
    let mut taken = Vec::new();
    for id in children(edit, balancer, Kind::Listener) {
        let mut listener: Listener = edit.copy(id)?;
        if listener.proxied.is_some() || is_needed_by(edit, id, &listener) {
            listener.proxied = Some(Proxied { pool: listener.pool() });
            edit.put(id, listener);
            taken.push(id);
        }
    }
    Ok(taken)
}

/// Members' hosts stop checking the pools that only proxies use. Their checks would lack TLS and the PROXY header.
fn leave_monitors(edit: &mut Edit<'_>, balancer: Id) -> Result<()> {
    let (mut proxied, mut direct) = (BTreeSet::new(), BTreeSet::new());
    for (id, listener) in edit.naming::<Listener>(balancer) {
        let users = if listener.proxied.is_some() { &mut proxied } else { &mut direct };
        users.extend(pools_of(edit, id, listener));
    }
    for pool in children(edit, balancer, Kind::Pool) {
        for id in children(edit, pool, Kind::Monitor) {
            let mut monitor: Monitor = edit.copy(id)?;
            let is_left =
                proxied.contains(&pool) && !direct.contains(&pool) || is_needed_by_pool(edit, pool);
            let is_up = monitor.is_up();
            (monitor.object.up, monitor.is_left_to_proxies) = (is_up && !is_left, is_up && is_left);
            edit.put(id, monitor);
        }
    }
    Ok(())
}

fn require_within_limits(tenant: &Tenant, balancer: Id, listeners: &[Id]) -> Result<()> {
    let below =
        |ids: &[Id], kind| Vec::from_iter(ids.iter().flat_map(|&it| children(tenant, it, kind)));
    let proxied = tenant.naming::<Listener>(balancer).filter(|it| it.1.proxied.is_some());
    let pools = BTreeSet::from_iter(proxied.flat_map(|(id, it)| pools_of(tenant, id, it)));
    let pools = Vec::from_iter(pools);
    let rules = below(&below(listeners, Kind::L7Policy), Kind::L7Rule);
    let counts = [listeners.len(), pools.len(), below(&pools, Kind::Member).len(), rules.len()];
    match LIMITS.into_iter().zip(counts).find(|((_, most), count)| count > most) {
        None => Ok(()),
        Some(((what, most), _)) => Err(Error::conflict(
            "OverQuota",
            format!("The proxies of one load balancer can serve at most {most} {what}."),
        )),
    }
}
