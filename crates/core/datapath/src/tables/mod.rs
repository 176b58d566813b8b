//! What a host holds of each tenant, in the shape that packets look it up.
//!
//! Every lookup takes an address of either family. Inside, each table keeps IPv4 and IPv6 rows
//! apart, so that an IPv4 address takes four bytes and a tenant without IPv6 allocates nothing for it.

mod address_groups;
mod ages;
pub mod balancers;
#[cfg(test)]
mod cost_tests;
mod fleet;
mod groups;
mod interfaces;
mod logs;
mod members;
mod names;
mod pairs;
#[cfg(test)]
mod path_tests;
mod ports;
mod prefixes;
mod qos;
mod router;
mod routing;
mod rules;
mod sender;
mod subjects;
mod subnets;
mod tenant;
#[cfg(test)]
mod tests;
mod topology;
mod unreadable;
mod wire;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

pub use self::names::{NameKey, NamedPort};
pub use fleet::{Fleet, Hosts};
pub use interfaces::Interface;

pub use meshgate_wire::packet::{v4, v6};
pub use ports::{Holder, PortEntry, Ports, Receiver};
pub use prefixes::Lengths;
pub use routing::{Destination, Hop, RouteError, RouteLookup, RoutePath, Start};
pub use rules::{RemoteEndpoint, Rules, Service};
pub use sender::Lag;
pub use tenant::{Tenant, Touched};
pub use topology::Topology;
pub use unreadable::Unreadable;
pub use wire::{PhysicalNetwork, Wire};

/// `0.0.0.0` or `::`, whichever is of the same family as `like`.
pub fn unspecified(like: IpAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// Whether it is in a range that the Internet does not route.
pub fn is_private(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => {
            it.is_private() || it.is_link_local() || matches!(it.octets(), [100, 64..128, ..])
        }
        IpAddr::V6(it) => it.is_unique_local() || it.is_unicast_link_local(),
    }
}
