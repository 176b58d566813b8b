//! What a host holds of each tenant, in the shape that packets look it up.

mod activity;
mod fleet;
mod interfaces;
mod ports;
mod prefixes;
mod routing;
mod rules;
mod tenant;
#[cfg(test)]
mod tests;
mod unreadable;

use std::net::{IpAddr, Ipv4Addr};

pub use fleet::{Fleet, Hosts};
pub use interfaces::Interface;
use ipnet::{IpNet, Ipv4Net};
pub use ports::PortEntry;
pub use routing::{Destination, Hop, RouteError, RouteLookup, RoutePath, Start};
pub use rules::{RemoteEndpoint, Service};
pub use tenant::{Tenant, Touched};
pub use unreadable::Unreadable;

/// The datapath is IPv4 for now. Whatever is IPv6 allows nothing.
pub fn v4(address: IpAddr) -> Option<Ipv4Addr> {
    match address {
        IpAddr::V4(address) => Some(address),
        IpAddr::V6(_) => None,
    }
}

fn v4_net(net: IpNet) -> Option<Ipv4Net> {
    match net {
        IpNet::V4(net) => Some(net.trunc()),
        IpNet::V6(_) => None,
    }
}

/// The first `length` bits of an address.
fn prefix(address: Ipv4Addr, length: u8) -> u32 {
    address.to_bits() & (u64::MAX << (32 - length.min(32))) as u32
}
