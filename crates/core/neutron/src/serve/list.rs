//! Lists: which resources to look at, in what order, and which page of them.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use meshgate_model::{Id, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{
    filter::{self, Filters},
    read::{Reader, weight},
    route::{Item, Route},
};
use crate::{
    Error, Response, Tenant,
    access::{Operation, authorize, sees_all_of},
    directory,
    http::{Query, Result, excerpt, to_json},
    resources::Collection,
    state::{Key, Kind},
};

/// Filters whose values are ids within the listed resource's own tenant.
const NEIGHBOURS: [&str; 5] = ["id", "network_id", "security_group_id", "port_id", "router_id"];

/// A list ends after this many bytes, with a link to the rest, as it does at Neutron's
/// `pagination_max_limit`. A member's is about 50,000 ports.
const MEMBERS_PAGE_BYTES: usize = 64 << 20;
const ADMINS_PAGE_BYTES: usize = 256 << 20;

/// Filtering a row by so many values costs about as much as showing it.
const TERMS_PER_WEIGHT: usize = 32;

/// One resource that passed the filters, with its place in the default order.
type Row = (ObjectRef, Value);

/// Lists a collection, or the part of it that is `under` another resource.
pub fn read(
    reader: Reader<'_>,
    of: &'static Collection,
    under: Option<(Tenant, Id)>,
) -> Result<Response> {
    let query = &reader.request.query;
    let filters = Filters::parse(query, |name| of.has_attribute(name))?;
    let page = Page::parse(reader, of)?;
    let (tenants, under) = match under {
        Some((tenant, id)) => (vec![tenant], Some(id)),
        None => (sources(reader, of).unwrap_or_else(|| every_tenant(reader)), None),
    };
    let mut candidates: Vec<(&Tenant, Id)> = (tenants.iter())
        .flat_map(|tenant| {
            ids(reader, of, tenant, under, usize::MAX).into_iter().map(move |id| (tenant, id))
        })
        .collect();
    if page.order.is_empty() {
        // The default order needs no attributes, so only one page has to be rendered.
        let marker = page.marker.as_ref().map(|marker| marker.0);
        let onwards = if page.backwards { Ordering::Less } else { Ordering::Greater };
        candidates.retain(|(t, id)| marker.is_none_or(|m| t.object_ref(*id).cmp(&m) == onwards));
        if page.backwards {
            candidates.reverse();
        }
    }
    let row = |&(tenant, id): &(&Tenant, Id)| {
        let shown = of.render(reader.view(tenant), id).filter(|shown| filters.accept(shown))?;
        Some((tenant.object_ref(id), shown))
    };
    if !page.order.is_empty() {
        candidates = page.sorted(candidates, row);
    }
    Ok(page.respond(reader, of, candidates.iter().filter_map(row)))
}

/// The [`weight`] of all that a list looks at. It stops counting at `most`.
pub fn cost(
    reader: Reader<'_>,
    of: &Collection,
    under: Option<(Tenant, Id)>,
    most: usize,
) -> usize {
    let (tenants, under) = match under {
        Some((tenant, id)) => (Some(vec![tenant]), Some(id)),
        None => (sources(reader, of), None),
    };
    let is_sorted = !reader.request.query.all("sort_key").is_empty();
    let Some(tenants) = tenants.filter(|_| !is_sorted) else { return most };
    // Each term is compared with each row, and may be with each of its tags or addresses.
    let values = reader.request.query.iter().flat_map(|(_, values)| values);
    let terms: usize = values.map(|value| value.split(',').count()).sum();
    let mut total = 0;
    for tenant in &tenants {
        for id in ids(reader, of, tenant, under, most) {
            total += weight(of, tenant, id, most) * (1 + terms / TERMS_PER_WEIGHT);
            if total >= most {
                return most;
            }
        }
    }
    total
}

/// A short list that takes only filters and `fields`.
pub fn plain(query: &Query, name: &str, items: Vec<Value>) -> Result<Response> {
    let filters = Filters::parse(query, |_| true)?;
    let items = items.into_iter().filter(|item| filters.accept(item));
    Ok(Response::list(200, name, items.map(|item| to_json(&query.select(item))), None))
}

/// A filter's values, unless one is empty: that asks for what has no value, which no index lists.
fn narrowing<'a>(query: &'a Query, name: &str) -> Option<&'a [String]> {
    Some(query.all(name)).filter(|values| !values.is_empty() && !values.contains(&String::new()))
}

