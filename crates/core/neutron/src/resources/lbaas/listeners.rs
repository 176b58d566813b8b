//! Listeners.

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{
    NEEDS_PROXY, TCP, UDP, assign_or, assign_up, balancers::BALANCERS, guests, parent, part,
    pools::POOLS, references, require_unused, status, unsupported, word,
};
use crate::{
    Caller, Edit, Error, Request,
    http::{Field, Fields, Result},
    resources::{Call, Collection, View},
    state::{
        Common, Key, Kind,
        lbaas::{Balancer, Listener, MemberPool},
    },
};

/// Each packet is compared with them all.
const MAX_ALLOWED_CIDRS: usize = 256;

/// With Octavia's defaults, in ms.
const TIMEOUTS: [(&str, u32); 4] = [
    ("timeout_client_data", 50_000),
    ("timeout_member_connect", 5_000),
    ("timeout_member_data", 50_000),
    ("timeout_tcp_inspect", 0),
];

/// How long hosts keep an idle TCP connection.
const MAX_TIMEOUT_MS: u32 = 7_440_000;

const EDITABLE: &[&str] = &[
    // The first twelve need a proxy.
    "default_tls_container_ref",
    "sni_container_refs",
    "insert_headers",
    "client_ca_tls_container_ref",
    "client_authentication",
    "client_crl_container_ref",
    "tls_ciphers",
    "tls_versions",
    "alpn_protocols",
    "hsts_max_age",
    "hsts_include_subdomains",
    "hsts_preload",
    "name",
    "tags",
    "admin_state_up",
    "connection_limit",
    "default_pool_id",
    "allowed_cidrs",
    TIMEOUTS[0].0,
    TIMEOUTS[1].0,
    TIMEOUTS[2].0,
    TIMEOUTS[3].0,
];
const FOR_PROXY: &[&str] = EDITABLE.split_at(12).0;

pub static LISTENERS: Collection = Collection {
    kind: Kind::Listener,
    path: "lbaas/listeners",
    plural: "listeners",
    singular: "listener",
    title: "Listener",
    missing: "NotFound",
    fixed: &["loadbalancer_id", "protocol", "protocol_port", "default_pool", "l7policies"],
    editable: EDITABLE,
    computed: &["provisioning_status", "operating_status", "loadbalancers"],
    parent: Some("loadbalancer_id"),
    embeds: &[],
    actions: &[status::STATISTICS],
    extensions: &[],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let (fields, balancer) = (call.fields, parent(edit, &BALANCERS, call, "loadbalancer_id")?);
    let common = guests::inherit(edit, balancer, common, call)?;
    require_unused(fields, &["l7policies"], NEEDS_PROXY)?;
    let others = (&["TERMINATED_HTTPS", "PROMETHEUS", "SCTP"][..], "Use TCP, UDP, HTTP or HTTPS");
    let protocol = word(fields.require("protocol")?, &["TCP", "UDP", "HTTP", "HTTPS"], others)?;
    let protocol_port = fields.require("protocol_port")?.integer_in(1..=u16::MAX)?;
    let number = if protocol == "UDP" { UDP } else { TCP };
    if edit.ids(Key::ListenerAt(balancer, number, protocol_port)).next().is_some() {
        let message = format!(
            "Another Listener on this Load Balancer is already using protocol {protocol} and protocol_port {protocol_port}"
        );
        return Err(Error::conflict("DuplicateListenerEntry", message));
    }
    let object = model::Listener {
        balancer,
        protocol: number,
        protocol_port,
        up: true,
        ..Default::default()
    };
    edit.put(id, Listener { common, object, protocol, ..Default::default() });
    update(edit, id, call)?;
    let Some(pool) = fields.given("default_pool") else { return Ok(()) };
    let pool = part(call, balancer, pool)?;
    // In a whole tree, a name alone stands for a pool that is described elsewhere.
    let name = pool.fields.given("name").filter(|_| pool.fields.given("protocol").is_none());
    let named = name.and_then(|name| {
        let mut pools = edit.find::<MemberPool>(Key::named(name.value.as_str()?));
        pools.find(|(_, it)| it.object.balancer == balancer && *name.value == it.common.name)
    });
    let pool = named.map(|it| it.0).map_or_else(|| Request::create(edit, &POOLS, pool), Ok)?;
    set_pool(edit, id, Some(pool))
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    require_unused(fields, FOR_PROXY, NEEDS_PROXY)?;
    let mut listener: Listener = edit.copy(id)?;
    assign_up(fields, &mut listener.object.up)?;
    assign_timeouts(fields, &mut listener)?;
    assign_or(fields, "connection_limit", (&mut listener.object.connection_limit, None), |it| {
        Ok(it.integer_in(-1..=i32::MAX)?.try_into().ok())
    })?;
    let balancer = edit.copy::<Balancer>(listener.object.balancer)?.object;
    let cidr = |field: Field<'_>| match field.any_prefix()?.trunc() {
        cidr if balancer.vip_like(cidr.addr()).is_some() => Ok(cidr),
        _ => Err(field.is_not("of the same IP version as a VIP")),
    };
    assign_or(fields, "allowed_cidrs", (&mut listener.object.allowed, Vec::new()), |it| {
        it.list(MAX_ALLOWED_CIDRS, cidr)
    })?;
    let mut pool = listener.object.pool;
    assign_or(fields, "default_pool_id", (&mut pool, None), |it| {
        guests::find(edit, &POOLS, call, it).map(Some)
    })?;
    edit.put(id, listener);
    set_pool(edit, id, pool)
}

