//! Asks two members' logs which of their databases is right, where no checksum tells.
//!
//! What release 0.1.0 wrote has none at first. But the log holds each recent put byte for byte, and it is
//! not copied along with a leader's database.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use memchr::memmem;
use prost::Message;

use super::decision::Report;
use super::peers::{Ask, Link};
use super::state::Supervisor;
use crate::etcd::Connection;
use crate::etcd::kv::{KeyValue, Op, Range};

const PAGE_KEYS: u64 = 10_000;
/// Each costs two searches of the log. With more, the log is not asked.
const MAX_DIFFERENCES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wrong {
    Own,
    Other,
}

/// Whether a log has any of the disputed puts as its own member remembers them, and as the other does.
type Logged = [bool; 2];

/// `None` if the logs of the two do not show it.
pub(super) async fn who_is_wrong(
    supervisor: &Supervisor,
    member: usize,
    revision: u64,
) -> Option<Wrong> {
    let config = &supervisor.config;
    let theirs = async {
        // A supervisor that is frozen is not waited for.
        supervisor.links[member].ask::<Report>(&Ask::Report).await.ok()?;
        let link = Link::patient(config.args.members[member].address, &config.credentials);
        let ask = Ask::SearchLog { asker: config.own().address, revision };
        link.ask::<Option<Logged>>(&ask).await.ok()?
    };
    let (ours, theirs) = tokio::join!(search_log(supervisor, member, revision), theirs);
    judge(ours.unwrap_or_default(), theirs.unwrap_or_default())
}

/// One is wrong if the logs have some of the other's puts, and none of its own.
fn judge(ours: Logged, theirs: Logged) -> Option<Wrong> {
    match [ours[0] || theirs[1], ours[1] || theirs[0]] {
        [true, false] => Some(Wrong::Other),
        [false, true] => Some(Wrong::Own),
        _ => None,
    }
}

/// `None` if the log cannot be asked, or a member fails.
pub(super) async fn search_log(
    supervisor: &Supervisor,
    other: usize,
    revision: u64,
) -> Option<Logged> {
    let own = supervisor.connect_own().await.ok()?;
    let other = supervisor.connect_other(other).await.ok()?;
    let (differences, log) = (differences([&own, &other], revision).await?, supervisor.files.wal());
    tokio::task::spawn_blocking(move || search(&log, &differences)).await.ok()?
}

/// The puts that the two remember differently. `None` if they differ in which puts there were, since
/// a log that holds an earlier put of a key may lack a later one, which came in a snapshot.
/// Nor may a name differ: a damaged one may be a neighbour's, which was put with the same value.
async fn differences(members: [&Connection; 2], revision: u64) -> Option<Vec<[KeyValue; 2]>> {
    let least = Bytes::from_static(&[0]);
    let mut page = Range { key: least.clone(), end: least, limit: PAGE_KEYS, revision };
    let mut found = Vec::new();
    loop {
        let [own, other] = members.map(|it| it.call(page.clone()));
        let (own, other) = tokio::try_join!(own, other).ok()?;
        let put = |it: &KeyValue| (it.key.clone(), it.mod_revision);
        if !own.found.iter().map(put).eq(other.found.iter().map(put)) {
            return None;
        }
        let next = own.found.last().filter(|_| own.more).map(|it| [&it.key[..], &[0]].concat());
        let pairs = own.found.into_iter().zip(other.found).map(<[_; 2]>::from);
        found.extend(pairs.filter(|[own, other]| own != other));
        match next {
            _ if found.len() > MAX_DIFFERENCES => return None,
            Some(next) if next[..] > page.key => page.key = next.into(),
            Some(_) => return None,
            None => return Some(found),
        }
    }
}

fn search(log: &Path, differences: &[[KeyValue; 2]]) -> Option<Logged> {
    let mut is_logged = [false; 2];
    for entry in fs::read_dir(log).ok()?.flatten() {
        if entry.path().extension().is_some_and(|it| it == "wal") {
            let segment = fs::read(entry.path()).ok()?;
            for (side, is_logged) in is_logged.iter_mut().enumerate() {
                *is_logged |= differences.iter().any(|pair| {
                    // With its tag and length, or an empty value would match every mention of the key.
                    let KeyValue { key, value, .. } = pair[side].clone();
                    memmem::find(&segment, &Op::put(key, value).encode_to_vec()).is_some()
                });
            }
        }
    }
    Some(is_logged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_decides_only_if_it_holds_the_puts_of_one_side() {
        let entry = |value: &'static str| KeyValue {
            key: "key".into(),
            value: value.into(),
            ..KeyValue::default()
        };
        for (logged, other, wrong) in [
            (&["own"][..], "other", Some(Wrong::Other)),
            (&["other", "owner"], "other", Some(Wrong::Own)),
            (&["own", "other"], "other", None),
            (&[], "other", None),
            (&["earlier"], "", None),
        ] {
            let log = tempfile::tempdir().unwrap();
            for (number, &value) in logged.iter().enumerate() {
                let put = Op::put("key".into(), value).encode_to_vec();
                fs::write(log.path().join(format!("{number}.wal")), put).unwrap();
            }
            let [own, other] = search(log.path(), &[["own", other].map(entry)]).unwrap();
            assert_eq!(judge([own, other], [false; 2]), wrong);
            assert_eq!(judge([false; 2], [other, own]), wrong);
        }
        assert_eq!(judge([true, false], [true, false]), None);
    }
}
