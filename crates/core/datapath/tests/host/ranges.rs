//! A VM's NAT ranges through restores, and behind several routers.

use std::collections::BTreeSet;

use meshgate_model::{Epoch, Id, NatRange, Object, ObjectRef, RangeState, Version};

use crate::world::*;

#[test]
fn connections_on_a_range_that_a_restore_erased_go_on() {
    for is_down in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let backup = world.cloud.read(vm).clone();
        let all = [TCP, UDP].map(|it| [(); 200].map(|()| world.connect(vm, SERVER, it).unwrap()));
        if is_down {
            world.hosts[0].kill();
        }
        world.edit(|cloud| {
            *cloud.port(vm) = backup;
            cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(8), 0);
        });
        if is_down {
            world.restart(0, Disk::Kept);
        }
        world.wait(1_000);
        assert!(all.iter().flatten().all(|it| world.works(it)), "down: {is_down}");
    }
}

/// One like the first, with an interface at `address`.
fn add_router(cloud: &mut Cloud, address: &str) -> Id {
    let router = Object::Router(cloud.router(ROUTER).clone());
    let router = cloud.add(0, router);
    cloud.attach(0, router, address);
    router
}

/// Puts a newer router on the VM's subnet. Its default route stays with the first.
fn add_unused_router(world: &mut World, vm: ObjectRef, ports: u32) {
    world.edit(|cloud| {
        let router = add_router(cloud, "10.0.0.254");
        for state in [RangeState::Active, RangeState::Spare] {
            let range = NatRange { router, ..cloud.grant(ports, state) };
            cloud.detail(vm).ranges.push(range);
        }
    });
}

fn ports_on(world: &World, vm: ObjectRef, router: Id) -> usize {
    let own = world.cloud.ranges(vm).iter().filter(|range| range.router == router);
    own.map(|range| (range.first..=range.last).len()).sum()
}

#[test]
fn a_vm_grows_ahead_of_need_and_only_on_the_router_that_it_uses() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    add_unused_router(&mut world, vm, 4096);
    assert!((0..100).all(|_| world.connect(vm, SERVER, TCP).is_some()));
    assert_eq!(world.count("held"), 0, "growth came late");
    assert_eq!(ports_on(&world, vm, ROUTER), 256 + 64);
}

#[test]
fn a_term_brings_fresh_ports_whichever_routers_the_vm_has() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    add_unused_router(&mut world, vm, 64);
    let mut seen = BTreeSet::new();
    let mut opens = |world: &mut World| {
        let opened = Vec::from_iter((0..20).filter_map(|_| world.connect(vm, SERVER, TCP)));
        assert!(opened.iter().all(|it| seen.insert(it.response.to)), "a lost connection's port");
        opened.len()
    };
    assert_eq!(opens(&mut world), 20);
    world.store_down = true;
    for _ in 0..2 {
        world.restart(0, Disk::Empty);
        world.wait(2_000);
        assert_eq!(opens(&mut world), 0);
    }
    world.store_down = false;
    world.wait(5_000);
    assert_eq!(opens(&mut world), 20);
}

#[test]
fn a_vm_asks_for_ports_on_the_router_that_static_routes_lead_it_to() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let outer = world.edit(|cloud| {
        let outer = add_router(cloud, "10.0.2.254");
        cloud.route(ROUTER, "203.0.113.0/24", "10.0.2.254");
        cloud.route(outer, "10.0.0.0/24", "10.0.2.1");
        outer
    });
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.wait(60_000);
    assert!(world.works(&connection));
    assert_eq!([ROUTER, outer].map(|router| ports_on(&world, vm, router)), [128, 64]);
}

#[test]
fn a_range_that_was_lost_before_a_restore_is_not_asked_for() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    world.edit(|cloud| cloud.detail(vm).ranges[0] = cloud.grant(64, RangeState::Active));
    world.move_to(vm, 1);
    world.edit(|cloud| cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(8), 0));
    world.wait(1_000);
    assert!(world.is_dead(&connection));
}

#[test]
fn a_range_that_an_earlier_restore_took_for_good_is_not_asked_for() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, TCP).unwrap();
    for (epoch, store_down) in [(8, true), (9, false)] {
        world.store_down = store_down;
        world.edit(|cloud| {
            cloud.detail(vm).ranges[0] = cloud.grant(64, RangeState::Active);
            cloud.tenants.get_mut(&vm.tenant).unwrap().0 = Version::new(Epoch(epoch), 0);
        });
    }
    world.wait(1_000);
    assert!(world.is_dead(&connection));
}

#[test]
fn a_guest_that_is_unbound_and_bound_again_keeps_its_connections_and_opens_new_ones() {
    for (pause, host) in [(0, 0), (20_000, 0), (20_000, 1)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let all = [TCP, UDP].map(|it| world.connect(vm, SERVER, it).unwrap());
        world.edit(|cloud| {
            let last = cloud.port(vm).binding.take();
            cloud.detail(vm).previous.extend(last);
        });
        assert!(all.iter().all(|it| world.is_dead(it)));
        world.wait(pause);
        world.edit(|cloud| cloud.bind(vm, host));
        world.wait(1_000);
        assert!(all.iter().all(|it| world.works(it)), "{pause} ms, host {host}");
        assert!([TCP, UDP].into_iter().all(|it| world.connect(vm, SERVER, it).is_some()));
    }
}

/// Nothing is granted until the gateways have a restore on disk, which takes them about 1.5 s.
#[test]
fn a_vm_that_gets_no_range_at_first_has_one_a_second_after_it_could() {
    let mut world = World::new();
    world.store_down = true;
    let vm = world.edit(|cloud| {
        let vm = cloud.boot(1, 0, "10.0.0.5");
        cloud.detail(vm).ranges.clear();
        vm
    });
    world.wait(1_600);
    assert!(world.cloud.ranges(vm).is_empty());
    world.store_down = false;
    world.wait(1_000);
    assert!(!world.cloud.ranges(vm).is_empty());
}

#[test]
fn a_vm_takes_a_second_address_only_while_its_first_is_full_towards_that_server() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let home = world.edit(|cloud| {
        let other = cloud.grant(256, RangeState::Active);
        let ranges = &mut cloud.detail(vm).ranges;
        ranges[0].last = ranges[0].first + 7;
        ranges.push(meshgate_model::NatRange { address: ip("198.18.7.7").into(), ..other });
        ranges[0].address
    });
    for (protocol, server) in [(TCP, SERVER), (TCP, "203.0.113.9:81"), (UDP, SERVER)] {
        for number in 0..12 {
            let seen = world.connect(vm, server, protocol).unwrap().response.to;
            assert_eq!(home == *seen.ip(), number < 8, "{protocol:?} {server} {number}");
        }
    }
}
