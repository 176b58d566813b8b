//! An address in a pair, and its floating IP, follow the guest that announces it.

use std::time::Duration;

use meshgate_datapath::{DropReason, services};
use meshgate_model::*;
use meshgate_testkit::ethernet_frame;
use meshgate_wire::packet::{Arp, ArpOperation, ETHERNET_BYTES};

use crate::{broadcast::network, forwarding::arp, world::*};

const VIP: &str = "10.0.0.100";
const PUBLIC: &str = "198.19.0.9";
const VIRTUAL_MAC: Mac = Mac([0, 0, 0x5e, 0, 1, 7]);

/// Two masters on hosts 0 and 1, a neighbour on host 2, and a VM of another network on host 3.
struct Cluster {
    world: World,
    masters: [ObjectRef; 2],
    neighbour: ObjectRef,
    routed: ObjectRef,
}

/// Gives an unbound port that address, and a floating IP.
pub fn reserve(world: &mut World, address: &str, public: &str) -> ObjectRef {
    world.edit(|cloud| {
        let (network, private) = (Cloud::network_of(ip(address)), ip(address).into());
        let floating = vec![Floating { router: ROUTER, public: ip(public).into(), private }];
        let port = Port {
            network,
            mac: Mac([6; 6]),
            fixed_ips: [FixedIp { subnet: Id(network.0 + 1), address: private }].into(),
            detail: Some(PortDetail { floating, ..PortDetail::default() }.into()),
            ..Port::default()
        };
        ObjectRef { tenant: TenantId(1), id: cloud.add(0, Object::Port(port)) }
    })
}

pub fn announce(world: &mut World, vm: ObjectRef, address: &str, mac: Mac) {
    let frame = services::arp_announcement(ip(address), mac);
    world.send_frame(world.cloud.runs_on[&vm], vm, frame.to_vec());
    world.settle();
}

/// The guest answers each ARP request for `address` that it has been given. Returns how many there were.
pub fn answer_arp(world: &mut World, vm: ObjectRef, address: &str, mac: Mac) -> usize {
    let read = |frame: &[u8]| Arp::parse(&frame[ETHERNET_BYTES..]).ok();
    let asks = |it: Arp| {
        it.operation == ArpOperation::Request
            && it.target_ip == ip(address)
            && it.sender_ip != it.target_ip
    };
    let requests =
        world.arrived.extract_if(.., |it| it.0 == vm.into() && read(&it.2).is_some_and(asks));
    let requests = Vec::from_iter(requests);
    for (_, host, frame) in &requests {
        world.send_frame(*host, vm, services::arp_reply(&read(frame).unwrap(), mac).to_vec());
    }
    world.settle();
    requests.len()
}

impl Cluster {
    fn new() -> Self {
        let (mut world, [a, b, neighbour]) = network([0, 1, 2]);
        let routed = world.vm(3, "10.0.1.5");
        reserve(&mut world, VIP, PUBLIC);
        for vm in [a, b] {
            let pairs = [world.cloud.read(vm).mac, VIRTUAL_MAC]
                .map(|mac| AddressPair { cidr: net("10.0.0.100/32"), mac });
            world.edit(|cloud| cloud.port(vm).address_pairs = pairs.into());
        }
        Self { world, masters: [a, b], neighbour, routed }
    }

    fn announce(&mut self, master: usize) {
        let mac = self.world.cloud.read(self.masters[master]).mac;
        announce(&mut self.world, self.masters[master], VIP, mac);
    }

    /// Time passes, while those masters have the address and answer for it.
    fn run(&mut self, millis: u64, masters: &[usize]) {
        for _ in 0..millis / 50 {
            self.world.wait(50);
            for vm in masters.iter().map(|&it| self.masters[it]) {
                let mac = self.world.cloud.read(vm).mac;
                answer_arp(&mut self.world, vm, VIP, mac);
            }
            self.world.arrived.clear();
        }
    }

    fn callee(&mut self, from: impl Into<Party>, address: &str) -> Option<Party> {
        let from = from.into();
        let syn = self.world.packet(from, &format!("{address}:80"), Kind::tcp("S", 1, 0));
        self.world.send(from, &syn).map(|it| it.0)
    }

    /// By the neighbour's ARP, by a router and from the outside.
    #[track_caller]
    fn assert_holder(&mut self, master: usize) {
        let vm = self.masters[master];
        let mac = self.world.cloud.read(vm).mac;
        assert_eq!(arp(&mut self.world, self.neighbour, VIP), Some(mac.0.into()), "ARP");
        assert_eq!(self.callee(self.routed, VIP), Some(vm.into()), "routed");
        assert_eq!(self.callee(Party::Outside, PUBLIC), Some(vm.into()), "from the outside");
    }

