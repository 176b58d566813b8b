//! Forgery, replay, floods and junk.

use meshgate_datapath::DropReason;
use meshgate_model::ObjectRef;
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::world::*;

#[test]
fn a_datagram_is_obeyed_once_and_only_as_it_was_sent() {
    let mut world = World::new();
    let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let connection = world.connect(client, "10.0.0.6:80", TCP).unwrap();
    for host in [2, 1] {
        world.edit(|cloud| cloud.bind(server, host));
    }
    for datagram in std::mem::take(&mut world.capture) {
        world.receive(datagram.clone());
        world.receive(Datagram { to: 3, ..datagram.clone() });
        for at in 0..datagram.bytes.len() {
            let mut forged = datagram.clone();
            forged.bytes[at] ^= 1;
            world.receive(forged);
        }
    }
    assert!(world.arrival().is_none() && world.capture.is_empty());
    assert!(world.drops(DropReason::Replayed) >= 9 && world.drops(DropReason::Forged) > 0);
    assert!(world.works(&connection));
}

#[test]
fn a_host_that_has_rebooted_takes_no_datagram_from_before() {
    for (index, delay, speaks_first) in [
        (0, 1_500, false),
        (0, 1_500, true),
        (0, 60_000, false),
        (2, 1_500, false),
        (2, 1_500, true),
        (2, 60_000, false),
    ] {
        let mut world = World::new();
        let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        world.capture.clear();
        world.connect(client, "10.0.0.6:80", UDP).unwrap();
        let earlier = world.capture[index].clone();
        assert!(earlier.is_data() && earlier.to == 1);
        world.wait(100);
        world.hosts[1].sessions = Default::default();
        world.restart(1, Disk::Blank);
        world.wait(delay);
        if speaks_first {
            let packet = world.packet(server, "10.0.0.5:81", Kind::Udp);
            assert!(world.send(server, &packet).is_some());
        }
        world.receive(earlier);
        world.settle();
        assert!(world.arrival().is_none(), "{index} {delay} {speaks_first}");
        assert_eq!(world.drops(DropReason::Replayed), 1);
        let packet = world.packet(client, "10.0.0.6:82", Kind::Udp);
        assert!(world.send(client, &packet).is_some(), "{index} {delay} {speaks_first}");
    }
}

#[test]
fn a_host_that_has_rebooted_takes_no_earlier_datagram_whenever_it_comes() {
    // Timestamps wrap after 131,072 ms, and then an old echo looks new.
    let is_taken = |&delay: &u64| {
        let mut world = World::new();
        let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        let connection = world.connect(client, "10.0.0.6:80", UDP).unwrap();
        world.capture.clear();
        (0..2).for_each(|_| assert!(world.client_speaks(&connection)));
        let earlier = std::mem::take(&mut world.capture);
        world.wait(100);
        world.hosts[1].sessions = Default::default();
        world.restart(1, Disk::Blank);
        world.wait(delay);
        earlier.into_iter().for_each(|datagram| world.receive(datagram));
        world.settle();
        world.arrival().is_some()
    };
    let taken: Vec<_> = [60_000, 131_072, 10 * 131_072].into_iter().filter(is_taken).collect();
    assert_eq!(taken, [0; 0]);
}

#[test]
fn a_host_that_has_rebooted_takes_no_state_message_from_before() {
    for has_rebooted in [false, true] {
        let mut world = World::new();
        let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.0.6"));
        world.edit(|cloud| cloud.bind(vm, 1));
        // The old host passes on what the VM sent just before it left.
        let packet = world.packet(vm, "10.0.0.6:80", Kind::Udp);
        world.capture.clear();
        world.inject_at(0, vm, &packet.bytes());
        assert!(world.arrival().is_some());
        let passed_on = world.capture[0].clone();
        assert!(!passed_on.is_data() && passed_on.to == 1);
        if has_rebooted {
            world.hosts[1].sessions = Default::default();
            world.restart(1, Disk::Blank);
        }
        world.wait(2_500);
        world.receive(passed_on);
        world.settle();
        assert!(world.arrival().is_none(), "{has_rebooted}");
    }
}

