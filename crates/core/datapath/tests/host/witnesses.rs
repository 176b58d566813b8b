//! Agents that come back on old disks, and senders that are stale, among agents that know better.

use meshgate_datapath::DropReason;
use meshgate_model::{
    AddressPair, DeletedRules, Direction, Epoch, Forward, Id, Keyring, Object, ObjectRef, Revision,
    Revocations, Rule, Secret, TenantId, Trust, Version,
};

use crate::world::*;

pub const TENANT: TenantId = TenantId(1);
pub const GATE: Id = Id(9);
pub const ADDRESS: &str = "198.19.0.1";

pub fn version(world: &World) -> Version {
    world.cloud.tenants[&TENANT].0
}

/// What the relays tell these agents.
pub fn tell(world: &mut World, agents: impl IntoIterator<Item = usize>, news: &Revocations) {
    for agent in agents {
        match agent.checked_sub(HOSTS) {
            Some(gateway) => world.gateways[gateway].gateway.learn_revocations(news),
            None => world.hosts[agent].host.as_mut().unwrap().learn_revocations(news),
        }
    }
}

pub fn revoked_at(version: Version) -> Revocations {
    Revocations { revoked: vec![(TENANT, version)], ..Revocations::default() }
}

/// Only these agents can reach each other.
pub fn isolate(world: &mut World, island: &'static [usize]) {
    world.network =
        Box::new(|it| (usize::from(island.contains(&it.from) && island.contains(&it.to)), false));
}

/// Leaves only `GATE`, which is for port 7, and a rule for port 8 to allow this direction.
pub fn put_gate(world: &mut World, direction: Direction) {
    let any = if direction == Direction::Egress { Cloud::EGRESS } else { Cloud::INGRESS };
    for (id, port) in [(GATE, Some(7)), (any, Some(8))] {
        let (port_min, port_max, protocol) = (port, port, Some(17));
        let rule =
            Rule { group: GROUP, direction, protocol, port_min, port_max, ..Rule::default() };
        world.edit(|cloud| cloud.put(0, id, Object::Rule(rule)));
    }
}

pub fn passes(world: &mut World, from: impl Into<Party> + Copy, to: &str) -> bool {
    let packet = world.packet(from, to, Kind::Udp);
    world.arrived.clear();
    world.inject(from, &packet.bytes());
    world.wait(800);
    world.arrival().is_some()
}

/// Host 0 has two VMs and host 1 one. Host 0 reboots, with no relay, on a disk that lacks `change`.
pub fn host_on_old_disk(
    island: &'static [usize],
    change: impl FnOnce(&mut World) -> Version,
) -> (World, [ObjectRef; 2]) {
    let mut world = World::new();
    world.vm(0, "10.0.0.5");
    let callers = [world.vm(0, "10.0.0.6"), world.vm(1, "10.0.0.7")];
    put_gate(&mut world, Direction::Ingress);
    let old = world.hosts[0].copy_disk();
    let revoked = change(&mut world);
    tell(&mut world, 1..HOSTS + 2, &revoked_at(revoked));
    isolate(&mut world, island);
    world.hosts[0].is_cut = true;
    world.hosts[0].reboot_on(old, world.now);
    tell(&mut world, [0], &Revocations::default());
    (world, callers)
}

pub fn delete_gate(world: &mut World) -> Version {
    world.edit(|cloud| cloud.delete(GATE));
    version(world)
}

#[test]
fn a_host_on_an_old_disk_lets_nothing_by_a_deleted_rule_while_a_peer_or_a_gateway_knows() {
    for island in [&[0, 1], &[0, HOSTS]] {
        let (mut world, [local, remote]) = host_on_old_disk(island, delete_gate);
        for caller in [local, remote, local] {
            assert!(!passes(&mut world, caller, "10.0.0.5:7"), "{island:?}");
        }
        assert_eq!(world.count("outdated_tenants"), 1);
        let mut in_use = world.hosts[0].host.as_ref().unwrap().versions();
        assert!(in_use.all(|(tenant, _)| tenant != TENANT));
        drop(in_use);
        world.cut(0, false);
        assert!(
            passes(&mut world, local, "10.0.0.5:8") && !passes(&mut world, local, "10.0.0.5:7")
        );
    }
}