/// The tenants that can hold a match, in order of id. `None` if any can.
fn sources(reader: Reader<'_>, of: &Collection) -> Option<Vec<Tenant>> {
    let (caller, query) = (&reader.request.caller, &reader.request.query);
    let given = |names: &[&str]| names.iter().find_map(|name| narrowing(query, name));
    let tenants: Vec<_> = if !caller.is_admin() {
        let shows_external = matches!(of.kind, Kind::Network | Kind::Subnet);
        let others = if shows_external { reader.cloud.external_tenants() } else { Vec::new() };
        others.into_iter().chain([reader.project(&caller.project)]).collect()
    } else if let Some(projects) = given(&["project_id", "tenant_id"]) {
        projects.iter().map(|project| reader.project(project)).collect()
    } else if let Some(ids) = given(&NEIGHBOURS) {
        ids.iter().filter_map(|id| reader.owner(id)).collect()
    } else {
        return None;
    };
    Some(in_order(tenants))
}

fn every_tenant(reader: Reader<'_>) -> Vec<Tenant> {
    let own = reader.project(&reader.request.caller.project);
    in_order(reader.cloud.tenants().into_iter().chain([own]).collect())
}

fn in_order(tenants: Vec<Tenant>) -> Vec<Tenant> {
    let mut by_id: BTreeMap<_, _> = tenants.into_iter().map(|t| (t.id(), t)).collect();
    by_id.remove(&TenantId::FLEET);
    by_id.into_values().collect()
}

