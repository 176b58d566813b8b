//! Trunks.

use meshgate_model::Id;
use meshgate_schema::{Schema, Unknown};

use super::Common;

/// Hosts learn of it through its ports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Trunk {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// The port that names the device.
    #[schema(2)]
    pub parent: Id,
    /// Oldest first. Each has its own VLAN in [`trunk`](meshgate_model::PortDetail::trunk).
    #[schema(3)]
    pub subports: Vec<Id>,
    /// Its `admin_state_up` is false. That stops edits, and no packets.
    #[schema(4)]
    pub is_disabled: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}
