//! What crosses between VMs and a physical network.

use std::net::Ipv6Addr;

use meshgate_datapath::services::{self, ndp};
use meshgate_model::{Mac, Object, ObjectRef};
use meshgate_testkit::{ethernet_frame, ipv6_for};
use meshgate_wire::packet::{Arp, Ip};

use crate::{
    projects::{reserve_for, send},
    virtual_ips::answer_arp,
    world::*,
};

const VIP: &str = "10.0.0.100";
const VIRTUAL_MAC: Mac = Mac([0, 0, 0x5e, 0, 1, 7]);
const NESTED_MAC: Mac = Mac([0x0a, 1, 2, 3, 4, 5]);

/// A link-local address that follows no MAC, as by RFC 7217.
const OPAQUE: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 1, 2, 3, 4);

fn six(address: &str) -> Ipv6Addr {
    ipv6_for(ip(address)).to_string().parse().unwrap()
}

fn red_and_green() -> (World, ObjectRef, ObjectRef) {
    let mut world = World::with_wire();
    let (red, green) = (world.vm_of(RED, 0, "10.0.0.5"), world.vm_of(GREEN, 1, "10.0.0.6"));
    (world, red, green)
}

fn router_solicitation(from: ndp::Station, option: Mac) -> Vec<u8> {
    icmpv6_frame(from, &[&[133, 0, 0, 0, 0, 0, 0, 0, 1, 1], &option.0])
}

fn sources_on_wire(world: &World) -> Vec<std::net::IpAddr> {
    let packets = world.wire.iter().map(|it| Ip::parse_bare(&it.1[14..]).unwrap());
    packets.inspect(|it| assert!(!it.has_bad_checksum())).map(|it| it.source()).collect()
}

#[test]
fn a_frame_for_a_deleted_ports_mac_and_address_goes_to_the_port_that_has_that_address() {
    let (mut world, red, green) = red_and_green();
    let old = Mac([2, 7, 7, 7, 7, 7]);
    world.edit(|cloud| cloud.port(green).mac = old);
    world.edit(|cloud| cloud.delete(green.id));
    send(&mut world, red, old, "10.0.0.6");
    assert_eq!(world.wire.len(), 1, "that guest may be on the wire now");
    let heir = world.vm_of(GREEN, 2, "10.0.0.6");
    for (mac, is_for_heir) in [(old, true), (MACHINE, false)] {
        send(&mut world, red, mac, "10.0.0.6");
        let has_come = world.frames_at(heir).any(|it| it[..6] == world.mac(heir).0);
        assert_eq!((has_come, world.wire.is_empty()), (is_for_heir, is_for_heir));
    }
}

#[test]
fn a_guest_is_told_of_the_port_that_has_got_the_address_of_its_next_hop_or_of_an_unbound_port() {
    for (is_deleted, to, address) in
        [(true, "203.0.113.9", "10.0.0.1"), (false, "10.0.0.6", "10.0.0.6")]
    {
        let mut world = World::with_wire();
        let (guest, first) = (world.vm_of(RED, 0, "10.0.0.5"), world.vm_of(RED, 1, address));
        let old = Mac([2, 7, 7, 7, 7, 7]);
        world.edit(|cloud| cloud.port(first).mac = old);
        world.edit(|cloud| match is_deleted {
            true => cloud.delete(first.id),
            false => {
                cloud.port(first).binding = None;
                cloud.port(first).fixed_ips[0].address = ip("10.0.0.51").into();
            }
        });
        let heir = world.vm_of(RED, 2, address);
        for (mac, told) in [(old, Some(world.mac(heir))), (MACHINE, None)] {
            send(&mut world, guest, mac, to);
            assert_eq!(world.told_mac(guest, address), told, "{to}");
        }
    }
}

