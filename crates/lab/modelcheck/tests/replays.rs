//! The tunnel's rules against replays, within bounds that take seconds.

use meshgate_modelcheck::replays::{Clause::*, Setup, search};

fn small() -> [Setup; 3] {
    Setup::all((1, 2), 1, 2)
}

#[test]
fn no_packet_is_taken_twice_within_small_bounds() {
    for setup in small() {
        let (states, failure) = search(&setup);
        assert!(failure.is_none() && states > 1_000, "{setup:?}: {states} {failure:?}");
    }
}

#[test]
fn each_clause_taken_away_lets_a_packet_in_twice() {
    for clause in [
        ConfirmedDate,
        DatedFloor,
        LaterFloor,
        OwnChallenge,
        Highest,
        Backward,
        Forward,
        TablesDate,
    ] {
        let fails = |it| search(&Setup { without: Some(clause), ..it }).1.is_some();
        assert!(small().into_iter().any(fails), "{clause:?} is not needed");
    }
}

/// The limit that `docs/internals/tunnel.md` states.
#[test]
fn a_table_that_is_rolled_back_while_the_senders_clock_stands_still_lets_a_packet_in_twice() {
    assert!(search(&Setup { has_dates: true, ..small()[2] }).1.is_some());
}
