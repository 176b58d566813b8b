//! Two or more rebooted gateways that pass long lists of lost ports on to each other.

use std::{cell::Cell, rc::Rc};

use meshgate_model::{Revision, Revocations, Trust};
use meshgate_wire::tunnel::{Header, Kind as TunnelKind};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    stragglers::{many_after, naming, whole},
    witnesses::{ADDRESS, serve, tell},
    world::*,
};

const A: usize = HOSTS;
const B: usize = HOSTS + 1;
const C: usize = HOSTS + 2;
const OTHER: &str = "198.19.0.2";

fn news(revision: u64) -> Revocations {
    Revocations { revision: Revision(revision), released: Revision(5), ..Revocations::default() }
}

/// `ADDRESS` leads to a VM on host 0. All gateways have rebooted at revision 10, with no control plane.
fn rebooted(gateways: usize) -> World {
    let mut world = World::new();
    (2..gateways).for_each(|_| world.add_gateway());
    let (former, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(former, ADDRESS));
    world.gateways.iter_mut().for_each(|node| node.is_cut = true);
    tell(&mut world, 0..HOSTS, &news(12));
    world.store_down = true;
    world.network = Box::new(|_| (0, false));
    world.wait(2_000);
    (HOSTS..HOSTS + gateways).for_each(|it| reboot(&mut world, it, true));
    world
}

fn reboot(world: &mut World, agent: usize, keeps_note: bool) {
    let node = &mut world.gateways[agent - HOSTS];
    if keeps_note {
        node.restart(world.now)
    } else {
        node.restart_on_old_note(world.now)
    }
    node.gateway.set_trust(Trust::Saved);
    node.gateway.learn_revocations(&news(10));
}

/// Whether it asks for a further page: variant 6 of a witness's message, or 1004 of a gateway's.
fn asks_for_more(it: &Datagram) -> bool {
    if it.kind() != TunnelKind::Probe && it.kind() != TunnelKind::ProbeReply {
        return false;
    }
    let (header, payload) = it.open();
    if header.marks == Header::PEERING {
        let inner = meshgate_testkit::open(&payload, header.destination.port.into());
        return inner.is_some_and(|it| it.1.starts_with(&[0xe2, 0x3e]));
    }
    header.marks == Header::WITNESS && payload.first() == Some(&(6 << 3 | 2))
}

fn is_on(links: &[(usize, usize)], it: &Datagram) -> bool {
    links.contains(&(it.from, it.to)) || links.contains(&(it.to, it.from))
}

/// Only these links work. On the `slow` one, so many questions for a further page pass as the cell says.
fn connect(world: &mut World, links: &[(usize, usize)], slow: (usize, usize)) -> Rc<Cell<u32>> {
    let (links, budget) = (links.to_vec(), Rc::new(Cell::new(0_u32)));
    let left = budget.clone();
    world.network = Box::new(move |it| {
        let is_counted = (it.from, it.to) == slow && asks_for_more(it);
        let is_lost = is_counted && left.replace(left.get().saturating_sub(1)) == 0;
        (usize::from(is_on(&links, it) && !is_lost), false)
    });
    budget
}

fn all_serve(world: &World) -> bool {
    world.gateways.iter().all(|it| it.gateway.in_service())
}

/// B330. Gateway B forgets the list between two pages, and A reads on to the end of what it has told B itself.
#[test]
fn a_list_that_was_read_while_it_was_gone_is_read_again() {
    let mut world = rebooted(2);
    let others = (0..200).map(|n| whole(&format!("198.20.0.{n}"), 12 + n));
    tell(&mut world, [2], &naming(others.chain([whole(ADDRESS, 100)])));
    let links = [(0, A), (1, B), (A, B), (2, B)];
    connect(&mut world, &links, (A, B));
    assert_eq!(serve(&mut world, 2_000).len(), 0);
    reboot(&mut world, B, false);
    connect(&mut world, &links[..3], (A, B));
    serve(&mut world, 1_000);
    connect(&mut world, &links[..3], (A, B)).set(u32::MAX);
    serve(&mut world, 1_000);
    connect(&mut world, &links, (A, B)).set(u32::MAX);
    serve(&mut world, 3_000);
    assert_eq!(serve(&mut world, 2_000).len(), 0);
    assert!(all_serve(&world));
}

/// B330. B hears of an old loss while A is beyond that in B's list.
#[test]
fn so_is_one_that_has_gained_an_old_entry() {
    let mut world = rebooted(2);
    tell(&mut world, [1], &many_after(OTHER));
    tell(&mut world, [2], &naming([whole(ADDRESS, 12)]));
    let links = [(0, A), (1, B), (A, B), (2, B)];
    connect(&mut world, &links[..3], (A, B)).set(2);
    serve(&mut world, 2_000);
    let budget = connect(&mut world, &links, (A, B));
    serve(&mut world, 3_000);
    assert_eq!(world.gateways[1].gateway.withheld().count(), 1);
    budget.set(u32::MAX);
    assert_eq!(serve(&mut world, 2_000).len(), 0);
    assert!(all_serve(&world));
}

