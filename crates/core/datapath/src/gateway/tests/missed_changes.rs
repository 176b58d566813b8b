//! Before a restore, one gateway has missed changes that another has carried packets under.

use meshgate_model::RANGE_REST;

use super::{
    unseen_vms::{NEW, Past, RESTORED, RESTS, converse, pair, reply, restore_floating_ip},
    *,
};

const SECOND: Duration = Duration::from_secs(1);

fn hear_relay_after(bench: &mut Bench, time: Duration) {
    bench.now += time;
    bench.gateway.heard_relay(Duration::ZERO, bench.now);
}

/// The first gateway knows that HIGH's time with the ports has ended, but not that NEW got them once they had rested.
#[test]
fn a_gateway_that_was_behind_does_not_take_the_last_vm_that_it_saw_for_the_last() {
    for way in ["deleted", "replayed", "erased"] {
        for is_granted in [true, false] {
            let mut both = pair([Past::Current; 2]);
            let [behind, other] = &mut both;
            let end = if way == "erased" { RESTORED } else { 3 };
            other.write(HIGH, end, None);
            if way != "replayed" {
                behind.write(HIGH, end, None);
            }
            behind.gateway.review_stragglers(behind.now);
            behind.now += RANGE_REST + SECOND;
            if way == "replayed" {
                behind.write(HIGH, end, None);
            }
            other.gateway.set_rested_epoch(Version(end).epoch());
            hear_relay_after(other, RANGE_REST + SECOND);
            if is_granted {
                other.write(NEW, end + 1, port(1, range(1100)));
                assert_eq!(reply(other, 1100), reaches(NEW, 1), "{way}");
            }
            let restored = Version::new(Epoch(Version(end).epoch().0 + 1), 1).0;
            for bench in &mut both {
                bench.write(NEW, restored, None);
                bench.write(HIGH, restored, port(1, range(1100)));
            }
            converse(&mut both);
            let expected = if is_granted { RESTS } else { reaches(HIGH, 1) };
            assert_eq!(reply(&mut both[0], 1100), expected, "{way} {is_granted}");
        }
    }
}

/// The other gateway takes one step after 100 s, and serves HIGH for 100 s more.
#[test]
fn a_gateway_that_catches_up_in_two_steps_was_behind_for_both() {
    let [mut bench, _] = pair([Past::Current; 2]);
    let observe = |bench: &mut Bench, time, slowest| {
        hear_relay_after(bench, time);
        let (config, now) = (&mut bench.gateway.config, recovery::millis(bench.now));
        config.hold_down.lag.observe(config.position, slowest, HOLD_DOWN.into(), now);
    };
    observe(&mut bench, SECOND, None);
    let before = bench.gateway.config.position;
    bench.write(HIGH, 2, None);
    let after = bench.gateway.config.position;
    for (seconds, slowest) in [(100, before), (100, after)] {
        observe(&mut bench, seconds * SECOND, Some(slowest));
    }
    (10..RANGE_REST.as_secs()).for_each(|_| observe(&mut bench, SECOND, Some(after)));
    // This is when it forgets the releases that have rested.
    bench.write(FLOATING, 2, None);
    bench.write(LOW, RESTORED, port(1, range(1100)));
    assert_eq!(reply(&mut bench, 1100), RESTS);
}

fn floating_reply(bench: &mut Bench) -> Outcome {
    bench.inbound(&udp(SERVER, "198.18.0.2:5000"))
}

/// The other gateway is further on. Either it has moved the floating IP, or it has made some other change.
fn go_ahead(is_moved: bool) -> [Bench; 2] {
    let mut both = pair([Past::Current; 2]);
    both[1].write(if is_moved { FLOATING } else { HIGH }, 3, None);
    if is_moved {
        both[1].write(ObjectRef { id: Id(15), ..FLOATING }, 4, port(1, floating()));
    }
    both
}

fn restore(bench: &mut Bench) {
    bench.write(ObjectRef { id: Id(15), ..FLOATING }, RESTORED, None);
    bench.write(FLOATING, RESTORED, port(1, floating()));
}

