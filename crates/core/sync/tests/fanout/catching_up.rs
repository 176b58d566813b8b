//! What an agent that is behind is sent: in proportion to what changed, and never more than it can take.

use meshgate_model::*;

use crate::{
    TENANT, expected, large_tenant,
    rig::{Rig, address, port},
};

/// About 11 bytes for each route.
fn router(routes: usize, up: bool) -> Option<Object> {
    let route = Route { destination: address(1).into(), nexthop: address(2) };
    Some(Object::Router(Router { up, routes: vec![route; routes], ..Router::default() }))
}

/// Connects host 3, and returns the bytes and the snapshots that it took to catch up.
fn catch_up(rig: &mut Rig) -> (usize, usize) {
    let totals = |rig: &Rig| (rig.agents[&3].received_bytes, rig.agents[&3].snapshots);
    let before = totals(rig);
    rig.connect(3);
    assert_eq!(rig.agents[&3].objects, expected(&rig.store, 3));
    (totals(rig).0 - before.0, totals(rig).1 - before.1)
}

#[test]
fn a_relay_that_has_just_started_sends_only_what_changed_and_what_was_deleted() {
    let mut rig = large_tenant();
    rig.disconnect(3);
    rig.write(TENANT, 7, Some(Object::Port(port(7, 9))));
    rig.write(TENANT, 8, None);
    rig.write(TENANT, 99, Some(Object::Port(port(99, 3))));
    rig.pass(70_000);
    rig.restart_relay();
    let (bytes, snapshots) = catch_up(&mut rig);
    assert!(bytes < 150 && snapshots == 0, "{bytes} bytes, {snapshots} snapshots");
}

#[test]
fn a_hello_on_a_standby_gets_the_same_from_tombstones_or_else_a_snapshot() {
    for has_restarted in [false, true] {
        let mut rig = large_tenant();
        rig.disconnect(3);
        rig.agents.entry(3).or_default().has_standby = true;
        rig.write(TENANT, 7, Some(Object::Port(port(7, 9))));
        rig.write(TENANT, 8, None);
        if has_restarted {
            rig.restart_relay();
        }
        assert_eq!(catch_up(&mut rig).1, usize::from(has_restarted));
    }
}

#[test]
fn a_snapshot_is_sent_when_it_is_shorter() {
    let mut rig = large_tenant();
    rig.disconnect(3);
    (4..=50).for_each(|n| rig.write(TENANT, n, None));
    assert_eq!(catch_up(&mut rig).1, 1);
}

#[test]
fn a_host_that_was_away_gets_a_toggled_router_once() {
    let mut rig = large_tenant();
    rig.disconnect(3);
    (0..200).for_each(|n| rig.write(TENANT, 200, router(4096, n % 2 == 0)));
    // A route takes 15 bytes.
    assert!(catch_up(&mut rig).0 < 4096 * 15 + 1000);
}

#[test]
fn a_router_toggled_300_times_a_second_reaches_a_host_about_ten_times() {
    let mut rig = Rig::new(3);
    rig.write(TENANT, 3, Some(Object::Port(port(3, 3))));
    for n in 0..300 {
        rig.write(TENANT, 200, router(4096, n % 2 == 0));
        rig.pass(if n % 6 == 5 { 20 } else { 0 });
    }
    assert!(rig.agents[&3].received_bytes < 12 * 46_000, "{}", rig.agents[&3].received_bytes);
}

#[test]
fn a_blocked_stream_that_missed_forgotten_deletions_gets_a_snapshot() {
    let mut rig = large_tenant();
    rig.write(TENANT, 200, router(4096, true));
    rig.pass(400);
    let stream = rig.agents[&3].stream.unwrap();
    rig.fanout.set_blocked(stream, true);
    rig.write(TENANT, 8, None);
    for id in 1000..1400 {
        rig.write(TENANT, id, router(0, true));
        rig.write(TENANT, id, None);
    }
    rig.fanout.set_blocked(stream, false);
    rig.pass(400);
    assert_eq!(rig.agents[&3].objects, expected(&rig.store, 3));
}