/// B331. A reaches only B, which waits for C's pages, or for those that C has yet to read.
#[test]
fn half_a_list_is_not_passed_on_as_whole_by_a_third_gateway() {
    for (slow, first) in [(B, C), (C, 2)].into_iter().flat_map(|it| [(it, ADDRESS), (it, OTHER)]) {
        let mut world = rebooted(3);
        tell(&mut world, [2], &many_after(first));
        let budget = connect(&mut world, &[(0, A), (A, B), (1, B), (B, C), (2, C)], slow);
        assert_eq!(serve(&mut world, 4_000).len(), 0, "{slow:?}");
        budget.set(u32::MAX);
        assert_eq!(serve(&mut world, 3_000).is_empty(), first == ADDRESS, "{slow:?}");
        assert!(all_serve(&world));
    }
}

/// Four in a row, of which each reaches only its neighbours, even by way of a host.
#[test]
fn nor_by_a_fourth() {
    let (mut world, last) = (rebooted(4), C + 1);
    tell(&mut world, [2], &many_after(ADDRESS));
    let links = [(0, A), (A, B), (1, B), (B, C), (3, C), (C, last), (2, last)];
    let budget = connect(&mut world, &links, (C, last));
    let served = serve(&mut world, 3_000);
    budget.set(u32::MAX);
    serve(&mut world, 1_000);
    assert_eq!(world.gateways[0].gateway.withheld().count(), 1);
    assert_eq!(served.len(), 0);
}

/// B332. Host 2 reboots between two pages. Its agent says that it knows nothing while it waits for a relay, and
/// what its log knows only after the config is in use.
#[test]
fn a_host_that_has_only_been_told_nothing_ends_no_list() {
    let mut world = rebooted(2);
    tell(&mut world, [2], &many_after(ADDRESS));
    let budget = connect(&mut world, &[(0, A), (1, B), (A, B), (2, B)], (B, 2));
    serve(&mut world, 2_000);
    world.hosts[2].restart_unconfirmed(world.now);
    tell(&mut world, [2], &Revocations::default());
    budget.set(u32::MAX);
    assert_eq!(serve(&mut world, 2_000).len(), 0);
    tell(&mut world, [2], &many_after(ADDRESS));
    assert_eq!(serve(&mut world, 2_000).len(), 0);
    assert!(all_serve(&world));
}

/// Lists grow, agents restart, and packets are lost, doubled and reordered. Once that ends, every gateway must be
/// in service, and must do without `ADDRESS` if and only if it was lost.
fn play(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let gateways = random.random_range(2..=4);
    let mut world = rebooted(gateways);
    let mut links = Vec::from_iter((0..gateways).map(|n| (n, HOSTS + n)));
    links.extend((1..gateways).map(|n| (HOSTS + n - 1, HOSTS + n)));
    // Otherwise the fourth is in a minority, and fences itself.
    links.extend((gateways == 4).then_some((1, HOSTS + 3)));
    links.extend(random.random_bool(0.5).then_some((HOSTS, HOSTS + gateways - 1)));
    for _ in 0..random.random_range(0..4) {
        links
            .push((random.random_range(0..HOSTS + gateways), random.random_range(A..A + gateways)));
    }
    let is_lost = random.random_bool(0.7);
    let mut lists = vec![Vec::new(); gateways];
    for (host, list) in lists.iter_mut().enumerate() {
        let count = [0, 10, 60, 200][random.random_range(0..4)];
        let lost = |n| whole(&format!("198.20.{host}.{n}"), random.random_range(11..200));
        list.extend((0..count).map(lost));
    }
    let witness = random.random_range(0..gateways);
    lists[witness].extend(is_lost.then(|| whole(ADDRESS, random.random_range(11..200))));
    (0..gateways).for_each(|host| tell(&mut world, [host], &naming(lists[host].clone())));
    for step in 0..random.random_range(1..12) {
        let (links, mut dice) = (links.clone(), SmallRng::seed_from_u64(random.random()));
        let loss = [0.0, 0.3, 0.7, 1.0][random.random_range(0..4)];
        world.network = Box::new(move |it| {
            let is_lost = dice.random_bool(if asks_for_more(it) { loss } else { loss / 3.0 });
            let copies = 1 + usize::from(dice.random_bool(0.1));
            (if is_on(&links, it) && !is_lost { copies } else { 0 }, dice.random())
        });
        serve(&mut world, random.random_range(20..600));
        let n = random.random_range(0..gateways);
        match random.random_range(0..4) {
            0 => reboot(&mut world, HOSTS + n, random.random()),
            1 => {
                world.hosts[n].restart_unconfirmed(world.now);
                tell(&mut world, [n], &Revocations { given_up: lists[n].clone(), ..news(12) });
            }
            2 => {
                let revision = 200 + step;
                let more = 0..random.random_range(1..60);
                lists[n].extend(more.map(|it| whole(&format!("198.20.{n}.{it}"), revision)));
                lists[n].extend((is_lost && n == witness).then(|| whole(ADDRESS, revision)));
                tell(&mut world, [n], &naming(lists[n].clone()));
            }
            _ => {}
        }
    }
    world.network = Box::new(move |it| (usize::from(is_on(&links, it)), false));
    serve(&mut world, 5_000);
    for _ in 0..25 {
        serve(&mut world, 20);
        for (n, node) in world.gateways.iter().enumerate() {
            assert!(node.gateway.in_service(), "seed {seed}: gateway {n} stays out");
            assert_eq!(node.gateway.withheld().count(), is_lost.into(), "seed {seed}: gateway {n}");
        }
    }
}

