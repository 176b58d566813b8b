//! Load balancers: who gets a connection, and what ends one.

mod chaos;
mod claims;
mod datagrams;
mod draining;
mod earlier_picks;
mod floods;
mod former_members;
mod fragments;
mod late_flows;
mod least_connections;
mod limits;
mod monitors;
mod routers;
mod stale_ends;
mod streams;

use std::collections::BTreeMap;

use meshgate_datapath::DropReason;
use meshgate_model::{Balancer, Id, Listener, Member, Object, ObjectRef, Pool, TenantId};

use crate::world::*;

const VIP: &str = "10.0.0.100:80";
const PUBLIC: &str = "198.19.0.1:80";

/// A balancer whose listeners for TCP and UDP share one pool, and a client on another subnet and the last host.
struct Site {
    world: World,
    balancer: Id,
    listeners: [Id; 2],
    pool: Id,
    client: ObjectRef,
    members: Vec<(Id, ObjectRef)>,
}

/// At 10.0.0.100. Gives it, its listeners and its pool.
pub fn add_balancer(cloud: &mut Cloud, public: &str, keeps_source: bool) -> (Id, [Id; 2], Id) {
    let port = cloud.boot(0, 0, "10.0.0.100");
    cloud.runs_on.remove(&port);
    cloud.rebound.remove(&port);
    (cloud.port(port).binding, cloud.detail(port).ranges) = (None, Vec::new());
    cloud.float(port, public);
    let floating = cloud.detail(port).floating[0];
    let balancer = Balancer {
        port: port.id,
        address: floating.private,
        up: true,
        keeps_source,
        floating: Some(floating),
        ..Default::default()
    };
    let balancer = cloud.add(0, Object::Balancer(balancer));
    let pool = cloud.add(0, Object::Pool(Pool { balancer, up: true, ..Default::default() }));
    let listener = |protocol| Listener {
        balancer,
        protocol,
        protocol_port: 80,
        pool: Some(pool),
        up: true,
        ..Default::default()
    };
    (balancer, [6, 17].map(|it| cloud.add(0, Object::Listener(listener(it)))), pool)
}

impl Site {
    /// The members take turns on the other hosts.
    fn new(keeps_source: bool, members: usize) -> Self {
        Self::in_world(World::new(), keeps_source, members)
    }

    fn in_world(mut world: World, keeps_source: bool, members: usize) -> Self {
        let client = world.vm(HOSTS - 1, "10.0.2.5");
        let (balancer, listeners, pool) =
            world.edit(|cloud| add_balancer(cloud, "198.19.0.1", keeps_source));
        let mut site = Self { world, balancer, listeners, pool, client, members: Vec::new() };
        (0..members).for_each(|_| site.add_member());
        site
    }

    fn add_member(&mut self) {
        let (count, pool) = (self.members.len(), self.pool);
        let member = self.world.edit(|cloud| {
            let vm = cloud.boot(
                0,
                count % (HOSTS - 1),
                &format!("10.0.{}.{}", count % 2, 101 + count / 2),
            );
            let (address, block) =
                (cloud.address(vm).into(), count as u16 / u16::from(Member::BLOCK));
            let member = Member {
                pool,
                address,
                protocol_port: 8080,
                port: Some(vm.id),
                block,
                ..Default::default()
            };
            (cloud.add(0, Object::Member(member)), vm)
        });
        self.members.push(member);
    }

    /// On other ports of that member's VM.
    fn add_members_beside(&mut self, at: usize, count: u16) {
        let id = self.members[at].0;
        self.world.edit(|cloud| {
            let Object::Member(first) = cloud.objects(TenantId(1))[&id].clone() else { panic!() };
            for number in 1..=count {
                let (protocol_port, block) = (10_000 + number, number / u16::from(Member::BLOCK));
                cloud.add(0, Object::Member(Member { protocol_port, block, ..first.clone() }));
            }
        });
    }

    fn edit(&mut self, id: Id, edit: impl FnOnce(&mut Object)) {
        self.world.edit(|cloud| edit(cloud.objects(TenantId(1)).get_mut(&id).unwrap()));
    }

