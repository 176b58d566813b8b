//! Snapshots of a tenant with so many ports that they are sent in packs.

use meshgate_model::*;
use meshgate_schema::Message;
use proptest::prelude::*;

use crate::{
    TENANT, expected,
    herd::{Step, assert_all_end_with_their_shares, play, restart_empty},
    rig::{GATEWAY, Rig, port},
};

const PORTS: u64 = 5000;

/// Gateways are sent those that have no port security.
fn vm(id: u64, on: u64, port_security: bool) -> Option<Object> {
    Some(Object::Port(Port { port_security, detail: Some(Box::default()), ..port(id, on) }))
}

/// Hosts 2 and 3 have a few of its ports, and host 4 the rest.
fn large_tenant() -> Rig {
    let mut rig = Rig::new(4);
    (GATEWAY..=4).for_each(|n| rig.disconnect(n));
    rig.agents.remove(&4);
    for id in 1..=PORTS {
        rig.write(TENANT, id, vm(id, (2 + id % 500).min(4), id % 4 == 0));
    }
    (GATEWAY..=3).for_each(|n| restart_empty(&mut rig, n, false));
    rig
}

fn bytes_to_join(rig: &mut Rig, n: u64, is_old: bool) -> usize {
    restart_empty(rig, n, is_old);
    rig.pass(400);
    assert!(rig.agents[&n].objects == expected(&rig.store, n), "agent {n}");
    rig.agents[&n].received_bytes
}

#[test]
fn a_host_is_sent_a_fraction_of_the_bytes_that_an_agent_of_the_last_release_is() {
    let mut rig = large_tenant();
    // Up to a part's worth of the newest objects is not packed.
    (PORTS + 1..=4 * PORTS).for_each(|id| rig.write(TENANT, id, vm(id, 4, true)));
    assert!(5 * bytes_to_join(&mut rig, 2, false) < bytes_to_join(&mut rig, 2, true));
}

#[test]
fn a_host_that_joins_later_gets_no_port_as_it_was_when_it_was_packed() {
    let mut rig = large_tenant();
    // Its own and another's: moved, deleted, and no longer for gateways.
    for (id, new) in [(500, vm(500, 3, false)), (7, vm(7, 2, false)), (1000, None), (9, None)] {
        rig.write(TENANT, id, new);
    }
    rig.write(TENANT, 11, vm(11, 4, true));
    (GATEWAY..=3).for_each(|n| _ = bytes_to_join(&mut rig, n, false));
}

#[test]
fn fields_of_a_later_release_come_through_a_pack() {
    let mut rig = large_tenant();
    let mut later = Vec::new();
    Router::default().encode_to(&mut later);
    meshgate_schema::put_varint(900, 7, &mut later);
    let router = Object::Router(Router::decode(&later).unwrap());
    assert_ne!(router, Object::Router(Router::default()));
    rig.write(TENANT, 2 * PORTS, Some(router.clone()));
    (1..=PORTS).for_each(|id| rig.write(TENANT, 2 * PORTS + id, vm(id, 4, true)));
    bytes_to_join(&mut rig, 2, false);
    assert_eq!(rig.agents[&2].restored()[&TENANT][&Id(2 * PORTS)], router);
}

/// A step of any kind, or writes to many ports: the first, the gap between them, how many, and what they become.
type AnyStep = Result<Step, (u64, u64, u64, Option<(u64, bool)>)>;

fn any_step() -> impl Strategy<Value = AnyStep> {
    let placement = proptest::option::weighted(0.7, (2..=4u64, any::<bool>()));
    let count = prop_oneof![3 => 1..20u64, 1 => 100..2500u64];
    prop_oneof![
        5 => (0..PORTS, 1..9u64, count, placement).prop_map(Err),
        8 => (1..4usize).prop_map(|it| Ok(Step::Send(it))),
        3 => (GATEWAY..=3).prop_map(|n| Ok(Step::LoseDisk(n, false))),
        1 => (0..300u64).prop_map(|it| Ok(Step::Pass(it))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn ports_that_change_while_their_packs_are_kept_or_sent_arrive_as_they_are_at_the_last(
        steps in proptest::collection::vec(any_step(), 0..40),
    ) {
        let mut rig = large_tenant();
        rig.is_stepped = true;
        for step in steps {
            match step {
                Ok(step) => play(&mut rig, step),
                Err((first, gap, count, placement)) => {
                    for id in (0..count).map(|n| 1 + (first + n * gap) % PORTS) {
                        rig.write(TENANT, id, placement.and_then(|(on, it)| vm(id, on, it)));
                    }
                }
            }
        }
        assert_all_end_with_their_shares(&mut rig);
    }
}