#[test]
fn a_syn_flood_evicts_no_connection_and_locks_nobody_else_out() {
    let mut world = World::with_table(8 << 20);
    let (flooder, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.vm(1, "10.0.0.7");
    let before = [flooder, neighbour].map(|vm| world.connect(vm, "10.0.0.7:80", TCP).unwrap());
    for _ in 0..40_000 {
        let syn = world.packet(flooder, "10.0.0.7:81", Kind::tcp("S", 0, 0));
        world.send(flooder, &syn);
    }
    assert_eq!(world.drops(DropReason::HalfOpenQuota), 40_000 - 32_768);
    assert_eq!(world.count("flows"), 4 + 32_768 + 16_384);
    assert!(before.iter().all(|connection| world.works(connection)));
    assert!(world.connect(neighbour, "10.0.0.7:80", TCP).is_some());
    world.wait(2_000);
    assert!(world.connect(flooder, "10.0.0.7:80", TCP).is_some());
}

#[test]
fn a_full_table_refuses_the_greedy_first_and_evicts_nothing() {
    let mut world = World::with_table(4096 * 64);
    let [a, b] = [world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6")];
    let [c, other] = [0, 1].map(|tenant| world.edit(|cloud| cloud.boot(tenant, 0, "10.0.0.7")));
    let fill = |world: &mut World, vm| {
        Vec::from_iter(std::iter::from_fn(|| world.connect(vm, SERVER, TCP)))
    };
    let mut all = vec![fill(&mut world, a), fill(&mut world, b)];
    world.restart(0, Disk::Kept);
    all.extend([fill(&mut world, c), fill(&mut world, other)]);
    // The first VM leaves some of its tenant's share, and the tenant leaves a third of the table.
    assert_eq!(Vec::from_iter(all.iter().map(Vec::len)), [2390, 341, 0, 910]);
    assert!(all.iter().flatten().all(|connection| world.works(connection)));
}

proptest! {
    #[test]
    fn no_frame_from_a_vm_panics_or_reaches_another_tenant(
        damage in vec((any::<Index>(), vec((any::<Index>(), any::<u8>()), 0..4), any::<Index>()), 40),
    ) {
        let mut world = World::with_table(64 << 10);
        let vm = world.vm(0, "10.0.0.5");
        world.vm(1, "10.0.1.5");
        world.edit(|cloud| cloud.boot(1, 1, "10.0.1.5"));
        let mut samples = Vec::new();
        for to in [SERVER, "10.0.1.5:80", "10.0.0.1:67"] {
            for kind in [Kind::Udp, Kind::Ping, Kind::tcp("S", 0, 0)] {
                let packet = world.packet(vm, to, kind);
                samples.extend([packet.reply(Kind::Udp).refusal().bytes(), packet.bytes()]);
            }
        }
        for (sample, changes, length) in damage {
            let mut frame = world.frame(vm, &samples[sample.index(samples.len())]);
            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut frame) = byte);
            // A wrong header checksum would stop most of them at the first check.
            frame[24..26].fill(0);
            let sum = etherparse::checksum::Sum16BitWords::new().add_slice(&frame[14..34]);
            frame[24..26].copy_from_slice(&sum.ones_complement().to_ne_bytes());
            frame.truncate(length.index(frame.len() * 8));
            world.hosts[0].send(vm, frame, world.now);
        }
        world.settle();
        let is_foreign = |party| matches!(party, Party::Vm(other) if other.tenant != vm.tenant);
        prop_assert!(!world.arrived.iter().any(|arrival| is_foreign(arrival.0)));
    }

    /// Any host of a tenant can seal a message, so even a sealed one may be nonsense.
    #[test]
    fn no_state_message_panics(
        damage in vec((any::<Index>(), vec((any::<Index>(), any::<u8>()), 1..6)), 40),
    ) {
        let mut world = World::with_table(64 << 10);
        let vm = world.vm(0, "10.0.0.5");
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        // The chunks are kept from the new host, so that it still waits for them.
        world.network = Box::new(|datagram| (usize::from(datagram.to != 1), false));
        world.capture.clear();
        world.edit(|cloud| cloud.bind(vm, 1));
        let samples = world.capture.clone();
        for (index, (sample, changes)) in damage.into_iter().enumerate() {
            let sample = sample.get(&samples);
            let to = meshgate_model::HostId(sample.to as u64 + 1);
            let (mut header, mut payload) = sample.open();
            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut payload) = byte);
            header.sequence += 1000 * (index as u64 + 1);
            let bytes = meshgate_testkit::reseal(&sample.bytes, &header, to, &payload);
            world.receive(Datagram { bytes, ..*sample });
        }
        world.hosts.iter_mut().for_each(|node| node.outputs.0.clear());
        world.inject(vm, &connection.request.bytes());
        world.count("flows");
    }
}

