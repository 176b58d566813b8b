//! Who gets a broadcast or a multicast, and what it may cost.

use std::net::SocketAddr;

use meshgate_datapath::DropReason;
use meshgate_model::*;
use meshgate_testkit::ethernet_frame;
use meshgate_wire::{
    admin::{TraceEntry, TraceOutcome, TraceQuery},
    tunnel::{self, HEADER_BYTES, Sealed},
};

use crate::{forwarding::arp, world::*};

const GROUP_ADDRESS: &str = "239.1.2.3:5000";

pub fn group_frame(world: &mut World, vm: ObjectRef, to: &str) -> Vec<u8> {
    let packet = world.packet(vm, to, Kind::Udp);
    ethernet_frame(world.cloud.read(vm).mac, Mac::BROADCAST, &packet.bytes())
}

/// The VMs that have been given this frame since the last look, in order and with any duplicates.
fn holders(world: &mut World, frame: &[u8]) -> Vec<ObjectRef> {
    world.settle();
    let all = world.arrived.drain(..).filter(|it| it.2 == frame);
    let mut all =
        Vec::from_iter(all.map(|it| if let Party::Vm(vm) = it.0 { vm } else { panic!() }));
    all.sort();
    all
}

pub fn receivers_of(world: &mut World, vm: ObjectRef, frame: &[u8]) -> Vec<ObjectRef> {
    world.send_frame(world.cloud.runs_on[&vm], vm, frame.to_vec());
    holders(world, frame)
}

fn receivers(world: &mut World, vm: ObjectRef, to: &str) -> Vec<ObjectRef> {
    let frame = group_frame(world, vm, to);
    receivers_of(world, vm, &frame)
}

pub fn unsecure(world: &mut World, vm: ObjectRef) {
    world.edit(|cloud| (cloud.port(vm).port_security, cloud.port(vm).groups) = Default::default());
}

/// VMs on these hosts, from 10.0.0.5 on.
pub fn network<const N: usize>(hosts: [usize; N]) -> (World, [ObjectRef; N]) {
    let mut world = World::new();
    let vms = std::array::from_fn(|n| world.vm(hosts[n], &format!("10.0.0.{}", n + 5)));
    (world, vms)
}

fn is_copy(datagram: &Datagram) -> bool {
    datagram.kind() == tunnel::Kind::Replicated
}

/// Gives a port's network more ports like it, each on a host of its own that is not part of the world.
pub fn add_distant_ports(world: &mut World, like: ObjectRef, count: u16) {
    world.edit(|cloud| {
        for n in 0..count {
            let host = HostRef {
                id: HostId(100 + u64::from(n)),
                tunnel: SocketAddr::from(([127, 9, 9, 9], 10_000 + n)),
            };
            let ([high, low], binding) =
                (n.to_be_bytes(), Some(Binding { host, generation: Generation(1) }));
            let (mac, fixed_ips) = (Mac::openstack([0, high, low]), Default::default());
            let port = Port { mac, fixed_ips, binding, detail: None, ..cloud.read(like).clone() };
            cloud.add(like.tenant.0 - 1, Object::Port(port));
        }
    });
}

/// The tenant of each copy that host 0 has sent since the last look.
fn sent_copies(world: &mut World) -> Vec<TenantId> {
    let sent = world.hosts[0].outputs.0.drain(..).filter_map(|output| match output {
        Output::Tunnel(_, bytes) => Some(*Sealed::parse(&bytes).unwrap().claimed()),
        _ => None,
    });
    sent.filter(|it| it.kind == tunnel::Kind::Replicated).map(|it| it.tenant).collect()
}

