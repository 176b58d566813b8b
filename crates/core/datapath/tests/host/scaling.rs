//! No packet and no small batch does work in proportion to its tenant.
//!
//! Thousands of hosts get the same batch in the same moment, so such work stalls them all together. A feature
//! adds a function to [`CASES`], and to [`grow`] whatever a large tenant has many of.

use std::net::IpAddr;

use meshgate_model::{AddressGroup, Direction, Id, Member, Object, ObjectRef, Remote, Rule};
use meshgate_testkit::{assert_work_is_flat, measure};

use crate::{
    balancers::add_balancer,
    broadcast::{group_frame, receivers_of},
    forwarding::arp,
    world::*,
};

/// They run in this order in one world. Each gets three VMs that have talked, on hosts 0, 1 and 2.
const CASES: &[fn(&mut World, [ObjectRef; 3])] =
    &[packets, rules, routes, placement, segments, crate::names::costs, balancers];

#[test]
fn no_packet_and_no_small_batch_costs_more_in_a_larger_tenant() {
    // Still smaller tables are read without their index, which takes fewer instructions.
    assert_work_is_flat([200, 1_000], |size| {
        let mut world = World::new();
        world.edit(|cloud| grow(cloud, size));
        let vms = [(0, "10.0.0.5"), (1, "10.0.0.6"), (2, "10.0.1.5")];
        let vms = world.edit(|cloud| vms.map(|(host, address)| cloud.boot(0, host, address)));
        CASES.iter().for_each(|case| case(&mut world, vms));
    });
}

/// Gives the first tenant so many VMs on hosts that do not run here. Every ten have a network, a group and a rule.
fn grow(cloud: &mut Cloud, vms: usize) {
    for nth in 0..vms {
        let (network, group) = (10 + nth / 10, Id(5_000 + nth as u64 / 10));
        if nth % 10 == 0 {
            cloud.add_network(0, network as u8, 1400);
            cloud.attach(0, ROUTER, &format!("10.0.{network}.1"));
            cloud.add(0, Object::Rule(Rule { group, ..Rule::default() }));
        }
        // The pool is small, so they all share its first addresses.
        cloud.granted = 0;
        let vm = cloud.boot(0, 10 + nth / 8, &format!("10.0.{network}.{}", 10 + nth % 10));
        cloud.runs_on.remove(&vm);
        cloud.port(vm).groups = [GROUP, group][..].into();
        for range in &mut cloud.detail(vm).ranges {
            range.first = 8_192 + 32 * nth as u16;
            range.last = range.first + 31;
        }
    }
}

fn call(world: &mut World, name: &str, from: impl Into<Party>, to: &str) -> Connection {
    measure(name, || world.connect(from, to, TCP)).expect(name)
}

#[test]
fn a_packet_costs_the_same_with_an_address_group_of_10_or_10_000() {
    assert_work_is_flat([10, 10_000], |size| {
        let mut world = World::new();
        let [client, stranger, _] = [(0, "10.0.0.5"), (0, "10.0.0.4"), (1, "10.0.0.6")]
            .map(|(host, address)| world.vm(host, address));
        let prefixes = (0..size as u32)
            .map(|n| IpAddr::from((0x0a00_0005 + 7 * n).to_be_bytes()).into())
            .collect();
        world.edit(|cloud| {
            let group = AddressGroup { prefixes, ..AddressGroup::default() };
            let remote = Remote::Addresses(cloud.add(0, Object::AddressGroup(group)));
            cloud.put(
                0,
                Cloud::INGRESS,
                Object::Rule(Rule { group: GROUP, remote, ..Rule::default() }),
            );
        });
        call(&mut world, "a listed caller", client, "10.0.0.6:80");
        assert!(measure("another", || world.connect(stranger, "10.0.0.6:80", UDP)).is_none());
    });
}

#[test]
fn a_vms_move_and_boot_cost_the_same_however_many_flows_its_neighbour_has() {
    assert_work_is_flat([100, 3_000], |size| {
        let mut world = World::new();
        let [vm, busy, _] = [(0, "10.0.0.4"), (0, "10.0.0.5"), (2, "10.0.0.6")]
            .map(|(host, address)| world.vm(host, address));
        let open = world.connect(vm, SERVER, UDP).unwrap();
        (0..size).for_each(|_| _ = world.connect(busy, "10.0.0.6:80", UDP).unwrap());
        measure("a boot", || world.boot(vm));
        measure("a copy ahead", || world.edit(|cloud| cloud.prepare(vm, 1)));
        measure("a move", || world.move_to(vm, 1));
        assert!(world.works(&open));
    });
}

fn packets(world: &mut World, [client, ..]: [ObjectRef; 3]) {
    let first = call(world, "the first connection", client, "10.0.0.6:80");
    assert!(measure("a standing connection", || world.works(&first)));
    call(world, "a routed connection", client, "10.0.1.5:80");
    call(world, "a connection through NAT", client, SERVER);
    measure("a datagram through NAT", || world.connect(client, SERVER, UDP)).unwrap();
    assert!(measure("a call to nobody", || world.connect(client, "10.0.1.99:80", UDP)).is_none());
    measure("two quiet seconds", || world.wait(2_000));
    world.arrived.clear();
}

