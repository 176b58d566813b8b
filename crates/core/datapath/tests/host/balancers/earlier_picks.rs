//! A client's host lacks a flow of datagrams, and asks the members' hosts for it.

use super::*;

const MEMBERS_HOST: usize = 0;

/// Only the first of two members takes new flows.
fn site() -> Site {
    let mut site = Site::new(false, 2);
    site.edit_member(1, |it| it.weight = 0);
    site
}

/// Opens some flows. Then only the other member takes new ones.
fn open_and_drain(site: &mut Site) -> Vec<Connection> {
    let all = Vec::from_iter((0..30).map(|_| site.world.connect(site.client, VIP, UDP).unwrap()));
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    all
}

fn receiver(site: &mut Site, open: &Connection) -> Option<Party> {
    site.world.inject(open.client, &open.request.bytes());
    site.world.wait(1_000);
    site.world.arrival().map(|it| it.0)
}

fn assert_kept(site: &mut Site, all: &[Connection]) {
    for open in all {
        assert_eq!(receiver(site, open), Some(open.server));
    }
    assert_ne!(site.world.connect(site.client, VIP, UDP).unwrap().server, all[0].server);
}

/// Simulator seed 7000004100164.
#[test]
fn a_clients_datagrams_keep_their_member_after_a_restore_has_erased_its_last_host() {
    let mut site = site();
    let backup = site.world.cloud.clone();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.world.move_to(site.client, 2);
    site.world.wait(5_000);
    let open = site.world.connect(site.client, VIP, UDP).unwrap();
    crate::patience::restore(&mut site.world, &backup);
    site.world.migrate(site.client, HOSTS - 1);
    site.world.send_rarp(site.client);
    site.world.wait(1_000);
    assert_kept(&mut site, &[open]);
}

/// Seeds 7000004104770 and 7000004105481.
#[test]
fn a_clients_datagrams_keep_their_member_while_its_last_host_is_silent() {
    let mut site = site();
    let all = open_and_drain(&mut site);
    site.world.hosts[HOSTS - 1].kill();
    site.world.move_to(site.client, MEMBERS_HOST);
    assert_kept(&mut site, &all);
}

/// Seed 7000004101374.
#[test]
fn a_client_that_has_fallen_back_keeps_the_members_of_its_other_copy() {
    let mut site = site();
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    site.world.migrate(site.client, 2);
    site.world.send_rarp(site.client);
    let all = open_and_drain(&mut site);
    site.world.fall_back(site.client);
    site.world.edit(|cloud| cloud.roll_back(site.client));
    assert_kept(&mut site, &all);
}

#[test]
fn a_host_that_has_lost_its_table_picks_nothing_until_every_member_has_answered() {
    let mut site = site();
    let all = open_and_drain(&mut site);
    site.world.hosts[MEMBERS_HOST].kill();
    site.world.restart(HOSTS - 1, Disk::Empty);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.restart(MEMBERS_HOST, Disk::Kept);
    assert_kept(&mut site, &all);
}

#[test]
fn the_wait_for_a_dead_members_answer_ends_when_its_flows_have_expired() {
    let mut site = site();
    let all = open_and_drain(&mut site);
    site.world.hosts[MEMBERS_HOST].kill();
    site.world.restart(HOSTS - 1, Disk::Empty);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.wait(189_000);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.wait(2_000);
    assert_eq!(receiver(&mut site, &all[0]), Some(site.members[1].1.into()));
}

#[test]
fn a_moved_client_keeps_a_member_that_its_new_host_has_yet_to_hear_of() {
    let mut site = Site::new(false, 1);
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    site.world.cut(2, true);
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    let all = open_and_drain(&mut site);
    site.world.migrate(site.client, 2);
    site.world.send_rarp(site.client);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.cut(2, false);
    assert_kept(&mut site, &all);
}

#[test]
fn a_flow_that_both_hosts_have_lost_gets_no_other_member_until_it_has_expired() {
    let mut site = site();
    let all = open_and_drain(&mut site);
    [MEMBERS_HOST, HOSTS - 1].into_iter().for_each(|host| site.world.restart(host, Disk::Empty));
    site.world.send_rarp(site.members[0].1);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.wait(189_000);
    assert_eq!(receiver(&mut site, &all[0]), None);
    site.world.wait(2_000);
    assert_eq!(receiver(&mut site, &all[0]), Some(site.members[1].1.into()));
}

