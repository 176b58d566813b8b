//! Holds back a member whose disk is unverified: gathers what [`decide`] needs, until it allows a start.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::config::Config;
use super::decision::{Decision, Disk, Situation, Stage, Wait, decide};
use super::peers::gather;
use super::process::Launch;
use super::quorum::outvoted;
use super::rejoin::{find_majority, rejoin};
use super::state::{ForceStart, Supervisor};

/// Polls start quick, so that all founders start before two of them elect a leader.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A new etcd asks its peers a question, and waits a second for each that is starting too.
const FOUNDER_SPACING: Duration = Duration::from_millis(100);
/// In election timeouts.
const STALLED_AFTER: u32 = 10;
/// How long a disk on which etcd keeps exiting is left alone. It may only have been full.
const FAILING_REST: Duration = Duration::from_secs(10);

pub(super) async fn admit(supervisor: &Supervisor, failing: bool) -> Launch {
    let election = Duration::from_millis(supervisor.config.args.election_timeout_ms);
    let began = Instant::now();
    let mut all_reported_at = None;
    loop {
        let resting = failing && began.elapsed() < FAILING_REST;
        supervisor.set_stage(if resting { Stage::Failing } else { Stage::Waiting });
        let forced = *supervisor.forced.borrow();
        let reports = gather(supervisor).await;
        let majority = find_majority(supervisor, &reports).await;
        let complete =
            reports.iter().all(Option::is_some) || outvoted(supervisor.config.me, &reports);
        let leaderless = reports.iter().flatten().all(|report| report.stage != Stage::Led);
        all_reported_at =
            (complete && leaderless).then(|| all_reported_at.unwrap_or_else(Instant::now));
        let situation = Situation {
            me: supervisor.config.me,
            reports,
            others_have_majority: majority.is_some(),
            forced: forced.is_some(),
            stalled: all_reported_at.is_some_and(|at| at.elapsed() > election * STALLED_AFTER),
        };
        let launch = match (decide(&situation), majority) {
            (Decision::Wait(wait), _) => Err(explain(&supervisor.config, &wait, &situation)),
            (_, Some(majority)) => rejoin(supervisor, majority)
                .await
                .map_err(|error| format!("cannot rejoin: {error:#}")),
            (_, None) if forced == Some(ForceStart::Alone) => Ok(Launch::Alone),
            (decision, None) => claim(supervisor, situation, decision).await,
        };
        match launch {
            Ok(launch) => return launch,
            Err(reason) => supervisor.say(Some(reason)),
        }
        let interval = (began.elapsed() / 20).clamp(FIRST_POLL_INTERVAL, MAX_POLL_INTERVAL);
        sleep(interval.mul_f32(rand::random_range(0.5..1.5))).await;
    }
}

/// Announces the start and then looks again. Of two supervisors that decided at once on reports that
/// were out of date, at least one sees the other.
async fn claim(
    supervisor: &Supervisor,
    before: Situation,
    decision: Decision,
) -> Result<Launch, String> {
    supervisor.set_stage(Stage::Started);
    // A founding that was interrupted goes on under its token, whichever member still has that.
    let reports = || before.reports.iter().flatten();
    let first = reports().find(|it| it.disk != Disk::Empty).or(reports().next());
    let token = first.map_or(0, |first| first.token);
    if decide(&Situation { reports: gather(supervisor).await, ..before }) != decision {
        return Err("waiting for the members' reports to settle".into());
    }
    if decision == Decision::Start {
        return Ok(Launch::Resume);
    }
    sleep(FOUNDER_SPACING * supervisor.config.me as u32).await;
    let mut data = supervisor.data.lock();
    let cleared = data.set_aside().and_then(|()| data.set_token(token));
    cleared.map(|()| Launch::Found(token)).map_err(|error| format!("cannot clear --dir: {error}"))
}

fn explain(config: &Config, wait: &Wait, situation: &Situation) -> String {
    let members = &config.args.members;
    let force_start = |member: usize| {
        let credentials = config.args.credentials.display();
        format!(
            "meshgate force-start --member {} --credentials {credentials}",
            members[member].address
        )
    };
    let last = |member: usize| situation.reports[member]?.disk.log_end();
    let override_hint = match last(config.me) {
        Some(_) => {
            format!("; if you know that this disk is current, run `{}`", force_start(config.me))
        }
        None => String::new(),
    };
    match wait {
        Wait::Reports(silent) => {
            let names: Vec<_> = silent.iter().map(|&member| &members[member].name[..]).collect();
            format!(
                "this disk may be old or empty and there is no majority; \
                 waiting for {} to start and report{override_hint}",
                names.join(" and ")
            )
        }
        Wait::Majority => {
            format!("waiting for the other members to form a majority{override_hint}")
        }
        Wait::Operator => {
            let best =
                (0..members.len()).filter(|&it| last(it).is_some()).max_by_key(|&it| last(it));
            let rebuild = best.map(|best| format!("`{} --alone`, or ", force_start(best)));
            format!(
                "most disks are empty or damaged, so saved writes may be lost; bring the disks back, \
                 or run {}empty every member and `meshgate restore` a backup",
                rebuild.unwrap_or_default()
            )
        }
    }
}
