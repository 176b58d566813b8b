//! What a rebooted host makes of witnesses that name what it has missed, and of forgers among them.

use meshgate_model::{
    DeletedRules, Direction, Id, Object, ObjectRef, Remote, Revocations, Rule, Version,
};

use crate::{
    witnesses::{
        ADDRESS, GATE, TENANT, delete_gate, delete_gate_as, forge_objections, host_on_old_disk,
        isolate, passes, put_gate, revoked_at, rotate, tell, version,
    },
    world::*,
};

#[test]
fn a_rule_that_a_witness_has_named_lets_in_nothing_from_a_stale_sender() {
    let mut world = World::new();
    let (_, stale) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    put_gate(&mut world, Direction::Egress);
    let old = world.hosts[0].copy_disk();
    world.cut(1, true);
    let revoked = delete_gate_as(&mut world, GATE);
    tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
    world.hosts[0].is_cut = true;
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    world.wait(3_000);
    let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, stale, to));
    assert_eq!(passed, [false, true]);
}

#[test]
fn a_hosts_veto_outlasts_a_restart_and_its_witness() {
    for is_named in [false, true] {
        let (mut world, [local, _]) = host_on_old_disk(&[0, 1], |world| match is_named {
            true => delete_gate_as(world, GATE),
            false => delete_gate(world),
        });
        world.wait(1_000);
        isolate(&mut world, &[0]);
        world.hosts[0].restart_unconfirmed(world.now);
        tell(&mut world, [0], &Revocations::default());
        world.wait(1_000);
        let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, local, to));
        assert_eq!(passed, [false, is_named]);
        world.cut(0, false);
        world.hosts[0].confirm_config();
        let note = world.hosts[0].host.as_mut().unwrap().take_unsaved_testimony();
        assert!(note.is_some() && passes(&mut world, local, "10.0.0.5:8"));
    }
}

/// Only members of the group may call. Host 0 has the first two VMs, and a stale host the other two.
#[test]
fn a_host_that_missed_the_loss_of_a_group_carries_what_other_ports_may_after_a_reboot() {
    let addresses = ["10.0.0.5", "10.0.0.6", "10.0.0.7", "10.0.0.8"];
    for (loser, is_true) in [(1, true), (3, true), (1, false)] {
        let mut world = World::new();
        let vms = [0, 1, 2, 3].map(|at| world.vm(at / 2, addresses[at]));
        for (id, direction) in
            [(Cloud::INGRESS, Direction::Ingress), (Cloud::EGRESS, Direction::Egress)]
        {
            let rule =
                Rule { group: GROUP, direction, remote: Remote::Group(GROUP), ..Rule::default() };
            world.edit(|cloud| cloud.put(0, id, Object::Rule(rule)));
        }
        let (old, since) = (world.hosts[0].copy_disk(), version(&world));
        world.cut(1, true);
        if is_true {
            world.edit(|cloud| cloud.port(vms[loser]).groups.clear());
        } else {
            world.vm(2, "10.0.0.9");
        }
        let until = version(&world);
        // The host has the loss that is named first.
        let ports = vec![(since, vms[0].id), (until, vms[loser].id)];
        let lost = DeletedRules { since: Version::ZERO, until, ports, ..DeletedRules::default() };
        let news = Revocations { deleted_rules: vec![(TENANT, lost)], ..revoked_at(until) };
        tell(&mut world, HOSTS..HOSTS + 2, &news);
        isolate(&mut world, &[0, 1]);
        world.hosts[0].is_cut = true;
        world.hosts[0].reboot_on(old, world.now);
        tell(&mut world, [0], &Revocations::default());
        world.wait(1_000);
        let to = |vm: usize| format!("{}:7", addresses[vm]);
        let open = world.connect(vms[0], &to(loser), UDP).unwrap();
        isolate(&mut world, &[0, 1, HOSTS]);
        world.wait(1_000);
        assert!(world.is_dead(&open));
        let calls = [(0, loser), (loser, 0), (0, 2), (2, 0)];
        let passed = calls.map(|(from, vm)| passes(&mut world, vms[from], &to(vm)));
        assert_eq!(passed, [false, false, true, true], "{loser}");
        if loser == 1 {
            assert!(!passes(&mut world, vms[loser], &to(2)));
        }
        world.cut(0, false);
        world.hosts[0].confirm_config();
        assert_eq!(passes(&mut world, vms[loser], &to(0)), !is_true);
    }
}

