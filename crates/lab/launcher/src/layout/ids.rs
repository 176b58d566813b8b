//! Names for a cluster's processes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A supervisor with its etcd.
    Store,
    /// An API server.
    Api,
    /// A relay.
    Relay,
    /// An agent that joins the fleet to the outside.
    Gateway,
    /// An agent that runs VMs.
    Host,
}

impl Role {
    /// Every role, the control plane's first.
    pub const ALL: [Self; 5] = [Self::Store, Self::Api, Self::Relay, Self::Gateway, Self::Host];

    /// The word for it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Api => "api",
            Self::Relay => "relay",
            Self::Gateway => "gateway",
            Self::Host => "host",
        }
    }

    /// Whether `meshgate-agent` runs it.
    pub const fn is_agent(self) -> bool {
        matches!(self, Self::Gateway | Self::Host)
    }

    /// The process of this role with that index.
    pub const fn at(self, index: usize) -> ProcessId {
        ProcessId { role: self, index }
    }
}

/// One process of a cluster, across its restarts. It displays as its name, such as `host-7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    /// What it does.
    pub role: Role,
    /// Which of that role it is, from 0.
    pub index: usize,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role.name(), self.index))
    }
}
