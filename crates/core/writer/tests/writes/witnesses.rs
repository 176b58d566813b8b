//! What a server that has just started learns from relays and agents about a store that has gone back.

use std::time::Duration;

use meshgate_model::{Epoch, Host, HostRole, Revision};
use meshgate_testkit::expect_failure;
use meshgate_wire::stream::Progress;
use meshgate_writer::{StoreCache, Work};

use crate::rig::{Rig, plain};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A relay at `revision` that serves so many agents.
fn report(cache: &mut StoreCache, revision: Revision, agents: usize, now: Duration) {
    let presence = cache.view().hosts().take(agents).map(|(id, _)| (id, true)).collect();
    cache.on_progress(0, &Progress { revision, presence, ..Progress::default() }, now);
}

fn name_as_ahead(cache: &mut StoreCache, names: &[&str]) {
    let ahead = names.iter().map(|name| (name.to_string(), Epoch(0))).collect();
    cache.on_progress(0, &Progress { ahead, ..Progress::default() }, ms(0));
}

fn enrol(rig: &mut Rig, names: impl Iterator<Item = String>) {
    let tunnel = ([127, 0, 0, 9], 9).into();
    let host = |name| Host::new(name, tunnel, HostRole::Host);
    rig.run(0, plain(Work::Enrol(names.map(host).collect())));
}

/// A store that has lost everything, and in which an operator has enrolled one host.
fn founded_again() -> StoreCache {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.store = Default::default();
    rig.servers[0] = rig.boot(0);
    enrol(rig, ["new".into()].into_iter());
    rig.boot(0).cache
}

#[test]
fn a_server_that_starts_waits_for_most_agents_but_not_for_ever() {
    let rig = Rig::new("198.18.0.0/24");
    let cache = &mut rig.boot(0).cache;
    report(cache, rig.store.revision, 2, ms(10));
    assert!(!cache.has_heard_witnesses(ms(3500)) && cache.has_heard_witnesses(ms(4000)));
    report(cache, rig.store.revision, 3, ms(20));
    assert!(cache.has_heard_witnesses(ms(20)));
}

#[test]
fn a_relay_that_holds_more_than_the_store_shows_that_it_has_gone_back() {
    for is_lost in [false, true] {
        let rig = &mut Rig::new("198.18.0.0/24");
        rig.servers[1] = rig.boot(1);
        rig.create("admin", "network", serde_json::json!({}));
        let cache = &mut rig.servers[1].cache;
        report(cache, rig.store.revision, 4, ms(10));
        cache.on_confirmed(ms(5));
        assert!(cache.view().lost_epoch().is_none() && !cache.has_heard_witnesses(ms(15)));
        if !is_lost {
            rig.feed(1);
        }
        let cache = &mut rig.servers[1].cache;
        cache.on_confirmed(ms(20));
        assert!(cache.has_heard_witnesses(ms(30)));
        assert_eq!(cache.view().lost_epoch(), is_lost.then_some(Epoch(0)));
    }
}

#[test]
fn agents_whose_enrolment_is_lost_too_show_that_the_store_has_gone_back() {
    let wiped = &mut founded_again();
    name_as_ahead(wiped, &["host-0"]);
    assert_eq!(wiped.view().lost_epoch(), Some(Epoch(0)));

    // A relay names only five, so one of those must not keep the count from being reached.
    let rig = &mut Rig::new("198.18.0.0/24");
    enrol(rig, (2..20).map(|n| format!("host-{n}")));
    let old = &mut rig.boot(0).cache;
    name_as_ahead(old, &["host-0", "host-1", "host-2", "host-20"]);
    assert_eq!(old.view().lost_epoch(), None);
    name_as_ahead(old, &["host-0", "host-1", "host-2", "host-3", "host-20"]);
    assert_eq!(old.view().lost_epoch(), Some(Epoch(0)));
}

/// It knows of no hosts yet, so one agent would outnumber them, and it would close a sound store.
#[test]
fn a_server_that_has_yet_to_read_the_store_believes_no_agent() {
    let cache = &mut StoreCache::new(&Default::default());
    name_as_ahead(cache, &["host-0"]);
    assert_eq!(cache.view().lost_epoch(), None);
}

/// One relay named agents before the restore, and repeats that. Another is the first to have the new epoch.
#[test]
fn a_restored_store_is_not_closed_on_what_relays_said_of_the_wiped_one() {
    let rig = Rig::new("198.18.0.0/24");
    let (held, restored) = (rig.store.revision, rig.store.clone().restored().snapshot());
    let ahead = Vec::from_iter(["host-0", "host-1", "host-2"].map(|it| (it.into(), Epoch(0))));
    let reports = [(Revision(1), ahead), (held, Vec::new()), (restored.revision, Vec::new())]
        .map(|(revision, ahead)| Progress { revision, ahead, ..Progress::default() });
    for order in 0..64 {
        let cache = &mut founded_again();
        let hear = |cache: &mut StoreCache, chosen: u32, at| {
            let chosen = reports.iter().enumerate().filter(|(relay, _)| chosen >> relay & 1 == 1);
            chosen.for_each(|(relay, report)| cache.on_progress(relay, report, ms(at)));
        };
        hear(cache, order, 10);
        cache.reset(&restored, ms(20)).unwrap();
        assert_eq!(cache.view().lost_epoch(), None, "{order}");
        hear(cache, order >> 3, 30);
        cache.on_confirmed(ms(40));
        assert_eq!(cache.view().lost_epoch(), None, "{order}");
    }
}

/// After a power cut it has the same store and hears the same, and must serve.
#[test]
fn a_store_that_went_back_stays_shut_although_no_relay_or_agent_can_be_heard() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let old = rig.store.clone();
    rig.create("admin", "network", serde_json::json!({}));
    rig.store = old;
    let cache = rig.boot(0).cache;
    let is_open = cache.has_heard_witnesses(ms(60_000)) && cache.view().lost_epoch().is_none();
    expect_failure("all-store-disks-rolled-back", || assert!(!is_open));
}

#[test]
fn only_gateways_from_before_the_first_tenant_are_founders() {
    let rig = &mut Rig::new("198.18.0.0/24");
    let (tunnel, role) = (([127, 0, 0, 9], 9).into(), HostRole::Gateway);
    let late = Host::new("late", tunnel, role);
    assert_eq!(rig.run(0, plain(Work::Enrol(vec![late]))).response.status, 200);
    for (id, host) in rig.boot(0).cache.view().hosts() {
        assert_eq!(id.is_founders(), host.role == role && host.name != "late", "{}", host.name);
    }
}
