//! What a port's meters count.

use std::time::Duration;

use meshgate_datapath::services;
use meshgate_model::Mac;
use meshgate_wire::packet::vlan;

use crate::world::*;

/// The bytes that the ports of host 0 have sent and received.
fn counted(world: &World) -> [u64; 2] {
    let meters = world.hosts[0].host.as_ref().unwrap().meters(None, Duration::ZERO);
    [0, 2].map(|field| meters.iter().map(|it| it.totals[field]).sum())
}

#[test]
fn only_the_ip_bytes_of_a_copied_frame_are_counted() {
    let mut world = World::with_wire();
    let vm = world.open_vm_of(RED, 0, "10.0.0.5");
    let before = counted(&world);

    let mut other = [&Mac::BROADCAST.0[..], &MACHINE.0, &[0x88, 0xb5]].concat();
    other.resize(60, 0);
    assert_eq!(world.emit_on_wire(&other), [vm]);
    world.emit_on_wire(&services::arp_request((MACHINE, ip("10.0.0.77")), ip("10.0.0.5")));
    world.emit(vm, &services::arp_announcement(ip("10.0.0.5"), world.mac(vm)));
    assert_eq!(counted(&world), before);

    let padded = |mac, from| {
        let mut frame = udp_frame((mac, Mac::BROADCAST), from, "10.0.0.255:7", b"x");
        frame.resize(60, 0);
        frame
    };
    world.emit_on_wire(&padded(MACHINE, "10.0.0.77:7"));
    world.emit(vm, &padded(world.mac(vm), "10.0.0.5:7"));
    assert_eq!(counted(&world), before.map(|it| it + 29));
}

#[test]
fn an_ip_packet_in_a_guests_own_vlan_is_counted() {
    let mut world = World::dual_stack();
    let [from, to] = ["10.0.0.5", "10.0.0.6"].map(|it| world.open_vm_of(RED, 0, it));
    let plain = udp_frame((world.mac(from), world.mac(to)), "10.9.0.5:7", "10.9.0.6:7", &[0; 72]);
    let mut tagged = Vec::new();
    vlan::push(&plain, vlan::tag(7), &mut tagged);
    assert_eq!(world.emit(from, &tagged), [to]);
    assert_eq!(counted(&world), [100; 2]);
}
