//! Judges every frame and every connection, as `workloads/FORMAT.md` defines.
//!
//! Guests only report what they saw. A frame passes at once if its sender knew the call to be
//! allowed, and it reached its addressee unchanged. Anything else waits as a [`Case`] until the
//! coordinator has sent every notice up to that time, so a slow notice never causes a wrong
//! verdict.

mod connections;
mod excuses;
mod facts;
mod frames;
mod idle;
mod marks;
mod permitted;
mod translations;
mod tuples;

use std::{collections::VecDeque, net::SocketAddrV4, sync::Arc};

pub(crate) use connections::{Attempt, Check, Spot, Wait};
pub(crate) use excuses::Tries;
pub(crate) use facts::Facts;
pub(crate) use permitted::APPLY_LIMIT;

use self::{
    frames::PendingFrame,
    idle::IdleTimes,
    marks::{Identities, Serials},
    translations::Translations,
    tuples::UsedTuples,
};
use crate::{
    Notice, Sighting, Stats, Violation,
    call::{Call, NEVER, Party, Span, Time},
    expiring::Expiring,
    shard_map::ShardIx,
    world::World,
};

/// How many cases are judged in one go, so that frames do not wait behind thousands.
const BATCH_CASES: usize = 64;

enum Case {
    Attempt(Attempt),
    Wait(Wait),
    Check(Check),
    Spot(Spot),
    PendingFrame(Box<PendingFrame>),
}

pub(crate) struct Oracle {
    pub facts: Facts,
    pub stats: Stats,
    world: Arc<World>,
    shard: ShardIx,
    /// Each with the time up to which it needs the notices.
    cases: VecDeque<(Time, Case)>,
    /// By the sender's shard.
    delivered: Vec<Serials>,
    /// Marks for guests whose home is another shard, whose serials are not in `delivered`.
    strays: Identities,
    translations: Translations,
    idle_times: IdleTimes,
    /// The public end of each connection's latest SYN, for VMs whose floating IP ever changes.
    syn_sources: Expiring<(Party, u16, Party), SocketAddrV4>,
    tuples: UsedTuples,
}

impl Oracle {
    pub fn new(world: Arc<World>, shard: ShardIx) -> Self {
        let interval = (world.plan.spec.traffic.standing_interval_ms * 1e3) as Time;
        Self {
            facts: Facts::new(world.clone()),
            stats: Stats::default(),
            shard,
            cases: VecDeque::new(),
            delivered: vec![Serials::default(); world.shard_map.shards() as usize],
            strays: Identities::default(),
            translations: Translations::new(interval),
            idle_times: IdleTimes::default(),
            syn_sources: Expiring::default(),
            tuples: UsedTuples::new(&world.plan),
            world,
        }
    }

    /// Returns whether it was news.
    pub fn learn(&mut self, notice: &Notice) -> bool {
        self.facts.learn(notice)
    }

    /// A caller has chosen its port.
    pub fn dialled(&mut self, call: &Call, port: u16, now: Time) {
        self.tuples.note(call, port, now);
    }

    /// Notes when and where a violation that has just been counted occurred.
    fn locate(&mut self, violation: Violation, call: &Call, span: Span) {
        self.stats.sightings.add(violation, || Sighting {
            from: span.from.max(0) as u64,
            until: span.until.max(0) as u64,
            agents: self.facts.hosts(call, span).to_vec(),
            outside: self.world.outside_of(call),
            needs_gateway: call.needs_gateway(),
        });
    }

    /// Frees some of what has expired.
    pub fn sweep_some(&mut self, now: Time) {
        self.idle_times.sweep_some(now);
        self.syn_sources.sweep_some(now);
        self.tuples.sweep_some(now);
    }

    /// Judges some of the cases whose facts are in.
    pub fn judge_ready(&mut self) {
        let batch = BATCH_CASES.max(self.cases.len() / BATCH_CASES);
        for _ in 0..batch {
            let complete = self.facts.complete;
            let Some((_, case)) = self.cases.pop_front_if(|(at, _)| *at <= complete) else { break };
            match case {
                Case::Attempt(attempt) => self.judge_attempt(&attempt),
                Case::Wait(wait) => self.judge_wait(&wait),
                Case::Check(check) => self.judge_check(&check),
                Case::Spot(spot) => self.judge_spot(&spot),
                Case::PendingFrame(pending) => self.judge_pending_frame(&pending),
            }
        }
    }

    pub fn has_ready_cases(&self) -> bool {
        self.cases.front().is_some_and(|(at, _)| *at <= self.facts.complete)
    }

    /// Judges what is left by the facts at hand.
    pub fn finish(mut self) -> Stats {
        self.facts.complete = NEVER;
        while self.has_ready_cases() {
            self.judge_ready();
        }
        self.stats
    }
}
