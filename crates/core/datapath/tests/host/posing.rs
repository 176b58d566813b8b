//! The outside gains nothing by a source in one of the tenant's subnets, however many middleboxes pass it on.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

use meshgate_model::{Network, *};
use meshgate_testkit::ipv6_for;

use crate::{balancers::add_balancer, world::*};

const OFFICES: [&str; 2] = ["172.20.0.0/24", "fd00:20::/64"];
const FORGED: [&str; 2] = ["172.20.0.5", "fd00:20::5"];
const HONEST: [&str; 2] = ["203.0.113.5", "2001:db9::5"];
const SERVERS: Id = Id(77);

/// Routes lead a server's and its balancer's addresses to a middlebox on the second host. The tenant has offices that no router reaches.
struct Site {
    world: World,
    server: ObjectRef,
    middleboxes: [ObjectRef; 2],
    listeners: [Id; 2],
    /// The server's, by which it admits anybody.
    open_rules: [Id; 2],
}

fn six(address: &str) -> IpAddr {
    ipv6_for(ip(address))
}

fn admit(cloud: &mut Cloud, prefix: &str) -> Id {
    admit_to(cloud, SERVERS, prefix, Remote::Cidr(net(prefix)))
}

/// The rule is of the family of `like`.
fn admit_to(cloud: &mut Cloud, group: Id, like: &str, remote: Remote) -> Id {
    let (direction, ethertype) = (Direction::Ingress, Ethertype::of(net(like).addr()));
    cloud.add(0, Object::Rule(Rule { group, direction, remote, ethertype, ..<_>::default() }))
}

impl Site {
    fn new(set_up: fn(&mut Port)) -> Self {
        let mut world = World::dual_stack();
        world.edit_subnet(World::IPV6_SUBNET, |it| it.is_routed = true);
        let [server, first, second] = [(0, "10.0.0.5"), (1, "10.0.0.200"), (2, "10.0.0.201")]
            .map(|it| world.vm_of(BLUE, it.0, it.1));
        let (listeners, open_rules) = world.edit(|cloud| {
            let fixed = |it| FixedIp { subnet: World::IPV6_SUBNET, address: six(it) };
            let (balancer, listeners, pool) = add_balancer(cloud, "198.19.0.1", true);
            for object in cloud.objects(server.tenant).iter_mut() {
                match object {
                    (&id, Object::Balancer(it)) if id == balancer => {
                        it.additional = Some(six("10.0.0.100"));
                    }
                    (_, Object::Port(it)) => {
                        let has = |address| it.fixed_ips.iter().any(|it| it.address == address);
                        let missing = ["10.0.0.1", "10.0.0.100"]
                            .into_iter()
                            .find(|it| has(ip(it).into()) && !has(six(it)));
                        it.fixed_ips.extend(missing.map(fixed));
                    }
                    _ => {}
                }
            }
            for address in [ip("10.0.0.5").into(), six("10.0.0.5")] {
                let port = Some(server.id);
                let member = Member { pool, address, port, protocol_port: 80, ..<_>::default() };
                cloud.add(0, Object::Member(member));
            }
            cloud.float(server, "198.19.0.2");
            cloud.port(server).groups = [SERVERS][..].into();
            for vm in [first, second] {
                ["0.0.0.0/0", "::/0"].into_iter().for_each(|it| cloud.allow_pair(vm, it));
                set_up(cloud.port(vm));
            }
            cloud.route(ROUTER, "10.0.0.0/25", "10.0.0.200");
            cloud.router(ROUTER).routes.extend(
                ["10.0.0.5", "10.0.0.100"]
                    .map(|it| Route { destination: six(it).into(), nexthop: six("10.0.0.200") }),
            );
            let network = cloud.add(0, Object::Network(Network::default()));
            for office in OFFICES {
                cloud.add(
                    0,
                    Object::Subnet(Subnet { network, cidr: net(office), ..<_>::default() }),
                );
                admit(cloud, office);
            }
            (listeners, ["0.0.0.0/0", "::/0"].map(|it| admit(cloud, it)))
        });
        Self { world, server, middleboxes: [first, second], listeners, open_rules }
    }

