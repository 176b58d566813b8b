//! The addresses that tenants must not reach through a gateway.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use ipnet::IpNet;

#[derive(Debug, Default)]
pub(super) struct Protected {
    /// The underlay and the control plane.
    networks: Vec<IpNet>,
    /// Further networks, from which packets may come in.
    private: Vec<IpNet>,
    /// The addresses at which this machine's own kernel answers.
    pub own_addresses: Vec<Ipv4Addr>,
    /// Every tunnel address seen. One that falls out of use is forgotten at the next start.
    pub underlay: BTreeSet<IpAddr>,
}

impl Protected {
    pub fn new(networks: Vec<IpNet>, private: Vec<IpNet>) -> Self {
        Self { networks, private, ..Self::default() }
    }

    /// Whether tenants must not send to an address.
    pub fn is_off_limits(&self, address: Ipv4Addr) -> bool {
        self.contains(address)
            || self.own_addresses.contains(&address)
            || self.private.iter().any(|net| net.contains(&IpAddr::V4(address)))
    }

    /// Whether an address is the fleet's own, or is no single machine of the outside.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        let is_special = matches!(address.octets(), [0 | 127 | 224.., ..] | [169, 254, ..]);
        is_special || self.overlaps(address.into(), address.into())
    }

    /// Whether any address from `first` to `last` is the fleet's own.
    pub fn overlaps(&self, first: IpAddr, last: IpAddr) -> bool {
        self.networks.iter().any(|net| net.network() <= last && first <= net.broadcast())
            || self.underlay.range(first..).next().is_some_and(|&it| it <= last)
    }
}
