//! Loads the shipped workloads and odd ones, and replays their plans against a plain model.
#![allow(clippy::unwrap_used, clippy::panic)]

use std::collections::{BTreeMap, BTreeSet};

use meshgate_workload::{Action, End, Plan, Spec, Victims, spec::Target};

const CORVALE: &str = include_str!("../../../../workloads/corvale.toml");
const FAULTS: &str = include_str!("../../../../workloads/corvale-faults.toml");

fn load(text: &str, scale: f64, sets: &[&str]) -> Result<Spec, String> {
    let sets: Vec<String> = sets.iter().map(|set| set.to_string()).collect();
    Spec::load(text, scale, &sets).map_err(|error| error.to_string())
}

fn plan(text: &str, scale: f64, sets: &[&str]) -> Plan {
    Plan::new(load(text, scale, sets).unwrap()).unwrap()
}

/// Fails if any change could not be made at its turn.
fn replay(plan: &Plan) {
    let key = |vm| (plan.vm(vm).tenant, plan.vm(vm).address);
    let mut hosts: BTreeMap<_, _> =
        (0..plan.spec.tenants.vms).map(|vm| (vm, plan.vm(vm).host)).collect();
    let mut addresses: BTreeSet<_> = hosts.keys().map(|&vm| key(vm)).collect();
    assert_eq!(addresses.len(), hosts.len());
    let mut holders: Vec<_> = plan.floating_ips.iter().map(|floating| Some(floating.vm)).collect();
    let mut joined = BTreeSet::new();
    for (index, change) in (0..).zip(&plan.changes) {
        assert!(change.after.iter().all(|&earlier| earlier < index));
        match change.action {
            Action::Boot { vm } => {
                assert!(addresses.insert(key(vm)) && hosts.insert(vm, plan.vm(vm).host).is_none());
            }
            Action::Delete { vm } => {
                assert!(addresses.remove(&key(vm)) && hosts.remove(&vm).is_some());
                assert!(!holders.contains(&Some(vm)));
            }
            Action::Move { vm, to } => assert_ne!(hosts.insert(vm, to).unwrap(), to),
            Action::JoinGroup { vm, group } => {
                assert!(hosts.contains_key(&vm) && !plan.vm(vm).is_in(group) && joined.insert(vm));
            }
            Action::LeaveGroup { vm, .. } => assert!(hosts.contains_key(&vm) && joined.remove(&vm)),
            Action::Release { floating, vm } => {
                assert_eq!(holders[floating as usize].take(), Some(vm))
            }
            Action::Reassign { floating, from, vm } => {
                assert_eq!(plan.vm(from).tenant, plan.vm(vm).tenant);
                assert!(hosts.contains_key(&vm) && !holders.contains(&Some(vm)));
                assert_eq!(holders[floating as usize].replace(vm), Some(from));
            }
            Action::Claim { floating, vm } => {
                assert!(hosts.contains_key(&vm) && !holders.contains(&Some(vm)));
                assert_eq!(holders[floating as usize].replace(vm), None);
            }
            _ => {}
        }
        for probe in &change.probes {
            assert_ne!(probe.path.from, probe.path.to);
            if let End::Vm(vm) = probe.path.from {
                assert!(hosts.contains_key(&vm));
            }
        }
    }
    for vm in &plan.vms {
        let cidr = plan.tenant(vm.tenant).networks[vm.network as usize].cidr;
        assert!(cidr.contains(&vm.address) && vm.address != cidr.broadcast());
    }
}

#[test]
fn corvale_is_as_its_file_says() {
    let plan = plan(CORVALE, 1.0, &[]);
    replay(&plan);
    let first = |tenant: u32| plan.tenant(tenant).vms.iter().filter(|&&vm| vm < 90_000).count();
    assert_eq!((first(0), (0..3000).map(first).sum()), (13_500, 90_000));
    assert_eq!(plan.tenants.iter().map(|tenant| tenant.networks.len()).sum::<usize>(), 6000);
    let evacuated = plan.changes.iter().filter_map(|change| match change.action {
        Action::Move { vm, .. } if change.of_event => plan.host_at(vm, change.at),
        _ => None,
    });
    assert_eq!(evacuated.clone().count(), 3000);
    assert!(evacuated.map(|host| host / 40).collect::<BTreeSet<_>>().len() <= 5);
    let timed = plan.changes.iter().filter(|change| change.action.kind().is_some());
    let unprobed = timed.filter(|change| change.probes.is_empty());
    assert!(unprobed.filter(|change| !(35..45).contains(&(change.at / 1_000_000))).count() < 5);
}

