//! Filters and sort order. They look at a resource as the caller would see it, so they cannot
//! reveal an attribute that is hidden from that caller.

use std::cmp::Ordering;

use serde_json::Value;

use super::tags::MAX_TAGS;
use crate::{
    Error,
    http::{Query, Result, excerpt},
};

/// Parameters that shape a list and filter nothing.
const NOT_FILTERS: [&str; 7] =
    ["fields", "limit", "marker", "page_reverse", "sort_dir", "sort_key", "verbose"];

const ADDRESS_KEYS: [&str; 3] = ["ip_address", "ip_address_substr", "subnet_id"];

/// A resource must pass all of them.
pub struct Filters<'a>(Vec<Filter<'a>>);

enum Filter<'a> {
    /// The attribute has one of the values.
    OneOf(&'a str, &'a [String]),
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
    pub fn parse(query: &'a Query, is_attribute: impl Fn(&str) -> bool) -> Result<Self> {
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
                "fixed_ips" => read_addresses(values).map(Filter::Addresses),
                _ => Ok(Filter::OneOf(name, values)),
            }
        };
        let filters = query.iter().filter(|(name, _)| !NOT_FILTERS.contains(name));
        filters.map(read).collect::<Result<_>>().map(Self)
    }

    pub fn accept(&self, resource: &Value) -> bool {
        self.0.iter().all(|filter| filter.accepts(resource))
    }
}

impl Filter<'_> {
    fn accepts(&self, resource: &Value) -> bool {
        match self {
            Self::OneOf(name, values) => values.iter().any(|text| equals(&resource[name], text)),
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
                .and_then(|text| text.parse::<jiff::Timestamp>().ok())
                .is_some_and(|updated| updated >= *since),
        }
    }
}

/// Neutron also takes a time without a zone, as UTC.
fn read_time(values: &[String]) -> Result<jiff::Timestamp> {
    let time = values.last().and_then(|text| text.parse().or(format!("{text}Z").parse()).ok());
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
        _ => ip[key] == text,
    }
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// A list equals what it contains, and null equals empty text.
fn equals(value: &Value, text: &str) -> bool {
    match value {
        Value::String(string) => string == text,
        Value::Bool(true) => text.eq_ignore_ascii_case("true") || text == "1",
        Value::Bool(false) => text.eq_ignore_ascii_case("false") || text == "0",
        Value::Number(number) => number.as_i64() == text.parse().ok(),
        Value::Array(items) => items.iter().any(|item| equals(item, text)),
        Value::Null => text.is_empty(),
        Value::Object(_) => false,
    }
}

/// Orders two values of one attribute. Null comes first, and lists and objects tie with it.
pub fn compare(a: &Value, b: &Value) -> Ordering {
    (a.as_bool(), a.as_i64(), a.as_str()).cmp(&(b.as_bool(), b.as_i64(), b.as_str()))
}
