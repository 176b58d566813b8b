//! One of each object and resource. Neighbouring fields differ, so that a swap of two shows.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::*;
use meshgate_neutron::{Resource, state};

fn ip(last: u8) -> IpAddr {
    [10, 0, 0, last].into()
}

fn host(id: u8) -> HostRef {
    HostRef { id: HostId(id.into()), tunnel: (ip(id), 6081).into() }
}

fn forward() -> Forward {
    let via = Floating { router: Id(1), public: ip(2), private: ip(3) };
    Forward { via, protocol: 6, public_ports: (4, 5), private_ports: (7, 8) }
}

fn ranges() -> Vec<NatRange> {
    let range =
        |state| NatRange { id: Id(1), router: Id(2), address: ip(3), first: 4, last: 5, state };
    [RangeState::Active, RangeState::Spare, RangeState::Resting].map(range).into()
}

fn port() -> Port {
    let detail = PortDetail {
        abandoned: vec![3],
        previous: vec![Binding { host: host(2), generation: 3 }],
        ranges: ranges(),
        floating: vec![forward().via],
        forwards: vec![forward()],
        dhcp_options: vec![DhcpOption { code: 4, value: vec![5] }],
    };
    Port {
        network: Id(1),
        mac: Mac([2; 6]),
        fixed_ips: [FixedIp { subnet: Id(3), address: ip(4) }].into(),
        groups: [Id(5), Id(6)].into(),
        up: true,
        port_security: false,
        address_pairs: vec![AddressPair { cidr: ip(7).into(), mac: Mac([8; 6]) }],
        router: Some(Id(9)),
        binding: Some(Binding { host: host(10), generation: 11 }),
        prepared: Some(Binding { host: host(1), generation: 12 }),
        detail: Some(detail.into()),
    }
}

pub fn objects() -> Vec<Object> {
    let routes = vec![Route { destination: ip(1).into(), nexthop: ip(2) }];
    let rule = |direction, remote| {
        let (protocol, port_min, port_max) = (Some(6), Some(2), Some(3));
        Object::Rule(Rule { group: Id(1), direction, protocol, port_min, port_max, remote })
    };
    let enrolled = |role| Object::Host(Host { name: "a".into(), tunnel: host(1).tunnel, role });
    vec![
        Object::Port(port()),
        Object::Network(Network { up: true, mtu: 1370 }),
        Object::Subnet(Subnet {
            network: Id(1),
            cidr: ip(2).into(),
            gateway: Some(ip(3)),
            dhcp: true,
            dns: vec![ip(4)],
            host_routes: routes.clone(),
            public_pools: Some(vec![([10, 0, 0, 5].into(), [10, 0, 0, 6].into())]),
        }),
        Object::Router(Router { up: true, external: false, snat: true, routes }),
        rule(Direction::Ingress, Remote::Cidr(ip(4).into())),
        rule(Direction::Egress, Remote::Group(Id(4))),
        Object::Secret(Secret([1; 16])),
        enrolled(HostRole::Host),
        enrolled(HostRole::Gateway),
    ]
}

fn common() -> state::Common {
    let (name, description, tags) = ("a".into(), "b".into(), vec!["c".into()]);
    state::Common { name, description, tags, created_at: 1, updated_at: 2, revision: 3 }
}

fn api_port() -> state::Port {
    let binding = |host: &str| state::HostBinding { host: host.into(), profile: "{}".into() };
    state::Port {
        common: common(),
        object: Port::default(),
        device_id: "d".into(),
        device_owner: "e".into(),
        active: binding("f"),
        inactive: vec![binding("g")],
        placed_at: Version(4),
        pair_addresses: vec!["h".into()],
        dhcp_options: vec![state::DhcpOption { name: "i".into(), value: "j".into() }],
    }
}

pub fn resources() -> Vec<Resource> {
    use state::*;
    let object = |id| ObjectRef { tenant: TenantId(4), id: Id(id) };
    let (start, end) = (Ipv4Addr::new(10, 0, 0, 7), Ipv4Addr::new(10, 0, 0, 8));
    let public = PublicAddress { network: object(5), subnet: object(6), address: start };
    let association = Some(Association { port: Id(8), address: ip(9), router: Id(10) });
    let (pools, prefixes) = (vec![Pool { start, end }], vec![start.into()]);
    let (protocol, prefix) = (Some("d".into()), Some("e".into()));
    let described: [Resource; 12] = [
        Network { common: common(), external: true, ..Default::default() }.into(),
        Subnet { common: common(), pools, origin: Some(Id(4)), ..Default::default() }.into(),
        SubnetPool { common: common(), prefixes, default_length: 4, min_length: 5, max_length: 6 }
            .into(),
        api_port().into(),
        Router { common: common(), gateway: Some(public), ..Default::default() }.into(),
        Group { common: common(), is_default: true }.into(),
        Rule { common: common(), protocol, prefix, ..Default::default() }.into(),
        FloatingIp { common: common(), public, association }.into(),
        PortForwarding { common: common(), floating_ip: Id(4), port: Id(5), forward: forward() }
            .into(),
        QuotaOverrides(vec![(Kind::SubnetPool, -1)]).into(),
        NatAddress { router: Id(1), public }.into(),
        RetiredRanges { released: Version(1), ranges: ranges() }.into(),
    ];
    objects().into_iter().map(Resource::from).chain(described).collect()
}
