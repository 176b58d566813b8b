//! Resources that Neutron shows and Meshgate need not store, because each follows from another.
//!
//! A tenant holds them in memory beside that other, so what earlier releases stored has them too.

use meshgate_model::Id;
use meshgate_schema::{Schema, Unknown};

use super::{Access, Common, EVERYONE, Policy, Resource};

/// An id begins with its epoch, and no store has 8 million of those.
const IMPLIED_BIT: u64 = 1 << 63;

/// The port that a router or a floating IP has on an external network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct ServicePort {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// It is never stored, so there is none.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The id of what `id` implies, and the reverse.
pub fn counterpart(id: Id) -> Id {
    Id(id.0 ^ IMPLIED_BIT)
}

/// Whether an id is one that [`counterpart`] has made.
pub fn is_counterpart(id: Id) -> bool {
    id.0 & IMPLIED_BIT != 0
}

/// The highest id of this kind that a member may see. It sees implied policies, but no implied ports.
pub(crate) fn last_id(kind: super::Kind) -> Id {
    Id(if kind == super::Kind::Port { IMPLIED_BIT - 1 } else { u64::MAX })
}

/// What the resource `id` implies.
pub(super) fn by(id: Id, resource: &Resource) -> Option<Resource> {
    let port = |&Common { created_at, updated_at, revision, .. }| ServicePort {
        common: Common { updated_at, revision, ..Common::new(created_at) },
        ..Default::default()
    };
    match resource {
        Resource::Router(it) if it.gateway.is_some() || it.ipv6_address.is_some() => {
            Some(port(&it.common).into())
        }
        Resource::FloatingIp(it) => Some(port(&it.common).into()),
        Resource::Network(it) if it.external && !it.has_stored_policies => {
            let (common, target) = (Common::new(it.common.created_at), EVERYONE.into());
            let access = Access::External;
            Some(Policy { common, resource: id, target, access, ..Policy::default() }.into())
        }
        _ => None,
    }
}
