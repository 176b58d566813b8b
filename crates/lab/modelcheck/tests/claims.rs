//! The claims to a load balancer's datagrams, within bounds that take seconds.

use meshgate_modelcheck::claims::{Clause::*, Setup, search};

fn small() -> [Setup; 2] {
    Setup::all(2, 3, 1, 1)
}

#[test]
fn no_flow_leaves_a_member_that_has_stayed_within_small_bounds() {
    for setup in small() {
        let (states, failure) = search(&setup);
        assert!(failure.is_none() && states > 1_000, "{setup:?}: {states} {failure:?}");
    }
}

#[test]
fn each_clause_taken_away_gives_a_flow_another_member() {
    let asking = [Noted, AskNamed, SilentWitness, WholeWitness, HasStayed, MembersNote];
    let judging = [Lease, Withdraw, LaterLease, Stamp, Unsure, WasUp, Out, LeaseOver];
    for clause in asking.into_iter().chain(judging) {
        let fails = |it| search(&Setup { without: Some(clause), ..it }).1.is_some();
        assert!(small().into_iter().any(fails), "{clause:?} is not needed");
    }
}

/// The limit that `docs/internals/balancers.md` states.
#[test]
fn a_split_under_a_monitor_gives_a_flow_two_members() {
    assert!(search(&Setup { may_split: true, outages: 2, ..small()[0] }).1.is_some());
}
