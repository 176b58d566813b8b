//! The rules for a start after a power cut, within bounds that take seconds.

use meshgate_modelcheck::power::{Clause::*, Setup, search};

const SMALL: Setup = Setup {
    entries: 2,
    has_old_member: true,
    has_old_agents: true,
    is_strict: false,
    without: None,
};

#[test]
fn no_write_is_lost_and_no_history_forks_within_small_bounds() {
    let (states, failure) = search(&SMALL);
    assert!(failure.is_none() && states > 10_000, "{states} {failure:?}");
}

#[test]
fn with_intact_members_the_interim_copy_has_every_write_whatever_the_agents_disks_hold() {
    let (_, failure) = search(&Setup { has_old_member: false, is_strict: true, ..SMALL });
    assert_eq!(failure, None);
}

#[test]
fn each_clause_taken_away_goes_wrong() {
    for clause in [Majority, MostAdvanced, OwnPin, OthersPins, PinnedCopy, Witness, OwnDisk] {
        let (_, failure) = search(&Setup { without: Some(clause), ..SMALL });
        assert!(failure.is_some(), "{clause:?} is not needed");
    }
}

/// A deposed leader's log is as long as the gateway's, but has other writes.
#[test]
fn witnesses_that_compare_only_lengths_take_a_copy_that_lacks_their_write() {
    let (_, failure) = search(&Setup { without: Some(Term), ..SMALL });
    assert_eq!(failure.unwrap().0, "a disk shows another write");
}

/// Why writes wait for the third member, or for an operator.
#[test]
fn two_members_that_start_by_themselves_can_lose_a_confirmed_write() {
    let (_, failure) = search(&Setup { without: Some(EveryReport), ..SMALL });
    assert_eq!(failure.unwrap().0, "a confirmed write is lost");
}

/// The limit that `docs/internals/reboots.md` states.
#[test]
fn an_old_member_beside_a_lagging_one_hides_a_write_that_no_agents_disk_shows() {
    let (_, failure) = search(&Setup { is_strict: true, ..SMALL });
    assert_eq!(failure.unwrap().0, "an agent goes without a write");
}
