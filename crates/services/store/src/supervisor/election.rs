//! Starts an election as soon as the leader has died or frozen, without waiting for Raft's timer.
//!
//! That timer must be long, because a leader that waits for its disk sends no heartbeats. So each
//! follower's supervisor pings the leader with a call that touches no disk. Once a majority has a ping overdue
//! and logs that have stopped growing, the one among them with the longest log stands for election.
//! If it loses, because another log had grown meanwhile, that member stands at once.
//!
//! A leader whose link drops large packets answers pings and sends heartbeats, but takes no write. So it also gets large ones.
//!
//! Whatever goes wrong here costs an election or two, and Raft's timer still runs behind it. No write is lost in
//! one, since a client sends it again and its guard holds only once.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use meshgate_model::Patience;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::config::{Config, raft_address};
use super::decision::{Disk, Position, majority};
use super::handover;
use super::peers::Ask;
use super::state::Supervisor;
use crate::etcd::membership::{Echo, ListMembers, Ping, Status};
use crate::etcd::{Connection, time_out_now};
use crate::timing::timeout_awake;

/// Between two looks at the log. It is also time for a follower to log what a dead leader had already sent it.
const CANVASS_PAUSE: Duration = Duration::from_millis(4);
/// So many large pings in a row must be lost.
const LOST_ECHOES: u32 = 2;
const NOISE_HALF_LIFE: Duration = Duration::from_secs(3);

/// The times here are those at the default election timeout, and grow with it.
impl Config {
    /// 20 ms.
    fn ping_pause(&self) -> Duration {
        self.election_timeout() / 30
    }

    /// 30 ms.
    fn least_patience(&self) -> Duration {
        self.election_timeout() / 20
    }

    /// 300 ms. Each term begins with it, so false alarms cannot follow each other closely.
    fn most_patience(&self) -> Duration {
        self.election_timeout() / 2
    }
}

/// A follower's word that it has lost its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Leaderless {
    term: u64,
    log_end: Position,
}

#[derive(Clone, Copy, Default)]
struct Suspicion {
    is_silent: bool,
    drops_large_packets: bool,
}

impl Suspicion {
    fn is_any(&self) -> bool {
        self.is_silent || self.drops_large_packets
    }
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
    let (suspect, is_suspected) = watch::channel(Suspicion::default());
    let address = config.args.members[leader].address;
    tokio::select! {
        never = handover::relieve(supervisor, status, leader) => Ok(never),
        never = ping(supervisor, address, &suspect) => Ok(never),
        never = ping_large(supervisor, address, &suspect) => Ok(never),
        failed = campaign(supervisor, status, &own, leader, is_suspected) => failed,
    }
}

/// Suspects the leader while a ping is overdue or refused. One that has never answered may only be behind a firewall.
async fn ping(
    supervisor: &Supervisor,
    leader: SocketAddr,
    suspect: &watch::Sender<Suspicion>,
) -> Infallible {
    let (config, began) = (&supervisor.config, Instant::now());
    let bounds = (config.least_patience(), config.most_patience());
    let mut patience = Patience::new(bounds, NOISE_HALF_LIFE, Duration::ZERO);
    let exchange = async |open: Option<Connection>| {
        let ask = async {
            let connection = match open {
                Some(connection) => connection,
                None => supervisor.connect(leader).await.ok()?,
            };
            connection.call(Ping {}).await.ok().map(|_| connection)
        };
        timeout(config.election_timeout(), ask).await.ok().flatten()
    };
    let reconnect = async || loop {
        match exchange(None).await {
            Some(connection) => break connection,
            None => sleep(config.heartbeat_interval()).await,
        }
    };
    let mut connection = reconnect().await;
    loop {
        let due = Instant::now() + config.ping_pause();
        let _ = timeout_at(due, connection.closed()).await;
        let mut answer = pin!(async {
            match exchange(Some(connection)).await {
                None => exchange(None).await,
                answered => answered,
            }
        });
        let in_time = timeout_awake(patience.at(began.elapsed()), &mut answer).await;
        if !matches!(in_time, Some(Some(_))) {
            suspect.send_modify(|it| it.is_silent = true);
        }
        connection = match if let Some(answered) = in_time { answered } else { answer.await } {
            Some(connection) => connection,
            None => reconnect().await,
        };
        suspect.send_if_modified(|it| std::mem::take(&mut it.is_silent));
        // A late timer of its own shows a noisy machine as well as a late answer does.
        patience.note(due.elapsed(), began.elapsed());
    }
}

