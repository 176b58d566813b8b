//! What a path names.

use std::borrow::Cow;

use meshgate_model::Id;
use percent_encoding::percent_decode_str;

use crate::{
    Error, Tenant,
    http::{Method, Query, Result},
    resources::{COLLECTIONS, Collection, action::Action},
    services::{Endpoint, SERVICES},
};

/// One resource, by an id that is not yet known to be good.
#[derive(Clone, Debug)]
pub struct Item {
    pub collection: &'static Collection,
    pub id: String,
}

/// What a path under `/v2.0` names.
#[derive(Clone, Debug)]
pub enum Route {
    Index,
    Extensions(Option<String>),
    /// One of a service's endpoints, with what stood for the `*` in its path.
    Service(&'static Endpoint, String),
    /// No path leads here. It is the write that gives a project what every tenant starts with.
    Project(String),
    /// Nor here. It does the same, and lets other tenants make copies of the project's groups.
    Lender(String),
    /// Nor here. An operator sends it to `/meshgate/v1/import`.
    Import(std::sync::Arc<crate::import::Batch<'static>>),
    Quotas(QuotaRoute),
    /// A collection, perhaps nested under another resource.
    Collection(&'static Collection, Option<Item>),
    /// One member of it.
    Item(Item, Option<Item>),
    /// A resource's tags, or one of them.
    Tags(Item, Option<String>),
    /// One of a resource's actions, with what stood for the `*` in its path.
    Action(Item, &'static Action, String),
}

#[derive(Clone, Debug)]
pub enum QuotaRoute {
    All,
    /// Asks which project the caller is in.
    Caller,
    Limits(String),
    Defaults(String),
    Details(String),
}

impl Route {
    pub fn parse(path: &str, method: Method, query: &Query) -> Result<Self> {
        let decoded = decode(path).ok_or_else(Error::no_such_path)?;
        let segments: Vec<&str> = decoded.iter().map(AsRef::as_ref).collect();
        let endpoints = SERVICES.iter().flat_map(|service| service.endpoints);
        let takes = |it: &Endpoint| {
            it.method == method && it.parameter.is_none_or(|name| !query.all(name).is_empty())
        };
        if let Some((endpoint, segment)) = choose(endpoints, |it| it.path, &segments, takes)? {
            return Ok(Self::Service(endpoint, segment));
        }
        Ok(match segments[..] {
            [] => Self::Index,
            ["extensions"] => Self::Extensions(None),
            ["extensions", alias] => Self::Extensions(Some(alias.into())),
            // Neutron has the tags of QoS policies here.
            ["policies", _, "tags", ..] => Self::of_resources(
                COLLECTIONS,
                None,
                &[&["qos"], &segments[..]].concat(),
                (method, query),
            )?,
            ["quotas"] => Self::Quotas(QuotaRoute::All),
            ["quotas", "tenant" | "project"] => Self::Quotas(QuotaRoute::Caller),
            ["quotas", project] => Self::Quotas(QuotaRoute::Limits(project.into())),
            ["quotas", project, "default"] => Self::Quotas(QuotaRoute::Defaults(project.into())),
            ["quotas", project, "details"] => Self::Quotas(QuotaRoute::Details(project.into())),
            _ => Self::of_resources(COLLECTIONS, None, &segments, (method, query))?,
        })
    }

    /// A path that starts with a collection, directly under `/v2.0` or `under` a resource.
    fn of_resources(
        collections: &[&'static Collection],
        under: Option<Item>,
        segments: &[&str],
        (method, query): (Method, &Query),
    ) -> Result<Self> {
        let parent = under.as_ref().map(|item| item.collection.kind);
        let (collection, rest) = (collections.iter())
            .filter(|it| it.nested.as_ref().map(|nested| nested.under) == parent)
            .find_map(|&it| Some((it, after(it.path, segments)?)))
            .ok_or_else(Error::no_such_path)?;
        let [id, below @ ..] = rest else { return Ok(Self::Collection(collection, under)) };
        let item = Item { collection, id: (*id).into() };
        let takes =
            |it: &Action| it.method == method && it.flag.is_none_or(|flag| query.is_true(flag));
        match (choose(collection.actions.iter(), |it| it.path, below, takes), below) {
            (Ok(Some((action, segment))), _) if under.is_none() => {
                Ok(Self::Action(item, action, segment))
            }
            (_, []) => Ok(Self::Item(item, under)),
            _ if under.is_some() => Err(Error::no_such_path()),
            (_, ["tags"]) => Ok(Self::Tags(item, None)),
            (_, &["tags", tag]) => Ok(Self::Tags(item, Some(tag.into()))),
            // A nested collection takes the methods that an action at its path does not.
            (action, _) => Self::of_resources(collections, Some(item), below, (method, query))
                .map_err(|missing| action.err().unwrap_or(missing)),
        }
    }

    /// The outermost resource in the path.
    pub fn owner(&self) -> Option<&Item> {
        match self {
            Self::Collection(_, under) => under.as_ref(),
            Self::Item(item, under) => under.as_ref().or(Some(item)),
            Self::Tags(item, _) | Self::Action(item, ..) => Some(item),
            _ => None,
        }
    }
}

/// A nested resource is found only under its own parent.
pub(super) fn require_under(tenant: &Tenant, item: &Item, id: Id, under: Option<Id>) -> Result<Id> {
    let parent = item.collection.nested.as_ref().and_then(|nested| (nested.parent_of)(tenant, id));
    if parent == under { Ok(id) } else { Err(item.collection.not_found(&item.id)) }
}

/// Whether a path under `/v2.0` is the Load Balancer service's, however it is spelled.
pub fn is_octavias_path(path: &str) -> bool {
    decode(path).is_some_and(|all| all.first().is_some_and(|it| it == "lbaas" || it == "octavia"))
}

/// The segments after `/v2.0`.
fn decode(path: &str) -> Option<Vec<Cow<'_, str>>> {
    let rest =
        path.strip_prefix("/v2.0").filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
    // Older clients add a format to any path. A tag may really end that way, and an access rule takes a
    // whole segment for an id.
    let is_format = |before: &&str| !before.ends_with('/') && !before.contains("/tags/");
    let rest = rest.strip_suffix(".json").filter(is_format).unwrap_or(rest);
    (rest.split('/').filter(|segment| !segment.is_empty()))
        .map(|segment| percent_decode_str(segment).decode_utf8().ok())
        .collect()
}

/// Clients write hyphens and underscores alike.
fn is_same(name: &str, given: &str) -> bool {
    given.split(['-', '_']).eq(name.split(['-', '_']))
}

/// The first candidate at this path that `takes` the request, and what stands for its `*`.
/// `None` if there is none at this path.
fn choose<T>(
    candidates: impl Iterator<Item = &'static T>,
    path_of: impl Fn(&T) -> &str,
    segments: &[&str],
    takes: impl Fn(&T) -> bool,
) -> Result<Option<(&'static T, String)>> {
    let mut there = candidates.filter_map(|it| Some((it, fit(path_of(it), segments)?))).peekable();
    if there.peek().is_none() {
        return Ok(None);
    }
    let (chosen, segment) = there.find(|(it, _)| takes(it)).ok_or_else(Error::no_such_method)?;
    Ok(Some((chosen, segment.into())))
}

/// What follows `path` in `segments`.
fn after<'a, 's>(path: &str, segments: &'a [&'s str]) -> Option<&'a [&'s str]> {
    path.split('/').try_fold(segments, |segments, name| {
        let (first, rest) = segments.split_first()?;
        is_same(name, first).then_some(rest)
    })
}

/// If `segments` are `path`, the one that stands for its `*`, or else "".
fn fit<'a>(path: &str, segments: &[&'a str]) -> Option<&'a str> {
    let pairs = || path.split('/').zip(segments.iter().copied());
    let fits = path.split_terminator('/').count() == segments.len()
        && pairs().all(|(name, given)| name == "*" || is_same(name, given));
    fits.then(|| pairs().find(|&(name, _)| name == "*").map_or("", |(_, given)| given))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::{floating_ips::FLOATING_IPS, forwardings::FORWARDINGS};

    #[test]
    fn a_collection_is_found_under_a_path_of_several_segments() {
        static POLICIES: Collection =
            Collection { path: "qos/policies", nested: None, ..FLOATING_IPS };
        let parse = |path: &str| {
            let segments: Vec<_> = path.split('/').collect();
            Route::of_resources(
                &[&POLICIES, &FORWARDINGS],
                None,
                &segments,
                (Method::Get, &Query::default()),
            )
        };
        assert!(matches!(parse("qos/policies"), Ok(Route::Collection(_, None))));
        assert!(matches!(parse("qos/policies/1"), Ok(Route::Item(it, None)) if it.id == "1"));
        assert!(matches!(parse("qos/policies/1/tags"), Ok(Route::Tags(_, None))));
        assert!(matches!(parse("qos/policies/1/port_forwardings/2"), Ok(Route::Item(_, Some(_)))));
        for path in ["qos", "policies", "qos/policies/1/other", "port_forwardings"] {
            assert_eq!(parse(path).unwrap_err().status, 404, "{path}");
        }
    }

    #[test]
    fn an_action_takes_only_its_own_methods() {
        let parse =
            |method| Route::parse("/v2.0/ports/1/bindings/h1/activate", method, &Query::default());
        assert!(matches!(parse(Method::Put), Ok(Route::Action(_, _, host)) if host == "h1"));
        assert_eq!(parse(Method::Post).unwrap_err().status, 405);
    }
}
