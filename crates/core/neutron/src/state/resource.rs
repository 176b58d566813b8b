//! Any resource, and its stored form.

// A new kind must fail to compile wherever it is not handled.
#![deny(clippy::wildcard_enum_match_arm)]

use meshgate_model::{DecodeError, Object, Record};
use meshgate_schema::{Message, Schema, Unknown};

use super::{implied::ServicePort, lbaas, sharing::*, types::*};

/// A type that a tenant holds by id.
pub trait Stored: Clone + Into<Resource> {
    /// Its kind.
    const KIND: Kind;

    /// The resource, if it is of this type.
    fn of(resource: &Resource) -> Option<&Self>;
}

/// What a row of [`resources!`] means by each of its words.
macro_rules! column {
    (shown, $common:expr) => {
        Some($common)
    };
    (hidden, $common:expr) => {
        None
    };
    (sent, $variant:ident, get $it:ident) => {
        Some(Object::$variant($it.object.clone()))
    };
    (sent_as_rule, $variant:ident, $($rest:tt)*) => {
        column!(sent, Rule, $($rest)*)
    };
    (sent_as_port, $variant:ident, $($rest:tt)*) => {
        column!(sent, Port, $($rest)*)
    };
    (sent_as_log, $variant:ident, $($rest:tt)*) => {
        column!(sent, Log, $($rest)*)
    };
    (sent_as_addresses, $variant:ident, $($rest:tt)*) => {
        column!(sent, AddressGroup, $($rest)*)
    };
    (sent_as_qos, $variant:ident, $($rest:tt)*) => {
        column!(sent, QosPolicy, $($rest)*)
    };
    (sent_if_limited, $variant:ident, get $it:ident) => {
        $it.qos_policy.map(|policy| {
            let (address, unknown) = ($it.address().into(), Unknown::NONE);
            Object::FloatingQos(meshgate_model::FloatingQos { address, policy, unknown })
        })
    };
    (sent_if_limited, $variant:ident, set $it:ident, $object:ident) => {
        Ok(())
    };
    (sent_as_any, $variant:ident, get $it:ident) => {
        $it.object.clone()
    };
    (sent_as_any, $variant:ident, set $it:ident, $object:ident) => {{
        $it.object = Some($object);
        Ok(())
    }};
    (unsent, $variant:ident, get $it:ident) => {
        None
    };
    (sent, $variant:ident, set $it:ident, $object:ident) => {
        if let Object::$variant(object) = $object {
            $it.object = object;
            Ok(())
        } else {
            Err(DecodeError::Damaged)
        }
    };
    (unsent, $variant:ident, set $it:ident, $object:ident) => {
        Err(DecodeError::Damaged)
    };
}

