//! How many of each resource a tenant may have.

use std::str::FromStr;

use super::{Kind, QuotaOverrides, Tenant};
use crate::ClaimLimits;

/// What a limit is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Quota {
    /// The number of resources of a kind.
    Count(Kind),
    /// All of a tenant's public addresses: floating IPs, routers' own, those that routers took for
    /// source NAT, and those that it released and that still rest.
    PublicAddresses,
    /// The room that all of its resources take in the store, with their names, tags and the rest.
    StoreMib,
    /// How fast its members may write, as a share of each of the API servers' rates.
    WriteRatePercent,
}

impl Quota {
    const COUNT: usize = Kind::COUNT + 3;

    /// Each with its name in `/quotas`, and its limit unless an operator sets another.
    fn all() -> impl Iterator<Item = (Self, &'static str, i64)> {
        let count = |kind: Kind| kind.quota().map(|(name, limit)| (Self::Count(kind), name, limit));
        Kind::ALL.into_iter().filter_map(count).chain([
            (Self::PublicAddresses, "public_address", UNSET),
            (Self::StoreMib, "store_mib", DEFAULT_STORE_MIB),
            (Self::WriteRatePercent, "write_rate_percent", 100),
        ])
    }

    fn index(self) -> usize {
        match self {
            Self::Count(kind) => kind as usize,
            Self::PublicAddresses => Kind::COUNT,
            Self::StoreMib => Kind::COUNT + 1,
            Self::WriteRatePercent => Kind::COUNT + 2,
        }
    }
}

/// Room for about 100,000 ordinary ports, so that raising the other quotas seldom means raising this.
const DEFAULT_STORE_MIB: i64 = 64;

/// `openstack quota set` knows only `floatingip`. So unless `public_address` is set, it is that
/// limit and this many more, for routers.
const ADDRESSES_FOR_ROUTERS: i64 = 10;
const UNSET: i64 = i64::MIN;

/// No default suits every size of pool. So beyond this many addresses, which are enough for a router
/// and two floating IPs, a tenant whose quota nobody has set gets only a share of what is free.
const ADDRESSES_BEFORE_SHARING: usize = 3;

/// One address has the first NAT ranges of 100 VMs. A tenant gets one beyond its quota for this many
/// running VMs, so that any number of them can boot. Only an admin, such as Nova, can bind a port.
const VMS_PER_FREE_ADDRESS: u32 = 64;

/// A router's own address has room for only 50, because the first get large spares.
const HEAD_START_VMS: u32 = 16;

/// A limit for each kind of resource, for two totals, and for the rates of writes. A negative one is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas([i64; Quota::COUNT]);

impl Default for Quotas {
    fn default() -> Self {
        let mut limits = [-1; Quota::COUNT];
        Quota::all().for_each(|(quota, _, limit)| limits[quota.index()] = limit);
        Self(limits)
    }
}

impl Quotas {
    /// Each quota, its name and its limit.
    pub(crate) fn iter(self) -> impl Iterator<Item = (Quota, &'static str, i64)> {
        Quota::all().map(move |(quota, name, _)| (quota, name, self.limit(quota)))
    }

    fn named(&mut self, name: &str) -> Option<&mut i64> {
        let (quota, ..) = self.iter().find(|&(_, own, _)| own == name)?;
        Some(&mut self.0[quota.index()])
    }

    /// These defaults, with whatever an admin set for `tenant`.
    pub(crate) fn of(mut self, tenant: &Tenant) -> Self {
        for (name, limit) in tenant.all::<QuotaOverrides>().flat_map(|(_, set)| &set.limits) {
            if let Some(entry) = self.named(name) {
                *entry = *limit;
            }
        }
        self.filled_in(tenant.count(Kind::FloatingIp))
    }

    /// Works out `public_address` if it is not set. An admin may have given a tenant more
    /// `floating_ips` than its quota, and those must not take the place of its NAT addresses.
    pub(crate) fn filled_in(mut self, floating_ips: u32) -> Self {
        let derived = match self.limit(Quota::Count(Kind::FloatingIp)) {
            ..0 => -1,
            limit => limit.max(floating_ips.into()).saturating_add(ADDRESSES_FOR_ROUTERS),
        };
        self.0.iter_mut().filter(|limit| **limit == UNSET).for_each(|limit| *limit = derived);
        self
    }

    /// What limits the public addresses that `tenant` holds and has resting, given these defaults.
    pub(crate) fn public_addresses(self, tenant: &Tenant) -> ClaimLimits {
        let mut overrides = tenant.all::<QuotaOverrides>().flat_map(|(_, set)| &set.limits);
        let is_set = self.limit(Quota::PublicAddresses) != UNSET
            || overrides.any(|(name, _)| ["floatingip", "public_address"].contains(&name.as_str()));
        let for_vms = tenant.addresses_beyond_quota();
        let limit = usize::try_from(self.of(tenant).limit(Quota::PublicAddresses)).ok();
        ClaimLimits {
            quota: limit.map(|limit| limit.saturating_add(for_vms)),
            shares_from: (!is_set).then_some(ADDRESSES_BEFORE_SHARING + for_vms),
        }
    }

    /// The `write_rate_percent` of the project of `home`, given these defaults. `None` is no limit.
    pub fn write_rate_percent(self, home: Option<&Tenant>) -> Option<usize> {
        home.map_or(self, |it| self.of(it)).limit(Quota::WriteRatePercent).try_into().ok()
    }

    fn limit(self, of: Quota) -> i64 {
        self.0[of.index()]
    }
}

impl Tenant {
    /// How many public addresses its running VMs entitle it to, which its quota does not count.
    pub(crate) fn addresses_beyond_quota(&self) -> usize {
        ((self.bound_ports + HEAD_START_VMS) / VMS_PER_FREE_ADDRESS) as usize
    }
}

/// The text was not a list of limits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "'{0}' is not a quota; write NAME=LIMIT, with -1 for no limit, where NAME is one of: {names}",
    names = Quotas::default().iter().map(|(_, name, _)| name).collect::<Vec<_>>().join(", ")
)]
pub struct ParseQuotasError(String);

impl FromStr for Quotas {
    type Err = ParseQuotasError;

    /// Reads `port=50000,network=-1`. A kind that is left out keeps its default.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut quotas = Self::default();
        for part in text.split(',').map(str::trim).filter(|part| !part.is_empty()) {
            let bad = || ParseQuotasError(part.to_owned());
            let (name, limit) = part.split_once('=').ok_or_else(bad)?;
            let entry = quotas.named(name.trim()).ok_or_else(bad)?;
            *entry = limit.trim().parse().ok().filter(|&limit| limit >= -1).ok_or_else(bad)?;
        }
        Ok(quotas)
    }
}
