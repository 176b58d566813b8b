//! The rules for a start after a power cut, within bounds that take seconds.

use meshgate_modelcheck::power::{Clause::*, Setup, search};

#[test]
fn no_write_is_lost_but_to_a_false_word_and_none_that_a_witness_holds() {
    for setup in Setup::all(2) {
        let (states, failure) = search(&setup);
        assert!(failure.is_none() && states > 1_000, "{setup:?} {states} {failure:?}");
    }
}

#[test]
fn each_clause_taken_away_goes_wrong() {
    let [by_default, _, false_word] = Setup::all(2);
    for (setup, clause, expected) in [
        (by_default, EveryReport, "a confirmed write is lost"),
        (by_default, MostAdvanced, "a confirmed write is lost"),
        (false_word, Witness, "a write that the witness holds is lost"),
        (false_word, Term, "a write that the witness holds is lost"),
        (false_word, Replacement, "a write that the witness holds is lost"),
        (false_word, KeptCopy, "a member that was given up drops a lost write"),
    ] {
        // A deposed leader needs room for writes of its own.
        let (_, failure) = search(&Setup { entries: 3, without: Some(clause), ..setup });
        assert_eq!(failure.map(|it| it.0), Some(expected), "{clause:?}");
    }
}

/// Why the store waits by default.
#[test]
fn an_old_member_beside_a_lagging_one_hides_a_write_that_no_witness_holds() {
    let (_, failure) = search(&Setup { is_strict: true, ..Setup::all(2)[2] });
    assert_eq!(failure.unwrap().0, "a confirmed write is lost");
}
