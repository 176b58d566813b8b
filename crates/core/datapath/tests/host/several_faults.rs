//! The first causes under "Lost after several faults" in the known issues. Each test has its control first.

use meshgate_testkit::expect_failure;

use crate::{displaced::shrink_table, world::*};

const ISSUE: &str = "lost-after-several-faults";

/// The guest goes on in a run that can name no parent, so its last table is kept for a child that never comes.
#[test]
fn the_table_of_an_ended_run_takes_no_room_from_the_next() {
    let opens_all = |earlier: usize| {
        let mut world = World::new();
        shrink_table(&mut world, 0, 1_024);
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
        (0..earlier).for_each(|_| _ = world.connect(vm, SERVER, TCP).unwrap());
        world.revert(vm, 0);
        world.send_rarp(vm);
        world.wait(2_000);
        (0..500).all(|_| world.connect(vm, SERVER, TCP).is_some())
    };
    assert!(opens_all(0));
    let has_room = opens_all(500);
    expect_failure(ISSUE, || assert!(has_room));
}

/// Without the table its answer opens a flow of its own, which only the egress rule allows.
#[test]
fn a_server_that_answers_before_its_late_table_needs_no_egress_rule_afterwards() {
    let goes_on = |answers_early: bool| {
        let mut world = World::new();
        let (server, client) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.0.6"));
        world.edit(|cloud| cloud.port(client).port_security = false);
        let stream = world.connect(client, "10.0.0.5:7000", UDP).unwrap();
        world.hosts[0].kill();
        world.move_to(server, 1);
        world.wait(1_000);
        assert!(!answers_early || world.server_speaks(&stream));
        world.restart(0, Disk::Kept);
        world.wait(2_000);
        world.edit(|cloud| cloud.delete(Cloud::EGRESS));
        world.server_speaks(&stream)
    };
    assert!(goes_on(false));
    let is_kept = goes_on(true);
    expect_failure(ISSUE, || assert!(is_kept));
}

#[test]
fn a_guest_whose_last_life_has_used_all_its_ports_opens_a_flow_without_the_store() {
    let opens = |earlier: usize| {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.store_down = true;
        (0..earlier).for_each(|_| _ = world.connect(vm, SERVER, UDP));
        world.boot(vm);
        world.connect(vm, SERVER, UDP).is_some()
    };
    assert!(opens(10));
    let has_port = opens(1_000);
    expect_failure(ISSUE, || assert!(has_port));
}
