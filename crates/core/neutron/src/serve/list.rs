//! Lists. [`select`] says which resources to look at, [`Order`] in which order, and [`Page`] how many.

use std::collections::BTreeSet;

use meshgate_model::ObjectRef;
use serde_json::Value;

use super::{
    filter::Filters,
    order::{Order, SortKey, Tenants},
    page::{DefaultOrder, Page, Row, created_at},
    read::{COSTLY_WEIGHT, Reader, weight},
    route::{Item, Route},
    select::{self, Selection, Selector},
};
use crate::{
    Response, Tenant,
    access::{Operation, authorize},
    catalog::{self, Column, Place, place_of},
    directory,
    http::{MARKER_TIME, Query, Result, to_json},
    resources::{Collection, provider},
    state::Kind,
};

/// Neutron begins these lists anew at a marker that the caller cannot see. Others give 404.
const IGNORE_UNKNOWN_MARKERS: [Kind; 11] = [
    Kind::AddressGroup,
    Kind::AddressScope,
    Kind::FloatingIp,
    Kind::Group,
    Kind::Log,
    Kind::Policy,
    Kind::QosPolicy,
    Kind::Rule,
    Kind::Subnet,
    Kind::SubnetPool,
    Kind::Trunk,
];

/// Filtering a row by so many values costs about as much as showing it.
const TERMS_PER_WEIGHT: usize = 32;
/// So do this many leaps in the catalog.
const LEAPS_PER_WEIGHT: usize = 16;

fn filters<'a>(query: &'a Query, of: &Collection) -> Result<Filters<'a>> {
    Filters::parse(query, of.is_octavias(), |name| of.has_attribute(name))
}

/// Lists a collection, or the part of it that is `under` another resource.
pub fn read(
    reader: Reader<'_>,
    of: &'static Collection,
    under: Option<ObjectRef>,
) -> Result<Response> {
    let (caller, query) = (&reader.request.caller, &reader.request.query);
    let filters = filters(query, of)?;
    let mut page = Page::parse(
        query,
        |name| of.has_attribute(name),
        |id, by_id| match read_marker(reader, of, id, by_id) {
            Err(_) if IGNORE_UNKNOWN_MARKERS.contains(&of.kind) => Ok(None),
            found => found.map(Some),
        },
    )?;
    let is_default = page.order.is_empty() && under.is_none();
    let age = if is_default { choose_default_order(reader, of, &mut page) } else { None };
    let catalog = &select::catalog(reader, of);
    let selector = Selector { reader, of, catalog };
    let (tenants, matches) = (&Tenants::new(selector), selector.select(&filters, under).matches);

    // As in Neutron, a member may filter by these, although only an admin is shown them.
    let by_provider = query.iter().any(|(name, _)| name.starts_with("provider:"));
    let labels = query.attributes().filter(|all| all.iter().all(|it| of.is_label(it)));
    let row = |&place: &Place| {
        let (tenant, id) = tenants.of(place)?;
        authorize(caller, &tenant, id, Operation::See).ok()?;
        let brief = labels.as_ref().and_then(|it| of.render_labels(&tenant, id, it));
        let shown = brief.or_else(|| of.render(reader.view(&tenant), id))?;
        let unshown = by_provider.then(|| tenant.get(id).map(provider::show)).flatten();
        let fits = filters.accept_with(&shown, &unshown.unwrap_or_default());
        fits.then(|| (tenant.object_ref(id), shown))
    };

    let marker = page.marker.as_ref().map(|it| it.0);
    let sort_key = |&(name, descends): &(&str, bool)| {
        let (column, at) = (selector.column(name)?, marker.and_then(|it| tenants.of(place_of(it))));
        let marker = at.map(|(tenant, id)| catalog::value_of(&tenant, id, column));
        Some(SortKey { column, descends, marker: marker.unwrap_or_default() })
    };
    let mut keys = Vec::from_iter(page.order.iter().map_while(sort_key));
    let by_rows = |places| page.sorted(places, row);
    let by_rows = (keys.len() < page.order.len()).then_some(&by_rows as _);
    keys.extend(age);
    let order =
        Order { tenants, keys, by_rows, marker: marker.map(place_of), backwards: page.backwards };
    let rows = order.of(selector.search(&filters, matches)).filter_map(|it| row(&it));
    let path = match &reader.request.route {
        Route::Collection(_, Some(under)) => {
            format!("{}/{}/{}", under.collection.path, under.id, of.path)
        }
        _ => of.path.to_owned(),
    };
    Ok(page.respond(reader, &path, of.plural, rows))
}

/// The projects whose resources are listed, if some of this kind may be in other projects' tenants.
fn possible_guests<'a>(reader: Reader<'a>, of: &Collection) -> BTreeSet<&'a String> {
    let caller = &reader.request.caller;
    match caller.is_admin() {
        _ if !of.may_be_guests() => BTreeSet::new(),
        true => select::named_projects(reader).collect(),
        false => BTreeSet::from([&caller.project]),
    }
}

