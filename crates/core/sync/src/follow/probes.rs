//! An agent's rounds of probes, and what the relays have answered.

use meshgate_model::Revision;
use meshgate_wire::stream::RelayProbe;

#[derive(Debug)]
pub(super) struct Probes {
    /// Of this round and of the one before. A reply that has missed its own round counts in the
    /// next, or a distant relay's never would.
    nonces: [Option<u64>; 2],
    /// Each relay's latest reply since this round began.
    replies: Vec<Option<RelayProbe>>,
    /// The highest revision that each relay has ever answered with, or zero.
    highest: Vec<Revision>,
    previous_best: Option<Revision>,
    /// How often each has been asked since it last answered.
    unanswered: Vec<u32>,
}

impl Probes {
    pub fn new(relays: usize) -> Self {
        Self {
            nonces: [None; 2],
            replies: vec![None; relays],
            previous_best: None,
            highest: vec![Revision::ZERO; relays],
            unanswered: vec![0; relays],
        }
    }

    /// Begins a round, and returns what makes its question for each relay.
    pub fn begin(&mut self, nonce: u64) -> impl Fn(usize) -> RelayProbe + use<> {
        self.nonces = [Some(nonce), self.nonces[0]];
        self.previous_best = self.best();
        self.replies.fill(None);
        move |relay| RelayProbe { nonce: nonce ^ relay as u64, ..RelayProbe::default() }
    }

    /// Notes a reply, and says whose it is.
    pub fn note(&mut self, probe: RelayProbe) -> Option<usize> {
        let senders = self.nonces.iter().flatten().map(|nonce| probe.nonce ^ nonce);
        let relay = senders.flat_map(usize::try_from).find(|it| *it < self.replies.len())?;
        (self.replies[relay], self.unanswered[relay]) = (Some(probe), 0);
        self.highest[relay] = probe.revision.max(self.highest[relay]);
        Some(relay)
    }

    pub fn reply_of(&self, relay: usize) -> Option<RelayProbe> {
        *self.replies.get(relay)?
    }

    /// The highest revision in this round's replies, if there are any.
    pub fn best(&self) -> Option<Revision> {
        self.replies.iter().flatten().map(|probe| probe.revision).max()
    }

    pub fn asked(&mut self, relay: usize) {
        self.unanswered[relay] = self.unanswered[relay].saturating_add(1);
    }

    /// Whether probes say nothing of this relay: it has missed two, or none has answered.
    pub fn is_mute(&self, relay: usize) -> bool {
        self.has_missed_two(relay) || self.best().is_none()
    }

    pub fn has_missed_two(&self, relay: usize) -> bool {
        self.unanswered[relay] >= 2
    }

    pub fn all_have_answered_up_to(&self, revision: Revision) -> bool {
        self.highest.iter().all(|answer| (Revision(1)..=revision).contains(answer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_counts_in_its_own_round_and_in_the_next() {
        let mut probes = Probes::new(2);
        let asked = probes.begin(1 << 8)(1);
        for (round, sender) in [(2, Some(1)), (3, None)] {
            drop(probes.begin(round << 8));
            assert_eq!(probes.note(asked), sender);
        }
    }
}
