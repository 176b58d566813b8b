//! Asks this member's log which of two databases is right, where no checksum tells.
//!
//! What release 0.1.0 wrote has none at first. But the log holds each recent put byte for byte, and it is
//! not copied along with a leader's database.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use memchr::memmem;
use prost::Message;

use crate::etcd::Connection;
use crate::etcd::kv::{KeyValue, Put, Range};

const PAGE_KEYS: u64 = 10_000;
/// Each costs two searches of the log. With more, the log is not asked.
const MAX_DIFFERENCES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wrong {
    Own,
    Other,
}

/// `None` if the log does not show it, or a member fails.
pub(super) async fn who_is_wrong(
    log: &Path,
    members: [&Connection; 2],
    revision: u64,
) -> Option<Wrong> {
    let (differences, log) = (differences(members, revision).await?, log.to_owned());
    tokio::task::spawn_blocking(move || judge(&log, &differences)).await.ok()?
}

/// The puts that the two remember differently. `None` if they differ in which puts there were, since
/// a log that holds an earlier put of a key may lack a later one, which came in a snapshot.
async fn differences(members: [&Connection; 2], revision: u64) -> Option<Vec<[KeyValue; 2]>> {
    let least = Bytes::from_static(&[0]);
    let mut page = Range { key: least.clone(), end: least, limit: PAGE_KEYS, revision };
    let mut found = Vec::new();
    loop {
        let [own, other] = members.map(|it| it.call(page.clone()));
        let (own, other) = tokio::try_join!(own, other).ok()?;
        if !own
            .found
            .iter()
            .map(|it| it.mod_revision)
            .eq(other.found.iter().map(|it| it.mod_revision))
        {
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

/// One is wrong if the log has some of the other's puts, and none of its own.
fn judge(log: &Path, differences: &[[KeyValue; 2]]) -> Option<Wrong> {
    let mut is_logged = [false; 2];
    for entry in fs::read_dir(log).ok()?.flatten() {
        if entry.path().extension().is_some_and(|it| it == "wal") {
            let segment = fs::read(entry.path()).ok()?;
            for (side, is_logged) in is_logged.iter_mut().enumerate() {
                *is_logged |= differences.iter().any(|pair| {
                    let KeyValue { key, value, .. } = pair[side].clone();
                    memmem::find(&segment, &Put { key, value }.encode_to_vec()).is_some()
                });
            }
        }
    }
    match is_logged {
        [true, false] => Some(Wrong::Other),
        [false, true] => Some(Wrong::Own),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_decides_only_if_it_holds_the_puts_of_one_side() {
        let put = |value: &'static str| Put { key: "key".into(), value: value.into() };
        let entry = |Put { key, value }| KeyValue { key, value, ..KeyValue::default() };
        for (logged, wrong) in [
            (&["own"][..], Some(Wrong::Other)),
            (&["other", "owner"], Some(Wrong::Own)),
            (&["own", "other"], None),
            (&[], None),
        ] {
            let log = tempfile::tempdir().unwrap();
            for (number, value) in logged.iter().enumerate() {
                fs::write(log.path().join(format!("{number}.wal")), put(value).encode_to_vec())
                    .unwrap();
            }
            assert_eq!(judge(log.path(), &[["own", "other"].map(put).map(entry)]), wrong);
        }
    }
}
