//! The part of `make model` that takes seconds.

use clap::ValueEnum;
use meshgate_modelcheck::{HUGE, Outcome, Rule, SMALL, Setup, search, wander};

const THREADS: usize = 2;

fn assert_safe(flags: &str, outcome: &Outcome) {
    let failure = outcome.failure.as_ref().map(ToString::to_string).unwrap_or_default();
    assert!(failure.is_empty(), "{flags}: {failure}");
    assert!(outcome.states > 10_000, "{flags}: only {} states were reached", outcome.states);
}

#[test]
fn no_state_within_small_bounds_has_a_wrong_translation() {
    for flags in SMALL {
        assert_safe(flags, &search(&Setup::from_flags(flags), THREADS));
    }
}

#[test]
fn no_random_run_within_large_bounds_has_a_wrong_translation() {
    for flags in HUGE {
        assert_safe(flags, &wander(&Setup::from_flags(flags), 0..2_000, THREADS));
    }
}

#[test]
fn the_search_fails_without_each_rule_and_for_that_reason() {
    for &rule in Rule::value_variants() {
        let witness = rule.witness();
        let failure = witness.search(THREADS).failure;
        let is_needed = failure.as_ref().is_some_and(|it| witness.is_harmless_with_all_rules(it));
        assert!(is_needed, "{rule:?}: {failure:?}");
    }
}

#[test]
fn random_runs_fail_without_a_rule() {
    let setup = Setup { without: Some(Rule::Fence), ..Setup::from_flags(HUGE[0]) };
    assert!(wander(&setup, 0..20_000, THREADS).failure.is_some());
}
