//! Lets an emulated host take its guest's answer ahead of the other hosts on its core.
//!
//! A real host wakes for that at once. Here it would wait behind hundreds of others for a second time, and
//! meanwhile lose from the caches all that it has just looked up. See journal/full-cores.md.

use std::{mem, time::Duration};

pub struct Precedence {
    /// How long a guest's frame last waited without precedence.
    waited: Duration,
    has_delivered: bool,
    is_held: bool,
    /// How many wake-ups in a row have had it.
    answers: u8,
    most: u8,
    long: Duration,
}

impl Default for Precedence {
    fn default() -> Self {
        let var = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
        Self {
            waited: Duration::ZERO,
            has_delivered: false,
            is_held: false,
            answers: 0,
            most: var("MOST", 0) as u8,
            long: Duration::from_micros(var("LONG", 2000)),
        }
    }
}

impl Precedence {
    pub fn note_frame(&mut self, waited: Duration) {
        if self.answers == 0 {
            self.waited = waited;
        }
    }

    pub fn note_delivery(&mut self) {
        self.has_delivered = true;
    }

    /// Whether the host, which is about to sleep, goes first when it wakes.
    pub fn begin(&mut self) -> bool {
        let is_wanted = mem::take(&mut self.has_delivered) && self.waited >= self.long;
        self.is_held = is_wanted && self.answers < self.most;
        self.answers = if self.is_held { self.answers + 1 } else { 0 };
        self.is_held
    }

    /// Whether it did. That lasts for one turn.
    pub fn end(&mut self) -> bool {
        mem::take(&mut self.is_held)
    }
}
