//! A member gets a datagram only once its host has ruled out that another has the flow.

use std::{cell::RefCell, rc::Rc};

use super::{
    datagrams::{connect_slowly, receiver},
    monitors::Monitored,
    *,
};

fn send_by(site: &mut Site, gateway: usize, datagram: &Packet) {
    site.world.gateways[gateway].take_from_outside(&datagram.bytes(), site.world.now);
}

/// The members that have got anything since the last call, by their places in the pool.
fn receivers(site: &mut Site) -> Vec<usize> {
    let place = |party| site.members.iter().position(|it| party == it.1.into());
    std::mem::take(&mut site.world.arrived).iter().filter_map(|it| place(it.0)).collect()
}

fn restart_gateway(site: &mut Site, gateway: usize) {
    site.world.gateways[gateway].restart_with_record(site.world.now);
    site.world.publish();
}

/// Only the second of two members takes new flows.
fn site_with_a_drained_member() -> Site {
    let mut site = Site::new(false, 2);
    site.edit_member(0, |it| it.weight = 0);
    site
}

#[test]
fn two_gateways_that_pick_differently_at_once_reach_one_member() {
    let mut site = site_with_a_drained_member();
    site.world.gateways[0].is_cut = true;
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    let datagram = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
    let [first, second] = [(); 2].map(|()| {
        (0..2).for_each(|gateway| send_by(&mut site, gateway, &datagram));
        site.wait(1_000);
        receivers(&mut site)
    });
    assert_eq!((first.len(), second), (1, first.repeat(2)));
}

