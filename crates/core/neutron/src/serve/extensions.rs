//! `/extensions`. Clients choose how to work by this list, so it has only what Meshgate does.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::{
    Error, Response,
    http::{Result, excerpt},
    resources::{COLLECTIONS, Extension},
    services::SERVICES,
};

/// Those that `serve` itself provides.
const SHARED: &[Extension] = &[
    ("empty-string-filtering", "Filters for an empty attribute"),
    ("filter-validation", "An unknown filter is refused"),
    ("pagination", "Lists in pages"),
    ("project-id", "The project_id attribute"),
    ("quota-check-limit", "A new quota can be checked against what is in use"),
    ("quota_details", "Quotas with what is in use"),
    ("quotas", "Quotas"),
    ("revision-if-match", "If-Match on revision_number"),
    ("sort-key-validation", "An unknown sort key is refused"),
    ("sorting", "Sorted lists"),
    ("standard-attr-description", "Descriptions"),
    ("standard-attr-revisions", "Revision numbers"),
    ("standard-attr-tag", "Tags"),
    ("standard-attr-timestamp", "Times of creation and update"),
    ("tag-creation", "Tags added by POST"),
];

/// In order of alias.
fn all() -> BTreeSet<&'static Extension> {
    let collections = COLLECTIONS.iter().flat_map(|it| it.extensions);
    let services = SERVICES.iter().flat_map(|it| it.extensions);
    SHARED.iter().chain(collections).chain(services).collect()
}

pub fn read(alias: Option<&str>) -> Result<Response> {
    let Some(alias) = alias else {
        return Ok(Response::wrapping(200, "extensions", all().into_iter().map(show).collect()));
    };
    let found = all().into_iter().find(|extension| extension.0 == alias).ok_or_else(|| {
        let message = format!("Extension with alias {} does not exist.", excerpt(alias));
        Error::new(404, "ExtensionNotFound", message)
    })?;
    Ok(Response::wrapping(200, "extension", show(found)))
}

fn show(&(alias, description): &Extension) -> Value {
    json!({
        "alias": alias,
        "description": description,
        "links": [],
        "name": description,
        "updated": "2027-01-01T00:00:00Z",
    })
}
