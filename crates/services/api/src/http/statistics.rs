//! A load balancer's statistics. The API asks the project's hosts, and adds their answers to the saved totals.

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{HostId, ObjectRef, Outcome};
use meshgate_neutron::{Caller, Error, Response};
use meshgate_wire::admin::{Answer, ListenerMeter, Query, Traffic};
use meshgate_writer::View;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::Server;
use crate::relays::SURVEY_TIME;

/// How long a request may wait for its turn and take.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a listener's deletion waits for its totals. With the write's own time, that is under 5 s.
const LAST_TIME: Duration = Duration::from_millis(400);
/// How many of a project's deletions do so at once. Clients delete listeners side by side.
pub const MAX_LAST_SURVEYS: usize = 32;
/// How fast one project's requests may save totals, so that they fill no store with history.
const SAVED_BYTES_PER_S: f64 = (1 << 20) as f64;

/// What a request that [needs them](meshgate_neutron::Request::needs_statistics) reads from the store.
#[derive(Deserialize)]
struct Sources {
    /// The listener or the load balancer.
    of: Uuid,
    hosts: Vec<HostId>,
    listeners: Vec<Uuid>,
}

#[derive(Default)]
struct Survey {
    readings: Vec<(HostId, ListenerMeter)>,
    /// How many connections are open.
    active: u64,
}

/// Replaces those sources by their sum.
pub async fn gather(server: &Server, caller: &Caller, read: Response) -> Result<Response, Error> {
    let Ok(sources) = serde_json::from_slice(&read.body) else { return Ok(read) };
    let gathering = async {
        let _turn = server.surveys.enter(caller.project.clone()).await;
        sum_of(server, sources, SURVEY_TIME).await
    };
    let sum = timeout(PATIENCE, gathering).await.map_err(|_| no_answer())??;
    Ok(Response::json(200, &json!({"stats": sum})))
}

/// Saves the totals of a listener that is about to be deleted, as far as its hosts give them at once.
pub async fn save_last(
    server: &Server,
    caller: &Caller,
    read: impl Future<Output = Result<Response, Error>>,
) {
    let saving = async {
        let _place = server.last_surveys.enter(caller.project.clone()).await;
        let sources = serde_json::from_slice(&read.await.ok()?.body).ok()?;
        sum_of(server, sources, LAST_TIME / 2).await.ok()
    };
    let _ = timeout(LAST_TIME, saving).await;
}

/// It waits for each host with this `patience`.
async fn sum_of(server: &Server, sources: Sources, patience: Duration) -> Result<Traffic, Error> {
    let Sources { of, hosts, listeners } = sources;
    loop {
        let before = server.engine.current().await?;
        let of = before.locate(of).ok_or_else(Error::no_such_path)?;
        let listeners = Vec::from_iter(listeners.iter().filter_map(|&it| before.locate(it)));
        let Survey { readings, active } =
            survey(server, &before, &hosts, &listeners, patience).await?;
        if let Some(totals) = save(server, &before, (of, &listeners), &readings).await? {
            return Ok(Traffic { active_connections: active, ..totals });
        }
    }
}

fn no_answer() -> Error {
    Error::unavailable("The project's hosts do not answer. Try again.")
}

/// A dead host has no connections, and must not hide the others'.
async fn survey(
    server: &Server,
    view: &View,
    own: &[HostId],
    listeners: &[ObjectRef],
    patience: Duration,
) -> Result<Survey, Error> {
    let former = listeners.iter().flat_map(|&it| view.hosts_with_totals(it));
    let hosts =
        BTreeSet::from_iter(former.filter(|&it| view.is_present(it)).chain(own.iter().copied()));
    let query = Query::Traffic { listeners: listeners.iter().map(|it| it.uuid()).collect() };
    let (mut found, mut is_heard) = (Survey::default(), own.is_empty());
    for (host, answer) in
        server.links.survey_within(patience, hosts.into_iter().collect(), &query).await
    {
        let Some(Answer::Traffic { sum, meters, earlier }) = answer else { continue };
        found.active = found.active.saturating_add(sum.active_connections);
        let meters = meters.unwrap_or_default();
        let earlier = view.not_ended(host, &meters, &earlier);
        found.readings.extend(earlier.into_iter().chain(meters).map(|it| (host, it)));
        is_heard = true;
    }
    is_heard.then_some(found).ok_or_else(no_answer)
}

/// `None` if the hosts must be asked again.
async fn save(
    server: &Server,
    before: &View,
    sources: (ObjectRef, &[ObjectRef]),
    readings: &[(HostId, ListenerMeter)],
) -> Result<Option<Traffic>, Error> {
    loop {
        let view = server.engine.current().await?;
        let Some((totals, transaction)) = view.add_up(before, sources, readings) else {
            return Ok(None);
        };
        if transaction.globals.is_empty() {
            return Ok(Some(totals));
        }
        match server.engine.send(&transaction).await {
            Outcome::Saved(_) => {
                let bytes: usize =
                    transaction.globals.iter().flat_map(|it| &it.1).map(Vec::len).sum();
                sleep(Duration::from_secs_f64(bytes as f64 / SAVED_BYTES_PER_S)).await;
                return Ok(Some(totals));
            }
            Outcome::Refused(why) => return Err(Error::unavailable(why.to_string())),
            Outcome::Conflict | Outcome::Unknown => {}
        }
    }
}
