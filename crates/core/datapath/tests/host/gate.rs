//! A host that knows it is behind passes none of that tenant's frames. An outage alone closes no gate.

use std::time::Duration;

use meshgate_model::{Direction, Id, Object, ObjectRef, Rule};

use crate::{floors::revoke, world::*};

/// Two VMs on host 0 and one on host 1, on a network that may be bridged to a wire.
fn site(mut world: World) -> (World, [ObjectRef; 3]) {
    let vms = [(0, "10.0.0.5"), (0, "10.0.0.6"), (1, "10.0.0.7")];
    let vms = vms.map(|(host, address)| world.vm(host, address));
    world.wait(1_000);
    (world, vms)
}

fn reaches(world: &mut World, from: ObjectRef, to: ObjectRef) -> bool {
    let addresses = [from, to].map(|it| format!("{}:7", world.cloud.address(it)));
    let frame = udp_frame((world.mac(from), world.mac(to)), &addresses[0], &addresses[1], b"");
    world.emit(from, &frame).contains(&to)
}

fn machine_reaches(world: &mut World, to: ObjectRef) -> bool {
    let frame = udp_frame((MACHINE, world.mac(to)), "10.0.0.250:7", "10.0.0.5:7", b"");
    world.emit_on_wire(&frame).contains(&to)
}

fn wait_beside_fresh_gateways(world: &mut World, millis: u64) {
    for _ in 0..millis / 100 {
        world.wait(100);
        let now = world.now;
        world.gateways.iter_mut().for_each(|it| it.gateway.heard_relay(Duration::ZERO, now));
    }
}

#[test]
fn an_outage_closes_no_gate_even_at_a_host_that_has_missed_its_last_edits() {
    for relays_speak in [false, true] {
        let (mut world, [own, neighbour, far]) = site(World::with_wire());
        revoke(&mut world);
        wait_beside_fresh_gateways(&mut world, 3_000);
        world.cloud.is_in_grace = true;
        world.cut(0, true);
        revoke(&mut world);
        world.store_down = true;
        for step in 1..60 {
            world.wait(500);
            let (stale, now) = (Duration::from_millis(500 * step), world.now);
            let hosts = world.hosts.iter_mut().flat_map(|it| &mut it.host).filter(|_| relays_speak);
            hosts.for_each(|it| it.heard_relay(stale, Default::default(), now));
            for (from, to) in [(own, neighbour), (own, far), (far, own)] {
                assert!(reaches(&mut world, from, to), "{relays_speak} {step}");
            }
            assert!(machine_reaches(&mut world, own), "{relays_speak} {step}");
        }
    }
}

#[test]
fn a_host_that_a_peer_has_found_below_the_floor_passes_no_frame_until_it_has_caught_up() {
    for is_sender in [true, false] {
        let (mut world, [own, neighbour, far]) = site(World::with_wire());
        world.cut(0, true);
        revoke(&mut world);
        world.wait(2_000);
        let ways = |world: &mut World| {
            let is_answered = world.ask(own, "10.0.0.7").is_some();
            [machine_reaches(world, own), reaches(world, own, neighbour), is_answered]
        };
        assert_eq!(ways(&mut world), [true; 3]);
        let (from, to) = if is_sender { (own, far) } else { (far, own) };
        assert!(!reaches(&mut world, from, to));
        world.wait(60_000);
        assert_eq!(ways(&mut world), [false; 3], "{is_sender}");
        world.wait(1_000);
        world.cut(0, false);
        assert_eq!(ways(&mut world), [true; 3], "{is_sender}");
    }
}

#[test]
fn a_host_with_only_physical_peers_learns_from_a_gateway_whether_it_is_below_the_floor() {
    for is_below in [true, false] {
        let (mut world, [own, ..]) = site(World::with_wire());
        world.gateways[0].is_dead = true;
        wait_beside_fresh_gateways(&mut world, 3_000);
        world.cut(0, true);
        world.vm(2, "10.0.0.8");
        if is_below {
            revoke(&mut world);
        }
        for step in 1..60 {
            wait_beside_fresh_gateways(&mut world, 100);
            let is_delivered = machine_reaches(&mut world, own);
            assert!(step < 28 || is_delivered != is_below, "{is_below} {step}");
        }
    }
}