#[test]
fn a_host_that_the_old_disk_does_not_list_is_asked_before_its_packet_is_delivered() {
    let (mut world, _) = host_on_old_disk(&[0, 2], |world| {
        world.vm(2, "10.0.0.8");
        delete_gate(world)
    });
    world.wait(5_000);
    let newcomer = *world.cloud.runs_on.iter().find(|(_, host)| **host == 2).unwrap().0;
    assert!(!passes(&mut world, newcomer, "10.0.0.5:7"));
    assert!(world.drops(DropReason::Outdated) > 0);
}

#[test]
fn a_host_that_lacks_only_harmless_changes_forwards_after_its_reboot() {
    let (mut world, callers) = host_on_old_disk(&[0, 1], |world| {
        let revoked = version(world);
        world.vm(1, "10.0.0.8");
        revoked
    });
    assert!(callers.into_iter().all(|caller| passes(&mut world, caller, "10.0.0.5:7")));
}

#[test]
fn a_host_that_has_a_deletion_delivers_nothing_by_that_rule_from_a_stale_host() {
    for receiver_has_port_security in [true, false] {
        let mut world = World::new();
        let (stale, receiver) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        world.edit(|cloud| cloud.port(receiver).port_security = receiver_has_port_security);
        put_gate(&mut world, Direction::Egress);
        let open = world.connect(stale, "10.0.0.6:7", UDP).unwrap();
        world.cut(0, true);
        delete_gate(&mut world);
        assert!(!world.client_speaks(&open) && !passes(&mut world, stale, "10.0.0.6:7"));
        assert!(world.connect(stale, "10.0.0.6:8", UDP).is_some());
    }
}

#[test]
fn nor_the_answers_that_only_a_deleted_ingress_rule_of_the_stale_host_allowed() {
    let mut world = World::new();
    let (_, client) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    put_gate(&mut world, Direction::Ingress);
    let open = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| world.connect(client, to, UDP).unwrap());
    world.cut(0, true);
    delete_gate(&mut world);
    assert_eq!(open.map(|it| world.server_speaks(&it)), [false, true]);
}

#[test]
fn a_gateway_that_has_a_deletion_sends_nothing_out_by_that_rule_from_a_stale_host() {
    for (is_floating, protocol) in [(false, UDP), (false, TCP), (true, UDP), (true, TCP)] {
        let mut world = World::new();
        let stale = world.vm(0, "10.0.0.5");
        if is_floating {
            world.edit(|cloud| cloud.float(stale, ADDRESS));
        }
        let number = if protocol == TCP { 6 } else { 17 };
        for (id, direction, port) in [
            (GATE, Direction::Egress, 7),
            (Cloud::EGRESS, Direction::Egress, 8),
            (Cloud::INGRESS, Direction::Ingress, 9),
        ] {
            let (protocol, port_min, port_max) = (Some(number), Some(port), Some(port));
            let rule =
                Rule { group: GROUP, direction, protocol, port_min, port_max, ..Rule::default() };
            world.edit(|cloud| cloud.put(0, id, Object::Rule(rule)));
        }
        let [closed, open] = ["203.0.113.9:7", "203.0.113.9:8"];
        let [cut, kept] = [closed, open].map(|to| world.connect(stale, to, protocol).unwrap());
        let called = world.connect(Party::Outside, &format!("{ADDRESS}:9"), protocol);
        world.cut(0, true);
        let revoked = delete_gate(&mut world);
        tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
        assert!(!world.client_speaks(&cut) && world.connect(stale, closed, protocol).is_none());
        assert!(world.works(&kept) && world.connect(stale, open, protocol).is_some());
        assert_eq!(called.is_some_and(|it| world.works(&it)), is_floating);
    }
}

