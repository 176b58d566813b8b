//! A restore winds back no retirement and no key in use, whether the store is live or was wiped.

use std::collections::BTreeSet;

use meshgate_model::{Change, Epoch, Host, HostId, HostRole, Keyring, Receipt, TenantId, Version};
use meshgate_wire::{stream::Progress, tunnel::PairKeys};
use meshgate_writer::{FleetChanges, InService, Seen, Work, set_fleet};

use crate::rig::{Rig, member, plain};
use crate::rotations::{Agents, fleet_keys, keys, watch};
use crate::store::Store;

fn retire(rig: &mut Rig, name: &str) {
    let answer = rig.run(0, plain(Work::Remove { name: name.into(), force: true }));
    assert_eq!(answer.response.status, 204);
    rig.feed(0);
}

/// Returns the count of retirements that its certificate gets.
fn enrol(rig: &mut Rig, name: &str) -> u64 {
    let tunnel = ([127, 0, 0, 9], 9).into();
    let host = Host::new(name, tunnel, HostRole::Host);
    let answer = rig.run(0, plain(Work::Enrol(vec![host])));
    rig.feed(0);
    member(&answer.response.body)[0]["retirements"].as_u64().unwrap()
}

fn names(rig: &Rig) -> Vec<String> {
    let mut hosts = Vec::from_iter(rig.servers[0].cache.view().hosts());
    hosts.sort_by_key(|(id, _)| id.serial());
    hosts.into_iter().map(|(_, host)| host.name.clone()).collect()
}

fn hand_back(rig: &mut Rig, tenant: TenantId, receipt: &Receipt) {
    rig.run(0, plain(Work::TakeBack(tenant, receipt.clone())));
    rig.feed(0);
}

#[test]
fn keys_in_use_and_retirements_outlast_a_restore_and_a_rotation_follows() {
    for is_wiped in [false, true] {
        let rig = &mut Rig::new("198.18.0.0/24");
        let (backup, tenants) =
            (rig.store.clone(), [TenantId::FLEET, TenantId::of_project("admin")]);
        retire(rig, "host-0");
        (0..3).for_each(|_| _ = watch(rig, 100, 60, Agents::Confirm));
        retire(rig, "host-1");
        enrol(rig, "host-1");
        enrol(rig, "stolen");
        let (successor, thief) = (rig.agent("host-1"), rig.agent("stolen"));
        retire(rig, "stolen");
        let in_use = tenants.map(|tenant| keys(rig, tenant));

        rig.store = backup.restored_over(Some(&rig.store).filter(|_| !is_wiped));
        rig.feed(0);
        for (tenant, keyring) in tenants.into_iter().zip(&in_use).filter(|_| is_wiped) {
            hand_back(rig, tenant, keyring.receipt.as_ref().unwrap());
        }
        let secrets = |it: &Keyring| {
            (it.sending, Vec::from_iter(it.keys.iter().map(|it| it.material.clone())))
        };
        for (tenant, keyring) in tenants.into_iter().zip(&in_use) {
            assert_eq!(secrets(&keys(rig, tenant)), secrets(keyring), "wiped: {is_wiped}");
        }
        assert_eq!(names(rig), ["gateway-0", "gateway-1", "host-1"]);
        assert_eq!(rig.agent("host-1"), successor);
        assert!(fleet_keys(rig).keys.iter().all(|key| key.retired.contains(&thief)));
        let view = rig.servers[0].cache.view();
        assert_eq!(["host-0", "stolen"].map(|name| view.retirements(name)), [1, 1]);
        let turn = u64::from(rig.store.revision.epoch().0) << 8;
        assert_eq!([enrol(rig, "host-0"), enrol(rig, "stolen")], [turn; 2]);
    }
}

/// The store is wiped, and the backup is restored with a fleet file that lists `agents`.
fn restore_with(rig: &mut Rig, backup: Store, agents: &[InService]) -> FleetChanges {
    rig.store = backup.restored_over(None);
    let (mut tenants, epoch) = (rig.store.snapshot().tenants, rig.store.revision.epoch());
    // The epoch's first version is the one that this makes.
    if let Some(fleet) = tenants.first_mut() {
        fleet.head.version = Version::ZERO;
    }
    let changes = set_fleet(&mut tenants, agents, epoch, (1, 0)).unwrap();
    let Change { tenant, head, records } = tenants.swap_remove(0);
    let records = records.into_iter().map(|(id, record)| (id, record.unwrap()));
    rig.store.tenants.insert(tenant, (head, records.collect()));
    rig.feed(0);
    changes
}

fn in_service(rig: &Rig) -> Vec<InService> {
    let view = rig.servers[0].cache.view();
    let entry = |(_, host): (_, &Host)| InService {
        host: host.clone(),
        retirements: view.retirements(&host.name),
    };
    view.hosts().map(entry).collect()
}

