//! Gives the packets that a worker has read to the datapath.
//!
//! Each goes straight there while there are few, or while they are all one tenant's and wait only briefly.
//! Otherwise they are moved to a [`FairQueue`] as fast as they can be read, which is several times as fast as they
//! can be forwarded. So the kernel's queues, which tenants share, stay short, and a flood is dropped from its own.

use std::{mem, time::Duration};

use meshgate_datapath::{
    Arrival,
    overload::{FairQueue, MAX_WAIT, Queued, chargeable},
};
use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::offload::Burst;
use smallvec::SmallVec;

use crate::{
    access::Access,
    net::Sample,
    role::{Origin, Role},
    worker::Worker,
};

/// For how much of a turn packets go straight to the datapath, if none is queued.
const DIRECT_TIME: Duration = Duration::from_micros(500);

/// Beyond that they do so only if they have waited less than this. It bounds the delay of a second tenant's
/// first packet, and of config.
const MAX_DIRECT_WAIT: Duration = Duration::from_millis(5);

/// Tenants compete for this long after two have had packets in the late parts of turns.
const COMPETITION_TIME: Duration = Duration::from_secs(1);

/// After this many packets, and after each that has caused several, the clock is read and other workers get the lock.
const PACKETS_PER_PAUSE: usize = 16;

/// Later packets of a turn find most of what they need in the caches.
const COLD_PACKETS: usize = 8;

/// How long a turn serves the queue for. Config, probes and other tenants' packets wait meanwhile.
const SERVICE_TIME: Duration = Duration::from_micros(250);

/// One in so many packets and bursts is sampled, to see whose work a worker does.
const SAMPLE_GAP: u8 = 31;

/// How many buffers of bursts are kept. The allocator would give their pages back to the kernel each time.
const SPARE_BUFFERS: usize = 32;

/// The data of each segment of a tail.
pub type Pieces<'a> = SmallVec<[&'a [u8]; 64]>;

