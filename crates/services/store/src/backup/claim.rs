//! The right to write the next epoch, which one restore has at a time.
//!
//! Every request of a restore is guarded by its claim, and each step moves the claim on. So a copy of a
//! request that arrives late does nothing, and neither does a restore that another has taken over from.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::client::keys::{Span, Token};
use crate::client::line::Line;
use crate::etcd::CallError;
use crate::etcd::kv::{Compare, KeyValue, Op, Range, Txn};

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const PARALLEL_BATCHES: usize = 16;
/// How often a restore shows that it is alive.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// How often it tries for a claim that another keeps writing.
const MAX_TRIES: usize = 8;

/// A bit of the step.
const WANTS_ROOM: u32 = 1 << 30;

pub(super) const TAKEN_OVER: &str = "another restore took over, or this one was stalled for long";

pub(super) struct Claim<'a> {
    pub client: &'a Client,
    token: Token,
    step: Mutex<u32>,
}

/// The claim's key as the store has it. Its value is empty while nobody holds it.
pub(super) async fn read(client: &Client) -> anyhow::Result<KeyValue> {
    let read = Range::key(client.keys.restoring());
    let found = client.router.retry(read, Instant::now() + WRITE_TIMEOUT).await?.found;
    Ok(found.into_iter().next().unwrap_or_default())
}

/// Whether a restore has [asked for room](Claim::ask_for_room).
pub(super) async fn wants_room(client: &Client) -> anyhow::Result<bool> {
    Ok(read(client)
        .await?
        .value
        .last_chunk()
        .is_some_and(|&it| u32::from_be_bytes(it) & WANTS_ROOM != 0))
}

impl<'a> Claim<'a> {
    /// One that is not held yet.
    pub fn new(client: &'a Client) -> Self {
        Self { client, token: rand::random(), step: Mutex::new(0) }
    }

    /// Takes it from whoever has it.
    pub async fn seize(&self) -> anyhow::Result<()> {
        for _ in 0..MAX_TRIES {
            if self.take_from(&read(self.client).await?).await? {
                return Ok(());
            }
        }
        bail!(TAKEN_OVER)
    }

    /// Takes it, unless it has been written since it was `seen`.
    pub async fn take_from(&self, seen: &KeyValue) -> anyhow::Result<bool> {
        let unchanged = Compare::put_times(self.client.keys.restoring(), seen.puts);
        self.move_on(vec![unchanged], Vec::new()).await
    }

