//! Hosts that are sent whole tenants, and what that costs the others. Time is counted in bytes sent.

use std::{cell::RefCell, net::IpAddr};

use meshgate_model::*;
use meshgate_sync::{fanout::Presence, timing::HEARTBEAT};
use proptest::prelude::*;

use crate::{
    TENANT, expected,
    rig::{Agent, GATEWAY, Rig, port},
};

const SMALL: TenantId = TenantId(2);
const SERVED: std::ops::Range<u64> = 2..12;
const HERD: std::ops::Range<u64> = 12..42;

/// No send is longer than a part and one object.
const LONGEST_SEND: usize = 100 << 10;

/// About 15 bytes for each of `size`, which hardly shrink in a pack.
fn router(size: usize, up: bool) -> Option<Object> {
    thread_local!(static RANDOM: RefCell<SplitMix> = RefCell::new(SplitMix::new(1)));
    let byte = |_| RANDOM.with_borrow_mut(SplitMix::next_u64) as u8;
    let any = || IpAddr::from(std::array::from_fn::<_, 16, _>(byte));
    let routes = (0..size * 3 / 8).map(|_| Route { destination: any().into(), nexthop: any() });
    Some(Object::Router(Router { up, routes: routes.collect(), ..Router::default() }))
}

fn place(rig: &mut Rig, tenant: TenantId, hosts: std::ops::Range<u64>) {
    hosts.for_each(|n| rig.write(tenant, n, Some(Object::Port(port(n, n)))));
}

/// [`TENANT`] has 15 KB for each of its `routers`, and is on the served hosts. [`SMALL`] is on all.
fn fleet(routers: u64) -> Rig {
    let mut rig = Rig::new(HERD.end - 1);
    (0..routers).for_each(|n| rig.write(TENANT, 1000 + n, router(1000, true)));
    place(&mut rig, TENANT, SERVED);
    place(&mut rig, SMALL, SERVED.start..HERD.end);
    rig.pass(2000);
    rig.agents.values_mut().for_each(|agent| agent.longest_send = 0);
    rig
}

pub fn restart_empty(rig: &mut Rig, n: u64, is_old: bool) {
    rig.disconnect(n);
    rig.agents.insert(n, Agent::default());
    rig.agents.entry(n).and_modify(|agent| agent.is_old = is_old);
    rig.connect(n);
}

/// Edits a tenant, and returns the bytes that the relay sends until these hosts have that.
fn bytes_until_applied(rig: &mut Rig, tenant: TenantId, hosts: std::ops::Range<u64>) -> usize {
    let id = 5000 + rig.revision.0;
    rig.write(tenant, id, Some(Object::Rule(Rule::default())));
    let mut bytes = 0;
    while !hosts.clone().all(|n| rig.current(tenant).contains(&n)) {
        bytes += rig.send().unwrap().1;
    }
    bytes
}

pub fn assert_all_end_with_their_shares(rig: &mut Rig) {
    rig.is_stepped = false;
    rig.pass(11_000);
    for (n, agent) in &rig.agents {
        assert!(agent.objects == expected(&rig.store, *n), "agent {n}");
        assert!(agent.objects == agent.restored() && agent.follower.is_current(), "agent {n}");
    }
}

#[test]
fn hosts_that_join_empty_hold_up_an_edit_for_a_few_parts_however_large_their_tenant() {
    for routers in [10, 80] {
        let mut rig = fleet(routers);
        HERD.for_each(|n| rig.disconnect(n));
        place(&mut rig, TENANT, HERD);
        rig.is_stepped = true;
        HERD.for_each(|n| restart_empty(&mut rig, n, false));
        for tenant in [TENANT, SMALL].repeat(3) {
            assert!(bytes_until_applied(&mut rig, tenant, SERVED) < 3 * LONGEST_SEND);
        }
        assert!(rig.agents[&(HERD.end - 1)].objects.is_empty(), "the herd was over too soon");
        assert_all_end_with_their_shares(&mut rig);
        assert!(rig.agents.values().all(|agent| agent.longest_send < LONGEST_SEND));
    }
}

