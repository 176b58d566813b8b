//! How many of each resource a tenant may have.

use std::str::FromStr;

use super::{Kind, QuotaOverrides, Tenant};

/// Each limited kind, with its name in `/quotas` and its limit unless an operator sets another.
const LIMITED: [(Kind, &str, i64); 9] = [
    (Kind::Network, "network", 1_000),
    (Kind::Subnet, "subnet", 1_000),
    (Kind::SubnetPool, "subnetpool", 100),
    (Kind::Port, "port", 10_000),
    (Kind::Router, "router", 100),
    (Kind::FloatingIp, "floatingip", 1_000),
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
        for &(kind, limit) in tenant.all::<QuotaOverrides>().flat_map(|(_, set)| &set.0) {
            self.0.iter_mut().filter(|entry| entry.0 == kind).for_each(|entry| entry.2 = limit);
        }
        self
    }
}

/// The text was not a list of limits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "'{0}' is not a quota; write NAME=LIMIT, with -1 for no limit, where NAME is network, subnet, \
     subnetpool, port, router, floatingip, port_forwarding, security_group or security_group_rule"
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
