//! Meshgate's API servers. A step of an import may take minutes, so no timeout can tell that a server hangs.

use std::cell::Cell;
use std::time::Duration;

use meshgate_client::{Client, Error, Reply, Request};
use tokio::time::sleep;

use crate::operator::servers::best_first;

const PROBE_GAP: Duration = Duration::from_secs(5);

pub struct Api {
    client: Client,
    /// The server that is asked first.
    server: Cell<usize>,
}

impl Api {
    pub async fn new(client: Client) -> Self {
        Self { client: best_first(client).await, server: Cell::new(0) }
    }

    /// Waits for up to `time` for one answer. It goes on to the next server if this one no longer gives its status.
    pub async fn call(&self, request: &Request, time: Duration) -> Result<Reply, Error> {
        let patient = self.client.with_timeout(time);
        let settle = || patient.settle(self.server.get(), request, super::WRITE_PATIENCE);
        for _ in 1..self.client.urls().len() {
            tokio::select! {
                outcome = settle() => return outcome.into_result(),
                () = self.silence() => self.server.set(self.server.get() + 1),
            }
        }
        settle().await.into_result()
    }

    async fn silence(&self) {
        loop {
            sleep(PROBE_GAP).await;
            if let Err(Error::Unknown(_)) = self.client.status_at(self.server.get()).await {
                return;
            }
        }
    }
}
