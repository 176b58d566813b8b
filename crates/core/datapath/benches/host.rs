//! What one host costs, without I/O: `cargo bench -p meshgate-datapath`.
//!
//! "Cold" figures write over 64 MiB before each packet, as thousands of other processes would.
//! The argument `warm` leaves those out, so that valgrind can count instructions; see journal/flow-key.md.
//! The argument `packets` times only those, and `ipv6` the same by IPv6 in a dual-stack tenant; see journal/ipv6.md.
//! The argument `workers` times many open flows with and without the cache; `tcp` and `ipv6` go with it.
//! The argument `storms` times only the applying of new ports; see journal/boot-storm.md.

#![allow(clippy::unwrap_used, missing_docs, reason = "a benchmark")]

#[path = "host/workers.rs"]
mod workers;

use std::{
    hint::black_box,
    net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4},
    time::{Duration, Instant},
};

use ipnet::Ipv4Net;
use meshgate_datapath::{FlowMemory, Host, Settings, Sink};
use meshgate_model::*;
use meshgate_testkit::{
    HostFiles, Kind, Packet, agent_record, as_ipv6, host_keys, ipv6_for, keyring, snapshot,
};
use meshgate_wire::{
    stream::{Update, UpdateKind, Want, put_entry},
    tunnel::{Outgoing, Peers},
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

const HOSTS: u32 = 4_000;
const VMS_PER_NETWORK: u32 = 15;
const GROUP: Id = Id(2);
const NOW: Duration = Duration::ZERO;

#[derive(Default)]
struct Wire {
    datagrams: Vec<(SocketAddr, Vec<u8>)>,
    keep: bool,
    outputs: usize,
}

impl Sink for Wire {
    fn deliver(&mut self, _: ObjectRef, _: &[u8]) {
        self.outputs += 1;
    }
    fn tunnel(&mut self, to: SocketAddr, packet: Outgoing<'_>) {
        self.outputs += 1;
        self.datagrams.extend(self.keep.then(|| (to, packet.datagram.to_vec())));
    }
    fn want(&mut self, _: Want) {}
    fn ask_ranges(&mut self, _: RangeRequest) {}
    fn port_placed(&mut self, _: ObjectRef, _: Option<Version>) {}
}

static IS_IPV6: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| has_argument("ipv6"));

fn has_argument(word: &str) -> bool {
    std::env::args().any(|argument| argument == word)
}

fn ethernet_frame(from: Mac, to: Mac, packet: &[u8]) -> Vec<u8> {
    meshgate_testkit::ethernet_frame(
        from,
        to,
        &if *IS_IPV6 { as_ipv6(packet) } else { packet.into() },
    )
}

/// An IPv6 subnet or rule has the id of its IPv4 twin, plus this.
const TWIN: u64 = 500_000;

fn twin_of(object: &Object) -> Option<Object> {
    let twin = |net| match net {
        ipnet::IpNet::V4(it) if it.prefix_len() > 24 => {
            ipnet::IpNet::new_assert(ipv6_for(it.addr()), it.prefix_len() + 96)
        }
        ipnet::IpNet::V4(it) => ipnet::IpNet::new_assert(ipv6_for(it.addr()), it.prefix_len() + 40),
        other => other,
    };
    match object {
        Object::Subnet(it) => Some(Object::Subnet(Subnet { cidr: twin(it.cidr), ..it.clone() })),
        Object::Rule(it) => {
            let remote =
                if let Remote::Cidr(net) = it.remote { Remote::Cidr(twin(net)) } else { it.remote };
            Some(Object::Rule(Rule {
                ethertype: Ethertype::of(ipv6_for([0; 4])),
                remote,
                ..it.clone()
            }))
        }
        _ => None,
    }
}

fn host_ref(index: u32) -> HostRef {
    let tunnel = SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16));
    HostRef { id: HostId(u64::from(index) + 1), tunnel }
}

