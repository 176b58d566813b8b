//! Asks the members' logs which of their databases is right, where no checksum tells.
//!
//! What release 0.1.0 wrote has none at first. But the log holds each put byte for byte, and it is
//! not copied along with a leader's database.
//!
//! Damage can also make a key look as if it had none. Then the other member's checksum tells.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use futures_util::future::join_all;
use memchr::memmem;
use prost::Message;

use super::decision::Report;
use super::peers::{Ask, Link};
use super::state::Supervisor;
use super::wal::Wal;
use crate::client::checksum::{is_of_first_release, proves_itself};
use crate::etcd::Connection;
use crate::etcd::kv::{KeyValue, Op, Range};
use crate::etcd::membership::GetStatus;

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

/// Each side is the members that have one hash. `None` if neither their checksums nor their logs show it.
pub(super) async fn who_is_wrong(
    supervisor: &Supervisor,
    [own, other]: [&[usize]; 2],
    revision: u64,
) -> Option<Wrong> {
    let config = &supervisor.config;
    if let Some(wrong) = compare_checksums(supervisor, other[0], revision).await {
        return Some(wrong);
    }
    // `None` if that member's supervisor is silent.
    let hear = async |member: usize, against: usize| -> Option<Logged> {
        if member == config.me {
            return Some(search_log(supervisor, against, revision).await.unwrap_or_default());
        }
        // One that is frozen is not waited for.
        supervisor.links[member].ask::<Report>(&Ask::Report).await.ok()?;
        let link = Link::patient(config.args.members[member].address, &config.credentials);
        let ask = Ask::SearchLog { other: config.args.members[against].address, revision };
        Some(link.ask::<Option<Logged>>(&ask).await.ok().flatten().unwrap_or_default())
    };
    let ours = join_all(own.iter().map(|&member| hear(member, other[0])));
    let theirs = join_all(other.iter().map(|&member| hear(member, config.me)));
    let heard = <[_; 2]>::from(tokio::join!(ours, theirs));
    let [ours, theirs] = heard.map(|side| Vec::from_iter(side.into_iter().flatten()));
    judge(&ours, &theirs)
}

/// A member is wrong if it holds a put without the proof that the other has for it.
/// A sound put of release 0.1.0 needs none: a damaged member may have carried out a later release's in its place.
async fn compare_checksums(supervisor: &Supervisor, other: usize, revision: u64) -> Option<Wrong> {
    let own = supervisor.connect_own().await.ok()?;
    let other = supervisor.connect_other(other).await.ok()?;
    let differences = differences([&own, &other], revision).await?;
    let pairs = || differences.iter().filter(|pair| !pair.iter().any(is_of_first_release));
    let has = |proofs| pairs().any(|pair| pair.each_ref().map(proves_itself) == proofs);
    match [has([true, false]), has([false, true])] {
        [true, false] => Some(Wrong::Other),
        [false, true] => Some(Wrong::Own),
        _ => None,
    }
}

/// One side is wrong if the logs have some of the other's puts, and none of its own. A log may share its
/// member's damage, so where two or more of that side answer, one of their own logs must show it.
fn judge(ours: &[Logged], theirs: &[Logged]) -> Option<Wrong> {
    let has = |logs: &[Logged], side: usize| logs.iter().any(|it| it[side]);
    let (wrong, logs) = match [has(ours, 0) || has(theirs, 1), has(ours, 1) || has(theirs, 0)] {
        [true, false] => (Wrong::Other, theirs),
        [false, true] => (Wrong::Own, ours),
        _ => return None,
    };
    (logs.len() < 2 || has(logs, 1)).then_some(wrong)
}

/// `None` if the log cannot be asked, or a member fails.
///
/// Only a log that has every entry is sure to hold the true put. Any other may hold just an earlier or a
/// refused one, whose value the damage happens to have.
pub(super) async fn search_log(
    supervisor: &Supervisor,
    other: usize,
    revision: u64,
) -> Option<Logged> {
    let own = supervisor.connect_own().await.ok()?;
    let other = supervisor.connect_other(other).await.ok()?;
    let applied = own.call(GetStatus {}).await.ok()?.applied_index;
    let log = supervisor.files.wal();
    let Some(differences) = differences([&own, &other], revision).await else {
        let extra = extra_records([&own, &other], revision).await?;
        let search = move || {
            let logged = Wal::all_puts_up_to(log, applied)?;
            let must_be_there =
                |it: &KeyValue| logged.has_without_rival(it) && !logged.may_have_deleted(&it.key);
            // A log that doubts it speaks for both sides, and so leaves it to numbers: another may have lost the deletion.
            let is_sure = extra.iter().flatten().all(must_be_there);
            // For that reason none vouches for its own member's records.
            Some([!is_sure, !extra[1].is_empty() || !is_sure])
        };
        return tokio::task::spawn_blocking(search).await.ok()?;
    };
    let search = move || search(&log, &differences).filter(|_| Wal::holds_all_up_to(log, applied));
    tokio::task::spawn_blocking(search).await.ok()?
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

/// The records that only one of the two has. `None` if they differ in anything else: a member that is damaged
/// may carry out a write that the others refuse, and its head then differs too.
async fn extra_records(members: [&Connection; 2], revision: u64) -> Option<[Vec<KeyValue>; 2]> {
    let least = Bytes::from_static(&[0]);
    let mut page = Range { key: least.clone(), end: least, limit: PAGE_KEYS, revision };
    let mut extra = [Vec::new(), Vec::new()];
    loop {
        let own = members[0].call(page.clone()).await.ok()?;
        let next = own.found.last().filter(|_| own.more).map(|it| [&it.key[..], &[0]].concat());
        let end = next.clone().map_or(page.end.clone(), Bytes::from);
        let same_span = Range { end, limit: 2 * PAGE_KEYS, ..page.clone() };
        let other = members[1].call(same_span).await.ok().filter(|it| !it.more)?;
        let mut other = BTreeMap::from_iter(other.found.into_iter().map(|it| (it.key.clone(), it)));
        for entry in own.found {
            match other.remove(&entry.key) {
                Some(same) if same == entry => {}
                Some(_) => return None,
                None => extra[0].push(entry),
            }
        }
        extra[1].extend(other.into_values());
        let [own, other] = extra.each_ref().map(Vec::len);
        let is_one_sided = own.min(other) == 0 && own.max(other) <= MAX_DIFFERENCES;
        match next {
            _ if !is_one_sided || !extra.iter().flatten().all(proves_itself) => return None,
            Some(next) if next[..] > page.key => page.key = next.into(),
            Some(_) => return None,
            None => return Some(extra),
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
            assert_eq!(judge(&[[own, other]], &[[false; 2]]), wrong);
            assert_eq!(judge(&[[false; 2]], &[[other, own]]), wrong);
        }
        assert_eq!(judge(&[[true, false]], &[[true, false]]), None);
        assert_eq!(judge(&[[true, false]], &[[false; 2]; 2]), None);
        assert_eq!(judge(&[[false; 2], [false, true]], &[[false; 2]]), Some(Wrong::Own));
    }
}
