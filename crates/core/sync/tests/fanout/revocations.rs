//! What agents are told to have been taken away, which makes them witnesses.

use meshgate_model::*;
use meshgate_sync::fanout::Presence;
use meshgate_wire::{
    stream::{Batch, Update, UpdateKind},
    tunnel::Escrow,
};

use crate::{
    TENANT,
    rig::{GATEWAY, Rig, port},
};

#[test]
fn hosts_and_gateways_keep_the_last_version_that_took_a_permission_away() {
    let mut rig = Rig::new(2);
    let member = |groups: &[Id]| Some(Object::Port(Port { groups: groups.into(), ..port(1, 2) }));
    let mut revoked = Version::ZERO;
    for (id, object, takes_away) in [
        (1, member(&[Id(5)]), false),
        (2, Some(Object::Rule(Rule::default())), false),
        (2, None, true),
        (1, member(&[Id(5), Id(6)]), false),
        (1, member(&[Id(6)]), true),
        (3, Some(Object::Port(port(3, 2))), false),
        (3, None, false),
    ] {
        rig.write(TENANT, id, object);
        rig.pass(400);
        revoked = if takes_away { rig.versions[&TENANT] } else { revoked };
        for agent in rig.agents.values() {
            assert!(agent.revocations_after_checkpoint().revoked.contains(&(TENANT, revoked)));
        }
    }
}

#[test]
fn they_keep_the_last_deleted_rules_too_and_since_when_nothing_else_has_gone() {
    let mut rig = Rig::new(2);
    let network =
        |up| Some(Object::Network(Network { up, mtu: 1_400, unknown: Default::default() }));
    rig.write(TENANT, 1, Some(Object::Port(port(1, 2))));
    rig.write(TENANT, 2, network(true));
    (100..120).for_each(|id| rig.write(TENANT, id, Some(Object::Rule(Rule::default()))));
    rig.write(TENANT, 2, network(false));
    let mut versions = vec![rig.versions[&TENANT]];
    for id in 100..120 {
        rig.write(TENANT, id, None);
        versions.push(rig.versions[&TENANT]);
        rig.pass(400);
        let first = (id + 1 - DeletedRules::MAX as u64).max(100);
        let (since, until) = (versions[first as usize - 100], rig.versions[&TENANT]);
        let expected = DeletedRules {
            since,
            until,
            rules: (first..=id).map(Id).collect(),
            ..DeletedRules::default()
        };
        for agent in rig.agents.values() {
            assert_eq!(
                agent.revocations_after_checkpoint().deleted_rules,
                [(TENANT, expected.clone())]
            );
        }
    }
}

#[test]
fn revocations_name_the_ports_that_have_lost_a_group_or_more() {
    let mut rig = Rig::new(2);
    let member =
        |up, groups: &[Id]| Some(Object::Port(Port { up, groups: groups.into(), ..port(1, 2) }));
    (1..=2).for_each(|id| rig.write(TENANT, id, member(true, &[Id(5)])));
    let [down, until] = [(1, false), (2, true)].map(|(id, up)| {
        rig.write(TENANT, id, member(up, &[]));
        rig.versions[&TENANT]
    });
    rig.pass(400);
    let (ports, closed) = (vec![(until, Id(2))], vec![(down, Id(1))]);
    let expected = DeletedRules { until, ports, closed, ..DeletedRules::default() };
    for agent in rig.agents.values() {
        let kept = agent.revocations_after_checkpoint().deleted_rules;
        assert_eq!(kept, [(TENANT, expected.clone())]);
    }
}

#[test]
fn revocations_say_where_lost_routes_led() {
    let mut rig = Rig::new(2);
    let route =
        |to: &str| Route { destination: to.parse().unwrap(), nexthop: [10, 0, 0, 9].into() };
    let (kept, lost) = (route("10.8.0.0/16"), route("10.9.0.0/16"));
    let router = |up, routes: &[Route]| {
        Some(Object::Router(Router { up, routes: routes.into(), ..Router::default() }))
    };
    rig.write(TENANT, 1, Some(Object::Port(port(1, 2))));
    rig.write(TENANT, 2, router(true, &[kept, lost]));
    let [first, until] = [true, false].map(|up| {
        rig.write(TENANT, 2, router(up, &[kept]));
        rig.versions[&TENANT]
    });
    rig.pass(400);
    let routes = vec![(first, lost.destination), (until, "0.0.0.0/0".parse().unwrap())];
    let expected = DeletedRules { until, routes, ..DeletedRules::default() };
    for agent in rig.agents.values() {
        assert_eq!(
            agent.revocations_after_checkpoint().deleted_rules,
            [(TENANT, expected.clone())]
        );
    }
}

