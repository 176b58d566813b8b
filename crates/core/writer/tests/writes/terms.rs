//! Terms: who may go on without a guest's earlier flow tables, and on which NAT ports.

use meshgate_model::{Id, Life, RangeNeed, RangeRequest, RangeState, Term, TermRequest};
use meshgate_writer::Work;
use serde_json::json;

use crate::{
    ranges::{blocks, port, ranges, request, restore, sizes},
    rig::*,
};

fn vm_behind_a_router(public: &str) -> (Rig, String, String) {
    let mut rig = Rig::new(public);
    let (network, _) = rig.routed_network("a");
    let vm = rig.vm(&network);
    (rig, network, vm)
}

/// From the host of the active binding, on current config.
pub fn term_request(rig: &Rig, vm: &str, life: u32, nonce: u64) -> Work {
    let Work::Ranges(host, ask) = request(rig, vm, RangeNeed::Grow { ports: 0 }) else { panic!() };
    let term = Some(TermRequest { replaces: port(rig, vm).term().number, life: Life(life), nonce });
    Work::Ranges(host, RangeRequest { term, ..ask })
}

fn draw(rig: &mut Rig, vm: &str, life: u32, nonce: u64) -> Term {
    let work = term_request(rig, vm, life, nonce);
    rig.run(0, plain(work));
    port(rig, vm).term()
}

#[test]
fn a_term_quarantines_the_active_ranges_and_brings_a_fresh_one() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    let before = Vec::from_iter(blocks(&ranges(&rig, &vm)));
    let term = draw(&mut rig, &vm, 7, 70);
    assert_eq!((term.follows, term.life, term.nonce), (Id(0), Life(7), 70));
    assert_eq!(sizes(&rig, &vm), [512, 2560, 512]);
    let mut active = ranges(&rig, &vm);
    active.retain(|range| range.state == RangeState::Active);
    assert!(blocks(&active).all(|block| !before.contains(&block)));
}

#[test]
fn a_repeated_or_late_request_gets_no_second_term() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    let first = term_request(&rig, &vm, 7, 70);
    for nonce in [70, 71] {
        let term = draw(&mut rig, &vm, 7, nonce);
        let revision = rig.store.revision;
        rig.run(0, plain(first.clone()));
        assert_eq!((port(&rig, &vm).term(), rig.store.revision), (term, revision));
    }
}

#[test]
fn a_term_follows_the_last_unless_that_is_known_to_be_another_lifes() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    let mut last = draw(&mut rig, &vm, 7, 1);
    for (life, follows_last) in [(7, true), (8, false), (0, true), (9, true)] {
        let term = draw(&mut rig, &vm, life, last.nonce + 1);
        assert!(term.number > last.number);
        assert_eq!(term.follows, if follows_last { last.number } else { Id(0) }, "life {life}");
        last = term;
    }
}

#[test]
fn only_a_host_with_a_binding_gets_a_term() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    let from_old = term_request(&rig, &vm, 7, 70);
    let bindings = format!("ports/{vm}/bindings");
    rig.call("admin", "POST", &bindings, json!({"binding": {"host": "host-1"}}));
    let (Work::Ranges(_, ask), Some(new)) = (&from_old, port(&rig, &vm).prepared) else { panic!() };
    let from_new = Work::Ranges(new.host.id, RangeRequest { generation: new.generation, ..*ask });
    rig.run(0, plain(from_new));
    assert_eq!(port(&rig, &vm).term().nonce, 70);

    let from_old = term_request(&rig, &vm, 7, 71);
    rig.call("admin", "PUT", &format!("{bindings}/host-1/activate"), json!({}));
    rig.run(0, plain(from_old));
    assert_eq!(port(&rig, &vm).term().nonce, 70, "the port has left that host");
}

#[test]
fn a_term_takes_the_spare_when_addresses_have_run_out() {
    let (mut rig, network, vm) = vm_behind_a_router("198.18.0.0/30");
    (0..160).for_each(|_| drop(rig.vm(&network)));
    draw(&mut rig, &vm, 7, 70);
    assert_eq!(sizes(&rig, &vm), [2560, 0, 512]);
}