/// Station 1 of a network is its router.
fn station(network: u32, station: u32) -> (Ipv4Addr, Mac) {
    let address = Ipv4Addr::from(10 << 24 | network << 8 | station);
    let [a, b, c, d] = address.octets();
    (address, Mac([2, 0, a, b, c, d]))
}

fn vm(index: u32) -> (ObjectRef, Ipv4Addr, Mac) {
    let (address, mac) = station(index / VMS_PER_NETWORK, 2 + index % VMS_PER_NETWORK);
    (ObjectRef { tenant: TenantId(1), id: Id(1_000_000 + u64::from(index)) }, address, mac)
}

fn port_at(address: Ipv4Addr, mac: Mac) -> Port {
    let network = Id(10_000 + 3 * u64::from(address.to_bits() >> 8 & 0xffff));
    let twin =
        IS_IPV6.then(|| FixedIp { subnet: Id(network.0 + 1 + TWIN), address: ipv6_for(address) });
    let fixed_ips = [FixedIp { subnet: Id(network.0 + 1), address: address.into() }]
        .into_iter()
        .chain(twin)
        .collect();
    Port { network, mac, fixed_ips, up: true, ..Port::default() }
}

fn vm_port(index: u32) -> Port {
    let binding = Some(Binding { host: host_ref(index % HOSTS), generation: Generation(1) });
    let (_, address, mac) = vm(index);
    Port { groups: [GROUP][..].into(), port_security: true, binding, ..port_at(address, mac) }
}

/// One router. Half the rules are for each direction, and only the last of each allows port 80.
fn tenant(vms: u32, rules: u32) -> Vec<u8> {
    let (mut entries, mut random) = (Vec::new(), SmallRng::seed_from_u64(1));
    let mut put = |id: u64, object| {
        put_entry(&mut entries, Id(id), Some(&object));
        if let Some(twin) = twin_of(&object).filter(|_| *IS_IPV6) {
            put_entry(&mut entries, Id(id + TWIN), Some(&twin));
        }
    };
    put(0, Object::Keyring(keyring(TenantId(1))));
    put(1, Object::Router(Router { up: true, ..Router::default() }));
    for index in 0..rules {
        let direction = [Direction::Ingress, Direction::Egress][index as usize % 2];
        let net = Ipv4Net::new(vm(random.random_range(0..vms)).1, random.random_range(8..=32));
        let (port, remote) = match rules - index {
            ..=2 => (80, Remote::Group(GROUP)),
            _ => (random.random_range(100..60_000), Remote::Cidr(net.unwrap().into())),
        };
        let (protocol, port_min, port_max) = (Some(17), Some(port), Some(port));
        let rule = Rule {
            group: GROUP,
            direction,
            protocol,
            port_min,
            port_max,
            remote,
            ..Default::default()
        };
        put(100 + u64::from(index), Object::Rule(rule));
    }
    for (id, direction) in [(98, Direction::Ingress), (99, Direction::Egress)] {
        put(
            id,
            Object::Rule(Rule { group: GROUP, direction, protocol: Some(6), ..Rule::default() }),
        );
    }
    for index in 0..vms.div_ceil(VMS_PER_NETWORK) {
        let (address, mac) = station(index, 1);
        let port = Port { router: Some(Id(1)), ..port_at(address, mac) };
        let (network, cidr) = (port.network, Ipv4Net::new(address, 24).unwrap().into());
        put(network.0, Object::Network(Network { up: true, mtu: 1400, ..Default::default() }));
        put(network.0 + 1, Object::Subnet(Subnet { network, cidr, ..Subnet::default() }));
        put(network.0 + 2, Object::Port(port));
    }
    (0..vms).for_each(|index| put(vm(index).0.id.0, Object::Port(vm_port(index))));
    entries
}

fn files() -> HostFiles {
    HostFiles::new(16 << 20, FlowMemory::GUARD_BYTES)
}