    /// Whether the outside's datagram from one of `sources` reaches the server by way of both middleboxes: at
    /// its floating IP and its IPv6 address, and then at its balancer's.
    fn reach(&mut self, sources: [&str; 2]) -> [bool; 4] {
        let Self { world, server, middleboxes: [first, second], .. } = self;
        let ways = [
            (ip("198.19.0.2").into(), "10.0.0.5"),
            (six("10.0.0.5"), "10.0.0.5"),
            (ip("198.19.0.1").into(), "10.0.0.100"),
            (six("10.0.0.100"), "10.0.0.100"),
        ];
        ways.map(|(called, inside): (IpAddr, _)| {
            world.last_port += 1;
            let source = sources[usize::from(called.is_ipv6())];
            let from = SocketAddr::new(source.parse().unwrap(), world.last_port).to_string();
            let to = SocketAddr::new(called, 80).to_string();
            world.forget_frames();
            world.inject(Party::Outside, &udp_frame((MACHINE, MACHINE), &from, &to, b"call")[14..]);
            world.settle();
            let at = |world: &World, vm| {
                world.frames_at(vm).find(|it| it.ends_with(b"call")).map(Vec::from)
            };
            for (vm, next) in [(*first, world.mac(*second)), (*second, Cloud::mac_of(ip(inside)))] {
                let Some(frame) = at(world, vm) else { return false };
                world.emit(vm, &[&next.0[..], &world.mac(vm).0, &frame[12..]].concat());
            }
            at(world, *server).is_some()
        })
    }

    fn close_server(&mut self) {
        self.world.edit(|cloud| self.open_rules.into_iter().for_each(|it| cloud.delete(it)));
    }

    fn close_listener(&mut self) {
        self.limit_listener(&[]);
    }

    /// To the offices and these prefixes.
    fn limit_listener(&mut self, others: &[&str]) {
        let allowed = || OFFICES.iter().chain(others).map(|it| net(it)).collect();
        for listener in self.listeners {
            self.world.edit(|cloud| match cloud.objects(TenantId(1)).get_mut(&listener) {
                Some(Object::Listener(it)) => it.allowed = allowed(),
                _ => panic!(),
            });
        }
    }
}

const MIDDLEBOXES: [fn(&mut Port); 3] =
    [|_| (), |it| it.port_security = false, |it| it.is_stateless = true];

#[test]
fn a_source_in_a_tenants_subnet_passes_middleboxes_only_to_those_who_admit_anybody() {
    for set_up in MIDDLEBOXES {
        let mut site = Site::new(set_up);
        assert_eq!([site.reach(HONEST), site.reach(FORGED)], [[true; 4]; 2]);
        site.close_listener();
        assert_eq!(site.reach(FORGED), [true, true, false, false]);

        let mut site = Site::new(set_up);
        site.close_server();
        assert_eq!(site.reach(FORGED), [false; 4]);
    }
}

#[test]
fn a_host_that_has_missed_the_end_of_a_rule_for_anybody_lets_nobody_pose_as_the_tenant() {
    for (close, to) in [
        (Site::close_server as fn(&mut Site), "198.19.0.2:80"),
        (Site::close_server, "198.19.0.1:80"),
        (Site::close_listener, "198.19.0.1:80"),
    ] {
        let mut site = Site::new(|_| ());
        site.world.edit(|cloud| cloud.router(ROUTER).routes.clear());
        site.world.cut(0, true);
        let call = |port| {
            Packet::new(SocketAddrV4::new(ip(FORGED[0]), port), to.parse().unwrap(), Kind::Udp)
        };
        assert!(site.world.send(Party::Outside, &call(1)).is_some());
        close(&mut site);
        assert!(site.world.send(Party::Outside, &call(2)).is_none(), "{to}");
    }
}

#[test]
fn the_outside_does_not_pose_as_the_tenant_to_a_filters_own_rules() {
    for (is_stateless, is_cut) in [(false, false), (true, false), (false, true)] {
        let mut site = Site::new(|_| ());
        let (server, filter) = (site.server, site.middleboxes[0]);
        site.world.edit(|cloud| {
            cloud.port(server).groups = [GROUP][..].into();
            cloud.port(filter).groups = [SERVERS][..].into();
            cloud.port(filter).is_stateless = is_stateless;
        });
        let call = |port| {
            let to = "198.19.0.2:80".parse().unwrap();
            Packet::new(SocketAddrV4::new(ip(FORGED[0]), port), to, Kind::Udp)
        };
        assert_eq!(site.world.send(Party::Outside, &call(1)).map(|it| it.0), Some(filter.into()));
        site.world.cut(1, is_cut);
        site.close_server();
        for port in [1, 2] {
            assert!(
                site.world.send(Party::Outside, &call(port)).is_none(),
                "{is_stateless} {is_cut}"
            );
        }
    }
}

