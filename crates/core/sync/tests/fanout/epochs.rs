//! Agents that remember what the store does not.

use meshgate_model::*;
use meshgate_sync::fanout::{Fanout, Presence};
use meshgate_wire::tunnel::Escrow;

use crate::rig::{Rig, port};

const FLEET: TenantId = TenantId::FLEET;

fn put_keyring(rig: &mut Rig, keyring: Keyring) {
    rig.write(FLEET, 0, Some(Object::Keyring(keyring)));
    rig.pass(400);
}

fn ahead(rig: &Rig) -> Vec<(String, Epoch)> {
    rig.fanout.progress(&mut Presence::default(), rig.now).ahead
}

#[test]
fn an_agent_of_another_life_of_the_store_is_refused_and_named_although_its_numbers_fit() {
    let rig = &mut Rig::new(2);
    put_keyring(rig, Keyring { mark: 1, ..Keyring::default() });
    rig.disconnect(2);
    put_keyring(rig, Keyring { mark: 2, ..Keyring::default() });
    rig.connect(2);
    rig.pass(400);
    assert!(rig.agents[&2].refused && rig.current(FLEET) == [1]);
    assert_eq!(ahead(rig), [("2".into(), Epoch(0))]);
}

#[test]
fn an_agent_with_a_new_certificate_is_served_after_a_new_secret_and_no_witness_of_another_cloud() {
    for (mark, is_refused) in [(1, false), (2, true)] {
        let rig = &mut Rig::new(2);
        let named = |authority| Exposure { authority, ..Exposure::default() };
        put_keyring(rig, Keyring { mark: 1, exposure: named(7), ..Keyring::default() });
        rig.disconnect(2);
        put_keyring(rig, Keyring { mark, exposure: named(8), ..Keyring::default() });
        rig.agents.get_mut(&2).unwrap().follower.trust(8);
        rig.connect(2);
        rig.pass(400);
        assert_eq!((rig.agents[&2].refused, ahead(rig)), (is_refused, Vec::new()));
    }
}

#[test]
fn an_agent_that_was_found_ahead_is_not_served_once_new_writes_have_used_its_numbers_again() {
    let rig = &mut Rig::new(2);
    let before = (rig.store.clone(), rig.versions.clone(), rig.revision);
    put_keyring(rig, Keyring { made_at: 1, ..Keyring::default() });
    (rig.store, rig.versions, rig.revision) = before;
    rig.restart_relay();
    rig.connect(2);
    rig.pass(400);
    put_keyring(rig, Keyring { made_at: 2, ..Keyring::default() });
    rig.pass(60_000);
    rig.connect(2);
    rig.pass(400);
    assert!(rig.agents[&2].refused);
    assert_eq!(ahead(rig), [("2".into(), Epoch(0))]);
}

#[test]
fn an_agent_that_has_part_of_a_large_change_is_not_ahead_of_a_relay_that_merely_lags() {
    let (leading, lagging) = (&mut Rig::new(3), &mut Rig::new(3));
    let options = vec![DhcpOption { code: 1, value: vec![0; 9 << 20] }];
    let detail = Some(PortDetail { dhcp_options: options, ..PortDetail::default() }.into());
    let large = Object::Port(Port { detail, ..port(3, 3) });
    let write = |rig: &mut Rig, tenant, object: &Object| {
        rig.write(TenantId(tenant), 3, Some(object.clone()));
    };
    for rig in [&mut *leading, &mut *lagging] {
        (1..=3).for_each(|tenant| write(rig, tenant, &Object::Port(port(3, 3))));
        rig.pass(400);
        rig.disconnect(3);
    }
    (1..=3).for_each(|tenant| write(leading, tenant, &large));
    leading.agents.entry(3).or_default().cut_short = Some(2);
    leading.connect(3);

    // That relay dies after the first of two batches.
    leading.disconnect(3);
    lagging.agents.insert(3, leading.agents.remove(&3).unwrap());
    lagging.connect(3);
    let named = ahead(lagging);
    (1..=3).for_each(|tenant| write(lagging, tenant, &large));
    lagging.connect(3);
    lagging.pass(600);
    assert_eq!((named, lagging.current(TenantId(3)).contains(&3)), (vec![], true));
}

#[test]
fn a_lagging_relay_takes_away_no_tenant_that_it_has_yet_to_hear_of() {
    let (leading, lagging) = (&mut Rig::new(3), &mut Rig::new(3));
    let options = vec![DhcpOption { code: 1, value: vec![0; 9 << 20] }];
    let detail = Some(PortDetail { dhcp_options: options, ..PortDetail::default() }.into());
    let large = Some(Object::Port(Port { detail, ..port(3, 3) }));
    let write = |rig: &mut Rig| (1..=3).for_each(|id| rig.write(TenantId(id), 3, large.clone()));
    leading.disconnect(3);
    lagging.disconnect(3);
    write(leading);
    leading.agents.entry(3).or_default().cut_short = Some(2);
    leading.connect(3);
    lagging.agents.insert(3, leading.agents.remove(&3).unwrap());
    let held = lagging.agents[&3].follower.held().clone();
    assert_eq!(held.len(), 3, "the fleet, and two tenants of three");

    lagging.has_no_leader = true;
    lagging.connect(3);
    lagging.pass(600);
    assert_eq!(lagging.agents[&3].follower.held(), &held);
    write(lagging);
    lagging.pass(600);
    assert_eq!((ahead(lagging), lagging.current(TenantId(3)).contains(&3)), (vec![], true));
}

