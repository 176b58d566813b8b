//! Source NAT, floating IPs, port forwarding and gateways.

use std::collections::BTreeSet;

use meshgate_datapath::DropReason;
use meshgate_model::{Floating, Forward, RangeState};

use crate::world::*;

const FLOATING: &str = "198.19.0.1";

#[test]
fn source_nat_carries_tcp_udp_and_pings_and_lets_nothing_else_in() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let range = world.cloud.ranges(vm)[0];
    for protocol in [TCP, UDP] {
        let connection = world.connect(vm, SERVER, protocol).unwrap();
        let public = connection.response.to;
        assert!(
            *public.ip() == range.address && (range.first..=range.last).contains(&public.port())
        );
        assert!(world.works(&connection));
        assert!(world.connect(Party::Outside, &public.to_string(), protocol).is_none());
    }
    let ping = world.packet(vm, "203.0.113.9:0", Kind::Ping);
    let (_, seen) = world.send(vm, &ping).unwrap();
    assert_eq!(world.send(Party::Outside, &seen.reply(Kind::Pong)).unwrap().1.to, ping.from);
    world.wait(1_000);
    assert_eq!(world.count("gateway_probes_sent"), 1, "only the first packet is sent on no news");
}

#[test]
fn a_floating_ip_remaps_no_connection_when_it_comes_or_goes() {
    for protocol in [TCP, UDP] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let before = world.connect(vm, SERVER, protocol).unwrap();
        world.edit(|cloud| cloud.float(vm, FLOATING));
        let out = world.connect(vm, SERVER, protocol).unwrap();
        let inbound = world.connect(Party::Outside, "198.19.0.1:22", protocol).unwrap();
        assert_eq!(
            (*out.response.to.ip(), out.response.to.port()),
            (ip(FLOATING), out.request.from.port())
        );
        assert!(world.works(&before));

        world.edit(|cloud| cloud.detail(vm).floating.clear());
        for _ in 0..4 {
            assert!(world.is_dead(&out) && world.is_dead(&inbound) && world.works(&before));
            world.wait(20_000);
        }
    }
}

/// Calls by a floating IP, which then goes to the VM that is returned.
fn calls_before_a_move(
    protocol: Protocol,
    meanwhile: fn(&mut World),
) -> (World, meshgate_model::ObjectRef, Vec<Connection>) {
    let mut world = World::new();
    let (former, next) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(former, FLOATING));
    let calls = Vec::from_iter((0..40).map(|_| world.connect(former, SERVER, protocol).unwrap()));
    meanwhile(&mut world);
    world.edit(|cloud| {
        cloud.detail(former).floating.clear();
        cloud.float(next, FLOATING);
    });
    (world, next, calls)
}

#[test]
fn a_floating_ips_next_vm_gets_new_calls_at_once_and_no_answer_to_the_former() {
    for protocol in [TCP, UDP] {
        let (mut world, next, calls) = calls_before_a_move(protocol, |world| world.hosts[0].kill());
        assert!(world.connect(Party::Outside, "198.19.0.1:22", protocol).is_some());
        assert!(calls.iter().all(|it| world.send(Party::Outside, &it.response).is_none()));
        for call in calls.iter().filter(|_| protocol == UDP) {
            let mut same = call.request.clone();
            same.from.set_ip(ip("10.0.0.6"));
            assert!(world.send(next, &same).is_some());
            assert_eq!(world.send(Party::Outside, &call.response).unwrap().0, next.into());
        }
    }
}

fn run_gateways(world: &mut World, millis: u64) {
    for _ in 0..millis / 100 {
        world.wait(100);
        for it in world.gateways.iter_mut().filter(|it| !it.is_dead) {
            it.gateway.on_timer(world.now, &mut it.outputs);
        }
        world.settle();
    }
}

