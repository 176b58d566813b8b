//! After a restore, gateways ask each other about ports that they have not seen in use.
//!
//! A VM can come and go while one gateway is behind, or restarts. But a server answers only what some
//! gateway has carried, and that one had the VM's ports in its config. So ports are free if a gateway that
//! has missed nothing says so, or if none of them has seen another VM there and none has forgotten any.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
};

use meshgate_model::{Epoch, HostId};
use meshgate_schema::Schema;

use super::port_rest::PortUse;

/// So that a message fits in one packet.
pub(super) const PORTS_PER_MESSAGE: usize = 16;

/// How many further questions each round of probes repeats, beside the latest.
const REPEATED: usize = 4 * PORTS_PER_MESSAGE;

/// Of further ports it asks nothing, and goes by its own note.
const MAX_QUESTIONS: usize = 1 << 18;

/// What one gateway knows of the ports that a VM has after a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) enum Finding {
    /// It cannot say what it has carried.
    #[default]
    #[schema(1)]
    Unsure,
    /// Another VM had some of them just before.
    #[schema(2)]
    Taken,
    /// The same VM had them all.
    #[schema(3)]
    Own,
    /// No other VM had any.
    #[schema(4)]
    Free,
    /// It has carried nothing for another VM there, but it may have missed one.
    #[schema(5)]
    Unseen,
}

/// A question or its answer, which stays true for as long as the rest after that restore lasts.
#[derive(Clone, Debug, Schema)]
#[schema(skip_unknown)]
pub(super) struct PortFindings {
    #[schema(1)]
    pub epoch: Epoch,
    /// In a question, the findings mean nothing.
    #[schema(2)]
    pub ports: Vec<(PortUse, Finding)>,
}

#[derive(Debug, Default)]
struct Answers {
    is_taken: bool,
    is_free: bool,
    /// The gateways that have yet to give a sure one.
    awaited: Vec<HostId>,
}

#[derive(Debug, Default)]
pub(super) struct PortInquiry {
    answers: BTreeMap<PortUse, Answers>,
    /// The questions that some gateway has yet to answer, and the last that was repeated.
    open: BTreeSet<PortUse>,
    cursor: Option<PortUse>,
    /// A VM is most likely waiting for these.
    latest: VecDeque<PortUse>,
    /// Whether some of those have never been sent.
    pub has_news: bool,
}

impl PortInquiry {
    /// `others` are the gateways that may have carried these ports.
    pub fn begin(&mut self, ports: PortUse, others: Vec<HostId>) {
        if self.answers.len() >= MAX_QUESTIONS || self.answers.contains_key(&ports) {
            return;
        }
        if !others.is_empty() {
            self.open.insert(ports);
            self.latest.truncate(PORTS_PER_MESSAGE - 1);
            self.latest.push_front(ports);
            self.has_news = true;
        }
        self.answers.insert(ports, Answers { awaited: others, ..Answers::default() });
    }

    pub fn latest(&self) -> Vec<PortUse> {
        self.latest.iter().copied().filter(|it| self.open.contains(it)).collect()
    }

    /// The latest questions, and the next of the others in turn.
    pub fn next_round(&mut self) -> Vec<PortUse> {
        let after = self.cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let mut next =
            Vec::from_iter(self.open.range((after, Bound::Unbounded)).take(REPEATED).copied());
        self.cursor = next.get(REPEATED - 1).copied();
        next.retain(|it| !self.latest.contains(it));
        [self.latest(), next].concat()
    }

    pub fn is_taken(&self, ports: PortUse) -> bool {
        self.answers.get(&ports).is_some_and(|it| it.is_taken)
    }

    /// Whether all have answered, and none knows of another VM.
    pub fn is_cleared(&self, ports: PortUse) -> bool {
        self.answers.get(&ports).is_some_and(|it| !it.is_taken && it.awaited.is_empty())
    }

    pub fn awaits(&self, ports: &PortUse, gateway: HostId) -> bool {
        self.answers.get(ports).is_some_and(|it| it.awaited.contains(&gateway))
    }

    /// One message of questions, so that thousands take round trips and not rounds.
    pub fn next_after(&self, last: PortUse, gateway: HostId) -> Vec<PortUse> {
        let later = self.open.range((Bound::Excluded(last), Bound::Unbounded));
        let later = later.chain(self.open.range(..last)).take(REPEATED);
        later.filter(|it| self.awaits(it, gateway)).take(PORTS_PER_MESSAGE).copied().collect()
    }

    /// Returns whether that was awaited.
    pub fn hear(&mut self, gateway: HostId, ports: PortUse, finding: Finding) -> bool {
        let Some(answers) = self.answers.get_mut(&ports) else { return false };
        let was_awaited = answers.awaited.contains(&gateway);
        match finding {
            Finding::Unsure => return false,
            Finding::Taken => answers.is_taken = true,
            Finding::Own | Finding::Free => answers.is_free = true,
            Finding::Unseen => {}
        }
        answers.awaited.retain(|&it| it != gateway);
        if answers.is_taken || answers.awaited.is_empty() {
            self.open.remove(&ports);
        }
        was_awaited
    }

    /// Whether the ports may be used, given this gateway's `own` finding.
    pub fn permits(&self, ports: PortUse, own: Finding) -> bool {
        let answers = self.answers.get(&ports);
        match own {
            Finding::Taken => false,
            _ if answers.is_some_and(|it| it.is_taken) => false,
            Finding::Own | Finding::Free => true,
            Finding::Unseen => answers.is_some_and(|it| it.is_free || it.awaited.is_empty()),
            Finding::Unsure => answers.is_some_and(|it| it.is_free),
        }
    }
}
