//! Gateways that have missed a restore or a release, and those that must allow for them.

use std::time::Duration;

use meshgate_model::{
    Epoch, GivenUp, HostRole, Id, Object, RetiredName, Revision, Revocations, TenantId, Trust,
    Version,
};
use meshgate_testkit::agent_record;
use meshgate_wire::{
    admin::{TraceEntry, TraceOutcome, TraceQuery},
    tunnel::Header,
};

use crate::{
    witnesses::{
        ADDRESS, TENANT, forge_objections, gateways_rebooted, isolate, revoked_at, rotate, serve,
        tell, version,
    },
    world::*,
};

const RESTORED: Revision = Revision::new(Epoch(1), 0);
const ALL: &[usize] = &[0, 1, 2, 3, HOSTS, HOSTS + 1];

fn news(revision: Revision, released: Revision) -> Revocations {
    Revocations { revision, released, ..Revocations::default() }
}

/// `ADDRESS` leads to a VM on host 0. That host and gateway 0 then hear no relay.
fn cloud() -> (World, Party) {
    let mut world = World::new();
    let (later, ..) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"), world.vm(2, "10.0.0.7"));
    world.edit(|cloud| cloud.float(later, ADDRESS));
    tell(&mut world, HOSTS..HOSTS + 2, &Revocations::default());
    world.gateways[0].is_cut = true;
    world.cut(0, true);
    (world, later.into())
}

/// Serves while gateway 1 hears a relay that is current.
fn serve_with_relay(world: &mut World, millis: u64) -> Vec<Party> {
    let step = |_| {
        world.gateways[1].gateway.heard_relay(Default::default(), world.now);
        serve(world, 200)
    };
    (0..millis / 200).flat_map(step).collect()
}

/// Gives `ADDRESS` back to the other tenant's VM. A `wiped` store does not know gateway 0.
fn restore(world: &mut World, is_wiped: bool) -> Party {
    world.gateways[1].gateway.heard_relay(Default::default(), world.now);
    let former = world.edit(|cloud| {
        cloud.tenants.values_mut().for_each(|(version, _)| *version = Version::new(Epoch(1), 1));
        let later = *cloud.runs_on.iter().find(|(_, host)| **host == 0).unwrap().0;
        cloud.detail(later).floating.clear();
        let former = cloud.boot(1, 1, "10.0.0.5");
        cloud.float(former, ADDRESS);
        if is_wiped {
            cloud.objects(TenantId::FLEET).remove(&Id(host_ref(HOSTS).id.0));
        }
        former
    });
    tell(world, [HOSTS + 1], &news(RESTORED, RESTORED));
    former.into()
}

#[test]
fn a_gateway_that_hears_no_relay_stops_when_another_has_a_restore_and_a_restart_changes_nothing() {
    let (mut world, later) = cloud();
    restore(&mut world, false);
    serve(&mut world, 400);
    assert!(!serve(&mut world, 1_000).contains(&later));
    isolate(&mut world, &[0, HOSTS]);
    world.gateways[0].restart(world.now);
    tell(&mut world, [HOSTS], &Revocations::default());
    assert!(!serve(&mut world, 1_000).contains(&later));
}

#[test]
fn a_restart_does_not_begin_a_cut_off_gateways_hold_down_again() {
    let (mut world, later) = cloud();
    isolate(&mut world, &[0, HOSTS]);
    for _ in 0..7 {
        serve(&mut world, 1_000);
        world.gateways[0].restart(world.now);
    }
    assert_eq!(serve(&mut world, 1_000), []);
    isolate(&mut world, ALL);
    assert!(serve(&mut world, 500).contains(&later) && world.gateways[0].gateway.in_service());
}

