//! The plan's addresses in either version of IP, and the pool of its public IPv6 prefixes.

use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result};
use ipnet::{IpNet, Ipv4Net};
use meshgate_client::Request;
use meshgate_workload::{PUBLIC_RANGE_V6, TenantIx};
use serde_json::{Value, json};

use super::{ApiDriver, expected::Family, writer::id_of};

impl ApiDriver {
    pub(super) async fn create_subnet_pool(&self) -> Result<()> {
        let pool = json!({"name": "public", "shared": true, "prefixes": [PUBLIC_RANGE_V6], "max_prefixlen": 64});
        let request = Request::post("/v2.0/subnetpools", &json!({"subnetpool": pool}));
        let made: Value = self.servers.client.call(request).await?.json()?;
        let _ = self.subnet_pool.set(id_of(&made["subnetpool"]).context("the pool has no id")?);
        Ok(())
    }

    /// Those that every network has.
    pub(super) fn families(&self) -> impl Iterator<Item = Family> + Clone + use<> {
        [Family::V4, Family::V6].into_iter().take(1 + usize::from(self.plan.is_dual_stack()))
    }

    /// That of a tenant's rule or route.
    pub(super) fn family_of(&self, tenant: TenantIx, index: u16) -> Family {
        if self.plan.is_ipv6(tenant, index.into()) { Family::V6 } else { Family::V4 }
    }

    pub(super) fn address(&self, tenant: TenantIx, family: Family, address: Ipv4Addr) -> IpAddr {
        match family {
            Family::V4 => address.into(),
            Family::V6 => self.plan.ipv6(tenant, address).into(),
        }
    }

    pub(super) fn range(&self, tenant: TenantIx, family: Family, range: Ipv4Net) -> IpNet {
        match family {
            Family::V4 => range.into(),
            Family::V6 => self.plan.ipv6_range(tenant, range).into(),
        }
    }
}