/// The first gateway has carried the calls, which have had no answer yet. The answers come by the second.
#[test]
fn a_gateway_that_has_missed_the_word_gives_a_floating_ips_next_vm_no_answer() {
    type Fault = fn(&mut World);
    let faults: [(Fault, Fault); 3] = [
        (|world| world.gateways[0].is_cut = true, |_| {}),
        (
            |world| world.network = Box::new(|it| (usize::from(it.from.min(it.to) < HOSTS), false)),
            |_| {},
        ),
        (|_| {}, |world| world.gateways[1].restart(world.now)),
    ];
    for (case, (before, after)) in faults.into_iter().enumerate() {
        let mut world = World::new();
        let (former, next) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        world.edit(|cloud| cloud.float(former, FLOATING));
        world.gateways[1].is_dead = true;
        world.connect(former, SERVER, TCP);
        world.wait(200);
        let calls = Vec::from_iter((0..40).map(|_| world.packet(former, SERVER, Kind::Udp)));
        let calls = Vec::from_iter(calls.iter().map(|it| world.send(former, it).unwrap().1));
        world.gateways[1].is_dead = false;
        before(&mut world);
        world.edit(|cloud| {
            cloud.detail(former).floating.clear();
            cloud.float(next, FLOATING);
        });
        after(&mut world);
        let by_second = |world: &mut World, packet: &Packet| {
            world.gateways[1].take_from_outside(&packet.bytes(), world.now);
            world.arrival().is_some()
        };
        for _ in 0..4 {
            assert!(calls.iter().all(|it| !by_second(&mut world, &it.reply(Kind::Udp))), "{case}");
            run_gateways(&mut world, 200);
            world.network = Box::new(|_| (1, false));
        }
        let call = world.packet(Party::Outside, "198.19.0.1:53", Kind::Udp);
        assert!(by_second(&mut world, &call), "{case}");
    }
}

/// A project's floating IP goes to its VM on another project's network by two writes.
#[test]
fn a_floating_ip_that_is_on_two_ports_for_a_moment_gives_neither_the_others_answers() {
    for tenants in [[0, 1], [1, 0]] {
        let mut world = World::new();
        let vms @ [former, next] =
            tenants.map(|it| world.edit(|cloud| cloud.boot(it, 0, "10.0.0.5")));
        world.edit(|cloud| cloud.float(former, FLOATING));
        let open = world.connect(former, SERVER, UDP).unwrap();
        world.edit(|cloud| cloud.float(next, FLOATING));
        assert!(world.send(Party::Outside, &open.response).is_none_or(|it| it.0 == former.into()));
        for vm in vms {
            let call = world.packet(vm, SERVER, Kind::Udp);
            let answer = world.send(vm, &call).map(|it| it.1.reply(Kind::Udp));
            let arrival = answer.and_then(|it| world.send(Party::Outside, &it));
            assert!(arrival.is_none_or(|it| it.0 == vm.into()), "{tenants:?}");
        }
    }
}

#[test]
fn a_gateway_that_meets_a_move_in_its_log_invites_no_traffic_while_it_holds_that_address() {
    for (is_other_dead, wait) in [(true, 500), (false, 100)] {
        let (mut world, ..) = calls_before_a_move(UDP, |_| {});
        let stream = world.connect(Party::Outside, "198.19.0.1:53", UDP).unwrap();
        run_gateways(&mut world, 4_000);
        world.gateways[1].is_dead = is_other_dead;
        world.gateways[0].restart_with_record(world.now);
        for waited in (0..=wait).step_by(100) {
            let invites = world.gateways[0].gateway.invites_traffic(world.now);
            world.gateways[0].take_from_outside(&stream.request.bytes(), world.now);
            let passes = world.arrival().is_some();
            assert_eq!([invites, passes], [waited == wait; 2], "{is_other_dead} {waited}");
            run_gateways(&mut world, 100);
        }
    }
}

#[test]
fn a_dead_gateway_delays_a_floating_ips_datagrams_by_half_a_second() {
    let (mut world, ..) = calls_before_a_move(UDP, |world| world.gateways[1].is_dead = true);
    assert!(world.connect(Party::Outside, "198.19.0.1:22", TCP).is_some());
    world.wait(500);
    assert!(world.connect(Party::Outside, "198.19.0.1:53", UDP).is_some());
}