#[test]
fn an_address_rests_until_a_gateway_that_the_restore_has_forgotten_is_accounted_for() {
    for end in ["told", "enrolled", "enrolled and retired in one update"] {
        let (mut world, _) = cloud();
        let fleet = world.cloud.tenants[&TenantId::FLEET].1.clone();
        world.network = Box::new(|it| {
            (usize::from([0, HOSTS].contains(&it.from) == [0, HOSTS].contains(&it.to)), false)
        });
        let former = restore(&mut world, true);
        for _ in 0..2 {
            world.gateways[1].gateway.set_rested_epoch(Epoch(1));
            assert!(!serve_with_relay(&mut world, 2_000).contains(&former));
            assert!(world.gateways[1].gateway.forgotten_gateways().eq(["agent-4"]));
            world.gateways[1].restart(world.now);
        }
        isolate(&mut world, ALL);
        if end == "told" {
            tell(&mut world, [HOSTS], &news(Revision::ZERO, RESTORED));
        } else if end != "enrolled" {
            let retired =
                RetiredName { name: "agent-4".into(), times: 1, unknown: Default::default() };
            let retired = Object::RetiredName(retired);
            world.edit(|cloud| cloud.objects(TenantId::FLEET).insert(Id(999), retired));
        } else {
            world.gateways[0].is_cut = false;
            world.edit(|cloud| *cloud.objects(TenantId::FLEET) = fleet);
        }
        assert!(serve_with_relay(&mut world, 1_000).contains(&former), "{end}");
        assert_eq!(world.gateways[1].gateway.forgotten_gateways().count(), 0);
    }
}

/// A third gateway is cut off, and the restore forgets it. The first then starts on an empty disk.
#[test]
fn a_gateway_with_an_empty_disk_hears_of_a_forgotten_one_from_the_others() {
    for is_forgotten in [true, false] {
        let (mut world, _) = cloud();
        isolate(&mut world, ALL);
        let (id, third) = agent_record("third", HostRole::Gateway, host_ref(HOSTS + 2));
        if is_forgotten {
            world.edit(|cloud| cloud.objects(TenantId::FLEET).insert(id, third));
        }
        world.cloud.objects(TenantId::FLEET).remove(&id);
        let former = restore(&mut world, false);
        world.gateways[0].reinstall(Duration::from_secs(1), &world.cloud, world.now);
        let carries = |world: &mut World, millis| {
            world.gateways[0].gateway.set_rested_epoch(Epoch(1));
            serve_with_relay(world, millis).contains(&former)
        };
        assert_eq!(carries(&mut world, 400), !is_forgotten);
        assert_eq!(world.gateways[0].gateway.in_service(), !is_forgotten);
        assert_eq!(carries(&mut world, 3_000), !is_forgotten);
        let retired = RetiredName { name: "third".into(), times: 1, unknown: Default::default() };
        world.edit(|cloud| cloud.objects(TenantId::FLEET).insert(id, Object::RetiredName(retired)));
        assert!(carries(&mut world, 2_000) && world.gateways[0].gateway.in_service());
    }
}

/// The world's hold-down is nothing, so any release is older than that.
#[test]
fn an_address_rests_although_it_was_released_long_ago_if_a_gateway_has_missed_that() {
    let (mut world, later) = cloud();
    isolate(&mut world, &[1, 2, HOSTS + 1]);
    serve_with_relay(&mut world, 1_000);
    let Party::Vm(later) = later else { unreachable!() };
    world.edit(|cloud| cloud.detail(later).floating.clear());
    serve_with_relay(&mut world, 3_000);
    let former = restore(&mut world, false);
    assert!(!serve_with_relay(&mut world, 1_000).contains(&former));
    isolate(&mut world, ALL);
    world.gateways[0].is_cut = false;
    world.publish();
    assert!(serve_with_relay(&mut world, 1_000).contains(&former));
}

#[test]
fn a_veto_outlasts_a_restart_and_its_witness() {
    let (mut world, _) = gateways_rebooted(true, &[0, 1, HOSTS, HOSTS + 1]);
    serve(&mut world, 2_000);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    reboot_on_old_disks(&mut world);
    assert_eq!(serve(&mut world, 3_000), []);
}

pub fn reboot_on_old_disks(world: &mut World) {
    for node in &mut world.gateways {
        node.restart(world.now);
        node.gateway.set_trust(Trust::Saved);
        node.gateway.learn_revocations(&news(Revision(10), Revision(5)));
    }
}