/// Host 0's keys are gone. Host 1 and the first gateway are as stale, and only the other gateway objects.
#[test]
fn false_signatures_do_not_crowd_out_a_true_objection() {
    let (mut world, [local, _]) = host_on_old_disk(&[], |world| {
        (world.hosts[1].is_cut, world.gateways[0].is_cut) = (true, true);
        rotate(world);
        delete_gate(world);
        Version::ZERO
    });
    world.network = Box::new(|it| (usize::from((it.from, it.to) != (0, HOSTS + 1)), false));
    for _ in 0..40 {
        world.capture.clear();
        world.wait(50);
        let asked = world.capture.iter().filter(|it| (it.from, it.to) == (0, HOSTS + 1));
        for question in Vec::from_iter(asked.filter(|it| it.bytes.len() > 88).cloned()) {
            let bytes = [b"M\xc7W1", &question.bytes[80..88], &[0xff; 88][..]].concat();
            (0..100).for_each(|_| {
                world.receive(Datagram { from: HOSTS + 1, to: 0, bytes: bytes.clone() })
            });
            world.receive(question);
        }
        world.settle();
        let packet = world.packet(local, "10.0.0.5:7", Kind::Udp);
        assert!(world.send(local, &packet).is_none());
    }
}

#[test]
fn and_they_stop_the_host_no_longer_than_they_come() {
    let (mut world, [local, _]) = host_on_old_disk(&[0, HOSTS, HOSTS + 1], |world| version(world));
    world.wait(100);
    (0..100).for_each(|_| forge_objections(&mut world, 0, 1));
    world.wait(1_000);
    assert!(passes(&mut world, local, "10.0.0.5:7"));
}

/// Host 1 reboots on an old disk too, and hears of the deletion from a gateway that host 0 does not reach.
/// It may hear of it only after host 0 has asked it.
#[test]
fn a_host_passes_on_what_a_witness_has_told_it() {
    for (is_named, is_late) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::new();
        let (_, local, _) =
            (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"), world.vm(1, "10.0.0.7"));
        put_gate(&mut world, Direction::Ingress);
        let old = [0, 1].map(|host| world.hosts[host].copy_disk());
        let revoked =
            if is_named { delete_gate_as(&mut world, GATE) } else { delete_gate(&mut world) };
        tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
        let first: &[_] = if is_late { &[1] } else { &[1, HOSTS] };
        for (host, island) in [(1, first), (0, &[0, 1])] {
            isolate(&mut world, island);
            world.hosts[host].is_cut = true;
            world.hosts[host].reboot_on(old[host].clone(), world.now);
            tell(&mut world, [host], &Revocations::default());
            world.wait(1_000);
        }
        if is_late {
            world.network = Box::new(|it| (usize::from([it.from, it.to].contains(&1)), false));
            world.wait(1_000);
        }
        let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, local, to));
        assert_eq!(passed, [false, is_named]);
    }
}

