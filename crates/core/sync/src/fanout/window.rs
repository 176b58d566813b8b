//! How many prompt batches may be on their way at once.
//!
//! A relay can write an edit to its agents faster than a link or a machine that they share can take
//! it. The edit is then no sooner, and packets and urgent batches wait behind it. So, as in TCP, the
//! confirmations clock the sends: while they take their usual time the relay sends at full speed, and
//! when they slow down, so does it. The periodic round ignores the window, so that costs no agent more
//! than its next turn.

use std::{collections::BTreeSet, time::Duration};

use super::StreamId;
use crate::timing::Now;

/// The window holds one batch for each such part of the usual delay. One core sends no faster.
const SEND_TIME: Duration = Duration::from_micros(20);

const MIN_BATCHES: usize = 16;

/// A batch gives up its place after this many times the usual delay, since its agent may be frozen.
const PATIENCE: u32 = 8;

/// Each confirmation moves the usual delay by one part in this many.
const STEP_DIVISOR: u32 = 1024;

#[derive(Debug)]
pub(super) struct Window {
    /// An estimate of the median time until a batch of the periodic round is confirmed.
    usual_delay: Duration,
    /// When each batch was sent, and to whom.
    in_flight: BTreeSet<(Now, StreamId)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { usual_delay: Duration::from_millis(5), in_flight: BTreeSet::new() }
    }
}

impl Window {
    pub fn is_open(&mut self, now: Now) -> bool {
        while self.next_expiry().is_some_and(|expiry| expiry <= now) {
            self.in_flight.pop_first();
        }
        let batches = self.usual_delay.div_duration_f64(SEND_TIME) as usize;
        self.in_flight.len() < batches.max(MIN_BATCHES)
    }

    /// When the oldest batch gives up its place.
    pub fn next_expiry(&self) -> Option<Now> {
        let patience = self.usual_delay.max(SEND_TIME * MIN_BATCHES as u32) * PATIENCE;
        self.in_flight.first().map(|(sent, _)| *sent + patience)
    }

    /// A prompt batch has been sent.
    pub fn sent(&mut self, stream: StreamId, now: Now) {
        self.in_flight.insert((now, stream));
    }

    /// A batch of any kind has been confirmed.
    pub fn confirmed(&mut self, stream: StreamId, sent: Now, now: Now) {
        // What comes during a fan-out says little about the usual.
        if !self.in_flight.remove(&(sent, stream)) && self.in_flight.is_empty() {
            let step = self.usual_delay / STEP_DIVISOR + Duration::from_nanos(1);
            self.usual_delay = match now.saturating_sub(sent) > self.usual_delay {
                true => self.usual_delay + step,
                false => self.usual_delay.saturating_sub(step),
            };
        }
    }
}
