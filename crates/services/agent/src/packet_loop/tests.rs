//! The loop around a made-up role with one device.

use std::{fs::File, io, net::SocketAddr, os::fd::OwnedFd};

use clap::Parser;
use meshgate_datapath::{
    Arrival,
    overload::{Authenticated, Clue, Load, Way},
};
use meshgate_model::{HostId, ObjectRef, TenantId, Version};
use meshgate_wire::{
    admin::{Counters, Trace, TraceQuery},
    digest::Digests,
    offload::Framing,
    stream::Update,
    tunnel::{Header, Kind, PacketKey, Sealed},
};

use super::*;
use crate::{
    intake::{dispatch::Dispatcher, packet::Packet},
    lab::Rings,
    net::{Device, Losses, Tunnel},
    role::{Inspect, Origin, Uplink},
    worker::Freshness,
};

/// A packet of this one byte would open a connection.
const SYN: u8 = b'S';

/// Its first reads stand for those that find nothing, just before Linux has deleted a TAP.
struct Stub {
    device: Device,
    reads: u32,
    received: Vec<u8>,
    /// How long each packet takes at least.
    cost: Duration,
    /// How long a packet may wait.
    patience: Duration,
    is_starved: bool,
    losses: Losses,
    load: Load,
}

#[rustfmt::skip]
impl Role for Stub {
    const HAS_VMS: bool = false;

    fn edge(&mut self, _: Source, _: Duration) -> Option<Edge> { Some(Edge::Device(0, self.device.clone().into())) }
    fn on_device_failure(&mut self, _: usize, _: &io::Error, _: Duration) { self.reads += 1 }
    fn failure(&self) -> Option<&'static str> { (self.reads > 3).then_some("it is gone") }
    fn read_losses(&mut self) -> &mut Losses { &mut self.losses }
    fn receive(&mut self, _: Origin, bytes: &mut [u8], _: Arrival, _: &mut Uplink) { std::thread::sleep(self.cost); self.received.extend(&*bytes) }
    fn is_overdue(&self, arrival: Arrival, _: bool) -> bool { arrival.waited > self.patience }
    fn refuses_to_queue_new(&self, _: TenantId, _: Arrival) -> bool { self.is_starved }

    fn apply(&mut self, _: &Update<'_>, _: Duration, _: &mut Uplink) {}
    fn set_current(&mut self, _: bool) {}
    fn use_paths(&mut self) {}
    fn heard_relay(&mut self, _: Freshness, _: Duration) {}
    fn rings(&mut self) -> Option<&mut Rings> { None }
    fn owner(&self, _: &Origin, _: &[u8]) -> Option<ObjectRef> { None }
    fn sort(&self, _: &Origin, _: ObjectRef, bytes: &[u8]) -> (Way, Clue) { (Way::ToPort, if bytes == [SYN] { Clue::New(0) } else { Clue::NO_FLOW }) }
    fn authenticate(&mut self, _: SocketAddr, _: &mut [u8], _: Arrival, _: &mut Uplink) -> Option<Authenticated> { None }
    fn key_for(&mut self, _: &Sealed) -> Option<PacketKey> { None }
    fn accept_tail(&mut self, _: &Sealed, _: u16) -> bool { false }
    fn outputs(&self) -> u64 { 0 }
    fn load(&mut self) -> &mut Load { &mut self.load }
    fn note_lag(&mut self, _: Arrival) {}
    fn next_deadline(&self) -> Option<Duration> { None }
    fn on_timer(&mut self, _: Duration, _: &mut Uplink) {}
    fn flush(&mut self) {}
}

#[rustfmt::skip]
impl Inspect for Stub {
    fn id(&self) -> Option<HostId> { None }
    fn why_out_of_service(&self) -> Option<&'static str> { None }
    fn learn_revocations(&mut self, _: &[(TenantId, Version)]) {}

