//! What hosts need to know about a tenant. Names, tags and the like stay with the API.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use meshgate_schema::{Schema, Unknown};
use serde::{Deserialize, Serialize};

use crate::{Balancer, Id, Ipv6Mode, Keyring, Listener, Log, Member, Monitor, Pool, Port, Rule};

/// One piece of a tenant's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[allow(missing_docs, reason = "each variant is its type")]
pub enum Object {
    #[schema(1)]
    Port(Port),
    #[schema(2)]
    Network(Network),
    #[schema(3)]
    Subnet(Subnet),
    #[schema(4)]
    Router(Router),
    #[schema(5)]
    Rule(Rule),
    #[schema(6)]
    Keyring(Keyring),
    #[schema(7)]
    Host(Host),
    #[schema(8)]
    RetiredName(RetiredName),
    #[schema(1010, must_understand)]
    Balancer(Balancer),
    #[schema(1011, must_understand)]
    Listener(Listener),
    #[schema(1012, must_understand)]
    Pool(Pool),
    #[schema(1013, must_understand)]
    Member(Member),
    #[schema(1014, must_understand)]
    Monitor(Monitor),
    #[schema(60)]
    QosPolicy(crate::QosPolicy),
    #[schema(1070, must_understand)]
    Log(Log),
    #[schema(1074, must_understand)]
    FloatingQos(crate::FloatingQos),
    #[schema(1072, must_understand)]
    AddressGroup(crate::AddressGroup),
    /// A kind from a newer release, which this one may pass on and otherwise ignore.
    #[schema(unknown)]
    Unknown(Unknown),
}

/// Who is sent an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Every host of its tenant.
    Hosts,
    /// Every host of its tenant, and every gateway.
    HostsAndGateways,
    /// Only the host that it describes.
    Itself,
}

impl Object {
    /// Who is sent it. Of a port, only its own hosts and the gateways get [`Port::detail`]. Of a
    /// keyring, each gets only its own [`KeyMaterial`](crate::KeyMaterial).
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn audience(&self) -> Audience {
        let gateways_too = match self {
            Self::Host(host) if host.role == HostRole::Host => return Audience::Itself,
            Self::RetiredName(_) => return Audience::Itself,
            Self::Port(port) => {
                port.is_public()
                    || port.router.is_some()
                    || port.may_have_virtual_ips()
                    || port.has_ipv6()
            }
            Self::Keyring(_) => true,
            // A gateway applies rules and routes for a host that lacks a deletion.
            Self::Rule(_) | Self::Network(_) | Self::Subnet(_) | Self::Router(_) => true,
            Self::AddressGroup(_) => true,
            Self::Balancer(_) | Self::Listener(_) | Self::Pool(_) => true,
            Self::Member(_) | Self::Monitor(_) => true,
            Self::Host(_) | Self::QosPolicy(_) | Self::Log(_) => false,
            Self::FloatingQos(_) => false,
            // A newer agent of either role may have a use for it.
            Self::Unknown(_) => true,
        };
        if gateways_too { Audience::HostsAndGateways } else { Audience::Hosts }
    }
}

/// An Ethernet segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Network {
    /// A network that is down carries nothing.
    #[schema(1)]
    pub up: bool,
    /// The largest IP packet, which DHCP announces and routers enforce.
    #[schema(2)]
    pub mtu: u16,
    /// A further domain of its ports' names, without the final dot. Empty for none.
    #[schema(20)]
    pub dns_domain: String,
    /// What hosts must withdraw from its guests, oldest first.
    #[schema(21)]
    pub former_subnets: Vec<crate::FormerSubnet>,
    /// It carries nothing, because a restore has brought it back while another project may be on its segment.
    #[schema(22)]
    pub is_withheld: bool,
    /// A lost store cannot say whether its segment has gone to another project since the backup. That would
    /// have waited for its ports' hosts. So only a host that has carried it without a break goes on.
    #[schema(23)]
    pub is_in_doubt: bool,
    /// The policy of each of its ports that has none of its own.
    #[schema(60)]
    pub qos_policy: Option<Id>,
    /// The physical network that hosts bridge it to, if any. It never changes while the network has ports.
    #[schema(1001, must_understand)]
    pub segment: Option<Segment>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A physical network, or one VLAN of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Segment {
    /// The name by which each host knows its own device for it.
    #[schema(1)]
    pub physical_network: String,
    /// Zero for untagged frames.
    #[schema(2)]
    pub vlan: u16,
}

