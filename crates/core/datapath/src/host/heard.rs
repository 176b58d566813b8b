//! The most that witnesses have said of one tenant, and what a host does without because of it.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use meshgate_model::{DeletedRules, Id, TenantId, Version};

use crate::{tables::Tenant, witness::TenantTestimony};

/// Witnesses that name more of one tenant's rules, ports and routes than this stop the whole tenant.
const MAX_NAMED: usize = 256;

/// A host passes on no more than so many, so that its answer fits in one packet. Lists of several versions
/// can together name a full list of losses that it has missed, and one of those before.
pub const MAX_PASSED_ON: usize = 2 * DeletedRules::MAX;

#[derive(Clone, Debug, Default)]
pub struct Heard {
    pub version: Version,
    /// The last version that took something away.
    pub revoked: Version,
    /// The same from those that cannot say what it was.
    pub unexplained: Version,
    /// The same from those that have only heard of it. Their lists were made for another disk, so they give way.
    rumoured: Version,
    /// The same from those that can.
    explained: Version,
    deleted_rules: BTreeSet<Id>,
    /// As in [`DeletedRules`], each with the last version that it is named for.
    ports: BTreeMap<Id, Version>,
    closed: BTreeMap<Id, Version>,
    routes: BTreeMap<IpNet, Version>,
    /// The ports that a roll call has shown to be deleted.
    pub absent: BTreeSet<Id>,
}

impl Heard {
    pub fn add(&mut self, said: &TenantTestimony, held: Version) {
        self.version = self.version.max(said.version);
        self.revoked = self.revoked.max(said.revoked);
        match self.usable_list(said, held) {
            Some(deleted) => {
                self.explained = self.explained.max(said.revoked);
                self.extend(deleted);
            }
            None if said.revoked > said.version => self.rumoured = self.rumoured.max(said.revoked),
            None => self.unexplained = self.unexplained.max(said.revoked),
        }
    }

    fn usable_list<'a>(
        &self,
        said: &'a TenantTestimony,
        held: Version,
    ) -> Option<&'a DeletedRules> {
        said.deleted
            .as_ref()
            .filter(|it| self.named() < MAX_NAMED && it.explain(held, said.revoked))
    }

    /// Whether a witness knows of a later loss, or can name one that has only been heard of.
    pub fn lacks_loss_in(&self, said: &TenantTestimony, held: Version) -> bool {
        said.revoked > held.max(self.revoked)
            || said.revoked > self.explained && self.usable_list(said, held).is_some()
    }

    /// Older config than this lacks a loss that has not been named.
    pub fn veto(&self) -> Version {
        let rumoured = if self.rumoured > self.explained { self.rumoured } else { Version::ZERO };
        self.unexplained.max(rumoured)
    }

    /// Whether a router may have lost its way out, and so its ports their NAT ranges.
    pub fn has_lost_default_route(&self, held: Version) -> bool {
        self.routes.get(&IpNet::default()).is_some_and(|version| *version > held)
    }

    fn named(&self) -> usize {
        self.deleted_rules.len() + self.ports.len() + self.closed.len() + self.routes.len()
    }

    fn extend(&mut self, deleted: &DeletedRules) {
        fn merge<T: Copy + Ord>(known: &mut BTreeMap<T, Version>, named: &[(Version, T)]) {
            for &(version, what) in named {
                let last = known.entry(what).or_default();
                *last = version.max(*last);
            }
        }
        self.deleted_rules.extend(&deleted.rules);
        merge(&mut self.ports, &deleted.ports);
        merge(&mut self.closed, &deleted.closed);
        merge(&mut self.routes, &deleted.routes);
    }

    fn list(&self, since: Version) -> DeletedRules {
        fn list<T: Copy>(known: &BTreeMap<T, Version>) -> Vec<(Version, T)> {
            known.iter().map(|(&what, &version)| (version, what)).collect()
        }
        DeletedRules {
            since,
            until: self.revoked,
            rules: self.deleted_rules.iter().copied().collect(),
            ports: list(&self.ports),
            closed: list(&self.closed),
            routes: list(&self.routes),
        }
    }

    /// What a host that lacks a revocation can say of it to another, with its own losses if they fit.
    pub fn passed_on(&self, tenant: &Tenant) -> DeletedRules {
        let (mut all, own) = (self.clone(), &tenant.deleted_rules);
        all.extend(own);
        if self.named() > MAX_PASSED_ON {
            DeletedRules::default()
        } else if self.veto() > tenant.version {
            self.list(self.veto())
        } else if own.explain(own.since, tenant.revoked()) && all.named() <= MAX_PASSED_ON {
            all.list(own.since)
        } else {
            self.list(tenant.revoked())
        }
    }

    /// The newest of the deleted ports, or of those `before` one.
    pub fn absent_passed_on(&self, before: Option<Id>) -> Vec<Id> {
        let older = before.map_or(self.absent.range(..), |id| self.absent.range(..id));
        older.rev().take(MAX_PASSED_ON).copied().collect()
    }

    /// Takes out of use what the tenant's tables still have. A roll call has shown every deletion up to `called`.
    pub fn withhold(&self, tenant: &mut Tenant, called: Version) {
        fn missed<T: Copy>(known: &BTreeMap<T, Version>, held: Version) -> impl Iterator<Item = T> {
            known.iter().filter(move |(_, version)| **version > held).map(|(&what, _)| what)
        }
        let held = tenant.version;
        self.deleted_rules.iter().for_each(|&rule| tenant.rules.suspend(rule));
        missed(&self.ports, held).for_each(|port| tenant.ports.suspend(port));
        tenant.ports.close(missed(&self.closed, held).chain(self.absent.iter().copied()).collect());
        tenant.ports.may_have_deleted = self.version > held.max(called);
        tenant.lost_routes = missed(&self.routes, held).collect();
    }

    pub fn note(&self, tenant: TenantId) -> TenantTestimony {
        let (deleted, absent) =
            (Some(self.list(self.veto())), self.absent.iter().copied().collect());
        let Self { version, revoked, .. } = *self;
        TenantTestimony { tenant, version, revoked, deleted, absent, knows_ports: false }
    }

    pub fn from_note(
        TenantTestimony { version, revoked, deleted, absent, .. }: TenantTestimony,
    ) -> Self {
        let (deleted, absent) = (deleted.unwrap_or_default(), absent.into_iter().collect());
        let (unexplained, explained) = (deleted.since, revoked);
        let mut heard =
            Self { version, revoked, unexplained, explained, absent, ..Self::default() };
        heard.extend(&deleted);
        heard
    }
}