#[test]
fn a_host_whose_stream_is_seconds_late_learns_that_it_is_below_the_floor() {
    let (mut world, [own, neighbour, _]) = site(World::new());
    let old = world.hosts[0].write_batch(&world.cloud);
    world.cut(0, true);
    revoke(&mut world);
    for _ in 0..80 {
        wait_beside_fresh_gateways(&mut world, 100);
        world.hosts[0].read_batch(&old, world.now);
        reaches(&mut world, own, neighbour);
    }
    assert!(!reaches(&mut world, own, neighbour));
}

#[test]
fn a_host_that_wakes_from_a_pause_or_restarts_late_delivers_nothing_by_a_deleted_rule() {
    for (is_from_wire, restarts) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut world, [own, _, far]) = site(World::with_wire());
        let call = |world: &mut World| match is_from_wire {
            true => machine_reaches(world, own),
            false => reaches(world, far, own),
        };
        assert!(call(&mut world));
        // The sender has only just caught up itself.
        world.cloud.is_in_grace = true;
        world.cut(0, true);
        world.hosts[0].pause();
        world.edit(|cloud| cloud.delete(Cloud::INGRESS));
        // The first gateway has no relay.
        for _ in 0..60 {
            world.wait(100);
            world.gateways[1].gateway.heard_relay(Duration::ZERO, world.now);
        }
        match restarts {
            true => world.restart(0, Disk::Kept),
            false => world.hosts[0].resume(world.now),
        }
        assert!(!call(&mut world), "{is_from_wire} {restarts}");
        world.wait(100);
        world.cut(0, false);
        world.wait(1_000);
        assert_eq!(world.frames_at(own).count(), 0);
    }
}

#[test]
fn a_packet_that_is_overdue_after_a_pause_is_not_held_and_delivered_later() {
    for (waited_ms, arrivals) in [(0, 1), (1_001, 0)] {
        let (mut world, [own, neighbour, _]) = site(World::new());
        assert!(reaches(&mut world, own, neighbour));
        world.hosts[0].pause();
        world.wait(6_000);
        world.hosts[0].resume(world.now);
        world.waited = Duration::from_millis(waited_ms);
        assert!(!reaches(&mut world, own, neighbour));
        world.waited = Duration::ZERO;
        world.wait(1_000);
        assert_eq!(world.frames_at(neighbour).count(), arrivals, "{waited_ms}");
    }
}

#[test]
fn a_false_word_of_a_floor_ends_with_the_stores_next_confirmation() {
    let (mut world, [own, neighbour, far]) = site(World::new());
    let floor = meshgate_model::Version(1 << 30);
    world.store_down = true;
    world.wait(2_000);
    world.hosts[0].is_cut = true;
    world.vm(2, "10.0.0.8");
    world.hosts[1].host.as_mut().unwrap().raise_floors(&[(own.tenant, floor)]);
    assert!(!reaches(&mut world, own, far) && !reaches(&mut world, own, neighbour));
    world.store_down = false;
    world.wait(1_000);
    world.cut(0, false);
    assert!(reaches(&mut world, own, neighbour));
}

