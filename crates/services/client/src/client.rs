//! Requests to a cluster's API servers, with retries that never write twice.

use std::sync::Arc;
use std::time::Duration;

use reqwest::StatusCode;
use tokio::time::{Instant, sleep};

use crate::{Error, Outcome, Reply, Request, Transport};

/// The API answers within 5 s; a server that takes longer is frozen or cut off.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
const CALL_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// One user's way to the API servers. Clones share connections.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    urls: Arc<[String]>,
    token: Arc<str>,
    timeout: Duration,
}

impl Client {
    /// A client of the servers at `urls`, which all serve one cluster.
    pub fn new(transport: Transport, urls: Vec<String>, token: &str) -> Self {
        Self { transport, urls: urls.into(), token: token.into(), timeout: ATTEMPT_TIMEOUT }
    }

    /// A client of one of those servers alone.
    pub fn only(&self, server: usize) -> Self {
        Self { urls: self.urls[server..=server].into(), ..self.clone() }
    }

    /// The same client, which tries that server first.
    pub fn starting_at(&self, server: usize) -> Self {
        let (before, rest) = self.urls.split_at(server);
        Self { urls: [rest, before].concat().into(), ..self.clone() }
    }

    /// The same client as another user.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// The same client with another limit on each attempt.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// What it sends as `X-Auth-Token`.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// The servers.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// Sends `request` once, to server number `server` modulo their count.
    pub async fn attempt(&self, server: usize, request: &Request) -> Outcome {
        let url = server.checked_rem(self.urls.len()).map_or("", |index| &self.urls[index]);
        self.transport.send(url, Some(&self.token), request, self.timeout).await
    }

    /// Tries one server after another, from number `server`, until `request` is saved or finally
    /// refused, or until `patience` has run out.
    ///
    /// "Not now" (503 or 429) speaks only for its own attempt. So once an attempt has had an
    /// unknown outcome, only a final answer replaces that.
    pub async fn settle(
        &self,
        mut server: usize,
        request: &Request,
        patience: Duration,
    ) -> Outcome {
        let deadline = Instant::now() + patience;
        let mut pause = FIRST_PAUSE;
        let mut doubt = None;
        loop {
            let outcome = self.attempt(server, request).await;
            match &outcome {
                Outcome::Unknown(reason) => doubt = Some(reason.clone()),
                Outcome::Refused(reply) if is_temporary(reply.status) => {}
                Outcome::Refused(reply) if matches!(reply.status.as_u16(), 401 | 408 | 413) => {
                    return doubt.map_or(outcome, Outcome::Unknown);
                }
                Outcome::Saved(_) | Outcome::Refused(_) => return outcome,
            }
            if Instant::now() >= deadline {
                return doubt.map_or(outcome, Outcome::Unknown);
            }
            server = server.wrapping_add(1);
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    /// Settles `request` within about ten seconds, and treats all but success as an error.
    pub async fn call(&self, request: Request) -> Result<Reply, Error> {
        self.settle(0, &request, CALL_PATIENCE).await.into_result()
    }
}

fn is_temporary(status: StatusCode) -> bool {
    matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
}
