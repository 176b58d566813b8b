//! Random configs, edits and packets, judged by a small model of Neutron that shares no code with
//! the datapath. `SEEDS=FIRST..LAST` chooses the seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
};

use meshgate_model::{
    AddressPair, Direction, Floating, Forward, Id, Object, ObjectRef, Port, Remote, Rule,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::world::*;

const GROUPS: [Id; 3] = [Id(50), Id(51), Id(52)];
const PRIVATE: [&str; 7] =
    ["10.0.0.5", "10.0.0.6", "10.0.0.7", "10.0.1.5", "10.0.1.6", "10.0.2.5", "10.0.2.6"];
const BEHIND_A_VM: &str = "172.16.0.9";
const FLOATING: [&str; 2] = ["198.19.0.1", "198.19.0.2"];
const SHARED: &str = "198.19.0.3";
const OUTSIDE: [&str; 2] = ["203.0.113.7", "203.0.113.9"];
const PORTS: [u16; 3] = [53, 80, 81];

/// A protocol, and the two ends as one VM sees them: its own first.
type Ends = (u8, SocketAddrV4, SocketAddrV4);

struct Run {
    world: World,
    random: SmallRng,
    vms: Vec<ObjectRef>,
    rules: Vec<Id>,
    /// Each connection that a VM may have, with its peer and whether the VM opened it.
    opened: BTreeSet<(ObjectRef, Ends, Option<ObjectRef>, bool)>,
    /// The public end of each VM's datagrams, and when one last passed.
    translations: BTreeMap<(ObjectRef, Ends), (SocketAddrV4, u128)>,
    /// What has arrived lately, to answer; and what was sent, to repeat.
    recent: Vec<(Party, Packet)>,
    next_port: u16,
    log: Vec<String>,
    counts: [u64; 3],
}

fn protocol(packet: &Packet) -> u8 {
    match &packet.kind {
        Kind::Tcp(..) => 6,
        Kind::Udp => 17,
        Kind::Ping | Kind::Pong => 1,
        Kind::Error(_, cause) => protocol(cause),
    }
}

fn can_open(packet: &Packet) -> bool {
    matches!(&packet.kind, Kind::Udp | Kind::Ping)
        || matches!(&packet.kind, Kind::Tcp(flags, ..) if flags == "S")
}

/// The source and destination of a packet's connection, in the direction that it travels.
fn ends(packet: &Packet) -> (SocketAddrV4, SocketAddrV4) {
    match &packet.kind {
        Kind::Error(_, cause) => (cause.to, cause.from),
        _ => (packet.from, packet.to),
    }
}

fn vm_of(party: Party) -> Option<ObjectRef> {
    if let Party::Vm(vm) = party { Some(vm) } else { None }
}

impl Run {
    fn port(&self, vm: ObjectRef) -> &Port {
        self.world.cloud.read(vm)
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.random).unwrap()
    }

    fn rules_allow(&self, vm: ObjectRef, ends: Ends, peer: Option<ObjectRef>, out: bool) -> bool {
        self.rules_allow_type(vm, (ends, 8), peer, out)
    }

    fn rules_allow_type(
        &self,
        vm: ObjectRef,
        (ends, icmp_type): (Ends, u16),
        peer: Option<ObjectRef>,
        out: bool,
    ) -> bool {
        let (port, (protocol, own, other)) = (self.port(vm), ends);
        let service = match protocol {
            1 => icmp_type,
            _ if out => other.port(),
            _ => own.port(),
        };
        let allows = |rule: &Rule| {
            let is_member = |group| {
                let port = |id| self.world.cloud.tenants[&vm.tenant].1.get(&id);
                let Some(Object::Port(peer)) = peer.and_then(|it| port(it.id)) else {
                    return false;
                };
                let address = IpAddr::V4(*other.ip());
                let is_fixed = |port: &Port| port.fixed_ips.iter().any(|it| it.address == address);
                let has_it = |port: &Port| {
                    port.groups.contains(&group)
                        && (is_fixed(port)
                            || port.address_pairs.iter().any(|it| it.cidr.contains(&address)))
                };
                let mut all = self.world.cloud.tenants[&vm.tenant].1.values();
                let may_forward = !peer.port_security
                    || peer.address_pairs.iter().any(|it| it.cidr.contains(&address));
                match is_fixed(peer) {
                    true => has_it(peer),
                    false if !may_forward => false,
                    false => all.any(|it| matches!(it, Object::Port(port) if has_it(port))),
                }
            };
            port.groups.contains(&rule.group)
                && (rule.direction == Direction::Egress) == out
                && rule.protocol.is_none_or(|it| it == protocol)
                && rule
                    .port_min
                    .is_none_or(|low| (low..=rule.port_max.unwrap_or(low)).contains(&service))
                && match rule.remote {
                    Remote::Cidr(net) => net.contains(&IpAddr::V4(*other.ip())),
                    Remote::Group(group) => is_member(group),
                    Remote::Addresses(_) => unreachable!("no edit makes one"),
                }
        };
        let mut objects = self.world.cloud.tenants[&vm.tenant].1.values();
        !port.port_security || objects.any(|it| matches!(it, Object::Rule(rule) if allows(rule)))
    }

    /// Whether a VM's firewall may pass it: as a new connection, or as part of one that is still allowed.
    fn may_pass(
        &mut self,
        vm: ObjectRef,
        packet: &Packet,
        peer: Option<ObjectRef>,
        out: bool,
    ) -> bool {
        if self.port(vm).is_stateless {
            let (protocol, icmp_type) = match packet.kind {
                Kind::Error(kind, _) => (1, kind.into()),
                _ => (protocol(packet), if packet.kind == Kind::Pong { 0 } else { 8 }),
            };
            let (own, other) =
                if out { (packet.from, packet.to) } else { (packet.to, packet.from) };
            return self.rules_allow_type(vm, ((protocol, own, other), icmp_type), peer, out);
        }
        let (from, to) = ends(packet);
        let ends = if out { (protocol(packet), from, to) } else { (protocol(packet), to, from) };
        let is_new = can_open(packet) && self.rules_allow(vm, ends, peer, out);
        if is_new {
            self.opened.insert((vm, ends, peer, out));
        }
        is_new
            || !self.port(vm).port_security
            || [true, false].into_iter().any(|out| {
                self.opened.contains(&(vm, ends, peer, out))
                    && self.rules_allow(vm, ends, peer, out)
            })
            // An answer may take another way than its call, between two ports that may both have that address.
            || self.opened.iter().any(|it| {
                (it.0, it.1, it.3) == (vm, ends, !out)
                    && self.rules_allow(vm, ends, it.2, !out)
                    && [it.2, peer].into_iter().all(|it| self.stands_for(vm, it, *ends.2.ip()))
            })
    }

    /// Whether a peer is a port of the VM's project that may have this address, or the outside that has it.
    fn stands_for(&self, vm: ObjectRef, peer: Option<ObjectRef>, address: Ipv4Addr) -> bool {
        let Some(peer) = peer else { return !address.is_private() };
        let address = IpAddr::V4(address);
        let Some(Object::Port(port)) = self.world.cloud.tenants[&peer.tenant].1.get(&peer.id)
        else {
            return false;
        };
        (peer.tenant, port.project()) == (vm.tenant, self.port(vm).project())
            && (!port.port_security
                || port.fixed_ips.iter().any(|it| it.address == address)
                || port.address_pairs.iter().any(|it| it.cidr.contains(&address)))
    }

    fn with_address(&self, address: Ipv4Addr) -> Option<ObjectRef> {
        self.vms.iter().copied().find(|&vm| self.world.cloud.address(vm) == address)
    }

    /// Where a public address and port lead.
    fn owner(&self, public: SocketAddrV4, protocol: u8) -> Option<(ObjectRef, Option<u16>)> {
        self.vms.iter().find_map(|&vm| {
            let (detail, address) = (self.port(vm).detail.as_ref()?, IpAddr::V4(*public.ip()));
            let forward = detail.forwards.iter().find(|it| {
                (it.via.public, it.protocol, it.public_ports.0)
                    == (address, protocol, public.port())
            });
            let in_range = detail
                .ranges
                .iter()
                .any(|it| it.address == address && (it.first..=it.last).contains(&public.port()));
            let is_floating = detail.floating.iter().any(|it| it.public == address);
            let port =
                forward.map(|it| it.private_ports.0).or(is_floating.then_some(public.port()));
            (port.is_some() || in_range).then_some((vm, port))
        })
    }

    /// The VM that the tenant's switches and router give an address to. `Err` for the outside.
    fn route(&self, to: Ipv4Addr) -> Result<Option<ObjectRef>, ()> {
        let Object::Router(router) = &self.world.cloud.tenants.values().nth(1).unwrap().1[&ROUTER]
        else {
            panic!()
        };
        match router.routes.iter().find(|it| it.destination.contains(&IpAddr::V4(to))) {
            _ if to.octets()[0] == 10 => Ok(self.with_address(to)),
            Some(route) => Ok(self.with_address(route.nexthop.to_string().parse().unwrap())),
            None => Err(()),
        }
    }

    fn edit(&mut self) {
        let (vm, group) = (self.pick(&self.vms.clone()), self.pick(&GROUPS));
        let private = IpAddr::V4(self.world.cloud.address(vm));
        let choice = self.random.random_range(0..15);
        self.log.push(format!("edit {choice} {private} {group:?}"));
        match choice {
            0..=3 => {
                let protocol = self.pick(&[None, Some(1), Some(6), Some(17)]);
                let ports = match protocol {
                    Some(1) => self.pick(&[(None, None), (Some(8), None), (Some(13), None)]),
                    Some(_) => {
                        self.pick(&[(None, None), (Some(53), Some(80)), (Some(81), Some(81))])
                    }
                    None => (None, None),
                };
                let cidr = self.pick(&[
                    "0.0.0.0/0",
                    "0.0.0.0/0",
                    "10.0.0.0/23",
                    "10.0.0.6/31",
                    "203.0.113.9/32",
                    "198.18.0.0/15",
                ]);
                let remote = [
                    Remote::Cidr(net(cidr)),
                    Remote::Cidr(net(cidr)),
                    Remote::Group(self.pick(&GROUPS)),
                ];
                let (remote, direction) =
                    (self.pick(&remote), self.pick(&[Direction::Ingress, Direction::Egress]));
                let rule = Rule {
                    group,
                    direction,
                    protocol,
                    port_min: ports.0,
                    port_max: ports.1,
                    remote,
                    ..Rule::default()
                };
                self.log.push(format!("{rule:?}"));
                self.rules.push(self.world.edit(|cloud| cloud.add(0, Object::Rule(rule))));
            }
            4 | 5 if self.rules.len() > 12 => {
                let id = self.rules.swap_remove(self.random.random_range(0..self.rules.len()));
                self.world.edit(|cloud| cloud.delete(id));
            }
            6 => {
                let groups: Vec<_> =
                    GROUPS.into_iter().filter(|_| self.random.random_bool(0.6)).collect();
                let is_secure = self.random.random_bool(0.8);
                self.world.edit(|cloud| {
                    cloud.port(vm).groups =
                        if is_secure { groups[..].into() } else { Default::default() };
                    cloud.port(vm).port_security = is_secure;
                });
            }
            7 => {
                let is_up = self.random.random_bool(0.85);
                self.world.edit(|cloud| cloud.port(vm).up = is_up);
            }
            8 => {
                let (public, vms) = (self.pick(&FLOATING), self.vms.clone());
                self.world.edit(|cloud| {
                    for other in vms {
                        cloud
                            .detail(other)
                            .floating
                            .retain(|it| it.public != IpAddr::V4(ip(public)));
                    }
                    if cloud.detail(vm).forwards.is_empty() {
                        cloud.float(vm, public);
                    }
                });
            }
            9 => {
                let (outer, inner, protocol) =
                    (self.pick(&PORTS), self.pick(&PORTS), self.pick(&[6, 17]));
                let (via, vms) = (
                    Floating { router: ROUTER, public: ip(SHARED).into(), private },
                    self.vms.clone(),
                );
                self.world.edit(|cloud| {
                    for other in vms {
                        cloud.detail(other).forwards.retain(|it| {
                            it.protocol != protocol
                                || it.public_ports.0 != outer
                                    && (other != vm || it.private_ports.0 != inner)
                        });
                    }
                    let forward = Forward {
                        via,
                        protocol,
                        public_ports: (outer, outer),
                        private_ports: (inner, inner),
                    };
                    let detail = cloud.detail(vm);
                    detail.forwards.extend(detail.floating.is_empty().then_some(forward));
                });
            }
            10 => self.world.edit(|cloud| {
                let mac = cloud.read(vm).mac;
                cloud.port(vm).address_pairs =
                    vec![AddressPair { cidr: net("172.16.0.0/16"), mac }];
                cloud.router(ROUTER).routes.clear();
                cloud.route(ROUTER, "172.16.0.0/16", &private.to_string());
            }),
            11 => self.world.edit(|cloud| {
                cloud.port(vm).address_pairs.clear();
                cloud.detail(vm).floating.clear();
            }),
            12 => {
                // Its address goes to a new VM.
                let host = self.random.random_range(0..HOSTS);
                let new = self.world.edit(|cloud| {
                    cloud.delete(vm.id);
                    let new = cloud.boot(0, host, &private.to_string());
                    cloud.port(new).groups = [group][..].into();
                    new
                });
                self.vms.iter_mut().filter(|it| **it == vm).for_each(|it| *it = new);
                self.recent
                    .iter_mut()
                    .filter(|it| it.0 == vm.into())
                    .for_each(|it| it.0 = new.into());
            }
            13 => {
                let host = self.random.random_range(0..HOSTS);
                self.world.restart(host, Disk::Kept);
            }
            _ => {
                let pause = self.pick(&[10, 300, 2_000, 7_000, 40_000, 200_000]);
                self.log.push(format!("wait {pause}"));
                self.world.wait(pause);
            }
        }
    }

    /// A packet, and whether its tuple has never been used.
    fn invent(&mut self) -> (Party, Packet, bool) {
        if !self.recent.is_empty() && self.random.random_bool(0.6) {
            let (party, seen) = self.recent.choose(&mut self.random).unwrap().clone();
            let packet = match &seen.kind {
                Kind::Error(..) => return self.invent(),
                _ if seen.data.len() < 400 && self.random.random_bool(0.15) => seen.refusal(),
                Kind::Tcp(flags, sequence, number) => {
                    let next = sequence + u32::from(flags.contains(['S', 'F']));
                    let usual = if flags == "S" { "SA" } else { "A" };
                    let flags = self.pick(&[usual, usual, usual, usual, "AF", "AR", "S"]);
                    seen.reply(Kind::tcp(flags, *number, next))
                }
                Kind::Ping => seen.reply(Kind::Pong),
                Kind::Pong => seen.reply(Kind::Ping),
                Kind::Udp => seen.reply(Kind::Udp),
            };
            return (party, packet, false);
        }
        let vm = self.pick(&self.vms.clone());
        let (party, from, to) = if self.random.random_bool(0.25) {
            let from = self.pick(&[OUTSIDE[0], OUTSIDE[1], OUTSIDE[1], PRIVATE[0], BEHIND_A_VM]);
            (Party::Outside, ip(from), self.pick(&[FLOATING[0], FLOATING[1], SHARED]))
        } else {
            let own = self.world.cloud.address(vm);
            let from = self.pick(&[own, own, own, own, own, own, ip(BEHIND_A_VM), ip(PRIVATE[1])]);
            (
                vm.into(),
                from,
                self.pick(&[&PRIVATE[..], &FLOATING, &OUTSIDE, &[SHARED, BEHIND_A_VM]].concat()),
            )
        };
        let is_fresh = self.random.random_bool(0.4);
        self.next_port += 1;
        let source = if is_fresh { self.next_port } else { self.pick(&PORTS) };
        let sequence = self.random.random_range(1..1 << 30);
        let kind = [Kind::Udp, Kind::tcp("S", sequence, 0), Kind::Ping]
            .choose(&mut self.random)
            .unwrap()
            .clone();
        let port = if kind == Kind::Ping { 0 } else { self.pick(&PORTS) };
        (
            party,
            Packet::new(SocketAddrV4::new(from, source), SocketAddrV4::new(ip(to), port), kind),
            is_fresh,
        )
    }

    fn may_send(&self, vm: ObjectRef, from: Ipv4Addr) -> bool {
        let port = self.port(vm);
        port.up
            && (!port.port_security
                || from == self.world.cloud.address(vm)
                || port.address_pairs.iter().any(|it| it.cidr.contains(&IpAddr::V4(from))))
    }

    /// Who must get the first packet of a connection. `None` if it may be dropped.
    fn must_arrive(&self, party: Party, packet: &Packet) -> Option<Party> {
        let (number, mut source) = (protocol(packet), packet.from);
        if let Party::Vm(vm) = party {
            let route = self.route(*packet.to.ip());
            let is_own = *source.ip() == self.world.cloud.address(vm);
            let is_allowed =
                self.rules_allow(vm, (number, source, packet.to), route.ok().flatten(), true);
            (is_own && self.port(vm).up && is_allowed).then_some(())?;
            if let Ok(to) = route {
                let ends = (number, packet.to, source);
                return to
                    .filter(|&to| self.may_send(to, *packet.to.ip()))
                    .filter(|&to| self.rules_allow(to, ends, Some(vm), false))
                    .map(Party::Vm);
            }
            if packet.to.ip().octets()[0] != 198 {
                return Some(Party::Outside);
            }
            // The port that source NAT gives it may have been used before.
            self.port(vm).detail.as_ref()?.floating.first()?;
            source.set_ip(ip(FLOATING[0]));
        } else if source.ip().is_private() {
            return None;
        }
        let (to, port) = self.owner(packet.to, number)?;
        let own = SocketAddrV4::new(self.world.cloud.address(to), port?);
        (self.port(to).up && self.rules_allow(to, (number, own, source), None, false))
            .then_some(to.into())
    }

    fn send(&mut self) -> Result<(), String> {
        let (party, mut packet, is_fresh) = self.invent();
        let is_long = packet.kind == Kind::Udp && self.random.random_bool(0.2);
        if packet.kind == Kind::Udp {
            packet.data =
                (0..if is_long { 2_500 } else { 9 }).map(|_| self.random.random()).collect();
            packet.may_split = is_long;
        }
        let mut pieces =
            packet.pieces(if is_long { self.pick(&[800, 1_480, 4_000]) } else { 4_000 });
        if pieces.len() > 1 {
            // A first fragment's verdict lasts 2 s, and these all have one identification.
            self.world.wait(2_100);
            // No gateway has a timer here, so it takes an edit to drop the fragments that one holds.
            self.world.edit(|cloud| _ = cloud.router(ROUTER));
            let first = self.random.random_range(0..pieces.len());
            pieces.rotate_left(first);
        }
        self.world.arrived.clear();
        self.world.capture.clear();
        pieces.iter().for_each(|piece| self.world.inject(party, piece));
        self.world.settle();
        self.world.wait(if is_long { 2_100 } else { 250 });
        let arrival = self.world.arrival();
        let shown =
            |it: &Packet| format!("{} > {} {:?} {}", it.from, it.to, it.kind, it.data.len());
        self.log.push(format!(
            "{party:?} {} => {:?}",
            shown(&packet),
            arrival.as_ref().map(|it| (it.0, shown(&it.1)))
        ));
        let is_report = |seen: &Packet| {
            matches!(seen.kind, Kind::Error(..)) && !matches!(packet.kind, Kind::Error(..))
        };
        let is_reset = |to, seen: &Packet| to == party && is_reset_for(seen, &packet);
        let arrival = arrival.filter(|(to, seen)| !is_report(seen) && !is_reset(*to, seen));
        if let Some(to) = self.must_arrive(party, &packet).filter(|_| is_fresh) {
            self.counts[0] += 1;
            if arrival.as_ref().map(|it| it.0) != Some(to) {
                return Err(format!("it should have reached {to:?}"));
            }
        }
        let route = vm_of(party).map_or(Err(()), |_| self.route(*packet.to.ip()));
        let is_tcp = protocol(&packet) == 6;
        // An open TCP connection stays with the outside when a route comes.
        let leaves =
            route.is_err() || is_tcp && arrival.as_ref().is_some_and(|it| it.0 == Party::Outside);
        let peer = if leaves { None } else { route.unwrap() };
        let is_let_out = vm_of(party).is_none_or(|vm| {
            self.may_send(vm, *packet.from.ip()) && self.may_pass(vm, &packet, peer, true)
        });
        let Some((receiver, seen)) = arrival else {
            self.counts[2] += 1;
            return Ok(());
        };
        self.counts[1] += 1;
        let check = |holds: bool, what: &str| if holds { Ok(()) } else { Err(what.to_owned()) };
        check(is_let_out, "its sender's firewall should have stopped it")?;
        check(seen.data == packet.data, "its data has changed")?;
        let ((from, to), (seen_from, seen_to), number) =
            (ends(&packet), ends(&seen), protocol(&packet));
        if let Some(vm) = vm_of(party).filter(|_| leaves) {
            check(
                self.owner(seen_from, number).map(|it| it.0) == Some(vm),
                "it left from another's address",
            )?;
            let now = self.world.now.as_millis();
            if !is_tcp && can_open(&packet) {
                let last = self.translations.insert((vm, (number, from, to)), (seen_from, now));
                let is_kept = |(public, at): (SocketAddrV4, u128)| {
                    public == seen_from
                        || now > at + 29_000
                        || self.owner(public, number).is_none_or(|it| {
                            it.0 != vm || it.1.is_some_and(|port| port != from.port())
                        })
                };
                check(last.is_none_or(is_kept), "it has a second translation")?;
            }
        } else if let Some(vm) = vm_of(party) {
            self.translations.remove(&(vm, (number, from, to)));
        }
        if let Party::Vm(vm) = receiver {
            let expected = match self.owner(to, number) {
                _ if !leaves => peer,
                // Once translated, it goes where the router's route leads.
                Some(_) if *seen_to.ip() == ip(BEHIND_A_VM) => {
                    self.route(*seen_to.ip()).ok().flatten()
                }
                owner => owner.map(|it| it.0),
            };
            check(Some(vm) == expected && self.port(vm).up, "it reached the wrong VM")?;
            check(
                leaves || (seen_from, seen_to) == (from, to),
                "it was translated inside the tenant",
            )?;
            let source = vm_of(party).filter(|_| !leaves);
            check(
                self.may_pass(vm, &seen, source, false),
                "its receiver's firewall should have stopped it",
            )?;
        } else {
            check(leaves && seen_to == to, "it should not have left")?;
        }
        self.recent.insert(0, (receiver, seen));
        self.recent.truncate(12);
        Ok(())
    }
}

