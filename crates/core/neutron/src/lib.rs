//! The meaning of each Networking v2.0 request, with no I/O.
//!
//! A [`Request`] is either [`read`] from committed [`Tenant`]s, or written in a [`Draft`],
//! which ends in the [`Change`](meshgate_model::Change) to store. What lies outside one tenant
//! is asked of a [`Cloud`], and public addresses of [`Claims`].
//!
//! ```text
//! serve       what every collection shares: routing, ownership, bulk, lists, tags, quotas
//! services    endpoints without a stored resource: agents, zones, address counts
//! resources   what each kind of resource means             ranges   NAT port ranges
//! access      who may do what with a resource              directory  whose a UUID is
//! sharing     one project's groups and floating IPs in another's tenant
//! catalog     all tenants' resources, indexed for lists
//! mending     records that are not as they should be
//! import      resources that come from Neutron, and keep their ids
//! draft, cloud                                         invariants  the pass that ends every write
//! state       a tenant and its indexes                     http     fields, queries, errors
//! ```

mod access;
mod catalog;
mod cloud;
mod directory;
mod draft;
mod http;
pub mod import;
mod invariants;
pub mod mending;
pub mod ranges;
mod resources;
mod serve;
mod services;
pub mod sharing;
pub mod state;
mod steps;
mod vlan_range;

pub use catalog::{Catalog, OneByOne, Workers};
pub use cloud::{
    Agent, ClaimError, ClaimLimits, Claims, Cloud, Ipv6Request, PrefixRequest, PublicSubnet,
    Reusable, Shared, Site, Whereabouts, Withheld,
};
pub(crate) use draft::Guard;
pub use draft::{Draft, Edit, Savepoint};
pub use http::{Caller, Error, Response, Role};
pub use invariants::former_servers;
pub use resources::{
    endpoints,
    lbaas::proxies::{Fitness, ProxyHost, due as due_proxies, tend as tend_proxies},
    ports::bindings::{end_move, rebind},
};
pub use serve::{Request, Target, is_costly, is_long, is_octavias_path, read};
pub use state::{Quotas, Resource, Tenant};
pub use steps::Steps;
pub use vlan_range::VlanRange;