#[test]
fn the_former_tenants_host_learns_of_a_release_from_the_gateways_and_vetoes_their_old_disks() {
    let (mut world, _) = cloud();
    world.gateways[1].is_cut = true;
    tell(&mut world, [0], &news(Revision(10), Revision::ZERO));
    tell(&mut world, HOSTS..HOSTS + 2, &news(Revision(30), Revision(20)));
    serve(&mut world, 2_000);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    reboot_on_old_disks(&mut world);
    assert_eq!(serve(&mut world, 3_000), []);
}

/// The gateways have said that revision 30 is on their disks, so the address may change hands. Host 1 has its
/// release. All then lose their relays, before the store has recorded that as `released`. They reboot after `millis`.
/// A relay that has started since says only that it cannot name the address.
fn serves_after_being_cut_off_for(millis: u64, said: impl Fn(Version) -> Option<GivenUp>) -> bool {
    let (mut world, Party::Vm(former)) = cloud() else { unreachable!() };
    world.gateways[1].is_cut = true;
    tell(&mut world, [0], &news(Revision(10), Revision::ZERO));
    world.edit(|cloud| cloud.detail(former).floating.clear());
    let revoked = revoked_at(version(&world));
    tell(&mut world, [1], &revoked);
    if let Some(said) = said(version(&world)) {
        tell(&mut world, [1], &naming([said]));
    }
    tell(&mut world, [1, HOSTS, HOSTS + 1], &news(Revision(30), Revision::ZERO));
    world.cut(1, true);
    for _ in 0..millis / 20 {
        world.wait(20);
        for node in &mut world.gateways {
            node.gateway.on_timer(world.now, &mut node.outputs);
            node.gateway.findings(Revision(30), world.now);
        }
        world.settle();
    }
    isolate(&mut world, &[0, 1, HOSTS, HOSTS + 1]);
    reboot_on_old_disks(&mut world);
    !serve(&mut world, 3_000).is_empty()
}

#[test]
fn gateways_without_a_relay_tell_hosts_what_their_disks_have_had() {
    assert!(!serves_after_being_cut_off_for(3_000, |_| None));
}

#[test]
fn a_host_that_has_the_release_vetoes_old_disks_although_nobody_has_told_it_that() {
    assert!(!serves_after_being_cut_off_for(0, |_| Some(whole(ADDRESS, 20))));
}

#[test]
fn and_so_does_one_whose_relay_has_not_named_the_address() {
    let unseen = |version| Some(GivenUp::unseen(Revision(30), TENANT, version));
    assert!(!serves_after_being_cut_off_for(0, unseen));
}

pub fn whole(address: &str, revision: u64) -> GivenUp {
    GivenUp::ports(Revision(revision), address.parse().unwrap(), (0, u16::MAX))
}

pub fn naming(all: impl IntoIterator<Item = GivenUp>) -> Revocations {
    Revocations { given_up: all.into_iter().collect(), ..Revocations::default() }
}

fn given_up(address: &str, revision: u64) -> Revocations {
    naming([whole(address, revision)])
}

/// B152.
#[test]
fn that_takes_nothing_from_other_tenants_nor_from_a_disk_that_has_the_version() {
    for (tenant, ahead, is_served) in
        [(TENANT, 1, false), (TENANT, 0, true), (TenantId(2), 1, true)]
    {
        let (mut world, owner) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
        let version = Version(version(&world).0 + ahead);
        tell(&mut world, [2], &naming([GivenUp::unseen(Revision(12), tenant, version)]));
        assert_eq!(serve(&mut world, 1_500).contains(&owner), is_served, "{tenant} {ahead}");
    }
}

/// Its relay has started since a change that took nothing away, and cannot tell.
#[test]
fn nor_from_an_intact_disk_that_lacks_only_harmless_changes() {
    let (mut world, owner) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
    world.vm(2, "10.0.0.7");
    let unseen = GivenUp::unseen(Revision(12), TENANT, version(&world));
    tell(&mut world, [2], &naming([unseen]));
    let served = serve(&mut world, 1_500);
    meshgate_testkit::expect_failure("B152", || assert!(served.contains(&owner)));
}