/// Suspects the leader while it takes connections, but large packets get no answer. A handshake may have some too.
async fn ping_large(
    supervisor: &Supervisor,
    leader: SocketAddr,
    suspect: &watch::Sender<Suspicion>,
) -> Infallible {
    let (config, patience) = (&supervisor.config, 2 * supervisor.config.election_timeout());
    let (tls, mut open, mut lost) = (Some(config.credentials.client_config()), None, 0);
    loop {
        sleep(config.election_timeout()).await;
        let mut is_reached = false;
        let exchange = async {
            let connection: Connection = match open.take() {
                Some(connection) => connection,
                None => {
                    let stream = TcpStream::connect(leader).await.ok()?;
                    is_reached = true;
                    Connection::open_over(stream, &leader.to_string(), &tls).await.ok()?
                }
            };
            is_reached = true;
            // A refusal is an answer too.
            _ = connection.call(Echo::LARGE).await;
            Some(connection).filter(|it| it.closed().now_or_never().is_none())
        };
        let answer = timeout_awake(patience, exchange).await;
        lost = if answer.is_none() && is_reached { lost + 1 } else { 0 };
        open = answer.flatten();
        let drops = lost >= LOST_ECHOES;
        suspect
            .send_if_modified(|it| std::mem::replace(&mut it.drops_large_packets, drops) != drops);
    }
}

/// Says whether this member has lost its leader, and stands if it should.
async fn campaign(
    supervisor: &Supervisor,
    status: &Status,
    own: &Connection,
    leader: usize,
    mut is_suspected: watch::Receiver<Suspicion>,
) -> anyhow::Result<Infallible> {
    let (config, term) = (&supervisor.config, status.term);
    let read_log = || match supervisor.report().disk {
        Disk::Voter(log) => Ok(log),
        _ => bail!("this member has no vote"),
    };
    let mut may_stand_at = Instant::now();
    loop {
        is_suspected.wait_for(Suspicion::is_any).await?;
        own.call(Ping {}).await?;
        let (mut log_end, mut is_still_at) = (read_log()?.last, Instant::now());
        // Another member may stand just as the leader answers again.
        let mut looks_until = Instant::now() + config.heartbeat_interval();
        while Instant::now() < looks_until {
            sleep(CANVASS_PAUSE).await;
            let (log, now) = (read_log()?, Instant::now());
            if std::mem::replace(&mut log_end, log.last) != log.last {
                is_still_at = now + config.least_patience();
            }
            let is_election_open = log.term > term;
            let is_in_doubt =
                log_end.term <= term && (is_election_open || is_suspected.borrow().is_any());
            if is_in_doubt {
                looks_until = now + config.heartbeat_interval();
            }
            let word = Some(Leaderless { term, log_end })
                .filter(|_| is_in_doubt && (is_election_open || is_still_at <= now));
            *supervisor.leaderless.lock() = word;
            if let Some(word) = word.filter(|_| may_stand_at <= now)
                && candidate(&canvass(supervisor, word, leader).await, term) == Some(config.me)
            {
                let name = &config.args.members[leader].name;
                tracing::warn!("a majority has lost the leader {name}; starting an election");
                supervisor.metrics.early_elections.inc();
                may_stand_at = now + config.election_timeout();
                stand(supervisor, &Status { term: log.term, ..status.clone() }).await?;
            }
            // From here on Raft's own timer is at work too, and nothing is urgent.
            if now > is_still_at + config.election_timeout() {
                sleep(config.ping_pause()).await;
            }
        }
        *supervisor.leaderless.lock() = None;
    }
}

/// Each member's word. Once a majority has lost the leader, the rest are hardly waited for: they may be lost with it.
async fn canvass(
    supervisor: &Supervisor,
    own: Leaderless,
    leader: usize,
) -> Vec<Option<Leaderless>> {
    let config = &supervisor.config;
    let mut answers = vec![None; supervisor.links.len()];
    answers[config.me] = Some(own);
    let others =
        supervisor.links.iter().enumerate().filter(|it| ![leader, config.me].contains(&it.0));
    let mut asks = FuturesUnordered::from_iter(
        others.map(|(member, link)| async move { (member, link.ask(&Ask::Leaderless).await) }),
    );
    let mut deadline = Instant::now() + 2 * config.heartbeat_interval();
    while let Ok(Some((member, answer))) = timeout_at(deadline, asks.next()).await {
        answers[member] = answer.ok().flatten();
        if candidate(&answers, own.term).is_some() {
            deadline = deadline.min(Instant::now() + config.ping_pause());
        }
    }
    answers
}

/// Who should stand, given each member's answer. Nobody does who could not win.
fn candidate(answers: &[Option<Leaderless>], term: u64) -> Option<usize> {
    let voters = answers.iter().enumerate().filter_map(|(member, answer)| {
        answer.filter(|it| it.term == term).map(|it| (it.log_end, Reverse(member)))
    });
    let (_, Reverse(best)) = voters.clone().max()?;
    (voters.count() >= majority(answers.len())).then_some(best)
}

/// Has this member stand for election, unless the term of its `own` status is over.
pub(super) async fn stand(supervisor: &Supervisor, own: &Status) -> anyhow::Result<()> {
    let config = &supervisor.config;
    let post = time_out_now(own, raft_address(config.local()), config.credentials.client_config());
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
