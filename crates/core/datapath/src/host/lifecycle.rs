//! A local port's life: from its config and its ownership record to its phase.
//!
//! [`Host::reconcile`] is the only way that a phase changes. It can be called at any time and any number
//! of times, so a restart needs no path of its own.

use meshgate_model::{Binding, HostRef, Version};

use super::{
    Host,
    moves::IN_FLIGHT_TIME,
    ports::{LocalPort, Phase},
};
use crate::{
    Sink,
    conntrack::{Millis, Ownership, PortIndex, StateLoss},
    migration::{Import, Switchover},
};

/// How long a port that has left is kept for a new host that has yet to ask.
const ORPHAN_TIME: Millis = 600_000;

impl Host {
    pub(super) fn reconcile_all(&mut self, sink: &mut dyn Sink) {
        self.ports_due = Millis::MAX;
        let port_indexes: Vec<_> = self.ports.iter().map(|(port_index, _)| port_index).collect();
        port_indexes.into_iter().for_each(|port_index| self.reconcile(port_index, sink));
    }

    pub(super) fn reconcile(&mut self, port_index: PortIndex, sink: &mut dyn Sink) {
        self.follow_restore(port_index);
        let me = self.fleet.me;
        let binding = self.switchover(port_index).and_then(Switchover::binding);
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let (id, was_active) = (port.ownership.port, port.phase == Phase::Active);
        let mut placed_on = port.config.iter().flat_map(|config| config.placed_on());
        let is_placed = placed_on.any(|host| me.is_some_and(|me| me.id == host));
        if std::mem::replace(&mut port.present, is_placed) != is_placed {
            sink.port_present(id, is_placed);
        }
        let fence = port.ownership.fence();
        match (binding.filter(|binding| binding.generation >= fence), me) {
            (Some(binding), Some(me)) if binding.host.id == me.id => {
                self.activate(port_index, binding)
            }
            (Some(later), Some(_)) if later.generation > fence => {
                self.update_ownership(port_index, |ownership| ownership.yield_to(later));
                self.deactivate(port_index, me);
            }
            _ => self.deactivate(port_index, me),
        }
        self.poll_import(port_index, sink);
        self.announce_move(port_index, sink);
        match self.ports.get(port_index).map(|port| port.phase) {
            Some(Phase::Active) => {
                self.start_quarantine(port_index);
                let has_recovered = self.reconcile_recovery(port_index, was_active, sink);
                self.save_attachment(port_index);
                self.reconcile_ranges(port_index, sink);
                if !was_active || has_recovered {
                    self.retry_port(id, sink);
                }
            }
            Some(Phase::Away(since)) if me.is_some() => self.release_port(port_index, since),
            _ => {}
        }
    }

    pub(super) fn wake_ports_at(&mut self, time: Millis) {
        self.ports_due = self.ports_due.min(time);
    }

    /// The time that lost state costs runs only from when the port's packets can be seen again.
    fn start_quarantine(&mut self, port_index: PortIndex) {
        let now = self.now;
        if self
            .ports
            .get(port_index)
            .is_some_and(|port| port.ownership.state_loss.since == Some(StateLoss::NOT_YET))
        {
            self.flows.start_lost(port_index, now);
            self.update_ownership(port_index, |ownership| ownership.state_loss.since = Some(now));
        }
    }

    /// The port exists at `version`. If that is the first sign of a restore, its flows may not be all.
    pub(super) fn note_epoch(&mut self, port_index: PortIndex, version: Version) {
        let is_news = |port: &&mut LocalPort| port.ownership.known_at.epoch() < version.epoch();
        let Some(port) = self.ports.get_mut(port_index).filter(is_news) else { return };
        // Earlier hosts may have answered before they knew, so they are asked again.
        port.import = None;
        self.update_ownership(port_index, |ownership| {
            ownership.known_at = version;
            if ownership.holds != 0 {
                ownership.suspect_erased_move();
            }
        });
    }

    /// A restored store may bind the port by a generation that the erased history had replaced.
    /// The store wins, and the port's state counts as lost.
    fn follow_restore(&mut self, port_index: PortIndex) {
        let Some(LocalPort { ownership, config: Some(config), .. }) = self.ports.get(port_index)
        else {
            return;
        };
        let Some((binding, tenant)) = config.binding.zip(self.tenants.get(&ownership.port.tenant))
        else {
            return;
        };
        let version = tenant.version;
        let is_erased = Version(ownership.fence()).epoch() < version.epoch();
        if binding.generation < ownership.fence() && is_erased {
            let holds = if Some(binding.host.id) == self.id() { binding.generation } else { 0 };
            self.update_ownership(port_index, |ownership| {
                let (successor, superseded) = (None, None);
                *ownership = Ownership {
                    holds,
                    settled: true,
                    successor,
                    superseded,
                    floor: 0,
                    ..*ownership
                };
                ownership.state_loss.lose_state(true);
            });
            // A migration that belongs to the erased history must not conclude later.
            self.ports.get_mut(port_index).into_iter().for_each(|port| port.import = None);
        }
        self.note_epoch(port_index, version);
    }

