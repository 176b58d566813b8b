//! Whom a port's placement waits for.

use meshgate_model::*;
use meshgate_sync::fanout::Presence;
use meshgate_wire::stream::{Device, Devices, Progress, Want, Wanted};

use crate::{TENANT, large_tenant, rig::*};

/// Up to where the tenant's ports are ready.
fn ready(rig: &Rig) -> Revision {
    let report = rig.fanout.progress(&mut Presence::default(), rig.now);
    report.awaited.get(&TENANT).copied().unwrap_or(report.revision)
}

/// Whether the port that `changes` place last is kept waiting by an agent that confirms nothing.
fn waits_for(agent: u64, changes: &[(u64, Option<Object>)]) -> bool {
    let mut rig = large_tenant();
    rig.agents.get_mut(&agent).unwrap().mute = true;
    changes.iter().for_each(|(id, object)| rig.write(TENANT, *id, object.clone()));
    let waits = ready(&rig) < rig.revision;
    rig.pass(1020);
    assert_eq!(ready(&rig), rig.revision, "a silent agent is waited for only for a second");
    waits
}

fn put(id: u64, port: Port) -> (u64, Option<Object>) {
    (id, Some(Object::Port(port)))
}

#[test]
fn a_new_port_waits_for_its_own_host_and_if_it_is_public_for_the_gateways() {
    let floating = vec![Floating { router: Id(9), public: address(1), private: address(99) }];
    let detail = Some(PortDetail { floating, ..PortDetail::default() }.into());
    let [private, public] = [port(99, 2), Port { detail, ..port(99, 2) }].map(|it| [put(99, it)]);
    assert_eq!([2, 3, GATEWAY].map(|n| waits_for(n, &private)), [true, false, false]);
    assert_eq!([2, 3, GATEWAY].map(|n| waits_for(n, &public)), [true, false, true]);
}

#[test]
fn it_waits_for_any_host_that_would_be_misled() {
    let network = Object::Network(Network { up: true, mtu: 0, ..Default::default() });
    assert!(waits_for(3, &[(200, Some(network)), put(99, port(99, 2))]), "by an old policy");
    assert!(waits_for(3, &[(7, None), put(99, port(7, 2))]), "by a deleted VM at its address");
    assert!(!waits_for(3, &[(7, None), put(99, port(99, 2))]), "but not at another");
    assert!(waits_for(3, &[put(7, port(7, 9))]), "by its old host, which may be dead");
}

#[test]
fn it_waits_for_hosts_that_would_send_its_address_to_another_ports_pair() {
    for (cidr, waits) in [(address(99), true), (address(98), false)] {
        for length in [32, 31] {
            let cidr = ipnet::IpNet::new(cidr, length).unwrap();
            let address_pairs = [AddressPair { cidr, mac: Mac::default() }][..].into();
            let mut rig = large_tenant();
            rig.write(TENANT, 7, Some(Object::Port(Port { address_pairs, ..port(7, 7) })));
            rig.pass(5_000);
            rig.agents.get_mut(&3).unwrap().mute = true;
            rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
            assert_eq!(ready(&rig) < rig.revision, waits || length == 31, "{cidr}");
        }
    }
}

#[test]
fn it_waits_for_hosts_that_lack_an_edit_which_took_its_address_from_another_port() {
    let pair = AddressPair { cidr: address(99).into(), mac: Mac::default() };
    let with_pair = Port { address_pairs: [pair][..].into(), ..port(7, 7) };
    let with_address = Port { fixed_ips: port(99, 7).fixed_ips, ..port(7, 7) };
    let waits = [with_pair, with_address].map(|before| {
        let mut rig = large_tenant();
        rig.write(TENANT, 7, Some(Object::Port(before)));
        rig.pass(5_000);
        rig.agents.get_mut(&3).unwrap().mute = true;
        rig.write(TENANT, 7, Some(Object::Port(port(7, 7))));
        rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
        ready(&rig) < rig.revision
    });
    assert_eq!(waits, [true; 2]);
}

#[test]
fn a_prepared_move_waits_only_for_its_two_hosts() {
    let prepared = put(7, Port { prepared: port(7, 9).binding, ..port(7, 7) });
    assert!(waits_for(9, std::slice::from_ref(&prepared)));
    assert!(!waits_for(3, &[prepared, put(7, port(7, 9))]));
}

