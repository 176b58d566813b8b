//! Restoring: write the backup under a new epoch's keys, then move the epoch key there in one write.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshgate_model::{Epoch, Head, Snapshot, Version, encode_stored};
use prost::Message;
use tokio::time::{Instant, sleep};

use super::{contents, file};
use crate::client::Client;
use crate::client::keys::{EpochKey, EpochKeys, Span, Token, encode_head};
use crate::etcd::kv::{Compare, Op, Range, Txn};
use crate::{Store, StoreArgs};

/// 2026-01-01, from which epochs count minutes.
const EPOCH_ORIGIN: Duration = Duration::from_secs(1_767_225_600);
/// Within the default limits of an etcd that Meshgate does not run.
const BATCH_WRITES: usize = 120;
const BATCH_BYTES: usize = 1 << 20;
const PARALLEL_BATCHES: usize = 16;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// The steps of a restore, as its claim records them.
const CLEARING: u8 = 0;
const FILLING: u8 = 1;
const DONE: u8 = 2;

/// Puts a backup into a running store, as a new epoch that every host follows.
#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    /// A file that `meshgate backup` wrote
    pub file: PathBuf,
    /// Go ahead although the store is not empty. Every change since the backup is lost
    #[arg(long)]
    pub replace: bool,
    /// Use this epoch, which must be above any ever used, instead of waiting for the next minute
    #[arg(long, value_name = "N")]
    pub epoch: Option<u32>,
    /// Where the store is.
    #[command(flatten)]
    pub store: StoreArgs,
}

/// If it is interrupted, the store is either unchanged or restored.
pub async fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let path = args.file.display();
    let snapshot = file::read(&args.file).with_context(|| format!("cannot restore {path}"))?;
    let client = &*Store::connect(&args.store).await?.client;
    let old = client.epoch_key().await?.epoch_key;
    ensure!(
        args.replace || old.count == 1 && old.revision.epoch() == Epoch(0),
        "the store is not empty; add --replace to discard everything in it"
    );
    let known = old.revision.epoch().max(snapshot.revision.epoch());
    let (epoch, opens_at) = choose_epoch(args.epoch, known, SystemTime::now())?;

    let restorer = Restorer { client, token: rand::random() };
    restorer.stage(&snapshot, old.revision.epoch(), epoch).await?;
    if let Some(wait) = opens_at.and_then(|at| at.duration_since(SystemTime::now()).ok()) {
        println!("Waiting {} s for the minute that names the new epoch.", wait.as_secs());
        sleep(wait).await;
    }
    restorer.switch(old, epoch, args.replace).await?;
    println!(
        "Restored {} from revision {} as epoch {}.",
        contents(&snapshot),
        snapshot.revision,
        epoch.0
    );
    restorer.clean_up(old.revision.epoch(), epoch).await.context("the old data was not deleted")
}

/// A wiped store cannot say which epochs were used, so the clock does. An epoch is the next minute
/// and opens only when that has come. Any later restore therefore takes a higher one.
fn choose_epoch(
    given: Option<u32>,
    known: Epoch,
    now: SystemTime,
) -> anyhow::Result<(Epoch, Option<SystemTime>)> {
    let origin = UNIX_EPOCH + EPOCH_ORIGIN;
    let next_minute = now.duration_since(origin).unwrap_or_default().as_secs() / 60 + 1;
    let epoch = given.map_or(next_minute.max(u64::from(known.0) + 1), u64::from);
    ensure!(epoch > known.0.into(), "--epoch must be above {}", known.0);
    let fits = u32::try_from(epoch).ok().map(Epoch).filter(|&epoch| epoch <= Epoch::MAX);
    let fits = fits.with_context(|| format!("epoch {epoch} is too high; check the clock"))?;
    let by_clock = given.is_none() && epoch == next_minute && now >= origin;
    Ok((fits, by_clock.then(|| origin + Duration::from_secs(next_minute * 60))))
}

struct Restorer<'a> {
    client: &'a Client,
    token: Token,
}

