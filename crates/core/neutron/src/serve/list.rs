//! Lists: which resources to look at.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use meshgate_model::{Id, ObjectRef, TenantId};
use serde_json::Value;

use super::{
    Request,
    filter::Filters,
    page::{Page, Row},
    read::{Reader, weight},
    route::{Item, Route},
};
use crate::{
    Response, Tenant,
    access::{Operation, authorize, sees_all_of},
    directory,
    http::{Query, Result, to_json},
    resources::{Collection, provider, public},
    state::{EVERYONE, Key, Kind, Policy, implied},
};

/// Filters whose values are ids within the listed resource's own tenant.
const NEIGHBOURS: [&str; 6] =
    ["id", "object_id", "network_id", "security_group_id", "port_id", "router_id"];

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

/// Lists a collection, or the part of it that is `under` another resource.
pub fn read(
    reader: Reader<'_>,
    of: &'static Collection,
    under: Option<(Tenant, Id)>,
) -> Result<Response> {
    let query = &reader.request.query;
    let filters = Filters::parse(query, of.is_octavias(), |name| of.has_attribute(name))?;
    let page = Page::parse(
        query,
        |name| of.has_attribute(name),
        |id, by_id| match read_marker(reader, of, id, by_id) {
            Err(_) if IGNORE_UNKNOWN_MARKERS.contains(&of.kind) => Ok(None),
            found => found.map(Some),
        },
    )?;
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
        let is_merged = has_several_owners(reader, &tenants, of);
        let place = |&(tenant, id): &(&Tenant, Id)| {
            let common = is_merged.then(|| tenant.resource(id)?.common()).flatten();
            (common.map_or(0, |it| it.created_at), tenant.object_ref(id))
        };
        let marker = page.marker.as_ref().map(|&(at, _)| match is_merged {
            true => (age_of_marker(&tenants, of, at, page.backwards), at),
            false => (0, at),
        });
        let onwards = if page.backwards { Ordering::Less } else { Ordering::Greater };
        candidates.retain(|it| marker.is_none_or(|marker| place(it).cmp(&marker) == onwards));
        if is_merged {
            candidates.sort_by_cached_key(place);
        }
        if page.backwards {
            candidates.reverse();
        }
    }
    // As in Neutron, a member may filter by these, although only an admin is shown them.
    let by_provider = query.iter().any(|(name, _)| name.starts_with("provider:"));
    let row = |&(tenant, id): &(&Tenant, Id)| {
        let shown = of.render(reader.view(tenant), id)?;
        let unshown = by_provider.then(|| tenant.get(id).map(provider::show)).flatten();
        let fits = filters.accept_with(&shown, &unshown.unwrap_or_default());
        fits.then(|| (tenant.object_ref(id), shown))
    };
    if !page.order.is_empty() {
        candidates = page.sorted(candidates, row);
    }
    let path = match &reader.request.route {
        Route::Collection(_, Some(under)) => {
            format!("{}/{}/{}", under.collection.path, under.id, of.path)
        }
        _ => of.path.to_owned(),
    };
    Ok(page.respond(reader, &path, of.plural, candidates.iter().filter_map(row)))
}

/// Whether a project has some of this kind in another's tenant. Ids give their order only within one.
fn has_several_owners(reader: Reader<'_>, tenants: &[Tenant], of: &Collection) -> bool {
    let Request { caller, query, .. } = reader.request;
    let own = Some(&caller.project).filter(|_| !caller.is_admin());
    let mut projects = query.all("project_id").iter().chain(query.all("tenant_id")).chain(own);
    projects.any(|project| {
        let guest = directory::tenant_id(project);
        tenants
            .iter()
            .filter_map(|it| it.guests.get(&guest))
            .any(|it| it.counts[of.kind as usize] > 0)
    })
}

