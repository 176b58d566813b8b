//! What someone can do who has all the files of one host or gateway.

use std::time::Duration;

use meshgate_datapath::{Counter, DropReason};
use meshgate_model::{Generation, HostRef, Id, Object, ObjectRef, TenantId, Version};
use meshgate_schema::{Message, Schema};
use meshgate_testkit::{ethernet_frame, seal};
use meshgate_wire::tunnel::{self, BetweenHosts, End, FromGateway, Header, Marks};

use crate::world::*;

const THIEF: usize = 3;
const GATEWAYS: [usize; 2] = [HOSTS, HOSTS + 1];
const HUGE: Generation = Generation(u64::MAX - 1);

/// As much of `docs/schema.proto` as the thief needs.
#[derive(Schema)]
#[schema(skip_unknown, reserved(2, 4, 5, 6))]
enum Lie {
    #[schema(1)]
    Pull {
        #[schema(1)]
        asker: HostRef,
        #[schema(2)]
        before: u32,
        #[schema(3)]
        freeze: Option<Generation>,
    },
    #[schema(3)]
    Done {
        #[schema(1)]
        generation: Generation,
    },
    #[schema(7)]
    Query {
        #[schema(1)]
        generation: Generation,
    },
}

fn freeze(generation: Generation) -> Lie {
    Lie::Pull { asker: host_ref(THIEF), before: u32::MAX, freeze: Some(generation) }
}

/// Two VMs that talk, and one on the host that is stolen.
fn cloud() -> (World, [ObjectRef; 2]) {
    let mut world = World::new();
    let vms = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6")];
    world.vm(THIEF, "10.0.0.7");
    world.edit(|cloud| cloud.float(vms[1], "198.19.0.1"));
    assert!(all_works(&mut world, vms));
    (world, vms)
}

fn all_works(world: &mut World, [client, server]: [ObjectRef; 2]) -> bool {
    world.connect(client, "10.0.0.6:80", TCP).is_some()
        && world.connect(Party::Outside, "198.19.0.1:80", TCP).is_some()
        && [TCP, UDP].iter().all(|&protocol| world.connect(server, SERVER, protocol).is_some())
}

/// Sends a packet under the keys of agent `from`, with a sequence that is higher than any before.
fn send(world: &mut World, (from, to): (usize, usize), header: Header, payload: &[u8]) {
    let sequence = 1 << 50 | meshgate_testkit::sequence_at(world.now, world.capture.len() as u64);
    world.forge((from, to), Header { sequence, ..header }, payload);
    world.settle();
}

fn tell(world: &mut World, to: usize, port: ObjectRef, version: Version, lie: Lie) {
    let (kind, destination) = (tunnel::Kind::State, End { port: port.id, ..End::default() });
    let header = Header { kind, tenant: port.tenant, destination, version, ..Header::default() };
    send(world, (THIEF, to), header, &lie.encode());
}

fn version(world: &World) -> Version {
    world.cloud.tenants[&TenantId(1)].0
}

/// A relay says every second that there is nothing new.
fn hear_relay(world: &mut World, seconds: u64) {
    for _ in 0..seconds {
        world.wait(1_000);
        let now = world.now;
        world.hosts.iter_mut().for_each(|node| node.confirm(now));
        world.gateways.iter_mut().for_each(|it| it.gateway.confirm_config(Duration::ZERO, now));
        world.settle();
    }
}

fn refuted(world: &World) -> u64 {
    let gateways = world.gateways.iter().map(|it| it.gateway.stats().get(Counter::PeersRefuted));
    world.count("peers_refuted") + gateways.sum::<u64>()
}

#[test]
fn a_freeze_for_a_made_up_binding_is_undone_even_after_a_restart() {
    for (is_done, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, vms) = cloud();
        let version = version(&world);
        tell(&mut world, 1, vms[1], version, freeze(HUGE));
        if is_done {
            tell(&mut world, 1, vms[1], version, Lie::Done { generation: HUGE });
        }
        hear_relay(&mut world, 5);
        assert!(!all_works(&mut world, vms));
        if restarts {
            world.restart(1, Disk::Kept);
        }
        hear_relay(&mut world, 12);
        assert!(world.connect(vms[0], "10.0.0.6:80", TCP).is_some());
        hear_relay(&mut world, 1);
        assert!(all_works(&mut world, vms) && refuted(&world) == 1, "{is_done} {restarts}");
    }
}

#[test]
fn a_host_that_is_not_sure_of_its_config_keeps_believing_its_peer() {
    let (mut world, vms) = cloud();
    world.cut(1, true);
    world.edit(|cloud| cloud.bind(vms[1], 2));
    // Each of these could be an old batch, read after a pause.
    for _ in 0..20 {
        world.wait(3_000);
        hear_relay(&mut world, 2);
    }
    world.cut(1, false);
    hear_relay(&mut world, 12);
    assert!(all_works(&mut world, vms) && refuted(&world) == 0);
}

