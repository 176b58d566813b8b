//! Addresses and MACs behind a port without port security.

use meshgate_datapath::services;
use meshgate_model::{Mac, ObjectRef};
use meshgate_testkit::ethernet_frame;

use crate::{
    broadcast::{network, receivers_of, unsecure},
    virtual_ips::{announce, answer_arp, reserve},
    world::*,
};

const NESTED: &str = "10.0.0.200";
const NESTED_MAC: Mac = Mac([0x0a, 1, 2, 3, 4, 5]);

/// Two ports without port security, one with it, and one of another network without it.
fn open_network() -> (World, [ObjectRef; 4]) {
    let (mut world, [a, b, secured]) = network([0, 1, 2]);
    let routed = world.vm(3, "10.0.1.5");
    [a, b, routed].into_iter().for_each(|vm| unsecure(&mut world, vm));
    (world, [a, b, secured, routed])
}

fn to_nested(world: &mut World, from: ObjectRef) -> Vec<ObjectRef> {
    let packet = world.packet(from, "10.0.0.200:9", Kind::Udp).bytes();
    receivers_of(world, from, &ethernet_frame(world.cloud.read(from).mac, NESTED_MAC, &packet))
}

/// Who gets a routed packet for the nested address, if `owner` has that. Also whether it was asked.
fn route_to_nested(world: &mut World, from: ObjectRef, owner: ObjectRef) -> (Option<Party>, bool) {
    world.arrived.clear();
    let packet = world.packet(from, "10.0.0.200:9", Kind::Udp);
    world.inject(from, &packet.bytes());
    world.settle();
    let was_asked = answer_arp(world, owner, NESTED, NESTED_MAC) > 0;
    let mut packets = world.arrived.iter().filter(|it| it.2[..6] == NESTED_MAC.0);
    let receiver = packets.next().map(|it| it.0);
    assert!(packets.next().is_none());
    (receiver, was_asked)
}

#[test]
fn arp_for_an_unlisted_address_goes_once_to_each_open_port_and_teaches_its_mac() {
    let (mut world, [a, b, secured, _]) = open_network();
    assert_eq!(to_nested(&mut world, secured), [a, b]);
    let asker = (world.cloud.read(secured).mac, world.cloud.address(secured));
    let request = services::arp_request(asker, ip(NESTED));
    world.send_frame(2, secured, request.to_vec());
    world.vm(2, "10.0.2.9");
    assert_eq!(answer_arp(&mut world, b, NESTED, NESTED_MAC), 1);
    let arrived = Vec::from_iter(world.arrived.drain(..).map(|it| (it.0, it.2[22..28].to_vec())));
    assert_eq!(arrived, [(a.into(), asker.0.0.to_vec()), (secured.into(), NESTED_MAC.0.to_vec())]);
    assert_eq!(to_nested(&mut world, secured), [b]);
}

#[test]
fn a_secured_ports_rules_apply_to_its_frames_for_unknown_macs() {
    let (mut world, [.., secured, _]) = open_network();
    world.edit(|cloud| cloud.delete(Cloud::EGRESS));
    assert_eq!(to_nested(&mut world, secured), []);
}

#[test]
fn a_mac_follows_its_frames_to_another_port_unless_a_port_has_it() {
    let (mut world, [a, b, secured, _]) = open_network();
    let to = world.cloud.read(secured).mac;
    let packet =
        Packet::new("10.0.0.200:9".parse().unwrap(), "10.0.0.7:9".parse().unwrap(), Kind::Udp);
    for vm in [a, b, a] {
        assert_eq!(
            receivers_of(&mut world, vm, &ethernet_frame(NESTED_MAC, to, &packet.bytes())),
            [secured]
        );
        assert_eq!(to_nested(&mut world, secured), [vm]);
    }
    let stolen = world.cloud.read(b).mac;
    receivers_of(&mut world, a, &ethernet_frame(stolen, to, &packet.bytes()));
    announce(&mut world, a, "10.0.0.6", NESTED_MAC);
    assert_eq!(world.connect(secured, "10.0.0.6:80", TCP).unwrap().server, b.into());
}

#[test]
fn a_router_asks_for_an_unlisted_address_and_follows_its_announcements() {
    let (mut world, [a, b, _, routed]) = open_network();
    world.store_down = true;
    assert_eq!(route_to_nested(&mut world, routed, a), (Some(a.into()), true));
    assert_eq!(route_to_nested(&mut world, routed, a), (Some(a.into()), false));
    announce(&mut world, b, NESTED, NESTED_MAC);
    assert_eq!(route_to_nested(&mut world, routed, b), (Some(b.into()), false));
    world.restart(3, Disk::Kept);
    assert_eq!(route_to_nested(&mut world, routed, b), (Some(b.into()), true));
    assert!(world.lost_ask.is_none_or(|it| it.claim.is_none()), "nothing is saved");
    world.store_down = false;
    world.wait(10_000);
    world.assert_quiet();
}

#[test]
fn a_router_finds_an_address_that_has_moved_silently_within_15_s() {
    let (mut world, [a, b, _, routed]) = open_network();
    route_to_nested(&mut world, routed, a);
    for _ in 0..60 {
        world.wait(500);
        answer_arp(&mut world, a, NESTED, NESTED_MAC);
        assert_eq!(route_to_nested(&mut world, routed, a), (Some(a.into()), false));
    }
    world.wait(15_000);
    assert_eq!(route_to_nested(&mut world, routed, b), (Some(b.into()), true));
}

