//! Claims on public addresses, the one thing that tenants compete for.
//!
//! Each address is a global key, guarded in the claimant's own transaction. The choice of a free one
//! has some chance in it, so concurrent claimants rarely pick the same and need share nothing.

use std::{
    cell::{Cell, RefCell},
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use imbl::OrdMap;
use ipnet::IpNet;
use meshgate_model::{ObjectRef, TenantId, Transaction, Version};
use meshgate_neutron::{
    ClaimError, ClaimLimits, Claims, Draft, Ipv6Request, PrefixRequest, PublicSubnet, Resource,
    Reusable, Shared, Tenant, Withheld,
    ranges::RangeSizes,
    state::{Ipv4Pool, Port, RetiredRanges},
};

use super::{facts::Facts, prefixes::Prefixes};
use crate::{
    RequestContext,
    global::{Claim, Claimant, Fact, GlobalKey, PrefixKey},
    pool::PublicPool,
    releases::{self, Held, Releases},
};

/// Claimants choose at random among the longest-rested sixteenth of the free addresses, and among
/// no more than this many. If all took the very first, all but one would lose the race for it.
const MAX_CANDIDATES: usize = 128;

/// A tenant with this many resting addresses is given one of those, so that taking and releasing
/// over and over ties up no more.
const MAX_RESTING: usize = 8;

/// An eighth of a pool, up to a limit, is kept for tenants' first addresses and for admins.
const RESERVE_DIVISOR: u64 = 8;
const MAX_RESERVE: u64 = 256;

/// The claims and releases of one change. A clone is a point to go back to.
#[derive(Clone)]
pub(super) struct Addresses<'a> {
    context: RequestContext<'a>,
    tenant: TenantId,
    version: Version,
    /// The view's, with `edits`.
    pool: PublicPool,
    edits: OrdMap<Ipv4Addr, Claim>,
    prefixes: Prefixes<'a>,
    /// The view's, with `released`.
    pub releases: Releases,
    released: Releases,
    /// Something was withheld only for hosts that are connected, and so will have confirmed in a moment.
    pub awaits_host: Cell<bool>,
    /// For whom the claim in hand is.
    claimant: Claimant,
    pub facts: RefCell<Facts>,
    /// No gateway hears of a dry run's releases, so none is waited for.
    pub is_rehearsal: bool,
}

/// The global keys of one change that its tenant's next change must know of.
pub(super) struct Written {
    /// The public addresses that it takes or releases.
    pub claims: OrdMap<Ipv4Addr, Claim>,
    pub prefixes: Vec<(PrefixKey, Option<Claim>)>,
    pub releases: Releases,
    pub facts: Vec<(Fact, u64)>,
}

impl<'a> Addresses<'a> {
    /// For the change that takes `tenant` to `version`.
    pub fn new(context: RequestContext<'a>, tenant: TenantId, version: Version) -> Self {
        let (pool, edits) = (context.view.pool.clone(), OrdMap::new());
        Self {
            context,
            tenant,
            version,
            pool,
            edits,
            prefixes: Prefixes::new(context, tenant, version),
            releases: context.view.releases.clone(),
            released: Releases::new(),
            awaits_host: Cell::default(),
            claimant: Claimant { tenant, holder: None },
            facts: RefCell::default(),
            is_rehearsal: false,
        }
    }

    /// Adds the writes, and guards on all that was assumed. Returns what it wrote.
    pub fn finish(self, transaction: &mut Transaction) -> Written {
        let (view, mut facts) = (self.context.view, self.facts.into_inner());
        for (&address, claim) in &self.edits {
            let (key, before) = (GlobalKey::Address(address), view.pool.get(address));
            transaction.globals.push(key.holding(Some(claim)));
            // What the tenant held, its head guards.
            if !before.is_some_and(|it| it.is_held()) {
                transaction.global_guards.push(key.holding(before));
            }
        }
        let write = |(&key, release)| GlobalKey::Release(key).holding(Some(release));
        transaction.globals.extend(self.released.iter().map(write));
        let prefixes = self.prefixes.finish(&mut facts, transaction);
        let facts = facts.finish(self.context, transaction);
        Written { claims: self.edits, prefixes, releases: self.released, facts }
    }

