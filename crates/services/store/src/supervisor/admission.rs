//! Holds back a member whose disk is unverified: gathers what [`decide`] needs, until it allows a start.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::advice;
use super::decision::{
    Decision, Ends, Hearing, Report, Situation, Stage, WentOn, absentees, decide, founding_token,
    lacks_a_log, without,
};
use super::epochs::enlist_running;
use super::give_up::Absences;
use super::peers::{gather, gather_by_any_way};
use super::process::Launch;
use super::rejoin::{SEGMENT_BYTES, check_room, find_majority, may_resume, replace, resume};
use super::returning::keep_writes;
use super::state::{ForceStart, Supervisor};
use super::witnesses::hear;

/// Polls start quick, so that all founders start before two of them elect a leader.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A new etcd asks its peers a question, and waits a second for each that is starting too.
const FOUNDER_SPACING: Duration = Duration::from_millis(100);
/// In election timeouts.
pub(super) const STALLED_AFTER: u32 = 10;
/// How long a disk on which etcd keeps exiting is left alone. It may only have been full.
const FAILING_REST: Duration = Duration::from_secs(10);
/// After this long, the member that has the turn to be replaced is taken to be stuck.
const TURN_PATIENCE: Duration = Duration::from_secs(5);
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// A disk that is `failing` is replaced if the others have a majority.
pub(super) async fn admit(supervisor: &Arc<Supervisor>, failing: bool) -> Launch {
    let election = Duration::from_millis(supervisor.config.args.election_timeout_ms);
    await_disk(supervisor).await;
    let began = Instant::now();
    let (mut all_reported_at, mut absences) = (None, Absences::new(&supervisor.config));
    loop {
        let resting = failing && began.elapsed() < FAILING_REST;
        supervisor.set_stage(if resting { Stage::Failing } else { Stage::Waiting });
        let forced = *supervisor.forced.borrow();
        let heard = gather_by_any_way(supervisor).await;
        let majority = find_majority(supervisor, &heard).await;
        let is_left_behind = match keep_writes(supervisor, &heard).await {
            Ok(is_left_behind) => is_left_behind,
            Err(error) => {
                supervisor.say(Some(format!("{error:#}")));
                sleep(DISK_PATIENCE).await;
                continue;
            }
        };
        let given_up = absences.given_up(supervisor, &heard);
        let reports = if majority.is_some() { heard.clone() } else { without(&given_up, &heard) };
        let hearing = hear_if_needed(supervisor, &heard, majority.is_some()).await;
        let complete = reports.iter().all(Option::is_some);
        let leaderless = reports.iter().flatten().all(|report| report.stage != Stage::Led);
        all_reported_at =
            (complete && leaderless).then(|| all_reported_at.unwrap_or_else(Instant::now));
        let situation = Situation {
            me: supervisor.config.me,
            reports,
            others_have_majority: majority.is_some(),
            forced,
            stalled: all_reported_at.is_some_and(|at| at.elapsed() > election * STALLED_AFTER),
            hearing,
        };
        let (config, reports) = (&supervisor.config, &situation.reports);
        let is_epoch_ending = reports.iter().flatten().any(|it| {
            it.is_forced && matches!(it.stage, Stage::Started | Stage::Led) && !it.is_failing()
        });
        let launch = match (decide(&situation), majority) {
            (_, Some(_)) if is_epoch_ending && forced.is_none() => {
                Err("waiting for a member that was forced to end the store's epoch".into())
            }
            (_, Some(majority)) => {
                // A word that came just now may be newer than that majority.
                if forced.is_some() {
                    supervisor.drop_force_start();
                }
                let launch = if !failing && !is_left_behind && may_resume(supervisor, &majority) {
                    resume(supervisor, &majority).await
                } else {
                    replace(supervisor, &majority, reports, began.elapsed() < TURN_PATIENCE).await
                };
                launch.map_err(|error| format!("cannot rejoin: {error:#}"))
            }
            (Decision::Start, None) if forced == Some(ForceStart::Alone) => Ok(Launch::Alone),
            _ if supervisor.data.lock().must_start_alone() => {
                Err(advice::interrupted_alone(config))
            }
            (Decision::Refuse { ahead }, _) => {
                supervisor.refuse_force_start(&advice::force_first(config, ahead));
                continue;
            }
            (Decision::Wait(wait), _) => {
                Err(advice::held_back(config, &wait, &heard, &situation.hearing))
            }
            (decision, None) => claim(supervisor, situation, decision, &given_up).await,
        };
        match launch {
            Ok(launch) => return launch,
            Err(reason) => supervisor.say(Some(reason)),
        }
        let interval = (began.elapsed() / 20).clamp(FIRST_POLL_INTERVAL, MAX_POLL_INTERVAL);
        sleep(interval.mul_f32(rand::random_range(0.5..1.5))).await;
    }
}

