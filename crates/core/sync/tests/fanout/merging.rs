//! A large tenant's hosts are woken only as often as somebody needs it.

use meshgate_model::*;
use meshgate_sync::fanout::Presence;
use meshgate_wire::stream::Progress;

use crate::{
    TENANT, large_tenant,
    rig::{Rig, port},
};

const HOSTS: u64 = 50;
const BYSTANDER: u64 = 20;

fn add_rule(rig: &mut Rig, id: u64) {
    rig.write(TENANT, 1_000 + id, Some(Object::Rule(Rule::default())));
}

/// Fails if any agent counts as silent.
fn progress(rig: &Rig) -> Progress {
    let progress = rig.fanout.progress(&mut Presence::default(), rig.now);
    assert_eq!(progress.presence.len() as u64, HOSTS);
    progress
}

#[test]
fn placement_that_a_host_has_not_asked_for_reaches_it_merged_and_within_a_second() {
    let mut rig = large_tenant();
    let (before, mut revisions) = (rig.agents[&BYSTANDER].batches, Vec::new());
    for n in 0..100 {
        rig.write(TENANT, 100 + n, Some(Object::Port(port(100 + n, 2))));
        rig.pass(40);
        revisions.push(rig.revision);
        assert!(Some(&progress(&rig).applied) >= revisions.iter().nth_back(20));
    }
    assert!(rig.agents[&BYSTANDER].batches - before <= 21, "more than one for each round");
}

#[test]
fn an_edit_takes_the_placement_along_and_one_over_the_budget_waits_for_the_price_of_one_fan_out() {
    let mut rig = large_tenant();
    rig.write(TENANT, 100, Some(Object::Port(port(100, 2))));
    add_rule(&mut rig, 0);
    assert!((2..=HOSTS).all(|host| rig.current(TENANT).contains(&host)));
    (1..40).for_each(|n| add_rule(&mut rig, n));
    rig.write(TENANT, 101, Some(Object::Port(port(101, 2))));
    assert!(!rig.current(TENANT).contains(&BYSTANDER));
    rig.pass(20);
    assert!((2..=HOSTS).all(|host| rig.current(TENANT).contains(&host)));
}

#[test]
fn edits_at_any_rate_reach_all_hosts_within_two_ticks_and_wake_them_no_more_for_being_many() {
    for per_tick in [1, 2, 20] {
        let (mut rig, mut versions) = (large_tenant(), Vec::new());
        let before = rig.agents[&BYSTANDER].batches;
        for tick in 0..200 {
            (0..per_tick).for_each(|n| add_rule(&mut rig, tick * per_tick + n));
            versions.push(rig.versions[&TENANT]);
            rig.pass(20);
            let held = |n| rig.agents[&n].follower.held().get(&TENANT);
            assert!((2..=HOSTS).all(|n| held(n) >= versions.iter().nth_back(1)), "{per_tick}");
        }
        assert!(rig.agents[&BYSTANDER].batches - before <= 4 * 60, "{per_tick}");
    }
}

#[test]
fn a_revocation_does_not_wait_for_its_turn_in_a_storm_of_placement() {
    let mut rig = large_tenant();
    add_rule(&mut rig, 0);
    (100..600).for_each(|id| rig.write(TENANT, id, Some(Object::Port(port(id, 999)))));
    rig.agents.values_mut().for_each(|agent| agent.mute = true);
    rig.fanout.hurry(rig.revision, rig.now);
    rig.write(TENANT, 1_000, None);
    assert!((2..=HOSTS).all(|host| rig.current(TENANT).contains(&host)));
}

#[test]
fn a_storm_of_boots_is_not_left_for_an_edit_to_carry() {
    let mut rig = large_tenant();
    (100..200).for_each(|n| rig.write(TENANT, n, Some(Object::Port(port(n, 2)))));
    rig.pass(220);
    assert_eq!(rig.current(TENANT).len() as u64, HOSTS);
}

#[test]
fn a_bystander_confirms_twice_a_second_at_most_however_often_it_is_sent_something() {
    for are_edits in [false, true] {
        let mut rig = large_tenant();
        let before = rig.agents[&BYSTANDER].confirmations;
        for n in 0..250 {
            match are_edits {
                true => add_rule(&mut rig, n),
                false => rig.write(TENANT, 100 + n, Some(Object::Port(port(100 + n, 2)))),
            }
            rig.pass(20);
        }
        assert!((5..=10).contains(&(rig.agents[&BYSTANDER].confirmations - before)));
    }
}

#[test]
fn the_edits_of_many_large_tenants_share_their_rounds() {
    let (mut rig, tenants) = (Rig::new(200), (100..115).map(TenantId));
    // The first is on every host, and each other on a fifth of them.
    let hosts = |it: TenantId| (2..=200).filter(move |n| it.0 == 100 || n % 5 == it.0 % 5);
    for tenant in tenants.clone() {
        let ports = hosts(tenant).map(|n| (Id(n), Some(Object::Port(port(n, n)))));
        rig.write_together(tenant, ports.collect());
    }
    rig.pass(1000);
    let before = rig.agents[&BYSTANDER].batches;
    for tick in 0..100 {
        let last = rig.versions.clone();
        for tenant in tenants.clone() {
            rig.write(tenant, 1_000 + tick, Some(Object::Rule(Rule::default())));
        }
        // A real relay takes a while over a round.
        rig.is_stepped = true;
        rig.pass(20);
        rig.is_stepped = false;
        rig.pump();
        let has = |tenant, n| rig.agents[&n].follower.held().get(&tenant) >= last.get(&tenant);
        assert!(tenants.clone().all(|it| hosts(it).all(|n| has(it, n))));
    }
    assert!(rig.agents[&BYSTANDER].batches - before <= 2 * 65);
}

#[test]
fn a_revocation_does_not_wait_for_the_placement_that_is_saved_with_it() {
    let mut rig = large_tenant();
    add_rule(&mut rig, 0);
    let boots = (2_000..6_000).map(|n| (Id(n), Some(Object::Port(port(n, 999)))));
    rig.write_together(TENANT, boots.chain([(Id(1_000), None)]).collect());
    assert!((2..=HOSTS).all(|host| rig.current(TENANT).contains(&host)));
}
