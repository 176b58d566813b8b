//! Coming back while the others have a majority: on the same disk, or with a new identity by remove,
//! add as a learner, catch up, promote. Every step can be interrupted and done again.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::config;
use super::data::Trial;
use super::decision::{Disk, Log, Report, Stage};
use super::peers::Ask;
use super::process::{Launch, STOP_TIMEOUT};
use super::state::Supervisor;
use super::wal::ALONE_TERM_LEAD;
use crate::etcd::kv::{Compare, Op, Range, Txn};
use crate::etcd::membership::{
    AddMember, Alarm, GetStatus, ListMembers, Member, MemberList, PromoteMember, RemoveMember,
    Status, UpdateMember,
};
use crate::etcd::{Call, Connection};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd allocates this much log at once.
pub(super) const SEGMENT_BYTES: u64 = 64 << 20;

/// Names the member that is being replaced. Five members could otherwise lose two votes at once,
/// and their majority would no longer be the three that the supervisors' decisions count on.
const TURN: Bytes = Bytes::from_static(b"/meshgate-supervisors/replacing");

/// Another member that has just confirmed the membership with a majority.
pub(super) struct Majority {
    connection: Connection,
    list: MemberList,
}

impl Majority {
    /// This member's entry in the list, if it is the identity that `log` has.
    pub fn listing_of(&self, supervisor: &Supervisor, log: &Log) -> Option<&Member> {
        let listed = self.at(supervisor.config.own())?;
        (self.list.header.cluster_id == log.cluster_id && listed.id == log.member_id)
            .then_some(listed)
    }

