//! A cached verdict ends with what it relies on, and with nothing else.
//!
//! Every other test has the cache too, and debug assertions compare each hit with the pipeline.

use meshgate_model::{Direction, Id, Mac, Member, Object, ObjectRef, Port, Remote, Rule, TenantId};
use meshgate_testkit::{as_ipv6, ethernet_frame};

use crate::{balancers::add_balancer, world::*};

/// Only the server is in it, and it admits only those in [`GROUP`] and the outside.
const SERVERS: Id = Id(9);

struct Site {
    world: World,
    client: ObjectRef,
    server: ObjectRef,
    /// It has no connection, and is in a group of its own.
    bystander: ObjectRef,
    rules: [Id; 2],
    member: Id,
    balancer: Id,
    connections: Vec<Connection>,
}

impl Site {
    fn new(has_cache: bool) -> Self {
        Self::with(has_cache, false)
    }

    fn with(has_cache: bool, keeps_source: bool) -> Self {
        let mut world = World::dual_stack();
        for node in world.hosts.iter_mut().filter(|_| !has_cache) {
            *node.host.as_mut().unwrap().cache() = None;
        }
        let [client, _neighbour, server, bystander] =
            [(0, "10.0.0.5"), (0, "10.0.0.6"), (1, "10.0.1.5"), (0, "10.0.2.5")]
                .map(|(host, address)| world.vm_of(None, host, address));
        let (rules, member, balancer) = world.edit(|cloud| {
            cloud.port(server).groups = [SERVERS][..].into();
            cloud.port(bystander).groups = [Id(10)][..].into();
            cloud.float(server, "198.19.0.2");
            let rules = [Remote::Group(GROUP), Remote::Cidr(net("203.0.113.0/24"))]
                .map(|remote| cloud.add(0, Object::Rule(Rule { remote, ..rule(SERVERS) })));
            let (balancer, _, pool) = add_balancer(cloud, "198.19.0.1", keeps_source);
            let (address, port) = (cloud.address(server).into(), Some(server.id));
            let member = Member { pool, address, protocol_port: 8080, port, ..Default::default() };
            (rules, cloud.add(0, Object::Member(member)), balancer)
        });
        let calls = [
            (client.into(), "10.0.1.5:80"),
            (client.into(), "10.0.0.6:80"),
            (client.into(), SERVER),
            (Party::Outside, "198.19.0.2:80"),
            (client.into(), "10.0.0.100:80"),
            (Party::Outside, "198.19.0.1:80"),
        ];
        let mut connections = Vec::new();
        for (protocol, (from, to)) in
            [TCP, UDP].into_iter().flat_map(|it| calls.map(|call| (it, call)))
        {
            let connection = (0..10).find_map(|_| {
                world.wait(300);
                world.connect(from, to, protocol)
            });
            connections.push(connection.unwrap());
        }
        let mut site =
            Self { world, client, server, bystander, rules, member, balancer, connections };
        site.settle_verdicts();
        site
    }

    /// A verdict outlasts others' changes once it has been made after one.
    fn settle_verdicts(&mut self) {
        (0..3).for_each(|_| _ = self.exchange());
        let unused = self.world.edit(|cloud| cloud.add(0, Object::Rule(rule(Id(10)))));
        self.edit(|cloud| cloud.delete(unused));
        self.show_versions();
        self.exchange();
    }

    /// Sends a packet each way in every connection, and says what has come of them.
    fn exchange(&mut self) -> Vec<(Party, usize, Vec<u8>)> {
        self.world.forget_frames();
        for Connection { client, server, request, response } in &self.connections {
            for (from, packet) in [(*client, request), (*server, response)] {
                if !matches!(from, Party::Vm(vm) if !self.world.cloud.runs_on.contains_key(&vm)) {
                    self.world.inject(from, &packet.bytes());
                    self.world.settle();
                }
            }
        }
        std::mem::take(&mut self.world.arrived)
    }

    /// Until a peer has shown that it is above a new floor, packets for it take the pipeline.
    fn show_versions(&mut self) {
        self.world.connect(self.client, "10.0.1.5:81", UDP).unwrap();
    }

