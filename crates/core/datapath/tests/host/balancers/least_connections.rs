//! Pools whose connections go to the less loaded of two members.

use super::*;

/// The first member has 120 connections, and the others none.
fn lopsided(members: usize) -> Site {
    let mut site = Site::new(false, 1);
    site.connect_all(30);
    (1..members).for_each(|_| site.add_member());
    go_by_load(&mut site, true);
    site
}

fn go_by_load(site: &mut Site, by_load: bool) {
    site.edit(site.pool, |it| {
        if let Object::Pool(it) = it {
            it.by_load = by_load
        }
    });
}

#[test]
fn a_new_member_gets_every_connection_until_it_has_its_weights_share() {
    let mut site = lopsided(2);
    site.edit_member(1, |it| it.weight = 2);
    assert_eq!(site.shares(60), [0, 240]);
    // The three choosers now learn of each other's, and then each keeps count of its own burst.
    site.wait(100);
    assert!(matches!(site.shares(30)[..], [39..=41, 79..=81]));
}

#[test]
fn the_most_loaded_member_of_a_large_pool_gets_no_connection() {
    let shares = lopsided(65).shares(130);
    assert!(shares[0] == 0 && shares[1..].iter().all(|it| (2..=12).contains(it)), "{shares:?}");
}

#[test]
fn a_member_whose_connections_have_closed_gets_the_next_ones() {
    let mut site = Site::new(false, 2);
    go_by_load(&mut site, true);
    let connect = |site: &mut Site| site.world.connect(site.client, VIP, TCP).unwrap();
    let open = Vec::from_iter((0..20).map(|_| connect(&mut site)));
    open.iter().filter(|it| it.server == open[0].server).for_each(|it| site.world.close(it));
    site.wait(100);
    assert!((0..10).all(|_| connect(&mut site).server == open[0].server));
}

#[test]
fn a_repeated_syn_and_another_gateway_keep_a_connections_member() {
    let mut site = lopsided(9);
    for _ in 0..20 {
        let syn = site.world.packet(Party::Outside, PUBLIC, Kind::tcp("S", 1, 0));
        let [first, again] = [(); 2].map(|()| site.world.send(Party::Outside, &syn).unwrap());
        assert_eq!(first, again);
    }
    let open = site.connect_all(20);
    site.world.gateways[1].is_dead = true;
    assert!(open.iter().all(|it| site.world.client_speaks(it)));
}

#[test]
fn a_member_whose_host_was_silent_gets_its_share_under_the_next_algorithm() {
    let mut site = lopsided(2);
    site.world.hosts[1].kill();
    let syn = site.world.packet(site.client, VIP, Kind::tcp("S", 1, 0));
    assert_eq!(site.world.send(site.client, &syn), None);
    site.wait(300);
    assert_eq!(site.world.arrival().unwrap().0, site.members[0].1.into());
    site.world.restart(1, Disk::Kept);
    go_by_load(&mut site, false);
    assert!(site.shares(20).iter().all(|&it| it > 25));
}

#[test]
fn a_backup_gets_nothing_however_loaded_the_last_other_member_is() {
    let mut site = lopsided(3);
    site.edit_member(1, |it| it.is_backup = true);
    site.edit_member(2, |it| it.weight = 0);
    for pause in [0, 100, 5_000] {
        site.wait(pause);
        assert_eq!(site.shares(10), [40, 0, 0]);
    }
    site.edit_member(0, |it| it.weight = 0);
    assert_eq!(site.shares(10), [0, 40, 0]);
}
