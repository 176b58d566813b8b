//! Confirmations for a host whose relay is of the first format, and so echoes none.
//!
//! That relay's reply to a probe proves the same. It says how long ago the store's leader confirmed
//! which revision, and it was written after the probe was sent. No delay can make that look newer.

use std::{collections::VecDeque, time::Duration};

use meshgate_model::{Revision, SplitMix};
use meshgate_wire::stream::RelayProbe;

use crate::timing::Now;

/// Between two probes, while a request is open.
const PROBE_GAP: Duration = Duration::from_millis(50);

/// A request is given up after this long. The host makes another if it still hears the relay.
const ASK_LIFE: Duration = Duration::from_secs(2);

/// Of requests, of probes and of proofs. The oldest is forgotten.
const MAX_KEPT: usize = 64;

/// A host's requests for a [confirmation](meshgate_wire::stream::Wanted::Confirmation).
#[derive(Debug)]
pub struct Echoes {
    random: SplitMix,
    /// Each number with when it was asked, and each nonce with when it was sent.
    asks: VecDeque<(u64, Now)>,
    probes: VecDeque<(u64, Now)>,
    /// A number that holds once the host has this revision.
    proofs: VecDeque<(u64, Revision)>,
    next_probe: Now,
}

fn push<T>(queue: &mut VecDeque<T>, item: T) {
    queue.drain(..(queue.len() + 1).saturating_sub(MAX_KEPT));
    queue.push_back(item);
}

impl Echoes {
    /// The seed must be hard to guess.
    pub fn new(seed: u64) -> Self {
        let (asks, probes, proofs) = <_>::default();
        Self { random: SplitMix::new(seed), asks, probes, proofs, next_probe: Now::ZERO }
    }

    /// The host has asked.
    pub fn ask(&mut self, number: u64, now: Now) {
        push(&mut self.asks, (number, now));
    }

    /// When [`poll`](Self::poll) has something to do.
    pub fn deadline(&self) -> Option<Now> {
        self.asks.front().map(|_| self.next_probe)
    }

    /// A probe to send to the relay in use.
    pub fn poll(&mut self, now: Now) -> Option<RelayProbe> {
        self.asks.retain(|(_, at)| now < *at + ASK_LIFE);
        self.deadline().filter(|due| *due <= now)?;
        let nonce = self.random.next_u64();
        push(&mut self.probes, (nonce, now));
        self.next_probe = now + PROBE_GAP;
        Some(RelayProbe { nonce, ..RelayProbe::default() })
    }

    /// Takes any reply, and ignores those to other probes.
    pub fn reply(&mut self, reply: RelayProbe) {
        let Some(&(_, sent)) = self.probes.iter().find(|it| it.0 == reply.nonce) else { return };
        // The age is rounded down, and the two clocks may differ a little in speed.
        let age = Duration::from_millis(u64::from(reply.stale_ms) * 101 / 100 + 2);
        let answered = self.asks.partition_point(|(_, at)| *at + age < sent);
        let answered = answered * usize::from(reply.revision > Revision::ZERO);
        if let Some((number, _)) = self.asks.drain(..answered).next_back() {
            push(&mut self.proofs, (number, reply.revision));
        }
    }

    /// Whether [`take`](Self::take) may have something.
    pub fn has_proof(&self) -> bool {
        !self.proofs.is_empty()
    }

    /// The echo for a host that has all that it needs up to `revision`, if there is a new one.
    pub fn take(&mut self, revision: Revision) -> Option<u64> {
        let last = self.proofs.iter().rposition(|(_, needs)| *needs <= revision)?;
        self.proofs.drain(..=last).next_back().map(|(number, _)| number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_that_began_after_the_request_confirms_it() {
        let (mut echoes, ms) = (Echoes::new(1), Duration::from_millis);
        echoes.ask(7, ms(1000));
        let early = echoes.poll(ms(1010)).unwrap();
        assert_eq!(echoes.poll(ms(1020)), None);
        let late = echoes.poll(ms(1100)).unwrap();
        let reply = |probe| RelayProbe { revision: Revision(5), stale_ms: 40, ..probe };
        // However late it comes, it counts from when its probe was sent.
        echoes.reply(reply(early));
        echoes.reply(reply(RelayProbe::default()));
        assert_eq!(echoes.take(Revision(5)), None);
        echoes.reply(reply(late));
        assert_eq!(echoes.take(Revision(4)), None, "the host lacks a change");
        assert_eq!((echoes.take(Revision(5)), echoes.deadline()), (Some(7), None));
    }
}