    fn raise_floors(&mut self, _: &[(TenantId, Version)]) {}
    fn versions(&self) -> Vec<(TenantId, Version)> { Vec::new() }
    fn has_unreadable_config(&self) -> bool { false }
    fn digests(&self) -> Vec<(TenantId, Digests)> { Vec::new() }
    fn counters(&mut self, _: Duration) -> Counters { unreachable!() }
    fn trace(&mut self, _: &TraceQuery, _: Duration) -> Trace { unreachable!() }
}

/// Ends the loop after so many turns, none of which sleeps.
struct Turns(u32);

impl ControlSide for Turns {
    fn mark_ready(&mut self, _: Source) {}

    fn before_packets<R: Role>(&mut self, _: &mut Worker<R>) -> anyhow::Result<()> {
        self.0 = self.0.checked_sub(1).context("it was not read again")?;
        Ok(())
    }

    fn end_turn<R: Role>(&mut self, _: &mut Worker<R>) {}

    fn timeout(&self) -> Option<Duration> {
        Some(Duration::ZERO)
    }
}

fn start() -> (Args, Poll, parking_lot::Mutex<Worker<Stub>>) {
    let flags = "agent --role host --name a --dir d --runtime-dir r --credentials c \
        --tunnel 127.0.0.1:0 --relays 127.0.0.1:1 --vm-listen 127.0.0.1:0";
    let (args, poll) = (Args::parse_from(flags.split_whitespace()), Poll::new().unwrap());
    // A pipe without a reader signals an error once, as such a TAP does.
    let (reader, writer) = io::pipe().unwrap();
    drop(reader);
    let device = Device::new(File::from(OwnedFd::from(writer)), Framing::Ethernet);
    device.watch(0, 0, std::slice::from_ref(poll.registry())).unwrap();
    let (tunnel, mut outbound) =
        Tunnel::open(&args, std::slice::from_ref(poll.registry())).unwrap();
    let worker = parking_lot::Mutex::new(Worker {
        role: Stub {
            device,
            reads: 0,
            received: Vec::new(),
            cost: Duration::ZERO,
            patience: MAX_WAIT,
            is_starved: false,
            losses: Losses::default(),
            load: Load::default(),
        },
        uplink: Uplink::new(tunnel, outbound.remove(0)),
        timekeeper: None,
    });
    (args, poll, worker)
}

#[test]
fn a_device_that_signals_an_error_once_is_read_until_it_has_failed() {
    let (args, poll, worker) = start();
    let Err(error) = PacketLoop::new(&args, poll, Access::new(&worker, None), Turns(100)).run();
    assert_eq!(error.to_string(), "it is gone");
}

#[test]
fn a_flooded_ports_overdue_packets_are_dropped_together_and_its_fresh_one_passes() {
    let (_, _, worker) = start();
    let (mut access, mut dispatcher) = (Access::new(&worker, None), Dispatcher::new(1));
    for is_fresh in (1..=10_000).map(|number| number == 10_000) {
        let came = if is_fresh { Duration::MAX } else { Duration::ZERO };
        dispatcher.take(Packet::new(Origin::Device(0), &mut [is_fresh.into()], came), &mut access);
        if dispatcher.queue().is_empty() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    while !dispatcher.queue().is_empty() {
        dispatcher.end_turn(&mut access, |_| ());
    }
    access.with(|Worker { role, .. }, _| {
        assert!(role.received.len() < 20 && role.received.ends_with(&[1]));
        assert_eq!(role.losses.overdue + role.received.len() as u64, 10_000);
    });
}

#[test]
fn a_starved_worker_queues_open_connections_packets_and_refuses_new_ones() {
    for is_starved in [false, true] {
        let (_, _, worker) = start();
        worker.lock().role.cost = Duration::from_millis(1);
        worker.lock().role.is_starved = is_starved;
        let (mut access, mut dispatcher) = (Access::new(&worker, None), Dispatcher::new(1));
        while dispatcher.queue().is_empty() {
            dispatcher.take(Packet::new(Origin::Device(0), &mut [0], Duration::MAX), &mut access);
        }
        for byte in [SYN, 1] {
            dispatcher
                .take(Packet::new(Origin::Device(0), &mut [byte], Duration::MAX), &mut access);
        }
        while !dispatcher.queue().is_empty() {
            dispatcher.end_turn(&mut access, |_| ());
        }
        access.with(|Worker { role, .. }, _| {
            assert_eq!([SYN, 1].map(|it| role.received.contains(&it)), [!is_starved, true]);
            assert_eq!(role.losses.overloaded, u64::from(is_starved));
        });
    }
}

#[test]
fn a_tenants_message_takes_its_turn_behind_a_queue_and_the_fleets_does_not() {
    let (_, _, worker) = start();
    worker.lock().role.cost = Duration::from_millis(1);
    let (mut access, mut dispatcher) = (Access::new(&worker, None), Dispatcher::new(1));
    while dispatcher.queue().is_empty() {
        dispatcher.take(Packet::new(Origin::Device(0), &mut [0], Duration::MAX), &mut access);
    }
    let kinds =
        [(Kind::State, TenantId(7)), (Kind::State, TenantId::FLEET), (Kind::Probe, TenantId(7))];
    let is_decided_at_once = kinds.map(|(kind, tenant)| {
        let header = Header { kind, tenant, ..Header::default() };
        let mut datagram = meshgate_testkit::seal(&header, HostId(1), false, &[]);
        let origin = Origin::Tunnel(([127, 0, 0, 1], 1).into());
        dispatcher.take_control(Packet::new(origin, &mut datagram, Duration::MAX), &mut access);
        access.with(|it, _| it.role.received.ends_with(&datagram))
    });
    assert_eq!(is_decided_at_once, [false, true, true]);
}

#[test]
fn a_costly_verdict_ends_its_turn_at_the_lock() {
    let (_, _, worker) = start();
    worker.lock().role.cost = Duration::from_millis(1);
    let (mut access, mut dispatcher) = (Access::new(&worker, None), Dispatcher::new(1));
    for _ in 0..100 {
        dispatcher.take(Packet::new(Origin::Device(0), &mut [0], Duration::MAX), &mut access);
    }
    let mut decided = || dispatcher.end_turn(&mut access, |it| it.role.received.len()).1;
    let before = decided();
    assert!(before < 100 && decided() <= before + 1);
}

#[test]
fn small_packets_for_one_port_leave_in_one_datagram_and_reach_the_role_as_they_were() {
    let (_, _, worker) = start();
    worker.lock().role.patience = Duration::MAX;
    let (mut access, mut intake) = (Access::new(&worker, None), Intake::new(1));
    // The last comes when the receiver's offer has lapsed.
    let frames = [(62, true), (52, true), (812, true), (60, true), (61, false)];
    let header = Header { sender: HostId(1), tenant: TenantId(7), ..Header::default() };
    let sealer = |has_offered| meshgate_testkit::sealer(&header, HostId(2), has_offered);
    let packets = frames.map(|(length, _)| {
        let mut packet = Vec::new();
        sealer(false).seal(&mut packet, |out| out.extend(vec![length as u8; length]));
        packet
    });
    let socket = access.outbound().socket(Source::Tunnel).try_clone().unwrap();
    for (length, has_offered) in frames {
        let (to, frame) = (socket.local_addr().unwrap(), vec![length as u8; length]);
        access.outbound().send_unsealed(to, sealer(has_offered), &frame);
    }
    access.outbound().flush();

    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert!(socket.peek(&mut [0; 2_000]).unwrap() >= packets[..3].concat().len());
    intake.read(Source::Tunnel, 10, &mut access);
    let (count, ()) = intake.end_turn(&mut access, |_| ());
    // A turn that has lost its core leaves packets in the queue.
    while intake.has_queue() {
        intake.end_turn(&mut access, |_| ());
    }
    let received = access.with(|it, _| it.role.received.clone());
    assert_eq!((count, received), (5, packets.concat()));
}