#[test]
fn pulls_for_made_up_ports_leave_room_for_another_tenant_and_no_trace() {
    let (mut world, [client, _]) = cloud();
    for id in 1..4_000 {
        let port = ObjectRef { id: Id(1 << 50 | id), ..client };
        tell(&mut world, 0, port, Version(u64::MAX), freeze(HUGE));
    }
    let other = world.edit(|cloud| cloud.boot(1, 0, "10.0.0.9"));
    assert!(world.connect(other, SERVER, TCP).is_some());
    hear_relay(&mut world, 12);
    assert_eq!(refuted(&world), 64);
    tell(&mut world, 0, ObjectRef { id: Id(1 << 51), ..client }, Version(u64::MAX), freeze(HUGE));
    hear_relay(&mut world, 12);
    assert_eq!(refuted(&world), 65, "the first ones still take up the tenant's room");
}

#[test]
fn a_port_that_a_packet_has_claimed_for_the_thief_goes_back() {
    for to in [&[0][..], &GATEWAYS] {
        let (mut world, vms @ [client, server]) = cloud();
        let (from, far) = ("198.19.0.1:5".parse().unwrap(), SERVER.parse().unwrap());
        let packet = Packet::new(from, far, Kind::tcp("A", 1, 1)).bytes();
        let frame = ethernet_frame(Default::default(), Default::default(), &packet);
        for &to in to {
            let header = Header {
                tenant: server.tenant,
                source: End { port: server.id, generation: HUGE },
                destination: End { port: Id(u64::from(to == 0) * client.id.0), ..End::default() },
                version: Version(u64::MAX),
                ..Header::default()
            };
            send(&mut world, (THIEF, to), header, &frame);
        }
        // A write to the port does not bring it back.
        world.edit(|cloud| cloud.port(server).groups.push(Id(99)));
        world.capture.clear();
        all_works(&mut world, vms);
        assert!(world.capture.iter().any(|it| it.to == THIEF && it.is_data()), "{to:?}");
        hear_relay(&mut world, 12);
        world.capture.clear();
        assert!(all_works(&mut world, vms) && refuted(&world) == to.len() as u64);
        assert!(world.capture.iter().all(|it| it.to != THIEF));
    }
}

#[test]
fn a_gateway_drops_the_fence_of_a_query_that_no_binding_bears_out() {
    for (is_huge, restarts) in [(true, false), (true, true), (false, false)] {
        let (mut world, vms @ [_, server]) = cloud();
        let own = world.cloud.read(server).binding.unwrap().generation;
        let (generation, version) = (if is_huge { HUGE } else { own }, version(&world));
        for to in GATEWAYS {
            tell(&mut world, to, server, version, Lie::Query { generation });
        }
        let now = world.now;
        world.gateways.iter_mut().filter(|_| restarts).for_each(|it| it.restart_with_record(now));
        assert!(world.connect(server, SERVER, UDP).is_none());
        hear_relay(&mut world, 12);
        let now = world.now;
        assert_eq!(refuted(&world), 2);
        world.gateways.iter_mut().filter(|_| restarts).for_each(|it| it.restart_with_record(now));
        assert!(all_works(&mut world, vms), "{is_huge} {restarts}");
    }
}

#[test]
fn the_thief_cannot_move_another_pairs_window_or_pull_in_anothers_name() {
    let (mut world, vms) = cloud();
    for (sender, to) in [(0, 1), (1, 0), (1, GATEWAYS[0]), (GATEWAYS[1], 1)] {
        let header = Header { sender: host_ref(THIEF).id, sequence: 1 << 50, ..Header::default() };
        let mut bytes = seal(&header, host_ref(to).id, true, &[]);
        // The last byte of the sender's id.
        bytes[19] = host_ref(sender).id.0 as u8;
        world.receive(Datagram { from: sender, to, bytes });
    }
    let (version, asker) = (version(&world), host_ref(2));
    tell(&mut world, 1, vms[1], version, Lie::Pull { asker, before: 0, freeze: Some(HUGE) });
    assert!(all_works(&mut world, vms));
    assert_eq!((world.drops(DropReason::Forged), world.drops(DropReason::Replayed)), (4, 0));
}

