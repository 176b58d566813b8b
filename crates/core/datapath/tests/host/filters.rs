//! A route leads a VM's address to a filter, which is a VM with a port on each side.

use meshgate_model::{AddressPair, Direction, Id, Object, ObjectRef, RangeState, Remote, Rule};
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
            assert_eq!((party, seen.from.ip()), (self.inner.into(), packet.from.ip()));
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
        it.world.cloud.is_in_grace = passes;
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

impl Filtered {
    /// The server has only source NAT. Returns a datagram of its that has gone out and been answered, and how it left.
    fn call_out(&mut self) -> (Packet, Packet) {
        let server = self.server;
        self.world.edit(|cloud| cloud.detail(server).floating.clear());
        let call = self.world.packet(server, SERVER, Kind::Udp);
        let seen = self.outward(&call, true).unwrap();
        assert!(self.inward(&seen.reply(Kind::Udp)).is_some());
        (call, seen)
    }

    /// It sends for some seconds. What leaves must be translated as before, and in the end something must.
    fn assert_keeps_its_translation(&mut self, (call, seen): &(Packet, Packet)) {
        let mut last = Vec::new();
        for _ in 0..40 {
            self.hand_to_filter(&call.bytes());
            self.world.settle();
            self.world.arrived.clear();
            self.world.inject(self.outer, &call.bytes());
            self.world.settle();
            self.world.wait(100);
            let left = self.world.arrived.drain(..).filter(|it| it.0 == Party::Outside);
            last = Vec::from_iter(left.map(|(.., bytes)| Packet::parse([&bytes[..]]).from));
            assert!(last.iter().all(|from| *from == seen.from), "{last:?}, not {}", seen.from);
        }
        assert!(!last.is_empty());
    }
}

#[test]
fn a_call_keeps_its_translation_while_the_routes_next_hop_is_away() {
    type Edit = fn(&mut meshgate_model::Port);
    let edits: [Edit; 2] = [|port| port.up = false, |port| port.binding = None];
    for edit in edits {
        for mut it in all() {
            let open = it.call_out();
            let standby = it.world.vm(0, "10.0.2.10");
            it.world.edit(|cloud| {
                cloud.router(ROUTER).routes.clear();
                cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.10");
                edit(cloud.port(standby));
            });
            it.assert_keeps_its_translation(&open);
        }
    }
}

#[test]
fn a_call_by_a_middlebox_keeps_its_translation_when_either_host_loses_its_state() {
    for host in [1, 2] {
        for mut it in all() {
            let open = it.call_out();
            it.world.restart(host, Disk::Blank);
            it.assert_keeps_its_translation(&open);
        }
    }
}

#[test]
fn a_call_that_the_middleboxs_host_translated_keeps_its_translation() {
    for mut it in all().take(2) {
        let routes = it.world.edit(|cloud| std::mem::take(&mut cloud.router(ROUTER).routes));
        let call = it.world.packet(it.server, SERVER, Kind::Udp);
        let seen = it.outward(&call, true).unwrap();
        it.world.edit(|cloud| cloud.router(ROUTER).routes = routes);
        assert!(it.inward(&seen.reply(Kind::Udp)).is_some());
        it.world.restart(2, Disk::Blank);
        it.assert_keeps_its_translation(&(call, seen));
    }
}

#[test]
fn a_call_by_a_middlebox_keeps_its_translation_when_either_vm_moves() {
    for moves_server in [true, false] {
        let mut it = all().nth(1).unwrap();
        let open = it.call_out();
        let moving = if moves_server { it.server } else { it.outer };
        it.world.cut(if moves_server { 2 } else { 1 }, true);
        it.world.edit(|cloud| cloud.bind(moving, 0));
        it.world.wait(2_000);
        assert_eq!(it.world.send(it.outer, &open.0).unwrap().1.from, open.1.from);
        assert!(it.inward(&open.1.reply(Kind::Udp)).is_some());
    }
}

