//! Public IPv6 addresses behind two routers of one tenant, between which packets turn round at a gateway.

use std::net::IpAddr;

use meshgate_model::*;
use meshgate_wire::packet::{IpHeader, protocol};

use crate::{broadcast::unsecure, projects::admit_only_the_group, world::*};

fn address(subnet: u16, last: u16) -> IpAddr {
    [0x2001, 0xdb8, 0x100, subnet, 0, 0, 0, last].into()
}

fn router_mac(subnet: u16) -> Mac {
    Mac([2, 9, 9, 9, 9, subnet as u8])
}

/// Network 0 has subnets 1 and 2, each with a router and with a VM at `::5`.
fn two_routers() -> (World, [ObjectRef; 2]) {
    let mut world = World::dual_stack();
    let vms = [1, 2].map(|n| {
        let vm = world.vm(n.into(), &format!("10.0.0.{}", 4 + n));
        world.edit(|cloud| {
            let (network, gateway) = (Id(100), address(n, 1));
            let cidr = net(&format!("{}/64", address(n, 0)));
            let subnet = Subnet {
                network,
                cidr,
                gateway: Some(gateway),
                is_routed: true,
                ..Subnet::default()
            };
            let subnet = cloud.add(0, Object::Subnet(subnet));
            let router = Router { up: true, external: true, ..Router::default() };
            let router = Some(cloud.add(0, Object::Router(router)));
            let fixed_ips = [FixedIp { subnet, address: gateway }].into();
            cloud.add(
                0,
                Object::Port(Port {
                    network,
                    mac: router_mac(n),
                    fixed_ips,
                    up: true,
                    router,
                    ..Port::default()
                }),
            );
            cloud.port(vm).fixed_ips.push(FixedIp { subnet, address: address(n, 5) });
        });
        vm
    });
    (world, vms)
}

/// Whether a datagram from the first VM's address reaches the second VM.
fn reaches(world: &mut World, from: ObjectRef, to: ObjectRef) -> bool {
    world.last_port += 1;
    let [source, destination] = [1, 2].map(|n| format!("[{}]:{}", address(n, 5), world.last_port));
    world.emit(from, &udp_frame((world.mac(from), router_mac(1)), &source, &destination, b"call"));
    world.frames_at(to).any(|it| it.ends_with(b"call"))
}

#[test]
fn isolated_ports_do_not_reach_each_other_by_way_of_a_gateway() {
    let (mut world, [a, b]) = two_routers();
    for (community, is_reached) in [("web", true), ("", false)] {
        world.edit(|cloud| [a, b].map(|vm| cloud.port(vm).community.replace(community.into())));
        assert_eq!(reaches(&mut world, a, b), is_reached);
    }
}

#[test]
fn a_remote_group_matches_its_member_behind_another_router_and_nobody_who_poses_as_that() {
    let (mut world, [a, b]) = two_routers();
    world.edit(|cloud| [a, b].into_iter().for_each(|vm| cloud.detail(vm).guest = GREEN));
    admit_only_the_group(&mut world);
    assert!(reaches(&mut world, a, b));
    let owners = world.vm(0, "10.0.0.9");
    unsecure(&mut world, owners);
    assert!(!reaches(&mut world, owners, b));

    let [source, destination] = [1, 2].map(|n| format!("[{}]:9", address(n, 5)));
    world.inject(
        Party::Outside,
        &udp_frame((MACHINE, MACHINE), &source, &destination, b"call")[14..],
    );
    world.settle();
    assert!(!world.frames_at(b).any(|it| it.ends_with(b"call")));
}

