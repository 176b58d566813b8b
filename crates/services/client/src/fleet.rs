//! The operator's endpoints: hosts, how far they have got, and questions to their agents.

use std::time::{Duration, Instant};

use meshgate_model::Revision;
use meshgate_wire::admin::{Answer, Query};
use meshgate_wire::operator::{Agent, HostChange, Hosts, Status, Wait};

use crate::{Client, Error, Request};

/// A long wait is made of short ones, so that a frozen server is noticed.
const WAIT_SLICE: Duration = Duration::from_secs(3);

impl Client {
    /// The state of every part.
    pub async fn status(&self) -> Result<Status, Error> {
        self.call(Request::get("/meshgate/v1/status")).await?.json()
    }

    /// Every host and gateway.
    pub async fn agents(&self) -> Result<Vec<Agent>, Error> {
        Ok(self.call(Request::get("/meshgate/v1/hosts")).await?.json::<Hosts>()?.hosts)
    }

    /// The same, with the moves that are prepared.
    pub async fn hosts(&self) -> Result<Hosts, Error> {
        self.call(Request::get("/meshgate/v1/hosts?prepared=true")).await?.json()
    }

    /// Sets the zone of some agents, or drains or undrains gateways.
    pub async fn change_hosts(&self, change: &HostChange) -> Result<(), Error> {
        let body = serde_json::to_value(change).map_err(Error::Malformed)?;
        self.call(Request::put("/meshgate/v1/hosts", &body)).await.map(drop)
    }

    /// What server number `server` says of the state of every part, at the first attempt.
    pub async fn status_at(&self, server: usize) -> Result<Status, Error> {
        self.attempt(server, &Request::get("/meshgate/v1/status")).await.into_result()?.json()
    }

    /// Waits until every agent that the server hears has applied `revision`, or else all that is saved now.
    pub async fn wait(
        &self,
        mut revision: Option<Revision>,
        patience: Duration,
    ) -> Result<Wait, Error> {
        let began = Instant::now();
        loop {
            let slice = patience.saturating_sub(began.elapsed()).min(WAIT_SLICE).as_millis();
            let which =
                revision.map_or_else(String::new, |revision| format!("&revision={}", revision.0));
            let request = Request::get(format!(
                "/meshgate/v1/wait?heard_only=true&timeout_ms={slice}{which}"
            ));
            let wait: Wait = self.call(request).await?.json()?;
            if wait.done || began.elapsed() >= patience {
                return Ok(wait);
            }
            revision = Some(wait.revision);
        }
    }

    /// Asks an agent, through its relay.
    pub async fn query(&self, agent: &str, query: &Query) -> Result<Answer, Error> {
        let body = serde_json::to_value(query).map_err(Error::Malformed)?;
        self.call(Request::post(format!("/meshgate/v1/hosts/{agent}/query"), &body)).await?.json()
    }
}
