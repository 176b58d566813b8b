//! Waiting until a change is live everywhere.

use std::time::Duration;

use axum::Json;
use meshgate_model::Revision;
use meshgate_wire::operator::Wait;
use tokio::time::{Instant, sleep, timeout_at};

use super::Operator;
use crate::http::Reply;

const DEFAULT_TIMEOUT_MS: u32 = 10_000;
/// How often the relays are asked again about agents that their reports leave out as silent.
const RECHECK_TIME: Duration = Duration::from_millis(100);

/// Without `revision`, it waits for every write so far.
pub(super) async fn wait(operator: Operator) -> Result<Json<Wait>, Reply> {
    let (server, engine) = (&operator.server, &operator.server.engine);
    let patience = operator.parameter("timeout_ms")?.unwrap_or(DEFAULT_TIMEOUT_MS);
    // A caller that asks every server has the others answer for the agents that this one misses.
    let is_one_of_all = operator.parameter("heard_only")?.unwrap_or(false);
    let deadline = Instant::now() + Duration::from_millis(patience.into());
    let revision = match operator.parameter("revision")? {
        Some(number) => Revision(number),
        None => {
            // A server that has died may have left copies without a write that reads show already.
            let now = engine.current().await?.revision();
            let refreshed = engine.refresh_copies(None, Some(now)).await;
            refreshed.ok_or_else(|| {
                meshgate_neutron::Error::unavailable(
                    "A change has yet to reach a shared network. Try again.",
                )
            })?
        }
    };
    server.links.hurry(revision);
    loop {
        let live = engine.view_when(|view| view.live_revision() >= revision);
        let live = async { Ok(timeout_at(deadline, live).await.is_ok()) };
        // A server that is cut off knows neither of the write, nor of a restore that has undone it.
        let (live, _) = tokio::try_join!(live, server.basis())?;
        let view = engine.latest().unwrap_or_default();
        if revision > Revision::ZERO && revision.epoch() < view.revision().epoch() {
            let message = format!(
                "The store has begun a new epoch since revision {revision}, so that write may have been undone."
            );
            return Err(meshgate_neutron::Error::conflict("EpochEnded", message).into());
        }
        let (agents, closed) = (server.agents(&view).await, view.why_closed());
        let (connected, absent): (Vec<_>, _) = agents.into_iter().partition(|a| a.connected);
        let stragglers: Vec<_> = connected.into_iter().filter(|a| a.applied < revision).collect();
        let mut absent = Vec::from_iter(absent.into_iter().map(|agent| agent.name));
        let may_be_connected = view.may_hear_less() && !is_one_of_all;
        let unknown = if may_be_connected { std::mem::take(&mut absent) } else { Vec::new() };
        let done = live && stragglers.is_empty() && unknown.is_empty() && closed.is_none();
        if done || Instant::now() >= deadline {
            return Ok(Json(Wait { revision, done, stragglers, absent, unknown, closed }));
        }
        sleep(RECHECK_TIME).await;
    }
}
