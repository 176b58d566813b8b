//! A write has three outcomes: 2xx is saved, a refusal never takes effect, and an unknown one takes
//! effect at most once however often it is retried.

use std::collections::BTreeMap;

use meshgate_model::{Commit, ObjectRef, Revision};
use meshgate_writer::Answer;

use super::{Verdict, require};
use crate::workload::{Clients, History};

#[derive(Default)]
pub struct Writes {
    /// By the call that asked for each.
    created: BTreeMap<usize, (ObjectRef, Revision)>,
    /// The first answer that settled each call, and the store's revision then.
    settled: BTreeMap<usize, (u16, Revision)>,
    /// What restores have erased: after the first of each pair, and before the second.
    erased: Vec<(Revision, Revision)>,
    /// The calls below this number were first sent before a restore. It may have erased their receipts, and
    /// then a retry is a new request.
    calls_before_restore: usize,
    revision: Revision,
}

impl Writes {
    pub fn saved(&mut self, commit: &Commit) -> Verdict {
        self.revision = commit.revision;
        for change in &commit.changes {
            for (id, record) in &change.records {
                let Some(call) = record.as_ref().and_then(|r| call_in(&r.meta)) else { continue };
                let made = ObjectRef { tenant: change.tenant, id: *id };
                let (first, _) = *self.created.entry(call).or_insert((made, commit.revision));
                require!(first == made, "write-twice", "call {call} made {first:?} and {made:?}");
            }
        }
        Ok(())
    }

    pub fn restored(&mut self, backup: Revision, revision: Revision, calls: usize) {
        self.calls_before_restore = calls;
        self.created.retain(|_, (_, saved)| *saved <= backup);
        self.erased.push((backup, revision));
        self.revision = revision;
    }

    pub fn answered(
        &mut self,
        call: usize,
        answer: &Answer,
        creates: bool,
        history: &History,
    ) -> Verdict {
        let status = answer.response.status;
        require!(!matches!(status, 500..=502), "write-error", "call {call} got {status}");
        if status > 500 {
            return Ok(());
        }
        if let Some(at) = answer.position {
            let is_stored = history.at(at.tenant, at.version).is_some()
                && at.revision <= self.revision
                && (!creates
                    || self.created.contains_key(&call)
                    || self.may_be_erased(at.revision));
            require!(is_stored, "write-lost", "call {call} got {status}, and is not in the store");
        }
        let (first, _) = *self.settled.entry(call).or_insert((status, self.revision));
        let is_same = first == status || call < self.calls_before_restore;
        require!(is_same, "write-answer", "call {call} got {first} and then {status}");
        Ok(())
    }

    /// At the end of a run, when no attempt is still on its way.
    pub fn refusals_stand(&self, clients: &Clients) -> Verdict {
        for (&call, (made, _)) in &self.created {
            let is_refused = match self.settled.get(&call) {
                Some(&(status, _)) => status >= 400 && call >= self.calls_before_restore,
                None => clients.calls[call].open_attempts == 0,
            };
            require!(!is_refused, "write-refused", "call {call} was refused, yet made {made:?}");
        }
        Ok(())
    }

    /// A replayed answer is dated by the server's snapshot, so only its epoch can be relied on.
    fn may_be_erased(&self, revision: Revision) -> bool {
        self.erased.iter().any(|&(backup, restore)| backup < revision && revision < restore)
    }
}

/// The call whose [label](Clients::label) is in a stored record.
fn call_in(meta: &[u8]) -> Option<usize> {
    let label =
        meta.windows(12).find_map(|bytes| bytes.strip_prefix(b"<call ")?.strip_suffix(b">"))?;
    std::str::from_utf8(label).ok()?.parse().ok()
}
