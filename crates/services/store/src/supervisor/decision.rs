//! Whether a member may start on the disk that it has. Pure: it sees only what it is given.
//!
//! Raft is safe only if members remember what they acknowledged. With at most a minority of disks
//! old or empty, every saved write is still on some disk, and so it is in the most advanced log.
//! So a member whose disk is unverified starts only if no majority could then form without such a log.
//!
//! That takes every member's report. A silent one may hold the only copy of a write, and no note on
//! the others' disks can rule that out, as the note would be rolled back with its disk.
//! An operator's word can put an empty disk in its place, but not against what a witness holds.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::state::ForceStart;

/// An entry of the Raft log. The order is the one that elections use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Log {
    pub cluster_id: u64,
    #[serde(default)]
    pub member_id: u64,
    /// The latest term that the member took part in. A new cluster's first election is term 2.
    pub term: u64,
    pub last: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Disk {
    Empty,
    Damaged,
    /// It had no vote, so no write depended on it.
    Learner,
    Voter(Log),
}

impl Disk {
    /// Where a voter's log ends.
    pub fn log_end(self) -> Option<Position> {
        match self {
            Self::Voter(log) => Some(log.last),
            Self::Empty | Self::Damaged | Self::Learner => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    Waiting,
    /// etcd does not run, and will not soon: it keeps exiting on this disk, or the disk hangs.
    Failing,
    /// etcd runs, or is about to, and has no leader.
    Started,
    /// etcd has a leader, or cannot be shown to have none.
    Led,
}

/// What one supervisor tells the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub disk: Disk,
    pub stage: Stage,
    /// Its etcd takes no clients until its database has been checked.
    #[serde(default)]
    pub is_on_probation: bool,
    /// It has asked for its vote, and may not have got it.
    #[serde(default)]
    pub is_promoting: bool,
    /// Its disk is from the time after `force-start --alone`; see [`are_few`].
    #[serde(default)]
    pub has_few_voters: bool,
    /// Goes into a new store's cluster id. All founders take one member's.
    #[serde(default)]
    pub token: u64,
    /// etcd has exited soon after each of its last starts, whatever the stage is just now.
    #[serde(default)]
    pub keeps_exiting: bool,
    #[serde(default)]
    pub went_on: WentOn,
    /// Its start was forced, and it has yet to end the epoch. It takes no client until then.
    #[serde(default)]
    pub is_forced: bool,
    /// Its database has applied entries that its log lacks, as after a bad block. So it has forgotten writes.
    #[serde(default)]
    pub has_short_log: bool,
}

/// For each member that was given up and is not seen to be back, where the most advanced of the other logs ended then.
/// A member's own place has the last such note that it has come back from, since its holder may have missed that.
pub(super) type WentOn = [Option<Ends>; 5];

/// A member may be given up more than once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ends {
    pub lowest: Position,
    pub highest: Position,
}

impl Ends {
    pub fn with(earlier: Option<Self>, end: Position) -> Self {
        let Self { lowest, highest } = earlier.unwrap_or(Self { lowest: end, highest: end });
        Self { lowest: lowest.min(end), highest: highest.max(end) }
    }
}

impl Report {
    /// One with nothing else to note.
    pub fn new(disk: Disk, stage: Stage) -> Self {
        let (is_on_probation, is_promoting, has_few_voters, keeps_exiting) = Default::default();
        let (token, went_on, is_forced, has_short_log) = Default::default();
        Self {
            disk,
            stage,
            is_on_probation,
            is_promoting,
            has_few_voters,
            token,
            keeps_exiting,
            went_on,
            is_forced,
            has_short_log,
        }
    }

    /// Whether its etcd cannot run.
    pub fn is_failing(&self) -> bool {
        self.keeps_exiting || self.stage == Stage::Failing
    }
}

/// How the logs compare with what relays, agents and API servers have had from the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Hearing {
    /// That is not known yet, for this reason.
    Open(String),
    /// A log that ends here has it all.
    HeldBy(Position),
    /// This witness has more than the most advanced log.
    Ahead(String),
}

