//! The statuses, which are worked out for each read from what hosts have reported.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{
    self as model, Id,
    proxy::{Proxy, ProxyReport, Word},
};
use serde_json::{Value, json};

use super::{balancer_of, children, monitors, policies, proxies, public};
use crate::{
    Error, Fitness, Tenant,
    http::{Method, Result},
    resources::{
        View,
        action::{Action, Class, Run},
    },
    state::{
        Kind, Port,
        lbaas::{Balancer, L7Policy, L7Rule, Listener, Member, MemberPool, Monitor},
    },
};

/// A tree shows a pool again for each of its listeners, and takes four times its length while it is made.
const MAX_TREE_BYTES: usize = 16 << 20;
/// A member in that tree, without its name.
const MEMBER_BYTES: usize = 200;

const ONLINE: &str = "ONLINE";
const OFFLINE: &str = "OFFLINE";
const DEGRADED: &str = "DEGRADED";
const ERROR: &str = "ERROR";

/// What each proxy of a balancer should serve, and the last that its host has said. Only an unfit host's may be missing for long.
fn reports<'a>(
    view: View<'a>,
    balancer: Id,
) -> impl Iterator<Item = (&'a Proxy, Option<&'a ProxyReport>, Fitness)> {
    proxies::ports_of(view.tenant, balancer).filter_map(move |(id, port)| {
        let (host, id) = (port.object.binding?.host.id, view.tenant.object_ref(id));
        let fitness = view.cloud.proxy_fitness(host);
        // It serves nobody until its host has its device, and the gateways know of it.
        let counts = |it: &&ProxyReport| {
            it.failure.is_some() || fitness != Fitness::Ready || view.cloud.is_active(id, port)
        };
        Some((port.object.proxy()?, view.cloud.proxy_report(host, id).filter(counts), fitness))
    })
}

/// The `provisioning_status` of a balancer or any part of it. Without proxies, nothing is left to provision once a write is saved.
///
/// It waits for a silent host too, which may still serve an older version, until that host's proxy is replaced.
pub fn provisioning(view: View<'_>, id: Id) -> &'static str {
    let resource = view.tenant.resource(id);
    let balancer = resource.and_then(|it| balancer_of(view.tenant, id, it));
    if balancer.is_some_and(|it| has_lost_address(view, it)) {
        return ERROR;
    }
    let awaits_ways = |id| view.tenant.get(id).is_some_and(|it: &Balancer| it.awaits_ways);
    let mut status = if balancer.is_some_and(awaits_ways) { "PENDING_UPDATE" } else { "ACTIVE" };
    for (proxy, report, _) in balancer.into_iter().flat_map(|it| reports(view, it)) {
        match report {
            Some(it) if it.serves == proxy.version => {}
            Some(it) if it.failure.as_ref().is_some_and(|it| it.0 == proxy.version) => {
                return ERROR;
            }
            _ if resource.and_then(|it| it.common()).is_some_and(|it| it.revision == 1) => {
                status = "PENDING_CREATE"
            }
            _ => status = "PENDING_UPDATE",
        }
    }
    status
}

fn has_lost_address(view: View<'_>, balancer: Id) -> bool {
    view.tenant.get(balancer).is_some_and(|it| public::has_lost_address(view.tenant, it))
}

fn has_lost_all_proxies(view: View<'_>, balancer: Id) -> bool {
    reports(view, balancer).map(|it| it.2 == Fitness::Lost).min() == Some(true)
}

/// The listeners that may send to a pool.
pub fn users_of(tenant: &Tenant, pool: Id) -> BTreeSet<Id> {
    let redirecting = tenant.naming::<L7Policy>(pool).map(|it| it.1.listener);
    redirecting.chain(children(tenant, pool, Kind::Listener)).collect()
}

pub fn online_if(is_up: bool) -> &'static str {
    if is_up { ONLINE } else { OFFLINE }
}

fn is_up(view: View<'_>, balancer: Id) -> bool {
    view.tenant.get::<Balancer>(balancer).is_some_and(|it| it.object.up)
}