/// B150. Two VMs share the router's address.
#[test]
fn rebooted_gateways_do_without_only_the_nat_ports_that_a_vm_has_lost() {
    let mut world = World::new();
    let vms = [world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"), world.vm(1, "10.0.0.7")];
    let lost = world.cloud.detail(vms[0]).ranges.clone();
    world.edit(|cloud| {
        for (own, other) in cloud.detail(vms[1]).ranges.iter_mut().zip(&lost) {
            (own.address, own.first, own.last) = (other.address, other.last + 1, other.last + 64);
        }
    });
    let open = vms.map(|vm| world.connect(vm, SERVER, UDP).unwrap());
    let lost = lost.iter().map(|it| GivenUp::ports(Revision(11), it.address, (it.first, it.last)));
    tell(&mut world, [1], &naming(lost));
    reboot_on_old_disks(&mut world);
    serve(&mut world, 1_500);
    assert!(world.is_dead(&open[0]) && world.works(&open[1]) && world.works(&open[2]));
}

/// `ADDRESS`, or else another, and then a hundred more.
pub fn many_after(first: &str) -> Revocations {
    naming((0..100).map(|n| whole(&format!("198.20.0.{n}"), 12 + n)).chain([whole(first, 11)]))
}

/// B151. The second network loses every fifth packet of the host that knows.
#[test]
fn they_read_all_that_a_host_can_name_before_they_serve() {
    for (first, is_lossy) in
        [ADDRESS, "198.19.0.2"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, owner) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
        let mut sent = 0;
        world.network = Box::new(move |it| {
            sent += usize::from(it.from == 2);
            (usize::from(!(is_lossy && it.from == 2 && sent % 5 == 0)), false)
        });
        tell(&mut world, [2], &many_after(first));
        assert_eq!(serve(&mut world, 2_000).contains(&owner), first != ADDRESS, "{is_lossy}");
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
    }
}

/// B151. The gateways' questions for more never reach host 2. They are variant 6 of the message.
#[test]
fn and_stay_out_while_it_has_more_to_name() {
    let (mut world, _) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
    world.network = Box::new(|it| {
        let is_for_more = it.to == 2
            && it.open().0.marks == Header::WITNESS
            && it.open().1.first() == Some(&(6 << 3 | 2));
        (usize::from(!is_for_more), false)
    });
    tell(&mut world, [2], &many_after(ADDRESS));
    assert_eq!(serve(&mut world, 2_000), []);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    reboot_on_old_disks(&mut world);
    assert_eq!(serve(&mut world, 2_000), []);
    isolate(&mut world, ALL);
    assert_eq!(serve(&mut world, 1_000), []);
    assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
}

/// B153. Gateway 0 does not reach host 2, and may reach the other gateway only by way of host 0.
#[test]
fn a_gateway_passes_on_what_a_host_has_named() {
    for (first, is_direct) in
        [ADDRESS, "198.19.0.2"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, owner) = gateways_rebooted(false, &[]);
        world.network = Box::new(move |it| {
            let is_within = |island: &[usize]| island.contains(&it.from) && island.contains(&it.to);
            let passes =
                is_within(&[0, HOSTS]) || is_within(&[0, 2, HOSTS + 1]) && it.from + it.to != 2;
            (usize::from(passes || is_direct && is_within(&[HOSTS, HOSTS + 1])), false)
        });
        tell(&mut world, [2], &many_after(first));
        assert_eq!(serve(&mut world, 3_000).contains(&owner), first != ADDRESS, "{is_direct}");
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
    }
}

/// B154. A relay that is itself behind brings the address, after its only witness has gone.
#[test]
fn a_gateway_keeps_what_is_named_before_its_config_has_it() {
    let (mut world, former) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
    let Party::Vm(former) = former else { unreachable!() };
    let named = "198.19.0.2".parse().unwrap();
    tell(&mut world, [2], &given_up("198.19.0.2", 20));
    serve(&mut world, 1_500);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    world.edit(|cloud| cloud.float(former, "198.19.0.2"));
    for node in &mut world.gateways {
        node.is_cut = false;
        node.sync(&world.cloud, world.now);
        assert_eq!(Vec::from_iter(node.gateway.withheld()), [(named, (0, u16::MAX))]);
    }
}