/// What the supervisor of a member whose disk is not proved current knows.
#[derive(Clone, Debug)]
pub(super) struct Situation {
    pub me: usize,
    /// One for each member, `None` if its supervisor did not answer.
    pub reports: Vec<Option<Report>>,
    /// A majority confirmed a read while this member was not running.
    pub others_have_majority: bool,
    /// What an operator has said of this disk, with `meshgate force-start`.
    pub forced: Option<ForceStart>,
    /// Those picked to go first have had time to elect a leader and have not. One of them may
    /// have lost its vote since its disk was written.
    pub stalled: bool,
    /// It counts only where [`lacks_a_log`].
    pub hearing: Hearing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Come back with the help of the majority.
    Rejoin,
    /// Take part in the birth of the cluster.
    Found,
    Start,
    /// Do not obey the operator: the members that then run could elect a leader without this one's longer log.
    Refuse {
        ahead: usize,
    },
    Wait(Wait),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// For these members' reports.
    Reports(Vec<usize>),
    /// For others to form a majority.
    Majority,
    /// For an operator: too few disks hold this cluster's log.
    Operator,
    /// For the witnesses, or for the log that one of them shows to be missing.
    Witnesses,
}

pub(super) fn decide(situation: &Situation) -> Decision {
    let Situation { me, reports, .. } = situation;
    if situation.others_have_majority {
        return Decision::Rejoin;
    }
    if let (Some(order), Some(Disk::Voter(own))) =
        (situation.forced, reports[*me].map(|it| it.disk))
    {
        return match outvoted(*me, own, reports) {
            Some(ahead) if order == ForceStart::Current => Decision::Refuse { ahead },
            _ => Decision::Start,
        };
    }
    let Some(reports) = reports.iter().copied().collect::<Option<Vec<_>>>() else {
        let silent = (0..reports.len()).filter(|&member| reports[member].is_none());
        return Decision::Wait(Wait::Reports(silent.collect()));
    };
    // A leader may still count on entries that this disk has forgotten.
    let is_led = |report: &Report| report.stage == Stage::Led && report.disk != Disk::Learner;
    if reports[*me].stage == Stage::Failing || reports.iter().any(is_led) {
        return Decision::Wait(Wait::Majority);
    }
    if reports.iter().all(|report| is_unused(report.disk)) {
        return if reports[*me].disk == Disk::Empty { Decision::Found } else { Decision::Start };
    }
    match positions(&reports) {
        None => Decision::Wait(Wait::Operator),
        Some(_)
            if lacks_a_log(&situation.reports) && !has_enough_whole_logs(&situation.reports) =>
        {
            Decision::Wait(Wait::Operator)
        }
        Some(positions)
            if lacks_a_log(&situation.reports) && !is_heard_out(situation, &positions) =>
        {
            Decision::Wait(Wait::Witnesses)
        }
        Some(positions) if may_start(situation, &reports, &positions) => Decision::Start,
        Some(_) => Decision::Wait(Wait::Majority),
    }
}

/// Whether the store could start on the logs that are there, but some write may depend on one that is not.
pub(super) fn lacks_a_log(reports: &[Option<Report>]) -> bool {
    let empty = Report::new(Disk::Empty, Stage::Waiting);
    let reports = Vec::from_iter(reports.iter().map(|it| it.unwrap_or(empty)));
    positions(&reports).is_some_and(|positions| {
        reports.iter().zip(positions).any(|(it, end)| end.is_none() && it.disk != Disk::Learner)
    })
}

/// Only a majority of whole logs is sure to have every write.
fn has_enough_whole_logs(reports: &[Option<Report>]) -> bool {
    let whole =
        reports.iter().flatten().filter(|it| it.disk.log_end().is_some() && !it.has_short_log);
    whole.count() >= majority(reports.len())
}

fn is_heard_out(situation: &Situation, positions: &[Option<Position>]) -> bool {
    matches!(situation.hearing, Hearing::HeldBy(end) if positions.iter().any(|it| *it >= Some(end)))
}

/// The members that `me` cannot start without, and that the rest have enough logs to give up. Those are the silent,
/// and the failing with a longer log than any other.
pub(super) fn absentees(me: usize, reports: &[Option<Report>]) -> Vec<usize> {
    let sound = reports.iter().flatten().filter(|it| !it.is_failing());
    let best = sound.filter_map(|it| it.disk.log_end()).max();
    let is_absent = |it: Report| it.is_failing() && it.disk.log_end() > best;
    let others = (0..reports.len()).filter(|&it| it != me);
    let absent = Vec::from_iter(others.filter(|&it| reports[it].is_none_or(is_absent)));
    let rest = without(&absent, reports);
    if lacks_a_log(&rest) && has_enough_whole_logs(&rest) { absent } else { Vec::new() }
}

/// The reports as they would be if these members had been replaced by empty ones.
pub(super) fn without(members: &[usize], reports: &[Option<Report>]) -> Vec<Option<Report>> {
    let mut reports = reports.to_vec();
    members.iter().for_each(|&it| reports[it] = Some(Report::new(Disk::Empty, Stage::Waiting)));
    reports
}

