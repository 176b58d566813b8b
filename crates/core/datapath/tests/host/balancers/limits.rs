//! A listener's connection limit, and its statistics.

use meshgate_model::Version;
use meshgate_wire::admin::Traffic;
use rand::{prelude::*, rngs::StdRng};

use super::*;

impl Site {
    pub(super) fn limit(&mut self, limit: Option<u32>) {
        for id in self.listeners {
            self.edit(id, |it| {
                if let Object::Listener(it) = it {
                    it.connection_limit = limit
                }
            });
        }
    }

    /// Each caller sends so many first packets at once. Returns how many of those reach a member.
    fn admitted(&mut self, count: usize, kind: Kind) -> usize {
        self.world.arrived.clear();
        for (from, to) in self.callers().repeat(count) {
            let first = self.world.packet(from, to, kind.clone());
            self.world.inject(from, &first.bytes());
        }
        self.world.settle();
        self.wait(1_000);
        std::mem::take(&mut self.world.arrived).len()
    }

    fn syns(&mut self, count: usize) -> usize {
        self.admitted(count, Kind::tcp("S", 1, 0))
    }

    fn open(&mut self, count: usize) -> Vec<Connection> {
        Vec::from_iter((0..count).map(|_| self.world.connect(self.client, VIP, TCP).unwrap()))
    }

    fn working(&mut self, all: &[Connection]) -> usize {
        all.iter().filter(|it| self.world.works(it)).count()
    }

    fn traffic(&self, listener: usize) -> Traffic {
        let listener = [ObjectRef { id: self.listeners[listener], ..self.client }];
        let hosts = self.world.hosts.iter().filter_map(|it| it.host.as_ref());
        hosts
            .map(|it| it.traffic(&listener, self.world.now))
            .fold(Traffic::default(), Traffic::plus)
    }
}

#[test]
fn a_burst_gets_exactly_the_limit_however_the_members_share_it() {
    for (members, limit, by_source) in [
        (1, 7, false),
        (3, 0, false),
        (9, 1, false),
        (3, 50, false),
        (5, 50, true),
        (70, 40, false),
    ] {
        let mut site = Site::new(false, members);
        site.edit(site.pool, |it| {
            if let Object::Pool(it) = it {
                it.by_source = by_source
            }
        });
        site.limit(Some(limit as u32));
        assert_eq!(site.syns(40), limit, "TCP to {members} members");
        assert_eq!(site.admitted(40, Kind::Udp), limit, "UDP to {members} members");
        assert_eq!(site.traffic(0).request_errors, 80 - limit as u64);
    }
}

#[test]
fn a_connection_that_closes_or_times_out_makes_room_at_any_member() {
    let mut site = Site::new(false, 3);
    let open = Vec::from_iter((0..6).map(|_| site.world.connect(site.client, VIP, TCP).unwrap()));
    site.limit(Some(5));
    assert_eq!(site.syns(5), 0);
    assert!(open.iter().all(|it| site.world.works(it)), "a lower limit cuts nothing");
    open[..3].iter().for_each(|it| site.world.close(it));
    assert_eq!(site.syns(5), 2);
    site.world.wait(35_000);
    assert_eq!(site.syns(5), 2, "nobody has answered those SYNs");
    site.limit(Some(8));
    assert_eq!(site.syns(5), 3);
    site.limit(None);
    assert_eq!(site.syns(5), 10);
}

#[test]
fn a_connection_keeps_its_place_for_as_long_as_it_can_go_on() {
    for idle in (30_000..33_000).step_by(50) {
        let mut site = Site::new(false, 1);
        site.limit(Some(1));
        let [first, second] = [(); 2].map(|()| site.world.packet(site.client, VIP, Kind::Udp));
        site.world.send(site.client, &first).unwrap();
        site.world.wait(idle);
        let passed = [second, first].map(|it| site.world.send(site.client, &it).is_some());
        assert_ne!(passed, [true; 2], "after {idle} ms");
    }
}