    /// How many verdicts of one exchange come from the cache.
    fn hits(&mut self) -> u64 {
        let before = self.world.count("verdicts_repeated");
        self.exchange();
        self.world.count("verdicts_repeated") - before
    }

    fn edit(&mut self, change: impl FnOnce(&mut Cloud)) {
        self.world.edit(change);
    }

    fn edit_balancers_port(&mut self, change: impl FnOnce(&mut Port)) {
        self.world.edit(|cloud| {
            let Object::Balancer(balancer) = &cloud.objects(TenantId(1))[&self.balancer] else {
                panic!()
            };
            let port = ObjectRef { tenant: TenantId(1), id: balancer.port };
            change(cloud.port(port));
        });
    }
}

fn rule(group: Id) -> Rule {
    Rule { group, direction: Direction::Ingress, ..Rule::default() }
}

/// A packet between two VMs has two verdicts, and one with the outside has one.
const VERDICTS: u64 = 2 * 2 * (3 * 2 + 3);

type Change = fn(&mut Site);

#[rustfmt::skip]
const CHANGES: &[(&str, Change)] = &[
    ("the server's rule for VMs is deleted", |it| { let rule = it.rules[0]; it.edit(|cloud| cloud.delete(rule)) }),
    ("its rule for the outside is deleted", |it| { let rule = it.rules[1]; it.edit(|cloud| cloud.delete(rule)) }),
    ("its rule goes to another group", |it| { let id = it.rules[0]; it.edit(|cloud| cloud.put(0, id, Object::Rule(rule(Id(10))))) }),
    ("the server's rule goes behind its back", |it| { let rule = it.rules[0]; it.world.cut(1, true); it.edit(|cloud| cloud.delete(rule)) }),
    ("the client's rule goes behind its back", |it| { it.world.cut(0, true); it.edit(|cloud| cloud.delete(Cloud::EGRESS)) }),
    ("the client's rule is deleted", |it| it.edit(|cloud| cloud.delete(Cloud::EGRESS))),
    ("the client leaves the group", |it| { let vm = it.client; it.edit(|cloud| cloud.port(vm).groups.clear()) }),
    ("the client is set down", |it| { let vm = it.client; it.edit(|cloud| cloud.port(vm).up = false) }),
    ("the server is set down", |it| { let vm = it.server; it.edit(|cloud| cloud.port(vm).up = false) }),
    ("the server gets another MAC", |it| { let vm = it.server; it.edit(|cloud| cloud.port(vm).mac.0[1] = 9) }),
    ("the server is deleted", |it| { let vm = it.server; it.edit(|cloud| { cloud.runs_on.remove(&vm); cloud.delete(vm.id) }) }),
    ("the server moves", |it| it.world.move_to(it.server, 2)),
    ("the client moves", |it| it.world.move_to(it.client, 3)),
    ("the server's guest moves ahead of the store", |it| {
        let vm = it.server;
        it.edit(|cloud| cloud.prepare(vm, 2));
        (0..3).for_each(|_| _ = it.exchange());
        it.world.migrate(vm, 2);
        it.world.send_rarp(vm);
    }),
    ("the client moves, and its old host hears that only from the new", |it| { it.world.cut(0, true); it.world.move_to(it.client, 2) }),
    ("the server's port is frozen for a host that has no guest yet", |it| {
        let vm = it.server;
        (0..2).for_each(|host| it.world.cut(host, true));
        it.edit(|cloud| cloud.bind(vm, 2));
        it.world.wait(100);
    }),
    ("a process that nobody has reported takes the client's device", |it| it.world.replace_process_unreported(it.client)),
    ("an uplink's missing next hop comes", |it| {
        it.edit(|cloud| { cloud.router(ROUTER).is_uplink = true; cloud.route(ROUTER, "203.0.113.0/24", "10.0.2.77") });
        it.settle_verdicts();
        it.world.vm(3, "10.0.2.77");
    }),
    ("the client boots", |it| it.world.boot(it.client)),
    ("the floating IP is taken away", |it| { let vm = it.server; it.edit(|cloud| cloud.detail(vm).floating.clear()) }),
    ("the NAT ranges are taken away", |it| { let vm = it.client; it.edit(|cloud| cloud.detail(vm).ranges.clear()) }),
    ("the router stops SNAT", |it| it.edit(|cloud| cloud.router(ROUTER).snat = false)),
    ("the router is set down", |it| it.edit(|cloud| cloud.router(ROUTER).up = false)),
    ("an interface is removed", |it| it.world.remove_interfaces()),
    ("a network is set down", |it| it.world.edit_network(|network| network.up = false)),
    ("a route's next hop comes", |it| {
        it.edit(|cloud| cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.77"));
        (0..3).for_each(|_| _ = it.exchange());
        it.world.vm(3, "10.0.2.77");
    }),
    ("the member is deleted", |it| { let member = it.member; it.edit(|cloud| cloud.delete(member)) }),
    ("the balancer's port leaves the group", |it| it.edit_balancers_port(|port| port.groups.clear())),
    ("every flow expires", |it| it.world.wait(9_000_000)),
];

#[test]
fn after_any_change_the_same_frames_arrive_as_without_a_cache() {
    for (name, change) in CHANGES {
        let [cached, plain] = [true, false].map(|has_cache| {
            let mut site = Site::new(has_cache);
            site.exchange();
            assert_eq!(site.hits(), if has_cache { VERDICTS } else { 0 });
            let before = site.exchange();
            change(&mut site);
            let after = [(); 3].map(|()| site.exchange());
            assert!(after[0] != before, "nothing follows when {name}");
            let hosts = site.world.hosts.iter().filter_map(|it| it.host.as_ref());
            let meters = hosts.flat_map(|it| it.meters(None, site.world.now)).map(|it| it.totals);
            (after, Vec::from_iter(meters))
        });
        assert!(cached == plain, "{name}");
    }
}

/// No address in such a flow is that port's.
#[test]
fn a_balancers_port_counts_for_calls_from_the_outside_that_keep_their_source() {
    let mut site = Site::with(true, true);
    site.connections.retain(|it| it.request.to.to_string() == "198.19.0.1:80");
    // A port that is on no host lends its floating IP, and so its edit would void the whole tenant.
    let binding = site.world.cloud.binding(site.bystander);
    site.edit_balancers_port(|port| port.binding = binding);
    site.settle_verdicts();
    assert_ne!(site.hits(), 0);
    let mac = Mac([2, 9, 9, 9, 9, 9]);
    site.edit_balancers_port(|port| port.mac = mac);
    let at_member = site.exchange().into_iter().filter(|it| it.0 == site.server.into());
    assert_eq!(Vec::from_iter(at_member.map(|it| it.2[6..12].to_vec())), [mac.0; 2]);
}

#[test]
fn a_change_that_concerns_other_ports_voids_nothing() {
    let changes: [(&str, Change); 6] = [
        ("a VM boots", |it| _ = it.world.vm(0, "10.0.0.77")),
        ("a VM moves", |it| it.world.move_to(it.bystander, 1)),
        ("a VM is deleted", |it| {
            let vm = it.bystander;
            it.edit(|cloud| cloud.runs_on.remove(&vm).map_or((), |_| cloud.delete(vm.id)));
        }),
        ("a rule is added", |it| it.edit(|cloud| _ = cloud.add(0, Object::Rule(rule(Id(10)))))),
        ("another tenant's router is edited", |it| it.edit(|cloud| cloud.add_network(1, 7, 1400))),
        ("a connection takes a NAT port", |it| {
            _ = it.world.connect(it.client, SERVER, TCP).unwrap()
        }),
    ];
    for (name, change) in changes {
        let mut site = Site::new(true);
        change(&mut site);
        site.show_versions();
        let before = site.world.count("verdicts_repeated");
        let is_plain =
            |it: &&Connection| it.client != Party::Outside && it.response.from.port() != 8080;
        assert!(site.connections.iter().filter(is_plain).all(|it| site.world.client_speaks(it)));
        assert_eq!(site.world.count("verdicts_repeated") - before, 2 * (2 + 2 + 1), "{name}");
    }
}

#[test]
fn a_packet_that_differs_from_the_cached_one_is_judged_by_itself() {
    let mut site = Site::new(true);
    let (vm, request) = (site.client, site.connections[0].request.clone());
    let forged = ethernet_frame(
        Cloud::mac_of(ip("10.0.0.6")),
        Cloud::mac_of(ip("10.0.0.1")),
        &request.bytes(),
    );
    let too_big = site.world.frame(vm, &request.clone().with_data([0; 1_400]).bytes());
    let stolen = site.world.frame(vm, &request.bytes());
    for (sender, frame) in [(vm, forged), (vm, too_big), (site.bystander, stolen)] {
        site.world.forget_frames();
        site.world.send_frame(0, sender, frame);
        site.world.settle();
        assert_eq!(site.world.frames_at(site.server).count(), 0);
    }
}

#[test]
fn a_host_whose_gate_is_closed_repeats_no_verdict() {
    let mut world = World::new();
    let client = world.vm_of(None, 0, "10.0.0.5");
    world.vm_of(None, 0, "10.0.0.6");
    let connection = world.connect(client, "10.0.0.6:80", TCP).unwrap();
    assert!((0..3).all(|_| world.works(&connection)) && world.count("verdicts_repeated") > 0);
    world.cut(0, true);
    crate::floors::revoke(&mut world);
    world.wait(2_000);
    assert!((0..3).all(|_| world.works(&connection)));
    assert!(world.connect(client, SERVER, TCP).is_none());
    assert!(world.is_dead(&connection));
}

#[test]
fn a_host_that_hears_nobody_repeats_no_verdict_between_projects() {
    let mut world = World::new();
    let client = world.vm_of(None, 0, "10.0.0.5");
    world.vm_of(Some(TenantId(77)), 0, "10.0.0.6");
    let connection = world.connect(client, "10.0.0.6:80", TCP).unwrap();
    assert!((0..3).all(|_| world.works(&connection)) && world.count("verdicts_repeated") > 0);
    world.cut(0, true);
    world.network = Box::new(|_| (0, false));
    world.loses_handshakes = true;
    world.wait(3_100);
    assert!(world.is_dead(&connection));
}

#[test]
fn dhcp_is_never_cached_since_its_data_counts() {
    let mut world = World::new();
    let [a, b] = [(0, "10.0.0.5"), (1, "10.0.1.6")].map(|(host, it)| world.vm(host, it));
    let call =
        Packet::new("10.0.0.5:1067".parse().unwrap(), "10.0.1.6:67".parse().unwrap(), Kind::Udp);
    assert!(world.send(a, &call).is_some() && world.send(b, &call.reply(Kind::Udp)).is_some());
    assert!((0..3).all(|_| world.send(a, &call).is_some()));
    assert_eq!(world.count("verdicts_repeated"), 0);
}

#[test]
fn ipv6_is_cached_until_its_rule_goes() {
    let mut world = World::dual_stack();
    let [a, b] = [(0, "10.0.0.5"), (1, "10.0.0.6")].map(|(host, it)| world.vm_of(None, host, it));
    let call = world.packet(a, "10.0.0.6:80", Kind::Udp);
    let exchange = |world: &mut World| {
        [(a, b, &call), (b, a, &call.reply(Kind::Udp))].map(|(from, to, packet)| {
            let frame = ethernet_frame(world.mac(from), world.mac(to), &as_ipv6(&packet.bytes()));
            world.emit(from, &frame) == [to]
        })
    };
    (0..3).for_each(|_| assert_eq!(exchange(&mut world), [true; 2]));
    let before = world.count("verdicts_repeated");
    assert_eq!(exchange(&mut world), [true; 2]);
    assert_eq!(world.count("verdicts_repeated"), before + 4);
    world.edit(|cloud| cloud.objects(TenantId(1)).retain(|_, it| !matches!(it, Object::Rule(_))));
    assert_eq!(exchange(&mut world), [false; 2]);
}

#[test]
fn cached_packets_keep_their_flows_alive_through_a_restart() {
    let mut site = Site::new(true);
    site.connections.truncate(9);
    for _ in 0..100 {
        site.world.wait(5_000);
        site.exchange();
    }
    assert!(site.hits() > 0);
    (0..2).for_each(|host| site.world.restart(host, Disk::Kept));
    assert!(site.connections.iter().all(|it| site.world.works(it)));
}
