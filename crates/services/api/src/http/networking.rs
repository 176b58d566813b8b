//! Requests under `/v2.0`.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{self, State},
    http::{header, request::Parts},
};
use meshgate_neutron::{Caller, Error, Request, Role};
use meshgate_writer::{Work, Write};
use tokio::{sync::SemaphorePermit, time::timeout};

use super::{
    Reply, Server,
    body::{MAX_BODY_BYTES, Upload},
    discovery::Root,
    idempotency::idempotency_key,
};
use crate::engine::{Effort, with_effort};

/// A longer body is a bulk request.
const MAX_LIGHT_BYTES: usize = 4 << 10;
/// A longer body waits for a place at its project's limit before the rest is read.
const MAX_UNGATED_BYTES: usize = 64 << 10;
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
    let mut upload = Upload::new(body);
    let is_gated = limited && upload.is_longer_than(MAX_UNGATED_BYTES).await?;
    let _place = if is_gated { Some(admit_large(&server, &caller).await?) } else { None };
    let body = upload.finish(MAX_BODY_BYTES).await?;

    let query = parts.uri.query().unwrap_or_default();
    let if_match = parts.headers.get(header::IF_MATCH).map(|value| value.to_str().unwrap_or("?"));
    let effort = Effort::heavy_if(body.len() > MAX_LIGHT_BYTES);
    let parse = || Request::parse(caller.clone(), method, path, query, &body, if_match);
    let request = with_effort(effort, parse)?;
    if !request.is_write() {
        return read(&server, &parts, &caller, &request).await;
    }
    let effort = effort.max(Effort::heavy_if(request.is_far_reaching()));
    let key = idempotency_key(&parts, &caller, &body)?;
    let write = Write { work: Work::Request(request), key, limited };
    Ok(Reply(server.engine.write(write, effort).await))
}

async fn read(
    server: &Server,
    parts: &Parts,
    caller: &Caller,
    request: &Request,
) -> Result<Reply, Reply> {
    let view = server.engine.current().await?;
    let is_list = request.is_list();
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
