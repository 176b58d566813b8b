//! The rest of public ports after a restore of the store.
//!
//! [`hold_down`](super::hold_down) keeps an address from another tenant. This keeps its ports from another
//! VM of the same tenant. A restored store gives a NAT range or a floating IP to the VM that had it at the
//! backup, or takes it for free, while servers still answer the VM that had it since. So for one range's
//! rest a gateway carries neither unless its config from just before shows that no other VM was using it.
//! That rest is counted from when every gateway has had the restore: one that lacks it still serves the later VM.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{Epoch, ObjectRef, RANGE_REST, TenantId};
use meshgate_schema::Schema;
use meshgate_wire::packet::protocol;

use super::claims::{Claim, ClaimKind};
use crate::time::{Millis, Time};

/// A run of ports, and the VM that had it last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
struct PortUse {
    #[schema(1)]
    address: IpAddr,
    #[schema(2)]
    first: u16,
    #[schema(3)]
    last: u16,
    #[schema(4)]
    user: ObjectRef,
}

/// Who had which ports just before the last restore. It is empty once they have rested.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) struct PortsNote {
    /// In order, and none overlaps another.
    #[schema(1)]
    uses: Vec<PortUse>,
    /// In order: the tenants that may have used more than that, unseen by this gateway.
    #[schema(2)]
    doubted: Vec<TenantId>,
    /// The restore's. The API servers keep later grants off such ports themselves.
    #[schema(3)]
    epoch: Epoch,
}

impl PortsNote {
    pub fn permits(&self, claim: Claim, owner: ObjectRef) -> bool {
        if !takes_replies(claim) {
            return true;
        }
        let start =
            self.uses.partition_point(|it| (it.address, it.last) < (claim.address, claim.first));
        let overlaps = |it: &&PortUse| it.address == claim.address && it.first <= claim.last;
        let mut unknown = u32::from(claim.last.saturating_sub(claim.first)) + 1;
        for earlier in self.uses[start..].iter().take_while(overlaps) {
            // Another tenant's use is a matter of the whole address.
            if earlier.user != owner && earlier.user.tenant == owner.tenant {
                return false;
            }
            let shared =
                earlier.last.min(claim.last).saturating_sub(earlier.first.max(claim.first));
            unknown = unknown.saturating_sub(u32::from(shared) + 1);
        }
        unknown == 0
            || claim.epoch >= self.epoch
            || self.doubted.binary_search(&owner.tenant).is_err()
    }

    /// `tenants` are in order. Returns those that were doubted before.
    pub fn replace_doubted(&mut self, tenants: Vec<TenantId>) -> Vec<TenantId> {
        std::mem::replace(&mut self.doubted, tenants)
    }
}

/// The last use of each port, by its address and first port. It has at most one entry for each port.
#[derive(Clone, Debug, Default)]
struct LastUses(BTreeMap<(IpAddr, u16), (PortUse, Time)>);

impl LastUses {
    /// Replaces whatever was known of these ports.
    fn note(&mut self, new: PortUse, now: Time) {
        let below = (new.address, 0)..=(new.address, new.last);
        while let Some((&key, &(old, at))) =
            self.0.range(below.clone()).next_back().filter(|(_, (old, _))| old.last >= new.first)
        {
            self.0.remove(&key);
            if old.first < new.first {
                self.0.insert(key, (PortUse { last: new.first - 1, ..old }, at));
            }
            if old.last > new.last {
                let rest = PortUse { first: new.last + 1, ..old };
                self.0.insert((rest.address, rest.first), (rest, at));
            }
        }
        self.0.insert((new.address, new.first), (new, now));
    }
}

#[derive(Debug)]
pub(super) struct PortRest {
    time: Millis,
    releases: LastUses,
    /// When this process first heard of each tenant.
    first_seen: BTreeMap<TenantId, Time>,
    /// While a rest lasts, its earliest end.
    ends: Option<Time>,
    /// When the ports have rested at every gateway.
    pub rested_at: Time,
}

impl PortRest {
    /// `hold_down` is that of whole addresses.
    pub fn new(hold_down: Millis) -> Self {
        let time = hold_down.min(RANGE_REST.into());
        Self {
            time,
            releases: LastUses::default(),
            first_seen: BTreeMap::new(),
            ends: None,
            rested_at: Time::NEVER,
        }
    }

    pub fn see_tenant(&mut self, tenant: TenantId, now: Time) {
        self.first_seen.entry(tenant).or_insert(now);
    }

    /// In order, all that it has heard of.
    pub fn tenants(&self) -> Vec<TenantId> {
        self.first_seen.keys().copied().collect()
    }

    pub fn release(&mut self, claim: Claim, owner: ObjectRef, now: Time) {
        if let Some(released) = use_of((claim, owner)) {
            self.releases.note(released, now);
        }
    }

    /// What to remember of the config that the restore of `epoch` is about to replace. `earlier` is from the restore
    /// before. At `caught_up_at` the gateway may have missed a short use of some ports.
    pub fn note(
        &mut self,
        claims: impl Iterator<Item = (Claim, ObjectRef)>,
        (epoch, earlier, caught_up_at): (Epoch, &PortsNote, Option<Time>),
        now: Time,
    ) -> PortsNote {
        self.releases.0.retain(|_, (_, at)| now < *at + self.time);
        let mut all = self.releases.clone();
        // A VM has not used what an earlier restore still keeps from it.
        let used = claims.filter(|&(claim, owner)| earlier.permits(claim, owner));
        let mut used = Vec::from_iter(used.filter_map(use_of));
        used.sort_unstable_by_key(|it| (it.address, it.first, it.user));
        earlier.uses.iter().chain(&used).for_each(|&it| all.note(it, now));

        let gap = caught_up_at.filter(|&at| now < at + self.time);
        let unseen = self.first_seen.iter().filter(|&(_, &since)| Some(since) <= gap);
        let mut doubted = Vec::from_iter(unseen.map(|(&id, _)| id).chain(earlier.doubted.clone()));
        doubted.sort_unstable();
        doubted.dedup();
        PortsNote { uses: all.0.into_values().map(|(it, _)| it).collect(), doubted, epoch }
    }

    pub fn begin(&mut self, now: Time) {
        (self.ends, self.rested_at) = (Some(now + self.time), Time::NEVER);
    }

    pub fn all_have_restored(&mut self, now: Time) {
        self.rested_at = self.rested_at.min(now + self.time);
    }

    /// Empties the note once the rest is over. Returns whether that has changed it.
    pub fn expire(&mut self, note: &mut PortsNote, now: Time) -> bool {
        self.ends.take_if(|ends| (*ends).max(self.rested_at) <= now).is_some()
            && std::mem::take(note) != PortsNote::default()
    }
}

fn use_of((claim, user): (Claim, ObjectRef)) -> Option<PortUse> {
    let Claim { address, first, last, .. } = claim;
    (takes_replies(claim) && first <= last).then_some(PortUse { address, first, last, user })
}

/// A forwarded TCP port takes only a SYN, which answers nobody. It may have the number of another VM's UDP port.
fn takes_replies(claim: Claim) -> bool {
    !matches!(claim.kind, ClaimKind::Forward(it) if it != protocol::UDP)
}