/// Runs the gateways as their agents would. Gives all that the outside could send to `ADDRESS` meanwhile.
pub fn serve(world: &mut World, millis: u64) -> Vec<Party> {
    world.arrived.clear();
    for _ in 0..millis / 20 {
        world.wait(20);
        let packet = world.packet(Party::Outside, &format!("{ADDRESS}:7"), Kind::Udp).bytes();
        for node in world.gateways.iter_mut().filter(|node| !node.is_dead) {
            node.gateway.on_timer(world.now, &mut node.outputs);
            if node.gateway.findings(Revision::ZERO, world.now).is_vouched_for {
                node.gateway.set_trust(Trust::Vouched);
            }
            node.take_from_outside(&packet, world.now);
        }
        world.settle();
    }
    world.arrived.drain(..).map(|(party, ..)| party).collect()
}

/// `ADDRESS` leads to a VM on host 0, which is stale, and host 1 has another VM. Then both gateways reboot with
/// no control plane. If it `has_changed_hands`, their disks are from before it went to a VM on host 2.
pub fn gateways_rebooted(has_changed_hands: bool, island: &'static [usize]) -> (World, Party) {
    let mut world = World::new();
    let (former, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(former, ADDRESS));
    world.cut(0, true);
    world.gateways.iter_mut().for_each(|node| node.is_cut = true);
    let news = |revision, released| Revocations {
        revision: Revision(revision),
        released: Revision(released),
        ..Revocations::default()
    };
    tell(&mut world, 0..HOSTS, &news(12, 5));
    if has_changed_hands {
        world.edit(|cloud| cloud.detail(former).floating.clear());
        let heir = world.edit(|cloud| cloud.boot(1, 2, "10.0.0.5"));
        world.edit(|cloud| cloud.float(heir, ADDRESS));
        tell(&mut world, 1..HOSTS, &news(30, 20));
    }
    world.store_down = true;
    isolate(&mut world, island);
    world.wait(2_000);
    for node in &mut world.gateways {
        node.restart(world.now);
        node.gateway.set_trust(Trust::Saved);
        node.gateway.learn_revocations(&news(10, 5));
    }
    (world, former.into())
}

#[test]
fn gateways_on_old_disks_carry_nothing_while_any_host_knows_better_listed_or_not() {
    for island in [&[0, 1, HOSTS, HOSTS + 1], &[0, 2, HOSTS, HOSTS + 1]] {
        let (mut world, _) = gateways_rebooted(true, island);
        assert_eq!(serve(&mut world, 4_000), [], "{island:?}");
    }
}

#[test]
fn gateways_on_intact_disks_return_with_no_control_plane_and_so_does_the_last_one() {
    for other_is_dead in [false, true] {
        let (mut world, owner) = gateways_rebooted(false, &[0, 1, 2, 3, HOSTS, HOSTS + 1]);
        world.gateways[1].is_dead = other_is_dead;
        assert_eq!(serve(&mut world, 1_500).last(), Some(&owner));
    }
}

/// The whole of a rotation of the fleet's key.
pub fn rotate(world: &mut World) {
    world.edit(|cloud| {
        let mut keyring = Keyring::new(Secret([9; 16]), 0);
        (keyring.keys[0].number, keyring.sending) = (1, 1);
        cloud.objects(TenantId::FLEET).insert(Id::SECRET, Object::Keyring(keyring));
    });
}

#[test]
fn a_witness_has_its_veto_although_the_old_disks_keys_are_gone() {
    for island in [&[0, 1], &[0, HOSTS]] {
        let (mut world, [local, _]) = host_on_old_disk(island, |world| {
            rotate(world);
            delete_gate(world)
        });
        assert!(!passes(&mut world, local, "10.0.0.5:7"), "{island:?}");
        world.cut(0, false);
        assert!(passes(&mut world, local, "10.0.0.5:8"));
    }
    let (mut world, _) = gateways_rebooted(true, &[0, 1, HOSTS, HOSTS + 1]);
    rotate(&mut world);
    assert_eq!(serve(&mut world, 4_000), []);
}