    fn edit_member(&mut self, at: usize, edit: impl FnOnce(&mut Member)) {
        self.edit(self.members[at].0, |it| {
            if let Object::Member(it) = it {
                edit(it)
            }
        });
    }

    fn retire(&mut self, agent: usize) {
        self.world.edit(|cloud| {
            let (id, fleet) = (host_ref(agent).id, cloud.objects(TenantId::FLEET));
            fleet.remove(&Id(id.0)).unwrap();
            let Some(Object::Keyring(keyring)) = fleet.get_mut(&Id::SECRET) else { panic!() };
            keyring.keys[0].retired.push(id);
        });
    }

    /// The gateways' timers run too.
    fn wait(&mut self, millis: u64) {
        let world = &mut self.world;
        for _ in 0..millis / 10 {
            world.wait(10);
            world
                .gateways
                .iter_mut()
                .for_each(|it| it.gateway.on_timer(world.now, &mut it.outputs));
            world.settle();
        }
    }

    fn callers(&self) -> [(Party, &'static str); 2] {
        [(self.client.into(), VIP), (Party::Outside, PUBLIC)]
    }

    /// So many of TCP and of UDP, from the client and from the outside.
    fn connect_all(&mut self, count: usize) -> Vec<Connection> {
        let calls = self
            .callers()
            .into_iter()
            .flat_map(|it| [(it, TCP), (it, UDP)])
            .cycle()
            .take(4 * count);
        calls
            .map(|((from, to), protocol)| self.world.connect(from, to, protocol).unwrap())
            .collect()
    }

    /// How many of those each member gets.
    fn shares(&mut self, count: usize) -> Vec<usize> {
        let all = self.connect_all(count);
        self.members
            .iter()
            .map(|it| all.iter().filter(|c| c.server == it.1.into()).count())
            .collect()
    }
}

#[test]
fn members_share_new_connections_by_weight_and_a_backup_waits_its_turn() {
    let mut site = Site::new(false, 3);
    site.edit_member(0, |it| it.weight = 3);
    site.edit_member(2, |it| it.is_backup = true);
    assert!(matches!(site.shares(100)[..], [270..=330, 70..=130, 0]));

    let open = site.connect_all(5);
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight = 0));
    assert_eq!(site.shares(5), [0, 0, 20]);
    assert!(open.iter().all(|it| site.world.works(it)), "a draining member keeps what it has");
}

#[test]
fn persistence_keeps_an_address_with_its_member_while_others_leave() {
    let mut site = Site::new(false, 8);
    site.edit(site.pool, |it| {
        if let Object::Pool(it) = it {
            it.by_source = true
        }
    });
    let first = site.shares(5);
    assert!(first.iter().all(|it| it % 10 == 0), "{first:?}");
    for at in (0..8).filter(|&at| first[at] == 0) {
        site.edit_member(at, |it| it.up = false);
        assert_eq!(site.shares(5), first);
    }
}

#[test]
fn a_gateway_finds_anothers_connections_after_the_pool_has_grown() {
    let mut site = Site::new(false, 10);
    let open =
        Vec::from_iter((0..200).map(|_| site.world.connect(Party::Outside, PUBLIC, TCP).unwrap()));
    (0..100).for_each(|_| site.add_member());
    site.world.gateways[1].is_dead = true;
    assert!(open.iter().all(|it| site.world.client_speaks(it)));
    let asked = |site: &Site| site.world.gateways[0].counters().counters["members_asked"];
    let first = asked(&site);
    assert!(first < 5 * 200, "{first} questions");
    assert!(open.iter().all(|it| site.world.client_speaks(it)));
    assert_eq!(asked(&site), first, "it asks once for each connection");
}

#[test]
fn a_search_that_silent_hosts_have_stalled_ends_at_the_next_packet() {
    for (dead, lost) in [0, 1].into_iter().flat_map(|it| (1..6).map(move |lost| (it, lost))) {
        let mut site = Site::new(false, 1);
        let open = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
        (0..8).for_each(|_| site.add_member());
        site.edit_member(0, |it| it.weight = 0);
        site.world.gateways[dead].is_dead = true;
        (0..3).for_each(|host| site.world.hosts[host].kill());
        assert!((0..lost).all(|_| !site.world.client_speaks(&open)));
        (0..3).for_each(|host| site.world.restart(host, Disk::Kept));
        site.world.wait(2_000);
        assert!(site.world.client_speaks(&open), "after {lost} lost packets");
    }
}

