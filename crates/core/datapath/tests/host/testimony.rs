//! What a rebooted host makes of witnesses that name what it has missed, and of forgers among them.

use meshgate_model::{Direction, Revocations, Version};

use crate::{
    witnesses::{
        GATE, delete_gate, delete_gate_as, forge_objections, host_on_old_disk, passes, put_gate,
        revoked_at, rotate, tell, version,
    },
    world::*,
};

#[test]
fn a_rule_that_a_witness_has_named_lets_in_nothing_from_a_stale_sender() {
    let mut world = World::new();
    let (_, stale) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    put_gate(&mut world, Direction::Egress);
    let old = world.hosts[0].copy_disk();
    world.cut(1, true);
    let revoked = delete_gate_as(&mut world, GATE);
    tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
    world.hosts[0].is_cut = true;
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    world.wait(3_000);
    let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, stale, to));
    assert_eq!(passed, [false, true]);
}

/// Host 0's keys are gone. Host 1 and the first gateway are as stale, and only the other gateway objects.
#[test]
fn false_signatures_do_not_crowd_out_a_true_objection() {
    let (mut world, [local, _]) = host_on_old_disk(&[], |world| {
        (world.hosts[1].is_cut, world.gateways[0].is_cut) = (true, true);
        rotate(world);
        delete_gate(world);
        Version::ZERO
    });
    world.network = Box::new(|it| (usize::from((it.from, it.to) != (0, HOSTS + 1)), false));
    for _ in 0..40 {
        world.capture.clear();
        world.wait(50);
        let asked = world.capture.iter().filter(|it| (it.from, it.to) == (0, HOSTS + 1));
        for question in Vec::from_iter(asked.filter(|it| it.bytes.len() > 88).cloned()) {
            let bytes = [b"M\xc7W1", &question.bytes[80..88], &[0xff; 88][..]].concat();
            (0..100).for_each(|_| {
                world.receive(Datagram { from: HOSTS + 1, to: 0, bytes: bytes.clone() })
            });
            world.receive(question);
        }
        world.settle();
        let packet = world.packet(local, "10.0.0.5:7", Kind::Udp);
        assert!(world.send(local, &packet).is_none());
    }
}

#[test]
fn and_they_stop_the_host_no_longer_than_they_come() {
    let (mut world, [local, _]) = host_on_old_disk(&[0, HOSTS, HOSTS + 1], |world| version(world));
    world.wait(100);
    (0..100).for_each(|_| forge_objections(&mut world, 0, 1));
    world.wait(1_000);
    assert!(passes(&mut world, local, "10.0.0.5:7"));
}
