//! Agents that have fallen behind, and links that are full.

use std::{collections::VecDeque, time::Duration};

use meshgate_datapath::{
    Arrival, DropReason,
    overload::{Clue, CpuUse, LinkUse, Load, Way, Work},
};

use crate::world::{
    Connection, Datagram, Disk, Kind, Node, Packet, Party, SERVER, TCP, UDP, World, host_ref,
};

const MS: Duration = Duration::from_millis(1);

fn two_vms() -> (World, Connection) {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.1.5"), world.vm(1, "10.0.1.6"));
    let connection = world.connect(client, "10.0.1.6:80", TCP).unwrap();
    (world, connection)
}

/// The tunnel packet that `send` causes, which has not arrived.
fn intercept(world: &mut World, send: impl FnOnce(&mut World)) -> Datagram {
    let network = std::mem::replace(&mut world.network, Box::new(|_| (0, false)));
    send(world);
    world.settle();
    world.network = network;
    world.capture.last().unwrap().clone()
}

fn arrives_after(world: &mut World, datagram: Datagram, millis: u64) -> bool {
    world.wait(millis);
    world.receive(datagram);
    world.arrival().is_some()
}

fn for_each_load(world: &mut World, note: impl Fn(&mut Load, Duration)) {
    let hosts = world.hosts.iter_mut().filter_map(|node| node.host.as_mut().map(|it| it.load()));
    let gateways = world.gateways.iter_mut().map(|node| node.gateway.load());
    hosts.chain(gateways).for_each(|load| note(load, world.now));
}

/// From now on every agent uses all of its share of the CPU.
fn keep_busy(world: &mut World) {
    let cpu = CpuUse { worker: 0, elapsed: 1_000 * MS, used: 1_000 * MS, cores: 1.0 };
    for_each_load(world, |load, _| load.note_cpu(cpu));
}

/// Every agent works for so long, and does not empty its queue.
fn work_for(world: &mut World, millis: u32) {
    for _ in 0..millis / 5 {
        world.wait(5);
        for_each_load(world, |load, now| {
            load.note_work(Work { lasted: 5 * MS, ..Work::FULL }, now)
        });
    }
}

/// In each 10 ms, every agent's oldest packet has waited for so many.
fn note_lags(world: &mut World, lags: impl IntoIterator<Item = u32>) {
    for lag in lags {
        world.wait(10);
        let oldest = Arrival::after(lag * MS, world.now);
        world.hosts.iter_mut().flat_map(|it| &mut it.host).for_each(|it| it.note_lag(oldest));
        world.gateways.iter_mut().for_each(|it| it.gateway.note_lag(oldest));
    }
}

/// Such an agent uses two thirds of its core.
#[test]
fn a_busy_agent_that_catches_up_after_a_stall_loses_nothing() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    for lag in (0..=200).rev().step_by(5) {
        note_lags(&mut world, [lag]);
        world.waited = lag * MS;
        assert!(world.works(&inside), "{lag}");
        assert!(world.connect(inside.client, SERVER, TCP).is_some(), "{lag}");
    }
}

#[test]
fn a_packet_is_overdue_after_100_ms_in_a_busy_agent_that_stays_behind_and_after_a_second_in_any() {
    let (mut world, inside) = two_vms();
    let outbound = world.connect(inside.client, SERVER, TCP).unwrap();
    for (waited, is_busy, passes) in
        [(1_000, false, true), (1_001, false, false), (100, true, true), (105, true, false)]
    {
        if is_busy {
            world.waited = 100 * MS;
            for _ in 0..4 {
                assert!(world.works(&inside) && world.works(&outbound));
                work_for(&mut world, 100);
            }
        }
        world.waited = waited * MS;
        assert_eq!(world.client_speaks(&inside), passes, "from a VM");
        world.waited = Duration::ZERO;
        for (from, packet) in [
            (inside.client, &inside.request),
            (outbound.client, &outbound.request),
            (Party::Outside, &outbound.response),
        ] {
            let datagram = intercept(&mut world, |world| world.inject(from, &packet.bytes()));
            world.waited = waited * MS;
            assert_eq!(arrives_after(&mut world, datagram, 0), passes, "by the tunnel: {packet:?}");
            world.waited = Duration::ZERO;
        }
        let before = world.capture.len();
        world.waited = waited * MS;
        world.server_speaks(&outbound);
        assert_eq!(world.capture.len() > before, passes, "from the outside");
    }
}

