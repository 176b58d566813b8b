//! The networks that a gateway keeps tenants from.
//!
//! It is not told where the store, the API servers or an operator's other machines are. So it
//! keeps tenants from every private range, unless the operator says that a part belongs to the outside.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv4Net};

/// RFC 6598. An emulated outside has its servers there.
pub const SHARED_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10);

/// RFC 1918, that, and IPv6's unique local addresses.
const PRIVATE_RANGES: [IpNet; 5] = [
    IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8)),
    IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12)),
    IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::new(192, 168, 0, 0), 16)),
    IpNet::V4(SHARED_RANGE),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xfc << 120)), 7),
];

/// What may neither be reached nor send packets in: the fleet's `own` addresses, and the networks
/// that are `named`. If none is, each private range that holds one of those addresses stands for them.
pub fn protected(named: &[IpNet], outside: &[IpNet], own: &[IpAddr]) -> Vec<IpNet> {
    let holds_own = |range: &&IpNet| own.iter().any(|ip| range.contains(ip));
    let guessed = PRIVATE_RANGES.iter().filter(holds_own).filter(|_| named.is_empty());
    let mut protected = without(guessed, outside);
    protected.extend(own.iter().map(|&ip| IpNet::from(ip)).chain(named.iter().copied()));
    IpNet::aggregate(&protected)
}

/// What may not be reached besides: the private ranges, but for what belongs to the `outside`.
pub fn private(outside: &[IpNet]) -> Vec<IpNet> {
    without(PRIVATE_RANGES.iter(), outside)
}

fn without<'a>(ranges: impl Iterator<Item = &'a IpNet>, outside: &[IpNet]) -> Vec<IpNet> {
    let mut kept = Vec::new();
    let mut private = ranges.copied().collect::<Vec<_>>();
    while let Some(range) = private.pop() {
        if outside.iter().any(|hole| hole.contains(&range)) {
            continue;
        }
        if outside.iter().any(|hole| range.contains(hole)) {
            private.extend(range.subnets(range.prefix_len() + 1).into_iter().flatten());
        } else {
            kept.push(range);
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_private_range_is_protected_unless_it_is_named_as_the_outside() {
        let named = ["10.0.0.0/16", "192.0.2.0/24"].map(|net| net.parse().unwrap());
        let outside = ["10.0.0.0/9", "192.168.7.0/24"].map(|net| net.parse().unwrap());
        let relay = "192.168.7.1".parse().unwrap();
        let protected = [protected(&named, &outside, &[relay]), private(&outside)].concat();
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