#[test]
fn an_open_port_claims_an_unbound_ports_address_with_its_floating_ip() {
    let (mut world, [a, b, _, routed]) = open_network();
    reserve(&mut world, NESTED, "198.19.0.9");
    for (vm, holder) in [(b, b), (a, a), (routed, a)] {
        announce(&mut world, vm, NESTED, NESTED_MAC);
        assert_eq!(
            world.connect(Party::Outside, "198.19.0.9:80", TCP).unwrap().server,
            holder.into()
        );
    }
}

#[test]
fn waiting_questions_from_unlisted_addresses_do_not_wake_each_other_without_end() {
    let (mut world, [a, b, ..]) = open_network();
    for (own, wanted) in
        [("10.0.0.201", "10.0.0.211"), ("10.0.0.202", "10.0.0.212"), (NESTED, "10.0.0.213")]
    {
        let request = services::arp_request((NESTED_MAC, ip(own)), ip(wanted));
        assert_eq!(receivers_of(&mut world, a, &request), [b]);
    }
}

#[test]
fn a_firewall_has_the_gateways_address_although_dhcp_is_on() {
    let (mut world, [firewall, _, client, _]) = open_network();
    world.remove_interfaces();
    let mac = world.mac(firewall);
    world.ask(client, "10.0.0.1");
    assert_eq!(answer_arp(&mut world, firewall, "10.0.0.1", mac), 1);
    assert_eq!(world.told_mac(client, "10.0.0.1"), Some(mac));
    assert!(world.ask(client, "10.0.0.1").is_none_or(|it| it == mac));
    // A guest that confirms its entry asks that MAC alone.
    world.restart(2, Disk::Kept);
    let mut probe = services::arp_request((world.mac(client), ip("10.0.0.7")), ip("10.0.0.1"));
    probe[..6].copy_from_slice(&mac.0);
    assert!(world.emit(client, &probe).contains(&firewall));
    assert_eq!(world.told_mac(client, "10.0.0.1"), None);
}

#[test]
fn a_container_uses_the_mac_that_an_unbound_port_reserves() {
    let (mut world, [outer, _, client, _]) = open_network();
    let reserved = reserve(&mut world, NESTED, "198.19.0.9");
    world.edit(|cloud| cloud.port(reserved).mac = NESTED_MAC);
    world.emit(outer, &services::arp_request((NESTED_MAC, ip(NESTED)), ip("10.0.0.7")));
    assert_eq!(world.ask(client, NESTED), Some(NESTED_MAC));
    assert_eq!(to_nested(&mut world, client), [outer]);
}

#[test]
fn every_host_follows_a_nested_vms_rarp() {
    for is_reserved in [false, true] {
        let (mut world, [a, b, client, _]) = open_network();
        is_reserved.then(|| reserve(&mut world, NESTED, "198.19.0.9"));
        announce(&mut world, a, NESTED, NESTED_MAC);
        assert_eq!(to_nested(&mut world, client), [a]);
        let mac = &NESTED_MAC.0[..];
        let rarp =
            [&[255; 6], mac, &[0x80, 0x35, 0, 1, 8, 0, 6, 4, 0, 3], mac, &[0; 4], mac, &[0; 22]];
        world.emit(b, &rarp.concat());
        assert_eq!(to_nested(&mut world, client), [b]);
    }
}

#[test]
fn a_fixed_ip_goes_with_the_mac_that_its_guest_gives_it() {
    let (mut world, [bonded, _, client, routed]) = open_network();
    for mac in [NESTED_MAC, world.mac(bonded)] {
        world.emit(bonded, &services::arp_request((mac, ip("10.0.0.5")), ip("10.0.0.1")));
        answer_arp(&mut world, bonded, "10.0.0.5", mac);
        world.wait(300);
        assert_eq!(world.told_mac(client, "10.0.0.5"), Some(mac));
        assert_eq!(world.ask(client, "10.0.0.5"), Some(mac));
        assert_eq!(crate::projects::send(&mut world, client, mac, "10.0.0.5"), [bonded]);
        crate::projects::send(&mut world, routed, Cloud::mac_of(ip("10.0.1.1")), "10.0.0.5");
        assert!(world.frames_at(bonded).map(|it| &it[..6]).eq([mac.0]));
    }
}

#[test]
fn a_fixed_ip_stays_with_its_ports_mac_while_the_guest_answers_from_that() {
    let (mut world, [server, _, client, _]) = open_network();
    let own = world.mac(server);
    world.emit(server, &services::arp_request((NESTED_MAC, ip("10.0.0.5")), ip("10.0.0.1")));
    answer_arp(&mut world, server, "10.0.0.5", own);
    world.wait(300);
    assert_eq!(world.ask(client, "10.0.0.5"), Some(own));

    announce(&mut world, server, "10.0.0.5", NESTED_MAC);
    world.restart(0, Disk::Kept);
    assert_eq!(world.ask(client, "10.0.0.5"), Some(NESTED_MAC));
    world.wait(1_100);
    answer_arp(&mut world, server, "10.0.0.5", own);
    assert_eq!(world.ask(client, "10.0.0.5"), Some(own));
}
