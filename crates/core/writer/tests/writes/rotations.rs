//! The tunnel keys rotate when they are old or a host is retired, and only as agents confirm.

use meshgate_model::{Id, Keyring, Object, TenantId};
use meshgate_wire::stream::Progress;
use meshgate_writer::Work;

use crate::rig::{GATEWAYS, Rig, plain};

const DAY: u64 = 24 * 3600;

#[derive(Clone, Copy, PartialEq)]
pub enum Agents {
    Confirm,
    Lag,
    OneAbsent,
    TwoAbsent,
    /// Two are never connected at once.
    TakeTurns,
    NoRelay,
}

pub fn keys(rig: &Rig, tenant: TenantId) -> Keyring {
    let tenant = rig.servers[0].cache.view().tenant(tenant).unwrap();
    let Some(Object::Keyring(keyring)) = tenant.get(Id::SECRET) else { panic!() };
    keyring.clone()
}

pub fn fleet_keys(rig: &Rig) -> Keyring {
    keys(rig, TenantId::FLEET)
}

/// The fleet's key numbers and the one for sending, each time that they change within `rounds`.
pub fn watch(
    rig: &mut Rig,
    rounds: u64,
    unix_seconds: u64,
    agents: Agents,
) -> Vec<(Vec<u32>, u32)> {
    let (mut seen, revision_before) = (Vec::new(), rig.store.revision);
    let stage = |it: Keyring| (Vec::from_iter(it.keys.iter().map(|key| key.number)), it.sending);
    rig.unix_seconds = unix_seconds;
    for round in 0..rounds {
        rig.pass(100);
        let (before, revision) = (stage(fleet_keys(rig)), rig.store.revision);
        let cache = &mut rig.servers[0].cache;
        let presence = cache.view().hosts().enumerate();
        let is_absent = |n| match agents {
            Agents::OneAbsent => n == 0,
            Agents::TwoAbsent => n < 2,
            Agents::TakeTurns => n as u64 == round / 10 % 2,
            _ => false,
        };
        let presence = presence.map(|(n, (id, _))| (id, !is_absent(n)));
        let progress = Progress {
            revision,
            applied: if agents == Agents::Lag { revision_before } else { revision },
            stale_ms: if agents == Agents::NoRelay { u32::MAX } else { 0 },
            presence: presence.collect(),
            ..Progress::default()
        };
        cache.on_progress(0, &progress, rig.now);
        for step in cache.rotations(unix_seconds) {
            // As if two servers had both decided on it.
            rig.run(0, step.clone());
            rig.run(0, step);
        }
        rig.feed(0);
        seen.extend(Some(stage(fleet_keys(rig))).filter(|now| *now != before));
        if seen.last().is_some_and(|(numbers, _)| numbers.len() == 1) {
            break;
        }
    }
    seen
}

/// So many more rounds pass with the agents as they were, and none takes a step.
pub fn wait(rig: &mut Rig, rounds: u64) {
    for _ in 0..rounds {
        assert!(rig.servers[0].cache.rotations(rig.unix_seconds).is_empty());
    }
}

#[test]
fn an_old_key_is_replaced_in_three_steps_that_each_wait_for_the_agents() {
    let rig = &mut Rig::new("198.18.0.0/24");
    assert_eq!(watch(rig, 100, DAY - 1, Agents::Confirm), []);
    assert_eq!(watch(rig, 4_000, DAY, Agents::Lag), [(vec![0, 1], 0)]);
    assert_eq!(watch(rig, 4_000, DAY, Agents::NoRelay), []);
    assert_eq!(watch(rig, 1_000, DAY, Agents::OneAbsent), []);
    assert_eq!(watch(rig, 100, DAY, Agents::Confirm), [(vec![0, 1], 1), (vec![1], 1)]);
}

#[test]
fn a_host_without_a_relay_is_named_and_holds_up_a_daily_rotation_for_hours() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.run(0, plain(Work::Remove { name: "host-1".into(), force: true }));
    rig.feed(0);
    (0..2).for_each(|_| _ = watch(rig, 100, 0, Agents::Confirm));
    rig.routed_network("a");
    assert_eq!(rig.servers[0].cache.rotation_awaits().count(), 0);
    assert_eq!(watch(rig, 8_000, DAY, Agents::OneAbsent), [(vec![1, 2], 1)]);
    let sending = ["admin", "a"].map(|project| keys(rig, TenantId::of_project(project)).sending);
    assert_eq!((sending, rig.servers[0].cache.rotation_awaits().count()), ([1, 0], 1));
}

