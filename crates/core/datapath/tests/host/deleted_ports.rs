//! A host comes back on a disk that still has a deleted port. No relay calls that a revocation.

use meshgate_model::{Direction, Object, ObjectRef, Remote, Revocations, Rule, Version};

use crate::{
    witnesses::{isolate, passes, revoked_at, tell},
    world::*,
};

const SERVER: &str = "10.0.0.5:7";

struct Cast {
    server: ObjectRef,
    /// A member of the group, on the server's host.
    neighbour: ObjectRef,
    /// A VM on host 1 that forwards for others.
    hop: ObjectRef,
    deleted: ObjectRef,
}

/// Only members of a group may call the server on host 0. One, on `host`, is deleted, and a VM that is
/// no member gets its address. Host 2 misses that, and host 0 reboots on a disk from before.
fn rebooted(host: usize, spare_ports: u8, island: &'static [usize]) -> (World, Cast) {
    let mut world = World::new();
    let (server, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    let hop = world.vm(1, "10.0.0.7");
    world.edit(|cloud| {
        (0..spare_ports).for_each(|n| _ = cloud.boot(0, 1, &format!("10.0.1.{}", n + 2)));
        (cloud.port(hop).port_security, cloud.port(hop).groups) = (false, Default::default());
        let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
    });
    let deleted = world.vm(host, "10.0.0.9");
    let (old, port) = (world.hosts[0].copy_disk(), world.cloud.read(deleted).clone());
    world.cut(2, true);
    world.hosts[0].is_cut = true;
    world.edit(|cloud| cloud.delete(deleted.id));
    let heir = world.vm(1, "10.0.0.9");
    world.edit(|cloud| cloud.port(heir).groups.clear());
    // The world makes a VM's packets from its port. No agent is sent this.
    world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.insert(deleted.id, Object::Port(port));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    isolate(&mut world, island);
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    (world, Cast { server, neighbour, hop, deleted })
}

/// Whether a packet with the address of `source` reaches the server by way of the VM that forwards.
fn is_passed_on(world: &mut World, cast: &Cast, source: ObjectRef) -> bool {
    let packet = world.packet(source, SERVER, Kind::Udp);
    world.arrived.clear();
    world.inject(cast.hop, &packet.bytes());
    world.wait(800);
    world.arrival().is_some()
}

#[test]
fn the_next_owner_of_a_deleted_members_address_is_not_taken_for_a_member() {
    for spare_ports in [0, 250] {
        let (mut world, cast) = rebooted(1, spare_ports, &[0, 1]);
        assert!(!is_passed_on(&mut world, &cast, cast.deleted));
        assert!(is_passed_on(&mut world, &cast, cast.neighbour));
    }
}

/// Host 1 is as stale as the disk, and the gateway cannot say which ports are left.
#[test]
fn nor_if_only_a_gateway_knows_of_later_changes() {
    let mut world = World::new();
    let (_, hop, member) =
        (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.7"), world.vm(1, "10.0.0.9"));
    world.edit(|cloud| {
        cloud.port(hop).port_security = false;
        let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
    });
    let (old, packet) = (world.hosts[0].copy_disk(), world.packet(member, SERVER, Kind::Udp));
    world.edit(|cloud| cloud.delete(member.id));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    isolate(&mut world, &[0, HOSTS]);
    world.hosts[0].is_cut = true;
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    world.wait(1_000);
    assert!(world.send(hop, &packet).is_none() && passes(&mut world, hop, SERVER));
}

#[test]
fn a_deleted_port_carries_nothing_on_that_host_or_from_a_stale_one() {
    let cases: [(_, &[_]); 3] = [(0, &[0, 1]), (0, &[0, HOSTS]), (2, &[0, 1, 2])];
    for (host, island) in cases {
        let (mut world, cast) = rebooted(host, 0, island);
        for restarts in [true, false] {
            assert!(!passes(&mut world, cast.deleted, SERVER), "{island:?}");
            assert!(!passes(&mut world, cast.server, "10.0.0.9:7"), "{island:?}");
            assert!(passes(&mut world, cast.neighbour, SERVER), "{island:?}");
            if restarts {
                isolate(&mut world, &[0, 2]);
                world.hosts[0].restart_unconfirmed(world.now);
                tell(&mut world, [0], &Revocations::default());
            }
        }
    }
}

/// Each of these hosts has a VM, and host 0 one more. That is deleted, and `stale` hosts miss it.
/// Host 0 reboots on a disk from before. Gives that port, and a VM of host 3, which the disk may not list.
fn among(hosts: usize, stale: &[usize]) -> (World, ObjectRef, ObjectRef) {
    let mut world = World::new();
    let vms =
        Vec::from_iter((0..hosts).map(|host| world.vm(host, &format!("10.0.0.{}", 5 + host))));
    let deleted = world.vm(0, "10.0.0.19");
    let port = world.cloud.read(deleted).clone();
    stale.iter().for_each(|&host| world.hosts[host].is_cut = true);
    world.edit(|cloud| cloud.delete(deleted.id));
    let last = vms.get(3).copied().unwrap_or_else(|| world.vm(3, "10.0.0.8"));
    world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.insert(deleted.id, Object::Port(port));
    tell(&mut world, 0..HOSTS + 2, &revoked_at(Version::ZERO));
    (world, deleted, last)
}

fn reboot(world: &mut World, host: usize) {
    let disk = world.hosts[host].copy_disk();
    world.hosts[host].reboot_on(disk, world.now);
    tell(world, [host], &revoked_at(Version::ZERO));
    world.wait(2_000);
}

/// Host 0 hears only the first answer of each agent but host 3.
fn hear_once(world: &mut World) {
    let mut has_answered = [false; HOSTS + 2];
    world.network = Box::new(move |it| {
        let is_answer = it.kind() == meshgate_wire::tunnel::Kind::Probe && it.to == 0;
        let is_gone = is_answer && std::mem::replace(&mut has_answered[it.from], true);
        (usize::from(!is_gone || it.from == 3), false)
    });
}

#[test]
fn a_third_host_is_asked_if_the_first_two_fall_silent() {
    let (mut world, deleted, _) = among(4, &[0]);
    hear_once(&mut world);
    reboot(&mut world, 0);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn so_is_one_that_the_disk_does_not_list_although_a_gateway_has_given_its_version() {
    let (mut world, deleted, newcomer) = among(1, &[0]);
    hear_once(&mut world);
    reboot(&mut world, 0);
    assert!(passes(&mut world, deleted, SERVER));
    passes(&mut world, newcomer, SERVER);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn a_rebooted_host_passes_on_which_ports_are_gone() {
    let (mut world, deleted, _) = among(4, &[0, 1]);
    for (host, island) in [(1, &[1, 2]), (0, &[0, 1])] {
        isolate(&mut world, island);
        reboot(&mut world, host);
    }
    assert!(!passes(&mut world, deleted, SERVER));
}

/// A gateway holds only ports with a way out, and a host knows only of its own ports whether they have one.
#[test]
fn a_deleted_port_is_not_heard_although_only_gateways_have_newer_config() {
    let (mut world, cast) = rebooted(2, 0, &[0, 2, HOSTS, HOSTS + 1]);
    assert!(passes(&mut world, cast.neighbour, SERVER));
    let is_heard = passes(&mut world, cast.deleted, SERVER);
    meshgate_testkit::expect_failure("Rb", || assert!(!is_heard));
}

#[test]
fn a_stale_host_does_not_call_the_address_by_way_of_a_vm_that_forwards() {
    let mut world = World::new();
    let (client, hop) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let [deleted, _] = ["10.0.1.8", "10.0.1.9"].map(|address| world.vm(2, address));
    world.edit(|cloud| {
        let (direction, remote) = (Direction::Egress, Remote::Group(GROUP));
        let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
        cloud.put(0, Cloud::EGRESS, Object::Rule(rule));
        cloud.port(hop).port_security = false;
        cloud.route(ROUTER, "10.0.1.8/31", "10.0.0.6");
    });
    let calls =
        |world: &mut World| ["10.0.1.8:7", "10.0.1.9:7"].map(|to| passes(world, client, to));
    assert_eq!(calls(&mut world), [true; 2]);
    world.cut(0, true);
    world.edit(|cloud| cloud.delete(deleted.id));
    tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
    assert_eq!(calls(&mut world), [false, true]);
}

/// The change that the host has missed is a new VM, but a gateway cannot say that no member has gone.
#[test]
fn a_member_is_admitted_by_way_of_a_router_vm_although_only_a_gateway_is_ahead() {
    let is_admitted = [false, true].map(|is_gateway_ahead| {
        let mut world = World::new();
        let (_, hop, member) =
            (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.7"), world.vm(1, "10.0.0.9"));
        world.edit(|cloud| {
            (cloud.port(hop).port_security, cloud.port(hop).groups) = (false, Default::default());
            let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
            let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
            cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
        });
        (world.hosts[0].is_cut, world.hosts[1].is_cut) = (true, true);
        if is_gateway_ahead {
            world.vm(2, "10.0.0.10");
        }
        tell(&mut world, 1..HOSTS + 2, &revoked_at(Version::ZERO));
        isolate(&mut world, &[0, 1, HOSTS]);
        reboot(&mut world, 0);
        let packet = world.packet(member, SERVER, Kind::Udp);
        world.send(hop, &packet).is_some()
    });
    assert!(is_admitted[0]);
    meshgate_testkit::expect_failure("A10", || assert!(is_admitted[1]));
}

/// Host 0 reaches only host 1, which hears of the deletion from host 2 after host 0 has asked it.
#[test]
fn a_deleted_port_is_closed_although_the_only_witness_learns_of_it_later() {
    let (mut world, deleted, _) = among(4, &[0, 1]);
    isolate(&mut world, &[0, 1]);
    reboot(&mut world, 0);
    let is_linked = |it: &Datagram| [it.from, it.to].contains(&1);
    world.network = Box::new(move |it| (usize::from(is_linked(it)), false));
    reboot(&mut world, 1);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn so_it_is_if_that_witness_gets_newer_config_later() {
    let (mut world, deleted, _) = among(4, &[0, 1]);
    isolate(&mut world, &[0, 1]);
    reboot(&mut world, 0);
    assert!(passes(&mut world, deleted, SERVER));
    let port = world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.remove(&deleted.id).unwrap();
    world.cut(1, false);
    world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.insert(deleted.id, port);
    world.wait(1_000);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn a_rebooted_host_passes_on_more_deleted_ports_than_one_answer_names() {
    let mut world = World::new();
    let [.., kept] =
        [(0, 5), (1, 6), (2, 7), (0, 8)].map(|(host, n)| world.vm(host, &format!("10.0.0.{n}")));
    let gone = Vec::from_iter((100..200).map(|n| world.vm(0, &format!("10.0.0.{n}"))));
    let before = world.cloud.tenants[&kept.tenant].1.clone();
    (world.hosts[0].is_cut, world.hosts[1].is_cut) = (true, true);
    world.edit(|cloud| gone.iter().for_each(|port| cloud.delete(port.id)));
    world.cloud.tenants.get_mut(&kept.tenant).unwrap().1 = before;
    tell(&mut world, 0..HOSTS + 2, &revoked_at(Version::ZERO));
    for (host, island) in [(1, &[1, 2]), (0, &[0, 1])] {
        isolate(&mut world, island);
        reboot(&mut world, host);
    }
    assert!(gone.iter().all(|&port| !passes(&mut world, port, SERVER)));
    assert!(passes(&mut world, kept, SERVER));
}

/// Host 1 answers for a while, and then falls silent. The last seconds are with confirmed config.
#[test]
fn a_repeat_with_no_news_holds_no_packet_and_there_are_two_a_second() {
    let (mut world, cast) = rebooted(1, 0, &[0, 1]);
    world.wait(2_000);
    world.hosts[0].host.as_mut().unwrap().take_unsaved_testimony();
    let phases: [(&[_], _); 3] = [(&[0, 1], 10), (&[0], 10), (&[0, 1], 0)];
    for (island, expected) in phases {
        isolate(&mut world, island);
        if expected == 0 {
            assert_eq!(world.hosts[0].host.as_mut().unwrap().take_unsaved_testimony(), None);
            world.hosts[0].confirm_config();
        }
        world.capture.clear();
        for _ in 0..100 {
            world.wait(50);
            let packet = world.packet(cast.neighbour, SERVER, Kind::Udp);
            world.arrived.clear();
            world.inject(cast.neighbour, &packet.bytes());
            assert!(world.arrival().is_some());
        }
        assert_eq!(world.capture.iter().filter(|it| (it.from, it.to) == (0, 1)).count(), expected);
    }
}

/// Joins a host to the control plane, which has no such port.
fn catch_up(world: &mut World, host: usize, deleted: ObjectRef) {
    let port = world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.remove(&deleted.id).unwrap();
    world.cut(host, false);
    world.cloud.tenants.get_mut(&deleted.tenant).unwrap().1.insert(deleted.id, port);
}

/// Host 0 reaches hosts 1 and 3, but does not get the answers of `host` to a roll call.
fn lose_roll_calls_of(world: &mut World, host: usize) {
    const ABSENT: u8 = 5 << 3 | 2;
    world.network = Box::new(move |it| {
        let is_probe = it.kind() == meshgate_wire::tunnel::Kind::Probe;
        let is_lost = is_probe && it.from == host && it.open().1.first() == Some(&ABSENT);
        (usize::from(!is_lost && [it.from, it.to].iter().all(|it| [0, 1, 3].contains(it))), false)
    });
}

/// Hosts 1 and 3 get newer config. Host 3 sends a packet, at any time between two repeats, and is called in vain.
#[test]
fn a_witness_that_rises_during_the_roll_call_of_another_is_called_if_that_fails() {
    for phase in (0..1_000).step_by(250) {
        let (mut world, deleted, sender) = among(4, &[0, 1, 3]);
        lose_roll_calls_of(&mut world, 3);
        reboot(&mut world, 0);
        world.wait(phase);
        [1, 3].into_iter().for_each(|host| catch_up(&mut world, host, deleted));
        passes(&mut world, sender, SERVER);
        world.wait(2_000);
        assert!(!passes(&mut world, deleted, SERVER), "{phase}");
        assert!(passes(&mut world, sender, SERVER), "{phase}");
    }
}

#[test]
fn so_is_one_that_goes_back_to_an_old_disk_during_its_own_and_catches_up_again() {
    let (mut world, deleted, _) = among(4, &[0, 1, 3]);
    let old = world.hosts[1].copy_disk();
    lose_roll_calls_of(&mut world, 1);
    reboot(&mut world, 0);
    catch_up(&mut world, 1, deleted);
    world.wait(2_000);
    world.hosts[1].is_cut = true;
    world.hosts[1].reboot_on(old, world.now);
    tell(&mut world, [1], &revoked_at(Version::ZERO));
    isolate(&mut world, &[0, 1]);
    world.wait(2_000);
    assert!(passes(&mut world, deleted, SERVER));
    catch_up(&mut world, 1, deleted);
    world.wait(2_000);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn so_is_one_that_is_behind_between_two_turns_and_whose_answers_to_repeats_are_lost() {
    let (mut world, deleted, _) = among(4, &[0, 1, 3]);
    let old = world.hosts[1].copy_disk();
    lose_roll_calls_of(&mut world, 1);
    reboot(&mut world, 0);
    catch_up(&mut world, 1, deleted);
    world.wait(2_000);
    world.hosts[1].is_cut = true;
    world.hosts[1].reboot_on(old, world.now);
    tell(&mut world, [1], &revoked_at(Version::ZERO));
    world.network = Box::new(move |it| {
        let is_probe = it.kind() == meshgate_wire::tunnel::Kind::Probe;
        let is_lost = is_probe && it.from == 1 && it.open().1.first() != Some(&(5 << 3 | 2));
        (usize::from(!is_lost && it.from < 2 && it.to < 2), false)
    });
    world.wait(2_000);
    catch_up(&mut world, 1, deleted);
    isolate(&mut world, &[0, 1]);
    world.wait(20_000);
    assert!(!passes(&mut world, deleted, SERVER));
}

#[test]
fn so_is_one_that_is_behind_for_less_than_a_turn() {
    let mut bad = Vec::new();
    for phase in (0..1000).step_by(100) {
        for stay in [300, 600, 900, 2000] {
            let (mut world, deleted, _) = among(4, &[0, 1, 3]);
            let old = world.hosts[1].copy_disk();
            lose_roll_calls_of(&mut world, 1);
            reboot(&mut world, 0);
            catch_up(&mut world, 1, deleted);
            world.wait(2_000 + phase);
            world.hosts[1].is_cut = true;
            world.hosts[1].reboot_on(old, world.now);
            tell(&mut world, [1], &revoked_at(Version::ZERO));
            isolate(&mut world, &[0, 1, 3]);
            world.wait(stay);
            catch_up(&mut world, 1, deleted);
            world.wait(20_000);
            if passes(&mut world, deleted, SERVER) {
                bad.push((phase, stay));
            }
        }
    }
    assert_eq!(bad, []);
}

/// Such a witness gives its version in a repeat, and none in a roll call.
#[test]
fn a_witness_that_cannot_read_its_config_is_not_called_again_and_again() {
    let (mut world, cast) = rebooted(1, 0, &[0, 1]);
    set_unreadable(&mut world, 1, cast.server, true);
    world.wait(2_000);
    world.capture.clear();
    world.wait(5_000);
    assert_eq!(world.capture.iter().filter(|it| (it.from, it.to) == (0, 1)).count(), 10);
}

/// Gives a host an object from a newer release, or takes that away, and leaves its version as it is.
fn set_unreadable(world: &mut World, host: usize, port: ObjectRef, is_unreadable: bool) {
    use meshgate_schema::Value;
    use meshgate_wire::stream::{Update, UpdateKind, put_entry};
    let (id, mut object, mut entries) = (meshgate_model::Id(999), Vec::new(), Vec::new());
    if is_unreadable {
        "from a newer release".put(1099, &mut object);
        (id, object).put(1, &mut entries);
    } else {
        put_entry(&mut entries, id, None);
    }
    let node = &mut world.hosts[host];
    let host = node.host.as_mut().unwrap();
    let (tenant, version) = host.versions().find(|it| it.0 == port.tenant).unwrap();
    let update = Update { tenant, kind: UpdateKind::Delta(version), version, entries: &entries };
    host.apply(&update, world.now, &mut node.outputs).unwrap();
}

/// As when its agent is upgraded, at any time between two repeats.
#[test]
fn but_it_is_called_again_once_it_can_although_its_version_is_the_same() {
    for stay in [0, 100, 600, 5_000] {
        let (mut world, deleted, _) = among(4, &[0]);
        isolate(&mut world, &[0, 1]);
        set_unreadable(&mut world, 1, deleted, true);
        reboot(&mut world, 0);
        world.wait(stay);
        set_unreadable(&mut world, 1, deleted, false);
        world.wait(2_000);
        assert!(!passes(&mut world, deleted, SERVER), "{stay}");
    }
}

/// When its roll call gets through it has left the tenant, or has an object of a newer release. Later it is mended.
#[test]
fn a_witness_that_could_not_say_is_called_again_once_it_can() {
    use meshgate_schema::Value;
    use meshgate_wire::stream::{Update, UpdateKind};
    let mut bad = Vec::new();
    for is_unreadable in [false, true] {
        for phase in (0..1_000).step_by(100) {
            for stay in [300, 600, 2_000] {
                let (mut world, deleted, _) = among(4, &[0, 1, 3]);
                lose_roll_calls_of(&mut world, 1);
                reboot(&mut world, 0);
                catch_up(&mut world, 1, deleted);
                world.wait(2_000 + phase);
                world.hosts[1].is_cut = true;
                let (node, tenant) = (&mut world.hosts[1], deleted.tenant);
                let (disk, host) = (node.copy_disk(), node.host.as_mut().unwrap());
                let (_, version) = host.versions().find(|it| it.0 == tenant).unwrap();
                let (mut object, mut entries) = (Vec::new(), Vec::new());
                "from a newer release".put(1099, &mut object);
                (meshgate_model::Id(999), object).put(1, &mut entries);
                let kind =
                    if is_unreadable { UpdateKind::Delta(version) } else { UpdateKind::Leave };
                let entries = if is_unreadable { &entries[..] } else { &[] };
                let update = Update { tenant, kind, version, entries };
                host.apply(&update, world.now, &mut node.outputs).unwrap();
                isolate(&mut world, &[0, 1, 3]);
                world.wait(stay);
                world.hosts[1].restart(disk, world.now);
                tell(&mut world, [1], &revoked_at(Version::ZERO));
                world.wait(20_000);
                if passes(&mut world, deleted, SERVER) {
                    bad.push((is_unreadable, phase, stay));
                }
            }
        }
    }
    assert_eq!(bad, []);
}

/// Host 1 is level at first. Then it learns that the member is gone, which was its last port or is not all that is new.
#[test]
fn a_witness_that_cannot_answer_a_roll_call_still_shows_that_a_member_may_be_gone() {
    for is_last in [true, false] {
        let mut world = World::new();
        let (server, hop, member) =
            (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.7"), world.vm(1, "10.0.0.9"));
        if !is_last {
            world.vm(1, "10.0.0.10");
        }
        world.edit(|cloud| {
            cloud.port(hop).port_security = false;
            let (direction, remote) = (Direction::Ingress, Remote::Group(GROUP));
            let rule = Rule { group: GROUP, direction, remote, ..Rule::default() };
            cloud.put(0, Cloud::INGRESS, Object::Rule(rule));
        });
        let packet = world.packet(member, SERVER, Kind::Udp);
        (world.hosts[0].is_cut, world.hosts[1].is_cut) = (true, true);
        world.edit(|cloud| cloud.delete(member.id));
        tell(&mut world, 0..HOSTS + 2, &revoked_at(Version::ZERO));
        isolate(&mut world, &[0, 1]);
        reboot(&mut world, 0);
        world.cut(1, false);
        if !is_last {
            set_unreadable(&mut world, 1, server, true);
        }
        world.wait(2_000);
        assert!(world.send(hop, &packet).is_none(), "{is_last}");
        assert!(passes(&mut world, hop, SERVER), "{is_last}");
    }
}

/// Its only witness goes back and forth between two disks, cannot read its config, or is not heard, in any order.
#[test]
fn the_port_is_closed_in_the_end_whatever_its_witness_has_gone_through() {
    for seed in 0..300 {
        let mut random = meshgate_model::SplitMix::new(seed);
        let (mut world, deleted, _) = among(4, &[0, 1, 3]);
        let old = world.hosts[1].copy_disk();
        lose_roll_calls_of(&mut world, 1);
        reboot(&mut world, 0);
        for _ in 0..10 {
            match random.next_u64() % 8 {
                0 => {
                    world.hosts[1].is_cut = true;
                    world.hosts[1].reboot_on(old.clone(), world.now);
                    tell(&mut world, [1], &revoked_at(Version::ZERO));
                }
                1 | 2 => catch_up(&mut world, 1, deleted),
                3 | 4 if world.hosts[1].host.as_ref().unwrap().awaits_witnesses() => {}
                step @ (3 | 4) => set_unreadable(&mut world, 1, deleted, step == 3),
                5 => lose_roll_calls_of(&mut world, 1),
                6 => isolate(&mut world, &[0, 1, 3]),
                _ => isolate(&mut world, &[0, 3]),
            }
            world.wait([0, 100, 300, 600, 2_000][random.next_u64() as usize % 5]);
        }
        catch_up(&mut world, 1, deleted);
        world.wait(2_000);
        set_unreadable(&mut world, 1, deleted, false);
        isolate(&mut world, &[0, 1, 3]);
        world.wait(20_000);
        assert!(!passes(&mut world, deleted, SERVER), "seed {seed}");
    }
}
