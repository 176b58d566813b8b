use super::*;

const EMPTY: Disk = Disk::Empty;

fn log(index: u64) -> Disk {
    Disk::Voter(Log { cluster_id: 1, member_id: 0, term: 2, last: Position { term: 2, index } })
}

fn waiting(disks: &[Disk]) -> Vec<Option<Report>> {
    disks.iter().map(|&disk| Some(Report::new(disk, Stage::Waiting))).collect()
}

fn situation(me: usize, reports: &[Option<Report>]) -> Situation {
    let reports = reports.to_vec();
    let hearing = Hearing::HeldBy(Position::default());
    Situation { me, reports, others_have_majority: false, forced: None, stalled: false, hearing }
}

fn decisions(reports: &[Option<Report>]) -> Vec<Decision> {
    (0..reports.len()).map(|me| decide(&situation(me, reports))).collect()
}

const LATER: Decision = Decision::Wait(Wait::Majority);

#[test]
fn a_cluster_is_founded_only_if_no_disk_was_ever_used() {
    assert_eq!(decisions(&waiting(&[EMPTY; 3])), vec![Decision::Found; 3]);
    assert_eq!(decisions(&waiting(&[EMPTY])), [Decision::Found]);
    let newborn = Disk::Voter(Log { term: 1, ..Log::default() });
    assert_eq!(decisions(&waiting(&[EMPTY, newborn, EMPTY]))[0], Decision::Found);
    for used in [log(9), Disk::Damaged, Disk::Learner] {
        let operator = Decision::Wait(Wait::Operator);
        assert_eq!(decisions(&waiting(&[EMPTY, EMPTY, used])), vec![operator; 3]);
    }
}

#[test]
fn one_silent_member_holds_up_those_in_doubt_until_an_operator_vouches() {
    for (disk, if_forced) in [(log(5), true), (EMPTY, false)] {
        let mut reports = waiting(&[disk; 3]);
        reports[2] = None;
        assert_eq!(decide(&situation(0, &reports)), Decision::Wait(Wait::Reports(vec![2])));
        let forced = Situation { forced: Some(ForceStart::Current), ..situation(0, &reports) };
        assert_eq!(decide(&forced) == Decision::Start, if_forced);
        assert_eq!(decide(&Situation { others_have_majority: true, ..forced }), Decision::Rejoin);
    }
}

#[test]
fn an_empty_disk_stands_in_for_a_log_only_once_the_others_hold_what_the_witnesses_do() {
    let held_by = |index| Hearing::HeldBy(Position { term: 2, index });
    for (third, hearing, starts) in [
        (EMPTY, held_by(9), true),
        (EMPTY, held_by(10), false),
        (EMPTY, Hearing::Ahead("h".into()), false),
        (Disk::Damaged, Hearing::Open(String::new()), false),
        (log(1), Hearing::Open(String::new()), true),
    ] {
        for me in 0..2 {
            let reports = waiting(&[log(9), log(7), third]);
            let decision =
                decide(&Situation { hearing: hearing.clone(), ..situation(me, &reports) });
            let expected = if starts { Decision::Start } else { Decision::Wait(Wait::Witnesses) };
            assert_eq!(decision, expected, "{third:?} {hearing:?}");
        }
    }
}

#[test]
fn a_failing_member_is_absent_only_if_its_log_holds_the_others_up() {
    for (end, expected) in [(9, &[0][..]), (8, &[])] {
        let mut reports = waiting(&[log(end), log(8), log(7)]);
        reports[0] = Some(Report { keeps_exiting: true, ..Report::new(log(end), Stage::Started) });
        assert_eq!(absentees(1, &reports), expected);
    }
    let mut reports = waiting(&[log(9), log(8), log(7)]);
    reports[0] = None;
    assert_eq!(absentees(1, &reports), [0]);
    assert_eq!(decisions(&without(&[0], &reports)), [LATER, Decision::Start, Decision::Start]);
    reports[2] = Some(Report::new(EMPTY, Stage::Waiting));
    assert!(absentees(1, &reports).is_empty());
}