#[test]
fn an_agent_that_is_behind_sheds_new_connections_and_keeps_established_ones() {
    let (mut world, inside) = two_vms();
    let outbound = world.connect(inside.client, SERVER, TCP).unwrap();
    world.waited = 80 * MS;
    assert!(
        world.connect(inside.client, "10.0.1.6:80", TCP).is_some(),
        "one long wait is no overload"
    );
    for _ in 0..20 {
        world.wait(50);
        assert!(world.works(&inside) && world.works(&outbound));
    }
    assert!(world.connect(inside.client, "10.0.1.6:80", TCP).is_some(), "it is only slow");
    for _ in 0..4 {
        assert!(world.works(&inside) && world.works(&outbound));
        work_for(&mut world, 100);
    }
    assert!(world.connect(inside.client, "10.0.1.6:80", TCP).is_none());
    assert_eq!((world.drops(DropReason::Overloaded), world.count("overloaded")), (1, 2));
    let syn = world.packet(Party::Outside, &outbound.response.to.to_string(), Kind::tcp("S", 1, 0));
    world.send(Party::Outside, &syn);
    assert_eq!(world.gateways[1].counters().drops["overloaded"], 1);
    world.waited = 5 * MS;
    assert!(world.connect(inside.client, "10.0.1.6:80", TCP).is_some());
}

#[test]
fn a_reply_that_is_seconds_late_is_not_delivered_by_any_gateway() {
    let (mut world, inside) = two_vms();
    let dns = world.connect(inside.client, "203.0.113.9:53", UDP).unwrap();
    // The host sends by the other gateway.
    let reply = |world: &mut World| world.inject(Party::Outside, &dns.response.bytes());
    for is_dead in [false, true] {
        world.gateways[1].is_dead = is_dead;
        assert!(world.server_speaks(&dns));
        for (late_ms, passes) in [(1_900, true), (2_100, false), (15_000, false)] {
            let datagram = intercept(&mut world, reply);
            assert_eq!(arrives_after(&mut world, datagram, late_ms), passes, "{late_ms}");
            assert!(world.server_speaks(&dns));
        }
    }
    assert_eq!(world.drops(DropReason::TooOld), 4);
}

#[test]
fn one_late_packet_costs_the_other_direction_nothing() {
    let (mut world, inside) = two_vms();
    let datagram =
        intercept(&mut world, |world| world.inject(inside.client, &inside.request.bytes()));
    assert!(!arrives_after(&mut world, datagram, 9_000));
    assert!(world.works(&inside));
}

#[test]
fn a_sender_sheds_for_a_peers_full_link_and_not_for_a_slow_link_or_a_slow_peer() {
    for (is_path, is_full) in [(true, true), (true, false), (false, true)] {
        let (mut world, inside) = two_vms();
        world.vm(2, "10.0.1.7");
        // The receiver must find its link full before the sender begins.
        for _ in 0..30 {
            if is_full {
                world.hosts[1].host.as_mut().unwrap().load().note_link(LinkUse::FULL, world.now);
            }
            for (from, packet) in
                [(inside.client, &inside.request), (inside.server, &inside.response)]
            {
                let datagram = intercept(&mut world, |world| world.inject(from, &packet.bytes()));
                world.waited = if is_path { Duration::ZERO } else { 90 * MS };
                assert!(arrives_after(&mut world, datagram, 90));
                world.settle();
                world.waited = Duration::ZERO;
            }
        }
        let mut shed =
            |to| (0..20).filter(|_| world.connect(inside.client, to, TCP).is_none()).count();
        assert_eq!((shed("10.0.1.7:80"), shed("10.0.1.6:80") > 15), (0, is_path && is_full));
        assert_eq!(world.drops(DropReason::Congested) > 15, is_path && is_full);
    }
}