fn rules(world: &mut World, [client, ..]: [ObjectRef; 3]) {
    let rule = Rule { group: GROUP, direction: Direction::Ingress, ..Rule::default() };
    let rule = measure("a new rule", || world.edit(|cloud| cloud.add(0, Object::Rule(rule))));
    let open = call(world, "the first connection after a new rule", client, "10.0.0.6:80");
    measure("a deleted rule", || world.edit(|cloud| cloud.delete(rule)));
    assert!(measure("a standing connection after a deleted rule", || world.works(&open)));
}

fn routes(world: &mut World, [client, _, middlebox]: [ObjectRef; 3]) {
    measure("a new route", || {
        world.edit(|cloud| {
            cloud.port(middlebox).port_security = false;
            cloud.route(ROUTER, "172.16.0.0/24", "10.0.1.5");
        });
    });
    call(world, "the first connection by a static route", client, "172.16.0.9:80");
    measure("a new network on the router", || {
        world.edit(|cloud| {
            cloud.add_network(0, 3, 1400);
            cloud.attach(0, ROUTER, "10.0.3.1")
        })
    });
    call(world, "the first connection after a new network", client, "10.0.1.5:80");
}

/// All VMs on the hosts that do not run are members. Those on the others outweigh them.
fn balancers(world: &mut World, [client, server, _]: [ObjectRef; 3]) {
    let (_, _, pool) = world.edit(|cloud| add_balancer(cloud, "198.19.0.2", false));
    let member = |cloud: &mut Cloud, vm, (protocol_port, weight, block)| {
        let (address, port) = (cloud.address(vm).into(), Some(vm.id));
        cloud.add(
            0,
            Object::Member(Member {
                pool,
                address,
                protocol_port,
                port,
                weight,
                block,
                ..Member::default()
            }),
        )
    };
    world.edit(|cloud| {
        let is_far = |it: &Object| matches!(it, Object::Port(port) if port.groups.len() == 2);
        let far = Vec::from_iter(
            cloud.objects(client.tenant).iter().filter(|it| is_far(it.1)).map(|it| *it.0),
        );
        (64..)
            .zip(far)
            .for_each(|(nth, id)| _ = member(cloud, ObjectRef { id, ..client }, (80, 1, nth / 64)));
        (1..64).for_each(|port| _ = member(cloud, server, (port, 256, 0)));
    });
    let open = call(world, "a balanced connection", client, "10.0.0.100:80");
    call(world, "a balanced connection from the outside", Party::Outside, "198.19.0.2:80");
    let id = measure("a new member", || world.edit(|cloud| member(cloud, server, (80, 1, 0))));
    measure("a deleted member", || world.edit(|cloud| cloud.delete(id)));
    measure("a boot beside a pool", || world.vm(3, "10.0.2.6"));
    assert!(measure("a standing balanced connection", || world.works(&open)));
}

fn placement(world: &mut World, [client, ..]: [ObjectRef; 3]) {
    let vm = measure("a boot", || world.vm(3, "10.0.2.5"));
    let open = call(world, "the first connection to a new VM", client, "10.0.2.5:80");
    measure("a new floating IP", || world.edit(|cloud| cloud.float(vm, "198.19.0.1")));
    call(world, "a connection from the outside", Party::Outside, "198.19.0.1:80");
    measure("a move", || {
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.wait(10);
        world.edit(|cloud| cloud.bind(vm, 1));
    });
    assert!(measure("a standing connection after a move", || world.works(&open)));
    measure("a deleted VM", || world.edit(|cloud| cloud.delete(vm.id)));
}

/// A host's first broadcast in a tenant builds an index of its ports, and is not counted.
fn segments(world: &mut World, [client, neighbour, _]: [ObjectRef; 3]) {
    let frame = group_frame(world, client, "239.1.2.3:9");
    receivers_of(world, client, &frame);
    measure("a boot in a tenant that broadcasts", || world.vm(1, "10.0.2.6"));
    assert_eq!(measure("a broadcast", || receivers_of(world, client, &frame)), [neighbour]);
    assert_eq!(measure("ARP for nobody", || arp(world, client, "10.0.0.99")), None);
}

/// Every other tenant's packets wait for that step.
#[test]
fn a_host_takes_in_a_busy_vms_flows_in_parts() {
    let mut world = World::with_table(4 << 20);
    let vm = world.vm(0, "10.0.0.5");
    world.vm(2, "10.0.0.6");
    (0..10_000).for_each(|_| _ = world.connect(vm, "10.0.0.6:80", TCP).unwrap());
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(3_000);
    world.network = Box::new(|it| (usize::from((it.from, it.to) != (0, 1)), false));
    world.cloud.runs_on.insert(vm, 1);
    world.capture.clear();
    world.send_rarp(vm);
    let flows = |world: &World| world.hosts[1].host.as_ref().unwrap().flows(vm, 0, world.now).total;
    let mut most = 0;
    for chunk in std::mem::take(&mut world.capture).into_iter().filter(|it| it.to == 1) {
        let before = flows(&world);
        world.receive(chunk);
        most = most.max(flows(&world) - before);
    }
    assert!(most > 0);
    meshgate_testkit::expect_failure("a-busy-vms-move-stalls-its-neighbours", || {
        assert!(most <= 8_192)
    });
}