/// When a marker was created. For one that is gone, a time from which a page skips no row: that of its neighbour.
fn age_of_marker(tenants: &[Tenant], of: &Collection, marker: ObjectRef, backwards: bool) -> u64 {
    let neighbour = |tenant: &Tenant| {
        let mut ids = tenant.ids(Key::Kind(of.kind));
        let id = match tenant.resource(marker.id) {
            Some(_) => marker.id,
            None if backwards => ids.find(|&it| it > marker.id)?,
            None => ids.rfind(|&it| it < marker.id)?,
        };
        Some(tenant.resource(id)?.common()?.created_at)
    };
    let own = tenants.iter().find(|it| it.id() == marker.tenant);
    own.and_then(neighbour).unwrap_or(if backwards { u64::MAX } else { 0 })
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
    let filters = Filters::parse(query, false, |_| true)?;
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
    let tenants: Vec<_> = if of.kind == Kind::DefaultRule {
        vec![reader.project(directory::CLOUD_PROJECT)]
    } else if !caller.is_admin() {
        let is_shareable = matches!(
            of.kind,
            Kind::Network
                | Kind::Subnet
                | Kind::SubnetPool
                | Kind::AddressScope
                | Kind::Group
                | Kind::AddressGroup
                | Kind::QosPolicy
        );
        let others = if is_shareable { reader.cloud.external_tenants() } else { Vec::new() };
        others.into_iter().chain(tenants_of(reader, &caller.project)).collect()
    } else if let Some(projects) = given(&["project_id", "tenant_id"]) {
        projects.iter().flat_map(|project| tenants_of(reader, project)).collect()
    } else if let Some(ids) = given(&NEIGHBOURS) {
        let owners = Vec::from_iter(ids.iter().filter_map(|id| reader.owner(id)));
        // These are in their own projects' tenants, wherever their port or network is.
        let may_be_elsewhere = match of.kind {
            Kind::FloatingIp => owners.iter().any(|it| !it.guests.is_empty()),
            Kind::Port => names_external(reader),
            _ => false,
        };
        Some(owners).filter(|_| !may_be_elsewhere || given(&["id"]).is_some())?
    } else {
        return None;
    };
    Some(in_order(tenants))
}

/// A project's own tenant, and those that hold something of it or share something with it.
fn tenants_of(reader: Reader<'_>, project: &str) -> impl Iterator<Item = Tenant> + use<> {
    let own = reader.project(project);
    reader.cloud.tenants_concerning(own.id()).into_iter().chain([own])
}

/// Whether the filter `network_id` names an external network.
fn names_external(reader: Reader<'_>) -> bool {
    let networks = reader.request.query.all("network_id").iter();
    networks.filter_map(|it| directory::locate(reader.cloud, it)).any(|at| {
        reader.cloud.tenant(at.tenant).is_some_and(|owner| public::is_external(&owner, at.id))
    })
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
    let sees = |&id: &Id| authorize(caller, tenant, id, Operation::See).is_ok();
    let of_projects = |projects: &[String]| -> Vec<Id> {
        let guests = projects.iter().map(|it| Key::Guest(directory::tenant_id(it)));
        guests.flat_map(|key| tenant.ids(key)).take(most).collect()
    };
    let projects = ["project_id", "tenant_id"].iter().find_map(|name| narrowing(query, name));
    let is_guest = !caller.is_admin()
        && tenant.head().project != caller.project
        && of.kind != Kind::DefaultRule;
    let service_ports = || {
        let ids = tenant
            .ids(Key::Kind(Kind::ServicePort))
            .take_while(|_| of.kind == Kind::Port && caller.is_admin());
        ids.take(most)
    };
    let mut ids: Vec<Id> = if let Some(parent) = under {
        naming(parent).collect()
    } else if narrows(&"id") {
        local("id").collect()
    } else if narrows(&"device_id") {
        let mut ids = by_text("device_id", Key::device);
        ids.extend(local("device_id").map(implied::counterpart));
        ids
    } else if is_guest {
        let targets =
            [EVERYONE, &caller.project].map(|it| Key::SharedWith(directory::tenant_id(it)));
        let policies = targets.into_iter().flat_map(|key| tenant.find::<Policy>(key));
        let has_parts = of.kind == Kind::Subnet;
        let shared = policies
            .flat_map(|(_, it)| naming(it.resource).take_while(|_| has_parts).chain([it.resource]));
        let own = of.may_be_guests().then(|| of_projects(std::slice::from_ref(&caller.project)));
        shared.take(most).chain(own.into_iter().flatten()).collect()
    } else if let Some(guests) = projects.filter(|it| !it.contains(&tenant.head().project)) {
        of_projects(guests)
    } else if narrows(&"binding:host_id") {
        by_text("binding:host_id", Key::host_name)
    } else if narrows(&"name") {
        by_text("name", Key::named)
    } else if let Some(parent) = of.parent.filter(narrows) {
        let is_external = names_external(reader);
        let remote = query.all(parent).iter().filter_map(|it| directory::locate(reader.cloud, it));
        let remote = remote
            .filter(|_| of.kind == Kind::FloatingIp)
            .flat_map(|it| tenant.ids(Key::PartOf(it)));
        local(parent)
            .flat_map(naming)
            .chain(remote)
            .chain(service_ports().take_while(|_| is_external))
            .collect()
    } else {
        tenant.ids(Key::Kind(of.kind)).take(most).chain(service_ports()).collect()
    };
    let sees_all = sees_all_of(caller, tenant, of.kind);
    ids.retain(|id| sees_all && !implied::is_counterpart(*id) || sees(id));
    ids.sort_unstable();
    ids.dedup();
    ids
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