#[test]
fn a_connection_from_a_tenants_range_passes_a_cut_off_middlebox_until_a_permission_goes() {
    for close in [Site::close_server, Site::close_listener] {
        let mut site = Site::new(|_| ());
        let from = SocketAddrV4::new(ip(FORGED[0]), 1);
        let call = Packet::new(from, "198.19.0.1:80".parse().unwrap(), Kind::tcp("S", 1, 0));
        assert!(site.world.send(Party::Outside, &call).is_some());
        let next = Packet { kind: Kind::tcp("A", 2, 1), ..call };
        site.world.cut(1, true);
        site.world.vm(2, "10.0.0.9");
        assert!(site.world.send(Party::Outside, &next).is_some());
        close(&mut site);
        assert!(site.world.send(Party::Outside, &next).is_none());
    }
}

#[test]
fn a_middleboxs_host_that_has_missed_a_change_lets_nobody_pose_as_the_tenant() {
    for set_up in MIDDLEBOXES {
        let mut site = Site::new(set_up);
        site.world.cut(1, true);
        site.close_listener();
        assert_eq!(site.reach(FORGED)[2..], [false; 2]);
        site.close_server();
        assert_eq!(site.reach(FORGED), [false; 4]);
    }
}

#[test]
fn only_prefixes_that_hold_every_address_admit_anybody() {
    let halves = ["0.0.0.0/1", "128.0.0.0/1", "::/1", "8000::/1"];
    for (prefixes, is_anybody) in [
        (&["0.0.0.0/32", "::/128"][..], false),
        (&["0.0.0.0/1", "::/1"], false),
        (&["0.0.0.0/0", "::/0"], true),
        (&halves, true),
    ] {
        // By way of the middleboxes, straight, and straight to a host that has missed the change.
        for (is_routed, is_cut) in [(true, false), (false, false), (false, true)] {
            let passes = |close: &dyn Fn(&mut Site)| {
                let mut site = Site::new(|_| ());
                if !is_routed {
                    site.world.edit(|cloud| cloud.router(ROUTER).routes.clear());
                }
                site.world.cut(0, is_cut);
                close(&mut site);
                if is_routed {
                    let [a, b, c, d] = site.reach(FORGED);
                    assert_eq!([a, c], [b, d]);
                    return [a, c];
                }
                [(1, "198.19.0.2:80"), (2, "198.19.0.1:80")].map(|(port, to)| {
                    let from = SocketAddrV4::new(ip(FORGED[0]), port);
                    let call = Packet::new(from, to.parse().unwrap(), Kind::Udp);
                    site.world.send(Party::Outside, &call).is_some()
                })
            };
            let by_rules = passes(&|site| {
                site.world.edit(|cloud| prefixes.iter().for_each(|it| _ = admit(cloud, it)));
                site.close_server();
            });
            let by_address_group = passes(&|site| {
                site.world.edit(|cloud| {
                    let prefixes = prefixes.iter().map(|it| net(it)).collect();
                    let group = Object::AddressGroup(AddressGroup { prefixes, ..<_>::default() });
                    let remote = Remote::Addresses(cloud.add(0, group));
                    OFFICES.into_iter().for_each(|it| _ = admit_to(cloud, SERVERS, it, remote));
                });
                site.close_server();
            });
            let by_listener = passes(&|site| site.limit_listener(prefixes));
            assert_eq!(
                [by_rules, by_address_group, by_listener],
                [[is_anybody; 2], [is_anybody; 2], [true, is_anybody]]
                    .map(|it| it.map(|it| it && !is_cut)),
                "{prefixes:?} {is_routed} {is_cut}"
            );
        }
    }
}

#[test]
fn the_outside_does_not_pose_as_the_tenant_to_a_second_middlebox() {
    const BOXES: Id = Id(78);
    for set_up in MIDDLEBOXES {
        let mut site = Site::new(set_up);
        let second = site.middleboxes[1];
        let open = |cloud: &mut Cloud, prefixes: [&str; 2]| {
            prefixes.map(|it| admit_to(cloud, BOXES, it, Remote::Cidr(net(it))))
        };
        let passing = |cloud: &mut Cloud| {
            for like in OFFICES {
                let ethertype = Ethertype::of(net(like).addr());
                let (direction, remote) = (Direction::Egress, ethertype.anyone());
                let rule = Rule { group: BOXES, direction, remote, ethertype, ..<_>::default() };
                cloud.add(0, Object::Rule(rule));
            }
        };
        site.world.edit(|cloud| {
            (cloud.port(second).port_security, cloud.port(second).groups) =
                (true, [BOXES][..].into());
            passing(cloud);
            open(cloud, OFFICES);
        });
        assert_eq!(site.reach(FORGED), [false; 4]);
        site.world.edit(|cloud| open(cloud, ["0.0.0.0/0", "::/0"]));
        assert_eq!(site.reach(FORGED), [true; 4]);
    }
}

