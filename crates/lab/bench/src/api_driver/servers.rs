//! Chooses among the API servers, as a load balancer in front of them would.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use meshgate_client::{Client, Outcome, Request};
use tokio::sync::{Semaphore, watch};

const CHECK_PAUSE: Duration = Duration::from_millis(200);
/// A server that takes longer over a page that needs no store is frozen or cut off.
const CHECK_TIMEOUT: Duration = Duration::from_millis(800);
/// Each call takes a connection, and ten thousand of those would swamp the coordinator and the servers with
/// handshakes. Further calls wait, and the wait counts towards their times.
const MAX_WRITES: usize = 2048;
const MAX_READS: usize = 512;
/// One tenant's writes leave half of the places to the others.
pub(super) const MAX_WRITES_OF_TENANT: usize = MAX_WRITES / 2;
/// So that the polls of boots that are not timed keep no timed one waiting, and slow down with the server.
pub(super) const MAX_UNTIMED_READS: usize = MAX_READS / 4;

pub(super) struct Servers {
    pub client: Client,
    healthy: watch::Sender<Vec<bool>>,
    reads: Semaphore,
    writes: Semaphore,
}

impl Servers {
    /// Checks each server's health for as long as the result lives.
    pub fn watch(client: Client) -> Arc<Self> {
        let count = client.urls().len();
        let healthy = watch::Sender::new(vec![true; count]);
        let [reads, writes] = [MAX_READS, MAX_WRITES].map(Semaphore::new);
        let servers = Arc::new(Self { client, healthy, reads, writes });
        for server in 0..count {
            tokio::spawn(check(Arc::downgrade(&servers), server));
        }
        servers
    }

    /// Sends `request` once, to server `preferred` or the next healthy one. Also says which.
    pub async fn attempt(&self, preferred: usize, request: &Request) -> (usize, Outcome) {
        self.attempt_as(&self.client, preferred, request).await
    }

    /// The same for another user.
    pub async fn attempt_as(
        &self,
        client: &Client,
        preferred: usize,
        request: &Request,
    ) -> (usize, Outcome) {
        let places = if request.method.is_safe() { &self.reads } else { &self.writes };
        let _call = places.acquire().await;
        let count = self.client.urls().len();
        let mut in_turn: Vec<_> = (0..count).map(|nth| (preferred + nth) % count).collect();
        in_turn.sort_by_key(|&server| !self.healthy.borrow()[server]);
        let mut last = (0, Outcome::Unknown("there is no API server".into()));
        for server in in_turn {
            last = (server, self.attempt_at(client, server, request).await);
            if !last.1.was_never_sent() {
                break;
            }
        }
        last
    }

    /// Gives up on a server that has stopped answering, if another has not.
    async fn attempt_at(&self, client: &Client, server: usize, request: &Request) -> Outcome {
        let mut healthy = self.healthy.subscribe();
        let was_healthy = healthy.borrow()[server];
        let fallen = healthy.wait_for(|all| !all[server] && all.contains(&true));
        tokio::select! {
            outcome = client.attempt(server, request) => outcome,
            _ = fallen, if was_healthy => Outcome::Unknown(format!("api-{server} stopped answering")),
        }
    }
}

async fn check(servers: Weak<Servers>, server: usize) {
    while let Some(servers) = servers.upgrade() {
        let client = servers.client.with_timeout(CHECK_TIMEOUT);
        let answers = matches!(client.attempt(server, &Request::get("/")).await, Outcome::Saved(_));
        servers
            .healthy
            .send_if_modified(|all| std::mem::replace(&mut all[server], answers) != answers);
        tokio::time::sleep(CHECK_PAUSE).await;
    }
}
