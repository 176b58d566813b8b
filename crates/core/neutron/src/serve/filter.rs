//! Filters and sort order. They look at a resource as the caller would see it, so they
//! reveal no hidden attribute by accident.

use std::{cmp::Ordering, net::Ipv6Addr};

use serde_json::Value;
use uuid::Uuid;

use super::tags::MAX_TAGS;
use crate::{
    Error,
    http::{Field, Query, Result, excerpt},
    resources::rules::matching,
};

const FLAGS: [&str; 10] = [
    "admin_state_up",
    "belongs_to_default_sg",
    "enable_dhcp",
    "is_default",
    "port_security_enabled",
    "router:external",
    "shared",
    "stateful",
    "used_in_default_sg",
    "used_in_non_default_sg",
];

const NUMBERS: [&str; 11] = [
    "default_prefixlen",
    "default_quota",
    "external_port",
    "internal_port",
    "ip_version",
    "max_prefixlen",
    "min_prefixlen",
    "mtu",
    "port_range_max",
    "port_range_min",
    "revision_number",
];

const ADDRESSES: [&str; 7] = [
    "address",
    "fixed_ip_address",
    "floating_ip_address",
    "gateway_ip",
    "internal_ip_address",
    "monitor_address",
    "vip_address",
];

const ADDRESS_KEYS: [&str; 3] = ["ip_address", "ip_address_substr", "subnet_id"];

/// A resource must pass all of them.
pub struct Filters<'a>(Vec<Filter<'a>>);

pub enum Filter<'a> {
    /// The attribute is shown as one of these, where `None` is null.
    OneOf(&'a str, Vec<Option<String>>),
    /// `fixed_ips`: for each key, some address has one of the values.
    Addresses(Vec<(&'a str, &'a str)>),
    /// Whether the resource has `all` (or else any) of the tags must be as `wanted`.
    Tags {
        tags: Vec<&'a str>,
        all: bool,
        wanted: bool,
    },
    ChangedSince(jiff::Timestamp),
}

impl<'a> Filters<'a> {
    /// Refuses an unknown filter: ignoring one would hand a script more than it meant to act on.
    pub fn parse(
        query: &'a Query,
        is_octavias: bool,
        is_attribute: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let read = |(name, values): (&'a str, &'a [String])| {
            let tags = |all, wanted| {
                let tags: Vec<_> = values.iter().flat_map(|list| list.split(',')).collect();
                if tags.len() > MAX_TAGS {
                    return Err(Error::invalid(name, format!("Give at most {MAX_TAGS} tags")));
                }
                Ok(Filter::Tags { tags, all, wanted })
            };
            match name {
                "tags" => tags(true, true),
                "tags-any" => tags(false, true),
                "not-tags" => tags(true, false),
                "not-tags-any" => tags(false, false),
                "changed_since" => read_time(values).map(Filter::ChangedSince),
                _ if !is_attribute(name) => {
                    let name = excerpt(name);
                    Err(Error::bad_request(format!("'{name}' is invalid attribute for filtering")))
                }
                "target_project" => {
                    Ok(Filter::OneOf("target_tenant", values.iter().cloned().map(Some).collect()))
                }
                "protocol" if is_octavias => Ok(Filter::OneOf(
                    name,
                    values.iter().map(|it| Some(it.to_uppercase())).collect(),
                )),
                "fixed_ips" => read_addresses(values).map(Filter::Addresses),
                _ => {
                    let spellings = values.iter().map(|text| spellings(name, text));
                    Ok(Filter::OneOf(name, spellings.collect::<Result<Vec<_>>>()?.concat()))
                }
            }
        };
        query.filters().map(read).collect::<Result<_>>().map(Self)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Filter<'a>> {
        self.0.iter()
    }

    pub fn accept(&self, resource: &Value) -> bool {
        self.accept_with(resource, &Value::Null)
    }

    /// `unshown` has further attributes that the caller may filter by.
    pub fn accept_with(&self, resource: &Value, unshown: &Value) -> bool {
        self.0.iter().all(|filter| match filter {
            Filter::OneOf(name, _) if unshown.get(name).is_some() => filter.accepts(unshown),
            _ => filter.accepts(resource),
        })
    }
}

