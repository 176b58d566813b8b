//! The sender of a segment is told when its connection is lost, and never while its state may only be late.

use meshgate_model::ObjectRef;
use meshgate_testkit::{as_ipv6, ethernet_frame};

use crate::{
    broadcast::network,
    virtual_ips::{announce, reserve},
    world::*,
};

const PUBLIC: &str = "198.19.0.9:80";

/// Sends a segment as often as TCP does in 3 s. Returns whether its sender has got a reset that it would take.
#[track_caller]
pub fn is_reset(world: &mut World, from: Party, segment: &Packet) -> bool {
    [0, 200, 400, 800, 1_600].into_iter().any(|gap| {
        world.wait(gap);
        let Some((to, got)) = world.send(from, segment) else { return false };
        assert!(to == from && is_reset_for(&got, segment), "{to:?} got {got:?}");
        true
    })
}

fn evacuate(world: &mut World, vm: ObjectRef, host: usize) {
    world.hosts[world.cloud.runs_on[&vm]].kill();
    world.cloud.bind(vm, host);
    world.power_on(vm);
    world.publish();
    world.discover(vm);
    world.wait(1_000);
}

#[test]
fn every_client_of_an_evacuated_server_is_reset() {
    let (mut world, [server, neighbour, local]) = network([0, 1, 2]);
    let [routed, hairpinned] = ["10.0.1.5", "10.0.1.6"].map(|it| world.vm(3, it));
    world.edit(|cloud| cloud.float(server, "198.19.0.9"));
    let private = [neighbour, local, routed].map(|it| (it.into(), "10.0.0.5:80"));
    let calls = private.into_iter().chain([(Party::Outside, PUBLIC), (hairpinned.into(), PUBLIC)]);
    let all = Vec::from_iter(calls.map(|(from, to)| world.connect(from, to, TCP).unwrap()));
    evacuate(&mut world, server, 2);
    for Connection { client, request, .. } in &all {
        assert!(is_reset(&mut world, *client, request), "{client:?}");
    }
}

#[test]
fn a_segment_that_the_rules_refuse_or_that_comes_once_gets_no_reset() {
    let (mut world, [server, client]) = network([0, 1]);
    let all = [0; 2].map(|_| world.connect(client, "10.0.0.5:80", TCP).unwrap());
    evacuate(&mut world, server, 2);
    assert_eq!(world.send(client, &all[0].request), None);
    world.wait(5_000);
    assert_eq!(world.arrival(), None);
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert!(!is_reset(&mut world, client.into(), &all[1].request));
    for flags in ["AR", "SA", "F"] {
        let segment = world.packet(client, SERVER, Kind::tcp(flags, 1, 2));
        assert!(!is_reset(&mut world, client.into(), &segment), "{flags}");
    }
}

#[test]
fn a_guest_whose_host_has_lost_its_table_is_reset_once_the_store_has_spoken() {
    let (mut world, [vm, _]) = network([0, 1]);
    let all = [SERVER, "10.0.0.6:80"].map(|to| world.connect(vm, to, TCP).unwrap());
    world.store_down = true;
    world.restart(0, Disk::Blank);
    assert!(all.iter().all(|it| !is_reset(&mut world, vm.into(), &it.request)));
    world.store_down = false;
    world.wait(3_000);
    assert!(all.iter().all(|it| is_reset(&mut world, vm.into(), &it.request)));
}

#[test]
fn connections_that_wait_for_a_silent_hosts_table_are_not_reset_and_go_on() {
    let (mut world, [vm, _]) = network([0, 1]);
    world.edit(|cloud| cloud.float(vm, "198.19.0.9"));
    let calls = [(vm.into(), SERVER), (vm.into(), "10.0.0.6:80"), (Party::Outside, PUBLIC)];
    let all = calls.map(|(from, to)| world.connect(from, to, TCP).unwrap());
    world.keeps_sources = true;
    world.hosts[0].pause();
    world.move_to(vm, 2);
    world.wait(10_000);
    for it in &all {
        assert!(!is_reset(&mut world, it.client, &it.request));
        assert!(!is_reset(&mut world, it.server, &it.response));
    }
    world.hosts[0].resume(world.now);
    world.publish();
    world.wait(3_000);
    assert!(all.iter().all(|it| world.works(it)));
}

#[test]
fn a_stale_host_resets_no_connection_of_its_floating_ips_next_vm() {
    let (mut world, [old, new]) = network([0, 1]);
    world.edit(|cloud| cloud.float(old, "198.19.0.9"));
    world.cut(0, true);
    let stale = world.gateways.len() - 1;
    world.gateways[stale].is_cut = true;
    world.edit(|cloud| {
        cloud.detail(old).floating.clear();
        cloud.float(new, "198.19.0.9");
    });
    world.gateways[stale].is_dead = true;
    world.wait(2_000);
    let connection = world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    world.gateways[stale].is_dead = false;
    assert!(!is_reset(&mut world, Party::Outside, &connection.request));
    assert!(world.drops(meshgate_datapath::DropReason::NoFlow) > 0);
}

