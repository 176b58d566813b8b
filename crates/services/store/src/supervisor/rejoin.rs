//! Replacing a member's identity while the others have a majority: remove, add as a learner,
//! catch up, promote. Every step can be interrupted and done again.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::decision::{Disk, Report, Stage};
use super::process::Launch;
use super::state::Supervisor;
use crate::etcd::kv::{Compare, Op, Range, Txn};
use crate::etcd::membership::{
    AddMember, Alarm, GetStatus, ListMembers, Member, MemberList, PromoteMember, RemoveMember,
    Status,
};
use crate::etcd::{Call, Connection};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Names the member that is being replaced. Five members could otherwise lose two votes at once,
/// and their majority would no longer be the three that the supervisors' decisions count on.
const TURN: Bytes = Bytes::from_static(b"/meshgate-supervisors/replacing");

/// Another member that has just confirmed the membership with a majority.
pub(super) struct Majority {
    connection: Connection,
    list: MemberList,
}

pub(super) async fn find_majority(
    supervisor: &Supervisor,
    reports: &[Option<Report>],
) -> Option<Majority> {
    let led = |member: usize| reports[member].is_some_and(|report| report.stage == Stage::Led);
    confirm_with(supervisor, led).await
}

async fn confirm_with(
    supervisor: &Supervisor,
    eligible: impl Fn(usize) -> bool,
) -> Option<Majority> {
    let members = &supervisor.config.args.members;
    let others = (0..members.len()).filter(|&it| it != supervisor.config.me && eligible(it));
    let mut answers: FuturesUnordered<_> = others
        .map(async |other| {
            let connection = supervisor.connect(members[other].address).await.ok()?;
            let list = call(&connection, ListMembers { linearizable: true }).await.ok()?;
            Some(Majority { connection, list })
        })
        .collect();
    loop {
        if let Some(majority) = answers.next().await? {
            return Some(majority);
        }
    }
}

/// The old data goes only after the removal is committed, which a majority does without it.
pub(super) async fn rejoin(supervisor: &Supervisor, majority: Majority) -> anyhow::Result<Launch> {
    let config = &supervisor.config;
    let Majority { connection, list } = majority;
    let own_url = config.own().peer_url();
    let known = |listed: &Member| {
        let member = config.args.members.iter().find(|it| listed.peer_urls == [it.peer_url()]);
        member.cloned().context("the running cluster has other members than --members lists")
    };
    list.members.iter().try_for_each(|listed| known(listed).map(drop))?;

    if let Some(old) = list.members.iter().find(|it| it.peer_urls.contains(&own_url)) {
        if !old.is_learner && config.args.members.len() > 3 {
            take_turn(supervisor, &connection).await?;
        }
        call(&connection, RemoveMember { id: old.id })
            .await
            .context("removing the old identity")?;
    }
    clear_disk(supervisor, list.header.cluster_id).context("clearing --dir")?;
    let add = AddMember { peer_urls: vec![own_url], is_learner: true };
    let added = call(&connection, add).await.context("adding a learner")?;
    supervisor.metrics.rejoins.inc();
    tracing::warn!("this disk was not proved current, so the member comes back as a learner");
    Ok(Launch::Join(added.members.iter().map(known).collect::<Result<_, _>>()?))
}

fn clear_disk(supervisor: &Supervisor, cluster_id: u64) -> std::io::Result<()> {
    let mut data = supervisor.data.lock();
    match data.inspect() {
        Disk::Voter(log) if log.cluster_id != cluster_id => data.set_aside()?,
        _ => data.wipe()?,
    }
    data.set_learner(true)
}

/// Asks for a vote, if this learner has all that another member had applied a moment ago.
pub(super) async fn promote(supervisor: &Supervisor, own: &Connection) -> anyhow::Result<()> {
    let any = confirm_with(supervisor, |_| true).await.context("there is no majority")?;
    // A follower would pass the request on without saying whose it is, and the leader refuse it.
    let leader = call(&any.connection, GetStatus {}).await?.leader;
    let leader =
        any.list.members.iter().find(|it| it.id == leader).context("there is no leader")?;
    let leads =
        |it: usize| leader.peer_urls.contains(&supervisor.config.args.members[it].peer_url());
    let majority = confirm_with(supervisor, leads).await.context("the leader does not answer")?;
    let target = call(&majority.connection, GetStatus {}).await?.applied_index;
    let caught_up = async {
        loop {
            let status: Status = own.call(GetStatus {}).await?;
            if status.applied_index >= target {
                return anyhow::Ok(status.header.member_id);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let id = timeout(CALL_TIMEOUT, caught_up).await.context("still catching up")??;
    supervisor.data.lock().set_promoting(true)?;
    supervisor.data.lock().set_learner(false)?;
    call(&majority.connection, PromoteMember { id }).await.map(drop)
}

/// Has the others add an entry to the log. Listing alarms does that, and changes nothing.
///
/// etcd 3.7 does not count a snapshot as applied until an entry follows it. Until then it thinks
/// itself too far behind to announce itself, so in an idle store it would never start serving.
pub(super) async fn add_log_entry(supervisor: &Supervisor) {
    if let Some(majority) = confirm_with(supervisor, |_| true).await {
        let _ = call(&majority.connection, Alarm::list_no_space()).await;
    }
}

async fn take_turn(supervisor: &Supervisor, connection: &Connection) -> anyhow::Result<()> {
    let name = &supervisor.config.own().name;
    let writes = vec![Op::put(TURN, name.clone())];
    call(connection, Txn { guards: vec![Compare::absent(TURN)], writes }).await?;
    let found = call(connection, Range::key(TURN)).await?.found;
    let holder = found.first().map(|entry| String::from_utf8_lossy(&entry.value));
    let holder = holder.unwrap_or("another member".into());
    ensure!(holder == *name, "waiting for {holder} to finish rejoining; start it if it is down");
    Ok(())
}

/// Call it once this member votes.
pub(super) async fn end_turn(supervisor: &Supervisor, own: &Connection) -> anyhow::Result<()> {
    let name = supervisor.config.own().name.clone();
    if call(own, Range::key(TURN)).await?.found.iter().any(|entry| entry.value == name) {
        let guards = vec![Compare::holds(TURN, name)];
        call(own, Txn { guards, writes: vec![Op::delete(TURN)] }).await?;
    }
    Ok(())
}

async fn call<C: Call>(connection: &Connection, call: C) -> anyhow::Result<C::Response> {
    Ok(timeout(CALL_TIMEOUT, connection.call(call)).await.context("no answer")??)
}