fn start(index: u32, files: HostFiles, entries: &[u8]) -> Host {
    let settings =
        Settings { name: "me".into(), seed: 7 + u64::from(index), ..Settings::default() };
    let mut host = files.start(settings, Peers::in_memory(HOSTS as usize + 1, 0), NOW);
    // As an emulated host.
    *host.cache() = None;
    let me = agent_record("me", HostRole::Host, host_ref(index));
    let fleet = meshgate_testkit::entries([me, host_keys(TenantId::FLEET, host_ref(index).id)]);
    for (tenant, entries) in [(TenantId::FLEET, &fleet[..]), (TenantId(1), entries)] {
        host.apply(&snapshot(tenant, Version(1), entries), NOW, &mut Wire::default()).unwrap();
    }
    host.on_timer(NOW, &mut Wire::default());
    host
}

fn datagram(from: u32, to: u32, ports: (u16, u16)) -> Vec<u8> {
    frame((from, to), ports, Kind::Udp, &[0; 100])
}

fn frame((from, to): (u32, u32), ports: (u16, u16), kind: Kind, data: &[u8]) -> Vec<u8> {
    let ((_, source, own), (_, destination, mac)) = (vm(from), vm(to));
    let network = from / VMS_PER_NETWORK;
    let next = if network == to / VMS_PER_NETWORK { mac } else { station(network, 1).1 };
    let (from, to) = (SocketAddrV4::new(source, ports.0), SocketAddrV4::new(destination, ports.1));
    ethernet_frame(own, next, &Packet::new(from, to, kind).with_data(data).bytes())
}

/// Has two hosts shake hands, so that no packet that is timed waits for that.
fn introduce(mut hosts: [(&mut Host, u32); 2]) {
    let mut wire = Wire { keep: true, ..Wire::default() };
    let (from, to) = (hosts[0].1, hosts[1].1);
    hosts[0].0.from_vm(vm(from).0, &mut datagram(from, to, (1, 80)), NOW, &mut wire);
    while let Some((_, mut bytes)) = wire.datagrams.pop() {
        hosts.reverse();
        let sender = host_ref(hosts[1].1 % HOSTS).tunnel;
        hosts[0].0.from_tunnel(sender, &mut bytes, NOW, &mut wire);
    }
}

/// The median time of a call, in nanoseconds. Each must pass its packet on.
#[inline(never)] // So that a profiler can tell one figure from the next.
fn median(frames: &[Vec<u8>], is_cold: bool, mut call: impl FnMut(&mut [u8], &mut Wire)) -> u128 {
    let (mut wire, mut junk) = (Wire::default(), vec![0_u8; usize::from(is_cold) << 26]);
    let time = |frame: &Vec<u8>| {
        black_box(&mut junk).chunks_mut(64).for_each(|line| line[0] ^= 1);
        let (mut frame, began) = (frame.clone(), Instant::now());
        one_packet(&mut || call(&mut frame, &mut wire));
        began.elapsed().as_nanos()
    };
    let mut times: Vec<_> = frames.iter().map(time).collect();
    assert_eq!(wire.outputs, frames.len());
    times.sort_unstable();
    times[times.len() / 2]
}

/// A name by which a profiler can count the host's own work.
#[inline(never)]
fn one_packet(call: &mut dyn FnMut()) {
    call();
    black_box(());
}

fn packets(vms: u32, rules: u32) {
    let (entries, last) = (tenant(vms, rules), vms - 1);
    let (mut sender, mut random) = (start(0, files(), &entries), SmallRng::seed_from_u64(2));
    let mut receiver = start(last % HOSTS, files(), &entries);
    introduce([(&mut sender, 0), (&mut receiver, last)]);
    print!("{vms:>6} {rules:>6}");
    for (is_cold, ports) in [(false, 1..10_000), (true, 20_000..20_200)] {
        if is_cold && has_argument("warm") {
            break;
        }
        let peer = |port| datagram(0, random.random_range(1..vms) | 1, (port, 80));
        let frames: Vec<_> = ports.clone().map(peer).collect();
        let mut send =
            |frame: &mut [u8], wire: &mut Wire| sender.from_vm(vm(0).0, frame, NOW, wire);
        let (first, next) =
            (median(&frames, is_cold, &mut send), median(&frames, is_cold, &mut send));
        let mut wire = Wire { keep: true, ..Wire::default() };
        ports.for_each(|port| send(&mut datagram(0, last, (port + 30_000, 80)), &mut wire));
        let sealed: Vec<_> = wire.datagrams.into_iter().map(|(_, bytes)| bytes).collect();
        let from = host_ref(0).tunnel;
        let received =
            median(&sealed, is_cold, |bytes, wire| receiver.from_tunnel(from, bytes, NOW, wire));
        print!("   {first:>6} {next:>6} {received:>6}");
    }
    println!();
}

