//! What an agent has learned of each relay by trying it, which no probe can tell.

use std::time::Duration;

use crate::timing::{HEARTBEAT, JOIN_TIMEOUT, Now, SILENCE};

/// A relay whose stream has failed is the last choice for this long.
const DISGRACE: Duration = Duration::from_secs(30);

/// So is one from which the agent has been called again this soon after it could go back, and each time for twice as long.
const RELAPSE: Duration = Duration::from_secs(60);

/// A relay that answers no probe may be far away, so each stream to it gets twice as long as the one
/// before, this many times.
const MAX_DOUBLINGS: u32 = 3;

/// Only a new stream can show that a partition has healed, since TCP backs off for much longer. This
/// is for one that has not connected, and so costs its relay nothing, or where no probe was ever answered.
const QUICK_RETRY: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// No new stream is opened to it before this, if it answers probes.
    retry_at: Now,
    /// The same if it does not.
    blind_retry_at: Now,
    blind_tries: u32,
    /// A stream has been opened to it since the last fresh batch, and has not ended.
    is_being_tried: bool,
    /// Goes before both, while its newest stream has no TCP connection.
    redial_at: Option<Now>,
    /// Its wait has been cut short since the last fresh batch.
    has_recovered: bool,
    /// Until when it is in [`DISGRACE`].
    disgraced: Now,
}

#[derive(Debug)]
pub(super) struct Attempts {
    relays: Vec<Record>,
    /// For each, how often in a row the agent has been called away from it, and until when another call adds to that.
    calls: Vec<(u32, Now)>,
    /// How many streams have been opened since a fresh batch last came.
    pub count: usize,
    pub probes_have_worked: bool,
}

impl Attempts {
    pub fn new(relays: usize) -> Self {
        let calls = vec![(0, Now::ZERO); relays];
        Self { relays: vec![Record::default(); relays], calls, count: 0, probes_have_worked: false }
    }

    pub fn may_try(&self, relay: usize, answers: bool, now: Now) -> bool {
        let record = self.relays[relay];
        now >= if answers { record.retry_at } else { record.blind_retry_at }
            || self.may_redial(relay, now)
    }

    pub fn may_redial(&self, relay: usize, now: Now) -> bool {
        self.relays[relay].redial_at.is_some_and(|at| now >= at)
    }

    pub fn is_being_tried(&self, relay: usize) -> bool {
        self.relays[relay].is_being_tried
    }

    pub fn is_dialling(&self, relay: usize) -> bool {
        self.relays[relay].redial_at.is_some()
    }

    pub fn set_dialling(&mut self, relay: usize, is_dialling: bool, now: Now) {
        self.relays[relay].redial_at = is_dialling.then_some(now + QUICK_RETRY);
    }

    pub fn opened(&mut self, relay: usize, answers: bool, now: Now) {
        let record = &mut self.relays[relay];
        // A stream that was opened into a partition is waiting out TCP's backoff when that heals.
        record.retry_at = now + if answers { JOIN_TIMEOUT } else { SILENCE };
        let life = JOIN_TIMEOUT * (1 << record.blind_tries.min(MAX_DOUBLINGS));
        record.blind_retry_at = now + if self.probes_have_worked { life } else { QUICK_RETRY };
        record.redial_at = None;
        record.is_being_tried = true;
        record.blind_tries += u32::from(!answers);
        self.count += 1;
    }

    /// The relay's stream is open and has been heard from, so a second one would gain nothing.
    pub fn keep(&mut self, relay: usize, even_if_it_answers: bool, now: Now) {
        let record = &mut self.relays[relay];
        record.blind_retry_at = record.blind_retry_at.max(now + JOIN_TIMEOUT);
        record.redial_at = None;
        if even_if_it_answers {
            // By then a fresh batch on it has won. If none has, its relay may be waiting for confirmations.
            record.retry_at = now + SILENCE;
        }
    }

    /// It was starved and is well now, but the stream that it took may be dead. That counts once in a search.
    pub fn recovered(&mut self, relay: usize, now: Now) {
        let record = &mut self.relays[relay];
        if record.is_being_tried && !std::mem::replace(&mut record.has_recovered, true) {
            record.retry_at = record.retry_at.min(now);
        }
    }

    pub fn ended(&mut self, relay: usize, retry_at: Now) {
        let record = &mut self.relays[relay];
        (record.retry_at, record.blind_retry_at) = (retry_at, retry_at + HEARTBEAT);
        (record.blind_tries, record.redial_at, record.is_being_tried) = (0, None, false);
    }

    /// This relay has sent a fresh batch, and the other streams are closed.
    pub fn succeeded(&mut self, relay: usize) {
        self.relays[relay].disgraced = Now::ZERO;
        if std::mem::take(&mut self.count) > 0 {
            let forget =
                |it: &mut Record| *it = Record { disgraced: it.disgraced, ..Record::default() };
            self.relays.iter_mut().for_each(forget);
        }
    }

    pub fn disgrace(&mut self, relay: usize, now: Now) {
        let record = &mut self.relays[relay];
        record.disgraced = record.disgraced.max(now + DISGRACE);
    }

    /// One stall is forgiven. A machine that stalls again and again would delay a change each time that the agent is back.
    pub fn left_on_call(&mut self, relay: usize, now: Now) {
        let (earlier, until) = self.calls[relay];
        let earlier = if now < until { earlier.min(MAX_DOUBLINGS) } else { 0 };
        let away = if earlier == 0 { Duration::ZERO } else { DISGRACE * (1 << earlier) };
        self.calls[relay] = (earlier + 1, now + away + RELAPSE);
        self.relays[relay].disgraced = now + away;
    }

    /// Until when, if it is.
    pub fn disgraced(&self, relay: usize, now: Now) -> Option<Now> {
        Some(self.relays[relay].disgraced).filter(|until| now < *until)
    }
}
