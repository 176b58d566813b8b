//! Which API server's view counts. One that is cut off from the store or from relays still answers.

use std::{cmp::Reverse, time::Duration};

use futures_util::future::join_all;
use meshgate_client::Client;
use meshgate_model::Revision;
use meshgate_wire::operator::Status;

/// Longer than an election.
const STALE_MS: u64 = 3_000;

/// Longer than a server waits for a silent gateway's part of its status.
const STATUS_PATIENCE: Duration = Duration::from_secs(4);

/// A server's copy of the store, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreCopy {
    Fresh,
    Stale,
    Unread,
}

/// What that server has of the store, and how many relays it lacks. One that is cut off would blame them.
pub fn unheard(status: &Status) -> (StoreCopy, usize) {
    let copy = match status.stale_ms {
        Some(..=STALE_MS) => StoreCopy::Fresh,
        _ if status.revision > Revision::ZERO => StoreCopy::Stale,
        _ => StoreCopy::Unread,
    };
    (copy, status.relays.iter().filter(|it| !it.connected).count())
}

/// The least is the best informed. Of stale copies, that is the newest.
pub fn rank(status: &Status) -> impl Ord + use<> {
    let unheard = unheard(status);
    (unheard, Reverse((unheard.0 == StoreCopy::Stale).then_some(status.revision)))
}

/// The same client, which tries the best informed server first.
pub async fn best_first(client: Client) -> Client {
    if client.urls().len() == 1 {
        return client;
    }
    let best = statuses(&client, STATUS_PATIENCE).await.into_iter().min_by_key(|it| rank(&it.1));
    client.starting_at(best.map_or(0, |it| it.0))
}

/// Of the servers that answer, each with its number.
pub async fn statuses(client: &Client, patience: Duration) -> Vec<(usize, Status)> {
    let ask = async |server| {
        Some((server, tokio::time::timeout(patience, client.status_at(server)).await.ok()?.ok()?))
    };
    join_all((0..client.urls().len()).map(ask)).await.into_iter().flatten().collect()
}
