//! Rebooted gateways that read a long list of lost ports while things go wrong.

use meshgate_model::{GivenUp, Id, NatRange, Revision, TenantId, Trust};
use meshgate_testkit::expect_failure;
use meshgate_wire::tunnel::Header;

use crate::{
    stragglers::{many_after, naming, reboot_on_old_disks, whole},
    witnesses::{ADDRESS, TENANT, gateways_rebooted, isolate, serve, tell},
    world::*,
};

const ISLAND: &[usize] = &[0, 2, HOSTS, HOSTS + 1];
const OTHER: &str = "198.19.0.2";

/// Whether it asks host 2 for a further page. That is variant 6 of the message.
fn asks_for_more(it: &Datagram) -> bool {
    it.to == 2 && it.open().0.marks == Header::WITNESS && it.open().1.first() == Some(&(6 << 3 | 2))
}

/// Both gateways have had only the first page of host 2's list, whose oldest entry is for `first`.
fn after_one_page(first: &str) -> (World, Party) {
    let (mut world, owner) = gateways_rebooted(false, &[]);
    world.network = Box::new(|it| {
        let is_within = ISLAND.contains(&it.from) && ISLAND.contains(&it.to);
        (usize::from(is_within && !asks_for_more(it)), false)
    });
    tell(&mut world, [2], &many_after(first));
    assert_eq!(serve(&mut world, 2_000), []);
    (world, owner)
}

/// B240. The address is lost once more, so its entry moves to a page that has been read.
#[test]
fn an_entry_that_moves_while_the_list_is_read_is_not_missed() {
    for has_restarted in [false, true] {
        let (mut world, _) = after_one_page(ADDRESS);
        let later = (0..60).map(|n| whole(&format!("198.21.0.{n}"), 201 + n));
        tell(&mut world, [2], &naming(later.chain([whole(ADDRESS, 200)])));
        if has_restarted {
            reboot_on_old_disks(&mut world);
        }
        isolate(&mut world, ISLAND);
        assert_eq!(serve(&mut world, 3_000), [], "{has_restarted}");
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
    }
}

/// B240. Host 2's agent restarts, and answers before it has been told what its log knows.
#[test]
fn nor_is_the_rest_of_a_list_whose_witness_restarts() {
    let (mut world, _) = after_one_page(ADDRESS);
    world.hosts[2].restart_unconfirmed(world.now);
    isolate(&mut world, ISLAND);
    assert_eq!(serve(&mut world, 1_000), []);
    tell(&mut world, [2], &many_after(ADDRESS));
    assert_eq!(serve(&mut world, 3_000), []);
    assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
}

/// B240. The list overflows after its first 72 entries were read, and what replaces the oldest is of their revision.
#[test]
fn nor_is_one_that_a_full_list_replaces() {
    for tenant in [None, Some(TENANT)] {
        let (mut world, _) = gateways_rebooted(false, &[]);
        let mut questions = [0; 2];
        world.network = Box::new(move |it| {
            let is_late = asks_for_more(it) && {
                questions[it.from - HOSTS] += 1;
                questions[it.from - HOSTS] > 3
            };
            (usize::from(ISLAND.contains(&it.from) && ISLAND.contains(&it.to) && !is_late), false)
        });
        let lost = |address: &str, revision| GivenUp { tenant, ..whole(address, revision) };
        let some = |block, count, revision| {
            (0..count).map(move |n| lost(&format!("{block}.0.{}.{}", n / 256, n % 256), revision))
        };
        tell(
            &mut world,
            [2],
            &naming(some(1, 100, 11).chain([lost(ADDRESS, 11)]).chain(some(250, 100, 11))),
        );
        assert_eq!(serve(&mut world, 2_000), []);
        tell(&mut world, [2], &naming(some(251, 3_000, 11).chain(some(252, 1_050, 12))));
        isolate(&mut world, ISLAND);
        assert_eq!(serve(&mut world, 2_000), [], "{tenant:?}");
    }
}

/// A tenant loses a page's worth of ports in every 20 ms.
#[test]
fn a_list_that_keeps_growing_keeps_no_gateway_out() {
    let (mut world, owner) = after_one_page(OTHER);
    isolate(&mut world, ISLAND);
    let mut served = Vec::new();
    for step in 0..100 {
        let more = (0..25).map(|n| whole(&format!("198.21.{step}.{n}"), 200 + 25 * step + n));
        tell(&mut world, [2], &naming(more));
        served.push(serve(&mut world, 20).contains(&owner));
    }
    assert!(served[60..].iter().all(|&it| it), "{served:?}");
}

/// Gateway 1 reaches host 2, but hears only its first page for as long as it `is_stuck`.
fn by_way_of_gateway_1(is_stuck: bool, also: &'static [usize]) -> Network {
    Box::new(move |it| {
        let is_within = |island: &[usize]| island.contains(&it.from) && island.contains(&it.to);
        let passes = is_within(&[0, HOSTS, HOSTS + 1])
            || is_within(&[2, HOSTS + 1]) && !(is_stuck && asks_for_more(it));
        (usize::from(passes || is_within(also)), false)
    })
}

/// B241.
#[test]
fn a_gateway_waits_for_the_pages_that_another_has_yet_to_read() {
    for first in [ADDRESS, OTHER] {
        let (mut world, owner) = gateways_rebooted(false, &[]);
        world.network = by_way_of_gateway_1(true, &[]);
        tell(&mut world, [2], &many_after(first));
        assert_eq!(serve(&mut world, 3_000), []);
        world.network = by_way_of_gateway_1(false, &[]);
        assert_eq!(serve(&mut world, 2_000).contains(&owner), first == OTHER);
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
    }
}