#[test]
fn the_wire_is_told_of_a_guest_that_stands_in_for_a_virtual_ips_holder() {
    let mut world = World::with_wire();
    let guests = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|it| world.vm_of(RED, it.0, it.1));
    guests.into_iter().for_each(|it| world.add_pair(it, "10.0.0.100/32", None));
    let frames = guests.map(|it| services::arp_announcement(ip(VIP), world.mac(it)).to_vec());
    for (guest, frame) in guests.into_iter().zip(&frames) {
        world.emit(guest, frame);
    }
    // The holder is paused, and then returns.
    for (awake, holder) in [(&guests[..], None), (&guests[..1], Some(0)), (&guests[..], Some(1))] {
        world.wire.clear();
        for _ in 0..60 {
            world.wait(50);
            for &guest in awake {
                let mac = world.mac(guest);
                answer_arp(&mut world, guest, VIP, mac);
            }
            world.arrived.clear();
        }
        let told = world.wire.iter().filter_map(|it| frames.iter().position(|own| *own == it.1));
        assert_eq!(Vec::from_iter(told), Vec::from_iter(holder));
    }
}

#[test]
fn a_secured_port_puts_no_other_address_or_mac_on_the_wire() {
    let (mut world, red, green) = red_and_green();
    let (own, other) = (world.mac(green), world.mac(red));
    let frames = |mac: Mac, address: &str| {
        let report = icmpv6_frame((own, six(address)), &[&[143], &[0; 7]]);
        let mut request = Packet::dhcp_discover(NESTED_MAC);
        request.from.set_ip(ip(address));
        let client = if mac == own { NESTED_MAC } else { mac };
        [
            router_solicitation((own, six(address)), own),
            router_solicitation((own, own.link_local()), mac),
            services::arp_request((mac, ip("0.0.0.0")), ip("10.0.0.254")).to_vec(),
            ndp::solicitation((mac, Ipv6Addr::UNSPECIFIED), six("10.0.0.254")),
            icmpv6_frame((own, mac.link_local()), &[&[136], &[0; 7], &six("10.0.0.6").octets()]),
            report,
            ethernet_frame(own, Mac::BROADCAST, &request.bytes()),
            ethernet_frame(own, Mac::BROADCAST, &Packet::dhcp_discover(client).bytes()),
        ]
    };
    for (mac, address, count) in [(other, "10.0.0.5", 0), (own, "10.0.0.6", 1)] {
        let sent = frames(mac, address).map(|frame| {
            world.emit(green, &frame);
            world.wire.len()
        });
        assert_eq!(sent, [count; 8]);
    }
}

#[test]
fn a_solicitation_from_another_link_local_address_goes_on_from_the_ports_own() {
    let (mut world, _, green) = red_and_green();
    let mac = world.mac(green);
    for source in [MACHINE.link_local(), OPAQUE] {
        world.emit(green, &ndp::solicitation((mac, source), six("10.0.0.254")));
        assert_eq!(sources_on_wire(&world), [six("10.0.0.6")]);
        world.emit(green, &router_solicitation((mac, source), mac));
        assert_eq!(sources_on_wire(&world), [Ipv6Addr::UNSPECIFIED]);
        world.emit(green, &icmpv6_frame((mac, source), &[&[143], &[0; 7]]));
        assert_eq!(sources_on_wire(&world), [mac.link_local()]);
    }
}

#[test]
fn a_guest_with_an_opaque_link_local_address_reaches_a_physical_dhcpv6_server() {
    let (mut world, _, green) = red_and_green();
    world.edit_subnet(World::IPV6_SUBNET, |it| it.dhcp = false);
    let (mac, server) = (world.mac(green), format!("[{}]:547", MACHINE.link_local()));
    let [own, opaque] = [mac.link_local(), OPAQUE].map(|it| format!("[{it}]:546"));
    let group = Mac([0x33, 0x33, 0, 1, 0, 2]);
    world.emit(green, &udp_frame((mac, group), &opaque, "[ff02::1:2]:547", b"solicit"));
    assert_eq!(world.wire, [(1, udp_frame((mac, group), &own, "[ff02::1:2]:547", b"solicit"))]);
    let asker = (MACHINE, MACHINE.link_local());
    world.emit_on_wire(&ndp::solicitation(asker, mac.link_local()));
    assert_eq!(world.wire, [(1, ndp::advertisement((mac, mac.link_local()), asker, false))]);
    world.emit_on_wire(&udp_frame((MACHINE, mac), &server, &own, b"advertise"));
    assert!(world.frames_at(green).eq([udp_frame((MACHINE, mac), &server, &opaque, b"advertise")]));
}