/// The ids within `tenant` that can match, in order. An index narrows them where one serves;
/// the filters still decide. If there are more than `most`, some may be left out.
fn ids(
    reader: Reader<'_>,
    of: &Collection,
    tenant: &Tenant,
    under: Option<Id>,
    most: usize,
) -> Vec<Id> {
    let (caller, query) = (&reader.request.caller, &reader.request.query);
    let local = |name| query.all(name).iter().filter_map(|id| directory::locate_in(tenant, id));
    let naming = |id| tenant.ids(Key::Names(id, of.kind)).take(most);
    let by_text = |name, key: fn(&str) -> Key| -> Vec<Id> {
        let keys: BTreeSet<_> = query.all(name).iter().map(|text| key(text)).collect();
        keys.into_iter().flat_map(|key| tenant.ids(key)).take(most).collect()
    };
    let narrows = |name: &&str| narrowing(query, name).is_some();
    let mut ids: Vec<Id> = if let Some(parent) = under {
        naming(parent).collect()
    } else if !sees_all_of(caller, tenant) {
        let networks = tenant.ids(Key::External);
        let ids = networks.flat_map(|network| naming(network).chain([network]));
        ids.filter(|&id| authorize(caller, tenant, id, Operation::See).is_ok()).collect()
    } else if narrows(&"id") {
        local("id").collect()
    } else if narrows(&"device_id") {
        by_text("device_id", Key::device)
    } else if narrows(&"binding:host_id") {
        by_text("binding:host_id", Key::host_name)
    } else if narrows(&"name") {
        by_text("name", Key::named)
    } else if let Some(parent) = of.parent.filter(narrows) {
        local(parent).flat_map(naming).collect()
    } else {
        return tenant.ids(Key::Kind(of.kind)).take(most).collect();
    };
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// The order and the part of a list that was asked for.
struct Page<'a> {
    /// Each sort key, and whether it descends.
    order: Vec<(&'a str, bool)>,
    limit: Option<usize>,
    /// The row that the page starts after.
    marker: Option<Row>,
    backwards: bool,
}

impl<'a> Page<'a> {
    fn parse(reader: Reader<'a>, of: &'static Collection) -> Result<Self> {
        let query = &reader.request.query;
        let limit = query.last("limit").map(str::parse).transpose();
        let limit =
            limit.map_err(|_| Error::invalid("limit", "It must be an integer, 0 or more"))?;
        let backwards = query.last("page_reverse").is_some_and(|v| v.eq_ignore_ascii_case("true"));
        let order = read_order(query, of)?;
        let marker = query.last("marker").map(|id| read_marker(reader, of, id, order.is_empty()));
        Ok(Self { order, limit: limit.filter(|&n| n > 0), marker: marker.transpose()?, backwards })
    }

    /// The candidates that have a row after the marker, in the direction of travel. A rendered row
    /// takes ten times the memory of its JSON, so only its sort keys are kept.
    fn sorted<C>(&self, candidates: Vec<C>, row: impl Fn(&C) -> Option<Row>) -> Vec<C> {
        type Place = (Vec<Value>, ObjectRef);
        let place = |(id, shown): &Row| -> Place {
            let values = self.order.iter().map(|&(key, _)| &shown[key]);
            let is_ordered = |value: &Value| !(value.is_array() || value.is_object());
            (values.map(|it| if is_ordered(it) { it.clone() } else { Value::Null }).collect(), *id)
        };
        let compare = |a: &Place, b: &Place| {
            let mut by_keys = self.order.iter().zip(a.0.iter().zip(&b.0)).map(|(key, (a, b))| {
                if key.1 { filter::compare(b, a) } else { filter::compare(a, b) }
            });
            let order = by_keys.find(|order| order.is_ne()).unwrap_or(a.1.cmp(&b.1));
            if self.backwards { order.reverse() } else { order }
        };
        let marker = self.marker.as_ref().map(place);
        let mut placed: Vec<_> = (candidates.into_iter())
            .filter_map(|candidate| Some((place(&row(&candidate)?), candidate)))
            .filter(|(place, _)| {
                marker.as_ref().is_none_or(|marker| compare(place, marker).is_gt())
            })
            .collect();
        placed.sort_by(|a, b| compare(&a.0, &b.0));
        placed.into_iter().map(|(_, candidate)| candidate).collect()
    }

    fn respond(
        &self,
        reader: Reader<'_>,
        of: &Collection,
        mut rows: impl Iterator<Item = Row>,
    ) -> Response {
        let is_admin = reader.request.caller.is_admin();
        let max_bytes = if is_admin { ADMINS_PAGE_BYTES } else { MEMBERS_PAGE_BYTES };
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && self.limit.is_none_or(|limit| page.len() < limit)
            && let Some((id, shown)) = rows.next()
        {
            let json = to_json(&reader.request.query.select(shown));
            bytes += json.len();
            page.push((id, json));
        }
        let more = rows.next().is_some();
        if self.backwards {
            page.reverse();
        }
        let came_from = self.marker.is_some();
        let (has_next, has_previous) =
            if self.backwards { (came_from, more) } else { (more, came_from) };
        let next = page.last().filter(|_| has_next).map(|row| link(reader, of, "next", row.0));
        let previous =
            page.first().filter(|_| has_previous).map(|row| link(reader, of, "previous", row.0));
        let is_paged = self.limit.is_some() || self.backwards || more;
        let links = is_paged.then(|| next.into_iter().chain(previous).collect());
        Response::list(200, of.plural, page.into_iter().map(|(_, json)| json), links)
    }
}

fn read_order<'a>(query: &'a Query, of: &Collection) -> Result<Vec<(&'a str, bool)>> {
    let (keys, directions) = (query.all("sort_key"), query.all("sort_dir"));
    if !directions.is_empty() && directions.len() != keys.len() {
        return Err(Error::invalid(
            "sort_dir",
            "The number of sort_keys and sort_dirs must be same",
        ));
    }
    let read = |(at, key): (usize, &'a String)| {
        if !of.has_attribute(key) {
            return Err(Error::invalid("sort_key", format!("'{}' is no attribute", excerpt(key))));
        }
        match directions.get(at).map_or("asc", String::as_str) {
            "asc" => Ok((key.as_str(), false)),
            "desc" => Ok((key.as_str(), true)),
            _ => Err(Error::invalid("sort_dir", "It must be asc or desc")),
        }
    };
    let mut order: Vec<_> = keys.iter().enumerate().map(read).collect::<Result<_>>()?;
    // A key that is given again decides nothing, and would be kept again for every row.
    let mut seen = BTreeSet::new();
    order.retain(|&(key, _)| seen.insert(key));
    Ok(order)
}

/// In the default order a marker's id is its place, so it may have been deleted meanwhile.
fn read_marker(reader: Reader<'_>, of: &'static Collection, id: &str, by_id: bool) -> Result<Row> {
    let place = directory::locate(id).ok_or_else(|| of.not_found(id))?;
    if by_id {
        return Ok((place, Value::Null));
    }
    let (tenant, id) = reader.find(&Item { collection: of, id: id.to_owned() })?;
    Ok((place, of.render(reader.view(&tenant), id).unwrap_or_default()))
}

fn link(reader: Reader<'_>, of: &Collection, relation: &str, marker: ObjectRef) -> Value {
    let under = match &reader.request.route {
        Route::Collection(_, Some(parent)) => {
            format!("{}/{}/", parent.collection.path, parent.id)
        }
        _ => String::new(),
    };
    let query = reader.request.query.for_page(&marker.uuid().to_string(), relation == "previous");
    let href = format!("{}/v2.0/{under}{}?{query}", reader.cloud.base_url(), of.path);
    json!({"rel": relation, "href": href})
}
