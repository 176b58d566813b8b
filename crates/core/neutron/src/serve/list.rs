//! Lists: which resources to look at, in what order, and which page of them.

use std::{cmp::Ordering, collections::BTreeMap};

use meshgate_model::{Id, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{
    filter::{self, Filters},
    read::Reader,
    route::{Item, Route},
};
use crate::{
    Error, Response, Tenant,
    http::{Query, Result, excerpt},
    resources::{Collection, public},
    state::{Key, Kind},
};

/// Filters whose values are ids within the listed resource's own tenant.
const NEIGHBOURS: [&str; 5] = ["id", "network_id", "security_group_id", "port_id", "router_id"];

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
        None => (sources(reader, of), None),
    };
    let mut candidates: Vec<(&Tenant, Id)> = (tenants.iter())
        .flat_map(|tenant| ids(reader, of, tenant, under).into_iter().map(move |id| (tenant, id)))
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
    let rows = (candidates.into_iter())
        .filter_map(|(t, id)| Some((t.object_ref(id), of.render(reader.view(t), id)?)))
        .filter(|(_, shown)| filters.accept(shown));
    Ok(if page.order.is_empty() {
        page.respond(reader, of, rows)
    } else {
        page.respond(reader, of, page.sorted(rows.collect()).into_iter())
    })
}

/// A short list that takes only filters and `fields`.
pub fn plain(query: &Query, name: &str, items: Vec<Value>) -> Result<Response> {
    let filters = Filters::parse(query, |_| true)?;
    let items = items.into_iter().filter(|item| filters.accept(item));
    Ok(Response::list(200, name, items.map(|item| query.select(item)), None))
}

/// A filter's values, unless one is empty: that asks for what has no value, which no index lists.
fn narrowing<'a>(query: &'a Query, name: &str) -> Option<&'a [String]> {
    Some(query.all(name)).filter(|values| !values.is_empty() && !values.contains(&String::new()))
}

/// The tenants that can hold a match, in order of id.
fn sources(reader: Reader<'_>, of: &Collection) -> Vec<Tenant> {
    let (caller, query) = (&reader.request.caller, &reader.request.query);
    let given = |names: &[&str]| names.iter().find_map(|name| narrowing(query, name));
    let own = reader.project(&caller.project);
    let tenants: Vec<_> = if !caller.is_admin() {
        let shows_external = matches!(of.kind, Kind::Network | Kind::Subnet);
        let others = if shows_external { reader.cloud.external_tenants() } else { Vec::new() };
        others.into_iter().chain([own]).collect()
    } else if let Some(projects) = given(&["project_id", "tenant_id"]) {
        projects.iter().map(|project| reader.project(project)).collect()
    } else if let Some(ids) = given(&NEIGHBOURS) {
        ids.iter().filter_map(|id| reader.tenant(Collection::parse_id(id)?.tenant)).collect()
    } else {
        reader.cloud.tenants().into_iter().chain([own]).collect()
    };
    let mut by_id: BTreeMap<_, _> = tenants.into_iter().map(|t| (t.id(), t)).collect();
    by_id.remove(&TenantId::FLEET);
    by_id.into_values().collect()
}

/// The ids within `tenant` that can match, in order. An index narrows them where one serves;
/// the filters still decide.
fn ids(reader: Reader<'_>, of: &Collection, tenant: &Tenant, under: Option<Id>) -> Vec<Id> {
    let query = &reader.request.query;
    let local = |name| {
        let refs = query.all(name).iter().filter_map(|text| Collection::parse_id(text));
        refs.filter(|object| object.tenant == tenant.id()).map(|object| object.id)
    };
    let naming = |id| tenant.ids(Key::Names(id, of.kind));
    let by_text = |name, key: fn(&str) -> Key| -> Vec<Id> {
        query.all(name).iter().flat_map(|text| tenant.ids(key(text))).collect()
    };
    let narrows = |name: &&str| narrowing(query, name).is_some();
    let mut ids: Vec<Id> = if let Some(parent) = under {
        naming(parent).collect()
    } else if !reader.sees_all_of(tenant) {
        let networks = tenant.ids(Key::External);
        let ids = networks.flat_map(|network| naming(network).chain([network]));
        ids.filter(|&id| public::is_visible(tenant, id)).collect()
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
        return tenant.ids(Key::Kind(of.kind)).collect();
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

    /// The rows after the marker, in the direction of travel.
    fn sorted(&self, mut rows: Vec<Row>) -> Vec<Row> {
        let compare = |a: &Row, b: &Row| {
            let by_key = |&(key, descends): &(&str, bool)| {
                let order = filter::compare(&a.1[key], &b.1[key]);
                if descends { order.reverse() } else { order }
            };
            let order = self.order.iter().map(by_key).find(|o| o.is_ne()).unwrap_or(a.0.cmp(&b.0));
            if self.backwards { order.reverse() } else { order }
        };
        rows.retain(|row| self.marker.as_ref().is_none_or(|marker| compare(row, marker).is_gt()));
        rows.sort_by(compare);
        rows
    }

    fn respond(
        &self,
        reader: Reader<'_>,
        of: &Collection,
        rows: impl Iterator<Item = Row>,
    ) -> Response {
        let select = |(_, shown): Row| reader.request.query.select(shown);
        if self.limit.is_none() && !self.backwards {
            return Response::list(200, of.plural, rows.map(select), None);
        }
        let limit = self.limit.unwrap_or(usize::MAX);
        let mut rows: Vec<_> = rows.take(limit.saturating_add(1)).collect();
        let more = rows.len() > limit;
        rows.truncate(limit);
        if self.backwards {
            rows.reverse();
        }
        let came_from = self.marker.is_some();
        let (has_next, has_previous) =
            if self.backwards { (came_from, more) } else { (more, came_from) };
        let next = rows.last().filter(|_| has_next).map(|row| link(reader, of, "next", row));
        let previous =
            rows.first().filter(|_| has_previous).map(|row| link(reader, of, "previous", row));
        let links = next.into_iter().chain(previous).collect();
        Response::list(200, of.plural, rows.into_iter().map(select), Some(links))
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
    keys.iter().enumerate().map(read).collect()
}

/// In the default order a marker's id is its place, so it may have been deleted meanwhile.
fn read_marker(reader: Reader<'_>, of: &'static Collection, id: &str, by_id: bool) -> Result<Row> {
    let place = Collection::parse_id(id).ok_or_else(|| of.not_found(id))?;
    if by_id {
        return Ok((place, Value::Null));
    }
    let (tenant, id) = reader.find(&Item { collection: of, id: id.to_owned() })?;
    Ok((place, of.render(reader.view(&tenant), id).unwrap_or_default()))
}

fn link(reader: Reader<'_>, of: &Collection, relation: &str, marker: &Row) -> Value {
    let under = match &reader.request.route {
        Route::Collection(_, Some(parent)) => {
            format!("{}/{}/", parent.collection.path(), parent.id)
        }
        _ => String::new(),
    };
    let query = reader.request.query.for_page(&marker.0.uuid().to_string(), relation == "previous");
    let href = format!("{}/v2.0/{under}{}?{query}", reader.cloud.base_url(), of.path());
    json!({"rel": relation, "href": href})
}
