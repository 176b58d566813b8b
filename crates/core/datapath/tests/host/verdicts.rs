//! The five ways to a verdict agree on random configs: a new flow's, an open one's, a stale sender's, a log's and a trace's.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use meshgate_model::*;
use meshgate_testkit::{ethernet_frame, ipv6_for};
use meshgate_wire::{
    admin::{TraceEntry, TraceOutcome, TraceQuery},
    packet::{Ethernet, Ip, IpHeader, TcpFlags, protocol},
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{addressees::is_arp, balancers::add_balancer, inspection::follow, world::*};

const GROUPS: [Id; 3] = [Id(50), Id(51), Id(52)];

/// The callers are on host 0, which misses each change for a while. The first server is the balancer's member.
const CALLERS: [&str; 3] = ["10.0.0.5", "10.0.0.6", "10.0.1.5"];
const SERVERS: [&str; 4] = ["10.0.0.7", "10.0.0.8", "10.0.1.7", "10.0.2.7"];
const SITE: &str = "172.16.0.9";
const VIP: &str = "10.0.0.100";
const OUTSIDE: &str = "203.0.113.9";

fn both_families(address: &str) -> [IpAddr; 2] {
    [ip(address).into(), ipv6_for(ip(address))]
}

/// One direction of a connection, as its sender sees it.
#[derive(Clone, Copy, Debug)]
struct Leg {
    sender: Party,
    macs: (Mac, Mac),
    from: SocketAddr,
    to: SocketAddr,
    protocol: u8,
}

impl Leg {
    /// Returns the way back, if it arrives. Each end's first sequence number is 0.
    fn send(self, world: &mut World, flags: TcpFlags) -> Option<Self> {
        let Self { sender, macs, from, to, protocol } = self;
        let [sequence, acknowledgement] =
            [!flags.has(TcpFlags::SYN), flags.has(TcpFlags::ACK)].map(u16::from);
        let words = match protocol {
            protocol::TCP => {
                &[0, sequence, 0, acknowledgement, 0x5000 | u16::from(flags.0), 999, 0, 0][..]
            }
            _ => &[8, 0],
        };
        let body = Vec::from_iter(
            [from.port(), to.port()].iter().chain(words).flat_map(|it| it.to_be_bytes()),
        );
        let mut packet = Vec::new();
        IpHeader { source: from.ip(), destination: to.ip(), protocol, ttl: 64 }
            .write(&mut packet, &[&body]);
        world.forget_frames();
        match sender {
            Party::Vm(vm) => world.send_frame(
                world.cloud.runs_on[&vm],
                vm,
                ethernet_frame(macs.0, macs.1, &packet),
            ),
            Party::Outside => world.inject(sender, &packet),
        }
        world.settle();
        let mut arrivals = world.arrived.iter().filter_map(|(party, _, bytes)| {
            let link = Ethernet::parse(bytes).ok()?;
            let key =
                Ip::parse_bare(&bytes[if *party == Party::Outside { 0 } else { 14 }..]).ok()?.key();
            (key.protocol == protocol).then(|| Self {
                sender: *party,
                macs: (link.destination, link.source),
                from: (key.destination, key.destination_port).into(),
                to: (key.source, key.source_port).into(),
                protocol,
            })
        });
        arrivals.next()
    }

    fn again(mut self, world: &mut World) -> Self {
        world.last_port += 1;
        self.from.set_port(world.last_port);
        self
    }

    /// Who gets it as a new call.
    fn call(self, world: &mut World) -> Option<Party> {
        self.again(world).send(world, TcpFlags::SYN).map(|it| it.sender)
    }

    fn connect(self, world: &mut World) -> Option<Self> {
        let back = self.send(world, TcpFlags::SYN)?;
        back.send(world, TcpFlags(TcpFlags::SYN.0 | TcpFlags::ACK.0))?;
        self.send(world, TcpFlags::ACK)
    }
}

/// Gives each network an IPv6 subnet, and each port and the balancer an address in it.
fn add_ipv6(cloud: &mut Cloud, balancer: Id) {
    for n in 0..3 {
        let gateway = [10, 0, n, 1];
        let subnet = Subnet {
            network: Cloud::network_of(gateway.into()),
            cidr: IpNet::new(ipv6_for(gateway), 64).unwrap().trunc(),
            gateway: Some(ipv6_for(gateway)),
            ..Subnet::default()
        };
        cloud.put(0, Id(90 + u64::from(n)), Object::Subnet(subnet));
    }
    for (id, object) in cloud.objects(TenantId(1)) {
        match object {
            Object::Port(port) if let IpAddr::V4(address) = port.fixed_ips[0].address => {
                let subnet = Id(90 + u64::from(address.octets()[2]));
                port.fixed_ips.push(FixedIp { subnet, address: ipv6_for(address) });
            }
            Object::Balancer(it) if *id == balancer => it.additional = Some(ipv6_for(ip(VIP))),
            _ => {}
        }
    }
}

struct Run {
    world: World,
    random: SmallRng,
    vms: Vec<ObjectRef>,
    rules: Vec<Id>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut world, mut random) = (World::new(), SmallRng::seed_from_u64(seed));
        world.diverts = is_arp;
        let vms = world.edit(|cloud| {
            let hosts = [0, 0, 0, 1, 2, 3, 1].into_iter();
            let vms =
                Vec::from_iter(hosts.zip(CALLERS.iter().chain(&SERVERS)).map(|(host, address)| {
                    let vm = cloud.boot(0, host, address);
                    let kind = random.random_range(0..8);
                    cloud.detail(vm).guest = if kind < 2 { RED } else { BLUE };
                    let port = cloud.port(vm);
                    (port.port_security, port.is_stateless) = (kind != 2, kind == 3);
                    vm
                }));
            let (id, _, pool) = add_balancer(cloud, "198.19.0.1", random.random());
            for address in both_families(SERVERS[0]) {
                let port = Some(vms[CALLERS.len()].id);
                cloud.add(
                    0,
                    Object::Member(Member {
                        pool,
                        address,
                        protocol_port: 81,
                        port,
                        ..Member::default()
                    }),
                );
            }
            cloud.add(
                0,
                Object::Log(Log { enabled: true, accepted: true, dropped: true, ..Log::default() }),
            );
            add_ipv6(cloud, id);
            vms
        });
        vms.iter().for_each(|&vm| world.boot(vm));
        // A member's host takes no datagram while it may have lost their flows.
        world.wait(200_000);
        let mut run = Self { world, random, vms, rules: Vec::new() };
        run.vms.clone().into_iter().for_each(|vm| run.regroup(vm));
        (0..50).for_each(|_| run.edit());
        run
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.random).unwrap().clone()
    }

    fn regroup(&mut self, vm: ObjectRef) {
        let is_secured = self.world.cloud.read(vm).port_security;
        let groups = GROUPS.into_iter().filter(|_| is_secured && self.random.random_bool(0.7));
        self.world.cloud.port(vm).groups = groups.collect();
    }

    /// An address on the VM's subnet, which only its pair can give it.
    fn spare_address(&self, vm: ObjectRef) -> String {
        let [a, b, c, d] = self.world.cloud.address(vm).octets();
        format!("{a}.{b}.{c}.{}", d + 200)
    }

    fn edit(&mut self) {
        let vm = self.pick(&self.vms.clone());
        match self.random.random_range(0..12) {
            0..=4 if self.rules.len() < 14 => {
                let family = self.pick(&[0, 1]);
                let address = both_families(self.pick(&[CALLERS[0], SERVERS[2], SITE]))[family];
                let prefix = |length| Remote::Cidr(IpNet::new(address, length).unwrap().trunc());
                let remotes = [
                    prefix(0),
                    prefix(0),
                    prefix([24, 64][family]),
                    Remote::Group(self.pick(&GROUPS)),
                ];
                let (protocol, port) =
                    self.pick(&[(None, None), (None, None), (Some(17), None), (Some(6), Some(80))]);
                let rule = Rule {
                    group: self.pick(&GROUPS),
                    direction: self.pick(&[Direction::Ingress, Direction::Egress]),
                    ethertype: Ethertype::of(address),
                    remote: self.pick(&remotes),
                    protocol,
                    port_min: port,
                    port_max: port,
                    ..Rule::default()
                };
                self.rules.push(self.world.cloud.add(0, Object::Rule(rule)));
            }
            0..=4 => {
                let id = self.rules.swap_remove(self.random.random_range(0..self.rules.len()));
                self.world.cloud.delete(id);
            }
            5 => self.regroup(vm),
            6 => self.world.cloud.port(vm).up = self.random.random_bool(0.9),
            7..=9 => {
                // A pair for one address would keep that for one project.
                let site = both_families(SITE).map(|it| IpNet::from(it).supernet().unwrap());
                let addresses =
                    [site, both_families(&self.spare_address(vm)).map(IpNet::from)].concat();
                let mac = self.world.mac(vm);
                let kept = addresses.into_iter().filter(|_| self.random.random_bool(0.8));
                self.world.cloud.port(vm).address_pairs =
                    kept.map(|cidr| AddressPair { cidr, mac }).collect();
            }
            _ => {
                let routes =
                    both_families(SITE).into_iter().zip(both_families(self.pick(&SERVERS)));
                let kept = routes.filter(|_| self.random.random_bool(0.8));
                self.world.cloud.router(ROUTER).routes =
                    kept.map(|(to, nexthop)| Route { destination: to.into(), nexthop }).collect();
            }
        }
        self.world.publish();
    }

    fn invent(&mut self) -> Leg {
        let (vm, family) = (self.pick(&self.vms.clone()[..CALLERS.len()]), self.pick(&[0, 1]));
        let own = self.world.cloud.address(vm);
        let uses_pair = self.world.cloud.read(vm).port_security && self.random.random_bool(0.3);
        let from = if uses_pair { self.spare_address(vm) } else { own.to_string() };
        let to = self.pick(&[&SERVERS[..], &[SITE, SITE, VIP, OUTSIDE]].concat());
        let [a, b, c, _] = own.octets();
        let next_hop = if ip(to).octets()[..3] == [a, b, c] { ip(to) } else { [a, b, c, 1].into() };
        let leg = Leg {
            sender: vm.into(),
            macs: (Cloud::mac_of(own), Cloud::mac_of(next_hop)),
            from: (both_families(&from)[family], 0).into(),
            to: (both_families(to)[family], 80).into(),
            protocol: self.pick(&[protocol::TCP, protocol::UDP]),
        };
        leg.again(&mut self.world)
    }

    fn port(&self, party: Party) -> Option<&Port> {
        if let Party::Vm(vm) = party { Some(self.world.cloud.read(vm)) } else { None }
    }

    /// Who gets a new call. A trace must say so beforehand, and the logs afterwards.
    fn judge(&mut self, leg: Leg) -> Option<Party> {
        let leg @ Leg { sender: Party::Vm(vm), from, to, protocol, .. } =
            leg.again(&mut self.world)
        else {
            panic!()
        };
        let query = TraceQuery {
            entry: TraceEntry::Vm { port: vm.uuid() },
            protocol,
            source: Some(from.ip()),
            source_port: from.port(),
            destination: to.ip(),
            destination_port: to.port(),
        };
        let traced = follow(&self.world, 0, query);
        self.world.hosts.iter_mut().for_each(|it| it.hypervisor.firewall_log.clear());
        let receiver = leg.send(&mut self.world, TcpFlags::SYN).map(|it| it.sender);
        let lines = self.world.hosts.iter().flat_map(|it| &it.hypervisor.firewall_log);
        let [accepted, dropped] =
            [true, false].map(|wanted| lines.clone().filter(|it| it.is_accepted == wanted).count());
        match (&traced, receiver) {
            (TraceOutcome::Dropped { reason }, None) => {
                assert_eq!(dropped, usize::from(reason.ends_with("_denied")), "the log of {leg:?}");
                return None;
            }
            (TraceOutcome::Delivered { port }, Some(Party::Vm(vm))) if *port == vm.uuid() => {}
            (TraceOutcome::Outside, Some(Party::Outside)) => {}
            _ => panic!("{leg:?} reached {receiver:?}, and its trace said {traced:?}"),
        }
        let ends = [leg.sender, receiver?].into_iter().filter_map(|it| self.port(it));
        assert_eq!(
            (accepted, dropped),
            (ends.filter(|it| it.port_security).count(), 0),
            "the log of {leg:?}"
        );
        receiver
    }

    /// Opens connections, and changes the config behind their host's back. Returns each with whether it has lasted.
    fn round(&mut self) -> Vec<(Leg, bool)> {
        let legs = Vec::from_iter((0..30).map(|_| self.invent()));
        let open = legs.into_iter().filter_map(|leg| {
            // A TCP connection would keep its way out past a later route.
            self.judge(leg).filter(|&it| it != Party::Outside || leg.to.ip() == ip(OUTSIDE))?;
            Some((leg, leg.connect(&mut self.world)?))
        });
        let open = Vec::from_iter(open);
        self.world.wait(1_000);
        self.world.cut(0, true);
        (0..3).for_each(|_| self.edit());
        let world = &mut self.world;
        let request =
            |world: &mut World, leg: Leg| leg.send(world, TcpFlags::ACK).map(|it| it.sender);
        let stale =
            Vec::from_iter(open.iter().map(|&(leg, _)| [leg.call(world), request(world, leg)]));
        world.wait(1_000);
        world.cut(0, false);

        let mut outcomes = Vec::new();
        for ((leg, back), stale) in open.into_iter().zip(stale) {
            let expected = self.judge(leg).filter(|&it| it == back.sender);
            // Nothing passes if one of the edits has raised the floor.
            assert!(stale == [expected; 2] || stale == [None; 2], "from a stale host: {leg:?}");
            let ends = Vec::from_iter([leg, back].iter().filter_map(|it| self.port(it.sender)));
            // A stateless port's answer needs its own rule, and without any flow nothing knows it for an answer.
            if ends.iter().all(|it| !it.is_stateless) && ends.iter().any(|it| it.port_security) {
                let is_answered = request(&mut self.world, back).is_some();
                assert_eq!(is_answered, expected.is_some(), "the answer to {leg:?}");
            }
            let continued = request(&mut self.world, leg).filter(|&it| it == back.sender);
            assert_eq!(continued, expected, "the open {leg:?}");
            outcomes.push((leg, expected.is_some()));
        }
        self.world.wait(1_000);
        outcomes
    }
}

/// `SEEDS` says how many.
#[test]
fn new_and_open_flows_stale_senders_logs_and_traces_get_one_verdict() {
    let mut outcomes = Vec::new();
    for seed in 0..std::env::var("SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(40) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        outcomes.extend((0..25).flat_map(|_| run.round()));
    }
    let destinations = [SERVERS[2], SITE, VIP].map(both_families).concat();
    for to in destinations.into_iter().chain([ip(OUTSIDE).into()]) {
        for has_lasted in [true, false] {
            let count =
                outcomes.iter().filter(|it| (it.0.to.ip(), it.1) == (to, has_lasted)).count();
            assert!(count >= 5, "only {count} connections to {to}, {has_lasted}");
        }
    }
}