#[test]
fn a_member_was_left_behind_only_if_the_others_have_gone_on_from_a_shorter_log() {
    let at = |index| Position { term: 2, index };
    for (last, others_end, others_stage, expected) in [
        (8, 20, Stage::Waiting, true),
        (8, 7, Stage::Started, true),
        (8, 7, Stage::Waiting, false),
        (7, 20, Stage::Led, false),
    ] {
        let mut reports = vec![Some(Report::new(log(others_end), others_stage)); 3];
        reports[0] = Some(Report::new(log(last), Stage::Waiting));
        assert!(!was_left_behind(0, at(last), &reports));
        reports[1].as_mut().unwrap().went_on[0] = Some(Ends::with(None, at(7)));
        assert_eq!(was_left_behind(0, at(last), &reports), expected);
    }
}

#[test]
fn a_note_that_a_member_has_come_back_from_counts_no_more_and_hides_no_later_one() {
    let at = |index| Position { term: 2, index };
    let (first, mut reports) = (Some(Ends::with(None, at(7))), waiting(&[log(30); 3]));
    (0..2).for_each(|member| reports[member].as_mut().unwrap().went_on[0] = first);
    assert!(!was_left_behind(0, at(30), &reports));
    reports[1].as_mut().unwrap().went_on[0] = Some(Ends::with(first, at(20)));
    assert!(was_left_behind(0, at(30), &reports));
}

#[test]
fn a_log_that_has_lost_its_end_stands_in_for_no_missing_one() {
    let mut reports = waiting(&[log(7), log(7), log(9)]);
    reports[0].as_mut().unwrap().has_short_log = true;
    assert_eq!(decisions(&reports)[2], Decision::Start);
    assert_eq!(decisions(&without(&[2], &reports)), vec![Decision::Wait(Wait::Operator); 3]);
    reports[2] = None;
    assert!(absentees(1, &reports).is_empty());
}

/// The fifth member is silent. Each of the others has any log, and runs already or is forced in turn.
#[test]
fn forced_starts_reach_a_majority_and_none_lacks_the_best_log_that_answers() {
    for case in 0..6u64.pow(4) {
        let kinds = [0, 1, 2, 3].map(|member| case / 6u64.pow(member) % 6);
        let stage = |kind| if kind < 3 { Stage::Waiting } else { Stage::Started };
        let mut reports =
            Vec::from(kinds.map(|kind| Some(Report::new(log(kind % 3), stage(kind)))));
        reports.push(None);
        let best = log(kinds.iter().map(|kind| kind % 3).max().unwrap());
        let running = |reports: &[Option<Report>]| {
            let running = reports.iter().flatten().filter(|it| it.stage == Stage::Started);
            Vec::from_iter(running.map(|it| it.disk))
        };
        for me in (0..4).filter(|&me| stage(kinds[me]) == Stage::Waiting) {
            let forced = Situation { forced: Some(ForceStart::Current), ..situation(me, &reports) };
            if decide(&forced) == Decision::Start {
                let disk = log(kinds[me] % 3);
                reports[me] = Some(Report::new(disk, Stage::Started));
                let laggards = running(&reports).iter().filter(|&&it| it != best).count();
                assert!(disk == best || laggards < 3, "unsafe: {kinds:?}");
            }
        }
        assert!(running(&reports).len() >= 3, "stuck: {kinds:?}");
    }
}

#[test]
fn the_most_advanced_majority_goes_first() {
    use Decision::Start;
    assert_eq!(decisions(&waiting(&[log(7), log(7), log(7)])), [Start, Start, Start]);
    assert_eq!(decisions(&waiting(&[log(3), log(9), log(7)])), [LATER, Start, Start]);
    assert_eq!(decisions(&waiting(&[log(9), log(9), log(7)])), [Start, Start, LATER]);
    assert_eq!(decisions(&waiting(&[log(9), Disk::Learner, log(7)])), [Start, LATER, Start]);
}

#[test]
fn a_disk_from_when_its_member_ran_alone_starts_only_if_it_is_the_most_advanced() {
    for (end, starts) in [(3, false), (9, true)] {
        let mut reports = waiting(&[log(end), log(9), log(9)]);
        reports[0].as_mut().unwrap().has_few_voters = true;
        let stalled = Situation { stalled: true, ..situation(0, &reports) };
        assert_eq!(decide(&stalled) == Decision::Start, starts);
    }
}