#[test]
fn a_share_has_the_relays_word_on_the_oldest_key_which_an_older_share_can_check() {
    let mut rig = Rig::new(2);
    rig.escrow = Some(Secret([1; 16]));
    let [old, new] = [0, 5].map(|number| {
        let mut keyring = Keyring::new(Secret([number as u8; 16]), 0);
        (keyring.keys[0].number, keyring.sending) = (number, number);
        rig.write(TenantId::FLEET, 0, Some(Object::Keyring(keyring)));
        rig.pass(1_200);
        match &rig.agents[&2].restored()[&TenantId::FLEET][&Id::SECRET] {
            Object::Keyring(share) => share.attestation.clone().unwrap(),
            _ => unreachable!(),
        }
    });
    assert!(new.oldest == 5 && Escrow::has_attested(&old, &new));
    assert!(!Escrow::has_attested(&old, &Attestation { oldest: 6, ..new }));
}

#[test]
fn only_gateways_are_told_of_retired_names() {
    let mut rig = Rig::new(2);
    let retired = RetiredName { name: "gone".into(), times: 1, unknown: Default::default() };
    rig.write(TenantId::FLEET, 99, Some(Object::RetiredName(retired)));
    rig.pass(1_200);
    for (&n, agent) in &rig.agents {
        assert_eq!(agent.objects[&TenantId::FLEET].contains_key(&Id(99)), n == GATEWAY);
    }
}

/// Until then it hears only the hosts that its config names.
#[test]
fn a_gateway_whose_fleet_is_from_an_older_relay_is_sent_that_again() {
    let (mut rig, tenant) = (Rig::new(2), TenantId::FLEET);
    let (version, gateway) = (rig.versions[&tenant], rig.agents.get_mut(&GATEWAY).unwrap());
    let updates = vec![Update { tenant, kind: UpdateKind::Snapshot, version, entries: &[] }];
    gateway.follower.advance(&Batch { revision: rig.revision, updates, ..Batch::default() });
    rig.connect(GATEWAY);
    assert!(rig.agents[&GATEWAY].follower.revocations().without_rules.is_empty());
}

#[test]
fn an_idle_host_is_told_how_far_addresses_have_been_released() {
    let mut rig = Rig::new(2);
    rig.fanout.note_global(RELEASED_KEY, &encode_stored(&(Revision(2),)));
    rig.pass(1_200);
    assert_eq!(rig.agents[&2].revocations_after_checkpoint().released, Revision(2));
}

#[test]
fn an_agent_that_a_restore_has_erased_is_told_and_named_unless_the_store_is_just_empty() {
    for is_wiped in [false, true] {
        let mut rig = Rig::new(2);
        let restore = Revision::new(Epoch(1), 0);
        rig.store.entry(TenantId::FLEET).or_default().retain(|id, _| id.0 == 2 && !is_wiped);
        rig.revision = Revision::new(Epoch(1), 1);
        rig.restart_relay();
        rig.connect(GATEWAY);
        rig.pass(200);
        assert_eq!(rig.agents[&GATEWAY].erased, (!is_wiped).then_some(restore));
        let named = rig.fanout.progress(&mut Presence::default(), rig.now).erased;
        assert_eq!(named, Vec::from_iter((!is_wiped).then(|| GATEWAY.to_string())));
    }
}

#[test]
fn a_gateway_whose_log_is_from_an_older_relay_is_sent_the_rules_once() {
    is_sent_all_again(false);
}

#[test]
fn a_gateway_whose_relay_sent_no_routes_is_sent_them_once() {
    is_sent_all_again(true);
}

fn is_sent_all_again(has_revocations: bool) {
    let mut rig = Rig::new(2);
    rig.write(TENANT, 2, Some(Object::Rule(Rule::default())));
    rig.pass(400);
    let (version, gateway) = (rig.versions[&TENANT], rig.agents.get_mut(&GATEWAY).unwrap());
    let update = Update { tenant: TENANT, kind: UpdateKind::Snapshot, version, entries: &[] };
    gateway.follower.advance(&Batch {
        revision: rig.revision,
        updates: vec![update],
        revoked: Vec::from_iter(has_revocations.then_some(version)),
        ..Batch::default()
    });
    assert_eq!(gateway.follower.revocations().without_rules, [TENANT].into());
    gateway.objects.remove(&TENANT);
    let before = gateway.snapshots;
    (0..2).for_each(|_| rig.connect(GATEWAY));
    let gateway = &rig.agents[&GATEWAY];
    assert_eq!((gateway.snapshots, gateway.objects[&TENANT].len()), (before + 1, 1));
    assert!(gateway.follower.revocations().without_rules.is_empty());
}

