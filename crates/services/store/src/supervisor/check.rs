//! Finds a damaged database, by comparing a hash of its keys and values with the other members'.
//!
//! etcd has checksums in its log, but none in its database. So a member whose database the rollback
//! guard cannot vouch for starts on *probation*: it votes, but takes clients only on a port that
//! nobody but its supervisor knows. Once another member agrees with it, it opens its public port.
//! A member that serves is compared from time to time.
//!
//! Damage is copied to a member that is sent its leader's database, so the larger group may be wrong. When
//! hashes differ, the checksums of the keys are heard first, then the [logs](super::arbiter), and only then
//! the [numbers](super::vote).

use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use super::End;
use super::arbiter::{Wrong, who_is_wrong};
use super::decision::majority;
use super::epochs::pending_start;
use super::rejoin::count_voters;
use super::state::Supervisor;
use super::vote::{Answer, Verdict, Vote, judge, poll};
use crate::client::checksum::{verify, verify_companions};
use crate::etcd::kv::Range;
use crate::etcd::membership::{GetHash, GetStatus, Hash, ListMembers, Ping};
use crate::etcd::{CallError, Connection, Header};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const DISPUTE_PAUSE: Duration = Duration::from_secs(2);
/// Hashing reads every key, so a large database is checked less often.
const LEAST_INTERVAL: Duration = Duration::from_secs(5);
const INTERVAL_PER_MIB: Duration = Duration::from_secs(3);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const HASH_TIMEOUT: Duration = Duration::from_secs(300);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
/// For etcd to open its public port.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const OPENING_PAUSE: Duration = Duration::from_millis(5);
const PAGE_KEYS: u64 = 10_000;

/// Ends the probation of this `etcd`, if it has one. Returns once it must be stopped, as when its database is damaged.
pub(super) async fn check(supervisor: &Supervisor, etcd: Option<Pid>) -> End {
    loop {
        let on_probation = supervisor.is_on_probation();
        // Not the size of the file, which grows by 16 MiB at once.
        let used_bytes = supervisor.status.borrow().as_ref().map_or(0, |it| it.used_bytes);
        let mib = u32::try_from(used_bytes >> 20).unwrap_or(u32::MAX);
        if on_probation {
            sleep(RETRY_PAUSE).await;
        } else {
            sleep((LEAST_INTERVAL + INTERVAL_PER_MIB * mib).mul_f32(rand::random_range(0.5..1.5)))
                .await;
        }
        if !supervisor.is_working() {
            continue;
        }
        let verdict = timeout(HASH_TIMEOUT, compare(supervisor)).await;
        let verdict = verdict.ok().and_then(Result::ok).unwrap_or(Verdict::Unknown);
        *supervisor.is_disputed.lock() = verdict == Verdict::Disputed;
        match verdict {
            Verdict::Sound if on_probation && !is_being_forced(supervisor) => {
                tracing::info!("another member has the same database");
                if let Err(error) = end_probation(supervisor, etcd).await {
                    tracing::warn!("cannot end the probation: {error:#}");
                    return End::Restart;
                }
            }
            Verdict::Damaged => return End::Damaged,
            Verdict::Disputed => {
                if let Err(error) = supervisor.files.note_dispute() {
                    tracing::warn!("cannot write to --dir: {error}");
                }
                tracing::warn!("this database differs from another member's, and no third decides");
                sleep(DISPUTE_PAUSE + INTERVAL_PER_MIB * mib / 10).await;
            }
            Verdict::Sound | Verdict::Unknown => {}
        }
    }
}

/// Whether a forced start has yet to close the store, or to leave a disk that can start again unasked.
fn is_being_forced(supervisor: &Supervisor) -> bool {
    pending_start(supervisor).is_some() || supervisor.data.lock().must_start_alone()
}

async fn end_probation(supervisor: &Supervisor, etcd: Option<Pid>) -> anyhow::Result<()> {
    supervisor.data.lock().set_trial(None).context("cannot write to --dir")?;
    kill_process(etcd.context("etcd has ended")?, Signal::USR1)?;
    let opened = async {
        while supervisor.connect(supervisor.config.local()).await.is_err() {
            sleep(OPENING_PAUSE).await;
        }
    };
    timeout(OPENING_TIMEOUT, opened).await.context(
        "etcd has not opened its port; give --etcd the build that came with this release",
    )?;
    *supervisor.private_address.lock() = None;
    Ok(())
}