    fn saved(&self) -> [Option<u64>; 2] {
        self.masters.map(|vm| self.world.cloud.read(vm).claims.first().map(|it| it.number))
    }
}

#[test]
fn an_address_and_its_floating_ip_follow_an_announcement_at_once_without_the_store() {
    let mut it = Cluster::new();
    it.world.store_down = true;
    it.assert_holder(0);
    for master in [1, 0, 1] {
        it.world.arrived.clear();
        it.announce(master);
        let news = services::arp_announcement(ip(VIP), it.world.cloud.read(it.masters[master]).mac);
        let told =
            it.world.arrived.iter().filter(|arrival| arrival.2 == news).map(|arrival| arrival.0);
        assert_eq!(Vec::from_iter(told), [it.masters[1 - master].into(), it.neighbour.into()]);
        it.assert_holder(master);
    }
    it.run(30_000, &[1]);
    it.assert_holder(1);
    assert_eq!(it.saved(), [None; 2]);
    it.world.store_down = false;
    it.run(15_000, &[1]);
    assert_eq!(it.saved(), [Some(2), Some(3)]);
    it.assert_holder(1);
    it.world.assert_quiet();
}

#[test]
fn a_virtual_ip_leaves_by_its_floating_ip_whoever_holds_it() {
    let mut it = Cluster::new();
    for master in [1, 0] {
        it.announce(master);
        for protocol in [TCP, UDP] {
            let call = it.world.connect(Party::Outside, &format!("{PUBLIC}:80"), protocol);
            assert_eq!(call.unwrap().server, it.masters[master].into());
        }
        for vm in it.masters {
            let packet = Packet::new(
                format!("{VIP}:9").parse().unwrap(),
                SERVER.parse().unwrap(),
                Kind::Udp,
            );
            assert_eq!(*it.world.send(vm, &packet).unwrap().1.from.ip(), ip(PUBLIC));
        }
    }
}

#[test]
fn a_port_without_the_pair_claims_nothing() {
    let mut it = Cluster::new();
    it.announce(1);
    let (vm, mac) = (it.neighbour, it.world.cloud.read(it.neighbour).mac);
    announce(&mut it.world, vm, VIP, mac);
    assert_eq!(it.world.drops(DropReason::Spoofed), 1);
    it.assert_holder(1);

    // Its own host has yet to hear that the pair is gone.
    it.world.cut(0, true);
    it.world.edit(|cloud| cloud.port(it.masters[0]).address_pairs.clear());
    it.announce(0);
    it.assert_holder(1);
}

#[test]
fn no_pair_takes_the_address_of_a_bound_port_or_a_router() {
    let mut it = Cluster::new();
    let (vm, mac) = (it.masters[0], it.world.cloud.read(it.masters[0]).mac);
    it.world.edit(|cloud| {
        cloud.port(vm).address_pairs = vec![AddressPair { cidr: net("0.0.0.0/0"), mac }]
    });
    for (address, is_taken) in [("10.0.0.1", false), ("10.0.0.6", false), ("10.0.0.77", true)] {
        announce(&mut it.world, vm, address, mac);
        assert_eq!(
            arp(&mut it.world, it.neighbour, address).unwrap() == mac.0,
            is_taken,
            "{address}"
        );
    }
    assert_eq!(it.world.cloud.read(vm).claims.len(), 1);
}

#[test]
fn an_unsaved_claim_survives_the_restart_of_every_agent() {
    let mut it = Cluster::new();
    it.world.store_down = true;
    it.announce(1);
    it.world.network = Box::new(|datagram| (usize::from(datagram.is_data()), false));
    (0..HOSTS).for_each(|host| it.world.restart(host, Disk::Kept));
    it.world.gateways.iter_mut().for_each(|gateway| gateway.restart(it.world.now));
    it.assert_holder(1);
    it.world.store_down = false;
    it.run(1_500, &[1]);
    assert_eq!(it.saved(), [None, Some(1)]);
}

#[test]
fn a_claim_whose_first_messages_are_lost_arrives_within_60_ms() {
    let mut it = Cluster::new();
    it.world.store_down = true;
    it.world.network = Box::new(|_| (0, false));
    it.announce(1);
    it.world.network = Box::new(|_| (1, false));
    it.world.wait(60);
    it.assert_holder(1);
}

