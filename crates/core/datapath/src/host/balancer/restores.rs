//! A restore may erase that a member was away, and that the others have taken its room.
//!
//! Only a member whose host has missed some of the erased config can have kept its connections through that. So after a restore each
//! member counts. If the limit is passed, and another has counted without it by config that its host has missed, its connections come back as cut ones do.

use std::collections::BTreeMap;

use meshgate_model::{Epoch, Id, ObjectRef, TenantId, Version};

use super::{limits::Limits, saved_bounds::SavedBounds};
use crate::{
    conntrack::Found,
    host::{context::Context, verdict::Holder},
};

#[derive(Debug, Default)]
pub struct Restores {
    /// Each tenant's version, and the last that this process has had of an earlier epoch.
    versions: BTreeMap<TenantId, (Version, Option<Version>)>,
    /// The members that have yet to hear from all others since a restore, each with how far this host had got.
    unchecked: BTreeMap<Holder, Version>,
}

impl Restores {
    /// `None` for a tenant that has no balancers here.
    pub fn follow(&mut self, tenant: TenantId, version: Option<Version>) {
        let last = self.versions.remove(&tenant);
        let Some(version) = version else { return };
        let erased =
            last.and_then(|(it, erased)| (it.epoch() < version.epoch()).then_some(it).or(erased));
        self.versions.insert(tenant, (version, erased));
    }

    /// How far this host had got before that epoch.
    fn reached(&self, tenant: TenantId, epoch: Epoch) -> Option<Version> {
        let &(version, erased) = self.versions.get(&tenant)?;
        (version.epoch() < epoch).then_some(version).or(erased)
    }

    /// Whether that member is in doubt, and another has counted without it by config that this host has missed.
    pub fn has_missed(&self, holder: Holder, absent_at: Option<Version>) -> bool {
        self.unchecked.get(&holder).is_some_and(|&own| absent_at > Some(own))
    }

    /// Call it when a member is written. Its port may have yet to follow the `restore` that began an epoch.
    pub fn review(&mut self, holder: Holder, restore: Option<Epoch>, saved: &SavedBounds) {
        let new = restore.map(|it| self.reached(holder.0.tenant, it).unwrap_or(Version::ZERO));
        if let Some(reached) = saved.doubt(holder).or(new) {
            saved.set_doubt(holder, Some(reached));
            self.unchecked.insert(holder, reached);
        }
    }

    pub fn clear(&mut self, holder: Holder, saved: &SavedBounds) {
        if self.unchecked.remove(&holder).is_some() {
            saved.set_doubt(holder, None);
        }
    }

    pub fn doubted(&self, tenant: TenantId) -> Vec<Holder> {
        let [first, last] = [0, u64::MAX].map(|it| (ObjectRef { tenant, id: Id(it) }, Id(it)));
        self.unchecked.range(first..=last).map(|it| *it.0).collect()
    }
}

impl Limits {}

/// A member's connections go on only as far as its listener's limit has room.
pub(super) fn cut_uncounted(holder @ (listener, member): Holder, cx: &mut Context) -> Option<()> {
    let host = cx.view();
    let (_, local) = host.holder(holder)?;
    let view = host.of_port(local).ok()?;
    let is_its = |Found { flow, .. }: &Found| {
        flow.counts_as_open()
            && !flow.is_expired(view.now)
            && view
                .member_of(flow)
                .is_some_and(|it| (it.0.listener_id, it.1) == (listener.id, member))
    };
    for found in Vec::from_iter(cx.flows.of_from(local.index(), 0).filter(is_its)) {
        cx.flows.update(&found, &found.flow.awaiting_room(cx.now));
    }
    Some(())
}
