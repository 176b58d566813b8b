//! An external network that not every project may use.

use meshgate_model::{PublicPools, Subnet, Users};
use meshgate_wire::tunnel::{Marks, OpenedBy};

use super::*;

const OFFICE: ObjectRef = ObjectRef { tenant: TenantId(9), id: Id(2) };
const DATABASE: ObjectRef = ObjectRef { tenant: TenantId(3), id: Id(10) };
const STRANGER: &str = "198.18.0.2:5000";

fn office(cidr: &str, users: Option<&[u64]>) -> Option<Object> {
    let cidr: IpNet = cidr.parse().unwrap();
    let public_pools = Some(PublicPools { ranges: vec![(cidr.network(), cidr.broadcast())] });
    let users = users.map(|it| Users { projects: it.iter().copied().map(TenantId).collect() });
    Some(Object::Subnet(Subnet { network: Id(1), cidr, public_pools, users, ..Subnet::default() }))
}

/// 192.168.1.2 is DATABASE's floating IP, .3 forwards a port to it, and .1 has its NAT range.
fn start() -> Bench {
    let via = |last| Floating { public: [192, 168, 1, last].into(), ..public(0) };
    let mut detail = PortDetail { floating: vec![via(2)], ..range(1000) };
    detail.ranges[0].address = via(1).public;
    let (protocol, ports) = (protocol::UDP, (53, 53));
    detail.forwards.push(Forward {
        via: via(3),
        protocol,
        public_ports: ports,
        private_ports: ports,
    });
    let mut bench = Bench::new();
    bench.write(OFFICE, 1, office("192.168.1.0/24", Some(&[3])));
    bench.write(DATABASE, 1, port(1, detail));
    bench
}

#[test]
fn a_call_is_turned_round_only_while_its_project_may_use_that_network() {
    let mut bench = start();
    for (version, users) in (2..).zip([Some(&[3][..]), Some(&[2, 3]), Some(&[3]), None]) {
        bench.write(OFFICE, version, office("192.168.1.0/24", users));
        let may_use = users.is_none_or(|it| it.contains(&2));
        for called in ["192.168.1.2:53", "192.168.1.3:53"] {
            let expected = if may_use { reaches(DATABASE, 1) } else { Err(DropReason::Protected) };
            assert_eq!(bench.outbound(FLOATING, &udp(STRANGER, called)), expected, "{users:?}");
        }
    }
}

#[test]
fn a_guests_call_is_judged_by_its_own_project_and_a_neighbours_passes() {
    let mut bench = start();
    let call = udp(STRANGER, "192.168.1.2:53");
    bench.write(FLOATING, 2, port(1, PortDetail { guest: Some(TenantId(7)), ..floating() }));
    bench.write(OFFICE, 2, office("192.168.1.0/24", Some(&[2])));
    assert_eq!(bench.outbound(FLOATING, &call), Err(DropReason::Protected));
    let own = udp("192.168.1.1:1000", "192.168.1.2:53");
    assert_eq!(bench.outbound(DATABASE, &own), reaches(DATABASE, 1));
    bench.write(OFFICE, 3, office("192.168.1.0/24", Some(&[7])));
    assert_eq!(bench.outbound(FLOATING, &call), reaches(DATABASE, 1));
}

#[test]
fn any_project_answers_the_calls_of_such_a_network() {
    let mut bench = start();
    assert_eq!(bench.outbound(DATABASE, &udp("192.168.1.2:53", STRANGER)), reaches(FLOATING, 1));
    assert_eq!(bench.outbound(FLOATING, &udp(STRANGER, "192.168.1.1:1000")), reaches(DATABASE, 1));
    bench.marks = Marks::ToGateway(OpenedBy::Outside);
    assert_eq!(bench.outbound(FLOATING, &udp(STRANGER, "192.168.1.2:53")), reaches(DATABASE, 1));
}

#[test]
fn the_border_is_told_of_no_private_range_that_only_some_projects_may_use() {
    for (cidr, users, is_announced) in [
        ("192.168.1.0/24", Some(&[3][..]), false),
        ("192.168.1.0/24", None, true),
        ("198.51.100.0/24", Some(&[3]), true),
    ] {
        let mut bench = Bench::new();
        bench.write(OFFICE, 1, office(cidr, users));
        let announced = bench.gateway.announced_prefixes();
        assert_eq!(announced.contains(&cidr.parse().unwrap()), is_announced, "{cidr} {users:?}");
    }
}