#[test]
fn a_floating_ips_next_vm_gets_no_answer_to_any_of_thousands_of_calls() {
    let mut world = World::new();
    let (former, next) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.float(former, FLOATING));
    let call = |_| {
        let request = world.packet(former, SERVER, Kind::Udp);
        world.send(former, &request).unwrap().1.reply(Kind::Udp)
    };
    let answers = Vec::from_iter((0..5_000).map(call));
    world.edit(|cloud| {
        cloud.detail(former).floating.clear();
        cloud.float(next, FLOATING);
    });
    assert!(world.connect(Party::Outside, "198.19.0.1:22", UDP).is_some());
    for gateway in [1, 0] {
        assert!(answers.iter().all(|it| world.send(Party::Outside, it).is_none()), "{gateway}");
        world.gateways[gateway].is_dead = true;
    }
}

#[test]
fn a_floating_ips_next_vm_gets_no_answer_to_a_call_that_every_gateway_has_forgotten() {
    let (mut world, _, calls) = calls_before_a_move(UDP, |_| {});
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    world.wait(1_000);
    let answer = world.send(Party::Outside, &calls[0].response);
    meshgate_testkit::expect_failure("answers-follow-a-floating-ip", || assert!(answer.is_none()));
}

#[test]
fn a_guest_that_starts_without_the_hook_has_nat() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.hosts[0].hypervisor.lacks_hook = true;
    world.boot(vm);
    let call = world.connect(vm, SERVER, TCP);
    meshgate_testkit::expect_failure("waits-that-are-not-bounded", || assert!(call.is_some()));
}

#[test]
fn without_snat_only_a_floating_ip_gets_out() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let before = world.connect(vm, SERVER, TCP).unwrap();
    world.edit(|cloud| cloud.router(ROUTER).snat = false);
    assert!(world.is_dead(&before) && world.connect(vm, SERVER, TCP).is_none());
    assert_eq!(world.drops(DropReason::NoPublicAddress), 1);
    world.edit(|cloud| cloud.float(vm, FLOATING));
    assert!(world.connect(vm, SERVER, TCP).is_some());
}

#[test]
fn forwarded_ports_lead_to_their_vms_under_those_vms_rules() {
    let mut world = World::new();
    let vms = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5")];
    for (vm, public_ports, private_ports) in
        [(vms[0], (2000, 2009), (80, 89)), (vms[1], (3000, 3009), (22, 22))]
    {
        let via = Floating {
            router: ROUTER,
            public: ip(FLOATING).into(),
            private: world.cloud.address(vm).into(),
        };
        world.edit(|cloud| {
            cloud.detail(vm).forwards.push(Forward {
                via,
                protocol: 6,
                public_ports,
                private_ports,
            })
        });
    }
    let mut call =
        |port, protocol| world.connect(Party::Outside, &format!("{FLOATING}:{port}"), protocol);
    let (first, second) = (call(2003, TCP).unwrap(), call(3003, TCP).unwrap());
    assert!(call(2003, UDP).is_none() && call(2010, TCP).is_none());
    assert_eq!(first.response.from, "10.0.0.5:83".parse().unwrap());
    assert_eq!(second.response.from, "10.0.1.5:22".parse().unwrap());

    let mut twin = Packet { kind: Kind::tcp("S", 0, 0), ..second.request.clone() };
    twin.to.set_port(3004);
    assert_eq!(world.send(Party::Outside, &twin), None);
    assert!(world.works(&second));

    world.edit(|cloud| cloud.port(vms[0]).groups.clear());
    world.edit(|cloud| cloud.detail(vms[1]).forwards.clear());
    assert!(world.is_dead(&first) && world.is_dead(&second));
}

#[test]
fn a_call_to_a_public_address_turns_round_at_a_gateway() {
    let mut world = World::new();
    let server = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(server, FLOATING));
    let clients =
        [server, world.vm(0, "10.0.0.6"), world.edit(|cloud| cloud.boot(1, 1, "10.0.0.5"))];
    for client in clients {
        let connection = world.connect(client, "198.19.0.1:80", TCP).unwrap();
        assert_eq!(connection.server, server.into());
        assert!(!connection.response.to.ip().is_private() && world.works(&connection));
    }
}

