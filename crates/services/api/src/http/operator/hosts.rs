//! Enrolling, listing, removing and questioning hosts.

use axum::Json;
use meshgate_model::{Host, HostId, HostRole};
use meshgate_neutron::{Error, Response, Tenant, state::Port};
use meshgate_wire::admin::{Answer, Query};
use meshgate_wire::operator::{Hosts, Join, NameStatus, PreparedMove};
use meshgate_writer::{IdempotencyKey, Presence, View, Work, Write};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::Operator;
use crate::{
    audit::Event,
    engine::{Effort, with_effort},
    http::{Reply, Server, body::MAX_BODY_BYTES},
};

const MAX_QUERY_BYTES: usize = 64 << 10;
/// Five rounds of a gateway's probes.
const PROBE_TIME: std::time::Duration = std::time::Duration::from_millis(500);

pub(super) async fn list(operator: Operator) -> Result<Json<Hosts>, Reply> {
    let (is_asked, server) = (operator.parameter("prepared")? == Some(true), operator.server);
    // An empty list would make a fleet file that retires everyone.
    server.refuse_if(Server::why_not_founded).await?;
    let view = server.engine.current().await?;
    let prepared = is_asked.then(|| with_effort(Effort::Heavy, || prepared_moves(&view)));
    Ok(Json(Hosts {
        hosts: server.agents(&view).await,
        first_after_gap: view.first_host_after_gap(),
        prepared: prepared.unwrap_or_default(),
    }))
}

fn prepared_moves(view: &View) -> Vec<PreparedMove> {
    let describe = |tenant: &Tenant, id, port: &Port| {
        Some(PreparedMove { to: port.object.prepared?.host.id, port: tenant.uuid(id) })
    };
    let ports = view.tenants().flat_map(|tenant| tenant.all().map(move |port| (tenant, port)));
    ports.filter_map(|(tenant, (id, port))| describe(tenant, id, port)).collect()
}

/// The operator says that an empty store is a new cloud. Any other store stays as it is.
pub(super) async fn init(operator: Operator) -> Reply {
    write(operator, Work::Enrol(Vec::new()), None).await
}

pub(super) async fn enrol(mut operator: Operator) -> Result<Reply, Reply> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Enrolment {
        hosts: Vec<Host>,
    }
    let body = operator.upload.finish(MAX_BODY_BYTES).await?;
    let Enrolment { hosts } =
        serde_json::from_slice(&body).map_err(|e| Error::invalid("hosts", e))?;
    operator.server.refuse_if(Server::why_not_founded).await?;
    // Credentials are made from the reply, so a replay must have all of it.
    let key = operator.key_for(&body)?.map(IdempotencyKey::with_whole_reply);
    Ok(write(operator, Work::Enrol(hosts), key).await)
}

pub(super) async fn change(mut operator: Operator) -> Result<Reply, Reply> {
    let body = operator.upload.finish(MAX_BODY_BYTES).await?;
    let change = serde_json::from_slice(&body).map_err(|e| Error::invalid("body", e))?;
    let key = operator.key_for(&body)?;
    Ok(write(operator, Work::ChangeHosts(change), key).await)
}

pub(super) async fn join(mut operator: Operator) -> Result<Reply, Reply> {
    let body = operator.upload.finish(MAX_QUERY_BYTES).await?;
    let Join { host, retirements } =
        serde_json::from_slice(&body).map_err(|e| Error::invalid("host", e))?;
    operator.server.refuse_if(Server::why_not_founded).await?;
    let key = operator.key_for(&body)?;
    Ok(write(operator, Work::Join(host, retirements), key).await)
}

pub(super) async fn show(operator: Operator) -> Result<Json<NameStatus>, Reply> {
    let Operator { server, host, .. } = operator;
    server.refuse_if(Server::why_not_founded).await?;
    let view = server.engine.current().await?;
    let (enrolled, retirements) = (view.host(&host).is_some(), view.turn_of(&host));
    Ok(Json(NameStatus { enrolled, retirements }))
}