#[test]
fn the_hosts_that_it_waits_for_are_served_at_once() {
    let mut rig = large_tenant();
    rig.write(TENANT, 7, None);
    assert_eq!(rig.current(TENANT), [7]);
    rig.write(TENANT, 99, Some(Object::Port(port(7, 2))));
    assert_eq!(ready(&rig), rig.revision);
}

#[test]
fn nothing_is_ready_that_a_reload_has_skipped() {
    let mut rig = large_tenant();
    let before = rig.revision;
    rig.revision.0 += 5;
    rig.reload();
    assert_eq!(ready(&rig), before);
    rig.pump();
    assert_eq!(ready(&rig), rig.revision);
}

#[test]
fn news_never_ends_the_wait_for_a_host_without_saying_that_it_is_gone() {
    for (leaves_before, leaves_after) in [(false, false), (true, false), (false, true)] {
        let (mut rig, mut known) = (large_tenant(), Presence::default());
        let last = rig.fanout.progress(&mut known, rig.now);
        rig.agents.get_mut(&2).unwrap().mute = true;
        if leaves_before {
            rig.disconnect(2);
        }
        rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
        if leaves_after {
            rig.disconnect(2)
        } else {
            rig.pass(1100)
        }
        let news = rig.fanout.take_news().unwrap();
        let report = rig.fanout.amend(&last, &news, &mut known, rig.now);
        assert!(report.awaited.contains_key(&TENANT) || report.presence == [(HostId(2), false)]);
    }
}

#[test]
fn placements_and_devices_are_news_and_an_idle_fleet_has_none() {
    let (mut rig, mut known) = (large_tenant(), Presence::default());
    let last = rig.fanout.progress(&mut known, rig.now);
    rig.fanout.take_news();
    rig.pass(2000);
    assert!(!rig.fanout.has_news());

    rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
    assert!(rig.fanout.has_news());
    let devices = Devices::from(vec![Device::default()]);
    rig.fanout.set_devices(rig.agents[&2].stream.unwrap(), devices.clone());
    let news = rig.fanout.take_news().unwrap();
    let (revision, devices) = (rig.revision, vec![(HostId(2), devices)]);
    let expected = Progress { revision, devices, presence: Vec::new(), ..last.clone() };
    assert_eq!(rig.fanout.amend(&last, &news, &mut known, rig.now), expected);
}

#[test]
fn a_confirmation_comes_with_the_next_batch() {
    let mut rig = Rig::new(2);
    rig.connect(2);
    let batches = rig.agents[&2].batches;
    let want = Want { tenant: TenantId::FLEET, what: Wanted::Confirmation(7) };
    rig.fanout.want(rig.agents[&2].stream.unwrap(), want, rig.now);
    rig.pass(620);
    assert_eq!((rig.agents[&2].batches, rig.agents[&2].echo), (batches, 0));
    rig.pass(500);
    assert_eq!(rig.agents[&2].echo, 7);
}

fn rule(id: u64) -> (u64, Option<Object>) {
    (id, Some(Object::Rule(Rule::default())))
}

#[test]
fn a_new_port_waits_for_no_rule_and_only_for_routes_that_lead_to_it_or_through_it() {
    assert!(!waits_for(3, &[rule(200), (200, None), put(99, port(99, 2))]));
    for (destination, hop, waits) in
        [("10.9.0.0/16", 7, false), ("10.0.0.96/28", 7, true), ("10.9.0.0/16", 99, true)]
    {
        let route = Route { destination: destination.parse().unwrap(), nexthop: address(hop) };
        for lists in [[vec![], vec![route]], [vec![route], vec![]]] {
            let [old, new] =
                lists.map(|routes| Some(Object::Router(Router { routes, ..Router::default() })));
            let mut rig = large_tenant();
            rig.write(TENANT, 200, old);
            rig.pass(5_000);
            rig.agents.get_mut(&3).unwrap().mute = true;
            rig.write(TENANT, 200, new);
            rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
            assert_eq!(ready(&rig) < rig.revision, waits, "{route:?}");
            rig.fanout.applied(rig.agents[&3].stream.unwrap());
            assert_eq!(ready(&rig), rig.revision, "the others were asked at once");
        }
    }
}