#[test]
fn a_path_so_full_that_nothing_is_answered_is_still_shed_for() {
    let (mut world, inside) = two_vms();
    let mut link = VecDeque::new();
    for _ in 0..60 {
        let send = |world: &mut World| world.inject(inside.client, &inside.request.bytes());
        for_each_load(&mut world, |load, now| load.note_link(LinkUse::FULL, now));
        let shed = world.drops(DropReason::Congested);
        let datagram = intercept(&mut world, send);
        link.push_back((world.drops(DropReason::Congested) == shed).then_some(datagram));
        world.wait(250);
        if link.len() > 10
            && let Some(datagram) = link.pop_front().unwrap()
        {
            assert!(!arrives_after(&mut world, datagram, 0));
        }
    }
    assert!(world.connect(inside.client, "10.0.1.6:80", TCP).is_none());
    assert_eq!(world.count("first_tries_shed"), 1);
}

#[test]
fn packets_that_are_authenticated_in_order_may_be_served_in_any() {
    let (mut world, inside) = two_vms();
    let send = |world: &mut World| world.inject(inside.client, &inside.request.bytes());
    let mut datagrams = Vec::from_iter((0..200).map(|_| intercept(&mut world, send).bytes));
    datagrams.push(datagrams[199].clone());
    let (from, arrival) = ("127.0.0.1:6000".parse().unwrap(), world.now.into());
    let Node { host: Some(host), outputs, .. } = &mut world.hosts[1] else { panic!() };
    let queued = datagrams.into_iter().filter_map(|mut datagram| {
        Some((host.authenticate(from, &mut datagram, arrival, outputs)?, datagram))
    });
    for (proof, mut datagram) in Vec::from_iter(queued).into_iter().rev() {
        host.from_authenticated(proof, &mut datagram, arrival, outputs);
    }
    assert_eq!((outputs.0.len(), world.drops(DropReason::Replayed)), (200, 1));
}

#[test]
fn a_message_that_is_authenticated_is_obeyed_only_in_its_turn_however_late() {
    let mut world = World::new();
    let (vm, peer) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.connect(peer, "10.0.0.5:80", TCP).unwrap();
    let pull = intercept(&mut world, |world| world.edit(|cloud| cloud.bind(vm, 1)));
    assert!(!pull.is_data() && pull.to == 0);
    let (mut bytes, arrival) = (pull.bytes, Arrival::after(1_500 * MS, world.now));
    let Node { host: Some(host), outputs, .. } = &mut world.hosts[0] else { panic!() };
    let proof = host.authenticate(host_ref(1).tunnel, &mut bytes, world.now.into(), outputs);
    assert!(outputs.0.is_empty());
    host.from_authenticated(proof.unwrap(), &mut bytes, arrival, outputs);
    assert!(!outputs.0.is_empty());
}

#[test]
fn a_host_tells_an_open_flows_packets_from_new_ones_by_every_way_in() {
    let mut world = World::new();
    let (vm, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(vm, "198.19.0.9"));
    let calls = [(Party::Outside, "198.19.0.9:80"), (neighbour.into(), "10.0.0.5:80")];
    for ((from, to), protocol) in calls.into_iter().flat_map(|it| [(it, TCP), (it, UDP)]) {
        let Connection { request, response, .. } = world.connect(from, to, protocol).unwrap();
        let clue = |way, packet: &Packet| {
            let frame = world.frame(vm, &packet.bytes());
            world.hosts[0].host.as_ref().unwrap().clue_of(vm, way, &frame)
        };
        assert!(matches!(clue(Way::ToPort, &request), Clue::Open(_)), "{request:?}");
        assert!(matches!(clue(Way::FromPort, &response), Clue::Open(_)), "{response:?}");
        let other = Packet { from: "203.0.113.8:1".parse().unwrap(), ..request.clone() };
        let syn = Packet { kind: Kind::tcp("S", 0, 0), ..request };
        match (protocol, clue(Way::ToPort, &other), clue(Way::ToPort, &syn)) {
            (TCP, Clue::Unknown(..), Clue::New(_)) | (UDP, Clue::New(_), Clue::New(_)) => {}
            wrong => panic!("{wrong:?}"),
        }
    }
}

