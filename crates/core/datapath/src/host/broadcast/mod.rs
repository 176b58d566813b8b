//! Frames that are copied within a network: what kind each is, who gets it, and the copies.

mod audience;
mod replicator;
pub mod traffic;

pub use audience::Audience;
use meshgate_model::ObjectRef;
use meshgate_wire::packet::{Ethernet, vlan};
pub use replicator::{Replica, Replicator};
pub use traffic::{Traffic, configures, dhcp_client};

use crate::{DropReason, fragments::Datagram, pipeline::View};

/// The decision to copy a port's frame to others on its network.
#[derive(Clone, Copy, Debug)]
pub struct Replication {
    pub port: ObjectRef,
    pub audience: Audience,
    /// If it is a first fragment, its datagram. The later ones get the same audience.
    pub(super) begins: Option<Datagram>,
}

/// Guests have VLANs of their own only where a tag stands for no other network.
pub fn check_tag(view: &View, link: Ethernet) -> Result<(), DropReason> {
    match vlan::is_tag(link.ether_type)
        && (view.port.is_trunk_parent() || view.tenant.wire(view.port.network).is_some())
    {
        true => Err(DropReason::UnknownVlan),
        false => Ok(()),
    }
}
