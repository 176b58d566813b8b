//! What hosts need to know about a tenant. Names, tags and the like stay with the API.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Id, Port};

/// One piece of a tenant's configuration. Add variants at the end: the order is the encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant is its type")]
pub enum Object {
    Port(Port),
    Network(Network),
    Subnet(Subnet),
    Router(Router),
    Rule(Rule),
    Secret(Secret),
    Host(Host),
}

/// An Ethernet segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// A network that is down carries nothing.
    pub up: bool,
    /// The largest IP packet, which DHCP announces and routers enforce.
    pub mtu: u16,
}

/// An address range on a network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subnet {
    /// The network that it is on.
    pub network: Id,
    /// The range.
    pub cidr: IpNet,
    /// The default route that DHCP announces.
    pub gateway: Option<IpAddr>,
    /// Whether agents answer DHCP.
    pub dhcp: bool,
    /// The name servers that DHCP announces.
    pub dns: Vec<IpAddr>,
    /// Further routes that DHCP announces.
    pub host_routes: Vec<Route>,
    /// On an external network, the first and last address of each allocation pool. Gateways are
    /// sent such a subnet, and take no packet from the outside with a source in one of those.
    pub public_pools: Option<Vec<(IpAddr, IpAddr)>>,
}

/// A router. Its interfaces are the ports that name it in [`Port::router`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Router {
    /// A router that is down forwards nothing.
    pub up: bool,
    /// Whether what matches no other route goes outside, through a gateway.
    pub external: bool,
    /// Whether a VM without a floating IP may go outside, by source NAT.
    pub snat: bool,
    /// Static routes. A next hop is a VM or another router, on a connected subnet.
    pub routes: Vec<Route>,
}

/// A static route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route {
    /// What it matches.
    pub destination: IpNet,
    /// Where it sends that.
    pub nexthop: IpAddr,
}

/// A security group rule. Rules only allow, and a group is no more than the id that they share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    /// The group whose ports it applies to.
    pub group: Id,
    /// Which way the connection is opened.
    pub direction: Direction,
    /// The IP protocol number, or any.
    pub protocol: Option<u8>,
    /// The lowest destination port; for ICMP, the type.
    pub port_min: Option<u16>,
    /// The highest destination port; for ICMP, the code.
    pub port_max: Option<u16>,
    /// The other end.
    pub remote: Remote,
}

/// Which way a connection is opened, seen from a VM.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Direction {
    /// Towards the VM.
    #[default]
    Ingress,
    /// By the VM.
    Egress,
}

/// The other end of a connection that a rule allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Remote {
    /// Any address in this range; `0.0.0.0/0` for anyone.
    Cidr(IpNet),
    /// Any port in this group. Membership goes by port id, because addresses are reused.
    Group(Id),
}

impl Default for Remote {
    /// Anyone.
    fn default() -> Self {
        Self::Cidr(IpNet::default())
    }
}

/// The key that authenticates a tenant's tunnel packets. Only its hosts and the gateways get it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 16]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// An enrolled machine. An agent is sent its own entry and the gateways', never the whole fleet's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The name in its certificate and in `binding:host_id`.
    pub name: String,
    /// Where it receives tunnel packets. Fixed for the life of its id.
    pub tunnel: SocketAddr,
    /// What it does.
    pub role: HostRole,
}

/// What an agent does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HostRole {
    /// Runs VMs.
    Host,
    /// Joins the fleet to the outside.
    Gateway,
}
