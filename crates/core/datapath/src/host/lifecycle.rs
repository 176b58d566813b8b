//! A local port's life: from its config and its custody to its phase.
//!
//! [`Host::tend`] is the only way that a phase changes. It can be called at any time and any number
//! of times, so a restart needs no path of its own.

use meshgate_model::{Binding, HostRef, Version};

use super::{
    Host,
    moves::STRAGGLER_TIME,
    ports::{LocalPort, Phase},
};
use crate::{
    Sink,
    flows::{Custody, Doubt, Millis, Owner},
    handoff::{Arrival, Switchover},
};

/// How long a port that has left is kept for a new host that has yet to ask.
const ORPHAN_TIME: Millis = 600_000;

impl Host {
    pub(super) fn tend_all(&mut self, sink: &mut dyn Sink) {
        self.ports_due = Millis::MAX;
        let owners: Vec<_> = self.ports.iter().map(|(owner, _)| owner).collect();
        owners.into_iter().for_each(|owner| self.tend(owner, sink));
    }

    pub(super) fn tend(&mut self, owner: Owner, sink: &mut dyn Sink) {
        self.follow_restore(owner);
        let me = self.fleet.me;
        let binding = self.switchover(owner).and_then(Switchover::binding);
        let Some(port) = self.ports.get_mut(owner) else { return };
        let (id, was_active) = (port.custody.port, port.phase == Phase::Active);
        let mut placed_on = port.config.iter().flat_map(|config| config.placed_on());
        let is_placed = placed_on.any(|host| me.is_some_and(|me| me.id == host));
        if std::mem::replace(&mut port.present, is_placed) != is_placed {
            sink.port_present(id, is_placed);
        }
        let fence = port.custody.fence();
        match (binding.filter(|binding| binding.generation >= fence), me) {
            (Some(binding), Some(me)) if binding.host.id == me.id => self.settle_in(owner, binding),
            (Some(later), Some(_)) if later.generation > fence => {
                self.amend(owner, |custody| custody.yield_to(later));
                self.stand_by(owner, me);
            }
            _ => self.stand_by(owner, me),
        }
        self.pursue_arrival(owner, sink);
        self.announce_move(owner, sink);
        match self.ports.get(owner).map(|port| port.phase) {
            Some(Phase::Active) => {
                self.start_doubts(owner);
                let has_recovered = self.tend_recovery(owner, was_active, sink);
                self.tend_ranges(owner, sink);
                if !was_active || has_recovered {
                    self.retry_port(id, sink);
                }
            }
            Some(Phase::Away(since)) if me.is_some() => self.let_go(owner, since),
            _ => {}
        }
    }

    pub(super) fn wake_ports_at(&mut self, time: Millis) {
        self.ports_due = self.ports_due.min(time);
    }

    /// The time that lost state costs runs only from when the port's packets can be seen again.
    fn start_doubts(&mut self, owner: Owner) {
        let now = self.now;
        if self
            .ports
            .get(owner)
            .is_some_and(|port| port.custody.doubt.since == Some(Doubt::NOT_YET))
        {
            self.flows.start_lost(owner, now);
            self.amend(owner, |custody| custody.doubt.since = Some(now));
        }
    }

    /// The port exists at `version`. If that is the first sign of a restore, its flows may not be all.
    pub(super) fn note_epoch(&mut self, owner: Owner, version: Version) {
        let is_news = |port: &&mut LocalPort| port.custody.known_at.epoch() < version.epoch();
        let Some(port) = self.ports.get_mut(owner).filter(is_news) else { return };
        // Earlier hosts may have answered before they knew, so they are asked again.
        port.arrival = None;
        // The same generation no longer means that the VM has stayed here.
        port.found_at = 0;
        self.amend(owner, |custody| {
            custody.known_at = version;
            if custody.holds != 0 {
                custody.suspect_erased_move();
            }
        });
    }

    /// A restored store may bind the port by a generation that the erased history had replaced.
    /// The store wins, and the port's state counts as lost.
    fn follow_restore(&mut self, owner: Owner) {
        let Some(LocalPort { custody, config: Some(config), .. }) = self.ports.get(owner) else {
            return;
        };
        let Some((binding, tenant)) = config.binding.zip(self.tenants.get(&custody.port.tenant))
        else {
            return;
        };
        let version = tenant.version;
        let is_erased = Version(custody.fence()).epoch() < version.epoch();
        if binding.generation < custody.fence() && is_erased {
            let holds = if Some(binding.host.id) == self.id() { binding.generation } else { 0 };
            self.amend(owner, |custody| {
                let (successor, covers) = (None, None);
                *custody =
                    Custody { holds, settled: true, successor, covers, floor: 0, ..*custody };
                custody.doubt.lose_state(true);
            });
            // A handoff that belongs to the erased history must not conclude later.
            self.ports.get_mut(owner).into_iter().for_each(|port| port.arrival = None);
        }
        self.note_epoch(owner, version);
    }