#[test]
fn a_port_without_port_security_takes_nothing_of_another_project_or_the_router_on_the_wire() {
    let (mut world, red, _) = red_and_green();
    let green = world.open_vm_of(GREEN, 2, "10.0.0.7");
    reserve_for(&mut world, GREEN, "10.0.0.99");
    let (mac, other) = (world.mac(green), world.mac(red));
    world.emit_on_wire(&icmpv6_frame((MACHINE, OPAQUE), &[&[134], &[0; 15]]));
    let announcement = |address, mac| services::arp_announcement(ip(address), mac).to_vec();
    let advertisement = |address| ndp::advertisement((mac, address), ndp::ALL_NODES, false);
    let sent = [
        announcement("10.0.0.5", mac),
        announcement("10.0.0.1", mac),
        announcement("10.0.0.99", other),
        announcement("10.0.0.99", MACHINE),
        advertisement(six("10.0.0.5")),
        advertisement(OPAQUE),
        udp_frame((other, MACHINE), "10.0.0.99:9", "10.0.0.1:9", b""),
        announcement("10.0.0.99", NESTED_MAC),
    ]
    .map(|frame| {
        world.emit(green, &frame);
        world.wire.len()
    });
    assert_eq!(sent, [0, 0, 0, 0, 0, 0, 0, 1]);
}

#[test]
fn a_host_asks_for_the_routers_mac_before_a_guest_project_can_take_it() {
    let (mut world, _, green) = red_and_green();
    world.edit(|cloud| cloud.port(green).port_security = false);
    let mut questions = world.wire.iter().filter_map(|it| Arp::parse(&it.1[14..]).ok());
    let question = questions.find(|it| it.target_ip == ip("10.0.0.1"));
    reserve_for(&mut world, GREEN, "10.0.0.99");
    let theft = services::arp_announcement(ip("10.0.0.99"), MACHINE);
    world.emit(green, &theft);
    question.map(|it| world.emit_on_wire(&services::arp_reply(&it, MACHINE)));
    world.emit(green, &theft);
    assert_eq!(world.wire, []);
}

#[test]
fn a_host_goes_on_asking_for_a_router_that_is_away_or_whose_subnet_is_new() {
    let (mut world, _, green) = red_and_green();
    world.edit(|cloud| cloud.port(green).port_security = false);
    let asked = |world: &mut World, millis| {
        world.wait(millis);
        let all = world.wire.drain(..).filter_map(|it| Arp::parse(&it.1[14..]).ok());
        Vec::from_iter(all)
    };
    asked(&mut world, 60_000);
    let [question] = asked(&mut world, 4_000)[..] else { panic!() };
    world.emit_on_wire(&services::arp_reply(&question, MACHINE));
    reserve_for(&mut world, GREEN, "10.0.0.99");
    world.emit(green, &services::arp_announcement(ip("10.0.0.99"), MACHINE));
    assert!(asked(&mut world, 60_000).is_empty());

    let (network, cidr) = (meshgate_model::Id(100), net("10.7.0.0/24"));
    let subnet = meshgate_model::Subnet { network, cidr, ..Default::default() };
    world.edit(|cloud| cloud.add(0, meshgate_model::Object::Subnet(subnet)));
    assert_eq!(asked(&mut world, 10).pop().map(|it| it.target_ip), Some(ip("10.7.0.1")));
}

#[test]
fn a_guest_project_takes_no_physical_machines_address() {
    let (mut world, red, _) = red_and_green();
    let green = world.open_vm_of(GREEN, 2, "10.0.0.7");
    world.emit_on_wire(&services::arp_announcement(ip("10.0.0.99"), MACHINE));
    world.emit(green, &services::arp_announcement(ip("10.0.0.99"), NESTED_MAC));
    assert_eq!(world.told_mac(red, "10.0.0.99"), None);
}