fn assign_timeouts(fields: Fields<'_>, listener: &mut Listener) -> Result<()> {
    for (name, _) in TIMEOUTS.into_iter().filter(|it| fields.get(it.0).is_some()) {
        let ms = fields.optional(name, |it| it.integer_in(0..=u32::MAX))?;
        if ms > Some(MAX_TIMEOUT_MS) {
            let why =
                "A connection that is idle for longer is forgotten, unless it uses TCP keepalives";
            return Err(unsupported(format_args!("a '{name}' over {MAX_TIMEOUT_MS}"), why));
        }
        listener.timeouts.retain(|it| it.0 != name);
        listener.timeouts.extend(ms.map(|ms| (name.to_owned(), ms)));
    }
    Ok(())
}

pub(super) fn set_pool(edit: &mut Edit<'_>, id: Id, pool: Option<Id>) -> Result<()> {
    let mut listener: Listener = edit.copy(id)?;
    if let Some(pool) = pool.and_then(|it| edit.get::<MemberPool>(it)) {
        if pool.object.balancer != listener.object.balancer {
            return Err(Error::senseless("listener", "The pool belongs to another load balancer"));
        }
        let (own, pools) = (listener.protocol.as_str(), pool.protocol.as_str());
        if own != pools && !matches!((own, pools), ("TCP", "HTTP" | "HTTPS") | ("HTTPS", "TCP")) {
            let message = format!(
                "The pool protocol '{pools}' is invalid while the listener protocol is '{own}'."
            );
            return Err(Error::bad_request(message));
        }
    }
    listener.object.pool = pool;
    edit.put(id, listener);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Listener { object, protocol, timeouts, .. } = view.tenant.get(id)?;
    let mut shown = json!({
        "admin_state_up": object.up,
        "allowed_cidrs": Some(&object.allowed).filter(|it| !it.is_empty()),
        "client_authentication": "NONE",
        "connection_limit": object.connection_limit.map_or(-1, i64::from),
        "default_pool_id": object.pool.map(|pool| view.tenant.uuid(pool)),
        "hsts_include_subdomains": false,
        "hsts_preload": false,
        "insert_headers": {},
        "l7policies": [],
        "loadbalancer_id": view.tenant.uuid(object.balancer),
        "loadbalancers": references(view, [object.balancer]),
        "operating_status": status::of_listener(view, object),
        "protocol": protocol,
        "protocol_port": object.protocol_port,
        "provisioning_status": status::ACTIVE,
        "sni_container_refs": [],
    });
    for (name, default) in TIMEOUTS {
        shown[name] = timeouts.iter().find(|it| it.0 == name).map_or(default, |it| it.1).into();
    }
    for &name in FOR_PROXY {
        shown.as_object_mut()?.entry(name).or_insert(Value::Null);
    }
    Some(shown)
}
