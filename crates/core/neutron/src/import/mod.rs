//! Moving in from Neutron.
//!
//! `meshgate import` sends each project as [`Batch`]es of [`Step`]s. A step runs the same code as an admin's
//! request, so nothing is stored that the API would refuse. But the resource keeps its id, and a step that
//! has been done already does nothing. See journal/moving-in.md.

mod guard;
mod inventory;
mod put;
mod rehearsal;
mod steps;

use std::borrow::Cow;

pub(crate) use guard::require_finished;
pub use inventory::{Held, Project, Standing, inventory, is_unfinished};
pub use rehearsal::{Finding, Flaw, rehearse, without};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
pub(crate) use steps::write;
use uuid::Uuid;

pub use crate::directory::CLOUD_PROJECT;
pub use crate::resources::{lbaas::public::INNER_RANGE, ports::ROUTER_INTERFACE};

/// The `device_owner`s of Neutron's DHCP, DNS and metadata servers. Guests go on calling their addresses, so on a
/// shared network their ports are kept.
pub const SERVERS: [&str; 2] = ["network:dhcp", "network:distributed"];

/// The attribute that an import adds to a subnet, for [`metadata_hop`](meshgate_model::Subnet::metadata_hop).
pub const METADATA_HOP: &str = "metadata_hop";

/// A resource as Neutron shows it.
pub type Attributes = Map<String, Value>;

/// Steps that are saved together or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch<'a> {
    /// The project that is being imported.
    pub project: String,
    /// The project in whose tenant the steps are: for ports, the owner of their network.
    pub holder: String,
    /// In order.
    pub steps: Vec<Step<'a>>,
    /// The imported projects that differ from Neutron's and that this run leaves so. No share of theirs is ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outdated: Vec<String>,
}

/// One part of a [`Batch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Step<'a> {
    /// Closes the project to its members. Unless it may `overwrite`, it fails if the project has been edited.
    Begin { overwrite: bool },
    /// Lets the project's groups be used on other projects' networks.
    Lend,
    /// Parts a router from its routes, and a floating IP from its port or its forwardings.
    Unlink(Uuid),
    /// Takes from this port the addresses and groups that it no longer has. With another MAC or router, it is deleted.
    Vacate(Attributes),
    /// Has a router give up its public address.
    ClearGateway(Uuid),
    /// Ends the quarantine of a public address or prefix that Neutron has taken from another imported project.
    Inherit(ipnet::IpNet),
    /// Deletes a resource.
    Delete(Uuid),
    /// Creates or updates a resource. Its `kind` is what wraps a list of them, such as `security_groups`.
    Put { kind: Cow<'a, str>, attributes: Cow<'a, Attributes> },
    /// Replaces the limits that an import has given the project.
    Quotas(Cow<'a, Attributes>),
    /// Opens the project. The `digest` is of all that Neutron had, and `is_whole` if nothing was left out.
    Finish { digest: String, is_whole: bool },
    /// Opens the project, as one that was never imported.
    Forget,
}

impl Batch<'_> {
    /// The tenant that it is written to.
    pub fn tenant(&self) -> meshgate_model::TenantId {
        crate::directory::tenant_id(&self.holder)
    }
}
