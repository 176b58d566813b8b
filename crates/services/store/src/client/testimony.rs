//! While the store is silent, whoever follows it tells the members how far it had come. `supervisor/witnesses.rs` is the other end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use meshgate_model::Revision;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Client;
use crate::etcd::{Tls, dial_tls};
use crate::lines::{receive, send};

/// Its name in the TLS handshake. A supervisor takes it on etcd's port while it waits, and etcd refuses it.
pub(crate) const PROTOCOL: &[u8] = b"meshgate-interim/1";
const PAUSE: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);

/// The most that some processes have had from the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    #[serde(rename = "witnessed")]
    pub revision: Revision,
    /// The latest term of Raft that the store had applied, in the epoch of `revision`. A deposed leader's log
    /// can reach that revision by other writes, but not this term.
    #[serde(default)]
    pub raft_term: u64,
    /// The agent that has had the most, unless a relay or an API server has had as much.
    #[serde(default)]
    pub agent: Option<String>,
}

impl Witnessed {
    /// Whether this has anything that `other` lacks. A new epoch gives up the earlier ones on purpose.
    pub fn exceeds(&self, other: &Self) -> bool {
        let is_same_epoch = self.revision.epoch() == other.revision.epoch();
        self.revision > other.revision || is_same_epoch && self.raft_term > other.raft_term
    }

    /// Returns whether `other` was news.
    pub fn add(&mut self, other: Self) -> bool {
        let is_news = other.exceeds(self);
        if other.revision.epoch() > self.revision.epoch() {
            *self = other;
        } else if is_news {
            self.revision = self.revision.max(other.revision);
            (self.raft_term, self.agent) = (self.raft_term.max(other.raft_term), other.agent);
        }
        is_news
    }
}

/// Answered by what the member waits for.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub prefix: String,
    #[serde(flatten)]
    pub witnessed: Witnessed,
}

/// Each member has a loop of its own, so that a silent one delays no other. An earlier run of this process had `seen` so much.
pub(super) async fn testify(client: &Client, seen: Revision) -> Infallible {
    let keep_telling = async |member: &String| {
        loop {
            sleep(PAUSE).await;
            if client.has_worked_lately() {
                continue;
            }
            let revision = *client.followed.lock();
            let raft_term = client.raft_term.load(Ordering::Relaxed);
            let mut witnessed = Witnessed { revision, raft_term, agent: None };
            witnessed.add(Witnessed { revision: seen, ..Witnessed::default() });
            client.hearsay.lock().iter().for_each(|(it, _)| _ = witnessed.add(it.clone()));
            if witnessed.revision > Revision::ZERO {
                let testimony = Testimony { prefix: client.prefix.clone(), witnessed };
                _ = tell(member, client.router.tls(), &testimony).await;
            }
        }
    };
    join_all(client.router.addresses().iter().map(keep_telling)).await;
    std::future::pending().await
}

/// Returns what the member waits for. Fails unless its supervisor is holding it back.
pub(super) async fn tell(member: &str, tls: &Tls, testimony: &Testimony) -> anyhow::Result<String> {
    let mut tls = Arc::unwrap_or_clone(tls.clone().context("the store has no supervisors")?);
    tls.alpn_protocols = vec![PROTOCOL.into()];
    let exchange = async {
        let mut stream = dial_tls(member, Arc::new(tls)).await?;
        ensure!(stream.get_ref().1.alpn_protocol() == Some(PROTOCOL), "it is no supervisor");
        send(&mut stream, testimony).await?;
        receive(&mut stream).await
    };
    timeout(EXCHANGE_TIMEOUT, exchange).await?
}

#[cfg(test)]
mod tests {
    use meshgate_model::Epoch;

    use super::*;

    fn witnessed((epoch, number, raft_term): (u32, u64, u64)) -> Witnessed {
        Witnessed { revision: Revision::new(Epoch(epoch), number), raft_term, agent: None }
    }

    #[test]
    fn the_highest_revision_and_the_highest_term_of_the_latest_epoch_are_kept() {
        for (other, expected) in [
            ((1, 50, 3), (1, 50, 3)),
            ((1, 51, 0), (1, 51, 3)),
            ((1, 40, 4), (1, 50, 4)),
            ((0, 99, 9), (1, 50, 3)),
            ((2, 10, 2), (2, 10, 2)),
        ] {
            let mut sum = witnessed((1, 50, 3));
            assert_eq!(sum.add(witnessed(other)), expected != (1, 50, 3), "{other:?}");
            assert_eq!(sum, witnessed(expected));
        }
    }

    #[test]
    fn a_relay_of_the_last_release_is_understood() {
        let question = r#"{"prefix":"/meshgate/","wish":"Look","witnessed":50}"#;
        let testimony: Testimony = serde_json::from_str(question).unwrap();
        assert_eq!(testimony.witnessed, witnessed((0, 50, 0)));
    }
}