#[test]
fn another_clusters_disk_counts_for_nothing() {
    let last = Position { term: 99, index: 99 };
    let foreign = Disk::Voter(Log { cluster_id: 2, member_id: 0, term: 99, last });
    let expected = [LATER, Decision::Start, Decision::Start];
    assert_eq!(decisions(&waiting(&[foreign, log(3), log(4)])), expected);
}

#[test]
fn nobody_in_doubt_starts_under_a_leader() {
    let mut reports = waiting(&[log(7); 3]);
    reports[2] = Some(Report::new(log(7), Stage::Led));
    assert_eq!(decide(&situation(0, &reports)), LATER);
}

#[test]
fn a_learner_that_still_names_a_leader_holds_nobody_back() {
    let mut reports = waiting(&[log(7); 3]);
    reports[2] = Some(Report::new(Disk::Learner, Stage::Led));
    assert_eq!(decide(&situation(0, &reports)), Decision::Start);
}

#[test]
fn a_laggard_that_may_have_no_vote_goes_after_one_that_has() {
    let mut reports = waiting(&[log(8), log(9), log(7)]);
    reports[0] = reports[0].map(|report| Report { is_promoting: true, ..report });
    assert_eq!(decisions(&reports), [LATER, Decision::Start, Decision::Start]);
}

#[test]
fn an_interrupted_founding_keeps_its_token_although_the_first_member_has_lost_it() {
    let newborn = Disk::Voter(Log { term: 1, ..Log::default() });
    let with = |disk, token| Some(Report { token, ..Report::new(disk, Stage::Waiting) });
    assert_eq!(founding_token(&[with(EMPTY, 1), with(EMPTY, 2), with(EMPTY, 3)]), 1);
    assert_eq!(founding_token(&[with(EMPTY, 9), with(newborn, 1), with(EMPTY, 3)]), 1);
}

/// Tries every mix of disks and stages, for three members and for five.
#[test]
fn no_majority_with_a_doubted_member_lacks_the_best_log() {
    let disks = [EMPTY, log(1), log(2), log(3)];
    let stages = [Stage::Waiting, Stage::Started, Stage::Failing];
    let kinds: Vec<_> = disks
        .iter()
        .flat_map(|&disk| stages.map(|stage| Report::new(disk, stage)))
        .filter(|report| report.disk != EMPTY || report.stage == Stage::Waiting)
        .collect();
    for members in [3, 5] {
        for case in 0..kinds.len().pow(members) {
            let kind = |member| kinds[case / kinds.len().pow(member) % kinds.len()];
            let reports: Vec<_> = (0..members).map(kind).collect();
            check_start_up(&reports, false);
            check_start_up(&reports, true);
        }
    }
}

fn check_start_up(before: &[Report], stalled: bool) {
    let index = |report: &Report| match report.disk {
        Disk::Voter(log) => log.last.index,
        _ => 0,
    };
    let best = before.iter().map(index).max().unwrap();
    let mut after: Vec<_> = before.iter().copied().map(Some).collect();
    let mut admitted_laggard = false;
    for me in (0..before.len()).rev().chain(0..before.len()) {
        let decision = decide(&Situation { stalled, ..situation(me, &after) });
        if before[me].stage == Stage::Waiting && decision == Decision::Start {
            after[me] = Some(Report { stage: Stage::Started, ..before[me] });
            admitted_laggard |= index(&before[me]) < best;
        }
    }
    let started = || after.iter().flatten().filter(|report| report.stage == Stage::Started);
    let majority = majority(before.len());
    let laggards = started().filter(|report| index(report) < best).count();
    assert!(!admitted_laggard || laggards < majority, "unsafe: {before:?}");

    let able = before.iter().filter(|report| report.disk != EMPTY).count() >= majority
        && before.iter().all(|report| report.stage != Stage::Failing);
    assert!(!able || started().count() >= majority, "stuck: {before:?}");
}
