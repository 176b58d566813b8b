//! Interrupt moderation, as a NIC does it.
//!
//! Being woken costs more than forwarding a packet, and costs the sender too. So an agent that is
//! woken again and again in quick succession naps instead, and takes what came meanwhile in one go.

use std::time::Duration;

/// One connection on a quiet host must not make this many quick wake-ups in a row.
const QUICK_WAKES: u32 = 8;

/// A nap that collects fewer datagrams than this saved nothing.
const WORTHWHILE_DATAGRAMS: usize = 2;

pub struct Moderation {
    nap: Duration,
    quick_wakes: u32,
    /// Since the agent last ran out of work.
    datagrams: usize,
    idle_at: Duration,
}

impl Moderation {
    /// A `nap` of zero turns it off.
    pub fn new(nap: Duration) -> Self {
        Self { nap, quick_wakes: 0, datagrams: 0, idle_at: Duration::ZERO }
    }

    pub fn count(&mut self, datagrams: usize) {
        self.datagrams += datagrams;
    }

    /// The agent has run out of work. Says how long to nap, if it should.
    pub fn on_idle(&mut self, now: Duration) -> Option<Duration> {
        let is_busy = match self.quick_wakes {
            QUICK_WAKES => self.datagrams >= WORTHWHILE_DATAGRAMS,
            _ => now < self.idle_at + self.nap,
        };
        self.quick_wakes = if is_busy { QUICK_WAKES.min(self.quick_wakes + 1) } else { 0 };
        (self.datagrams, self.idle_at) = (0, now);
        (self.quick_wakes == QUICK_WAKES).then_some(self.nap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 wake-ups, each with this many datagrams, end in a nap.
    fn naps(nap_us: u64, gap_us: u64, datagrams: usize) -> usize {
        let mut moderation = Moderation::new(Duration::from_micros(nap_us));
        let naps = (1..=100).filter_map(|wake| {
            moderation.count(datagrams);
            moderation.on_idle(Duration::from_micros(wake * gap_us))
        });
        naps.count()
    }

    #[test]
    fn it_naps_only_while_that_collects_several_datagrams() {
        assert!(naps(500, 100, 5) > 90);
        assert!(naps(500, 100, 1) < 15);
        assert_eq!((naps(500, 1000, 5), naps(0, 1, 5)), (0, 0));
    }
}
