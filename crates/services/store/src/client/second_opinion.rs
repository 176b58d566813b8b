//! Reads everything from a second member too, so that a damaged database is not believed.
//!
//! The supervisors find such a member only after a while. The two reads are not of the same moment,
//! so a key that differs is only a suspect, which the watch clears if it was changed meanwhile.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use meshgate_model::DecodeError;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::checksum::{is_late, unsealed};
use super::keys::Span;
use super::line::Line;
use super::read::read_span;
use super::router::{Route, Router};
use super::{Client, TIMEOUT};
use crate::etcd::kv::{KeyValue, Op, Range, Txn};

pub(super) const NO_SECOND_MEMBER: &str = "a key of release 0.1.0 has no checksum yet, and only one \
    of the store's members answers, which could be damaged; name a second in --store that can be reached";
/// Within the default limits of an etcd that Meshgate does not run.
const KEYS_AT_ONCE: usize = 120;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Fails unless two members, or the only one, hold each of these entries as of the revision beside it.
    pub(super) async fn confirm(&self, entries: &[(&KeyValue, u64)]) -> anyhow::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let mut verdict = do_two_hold(&self.router, entries).await;
        if verdict != Some(true) {
            let voters = self.router.voters().await?;
            if voters.len() == 1 {
                return Ok(());
            }
            let listed = Router::start(voters, self.router.tls().clone());
            verdict = do_two_hold(&listed, entries).await.or(verdict);
        }
        match verdict {
            Some(true) => Ok(()),
            Some(false) => Err(DecodeError::Damaged.into()),
            None => Err(anyhow::anyhow!(NO_SECOND_MEMBER)),
        }
    }
}

/// `None` if too few answer, and none of them differs.
async fn do_two_hold(router: &Router, entries: &[(&KeyValue, u64)]) -> Option<bool> {
    let first = timeout(TIMEOUT, router.route()).await.ok()?;
    let others = router.others(&first).await;
    let mut answers: FuturesUnordered<_> =
        others.iter().chain([&first]).map(|route| holds(route, entries)).collect();
    let (mut agreeing, mut verdict) = (0, None);
    while let Some(answer) = answers.next().await {
        match answer {
            Some(true) if agreeing > 0 => return Some(true),
            Some(true) => agreeing += 1,
            Some(false) => verdict = Some(false),
            None => {}
        }
    }
    verdict
}

async fn holds(route: &Route, entries: &[(&KeyValue, u64)]) -> Option<bool> {
    for some in entries.chunks(KEYS_AT_ONCE) {
        let read = |&(entry, revision): &(&KeyValue, u64)| {
            Op::read(Range { revision, ..Range::key(entry.key.clone()) })
        };
        let reads = Txn { guards: Vec::new(), writes: some.iter().map(read).collect() };
        let done = timeout(ANSWER_TIMEOUT, route.connection.call(reads)).await.ok()?.ok()?;
        let found = done.steps.iter().map(|step| step.read.as_ref()?.found.first());
        if !found.eq(some.iter().map(|(entry, _)| Some(*entry))) {
            return Some(false);
        }
    }
    Some(true)
}

pub(super) struct SecondOpinion<'a> {
    line: Option<&'a Line<'a>>,
    /// A member that fails holds nothing up, and the rest is read without it.
    has_failed: watch::Sender<bool>,
    suspects: Mutex<BTreeSet<Bytes>>,
    has_taken_on_trust: AtomicBool,
}

impl<'a> SecondOpinion<'a> {
    pub fn new(line: Option<&'a Line<'a>>) -> Self {
        let (suspects, has_taken_on_trust) = Default::default();
        Self { line, has_failed: watch::Sender::new(false), suspects, has_taken_on_trust }
    }

    /// Does [reads](Self::read), and has them go on without a second member that falls silent.
    pub async fn mind<T>(&self, reads: impl Future<Output = T>) -> T {
        let mind = async {
            if let Some(line) = self.line {
                line.falls_silent().await;
                self.has_failed.send_replace(true);
            }
            pending().await
        };
        tokio::select! { read = reads => read, never = mind => never }
    }

