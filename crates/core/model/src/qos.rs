//! Quality of service: what a policy asks of each port, floating IP or router that has it.

use std::net::IpAddr;

use meshgate_schema::{Schema, Unknown};

use crate::{Direction, Id};

/// The sum of a policy's rules. Directions are as the VM sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct QosPolicy {
    /// For what the VM sends.
    #[schema(1)]
    pub egress: Limits,
    /// For what it receives.
    #[schema(2)]
    pub ingress: Limits,
    /// Replaces the DSCP of each IP packet that the VM sends.
    #[schema(3)]
    pub dscp: Option<u8>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl QosPolicy {
    /// Those of one direction.
    pub fn limits_mut(&mut self, direction: Direction) -> &mut Limits {
        match direction {
            Direction::Egress => &mut self.egress,
            Direction::Ingress => &mut self.ingress,
        }
    }
}

/// A floating IP that has a policy. Its packets count against that, and not against their router's.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct FloatingQos {
    /// The public address.
    #[schema(1)]
    pub address: IpAddr,
    /// Its [`QosPolicy`].
    #[schema(2)]
    pub policy: Id,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// What holds in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Limits {
    /// Counts the bits after the Ethernet header.
    #[schema(1)]
    pub bits: Limit,
    /// Counts frames.
    #[schema(2)]
    pub packets: Limit,
}

/// A token bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Limit {
    /// In thousands a second. Zero means no limit.
    #[schema(1)]
    pub rate: u32,
    /// How many thousands may pass at once after a pause. Zero leaves it to the host.
    #[schema(2)]
    pub burst: u32,
}
