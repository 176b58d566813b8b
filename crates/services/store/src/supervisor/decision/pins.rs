//! Whose log may be given to relays as the [interim](crate::supervisor::interim) copy, and what that binds the members to.

use serde::{Deserialize, Serialize};

use super::{Disk, Log, Position, Report, Stage, majority};

/// The end of a log that agents may be using. Unless an operator forces a new epoch, the store goes on only from a
/// log that holds this entry. Otherwise it would give the same versions to other writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::supervisor) struct Pin {
    pub cluster_id: u64,
    pub last: Position,
}

impl From<Log> for Pin {
    fn from(Log { cluster_id, last, .. }: Log) -> Self {
        Self { cluster_id, last }
    }
}

/// The last entries of the terms before a log's last, latest first, as far as they are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::supervisor) struct TermEnds([Option<Position>; 8]);

impl TermEnds {
    /// A log that ended with `last` gets this `entry`, which replaces any at its index and after.
    pub fn append(&mut self, last: Position, entry: Position) {
        if entry.term == last.term && entry.index > last.index {
            return;
        }
        let known = [last].into_iter().chain(self.0.into_iter().flatten());
        let earlier = known.filter(|it| it.index > 0 && it.term < entry.term);
        let mut ends =
            earlier.map(|it| Position { index: it.index.min(entry.index.saturating_sub(1)), ..it });
        self.0 = std::array::from_fn(|_| ends.next());
    }
}

/// Whether a member's log is seen to lack a pin. One from before all that is known of that log is long settled.
fn lacks(report: &Report, pin: Pin) -> bool {
    let Disk::Voter(log) = report.disk else { return true };
    let mut ends = [log.last].into_iter().chain(report.term_ends.0.into_iter().flatten());
    log.cluster_id == pin.cluster_id
        && ends.find(|it| it.term <= pin.last.term).is_some_and(|end| end < pin.last)
}

/// The member with the most advanced of these `positions`, if it lacks some member's pin.
pub(super) fn broken_by(reports: &[Report], positions: &[Option<Position>]) -> Option<usize> {
    let best = (0..reports.len()).max_by_key(|&member| positions[member])?;
    reports.iter().filter_map(|it| it.pin).any(|pin| lacks(&reports[best], pin)).then_some(best)
}

/// Where this member's log ends, if it may be the interim copy.
pub(in crate::supervisor) fn interim_end(me: usize, reports: &[Option<Report>]) -> Option<Pin> {
    let own = reports[me].filter(|it| it.stage == Stage::Waiting)?;
    let Disk::Voter(log) = own.disk else { return None };
    let heard = || reports.iter().flatten();
    let allows = |it: &Report| {
        let is_no_further = match it.disk {
            Disk::Voter(theirs) => theirs.cluster_id == log.cluster_id && theirs.last <= log.last,
            Disk::Empty | Disk::Damaged | Disk::Learner => true,
        };
        // With few voters, a silent member may have been a majority by itself.
        is_no_further
            && it.stage != Stage::Led
            && !it.has_few_voters
            && it.pin.is_none_or(|pin| !lacks(&own, pin))
    };
    let waiting = heard().filter(|it| it.stage == Stage::Waiting).count();
    // Once all have reported, the store either starts or lacks too much.
    let is_one_silent = heard().count() < reports.len();
    (is_one_silent && waiting >= majority(reports.len()) && heard().all(allows)).then(|| log.into())
}

/// Whether too few members run to elect a leader, but a majority would wait for a silent one if they stopped.
pub(in crate::supervisor) fn lacks_only_waiters(reports: &[Option<Report>]) -> bool {
    let count = |stage| reports.iter().flatten().filter(|it| it.stage == stage).count();
    let (running, waiting, needed) =
        (count(Stage::Started), count(Stage::Waiting), majority(reports.len()));
    reports.contains(&None)
        && count(Stage::Led) == 0
        && running.max(waiting) < needed
        && running + waiting >= needed
}

