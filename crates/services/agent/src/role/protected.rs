//! The networks that a gateway keeps tenants from.
//!
//! It is not told where the store, the API servers or an operator's other machines are. So it
//! protects every private range, unless the operator says that a part belongs to the outside.

use std::net::{Ipv4Addr, SocketAddr};

use ipnet::{IpNet, Ipv4Net};

/// RFC 6598. An emulated outside has its servers there.
pub const SHARED_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10);

/// RFC 1918, and that.
const PRIVATE_RANGES: [Ipv4Net; 4] = [
    Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8),
    Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12),
    Ipv4Net::new_assert(Ipv4Addr::new(192, 168, 0, 0), 16),
    SHARED_RANGE,
];

/// The private ranges without `outside`, and then all that is `named` or is one of the fleet's `own`.
pub fn protected<'a>(
    named: &[IpNet],
    outside: &[IpNet],
    own: impl Iterator<Item = &'a SocketAddr>,
) -> Vec<IpNet> {
    let mut protected: Vec<_> = own.map(|it| it.ip().into()).chain(named.iter().copied()).collect();
    let mut private = PRIVATE_RANGES.map(IpNet::V4).to_vec();
    while let Some(range) = private.pop() {
        if outside.iter().any(|hole| hole.contains(&range)) {
            continue;
        }
        if outside.iter().any(|hole| range.contains(hole)) {
            private.extend(range.subnets(range.prefix_len() + 1).into_iter().flatten());
        } else {
            protected.push(range);
        }
    }
    IpNet::aggregate(&protected)
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn every_private_range_is_protected_unless_it_is_named_as_the_outside() {
        let named = ["10.0.0.0/16", "192.0.2.0/24"].map(|net| net.parse().unwrap());
        let outside = ["10.0.0.0/9", "192.168.7.0/24"].map(|net| net.parse().unwrap());
        let relay = "192.168.7.1:9697".parse().unwrap();
        let protected = protected(&named, &outside, [&relay].into_iter());
        let is_protected = |address: &str| {
            let address: IpAddr = address.parse().unwrap();
            protected.iter().any(|net| net.contains(&address))
        };
        for address in
            "10.0.9.9 10.128.0.1 172.31.0.1 192.168.6.255 192.168.7.1 100.64.0.1 192.0.2.1"
                .split(' ')
        {
            assert!(is_protected(address), "{address}");
        }
        for address in ["10.1.0.1", "192.168.7.2", "203.0.113.1"] {
            assert!(!is_protected(address), "{address}");
        }
    }
}