#[test]
fn a_witness_that_is_reached_late_still_has_its_veto() {
    let (mut world, _) = gateways_rebooted(true, &[0, HOSTS, HOSTS + 1]);
    serve(&mut world, 2_000);
    isolate(&mut world, &[0, 1, HOSTS, HOSTS + 1]);
    serve(&mut world, 600);
    assert_eq!(serve(&mut world, 1_000), []);
}

#[test]
fn a_gateway_that_reaches_nobody_stays_out_until_a_witness_has_answered() {
    for has_changed_hands in [true, false] {
        let (mut world, owner) = gateways_rebooted(has_changed_hands, &[]);
        serve(&mut world, 3_000);
        assert!(world.gateways.iter().all(|node| !node.gateway.in_service()));
        isolate(&mut world, &[0, 1, HOSTS, HOSTS + 1]);
        assert_eq!(serve(&mut world, 600).last(), (!has_changed_hands).then_some(&owner));
    }
}

/// Every agent that can be reached holds and hears the same in both histories. In the first, promise 5
/// demands the very packets that promise 2 forbids in the second.
#[test]
fn old_disks_that_nobody_contradicts_look_the_same_as_a_power_cut() {
    let [power_cut, old_disks] = [false, true].map(|has_changed_hands| {
        let (mut world, former) = gateways_rebooted(has_changed_hands, &[0, HOSTS, HOSTS + 1]);
        world.capture.clear();
        let delivered = serve(&mut world, 2_000);
        let is_inside = |it: &&Datagram| [0, HOSTS, HOSTS + 1].contains(&it.from);
        let said = world.capture.iter().filter(is_inside).map(|it| (it.from, it.to, it.open().1));
        (delivered.contains(&former), said.collect::<Vec<_>>())
    });
    assert!(power_cut.0 && power_cut == old_disks);
    meshgate_testkit::expect_failure("R2", || assert!(!old_disks.0));
}

#[test]
fn an_agent_that_a_restore_has_erased_carries_no_public_address() {
    let erased = Revocations { released: Revision::new(Epoch(1), 0), ..Revocations::default() };
    for agents in [0..1, HOSTS..HOSTS + 2] {
        let mut world = World::new();
        let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
        world.edit(|cloud| cloud.float(vm, ADDRESS));
        let open = world.connect(vm, SERVER, UDP).unwrap();
        tell(&mut world, agents, &erased);
        assert!(world.is_dead(&open) && passes(&mut world, vm, "10.0.0.6:7"));
    }
}

#[test]
fn a_gateway_that_is_cut_off_with_a_minority_stops_after_a_hold_down_and_one_with_most_goes_on() {
    let islands: [(&[_], _); 3] =
        [(&[0, HOSTS], false), (&[0, 1, HOSTS], true), (&[0, HOSTS, HOSTS + 1], true)];
    for (island, goes_on) in islands {
        let mut world = World::new();
        let (later, ..) =
            (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"), world.vm(2, "10.0.0.7"));
        world.edit(|cloud| cloud.float(later, ADDRESS));
        isolate(&mut world, island);
        assert!(!serve(&mut world, 4_000).is_empty() && world.gateways[0].gateway.in_service());
        serve(&mut world, 2_000);
        assert_eq!(!serve(&mut world, 1_000).is_empty(), goes_on, "{island:?}");
        isolate(&mut world, &[0, 1, 2, HOSTS, HOSTS + 1]);
        assert!(!serve(&mut world, 500).is_empty());
    }
}

/// A gateway that hears most hosts and nobody else sees the same whether or not the store is restored meanwhile.
/// If it is not, promise 5 demands the very packets that are wrong if it is.
#[test]
fn a_gateway_that_is_cut_off_with_most_hosts_cannot_know_of_a_restore() {
    let [without, with] = [false, true].map(|is_restored| {
        let mut world = World::new();
        let later = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(later, ADDRESS));
        isolate(&mut world, &[0, HOSTS]);
        if is_restored {
            let revision = Revision::new(Epoch(1), 0);
            let news = Revocations { revision, released: revision, ..Revocations::default() };
            tell(&mut world, (1..HOSTS).chain([HOSTS + 1]), &news);
        }
        serve(&mut world, 2_000)
    });
    assert!(!without.is_empty() && with == without);
    meshgate_testkit::expect_failure("R1", || assert_eq!(with, []));
}

