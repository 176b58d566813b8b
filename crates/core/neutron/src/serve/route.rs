//! What a path names.

use meshgate_model::Id;
use percent_encoding::percent_decode_str;

use crate::{
    Error, Tenant,
    http::Result,
    resources::{COLLECTIONS, Collection},
    state::Kind,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    Post,
    Put,
    Delete,
}

impl Method {
    pub fn parse(text: &str) -> Result<Self> {
        match text {
            "GET" | "HEAD" => Ok(Self::Get),
            "POST" => Ok(Self::Post),
            "PUT" => Ok(Self::Put),
            "DELETE" => Ok(Self::Delete),
            _ => Err(Error::no_such_method()),
        }
    }
}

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
    ServiceProviders,
    /// No path leads here. It is the write that gives a project what every tenant starts with.
    Project(String),
    Quotas(QuotaRoute),
    /// A collection, perhaps nested under another resource.
    Collection(&'static Collection, Option<Item>),
    /// One member of it.
    Item(Item, Option<Item>),
    /// Something that belongs to a resource.
    Part(Item, Part),
}

#[derive(Clone, Debug)]
pub enum Part {
    Tags,
    Tag(String),
    Bindings,
    Binding(String),
    Activate(String),
    AddInterface,
    RemoveInterface,
    AddRoutes,
    RemoveRoutes,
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
    pub fn parse(path: &str) -> Option<Self> {
        let rest =
            path.strip_prefix("/v2.0").filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
        // Older clients add a format to any path. A tag may really end that way.
        let rest = rest.strip_suffix(".json").filter(|_| !rest.contains("/tags/")).unwrap_or(rest);
        let decoded = (rest.split('/').filter(|segment| !segment.is_empty()))
            .map(|segment| percent_decode_str(segment).decode_utf8().ok())
            .collect::<Option<Vec<_>>>()?;
        let segments: Vec<&str> = decoded.iter().map(AsRef::as_ref).collect();
        Some(match segments[..] {
            [] => Self::Index,
            ["extensions"] => Self::Extensions(None),
            ["extensions", alias] => Self::Extensions(Some(alias.into())),
            ["service-providers"] => Self::ServiceProviders,
            ["quotas"] => Self::Quotas(QuotaRoute::All),
            ["quotas", "tenant" | "project"] => Self::Quotas(QuotaRoute::Caller),
            ["quotas", project] => Self::Quotas(QuotaRoute::Limits(project.into())),
            ["quotas", project, "default"] => Self::Quotas(QuotaRoute::Defaults(project.into())),
            ["quotas", project, "details"] => Self::Quotas(QuotaRoute::Details(project.into())),
            [name] => Self::Collection(collection(name, None)?, None),
            [name, id, ref rest @ ..] => {
                Self::below(Item { collection: collection(name, None)?, id: id.into() }, rest)?
            }
        })
    }

    fn below(item: Item, segments: &[&str]) -> Option<Self> {
        let part = match (item.collection.kind, segments) {
            (_, []) => return Some(Self::Item(item, None)),
            (_, ["tags"]) => Part::Tags,
            (_, &["tags", tag]) => Part::Tag(tag.into()),
            (Kind::Port, ["bindings"]) => Part::Bindings,
            (Kind::Port, &["bindings", host]) => Part::Binding(host.into()),
            (Kind::Port, &["bindings", host, "activate"]) => Part::Activate(host.into()),
            (Kind::Router, ["add_router_interface"]) => Part::AddInterface,
            (Kind::Router, ["remove_router_interface"]) => Part::RemoveInterface,
            (Kind::Router, ["add_extraroutes"]) => Part::AddRoutes,
            (Kind::Router, ["remove_extraroutes"]) => Part::RemoveRoutes,
            (kind, &[name]) => {
                return Some(Self::Collection(collection(name, Some(kind))?, Some(item)));
            }
            (kind, &[name, id]) => {
                let nested = Item { collection: collection(name, Some(kind))?, id: id.into() };
                return Some(Self::Item(nested, Some(item)));
            }
            _ => return None,
        };
        Some(Self::Part(item, part))
    }

    /// The outermost resource in the path.
    pub fn owner(&self) -> Option<&Item> {
        match self {
            Self::Collection(_, under) => under.as_ref(),
            Self::Item(item, under) => under.as_ref().or(Some(item)),
            Self::Part(item, _) => Some(item),
            _ => None,
        }
    }
}

/// A nested resource is found only under its own parent.
pub(super) fn require_under(tenant: &Tenant, item: &Item, id: Id, under: Option<Id>) -> Result<Id> {
    let parent = item.collection.nested.as_ref().and_then(|nested| (nested.parent_of)(tenant, id));
    if parent == under { Ok(id) } else { Err(item.collection.not_found(&item.id)) }
}

/// The collection of this name under a kind of resource, or directly under `/v2.0`.
fn collection(name: &str, under: Option<Kind>) -> Option<&'static Collection> {
    let name = name.replace('-', "_");
    let is_there = |it: &Collection| it.nested.as_ref().map(|nested| nested.under) == under;
    COLLECTIONS.iter().copied().find(|it| it.plural == name && is_there(it))
}
