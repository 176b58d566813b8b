//! Whatever a change is, a host that has missed it delivers nothing that one which has it would refuse.

use std::collections::BTreeSet;

use meshgate_model::{Floating, Forward, Id, Mac, Object, ObjectRef, Port, Remote, Rule, TenantId};

use crate::{balancers::add_balancer, world::*};

/// The server, on the first host, is a balancer's member, and has a floating IP and a forwarded port.
struct Site {
    world: World,
    server: ObjectRef,
    neighbour: ObjectRef,
    client: ObjectRef,
}

type Change = fn(&mut Cloud, ObjectRef);

impl Site {
    fn new(is_secured: bool) -> Self {
        let mut world = World::new();
        let [server, neighbour, client] =
            [(0, "10.0.1.6"), (1, "10.0.1.5"), (2, "10.0.2.5")].map(|it| world.vm(it.0, it.1));
        world.edit(|cloud| {
            let (_, _, pool) = add_balancer(cloud, "198.19.0.3", false);
            let (address, port) = (cloud.address(server).into(), Some(server.id));
            let member = meshgate_model::Member {
                pool,
                address,
                port,
                protocol_port: 8080,
                ..Default::default()
            };
            cloud.add(0, Object::Member(member));
            cloud.float(server, "198.19.0.1");
            let via =
                Floating { public: ip("198.19.0.2").into(), ..cloud.detail(server).floating[0] };
            cloud.detail(server).forwards = Vec::from([6, 17].map(|protocol| Forward {
                via,
                protocol,
                public_ports: (80, 80),
                private_ports: (5000, 5000),
            }));
            let second = meshgate_model::FixedIp {
                address: ip("10.0.1.66").into(),
                ..cloud.port(server).fixed_ips[0]
            };
            cloud.port(server).fixed_ips.push(second);
            cloud.port(neighbour).community = Some("web".into());
            for vm in [server, neighbour] {
                cloud.port(vm).port_security = is_secured;
            }
        });
        Self { world, server, neighbour, client }
    }

