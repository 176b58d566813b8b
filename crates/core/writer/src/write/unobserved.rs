//! A write queue's own changes that its server's view lacks. The tenant's next change need not wait for the feed.

use std::{net::Ipv4Addr, sync::Arc};

use meshgate_model::Revision;
use meshgate_neutron::Tenant;

use super::{Position, addresses::Written};
use crate::{
    View,
    global::{Claim, Fact, SavedReply},
};

/// Those that are saved.
pub(super) struct Unobserved {
    pub revision: Revision,
    tenant: Tenant,
    pub saved_replies: Vec<(Position, SavedReply)>,
    /// Oldest first. Without them the tenant's quota of public addresses would be counted short.
    claims: Vec<(Revision, Ipv4Addr, Claim)>,
    /// Oldest first. Without them each change would lose a race with the one before.
    facts: Vec<(Revision, Fact, u64)>,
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
        let earlier = earlier.map(|it| (it.saved_replies, it.claims, it.facts));
        let (mut saved_replies, mut claims, mut facts) = earlier.unwrap_or_default();
        let revision = at.revision;
        saved_replies.extend(replies.into_iter().map(|reply| (at, reply)));
        claims.extend(written.claims.into_iter().map(|(address, it)| (revision, address, it)));
        facts.extend(written.facts.into_iter().map(|(fact, value)| (revision, fact, value)));
        Self { revision, tenant, saved_replies, claims, facts }
    }

    /// A busy write queue may stay ahead of the feed for ever.
    pub fn forget_up_to(&mut self, revision: Revision) {
        self.saved_replies.retain(|(saved, _)| saved.revision > revision);
        self.claims.retain(|&(saved, ..)| saved > revision);
        self.facts.retain(|&(saved, ..)| saved > revision);
    }

    pub fn add_to(&self, view: &mut View) {
        view.tenants.insert(self.tenant.id(), Arc::new(self.tenant.clone()));
        self.claims.iter().for_each(|&(_, address, claim)| view.pool.set(address, Some(claim)));
        view.facts.extend(self.facts.iter().map(|&(_, fact, value)| (fact, value)));
    }
}

impl Written {
    /// The same for a change that is still in flight, and makes this `tenant`.
    pub fn add_to(&self, tenant: &Tenant, view: &mut View) {
        view.tenants.insert(tenant.id(), Arc::new(tenant.clone()));
        self.claims.iter().for_each(|(&address, &claim)| view.pool.set(address, Some(claim)));
        view.facts.extend(self.facts.iter().copied());
    }
}
