//! A guest that comes after its binding, when its old host has fallen silent. TCP waits for that host.

use meshgate_model::ObjectRef;

use crate::{
    late_config::seen_as,
    patience::{resume, talking},
    world::*,
};

/// The guest comes to host 1, and may go on to host 2, before host 0 answers.
fn come_late(world: &mut World, vm: ObjectRef, last: usize, meanwhile: impl Fn(&mut World)) {
    world.bind_unconfirmed(vm, 1, 2_000);
    world.hosts[0].kill();
    resume(world, vm, 1);
    meanwhile(world);
    if last == 1 {
        world.restart(1, Disk::Kept);
    } else {
        world.edit(|cloud| cloud.bind(vm, last));
        resume(world, vm, last);
    }
    world.restart(0, Disk::Kept);
    world.wait(1_100);
}

/// Each end repeats its oldest unacknowledged segment, which is that far behind what the flow has seen.
#[test]
fn a_bulk_transfer_goes_on_however_much_it_has_lost() {
    for (lost, last) in [(1_000, 1), (2_000, 2), (17_000_000, 1)] {
        let (mut world, vm, all) = talking();
        let Connection { request, response, .. } = &all[0];
        let full = |packet: &Packet, sequence, acknowledgement| Packet {
            kind: Kind::tcp("A", sequence, acknowledgement),
            data: vec![1; 1_000],
            ..packet.clone()
        };
        for at in (0..lost).step_by(1_000) {
            world.send(vm, &full(request, 110 + at, 500)).unwrap();
        }
        come_late(&mut world, vm, last, |world| assert!(world.is_dead(&all[0])));
        assert!(world.send(Party::Outside, &full(response, 500, 110)).is_some());
        assert_eq!(seen_as(&mut world, vm, &full(request, 110, 500)), Some(response.to));
    }
}

/// The SYN may have had data, as with TCP Fast Open, and the numbers may wrap.
#[test]
fn a_handshake_that_is_under_way_ends_on_its_port() {
    for first in [99, 0x7fff_fff0_u32, u32::MAX] {
        for (sent, taken) in [(0, 0), (50, 0), (50, 50)] {
            for (is_answered, last) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
                let (mut world, vm, _) = talking();
                let syn = world.packet(vm, SERVER, Kind::tcp("S", first, 0));
                let (_, seen) =
                    world.send(vm, &Packet { data: vec![1; sent], ..syn.clone() }).unwrap();
                let next = first.wrapping_add(1 + taken);
                let answer = seen.reply(Kind::tcp("SA", u32::MAX, next));
                assert!(!is_answered || world.send(Party::Outside, &answer).is_some());
                come_late(&mut world, vm, last, |_| ());
                let case = (first, sent, taken, is_answered, last);
                assert_eq!(seen_as(&mut world, vm, &syn), Some(seen.from), "{case:?}");
                assert!(world.send(Party::Outside, &answer).is_some(), "{case:?}");
                let request = Packet { kind: Kind::tcp("A", next, 0), ..syn };
                assert_eq!(seen_as(&mut world, vm, &request), Some(seen.from), "{case:?}");
            }
        }
    }
}

#[test]
fn a_socket_that_is_connected_anew_meanwhile_keeps_its_new_translation() {
    for last in [1, 2] {
        let (mut world, vm, all) = talking();
        let (syn, live) = (
            Packet { kind: Kind::tcp("S", 99, 0), ..all[0].request.clone() },
            std::cell::Cell::new(None),
        );
        come_late(&mut world, vm, last, |world| live.set(seen_as(world, vm, &syn)));
        assert_ne!(live.get().unwrap(), all[0].response.to);
        assert!(!world.server_speaks(&all[0]));
        assert_eq!(seen_as(&mut world, vm, &syn), live.get());
    }
}