#[test]
fn a_segment_goes_past_a_member_that_has_an_earlier_connection_with_its_tuple() {
    let mut site = Site::new(false, 2);
    site.edit_member(1, |it| it.weight = 0);
    let old = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    let swap = |site: &mut Site| (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
    swap(&mut site);
    (site.world.last_port, site.world.first_number) = (site.world.last_port - 1, 1 << 30);
    let mut new = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    assert_eq!((new.request.from, new.server), (old.request.from, site.members[1].1.into()));
    swap(&mut site);
    site.world.gateways[1].is_dead = true;
    new.request.kind = Kind::tcp("A", (1 << 30) + 110, 510);
    assert!(site.world.client_speaks(&new));
}

#[test]
fn a_member_that_has_lost_its_flows_sends_no_client_anothers_data() {
    let mut site = Site::new(false, 1);
    let [stream, datagrams] =
        [TCP, UDP].map(|it| site.world.connect(Party::Outside, PUBLIC, it).unwrap());
    site.world.restart(0, Disk::Empty);
    site.world.wait(2_000);
    assert!(site.world.is_dead(&stream) && site.world.is_dead(&datagrams));

    let syn = site.world.packet(site.client, VIP, Kind::tcp("S", 1 << 30, 0));
    let (_, seen) = site.world.send(site.client, &syn).unwrap();
    assert_ne!(seen.from, stream.response.to);
    // As if the old connection had had the new one's port.
    let old = Packet { to: seen.from, ..stream.response.clone() };
    let challenge = Packet { data: Vec::new(), ..old.clone() };
    assert_eq!(site.world.send(stream.server, &challenge).unwrap().0, site.client.into());
    assert_eq!(site.world.send(stream.server, &old), None);

    let new = site.world.connect(site.client, VIP, UDP).unwrap();
    assert!(new.response.to.port() > 60_000 && datagrams.response.to.port() < 60_000);
    site.world.wait(194_000);
    assert!(site.world.connect(site.client, VIP, UDP).unwrap().response.to.port() < 60_000);
}

#[test]
fn what_a_tenant_forbids_ends_open_connections_while_either_end_is_current() {
    type Change = fn(&mut Site);
    fn delete(site: &mut Site, id: Id) {
        site.world.edit(|cloud| cloud.delete(id));
    }
    let changes: BTreeMap<&str, Change> = BTreeMap::from([
        ("the member's rule", (|site| delete(site, Cloud::INGRESS)) as Change),
        ("the member", |site| delete(site, site.members[0].0)),
        ("the member, for another on its VM", |site| {
            let (id, cloud) = (site.members[0].0, &mut site.world.cloud);
            let Object::Member(old) = cloud.objects(TenantId(1))[&id].clone() else { panic!() };
            cloud.add(0, Object::Member(Member { protocol_port: 8081, ..old }));
            delete(site, id)
        }),
        ("the balancer", |site| delete(site, site.balancer)),
        ("the member's state", |site| site.edit_member(0, |it| it.up = false)),
        ("allowed_cidrs", |site| {
            for id in site.listeners {
                site.edit(id, |it| {
                    if let Object::Listener(it) = it {
                        it.allowed = vec![net("192.0.2.0/24")]
                    }
                });
            }
        }),
    ]);
    for (case, change) in changes {
        for (keeps_source, is_member_stale) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut site = Site::new(keeps_source, 1);
            let open = site.connect_all(1);
            site.world.cut(if is_member_stale { 0 } else { HOSTS - 1 }, true);
            site.world.gateways.iter_mut().for_each(|it| it.is_cut = !is_member_stale);
            change(&mut site);
            let revoked = [(TenantId(1), site.world.cloud.tenants[&TenantId(1)].0)];
            site.world.gateways.iter_mut().for_each(|it| it.gateway.raise_floors(&revoked));
            for connection in &open {
                let is_cut = !site.world.server_speaks(connection)
                    && (is_member_stale || site.world.is_dead(connection));
                assert!(is_cut, "{case}, {is_member_stale}, {connection:?}");
            }
        }
    }
}