/// Simulator seed 7000010004856.
#[test]
fn a_client_is_not_reset_while_its_floating_ip_is_away_for_a_moment() {
    let (mut world, [first, second]) = network([0, 1]);
    world.edit(|cloud| cloud.float(first, "198.19.0.9"));
    let connection = world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    let pass_on = |world: &mut World, from, to| {
        world.edit(|cloud| {
            cloud.detail(from).floating.clear();
            cloud.float(to, "198.19.0.9");
        });
    };
    pass_on(&mut world, first, second);
    let was_reset = is_reset(&mut world, Party::Outside, &connection.request);
    pass_on(&mut world, second, first);
    assert!(world.works(&connection));
    meshgate_testkit::expect_failure("a-floating-ip-that-comes-back", || assert!(!was_reset));
}

#[test]
fn clients_of_a_virtual_ips_last_holder_are_reset() {
    let (mut world, [first, second, _]) = network([0, 1, 2]);
    let client = world.vm(3, "10.0.1.5");
    reserve(&mut world, "10.0.0.100", "198.19.0.9");
    [first, second].into_iter().for_each(|vm| world.add_pair(vm, "10.0.0.100/32", None));
    let calls = [(client.into(), "10.0.0.100:80"), (Party::Outside, PUBLIC)];
    let [inner, outer] = calls.map(|(from, to)| world.connect(from, to, TCP).unwrap());
    world.store_down = true;
    let mac = world.mac(second);
    announce(&mut world, second, "10.0.0.100", mac);
    assert!(is_reset(&mut world, inner.client, &inner.request));
    world.store_down = false;
    assert!(is_reset(&mut world, outer.client, &outer.request));
}

#[test]
fn a_connection_outlasts_a_moment_without_its_route() {
    let (mut world, [_]) = network([0]);
    let (middlebox, client) = (world.vm(1, "10.0.0.9"), world.vm(2, "10.0.1.5"));
    world.add_pair(middlebox, "0.0.0.0/0", None);
    world.edit(|cloud| cloud.route(ROUTER, "172.16.0.0/16", "10.0.0.9"));
    let connection = world.connect(client, "172.16.0.1:80", TCP).unwrap();
    world.edit(|cloud| cloud.router(ROUTER).routes.clear());
    assert!(!is_reset(&mut world, client.into(), &connection.request));
    world.edit(|cloud| cloud.route(ROUTER, "172.16.0.0/16", "10.0.0.9"));
    assert!(world.works(&connection));
}

#[test]
fn a_machine_on_the_wire_is_reset_in_either_family() {
    let mut world = World::with_wire();
    let vm = world.vm_of(None, 0, "10.0.0.5");
    let ends = ["10.0.0.77:999", "10.0.0.5:80"].map(|it| it.parse().unwrap());
    let segment = Packet::new(ends[0], ends[1], Kind::tcp("A", 1, 2)).bytes();
    for (packet, flags_at) in [(as_ipv6(&segment), 67), (segment, 47)] {
        let frame = ethernet_frame(MACHINE, world.mac(vm), &packet);
        for _ in 0..2 {
            world.wait(2_000);
            assert_eq!(world.emit_on_wire(&frame), []);
        }
        let [(_, reset)] = &world.wire[..] else { panic!("{:?}", world.wire) };
        assert_eq!((&reset[..6], reset[flags_at]), (&MACHINE.0[..], 4));
    }
}

#[test]
fn a_port_sends_a_thousand_resets_a_second_and_takes_none_from_another() {
    let (mut world, [busy, quiet]) = network([0, 0]);
    let stray = |world: &mut World, vm| world.packet(vm, SERVER, Kind::tcp("A", 1, 2));
    let all = Vec::from_iter((0..1_500).map(|_| stray(&mut world, busy)));
    let mut round = |gap| {
        world.wait(gap);
        all.iter().filter(|it| world.send(busy, it).is_some()).count()
    };
    assert_eq!([round(0), round(200)], [0, 1_000]);
    let segment = stray(&mut world, quiet);
    assert!(is_reset(&mut world, quiet.into(), &segment));
}

#[test]
fn a_connection_that_the_rules_admit_goes_on_when_its_port_gets_port_security() {
    let (mut world, [server, client]) = network([0, 1]);
    world.edit(|cloud| cloud.port(server).port_security = false);
    let open = world.connect(client, "10.0.0.5:80", TCP).unwrap();
    world.edit(|cloud| cloud.port(server).port_security = true);
    let goes_on = world.works(&open);
    meshgate_testkit::expect_failure("turning-port-security-on-resets-connections", || {
        assert!(goes_on);
    });
}

#[test]
fn a_connection_whose_nat_ports_are_gone_for_good_is_reset() {
    let (mut world, [vm, _]) = network([0, 1]);
    let open = world.connect(vm, SERVER, TCP).unwrap();
    let others = world.cloud.grant(64, meshgate_model::RangeState::Active);
    world.edit(|cloud| cloud.detail(vm).ranges = vec![others]);
    assert!(world.connect(vm, SERVER, TCP).is_some());
    let is_reset = is_reset(&mut world, vm.into(), &open.request);
    meshgate_testkit::expect_failure("a-connection-without-its-nat-ports-hangs", || {
        assert!(is_reset);
    });
}