    /// The port is bound here.
    fn settle_in(&mut self, owner: Owner, binding: Binding) {
        let (seed, now) = (self.next_serial(), self.now);
        let Some(switchover) = self.switchover(owner) else { return };
        let previous: Vec<_> = switchover.previous().collect();
        let never_ran: Vec<_> = switchover.never_ran().collect();
        let is_unrecorded = switchover.unrecorded().is_some();
        let Some(port) = self.ports.get_mut(owner) else { return };
        // After a reboot it counts as held and lost, but the old host may never have been stopped.
        let is_unsure = is_unrecorded && port.custody.unknown_move == binding.generation;
        let is_held = port.custody.holds == binding.generation && !is_unsure;
        port.phase = if is_held || previous.is_empty() { Phase::Active } else { Phase::Arriving };
        port.handed_over = false;
        if !is_held && previous.is_empty() {
            port.arrival = None;
            return self.start_afresh(owner, binding);
        }
        let is_pulling =
            port.arrival.as_ref().is_some_and(|a| a.generation == Some(binding.generation));
        if !(is_pulling || is_held && port.custody.settled) {
            let earlier = port.arrival.take().map(|arrival| *arrival);
            let mut arrival = Arrival::last(binding, &previous, &port.custody, earlier, seed, now);
            arrival.rule_out(&never_ran);
            port.arrival = Some(Box::new(arrival));
        }
        if let Some(arrival) = &mut port.arrival {
            arrival.needs_consent = is_unrecorded && !is_held;
        }
    }

    /// The VM has never run anywhere else, and the witness would know if it had run here.
    fn start_afresh(&mut self, owner: Owner, binding: Binding) {
        self.flows.remove_all(owner);
        self.amend(owner, |custody| {
            // A restore can bring back a deleted port, after its flows were let go.
            let is_revived = custody.floor == binding.generation;
            *custody = Custody { holds: binding.generation, settled: true, ..emptied(custody) };
            if is_revived {
                custody.doubt.lose_state(true);
            } else if Version(binding.generation).epoch() < custody.known_at.epoch() {
                custody.suspect_erased_move();
            }
        });
    }

    /// The port is not bound here. If it is about to be, its flows are copied ahead.
    fn stand_by(&mut self, owner: Owner, me: Option<HostRef>) {
        let (seed, now) = (self.next_serial(), self.now);
        let Some(port) = self.ports.get_mut(owner) else { return };
        port.recovery = None;
        if !matches!(port.phase, Phase::Away(1..)) {
            port.phase = Phase::Away(now);
        }
        let binding = port.config.as_ref().and_then(|config| config.binding);
        match binding.zip(me).filter(|(from, me)| port.present && from.host.id != me.id) {
            Some((from, _)) if port.arrival.as_ref().is_some_and(|a| a.copies(from)) => {}
            Some((from, me)) => {
                let is_empty = port.custody.holds == 0;
                port.arrival = Some(Box::new(Arrival::ahead(me, from, is_empty, seed, now)));
                if is_empty {
                    self.flows.remove_all(owner);
                }
            }
            None => port.arrival = None,
        }
    }

    /// Forgets a port's flows, and then the port, once nobody can need them.
    fn let_go(&mut self, owner: Owner, away_since: Millis) {
        let Some(port) = self.ports.get(owner) else { return };
        let Some(time) = self.keep_for(port).map(|time| away_since + time) else { return };
        if self.now < time {
            return self.wake_ports_at(time);
        }
        // The freeze may go once the config itself says as much.
        let fence = port.custody.fence();
        let is_behind = port.config.iter().flat_map(|c| c.binding).any(|b| b.generation < fence);
        let (tenant, is_needed) = (port.custody.port.tenant, port.present || is_behind);
        // In this order, so that a kill in between cannot leave a holding without its flows.
        self.amend(owner, |custody| *custody = Custody { floor: fence, ..emptied(custody) });
        self.flows.remove_all(owner);
        if is_needed {
            return;
        }
        self.fragments.forget(owner);
        if let Some(port) = self.ports.remove(owner) {
            self.flows.witness.remove(owner, &port.custody);
        }
        let has_left = self.tenants.get(&tenant).is_some_and(|tenant| tenant.left);
        if has_left && self.ports.of_tenant(tenant).next().is_none() {
            self.tenants.remove(&tenant);
        }
    }

    /// How long after it went away a port's flows are needed. `None` until something else happens.
    fn keep_for(&self, port: &LocalPort) -> Option<Millis> {
        let Custody { port: id, holds, known_at, .. } = port.custody;
        let tenant = self.tenants.get(&id.tenant);
        let is_current = tenant.is_some_and(|tenant| !tenant.left && tenant.version >= known_at);
        match &port.config {
            None if is_current && tenant.is_some_and(|t| t.ports.get(id.id).is_none()) => Some(0),
            Some(_) if port.arrival.as_ref().is_some_and(|arrival| arrival.fills_table()) => None,
            Some(_) if holds == 0 => Some(0),
            // The move is not recorded, and may yet be rolled back because the new host has died.
            Some(config) if config.prepared.is_some() && config.prepared == port.successor() => {
                None
            }
            _ if port.handed_over => Some(STRAGGLER_TIME),
            // It has moved so often since that no host will ask.
            Some(config) if is_current && config.detail.is_none() => Some(STRAGGLER_TIME),
            Some(_) => port.successor().map(|_| ORPHAN_TIME),
            // Otherwise the config may only be missing, while the VM still runs here.
            None => {
                let is_gone =
                    port.successor().is_some() || tenant.is_some_and(|tenant| tenant.left);
                (is_gone || holds == 0).then_some(ORPHAN_TIME)
            }
        }
    }
}

/// The same port, with no flows and nothing owed.
fn emptied(custody: &Custody) -> Custody {
    let Custody { port, known_at, successor, floor, unknown_move, .. } = *custody;
    Custody { port, known_at, successor, floor, unknown_move, ..Custody::default() }
}