#[test]
fn a_stale_client_is_held_to_its_present_egress_rules() {
    let mut site = Site::new(false, 1);
    site.world.cut(HOSTS - 1, true);
    site.world.edit(|cloud| cloud.delete(Cloud::EGRESS));
    assert!(site.world.connect(site.client, VIP, TCP).is_none());
    assert_eq!(site.world.drops(DropReason::BelowFloor), 1);
}

#[test]
fn a_vip_answers_neither_another_tenant_nor_the_outside_posing_as_its_own() {
    let mut site = Site::new(false, 1);
    let stranger = site.world.edit(|cloud| cloud.boot(1, 0, "10.0.0.7"));
    assert!(site.world.connect(stranger, VIP, TCP).is_none());
    assert!(site.world.connect(stranger, PUBLIC, TCP).is_some());
    let posing = Packet::new("10.0.2.5:1".parse().unwrap(), PUBLIC.parse().unwrap(), Kind::Udp);
    assert_eq!(site.world.send(Party::Outside, &posing), None);
    assert_eq!(site.world.drops(DropReason::InsideSource), 1);
}

#[test]
fn icmp_errors_are_translated_both_ways_through_any_gateway() {
    let mut site = Site::new(false, 3);
    let open = site.connect_all(2);
    for it in &open {
        let seen = it.response.reply(it.request.kind.clone());
        let (to, error) = site.world.send(it.server, &seen.refusal()).unwrap();
        assert!(
            matches!(error.kind, Kind::Error(_, quoted) if (to, quoted.to) == (it.client, it.request.to))
        );
    }
    site.world.gateways[1].is_dead = true;
    for it in &open {
        let seen = it.request.reply(it.response.kind.clone());
        let (to, error) = site.world.send(it.client, &seen.refusal()).unwrap();
        assert!(
            matches!(error.kind, Kind::Error(_, quoted) if (to, quoted.to) == (it.server, it.response.to))
        );
    }
}

#[test]
fn a_direct_call_cannot_take_the_tuple_of_a_balanced_connection() {
    let mut site = Site::new(true, 1);
    let open = site.world.connect(site.client, VIP, TCP).unwrap();
    let direct = Packet::new(open.request.from, open.response.from, Kind::tcp("S", 1 << 30, 0));
    assert_eq!(site.world.send(site.client, &direct), None);
    assert!(site.world.works(&open));
}

/// The member's rules would otherwise be judged for one address, while it sees another.
#[test]
fn a_balancer_of_another_provider_on_the_same_vip_carries_no_earlier_connection() {
    for keeps_source in [false, true] {
        let mut site = Site::new(keeps_source, 1);
        let open = site.connect_all(1);
        site.edit(site.balancer, |it| {
            if let Object::Balancer(it) = it {
                it.keeps_source = !keeps_source
            }
        });
        assert!(open.iter().all(|it| !site.world.server_speaks(it)));
        site.world.last_port -= 4;
        for (old, new) in open.iter().zip(site.connect_all(1)) {
            assert_eq!(new.request.from, old.request.from);
            assert_eq!(new.response.to == new.request.from, !keeps_source);
        }
    }
}

#[test]
fn a_segment_waits_for_a_members_host_that_answers_slowly() {
    let mut site = Site::new(false, 1);
    let open = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    site.world.gateways[1].is_dead = true;
    site.world.hosts[0].pause();
    site.world.inject(Party::Outside, &open.request.bytes());
    site.world.settle();
    let question = site.world.capture.pop().unwrap();
    site.wait(500);
    site.world.hosts[0].resume(site.world.now);
    site.world.receive(question);
    assert_eq!(site.world.arrival().map(|it| it.0), Some(open.server));
}

#[test]
fn a_repeated_syn_leaves_a_member_that_has_begun_to_drain() {
    let mut site = Site::new(false, 2);
    for (client, to) in site.callers() {
        let syn = site.world.packet(client, to, Kind::tcp("S", 1, 0));
        for at in 0..2 {
            (0..2).for_each(|it| site.edit_member(it, |member| member.weight = (it == at).into()));
            assert_eq!(site.world.send(client, &syn).unwrap().0, site.members[at].1.into());
        }
    }
}

