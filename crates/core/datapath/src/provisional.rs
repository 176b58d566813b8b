//! What a peer's packet says ahead of config is provisional.
//!
//! An agent believes a peer that has newer config about where a port runs, or moves would wait for the
//! slowest relay. An honest peer says only what the store has saved. So once an agent has had current
//! config for a while, whatever that config does not bear out came from a stolen host, and is undone.

use std::collections::BTreeMap;

use meshgate_model::ObjectRef;

use crate::time::{Millis, Time};

/// For how long the config must have been current, without a break, since a peer spoke.
const CONFIRMATION_TIME: Millis = Millis(10_000);

/// A longer silence of the relay is a break, and so is a relay that is this stale. After a pause of the
/// agent, the first batches may be from before it.
const BREAK: Millis = Millis(2_000);

/// The ports about which a peer has been believed, each with the time.
#[derive(Debug, Default)]
pub struct Provisional {
    ports: BTreeMap<ObjectRef, Time>,
    /// The same for claims to virtual IPs. A guest may renew those without end, which must prolong nothing else.
    claims: BTreeMap<ObjectRef, Time>,
    /// From when until when the config has been current without a break.
    current: (Time, Time),
}

impl Provisional {
    pub fn note(&mut self, port: ObjectRef, now: Time) {
        self.ports.insert(port, now);
    }

    pub fn note_claims(&mut self, port: ObjectRef, now: Time) {
        self.claims.insert(port, now);
    }

    /// A relay has just sent all that it has, and said that its own copy of the store is `stale`.
    pub fn heard_relay(&mut self, stale: Millis, now: Time) {
        let is_break = stale > BREAK || now.since(self.current.1) > BREAK;
        self.current = (if is_break { now } else { self.current.0 }, now);
    }

    /// The same for a host, whose config is proved to have been current at that time. Batches that lag
    /// are a break, so what it undoes was said before such a proof.
    pub fn heard_echo(&mut self, stale: Millis, current_at: Time, now: Time) {
        if now.since(current_at) < CONFIRMATION_TIME / 2 {
            self.heard_relay(stale, now);
        }
    }

    pub fn has_due(&self) -> bool {
        self.ports.values().chain(self.claims.values()).any(|&noted| is_due(self.current, noted))
    }

    /// The ports whose config must by now say all that any honest peer has.
    pub fn take_due(&mut self) -> Vec<ObjectRef> {
        take_due(&mut self.ports, self.current)
    }

    /// The ports whose claims must by now be saved.
    pub fn take_due_claims(&mut self) -> Vec<ObjectRef> {
        take_due(&mut self.claims, self.current)
    }
}

fn take_due(ports: &mut BTreeMap<ObjectRef, Time>, current: (Time, Time)) -> Vec<ObjectRef> {
    ports.extract_if(.., |_, &mut noted| is_due(current, noted)).map(|(port, _)| port).collect()
}

fn is_due((since, until): (Time, Time), noted: Time) -> bool {
    until >= since.max(noted) + CONFIRMATION_TIME
}