#[test]
fn a_stolen_gateway_cannot_speak_for_a_vm_or_its_host() {
    let (mut world, vms @ [client, server]) = cloud();
    let end = |vm: ObjectRef| End {
        port: vm.id,
        generation: world.cloud.read(vm).binding.unwrap().generation,
    };
    let (source, destination) = (end(client), end(server));
    let (tenant, version) = (client.tenant, version(&world));
    let header = Header { tenant, version, source, destination, ..Header::default() };
    let packet = world.packet(client, "10.0.0.6:80", Kind::Udp).bytes();
    let frame = world.frame(client, &packet);
    send(&mut world, (GATEWAYS[0], 1), header, &frame);
    assert!(world.arrival().is_none());
    let pull = Lie::Pull { asker: host_ref(GATEWAYS[0]), before: 0, freeze: Some(HUGE) };
    let state = Header { kind: tunnel::Kind::State, ..header };
    send(&mut world, (GATEWAYS[0], 1), state, &pull.encode());
    assert!(all_works(&mut world, vms) && world.drops(DropReason::Forged) == 2);
    send(&mut world, (THIEF, 1), header, &frame);
    assert!(world.arrival().is_some(), "a host of the tenant can");
}

/// One gateway sends the other a packet in the VM's name. Returns whether that leaves.
fn speaks_for(world: &mut World, [thief, honest]: [usize; 2], server: ObjectRef) -> bool {
    let (from, far) = ("198.19.0.1:5".parse().unwrap(), SERVER.parse().unwrap());
    let packet = Packet::new(from, far, Kind::tcp("A", 1, 1)).bytes();
    let frame = ethernet_frame(Default::default(), Default::default(), &packet);
    let header = Header {
        tenant: server.tenant,
        source: End { port: server.id, generation: HUGE },
        version: Version(u64::MAX),
        ..Header::default()
    };
    send(world, (thief, honest), header, &frame);
    world.arrival().is_some()
}

#[test]
fn a_stolen_host_cannot_speak_for_another_hosts_vm_of_its_tenant() {
    let (mut world, [_, server]) = cloud();
    let has_spoken = speaks_for(&mut world, [THIEF, GATEWAYS[0]], server);
    meshgate_testkit::expect_failure("a-stolen-host", || assert!(!has_spoken));
}

#[test]
fn a_stolen_host_cannot_pass_on_a_packet_that_another_hosts_vm_never_sent() {
    let (mut world, [client, server]) = cloud();
    let packet = world.packet(client, "10.0.0.6:80", Kind::Udp).bytes();
    let frame = ethernet_frame(world.mac(client), world.mac(server), &packet);
    let [source, destination] = [client, server]
        .map(|it| End { port: it.id, generation: world.cloud.binding(it).unwrap().generation });
    let (tenant, version) = (server.tenant, version(&world));
    let header =
        Header { tenant, source, destination, version, forwarded: true, ..Header::default() };
    send(&mut world, (THIEF, 1), header, &frame);
    let has_spoken = world.arrival().is_some();
    meshgate_testkit::expect_failure("a-stolen-host", || assert!(!has_spoken));
}

#[test]
fn a_stolen_gateway_cannot_speak_for_a_vm_to_one_that_has_not_heard_of_it() {
    let (mut world, [_, server]) = cloud();
    let thief = Id(host_ref(GATEWAYS[1]).id.0);
    world.edit(|cloud| cloud.objects(TenantId::FLEET).remove(&thief));
    let has_spoken = speaks_for(&mut world, [GATEWAYS[1], GATEWAYS[0]], server);
    assert!(!has_spoken);
}

/// Its id is like a host's, so a host without VMs plays it.
#[test]
fn a_stolen_gateway_with_a_hosts_kind_of_id_cannot_speak_for_a_vm() {
    let (mut world, vms @ [_, server]) = cloud();
    world.edit(|cloud| match cloud.objects(TenantId::FLEET).get_mut(&Id::SECRET) {
        Some(Object::Keyring(keyring)) => keyring.set_restored(Version::ZERO),
        _ => unreachable!(),
    });
    assert!(!speaks_for(&mut world, [2, GATEWAYS[0]], server));
    assert!(all_works(&mut world, vms));
}

#[test]
fn a_stolen_gateway_cannot_speak_for_a_vm_to_another_gateway_or_draw_its_traffic() {
    let ((mut world, [_, server]), thief) = (cloud(), GATEWAYS[0]);
    let has_spoken = speaks_for(&mut world, GATEWAYS, server);
    world.capture.clear();
    let is_reachable = world.connect(Party::Outside, "198.19.0.1:80", TCP).is_some();
    let is_drawn = world.capture.iter().any(|it| it.to == thief && it.is_data());
    assert_eq!((has_spoken, is_drawn, is_reachable), (false, false, true));
}

#[test]
fn a_stolen_gateway_cannot_ask_for_a_vms_flows_and_so_fence_off_its_host() {
    let (mut world, vms @ [_, server]) = cloud();
    let (kind, destination) = (tunnel::Kind::State, End { port: server.id, ..End::default() });
    let (tenant, version) = (server.tenant, version(&world));
    let header = Header { kind, tenant, destination, version, ..Header::default() };
    send(&mut world, GATEWAYS.into(), header, &Lie::Query { generation: HUGE }.encode());
    assert!(all_works(&mut world, vms));
}