#[test]
fn packets_that_open_no_flow_are_not_taken_for_new_connections() {
    let (mut world, inside) = two_vms();
    let Party::Vm(vm) = inside.client else { panic!() };
    let packet =
        |from: &str, to: &str, kind| Packet::new(from.parse().unwrap(), to.parse().unwrap(), kind);
    let open = world.packet(vm, "10.0.1.6:5000", Kind::Udp);
    assert!(world.send(vm, &open).is_some());
    for (packet, is_new) in [
        (packet("10.0.1.5:68", "10.0.1.1:67", Kind::Udp), false),
        (packet("10.0.1.1:67", "10.0.1.5:68", Kind::Udp), false),
        (packet("10.0.1.5:9", "224.0.0.18:9", Kind::Udp), false),
        (packet("10.0.1.5:9", "255.255.255.255:9", Kind::Udp), false),
        (packet("10.0.1.5:1", "10.0.1.1:1", Kind::Pong), false),
        (open, false),
        (packet("10.0.1.5:9", "10.0.1.1:53", Kind::Udp), true),
        (packet("10.0.1.5:1", "10.0.1.1:1", Kind::Ping), true),
    ] {
        for way in [Way::FromPort, Way::ToPort] {
            let (frame, host) = (world.frame(vm, &packet.bytes()), &world.hosts[0].host);
            let clue = host.as_ref().unwrap().clue_of(vm, way, &frame);
            assert_eq!(matches!(clue, Clue::New(_)), is_new, "{packet:?}, {way:?}");
        }
    }
}

#[test]
fn a_datagram_flow_whose_first_try_was_shed_loses_nothing_once_it_is_open() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    note_lags(&mut world, [110; 100]);
    let shed = (0..100).find_map(|_| {
        let packet = world.packet(inside.client, "10.0.1.6:53", Kind::Udp);
        let before = world.drops(DropReason::Overloaded);
        world.send(inside.client, &packet);
        (world.drops(DropReason::Overloaded) > before).then_some(packet)
    });
    let packet = shed.unwrap();
    note_lags(&mut world, [0; 2]);
    assert!(world.send(inside.client, &packet).is_some());
    note_lags(&mut world, [110; 10]);
    assert!((0..20).all(|_| world.send(inside.client, &packet).is_some()));
}

#[test]
fn an_agent_sheds_most_new_connections_as_soon_as_it_is_starved() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    note_lags(&mut world, [110; 25]);
    let opened = (0..200).filter(|_| world.connect(inside.client, "10.0.1.6:80", TCP).is_some());
    let opened = opened.count();
    assert!(opened <= 10, "{opened}");
}

#[test]
fn an_agent_that_is_starved_of_cpu_sheds_even_new_connections_that_have_not_waited() {
    for (lag_ms, is_busy, is_starved) in [(60, true, false), (95, true, true), (500, false, false)]
    {
        let (mut world, inside) = two_vms();
        let mut run = |lag_ms, seconds| {
            // It catches up each time that it runs.
            for _ in 0..20 * seconds {
                world.wait(50);
                if is_busy {
                    keep_busy(&mut world);
                }
                let host = world.hosts[0].host.as_mut().unwrap();
                host.note_lag(Arrival::after(lag_ms * MS, world.now));
                host.note_lag(world.now.into());
                assert!(world.works(&inside));
            }
            (0..50).filter(|_| world.connect(inside.client, "10.0.1.6:80", TCP).is_none()).count()
        };
        let shed = run(lag_ms, 10);
        assert!(if is_starved { shed > 35 } else { shed == 0 }, "{shed}");
        assert_eq!(run(0, 3), 0);
        run(lag_ms, 10);
        assert_eq!(run(45, 5), 0, "shorter waits may be the machine's");
    }
}

