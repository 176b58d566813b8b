//! Requests under `/v2.0`.

use std::{sync::Arc, time::Duration};

use axum::{
    body::HttpBody,
    extract::{self, State},
    http::{header, request::Parts},
};
use meshgate_ledger::{IdempotencyKey, Work, Write};
use meshgate_neutron::{Caller, Error, Request, Role};
use tokio::{sync::SemaphorePermit, time::timeout};

use super::{MAX_BODY_BYTES, Reply, discovery::Root, read_body};
use crate::{
    Server,
    engine::{Effort, with_effort},
};

const MAX_KEY_BYTES: usize = 255;
/// A longer body is a bulk request.
const MAX_LIGHT_BYTES: usize = 4 << 10;
/// A longer body waits for a place at its project's gate before it is read.
const MAX_UNGATED_BYTES: u64 = 64 << 10;
const GATE_TIME: Duration = Duration::from_millis(400);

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
    let limited = caller.role != Role::Admin;
    let is_large = body.size_hint().lower() > MAX_UNGATED_BYTES;
    let _place =
        if limited && is_large { Some(admit_large(&server, &caller).await?) } else { None };
    let body = read_body(body, MAX_BODY_BYTES).await?;

    let query = parts.uri.query().unwrap_or_default();
    let if_match = parts.headers.get(header::IF_MATCH).map(|value| value.to_str().unwrap_or("?"));
    let effort = Effort::heavy_if(body.len() > MAX_LIGHT_BYTES);
    let parse = || Request::parse(caller.clone(), method, path, query, &body, if_match);
    let request = with_effort(effort, parse)?;
    if !request.is_write() {
        return read(&server, &parts, &caller, &request).await;
    }
    // Joining a router to a subnet or to the outside touches every port behind it.
    let joins = path.ends_with("_router_interface") || contains(&body, b"external_gateway_info");
    let key = idempotency_key(&parts, &caller, &body)?;
    let write = Write { work: Work::Request(request), key, limited };
    Ok(Reply(server.engine.write(write, effort.max(Effort::heavy_if(joins))).await))
}

async fn read(
    server: &Server,
    parts: &Parts,
    caller: &Caller,
    request: &Request,
) -> Result<Reply, Reply> {
    let view = server.engine.current().await?;
    let is_list = parts.uri.path().trim_matches('/').split('/').count() == 2;
    let _place = if is_list { server.lists.enter(&caller.project).await } else { None };
    let Root(root) = Root::of(parts, server);
    Ok(with_effort(Effort::heavy_if(is_list), || server.engine.read(&view, request, &root)).into())
}

async fn admit_large<'a>(
    server: &'a Server,
    caller: &Caller,
) -> Result<SemaphorePermit<'a>, Error> {
    let place = timeout(GATE_TIME, server.large_writes.enter(&caller.project)).await;
    let message = "This project has too many large requests under way. Send one at a time.";
    place.ok().flatten().ok_or_else(|| Error::new(429, "TooManyWrites", message))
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
