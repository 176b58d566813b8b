//! Any resource, and its stored form.

// A new kind must fail to compile wherever it is not handled.
#![deny(clippy::wildcard_enum_match_arm)]

use meshgate_model::{DecodeError, Object, Record};
use meshgate_schema::{Message, Schema, Unknown};

use super::types::*;

/// A type that a tenant holds by id.
pub trait Stored: Clone + Into<Resource> {
    /// Its kind.
    const KIND: Kind;

    /// The resource, if it is of this type.
    fn of(resource: &Resource) -> Option<&Self>;
}

macro_rules! resources {
    ($($(#[$number:meta])* $variant:ident($type:ty),)*) => {
        /// Whatever a tenant holds under an id.
        #[derive(Clone, Debug, PartialEq, Eq, Schema)]
        #[allow(missing_docs, reason = "each variant is its type")]
        #[allow(clippy::large_enum_variant, reason = "most resources are the largest kind, ports")]
        pub enum Resource {
            $($(#[$number])* $variant($type),)*
            /// A kind from a newer release. It is left as it is, and no request finds it.
            #[schema(unknown)]
            Unknown(Unknown),
        }

        /// The variants of [`Resource`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[allow(missing_docs, reason = "each variant is its type")]
        pub enum Kind { $($variant,)* Unknown }

        impl Kind {
            pub(super) const COUNT: usize = [$(Self::$variant,)* Self::Unknown].len();
            pub(super) const ALL: [Self; Self::COUNT] = [$(Self::$variant,)* Self::Unknown];
        }

        impl Resource {
            /// Which variant it is.
            pub fn kind(&self) -> Kind {
                match self { $(Self::$variant(_) => Kind::$variant,)* Self::Unknown(_) => Kind::Unknown }
            }
        }

        $(
            impl From<$type> for Resource {
                fn from(value: $type) -> Self {
                    Self::$variant(value)
                }
            }

            impl Stored for $type {
                const KIND: Kind = Kind::$variant;

                fn of(resource: &Resource) -> Option<&Self> {
                    if let Resource::$variant(value) = resource { Some(value) } else { None }
                }
            }
        )*
    };
}

// `Bare` is an object with no `meta`.
resources! {
    #[schema(1)] Bare(Object),
    #[schema(2)] Network(Network),
    #[schema(3)] Subnet(Subnet),
    #[schema(4)] Port(Port),
    #[schema(5)] Router(Router),
    #[schema(6)] Group(Group),
    #[schema(7)] Rule(Rule),
    #[schema(8)] FloatingIp(FloatingIp),
    #[schema(9)] PortForwarding(PortForwarding),
    #[schema(10)] Quota(QuotaOverrides),
    #[schema(11)] NatAddress(NatAddress),
    #[schema(12)] RetiredRanges(RetiredRanges),
    #[schema(13)] SubnetPool(SubnetPool),
}

impl Kind {
    /// Its name in `/quotas`, and its limit unless an operator sets another.
    pub(super) fn quota(self) -> Option<(&'static str, i64)> {
        Some(match self {
            Self::Network => ("network", 1_000),
            Self::Subnet => ("subnet", 1_000),
            Self::SubnetPool => ("subnetpool", 100),
            Self::Port => ("port", 10_000),
            Self::Router => ("router", 100),
            Self::FloatingIp => ("floatingip", 1_000),
            Self::PortForwarding => ("port_forwarding", 10_000),
            Self::Group => ("security_group", 1_000),
            Self::Rule => ("security_group_rule", 10_000),
            // No tenant's request makes these.
            Self::Bare | Self::Quota | Self::NatAddress | Self::RetiredRanges | Self::Unknown => {
                return None;
            }
        })
    }
}

/// One list for both directions, so that no kind can be stored and then not read back.
macro_rules! objects {
    (sent: $($sent:ident),*; not_sent: $($not_sent:ident),*;) => {
        impl Resource {
            /// The part of it that hosts are sent.
            pub fn object(&self) -> Option<Object> {
                match self {
                    Self::Bare(object) => Some(object.clone()),
                    $(Self::$sent(r) => Some(Object::$sent(r.object.clone())),)*
                    $(Self::$not_sent(_))|* => None,
                }
            }

            fn set_object(&mut self, object: Object) -> Result<(), DecodeError> {
                match (self, object) {
                    $((Self::$sent(r), Object::$sent(object)) => r.object = object,)*
                    (Self::Unknown(_), _) => {}
                    _ => return Err(DecodeError::Damaged),
                }
                Ok(())
            }
        }
    };
}

objects! {
    sent: Network, Subnet, Port, Router, Rule;
    not_sent: Group, FloatingIp, PortForwarding, Quota, NatAddress, RetiredRanges, SubnetPool, Unknown;
}

macro_rules! common {
    ($resource:expr, $($borrow:tt)+) => {
        match $resource {
            Resource::Network(r) => Some($($borrow)+ r.common),
            Resource::Subnet(r) => Some($($borrow)+ r.common),
            Resource::SubnetPool(r) => Some($($borrow)+ r.common),
            Resource::Port(r) => Some($($borrow)+ r.common),
            Resource::Router(r) => Some($($borrow)+ r.common),
            Resource::Group(r) => Some($($borrow)+ r.common),
            Resource::Rule(r) => Some($($borrow)+ r.common),
            Resource::FloatingIp(r) => Some($($borrow)+ r.common),
            Resource::PortForwarding(r) => Some($($borrow)+ r.common),
            Resource::Bare(_)
            | Resource::Quota(_)
            | Resource::NatAddress(_)
            | Resource::RetiredRanges(_)
            | Resource::Unknown(_) => None,
        }
    };
}

impl Resource {
    /// The standard attributes of a resource that clients see.
    pub fn common(&self) -> Option<&Common> {
        common!(self, &)
    }

    pub(crate) fn common_mut(&mut self) -> Option<&mut Common> {
        common!(self, &mut)
    }

    /// The stored form.
    pub fn to_record(&self) -> Record {
        let meta = if self.kind() == Kind::Bare { Default::default() } else { self.encode() };
        Record { object: self.object(), meta, ..Record::default() }
    }

    /// The inverse of [`to_record`](Self::to_record).
    pub fn from_record(record: &Record) -> Result<Self, DecodeError> {
        if record.meta.is_empty() {
            return record.object.clone().map(Self::Bare).ok_or(DecodeError::Damaged);
        }
        let mut resource = Self::decode(&record.meta)?;
        if let Some(object) = &record.object {
            resource.set_object(object.clone())?;
        }
        Ok(resource)
    }
}
