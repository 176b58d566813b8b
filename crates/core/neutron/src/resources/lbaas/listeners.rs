//! Listeners.

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{
    TCP, UDP, assign_or, assign_up,
    balancers::BALANCERS,
    children,
    content::{self, TERMINATED},
    create_parts, guests, parent, part,
    policies::{self, POLICIES},
    pools::{self, POOLS},
    proxies, references, status, unsupported, word,
};
use crate::{
    Caller, Edit, Error,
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
pub(super) const MAX_TIMEOUT_MS: u32 = 7_440_000;

const EDITABLE: &[&str] = &[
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
    embeds: &[Kind::L7Policy],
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
    let others = (&["PROMETHEUS", "SCTP"][..], "Use TCP, UDP, HTTP, HTTPS or TERMINATED_HTTPS");
    let protocol =
        word(fields.require("protocol")?, &["TCP", "UDP", "HTTP", "HTTPS", TERMINATED], others)?;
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
    if let Some(pool) = fields.given("default_pool") {
        let pool = pools::find_or_create(edit, part(call, balancer, pool)?)?;
        set_pool(edit, id, Some(pool))?;
    }
    create_parts(edit, &POLICIES, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let mut listener: Listener = edit.copy(id)?;
    content::assign(fields, &mut listener)?;
    if let Some(content) = &listener.content {
        let feature = if listener.protocol == TERMINATED { TERMINATED } else { "insert_headers" };
        edit.require_format(Format::FIFTH, feature, call.caller)?;
        if listener.protocol == TERMINATED || content.inserted().next().is_some() {
            proxies::require_possible(edit, listener.object.balancer, feature, call.caller)?;
        }
    }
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
    let mut pool = listener.pool();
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

/// In the order of [`TIMEOUTS`].
pub(super) fn timeouts(listener: &Listener) -> [u32; 4] {
    let given = |name| listener.timeouts.iter().find(|it| it.0 == name);
    TIMEOUTS.map(|(name, default)| given(name).map_or(default, |it| it.1))
}

pub(super) fn set_pool(edit: &mut Edit<'_>, id: Id, pool: Option<Id>) -> Result<()> {
    let mut listener: Listener = edit.copy(id)?;
    pool.map_or(Ok(()), |pool| require_fit(edit, &listener, pool))?;
    match &mut listener.proxied {
        Some(proxied) => proxied.pool = pool,
        None => listener.object.pool = pool,
    }
    edit.put(id, listener);
    Ok(())
}

/// Fails unless a listener may send to this pool.
pub(super) fn require_fit(edit: &Edit<'_>, listener: &Listener, pool: Id) -> Result<()> {
    let pool: MemberPool = edit.copy(pool)?;
    if pool.object.balancer != listener.object.balancer {
        return Err(Error::senseless("listener", "The pool belongs to another load balancer"));
    }
    match (listener.protocol.as_str(), pool.protocol.as_str()) {
        (own, pools) if own == pools => Ok(()),
        ("TCP", "HTTP" | "HTTPS") | ("HTTPS", "TCP") | (TERMINATED, "HTTP") => Ok(()),
        (own, "PROXY" | "PROXYV2") if own != "UDP" => Ok(()),
        (own, pools) => Err(Error::bad_request(format!(
            "The pool protocol '{pools}' is invalid while the listener protocol is '{own}'."
        ))),
    }
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    children(edit, id, Kind::L7Policy).into_iter().for_each(|it| policies::remove(edit, it));
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let listener @ Listener { object, protocol, .. } = view.tenant.get(id)?;
    let mut shown = json!({
        "admin_state_up": object.up,
        "allowed_cidrs": Some(&object.allowed).filter(|it| !it.is_empty()),
        "connection_limit": object.connection_limit.map_or(-1, i64::from),
        "default_pool_id": listener.pool().map(|pool| view.tenant.uuid(pool)),
        "l7policies": references(view, policies::in_order(view.tenant, id).map(|it| it.0)),
        "loadbalancer_id": view.tenant.uuid(object.balancer),
        "loadbalancers": references(view, [object.balancer]),
        "operating_status": status::of_listener(view, listener),
        "protocol": protocol,
        "protocol_port": object.protocol_port,
        "provisioning_status": status::provisioning(view, id),
    });
    for ((name, _), ms) in TIMEOUTS.into_iter().zip(timeouts(listener)) {
        shown[name] = ms.into();
    }
    content::show(listener, &mut shown);
    Some(shown)
}
