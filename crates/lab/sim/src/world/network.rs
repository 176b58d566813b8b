//! The network. A stream keeps its order and stalls at a partition; a datagram may be
//! overtaken, lost or repeated.

use std::{collections::BTreeMap, time::Duration};

use meshgate_sync::timing::Now;
use rand::Rng;

use crate::{
    nodes::{Io, Message},
    scenario::{Fault, Node, RandomExt},
};

const LEAST_DELAY: Duration = Duration::from_micros(50);
/// Delays on one stream do not add up beyond this.
const MAX_STREAM_DELAY: Duration = Duration::from_millis(40);

pub struct Envelope {
    pub from: Node,
    pub to: Node,
    /// Which of the receiver's processes was running when it was sent.
    pub life: u32,
    pub message: Message,
    /// Since when it has waited for a receiver that is paused.
    pub stalled_at: Option<Now>,
}

impl Envelope {
    pub fn is_datagram(&self) -> bool {
        matches!(self.message, Message::Tunnel(..) | Message::RelayProbe(_) | Message::RelayCall(_))
    }
}

#[derive(Default)]
pub struct Network {
    /// In force now.
    faults: Vec<Fault>,
    /// When the last stream message, and the last undelayed datagram, arrives between each pair.
    tails: BTreeMap<(Node, Node, bool), Now>,
    stalled: Vec<Envelope>,
    /// What someone on the underlay has kept: the sender, the receiver and the datagram.
    recorded: Vec<(Node, Node, Message)>,
}

impl Network {
    pub fn begin(&mut self, fault: &Fault) {
        self.faults.push(fault.clone());
    }

    /// Returns all that was stalled, to be tried again at once.
    pub fn end(&mut self, fault: &Fault) -> Vec<Envelope> {
        if let Some(at) = self.faults.iter().position(|other| other == fault) {
            self.faults.remove(at);
        }
        std::mem::take(&mut self.stalled)
    }

    pub fn record(&mut self, Envelope { from, to, message, .. }: &Envelope) {
        if matches!(message, Message::Tunnel(..)) {
            self.recorded.push((*from, *to, message.clone()));
        }
    }

    /// Everything that `agent` was ever sent comes again, in order, beginning at once or a little later.
    pub fn replay(&self, agent: Node, io: &mut Io) -> Vec<(Now, Envelope)> {
        let longest = io.random.among([1, 300, 4_000]);
        let at = io.now + io.random.millis(0..longest);
        let again = |(from, to, message): (Node, Node, Message)| {
            (at, Envelope { from, to, life: 0, message, stalled_at: None })
        };
        self.recorded.iter().filter(|it| it.1 == agent).cloned().map(again).collect()
    }

    /// When each copy of a message arrives.
    pub fn route(&mut self, envelope: Envelope, io: &mut Io) -> [Option<(Now, Envelope)>; 2] {
        let Envelope { from, to, life, ref message, .. } = envelope;
        if from == Node::Users {
            return [Some((io.now, envelope)), None];
        }
        let delay =
            self.faults.iter().map(|f| if let Fault::Delay(ms) = f { *ms } else { 0 }).max();
        let tail = self.tails.entry((from, to, envelope.is_datagram())).or_default();
        *tail = (io.now + LEAST_DELAY + io.random.millis(0..1)).max(*tail);
        let at =
            *tail + delay.filter(|&ms| ms > 0).map_or(Duration::ZERO, |ms| io.random.millis(0..ms));
        let lagged = self.faults.iter().find_map(|fault| match (fault, from) {
            (Fault::Lag(agents, lag, until), Node::Relay(_)) if agents.contains(&to) => {
                Some((io.now + *lag).min(*until))
            }
            _ => None,
        });
        if !envelope.is_datagram() {
            *tail = at.min(io.now + MAX_STREAM_DELAY).max(*tail).max(lagged.unwrap_or_default());
            return [Some((*tail, envelope)), None];
        }
        if lagged.is_some() {
            return [None, None];
        }
        let at = at + self.straggle(message, io);
        let queued = self.faults.iter().filter_map(|fault| match (fault, message) {
            (Fault::FullLinks(millis), Message::Tunnel(..)) => Some(*millis),
            (Fault::SlowLink(agent, most), Message::Tunnel(..)) if [from, to].contains(agent) => {
                Some(wandering(*most, io.now))
            }
            _ => None,
        });
        let at = at + Duration::from_millis(queued.max().unwrap_or(0));
        let percent = self.faults.iter().filter_map(|fault| match (fault, message) {
            (Fault::Lose(percent), Message::Tunnel(..)) => Some(*percent),
            _ => None,
        });
        let percent = percent.max().unwrap_or(0);
        let copy = io.random.random_ratio(percent, 100).then(|| {
            (
                at + io.random.millis(0..300),
                Envelope { from, to, life, message: message.clone(), stalled_at: None },
            )
        });
        [(!io.random.random_ratio(percent, 100)).then_some((at, envelope)), copy]
    }

    fn straggle(&self, message: &Message, io: &mut Io) -> Duration {
        let longest = self.faults.iter().find_map(|fault| match (fault, message) {
            (Fault::Straggle(ms), Message::Tunnel(..)) => Some(*ms),
            _ => None,
        });
        let longest = longest.filter(|_| io.random.random_ratio(1, 5));
        longest.map_or(Duration::ZERO, |ms| io.random.millis(0..ms))
    }

    /// Gives a message back if its receiver can have it now.
    pub fn admit(&mut self, mut envelope: Envelope, is_paused: bool, now: Now) -> Option<Envelope> {
        let pair = (envelope.from, envelope.to);
        let is_cut =
            self.faults.iter().any(|f| matches!(f, Fault::Cut(cut) if cut.contains(&pair)));
        if !is_cut && !is_paused {
            return Some(envelope);
        }
        if !(is_cut && envelope.is_datagram()) {
            envelope.stalled_at.get_or_insert(now);
            self.stalled.push(envelope);
        }
        None
    }

    /// Whether an agent is told that its own work fills its CPU, and its link.
    pub fn filled_by(&self, agent: Node) -> (bool, bool) {
        let are_links_full = self.faults.iter().any(|it| matches!(it, Fault::FullLinks(_)));
        (self.faults.contains(&Fault::Backlog(agent)), are_links_full)
    }

    /// How long an agent is told that a packet has waited for it.
    pub fn waited(&self, envelope: &Envelope, io: &mut Io) -> Duration {
        match envelope.stalled_at {
            Some(since) => io.now - since,
            None if self.faults.contains(&Fault::Backlog(envelope.to)) => io.random.millis(50..110),
            None => Duration::ZERO,
        }
    }
}

/// It rises from a third of `most_ms` to that and falls again, too slowly for datagrams to overtake each other.
fn wandering(most_ms: u64, now: Now) -> u64 {
    const RISE_MS: u64 = 700;
    let risen_ms = (now.as_millis() as u64 % (2 * RISE_MS)).abs_diff(RISE_MS);
    most_ms * (RISE_MS + 2 * risen_ms) / (3 * RISE_MS)
}
