//! Compares flows with the config where that cannot wait for their next packet.
//!
//! - A cut TCP connection lives for only 30 s. If the config permits it again, it gets its whole idle time back.
//! - A connection counts towards its listener's limit until it is cut, and its client may never be heard again.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, TenantId, Version};

use super::{balancer, commit::cut_flow, executor::Executor};
use crate::{
    Sink,
    conntrack::{Flow, FlowTable, Found, NatKind, Side},
    ports::Phase,
    slab::Slot,
    time::{Millis, Time},
};

/// How often the cut connections are judged again.
const RESTORE_GAP: Millis = Millis(5_000);

/// The most flows that one turn judges. Every tenant's packets wait meanwhile.
const SLICE: usize = 256;

#[derive(Debug, Default)]
pub struct Cuts {
    restore_at: Time,
    restore_from: Slot,
    /// One has been left cut until its member has counted.
    awaits_room: bool,
    /// A count has found room since.
    has_room: bool,
    /// The members' ports whose flows are being judged, each with its next slot and the version at the first.
    members: BTreeMap<ObjectRef, (Slot, Version)>,
}

impl Cuts {
    /// A member's count has found room under its listener's limit.
    pub fn note_room(&mut self) {
        if std::mem::take(&mut self.awaits_room) {
            (self.has_room, self.restore_at) = (true, Time::ZERO);
        }
    }

    #[inline]
    pub fn due(&self, flows: &FlowTable) -> Time {
        match () {
            () if !self.members.is_empty() => Time::ZERO,
            () if flows.has_cut() => self.restore_at,
            () => Time::NEVER,
        }
    }
}

impl Executor {
    /// Call it after a change to a tenant's config.
    pub fn review_cuts(&mut self, tenant: TenantId) {
        let Some(config) = self.config.tenants.get_mut(&tenant) else { return };
        let Some(balancers) = config.balancers.as_mut().filter(|it| it.has_limits()) else {
            return;
        };
        balancers.edited_at.get_or_insert(config.version);
        for local in self.ports.iter().filter(|it| it.id().tenant == tenant) {
            if self.flows.balanced_so_far(local.index()) > 0 {
                self.cuts.members.entry(local.id()).or_insert((0, config.version));
            }
        }
    }

    pub fn run_cuts(&mut self, sink: &mut dyn Sink) {
        if let Some((port, progress)) = self.cuts.members.pop_first() {
            let next = self.cut_refused(port, progress);
            self.cuts.members.extend(next.map(|it| (port, it)));
        }
        if self.flows.has_cut() && self.now >= self.cuts.restore_at {
            for _ in 0..SLICE {
                let Some(found) = self.flows.next_cut(self.cuts.restore_from) else {
                    let gap = if std::mem::take(&mut self.cuts.has_room) {
                        Millis(1)
                    } else {
                        RESTORE_GAP
                    };
                    (self.cuts.restore_at, self.cuts.restore_from) = (self.now + gap, 0);
                    break;
                };
                self.cuts.restore_from = found.slot + 1;
                self.restore(&found, sink);
            }
        }
    }

    /// Returns where to go on.
    fn cut_refused(
        &mut self,
        port: ObjectRef,
        (first, began): (Slot, Version),
    ) -> Option<(Slot, Version)> {
        let local = self.ports.find(port)?;
        let view = self.view().of_port(local).ok()?;
        let (balancers, version) = (view.tenant.balancers.as_ref()?, view.tenant.version);
        if local.judged_at >= view.tenant.revoked().max(balancers.edited_at.unwrap_or(version)) {
            return None;
        }
        let is_refused = |Found { flow, .. }: &Found| {
            flow.nat == Some(NatKind::Balanced)
                && flow.validated < version
                && !flow.proto.is_cut()
                && !flow.is_expired(view.now)
                && balancers.may_limit(&flow.original)
                && view.permits(flow).is_err()
        };
        let (index, mut rest) = (local.index(), self.flows.of_from(local.index(), first));
        let refused =
            Vec::from_iter(rest.by_ref().take(SLICE).filter(is_refused).map(|it| it.slot));
        let next = { rest }.next().map(|it| it.slot);
        refused.into_iter().for_each(|slot| cut_flow(&mut self.flows, slot, Side::Peer, self.now));
        if next.is_none() {
            self.ports.get_mut(index)?.judged_at = began;
        }
        next.map(|slot| (slot, began)).or((began < version).then_some((0, version)))
    }

    fn restore(&mut self, found @ Found { flow, .. }: &Found, sink: &mut dyn Sink) -> Option<()> {
        if flow.is_expired(self.now) {
            self.flows.remove(*found);
            return None;
        }
        let local = self.ports.get(flow.port_index).filter(|it| it.phase() == Phase::Active)?;
        let (host, mut effects) = (self.view(), Vec::new());
        let view = host.of_port(local).ok().filter(|it| flow.validated < it.tenant.version)?;
        view.permits(flow).ok()?;
        let mut restored =
            Flow { validated: view.tenant.version, changed: self.now, seen: self.now, ..*flow };
        restored.proto.set_cut(false);
        match balancer::check_return(&host, local, flow, &mut effects) {
            Some(_) => self.cuts.awaits_room = true,
            None => self.flows.update(found, &restored),
        }
        self.apply_side_effects(&mut effects, sink);
        Some(())
    }
}