/// Begins before any member is given up, so that the advice is right and the word takes effect at once.
async fn hear_if_needed(
    supervisor: &Arc<Supervisor>,
    reports: &[Option<Report>],
    has_majority: bool,
) -> Hearing {
    let absent = absentees(supervisor.config.me, reports);
    let rest = without(&absent, reports);
    let is_needed = !has_majority && lacks_a_log(&rest);
    let hearing = match is_needed {
        true => hear(supervisor, &rest).await,
        false => Hearing::Open("the witnesses have not been heard".into()),
    };
    supervisor.metrics.absentees.set(if is_needed { absent.len() as i64 } else { 0 });
    supervisor.metrics.lacks_writes.set(matches!(hearing, Hearing::Ahead(_)).into());
    hearing
}

/// Whether anything can come of giving up a disk on which etcd keeps exiting. If not, that would only lose its proof.
pub(super) async fn can_do_without(supervisor: &Supervisor) -> bool {
    let reports = gather(supervisor).await;
    match find_majority(supervisor, &reports).await {
        Some(majority) => {
            // Whatever has filled the file system would also take the room of the deleted files.
            let is_full = supervisor.lacks_room.lock().load(Ordering::Relaxed)
                && supervisor.data.lock().free_bytes().is_ok_and(|it| it < 2 * SEGMENT_BYTES);
            !is_full && check_room(supervisor, &majority).await.is_ok()
        }
        None => {
            reports.iter().all(Option::is_some)
                && reports.iter().flatten().any(|it| it.stage == Stage::Waiting)
        }
    }
}

/// For a disk that is proved current, once an operator has said that it is all that is left.
pub(super) async fn alone_unless_outvoted(supervisor: &Supervisor) -> Launch {
    if find_majority(supervisor, &gather(supervisor).await).await.is_none() {
        return Launch::Alone;
    }
    supervisor.drop_force_start();
    Launch::Resume
}

/// Returns once the disk takes a write. Until then the others must not count on this member.
async fn await_disk(supervisor: &Supervisor) {
    loop {
        let files = supervisor.files.clone();
        let mut write = tokio::task::spawn_blocking(move || files.try_writing());
        let problem = match timeout(DISK_PATIENCE, &mut write).await {
            Ok(Ok(Err(error))) => format!("cannot write to --dir: {error}"),
            Ok(_) => return,
            Err(_) => "the disk of --dir hangs".into(),
        };
        supervisor.set_stage(Stage::Failing);
        supervisor.say(Some(problem));
        if write.is_finished() {
            sleep(DISK_PATIENCE).await;
        } else if let Ok(Ok(())) = write.await {
            return;
        }
    }
}

/// Announces the start and then looks again. Of two supervisors that decided at once on reports that
/// were out of date, at least one sees the other.
async fn claim(
    supervisor: &Supervisor,
    before: Situation,
    decision: Decision,
    given_up: &[usize],
) -> Result<Launch, String> {
    if before.forced.is_some() {
        enlist_running(supervisor, &before.reports).await?;
        // A busy member may have missed one round.
        enlist_running(supervisor, &gather_by_any_way(supervisor).await).await?;
    }
    supervisor.set_stage(Stage::Started);
    let token = founding_token(&before.reports);
    let heard = gather_by_any_way(supervisor).await;
    let mut given_up = given_up.to_vec();
    given_up.retain(|it| absentees(supervisor.config.me, &heard).contains(it));
    let now = Situation { reports: without(&given_up, &heard), ..before };
    if decide(&now) != decision {
        return Err("waiting for the members' reports to settle".into());
    }
    if decision == Decision::Start {
        let from = now
            .reports
            .iter()
            .flatten()
            .filter_map(|it| it.disk.log_end())
            .max()
            .unwrap_or_default();
        let note = |went_on: &mut WentOn| {
            given_up.iter().for_each(|&it| went_on[it] = Some(Ends::with(went_on[it], from)))
        };
        let noted = supervisor.data.lock().change_went_on(note);
        noted.map_err(|error| format!("cannot write to --dir: {error}"))?;
        for member in given_up {
            tracing::warn!("starting without {}", supervisor.config.args.members[member].name);
        }
        return Ok(Launch::Resume);
    }
    sleep(FOUNDER_SPACING * supervisor.config.me as u32).await;
    let mut data = supervisor.data.lock();
    let cleared =
        data.set_aside().and_then(|()| data.set_trial(None)).and_then(|()| data.set_token(token));
    cleared.map(|()| Launch::Found(token)).map_err(|error| format!("cannot clear --dir: {error}"))
}