#[test]
fn a_connection_that_has_timed_out_makes_room_at_once() {
    let mut site = Site::new(false, 1);
    site.limit(Some(1));
    site.world.connect(site.client, VIP, TCP).unwrap();
    site.world.wait((2 * 3_600 + 5 * 60) * 1_000);
    let admitted = site.syns(1);
    meshgate_testkit::expect_failure("a-timed-out-connection-keeps-its-place", || {
        assert_eq!(admitted, 1)
    });
}

#[test]
fn connections_that_a_silent_host_hands_over_after_a_minute_go_on() {
    let mut site = Site::new(false, 1);
    site.limit(Some(6));
    let old = site.open(5);
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    site.world.move_to(site.members[0].1, 2);
    site.wait(1_000);
    site.world.wait(61_000);
    for _ in 0..4 {
        site.world.connect(site.client, VIP, TCP);
    }
    site.world.restart(0, Disk::Kept);
    site.wait(5_000);
    let working = site.working(&old);
    assert!(site.traffic(0).active_connections <= 6);
    meshgate_testkit::expect_failure("a-moved-member-loses-its-room", || assert_eq!(working, 5));
}

#[test]
fn far_below_the_limit_members_ask_each_other_only_once() {
    let mut site = Site::new(false, 3);
    site.limit(Some(10_000));
    assert_eq!(site.syns(20), 40);
    let before = site.world.count("state_messages_sent");
    assert_eq!((site.syns(200), site.world.count("state_messages_sent")), (400, before));
}

/// The first member has 16 connections, and the others get the new ones.
fn with_busy_member(members: usize, limit: u32) -> Site {
    let mut site = Site::new(false, members);
    site.limit(Some(limit));
    (1..members).for_each(|at| site.edit_member(at, |it| it.weight = 0));
    assert_eq!(site.syns(8), 16);
    (0..members).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site
}

fn with_dead_host(members: usize, limit: u32) -> Site {
    let mut site = with_busy_member(members, limit);
    site.world.hosts[0].kill();
    site
}

#[test]
fn a_dead_hosts_member_keeps_its_share_until_it_answers() {
    for restarts in [false, true] {
        let mut site = with_dead_host(2, 20);
        if restarts {
            site.world.restart(1, Disk::Kept);
        }
        let admitted = site.syns(5);
        assert!(admitted <= 4, "{admitted}");
        site.world.restart(0, Disk::Kept);
        site.wait(1_000);
        assert_eq!(admitted + site.syns(5), 4);
    }
}

#[test]
fn a_count_that_no_connection_awaits_ends_although_its_question_is_lost() {
    let mut site = Site::new(false, 3);
    site.limit(Some(12));
    (1..3).for_each(|at| site.edit_member(at, |it| it.weight = 0));
    site.world.hosts[2].kill();
    assert_eq!(site.syns(1), 2);
    site.world.connect(site.client, VIP, TCP);
    site.wait(2_000);
    site.world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    site.open(1);
    site.world.network = Box::new(|_| (1, false));
    site.world.restart(2, Disk::Kept);
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.wait(1_000);
    assert_eq!(site.syns(10), 8);
}

#[test]
fn a_retired_hosts_member_keeps_no_share() {
    let mut site = with_dead_host(2, 20);
    site.retire(0);
    assert_eq!(site.syns(15), 20);
}

#[test]
fn far_below_the_limit_a_dead_host_stops_no_other_member_although_that_is_new_or_restarted() {
    let mut site = with_dead_host(3, 1_000);
    assert_eq!(site.syns(20), 40);
    site.world.restart(1, Disk::Kept);
    assert_eq!(site.syns(20), 40);
    (0..2).for_each(|_| site.add_member());
    site.edit_member(3, |it| it.weight = 0);
    assert_eq!(site.syns(20), 40);
}

#[test]
fn the_only_other_member_keeps_its_room_through_a_move_beside_a_dead_host() {
    let mut site = with_dead_host(2, 1_000);
    site.world.move_to(site.members[1].1, 2);
    assert_eq!(site.syns(20), 40);
}

