//! Judges every frame and every connection, as `workloads/FORMAT.md` defines.
//!
//! Guests only report what they saw. A frame that its sender vouched for, and that reached its
//! addressee unchanged, is cleared at once. All else waits as a [`Case`] until the conductor has
//! told everything that happened up to then, so a slow notice never makes a wrong verdict.

mod connections;
mod excuses;
mod facts;
mod frames;
mod idle;
mod lawful;
mod marks;
mod translations;
mod tuples;

use std::{collections::VecDeque, net::SocketAddrV4, sync::Arc};

pub(crate) use connections::{Attempt, Check, Wait};
pub(crate) use excuses::Tries;
pub(crate) use facts::Facts;
pub(crate) use lawful::APPLY_LIMIT;

use self::{
    frames::Sighting,
    idle::IdleTimes,
    marks::{Identities, Serials},
    translations::Translations,
    tuples::UsedTuples,
};
use crate::{
    Notice, Tally,
    call::{Call, NEVER, Party, Time},
    expiring::Expiring,
    seating::ShardIx,
    world::World,
};

/// How many cases are judged in one go, so that frames do not wait behind thousands.
const BATCH_CASES: usize = 64;

enum Case {
    Attempt(Attempt),
    Wait(Wait),
    Check(Check),
    Sighting(Box<Sighting>),
}

pub(crate) struct Oracle {
    pub facts: Facts,
    pub tally: Tally,
    world: Arc<World>,
    shard: ShardIx,
    /// With the time up to which each needs the facts.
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
            tally: Tally::default(),
            shard,
            cases: VecDeque::new(),
            delivered: vec![Serials::default(); world.seating.shards() as usize],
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
                Case::Sighting(sighting) => self.judge_sighting(&sighting),
            }
        }
    }

    pub fn has_ready_cases(&self) -> bool {
        self.cases.front().is_some_and(|(at, _)| *at <= self.facts.complete)
    }

    /// Judges what is left by the facts at hand.
    pub fn finish(mut self) -> Tally {
        self.facts.complete = NEVER;
        while self.has_ready_cases() {
            self.judge_ready();
        }
        self.tally
    }
}
