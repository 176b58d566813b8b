//! Several projects on one network: none gets another's addresses, MACs, groups or packets.

use meshgate_datapath::services::{self, ndp};
use meshgate_model::*;
use meshgate_testkit::{ethernet_frame, ipv6_for};

use crate::{
    virtual_ips::{announce, answer_arp, reserve},
    world::*,
};

const NESTED_MAC: Mac = Mac([0x0a, 1, 2, 3, 4, 5]);

pub fn admit_only_the_group(world: &mut World) {
    world.edit(|cloud| {
        for object in cloud.objects(TenantId(1)).values_mut() {
            if let Object::Rule(rule @ Rule { direction: Direction::Ingress, .. }) = object {
                rule.remote = Remote::Group(GROUP);
            }
        }
    });
}

/// An unbound port of that project, which has the address in both IP versions if the network has.
pub fn reserve_for(world: &mut World, project: Option<TenantId>, address: &str) {
    let port = world.vm_of(project, 0, address);
    world.edit(|cloud| cloud.port(port).binding = None);
}

/// Who gets a datagram from a VM's own addresses.
pub fn send(world: &mut World, vm: ObjectRef, mac: Mac, to: &str) -> Vec<ObjectRef> {
    let from = format!("{}:9", world.cloud.address(vm));
    world.emit(vm, &udp_frame((world.mac(vm), mac), &from, &format!("{to}:9"), b""))
}

#[test]
fn a_host_that_is_behind_takes_no_port_for_the_member_whose_address_it_has_got() {
    for project in [GREEN, BLUE] {
        let mut world = World::new();
        admit_only_the_group(&mut world);
        let [server, member] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|it| world.vm(it.0, it.1));
        let stranger = world.vm_of(project, 2, "10.0.0.7");
        world.edit(|cloud| {
            let (group, direction) = (Id(50), Direction::Egress);
            cloud.add(0, Object::Rule(Rule { group, direction, ..Rule::default() }));
            cloud.port(stranger).groups = [group][..].into();
        });
        let to = world.mac(server);
        assert_eq!(send(&mut world, member, to, "10.0.0.5"), [server]);
        world.cut(0, true);
        world.edit(|cloud| {
            let address = cloud.read(member).fixed_ips[0];
            cloud.delete(member.id);
            cloud.port(stranger).fixed_ips.push(address);
        });
        let frame = udp_frame((world.mac(stranger), to), "10.0.0.6:7", "10.0.0.5:9", b"");
        assert_eq!(world.emit(stranger, &frame), []);
    }
}

#[test]
fn a_members_default_route_pair_does_not_put_the_outside_in_its_group() {
    let mut world = World::dual_stack();
    world.edit_subnet(World::IPV6_SUBNET, |it| it.is_routed = true);
    admit_only_the_group(&mut world);
    let [server, middlebox] =
        [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|it| world.vm_of(BLUE, it.0, it.1));
    ["0.0.0.0/0", "::/0"].into_iter().for_each(|it| world.add_pair(middlebox, it, None));
    let [inside, to] = ["10.0.0.77", "10.0.0.5"].map(|it| format!("[{}]:9", ipv6_for(ip(it))));
    for (from, to, is_member) in [
        (&*inside, &*to, true),
        ("[2001:db9::1]:9", &to, false),
        ("192.168.0.1:9", "10.0.0.5:9", true),
        ("203.0.113.7:9", "10.0.0.5:9", false),
    ] {
        let frame = udp_frame((world.mac(middlebox), world.mac(server)), from, to, b"");
        assert_eq!(world.emit(middlebox, &frame) == [server], is_member, "{from}");
    }
}