#[test]
fn a_floating_ip_waits_for_a_gateway_that_was_further_on_and_gets_the_restore_late() {
    for is_moved in [true, false] {
        let mut both = go_ahead(is_moved);
        both[0].now += 60 * SECOND;
        restore(&mut both[0]);
        for _ in 0..6 {
            converse(&mut both);
            assert_eq!(floating_reply(&mut both[0]), RESTS);
        }
        restore(&mut both[1]);
        converse(&mut both);
        assert_eq!(floating_reply(&mut both[0]).is_err(), is_moved);
    }
}

#[test]
fn but_not_for_one_that_was_no_further_on_or_for_longer_than_a_rest() {
    for (mut both, wait) in [(pair([Past::Current; 2]), SECOND), (go_ahead(false), RANGE_REST)] {
        both[0].now += 60 * SECOND;
        restore(&mut both[0]);
        hear_relay_after(&mut both[0], wait);
        converse(&mut both);
        assert_eq!(floating_reply(&mut both[0]), reaches(FLOATING, 1));
    }
}

#[test]
fn a_gateway_that_has_missed_only_the_last_second_asks_once_it_hears_of_that() {
    for is_moved in [true, false] {
        let mut both = go_ahead(is_moved);
        both.iter_mut().for_each(restore);
        converse(&mut both);
        assert_eq!(floating_reply(&mut both[0]).is_err(), is_moved);
    }
}

/// B200. In the last second the other gateway has led a free address to a VM. The backup has it for another.
#[test]
fn an_address_that_it_has_seen_free_rests_unless_no_gateway_was_further_on() {
    let detail = || PortDetail { floating: vec![public(3)], ..PortDetail::default() };
    let carries = |bench: &mut Bench| bench.inbound(&udp(SERVER, "198.18.0.3:5000")).is_ok();
    for last_user in [Some(ObjectRef { id: Id(15), ..FLOATING }), Some(HIGH), None] {
        let mut both = pair([Past::Current; 2]);
        converse(&mut both);
        last_user.into_iter().for_each(|it| _ = both[1].write(it, 3, port(1, detail())));
        // The other gets the restore late.
        for gateway in 0..2 {
            last_user.into_iter().for_each(|it| _ = both[gateway].write(it, RESTORED, None));
            both[gateway].write(NEW, RESTORED, port(1, detail()));
            assert!(!carries(&mut both[0]), "{last_user:?}");
            (0..4).for_each(|_| converse(&mut both));
        }
        hear_relay_after(&mut both[0], RANGE_REST + SECOND);
        assert_eq!(carries(&mut both[0]), last_user.is_none(), "{last_user:?}");
    }
}

/// B250. The two that the backup knows were level. A third, which the restore has erased, may have been further on.
#[test]
fn so_it_does_if_the_restore_has_erased_a_gateway() {
    let third = ObjectRef { tenant: TenantId::FLEET, id: Id(102) };
    for (is_erased, past) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 60)]) {
        let mut both = pair([Past::Current; 2]);
        let (tunnel, role, unknown) = (binding(102).host.tunnel, HostRole::Gateway, <_>::default());
        let host = Object::Host(Host { name: "third".into(), tunnel, role, unknown });
        both.iter_mut().for_each(|it| _ = it.write(third, 3, is_erased.then(|| host.clone())));
        converse(&mut both);
        for bench in &mut both {
            bench.now += past * SECOND;
            bench.write(third, RESTORED, None);
            let detail = PortDetail { floating: vec![public(3)], ..PortDetail::default() };
            bench.write(NEW, RESTORED, port(1, detail));
        }
        (0..4).for_each(|_| converse(&mut both));
        let outcome = both[0].inbound(&udp(SERVER, "198.18.0.3:5000"));
        assert_eq!(outcome, if is_erased { RESTS } else { reaches(NEW, 1) }, "after {past} s");
    }
}

