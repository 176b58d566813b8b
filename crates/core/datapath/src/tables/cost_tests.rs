//! What one packet can cost in a tenant that is built to be costly, within the default quotas.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use meshgate_model::{
    AddressPair, Binding, FixedIp, Generation, HostId, HostRef, Id, Mac, Network, Object, Port,
    Route, Router, Subnet,
};
use meshgate_wire::tunnel::End;

use super::{Hosts, Tenant, ports::Ports};

fn address(number: u64) -> IpAddr {
    Ipv4Addr::from_bits(0x0a00_0000 + number as u32).into()
}

fn port(subnet: Id, number: u64) -> Port {
    let [.., a, b, c] = number.to_be_bytes();
    let fixed_ips = [FixedIp { subnet, address: address(number) }].into();
    Port { network: Id(1), mac: Mac([2, 0, 0, a, b, c]), fixed_ips, up: true, ..Port::default() }
}

/// Each port has 64 groups and 32 pairs, of which all have the first.
#[test]
fn a_forwarded_packet_finds_each_group_once() {
    const PORTS: u64 = 10_000;
    let (mut ports, mut hosts) = (Ports::new(0), Hosts::default());
    for n in 1..=PORTS {
        let pair = |k| {
            let (first, length) = if k == 0 { (0, 9 + n % 24) } else { (n << 8 | k, 32) };
            let cidr = IpNet::new(address(1 << 23 | first), length as u8).unwrap();
            AddressPair { cidr, mac: Mac([2; 6]) }
        };
        let groups = (0..64).map(|k| Id((n + k) % 1000)).collect();
        let address_pairs = (0..32).map(pair).collect();
        ports.put(Id(n), &Port { groups, address_pairs, ..port(Id(2), n) }, &mut hosts);
    }
    let found = ports.groups_with(address(1 << 23), 0).len();
    assert!((64..=1000).contains(&found), "{found}");
    assert_eq!(ports.groups_with(address(7), 0)[..], Vec::from_iter((7..71).map(Id)));
    assert!(ports.groups_with(address(1 << 23 | 900 << 8 | 5), 0).contains(&Id(963)));
    // Its class changes with the high half of its generation.
    ports.learn(Id(900), 0, Generation(1 << 40));
    assert!(ports.groups_with(address(1 << 23 | 900 << 8 | 5), 0).contains(&Id(963)));
    (1..=PORTS).for_each(|n| assert!(ports.remove(Id(n))));
    ports.put(Id(1), &port(Id(2), 1), &mut hosts);
    assert!(ports.groups_with(address(1 << 23), 0).is_empty());
}

#[test]
fn one_address_on_many_networks_is_found_on_each_without_a_long_search() {
    const NETWORKS: u64 = 1000;
    let (mut ports, mut hosts) = (Ports::new(0), Hosts::default());
    let host = HostRef { id: HostId(1), tunnel: ([127, 0, 0, 1], 1).into() };
    let binding = Some(Binding { host, generation: Generation(1) });
    let addresses = [address(7), [0xfd00, 0, 0, 0, 0, 0, 0, 7].into()];
    let on = |n| Port {
        network: Id(n),
        groups: vec![Id(n)].into(),
        binding,
        fixed_ips: addresses.iter().map(|&address| FixedIp { subnet: Id(2), address }).collect(),
        ..port(Id(2), 7)
    };
    let forwarder = Id(NETWORKS + 1);
    ports.put(forwarder, &port(Id(2), 8), &mut hosts);
    let mut expect = |ports: &mut Ports, is_there: fn(u64) -> bool| {
        for n in 1..=NETWORKS {
            match is_there(n) {
                true => ports.put(Id(n), &on(n), &mut hosts),
                false => _ = ports.remove(Id(n)),
            }
        }
        for address in addresses {
            for n in 1..=NETWORKS {
                let found = ports.with_address(Id(n), address).map(|it| it.id());
                assert_eq!(found, is_there(n).then_some(Id(n)));
            }
            let groups = Vec::from_iter((1..=NETWORKS).filter(|&n| is_there(n)).map(Id));
            assert_eq!(ports.groups_with(address, 0)[..], groups);
        }
        assert!(ports.rows_searched_for(Ipv4Addr::new(10, 0, 0, 7)) < 10);
    };
    expect(&mut ports, |_| true);
    expect(&mut ports, |n| n % 3 == 0);
    expect(&mut ports, |n| n % 2 == 1);
    expect(&mut ports, |_| false);
}

/// 100 routers are each on 100 subnets of one network, and send everything round in a ring.
#[test]
fn a_stale_hosts_packet_is_routed_once_from_each_router() {
    let (mut tenant, destination) = (Tenant::new(0), IpAddr::from([8; 4]));
    tenant.put(Id(1), Object::Network(Network { up: true, mtu: 1500, ..Network::default() }));
    for s in 0..100 {
        let cidr = IpNet::new(address(s << 8), 24).unwrap();
        tenant
            .put(Id(100 + s), Object::Subnet(Subnet { network: Id(1), cidr, ..Subnet::default() }));
    }
    for r in 0..100 {
        let route = |length| Route {
            destination: IpNet::new(destination, length).unwrap().trunc(),
            nexthop: address(1 + (r + 1) % 100),
        };
        let routes = (1..=32).map(route).collect();
        let router = Router { up: true, external: true, routes, ..Router::default() };
        tenant.put(Id(200 + r), Object::Router(router));
        for s in 0..100 {
            let interface = port(Id(100 + s), s << 8 | (1 + r));
            let interface = Port { router: Some(Id(200 + r)), up: s > 0 || r > 0, ..interface };
            assert!(tenant.attach(Id(1000 + 100 * r + s), &interface));
        }
    }
    let pinned = tenant.routed_paths(Id(1), destination, Some(End::OUTSIDE.port));
    assert_eq!(pinned.count(), 8);
    assert_eq!(tenant.routed_paths(Id(1), [200; 4].into(), None).count(), 100);
}