#[test]
fn a_limit_below_the_number_of_members_leaves_room_beside_a_dead_host() {
    let mut site = Site::new(false, 3);
    site.limit(Some(2));
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    assert_eq!(site.syns(3), 1);
}

#[test]
fn the_only_other_member_keeps_its_room_through_restarts_beside_a_dead_host() {
    let mut site = with_dead_host(2, 1_000);
    for _ in 0..2 {
        site.world.restart(1, Disk::Kept);
        assert_eq!(site.syns(20), 40);
    }
}

#[test]
fn a_member_that_was_down_goes_by_nothing_that_it_saved_before() {
    let mut site = Site::new(false, 2);
    site.limit(Some(20));
    site.wait(1_000);
    site.edit_member(1, |it| it.up = false);
    assert_eq!(site.syns(10), 20);
    site.world.hosts[0].kill();
    site.edit_member(0, |it| it.weight = 0);
    site.edit_member(1, |it| it.up = true);
    assert_eq!(site.syns(5), 0);
    site.world.restart(1, Disk::Kept);
    assert_eq!(site.syns(5), 0);
}

#[test]
fn the_last_room_beside_a_dead_host_changes_members_without_a_wait_for_that() {
    let mut site = Site::new(false, 3);
    site.limit(Some(2));
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    assert_eq!(site.syns(5), 1);
    site.world.wait(35_000);
    for _ in 0..20 {
        let connection = site.world.connect(site.client, VIP, TCP).unwrap();
        site.world.close(&connection);
        site.wait(300);
    }
}

#[test]
fn a_member_keeps_room_for_the_connections_that_its_old_host_has_yet_to_hand_over() {
    let mut site = with_dead_host(2, 20);
    site.world.move_to(site.members[0].1, 2);
    site.wait(1_000);
    site.edit_member(0, |it| it.weight = 1);
    let admitted = site.syns(10) + site.syns(10);
    assert!(admitted <= 4, "{admitted}");
    site.world.restart(0, Disk::Kept);
    site.wait(5_000);
    assert_eq!(admitted + site.syns(10), 4);
}

#[test]
fn neither_host_of_a_move_that_has_yet_to_happen_says_that_its_member_holds_nothing() {
    let mut site = with_busy_member(2, 20);
    let vm = site.members[0].1;
    site.world.cut(2, true);
    site.world.edit(|cloud| cloud.bind(vm, 2));
    let admitted = site.syns(10);
    assert!(admitted <= 4, "{admitted}");
    site.world.cut(2, false);
    site.world.send_rarp(vm);
    assert_eq!(admitted + site.syns(10), 4);
}

#[test]
fn a_member_keeps_room_for_what_an_earlier_host_than_its_last_has_yet_to_hand_over() {
    let mut site = with_dead_host(2, 20);
    let mut admitted = 0;
    for host in [2, 3] {
        site.world.move_to(site.members[0].1, host);
        site.wait(1_000);
        admitted += site.syns(10);
    }
    assert!(admitted <= 4, "{admitted}");
}

#[test]
fn connections_that_nobody_has_kept_room_for_come_back_only_within_the_limit() {
    for (moves_on, restarts) in [(false, false), (true, false), (false, true)] {
        let mut site = Site::new(false, 1);
        site.limit(Some(6));
        let old = site.open(5);
        site.world.hosts[0].kill();
        site.world.move_to(site.members[0].1, 1);
        site.wait(1_000);
        assert_eq!(site.syns(1), 0, "they may be about to come");
        site.wait(3_000);
        let new = site.open(4);
        if restarts {
            site.world.restart(1, Disk::Kept);
        }
        if moves_on {
            site.world.move_to(site.members[0].1, 2);
        }
        site.world.restart(0, Disk::Kept);
        site.wait(3_000);
        assert_eq!(site.syns(1), 0);
        assert_eq!([old, new].map(|all| site.working(&all)), [2, 4]);
    }
}