impl Restorer<'_> {
    async fn stage(&self, snapshot: &Snapshot, old: Epoch, epoch: Epoch) -> anyhow::Result<()> {
        let keys = self.client.keys.epoch(epoch);
        // Each step moves the claim on, so that a late copy of it does nothing.
        let unchanged =
            Compare::put_times(self.client.keys.restoring(), self.read_claim().await?.1);
        self.send(vec![unchanged], vec![self.put_claim(CLEARING)]).await?;
        // Only now can no other restore move the epoch key, so only now is this check final.
        ensure!(
            self.client.epoch_key().await?.epoch_key.revision.epoch() == old,
            "another restore has run"
        );
        // With all that interrupted restores have left.
        let above = |epoch| self.client.keys.epoch(epoch).everything().1;
        let writes = vec![delete((above(old), above(Epoch::MAX))), self.put_claim(FILLING)];
        self.send(vec![self.claim(CLEARING)], writes).await?;
        stream::iter(batches(snapshot, &keys, epoch))
            .map(|(guard, writes)| self.write(guard, writes))
            .buffer_unordered(PARALLEL_BATCHES)
            .try_collect::<()>()
            .await?;
        let now = self.client.epoch_key().await?.etcd_revision;
        let staged = self.client.read_epoch(epoch, now).await?;
        ensure!(is_copy(&staged, snapshot), "what was written differs from the backup; try again");
        Ok(())
    }

    async fn switch(&self, old: EpochKey, new: Epoch, replace: bool) -> anyhow::Result<()> {
        let tip = self.client.keys.epoch_key();
        let writes = vec![Op::put(tip.clone(), EpochKey::value(new)), self.put_claim(DONE)];
        let same_epoch = Compare::holds(tip.clone(), EpochKey::value(old.revision.epoch()));
        let mut guards = vec![self.claim(FILLING), same_epoch];
        guards.extend((!replace).then(|| Compare::put_times(tip, old.count)));
        self.send(guards, writes).await.context("the restore may or may not have taken effect")?;
        ensure!(
            self.read_claim().await?.0 == self.mark(DONE),
            "another restore took over, or the store was written meanwhile and needs --replace"
        );
        Ok(())
    }

    /// In slices, as one huge delete would hold up writes.
    async fn clean_up(&self, old: Epoch, new: Epoch) -> anyhow::Result<()> {
        let keys = &self.client.keys;
        let abandoned = (keys.epoch(Epoch(0)).everything().0, keys.epoch(new).everything().0);
        for span in keys.epoch(old).slices().into_iter().chain([abandoned]) {
            self.send(Vec::new(), vec![delete(span)]).await?;
        }
        Ok(())
    }

    fn mark(&self, step: u8) -> Vec<u8> {
        [&self.token[..], &[step]].concat()
    }

    fn claim(&self, step: u8) -> Compare {
        Compare::holds(self.client.keys.restoring(), self.mark(step))
    }

    fn put_claim(&self, step: u8) -> Op {
        Op::put(self.client.keys.restoring(), self.mark(step))
    }

    /// Its value, and how often it was put.
    async fn read_claim(&self) -> anyhow::Result<(Vec<u8>, u64)> {
        let read = Range::key(self.client.keys.restoring());
        let found = self.client.router.retry(read, Instant::now() + WRITE_TIMEOUT).await?.found;
        Ok(found.first().map(|it| (it.value.to_vec(), it.puts)).unwrap_or_default())
    }

    /// A guard that fails is not an error here: a retry fails the one that its first try passed.
    async fn write(&self, guard: Compare, writes: Vec<Op>) -> anyhow::Result<()> {
        self.send(vec![self.claim(FILLING), guard], writes).await
    }

    async fn send(&self, guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<()> {
        self.client.router.retry(Txn { guards, writes }, Instant::now() + WRITE_TIMEOUT).await?;
        Ok(())
    }
}

fn delete((start, end): Span) -> Op {
    Op::delete_range(start, end)
}

/// Each batch has a guard that lets it apply only once, since a head must be put exactly once.
fn batches(snapshot: &Snapshot, keys: &EpochKeys, epoch: Epoch) -> Vec<(Compare, Vec<Op>)> {
    let tenants = snapshot.tenants.iter().flat_map(|all| {
        let head = Head { version: Version::new(epoch, 1), ..all.head.clone() };
        let records = all.records.iter().filter_map(|(id, record)| {
            Some((keys.record(all.tenant, *id), encode_stored(record.as_ref()?)))
        });
        [(keys.head(all.tenant), encode_head(&head, Token::default()))].into_iter().chain(records)
    });
    let globals = snapshot.globals.iter().map(|(name, value)| (keys.global(name), value.clone()));
    let mut batches: Vec<(Compare, Vec<Op>)> = Vec::new();
    let mut bytes = 0;
    for (key, value) in tenants.chain(globals) {
        let put = Op::put(key.clone(), value);
        bytes += put.encoded_len();
        match batches.last_mut() {
            Some((_, batch)) if batch.len() < BATCH_WRITES && bytes <= BATCH_BYTES => {
                batch.push(put)
            }
            _ => {
                bytes = put.encoded_len();
                batches.push((Compare::absent(key), vec![put]));
            }
        }
    }
    batches
}

fn is_copy(staged: &Snapshot, backup: &Snapshot) -> bool {
    let mut pairs = staged.tenants.iter().zip(&backup.tenants);
    staged.globals == backup.globals
        && staged.tenants.len() == backup.tenants.len()
        && pairs.all(|(new, old)| (new.tenant, &new.records) == (old.tenant, &old.records))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_restore_into_a_wiped_store_takes_a_higher_epoch() {
        let now = UNIX_EPOCH + EPOCH_ORIGIN + Duration::from_secs(6001);
        let (first, opens_at) = choose_epoch(None, Epoch(0), now).unwrap();
        assert!(choose_epoch(None, Epoch(0), opens_at.unwrap()).unwrap().0 > first);
    }

    #[test]
    fn a_slow_clock_or_a_low_choice_does_not_lower_the_epoch() {
        assert_eq!(choose_epoch(None, Epoch(900), UNIX_EPOCH).unwrap(), (Epoch(901), None));
        assert!(choose_epoch(Some(900), Epoch(900), UNIX_EPOCH).is_err());
        assert!(choose_epoch(Some(u32::MAX), Epoch(0), UNIX_EPOCH).is_err());
    }
}
