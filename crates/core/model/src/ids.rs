//! Identifiers. None is ever reused, which is what lets a stale host be told from a current one.

use std::fmt;

use meshgate_schema::Schema;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use uuid::Uuid;

use crate::number::number;

/// A UUID has 122 free bits, and an [`Id`] takes 64.
const TENANT_MASK: u64 = (1 << 58) - 1;

number! {
    /// A tenant, as hosts know it.
    TenantId(u64)
}

impl TenantId {
    /// The tenant whose objects are the hosts and gateways. Every agent follows it.
    pub const FLEET: Self = Self(0);

    /// The tenant of an OpenStack project.
    ///
    /// A hash needs no fleet-wide counter and cannot rewind with a restore. The tenant's
    /// [`Head`](crate::Head) names its project, so a collision is refused instead of shared.
    pub fn of_project(project: &str) -> Self {
        Self((SipHasher24::new().hash(project.as_bytes()) & TENANT_MASK).max(1))
    }
}

impl fmt::Display for TenantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:015x}", self.0)
    }
}

number! {
    /// An object within its tenant, from [`Head::take_id`](crate::Head::take_id).
    Id(u64)
}

impl Id {
    /// Where every tenant keeps its [`Keyring`](crate::Keyring).
    pub const SECRET: Self = Self(0);
}

number! {
    /// A host or gateway: the [`Id`] of its object in [`TenantId::FLEET`].
    HostId(u64)
}

impl HostId {
    /// How many ids one epoch of the store has. A tunnel header has 24 bits for the count.
    pub const PER_EPOCH: u64 = 1 << 24;

    /// The upper half of those are for gateways. Keys go by id, so no gateway can pass for a host.
    pub const GATEWAY_BIT: u64 = Self::PER_EPOCH / 2;

    /// Whether the id alone shows a gateway. Those that release 0.1.0 gave out do not.
    pub fn is_gateways(self) -> bool {
        self.0 & Self::GATEWAY_BIT != 0
    }

    /// Marks a gateway that was enrolled before the cloud had a tenant.
    pub const FOUNDER_BIT: u64 = Self::GATEWAY_BIT / 2;

    /// Whether it is a gateway that every config with a public address lists, however old.
    pub fn is_founders(self) -> bool {
        self.0 & Self::FOUNDER_BIT != 0
    }

    /// Orders agents by when they were enrolled.
    pub fn serial(self) -> Id {
        Id(self.0 & !(Self::GATEWAY_BIT | Self::FOUNDER_BIT))
    }
}

impl From<Id> for HostId {
    fn from(id: Id) -> Self {
        Self(id.0)
    }
}

/// An object anywhere in the cloud.
///
/// Its UUID is a reversible scramble of the two ids. So no table maps one to the other, any
/// request finds its tenant from its path, and an agent can work out a port's TAP name.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Schema,
    Serialize,
    Deserialize,
)]
#[schema(closed)]
pub struct ObjectRef {
    /// The owner.
    #[schema(1)]
    pub tenant: TenantId,
    /// The object within it.
    #[schema(2)]
    pub id: Id,
}

impl ObjectRef {
    /// The id that API clients see, unless it has kept Neutron's: a version 8 (vendor-defined) UUID, RFC 9562.
    pub fn uuid(self) -> Uuid {
        let right = self.id.0 ^ mix(self.tenant.0);
        let left = (self.tenant.0 ^ mix(right)) & TENANT_MASK;
        let right = right ^ mix(left);
        let high = (left >> 10) << 16 | 0x8000 | (left & 0x3ff) << 2 | right >> 62;
        Uuid::from_u64_pair(high, 0b10 << 62 | right & (u64::MAX >> 2))
    }

    /// The inverse of [`uuid`](Self::uuid). `None` for a UUID that Meshgate cannot have made.
    pub fn from_uuid(uuid: Uuid) -> Option<Self> {
        let (high, low) = uuid.as_u64_pair();
        if high & 0xf000 != 0x8000 || low >> 62 != 0b10 {
            return None;
        }
        let left = (high >> 16) << 10 | (high >> 2) & 0x3ff;
        let right = (high << 62 | low & (u64::MAX >> 2)) ^ mix(left);
        let tenant = (left ^ mix(right)) & TENANT_MASK;
        Some(Self { tenant: TenantId(tenant), id: Id(right ^ mix(tenant)) })
    }

    /// The [`tap_name`] of a port that was not imported.
    pub fn tap_name(self) -> String {
        tap_name(self.uuid())
    }

    /// Its [`tap_number`].
    pub fn tap_number(self) -> u64 {
        tap_number(self.uuid())
    }
}

/// The TAP device of the port that clients know by this id, as Nova names it.
pub fn tap_name(port: Uuid) -> String {
    format!("tap{:.11}", port.to_string())
}

/// The 40 bits that [`tap_name`] spells out.
pub fn tap_number(port: Uuid) -> u64 {
    port.as_u64_pair().0 >> 24
}

/// One round of SplitMix64. It spreads bits; it hides nothing.
fn mix(x: u64) -> u64 {
    crate::SplitMix::new(x).next_u64()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn uuids_round_trip_and_give_distinct_tap_names() {
        let mut names = BTreeSet::new();
        for project in 0..50 {
            for id in (0..50).chain([u64::MAX]) {
                let object =
                    ObjectRef { tenant: TenantId::of_project(&project.to_string()), id: Id(id) };
                assert_eq!(ObjectRef::from_uuid(object.uuid()), Some(object));
                assert_eq!(object.uuid().get_version_num(), 8);
                assert_eq!(object.tap_name().len(), 14);
                assert!(names.insert(object.tap_name()));
                let digits = object.tap_name().replace('-', "");
                assert_eq!(digits, format!("tap{:010x}", object.tap_number()));
            }
        }
        assert_eq!(ObjectRef::from_uuid(Uuid::nil()), None);
    }
}