#[test]
fn a_member_that_is_bound_away_from_its_dead_agent_and_back_returns_only_within_the_limit() {
    let mut site = Site::new(false, 1);
    site.limit(Some(6));
    let (old, vm) = (site.open(5), site.members[0].1);
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    let bind = |site: &mut Site, host| {
        site.world.edit(|cloud| {
            cloud.bind(vm, host);
            cloud.runs_on.insert(vm, 0);
            cloud.rebound.remove(&vm);
        });
        site.wait(4_000);
    };
    bind(&mut site, 2);
    let new = site.open(4);
    bind(&mut site, 0);
    site.world.restart(0, Disk::Kept);
    site.wait(3_000);
    assert_eq!([old, new].map(|all| site.working(&all)), [2, 4]);
}

#[test]
fn a_member_keeps_no_room_for_long_for_a_host_that_its_guest_has_left() {
    let mut site = with_dead_host(2, 20);
    site.world.move_to(site.members[0].1, 2);
    site.wait(1_000);
    site.world.wait(60_000);
    assert_eq!(site.syns(15), 20);
}

#[test]
fn a_pools_only_member_takes_a_full_limit_of_connections_through_quick_moves() {
    let mut site = Site::new(false, 1);
    site.limit(Some(4));
    let open = [(); 4].map(|()| site.world.connect(site.client, VIP, TCP).unwrap());
    let vm = site.members[0].1;
    for host in [1, 2, 0] {
        site.world.bind_unconfirmed(vm, host, 10);
        let syn = site.world.packet(site.client, VIP, Kind::tcp("S", 1, 0));
        assert_eq!(site.world.send(site.client, &syn), None);
        site.world.send_rarp(vm);
        assert_eq!(site.syns(4), 0);
        assert_eq!(site.traffic(0).active_connections, 4);
    }
    assert!(open.iter().all(|it| site.world.works(it)));
}

#[test]
fn the_first_counts_of_a_large_pool_hold_up_no_connection() {
    let mut site = Site::new(false, 1);
    site.add_members_beside(0, 600);
    site.limit(Some(50_000));
    assert_eq!(site.syns(5), 10);
}

#[test]
fn a_member_whose_vm_is_evacuated_and_stopped_keeps_no_room() {
    for is_started in [false, true] {
        let mut site = with_dead_host(2, 20);
        let vm = site.members[0].1;
        site.world.edit(|cloud| {
            cloud.bind(vm, 2);
            cloud.runs_on.remove(&vm);
        });
        if is_started {
            site.world.cloud.runs_on.insert(vm, 2);
            site.world.boot(vm);
            site.wait(1_000);
            site.world.cloud.runs_on.remove(&vm);
            site.world.hosts[2].hypervisor.end(vm);
        }
        site.wait(4_000);
        assert_eq!(site.syns(15), 20);
    }
}

#[test]
fn a_host_that_has_yet_to_hear_of_a_member_leaves_it_its_share() {
    let mut site = Site::new(false, 1);
    site.limit(Some(20));
    assert_eq!(site.syns(1), 2);
    site.world.cut(0, true);
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    let admitted = site.syns(5);
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    assert!(admitted == 10 && site.syns(20) <= 8);
}

#[test]
fn connections_that_were_cut_come_back_only_within_the_limit() {
    let mut site = Site::new(false, 1);
    site.limit(Some(6));
    let open = |site: &mut Site, count| {
        Vec::from_iter((0..count).map(|_| site.world.connect(site.client, VIP, TCP).unwrap()))
    };
    let mut all = open(&mut site, 6);
    site.add_member();
    site.edit_member(0, |it| it.up = false);
    all.extend(open(&mut site, 4));
    site.edit_member(0, |it| it.up = true);
    let works = |it: &&Connection| {
        let works = site.world.works(it);
        site.wait(1_000);
        works
    };
    assert_eq!(all.iter().filter(works).count(), 6);
}

