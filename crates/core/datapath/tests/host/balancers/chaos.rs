//! Random histories of pool changes, restarts, moves and stale agents.

use rand::{prelude::*, rngs::StdRng};

use super::*;

fn disturb(site: &mut Site, rng: &mut StdRng) {
    let (host, gateway) = (rng.random_range(0..HOSTS), rng.random_range(0..2));
    let at = rng.random_range(0..site.members.len());
    let world = &mut site.world;
    match rng.random_range(0..7) {
        0 => site.add_member(),
        1 if at > 0 => site.edit_member(at, |it| it.weight = rng.random_range(0..4)),
        2 => world.restart(host, Disk::Kept),
        3 => world.gateways[gateway].restart_with_record(world.now),
        4 => world.gateways[gateway].is_cut ^= true,
        5 => world.cut(host, rng.random()),
        _ => {
            let vm = if rng.random() { site.client } else { site.members[at].1 };
            (0..HOSTS).for_each(|it| world.cut(it, false));
            if world.cloud.runs_on[&vm] != host {
                world.edit(|cloud| cloud.prepare(vm, host));
                world.wait(10);
                world.migrate(vm, host);
                world.send_rarp(vm);
                world.wait(10);
                world.edit(|cloud| cloud.bind(vm, host));
            }
        }
    }
    site.world.publish();
    site.world.wait(1_100);
}

/// The world fails the test if a segment reaches a second member, or is translated in a second way.
#[test]
fn a_tcp_connection_keeps_its_member_through_any_history() {
    for seed in 0..40 {
        let (mut site, mut rng) = (Site::new(seed % 2 == 0, 2), StdRng::seed_from_u64(seed));
        let mut open = Vec::new();
        for _ in 0..30 {
            disturb(&mut site, &mut rng);
            for (from, to) in site.callers() {
                open.extend(site.world.connect(from, to, TCP));
                site.world.wait(1_000);
            }
            for connection in open.choose_multiple(&mut rng, 3) {
                site.world.works(connection);
                site.world.wait(1_000);
            }
        }
        site.world.gateways.iter_mut().for_each(|it| it.is_cut = false);
        (0..HOSTS).for_each(|it| site.world.cut(it, false));
        site.world.wait(3_000);
        assert!(open.len() > 30, "seed {seed}: only {} connections", open.len());
        assert!(open.iter().all(|it| site.world.works(it)), "seed {seed}");
    }
}