#[test]
fn a_port_sends_no_later_fragment_of_a_broadcast_that_it_has_received() {
    let (mut world, red, green) = red_and_green();
    let pieces = world.packet(red, "10.0.0.255:9", Kind::Udp).with_data([7; 100]).pieces(64);
    let piece =
        |world: &World, vm, n: usize| ethernet_frame(world.mac(vm), Mac::BROADCAST, &pieces[n]);
    assert_eq!(world.emit(red, &piece(&world, red, 0)), [green]);
    world.emit(green, &piece(&world, green, 1));
    assert_eq!(world.wire, []);
    assert_eq!(world.emit(red, &piece(&world, red, 1)), [green]);
}

#[test]
fn only_a_dhcp_server_on_the_link_passes_every_group() {
    let (mut world, red, _) = red_and_green();
    world.edit(|cloud| cloud.port(red).groups.clear());
    let (mac, to6) = (world.mac(red), format!("[{}]:546", six("10.0.0.5")));
    let answer = Packet::dhcp_discover(mac).data;
    for (from, to, data, passes) in [
        ("10.0.0.1:67", "10.0.0.5:68", &answer[..], true),
        ("198.51.100.9:67", "255.255.255.255:68", &answer, true),
        ("[fe80::1]:547", &to6, &answer, true),
        ("198.51.100.9:67", "10.0.0.5:68", &answer, false),
        ("10.0.0.1:67", "10.0.0.5:68", b"short", false),
        ("[2001:db9::1]:547", &to6, &answer, false),
    ] {
        let receivers = world.emit_on_wire(&udp_frame((MACHINE, mac), from, to, data));
        assert_eq!(receivers == [red], passes, "{from} > {to}");
    }
}

#[test]
fn no_discovery_from_the_wire_gives_a_vms_address_another_mac() {
    let (mut world, red, green) = red_and_green();
    let advertisement = |address, second: Mac| {
        let message: [&[u8]; _] =
            [&[136], &[0; 7], &six(address).octets(), &[2, 1], &MACHINE.0, &[2, 1], &second.0];
        icmpv6_frame((MACHINE, MACHINE.link_local()), &message)
    };
    assert_eq!(world.emit_on_wire(&advertisement("10.0.0.250", MACHINE)), [red, green]);
    assert_eq!(world.emit_on_wire(&advertisement("10.0.0.5", MACHINE)), []);
    assert_eq!(world.emit_on_wire(&advertisement("10.0.0.5", NESTED_MAC)), []);
    let as_red = (MACHINE, world.mac(red).link_local());
    assert_eq!(
        world.emit_on_wire(&icmpv6_frame(as_red, &[&[134], &[0; 15], &[1, 1], &MACHINE.0])),
        []
    );
}

#[test]
fn a_port_without_port_security_gets_only_the_unicast_for_macs_behind_it() {
    let (mut world, red, _) = red_and_green();
    let [idle, outer] =
        [(GREEN, "10.0.0.7"), (RED, "10.0.0.8")].map(|it| world.open_vm_of(it.0, 0, it.1));
    reserve_for(&mut world, RED, "10.0.0.200");
    assert_eq!(send(&mut world, red, MACHINE, "10.0.0.1"), []);
    assert_eq!((world.wire.len(), world.frames_at(idle).count()), (1, 0));
    let frame = udp_frame((MACHINE, NESTED_MAC), "10.0.0.1:9", "10.0.0.200:9", b"");
    assert_eq!(world.emit_on_wire(&frame), []);
    assert_eq!(answer_arp(&mut world, outer, "10.0.0.200", NESTED_MAC), 1);
    assert_eq!(world.emit_on_wire(&frame), [outer]);
    assert_eq!(send(&mut world, red, NESTED_MAC, "10.0.0.200"), [outer]);

    world.emit_on_wire(&services::arp_announcement(ip("10.0.0.200"), NESTED_MAC));
    assert_eq!((send(&mut world, red, NESTED_MAC, "10.0.0.200"), world.wire.len()), (vec![], 1));
}

/// The second is the master.
fn vrrp_pair() -> (World, [ObjectRef; 2]) {
    let mut world = World::with_wire();
    let vms = ["10.0.0.5", "10.0.0.6"].map(|it| world.vm_of(BLUE, 0, it));
    vms.iter().for_each(|&vm| world.add_pair(vm, "10.0.0.100/32", VIRTUAL_MAC));
    world.emit(vms[1], &services::arp_announcement(ip(VIP), VIRTUAL_MAC));
    (world, vms)
}

