//! The order of a list, and which page of it is sent.

use std::collections::BTreeSet;

use meshgate_model::{Format, ObjectRef};
use serde_json::{Value, json};

use super::{filter, read::Reader};
use crate::{
    Error, Response,
    access::{Operation, authorize},
    http::{Query, Result, excerpt, to_json},
};

/// A list ends after this many bytes, with a link to the rest, as it does at Neutron's
/// `pagination_max_limit`. A member's is about 50,000 ports.
const MEMBERS_PAGE_BYTES: usize = 64 << 20;
const ADMINS_PAGE_BYTES: usize = 256 << 20;

/// One item that passed the filters, with its place in the default order.
pub type Row = (ObjectRef, Value);

/// The order of a list that asks for none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DefaultOrder {
    /// By tenant and id.
    Place,
    /// The same, for a project that may get a resource in another's tenant before the next page.
    PlaceForNow,
    /// By `created_at`.
    Age,
}

/// The order and the part of a list that was asked for.
pub struct Page<'a> {
    /// Each sort key, and whether it descends.
    pub order: Vec<(&'a str, bool)>,
    limit: Option<usize>,
    /// The row that the page starts after.
    pub marker: Option<Row>,
    pub backwards: bool,
    pub default_order: DefaultOrder,
}

impl<'a> Page<'a> {
    /// `read_marker` is also told whether the order is the default one.
    pub fn parse(
        query: &'a Query,
        is_attribute: impl Fn(&str) -> bool,
        read_marker: impl FnOnce(&str, bool) -> Result<Option<Row>>,
    ) -> Result<Self> {
        let limit = query.last("limit").map(str::parse).transpose();
        let limit =
            limit.map_err(|_| Error::invalid("limit", "It must be an integer, 0 or more"))?;
        let backwards = query.last("page_reverse").is_some_and(|v| v.eq_ignore_ascii_case("true"));
        let order = read_order(query, is_attribute)?;
        let marker = query.last("marker").map(|id| read_marker(id, order.is_empty()));
        let marker = marker.transpose()?.flatten();
        Ok(Self {
            order,
            limit: limit.filter(|&n| n > 0),
            marker,
            backwards,
            default_order: DefaultOrder::Place,
        })
    }

    /// The candidates that have a row after the marker, in the direction of travel. A rendered row
    /// takes ten times the memory of its JSON, so only its sort keys are kept.
    pub fn sorted<C>(&self, candidates: Vec<C>, row: impl Fn(&C) -> Option<Row>) -> Vec<C> {
        type Place = (Vec<Value>, ObjectRef);
        let place = |(id, shown): &Row| -> Place {
            (self.order.iter().map(|&(key, _)| filter::sort_value(key, &shown[key])).collect(), *id)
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

    /// `path` is the list's own, after `/v2.0/`.
    pub fn respond(
        &self,
        reader: Reader<'_>,
        path: &str,
        plural: &str,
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
        // As in Neutron, a full page always links onwards, and every page links back.
        let goes_on = more || self.limit == Some(page.len());
        let (has_next, has_previous) =
            if self.backwards { (true, goes_on) } else { (goes_on, true) };
        let marker = |row: Option<&(ObjectRef, _)>| row.map(|row| row.0);
        let next = has_next.then(|| self.link(reader, path, "next", marker(page.last())));
        let previous =
            has_previous.then(|| self.link(reader, path, "previous", marker(page.first())));
        let is_paged = self.limit.is_some() || more || self.backwards && self.marker.is_some();
        let links = is_paged.then(|| next.into_iter().chain(previous).collect());
        Response::list(200, plural, page.into_iter().map(|(_, json)| json), links)
    }

    fn link(
        &self,
        reader: Reader<'_>,
        path: &str,
        relation: &str,
        marker: Option<ObjectRef>,
    ) -> Value {
        // The last counts. An id of Neutron's has no place once its resource is gone, so Meshgate's own goes before it.
        let mut markers = Vec::from_iter(
            marker
                .into_iter()
                .flat_map(|it| [crate::directory::encode(it), reader.cloud.uuid(it)])
                .map(|it| it.to_string()),
        );
        markers.dedup();
        // A server of an earlier release would take it for a filter.
        let time = marker.filter(|_| reader.cloud.format() >= Format::SIXTH).and_then(|it| {
            let id = crate::directory::encode(it);
            match self.default_order {
                DefaultOrder::Place => None,
                DefaultOrder::PlaceForNow => Some(format!("{id}@")),
                DefaultOrder::Age => Some(format!("{id}@{}", created_at(reader, it)?)),
            }
        });
        let query = reader.request.query.for_page(markers, time, relation == "previous");
        let href = format!("{}/{path}?{query}", reader.cloud.base_url());
        json!({"rel": relation, "href": href})
    }
}

/// `None` if it is gone, or the caller may not see it.
pub fn created_at(reader: Reader<'_>, object: ObjectRef) -> Option<u64> {
    let tenant = reader.cloud.tenant(object.tenant)?;
    authorize(&reader.request.caller, &tenant, object.id, Operation::See).ok()?;
    Some(tenant.resource(object.id)?.common()?.created_at)
}

fn read_order<'a>(
    query: &'a Query,
    is_attribute: impl Fn(&str) -> bool,
) -> Result<Vec<(&'a str, bool)>> {
    let [keys, directions] = ["sort_key", "sort_dir"].map(|it| Vec::from_iter(query.filled(it)));
    if !directions.is_empty() && directions.len() != keys.len() {
        return Err(Error::invalid(
            "sort_dir",
            "The number of sort_keys and sort_dirs must be same",
        ));
    }
    let read = |(at, key): (usize, &'a str)| {
        if !is_attribute(key) {
            return Err(Error::invalid("sort_key", format!("'{}' is no attribute", excerpt(key))));
        }
        match directions.get(at).copied().unwrap_or("asc") {
            "asc" => Ok((key, false)),
            "desc" => Ok((key, true)),
            _ => Err(Error::invalid("sort_dir", "It must be asc or desc")),
        }
    };
    let mut order: Vec<_> = keys.into_iter().enumerate().map(read).collect::<Result<_>>()?;
    // A key that is given again decides nothing, and would be kept again for every row.
    let mut seen = BTreeSet::new();
    order.retain(|&(key, _)| seen.insert(key));
    Ok(order)
}
