//! Health monitors.

use meshgate_model::{self as model, Format, HttpCheck, Id};
use serde_json::{Value, json};

use super::{
    TCP, UDP, assign_or, assign_up, children, parent, pools::POOLS, proxies, references, status,
    word,
};
use crate::{
    Caller, Edit, Error,
    http::{Field, Fields, Result},
    resources::{Call, Collection, View},
    state::{
        Common, Kind,
        lbaas::{MemberPool, Monitor},
    },
};

const EDITABLE: &[&str] = &[
    // The first five are for HTTP.
    "http_method",
    "url_path",
    "expected_codes",
    "http_version",
    "domain_name",
    "name",
    "tags",
    "admin_state_up",
    "delay",
    "timeout",
    "max_retries",
    "max_retries_down",
];
const FOR_HTTP: &[&str] = EDITABLE.split_at(5).0;

const METHODS: [&str; 9] =
    ["CONNECT", "DELETE", "GET", "HEAD", "OPTIONS", "PATCH", "POST", "PUT", "TRACE"];

const DEFAULT_FALL: u8 = 3;

pub static MONITORS: Collection = Collection {
    kind: Kind::Monitor,
    path: "lbaas/healthmonitors",
    plural: "healthmonitors",
    singular: "healthmonitor",
    title: "Health Monitor",
    missing: "NotFound",
    fixed: &["pool_id", "type"],
    editable: EDITABLE,
    computed: &["provisioning_status", "operating_status", "pools"],
    parent: Some("pool_id"),
    embeds: &[],
    actions: &[],
    extensions: &[],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let (fields, pool) = (call.fields, parent(edit, &POOLS, call, "pool_id")?);
    let common = super::guests::inherit(edit, pool, common, call)?;
    if !children(edit, pool, Kind::Monitor).is_empty() {
        return Err(Error::conflict(
            "DuplicateHealthMonitor",
            "This pool already has a health monitor",
        ));
    }
    let others = (&["PING", "SCTP"][..], "Use TCP, UDP-CONNECT, HTTP, HTTPS or TLS-HELLO");
    let kind = word(
        fields.require("type")?,
        &["TCP", "UDP-CONNECT", "HTTP", "HTTPS", "TLS-HELLO"],
        others,
    )?;
    let MemberPool { object: owner, protocol: carried, .. } = edit.copy(pool)?;
    if kind == "UDP-CONNECT" && carried != "UDP" {
        return Err(Error::invalid("type", "UDP-CONNECT is only for pools of UDP"));
    }
    let is_tls = ["HTTPS", "TLS-HELLO"].contains(&kind.as_str());
    if is_tls && carried == "UDP" {
        return Err(Error::invalid("type", format_args!("{kind} is not for pools of UDP")));
    } else if is_tls {
        proxies::require_possible(edit, owner.balancer, &format!("{kind} monitors"), call.caller)?;
    }
    for name in ["delay", "timeout", "max_retries"] {
        fields.require(name)?;
    }
    let protocol = if kind == "UDP-CONNECT" { UDP } else { TCP };
    let http = HttpCheck {
        method: "GET".into(),
        path: "/".into(),
        host: None,
        statuses: vec![(200, 200)],
    };
    let http = kind.starts_with("HTTP").then(|| http.into());
    let object =
        model::Monitor { pool, up: true, protocol, http, fall: DEFAULT_FALL, ..Default::default() };
    edit.put(
        id,
        Monitor { common, object, is_tls, expected_codes: "200".into(), ..Default::default() },
    );
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let (fields, mut monitor) = (call.fields, edit.copy::<Monitor>(id)?);
    // The pass that ends the write decides again who runs it.
    (monitor.object.up, monitor.is_left_to_proxies) = (monitor.is_up(), false);
    let object = &mut monitor.object;
    assign_up(fields, &mut object.up)?;
    fields.assign("delay", &mut object.delay_s, |it| it.integer_in(0..=i32::MAX as u32))?;
    fields.assign("timeout", &mut object.timeout_s, |it| it.integer_in(0..=i32::MAX as u32))?;
    fields.assign("max_retries", &mut object.rise, |it| it.integer_in(1..=10))?;
    assign_or(fields, "max_retries_down", (&mut object.fall, DEFAULT_FALL), |it| {
        it.integer_in(1..=10)
    })?;
    fields.assign("http_version", &mut monitor.has_version, |it| Ok(!it.is_empty()))?;
    match &mut object.http {
        Some(http) => assign_http(fields, http, &mut monitor.expected_codes)?,
        None => FOR_HTTP.iter().try_for_each(|name| {
            fields.unset(name, "It is only for monitors of type HTTP or HTTPS")
        })?,
    }
    edit.put(id, monitor);
    Ok(())
}