#[test]
fn every_shipped_workload_can_be_played_at_any_scale() {
    for file in
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads")).unwrap()
    {
        let path = file.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            let text = std::fs::read_to_string(path).unwrap();
            replay(&plan(&text, 0.05, &[]));
            replay(&plan(&text, 0.001, &["fleet.hosts=2", "tenants.placement=packed"]));
        }
    }
}

#[test]
fn odd_fleets_can_be_played() {
    for sets in [
        &["tenants.vms=150", "churn.vm_boots_per_s=50", "churn.rule_edits_per_s=500"][..],
        &["tenants.floating_ip_share=1", "churn.vm_boots_per_s=20", "tenants.same_addresses=false"],
        &["tenants.count=1", "tenants.networks=1", "event.5.count=1", "tenants.rules_per_group=0"],
        &["churn.floating_ip_moves_per_s=50", "event.0.vms=20000", "event[0].over_s=0"],
    ] {
        replay(&plan(FAULTS, 0.05, sets));
    }
}

#[test]
fn the_seed_decides_the_plan() {
    assert!(plan(FAULTS, 0.02, &[]) == plan(FAULTS, 0.02, &[]));
    assert!(plan(FAULTS, 0.02, &[]).changes != plan(FAULTS, 0.02, &["seed=9"]).changes);
}

#[test]
fn scaling_keeps_a_gateway_up_and_comes_before_sets() {
    let plan = plan(FAULTS, 0.05, &["traffic.connections_per_s=7", "event.6.count=9"]);
    assert_eq!((plan.spec.fleet.hosts, plan.spec.fleet.gateways), (200, 2));
    assert_eq!(plan.spec.traffic.connections_per_s, 7.0);
    assert!(matches!(&plan.faults[4].victims, Victims::Agents(hit) if hit.len() == 1));
}

#[test]
fn errors_name_the_key_in_one_line() {
    for (text, set, key) in [
        ("seed = 1", "seed=1", "name"),
        ("name = 'x'\n[fleet]\nhots = 1", "seed=1", "hots"),
        ("name = 'x'\n[[event]]\nkind = 'boot'\nat_s = 1\nvms = -1", "seed=1", "vms"),
        ("name = 'x'\n[[event]]\nkind = 'boot'\nat_s = 1\nvms = 1\nfor_s = 1", "seed=1", "for_s"),
        ("name = 'x'\n[[event]]\nkind = 'melt'", "seed=1", "melt"),
        ("name = 'x'\n= 3", "seed=1", "line 2"),
        (CORVALE, "fleet.hosts=many", "fleet.hosts"),
        (CORVALE, "traffic.udp_share=nan", "traffic.udp_share"),
        (CORVALE, "traffic.mix.routed=0.5", "traffic.mix"),
        (CORVALE, "traffic.speed=1", "speed"),
        (CORVALE, "event.9.vms=1", "event.9.vms"),
        (FAULTS, "event.2.disk=old", "event.2.disk"),
    ] {
        let error = load(text, 1.0, &[set]).unwrap_err();
        assert!(error.contains(key) && !error.contains('\n'), "{error}");
    }
}

#[test]
fn a_lost_zone_is_hit_at_once_and_no_change_needs_it_meanwhile() {
    let plan = plan(include_str!("../../../../workloads/corvale-zones.toml"), 0.05, &[]);
    let [agents, control, ..] = &plan.faults[..] else { panic!("too few faults") };
    assert_eq!((control.at, &control.victims), (agents.at, &Victims::Control(Target::Zone)));
    let Victims::Agents(lost) = &agents.victims else { panic!("no agents") };
    assert_eq!(lost.len(), 67 + 1);
    let is_lost = |vm, at| plan.host_at(vm, at).is_some_and(|host| lost.contains(&host));
    let is_down = |at| plan.is_down_with_zone(lost[0], at);
    assert_eq!([agents.at - 1, agents.at, agents.until].map(is_down), [false, true, false]);
    let mut relaunched = 0;
    for change in plan.changes.iter().filter(|it| (agents.at..agents.until).contains(&it.at)) {
        match change.action {
            Action::Delete { vm } => relaunched += u32::from(is_lost(vm, change.at)),
            Action::Boot { vm } | Action::Move { vm, .. } => assert!(!is_lost(vm, change.at + 1)),
            _ => {}
        }
        for end in change.probes.iter().flat_map(|probe| [probe.path.from, probe.path.to]) {
            assert!(!matches!(end, End::Vm(vm) if is_lost(vm, change.at + 1)), "{change:?}");
        }
    }
    assert_eq!(relaunched, 100);
}
