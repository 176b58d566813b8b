//! A VM came and went while a gateway was behind. An API server that has started since the restore
//! does not know of it either, and grants its ports to a new VM.

use meshgate_model::{RANGE_REST, Router};

use super::*;

pub(super) const RESTORED: u64 = Version::new(Epoch(1), 1).0;
const GONE: ObjectRef = ObjectRef { id: Id(12), ..LOW };
pub(super) const NEW: ObjectRef = ObjectRef { id: Id(13), ..LOW };
const ROUTER: ObjectRef = ObjectRef { id: Id(14), ..LOW };
pub(super) const RESTS: Outcome = Err(DropReason::HoldDown);

fn grant(bench: &mut Bench, first: u16) {
    let mut granted = range(first);
    granted.ranges[0].id = Id(RESTORED);
    bench.write(NEW, RESTORED, port(1, granted));
}

pub(super) fn reply(bench: &mut Bench, to: u16) -> Outcome {
    bench.inbound(&udp(SERVER, &format!("198.18.0.1:{to}")))
}

#[test]
fn ports_rest_although_neither_the_gateway_nor_the_api_server_saw_their_last_vm() {
    let mut bench = Bench::new();
    bench.gateway.config.hold_down.catch_up(recovery::millis(bench.now));
    grant(&mut bench, 65_000);
    assert_eq!(reply(&mut bench, 65_000), RESTS);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Past {
    Current,
    Behind,
    Restarted,
}

/// Two gateways that know of each other, and hear a relay.
pub(super) fn pair(pasts: [Past; 2]) -> [Bench; 2] {
    let mut all = [Bench::new(), Bench::new()];
    for ((bench, name), past) in all.iter_mut().zip(["other", "gateway"]).zip(pasts) {
        let (tunnel, role, unknown) = (binding(101).host.tunnel, HostRole::Gateway, <_>::default());
        let host = Object::Host(Host { name: name.into(), tunnel, role, unknown });
        bench.write(ObjectRef { tenant: TenantId::FLEET, id: Id(101) }, 2, Some(host));
        bench.now += if past == Past::Restarted { Duration::from_secs(10) } else { 2 * HOLD_DOWN };
        if past == Past::Behind {
            bench.write(HIGH, 2, port(1, range(1100)));
        }
        bench.gateway.heard_relay(Duration::ZERO, bench.now);
    }
    all
}

/// Half a second of the first one's probes, and all that follows from them.
pub(super) fn converse([asker, other]: &mut [Bench; 2]) {
    let (tunnel, mut probes) = (binding(101).host.tunnel, Vec::<Vec<u8>>::new());
    for _ in 0..5 {
        asker.now += Duration::from_millis(100);
        asker.gateway.on_timer(asker.now, &mut probes);
    }
    probes.retain(|it| Sealed::parse(it).unwrap().claimed().destination.port == Id(101));
    while !probes.is_empty() {
        let mut replies = Vec::<Vec<u8>>::new();
        for mut probe in probes.drain(..) {
            other.gateway.from_tunnel(tunnel, &mut probe, other.now, &mut replies);
        }
        for mut reply in replies {
            asker.gateway.from_tunnel(tunnel, &mut reply, asker.now, &mut probes);
        }
    }
}

#[test]
fn a_gateway_rests_the_ports_of_a_vm_that_only_another_saw() {
    for past in [Past::Current, Past::Behind, Past::Restarted] {
        let mut both = pair([past, Past::Current]);
        both[1].write(GONE, 3, port(1, range(65_000)));
        both[1].write(GONE, 4, None);
        both.iter_mut().for_each(|bench| grant(bench, 65_050));
        converse(&mut both);
        assert_eq!(reply(&mut both[0], 65_060), RESTS, "{past:?}");
    }
}

#[test]
fn a_gateway_in_doubt_carries_ports_once_the_others_show_that_nobody_used_them() {
    use Past::*;
    for (pasts, carries) in [
        ([Behind, Current], true),
        ([Restarted, Current], true),
        // A VM that no gateway saw has sent nothing.
        ([Behind, Behind], true),
        ([Behind, Restarted], false),
        ([Restarted, Behind], false),
    ] {
        let mut both = pair(pasts);
        both.iter_mut().for_each(|bench| grant(bench, 65_000));
        assert_eq!(reply(&mut both[0], 65_000), RESTS, "{pasts:?}");
        converse(&mut both);
        let expected = if carries { reaches(NEW, 1) } else { RESTS };
        assert_eq!(reply(&mut both[0], 65_000), expected, "{pasts:?}");
        assert!(!carries || !both[0].gateway.rests_forgotten_range(), "{pasts:?}");
    }
}

/// A restore gives HIGH's ports to NEW, and a second gives them back.
#[test]
fn ports_that_still_rested_here_may_have_been_carried_by_another_gateway() {
    for (was_carried, is_deleted) in [(true, false), (true, true), (false, false)] {
        let mut both = pair([Past::Current; 2]);
        for bench in &mut both {
            bench.write(HIGH, RESTORED, None);
            grant(bench, 1100);
        }
        if was_carried {
            both[1].gateway.set_rested_epoch(Epoch(1));
        }
        for (bench, carries) in both.iter_mut().zip([false, was_carried]) {
            bench.now += RANGE_REST;
            bench.gateway.heard_relay(Duration::ZERO, bench.now);
            assert_eq!(reply(bench, 1100), if carries { reaches(NEW, 1) } else { RESTS });
            if is_deleted {
                bench.write(NEW, RESTORED + 1, None);
            }
            let again = Version::new(Epoch(2), 1).0;
            bench.write(NEW, again, None);
            bench.write(HIGH, again, port(1, range(1100)));
        }
        assert_eq!(reply(&mut both[0], 1100), RESTS, "{was_carried} {is_deleted}");
        converse(&mut both);
        let expected = if was_carried { RESTS } else { reaches(HIGH, 1) };
        assert_eq!(reply(&mut both[0], 1100), expected, "{was_carried} {is_deleted}");
    }
}

/// The first gateway hears no relay until the restore. If `is_moved`, the floating IP was another VM's meanwhile.
pub(super) fn restore_floating_ip(is_moved: bool) -> [Bench; 2] {
    let mut both = pair([Past::Current; 2]);
    if is_moved {
        both[1].write(FLOATING, 3, None);
        both[1].write(ObjectRef { id: Id(15), ..FLOATING }, 4, port(1, floating()));
    }
    both[0].now += Duration::from_secs(60);
    both[1].write(ObjectRef { id: Id(15), ..FLOATING }, RESTORED, None);
    both.iter_mut().for_each(|bench| _ = bench.write(FLOATING, RESTORED, port(1, floating())));
    both
}

#[test]
fn a_gateway_that_has_missed_a_floating_ips_move_asks_the_others_first() {
    for is_moved in [true, false] {
        let mut both = restore_floating_ip(is_moved);
        let reply = udp(SERVER, "198.18.0.2:5000");
        assert_eq!(both[0].inbound(&reply), RESTS);
        converse(&mut both);
        assert_eq!(both[0].inbound(&reply).is_err(), is_moved);
        both[0].now += Duration::from_secs(1);
        assert_eq!(both[0].inbound(&reply), if is_moved { RESTS } else { reaches(FLOATING, 1) });
    }
}

#[test]
fn a_floating_ip_whose_move_a_gateway_has_missed_rests_although_no_other_answers() {
    let [moved, unmoved] = [true, false].map(|is_moved| {
        let [mut bench, _] = restore_floating_ip(is_moved);
        bench.now += Duration::from_secs(1);
        bench.inbound(&udp(SERVER, "198.18.0.2:5000"))
    });
    assert_eq!(unmoved, reaches(FLOATING, 1));
    meshgate_testkit::expect_failure("N72", || assert_eq!(moved, RESTS));
}

#[test]
fn a_lone_gateway_that_was_only_behind_has_seen_all_that_it_carried() {
    let mut bench = Bench::new();
    bench.now += 2 * HOLD_DOWN;
    bench.write(HIGH, 2, port(1, range(1100)));
    grant(&mut bench, 65_000);
    assert_eq!(reply(&mut bench, 65_000), reaches(NEW, 1));
}

/// Its config has a router, which says that no VM has given up the highest 4,096 ports.
fn add_router(bench: &mut Bench) {
    let router = Router { unused_top_ports: 4_096, ..Router::default() };
    bench.write(ROUTER, 3, Some(Object::Router(router)));
}

#[test]
fn gateways_that_have_restarted_carry_the_ports_that_no_vm_has_given_up() {
    for (first, keeps_router, carries) in
        [(61_440, true, true), (61_439, true, false), (61_440, false, false)]
    {
        let (mut lone, mut both) = (Bench::new(), pair([Past::Restarted; 2]));
        for bench in both.iter_mut().chain([&mut lone]) {
            add_router(bench);
            if !keeps_router {
                bench.write(ROUTER, 4, None);
            }
            grant(bench, first);
        }
        converse(&mut both);
        let expected = if carries { reaches(NEW, 1) } else { RESTS };
        assert_eq!(reply(&mut lone, 61_450), expected, "{first} {keeps_router}");
        assert_eq!(reply(&mut both[0], 61_450), expected, "{first} {keeps_router}");
        assert_eq!([&lone, &both[0]].map(|it| it.gateway.rests_forgotten_range()), [!carries; 2]);
    }
}

#[test]
fn a_second_restore_does_not_trust_what_the_first_has_wound_back() {
    let mut bench = Bench::new();
    let router = Router { unused_top_ports: 4_096, ..Router::default() };
    bench.write(ROUTER, RESTORED, Some(Object::Router(router)));
    bench.write(NEW, Version::new(Epoch(2), 1).0, port(1, range(65_000)));
    assert_eq!(reply(&mut bench, 65_000), RESTS);
}

#[test]
fn what_a_gateway_has_forgotten_rests_from_its_start_and_not_from_the_restore() {
    let mut bench = Bench::new();
    bench.now += RANGE_REST - Duration::from_secs(1);
    bench.write(HIGH, 2, port(1, range(1100)));
    grant(&mut bench, 65_000);
    assert!(!bench.gateway.rests_forgotten_range());
    assert_eq!(reply(&mut bench, 65_000), RESTS);
    assert!(bench.gateway.rests_forgotten_range());
    bench.now += Duration::from_secs(1);
    assert_eq!(reply(&mut bench, 65_000), reaches(NEW, 1));
    assert!(!bench.gateway.rests_forgotten_range());
}

/// The port forwards these UDP ports of 198.18.0.3.
pub(super) fn forward(public_ports: (u16, u16)) -> PortDetail {
    let (via, protocol) = (public(3), protocol::UDP);
    let forward = Forward { via, protocol, public_ports, private_ports: (8, 8) };
    PortDetail { forwards: vec![forward], ..PortDetail::default() }
}

#[test]
fn a_routers_word_covers_no_forwarded_port() {
    // Before the restart another VM had it. That lowered nothing.
    for ports in [(65_000, 65_000), (64_000, 64_063)] {
        let mut bench = Bench::new();
        add_router(&mut bench);
        bench.write(HIGH, 4, port(1, forward((53, 53))));
        bench.write(NEW, RESTORED, port(1, forward(ports)));
        assert_eq!(bench.inbound(&udp(SERVER, &format!("198.18.0.3:{}", ports.0))), RESTS);
    }
}

#[test]
fn nor_an_address_that_may_have_been_a_floating_ip() {
    // The router has given it up since the backup, and until the restart a VM had all of it.
    let mut bench = Bench::new();
    add_router(&mut bench);
    bench.write(HIGH, 4, port(1, forward((53, 53))));
    let mut granted = range(65_000);
    granted.ranges[0].address = public(3).public;
    bench.write(NEW, RESTORED, port(1, granted));
    assert_eq!(bench.inbound(&udp(SERVER, "198.18.0.3:65000")), RESTS);
}

/// Its note shows ranges on the address only because the first restore has brought them back, where they rest.
#[test]
fn nor_does_a_second_restore_make_a_routers_word_cover_a_former_floating_ip() {
    let to = "198.18.0.3:65000";
    for (detail, restarts) in
        [(forward((65_000, 65_000)), false), (range(65_000), false), (range(65_000), true)]
    {
        let mut detail = detail;
        detail.ranges.iter_mut().for_each(|it| it.address = public(3).public);
        let mut bench = Bench::new();
        add_router(&mut bench);
        bench.write(HIGH, 4, port(1, forward((53, 53))));
        bench.write(HIGH, RESTORED, None);
        bench.write(NEW, RESTORED, port(1, detail.clone()));
        if restarts {
            bench = Bench::rebooted(bench.gateway.take_unsaved_note().unwrap());
            let router = Router { unused_top_ports: 4_096, ..Router::default() };
            bench.write(ROUTER, RESTORED, Some(Object::Router(router)));
            bench.write(NEW, RESTORED, port(1, detail.clone()));
            bench.gateway.set_trust(Trust::Confirmed);
        }
        assert_eq!(bench.inbound(&udp(SERVER, to)), RESTS);
        bench.write(NEW, Version::new(Epoch(2), 1).0, port(1, detail));
        assert_eq!(bench.inbound(&udp(SERVER, to)), RESTS, "{restarts}");
    }
}

/// Before the restart a VM had all of the address. It was a floating IP, on which another now forwards a port.
#[test]
fn nor_does_a_range_that_the_first_release_has_left_on_it() {
    let mut bench = Bench::new();
    add_router(&mut bench);
    let (mut left, mut granted) = (range(1_024), range(65_000));
    (left.ranges[0].address, granted.ranges[0].address) = (public(3).public, public(3).public);
    let unbound = Port { up: true, detail: Some(left.into()), ..Port::default() };
    bench.write(GONE, 4, Some(Object::Port(unbound)));
    bench.write(HIGH, 5, port(1, forward((2_000, 2_000))));
    bench.write(HIGH, RESTORED, None);
    bench.write(NEW, RESTORED, port(1, granted));
    assert_eq!(bench.inbound(&udp(SERVER, "198.18.0.3:65000")), RESTS);
}

#[test]
fn a_new_vm_behind_a_router_of_the_first_release_does_not_wait_for_a_restarted_gateway() {
    let mut bench = Bench::new();
    bench.write(ROUTER, 3, Some(Object::Router(Router::default())));
    grant(&mut bench, 65_000);
    let outcome = reply(&mut bench, 65_000);
    meshgate_testkit::expect_failure("N40", || assert_eq!(outcome, reaches(NEW, 1)));
}

#[test]
fn a_disk_that_may_have_lost_its_last_grants_does_not_answer_for_the_highest_ports() {
    // Just before a power cut it carried these ports for a VM. That grant had reached no disk.
    let mut bench = Bench::new();
    add_router(&mut bench);
    bench.gateway.set_trust(Trust::Vouched);
    grant(&mut bench, 65_000);
    assert_eq!(reply(&mut bench, 65_000), RESTS);
    bench.now += RANGE_REST;
    assert_eq!(reply(&mut bench, 65_000), reaches(NEW, 1));
}

#[test]
fn an_address_that_had_no_users_is_reported_for_as_long_as_it_rests() {
    let mut bench = Bench::new();
    add_router(&mut bench);
    let mut granted = range(65_000);
    granted.ranges[0].address = public(3).public;
    bench.write(NEW, RESTORED, port(1, granted));
    let packet = udp(SERVER, "198.18.0.3:65000");
    assert!(!bench.gateway.rests_forgotten_range());
    for pause in [Duration::ZERO, RANGE_REST, HOLD_DOWN - RANGE_REST - Duration::from_secs(1)] {
        bench.now += pause;
        assert_eq!(bench.inbound(&packet), RESTS);
        assert!(bench.gateway.rests_forgotten_range(), "{:?}", bench.now);
    }
    bench.now += Duration::from_secs(1);
    assert_eq!(bench.inbound(&packet), reaches(NEW, 1));
    assert!(!bench.gateway.rests_forgotten_range());
}

#[test]
fn a_gateway_that_drops_packets_because_another_has_restarted_reports_it() {
    let mut both = pair([Past::Behind, Past::Restarted]);
    both.iter_mut().for_each(|bench| grant(bench, 65_000));
    converse(&mut both);
    assert_eq!(reply(&mut both[0], 65_000), RESTS);
    assert!(both[0].gateway.rests_forgotten_range());
}

#[test]
fn a_range_that_has_lost_no_packet_or_is_gone_is_not_reported() {
    let mut bench = Bench::new();
    grant(&mut bench, 65_000);
    bench.write(GONE, RESTORED + 1, port(1, range(64_000)));
    assert_eq!(reply(&mut bench, 64_000), RESTS);
    assert!(bench.gateway.rests_forgotten_range());
    bench.write(GONE, RESTORED + 2, None);
    assert!(!bench.gateway.rests_forgotten_range());
}
