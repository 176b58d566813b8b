//! The one gate for a host that knows it is behind. It holds a tenant's frames, whichever way they come.
//!
//! Only evidence closes it: the host's own [pause](super::absence), or a peer's word that it is below
//! [a floor](crate::floor). No floor rises in an outage of the store or of the relays, so no gate closes for one.
//! A host that is *adrift*, for want of a fresh relay, asks a gateway for that word while it has traffic.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{HostId, HostRef, ObjectRef, TenantId, Version};
use meshgate_wire::{
    peer::{FreshFor, Message},
    stream::Wanted,
};

use super::{
    absence::Absence,
    config::Config,
    queue::Wait,
    verdict::{SideEffect, Verdict},
};
use crate::{
    DropReason, floor,
    time::{Millis, Time},
};

/// A relay whose copy is older raises no floor.
const STALE: Millis = Millis(1_200);

/// A relay speaks sooner.
const SILENCE: Millis = Millis(1_250);

/// A host that reads its stream in time always has a newer [confirmation](super::config::Freshness).
const LATE: Millis = Millis(5_000);

/// No gateway has a floor above a config that was the store's so short a time ago.
const GRACE: Millis = Millis(1_900);

/// Between two probes, each of the next gateway. A round of questions doubles it.
const PROBE_GAP: Millis = Millis(300);

/// When an outage ends, hosts get so long to find a relay before they all ask the gateways.
const RETURN: Millis = Millis(2_000);

#[derive(Debug, Default)]
pub struct Gate {
    pub absence: Absence,
    /// Zero at the start, since a host may have been cut off before it.
    adrift_at: Time,
    /// A process waits out the grace of its log's revocations anew.
    floors_from: Time,
    /// Each with the floor that this host lacks, and when it was told.
    closed: BTreeMap<TenantId, (Version, Time)>,
    probe_at: Time,
    probes: usize,
    awaits_gateway: bool,
    /// Those that have had no relay during a hold.
    stale_gateways: BTreeSet<HostId>,
}

impl Gate {
    pub fn new(now: Time) -> Self {
        Self { floors_from: now + floor::LONGEST_GRACE, ..Self::default() }
    }

    /// Whether a revocation may not become this host's floor in time.
    #[inline]
    pub fn floors_lag(&self, now: Time) -> bool {
        self.is_adrift(now) || now < self.floors_from
    }

    /// Whether [`check`](Self::check) may have a say.
    #[inline]
    pub fn is_watching(&self, now: Time) -> bool {
        self.is_adrift(now) || !self.closed.is_empty()
    }

    /// Whether the host may be missing changes.
    #[inline]
    fn is_adrift(&self, now: Time) -> bool {
        self.adrift_at <= now || self.absence.holds_packets(now)
    }

    /// The verdict on a frame from or for that port, unless it may go on.
    pub fn check(
        &mut self,
        (config, port): (&Config, ObjectRef),
        now: Time,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        if self.probe_at <= now && self.is_adrift(now) {
            let gateways = &config.fleet.gateways;
            // With the first frame for a while it asks them all, since any one may be dead.
            let count = if self.probe_at + SILENCE <= now { gateways.len() } else { 1 };
            let next =
                gateways.iter().cycle().skip(self.probes % gateways.len().max(1)).take(count);
            effects.extend(next.map(|(&id, &tunnel)| SideEffect::Probe(HostRef { id, tunnel })));
            (self.probe_at, self.probes) = (now + PROBE_GAP, self.probes.wrapping_add(1));
            self.awaits_gateway = true;
        }
        let closure = self.closed.get(&port.tenant).filter(|it| stands(config, port.tenant, **it));
        effects.extend(closure.map(|it| SideEffect::Want(port.tenant, Wanted::Version(it.0))));
        (closure.is_some() || self.absence.holds_packets(now)).then_some(Verdict::Defer(
            Wait::Config,
            port,
            DropReason::LacksChange,
        ))
    }

    /// Whether it holds that tenant's frames until the host has caught up.
    fn is_closed(&self, config: &Config, tenant: TenantId) -> bool {
        self.closed.get(&tenant).is_some_and(|it| stands(config, tenant, *it))
    }

    /// From when a restart must begin with a hold. That gives a gateway the time to close the gate again.
    pub fn late_from(&self, now: Time) -> Option<Time> {
        if self.closed.is_empty() { self.absence.late_from() } else { Some(now) }
    }

    /// A relay has sent all that it has, and said that its own copy is `stale`.
    pub fn hear_relay(&mut self, config: &Config, stale: Millis, now: Time) {
        let current_at = config.freshness.current_at();
        self.absence.hear_relay((stale <= STALE, current_at), now);
        self.closed.retain(|&tenant, closure| stands(config, tenant, *closure));
        if stale <= STALE && now.since(current_at) < LATE {
            (self.adrift_at, self.probe_at) = (now + SILENCE, now + Millis(GRACE.0 - stale.0));
        }
    }

    /// A gateway has answered a probe. One that has a relay is shown each tenant's version.
    pub fn hear_gateway(
        &mut self,
        (config, gateway): (&Config, HostRef),
        FreshFor(fresh_for): FreshFor,
        now: Time,
    ) -> Vec<SideEffect> {
        if fresh_for == Millis(0) && self.absence.holds_packets(now) {
            self.stale_gateways.insert(gateway.id);
            if config.fleet.gateways.keys().all(|it| self.stale_gateways.contains(it)) {
                self.absence.hear_of_outage(now);
            }
        }
        if !(self.awaits_gateway && fresh_for >= RETURN && self.is_adrift(now)) {
            return Vec::new();
        }
        (self.awaits_gateway, self.probe_at) = (false, self.probe_at + PROBE_GAP);
        let tenants = config.versions().map(|it| it.0);
        let open = tenants.filter(|&it| it != TenantId::FLEET && !self.is_closed(config, it));
        let ports = open.map(|tenant| ObjectRef { tenant, ..ObjectRef::default() });
        ports.map(|it| SideEffect::Send(gateway, it, Message::HasVersion)).collect()
    }

    /// A peer has named its floor. A host that follows a fresh relay has no need of that word, which may be a thief's.
    pub fn hear_floor(&mut self, config: &Config, (tenant, floor): (TenantId, Version), now: Time) {
        if self.is_adrift(now) && stands(config, tenant, (floor, now)) {
            self.closed.insert(tenant, (floor, now));
        }
    }
}

/// A confirmation from after the peer's word refutes it.
fn stands(config: &Config, tenant: TenantId, (floor, told_at): (Version, Time)) -> bool {
    config.tenant(tenant).is_some_and(|it| !it.left && it.version < floor)
        && config.freshness.current_at() <= told_at
}
