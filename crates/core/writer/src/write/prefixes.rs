//! Claims on the ranges of shared subnet pools.
//!
//! Each range is a global key. Two of the usual length overlap only if they are the same, so a guard on that key
//! is enough between those. Any other claim, and any edit to a shared pool, is *exclusive*: it is saved only if
//! its server has seen every earlier claim, and a claim is saved only if its server has seen every exclusive one.
//!
//! Gateways route an IPv6 range, so that gets a new tenant by the same rule as a public address.
//! So does a single address of an external IPv6 subnet, which is a range in that subnet's own space.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use imbl::{OrdMap, OrdSet};
use ipnet::IpNet;
use meshgate_model::{ObjectRef, TenantId, Transaction, Version};
use meshgate_neutron::{
    ClaimError, Ipv6Request, PrefixRequest,
    state::{
        Key, Pool, Port, Router, SubnetPool,
        numbers::{address_at, free_ranges, number_of, size_of_range},
    },
};

use super::facts::Facts;
use crate::{
    PoolUsage, RequestContext, View,
    global::{Claim, Fact, GlobalKey, PrefixKey},
};

/// Claimants choose at random among the lowest free ranges, so that they seldom race for one: among one
/// for every four that are taken, and no more than this many.
const MAX_CANDIDATES: usize = 128;

/// No project can tie up a larger allocation pool, so nobody searches it for addresses to take back.
const SMALL_POOL: u128 = 1 << 24;

/// The claims and releases of one change. A clone is a point to go back to.
#[derive(Clone)]
pub(super) struct Prefixes<'a> {
    context: RequestContext<'a>,
    tenant: TenantId,
    version: Version,
    /// The view's, with this change. No two in one space overlap.
    claims: OrdMap<PrefixKey, Claim>,
    edits: OrdSet<PrefixKey>,
    pub is_exclusive: bool,
}

/// IPv6 ranges are public, so all pools share one space. Each IPv4 pool has its own.
fn key(pool: ObjectRef, prefix: IpNet) -> PrefixKey {
    (Some(pool).filter(|_| prefix.addr().is_ipv4()), prefix)
}

impl<'a> Prefixes<'a> {
    /// For the change that takes `tenant` to `version`.
    pub fn new(context: RequestContext<'a>, tenant: TenantId, version: Version) -> Self {
        let claims = context.view.prefixes.clone();
        Self { context, tenant, version, claims, edits: OrdSet::new(), is_exclusive: false }
    }

    /// Adds the writes, and guards on all that was assumed. Returns what it wrote.
    pub fn finish(
        &self,
        facts: &mut Facts,
        transaction: &mut Transaction,
    ) -> Vec<(PrefixKey, Option<Claim>)> {
        if self.edits.is_empty() && !self.is_exclusive {
            return Vec::new();
        }
        let view = self.context.view;
        let Transaction { globals, global_guards: guards, .. } = transaction;
        for &prefix in &self.edits {
            let (key, claim) = (GlobalKey::Prefix(prefix), self.claims.get(&prefix));
            globals.push(key.holding(claim));
            guards.push(key.holding(view.prefixes.get(&prefix)));
        }
        facts.rely_on(Fact::ExclusivePrefixes);
        facts.change(Fact::Prefixes);
        if self.is_exclusive {
            facts.rely_on(Fact::Prefixes);
            facts.change(Fact::ExclusivePrefixes);
        }
        self.edits.iter().map(|&key| (key, self.claims.get(&key).copied())).collect()
    }

    pub fn claim(
        &mut self,
        request: &PrefixRequest<'_>,
        holder: ObjectRef,
    ) -> Result<IpNet, ClaimError> {
        let is_routed = request.prefixes.iter().any(|it| it.addr().is_ipv6());
        if let Some(wait) = self.context.view.rest_left_after_restore().filter(|_| is_routed) {
            return Err(ClaimError::Restored(wait));
        }
        let prefix = self.choose(request)?;
        if self.breaks_too_many_blocks(request, prefix) {
            return Err(ClaimError::OverQuota(None));
        }

        self.is_exclusive |= request.length != if is_routed { 64 } else { 24 };
        self.set(key(request.pool, prefix), Some(Claim::Held(holder)));
        Ok(prefix)
    }

    pub fn release(&mut self, pool: ObjectRef, prefix: IpNet) {
        let quarantined =
            prefix.addr().is_ipv6().then_some(Claim::Released(self.tenant, self.version));
        self.set(key(pool, prefix), quarantined);
    }

    /// Frees the IPv6 ranges that overlap `range`, and whose quarantine `ends`.
    pub fn end_quarantine(
        &mut self,
        range: IpNet,
        ends: impl Fn(Claim) -> Result<bool, ClaimError>,
    ) -> Result<(), ClaimError> {
        let addresses = self.in_each_subnet(range);
        let ranges = self.overlapping(ObjectRef::default(), range).map(|it| ((None, it.0), it.1));
        for (key, claim) in Vec::from_iter(ranges.chain(addresses)) {
            if ends(claim)? {
                self.set(key, None);
            }
        }
        Ok(())
    }

