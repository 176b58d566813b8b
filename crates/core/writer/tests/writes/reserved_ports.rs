//! NAT ranges of the ports from 512 to 1023.

use meshgate_model::{Format, NatRange, RangeNeed, RangeRequest, RangeState};
use meshgate_writer::Work;
use serde_json::Value;

use crate::{
    ranges::{keep, ranges, request, restore},
    rig::*,
    upgrades::report,
};

/// Asks for reserved ports twice, and returns those that came.
fn reserved(rig: &mut Rig, vm: &str) -> Vec<u16> {
    let Work::Ranges(host, ask) = request(rig, vm, RangeNeed::Grow { ports: 0 }) else { panic!() };
    let all = ranges(rig, vm);
    let ask = RangeRequest { router: Some(all[0].router), wants_reserved: true, ..ask };
    (0..2).for_each(|_| drop(rig.run(0, plain(Work::Ranges(host, ask)))));
    let new = ranges(rig, vm).split_off(all.len());
    assert!(new.iter().all(|it| it.address == all[0].address));
    Vec::from_iter(new.iter().flat_map(|it| it.first..=it.last))
}

fn held(rig: &Rig, vm: &str) -> Vec<(u16, u16, RangeState)> {
    let low = ranges(rig, vm).into_iter().filter(|it| it.first < 1024);
    low.map(|it| (it.first, it.last, it.state)).collect()
}

#[test]
fn reserved_ports_go_to_one_vm_at_a_time_on_its_own_address() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.servers.iter_mut().for_each(|it| it.settings.ranges.addresses = Some(1));
    let (network, _) = rig.routed_network("a");
    let vms = Vec::from_iter((0..65).map(|_| rig.vm(&network)));
    let mut ports = Vec::from_iter(vms.iter().flat_map(|vm| reserved(rig, vm)));
    ports.sort_unstable();
    assert_eq!(ports, Vec::from_iter(512..1024));
    rig.call("admin", "DELETE", &format!("ports/{}", vms[0]), Value::Null);
    assert_eq!(reserved(rig, &vms[64]), [0; 0], "they are in quarantine");
    rig.confirm(&GATEWAYS);
    rig.pass(1100);
    rig.keep_up();
    rig.vm(&network);
    assert_eq!(reserved(rig, &vms[64]), Vec::from_iter(1016..1024));
}

/// Its host would give them to any user's calls.
#[test]
fn no_reserved_port_is_in_use_while_an_agent_of_format_four_is_enrolled() {
    for has_restarted in [false, true] {
        let rig = &mut Rig::new("198.18.0.0/24");
        let (network, _) = rig.routed_network("a");
        let [early, late] = [(); 2].map(|()| rig.vm(&network));
        assert_eq!(reserved(rig, &early).len(), 8);
        rig.keep_up();
        assert_eq!(held(rig, &early), [(1016, 1023, RangeState::Active)]);

        if has_restarted {
            rig.servers[0] = rig.boot(0);
        }
        report(rig, 0, Format::FOURTH, &AGENTS[..1], true);
        rig.keep_up();
        assert_eq!(held(rig, &early), [(1016, 1023, RangeState::Resting)]);
        assert_eq!(reserved(rig, &late), [0; 0]);

        report(rig, 0, Format::FIFTH, &AGENTS, true);
        assert_eq!(reserved(rig, &late), Vec::from_iter(1008..1016));
    }
}

#[test]
fn after_a_restore_each_vm_gets_back_its_reserved_ports_and_no_other_vms() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let [early, first, second] = [(); 3].map(|()| rig.vm(&network));
    reserved(rig, &early);
    let backup = rig.store.clone();
    let used = [&first, &second].map(|vm| {
        reserved(rig, vm);
        (vm, *ranges(rig, vm).last().unwrap())
    });
    restore(rig, backup);
    for (vm, range) in used {
        keep(rig, vm, range);
        keep(rig, vm, NatRange { first: 1016, last: 1023, ..range });
        assert_eq!(held(rig, vm), [(range.first, range.last, RangeState::Resting)]);
    }
}
