//! What `meshgate import` calls.

use std::collections::BTreeMap;

use axum::Json;
use meshgate_model::{HostId, ObjectRef};
use meshgate_neutron::import::{self, Finding, Project};
use meshgate_neutron::{Error, Request};
use meshgate_writer::{View, Work, Write, rehearse_import};
use serde_json::Value;
use uuid::Uuid;

use super::Operator;
use crate::{
    engine::{Effort, with_effort},
    http::{Reply, Server, body::MAX_BODY_BYTES, idempotency::idempotency_key},
};

/// About a million ports.
const MAX_REHEARSAL_BYTES: usize = 1 << 30;

pub(super) async fn list(operator: Operator) -> Result<Json<BTreeMap<String, Project>>, Reply> {
    operator.server.refuse_if(Server::why_closed).await?;
    let engine = &operator.server.engine;
    let view = engine.current().await?;
    Ok(Json(with_effort(Effort::Heavy, || import::inventory(&engine.context(&view, "")))))
}

/// The body has one batch after another, so that only one at a time is parsed.
pub(super) async fn rehearse(mut operator: Operator) -> Result<Json<Vec<Vec<Finding>>>, Reply> {
    let body = operator.upload.finish(MAX_REHEARSAL_BYTES).await?;
    operator.server.refuse_if(Server::why_closed).await?;
    let engine = &operator.server.engine;
    let view = engine.current().await?;
    let batches = serde_json::Deserializer::from_slice(&body).into_iter();
    let batches = batches.map(|batch| batch.map_err(|why| Error::invalid("batch", why)));
    Ok(Json(with_effort(Effort::Heavy, || rehearse_import(engine.context(&view, ""), batches))?))
}

pub(super) async fn write(mut operator: Operator) -> Result<Reply, Reply> {
    let body = operator.upload.finish(MAX_BODY_BYTES).await?;
    let Operator { server, parts, principal, .. } = operator;
    let batch = with_effort(Effort::Heavy, || serde_json::from_slice(&body));
    let request = Request::import(batch.map_err(|why| Error::invalid("batch", why))?)?;
    server.refuse_if(Server::why_closed).await?;
    // It relies on other tenants, which another server may just have written.
    server.engine.current().await?;
    let key = idempotency_key(&parts, &principal.caller, &body)?;
    let write = Write { work: Work::Request(request), key, limited: false };
    Ok(Reply(server.write(write, Effort::Heavy, &parts, &principal, ()).await, None))
}

/// A problem for `meshgate status`.
pub(super) fn unfinished(view: &View) -> Option<String> {
    let (first, count) = (view.unfinished_imports().next()?, view.unfinished_imports().count());
    let others =
        if count > 1 { format!(" and {} more projects", count - 1) } else { String::new() };
    let advice = "their members are shut out until `meshgate import` has ended; run it again if it has stopped";
    Some(format!("the import of {first}{others} is unfinished: {advice}"))
}

impl Server {
    /// Passes a question on. An agent knows an imported resource by the id that Meshgate would have given it.
    pub(crate) async fn ask_agent(
        &self,
        view: &View,
        (agent, name): (HostId, &str),
        mut question: Value,
    ) -> Option<String> {
        replace_ids(&mut question, &|id| Some(view.imported(id)?.uuid()));
        let named = (name, view.host(name).map(|_| view.retirements(name)));
        let text = self.links.query_named(agent, named, &question.to_string()).await?;
        let kept = |id| Some(view.uuid(ObjectRef::from_uuid(id)?)).filter(|&kept| kept != id);
        let mut answer = serde_json::from_str(&text).unwrap_or_default();
        Some(if replace_ids(&mut answer, &kept) > 0 { answer.to_string() } else { text })
    }
}

/// Returns how many it has replaced.
fn replace_ids(value: &mut Value, other: &impl Fn(Uuid) -> Option<Uuid>) -> usize {
    match value {
        Value::Array(all) => all.iter_mut().map(|it| replace_ids(it, other)).sum(),
        Value::Object(all) => all.values_mut().map(|it| replace_ids(it, other)).sum(),
        Value::String(text) if let Some(id) = text.parse().ok().and_then(other) => {
            *text = id.to_string();
            1
        }
        _ => 0,
    }
}