#[test]
fn a_frame_from_the_wire_for_a_virtual_mac_reaches_only_its_holder() {
    let (mut world, [_, master]) = vrrp_pair();
    let frame = udp_frame((MACHINE, VIRTUAL_MAC), "10.0.0.1:9", "10.0.0.100:9", b"");
    assert_eq!(world.emit_on_wire(&frame), [master]);
}

#[test]
fn a_broadcast_that_the_switch_reflects_arrives_once_whatever_its_mac() {
    let (mut world, [backup, master]) = vrrp_pair();
    let frame =
        |data| udp_frame((VIRTUAL_MAC, Mac::BROADCAST), "10.0.0.100:9", "10.0.0.255:9", data);
    assert_eq!(world.emit(master, &frame(b"own")), [backup]);
    let mut padded = frame(b"own");
    padded.resize(60, 0);
    assert_eq!(world.emit_on_wire(&padded), []);
    assert_eq!(world.emit_on_wire(&frame(b"a second master's")), [backup, master]);
}

#[test]
fn a_virtual_ip_goes_to_a_physical_machine_and_back() {
    let (mut world, [_, master]) = vrrp_pair();
    let client = world.vm_of(BLUE, 1, "10.0.0.7");
    let by_machine = services::arp_announcement(ip(VIP), MACHINE);
    world.emit_on_wire(&by_machine);
    assert_eq!((world.ask(client, VIP), world.wire.len()), (None, 1));
    world.emit(master, &services::arp_announcement(ip(VIP), VIRTUAL_MAC));
    assert_eq!(world.ask(client, VIP), Some(VIRTUAL_MAC));
    // A machine that stops answering loses it too.
    world.emit_on_wire(&by_machine);
    assert_eq!([(); 3].map(|()| world.ask(client, VIP)), [None, None, Some(VIRTUAL_MAC)]);
}

#[test]
fn a_move_announces_every_mac_that_the_port_holds() {
    let (mut world, [backup, master]) = vrrp_pair();
    for (vm, macs) in
        [(backup, vec![world.mac(backup)]), (master, vec![VIRTUAL_MAC, world.mac(master)])]
    {
        world.edit(|cloud| cloud.bind(vm, 1));
        world.forget_frames();
        world.migrate(vm, 1);
        world.wait(100);
        let rarps = world.wire.iter().filter(|it| it.0 == 1 && it.1[12..14] == [0x80, 0x35]);
        let announced = std::collections::BTreeSet::from_iter(rarps.map(|it| &it.1[6..12]));
        assert_eq!(Vec::from_iter(announced), Vec::from_iter(macs.iter().map(|it| it.0)));
    }
}

#[test]
fn router_advertisements_on_a_wire_are_the_physical_routers() {
    let (mut world, red, _) = red_and_green();
    let mac = world.mac(red);
    world.emit(red, &router_solicitation((mac, mac.link_local()), mac));
    assert_eq!(world.wire.len(), 1);
    world.wait(10_000);
    assert_eq!(world.frames_at(red).count(), 0);
}

#[test]
fn a_physical_machine_may_have_the_first_address_of_a_subnet_without_a_gateway() {
    let (mut world, red, _) = red_and_green();
    world.edit_subnet(meshgate_model::Id(101), |it| it.gateway = None);
    assert_eq!((world.ask(red, "10.0.0.1"), world.wire.len()), (None, 1));
}

#[test]
fn a_lease_on_a_wire_needs_no_router_for_its_renewal_or_the_hosts_services() {
    let (mut world, red, _) = red_and_green();
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    let mac = world.mac(red);
    world.emit(red, &ethernet_frame(mac, Mac::BROADCAST, &Packet::dhcp_discover(mac).bytes()));
    let offer = world.frames_at(red).next().unwrap();
    let has = |bytes: &[u8]| offer.windows(bytes.len()).any(|it| it == bytes);
    assert!([253, 254].iter().all(|&last| has(&[32, 169, 254, 169, last, 0, 0, 0, 0])));
    assert!(has(&[54, 4, 169, 254, 169, 254]));
    assert!(world.ask(red, "169.254.169.254").is_some());
}