/// One that has been read, or the head of a burst.
pub struct Packet<'a> {
    pub origin: Origin,
    pub bytes: &'a mut [u8],
    /// When it came to this machine, and how much earlier that may have been.
    pub came: Duration,
    pub doubt: Duration,
    pub is_decrypted: bool,
    pub tail: Option<(&'a Burst, &'a [&'a [u8]])>,
}

/// What is kept with a queued packet. The data of a burst's tail follows its head.
pub struct Context {
    origin: Origin,
    came: Duration,
    doubt: Duration,
    burst: Option<Box<Burst>>,
}

#[derive(Default)]
pub struct Dispatcher {
    pub queue: FairQueue<Context>,
    /// How many the agent has.
    pub workers: usize,
    /// How many packets have been read in this turn, and how many bytes from the tunnel.
    pub count: usize,
    pub tunnel_bytes: u64,
    /// When the first of them was, and whether [`DIRECT_TIME`] has passed since.
    began: Duration,
    is_long: bool,
    /// The count at which the next pause is due.
    pause_at: usize,
    /// The one of them that had waited longest in a queue that tenants share.
    oldest: Option<Arrival>,
    pub samples: Vec<Sample>,
    since_sample: u8,
    last_tenant: Option<TenantId>,
    competition_ends: Duration,
    spare_buffers: Vec<Vec<u8>>,
}

impl Dispatcher {
    /// Forwards or queues a tenant's packet.
    pub fn take<R: Role>(&mut self, packet: Packet, access: &mut Access<R>) {
        self.note(&packet, access);
        self.since_sample = (self.since_sample + 1) % SAMPLE_GAP;
        if self.since_sample == 0 && !access.is_alone() {
            self.sample(&packet, access);
        }
        if !self.is_long && self.queue.is_empty() || self.is_uncontested(&packet, access) {
            if packet.forward(access) > 2 {
                self.pause_at = 0;
            }
        } else {
            self.enqueue(packet, access);
        }
        if self.count >= self.pause_at {
            access.release();
            self.pause_at = self.count + PACKETS_PER_PAUSE;
            self.is_long = access.tick() > self.began + DIRECT_TIME;
        }
    }

    /// Forwards a control message.
    pub fn take_at_once<R: Role>(&mut self, packet: Packet, access: &mut Access<R>) {
        self.note(&packet, access);
        packet.forward(access);
    }

    /// Whether a packet's owner may have one more waiting.
    pub fn has_room<R: Role>(&self, packet: &Packet, access: &mut Access<R>) -> bool {
        self.queue.is_empty() || self.queue.has_room(packet.owner(access))
    }

    /// Forwards queued packets for a while, and returns how many packets this turn has read.
    pub fn end_turn<R: Role>(&mut self, access: &mut Access<R>) -> usize {
        if let Some(oldest) = self.oldest.take() {
            access.hold().role.note_lag(oldest);
        }
        if !self.queue.is_empty() {
            self.serve(access);
        }
        access.hold().uplink.tunnel.received_bytes += mem::take(&mut self.tunnel_bytes);
        mem::take(&mut self.count)
    }

    #[inline]
    fn note<R: Role>(&mut self, packet: &Packet, access: &mut Access<R>) {
        let (is_alone, role) = (access.is_alone(), &access.hold().role);
        if self.count < COLD_PACKETS && is_alone {
            role.prefetch_for(&packet.origin, packet.bytes);
        }
        if self.count == 0 {
            (self.began, self.is_long, self.pause_at) = (access.now, false, PACKETS_PER_PAUSE);
        }
        let arrival = packet.arrival(access);
        self.count += 1 + usize::from(arrival.tail.segments);
        let is_shared = !matches!(packet.origin, Origin::Device(_));
        if is_shared && self.oldest.is_none_or(|it| it.waited < arrival.waited) {
            self.oldest = Some(arrival);
        }
    }

    /// Whether the queue would be fair to nobody. A TUN has no timestamps, so its backlog would go unnoticed.
    fn is_uncontested<R: Role>(&mut self, packet: &Packet, access: &mut Access<R>) -> bool {
        let (tenant, Arrival { now, waited, .. }) =
            (packet.owner(access).tenant, packet.arrival(access));
        if self.last_tenant.replace(tenant).is_some_and(|last| last != tenant) {
            self.competition_ends = now + COMPETITION_TIME;
        }
        let is_from_tun = !R::HAS_VMS && matches!(packet.origin, Origin::Device(_));
        self.queue.is_empty()
            && now > self.competition_ends
            && waited < MAX_DIRECT_WAIT
            && !is_from_tun
    }

    /// The kernel itself moves a TUN's flows to the worker that has their other direction.
    #[cold]
    fn sample<R: Role>(&mut self, packet: &Packet, access: &mut Access<R>) {
        let is_from_device = matches!(packet.origin, Origin::Device(_) | Origin::Guests(_));
        if R::HAS_VMS || !is_from_device {
            self.samples.push(Sample { port: packet.owner(access), is_from_device });
        }
    }

    #[inline(never)]
    fn enqueue<R: Role>(&mut self, mut packet: Packet, access: &mut Access<R>) {
        let (owner, data) = (packet.owner(access), packet.tail.map_or(&[][..], |(_, data)| data));
        if !self.queue.has_room(owner) {
            let role = &mut access.hold().role;
            role.read_losses().queue_full += 1 + data.len() as u64;
            role.note_refusal(&packet.origin, packet.bytes);
        } else if packet.authenticate(access) {
            let Packet { origin, came, doubt, bytes, tail, .. } = packet;
            let burst = tail.map(|(burst, _)| Box::new(*burst));
            let mut copy = Vec::new();
            if let Some(burst) = &burst {
                access.release();
                copy = self.spare_buffers.pop().unwrap_or_default();
                copy.clear();
                copy.reserve_exact(bytes.len() + usize::from(burst.tail().bytes));
            }
            [&*bytes].iter().chain(data).for_each(|part| copy.extend_from_slice(part));
            // The kernel spreads a flood from the outside over all workers, and a stream goes to one.
            let is_spread = !R::HAS_VMS && matches!(origin, Origin::Device(_)) && burst.is_none();
            let weight = if is_spread { self.workers } else { 1 };
            self.queue.push_weighted(owner, Context { origin, came, doubt, burst }, copy, weight);
        }
    }

    #[inline(never)]
    fn serve<R: Role>(&mut self, access: &mut Access<R>) {
        let (end, mut served) = (access.tick() + SERVICE_TIME, 0_usize);
        while access.now < end && !self.queue.is_empty() {
            self.queue.serve_one(|Queued { context, mut bytes }| {
                let Context { origin, came, doubt, burst } = context;
                let head_len = bytes.len() - burst.as_ref().map_or(0, |it| it.tail().bytes.into());
                let (head, data) = bytes.split_at_mut(head_len);
                let data = burst.as_ref().map(|it| Pieces::from_iter(data.chunks(it.step())));
                let tail = burst.as_deref().zip(data.as_deref());
                // The wait for the lock is not this tenant's doing.
                access.hold();
                let began = access.now;
                let outputs =
                    Packet { doubt, tail, ..Packet::new(origin, head, came) }.forward(access);
                drop(data);
                if burst.is_some() && self.spare_buffers.len() < SPARE_BUFFERS {
                    self.spare_buffers.push(bytes);
                }
                chargeable(access.tick() - began, outputs)
            });
            served += 1;
            if served.is_multiple_of(PACKETS_PER_PAUSE) {
                access.release();
            }
        }
    }
}

impl<'a> Packet<'a> {
    #[inline]
    pub fn new(origin: Origin, bytes: &'a mut [u8], came: Duration) -> Self {
        Self { origin, bytes, came, doubt: Duration::ZERO, is_decrypted: false, tail: None }
    }

    /// Checks it if it is from the tunnel, and returns whether anything is left to do.
    pub fn authenticate<R: Role>(&mut self, access: &mut Access<R>) -> bool {
        let Origin::Tunnel(from) = self.origin else { return true };
        let (arrival, Worker { role, uplink, .. }) = (self.arrival(access), access.hold());
        let proof = role.authenticate(from, self.bytes, arrival, uplink);
        proof.map(|proof| self.origin = Origin::Authenticated(proof)).is_some()
    }

    /// Has it decided, and returns how many packets have come of that.
    #[inline]
    fn forward<R: Role>(self, access: &mut Access<R>) -> u64 {
        let (arrival, Worker { role, uplink, .. }) = (self.arrival(access), access.hold());
        let before = role.outputs();
        role.receive(self.origin, self.bytes, arrival, uplink);
        let outputs = role.outputs() - before;
        if self.tail.is_some() {
            return outputs + self.forward_tail(access);
        }
        if uplink.outbound.is_full() {
            access.release().flush();
        }
        outputs
    }

    /// Sends the whole burst if the datapath has said where to. Otherwise each segment needs a verdict of its own.
    #[inline(never)]
    fn forward_tail<R: Role>(self, access: &mut Access<R>) -> u64 {
        let Some((burst, data)) = self.tail else { return 0 };
        let (prefix, head) = self.bytes.split_at(self.bytes.len() - burst.head_len());
        let outbound = access.release();
        if outbound.send_burst([&head[burst.data_at()..]].iter().chain(data).copied()) {
            if outbound.is_full() {
                outbound.flush();
            }
            return 0;
        }
        let (mut bytes, Self { origin, came, doubt, .. }) = (prefix.to_vec(), &self);
        let forward = |(index, data): (usize, &&[u8])| {
            bytes.truncate(prefix.len());
            burst.write_segment(index, data, &mut bytes);
            Packet { doubt: *doubt, ..Packet::new(*origin, &mut bytes, *came) }.forward(access)
        };
        (1..).zip(data).map(forward).sum()
    }

    #[inline]
    fn arrival<R: Role>(&self, access: &mut Access<R>) -> Arrival {
        access.hold();
        Arrival {
            now: access.now,
            waited: longer_if_overdue(access.now.saturating_sub(self.came), self.doubt),
            tail: self.tail.map(|(burst, _)| burst.tail()).unwrap_or_default(),
            is_decrypted: self.is_decrypted,
            worker: access.worker,
        }
    }

    fn owner<R: Role>(&self, access: &mut Access<R>) -> ObjectRef {
        access.hold().role.owner(&self.origin, self.bytes).unwrap_or_default()
    }
}

/// A wait that is only possible drops a packet, but does not count as a backlog otherwise.
pub fn longer_if_overdue(waited: Duration, doubt: Duration) -> Duration {
    Some(waited + doubt).filter(|it| *it > MAX_WAIT).unwrap_or(waited)
}
