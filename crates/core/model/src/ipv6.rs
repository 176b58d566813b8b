//! How guests come by their IPv6 addresses.

use std::net::{IpAddr, Ipv6Addr};

use ipnet::IpNet;
use meshgate_schema::{Schema, Unknown};
use serde::{Deserialize, Serialize};

use crate::{DhcpOption, Mac, Port, Subnet};

const LINK_LOCAL: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0);

/// How long a router advertisement holds: the longest that RFC 8319 allows a router.
pub const ADVERTISED_SECONDS: u16 = u16::MAX;

/// What a subnet advertised until it was edited or deleted. Guests believe that until they are told otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct FormerSubnet {
    /// Its prefix.
    #[schema(1)]
    pub cidr: IpNet,
    /// Its gateway.
    #[schema(2)]
    pub gateway: Option<IpAddr>,
    /// Its name servers.
    #[schema(3)]
    pub dns: Vec<IpAddr>,
    /// When the last of its advertisements has run out, in Unix seconds.
    #[schema(4)]
    pub until: u64,
    /// How its guests got their addresses.
    #[schema(5)]
    pub mode: Option<Ipv6Mode>,
    /// The MAC of a router that has left it.
    #[schema(6)]
    pub router: Option<Mac>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A port's DHCPv6 options until they were edited. Advertisements have given its guest their name servers and domains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct FormerOptions {
    /// Only those that are advertised.
    #[schema(1)]
    pub options: Vec<DhcpOption>,
    /// As [`FormerSubnet::until`].
    #[schema(2)]
    pub until: u64,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Neutron's `ipv6_address_mode` and `ipv6_ra_mode`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema, Serialize, Deserialize)]
#[schema(closed)]
#[serde(rename_all = "kebab-case")]
pub enum Ipv6Mode {
    /// A guest makes its address from the advertised prefix and its MAC.
    #[schema(1)]
    Slaac,
    /// The same, and it asks DHCPv6 for its other settings.
    #[schema(2)]
    Dhcpv6Stateless,
    /// It asks DHCPv6 for its address too.
    #[schema(3)]
    Dhcpv6Stateful,
}

impl Subnet {
    /// `None` for IPv4, and if guests are configured by other means.
    pub fn ipv6_mode(&self) -> Option<Ipv6Mode> {
        let default = self.dhcp.then_some(Ipv6Mode::Dhcpv6Stateful);
        self.address_mode.or(self.ra_mode).or(default).filter(|_| self.cidr.addr().is_ipv6())
    }

    /// The address that a guest with this MAC gives itself here, if it does.
    pub fn automatic_address(&self, mac: Mac) -> Option<IpAddr> {
        match (self.cidr.network(), self.ipv6_mode()?) {
            (_, Ipv6Mode::Dhcpv6Stateful) | (IpAddr::V4(_), _) => None,
            (IpAddr::V6(prefix), _) => Some(mac.eui64_in(prefix).into()),
        }
    }

    /// Whether guests give themselves their addresses.
    pub fn is_automatic(&self) -> bool {
        self.automatic_address(Mac::default()).is_some()
    }
}

impl Port {
    /// Whether one of its fixed IPs is IPv6. Gateways then need it, since a route from the outside may lead there.
    pub fn has_ipv6(&self) -> bool {
        self.fixed_ips.iter().any(|ip| ip.address.is_ipv6())
    }
}

impl Mac {
    /// Its address in a /64 (RFC 4291, appendix A).
    #[inline]
    pub fn eui64_in(self, prefix: Ipv6Addr) -> Ipv6Addr {
        let [a, b, c, d, e, f] = self.0;
        let interface = u64::from_be_bytes([a ^ 2, b, c, 0xff, 0xfe, d, e, f]);
        Ipv6Addr::from_bits(prefix.to_bits() >> 64 << 64 | u128::from(interface))
    }

    /// Its address in `fe80::/64`.
    #[inline]
    pub fn link_local(self) -> Ipv6Addr {
        self.eui64_in(LINK_LOCAL)
    }

    /// The inverse of [`link_local`](Self::link_local).
    #[inline]
    pub fn of_link_local(address: IpAddr) -> Option<Self> {
        let IpAddr::V6(address) = address else { return None };
        let [.., a, b, c, _, _, d, e, f] = address.octets();
        Some(Self([a ^ 2, b, c, d, e, f])).filter(|mac| mac.link_local() == address)
    }
}

/// Whether it is an IPv6 address that means nothing beyond its own network, so that no router forwards it.
#[inline]
pub fn has_link_scope(address: IpAddr) -> bool {
    matches!(address, IpAddr::V6(it) if it.is_unicast_link_local() || it.is_unspecified())
}