/// Seed 7000005210875.
#[test]
fn a_client_that_is_its_own_member_gets_no_other_when_it_falls_back() {
    let mut site = site();
    let older = site.world.connect(site.members[0].1, VIP, UDP).unwrap();
    site.client = site.members[0].1;
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    site.world.migrate(site.client, 2);
    site.world.send_rarp(site.client);
    let all = open_and_drain(&mut site);
    site.world.fall_back(site.client);
    site.world.edit(|cloud| cloud.roll_back(site.client));
    assert_eq!(receiver(&mut site, &all[0]), None);
    assert!(site.world.works(&older));
}

/// Seed 7000008316514.
#[test]
fn a_flow_from_a_clients_earlier_visit_picks_no_member_while_its_last_host_is_silent() {
    let mut site = site();
    let open = site.world.connect(site.client, VIP, UDP).unwrap();
    site.world.move_to(site.client, 2);
    site.edit_member(1, |it| it.weight = 1);
    site.edit_member(0, |it| it.up = false);
    let second = Some(site.members[1].1.into());
    assert_eq!(site.world.send(open.client, &open.request).map(|it| it.0), second);
    site.edit_member(0, |it| it.up = true);
    site.world.hosts[2].kill();
    site.world.move_to(site.client, HOSTS - 1);
    assert_eq!(receiver(&mut site, &open), second);
    site.world.restart(2, Disk::Kept);
    site.world.wait(5_000);
    assert_eq!(receiver(&mut site, &open), second);
}

/// Seed 7000008604123.
#[test]
fn a_copy_from_before_a_move_picks_no_member_while_the_last_host_is_silent() {
    let mut site = site();
    let all = open_and_drain(&mut site);
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    site.world.wait(10);
    site.edit_member(0, |it| it.up = false);
    let second = Some(site.members[1].1.into());
    assert_eq!(site.world.send(all[0].client, &all[0].request).map(|it| it.0), second);
    site.edit_member(0, |it| it.up = true);
    site.world.hosts[HOSTS - 1].kill();
    site.world.move_to(site.client, 2);
    assert_eq!(receiver(&mut site, &all[0]), second);
    assert_ne!(receiver(&mut site, &all[1]), second, "it may be dropped");
    assert_kept(&mut site, &all[1..]);
}

/// Seed 7000009000087.
#[test]
fn a_client_that_comes_back_without_a_name_does_not_own_its_earlier_visits_flows() {
    for had_no_name in [false, true] {
        let mut site = site();
        site.world.hosts[HOSTS - 1].hypervisor.lacks_hook = had_no_name;
        site.world.boot(site.client);
        // Without a name, its first datagram waits for the lists.
        site.world.connect(site.client, VIP, UDP);
        site.world.wait(1_000);
        let open = site.world.connect(site.client, VIP, UDP).unwrap();
        site.world.network =
            Box::new(|it| (usize::from((it.from, it.to) != (2, HOSTS - 1)), false));
        site.world.move_to(site.client, 2);
        site.edit_member(1, |it| it.weight = 1);
        site.edit_member(0, |it| it.up = false);
        assert_eq!(receiver(&mut site, &open), Some(site.members[1].1.into()));
        site.edit_member(0, |it| it.up = true);
        site.world.hosts[HOSTS - 1].hypervisor.lacks_hook = true;
        site.world.move_to(site.client, HOSTS - 1);
        assert_ne!(receiver(&mut site, &open), Some(open.server));
    }
}

/// Seed 7000025000183.
#[test]
fn a_client_keeps_the_members_that_it_has_had_without_a_name_under_a_binding_that_was_never_active()
{
    let is_kept = |is_activated: bool| {
        let mut site = Site::new(false, 1);
        site.world.hosts[2].hypervisor.lacks_hook = true;
        site.world.edit(|cloud| cloud.prepare(site.client, 2));
        site.world.migrate(site.client, 2);
        site.world.send_rarp(site.client);
        let client = site.client.into();
        let open = super::datagrams::connect_slowly(&mut site, client, VIP);
        if is_activated {
            site.world.edit(|cloud| cloud.bind(site.client, 2));
        }
        site.add_member();
        site.edit_member(0, |it| it.weight = 0);
        site.world.move_to(site.client, 1);
        receiver(&mut site, &open) != Some(site.members[1].1.into())
    };
    assert!(is_kept(true));
    let is_kept = is_kept(false);
    meshgate_testkit::expect_failure(
        "a-udp-flow-changes-members-after-a-host-without-the-hook",
        || assert!(is_kept),
    );
}