#[test]
fn on_an_external_network_a_port_holds_only_what_its_project_reserves() {
    let mut world = World::new();
    world.edit_subnet(Id(101), |it| it.public_pools = Some(Default::default()));
    world.edit(|cloud| cloud.router(ROUTER).is_uplink = true);
    let (client, paired) = (world.vm_of(RED, 0, "10.0.0.5"), world.vm_of(GREEN, 1, "10.0.0.6"));
    let (uplink, mac) = (Cloud::mac_of(ip("10.0.0.1")), world.mac(paired));
    world.add_pair(paired, "10.0.0.100/32", None);
    assert_eq!(world.ask(client, "10.0.0.100"), Some(uplink));
    announce(&mut world, paired, "10.0.0.100", mac);
    assert_eq!(world.ask(client, "10.0.0.100"), Some(uplink));
    let open = world.open_vm_of(GREEN, 2, "10.0.0.7");
    world.emit(open, &services::arp_announcement(ip("10.0.0.101"), world.mac(open)));
    assert_eq!(world.told_mac(client, "10.0.0.101"), None);

    let reserved = reserve(&mut world, "10.0.0.100", "10.0.0.100");
    world.edit(|cloud| cloud.detail(reserved).guest = GREEN);
    assert_eq!(world.ask(client, "10.0.0.100"), Some(mac));
}

#[test]
fn an_unbound_port_lends_its_addresses_only_within_its_project() {
    for (lender, borrower) in [(GREEN, BLUE), (BLUE, GREEN), (RED, GREEN), (GREEN, GREEN)] {
        let mut world = World::new();
        let (vm, neighbour) =
            (world.vm_of(borrower, 0, "10.0.0.5"), world.vm_of(lender, 1, "10.0.0.6"));
        world.add_pair(vm, "10.0.0.100/32", None);
        let (mac, is_lent) = (world.mac(vm), lender == borrower);
        announce(&mut world, vm, "10.0.0.100", mac);
        let shelved = reserve(&mut world, "10.0.0.100", "198.19.0.9");
        world.edit(|cloud| cloud.detail(shelved).guest = lender);
        assert_eq!(world.ask(neighbour, "10.0.0.100"), is_lent.then_some(mac));
        world.forget_frames();
        let packet = world.packet(Party::Outside, "198.19.0.9:80", Kind::Udp);
        world.inject(Party::Outside, &packet.bytes());
        assert_eq!(world.arrival().map(|it| it.0), is_lent.then_some(vm.into()));
    }
}

#[test]
fn a_borrowed_address_and_its_floating_ip_fail_over_between_its_borrowers_alone() {
    for (lender, service) in [(RED, GREEN), (BLUE, GREEN), (GREEN, RED)] {
        let mut world = World::new();
        let client = world.vm_of(lender, 0, "10.0.0.5");
        let [master, backup, other] = [(1, "10.0.0.6"), (2, "10.0.0.7"), (2, "10.0.0.8")]
            .map(|it| world.vm_of(service, it.0, it.1));
        let vip = reserve(&mut world, "10.0.0.100", "198.19.0.9");
        world.edit(|cloud| cloud.detail(vip).guest = lender);
        [master, backup, other]
            .into_iter()
            .for_each(|it| world.add_pair(it, "10.0.0.100/32", None));
        for vm in [master, backup] {
            world.edit(|cloud| cloud.port(vm).borrowed = vec![ip("10.0.0.100").into()]);
        }
        for (speaker, holder) in [(master, master), (backup, backup), (other, backup)] {
            let [mac, holders] = [speaker, holder].map(|it| world.mac(it));
            announce(&mut world, speaker, "10.0.0.100", mac);
            assert_eq!(world.ask(client, "10.0.0.100"), Some(holders));
            let frame = udp_frame((mac, world.mac(client)), "10.0.0.100:7", "10.0.0.5:9", b"");
            assert_eq!(world.emit(speaker, &frame) == [client], speaker != other);
            world.forget_frames();
            let packet = world.packet(Party::Outside, "198.19.0.9:80", Kind::Udp);
            world.inject(Party::Outside, &packet.bytes());
            assert_eq!(world.arrival().map(|it| it.0), Some(holder.into()));
        }
    }
}

