//! Starts an election as soon as the leader has died or frozen, without waiting for Raft's timer.
//!
//! That timer must be long, because a leader that waits for its disk sends no heartbeats. So each
//! follower's supervisor pings the leader with a call that touches no disk. If the pings fail, it
//! has its own etcd forget the leader, which the leader's next heartbeat undoes. Once a majority
//! has stayed without a leader, the one among them with the longest log stands for election.
//!
//! Whatever goes wrong here costs one election at most, and Raft's timer still runs behind it.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::config::raft_address;
use super::decision::{Position, majority};
use super::handover;
use super::peers::{Ask, Link};
use super::state::Supervisor;
use crate::etcd::membership::{GetStatus, ListMembers, Ping, Status};
use crate::etcd::{Connection, RaftMessage};
use crate::timing::timeout_awake;

/// Time for a follower to log what a dead leader had already sent it.
const SETTLE_TIME: Duration = Duration::from_millis(10);
const CANVASS_PAUSE: Duration = Duration::from_millis(10);

/// A follower's word that it has lost its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Leaderless {
    term: u64,
    log_end: Position,
}

#[derive(Clone, Copy, Debug)]
enum Failure {
    /// Its connection broke, and it takes no other.
    Dead,
    Silent,
}

pub(super) async fn watch_leader(supervisor: &Supervisor) -> Infallible {
    let mut statuses = supervisor.status.subscribe();
    let is_following = |status: &Status| status.is_serving() && !status.is_leader();
    loop {
        let Some(status) = statuses.borrow_and_update().clone().filter(is_following) else {
            let _ = statuses.changed().await;
            continue;
        };
        let new_term = statuses.wait_for(|now| now.as_ref().is_none_or(|it| it.term > status.term));
        tokio::select! {
            () = async { drop(new_term.await) } => {}
            Err(error) = outlive_leader(supervisor, &status) => {
                tracing::debug!("cannot watch the leader: {error:#}");
                sleep(supervisor.config.heartbeat_interval()).await;
            }
        }
        *supervisor.leaderless.lock() = None;
    }
}

/// Runs until the term of `status` is over, unless this member's own etcd fails.
async fn outlive_leader(supervisor: &Supervisor, status: &Status) -> anyhow::Result<Infallible> {
    let config = &supervisor.config;
    let own = supervisor.connect_own().await?;
    let known = own.call(ListMembers { linearizable: false }).await?.members;
    let urls = &known.iter().find(|it| it.id == status.leader).context("no such member")?.peer_urls;
    let leader = config.args.members.iter().position(|it| urls.contains(&it.peer_url()));
    let leader = leader.context("the leader is not in --members")?;
    tokio::select! {
        never = handover::relieve(supervisor, status, leader) => Ok(never),
        failed = replace_once_failed(supervisor, status, &own, leader) => failed,
    }
}

async fn replace_once_failed(
    supervisor: &Supervisor,
    status: &Status,
    own: &Connection,
    leader: usize,
) -> anyhow::Result<Infallible> {
    let config = &supervisor.config;
    loop {
        let failure = await_failure(supervisor, config.args.members[leader].address).await;
        post(supervisor, RaftMessage::ForgetLeader, status).await?;
        sleep(match failure {
            Failure::Dead => SETTLE_TIME,
            Failure::Silent => config.heartbeat_interval() * 5 / 2,
        })
        .await;
        let campaign = canvass(supervisor, own, status.term, leader);
        if let Ok(true) = timeout(config.election_timeout(), campaign).await.unwrap_or(Ok(false)) {
            let name = &config.args.members[leader].name;
            tracing::warn!(?failure, "a majority has lost the leader {name}; starting an election");
            supervisor.metrics.early_elections.inc();
            post(supervisor, RaftMessage::TimeoutNow, status).await?;
        } else {
            *supervisor.leaderless.lock() = None;
        }
    }
}

