//! A write queue's own changes that its server's view lacks. The tenant's next change need not wait for the feed.

use std::sync::Arc;

use meshgate_model::Revision;
use meshgate_neutron::Tenant;

use super::{Position, addresses::Written};
use crate::{View, global::SavedReply};

/// Those that are saved.
pub(super) struct Unobserved {
    pub revision: Revision,
    tenant: Tenant,
    pub saved_replies: Vec<(Position, SavedReply)>,
    /// Oldest first.
    written: Vec<(Revision, Written)>,
}

impl Unobserved {
    /// The `earlier` ones, and the change that was saved `at` that position.
    pub fn new(
        earlier: Option<Self>,
        at: Position,
        tenant: Tenant,
        replies: Vec<SavedReply>,
        written: Written,
    ) -> Self {
        let earlier = earlier.map(|it| (it.saved_replies, it.written));
        let (mut saved_replies, mut all) = earlier.unwrap_or_default();
        saved_replies.extend(replies.into_iter().map(|reply| (at, reply)));
        all.push((at.revision, written));
        Self { revision: at.revision, tenant, saved_replies, written: all }
    }

    /// A busy write queue may stay ahead of the feed for ever.
    pub fn forget_up_to(&mut self, revision: Revision) {
        self.saved_replies.retain(|(saved, _)| saved.revision > revision);
        self.written.retain(|&(saved, _)| saved > revision);
    }

    pub fn add_to(&self, view: &mut View) {
        view.tenants.insert(self.tenant.id(), Arc::new(self.tenant.clone()));
        self.written.iter().for_each(|(_, written)| written.add_keys_to(view));
    }
}

impl Written {
    /// The same for a change that is still in flight, and makes this `tenant`.
    pub fn add_to(&self, tenant: &Tenant, view: &mut View) {
        view.tenants.insert(tenant.id(), Arc::new(tenant.clone()));
        self.add_keys_to(view);
    }

    fn add_keys_to(&self, view: &mut View) {
        let Self { claims, prefixes, releases, facts } = self;
        for &(key, claim) in prefixes {
            view.prefixes = view.prefixes.alter(|_| claim, key);
        }
        view.releases.extend(releases.clone());
        claims.iter().for_each(|(&address, &claim)| view.pool.set(address, Some(claim)));
        view.facts.extend(facts.iter().copied());
    }
}
