//! Reads one worker's sockets, rings and devices, and works out how long each packet has waited there.

mod batch;
pub mod dispatch;
pub mod packet;
mod tunnel;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use meshgate_datapath::{
    Prefetch,
    overload::{Leftovers, MAX_WAIT, Way},
};
use meshgate_sys::{
    Frames,
    udp::{Inbox, Received},
};
use meshgate_wire::offload::{
    Burst, expand, expand_bare, finish_single, is_big, is_single, restore_tag, split_big,
};

use self::{
    dispatch::Dispatcher,
    packet::{Kept, Packet, Packets, Pieces, longer_if_overdue},
};
use crate::{
    access::Access,
    cache::Cache,
    clock,
    net::{Buffers, Device, Sample, Source, unshare},
    role::{Edge, Origin, Role},
    worker::Worker,
};

/// How many datagrams one batch takes from the rings. It is as many as from a socket.
const RING_BATCH: usize = 16;

/// The most that a turn takes from one VM's device. The rest delays nobody there, and reading it would.
const VM_PACKETS: usize = 128;

/// That is more small packets than a turn serves, so that a VM's answers keep up with what it is sent.
const VM_QUEUED_BYTES: usize = 32 << 10;

/// Long enough to empty a TAP's queue of packets that are only dropped.
const FLUSH_TIME: Duration = Duration::from_millis(5);

/// A device that is not read for this long has paused.
const PAUSE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Intake {
    inbox: Inbox,
    frames: Frames,
    /// Space for one datagram from a ring, or one piece of a device's frame.
    scratch: Vec<u8>,
    /// Space for a device's frame with its VLAN tag.
    tagged: Vec<u8>,
    /// How long the worker has just been stalled for, and until when that is held against a device's frames.
    stall: Option<(Duration, Duration)>,
    /// When this turn began. A stall can come after that too.
    turn_began: Duration,
    /// For how long before that no device was read.
    unread_for: Duration,
    /// And for how long before that the device in hand was left unemptied through stalls.
    left_for: Duration,
    /// By their numbers. They spare it a turn at the lock before each read.
    devices: BTreeMap<usize, KnownDevice>,
    dispatcher: Dispatcher,
}

#[derive(Default)]
struct KnownDevice {
    device: Weak<Device>,
    /// How often it has been read since it last paused, and when last.
    reads: usize,
    read_at: Duration,
}

impl Intake {
    pub fn new(workers: usize) -> Self {
        Self { dispatcher: Dispatcher::new(workers), ..Self::default() }
    }

    /// A TAP's or TUN's file has no timestamps. So after the worker has been stalled for too long, all
    /// that is in one is taken to have waited throughout.
    pub fn note_stall(&mut self, length: Duration, now: Duration) {
        (self.turn_began, self.unread_for) = (now, length);
        self.stall = match length > MAX_WAIT {
            true => Some((length, now + FLUSH_TIME)),
            false => self.stall.filter(|&(_, until)| now < until),
        };
    }

    /// Takes about `packets` from a source at most, and returns whether more may be waiting.
    pub fn read<R: Role>(
        &mut self,
        source: Source,
        packets: usize,
        access: &mut Access<R>,
    ) -> bool {
        let end = self.dispatcher.count + packets;
        while self.dispatcher.count < end && !self.is_held_back(source, access) {
            if !self.read_batch(source, access) {
                return false;
            }
        }
        true
    }

    /// The same for a source whose packets may have no timestamps.
    pub fn read_edge<R: Role>(
        &mut self,
        source: Source,
        leftovers: &mut Leftovers,
        packets: usize,
        access: &mut Access<R>,
    ) -> bool {
        let before = self.dispatcher.count;
        self.left_for = leftovers.stalled_for();
        let is_vms_own = R::HAS_VMS && matches!(source, Source::Device(_));
        let packets = if is_vms_own { packets.min(VM_PACKETS) } else { packets };
        let has_more = self.read(source, packets, access);
        leftovers.note_turn(self.unread_for, self.dispatcher.count - before);
        has_more
    }