#[test]
fn an_error_that_needs_no_flow_comes_from_no_address_of_the_tenant() {
    for is_stateless in [true, false] {
        let (mut world, [a, _]) = two_routers();
        match is_stateless {
            true => world.edit(|cloud| cloud.port(a).is_stateless = true),
            false => unsecure(&mut world, a),
        }
        let (destination, far) = (address(1, 5), "2001:db9::1".parse().unwrap());
        let quoted = udp_frame(
            (MACHINE, MACHINE),
            &format!("[{destination}]:9"),
            &format!("[{far}]:9"),
            b"cause",
        );
        for (source, passes) in [(far, true), (address(1, 6), false), (address(2, 5), false)] {
            let (mut packet, too_big) = (Vec::new(), [2, 0, 0, 0, 0, 0, 5, 0]);
            IpHeader { source, destination, protocol: protocol::ICMPV6, ttl: 64 }
                .write(&mut packet, &[&too_big, &quoted[14..]]);
            world.forget_frames();
            world.inject(Party::Outside, &packet);
            world.settle();
            assert_eq!(world.frames_at(a).any(|it| it.ends_with(b"cause")), passes, "{source}");
        }
    }
}

#[test]
fn a_server_behind_a_director_answers_the_outsides_datagrams_directly() {
    let (mut world, [director, server]) = two_routers();
    unsecure(&mut world, director);
    world.add_pair(server, &format!("{}/128", address(1, 5)), None);
    let (client, service) = ("[2001:db9::1]:9", &format!("[{}]:53", address(1, 5)));
    for _ in 0..2 {
        let call = udp_frame((world.mac(director), world.mac(server)), client, service, b"call");
        assert_eq!(world.emit(director, &call), [server]);
        let answer = udp_frame((world.mac(server), router_mac(1)), service, client, b"answer");
        world.emit(server, &answer);
        assert!(world.arrived.iter().any(|it| it.0 == Party::Outside));
    }
}

#[test]
fn a_private_subnet_with_a_public_prefix_does_not_reach_the_outside() {
    for is_secured in [true, false] {
        let (mut world, [real, _]) = two_routers();
        let twin = world.vm(0, "10.0.1.5");
        world.edit(|cloud| {
            let (network, cidr) = (cloud.port(twin).network, net("2001:db8:100:1::/64"));
            let subnet = Subnet { network, cidr, ..Subnet::default() };
            let subnet = cloud.add(0, Object::Subnet(subnet));
            let fixed_ips = [FixedIp { subnet, address: address(1, 1) }].into();
            let port = Port { network, mac: router_mac(1), fixed_ips, up: true, ..Port::default() };
            cloud.add(0, Object::Port(Port { router: Some(ROUTER), ..port }));
            cloud.port(twin).fixed_ips.push(FixedIp { subnet, address: address(1, 5) });
            cloud.port(twin).port_security = is_secured;
        });
        for vm in [real, twin] {
            let (macs, source) = ((world.mac(vm), router_mac(1)), format!("[{}]:9", address(1, 5)));
            world.emit(vm, &udp_frame(macs, &source, "[2001:db9::1]:9", b"call"));
            assert_eq!(world.arrived.iter().any(|it| it.0 == Party::Outside), vm == real);
        }
    }
}

#[test]
fn only_a_director_of_its_own_project_opens_a_servers_way_to_the_outside() {
    let (mut world, [server, _]) = two_routers();
    let (own, far) = (address(1, 5), "2001:db9::1".parse().unwrap());
    let segment = |macs, ends, [from, to]: [u8; 2], (acknowledged, flags)| {
        let header =
            [0, from, 0, to, 0, 0, 0, 99, 0, 0, 0, acknowledged, 0x50, flags, 9, 9, 0, 0, 0, 0];
        ip_frame(macs, ends, protocol::TCP, &[&header])
    };
    for (port, project, is_sent) in [(20, BLUE, true), (21, RED, false)] {
        let director = world.open_vm_of(project, 3, &format!("10.0.0.{port}"));
        let [by, at] = [director, server].map(|it| world.mac(it));
        assert_eq!(
            world.emit(director, &segment((by, at), (far, own), [port, 80], (0, 2))),
            [server]
        );
        world.emit(server, &segment((at, router_mac(1)), (own, far), [80, port], (100, 18)));
        assert_eq!(world.arrived.iter().any(|it| it.0 == Party::Outside), is_sent);
    }
}
