//! Arithmetic on addresses of either family.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

/// 4 or 6.
pub fn ip_version(address: IpAddr) -> u8 {
    if address.is_ipv4() { 4 } else { 6 }
}

/// An address as a number.
pub fn number_of(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// The inverse, in the family of `like`. `None` if that has no such address.
pub fn address_at(number: u128, like: IpAddr) -> Option<IpAddr> {
    Some(match like {
        IpAddr::V4(_) => Ipv4Addr::from_bits(number.try_into().ok()?).into(),
        IpAddr::V6(_) => Ipv6Addr::from_bits(number).into(),
    })
}

/// How many addresses a range has. All of IPv6 counts one short.
pub fn size_of_range(range: IpNet) -> u128 {
    number_of(range.hostmask()).saturating_add(1)
}

/// Whether two ranges share an address.
pub fn overlap(a: IpNet, b: IpNet) -> bool {
    a.contains(&b) || b.contains(&a)
}

/// The ranges of this `length` in `prefix`, from the one that holds `start` up, for which `taken` finds no
/// range that overlaps.
pub fn free_ranges(
    prefix: IpNet,
    (start, length): (IpAddr, u8),
    taken: impl Fn(IpNet) -> Option<IpNet>,
) -> impl Iterator<Item = IpNet> {
    let mut next = Some(start);
    std::iter::from_fn(move || {
        loop {
            let range =
                Some(IpNet::new(next?, length).ok()?.trunc()).filter(|it| prefix.contains(it))?;
            let other = taken(range);
            let last = number_of(other.unwrap_or(range).broadcast().max(range.broadcast()));
            next = last.checked_add(1).and_then(|it| address_at(it, start));
            if other.is_none() {
                return Some(range);
            }
        }
    })
}