/// Their disks are at revision 10, and do not list host 2.
#[test]
fn rebooted_gateways_do_without_only_the_addresses_whose_release_they_lack() {
    for (address, revision, is_served) in
        [(ADDRESS, 11, false), (ADDRESS, 10, true), ("198.19.0.2", 11, true)]
    {
        let (mut world, owner) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
        tell(&mut world, [2], &given_up(address, revision));
        assert_eq!(serve(&mut world, 1_500).contains(&owner), is_served, "{address} {revision}");
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
        let packet = world.packet(owner, "203.0.113.9:7", Kind::Udp);
        world.inject(owner, &packet.bytes());
        world.wait(100);
        assert_eq!(world.arrival().is_some(), is_served, "{address} {revision}");
        tell(&mut world, HOSTS..HOSTS + 2, &news(Revision(11), Revision(5)));
        assert!(serve(&mut world, 200).contains(&owner));
    }
}

/// Both gateways have rebooted, and host 2 has told them that `ADDRESS` was given up.
fn gateways_without_the_address() -> World {
    let (mut world, _) = gateways_rebooted(false, &[0, 2, HOSTS, HOSTS + 1]);
    tell(&mut world, [2], &given_up(ADDRESS, 11));
    assert_eq!(serve(&mut world, 1_500), []);
    world
}

/// B131.
#[test]
fn a_trace_shows_that_a_gateway_does_without_an_address() {
    let query = TraceQuery {
        entry: TraceEntry::Outside,
        protocol: 17,
        source: "203.0.113.9".parse().ok(),
        source_port: 9,
        destination: ADDRESS.parse().unwrap(),
        destination_port: 7,
    };
    let trace = gateways_without_the_address().gateways[0].gateway.trace(&query);
    assert_eq!(trace.outcome, TraceOutcome::Dropped { reason: "outdated".into() });
}

/// B132. Host 2 is gone by then.
#[test]
fn a_gateway_still_does_without_an_address_after_a_restart() {
    let mut world = gateways_without_the_address();
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    for _ in 0..2 {
        reboot_on_old_disks(&mut world);
        assert_eq!(serve(&mut world, 3_000), []);
        assert!(world.gateways.iter().all(|it| it.gateway.in_service()));
    }
    tell(&mut world, HOSTS..HOSTS + 2, &news(Revision(11), Revision(5)));
    assert_ne!(serve(&mut world, 200), []);
}

#[test]
fn a_stolen_host_takes_no_address_from_a_gateway_that_is_confirmed() {
    for (trust, withheld) in [(Trust::Confirmed, 0), (Trust::Vouched, 1)] {
        let (mut world, _) = cloud();
        world.gateways[0].gateway.set_trust(trust);
        tell(&mut world, [0], &given_up(ADDRESS, u64::MAX));
        (0..30).for_each(|_| world.wait(100));
        assert_eq!(world.gateways[0].gateway.withheld().count(), withheld);
    }
}

#[test]
fn and_so_it_does_after_its_agent_has_restarted() {
    let (mut world, _) = cloud();
    world.gateways[1].is_cut = true;
    tell(&mut world, [0], &news(Revision(10), Revision::ZERO));
    tell(&mut world, HOSTS..HOSTS + 2, &news(Revision(30), Revision(20)));
    serve(&mut world, 2_000);
    isolate(&mut world, &[0, HOSTS, HOSTS + 1]);
    world.hosts[0].restart_unconfirmed(world.now);
    tell(&mut world, [0], &news(Revision(10), Revision::ZERO));
    reboot_on_old_disks(&mut world);
    assert_eq!(serve(&mut world, 3_000), []);
}