#[test]
fn a_term_takes_no_spare_range_that_a_restore_has_reset() {
    let mut rig = Rig::with_hold_down("198.18.0.0/24", std::time::Duration::from_secs(1200));
    let (network, _) = rig.routed_network("a");
    let vm = rig.vm(&network);
    let backup = rig.store.clone();
    restore(&mut rig, backup);
    draw(&mut rig, &vm, 7, 70);
    assert_eq!(sizes(&rig, &vm), [0, 0, 3072]);
    rig.pass(250_000);
    rig.keep_up();
    let again = request(&rig, &vm, RangeNeed::Grow { ports: 64 });
    rig.run(0, plain(again));
    assert_eq!(sizes(&rig, &vm), [512, 2560, 3072]);
}

#[test]
fn a_full_router_gives_no_term_the_spare_that_an_erased_term_took() {
    let (mut rig, network, vm) = vm_behind_a_router("198.18.0.0/30");
    (0..160).for_each(|_| drop(rig.vm(&network)));
    let backup = rig.store.clone();
    draw(&mut rig, &vm, 7, 70);
    assert_eq!(sizes(&rig, &vm), [2560, 0, 512]);
    restore(&mut rig, backup);
    rig.pass(1_300_000);
    rig.keep_up();
    draw(&mut rig, &vm, 7, 71);
    assert_eq!(sizes(&rig, &vm), [0, 0, 3072]);
}

#[test]
fn a_restore_repeats_no_terms_number() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    let backup = rig.store.clone();
    let erased = draw(&mut rig, &vm, 7, 70);
    restore(&mut rig, backup);
    assert!(draw(&mut rig, &vm, 7, 71).number > erased.number);
}

#[test]
fn a_full_store_grants_a_term() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    crate::limits::report_size(&mut rig, (10 << 20) - 1);
    let work = term_request(&rig, &vm, 7, 70);
    rig.run(0, meshgate_writer::Write { work, key: None, limited: true });
    assert_eq!(port(&rig, &vm).term().nonce, 70);
}

#[test]
fn hundreds_of_terms_share_one_transaction_and_no_port() {
    let (mut rig, network, first) = vm_behind_a_router("198.18.0.0/24");
    let vms = Vec::from_iter((0..200).map(|_| rig.vm(&network)).chain([first]));
    let ask = |vm: &String| match term_request(&rig, vm, 7, 70) {
        Work::Ranges(host, ask) => (host, ask),
        _ => unreachable!(),
    };
    let asks = Vec::from_iter(vms.iter().map(ask));
    let before = rig.store.revision;
    rig.run(0, plain(Work::Terms(asks[0].1.port.tenant, asks)));
    assert_eq!(rig.store.revision.0, before.0 + 1);
    assert!(vms.iter().all(|vm| port(&rig, vm).term().nonce == 70 && sizes(&rig, vm)[0] > 0));
    let all = Vec::from_iter(vms.iter().flat_map(|vm| ranges(&rig, vm)));
    assert_eq!(std::collections::BTreeSet::from_iter(blocks(&all)).len(), blocks(&all).count());
}

#[test]
fn a_vm_grows_after_many_terms_as_it_does_after_none() {
    let (mut rig, _, vm) = vm_behind_a_router("198.18.0.0/24");
    for nonce in 1..=30 {
        draw(&mut rig, &vm, 7, nonce);
        for ports in [1_024, 2_048, 4_096, 8_192] {
            let grow = request(&rig, &vm, RangeNeed::Grow { ports });
            rig.run(0, plain(grow));
        }
        let active = ranges(&rig, &vm).into_iter().filter(|it| it.state == RangeState::Active);
        let ports: usize = active.map(|it| (it.first..=it.last).len()).sum();
        assert_eq!(ports, 8_192, "term {nonce}");
    }
}