#[test]
fn a_remote_group_does_not_match_the_outside_at_a_filter() {
    for (id, direction) in [(OWN_INGRESS, Direction::Ingress), (OWN_EGRESS, Direction::Egress)] {
        let mut it = all().nth(1).unwrap();
        // The filter is a member, and has a pair for all addresses.
        let remote = Remote::Group(OWN_GROUP);
        let rule = Rule { group: OWN_GROUP, direction, remote, ..Rule::default() };
        it.world.edit(|cloud| cloud.put(0, id, Object::Rule(rule)));
        let call = it.world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp);
        assert_eq!(it.inward(&call).is_some(), direction == Direction::Egress);
        let call = it.world.packet(it.server, SERVER, Kind::Udp);
        assert_eq!(it.outward(&call, true).is_some(), direction == Direction::Ingress);
    }
}

#[test]
fn icmp_errors_pass_the_filter_both_ways() {
    for mut it in all() {
        let (call, seen) = it.call_out();
        let about = |cause: &Packet| cause.reply(Kind::Error(3, cause.clone().into()));
        assert_eq!(it.inward(&about(&seen)).unwrap().to.ip(), call.from.ip());
        let error = it.outward(&about(&call.reply(Kind::Udp)), true).unwrap();
        assert_eq!(error.from.ip(), seen.from.ip());
    }
}

#[test]
fn a_reply_for_an_address_behind_router_vms_goes_where_its_route_leads() {
    for protocol in [TCP, UDP] {
        let mut world = World::new();
        let (out, back) = (world.vm(1, "10.0.1.9"), world.vm(2, "10.0.2.9"));
        world.edit(|cloud| {
            [out, back].into_iter().for_each(|vm| cloud.port(vm).port_security = false);
            cloud.route(ROUTER, "10.9.0.0/24", "10.0.2.9");
        });
        let [syn, syn_ack, ..] = kinds(protocol == TCP);
        let call = Packet::new("10.9.0.7:5000".parse().unwrap(), SERVER.parse().unwrap(), syn);
        let (_, seen) = world.send(out, &call).unwrap();
        let reply = world.send(Party::Outside, &seen.reply(syn_ack));
        assert_eq!(reply.map(|(party, seen)| (party, seen.to)), Some((back.into(), call.from)));
    }
}

#[test]
fn a_reply_by_router_vms_does_not_reach_the_next_vm_that_has_the_address() {
    let mut world = World::new();
    let vm = world.vm(1, "10.0.1.5");
    let open = world.connect(vm, SERVER, UDP).unwrap();
    world.edit(|cloud| cloud.port(vm).fixed_ips[0].address = ip("10.0.1.6").into());
    world.vm(2, "10.0.1.5");
    assert_eq!(world.send(Party::Outside, &open.response), None);
}

#[test]
fn a_draining_range_serves_a_call_that_is_handed_back() {
    let mut it = all().next().unwrap();
    let server = it.server;
    it.world.edit(|cloud| cloud.detail(server).floating.clear());
    it.world.store_down = true;
    assert!((0..64).all(|_| it.world.connect(server, SERVER, TCP).is_some()));
    it.world.edit(|cloud| cloud.detail(server).ranges[1].state = RangeState::Active);
    it.world.connect(server, SERVER, TCP).unwrap();
    // It forgets its peak, and so takes the second range for one that it can do without.
    it.world.restart(1, Disk::Kept);
    it.world.store_down = false;
    (0..11).for_each(|_| it.world.wait(1_000));
    it.world.store_down = true;
    let call = it.world.packet(server, SERVER, Kind::tcp("S", 99, 0));
    assert!(it.outward(&call, true).is_some());
}

#[test]
fn a_filter_whose_host_lacks_the_route_does_not_answer_from_its_own_address() {
    for mut it in all().take(2) {
        let routes = it.world.edit(|cloud| std::mem::take(&mut cloud.router(ROUTER).routes));
        it.world.cut(2, true);
        it.world.edit(|cloud| cloud.router(ROUTER).routes = routes);
        let call = it.world.packet(Party::Outside, "198.19.0.1:80", Kind::Udp);
        let answered_from = |it: &mut Filtered| {
            let seen = it.inward(&call)?;
            Some(it.outward(&seen.reply(Kind::Udp), true)?.from)
        };
        assert_eq!(answered_from(&mut it), None);
        it.world.wait(3_000);
        it.world.cut(2, false);
        assert_eq!(answered_from(&mut it), Some(call.to));
    }
}

