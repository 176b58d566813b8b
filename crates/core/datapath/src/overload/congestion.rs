//! Which paths through the underlay are full.
//!
//! A network that ignores priority marks queues config behind tenants' traffic, and only the senders
//! can keep that queue short. The round trips leave out all the time spent in either agent, so a slow
//! or paused peer does not look like a full link.
//!
//! Each underlay address that is late has a controller. One more stands for this agent's own link, and
//! sheds only while every path is late.

use std::{cmp::min_by, collections::BTreeMap, net::IpAddr, time::Duration};

use smallvec::SmallVec;

use super::{
    controller::{Controller, Priority},
    shedding::{Offer, Pressure, Shedding},
};

/// A shorter round trip shows no queue, so any loss on that path has another cause.
pub const NOTABLE_DELAY: Duration = Duration::from_millis(20);

/// A link with a small buffer loses packets before its delay is long. Each 1% counts as 10 ms.
const SECONDS_PER_LOSS: f32 = 1.0;

/// The loss is averaged over about this many packets.
const LOSS_PACKETS: f32 = 64.0;

/// A link that loses more than this may have a full queue.
const NOTABLE_LOSS: f32 = 0.02;

/// Fewer late paths than this may all be late at their far ends.
const PATHS_TO_BLAME_LINK: usize = 3;

/// Any further paths have only the controller of the link.
const MAX_PATHS: usize = 256;
const SWEEP_GAP: Duration = Duration::from_secs(1);

pub struct Congestion {
    /// It goes by whole round trips, and so learns a length that all paths have.
    link: Controller,
    /// The same without each path's own length, where that is known. The link is full only if both say so.
    link_queue: Controller,
    /// Some of the addresses that have been late since the link's controller was idle.
    late_addresses: SmallVec<[IpAddr; PATHS_TO_BLAME_LINK]>,
    paths: BTreeMap<IpAddr, Controller>,
    next_sweep: Duration,
    /// The share of packets that follow a lost one.
    loss: f32,
    shedding: Shedding,
}

impl Congestion {
    pub fn new(seed: u64) -> Self {
        Self {
            link: Controller::default(),
            link_queue: Controller::default(),
            late_addresses: SmallVec::new(),
            paths: BTreeMap::new(),
            next_sweep: Duration::ZERO,
            loss: 0.0,
            shedding: Shedding::new(seed),
        }
    }

    pub fn note(&mut self, from: IpAddr, round_trip: Duration, follows_gap: bool, now: Duration) {
        self.loss += (f32::from(u8::from(follows_gap)) - self.loss) / LOSS_PACKETS;
        let for_loss = if round_trip >= NOTABLE_DELAY { self.loss * SECONDS_PER_LOSS } else { 0.0 };
        let delay = round_trip.as_secs_f32() + for_loss;
        if self.link.is_idle(now) {
            self.late_addresses.clear();
        }
        let (distance, is_losing) =
            (self.paths.get(&from).map_or(0.0, Controller::distance), self.loss > NOTABLE_LOSS);
        self.link.note(delay, is_losing, now);
        self.link_queue.note((delay - distance).max(0.0), is_losing, now);
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_GAP;
            self.shedding.expire(now);
            self.paths.retain(|_, path| !path.is_idle(now));
        }
        if Controller::is_late(delay) {
            if self.late_addresses.len() < PATHS_TO_BLAME_LINK
                && !self.late_addresses.contains(&from)
            {
                self.late_addresses.push(from);
            }
            if self.paths.len() < MAX_PATHS {
                self.paths.entry(from).or_default();
            }
        }
        if let Some(path) = self.paths.get_mut(&from) {
            path.note(delay, is_losing, now);
        }
    }

    fn own_link(&self, now: Duration) -> Option<&Controller> {
        let level = |it: &&Controller| it.level(Priority::Low, now);
        let calmer = || min_by(&self.link, &self.link_queue, |a, b| level(a).total_cmp(&level(b)));
        (self.late_addresses.len() == PATHS_TO_BLAME_LINK).then(calmer)
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        self.own_link(now).into_iter().chain(self.paths.values()).any(|it| it.is_shedding(now))
    }

    pub fn first_tries_shed(&self) -> u64 {
        self.shedding.first_tries_shed
    }

    /// Draws whether a packet for this underlay address is dropped.
    pub fn sheds(&mut self, to: IpAddr, offer: Offer, now: Duration) -> bool {
        let controllers = self.own_link(now).into_iter().chain(self.paths.get(&to));
        let pressure = controllers.filter(|it| it.is_shedding(now)).fold(None, |most, it| {
            let Pressure { low_level, high_level, delay } = most.unwrap_or_default();
            Some(Pressure {
                low_level: it.level(Priority::Low, now).max(low_level),
                high_level: it.level(Priority::High, now).max(high_level),
                delay: it.delay().max(delay),
            })
        });
        pressure.is_some_and(|pressure| self.shedding.sheds(pressure, offer, now))
    }
}

#[cfg(test)]
#[path = "congestion_tests.rs"]
mod tests;