#[test]
fn a_group_frame_reaches_each_other_port_of_its_network_once() {
    let (mut world, [sender, others @ ..]) = network([0, 0, 1, 1, 2]);
    world.vm(3, "10.0.1.5");
    world.edit(|cloud| cloud.boot(1, 1, "10.0.0.6"));
    let down = world.vm(3, "10.0.0.20");
    world.edit(|cloud| cloud.port(down).up = false);
    for to in [GROUP_ADDRESS, "255.255.255.255:9", "10.0.0.255:9"] {
        world.capture.clear();
        assert_eq!(receivers(&mut world, sender, to), others, "{to}");
        let trips = Vec::from_iter(world.capture.iter().map(|it| (it.from, it.to)));
        assert_eq!(trips, [(0, 1), (0, 2)]);
    }
    assert_eq!(receivers(&mut world, sender, "10.0.0.6:9"), [], "a unicast address");
}

#[test]
fn copies_of_a_full_frame_fit_the_underlay() {
    let (mut world, [sender, others @ ..]) = network([0, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
    for (data, copies) in [(100, 1), (1_372, 3)] {
        let packet = world.packet(sender, GROUP_ADDRESS, Kind::Udp).with_data(vec![1; data]);
        let frame = ethernet_frame(world.cloud.read(sender).mac, Mac::BROADCAST, &packet.bytes());
        world.capture.clear();
        assert_eq!(receivers_of(&mut world, sender, &frame), others);
        assert_eq!(world.capture.len(), copies);
        assert!(world.capture.iter().all(|it| it.bytes.len() <= HEADER_BYTES + 14 + 1_400));
    }
}

#[test]
fn the_rules_of_both_ends_apply_whichever_host_is_stale() {
    for (rule, stale) in
        [Cloud::INGRESS, Cloud::EGRESS].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let (mut world, [sender, _]) = network([0, 1]);
        world.cut(stale, true);
        world.edit(|cloud| cloud.delete(rule));
        assert_eq!(receivers(&mut world, sender, GROUP_ADDRESS), [], "{rule:?} {stale}");
        assert_eq!(world.capture.iter().any(is_copy), stale == 0, "a current sender wakes nobody");
    }
}

#[test]
fn a_host_that_lacks_the_senders_port_delivers_once_it_has_it() {
    let (mut world, others) = network([1, 1]);
    world.cut(1, true);
    let sender = world.vm(0, "10.0.0.9");
    let frame = group_frame(&mut world, sender, GROUP_ADDRESS);
    assert_eq!(receivers_of(&mut world, sender, &frame), []);
    world.cut(1, false);
    assert_eq!(holders(&mut world, &frame), others);
}

#[test]
fn later_fragments_go_only_where_their_first_went() {
    let (mut world, [sender, open, closed]) = network([0, 1, 1]);
    world.edit(|cloud| cloud.port(closed).groups.clear());
    let packet = Packet { may_split: true, ..world.packet(sender, GROUP_ADDRESS, Kind::Udp) };
    let mac = world.cloud.read(sender).mac;
    let pieces = packet.with_data(vec![1; 3_000]).pieces(1_200);
    let frames = Vec::from_iter(pieces.iter().map(|it| ethernet_frame(mac, Mac::BROADCAST, it)));
    assert_eq!(receivers_of(&mut world, sender, &frames[1]), []);
    for frame in frames {
        assert_eq!(receivers_of(&mut world, sender, &frame), [open]);
    }
}

#[test]
fn a_secured_port_sends_group_frames_only_from_its_own_addresses() {
    let (mut world, [sender, other]) = network([0, 1]);
    let theirs = group_frame(&mut world, other, GROUP_ADDRESS);
    let own = group_frame(&mut world, sender, GROUP_ADDRESS);
    for frame in [[&own[..14], &theirs[14..]], [&theirs[..14], &own[14..]]] {
        assert_eq!(receivers_of(&mut world, sender, &frame.concat()), []);
    }
    assert_eq!(world.drops(DropReason::Spoofed), 2);
}

#[test]
fn a_guest_that_moves_between_two_hosts_copies_gets_the_frame_once() {
    for is_prepared in [true, false] {
        let (mut world, [sender, moving, staying]) = network([0, 1, 2]);
        if is_prepared {
            world.edit(|cloud| cloud.prepare(moving, 2));
        }
        world.network = Box::new(|it| (usize::from(!(is_copy(it) && it.to == 2)), false));
        let frame = group_frame(&mut world, sender, GROUP_ADDRESS);
        assert_eq!(receivers_of(&mut world, sender, &frame), [moving]);
        world.wait(10);
        world.move_to(moving, 2);
        let late = world.capture.iter().find(|it| is_copy(it) && it.to == 2).unwrap().clone();
        world.receive(late);
        assert_eq!(holders(&mut world, &frame), [staying]);
    }
}

#[test]
fn group_frames_follow_a_move_that_the_store_has_not_recorded() {
    let (mut world, [sender, moving]) = network([0, 1]);
    world.edit(|cloud| cloud.prepare(moving, 2));
    world.wait(10);
    assert_eq!(receivers(&mut world, sender, GROUP_ADDRESS), [moving]);
    world.store_down = true;
    world.migrate(moving, 2);
    world.send_rarp(moving);
    assert_eq!(receivers(&mut world, sender, GROUP_ADDRESS), [], "the old host passes nothing on");
    assert_eq!(receivers(&mut world, sender, GROUP_ADDRESS), [moving]);
    assert_eq!(receivers(&mut world, moving, GROUP_ADDRESS), [sender]);
}

#[test]
fn a_host_without_a_relay_goes_on_reaching_a_guest_that_has_left_it() {
    let (mut world, [sender, moving, staying]) = network([0, 0, 2]);
    world.cut(0, true);
    world.move_to(moving, 2);
    for pause in [1_000, 60_000] {
        world.wait(pause);
        assert_eq!(receivers(&mut world, sender, GROUP_ADDRESS), [moving, staying]);
    }
    world.restart(0, Disk::Kept);
    let packet = world.packet(sender, &format!("{}:9", world.cloud.address(moving)), Kind::Udp);
    assert_eq!(world.send(sender, &packet).map(|it| it.0), Some(moving.into()));
}

#[test]
fn only_a_port_without_port_security_serves_dhcp() {
    let (mut world, [client, server, rogue]) = network([0, 1, 2]);
    unsecure(&mut world, server);
    world.edit(|cloud| cloud.port(client).groups.clear());
    let mac = world.cloud.read(client).mac;
    let discover = ethernet_frame(mac, Mac::BROADCAST, &Packet::dhcp_discover(Mac([2; 6])).bytes());
    assert_eq!(receivers_of(&mut world, client, &discover), [server]);
    for (to, address) in
        [(Mac::BROADCAST, "255.255.255.255:68"), (mac, "10.0.0.99:68"), (mac, "10.0.0.5:68")]
    {
        for (vm, expected) in [(server, vec![client]), (rogue, vec![])] {
            let from = format!("{}:67", world.cloud.address(vm)).parse().unwrap();
            let offer = Packet { from, to: address.parse().unwrap(), ..Packet::dhcp_discover(mac) };
            let frame = ethernet_frame(world.cloud.read(vm).mac, to, &offer.bytes());
            assert_eq!(receivers_of(&mut world, vm, &frame), expected, "{address}");
        }
    }
    assert_eq!(world.drops(DropReason::RogueServer), 3);
}

#[test]
fn frames_that_are_not_ip_pass_only_between_ports_without_port_security() {
    let (mut world, [a, b, c, secured]) = network([0, 0, 1, 1]);
    [a, b, c].into_iter().for_each(|vm| unsecure(&mut world, vm));
    let [mac_c, mac_secured] = [c, secured].map(|vm| world.cloud.read(vm).mac);
    for (from, to, expected) in [
        (a, Mac::BROADCAST, vec![b, c]),
        (a, Mac([2; 6]), vec![b, c]),
        (a, mac_c, vec![c]),
        (a, mac_secured, vec![]),
        (a, Mac([1, 0x80, 0xc2, 0, 0, 0x0e]), vec![]),
        (secured, Mac::BROADCAST, vec![]),
    ] {
        let frame = [&to.0[..], &world.cloud.read(from).mac.0, &[0x88, 0xb5], &[7; 50]].concat();
        assert_eq!(receivers_of(&mut world, from, &frame), expected, "{to}");
    }
}

#[test]
fn an_idle_guests_chatter_wakes_no_host_of_a_large_network() {
    let (mut world, [vm]) = network([0]);
    add_distant_ports(&mut world, vm, 4_000);
    world.capture.clear();
    world.discover(vm);
    world.send_rarp(vm);
    for target in ["10.0.0.1", "10.0.0.5", "10.0.0.77"] {
        arp(&mut world, vm, target);
    }
    for to in ["224.0.0.251:5353", "224.0.0.252:5355", "239.255.255.250:1900", "10.0.0.255:137"] {
        receivers(&mut world, vm, to);
    }
    let mut igmp =
        etherparse::Ipv4Header::new(8, 1, 2.into(), [10, 0, 0, 5], [224, 0, 0, 22]).unwrap();
    igmp.header_checksum = igmp.calc_header_checksum();
    let report = [&igmp.to_bytes()[..], &[0x22, 0, 0, 0, 0, 0, 0, 0]].concat();
    let frame = ethernet_frame(world.cloud.read(vm).mac, Mac([1, 0, 0x5e, 0, 0, 22]), &report);
    receivers_of(&mut world, vm, &frame);
    assert_eq!(world.capture.len(), 0);
    assert_eq!(
        [DropReason::TooManyReceivers, DropReason::NoReceiver].map(|it| world.drops(it)),
        [4, 1]
    );
}

#[test]
fn a_storm_keeps_to_its_budget_and_delays_no_other_tenant() {
    let (mut world, [storm]) = network([0]);
    let [quiet, _] = [(0, "10.0.0.5"), (1, "10.0.0.6")]
        .map(|(host, at)| world.edit(|cloud| cloud.boot(1, host, at)));
    add_distant_ports(&mut world, storm, 1_000);
    let mut copies = 0;
    for _ in 0..100 {
        world.now += std::time::Duration::from_millis(10);
        let frame = group_frame(&mut world, storm, GROUP_ADDRESS);
        world.send_frame(0, storm, frame);
        let turn = sent_copies(&mut world).len();
        let frame = group_frame(&mut world, quiet, GROUP_ADDRESS);
        world.send_frame(0, quiet, frame);
        assert!(turn <= 32 && sent_copies(&mut world) == [quiet.tenant]);
        (0..40).for_each(|_| world.hosts[0].run_timer(world.now));
        copies += turn + sent_copies(&mut world).len();
    }
    // One second's 25,000, and half a second's ahead, in whole frames.
    assert_eq!(copies, 38_000);
    assert_eq!(world.drops(DropReason::CopyBudget), 62);
}

#[test]
fn reading_the_rules_of_many_projects_counts_against_the_budget_although_none_admits() {
    let (mut world, [sender]) = network([0]);
    world.edit(|cloud| {
        let host = HostRef { id: HostId(100), tunnel: SocketAddr::from(([127, 9, 9, 9], 10_000)) };
        for n in 0..6_400_u16 {
            let ([high, low], binding) =
                (n.to_be_bytes(), Some(Binding { host, generation: Generation(1) }));
            let (mac, groups) = (
                Mac::openstack([0, high, low]),
                vec![meshgate_model::Id(1 << 30 | u64::from(n))].into(),
            );
            let port = Port {
                mac,
                groups,
                fixed_ips: Default::default(),
                binding,
                detail: None,
                ..cloud.read(sender).clone()
            };
            cloud.add(sender.tenant.0 - 1, Object::Port(port));
        }
    });
    for _ in 0..200 {
        let frame = group_frame(&mut world, sender, GROUP_ADDRESS);
        world.send_frame(0, sender, frame);
    }
    // Each counts as 100 copies, of half a second's 12,500.
    assert_eq!(
        [DropReason::NoReceiver, DropReason::CopyBudget].map(|it| world.drops(it)),
        [125, 75]
    );
}

#[test]
fn trace_counts_the_receivers_of_a_group_frame() {
    let (world, [sender, ..]) = network([0, 1, 1, 2]);
    let query = TraceQuery {
        entry: TraceEntry::Vm { port: sender.uuid() },
        protocol: 17,
        source: None,
        source_port: 1,
        destination: ip("10.0.0.255").into(),
        destination_port: 9,
    };
    let trace = world.hosts[0].host.as_ref().unwrap().trace(&query, world.now);
    assert_eq!(trace.outcome, TraceOutcome::Replicated { ports: 3, hosts: 2 });
}

#[test]
fn ipv6_multicast_is_sorted_by_who_may_send_and_receive_it() {
    let (mut world, [secured, open, admitting, closed]) = network([0, 1, 2, 3]);
    unsecure(&mut world, open);
    world.edit(|cloud| {
        cloud.port(closed).groups.clear();
        for direction in [Direction::Ingress, Direction::Egress] {
            cloud.add(
                0,
                Object::Rule(Rule {
                    group: GROUP,
                    direction,
                    ethertype: Ethertype::Ipv6,
                    remote: Ethertype::Ipv6.anyone(),
                    ..Rule::default()
                }),
            );
        }
    });
    for (what, kind, from, expected) in [
        ("a ping", 128, secured, vec![open, admitting]),
        ("an MLD report", 143, secured, vec![open]),
        ("a router solicitation", 133, secured, vec![open]),
        ("a rogue advertisement", 134, secured, vec![]),
        ("a router advertisement", 134, open, vec![secured, admitting, closed]),
    ] {
        let (mac, mut frame) = (world.cloud.read(from).mac, Vec::new());
        let everyone = "ff02::1".parse::<std::net::Ipv6Addr>().unwrap().octets();
        let link = etherparse::PacketBuilder::ethernet2(mac.0, [0x33, 0x33, 0, 0, 0, 1]);
        let packet =
            link.ipv6(mac.link_local().octets(), everyone, 255).icmpv6_raw(kind, 0, [0; 4]);
        packet.write(&mut frame, &[&[1, 1][..], &mac.0].concat()).unwrap();
        assert_eq!(receivers_of(&mut world, from, &frame), expected, "{what}");
    }
}

/// Each port is in 64 of 66 groups, which all name 64 address groups with so many prefix lengths.
#[test]
fn a_multicast_that_nobody_admits_reads_each_group_and_address_group_once() {
    meshgate_testkit::assert_work_grows_by_at_most(300, [1, 60], |size| {
        let (mut world, [sender]) = network([0]);
        world.edit(|cloud| {
            let prefix = |n| net(&format!("172.{n}.0.0/{}", 16 + n % 17));
            for _ in 0..64 {
                let addresses = AddressGroup {
                    prefixes: (0..size).map(prefix).collect(),
                    ..AddressGroup::default()
                };
                let remote = Remote::Addresses(cloud.add(0, Object::AddressGroup(addresses)));
                for group in (1000..1066).map(Id) {
                    let direction = Direction::Ingress;
                    cloud
                        .add(0, Object::Rule(Rule { group, direction, remote, ..Rule::default() }));
                }
            }
            for n in 0..size as u64 {
                let vm = cloud.boot(0, 1, &format!("10.0.0.{}", 10 + n));
                cloud.port(vm).groups = (0..64).map(|k| Id(1000 + (n + k) % 66)).collect();
            }
        });
        receivers(&mut world, sender, "239.1.2.3:1");
        assert_eq!(
            meshgate_testkit::measure("a multicast", || receivers(
                &mut world,
                sender,
                GROUP_ADDRESS
            )),
            []
        );
    });
}
