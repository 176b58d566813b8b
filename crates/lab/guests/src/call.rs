//! Types that every part of the generator uses.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_workload::{PUBLIC_RANGE, Protocol, VmIx};
use serde::{Deserialize, Serialize};

/// Microseconds since the warm-up began. Standing connections open before that, so it is signed.
pub(crate) type Time = i64;
pub(crate) const MILLISECOND: Time = 1000;
pub(crate) const SECOND: Time = 1000 * MILLISECOND;
pub(crate) const NEVER: Time = Time::MAX;

/// When a guest sends a segment that gets no answer, counted from the first time.
pub(crate) const TRANSMISSIONS: [Time; 6] = [0, 200_000, 600_000, 1_400_000, 3_000_000, 6_200_000];
/// When it stops waiting.
pub(crate) const GIVE_UP: Time = 10 * SECOND;

/// A VM or an outside server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Party {
    Vm(VmIx),
    Server(u32),
}

impl Party {
    const SERVER_BIT: u32 = 1 << 31;

    pub fn vm(self) -> Option<VmIx> {
        match self {
            Self::Vm(vm) => Some(vm),
            Self::Server(_) => None,
        }
    }

    pub fn to_bits(self) -> u32 {
        match self {
            Self::Vm(vm) => vm,
            Self::Server(server) => server | Self::SERVER_BIT,
        }
    }

    pub fn from_bits(bits: u32) -> Self {
        match bits & Self::SERVER_BIT {
            0 => Self::Vm(bits),
            _ => Self::Server(bits & !Self::SERVER_BIT),
        }
    }
}

/// A connection's two ends, protocol and port: all that decides whether it is allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Call {
    pub caller: Party,
    pub callee: Party,
    /// The callee's own address, a floating IP, or an address behind a route; and the port.
    pub dialled: SocketAddrV4,
    pub protocol: Protocol,
    /// Whether it is made between the IPv6 counterparts of its addresses.
    pub is_ipv6: bool,
}

impl Call {
    pub fn address(&self) -> Ipv4Addr {
        *self.dialled.ip()
    }

    /// The same ends, with another protocol and port.
    pub fn on(self, protocol: Protocol, port: u16) -> Self {
        Self { protocol, dialled: SocketAddrV4::new(self.address(), port), ..self }
    }

    pub fn vms(&self) -> impl Iterator<Item = VmIx> + use<> {
        self.caller.vm().into_iter().chain(self.callee.vm())
    }

    pub fn is_outbound(&self) -> bool {
        self.callee.vm().is_none()
    }

    /// Whether it is made to a floating IP, from the outside or by a VM.
    pub fn is_dnat(&self) -> bool {
        PUBLIC_RANGE.contains(self.dialled.ip())
    }

    /// Whether its caller is a VM that the callee knows by a public address.
    pub fn is_snat(&self) -> bool {
        self.caller.vm().is_some() && self.needs_gateway() && !self.is_ipv6
    }

    pub fn needs_gateway(&self) -> bool {
        self.is_outbound() || self.is_dnat() || self.caller.vm().is_none()
    }
}

/// A stretch of time, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub from: Time,
    pub until: Time,
}

impl Span {
    pub fn new(from: Time, until: Time) -> Self {
        Self { from, until }
    }

    pub fn at(time: Time) -> Self {
        Self::new(time, time)
    }

    pub fn meets(self, other: Self) -> bool {
        self.from <= other.until && other.from <= self.until
    }

    pub fn overlap(self, other: Self) -> Time {
        (self.until.min(other.until) - self.from.max(other.from)).max(0)
    }
}
