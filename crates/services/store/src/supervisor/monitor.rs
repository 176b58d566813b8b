//! Watches the running etcd: its stage and health, and its promotion if it is a learner.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::advice;
use super::decision::Stage;
use super::epochs::pending_start;
use super::peers::gather;
use super::rejoin::{add_log_entry, count_voters, end_turn, find_majority, promote};
use super::state::Supervisor;
use crate::etcd::Connection;
use crate::etcd::membership::{GetStatus, ListMembers, Status};

const SERVING_INTERVAL: Duration = Duration::from_millis(250);
const UNSETTLED_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PROD_INTERVAL: Duration = Duration::from_millis(500);

const STARTING: &str = "etcd is starting; it serves once there is a leader and it has caught up";
const LEARNING: &str = "catching up as a learner";

pub(super) async fn monitor(supervisor: &Supervisor) -> Infallible {
    supervisor.say(Some(STARTING.into()));
    let (advise, advice) = watch::channel(None);
    tokio::select! {
        never = prod(supervisor, advise) => never,
        never = read(supervisor) => never,
        never = poll(supervisor, &advice) => never,
    }
}

/// While this member has no leader: helps it along if there is a majority, and else finds advice.
async fn prod(supervisor: &Supervisor, advise: watch::Sender<Option<String>>) -> Infallible {
    loop {
        sleep(PROD_INTERVAL).await;
        let mut advice = None;
        if *supervisor.stage.lock() == Stage::Started {
            let reports = gather(supervisor).await;
            match find_majority(supervisor, &reports).await {
                Some(majority) => drop(add_log_entry(&majority).await),
                None => advice = Some(advice::leaderless(&supervisor.config, &reports)),
            }
        }
        // Until its first leader, etcd gives no status.
        if supervisor.status.borrow().is_none() && *supervisor.stage.lock() == Stage::Started {
            let advice = advice.clone().filter(|advice| advice != advice::NO_LEADER);
            supervisor.say(Some(advice.unwrap_or(STARTING.into())));
        }
        advise.send_replace(advice);
    }
}

/// A member whose disk hangs goes on naming its last leader, so it is judged by a read.
async fn read(supervisor: &Supervisor) -> Infallible {
    let mut statuses = supervisor.status.subscribe();
    loop {
        let _ = statuses.wait_for(|it| it.as_ref().is_some_and(Status::is_serving)).await;
        if let Ok(own) = supervisor.connect_own().await {
            let read = || timeout(STATUS_TIMEOUT, own.call(ListMembers { linearizable: true }));
            while let Ok(Ok(list)) = read().await {
                if let Err(error) = supervisor.note_voters(count_voters(&list.members)) {
                    tracing::debug!("cannot write to --dir: {error}");
                }
                *supervisor.failed_at.lock() = None;
                *supervisor.worked_at.lock() = Some(Instant::now());
                sleep(SERVING_INTERVAL).await;
            }
        }
        sleep(UNSETTLED_INTERVAL).await;
    }
}

async fn poll(supervisor: &Supervisor, advice: &watch::Receiver<Option<String>>) -> Infallible {
    let mut is_settled = false;
    loop {
        // etcd accepts no client until it has had a leader once.
        if let Ok(own) = supervisor.connect_own().await {
            while let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, own.call(GetStatus {})).await {
                supervisor.observe(Some(&status));
                // A learner has no election timer, so it never forgets a leader that has gone.
                supervisor.set_stage(if status.is_serving() { Stage::Led } else { Stage::Started });
                let is_well = status.is_serving() && supervisor.is_working();
                if is_well && !is_settled {
                    is_settled = supervisor.data.lock().settle().is_ok();
                    is_settled &= end_turn(supervisor, &own).await.is_ok();
                }
                let advice = advice.borrow().clone();
                supervisor.say(tend(supervisor, &own, &status, advice).await);
                sleep(if is_well { SERVING_INTERVAL } else { UNSETTLED_INTERVAL }).await;
            }
            // It may be paused in the middle of an election.
            supervisor.set_stage(Stage::Led);
            supervisor.observe(None);
            supervisor.say(Some("etcd does not answer".into()));
        }
        sleep(UNSETTLED_INTERVAL).await;
    }
}

/// Returns what the member waits for.
async fn tend(
    supervisor: &Supervisor,
    own: &Connection,
    status: &Status,
    advice: Option<String>,
) -> Option<String> {
    if status.leader == 0 {
        return Some(advice.unwrap_or(advice::NO_LEADER.into()));
    }
    // A force-start that was not used must not wait for some later, different emergency.
    supervisor.drop_force_start();
    if status.is_learner {
        if let Err(error) = promote(supervisor, own).await {
            tracing::debug!("not promoted yet: {error:#}");
        }
        return Some(advice.map_or(LEARNING.into(), |advice| format!("{LEARNING}; {advice}")));
    }
    if supervisor.worked_at.lock().is_none() {
        return Some(STARTING.into());
    }
    if !supervisor.is_working() {
        return Some("etcd names a leader but answers no read; its disk may hang".into());
    }
    if *supervisor.is_disputed.lock() {
        return Some(advice::disputed(&supervisor.config));
    }
    if pending_start(supervisor).is_some() {
        return Some("ending the store's epoch, after a forced start".into());
    }
    if supervisor.is_on_probation() {
        return Some("comparing this database with the other members'".into());
    }
    status.is_out_of_space().then(|| {
        "the store is full and refuses writes; it is compacting, and if that does not help, \
         restart each member with a higher --quota-mib"
            .into()
    })
}