#[cfg(test)]
mod tests {
    use super::super::tests::decisions;
    use super::super::{Decision, Wait};
    use super::*;

    /// A waiting member whose log was given entries of these terms, each at its index.
    fn member(entries: &[(u64, u64)]) -> Report {
        let (mut last, mut term_ends) = (Position::default(), TermEnds::default());
        for &(term, index) in entries {
            term_ends.append(last, Position { term, index });
            last = Position { term, index };
        }
        let log = Log { cluster_id: 1, member_id: 0, term: last.term, last };
        Report { term_ends, ..Report::new(Disk::Voter(log), Stage::Waiting) }
    }

    fn pin(term: u64, index: u64) -> Pin {
        Pin { cluster_id: 1, last: Position { term, index } }
    }

    #[test]
    fn only_the_most_advanced_log_of_a_waiting_majority_is_offered() {
        let (long, short) = (member(&[(2, 9)]), member(&[(2, 8)]));
        let beside = |other| interim_end(0, &[Some(long), other, None]);
        for other in [long, short, Report::new(Disk::Empty, Stage::Waiting)] {
            assert_eq!(beside(Some(other)), Some(pin(2, 9)));
        }
        let stranger = Disk::Voter(Log { cluster_id: 2, ..Log::default() });
        for other in [
            member(&[(3, 5)]),
            Report { stage: Stage::Started, ..short },
            Report { stage: Stage::Failing, ..short },
            Report { has_few_voters: true, ..short },
            Report { pin: Some(pin(2, 10)), ..short },
            Report { disk: stranger, ..short },
        ] {
            assert_eq!(beside(Some(other)), None, "{other:?}");
        }
        assert_eq!(beside(None), None);
        assert_eq!(interim_end(0, &[Some(long); 3]), None);
        let leads = Some(Report { stage: Stage::Led, ..short });
        assert_eq!(interim_end(0, &[Some(long), Some(short), Some(short), leads, None]), None);
    }

    #[test]
    fn a_running_member_is_needed_as_a_waiter_only_if_it_can_have_no_majority() {
        use Stage::*;
        for (stages, expected) in [
            (&[Some(Started), Some(Waiting), None][..], true),
            (&[Some(Started), Some(Started), Some(Waiting), None, None], true),
            (&[Some(Started), Some(Started), Some(Started), Some(Waiting), None], false),
            (&[Some(Started), Some(Waiting), Some(Waiting), Some(Waiting), None], false),
            (&[Some(Started), Some(Waiting), Some(Failing)], false),
            (&[Some(Led), Some(Waiting), None], false),
            (&[Some(Started), None, None], false),
        ] {
            let reports = stages.iter().map(|it| it.map(|stage| Report::new(Disk::Empty, stage)));
            assert_eq!(lacks_only_waiters(&Vec::from_iter(reports)), expected, "{stages:?}");
        }
    }

    #[test]
    fn the_store_starts_by_itself_only_on_a_log_that_holds_every_pin() {
        let pinned = Report { pin: Some(pin(2, 9)), ..member(&[(2, 7)]) };
        for (entries, holds) in [
            (&[(2, 9)][..], true),
            (&[(2, 9), (2, 10), (4, 11), (5, 12)], true),
            (&[(2, 9), (2, 10), (3, 10)], true),
            (&[(7, 90_000)], true),
            (&[(2, 8)], false),
            (&[(2, 8), (3, 9), (3, 10)], false),
            (&[(2, 8), (2, 9), (3, 9), (4, 10)], false),
            (&[(1, 8), (3, 9)], false),
        ] {
            let reports = [member(entries), pinned, member(&[(2, 7)])].map(Some);
            let decisions = decisions(&reports);
            if holds {
                assert_eq!(decisions[0], Decision::Start, "{entries:?}");
            } else {
                assert_eq!(decisions, vec![Decision::Wait(Wait::NewEpoch(0)); 3], "{entries:?}");
            }
        }
    }
}
