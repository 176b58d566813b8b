//! Reads everything from a second member too, so that a damaged database is not believed.
//!
//! The supervisors find such a member only after a while. The two reads are not of the same moment,
//! so a key that differs is only a suspect, which the watch clears if it was changed meanwhile.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::checksum::{is_late, unsealed};
use super::keys::Span;
use super::line::Line;
use super::read::read_span;
use crate::etcd::kv::KeyValue;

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

    /// Must run beside the reads.
    pub async fn mind(&self) -> Infallible {
        if let Some(line) = self.line {
            line.falls_silent().await;
            self.has_failed.send_replace(true);
        }
        pending().await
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
