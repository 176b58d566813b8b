//! Which of the firewall's verdicts hosts log.

use meshgate_schema::{Schema, Unknown};

use crate::Id;

/// One resource of Neutron's `logging` extension.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Log {
    /// One that is not logs nothing.
    #[schema(1)]
    pub enabled: bool,
    /// Whether it logs the connections that a rule allows.
    #[schema(2)]
    pub accepted: bool,
    /// Whether it logs the packets that no rule allows.
    #[schema(3)]
    pub dropped: bool,
    /// Only for this group's rules and ports.
    #[schema(4)]
    pub group: Option<Id>,
    /// Only for this port.
    #[schema(5)]
    pub port: Option<Id>,
    /// The id that its lines show, if it is a copy of another tenant's log.
    #[schema(6)]
    pub shown_as: Option<uuid::Uuid>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}
