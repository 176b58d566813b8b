//! The puts and deletions that the entries of etcd's log hold, whether or not they were carried out.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use prost::Message;

use super::kv::{KeyValue, Op, TxnOrElse};

/// etcd's `InternalRaftRequest`. Every release of Meshgate writes only in transactions.
#[derive(Message)]
struct Request {
    #[prost(message, optional, tag = "6")]
    transaction: Option<TxnOrElse>,
}

/// Keeps a hash of each.
#[derive(Default)]
pub(crate) struct LoggedPuts {
    hasher: RandomState,
    /// With a record's goes that of its transaction's guard on the tenant's head, which names a version.
    hashes: HashMap<u64, Option<u64>>,
    /// For each such guard, the one transaction that has tried to write that version. `None` if several have.
    writers: HashMap<u64, Option<u64>>,
    /// Only restores and supervisors delete more than a key.
    deleted_ranges: BTreeSet<(Vec<u8>, Vec<u8>)>,
}

impl LoggedPuts {
    pub fn note(&mut self, request: Bytes) {
        let Ok(Request { transaction: Some(it) }) = Request::decode(request) else { return };
        let steps = || it.then.iter().chain(&it.otherwise);
        let (writer, put) =
            (self.hash(&it), HashSet::<_>::from_iter(steps().flat_map(Op::key_put)));
        let guards = it.guards.iter().filter_map(|it| Some((it.counted()?, self.hash(it))));
        let versions = HashMap::<_, _>::from_iter(guards.filter(|(head, _)| put.contains(head)));
        for &version in versions.values() {
            // A transaction that is sent again is the same one.
            self.writers.entry(version).or_insert(Some(writer)).take_if(|it| *it != writer);
        }
        for step in steps() {
            match (step.deleted(), step.key_put()) {
                (Some((key, end @ [_, ..])), _) => {
                    self.deleted_ranges.insert((key.into(), end.into()));
                }
                (None, None) => {}
                (_, key) => {
                    let head = key.and_then(|it| it.get(..it.iter().rposition(|&it| it == b'/')?));
                    self.hashes
                        .insert(self.hash(step), head.and_then(|it| versions.get(it)).copied());
                }
            }
        }
    }

    pub fn has(&self, entry: &KeyValue) -> bool {
        self.version_of(entry).is_some()
    }

    /// Whether it has this record's put, and no other transaction wanted the same version of its tenant.
    /// Every member whose head has reached that version has then carried it out.
    pub fn has_without_rival(&self, record: &KeyValue) -> bool {
        let is_sole = |version| self.writers.get(&version).is_some_and(Option::is_some);
        self.version_of(record).is_some_and(|it| it.is_none_or(is_sole))
    }

    fn version_of(&self, entry: &KeyValue) -> Option<Option<u64>> {
        self.hashes.get(&self.hash(&Op::put(entry.key.clone(), entry.value.clone()))).copied()
    }

    pub fn may_have_deleted(&self, key: &Bytes) -> bool {
        // As the end of a range, a zero stands for no end.
        let covers = |(start, end): &(Vec<u8>, Vec<u8>)| {
            start[..] <= key[..] && (key[..] < end[..] || end[..] == [0])
        };
        self.hashes.contains_key(&self.hash(&Op::delete(key.clone())))
            || self.deleted_ranges.iter().any(covers)
    }

    fn hash(&self, message: &impl Message) -> u64 {
        self.hasher.hash_one(message.encode_to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd::kv::Compare;

    #[test]
    fn only_another_write_of_the_same_version_is_a_rival() {
        let write = |puts, then: &[&'static str]| {
            let then = then.iter().map(|&key| Op::put(key.into(), "")).collect();
            let guards = vec![Compare::put_times("t".into(), puts)];
            Request { transaction: Some(TxnOrElse { guards, then, ..TxnOrElse::default() }) }
        };
        let record = KeyValue { key: "t/1".into(), ..KeyValue::default() };
        for (puts, keys, is_rival) in [
            (1, &["t", "t/1"][..], false),
            (2, &["t", "t/2"], false),
            (1, &["u", "u/2"], false),
            (1, &["t"], true),
        ] {
            let mut logged = LoggedPuts::default();
            for it in [write(1, &["t", "t/1"]), write(puts, keys), write(1, &["t", "t/1"])] {
                logged.note(it.encode_to_vec().into());
            }
            assert_eq!(logged.has_without_rival(&record), !is_rival, "{puts} {keys:?}");
        }
    }

    #[test]
    fn a_key_may_have_been_deleted_by_its_name_or_with_a_range() {
        let range = |key: &'static str, end: &'static str| Op::delete_range(key.into(), end.into());
        let then = vec![Op::put("a".into(), "1"), Op::delete("b".into()), range("d", "f")];
        let it = TxnOrElse { then, otherwise: vec![range("x", "\0")], ..TxnOrElse::default() };
        let mut logged = LoggedPuts::default();
        logged.note(Request { transaction: Some(it) }.encode_to_vec().into());
        let mut keys = vec!["a", "b", "c", "d", "e", "f", "y"];
        keys.retain(|&key| logged.may_have_deleted(&key.into()));
        assert_eq!(keys, ["b", "d", "e", "y"]);
    }
}
