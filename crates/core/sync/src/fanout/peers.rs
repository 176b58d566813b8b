//! Relays watch each other, so that thousands of agents need not each be sent frequent heartbeats.
//!
//! An agent's probes tell more than half of the relays whom it follows. While one of them holds
//! a revision that this peer has not shown, it probes the peer. If the peer stays behind, because it is
//! frozen, starved or cut off from the store, it calls the peer's agents, which then look for
//! themselves. So nothing is sent while nothing changes, and a store election accuses nobody.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use meshgate_model::{Patience, Revision, SplitMix};
use meshgate_wire::stream::{RelayCall, RelayProbe};

use crate::timing::{CHECK_IN_PAUSE, LONE_SILENCE, Now, PEER_LAG, PEER_PROBE_PAUSE, PEER_SILENCE};

/// Beyond this many, the peer that was listed longest ago is forgotten.
const MAX_PEERS: usize = 64;

/// Further agents are not noted, and leave a frozen relay by their own timers.
const MAX_AGENTS: usize = 1 << 17;

/// An agent is forgotten after two lost probes in a row.
const AGENT_LIFE: Duration = CHECK_IN_PAUSE.1.saturating_mul(3);

/// A peer that only this relay cannot reach has its agents called no more often than every 8 s.
const MAX_BACKOFF: u32 = 64;

/// A false call sets hundreds of agents probing, so a late answer is remembered for long.
const NOISE_HALF_LIFE: Duration = Duration::from_secs(10);

/// A relay that was itself held up for this long accuses nobody: the whole machine may be slow.
const OWN_STALL: Duration = Duration::from_millis(150);

/// One that has two such stalls within this time is on an overloaded machine, and accuses nobody
/// until it has run for as long without one: it could serve the agents no better, and their moves would add to the load.
const UNSTEADY_TIME: Duration = Duration::from_secs(5);

/// What a [`PeerWatch`] sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram {
    /// To a peer.
    Probe(RelayProbe),
    /// To an agent.
    Call(RelayCall),
}

#[derive(Debug)]
struct Peer {
    listed_at: Now,
    /// Pairs its replies with it, whichever of its addresses they come from.
    nonce: u64,
    has_agents: bool,
    /// What its last reply showed that it can serve.
    serves: Revision,
    /// A revision that this relay holds and the peer has not shown, and since when.
    owes: Option<(Revision, Now)>,
    /// When it was sent the first probe that it has yet to answer.
    asked_at: Option<Now>,
    silence: Patience,
    /// It is given this many times as long. That doubles with each call in a row.
    backoff: u32,
}

impl Peer {
    /// Whether it has just stopped answering. One that has been dead for long has not.
    fn has_fallen_silent(&self, now: Now) -> bool {
        self.asked_at.is_some_and(|at| (at + PEER_SILENCE.0 / 2..at + PEER_LAG).contains(&now))
    }
}

/// One relay's watch on the others.
#[derive(Debug)]
pub struct PeerWatch {
    random: SplitMix,
    peers: BTreeMap<SocketAddr, Peer>,
    /// By the address of its probes: the peer that an agent follows, and when it said so.
    agents: BTreeMap<SocketAddr, (SocketAddr, Now)>,
    last_round: Now,
    last_stall: Option<Now>,
    is_unsteady: bool,
    next_expiry: Now,
    outbox: VecDeque<(SocketAddr, Datagram)>,
}

impl PeerWatch {
    /// It knows no peer yet. The seed should be random.
    pub fn new(seed: u64) -> Self {
        let (random, last_stall, is_unsteady) = (SplitMix::new(seed), None, false);
        Self {
            random,
            peers: BTreeMap::new(),
            agents: BTreeMap::new(),
            last_round: Now::ZERO,
            last_stall,
            is_unsteady,
            next_expiry: Now::ZERO,
            outbox: VecDeque::new(),
        }
    }

    /// An authenticated agent listed its relays. No other address is ever probed.
    pub fn learn(&mut self, relays: &[SocketAddr], now: Now) {
        for relay in relays.iter().take(MAX_PEERS) {
            let new = || Peer {
                listed_at: now,
                nonce: self.random.next_u64(),
                // After a restart, agents probe this relay before the first of them opens a stream.
                has_agents: self.agents.values().any(|(follows, _)| follows == relay),
                serves: Revision::ZERO,
                owes: None,
                asked_at: None,
                silence: Patience::new(PEER_SILENCE, NOISE_HALF_LIFE, now),
                backoff: 1,
            };
            self.peers.entry(*relay).or_insert_with(new).listed_at = now;
        }
        while self.peers.len() > MAX_PEERS
            && let Some((&oldest, _)) = self.peers.iter().min_by_key(|(_, peer)| peer.listed_at)
        {
            self.peers.remove(&oldest);
        }
    }