#[test]
fn they_keep_the_public_addresses_that_a_tenant_has_given_up_until_released_covers_them() {
    let mut rig = Rig::new(2);
    let public = "198.19.0.1".parse().unwrap();
    let floating = |id| {
        let it = Floating { router: Id(9), public, private: crate::rig::address(id) };
        let detail = PortDetail { floating: [it].into_iter().collect(), ..PortDetail::default() };
        Some(Object::Port(Port { detail: Some(detail.into()), ..port(id, 2) }))
    };
    let expect = |rig: &mut Rig, count| {
        rig.pass(400);
        for agent in rig.agents.values() {
            let Revocations { given_up, revision, .. } = agent.revocations_after_checkpoint();
            assert_eq!(
                given_up,
                vec![GivenUp::ports(revision, public, (0, u16::MAX)).by(TENANT); count]
            );
        }
    };
    rig.write(TENANT, 1, Some(Object::Port(port(1, 2))));
    rig.write(TENANT, 2, floating(2));
    expect(&mut rig, 0);
    rig.write(TENANT, 3, floating(3));
    rig.write(TENANT, 2, None);
    expect(&mut rig, 1);
    rig.write(TENANT, 3, Some(Object::Port(port(3, 2))));
    expect(&mut rig, 1);
    let revision = rig.agents[&GATEWAY].follower.revision();
    rig.fanout.note_global(RELEASED_KEY, &encode_stored(&(revision,)));
    rig.pass(2_000);
    expect(&mut rig, 0);
}

/// B130. Agents hear of each change, or of all at once.
#[test]
fn an_address_that_is_given_up_again_and_again_crowds_out_no_other() {
    for pause in [400, 0] {
        let mut rig = Rig::new(2);
        let [once, often] = ["198.19.0.1", "198.19.0.2"].map(|it| it.parse().unwrap());
        for public in [once].into_iter().chain([often; 32]) {
            let it = Floating { router: Id(9), public, private: crate::rig::address(1) };
            let detail = PortDetail { floating: [it].into_iter().collect(), ..Default::default() };
            let floating = Port { detail: Some(detail.into()), ..port(1, 2) };
            rig.write(TENANT, 1, Some(Object::Port(floating)));
            rig.write(TENANT, 1, Some(Object::Port(port(1, 2))));
            if pause > 0 {
                rig.pass(pause);
            }
        }
        rig.pass(400);
        for agent in rig.agents.values() {
            let Revocations { given_up, revision, .. } = agent.revocations_after_checkpoint();
            assert_eq!(Vec::from_iter(given_up.iter().map(|it| it.address)), [often, once]);
            assert_eq!(given_up[0].revision, revision);
        }
    }
}

const PUBLIC: std::net::IpAddr = std::net::IpAddr::V4(std::net::Ipv4Addr::new(198, 19, 0, 1));

/// A VM on host 2, with a NAT range of 64 ports from each of these.
fn with_ranges(id: u64, firsts: &[u16]) -> Option<Object> {
    let range = |&first: &u16| NatRange {
        id: Id(first.into()),
        router: Id(9),
        address: PUBLIC,
        first,
        last: first + 63,
        state: RangeState::Active,
    };
    let detail = PortDetail { ranges: firsts.iter().map(range).collect(), ..Default::default() };
    Some(Object::Port(Port { detail: Some(detail.into()), ..port(id, 2) }))
}

/// Whether what host 2 has logged keeps a gateway from that port, if its config is from `then`.
fn is_named(rig: &Rig, (revision, version): (Revision, Version), public: u16) -> bool {
    rig.agents[&2].revocations_after_checkpoint().given_up.iter().any(|it| {
        it.revision > revision
            && it.below.is_none_or(|(_, below)| version < below)
            && it.concerns(TENANT, PUBLIC, (public, public))
    })
}

fn moment(rig: &mut Rig) -> (Revision, Version) {
    rig.pass(400);
    (rig.revision, rig.versions[&TENANT])
}

