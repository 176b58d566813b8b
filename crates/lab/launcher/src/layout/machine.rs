//! The machines that a cluster is laid over.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// A machine, written `ADDRESS` or `ADDRESS=WEIGHT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its one address.
    pub address: IpAddr,
    /// Its number of cores.
    pub weight: u32,
}

impl From<IpAddr> for Machine {
    fn from(address: IpAddr) -> Self {
        Self { address, weight: 1 }
    }
}

impl FromStr for Machine {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, weight) = text.split_once('=').unwrap_or((text, "1"));
        match (address.parse(), weight.parse()) {
            (Ok(address), Ok(weight @ 1..)) => Ok(Self { address, weight }),
            _ => Err(format!("{text:?} is not ADDRESS or ADDRESS=CORES, such as 10.0.0.7=4")),
        }
    }
}

/// The ports that a cluster may use on each machine, written `FIRST-LAST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortRange {
    /// The lowest.
    pub first: u16,
    /// The highest.
    pub last: u16,
}

impl Default for PortRange {
    fn default() -> Self {
        Self { first: 7100, last: 16383 }
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

impl FromStr for PortRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('-').map(|(first, last)| (first.parse(), last.parse())) {
            Some((Ok(first @ 1..), Ok(last))) if first <= last => Ok(Self { first, last }),
            _ => Err(format!("{text:?} is not FIRST-LAST, such as {}", Self::default())),
        }
    }
}

/// A 127.x.y.z address that no other cluster on this machine uses while this value lives.
#[derive(Debug)]
pub struct Loopback {
    address: Ipv4Addr,
    /// An abstract socket name is taken atomically, by any user, and freed by any kind of death.
    _lock: UnixDatagram,
}

impl Loopback {
    /// Takes a free address.
    pub fn any() -> Result<Self> {
        let octet = || rand::random_range(1..=254);
        let draw = || Self::lock(Ipv4Addr::new(127, octet(), octet(), octet()));
        (0..16).fold(draw(), |found, _| found.or_else(|_| draw()))
    }

    /// Takes this address.
    pub fn lock(address: Ipv4Addr) -> Result<Self> {
        let name = SocketAddr::from_abstract_name(format!("meshgate/{address}"))?;
        let lock = UnixDatagram::bind_addr(&name)
            .with_context(|| format!("another cluster is using {address}"))?;
        Ok(Self { address, _lock: lock })
    }

    /// The address.
    pub fn address(&self) -> Ipv4Addr {
        self.address
    }

    /// The address, as the only machine of a layout.
    pub fn machine(&self) -> Machine {
        IpAddr::V4(self.address).into()
    }
}