/// Whether the others have given this member up, and gone on from a log that lacks its `last` request.
pub(super) fn was_left_behind(me: usize, last: Position, reports: &[Option<Report>]) -> bool {
    let Some(Disk::Voter(own)) = reports[me].map(|it| it.disk) else { return false };
    let others = reports.iter().enumerate().filter(|it| it.0 != me).filter_map(|it| *it.1);
    let others =
        others.filter(|it| matches!(it.disk, Disk::Voter(log) if log.cluster_id == own.cluster_id));
    let answered = reports[me].and_then(|it| it.went_on[me]).map(|it| it.highest);
    let ends =
        others.clone().filter_map(|it| it.went_on[me]).flat_map(|it| [it.lowest, it.highest]);
    let Some(from) = ends.filter(|&it| Some(it) > answered).min() else { return false };
    let running = others.clone().filter(|it| matches!(it.stage, Stage::Started | Stage::Led));
    let has_gone_on = running.count() >= majority(reports.len())
        || others.clone().any(|it| it.disk.log_end() > Some(from));
    has_gone_on && last > from
}

/// The member with the most advanced log among those that answer, if `me` would give the laggards a majority.
/// An operator can give up the silent and the failing, but no write that a sound member still has.
fn outvoted(me: usize, own: Log, reports: &[Option<Report>]) -> Option<usize> {
    let logs = reports.iter().enumerate().filter_map(|(member, report)| match (*report)? {
        Report { stage: Stage::Failing, .. } if member != me => None,
        Report { disk: Disk::Voter(log), stage, .. } if log.cluster_id == own.cluster_id => {
            Some((log.last, member, member == me || stage != Stage::Waiting))
        }
        _ => None,
    });
    let (best, ahead, _) = logs.clone().max()?;
    let laggards = logs.filter(|&(last, _, votes)| votes && last < best).count();
    (laggards >= majority(reports.len())).then_some(ahead)
}

/// The token that all founders take. A founding that was interrupted goes on under its own.
pub(super) fn founding_token(reports: &[Option<Report>]) -> u64 {
    let reports = || reports.iter().flatten();
    reports().find(|it| it.disk != Disk::Empty).or(reports().next()).map_or(0, |it| it.token)
}

pub(super) fn majority(members: usize) -> usize {
    members / 2 + 1
}

/// Whether so many voters need fewer votes than all members do. A disk from such a time could elect
/// a leader without any that is current, so it starts only if it has the most advanced log.
pub(super) fn are_few(voters: usize, members: usize) -> bool {
    majority(voters) < majority(members)
}

fn is_unused(disk: Disk) -> bool {
    matches!(disk, Disk::Empty | Disk::Voter(Log { term: 0 | 1, .. }))
}

/// The end of each voter's log, if a majority of disks belong to one cluster.
fn positions(reports: &[Report]) -> Option<Vec<Option<Position>>> {
    let log = |report: &Report| match report.disk {
        Disk::Voter(log) => Some(log),
        _ => None,
    };
    let within = |cluster_id| -> Vec<_> {
        let last = |report| log(report).filter(|it| it.cluster_id == cluster_id).map(|it| it.last);
        reports.iter().map(last).collect()
    };
    let mut candidates = reports.iter().filter_map(log).map(|log| within(log.cluster_id));
    candidates.find(|positions| positions.iter().flatten().count() >= majority(reports.len()))
}

/// The most advanced logs start. Laggards make up the majority, and never are one by themselves.
fn may_start(situation: &Situation, reports: &[Report], positions: &[Option<Position>]) -> bool {
    let me = situation.me;
    let best = positions.iter().flatten().max().copied();
    if positions[me].is_none() || positions[me] == best {
        return positions[me].is_some();
    }
    let (foremost, laggards): (Vec<_>, Vec<_>) = (0..reports.len())
        .filter(|&member| reports[member].stage != Stage::Failing)
        .filter(|&member| reports[member].disk != Disk::Learner)
        .partition(|&member| positions[member] == best);
    let is_sure_voter = |member: usize| {
        positions[member].is_some()
            && !reports[member].is_promoting
            && !reports[member].has_few_voters
    };
    let rank = |member: usize| (is_sure_voter(member), positions[member], Reverse(member));
    let goes_first = |&&other: &&usize| {
        other != me && (reports[other].stage == Stage::Started || rank(other) > rank(me))
    };
    let laggards_with_me = laggards.iter().filter(goes_first).count() + 1;
    let majority = majority(reports.len());
    let needed = foremost.len() + laggards_with_me <= majority || situation.stalled;
    needed && laggards_with_me < majority && !reports[me].has_few_voters
}

#[cfg(test)]
mod tests;