/// An address range on a network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Subnet {
    /// The network that it is on.
    #[schema(1)]
    pub network: Id,
    /// The range.
    #[schema(2)]
    pub cidr: IpNet,
    /// The default route that DHCP announces.
    #[schema(3)]
    pub gateway: Option<IpAddr>,
    /// Whether agents answer DHCP.
    #[schema(4)]
    pub dhcp: bool,
    /// The name servers that DHCP announces.
    #[schema(5)]
    pub dns: Vec<IpAddr>,
    /// Further routes that DHCP announces.
    #[schema(6)]
    pub host_routes: Vec<Route>,
    /// On an external network, the first and last address of each allocation pool. Gateways are
    /// sent such a subnet, and take no packet from the outside with a source in one of those.
    #[schema(7)]
    pub public_pools: Option<PublicPools>,
    /// How guests get their IPv6 addresses. See [`Subnet::ipv6_mode`].
    #[schema(10)]
    pub address_mode: Option<Ipv6Mode>,
    /// The same, if it is set. An `address_mode` without it means that a guest may be the router that advertises.
    #[schema(11)]
    pub ra_mode: Option<Ipv6Mode>,
    /// It is an IPv6 prefix from a shared pool, which gateways route to this tenant. That never changes.
    #[schema(12)]
    pub is_routed: bool,
    /// The address of Neutron's metadata port, by which leases from before an import route to that service.
    #[schema(13)]
    pub metadata_hop: Option<IpAddr>,
    /// Beside `public_pools`, who may use its network. `None` for every project.
    #[schema(14)]
    pub users: Option<Users>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The projects that may use an external network. Gateways turn no other's call round to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Users {
    /// Their tenants, in order.
    #[schema(1)]
    pub projects: Vec<crate::TenantId>,
}

/// The allocation pools of an external subnet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct PublicPools {
    /// The first and last address of each.
    #[schema(1)]
    pub ranges: Vec<(IpAddr, IpAddr)>,
}

/// A router. Its interfaces are the ports that name it in [`Port::router`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(reserved(5))]
pub struct Router {
    /// A router that is down forwards nothing.
    #[schema(1)]
    pub up: bool,
    /// Whether what matches no other route goes outside, through a gateway.
    #[schema(2)]
    pub external: bool,
    /// Whether a VM without a floating IP may go outside, by source NAT.
    #[schema(3)]
    pub snat: bool,
    /// Static routes. A next hop is a VM or another router, on a connected subnet.
    #[schema(4)]
    pub routes: Vec<Route>,
    /// Its first address on the external network, which answers pings. A router that release 0.2.0 last wrote lacks it.
    #[schema(6)]
    pub public_address: Option<IpAddr>,
    /// It joins the VMs on an external network to the gateways, without NAT. An address of that network
    /// which no port has may be a router's or a floating IP, so it is on the outside.
    #[schema(1001, must_understand)]
    pub is_uplink: bool,
    /// The policy of all its traffic with the outside together.
    #[schema(1071, must_understand)]
    pub qos_policy: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A static route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema, Serialize)]
#[schema(closed)]
pub struct Route {
    /// What it matches.
    #[schema(1)]
    pub destination: IpNet,
    /// Where it sends that.
    #[schema(2)]
    pub nexthop: IpAddr,
}

impl Route {
    /// Of a route's next hops, the heaviest gets the packets for `address`. Agents of all releases must
    /// agree on it. When a next hop comes or goes, only its own share of addresses moves.
    pub fn weight(address: IpAddr, next_hop: IpAddr) -> u64 {
        let bits = [address, next_hop].map(|address| match address {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        });
        let words = bits.into_iter().flat_map(|bits| [(bits >> 64) as u64, bits as u64]);
        words.fold(0, |hash, word| crate::SplitMix::new(hash ^ word).next_u64())
    }
}

/// An enrolled machine. An agent is sent its own entry and the gateways', never the whole fleet's.
#[derive(Clone, Debug, PartialEq, Eq, Schema, Serialize, Deserialize)]
pub struct Host {
    /// The name in its certificate and in `binding:host_id`.
    #[schema(1)]
    pub name: String,
    /// Where it receives tunnel packets. Fixed for the life of its id.
    #[schema(2)]
    pub tunnel: SocketAddr,
    /// What it does.
    #[schema(3)]
    pub role: HostRole,
    /// A host prefers the gateways of its own zone. Empty for none.
    #[schema(4)]
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// Hosts and the border router use a drained gateway only if no other works.
    #[schema(5)]
    #[serde(skip)]
    pub is_drained: bool,
    /// How many load balancers' proxies it takes. Only an operator says so, because a proxy is given its tenant's keys.
    #[schema(6)]
    #[serde(skip)]
    pub proxies: u32,
    /// What a newer release added.
    #[schema(unknown)]
    #[serde(skip)]
    pub unknown: Unknown,
}

impl Host {
    /// In no zone, and not drained.
    pub fn new(name: impl Into<String>, tunnel: SocketAddr, role: HostRole) -> Self {
        let (name, zone) = (name.into(), String::new());
        Self { name, tunnel, role, zone, is_drained: false, proxies: 0, unknown: Unknown::NONE }
    }
}

/// A name that has been retired. It takes the id of the agent that last had it, so only relays read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct RetiredName {
    /// As in [`Host::name`].
    #[schema(1)]
    pub name: String,
    /// How often. A certificate says how often its name had been retired when it was issued, and relays
    /// refuse one that says less.
    #[schema(2)]
    pub times: u32,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// What an agent does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema, Serialize, Deserialize)]
#[schema(closed)]
#[serde(rename_all = "lowercase")]
pub enum HostRole {
    /// Runs VMs.
    #[schema(1)]
    Host,
    /// Joins the fleet to the outside.
    #[schema(2)]
    Gateway,
}