#[test]
fn the_outside_cannot_pose_as_a_part_of_the_tenant() {
    use meshgate_model::{Object, Remote, Rule};
    let mut world = World::new();
    let (server, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.float(server, FLOATING);
        cloud.add_network(0, 9, 1400);
        cloud.route(ROUTER, "172.16.0.0/12", "10.0.0.6");
        cloud.route(ROUTER, "128.0.0.0/1", "10.0.0.6");
    });
    // A source; whether it gets in where everyone may, and where only 10.0.0.0/8 may.
    let cases = [
        ("10.0.0.6", [false, false]),
        ("10.0.2.9", [false, false]),
        ("172.16.0.9", [false, false]),
        ("10.0.9.9", [true, false]),
        ("10.1.0.9", [true, true]),
        ("203.0.113.7", [true, false]),
    ];
    for (nth, allowed) in ["0.0.0.0/0", "10.0.0.0/8"].into_iter().enumerate() {
        let rule = Rule { group: GROUP, remote: Remote::Cidr(net(allowed)), ..Rule::default() };
        world.edit(|cloud| cloud.put(0, Cloud::INGRESS, Object::Rule(rule)));
        for (source, passes) in cases {
            let mut packet = world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp);
            packet.from.set_ip(ip(source));
            assert_eq!(world.send(Party::Outside, &packet).is_some(), passes[nth], "{source}");
        }
    }
}

#[test]
fn errors_and_fragments_are_translated_both_ways() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let Connection { request, response, .. } = world.connect(vm, SERVER, UDP).unwrap();
    let cases = [(Party::from(vm), &request, &response), (Party::Outside, &response, &request)];
    for (from, packet, reverse) in cases {
        let (to, seen) = world.send(from, packet).unwrap();
        let (party, report) = world.send(to, &seen.refusal()).unwrap();
        let Kind::Error(_, cause) = report.kind else { panic!() };
        assert_eq!((party, cause.from, cause.to), (from, packet.from, packet.to));
        assert_eq!((report.from.ip(), report.to.ip()), (packet.to.ip(), packet.from.ip()));

        let long = Packet { data: vec![5; 3000], may_split: true, ..packet.clone() };
        long.pieces(1480).iter().rev().for_each(|piece| world.inject(from, piece));
        let (_, seen) = world.arrival().unwrap();
        assert_eq!((seen.from, seen.to, seen.data), (reverse.to, reverse.from, long.data));
    }
    let too_long = Packet { data: vec![0; 1450], ..response.clone() };
    for (packet, expected) in [(too_long, 3), (Packet { ttl: 1, ..response }, 11)] {
        let (party, report) = world.send(Party::Outside, &packet).unwrap();
        let Kind::Error(kind, cause) = report.kind else { panic!() };
        assert_eq!(
            (party, kind, cause.to, report.from.ip()),
            (Party::Outside, expected, packet.to, packet.to.ip())
        );
    }
}

#[test]
fn ranges_grow_for_55_000_connections_and_come_back_when_idle() {
    let mut world = World::with_table(8 << 20);
    let vm = world.vm(0, "10.0.0.5");
    let all: Vec<_> = (0..55_000).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
    assert_eq!(all.iter().map(|c| c.response.to).collect::<BTreeSet<_>>().len(), all.len());
    assert_eq!(world.count("held"), 0, "growth came late");
    assert!(world.count("range_asks_sent") < 20);

    let (last, rest) = all.split_last().unwrap();
    rest.iter().for_each(|connection| world.close(connection));
    world.wait(300_000);
    let active = world.cloud.ranges(vm).iter().filter(|range| range.state == RangeState::Active);
    assert!(active.count() <= 2 && world.works(last));
}

