//! A load balancer's statistics. No store has them: the API asks the project's hosts, and adds their answers up.

use std::time::Duration;

use meshgate_model::HostId;
use meshgate_neutron::{Caller, Error, Response};
use meshgate_wire::admin::{Answer, Query, Traffic};
use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout;
use uuid::Uuid;

use super::Server;

/// How long a request may wait for its turn and take.
const PATIENCE: Duration = Duration::from_secs(30);

/// What a request that [needs them](meshgate_neutron::Request::needs_statistics) reads from the store.
#[derive(Deserialize)]
struct Sources {
    hosts: Vec<HostId>,
    listeners: Vec<Uuid>,
}

/// Replaces those sources by their sum. A dead host has no connections, and must not hide the others'.
pub async fn gather(server: &Server, caller: &Caller, read: Response) -> Result<Response, Error> {
    let Ok(Sources { hosts, listeners }) = serde_json::from_slice(&read.body) else {
        return Ok(read);
    };
    let survey = async {
        let _turn = server.surveys.enter(caller.project.clone()).await;
        server.links.survey(hosts, &Query::Traffic { listeners }).await
    };
    let no_answer = || Error::unavailable("The project's hosts do not answer. Try again.");
    let answers = timeout(PATIENCE, survey).await.map_err(|_| no_answer())?;
    let parts = answers.iter().filter_map(|(_, answer)| match answer {
        Some(Answer::Traffic(part)) => Some(*part),
        _ => None,
    });
    let sum = parts.reduce(Traffic::plus).or(answers.is_empty().then(Traffic::default));
    Ok(Response::json(200, &json!({"stats": sum.ok_or_else(no_answer)?})))
}