/// The host of the second VM misses the last edit before every relay dies.
#[test]
fn what_is_deleted_just_before_an_outage_binds_at_the_current_end() {
    for (lost, is_secured, protocol) in [Direction::Ingress, Direction::Egress]
        .into_iter()
        .flat_map(|it| [(it, true, TCP), (it, true, UDP), (it, false, TCP), (it, false, UDP)])
    {
        let mut world = World::new();
        let (current, stale) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
        let [ingress, egress] = world.edit(|cloud| {
            cloud.float(stale, "198.19.0.1");
            cloud.port(current).port_security = is_secured;
            cloud.port(stale).groups = [Id(9)][..].into();
            [Direction::Ingress, Direction::Egress].map(|direction| {
                cloud.add(0, Object::Rule(Rule { group: Id(9), direction, ..Rule::default() }))
            })
        });
        let mut calls = Vec::<(Direction, Party, &str)>::new();
        calls.push((Direction::Ingress, current.into(), "10.0.0.6:7"));
        calls.push((Direction::Ingress, Party::Outside, "198.19.0.1:7"));
        calls.push((Direction::Egress, stale.into(), SERVER));
        if is_secured {
            calls.push((Direction::Egress, stale.into(), "10.0.0.5:7"));
        }
        let open =
            Vec::from_iter(calls.iter().map(|it| world.connect(it.1, it.2, protocol).unwrap()));
        world.cloud.is_in_grace = true;
        world.cut(0, true);
        world.edit(|cloud| cloud.delete(if lost == Direction::Ingress { ingress } else { egress }));
        world.store_down = true;
        world.wait(1_500);
        for _ in 0..2 {
            for (&(direction, from, to), open) in calls.iter().zip(&open) {
                let (stays, case) = (direction != lost, (lost, is_secured, protocol, from, to));
                assert_eq!(world.client_speaks(open), stays, "{case:?}");
                assert!(!stays || world.server_speaks(open), "{case:?}");
                let kind = if protocol == TCP { Kind::tcp("S", 1, 0) } else { Kind::Udp };
                let call = world.packet(from, to, kind);
                assert_eq!(world.send(from, &call).is_some(), stays, "{case:?}");
            }
            world.wait(20_000);
        }
    }
}

#[test]
fn a_port_that_is_bound_elsewhere_reaches_nobody_from_its_old_host() {
    let mut world = World::new();
    let (ghost, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let open = world.connect(ghost, "10.0.0.6:7", UDP).unwrap();
    world.network =
        Box::new(|it| (usize::from(![(0, 2), (2, 0)].contains(&(it.from, it.to))), false));
    world.cut(0, true);
    world.edit(|cloud| {
        cloud.bind(ghost, 2);
        cloud.runs_on.insert(ghost, 0);
    });
    for (wait, arrives) in [(100, true), (100, true), (900, false), (20_000, false)] {
        world.wait(wait);
        world.arrived.clear();
        let frame = world.frame(ghost, &open.request.bytes());
        world.hosts[0].send(ghost, frame, world.now);
        assert_eq!(world.arrival().is_some(), arrives, "{wait}");
    }
}

/// Release 0.4.0 objects to no packet of a flow that has been validated since the last revocation.
#[test]
fn a_flow_with_a_stale_host_is_not_saved_as_validated_by_the_version_that_it_lacks() {
    let (mut world, [own, _, far]) = site(World::new());
    let open = world.connect(far, "10.0.0.5:7", UDP).unwrap();
    let validated = |world: &World| {
        world.hosts[1].host.as_ref().unwrap().flows(far, 1, world.now).flows[0].version
    };
    let before = validated(&world);
    world.cloud.is_in_grace = true;
    world.cut(0, true);
    revoke(&mut world);
    assert!((0..3).all(|_| world.works(&open)));
    assert_eq!(validated(&world), before);
    world.cut(0, false);
    assert!(world.works(&open));
    assert_eq!(validated(&world), world.cloud.tenants[&own.tenant].0);
}

#[test]
fn a_guests_deleted_port_loses_the_vms_of_its_own_host_at_once_beside_a_dead_gateway() {
    for dead in 0..2 {
        let mut world = World::new();
        let vms = [(BLUE, "10.0.0.5"), (BLUE, "10.0.0.6"), (GREEN, "10.0.0.7")];
        let [owner, own, guest] = vms.map(|(project, address)| world.vm_of(project, 0, address));
        let frame =
            udp_frame((world.mac(owner), world.mac(guest)), "10.0.0.5:7", "10.0.0.7:7", b"");
        assert_eq!(world.emit(owner, &frame), [guest]);
        world.gateways[dead].is_dead = true;
        world.cut(0, true);
        world.edit(|cloud| cloud.delete(guest.id));
        wait_beside_fresh_gateways(&mut world, 10_000);
        assert_eq!(world.emit(owner, &frame), [], "{dead}");
        // That has had the gateways asked. Only the gate keeps the owner's own ports apart.
        assert!(!reaches(&mut world, owner, own), "{dead}");
    }
}
