//! The seeds that every commit must pass. `make explore` runs many more.
#![allow(clippy::panic, reason = "tests")]

use std::{ops::Range, panic::resume_unwind, thread};

use meshgate_sim::{Coverage, FIRST_CLOCKED_SEED, Harm, Kind, Summary, Violation};

const SEEDS: u64 = 300;
const FOCUSED_SEEDS: u64 = 1_800;
const SEEDS_OF_OTHER_KINDS: u64 = 100;
const CLOCKED_SEEDS: usize = 20;
const THREADS: usize = 10;

fn run(seed: u64) -> Summary {
    meshgate_sim::run(seed, false).unwrap_or_else(|violation| {
        panic!("seed {seed}: {violation}\nTo see it happen: make explore ARGS='--trace {seed}'")
    })
}

#[test]
fn a_fixed_set_keeps_every_promise_and_reaches_the_hard_cases() {
    let mut coverage = Coverage::default();
    let lost = sweep_into(&mut coverage, Kind::Ordinary, SEEDS);
    assert!(lost.is_empty(), "{lost:?} lose a connection: see `make explore ARGS='--trace SEED'`");
    for case in [
        "public address passed to another tenant",
        "NAT range granted again",
        "packet for a port's next VM",
        "packet for an address's next tenant",
        "packet on a detour",
        "packet passed on by an old host",
        "fault: agent killed, disk lost",
        "fault: config disk full, read-only or stalled",
        "fault: restore",
        "write: unknown",
        "write: answer replayed",
        "audit: packets of old connections",
        "audit: packets of recovered connections",
        "clock restarted",
        "guest booted afresh",
        "audit: new connections",
        "audit: unrecorded move",
        "audit: a reboot beside a dead relay",
        "migration: stray frame on the new host",
        "migration: guest back on the old host",
        "guest: reuses sockets",
        "guest: repeats a SYN that its server has had",
        "guest: reboots on its device",
        "guest: reboots on a new device",
        "guest: late RARP",
        "guest: boots just before an audit",
        "audit: excused, no name or no term",
        "guest: RARP without a move",
        "fault: stragglers",
        "fault: full links",
        "fault: backlog",
        "fault: slow link",
        "packet under a rotated key",
        "packet of a dated session",
    ] {
        assert!(coverage.get(case) >= 10, "too few runs reach `{case}`:\n{coverage}");
    }
}

/// These may lose a connection now and then, since a flow is dropped when two faults hide its translation,
/// but none may give a wrong answer.
fn sweep(kind: Kind, seeds: u64) -> Coverage {
    let mut coverage = Coverage::default();
    let lost = sweep_into(&mut coverage, kind, seeds);
    assert!(lost.len() as u64 <= kind.most_lost(seeds), "too many lose a connection: {lost:?}");
    coverage
}

/// Returns the seeds that lose a connection which has met no restore.
fn sweep_into(coverage: &mut Coverage, kind: Kind, seeds: u64) -> Vec<u64> {
    let (mut lost, mut restored) = (Vec::new(), Vec::new());
    for (seed, result) in run_side_by_side(kind.first_seed()..kind.first_seed() + seeds) {
        match result {
            Ok(summary) => coverage.merge(&summary.coverage),
            Err(violation) if violation.harm() == Harm::LostConnection => lost.push(seed),
            Err(violation) if violation.harm() == Harm::LostInRestore => restored.push(seed),
            Err(violation) => panic!("{violation}: see `make explore ARGS='--trace {seed}'`"),
        }
    }
    let most = Kind::most_lost_in_restores(seeds);
    assert!(restored.len() as u64 <= most, "too many lose one in a restore: {restored:?}");
    lost
}

fn run_side_by_side(seeds: Range<u64>) -> Vec<(u64, Result<Summary, Violation>)> {
    let seeds = Vec::from_iter(seeds);
    let run_each =
        |part: &[u64]| Vec::from_iter(part.iter().map(|&it| (it, meshgate_sim::run(it, false))));
    thread::scope(|scope| {
        let parts = seeds.chunks(seeds.len().div_ceil(THREADS));
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || run_each(part))));
        threads
            .into_iter()
            .flat_map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

/// The seed may lose a connection.
fn run_into(coverage: &mut Coverage, seed: u64) {
    match meshgate_sim::run(seed, false) {
        Ok(summary) => coverage.merge(&summary.coverage),
        Err(it) if matches!(it.harm(), Harm::LostConnection | Harm::LostInRestore) => {}
        Err(it) => panic!("{it}: see `make explore ARGS='--trace {seed}'`"),
    }
}

#[test]
fn focused_seeds_give_no_wrong_answer() {
    let rare = [
        "audit: datagrams after the longest wait",
        "audit: a reboot while every relay runs",
        "guest: migrates again after a fall back",
    ];
    let mut coverage = sweep(Kind::Focused, FOCUSED_SEEDS);
    reach(&rare, &mut coverage, Kind::Focused, FOCUSED_SEEDS);
}