#[test]
fn a_large_tenants_edit_is_sent_at_once_and_confirmed_within_a_second_or_when_an_operator_waits() {
    let applied = |rig: &Rig| rig.fanout.progress(&mut Presence::default(), rig.now).applied;
    for is_awaited in [false, true] {
        let mut rig = large_tenant();
        let (before, confirmations) = (rig.revision, rig.agents[&3].confirmations);
        [200, 201].map(rule).into_iter().for_each(|(id, rule)| rig.write(TENANT, id, rule));
        assert!(rig.current(TENANT).len() >= 49);
        assert_eq!(applied(&rig), before, "what is only sent does not count as applied");
        if is_awaited {
            rig.fanout.hurry(rig.revision, rig.now);
            rig.pump();
        } else {
            rig.pass(820);
        }
        assert_eq!(
            (applied(&rig), rig.agents[&3].confirmations),
            (rig.revision, confirmations + 1)
        );
    }
}

#[test]
fn a_deletion_reaches_all_hosts_in_one_round_and_a_storm_in_the_fourth() {
    let mut rig = large_tenant();
    rig.write(TENANT, 7, None);
    rig.pass(220);
    assert_eq!(rig.current(TENANT).len(), 50);
    rig.pass(5_000);
    (1_000..1_500).for_each(|id| rig.write(TENANT, id, Some(Object::Port(port(id, 2)))));
    let counts = [(); 4].map(|()| (rig.pass(200), rig.current(TENANT).len()).1);
    // A heartbeat takes it to a few hosts sooner.
    assert!(matches!(counts, [..13, ..13, ..13, 50]), "{counts:?}");
}

#[test]
fn a_named_port_wakes_and_waits_for_only_the_hosts_that_have_asked_for_a_name_since_the_last() {
    let named = |id| Port { dns: Some(Box::default()), ..port(id, 2) };
    for is_bound_later in [false, true] {
        let mut rig = large_tenant();
        rig.write(TENANT, 98, Some(Object::Port(named(98))));
        assert_eq!((rig.current(TENANT), ready(&rig)), (vec![2], rig.revision));

        let stream = rig.agents[&3].stream.unwrap();
        rig.fanout.want(stream, Want { tenant: TENANT, what: Wanted::Names }, rig.now);
        rig.pump();
        assert!(rig.current(TENANT) == [2, 3] && rig.agents[&3].watched_names[&TENANT]);

        rig.agents.get_mut(&3).unwrap().mute = true;
        if is_bound_later {
            rig.write(TENANT, 99, Some(Object::Port(Port { binding: None, ..named(99) })));
        }
        rig.write(TENANT, 99, Some(Object::Port(named(99))));
        assert!(ready(&rig) < rig.revision && !rig.agents[&3].watched_names[&TENANT]);
        rig.fanout.applied(stream);
        rig.write(TENANT, 100, Some(Object::Port(named(100))));
        assert_eq!((rig.current(TENANT), ready(&rig)), (vec![2], rig.revision));
    }
}

#[test]
fn a_storm_goes_to_16_hosts_at_a_time_and_silent_ones_soon_give_up_their_places() {
    for (mute, at_once) in [(false, 49), (true, 16)] {
        let mut rig = large_tenant();
        (1_000..1_500).for_each(|id| rig.write(TENANT, id, Some(Object::Port(port(id, 999)))));
        rig.agents.values_mut().for_each(|agent| agent.mute = mute);
        rig.fanout.hurry(rig.revision, rig.now);
        rig.pump();
        assert_eq!(rig.current(TENANT).iter().filter(|n| **n != GATEWAY).count(), at_once);
        rig.pass(60);
        assert!(rig.current(TENANT).len() >= 49);
    }
}

#[test]
fn an_agent_that_falls_silent_in_a_quiet_cloud_is_gone_within_four_seconds() {
    let (mut rig, mut known) = (Rig::new(4), Presence::default());
    rig.pass(5000);
    assert_eq!(rig.fanout.progress(&mut known, rig.now).presence.len(), 4);
    rig.agents.get_mut(&2).unwrap().mute = true;
    rig.pass(4000);
    assert_eq!(rig.fanout.progress(&mut known, rig.now).presence, [(HostId(2), false)]);
}

#[test]
fn a_port_without_a_name_waits_for_the_hosts_that_watch_names_too() {
    let mut rig = large_tenant();
    let stream = rig.agents[&3].stream.unwrap();
    rig.fanout.want(stream, Want { tenant: TENANT, what: Wanted::Names }, rig.now);
    rig.pump();
    rig.agents.get_mut(&3).unwrap().mute = true;
    rig.write(TENANT, 99, Some(Object::Port(port(99, 2))));
    assert!(ready(&rig) < rig.revision && !rig.agents[&3].watched_names[&TENANT]);
}