/// Returns when a leader that has answered stops answering. One that never has may only be behind
/// a firewall.
async fn await_failure(supervisor: &Supervisor, leader: SocketAddr) -> Failure {
    let interval = supervisor.config.heartbeat_interval() * 2;
    let patience = supervisor.config.heartbeat_interval() * 3;
    let connect = async || {
        let connection = supervisor.connect(leader).await?;
        connection.call(Ping {}).await?;
        anyhow::Ok(connection)
    };
    let mut connection = loop {
        match timeout(supervisor.config.election_timeout(), connect()).await {
            Ok(Ok(connection)) => break connection,
            _ => sleep(interval).await,
        }
    };
    loop {
        let _ = timeout(interval, connection.closed()).await;
        let ping = async {
            match connection.call(Ping {}).await {
                Ok(_) => Ok(connection),
                Err(_) => connect().await,
            }
        };
        connection = match timeout_awake(patience, ping).await {
            Some(Ok(connection)) => connection,
            Some(Err(_)) => return Failure::Dead,
            None => return Failure::Silent,
        };
    }
}

/// Asks the others for as long as this member has no leader in `term`. Says whether it should stand.
async fn canvass(
    supervisor: &Supervisor,
    own: &Connection,
    term: u64,
    leader: usize,
) -> anyhow::Result<bool> {
    let config = &supervisor.config;
    // Read once, so that all members compare the same positions and only one stands.
    let log_end = supervisor.report().disk.log_end().context("this member has no vote")?;
    loop {
        let status = own.call(GetStatus {}).await?;
        if status.leader != 0 || status.term != term {
            return Ok(false);
        }
        *supervisor.leaderless.lock() = Some(Leaderless { term, log_end });
        let ask = async |(index, link): (usize, &Link)| match index {
            _ if index == leader => None,
            _ if index == config.me => Some(Leaderless { term, log_end }),
            _ => timeout(2 * config.heartbeat_interval(), link.ask(&Ask::Leaderless))
                .await
                .ok()?
                .ok()?,
        };
        let answers = join_all(supervisor.links.iter().enumerate().map(ask)).await;
        if candidate(&answers, term) == Some(config.me) {
            return Ok(true);
        }
        sleep(CANVASS_PAUSE).await;
    }
}

/// Who should stand, given each member's answer. Nobody does who could not win.
fn candidate(answers: &[Option<Leaderless>], term: u64) -> Option<usize> {
    let voters = answers.iter().enumerate().filter_map(|(member, answer)| {
        answer.filter(|it| it.term == term).map(|it| (it.log_end, Reverse(member)))
    });
    let (_, Reverse(best)) = voters.clone().max()?;
    (voters.count() >= majority(answers.len())).then_some(best)
}

pub(super) async fn post(
    supervisor: &Supervisor,
    message: RaftMessage,
    own: &Status,
) -> anyhow::Result<()> {
    let config = &supervisor.config;
    let post = message.post(own, raft_address(config.local()), config.credentials.client_config());
    timeout(config.election_timeout(), post).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost(term: u64, index: u64) -> Option<Leaderless> {
        Some(Leaderless { term, log_end: Position { term: 2, index } })
    }

    #[test]
    fn the_longest_log_of_a_leaderless_majority_stands() {
        let cases = [
            ("the longer log", vec![lost(2, 7), None, lost(2, 8)], Some(2)),
            ("the first of equals", vec![None, lost(2, 7), lost(2, 7)], Some(1)),
            ("the other still has a leader", vec![lost(2, 7), None, None], None),
            ("the other speaks of another term", vec![lost(2, 7), lost(1, 7), None], None),
            ("two of five", vec![lost(2, 7), lost(2, 7), None, None, None], None),
            ("three of five", vec![lost(2, 7), lost(2, 9), None, lost(2, 8), None], Some(1)),
        ];
        for (case, answers, expected) in cases {
            assert_eq!(candidate(&answers, 2), expected, "{case}");
        }
    }
}