/// What each segment of a TCP connection costs its sender's host and its receiver's, when warm.
fn segments() {
    let entries = tenant(10, 10);
    let mut hosts = [0, 1].map(|index| start(index, files(), &entries));
    let [first, second] = &mut hosts;
    introduce([(first, 0), (second, 1)]);
    // The sender, its flags, how far each side has counted, and the bytes of data.
    let steps = [
        ("SYN", 0, "S", 0, 0, 0),
        ("SYN-ACK", 1, "SA", 0, 1, 0),
        ("ACK", 0, "A", 1, 1, 0),
        ("data", 0, "A", 1, 1, 1280),
        ("its ACK", 1, "A", 1, 1281, 0),
        ("data and FIN", 0, "AF", 1281, 1, 1280),
    ];
    println!("ns a TCP segment    out     in");
    for (name, from, flags, sequence, acknowledgement, bytes) in steps {
        let ((sender, source, own), (_, destination, mac)) = (vm(from), vm(1 - from));
        let segment = |port| {
            let ports = if from == 0 { (port, 80) } else { (80, port) };
            let (from, to) =
                (SocketAddrV4::new(source, ports.0), SocketAddrV4::new(destination, ports.1));
            let packet = Packet::new(from, to, Kind::tcp(flags, sequence, acknowledgement));
            ethernet_frame(own, mac, &packet.with_data(vec![7; bytes]).bytes())
        };
        let (frames, mut sealed) = (Vec::from_iter((1..10_000).map(segment)), Vec::new());
        let sent = median(&frames, false, |frame, wire| {
            wire.keep = true;
            hosts[from as usize].from_vm(sender, frame, NOW, wire);
            sealed.extend(wire.datagrams.pop().map(|(_, bytes)| bytes));
        });
        let received = median(&sealed, false, |bytes, wire| {
            hosts[1 - from as usize].from_tunnel(host_ref(from).tunnel, bytes, NOW, wire);
        });
        println!("{name:>16} {sent:>6} {received:>6}");
    }
}

/// Without the program's own pages.
fn resident_bytes() -> usize {
    let figures = std::fs::read_to_string("/proc/self/statm").unwrap();
    let pages = |field| figures.split(' ').nth(field).unwrap().parse::<usize>().unwrap();
    (pages(1) - pages(2)) * 4096
}

/// Run first, while the heap has nothing to reuse.
fn memory(vms: u32) {
    let (entries, files) = (tenant(vms, 30), files());
    let before = resident_bytes();
    let host = start(0, files, &entries);
    let bytes = resident_bytes() - before;
    println!(
        "{vms} ports: {} KiB, {} bytes a port with networks and hosts",
        bytes >> 10,
        bytes / vms as usize
    );
    drop(host);
}

/// Sends both hosts' datagrams to each other until there are none, and says how long that took.
fn rebind(hosts: &mut [Host; 2], port: Port, from: u64, now: Duration) -> Duration {
    let (mut entries, mut wire) = (Vec::new(), Wire { keep: true, ..Wire::default() });
    put_entry(&mut entries, vm(0).0.id, Some(&Object::Port(port)));
    let (kind, version) = (UpdateKind::Delta(Version(from)), Version(from + 1));
    let (frame, began) =
        (Update { tenant: TenantId(1), kind, version, entries: &entries }, Instant::now());
    hosts.iter_mut().for_each(|host| host.apply(&frame, now, &mut wire).unwrap());
    while !wire.datagrams.is_empty() {
        for (to, mut bytes) in std::mem::take(&mut wire.datagrams) {
            let at = u32::from(to == host_ref(1).tunnel);
            hosts[at as usize].from_tunnel(host_ref(1 - at).tunnel, &mut bytes, now, &mut wire);
        }
    }
    began.elapsed()
}

