//! What gateways ask each other: who reaches a host, and which flows have outlived their port's floating IP.

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{HostId, ObjectRef, TenantId};
use meshgate_schema::Schema;

use super::{LimitUse, Millis, Time, TranslationKey};
use crate::tunnel::{Header, Kind};

/// The payload of a state message between gateways.
#[derive(Clone, Debug, Schema)]
#[schema(skip_unknown)]
pub enum DetourMessage {
    /// Which of these hosts does the receiver reach?
    #[schema(1)]
    Seek {
        #[schema(1)]
        hosts: Vec<HostId>,
    },
    #[schema(2)]
    Offer {
        #[schema(1)]
        hosts: Vec<HostId>,
    },
    #[schema(3)]
    Orphans(Page),
    #[schema(20)]
    AskOrphans(Loss),
    /// For the list that goes on from there.
    #[schema(22)]
    AskMoreOrphans(Loss, OrphanCursor),
    #[schema(21)]
    Adopted(Orphan),
    /// The report of a host that misses some gateway.
    #[schema(4)]
    LimitUse {
        #[schema(1)]
        tenant: TenantId,
        #[schema(2)]
        host: HostId,
        #[schema(3)]
        report: Option<LimitUse>,
    },
    #[schema(unknown)]
    Unknown,
}

impl DetourMessage {
    pub fn header() -> Header {
        Header { kind: Kind::State, tenant: TenantId::FLEET, ..Header::default() }
    }
}

#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown)]
pub struct Orphan {
    #[schema(1)]
    pub call: Call,
    /// The only port that gets its answers.
    #[schema(2)]
    pub port: ObjectRef,
    #[schema(3)]
    pub lasts: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct Call {
    #[schema(1)]
    pub public: SocketAddrV4,
    #[schema(2)]
    pub remote: SocketAddrV4,
    #[schema(3)]
    pub protocol: u8,
}

/// A floating IP, and the port that has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub struct Loss {
    #[schema(1)]
    pub address: IpAddr,
    #[schema(2)]
    pub port: ObjectRef,
}

/// One part of a gateway's list.
#[derive(Clone, Debug, Schema)]
#[schema(skip_unknown)]
pub struct Page {
    #[schema(1)]
    pub loss: Loss,
    #[schema(2)]
    pub orphans: Vec<Orphan>,
    /// Tells one list from the next.
    #[schema(3)]
    pub made_at: Time,
    #[schema(4)]
    pub index: u32,
    /// How many the list has. Zero if its gateway has yet to see the loss, and so may carry further flows.
    #[schema(5)]
    pub count: u32,
    /// Where the list before this one ended.
    #[schema(6)]
    pub after: Option<OrphanCursor>,
    /// Where this one ends, if another follows. That must be asked for.
    #[schema(7)]
    pub next: Option<OrphanCursor>,
}

/// A flow in a gateway's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct OrphanCursor {
    #[schema(1)]
    pub port: ObjectRef,
    #[schema(2)]
    pub key: TranslationKey,
}