#[test]
fn an_agent_that_still_opens_connections_drops_no_packet_of_an_open_one() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    note_lags(&mut world, [110; 30]);
    world.waited = 110 * MS;
    let works = world.works(&inside);
    world.waited = Duration::ZERO;
    let opened = (0..100).filter(|_| world.connect(inside.client, "10.0.1.6:80", TCP).is_some());
    let opened = opened.count();
    assert!(works || opened <= 3, "{opened}");
}

#[test]
fn an_open_connection_loses_nothing_to_a_surge_that_refusing_new_ones_does_not_end() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    note_lags(&mut world, [110; 90]);
    world.waited = 110 * MS;
    assert!(world.works(&inside));
}

/// Between two stalls it is awake for 40 ms, and has caught up after 20.
#[test]
fn a_busy_agent_that_is_stalled_again_and_again_sheds_nothing() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    for stall in [600, 100, 300, 900].repeat(5) {
        world.wait(stall.into());
        for lag in [stall, stall / 2, 0, 0] {
            note_lags(&mut world, [lag]);
            world.waited = lag * MS;
            assert!(world.works(&inside), "{lag}");
            assert!(world.connect(inside.client, SERVER, TCP).is_some(), "{lag}");
        }
    }
}

#[test]
fn a_starved_agent_stops_shedding_once_its_queue_is_empty() {
    let (mut world, inside) = two_vms();
    keep_busy(&mut world);
    let shed = [&[110; 200][..], &[0; 2]].map(|lags| {
        note_lags(&mut world, lags.iter().copied());
        (0..50).filter(|_| world.connect(inside.client, "10.0.1.6:80", TCP).is_none()).count()
    });
    assert!(matches!(shed, [36..=50, 0]), "{shed:?}");
}

#[test]
fn hosts_leave_a_starved_gateway_for_one_with_room_and_shed_nothing() {
    for starved in 0..2 {
        let (mut world, inside) = two_vms();
        let outbound = world.connect(inside.client, SERVER, TCP).unwrap();
        keep_busy(&mut world);
        for _ in 0..100 {
            world.wait(50);
            let oldest = Arrival::after(95 * MS, world.now);
            world.gateways[starved].gateway.note_lag(oldest);
            for node in &mut world.gateways {
                node.gateway.on_timer(world.now, &mut node.outputs);
            }
            world.settle();
            assert!(world.works(&outbound));
            assert!(world.connect(inside.client, "203.0.113.9:53", UDP).is_some());
        }
    }
}

#[test]
fn hosts_shed_for_a_starved_gateway_only_what_would_cross_it() {
    let (mut world, inside) = two_vms();
    let outbound = world.connect(inside.client, SERVER, TCP).unwrap();
    let mut run = |lag_ms| {
        for _ in 0..100 {
            world.wait(50);
            keep_busy(&mut world);
            let oldest = Arrival::after(lag_ms * MS, world.now);
            world.gateways.iter_mut().for_each(|node| node.gateway.note_lag(oldest));
            assert!(world.works(&outbound));
        }
        // A gateway cannot tell that a datagram is a flow's first.
        ["203.0.113.9:53", "10.0.1.6:80"]
            .map(|to| (0..20).filter(|_| world.connect(inside.client, to, UDP).is_none()).count())
    };
    assert!(matches!(run(95), [16..=20, 0]));
    assert_eq!(run(0), [0, 0]);
}

