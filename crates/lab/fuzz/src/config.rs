//! A small cloud: two hosts, a gateway, and two tenants with the same ids and addresses.
//!
//! Port 20 has source NAT and moves between the hosts. Port 21, on the other network, has a
//! floating IP. Only the first tenant has public addresses, so nothing of its may reach the second.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{
    AddressPair, Binding, Direction, FixedIp, Floating, Generation, HostId, HostRef, HostRole, Id,
    Mac, NatRange, Network, Object, Port, PortDetail, RangeState, Remote, Router, Rule, Subnet,
    TenantId,
};
use meshgate_testkit::{agent_record, entries, host_keys, keyring};

pub const TENANT: TenantId = TenantId(1);
pub const BYSTANDER: TenantId = TenantId(2);
pub const MOVER: Id = Id(20);
pub const STAYER: Id = Id(21);

/// On the mover's network, without port security, and one on each host.
pub const UNSECURED: [Id; 2] = [Id(22), Id(23)];

/// An unbound port's. It has a floating IP, and the mover has it as a pair.
pub const VIRTUAL_IP: [u8; 4] = [10, 1, 0, 24];

/// Agents 1 and 2 are the hosts.
pub const GATEWAY: u8 = 3;

const ROUTER: Id = Id(5);
const GROUP: Id = Id(6);

pub fn agent(number: u8) -> HostRef {
    HostRef { id: HostId(number.into()), tunnel: ([192, 0, 2, number], 6081).into() }
}

pub fn mac(port: Id) -> Mac {
    Mac([2, 0, 0, 0, 0, port.0 as u8])
}

/// The mover's `generation`th placement. They alternate between the hosts.
fn placement(generation: u64) -> Binding {
    Binding { host: agent(2 - (generation % 2) as u8), generation: Generation(generation) }
}

pub fn fleet(reader: u8) -> Vec<u8> {
    let host = |number: u8| {
        let role = if number == GATEWAY { HostRole::Gateway } else { HostRole::Host };
        agent_record(number, role, agent(number))
    };
    entries((1..=GATEWAY).map(host).chain([host_keys(TenantId::FLEET, agent(reader).id)]))
}

pub fn tenant(tenant: TenantId, generation: u64) -> Vec<u8> {
    let rule = |direction, remote| {
        let (protocol, port_min, port_max) = (None, None, None);
        Object::Rule(Rule {
            group: GROUP,
            direction,
            protocol,
            port_min,
            port_max,
            remote,
            ..Default::default()
        })
    };
    let router = Router {
        public_address: Some([198, 18, 0, 1].into()),
        up: true,
        external: true,
        snat: true,
        ..Router::default()
    };
    let mut objects = vec![
        (Id::SECRET, Object::Keyring(keyring(tenant))),
        (ROUTER, Object::Router(router)),
        (Id(7), rule(Direction::Egress, Remote::Cidr(Default::default()))),
        (Id(8), rule(Direction::Ingress, Remote::Group(GROUP))),
        (Id(9), rule(Direction::Ingress, Remote::Cidr(IpAddr::from([203, 0, 113, 1]).into()))),
        (MOVER, Object::Port(mover(tenant, generation))),
        (STAYER, Object::Port(stayer(tenant))),
    ];
    objects.extend([1, 2].into_iter().flat_map(network));
    objects.extend([1, 2].into_iter().zip(UNSECURED).map(|(host, id)| {
        let (binding, groups) = (Some(placement(host)), Default::default());
        (
            id,
            Object::Port(Port { binding, groups, port_security: false, ..port(id, 1, id.0 as u8) }),
        )
    }));
    let floating = vec![Floating {
        router: ROUTER,
        public: [198, 18, 0, 3].into(),
        private: VIRTUAL_IP.into(),
    }];
    let detail =
        (tenant == TENANT).then(|| PortDetail { floating, ..PortDetail::default() }.into());
    objects.push((Id(24), Object::Port(Port { detail, ..port(Id(24), 1, VIRTUAL_IP[3]) })));
    crate::ipv6::add_to(&mut objects, tenant == TENANT);
    entries(objects)
}

/// Network `n` is 10.n.0.0/24, with subnet `n + 2` and router port `n + 10`.
fn network(n: u8) -> [(Id, Object); 3] {
    let (network, interface) = (Id(n.into()), Id(u64::from(n) + 10));
    let subnet = Subnet {
        network,
        cidr: format!("10.{n}.0.0/24").parse().unwrap_or_default(),
        gateway: Some([10, n, 0, 1].into()),
        dhcp: true,
        dns: Vec::new(),
        host_routes: Vec::new(),
        ..Subnet::default()
    };
    [
        // The second is narrow, so that short inputs are fragmented.
        (
            network,
            Object::Network(Network {
                up: true,
                mtu: if n == 1 { 1370 } else { 100 },
                ..Network::default()
            }),
        ),
        (Id(network.0 + 2), Object::Subnet(subnet)),
        (interface, Object::Port(Port { router: Some(ROUTER), ..port(interface, n, 1) })),
    ]
}

fn port(id: Id, network: u8, host: u8) -> Port {
    let address = Ipv4Addr::new(10, network, 0, host).into();
    Port {
        network: Id(network.into()),
        mac: mac(id),
        fixed_ips: [FixedIp { subnet: Id(u64::from(network) + 2), address }].into(),
        groups: [GROUP].into_iter().collect(),
        up: true,
        port_security: true,
        ..Port::default()
    }
}

fn mover(tenant: TenantId, generation: u64) -> Port {
    let range = |id: u16, state| {
        let (address, first) = ([198, 18, 0, 1].into(), 1000 + 4 * id);
        NatRange {
            id: Id(30 + u64::from(id)),
            router: ROUTER,
            address,
            first,
            last: first + 3,
            state,
        }
    };
    let ranges = [range(0, RangeState::Active), range(1, RangeState::Spare)];
    let detail = PortDetail {
        previous: (1..generation).rev().take(4).map(placement).collect(),
        ranges: ranges.into_iter().filter(|_| tenant == TENANT).collect(),
        ..PortDetail::default()
    };
    let prepared = generation.is_multiple_of(3).then(|| placement(generation + 1));
    Port {
        binding: Some(placement(generation)),
        prepared,
        address_pairs: vec![AddressPair { cidr: IpAddr::from(VIRTUAL_IP).into(), mac: mac(MOVER) }],
        detail: Some(detail.into()),
        ..port(MOVER, 1, 20)
    }
}

fn stayer(tenant: TenantId) -> Port {
    let (public, private) = ([198, 18, 0, 2].into(), [10, 2, 0, 21].into());
    let floating = (tenant == TENANT).then_some(Floating { router: ROUTER, public, private });
    let detail = PortDetail { floating: floating.into_iter().collect(), ..PortDetail::default() };
    Port { binding: Some(placement(2)), detail: Some(detail.into()), ..port(STAYER, 2, 21) }
}
