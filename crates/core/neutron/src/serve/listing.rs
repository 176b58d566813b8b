//! Filters, sorts and pages a service's list.

use super::{filter::Filters, page::Page, read::Reader};
use crate::{
    Error, Response,
    http::{Result, excerpt},
    services::{Asked, Listing},
};

pub fn read(reader: Reader<'_>, path: &str, of: &Listing, asked: Asked<'_>) -> Result<Response> {
    let is_shown = |name: &str| of.attributes.contains(&name);
    let filters =
        Filters::parse(asked.query, false, |name| is_shown(name) || of.hidden.contains(&name))?;
    let mut rows = (of.rows)(asked);
    let page = Page::parse(asked.query, is_shown, |marker, _| {
        let uuid = marker.parse().ok();
        let row = rows.iter().find(|row| Some(asked.cloud.uuid(row.0)) == uuid);
        row.cloned().map(Some).ok_or_else(|| {
            Error::new(
                404,
                "HTTPNotFound",
                format!("Marker {} could not be found.", excerpt(marker)),
            )
        })
    })?;
    rows.retain(|(_, shown)| filters.accept(shown));
    for shown in rows.iter_mut().filter_map(|row| row.1.as_object_mut()) {
        shown.retain(|name, _| !of.hidden.contains(&name.as_str()));
    }
    let rows = page.sorted(rows, |row| Some(row.clone()));
    Ok(page.respond(reader, path, of.plural, rows.into_iter()))
}