#[test]
fn gateways_agree_and_serve_after_any_faults_between_pages() {
    (84_000_000..84_000_030).for_each(play);
}

/// B331. B lacks pages of four gateways, and A reaches all but the last of those.
#[test]
fn nor_if_there_are_more_gateways_than_a_page_names() {
    let (mut world, last) = (rebooted(6), C + 3);
    tell(&mut world, [2], &many_after(ADDRESS));
    tell(&mut world, [3], &many_after(OTHER));
    let mut links = vec![(0, A), (1, B), (A, B), (B, last), (2, last)];
    links.extend((C..last).flat_map(|it| [(A, it), (B, it), (3, it)]));
    for is_slow in [true, false] {
        let links = links.clone();
        world.network = Box::new(move |it| {
            let is_lost = is_slow && it.from == B && asks_for_more(it);
            (usize::from(is_on(&links, it) && !is_lost), false)
        });
        assert_eq!(serve(&mut world, 5_000).len(), 0);
    }
    let first = &world.gateways[0].gateway;
    assert!(first.in_service() && first.withheld().count() == 1);
}

/// B390. Four gateways in a row or a ring, or up to seven in a full mesh, and perhaps one that is dead all along.
/// Every witness answers, but pages come slowly, so that a gateway is often seen in the middle of a list.
fn play_slowly(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let (is_ring, is_mesh, has_dead) = (seed % 3 == 1, seed % 3 == 2, random.random_bool(0.3));
    let gateways = if is_mesh { random.random_range(4..8) } else { 4 };
    let mut world = rebooted(gateways + usize::from(has_dead));
    let mut links = Vec::from_iter((0..gateways).map(|n| (n % HOSTS, A + n)));
    links.extend([(A, B), (B, C), (C, C + 1)]);
    links.extend(is_ring.then_some((A, C + 1)));
    links.extend((A..A + gateways).flat_map(|a| (A..a).map(move |b| (a, b))).filter(|_| is_mesh));
    tell(&mut world, [random.random_range(0..HOSTS)], &naming([whole(ADDRESS, 12)]));
    for host in 0..HOSTS {
        let count = [0, 60, 200][random.random_range(0..3)];
        let lost = |n| whole(&format!("198.20.{host}.{n}"), random.random_range(11..200));
        tell(&mut world, [host], &naming((0..count).map(lost)));
    }
    world.network = Box::new(move |it| {
        let is_lost = asks_for_more(it) && random.random_bool(0.5);
        (usize::from(is_on(&links, it) && !is_lost), false)
    });
    serve(&mut world, 20_000);
    // The ends of a row are in a minority, and so is half a ring beside a dead gateway.
    let may_fence = !is_mesh && (has_dead || !is_ring);
    for _ in 0..100 {
        serve(&mut world, 20);
        for (n, it) in world.gateways[..gateways].iter().map(|it| &it.gateway).enumerate() {
            let is_right = it.in_service() || may_fence && it.is_fenced();
            assert!(is_right, "seed {seed}: gateway {n} stays out");
            assert_eq!(it.withheld().count(), 1, "seed {seed}: gateway {n}");
        }
    }
}

#[test]
fn waits_do_not_go_round_a_ring_for_ever() {
    (84_100_000..84_100_006).for_each(play_slowly);
}

/// B390, B431. The last but one in a row lacks pages of the last, and then gets them.
#[test]
fn a_wait_reaches_the_end_of_a_long_row_and_lasts_until_the_list_does() {
    for gateways in [8, 12] {
        let (mut world, last) = (rebooted(gateways), A + gateways - 1);
        tell(&mut world, [2], &many_after(ADDRESS));
        let mut links = vec![(0, A), (1, B), (3, C), (2, last)];
        links.extend((A..last).map(|it| (it, it + 1)));
        let budget = connect(&mut world, &links, (last - 1, last));
        assert_eq!(serve(&mut world, 2_900).len(), 0, "{gateways}");
        budget.set(u32::MAX);
        assert_eq!(serve(&mut world, 3_000).len(), 0, "{gateways}");
        let first = &world.gateways[0].gateway;
        assert!(first.in_service() && first.withheld().count() == 1, "{gateways}");
    }
}