    /// Notes what ports and load balancers have given up, by the draft's writes `from` that position on.
    pub fn note_releases(&mut self, draft: &Draft, from: usize) {
        let (view, tenant, at) = (self.context.view, draft.tenant(), self.version);
        let deleted_port = |id| {
            draft.replaced(from).find_map(|it| match it {
                (other, Resource::Port(port)) if other == id => Some::<&Port>(port),
                _ => None,
            })
        };
        let given_up = draft.replaced(from).flat_map(|(id, old)| match old {
            Resource::Port(old) => releases::of_port(view, tenant, (id, old), at),
            Resource::Balancer(old) if tenant.resource(id).is_none() => {
                let port = tenant.get(old.object.port).or_else(|| deleted_port(old.object.port));
                port.map(|it| releases::of_balancer(tenant, it, at)).unwrap_or_default()
            }
            _ => Vec::new(),
        });
        for (key, mut release) in given_up {
            let earlier = self.releases.get(&key).into_iter();
            release
                .hosts
                .extend(earlier.flat_map(|it| view.hosts_without(&key, it)).map(|it| it.0));
            release.hosts.sort_unstable();
            release.hosts.dedup();
            self.releases.insert(key, release.clone());
            self.released.insert(key, release);
        }
    }

    fn take(&mut self, address: Ipv4Addr, owner: ObjectRef) {
        self.set(address, Claim::Held(owner));
        let facts = self.facts.get_mut();
        facts.use_external_network();
        facts.charge(self.context.view, self.tenant, self.claimant.tenant);
    }

    fn set(&mut self, address: Ipv4Addr, claim: Claim) {
        self.pool.set(address, Some(claim));
        self.edits.insert(address, claim);
    }

    fn check_restore(&self) -> Result<(), ClaimError> {
        if let Some(wait) = self.context.view.rest_left_after_restore() {
            return Err(ClaimError::Restored(wait));
        }
        // A port on the external network may have had any address.
        self.awaits_restore().map_or(Ok(()), |_| Err(ClaimError::Forgotten))
    }

    fn check_wanted(
        &self,
        address: Ipv4Addr,
        subnet: &PublicSubnet,
        limits: ClaimLimits,
    ) -> Result<(), ClaimError> {
        let (view, claim) = (self.context.view, self.pool.get(address));
        match claim.and_then(|it| it.release()) {
            None if claim.is_some_and(|it| it.is_held()) => return Err(ClaimError::Taken),
            Some((by, _)) if by.tenant == self.claimant.tenant && !self.may_take_back(address) => {
                return Err(ClaimError::Unconfirmed);
            }
            Some((by, _)) if by.tenant == self.claimant.tenant => return Ok(()),
            Some((by, at)) if !view.has_rested(by.writer(), at) => {
                return Err(ClaimError::Resting(view.rest_left(by.writer(), at)));
            }
            _ if view.is_still_delivered(address.into()) => return Err(ClaimError::Unconfirmed),
            _ => {}
        }
        self.check_quota(subnet, limits)
    }

    /// A restore can bring back a project's claim to an address that another has had since.
    fn may_take_back(&self, address: Ipv4Addr) -> bool {
        releases::of(&self.releases, Held::Address(address.into()), None).all(|(key, it)| {
            !it.is_public
                || key.project == self.claimant.tenant
                || self.context.view.hosts_without(key, it).next().is_none()
        })
    }

    fn check_quota(&self, subnet: &PublicSubnet, limits: ClaimLimits) -> Result<(), ClaimError> {
        let has = |limit: Option<usize>| {
            limit.is_some_and(|n| self.pool.charged_to(self.claimant.tenant) >= n)
        };
        if has(limits.quota) || has(limits.shares_from) && self.has_its_share(subnet) {
            let oldest = self.pool.resting_of(self.claimant).next();
            let wait =
                oldest.map(|(at, _)| self.context.view.rest_left(self.claimant.writer(), at));
            return Err(ClaimError::OverQuota(wait));
        }
        Ok(())
    }

    /// A free address is the best, because no reply is on its way to it. But a tenant takes back
    /// the oldest of its own if it has several resting, or has its share, or is at its quota.
    fn choose(
        &self,
        subnet: &PublicSubnet,
        will_do: &dyn Fn(Ipv4Addr) -> bool,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        let pools = &subnet.pools;
        let resting = self.pool.resting_of(self.claimant).map(|(_, address)| address);
        let mut resting = resting.filter(|&address| {
            pools.iter().any(|it| it.contains(address))
                && will_do(address)
                && self.may_take_back(address)
        });
        let own = resting.next();
        if let Err(over) = self.check_quota(subnet, limits) {
            return own.ok_or(over);
        }
        let reuses = own.is_some()
            && (1 + resting.take(MAX_RESTING).count() >= MAX_RESTING || self.has_its_share(subnet));
        let free = if reuses { None } else { self.free(pools) };
        free.or(own).ok_or_else(|| ClaimError::Exhausted(self.soonest_free(pools)))
    }

