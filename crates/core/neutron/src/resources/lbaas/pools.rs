//! Pools.

use meshgate_model::{
    self as model, Format, Id,
    proxy::{Action as L7Action, Persistence},
};
use serde_json::{Value, json};

use super::{
    assign_or, assign_up,
    balancers::BALANCERS,
    children, create_parts, guests,
    listeners::{self, LISTENERS},
    members::{self, MEMBERS},
    monitors::MONITORS,
    parent, part, proxies, read_token, references, require_unused, status, tls, unsupported, word,
};
use crate::{
    Caller, Edit, Error, Request,
    http::{Field, Method, Result},
    resources::{
        Call, Collection, View,
        action::{Action, Class, Run},
    },
    state::{
        Common, Key, Kind,
        lbaas::{L7Policy, Listener, MemberPool, Tls},
    },
};

const EDITABLE: &[&str] = &[
    "tls_enabled",
    "tls_container_ref",
    "ca_tls_container_ref",
    "crl_container_ref",
    "tls_ciphers",
    "tls_versions",
    "alpn_protocols",
    "name",
    "tags",
    "admin_state_up",
    "lb_algorithm",
    "session_persistence",
];

pub static POOLS: Collection = Collection {
    kind: Kind::Pool,
    path: "lbaas/pools",
    plural: "pools",
    singular: "pool",
    title: "Pool",
    missing: "NotFound",
    fixed: &["loadbalancer_id", "listener_id", "protocol", "members", "healthmonitor"],
    editable: EDITABLE,
    computed: &[
        "provisioning_status",
        "operating_status",
        "loadbalancers",
        "listeners",
        "healthmonitor_id",
    ],
    parent: Some("loadbalancer_id"),
    embeds: &[Kind::Member],
    actions: &[
        Action::new(Method::Put, "members", Run::Write(members::add_all))
            .if_flagged("additive_only"),
        Action::new(Method::Put, "members", Run::Write(members::replace_all))
            .class(Class::FarReaching),
    ],
    extensions: &[],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let listener = fields
        .filled("listener_id")
        .map(|it| guests::find(edit, &LISTENERS, call, it))
        .transpose()?;
    let balancer = match listener.and_then(|it| edit.get::<Listener>(it)) {
        Some(listener) if listener.pool().is_some() => {
            return Err(Error::conflict(
                "DuplicatePoolEntry",
                "This listener already has a default pool",
            ));
        }
        Some(listener) if call.under.is_none() && fields.filled("loadbalancer_id").is_none() => {
            listener.object.balancer
        }
        _ => parent(edit, &BALANCERS, call, "loadbalancer_id")?,
    };
    let common = guests::inherit(edit, balancer, common, call)?;
    let others = (&["SCTP"][..], "Use TCP, UDP, HTTP, HTTPS, PROXY or PROXYV2");
    let protocol = word(
        fields.require("protocol")?,
        &["TCP", "UDP", "HTTP", "HTTPS", "PROXY", "PROXYV2"],
        others,
    )?;
    fields.require("lb_algorithm")?;
    let object = model::Pool { balancer, up: true, ..Default::default() };
    edit.put(id, MemberPool { common, object, protocol, ..Default::default() });
    update(edit, id, call)?;
    listener.map_or(Ok(()), |listener| listeners::set_pool(edit, listener, Some(id)))?;
    if let Some(monitor) = fields.given("healthmonitor") {
        Request::create(edit, &MONITORS, part(call, id, monitor)?)?;
    }
    create_parts(edit, &MEMBERS, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let mut pool: MemberPool = edit.copy(id)?;
    assign_up(fields, &mut pool.object.up)?;
    if let Some(algorithm) = fields.given("lb_algorithm") {
        let all = ["ROUND_ROBIN", "LEAST_CONNECTIONS", "SOURCE_IP", "SOURCE_IP_PORT"];
        pool.algorithm = word(algorithm, &all, (&[], ""))?;
    }
    if let Some(field) = fields.get("session_persistence") {
        assign_persistence(field, &mut pool)?;
    }
    assign_or(fields, "tls_enabled", (&mut pool.has_tls, false), Field::boolean)?;
    let mut settings = pool.tls.take().unwrap_or_default();
    tls::assign(fields, tls::OF_POOL, &mut settings)?;
    pool.tls = Some(settings).filter(|it| **it != Tls::default());
    let feature = match () {
        () if pool.has_tls || pool.tls.is_some() => Some("TLS to members"),
        () if pool.cookie.is_some() => Some("persistence by a cookie"),
        () => pool.needs_proxy().then_some("the PROXY protocol"),
    };
    if let Some(feature) = feature {
        if pool.protocol == "UDP" {
            return Err(Error::senseless("pool", format_args!("A UDP pool cannot have {feature}")));
        }
        edit.require_format(Format::FIFTH, feature, call.caller)?;
        if pool.needs_proxy() {
            proxies::require_possible(edit, pool.object.balancer, feature, call.caller)?;
        }
    }
    pool.object.by_source = pool.is_persistent || pool.algorithm == "SOURCE_IP";
    pool.object.by_load = pool.algorithm == "LEAST_CONNECTIONS";
    if pool.object.by_load && pool.is_persistent {
        let why = "Persistence hashes the client's address. Use ROUND_ROBIN";
        return Err(unsupported("persistence by SOURCE_IP with LEAST_CONNECTIONS", why));
    }
    edit.put(id, pool);
    Ok(())
}

fn assign_persistence(field: Field<'_>, pool: &mut MemberPool) -> Result<()> {
    (pool.is_persistent, pool.cookie, pool.persistence_timeout) = (false, None, None);
    if field.is_empty() {
        return Ok(());
    }
    let fields =
        field.object(&["type", "cookie_name", "persistence_timeout", "persistence_granularity"])?;
    let kind =
        word(fields.require("type")?, &["SOURCE_IP", "HTTP_COOKIE", "APP_COOKIE"], (&[], ""))?;
    let why = "Persistence goes by the whole source address";
    require_unused(fields, &["persistence_granularity"], why)?;
    pool.persistence_timeout =
        fields.optional("persistence_timeout", |it| it.integer_in(0..=u32::MAX))?;
    match (kind.as_str(), fields.filled("cookie_name").map(read_token).transpose()?) {
        ("SOURCE_IP", None) => pool.is_persistent = true,
        ("HTTP_COOKIE", None) => pool.cookie = Some(Persistence::HttpCookie),
        ("APP_COOKIE", Some(name)) => pool.cookie = Some(Persistence::AppCookie(name)),
        _ => {
            return Err(
                field.invalid("APP_COOKIE needs a cookie_name, and no other type takes one")
            );
        }
    }
    Ok(())
}

/// In a whole tree, a name alone stands for a pool that is described elsewhere.
pub(super) fn find_or_create(edit: &mut Edit<'_>, call: Call<'_>) -> Result<Id> {
    let name = call.fields.given("name").filter(|_| call.fields.given("protocol").is_none());
    let named = name.and_then(|name| {
        let mut pools = edit.find::<MemberPool>(Key::named(name.value.as_str()?));
        pools
            .find(|(_, it)| Some(it.object.balancer) == call.under && *name.value == it.common.name)
    });
    named.map(|it| it.0).map_or_else(|| Request::create(edit, &POOLS, call), Ok)
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    for listener in children(edit, id, Kind::Listener) {
        listeners::set_pool(edit, listener, None)?;
    }
    // As in Octavia.
    for policy in children(edit, id, Kind::L7Policy) {
        edit.put(policy, L7Policy { action: L7Action::Reject, ..edit.copy(policy)? });
    }
    for of in [&MEMBERS, &MONITORS] {
        children(edit, id, of.kind).into_iter().try_for_each(|it| (of.delete)(edit, it, caller))?;
    }
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let tenant = view.tenant;
    let pool @ MemberPool { object, .. } = tenant.get(id)?;
    let (kind, cookie_name) = match &pool.cookie {
        Some(Persistence::HttpCookie) => ("HTTP_COOKIE", None),
        Some(Persistence::AppCookie(name)) => ("APP_COOKIE", Some(name)),
        Some(Persistence::SourceIp) | None => ("SOURCE_IP", None),
    };
    let persistence = json!({
        "type": kind,
        "cookie_name": cookie_name,
        "persistence_timeout": pool.persistence_timeout,
        "persistence_granularity": null,
    });
    let first = |kind| children(tenant, id, kind).first().map(|&it| tenant.uuid(it));
    let mut shown = json!({
        "admin_state_up": object.up,
        "healthmonitor_id": first(Kind::Monitor),
        "lb_algorithm": pool.algorithm,
        "listener_id": first(Kind::Listener),
        "listeners": references(view, status::users_of(tenant, id)),
        "loadbalancer_id": tenant.uuid(object.balancer),
        "loadbalancers": references(view, [object.balancer]),
        "members": references(view, children(tenant, id, Kind::Member)),
        "operating_status": status::of_pool(view, id),
        "protocol": pool.protocol,
        "provisioning_status": status::provisioning(view, id),
        "session_persistence": (pool.is_persistent || pool.cookie.is_some()).then_some(persistence),
        "tls_enabled": pool.has_tls,
    });
    pool.tls.clone().unwrap_or_default().show(tls::OF_POOL, pool.has_tls, &mut shown);
    Some(shown)
}