#[test]
fn a_gateway_passes_a_veto_on_to_one_that_does_not_reach_the_witness() {
    let (mut world, _) = gateways_rebooted(true, &[]);
    world.network = Box::new(|it| {
        let is_within = |island: &[usize]| island.contains(&it.from) && island.contains(&it.to);
        (usize::from(is_within(&[0, HOSTS, HOSTS + 1]) || is_within(&[1, HOSTS + 1])), false)
    });
    assert_eq!(serve(&mut world, 3_000), []);
}

/// Gateway 0 reaches only hosts, of which all but the first have their relay.
#[test]
fn a_cut_off_gateway_stops_when_a_host_proves_a_restore() {
    for (is_restored, has_rotated, is_alone) in
        [(true, false, false), (true, true, false), (true, false, true), (false, true, false)]
    {
        let (mut world, later) = cloud();
        if is_alone {
            world.gateways[0].is_cut = false;
            let other = Id(host_ref(HOSTS + 1).id.0);
            world.edit(|cloud| cloud.objects(TenantId::FLEET).remove(&other));
            world.gateways[0].is_cut = true;
        }
        isolate(&mut world, &[0, 1, 2, 3, HOSTS]);
        assert!(serve(&mut world, 2_000).contains(&later));
        if is_restored {
            restore(&mut world, false);
        }
        if has_rotated {
            rotate(&mut world);
        }
        serve(&mut world, 600);
        assert_eq!(serve(&mut world, 1_000).contains(&later), !is_restored, "{is_alone}");
    }
}

/// B230. Host 1 has not got the second restore, and neither the store nor a relay knows of the first.
#[test]
fn so_does_a_current_one_when_a_host_proves_an_epoch_that_it_has_skipped() {
    for (is_missed, has_rotated) in [(false, false), (true, false), (true, true)] {
        let (mut world, later) = cloud();
        let begin = |world: &mut World, epoch| {
            let version = Version::new(Epoch(epoch), 1);
            world.edit(|cloud| cloud.tenants.values_mut().for_each(|it| it.0 = version));
        };
        for node in &mut world.gateways {
            node.is_cut = false;
            node.reinstall(Duration::from_secs(60), &world.cloud, world.now);
            node.is_cut = true;
        }
        tell(&mut world, HOSTS..HOSTS + 2, &Revocations::default());
        let fleet = world.cloud.tenants[&TenantId::FLEET].1.clone();
        if is_missed {
            begin(&mut world, 5);
        }
        if has_rotated {
            rotate(&mut world);
        }
        world.cut(1, true);
        world.cloud.tenants.get_mut(&TenantId::FLEET).unwrap().1 = fleet;
        for node in &mut world.gateways {
            node.is_cut = false;
            node.gateway.heard_relay(Duration::ZERO, world.now);
        }
        world.hosts[0].is_cut = false;
        begin(&mut world, 9);
        let mut serve_current = |_| {
            let now = world.now;
            world.gateways.iter_mut().for_each(|it| it.gateway.heard_relay(Duration::ZERO, now));
            serve(&mut world, 200).contains(&later)
        };
        let served = Vec::from_iter((0..5).map(&mut serve_current));
        assert_eq!(served[2..], [!is_missed; 3], "{is_missed} {has_rotated}");
    }
}