/// Ids give the order of age only within one tenant. So a project that has some of this kind in another's is listed by
/// `created_at`. A later page has the order that its link says.
fn is_by_age(reader: Reader<'_>, of: &Collection) -> bool {
    let linked = reader.request.query.last(MARKER_TIME).map(|it| !it.ends_with('@'));
    possible_guests(reader, of).into_iter().any(|project| {
        let guest = directory::tenant_id(project);
        let has_any =
            |it: Tenant| it.guests.get(&guest).is_some_and(|it| it.counts[of.kind as usize] > 0);
        linked.unwrap_or_else(|| select::tenants_of(reader, project).any(has_any))
    })
}

/// Returns the key of that order, unless it is that of places. A page whose marker is gone begins anew, unless its place
/// in the last page's order is known.
fn choose_default_order(
    reader: Reader<'_>,
    of: &Collection,
    page: &mut Page<'_>,
) -> Option<SortKey> {
    let projects = possible_guests(reader, of);
    let home = directory::tenant_id(projects.first()?);
    page.default_order =
        if is_by_age(reader, of) { DefaultOrder::Age } else { DefaultOrder::PlaceForNow };
    let (marker, link) =
        (page.marker.as_ref().map(|it| it.0), reader.request.query.last(MARKER_TIME));
    let linked = |marker| {
        let (id, time) = link?.split_once('@')?;
        time.parse().ok().filter(|_| directory::locate(reader.cloud, id) == Some(marker))
    };
    let age = marker.and_then(|it| created_at(reader, it).or_else(|| linked(it)));
    // Without a link, a marker in another tenant may have been the last reason for the order of age.
    let needs_age = page.default_order == DefaultOrder::Age
        || link.is_none() && (projects.len() > 1 || marker.is_some_and(|it| it.tenant != home));
    page.marker.take_if(|_| needs_age && age.is_none());
    let marker = age.unwrap_or_default().to_be_bytes()[..].into();
    (page.default_order == DefaultOrder::Age).then_some(SortKey {
        column: Column::CreatedAt,
        descends: false,
        marker,
    })
}

/// The [`weight`] of all that a list looks at. It stops counting at `most`.
pub fn cost(reader: Reader<'_>, of: &Collection, under: Option<ObjectRef>, most: usize) -> usize {
    let query = &reader.request.query;
    let Ok(filters) = filters(query, of) else { return 0 };
    let catalog = &select::catalog(reader, of);
    let selector = Selector { reader, of, catalog };
    let (tenants, Selection { matches, is_exact }) =
        (Tenants::new(selector), selector.select(&filters, under));
    // Only the first rows of the plain order are cheap to find. For any other page they are an estimate, which must
    // not let it run among the writes.
    let is_indexed = is_exact && query.filled("sort_key").all(|it| selector.column(it).is_some());
    let is_plain = ["sort_key", "marker", "page_reverse"].iter().all(|it| query.last(it).is_none())
        && !is_by_age(reader, of);
    let limit = query.last("limit").and_then(|it| it.parse::<usize>().ok()).filter(|&it| it > 0);
    let rows = limit.filter(|_| is_indexed && (is_plain || most > COSTLY_WEIGHT));
    // Each term is compared with each row, and may be with each of its tags or addresses.
    let values = query.iter().flat_map(|(_, values)| values);
    let terms: usize = values.map(|value| value.split(',').count()).sum();
    let (mut places, mut total) = (matches.after(None, false), 0);
    places.leaps = most * LEAPS_PER_WEIGHT / (1 + terms / TERMS_PER_WEIGHT);
    for place in places.by_ref().take(rows.map_or(most, |it| it.saturating_add(1))) {
        let own = tenants.of(place).map_or(1, |(tenant, id)| weight(of, &tenant, id, most));
        total += own * (1 + terms / TERMS_PER_WEIGHT);
        if total >= most {
            return most;
        }
    }
    if places.leaps == 0 { most } else { total }
}

/// A short list that takes only filters and `fields`.
pub fn plain(query: &Query, name: &str, items: Vec<Value>) -> Result<Response> {
    let filters = Filters::parse(query, false, |_| true)?;
    let items = items.into_iter().filter(|item| filters.accept(item));
    Ok(Response::list(200, name, items.map(|item| to_json(&query.select(item))), None))
}

/// In the default order a marker's id is its place, so it may have been deleted meanwhile.
fn read_marker(reader: Reader<'_>, of: &'static Collection, id: &str, by_id: bool) -> Result<Row> {
    let mut markers = reader.request.query.all("marker").iter().rev();
    let place = markers
        .find_map(|it| directory::locate(reader.cloud, it))
        .ok_or_else(|| of.not_found(id))?;
    if by_id {
        return Ok((place, Value::Null));
    }
    let (tenant, id) = reader.find(&Item { collection: of, id: id.to_owned() })?;
    Ok((place, of.render(reader.view(&tenant), id).unwrap_or_default()))
}