#[test]
fn every_verdict_agrees_with_a_model_of_neutron() {
    compare("0..20", 0);
}

#[test]
fn every_verdict_agrees_with_the_model_when_some_ports_are_stateless() {
    compare("0..8", PRIVATE.len() / 2);
}

fn compare(seeds: &str, stateless: usize) {
    let seeds = std::env::var("SEEDS").unwrap_or(seeds.into());
    let (first, last) = seeds.split_once("..").unwrap();
    let (mut totals, mut failures) = ([0; 3], Vec::new());
    for seed in first.parse().unwrap()..last.parse().unwrap() {
        let (mut world, mut random) = (World::new(), SmallRng::seed_from_u64(seed));
        let vms = PRIVATE.map(|address| {
            let host = random.random_range(0..HOSTS);
            world.edit(|cloud| {
                cloud.boot(1, host, address);
                let vm = cloud.boot(0, host, address);
                cloud.port(vm).groups = GROUPS[..2].into();
                vm
            })
        });
        let mut run = Run {
            world,
            random,
            vms: vms.into(),
            rules: Vec::new(),
            opened: BTreeSet::new(),
            translations: BTreeMap::new(),
            recent: Vec::new(),
            next_port: 20_000,
            log: Vec::new(),
            counts: [0; 3],
        };
        for step in 0..1_500 {
            if step < 60 || run.random.random_bool(0.12) {
                run.edit();
                for &vm in &run.vms[..stateless] {
                    run.world
                        .edit(|cloud| cloud.port(vm).is_stateless = cloud.read(vm).port_security);
                }
            } else if let Err(what) = run.send() {
                println!("seed {seed}: {what}\n  {}", run.log[run.log.len() - 12..].join("\n  "));
                failures.push(seed);
                break;
            }
        }
        totals.iter_mut().zip(run.counts).for_each(|(total, count)| *total += count);
    }
    println!("had to arrive, arrived, dropped: {totals:?}");
    assert_eq!(failures, []);
}
