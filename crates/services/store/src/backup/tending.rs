//! What the supervisors do about epochs: begin one after a forced start, and clean up after a restore that
//! was killed. They also give the keys of release 0.1.0 their checksums.

use std::time::Duration;

use meshgate_model::TenantId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::claim::{self, Claim};
use super::fleet::Fleet;
use super::milestone::{self, LogEnd, Milestones};
use super::numbering::Rule;
use super::restore::carry_over;
use crate::Store;
use crate::client::keys::Closure;
use crate::client::sealing::ReadLog;
use crate::etcd::kv::{Range, Txn};

/// A claim that has not been written for this long is taken from its restore, which then fails.
const ABANDONED_AFTER: Duration = Duration::from_secs(15);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// While an API server of release 0.1.0 writes, every key is read again and again. So that rests for so many
/// times as long as it took.
const SEALING_RESTS: u32 = 10;
const SEALING_GAP: Duration = Duration::from_secs(2);
/// A longer pass has probably waited for a slow store. Keys must not go unchecked for many minutes after that.
const MAX_SEALING_TIME: Duration = Duration::from_secs(5);

/// Looks after the keys under one prefix.
pub(crate) struct Tender {
    store: Store,
    /// How often the claim had been put, and since when that has been so.
    claim_seen: Option<(u64, Instant)>,
    /// That may take long, and must hold up no new epoch.
    sealing: JoinSet<String>,
    milestones: Milestones,
}

impl Tender {
    pub fn new(store: Store) -> Self {
        Self { store, claim_seen: None, sealing: JoinSet::new(), milestones: Milestones::default() }
    }

    /// A closed store may be too full even to take a restore's claim.
    pub async fn needs_room(&self, is_tight: bool) -> anyhow::Result<bool> {
        let client = &*self.store.client;
        Ok(is_tight && client.tip().await?.epoch_key.closure.is_some()
            || claim::wants_room(client).await?)
    }

    /// See [`milestone`].
    pub async fn note(&mut self, log_end: impl Fn() -> Option<LogEnd>) -> anyhow::Result<()> {
        self.milestones.note(&self.store.client, log_end).await
    }

    pub async fn has_changed_since(&self, end: LogEnd) -> anyhow::Result<bool> {
        milestone::has_changed_since(&self.store.client, end).await
    }

    /// Closes the store after a forced start. A disk that an operator calls current begins an epoch only
    /// if agents are enrolled, since only they could silently hold another history.
    /// Without the `fleet`, the operator must begin that epoch.
    pub async fn close(&self, is_alone: bool, fleet: Option<&Fleet>) -> anyhow::Result<()> {
        let client = &*self.store.client;
        let tip = client.tip().await?.epoch_key;
        let keys = client.keys.epoch(tip.revision.epoch());
        let head = Range::key(keys.head(TenantId::FLEET));
        let head = client.router.retry(head, Instant::now() + READ_TIMEOUT).await?.found;
        let has_agents = !head.is_empty() || fleet.is_some_and(|it| !it.hosts.is_empty());
        // A server that had seen a later epoch has closed it for an operator, who must name one.
        let is_behind = tip.highest_epoch() > tip.revision.epoch();
        if (is_alone || has_agents) && !tip.is_blank() && !is_behind {
            // Another forced member may have closed it just now.
            let is_store_whole = !is_alone
                && match tip.closure {
                    None => true,
                    Some(Closure::Forced) => {
                        self.next_fleet().await?.is_some_and(|it| it.is_store_whole)
                    }
                    Some(Closure::WentBack(_)) => false,
                };
            let listed =
                fleet.map(|it| Fleet { is_store_whole, ..it.clone() }.put(&keys)).transpose()?;
            let why = if listed.is_some() {
                Closure::Forced
            } else {
                Closure::WentBack(tip.revision.epoch())
            };
            client
                .close_with(tip, why, Txn { guards: Vec::new(), writes: Vec::from_iter(listed) })
                .await?;
            let now = client.tip().await?.epoch_key;
            let has_moved_on = now.revision.epoch() > tip.revision.epoch();
            anyhow::ensure!(has_moved_on || now.closure == Some(why), "not closed yet");
        }
        Ok(())
    }

    /// What the store was closed with. Only `meshgate new-epoch` on an open store may leave none.
    async fn next_fleet(&self) -> anyhow::Result<Option<Fleet>> {
        let client = &*self.store.client;
        let key = client.keys.epoch(client.tip().await?.epoch_key.revision.epoch()).next_fleet();
        let found =
            client.router.retry(Range::key(key), Instant::now() + READ_TIMEOUT).await?.found;
        found.first().map(|it| Fleet::parse(str::from_utf8(&it.value)?)).transpose()
    }

    /// For the leader to call now and then.
    pub async fn tend(&mut self, read_log: ReadLog) -> anyhow::Result<()> {
        let said = self.sealing.try_join_next().and_then(Result::ok).unwrap_or_default();
        if self.sealing.is_empty() {
            self.sealing.spawn(seal_and_rest(self.store.clone(), read_log, said));
        }
        let client = &*self.store.client;
        let seen = claim::read(client).await?;
        let since = self.claim_seen.filter(|(puts, _)| *puts == seen.puts);
        let (_, since) = *self.claim_seen.insert(since.unwrap_or((seen.puts, Instant::now())));
        let is_held = !seen.value.is_empty();
        if is_held && since.elapsed() < ABANDONED_AFTER {
            return Ok(());
        }
        let is_forced = client.tip().await?.epoch_key.closure == Some(Closure::Forced);
        let claim = Claim::new(client);
        if !(is_held || is_forced) || !claim.take_from(&seen).await? {
            return Ok(());
        }
        let work = async {
            let begun = async {
                let wait = |wait| tracing::info!(?wait, "waiting for the new epoch's minute");
                let fleet = self.next_fleet().await?;
                let (epoch, changes) =
                    carry_over(&claim, Rule::Soonest, fleet.as_ref(), wait).await?;
                tracing::warn!(epoch = epoch.0, ?changes, "the store goes on in a new epoch");
                anyhow::Ok(())
            };
            let begun = if is_forced { begun.await } else { Ok(()) };
            begun.and(claim.release().await)
        };
        tokio::select! {
            result = work => result,
            never = claim.keep_alive() => match never {},
        }
    }
}

/// Returns what went wrong, and logs it unless that was `said` last time.
async fn seal_and_rest(store: Store, read_log: ReadLog, said: String) -> String {
    let began = Instant::now();
    let error = store.client.seal_old_keys(read_log).await.err();
    let error = error.map(|error| format!("{error:#}")).unwrap_or_default();
    if !error.is_empty() && error != said {
        tracing::info!("cannot see to the checksums of release 0.1.0's keys yet: {error}");
    }
    sleep(rest_after(began.elapsed())).await;
    error
}

fn rest_after(pass: Duration) -> Duration {
    SEALING_GAP + pass.min(MAX_SEALING_TIME) * SEALING_RESTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sealing_takes_a_tenth_of_the_time_but_a_slow_pass_delays_the_next_by_under_a_minute() {
        let rest = |seconds| rest_after(Duration::from_secs(seconds)).as_secs();
        assert!((1..=5).all(|pass| rest(pass) >= 10 * pass));
        assert!([6, 60, 3_600].into_iter().all(|pass| rest(pass) < 60));
    }
}
