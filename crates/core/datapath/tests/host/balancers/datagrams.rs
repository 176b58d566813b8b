//! Datagrams from the outside keep their member, whichever gateway carries them.

use super::*;

/// Opens so many flows through the second gateway, and then changes the pool so that the hash picks none of their members.
fn displaced(count: usize) -> (Site, Vec<Connection>) {
    let mut site = Site::new(false, 2);
    let open = (0..count).map(|_| site.world.connect(Party::Outside, PUBLIC, UDP).unwrap());
    let open = open.collect();
    (0..4).for_each(|_| site.add_member());
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight = 0));
    (site, open)
}

#[test]
fn datagrams_keep_their_member_at_a_gateway_that_is_new_to_the_pool() {
    let (mut site, open) = displaced(200);
    site.world.gateways[1].is_dead = true;
    assert!(open.iter().rev().all(|it| site.world.client_speaks(it)));

    site.world.gateways[0].restart_with_record(site.world.now);
    site.world.publish();
    assert!(open.iter().rev().all(|it| site.world.client_speaks(it)));
}

#[test]
fn datagrams_keep_their_member_between_two_gateways_that_both_serve_the_pool() {
    let mut site = Site::new(false, 1);
    let mut open = Vec::new();
    for gateway in [0, 1].repeat(3) {
        let world = &mut site.world;
        let new = Vec::from_iter((0..20).map(|_| world.packet(Party::Outside, PUBLIC, Kind::Udp)));
        let mut send = |datagram: &Packet| {
            world.gateways[gateway].take_from_outside(&datagram.bytes(), world.now);
            world.arrival().unwrap()
        };
        open.iter().for_each(|(first, datagram)| assert_eq!(send(datagram), *first));
        open.extend(new.into_iter().map(|it| (send(&it), it)));
        site.add_member();
    }
}

#[test]
fn a_flow_that_only_its_member_keeps_alive_outlasts_a_gateways_cache() {
    let (mut site, open) = displaced(4);
    for _ in 0..10 {
        site.world.wait(100_000);
        assert!(open.iter().all(|it| site.world.server_speaks(it)));
        site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    }
    assert!(open.iter().all(|it| site.world.client_speaks(it)));
}

#[test]
fn a_gateway_that_lacks_a_flows_member_gives_its_datagrams_to_no_other() {
    let mut site = Site::new(false, 1);
    site.world.gateways[0].is_cut = true;
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    let open = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.world.gateways[1].is_dead = true;
    assert!(!site.world.client_speaks(&open));
    site.world.gateways[0].is_cut = false;
    site.world.publish();
    assert!(site.world.client_speaks(&open));
}

#[test]
fn datagrams_leave_a_deleted_member_for_one_other_at_every_gateway() {
    let (mut site, open) = displaced(10);
    for (id, _) in site.members.drain(..2) {
        site.world.edit(|cloud| cloud.delete(id));
    }
    let receivers = |site: &mut Site| {
        Vec::from_iter(open.iter().map(|it| site.world.send(it.client, &it.request).unwrap().0))
    };
    let first = receivers(&mut site);
    (0..3).for_each(|at| site.edit_member(at, |it| it.weight = 0));
    site.world.gateways[1].is_dead = true;
    assert_eq!(receivers(&mut site), first);
}

#[test]
fn a_dead_host_delays_no_other_members_datagrams() {
    let mut site = Site::new(false, 2);
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    assert!(site.world.connect(Party::Outside, PUBLIC, UDP).is_some());
}

#[test]
fn a_host_that_has_yet_to_hear_of_its_new_member_does_not_say_that_it_lacks_a_flow() {
    let (mut site, open) = displaced(10);
    let vm = site.members[0].1;
    let flow = open.iter().find(|it| it.server == vm.into()).unwrap();
    site.world.gateways[1].is_dead = true;
    site.world.gateways[0].restart_with_record(site.world.now);
    site.world.cut(2, true);
    site.world.move_to(vm, 2);
    assert!(!site.world.client_speaks(flow));
    site.world.cut(2, false);
    site.wait(100);
    assert_eq!(site.world.arrival().unwrap().0, flow.server);
}

