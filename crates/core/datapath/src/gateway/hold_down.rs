//! The hold-down of a public address that a restore takes from one tenant and gives to another.
//!
//! API servers rest an address between tenants. A restored store cannot: it gives each address to
//! the tenant that had it at the backup, and knows nothing of who had it since. A gateway that was
//! running does know, so it carries nothing for such an address until the hold-down has passed.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{Epoch, TenantId};

use crate::{DropReason, conntrack::Millis};

/// The tenant that last used an address.
#[derive(Clone, Copy, Debug)]
struct LastUser {
    tenant: TenantId,
    epoch: Epoch,
    /// How many of its claims on the address are left.
    claims: u32,
    released_at: Millis,
}

#[derive(Debug)]
pub(super) struct HoldDown {
    time: Millis,
    /// One entry for each public address that has been used.
    users: BTreeMap<IpAddr, LastUser>,
    /// Each with the time at which it may be used again.
    resting: BTreeMap<IpAddr, Millis>,
    /// The earliest of those times.
    next_end: Option<Millis>,
}

impl HoldDown {
    pub fn new(time: Millis) -> Self {
        Self { time, users: BTreeMap::new(), resting: BTreeMap::new(), next_end: None }
    }

    /// `is_restored` says that the claim comes with the tenant's first config of `epoch`. The API
    /// grants no address until every gateway has that, so such a claim is from the backup.
    pub fn claim(
        &mut self,
        address: IpAddr,
        tenant: TenantId,
        epoch: Epoch,
        is_restored: bool,
        now: Millis,
    ) {
        let fresh = LastUser { tenant, epoch, claims: 0, released_at: now };
        let last = self.users.entry(address).or_insert(fresh);
        if last.tenant != tenant {
            if is_restored && last.epoch < epoch {
                let since = if last.claims > 0 { now } else { last.released_at };
                self.resting.insert(address, since + self.time);
                self.next_end = self.resting.values().copied().min();
            }
            *last = fresh;
        }
        (last.epoch, last.claims) = (epoch, last.claims + 1);
        self.expire(now);
    }

    pub fn release(&mut self, address: IpAddr, tenant: TenantId, now: Millis) {
        if let Some(last) = self.users.get_mut(&address).filter(|last| last.tenant == tenant) {
            (last.claims, last.released_at) = (last.claims.saturating_sub(1), now);
        }
    }

    /// Call it before [`check`](Self::check). It costs nothing unless a restore has just happened.
    pub fn expire(&mut self, now: Millis) {
        if self.next_end.is_some_and(|end| end <= now) {
            self.resting.retain(|_, until| now < *until);
            self.next_end = self.resting.values().copied().min();
        }
    }

    pub fn check(&self, address: IpAddr) -> Result<(), DropReason> {
        if self.resting.contains_key(&address) { Err(DropReason::HoldDown) } else { Ok(()) }
    }
}
