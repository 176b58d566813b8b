//! A route leads a VM's address to a filter, which is a VM with a port on each side.

use meshgate_model::{AddressPair, Direction, Id, Object, ObjectRef, Rule};
use meshgate_testkit::ethernet_frame;

use crate::world::*;

const FLOATING: &str = "198.19.0.1";
const OWN_GROUP: Id = Id(77);
const OWN_INGRESS: Id = Id(78);
const OWN_EGRESS: Id = Id(79);

struct Filtered {
    world: World,
    server: ObjectRef,
    outer: ObjectRef,
    inner: ObjectRef,
}

/// Every placement and setting that takes another way through the code.
fn all() -> impl Iterator<Item = Filtered> {
    [(2, false), (2, true), (1, true)].into_iter().map(|(host, has_port_security)| {
        let mut world = World::new();
        let server = world.vm(1, "10.0.1.5");
        let [outer, inner] = ["10.0.2.9", "10.0.1.9"].map(|address| world.vm(host, address));
        world.edit(|cloud| {
            cloud.float(server, FLOATING);
            cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9");
            for id in [outer, inner] {
                let port = cloud.port(id);
                port.port_security = has_port_security;
                port.address_pairs.push(AddressPair { cidr: net("0.0.0.0/0"), mac: port.mac });
            }
            cloud.port(outer).groups = [OWN_GROUP][..].into();
            for (id, direction) in
                [(OWN_INGRESS, Direction::Ingress), (OWN_EGRESS, Direction::Egress)]
            {
                cloud.put(
                    0,
                    id,
                    Object::Rule(Rule { group: OWN_GROUP, direction, ..Rule::default() }),
                );
            }
        });
        Filtered { world, server, outer, inner }
    })
}

impl Filtered {
    /// From the outside through the filter, as the server gets it.
    fn inward(&mut self, packet: &Packet) -> Option<Packet> {
        let (party, seen) = self.world.send(Party::Outside, packet)?;
        assert_eq!(party, self.outer.into());
        let (party, seen) = self.world.send(self.inner, &seen)?;
        assert_eq!(party, self.server.into());
        Some(seen)
    }

    /// From the server, as the outside gets it.
    fn outward(&mut self, packet: &Packet, by_filter: bool) -> Option<Packet> {
        let (party, seen) = if by_filter {
            self.hand_to_filter(&packet.bytes());
            let (party, seen) = self.world.arrival()?;
            assert_eq!((party, seen.from), (self.inner.into(), packet.from));
            self.world.send(self.outer, &seen)?
        } else {
            self.world.send(self.server, packet)?
        };
        assert_eq!(party, Party::Outside);
        Some(seen)
    }

    fn hand_to_filter(&mut self, packet: &[u8]) {
        let Self { world, server, inner, .. } = self;
        let [from, to] = [*server, *inner].map(|vm| world.cloud.read(vm).mac);
        world.hosts[1].send(*server, ethernet_frame(from, to, packet), world.now);
    }
}

fn kinds(is_tcp: bool) -> [Kind; 4] {
    let tcp = [("S", 99, 0), ("SA", 499, 100), ("A", 100, 500), ("A", 500, 100)];
    tcp.map(|(flags, a, b)| if is_tcp { Kind::tcp(flags, a, b) } else { Kind::Udp })
}

#[test]
fn a_connection_to_a_floating_ip_passes_the_filter_and_is_answered_either_way() {
    for (protocol, by_filter) in [(TCP, true), (TCP, false), (UDP, true), (UDP, false)] {
        for mut it in all() {
            let [syn, syn_ack, ack, data] = kinds(protocol == TCP);
            let call = it.world.packet(Party::Outside, "198.19.0.1:80", syn);
            for (request, answer) in [(call.kind.clone(), syn_ack), (ack, data)] {
                let seen = it.inward(&Packet { kind: request, ..call.clone() }).unwrap();
                assert_eq!((seen.from, seen.to), (call.from, "10.0.1.5:80".parse().unwrap()));
                let back = it.outward(&seen.reply(answer), by_filter).unwrap();
                assert_eq!((back.from, back.to), (call.to, call.from));
                it.world.restart(1, Disk::Kept);
            }
        }
    }
}