#[test]
fn one_whose_host_lacks_some_other_change_goes_on() {
    for mut it in all().take(2) {
        let open = it.call_out();
        it.world.cut(2, true);
        it.world.vm(0, "10.0.0.5");
        assert!(it.inward(&open.1.reply(Kind::Udp)).is_some());
    }
}

#[test]
fn a_call_keeps_its_translation_through_any_two_losses_of_state() {
    let losses = [[1, 2], [2, 1], [1, 1], [2, 2]];
    for (lost, pause) in losses.into_iter().flat_map(|it| [(it, 0), (it, 100), (it, 2_000)]) {
        for mut it in all() {
            let open = it.call_out();
            for host in lost {
                it.world.restart(host, Disk::Blank);
                it.hand_to_filter(&open.0.bytes());
                it.world.wait(pause);
                it.world.arrived.clear();
            }
            it.assert_keeps_its_translation(&open);
        }
    }
}

#[test]
fn a_call_gets_no_other_translation_while_its_route_is_deleted() {
    for (is_server_stale, has_port_security) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        for mut it in all() {
            let server = it.server;
            it.world.edit(|cloud| cloud.port(server).port_security = has_port_security);
            let (call, seen) = it.call_out();
            it.world.cut(1, is_server_stale);
            let routes = it.world.edit(|cloud| std::mem::take(&mut cloud.router(ROUTER).routes));
            for _ in 0..15 {
                it.hand_to_filter(&call.bytes());
                let passed =
                    it.world.arrival().and_then(|(_, call)| it.world.send(it.outer, &call));
                assert_eq!(passed.map(|it| it.1.from).filter(|&from| from != seen.from), None);
                it.world.wait(10_000);
            }
            it.world.cut(1, false);
            it.world.edit(|cloud| cloud.router(ROUTER).routes = routes);
            it.assert_keeps_its_translation(&(call, seen));
        }
    }
}

/// The filter's host then has neither the route nor a flow.
#[test]
fn a_missed_route_deletion_and_a_loss_of_state_give_no_other_translation() {
    type Loss = fn(&mut World, ObjectRef);
    let losses: [Loss; 5] = [
        |world, _| world.restart(2, Disk::Blank),
        |world, _| world.restart(2, Disk::Empty),
        |world, filter| {
            world.restart(2, Disk::Empty);
            world.restart(2, Disk::Kept);
            world.boot(filter);
        },
        |world, _| [1, 2].into_iter().for_each(|host| world.restart(host, Disk::Blank)),
        |world, filter| {
            world.hosts[2].kill();
            world.edit(|cloud| cloud.bind(filter, 3));
            world.boot(filter);
        },
    ];
    let mut broken = Vec::new();
    for (case, lose) in losses.into_iter().enumerate() {
        for mut it in all().take(2) {
            let (call, seen) = it.call_out();
            it.world.cut(1, true);
            it.world.edit(|cloud| cloud.router(ROUTER).routes.clear());
            lose(&mut it.world, it.outer);
            let mut passes = |millis| {
                it.world.wait(millis);
                it.world.send(it.outer, &call).map(|it| it.1.from)
            };
            let pauses = [0, 2_000, 60_000, 110_000];
            if pauses.into_iter().filter_map(&mut passes).any(|from| from != seen.from) {
                broken.push(case);
            }
            assert!(
                passes(30_000).is_some(),
                "{case}: that connection is over, so this is a new one"
            );
        }
    }
    assert_eq!(broken, []);
}

