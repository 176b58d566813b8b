//! What agents are told to have been taken away, and which of their confirmations count.

use meshgate_model::*;
use meshgate_sync::fanout::Presence;

use crate::{
    TENANT,
    rig::{GATEWAY, Rig, port},
};

#[test]
fn hosts_and_gateways_keep_the_last_version_that_took_a_permission_away() {
    let mut rig = Rig::new(2);
    let member = |groups: &[Id]| Some(Object::Port(Port { groups: groups.into(), ..port(1, 2) }));
    let mut revoked = Version::ZERO;
    for (id, object, takes_away) in [
        (1, member(&[Id(5)]), false),
        (2, Some(Object::Rule(Rule::default())), false),
        (2, None, true),
        (1, member(&[Id(5), Id(6)]), false),
        (1, member(&[Id(6)]), true),
        (3, Some(Object::Port(port(3, 2))), false),
        (3, None, false),
    ] {
        rig.write(TENANT, id, object);
        rig.pass(400);
        revoked = if takes_away { rig.versions[&TENANT] } else { revoked };
        for agent in rig.agents.values() {
            assert!(agent.revocations_after_checkpoint().contains(&(TENANT, revoked)));
        }
    }
}

#[test]
fn a_host_that_gets_a_tenant_is_told_of_a_revocation_as_its_floor_once_that_is_old() {
    for (wait_ms, is_floor) in [(400, false), (2_400, true)] {
        let mut rig = Rig::new(3);
        rig.write(TENANT, 2, Some(Object::Rule(Rule::default())));
        rig.write(TENANT, 2, None);
        let revoked = rig.versions[&TENANT];
        rig.pass(wait_ms);
        rig.write(TENANT, 1, Some(Object::Port(port(1, 3))));
        rig.pass(400);
        let follower = &rig.agents[&3].follower;
        assert!(follower.held().contains_key(&TENANT));
        assert_eq!(follower.version_floor(TENANT), if is_floor { revoked } else { Version::ZERO });
    }
}

#[test]
fn an_agent_that_a_restore_has_erased_is_refused_and_named_unless_the_store_is_just_empty() {
    for is_wiped in [false, true] {
        let mut rig = Rig::new(2);
        rig.store.entry(TenantId::FLEET).or_default().retain(|id, _| id.0 == 2 && !is_wiped);
        rig.revision = Revision::new(Epoch(1), 1);
        rig.restart_relay();
        rig.connect(GATEWAY);
        rig.pass(200);
        assert_eq!(rig.agents[&GATEWAY].refused, !is_wiped);
        let named = rig.fanout.progress(&mut Presence::default(), rig.now).erased;
        assert_eq!(named, Vec::from_iter((!is_wiped).then(|| GATEWAY.to_string())));
    }
}

#[test]
fn a_restarted_relay_gives_a_newcomer_the_stores_last_revocation_as_its_floor_at_once() {
    let mut rig = Rig::new(3);
    rig.write(TENANT, 2, Some(Object::Rule(Rule::default())));
    rig.write(TENANT, 2, None);
    let revoked = rig.versions[&TENANT];
    rig.revoked = Some(revoked);
    rig.write(TENANT, 4, Some(Object::Rule(Rule::default())));
    rig.pass(8_000);
    rig.restart_relay();
    rig.connect(3);
    rig.pass(200);
    rig.write(TENANT, 1, Some(Object::Port(port(1, 3))));
    rig.pass(400);
    let follower = &rig.agents[&3].follower;
    assert!(follower.revocations().contains(&(TENANT, revoked)));
    assert_eq!(follower.version_floor(TENANT), revoked);
}
