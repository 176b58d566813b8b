//! The resources. A field named `object` is what hosts are sent; the rest is a record's `meta`.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{self as model, Id, ObjectRef, Version};
use meshgate_schema::{Schema, Unknown};
use serde::Serialize;

/// Neutron's standard attributes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Common {
    /// Need not be unique.
    pub name: String,
    /// Free text.
    pub description: String,
    /// Sorted, each once.
    pub tags: Vec<String>,
    /// Seconds since 1970.
    pub created_at: u64,
    /// Seconds since 1970.
    pub updated_at: u64,
    /// Rises with each edit through the API. `If-Match` compares it.
    pub revision: u64,
}

impl Common {
    /// Those of a resource made at `now`.
    pub fn new(now: u64) -> Self {
        Self { created_at: now, updated_at: now, revision: 1, ..Self::default() }
    }
}

/// A network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Network {
    /// The standard attributes.
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Network,
    /// Whether it is a pool of public addresses, which every tenant may see.
    pub external: bool,
    /// What its new ports start with.
    pub port_security: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A subnet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Subnet {
    /// The standard attributes.
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Subnet,
    /// The addresses that are handed out unasked. They do not overlap.
    pub pools: Vec<Pool>,
    /// The subnet pool that its range was cut from.
    pub origin: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Subnet {
    /// Whether a port can have `address`: it is inside, and is neither the first nor the last.
    pub fn admits(&self, address: IpAddr) -> bool {
        let cidr = self.object.cidr;
        cidr.contains(&address) && address != cidr.network() && address != cidr.broadcast()
    }
}

/// Ranges from which subnets are cut. Hosts never hear of it.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct SubnetPool {
    /// The standard attributes.
    pub common: Common,
    /// The ranges, merged and in order.
    pub prefixes: Vec<ipnet::Ipv4Net>,
    /// The prefix length of a subnet that asks for none.
    pub default_length: u8,
    /// The shortest prefix that a subnet may have.
    pub min_length: u8,
    /// The longest.
    pub max_length: u8,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A run of addresses, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema, Serialize)]
pub struct Pool {
    /// The lowest.
    pub start: Ipv4Addr,
    /// The highest.
    pub end: Ipv4Addr,
}

impl Pool {
    /// Whether `address` is in it.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        (self.start..=self.end).contains(&address)
    }
}

/// A port.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Port {
    /// The standard attributes.
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Port,
    /// The VM or router that uses it.
    pub device_id: String,
    /// What kind of thing that is.
    pub device_owner: String,
    /// The active binding. Its host is empty while the port is unbound.
    pub active: HostBinding,
    /// The bindings that were prepared or left behind, oldest first. While a move is prepared,
    /// its binding is the last.
    pub inactive: Vec<HostBinding>,
    /// The version that last bound it or brought it up.
    pub placed_at: Version,
    /// The addresses of its address pairs as they were given, which clients expect back.
    pub pair_addresses: Vec<String>,
    /// Its DHCP options as they were given.
    pub dhcp_options: Vec<DhcpOption>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Port {
    /// Whether it belongs to one of Nova's servers.
    pub fn is_novas(&self) -> bool {
        self.device_owner.starts_with("compute:")
    }

    /// The part that only its own hosts and the gateways are sent.
    pub fn detail_mut(&mut self) -> &mut model::PortDetail {
        self.object.detail.get_or_insert_default()
    }
}

/// A port's binding to a host, as Nova sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct HostBinding {
    /// The host's name.
    pub host: String,
    /// Nova's notes: a JSON object, or empty.
    pub profile: String,
}

/// An extra DHCP option as it was given.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct DhcpOption {
    /// Its name or number.
    pub name: String,
    /// Its value in dnsmasq's notation.
    pub value: String,
}

/// A router.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Router {
    /// The standard attributes.
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Router,
    /// Its address on an external network.
    pub gateway: Option<PublicAddress>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A claimed address on an external network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
pub struct PublicAddress {
    /// The external network.
    pub network: ObjectRef,
    /// Its subnet.
    pub subnet: ObjectRef,
    /// The address.
    pub address: Ipv4Addr,
}

/// A security group. Hosts know it only as an id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Group {
    /// The standard attributes.
    pub common: Common,
    /// Whether ports that name no group join it.
    pub is_default: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A security group rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Rule {
    /// The standard attributes.
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Rule,
    /// The protocol as it was given, which clients expect back.
    pub protocol: Option<String>,
    /// The prefix as it was given.
    pub prefix: Option<String>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A floating IP. Hosts learn of it through the port that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct FloatingIp {
    /// The standard attributes.
    pub common: Common,
    /// Its address.
    pub public: PublicAddress,
    /// Where it leads.
    pub association: Option<Association>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The private side of a floating IP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
pub struct Association {
    /// The port.
    pub port: Id,
    /// One of its addresses.
    pub address: IpAddr,
    /// The router between them.
    pub router: Id,
}

/// Some ports of a floating IP that lead to a VM.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct PortForwarding {
    /// The standard attributes.
    pub common: Common,
    /// The floating IP.
    pub floating_ip: Id,
    /// The VM's port, which holds a copy of `forward`.
    pub port: Id,
    /// The translation.
    pub forward: model::Forward,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A further public address that a router took because its VMs needed more NAT ports.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct NatAddress {
    /// The router.
    pub router: Id,
    /// The address.
    pub public: PublicAddress,
}

/// NAT ranges that a port gave up, and that a gateway may still send to it.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct RetiredRanges {
    /// The version that took them from the port.
    pub released: Version,
    /// The ranges.
    pub ranges: Vec<model::NatRange>,
}

/// The limits that an admin set for this tenant. A negative one is no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct QuotaOverrides {
    /// Each by its name in `/quotas`, so that one for a newer kind is kept too.
    pub limits: Vec<(String, i64)>,
}