#[test]
fn a_restarted_host_finds_a_silent_nested_vm_whose_address_is_in_no_subnet() {
    let mut world = World::with_wire();
    let outer = world.open_vm_of(BLUE, 0, "10.0.0.5");
    let packet = udp_frame((MACHINE, NESTED_MAC), "172.16.0.1:9", "172.16.0.2:9", b"");
    let mut probe = services::arp_request((MACHINE, ip("172.16.0.1")), ip("172.16.0.2")).to_vec();
    probe[..6].copy_from_slice(&NESTED_MAC.0);
    for first in [&packet, &probe] {
        world.restart(0, Disk::Kept);
        world.wait(100);
        world.emit_on_wire(first);
        assert_eq!(answer_arp(&mut world, outer, "172.16.0.2", NESTED_MAC), 1);
        assert_eq!(world.emit_on_wire(&packet), [outer]);
    }
}

#[test]
fn a_nested_router_that_its_host_has_not_seen_is_sent_a_packet_that_it_must_refuse() {
    let (mut world, ..) = red_and_green();
    let outer = world.open_vm_of(GREEN, 2, "10.0.0.7");
    let frame = udp_frame((MACHINE, NESTED_MAC), "203.0.113.7:9", "10.99.0.5:9", b"secret");
    assert_eq!(world.emit_on_wire(&frame), []);
    let probe = world.frames_at(outer).find(|it| it[..6] == NESTED_MAC.0).unwrap();
    let packet = Ip::parse_bare(&probe[14..]).unwrap();
    assert!(packet.ttl() == 1 && packet.transport_payload().is_empty());
    world.emit(outer, &services::arp_request((NESTED_MAC, ip(VIP)), ip("10.0.0.1")));
    assert_eq!(world.emit_on_wire(&frame), [outer]);
}

#[test]
fn a_guest_that_confirms_its_entry_for_a_virtual_ip_asks_the_wire_too() {
    let (mut world, _) = vrrp_pair();
    let client = world.vm_of(BLUE, 1, "10.0.0.7");
    let question = services::arp_request((world.mac(client), ip("10.0.0.7")), ip(VIP));
    world.emit(client, &[&VIRTUAL_MAC.0, &question[6..]].concat());
    assert_eq!(world.wire, [(1, question.to_vec())]);
}

#[test]
fn a_segment_in_doubt_is_bridged_only_by_a_host_that_has_carried_it_all_along() {
    for (was_deleted, count) in [(true, 0), (false, 1)] {
        let (mut world, red, _) = red_and_green();
        let frame = services::arp_request((world.mac(red), ip("10.0.0.5")), ip("10.0.0.254"));
        let (mut backup, network) = (world.cloud.clone(), world.cloud.read(red).network);
        if let Some(Object::Network(network)) = backup.objects(red.tenant).get_mut(&network) {
            network.is_in_doubt = true;
        }
        if was_deleted {
            world.edit(|cloud| [red.id, network].map(|it| cloud.delete(it)));
        }
        for _ in 0..2 {
            crate::patience::restore(&mut world, &backup);
            world.boot(red);
            world.wait(2_000);
            world.emit(red, &frame);
            assert_eq!(world.wire.len(), count, "{was_deleted}");
        }
        world.edit_network(|it| it.is_in_doubt = false);
        world.emit(red, &frame);
        assert_eq!(world.wire.len(), 1, "{was_deleted}");
    }
}

#[test]
fn a_machines_stale_cache_brings_no_packet_for_another_projects_address_to_a_vm() {
    for is_secured in [true, false] {
        let (mut world, red, _) = red_and_green();
        world.add_pair(red, "0.0.0.0/0", None);
        world.edit(|cloud| cloud.port(red).port_security = is_secured);
        let frames = ["10.0.0.1:9", "203.0.113.7:9"]
            .map(|from| udp_frame((MACHINE, world.mac(red)), from, "10.0.0.100:9", b""));
        assert!(frames.iter().all(|it| world.emit_on_wire(it) == [red]));
        world.vm_of(GREEN, 2, "10.0.0.100");
        assert!(frames.iter().all(|it| world.emit_on_wire(it).is_empty()), "{is_secured}");
    }
}
