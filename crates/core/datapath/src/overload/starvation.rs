//! Whether an agent gets too little CPU to read its packets in time.
//!
//! The fair queue cannot help then, because the packets wait before it, and all tenants' alike. An agent
//! that shares its core also catches up each time that it runs, so only its longest waits show the
//! trouble. Those are held at a target in the same way as a path's round trip.

use std::time::Duration;

use super::{
    controller::{Controller, Priority},
    shedding::{Offer, Pressure, Shedding},
};

/// The controller's delays are for round trips. Scaled by the first, shedding begins at waits of 67 ms.
/// Scaled by the second, it holds them at 16 or 36, so that few reach the 100 at which any packet is dropped.
const SCALE: f32 = 1.5;
const SHEDDING_SCALE: f32 = 2.5;

/// The longest wait in each interval counts.
const INTERVAL: Duration = Duration::from_millis(50);

/// A connection that another agent has already spent time on is shed only this much later.
const FORWARDED_LEVELS: f32 = 1.5;

pub struct Starvation {
    interval_end: Duration,
    longest: Duration,
    controller: Controller,
    shedding: Shedding,
}

impl Starvation {
    pub fn is_late(waited: Duration) -> bool {
        Controller::is_late(waited.as_secs_f32() * SCALE)
    }

    pub fn new(seed: u64) -> Self {
        Self {
            interval_end: Duration::ZERO,
            longest: Duration::ZERO,
            controller: Controller::default(),
            shedding: Shedding::new(seed),
        }
    }

    pub fn note(&mut self, waited: Duration, now: Duration) {
        self.longest = self.longest.max(waited);
        if now >= self.interval_end {
            let scale = if self.is_shedding(now) { SHEDDING_SCALE } else { SCALE };
            self.controller.note(self.longest.as_secs_f32() * scale, now);
            (self.interval_end, self.longest) = (now + INTERVAL, Duration::ZERO);
        }
    }

    /// Whether it remembers nothing that matters.
    pub fn is_idle(&self, now: Duration) -> bool {
        !Self::is_late(self.longest) && self.controller.is_calm(now)
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        self.controller.is_shedding(now)
    }

    /// Draws whether a packet that would open a connection is dropped.
    pub fn sheds(&mut self, offer: Offer, is_forwarded: bool, now: Duration) -> bool {
        let allowance = if is_forwarded { FORWARDED_LEVELS } else { 0.0 };
        let [low_level, high_level] =
            [Priority::Low, Priority::High].map(|it| self.controller.level(it, now) - allowance);
        low_level > 0.0
            && self.shedding.sheds(Pressure { low_level, high_level, delay: 0.0 }, offer, now)
    }
}