#[test]
fn a_client_on_the_outside_is_told_that_its_packet_is_too_big_for_the_member() {
    let mut site = Site::new(false, 1);
    for protocol in [TCP, UDP] {
        let open = site.world.connect(Party::Outside, PUBLIC, protocol).unwrap();
        let long = Packet { may_split: false, ..open.request.clone().with_data([0; 1_600]) };
        site.world.inject(Party::Outside, &long.bytes());
        site.world.settle();
        // It quotes only the start of the packet, which `Packet::parse` would refuse.
        let (to, _, error) = site.world.arrived.pop().unwrap();
        assert_eq!((to, &error[12..16]), (Party::Outside, &long.to.ip().octets()[..]));
        assert_eq!((&error[20..22], &error[28..56]), (&[3, 4][..], &long.bytes()[..28]));
    }
    assert_eq!(site.world.drops(DropReason::TooBig), 2);
}

/// An older balancer on another network, with the same addresses. Its member is on that port. Gives its listeners.
fn add_twin(site: &mut Site, members_port: Id) -> [Id; 2] {
    let [port, balancer, pool, member] = [60, 61, 62, 63].map(Id);
    site.world.edit(|cloud| {
        let (vip, address) = (ip("10.0.0.100").into(), ip("10.0.0.101").into());
        let twin = Balancer { port, address: vip, up: true, ..Default::default() };
        cloud.put(0, balancer, Object::Balancer(twin));
        cloud.put(0, pool, Object::Pool(Pool { balancer, up: true, ..Default::default() }));
        let (port, protocol_port) = (Some(members_port), 8080);
        let twin = Member { pool, address, protocol_port, port, ..Default::default() };
        cloud.put(0, member, Object::Member(twin));
        site.listeners.map(|id| {
            let Object::Listener(own) = cloud.objects(TenantId(1))[&id].clone() else { panic!() };
            cloud.add(0, Object::Listener(Listener { balancer, pool: Some(pool), ..own }))
        })
    })
}

#[test]
fn a_member_of_two_balancers_with_the_same_addresses_keeps_the_connections_of_both() {
    let mut site = Site::new(true, 1);
    let (open, port) = (site.connect_all(1), site.members[0].1.id);
    add_twin(&mut site, port);
    assert!(open.iter().all(|it| site.world.works(it)));
}

#[test]
fn a_member_of_two_balancers_with_the_same_addresses_counts_their_connections_apart() {
    let mut site = Site::new(true, 1);
    site.world.connect(site.client, VIP, TCP).unwrap();
    let port = site.members[0].1.id;
    let [twin, _] = add_twin(&mut site, port);
    site.world.restart(0, Disk::Kept);
    let host = site.world.hosts[0].host.as_ref().unwrap();
    let active =
        |id| host.traffic(&[ObjectRef { id, ..site.client }], site.world.now).active_connections;
    assert_eq!([site.listeners[0], twin].map(active), [1, 0]);
}

#[test]
fn a_member_of_two_balancers_with_the_same_tag_too_counts_their_connections_apart() {
    let mut site = Site::new(true, 1);
    site.world.connect(site.client, VIP, TCP).unwrap();
    let port = site.members[0].1.id;
    let [listener, _] = add_twin(&mut site, port).map(|id| ObjectRef { id, ..site.client });
    site.world.edit(|cloud| {
        let objects = cloud.objects(TenantId(1));
        let Object::Balancer(own) = objects[&site.balancer].clone() else { panic!() };
        let Some(Object::Balancer(twin)) = objects.get_mut(&Id(61)) else { panic!() };
        twin.tag_shift = Balancer::TAGS + own.tag() - twin.tag();
    });
    let traffic = site.world.hosts[0].host.as_ref().unwrap().traffic(&[listener], site.world.now);
    meshgate_testkit::expect_failure("a-member-of-twin-balancers", || {
        assert_eq!(traffic.active_connections, 0)
    });
}