fn assign_http(fields: Fields<'_>, http: &mut HttpCheck, codes: &mut String) -> Result<()> {
    // Both go into the request as they are.
    let token = |field: Field<'_>, start: &str, what| match field.str()? {
        text if text.starts_with(start) && text.bytes().all(|it| it.is_ascii_graphic()) => {
            Ok(text.to_owned())
        }
        _ => Err(field.is_not(what)),
    };
    assign_or(fields, "http_method", (&mut http.method, "GET".into()), |it| {
        word(it, &METHODS, (&[], ""))
    })?;
    assign_or(fields, "url_path", (&mut http.path, "/".into()), |it| {
        token(it, "/", "a valid URL path")
    })?;
    assign_or(fields, "expected_codes", (codes, "200".into()), Field::text)?;
    http.statuses = read_codes(codes).ok_or_else(|| {
        Error::invalid("expected_codes", "Write them as 200, as 200,202 or as 200-204")
    })?;

    let (mut has_host, mut domain) = (http.host.is_some(), http.host.take().unwrap_or_default());
    assign_or(fields, "domain_name", (&mut domain, String::new()), |it| {
        token(it, "", "a valid domain name")
    })?;
    assign_or(fields, "http_version", (&mut has_host, false), |field| {
        match field.shown().as_str() {
            "1" | "1.0" => Ok(false),
            "1.1" => Ok(true),
            _ => Err(field.is_not("1.0 or 1.1")),
        }
    })?;
    if !has_host && !domain.is_empty() {
        return Err(Error::invalid("domain_name", "It needs an http_version of 1.1"));
    }
    http.host = has_host.then_some(domain);
    Ok(())
}

fn read_codes(text: &str) -> Option<Vec<(u16, u16)>> {
    let code = |text: &str| text.trim().parse().ok().filter(|it| (100..1_000).contains(it));
    let run = |text: &str| {
        let (low, high) = text.split_once('-').unwrap_or((text, text));
        code(low).zip(code(high)).filter(|(low, high)| low <= high)
    };
    text.split(',').map(run).collect()
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    edit.remove(id);
    Ok(())
}

pub(super) fn type_of(Monitor { object, is_tls, .. }: &Monitor) -> &'static str {
    match (&object.http, object.protocol) {
        (Some(_), _) if *is_tls => "HTTPS",
        (None, _) if *is_tls => "TLS-HELLO",
        (Some(_), _) => "HTTP",
        (None, UDP) => "UDP-CONNECT",
        (None, _) => "TCP",
    }
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let monitor @ Monitor { object, expected_codes, has_version, .. } = view.tenant.get(id)?;
    let http = object.http.as_ref();
    Some(json!({
        "admin_state_up": monitor.is_up(),
        "delay": object.delay_s,
        "domain_name": http.and_then(|it| it.host.as_ref()).filter(|it| !it.is_empty()),
        "expected_codes": http.map(|_| expected_codes),
        "http_method": http.map(|it| &it.method),
        "http_version": http.filter(|_| *has_version).map(|it| if it.host.is_some() { 1.1 } else { 1.0 }),
        "max_retries": object.rise,
        "max_retries_down": object.fall,
        "operating_status": status::online_if(monitor.is_up()),
        "pool_id": view.tenant.uuid(object.pool),
        "pools": references(view, [object.pool]),
        "provisioning_status": status::provisioning(view, id),
        "timeout": object.timeout_s,
        "type": type_of(monitor),
        "url_path": http.map(|it| &it.path),
    }))
}
