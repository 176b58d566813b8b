//! Adds up what the relays report: who is connected, and what they have all applied.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{HostId, Revision};
use meshgate_wire::stream::Progress;

use crate::View;

/// A relay that was current this recently is working.
const FRESH_TIME: Duration = Duration::from_secs(1);

/// How long a failed relay's agents are waited for. They have found another by then.
const FAILOVER_TIME: Duration = Duration::from_secs(3);

/// What a relay last reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayState {
    /// What it holds.
    pub revision: Revision,
    /// What all of its agents have applied, the silent ones apart.
    pub applied: Revision,
    /// How long ago it was last known to lack nothing.
    pub stale: Duration,
    /// How many agents it has.
    pub agents: usize,
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    relays: BTreeMap<usize, Relay>,
    /// A gateway syncs before it confirms, so this holds even after it has gone.
    confirmed: BTreeMap<HostId, Revision>,
}

#[derive(Debug, Default)]
struct Relay {
    linked: bool,
    heard: Duration,
    stale_when_heard: Duration,
    revision: Revision,
    applied: Revision,
    agents: BTreeSet<HostId>,
    /// Agents that count as present once they have what the rest had when they came.
    arriving: BTreeMap<HostId, Revision>,
}

impl Relay {
    fn stale(&self, now: Duration) -> Duration {
        now.saturating_sub(self.heard) + self.stale_when_heard
    }

    fn admit(&mut self, view: &mut View) {
        for (agent, _) in self.arriving.extract_if(.., |_, needs| *needs <= self.applied) {
            self.agents.insert(agent);
            *view.present.entry(agent).or_default() += 1;
        }
    }

    fn dismiss(&mut self, view: &mut View, agent: HostId) {
        self.arriving.remove(&agent);
        if self.agents.remove(&agent)
            && let Some(relays @ 2..) = view.present.remove(&agent)
        {
            view.present.insert(agent, relays - 1);
        }
    }

    fn dismiss_all(&mut self, view: &mut View) {
        self.arriving.clear();
        while let Some(&agent) = self.agents.first() {
            self.dismiss(view, agent);
        }
    }

    /// Whether a change is not live until this relay says so.
    fn counts(&self, view: &View, now: Duration) -> bool {
        let stale = self.stale(now);
        let is_only_here = |agent| view.present.get(agent) == Some(&1);
        (self.linked && stale < FRESH_TIME)
            || (stale < FAILOVER_TIME && self.agents.iter().any(is_only_here))
    }
}

impl Relays {
    pub fn on_progress(&mut self, view: &mut View, index: usize, report: &Progress, now: Duration) {
        let relay = self.relays.entry(index).or_default();
        if !std::mem::replace(&mut relay.linked, true) {
            relay.dismiss_all(view);
        }
        relay.heard = now;
        relay.stale_when_heard = Duration::from_millis(report.stale_ms.into());
        (relay.revision, relay.applied) = (report.revision, report.applied);
        for &(agent, came) in &report.presence {
            if !came {
                relay.dismiss(view, agent);
            } else if !relay.agents.contains(&agent) {
                relay.arriving.insert(agent, view.live.revision);
            }
        }
        relay.admit(view);
        for &(gateway, revision) in &report.gateways {
            let confirmed = self.confirmed.entry(gateway).or_default();
            *confirmed = revision.max(*confirmed);
        }
    }

    pub fn on_link_lost(&mut self, index: usize) {
        self.relays.entry(index).and_modify(|relay| relay.linked = false);
    }

    pub fn tick(&mut self, view: &mut View, now: Duration) {
        self.relays.retain(|_, relay| {
            let gone = !relay.linked && now >= relay.heard + FAILOVER_TIME;
            if gone {
                relay.dismiss_all(view);
            }
            !gone
        });
    }

    /// What every connected agent has applied; `None` without a working relay.
    pub fn applied(&self, view: &View, now: Duration) -> Option<Revision> {
        self.relays.values().filter(|relay| relay.counts(view, now)).map(|r| r.applied).min()
    }

    pub fn confirmed(&self, gateway: HostId) -> Revision {
        self.confirmed.get(&gateway).copied().unwrap_or_default()
    }

    pub fn states(&self, now: Duration) -> impl Iterator<Item = (usize, RelayState)> {
        self.relays.iter().filter(|(_, relay)| relay.linked).map(move |(&index, relay)| {
            let Relay { revision, applied, .. } = *relay;
            let agents = relay.agents.len() + relay.arriving.len();
            (index, RelayState { revision, applied, stale: relay.stale(now), agents })
        })
    }
}