#[test]
fn a_starved_agent_has_only_the_tenant_shed_whose_packets_starve_it() {
    for is_gateway in [true, false] {
        let mut world = World::new();
        let [red, green] =
            [0, 1].map(|tenant| world.edit(|cloud| cloud.boot(tenant, 0, "10.0.0.5")));
        let open = world.connect(green, SERVER, TCP).unwrap();
        for _ in 0..100 {
            world.wait(50);
            keep_busy(&mut world);
            for_each_load(&mut world, |load, now| {
                (0..100).for_each(|n| load.note_late(if n < 5 { green } else { red }.tenant, now))
            });
            let oldest = Arrival::after(95 * MS, world.now);
            match is_gateway {
                true => world.gateways.iter_mut().for_each(|it| it.gateway.note_lag(oldest)),
                false => world.hosts[0].host.as_mut().unwrap().note_lag(oldest),
            }
            assert!(world.works(&open));
        }
        let shed = [red, green]
            .map(|vm| (0..20).filter(|_| world.connect(vm, SERVER, TCP).is_none()).count());
        assert!(matches!(shed, [16..=20, 0]), "{is_gateway}: {shed:?}");
        let (host, gateway) = (world.hosts[0].host.as_ref().unwrap(), &world.gateways[0].gateway);
        let refuses = [red, green].map(|vm| match is_gateway {
            true => gateway.refuses_to_queue_new(vm.tenant, world.now.into()),
            false => host.refuses_to_queue_new(vm.tenant, world.now.into()),
        });
        assert_eq!(refuses, [true, false], "{is_gateway}");
    }
}

/// The gateways' own queues stand, and their sockets' waits go through `lags`. Returns how many of 20 new flows a host sheds.
fn shed_for_gateway_with_backlog(lags: &[u32]) -> usize {
    let (mut world, inside) = two_vms();
    let outbound = world.connect(inside.client, SERVER, TCP).unwrap();
    let mut is_losing = false;
    for &lag in lags {
        work_for(&mut world, 50);
        let request = outbound.request.bytes();
        let datagram = intercept(&mut world, |world| world.inject(outbound.client, &request));
        world.waited = 110 * MS;
        is_losing = !arrives_after(&mut world, datagram, 0);
        world.waited = Duration::ZERO;
        let oldest = Arrival::after(lag * MS, world.now);
        world.gateways.iter_mut().for_each(|node| node.gateway.note_lag(oldest));
        assert!(world.works(&outbound));
    }
    assert!(is_losing);
    (0..20).filter(|_| world.connect(inside.client, "203.0.113.9:53", UDP).is_none()).count()
}

#[test]
fn hosts_shed_for_a_gateway_that_loses_established_packets_although_its_waits_swing() {
    let shed = shed_for_gateway_with_backlog(&[120, 60, 110, 90, 70].repeat(10));
    assert!(shed >= 16, "{shed}");
}

#[test]
fn hosts_shed_nothing_for_a_gateway_with_one_tenants_backlog_and_one_stall() {
    assert_eq!(shed_for_gateway_with_backlog(&[[2; 50].as_slice(), &[150, 100, 50]].concat()), 0);
}

/// The client asks again, which begins a new session, and no reply has come before.
#[test]
fn a_first_reply_that_is_seconds_late_is_too_old_although_the_request_was_repeated() {
    let mut delivered = Vec::new();
    for keeps_sending in [false, true] {
        for restarts in [false, true] {
            let mut world = World::new();
            let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
            let request = world.packet(client, "10.0.0.6:53", Kind::Udp);
            assert!(world.send(client, &request).is_some());
            let reply = Packet { from: request.to, to: request.from, ..request.clone() };
            let send_reply = |world: &mut World| world.inject(server, &reply.bytes());
            let late = intercept(&mut world, send_reply);
            for _ in 0..5 {
                world.wait(1_000);
                if keeps_sending {
                    intercept(&mut world, send_reply);
                }
            }
            if restarts {
                world.restart(0, Disk::Kept);
            }
            assert!(world.send(client, &request).is_some());
            if arrives_after(&mut world, late, 100) {
                delivered.push((keeps_sending, restarts));
            }
        }
    }
    assert_eq!(delivered, []);
}