#[test]
fn a_fleet_file_shuts_out_each_thief_whose_name_and_address_another_machine_has_taken() {
    let rig = &mut Rig::new("198.18.0.0/24");
    enrol(rig, "early");
    let (backup, thief) = (rig.store.clone(), rig.agent("early"));
    enrol(rig, "late");
    for name in ["early", "late", "early", "late"] {
        retire(rig, name);
        enrol(rig, name);
    }
    let fleet = in_service(rig);
    restore_with(rig, backup, &fleet);
    assert_eq!(["early", "late"].map(|name| enrol(rig, name)), [2, 2]);
    assert!(is_shut_out(rig, thief) && !is_shut_out(rig, rig.agent("early")));
}

#[test]
fn a_fleet_file_shuts_out_who_has_left_and_lets_in_who_has_come_before_any_receipt_is_back() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let (backup, thief, replaced) = (rig.store.clone(), rig.agent("host-0"), rig.agent("host-1"));
    ["host-0", "host-1"].into_iter().for_each(|name| retire(rig, name));
    let certificates = ["host-1", "late"].map(|name| enrol(rig, name));
    let (fleet, gateway, receipt) =
        (in_service(rig), rig.agent("gateway-0"), fleet_keys(rig).receipt);

    let FleetChanges { enrolled, retired } = restore_with(rig, backup, &fleet);
    assert_eq!([enrolled, retired], [["host-1", "late"], ["host-0", "host-1"]]);
    for _ in 0..2 {
        assert_eq!(
            BTreeSet::from_iter(names(rig)),
            fleet.iter().map(|it| it.host.name.clone()).collect()
        );
        assert!(is_shut_out(rig, thief) && is_shut_out(rig, replaced));
        assert!(names(rig).iter().all(|name| !is_shut_out(rig, rig.agent(name))));
        assert_eq!(rig.agent("gateway-0"), gateway);
        assert_eq!(["host-1", "late"].map(|name| enrol(rig, name)), certificates, "they stay good");
        hand_back(rig, TenantId::FLEET, receipt.as_ref().unwrap());
    }
}

#[test]
fn a_fleet_file_from_before_a_retirement_lets_no_thief_into_a_wiped_store() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let (backup, fleet, thief) = (rig.store.clone(), in_service(rig), rig.agent("host-0"));
    retire(rig, "host-0");
    restore_with(rig, backup, &fleet);
    meshgate_testkit::expect_failure("an-operators-false-word", || {
        assert!(is_shut_out(rig, thief))
    });
}

#[test]
fn a_restore_starts_one_rotation_of_every_key() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.store = rig.store.clone().restored_over(None);
    (0..3).for_each(|_| _ = watch(rig, 100, 0, Agents::Confirm));
    for keyring in [fleet_keys(rig), keys(rig, TenantId::of_project("admin"))] {
        assert_eq!((keyring.keys.len(), keyring.sending, keyring.restored), (1, 1, None));
    }
}

/// It may hold the only receipt of a retirement.
#[test]
fn the_rotation_after_a_restore_passes_no_absent_host() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.store = rig.store.clone().restored_over(None);
    assert_eq!(watch(rig, 100, 0, Agents::OneAbsent), [(vec![0, 1], 0)]);
    crate::rotations::wait(rig, 90_000);
    assert_eq!(rig.servers[0].cache.rotation_awaits().count(), 1);
}

#[test]
fn a_store_that_is_short_of_space_takes_a_retirement_back() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    enrol(rig, "stolen");
    let thief = rig.agent("stolen");
    retire(rig, "stolen");
    let receipt = fleet_keys(rig).receipt.unwrap();
    rig.store = backup.restored_over(None);
    crate::limits::report_size(rig, 10 << 20);
    hand_back(rig, TenantId::FLEET, &receipt);
    assert!(is_shut_out(rig, thief));
}

#[test]
fn a_receipt_that_is_forged_or_older_changes_nothing() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    retire(rig, "host-0");
    let older = fleet_keys(rig).receipt.unwrap();
    watch(rig, 100, 0, Agents::Confirm);
    let newer = fleet_keys(rig).receipt.unwrap();
    rig.store = backup.restored_over(None);
    hand_back(rig, TenantId::FLEET, &Receipt { written: newer.written, ..older.clone() });
    hand_back(rig, TenantId::of_project("admin"), &newer);
    assert!(rig.store.log.is_empty());
    hand_back(rig, TenantId::FLEET, &newer);
    hand_back(rig, TenantId::FLEET, &older);
    assert_eq!((rig.store.log.len(), fleet_keys(rig).sending), (1, 1));
}

