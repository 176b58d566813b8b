//! A member moves, and its old host's flows come late, or with old sequence numbers.

use super::*;

/// The old host's clock stands still meanwhile, so its flows will look like the latest. Returns that host.
fn move_from_silent_host(site: &mut Site, vm: ObjectRef) -> usize {
    let old = site.world.cloud.runs_on[&vm];
    site.world.hosts[old].kill();
    site.world.move_to(vm, 2);
    site.world.wait(1_000);
    old
}

fn hand_over(site: &mut Site, old: usize) {
    site.world.wait(20_000);
    site.world.restart(old, Disk::Kept);
    site.world.wait(5_000);
}

#[test]
fn a_late_flow_leaves_a_members_new_connection_its_port_of_the_vip() {
    let mut site = Site::new(false, 1);
    let [kept, old] = [(); 2].map(|()| site.world.connect(Party::Outside, PUBLIC, TCP).unwrap());
    let vm = site.members[0].1;
    let host = move_from_silent_host(&mut site, vm);
    (site.world.last_port, site.world.first_number) = (site.world.last_port - 1, 1 << 30);
    let new = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    assert!(new.request.from == old.request.from && new.response.to != old.response.to);
    hand_over(&mut site, host);
    assert!(site.world.works(&kept), "the flows have come");
    assert!(site.world.works(&new));
}

#[test]
fn a_moved_member_gets_a_segment_that_does_not_fit_only_once_its_guest_expects_that() {
    let mut site = Site::new(false, 1);
    let mut open = site.world.connect(site.client, VIP, TCP).unwrap();
    site.world.move_to(site.members[0].1, 2);
    site.world.wait(100);
    open.request.kind = Kind::tcp("A", 1 << 30, 1 << 30);
    let keepalive = Packet::new(open.response.to, open.response.from, Kind::tcp("A", 109, 1 << 30));
    assert_eq!(site.world.send(open.client, &open.request), Some((open.server, keepalive)));
    // By the guest's answer, the segment is another connection's.
    assert!(site.world.server_speaks(&open));
    assert!(site.world.send(open.client, &open.request).is_none_or(|it| it.1.data.is_empty()));

    open.response.kind = open.request.kind.clone();
    assert!(site.world.server_speaks(&open));
    assert_eq!(site.world.send(open.client, &open.request).unwrap().1.data, open.request.data);
}

/// Its first host keeps its flows, since the move back is prepared at once.
fn leave_for_a_while(world: &mut World, vm: ObjectRef, other: usize) -> usize {
    let home = world.cloud.runs_on[&vm];
    world.move_to(vm, other);
    world.edit(|cloud| cloud.prepare(vm, home));
    world.wait(3_000);
    home
}

#[test]
fn a_flow_from_a_clients_earlier_visit_gives_way_whatever_its_date() {
    let mut site = Site::new(false, 2);
    site.edit_member(1, |it| it.weight = 0);
    let old = site.world.connect(site.client, VIP, TCP).unwrap();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    // Both flows get the same version, and the first host's clock then stands still.
    assert!(site.world.works(&old));
    site.world.migrate(site.client, 2);
    site.world.send_rarp(site.client);
    site.world.hosts[HOSTS - 1].kill();
    site.world.wait(1_000);
    (site.world.last_port, site.world.first_number) = (site.world.last_port - 1, 1 << 30);
    let new = site.world.connect(site.client, VIP, TCP).unwrap();
    assert!(new.request.from == old.request.from && new.server != old.server);

    site.world.edit(|cloud| cloud.bind(site.client, 2));
    site.world.wait(20_000);
    site.world.restart(HOSTS - 1, Disk::Kept);
    site.world.move_to(site.client, HOSTS - 1);
    site.world.wait(100);
    assert!(site.world.works(&new));
}

#[test]
fn a_binding_that_a_client_never_used_brings_back_no_flow_of_its_earlier_visit() {
    let mut site = Site::new(false, 2);
    site.edit_member(1, |it| it.weight = 0);
    site.world.connect(site.client, VIP, TCP).unwrap();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    let first = leave_for_a_while(&mut site.world, site.client, 2);
    (site.world.last_port, site.world.first_number) = (site.world.last_port - 1, 1 << 30);
    let new = site.world.connect(site.client, VIP, TCP).unwrap();
    site.world.edit(|cloud| {
        cloud.bind(site.client, first);
        cloud.commit();
        cloud.bind(site.client, 2);
    });
    site.world.wait(100);
    assert!(site.world.works(&new));
}