#[test]
fn a_pair_with_a_bound_ports_mac_gets_only_the_frames_for_its_own_address() {
    let mut world = World::new();
    let [older, client] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|it| world.vm(it.0, it.1));
    let firewall = world.open_vm_of(BLUE, 2, "10.0.0.7");
    let mac = world.mac(firewall);
    world.add_pair(older, "10.0.0.200/32", mac);
    assert_eq!(send(&mut world, client, mac, "10.99.0.1"), [firewall]);
    assert_eq!(send(&mut world, client, mac, "10.0.0.200"), [older]);
}

#[test]
fn a_question_from_an_address_that_is_not_its_projects_reaches_no_other_guest() {
    let mut world = World::dual_stack();
    let (red, green) =
        (world.open_vm_of(RED, 0, "10.0.0.5"), world.open_vm_of(GREEN, 1, "10.0.0.6"));
    world.vm_of(RED, 2, "10.0.0.7");
    reserve(&mut world, "10.0.0.100", "198.19.0.9");
    reserve_for(&mut world, GREEN, "10.0.0.99");
    let mac = world.mac(green);
    for (address, is_its_own) in [("10.0.0.1", false), ("10.0.0.7", false), ("10.0.0.99", true)] {
        let [from, target] = [address, "10.0.0.254"].map(ip);
        let [from6, target6] = [from, target].map(|it| ipv6_for(it).to_string().parse().unwrap());
        let arp = services::arp_request((mac, from), target).to_vec();
        for frame in [arp, ndp::solicitation((mac, from6), target6)] {
            assert_eq!(world.emit(green, &frame) == [red], is_its_own, "{address}");
        }
    }
    assert_eq!(
        world.emit(green, &services::arp_request((mac, ip("10.0.0.100")), ip("10.0.0.254"))),
        []
    );
}

#[test]
fn a_guest_project_sends_from_no_other_projects_address_and_serves_only_itself() {
    let mut world = World::new();
    let green = world.open_vm_of(GREEN, 0, "10.0.0.5");
    let [own, red] = [(GREEN, "10.0.0.6"), (RED, "10.0.0.7")].map(|it| world.vm_of(it.0, 1, it.1));
    world.vm_of(RED, 2, "10.0.0.8");
    let (mac, to) = (world.mac(green), world.mac(red));
    for (from, passes) in [("10.0.0.8:9", false), ("10.0.0.1:9", false), ("10.0.0.99:9", true)] {
        let frame = udp_frame((mac, to), from, "10.0.0.7:9", b"");
        assert_eq!(world.emit(green, &frame) == [red], passes, "{from}");
    }
    let advertisement = icmpv6_frame((mac, mac.link_local()), &[&[134], &[0; 15]]);
    assert_eq!(world.emit(green, &advertisement), [own]);
}

#[test]
fn a_unicast_for_an_unknown_mac_is_flooded_only_within_its_project() {
    let mut world = World::new();
    let client = world.vm_of(RED, 0, "10.0.0.5");
    let green = world.open_vm_of(GREEN, 1, "10.0.0.6");
    reserve_for(&mut world, GREEN, "10.0.0.200");
    assert_eq!(send(&mut world, client, NESTED_MAC, "10.0.0.200"), []);
    // The other project's guest is asked instead, and then gets what is for its own address.
    assert_eq!(answer_arp(&mut world, green, "10.0.0.200", NESTED_MAC), 1);
    assert_eq!(send(&mut world, client, NESTED_MAC, "10.0.0.200"), [green]);

    let (red, unknown) = (world.open_vm_of(RED, 2, "10.0.0.7"), Mac([0x0a; 6]));
    assert_eq!(send(&mut world, client, unknown, "10.0.0.201"), [red]);
    let not_ip = [&unknown.0[..], &world.mac(red).0, &[0x88, 0xb5], &[0; 46]].concat();
    assert_eq!(world.emit(red, &not_ip), []);
}

