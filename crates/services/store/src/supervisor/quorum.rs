//! Which members were out of touch when this member was last part of a working quorum.
//!
//! A member that has rebooted normally waits for every other member's report, because a silent one
//! may hold the only copy of a saved write. It need not wait for one that was already out of touch
//! while the others were still saving writes: those writes are on the others' disks. Each supervisor
//! therefore keeps a [`LastQuorum`] on its disk, and [`outvoted`] compares them.
//!
//! That argument fails only if the silent member came back for a while, and the disks that knew it
//! have since been replaced by older copies. So a record counts only on the files that it was
//! written beside (see `DataDir::last_quorum`), and only if that member's log is no shorter than
//! the others remember it.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::decision::{Disk, Position, Report, majority};
use super::peers::gather;
use super::state::Supervisor;
use crate::etcd::membership::{GetStatus, ListMembers};

const MAX_MEMBERS: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Members that lose power together do not stop in the same instant.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// What one member knows of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Peer {
    /// It was silent while this member had a quorum, and has not answered since.
    pub unreachable: bool,
    /// Where its log ended when it last reported.
    pub log_end: Position,
}

/// One [`Peer`] for each member, in the order of the members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LastQuorum(pub [Peer; MAX_MEMBERS]);

impl LastQuorum {
    fn is_degraded(&self) -> bool {
        self.0.iter().any(|peer| peer.unreachable)
    }
}

/// Whether `me` may go on without the members that have not reported: a majority, `me` included,
/// worked without them until it stopped, and has the same disks as then.
pub(super) fn outvoted(me: usize, reports: &[Option<Report>]) -> bool {
    let all = || reports.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?.last_quorum?)));
    // A member that a majority went on without knows nothing of what happened since.
    let missed = |member: usize| {
        all().filter(|(_, it)| it.0[member].unreachable).count() >= majority(reports.len())
    };
    let records = || all().filter(|&(member, _)| !missed(member)).map(|(_, record)| record);
    let was_unreachable = |member: usize| records().all(|record| record.0[member].unreachable);
    let has_same_disk = |member: usize| match reports[member] {
        Some(Report { disk: Disk::Voter(log), last_quorum: Some(_), .. }) => {
            records().all(|record| record.0[member].log_end <= log.last)
        }
        _ => false,
    };
    let members = 0..reports.len();
    members.clone().filter(|&member| reports[member].is_none()).all(was_unreachable)
        && has_same_disk(me)
        && members.filter(|&member| has_same_disk(member)).count() >= majority(reports.len())
}

/// Keeps this member's record up to date while its etcd runs.
pub(super) async fn track(supervisor: &Supervisor) -> Infallible {
    let mut record = supervisor.data.lock().last_quorum().unwrap_or_default();
    let mut heard_at = [Instant::now(); MAX_MEMBERS];
    loop {
        sleep(POLL_INTERVAL).await;
        let before = record;
        let answers = join_all(gather(supervisor).await.into_iter().enumerate().map(
            async |(member, report)| {
                (report, report.is_some() || etcd_answers(supervisor, member).await)
            },
        ));
        let answers = answers.await;
        let log_end = |report: Report| report.disk.log_end().unwrap_or_default();
        let own_end = answers[supervisor.config.me].0.map(log_end).unwrap_or_default();
        for (member, (report, answered)) in answers.into_iter().enumerate() {
            let peer = &mut record.0[member];
            if let Some(report) = report {
                // A disk that was rolled back must not vouch for itself. So it falls only from beyond this
                // member's own log, which may have been the end of another store's.
                peer.log_end = peer.log_end.min(own_end).max(log_end(report));
            }
            if answered {
                heard_at[member] = Instant::now();
                peer.unreachable = false;
            } else if !peer.unreachable && heard_at[member].elapsed() > UNREACHABLE_AFTER {
                peer.unreachable = has_quorum(supervisor).await;
            }
        }
        // With every member in touch the record allows nothing, so it need not be kept fresh.
        if record != before && (record.is_degraded() || before.is_degraded()) {
            let saved = supervisor.data.lock().save_last_quorum(record);
            match saved {
                Ok(()) => log_changes(supervisor, &before, &record),
                Err(error) => {
                    tracing::warn!(
                        "cannot write to --dir, so a reboot needs every member: {error}"
                    );
                }
            }
        }
    }
}

fn log_changes(supervisor: &Supervisor, before: &LastQuorum, after: &LastQuorum) {
    for (member, (was, is)) in
        supervisor.config.args.members.iter().zip(before.0.iter().zip(after.0))
    {
        match (was.unreachable, is.unreachable) {
            (false, true) => tracing::warn!("{} is unreachable; going on without it", member.name),
            (true, false) => tracing::info!("{} answers again", member.name),
            _ => {}
        }
    }
}

/// A member's etcd may vote although its supervisor is frozen.
async fn etcd_answers(supervisor: &Supervisor, member: usize) -> bool {
    let address = supervisor.config.args.members[member].address;
    let status = async { anyhow::Ok(supervisor.connect(address).await?.call(GetStatus {}).await?) };
    matches!(timeout(CALL_TIMEOUT, status).await, Ok(Ok(_)))
}

async fn has_quorum(supervisor: &Supervisor) -> bool {
    let read = async {
        let own = supervisor.connect(supervisor.config.local()).await?;
        anyhow::Ok(own.call(ListMembers { linearizable: true }).await?)
    };
    matches!(timeout(CALL_TIMEOUT, read).await, Ok(Ok(_)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::supervisor::decision::{Log, OUTVOTED, Stage};

    fn at(index: u64) -> Position {
        Position { term: 2, index }
    }

    /// A member whose log ends at `index`. It last saw every log at 7, and missed `unreachable`.
    fn member(index: u64, unreachable: &[usize]) -> Option<Report> {
        let peer = |member| Peer { unreachable: unreachable.contains(&member), log_end: at(7) };
        let disk = Disk::Voter(Log { cluster_id: 1, term: 2, last: at(index) });
        let last_quorum = Some(LastQuorum(std::array::from_fn(peer)));
        Some(Report { disk, stage: Stage::Waiting, last_quorum, ..OUTVOTED })
    }

    fn copied(report: Option<Report>) -> Option<Report> {
        report.map(|report| Report { last_quorum: None, ..report })
    }

    #[test]
    fn a_silent_member_is_outvoted_only_by_a_majority_that_worked_without_it() {
        let (without_2, without_3_4) = (member(7, &[2]), member(7, &[3, 4]));
        let cases = [
            ("both worked without it", vec![without_2, member(9, &[2]), None], true),
            ("it was there to the end", vec![member(7, &[]), member(7, &[]), None], false),
            ("I saw it come back", vec![member(9, &[]), without_2, None], false),
            ("the other saw it come back", vec![without_2, member(9, &[]), None], false),
            ("my log has shrunk", vec![member(6, &[2]), without_2, None], false),
            ("the other's log has shrunk", vec![without_2, member(6, &[2]), None], false),
            ("my disk is a copy", vec![copied(without_2), without_2, None], false),
            ("the other's disk is a copy", vec![without_2, copied(without_2), None], false),
            ("I am alone", vec![member(7, &[1, 2]), None, None], false),
            ("three of five", vec![without_3_4, without_3_4, without_3_4, None, None], true),
            ("one more is gone", vec![without_3_4, without_3_4, None, without_3_4, None], false),
        ];
        for (case, reports, expected) in cases {
            assert_eq!(outvoted(0, &reports), expected, "{case}");
        }
    }
}