#[test]
fn exhaustion_fails_only_that_vms_new_connections_to_that_destination() {
    let mut world = World::new();
    let (vm, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.store_down = true;
    let all: Vec<_> = (0..64).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
    assert!(world.connect(vm, SERVER, TCP).is_none());
    world.wait(1_000);
    assert_eq!(world.drops(DropReason::NatExhausted), 1);
    assert!(world.connect(vm, "203.0.113.10:80", TCP).is_some());
    assert!(world.connect(neighbour, SERVER, TCP).is_some());
    assert!(all.iter().all(|connection| world.works(connection)));

    world.close(&all[9]);
    world.wait(2_000);
    assert_eq!(world.connect(vm, SERVER, TCP).unwrap().response.to, all[9].response.to);
}

#[test]
fn a_late_segment_does_not_reach_the_next_user_of_its_port() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let all: Vec<_> = (0..64).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
    world.close(&all[0]);
    world.wait(2_000);
    let syn = world.packet(vm, SERVER, Kind::tcp("S", u32::MAX - (1 << 20), 0));
    let (_, seen) = world.send(vm, &syn).unwrap();
    assert_eq!(seen.from, all[0].response.to);
    assert_eq!(world.send(Party::Outside, &all[0].response), None);

    let accept = seen.reply(Kind::tcp("SA", u32::MAX, u32::MAX - (1 << 20) + 1));
    assert!(world.send(Party::Outside, &accept).is_some());
    assert_eq!(world.send(Party::Outside, &all[0].response), None);

    // The new connection's own get through, however far it has got.
    for sent in (0..3 << 20).step_by(30_000) {
        let sequence = (u32::MAX - (1 << 20)).wrapping_add(sent + 1);
        assert!(world.send(Party::Outside, &seen.reply(Kind::tcp("A", 0, sequence))).is_some());
        world.send(vm, &Packet { kind: Kind::tcp("A", sequence, 0), ..syn.clone() }).unwrap();
    }
}

#[test]
fn a_quiet_host_loses_nothing_to_a_gateway_that_died_a_second_ago() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connection = world.connect(vm, SERVER, UDP).unwrap();
    world.wait(1_000);
    assert!(world.client_speaks(&connection));
    let used = world.capture.last().unwrap().to - HOSTS;
    assert!(world.server_speaks(&connection));
    world.gateways[used].is_dead = true;
    world.wait(1_000);
    assert!(!world.client_speaks(&connection), "it waits");
    world.wait(100);
    assert_eq!(world.arrived.len(), 1);
    world.arrived.clear();
    world.wait(1_000);
    assert!(world.arrived.is_empty());
}

#[test]
fn a_packet_goes_on_though_no_probe_is_answered() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.network = Box::new(|datagram| (usize::from(datagram.from < HOSTS), false));
    let ping = world.packet(vm, "203.0.113.9:0", Kind::Ping);
    assert!(world.send(vm, &ping).is_none());
    world.wait(190);
    assert_eq!(world.arrived.len(), 1);
}

#[test]
fn a_dead_gateway_costs_one_packet() {
    for quiet_for in [0, 5_000] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        world.wait(quiet_for);
        assert!(world.client_speaks(&connection));
        let used = world.capture.last().unwrap().to - HOSTS;
        world.gateways[used].is_dead = true;
        assert!(!world.client_speaks(&connection));
        world.wait(200);
        assert!(world.client_speaks(&connection) && world.works(&connection));
    }
}

/// A guest that stalls can repeat its SYN, and then read the answer to the first.
#[test]
fn an_answer_to_a_forgotten_syn_is_not_acknowledged_under_another_port() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let (server, first) = world.send(vm, &syn).unwrap();
    world.send(server, &first.reply(Kind::tcp("SA", 499, 100))).unwrap();
    world.wait(40_000);

    let (_, second) = world.send(vm, &syn).unwrap();
    assert_ne!(first.from, second.from);
    let request = Packet { kind: Kind::tcp("A", 100, 500), ..syn };
    assert!(world.send(vm, &request).is_none());
    assert!(world.send(server, &second.reply(Kind::tcp("SA", 499, 100))).is_none());
    assert!(world.send(vm, &request).is_none());
}