/// B150.
#[test]
fn they_keep_the_ports_that_a_vm_has_lost_although_its_tenant_keeps_the_address() {
    let mut rig = Rig::new(2);
    rig.write(TENANT, 1, with_ranges(1, &[1024, 1088]));
    rig.write(TENANT, 2, with_ranges(2, &[1152, 1216]));
    let before = moment(&mut rig);
    rig.write(TENANT, 1, None);
    rig.write(TENANT, 2, with_ranges(2, &[1152]));
    let after = moment(&mut rig);
    let ports = [1023, 1024, 1151, 1152, 1215, 1216];
    assert_eq!(ports.map(|it| is_named(&rig, before, it)), [false, true, true, false, false, true]);
    assert!(!ports.iter().any(|&it| is_named(&rig, after, it)));
}

/// B151.
#[test]
fn however_many_those_are() {
    let mut rig = Rig::new(2);
    let firsts = Vec::from_iter((0..100).map(|n| 1024 + 128 * n));
    rig.write(TENANT, 1, with_ranges(1, &firsts));
    let before = moment(&mut rig);
    (1..=100).for_each(|n| rig.write(TENANT, 1, with_ranges(1, &firsts[n..])));
    rig.pass(400);
    assert!(
        firsts.iter().all(|&it| is_named(&rig, before, it) && !is_named(&rig, before, it + 64))
    );
}

/// B152. A host that has had the change from the earlier relay is told nothing vaguer.
#[test]
fn a_relay_that_has_started_since_says_that_it_cannot_name_them() {
    for has_missed_it in [true, false] {
        let mut rig = Rig::new(2);
        rig.write(TENANT, 1, with_ranges(1, &[1024, 2048]));
        let before = moment(&mut rig);
        if has_missed_it {
            rig.disconnect(2);
        }
        rig.write(TENANT, 1, with_ranges(1, &[2048]));
        let after = moment(&mut rig);
        rig.write(TenantId(77), 1, Some(Object::Rule(Rule::default())));
        rig.restart_relay();
        rig.connect(2);
        rig.write(TENANT, 2, with_ranges(2, &[]));
        rig.pass(400);
        assert!(is_named(&rig, before, 1024) && !is_named(&rig, after, 2048));
        assert_eq!(is_named(&rig, before, 2048), has_missed_it);
    }
}

/// B152.
#[test]
fn an_agent_says_that_a_relay_of_the_first_format_names_no_losses() {
    let mut rig = Rig::new(2);
    rig.write(TENANT, 1, with_ranges(1, &[1024]));
    let before = moment(&mut rig);
    let (revision, version) = (Revision(before.0.0 + 1), Version(before.1.0 + 1));
    let update =
        Update { tenant: TENANT, kind: UpdateKind::Delta(before.1), version, entries: &[] };
    let batch = Batch { revision, updates: vec![update], ..Batch::default() };
    let follower = &mut rig.agents.get_mut(&2).unwrap().follower;
    let unseen = [GivenUp::unseen(revision, TENANT, version)];
    assert_eq!(follower.new_revocations(&batch).unwrap().given_up, unseen);
    follower.advance(&batch);
    assert_eq!(follower.revocations().given_up, unseen);
}

/// B242. `released` stands still while one tenant loses 6,000 runs of ports.
#[test]
fn a_tenant_that_churns_fills_no_list_beyond_its_limit_and_concerns_no_other() {
    let mut rig = Rig::new(3);
    let before = moment_after(&mut rig, &[]);
    for step in 0..60 {
        moment_after(&mut rig, &Vec::from_iter((0..100).map(|n| 1_024 + step + 128 * n)));
    }
    moment_after(&mut rig, &[]);
    rig.write(TENANT, 2, Some(Object::Port(port(2, 3))));
    rig.pass(400);
    for agent in [2, 3, GATEWAY] {
        let all = rig.agents[&agent].revocations_after_checkpoint().given_up;
        assert!((1_000..=GivenUpList::MAX).contains(&all.len()), "{}", all.len());
        let stranger = "198.19.0.2".parse().unwrap();
        assert!(!all.iter().any(|it| it.concerns(TenantId(77), stranger, (0, u16::MAX))));
    }
    assert!(is_named(&rig, before, 1_024));
}

fn moment_after(rig: &mut Rig, firsts: &[u16]) -> (Revision, Version) {
    rig.write(TENANT, 1, with_ranges(1, firsts));
    moment(rig)
}