#[test]
fn a_draining_range_serves_it_wherever_the_filter_is_and_only_once() {
    for protocol in [TCP, UDP] {
        for mut it in all() {
            let server = it.server;
            it.world.edit(|cloud| cloud.detail(server).floating.clear());
            it.world.store_down = true;
            let [syn, syn_ack, ..] = kinds(protocol == TCP);
            let fill = |it: &mut Filtered| it.world.connect(server, SERVER, TCP).is_some();
            assert!((0..64).all(|_| fill(&mut it)));
            it.world.edit(|cloud| cloud.detail(server).ranges[1].state = RangeState::Active);
            assert!(fill(&mut it));
            it.world.restart(1, Disk::Kept);
            it.world.store_down = false;
            (0..11).for_each(|_| it.world.wait(1_000));
            it.world.store_down = true;
            let mut ports = std::collections::BTreeSet::new();
            for _ in 0..if protocol == TCP { 3 } else { 70 } {
                let call = it.world.packet(server, SERVER, syn.clone());
                let seen = it.outward(&call, true).unwrap();
                assert!(it.world.arrived.is_empty() && ports.insert(seen.from));
                assert_eq!(it.inward(&seen.reply(syn_ack.clone())).unwrap().to, call.from);
            }
        }
    }
}

/// Host 0 lags, and gets the SYN of the socket's last connection. The VM comes there within 700 ms, with a floating IP.
#[test]
fn a_syn_that_was_handed_back_before_a_move_displaces_no_open_connection() {
    for has_late_syn in [false, true] {
        let mut it = all().next().unwrap();
        let (vm, outer) = (it.server, it.outer);
        it.world.edit(|cloud| cloud.detail(vm).floating.clear());
        it.world.wait(2_000);
        let old = it.world.packet(vm, SERVER, Kind::tcp("S", 9_999, 0));
        it.hand_to_filter(&old.bytes());
        let (_, late) = it.world.arrival().unwrap();
        it.world.cut(0, true);
        it.world.edit(|cloud| cloud.bind(vm, 0));
        if has_late_syn {
            assert_eq!(it.world.send(outer, &late), None);
        }
        it.world.edit(|cloud| cloud.bind(vm, 1));
        it.world.send_rarp(vm);
        it.world.wait(50);

        let (base, with) = (crate::patience::RANDOM, |kind| Packet { kind, ..old.clone() });
        let seen = it.outward(&with(Kind::tcp("S", base, 0)), true).unwrap();
        it.inward(&seen.reply(Kind::tcp("SA", 499, base + 1))).unwrap();
        let request = with(Kind::tcp("A", base + 1, 500));
        it.outward(&request, true).unwrap();
        it.world.edit(|cloud| cloud.float(vm, FLOATING));
        it.world.edit(|cloud| cloud.bind(vm, 0));
        it.world.cut(0, false);
        it.world.send_rarp(vm);
        it.world.wait(2_000);
        let from = it.world.send(outer, &request).map(|(_, seen)| seen.from);
        assert_eq!(from, Some(seen.from), "{has_late_syn}");
    }
}

/// Host 0 lags, and gets a segment of the socket's last connection. The VM comes there within 700 ms.
#[test]
fn a_segment_that_was_handed_back_spoils_no_later_connection() {
    let mut it = all().next().unwrap();
    let (vm, outer) = (it.server, it.outer);
    it.world.edit(|cloud| cloud.detail(vm).floating.clear());
    it.world.wait(2_000);
    let old = it.world.packet(vm, SERVER, Kind::tcp("A", 9_999, 3 << 30));
    let (base, with) = (crate::patience::RANDOM, |kind| Packet { kind, ..old.clone() });
    it.world.cut(0, true);
    it.world.edit(|cloud| cloud.bind(vm, 0));
    assert_eq!(it.world.send(outer, &old), None);
    it.world.edit(|cloud| cloud.bind(vm, 1));
    it.world.send_rarp(vm);
    it.world.wait(50);

    let seen = it.outward(&with(Kind::tcp("S", base, 0)), true).unwrap();
    it.inward(&seen.reply(Kind::tcp("SA", 499, base + 1))).unwrap();
    for at in [1, 1 << 19] {
        it.outward(&with(Kind::tcp("A", base + at, 500)), true).unwrap();
    }
    it.world.edit(|cloud| cloud.bind(vm, 0));
    it.world.cut(0, false);
    it.world.send_rarp(vm);
    it.world.wait(2_000);
    assert_eq!(it.world.arrival(), None, "it has left by the new connection's port");
    assert!(it.inward(&seen.reply(Kind::tcp("A", 500, base + 1))).is_some());
}