#[test]
fn a_gateway_that_has_rebooted_sends_no_datagram_of_a_one_way_stream_out_again() {
    for restarts in 1..=2 {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let packet = world.packet(vm, SERVER, Kind::Udp);
        (0..3).for_each(|_| assert!(world.send(vm, &packet).is_some()));
        let recorded = [world.handshakes.clone(), world.capture.clone()].concat();
        world.gateways.iter_mut().for_each(|it| it.sessions = Default::default());
        for _ in 0..restarts {
            world.wait(4_000);
            let now = world.now;
            world.gateways.iter_mut().for_each(|it| it.restart(now));
        }
        for loses_handshakes in [true, false] {
            world.loses_handshakes = loses_handshakes;
            recorded.iter().for_each(|datagram| world.receive(datagram.clone()));
            // A challenge that was lost is repeated after this.
            world.wait(110);
            assert!(world.arrival().is_none());
        }
        assert!(world.send(vm, &packet).is_some());
    }
}

#[test]
fn first_packets_wait_for_one_handshake_and_keep_their_order() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let packet = world.packet(client, "10.0.0.6:80", Kind::Udp);
    world.handshakes.clear();
    assert!(world.send(client, &packet).is_some() && world.send(client, &packet).is_some());
    assert_eq!(world.handshakes.len(), 2);

    world.wait(3_000);
    world.loses_handshakes = true;
    for number in 0..200 {
        assert!(world.send(client, &packet.clone().with_data([number])).is_none());
    }
    world.loses_handshakes = false;
    world.wait(110);
    world.inject(client, &packet.with_data([200]).bytes());
    world.settle();
    assert!(world.arrived.iter().map(|it| *it.2.last().unwrap()).eq(0..=200));
}

/// Three VMs, the second with a floating IP, and the large datagrams that the first has sent to `target`.
fn recorded_stream(world: &mut World, target: &str) -> ([ObjectRef; 3], Vec<Datagram>) {
    let vms = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"), world.vm(2, "10.0.0.7")];
    let packet = world.packet(vms[0], target, Kind::Udp).with_data([0; 1_300]);
    world.capture.clear();
    (0..1_000).for_each(|_| assert!(world.send(vms[0], &packet).is_some()));
    world.wait(3_000);
    (vms, std::mem::take(&mut world.capture).into_iter().filter(Datagram::is_data).collect())
}

#[test]
fn replays_of_an_earlier_session_take_no_room_from_the_next() {
    for target in ["10.0.0.6:80", SERVER] {
        let mut world = World::new();
        let ([client, ..], recorded) = recorded_stream(&mut world, target);
        let packet = world.packet(client, target, Kind::Udp);
        assert!(world.send(client, &packet).is_some());
        world.wait(3_000);
        // The challenges go to the replays' source, which does not answer.
        world.loses_handshakes = true;
        recorded.iter().cycle().take(2_000).for_each(|it| world.receive(it.clone()));
        world.settle();
        world.loses_handshakes = false;
        assert!(world.send(client, &packet).is_some(), "{target}");
    }
}

#[test]
fn a_peer_that_hears_no_challenge_leaves_room_for_other_peers_first_packets() {
    let mut world = World::new();
    let ([deaf, _, other], _) = recorded_stream(&mut world, "10.0.0.6:80");
    let packet = world.packet(deaf, "10.0.0.6:80", Kind::Udp).with_data([0; 1_300]);
    world.loses_handshakes = true;
    (0..1_000).for_each(|_| assert!(world.send(deaf, &packet).is_none()));
    world.loses_handshakes = false;
    assert!(world.connect(other, "10.0.0.6:80", TCP).is_some());
}
