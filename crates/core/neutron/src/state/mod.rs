//! A tenant as the API sees it: its resources, and the indexes that keep each write cheap.

pub(crate) mod bootstrap;
mod entries;
pub mod implied;
mod index;
pub mod lbaas;
mod nat_space;
pub mod numbers;
mod qos;
mod quotas;
mod resource;
mod runs;
mod servers;
mod sharing;
mod tenant;
pub(crate) mod topology;
mod trunks;
mod types;

pub use bootstrap::LAST_ID as LAST_BOOTSTRAP_ID;
pub use index::Key;
pub(crate) use index::keys;
pub(crate) use nat_space::{BLOCK_PORTS, Blocks, FIRST_PORT, GROWTH_BLOCKS, NatSpace};
pub use qos::*;
pub(crate) use quotas::Quota;
pub use quotas::{ParseQuotasError, Quotas};
pub use resource::{Kind, Resource, Stored};
pub use runs::Runs;
pub(crate) use servers::Draw;
pub use servers::{FormerServer, NamedServer, Namer};
pub use sharing::*;
pub use tenant::Tenant;
pub(crate) use tenant::{Entry, Totals};
pub use trunks::Trunk;
pub use types::*;
