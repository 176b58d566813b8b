//! An IPv6 prefix that passes from LOW's tenant to FLOATING's.

use meshgate_model::{ClearedEpochs, FixedIp, Network, Router, Subnet};
use meshgate_testkit::{as_ipv6, ipv6_for};

use super::*;

const VM: &str = "10.0.0.5:53";
const SUBNET: Id = Id(51);

fn give(bench: &mut Bench, vm: ObjectRef, version: u64) {
    let (network, router) = (Id(50), Id(52));
    let cidr = IpNet::new(ipv6_for([10, 0, 0, 0]), 64).unwrap();
    let at = |last| {
        let fixed_ips = [FixedIp { subnet: SUBNET, address: ipv6_for([10, 0, 0, last]) }].into();
        Port { network, fixed_ips, up: true, port_security: true, ..Port::default() }
    };
    for (id, object) in [
        (network, Object::Network(Network { up: true, mtu: 1370, ..Network::default() })),
        (SUBNET, Object::Subnet(Subnet { network, cidr, is_routed: true, ..Subnet::default() })),
        (router, Object::Router(Router { up: true, external: true, ..Router::default() })),
        (Id(53), Object::Port(Port { router: Some(router), ..at(1) })),
        (vm.id, Object::Port(Port { binding: Some(binding(1)), ..at(5) })),
    ] {
        bench.write(ObjectRef { id, ..vm }, version, Some(object));
    }
}

fn pass_on(bench: &mut Bench, version: u64) {
    give(bench, FLOATING, version);
    bench.write(ObjectRef { id: SUBNET, ..LOW }, version, None);
}

fn call(bench: &mut Bench, from: &str) -> Outcome {
    bench.inbound(&as_ipv6(&udp(from, VM)))
}

#[test]
fn a_prefix_leads_to_its_present_tenant_both_ways() {
    let mut bench = Bench::new();
    let sent = |from| as_ipv6(&udp(from, SERVER));
    give(&mut bench, LOW, 100);
    assert_eq!(call(&mut bench, SERVER), reaches(LOW, 1));
    assert_eq!(call(&mut bench, "10.0.0.9:53"), Err(DropReason::InsideSource));
    assert_eq!(bench.outbound(LOW, &sent(VM)), Ok(vec![Output::Outside]));
    assert_eq!(bench.outbound(LOW, &sent("10.0.0.6:53")), Err(DropReason::NotOwner));
    pass_on(&mut bench, 101);
    assert_eq!(call(&mut bench, SERVER), reaches(FLOATING, 1));
    assert_eq!(bench.outbound(LOW, &sent(VM)), Err(DropReason::NotOwner));
}

#[test]
fn a_restore_holds_back_only_a_prefix_that_it_gives_to_another_tenant() {
    let (mut bench, restored) = (Bench::new(), Version::new(Epoch(1), 1).0);
    give(&mut bench, LOW, 100);
    give(&mut bench, LOW, restored);
    assert_eq!(call(&mut bench, SERVER), reaches(LOW, 1));
    pass_on(&mut bench, restored);
    for (addresses, expected) in [(0, Err(DropReason::HoldDown)), (1, reaches(FLOATING, 1))] {
        bench
            .gateway
            .set_cleared_epochs(ClearedEpochs { ports: Epoch(1), addresses: Epoch(addresses) });
        assert_eq!(call(&mut bench, SERVER), expected);
    }
}

#[test]
fn a_restore_holds_back_a_prefix_whose_addresses_pass_between_projects() {
    let mut bench = Bench::new();
    let (cidr, public_pools) =
        (IpNet::new(ipv6_for([10, 0, 0, 0]), 64).unwrap(), Some(Default::default()));
    let pooled =
        Subnet { network: Id(50), cidr, is_routed: true, public_pools, ..Subnet::default() };
    for (version, expected) in
        [(100, reaches(LOW, 1)), (Version::new(Epoch(1), 1).0, Err(DropReason::HoldDown))]
    {
        give(&mut bench, LOW, version);
        bench.write(ObjectRef { id: SUBNET, ..LOW }, version, Some(Object::Subnet(pooled.clone())));
        assert_eq!(call(&mut bench, SERVER), expected);
    }
}