pub(super) async fn remove(operator: Operator) -> Result<Reply, Reply> {
    let force = operator.parameter("force")?.unwrap_or(false);
    // Whether it has ports is a question about other tenants, and the transaction's conditions do not cover them.
    let view = operator.server.engine.current().await?;
    if !force {
        require_silent(&operator.server, &view, &operator.host).await?;
    }
    let (work, key) = (Work::Remove { name: operator.host.clone(), force }, operator.key.clone());
    Ok(write(operator, work, key).await)
}

/// A gateway that reaches no relay goes on forwarding, and hosts go on hearing it.
async fn require_silent(server: &Server, view: &View, name: &str) -> Result<(), Error> {
    let Some((gateway, Host { role: HostRole::Gateway, .. })) = view.host(name) else {
        return Ok(());
    };
    let hosts = view.hosts().filter(|(id, it)| it.role == HostRole::Host && view.is_present(*id));
    let hosts = Vec::from_iter(hosts.map(|(id, _)| id));
    // It may have been stopped just now.
    sleep(PROBE_TIME / 2).await;
    let began = Instant::now();
    sleep(PROBE_TIME / 2).await;
    // A gateway that is alone sends no probes of its own.
    server.links.survey(hosts.clone(), &Query::Gateways).await;
    sleep(PROBE_TIME).await;
    let since = began.elapsed();
    let has_heard = |(_, answer): &(_, Option<Answer>)| {
        matches!(answer, Some(Answer::Gateways { heard })
            if heard.iter().any(|&(id, ago)| id == gateway && ago < since))
    };
    let answers = server.links.survey(hosts, &Query::Gateways).await;
    if answers.iter().any(has_heard) {
        let message = format!(
            "{name} is still running: hosts hear it. Stop it first, or add ?force=true if it was stolen."
        );
        return Err(Error::conflict("GatewayRunning", message));
    }
    let view = server.engine.current().await?;
    let has_witness = answers.iter().any(|(_, answer)| answer.is_some());
    let mut concerned = view.hosts().filter(|(id, it)| *id == gateway || it.role == HostRole::Host);
    let may_be_elsewhere =
        view.may_hear_less() && concerned.any(|(id, _)| view.presence(id) == Presence::Unknown);
    if may_be_elsewhere || view.misses_a_relay() && !has_witness {
        return Err(Error::unavailable(format!(
            "This server misses a relay, and cannot tell whether {name} still runs. Ask another server, or \
             mend that relay. See `meshgate status`."
        )));
    }
    Ok(())
}

async fn write(operator: Operator, work: Work, key: Option<IdempotencyKey>) -> Reply {
    let Operator { server, parts, principal, .. } = operator;
    let write = Write { work, key, limited: false };
    Reply(server.write(write, Effort::Heavy, &parts, &principal, ()).await, None)
}

/// It needs no store majority: an outage is when it is wanted most.
pub(super) async fn query(mut operator: Operator) -> Result<Reply, Reply> {
    let body = operator.upload.finish(MAX_QUERY_BYTES).await?;
    let Operator { server, host, parts, principal, .. } = &operator;
    let asked: Value =
        serde_json::from_slice(&body).map_err(|_| Error::bad_request("The body must be JSON."))?;
    // The agent is sent what was logged, so that the two cannot read one text in two ways.
    server.audit.log(server.entry(Event::Query, parts).by(principal).asking(asked.clone()));
    let view = match server.engine.latest().filter(|view| view.host(host).is_some()) {
        Some(view) => view,
        None => match server.engine.current().await {
            Ok(view) => view,
            // A relay may know the name. No agent has this id.
            Err(error) => {
                let view = server.engine.latest().unwrap_or_default();
                let answer =
                    server.ask_agent(&view, (HostId(0), host), asked).await.ok_or(error)?;
                return Ok(Response::raw(200, answer.into_bytes()).into());
            }
        },
    };
    let unknown = || Error::new(404, "HostNotFound", format!("Host {host} is not enrolled."));
    let (id, _) = view.host(host).ok_or_else(unknown)?;
    let answer = server.ask_agent(&view, (id, host), asked).await.ok_or_else(|| {
        let message = format!("The agent of {host} does not answer. See `meshgate status`.");
        Error::new(503, "HostUnreachable", message)
    })?;
    Ok(Response::raw(200, answer.into_bytes()).into())
}