#[test]
fn a_host_that_has_been_absent_for_a_day_holds_up_no_rotation_until_it_is_back() {
    let rig = &mut Rig::new("198.18.0.0/24");
    assert_eq!(watch(rig, 100, DAY, Agents::OneAbsent), [(vec![0, 1], 0)]);
    wait(rig, DAY - 500);
    // The relay falls silent, and such rounds do not count.
    rig.pass(10_000);
    wait(rig, 1_000);
    assert_eq!(watch(rig, 200, DAY, Agents::OneAbsent), []);
    assert_eq!(watch(rig, 400, DAY, Agents::OneAbsent), [(vec![0, 1], 1), (vec![1], 1)]);
    assert_eq!(watch(rig, 10, 2 * DAY, Agents::OneAbsent), [(vec![1, 2], 1)]);
    assert_eq!(rig.servers[0].cache.rotation_awaits().count(), 0);
    assert_eq!(watch(rig, 100, 2 * DAY, Agents::OneAbsent), [(vec![1, 2], 2), (vec![2], 2)]);
    watch(rig, 10, 2 * DAY, Agents::Confirm);
    assert_eq!(watch(rig, 1_000, 3 * DAY, Agents::OneAbsent), [(vec![2, 3], 2)]);
    assert_eq!(rig.servers[0].cache.rotation_awaits().count(), 1);
}

#[test]
fn no_rotation_passes_a_large_part_of_the_fleet() {
    let rig = &mut Rig::new("198.18.0.0/24");
    assert_eq!(watch(rig, 100, DAY, Agents::TwoAbsent), [(vec![0, 1], 0)]);
    wait(rig, 2 * DAY);
    assert_eq!(rig.servers[0].cache.rotation_awaits().count(), 2);
}

#[test]
fn keys_rotate_although_the_agents_are_never_all_connected_at_once() {
    let rig = &mut Rig::new("198.18.0.0/24");
    assert_eq!(
        watch(rig, 200, DAY, Agents::TakeTurns),
        [(vec![0, 1], 0), (vec![0, 1], 1), (vec![1], 1)]
    );
}

#[test]
fn after_a_retirement_a_dead_host_holds_a_step_up_for_an_hour() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.run(0, plain(Work::Remove { name: "host-1".into(), force: true }));
    rig.feed(0);
    assert_eq!(watch(rig, 3_590, 0, Agents::OneAbsent), [(vec![0, 1], 0)]);
    assert_eq!(watch(rig, 20, 0, Agents::OneAbsent), [(vec![0, 1], 1)]);
    assert_eq!(keys(rig, TenantId::of_project("admin")).sending, 1);
}

#[test]
fn a_retired_agent_is_listed_until_no_key_is_left_that_it_had_a_share_of() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let retire = |rig: &mut Rig, name: &str| {
        let id = rig.agent(name);
        rig.run(0, plain(Work::Remove { name: name.into(), force: true }));
        rig.feed(0);
        id
    };
    let retired = |rig: &Rig| Vec::from_iter(fleet_keys(rig).keys.into_iter().map(|it| it.retired));
    let first = retire(rig, GATEWAYS[0]);
    assert_eq!(watch(rig, 10, 0, Agents::Confirm), [(vec![0, 1], 0)]);
    let second = retire(rig, GATEWAYS[1]);
    assert_eq!(retired(rig), [vec![first, second], vec![second]]);
    assert_eq!(watch(rig, 100, 0, Agents::Confirm).last(), Some(&(vec![1], 1)));
    assert_eq!(watch(rig, 100, 0, Agents::Confirm).last(), Some(&(vec![2], 2)));
    assert_eq!(retired(rig), [vec![]]);
    assert_eq!(fleet_keys(rig).retirements, 2);
    assert_eq!(watch(rig, 100, 0, Agents::Confirm), []);
}

#[test]
fn a_retirement_replaces_every_tenants_key_once() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let before = keys(rig, TenantId::of_project("admin"));
    rig.run(0, plain(Work::Remove { name: "host-0".into(), force: true }));
    rig.feed(0);
    (0..3).for_each(|_| _ = watch(rig, 100, 60, Agents::Confirm));
    let after = keys(rig, TenantId::of_project("admin"));
    assert_eq!((after.keys.len(), after.sending), (1, 1));
    assert_ne!(after.keys[0].material, before.keys[0].material);
}

#[test]
fn an_agent_that_leaves_after_it_has_confirmed_a_step_holds_up_only_the_next() {
    let rig = &mut Rig::new("198.18.0.0/24");
    assert_eq!(watch(rig, 10, DAY, Agents::Confirm), [(vec![0, 1], 0)]);
    assert_eq!(watch(rig, 1_000, DAY, Agents::OneAbsent), [(vec![0, 1], 1)]);
}

#[test]
fn a_retirement_replaces_every_tenants_key_although_the_clock_has_gone_back() {
    for retired_at in [660, 300] {
        let rig = &mut Rig::new("198.18.0.0/24");
        rig.unix_seconds = 600;
        rig.routed_network("a");
        rig.run(0, plain(Work::Remove { name: "host-0".into(), force: true }));
        rig.feed(0);
        for now in [retired_at, 700, 700] {
            watch(rig, 100, now, Agents::Confirm);
        }
        assert_eq!(keys(rig, TenantId::of_project("a")).sending, 1, "retired at {retired_at}");
    }
}