pub fn of_balancer(view: View<'_>, id: Id) -> &'static str {
    if is_up(view, id) && (has_lost_all_proxies(view, id) || has_lost_address(view, id)) {
        return ERROR;
    }
    let pools = Vec::from_iter(
        children(view.tenant, id, Kind::Pool).into_iter().map(|it| of_pool(view, it)),
    );
    [ERROR, DEGRADED]
        .into_iter()
        .find(|it| pools.contains(it))
        .unwrap_or(online_if(is_up(view, id)))
}

pub fn of_listener(view: View<'_>, Listener { object, proxied, .. }: &Listener) -> &'static str {
    match online_if(object.up && is_up(view, object.balancer)) {
        ONLINE if proxied.is_some() && has_lost_all_proxies(view, object.balancer) => ERROR,
        status => status,
    }
}

pub fn of_pool(view: View<'_>, id: Id) -> &'static str {
    let is_used = users_of(view.tenant, id)
        .into_iter()
        .filter_map(|it| view.tenant.get(it))
        .any(|it| of_listener(view, it) != OFFLINE);
    if !is_used || view.tenant.get::<MemberPool>(id).is_none_or(|it| !it.object.up) {
        return OFFLINE;
    }
    let members =
        view.tenant.naming::<Member>(id).take(if is_monitored(view, id) { usize::MAX } else { 0 });
    let failures = Vec::from_iter(
        members.filter(|it| it.1.object.up).map(|it| health(view, it.0, &it.1.object) == ERROR),
    );
    match (failures.contains(&true), failures.contains(&false)) {
        (false, _) => ONLINE,
        (true, true) => DEGRADED,
        (true, false) => ERROR,
    }
}

fn is_monitored(view: View<'_>, pool: Id) -> bool {
    view.tenant.naming::<Monitor>(pool).any(|it| it.1.is_up())
}

pub fn of_member(view: View<'_>, id: Id, member: &model::Member) -> &'static str {
    match () {
        () if !member.up => OFFLINE,
        () if !is_monitored(view, member.pool) => "NO_MONITOR",
        () => health(view, id, member),
    }
}

/// Whether a member passes its monitor. It does while any proxy finds so.
fn verdict(view: View<'_>, id: Id, member: &model::Member) -> Option<bool> {
    if !view.tenant.naming::<Monitor>(member.pool).any(|it| it.1.is_left_to_proxies) {
        return member.is_healthy;
    }
    let balancer = view.tenant.get::<MemberPool>(member.pool)?.object.balancer;
    let verdicts = reports(view, balancer).filter_map(|(proxy, report, fitness)| {
        let backend = proxy.backends.iter().find(|it| it.pool == member.pool)?;
        backend.servers.binary_search_by_key(&id, |it| it.member).ok()?;
        let report = report.filter(|it| fitness == Fitness::Ready && it.serves == proxy.version)?;
        report.unchecked.binary_search(&id).err()?;
        Some(report.failing.binary_search(&id).is_err())
    });
    verdicts.max()
}

fn health(view: View<'_>, id: Id, member: &model::Member) -> &'static str {
    // A host that has died cannot report that, but its ports are down.
    let status_of =
        |id| Some(crate::resources::ports::status(view, id, view.tenant.get::<Port>(id)?));
    match verdict(view, id, member) {
        _ if member.port.and_then(status_of).is_none_or(|it| it == "DOWN") => ERROR,
        Some(false) => ERROR,
        _ if member.port.and_then(status_of) == Some(crate::resources::ports::UNKNOWN) => OFFLINE,
        Some(true) if member.weight == 0 => "DRAINING",
        Some(true) => ONLINE,
        None => OFFLINE,
    }
}

/// The statuses of a balancer and of all its parts.
pub fn tree(view: View<'_>, id: Id, _: &str) -> Result<Value> {
    let tenant = view.tenant;
    let used =
        || tenant.naming::<Listener>(id).flat_map(|(id, it)| proxies::pools_of(tenant, id, it));
    let bytes =
        |pool| tenant.naming::<Member>(pool).map(|it| MEMBER_BYTES + it.1.common.name.len()).sum();
    let mut sizes = BTreeMap::<Id, usize>::new();
    if used().map(|it| *sizes.entry(it).or_insert_with(|| bytes(it))).sum::<usize>()
        > MAX_TREE_BYTES
    {
        let message = "This status tree would take over 16 MiB. List each pool's members instead.";
        return Err(Error::new(400, "StatusTreeTooLarge", message));
    }
    let node = |id, status: &str, mut more: Value| {
        let name = tenant.resource(id).and_then(|it| it.common()).map(|it| &it.name);
        (more["id"], more["name"]) = (json!(tenant.uuid(id)), json!(name));
        (more["provisioning_status"], more["operating_status"]) =
            (provisioning(view, id).into(), status.into());
        more
    };
    let member = |(id, Member { object, .. }): (Id, &Member)| {
        node(
            id,
            of_member(view, id, object),
            json!({"address": object.address, "protocol_port": object.protocol_port}),
        )
    };
    let monitor = |(id, it): (Id, &Monitor)| {
        node(id, online_if(it.is_up()), json!({"type": monitors::type_of(it)}))
    };
    let pool = |id| {
        let members = Value::from_iter(tenant.naming(id).map(member));
        let mut shown = node(id, of_pool(view, id), json!({"members": members}));
        tenant.naming(id).for_each(|it| shown["health_monitor"] = monitor(it));
        shown
    };
    let pools = BTreeMap::from_iter(sizes.into_keys().map(|id| (id, pool(id))));
    let rule = |(id, it): (Id, &L7Rule)| {
        node(id, online_if(it.up), json!({"type": it.condition.subject.word()}))
    };
    let policy = |(id, it): (Id, &L7Policy)| {
        let rules = Value::from_iter(tenant.naming(id).map(rule));
        node(id, online_if(it.up), json!({"action": policies::name_of(&it.action), "rules": rules}))
    };
    let listener = |(id, it): (Id, &Listener)| {
        let used = proxies::pools_of(tenant, id, it).into_iter().filter_map(|it| pools.get(&it));
        let mut shown = node(id, of_listener(view, it), json!({"pools": Vec::from_iter(used)}));
        if it.proxied.is_some() {
            shown["l7policies"] = policies::in_order(tenant, id).map(policy).collect();
        }
        shown
    };
    let listeners = Value::from_iter(tenant.naming(id).map(listener));
    Ok(
        json!({"statuses": {"loadbalancer": node(id, of_balancer(view, id), json!({"listeners": listeners}))}}),
    )
}

pub const STATISTICS: Action =
    Action::new(Method::Get, "stats", Run::Show(sources)).class(Class::Statistics);

/// Whom to ask about a balancer or a listener. A port's host may have figures from when that was a member.
fn sources(View { tenant, .. }: View<'_>, id: Id, _: &str) -> Result<Value> {
    let own = tenant.get::<Listener>(id).map(|_| vec![id]);
    let listeners = own.unwrap_or_else(|| children(tenant, id, Kind::Listener));
    let hosts = BTreeSet::from_iter(tenant.all::<Port>().flat_map(|it| it.1.object.own_hosts()));
    Ok(
        json!({"of": tenant.uuid(id), "hosts": hosts, "listeners": Vec::from_iter(listeners.into_iter().map(|it| tenant.uuid(it)))}),
    )
}