/// B251. It still has an address for its last tenant, although that has rested and the other gateway has led it
/// to the next. Either an unbound port has a range left there, or a lag has kept the release in its memory.
#[test]
fn so_does_one_that_it_remembers_for_a_tenant_that_has_long_left_it() {
    let mut wrong = Vec::new();
    for (way, is_granted) in ["unbound", "lag"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut both = pair([Past::Current; 2]);
        converse(&mut both);
        for bench in &mut both {
            let unbound = Port { up: true, detail: Some(range(1000).into()), ..Port::default() };
            bench.write(LOW, 3, (way == "unbound").then_some(Object::Port(unbound)));
            bench.write(HIGH, 4, None);
            hear_relay_after(bench, HOLD_DOWN + 10 * SECOND);
            if way == "unbound" {
                bench.gateway.config.hold_down.lag = stragglers::Lag::default();
            }
        }
        converse(&mut both);
        hear_relay_after(&mut both[0], Duration::ZERO);
        if is_granted {
            let detail = PortDetail { floating: vec![public(1)], ..PortDetail::default() };
            both[1].write(FLOATING, 5, port(1, detail));
            assert_eq!(reply(&mut both[1], 1000), reaches(FLOATING, 1));
        }
        for bench in &mut both {
            bench.write(FLOATING, RESTORED, None);
            bench.write(LOW, RESTORED, port(1, range(1000)));
        }
        (0..4).for_each(|_| converse(&mut both));
        for wait in [Duration::ZERO, RANGE_REST + SECOND] {
            both.iter_mut().for_each(|it| hear_relay_after(it, wait));
            converse(&mut both);
            if reply(&mut both[0], 1000) != if is_granted { RESTS } else { reaches(LOW, 1) } {
                wrong.push((way, is_granted, wait));
            }
        }
    }
    assert_eq!(wrong, []);
}

/// B200's price. The other gateway is dead at the restore, and then comes back or is retired.
#[test]
fn an_address_that_was_free_is_carried_once_a_dead_gateway_is_accounted_for() {
    let carries = |bench: &mut Bench| bench.inbound(&udp(SERVER, "198.18.0.3:5000")).is_ok();
    for comes_back in [true, false] {
        let mut both = pair([Past::Current; 2]);
        converse(&mut both);
        let detail = || PortDetail { floating: vec![public(3)], ..PortDetail::default() };
        for bench in &mut both {
            bench.write(ObjectRef { tenant: TenantId::FLEET, id: Id(1) }, RESTORED, None);
            bench.write(NEW, RESTORED, port(1, detail()));
        }
        let bench = &mut both[0];
        hear_relay_after(bench, 10 * SECOND);
        bench.gateway.review_stragglers(bench.now);
        hear_relay_after(bench, 2 * HOLD_DOWN);
        assert!(!carries(bench));
        if comes_back {
            (0..4).for_each(|_| converse(&mut both));
        } else {
            bench.write(ObjectRef { tenant: TenantId::FLEET, id: Id(101) }, RESTORED + 1, None);
            hear_relay_after(bench, HOLD_DOWN);
        }
        assert!(carries(&mut both[0]), "{comes_back}");
    }
}

/// As B200 for a NAT range, while the other gateway still serves its VM.
#[test]
fn so_do_ports_that_it_has_seen_free() {
    for is_granted in [false, true] {
        let mut both = go_ahead(false);
        if is_granted {
            both[1].write(HIGH, 4, port(1, range(2000)));
        }
        both[0].write(NEW, RESTORED, port(1, range(2000)));
        converse(&mut both);
        assert_eq!(reply(&mut both[0], 2000), RESTS);
        both[1].write(NEW, RESTORED, port(1, range(2000)));
        converse(&mut both);
        assert_eq!(reply(&mut both[0], 2000).is_err(), is_granted);
    }
}