/// The tenant has deleted 16 rules before, so every list is full. Hosts 1 and 0 reboot in turn without the 17th.
#[test]
fn what_is_passed_on_does_not_stop_a_tenant_whose_loss_can_be_named() {
    let cases: [(_, &[_]); 3] = [(false, &[0, 1, HOSTS]), (false, &[0, 1]), (true, &[0, 1, HOSTS])];
    for (is_other_disk_old, island) in cases {
        let mut world = World::new();
        let (_, local, _) =
            (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"), world.vm(1, "10.0.0.7"));
        let (first, older) = (version(&world), world.hosts[1].copy_disk());
        put_gate(&mut world, Direction::Ingress);
        let (held, mut disks) = (version(&world), [0, 1].map(|host| world.hosts[host].copy_disk()));
        let news = |since, until, rules| {
            let lost = DeletedRules { since, until, rules, ..DeletedRules::default() };
            Revocations { deleted_rules: vec![(TENANT, lost)], ..revoked_at(until) }
        };
        let mut logged = [(); 2].map(|()| news(first, held, (900..916).map(Id).collect()));
        if is_other_disk_old {
            (disks[1], logged[1]) = (older, revoked_at(Version::ZERO));
        }
        let rules = (901..916).map(Id).chain([GATE]).collect();
        let last = news(Version(first.0 + 1), delete_gate(&mut world), rules);
        tell(&mut world, HOSTS..HOSTS + 2, &last);
        for (host, island) in [(1, &[1, HOSTS][..]), (0, island)] {
            isolate(&mut world, island);
            world.hosts[host].is_cut = true;
            world.hosts[host].reboot_on(disks[host].clone(), world.now);
            tell(&mut world, [host], &logged[host]);
            world.wait(1_000);
        }
        for _ in 0..2 {
            let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, local, to));
            assert_eq!(passed, [false, true], "{is_other_disk_old} {island:?}");
            isolate(&mut world, &[0, 1]);
            world.hosts[0].restart_unconfirmed(world.now);
            tell(&mut world, [0], &logged[0]);
        }
    }
}

/// Host 0 has the first two VMs, and a stale host the other two, of which one is on another network.
/// Host 0 reboots without a change, which the gateways `name`.
fn missed(
    name: impl FnOnce(&mut World, [ObjectRef; 4], Version) -> DeletedRules,
) -> (World, impl Fn(&mut World, usize, usize) -> bool, [ObjectRef; 4]) {
    let addresses = ["10.0.0.5", "10.0.0.6", "10.0.0.7", "10.0.1.8"];
    let mut world = World::new();
    let vms = [0, 1, 2, 3].map(|at| world.vm(at / 2, addresses[at]));
    world.edit(|cloud| cloud.float(vms[0], ADDRESS));
    let (old, since) = (world.hosts[0].copy_disk(), version(&world));
    (world.hosts[0].is_cut, world.hosts[1].is_cut) = (true, true);
    let until = Version(since.0 + 1);
    let lost = DeletedRules { since, until, ..name(&mut world, vms, until) };
    assert_eq!(version(&world), until);
    let news = Revocations { deleted_rules: vec![(TENANT, lost)], ..revoked_at(until) };
    tell(&mut world, HOSTS..HOSTS + 2, &news);
    tell(&mut world, [1], &revoked_at(Version::ZERO));
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    let calls = move |world: &mut World, from: usize, to: usize| {
        passes(world, vms[from], &format!("{}:7", addresses[to]))
    };
    (world, calls, vms)
}

#[test]
fn a_host_that_missed_a_ports_going_down_carries_what_other_ports_may_after_a_reboot() {
    for (down, other) in [(1, 2), (2, 1)] {
        let (mut world, calls, _) = missed(|world, vms, until| {
            world.edit(|cloud| cloud.port(vms[down]).up = false);
            DeletedRules { closed: vec![(until, vms[down].id)], ..DeletedRules::default() }
        });
        for _ in 0..2 {
            let passed = [(0, down), (down, 0), (0, other), (other, 0), (0, 3)]
                .map(|(from, to)| calls(&mut world, from, to));
            assert_eq!(passed, [false, false, true, true, true], "{down}");
            isolate(&mut world, &[0, 1]);
            world.hosts[0].restart_unconfirmed(world.now);
            tell(&mut world, [0], &Revocations::default());
        }
    }
}

/// The gateways then lack a port that has not been deleted.
#[test]
fn one_that_missed_a_routers_loss_of_its_way_out_still_switches() {
    let (mut world, calls, _) = missed(|world, vms, until| {
        world.edit(|cloud| cloud.detail(vms[1]).ranges.clear());
        DeletedRules { routes: vec![(until, net("0.0.0.0/0"))], ..DeletedRules::default() }
    });
    assert!(calls(&mut world, 1, 0));
}

