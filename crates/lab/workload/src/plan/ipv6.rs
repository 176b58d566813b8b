//! The IPv6 half of a dual-stack plan.
//!
//! Every IPv4 address that a tenant sees has an IPv6 *counterpart*, so the rest of the plan names both at once.
//! Half of the tenants have public prefixes. The others have private ones, and reach the outside only by IPv4.
//!
//! The open rules, the ping rule and the egress limits exist in both versions. Each further rule and each route has
//! only one, so that a single call adds or removes it. None of this is drawn at random: a seed's plan is the same with or without IPv6.

use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::{Ipv4Net, Ipv6Net};

use super::{PRIVATE_RANGE, Plan, ROUTED_RANGE, TenantIx};

/// The shared subnet pool (RFC 9637).
pub const PUBLIC_RANGE_V6: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::from_bits(0x3fff << 112), 20);
const PRIVATE_BASE: u128 = 0xfd00 << 112;
const OUTSIDE_BASE: u128 = 0x2001_0db8 << 96;
const TENANT_PREFIX: u8 = 44;
/// A tenant's last /64, which holds the counterpart of each address that is on none of its networks.
const OFF_LINK: u32 = (1 << (64 - TENANT_PREFIX)) - 1;

/// The address of which this would be the [counterpart](Plan::ipv6), whatever its prefix.
pub fn ipv4_of(address: Ipv6Addr) -> Ipv4Addr {
    match address.octets() {
        [.., 0xff, 0xfe, b, c, d] => Ipv4Addr::new(PRIVATE_RANGE.addr().octets()[0], b, c, d),
        [.., a, b, c, d] => Ipv4Addr::new(a, b, c, d),
    }
}

/// The counterpart of an outside server's address, which is the same for all tenants.
pub fn outside_ipv6(address: Ipv4Addr) -> Ipv6Addr {
    (OUTSIDE_BASE | u128::from(address.to_bits())).into()
}

impl Plan {
    /// Whether each network has an IPv6 subnet too.
    pub fn is_dual_stack(&self) -> bool {
        self.spec.traffic.ipv6_share > 0.0
    }

    /// Whether its IPv6 subnets come from [`PUBLIC_RANGE_V6`]. The largest tenant's do.
    pub fn has_public_ipv6(&self, tenant: TenantIx) -> bool {
        self.tenant(tenant).rank.is_multiple_of(2)
    }

    /// Whether the tenant's rule or route with this index is for IPv6, and not for IPv4.
    pub fn is_ipv6(&self, tenant: TenantIx, index: u32) -> bool {
        // Multiples of the golden ratio spread evenly, so even a few rules have about the wanted share.
        let point = tenant.wrapping_add(index).wrapping_mul(0x9e37_79b9);
        f64::from(point) < self.spec.traffic.ipv6_share * (1u64 << 32) as f64
    }

    /// The counterpart of an address, as this tenant sees it. A VM's is what SLAAC makes of its MAC.
    pub fn ipv6(&self, tenant: TenantIx, address: Ipv4Addr) -> Ipv6Addr {
        if !PRIVATE_RANGE.contains(&address) && !ROUTED_RANGE.contains(&address) {
            return outside_ipv6(address);
        }
        // A tenant's networks are of one size, and follow each other.
        let networks = &self.tenant(tenant).networks;
        let offset = address.to_bits().wrapping_sub(networks[0].cidr.network().to_bits());
        let (network, interface) = match offset >> (32 - networks[0].cidr.prefix_len()) {
            network if (network as usize) < networks.len() => {
                let [a, b, c, d, e, f] = self.mac(tenant, address);
                (network, u64::from_be_bytes([a ^ 2, b, c, 0xff, 0xfe, d, e, f]))
            }
            _ => (OFF_LINK, address.to_bits().into()),
        };
        let (base, number) = match self.has_public_ipv6(tenant) {
            true => (PUBLIC_RANGE_V6.addr().to_bits(), tenant),
            false => (PRIVATE_BASE, if self.spec.tenants.same_addresses { 0 } else { tenant }),
        };
        let prefix = base | u128::from(number) << (128 - TENANT_PREFIX) | u128::from(network) << 64;
        (prefix | u128::from(interface)).into()
    }

    /// The counterpart of [`PRIVATE_RANGE`], of one of the tenant's subnets, or of a part of [`ROUTED_RANGE`].
    pub fn ipv6_range(&self, tenant: TenantIx, range: Ipv4Net) -> Ipv6Net {
        let length = match range {
            PRIVATE_RANGE => TENANT_PREFIX,
            _ if ROUTED_RANGE.contains(&range) => 96 + range.prefix_len(),
            _ => 64,
        };
        Ipv6Net::new_assert(self.ipv6(tenant, range.network()), length).trunc()
    }
}