    /// The port is bound here.
    fn activate(&mut self, port_index: PortIndex, binding: Binding) {
        let (seed, now) = (self.next_nonce(), self.now);
        let Some(switchover) = self.switchover(port_index) else { return };
        let previous: Vec<_> = switchover.previous().collect();
        let never_ran: Vec<_> = switchover.never_ran().collect();
        let is_unrecorded = switchover.unrecorded().is_some();
        let Some(port) = self.ports.get_mut(port_index) else { return };
        // After a reboot it counts as held and lost, but the old host may still have all its flows.
        let is_unsure =
            port.ownership.unknown_move == binding.generation && port.phase != Phase::Active;
        let is_held = port.ownership.holds == binding.generation && !is_unsure;
        port.phase = if is_held || previous.is_empty() { Phase::Active } else { Phase::Importing };
        port.handed_over = false;
        if !is_held && previous.is_empty() {
            port.import = None;
            return self.start_afresh(port_index, binding);
        }
        let is_pulling =
            port.import.as_ref().is_some_and(|a| a.generation == Some(binding.generation));
        if !(is_pulling || is_held && port.ownership.settled) {
            let earlier = port.import.take().map(|import| *import);
            let mut import = Import::last(binding, &previous, &port.ownership, earlier, seed, now);
            import.rule_out(&never_ran);
            port.import = Some(Box::new(import));
        }
        if let Some(import) = &mut port.import {
            import.needs_consent = is_unrecorded && !is_held;
        }
    }

    /// The VM has never run anywhere else, and the rollback guard would know if it had run here.
    fn start_afresh(&mut self, port_index: PortIndex, binding: Binding) {
        self.flows.remove_all(port_index);
        self.update_ownership(port_index, |ownership| {
            // A restore can bring back a deleted port, after its flows were let go.
            let is_revived = ownership.floor == binding.generation;
            *ownership =
                Ownership { holds: binding.generation, settled: true, ..emptied(ownership) };
            if is_revived {
                ownership.state_loss.lose_state(true);
            } else if Version(binding.generation).epoch() < ownership.known_at.epoch() {
                ownership.suspect_erased_move();
            }
        });
    }

    /// The port is not bound here. If it is about to be, its flows are copied ahead.
    fn deactivate(&mut self, port_index: PortIndex, me: Option<HostRef>) {
        let (seed, now) = (self.next_nonce(), self.now);
        let Some(port) = self.ports.get_mut(port_index) else { return };
        port.recovery = None;
        if !matches!(port.phase, Phase::Away(1..)) {
            port.phase = Phase::Away(now);
        }
        let binding = port.config.as_ref().and_then(|config| config.binding);
        match binding.zip(me).filter(|(from, me)| port.present && from.host.id != me.id) {
            Some((from, _)) if port.import.as_ref().is_some_and(|a| a.copies(from)) => {}
            Some((from, me)) => {
                let is_empty = port.ownership.holds == 0;
                port.import = Some(Box::new(Import::ahead(me, from, is_empty, seed, now)));
                if is_empty {
                    self.flows.remove_all(port_index);
                }
            }
            None => port.import = None,
        }
    }

    /// Forgets a port's flows, and then the port, once nobody can need them.
    fn release_port(&mut self, port_index: PortIndex, away_since: Millis) {
        let Some(port) = self.ports.get(port_index) else { return };
        let Some(time) = self.keep_for(port).map(|time| away_since + time) else { return };
        if self.now < time {
            return self.wake_ports_at(time);
        }
        // The freeze may go once the config itself says as much.
        let fence = port.ownership.fence();
        let is_behind = port.config.iter().flat_map(|c| c.binding).any(|b| b.generation < fence);
        let (tenant, is_needed) = (port.ownership.port.tenant, port.present || is_behind);
        // In this order, so that a kill in between cannot leave a holding without its flows.
        self.update_ownership(port_index, |ownership| {
            *ownership = Ownership { floor: fence, ..emptied(ownership) }
        });
        self.flows.remove_all(port_index);
        if is_needed {
            return;
        }
        self.fragments.forget(port_index);
        if let Some(port) = self.ports.remove(port_index) {
            self.flows.guard.remove(port_index, &port.ownership);
        }
        let has_left = self.tenants.get(&tenant).is_some_and(|tenant| tenant.left);
        if has_left && self.ports.of_tenant(tenant).next().is_none() {
            self.tenants.remove(&tenant);
        }
    }

    /// How long after it went away a port's flows are needed. `None` until something else happens.
    fn keep_for(&self, port: &LocalPort) -> Option<Millis> {
        let Ownership { port: id, holds, known_at, .. } = port.ownership;
        let tenant = self.tenants.get(&id.tenant);
        let is_current = tenant.is_some_and(|tenant| !tenant.left && tenant.version >= known_at);
        match &port.config {
            None if is_current && tenant.is_some_and(|t| t.ports.get(id.id).is_none()) => Some(0),
            Some(_) if port.import.as_ref().is_some_and(|import| import.fills_table()) => None,
            Some(_) if holds == 0 => Some(0),
            // The move is not recorded, and may yet be rolled back because the new host has died.
            Some(config) if config.prepared.is_some() && config.prepared == port.successor() => {
                None
            }
            _ if port.handed_over => Some(IN_FLIGHT_TIME),
            // It has moved so often since that no host will ask.
            Some(config) if is_current && config.detail.is_none() => Some(IN_FLIGHT_TIME),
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
fn emptied(ownership: &Ownership) -> Ownership {
    let Ownership { port, known_at, successor, floor, unknown_move, .. } = *ownership;
    Ownership { port, known_at, successor, floor, unknown_move, ..Ownership::default() }
}
