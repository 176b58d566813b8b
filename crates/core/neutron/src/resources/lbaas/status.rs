//! `operating_status`, which is worked out for each read from what the members' hosts have reported.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{self as model, Id};
use serde_json::{Value, json};

use super::{children, monitors};
use crate::{
    Error,
    http::{Method, Result},
    resources::{
        View,
        action::{Action, Class, Run},
    },
    state::{
        Kind, Port,
        lbaas::{Balancer, Listener, Member, MemberPool, Monitor},
    },
};

/// The only `provisioning_status`. A write that is answered is saved, and nothing is left to provision.
pub const ACTIVE: &str = "ACTIVE";

/// A tree shows a pool again for each of its listeners, and takes four times its length while it is made.
const MAX_TREE_BYTES: usize = 16 << 20;
/// A member in that tree, without its name.
const MEMBER_BYTES: usize = 200;

const ONLINE: &str = "ONLINE";
const OFFLINE: &str = "OFFLINE";
const DEGRADED: &str = "DEGRADED";
const ERROR: &str = "ERROR";

pub fn online_if(is_up: bool) -> &'static str {
    if is_up { ONLINE } else { OFFLINE }
}

fn is_up(view: View<'_>, balancer: Id) -> bool {
    view.tenant.get::<Balancer>(balancer).is_some_and(|it| it.object.up)
}

pub fn of_balancer(view: View<'_>, id: Id) -> &'static str {
    let pools = Vec::from_iter(
        children(view.tenant, id, Kind::Pool).into_iter().map(|it| of_pool(view, it)),
    );
    [ERROR, DEGRADED]
        .into_iter()
        .find(|it| pools.contains(it))
        .unwrap_or(online_if(is_up(view, id)))
}

pub fn of_listener(view: View<'_>, listener: &model::Listener) -> &'static str {
    online_if(listener.up && is_up(view, listener.balancer))
}

pub fn of_pool(view: View<'_>, id: Id) -> &'static str {
    let is_used =
        view.tenant.naming::<Listener>(id).any(|it| of_listener(view, &it.1.object) == ONLINE);
    if !is_used || view.tenant.get::<MemberPool>(id).is_none_or(|it| !it.object.up) {
        return OFFLINE;
    }
    let members =
        view.tenant.naming::<Member>(id).take(if is_monitored(view, id) { usize::MAX } else { 0 });
    let failures = Vec::from_iter(
        members.filter(|it| it.1.object.up).map(|it| health(view, &it.1.object) == ERROR),
    );
    match (failures.contains(&true), failures.contains(&false)) {
        (false, _) => ONLINE,
        (true, true) => DEGRADED,
        (true, false) => ERROR,
    }
}

fn is_monitored(view: View<'_>, pool: Id) -> bool {
    view.tenant.naming::<Monitor>(pool).any(|it| it.1.object.up)
}

pub fn of_member(view: View<'_>, member: &model::Member) -> &'static str {
    match () {
        () if !member.up => OFFLINE,
        () if !is_monitored(view, member.pool) => "NO_MONITOR",
        () => health(view, member),
    }
}

fn health(view: View<'_>, member: &model::Member) -> &'static str {
    // A host that has died cannot report that, but its ports are down.
    let status_of =
        |id| Some(crate::resources::ports::status(view, id, view.tenant.get::<Port>(id)?));
    match member.is_healthy {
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
    let used = || tenant.naming::<Listener>(id).filter_map(|it| it.1.object.pool);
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
        (more["provisioning_status"], more["operating_status"]) = (ACTIVE.into(), status.into());
        more
    };
    let member = |(id, Member { object, .. }): (Id, &Member)| {
        node(
            id,
            of_member(view, object),
            json!({"address": object.address, "protocol_port": object.protocol_port}),
        )
    };
    let monitor = |(id, Monitor { object, .. }): (Id, &Monitor)| {
        node(id, online_if(object.up), json!({"type": monitors::type_of(object)}))
    };
    let pool = |id| {
        let members = Value::from_iter(tenant.naming(id).map(member));
        let mut shown = node(id, of_pool(view, id), json!({"members": members}));
        tenant.naming(id).for_each(|it| shown["health_monitor"] = monitor(it));
        shown
    };
    let pools = BTreeMap::from_iter(sizes.into_keys().map(|id| (id, pool(id))));
    let listener = |(id, Listener { object, .. }): (Id, &Listener)| {
        node(
            id,
            of_listener(view, object),
            json!({"pools": Vec::from_iter(object.pool.and_then(|it| pools.get(&it)))}),
        )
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