impl Filter<'_> {
    fn accepts(&self, resource: &Value) -> bool {
        match self {
            Self::OneOf(name, values) => values.iter().any(|value| match value {
                Some(text) if ADDRESSES.contains(name) => is_address(&resource[name], text),
                Some(text) => equals(&resource[name], text),
                None => resource[name].is_null(),
            }),
            Self::Addresses(terms) => items(&resource["fixed_ips"]).any(|ip| {
                ADDRESS_KEYS.into_iter().all(|key| {
                    let mut given = terms.iter().filter(|term| term.0 == key).peekable();
                    given.peek().is_none() || given.any(|&term| address_has(ip, term))
                })
            }),
            Self::Tags { tags, all, wanted } => {
                let has = |tag: &&str| equals(&resource["tags"], tag);
                *wanted == if *all { tags.iter().all(has) } else { tags.iter().any(has) }
            }
            Self::ChangedSince(since) => (resource["updated_at"].as_str())
                .and_then(parse_time)
                .is_some_and(|updated| updated >= *since),
        }
    }
}

/// How an attribute would be shown, had a body given it as `text`.
fn spellings(name: &str, text: &str) -> Result<Vec<Option<String>>> {
    let field = Field { name, value: &Value::from(text) };
    let shown = match name {
        _ if FLAGS.contains(&name) => field.boolean()?.to_string(),
        _ if NUMBERS.contains(&name) => field.integer()?.to_string(),
        "mac_address" => field.mac().map_or(text.into(), |mac| mac.to_string()),
        "dns_name" | "dns_domain" => text.to_ascii_lowercase(),
        "ethertype" => matching::show_ethertype(matching::read_ethertype(field)?).into(),
        "protocol" => return Ok(vec![matching::read_any_protocol(field)?.1]),
        "cidr" | "normalized_cidr" => field.any_prefix()?.trunc().to_string(),
        "remote_ip_prefix" if !text.is_empty() => {
            let prefix = field.any_prefix()?;
            let bare =
                (prefix.prefix_len() == prefix.max_prefix_len()).then(|| prefix.addr().to_string());
            return Ok([prefix.to_string()].into_iter().chain(bare).map(Some).collect());
        }
        "device_id" | "project_id" | "tenant_id" | "binding:host_id" => text.into(),
        _ if name == "id" || name == "security_groups" || name.ends_with("_id") => {
            text.parse::<Uuid>().map_or(text.into(), |id| id.to_string())
        }
        _ => text.into(),
    };
    Ok(vec![Some(shown)])
}

/// A time without a zone is in UTC. Neutron takes such a one, and Octavia shows it.
pub fn parse_time(text: &str) -> Option<jiff::Timestamp> {
    text.parse().or_else(|_| format!("{text}Z").parse()).ok()
}

fn read_time(values: &[String]) -> Result<jiff::Timestamp> {
    let time = values.last().and_then(|text| parse_time(text));
    time.ok_or_else(|| Error::invalid("changed_since", "Write it as 2027-01-31T12:00:00Z"))
}

fn read_addresses(values: &[String]) -> Result<Vec<(&str, &str)>> {
    let terms = values
        .iter()
        .map(|text| text.split_once('=').filter(|term| ADDRESS_KEYS.contains(&term.0)));
    terms.collect::<Option<_>>().ok_or_else(|| {
        Error::invalid("fixed_ips", "Write ip_address=A, ip_address_substr=TEXT or subnet_id=ID")
    })
}

fn address_has(ip: &Value, (key, text): (&str, &str)) -> bool {
    match key {
        "ip_address_substr" => ip["ip_address"].as_str().is_some_and(|ip| ip.contains(text)),
        "ip_address" => is_address(&ip[key], text),
        _ => ip[key].as_str().is_some_and(|value| value.eq_ignore_ascii_case(text)),
    }
}

fn is_address(shown: &Value, text: &str) -> bool {
    shown.as_str().is_some_and(|shown| {
        shown == text || shown.parse::<Ipv6Addr>().is_ok_and(|it| text.parse() == Ok(it))
    })
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// A list equals what it contains. As in Neutron, null does not equal empty text.
fn equals(value: &Value, text: &str) -> bool {
    match value {
        Value::String(string) => string == text,
        Value::Bool(true) => text.eq_ignore_ascii_case("true") || text == "1",
        Value::Bool(false) => text.eq_ignore_ascii_case("false") || text == "0",
        Value::Number(number) => number.as_f64() == text.parse().ok(),
        Value::Array(items) => items.iter().any(|item| equals(item, text)),
        Value::Null | Value::Object(_) => false,
    }
}

/// What an attribute is sorted by. Lists and objects tie with null.
pub fn sort_value(name: &str, value: &Value) -> Value {
    match value {
        Value::Array(_) | Value::Object(_) => Value::Null,
        Value::String(text) if NUMBERS.contains(&name) => text.parse::<i64>().ok().into(),
        _ => value.clone(),
    }
}

/// Orders two values of one attribute. Null comes first.
pub fn compare(a: &Value, b: &Value) -> Ordering {
    (a.as_bool(), a.as_i64(), a.as_str()).cmp(&(b.as_bool(), b.as_i64(), b.as_str()))
}
