//! What is stored so that one project can use another's resources. `sharing/` has the rules.

use std::net::Ipv4Addr;

use meshgate_model::{self as model, Id, ObjectRef, TenantId};
use meshgate_schema::{Schema, Unknown};

use super::{Association, Common, Key, Kind, Resource, Tenant};
use crate::directory;

/// The `target_tenant` that stands for every project.
pub const EVERYONE: &str = "*";

/// An RBAC policy. It is in the tenant of the resource that it shares.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Policy {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What it shares.
    #[schema(2)]
    pub resource: Id,
    /// With which project, or [`EVERYONE`].
    #[schema(3)]
    pub target: String,
    /// For what.
    #[schema(4)]
    pub access: Access,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A policy's `action`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Access {
    /// To put ports on a network or in a group, subnets in a pool, or pools in a scope.
    #[default]
    #[schema(1)]
    Shared,
    /// To take addresses of a network for routers and floating IPs.
    #[schema(2)]
    External,
}

/// Marks a tenant whose groups or floating IPs may have copies. It is saved before the first copy, and
/// never deleted, so the writes of every other tenant need not look for any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Lender {
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Stands for another tenant's security group, for as long as a port or a rule names it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct GroupCopy {
    /// That group.
    #[schema(1)]
    pub source: ObjectRef,
    /// The revision whose rules it has. Without a port in it, it has none.
    #[schema(2)]
    pub revision: Option<u64>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A rule of a [`GroupCopy`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct RuleCopy {
    /// The rule that it copies.
    #[schema(1)]
    pub source: Id,
    /// That rule's tenant.
    #[schema(2)]
    pub lender: TenantId,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Rule,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Stands for another tenant's address group, for as long as a rule names it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct AddressCopy {
    /// That group.
    #[schema(1)]
    pub source: ObjectRef,
    /// The revision that it copies.
    #[schema(2)]
    pub revision: u64,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::AddressGroup,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A firewall log of a [`GroupCopy`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct LogCopy {
    /// The tenant of the log that it copies.
    #[schema(1)]
    pub lender: TenantId,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Log,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The private side of a floating IP whose port is in another tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct RemoteAssociation {
    /// That tenant.
    #[schema(1)]
    pub tenant: TenantId,
    /// With that tenant's ids.
    #[schema(2)]
    pub to: Association,
    /// Tells it from the floating IP's earlier associations.
    #[schema(3)]
    pub serial: Id,
    /// The floating IP's policy.
    #[schema(4)]
    pub qos_policy: Option<ObjectRef>,
}

/// The other end of a [`RemoteAssociation`].
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct FloatingCopy {
    /// The floating IP.
    #[schema(1)]
    pub source: ObjectRef,
    /// Its address.
    #[schema(2)]
    pub address: Ipv4Addr,
    /// What it copies.
    #[schema(3)]
    pub of: RemoteAssociation,
    /// `false` if a server of release 0.3.0 has taken away the port's address or router before this was made.
    #[schema(4)]
    pub is_applied: bool,
    /// This tenant's id for the policy in `of`.
    #[schema(5)]
    pub qos_policy: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Takes the place of a deleted floating IP, and holds its address until no copy has that.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct DeletedFloatingIp {
    /// The address.
    #[schema(1)]
    pub address: Ipv4Addr,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Another tenant's floating IP whose external network this tenant has deleted. It stays until that is deleted too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Recall {
    /// The floating IP.
    #[schema(1)]
    pub source: ObjectRef,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Kind {
    pub(crate) fn may_be_copied(self) -> bool {
        matches!(self, Self::Group | Self::AddressGroup | Self::FloatingIp | Self::QosPolicy)
    }
}

impl Resource {
    /// The group, floating IP or QoS policy that it is a copy or a recall of.
    pub fn source(&self) -> Option<ObjectRef> {
        match self {
            Self::GroupCopy(copy) => Some(copy.source),
            Self::AddressCopy(copy) => Some(copy.source),
            Self::QosCopy(copy) => Some(copy.source),
            Self::FloatingCopy(copy) => Some(copy.source),
            Self::Recall(recall) => Some(recall.source),
            _ => None,
        }
    }

    /// Whether other tenants may have copies of it.
    pub fn may_be_copied(&self) -> bool {
        self.kind().may_be_copied()
    }

    /// The other tenant whose share of this one it takes up.
    pub(crate) fn charged_to(&self) -> Option<TenantId> {
        let lender = match self {
            Self::RuleCopy(it) => Some(it.lender),
            Self::LogCopy(it) => Some(it.lender),
            Self::ProxyPart(it) => it.guest,
            _ => None,
        };
        self.guest().or(lender).or(self.source().map(|it| it.tenant))
    }

    /// Its project's own tenant, if it is stored in another.
    pub fn guest(&self) -> Option<TenantId> {
        let project = self.common().map(|it| &it.project).filter(|it| !it.is_empty());
        project.map(|it| directory::tenant_id(it))
    }

    /// The tenants of the other projects that it belongs to, copies from or shares something with.
    pub fn concerns(&self) -> impl Iterator<Item = TenantId> + use<> {
        let target = if let Self::Policy(it) = self { Some(&it.target) } else { None };
        self.charged_to().into_iter().chain(target.map(|it| directory::tenant_id(it)))
    }
}

impl Tenant {
    /// The project that one of its resources belongs to.
    pub fn project_of(&self, id: Id) -> &str {
        let label = self.resource(id).and_then(Resource::common).map(|it| &it.project);
        label.filter(|it| !it.is_empty()).unwrap_or(&self.head.project)
    }

    /// Whether it has a [`Lender`].
    pub fn is_lender(&self) -> bool {
        self.count(Kind::Lender) > 0
    }

    /// Whether any of its resources [concerns](Resource::concerns) another project.
    pub fn has_ties(&self) -> bool {
        !self.guests.is_empty() || self.count(Kind::Policy) > 0
    }

    /// Whether any of its resources concerns the project of this tenant.
    pub fn concerns(&self, guest: TenantId) -> bool {
        self.guests.contains_key(&guest) || self.ids(Key::SharedWith(guest)).next().is_some()
    }

    /// Its copy of another tenant's group or floating IP.
    pub fn copy_of(&self, source: ObjectRef) -> Option<Id> {
        self.ids(Key::CopyOf(source)).next()
    }

    /// The resource that one of its ids stands for: itself, unless it is a copy.
    pub fn original(&self, id: Id) -> ObjectRef {
        self.resource(id).and_then(Resource::source).unwrap_or(self.object_ref(id))
    }

    /// The policy for a resource that names just this `target`.
    pub(crate) fn policy(&self, resource: Id, access: Access, target: &str) -> Option<Id> {
        let mut found = self.find::<Policy>(Key::Policy(resource, directory::tenant_id(target)));
        found.find(|(_, it)| it.access == access && it.target == target).map(|(id, _)| id)
    }

    /// Whether a policy gives a project this access to a resource.
    pub(crate) fn grants(&self, resource: Id, access: Access, project: &str) -> bool {
        self.count(Kind::Policy) > 0
            && [EVERYONE, project].iter().any(|it| self.policy(resource, access, it).is_some())
    }
}

/// A released address or MAC that a host may still deliver. Hosts take it for an unbound port of the project that had
/// it, and so let no other project's guest announce it.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct Reservation {
    /// What hosts are sent. It reserves its one fixed IP, or else its MAC.
    #[schema(skip)]
    pub object: meshgate_model::Port,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}