    /// Makes the writes at most once, if the guards hold. Returns whether that is known to have happened.
    pub async fn step(&self, mut guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<bool> {
        guards.push(self.is_held());
        self.move_on(guards, writes).await
    }

    /// Has the supervisors raise their quotas.
    pub async fn ask_for_room(&self) -> anyhow::Result<()> {
        let held = self.is_held();
        *self.step.lock() |= WANTS_ROOM;
        ensure!(self.move_on(vec![held], Vec::new()).await?, TAKEN_OVER);
        Ok(())
    }

    async fn move_on(&self, guards: Vec<Compare>, mut writes: Vec<Op>) -> anyhow::Result<bool> {
        let next = *self.step.lock() + 1;
        writes.push(Op::put(self.client.keys.restoring(), self.value(next)));
        // A retry fails the guard that its first try passed.
        let is_done =
            self.send(guards, writes).await? || read(self.client).await?.value == self.value(next);
        if is_done {
            *self.step.lock() = next;
        }
        Ok(is_done)
    }

    /// Writes within the present step. Without a guard that holds only once, they may be applied again.
    pub async fn write(&self, mut guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<bool> {
        guards.push(self.is_held());
        self.send(guards, writes).await
    }

    /// The same for many batches of guards and writes, on a [`Line`], so that a slow link only takes longer.
    pub async fn write_all(&self, batches: Vec<(Vec<Compare>, Vec<Op>)>) -> anyhow::Result<()> {
        let guarded = |(mut guards, writes): (Vec<_>, _)| {
            guards.push(self.is_held());
            Txn { guards, writes }
        };
        let mut unsaved = BTreeMap::from_iter(batches.into_iter().map(guarded).enumerate());
        let mut deadline = Instant::now() + WRITE_TIMEOUT;
        while !unsaved.is_empty() {
            let attempt = async {
                let line = Line::open(&self.client.router).await?;
                let numbers = Vec::from_iter(unsaved.keys().copied());
                line.unless_silent(async {
                    let (mut numbers, mut sent) = (numbers.into_iter(), FuturesUnordered::new());
                    loop {
                        for number in numbers.by_ref().take(PARALLEL_BATCHES - sent.len()) {
                            let call = line.connection.call(unsaved[&number].clone());
                            sent.push(call.map_ok(move |_| number));
                        }
                        let Some(number) = sent.try_next().await? else { return Ok(()) };
                        unsaved.remove(&number);
                        deadline = Instant::now() + WRITE_TIMEOUT;
                    }
                })
                .await
            };
            if let Err(error) = attempt.await {
                let may_pass = matches!(
                    error.downcast_ref(),
                    None | Some(CallError::NotTaken(_) | CallError::Uncertain(_))
                );
                ensure!(may_pass && Instant::now() < deadline, error);
                self.client.router.pause().await;
            }
        }
        Ok(())
    }

    /// Runs beside the restore, so that the supervisors can tell it from one that was killed.
    pub async fn keep_alive(&self) -> Infallible {
        loop {
            sleep(HEARTBEAT).await;
            let (key, value) = (self.client.keys.restoring(), self.value(*self.step.lock()));
            let same = vec![Compare::holds(key.clone(), value.clone())];
            let _ = self.send(same, vec![Op::put(key, value)]).await;
        }
    }

    /// Deletes every epoch but the store's own: what was staged, or what has been replaced.
    pub async fn sweep(&self) -> anyhow::Result<()> {
        let keys = &self.client.keys;
        // Only under the claim is it certain that the epoch stays.
        let own = keys.epoch(self.client.tip().await?.epoch_key.revision.epoch()).everything();
        let all = keys.epochs();
        for (key, end) in [(all.0, own.0), (own.1, all.1)] {
            let first = Range { key, end, limit: 1, revision: 0 };
            let deadline = || Instant::now() + WRITE_TIMEOUT;
            while let Some(entry) =
                self.client.router.retry(first.clone(), deadline()).await?.found.pop()
            {
                // In slices, as one huge delete would hold up writes.
                let slices = keys.epoch_of(&entry.key).map(|epoch| keys.epoch(epoch).slices());
                let deletes = slices.into_iter().flatten().map(delete);
                for delete in deletes.chain([Op::delete(entry.key)]) {
                    ensure!(self.write(Vec::new(), vec![delete]).await?, TAKEN_OVER);
                }
            }
        }
        Ok(())
    }

    /// Sweeps and gives the claim up, if it is still this one's. A step may have been cut off anywhere.
    pub async fn release(&self) -> anyhow::Result<()> {
        for _ in 0..MAX_TRIES {
            let seen = read(self.client).await?;
            let Some(step) = seen.value.strip_prefix(&self.token[..]) else { return Ok(()) };
            // Beyond the step that a request still under way could take it to.
            *self.step.lock() = u32::from_be_bytes(step.try_into()?) + 1;
            if self.take_from(&seen).await? {
                self.sweep().await?;
                let free = Op::put(self.client.keys.restoring(), Vec::new());
                return self.write(Vec::new(), vec![free]).await.map(drop);
            }
        }
        bail!(TAKEN_OVER)
    }

    fn value(&self, step: u32) -> Vec<u8> {
        [&self.token[..], &step.to_be_bytes()].concat()
    }

    fn is_held(&self) -> Compare {
        Compare::holds(self.client.keys.restoring(), self.value(*self.step.lock()))
    }

    async fn send(&self, guards: Vec<Compare>, writes: Vec<Op>) -> anyhow::Result<bool> {
        let deadline = Instant::now() + WRITE_TIMEOUT;
        Ok(self.client.router.retry(Txn { guards, writes }, deadline).await?.succeeded)
    }
}

pub(super) fn delete((start, end): Span) -> Op {
    Op::delete_range(start, end)
}