/// B202. The other gateway follows by steps of any length. What it has served within a rest must be remembered.
#[test]
fn a_lag_is_never_counted_short_however_the_other_gateway_catches_up() {
    use crate::time::{Millis, Time};

    let rest = Millis(20_000);
    for seed in 0..300 {
        let (mut random, mut lag) =
            (meshgate_model::SplitMix::new(seed), stragglers::Lag::default());
        let (mut own, mut reached, mut next_step) = (vouching::Position::default(), 0, 0);
        // When this gateway had each position, and when the other.
        let mut changes = vec![(own, 0, Some(0))];
        for ms in (0..120_000).step_by(100) {
            if random.next_u64().is_multiple_of(5) {
                own.advance(Version(1), Version(2));
                changes.push((own, ms, None));
            }
            if ms >= next_step {
                reached = (reached + random.next_u64() as usize % 12).min(changes.len() - 1);
                changes[..=reached].iter_mut().for_each(|it| _ = it.2.get_or_insert(ms));
                next_step = ms + [100, 1_000, 1_900, 9_000][random.next_u64() as usize % 4];
            }
            lag.observe(own, Some(changes[reached].0), rest, Time(ms));
            let memory = (rest + lag.at_most(Time(ms))).0;
            let is_forgotten = |it: &&(_, u64, Option<u64>)| {
                it.1 > 0 && it.1 + memory <= ms && ms < it.2.unwrap_or(ms) + rest.0
            };
            assert_eq!(changes.iter().find(is_forgotten), None, "seed {seed} at {ms}");
        }
    }
}

#[test]
fn one_that_may_have_missed_a_move_itself_does_not_clear_a_floating_ip_for_another() {
    let [behind, _] = restore_floating_ip(true);
    let claim = claims::Claim::all(&floating()).next().unwrap();
    let ports = vec![(port_rest::use_of((claim, FLOATING)).unwrap(), Default::default())];
    let question = port_inquiry::PortFindings { epoch: Epoch(1), ports };
    let answer = behind.gateway.config.hold_down.answer(question).unwrap();
    assert_eq!(answer.ports[0].1, port_inquiry::Finding::Unseen);
}

#[test]
fn thousands_of_floating_ips_are_asked_about_at_once() {
    let at = |n: u16| ObjectRef { id: Id(100 + u64::from(n)), ..FLOATING };
    let address = |n: u16| std::net::Ipv4Addr::from(0xc613_0000 + u32::from(n));
    let float = |n| {
        let floating = vec![Floating { public: address(n).into(), ..public(2) }];
        port(1, PortDetail { floating, ..PortDetail::default() })
    };
    let mut both = pair([Past::Current; 2]);
    for bench in &mut both {
        (0..2_000).for_each(|n| _ = bench.write(at(n), 3, float(n)));
    }
    both[1].write(at(1_500), 4, None);
    both[1].write(at(5_000), 5, float(1_500));
    both[0].now += 60 * SECOND;
    for bench in &mut both {
        bench.write(at(5_000), RESTORED, None);
        (0..2_000).for_each(|n| _ = bench.write(at(n), RESTORED, float(n)));
    }
    (0..2).for_each(|_| converse(&mut both));
    let rests = |&n: &u16| both[0].inbound(&udp(SERVER, &format!("{}:5000", address(n)))).is_err();
    assert_eq!(Vec::from_iter((0..2_000).filter(rests)), [1_500]);
}

/// Gateways 100, 101 and 102, which know of each other and hear a relay.
fn trio() -> [Bench; 3] {
    [100, 101, 102].map(|me| {
        let mut bench = Bench::new();
        for id in [101, 102] {
            let name = if id == me { "gateway" } else { "other" }.into();
            let (tunnel, role) = (binding(id).host.tunnel, HostRole::Gateway);
            let host = Object::Host(Host { name, tunnel, role, unknown: <_>::default() });
            bench.write(ObjectRef { tenant: TenantId::FLEET, id: Id(id.into()) }, 2, Some(host));
        }
        hear_relay_after(&mut bench, 2 * HOLD_DOWN);
        bench
    })
}