#[test]
fn a_member_whose_host_has_missed_its_absence_comes_back_only_within_the_limit() {
    for is_dead in [false, true] {
        let mut site = Site::new(false, 1);
        site.limit(Some(6));
        let old = site.open(5);
        site.add_member();
        site.world.cut(0, true);
        if is_dead {
            site.world.hosts[0].kill();
        }
        site.edit_member(0, |it| it.up = false);
        let new = site.open(4);
        let since = Version(site.world.cloud.tenants[&TenantId(1)].0.0 + 1);
        site.edit_member(0, |it| (it.up, it.serves_since) = (true, since));
        site.world.cut(0, false);
        if is_dead {
            site.world.restart(0, Disk::Kept);
        }
        site.wait(3_000);
        assert_eq!([old, new].map(|all| site.working(&all)), [2, 4]);
    }
}

/// The first member has 5 connections on a dead host, and was away while the second got 4, under a limit of 6.
fn restored_to_before_an_absence(take_away: fn(&mut Site)) -> (Site, [Vec<Connection>; 2]) {
    let mut site = Site::new(false, 1);
    site.limit(Some(6));
    let old = site.open(5);
    site.add_member();
    let backup = site.world.cloud.clone();
    site.world.hosts[0].kill();
    take_away(&mut site);
    let new = site.open(4);
    crate::patience::restore(&mut site.world, &backup);
    (site, [old, new])
}

fn set_down(site: &mut Site) {
    site.edit_member(0, |it| it.up = false);
}

#[test]
fn a_member_that_the_restore_of_a_lost_store_brings_back_returns_only_within_the_limit() {
    let delete = |site: &mut Site| site.world.edit(|cloud| cloud.delete(site.members[0].0));
    for (take_away, is_split) in
        [(set_down as fn(&mut _), false), (delete, false), (set_down, true)]
    {
        let (mut site, all) = restored_to_before_an_absence(take_away);
        site.world.network =
            Box::new(move |it| (usize::from(!is_split || it.from + it.to != 1), false));
        site.world.restart(0, Disk::Kept);
        site.wait(3_000);
        site.world.network = Box::new(|_| (1, false));
        site.wait(3_000);
        assert_eq!(all.map(|it| site.working(&it)), [2, 4]);
    }
}

#[test]
fn a_member_that_such_a_restore_brings_back_and_that_then_moves_returns_only_within_the_limit() {
    let (mut site, all) = restored_to_before_an_absence(set_down);
    site.world.move_to(site.members[0].1, 2);
    site.wait(1_000);
    site.world.restart(0, Disk::Kept);
    site.wait(5_000);
    let working = site.working(&all.concat());
    meshgate_testkit::expect_failure("a-limit-after-a-lost-store", || assert_eq!(working, 6));
}

/// Its agent is back, but does not reach the other member's.
fn restored_and_split() -> (Site, Vec<Connection>) {
    let (mut site, all) = restored_to_before_an_absence(set_down);
    site.world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    site.world.restart(0, Disk::Kept);
    site.wait(3_000);
    (site, all.concat())
}

#[test]
fn a_member_that_such_a_restore_brings_back_stays_in_doubt_through_a_restart() {
    let (mut site, all) = restored_and_split();
    site.world.network = Box::new(|_| (1, false));
    site.world.restart(0, Disk::Kept);
    site.wait(3_000);
    assert_eq!(site.working(&all), 6);
}

#[test]
fn a_member_that_such_a_restore_brings_back_stays_in_doubt_through_a_move() {
    let (mut site, all) = restored_and_split();
    site.world.move_to(site.members[0].1, 2);
    site.wait(3_000);
    let working = site.working(&all);
    meshgate_testkit::expect_failure("a-limit-after-a-lost-store", || assert_eq!(working, 6));
}

#[test]
fn a_restore_of_a_lower_limit_cuts_no_connection() {
    let mut site = Site::new(false, 3);
    site.limit(Some(2));
    let backup = site.world.cloud.clone();
    site.limit(Some(20));
    let open = site.open(12);
    site.world.hosts[0].kill();
    site.world.vm(1, "10.0.2.77");
    crate::patience::restore(&mut site.world, &backup);
    site.wait(2_000);
    site.world.restart(0, Disk::Kept);
    site.wait(3_000);
    site.world.move_to(site.members[1].1, 2);
    site.wait(1_000);
    assert_eq!(site.working(&open), 12);
}

