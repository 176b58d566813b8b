//! A VM moves while its old host is silent, and that host's flows come after new ones have been opened.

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
