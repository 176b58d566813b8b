//! A guest that runs on through a restore which binds its port to the host that it has left.

use meshgate_model::ObjectRef;

use crate::{
    late_config::{last_source, seen_as},
    patience::{RANDOM, restore, resume, talking, talking_from},
    world::*,
};

/// Whether a segment of a later connection from the same socket gets this one's translation.
pub fn trusts(world: &mut World, connection: &Connection) -> bool {
    let segment = Packet { kind: Kind::tcp("A", 8, 1), ..connection.request.clone() };
    world.send(connection.client, &segment).is_some()
}

#[test]
fn what_it_sends_just_after_the_restore_gets_no_translation_from_the_backups_host() {
    for (wait, is_late) in [(0, false), (500, false), (1_500, false), (0, true), (500, true)] {
        let (mut world, vm, _) = talking();
        let backup = world.cloud.clone();
        world.edit(|cloud| cloud.bind(vm, 1));
        resume(&mut world, vm, 1, 1);
        let request = world.packet(vm, SERVER, Kind::Udp);
        world.cut(0, is_late);
        restore(&mut world, &backup);
        world.wait(wait);
        world.arrived.clear();
        world.inject_at(1, vm, &request.bytes());
        world.settle();
        world.cut(0, false);
        world.wait(2_000);
        let first = last_source(&mut world);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.plug(vm, 1, false);
        world.wait(2_000);
        let later = seen_as(&mut world, vm, &request).unwrap();
        assert!(first.is_none_or(|it| it == later), "{later} was {first:?}: {wait} {is_late}");
    }
}

#[test]
fn a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections() {
    let (mut world, vm, all) = talking_from(RANDOM);
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    assert!(world.works(&all[0]));
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);
    assert!(all.iter().all(|it| world.works(it)));
}

/// A guest that has moved from host 0 to host 1, and a restore that takes that back.
pub fn moved_and_restored() -> (World, ObjectRef, Vec<Connection>) {
    let (mut world, vm, mut all) = talking_from(RANDOM);
    world.vm(1, "10.0.0.6");
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    all.push(world.connect(vm, SERVER, TCP).unwrap());
    restore(&mut world, &backup);
    world.wait(30_000);
    (world, vm, all)
}

#[test]
fn so_does_one_that_goes_to_any_host_and_on_from_there() {
    for host in 0..3 {
        let (mut world, vm, all) = moved_and_restored();
        if host > 0 {
            world.edit(|cloud| cloud.bind(vm, host));
        }
        resume(&mut world, vm, host, 2);
        world.restart(host, Disk::Kept);
        assert!(world.server_speaks(&all[0]), "{host}");
        assert!(!trusts(&mut world, &all[0]), "{host}");
        world.edit(|cloud| cloud.bind(vm, 3));
        resume(&mut world, vm, 3, 3);
        assert!(!trusts(&mut world, &all[0]), "{host}");
        assert!(all.iter().all(|it| world.works(it)), "{host}");
        assert!(trusts(&mut world, &all[0]), "the guest has shown that it goes on: {host}");
    }
}

#[test]
fn an_offered_flow_carries_no_other_connection_and_keeps_none_from_its_socket() {
    let (mut world, vm, all) = moved_and_restored();
    resume(&mut world, vm, 0, 2);
    let stray = Packet { kind: Kind::tcp("A", 9_000, 9_000), ..all[0].response.clone() };
    assert!(world.send(Party::Outside, &stray).is_none());
    let syn = Packet { kind: Kind::tcp("S", 99, 0), ..all[0].request.clone() };
    assert_ne!(seen_as(&mut world, vm, &syn).unwrap(), all[0].response.to);
}

/// Host 2 hears no relay. It learns as little if it has no port of the tenant left.
#[test]
fn even_if_its_last_host_is_not_told_where_the_port_is() {
    let (mut world, vm, all) = talking_from(RANDOM);
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 2));
    resume(&mut world, vm, 2, 1);
    world.cut(2, true);
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);
    meshgate_testkit::expect_failure("C40", || assert!(world.works(&all[0])));
}

/// A FIN that is out of order takes the place of the VM's own number.
#[test]
fn a_forged_fin_does_not_keep_a_connection_from_proving_itself() {
    let (mut world, vm, all) = talking();
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    let fin = Packet { kind: Kind::tcp("AF", 1_049_070, 90), ..all[0].response.clone() };
    assert!(world.send(Party::Outside, &fin).is_some());
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);
    assert!(!trusts(&mut world, &all[0]));
    assert!(world.client_speaks(&all[0]));
}
