//! A member that was deleted and is there again may still have a flow of datagrams which has gone to another.

use meshgate_model::Version;

use super::{datagrams::receiver, *};
use crate::patience::restore;

/// The client's flow, which has left the first of two members with its deletion, and the cloud before that.
fn left_by_deletion(is_heard: bool) -> (Site, Connection, Cloud) {
    let mut site = Site::new(true, 1);
    site.edit_member(0, |it| it.serves_since = Version(1));
    let flow = site.world.connect(site.client, VIP, UDP).unwrap();
    site.add_member();
    site.wait(100);
    let (backup, first) = (site.world.cloud.clone(), site.members[0].0);
    site.world.cut(0, !is_heard);
    site.world.edit(|cloud| cloud.delete(first));
    let arrival = site.world.send(flow.client, &flow.request);
    assert_eq!(arrival.unwrap().0, site.members[1].1.into());
    (site, flow, backup)
}

/// Simulator seeds 7000024000208 and 7000024004374.
#[test]
fn a_member_that_is_made_again_takes_no_flow_back_just_after_its_client_has_moved() {
    let (mut site, flow, mut backup) = left_by_deletion(true);
    site.world.wait(100);
    let member = backup.objects(TenantId(1))[&site.members[0].0].clone();
    let Object::Member(member) = member else { panic!() };
    site.world.edit(|cloud| {
        let serves_since = Version(cloud.tenants[&TenantId(1)].0.0 + 1);
        cloud.add(0, Object::Member(Member { serves_since, ..member }))
    });
    site.world.move_to(site.client, 2);
    site.world.inject(flow.server, &flow.response.bytes());
    site.wait(1_000);
    assert_eq!(site.world.arrival(), None);
    let got = [(); 3].map(|()| receiver(&mut site, &flow));
    assert_eq!(got, [Some(site.members[1].1.into()); 3]);
}

/// Seed 7000024003706.
#[test]
fn a_member_that_a_restore_brings_back_takes_no_flow_from_one_that_has_lost_its_table() {
    for is_heard in [true, false] {
        let (mut site, flow, backup) = left_by_deletion(is_heard);
        site.wait(3_000);
        restore(&mut site.world, &backup);
        site.world.cut(0, false);
        site.world.restart(1, Disk::Empty);
        site.world.send_rarp(site.members[1].1);
        site.wait(3_000);
        let got = [(); 4].map(|()| receiver(&mut site, &flow));
        assert!(!got.contains(&Some(flow.server)), "{is_heard}: {got:?}");
        site.world.wait(190_000);
        assert!(receiver(&mut site, &flow).is_some(), "{is_heard}");
    }
}

#[test]
fn a_restore_alone_takes_no_flow_from_its_member() {
    for idle in [0, 3_000] {
        let mut site = Site::new(true, 2);
        (0..2).for_each(|at| site.edit_member(at, |it| it.serves_since = Version(1)));
        let all = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
        site.wait(idle);
        let backup = site.world.cloud.clone();
        restore(&mut site.world, &backup);
        for flow in all.iter().chain(&all) {
            assert_eq!(receiver(&mut site, flow), Some(flow.server), "{idle}");
        }
    }
}
