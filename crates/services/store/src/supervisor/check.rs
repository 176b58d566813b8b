//! Finds a damaged database, by comparing a hash of its keys and values with the other members'.
//!
//! etcd has checksums in its log, but none in its database. So a member whose database the rollback
//! guard cannot vouch for starts on *probation*: it votes, but takes clients only on a port that
//! nobody but its supervisor knows. Once another member agrees with it, it starts again in public.
//! A member that serves is compared from time to time.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::End;
use super::decision::majority;
use super::state::Supervisor;
use crate::etcd::Connection;
use crate::etcd::membership::{GetHash, GetStatus, Hash, ListMembers, Ping};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const DISPUTE_PAUSE: Duration = Duration::from_secs(2);
/// Hashing holds up a member's writes, so a large database is checked less often.
const LEAST_INTERVAL: Duration = Duration::from_secs(5);
const INTERVAL_PER_MIB: Duration = Duration::from_secs(3);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const HASH_TIMEOUT: Duration = Duration::from_secs(300);

/// What another member holds at the revision that this one has hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Hash(u32),
    /// There is no such revision.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Sound,
    Damaged,
    /// As many agree as disagree.
    Disputed,
    Unknown,
}

/// Returns when probation is over, or the database has proved to be damaged.
pub(super) async fn check(supervisor: &Supervisor) -> End {
    let on_probation = supervisor.is_on_probation();
    loop {
        let mib = u32::try_from(supervisor.files.database_bytes() >> 20).unwrap_or(u32::MAX);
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
            Verdict::Sound if on_probation => return End::Checked,
            Verdict::Damaged => return End::Damaged,
            Verdict::Disputed => {
                tracing::warn!("this database differs from another member's, and no third decides");
                sleep(DISPUTE_PAUSE + INTERVAL_PER_MIB * mib / 10).await;
            }
            Verdict::Sound | Verdict::Unknown => {}
        }
    }
}

async fn compare(supervisor: &Supervisor) -> anyhow::Result<Verdict> {
    let own = supervisor.connect_own().await?;
    let list = own.call(ListMembers { linearizable: true }).await?;
    if list.members.iter().filter(|member| !member.is_learner).count() == 1 {
        return Ok(Verdict::Sound);
    }
    let mine = own.call(GetHash { revision: 0 }).await?;
    let members = supervisor.config.args.members.len();
    let others = (0..members).filter(|&member| member != supervisor.config.me);
    let mut asks: FuturesUnordered<_> = others.map(|other| ask(supervisor, other, &mine)).collect();
    let (own, mut answers) = (Answer::Hash(mine.hash), Vec::new());
    while let Some(answer) = asks.next().await {
        answers.extend(answer);
        if answers.iter().filter(|&&answer| answer == own).count() + 1 >= majority(members) {
            break;
        }
    }
    Ok(judge(own, &answers))
}

/// `None` if the member does not answer, or has compacted its history to another point.
async fn ask(supervisor: &Supervisor, member: usize, mine: &Hash) -> Option<Answer> {
    let other = supervisor.connect_other(member).await.ok()?;
    // After this it has applied all that this member had.
    timeout(READ_TIMEOUT, other.call(ListMembers { linearizable: true })).await.ok()?.ok()?;
    let header = timeout(READ_TIMEOUT, other.call(GetStatus {})).await.ok()?.ok()?.header;
    if header.cluster_id != mine.header.cluster_id {
        return None;
    }
    if header.revision < mine.revision() {
        return Some(Answer::Nothing);
    }
    // Asked for the revision of its last compaction, etcd gives a hash from before that.
    let revision = if header.revision == mine.revision() { 0 } else { mine.revision() };
    let theirs = tokio::select! {
        theirs = other.call(GetHash { revision }) => theirs.ok()?,
        () = falls_silent(&other) => return None,
    };
    let is_comparable = theirs.compact_revision == mine.compact_revision
        && (revision != 0 || theirs.revision() == mine.revision());
    is_comparable.then_some(Answer::Hash(theirs.hash))
}

async fn falls_silent(connection: &Connection) {
    while let Ok(Ok(_)) = timeout(READ_TIMEOUT, connection.call(Ping {})).await {
        sleep(READ_TIMEOUT).await;
    }
}

/// Two databases are not damaged alike, so the largest group of two or more is right.
fn judge(own: Answer, others: &[Answer]) -> Verdict {
    let count = |answer| others.iter().filter(|&&other| other == answer).count();
    let ours = count(own) + 1;
    let rivals = others.iter().filter(|&&other| other != own).map(|&other| count(other)).max();
    match rivals.unwrap_or(0) {
        rivals if ours >= 2 && ours > rivals => Verdict::Sound,
        rivals if rivals > ours => Verdict::Damaged,
        0 => Verdict::Unknown,
        _ => Verdict::Disputed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_group_is_right_and_nobody_is_right_alone() {
        let cases: [(&[u32], _); 7] = [
            (&[], Verdict::Unknown),
            (&[1], Verdict::Sound),
            (&[2], Verdict::Disputed),
            (&[1, 2], Verdict::Sound),
            (&[2, 2], Verdict::Damaged),
            (&[1, 2, 2], Verdict::Disputed),
            (&[1, 2, 2, 2], Verdict::Damaged),
        ];
        for (others, expected) in cases {
            let answers: Vec<_> = others.iter().copied().map(Answer::Hash).collect();
            assert_eq!(judge(Answer::Hash(1), &answers), expected, "{others:?}");
        }
    }
}