    /// Takes about so many of the packets whose turn under a QoS limit has come.
    #[inline(never)]
    pub fn resume_delayed<R: Role>(&mut self, packets: usize, access: &mut Access<R>) {
        let (end, now) = (self.dispatcher.count + packets, access.now);
        while self.dispatcher.count < end
            && let Some(mut frame) = access.outbound().delayed.pop_due(now)
        {
            let kept = Kept::delayed(frame.delayed, frame.turn, frame.burst);
            kept.as_packet(&mut frame.bytes, |packet| self.dispatcher.take(packet, access));
        }
    }

    /// A VM's device is not read while enough of its own packets are queued. What is left there delays no
    /// other VM, and overflows at no cost to the agent.
    fn is_held_back<R: Role>(&self, source: Source, access: &mut Access<R>) -> bool {
        let Source::Device(number) = source else { return false };
        let mut port = || access.with(|it, _| it.role.owner(&Origin::Device(number), &[]));
        let is_full =
            |port| self.dispatcher.queue().bytes_of(port, Way::FromPort) >= VM_QUEUED_BYTES;
        R::HAS_VMS && self.has_queue() && port().is_some_and(is_full)
    }

    /// See [`Dispatcher::end_turn`].
    #[inline]
    pub fn end_turn<R: Role, T>(
        &mut self,
        access: &mut Access<R>,
        last_job: impl FnOnce(&mut Worker<R>) -> T,
    ) -> (usize, T) {
        self.dispatcher.end_turn(access, last_job)
    }

    /// How many the agent has in use.
    pub fn set_workers(&mut self, count: usize) {
        self.dispatcher.set_workers(count);
    }

    /// Some of the packets since the last call.
    pub fn take_samples(&mut self) -> Vec<Sample> {
        self.dispatcher.take_samples()
    }

    pub fn prefetch(&self) {
        self.inbox.prefetch();
        Cache.fetch(self.scratch.as_slice());
    }

    pub fn has_queue(&self) -> bool {
        !self.dispatcher.queue().is_empty()
    }

    fn read_batch<R: Role>(&mut self, source: Source, access: &mut Access<R>) -> bool {
        let now = access.tick();
        match source {
            Source::Tunnel | Source::ControlSocket => {
                let has_more = self.inbox.fill_from(access.outbound().socket(source));
                let packets = self.inbox.drain().flat_map(unshare);
                tunnel::take_all(packets, (source, now), &mut self.dispatcher, access);
                has_more
            }
            Source::RingDoorbell => [clock::slewed(); RING_BATCH].into_iter().all(|slewed| {
                let datagram = &mut self.scratch;
                let next = access.with(|it, _| it.role.rings()?.receive(datagram, slewed));
                let Some((from, waited)) = next else { return false };
                let came = now.saturating_sub(waited);
                self.dispatcher.take(Packet::new(Origin::Guests(from), datagram, came), access);
                true
            }),
            _ => match self.edge(source, access) {
                None => false,
                Some(Edge::Device(_, device)) if device.worker() != access.worker => false,
                Some(Edge::Device(number, device)) => self.read_device(number, &device, access),
                Some(Edge::Socket(socket)) => {
                    let has_more = self.inbox.fill_from(&socket);
                    for Received { from, bytes, waited, .. } in self.inbox.drain() {
                        let came = now.saturating_sub(waited);
                        self.dispatcher
                            .take(Packet::new(Origin::Guests(from), bytes, came), access);
                    }
                    has_more
                }
            },
        }
    }

    fn edge<R: Role>(&mut self, source: Source, access: &mut Access<R>) -> Option<Edge> {
        if let Source::Device(number) = source
            && let Some(device) = self.devices.get(&number).and_then(|it| it.device.upgrade())
        {
            return Some(Edge::Device(number, device));
        }
        // The event may be the end of a guest whose last frames are in the batch.
        self.dispatcher.decide_batch(access);
        let edge = access.with(|it, turn| it.role.edge(source, turn.now));
        self.devices
            .retain(|&number, it| source == Source::Device(number) || it.device.strong_count() > 0);
        if let Some(Edge::Device(number, device)) = &edge {
            self.devices.entry(*number).or_default().device = Arc::downgrade(device);
        }
        edge
    }

