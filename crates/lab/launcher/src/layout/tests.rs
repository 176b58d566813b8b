use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use super::*;

fn machines(weights: impl IntoIterator<Item = u32>) -> Vec<Machine> {
    let address = |nth: u32| Ipv4Addr::from(0x0a00_0001 + nth).into();
    (0..).zip(weights).map(|(nth, weight)| Machine { address: address(nth), weight }).collect()
}

fn corvale(machines: &[Machine]) -> Layout {
    Layout::plan(&Shape::new(4000, 16, 3), machines, PortRange::default()).unwrap()
}

fn hosts_on(layout: &Layout, machine: usize) -> usize {
    layout.on_machine(machine).filter(|place| place.id.role == Role::Host).count()
}

#[test]
fn every_process_has_ports_of_its_own() {
    for count in [1, 2, 3, 4, 5, 13, 64, 1000] {
        let layout = corvale(&machines((0..count).map(|nth| 1 + nth % 3)));
        assert_eq!(layout.places().len(), 4000 + 16 + 3 + 2 + 8);
        let mut taken = BTreeSet::new();
        for place in layout.places() {
            assert_eq!(layout.place(place.id), Some(place));
            for address in (0..ports_of(place.id.role)).map(|nth| place.offset(nth)) {
                assert!((7100 + Layout::LAB_PORTS..16384).contains(&address.port()));
                assert!(taken.insert(address), "{address} is used twice");
            }
        }
        let stores: BTreeSet<_> = layout.of_role(Role::Store).iter().map(|p| p.machine).collect();
        assert_eq!(stores.len(), count.min(3) as usize);
    }
}

#[test]
fn hosts_follow_weights_and_avoid_the_control_plane() {
    let layout = corvale(&machines((0..1000).map(|nth| if nth == 999 { 8 } else { 1 })));
    assert!((0..13).all(|machine| hosts_on(&layout, machine) == 0));
    assert!((4..=5).contains(&hosts_on(&layout, 998)));
    assert!((32..=33).contains(&hosts_on(&layout, 999)));
}

#[test]
fn the_control_plane_gets_machines_of_its_own_when_there_are_enough() {
    for (count, cores, reserved) in
        [(7, 6, 0), (8, 6, 3), (48, 6, 5), (64, 6, 5), (64, 32, 3), (1000, 1, 14)]
    {
        let layout = corvale(&machines((0..count).map(|_| cores)));
        let (agents, control): (Vec<&Place>, Vec<_>) =
            layout.places().iter().partition(|place| place.id.role.is_agent());
        assert_eq!(agents.iter().map(|place| place.machine).min(), Some(reserved), "{count}");
        assert!(reserved == 0 || control.iter().all(|place| place.machine < reserved));
    }
}

#[test]
fn machines_get_equal_loads_however_skewed_the_hosts_are() {
    let loads: Vec<_> = (1..=4000).map(|rank| 20 + (40_000 / rank).min(3000)).collect();
    let (shape, machines) = (Shape::new(4000, 16, 3), machines([6; 64]));
    let layout =
        Layout::plan_for_loads(&shape, &machines, PortRange::default(), Some(&loads), &[1.0; 64])
            .unwrap();
    let mut sums = [0; 64];
    layout
        .of_role(Role::Host)
        .iter()
        .for_each(|place| sums[place.machine] += loads[place.id.index]);
    let used: BTreeSet<_> = sums.into_iter().filter(|&sum| sum > 0).collect();
    assert!(sums[..5] == [0; 5] && used.last().unwrap() - used.first().unwrap() < 100, "{sums:?}");
}

#[test]
fn a_growing_cluster_keeps_its_addresses() {
    let plan = |hosts| Layout::plan(&Shape::new(hosts, 2, 3), &machines([1]), PortRange::default());
    let (small, large) = (plan(10).unwrap(), plan(2000).unwrap());
    assert!(small.places().iter().all(|place| large.place(place.id) == Some(place)));
}

#[test]
fn too_few_ports_are_an_error() {
    let error = Layout::plan(&Shape::new(100, 2, 3), &machines([1]), "9000-9100".parse().unwrap());
    assert!(error.unwrap_err().to_string().contains("too few"));
}

#[test]
fn a_loopback_address_has_one_holder() {
    let held = Loopback::any().unwrap();
    assert!(Loopback::lock(held.address()).is_err());
}

#[test]
fn a_machine_that_fell_behind_gets_fewer_hosts_and_no_gateway() {
    let (shape, mut capacities) = (Shape::new(4000, 16, 3), [1.0; 64]);
    capacities[5] = 0.5;
    let layout =
        Layout::plan_for_loads(&shape, &machines([6; 64]), PortRange::default(), None, &capacities)
            .unwrap();
    let most = (0..64).map(|machine| layout.on_machine(machine).count()).max().unwrap();
    assert!(layout.on_machine(5).all(|place| place.id.role == Role::Host));
    assert!(layout.on_machine(5).count().abs_diff(most / 2) <= 1);
}
