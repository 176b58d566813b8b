//! The addresses that tenants must not reach through a gateway.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::IpNet;

#[derive(Debug, Default)]
pub(super) struct Protected {
    /// The underlay and the control plane.
    networks: Vec<IpNet>,
    /// Further networks, from which packets may come in.
    private: Vec<IpNet>,
    /// The addresses at which this machine's own kernel answers.
    pub own_addresses: Vec<IpAddr>,
    /// Every tunnel address seen. One that falls out of use is forgotten at the next start.
    pub underlay: BTreeSet<IpAddr>,
}

impl Protected {
    pub fn new(networks: Vec<IpNet>, private: Vec<IpNet>) -> Self {
        Self { networks, private, ..Self::default() }
    }

    /// Whether tenants must not send to an address.
    pub fn is_off_limits(&self, address: IpAddr) -> bool {
        self.contains(address) || self.own_addresses.contains(&address) || self.is_private(address)
    }

    /// Whether an address is in a private range that does not belong to the outside.
    pub fn is_private(&self, address: IpAddr) -> bool {
        self.private.iter().any(|net| net.contains(&address))
    }

    /// Whether an address is the fleet's own, or is no single machine of the outside.
    pub fn contains(&self, address: IpAddr) -> bool {
        let is_special = match address {
            IpAddr::V4(ip) => matches!(ip.octets(), [0 | 127 | 224.., ..] | [169, 254, ..]),
            // Loopback and addresses that embed an IPv4 one; link-local, site-local and multicast.
            IpAddr::V6(ip) => matches!(ip.segments(), [0 | 0xfe80.., ..]),
        };
        is_special || self.overlaps(address, address)
    }

    /// Whether any address from `first` to `last` is the fleet's own.
    pub fn overlaps(&self, first: IpAddr, last: IpAddr) -> bool {
        self.networks.iter().any(|net| net.network() <= last && first <= net.broadcast())
            || self.underlay.range(first..).next().is_some_and(|&it| it <= last)
    }
}