#[test]
fn a_retirement_revokes_a_certificate_that_counts_one_which_the_store_never_learnt_of_again() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    retire(rig, "host-0");
    let stolen = enrol(rig, "host-0");
    rig.store = backup.restored_over(None);
    rig.feed(0);
    retire(rig, "host-0");
    assert!(enrol(rig, "host-0") > stolen);
}

#[test]
fn only_most_agents_are_believed_that_the_store_has_gone_back() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let mut lost_epoch = |names: &[&str]| {
        let epochs = [Epoch::MAX, Epoch(3), Epoch(3)];
        let ahead = names.iter().map(|name| name.to_string()).zip(epochs).collect();
        let cache = &mut rig.servers[0].cache;
        cache.on_progress(0, &Progress { ahead, ..Progress::default() }, rig.now);
        assert!(cache.view().lost_history().unwrap().contains("host-0"));
        cache.view().lost_epoch()
    };
    assert_eq!(lost_epoch(&["host-0", "host-1", "stranger"]), None);
    assert_eq!(lost_epoch(&["host-0", "host-1", "gateway-0"]), Some(Epoch(3)));
}

fn is_shut_out(rig: &Rig, agent: HostId) -> bool {
    let mut keys = PairKeys::new(1);
    keys.set(&fleet_keys(rig));
    keys.is_retired(agent)
}

#[test]
fn a_stolen_host_that_a_restore_forgot_is_shut_out_once_it_is_enrolled_again_and_retired() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    enrol(rig, "stolen");
    retire(rig, "host-1");
    enrol(rig, "host-1");
    let (thief, receipt) = (rig.agent("stolen"), fleet_keys(rig).receipt.unwrap());
    rig.store = backup.restored_over(None);
    rig.feed(0);
    enrol(rig, "stolen");
    retire(rig, "stolen");
    enrol(rig, "new");
    let only_the_thief = |rig: &Rig| {
        is_shut_out(rig, thief) && names(rig).iter().all(|it| !is_shut_out(rig, rig.agent(it)))
    };
    assert!(only_the_thief(rig));

    let thefts = fleet_keys(rig).thefts();
    hand_back(rig, TenantId::FLEET, &receipt);
    assert!(only_the_thief(rig));
    assert_ne!(fleet_keys(rig).thefts(), thefts, "the first host-1 knows the keys made so far");
    (0..3).for_each(|_| _ = watch(rig, 100, 0, Agents::Confirm));
    assert_eq!(fleet_keys(rig).forgotten, []);
}

#[test]
fn a_host_that_one_restore_forgot_is_heard_again_once_another_brings_it_back() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let older = rig.store.clone();
    enrol(rig, "late");
    let newer = rig.store.clone();
    enrol(rig, "latest");
    let in_no_backup = rig.agent("latest");
    rig.store = older.restored_over(None);
    rig.feed(0);
    retire(rig, "host-0");
    rig.store = newer.restored().restored_over(Some(&rig.store));
    rig.feed(0);
    assert!(!is_shut_out(rig, rig.agent("late")), "{:?}", fleet_keys(rig).forgotten);
    assert!(is_shut_out(rig, in_no_backup));
}

#[test]
fn a_backup_that_is_newer_than_a_store_which_went_back_brings_its_own_keys() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let old = rig.store.clone();
    enrol(rig, "stolen");
    let thief = rig.agent("stolen");
    retire(rig, "stolen");
    rig.store = rig.store.clone().restored_over(Some(&old));
    rig.feed(0);
    assert!(is_shut_out(rig, thief));
}

#[test]
fn a_wiped_store_knows_of_a_retirement_before_any_agent_has_called() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    retire(rig, "host-0");
    let fleet = in_service(rig);
    restore_with(rig, backup, &fleet);
    assert!(!names(rig).contains(&"host-0".into()));
}

#[test]
fn a_server_keeps_a_retirement_until_a_restored_store_has_taken_it_back() {
    let (rig, mut seen) = (&mut Rig::new("198.18.0.0/24"), Seen::default());
    let backup = rig.store.clone();
    retire(rig, "host-0");
    seen.observe(rig.servers[0].cache.view());
    rig.store = backup.restored_over(None);
    rig.feed(0);
    // That gives the store a newer receipt, without the first retirement.
    retire(rig, "host-1");
    seen.observe(rig.servers[0].cache.view());
    rig.run(0, seen.lost(rig.servers[0].cache.view()).unwrap());
    rig.feed(0);
    assert_eq!(names(rig), ["gateway-0", "gateway-1"]);
    seen.observe(rig.servers[0].cache.view());
    assert_eq!(seen.receipt, fleet_keys(rig).receipt);
}

