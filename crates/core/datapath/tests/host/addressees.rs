//! A port with port security gets unicast only for its own addresses and pairs.

use meshgate_model::{AddressPair, DhcpOption, FixedIp, Id, Mac, Object};
use meshgate_testkit::ethernet_frame;

use crate::world::*;

pub fn is_arp(_: Party, frame: &[u8]) -> bool {
    frame[12..14] == [8, 6]
}

#[test]
fn an_address_that_has_left_a_running_vm_is_announced_and_brings_that_vm_nothing() {
    for pair in [Some("10.0.0.200/32"), None] {
        let mut world = World::new();
        world.diverts = is_arp;
        let (client, old) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        let [own, stale] = [client, old].map(|vm| world.cloud.read(vm).mac);
        world.edit(|cloud| {
            let port = cloud.port(old);
            port.fixed_ips.push(FixedIp { address: ip("10.0.0.7").into(), ..port.fixed_ips[0] });
            port.address_pairs.extend(pair.map(|it| AddressPair { cidr: net(it), mac: stale }));
        });
        let packet = world.packet(client, "10.0.0.7:53", Kind::Udp).bytes();
        let receiver = |world: &mut World| {
            world.send_frame(0, client, ethernet_frame(own, stale, &packet));
            world.arrival().map(|it| it.0)
        };
        assert_eq!(receiver(&mut world), Some(old.into()));

        world.edit(|cloud| cloud.port(old).fixed_ips.pop());
        let new = world.vm(2, "10.0.0.7");
        assert_eq!(receiver(&mut world), None, "{pair:?}");
        let claim = [&world.cloud.read(new).mac.0[..], &[10, 0, 0, 7]].concat();
        let is_told = |it: &(Party, Vec<u8>)| it.0 == client.into() && it.1[22..32] == claim;
        assert!(world.diverted.iter().any(is_told), "{pair:?}");
    }
}

#[test]
fn a_port_that_inherits_a_next_hops_address_gets_nothing_by_its_route() {
    let mut world = World::new();
    let (client, heir) = (world.vm(0, "10.0.1.5"), world.vm(1, "10.0.0.9"));
    world.edit(|cloud| cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.9"));
    let packet = world.packet(client, "10.9.0.1:7", Kind::Udp);
    assert_eq!(world.send(client, &packet), None);
    world.edit(|cloud| cloud.allow_pair(heir, "10.9.0.0/24"));
    assert!(world.send(client, &packet).is_some());
}

#[test]
fn a_guest_is_told_of_the_new_mac_of_a_next_hop_that_its_ports_options_name() {
    let (router, routes) = ((3, vec![10, 0, 0, 9]), (121, vec![24, 10, 9, 0, 10, 0, 0, 9]));
    for (code, value) in [router, routes] {
        let mut world = World::new();
        world.diverts = is_arp;
        let (client, hop) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.9"));
        let option = DhcpOption { code, value };
        world.edit(|cloud| {
            cloud.port(client).detail.get_or_insert_default().dhcp_options.push(option.clone());
        });
        let packet = world.packet(client, "10.9.0.1:7", Kind::Udp).bytes();
        let (own, gone) = (world.cloud.read(client).mac, Mac([2, 0, 0, 0, 0, 9]));
        world.send_frame(0, client, ethernet_frame(own, gone, &packet));
        assert_eq!(world.arrival(), None);
        let claim = [&world.cloud.read(hop).mac.0[..], &[10, 0, 0, 9]].concat();
        let is_told = |it: &(Party, Vec<u8>)| it.0 == client.into() && it.1[22..32] == claim;
        assert!(world.diverted.iter().any(is_told), "option {code}");
    }
}

#[test]
fn a_guest_on_two_subnets_is_told_of_the_next_hop_of_its_lease() {
    let mut world = World::new();
    world.diverts = is_arp;
    let (client, hop) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.9"));
    let first = world.cloud.read(client).fixed_ips[0];
    world.edit_subnet(first.subnet, |it| it.gateway = Some(ip("10.0.0.9").into()));
    world.edit(|cloud| {
        let objects = cloud.objects(client.tenant);
        let Object::Subnet(mut second) = objects[&first.subnet].clone() else { panic!() };
        (second.cidr, second.gateway) = (net("10.7.0.0/24"), Some(ip("10.7.0.1").into()));
        objects.insert(Id(7_777), Object::Subnet(second));
        let address = ip("10.7.0.5").into();
        cloud.port(client).fixed_ips.push(FixedIp { address, subnet: Id(7_777) });
    });
    let packet = world.packet(client, "10.9.0.1:7", Kind::Udp).bytes();
    let (own, gone) = (world.cloud.read(client).mac, Mac([2, 0, 0, 0, 0, 9]));
    world.send_frame(0, client, ethernet_frame(own, gone, &packet));
    assert_eq!(world.arrival(), None);
    let claim = [&world.cloud.read(hop).mac.0[..], &[10, 0, 0, 9]].concat();
    assert!(world.diverted.iter().any(|it| it.0 == client.into() && it.1[22..32] == claim));
}