#[test]
fn a_packet_for_a_gateway_that_nobody_has_is_not_flooded() {
    let mut world = World::new();
    world.remove_interfaces();
    let client = world.vm_of(RED, 0, "10.0.0.5");
    world.open_vm_of(RED, 1, "10.0.0.6");
    let spare = world.ask(client, "10.0.0.1").unwrap();
    assert_eq!(send(&mut world, client, spare, "203.0.113.9"), []);
}

#[test]
fn a_secured_ports_later_fragments_are_flooded_only_after_their_first() {
    let mut world = World::new();
    let (client, open) = (world.vm(0, "10.0.0.5"), world.open_vm_of(BLUE, 1, "10.0.0.6"));
    let pieces = world.packet(client, "10.0.0.200:9", Kind::Udp).with_data([7; 100]).pieces(64);
    let [first, later] = [0, 1].map(|n| ethernet_frame(world.mac(client), NESTED_MAC, &pieces[n]));
    assert_eq!(world.emit(client, &later), []);
    world.wait(1_000);
    assert_eq!(world.emit(client, &first), [open]);
    assert_eq!(world.emit(client, &later), [open]);
}

#[test]
fn guests_are_told_when_an_address_leaves_a_port_whose_pair_still_covers_it() {
    let mut world = World::new();
    let (old, client) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.add_pair(old, "0.0.0.0/0", None);
    let second = FixedIp { subnet: Id(101), address: ip("10.0.0.9").into() };
    world.edit(|cloud| cloud.port(old).fixed_ips.push(second));
    assert_eq!(world.ask(client, "10.0.0.9"), Some(world.mac(old)));
    world.edit(|cloud| cloud.port(old).fixed_ips.pop());
    let new = world.vm(2, "10.0.0.9");
    assert_eq!(world.told_mac(client, "10.0.0.9"), Some(world.mac(new)));
}

#[test]
fn a_guests_rule_for_a_prefix_admits_no_vm_of_the_owner_that_no_route_leads_to() {
    let mut world = World::new();
    let (owners, red) = (world.open_vm_of(BLUE, 0, "10.0.0.5"), world.vm_of(RED, 1, "10.0.0.6"));
    let passes = |world: &mut World, port| {
        let (macs, from) = ((world.mac(owners), world.mac(red)), format!("203.0.113.7:{port}"));
        world.emit(owners, &udp_frame(macs, &from, "10.0.0.6:9", b"")) == [red]
    };
    assert!(passes(&mut world, 1), "where anybody may call, a forged source gains nothing");
    world.edit(|cloud| {
        for object in cloud.objects(TenantId(1)).values_mut() {
            if let Object::Rule(rule @ Rule { direction: Direction::Ingress, .. }) = object {
                rule.remote = Remote::Cidr(net("203.0.113.0/24"));
            }
        }
    });
    assert!(!passes(&mut world, 1) && !passes(&mut world, 2));

    let (destination, nexthop) = (net("203.0.113.0/24"), ip("10.0.0.5").into());
    let route = meshgate_model::Route { destination, nexthop };
    world.edit(|cloud| cloud.router(ROUTER).routes = vec![route]);
    assert!(passes(&mut world, 3));
    world.edit(|cloud| cloud.router(ROUTER).routes.clear());
    assert!(!passes(&mut world, 4));
    let subnet = world.cloud.read(red).fixed_ips[0].subnet;
    world.edit_subnet(subnet, |it| it.host_routes.push(route));
    assert!(passes(&mut world, 5));
}

#[test]
fn a_networks_owner_poses_as_no_guest_to_its_neighbours_on_the_subnet() {
    let mut world = World::new();
    let owners = world.open_vm_of(BLUE, 0, "10.0.0.5");
    let [red, _] = ["10.0.0.6", "10.0.0.7"].map(|it| world.vm_of(RED, 1, it));
    for (from, passes) in [("10.0.0.7:9", false), ("203.0.113.7:9", true)] {
        let frame = udp_frame((world.mac(owners), world.mac(red)), from, "10.0.0.6:9", b"");
        assert_eq!(world.emit(owners, &frame) == [red], passes, "{from}");
    }
}

