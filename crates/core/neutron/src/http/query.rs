//! The query string.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::{Error, Result};

/// Each costs a comparison for every resource listed. Nova sends up to 150 ids at a time.
const MAX_PARAMETERS: usize = 256;

/// Keeps a list's default order from page to page: the marker's id, `@`, and when that was created if the order is by age.
pub const MARKER_TIME: &str = "marker_time";

/// Parameters that shape a list and filter nothing.
const NOT_FILTERS: [&str; 8] =
    ["fields", "limit", "marker", MARKER_TIME, "page_reverse", "sort_dir", "sort_key", "verbose"];

/// Each parameter with its values, in the order given.
#[derive(Clone, Debug, Default)]
pub struct Query(BTreeMap<String, Vec<String>>);

impl Query {
    pub fn parse(text: &str) -> Result<Self> {
        let parameters = form_urlencoded::parse(text.as_bytes());
        if parameters.count() > MAX_PARAMETERS {
            let message = format!("A query may have {MAX_PARAMETERS} parameters. Split it up.");
            return Err(Error::new(414, "HTTPRequestURITooLong", message));
        }
        let mut query = Self::default();
        for (name, value) in parameters {
            query.0.entry(name.into_owned()).or_default().push(value.into_owned());
        }
        Ok(query)
    }

    /// With Neutron's spelling in place of Octavia's.
    pub fn without_octavias_spelling(mut self) -> Self {
        let aliases = [
            ("load_balancer_id", "loadbalancer_id"),
            ("health_monitor_id", "healthmonitor_id"),
            ("enabled", "admin_state_up"),
        ];
        for (alias, name) in aliases {
            if let Some(values) = self.0.remove(alias) {
                self.0.entry(name.into()).or_default().extend(values);
            }
        }
        let split = |lists: &[String]| {
            Vec::from_iter(lists.iter().flat_map(|it| it.split(',')).map(String::from))
        };
        self.0.entry("fields".into()).and_modify(|fields| *fields = split(fields));
        for term in split(&self.0.remove("sort").unwrap_or_default()) {
            let (key, direction) = term.split_once(':').unwrap_or((&term, "asc"));
            self.0.entry("sort_key".into()).or_default().push(key.into());
            self.0.entry("sort_dir".into()).or_default().push(direction.to_lowercase());
        }
        self
    }

    pub fn is_true(&self, name: &str) -> bool {
        self.last(name).is_some_and(|it| it.eq_ignore_ascii_case("true") || it == "1")
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &[String])> {
        self.0.iter().map(|(name, values)| (name.as_str(), values.as_slice()))
    }

    pub fn filters(&self) -> impl Iterator<Item = (&str, &[String])> {
        self.iter().filter(|(name, _)| !NOT_FILTERS.contains(name))
    }

    /// All that a list shows, filters or sorts by, unless it shows every attribute.
    pub fn attributes(&self) -> Option<BTreeSet<&str>> {
        self.last("fields")?;
        let named = self.filled("fields").chain(self.filled("sort_key"));
        Some(named.chain(self.filters().map(|it| it.0)).collect())
    }

    pub fn all(&self, name: &str) -> &[String] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    /// The last value that is not empty.
    pub fn last(&self, name: &str) -> Option<&str> {
        self.filled(name).last()
    }

    pub fn filled<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
        self.all(name).iter().map(String::as_str).filter(|value| !value.is_empty())
    }

    /// Cuts a resource down to the attributes that `fields` asks for.
    pub fn select(&self, mut resource: Value) -> Value {
        let wanted = self.all("fields");
        if let Some(map) = resource.as_object_mut().filter(|_| wanted.iter().any(|w| !w.is_empty()))
        {
            map.retain(|name, _| wanted.contains(name));
        }
        resource
    }

    /// The same query for the page after `marker`, or the one before it. Without one, for the first or the last.
    pub fn for_page(&self, markers: Vec<String>, time: Option<String>, before: bool) -> String {
        let mut text = form_urlencoded::Serializer::new(String::new());
        for (name, values) in
            self.iter().filter(|(n, _)| !["marker", MARKER_TIME, "page_reverse"].contains(n))
        {
            text.extend_pairs(values.iter().map(|value| (name, value)));
        }
        text.extend_pairs(markers.into_iter().map(|marker| ("marker", marker)));
        text.extend_pairs(time.map(|it| (MARKER_TIME, it)));
        text.extend_pairs(before.then_some(("page_reverse", "True")));
        text.finish()
    }
}
