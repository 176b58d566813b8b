//! Load balancers, by Octavia's API. What Meshgate lacks is refused with 501, as Octavia does for a provider.

pub mod balancers;
mod content;
pub mod guests;
pub mod listeners;
pub mod members;
pub mod monitors;
mod owned;
pub mod policies;
pub mod pools;
pub mod ports;
pub mod proxies;
pub mod public;
mod regex;
pub mod rules;
mod status;
pub mod tls;

use std::{fmt::Display, net::IpAddr};

use meshgate_model::{Id, proxy::Word};
pub use owned::{check_port, check_subnet, require_unowned};
use serde_json::{Value, json};

use super::{Call, Collection, View};
use crate::{
    Edit, Error, Request, Resource, Tenant,
    http::{Field, Fields, Result},
    state::{Key, Kind},
};

/// The most listeners, pools or members that one list in a request may have.
const MAX_PARTS: usize = 8_192;

const TCP: u8 = 6;
const UDP: u8 = 17;

/// 501, for what Octavia's API has and Meshgate does not.
pub fn unsupported(what: impl Display, why: &str) -> Error {
    Error::new(
        501,
        "ProviderUnsupportedOptionError",
        format!("This provider does not support {what}. {why}."),
    )
}

/// Refuses those of the attributes that are not empty, `false` or `NONE`.
fn require_unused(fields: Fields<'_>, names: &[&str], why: &str) -> Result<()> {
    let is_used = |it: &Field<'_>| it.value != false && it.value != "NONE";
    let used = names.iter().find(|name| fields.filled(name).is_some_and(|it| is_used(&it)));
    used.map_or(Ok(()), |name| Err(unsupported(format_args!("'{name}'"), why)))
}

/// One of the `supported` words. The `others` are Octavia's too.
fn word(field: Field<'_>, supported: &[&str], (others, why): (&[&str], &str)) -> Result<String> {
    match field.str()? {
        text if supported.contains(&text) => Ok(text.to_owned()),
        text if others.contains(&text) => {
            Err(unsupported(format_args!("the {} {text}", field.name), why))
        }
        _ => Err(field.is_not(format_args!("one of {}", supported.join(", ")))),
    }
}

fn from_word<T: Word>(text: &str) -> Option<T> {
    T::ALL.iter().copied().find(|it| it.word() == text)
}

fn one_of<T: Word>(field: Field<'_>) -> Result<T> {
    from_word(field.str()?)
        .ok_or_else(|| field.is_not(format_args!("one of {}", words(T::ALL).join(", "))))
}

fn words<T: Word>(all: &[T]) -> Vec<&'static str> {
    all.iter().map(|it| it.word()).collect()
}

/// The name of a header or a cookie, by RFC 9110.
fn read_token(field: Field<'_>) -> Result<String> {
    let fits = |it: u8| it.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&it);
    match field.str()? {
        text if text.bytes().all(fits) => Ok(text.to_owned()),
        _ => Err(field.is_not("a valid name of a header or a cookie")),
    }
}

/// Overwrites `place` if the field is present. As in Octavia, null brings the default back.
fn assign_or<'a, T>(
    fields: Fields<'a>,
    name: &str,
    (place, default): (&mut T, T),
    read: impl FnOnce(Field<'a>) -> Result<T>,
) -> Result<()> {
    fields.assign(
        name,
        place,
        |field| if field.value.is_null() { Ok(default) } else { read(field) },
    )
}

fn read_address(field: Field<'_>) -> Result<IpAddr> {
    field.str()?.parse().map_err(|_| field.is_not("a valid IP address"))
}

fn assign_up(fields: Fields<'_>, up: &mut bool) -> Result<()> {
    assign_or(fields, "admin_state_up", (up, true), Field::boolean)
}

/// What a body nests in a resource.
fn part<'a>(call: Call<'a>, under: Id, field: Field<'a>) -> Result<Call<'a>> {
    let map = field.value.as_object().ok_or_else(|| field.is_not("a dictionary"))?;
    Ok(Call { fields: Fields::new(map), under: Some(under), ..call })
}

/// The same for a list of them.
fn parts<'a>(call: Call<'a>, under: Id, name: &str) -> Result<Vec<Call<'a>>> {
    let list =
        call.fields.optional(name, |list| list.list(MAX_PARTS, |it| part(call, under, it)))?;
    Ok(list.unwrap_or_default())
}

fn create_parts(edit: &mut Edit<'_>, of: &Collection, under: Id, call: Call<'_>) -> Result<()> {
    parts(call, under, of.plural)?
        .into_iter()
        .try_for_each(|it| Request::create(edit, of, it).map(drop))
}

/// The parent that a new resource is nested in, or else names.
fn parent(edit: &Edit<'_>, of: &Collection, call: Call<'_>, name: &str) -> Result<Id> {
    call.under.map_or_else(|| guests::find(edit, of, call, call.fields.require(name)?), Ok)
}

fn children(tenant: &Tenant, id: Id, kind: Kind) -> Vec<Id> {
    tenant.ids(Key::Names(id, kind)).collect()
}

/// The load balancer that `resource` is, or is a part or a proxy of. It may have been removed.
fn balancer_of(tenant: &Tenant, id: Id, resource: &Resource) -> Option<Id> {
    let parent = match resource {
        Resource::Balancer(_) => return Some(id),
        Resource::Listener(it) => return Some(it.object.balancer),
        Resource::Pool(it) => return Some(it.object.balancer),
        Resource::Port(it) => return Some(it.object.proxy()?.balancer),
        Resource::Member(it) => it.object.pool,
        Resource::Monitor(it) => it.object.pool,
        Resource::L7Policy(it) => it.listener,
        Resource::L7Rule(it) => it.policy,
        _ => return None,
    };
    balancer_of(tenant, parent, tenant.resource(parent)?)
}

/// `[{"id": ...}]`.
fn references(view: View<'_>, ids: impl IntoIterator<Item = Id>) -> Value {
    ids.into_iter().map(|id| json!({"id": view.tenant.uuid(id)})).collect()
}