#[test]
fn agents_show_that_an_empty_store_was_wiped() {
    let rig = &mut Rig::new(2);
    (rig.store, rig.revision) = (Default::default(), Revision(2));
    rig.restart_relay();
    rig.pass(400);
    assert_eq!(ahead(rig), []);
    rig.connect(2);
    rig.pass(400);
    assert_eq!(ahead(rig), [("2".into(), Epoch(0))]);
}

/// An API server would close the restored store on that word.
#[test]
fn the_first_news_after_a_restore_names_nobody_who_was_ahead_of_the_wiped_store() {
    let (rig, known) = (&mut Rig::new(2), &mut Presence::default());
    let backup = std::mem::take(&mut rig.store);
    rig.revision = Revision(2);
    rig.restart_relay();
    rig.connect(2);
    rig.pass(400);
    let last = rig.fanout.progress(known, rig.now);
    assert_eq!(last.ahead, [("2".into(), Epoch(0))]);

    (rig.store, rig.revision) = (backup, Revision::new(Epoch(7), 1));
    rig.versions.values_mut().for_each(|version| *version = Version::new(Epoch(7), 1));
    rig.reload();
    rig.fanout.set_devices(rig.agents[&2].stream.unwrap(), Default::default());
    let news = rig.fanout.take_news().unwrap();
    let report = rig.fanout.amend(&last, &news, known, rig.now);
    assert_eq!((report.revision.epoch(), report.ahead), (Epoch(7), vec![]));
}

#[test]
fn an_agent_keeps_its_keys_until_a_restored_store_has_taken_them_back() {
    for (relay_restarts, is_genuine) in [(false, true), (true, true), (true, false)] {
        let rig = &mut Rig::new(2);
        rig.escrow = Some(Secret([1; 16]));
        let receipt = Escrow(Secret([is_genuine.into(); 16])).seal(FLEET, Version(9), vec![1]);
        put_keyring(rig, Keyring { receipt: Some(receipt.clone()), ..Keyring::default() });
        let mut restored = Keyring::default();
        restored.set_restored(Version::ZERO);
        rig.store.get_mut(&FLEET).unwrap().insert(Id::SECRET, Object::Keyring(restored.clone()));
        rig.revision = Revision::new(Epoch(1), 1);
        rig.versions.insert(FLEET, Version::new(Epoch(1), 1));
        if relay_restarts {
            rig.fanout = Fanout::default();
            (1..=2).for_each(|n| rig.connect(n));
        }
        rig.reload();
        rig.pass(10_000);
        if is_genuine {
            // The API servers may be unable to write for any length of time.
            for _ in 0..100 {
                assert_eq!(rig.current(FLEET), [0; 0]);
                assert_eq!(rig.fanout.take_receipts(rig.now), [(FLEET, receipt.clone())]);
                rig.pass(600);
            }
            restored.set_restored(receipt.written);
            put_keyring(rig, restored);
            rig.pass(600);
        }
        assert_eq!(rig.fanout.take_receipts(rig.now), []);
        assert_eq!(rig.current(FLEET), [1, 2]);
    }
}

#[test]
fn a_relay_that_lives_on_shuts_a_retired_agent_out_and_hands_that_back_although_no_other_calls() {
    let rig = &mut Rig::new(2);
    rig.escrow = Some(Secret([1; 16]));
    (1..=2).for_each(|n| rig.disconnect(n));
    let backup = rig.store.clone();
    let retired = RetiredName { name: "2".into(), times: 1, ..RetiredName::default() };
    rig.write(FLEET, 9, Some(Object::RetiredName(retired)));
    let receipt = Escrow(Secret([1; 16])).seal(FLEET, Version(9), vec![1]);
    put_keyring(rig, Keyring { receipt: Some(receipt.clone()), ..Keyring::default() });
    let mut restored = Keyring::default();
    restored.set_restored(Version::ZERO);
    rig.store = backup;
    rig.store.get_mut(&FLEET).unwrap().insert(Id::SECRET, Object::Keyring(restored.clone()));
    rig.revision = Revision::new(Epoch(1), 1);
    rig.versions.insert(FLEET, Version::new(Epoch(1), 1));
    rig.reload();
    rig.connect(2);
    rig.pass(600);
    assert!(rig.agents[&2].refused);
    assert_eq!(rig.fanout.take_receipts(rig.now), [(FLEET, receipt.clone())]);
    restored.set_restored(receipt.written);
    put_keyring(rig, restored);
    rig.pass(600);
    assert_eq!(rig.fanout.take_receipts(rig.now), []);
}

/// An API server was last told at any of three moments, and agents knock at any of them.
#[test]
fn no_report_after_a_restore_names_anybody_whatever_the_order() {
    for order in 0..64 {
        let (rig, known) = (&mut Rig::new(3), &mut Presence::default());
        let (backup, versions) = (std::mem::take(&mut rig.store), rig.versions.clone());
        rig.revision = Revision(2);
        rig.restart_relay();
        rig.connect(2);
        rig.pass(400);
        let mut last = rig.fanout.progress(known, rig.now);
        (rig.store, rig.versions) = (backup, versions);
        for step in 0..3 {
            let epoch = Epoch(7 + step / 2);
            if step != 1 {
                rig.revision = Revision::new(epoch, 1);
                rig.versions.values_mut().for_each(|version| *version = Version::new(epoch, 1));
                rig.reload();
            }
            if order >> step & 1 == 1 {
                rig.connect(u64::from(step) + 1);
                rig.pass(400);
            }
            let report = rig.fanout.amend(&last, &Default::default(), known, rig.now);
            assert_eq!((report.revision.epoch(), &report.ahead), (epoch, &vec![]), "{order}");
            if order >> step & 8 == 8 {
                last = report;
            }
        }
    }
}