    /// Whether the tenant has as many addresses as are free beyond the reserve. So one tenant gets
    /// under half of a pool, and no number of tenants gets the reserve.
    fn has_its_share(&self, subnet: &PublicSubnet) -> bool {
        let pools = &subnet.network_pools;
        let size: u64 = pools.iter().map(size).sum();
        let reserve = (size / RESERVE_DIVISOR).min(MAX_RESERVE) as usize;
        let needed = reserve + self.pool.charged_to(self.claimant.tenant);
        // Counting takes a large tenant's write queue a millisecond, and is needed only in a pool that may be short.
        let may_be_short = size <= (self.pool.unavailable() + needed) as u64;
        let unused = self.pool.never_used(pools, Ipv4Addr::UNSPECIFIED);
        may_be_short && unused.chain(self.pool.rested(pools)).nth(needed).is_none()
    }

    /// One that was never used, or else one of the longest rested.
    fn free(&self, pools: &[Ipv4Pool]) -> Option<Ipv4Addr> {
        // A restore erases a port's claim, but not its release.
        let is_free = |it: &Ipv4Addr| !self.context.view.is_still_delivered((*it).into());
        let first_unused = |start| self.pool.never_used(pools, start).find(is_free);
        let rested = || self.pool.rested(pools).filter(is_free);
        let unused = first_unused(self.anywhere_in(pools)?);
        unused.or_else(|| first_unused(Ipv4Addr::UNSPECIFIED)).or_else(|| {
            let candidates = rested().take(MAX_CANDIDATES * 16).count().div_ceil(16);
            let nth = (self.context.random_u64() as usize).checked_rem(candidates)?;
            rested().nth(nth)
        })
    }

    fn anywhere_in(&self, pools: &[Ipv4Pool]) -> Option<Ipv4Addr> {
        let mut offset = self.context.random_u64().checked_rem(pools.iter().map(size).sum())?;
        pools.iter().find_map(|pool| {
            let inside = (offset < size(pool)).then(|| pool.start.to_bits() + offset as u32);
            offset = offset.saturating_sub(size(pool));
            inside.map(Ipv4Addr::from_bits)
        })
    }

    /// For a refusal's message. It looks at only some of the resting addresses, to stay cheap.
    fn soonest_free(&self, pools: &[Ipv4Pool]) -> Option<Duration> {
        let is_pooled = |address| pools.iter().any(|pool| pool.contains(address));
        let resting = self.pool.resting().filter(|&(.., address)| is_pooled(address));
        resting.take(MAX_CANDIDATES).map(|(id, at, _)| self.context.view.rest_left(id, at)).min()
    }
}

fn size(pool: &Ipv4Pool) -> u64 {
    u64::from(pool.end.to_bits().saturating_sub(pool.start.to_bits())) + 1
}

