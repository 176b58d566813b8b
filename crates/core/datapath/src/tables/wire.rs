//! The name by which the datapath and the agent know a physical network's VLAN.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use meshgate_model::Segment;

/// A [`Segment`] that is cheap to copy and to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wire {
    /// Which physical network.
    pub network: PhysicalNetwork,
    /// Zero for untagged frames.
    pub vlan: u16,
}

/// A digest of a physical network's name. Only admins choose those, and it never leaves the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PhysicalNetwork(u64);

impl PhysicalNetwork {
    /// The one of this name.
    pub fn named(name: &str) -> Self {
        Self(FixedState::default().hash_one(name))
    }
}

impl From<&Segment> for Wire {
    fn from(segment: &Segment) -> Self {
        Self { network: PhysicalNetwork::named(&segment.physical_network), vlan: segment.vlan }
    }
}
