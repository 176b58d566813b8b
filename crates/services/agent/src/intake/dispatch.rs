//! Gives the packets that a worker has read to the datapath.
//!
//! Each goes straight there while there are few, or while they are all one tenant's and wait only briefly.
//! Otherwise they are moved to a [`FairQueue`] as fast as they can be read, which is several times as fast as they
//! can be forwarded. So the kernel's queues, which tenants share, stay short, and a flood is dropped from its own.

use std::{mem, time::Duration};

use meshgate_datapath::{
    Arrival,
    overload::{Clue, FairQueue, Lane, Load, Place, Queued, Sorter, Way, chargeable},
};
use meshgate_model::TenantId;
use meshgate_wire::tunnel::{HEADER_BYTES, Kind, Sealed, is_control};

use super::{
    batch::Batch,
    packet::{Kept, Packet, Packets},
};
use crate::{
    access::{Access, Turn},
    cache::Cache,
    clock,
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

/// But a worker keeps the lock for the rest of one read until it has had it for this long. Each hand-over moves the
/// datapath to another core's caches, which costs as much as deciding several packets.
const HOLD_TIME: Duration = Duration::from_micros(40);

/// Fewer packets than this are copied, and share a turn at the lock with those of other sources.
const MIN_IN_PLACE: usize = 4;

/// Later packets of a turn find most of what they need in the caches.
const COLD_PACKETS: usize = 8;

/// How long a turn serves the queue for. Config, probes and other tenants' packets wait meanwhile.
const SERVICE_TIME: Duration = Duration::from_micros(250);

/// One in so many packets and bursts is sampled, to see whose work a worker does, and whose packets are late.
const SAMPLE_GAP: u8 = 7;

/// A turn that has read so many packets has found a queue in the kernel, which all tenants share. One that
/// lasts for so many turns is no stall's, and may overflow.
const CROWDED_PACKETS: usize = 512;
const CROWDED_TURNS: u32 = 8;

/// By then a host has repeated its question.
const MAX_QUESTION_WAIT: Duration = Duration::from_secs(1);

/// How many buffers of bursts are kept. The allocator would give their pages back to the kernel each time.
const SPARE_BUFFERS: usize = 32;

#[derive(Default)]
pub struct Dispatcher {
    batch: Batch,
    scheduler: Scheduler,
    /// How many packets have been read in this turn, and how many bytes from the tunnel.
    pub count: usize,
    pub tunnel_bytes: u64,
    /// When the first of them was.
    began: Duration,
    /// The count at which the next pause is due.
    pause_at: usize,
}

/// The part that works under the lock.
#[derive(Default)]
struct Scheduler {
    queue: FairQueue<(Place, Kept)>,
    sorter: Sorter,
    /// How many turns in a row have been [crowded](CROWDED_PACKETS).
    crowded_turns: u32,
    /// How many the agent has in use.
    workers: usize,
    /// [`DIRECT_TIME`] has passed in this turn.
    is_long: bool,
    /// The packet of this turn that had waited longest in a queue that tenants share.
    oldest: Option<Arrival>,
    samples: Vec<Sample>,
    since_sample: u8,
    last_tenant: Option<TenantId>,
    competition_ends: Duration,
    spare_buffers: Vec<Vec<u8>>,
}

enum Outcome {
    /// So many packets have come of it.
    Decided(u64),
    /// It is to be queued there.
    MustWait(Place),
}

impl Dispatcher {
    pub fn new(workers: usize) -> Self {
        Self { scheduler: Scheduler { workers, ..Scheduler::default() }, ..Self::default() }
    }

    #[inline]
    pub fn queue(&self) -> &FairQueue<(Place, Kept)> {
        &self.scheduler.queue
    }

    pub fn set_workers(&mut self, count: usize) {
        self.scheduler.workers = count;
    }

    pub fn take_samples(&mut self) -> Vec<Sample> {
        mem::take(&mut self.scheduler.samples)
    }

    /// Has a tenant's packet forwarded or queued, by the end of the turn.
    #[inline(never)]
    pub fn take<R: Role>(&mut self, mut packet: Packet, access: &mut Access<R>) {
        if access.is_alone() || !self.batch.push(&packet) {
            return self.take_if(&mut packet, access, |_, _, _| true);
        }
        self.count_read(1, access);
    }

    /// The same for several that have no tails. It leaves none of them.
    #[inline]
    pub fn take_all<R: Role>(&mut self, packets: &mut Packets, access: &mut Access<R>) {
        if packets.len() >= MIN_IN_PLACE && access.takes_batches() {
            self.take_in_place(packets, access);
            packets.clear();
        } else {
            packets.drain(..).for_each(|it| self.take(it, access));
        }
    }

    #[inline(never)]
    fn take_in_place<R: Role>(&mut self, packets: &mut [Packet], access: &mut Access<R>) {
        self.decide_batch(access);
        if let Some(verdicts) = &access.cache {
            verdicts.prefetch(packets.iter().filter_map(Packet::frame), &Cache);
        }
        let mut rest = packets.iter_mut();
        while let left @ 1.. = rest.len() {
            self.count_read(0, access);
            let is_alone = access.is_alone();
            access.with(|datapath, turn| {
                self.begin_turn_at_lock(datapath, turn, is_alone);
                loop {
                    let mut some = rest.by_ref().take(PACKETS_PER_PAUSE);
                    if !some.all(|it| self.scheduler.offer_single(it, datapath, turn)) {
                        break self.pause_at = 0;
                    }
                    if is_alone || rest.len() == 0 || clock::now() > turn.now + HOLD_TIME {
                        break;
                    }
                }
            });
            access.outbound().flush_if_full();
            self.count_read(left - rest.len(), access);
        }
    }

    /// The same, at once, if `check` says so under the lock.
    #[inline]
    pub fn take_if<'a, R: Role>(
        &mut self,
        packet: &mut Packet<'a>,
        access: &mut Access<R>,
        check: impl FnOnce(&mut Packet<'a>, &mut Worker<R>, Turn) -> bool,
    ) {
        self.decide_batch(access);
        let (is_cold, scheduler) =
            (self.count < COLD_PACKETS && access.is_alone(), &mut self.scheduler);
        let outcome = access.with(|datapath, turn| {
            if is_cold {
                datapath.role.prefetch_for(&packet.origin, packet.bytes);
            }
            check(packet, datapath, turn).then(|| scheduler.offer(packet, datapath, turn))
        });
        match outcome {
            Some(Outcome::Decided(outputs)) => {
                packet.send_burst(access.outbound());
                access.outbound().flush_if_full();
                if outputs > 2 {
                    self.pause_at = 0;
                }
            }
            Some(Outcome::MustWait(place)) => scheduler.enqueue::<R>(packet, place),
            None => {}
        }
        self.count_read(packet.count(), access);
    }

    /// A message about a tenant takes its turn with that tenant's packets, which may have caused it, unless it is a
    /// [question](Place::of_question). Probes, handshakes and the fleet's own messages wait for nothing.
    pub fn take_control<R: Role>(&mut self, mut packet: Packet, access: &mut Access<R>) {
        let header = Sealed::parse(packet.bytes).map(|it| *it.claimed());
        if header.is_ok_and(|it| it.kind == Kind::State && it.tenant != TenantId::FLEET) {
            return self.take_if(&mut packet, access, |_, _, _| true);
        }
        self.decide_batch(access);
        access.with(|datapath, turn| {
            self.scheduler.note(&packet, turn);
            packet.decide(datapath, turn)
        });
        access.outbound().flush_if_full();
        self.count_read(1, access);
    }

    /// Forwards or queues every packet that has been taken.
    #[inline]
    pub fn decide_batch<R: Role>(&mut self, access: &mut Access<R>) {
        while !self.batch.is_empty() {
            access.with(|datapath, turn| self.decide_some(datapath, turn));
            access.outbound().flush_if_full();
        }
    }

    /// Forwards queued packets for a while. Returns how many packets this turn has read, and the result of
    /// `last_job`, which shares its turn at the lock with the last of them.
    #[inline]
    pub fn end_turn<R: Role, T>(
        &mut self,
        access: &mut Access<R>,
        last_job: impl FnOnce(&mut Worker<R>) -> T,
    ) -> (usize, T) {
        if !self.queue().is_empty() {
            self.decide_batch(access);
            self.scheduler.serve(access);
        }
        let result = access.with(|datapath, turn| {
            while !self.batch.is_empty() {
                self.decide_some(datapath, turn);
            }
            datapath.uplink.tunnel.received_bytes += mem::take(&mut self.tunnel_bytes);
            let result = last_job(datapath);
            self.scheduler.oldest.take().into_iter().for_each(|it| datapath.role.note_lag(it));
            result
        });
        let crowded = &mut self.scheduler.crowded_turns;
        *crowded = if self.count >= CROWDED_PACKETS { crowded.saturating_add(1) } else { 0 };
        (self.scheduler.is_long, self.pause_at) = (false, PACKETS_PER_PAUSE);
        (mem::take(&mut self.count), result)
    }

    /// Works on the batch, up to a packet that has caused several.
    #[inline(never)]
    fn decide_some<R: Role>(&mut self, datapath: &mut Worker<R>, turn: Turn) {
        self.begin_turn_at_lock(datapath, turn, false);
        while let Some(mut packet) = self.batch.take()
            && self.scheduler.offer_single(&mut packet, datapath, turn)
        {}
    }

    #[inline]
    fn begin_turn_at_lock<R: Role>(&mut self, datapath: &Worker<R>, turn: Turn, is_alone: bool) {
        if !is_alone {
            // Another core has had it last.
            meshgate_sys::prefetch(datapath, usize::MAX);
            datapath.role.prefetch();
        }
        self.scheduler.is_long = turn.now > self.began + DIRECT_TIME;
    }

    #[inline]
    fn count_read<R: Role>(&mut self, packets: usize, access: &mut Access<R>) {
        if self.count == 0 {
            self.began = access.now;
        }
        self.count += packets;
        if self.count >= self.pause_at {
            self.decide_batch(access);
            self.pause_at = self.count + PACKETS_PER_PAUSE;
            self.scheduler.is_long = access.tick() > self.began + DIRECT_TIME;
        }
    }
}

impl Scheduler {
    /// For one that has no tail. Returns `false` if it has caused several, so that the turn at the lock must end.
    #[inline]
    fn offer_single<R: Role>(
        &mut self,
        packet: &mut Packet,
        datapath: &mut Worker<R>,
        turn: Turn,
    ) -> bool {
        match self.offer(packet, datapath, turn) {
            Outcome::Decided(outputs) => return outputs <= 2,
            Outcome::MustWait(place) => self.enqueue::<R>(packet, place),
        }
        true
    }

    #[inline]
    fn offer<R: Role>(
        &mut self,
        packet: &mut Packet,
        datapath: &mut Worker<R>,
        turn: Turn,
    ) -> Outcome {
        self.note(packet, turn);
        self.since_sample = (self.since_sample + 1) % SAMPLE_GAP;
        if self.since_sample == 0 {
            self.sample(packet, &mut datapath.role, turn);
        }
        if !self.is_long && self.queue.is_empty()
            || self.is_uncontested(packet, &datapath.role, turn)
        {
            return Outcome::Decided(packet.decide(datapath, turn));
        }
        self.admit(packet, datapath, turn).map_or(Outcome::Decided(0), Outcome::MustWait)
    }

    #[inline]
    fn note(&mut self, packet: &Packet, turn: Turn) {
        let (arrival, is_shared) =
            (packet.arrival(turn), !matches!(packet.origin, Origin::Device(_)));
        if is_shared && self.oldest.is_none_or(|it| it.waited < arrival.waited) {
            self.oldest = Some(arrival);
        }
    }

    /// Whether the queue would be fair to nobody. A TUN has no timestamps, so its backlog would go unnoticed.
    fn is_uncontested<R: Role>(&mut self, packet: &Packet, role: &R, turn: Turn) -> bool {
        let (tenant, Arrival { now, waited, .. }) =
            (packet.owner(role).tenant, packet.arrival(turn));
        if self.last_tenant.replace(tenant).is_some_and(|last| last != tenant) {
            self.competition_ends = now + COMPETITION_TIME;
        }
        let is_from_tun = !R::HAS_VMS && matches!(packet.origin, Origin::Device(_));
        self.queue.is_empty()
            && now > self.competition_ends
            && waited < MAX_DIRECT_WAIT
            && !is_from_tun
    }

    #[inline(never)]
    fn sample<R: Role>(&mut self, packet: &Packet, role: &mut R, turn: Turn) {
        let arrival = packet.arrival(turn);
        if Load::is_late(arrival) {
            let tenant = packet.owner(role).tenant;
            role.load().note_late(tenant, turn.now);
        }
        // The kernel itself moves a TUN's flows to the worker that has their other direction.
        let is_from_device = matches!(packet.origin, Origin::Device(_) | Origin::Guests(_));
        let is_message = !is_from_device && is_control(packet.bytes);
        if self.workers > 1 && (R::HAS_VMS || !is_from_device) && !is_message {
            self.samples.push(Sample { port: packet.owner(role), is_from_device });
        }
    }

    /// Where it may wait. `None` if it is refused, or is not authentic.
    #[inline(never)]
    fn admit<R: Role>(
        &mut self,
        packet: &mut Packet,
        datapath: &mut Worker<R>,
        turn: Turn,
    ) -> Option<Place> {
        packet.authenticate(datapath, turn).then_some(())?;
        let (owner, role) = (packet.owner(&datapath.role), &mut datapath.role);
        if let Origin::Authenticated(proof) = packet.origin
            && !R::HAS_VMS
            && let Some(asker) = proof.asker(&packet.bytes[HEADER_BYTES..])
        {
            return Some(Place::of_question(asker)).filter(|&it| self.queue.has_room(it));
        }
        let (way, clue) = role.sort(&packet.origin, owner, packet.bytes);
        let place = Place { owner, way, lane: self.sorter.lane(clue) };
        if matches!(clue, Clue::New(_))
            && role.refuses_to_queue_new(owner.tenant, packet.arrival(turn))
        {
            role.read_losses().overloaded += packet.count() as u64;
            return None;
        }
        if self.queue.has_room(place) {
            return Some(place);
        }
        role.read_losses().queue_full += packet.count() as u64;
        if self.crowded_turns >= CROWDED_TURNS {
            role.note_refusal(&packet.origin, packet.bytes);
        }
        None
    }

    #[inline(never)]
    fn enqueue<R: Role>(&mut self, packet: &Packet, place: Place) {
        let mut copy = packet.tail.and_then(|_| self.spare_buffers.pop()).unwrap_or_default();
        let kept = packet.keep(&mut copy);
        // The kernel spreads a flood from the outside over all workers, and a stream goes to one.
        let is_spread =
            !R::HAS_VMS && matches!(packet.origin, Origin::Device(_)) && !kept.is_burst();
        self.queue.push_weighted(
            place,
            (place, kept),
            copy,
            if is_spread { self.workers } else { 1 },
        );
    }

    #[inline(never)]
    fn serve<R: Role>(&mut self, access: &mut Access<R>) {
        let end = access.tick() + SERVICE_TIME;
        while access.now < end && !self.queue.is_empty() {
            let last = access.with(|datapath, turn| self.serve_some(datapath, turn, end));
            let Some(Queued { context: (place, kept), mut bytes }) = last else { return };
            let began = access.tick();
            kept.as_packet(&mut bytes, |it| it.send_burst(access.outbound()));
            access.outbound().flush_if_full();
            self.queue.charge(place, chargeable(access.tick() - began, 0));
            if kept.is_burst() && self.spare_buffers.len() < SPARE_BUFFERS {
                bytes.clear();
                self.spare_buffers.push(bytes);
            }
        }
    }

    /// Decides queued packets until something must be sent or the `end` has come, and returns the last.
    fn serve_some<R: Role>(
        &mut self,
        datapath: &mut Worker<R>,
        mut turn: Turn,
        end: Duration,
    ) -> Option<Queued<(Place, Kept)>> {
        let (mut last, mut outputs) = (None, 0);
        for _ in 0..PACKETS_PER_PAUSE {
            let has_served = self.queue.serve_one(|queued| {
                let (Queued { context: (_, kept), bytes }, began) = (last.insert(queued), turn.now);
                outputs = kept.as_packet(bytes, |mut it| it.decide(datapath, turn));
                turn.now = clock::now();
                chargeable(turn.now - began, outputs)
            });
            if let Some(Queued { context: waiting, .. }) = &last
                && is_overdue(waiting, &datapath.role, turn)
            {
                turn.now = self.drop_overdue(waiting.0, &mut datapath.role, turn);
            }
            let outbound = &datapath.uplink.outbound;
            let must_send = outputs > 2 || outbound.burst.is_some() || outbound.is_full();
            if !has_served || must_send || turn.now >= end {
                break;
            }
        }
        last
    }

    /// Drops all of a lane that could not be served in time, and returns the time. One by one that would be no
    /// quicker than a flood fills the queue, so every packet would be overdue by its turn.
    #[cold]
    fn drop_overdue(&mut self, place: Place, role: &mut impl Role, turn: Turn) -> Duration {
        let (soon, mut lost) = (Turn { now: turn.now + SERVICE_TIME, ..turn }, 0);
        self.queue.drop_while(place, |waiting| {
            is_overdue(waiting, role, soon).then(|| lost += waiting.1.count()).is_some()
        });
        match place.lane {
            _ if place.is_questions() => {}
            Lane::New(_) => role.read_losses().overloaded += lost,
            Lane::Flow(_) | Lane::Strangers(_) => role.read_losses().overdue += lost,
        }
        let now = clock::now();
        self.queue.charge(place, chargeable(now - turn.now, 0));
        now
    }
}

/// No message but a question is ever too late.
#[inline]
fn is_overdue((place, kept): &(Place, Kept), role: &impl Role, turn: Turn) -> bool {
    match place.way {
        Way::Messages => place.is_questions() && kept.arrival(turn).waited > MAX_QUESTION_WAIT,
        _ => role.is_overdue(kept.arrival(turn), matches!(place.lane, Lane::New(_))),
    }
}