    /// A probe came: an agent's question, or a peer's reply.
    pub fn receive(&mut self, from: SocketAddr, probe: RelayProbe, now: Now) {
        if probe.is_question() {
            self.agents.remove(&from);
            if let Some(relay) = probe.follows.filter(|_| self.agents.len() < MAX_AGENTS) {
                self.peers.entry(relay).and_modify(|peer| peer.has_agents = true);
                self.agents.insert(from, (relay, now));
            }
        } else if let Some(peer) = self.peers.values_mut().find(|peer| peer.nonce == probe.nonce) {
            if let Some(asked_at) = peer.asked_at.take() {
                peer.silence.note(now.saturating_sub(asked_at), now);
            }
            peer.serves = if probe.is_starved { Revision::ZERO } else { probe.revision };
            if peer.owes.take_if(|(revision, _)| probe.can_serve(*revision)).is_some() {
                peer.backoff = 1;
            }
        }
    }

    /// Call it every few milliseconds, with the revision that this relay holds, unless this relay
    /// is starved or has probes left to read.
    pub fn tick(&mut self, held: Revision, now: Now) {
        if now < self.last_round + PEER_PROBE_PAUSE {
            return;
        }
        let gap = now - std::mem::replace(&mut self.last_round, now);
        let has_stalled = gap > OWN_STALL;
        let stalled_lately = self.last_stall.is_some_and(|at| now < at + UNSTEADY_TIME);
        self.is_unsteady = stalled_lately && (self.is_unsteady || has_stalled);
        self.last_stall = has_stalled.then_some(now).or(self.last_stall);
        if self.next_expiry <= now {
            self.expire(now);
        }
        let is_alone = self.peers.values().filter(|it| it.has_fallen_silent(now)).count() < 2;
        for (&relay, peer) in &mut self.peers {
            let is_behind = !self.is_unsteady && peer.has_agents && peer.serves < held;
            peer.owes.take_if(|_| has_stalled || !is_behind);
            if !is_behind {
                continue;
            }
            // Time in which this relay could not ask is not the peer's.
            let missed = gap.saturating_sub(2 * PEER_PROBE_PAUSE);
            peer.owes.iter_mut().for_each(|(_, since)| *since += missed);
            let (revision, since) = *peer.owes.get_or_insert((held, now));
            peer.asked_at.iter_mut().for_each(|at| *at += missed);
            let silent_since = since.max(*peer.asked_at.get_or_insert(now));
            let least = if is_alone { LONE_SILENCE } else { Duration::ZERO };
            let is_silent = silent_since + peer.backoff * peer.silence.at(now).max(least) <= now;
            if !is_silent && now < since + peer.backoff * PEER_LAG {
                let probe = RelayProbe { nonce: peer.nonce, ..RelayProbe::default() };
                self.outbox.push_front((relay, Datagram::Probe(probe)));
                continue;
            }
            // Each question earns one call, so a forged one cannot be turned into a flood.
            let agents = self.agents.extract_if(.., |_, (follows, _)| *follows == relay);
            let call = Datagram::Call(RelayCall { relay, revision });
            self.outbox.extend(agents.map(|(agent, _)| (agent, call)));
            (peer.has_agents, peer.owes) = (false, None);
            peer.backoff = MAX_BACKOFF.min(2 * peer.backoff);
        }
    }

    fn expire(&mut self, now: Now) {
        self.next_expiry = now + CHECK_IN_PAUSE.1;
        self.peers.values_mut().for_each(|peer| peer.has_agents = false);
        self.agents.retain(|_, (relay, asked_at)| {
            let peer = self.peers.get_mut(relay).filter(|_| now < *asked_at + AGENT_LIFE);
            peer.map(|peer| peer.has_agents = true).is_some()
        });
    }

    /// The next datagram to send, and where to.
    pub fn poll(&mut self) -> Option<(SocketAddr, Datagram)> {
        self.outbox.pop_front()
    }
}