/// The VM's host lags, so the SYN waits for the route to the filter. Meanwhile the socket is connected anew.
#[test]
fn a_handed_back_syn_that_has_waited_for_config_displaces_no_connection() {
    let mut it = all().next().unwrap();
    let (vm, outer) = (it.server, it.outer);
    it.world.edit(|cloud| {
        cloud.detail(vm).floating.clear();
        cloud.router(ROUTER).routes = Default::default();
    });
    it.world.wait(2_000);
    it.world.cut(1, true);
    it.world.cloud.is_in_grace = true;
    it.world.edit(|cloud| cloud.route(ROUTER, "10.0.1.5/32", "10.0.2.9"));
    let old = it.world.packet(vm, SERVER, Kind::tcp("S", 9_999, 0));
    assert_eq!(it.world.send(outer, &old), None);
    it.world.wait(50);
    (it.world.last_port, it.world.first_number) = (old.from.port() - 1, crate::patience::RANDOM);
    let new = it.world.connect(vm, SERVER, TCP).unwrap();
    it.world.cut(1, false);
    assert_eq!(it.world.arrival(), None);
    assert!(it.world.client_speaks(&new));
}

/// The filter's host hears no relay, so the VM's old host passes on all that it hands back.
#[test]
fn a_vm_that_has_moved_calls_through_a_filter_whose_host_lags() {
    for (is_tcp, is_floating) in [(true, true), (true, false), (false, true), (false, false)] {
        let Filtered { mut world, server: vm, outer, inner } = all().next().unwrap();
        world.edit(|cloud| cloud.detail(vm).floating.retain(|_| is_floating));
        world.wait(2_000);
        world.cut(2, true);
        world.move_to(vm, 0);
        world.wait(2_000);
        let [from, to] = [vm, inner].map(|vm| world.cloud.read(vm).mac);
        let call = world.packet(vm, SERVER, kinds(is_tcp)[0].clone());
        let [first, repeat] = [(); 2].map(|()| {
            world.wait(1_000);
            world.hosts[0].send(vm, ethernet_frame(from, to, &call.bytes()), world.now);
            let (_, seen) = world.arrival().unwrap();
            world.send(outer, &seen).map(|(_, seen)| seen.from)
        });
        assert!(first.is_some() && repeat == first, "{is_tcp} {is_floating}: {first:?} {repeat:?}");
    }
}

#[test]
fn a_vm_that_has_lost_no_flow_forwards_a_neighbours_datagrams_after_its_boot_or_move() {
    let mut world = World::new();
    let (forwarder, neighbour) = (world.vm(0, "10.0.0.9"), world.vm(3, "10.0.0.5"));
    world.edit(|cloud| cloud.port(forwarder).port_security = false);
    let forwards = |world: &mut World| {
        let call = world.packet(neighbour, SERVER, Kind::Udp);
        world.send(forwarder, &call).is_some()
    };
    assert!(forwards(&mut world));
    world.boot(forwarder);
    let after_boot = forwards(&mut world);
    world.move_to(forwarder, 1);
    assert_eq!([after_boot, forwards(&mut world)], [true; 2]);
}

#[test]
fn a_vm_that_has_once_moved_forwards_a_neighbours_datagrams_after_its_boot() {
    assert!(forwards_after_boot(|_, _| {}));
}

#[test]
fn a_vm_forwards_a_neighbours_datagrams_after_a_cold_migration() {
    assert!(forwards_after_boot(|world, vm| cold_move(world, vm, 2)));
    assert!(forwards_after_boot(|world, vm| [2, 1]
        .into_iter()
        .for_each(|it| cold_move(world, vm, it))));
}

