//! VMs on an external network, whose own addresses are public. As with IPv6, nothing is translated.

use std::net::IpAddr;

use meshgate_model::Id;

use super::{View, nat};

impl View<'_> {
    /// The router that joins an address of this port to the outside without NAT.
    #[inline]
    pub(super) fn router_without_nat(&self, address: IpAddr) -> Option<Id> {
        if address.is_ipv6() {
            return self.tenant.router_of_prefix(address);
        }
        self.tenant.uplink_towards(self.port.network, address)?;
        nat::router_with(self, address)
    }
}