#[test]
fn datagrams_that_have_left_a_silent_member_count_only_once() {
    for (from, to) in Site::new(false, 0).callers() {
        let mut it = super::monitors::Monitored::with_backup();
        let datagram = it.site.world.packet(from, to, Kind::Udp);
        for is_cut_off in [false, true, false] {
            it.site.world.network =
                Box::new(move |it| (usize::from(!is_cut_off || it.from != 0 && it.to != 0), false));
            for _ in 0..50 {
                it.site.world.inject(from, &datagram.bytes());
                it.wait(100);
            }
        }
        assert_eq!(it.site.world.arrived.last().unwrap().0, it.site.members[1].1.into());
        assert_eq!(it.site.traffic(1).active_connections, 1);
    }
}

#[test]
fn clients_that_are_shut_out_fill_no_limit() {
    let mut site = Site::new(false, 1);
    site.limit(Some(2));
    (0..2).for_each(|_| _ = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap());
    site.edit(site.listeners[0], |it| {
        if let Object::Listener(it) = it {
            it.allowed = vec![net("10.0.2.0/24")]
        }
    });
    assert!(site.world.connect(site.client, VIP, TCP).is_some());
}

#[test]
fn the_limit_holds_through_restarts_moves_and_new_members_on_a_network_that_reorders() {
    for seed in 0..20 {
        let (mut site, mut rng) = (Site::new(false, 3), StdRng::seed_from_u64(seed));
        let mut faults = rng.clone();
        site.world.network = Box::new(move |_| (faults.random_range(1..3), faults.random()));
        site.limit(Some(30));
        let (mut admitted, mut offered) = (0, 0);
        // Unanswered SYNs last for 30 s.
        for _ in 0..12 {
            let (host, member) =
                (rng.random_range(0..HOSTS), rng.random_range(0..site.members.len()));
            match rng.random_range(0..3) {
                0 => site.add_member(),
                1 => site.world.restart(host, Disk::Kept),
                _ => site.world.move_to(site.members[member].1, host),
            }
            site.wait(100);
            let count = rng.random_range(1..5);
            (admitted, offered) = (admitted + site.syns(count), offered + 2 * count);
            assert_eq!(admitted, offered.min(30), "seed {seed}");
        }
        assert_eq!(site.traffic(0).active_connections, 30);
    }
}

#[test]
fn statistics_count_each_listeners_connections_and_bytes() {
    let mut site = Site::new(false, 3);
    let open = site.connect_all(2);
    // A SYN, its answer, and 10 bytes of data.
    let tcp = Traffic {
        active_connections: 4,
        total_connections: 4,
        bytes_in: 4 * (40 + 50),
        bytes_out: 4 * 40,
        request_errors: 0,
    };
    let udp = Traffic { bytes_in: 4 * (28 + 38), bytes_out: 4 * 28, ..tcp };
    assert_eq!([0, 1].map(|it| site.traffic(it)), [tcp, udp]);
    site.world.move_to(site.members[0].1, HOSTS - 1);
    site.wait(100);
    assert_eq!([0, 1].map(|it| site.traffic(it)), [tcp, udp]);
    site.world.close(&open[0]);
    site.world.wait(200_000);
    assert_eq!([0, 1].map(|it| site.traffic(it).active_connections), [3, 0]);
}

#[test]
fn connections_that_have_closed_elsewhere_do_not_count_when_their_member_returns() {
    let mut site = Site::new(false, 1);
    site.limit(Some(4));
    let vm = site.members[0].1;
    let open = [(); 4].map(|()| site.world.connect(site.client, VIP, TCP).unwrap());
    site.world.move_to(vm, 1);
    site.world.restart(0, Disk::Kept);
    open.iter().for_each(|it| site.world.close(it));
    site.world.wait(200_000);
    site.world.move_to(vm, 0);
    assert_eq!((site.traffic(0).active_connections, site.syns(2)), (0, 4));
}