#[test]
fn nobody_obeys_a_retired_host_or_sends_it_anything() {
    let (mut world, vms @ [client, _]) = cloud();
    let stolen = world.vm(THIEF, "10.0.0.8");
    let connections = [(stolen, "10.0.0.5:80"), (stolen, SERVER), (client, "10.0.0.8:80")]
        .map(|(from, to)| world.connect(from, to, TCP).unwrap());
    world.cut(THIEF, true);
    world.edit(|cloud| {
        let Some(Object::Keyring(keyring)) = cloud.objects(TenantId::FLEET).get_mut(&Id::SECRET)
        else {
            panic!()
        };
        keyring.keys[0].retired.push(host_ref(THIEF).id);
    });
    world.capture.clear();
    assert!(connections.iter().all(|connection| world.is_dead(connection)));
    assert!(world.capture.iter().all(|datagram| datagram.to != THIEF));
    let version = version(&world);
    tell(&mut world, 0, client, version, freeze(HUGE));
    assert!(all_works(&mut world, vms));
}

/// A packet has only two bits of a key's number, so the fourth rotation brings back the number of the old one.
#[test]
fn a_host_that_rotations_have_passed_exchanges_nothing_until_it_has_heard_a_relay() {
    use meshgate_model::{KeyMaterial, Secret};
    for tenant in [TenantId::FLEET, TenantId(1)] {
        let (mut world, vms @ [client, server]) = cloud();
        world.cut(0, true);
        for number in 1..=4 {
            world.edit(|cloud| {
                let Some(Object::Keyring(keyring)) = cloud.objects(tenant).get_mut(&Id::SECRET)
                else {
                    unreachable!()
                };
                keyring.sending += 1;
                keyring.keys[0].number += 1;
                keyring.keys[0].material = KeyMaterial::Whole(Secret([number; 16]));
            });
            for (from, to) in [(client, "10.0.0.6:80"), (server, "10.0.0.5:80")] {
                assert!(
                    world.connect(from, to, UDP).is_none() && world.arrival().is_none(),
                    "{number}"
                );
            }
        }
        world.cut(0, false);
        world.publish();
        hear_relay(&mut world, 3);
        assert!(all_works(&mut world, vms));
    }
}

/// The thief is of 0.1.0, and the backup lacks it. Its key lasts until the last step of the rotation.
#[test]
fn a_forgotten_gateway_speaks_for_no_vm_at_any_step_of_the_rotation_or_after_a_restart() {
    use meshgate_model::Epoch;
    let (mut world, vms @ [_, server]) = cloud();
    let keyring = |world: &mut World, change: &dyn Fn(&mut meshgate_model::Keyring)| {
        world.edit(|cloud| match cloud.objects(TenantId::FLEET).get_mut(&Id::SECRET) {
            Some(Object::Keyring(keyring)) => change(keyring),
            _ => unreachable!(),
        });
    };
    world.cloud.tenants.values_mut().for_each(|(it, _)| *it = Version::new(Epoch(1), 1));
    keyring(&mut world, &|it| it.set_restored(Version::ZERO));
    for step in 0..2 {
        if step == 1 {
            keyring(&mut world, &|it| {
                it.restored = None;
                it.keys.push(meshgate_model::Key { number: 9, ..it.keys[0].clone() });
            });
        }
        for restarts in [false, true] {
            let now = world.now;
            world
                .gateways
                .iter_mut()
                .filter(|_| restarts)
                .for_each(|it| it.restart_with_record(now));
            world.wait(100);
            for to in GATEWAYS {
                assert!(!speaks_for(&mut world, [2, to], server), "{step} {restarts}");
                let destination = End { port: server.id, ..End::default() };
                let (kind, tenant, version) = (tunnel::Kind::State, server.tenant, version(&world));
                let header = Header { kind, tenant, destination, version, ..Header::default() };
                send(&mut world, (2, to), header, &Lie::Query { generation: HUGE }.encode());
                for (source, marks) in [
                    (End::OUTSIDE, Marks::FromGateway(FromGateway::Detour)),
                    (destination, Marks::BetweenHosts(BetweenHosts::HandedBack)),
                ] {
                    let packet = world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp).bytes();
                    let frame = ethernet_frame(Default::default(), Default::default(), &packet);
                    let header = Header { kind: tunnel::Kind::Data, source, marks, ..header };
                    send(&mut world, (2, to), header, &frame);
                    assert!(world.arrival().is_none());
                }
            }
            assert!(all_works(&mut world, vms), "{step} {restarts}");
        }
    }
}
