//! A tenant as the API sees it: its resources, and the indexes that keep each write cheap.

pub(crate) mod founding;
mod index;
mod quotas;
mod resource;
mod runs;
mod tenant;
mod topology;
mod types;

pub use index::Key;
pub use quotas::{ParseQuotasError, Quotas};
pub use resource::{Kind, Resource, Stored};
pub use tenant::Tenant;
pub use types::{
    Association, Common, DhcpOption, FloatingIp, Group, HostBinding, Network, Note, Pool, Port,
    PortForwarding, PublicAddress, QuotaOverrides, Router, Rule, Subnet,
};
