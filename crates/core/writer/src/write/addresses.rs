//! Claims on public addresses, the one thing that tenants compete for.
//!
//! Each address is a global key, guarded in the claimant's own transaction. The choice of a free one
//! has some chance in it, so concurrent claimants rarely pick the same and need share nothing.

use std::{cell::Cell, net::Ipv4Addr, time::Duration};

use imbl::OrdMap;
use meshgate_model::{ObjectRef, TenantId, Transaction, Version};
use meshgate_neutron::{
    ClaimError, ClaimLimits, Claims, PublicSubnet, ranges::RangeSizes, state::Pool,
};

use crate::{
    RequestContext,
    global::{Claim, GlobalKey},
    pool::PublicPool,
};

/// Claimants choose at random among the longest-rested sixteenth of the free addresses, and among
/// no more than this many. If all took the very first, all but one would lose the race for it.
const MAX_CANDIDATES: usize = 128;

/// The claims and releases of one change. A clone is a point to go back to.
#[derive(Clone)]
pub(super) struct Addresses<'a> {
    context: RequestContext<'a>,
    tenant: TenantId,
    version: Version,
    /// The view's, with `edits`.
    pool: PublicPool,
    edits: OrdMap<Ipv4Addr, Claim>,
    relied_on_disuse: Cell<bool>,
}

impl<'a> Addresses<'a> {
    /// For the change that takes `tenant` to `version`.
    pub fn new(context: RequestContext<'a>, tenant: TenantId, version: Version) -> Self {
        let (pool, edits) = (context.view.pool.clone(), OrdMap::new());
        Self { context, tenant, version, pool, edits, relied_on_disuse: Cell::new(false) }
    }

    /// Adds the writes, and guards on all that was assumed. Returns what it wrote.
    pub fn finish(self, transaction: &mut Transaction) -> OrdMap<Ipv4Addr, Claim> {
        let (view, mut took_any) = (self.context.view, false);
        for (&address, claim) in &self.edits {
            let (key, before) = (GlobalKey::Address(address), view.pool.get(address));
            transaction.globals.push(key.holding(Some(claim)));
            // What the tenant held, its head guards.
            if !matches!(before, Some(Claim::Held(_))) {
                transaction.global_guards.push(key.holding(before));
                took_any = true;
            }
        }
        if took_any {
            transaction
                .globals
                .push(GlobalKey::LastClaim.holding(Some(&self.context.random_u64())));
            let pools_unchanged = GlobalKey::LastPoolEdit.holding(view.last_pool_edit.as_ref());
            transaction.global_guards.push(pools_unchanged);
        }
        if self.relied_on_disuse.get() {
            transaction.global_guards.push(GlobalKey::LastClaim.holding(view.last_claim.as_ref()));
        }
        self.edits
    }

    fn set(&mut self, address: Ipv4Addr, claim: Claim) {
        self.pool.set(address, Some(claim));
        self.edits.insert(address, claim);
    }

    fn check_wanted(
        &self,
        address: Ipv4Addr,
        pools: &[Pool],
        limits: ClaimLimits,
    ) -> Result<(), ClaimError> {
        match self.pool.get(address) {
            Some(Claim::Held(_)) => return Err(ClaimError::Taken),
            Some(&Claim::Released(tenant, _)) if tenant == self.tenant => return Ok(()),
            Some(&Claim::Released(tenant, at)) if !self.context.view.has_rested(tenant, at) => {
                return Err(ClaimError::Resting(self.context.view.rest_left(tenant, at)));
            }
            _ => {}
        }
        self.check_quota(pools, limits)
    }

    fn check_quota(&self, pools: &[Pool], limits: ClaimLimits) -> Result<(), ClaimError> {
        let has =
            |limit: Option<usize>| limit.is_some_and(|n| self.pool.charged_to(self.tenant) >= n);
        if has(limits.quota) || has(limits.shares_from) && self.has_its_share(pools) {
            let oldest = self.pool.resting_of(self.tenant).next();
            let wait = oldest.map(|(at, _)| self.context.view.rest_left(self.tenant, at));
            return Err(ClaimError::OverQuota(wait));
        }
        Ok(())
    }