/// Who gets that flow's next datagram, however long a gateway holds it.
pub(super) fn receiver(site: &mut Site, flow: &Connection) -> Option<Party> {
    site.world.arrived.clear();
    site.world.inject(flow.client, &flow.request.bytes());
    site.wait(1_000);
    site.world.arrival().map(|it| it.0)
}

/// Opens a flow whose first datagram may have to wait.
pub(super) fn connect_slowly(site: &mut Site, from: Party, to: &str) -> Connection {
    site.world.connect(from, to, UDP);
    site.wait(500);
    site.world.arrived.clear();
    site.world.last_port -= 1;
    site.world.connect(from, to, UDP).unwrap()
}

/// A flow of the member on host 0. The only gateway left has just restarted.
fn after_a_gateways_restart() -> (Site, Connection) {
    let (mut site, open) = displaced(10);
    let flow = open.into_iter().find(|it| it.server == site.members[0].1.into()).unwrap();
    site.world.gateways[1].is_dead = true;
    site.world.gateways[0].restart_with_record(site.world.now);
    site.world.publish();
    site.world.gateways[0].gateway.confirm_config(Default::default(), site.world.now);
    (site, flow)
}

#[test]
fn a_restarted_gateway_waits_for_the_answer_of_a_silent_host() {
    let (mut site, flow) = after_a_gateways_restart();
    site.world.hosts[0].kill();
    assert_eq!(receiver(&mut site, &flow), None);
    site.world.restart(0, Disk::Kept);
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

#[test]
fn a_restarted_gateway_picks_again_once_a_lost_flow_has_expired() {
    for is_back in [false, true] {
        let (mut site, flow) = after_a_gateways_restart();
        site.world.hosts[0].kill();
        if is_back {
            site.world.restart(0, Disk::Empty);
        }
        assert_eq!(receiver(&mut site, &flow), None);
        site.world.wait(189_000);
        assert_eq!(receiver(&mut site, &flow), None);
        site.world.wait(2_000);
        (3..6).for_each(|at| site.edit_member(at, |it| it.weight = 0));
        if !is_back {
            assert_eq!(receiver(&mut site, &flow), None, "those two may still have the flow");
            site.world.gateways[1].is_dead = false;
            site.world.wait(1_000);
        }
        assert_eq!(receiver(&mut site, &flow), Some(site.members[2].1.into()));
    }
}

/// Only the second of two members takes new flows. The other's host is dead, and so is a gateway.
fn beside_two_failures() -> Site {
    let mut site = Site::new(false, 2);
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    site.world.gateways[1].is_dead = true;
    site.world.wait(200_000);
    site
}

fn opens_a_flow(site: &mut Site) -> bool {
    let datagram = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
    site.world.arrived.clear();
    site.world.inject(Party::Outside, &datagram.bytes());
    site.wait(1_000);
    site.world.arrival().is_some()
}

#[test]
fn a_pool_without_a_monitor_opens_a_flow_beside_a_dead_gateway_and_a_dead_host() {
    let opens = opens_a_flow(&mut beside_two_failures());
    meshgate_testkit::expect_failure("new-udp-flows-wait-beside-two-failures", || assert!(opens));
}

#[test]
fn retiring_either_a_dead_gateway_or_a_dead_host_lets_new_flows_open() {
    for (agent, wait) in [(0, 0), (HOSTS + 1, 193_000)] {
        let mut site = beside_two_failures();
        site.retire(agent);
        site.world.wait(wait);
        assert!(opens_a_flow(&mut site), "{agent}");
    }
}

#[test]
fn a_gateway_that_has_missed_a_report_gives_that_flow_no_other_member() {
    let mut site = Site::new(false, 1);
    let first = site.world.packet(Party::Outside, PUBLIC, Kind::Udp);
    site.world.gateways[0].take_from_outside(&first.bytes(), site.world.now);
    assert!(site.world.arrival().is_some());
    site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.world.network = Box::new(|it| (usize::from(it.is_data() || it.to != HOSTS), false));
    let flow = connect_slowly(&mut site, Party::Outside, PUBLIC);
    site.world.network = Box::new(|_| (1, false));
    site.add_member();
    site.edit_member(0, |it| it.weight = 0);
    site.world.gateways[1].is_dead = true;
    let got = receiver(&mut site, &flow);
    assert!(got.is_none_or(|it| it == flow.server));
    assert_eq!(receiver(&mut site, &flow), Some(flow.server));
}

/// Simulator seed 7000008303072.
#[test]
fn a_restarted_gateway_gives_no_flow_back_to_a_member_that_it_has_left() {
    let mut site = Site::new(false, 1);
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.add_member();
    site.edit_member(0, |it| it.up = false);
    let second = Some(site.members[1].1.into());
    assert_eq!(receiver(&mut site, &flow), second);
    site.edit_member(0, |it| it.up = true);
    site.edit_member(1, |it| it.weight = 0);
    site.add_member();
    site.world.gateways[1].restart_with_record(site.world.now);
    site.world.publish();
    site.world.hosts[1].kill();
    assert_eq!(receiver(&mut site, &flow), None);
    site.world.restart(1, Disk::Kept);
    assert_eq!(receiver(&mut site, &flow), second);
    for up in [false, true] {
        site.edit_member(0, |it| it.up = up);
        assert_eq!(receiver(&mut site, &flow), second);
    }
}

/// Seed 7000008315135.
#[test]
fn a_restarted_gateway_needs_the_answer_of_a_member_that_its_config_lacks() {
    for is_first_up in [true, false] {
        let mut site = Site::new(false, 1);
        site.edit_member(0, |it| it.up = is_first_up);
        site.world.gateways[0].is_cut = true;
        site.add_member();
        site.edit_member(0, |it| it.weight = 0);
        let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        site.add_member();
        site.edit_member(1, |it| it.weight = 0);
        site.world.gateways[1].is_dead = true;
        site.world.gateways[0].restart_with_record(site.world.now);
        assert_eq!(receiver(&mut site, &flow), None);
        site.world.gateways[0].is_cut = false;
        site.world.publish();
        assert_eq!(receiver(&mut site, &flow), Some(flow.server));
    }
}

/// Seed 7000008520305. Host 2 hands over what it has, which is nothing.
#[test]
fn a_host_that_the_member_has_yet_to_reach_does_not_say_that_it_lacks_a_flow() {
    let (mut site, flow) = after_a_gateways_restart();
    let vm = site.members[0].1;
    site.world.cut(2, true);
    for host in [2, 1] {
        site.world.edit(|cloud| {
            cloud.bind(vm, host);
            cloud.runs_on.insert(vm, 0);
            cloud.rebound.remove(&vm);
        });
    }
    site.world.network =
        Box::new(|datagram| (usize::from(datagram.from + datagram.to != 1), false));
    site.world.cut(2, false);
    site.world.wait(2_000);
    let got = receiver(&mut site, &flow);
    assert!(got.is_none_or(|it| it == flow.server), "{got:?}");
}

#[test]
fn a_flow_that_has_changed_members_goes_on_after_a_gateways_restart() {
    let mut site = Site::new(false, 1);
    let flow = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    site.add_member();
    site.edit_member(0, |it| it.up = false);
    let second = receiver(&mut site, &flow).unwrap();
    site.edit_member(0, |it| it.up = true);
    site.world.gateways[1].restart_with_record(site.world.now);
    site.world.publish();
    assert_eq!(receiver(&mut site, &flow), Some(second));
}