#[test]
fn a_flow_from_a_members_earlier_visit_carries_no_other_connections_data() {
    let mut site = Site::new(false, 1);
    let (vm, mut old) =
        (site.members[0].1, site.world.connect(Party::Outside, PUBLIC, TCP).unwrap());
    let home = leave_for_a_while(&mut site.world, vm, 2);
    site.world.close(&old);
    site.world.wait(200_000);
    site.world.hosts[2].kill();
    site.world.move_to(vm, home);
    site.world.wait(1_000);
    // The dead host has given that port of the VIP to another client.
    old.response.kind = Kind::tcp("A", 1 << 30, 1 << 29);
    assert!(!site.world.server_speaks(&old));
}

#[test]
fn a_member_keeps_a_connection_whose_syn_came_to_its_new_host_before_it_did() {
    let mut site = Site::new(false, 1);
    let vm = site.members[0].1;
    site.world.cloud.bind(vm, 2);
    site.world.cloud.runs_on.insert(vm, 0);
    site.world.edit(|_| {});
    let syn = site.world.packet(Party::Outside, PUBLIC, Kind::tcp("S", 99, 0));
    site.world.send(Party::Outside, &syn).unwrap();
    site.world.migrate(vm, 2);
    site.world.send_rarp(vm);
    site.world.last_port -= 1;
    let open = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    assert!(site.world.works(&open));
}

#[test]
fn a_clients_first_datagram_after_two_quick_moves_keeps_its_member() {
    let mut site = Site::new(false, 2);
    site.edit_member(1, |it| it.weight = 0);
    let open = site.world.connect(site.client, VIP, UDP).unwrap();
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    site.world.edit(|cloud| {
        cloud.bind(site.client, 1);
        cloud.commit();
        cloud.bind(site.client, 2);
    });
    assert!(site.world.client_speaks(&open));
}

#[test]
fn a_datagram_of_a_client_that_has_fallen_back_gets_no_member_on_the_other_host() {
    let mut site = Site::new(false, 1);
    site.world.edit(|cloud| cloud.prepare(site.client, 2));
    site.world.migrate(site.client, 2);
    site.world.send_rarp(site.client);
    site.world.fall_back(site.client);
    let datagram = site.world.packet(site.client, VIP, Kind::Udp);
    assert_eq!(site.world.send(site.client, &datagram), None);
    assert_eq!(site.world.drops(DropReason::NoFlow), 1);
}

#[test]
fn every_connection_that_was_busy_while_a_move_was_prepared_comes_with_its_numbers() {
    let mut site = Site::new(false, 1);
    let (world, vm) = (&mut site.world, site.members[0].1);
    let mut all = Vec::from_iter((0..300).map(|_| world.connect(site.client, VIP, TCP).unwrap()));
    assert!(all.iter().all(|it| world.works(it)));
    world.edit(|cloud| cloud.prepare(vm, 2));
    world.wait(1_500);
    for open in &mut all {
        let far = Kind::tcp("A", 1 << 25, 1 << 25);
        (open.request.kind, open.response.kind) = (far.clone(), far);
        assert!(world.server_speaks(open));
    }
    world.wait(5_000);
    world.move_to(vm, 2);
    for open in &all {
        assert_eq!(world.send(open.client, &open.request).unwrap().1.data, open.request.data);
    }
}

#[test]
fn a_gateways_question_has_a_member_asked_for_numbers_that_may_be_old() {
    let mut site = Site::new(false, 1);
    let mut open = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    site.world.move_to(site.members[0].1, 2);
    site.world.gateways[1].restart(site.world.now);
    site.wait(100);
    open.request.kind = Kind::tcp("A", 1 << 30, 1 << 30);
    let (_, keepalive) = site.world.send(open.client, &open.request).unwrap();
    assert_eq!(keepalive.kind, Kind::tcp("A", 109, 1 << 30), "a guest's firewall must admit it");
    open.response.kind = open.request.kind.clone();
    assert!(site.world.server_speaks(&open));
    site.wait(1_000);
    assert!(site.world.client_speaks(&open));
}