#[test]
fn a_vm_forwards_a_neighbours_datagrams_after_its_evacuation() {
    assert!(forwards_after_boot(|world, vm| {
        world.hosts[1].kill();
        cold_move(world, vm, 2);
    }));
}

#[test]
fn a_neighbours_stream_keeps_its_public_port_after_the_forwarders_evacuation() {
    let mut world = World::new();
    let (forwarder, neighbour) = (world.vm(1, "10.0.0.9"), world.vm(3, "10.0.0.5"));
    world.edit(|cloud| cloud.port(forwarder).port_security = false);
    let call = world.packet(neighbour, SERVER, Kind::Udp);
    let (_, before) = world.send(forwarder, &call).unwrap();
    world.hosts[1].kill();
    cold_move(&mut world, forwarder, 2);
    world.boot(forwarder);
    assert_eq!(world.send(forwarder, &call).map(|it| it.1.from), Some(before.from));
}

#[test]
fn a_vm_forwards_a_neighbours_datagrams_wherever_its_port_has_been() {
    for hosts in [[2, 1], [0, 2], [2, 3]] {
        let mut world = World::new();
        let (forwarder, neighbour) = (world.vm(1, "10.0.0.9"), world.vm(3, "10.0.0.5"));
        world.edit(|cloud| cloud.port(forwarder).port_security = false);
        for host in hosts {
            world.edit(|cloud| cloud.bind(forwarder, host));
            world.wait(1_500);
        }
        world.boot(forwarder);
        world.restart(hosts[1], Disk::Empty);
        world.send_rarp(forwarder);
        world.wait(2_000);
        let call = world.packet(neighbour, SERVER, Kind::Udp);
        assert!(world.send(forwarder, &call).is_some(), "{hosts:?}");
    }
}

/// The VM's host has the flow back from the gateways, which do not know of the filter. Or the VM first spoke to its router.
#[test]
fn a_filter_that_has_lost_a_flow_takes_it_from_no_host_that_has_just_translated_it() {
    for is_resumed in [false, true] {
        let mut it = all().next().unwrap();
        let server = it.server;
        it.world.edit(|cloud| cloud.detail(server).floating.clear());
        let call = it.world.packet(server, SERVER, Kind::Udp);
        let seen = it.outward(&call, is_resumed).unwrap();
        assert!(it.inward(&seen.reply(Kind::Udp)).is_some());
        if is_resumed {
            it.world.restart(1, Disk::Empty);
        }
        it.assert_keeps_its_translation(&(call.clone(), seen));
        it.world.edit(|cloud| cloud.router(ROUTER).routes.clear());
        it.world.restart(2, Disk::Empty);
        for _ in 0..5 {
            it.hand_to_filter(&call.bytes());
            it.world.settle();
            it.world.wait(1_000);
            it.world.arrived.clear();
            assert_eq!(it.world.send(it.outer, &call), None, "{is_resumed}");
        }
        let other = it.world.packet(server, SERVER, Kind::Udp);
        assert!(it.world.send(it.outer, &other).is_some());
    }
}

fn cold_move(world: &mut World, vm: meshgate_model::ObjectRef, host: usize) {
    world.cloud.bind(vm, host);
    world.power_on(vm);
    world.edit(|_| {});
    world.wait(1_000);
}

/// It has moved to host 1.
fn forwards_after_boot(before_boot: fn(&mut World, meshgate_model::ObjectRef)) -> bool {
    let mut world = World::new();
    let (forwarder, neighbour) = (world.vm(0, "10.0.0.9"), world.vm(3, "10.0.0.5"));
    world.edit(|cloud| cloud.port(forwarder).port_security = false);
    world.move_to(forwarder, 1);
    let [before, after] = [(); 2].map(|()| world.packet(neighbour, SERVER, Kind::Udp));
    assert!(world.send(forwarder, &before).is_some());
    before_boot(&mut world, forwarder);
    world.boot(forwarder);
    world.send(forwarder, &after).is_some()
}