/// B320. Nothing is written in epoch 5, so no receipt names it. Its backup alone gives `ADDRESS` to another tenant,
/// and knows only gateway 1, which has an empty disk then and is dead by epoch 9. All hosts take that at once.
#[test]
fn and_when_the_hosts_have_taken_the_next_epoch_too() {
    for (is_missed, do_hosts_restart) in [(false, false), (true, false), (true, true)] {
        let (mut world, later) = cloud();
        let begin = |world: &mut World, epoch| {
            let version = Version::new(Epoch(epoch), 1);
            world.edit(|cloud| cloud.tenants.values_mut().for_each(|it| it.0 = version));
        };
        let (gateway_0, gateway_1) = (Id(host_ref(HOSTS).id.0), Id(host_ref(HOSTS + 1).id.0));
        world.gateways[0].is_cut = false;
        world.gateways[0].reinstall(Duration::from_secs(60), &world.cloud, world.now);
        world.gateways[0].is_cut = true;
        tell(&mut world, [HOSTS], &Revocations::default());
        let second_backup = world.cloud.clone();
        if is_missed {
            isolate(&mut world, &[1, 2, 3, HOSTS + 1]);
            let Party::Vm(vm) = later else { unreachable!() };
            world.cloud.detail(vm).floating.clear();
            let former = world.cloud.boot(1, 1, "10.0.0.5");
            world.cloud.float(former, ADDRESS);
            world.cloud.objects(TenantId::FLEET).remove(&gateway_0);
            begin(&mut world, 5);
            world.gateways[1].reinstall(Duration::from_secs(1), &world.cloud, world.now);
            assert!(serve_with_relay(&mut world, 4_000).contains(&former.into()));
        }
        world.cloud = second_backup;
        world.cloud.objects(TenantId::FLEET).remove(&gateway_1);
        (world.gateways[1].is_dead, world.gateways[1].is_cut) = (true, true);
        (world.gateways[0].is_cut, world.hosts[0].is_cut) = (false, false);
        world.gateways[0].gateway.heard_relay(Duration::ZERO, world.now);
        isolate(&mut world, ALL);
        begin(&mut world, 9);
        world.edit(|cloud| cloud.tenants.values_mut().for_each(|it| it.0.0 += 1));
        if do_hosts_restart {
            world.hosts[1..].iter_mut().for_each(|it| it.restart_after_checkpoint(world.now));
            world.publish();
        }
        let mut serve_current = |_| {
            world.gateways[0].gateway.heard_relay(Duration::ZERO, world.now);
            serve(&mut world, 200).contains(&later)
        };
        let served = Vec::from_iter((0..10).map(&mut serve_current));
        assert_eq!(served[..4], [false; 4], "a floating IP waits for the silent gateway");
        assert_eq!(served[4..], [!is_missed; 6], "{is_missed} {do_hosts_restart}");
    }
}

#[test]
fn but_not_on_a_hosts_bare_word_or_a_false_signature() {
    let (mut world, later) = cloud();
    isolate(&mut world, &[0, 1, 2, 3, HOSTS]);
    tell(&mut world, 1..HOSTS, &news(RESTORED, RESTORED));
    for _ in 0..20 {
        world.capture.clear();
        serve(&mut world, 100);
        (1..HOSTS).for_each(|host| forge_objections(&mut world, HOSTS, host));
    }
    assert!(serve(&mut world, 100).contains(&later));
}

/// Host 1 is stolen. Ahead of each true answer of host 2 it sends false ones to the questions that it was asked.
#[test]
fn a_thief_does_not_crowd_out_the_proof() {
    for is_restored in [false, true] {
        let (mut world, later) = cloud();
        isolate(&mut world, &[0, HOSTS]);
        serve(&mut world, 1_500);
        if is_restored {
            restore(&mut world, false);
        }
        let mut forged = Vec::new();
        for _ in 0..10 {
            world.capture.clear();
            serve(&mut world, 100);
            let is_question = |it: &&Datagram| it.from == HOSTS && it.bytes.len() > 88;
            for question in Vec::from_iter(world.capture.iter().filter(is_question).cloned()) {
                if question.to == 1 {
                    forged.push([b"M\xc7W1", &question.bytes[80..88], &[0xff; 84][..]].concat());
                } else if question.to == 2 && !forged.is_empty() {
                    for bytes in (0..20).flat_map(|_| forged.clone()) {
                        world.receive(Datagram { from: 1, to: HOSTS, bytes });
                    }
                    isolate(&mut world, &[0, 2, HOSTS]);
                    world.receive(question);
                    world.settle();
                    isolate(&mut world, &[0, HOSTS]);
                }
            }
        }
        assert_eq!(serve(&mut world, 100).contains(&later), !is_restored);
    }
}

