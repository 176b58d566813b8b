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
    ($($variant:ident($type:ty),)*) => {
        /// Whatever a tenant holds under an id.
        #[derive(Clone, Debug, PartialEq, Eq, Schema)]
        #[allow(missing_docs, reason = "each variant is its type")]
        #[allow(clippy::large_enum_variant, reason = "most resources are the largest kind, ports")]
        pub enum Resource {
            $($variant($type),)*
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

// Add variants at the end: they are numbered in order. `Bare` is an object with no `meta`.
resources! {
    Bare(Object),
    Network(Network),
    Subnet(Subnet),
    Port(Port),
    Router(Router),
    Group(Group),
    Rule(Rule),
    FloatingIp(FloatingIp),
    PortForwarding(PortForwarding),
    Quota(QuotaOverrides),
    NatAddress(NatAddress),
    RetiredRanges(RetiredRanges),
    SubnetPool(SubnetPool),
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
        let object = match self {
            Self::Bare(object) => {
                return Record { object: Some(object.clone()), ..Record::default() };
            }
            Self::Network(r) => Some(Object::Network(r.object.clone())),
            Self::Subnet(r) => Some(Object::Subnet(r.object.clone())),
            Self::Port(r) => Some(Object::Port(r.object.clone())),
            Self::Router(r) => Some(Object::Router(r.object.clone())),
            Self::Rule(r) => Some(Object::Rule(r.object.clone())),
            Self::Group(_)
            | Self::FloatingIp(_)
            | Self::PortForwarding(_)
            | Self::Quota(_)
            | Self::NatAddress(_)
            | Self::RetiredRanges(_)
            | Self::SubnetPool(_)
            | Self::Unknown(_) => None,
        };
        Record { object, meta: self.encode(), ..Record::default() }
    }

    /// The inverse of [`to_record`](Self::to_record).
    pub fn from_record(record: &Record) -> Result<Self, DecodeError> {
        if record.meta.is_empty() {
            return record.object.clone().map(Self::Bare).ok_or(DecodeError::Damaged);
        }
        let mut resource = Self::decode(&record.meta)?;
        match (&mut resource, record.object.clone()) {
            (Self::Network(r), Some(Object::Network(object))) => r.object = object,
            (Self::Subnet(r), Some(Object::Subnet(object))) => r.object = object,
            (Self::Port(r), Some(Object::Port(object))) => r.object = object,
            (Self::Router(r), Some(Object::Router(object))) => r.object = object,
            (Self::Rule(r), Some(Object::Rule(object))) => r.object = object,
            (Self::Unknown(_), _) | (_, None) => {}
            (_, Some(_)) => return Err(DecodeError::Damaged),
        }
        Ok(resource)
    }
}