#[test]
fn an_erased_gateway_that_hears_no_relay_is_told_by_the_other_gateways() {
    let mut world = World::new();
    let later = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(later, ADDRESS));
    tell(&mut world, [HOSTS], &Revocations::default());
    world.gateways[0].is_cut = true;
    world.edit(|cloud| cloud.objects(TenantId::FLEET).remove(&Id(host_ref(HOSTS).id.0)));
    let revision = Revision::new(Epoch(1), 0);
    tell(
        &mut world,
        [HOSTS + 1],
        &Revocations { revision, released: revision, ..Revocations::default() },
    );
    serve(&mut world, 200);
    assert_eq!([0, 1].map(|n| world.gateways[n].gateway.in_service()), [false, true]);
}

/// `ADDRESS` leads to a VM on host 0. The others have a VM each, or else have lost their last. With the store down,
/// only `island` is switched on. Returns whether the address still works after a hold-down.
fn outlasts_outage(island: &'static [usize], have_vms: bool, hears_relay: bool) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, ADDRESS));
    for host in 1..HOSTS {
        let other = world.vm(host, &format!("10.0.0.{}", 10 + host));
        if !have_vms {
            world.edit(|cloud| cloud.delete(other.id));
        }
    }
    world.store_down = true;
    isolate(&mut world, island);
    for _ in 0..40 {
        if hears_relay {
            world.gateways[0].gateway.heard_relay(world.now, world.now);
        }
        serve(&mut world, 200);
    }
    !serve(&mut world, 200).is_empty()
}

#[test]
fn hosts_that_are_switched_off_stop_no_gateway_that_hears_a_relay() {
    assert!(outlasts_outage(&[0, HOSTS], true, true));
}

#[test]
fn hosts_that_are_switched_off_stop_no_gateway_if_they_have_no_vms() {
    assert!(outlasts_outage(&[0, HOSTS], false, false));
}

#[test]
fn hosts_that_are_switched_off_stop_no_gateway_that_hears_all_the_others() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, ADDRESS));
    for host in 1..HOSTS {
        world.vm(host, &format!("10.0.0.{}", 10 + host));
    }
    isolate(&mut world, &[HOSTS, HOSTS + 1]);
    serve(&mut world, 8_000);
    assert!(world.gateways.iter().all(|node| node.gateway.in_service()));
}

/// It hears the same as one that is cut off while the rest restore the store.
#[test]
fn the_last_gateway_goes_on_when_every_relay_and_most_hosts_are_dead() {
    let goes_on = outlasts_outage(&[0, HOSTS], true, false);
    meshgate_testkit::expect_failure("W1", || assert!(goes_on));
}

/// Deletes `GATE`. Every agent is told that it is `rule` that has gone.
pub fn delete_gate_as(world: &mut World, rule: Id) -> Version {
    let (since, until) = (version(world), delete_gate(world));
    let deleted_rules =
        vec![(TENANT, DeletedRules { since, until, rules: vec![rule], ..DeletedRules::default() })];
    tell(world, 1..HOSTS + 2, &Revocations { deleted_rules, ..Revocations::default() });
    until
}

#[test]
fn a_host_that_missed_one_deletion_carries_what_other_rules_allow_after_a_reboot() {
    for (island, caller) in [(&[0, 1], 1), (&[0, HOSTS], 0)] {
        let (mut world, callers) = host_on_old_disk(island, |world| delete_gate_as(world, GATE));
        let passed = ["10.0.0.5:7", "10.0.0.5:8"].map(|to| passes(&mut world, callers[caller], to));
        assert_eq!(passed, [false, true], "{island:?}");
    }
}

