//! The part of `make model` that takes seconds.

use clap::ValueEnum;
use meshgate_modelcheck::{Clause, SMALL, Setup, search};

fn assert_safe(setup: Setup) {
    let outcome = search(&setup);
    assert!(outcome.failure.is_none() && outcome.states > 10_000, "{setup}: {outcome}");
}

#[test]
fn no_state_within_small_bounds_has_a_wrong_translation() {
    SMALL.into_iter().for_each(assert_safe);
}

#[test]
fn each_clause_taken_away_gives_a_wrong_translation() {
    for setup in Clause::value_variants().iter().filter_map(|it| it.refutation()) {
        assert!(search(&setup).failure.is_some(), "{setup} finds nothing wrong");
    }
}

#[test]
fn the_gateways_record_is_not_needed_for_a_right_answer() {
    for clause in [Clause::Life, Clause::Record] {
        assert_safe(Setup { without: Some(clause), ..SMALL[0] });
    }
}

#[test]
fn one_report_is_wrong_under_two_terms_unless_gateways_are_prompt() {
    let mut setup = SMALL[0];
    (setup.budget.faults, setup.budget.grants, setup.budget.lates) = (0, 2, 0);
    assert!(search(&setup).failure.is_some());
    assert_safe(Setup { prompt: true, ..setup });
}