#[test]
fn agents_of_the_last_release_are_sent_a_tenant_whole_and_are_charged_for_it() {
    let mut rig = fleet(40);
    HERD.for_each(|n| rig.disconnect(n));
    place(&mut rig, TENANT, HERD);
    rig.is_stepped = true;
    HERD.for_each(|n| restart_empty(&mut rig, n, true));
    for _ in 0..5 {
        assert!(bytes_until_applied(&mut rig, TENANT, SERVED) < 2 * 40 * 15_000);
    }
    assert_all_end_with_their_shares(&mut rig);
}

#[test]
fn hosts_that_wait_for_a_large_tenant_go_on_getting_their_others_and_stay_present() {
    let mut rig = fleet(40);
    rig.is_stepped = true;
    let before = rig.revision;
    place(&mut rig, TENANT, HERD);
    for _ in 0..15 {
        rig.pass(200);
        assert!(bytes_until_applied(&mut rig, SMALL, SERVED.start..HERD.end) < 4 * LONGEST_SEND);
        assert!(bytes_until_applied(&mut rig, TENANT, SERVED) < 3 * LONGEST_SEND);
    }
    let (last, report) = (HERD.end - 1, rig.fanout.progress(&mut Presence::default(), rig.now));
    assert!(
        !rig.current(TENANT).contains(&last) && report.presence.contains(&(HostId(last), true))
    );
    let applied = |rig: &Rig| {
        rig.fanout.lags(rig.now).iter().find(|it| it.host == HostId(last)).unwrap().applied
    };
    assert!(applied(&rig).0 < before.0 + HERD.count() as u64, "it lacks its own port");
    rig.connect(last);
    bytes_until_applied(&mut rig, SMALL, last..HERD.end);
    assert!(applied(&rig) <= before, "another stream must not take it to have that");
    assert_all_end_with_their_shares(&mut rig);
}

#[test]
fn hosts_that_wait_to_join_are_told_so_at_once_and_with_every_heartbeat() {
    let mut rig = fleet(80);
    place(&mut rig, TENANT, HERD);
    rig.is_stepped = true;
    HERD.for_each(|n| restart_empty(&mut rig, n, n % 2 == 0));
    let last = [HERD.end - 2, HERD.end - 1];
    for told in 1..=3 {
        (0..3 * HERD.count()).for_each(|_| _ = rig.send());
        assert_eq!(
            last.map(|n| (rig.agents[&n].notices, rig.agents[&n].batches)),
            [(told, told); 2]
        );
        rig.pass(HEARTBEAT.as_millis() as u64 + 100);
    }
}

#[test]
fn a_smaller_tenant_does_not_wait_behind_the_herd_of_a_larger() {
    let (mut rig, medium) = (fleet(80), TenantId(3));
    (0..10).for_each(|n| rig.write(medium, 1000 + n, router(1000, true)));
    rig.is_stepped = true;
    place(&mut rig, TENANT, HERD);
    place(&mut rig, medium, HERD.end - 1..HERD.end);
    assert!(bytes_until_applied(&mut rig, medium, HERD.end - 1..HERD.end) < 8 * LONGEST_SEND);
}

#[test]
fn a_gateway_does_not_wait_behind_a_herd_of_hosts() {
    let mut rig = fleet(40);
    rig.is_stepped = true;
    place(&mut rig, TENANT, HERD);
    restart_empty(&mut rig, GATEWAY, false);
    assert!(bytes_until_applied(&mut rig, TENANT, GATEWAY..GATEWAY + 1) < 2 * 40 * 15_000);
}