#[test]
fn one_that_missed_the_loss_of_a_route_routes_all_else_and_switches_everything() {
    for (lost, is_outside_left) in [("10.0.1.0/24", true), ("0.0.0.0/0", false)] {
        let (mut world, calls, vms) = missed(|world, _, until| {
            world.edit(|cloud| cloud.add_network(0, 9, 1_400));
            DeletedRules { routes: vec![(until, net(lost))], ..DeletedRules::default() }
        });
        let passed =
            [(0, 3), (3, 0), (0, 1), (0, 2), (2, 0)].map(|(from, to)| calls(&mut world, from, to));
        assert_eq!(passed, [false, false, true, true, true], "{lost}");
        assert_eq!(passes(&mut world, vms[0], SERVER), is_outside_left);
        assert_eq!(passes(&mut world, Party::Outside, &format!("{ADDRESS}:7")), is_outside_left);
        world.cut(0, false);
        world.hosts[0].confirm_config();
        assert!(calls(&mut world, 0, 3));
    }
}

/// One gateway lacks the second of two deletions, so their full lists together name 17 rules.
#[test]
fn nor_does_it_if_the_first_host_has_heard_lists_of_two_versions() {
    let mut world = World::new();
    let (_, local, _) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"), world.vm(1, "10.0.0.7"));
    put_gate(&mut world, Direction::Ingress);
    let (since, disks) = (version(&world), [0, 1].map(|host| world.hosts[host].copy_disk()));
    let news = |until, rules| {
        let lost = DeletedRules { since, until, rules, ..DeletedRules::default() };
        Revocations { deleted_rules: vec![(TENANT, lost)], ..revoked_at(until) }
    };
    world.vm(2, "10.0.0.8");
    let first = news(version(&world), (900..916).map(Id).collect());
    tell(&mut world, [HOSTS], &first);
    world.gateways[0].is_cut = true;
    let second = news(delete_gate(&mut world), (901..916).map(Id).chain([GATE]).collect());
    tell(&mut world, [HOSTS + 1], &second);
    for (host, island) in [(1, &[1, HOSTS, HOSTS + 1][..]), (0, &[0, 1])] {
        isolate(&mut world, island);
        world.hosts[host].is_cut = true;
        world.hosts[host].reboot_on(disks[host].clone(), world.now);
        tell(&mut world, [host], &Revocations::default());
        world.wait(1_000);
    }
    let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, local, to));
    assert_eq!(passed, [false, true]);
}

/// Three hosts reboot on old disks. Then host 1 hears that something was lost, and after it host 2 hears what.
#[test]
fn a_late_rumour_gives_way_to_a_witness_that_names_the_loss_later_still() {
    let mut world = World::new();
    let [_, local, ..] =
        [(0, 5), (0, 6), (1, 7), (2, 8)].map(|(host, n)| world.vm(host, &format!("10.0.0.{n}")));
    put_gate(&mut world, Direction::Ingress);
    world.hosts.iter_mut().for_each(|host| host.is_cut = true);
    let revoked = delete_gate_as(&mut world, GATE);
    tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
    let deleted_rules = vec![(TENANT, DeletedRules::default())];
    tell(&mut world, [HOSTS], &Revocations { deleted_rules, ..revoked_at(revoked) });
    isolate(&mut world, &[0, 1, 2]);
    for host in 0..3 {
        let disk = world.hosts[host].copy_disk();
        world.hosts[host].reboot_on(disk, world.now);
        tell(&mut world, [host], &Revocations::default());
    }
    world.wait(1_000);
    let phases: [(&[_], _); 2] = [
        (&[(0, 1), (1, HOSTS)], [false, false]),
        (&[(0, 1), (0, 2), (2, HOSTS + 1)], [false, true]),
    ];
    for (links, expected) in phases {
        world.network = Box::new(|it| {
            (usize::from(links.contains(&(it.from.min(it.to), it.from.max(it.to)))), false)
        });
        world.wait(2_000);
        let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, local, to));
        assert_eq!(passed, expected);
    }
}