/// Again and again the thief answers every question that it has ever been asked.
#[test]
fn nor_does_one_that_floods_for_long_and_repeats_its_old_tags() {
    let (mut world, later) = cloud();
    isolate(&mut world, &[0, 1, 2, HOSTS]);
    world.hosts[1].is_cut = true;
    let mut forged = Vec::new();
    for round in 0..45 {
        if round == 35 {
            restore(&mut world, false);
        }
        world.capture.clear();
        assert!(serve(&mut world, 100).contains(&later) || round >= 35);
        let asked = world.capture.iter().filter(|it| (it.from, it.to) == (HOSTS, 1));
        let tags = asked.filter_map(|it| it.bytes.get(80..88));
        forged.extend(tags.map(|tag| [b"M\xc7W1", tag, &[0xff; 84][..]].concat()));
        for bytes in (0..10).flat_map(|_| forged.clone()) {
            world.receive(Datagram { from: 1, to: HOSTS, bytes });
        }
    }
    assert!(!forged.is_empty() && !serve(&mut world, 100).contains(&later));
}

/// Gateway 0 says that it has this revision on disk, and reboots on a log that ends at 10. No relay has yet
/// said that anything was released.
fn serves_after_claiming(on_disk: Revision) -> bool {
    let (mut world, _) = cloud();
    for _ in 0..5 {
        for node in &mut world.gateways {
            node.gateway.on_timer(world.now, &mut node.outputs);
            node.gateway.findings(on_disk, world.now);
        }
        world.settle();
        world.wait(100);
    }
    let node = &mut world.gateways[0];
    node.restart(world.now);
    node.gateway.set_trust(Trust::Saved);
    node.gateway.learn_revocations(&news(Revision(10), Revision(5)));
    serve(&mut world, 200);
    world.gateways[1].is_dead = true;
    !serve(&mut world, 2_000).is_empty()
}

#[test]
fn a_gateway_that_has_seen_more_on_anothers_disk_vetoes_it_for_good() {
    assert_eq!([10, 20].map(Revision).map(serves_after_claiming), [true, false]);
}

/// Release 0.1.0 claims the revisions that changed nothing for it, but does not log them. Gateway 0 does so
/// up to 20, and `meanwhile` happens before it reboots into this release.
fn serves_after_upgrade(misses_a_change: bool, meanwhile: impl FnOnce(&mut World)) -> bool {
    let (mut world, _) = cloud();
    let report = |world: &mut World, on_disk| {
        for _ in 0..6 {
            for node in world.gateways.iter_mut().filter(|node| !node.is_dead) {
                node.gateway.on_timer(world.now, &mut node.outputs);
                node.gateway.findings(Revision(on_disk), world.now);
            }
            world.settle();
            world.wait(100);
        }
    };
    if misses_a_change {
        report(&mut world, 15);
        world.vm(1, "10.0.0.8");
        tell(&mut world, [HOSTS + 1], &news(Revision(20), Revision(20)));
        world.gateways[0].is_dead = true;
        world.wait(1_000);
    }
    report(&mut world, 20);
    world.gateways[0].is_dead = true;
    meanwhile(&mut world);
    let node = &mut world.gateways[0];
    node.is_dead = false;
    node.restart(world.now);
    node.gateway.set_trust(Trust::Saved);
    node.gateway.learn_revocations(&Revocations {
        revoked: vec![(TenantId::FLEET, Version(1))],
        without_rules: [TenantId::FLEET].into(),
        ..news(Revision(10), Revision::ZERO)
    });
    serve(&mut world, 2_000);
    world.gateways[0].gateway.in_service()
}

#[test]
fn a_gateway_that_reboots_out_of_the_first_release_serves_from_its_intact_disk() {
    assert!(serves_after_upgrade(false, |_| ()));
    assert!(!serves_after_upgrade(true, |_| ()));
}

/// Hosts do not hold every tenant, so they cannot say whether its config is level with a revision.
#[test]
fn so_does_one_that_reaches_no_other_gateway() {
    let serves = serves_after_upgrade(false, |world| {
        tell(world, 1..HOSTS, &news(Revision(20), Revision(20)));
        world.gateways[1].is_dead = true;
    });
    meshgate_testkit::expect_failure("W10", || assert!(serves));
}
