//! Enrolling, listing, removing and questioning hosts.

use axum::{Json, body::Body};
use meshgate_model::Host;
use meshgate_neutron::{Error, Response};
use meshgate_wire::operator::Hosts;
use meshgate_writer::{IdempotencyKey, Work, Write};
use serde::Deserialize;
use serde_json::Value;

use super::Operator;
use crate::{
    audit::Event,
    engine::Effort,
    http::{
        Reply,
        body::{MAX_BODY_BYTES, read_body},
    },
};

const MAX_QUERY_BYTES: usize = 64 << 10;

pub(super) async fn list(Operator { server, .. }: Operator) -> Result<Json<Hosts>, Reply> {
    let view = server.engine.current().await?;
    Ok(Json(Hosts { hosts: server.agents(&view).await }))
}

pub(super) async fn enrol(operator: Operator, body: Body) -> Result<Reply, Reply> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Enrolment {
        hosts: Vec<Host>,
    }
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Enrolment { hosts } =
        serde_json::from_slice(&body).map_err(|e| Error::invalid("hosts", e))?;
    // Enrolling twice is enrolling once, so it needs no key.
    Ok(write(&operator, Work::Enrol(hosts), None).await)
}

pub(super) async fn remove(operator: Operator) -> Result<Reply, Reply> {
    let force = operator.parameter("force")?.unwrap_or(false);
    // Whether it has ports is a question about other tenants, and the transaction's conditions do not cover them.
    operator.server.engine.current().await?;
    Ok(write(&operator, Work::Remove { name: operator.host.clone(), force }, operator.key.clone())
        .await)
}

async fn write(operator: &Operator, work: Work, key: Option<IdempotencyKey>) -> Reply {
    let Operator { server, parts, principal, .. } = operator;
    let write = Write { work, key, limited: false };
    Reply(server.write(write, Effort::Heavy, parts, principal, ()).await, None)
}

/// It needs no store majority: an outage is when it is wanted most.
pub(super) async fn query(operator: Operator, body: Body) -> Result<Reply, Reply> {
    let Operator { server, host, parts, principal, .. } = &operator;
    let body = read_body(body, MAX_QUERY_BYTES).await?;
    let asked: Value =
        serde_json::from_slice(&body).map_err(|_| Error::bad_request("The body must be JSON."))?;
    // The agent is sent what was logged, so that the two cannot read one text in two ways.
    let body = &asked.to_string();
    server.audit.log(server.entry(Event::Query, parts).by(principal).asking(asked));
    let view = match server.engine.latest().filter(|view| view.host(host).is_some()) {
        Some(view) => view,
        None => server.engine.current().await?,
    };
    let unknown = || Error::new(404, "HostNotFound", format!("Host {host} is not enrolled."));
    let (id, _) = view.host(host).ok_or_else(unknown)?;
    let answer = server.links.query(id, body).await.ok_or_else(|| {
        let message = format!("The agent of {host} does not answer. See `meshgate status`.");
        Error::new(503, "HostUnreachable", message)
    })?;
    Ok(Response { status: 200, body: answer.into_bytes() }.into())
}
