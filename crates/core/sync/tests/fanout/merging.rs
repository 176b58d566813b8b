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
        assert!(progress(&rig).awaited.is_empty(), "a boot waits for a host that it does not need");
        rig.pass(40);
        revisions.push(rig.revision);
        assert!(Some(&progress(&rig).applied) >= revisions.iter().nth_back(20));
    }
    assert!(rig.agents[&BYSTANDER].batches - before <= 21, "more than one for each round");
}

#[test]
fn an_edit_takes_the_placement_along_and_one_over_the_budget_waits_only_for_the_round() {
    let mut rig = large_tenant();
    rig.write(TENANT, 100, Some(Object::Port(port(100, 2))));
    add_rule(&mut rig, 0);
    assert!((2..=HOSTS).all(|host| rig.current(TENANT).contains(&host)));
    (1..40).for_each(|n| add_rule(&mut rig, n));
    rig.write(TENANT, 101, Some(Object::Port(port(101, 2))));
    assert!(!rig.current(TENANT).contains(&BYSTANDER));
    rig.pass(220);
    assert_eq!(progress(&rig).applied, rig.revision);
}

#[test]
fn a_port_on_a_reused_address_waits_for_every_present_host_that_may_have_the_old_one() {
    for gap in (0..2_400).step_by(100) {
        let mut rig = large_tenant();
        rig.agents.get_mut(&BYSTANDER).unwrap().mute = true;
        rig.write(TENANT, 5, None);
        rig.pass(gap);
        rig.write(TENANT, 100, Some(Object::Port(port(5, 2))));
        let progress = rig.fanout.progress(&mut Presence::default(), rig.now);
        let is_present = progress.presence.contains(&(HostId(BYSTANDER), true));
        assert_eq!(progress.awaited.contains_key(&TENANT), is_present, "after {gap} ms");
    }
}

#[test]
fn a_storm_of_boots_is_not_left_for_an_edit_to_carry() {
    let mut rig = large_tenant();
    (100..200).for_each(|n| rig.write(TENANT, n, Some(Object::Port(port(n, 2)))));
    rig.pass(220);
    assert_eq!(progress(&rig).applied, rig.revision);
}
