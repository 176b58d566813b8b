//! A restore may erase that a member was away, and that the others have taken its room.
//!
//! Only a member whose host has missed some of the erased config can have kept its connections through that. So after a restore each
//! member counts. If the limit is passed, and another's host had got further than its own, its connections come back as cut ones do.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Epoch, Id, ObjectRef, TenantId, Version};

use super::limits::Holder;
use crate::{conntrack::Found, host::executor::Executor};

#[derive(Debug, Default)]
pub struct Restores {
    /// Each tenant's version, and the last that this process has had of an earlier epoch.
    versions: BTreeMap<TenantId, (Version, Option<Version>)>,
    /// The members that have yet to hear from all others since a restore.
    unchecked: BTreeSet<Holder>,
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
    pub fn reached(&self, tenant: TenantId, epoch: Epoch) -> Option<Version> {
        let &(version, erased) = self.versions.get(&tenant)?;
        (version.epoch() < epoch).then_some(version).or(erased)
    }

    /// Whether another host may have had config from before the last restore that this one has missed.
    pub fn is_behind(&self, tenant: TenantId, other: Option<Version>) -> bool {
        other.is_none() || other > self.versions.get(&tenant).and_then(|it| it.1)
    }

    pub fn doubt(&mut self, holder: Holder) {
        self.unchecked.insert(holder);
    }

    pub fn is_doubted(&self, holder: Holder) -> bool {
        self.unchecked.contains(&holder)
    }

    pub fn clear(&mut self, holder: Holder) {
        self.unchecked.remove(&holder);
    }

    pub fn doubted(&self, tenant: TenantId) -> Vec<Holder> {
        let [first, last] = [0, u64::MAX].map(|it| (ObjectRef { tenant, id: Id(it) }, Id(it)));
        self.unchecked.range(first..=last).copied().collect()
    }
}

impl Executor {
    /// A member's connections go on only as far as its listener's limit has room.
    pub(super) fn cut_uncounted(&mut self, holder @ (listener, member): Holder) -> Option<()> {
        let host = self.view();
        let (_, local) = host.holder(holder)?;
        let view = host.of_port(local).ok()?;
        let is_its = |Found { flow, .. }: &Found| {
            flow.counts_as_open()
                && !flow.is_expired(view.now)
                && view
                    .member_of(flow)
                    .is_some_and(|it| (it.0.listener_id, it.1) == (listener.id, member))
        };
        for found in Vec::from_iter(self.flows.of_from(local.index(), 0).filter(is_its)) {
            self.flows.update(&found, &found.flow.awaiting_room(self.now));
        }
        Some(())
    }
}