    /// Asks the second member alone. Fails if there is none, or it falls silent.
    pub async fn ask<T, Answer: Future<Output = anyhow::Result<T>>>(
        &self,
        question: impl FnOnce(&'a Line<'a>) -> Answer,
    ) -> anyhow::Result<T> {
        let line = self.line.filter(|_| self.is_complete()).context("no second member answers")?;
        tokio::select! {
            answer = question(line) => answer,
            error = line.falls_silent() => {
                self.has_failed.send_replace(true);
                Err(error.into())
            }
        }
    }

    /// Reads a span from `first`, and notes where the second member differs.
    pub async fn read(&self, first: &Line<'_>, span: Span) -> anyhow::Result<Vec<KeyValue>> {
        let second = async {
            let mut has_failed = self.has_failed.subscribe();
            anyhow::Ok(tokio::select! {
                biased;
                () = async { drop(has_failed.wait_for(|it| *it).await) } => None,
                read = async { read_span(self.line?, span.clone(), 0).await.ok() } => read,
            })
        };
        let (ours, theirs) = tokio::try_join!(read_span(first, span.clone(), 0), second)?;
        match theirs {
            Some(theirs) => self.suspects.lock().extend(differences(&ours, &theirs)),
            None => {
                self.has_failed.send_replace(true);
                let is_unsealed = unsealed(&ours).next().is_some();
                self.has_taken_on_trust.fetch_or(is_unsealed, Ordering::Relaxed);
            }
        }
        Ok(ours)
    }

    pub fn is_complete(&self) -> bool {
        !*self.has_failed.borrow()
    }

    /// Whether a key without a checksum was read from one member alone.
    pub fn has_taken_on_trust(&self) -> bool {
        self.has_taken_on_trust.load(Ordering::Relaxed)
    }

    /// Whether a key differs that `has_changed` does not account for.
    pub fn disagrees(&self, has_changed: impl Fn(&Bytes) -> bool) -> bool {
        !self.suspects.lock().iter().all(has_changed)
    }
}

/// The keys of entries that only one side has. Both are in key order.
///
/// Late companions come and go without a transaction, so only the same write of one is compared.
fn differences(mut ours: &[KeyValue], mut theirs: &[KeyValue]) -> Vec<Bytes> {
    let mut keys = Vec::new();
    while let ([a, our_rest @ ..], [b, their_rest @ ..]) = (ours, theirs) {
        let first = if a.key <= b.key { a } else { b };
        let is_excused = match a.key == b.key {
            true => a.mod_revision != b.mod_revision && (is_late(a) || is_late(b)),
            false => is_late(first),
        };
        if (&a.key, &a.value) != (&b.key, &b.value) && !is_excused {
            keys.push(Bytes::copy_from_slice(&first.key));
        }
        ours = if a.key <= b.key { our_rest } else { ours };
        theirs = if b.key <= a.key { their_rest } else { theirs };
    }
    let rest = ours.iter().chain(theirs).filter(|entry| !is_late(entry));
    keys.extend(rest.map(|entry| Bytes::copy_from_slice(&entry.key)));
    keys
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_differs_if_one_side_lacks_it_or_has_another_value() {
        let entries = |pairs: &[(&'static str, &'static str)]| -> Vec<_> {
            let entry = |&(key, value): &(&'static str, &'static str)| KeyValue {
                key: key.into(),
                value: value.into(),
                ..KeyValue::default()
            };
            pairs.iter().map(entry).collect()
        };
        let ours = entries(&[("a", "1"), ("b", "1"), ("d", "1"), ("e", "1")]);
        let theirs = entries(&[("b", "1"), ("c", "1"), ("d", "2"), ("e", "1"), ("f", "1")]);
        assert_eq!(differences(&ours, &theirs), ["a", "c", "d", "f"]);
    }
}
