//! Starts the workload's traffic on schedule, whatever became of earlier connections.

use std::sync::Arc;

use meshgate_workload::{OPEN_TCP_PORT, Plan, Protocol, VmIx};
use rand::Rng;

use super::{
    Shard,
    connection::{Message, Role},
    timers::Timer,
};
use crate::{
    call::{Call, Party, SECOND, Time},
    packet::{Purpose, Segment},
    traffic::{Offer, Origin, Random, Stream, Traffic},
};

/// Standing connections open at half the offered rate, but within these bounds.
const OPENING: [Time; 2] = [SECOND / 2, 15 * SECOND];
/// For the outside to find the gateways before them, and for the last of them to finish.
const MARGIN: Time = SECOND / 4;

/// How long before the warm-up the first frame is sent.
pub(crate) fn lead(plan: &Plan) -> Time {
    let traffic = &plan.spec.traffic;
    let seconds = f64::from(traffic.standing_connections) / (traffic.connections_per_s / 2.0);
    ((seconds * 1e6) as Time).clamp(OPENING[0], OPENING[1]) + 2 * MARGIN
}

pub(super) struct Offers {
    traffic: Arc<Traffic>,
    /// Each with the generator of its standing connections.
    streams: Vec<(Stream, Random)>,
    running: usize,
}

impl Offers {
    pub fn new(traffic: Arc<Traffic>) -> Self {
        Self { traffic, streams: Vec::new(), running: 0 }
    }

    pub fn are_over(&self) -> bool {
        self.running == 0
    }
}

impl Shard {
    pub(super) fn schedule_offers(&mut self) {
        let (world, traffic) = (self.world.clone(), self.offers.traffic.clone());
        let hosts = 0..world.plan.spec.fleet.hosts;
        let hosts = hosts.filter(|&host| world.shard_map.shard_of_host(host) == self.index);
        let servers = (0..world.shard_map.servers()).filter(|&it| self.is_home(Party::Server(it)));
        let origins: Vec<_> = hosts.map(Origin::Host).chain(servers.map(Origin::Server)).collect();
        let opening = MARGIN - lead(&world.plan)..-MARGIN;
        for (index, origin) in (0..).zip(origins) {
            let mut random = traffic.random_for(origin, 1);
            for _ in 0..traffic.standing_count(origin) {
                self.timers.set(random.random_range(opening.clone()), Timer::Standing(index));
            }
            self.start_stream((traffic.stream(origin), random));
        }
        for (index, flood) in (0..).zip(&world.plan.floods).filter(|(_, it)| it.packets_per_s > 0.0)
        {
            for &vm in &flood.vms {
                if self.guests.get(vm).is_some() {
                    self.timers.set(flood.at as Time, Timer::Flood { flood: index, vm });
                }
            }
        }
    }

    fn start_stream(&mut self, stream: (Stream, Random)) -> u32 {
        let index = self.offers.streams.len() as u32;
        self.offers.streams.push(stream);
        self.offers.running += 1;
        self.schedule_arrival(index);
        index
    }

    /// A VM that has moved here opens its connections from here. Returns its stream.
    pub(super) fn resume_offers(&mut self, vm: VmIx, resumed: Time) -> u32 {
        let stream = self.offers.traffic.stream_after_move(vm, self.guests[vm].placement, resumed);
        let index = self.start_stream(stream);
        self.guests[vm].stream = Some(index);
        index
    }

    fn schedule_arrival(&mut self, index: u32) {
        let Offers { traffic, streams, running } = &mut self.offers;
        match traffic.next_arrival(&mut streams[index as usize].0) {
            Some(due) => self.timers.set(due, Timer::Arrival(index)),
            None => *running -= 1,
        }
    }

    pub(super) fn offer(&mut self, index: u32, due: Time) {
        let Offers { traffic, streams, running } = &mut self.offers;
        if let Origin::Vm(vm) = streams[index as usize].0.origin
            && self.guests[vm].stream != Some(index)
        {
            return *running -= 1;
        }
        if let Some(offer) = traffic.offer(&mut streams[index as usize].0, due, &self.oracle.facts)
        {
            self.start(offer, due);
        }
        self.schedule_arrival(index);
    }

    /// The connection that a VM opens as soon as its port is active.
    pub(super) fn offer_first(&mut self, vm: VmIx) {
        if let Some(call) = self.any_call_by(vm) {
            self.start(Offer::Allowed(call, Purpose::Short), self.now);
        }
    }

    pub(super) fn any_call_by(&mut self, vm: VmIx) -> Option<Call> {
        self.offers.traffic.call_by(vm, &mut self.random, self.now, &self.oracle.facts)
    }

    fn start(&mut self, offer: Offer, due: Time) {
        let (Offer::Allowed(call, _) | Offer::Denied(call) | Offer::Hostile(call, _)) = offer;
        let host = call.caller.vm().and_then(|vm| Some(self.guests.get(vm)?.host));
        let is_down = |host| self.world.plan.is_down_with_zone(host, due.max(0).cast_unsigned());
        let is_off = host.is_some_and(is_down) || self.is_booting_again(call.caller);
        if self.guests.is_moving(call.caller) || is_off {
            return;
        }
        self.oracle.offered(due, self.now);
        let connection = match offer {
            Offer::Allowed(call, purpose) => self.dial(call, Role::Offered, purpose, due),
            Offer::Denied(call) => self.dial(call, Role::Denied, Purpose::Short, due),
            Offer::Hostile(call, forgery) => {
                let forged = self.lone_frame(call, Purpose::Hostile);
                return forged.into_iter().for_each(|it| self.send_forged(it, forgery));
            }
        };
        self.open(connection);
        if let Offer::Allowed(call, _) = offer {
            self.perhaps_spot_check(call);
        }
    }

    /// The first frame of a connection that nobody keeps.
    fn lone_frame(&mut self, call: Call, purpose: Purpose) -> Option<Segment> {
        let mut connection = self.dial(call, Role::Denied, purpose, self.now)?;
        connection.vouched = self.oracle.facts.vouches(&call, self.now);
        let [request, _] = Message::pair(&self.world, purpose);
        Some(connection.segment(connection.first_turn(), 0, request))
    }

    pub(super) fn open_standing(&mut self, index: u32, due: Time) {
        let Offers { traffic, streams, .. } = &mut self.offers;
        let (stream, random) = &mut streams[index as usize];
        let drawn = traffic.standing(stream.origin, random, due, &self.oracle.facts);
        let Some((call, purpose)) = drawn.filter(|_| due < self.world.end_at) else { return };
        let connection = self.dial(call, Role::Standing(index), purpose, due);
        self.oracle.stats.work.standing_opened += u64::from(self.open(connection).is_some());
    }

    pub(super) fn flood(&mut self, index: u16, vm: VmIx, due: Time) {
        let flood = &self.world.plan.floods[usize::from(index)];
        // Rounded at random, so that the rate is right even at gaps of a microsecond or two.
        let gap = 1e6 * flood.vms.len() as f64 / flood.packets_per_s;
        let next = due + (gap + self.random.random::<f64>()) as Time;
        if next < flood.until as Time {
            self.timers.set(next, Timer::Flood { flood: index, vm });
        }
        let call = self.offers.traffic.call_by(vm, &mut self.random, due, &self.oracle.facts);
        let syn = call.and_then(|mut call| {
            call.protocol = Protocol::Tcp;
            call.dialled.set_port(OPEN_TCP_PORT);
            self.lone_frame(call, Purpose::Flood)
        });
        syn.into_iter().for_each(|syn| self.send(syn));
    }
}