#[test]
fn a_member_that_only_its_own_host_and_a_dead_gateway_know_keeps_its_flow() {
    let mut site = Site::new(false, 1);
    site.world.gateways[0].is_cut = true;
    site.world.cut(0, true);
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    let flow = connect_slowly(&mut site, Party::Outside, PUBLIC);
    site.world.gateways[1].is_dead = true;
    restart_gateway(&mut site, 0);
    assert_eq!(receiver(&mut site, &flow), None);
    site.world.gateways[0].is_cut = false;
    site.world.publish();
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

/// Simulator seed 7000009008153.
#[test]
fn a_first_datagram_that_its_clients_move_has_overtaken_reaches_no_second_member() {
    for is_overtaken_by_next in [false, true] {
        let mut site = site_with_a_drained_member();
        let (client, other) = (site.client, site.world.connect(site.client, VIP, UDP).unwrap());
        let (first, slow) =
            (site.world.packet(client, VIP, Kind::Udp), Rc::new(RefCell::new(None)));
        let line = slow.clone();
        site.world.network = Box::new(move |it| {
            let is_first = line.borrow().is_none();
            line.borrow_mut().get_or_insert(it.clone());
            (usize::from(!is_first), false)
        });
        assert_eq!(site.world.send(client, &first), None);
        (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
        site.world.hosts[HOSTS - 1].kill();
        site.world.move_to(client, 2);
        assert_eq!(receiver(&mut site, &other), Some(other.server));
        site.world.arrived.clear();
        for is_slow_one in [!is_overtaken_by_next, is_overtaken_by_next, false] {
            match is_slow_one {
                true => site.world.receive(slow.as_ref().clone().into_inner().unwrap()),
                false => site.world.inject(client, &first.bytes()),
            }
            site.wait(100);
        }
        let got = receivers(&mut site);
        assert!(got.len() >= 2 && got.iter().all(|&it| it == got[0]), "{got:?}");
    }
}

#[test]
fn a_stopped_member_silences_no_others_flows_after_a_gateways_restart() {
    for has_restarted in [false, true] {
        let mut site = site_with_a_drained_member();
        let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        site.world.hosts[0].hypervisor.end(site.members[0].1);
        site.wait(3_000);
        if has_restarted {
            site.world.restart(0, Disk::Kept);
        }
        (0..2).for_each(|it| restart_gateway(&mut site, it));
        assert_eq!(receiver(&mut site, &flow), Some(flow.server));
        assert!(site.world.connect(Party::Outside, PUBLIC, UDP).is_some());
    }
}

#[test]
fn a_dead_host_silences_no_other_members_open_flow_whatever_becomes_of_the_gateways() {
    let mut site = site_with_a_drained_member();
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.world.hosts[0].kill();
    site.world.gateways[1].is_dead = true;
    site.wait(3_000);
    restart_gateway(&mut site, 0);
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
    site.world.restart(1, Disk::Kept);
    site.wait(3_000);
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

#[test]
fn a_member_that_a_flow_has_left_sends_its_client_nothing_more() {
    for keeps_source in [false, true] {
        let mut site = Site::new(keeps_source, 1);
        let open = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
        site.add_member();
        site.edit_member(0, |it| it.up = false);
        for flow in &open {
            assert_eq!(receiver(&mut site, flow), Some(site.members[1].1.into()));
        }
        site.edit_member(0, |it| it.up = true);
        assert!(open.iter().all(|it| site.world.send(it.server, &it.response).is_none()));
    }
}

impl Monitored {
    fn receivers_by(&mut self, gateway: usize, datagram: &Packet) -> Vec<usize> {
        send_by(&mut self.site, gateway, datagram);
        self.wait(1_000);
        receivers(&mut self.site)
    }

    /// A flow of the first member, which is then cut off together with the first gateway.
    fn split() -> (Self, Packet) {
        let mut it = Self::with_backup();
        let datagram = it.site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
        assert_eq!(it.receivers_by(0, &datagram), [0]);
        let side = |node| [0, HOSTS].contains(&node);
        it.site.world.network =
            Box::new(move |it| (usize::from(side(it.from) == side(it.to)), false));
        it.wait(3_000);
        (0..10).for_each(|_| drop(it.receivers_by(1, &datagram)));
        assert_eq!(it.receivers_by(1, &datagram), [1]);
        (it, datagram)
    }
}

#[test]
fn datagrams_leave_a_member_that_fails_its_checks_and_do_not_return() {
    for (from, to) in Site::new(false, 0).callers() {
        let mut it = Monitored::with_backup();
        let datagram = it.site.world.packet(from, to, Kind::Udp);
        let mut got = Vec::new();
        for closed in [None, Some(0), None] {
            it.closed = closed.into_iter().collect();
            for _ in 0..40 {
                it.site.world.inject(from, &datagram.bytes());
                it.wait(100);
            }
            got.extend(receivers(&mut it.site));
        }
        assert!(got.is_sorted() && got.len() >= 118 && (got[39], got[65]) == (0, 1), "{got:?}");
    }
}

/// The third member keeps both claims waiting. The first has the lower id, and the second evicts it for being out.
#[test]
fn two_claims_that_each_outrank_the_other_do_not_take_turns_without_end() {
    for home in [1, 0] {
        let mut it = Monitored::new(3, []);
        it.site.connect_all(5);
        it.site.edit_member(1, |member| member.is_backup = true);
        it.site.edit_member(2, |member| member.weight = 0);
        let Site { world, members, client, .. } = &mut it.site;
        let client = *client;
        world.store_down = false;
        world.move_to(members[1].1, home);
        world.restart(2, Disk::Empty);
        world.hosts[HOSTS - 1].kill();
        world.move_to(client, home);
        it.wait(2_000);
        it.site.world.store_down = true;
        it.closed.insert(0);
        let datagram = it.site.world.packet(client, VIP, Kind::Udp);
        for tick in 0..40 {
            if tick == 30 {
                assert_eq!(receivers(&mut it.site), []);
                it.site.edit_member(2, |member| member.up = false);
            }
            it.site.world.inject(client, &datagram.bytes());
            it.wait(100);
        }
        let got = receivers(&mut it.site);
        assert!(got.len() >= 10 && got.iter().all(|&it| it == 1), "{got:?}");
    }
}

#[test]
fn an_edit_of_its_member_just_after_a_claim_loses_no_datagram() {
    let mut site = Site::new(false, 1);
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.wait(3_000);
    assert!(site.world.works(&flow));
    site.wait(100);
    site.edit_member(0, |it| it.weight = 2);
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

#[test]
fn datagrams_leave_a_monitored_member_whose_host_dies() {
    for (from, to) in Site::new(false, 0).callers() {
        let mut it = Monitored::with_backup();
        let datagram = it.site.world.packet(from, to, Kind::Udp);
        for member in 0..2 {
            for _ in 0..30 {
                it.site.world.inject(from, &datagram.bytes());
                it.wait(100);
            }
            assert_eq!(receivers(&mut it.site).last(), Some(&member));
            it.site.world.hosts[0].kill();
        }
    }
}

#[test]
fn a_flow_stays_with_its_later_member_once_a_split_has_ended() {
    for moved in [None, Some(0), Some(1)] {
        let (mut it, datagram) = Monitored::split();
        it.site.world.network = Box::new(|_| (1, false));
        moved.into_iter().for_each(|at| it.site.world.move_to(it.site.members[at].1, 2));
        it.wait(3_000);
        let got = [0, 0, 1].map(|gateway| it.receivers_by(gateway, &datagram)).concat();
        assert_eq!(got, [1, 1]);
    }
}

#[test]
fn a_flow_that_comes_by_both_sides_of_a_split_has_one_member() {
    let (mut it, datagram) = Monitored::split();
    let got = it.receivers_by(0, &datagram);
    meshgate_testkit::expect_failure("a-split-gives-a-udp-flow-two-members", || {
        assert!(!got.contains(&0))
    });
}

fn lose_table(site: &mut Site) {
    site.world.restart(0, Disk::Empty);
    site.world.send_rarp(site.members[0].1);
    site.wait(2_000);
}

#[test]
fn a_member_whose_host_has_lost_its_flows_takes_new_datagrams_but_translates_no_old_ones_anew() {
    for restarts_witnesses in [false, true] {
        let mut site = Site::new(false, 1);
        let old = site.callers().map(|(from, to)| (from, site.world.packet(from, to, Kind::Udp)));
        old.iter().for_each(|(from, it)| _ = site.world.send(*from, it).unwrap());
        lose_table(&mut site);
        let new = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
        assert!(
            new.iter().all(|it| it.response.to.port() > 60_000),
            "no lost flow has such a port"
        );
        if restarts_witnesses {
            site.world.restart(HOSTS - 1, Disk::Kept);
            (0..2).for_each(|it| restart_gateway(&mut site, it));
        }
        for _ in 0..3 {
            site.wait(1_000);
            assert!(old.iter().all(|(from, it)| site.world.send(*from, it).is_none()));
            assert!(new.iter().all(|it| site.world.works(it)));
        }
    }
}

#[test]
fn a_member_whose_host_has_lost_its_flows_twice_takes_new_datagrams() {
    let mut site = Site::new(false, 1);
    let flows = [(); 3].map(|()| {
        let flow = site.world.connect(site.client, VIP, UDP);
        lose_table(&mut site);
        flow
    });
    meshgate_testkit::expect_failure("a-member-takes-no-udp-after-a-second-lost-table", || {
        assert!(flows[2].is_some())
    });
}

#[test]
fn a_claim_and_a_search_can_ask_thousands_of_members_on_their_own_host() {
    let mut site = Site::new(false, 1);
    let vm = site.members[0].1;
    site.add_members_beside(0, 4_000);
    (0..2).for_each(|it| restart_gateway(&mut site, it));
    site.world.hosts[HOSTS - 1].kill();
    site.world.move_to(site.client, 0);
    site.wait(2_000);
    for (from, to) in site.callers() {
        assert_eq!(connect_slowly(&mut site, from, to).server, vm.into());
    }
}

/// The second member's host loses its flows, and the gateways their notes.
fn lose_second_table(site: &mut Site) {
    site.world.restart(1, Disk::Empty);
    site.world.send_rarp(site.members[1].1);
    (0..2).for_each(|it| restart_gateway(site, it));
    site.wait(3_000);
}

#[test]
fn a_member_that_was_down_takes_no_flow_back_from_one_that_has_lost_its_table() {
    let mut site = Site::new(true, 1);
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.add_member();
    site.edit_member(0, |it| it.up = false);
    site.world.network = Box::new(|it| (usize::from(it.to != 0), false));
    (0..2).for_each(|it| restart_gateway(&mut site, it));
    assert_eq!(receiver(&mut site, &flow), Some(site.members[1].1.into()));
    site.world.network = Box::new(|_| (1, false));
    site.edit_member(0, |it| it.up = true);
    lose_second_table(&mut site);
    assert_ne!(receiver(&mut site, &flow), Some(flow.server));
}

#[test]
fn a_member_that_is_only_drained_keeps_its_flows_beside_a_dead_host_or_a_lost_table() {
    for is_dead in [false, true] {
        let mut site = Site::new(true, 1);
        let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        site.add_member();
        site.edit_member(0, |it| it.weight = 0);
        site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        lose_second_table(&mut site);
        if is_dead {
            site.world.hosts[1].kill();
        }
        assert_eq!(receiver(&mut site, &flow), Some(flow.server));
    }
}

#[test]
fn a_stale_host_that_has_lost_a_members_flows_does_not_take_its_move_for_a_stop() {
    let mut site = site_with_a_drained_member();
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    lose_second_table(&mut site);
    (0..2).for_each(|host| site.world.cut(host, true));
    site.world.network = Box::new(|it| (usize::from(it.from != 2), false));
    site.world.move_to(site.members[1].1, 2);
    site.wait(3_000);
    site.world.hosts[1].hypervisor.end(site.members[1].1);
    assert_ne!(receiver(&mut site, &flow), Some(site.members[0].1.into()));
}

#[test]
fn a_stopped_member_that_has_moved_holds_up_no_new_flow_after_a_gateways_restart() {
    let mut site = site_with_a_drained_member();
    let vm = site.members[0].1;
    site.world.cloud.runs_on.remove(&vm);
    site.world.hosts[0].hypervisor.end(vm);
    site.world.edit(|cloud| {
        cloud.bind(vm, 2);
        cloud.runs_on.remove(&vm);
    });
    site.wait(4_000);
    (0..2).for_each(|it| restart_gateway(&mut site, it));
    assert!(site.world.connect(Party::Outside, PUBLIC, UDP).is_some());
}

#[test]
fn flows_that_a_members_run_without_a_name_has_accepted_follow_it_to_the_next_host() {
    let mut site = Site::new(true, 1);
    let vm = site.members[0].1;
    site.world.hosts[1].hypervisor.lacks_hook = true;
    site.world.move_to(vm, 1);
    let open = site.connect_all(1);
    site.world.move_to(vm, 2);
    site.wait(100);
    assert!(open.iter().all(|it| site.world.works(it)));
}

#[test]
fn a_member_that_has_lost_its_table_gets_its_flow_back_although_an_earlier_one_has_that_too() {
    for hears_of_it in [true, false] {
        let mut site = Site::new(true, 1);
        let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        site.add_member();
        site.edit_member(0, |it| it.up = false);
        site.wait(3_000);
        site.world.network = Box::new(move |it| (usize::from(hears_of_it || it.to != 0), false));
        let second = Some(site.members[1].1.into());
        assert_eq!(receiver(&mut site, &flow), second);
        site.world.network = Box::new(|_| (1, false));
        site.edit_member(0, |it| it.up = true);
        site.world.restart(1, Disk::Empty);
        site.world.send_rarp(site.members[1].1);
        site.wait(3_000);
        let got = [(); 3].map(|()| receiver(&mut site, &flow));
        let first = if hears_of_it { second } else { None };
        assert_eq!(got, [first, first, second]);
    }
}

#[test]
fn a_member_that_a_monitor_had_taken_out_asks_the_others_although_that_is_gone() {
    let (mut it, datagram) = Monitored::split();
    it.site.world.network = Box::new(|_| (1, false));
    it.edit_monitor(|it| it.up = false);
    (0..2).for_each(|gateway| restart_gateway(&mut it.site, gateway));
    it.site.world.hosts[1].kill();
    assert_eq!(it.receivers_by(0, &datagram), []);
}

#[test]
fn a_member_that_falls_back_from_a_run_without_a_name_keeps_the_flows_that_it_has_had_there() {
    let mut site = site_with_a_drained_member();
    let vm = site.members[1].1;
    site.world.hosts[2].hypervisor.lacks_hook = true;
    site.edit(site.balancer, |it| {
        if let Object::Balancer(it) = it {
            it.keeps_source = true
        }
    });
    site.world.edit(|cloud| cloud.prepare(vm, 2));
    site.world.cloud.runs_on.insert(vm, 2);
    site.world.send_rarp(vm);
    let datagram = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
    let send = |site: &mut Site| {
        send_by(site, 0, &datagram);
        site.wait(1_000);
        receivers(site)
    };
    assert_eq!(send(&mut site), [1]);
    site.world.cloud.runs_on.insert(vm, 1);
    site.world.edit(|cloud| cloud.roll_back(vm));
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.wait(25_000);
    assert_eq!(send(&mut site), [1]);
}

#[test]
fn a_member_whose_config_has_only_skipped_versions_gives_no_flow_to_one_that_is_unsure() {
    for is_dated in [false, true] {
        let mut site = Site::new(true, 1);
        site.edit_member(0, |it| it.serves_since = meshgate_model::Version(is_dated.into()));
        let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        site.add_member();
        site.world.cut(0, true);
        site.edit_member(0, |it| it.weight = 2);
        site.edit_member(0, |it| it.weight = 0);
        site.world.cut(0, false);
        site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        lose_second_table(&mut site);
        // The second member's claim leaves a note.
        site.world.network = Box::new(|it| (usize::from(it.to != 0), false));
        assert_eq!(receiver(&mut site, &flow), None);
        site.world.network = Box::new(|_| (1, false));
        let got = [(); 4].map(|()| receiver(&mut site, &flow));
        assert!(got.iter().flatten().all(|&it| it == flow.server), "{got:?}");
        assert!(got[3].is_some() || !is_dated);
    }
}

#[test]
fn a_former_members_stream_never_leaves_by_another_address_and_shuts_no_client_out() {
    let mut site = Site::new(true, 1);
    let open = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
    site.add_member();
    site.edit_member(0, |it| it.up = false);
    for _ in 0..20 {
        for flow in &open {
            assert_eq!(receiver(&mut site, flow), Some(site.members[1].1.into()));
            assert_eq!(site.world.send(flow.server, &flow.response), None);
        }
        site.world.wait(15_000);
    }
    (0..2).for_each(|at| site.edit_member(at, |it| it.up ^= true));
    assert!(open.iter().all(|it| receiver(&mut site, it) == Some(it.server)));
}

#[test]
fn a_member_keeps_the_flows_of_a_run_without_a_name_whose_host_is_silent_two_moves_later() {
    let mut site = Site::new(true, 2);
    site.edit_member(0, |it| it.weight = 0);
    let vm = site.members[1].1;
    site.world.hosts[2].hypervisor.lacks_hook = true;
    site.world.move_to(vm, 2);
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.world.hosts[2].kill();
    for host in [3, 0] {
        site.world.move_to(vm, host);
        site.wait(1_000);
    }
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.wait(21_000);
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

/// Seed 7000021001382. The client is a member too, so its datagram follows that port to its next host.
#[test]
fn a_datagram_that_outlasts_its_clients_life_reaches_no_second_member() {
    let mut site = Site::new(false, 2);
    let client = site.members[1].1;
    site.edit_member(1, |it| it.weight = 0);
    let flow = site.world.connect(client, VIP, UDP).unwrap();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.world.hosts[0].kill();
    site.world.restart(1, Disk::Empty);
    site.world.send_rarp(client);
    site.wait(2_000);
    site.world.inject(client, &flow.request.bytes());
    site.wait(300);
    site.world.network = Box::new(|it| (usize::from(it.from != 1 || it.is_data()), false));
    site.world.edit(|cloud| {
        cloud.bind(client, 2);
        cloud.runs_on.remove(&client);
    });
    site.world.cloud.runs_on.insert(client, 2);
    site.world.boot(client);
    site.wait(1_000);
    assert_eq!(receivers(&mut site), [1], "only the answer to its DHCP request");
}

/// Seed 7000021002640.
#[test]
fn a_host_that_has_missed_a_members_move_takes_no_flow_of_that_for_another() {
    let mut site = Site::new(true, 2);
    site.world.move_to(site.members[1].1, 0);
    site.edit_member(0, |it| it.weight = 0);
    site.wait(1_000);
    site.world.cut(0, true);
    site.world.gateways[0].is_cut = true;
    site.world.network = Box::new(|it| (usize::from(![0, HOSTS].contains(&it.to)), false));
    site.world.move_to(site.members[0].1, 2);
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.wait(5_000);
    site.world.network = Box::new(|it| (usize::from((it.from, it.to) != (2, 0)), false));
    let datagram = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
    site.world.arrived.clear();
    send_by(&mut site, 1, &datagram);
    site.wait(300);
    assert_eq!(receivers(&mut site), [0]);
    for _ in 0..3 {
        send_by(&mut site, 0, &datagram);
        site.wait(500);
    }
    assert!(!receivers(&mut site).contains(&1));
}

/// Beside simulator seed 7000024006465.
#[test]
fn a_member_that_falls_back_from_a_run_without_a_name_and_moves_on_keeps_the_flows_of_that() {
    for is_rolled_back in [true, false] {
        let mut site = site_with_a_drained_member();
        let vm = site.members[1].1;
        site.world.hosts[2].hypervisor.lacks_hook = true;
        site.edit(site.balancer, |it| {
            if let Object::Balancer(it) = it {
                it.keeps_source = true
            }
        });
        site.world.edit(|cloud| cloud.prepare(vm, 2));
        site.world.cloud.runs_on.insert(vm, 2);
        site.world.send_rarp(vm);
        let datagram = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
        let send = |site: &mut Site| {
            send_by(site, 0, &datagram);
            site.wait(1_000);
            receivers(site)
        };
        assert_eq!(send(&mut site), [1]);
        site.world.fall_back(vm);
        if is_rolled_back {
            site.world.edit(|cloud| cloud.roll_back(vm));
        }
        site.world.edit(|cloud| {
            cloud.roll_back(vm);
            cloud.bind(vm, 3);
        });
        site.world.send_rarp(vm);
        (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
        site.wait(25_000);
        assert_eq!(send(&mut site), [1], "{is_rolled_back}");
    }
}