#[test]
fn a_late_copy_of_a_syn_does_not_give_its_connection_another_port() {
    for vm_has_closed in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let connection = world.connect(vm, SERVER, TCP).unwrap();
        let from_vm = |kind| Packet { kind, data: Vec::new(), ..connection.request.clone() };
        let fin = Packet { kind: Kind::tcp("FA", 500, 110), ..connection.response.clone() };
        world.send(connection.server, &fin).unwrap();
        if vm_has_closed {
            world.send(vm, &from_vm(Kind::tcp("FA", 110, 511))).unwrap();
        }
        let (_, seen) = world.send(vm, &from_vm(Kind::tcp("S", 99, 0))).unwrap();
        assert_eq!(seen.from, connection.response.to);
    }
}

#[test]
fn a_lost_request_for_more_ports_is_repeated_without_another_connection() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    assert!((0..40).all(|_| world.connect(vm, SERVER, TCP).is_some()));
    world.wait(20_000);
    world.store_down = false;
    world.wait(2_100);
    assert_eq!(world.cloud.ranges(vm).len(), 3);
}

#[test]
fn a_draining_range_serves_the_first_connection_that_needs_it() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    assert!((0..64).all(|_| world.connect(vm, SERVER, TCP).is_some()));
    world.edit(|cloud| cloud.detail(vm).ranges[1].state = meshgate_model::RangeState::Active);
    world.connect(vm, SERVER, TCP).unwrap();
    // It forgets its peak, and so takes the second range for one that it can do without.
    world.restart(0, Disk::Kept);
    world.store_down = false;
    (0..11).for_each(|_| world.wait(1_000));
    world.store_down = true;
    assert!(world.connect(vm, SERVER, TCP).is_some());
}

#[test]
fn a_floating_ip_keeps_the_checksums_of_udp_lite_and_dccp_right() {
    use etherparse::{IpNumber, Ipv4Header, checksum::Sum16BitWords};
    // All three cover the addresses, and keep the checksum in bytes 6 and 7.
    let sum = |packet: &[u8]| {
        let pseudo = [&packet[12..20], &[0, packet[9], 0, packet.len() as u8 - 20]].concat();
        Sum16BitWords::new().add_slice(&pseudo).add_slice(&packet[20..]).ones_complement()
    };
    let is_intact = [17, 136, 33].map(|protocol| {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(vm, FLOATING));
        let mut header =
            Ipv4Header::new(16, 64, IpNumber(protocol), [10, 0, 0, 5], [203, 0, 113, 9]).unwrap();
        header.header_checksum = header.calc_header_checksum();
        let mut packet = [&header.to_bytes()[..], &[0, 7, 0, 7, 0, 16, 0, 0], &[1; 8]].concat();
        let checksum = sum(&packet);
        packet[26..28].copy_from_slice(&checksum.to_ne_bytes());
        world.inject(vm, &packet);
        world.settle();
        sum(&world.arrived[0].2) == 0
    });
    assert_eq!(is_intact, [true; 3], "UDP, UDP-Lite, DCCP");
}

#[test]
fn a_server_that_speaks_first_does_not_shut_its_client_out_of_a_forwarded_port() {
    for (silence, first) in [(100_000, 500), (200_000, 500), (200_000, 490)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let via = Floating {
            router: ROUTER,
            public: ip(FLOATING).into(),
            private: ip("10.0.0.5").into(),
        };
        let forward =
            Forward { via, protocol: 17, public_ports: (first, 500), private_ports: (500, 500) };
        world.edit(|cloud| cloud.detail(vm).forwards.push(forward));
        let tunnel = world.connect(Party::Outside, "198.19.0.1:500", UDP).unwrap();
        world.wait(silence);
        // Both ends try every 10 s for ten minutes, as a VPN's do.
        let mut tries = (0..60).map(|_| {
            world.send(vm, &tunnel.response);
            world.wait(10_000);
            world.send(Party::Outside, &tunnel.request).is_some()
        });
        assert!(tries.any(|arrives| arrives), "after {silence} ms of silence");
    }
}