#[test]
fn a_guest_project_announces_only_what_it_has_reserved() {
    for (project, may) in [(BLUE, true), (GREEN, false)] {
        let mut world = World::new();
        let (client, vm) =
            (world.vm_of(project, 0, "10.0.0.5"), world.vm_of(project, 1, "10.0.0.6"));
        world.add_pair(vm, "10.0.0.0/24", None);
        let mac = world.mac(vm);
        announce(&mut world, vm, "10.0.0.100", mac);
        assert_eq!(world.ask(client, "10.0.0.100"), may.then_some(mac));
        reserve_for(&mut world, project, "10.0.0.101");
        announce(&mut world, vm, "10.0.0.101", mac);
        assert_eq!(world.ask(client, "10.0.0.101"), Some(mac));
    }
}

#[test]
fn a_pairs_address_stays_in_its_project_while_its_port_is_down() {
    let mut world = World::new();
    let (client, owners) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let former = world.vm_of(GREEN, 2, "10.0.0.7");
    world.add_pair(former, "10.0.0.100/32", None);
    world.add_pair(owners, "10.0.0.0/24", None);
    world.edit(|cloud| cloud.port(former).up = false);
    let mac = world.mac(owners);
    announce(&mut world, owners, "10.0.0.100", mac);
    assert_eq!(world.ask(client, "10.0.0.100"), None);
}

#[test]
fn a_stale_cache_brings_no_packet_for_another_projects_address_to_a_pair() {
    for (project, pair) in [(RED, "10.0.0.100/32"), (RED, "0.0.0.0/0"), (BLUE, "0.0.0.0/0")] {
        let mut world = World::new();
        let (client, former) =
            (world.vm_of(project, 0, "10.0.0.5"), world.vm_of(project, 1, "10.0.0.6"));
        world.add_pair(former, pair, None);
        let cached = world.mac(former);
        assert_eq!(send(&mut world, client, cached, "10.0.0.100"), [former]);
        let heir = world.vm_of(GREEN, 2, "10.0.0.100");
        assert_ne!(send(&mut world, client, cached, "10.0.0.100"), [former], "{pair}");
        let new_flow = udp_frame((world.mac(client), cached), "10.0.0.5:8", "10.0.0.100:9", b"");
        world.emit(client, &new_flow);
        assert_eq!([heir, former].map(|it| world.frames_at(it).count()), [1, 0], "{pair}");
        world.edit(|cloud| cloud.port(heir).binding = None);
        assert_eq!(send(&mut world, client, cached, "10.0.0.100"), [], "{pair}");
    }
}

#[test]
fn a_stale_sender_brings_no_packet_for_another_projects_address_to_a_pair() {
    let mut world = World::new();
    let (client, former) = (world.vm_of(GREEN, 0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.add_pair(former, "0.0.0.0/0", None);
    world.cut(0, true);
    world.vm_of(GREEN, 2, "10.0.0.100");
    let cached = world.mac(former);
    assert_eq!(send(&mut world, client, cached, "10.0.0.100"), []);
}

#[test]
fn a_free_address_that_the_owner_uses_gets_no_other_projects_packets() {
    let mut world = World::new();
    let owners = world.open_vm_of(BLUE, 0, "10.0.0.5");
    let [own, guest] =
        [(BLUE, "10.0.0.6"), (GREEN, "10.0.0.7")].map(|it| world.vm_of(it.0, 0, it.1));
    let mac = world.mac(owners);
    announce(&mut world, owners, "10.0.0.100", mac);
    assert_eq!(send(&mut world, own, mac, "10.0.0.100"), [owners]);
    assert_eq!(send(&mut world, guest, mac, "10.0.0.100"), []);
    reserve_for(&mut world, BLUE, "10.0.0.100");
    assert_eq!(send(&mut world, guest, mac, "10.0.0.100"), [owners]);
}
