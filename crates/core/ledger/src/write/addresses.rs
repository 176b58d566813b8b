//! Claims on public addresses, the one thing that tenants compete for.
//!
//! Each address is a side key, guarded in the claimant's own transaction. A search for a free one
//! starts at a random place, so concurrent claimants rarely pick the same and need share nothing.

use std::{cell::Cell, net::Ipv4Addr};

use imbl::OrdMap;
use meshgate_model::{ObjectRef, TenantId, Transaction, Version};
use meshgate_neutron::{ClaimError, Claims, PublicSubnet, ranges::RangeSizes};

use crate::{
    Scene,
    side::{Claim, SideKey},
};

/// The claims and releases of one change. A clone is a point to go back to.
#[derive(Clone)]
pub(super) struct Addresses<'a> {
    scene: Scene<'a>,
    tenant: TenantId,
    version: Version,
    edits: OrdMap<Ipv4Addr, Edited>,
    relied_on_disuse: Cell<bool>,
}

#[derive(Clone, Copy)]
struct Edited {
    claim: Claim,
    /// Whether this change took it from the pool. What the tenant held, its head guards.
    taken: bool,
}

impl<'a> Addresses<'a> {
    /// For the change that takes `tenant` to `version`.
    pub fn new(scene: Scene<'a>, tenant: TenantId, version: Version) -> Self {
        Self { scene, tenant, version, edits: OrdMap::new(), relied_on_disuse: Cell::new(false) }
    }

    fn is_free(&self, address: Ipv4Addr) -> bool {
        self.scene.view.is_free(address) && !self.edits.contains_key(&address)
    }

    fn find_free(&self, subnet: &PublicSubnet) -> Option<Ipv4Addr> {
        let pools = || subnet.pools.iter().map(|p| (p.start.to_bits(), p.end.to_bits()));
        let size = |(first, last): (u32, u32)| u64::from(last.saturating_sub(first)) + 1;
        let mut offset = self.scene.chance.draw_u64().checked_rem(pools().map(size).sum())?;
        let start = pools().find_map(|pool| {
            let inside = (offset < size(pool)).then(|| pool.0 + offset as u32);
            offset = offset.saturating_sub(size(pool));
            inside
        })?;
        let above = pools().flat_map(|(first, last)| first.max(start)..=last);
        let below = pools().flat_map(|(first, last)| first..start.min(last.saturating_add(1)));
        above.chain(below).map(Ipv4Addr::from_bits).find(|&address| self.is_free(address))
    }

    /// Adds the writes, and guards on all that was assumed.
    pub fn finish(self, transaction: &mut Transaction) {
        let view = self.scene.view;
        for (&address, edited) in &self.edits {
            let key = SideKey::Address(address);
            transaction.side.push(key.holding(Some(&edited.claim)));
            if edited.taken {
                transaction.side_guards.push(key.holding(view.claims.get(&address)));
            }
        }
        if self.edits.values().any(|edited| edited.taken) {
            transaction.side.push(SideKey::LastClaim.holding(Some(&self.scene.chance.draw_u64())));
            let pools_unchanged = SideKey::LastPoolEdit.holding(view.last_pool_edit.as_ref());
            transaction.side_guards.push(pools_unchanged);
        }
        if self.relied_on_disuse.get() {
            transaction.side_guards.push(SideKey::LastClaim.holding(view.last_claim.as_ref()));
        }
    }
}

impl Claims for Addresses<'_> {
    fn claim(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        owner: ObjectRef,
    ) -> Result<Ipv4Addr, ClaimError> {
        let (found, error) = match wanted {
            Some(wanted) => (self.is_free(wanted).then_some(wanted), ClaimError::Taken),
            None => (self.find_free(subnet), ClaimError::Exhausted),
        };
        let address = found.filter(|_| self.may_grant()).ok_or(error)?;
        self.edits.insert(address, Edited { claim: Claim::Held(owner), taken: true });
        Ok(address)
    }

    fn release(&mut self, address: Ipv4Addr) {
        let taken = self.edits.get(&address).is_some_and(|edited| edited.taken);
        let claim = Claim::Released(self.tenant, self.version);
        self.edits.insert(address, Edited { claim, taken });
    }

    fn in_use(&self, subnet: &PublicSubnet) -> bool {
        self.relied_on_disuse.set(true);
        let range = || subnet.cidr.network()..=subnet.cidr.broadcast();
        let edited = self.edits.range(range()).map(|(_, edited)| &edited.claim);
        let stored = self.scene.view.claims.range(range());
        let stored = stored.filter(|(address, _)| !self.edits.contains_key(*address));
        edited.chain(stored.map(|(_, claim)| claim)).any(|claim| matches!(claim, Claim::Held(_)))
    }

    fn may_grant(&self) -> bool {
        self.scene.view.may_grant()
    }

    fn is_cleared(&self, released: Version) -> bool {
        self.scene.view.cleared.covers(self.tenant, released)
    }

    fn range_sizes(&self) -> RangeSizes {
        self.scene.settings.ranges
    }
}