    fn at(&self, member: &config::Member) -> Option<&Member> {
        self.list.members.iter().find(|it| it.peer_urls.contains(&member.peer_url()))
    }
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
            let connection = supervisor.connect_other(other).await.ok()?;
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

/// The leader's place among the members, and a connection to it.
pub(super) async fn find_leader(
    supervisor: &Supervisor,
    any: &Majority,
) -> anyhow::Result<(usize, Majority)> {
    let id = call(&any.connection, GetStatus {}).await?.leader;
    let leads = |member| any.at(member).is_some_and(|listed| listed.id == id);
    let leader =
        supervisor.config.args.members.iter().position(leads).context("there is no leader")?;
    let majority = confirm_with(supervisor, |it| it == leader).await;
    Ok((leader, majority.context("the leader does not answer")?))
}

/// Whether the disk looks like one that has only been through a reboot, and still has its vote.
pub(super) fn may_resume(supervisor: &Supervisor, majority: &Majority) -> bool {
    let mut data = supervisor.data.lock();
    let Disk::Voter(log) = data.inspect() else { return false };
    let has_vote = majority.listing_of(supervisor, &log).is_some_and(|it| !it.is_learner);
    // A majority at a lower term is one that `force-start --alone` dropped, and must give way.
    let is_outgrown = data.has_few_voters() && log.term <= majority.list.header.term;
    has_vote && data.looks_original() && !data.must_start_alone() && !is_outgrown
}

/// Lets the member keep its disk and its vote, so that the store is never a voter short.
///
/// That is safe even if the disk is old after all. Once the others have committed an entry without
/// this member, every earlier write is on a majority that it is no part of, and no vote that it has
/// forgotten can still elect anybody.
pub(super) async fn resume(supervisor: &Supervisor, majority: &Majority) -> anyhow::Result<Launch> {
    // First, so that whoever forgets that entry knows that this member may vote.
    supervisor.set_stage(Stage::Started);
    add_log_entry(majority).await?;
    tracing::info!("the others hold every saved write, so this member keeps its disk");
    Ok(Launch::Resume)
}

/// Gives up this member's identity and disk. The old data goes only after a majority has committed
/// something without it.
pub(super) async fn replace(
    supervisor: &Supervisor,
    majority: &Majority,
    reports: &[Option<Report>],
    waits_for_turn: bool,
) -> anyhow::Result<Launch> {
    ensure!(
        !was_given_up(supervisor, majority),
        "`force-start --alone` gave up the members that are running, and this disk has the writes \
         since; stop them, move their --dir aside, and run that command here again"
    );
    let config = &supervisor.config;
    let everyone = config.args.members.iter().cloned();
    let everyone: Vec<_> = everyone.chain((0..reports.len()).map(stand_in)).collect();
    let known = |listed: &Member| {
        let member = everyone.iter().find(|it| listed.peer_urls == [it.peer_url()]);
        member.cloned().context("the running cluster has other members than --members lists")
    };
    majority.list.members.iter().try_for_each(|listed| known(listed).map(drop))?;
    let (leader, majority) = find_leader(supervisor, majority).await?;
    let is_checked = reports[leader].is_none_or(|report| !report.is_on_probation);
    ensure!(is_checked, "the leader's database is not checked yet; see its /healthz");
    check_room(supervisor, &majority).await?;

    let has_failed_before = supervisor.data.lock().trial() == Some(Trial::Learner);
    give_up_identity(supervisor, &majority, waits_for_turn).await?;
    clear_disk(supervisor, majority.list.header.cluster_id).context("clearing --dir")?;
    let add = AddMember { peer_urls: vec![config.own().peer_url()], is_learner: true };
    let added = call(&majority.connection, add).await.context("adding a learner")?;
    supervisor.note_voters(count_voters(&added.members) + 1).context("writing to --dir")?;
    supervisor.metrics.rejoins.inc();
    tracing::warn!("this disk was not proved current, so the member comes back as a learner");
    if has_failed_before {
        silence_stale_members(supervisor, reports).await;
    }
    Ok(Launch::Join(added.members.iter().map(known).collect::<Result<_, _>>()?))
}

/// Whether this disk is from after a forced start that dropped this majority.
fn was_given_up(supervisor: &Supervisor, majority: &Majority) -> bool {
    let (log, theirs) = (supervisor.data.lock().wal.log(), &majority.list.header);
    log.cluster_id == theirs.cluster_id && log.term > theirs.term + ALONE_TERM_LEAD / 2
}

pub(super) fn count_voters(members: &[Member]) -> usize {
    members.iter().filter(|member| !member.is_learner).count()
}

/// A member that could not finish must not begin: it would cost the store a vote, and hold the turn.
pub(super) async fn check_room(supervisor: &Supervisor, majority: &Majority) -> anyhow::Result<()> {
    let needed = call(&majority.connection, GetStatus {}).await?.used_bytes + SEGMENT_BYTES;
    let files = &supervisor.files;
    let kept = if files.must_keep_database() { files.database_bytes() } else { 0 };
    let room = (supervisor.data.lock().free_bytes()? + files.used_bytes()).saturating_sub(kept);
    ensure!(room > needed, "--dir needs room for {} MiB; free some", needed.div_ceil(1 << 20));
    Ok(())
}

/// An address at which nothing listens. An old identity that is moved there still counts as a
/// voter, so the majority stays as large, while its member comes back without the turn.
fn stand_in(member: usize) -> config::Member {
    let address = SocketAddr::from(([127, 0, 0, member as u8 + 1], 0));
    config::Member { name: format!("meshgate-stand-in-{member}"), address }
}

async fn give_up_identity(
    supervisor: &Supervisor,
    majority: &Majority,
    waits_for_turn: bool,
) -> anyhow::Result<()> {
    let (config, connection) = (&supervisor.config, &majority.connection);
    let Some(old) = majority.at(config.own()) else { return Ok(()) };
    if !old.is_learner && config.args.members.len() > 3 {
        remove_stand_in(supervisor, majority).await?;
        if let Some(holder) = take_turn(supervisor, connection).await? {
            ensure!(!waits_for_turn, "waiting for {holder} to finish rejoining");
            let update =
                UpdateMember { id: old.id, peer_urls: vec![stand_in(config.me).peer_url()] };
            return call(connection, update).await.map(drop).context("moving the old identity");
        }
    }
    call(connection, RemoveMember { id: old.id })
        .await
        .map(drop)
        .context("removing the old identity")
}

/// Call it only while this member has a vote of its own.
async fn remove_stand_in(supervisor: &Supervisor, majority: &Majority) -> anyhow::Result<()> {
    if let Some(old) = majority.at(&stand_in(supervisor.config.me)) {
        call(&majority.connection, RemoveMember { id: old.id }).await?;
    }
    Ok(())
}

/// A new etcd takes its identity from the first member that answers, although that one may be cut
/// off from the leader and know only the old identity.
async fn silence_stale_members(supervisor: &Supervisor, reports: &[Option<Report>]) {
    let is_stale = |report: Report| report.stage == Stage::Started && report.disk != Disk::Learner;
    let stale = supervisor.links.iter().zip(reports).filter(|(_, it)| it.is_some_and(is_stale));
    let answers = join_all(stale.map(|(link, _)| link.ask::<bool>(&Ask::StandBack))).await;
    if answers.into_iter().flatten().any(|will| will) {
        sleep(STOP_TIMEOUT * 3 / 2).await;
    }
}

fn clear_disk(supervisor: &Supervisor, cluster_id: u64) -> std::io::Result<()> {
    let mut data = supervisor.data.lock();
    data.inspect();
    // Whatever state it is in, another store's data may be the last copy. So may that of a member
    // which went on alone.
    let is_shared = data.wal.log().cluster_id == cluster_id && !data.has_few_voters();
    if is_shared || !supervisor.files.wal().exists() {
        data.wipe()?;
    } else {
        data.set_aside()?;
    }
    data.set_trial(Some(Trial::Learner))?;
    data.set_promoting(false)
}

/// Asks for a vote, if this learner has all that another member had applied a moment ago.
pub(super) async fn promote(supervisor: &Supervisor, own: &Connection) -> anyhow::Result<()> {
    let any = confirm_with(supervisor, |_| true).await.context("there is no majority")?;
    // A follower would pass the request on without saying whose it is, and the leader refuse it.
    let (_, majority) = find_leader(supervisor, &any).await?;
    let target = call(&majority.connection, GetStatus {}).await?.applied_index;
    let caught_up = async {
        loop {
            let status: Status = own.call(GetStatus {}).await?;
            if status.applied_index >= target {
                return anyhow::Ok(status.header.member_id);
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    let id = timeout(CALL_TIMEOUT, caught_up).await.context("still catching up")??;
    supervisor.data.lock().set_promoting(true)?;
    // One on probation is a voter already, and only has not applied that yet.
    if !supervisor.is_on_probation() {
        supervisor.data.lock().set_trial(None)?;
    }
    call(&majority.connection, PromoteMember { id }).await.map(drop)
}

/// Has the others add an entry to the log. Listing alarms does that, and changes nothing.
///
/// etcd 3.7 does not count a snapshot as applied until an entry follows it. Until then it thinks
/// itself too far behind to announce itself, so in an idle store it would never start serving.
pub(super) async fn add_log_entry(majority: &Majority) -> anyhow::Result<()> {
    call(&majority.connection, Alarm::list_no_space()).await.map(drop)
}

/// Returns who has the turn, if that is another member.
async fn take_turn(
    supervisor: &Supervisor,
    connection: &Connection,
) -> anyhow::Result<Option<String>> {
    let name = &supervisor.config.own().name;
    let writes = vec![Op::put(TURN, name.clone())];
    call(connection, Txn { guards: vec![Compare::absent(TURN)], writes }).await?;
    let found = call(connection, Range::key(TURN)).await?.found;
    let holder = found.first().map(|entry| String::from_utf8_lossy(&entry.value));
    let holder = holder.unwrap_or("another member".into());
    Ok((holder != *name).then(|| holder.into()))
}

/// Call it once this member votes.
pub(super) async fn end_turn(supervisor: &Supervisor, own: &Connection) -> anyhow::Result<()> {
    let list = call(own, ListMembers { linearizable: true }).await?;
    remove_stand_in(supervisor, &Majority { connection: own.clone(), list }).await?;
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
