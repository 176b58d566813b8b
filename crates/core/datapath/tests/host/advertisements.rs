//! What an IPv6 guest is told, and that it is told of whatever has ended.

use meshgate_model::{DhcpOption, FormerOptions, FormerSubnet, Ipv6Mode, Mac, ObjectRef};
use meshgate_testkit::ipv6_for;

use crate::world::*;

const PREFIX: u8 = 3;
const NAME_SERVERS: u8 = 25;
const SEARCH_LIST: u8 = 31;

/// The lifetime of each option of that kind, with what follows it, in the advertisements that a VM has been given.
fn told(world: &World, vm: ObjectRef, kind: u8) -> Vec<(u32, Vec<u8>)> {
    let mut all = Vec::new();
    for frame in world.frames_at(vm).filter(|it| it.get(54) == Some(&134)) {
        let mut rest = &frame[70..];
        while let [_, length, ..] = *rest {
            let option = rest.split_off(..usize::from(length) * 8).unwrap();
            let lifetime = u32::from_be_bytes(option[4..8].try_into().unwrap());
            all.extend((option[0] == kind).then(|| (lifetime, option[8..].to_vec())));
        }
    }
    all.sort();
    all.dedup();
    all
}

#[test]
fn a_deleted_prefix_is_withdrawn_whatever_its_guest_or_its_host_has_missed() {
    for has_lost_log in [false, true] {
        let mut world = World::dual_stack();
        let vm = world.vm_of(BLUE, 0, "10.0.0.5");
        world.edit(|cloud| cloud.port(vm).up = false);
        world.edit(|cloud| (cloud.port(vm).fixed_ips.pop(), cloud.delete(World::IPV6_SUBNET)));
        if has_lost_log {
            let cidr = net(&format!("{}/64", ipv6_for(ip("10.0.0.0"))));
            let former = FormerSubnet { cidr, until: u64::MAX, ..FormerSubnet::default() };
            world.edit_network(|it| it.former_subnets.push(former));
            world.restart(0, Disk::Empty);
        }
        world.wait(60_000);
        world.forget_frames();
        world.edit(|cloud| cloud.port(vm).up = true);
        assert!(matches!(told(&world, vm, PREFIX)[..], [(0, _)]));
    }
}

#[test]
fn a_removed_name_server_is_withdrawn() {
    let mut world = World::dual_stack();
    let [old, new] = ["fd00::53", "fd00::54"].map(|it| it.parse::<std::net::Ipv6Addr>().unwrap());
    world.edit_subnet(World::IPV6_SUBNET, |it| it.dns = vec![old.into()]);
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    for (gone, kept) in [(old, new), (new, old)] {
        world.forget_frames();
        world.edit_subnet(World::IPV6_SUBNET, |it| it.dns = vec![kept.into()]);
        let expected = [(0, gone.octets().to_vec()), (65_535, kept.octets().to_vec())];
        assert_eq!(told(&world, vm, NAME_SERVERS), expected);
        assert!(matches!(told(&world, vm, PREFIX)[..], [(65_535, _)]));
    }
}

#[test]
fn an_ipv6_guest_is_told_its_domain() {
    const NAME: &[u8] = b"\x04corp\x07example\0";
    let mut world = World::dual_stack();
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    world.edit_network(|it| it.dns_domain = "corp.example".into());
    assert_eq!(told(&world, vm, SEARCH_LIST), [(65_535, [NAME, &[0; 2]].concat())]);
    let (mac, servers) = (world.mac(vm), Mac([0x33, 0x33, 0, 1, 0, 2]));
    let client = format!("[{}]:546", mac.link_local());
    world.emit(vm, &udp_frame((mac, servers), &client, "[ff02::1:2]:547", &[11, 0, 0, 1]));
    assert!(world.frames_at(vm).any(|it| it.ends_with(&[&[0, 24, 0, 14], NAME].concat())));
}

#[test]
fn a_withdrawal_offers_no_prefix_that_the_host_does_not_advertise() {
    let mut world = World::dual_stack();
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    world.forget_frames();
    world.edit_subnet(World::IPV6_SUBNET, |it| {
        (it.dhcp, it.address_mode, it.ra_mode) = (false, None, None);
    });
    let cidr = net(&format!("{}/64", ipv6_for(ip("10.0.0.0"))));
    let dns = vec!["fd00::53".parse().unwrap()];
    let former = FormerSubnet { cidr, dns, until: u64::MAX, ..FormerSubnet::default() };
    world.edit_network(|it| it.former_subnets.push(former));
    world.wait(60_000);
    assert!(matches!(told(&world, vm, NAME_SERVERS)[..], [(0, _), ..]));
    assert!(told(&world, vm, PREFIX).iter().all(|it| it.0 == 0));
}

#[test]
fn an_automatic_address_is_withdrawn_when_its_prefix_comes_back_for_dhcp() {
    let mut world = World::dual_stack();
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    world.forget_frames();
    let mode = Some(Ipv6Mode::Dhcpv6Stateful);
    world.edit_subnet(World::IPV6_SUBNET, |it| (it.address_mode, it.ra_mode) = (mode, mode));
    assert!(matches!(told(&world, vm, PREFIX)[..], [(0, _), (65_535, _)]));
}

#[test]
fn a_former_router_is_withdrawn_from_its_own_mac() {
    let mut world = World::dual_stack();
    let (cidr, mac) = (net(&format!("{}/64", ipv6_for(ip("10.0.0.0")))), Mac([2, 0, 0, 0, 0, 9]));
    let former = FormerSubnet { cidr, router: Some(mac), until: u64::MAX, ..<_>::default() };
    world.edit_network(|it| it.former_subnets.push(former));
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    world.wait(60_000);
    let lifetimes = world.frames_at(vm).filter(|it| it[6..12] == mac.0).map(|it| [it[60], it[61]]);
    assert_eq!(lifetimes.max(), Some([0, 0]));
}

#[test]
fn a_ports_former_name_server_is_withdrawn_by_a_host_that_never_advertised_it() {
    let mut world = World::dual_stack();
    let vm = world.vm_of(BLUE, 0, "10.0.0.5");
    let option = |last| DhcpOption { code: 23, value: [[0xfd; 15].as_slice(), &[last]].concat() };
    world.cut(0, true);
    world.edit(|cloud| {
        let former = FormerOptions { options: vec![option(1)], until: u64::MAX, ..<_>::default() };
        cloud.detail(vm).former_dhcpv6_options = vec![former];
        cloud.detail(vm).dhcpv6_options = vec![option(2)];
    });
    world.move_to(vm, 1);
    world.wait(60_000);
    assert_eq!(told(&world, vm, NAME_SERVERS), [(0, option(1).value), (65_535, option(2).value)]);
}