#[test]
fn a_call_through_the_filter_leaves_by_the_vms_own_public_address() {
    for (protocol, is_floating) in [(TCP, true), (TCP, false), (UDP, true), (UDP, false)] {
        for mut it in all() {
            let server = it.server;
            it.world.edit(|cloud| cloud.detail(server).floating.retain(|_| is_floating));
            let shared = it.world.cloud.ranges(server)[0].address;
            let [syn, syn_ack, ack, data] = kinds(protocol == TCP);
            let (call, mut public) = (it.world.packet(server, SERVER, syn), None);
            for (request, answer) in [(call.kind.clone(), syn_ack), (ack, data)] {
                let seen = it.outward(&Packet { kind: request, ..call.clone() }, true).unwrap();
                assert_eq!(*public.get_or_insert(seen.from), seen.from);
                assert_eq!(if is_floating { ip(FLOATING).into() } else { shared }, *seen.from.ip());
                assert_eq!(it.inward(&seen.reply(answer)).unwrap().to, call.from);
            }
        }
    }
}

#[test]
fn fragments_take_the_same_ways() {
    for mut it in all() {
        let server = it.server;
        it.world.edit(|cloud| cloud.detail(server).floating.clear());
        let call = it.world.packet(server, SERVER, Kind::Udp);
        let call = Packet { data: vec![7; 2_500], may_split: true, ..call };
        // Each piece goes all the way before the next is sent.
        let mut out = Vec::new();
        let whole = call.bytes();
        let mut pieces = Vec::new();
        meshgate_wire::packet::Ipv4::parse(&whole[..]).unwrap().split(1_000, |header, piece| {
            pieces.push([header, piece].concat());
        });
        for piece in pieces {
            it.hand_to_filter(&piece);
            it.world.settle();
            let (.., frame) = it.world.arrived.pop().unwrap();
            assert_eq!(frame[14..], piece);
            it.world.inject(it.outer, &piece);
            it.world.settle();
            out.append(&mut it.world.arrived);
        }
        it.world.arrived = out;
        let (party, seen) = it.world.arrival().unwrap();
        assert_eq!((party, &seen.data), (Party::Outside, &call.data));
        let answer = Packet { data: call.data.clone(), may_split: true, ..seen.reply(Kind::Udp) };
        assert_eq!(it.inward(&answer).unwrap().data, call.data);
    }
}

#[test]
fn the_rules_of_the_filter_and_of_the_vm_both_count() {
    for rule in [OWN_INGRESS, Cloud::INGRESS] {
        let mut it = all().nth(1).unwrap();
        let call = it.world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp);
        let seen = it.inward(&call).unwrap();
        it.world.edit(|cloud| cloud.delete(rule));
        assert_eq!(it.inward(&call), None);
        assert_eq!(it.outward(&seen.reply(Kind::Udp), true), None);
    }
}

#[test]
fn a_stale_filter_hands_nothing_back_by_a_deleted_rule_or_route() {
    type Edit = fn(&mut Cloud);
    let edits: [(Edit, bool); 3] = [
        (|cloud| cloud.delete(OWN_INGRESS), true),
        (|cloud| cloud.delete(OWN_EGRESS), false),
        (|cloud| cloud.router(ROUTER).routes.clear(), false),
    ];
    for (edit, passes) in edits {
        let mut it = all().nth(1).unwrap();
        let call = it.world.packet(it.server, SERVER, Kind::Udp);
        assert!(it.outward(&call, true).is_some());
        it.world.cut(2, true);
        it.world.edit(edit);
        assert_eq!(it.outward(&call, true).is_some(), passes);
    }
}

#[test]
fn a_filter_that_passes_a_packet_back_to_its_router_gets_it_until_its_time_to_live_ends() {
    let mut it = all().next().unwrap();
    let call = it.world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp);
    let (_, first) = it.world.send(Party::Outside, &call).unwrap();
    let (party, second) = it.world.send(it.outer, &first).unwrap();
    assert_eq!((party, [first.ttl, second.ttl]), (it.outer.into(), [call.ttl - 1, call.ttl - 2]));
}
