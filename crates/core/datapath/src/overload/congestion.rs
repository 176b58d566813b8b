//! Sheds packets at their sender while a path through the underlay is full.
//!
//! A network that ignores priority marks queues config behind tenants' traffic, and only the senders
//! can keep that queue short. The round trips leave out all the time spent in either agent, so a slow
//! or paused peer does not look like a full link.
//!
//! Each underlay address that is late has a controller. One more stands for this agent's own link, and
//! sheds only while every path is late.

use std::{collections::BTreeMap, hash::BuildHasher, net::IpAddr, time::Duration};

use foldhash::fast::FixedState;
use meshgate_model::SplitMix;
use meshgate_wire::packet::Ipv4;
use smallvec::SmallVec;

use super::controller::{Controller, MAX_LEVEL};

/// A shorter round trip shows no queue, so any loss on that path has another cause.
pub const NOTABLE_DELAY: Duration = Duration::from_millis(20);

/// A link with a small buffer loses packets before its delay is long. Each 1% counts as 10 ms.
const SECONDS_PER_LOSS: f32 = 1.0;

/// The loss is averaged over about this many packets.
const LOSS_PACKETS: f32 = 64.0;

/// Fewer late paths than this may all be late at their far ends.
const PATHS_TO_BLAME_LINK: usize = 3;

/// Any further paths have only the controller of the link.
const MAX_PATHS: usize = 256;
const SWEEP_GAP: Duration = Duration::from_secs(1);

/// A flow that has sent this much in one period, which is 5 Mbit/s, is bulk for the rest of it.
const BULK_BYTES: u32 = 64 << 10;
const BULK_PERIOD: Duration = Duration::from_millis(100);
const BULK_COUNTERS: usize = 1_024;

/// Bulk is shed first, and this many times as steeply. New connections follow from this level.
const BULK_STEEPNESS: f32 = 8.0;
const NEW_FROM_LEVEL: f32 = 0.25;

/// If that is not enough, config would soon be late. So from this round trip in seconds, all other
/// packets are shed too, until at twice that only this share passes.
const ALL_FROM_DELAY: f32 = 1.0;
const LEAST_SHARE_OF_ALL: f32 = 0.25;

pub struct Congestion {
    link: Controller,
    /// Some of the addresses that have been late since the link's controller was idle.
    late_addresses: SmallVec<[IpAddr; PATHS_TO_BLAME_LINK]>,
    paths: BTreeMap<IpAddr, Controller>,
    next_sweep: Duration,
    /// The share of packets that follow a lost one.
    loss: f32,
    /// The bytes that flows have sent in this period, by a hash of their tuples. Empty unless it sheds.
    flow_bytes: Vec<u32>,
    period_end: Duration,
    random: SplitMix,
    seed: u64,
}

impl Congestion {
    pub fn new(seed: u64) -> Self {
        Self {
            link: Controller::default(),
            late_addresses: SmallVec::new(),
            paths: BTreeMap::new(),
            next_sweep: Duration::ZERO,
            loss: 0.0,
            flow_bytes: Vec::new(),
            period_end: Duration::ZERO,
            random: SplitMix::new(seed),
            seed,
        }
    }

    pub fn note(&mut self, from: IpAddr, round_trip: Duration, follows_gap: bool, now: Duration) {
        self.loss += (f32::from(u8::from(follows_gap)) - self.loss) / LOSS_PACKETS;
        let for_loss = if round_trip >= NOTABLE_DELAY { self.loss * SECONDS_PER_LOSS } else { 0.0 };
        let delay = round_trip.as_secs_f32() + for_loss;
        if self.link.is_idle(now) {
            self.late_addresses.clear();
        }
        self.link.note(delay, now);
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_GAP;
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
            path.note(delay, now);
        }
    }

    fn own_link(&self) -> Option<&Controller> {
        (self.late_addresses.len() == PATHS_TO_BLAME_LINK).then_some(&self.link)
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        self.own_link().into_iter().chain(self.paths.values()).any(|it| it.level(now) > 0.0)
    }

    /// Draws whether a packet for this underlay address is dropped.
    pub fn sheds(&mut self, to: IpAddr, packet: &Ipv4<&[u8]>, is_new: bool, now: Duration) -> bool {
        let controllers = || self.own_link().into_iter().chain(self.paths.get(&to));
        let level = controllers().map(|it| it.level(now)).fold(0.0, f32::max);
        if level == 0.0 {
            return false;
        }
        let delay = controllers().map(|it| it.delay(now)).fold(0.0, f32::max);
        let share = if is_new {
            (NEW_FROM_LEVEL - level).exp()
        } else if self.count_bytes(packet, now) > BULK_BYTES {
            (-MAX_LEVEL.min(BULK_STEEPNESS * level)).exp()
        } else {
            let excess = (delay / ALL_FROM_DELAY - 1.0).min(1.0);
            1.0 - excess * (1.0 - LEAST_SHARE_OF_ALL)
        };
        f32::from(self.random.next_u64() as u16) >= share * 65_536.0
    }

    /// Returns what the packet's flow has sent in this period.
    fn count_bytes(&mut self, packet: &Ipv4<&[u8]>, now: Duration) -> u32 {
        if now >= self.period_end {
            self.period_end = now + BULK_PERIOD;
            self.flow_bytes.clear();
            self.flow_bytes.resize(BULK_COUNTERS, 0);
            // Other flows share a counter with the bulk ones in each period.
            self.seed = self.random.next_u64();
        }
        let hash = FixedState::with_seed(self.seed).hash_one(packet.tuple());
        let bytes = &mut self.flow_bytes[hash as usize % BULK_COUNTERS];
        *bytes = bytes.saturating_add(packet.bytes().len() as u32);
        *bytes
    }
}

#[cfg(test)]
#[path = "congestion_tests.rs"]
mod tests;