#[test]
fn an_unsaved_claim_moves_with_its_guest() {
    let mut it = Cluster::new();
    let vm = it.masters[1];
    it.world.edit(|cloud| cloud.prepare(vm, 2));
    it.world.store_down = true;
    it.announce(1);
    it.world.wait(10);
    it.world.move_to(vm, 2);
    it.world.hosts[1].kill();
    it.world.gateways[1].reboot(it.world.now);
    it.run(1_500, &[1]);
    it.assert_holder(1);
    it.world.store_down = false;
    it.run(1_500, &[1]);
    assert_eq!(it.saved(), [None, Some(1)]);
}

#[test]
fn a_claim_that_the_store_has_lost_is_saved_again() {
    let mut it = Cluster::new();
    it.announce(1);
    it.run(20_000, &[1]);
    it.world.edit(|cloud| cloud.port(it.masters[1]).claims.clear());
    it.assert_holder(1);
    assert_eq!(it.saved(), [None, Some(1)]);
}

#[test]
fn a_claim_that_is_neither_saved_nor_repeated_is_undone() {
    let mut it = Cluster::new();
    it.world.cut(1, true);
    it.announce(1);
    it.world.hosts[1].kill();
    for _ in 0..13 {
        it.run(1_000, &[]);
        it.world.gateways[1].gateway.confirm_config(Default::default(), it.world.now);
    }
    it.assert_holder(0);
}

#[test]
fn a_virtual_mac_follows_the_claim_also_as_a_next_hop() {
    let mut it = Cluster::new();
    for vm in it.masters {
        it.world.edit(|cloud| cloud.allow_pair(vm, "192.0.2.0/24"));
    }
    for vm in [1, 0, 1].map(|master| it.masters[master]) {
        announce(&mut it.world, vm, VIP, VIRTUAL_MAC);
        assert_eq!(arp(&mut it.world, it.neighbour, VIP), Some(VIRTUAL_MAC.0.into()));
        for to in ["10.0.0.100:9", "192.0.2.1:9"] {
            let packet = it.world.packet(it.neighbour, to, Kind::Udp).bytes();
            let frame = ethernet_frame(it.world.cloud.read(it.neighbour).mac, VIRTUAL_MAC, &packet);
            it.world.arrived.clear();
            it.world.send_frame(2, it.neighbour, frame);
            assert_eq!(it.world.arrival().unwrap().0, vm.into(), "{to}");
        }
    }
}

#[test]
fn two_masters_stop_moving_the_address_and_the_survivor_gets_it() {
    for survivor in [0, 1] {
        let mut it = Cluster::new();
        let mut moves = Vec::new();
        for round in 0..600 {
            it.announce(round % 2);
            it.run(100, &[0, 1]);
            moves.push(it.world.count("addresses_claimed"));
        }
        assert_eq!((moves[20], moves[599]), (16, 16));
        it.run(1_100, &[survivor]);
        it.assert_holder(survivor);
    }
}

#[test]
fn masters_that_cannot_reach_each_other_leave_the_address_with_the_last_announcer() {
    let mut it = Cluster::new();
    it.world.network = Box::new(|datagram| (usize::from(datagram.from + datagram.to != 1), false));
    [0, 1].into_iter().for_each(|master| it.announce(master));
    it.run(600_000, &[0, 1]);
    assert_eq!(it.world.count("addresses_claimed"), 2);
    it.assert_holder(1);
}

/// Linux does so with `accept_local`, which keepalived sets for a virtual MAC.
#[test]
fn an_old_masters_reply_to_an_announcement_claims_nothing() {
    let mut it = Cluster::new();
    [0, 1].into_iter().for_each(|master| it.announce(master));
    let [old, new] = it.masters.map(|vm| it.world.cloud.read(vm).mac);
    let heard = Arp::parse(&services::arp_announcement(ip(VIP), new)[ETHERNET_BYTES..]).unwrap();
    it.world.send_frame(0, it.masters[0], services::arp_reply(&heard, old).to_vec());
    it.run(3_000, &[0, 1]);
    it.assert_holder(1);
}

#[test]
fn a_holder_whose_agent_is_down_keeps_the_address_from_an_old_master_that_still_has_it() {
    let mut it = Cluster::new();
    [0, 1].into_iter().for_each(|master| it.announce(master));
    it.world.hosts[1].kill();
    it.run(5_000, &[0]);
    assert_eq!(it.callee(it.routed, VIP), None);
    it.world.restart(1, Disk::Kept);
    it.run(3_000, &[0, 1]);
    it.assert_holder(1);
}

