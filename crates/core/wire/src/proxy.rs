//! The stream between a host's agent and its proxy, on a Unix socket. It is framed like a [relay's](crate::stream).

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::RangeInclusive,
    time::Duration,
};

use meshgate_model::{HttpCheck, Mac, ObjectRef};
use meshgate_schema::Schema;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// Where every guest finds one of its host's services.
#[derive(Clone, Copy, Debug)]
pub struct ServiceAddress(pub Ipv4Addr, pub Ipv6Addr);

impl ServiceAddress {
    /// Whether `address` is either of the two.
    #[inline]
    pub fn is(self, address: IpAddr) -> bool {
        address == self.0 || address == self.1
    }
}

/// The metadata service, as in every OpenStack cloud.
pub const METADATA: ServiceAddress = ServiceAddress(
    Ipv4Addr::new(169, 254, 169, 254),
    Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0xa9fe, 0xa9fe),
);

/// Its TCP port.
pub const METADATA_PORT: u16 = 80;

/// The resolver. It has an address of its own, because guests keep their containers from the other.
pub const RESOLVER: ServiceAddress = ServiceAddress(
    Ipv4Addr::new(169, 254, 169, 253),
    Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0xa9fe, 0xa9fd),
);

/// Its UDP and TCP port.
pub const DNS_PORT: u16 = 53;

/// Whether an address is one of those, to which no part of Meshgate ever sends.
pub fn is_service_address(address: IpAddr) -> bool {
    [METADATA, RESOLVER].iter().any(|it| it.is(address.to_canonical()))
}

/// The HTTP that a proxy speaks with an API server.
pub mod metadata {
    /// The UUID of the guest's port.
    pub const PORT_HEADER: &str = "meshgate-port";
    /// The UUID of the guest's [server](super::Occupant::server). It is left out if there is none.
    pub const SERVER_HEADER: &str = "meshgate-server";
    /// The guest's source address.
    pub const SOURCE_HEADER: &str = "meshgate-source";
    /// On a refusal that may be due to this API server alone. The request has had no effect.
    pub const ASK_ANOTHER_HEADER: &str = "meshgate-ask-another";
    /// Those that are passed on.
    pub const METHODS: [&str; 4] = ["GET", "HEAD", "POST", "PUT"];
    /// The longest body of a request. Nova takes a password of 1,020 bytes.
    pub const MAX_REQUEST_BYTES: usize = 4 << 10;
    /// That of a response. Nova takes 64 KiB of user data.
    pub const MAX_RESPONSE_BYTES: usize = 1 << 20;
}

/// How a host asks an API server for a proxy's key: `GET` at the [`metadata`] listener, with its [`PORT_HEADER`](metadata::PORT_HEADER).
pub mod secrets {
    use meshgate_model::proxy::{Content, SecretRef};

    /// What marks such a request. A guest's never has it.
    pub const SECRET_HEADER: &str = "meshgate-secret";
    /// The longest answer.
    pub const MAX_BYTES: usize = 1 << 20;

    /// The value of that header.
    pub fn name(secret: SecretRef) -> String {
        let content = match secret.content {
            Content::Identity => "identity",
            Content::Authorities => "authorities",
            Content::Revocations => "revocations",
        };
        format!("{content}-{}", secret.id)
    }
}

/// The source ports of the connections that the proxy opens to guests.
pub const CLIENT_PORTS: RangeInclusive<u16> = 61_000..=65_535;

/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// How often the proxy sends [`FromProxy::Health`].
pub const HEALTH_PERIOD: Duration = Duration::from_secs(1);

/// The guest that is on a port. A port outlives its guests, so the proxy converses with this and never with a port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Schema)]
#[schema(closed)]
pub struct Occupant {
    /// Its port.
    #[schema(1)]
    pub port: ObjectRef,
    /// Its UUID in Nova, as its hypervisor reports it, or else the port's `device_id`.
    #[schema(2)]
    pub server: Option<Uuid>,
    /// The id of its hypervisor's process, or zero while that has none.
    #[schema(3)]
    pub run: u64,
    /// Another for each such process on this host, whether it has an id or not.
    #[schema(4)]
    pub device: u32,
}

/// From the agent.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum ToProxy {
    /// An Ethernet frame from this guest, which may use its source addresses.
    #[schema(1)]
    Frame(Occupant, Vec<u8>),
    /// The reply to the [`FromProxy::Lookup`] with this number.
    #[schema(2)]
    Found(u64, Found),
    /// Check a load balancer's member, once.
    #[schema(10)]
    Check(Box<Check>),
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// From the proxy.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum FromProxy {
    /// An Ethernet frame for this guest. It is dropped if the port has another by now.
    #[schema(1)]
    Frame(Occupant, Vec<u8>),
    /// A question about a tenant's names.
    #[schema(2)]
    Lookup(Lookup),
    /// It is running.
    #[schema(3)]
    Health(ProxyTrouble),
    /// Whether this member has passed the [`ToProxy::Check`] with this number.
    #[schema(10)]
    Checked(ObjectRef, u32, bool),
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// An HTTP request for a load balancer's member.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Check {
    /// Which.
    #[schema(1)]
    pub member: ObjectRef,
    /// To put in the reply.
    #[schema(2)]
    pub number: u32,
    /// Who is on the member's port.
    #[schema(3)]
    pub occupant: Occupant,
    /// What to call.
    #[schema(4)]
    pub called: SocketAddr,
    /// The MAC that goes with that.
    #[schema(5)]
    pub guest_mac: Mac,
    /// The address to call from.
    #[schema(6)]
    pub own: IpAddr,
    /// The MAC that goes with that.
    #[schema(7)]
    pub own_mac: Mac,
    /// What to ask, and what must come back.
    #[schema(8)]
    pub http: HttpCheck,
    /// How long that may take.
    #[schema(9)]
    pub timeout: Duration,
}

/// What keeps a host's proxy from serving its guests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema, Serialize, Deserialize)]
#[schema(skip_unknown)]
#[serde(default)]
pub struct ProxyTrouble {
    /// The agent has not heard from it for seconds.
    #[schema(1)]
    pub is_down: bool,
    /// No API server answers it.
    #[schema(2)]
    pub reaches_no_api: bool,
    /// No forwarder answers it.
    #[schema(3)]
    pub reaches_no_forwarder: bool,
}

/// A guest's question, as far as its host's config can answer it.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Lookup {
    /// To put in the reply.
    #[schema(1)]
    pub number: u64,
    /// The guest's.
    #[schema(2)]
    pub port: ObjectRef,
    /// What it asks about.
    #[schema(3)]
    pub question: Question,
}

/// What a guest asks about.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum Question {
    /// A name in lower case, without the final dot.
    #[schema(1)]
    Name(String),
    /// An address, whose name it wants.
    #[schema(2)]
    Address(IpAddr),
}

/// What the config says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Found {
    /// Whose name or address it is.
    #[schema(1)]
    pub owner: Owner,
    /// The addresses of a name.
    #[schema(2)]
    pub addresses: Vec<IpAddr>,
    /// The name of an address, without the final dot.
    #[schema(3)]
    pub name: Option<String>,
    /// The largest IP packet that reaches the guest.
    #[schema(4)]
    pub mtu: u16,
}

/// Whose a name or an address is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Owner {
    /// The agent cannot say: the guest has left, or has had its share of lookups.
    #[default]
    #[schema(1)]
    Undecided,
    /// The tenant's.
    #[schema(2)]
    Tenant,
    /// Only the tenant could have it, and does not.
    #[schema(3)]
    Nobody,
    /// Another server may know.
    #[schema(4)]
    Outside,
}
