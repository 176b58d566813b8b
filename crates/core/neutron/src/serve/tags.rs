//! `/RESOURCES/ID/tags`.

use serde_json::{Value, json};

use super::Request;
use crate::{
    Error, Response,
    http::{Field, Method, Result, excerpt},
};

/// As in Neutron.
pub const MAX_TAGS: usize = 50;

/// Octavia has no limit.
pub const MAX_BALANCER_TAGS: usize = 256;

pub fn read(tags: &[String], tag: Option<&String>) -> Result<Response> {
    match tag {
        Some(tag) if tags.contains(tag) => Ok(Response::empty(204)),
        Some(tag) => Err(not_found(tag)),
        None => Ok(Response::json(200, &json!({"tags": tags}))),
    }
}

pub fn write(request: &Request, tags: &mut Vec<String>, tag: Option<&String>) -> Result<Response> {
    let listed = || read_list(request.body().only(&["tags"])?.require("tags")?, MAX_TAGS);
    match (tag, request.method) {
        (None, Method::Put) => *tags = listed()?,
        (None, Method::Post) => add(tags, listed()?)?,
        (None, Method::Delete) => tags.clear(),
        (Some(tag), Method::Put) => {
            add(tags, vec![Field { name: "tag", value: &Value::from(tag.as_str()) }.text()?])?;
            return Ok(Response::json(201, &Value::Null));
        }
        (Some(tag), Method::Delete) => {
            tags.remove(tags.binary_search(tag).map_err(|_| not_found(tag))?);
        }
        _ => return Err(Error::no_such_method()),
    }
    if request.method == Method::Delete { Ok(Response::empty(204)) } else { read(tags, tag) }
}

pub fn read_list(field: Field<'_>, most: usize) -> Result<Vec<String>> {
    let mut tags = field.set(most, |tag| tag.str().map(str::to_owned))?;
    tags.sort_unstable();
    Ok(tags)
}

fn add(tags: &mut Vec<String>, more: Vec<String>) -> Result<()> {
    tags.extend(more);
    tags.sort_unstable();
    tags.dedup();
    if tags.len() > MAX_TAGS {
        return Err(Error::invalid("tags", format!("A resource may have at most {MAX_TAGS}")));
    }
    Ok(())
}

fn not_found(tag: &str) -> Error {
    Error::new(404, "TagNotFound", format!("Tag {} could not be found.", excerpt(tag)))
}