#[test]
fn a_floating_ips_next_balancer_brings_a_member_nothing_from_the_last_ones_vip() {
    let mut site = Site::new(false, 1);
    let open = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    let vip = ip("10.0.0.99");
    site.world.edit(|cloud| {
        let objects = cloud.objects(TenantId(1));
        let Some(Object::Balancer(it)) = objects.get_mut(&site.balancer) else { panic!() };
        it.address = vip.into();
        it.floating.iter_mut().for_each(|it| it.private = vip.into());
    });
    let (_, seen) = site.world.send(Party::Outside, &open.request).unwrap();
    assert_eq!(*seen.from.ip(), vip);
}

#[test]
fn a_balancer_is_not_taken_for_an_older_one_with_its_addresses_on_another_network() {
    let mut site = Site::new(false, 1);
    let open = site.connect_all(1);
    add_twin(&mut site, Id(64));
    assert!(open.iter().all(|it| site.world.works(it)));
}

#[test]
fn a_nic_that_joins_a_running_guest_takes_balanced_datagrams_at_once() {
    let mut site = Site::new(false, 0);
    site.world.hosts[0].hypervisor.lacks_hook = true;
    site.add_member();
    crate::late_nics::find_run(&mut site.world, site.members[0].1);
    assert!(site.world.connect(site.client, VIP, UDP).is_some());
}

#[test]
fn a_networks_owner_is_in_no_guests_group_by_way_of_that_guests_balancer() {
    let mut site = Site::new(true, 1);
    let (world, owner, server) = (&mut site.world, site.client, site.members[0].1);
    let (friend, group) = (world.vm(1, "10.0.2.6"), Id(70));
    world.edit(|cloud| {
        let remote = meshgate_model::Remote::Group(group);
        cloud.add(0, Object::Rule(meshgate_model::Rule { group, remote, ..Default::default() }));
        let direction = meshgate_model::Direction::Egress;
        cloud.add(0, Object::Rule(meshgate_model::Rule { group, direction, ..Default::default() }));
        for vm in [server, friend] {
            (cloud.port(vm).groups, cloud.detail(vm).guest) =
                ([group][..].into(), Some(TenantId(2)));
        }
        let (cidr, mac) = (net("0.0.0.0/0"), cloud.read(owner).mac);
        cloud.port(owner).address_pairs.push(meshgate_model::AddressPair { cidr, mac });
    });
    assert!(world.connect(friend, VIP, UDP).is_some());
    let forged = world.packet(friend, VIP, Kind::Udp);
    assert_eq!((world.send(owner, &forged), world.drops(DropReason::IngressDenied)), (None, 1));
}

#[test]
fn a_balanced_call_from_the_port_of_a_direct_connection_leaves_an_untracked_member_that_one() {
    let mut site = Site::new(true, 1);
    let (world, vm) = (&mut site.world, site.members[0].1);
    world.edit(|cloud| cloud.port(vm).port_security = false);
    let direct = world.connect(site.client, "10.0.0.101:8080", TCP).unwrap();
    let syn = Packet::new(direct.request.from, VIP.parse().unwrap(), Kind::tcp("S", 1 << 30, 0));
    world.send(site.client, &syn).unwrap();
    let challenge = Packet { data: Vec::new(), ..direct.response.clone() };
    assert_eq!(world.send(vm, &challenge), None, "the new socket would answer with a reset");
    assert!(world.works(&direct));
}

#[test]
fn the_outside_gains_nothing_by_posing_as_the_tenant_behind_a_balancers_middlebox() {
    let mut site = Site::new(true, 1);
    let filter = site.world.vm(1, "10.0.0.200");
    site.world.edit(|cloud| {
        cloud.port(filter).port_security = false;
        cloud.route(ROUTER, "10.0.0.0/25", "10.0.0.200");
        cloud.add_network(0, 9, 1_400);
    });
    for (allowed, source, is_served) in [
        (&[][..], "10.0.9.5:1", true),
        (&["10.0.9.0/24", "203.0.113.0/24"], "10.0.9.5:2", false),
        (&["10.0.9.0/24", "203.0.113.0/24"], "203.0.113.5:2", true),
    ] {
        site.edit(site.listeners[0], |it| {
            if let Object::Listener(it) = it {
                it.allowed = allowed.iter().map(|it| net(it)).collect();
            }
        });
        let call =
            Packet::new(source.parse().unwrap(), PUBLIC.parse().unwrap(), Kind::tcp("S", 1, 0));
        let seen = site.world.send(Party::Outside, &call);
        let passed = seen.and_then(|(_, seen)| site.world.send(filter, &seen));
        assert_eq!(passed.is_some(), is_served, "{source}");
    }
}

