//! Which format the cloud is on, while agents come and go during an upgrade.

use meshgate_model::{Format, Formats, Host, HostRole, Transaction};
use meshgate_wire::stream::Progress;
use meshgate_writer::Work;
use serde_json::json;

use crate::rig::{AGENTS, Rig, plain, write};

const NEWEST: Format = Formats::SUPPORTED.newest;
const OLD_HOST: &str = AGENTS[0];

fn report(rig: &mut Rig, relay: usize, format: Format, agents: &[&str], came: bool) {
    let presence = agents.iter().map(|name| (rig.agent(name), came)).collect();
    let progress = Progress { format, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(relay, &progress, rig.now);
}

fn use_feature(rig: &mut Rig) -> u16 {
    let group = json!({"address_group": {"addresses": ["192.0.2.0/24"]}});
    rig.run(0, write("red", "POST", "address-groups", group, None)).response.status
}

fn upgrade(rig: &Rig) -> Option<(Format, &str)> {
    rig.servers[0].cache.view().upgrade()
}

/// Makes the store an earlier release's, and restarts the server.
fn forget_the_format(rig: &mut Rig) {
    let (basis, globals) = (rig.store.revision, vec![("upgrade".into(), None)]);
    rig.store.commit(&Transaction { basis, globals, ..Transaction::default() });
    rig.servers[0] = rig.boot(0);
}

/// The last old host has just left its relay.
fn without_the_old_host() -> Rig {
    let mut rig = Rig::new("198.18.0.0/24");
    report(&mut rig, 0, Format::SECOND, &[OLD_HOST], true);
    report(&mut rig, 1, NEWEST, &AGENTS[1..], true);
    report(&mut rig, 0, NEWEST, &[OLD_HOST], false);
    rig
}

#[test]
fn an_old_host_holds_features_back_between_two_relays_until_it_is_upgraded() {
    let mut rig = without_the_old_host();
    assert_eq!(use_feature(&mut rig), 409);
    assert_eq!(upgrade(&rig), Some((Format::SECOND, OLD_HOST)));
    report(&mut rig, 1, NEWEST, &[OLD_HOST], true);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (201, None));
}

#[test]
fn a_server_that_never_saw_the_old_host_waits_until_that_is_retired() {
    let mut rig = without_the_old_host();
    rig.keep_up();
    rig.servers[0] = rig.boot(0);
    report(&mut rig, 1, NEWEST, &AGENTS[1..], true);
    assert_eq!(use_feature(&mut rig), 409);
    rig.run(0, plain(Work::Remove { name: OLD_HOST.into(), force: false }));
    assert_eq!(use_feature(&mut rig), 201);
}

#[test]
fn a_host_that_dies_after_the_upgrade_holds_nothing_back() {
    let mut rig = without_the_old_host();
    rig.keep_up();
    report(&mut rig, 0, NEWEST, &[OLD_HOST], true);
    report(&mut rig, 0, NEWEST, &[OLD_HOST], false);
    rig.keep_up();
    rig.servers[0] = rig.boot(0);
    report(&mut rig, 0, NEWEST, &[], true);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (201, None));
}

#[test]
fn an_earlier_releases_host_that_is_down_throughout_is_taken_to_be_old() {
    for (is_in_use, others, format, status) in [
        (true, NEWEST, Format::THIRD, 201),
        (false, Format::THIRD, Format::THIRD, 201),
        (false, NEWEST, Format::SECOND, 409),
    ] {
        let mut rig = Rig::new("198.18.0.0/24");
        if is_in_use {
            use_feature(&mut rig);
        }
        forget_the_format(&mut rig);
        report(&mut rig, 0, others, &AGENTS[1..], true);
        rig.keep_up();
        report(&mut rig, 0, NEWEST, &[], true);
        assert_eq!(upgrade(&rig), Some((format, OLD_HOST)));
        assert_eq!(use_feature(&mut rig), status);
    }
}

/// An older API server enrols it after a rollback, and leaves the record alone.
#[test]
fn a_host_that_joins_during_an_upgrade_is_taken_to_be_old() {
    let mut rig = without_the_old_host();
    rig.keep_up();
    let host = Host::new("late", ([127, 0, 0, 9], 9).into(), HostRole::Host);
    rig.run(0, plain(Work::Enrol(vec![host])));
    rig.servers[0] = rig.boot(0);
    report(&mut rig, 0, NEWEST, &AGENTS, true);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (409, Some((Format::SECOND, "late"))));
    report(&mut rig, 0, NEWEST, &["late"], true);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (201, None));
}

#[test]
fn a_server_that_has_heard_no_relay_goes_by_the_store() {
    let mut rig = Rig::new("198.18.0.0/24");
    assert_eq!(use_feature(&mut rig), 201);
    forget_the_format(&mut rig);
    let group = json!({"address_group": {}});
    let number = rig.submit(0, write("red", "POST", "address-groups", group, Some("key")));
    for _ in 0..5 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
    }
    assert_eq!(rig.answer(number), None, "nobody knows the format");
    report(&mut rig, 0, NEWEST, &AGENTS, true);
    rig.poll(0);
    rig.pass(50);
    assert_eq!(rig.finish(0, number).response.status, 201);
}
