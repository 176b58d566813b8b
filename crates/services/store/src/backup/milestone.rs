//! Where in the Raft log the epoch or the list of agents last changed.
//!
//! A forced start may take effect long after the operator's word, if its member dies or is cut off first. That
//! member knew only where the log then ended, since it had no running store to ask. So the leader's supervisor
//! keeps this note, by which the member can tell that its order is out of date.

use std::time::Duration;

use meshgate_model::{Epoch, TenantId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::fleet::roster;
use crate::client::Client;
use crate::etcd::kv::{KeyValue, Op, Range, Txn};

const TIMEOUT: Duration = Duration::from_secs(3);

/// An entry's term and index.
pub(crate) type LogEnd = (u64, u64);

#[derive(Serialize, Deserialize)]
struct Milestone {
    epoch: u32,
    /// A checksum of the enrolled agents' ids.
    agents: u32,
    /// Both were so by this entry.
    at: LogEnd,
}

/// Keeps the note of one prefix.
#[derive(Default)]
pub(super) struct Milestones {
    /// The epoch, and the revision of the fleet's head, that the note is known to be right for.
    noted: (Epoch, u64),
}

impl Milestones {
    /// For the leader to call now and then.
    pub async fn note(
        &mut self,
        client: &Client,
        log_end: impl Fn() -> Option<LogEnd>,
    ) -> anyhow::Result<()> {
        let epoch = client.tip().await?.epoch_key.revision.epoch();
        let head = read(client, Range::key(client.keys.epoch(epoch).head(TenantId::FLEET))).await?;
        let now = (epoch, head.map_or(0, |it| it.mod_revision));
        if now == self.noted {
            return Ok(());
        }
        let enrolled = roster(&client.read_kept(epoch, &[]).await?);
        let agents =
            enrolled.iter().fold(0, |sum, it| crc32c::crc32c_append(sum, &it.1.0.to_le_bytes()));
        let last = last(client).await?;
        if last.as_ref().map_or((0, 0), |it| (it.epoch, it.agents)) != (epoch.0, agents) {
            // The first note tells of no change: an earlier release kept none.
            let Some(at) = last.map_or(Some(LogEnd::default()), |_| log_end()) else {
                return Ok(());
            };
            let value = serde_json::to_vec(&Milestone { epoch: epoch.0, agents, at })?;
            let writes = vec![Op::put(client.keys.milestone(), value)];
            client
                .router
                .retry(Txn { guards: Vec::new(), writes }, Instant::now() + TIMEOUT)
                .await?;
            tracing::info!(
                epoch = epoch.0,
                agents = enrolled.len(),
                "the epoch or the fleet has changed"
            );
        }
        self.noted = now;
        Ok(())
    }
}

/// Whether an epoch has begun, or an agent has joined or left, after this entry.
pub(super) async fn has_changed_since(client: &Client, end: LogEnd) -> anyhow::Result<bool> {
    Ok(last(client).await?.is_some_and(|it| it.at > end))
}

/// A note that is damaged says nothing, and is written anew.
async fn last(client: &Client) -> anyhow::Result<Option<Milestone>> {
    let found = read(client, Range::key(client.keys.milestone())).await?;
    Ok(found.and_then(|it| serde_json::from_slice(&it.value).ok()))
}

async fn read(client: &Client, key: Range) -> anyhow::Result<Option<KeyValue>> {
    Ok(client.router.retry(key, Instant::now() + TIMEOUT).await?.found.pop())
}