/// Relays serve no agent until that is done, and the fleet's next write would wait for the agents.
#[test]
fn a_backup_of_the_first_release_takes_receipts_back_before_the_fleet_is_written() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let backup = rig.store.clone().without_escrow();
    retire(rig, "host-0");
    let receipt = fleet_keys(rig).receipt.unwrap();
    rig.store = backup.restored_over(None);
    rig.feed(0);
    assert!(rig.servers[0].cache.view().lacks(TenantId::FLEET, &receipt));
    hand_back(rig, TenantId::FLEET, &receipt);
    assert!(!rig.servers[0].cache.view().lacks(TenantId::FLEET, &receipt));
    assert!(!names(rig).contains(&"host-0".into()));
}

/// The fleet's own receipt may be under a later escrow, and then nothing writes the fleet.
#[test]
fn a_backup_of_the_first_release_takes_back_a_tenants_receipt_alone() {
    let (rig, tenant) = (&mut Rig::new("198.18.0.0/24"), TenantId::of_project("admin"));
    let backup = rig.store.clone().without_escrow();
    retire(rig, "host-0");
    (0..3).for_each(|_| _ = watch(rig, 100, 60, Agents::Confirm));
    let in_use = keys(rig, tenant);
    let receipt = in_use.receipt.unwrap();
    rig.store = backup.restored_over(None);
    rig.feed(0);
    assert!(rig.servers[0].cache.view().lacks(tenant, &receipt));
    hand_back(rig, tenant, &receipt);
    assert!(!rig.servers[0].cache.view().lacks(tenant, &receipt));
    assert_eq!(keys(rig, tenant).sending, in_use.sending);
}

/// Agents give up their receipt for the one that comes with the keyring.
#[test]
fn a_backup_of_the_first_release_leaves_a_receipt_for_a_second_restore() {
    let (rig, tenant) = (&mut Rig::new("198.18.0.0/24"), TenantId::of_project("admin"));
    let backup = rig.store.clone().without_escrow();
    retire(rig, "host-0");
    (0..3).for_each(|_| _ = watch(rig, 100, 60, Agents::Confirm));
    let sending = keys(rig, tenant).sending;
    for backup in [backup.clone(), backup.restored()] {
        let receipt = keys(rig, tenant).receipt.expect("the agents have no receipt");
        rig.store = backup.restored_over(None);
        rig.feed(0);
        hand_back(rig, tenant, &receipt);
        assert_eq!(keys(rig, tenant).sending, sending);
    }
}

#[test]
fn hosts_from_a_fleet_file_have_no_known_place_in_the_order_of_enrolment() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let fleet = in_service(rig);
    restore_with(rig, Store::default(), &fleet);
    let view = rig.servers[0].cache.view();
    let first = view.first_host_after_gap().unwrap();
    assert!(view.hosts().all(|(id, _)| id.serial() >= first.serial()));
}

#[test]
fn an_agents_id_shows_whether_it_is_a_gateway() {
    let mut rig = Rig::new("198.18.0.0/24");
    enrol(&mut rig, "after-the-gateways");
    let view = rig.servers[0].cache.view();
    assert!(view.hosts().any(|(id, _)| id.is_gateways()));
    assert!(view.hosts().all(|(id, host)| id.is_gateways() == (host.role == HostRole::Gateway)));
    assert_eq!(view.first_host_after_gap(), None);
}

#[test]
fn a_name_that_is_enrolled_in_a_later_epoch_revokes_the_certificates_that_the_store_has_forgotten()
{
    let rig = &mut Rig::new("198.18.0.0/24");
    let (backup, fleet) = (rig.store.clone(), in_service(rig));
    enrol(rig, "stolen");
    retire(rig, "stolen");
    let thiefs = enrol(rig, "stolen");
    retire(rig, "stolen");
    restore_with(rig, backup, &fleet);
    let new = enrol(rig, "stolen");
    assert!(new > thiefs);
    assert_eq!(u64::from(rig.servers[0].cache.view().retirements("stolen")), new);
    assert_eq!(enrol(rig, "stolen"), new, "a renewal revokes nothing");
}

#[test]
fn a_gateway_that_is_connected_is_retired_only_by_force_or_once_it_has_left() {
    for (force, leaves, status) in [(false, false, 409), (false, true, 204), (true, false, 204)] {
        let rig = &mut Rig::new("198.18.0.0/24");
        let gateway = rig.agent("gateway-0");
        let number = rig.submit(0, plain(Work::Remove { name: "gateway-0".into(), force }));
        for round in 0..50 {
            let presence = vec![(gateway, !leaves || round < 5)];
            let progress =
                Progress { revision: rig.store.revision, presence, ..Progress::default() };
            rig.servers[0].cache.on_progress(0, &progress, rig.now);
            let steps = rig.poll(0);
            rig.execute(0, steps);
            rig.pass(100);
        }
        assert_eq!(rig.answer(number).unwrap().response.status, status);
    }
}