    /// The claims on an address, which outlive their subnets.
    fn in_each_subnet(&self, address: IpNet) -> impl Iterator<Item = (PrefixKey, Claim)> {
        // Its last key takes the search from one space to the next.
        let last = IpNet::from(IpAddr::from([0xff; 16]));
        let spaces = std::iter::successors(Some(None), move |&space| {
            Some(self.claims.range((Excluded((space, last)), Unbounded)).next()?.0.0)
        });
        spaces
            .skip(1)
            .filter_map(move |it| Some(((it, address), *self.claims.get(&(it, address))?)))
    }

    /// How much longer an address rests that another project has given up, on any external subnet.
    pub fn rest_left(&self, address: IpAddr, project: TenantId) -> Option<Duration> {
        let view = self.context.view;
        let released = self.in_each_subnet(address.into()).filter_map(|it| it.1.release());
        let resting =
            released.filter(|&(by, at)| by.tenant != project && !view.has_rested(by.writer(), at));
        resting.map(|(by, at)| view.rest_left(by.writer(), at)).max()
    }

    pub fn choose_address(
        &self,
        request: &Ipv6Request<'_>,
        withheld: impl Fn(IpAddr) -> Option<ClaimError>,
    ) -> Result<IpAddr, ClaimError> {
        let Ipv6Request { subnet, pools, wanted, project, .. } = *request;
        let (view, key) =
            (self.context.view, |address: IpAddr| (Some(subnet), IpNet::from(address)));
        let is_own = |claim: &Claim| claim.release().is_some_and(|(by, _)| by.tenant == project);
        let wait = |claim: &Claim| claim.release().map(|(by, at)| view.rest_left(by.writer(), at));
        let size = |pool: &Pool| (number_of(pool.end) - number_of(pool.start)).saturating_add(1);
        let in_small_pools = || {
            let small = pools.iter().filter(|it| size(it) < SMALL_POOL);
            small.flat_map(|it| self.claims.range(key(it.start)..=key(it.end)))
        };
        let free = |pool: &Pool| {
            let from = number_of(pool.start) + u128::from(self.context.random_u64()) % size(pool);
            let numbers = (from..=number_of(pool.end)).chain(number_of(pool.start)..from);
            numbers
                .filter_map(|it| address_at(it, pool.start))
                .find(|&it| !self.claims.contains_key(&key(it)) && withheld(it).is_none())
        };
        let address = wanted
            .or_else(|| in_small_pools().find(|it| is_own(it.1)).map(|it| it.0.1.addr()))
            .or_else(|| pools.iter().find_map(free))
            .ok_or_else(|| {
                ClaimError::Exhausted(in_small_pools().filter_map(|it| wait(it.1)).min())
            })?;
        if let Some(other) = self.claims.get(&key(address)).filter(|it| !is_own(it)) {
            return Err(wait(other).map_or(ClaimError::Taken, ClaimError::Resting));
        }
        withheld(address).map_or(Ok(address), Err)
    }

    pub fn take_address(&mut self, request: &Ipv6Request<'_>, address: IpAddr) {
        let claim = Claim::HeldByPort(request.holder, request.project);
        self.set((Some(request.subnet), address.into()), Some(claim));
    }

    pub fn release_address(&mut self, subnet: ObjectRef, address: IpAddr, was_reachable: bool) {
        let key = (Some(subnet), address.into());
        if let Some(&Claim::HeldByPort(_, project)) = self.claims.get(&key) {
            self.set(
                key,
                was_reachable.then_some(Claim::ReleasedByPort(self.tenant, self.version, project)),
            );
        }
    }

    fn set(&mut self, key: PrefixKey, claim: Option<Claim>) {
        self.claims = self.claims.alter(|_| claim, key);
        self.edits.insert(key);
    }