#[test]
fn a_holder_whose_guest_was_paused_gets_the_address_back_from_an_old_master() {
    for restarts in [false, true] {
        let mut it = Cluster::new();
        [0, 1].into_iter().for_each(|master| it.announce(master));
        it.run(30_000, &[0]);
        it.assert_holder(0);
        (0..HOSTS).filter(|_| restarts).for_each(|host| it.world.restart(host, Disk::Kept));
        it.run(30_000, &[0]);
        it.run(300, &[0, 1]);
        it.assert_holder(1);
    }
}

#[test]
fn an_outranked_master_that_was_paused_gets_the_address_once_the_holder_gives_it_up() {
    let mut it = Cluster::new();
    [0, 1].into_iter().for_each(|master| it.announce(master));
    it.run(1_000, &[0, 1]);
    it.run(30_000, &[1]);
    it.world.send_rarp(it.masters[0]);
    it.run(1_500, &[0]);
    it.assert_holder(0);
}

#[test]
fn a_holder_that_goes_on_announcing_writes_to_the_store_once_a_minute() {
    let mut it = Cluster::new();
    let mut saved = Vec::new();
    for _ in 0..200 {
        it.announce(1);
        it.run(3_000, &[1]);
        saved.push(it.saved()[1]);
    }
    saved.dedup();
    assert!(saved.len() <= 4 + 10, "{saved:?}");
    it.run(61_000, &[1]);
    assert_eq!(it.saved()[1], Some(200));
    it.world.assert_quiet();
}

#[test]
fn an_announcement_outranks_a_holders_renewals_without_a_clock() {
    for pause in [0, 2_000, 30_000] {
        let mut it = Cluster::new();
        (0..5).for_each(|_| it.announce(1));
        it.run(pause, &[1]);
        it.announce(0);
        it.run(3_000, &[0, 1]);
        it.assert_holder(0);
    }
}

#[test]
fn a_master_whose_agent_was_down_gets_the_address_back_without_announcing_it() {
    for store_down in [false, true] {
        let mut it = Cluster::new();
        it.announce(0);
        it.world.store_down = store_down;
        it.world.hosts[0].kill();
        it.announce(1);
        it.run(3_000, &[1]);
        it.world.restart(0, Disk::Kept);
        it.run(2_500, &[0]);
        it.assert_holder(0);
    }
}

#[test]
fn a_master_whose_only_announcement_no_agent_heard_gets_the_address() {
    for earlier in [Some(0), None] {
        let mut it = Cluster::new();
        earlier.into_iter().for_each(|master| it.announce(master));
        it.world.hosts[1].kill();
        it.run(2_000, earlier.as_slice());
        it.world.restart(1, Disk::Kept);
        it.run(2_500, &[1]);
        it.assert_holder(1);
    }
}

#[test]
fn an_announcement_outranks_a_dead_hosts_claim_that_its_own_host_missed() {
    let mut it = Cluster::new();
    it.announce(0);
    it.world.store_down = true;
    it.world.hosts[0].kill();
    it.announce(1);
    [1, 2, 3].into_iter().for_each(|host| it.world.hosts[host].kill());
    it.world.hosts[0].clock_origin = Some(Duration::from_secs(1_800_000_000));
    it.world.restart(0, Disk::Kept);
    it.announce(0);
    it.run(2_500, &[0]);
    assert_eq!(it.callee(Party::Outside, PUBLIC), Some(it.masters[0].into()));
}

/// Only the others hear the rival's claim, and then miss the holder's announcement.
#[test]
fn an_announcement_reaches_agents_that_were_cut_off_with_a_lost_rivals_claim() {
    for (store_down, cut_ms) in [(false, 2_000), (true, 2_000), (true, 60_000)] {
        let mut it = Cluster::new();
        it.world.hosts[0].clock_origin = Some(Duration::from_secs(1_800_000_000));
        it.world.restart(0, Disk::Kept);
        it.announce(0);
        it.run(2_000, &[0]);
        it.world.store_down = true;
        it.world.network = Box::new(|datagram| (usize::from(datagram.to != 0), false));
        it.announce(1);
        it.world.hosts[1].kill();
        it.world.store_down = store_down;
        it.world.network = Box::new(|_| (0, false));
        it.announce(0);
        it.run(cut_ms, &[0]);
        it.world.network = Box::new(|_| (1, false));
        it.run(1_100, &[0]);
        it.assert_holder(0);
    }
}