#[test]
fn a_late_witness_stops_an_open_flow_by_its_rule_and_a_false_one_only_until_a_relay_is_heard() {
    for (rule, to, ends) in [(GATE, "10.0.0.5:7", true), (Cloud::INGRESS, "10.0.0.5:8", false)] {
        let (mut world, [local, _]) = host_on_old_disk(&[0], |world| delete_gate_as(world, rule));
        world.wait(1_000);
        let open = world.connect(local, to, UDP).unwrap();
        isolate(&mut world, &[0, 1]);
        world.wait(1_000);
        assert!(!world.client_speaks(&open));
        world.cut(0, false);
        world.hosts[0].confirm_config();
        assert_eq!(world.client_speaks(&open), !ends);
    }
}

/// Witnesses name no more than the last 16 losses, and none from before their relay started.
#[test]
fn a_host_that_missed_a_loss_that_nobody_can_name_carries_what_is_left_after_a_reboot() {
    let (mut world, [_, remote]) = host_on_old_disk(&[0, 1], |world| {
        let other = world.vm(1, "10.0.0.8");
        world.edit(|cloud| cloud.port(other).up = false);
        version(world)
    });
    let is_carried = passes(&mut world, remote, "10.0.0.5:8");
    meshgate_testkit::expect_failure("W3", || assert!(is_carried));
}

/// The host holds and hears the same if it has never had the later version. Promise 5 then demands that it forwards.
#[test]
fn a_host_on_an_old_disk_uses_no_version_below_one_that_it_has_had() {
    let (mut world, [local, _]) = host_on_old_disk(&[0, 1], |world| {
        let revoked = version(world);
        world.vm(1, "10.0.0.8");
        revoked
    });
    assert!(passes(&mut world, local, "10.0.0.5:7"));
    let in_use = world.hosts[0].host.as_ref().unwrap().versions().find(|it| it.0 == TENANT);
    let has_gone_back = in_use.is_some_and(|(_, held)| held < version(&world));
    meshgate_testkit::expect_failure("Rb", || assert!(!has_gone_back));
}

/// Someone without a key reads agent `asker`'s questions to `witness`, and objects ahead of any answer.
pub fn forge_objections(world: &mut World, asker: usize, witness: usize) {
    let is_question = |it: &&Datagram| {
        (it.from, it.to) == (asker, witness) && it.kind() == meshgate_wire::tunnel::Kind::Probe
    };
    for question in Vec::from_iter(world.capture.iter().filter(is_question).cloned()) {
        // Without a signature, and with a false one.
        for rest in [&[0xff; 12][..], &[0xff; 84]] {
            let bytes = [b"M\xc7W1", &question.bytes[80..88], rest].concat();
            world.receive(Datagram { from: witness, to: asker, bytes });
        }
    }
}

/// Host 0 and both gateways reboot on intact disks, and are sent forged objections in the name of host 1,
/// which is then reached if it is in `island`. Returns whether the host and the first gateway forward.
fn outlasts_forgery(island: &'static [usize]) -> [bool; 2] {
    let (mut world, [local, _]) = host_on_old_disk(&[0, HOSTS, HOSTS + 1], |world| version(world));
    world.wait(100);
    forge_objections(&mut world, 0, 1);
    isolate(&mut world, island);
    world.wait(1_000);
    let host_forwards = passes(&mut world, local, "10.0.0.5:7");

    let (mut world, _) = gateways_rebooted(false, &[0, HOSTS, HOSTS + 1]);
    serve(&mut world, 100);
    forge_objections(&mut world, HOSTS, 1);
    isolate(&mut world, island);
    serve(&mut world, 2_000);
    [host_forwards, world.gateways[0].gateway.in_service()]
}

#[test]
fn a_forged_objection_ends_with_the_witnesss_own_answer() {
    assert_eq!(outlasts_forgery(&[0, 1, HOSTS, HOSTS + 1]), [true; 2]);
}

#[test]
fn nobody_without_a_key_can_object_in_the_name_of_a_dead_host() {
    assert_eq!(outlasts_forgery(&[0, HOSTS, HOSTS + 1]), [true; 2]);
}

/// It looks the same when they are in a cloud that was founded again.
#[test]
fn nor_in_the_names_of_most_witnesses() {
    let (mut world, [local, _]) = host_on_old_disk(&[0, 1], |world| version(world));
    world.wait(100);
    (HOSTS..HOSTS + 2).for_each(|gateway| forge_objections(&mut world, 0, gateway));
    let forwards = passes(&mut world, local, "10.0.0.5:7");
    meshgate_testkit::expect_failure("W2", || assert!(forwards));
}