#[test]
fn a_server_that_spoke_before_its_forward_does_not_shut_its_client_out() {
    for (is_floating, is_answered) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let mut call = world.packet(vm, SERVER, Kind::Udp);
        call.from.set_port(500);
        let (_, first) = world.send(vm, &call).unwrap();
        if is_answered {
            world.send(Party::Outside, &first.reply(Kind::Udp)).unwrap();
        }
        let (public, private) = (ip(FLOATING).into(), ip("10.0.0.5").into());
        let via = Floating { router: ROUTER, public, private };
        let forward =
            Forward { via, protocol: 17, public_ports: (500, 500), private_ports: (500, 500) };
        world.edit(|cloud| match is_floating {
            true => cloud.float(vm, FLOATING),
            false => cloud.detail(vm).forwards.push(forward),
        });
        assert_eq!(world.send(vm, &call).unwrap().1.from, first.from);

        // The old flow goes on if it has had an answer. Otherwise it expires, with no other translation.
        let knock = Packet::new(call.to, "198.19.0.1:500".parse().unwrap(), Kind::Udp);
        for seconds in (0..=60).step_by(10) {
            let arrives = world.send(Party::Outside, &knock).is_some();
            let seen = world.send(vm, &call).map(|(_, seen)| seen.from);
            let expected = match seconds {
                _ if is_answered => (false, Some(first.from)),
                ..=30 => (false, None),
                _ => (true, Some(knock.to)),
            };
            assert_eq!((arrives, seen), expected, "after {seconds} s, floating: {is_floating}");
            world.wait(10_000);
        }
    }
}

#[test]
fn handshakes_that_the_vm_never_finished_do_not_shut_it_out_for_hours() {
    let mut world = World::with_table(64 << 20);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, FLOATING));
    for number in 0..262_144_u32 {
        let from = format!("203.0.113.{}:{}", 1 + number / 60_000, 1_024 + number % 60_000);
        let to = "198.19.0.1:80".parse().unwrap();
        let syn = Packet::new(from.parse().unwrap(), to, Kind::tcp("S", 99, 0));
        let Some((_, seen)) = world.send(Party::Outside, &syn) else { break };
        world.send(vm, &seen.reply(Kind::tcp("SA", 499, 100)));
        // Its sequence number is far outside the window, so the VM's TCP does not take it.
        world.send(Party::Outside, &Packet { kind: Kind::tcp("A", 1 << 31, 500), ..syn });
        world.capture.clear();
    }
    world.wait(7_000_000);
    assert!(world.connect(vm, SERVER, TCP).is_some(), "117 minutes later");
}

#[test]
fn an_idle_vm_keeps_a_range_on_each_of_its_routers() {
    use meshgate_model::{Id, NatRange, Object};
    for has_two_routers in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        if has_two_routers {
            world.edit(|cloud| {
                let router = Object::Router(cloud.router(ROUTER).clone());
                let router = cloud.add(0, router);
                cloud.attach(0, router, "10.0.0.254");
                let (own, address) = (cloud.ranges(vm)[0], ip("198.18.9.9").into());
                let older = NatRange { id: Id(own.id.0 - 1), router, address, ..own };
                cloud.detail(vm).ranges.insert(0, older);
            });
        }
        let before = world.cloud.ranges(vm).to_vec();
        world.connect(vm, "203.0.113.9:53", UDP).unwrap();
        world.wait(60_000);
        assert_eq!(world.cloud.ranges(vm), before, "two routers: {has_two_routers}");
    }
}

#[test]
fn a_vm_keeps_all_its_ports_while_the_store_is_down() {
    for idle_for in [3_000, 30_000] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let all: Vec<_> = (0..40).map(|_| world.connect(vm, SERVER, TCP).unwrap()).collect();
        world.store_down = true;
        all.iter().for_each(|connection| world.close(connection));
        world.wait(idle_for);
        let opened = (0..128).filter(|_| world.connect(vm, SERVER, TCP).is_some()).count();
        assert_eq!(opened, 128, "after {idle_for} ms");
    }
}