/// So many rounds of the first one's probes. It is in no trouble, and those that are left out are dead.
fn confer(all: &mut [Bench], rounds: usize) {
    confer_with_relay(all, rounds, Duration::ZERO);
}

/// The same, while its relay's copy of the store is so `stale`.
fn confer_with_relay(all: &mut [Bench], rounds: usize, stale: Duration) {
    let (asker, others) = all.split_first_mut().unwrap();
    for _ in 0..rounds {
        let mut probes = Vec::<Vec<u8>>::new();
        asker.now += SECOND / 10;
        asker.gateway.heard_relay(stale, asker.now);
        asker.gateway.peering.silence.of_hosts = 0;
        asker.gateway.on_timer(asker.now, &mut probes);
        for (other, id) in others.iter_mut().zip(101..) {
            let is_its = |it: &&Vec<u8>| {
                Sealed::parse(it).unwrap().claimed().destination.port == Id(id.into())
            };
            let mut probes = Vec::from_iter(probes.iter().filter(is_its).cloned());
            while !probes.is_empty() {
                let mut replies = Vec::<Vec<u8>>::new();
                for mut probe in probes.drain(..) {
                    other.gateway.from_tunnel(
                        binding(100).host.tunnel,
                        &mut probe,
                        other.now,
                        &mut replies,
                    );
                }
                for mut reply in replies {
                    asker.gateway.from_tunnel(
                        binding(id).host.tunnel,
                        &mut reply,
                        asker.now,
                        &mut probes,
                    );
                }
            }
        }
    }
}

/// B110. Both others are further on, and the one that answers second has seen the move.
#[test]
fn a_gateway_that_has_missed_the_last_second_asks_all_that_were_further_on() {
    for is_moved in [false, true] {
        let mut all = trio();
        all[1..].iter_mut().for_each(|bench| _ = bench.write(HIGH, 3, None));
        if is_moved {
            all[2].write(FLOATING, 3, None);
            all[2].write(ObjectRef { id: Id(15), ..FLOATING }, 4, port(1, floating()));
        }
        all.iter_mut().for_each(restore);
        confer(&mut all, 20);
        assert_eq!(all[0].gateway.config.hold_down.ports.ahead.len(), 2);
        assert_eq!(floating_reply(&mut all[0]).is_err(), is_moved);
    }
}

/// B111. The third gateway is dead, so no question is ever closed. The second is one change further on.
#[test]
fn floating_ips_come_back_beside_a_dead_gateway_however_many_there_are() {
    let at = |n: u16| ObjectRef { id: Id(100 + u64::from(n)), ..FLOATING };
    let address = |n: u16| std::net::Ipv4Addr::from(0xc613_0000 + u32::from(n));
    let float = |n| {
        let floating = vec![Floating { public: address(n).into(), ..public(2) }];
        port(1, PortDetail { floating, ..PortDetail::default() })
    };
    for (count, delay) in [100, 300, 2_000].into_iter().flat_map(|n| (0..6).map(move |it| (n, it)))
    {
        let mut all = trio();
        let live = &mut all[..2];
        for bench in &mut *live {
            bench.write(FLOATING, 2, None);
            (0..count).for_each(|n| _ = bench.write(at(n), 3, float(n)));
        }
        confer(live, 10 + delay);
        live[1].write(HIGH, 3, None);
        live[0].now += 60 * SECOND;
        // In the last case the second gets the restore 3 s later.
        for (gateway, rounds) in [(0, if delay == 5 { 30 } else { 0 }), (1, 0)] {
            (0..count).for_each(|n| _ = live[gateway].write(at(n), RESTORED, float(n)));
            confer(live, rounds);
        }
        confer(live, 20);
        assert_eq!(live[0].gateway.config.hold_down.ports.ahead.len(), 1);
        let rests =
            |&n: &u16| live[0].inbound(&udp(SERVER, &format!("{}:5000", address(n)))).is_err();
        assert_eq!((0..count).filter(rests).count(), 0, "{count} {delay}");
    }
}