#[derive(Clone, Debug)]
pub enum Step {
    /// A router of so many routes, or its deletion.
    Router(u64, u64, Option<usize>),
    /// A port on this host, which may be public, or its deletion.
    Port(u64, u64, Option<(u64, bool)>),
    /// So many deletions that the tenant forgets some.
    Forget(u64),
    Send(usize),
    Connect(u64, bool),
    LoseDisk(u64, bool),
    Block(u64, bool),
    Reload,
    Pass(u64),
}

fn any_step() -> impl Strategy<Value = Step> {
    let (tenant, agent) = (|| 1..3u64, || GATEWAY..=3);
    let routes = proptest::option::weighted(0.7, 0..3000usize);
    let placement = proptest::option::weighted(0.7, (2..=3u64, any::<bool>()));
    prop_oneof![
        8 => (tenant(), 10..20u64, routes).prop_map(|(t, id, it)| Step::Router(t, id, it)),
        8 => (tenant(), 1..4u64, placement).prop_map(|(t, id, it)| Step::Port(t, id, it)),
        1 => tenant().prop_map(Step::Forget),
        12 => (1..4usize).prop_map(Step::Send),
        2 => (agent(), any::<bool>()).prop_map(|(n, it)| Step::Connect(n, it)),
        3 => (agent(), any::<bool>()).prop_map(|(n, it)| Step::LoseDisk(n, it)),
        2 => (agent(), any::<bool>()).prop_map(|(n, it)| Step::Block(n, it)),
        1 => Just(Step::Reload),
        3 => prop_oneof![4 => 0..300u64, 1 => Just(11_000)].prop_map(Step::Pass),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_tenant_that_changes_between_its_parts_arrives_as_it_is_at_the_last(
        steps in proptest::collection::vec(any_step(), 0..60),
    ) {
        let mut rig = Rig::new(3);
        for tenant in [TENANT, SMALL] {
            rig.write(tenant, 1, Some(Object::Port(port(1, 2))));
            (10..20).for_each(|id| rig.write(tenant, id, router(1500, true)));
        }
        rig.is_stepped = true;
        for step in steps {
            play(&mut rig, step);
        }
        (GATEWAY..=3).for_each(|n| play(&mut rig, Step::Block(n, false)));
        assert_all_end_with_their_shares(&mut rig);
    }
}

pub fn play(rig: &mut Rig, step: Step) {
    match step {
        Step::Router(tenant, id, routes) => {
            rig.write(TenantId(tenant), id, routes.and_then(|it| router(it, true)));
        }
        Step::Port(tenant, id, placement) => {
            let port = placement.map(|(on, port_security)| Port { port_security, ..port(id, on) });
            rig.write(TenantId(tenant), id, port.map(Object::Port));
        }
        Step::Forget(tenant) => (100..400).for_each(|id| {
            [router(0, true), None].into_iter().for_each(|it| rig.write(TenantId(tenant), id, it));
        }),
        Step::Send(count) => (0..count).for_each(|_| {
            let Some((n, _)) = rig.send() else { return };
            let (agent, share) = (&rig.agents[&n], expected(&rig.store, n));
            for (id, version) in agent.follower.held() {
                let is_latest = rig.versions[id] == *version && share.contains_key(id);
                assert!(!is_latest || agent.objects[id] == share[id], "agent {n}, tenant {id}");
                let is_level = agent.follower.revision() == rig.revision;
                assert!(!is_level || rig.versions[id] == *version, "agent {n} lacks some of {id}");
            }
        }),
        Step::Connect(n, has_standby) => {
            rig.agents.entry(n).and_modify(|agent| agent.has_standby = has_standby);
            rig.connect(n);
        }
        Step::LoseDisk(n, is_old) => restart_empty(rig, n, is_old),
        Step::Block(n, blocked) => rig.fanout.set_blocked(rig.agents[&n].stream.unwrap(), blocked),
        Step::Reload => rig.reload(),
        Step::Pass(ms) => rig.pass(ms),
    }
}
