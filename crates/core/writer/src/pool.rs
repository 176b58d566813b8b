//! Every public address that was ever claimed, indexed for allocation and for quotas.

use std::net::Ipv4Addr;

use imbl::{OrdMap, OrdSet};
use meshgate_model::{Id, Revision, TenantId, Version};
use meshgate_neutron::state::{Ipv4Pool, Runs};

use crate::global::{Claim, Claimant};

/// [`Runs`] keeps its numbers by subnet, and public addresses are all in one space.
const PUBLIC: Id = Id(0);

/// The store's address keys. A clone is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct PublicPool {
    claims: OrdMap<Ipv4Addr, Claim>,
    /// The keys of `claims`, so that an address that was never used is found without a scan.
    ever_used: Runs,
    /// How many addresses each tenant holds or has resting.
    charged: OrdMap<TenantId, usize>,
    resting: OrdSet<(Claimant, Version, Ipv4Addr)>,
    /// Longest rested first.
    rested: OrdSet<(Revision, Ipv4Addr)>,
}

impl PublicPool {
    pub fn get(&self, address: Ipv4Addr) -> Option<&Claim> {
        self.claims.get(&address)
    }

    pub fn set(&mut self, address: Ipv4Addr, claim: Option<Claim>) {
        let old = match claim {
            Some(claim) => self.claims.insert(address, claim),
            None => self.claims.remove(&address),
        };
        match old {
            Some(Claim::Rested(since)) => _ = self.rested.remove(&(since, address)),
            Some(_) => {}
            None => self.ever_used.insert(PUBLIC, address.to_bits().into()),
        }
        match claim {
            Some(Claim::Rested(since)) => _ = self.rested.insert((since, address)),
            Some(_) => {}
            None => self.ever_used.remove(PUBLIC, address.to_bits().into()),
        }
        if let Some((claimant, at)) = old.and_then(Claim::release) {
            self.resting.remove(&(claimant, at, address));
        }
        if let Some((claimant, at)) = claim.and_then(Claim::release) {
            self.resting.insert((claimant, at, address));
        }
        if let Some(tenant) = old.and_then(Claim::tenant) {
            *self.charged.entry(tenant).or_insert(1) -= 1;
        }
        if let Some(tenant) = claim.and_then(Claim::tenant) {
            *self.charged.entry(tenant).or_default() += 1;
        }
        debug_assert!(self.resting.len() + self.rested.len() <= self.claims.len());
    }

    /// How many addresses are held or resting.
    pub fn unavailable(&self) -> usize {
        self.claims.len() - self.rested.len()
    }

    /// How many of those count against one tenant's quota.
    pub fn charged_to(&self, tenant: TenantId) -> usize {
        self.charged.get(&tenant).copied().unwrap_or_default()
    }

    pub fn held(&self, first: Ipv4Addr, last: Ipv4Addr) -> impl Iterator<Item = Ipv4Addr> {
        let claims = self.claims.range(first..=last);
        claims.filter(|(_, claim)| claim.is_held()).map(|(&address, _)| address)
    }

    /// Each resting address, after the change that released it.
    pub fn resting(&self) -> impl ExactSizeIterator<Item = (TenantId, Version, Ipv4Addr)> {
        self.resting.iter().map(|&(claimant, at, address)| (claimant.writer(), at, address))
    }

    /// One claimant's resting addresses, in the order of their release.
    pub fn resting_of(&self, claimant: Claimant) -> impl Iterator<Item = (Version, Ipv4Addr)> {
        let first = (claimant, Version::ZERO, Ipv4Addr::UNSPECIFIED);
        let last = (claimant, Version(u64::MAX), Ipv4Addr::BROADCAST);
        self.resting.range(first..=last).map(|&(_, at, address)| (at, address))
    }

    /// The addresses of `pools` that have had their rest, longest rested first.
    pub fn rested(&self, pools: &[Ipv4Pool]) -> impl Iterator<Item = Ipv4Addr> {
        let all = self.rested.iter().map(|&(_, address)| address);
        all.filter(|&address| pools.iter().any(|pool| pool.contains(address)))
    }

    /// The addresses of `pools` that nobody ever had, from `start` up.
    pub fn never_used(
        &self,
        pools: &[Ipv4Pool],
        start: Ipv4Addr,
    ) -> impl Iterator<Item = Ipv4Addr> {
        pools.iter().flat_map(move |pool| {
            let next =
                |from: u32| u32::try_from(self.ever_used.first_free(PUBLIC, from.into())?).ok();
            let first = next(pool.start.max(start).into());
            std::iter::successors(first, move |last| next(last.checked_add(1)?))
                .map(Ipv4Addr::from_bits)
                .take_while(|&address| address <= pool.end)
        })
    }
}