#[test]
fn a_master_whose_announcement_was_lost_gets_the_address_from_a_forgotten_claim() {
    let mut it = Cluster::new();
    it.announce(0);
    it.world.hosts[0].kill();
    it.world.store_down = true;
    it.announce(1);
    it.world.restart(1, Disk::Blank);
    it.world.store_down = false;
    it.world.restart(0, Disk::Kept);
    it.run(2_500, &[0]);
    it.assert_holder(0);
}

/// Simulator seed 6000004301873. When the rival's host comes back, it knows of no claim, and that port has the oldest pair.
#[test]
fn a_forgotten_claim_is_withdrawn_although_its_host_hears_of_the_master_late() {
    let mut it = Cluster::new();
    it.world.store_down = true;
    it.announce(1);
    it.world.network = Box::new(|datagram| (usize::from(datagram.to != 1), false));
    it.announce(0);
    it.world.restart(0, Disk::Blank);
    it.world.store_down = false;
    it.run(1_500, &[1]);
    it.world.network = Box::new(|_| (1, false));
    it.run(1_000, &[1]);
    it.assert_holder(1);
}

#[test]
fn a_master_whose_host_has_forgotten_its_claim_keeps_the_address() {
    let mut it = Cluster::new();
    it.announce(0);
    it.world.hosts[0].kill();
    it.world.store_down = true;
    it.announce(1);
    it.world.restart(1, Disk::Blank);
    it.world.store_down = false;
    it.run(2_500, &[1]);
    assert_eq!(it.callee(it.routed, VIP), Some(it.masters[1].into()));
    it.world.restart(0, Disk::Kept);
    it.run(2_500, &[1]);
    it.assert_holder(1);
}

#[test]
fn a_master_without_an_exact_pair_gets_the_address_although_no_agent_heard_it() {
    for port_security in [true, false] {
        let mut it = Cluster::new();
        it.world.edit(|cloud| {
            let port = cloud.port(it.masters[1]);
            let wide = AddressPair { cidr: net("0.0.0.0/0"), mac: port.mac };
            port.address_pairs = Vec::from_iter(port_security.then_some(wide));
            port.port_security = port_security;
        });
        it.announce(0);
        it.world.hosts[1].kill();
        it.run(2_000, &[0]);
        it.world.restart(1, Disk::Kept);
        it.run(2_500, &[0, 1]);
        it.assert_holder(0);
        it.run(2_500, &[1]);
        assert_eq!(it.callee(it.routed, VIP), Some(it.masters[1].into()));
    }
}

#[test]
fn an_address_falls_back_to_the_last_master_when_its_holder_is_deleted() {
    let mut it = Cluster::new();
    [1, 0].into_iter().for_each(|master| it.announce(master));
    it.world.edit(|cloud| cloud.delete(it.masters[0].id));
    it.assert_holder(1);
}

#[test]
fn a_forwarded_port_of_an_unbound_port_follows_its_address() {
    let mut it = Cluster::new();
    let owner = ObjectRef { id: Id(it.world.cloud.last_id), ..it.neighbour };
    it.world.edit(|cloud| {
        let via = cloud.detail(owner).floating.remove(0);
        cloud.detail(owner).forwards.push(Forward {
            via,
            protocol: 6,
            public_ports: (80, 80),
            private_ports: (8080, 8080),
        });
    });
    it.announce(1);
    let call = it.world.connect(Party::Outside, &format!("{PUBLIC}:80"), TCP).unwrap();
    assert_eq!((call.server, call.response.from.port()), (it.masters[1].into(), 8080));
}

#[test]
fn a_guest_whose_announcement_was_refused_is_asked_once_the_config_allows_it() {
    for lacks_pair in [true, false] {
        let mut cluster = Cluster::new();
        cluster.announce(0);
        cluster.run(3_000, &[0]);
        let new = cluster.masters[1];
        let pairs = cluster.world.cloud.read(new).address_pairs.clone();
        let allow = |world: &mut World, is_allowed: bool| match lacks_pair {
            true => world.edit(|cloud| {
                cloud.port(new).address_pairs = if is_allowed { pairs.clone() } else { Vec::new() }
            }),
            false => world.edit_network(|it| it.up = is_allowed),
        };
        allow(&mut cluster.world, false);
        cluster.announce(1);
        cluster.run(3_000, &[1]);
        allow(&mut cluster.world, true);
        cluster.run(2_000, &[1]);
        assert_eq!(cluster.world.ask(cluster.neighbour, VIP), Some(cluster.world.mac(new)));
    }
}

