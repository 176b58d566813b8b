//! The side keys: what API servers keep in the store outside any tenant.

use std::{fmt, net::Ipv4Addr};

use meshgate_model::{DecodeError, ObjectRef, Revision, SideWrite, TenantId, Version};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Position, nova::saved::SavedKey};

/// The name of a side key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SideKey {
    /// A [`Claim`]. An address without one was never used.
    Address(Ipv4Addr),
    /// The [`Receipt`]s of the writes in one change.
    Receipts(TenantId, Version),
    /// A [`SavedEvent`](crate::nova::saved::SavedEvent) that Nova has yet to be sent.
    NovaEvent(SavedKey),
    /// The latest [`Ticket`]. Every server sees each one go by, so none needs to stay.
    Ticket,
    /// The latest epoch that every gateway has confirmed.
    ConfirmedEpoch,
    /// The latest epoch that every gateway had confirmed a whole hold-down ago.
    RestedEpoch,
    /// Changes with every claim. Whoever relies on a subnet being unused guards it.
    LastClaim,
    /// Changes with every edit to an external network. Whoever claims an address guards it.
    LastPoolEdit,
}

impl SideKey {
    /// `None` for a key that is not an API server's.
    pub fn parse(name: &str) -> Option<Self> {
        let number = |hex| u64::from_str_radix(hex, 16).ok();
        match name.split_once('/') {
            Some(("address", address)) => address.parse().ok().map(Self::Address),
            Some(("receipts", rest)) => {
                let (tenant, version) = rest.split_once('/')?;
                Some(Self::Receipts(TenantId(number(tenant)?), Version(number(version)?)))
            }
            Some(("nova", rest)) => {
                let (port, server) = rest.split_once('/')?;
                Some(Self::NovaEvent((
                    ObjectRef::from_uuid(port.parse().ok()?)?,
                    server.parse().ok()?,
                )))
            }
            _ => [Self::Ticket, Self::LastClaim, Self::LastPoolEdit]
                .into_iter()
                .chain([Self::ConfirmedEpoch, Self::RestedEpoch])
                .find(|key| key.to_string() == name),
        }
    }

    /// A write of `value`, or a guard that it is there.
    pub fn holding<T: Serialize>(self, value: Option<&T>) -> SideWrite {
        // Writing these types to a vector has no way to fail.
        (self.to_string(), value.map(|value| postcard::to_stdvec(value).unwrap_or_default()))
    }

    pub fn deleted(self) -> SideWrite {
        (self.to_string(), None)
    }
}

impl fmt::Display for SideKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => write!(f, "address/{address}"),
            Self::Receipts(tenant, version) => write!(f, "receipts/{tenant}/{:x}", version.0),
            Self::NovaEvent((port, server)) => write!(f, "nova/{}/{server}", port.uuid()),
            Self::Ticket => f.write_str("ticket"),
            Self::ConfirmedEpoch => f.write_str("confirmed-epoch"),
            Self::RestedEpoch => f.write_str("rested-epoch"),
            Self::LastClaim => f.write_str("last-claim"),
            Self::LastPoolEdit => f.write_str("last-pool-edit"),
        }
    }
}

pub(crate) fn decode<T: DeserializeOwned>(value: Option<&[u8]>) -> Result<Option<T>, DecodeError> {
    value.map(postcard::from_bytes).transpose().map_err(|_| DecodeError::Damaged)
}

/// The state of a public address that has been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// This router or floating IP has it.
    Held(ObjectRef),
    /// This change gave it up. A gateway may not know yet, and replies may still be on their way.
    Released(TenantId, Version),
    /// Its hold-down was over at this revision, and any tenant may have it.
    Rested(Revision),
}

impl Claim {
    /// Whose quota the address counts against.
    pub fn tenant(self) -> Option<TenantId> {
        match self {
            Self::Held(ObjectRef { tenant, .. }) | Self::Released(tenant, _) => Some(tenant),
            Self::Rested(_) => None,
        }
    }
}

/// A server's request for the next turn at a tenant that others are writing too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub tenant: TenantId,
    pub server: u64,
    /// Any later change by that server uses the ticket up.
    pub since: Version,
}

/// Stands for an `Idempotency-Key` and the project that sent it.
pub(crate) type KeyDigest = [u8; 16];

/// A receipt, and the change that it was saved with.
pub(crate) type SavedReceipt = (Position, Receipt);

/// The answer that a request with an `Idempotency-Key` got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub key: KeyDigest,
    /// A digest of the request, to catch a key that is used for another.
    pub request: [u8; 8],
    pub status: u16,
    pub body: KeptBody,
}

/// A resource's JSON is up to 50 times the size of its id, so a long body is kept as ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeptBody {
    Whole(Vec<u8>),
    /// The body's one member, and the resource in it.
    One(String, uuid::Uuid),
    /// The body's one member, and the resources in it.
    Many(String, Vec<uuid::Uuid>),
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Id, STORE_FORMAT};

    use super::*;
    use crate::{EventName, nova::saved::SavedEvent};

    #[test]
    fn an_event_for_nova_changes_only_with_the_format() {
        let port = ObjectRef { tenant: TenantId(1), id: Id(2) };
        let key = SideKey::NovaEvent((port, uuid::Uuid::from_u128(3)));
        let saved = SavedEvent { name: EventName::Deleted, version: Version(4), writer: 5 };
        let (name, value) = key.holding(Some(&saved));
        assert_eq!((SideKey::parse(&name), value), (Some(key), Some(vec![3, 4, 5])));
    }

    #[test]
    fn names_and_values_change_only_with_the_format() {
        let (tenant, version, id) = (TenantId(1), Version(2), uuid::Uuid::from_u128(3));
        let bodies = [
            KeptBody::Whole(vec![4]),
            KeptBody::One("a".into(), id),
            KeptBody::Many("b".into(), vec![id]),
        ];
        let receipts =
            bodies.map(|body| Receipt { key: [5; 16], request: [6; 8], status: 201, body });
        let address = SideKey::Address(Ipv4Addr::new(198, 18, 0, 7));
        let writes = [
            address.holding(Some(&Claim::Held(ObjectRef { tenant, id: Id(8) }))),
            address.holding(Some(&Claim::Released(tenant, version))),
            address.holding(Some(&Claim::Rested(Revision(10)))),
            SideKey::RestedEpoch.deleted(),
            SideKey::Receipts(tenant, version).holding(Some(&receipts.to_vec())),
            SideKey::Ticket.holding(Some(&Ticket { tenant, server: 9, since: version })),
            SideKey::ConfirmedEpoch.deleted(),
            SideKey::LastClaim.deleted(),
            SideKey::LastPoolEdit.deleted(),
        ];
        let digest =
            siphasher::sip::SipHasher13::new().hash(&postcard::to_stdvec(&writes).unwrap());
        assert_eq!((STORE_FORMAT, format!("{digest:x}").as_str()), (2, "9e5c9c8f509908bf"));
    }
}
