//! What a host asks of its agent under a QoS limit.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use etherparse::PacketBuilder;
use meshgate_datapath::{Arrival, Delayed, DropReason, PhysicalNetwork, Sink};
use meshgate_model::{
    Direction, Floating, FloatingQos, Forward, Member, Object, ObjectRef, QosPolicy, RangeRequest,
    Version,
};
use meshgate_testkit::ethernet_frame;
use meshgate_wire::{
    offload::{Burst, Framing, Tail},
    stream::Want,
    tunnel::Outgoing,
};

use crate::{
    balancers::add_balancer,
    world::{Kind, MACHINE, PHYSICAL_NETWORK, Party, ROUTER, TCP, World, ip},
};

/// An agent that takes whole bursts, and counts their segments.
#[derive(Default)]
struct Agent {
    delayed: VecDeque<(Duration, Delayed, Vec<u8>, Tail)>,
    delivered: usize,
    last_frame: Vec<u8>,
}

impl Sink for Agent {
    fn deliver(&mut self, _: ObjectRef, frame: &[u8]) {
        self.delivered += 1;
        self.last_frame = frame.to_vec();
    }
    fn deliver_burst(&mut self, _: ObjectRef, burst: Burst) -> bool {
        self.delivered += 1 + usize::from(burst.tail().segments);
        true
    }
    fn delay(
        &mut self,
        it: Delayed,
        (frame, tail): (&[u8], Tail),
        until: Duration,
    ) -> Result<(), DropReason> {
        self.delayed.push_back((until, it, frame.to_vec(), tail));
        Ok(())
    }
    fn tunnel(&mut self, _: SocketAddr, _: Outgoing<'_>) {}
    fn want(&mut self, _: Want) {}
    fn ask_ranges(&mut self, _: RangeRequest) {}
    fn port_placed(&mut self, _: ObjectRef, _: Option<Version>) {}
}

impl Agent {
    fn resume(&mut self, world: &mut World, after: Duration) {
        world.now += after;
        while let Some((_, it, mut frame, tail)) = self.delayed.pop_front_if(|it| it.0 <= world.now)
        {
            let arrival = Arrival { tail, ..world.now.into() };
            world.hosts[0].host.as_mut().unwrap().resume(it, &mut frame, arrival, self);
        }
    }
}

/// Two VMs on one host. Returns the sender, whose way to the other takes 10 Mbit/s and sets DSCP 46.
fn limited(direction: Direction) -> (World, ObjectRef) {
    let mut world = World::new();
    let vms = ["10.0.0.5", "10.0.0.6"].map(|it| world.vm(0, it));
    world.edit(|cloud| {
        let mut policy = QosPolicy { dscp: Some(46), ..QosPolicy::default() };
        policy.limits_mut(direction).bits.rate = 10_000;
        let policy = cloud.add(0, Object::QosPolicy(policy));
        for vm in vms {
            cloud.detail(vm).qos_policy = Some(policy);
            cloud.port(vm).port_security = false;
        }
    });
    world.boot(vms[0]);
    (world, vms[0])
}

#[test]
fn a_burst_counts_once_whether_it_waits_or_not() {
    for direction in [Direction::Egress, Direction::Ingress] {
        let ((mut world, vm), mut agent, mut packet) =
            (limited(direction), Agent::default(), Vec::new());
        // Ten segments of 10,000 bits.
        let tcp = PacketBuilder::ipv4([10, 0, 0, 5], [10, 0, 0, 6], 64).tcp(1, 2, 0, 1).ack(1);
        tcp.write(&mut packet, &[0; 12_100]).unwrap();
        let virtio = [&[0, 1], [54, 1_210, 0, 0].map(u16::to_ne_bytes).as_flattened()].concat();
        let mut read = [virtio, world.frame(vm, &packet)].concat();
        let (burst, head, _) = Burst::from_device(&mut read, Framing::Ethernet).unwrap();
        for _ in 0..1_000 {
            let arrival = Arrival { tail: burst.tail(), ..world.now.into() };
            world.hosts[0].host.as_mut().unwrap().from_vm(
                vm,
                &mut head.to_vec(),
                arrival,
                &mut agent,
            );
            agent.resume(&mut world, Duration::from_millis(1));
        }
        // A second's worth, and a full bucket.
        assert!((1_010..=1_020).contains(&agent.delivered), "{direction:?}: {}", agent.delivered);
    }
}

#[test]
fn a_burst_from_a_wire_is_charged_whole_though_it_has_no_flow() {
    let (mut world, mut agent, mut packet) = (World::with_wire(), Agent::default(), Vec::new());
    let vm = world.open_vm_of(None, 0, "10.0.0.6");
    world.edit(|cloud| {
        let mut policy = QosPolicy::default();
        policy.limits_mut(Direction::Ingress).bits.rate = 10_000;
        cloud.detail(vm).qos_policy = Some(cloud.add(0, Object::QosPolicy(policy)));
    });
    // Ten segments of 10,000 bits every 2 ms: five times the limit, while their heads alone are half of it.
    let tcp = PacketBuilder::ipv4([10, 0, 0, 99], [10, 0, 0, 6], 64).tcp(1, 2, 0, 1).ack(1);
    tcp.write(&mut packet, &[0; 12_100]).unwrap();
    let virtio = [&[0, 1], [54, 1_210, 0, 0].map(u16::to_ne_bytes).as_flattened()].concat();
    let mut read = [virtio, ethernet_frame(MACHINE, world.mac(vm), &packet)].concat();
    let (burst, head, _) = Burst::from_device(&mut read, Framing::Ethernet).unwrap();
    for _ in 0..500 {
        let (host, wire) = (world.hosts[0].host.as_mut(), PhysicalNetwork::named(PHYSICAL_NETWORK));
        let arrival = Arrival { tail: burst.tail(), ..world.now.into() };
        host.unwrap().from_wire(wire, &mut head.to_vec(), arrival, &mut agent);
        agent.resume(&mut world, Duration::from_millis(2));
    }
    assert!((1_000..=1_030).contains(&agent.delivered), "{}", agent.delivered);
}

#[test]
fn a_frame_that_waits_does_not_pass_for_the_ports_next_guests() {
    for boots in [false, true] {
        let ((mut world, vm), mut agent) = (limited(Direction::Egress), Agent::default());
        let packet = world.packet(vm, "10.0.0.6:53", Kind::Udp).bytes();
        while agent.delayed.is_empty() {
            let mut frame = world.frame(vm, &packet);
            world.hosts[0].host.as_mut().unwrap().from_vm(vm, &mut frame, world.now, &mut agent);
        }
        if boots {
            world.boot(vm);
        }
        agent.delivered = 0;
        agent.resume(&mut world, Duration::from_millis(10));
        assert_eq!(agent.delivered, usize::from(!boots));
    }
}

#[test]
fn a_mark_replaces_the_guests_and_keeps_ecn_and_the_flow_label() {
    let ((mut world, vm), mut agent) = (limited(Direction::Egress), Agent::default());
    let packet = world.packet(vm, "10.0.0.6:53", Kind::Udp).bytes();
    let mut frame = [&world.frame(vm, &packet)[..12], &[0x86, 0xdd]].concat();
    PacketBuilder::ipv6([0xfd; 16], [0xfc; 16], 64).udp(1, 2).write(&mut frame, &[]).unwrap();
    let with_class = |class: u32| {
        [&frame[..14], &(0x600f_ffff | class << 20).to_be_bytes(), &frame[18..]].concat()
    };
    world.hosts[0].host.as_mut().unwrap().from_vm(vm, &mut with_class(0xff), world.now, &mut agent);
    assert_eq!(agent.last_frame, with_class(46 << 2 | 3));
}

#[test]
fn a_floating_ips_limit_or_else_its_routers_holds_wherever_it_leads() {
    let [own, forwarded, balanced] = ["198.19.0.1", "198.19.0.2", "198.19.0.3"];
    let cases = [own, forwarded, balanced].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (public, has_policy) in cases {
        let mut world = World::new();
        let [first, second] = ["10.0.0.5", "10.0.0.6"].map(|it| world.vm(0, it));
        world.edit(|cloud| {
            cloud.float(first, own);
            let address = cloud.address(second).into();
            let via = Floating { router: ROUTER, public: ip(forwarded).into(), private: address };
            let forward =
                Forward { via, protocol: 6, public_ports: (80, 80), private_ports: (81, 81) };
            cloud.detail(second).forwards.push(forward);
            cloud.detail(second).is_member = true;
            let (pool, port) = (add_balancer(cloud, balanced, false).2, Some(second.id));
            let member =
                Member { pool, address, protocol_port: 80, port, weight: 1, ..Member::default() };
            cloud.add(0, Object::Member(member));
        });
        let open = world.connect(Party::Outside, &format!("{public}:80"), TCP).unwrap();
        world.edit(|cloud| {
            let [of_router, policy] = [1, 2].map(|kpps| {
                let mut policy = QosPolicy::default();
                (policy.egress.packets.rate, policy.ingress.packets.rate) = (kpps, 3 * kpps);
                cloud.add(0, Object::QosPolicy(policy))
            });
            cloud.router(ROUTER).qos_policy = Some(of_router);
            let floating =
                FloatingQos { address: ip(public).into(), policy, unknown: <_>::default() };
            has_policy.then(|| cloud.add(0, Object::FloatingQos(floating)));
        });
        // No time passes, so a full bucket gets through, and one packet on credit.
        let sent = (0..100).filter(|_| world.server_speaks(&open)).count();
        let received = (0..100).filter(|_| world.client_speaks(&open)).count();
        assert_eq!((sent, received), if has_policy { (21, 61) } else { (11, 31) }, "{public}");
    }
}

#[test]
fn fragments_keep_their_order_under_an_ingress_limit() {
    let ((mut world, vm), mut agent) = (limited(Direction::Ingress), Agent::default());
    let vms = Vec::from_iter(world.cloud.runs_on.keys().copied());
    world.edit(|cloud| vms.iter().for_each(|&vm| cloud.port(vm).port_security = true));
    let mut packet = world.packet(vm, "10.0.0.6:53", Kind::Udp).with_data([7; 2_500]);
    packet.may_split = true;
    for (id, mut piece) in
        (0..10).flat_map(|id| packet.pieces(1_000).into_iter().map(move |it| (id, it)))
    {
        meshgate_wire::packet::Ip::parse_bare(&mut piece[..]).unwrap().set_identification(id);
        let mut frame = world.frame(vm, &piece);
        world.hosts[0].host.as_mut().unwrap().from_vm(vm, &mut frame, world.now, &mut agent);
    }
    assert!(agent.delayed.len() > 6 && agent.delayed.iter().is_sorted_by_key(|it| it.2[19]));
    assert_eq!(agent.delivered + agent.delayed.len(), 30);
    agent.resume(&mut world, Duration::from_millis(50));
    assert_eq!(agent.delivered, 30);
}

#[test]
fn a_frame_that_has_waited_through_a_pause_is_dropped() {
    for direction in [Direction::Egress, Direction::Ingress] {
        let ((mut world, vm), mut agent) = (limited(direction), Agent::default());
        let packet = world.packet(vm, "10.0.0.6:53", Kind::Udp).bytes();
        while agent.delayed.is_empty() {
            let mut frame = world.frame(vm, &packet);
            world.hosts[0].host.as_mut().unwrap().from_vm(vm, &mut frame, world.now, &mut agent);
        }
        let ((turn, it, mut frame, _), pause) =
            (agent.delayed.pop_front().unwrap(), Duration::from_secs(15));
        agent.delivered = 0;
        let arrival = Arrival::after(pause, turn + pause);
        world.hosts[0].host.as_mut().unwrap().resume(it, &mut frame, arrival, &mut agent);
        assert_eq!(agent.delivered, 0, "{direction:?}");
    }
}
