//! Which format the cloud is on, while agents come and go during an upgrade.

use meshgate_model::{Format, Formats, Host, HostRole, Transaction};
use meshgate_wire::stream::Progress;
use meshgate_writer::{Work, Write};
use serde_json::json;

use crate::rig::{AGENTS, Rig, plain, write};

const NEWEST: Format = Formats::SUPPORTED.newest;
const OLDEST: Format = Formats::SUPPORTED.oldest;
const OLD_HOST: &str = AGENTS[0];

pub fn report(rig: &mut Rig, relay: usize, format: Format, agents: &[&str], came: bool) {
    let presence = agents.iter().map(|name| (rig.agent(name), came)).collect();
    let progress = Progress { format, presence, ..Progress::default() };
    rig.servers[0].cache.on_progress(relay, &progress, rig.now);
}

/// Asks for a port of hardware, which came with format 5.
fn request(rig: &mut Rig) -> Write {
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "cable", "port_security_enabled": false});
    let known = rig.get("admin", "networks?provider:physical_network=cable");
    let network =
        known[0]["id"].as_str().map_or_else(|| rig.make("admin", "network", flat), Into::into);
    let port = json!({"port": {"network_id": network, "binding:vnic_type": "baremetal"}});
    write("admin", "POST", "ports", port, None)
}

fn use_feature(rig: &mut Rig) -> u16 {
    let request = request(rig);
    rig.run(0, request).response.status
}

fn upgrade(rig: &Rig) -> Option<(Format, &str)> {
    rig.servers[0].cache.view().upgrade()
}

/// What the release of that format stores once all its agents have it.
fn record_of(format: Format) -> Vec<u8> {
    meshgate_model::encode_stored(&((format, format),))
}

/// Makes the store an earlier release's, and restarts the server.
fn replace_record(rig: &mut Rig, record: Option<Vec<u8>>) {
    let (basis, globals) = (rig.store.revision, vec![("upgrade".into(), record)]);
    rig.store.commit(&Transaction { basis, globals, ..Transaction::default() });
    rig.servers[0] = rig.boot(0);
}

/// The last old host has just left its relay.
fn without_the_old_host() -> Rig {
    let mut rig = Rig::new("198.18.0.0/24");
    report(&mut rig, 0, OLDEST, &[OLD_HOST], true);
    report(&mut rig, 1, NEWEST, &AGENTS[1..], true);
    report(&mut rig, 0, NEWEST, &[OLD_HOST], false);
    rig
}

#[test]
fn an_old_host_holds_features_back_between_two_relays_until_it_is_upgraded() {
    let mut rig = without_the_old_host();
    assert_eq!(use_feature(&mut rig), 409);
    assert_eq!(upgrade(&rig), Some((OLDEST, OLD_HOST)));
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
    for record in [None, Some(record_of(OLDEST))] {
        let mut rig = Rig::new("198.18.0.0/24");
        replace_record(&mut rig, record);
        report(&mut rig, 0, NEWEST, &AGENTS[1..], true);
        rig.keep_up();
        assert_eq!((use_feature(&mut rig), upgrade(&rig)), (409, Some((OLDEST, OLD_HOST))));
    }
}

#[test]
fn the_store_is_raised_with_the_last_agent_and_lowered_by_a_rollback() {
    let mut rig = Rig::new("198.18.0.0/24");
    replace_record(&mut rig, Some(record_of(OLDEST)));
    report(&mut rig, 0, NEWEST, &AGENTS, true);
    rig.keep_up();
    rig.servers[0] = rig.boot(0);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (201, None));
    report(&mut rig, 0, OLDEST, &[OLD_HOST], true);
    rig.keep_up();
    rig.servers[0] = rig.boot(0);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (409, Some((OLDEST, OLD_HOST))));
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
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (409, Some((OLDEST, "late"))));
    report(&mut rig, 0, NEWEST, &["late"], true);
    assert_eq!((use_feature(&mut rig), upgrade(&rig)), (201, None));
}

#[test]
fn a_server_that_has_heard_no_relay_goes_by_the_store() {
    let mut rig = Rig::new("198.18.0.0/24");
    assert_eq!(use_feature(&mut rig), 201);
    replace_record(&mut rig, None);
    let request = request(&mut rig);
    let number = rig.submit(0, request);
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
