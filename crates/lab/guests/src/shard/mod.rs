//! One thread's guests. A shard has no socket and no clock: datagrams, notices and the time go
//! in, and datagrams come out.
//!
//! ```text
//! offers, probes, cold    start connections
//! caller, callee          the two ends of a conversation
//! spot_checks             rare kinds of traffic
//! link                    ARP, and which agent gets a packet
//! migration               a VM stops here, and resumes where its new host is emulated
//! power                   every VM boots again
//! ```

mod attach;
mod callee;
mod caller;
mod cold;
mod connection;
mod gateways;
mod guest;
mod link;
mod migration;
mod neighbours;
mod offers;
mod pace;
mod power;
mod probes;
mod run;
mod spot_checks;
mod time_wait;
mod timers;

use std::{collections::BTreeMap, sync::Arc};

use meshgate_workload::{Action, ChangeIx, HostIx};
use uuid::Uuid;

use self::{
    attach::Attachments,
    callee::Callees,
    cold::ColdProbes,
    connection::Connections,
    gateways::Gateways,
    guest::{Guests, State},
    migration::Transfer,
    neighbours::Neighbours,
    offers::Offers,
    pace::Pace,
    power::Darkness,
    probes::{Prober, ProberId},
    timers::{Timer, Timers},
};
pub(crate) use self::{link::Datagrams, offers::lead};
use crate::{
    GeneratorIx, Notice, Progress, Stats, Step,
    call::{MILLISECOND, NEVER, Party, Time},
    oracle::Oracle,
    packet::fragments::Reassembly,
    shard_map::ShardIx,
    traffic::{Origin, Random, Traffic},
    world::World,
};

/// How many timers fire before arriving frames get their turn.
const BATCH_TIMERS: usize = 32;
/// How often a shard tidies up, if it has no gateway to probe and no VM to attach.
const IDLE_UPKEEP: Time = 200 * MILLISECOND;

pub(crate) struct Shard {
    /// What is to be sent.
    pub out: Datagrams,
    /// What is to be passed to other shards, each with its generator.
    pub post: Vec<(GeneratorIx, Notice)>,
    world: Arc<World>,
    index: ShardIx,
    now: Time,
    oracle: Oracle,
    timers: Timers,
    guests: Guests,
    attachments: Attachments,
    neighbours: Neighbours,
    gateways: Gateways,
    connections: Connections,
    callees: Callees,
    offers: Offers,
    probers: BTreeMap<ProberId, Prober>,
    pace: Pace,
    /// Below 1. Each offered connection adds its share.
    spot_checks_owed: f64,
    reassembly: Reassembly,
    cold: ColdProbes,
    darkness: Darkness,
    /// Frames for VMs that have left, by the shard that they left for.
    transfers: BTreeMap<ShardIx, Transfer>,
    /// The next frame's serial, by the addressee's shard.
    serials: Vec<u32>,
    /// Connections so far, by agent.
    carried: Vec<u64>,
    /// For choices that are not part of the offered traffic.
    random: Random,
}

impl Shard {
    pub fn new(world: Arc<World>, traffic: Arc<Traffic>, index: ShardIx) -> Self {
        let guests = Guests::new(&world, index);
        Self {
            out: Datagrams::default(),
            post: Vec::new(),
            index,
            now: -NEVER,
            oracle: Oracle::new(world.clone(), index),
            timers: Timers::default(),
            neighbours: Neighbours::new(guests.len()),
            guests,
            attachments: Attachments::default(),
            gateways: Gateways::new(&world, index),
            connections: Connections::default(),
            callees: Callees::default(),
            random: traffic.random_for(Origin::Host(index), u16::MAX),
            offers: Offers::new(traffic),
            probers: BTreeMap::new(),
            pace: Pace::default(),
            spot_checks_owed: 0.0,
            reassembly: Reassembly::default(),
            cold: ColdProbes::default(),
            darkness: Darkness::default(),
            transfers: BTreeMap::new(),
            serials: vec![0; world.shard_map.shards() as usize],
            carried: vec![0; world.plan.agents() as usize],
            world,
        }
    }

    /// Starts a VM that exists from the beginning, if it is this shard's.
    pub fn plug(&mut self, vm: u32, port: Uuid) {
        self.guests.name(vm, port);
        if self.is_home(Party::Vm(vm)) {
            self.start_vm(vm);
        }
    }

    /// Schedules the whole run.
    pub fn begin(&mut self, now: Time) {
        self.now = now;
        self.schedule_offers();
        self.schedule_moves();
        self.schedule_cold_probes();
        self.schedule_power_cuts();
        self.timers.set(now, Timer::Upkeep);
    }

