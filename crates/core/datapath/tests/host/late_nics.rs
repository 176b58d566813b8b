//! A NIC that is attached to a running guest, so that no report says how it began.

use meshgate_model::{Id, Mac, Object, ObjectRef, Router};

use crate::world::*;

/// A new port on host 0, whose device has no run yet.
pub fn new_port(world: &mut World, address: &str) -> ObjectRef {
    world.hosts[0].hypervisor.lacks_hook = true;
    world.vm(0, address)
}

/// The guest speaks before the agent has found its run.
pub fn find_run(world: &mut World, vm: ObjectRef) {
    world.send_rarp(vm);
    world.rename(vm);
    world.send_rarp(vm);
    world.wait(1_000);
}

#[test]
fn a_device_gets_its_ports_server_only_from_config_that_is_newer_than_the_device() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let [old, new] = [1, 2].map(|it| Some(uuid::Uuid::from_u128(it)));
    world.edit(|cloud| cloud.detail(vm).server = old);
    world.wait(2_000);
    world.cut(0, true);
    world.edit(|cloud| cloud.detail(vm).server = new);
    world.replace_process_unreported(vm);
    for (is_cut, expected) in [(true, None), (false, new)] {
        world.cut(0, is_cut);
        world.wait(2_000);
        assert_eq!(world.hosts[0].host.as_ref().unwrap().server_of(vm), expected);
    }
}

#[test]
fn a_port_that_has_never_had_a_run_waits_for_no_dead_gateway() {
    let mut world = World::new();
    world.gateways[0].ignores_queries = true;
    let vm = new_port(&mut world, "10.0.0.5");
    find_run(&mut world, vm);
    assert!(world.connect(vm, SERVER, UDP).is_some());
}

#[test]
fn a_guest_that_sends_from_a_mac_of_its_own_gets_its_nat_back() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.port(vm).port_security = false);
    world.answers_probes = false;
    world.restart(0, Disk::Blank);
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 1, 0));
    let mut frame = world.frame(vm, &syn.bytes());
    frame[6..12].copy_from_slice(&Mac([2; 6]).0);
    world.send_frame(0, vm, frame);
    assert_eq!(world.arrival().map(|it| it.0), Some(Party::Outside));
}

#[test]
fn a_port_behind_two_routers_gets_its_first_range_after_a_loss_of_state() {
    for protocol in [TCP, UDP] {
        let (mut world, inner) = (World::new(), Id(50));
        let vm = world.edit(|cloud| {
            cloud.put(0, inner, Object::Router(Router { up: true, ..Router::default() }));
            cloud.add_network(0, 3, 1400);
            _ = ["10.0.3.1", "10.0.2.2"].map(|address| cloud.attach(0, inner, address));
            cloud.route(inner, "0.0.0.0/0", "10.0.2.1");
            cloud.route(ROUTER, "10.0.3.0/24", "10.0.2.2");
            let vm = cloud.boot(0, 0, "10.0.3.5");
            cloud.detail(vm).ranges.clear();
            vm
        });
        world.restart(0, Disk::Blank);
        let call = |_| {
            world.wait(1_000);
            world.connect(vm, SERVER, protocol).is_some()
        };
        assert!((0..3).any(call), "{protocol:?}");
    }
}

/// Bound to host 0, with a move to host 1 prepared.
fn add_moving_subport(world: &mut World, parent: ObjectRef) -> ObjectRef {
    world.edit(|cloud| {
        let subport = cloud.boot(0, 0, "10.0.1.5");
        cloud.runs_on.remove(&subport);
        cloud.prepare(subport, 1);
        cloud.detail(subport).trunk =
            Some(meshgate_model::TrunkMember { parent: parent.id, vlan: 7 });
        subport
    })
}

#[test]
fn a_subport_that_joins_between_a_move_and_its_activation_is_reached_on_the_new_host() {
    let mut world = World::new();
    let (parent, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.1.6"));
    world.edit(|cloud| cloud.prepare(parent, 1));
    world.migrate(parent, 1);
    world.send_rarp(parent);
    let subport = add_moving_subport(&mut world, parent);
    let call = world.packet(neighbour, "10.0.1.5:80", Kind::Udp);
    world.inject(neighbour, &call.bytes());
    world.settle();
    world.wait(600);
    assert_eq!(world.arrived.pop().map(|it| (it.0, it.1)), Some((subport.into(), 1)));
}

#[test]
fn a_subport_that_joins_while_its_guests_memory_is_copied_keeps_its_connections() {
    let mut world = World::new();
    let parent = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.prepare(parent, 1));
    world.start_incoming(parent, 1);
    let subport = add_moving_subport(&mut world, parent);
    let syn = world.packet(subport, SERVER, Kind::tcp("S", 1, 0));
    let seen = [0, 1].map(|host| {
        if host == 1 {
            world.enter_incoming(parent, 1);
            world.send_rarp(parent);
        }
        let frame = world.frame(subport, &syn.bytes());
        world.send_frame(host, subport, frame);
        world.arrival().map(|it| it.1.from)
    });
    assert!(seen[0].is_some() && seen[1] == seen[0], "{seen:?}");
}