#[test]
fn a_balancers_floating_ip_leads_to_the_middlebox_that_a_route_names() {
    let address = "10.0.0.200";
    for keeps_source in [true, false] {
        let Site { mut world, members, .. } = Site::new(keeps_source, 1);
        let filter = world.vm(1, address);
        world.edit(|cloud| {
            cloud.port(filter).port_security = !keeps_source;
            cloud.allow_pair(filter, "0.0.0.0/0");
            cloud.route(ROUTER, "10.0.0.0/25", address);
        });
        let through_filter = |world: &mut World, from: Party, packet: &Packet| {
            let (receiver, seen) = world.send(from, packet).unwrap();
            assert_eq!(receiver, filter.into());
            world.send(filter, &seen).unwrap()
        };
        let mut last = None;
        for (kind, answer) in
            [(Kind::tcp("S", 1, 0), Kind::tcp("SA", 7, 2)), (Kind::Udp, Kind::Udp)]
        {
            let call = world.packet(Party::Outside, PUBLIC, kind);
            let (member, seen) = through_filter(&mut world, Party::Outside, &call);
            assert_eq!(member, members[0].1.into());
            let (client, got) = through_filter(&mut world, member, &seen.reply(answer));
            assert_eq!((client, got.from, got.to), (Party::Outside, call.to, call.from));
            last = Some(call);
        }
        world.edit(|cloud| cloud.router(ROUTER).routes.clear());
        let (member, seen) =
            world.send(Party::Outside, &last.unwrap()).expect("its socket is shut out");
        assert_eq!(world.send(member, &seen.reply(Kind::Udp)).unwrap().0, Party::Outside);
        assert!(
            world.connect(Party::Outside, PUBLIC, TCP).is_some_and(|it| it.server != filter.into())
        );
    }
}

#[test]
fn a_connection_to_a_floating_ip_outlasts_a_new_route_to_a_middlebox() {
    for (keeps_source, dead) in
        [false, true].into_iter().flat_map(|it| [None, Some(0), Some(1)].map(|dead| (it, dead)))
    {
        let Site { mut world, .. } = Site::new(keeps_source, 4);
        let filter = world.vm(1, "10.0.0.200");
        let open =
            Vec::from_iter((0..20).map(|_| world.connect(Party::Outside, PUBLIC, TCP).unwrap()));
        world.edit(|cloud| {
            cloud.port(filter).port_security = false;
            cloud.route(ROUTER, "10.0.0.0/25", "10.0.0.200");
        });
        let new = Vec::from_iter(
            (0..20).map(|_| world.packet(Party::Outside, PUBLIC, Kind::tcp("S", 1, 0))),
        );
        let is_diverted = |world: &mut World, packet: &Packet| {
            world.send(Party::Outside, packet).is_some_and(|it| it.0 == filter.into())
        };
        for syn in &new {
            let (receiver, seen) = world.send(Party::Outside, syn).unwrap();
            assert_eq!(receiver, filter.into());
            assert_eq!(
                world.send(filter, &seen.reply(Kind::tcp("SA", 7, 2))).unwrap().1.from,
                syn.to
            );
        }
        assert!(open.iter().all(|it| world.works(it)));

        // The other gateway has seen no SYN of these.
        dead.into_iter().for_each(|at: usize| world.gateways[at].is_dead = true);
        assert!(open.iter().all(|it| world.client_speaks(it)));
        let mut later = new.iter().map(|it| Packet::new(it.from, it.to, Kind::tcp("A", 2, 8)));
        assert!(later.all(|it| is_diverted(&mut world, &it)));
    }
}

