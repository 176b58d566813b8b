//! The puts and deletions that the entries of etcd's log hold, whether or not they were carried out.

use std::collections::{BTreeSet, HashSet};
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
    hashes: HashSet<u64>,
    /// Only restores and supervisors delete more than a key.
    deleted_ranges: BTreeSet<(Vec<u8>, Vec<u8>)>,
}

impl LoggedPuts {
    pub fn note(&mut self, request: Bytes) {
        let Ok(Request { transaction: Some(it) }) = Request::decode(request) else { return };
        for step in it.then.iter().chain(&it.otherwise) {
            match step.deleted() {
                Some((key, end @ [_, ..])) => self.deleted_ranges.insert((key.into(), end.into())),
                Some(_) => self.hashes.insert(self.hash(step)),
                None => step.key_put().is_some() && self.hashes.insert(self.hash(step)),
            };
        }
    }

    pub fn has(&self, entry: &KeyValue) -> bool {
        self.hashes.contains(&self.hash(&Op::put(entry.key.clone(), entry.value.clone())))
    }

    pub fn may_have_deleted(&self, key: &Bytes) -> bool {
        // As the end of a range, a zero stands for no end.
        let covers = |(start, end): &(Vec<u8>, Vec<u8>)| {
            start[..] <= key[..] && (key[..] < end[..] || end[..] == [0])
        };
        self.hashes.contains(&self.hash(&Op::delete(key.clone())))
            || self.deleted_ranges.iter().any(covers)
    }

    fn hash(&self, step: &Op) -> u64 {
        self.hasher.hash_one(step.encode_to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_may_have_been_deleted_by_its_name_or_with_a_range() {
        let range = |key: &'static str, end: &'static str| Op::delete_range(key.into(), end.into());
        let then = vec![Op::put("a".into(), "1"), Op::delete("b".into()), range("d", "f")];
        let it = TxnOrElse { guards: Vec::new(), then, otherwise: vec![range("x", "\0")] };
        let mut logged = LoggedPuts::default();
        logged.note(Request { transaction: Some(it) }.encode_to_vec().into());
        let mut keys = vec!["a", "b", "c", "d", "e", "f", "y"];
        keys.retain(|&key| logged.may_have_deleted(&key.into()));
        assert_eq!(keys, ["b", "d", "e", "y"]);
    }
}