#[test]
fn but_not_if_it_has_read_them_itself() {
    let (mut world, owner) = gateways_rebooted(false, &[]);
    world.network = by_way_of_gateway_1(true, &[2, HOSTS]);
    tell(&mut world, [2], &many_after(OTHER));
    serve(&mut world, 2_000);
    assert!((0..20).all(|_| serve(&mut world, 100).contains(&owner)));
}

/// Gateway 1 is then confirmed, and sends no more first pages.
#[test]
fn nor_once_the_other_has_a_relay() {
    let (mut world, _) = gateways_rebooted(false, &[]);
    world.network = by_way_of_gateway_1(true, &[]);
    tell(&mut world, [2], &many_after(OTHER));
    serve(&mut world, 3_000);
    world.gateways[1].gateway.set_trust(Trust::Confirmed);
    for _ in 0..10 {
        let gateway = &mut world.gateways[1].gateway;
        gateway.heard_relay(Default::default(), world.now);
        gateway.confirm_config(Default::default(), world.now);
        serve(&mut world, 100);
    }
    assert!(world.gateways[0].gateway.in_service());
}

/// None of the list concerns `ADDRESS`, but the gateways cannot know that.
#[test]
fn nor_for_a_witness_that_dies_between_two_pages() {
    let (mut world, owner) = after_one_page(OTHER);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    let served = serve(&mut world, 10_000);
    expect_failure("B152", || assert!(served.contains(&owner)));
}

/// Whether `ADDRESS` is served after 5,000 losses by so many other tenants.
fn is_served_after_losses_of(tenants: u64) -> bool {
    let (mut world, owner) = gateways_rebooted(false, ISLAND);
    let lost = |n| {
        let port = 1_000 + 2 * n as u16;
        let it = GivenUp::ports(Revision(11 + n), OTHER.parse().unwrap(), (port, port));
        it.by(TenantId(100 + n % tenants))
    };
    tell(&mut world, [2], &naming((0..5_000).map(lost)));
    serve(&mut world, 2_000).contains(&owner)
}

/// B242.
#[test]
fn tenants_that_lose_very_many_ports_take_no_address_from_another() {
    assert!(is_served_after_losses_of(1) && is_served_after_losses_of(4_000));
}

#[test]
fn even_if_they_are_over_4096() {
    let is_served = is_served_after_losses_of(5_000);
    expect_failure("B152", || assert!(is_served));
}

/// B243. The VM has lost one of its two ranges on an address, and its connection is on the other.
#[test]
fn fragments_pass_on_the_range_that_a_vm_has_kept() {
    let mut world = World::new();
    let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.7"));
    let open = world.connect(vm, SERVER, UDP).unwrap();
    let kept = world.cloud.detail(vm).ranges[0];
    let lost = NatRange { id: Id(1), first: kept.first - 64, last: kept.first - 1, ..kept };
    let named = GivenUp::ports(Revision(11), lost.address, (lost.first, lost.last));
    world.edit(|cloud| cloud.detail(vm).ranges.insert(0, lost));
    tell(&mut world, [1], &naming([named]));
    reboot_on_old_disks(&mut world);
    serve(&mut world, 1_500);
    assert_eq!(world.gateways[1].gateway.withheld().count(), 1);
    assert!(world.works(&open));
    for (from, packet) in [(open.client, open.request), (open.server, open.response)] {
        world.arrived.clear();
        let pieces = Packet { may_split: true, data: vec![1; 100], ..packet }.pieces(64);
        pieces.iter().for_each(|piece| world.inject(from, piece));
        world.settle();
        assert_eq!(world.arrived.len(), 2, "{from:?}");
    }
}

/// The simulator sends no fragments, and could not tell whose a later one is.
#[test]
fn but_none_on_an_address_that_it_has_lost() {
    let (mut world, _) = gateways_rebooted(false, ISLAND);
    tell(&mut world, [2], &naming([whole(ADDRESS, 11)]));
    serve(&mut world, 1_500);
    let packet = world.packet(Party::Outside, &format!("{ADDRESS}:7"), Kind::Udp);
    let pieces = Packet { may_split: true, data: vec![1; 100], ..packet }.pieces(64);
    let gateway = &mut world.gateways[1];
    assert!(gateway.gateway.in_service() && gateway.outputs.0.is_empty());
    gateway.take_from_outside(&pieces[1], world.now);
    assert!(gateway.outputs.0.is_empty());
}

/// The VM loses its range on a shared address between two fragments of a reply.
#[test]
fn nor_on_a_range_that_it_has_lost_since_the_first_fragment() {
    for is_lost in [false, true] {
        let mut world = World::new();
        let (vm, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.7"));
        let open = world.connect(vm, SERVER, UDP).unwrap();
        let own = world.cloud.detail(vm).ranges[0];
        let next = NatRange { id: Id(1), first: own.first - 64, last: own.first - 1, ..own };
        world.edit(|cloud| cloud.detail(neighbour).ranges.push(next));
        let pieces = Packet { may_split: true, data: vec![1; 100], ..open.response }.pieces(64);
        let passes = |world: &mut World, piece: &[u8]| {
            let gateway = &mut world.gateways[0];
            gateway.take_from_outside(piece, world.now);
            !std::mem::take(&mut gateway.outputs.0).is_empty()
        };
        assert!(passes(&mut world, &pieces[0]));
        if is_lost {
            world.edit(|cloud| cloud.detail(vm).ranges.clear());
        }
        assert_eq!(passes(&mut world, &pieces[1]), !is_lost);
    }
}
