//! Compares flows with the config where that cannot wait for their next packet.
//!
//! - A cut TCP connection lives for only 30 s. If the config permits it again, it gets its whole idle time back.
//! - A connection counts towards its listener's limit until it is cut, and its client may never be heard again.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, TenantId, Version};

use super::{balancer::Limits, commit::cut_flow, context::Context};
use crate::{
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

impl Cuts {
    /// Call it after a change to a tenant's config.
    pub fn review(&mut self, tenant: TenantId, cx: &mut Context) {
        let Some(config) = cx.config.tenants.for_bookkeeping(tenant) else { return };
        let Some(balancers) = config.balancers.as_mut().filter(|it| it.has_limits()) else {
            return;
        };
        balancers.edited_at.get_or_insert(config.version);
        for local in cx.ports.iter().filter(|it| it.id().tenant == tenant) {
            if cx.flows.balanced_so_far(local.index()) > 0 {
                self.members.entry(local.id()).or_insert((0, config.version));
            }
        }
    }

    /// Judges the next slice of a member's flows, if any is waiting.
    pub fn judge_members(&mut self, cx: &mut Context) {
        if let Some((port, progress)) = self.members.pop_first() {
            self.members.extend(cut_refused(port, progress, cx).map(|it| (port, it)));
        }
    }

    /// How many times to call [`restore_next`](Self::restore_next) in this turn, at most.
    pub fn restores_due(&self, flows: &FlowTable, now: Time) -> usize {
        if flows.has_cut() && now >= self.restore_at { SLICE } else { 0 }
    }

    /// Judges one cut flow. Returns whether there was one. The next needs its effects, which may find room.
    pub fn restore_next(&mut self, limits: &Limits, cx: &mut Context) -> bool {
        let Some(found) = cx.flows.next_cut(self.restore_from) else {
            let gap = if std::mem::take(&mut self.has_room) { Millis(1) } else { RESTORE_GAP };
            (self.restore_at, self.restore_from) = (cx.now + gap, 0);
            return false;
        };
        self.restore_from = found.slot + 1;
        self.restore(&found, limits, cx);
        true
    }

    fn restore(
        &mut self,
        found @ Found { flow, .. }: &Found,
        limits: &Limits,
        cx: &mut Context,
    ) -> Option<()> {
        if flow.is_expired(cx.now) {
            cx.flows.remove(*found);
            return None;
        }
        let local = cx.ports.get(flow.port_index).filter(|it| it.phase() == Phase::Active)?;
        let (host, mut effects) = (cx.view(), Vec::new());
        let view = host.of_port(local).ok().filter(|it| flow.validated < it.tenant.version)?;
        view.permits(flow).ok()?;
        let mut restored =
            Flow { validated: view.tenant.version, changed: cx.now, seen: cx.now, ..*flow };
        restored.proto.set_cut(false);
        match limits.check_return(&host, local, flow, &mut effects) {
            Some(_) => self.awaits_room = true,
            None => cx.flows.update(found, &restored),
        }
        cx.effects.append(&mut effects);
        Some(())
    }
}

/// Returns where to go on.
fn cut_refused(
    port: ObjectRef,
    (first, began): (Slot, Version),
    cx: &mut Context,
) -> Option<(Slot, Version)> {
    let local = cx.ports.find(port)?;
    let view = cx.view().of_port(local).ok()?;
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
    let (index, mut rest) = (local.index(), cx.flows.of_from(local.index(), first));
    let refused = Vec::from_iter(rest.by_ref().take(SLICE).filter(is_refused).map(|it| it.slot));
    let next = { rest }.next().map(|it| it.slot);
    refused.into_iter().for_each(|slot| cut_flow(cx.flows, slot, Side::Peer, cx.now));
    if next.is_none() {
        cx.ports.get_mut(index)?.judged_at = began;
    }
    next.map(|slot| (slot, began)).or((began < version).then_some((0, version)))
}