/// B100. The store is down for over a hold-down, and its one restore is numbered by the clock.
fn restored_after_a_long_outage(enrolled: u64, alive: usize) -> [Bench; 3] {
    let mut all = trio();
    for bench in &mut all {
        bench.gateway.config.gateways.retain(|id, _| id.0 < 100 + enrolled);
    }
    confer_with_relay(&mut all[..alive], 11 * HOLD_DOWN.as_secs() as usize, Duration::MAX);
    let (now, version) = (all[0].now, Version::new(Epoch(500_000), 1).0);
    for bench in &mut all[..alive] {
        bench.now = now;
        bench.write(FLOATING, version, port(1, floating()));
    }
    all
}

#[test]
fn a_restore_after_a_long_outage_leaves_it_in_service_if_another_answers_or_it_is_alone() {
    for (enrolled, alive, rounds) in [(1, 1, 0), (2, 2, 0), (3, 3, 0), (3, 2, 12)] {
        let mut all = restored_after_a_long_outage(enrolled, alive);
        confer(&mut all[..alive], rounds);
        assert!(all[0].gateway.in_service(), "{alive} of {enrolled}");
        // A floating IP also waits for the others to say that it has not moved.
        confer(&mut all[..alive], 100);
        assert_eq!(floating_reply(&mut all[0]), reaches(FLOATING, 1), "{alive} of {enrolled}");
    }
}

#[test]
fn the_only_survivor_then_waits_until_a_hold_down_after_the_dead_one_is_retired() {
    let mut all = restored_after_a_long_outage(2, 1);
    let mut reply_after = |is_retired: bool, time: Duration| {
        if is_retired {
            let dead = ObjectRef { tenant: TenantId::FLEET, id: Id(101) };
            all[0].write(dead, Version::new(Epoch(500_000), 2).0, None);
            all[0].gateway.config.gateways.retain(|id, _| id.0 == 100);
            all[0].write(HIGH, Version::new(Epoch(500_000), 2).0, None);
        }
        confer(&mut all[..1], 10 * time.as_secs() as usize);
        floating_reply(&mut all[0])
    };
    assert_eq!(reply_after(false, 3 * HOLD_DOWN), Err(DropReason::OutOfService));
    assert_eq!(reply_after(true, HOLD_DOWN - SECOND), Err(DropReason::OutOfService));
    assert_eq!(reply_after(false, 2 * SECOND), reaches(FLOATING, 1));
}

/// B360. The other gateway was further on, and has died. It is retired before it has said so.
#[test]
fn an_address_that_was_free_rests_if_a_gateway_is_retired_before_it_has_reported() {
    let detail = || PortDetail { floating: vec![public(3)], ..PortDetail::default() };
    let outcome = |bench: &mut Bench| bench.inbound(&udp(SERVER, "198.18.0.3:5000"));
    let mut both = pair([Past::Current; 2]);
    let third = ObjectRef { tenant: TenantId::FLEET, id: Id(102) };
    let (tunnel, role, unknown) = (binding(102).host.tunnel, HostRole::Gateway, <_>::default());
    let host = Object::Host(Host { name: "third".into(), tunnel, role, unknown });
    both.iter_mut().for_each(|it| _ = it.write(third, 3, Some(host.clone())));
    converse(&mut both);
    for bench in &mut both {
        bench.write(third, RESTORED, Some(host.clone()));
        bench.write(NEW, RESTORED, port(1, detail()));
    }
    (0..4).for_each(|_| converse(&mut both));
    assert_eq!(outcome(&mut both[0]), RESTS);
    both.iter_mut().for_each(|it| _ = it.write(third, RESTORED + 1, None));
    (0..4).for_each(|_| converse(&mut both));
    assert_eq!(outcome(&mut both[0]), RESTS);
    both.iter_mut().for_each(|it| hear_relay_after(it, HOLD_DOWN));
    converse(&mut both);
    assert_eq!(outcome(&mut both[0]), reaches(NEW, 1));
}
