//! The translations of a guest that has two sockets, which both talk to one server.

use std::ops::BitOr;

pub const SOCKETS: u8 = 2;

/// A public port. Each also stands for a NAT range, and a higher one was granted later.
pub type Port = u8;

pub const PORTS: Port = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub socket: u8,
    pub port: Port,
}

/// A set of flows, which may contradict each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Flows(u16);

impl Flows {
    pub const NONE: Self = Self(0);

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn contains(self, flow: Flow) -> bool {
        self.0 & Self::from(flow).0 != 0
    }

    pub fn iter(mut self) -> impl Iterator<Item = Flow> {
        std::iter::from_fn(move || {
            let bit = (!self.is_empty()).then_some(self.0.trailing_zeros() as u8)?;
            self.0 &= self.0 - 1;
            Some(Flow { socket: bit / PORTS, port: bit % PORTS })
        })
    }

    pub fn filter(self, is_kept: impl Fn(Flow) -> bool) -> Self {
        self.iter().filter(|&flow| is_kept(flow)).fold(Self::NONE, |all, flow| all | flow.into())
    }

    pub fn has_socket(self, socket: u8) -> bool {
        self.iter().any(|flow| flow.socket == socket)
    }

    /// Whether one of them has this flow's socket or its port.
    pub fn involves(self, flow: Flow) -> bool {
        self.iter().any(|it| it.socket == flow.socket || it.port == flow.port)
    }

    /// One that has this flow's socket or its port, but not both.
    pub fn rival_of(self, flow: Flow) -> Option<Flow> {
        self.iter().find(|it| (it.socket == flow.socket) != (it.port == flow.port))
    }

    /// Those that another one contradicts.
    pub fn disputed(self) -> Self {
        self.filter(|flow| self.rival_of(flow).is_some())
    }

    /// Adds each flow whose socket and port are both free, as a flow table does.
    pub fn import(&mut self, flows: Self) {
        for flow in flows.iter() {
            if !self.involves(flow) {
                *self = *self | flow.into();
            }
        }
    }
}

impl From<Flow> for Flows {
    fn from(Flow { socket, port }: Flow) -> Self {
        Self(1 << (socket * PORTS + port))
    }
}

impl BitOr for Flows {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
