//! A relay has one core for all tenants, and the API limits a tenant's edits by their bytes. So the
//! relay's work must grow no faster than those.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::*;
use meshgate_testkit::{assert_work_grows_by_at_most, assert_work_is_flat, counted, measure};
use meshgate_wire::stream::{Want, Wanted};

use crate::{
    TENANT,
    rig::{Rig, port},
};

/// Counts the relay's work for the second of two such changes.
fn measure_change(rig: &mut Rig, records: impl Fn(u32) -> Vec<(Id, Option<Object>)>) {
    let mut commit = |round| {
        let version = rig.versions.entry(TENANT).or_default();
        *version = version.next(Epoch(0));
        rig.revision.0 += 1;
        let head = Head { version: *version, ..Head::default() };
        let record = |(id, object)| (id, Some(Record { object, ..Record::default() }));
        let records = records(round).into_iter().map(record).collect();
        let change = Change { tenant: TENANT, head, records };
        counted(|| rig.fanout.commit(rig.revision, vec![change], rig.now));
    };
    commit(0);
    measure("the change", || commit(1));
}

fn address(number: u32) -> IpAddr {
    Ipv4Addr::from_bits(0x0a00_0000 + number).into()
}

#[test]
fn an_edit_of_4096_routes_costs_a_relay_no_more_for_each_route_than_one_of_128() {
    assert_work_grows_by_at_most(100 * (3 * 32 - 1), [128, 4096], |count| {
        let count = count as u32;
        let router = |round| {
            let destinations = (0..count).map(|n| address((n + round) * 1237 % 8192).into());
            let routes = destinations.map(|destination| Route { destination, nexthop: address(1) });
            vec![(
                Id(1),
                Some(Object::Router(Router { routes: routes.collect(), ..Router::default() })),
            )]
        };
        measure_change(&mut Rig::new(2), router);
    });
}

#[test]
fn a_bulk_change_costs_a_relay_no_more_while_hosts_wait_for_other_addresses() {
    assert_work_grows_by_at_most(300, [0, 64], |wants| {
        let mut rig = Rig::new(100);
        for n in 2..=100 {
            rig.write(TENANT, n, Some(Object::Port(port(n, n))));
        }
        rig.pass(1000);
        for (n, k) in (2..=100).flat_map(|n| (0..wants as u32).map(move |k| (n, k))) {
            let want = Want { tenant: TENANT, what: Wanted::Address(address(1 << 20 | k)) };
            rig.fanout.want(rig.agents[&n].stream.unwrap(), want, rig.now);
        }
        let vm = |round: u32, n: u32| {
            let ip = |k| FixedIp { subnet: Id(0), address: address(n << 8 | k) };
            let (fixed_ips, up) = ((0..32).map(ip).collect(), round.is_multiple_of(2));
            (Id(1000 + u64::from(n)), Some(Object::Port(Port { fixed_ips, up, ..Port::default() })))
        };
        measure_change(&mut rig, |round| (1..=200).map(|n| vm(round, n)).collect());
    });
}

#[test]
fn a_small_change_costs_a_relay_no_more_in_a_tenant_with_more_vms() {
    assert_work_is_flat([50, 2_000], |vms| {
        let mut rig = Rig::new(8);
        let vm = |id, host| Some(Object::Port(port(id, host)));
        (0..vms as u64).for_each(|n| rig.write(TENANT, 100 + n, vm(100 + n, 100 + n)));
        (2..=8).for_each(|n| rig.write(TENANT, n, vm(n, n)));
        rig.pass(20_000);
        let changes = [
            ("a new rule", 50, Some(Object::Rule(Rule::default()))),
            ("a deleted rule", 50, None),
            ("a boot", 51, vm(51, 2)),
            ("a move", 51, vm(51, 3)),
            ("a deleted VM", 51, None),
        ];
        for (name, id, object) in changes {
            measure(name, || {
                rig.write(TENANT, id, object);
                rig.pass(400);
            });
        }
    });
}