#[test]
fn a_vms_connection_outlasts_a_new_route_to_a_middlebox() {
    for keeps_source in [false, true] {
        let Site { mut world, client, .. } = Site::new(keeps_source, 4);
        let filter = world.vm(1, "10.0.0.200");
        let open = Vec::from_iter((0..20).map(|_| world.connect(client, VIP, TCP).unwrap()));
        world.edit(|cloud| {
            cloud.port(filter).port_security = false;
            cloud.route(ROUTER, "10.0.0.100/32", "10.0.0.200");
        });
        assert!(open.iter().all(|it| world.works(it)));
        let syn = world.packet(client, VIP, Kind::tcp("S", 1, 0));
        assert_eq!(world.send(client, &syn).unwrap().0, filter.into());

        world.edit(|cloud| cloud.router(ROUTER).up = false);
        assert!(open.iter().all(|it| world.is_dead(it)));
    }
}

#[test]
fn a_member_that_leaves_a_pool_which_has_shrunk_moves_only_its_own_clients() {
    let mut site = Site::new(false, 70);
    site.edit(site.pool, |it| {
        if let Object::Pool(it) = it {
            it.by_source = true
        }
    });
    let Site { world, members, .. } = &mut site;
    let [before, after] = [60, 61].map(|gone| {
        world.edit(|cloud| members[..gone].iter().for_each(|it| cloud.delete(it.0)));
        Vec::from_iter((1..200).map(|client| {
            let from = format!("203.0.113.{client}:{gone}").parse().unwrap();
            let syn = Packet::new(from, PUBLIC.parse().unwrap(), Kind::tcp("S", 1, 0));
            world.send(Party::Outside, &syn).unwrap().0
        }))
    });
    let moved = before
        .iter()
        .zip(&after)
        .filter(|(old, new)| old != new && **old != members[60].1.into())
        .count();
    assert_eq!(moved, 0);
}

#[test]
fn a_new_route_for_an_outside_clients_address_refuses_only_its_new_connections() {
    for keeps_source in [false, true] {
        let mut site = Site::new(keeps_source, 1);
        let open = [TCP, UDP].map(|it| site.world.connect(Party::Outside, PUBLIC, it).unwrap());
        site.world.edit(|cloud| cloud.route(ROUTER, "203.0.113.0/24", "10.0.2.5"));
        assert!(open.iter().all(|it| site.world.works(it)), "{keeps_source}");
        assert!(
            [TCP, UDP].iter().all(|&it| site.world.connect(Party::Outside, PUBLIC, it).is_none())
        );
    }
}

/// Each gateway sends one segment to the member that it remembers, so that member's host sees it repeated.
#[test]
fn a_client_on_the_outside_is_not_reset_by_the_member_that_a_gateway_guesses() {
    let mut site = Site::new(false, 2);
    let open = site.world.connect(Party::Outside, PUBLIC, TCP).unwrap();
    let &(_, vm) = site.members.iter().find(|it| open.server == it.1.into()).unwrap();
    let use_only = |world: &mut World, only| {
        world.gateways.iter_mut().enumerate().for_each(|(at, it)| it.is_dead = at != only);
    };
    for gateway in [0, 1] {
        use_only(&mut site.world, gateway);
        assert!(site.world.client_speaks(&open));
    }
    site.world.restart(site.world.cloud.runs_on[&vm], Disk::Empty);
    site.world.discover(vm);
    site.world.wait(1_000);
    for gateway in [0, 1] {
        use_only(&mut site.world, gateway);
        assert!(!crate::resets::is_reset(&mut site.world, Party::Outside, &open.request));
    }
    assert_eq!(site.world.count("resets_sent"), 0);
}

#[test]
fn a_client_is_reset_when_its_member_has_lost_the_connection_or_is_deleted() {
    for is_deleted in [false, true] {
        let mut site = Site::new(false, 2);
        let Connection { client, server, request, .. } =
            site.world.connect(site.client, VIP, TCP).unwrap();
        let &(member, vm) = site.members.iter().find(|it| server == it.1.into()).unwrap();
        match is_deleted {
            true => site.world.edit(|cloud| cloud.delete(member)),
            false => site.world.restart(site.world.cloud.runs_on[&vm], Disk::Empty),
        }
        site.world.discover(vm);
        site.world.wait(1_000);
        assert!(crate::resets::is_reset(&mut site.world, client, &request), "{is_deleted}");
    }
}