#[test]
fn much_config_comes_in_parts_and_counts_as_applied_only_after_the_last() {
    let mut rig = Rig::new(3);
    rig.disconnect(3);
    let before = rig.agents[&3].follower.revision();
    let options = vec![DhcpOption { code: 1, value: vec![0; 9 << 20] }];
    let detail = Some(PortDetail { dhcp_options: options, ..PortDetail::default() }.into());
    for tenant in 1..=3 {
        let large = Port { detail: detail.clone(), ..port(3, 3) };
        rig.write(TenantId(tenant), 3, Some(Object::Port(large)));
    }
    rig.is_stepped = true;
    rig.connect(3);
    for _ in 0..3 {
        assert_eq!(rig.agents[&3].follower.revision(), before);
        assert!(rig.fanout.lags(rig.now).iter().any(|lag| lag.applied == before));
        rig.send();
    }
    assert_eq!(rig.agents[&3].follower.revision(), rig.revision);
    assert!(rig.agents[&3].longest_send < 10 << 20);
}

#[test]
fn a_bystanders_change_waits_behind_one_batch_of_large_routers_at_most() {
    let (mut rig, bystander) = (Rig::new(3), TenantId(2));
    for tenant in [TENANT, bystander] {
        rig.write(tenant, 3, Some(Object::Port(port(3, 3))));
    }
    rig.pass(400);
    // The host is slow, and confirms nothing while 20 routers are toggled for 10 s.
    rig.agents.get_mut(&3).unwrap().mute = true;
    let before = (rig.agents[&3].batches, rig.agents[&3].received_bytes);
    for round in 0..50 {
        (200..220).for_each(|id| rig.write(TENANT, id, router(4096, round % 2 == 0)));
        rig.pass(200);
    }
    assert!(rig.agents[&3].received_bytes - before.1 < 2 * 20 * 4096 * 15);

    rig.write(bystander, 4, Some(Object::Port(port(4, 3))));
    let stream = rig.agents[&3].stream.unwrap();
    (before.0..rig.agents[&3].batches).for_each(|_| rig.fanout.applied(stream));
    rig.pump();
    assert!(rig.current(bystander).contains(&3), "it was left for the periodic round");
}

#[test]
fn a_huge_edit_does_not_go_in_the_queue_of_other_tenants_prompt_changes() {
    let mut rig = Rig::new(3);
    rig.write(TENANT, 3, Some(Object::Port(port(3, 3))));
    rig.pass(2000);
    rig.write(TENANT, 200, router(40_000, true));
    assert!(!rig.current(TENANT).contains(&3));
    rig.pass(220);
    assert!(rig.current(TENANT).contains(&3));
}

/// The API refuses to make one, but release 0.1.0 did not.
#[test]
fn a_tenant_of_over_192_mib_is_served() {
    let mut rig = Rig::new(3);
    let dhcp_options = vec![DhcpOption { code: 1, value: vec![0; 193 << 20] }];
    let detail = Some(PortDetail { dhcp_options, ..PortDetail::default() }.into());
    rig.write(TENANT, 1, Some(Object::Port(port(1, 3))));
    rig.write(TENANT, 2, Some(Object::Port(port(2, 2))));
    rig.write(TENANT, 3, Some(Object::Port(Port { binding: None, detail, ..port(3, 2) })));
    rig.pass(1_000);
    let has_it = [2, 3].map(|n| rig.current(TENANT).contains(&n));
    assert_eq!(has_it, [true, true]);
}

#[test]
fn a_host_that_has_just_come_back_is_not_blamed_for_its_silence() {
    let rig = &mut Rig::new(2);
    let blamed = |rig: &Rig| rig.fanout.lags(rig.now).iter().filter(|it| it.answers_probes).count();
    rig.pass(9_000);
    let all = blamed(rig);
    rig.disconnect(1);
    rig.connect(1);
    rig.pass(7_000);
    assert_eq!(blamed(rig) + 1, all);
    rig.pass(2_000);
    assert_eq!(blamed(rig), all);
}

#[test]
fn a_tenant_that_an_older_relay_has_sent_comes_whole_once() {
    use meshgate_wire::stream::{Batch, Update, UpdateKind};

    let mut rig = large_tenant();
    let follower = &mut rig.agents.entry(3).or_default().follower;
    let (revision, version) = (follower.revision(), follower.held()[&TENANT]);
    let updates =
        vec![Update { tenant: TENANT, kind: UpdateKind::Delta(version), version, entries: &[] }];
    follower.advance(&Batch { revision, updates, format: Format::THIRD, ..Batch::default() });
    assert_eq!([(); 2].map(|()| catch_up(&mut rig).1), [1, 0]);
}