    /// A free address is the best, because no reply is on its way to it. But a tenant that has as
    /// many as are left for all the others, or as its quota allows, takes back one of its own.
    fn choose(&self, pools: &[Pool], limits: ClaimLimits) -> Result<Ipv4Addr, ClaimError> {
        let mut own = self.pool.resting_of(self.tenant).map(|(_, address)| address);
        let own = own.find(|&address| pools.iter().any(|pool| pool.contains(address)));
        if let Err(over) = self.check_quota(pools, limits) {
            return own.ok_or(over);
        }
        let free = if own.is_some() && self.has_its_share(pools) { None } else { self.free(pools) };
        free.or(own).ok_or_else(|| ClaimError::Exhausted(self.soonest_free(pools)))
    }

    fn has_its_share(&self, pools: &[Pool]) -> bool {
        let unused = self.pool.never_used(pools, Ipv4Addr::UNSPECIFIED);
        unused.chain(self.pool.rested(pools)).nth(self.pool.charged_to(self.tenant)).is_none()
    }

    /// One that was never used, or else one of the longest rested.
    fn free(&self, pools: &[Pool]) -> Option<Ipv4Addr> {
        let first_unused = |start| self.pool.never_used(pools, start).next();
        let unused = first_unused(self.anywhere_in(pools)?);
        unused.or_else(|| first_unused(Ipv4Addr::UNSPECIFIED)).or_else(|| {
            let candidates = self.pool.rested(pools).take(MAX_CANDIDATES * 16).count().div_ceil(16);
            let nth = (self.context.random_u64() as usize).checked_rem(candidates)?;
            self.pool.rested(pools).nth(nth)
        })
    }

    fn anywhere_in(&self, pools: &[Pool]) -> Option<Ipv4Addr> {
        let size = |p: &Pool| u64::from(p.end.to_bits().saturating_sub(p.start.to_bits())) + 1;
        let mut offset = self.context.random_u64().checked_rem(pools.iter().map(size).sum())?;
        pools.iter().find_map(|pool| {
            let inside = (offset < size(pool)).then(|| pool.start.to_bits() + offset as u32);
            offset = offset.saturating_sub(size(pool));
            inside.map(Ipv4Addr::from_bits)
        })
    }

    /// For a refusal's message. It looks at only some of the resting addresses, to stay cheap.
    fn soonest_free(&self, pools: &[Pool]) -> Option<Duration> {
        let is_pooled = |address| pools.iter().any(|pool| pool.contains(address));
        let resting = self.pool.resting().filter(|&(.., address)| is_pooled(address));
        resting.take(MAX_CANDIDATES).map(|(id, at, _)| self.context.view.rest_left(id, at)).min()
    }
}

impl Claims for Addresses<'_> {
    fn claim(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        owner: ObjectRef,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        if let Some(wait) = self.context.view.rest_left_after_restore() {
            return Err(ClaimError::Restored(wait));
        }
        let address = match wanted {
            Some(wanted) => self.check_wanted(wanted, &subnet.pools, limits).map(|()| wanted)?,
            None => self.choose(&subnet.pools, limits)?,
        };
        self.set(address, Claim::Held(owner));
        Ok(address)
    }

    fn release(&mut self, address: Ipv4Addr) {
        self.set(address, Claim::Released(self.tenant, self.version));
    }

    fn in_use(&self, subnet: &PublicSubnet) -> bool {
        self.relied_on_disuse.set(true);
        self.pool.any_held(subnet.cidr.network(), subnet.cidr.broadcast())
    }

    fn may_grant(&self) -> bool {
        self.context.view.may_grant()
    }

    fn is_cleared(&self, released: Version) -> bool {
        self.context.view.hold_downs.ranges.passed.covers(self.tenant, released)
    }

    fn range_sizes(&self) -> RangeSizes {
        self.context.settings.ranges
    }
}