/// Any change to a core draws other runs, so a rare case may take up to six times as many seeds again.
fn reach(rare: &[&'static str], coverage: &mut Coverage, kind: Kind, seeds: u64) {
    let mut further = (kind.first_seed() + seeds..).take(6 * seeds as usize);
    while rare.iter().any(|case| coverage.get(case) < 10)
        && let Some(seed) = further.next()
    {
        run_into(coverage, seed);
    }
    for case in rare {
        assert!(coverage.get(case) >= 10, "too few runs reach `{case}`:\n{coverage}");
    }
}

#[test]
fn seeds_of_the_other_kinds_give_no_wrong_answer() {
    let mut coverage = Coverage::default();
    for &kind in
        <Kind as clap::ValueEnum>::value_variants().iter().filter(|&&it| it > Kind::TwoRouters)
    {
        coverage.merge(&sweep(kind, SEEDS_OF_OTHER_KINDS));
    }
    let [picked, drawn] = ["is picked", "wins a fair draw"]
        .map(|it| coverage.get(&format!("balancer: the heaviest member {it}")));
    let is_fair = drawn >= 400 && picked.abs_diff(drawn) <= 4 * drawn.isqrt();
    assert!(is_fair, "the heaviest members got {picked} connections, and should get about {drawn}");
    reach(
        &["IPv6: packet for a prefix's next tenant"],
        &mut coverage,
        Kind::DualStack,
        SEEDS_OF_OTHER_KINDS,
    );
    for case in [
        "fault: lagging streams",
        "guest: runs on without its binding",
        "audit: broadcasts",
        "audit: virtual IPs",
        "virtual IP: a silent master is left",
        "audit: new balanced connections",
        "balancer: packet delivered",
        "balancer: a pick has a weight",
        "balancer: a pick is healthy",
        "balancer: a pick for datagrams is healthy",
        "balancer: a VM's datagram keeps its member",
        "balancer: the outside's datagram keeps its member",
        "balancer: a listener is at its limit",
        "paths: routed reply",
        "paths: forwarded reply",
        "IPv6: prefix passed to another tenant",
        "IPv6: packet between tenants",
        "sharing: a share is taken away",
        "sharing: a guest has its project's rules",
        "sharing: public address passed to a guest",
        "sharing: packet for a guest, by a public address",
        "borders: an address passes to another project",
        "borders: the owner announces another project's former address",
        "borders: packet for a deleted port",
        "audit: packets of old public IPv6 connections",
    ] {
        assert!(coverage.get(case) >= 10, "too few runs reach `{case}`:\n{coverage}");
    }
}

/// Most of these have a restore or two while gateways are away.
#[test]
fn seeds_whose_restores_skip_epochs_give_no_wrong_answer() {
    let mut coverage = Coverage::default();
    for kind in <Kind as clap::ValueEnum>::value_variants() {
        for seed in (kind.first_seed() + FIRST_CLOCKED_SEED..).take(CLOCKED_SEEDS) {
            run_into(&mut coverage, seed);
        }
    }
    assert!(coverage.get("fault: restore") >= 100, "too few restores:\n{coverage}");
}

#[test]
fn seeds_with_two_routers_on_a_subnet_give_no_wrong_answer() {
    sweep(Kind::TwoRouters, 200);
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

#[test]
fn tenants_whose_ports_have_the_same_ids_stay_apart() {
    for seed in 0..20 {
        let violation = meshgate_sim::run_with_same_ids(seed).err();
        assert_eq!(violation.filter(|it| it.harm() == Harm::WrongAnswer), None, "seed {seed}");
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

#[test]
fn a_stale_new_host_gets_the_objection_to_a_call_from_its_guests_old_host() {
    run(9_000_023_000_882);
}

#[test]
fn the_outside_takes_over_a_flow_of_datagrams_whose_peers_prefix_has_changed_tenants() {
    run(8_000_023_000_606);
}

/// Each fills a listener with handshakes that its members' guests have not taken: one has moved, one has two members, and one is on a used socket.
#[test]
fn a_syn_that_a_members_host_has_delivered_counts_toward_the_limit() {
    for seed in [7_000_009_600_121, 7_000_010_000_814, 7_000_010_000_969] {
        run(seed);
    }
}

fn expect_to_fail(seed: u64, bug: &str) {
    let violation = meshgate_sim::run(seed, false).err();
    meshgate_testkit::expect_failure(bug, || assert_eq!(violation.map(|it| it.check), None));
}

#[test]
fn a_syn_that_is_repeated_just_after_a_move_keeps_its_public_port() {
    run(5_000_023_000_125);
}

#[test]
fn no_new_connection_gets_a_lost_ones_public_port_after_a_restore() {
    run_into(&mut Coverage::default(), 7_000_024_000_087);
}

#[test]
fn balanced_datagrams_keep_their_member_through_several_faults() {
    for seed in [
        7_000_024_000_208,
        7_000_024_003_706,
        7_000_024_004_374,
        7_000_024_004_564,
        7_000_024_005_901,
        7_000_024_006_465,
        7_000_024_008_135,
    ] {
        run_into(&mut Coverage::default(), seed);
    }
}

#[test]
fn an_answer_to_the_outside_leaves_from_the_address_that_was_called() {
    for seed in [6_000_024_004_694, 5_000_024_006_253] {
        run_into(&mut Coverage::default(), seed);
    }
}

#[test]
fn an_ordinary_seed_loses_no_connection_to_its_faults() {
    expect_to_fail(24_000_353, "lost-after-several-faults");
}