    #[inline(never)]
    fn read_device<R: Role>(
        &mut self,
        number: usize,
        device: &Device,
        access: &mut Access<R>,
    ) -> bool {
        let (began, known) = (access.now, self.devices.entry(number).or_default());
        if began > std::mem::replace(&mut known.read_at, began) + PAUSE {
            known.reads = 0;
        }
        let mut buffers = Buffers { inbox: &mut self.inbox, frames: &mut self.frames };
        let reading = match device.read(&mut buffers, &mut known.reads) {
            Ok(reading) => reading,
            Err(error) => {
                self.dispatcher.decide_batch(access);
                access.with(|it, _| it.role.on_device_failure(number, &error, began));
                return false;
            }
        };
        let guess = (!device.has_timestamps).then(|| self.guess_arrival(access.tick()));
        let (origin, mut malformed) = (Origin::Device(number), reading.inexpressible);
        let mut buffers = Buffers { inbox: &mut self.inbox, frames: &mut self.frames };
        let (mut frames, mut singles) = (buffers.drain().peekable(), Packets::new());
        while let Some(Received { bytes, waited, tag, .. }) = frames.next() {
            let is_bare = reading.ends_bare && frames.peek().is_none();
            let (came, doubt) = guess.unwrap_or((began.saturating_sub(waited), Duration::ZERO));
            if !is_bare && tag.is_none() && is_single(bytes) {
                match finish_single(bytes) {
                    Ok(frame) => singles.push(Packet { doubt, ..Packet::new(origin, frame, came) }),
                    Err(_) => malformed += 1,
                }
                continue;
            }
            self.dispatcher.take_all(&mut singles, access);
            tag.into_iter().for_each(|tag| restore_tag(bytes, !is_bare, tag, &mut self.tagged));
            let bytes = if tag.is_some() { &mut self.tagged[..] } else { bytes };
            let mut take = |bytes: &mut [u8], tail: Option<(&Burst, &[&[u8]])>| {
                let packet = Packet { doubt, tail, ..Packet::new(origin, bytes, came) };
                self.dispatcher.take(packet, access);
            };
            let mut cut_up = |read: &mut [u8]| {
                if is_bare {
                    expand_bare(read, device.offers_ufo, &mut self.scratch, |it| take(it, None))
                } else if let Some((burst, head, data)) = Burst::from_device(read, device.framing) {
                    take(head, Some((&burst, &Pieces::from_iter(data.chunks(burst.step())))));
                    Ok(())
                } else {
                    expand(read, device.framing, &mut self.scratch, |it| take(it, None))
                }
            };
            let cut = match !is_bare && is_big(bytes) {
                true => split_big(bytes, device.framing, |it| {
                    malformed += u64::from(cut_up(it).is_err())
                }),
                false => cut_up(bytes),
            };
            malformed += u64::from(cut.is_err());
        }
        self.dispatcher.take_all(&mut singles, access);
        // A flood of those must not keep the worker at this device.
        self.dispatcher.count += malformed as usize;
        if malformed + reading.overflows > 0 {
            access.with(|it, _| {
                it.role.read_losses().malformed += malformed;
                it.role.read_losses().queue_full += reading.overflows;
            });
        }
        reading.has_more
    }

    /// When a frame without a timestamp came, and how much earlier that may have been.
    fn guess_arrival(&self, now: Duration) -> (Duration, Duration) {
        let doubt = self.left_for + self.unread_for;
        let stall = self.stall.map_or(Duration::ZERO, |(length, _)| length);
        let waited = longer_if_overdue(now.saturating_sub(self.turn_began), doubt);
        (now.saturating_sub(waited.max(stall)), doubt)
    }
}