impl Claims for Addresses<'_> {
    fn claim(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        owner: ObjectRef,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        let Some(address) = wanted else {
            return self.claim_with_room(subnet, &|_| true, owner, limits);
        };
        self.check_restore()?;
        self.check_wanted(address, subnet, limits)?;
        self.take(address, owner);
        Ok(address)
    }

    fn claim_with_room(
        &mut self,
        subnet: &PublicSubnet,
        has_room: &dyn Fn(Ipv4Addr) -> bool,
        owner: ObjectRef,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        self.check_restore()?;
        let address = self.choose(subnet, has_room, limits)?;
        self.take(address, owner);
        Ok(address)
    }

    fn release(&mut self, address: Ipv4Addr) {
        let released = match self.pool.get(address) {
            Some(&Claim::HeldByPort(_, guest)) => {
                Claim::ReleasedByPort(self.tenant, self.version, guest)
            }
            _ => Claim::Released(self.tenant, self.version),
        };
        self.set(address, released);
    }

    fn claim_for_port(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        (guest, port): (TenantId, ObjectRef),
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        let own = std::mem::replace(
            &mut self.claimant,
            Claimant { tenant: guest, holder: Some(self.tenant) },
        );
        let address = self.claim(subnet, wanted, port, limits);
        self.claimant = own;
        address.inspect(|&address| self.set(address, Claim::HeldByPort(port, guest)))
    }

    fn is_released_by_port(&self, address: Ipv4Addr) -> bool {
        matches!(self.pool.get(address), Some(Claim::ReleasedByPort(..)))
    }

    fn end_quarantine(
        &mut self,
        (prefix, heir): (IpNet, TenantId),
        needs_none: &dyn Fn(TenantId) -> bool,
    ) -> Result<(), ClaimError> {
        let (view, is_rehearsal) = (self.context.view, self.is_rehearsal);
        let ends = |claim: Claim| match claim.release().filter(|(by, _)| needs_none(by.tenant)) {
            Some((by, at))
                if !is_rehearsal
                    && by.tenant != heir
                    && !view.hold_downs.in_flight.passed.covers(by.writer(), at) =>
            {
                Err(ClaimError::Resting(Duration::ZERO))
            }
            release => Ok(release.is_some()),
        };
        let IpAddr::V4(address) = prefix.addr() else {
            return self.prefixes.end_quarantine(prefix, ends);
        };
        if prefix == prefix.addr().into()
            && self.pool.get(address).map_or(Ok(false), |&it| ends(it))?
        {
            self.set(address, Claim::Rested(view.revision));
        }
        Ok(())
    }

    fn begin_use(&self, of: Shared) {
        self.facts.borrow_mut().begin_use(of);
    }

    fn exclude_new_users(&self, of: Shared) {
        self.facts.borrow_mut().exclude_new_users(of);
    }

    fn claim_prefix(
        &mut self,
        request: &PrefixRequest<'_>,
        holder: ObjectRef,
    ) -> Result<IpNet, ClaimError> {
        self.prefixes.claim(request, holder)
    }

    fn claim_ipv6(&mut self, request: &Ipv6Request<'_>) -> Result<IpAddr, ClaimError> {
        self.check_restore()?;
        self.facts.get_mut().use_external_network();
        let withheld = |address| {
            let wait = self.withheld(Reusable::Public(address), request.project)?;
            Some(match wait {
                Withheld::ByHost(_) | Withheld::Restored(_) => ClaimError::Unconfirmed,
                Withheld::Resting(wait) => ClaimError::Resting(wait),
            })
        };
        let address = self.prefixes.choose_address(request, withheld)?;
        self.prefixes.take_address(request, address);
        Ok(address)
    }

    fn awaits_restore(&self) -> Option<Withheld> {
        let (_, name) = self.context.view.restore_awaits.as_ref()?;
        // Also for one that is absent: the epoch may have only just begun.
        self.awaits_host.set(true);
        Some(Withheld::Restored(name.to_string()))
    }

    fn has_forgotten_ports(&self) -> bool {
        self.context.view.restore_awaits.is_some()
    }

    fn has_erased_ports(&self) -> bool {
        self.has_forgotten_ports() || self.context.view.erased_releases > 0
    }

    fn withheld(&self, what: Reusable<'_>, project: TenantId) -> Option<Withheld> {
        let (view, tenant) = (self.context.view, self.tenant);
        let (held, network) = match what {
            Reusable::Private(id, address) | Reusable::Lent(id, address) => {
                (Held::Address(address), Some(ObjectRef { tenant, id }))
            }
            Reusable::Mac(id, mac) => (Held::Mac(mac), Some(ObjectRef { tenant, id })),
            Reusable::Public(address) => (Held::Address(address), None),
            Reusable::Segment(_) => (Held::Segment, None),
        };
        let others = releases::of(&self.releases, held, network).filter(|(key, it)| {
            key.project != project
                && match what {
                    Reusable::Private(..) | Reusable::Mac(..) => true,
                    Reusable::Lent(..) => key.project == TenantId::FLEET,
                    Reusable::Public(_) => it.is_public || key.network.tenant == tenant,
                    Reusable::Segment(segment) => it.segment.as_ref() == Some(segment),
                }
        });
        let others = Vec::from_iter(others);
        let resting = others.iter().filter_map(|(key, it)| view.quarantine_left(key, it));
        let claimed = match what {
            Reusable::Public(address) => self.prefixes.rest_left(address, project),
            _ => None,
        };
        let hosts = others.iter().flat_map(|(key, it)| view.hosts_without(key, it));
        let Some((host, name)) = hosts.min_by_key(|&(id, _)| view.is_present(id)) else {
            return resting.chain(claimed).max().map(Withheld::Resting);
        };
        self.awaits_host.update(|it| it || view.is_present(host));
        Some(Withheld::ByHost(name.to_owned()))
    }

    fn release_ipv6(&mut self, subnet: ObjectRef, address: IpAddr, was_reachable: bool) {
        self.prefixes.release_address(subnet, address, was_reachable);
    }

    fn release_prefix(&mut self, pool: ObjectRef, prefix: IpNet) {
        self.prefixes.release(pool, prefix);
    }

    fn lock_pools(&mut self) {
        self.prefixes.is_exclusive = true;
    }

    fn in_use(&self, subnet: &PublicSubnet, except: &dyn Fn(Ipv4Addr) -> bool) -> bool {
        self.pool.held(subnet.cidr.network(), subnet.cidr.broadcast()).any(|it| !except(it))
    }

    fn may_grant(&self) -> bool {
        self.context.view.have_ports_cleared()
    }

    fn is_cleared(&self, retired: &RetiredRanges, tenant: &Tenant) -> bool {
        self.context.view.hold_downs.have_cleared(retired, tenant)
    }

    fn range_sizes(&self) -> RangeSizes {
        self.context.settings.ranges
    }
}
