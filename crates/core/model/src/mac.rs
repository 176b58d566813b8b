//! Ethernet addresses.

use std::{fmt, net::IpAddr, str::FromStr};

use meshgate_schema::Schema;

use crate::{ObjectRef, SplitMix};

/// An Ethernet address.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
pub struct Mac(pub [u8; 6]);

impl Mac {
    /// Every station.
    pub const BROADCAST: Self = Self([0xff; 6]);

    /// One under OpenStack's prefix.
    pub fn openstack([d, e, f]: [u8; 3]) -> Self {
        Self([0xfa, 0x16, 0x3e, d, e, f])
    }

    /// That of whichever router has this address on this network, so that guests' caches stay right
    /// when it changes. API servers and hosts of all releases must agree on it.
    pub fn of_gateway(network: ObjectRef, address: IpAddr) -> Self {
        let bits = match address {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        let words = [network.tenant.0, network.id.0, (bits >> 64) as u64, bits as u64];
        let hash = words.iter().fold(0, |hash, word| SplitMix::new(hash ^ word).next_u64());
        let [d, e, f, ..] = hash.to_be_bytes();
        Self::openstack([d, e, f])
    }

    /// Whether this is the broadcast address or a multicast one.
    pub fn is_group(self) -> bool {
        self.0[0] & 1 == 1
    }

    /// Whether this names one station.
    pub fn is_unicast(self) -> bool {
        !self.is_group() && self.0 != [0; 6]
    }
}

/// The text was not a MAC address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a MAC address; write six hex pairs, such as fa:16:3e:00:00:01")]
pub struct ParseMacError;

impl FromStr for Mac {
    type Err = ParseMacError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.split([':', '-']);
        let mut bytes = [0; 6];
        for byte in &mut bytes {
            let part = parts
                .next()
                .filter(|p| p.len() == 2 && !p.starts_with('+'))
                .ok_or(ParseMacError)?;
            *byte = u8::from_str_radix(part, 16).map_err(|_| ParseMacError)?;
        }
        parts.next().map_or(Ok(Self(bytes)), |_| Err(ParseMacError))
    }
}

impl fmt::Display for Mac {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [a, b, c, d, e, f] = self.0;
        write!(out, "{a:02x}:{b:02x}:{c:02x}:{d:02x}:{e:02x}:{f:02x}")
    }
}

impl fmt::Debug for Mac {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}
