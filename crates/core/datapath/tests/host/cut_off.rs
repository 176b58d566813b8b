//! A host that hears no relay delivers nothing between different projects, unless a gateway hears none either.

use std::time::Duration;

use meshgate_datapath::DropReason;
use meshgate_model::ObjectRef;

use crate::{projects::send, world::*};

/// Two VMs of the network's owner and one of a guest, all on host 0, which hears no relay.
fn site() -> (World, [ObjectRef; 3]) {
    let mut world = World::new();
    let vms = [(BLUE, "10.0.0.5"), (BLUE, "10.0.0.6"), (GREEN, "10.0.0.7")]
        .map(|(project, address)| world.vm_of(project, 0, address));
    world.cut(0, true);
    (world, vms)
}

/// Whether a datagram arrives within the project, at the other project, and from that.
fn arrivals(world: &mut World, [first, second, guest]: [ObjectRef; 3]) -> [bool; 3] {
    [(first, second), (first, guest), (guest, first)].map(|(from, to)| {
        let (mac, address) = (world.mac(to), world.cloud.address(to).to_string());
        send(world, from, mac, &address) == [to]
    })
}

fn lose_everything(world: &mut World, is_lost: bool) {
    world.network = Box::new(move |_| (usize::from(!is_lost), false));
}

#[test]
fn an_isolated_host_serves_only_within_a_project_even_after_a_restart() {
    let (mut world, vms) = site();
    lose_everything(&mut world, true);
    world.loses_handshakes = true;
    world.wait(1_900);
    assert_eq!(arrivals(&mut world, vms), [true; 3]);
    world.wait(1_100);
    assert_eq!(arrivals(&mut world, vms), [true, false, false]);
    world.restart(0, Disk::Kept);
    assert_eq!(arrivals(&mut world, vms), [true, false, false]);
    world.wait(1_000);
    lose_everything(&mut world, false);
    world.loses_handshakes = false;
    assert_eq!(arrivals(&mut world, vms), [true; 3]);
    assert!(world.drops(DropReason::CutOff) > 0);
}

#[test]
fn a_gateways_answer_keeps_projects_connected_without_any_relay() {
    let (mut world, vms) = site();
    world.gateways[0].is_dead = true;
    for pause in [1_000, 2_000, 60_000] {
        world.wait(pause);
        assert_eq!(arrivals(&mut world, vms), [true; 3], "{pause}");
    }
    world.restart(0, Disk::Kept);
    assert_eq!(arrivals(&mut world, vms), [true; 3]);
}

#[test]
fn a_host_that_hears_only_gateways_which_have_a_relay_keeps_projects_apart_until_they_lose_it() {
    let (mut world, vms) = site();
    let wait_beside_fresh_gateways = |world: &mut World, millis| {
        for _ in 0..millis / 100 {
            world.wait(100);
            let now = world.now;
            world.gateways.iter_mut().for_each(|it| it.gateway.heard_relay(Duration::ZERO, now));
        }
    };
    // An outage ends. The host gets as long to find a relay as if its own had just fallen silent.
    world.wait(60_000);
    wait_beside_fresh_gateways(&mut world, 2_800);
    assert_eq!(arrivals(&mut world, vms), [true; 3]);
    wait_beside_fresh_gateways(&mut world, 400);
    assert_eq!(arrivals(&mut world, vms), [true, false, false]);
    world.restart(0, Disk::Kept);
    assert_eq!(arrivals(&mut world, vms), [true, false, false]);
    world.wait(2_000);
    assert_eq!(arrivals(&mut world, vms), [true; 3]);
}
