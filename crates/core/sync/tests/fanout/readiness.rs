//! Who hears of a port's placement at once, and what the API servers are told of that.

use meshgate_model::*;
use meshgate_sync::fanout::Presence;
use meshgate_wire::stream::{Device, Devices, Progress, Want, Wanted};

use crate::{TENANT, large_tenant, rig::*};

/// Who is sent the last of `changes` at once, when all have had the others.
fn served_at_once(changes: &[(u64, Option<Object>)]) -> Vec<u64> {
    let mut rig = large_tenant();
    for (id, object) in changes {
        rig.pass(5_000);
        rig.write(TENANT, *id, object.clone());
    }
    rig.current(TENANT)
}

fn put(id: u64, port: Port) -> (u64, Option<Object>) {
    (id, Some(Object::Port(port)))
}

fn public(id: u64, on: u64) -> Port {
    let floating = vec![Floating { router: Id(9), public: address(1), private: address(id) }];
    Port { detail: Some(PortDetail { floating, ..PortDetail::default() }.into()), ..port(id, on) }
}

fn every_host() -> Vec<u64> {
    (2..=50).collect()
}

#[test]
fn a_new_port_goes_at_once_to_its_own_host_and_if_it_is_public_to_the_gateways() {
    assert_eq!(served_at_once(&[put(99, port(99, 2))]), [2]);
    assert_eq!(served_at_once(&[put(99, public(99, 2))]), [GATEWAY, 2]);
    assert_eq!(served_at_once(&[(7, None), put(99, port(7, 2))]), [2], "at a reused address too");
}

#[test]
fn a_change_that_takes_an_address_from_a_host_goes_to_all_at_once() {
    assert_eq!(served_at_once(&[(7, None)]), every_host(), "a deletion");
    assert_eq!(served_at_once(&[put(7, port(7, 9))]), every_host(), "its old host may be dead");
    let readdressed = Port { fixed_ips: port(99, 7).fixed_ips, ..port(7, 7) };
    assert_eq!(served_at_once(&[put(7, readdressed)]), every_host());
}

#[test]
fn a_port_whose_address_lies_in_another_ports_pair_goes_to_all_at_once() {
    for (cidr, length, is_within) in [(99, 32, true), (98, 31, true), (98, 32, false)] {
        let cidr = ipnet::IpNet::new(address(cidr), length).unwrap();
        let address_pairs = [AddressPair { cidr, mac: Mac::default() }][..].into();
        let changes = [put(7, Port { address_pairs, ..port(7, 7) }), put(99, port(99, 2))];
        assert_eq!(served_at_once(&changes), if is_within { every_host() } else { vec![2] });
    }
}

#[test]
fn a_gateways_confirmation_and_a_list_of_devices_are_news_whoever_else_is_silent() {
    let (mut rig, mut known) = (large_tenant(), Presence::default());
    let last = rig.fanout.progress(&mut known, rig.now);
    rig.fanout.take_news();
    rig.pass(2000);
    assert!(!rig.fanout.has_news(), "an idle fleet has none");

    rig.agents.values_mut().for_each(|agent| agent.mute = true);
    rig.write(TENANT, 99, Some(Object::Port(public(99, 2))));
    assert!(!rig.fanout.has_news(), "nor has a relay whose agents have said nothing");
    rig.fanout.applied(rig.agents[&GATEWAY].stream.unwrap());
    assert!(rig.fanout.has_news());
    let devices = Devices::from(vec![Device::default()]);
    rig.fanout.set_devices(rig.agents[&2].stream.unwrap(), devices.clone());
    let (news, revision) = (rig.fanout.take_news().unwrap(), rig.revision);
    let expected = Progress {
        revision,
        on_every_disk: revision,
        gateways: vec![(HostId(GATEWAY), revision)],
        devices: vec![(HostId(2), devices)],
        presence: Vec::new(),
        ..last.clone()
    };
    assert_eq!(rig.fanout.amend(&last, &news, &mut known, rig.now), expected);
}

#[test]
fn a_gateway_has_confirmed_nothing_that_a_reload_has_skipped() {
    let mut rig = large_tenant();
    let confirmed =
        |rig: &Rig| rig.fanout.progress(&mut Presence::default(), rig.now).gateways[0].1;
    let before = rig.revision;
    rig.revision.0 += 5;
    rig.reload();
    assert_eq!(confirmed(&rig), before);
    rig.pump();
    assert_eq!(confirmed(&rig), rig.revision);
}

#[test]
fn the_store_is_asked_at_once_only_for_a_confirmation_that_a_guest_waits_for() {
    let mut rig = Rig::new(2);
    for (tenant, is_asked) in [(TenantId::FLEET, false), (TENANT, true)] {
        let want = Want { tenant, what: Wanted::Confirmation(7) };
        rig.fanout.want(rig.agents[&2].stream.unwrap(), want, rig.now);
        assert_eq!([(); 2].map(|()| rig.fanout.take_need_for_store()), [is_asked, false]);
    }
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
fn deletions_over_the_budget_reach_all_hosts_in_one_round() {
    let mut rig = large_tenant();
    (100..130).for_each(|id| rig.write(TENANT, id, Some(Object::Port(port(id, 2)))));
    (100..130).for_each(|id| rig.write(TENANT, id, None));
    assert_eq!(rig.current(TENANT), [2]);
    rig.pass(220);
    assert_eq!(rig.current(TENANT).len(), 50);
}

#[test]
fn a_storm_reaches_all_hosts_in_the_fourth_round() {
    let mut rig = large_tenant();
    rig.write(TENANT, 7, None);
    // Its confirmation sets the hosts' heartbeats, and they have just had one.
    rig.pass(5_820);
    (1_000..1_500).for_each(|id| rig.write(TENANT, id, Some(Object::Port(port(id, 2)))));
    let counts = [(); 4].map(|()| (rig.pass(200), rig.current(TENANT).len()).1);
    // A heartbeat takes it to a few hosts sooner.
    assert!(matches!(counts, [..13, ..13, ..13, 50]), "{counts:?}");
}

#[test]
fn a_new_name_wakes_only_the_hosts_that_have_asked_for_a_name_since_the_last() {
    for dns in [Some(Box::default()), None] {
        let named = |id| Some(Object::Port(Port { dns: dns.clone(), ..port(id, 2) }));
        let mut rig = large_tenant();
        rig.write(TENANT, 98, named(98));
        assert_eq!(rig.current(TENANT), [2]);

        let stream = rig.agents[&3].stream.unwrap();
        rig.fanout.want(stream, Want { tenant: TENANT, what: Wanted::Names }, rig.now);
        rig.pump();
        assert!(rig.current(TENANT) == [2, 3] && rig.agents[&3].watched_names[&TENANT]);

        rig.write(TENANT, 99, named(99));
        assert!(rig.current(TENANT) == [2, 3] && !rig.agents[&3].watched_names[&TENANT]);
        rig.write(TENANT, 100, named(100));
        assert_eq!(rig.current(TENANT), [2]);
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
