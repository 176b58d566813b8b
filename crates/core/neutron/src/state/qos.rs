//! QoS policies, their rules, and their copies in other tenants.

use std::net::Ipv4Addr;

use meshgate_model::{self as model, Direction, Id, Limit, ObjectRef};
use meshgate_schema::{Schema, Unknown};

use super::Common;

/// A QoS policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct QosPolicy {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// The sum of its rules, which is all that hosts are sent.
    #[schema(skip)]
    pub object: model::QosPolicy,
    /// Its project's new networks get it.
    #[schema(2)]
    pub is_default: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// Stands for another tenant's policy, for as long as any resource has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct QosCopy {
    /// That policy.
    #[schema(1)]
    pub source: ObjectRef,
    /// The revision that it copies.
    #[schema(2)]
    pub revision: u64,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::QosPolicy,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// What any rule of a policy says. Each kind uses some of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct QosTerms {
    /// Its policy.
    #[schema(1)]
    pub policy: Id,
    /// A policy has one rule of each kind for each direction.
    #[schema(2)]
    pub direction: Direction,
    /// For bandwidth or packet rate.
    #[schema(3)]
    pub limit: Limit,
    /// For marking.
    #[schema(4)]
    pub dscp: u8,
}

/// Each collection needs a type of its own.
macro_rules! rules {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
        pub struct $name {
            /// The standard attributes.
            #[schema(1)]
            pub common: Common,
            /// What it says.
            #[schema(2)]
            pub terms: QosTerms,
            /// What a newer release added.
            #[schema(unknown)]
            pub unknown: Unknown,
        }
    )*};
}

rules! {
    /// A limit in bits.
    BandwidthRule,
    /// A limit in packets.
    PacketRateRule,
    /// A DSCP for what a VM sends.
    DscpRule,
}

impl super::FloatingIp {
    pub(super) fn address(&self) -> Ipv4Addr {
        self.public.address
    }
}

impl super::FloatingCopy {
    pub(super) fn address(&self) -> Ipv4Addr {
        self.address
    }
}

impl super::Resource {
    /// Those of any QoS rule.
    pub(crate) fn qos_terms(&self) -> Option<QosTerms> {
        match self {
            Self::BandwidthRule(it) => Some(it.terms),
            Self::PacketRateRule(it) => Some(it.terms),
            Self::DscpRule(it) => Some(it.terms),
            _ => None,
        }
    }

    /// The policy, or the copy, that it has been given.
    pub(crate) fn qos_policy(&self) -> Option<Id> {
        match self {
            Self::Network(it) => it.object.qos_policy,
            Self::Router(it) => it.object.qos_policy,
            Self::FloatingIp(it) => it.qos_policy,
            Self::FloatingCopy(it) => it.qos_policy,
            Self::Port(it) => it.object.detail.as_ref()?.qos_policy,
            _ => None,
        }
    }
}