fn restart_and_move(vms: u32, flows: u32) {
    let (entries, own_files) = (tenant(vms, 30), files());
    let began = Instant::now();
    let mut host = start(0, own_files.clone(), &entries);
    println!("start with {vms} ports: {:.1?}", began.elapsed());
    // Answered flows, so that no quota is met.
    let (mut peer, mut wire) =
        (start(1, files(), &entries), Wire { keep: true, ..Wire::default() });
    introduce([(&mut host, 0), (&mut peer, 1)]);
    for flow in 0..flows {
        let (to, port) = (1 + HOSTS * (flow >> 14), (flow & 0x3fff) as u16 + 1);
        host.from_vm(vm(0).0, &mut datagram(0, to, (port, 80)), NOW, &mut wire);
        let (from, mut bytes) = wire.datagrams.pop().unwrap();
        peer.from_tunnel(from, &mut bytes, NOW, &mut wire);
        peer.from_vm(vm(to).0, &mut datagram(to, 0, (80, port)), NOW, &mut wire);
        host.from_tunnel(from, &mut wire.datagrams.pop().unwrap().1, NOW, &mut wire);
    }
    let began = Instant::now();
    let host = start(0, own_files, &entries);
    println!("restart with {vms} ports and {flows} flows: {:.1?}", began.elapsed());
    let mut hosts = [host, start(1, files(), &entries)];
    let binding = Some(Binding { host: host_ref(1), generation: Generation(2) });
    let copy = rebind(
        &mut hosts,
        Port { prepared: binding, detail: Some(Box::default()), ..vm_port(0) },
        1,
        Duration::from_secs(1),
    );
    let previous =
        PortDetail { previous: Vec::from_iter(vm_port(0).binding), ..PortDetail::default() };
    let moved = Port { binding, detail: Some(previous.into()), ..vm_port(0) };
    let frozen = rebind(&mut hosts, moved, 2, Duration::from_secs(1));
    assert_eq!(hosts[1].flows(vm(0).0, 0, NOW).total, flows as usize);
    println!(
        "move with {flows} flows, both hosts on one thread: copy {copy:.1?}, frozen {frozen:.1?}"
    );
}

