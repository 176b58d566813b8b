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
    let keepalive = Packet::new(open.response.to, open.response.from, Kind::tcp("A", 109, 0));
    assert_eq!(site.world.send(open.client, &open.request), Some((open.server, keepalive)));
    // By the guest's answer, the segment is another connection's.
    assert!(site.world.server_speaks(&open));
    assert!(site.world.send(open.client, &open.request).is_none_or(|it| it.1.data.is_empty()));

    open.response.kind = open.request.kind.clone();
    assert!(site.world.server_speaks(&open));
    assert_eq!(site.world.send(open.client, &open.request).unwrap().1.data, open.request.data);
}
