//! Watches the running etcd: its stage and health, and its promotion if it is a learner.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::decision::Stage;
use super::rejoin::{add_log_entry, end_turn, promote};
use super::state::Supervisor;
use crate::etcd::Connection;
use crate::etcd::membership::{GetStatus, Status};

const SERVING_INTERVAL: Duration = Duration::from_millis(250);
const UNSETTLED_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PROD_INTERVAL: Duration = Duration::from_millis(500);

const STARTING: &str = "etcd is starting; it serves once there is a leader and it has caught up";
const NO_LEADER: &str = "waiting for a majority to elect a leader; each other member's log or \
                         /healthz says what it waits for";

pub(super) async fn monitor(supervisor: &Supervisor) -> Infallible {
    supervisor.say(Some(STARTING.into()));
    let prod = async {
        loop {
            sleep(PROD_INTERVAL).await;
            if *supervisor.stage.lock() == Stage::Started {
                add_log_entry(supervisor).await;
            }
        }
    };
    tokio::select! {
        never = prod => never,
        never = poll(supervisor) => never,
    }
}

async fn poll(supervisor: &Supervisor) -> Infallible {
    let mut turn_ended = false;
    loop {
        // etcd accepts no client until it has had a leader once.
        if let Ok(own) = supervisor.connect(supervisor.config.local()).await {
            while let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, own.call(GetStatus {})).await {
                supervisor.observe(Some(&status));
                // A learner has no election timer, so it never forgets a leader that has gone.
                supervisor.set_stage(if status.is_serving() { Stage::Led } else { Stage::Started });
                if status.is_serving() {
                    let _ = supervisor.data.lock().set_promoting(false);
                }
                supervisor.say(tend(supervisor, &own, &status).await);
                if status.is_serving() && !turn_ended {
                    turn_ended = end_turn(supervisor, &own).await.is_ok();
                }
                sleep(if status.is_serving() { SERVING_INTERVAL } else { UNSETTLED_INTERVAL })
                    .await;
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
async fn tend(supervisor: &Supervisor, own: &Connection, status: &Status) -> Option<String> {
    if status.leader == 0 {
        return Some(NO_LEADER.into());
    }
    // A force-start that was not used must not wait for some later, different emergency.
    supervisor.forced.send_replace(None);
    if status.is_learner {
        if let Err(error) = promote(supervisor, own).await {
            tracing::debug!("not promoted yet: {error:#}");
        }
        return Some("catching up as a learner".into());
    }
    status.is_out_of_space().then(|| {
        "the store is full and refuses writes; it is compacting, and if that does not help, \
         restart each member with a higher --quota-mib"
            .into()
    })
}