    /// A tenant first takes back what it has in quarantine, so that taking and releasing ties up no more.
    fn choose(&self, request: &PrefixRequest<'_>) -> Result<IpNet, ClaimError> {
        let PrefixRequest { pool, prefixes, wanted, length, .. } = *request;
        let in_pool = || prefixes.iter().flat_map(|&it| self.overlapping(pool, it));
        let (mut count, mut own) = (0, 0);
        let mut free = prefixes.iter().map(|&it| size_of_range(it)).fold(0, u128::saturating_add);
        for (prefix, claim) in in_pool() {
            let (is_own, size) = (claim.tenant() == Some(self.tenant), size_of_range(prefix));
            let fits = prefix.prefix_len() == length
                && wanted.is_none_or(|it| it == prefix)
                && prefixes.iter().any(|it| it.contains(&prefix));
            if is_own && fits && matches!(claim, Claim::Released(..)) {
                return Ok(prefix);
            }
            (count, free) = (count + 1, free.saturating_sub(size));
            own = if is_own { size.saturating_add(own) } else { own };
        }
        let (then, left) = (request.size().saturating_add(own), free.checked_sub(request.size()));
        let has_its_share = request.must_share && own > 0 && left.is_some_and(|it| then > it);
        if has_its_share || request.quota.is_some_and(|quota| then > quota) {
            return Err(ClaimError::OverQuota(None));
        }

        let wait = |(_, claim): (_, Claim)| {
            claim.release().map(|(by, at)| self.context.view.rest_left(by.writer(), at))
        };
        if let Some(prefix) = wanted {
            let refusal = |other| Err(wait(other).map_or(ClaimError::Taken, ClaimError::Resting));
            return self.overlapping(pool, prefix).next().map_or(Ok(prefix), refusal);
        }
        let taken = |range| self.overlapping(pool, range).next().map(|it| it.0);
        let free = prefixes.iter().flat_map(|&it| free_ranges(it, (it.network(), length), taken));
        let skipped = self.context.random_u64() as usize % MAX_CANDIDATES.min(1 + count / 4);
        let soonest = || in_pool().filter_map(wait).take(MAX_CANDIDATES).min();
        free.take(skipped + 1).last().ok_or_else(|| ClaimError::Exhausted(soonest()))
    }

    /// Whether `prefix` breaks into a whole block, and the tenant would then have more blocks than its
    /// addresses need and than it leaves whole. Its share in addresses would let it put a crumb in each.
    fn breaks_too_many_blocks(&self, request: &PrefixRequest<'_>, prefix: IpNet) -> bool {
        let PrefixRequest { pool, prefixes, block_length, .. } = *request;
        let Some(length) = block_length.filter(|&it| it < prefix.prefix_len()) else {
            return false;
        };
        let around = |it: IpNet| IpNet::new_assert(it.addr(), length.min(it.prefix_len())).trunc();
        if self.overlapping(pool, around(prefix)).next().is_some() {
            return false;
        }
        let size = size_of_range(around(prefix));
        let blocks = |ranges: BTreeSet<IpNet>| {
            ranges.into_iter().map(|it| size_of_range(it) / size).sum::<u128>()
        };
        let claims = || prefixes.iter().flat_map(|&it| self.overlapping(pool, it));
        let own = || {
            claims().filter(|it| it.1.tenant() == Some(self.tenant)).map(|it| it.0).chain([prefix])
        };
        let needed = own().map(size_of_range).fold(0, u128::saturating_add).div_ceil(size);
        let broken = blocks(claims().map(|it| it.0).chain([prefix]).map(around).collect());
        let whole = blocks(prefixes.iter().copied().collect()).saturating_sub(broken);
        blocks(own().map(around).collect()) > needed.max(whole)
    }

    /// The claims that share an address with `range`, in order.
    fn overlapping(&self, pool: ObjectRef, range: IpNet) -> impl Iterator<Item = (IpNet, Claim)> {
        let (first, last) = (key(pool, range), key(pool, range.broadcast().into()));
        let around = self.claims.range(..first).next_back();
        let around = around.filter(|(it, _)| it.0 == first.0 && it.1.contains(&range));
        around
            .into_iter()
            .chain(self.claims.range(first..=last))
            .map(|(key, &claim)| (key.1, claim))
    }
}

impl View {
    /// The addresses whose release was lost by release 0.3.0, each with the claim that it should have.
    pub(crate) fn lost_claims(&self) -> impl Iterator<Item = (PrefixKey, Claim)> {
        self.prefixes.iter().filter_map(|(&key, &claim)| {
            let Claim::HeldByPort(holder, project) = claim else { return None };
            let (tenant, address) = (self.tenant(holder.tenant)?, key.1.addr());
            let ports =
                tenant.get::<Port>(holder.id).into_iter().flat_map(|it| &it.object.fixed_ips);
            let routers = tenant.get::<Router>(holder.id).and_then(|it| it.ipv6_address);
            let mut held = ports.map(|it| it.address).chain(routers.map(|it| it.address));
            let released = Claim::ReleasedByPort(holder.tenant, tenant.head().version, project);
            held.all(|it| it != address).then_some((key, released))
        })
    }

    /// How full the shared IPv6 pools are, in /64s.
    pub fn prefix_usage(&self) -> PoolUsage {
        fn count(prefixes: impl Iterator<Item = IpNet>) -> usize {
            let total = prefixes.map(size_of_range).fold(0, u128::saturating_add);
            (total >> 64) as usize
        }
        let owners = self.external_tenants.iter().filter_map(|&id| self.tenant(id));
        let pools = owners.flat_map(|it| it.find::<SubnetPool>(Key::CloudWide)).map(|it| it.1);
        let released = self.prefixes.iter().filter(|it| matches!(it.1, Claim::Released(..)));
        PoolUsage {
            size: count(pools.filter(|it| it.is_shared).flat_map(|it| &it.prefixes).copied()),
            unavailable: count(self.prefixes.keys().map(|key| key.1)),
            resting: count(released.map(|(key, _)| key.1)),
        }
    }
}