#[test]
fn a_port_that_is_no_middlebox_for_an_address_keeps_no_outside_from_it() {
    let mut site = Site::new(|_| ());
    let other = site.world.vm_of(BLUE, 2, "10.0.0.202");
    site.world.edit(|cloud| {
        cloud.port(other).groups = [Id(78)][..].into();
        cloud.allow_pair(other, "10.96.0.0/16");
        admit_to(cloud, Id(78), OFFICES[0], Remote::Cidr(net(OFFICES[0])));
    });
    assert_eq!(site.reach(FORGED), [true; 4]);
    // Without the routes, no middlebox gets them.
    site.world.edit(|cloud| {
        cloud.allow_pair(other, "0.0.0.0/0");
        cloud.router(ROUTER).routes.clear();
    });
    let from = SocketAddrV4::new(ip(FORGED[0]), 1);
    let call = Packet::new(from, "198.19.0.2:80".parse().unwrap(), Kind::Udp);
    assert!(site.world.send(Party::Outside, &call).is_some());
}

#[test]
fn a_flow_that_is_open_at_a_cut_off_middlebox_poses_to_no_newer_subnet_or_rule() {
    const LATER: [&str; 2] = ["172.21.0.0/24", "fd00:21::/64"];
    for is_subnet_older in [false, true] {
        let mut site = Site::new(|_| ());
        let add_subnets = |cloud: &mut Cloud| {
            let network = cloud.add(0, Object::Network(Network::default()));
            for cidr in LATER.map(net) {
                cloud.add(0, Object::Subnet(Subnet { network, cidr, ..<_>::default() }));
            }
        };
        site.close_server();
        if is_subnet_older {
            site.world.edit(add_subnets);
        }
        let first_port = site.world.last_port;
        assert_eq!(site.reach(["172.21.0.5", "fd00:21::5"]), [false; 4]);
        site.world.cut(1, true);
        if !is_subnet_older {
            site.world.edit(add_subnets);
        }
        site.world.edit(|cloud| LATER.map(|it| admit(cloud, it)));
        site.world.last_port = first_port;
        assert_eq!(site.reach(["172.21.0.5", "fd00:21::5"]), [false; 4], "{is_subnet_older}");
    }
}

#[test]
fn a_new_subnet_stops_no_flow_through_a_cut_off_middlebox_in_its_grace() {
    let mut site = Site::new(|_| ());
    let first_port = site.world.last_port;
    assert_eq!(site.reach(FORGED), [true; 4]);
    site.world.cut(1, true);
    site.world.cloud.is_in_grace = true;
    site.world.edit(|cloud| cloud.add_network(0, 9, 1_400));
    site.world.last_port = first_port;
    assert_eq!(site.reach(FORGED), [true; 4]);
}

#[test]
fn a_middlebox_whose_host_has_missed_the_loss_of_its_pairs_gets_no_open_flow_of_the_outside() {
    for loses_pairs in [false, true] {
        let mut site = Site::new(|_| ());
        let (first, first_port) = (site.middleboxes[0], site.world.last_port);
        assert_eq!(site.reach(HONEST), [true; 4]);
        site.world.cut(1, true);
        site.world.edit(|cloud| {
            cloud.is_in_grace = !loses_pairs;
            cloud.allow_pair(first, "10.96.0.0/24");
            cloud.commit();
            let pairs = &mut cloud.port(first).address_pairs;
            pairs.retain(|it| (it.cidr.prefix_len() == 0) != loses_pairs);
        });
        let ways =
            [ip("198.19.0.2").into(), six("10.0.0.5"), ip("198.19.0.1").into(), six("10.0.0.100")];
        let arrives = [0, 1, 2, 3].map(|at| {
            let (world, called): (_, IpAddr) = (&mut site.world, ways[at]);
            let source = HONEST[usize::from(called.is_ipv6())].parse().unwrap();
            let from = SocketAddr::new(source, first_port + 1 + at as u16).to_string();
            let to = SocketAddr::new(called, 80).to_string();
            world.forget_frames();
            world.inject(Party::Outside, &udp_frame((MACHINE, MACHINE), &from, &to, b"call")[14..]);
            world.settle();
            world.frames_at(first).any(|it| it.ends_with(b"call"))
        });
        assert_eq!(arrives[1], !loses_pairs);
        assert!(!loses_pairs || arrives == [false; 4], "{arrives:?}");
    }
}