#[test]
fn a_public_ipv6_address_that_no_config_names_is_claimed_by_its_announcement() {
    let mut world = World::dual_stack();
    world.edit_subnet(World::IPV6_SUBNET, |it| it.is_routed = true);
    let [gateway, address] = ["10.0.0.1", VIP].map(|it| meshgate_testkit::ipv6_for(ip(it)));
    world.edit(|cloud| {
        let id = cloud.attach(0, ROUTER, "10.0.0.2");
        let ip = FixedIp { subnet: World::IPV6_SUBNET, address: gateway };
        cloud.port(ObjectRef { tenant: TenantId(1), id }).fixed_ips = [ip].into();
    });
    let vm = world.open_vm_of(BLUE, 0, "10.0.0.5");
    let owner = (world.mac(vm), address.to_string().parse().unwrap());
    world.emit(vm, &services::ndp::advertisement(owner, services::ndp::ALL_NODES, false));
    let frame =
        udp_frame((MACHINE, MACHINE), "[2001:db9::1]:9", &format!("[{address}]:9"), b"call");
    world.inject(Party::Outside, &frame[ETHERNET_BYTES..]);
    world.settle();
    assert!(world.frames_at(vm).any(|it| it.ends_with(b"call")));
}

#[test]
fn an_old_master_stands_in_for_a_holder_whose_host_answers_nobody() {
    let mut it = Cluster::new();
    [0, 1].into_iter().for_each(|master| it.announce(master));
    it.run(20_000, &[0, 1]);
    it.world.hosts[1].kill();
    it.run(15_000, &[0]);
    it.assert_holder(0);
    it.world.restart(1, Disk::Kept);
    it.run(3_000, &[0, 1]);
    it.assert_holder(1);
}

#[test]
fn without_gateways_another_host_tells_a_dead_holder_from_a_cut() {
    let mut it = Cluster::new();
    let is_gateway = |it: &Object| matches!(it, Object::Host(it) if it.role == HostRole::Gateway);
    it.world.edit(|cloud| cloud.objects(TenantId::FLEET).retain(|_, it| !is_gateway(it)));
    it.world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
    [0, 1].into_iter().for_each(|master| it.announce(master));
    it.run(60_000, &[0, 1]);
    assert_eq!(it.world.count("addresses_claimed"), 2);
    it.world.hosts[1].kill();
    it.run(15_000, &[0]);
    assert_eq!(it.callee(it.routed, VIP), Some(it.masters[0].into()));
}

#[test]
fn one_witness_that_hears_the_holder_outweighs_those_that_do_not() {
    for has_gateways in [false, true] {
        let mut it = Cluster::new();
        let is_host = |it: &Object| !matches!(it, Object::Host(it) if it.role == HostRole::Gateway);
        it.world.edit(|cloud| {
            cloud.objects(TenantId::FLEET).retain(|_, it| has_gateways || is_host(it))
        });
        [0, 1].into_iter().for_each(|master| it.announce(master));
        let is_cut = |a, b| a == 1 && [0, 2, HOSTS].contains(&b);
        it.world.network = Box::new(move |it| {
            (usize::from(!is_cut(it.from, it.to) && !is_cut(it.to, it.from)), false)
        });
        it.run(60_000, &[0, 1]);
        assert_eq!(it.world.count("addresses_claimed"), 2, "{has_gateways}");
    }
}

#[test]
fn the_next_vm_of_a_virtual_ips_floating_ip_gets_no_answer_to_the_holder() {
    let mut world = World::new();
    let (holder, next) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| cloud.allow_pair(holder, "10.0.0.100/32"));
    let (owner, mac) = (reserve(&mut world, VIP, PUBLIC), world.mac(holder));
    announce(&mut world, holder, VIP, mac);
    world.arrived.clear();
    let mut call = world.packet(holder, SERVER, Kind::Udp);
    call.from.set_ip(ip(VIP));
    let answer = world.send(holder, &call).unwrap().1.reply(Kind::Udp);
    assert_eq!(*answer.to.ip(), ip(PUBLIC));
    world.edit(|cloud| {
        cloud.detail(owner).floating.clear();
        cloud.float(next, PUBLIC);
    });
    assert_eq!(world.send(Party::Outside, &answer), None);
    assert!(world.connect(next, SERVER, UDP).is_some_and(|it| world.works(&it)));
}
