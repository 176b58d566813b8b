//! The seeds that every commit must pass. `make explore` runs many more.
#![allow(clippy::panic, reason = "tests")]

use meshgate_sim::{Coverage, FIRST_FOCUSED_SEED, FIRST_TWO_ROUTER_SEED, Harm, Summary};

const SEEDS: u64 = 300;
const FOCUSED_SEEDS: usize = 1_500;

fn run(seed: u64) -> Summary {
    meshgate_sim::run(seed, false).unwrap_or_else(|violation| {
        panic!("seed {seed}: {violation}\nTo see it happen: make explore ARGS='--trace {seed}'")
    })
}

#[test]
fn a_fixed_set_keeps_every_promise_and_reaches_the_hard_cases() {
    let mut coverage = Coverage::default();
    (0..SEEDS).for_each(|seed| coverage.merge(&run(seed).coverage));
    for case in [
        "public address passed to another tenant",
        "NAT range granted again",
        "packet passed on by an old host",
        "fault: agent killed, disk lost",
        "fault: config disk full, read-only or stalled",
        "fault: restore",
        "write: unknown",
        "write: answer replayed",
        "audit: packets of old connections",
        "audit: packets of recovered connections",
        "guest booted afresh",
        "audit: new connections",
        "audit: unrecorded move",
        "migration: stray frame on the new host",
        "migration: guest back on the old host",
        "guest: reuses sockets",
        "guest: reboots on its device",
        "guest: reboots on a new device",
        "guest: late RARP",
        "guest: RARP without a move",
        "fault: stragglers",
        "fault: full links",
        "fault: backlog",
        "packet under a rotated key",
    ] {
        assert!(coverage.get(case) >= 10, "too few runs reach `{case}`:\n{coverage}");
    }
}

/// These aim all moves and faults at one or two VMs. They may lose a connection, since a flow is dropped
/// when two faults hide its translation, but none may give a wrong answer.
#[test]
fn focused_seeds_give_no_wrong_answer() {
    for seed in (FIRST_FOCUSED_SEED..).take(FOCUSED_SEEDS) {
        let violation = meshgate_sim::run(seed, false).err();
        let violation = violation.filter(|it| it.harm() != Harm::LostConnection);
        assert!(violation.is_none(), "{violation:?}: see `make explore ARGS='--trace {seed}'`");
    }
}

#[test]
fn nor_do_those_with_two_routers_on_a_subnet() {
    for seed in (FIRST_TWO_ROUTER_SEED..).take(200) {
        let violation = meshgate_sim::run(seed, false).err();
        let violation = violation.filter(|it| it.harm() != Harm::LostConnection);
        assert!(violation.is_none(), "{violation:?}: see `make explore ARGS='--trace {seed}'`");
    }
}

#[test]
fn no_nonce_repeats_and_no_replay_arrives_when_clocks_and_sequences_are_lost() {
    for seed in 0..40 {
        let violation = meshgate_sim::run_with_lost_clocks(seed).err();
        let violation =
            violation.filter(|it| matches!(it.check, "nonce" | "duplicate" | "loop" | "panic"));
        assert_eq!(violation, None, "seed {seed}");
    }
}

/// Each thread seeds its hash maps anew, so a core that depended on their order would differ.
#[test]
fn a_seed_repeats_its_run_exactly() {
    let twins = [0, 1].map(|_| std::thread::spawn(|| Vec::from_iter((0..20).map(run))));
    let [first, second] = twins.map(|twin| twin.join().unwrap_or_default());
    assert_eq!((first.len(), &first), (20, &second));
    assert_ne!(first[0].digest, first[1].digest);
}
