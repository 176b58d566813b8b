//! Taking in config.

use std::time::Duration;

use meshgate_model::{HostId, ObjectRef, Port, RangeState, TenantId, Version};
use meshgate_wire::stream::{Frame, FrameKind};

use super::Host;
use crate::{
    Sink,
    config::{Tenant, Touched},
    flows::{Custody, Owner},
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
        frame: &Frame<'_>,
        now: Duration,
        sink: &mut impl Sink,
    ) -> Result<(), ApplyError> {
        self.check_order(frame)?;
        self.set_time(now);
        let touched = if frame.tenant == TenantId::FLEET {
            self.fleet.apply(frame, &self.settings.name);
            if self.flows.witness.is_new() {
                self.has_suspects = true;
                self.wake_ports_at(self.now);
            }
            self.gateways.replace(&self.fleet.gateways);
            self.ports.iter().map(|(owner, _)| owner).collect()
        } else {
            self.apply_tenant(frame)
        };
        if self.started {
            touched.into_iter().for_each(|owner| self.tend(owner, sink));
            self.retry_tenant(frame.tenant, sink);
        }
        Ok(())
    }

    fn check_order(&self, frame: &Frame<'_>) -> Result<(), ApplyError> {
        let held = match frame.tenant {
            TenantId::FLEET => self.fleet.version,
            id => self.tenants.get(&id).filter(|tenant| !tenant.left).map(|tenant| tenant.version),
        };
        let follows = match frame.kind {
            FrameKind::Snapshot => held <= Some(frame.version),
            FrameKind::Delta(from) => held == Some(from) && from <= frame.version,
            FrameKind::Leave => true,
        };
        let gap = ApplyError::Gap { tenant: frame.tenant, held: held.unwrap_or_default() };
        if follows { Ok(()) } else { Err(gap) }
    }

    /// Returns the local ports that it changed.
    fn apply_tenant(&mut self, frame: &Frame<'_>) -> Vec<Owner> {
        let is_delta = matches!(frame.kind, FrameKind::Delta(_));
        let mut touched = if is_delta { Vec::new() } else { self.clear_tenant(frame) };
        let (me, seed) = (self.id(), self.next_serial());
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
            let custody = Custody { port, known_at: frame.version, ..Custody::default() };
            let unwitnessed = config.as_ref().zip(me).filter(|_| flows.witness.is_new());
            let owner = match unwitnessed.and_then(|(config, me)| as_if_lost(custody, config, me)) {
                Some(lost) => {
                    losses.extend(ports.owner_of(port).map(|owner| (owner, lost)));
                    ports.adopt(lost, flows, seed)
                }
                None if is_mine => ports.adopt(custody, flows, seed),
                None => ports.owner_of(port),
            };
            if let Some((owner, local)) =
                owner.and_then(|owner| Some((owner, ports.get_mut(owner)?)))
            {
                local.config = config;
                touched.push(owner);
            }
        });
        if !is_delta {
            tenant.ports.shrink_to_fit();
        }
        for (owner, lost) in losses {
            let Some(port) = self.ports.get_mut(owner) else { continue };
            if let Some(custody) = after_later_loss(port.custody, lost) {
                port.arrival = None;
                self.amend(owner, |known| *known = custody);
            }
        }
        touched.sort_unstable();
        touched.dedup();
        touched
    }

    /// Empties a tenant for a snapshot or for good. Its ports keep their flows.
    fn clear_tenant(&mut self, frame: &Frame<'_>) -> Vec<Owner> {
        let owners: Vec<_> = self.ports.of_tenant(frame.tenant).collect();
        for &owner in &owners {
            if let Some(port) = self.ports.get_mut(owner) {
                port.config = None;
            }
        }
        let old = self.tenants.remove(&frame.tenant).map(|old| (old.version, old.secret));
        let mut tenant = Box::new(Tenant::new(self.settings.seed));
        match (frame.kind, old) {
            (FrameKind::Leave, Some(old)) if !owners.is_empty() => {
                (tenant.version, tenant.secret, tenant.left) = (old.0, old.1, true);
            }
            (FrameKind::Leave, _) => return owners,
            _ => tenant.ports.reserve(frame.entries().count()),
        }
        self.tenants.insert(frame.tenant, tenant);
        owners
    }
}

/// For a port in a new witness's first config, which may have run here under a witness that was
/// lost. To say that it never did would make this host or a later one trust an older copy.
fn as_if_lost(custody: Custody, config: &Port, me: HostId) -> Option<Custody> {
    let detail = config.detail.as_ref();
    let pending = config.pending_move(custody.known_at);
    let previous = detail.into_iter().flat_map(|detail| &detail.previous);
    let mut bindings = pending.iter().chain(&config.binding).chain(previous);
    let holds = bindings.find(|binding| binding.host.id == me)?.generation;
    let mut custody = Custody { holds, settled: true, translated: true, ..custody };
    custody.doubt.lose_state(true);
    custody.unknown_move = pending.map_or(0, |to| to.generation);
    // It may have turned to the spare as well.
    let ranges = detail.into_iter().flat_map(|detail| &detail.ranges);
    let spares = ranges.filter(|range| range.state == RangeState::Spare);
    custody.doubt.spare = spares.map(|range| range.id).max().unwrap_or_default();
    Some(custody)
}

/// For a port that unconfirmed config had shown already. Newer config may show a later stay here, or
/// a later spare range, and the host may have used either before it lost its witness.
fn after_later_loss(known: Custody, lost: Custody) -> Option<Custody> {
    (lost.holds > known.holds || lost.doubt.spare > known.doubt.spare).then(|| {
        let Custody { successor, floor, known_at, .. } = known;
        let mut custody = Custody { successor, floor, known_at, ..lost };
        custody.holds = lost.holds.max(known.holds);
        custody.doubt.spare = lost.doubt.spare.max(known.doubt.spare);
        custody
    })
}
