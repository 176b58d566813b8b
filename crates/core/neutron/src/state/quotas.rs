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
const UNSET: i64 = i64::MIN;

/// No default suits every size of pool. So beyond this many addresses, a tenant whose quota nobody
/// has set can take at most half of what the others leave.
const ADDRESSES_BEFORE_SHARING: usize = 30;

/// One address has the first NAT ranges of 100 VMs. A tenant gets one beyond its quota for this many
/// running VMs, so that any number of them can boot. Only an admin, such as Nova, can bind a port.
const VMS_PER_FREE_ADDRESS: u32 = 64;

/// Each limited kind, with its name in `/quotas` and its limit unless an operator sets another.
const LIMITED: [(Kind, &str, i64); 10] = [
    (Kind::Network, "network", 1_000),
    (Kind::Subnet, "subnet", 1_000),
    (Kind::SubnetPool, "subnetpool", 100),
    (Kind::Port, "port", 10_000),
    (Kind::Router, "router", 100),
    (Kind::FloatingIp, "floatingip", 1_000),
    (PUBLIC_ADDRESSES, "public_address", UNSET),
    (Kind::PortForwarding, "port_forwarding", 10_000),
    (Kind::Group, "security_group", 1_000),
    (Kind::Rule, "security_group_rule", 10_000),
];

/// A limit for each kind of resource. A negative one is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas([(Kind, &'static str, i64); LIMITED.len()]);

impl Default for Quotas {
    fn default() -> Self {
        Self(LIMITED)
    }
}

impl Quotas {
    /// Each kind, its name and its limit.
    pub(crate) fn iter(self) -> impl Iterator<Item = (Kind, &'static str, i64)> {
        self.0.into_iter()
    }

    /// These defaults, with whatever an admin set for `tenant`.
    pub(crate) fn of(mut self, tenant: &Tenant) -> Self {
        for (name, limit) in tenant.all::<QuotaOverrides>().flat_map(|(_, set)| &set.limits) {
            self.0.iter_mut().filter(|entry| entry.1 == name).for_each(|entry| entry.2 = *limit);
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
        self.0.iter_mut().filter(|entry| entry.2 == UNSET).for_each(|entry| entry.2 = derived);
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
        self.iter().find(|&(kind, ..)| kind == of).map_or(-1, |(.., limit)| limit)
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
    "'{0}' is not a quota; write NAME=LIMIT, with -1 for no limit, where NAME is network, subnet, \
     subnetpool, port, router, floatingip, public_address, port_forwarding, security_group or \
     security_group_rule"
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
            let entry = quotas.0.iter_mut().find(|entry| entry.1 == name).ok_or_else(bad)?;
            entry.2 = limit.parse().ok().filter(|&limit| limit >= -1).ok_or_else(bad)?;
        }
        Ok(quotas)
    }
}
