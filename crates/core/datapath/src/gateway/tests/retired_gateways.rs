//! Gateways are enrolled and retired around a restore.

use super::{
    unseen_vms::{NEW, Past, RESTORED, RESTS, converse, pair},
    *,
};

/// Enrols or retires a third gateway, which never answers.
fn write_third(both: &mut [Bench; 2], version: u64, is_enrolled: bool) {
    let (tunnel, role, unknown) = (binding(102).host.tunnel, HostRole::Gateway, <_>::default());
    let host = Object::Host(Host { name: "third".into(), tunnel, role, unknown });
    for bench in both {
        let third = ObjectRef { tenant: TenantId::FLEET, id: Id(102) };
        bench.write(third, version, is_enrolled.then(|| host.clone()));
    }
}

/// The backup gives an address that both have seen free to NEW.
fn restore(both: &mut [Bench; 2], has_third: bool) {
    write_third(both, RESTORED, has_third);
    let detail = || PortDetail { floating: vec![public(3)], ..PortDetail::default() };
    both.iter_mut().for_each(|it| _ = it.write(NEW, RESTORED, port(1, detail())));
}

fn outcome_after(both: &mut [Bench; 2], time: Duration) -> Outcome {
    for bench in &mut *both {
        bench.now += time;
        bench.gateway.heard_relay(Duration::ZERO, bench.now);
    }
    (0..4).for_each(|_| converse(both));
    both[0].inbound(&udp(SERVER, "198.18.0.3:5000"))
}

/// B412. The two had yet to hear of the third's enrolment, so it was further on than they were.
#[test]
fn an_address_rests_if_a_gateway_that_only_the_backup_had_is_retired_before_it_has_reported() {
    let mut both = pair([Past::Current; 2]);
    converse(&mut both);
    restore(&mut both, true);
    assert_eq!(outcome_after(&mut both, Duration::ZERO), RESTS);
    write_third(&mut both, RESTORED + 1, false);
    assert_eq!(outcome_after(&mut both, Duration::ZERO), RESTS);
    assert_eq!(outcome_after(&mut both, HOLD_DOWN), reaches(NEW, 1));
}

#[test]
fn one_that_was_retired_before_the_backup_holds_up_no_address() {
    let mut both = pair([Past::Current; 2]);
    write_third(&mut both, 3, true);
    write_third(&mut both, 4, false);
    converse(&mut both);
    restore(&mut both, false);
    assert_eq!(outcome_after(&mut both, Duration::ZERO), reaches(NEW, 1));
}

/// B412. The retirement comes with the restore, so they never see it enrolled.
#[test]
fn an_address_rests_if_they_only_hear_that_a_name_has_been_retired() {
    for was_known in [false, true] {
        let mut both = pair([Past::Current; 2]);
        let name = meshgate_model::RetiredName { name: "third".into(), times: 1, ..<_>::default() };
        let at = ObjectRef { tenant: TenantId::FLEET, id: Id(102) };
        for version in was_known.then_some(3).into_iter().chain([RESTORED]) {
            converse(&mut both);
            both.iter_mut()
                .for_each(|it| _ = it.write(at, version, Some(Object::RetiredName(name.clone()))));
        }
        restore(&mut both, false);
        let expected = if was_known { reaches(NEW, 1) } else { RESTS };
        assert_eq!(outcome_after(&mut both, Duration::ZERO), expected, "{was_known}");
        assert_eq!(outcome_after(&mut both, HOLD_DOWN), reaches(NEW, 1));
    }
}

/// As a relay sends it: the fleet comes whole, before or after the tenant, and retired names may have new ids.
#[test]
fn a_restore_that_brings_the_whole_fleet_with_known_retirements_holds_up_no_address() {
    for (is_fleet_first, restores) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut both = pair([Past::Current; 2]);
        for epoch in 0..=restores {
            let version = Version::new(Epoch(epoch), 3);
            for bench in &mut both {
                let detail = PortDetail { floating: vec![public(3)], ..PortDetail::default() };
                let mut grant = (epoch == restores).then(|| port(1, detail));
                if let Some(it) = grant.take_if(|_| !is_fleet_first) {
                    bench.write(NEW, version.0, it);
                }
                write_fleet(bench, version);
                grant.into_iter().for_each(|it| _ = bench.write(NEW, version.0, it));
            }
            if epoch < restores {
                (0..3).for_each(|_| _ = outcome_after(&mut both, HOLD_DOWN));
            }
        }
        let outcome = outcome_after(&mut both, Duration::ZERO);
        assert_eq!(outcome, reaches(NEW, 1), "{is_fleet_first} {restores}");
    }
}

/// The gateways that it has, and three retired names.
fn write_fleet(bench: &mut Bench, version: Version) {
    let (me, mut entries) = (bench.gateway.id().unwrap(), Vec::new());
    put_entry(&mut entries, Id::SECRET, Some(&gateway_keys(TenantId::FLEET, me).1));
    for (&id, &tunnel) in &bench.gateway.config.gateways {
        let name = if id == me { "gateway" } else { "other" }.into();
        let host = Host { name, tunnel, role: HostRole::Gateway, unknown: <_>::default() };
        put_entry(&mut entries, Id(id.0), Some(&Object::Host(host)));
    }
    for (n, name) in (0..).zip(["other", "a host", "third"]) {
        let name = meshgate_model::RetiredName { name: name.into(), times: 1, ..<_>::default() };
        let id = Id(200 + 10 * u64::from(version.epoch().0) + n);
        put_entry(&mut entries, id, Some(&Object::RetiredName(name)));
    }
    let frame =
        Update { tenant: TenantId::FLEET, kind: UpdateKind::Snapshot, version, entries: &entries };
    bench.gateway.apply(&frame, bench.now, &mut Vec::<Output>::new());
}
