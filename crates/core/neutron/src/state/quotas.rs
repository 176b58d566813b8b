//! How many of each resource a tenant may have.

use std::str::FromStr;

use super::{Kind, QuotaOverrides, Tenant};
use crate::ClaimLimits;

/// Stands for all of a tenant's public addresses: floating IPs, routers' own, those that routers
/// took for source NAT, and those that it released and that still rest.
pub(crate) const PUBLIC_ADDRESSES: Kind = Kind::NatAddress;

/// `openstack quota set` knows only `floatingip`. So unless `public_address` is set, it is that
/// limit and this many more, for routers.
const ADDRESSES_FOR_ROUTERS: i64 = 10;
pub(super) const UNSET: i64 = i64::MIN;

/// No default suits every size of pool. So beyond this many addresses, a tenant whose quota nobody
/// has set can take at most half of what the others leave.
const ADDRESSES_BEFORE_SHARING: usize = 30;

/// One address has the first NAT ranges of 100 VMs. A tenant gets one beyond its quota for this many
/// running VMs, so that any number of them can boot. Only an admin, such as Nova, can bind a port.
const VMS_PER_FREE_ADDRESS: u32 = 64;

/// A limit for each kind of resource. A negative one is no limit. The defaults are in `Kind::quota`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas([i64; Kind::COUNT]);

impl Default for Quotas {
    fn default() -> Self {
        Self(Kind::ALL.map(|kind| kind.quota().map_or(-1, |(_, limit)| limit)))
    }
}

impl Quotas {
    /// Each kind, its name and its limit.
    pub(crate) fn iter(self) -> impl Iterator<Item = (Kind, &'static str, i64)> {
        Kind::ALL
            .into_iter()
            .filter_map(move |kind| Some((kind, kind.quota()?.0, self.limit(kind))))
    }

    fn named(&mut self, name: &str) -> Option<&mut i64> {
        let (kind, ..) = self.iter().find(|&(_, own, _)| own == name)?;
        Some(&mut self.0[kind as usize])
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
        let derived = match self.limit(Kind::FloatingIp) {
            ..0 => -1,
            limit => limit.max(floating_ips.into()).saturating_add(ADDRESSES_FOR_ROUTERS),
        };
        self.0.iter_mut().filter(|limit| **limit == UNSET).for_each(|limit| *limit = derived);
        self
    }

    /// What limits the public addresses that `tenant` holds and has resting, given these defaults.
    pub(crate) fn public_addresses(self, tenant: &Tenant) -> ClaimLimits {
        let mut overrides = tenant.all::<QuotaOverrides>().flat_map(|(_, set)| &set.limits);
        let is_set = self.limit(PUBLIC_ADDRESSES) != UNSET
            || overrides.any(|(name, _)| ["floatingip", "public_address"].contains(&name.as_str()));
        let for_vms = tenant.addresses_beyond_quota();
        let limit = usize::try_from(self.of(tenant).limit(PUBLIC_ADDRESSES)).ok();
        ClaimLimits {
            quota: limit.map(|limit| limit.saturating_add(for_vms)),
            shares_from: (!is_set).then_some(ADDRESSES_BEFORE_SHARING + for_vms),
        }
    }

    fn limit(self, of: Kind) -> i64 {
        self.0[of as usize]
    }
}

impl Tenant {
    /// How many public addresses its running VMs entitle it to, which its quota does not count.
    pub(crate) fn addresses_beyond_quota(&self) -> usize {
        (self.bound_ports / VMS_PER_FREE_ADDRESS) as usize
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
        for part in text.split(',').filter(|part| !part.is_empty()) {
            let bad = || ParseQuotasError(part.to_owned());
            let (name, limit) = part.split_once('=').ok_or_else(bad)?;
            let entry = quotas.named(name).ok_or_else(bad)?;
            *entry = limit.parse().ok().filter(|&limit| limit >= -1).ok_or_else(bad)?;
        }
        Ok(quotas)
    }
}
