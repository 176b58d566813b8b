//! Requests under `/v2.0`.

use std::sync::Arc;

use axum::{
    extract::{self, State},
    http::{header, request::Parts},
};
use meshgate_ledger::{IdempotencyKey, Work, Write};
use meshgate_neutron::{Caller, Error, Request, Role};

use super::{MAX_BODY_BYTES, Reply, discovery::Root, read_body};
use crate::{
    Server,
    engine::{Effort, with_effort},
};

const MAX_KEY_BYTES: usize = 255;
/// A longer body is a bulk request.
const MAX_LIGHT_BYTES: usize = 4 << 10;

pub async fn handle(
    State(server): State<Arc<Server>>,
    request: extract::Request,
) -> Result<Reply, Reply> {
    let (parts, body) = request.into_parts();
    let (method, path) = (parts.method.as_str(), parts.uri.path());
    if !path.starts_with("/v2.0") {
        return Err(Error::no_such_path().into());
    }
    let caller = server.identity.authenticate(&parts.headers).await?;
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let key = idempotency_key(&parts, &caller, &body)?;
    let limited = caller.role != Role::Admin;
    let query = parts.uri.query().unwrap_or_default();
    let if_match = parts.headers.get(header::IF_MATCH).map(|value| value.to_str().unwrap_or("?"));
    let effort = if body.len() > MAX_LIGHT_BYTES { Effort::Heavy } else { Effort::Light };
    let request =
        with_effort(effort, || Request::parse(caller, method, path, query, &body, if_match))?;

    if !request.is_write() {
        let is_list = path.trim_matches('/').split('/').count() == 2;
        let effort = if is_list { Effort::Heavy } else { Effort::Light };
        return Ok(server
            .engine
            .read(&request, &Root::of(&parts, &server).0, effort)
            .await?
            .into());
    }
    // Joining a router to a subnet or to the outside touches every port behind it.
    let joins = path.ends_with("_router_interface") || contains(&body, b"external_gateway_info");
    let effort = if joins { Effort::Heavy } else { effort };
    let write = Write { work: Work::Request(request), key, limited };
    Ok(Reply(server.engine.write(write, effort).await))
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

pub fn idempotency_key(
    parts: &Parts,
    caller: &Caller,
    body: &[u8],
) -> Result<Option<IdempotencyKey>, Error> {
    let Some(key) = parts.headers.get("Idempotency-Key") else { return Ok(None) };
    if key.is_empty() || key.len() > MAX_KEY_BYTES {
        let rule = format_args!("give 1 to {MAX_KEY_BYTES} characters, such as a UUID");
        return Err(Error::invalid("Idempotency-Key", rule));
    }
    let (method, path) = (parts.method.as_str(), parts.uri.path());
    Ok(Some(IdempotencyKey::new(key.as_bytes(), caller, method, path, body)))
}
