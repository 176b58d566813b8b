//! Ends an etcd that runs but will never serve, or that keeps the others from forming a majority.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::End;
use super::admission::STALLED_AFTER;
use super::decision::Stage;
use super::peers::gather;
use super::rejoin::{find_leader, find_majority};
use super::returning::follow_returns;
use super::state::Supervisor;

const INTERVAL: Duration = Duration::from_millis(250);
const UNREACHABLE_AFTER: Duration = Duration::from_secs(1);
/// How long a member on trial may write nothing, although a leader is there to catch up from.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// etcd writes nothing while it reads a database.
const STUCK_AFTER_PER_GIB: Duration = Duration::from_secs(60);

pub(super) async fn watch(supervisor: &Supervisor) -> End {
    let hung_after = supervisor.config.election_timeout() * STALLED_AFTER;
    let (mut well_at, mut progress_at, mut progress) = (Instant::now(), Instant::now(), None);
    loop {
        sleep(INTERVAL).await;
        // Also keeps the log read, so that a report is quick.
        let own = supervisor.report();
        if supervisor.is_working() {
            (well_at, progress_at) = (Instant::now(), Instant::now());
            continue;
        }
        if own.stage != Stage::Led {
            well_at = Instant::now();
        }
        let reports = gather(supervisor).await;
        let Some(majority) = find_majority(supervisor, &reports).await else {
            progress_at = Instant::now();
            // Those who wait must count on this member's vote for as long as its etcd runs.
            let holds_others_up = reports.iter().flatten().any(|it| it.stage == Stage::Waiting);
            if holds_others_up && well_at.elapsed() > hung_after && !supervisor.is_working() {
                return End::Hung;
            }
            // A learner that has asked for its vote may take the place of a member that has one.
            let may_lack_vote = own.is_promoting && !own.is_on_probation;
            if holds_others_up && may_lack_vote && reports.iter().all(Option::is_some) {
                return End::Unproved;
            }
            continue;
        };
        let (log, mark, trial) = {
            let data = supervisor.data.lock();
            (data.wal.log(), data.wal.mark().clone(), data.trial())
        };
        if log.member_id != 0 && majority.listing_of(supervisor, &log).is_none() {
            return End::Useless("the others do not know its identity");
        }
        let bytes = supervisor.files.database_bytes();
        let has_moved = progress.replace((mark.clone(), bytes)) != Some((mark, bytes));
        if has_moved || trial.is_none() || find_leader(supervisor, &majority).await.is_err() {
            progress_at = Instant::now();
        }
        let patience = STUCK_AFTER + STUCK_AFTER_PER_GIB.mul_f64(bytes as f64 / f64::from(1 << 30));
        if progress_at.elapsed() > patience {
            return End::Useless("it does not catch up");
        }
    }
}

/// Logs which members the store is going on without. A reboot would then have to wait for them.
/// It also keeps the notes of who was given up.
pub(super) async fn log_absences(supervisor: &Supervisor) -> Infallible {
    let members = &supervisor.config.args.members;
    let mut heard_at = vec![Some(Instant::now()); members.len()];
    loop {
        sleep(INTERVAL).await;
        let reports = gather(supervisor).await;
        let worked_at = *supervisor.worked_at.lock();
        if let Err(error) = follow_returns(supervisor, &reports) {
            tracing::debug!("cannot write to --dir: {error}");
        }
        for ((member, report), heard_at) in members.iter().zip(reports).zip(&mut heard_at) {
            if report.is_some() {
                if heard_at.replace(Instant::now()).is_none() {
                    tracing::info!("{} answers again", member.name);
                }
            } else if heard_at.take_if(|at| worked_at > Some(*at + UNREACHABLE_AFTER)).is_some() {
                tracing::warn!("{} is unreachable; going on without it", member.name);
            }
        }
    }
}