    pub fn notify(&mut self, notice: &Notice, now: Time) {
        self.now = now;
        if !self.oracle.learn(notice) {
            return;
        }
        match *notice {
            Notice::Port { vm, port } => self.guests.name(vm, port),
            Notice::Migration { shard, ref state } if shard == self.index => {
                self.receive_transfer(state)
            }
            Notice::Change { change, step, at } => {
                self.change_guest(change, step);
                match (self.world.plan.change(change).action, step) {
                    (Action::Move { .. }, Step::Sent) if !self.has_part_in(change) => {}
                    (Action::Move { .. }, Step::Sent) => {
                        self.timers.set(at as Time, Timer::Moved(change))
                    }
                    _ => self.change_probers(change, step),
                }
                match step {
                    Step::Saved => self.schedule_sweep(change, at as Time),
                    Step::Active => self.test_status(change),
                    Step::Sent | Step::Refused => {}
                }
            }
            Notice::FaultBegan { fault, .. } => self.expect_restarts(fault),
            Notice::FaultEnded { fault, .. } => self.reattach(fault),
            Notice::Migration { .. } | Notice::Complete { .. } => {}
        }
    }

    fn change_guest(&mut self, change: ChangeIx, step: Step) {
        let action = self.world.plan.change(change).action;
        let Some(vm) = action.vm().filter(|&vm| self.guests.get(vm).is_some()) else { return };
        match (action, step, self.guests[vm].state) {
            (Action::Boot { .. }, Step::Saved, State::Off) => self.start_vm(vm),
            (Action::Boot { .. }, Step::Active, State::Running) => self.offer_first(vm),
            (Action::Delete { .. }, Step::Saved, _) => self.guests[vm].stop(),
            (Action::Move { .. }, Step::Sent, _) => self.expect_move(change),
            _ => {}
        }
    }

    fn start_vm(&mut self, vm: u32) {
        self.guests[vm].state = State::Running;
        self.attach(vm, self.guests[vm].host);
        // It may be due to move at once.
        self.depart(vm);
    }

    /// Does some of what is due.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        for _ in 0..BATCH_TIMERS {
            let Some((due, timer)) = self.timers.pop(now) else { break };
            match timer {
                Timer::Connection(slot) => self.on_connection_timer(slot, due),
                Timer::Arrival(stream) => self.offer(stream, due),
                Timer::Standing(stream) => self.open_standing(stream, due),
                Timer::Flood { flood, vm } => self.flood(flood, vm, due),
                Timer::Move(change) => self.prepare_move(change),
                Timer::Depart(vm) => self.depart(vm),
                Timer::Resume(vm) => self.resume(vm),
                Timer::Announce(vm, nth) => self.announce(vm, nth),
                Timer::Moved(change) => self.change_probers(change, Step::Sent),
                Timer::Probe(prober) => self.probe(prober, due),
                Timer::Check(prober) => self.check(prober),
                Timer::Cold(probe) => self.on_cold_timer(probe),
                Timer::Hold(change) => self.hold_connections(change),
                Timer::Restart(fault) => self.reattach(fault),
                Timer::PowerOff(fault) => self.power_off(fault),
                Timer::PowerOn => self.power_on(),
                Timer::FirstCall(vm, reach) => self.call_until_answered(vm, reach),
                Timer::Upkeep => self.upkeep(),
            }
        }
        self.timers.skip_first_timeouts(|due, slot| self.connections[slot].armed != due);
        self.send_transfers();
        self.oracle.judge_ready();
    }

    fn upkeep(&mut self) {
        self.gateways.probe(&mut self.out, self.now);
        self.repeat_attaches();
        self.neighbours.forget_unanswered(self.now);
        self.callees.time_wait.sweep_some(self.now);
        self.oracle.sweep_some(self.now);
        self.reassembly.forget_old(self.now);
        let is_urgent = self.gateways.are_probed() || self.unattached().is_some();
        let pause = if is_urgent { gateways::PROBE_EVERY } else { IDLE_UPKEEP };
        self.timers.set(self.now + pause, Timer::Upkeep);
    }

    /// When [`advance`](Self::advance) has something to do.
    pub fn next_due(&self) -> Time {
        if self.oracle.has_ready_cases() || !self.transfers.is_empty() {
            self.now
        } else {
            self.timers.next_due()
        }
    }

    pub fn progress(&self) -> Progress {
        let stats = &self.oracle.stats;
        let carried = (0..).zip(self.carried.iter().copied());
        Progress {
            offered: stats.seconds.iter().map(|second| second.offered).sum(),
            completed: stats.seconds.iter().map(|second| second.completed).sum(),
            retried: stats.retried.count,
            violations: stats.violations.values().map(|findings| findings.count).sum(),
            unanswered: self.darkness.count(),
            idle: self.now >= self.world.end_at
                && self.offers.are_over()
                && self.cold.are_over()
                && self.connections.are_idle()
                && !self.probers.values().any(Prober::is_busy),
            by_agent: carried.filter(|&(_, count): &(HostIx, u64)| count > 0).collect(),
        }
    }

    pub fn finish(mut self) -> Stats {
        while let Some(&prober) = self.probers.keys().next() {
            self.conclude(prober);
        }
        self.count_unanswered();
        self.oracle.finish()
    }

    fn may_emulate(&self, party: Party) -> bool {
        party.vm().map_or_else(|| self.is_home(party), |vm| self.guests.get(vm).is_some())
    }

    fn is_home(&self, party: Party) -> bool {
        self.world.knows(party) && self.world.home(party) == self.index
    }
}