macro_rules! resources {
    ($(#[$number:meta] $variant:ident($type:ty): $shown:ident, $sent:ident, $quota:expr;)*) => {
        /// Whatever a tenant holds under an id. Each is boxed, or a rule would take as much room as a port.
        #[derive(Clone, Debug, PartialEq, Eq, Schema)]
        #[allow(missing_docs, reason = "each variant is its type")]
        pub enum Resource {
            /// An object with no `meta`.
            #[schema(1)]
            Bare(Box<Object>),
            $(#[$number] $variant(Box<$type>),)*
            /// A kind from a newer release. It is left as it is, and no request finds it.
            #[schema(unknown)]
            Unknown(Unknown),
        }

        /// The variants of [`Resource`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[allow(missing_docs, reason = "each variant is its type")]
        pub enum Kind { Bare, $($variant,)* Unknown }

        impl Kind {
            pub(super) const COUNT: usize = [Self::Bare, $(Self::$variant,)* Self::Unknown].len();
            /// Every kind.
            pub const ALL: [Self; Self::COUNT] = [Self::Bare, $(Self::$variant,)* Self::Unknown];

            /// Its name in `/quotas`, and its limit unless an operator sets another.
            pub(super) fn quota(self) -> Option<(&'static str, i64)> {
                match self { $(Self::$variant => $quota,)* Self::Bare | Self::Unknown => None }
            }
        }

        #[allow(unused_variables, reason = "a kind that is hidden or unsent has nothing to read")]
        impl Resource {
            /// Which variant it is.
            pub fn kind(&self) -> Kind {
                match self {
                    Self::Bare(_) => Kind::Bare,
                    $(Self::$variant(_) => Kind::$variant,)*
                    Self::Unknown(_) => Kind::Unknown,
                }
            }

            /// The standard attributes of a resource that clients see.
            pub fn common(&self) -> Option<&Common> {
                match self {
                    $(Self::$variant(it) => column!($shown, &it.common),)*
                    Self::Bare(_) | Self::Unknown(_) => None,
                }
            }

            pub(crate) fn common_mut(&mut self) -> Option<&mut Common> {
                match self {
                    $(Self::$variant(it) => column!($shown, &mut it.common),)*
                    Self::Bare(_) | Self::Unknown(_) => None,
                }
            }

            /// The part of it that hosts are sent.
            pub fn object(&self) -> Option<Object> {
                match self {
                    Self::Bare(object) => Some(Object::clone(object)),
                    $(Self::$variant(it) => column!($sent, $variant, get it),)*
                    Self::Unknown(_) => None,
                }
            }

            fn set_object(&mut self, object: Object) -> Result<(), DecodeError> {
                match self {
                    Self::Bare(_) => Err(DecodeError::Damaged),
                    $(Self::$variant(it) => column!($sent, $variant, set it, object),)*
                    Self::Unknown(_) => Ok(()),
                }
            }
        }

        stored!(Bare(Object) $(, $variant($type))*);
    };
}

macro_rules! stored {
    ($($variant:ident($type:ty)),*) => {$(
        impl From<$type> for Resource {
            fn from(value: $type) -> Self {
                Self::$variant(Box::new(value))
            }
        }

        impl Stored for $type {
            const KIND: Kind = Kind::$variant;

            fn of(resource: &Resource) -> Option<&Self> {
                if let Resource::$variant(value) = resource { Some(value) } else { None }
            }
        }
    )*};
}

// One row for each kind. One that is `shown` to clients has a field `common`. One that is `sent` to
// hosts has a field `object`, for the variant of `Object` with its name. Last comes its quota, which
// every kind needs that a tenant's request can make.
resources! {
    #[schema(2)] Network(Network): shown, sent, Some(("network", 1_000));
    #[schema(3)] Subnet(Subnet): shown, sent, Some(("subnet", 1_000));
    #[schema(4)] Port(Port): shown, sent, Some(("port", 10_000));
    #[schema(5)] Router(Router): shown, sent, Some(("router", 100));
    #[schema(6)] Group(Group): shown, unsent, Some(("security_group", 1_000));
    #[schema(7)] Rule(Rule): shown, sent, Some(("security_group_rule", 10_000));
    #[schema(8)] FloatingIp(FloatingIp): shown, sent_if_limited, Some(("floatingip", 1_000));
    #[schema(9)] PortForwarding(PortForwarding): shown, unsent, Some(("port_forwarding", 10_000));
    #[schema(10)] Quota(QuotaOverrides): hidden, unsent, None;
    #[schema(11)] NatAddress(NatAddress): hidden, unsent, None;
    #[schema(12)] RetiredRanges(RetiredRanges): hidden, unsent, None;
    #[schema(13)] SubnetPool(SubnetPool): shown, unsent, Some(("subnetpool", 100));
    #[schema(14)] DefaultRule(DefaultRule): shown, unsent, None;
    #[schema(20)] AgentDescription(AgentDescription): hidden, unsent, None;
    #[schema(30)] AddressScope(AddressScope): shown, unsent, Some(("address_scope", 100));
    #[schema(40)] Balancer(lbaas::Balancer): shown, sent, Some(("load_balancer", 1_000));
    #[schema(41)] Listener(lbaas::Listener): shown, sent, Some(("listener", 2_000));
    #[schema(42)] Pool(lbaas::MemberPool): shown, sent, Some(("pool", 2_000));
    #[schema(43)] Member(lbaas::Member): shown, sent, Some(("member", 20_000));
    #[schema(44)] Monitor(lbaas::Monitor): shown, sent, Some(("health_monitor", 2_000));
    #[schema(1040, must_understand)] L7Policy(lbaas::L7Policy): shown, unsent, Some(("l7policy", 2_000));
    #[schema(1041, must_understand)] L7Rule(lbaas::L7Rule): shown, unsent, Some(("l7rule", 10_000));
    #[schema(1042, must_understand)] ProxyPart(lbaas::ProxyPart): hidden, sent_as_any, None;
    #[schema(60)] QosPolicy(super::QosPolicy): shown, sent, None;
    #[schema(61)] QosCopy(super::QosCopy): hidden, sent_as_qos, None;
    #[schema(62)] BandwidthRule(super::BandwidthRule): shown, unsent, None;
    #[schema(63)] PacketRateRule(super::PacketRateRule): shown, unsent, None;
    #[schema(64)] DscpRule(super::DscpRule): shown, unsent, None;
    #[schema(65)] FormerServer(super::FormerServer): hidden, unsent, None;
    #[schema(66)] Reservation(Reservation): hidden, sent_as_port, None;
    #[schema(1070, must_understand)] Log(Log): shown, sent, Some(("log", 1_000));
    #[schema(1071, must_understand)] LogCopy(LogCopy): hidden, sent_as_log, None;
    #[schema(1072, must_understand)] AddressGroup(AddressGroup): shown, sent, Some(("address_group", 100));
    #[schema(1073, must_understand)] AddressCopy(AddressCopy): hidden, sent_as_addresses, None;
    #[schema(1050, must_understand)] Policy(Policy): shown, unsent, Some(("rbac_policy", 100));
    #[schema(50)] Lender(Lender): hidden, unsent, None;
    #[schema(1052, must_understand)] GroupCopy(GroupCopy): hidden, unsent, None;
    #[schema(1053, must_understand)] RuleCopy(RuleCopy): hidden, sent_as_rule, None;
    #[schema(1054, must_understand)] FloatingCopy(FloatingCopy): hidden, sent_if_limited, None;
    #[schema(1055, must_understand)] DeletedFloatingIp(DeletedFloatingIp): hidden, unsent, None;
    #[schema(1056, must_understand)] ServicePort(ServicePort): shown, unsent, None;
    #[schema(1057, must_understand)] Recall(Recall): hidden, unsent, None;
    #[schema(1080, must_understand)] Trunk(super::Trunk): shown, unsent, Some(("trunk", -1));
    #[schema(1090, must_understand)] ImportRecord(ImportRecord): hidden, unsent, None;
}

impl Kind {
    /// Whether it is a load balancer, or a part of one.
    pub fn is_octavias(self) -> bool {
        matches!(self, Self::Balancer | Self::Listener | Self::Pool | Self::Member | Self::Monitor)
            || matches!(self, Self::L7Policy | Self::L7Rule)
    }
}

impl Resource {
    /// The stored form.
    pub fn to_record(&self) -> Record {
        let meta = if self.kind() == Kind::Bare { Default::default() } else { self.encode() };
        Record { object: self.object(), meta, ..Record::default() }
    }

    /// The inverse of [`to_record`](Self::to_record).
    pub fn from_record(record: &Record) -> Result<Self, DecodeError> {
        if record.meta.is_empty() {
            return record.object.clone().map(Self::from).ok_or(DecodeError::Damaged);
        }
        let mut resource = Self::decode(&record.meta)?;
        if let Some(object) = &record.object {
            resource.set_object(object.clone())?;
        }
        Ok(resource)
    }
}