async fn compare(supervisor: &Supervisor) -> anyhow::Result<Verdict> {
    let own = supervisor.connect_own().await?;
    let list = own.call(ListMembers { linearizable: true }).await?;
    if count_voters(&list.members) == 1 {
        return Ok(Verdict::Sound);
    }
    let at = own.call(GetStatus {}).await?.header;
    let (me, members) = (supervisor.config.me, supervisor.config.args.members.len());
    // A member that serves hears everybody, as a majority may have the same damage.
    let enough = if supervisor.is_on_probation() { majority(members) } else { members };
    let ask = async |member| ask(&connect(supervisor, member).await?, &at).await;
    let copy = supervisor.files.copy_stamp();
    let Some((own, others)) = poll((0..members).map(ask), me, enough).await else {
        return Ok(Verdict::Unknown);
    };
    if others.iter().all(|(_, it)| it.answer == own.answer) {
        if others.len() + 1 == members
            && let Err(error) = supervisor.files.note_agreement(copy)
        {
            tracing::warn!("cannot write to --dir: {error}");
        }
        return Ok(judge(own, &Vec::from_iter(others.iter().map(|it| it.1))));
    }
    // Before the search, which finds out who has failed meanwhile, and so has no say.
    let side = |vote: Vote| {
        let all = others.iter().copied().chain([(me, own)]);
        Vec::from_iter(all.filter(|it| it.1.answer == vote.answer).map(|it| it.0))
    };
    let ask_log = async |&(_, other): &(usize, Vote)| match (own.is_malformed, other.is_malformed) {
        _ if other.answer == own.answer => None,
        (true, false) => Some(Wrong::Own),
        (false, true) => Some(Wrong::Other),
        _ => who_is_wrong(supervisor, [&side(own), &side(other)], at.revision).await,
    };
    let wrong = join_all(others.iter().map(|it| timeout(SEARCH_TIMEOUT, ask_log(it)))).await;
    let wrong: Vec<_> = wrong.into_iter().map(|it| it.ok().flatten()).collect();
    // `None` if the member fails meanwhile. One that is only slow is judged by its hash.
    let is_flawed = async |member| {
        let search = async { has_flaw(&connect(supervisor, member).await?).await.ok() };
        timeout(SEARCH_TIMEOUT, search).await.unwrap_or(Some(false))
    };
    let searches = others.iter().zip(&wrong).map(async |(&(member, it), &wrong)| {
        (wrong != Some(Wrong::Other) && !is_flawed(member).await?).then_some(it)
    });
    let (has_own_flaw, others) = tokio::join!(is_flawed(me), join_all(searches));
    let others: Vec<_> = others.into_iter().flatten().collect();
    let has_own_flaw = has_own_flaw == Some(true) || wrong.contains(&Some(Wrong::Own));
    Ok(match (has_own_flaw, others.iter().any(|it| it.answer != own.answer)) {
        (true, true) => Verdict::Damaged,
        (true, false) => Verdict::Disputed,
        (false, differs) => {
            let verdict = judge(own, &others);
            if !differs {
                tracing::warn!("another member differs, and is damaged or has failed");
            } else if verdict == Verdict::Sound {
                tracing::warn!("another member differs, and is outvoted");
            }
            verdict
        }
    })
}

async fn connect(supervisor: &Supervisor, member: usize) -> Option<Connection> {
    if member == supervisor.config.me {
        supervisor.connect_own().await.ok()
    } else {
        supervisor.connect_other(member).await.ok()
    }
}

/// What a member holds at the revision of `at`. `None` if it does not answer, or has compacted that.
async fn ask(member: &Connection, at: &Header) -> Option<Vote> {
    // After this it has applied all that this member had.
    timeout(READ_TIMEOUT, member.call(ListMembers { linearizable: true })).await.ok()?.ok()?;
    let header = timeout(READ_TIMEOUT, member.call(GetStatus {})).await.ok()?.ok()?.header;
    if header.cluster_id != at.cluster_id {
        return None;
    }
    if header.revision < at.revision {
        return Some(Vote { answer: Answer::Nothing, is_copy: false, is_malformed: false });
    }
    let hashing = async {
        // Asked for the revision of its last compaction, etcd gives a hash from before that.
        if header.revision == at.revision {
            let latest = member.call(GetHash { revision: 0 }).await?;
            if latest.revision() == at.revision {
                return Ok(latest);
            }
        }
        member.call(GetHash { revision: at.revision }).await
    };
    let Hash { hash, compact_revision, is_copy, is_malformed, .. } = tokio::select! {
        hash = hashing => hash.ok()?,
        () = falls_silent(member) => return None,
    };
    Some(Vote { answer: Answer::Hash { hash, compacted: compact_revision }, is_copy, is_malformed })
}

/// Whether any key fails its checksum.
async fn has_flaw(member: &Connection) -> Result<bool, CallError> {
    let least = Bytes::from_static(&[0]);
    // As the end of a range, that key stands for no end.
    let mut page = Range { key: least.clone(), end: least, limit: PAGE_KEYS, revision: 0 };
    loop {
        let read = member.call(page.clone()).await?;
        let has_flaw = read.found.iter().any(|entry| verify(entry).is_err())
            || verify_companions(read.found.iter()).is_err();
        match read.found.last() {
            // The next page begins with it again, as its companion may follow.
            Some(last) if read.more && !has_flaw && last.key > page.key => {
                page.key = last.key.clone()
            }
            _ => return Ok(has_flaw),
        }
    }
}

async fn falls_silent(connection: &Connection) {
    while let Ok(Ok(_)) = timeout(READ_TIMEOUT, connection.call(Ping {})).await {
        sleep(READ_TIMEOUT).await;
    }
}
