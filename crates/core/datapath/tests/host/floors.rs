//! A host below its tenant's floor is cut off from current agents. Until the floor rises, each end judges only its own port.

use meshgate_datapath::DropReason;
use meshgate_model::{Id, Object, ObjectRef, Rule};
use meshgate_wire::stream::Wanted;

use crate::world::*;

/// A VM on a current host, one on host 0, and a connection for each way to and from the latter.
fn site(protocol: Protocol) -> (World, [ObjectRef; 2], Vec<Connection>) {
    let mut world = World::new();
    let (current, stale) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.edit(|cloud| cloud.float(stale, "198.19.0.1"));
    let open = connect(&mut world, [current, stale], protocol).into_iter().flatten().collect();
    (world, [current, stale], open)
}

fn connect(
    world: &mut World,
    [current, stale]: [ObjectRef; 2],
    protocol: Protocol,
) -> [Option<Connection>; 4] {
    let calls: [(Party, _); 4] = [
        (current.into(), "10.0.0.6:7"),
        (stale.into(), "10.0.0.5:7"),
        (Party::Outside, "198.19.0.1:7"),
        (stale.into(), SERVER),
    ];
    calls.map(|(from, to)| world.connect(from, to, protocol))
}

/// Deletes a rule that no port has.
pub fn revoke(world: &mut World) {
    let rule = Object::Rule(Rule { group: Id(9), ..Rule::default() });
    let rule = world.edit(|cloud| cloud.add(0, rule));
    world.edit(|cloud| cloud.delete(rule));
}

#[test]
fn hosts_that_differ_only_above_the_floor_keep_and_open_every_connection() {
    for protocol in [TCP, UDP] {
        let (mut world, vms, open) = site(protocol);
        revoke(&mut world);
        world.cloud.is_in_grace = true;
        world.cut(0, true);
        revoke(&mut world);
        world.store_down = true;
        for _ in 0..3 {
            assert!(open.len() == 4 && open.iter().all(|it| world.works(it)), "{protocol:?}");
            assert!(connect(&mut world, vms, protocol).iter().all(Option::is_some));
            world.wait(10_000);
        }
    }
}

#[test]
fn a_host_below_the_floor_exchanges_nothing_until_it_has_caught_up() {
    for protocol in [TCP, UDP] {
        let (mut world, vms, open) = site(protocol);
        world.cut(0, true);
        revoke(&mut world);
        for connection in &open {
            assert!(!world.client_speaks(connection) && !world.server_speaks(connection));
        }
        assert!(connect(&mut world, vms, protocol).iter().all(Option::is_none));
        assert!(world.drops(DropReason::BelowFloor) > 0);
        world.wait(1_000);
        world.cut(0, false);
        assert!(open.iter().all(|it| world.works(it)), "{protocol:?}");
    }
}

#[test]
fn a_sender_below_the_floor_is_told_by_hosts_and_by_gateways() {
    for to in ["10.0.0.5:7", SERVER] {
        let (mut world, [_, stale], _) = site(UDP);
        world.cut(0, true);
        revoke(&mut world);
        world.wants.clear();
        assert!(world.connect(stale, to, UDP).is_none());
        let is_version = |it: &Wanted| matches!(it, Wanted::Version(_));
        assert!(world.wants.iter().any(|it| it.0 == 0 && is_version(&it.1.what)), "{to}");
    }
}

#[test]
fn a_one_way_stream_needs_its_senders_whole_version_only_until_its_receiver_has_answered_that() {
    let (mut world, _, open) = site(UDP);
    revoke(&mut world);
    for objects in [true, false] {
        world.capture.clear();
        assert!(world.client_speaks(&open[0]));
        let data = world.capture.iter().find(|it| it.is_data()).unwrap();
        assert_eq!(data.open().0.objection.is_some(), objects);
    }
}

/// Release 0.4.0 obeys no other objection for a flow that it has.
#[test]
fn a_stream_that_was_never_answered_needs_its_senders_whole_version() {
    let (mut world, [current, _], _) = site(UDP);
    let datagram = world.packet(current, "10.0.0.6:514", Kind::Udp);
    assert!(world.send(current, &datagram).is_some());
    world.cut(0, true);
    revoke(&mut world);
    world.capture.clear();
    assert_eq!(world.send(current, &datagram), None);
    let data = world.capture.iter().find(|it| it.is_data()).unwrap();
    assert_eq!(data.open().0.objection, Some(meshgate_wire::tunnel::Objection::Wholly));
}
