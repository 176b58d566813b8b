//! Pools.

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{
    NEEDS_PROXY, assign_up,
    balancers::BALANCERS,
    children, create_parts, guests,
    listeners::{self, LISTENERS},
    members::{self, MEMBERS},
    monitors::MONITORS,
    parent, part, references, require_unused, status, unsupported, word,
};
use crate::{
    Caller, Edit, Error, Request,
    http::{Field, Method, Result},
    resources::{
        Call, Collection, View,
        action::{Action, Class, Run},
    },
    state::{
        Common, Kind,
        lbaas::{Listener, MemberPool},
    },
};

const EDITABLE: &[&str] = &[
    // The first seven need a proxy.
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
const FOR_PROXY: &[&str] = EDITABLE.split_at(7).0;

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
    let balancer = match listener.and_then(|it| edit.get::<Listener>(it)).map(|it| &it.object) {
        Some(listener) if listener.pool.is_some() => {
            return Err(Error::conflict(
                "DuplicatePoolEntry",
                "This listener already has a default pool",
            ));
        }
        Some(listener) if call.under.is_none() && fields.filled("loadbalancer_id").is_none() => {
            listener.balancer
        }
        _ => parent(edit, &BALANCERS, call, "loadbalancer_id")?,
    };
    let common = guests::inherit(edit, balancer, common, call)?;
    let others = (
        &["PROXY", "PROXYV2", "SCTP"][..],
        "Use TCP, UDP, HTTP or HTTPS. With the provider ovn, members see the client's address",
    );
    let protocol = word(fields.require("protocol")?, &["TCP", "UDP", "HTTP", "HTTPS"], others)?;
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
    require_unused(fields, FOR_PROXY, NEEDS_PROXY)?;
    let mut pool: MemberPool = edit.copy(id)?;
    assign_up(fields, &mut pool.object.up)?;
    if let Some(algorithm) = fields.given("lb_algorithm") {
        let all = ["ROUND_ROBIN", "LEAST_CONNECTIONS", "SOURCE_IP", "SOURCE_IP_PORT"];
        pool.algorithm = word(algorithm, &all, (&[], ""))?;
    }
    if let Some(field) = fields.get("session_persistence") {
        pool.is_persistent = !field.is_empty();
        pool.persistence_timeout = if pool.is_persistent { read_persistence(field)? } else { None };
    }
    pool.object.by_source = pool.is_persistent || pool.algorithm == "SOURCE_IP";
    pool.object.by_load = pool.algorithm == "LEAST_CONNECTIONS";
    if pool.object.by_load && pool.is_persistent {
        let why = "Persistence hashes the client's address. Use ROUND_ROBIN";
        return Err(unsupported("session_persistence with LEAST_CONNECTIONS", why));
    }
    edit.put(id, pool);
    Ok(())
}

/// Returns its timeout.
fn read_persistence(field: Field<'_>) -> Result<Option<u32>> {
    let fields =
        field.object(&["type", "cookie_name", "persistence_timeout", "persistence_granularity"])?;
    word(fields.require("type")?, &["SOURCE_IP"], (&["HTTP_COOKIE", "APP_COOKIE"], NEEDS_PROXY))?;
    require_unused(
        fields,
        &["cookie_name", "persistence_granularity"],
        "Persistence goes by the whole source address",
    )?;
    fields.optional("persistence_timeout", |it| it.integer_in(0..=u32::MAX))
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    for listener in children(edit, id, Kind::Listener) {
        listeners::set_pool(edit, listener, None)?;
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
    let persistence = json!({
        "type": "SOURCE_IP",
        "cookie_name": null,
        "persistence_timeout": pool.persistence_timeout,
        "persistence_granularity": null,
    });
    let first = |kind| children(tenant, id, kind).first().map(|&it| tenant.uuid(it));
    let mut shown = json!({
        "admin_state_up": object.up,
        "healthmonitor_id": first(Kind::Monitor),
        "lb_algorithm": pool.algorithm,
        "listener_id": first(Kind::Listener),
        "listeners": references(view, children(tenant, id, Kind::Listener)),
        "loadbalancer_id": tenant.uuid(object.balancer),
        "loadbalancers": references(view, [object.balancer]),
        "members": references(view, children(tenant, id, Kind::Member)),
        "operating_status": status::of_pool(view, id),
        "protocol": pool.protocol,
        "provisioning_status": status::ACTIVE,
        "session_persistence": pool.is_persistent.then_some(persistence),
        "tls_enabled": false,
    });
    for &name in FOR_PROXY {
        shown.as_object_mut()?.entry(name).or_insert(Value::Null);
    }
    Some(shown)
}
