//! Taking in config.

use std::time::Duration;

use meshgate_model::{HostId, ObjectRef, Port, RangeState, TenantId, Version};
use meshgate_wire::stream::{Update, UpdateKind};

use super::Host;
use crate::{
    Sink,
    conntrack::{Ownership, PortIndex},
    tables::{Tenant, Touched},
};

/// A frame was refused, and changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    /// It does not build on the version held, or would take it back.
    #[error("a frame does not build on version {held} of tenant {tenant}; resume the stream")]
    Gap {
        /// Whose.
        tenant: TenantId,
        /// The version held, or zero.
        held: Version,
    },
}

impl Host {
    /// Applies one tenant's step. In a batch, apply the fleet's frame first.
    pub fn apply(
        &mut self,
        frame: &Update<'_>,
        now: Duration,
        sink: &mut impl Sink,
    ) -> Result<(), ApplyError> {
        self.check_order(frame)?;
        self.set_time(now);
        let touched = if frame.tenant == TenantId::FLEET {
            self.fleet.apply(frame, &self.settings.name);
            if self.flows.guard.is_new() {
                self.needs_initial_reconcile = true;
                self.wake_ports_at(self.now);
            }
            self.gateways.replace(&self.fleet.gateways);
            self.ports.iter().map(|(port_index, _)| port_index).collect()
        } else {
            self.apply_tenant(frame)
        };
        if self.started {
            touched.into_iter().for_each(|port_index| self.reconcile(port_index, sink));
            self.retry_tenant(frame.tenant, sink);
        }
        Ok(())
    }

    fn check_order(&self, frame: &Update<'_>) -> Result<(), ApplyError> {
        let held = match frame.tenant {
            TenantId::FLEET => self.fleet.version,
            id => self.tenants.get(&id).filter(|tenant| !tenant.left).map(|tenant| tenant.version),
        };
        let follows = match frame.kind {
            UpdateKind::Snapshot => held <= Some(frame.version),
            UpdateKind::Delta(from) => held == Some(from) && from <= frame.version,
            UpdateKind::Leave => true,
        };
        let gap = ApplyError::Gap { tenant: frame.tenant, held: held.unwrap_or_default() };
        if follows { Ok(()) } else { Err(gap) }
    }

    /// Returns the local ports that it changed.
    fn apply_tenant(&mut self, frame: &Update<'_>) -> Vec<PortIndex> {
        let is_delta = matches!(frame.kind, UpdateKind::Delta(_));
        let mut touched = if is_delta { Vec::new() } else { self.clear_tenant(frame) };
        let (me, seed) = (self.id(), self.next_nonce());
        let Some(tenant) = self.tenants.get_mut(&frame.tenant).filter(|t| !t.left) else {
            return touched;
        };
        let (ports, flows, mut losses) = (&mut self.ports, &self.flows, Vec::new());
        tenant.apply(frame, &mut self.hosts, |id, change| {
            let port = ObjectRef { tenant: frame.tenant, id };
            let config = match change {
                Touched::Written(config) => Some(config),
                Touched::Deleted => None,
            };
            // Only a port's own hosts get its detail, which is the best sign until the id is known.
            let is_mine = config.as_ref().is_some_and(|config| match me {
                Some(me) => config.placed_on().any(|host| host == me),
                None => config.detail.is_some(),
            });
            let ownership = Ownership { port, known_at: frame.version, ..Ownership::default() };
            let unguarded = config.as_ref().zip(me).filter(|_| flows.guard.is_new());
            let port_index =
                match unguarded.and_then(|(config, me)| as_if_lost(ownership, config, me)) {
                    Some(lost) => {
                        losses.extend(ports.index_of(port).map(|port_index| (port_index, lost)));
                        ports.adopt(lost, flows, seed)
                    }
                    None if is_mine => ports.adopt(ownership, flows, seed),
                    None => ports.index_of(port),
                };
            if let Some((port_index, local)) =
                port_index.and_then(|port_index| Some((port_index, ports.get_mut(port_index)?)))
            {
                local.config = config;
                touched.push(port_index);
            }
        });
        if !is_delta {
            tenant.ports.shrink_to_fit();
        }
        for (port_index, lost) in losses {
            let Some(port) = self.ports.get_mut(port_index) else { continue };
            if let Some(ownership) = after_later_loss(port.ownership, lost) {
                // An earlier stay's handover says nothing of the binding that it holds now.
                (port.import, port.handed_over) = (None, false);
                self.update_ownership(port_index, |known| *known = ownership);
            }
        }
        touched.sort_unstable();
        touched.dedup();
        touched
    }

    /// Empties a tenant for a snapshot or for good. Its ports keep their flows.
    fn clear_tenant(&mut self, frame: &Update<'_>) -> Vec<PortIndex> {
        let port_indexes: Vec<_> = self.ports.of_tenant(frame.tenant).collect();
        for &port_index in &port_indexes {
            if let Some(port) = self.ports.get_mut(port_index) {
                port.config = None;
            }
        }
        let old = self.tenants.remove(&frame.tenant).map(|old| (old.version, old.secret));
        let mut tenant = Box::new(Tenant::new(self.settings.seed));
        match (frame.kind, old) {
            (UpdateKind::Leave, Some(old)) if !port_indexes.is_empty() => {
                (tenant.version, tenant.secret, tenant.left) = (old.0, old.1, true);
            }
            (UpdateKind::Leave, _) => return port_indexes,
            _ => tenant.ports.reserve(frame.entries().count()),
        }
        self.tenants.insert(frame.tenant, tenant);
        port_indexes
    }
}

/// For a port in a new rollback guard's first config, which may have run here under a rollback guard that was
/// lost. To say that it never did would make this host or a later one trust an older copy.
fn as_if_lost(ownership: Ownership, config: &Port, me: HostId) -> Option<Ownership> {
    let detail = config.detail.as_ref();
    let pending = config.pending_move(ownership.known_at);
    let previous = detail.into_iter().flat_map(|detail| &detail.previous);
    let mut bindings = pending.iter().chain(&config.binding).chain(previous);
    let holds = bindings.find(|binding| binding.host.id == me)?.generation;
    let mut ownership = Ownership { holds, settled: true, translated: true, ..ownership };
    ownership.state_loss.lose_state(true);
    ownership.unknown_move = pending.map_or(0, |to| to.generation);
    // It may have turned to the spare as well.
    let ranges = detail.into_iter().flat_map(|detail| &detail.ranges);
    let spares = ranges.filter(|range| range.state == RangeState::Spare);
    ownership.state_loss.spare = spares.map(|range| range.id).max().unwrap_or_default();
    Some(ownership)
}

/// For a port that unconfirmed config had shown already. Newer config may show a later stay here, or
/// a later spare range, or the activation of a prepared move. The host may have acted on any of
/// them before it lost its rollback guard.
fn after_later_loss(known: Ownership, lost: Ownership) -> Option<Ownership> {
    let has_move_ended = known.unknown_move == lost.holds && lost.unknown_move != lost.holds;
    let is_later = lost.holds > known.holds || lost.state_loss.spare > known.state_loss.spare;
    (is_later || has_move_ended).then(|| {
        let Ownership { successor, floor, known_at, is_frozen_by_pull, .. } = known;
        let mut ownership = Ownership { successor, floor, known_at, is_frozen_by_pull, ..lost };
        ownership.holds = lost.holds.max(known.holds);
        ownership.state_loss.spare = lost.state_loss.spare.max(known.state_loss.spare);
        ownership
    })
}
