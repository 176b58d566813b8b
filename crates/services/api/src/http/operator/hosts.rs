//! Enrolling, listing, removing and questioning hosts.

use axum::{Json, body::Body};
use meshgate_model::Host;
use meshgate_neutron::{Error, Response};
use meshgate_wire::operator::Hosts;
use meshgate_writer::{IdempotencyKey, Work, Write};
use serde::Deserialize;

use super::Admin;
use crate::{
    engine::Effort,
    http::{
        Reply,
        body::{MAX_BODY_BYTES, read_body},
    },
};

const MAX_QUERY_BYTES: usize = 64 << 10;

pub(super) async fn list(Admin { server, .. }: Admin) -> Result<Json<Hosts>, Reply> {
    let view = server.engine.current().await?;
    Ok(Json(Hosts { hosts: server.agents(&view).await }))
}

pub(super) async fn enrol(admin: Admin, body: Body) -> Result<Reply, Reply> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Enrolment {
        hosts: Vec<Host>,
    }
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Enrolment { hosts } =
        serde_json::from_slice(&body).map_err(|e| Error::invalid("hosts", e))?;
    // Enrolling twice is enrolling once, so it needs no key.
    Ok(write(&admin, Work::Enrol(hosts), None).await)
}

pub(super) async fn remove(admin: Admin) -> Result<Reply, Reply> {
    let force = admin.parameter("force")?.unwrap_or(false);
    // Whether it has ports is a question about other tenants, and the transaction's conditions do not cover them.
    admin.server.engine.current().await?;
    Ok(write(&admin, Work::Remove { name: admin.host.clone(), force }, admin.key.clone()).await)
}

async fn write(admin: &Admin, work: Work, key: Option<IdempotencyKey>) -> Reply {
    Reply(admin.server.engine.write(Write { work, key, limited: false }, Effort::Heavy).await)
}

/// It needs no store majority: an outage is when it is wanted most.
pub(super) async fn query(Admin { server, host, .. }: Admin, body: Body) -> Result<Reply, Reply> {
    let body = read_body(body, MAX_QUERY_BYTES).await?;
    let body = str::from_utf8(&body).map_err(|_| Error::bad_request("The body must be JSON."))?;
    let view = match server.engine.latest().filter(|view| view.host(&host).is_some()) {
        Some(view) => view,
        None => server.engine.current().await?,
    };
    let unknown = || Error::new(404, "HostNotFound", format!("Host {host} is not enrolled."));
    let (id, _) = view.host(&host).ok_or_else(unknown)?;
    let answer = server.links.query(id, body).await.ok_or_else(|| {
        let message = format!("The agent of {host} does not answer. See `meshgate status`.");
        Error::new(503, "HostUnreachable", message)
    })?;
    Ok(Response { status: 200, body: answer.into_bytes() }.into())
}