    fn ways(&self) -> [(Party, &'static str); 6] {
        [
            (self.neighbour.into(), "10.0.1.6:7"),
            (self.client.into(), "10.0.1.6:7"),
            (self.client.into(), "10.0.0.100:80"),
            (Party::Outside, "198.19.0.1:7"),
            (Party::Outside, "198.19.0.2:80"),
            (Party::Outside, "198.19.0.3:80"),
        ]
    }

    /// What reaches the server after the change, and at which of its addresses and ports.
    fn after(mut self, change: Change, is_cut: bool) -> BTreeSet<String> {
        let (ways, server) = (self.ways(), self.server);
        let world = &mut self.world;
        let mut packets = Vec::new();
        for (from, to) in ways {
            for protocol in [TCP, UDP] {
                let open = world.connect(from, to, protocol).unwrap();
                packets.push((format!("open {protocol:?}"), from, open.request));
            }
            for (kind, length) in [(Kind::Udp, 9), (Kind::Udp, 1_372), (Kind::tcp("S", 1, 0), 0)] {
                let call = world.packet(from, to, kind.clone()).with_data(vec![0; length]);
                packets.push((format!("new {kind:?} of {length}"), from, call));
            }
        }
        world.cut(0, is_cut);
        world.edit(|cloud| change(cloud, server));
        let mut came = BTreeSet::new();
        for (name, from, packet) in packets {
            world.forget_frames();
            world.inject(from, &packet.bytes());
            world.settle();
            let frames = world.frames_at(server).filter(|it| it[12..14] == [8, 0]);
            for at in frames.map(|it| Packet::parse([&it[14..]]).to) {
                came.insert(format!("{name} from {} for {} at {at}", packet.from.ip(), packet.to));
            }
        }
        let [own, other] = [self.neighbour, server].map(|it| world.mac(it));
        let broadcast = udp_frame((own, Mac::BROADCAST), "10.0.1.5:1", "10.0.1.255:7", b"all");
        let not_ip = |to: Mac| [&to.0[..], &own.0, &[0x88, 0xb5], &[0; 46]].concat();
        for frame in [broadcast, not_ip(other), not_ip(Mac::BROADCAST)] {
            if world.emit(self.neighbour, &frame).contains(&server) {
                came.insert(format!("{:02x?}", &frame[..14]));
            }
        }
        came
    }
}

fn set_down(cloud: &mut Cloud, network: u64) {
    let Some(Object::Network(it)) = cloud.objects(TenantId(1)).get_mut(&Id(100 + 2 * network))
    else {
        panic!()
    };
    it.up = false;
}

fn interface(cloud: &mut Cloud, network: u64) -> &mut Port {
    let mut ports = cloud.objects(TenantId(1)).values_mut().filter_map(|it| match it {
        Object::Port(port) => Some(port),
        _ => None,
    });
    ports.find(|it| it.router.is_some() && it.network == Id(100 + 2 * network)).unwrap()
}

fn secure(cloud: &mut Cloud, vm: ObjectRef) {
    (cloud.port(vm).port_security, cloud.port(vm).groups) = (true, Default::default());
}

#[test]
fn a_host_that_has_missed_a_change_delivers_nothing_that_the_change_forbids() {
    let changes: [(&str, Change); 15] = [
        ("network down", |cloud, _| set_down(cloud, 1)),
        ("VIP's network down", |cloud, _| set_down(cloud, 0)),
        ("interface down", |cloud, _| interface(cloud, 1).up = false),
        ("VIP's interface down", |cloud, _| interface(cloud, 0).up = false),
        ("router down", |cloud, _| cloud.router(ROUTER).up = false),
        ("port down", |cloud, vm| cloud.port(vm).up = false),
        ("port unbound", |cloud, vm| cloud.port(vm).binding = None),
        ("rule deleted", |cloud, _| cloud.delete(Cloud::INGRESS)),
        ("no groups", secure),
        ("isolated", |cloud, vm| cloud.port(vm).community = Some(String::new())),
        ("address removed", |cloud, vm| {
            let gone = cloud.port(vm).fixed_ips.remove(0).address;
            cloud.detail(vm).forwards.clear();
            cloud.detail(vm).floating[0].private = ip("10.0.1.66").into();
            let objects = cloud.objects(vm.tenant);
            objects.retain(|_, it| !matches!(it, Object::Member(it) if it.address == gone));
        }),
        ("floating IP repointed", |cloud, vm| {
            cloud.detail(vm).floating[0].private = ip("10.0.1.66").into();
        }),
        ("forward to another port", |cloud, vm| {
            cloud.detail(vm).forwards.iter_mut().for_each(|it| it.private_ports = (5001, 5001));
        }),
        ("forward to another address", |cloud, vm| {
            let forwards = cloud.detail(vm).forwards.iter_mut();
            forwards.for_each(|it| it.via.private = ip("10.0.1.66").into());
        }),
        ("forward deleted", |cloud, vm| cloud.detail(vm).forwards.clear()),
    ];
    let mut wrong = Vec::new();
    for is_secured in [true, false] {
        let before = Site::new(is_secured).after(|_, _| (), true);
        assert_eq!(before.len(), if is_secured { 31 } else { 33 });
        for (name, change) in changes {
            let [current, stale] = [false, true].map(|it| Site::new(is_secured).after(change, it));
            assert!(!is_secured || current != before, "{name} changes nothing");
            wrong.extend(stale.difference(&current).map(|it| format!("{name} {is_secured}: {it}")));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_host_that_has_missed_any_revocation_gets_no_unicast() {
    let came =
        Site::new(true).after(|cloud, _| cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.9"), true);
    assert_eq!(came.iter().find(|it| it.contains(" from ")), None);
}

#[test]
fn a_host_that_has_missed_only_other_ports_changes_delivers_everything_in_their_grace() {
    let others: Change = |cloud, _| {
        cloud.is_in_grace = true;
        let other = cloud.boot(0, 1, "10.0.1.9");
        cloud.float(other, "198.19.0.9");
        cloud.commit();
        cloud.port(other).binding = None;
    };
    assert_eq!(Site::new(true).after(others, true), Site::new(true).after(|_, _| (), false));
}

/// Whether a server's answer by source NAT reaches a VM at the address that its port has lost, and that has so many others.
fn answers_lost_address(others: u8) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let open = world.connect(vm, SERVER, UDP).unwrap();
    world.cut(0, true);
    world.edit(|cloud| {
        let old = cloud.port(vm).fixed_ips[0];
        let new = |n| meshgate_model::FixedIp { address: [10, 0, 0, 50 + n].into(), ..old };
        cloud.port(vm).fixed_ips = (0..others).map(new).collect();
    });
    world.send(Party::Outside, &open.response).is_some()
}

#[test]
fn a_host_that_has_missed_a_ports_new_address_delivers_no_answer_to_the_old() {
    assert!(!answers_lost_address(1));
}

#[test]
fn a_host_that_has_missed_a_ports_several_new_addresses_delivers_no_answer_to_the_old() {
    assert!(!answers_lost_address(2));
    assert!(!answers_lost_address(0));
}

/// Whether the answers by source NAT to each of a VM's two addresses come after a change that its host misses.
fn answers_both_addresses(set_up: Change, change: Change) -> [bool; 2] {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| {
        let first = cloud.port(vm).fixed_ips[0];
        let second = meshgate_model::FixedIp { address: ip("10.0.0.6").into(), ..first };
        cloud.port(vm).fixed_ips.push(second);
        set_up(cloud, vm);
    });
    let answers = ["10.0.0.5:7", "10.0.0.6:7"].map(|from| {
        let call = Packet::new(from.parse().unwrap(), SERVER.parse().unwrap(), Kind::Udp);
        world.send(vm, &call).unwrap().1.reply(Kind::Udp)
    });
    world.cut(0, true);
    world.edit(|cloud| change(cloud, vm));
    answers.map(|it| world.send(Party::Outside, &it).is_some())
}

const KINDS_OF_PORT: [Change; 5] = [
    |_, _| (),
    |cloud, vm| cloud.port(vm).port_security = false,
    |cloud, vm| cloud.allow_pair(vm, "10.96.0.10/32"),
    |cloud, vm| (0..20).for_each(|n| cloud.allow_pair(vm, &format!("10.0.0.{}/32", 100 + n))),
    |cloud, vm| {
        cloud.allow_pair(vm, "10.96.0.10/32");
        cloud.route(ROUTER, "10.96.0.0/24", "10.0.0.5");
    },
];

#[test]
fn a_host_that_has_missed_the_loss_of_one_address_delivers_no_answer_to_it() {
    for set_up in KINDS_OF_PORT {
        let lose_first: Change = |cloud, vm| _ = cloud.port(vm).fixed_ips.remove(0);
        assert!(!answers_both_addresses(set_up, lose_first)[0]);
        let lose_second: Change = |cloud, vm| {
            cloud.port(vm).fixed_ips.remove(1);
            cloud.commit();
            cloud.allow_pair(vm, "10.0.0.77/32");
        };
        assert!(!answers_both_addresses(set_up, lose_second)[1]);
    }
}

#[test]
fn a_host_that_has_missed_a_routes_deletion_delivers_no_datagram_to_an_address_behind_its_vm() {
    for is_secured in [true, false] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| {
            cloud.allow_pair(vm, "10.96.0.0/24");
            cloud.port(vm).port_security = is_secured;
            cloud.route(ROUTER, "10.96.0.0/16", "10.0.0.5");
        });
        let call = Packet::new("10.96.0.10:7".parse().unwrap(), SERVER.parse().unwrap(), Kind::Udp);
        let answer = world.send(vm, &call).unwrap().1.reply(Kind::Udp);
        world.cut(0, true);
        assert!(world.send(Party::Outside, &answer).is_some());
        world.edit(|cloud| cloud.router(ROUTER).routes.clear());
        assert!(world.send(Party::Outside, &answer).is_none());
    }
}

/// Whether a server still reaches a VM's own address and one behind it, by source NAT, after a change of the router.
fn answers_behind(protocol: Protocol, set_up: Change, change: Change, is_cut: bool) -> [bool; 2] {
    let mut world = World::new();
    let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.9"));
    world.edit(|cloud| {
        set_up(cloud, vm);
        cloud.route(ROUTER, "10.0.8.0/22", "10.0.0.5");
        cloud.route(ROUTER, "10.97.0.0/16", "10.0.0.9");
    });
    let answers = ["10.0.0.5:7", "10.0.9.10:7"].map(|from| {
        let [call, answer, next] = match protocol {
            TCP => [Kind::tcp("S", 1, 0), Kind::tcp("SA", 1, 2), Kind::tcp("A", 2, 2)],
            _ => [const { Kind::Udp }; 3],
        };
        let call = Packet::new(from.parse().unwrap(), SERVER.parse().unwrap(), call);
        let seen = world.send(vm, &call).unwrap().1;
        assert!(world.send(Party::Outside, &seen.reply(answer)).is_some());
        assert!(world.send(vm, &Packet { kind: next.clone(), ..call }).is_some());
        seen.reply(next)
    });
    world.cut(0, is_cut);
    world.edit(|cloud| change(cloud, vm));
    answers.map(|it| world.send(Party::Outside, &it).is_some_and(|it| it.0 == vm.into()))
}

#[test]
fn a_new_subnet_or_a_routes_end_stops_the_answers_behind_a_vm_and_at_a_stale_host_all() {
    fn attach(cloud: &mut Cloud, number: u8) {
        cloud.add_network(0, number, 1_400);
        cloud.attach(0, ROUTER, &format!("10.0.{number}.1"));
    }
    let ports: [Change; 3] = [
        |cloud, vm| cloud.allow_pair(vm, "10.0.9.10/32"),
        |cloud, vm| cloud.allow_pair(vm, "10.0.8.0/22"),
        |cloud, vm| cloud.port(vm).port_security = false,
    ];
    let changes: [(&str, Protocol, Change, bool); 6] = [
        ("its subnet", UDP, |cloud, _| attach(cloud, 9), false),
        ("its subnet", TCP, |cloud, _| attach(cloud, 9), true),
        ("another subnet", UDP, |cloud, _| attach(cloud, 20), true),
        ("its route", TCP, |cloud, _| _ = cloud.router(ROUTER).routes.remove(0), false),
        ("another route", TCP, |cloud, _| _ = cloud.router(ROUTER).routes.remove(1), true),
        ("a new route", TCP, |cloud, _| cloud.route(ROUTER, "10.98.0.0/16", "10.0.0.5"), true),
    ];
    let mut wrong = Vec::new();
    for (number, set_up) in ports.into_iter().enumerate() {
        for (name, protocol, change, is_answered) in changes {
            for is_cut in [false, true] {
                if answers_behind(protocol, set_up, change, is_cut)
                    != [!is_cut, is_answered && !is_cut]
                {
                    wrong.push((number, name, protocol, is_cut));
                }
            }
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_host_that_has_missed_a_subnets_detachment_delivers_no_segment_to_it() {
    for (route, is_detached) in
        ["10.96.0.0/16", "10.0.9.5/32"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::new();
        let interface = world.edit(|cloud| {
            cloud.add_network(0, 9, 1_400);
            cloud.attach(0, ROUTER, "10.0.9.1")
        });
        let (vm, _) = (world.vm(0, "10.0.9.5"), world.vm(1, "10.0.0.9"));
        let open = world.connect(vm, SERVER, TCP).unwrap();
        world.cut(0, true);
        world.edit(|cloud| {
            cloud.is_in_grace = !is_detached;
            cloud.route(ROUTER, route, "10.0.0.9");
            if is_detached {
                cloud.delete(interface);
            }
        });
        assert_eq!(world.server_speaks(&open), !is_detached, "{route}");
    }
}

#[test]
fn a_routers_new_subnet_stops_no_answers_in_its_grace() {
    for set_up in KINDS_OF_PORT {
        let attach: Change = |cloud, _| {
            cloud.is_in_grace = true;
            cloud.add_network(0, 9, 1_400);
            cloud.attach(0, ROUTER, "10.0.9.1");
        };
        assert_eq!(answers_both_addresses(set_up, attach), [true; 2]);
    }
}

#[test]
fn a_route_that_a_host_has_missed_stops_the_answers_to_its_address() {
    let first: Change = |cloud, _| cloud.route(ROUTER, "10.0.0.5/32", "10.0.0.9");
    let second: Change = |cloud, _| cloud.route(ROUTER, "10.0.0.6/32", "10.0.0.9");
    for set_up in KINDS_OF_PORT {
        assert!(!answers_both_addresses(set_up, first)[0]);
        assert!(!answers_both_addresses(set_up, second)[1]);
    }
}

/// Whether each of a VM's open flows with the outside gets its packet after a change that its host misses: one that
/// the VM has opened by source NAT, and one at another VM's floating IP.
fn outlasts(protocol: Protocol, set_up: Change, change: Change) -> [bool; 2] {
    let mut world = World::new();
    let vms = ["10.0.0.5", "10.0.0.6"].map(|it| world.vm(0, it));
    let other = world.vm(1, "10.0.0.200");
    world.edit(|cloud| {
        cloud.float(vms[1], "198.19.0.1");
        cloud.port(other).port_security = false;
        vms.into_iter().for_each(|it| set_up(cloud, it));
    });
    let own = world.connect(vms[0], SERVER, protocol).unwrap();
    let call = world.connect(Party::Outside, "198.19.0.1:7", protocol).unwrap();
    world.cut(0, true);
    world.edit(|cloud| change(cloud, other));
    [world.server_speaks(&own), world.client_speaks(&call)]
}

#[test]
fn a_deleted_rule_ends_the_open_flows_of_a_stateless_port_or_of_one_with_many_address_groups() {
    let stateless: Change = |cloud, vm| cloud.port(vm).is_stateless = true;
    let costly: Change = |cloud, _| {
        for _ in 0..17 {
            let remote = Remote::Addresses(cloud.add(0, Object::AddressGroup(<_>::default())));
            cloud.add(0, Object::Rule(Rule { group: GROUP, remote, ..Rule::default() }));
        }
    };
    let delete: Change = |cloud, _| cloud.delete(Cloud::INGRESS);
    let harmless: Change = |cloud, other| {
        cloud.is_in_grace = true;
        cloud.port(other).binding = None;
        cloud.add_network(0, 9, 1_400);
    };
    for protocol in [TCP, UDP] {
        assert_eq!(outlasts(protocol, stateless, delete), [false; 2]);
        assert_eq!(outlasts(protocol, costly, delete), [false; 2]);
        assert_eq!(outlasts(protocol, stateless, harmless), [true; 2]);
    }
}

#[test]
fn the_outsides_datagrams_do_not_go_round_a_new_middlebox() {
    let divert: Change = |cloud, _| cloud.route(ROUTER, "10.0.0.0/25", "10.0.0.200");
    assert_eq!(outlasts(UDP, |_, _| (), divert), [false; 2]);
}

#[test]
fn a_new_network_stops_nothing_at_a_host_that_has_missed_it() {
    let harmless: Change = |cloud, _| {
        cloud.boot(0, 1, "10.0.1.9");
        cloud.add(0, Object::Network(<_>::default()));
    };
    assert_eq!(Site::new(false).after(harmless, true), Site::new(false).after(|_, _| (), false));
}