/// The shapes of tenant that once made a lookup scan it: `size` other ports with 32 address pairs
/// each, `size` groups of one rule, and two routers that send eight prefixes around VM 1's address to each other.
fn hostile_tenant(size: u32) {
    let (mut entries, shared_mac) = (tenant(10, 10), Mac([2, 1, 0, 0, 0, 0]));
    for index in 0..size {
        let cidr = |pair| IpAddr::from(Ipv4Addr::from(11 << 24 | index << 5 | pair)).into();
        let address_pairs =
            (0..32).map(|pair| AddressPair { cidr: cidr(pair), mac: shared_mac }).collect();
        let port = Port { address_pairs, fixed_ips: Default::default(), ..vm_port(2) };
        put_entry(&mut entries, Id(2_000_000 + u64::from(index)), Some(&Object::Port(port)));
        let rule = Rule { group: Id(4_000_000 + u64::from(index)), ..Rule::default() };
        put_entry(&mut entries, Id(3_000_000 + u64::from(index)), Some(&Object::Rule(rule)));
    }
    let (address, mac) = station(0, 250);
    let interface = Port { router: Some(Id(5)), ..port_at(address, mac) };
    put_entry(&mut entries, Id(6), Some(&Object::Port(interface)));
    let (mut host, mut wire, mut version) = (start(0, files(), &entries), Wire::default(), 1);
    let mut apply = |host: &mut Host, edits: Vec<(u64, Option<Object>)>| {
        let mut entries = Vec::new();
        edits.iter().for_each(|(id, object)| put_entry(&mut entries, Id(*id), object.as_ref()));
        let (kind, began) = (UpdateKind::Delta(Version(version)), Instant::now());
        version += 1;
        let update =
            Update { tenant: TenantId(1), kind, version: Version(version), entries: &entries };
        host.apply(&update, NOW, &mut Wire::default()).unwrap();
        began.elapsed()
    };
    let segment = |to: Mac, port, is_syn| {
        let ((sender, source, own), server) = (vm(0), SocketAddrV4::new(vm(1).1, 80));
        let kind = if is_syn { Kind::tcp("S", 0, 0) } else { Kind::tcp("A", 1, 1) };
        (
            sender,
            ethernet_frame(
                own,
                to,
                &Packet::new(SocketAddrV4::new(source, port), server, kind).bytes(),
            ),
        )
    };
    let (sender, mut syn) = segment(station(0, 1).1, 1, true);
    host.from_vm(sender, &mut syn, NOW, &mut wire);

    let router = |next_hop| {
        let destination = |length| Ipv4Net::new(vm(1).1, length).unwrap().trunc().into();
        let route = |length| Route {
            destination: destination(length),
            nexthop: station(0, next_hop).0.into(),
        };
        Some(Object::Router(Router {
            up: true,
            routes: (25..=32).map(route).collect(),
            ..Router::default()
        }))
    };
    apply(&mut host, vec![(1, router(250)), (5, router(1))]);
    print!("{size:>6}");
    for (to, port, is_syn) in
        [(station(0, 1).1, 2, true), (station(0, 1).1, 1, false), (shared_mac, 3, true)]
    {
        let frames = vec![segment(to, port, is_syn).1; 21];
        print!(
            " {:>12}",
            median(&frames, false, |frame, wire| host.from_vm(sender, frame, NOW, wire))
        );
    }
    let deleted =
        apply(&mut host, (0..size).map(|index| (3_000_000 + u64::from(index), None)).collect());
    println!(" {:>12}", deleted.as_nanos() / u128::from(size));
}

/// What a host spends on each of 1,000 new ports of a large tenant. So many hosts take turns that
/// each finds its tables cold.
fn boot_storms(vms: u32) {
    let entries = tenant(vms, 30);
    let mut hosts = Vec::from_iter((0..100).map(|index| start(index, files(), &entries)));
    let storm = |nth: u32| {
        let mut entries = Vec::new();
        for index in (vms + nth * 1000..).take(1000) {
            let binding =
                Binding { host: host_ref(index * 1009 % HOSTS), generation: Generation(1) };
            let port = Object::Port(Port { binding: Some(binding), ..vm_port(index) });
            put_entry(&mut entries, vm(index).0.id, Some(&port));
        }
        let (kind, version) =
            (UpdateKind::Delta(Version(u64::from(nth) + 1)), Version(u64::from(nth) + 2));
        let (update, began) =
            (Update { tenant: TenantId(1), kind, version, entries: &entries }, Instant::now());
        hosts.iter_mut().for_each(|host| host.apply(&update, NOW, &mut Wire::default()).unwrap());
        began.elapsed().as_nanos() / 1000 / hosts.len() as u128
    };
    println!("ns a new port, in each storm: {:?}", Vec::from_iter((0..12).map(storm)));
}

fn main() {
    if has_argument("workers") {
        return workers::run();
    }
    if has_argument("storms") {
        return boot_storms(40_000);
    }
    memory(29_000);
    segments();
    println!("ns a packet     warm: first   next  first   cold: first  next  first");
    println!("   VMs  rules           out    out     in          out    out     in");
    for (vms, rules) in [(10, 10), (10, 1_000), (40_000, 10), (40_000, 1_000)] {
        packets(vms, rules);
    }
    if *IS_IPV6 || has_argument("packets") {
        return;
    }
    restart_and_move(40_000, 100_000);
    println!("ns in a hostile tenant");
    println!("  size   route loop  pinned flow   shared MAC  delete rule");
    [10, 9_900].into_iter().for_each(hostile_tenant);
}