/// Rules that allow this protocol in by these ports and out by those. The first is `GATE`.
fn allow_only(world: &mut World, protocol: u8, rules: [(Direction, Option<u16>); 3]) {
    for (id, (direction, port)) in [GATE, Cloud::EGRESS, Cloud::INGRESS].into_iter().zip(rules) {
        let (protocol, port_min, port_max) = (Some(protocol), port, port);
        let rule =
            Rule { group: GROUP, direction, protocol, port_min, port_max, ..Rule::default() };
        world.edit(|cloud| cloud.put(0, id, Object::Rule(rule)));
    }
}

/// Leads public ports 107 and 108 of `ADDRESS` to the VM's 7 and 8.
fn forward(world: &mut World, vm: ObjectRef, protocol: u8) {
    world.edit(|cloud| {
        cloud.float(vm, ADDRESS);
        let via = cloud.detail(vm).floating.pop().unwrap();
        let forward = Forward { via, protocol, public_ports: (107, 108), private_ports: (7, 8) };
        cloud.detail(vm).forwards.push(forward);
    });
}

#[test]
fn a_gateway_ends_a_stale_hosts_answers_by_a_deleted_ingress_rule_although_egress_is_open() {
    use Direction::{Egress, Ingress};
    for (is_floating, protocol) in [(true, UDP), (true, TCP), (false, UDP), (false, TCP)] {
        let (mut world, number) = (World::new(), if protocol == TCP { 6 } else { 17 });
        let stale = world.vm(0, "10.0.0.5");
        match is_floating {
            true => world.edit(|cloud| cloud.float(stale, ADDRESS)),
            false => forward(&mut world, stale, number),
        }
        allow_only(&mut world, number, [(Ingress, Some(7)), (Egress, None), (Ingress, Some(8))]);
        let open = if is_floating { [7, 8] } else { [107, 108] }.map(|port| {
            world.connect(Party::Outside, &format!("{ADDRESS}:{port}"), protocol).unwrap()
        });
        world.cut(0, true);
        let revoked = delete_gate(&mut world);
        tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
        let answers = open.map(|it| world.server_speaks(&it));
        assert_eq!(answers, [false, true], "floating: {is_floating}, protocol {number}");
    }
}

#[test]
fn and_its_calls_by_a_deleted_egress_rule_although_ingress_is_open() {
    use Direction::{Egress, Ingress};
    let mut world = World::new();
    let stale = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(stale, ADDRESS));
    allow_only(&mut world, 6, [(Egress, Some(7)), (Egress, Some(8)), (Ingress, None)]);
    let open = ["203.0.113.9:7", "203.0.113.9:8"].map(|to| world.connect(stale, to, TCP).unwrap());
    world.cut(0, true);
    let revoked = delete_gate(&mut world);
    tell(&mut world, HOSTS..HOSTS + 2, &revoked_at(revoked));
    assert_eq!(open.map(|it| world.client_speaks(&it)), [false, true]);
}

#[test]
fn a_host_delivers_nothing_from_an_address_pair_that_the_stale_sender_has_lost() {
    let mut world = World::new();
    let (stale, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let pair = AddressPair { cidr: net("10.0.0.200/32"), mac: world.cloud.read(stale).mac };
    world.edit(|cloud| cloud.port(stale).address_pairs.push(pair));
    let sends_as = |world: &mut World, source| {
        let mut packet = world.packet(stale, "10.0.0.6:7", Kind::Udp);
        packet.from.set_ip(ip(source));
        world.send(stale, &packet).is_some()
    };
    assert!(sends_as(&mut world, "10.0.0.200"));
    world.cut(0, true);
    world.edit(|cloud| cloud.port(stale).address_pairs.clear());
    assert_eq!(["10.0.0.200", "10.0.0.5"].map(|it| sends_as(&mut world, it)), [false, true]);
}
